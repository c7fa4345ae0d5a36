//! A call with several choices is admitted, joined, cancelled, deleted and ended as one unit.

use std::time::{Duration, Instant};

use caldera_requests::{
    ANONYMOUS_OWNER, Admission, Idempotency, MAX_HOLD_DURATION, NewRequest, Owner, RequestAction, RequestBackend,
    RequestFilter, RequestId, apply_action,
};
use caldera_server::{Endpoint, KeyFile, KeyLimits};
use futures_util::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;
use crate::listing::create_saved_request;

async fn start_server() -> TestServer {
    TestServer::start(Setup { queue_limit: 4, ..Setup::new(&["a", "b"]) }).await
}

/// Returns `member` of each saved request, in the order of admission.
async fn list_members(server: &TestServer, member: &str) -> Vec<String> {
    let listing = fetch_json(server.get("/v1/requests"), 200).await;
    listing["data"].as_array().unwrap().iter().rev().map(|item| item[member].as_str().unwrap().into()).collect()
}

/// Erases only the record `id`, as its expiry does.
async fn erase_record(server: &TestServer, id: &str) {
    let owner = Owner::from_identity(ANONYMOUS_OWNER.as_bytes());
    server.group.service.delete_request(owner, id.parse().unwrap()).await.unwrap();
}

/// Returns a stream of three choices that stall after one token, and their IDs.
async fn open_stalled_call(server: &TestServer) -> (EventStream, Vec<String>) {
    server.lock_script().stall_index = Some(1);
    let stream = server.open_stream(COMPLETIONS, json!({"n": 3})).await;
    (stream, list_members(server, "id").await)
}

#[tokio::test]
async fn refused_call_starts_no_choice_and_adds_no_usage() {
    let server = start_server().await;
    server.lock_script().is_saturated = true;
    let _waiting_stream = server.open_stream(COMPLETIONS, json!({})).await;
    let usage = fetch_json(server.get("/v1/usage"), 200).await;
    let build_request = |_| server.post(COMPLETIONS, json!({"n": 4})).header("Idempotency-Key", "1");
    join_all((0..4).map(build_request).map(|request| fetch_error(request, 429, "queue_full"))).await;
    assert_eq!(fetch_json(server.get("/v1/usage"), 200).await, usage);
    assert_eq!(list_members(&server, "id").await.len(), 1);
    let _admitted_stream = server.open_stream(COMPLETIONS, json!({"n": 3})).await;
    wait_until(|| server.lock_script().started.len() == 4).await;
}

#[tokio::test]
async fn concurrent_attempts_join_one_call_that_exceeds_the_limit_of_an_empty_queue() {
    let server = start_server().await;
    server.lock_script().is_saturated = true;
    let build_request = |_| server.post(COMPLETIONS, json!({"n": 6, "stream": true})).header("Idempotency-Key", "1");
    let streams = join_all((0..4).map(build_request).map(EventStream::open)).await;
    assert!(streams.iter().all(|stream| stream.id == streams[0].id));
    assert_eq!(list_members(&server, "status").await, ["running"; 6]);
}

/// Returns false, without a check, if an epoch change took longer than a call waits, as it can on a busy disk.
async fn check_call_at_epoch_change(choice_count: usize, has_key: bool) -> bool {
    let mut server = start_server().await;
    // The second call with the key joins the choices under their new IDs.
    for _ in 0..=usize::from(has_key) {
        let request = server.post(COMPLETIONS, json!({"n": choice_count}));
        let request = if has_key { request.header("Idempotency-Key", "1") } else { request };
        let change_epoch = async {
            let start = Instant::now();
            server.change_epoch_at_next_call().await;
            start.elapsed()
        };
        let (change_duration, response) = tokio::join!(change_epoch, request.send());
        let response = response.unwrap();
        let (status, reply) = (response.status(), response.json::<Value>().await.unwrap());
        if status == 503 && change_duration >= MAX_HOLD_DURATION {
            return false;
        }
        assert_eq!(status, 200, "after an epoch change of {change_duration:?}: {reply}");
        assert_eq!(reply["choices"].as_array().unwrap().len(), choice_count);
    }
    let ids = list_members(&server, "id").await;
    assert_eq!(ids.len(), choice_count);
    fetch_json(server.build_request(Method::DELETE, &format!("/v1/requests/{}", ids[0])), 200).await;
    assert!(list_members(&server, "id").await.is_empty());
    true
}

#[tokio::test]
async fn call_in_flight_at_a_planned_epoch_change_is_saved_once() {
    let mut slow_change_count = 0;
    for (choice_count, has_key) in [(1, false), (1, true), (3, false), (3, true)].repeat(2) {
        while !check_call_at_epoch_change(choice_count, has_key).await {
            slow_change_count += 1;
            assert!(slow_change_count < 10, "the epoch changes keep exceeding {MAX_HOLD_DURATION:?}");
        }
    }
}

#[tokio::test]
async fn retry_does_not_create_an_erased_choice_again() {
    let server = start_server().await;
    let build_request = || server.post(COMPLETIONS, json!({"n": 3})).header("Idempotency-Key", "1");
    fetch_json(build_request(), 200).await;
    let mut ids = list_members(&server, "id").await;
    erase_record(&server, &ids.remove(1)).await;
    assert_eq!(fetch_error(build_request(), 409, "choice_not_found").await["request_id"], ids[0]);
    assert_eq!(list_members(&server, "id").await, ids);
}

#[tokio::test]
async fn retry_joins_a_response_whose_previous_response_is_erased() {
    let server = start_server().await;
    let previous = fetch_json(server.post_exactly("/v1/responses", json!({"input": "x"})), 200).await;
    let body = json!({"input": "y", "previous_response_id": previous["id"]});
    let build_request = |key| server.post_exactly("/v1/responses", body.clone()).header("Idempotency-Key", key);
    let response = fetch_json(build_request("saved"), 200).await;
    erase_record(&server, previous["id"].as_str().unwrap()).await;
    assert_eq!(fetch_json(build_request("saved"), 200).await, response);
    fetch_error(build_request("unknown"), 400, "previous_response_not_found").await;
}

#[tokio::test]
async fn filter_by_the_first_id_cancels_and_deletes_every_choice() {
    let server = start_server().await;
    let (_stream, ids) = open_stalled_call(&server).await;
    let filter = RequestFilter { ids: vec![ids[0].parse::<RequestId>().unwrap()], ..RequestFilter::default() };
    apply_action(&server.group.service, RequestAction::Cancel, filter.clone()).await.unwrap();
    assert_eq!(list_members(&server, "status").await, ["cancelled"; 3]);
    assert_eq!(apply_action(&server.group.service, RequestAction::Delete, filter).await.unwrap().len(), 3);
    assert!(list_members(&server, "id").await.is_empty());
}

#[tokio::test]
async fn first_id_covers_the_later_choices_after_its_own_record_is_erased() {
    let server = start_server().await;
    let (_stream, ids) = open_stalled_call(&server).await;
    erase_record(&server, &ids[0]).await;
    let path = format!("/v1/requests/{}", ids[0]);
    fetch_json(server.build_request(Method::POST, &format!("{path}/cancel")), 200).await;
    assert_eq!(list_members(&server, "status").await, ["cancelled"; 2]);
    fetch_json(server.build_request(Method::DELETE, &path), 200).await;
    assert!(list_members(&server, "id").await.is_empty());
    fetch_error(server.build_request(Method::DELETE, &path), 404, "request_not_found").await;
}

#[tokio::test]
async fn outage_ends_each_choice_with_its_id_and_last_index() {
    let setup = Setup { queue_limit: 4, grace_period: Duration::from_millis(50), ..Setup::new(&["a", "b"]) };
    let mut server = TestServer::start(setup).await;
    let (mut stream, ids) = open_stalled_call(&server).await;
    stream.read_events(3).await;
    server.end_epoch().await;
    let events = stream.read_to_end().await;
    assert_eq!(events.len(), 3);
    for (event, id) in events.iter().zip(&ids) {
        let members = ["code", "request_id", "last_delivered_index", "choice_request_ids"];
        assert_eq!(json!(members.map(|name| &event["error"][name])), json!(["group_unavailable", id, 0, ids]));
    }
}

#[tokio::test]
async fn other_choices_complete_before_the_error_of_a_cancelled_one() {
    let mut server = start_server().await;
    let (stream, ids) = open_stalled_call(&server).await;
    fetch_json(server.build_request(Method::POST, &format!("/v1/requests/{}/cancel", ids[1])), 200).await;
    server.lock_script().stall_index = None;
    server.end_epoch().await;
    server.start_epoch().await;
    let events = stream.read_to_end().await;
    assert_eq!(events.iter().filter(|event| event["choices"][0]["finish_reason"] == "stop").count(), 2);
    assert_eq!(events.last().unwrap()["error"]["request_id"], ids[1]);
}

#[tokio::test]
async fn metadata_cannot_set_the_label_of_later_choices() {
    let server = start_server().await;
    let members = json!({"metadata": {"caldera.first_choice": "x"}});
    assert_eq!(fetch_error(server.post(COMPLETIONS, members), 400, "invalid_parameter").await["param"], "metadata");
}

#[tokio::test]
async fn timings_cover_the_choice_that_ends_last() {
    const OUTAGE_MS: u64 = 300;
    let mut server = start_server().await;
    // A scored prompt is forced output, so only the longer one reaches the stall.
    server.lock_script().stall_index = Some(2);
    let members = json!({"prompt": ["ab", "abcdef"], "echo": true, "logprobs": 0, "max_tokens": 0});
    let call = tokio::spawn(server.post(COMPLETIONS, members).send());
    wait_until(|| server.lock_script().started.len() == 2).await;
    let ids = list_members(&server, "id").await;
    server.wait_for_status(&ids[0], "completed").await;
    while !server.get("/metrics").send().await.unwrap().text().await.unwrap().contains("request_seconds_count 1") {
        assert!(!call.is_finished());
    }
    server.end_epoch().await;
    tokio::time::sleep(Duration::from_millis(OUTAGE_MS)).await;
    server.lock_script().stall_index = None;
    server.start_epoch().await;
    let completion: serde_json::Value = call.await.unwrap().unwrap().json().await.unwrap();
    assert!(completion["timings"]["outage_ms"].as_u64().unwrap() >= OUTAGE_MS, "{completion}");
}

#[tokio::test]
async fn chat_choices_start_in_the_order_of_their_indexes() {
    let mut server = start_server().await;
    let build_request = || server.post(CHAT, json!({"n": 2, "stream": true})).header("Idempotency-Key", "1");
    server.lock_script().stall_index = Some(0);
    drop(EventStream::open(build_request()).await);
    let ids = list_members(&server, "id").await;
    for id in &ids {
        server.wait_for_status(id, "interrupted").await;
    }
    server.lock_script().stall_index = None;
    server.resume_stream(&ids[1], -1).await.read_to_end().await;
    server.lock_script().stall_index = Some(0);
    let mut stream = EventStream::open(build_request()).await;
    stream.wait_for_comment("keep-alive").await;
    server.lock_script().stall_index = None;
    server.end_epoch().await;
    server.start_epoch().await;
    let events = stream.read_to_end().await;
    assert_eq!((&events[0]["choices"][0]["index"], events.len()), (&json!(0), 9));
}

#[tokio::test]
async fn retry_saves_no_second_call_while_a_later_choice_outlives_choice_0() {
    let server = start_server().await;
    let build_request = |count| server.post(COMPLETIONS, json!({"n": count})).header("Idempotency-Key", "1");
    fetch_json(build_request(2), 200).await;
    let ids = list_members(&server, "id").await;
    erase_record(&server, &ids[0]).await;
    fetch_error(build_request(2), 409, "choice_not_found").await;
    fetch_error(build_request(1), 409, "idempotency_conflict").await;
    erase_record(&server, &ids[1]).await;
    fetch_error(build_request(2), 410, "request_deleted").await;
}

#[tokio::test]
async fn call_that_can_never_fit_the_limit_of_its_key_is_not_retryable() {
    let server = TestServer::start(Setup { queue_limit: 64, ..Setup::new(&["a"]) }).await;
    let limits = KeyLimits { max_waiting_count: Some(2), ..KeyLimits::default() };
    let key = KeyFile::new(server.directory.path()).update(|keys| keys.create_limited_key("a", None, limits)).unwrap();
    let build_request = |count| server.post(COMPLETIONS, json!({"n": count})).bearer_auth(&key);
    fetch_json(build_request(3), 200).await;
    assert_eq!(fetch_json(build_request(4), 429).await["error"]["retryable"], false);
}

#[tokio::test]
async fn usage_counts_a_prompt_once_as_the_response_does() {
    let server = start_server().await;
    let members = json!({"prompt": ["Hello", "abc"], "n": 2, "echo": true, "logprobs": 0});
    let completion = fetch_json(server.post(COMPLETIONS, members), 200).await;
    let usage = fetch_json(server.get("/v1/usage"), 200).await;
    assert_eq!(usage["data"][0]["prompt_tokens"], completion["usage"]["prompt_tokens"]);
    assert_eq!(fetch_json(server.get("/v1/requests"), 200).await["data"][0]["prompt_tokens"], 3);
    let path = format!("/v1/requests/{}", completion["id"].as_str().unwrap());
    fetch_json(server.build_request(Method::DELETE, &path), 200).await;
    assert_eq!(fetch_json(server.get("/v1/usage"), 200).await, usage);
}

#[tokio::test]
async fn retry_joins_a_saved_call_whose_body_the_parser_now_refuses() {
    let server = start_server().await;
    let (owner, service) = (Owner::from_identity(ANONYMOUS_OWNER.as_bytes()), &server.group.service);
    let completion = fetch_json(server.post(COMPLETIONS, json!({})), 200).await;
    let info = service.get_request(owner, completion["id"].as_str().unwrap().parse().unwrap()).await.unwrap().info;
    let body = r#"{"prompt": "a", "stream": true, "best_of": 3}"#;
    let body_hash = blake3::hash(&[&[Endpoint::Completions as u8], body.as_bytes()].concat());
    let request = NewRequest {
        idempotency: Some(Idempotency::new(owner, b"1", body_hash.as_bytes())),
        output_options_json: info.output_options_json,
        presentation: info.presentation,
        ..create_saved_request(ANONYMOUS_OWNER)
    };
    let id = service.submit(request, Admission::Open).await.unwrap().info.id;
    let retry = server.build_request(Method::POST, COMPLETIONS).header("Idempotency-Key", "1").body(body);
    assert_eq!(EventStream::open(retry).await.id, id.to_string());
}
