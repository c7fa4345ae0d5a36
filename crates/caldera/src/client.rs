//! The HTTP client of the demo, the benchmark and the supervisor.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use caldera_cluster::ClusterStatus;
use caldera_system::get_monotonic_ns;
use reqwest::{Certificate, Method, RequestBuilder, StatusCode};
use serde_json::Value;

use crate::workload::OWNER_HEADER;
use crate::workload::record::RequestRecord;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Client {
    http: reqwest::Client,
    url: String,
    api_key: Option<String>,
}

pub fn get_monotonic_s() -> f64 {
    get_monotonic_ns() as f64 / 1e9
}

impl Client {
    /// HTTPS trusts only the PEM certificates in `authority_path` if it is given, and otherwise those of the system.
    pub fn new(url: String, api_key: Option<String>, authority_path: Option<&Path>) -> Result<Self> {
        let mut builder = reqwest::Client::builder().no_proxy();
        if let Some(path) = authority_path {
            let pem = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            builder = builder.tls_certs_only(Certificate::from_pem_bundle(&pem)?);
        } else if !url.starts_with("https:") {
            // Plain HTTP must work on a machine without system certificates.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self { http: builder.build()?, url: url.trim_end_matches('/').to_owned(), api_key })
    }

    pub fn for_local_node(url: String) -> Result<Self> {
        Self::new(url, None, None)
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url));
        self.api_key.iter().fold(request, RequestBuilder::bearer_auth)
    }

    async fn send_get(&self, path: &str) -> reqwest::Result<reqwest::Response> {
        self.build_request(Method::GET, path).timeout(STATUS_TIMEOUT).send().await?.error_for_status()
    }

    pub async fn is_healthy(&self) -> bool {
        self.send_get("/health").await.is_ok()
    }

    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        Ok(self.send_get("/v1/cluster").await?.json().await?)
    }

    pub async fn get_model_name(&self) -> Result<String> {
        let models: Value = self.send_get("/v1/models").await?.json().await?;
        Ok(models["data"][0]["id"].as_str().context("/v1/models lists no model")?.to_owned())
    }

    /// Streams `record.body` into `record`, and retries while the server refuses it with 429 or 503.
    pub async fn send_completion(&self, record: &mut RequestRecord, on_token: &dyn Fn(&RequestRecord)) {
        record.sent_at = get_monotonic_s();
        record.error = self.stream_completion(record, on_token).await.err().map(|error| format!("{error:#}"));
    }

    async fn stream_completion(&self, record: &mut RequestRecord, on_token: &dyn Fn(&RequestRecord)) -> Result<()> {
        let mut response = loop {
            let request = self.build_request(Method::POST, "/v1/completions").json(&record.body);
            let response = request.header(OWNER_HEADER, record.owner.unwrap_or(0)).send().await?;
            match response.status() {
                StatusCode::OK => break response,
                StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => record.refusal_count += 1,
                status => bail!("HTTP {status}: {}", response.text().await?),
            }
            let delay_s = response.headers().get("retry-after").and_then(|value| value.to_str().ok()?.parse().ok());
            tokio::time::sleep(Duration::from_secs(delay_s.unwrap_or(1))).await;
        };
        let mut buffer = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            buffer.extend_from_slice(&chunk);
            let complete_length = buffer.iter().rposition(|&byte| byte == b'\n').map_or(0, |offset| offset + 1);
            for data in str::from_utf8(&buffer[..complete_length])?.lines().filter_map(|l| l.strip_prefix("data:")) {
                if data.trim() != "[DONE]" && record_event(record, &serde_json::from_str(data)?)? {
                    on_token(record);
                }
            }
            buffer.drain(..complete_length);
        }
        let (token_count, expected_count) = (record.token_times.len(), &record.body["max_tokens"]);
        ensure!(*expected_count == token_count, "{token_count} tokens, expected {expected_count}");
        Ok(())
    }
}

/// Returns whether the event carries a token. Other servers' events, which have only text, count as one token each.
fn record_event(record: &mut RequestRecord, event: &Value) -> Result<bool> {
    ensure!(event["error"].is_null(), "{}", event["error"]);
    let choice = &event["choices"][0];
    let text = choice["text"].as_str().unwrap_or_default();
    record.text.get_or_insert_default().push_str(text);
    if let Some(index) = choice["token_index"].as_u64() {
        ensure!(index == record.token_ids.len() as u64, "token_index {index}, expected {}", record.token_ids.len());
        record.token_ids.push(choice["token_id"].as_u64().context("an event has no token_id")?.try_into()?);
    } else if text.is_empty() {
        return Ok(false);
    }
    record.token_times.push(get_monotonic_s());
    Ok(true)
}
