//! Keeps a long call without `stream` from timing out in its client, which would send it again.

use std::io;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_TYPE, USER_AGENT};
use axum::response::{IntoResponse, Response};
use caldera_requests::RequestId;
use futures_util::{StreamExt, stream};
use serde_json::json;
use tokio::time::timeout;

use crate::codec::render_anthropic_error;
use crate::delivery::stream::UNBUFFERED_HEADER;
use crate::error::{ApiError, create_id_headers};
use crate::parse::Endpoint;

/// A client with at least this read timeout gets its headers after `LONG_HEADER_DELAY`.
const LONG_READ_TIMEOUT_S: f64 = 3600.0;
/// Below `LONG_READ_TIMEOUT_S`, which is also `proxy_read_timeout` in the manual's nginx configuration.
const LONG_HEADER_DELAY: Duration = Duration::from_secs(3300);
/// Below 600 s, which is LiteLLM's default read timeout where it states none.
const LITELLM_HEADER_DELAY: Duration = Duration::from_secs(570);
/// Makes a body invalid JSON from its first byte, since some parsers ignore what follows a value.
const FINAL_ERROR_PREFIX: &str = "error: ";

/// Returns how long the response headers of a call with `headers` may wait for its result. LiteLLM turns every error after
/// status 200 into status 500, which its own clients retry. It states its read timeout only where it uses OpenAI's SDK.
pub fn select_header_delay(headers: &HeaderMap, default_delay: Duration) -> Duration {
    let get_header = |name| headers.get(name)?.to_str().ok();
    let is_litellm = get_header(USER_AGENT.as_str()).is_some_and(|agent| agent.starts_with("litellm/"));
    match get_header("x-stainless-read-timeout").map(str::parse::<f64>) {
        Some(Ok(timeout_s)) if timeout_s >= LONG_READ_TIMEOUT_S => LONG_HEADER_DELAY,
        None if is_litellm => LITELLM_HEADER_DELAY,
        _ => default_delay,
    }
}

/// Returns the response of `result`, if that is ready within `header_delay`. Otherwise it returns status 200 then, with
/// a body that has a space every `keep_alive_interval` before the JSON.
///
/// An error after that time is written as a body that no client takes for a result.
pub async fn respond_with_result(
    endpoint: Endpoint,
    id: RequestId,
    header_delay: Duration,
    keep_alive_interval: Duration,
    result: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
) -> Result<Response, ApiError> {
    let mut result = Box::pin(result);
    if let Ok(response) = timeout(header_delay, &mut result).await {
        return response;
    }
    let pieces = stream::unfold(Some(result), move |result| async move {
        let mut result = result?;
        Some(match timeout(keep_alive_interval, &mut result).await {
            Err(_) => (Body::from(" "), Some(result)),
            Ok(Ok(response)) => (response.into_body(), None),
            Ok(Err(error)) => (create_error_body(endpoint, &error.prevent_resubmission()), None),
        })
    });
    let headers = [(CONTENT_TYPE.as_str(), "application/json"), UNBUFFERED_HEADER];
    Ok((headers, create_id_headers(id), Body::from_stream(pieces.flat_map(Body::into_data_stream))).into_response())
}

/// The SDKs repeat a call whose body is aborted, but not one whose complete body is invalid JSON.
fn create_error_body(endpoint: Endpoint, error: &ApiError) -> Body {
    let body =
        if endpoint == Endpoint::Messages { render_anthropic_error(error) } else { json!({"error": error.to_json()}) };
    if !error.is_retryable() {
        return format!("{FINAL_ERROR_PREFIX}{body}").into();
    }
    let (json, code) = (Bytes::from(body.to_string()), error.code);
    let abort = async move {
        // The connection writes its buffer only while the body is pending.
        tokio::task::yield_now().await;
        Err(io::Error::other(code))
    };
    Body::from_stream(stream::iter([Ok(json)]).chain(stream::once(abort)))
}

#[cfg(test)]
mod tests {
    use caldera_requests::RequestError;

    use super::*;

    fn create_litellm_headers() -> HeaderMap {
        HeaderMap::from_iter([(USER_AGENT, "litellm/1.116.0".parse().unwrap())])
    }

    #[tokio::test(start_paused = true)]
    async fn litellm_gets_the_headers_before_its_default_read_timeout() {
        let header_delay = select_header_delay(&create_litellm_headers(), Duration::ZERO);
        let id = format!("req-{}", "0".repeat(32)).parse().ok().unwrap();
        let response = respond_with_result(Endpoint::Responses, id, header_delay, header_delay, std::future::pending());
        assert!(timeout(Duration::from_secs(590), response).await.is_ok_and(|response| response.is_ok()));
    }

    /// See journal/bugs/clients-repeat-deleted-call.md.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "LiteLLM would report the deletion as status 500")]
    async fn known_issue_litellm_gets_the_status_of_a_deletion_after_an_hour() {
        let mut headers = create_litellm_headers();
        headers.insert("x-stainless-read-timeout", "6000".parse().unwrap());
        let has_error_status = async |delay_s| {
            let result = async move {
                tokio::time::sleep(Duration::from_secs(delay_s)).await;
                Err(RequestError::Deleted.into())
            };
            let id = format!("req-{}", "0".repeat(32)).parse().ok().unwrap();
            let header_delay = select_header_delay(&headers, Duration::ZERO);
            respond_with_result(Endpoint::ChatCompletions, id, header_delay, header_delay, result).await.is_err()
        };
        assert!(has_error_status(3000).await);
        assert!(has_error_status(3600).await, "LiteLLM would report the deletion as status 500");
    }
}
