//! An `EventSource` that reconnects after any event gets the unbroken stream.

use reqwest::Method;
use serde_json::{Value, json};

use super::{MESSAGES, RESPONSES, create_body, start_server};
use crate::harness::*;

/// Returns (the last event ID so far, data) for each event but heartbeats. The HTML standard keeps
/// the last ID across events and connections.
async fn read_connection(server: &TestServer, id: &str, last_id: &str) -> Vec<(String, String)> {
    let request = server.get(&format!("/v1/requests/{id}/stream")).header("Accept", "text/event-stream");
    let request = if last_id.is_empty() { request } else { request.header("Last-Event-ID", last_id) };
    let text = request.send().await.unwrap().error_for_status().unwrap().text().await.unwrap();
    let (mut events, mut last_id) = (Vec::new(), last_id);
    for (field, value) in text.lines().filter_map(|line| line.split_once(": ")) {
        let is_heartbeat =
            || value.parse().is_ok_and(|data: Value| data["type"] == "ping" || data["heartbeat"] == true);
        match field {
            "id" => last_id = value,
            "data" if !is_heartbeat() => events.push((last_id.to_owned(), value.to_owned())),
            _ => {}
        }
    }
    events
}

#[tokio::test]
async fn break_after_any_event_repeats_and_omits_nothing() {
    let server = start_server().await;
    let (messages, usage) = (json!([{"role": "user", "content": "Hi"}]), json!({"include_usage": true}));
    let tools = json!([{"type": "function", "function": {"name": "f"}}]);
    let bodies = [
        (COMPLETIONS, json!({"prompt": "Hi", "stream": true, "stream_options": usage})),
        (CHAT, json!({"messages": messages, "tools": tools, "stream": true, "stream_options": usage})),
        (RESPONSES, create_body(RESPONSES)),
        (MESSAGES, create_body(MESSAGES)),
        ("/v1/responses/compact", json!({"model": "any", "input": "Hi", "stream": true})),
    ];
    for ((path, body), stall_index) in bodies.iter().flat_map(|body| [(body, None), (body, Some(3))]) {
        server.lock_script().stall_index = stall_index;
        let stream = EventStream::open(server.post_exactly(path, body.clone())).await;
        let id = stream.id.clone();
        if stall_index.is_some() {
            while fetch_json(server.get(&format!("/v1/requests/{id}")), 200).await["last_token_index"] != 2 {}
            fetch_json(server.build_request(Method::POST, &format!("/v1/requests/{id}/cancel")), 200).await;
        }
        stream.read_to_end().await;
        let expected = read_connection(&server, &id, "").await;
        assert!(expected.len() > 3, "{expected:?}");
        for (event_index, (last_id, _)) in expected.iter().enumerate() {
            let later_events = read_connection(&server, &id, last_id).await;
            assert_eq!(later_events, expected[event_index + 1..], "{path} after event {event_index}");
        }
    }
}

#[tokio::test]
async fn starting_after_takes_an_event_id() {
    let server = start_server().await;
    let stream = EventStream::open(server.post_exactly(MESSAGES, create_body(MESSAGES))).await;
    let (id, events) = (stream.id.clone(), stream.read_to_end().await);
    let resume = |event_id: &str| server.get(&format!("/v1/requests/{id}/stream?starting_after={event_id}"));
    let token_event_index = events.iter().position(|event| event["token_index"] == 3).unwrap();
    assert_eq!(EventStream::open(resume("3:2")).await.read_to_end().await, events[token_event_index + 3..]);
    for event_id in ["3:", "3:-1", ":2", "3:2:1"] {
        assert_eq!(fetch_error(resume(event_id), 400, "invalid_parameter").await["param"], "starting_after");
    }
}
