//! Outages, closed connections, retries, cancellation and deletion.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use caldera_server::KeyFile;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

async fn start_stalled_server(setup: Setup, stall_index: usize) -> TestServer {
    let server = TestServer::start(setup).await;
    server.lock_script().stall_index = Some(stall_index);
    server
}

#[tokio::test]
async fn stream_continues_after_an_outage_inside_a_stop_string() {
    let mut server = start_stalled_server(Setup::new(&["claim", ".\nAB", "STR", "ACT of"]), 3).await;
    let mut stream = server.open_stream(COMPLETIONS, json!({"stop": ["\nABSTRACT"]})).await;
    let mut events = stream.read_events(3).await;
    server.end_epoch().await;
    stream.wait_for_comment("waiting for the group").await;
    for request in
        [server.post(CHAT, json!({})), server.get("/health"), server.get(&format!("/v1/requests/{}", stream.id))]
    {
        fetch_error(request, 503, "group_unavailable").await;
    }
    assert_eq!(fetch_json(server.get("/v1/cluster"), 200).await["state"], "forming");
    assert!(server.get("/metrics").send().await.unwrap().text().await.unwrap().contains("\ncaldera_group_serving 0"));
    server.lock_script().stall_index = None;
    server.start_epoch().await;
    events.extend(stream.read_to_end().await);
    assert_eq!(list_token_values(&events, "/text"), ["claim", ".", "", ""]);
    assert_eq!(events.last().unwrap(), "[DONE]");
    fetch_json(server.get("/health"), 200).await;
}

/// The template inserts the time in nanoseconds, so every rendering differs as if midnight had passed.
#[tokio::test]
async fn request_continues_from_its_saved_prompt_after_the_date_changes() {
    let template = Some("{{ strftime_now('%F %T.%9f') }}{{ messages[0].content }}".into());
    let mut server = start_stalled_server(Setup { template, ..Setup::new(&["a", "b"]) }, 1).await;
    let build_request = |server: &TestServer| server.post(CHAT, json!({"stream": true})).header("Idempotency-Key", "1");
    let mut stream = EventStream::open(build_request(&server)).await;
    let (mut events, prompt) = (stream.read_events(1).await, server.get_last_generation().prompt);
    server.end_epoch().await;
    server.lock_script().stall_index = None;
    server.start_epoch().await;
    events.extend(server.resume_stream(&stream.id, 0).await.read_to_end().await);
    assert_eq!(EventStream::open(build_request(&server)).await.read_to_end().await, events);
    assert_eq!((server.lock_script().started.len(), join_token_texts(&events, "/delta/content")), (2, "ab".into()));
    assert_eq!(server.get_last_generation().prompt, prompt);
    fetch_json(server.post(CHAT, json!({})), 200).await;
    assert_ne!(server.get_last_generation().prompt, prompt);
}

#[tokio::test]
async fn long_outage_ends_with_an_error_that_names_the_last_index() {
    let mut server =
        start_stalled_server(Setup { grace_period: Duration::from_millis(50), ..Setup::new(&["x"; 50]) }, 42).await;
    let whole_request = tokio::spawn(fetch_error(server.post(CHAT, json!({})), 503, "group_unavailable"));
    wait_until(|| server.lock_script().started.len() == 1).await;
    let mut stream = server.open_stream(CHAT, json!({})).await;
    let (id, mut events) = (stream.id.clone(), stream.read_events(42).await);
    server.end_epoch().await;
    let [last_event] = &stream.read_to_end().await[..] else { panic!("expected only an error event") };
    let error = &last_event["error"];
    assert_eq!(
        (&error["request_id"], &error["last_delivered_index"], &error["retryable"]),
        (&json!(id), &json!(41), &json!(true))
    );
    assert!(error["message"].as_str().unwrap().contains(&format!("request {id}, last delivered index 41")));
    assert_eq!(whole_request.await.unwrap()["last_delivered_index"], -1);
    server.lock_script().stall_index = None;
    server.start_epoch().await;
    events.extend(server.resume_stream(&id, 41).await.read_to_end().await);
    assert_eq!(join_token_texts(&events, "/delta/content"), "x".repeat(50));
}

#[tokio::test]
async fn shutdown_ends_a_stream_with_an_error() {
    let mut server = start_stalled_server(Setup::new(&["a", "b"]), 1).await;
    let mut stream = server.open_stream(CHAT, json!({})).await;
    stream.read_events(1).await;
    server.shut_down();
    assert_eq!(stream.read_to_end().await[0]["error"]["last_delivered_index"], 0);
}

#[tokio::test]
async fn prefill_and_queueing_send_comments_after_the_acknowledgement() {
    let server = start_stalled_server(Setup::new(&[]), 0).await;
    let mut stream = server.open_stream(COMPLETIONS, json!({})).await;
    assert_eq!(
        stream.wait_for_comment("progress ").await,
        r#"{"processed_tokens":4,"cached_tokens":4,"prompt_tokens":5}"#
    );
    stream.wait_for_comment("keep-alive").await;
    server.lock_script().is_saturated = true;
    let mut queued_streams = Vec::new();
    for _ in 0..QUEUE_LIMIT {
        let mut stream = server.open_stream(COMPLETIONS, json!({})).await;
        stream.wait_for_comment("keep-alive").await;
        stream.wait_for_comment("keep-alive").await;
        queued_streams.push(stream);
    }
    fetch_error(server.post(COMPLETIONS, json!({"stream": true})), 429, "queue_full").await;
}

#[tokio::test]
async fn respond_async_is_recognized_among_other_preferences() {
    let server = start_stalled_server(Setup::new(&["a"]), 10).await;
    for (preferences, expected_status) in [("wait=10, Respond-Async; x=1", 202), ("wait=10", 200)] {
        let body = fetch_json(server.post(COMPLETIONS, json!({})).header("Prefer", preferences), expected_status).await;
        assert_eq!(body["object"] == "request", expected_status == 202);
    }
}

#[tokio::test]
async fn respond_async_retry_reports_the_saved_state_and_keeps_the_request_running() {
    let server = start_stalled_server(Setup::new(&["a", "b"]), 1).await;
    let build_request = || server.post(COMPLETIONS, json!({})).header("Idempotency-Key", "1");
    let first_attempt = tokio::spawn(build_request().send());
    wait_until(|| server.lock_script().started.len() == 1).await;
    first_attempt.abort();
    wait_until(|| server.lock_script().cancelled_ids.len() == 1).await;
    let accepted = fetch_json(build_request().header("Prefer", "respond-async"), 202).await;
    assert_eq!((&accepted["status"], &accepted["result"]["choices"][0]["text"]), (&json!("running"), &json!("a")));
    server.wait_for_status(accepted["id"].as_str().unwrap(), "running").await;
    assert_eq!(server.lock_script().cancelled_ids.len(), 1);

    server.lock_script().stall_index = None;
    let build_request = || server.post(COMPLETIONS, json!({})).header("Idempotency-Key", "2");
    let completion = fetch_json(build_request(), 200).await;
    let accepted = fetch_json(build_request().header("Prefer", "respond-async"), 202).await;
    assert_eq!((&accepted["status"], &accepted["result"]["choices"]), (&json!("completed"), &completion["choices"]));
}

/// See journal/bugs/async-retry-is-interrupted.md.
#[tokio::test]
async fn respond_async_retry_keeps_the_request_running_after_a_key_rotation() {
    let server = start_stalled_server(Setup::new(&["a", "b"]), 1).await;
    let old_key = server.create_key("alice", None);
    let build_request = || server.post(COMPLETIONS, json!({})).bearer_auth(&old_key).header("Idempotency-Key", "1");
    let first_attempt = tokio::spawn(build_request().send());
    wait_until(|| server.lock_script().started.len() == 1).await;
    first_attempt.abort();
    wait_until(|| server.lock_script().cancelled_ids.len() == 1).await;
    let accepted = fetch_json(build_request().header("Prefer", "respond-async"), 202).await;
    assert_eq!(accepted["status"], "running");

    let new_key = server.create_key("alice", None);
    let old_key_id = &blake3::hash(old_key.as_bytes()).to_hex()[..12];
    KeyFile::new(server.directory.path()).update(|keys| keys.revoke_keys(old_key_id)).unwrap();
    let path = format!("/v1/requests/{}", accepted["id"].as_str().unwrap());
    // No event shows that the server has applied the revocation to its reader, so only a failure ends this loop early.
    let deadline = Instant::now() + TIMEOUT;
    while Instant::now() < deadline {
        let status = fetch_json(server.get(&path).bearer_auth(&new_key), 200).await["status"].take();
        assert!(status == "running", "the accepted request became {status}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test]
async fn drain_allows_retries_and_replays_but_starts_no_computation() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    let build_request = |key| server.post(COMPLETIONS, json!({})).header("Idempotency-Key", key);
    let completion = fetch_json(build_request("saved"), 200).await;
    server.lock_script().stall_index = Some(1);
    let id = server.open_stream(COMPLETIONS, json!({})).await.id;
    server.wait_for_status(&id, "interrupted").await;
    server.group.is_draining.store(true, Ordering::Relaxed);
    assert_eq!(fetch_json(build_request("saved"), 200).await["choices"], completion["choices"]);
    assert_eq!(server.resume_stream(completion["id"].as_str().unwrap(), 1).await.read_to_end().await.len(), 3);
    fetch_error(build_request("unknown"), 503, "group_draining").await;
    fetch_error(server.get(&format!("/v1/requests/{id}/stream")), 503, "group_draining").await;
    assert_eq!(server.lock_script().started.len(), 2);
}

#[tokio::test]
async fn replayed_tokens_do_not_enter_the_latency_histograms() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    for _ in 0..3 {
        let completion = fetch_json(server.post(COMPLETIONS, json!({})).header("Idempotency-Key", "1"), 200).await;
        server.resume_stream(completion["id"].as_str().unwrap(), -1).await.read_to_end().await;
    }
    let metrics = server.get("/metrics").send().await.unwrap().text().await.unwrap();
    for expected_line in ["caldera_first_token_seconds_count 1", "caldera_token_gap_seconds_count 2"] {
        assert!(metrics.lines().any(|line| line == expected_line), "{metrics}");
    }
}

#[tokio::test]
async fn closed_connection_interrupts_all_but_background_requests() {
    let server = start_stalled_server(Setup::new(&["a", "b", "c"]), 2).await;
    let mut ids = Vec::new();
    for is_background in [true, false] {
        let mut stream = server.open_stream(COMPLETIONS, json!({"background": is_background})).await;
        stream.read_events(2).await;
        ids.push(stream.id);
    }
    let accepted = fetch_json(server.post(COMPLETIONS, json!({})).header("Prefer", "respond-async"), 202).await;
    let request = server.wait_for_status(&ids[1], "interrupted").await;
    assert_eq!(
        (&request["last_delivered_index"], &request["result"]["choices"][0]["finish_reason"]),
        (&json!(1), &json!(null))
    );
    server.lock_script().stall_index = None;
    assert_eq!(server.resume_stream(&ids[1], 1).await.read_to_end().await[0]["choices"][0]["text"], "c");
    assert_eq!(server.wait_for_status(&ids[1], "completed").await["result"]["choices"][0]["text"], "abc");
    server.wait_for_status(&ids[0], "running").await;
    server.wait_for_status(accepted["id"].as_str().unwrap(), "running").await;
    let script = server.lock_script();
    let were_cancelled: Vec<bool> =
        script.started[..3].iter().map(|started| script.cancelled_ids.contains(&started.id)).collect();
    assert_eq!(were_cancelled, [false, true, false]);
}

#[tokio::test]
async fn retry_with_an_idempotency_key_continues_the_same_job() {
    let server = start_stalled_server(Setup::new(&["a", "b"]), 1).await;
    let build_request = |members| server.post(COMPLETIONS, members).header("Idempotency-Key", "draft-1");
    let first_attempt = tokio::spawn(build_request(json!({})).send());
    wait_until(|| server.lock_script().started.len() == 1).await;
    first_attempt.abort();
    wait_until(|| server.lock_script().cancelled_ids.len() == 1).await;
    let seed = server.get_last_generation().sampling.seed;
    server.lock_script().stall_index = None;
    let completion = fetch_json(build_request(json!({})), 200).await;
    assert_eq!(completion["choices"][0]["text"], "ab");
    assert_eq!((server.get_last_generation().sampling.seed, server.get_last_generation().generated.len()), (seed, 1));
    assert_eq!(fetch_json(build_request(json!({})), 200).await, completion);
    fetch_error(build_request(json!({"max_tokens": 1})), 409, "idempotency_conflict").await;
    fetch_error(server.post(CHAT, json!({})).header("Idempotency-Key", "draft-1"), 409, "idempotency_conflict").await;
    assert_eq!(server.lock_script().started.len(), 2);
}

#[tokio::test]
async fn cancellation_is_an_error_and_deletion_is_final() {
    let server = start_stalled_server(Setup::new(&["a", "b"]), 1).await;
    let mut stream = server.open_stream(COMPLETIONS, json!({})).await;
    stream.read_events(1).await;
    let path = format!("/v1/requests/{}", stream.id);
    let request = fetch_json(server.build_request(Method::POST, &format!("{path}/cancel")), 200).await;
    assert_eq!((&request["status"], &request["result"]["choices"][0]["text"]), (&json!("cancelled"), &json!("a")));
    let error = stream.read_to_end().await.pop().unwrap()["error"].take();
    assert_eq!(
        (&error["code"], &error["last_delivered_index"], &error["retryable"]),
        (&json!("request_cancelled"), &json!(0), &json!(false))
    );
    fetch_json(server.build_request(Method::DELETE, &path), 200).await;
    fetch_error(server.get(&path), 404, "request_not_found").await;
    fetch_error(server.get(&format!("{path}/stream")), 404, "request_not_found").await;
}

#[tokio::test]
async fn client_that_does_not_read_stalls_only_itself() {
    const TOKEN_COUNT: usize = 4000;
    // The events total 32 MB, far more than the socket buffers hold.
    let server = TestServer::start(Setup::new(&["x".repeat(8000).leak()])).await;
    server.lock_script().token_ids = vec![caldera_text::PLAIN_FIRST_PIECE_ID; TOKEN_COUNT];
    let unread_stream = server.open_stream(COMPLETIONS, json!({})).await;
    server.wait_for_status(&unread_stream.id, "completed").await;
    fetch_json(server.post(COMPLETIONS, json!({"max_tokens": 1})), 200).await;
    let metrics = server.get("/metrics").send().await.unwrap().text().await.unwrap();
    let encoded_count = metrics.lines().find_map(|line| line.strip_prefix("caldera_token_gap_seconds_count ")).unwrap();
    assert!(encoded_count.parse::<usize>().unwrap() < TOKEN_COUNT / 2, "{encoded_count} events were buffered");
    assert_eq!(list_token_values(&unread_stream.read_to_end().await, "/token_id").len(), TOKEN_COUNT + 1);
}

#[tokio::test]
async fn long_call_without_a_stream_gets_headers_and_spaces_before_its_result() {
    let setup = Setup { configure: |options| options.max_header_delay = Duration::ZERO, ..Setup::new(&["a", "b"]) };
    let mut server = start_stalled_server(setup, 1).await;
    let mut responses = Vec::new();
    for _ in 0..2 {
        let mut response = server.post(COMPLETIONS, json!({})).send().await.unwrap();
        assert_eq!(response.status(), 200);
        assert!(response.chunk().await.unwrap().unwrap().starts_with(b" "));
        responses.push(response);
    }
    let [cancelled, completed] = responses.try_into().unwrap();

    let path = format!("/v1/requests/{}/cancel", cancelled.headers()["x-request-id"].to_str().unwrap());
    fetch_json(server.build_request(Method::POST, &path), 200).await;
    assert_eq!(read_late_error(cancelled).await["error"]["code"], "request_cancelled");

    server.end_epoch().await;
    server.lock_script().stall_index = None;
    server.start_epoch().await;
    assert_eq!(completed.json::<Value>().await.unwrap()["choices"][0]["text"], "ab");
}

#[tokio::test]
async fn refused_resume_names_the_request_and_the_clients_position() {
    let mut server = TestServer::start(Setup::new(&["a", "b", "c"])).await;
    let id = fetch_json(server.post(CHAT, json!({})), 200).await["id"].take();
    let path = format!("/v1/requests/{}/stream", id.as_str().unwrap());
    let unknown_path = format!("/v1/requests/req-{}/stream", "0".repeat(32));
    assert_eq!(fetch_error(server.get(&unknown_path), 404, "request_not_found").await.get("request_id"), None);
    server.end_epoch().await;
    for (request, expected_index) in [
        (server.get(&path), -1),
        (server.get(&format!("{path}?starting_after=1")), 1),
        (server.get(&format!("{path}?starting_after=1")).header("Last-Event-ID", "2"), 2),
        (server.get(&format!("/v1/responses/{}?stream=true", id.as_str().unwrap())), -1),
    ] {
        let error = fetch_error(request, 503, "group_unavailable").await;
        assert_eq!((&error["request_id"], &error["last_delivered_index"]), (&id, &json!(expected_index)));
    }
}

/// See journal/errors-without-a-position.md.
#[tokio::test]
async fn retry_is_refused_without_an_id_during_an_outage_and_joins_its_request_afterwards() {
    let mut server = TestServer::start(Setup::new(&["a", "b"])).await;
    let build_request = |server: &TestServer| server.post(CHAT, json!({})).header("Idempotency-Key", "1");
    let expected_id = fetch_json(build_request(&server), 200).await["id"].take();
    assert_eq!(fetch_json(build_request(&server), 200).await["id"], expected_id);
    server.end_epoch().await;
    let error = fetch_error(build_request(&server), 503, "group_unavailable").await;
    assert_eq!((error.get("request_id"), error.get("last_delivered_index")), (None, None));
    server.start_epoch().await;
    assert_eq!(fetch_json(build_request(&server), 200).await["id"], expected_id);
    assert_eq!(server.lock_script().started.len(), 1);
}
