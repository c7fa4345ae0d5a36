//! The Responses and Messages APIs.

mod agents;
mod decoding;
mod errors;
mod event_source;
mod input;
mod members;
mod reply_rules;
mod saved_floats;

use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

const RESPONSES: &str = "/v1/responses";
const MESSAGES: &str = "/v1/messages";
const TEMPLATE: &str = "{% for m in messages %}{{ m.role }}:{{ m.reasoning_content or '' }}|{{ m.content }}\
    {% for call in m.tool_calls or [] %}<tool_call>{{ call.function.name }}={{ call.function.arguments | tojson }}{% endfor %};\
    {% endfor %}{{ tools[0].function.name if tools }}{% if enable_thinking is not false and add_generation_prompt %}<think>{% endif %}";
/// The tokens at the indexes 1, 4 and 6 have no output.
const PIECES: [&str; 6] = [
    "plan",
    "</think>",
    "I ",
    "look.",
    "<tool_call>{\"name\": \"f\", ",
    "\"arguments\": {\"n\": 123456789012345678901234}}</tool_call>",
];

async fn start_server() -> TestServer {
    TestServer::start(Setup { template: Some(TEMPLATE.into()), ..Setup::new(&PIECES) }).await
}

fn create_body(path: &str) -> Value {
    match path {
        RESPONSES => json!({"input": "Hi", "tools": [{"type": "function", "name": "f"}], "stream": true}),
        _ => json!({
            "messages": [{"role": "user", "content": "Hi"}], "tools": [{"name": "f", "input_schema": {}}],
            "thinking": {"type": "enabled"}, "max_tokens": 99, "stream": true,
        }),
    }
}

fn list_types(events: &[Value]) -> Vec<&str> {
    events.iter().filter_map(|event| event["type"].as_str()).collect()
}

/// Asserts that the events deliver each index once and in order, from `first_index`.
fn list_token_ids(events: &[Value], first_index: usize) -> Vec<Value> {
    let mut token_ids = Vec::new();
    for event in events.iter().filter(|event| event["token_index"].is_number()) {
        token_ids.extend(event["token_ids"].as_array().unwrap().clone());
        assert_eq!(event["token_index"], first_index + token_ids.len() - 1);
    }
    token_ids
}

#[tokio::test]
async fn response_streams_its_items_and_resumes_after_any_sequence_number() {
    let server = start_server().await;
    let stream = EventStream::open(server.post_exactly(RESPONSES, create_body(RESPONSES))).await;
    let (id, events) = (stream.id.clone(), stream.read_to_end().await);
    let expected_types = "created in_progress output_item.added content_part.added reasoning_text.delta reasoning_text.done \
        content_part.done output_item.done output_item.added content_part.added output_text.delta output_text.delta \
        output_text.done content_part.done output_item.done output_item.added function_call_arguments.delta \
        function_call_arguments.done output_item.done completed";
    assert_eq!(list_types(&events).join(" ").replace("response.", ""), expected_types);
    for (number, event) in events[..events.len() - 1].iter().enumerate() {
        assert_eq!(event["sequence_number"], number);
        let resumed =
            EventStream::open(server.get(&format!("{RESPONSES}/{id}?stream=true&starting_after={number}"))).await;
        assert_eq!(resumed.read_to_end().await, events[number + 1..]);
    }
    let mut response = fetch_json(server.get(&format!("{RESPONSES}/{id}")), 200).await;
    assert_eq!(response.as_object_mut().unwrap().shift_remove("token_ids").unwrap(), json!(list_token_ids(&events, 0)));
    assert_eq!(response, events[events.len() - 2]["response"]);
    let output = &response["output"];
    assert_eq!(
        [
            &output[0]["content"][0]["text"],
            &output[1]["content"][0]["text"],
            &output[2]["arguments"],
            &response["status"]
        ],
        ["plan", "I look.", r#"{"n":123456789012345678901234}"#, "completed"]
    );
    assert_eq!(response["usage"]["output_tokens_details"]["reasoning_tokens"], 1);
    assert_eq!(
        fetch_json(server.build_request(Method::DELETE, &format!("{RESPONSES}/{id}")), 200).await["object"],
        "response"
    );
    fetch_error(server.get(&format!("{RESPONSES}/{id}")), 404, "request_not_found").await;
}

#[tokio::test]
async fn error_names_the_last_index_and_a_resume_delivers_the_rest_once() {
    for path in [RESPONSES, MESSAGES] {
        let setup =
            Setup { template: Some(TEMPLATE.into()), grace_period: Duration::from_millis(50), ..Setup::new(&PIECES) };
        let mut server = TestServer::start(setup).await;
        server.lock_script().stall_index = Some(5);
        let mut stream = EventStream::open(server.post_exactly(path, create_body(path))).await;
        let (id, mut events) = (stream.id.clone(), Vec::new());
        while list_token_ids(&events, 0).len() < 4 {
            events.extend(stream.read_events(1).await);
        }
        server.end_epoch().await;
        let [error] = &stream.read_to_end().await[..] else { panic!("expected only an error event") };
        assert_eq!((&error["type"], &error["error"]["last_delivered_index"]), (&json!("error"), &json!(3)));
        assert_eq!(error["sequence_number"], events.last().unwrap()["sequence_number"]);
        server.lock_script().stall_index = None;
        server.start_epoch().await;
        events.extend(server.resume_stream(&id, 3).await.read_to_end().await);
        assert_eq!(events, server.resume_stream(&id, -1).await.read_to_end().await);
        assert_eq!(list_token_ids(&events, 0).len(), 7);
        // This index is inside a run of tokens that share one event.
        assert_eq!(list_token_ids(&server.resume_stream(&id, 4).await.read_to_end().await, 5).len(), 2);
    }
}

#[tokio::test]
async fn previous_response_equals_sending_its_items_back() {
    let server = start_server().await;
    let tools = json!([{"type": "function", "name": "f"}]);
    let first_body = json!({"instructions": "old", "input": [{"role": "developer", "content": "rule"}, {"role": "user", "content": "Hi"}], "tools": tools});
    let first = fetch_json(server.post_exactly(RESPONSES, first_body.clone()), 200).await;
    let result = json!({"type": "function_call_output", "call_id": first["output"][2]["call_id"], "output": "7"});
    let items = [
        first_body["input"].as_array().unwrap().as_slice(),
        first["output"].as_array().unwrap(),
        std::slice::from_ref(&result),
    ]
    .concat();
    let expected_prompt = "system:|new\nrule;user:|Hi;assistant:plan|I look.<tool_call>f={\"n\": 123456789012345678901234};tool:|7;f<think>";
    for mut body in [json!({"input": items}), json!({"input": [result], "previous_response_id": first["id"]})] {
        (body["instructions"], body["tools"]) = ("new".into(), tools.clone());
        let count = fetch_json(server.post_exactly("/v1/responses/input_tokens", body.clone()), 200).await;
        fetch_json(server.post_exactly(RESPONSES, body), 200).await;
        assert_eq!(
            (server.get_prompt_text().as_str(), &count["input_tokens"]),
            (expected_prompt, &json!(expected_prompt.len()))
        );
    }
    let unstored = fetch_json(server.post_exactly(RESPONSES, json!({"input": "Hi", "store": false})), 200).await;
    let key = server.create_key("other", None);
    for id in [&unstored["id"], &first["id"]] {
        let request = server.post_exactly(RESPONSES, json!({"input": "Hi", "previous_response_id": id}));
        fetch_error(request.bearer_auth(&key), 400, "previous_response_not_found").await;
    }
}

#[tokio::test]
async fn background_response_is_answered_at_once_and_can_be_cancelled() {
    let server = start_server().await;
    server.lock_script().stall_index = Some(3);
    let response = fetch_json(server.post_exactly(RESPONSES, json!({"input": "Hi", "background": true})), 200).await;
    assert_eq!((&response["status"], &response["output"]), (&json!("in_progress"), &json!([])));
    let follow_up = server.post_exactly(RESPONSES, json!({"input": "Hi", "previous_response_id": response["id"]}));
    fetch_error(follow_up, 400, "invalid_parameter").await;
    let mut stream = server.resume_stream(response["id"].as_str().unwrap(), -1).await;
    while stream.read_events(1).await[0]["token_index"] != 2 {}
    let path = format!("{RESPONSES}/{}/cancel", response["id"].as_str().unwrap());
    let cancelled = fetch_json(server.build_request(Method::POST, &path), 200).await;
    assert_eq!([&cancelled["status"], &cancelled["output"][1]["status"]], ["cancelled", "incomplete"]);
    let body = json!({"input": "Hi", "max_output_tokens": 3});
    let cut = fetch_json(server.post_exactly(RESPONSES, body), 200).await;
    assert_eq!([&cut["status"], &cut["incomplete_details"]["reason"]], ["incomplete", "max_output_tokens"]);
}

#[tokio::test]
async fn message_has_blocks_that_can_be_sent_back() {
    let server = start_server().await;
    let (key, mut body) = (server.create_key("alice", None), create_body(MESSAGES));
    let post =
        |path, body: &str| server.build_request(Method::POST, path).header("x-api-key", &key).body(body.to_owned());
    let events = EventStream::open(post(MESSAGES, &body.to_string())).await.read_to_end().await;
    let expected_types =
        "message_start start delta delta stop start delta delta stop start delta stop message_delta message_stop";
    assert_eq!(list_types(&events).join(" ").replace("content_block_", ""), expected_types);
    assert_eq!(events[events.len() - 2]["delta"]["stop_reason"], "tool_use");

    body["stream"] = false.into();
    let text = post(MESSAGES, &body.to_string()).send().await.unwrap().text().await.unwrap();
    let members: std::collections::BTreeMap<String, &serde_json::value::RawValue> =
        serde_json::from_str(&text).unwrap();
    let result = json!([{"type": "tool_result", "tool_use_id": "1", "content": "7"}, {"type": "text", "text": "Go"}]);
    let follow_up = format!(
        r#"{{"system": [{{"type": "text", "text": "rule"}}], "messages": [{{"role": "assistant", "content": {}}}, {{"role": "user", "content": {result}}}]}}"#,
        members["content"]
    );
    fetch_json(post(MESSAGES, &follow_up), 200).await;
    let expected_prompt = "system:|rule;assistant:plan|I look.<tool_call>f={\"n\": 123456789012345678901234};\
        tool:|7;user:|Go;";
    assert_eq!(server.get_prompt_text(), expected_prompt);
    assert_eq!(
        fetch_json(post("/v1/messages/count_tokens", &follow_up), 200).await["input_tokens"],
        expected_prompt.len()
    );

    let prefill = json!({"messages": [{"role": "assistant", "content": "My "}], "stop_sequences": ["</th"]});
    let message = fetch_json(post(MESSAGES, &prefill.to_string()), 200).await;
    assert_eq!(server.get_prompt_text(), "assistant:|My ");
    assert_eq!(
        [&message["stop_reason"], &message["stop_sequence"], &message["content"][0]["text"]],
        ["stop_sequence", "</th", "plan"]
    );
}

#[tokio::test]
async fn errors_of_the_messages_api_have_its_shape() {
    let mut server = start_server().await;
    let long_body = json!({"messages": [{"role": "user", "content": "x".repeat(CONTEXT_LENGTH)}]});
    let error = fetch_json(server.post_exactly(MESSAGES, long_body), 400).await;
    assert_eq!([&error["type"], &error["error"]["type"]], ["error", "invalid_request_error"]);
    assert!(
        error["error"]["message"].as_str().unwrap().starts_with("prompt is too long: 100007 tokens > 99999 maximum")
    );
    server.end_epoch().await;
    assert_eq!(
        fetch_error(server.post(MESSAGES, json!({})), 503, "group_unavailable").await["type"],
        "overloaded_error"
    );
    server.create_key("alice", None);
    let error = fetch_json(server.post(MESSAGES, json!({})).header("x-api-key", "wrong"), 401).await;
    assert_eq!([&error["type"], &error["error"]["type"]], ["error", "authentication_error"]);
}

#[tokio::test]
async fn image_in_the_newest_user_message_is_refused() {
    let server = start_server().await;
    let create_message = |part_type| json!({"role": "user", "content": [{"type": part_type}]});
    let (instruction, prefill) =
        (json!({"role": "system", "content": "rule"}), json!({"role": "assistant", "content": "It"}));
    for (path, body) in [
        (RESPONSES, json!({"input": [create_message("input_image")]})),
        (RESPONSES, json!({"input": [create_message("input_image"), instruction]})),
        ("/v1/responses/compact", json!({"model": "any", "input": [create_message("input_file")]})),
        (MESSAGES, json!({"messages": [create_message("image"), prefill]})),
        (CHAT, json!({"messages": [create_message("image_url"), prefill], "continue_final_message": true})),
    ] {
        let error = fetch_error(server.post_exactly(path, body), 400, "invalid_parameter").await;
        assert!(error["message"].as_str().unwrap().contains("plain-text file"), "{error}");
    }
}
