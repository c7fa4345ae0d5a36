//! A final error of a saved request has no form that an SDK or LiteLLM retries.

use std::time::Duration;

use caldera_engine::Refusal;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

const PATHS: [&str; 4] = [COMPLETIONS, CHAT, "/v1/responses", "/v1/messages"];

fn create_body(path: &str, is_streamed: bool) -> Value {
    match path {
        COMPLETIONS => json!({"prompt": "Hi", "stream": is_streamed}),
        "/v1/responses" => json!({"input": "Hi", "stream": is_streamed}),
        _ => json!({"messages": [{"role": "user", "content": "Hi"}], "stream": is_streamed}),
    }
}

async fn start_server_without_header_delay(grace_period: Duration) -> TestServer {
    let configure = |options: &mut caldera_server::ServerOptions| options.max_header_delay = Duration::ZERO;
    let server = TestServer::start(Setup { configure, grace_period, ..Setup::new(&["a"]) }).await;
    server.lock_script().stall_index = Some(0);
    server
}

#[tokio::test]
async fn call_with_a_long_read_timeout_gets_status_410_for_a_cancellation_or_deletion() {
    let server = start_server_without_header_delay(TIMEOUT).await;
    let actions = [(Method::POST, "/cancel", "request_cancelled"), (Method::DELETE, "", "request_deleted")];
    let headers = [("x-stainless-read-timeout", "6000.0"), ("user-agent", "litellm/1.116.0")];
    for path in PATHS {
        for ((method, suffix, code), (name, value)) in actions.clone().into_iter().zip(headers) {
            let started_count = server.lock_script().started.len();
            let call = server.post_exactly(path, create_body(path, false)).header(name, value);
            let call = tokio::spawn(fetch_error(call, 410, code));
            wait_until(|| server.lock_script().started.len() > started_count).await;
            let requests = fetch_json(server.get("/v1/requests"), 200).await["data"].take();
            let request = requests.as_array().unwrap().iter().find(|request| request["status"] == "running").unwrap();
            let action_path = format!("/v1/requests/{}{suffix}", request["id"].as_str().unwrap());
            fetch_json(server.build_request(method, &action_path), 200).await;
            assert_eq!(call.await.unwrap()["request_id"], request["id"]);
        }
    }
}

#[tokio::test]
async fn failure_of_the_engine_is_no_server_error_in_a_submission_or_stream() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    server.lock_script().stall_index = Some(0);
    server.lock_script().stall_failure = Some(Refusal::NonFiniteValue);
    for path in PATHS {
        fetch_error(server.post_exactly(path, create_body(path, false)), 410, "non_finite_value").await;
        let stream = EventStream::open(server.post_exactly(path, create_body(path, true))).await;
        let error = stream.read_to_end().await.pop().unwrap()["error"].take();
        assert_eq!([&error["type"], &error["code"]], ["invalid_request_error", "non_finite_value"]);
        let has_type_in_message = error["message"].as_str().unwrap().starts_with("invalid_request_error: ");
        assert_eq!(has_type_in_message, [COMPLETIONS, CHAT].contains(&path));
    }
}

#[tokio::test]
async fn only_a_retryable_error_aborts_the_body_after_status_200() {
    let mut server = start_server_without_header_delay(Duration::ZERO).await;
    for path in PATHS {
        let call = server.post_exactly(path, create_body(path, false)).header("x-stainless-read-timeout", "600");
        let response = call.send().await.unwrap();
        let deletion_path = format!("/v1/requests/{}", response.headers()["x-request-id"].to_str().unwrap());
        fetch_json(server.build_request(Method::DELETE, &deletion_path), 200).await;
        assert_eq!(read_late_error(response).await["error"]["code"], "request_deleted");
    }
    let mut response = server.post(COMPLETIONS, json!({})).send().await.unwrap();
    server.end_epoch().await;
    let mut body = Vec::new();
    while let Ok(chunk) = response.chunk().await {
        body.extend(chunk.expect("the body is aborted"));
    }
    assert_eq!(serde_json::from_slice::<Value>(&body).unwrap()["error"]["code"], "group_unavailable");
}

/// Returns the last `event_count` events of a stream that is deleted after `pieces`. `is_agent` adds the members of
/// Claude Code and Codex CLI.
async fn read_deleted_stream(path: &str, is_agent: bool, pieces: &[&'static str], event_count: usize) -> Vec<Value> {
    let template = Some("{{ tools }}<tool_call>{{ messages[0].content }}".into());
    let server = TestServer::start(Setup { template, ..Setup::new(&[pieces, &["a"]].concat()) }).await;
    server.lock_script().stall_index = Some(pieces.len());
    let mut body = create_body(path, true);
    body["tools"] = if path == "/v1/messages" { json!([{"name": "f", "input_schema": {}}]) } else { json!([]) };
    if is_agent {
        body["metadata"] =
            json!({"user_id": json!({"device_id": "1", "account_uuid": "", "session_id": "2"}).to_string()});
        body["client_metadata"] = json!({"originator": "codex_exec"});
    } else {
        body["metadata"] = json!({"user_id": json!({"device_id": "1", "session_id": "2"}).to_string()});
    }
    let mut stream = EventStream::open(server.post_exactly(path, body)).await;
    let mut events = stream.read_events(1).await;
    while !pieces.is_empty() && events[events.len() - 1]["token_index"] != pieces.len() - 1 {
        events.extend(stream.read_events(1).await);
    }
    fetch_json(server.build_request(Method::DELETE, &format!("/v1/requests/{}", stream.id)), 200).await;
    events.extend(stream.read_to_end().await);
    events.split_off(events.len() - event_count)
}

#[tokio::test]
async fn deleted_stream_of_claude_code_ends_with_events_after_which_it_sends_no_call() {
    let call = r#"<tool_call>{"name": "f", "arguments": {}}</tool_call>"#;
    for (is_agent, pieces, expected_types) in [
        (false, &["a"][..], ["content_block_start", "content_block_delta", "error"]),
        (false, &[call], ["content_block_delta", "content_block_stop", "error"]),
        (true, &[], ["content_block_start", "content_block_stop", "error"]),
        (true, &["a"], ["content_block_delta", "content_block_stop", "error"]),
        (true, &[call], ["content_block_stop", "message_delta", "message_stop"]),
        (true, &[call, "a"], ["content_block_stop", "message_delta", "message_stop"]),
    ] {
        let events = read_deleted_stream("/v1/messages", is_agent, pieces, expected_types.len()).await;
        assert_eq!(Vec::from_iter(events.iter().map(|event| &event["type"])), expected_types, "{pieces:?}");
        match is_agent && pieces.contains(&call) {
            true => assert_eq!(events[1]["delta"]["stop_reason"], "refusal"),
            false => assert_eq!(events[2]["error"]["code"], "request_deleted"),
        }
    }
}

#[tokio::test]
async fn deleted_stream_of_codex_has_a_nested_code_that_it_does_not_retry() {
    for (is_agent, expected_code) in [(false, "request_deleted"), (true, "invalid_prompt")] {
        let event = read_deleted_stream("/v1/responses", is_agent, &["a"], 1).await.remove(0);
        assert_eq!([&event["code"], &event["error"]["code"]], ["request_deleted", expected_code]);
    }
}

#[tokio::test]
async fn key_of_a_deleted_call_stays_refused_in_a_later_epoch() {
    let mut server = TestServer::start(Setup::new(&["a"])).await;
    for choice_count in [1, 2] {
        let key = format!("call-{choice_count}");
        let members = json!({"n": choice_count, "metadata": {"matter": "P-1"}});
        fetch_json(server.post(CHAT, members.clone()).header("Idempotency-Key", &key), 200).await;
        fetch_json(server.build_request(reqwest::Method::DELETE, "/v1/requests?metadata[matter]=P-1"), 200).await;
        for members in [members.clone(), members, json!({"stream": true})] {
            fetch_error(server.post(CHAT, members).header("Idempotency-Key", &key), 410, "request_deleted").await;
            server.end_epoch().await;
            server.start_epoch().await;
        }
        assert_eq!(fetch_json(server.get("/v1/requests"), 200).await["data"], json!([]));
    }
    fetch_json(server.post(CHAT, json!({})).header("Idempotency-Key", "call-3"), 200).await;
}
