//! The schema in the prompt, the ends that a request declares, and the labels of a follow-up.

use caldera_text::PLAIN_FIRST_PIECE_ID;
use serde_json::{Value, json};

use super::{MESSAGES, RESPONSES, TEMPLATE};
use crate::harness::*;

const NOTE: &str = "Reply with JSON that matches this schema:\n{\"required\":[\"due\"]}";

async fn start_server(pieces: &[&'static str]) -> TestServer {
    let template = TEMPLATE.replace("<think>", "");
    TestServer::start(Setup { template: Some(template), ..Setup::new(pieces) }).await
}

fn create_format() -> Value {
    json!({"type": "json_schema", "schema": {"required": ["due"]}})
}

#[tokio::test]
async fn schema_ends_the_last_input_in_every_api() {
    let server = start_server(&["{}"]).await;
    let messages = json!([{"role": "user", "content": "Text"}, {"role": "assistant", "content": "A"}, {"role": "user", "content": "When?"}]);
    let expected_prompt = format!("user:|Text;assistant:|A;user:|When?\n\n{NOTE};");
    for (path, count_path, body) in [
        (CHAT, "/tokenize", json!({"messages": messages, "response_format": create_format()})),
        (RESPONSES, "/v1/responses/input_tokens", json!({"input": messages, "text": {"format": create_format()}})),
        (
            MESSAGES,
            "/v1/messages/count_tokens",
            json!({"messages": messages, "output_config": {"format": create_format()}}),
        ),
    ] {
        fetch_json(server.post_exactly(path, body.clone()), 200).await;
        assert_eq!(server.get_prompt_text(), expected_prompt);
        let count = fetch_json(server.post_exactly(count_path, body), 200).await;
        assert_eq!(count.get("count").unwrap_or(&count["input_tokens"]), expected_prompt.len());
    }
    let format =
        json!({"type": "json_schema", "json_schema": {"description": "A deadline.", "schema": {"required": ["due"]}}});
    let messages = json!([{"role": "user", "content": "When?"}, {"role": "tool", "tool_call_id": "1", "content": [{"type": "text", "text": "Text"}]}]);
    fetch_json(server.post_exactly(CHAT, json!({"messages": messages, "response_format": format})), 200).await;
    assert_eq!(server.get_prompt_text(), format!("user:|When?;tool:|Text\n\nA deadline.\n{NOTE};"));
}

#[tokio::test]
async fn model_sees_the_schema_once() {
    let (server, text) = (start_server(&["{}"]).await, json!({"format": create_format()}));
    let first = fetch_json(server.post_exactly(RESPONSES, json!({"input": "One", "text": text})), 200).await;
    let body = json!({"input": "Two", "previous_response_id": first["id"], "text": text});
    fetch_json(server.post_exactly(RESPONSES, body), 200).await;
    assert_eq!(server.get_prompt_text(), format!("user:|One;assistant:|{{}};user:|Two\n\n{NOTE};"));
    let input = "Use {\n  \"required\": [\"due\"]\n}";
    fetch_json(server.post_exactly(RESPONSES, json!({"input": input, "text": text})), 200).await;
    assert_eq!(server.get_prompt_text(), format!("user:|{input};"));
}

#[tokio::test]
async fn stop_token_ends_the_reply_without_its_text() {
    let server = start_server(&["one", " two", " three"]).await;
    for ignores_eos in [false, true] {
        let body = json!({"prompt": "A", "stop_token_ids": [PLAIN_FIRST_PIECE_ID + 1], "ignore_eos": ignores_eos, "max_tokens": 9});
        let choice = &fetch_json(server.post_exactly(COMPLETIONS, body), 200).await["choices"][0];
        assert_eq!([&choice["text"], &choice["finish_reason"]], ["one", "stop"]);
    }
    for token_ids in [json!([1 << 30]), json!([-1]), json!("a"), json!(vec![1; 257])] {
        let refusal = fetch_json(server.post(CHAT, json!({"stop_token_ids": token_ids})), 400).await;
        assert_eq!(refusal["error"]["param"], "stop_token_ids");
    }
}

#[tokio::test]
async fn limit_of_one_call_ends_generation_after_the_unchanged_call() {
    let call = r#"<tool_call>{"name": "f", "arguments": {"z": "1", "a": True}}</tool_call>"#;
    let server = start_server(&[call, " And", "<tool_call>"]).await;
    let tools = json!([{"name": "f", "input_schema": {"properties": {"a": {"type": "integer"}}, "additionalProperties": false}}]);
    let choice = json!({"type": "auto", "disable_parallel_tool_use": true});
    let body = json!({"messages": [{"role": "user", "content": "Hi"}], "tools": tools, "tool_choice": choice});
    let reply = fetch_json(server.post_exactly(MESSAGES, body), 200).await;
    assert_eq!(reply["content"][0]["input"], json!({"z": "1", "a": true}));
    assert_eq!(json!([reply["stop_reason"], reply["usage"]["output_tokens"]]), json!(["tool_use", 1]));
}

#[tokio::test]
async fn deletion_by_label_erases_the_follow_ups_of_a_response() {
    let server = start_server(&["A"]).await;
    let mut body = json!({"input": "Text", "metadata": {"matter": "P-1"}});
    for _ in 0..3 {
        let response = fetch_json(server.post_exactly(RESPONSES, body), 200).await;
        body = json!({"input": "Next", "previous_response_id": response["id"]});
    }
    fetch_json(server.build_request(reqwest::Method::DELETE, "/v1/requests?metadata[matter]=P-1"), 200).await;
    assert_eq!(fetch_json(server.get("/v1/requests"), 200).await["data"], json!([]));
}
