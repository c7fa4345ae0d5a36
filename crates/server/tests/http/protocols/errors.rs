//! Errors after the response headers of a Responses or Messages call.

use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};

use super::{MESSAGES, RESPONSES};
use crate::harness::*;

/// Many windows of a subscription, so that the replay outlasts the epoch.
const TOKEN_COUNT: usize = 20_000;

#[tokio::test]
async fn failed_resume_by_sequence_number_never_names_an_index_below_the_clients() {
    let mut server = TestServer::start(Setup { grace_period: Duration::ZERO, ..Setup::new(&[]) }).await;
    server.lock_script().token_ids = vec![u32::from(b'a'); TOKEN_COUNT];
    server.lock_script().stall_index = Some(TOKEN_COUNT);
    let body = json!({"input": "Hi", "stream": true, "background": true});
    let mut stream = EventStream::open(server.post_exactly(RESPONSES, body)).await;
    let last_event = stream.read_events(TOKEN_COUNT + 4).await.pop().unwrap();
    assert_eq!(last_event["token_index"], TOKEN_COUNT - 1);
    let last_number = last_event["sequence_number"].as_u64().unwrap();
    let path = format!("{RESPONSES}/{}?stream=true&starting_after={last_number}", stream.id);
    let resumed = EventStream::open(server.get(&path)).await;
    server.end_epoch().await;
    let [event] = &resumed.read_to_end().await[..] else { panic!("expected only an error event") };
    assert_eq!(event["error"]["last_delivered_index"], TOKEN_COUNT - 1);
    assert_eq!((&event["sequence_number"], &event["error"]["request_id"]), (&json!(last_number), &json!(stream.id)));
}

/// Returns a server whose request has only token 0, that request's ID, and the path of a resume after token 1.
async fn start_interrupted_response(setup: Setup) -> (TestServer, String, String) {
    let server = TestServer::start(setup).await;
    server.lock_script().stall_index = Some(1);
    let mut stream = EventStream::open(server.post_exactly(RESPONSES, json!({"input": "Hi", "stream": true}))).await;
    assert_eq!(stream.read_events(5).await[4]["token_index"], 0);
    let id = stream.id.clone();
    drop(stream);
    server.wait_for_status(&id, "interrupted").await;
    let path = format!("{RESPONSES}/{id}?stream=true&starting_after=5");
    (server, id, path)
}

/// The index of the saved events is 0, and a resume after that would repeat token 1.
fn assert_names_sequence_number(error: &Value, id: &str) {
    assert_eq!((&error["request_id"], &error["last_sequence_number"]), (&json!(id), &json!(5)));
    assert_eq!(error.get("last_delivered_index"), None);
    let message = error["message"].as_str().unwrap();
    assert!(message.contains(id) && error["retryable"] == message.contains("repeat this call"), "{message}");
}

#[tokio::test]
async fn final_error_of_a_resume_beyond_the_saved_tokens_names_its_position() {
    let (server, id, path) = start_interrupted_response(Setup::new(&["a", "b", "c"])).await;
    let resume_task = tokio::spawn(fetch_error(server.get(&path), 409, "request_cancelled"));
    server.wait_for_status(&id, "running").await;
    fetch_json(server.post_exactly(&format!("/v1/requests/{id}/cancel"), json!({})), 200).await;
    assert_names_sequence_number(&resume_task.await.unwrap(), &id);
}

#[tokio::test]
async fn retryable_error_of_a_resume_beyond_the_saved_tokens_names_its_position() {
    let setup = Setup { grace_period: Duration::ZERO, ..Setup::new(&["a", "b", "c"]) };
    let (mut server, id, path) = start_interrupted_response(setup).await;
    let resume_task = tokio::spawn(fetch_error(server.get(&path), 503, "group_unavailable"));
    server.wait_for_status(&id, "running").await;
    server.end_epoch().await;
    assert_names_sequence_number(&resume_task.await.unwrap(), &id);
    server.lock_script().stall_index = None;
    server.start_epoch().await;
    let event = &EventStream::open(server.get(&path)).await.read_to_end().await[0];
    assert_eq!([&event["sequence_number"], &event["token_index"]], [6, 2]);
}

#[tokio::test]
async fn resume_by_sequence_number_during_an_outage_names_its_position() {
    let (mut server, id, path) = start_interrupted_response(Setup::new(&["a", "b", "c"])).await;
    server.end_epoch().await;
    assert_names_sequence_number(&fetch_error(server.get(&path), 503, "group_unavailable").await, &id);
}

#[tokio::test]
async fn same_sequence_number_belongs_to_different_indexes_in_different_outputs() {
    // This is why an error cannot name the index without the tokens. The second output starts with a partial character.
    for (pieces, expected_index) in [([&b"a"[..], b"b", b"c"], 1), ([b"\xc3", b"\xa9", b"c"], 2)] {
        let server = TestServer::start(Setup { pieces: pieces.into(), ..Setup::new(&[]) }).await;
        let mut stream =
            EventStream::open(server.post_exactly(RESPONSES, json!({"input": "Hi", "stream": true}))).await;
        let event = &stream.read_events(6).await[5];
        assert_eq!([&event["sequence_number"], &event["token_index"]], [5, expected_index]);
    }
}

/// After a crash, the client can have events whose tokens the group has yet to generate again.
#[tokio::test]
async fn resume_beyond_the_saved_tokens_is_acknowledged_only_once_its_index_is_known() {
    let setup =
        Setup { configure: |options| options.max_header_delay = Duration::ZERO, ..Setup::new(&["a", "b", "c"]) };
    for (setup, stall_index) in [(setup, Some(1)), (Setup::new(&["a", "b", "c"]), None)] {
        let (server, id, path) = start_interrupted_response(setup).await;
        server.lock_script().stall_index = stall_index;
        let resume = server.get(&path);
        match stall_index {
            Some(_) => assert_names_sequence_number(&fetch_error(resume, 503, "group_unavailable").await, &id),
            None => assert_eq!(EventStream::open(resume).await.read_to_end().await[0]["token_index"], 2),
        }
    }
}

#[tokio::test]
async fn sequence_number_is_refused_for_a_request_without_numbered_events() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    for path in [CHAT, MESSAGES] {
        let id = fetch_json(server.post(path, json!({})), 200).await["id"].take();
        let resume = server.get(&format!("{RESPONSES}/{}?stream=true&starting_after=1", id.as_str().unwrap()));
        assert_eq!(resume.send().await.unwrap().status(), 400);
    }
}

#[tokio::test]
async fn late_error_of_the_messages_api_has_its_shape() {
    let setup = Setup { configure: |options| options.max_header_delay = Duration::ZERO, ..Setup::new(&["a", "b"]) };
    let server = TestServer::start(setup).await;
    server.lock_script().stall_index = Some(1);
    let response = server.post(MESSAGES, json!({})).send().await.unwrap();
    let path = format!("/v1/requests/{}/cancel", response.headers()["x-request-id"].to_str().unwrap());
    fetch_json(server.build_request(Method::POST, &path), 200).await;
    let body = read_late_error(response).await;
    assert_eq!([&body["type"], &body["error"]["code"]], ["error", "request_cancelled"]);
}
