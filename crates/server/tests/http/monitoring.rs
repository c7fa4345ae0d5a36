//! Timings, metrics and the identity of the model.

use std::time::Duration;

use caldera_server::{KeyFile, KeyLimits};
use serde_json::{Value, json};

use crate::harness::*;

async fn fetch_metrics(server: &TestServer) -> String {
    server.get("/metrics").send().await.unwrap().text().await.unwrap()
}

#[tokio::test]
async fn timings_and_metrics_show_an_outage_and_the_requests_that_wait() {
    const OUTAGE: Duration = Duration::from_millis(200);
    let setup =
        Setup { configure: |options| options.model_name = Some("firm/drafter".into()), ..Setup::new(&["a", "b"]) };
    let mut server = TestServer::start(setup).await;
    server.lock_script().stall_index = Some(1);
    let call = tokio::spawn(server.post(CHAT, json!({"max_tokens": 2})).send());
    wait_for_metric(&server, "caldera_first_token_seconds_count 1").await;
    server.end_epoch().await;
    wait_for_metric(&server, "caldera_queued_requests 1").await;
    tokio::time::sleep(OUTAGE).await;
    server.lock_script().stall_index = None;
    server.start_epoch().await;
    let completion: Value = call.await.unwrap().unwrap().json().await.unwrap();
    assert_eq!([&completion["model"], &completion["system_fingerprint"]], ["firm/drafter", "fp_scripted"]);
    assert!(completion["timings"]["outage_ms"].as_u64().unwrap() >= OUTAGE.as_millis() as u64, "{completion}");
    let metrics = fetch_metrics(&server).await;
    for expected_line in [
        "# TYPE caldera_ended_requests_total counter",
        "caldera_ended_requests_total{outcome=\"length\"} 1",
        "caldera_request_seconds_count 1",
        "caldera_queue_seconds_count 1",
        "caldera_request_output_tokens_sum 2",
        "caldera_model_info{model=\"firm/drafter\",weight_type=\"q4_0\",system_fingerprint=\"fp_scripted\"",
    ] {
        assert!(metrics.contains(&format!("\n{expected_line}")), "{expected_line} is not in {metrics}");
    }
}

async fn wait_for_metric(server: &TestServer, expected_line: &str) {
    let poll = async {
        while !fetch_metrics(server).await.contains(&format!("\n{expected_line}")) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.expect(expected_line);
}

#[tokio::test]
async fn monitoring_key_reads_the_status_and_no_text() {
    let server = TestServer::start(Setup::new(&[])).await;
    let limits = KeyLimits { is_monitoring_only: true, ..KeyLimits::default() };
    let key =
        KeyFile::new(server.directory.path()).update(|keys| keys.create_limited_key("scraper", None, limits)).unwrap();
    for path in ["/metrics", "/v1/cluster", "/health"] {
        assert_eq!(server.get(path).bearer_auth(&key).send().await.unwrap().status(), 200);
    }
    for request in [server.post(CHAT, json!({})), server.post("/tokenize", json!({})), server.get("/v1/requests")] {
        fetch_error(request.bearer_auth(&key), 403, "monitoring_key").await;
    }
}
