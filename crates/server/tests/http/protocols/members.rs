//! Members that change the result take effect or get status 400, and stop reasons follow their definitions.

use serde_json::{Value, json};

use super::{MESSAGES, RESPONSES, create_body, list_token_ids, start_server};
use crate::harness::*;

#[tokio::test]
async fn unknown_and_unsupported_nested_members_are_refused_by_their_path() {
    let server = start_server().await;
    let create_chat = |part: Value| json!({"messages": [{"role": "user", "content": [part]}]});
    let create_edit = |edit: Value| json!({"context_management": {"edits": [edit]}});
    let nested_part = json!({"type": "tool_result", "content": [{"type": "text", "text": "A", "Weight": 0}]});
    for (path, members, parameter) in [
        (CHAT, json!({"messages": [{"role": "user", "content": "A", "files": ["a.pdf"]}]}), "messages[0].files"),
        (CHAT, create_chat(json!({"text": "A", "client text": 1})), "messages[0].content[0]"),
        (CHAT, json!({"output_config": {"format": {"type": "json_object"}}}), "output_config.format"),
        (CHAT, json!({"random_seed": 1}), "random_seed"),
        (COMPLETIONS, json!({"top_logprobs": 2}), "top_logprobs"),
        (MESSAGES, create_chat(nested_part), "messages[0].content[0].content[0].weight"),
        (MESSAGES, create_chat(json!({"type": "tool_result", "status": "running"})), "messages[0].content[0].status"),
        (MESSAGES, create_edit(json!({"type": "clear_thinking_20251015"})), "context_management.edits[0]"),
        (CHAT, json!({"thinking": {"type": "adaptive", "display": "omitted"}}), "thinking.display"),
        (
            MESSAGES,
            json!({"tools": [{"name": "f", "input_schema": {}, "allowed_callers": ["code_execution_20250825"]}]}),
            "tools[0].allowed_callers",
        ),
    ] {
        assert_eq!(fetch_error(server.post(path, members), 400, "unsupported_parameter").await["param"], parameter);
    }
    let message = json!({"role": "user", "content": "A", "id": "1", "timestamp": 5, "files": [], "other": null});
    fetch_json(server.post(CHAT, json!({"messages": [message], "other": 1})), 200).await;
    fetch_json(server.post(MESSAGES, create_edit(json!({"type": "clear_thinking_20251015", "keep": "all"}))), 200)
        .await;
}

#[tokio::test]
async fn whole_message_object_returns_as_input() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    let message = fetch_json(server.post(MESSAGES, json!({"stop_sequences": ["b"]})), 200).await;
    assert_eq!(message["stop_sequence"], "b");
    fetch_json(server.post(MESSAGES, json!({"messages": [message, {"role": "user", "content": "Why?"}]})), 200).await;
}

#[tokio::test]
async fn reasoning_in_an_object_or_in_response_items_reaches_the_prompt() {
    let server = start_server().await;
    let items = json!([{"type": "reasoning", "summary": [{"type": "summary_text", "text": "plan"}]}]);
    for (name, value) in [("reasoning", json!({"content": "plan"})), ("reasoning_items", items)] {
        let messages = json!([{"role": "assistant", "content": "A", name: value}, {"role": "user", "content": "Why?"}]);
        fetch_json(server.post(CHAT, json!({"messages": messages, "enable_thinking": false})), 200).await;
        assert_eq!(server.get_prompt_text(), "assistant:plan|A;user:|Why?;");
    }
}

#[tokio::test]
async fn outcome_of_a_tool_call_reaches_the_prompt() {
    let server = start_server().await;
    for (status, note) in [
        ("completed", ""),
        ("Failed", "[The tool call failed.]\n"),
        ("incomplete", "[The tool call did not complete.]\n"),
    ] {
        let block = json!({"type": "tool_result", "content": "A", "status": status});
        for (path, mut body) in [
            (MESSAGES, json!({"messages": [{"role": "user", "content": [block]}]})),
            (CHAT, json!({"messages": [{"role": "tool", "content": "A", "status": status}]})),
            (RESPONSES, json!({"input": [{"type": "function_call_output", "output": "A", "status": status}]})),
        ] {
            body["enable_thinking"] = false.into();
            fetch_json(server.post_exactly(path, body), 200).await;
            assert_eq!(server.get_prompt_text(), format!("tool:|{note}A;"));
        }
    }
}

#[tokio::test]
async fn system_message_is_cleared_at_the_next_user_message() {
    let server = start_server().await;
    let question = json!({"role": "user", "content": "Why?"});
    let [first, second] =
        ["A", "B"].map(|text| json!({"role": "system", "content": text, "clear_at": "next_user_message"}));
    fetch_json(server.post(MESSAGES, json!({"messages": [question, first, question, second]})), 200).await;
    assert_eq!(server.get_prompt_text(), "user:|Why?;user:|Why?;system:|B;");
}

#[tokio::test]
async fn output_effort_reaches_the_template_without_enabling_reasoning() {
    let template = "{{ messages[0].content }} {{ reasoning_effort }} {{ enable_thinking }}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&[]) }).await;
    fetch_json(server.post(MESSAGES, json!({"output_config": {"effort": "low"}})), 200).await;
    assert_eq!(server.get_prompt_text(), "Hello low False");
    let messages = json!([{"role": "system", "content": "Rule", "output_config": {"effort": "high"}}]);
    fetch_json(server.post(MESSAGES, json!({"messages": messages, "output_config": {"effort": "low"}})), 200).await;
    assert_eq!(server.get_prompt_text(), "Rule high False");
}

#[tokio::test]
async fn omitted_reasoning_stays_omitted_in_a_resume_and_returns_through_its_signature() {
    let server = start_server().await;
    let mut body = create_body(MESSAGES);
    body["thinking"]["display"] = "omitted".into();
    let stream = EventStream::open(server.post_exactly(MESSAGES, body)).await;
    let id = stream.id.clone();
    let events = stream.read_to_end().await;
    assert!(!json!(events).to_string().contains("plan"));
    assert_eq!(list_token_ids(&events, 0).len(), 7);
    for (position, event) in events.iter().enumerate().filter(|(_, event)| event["type"] != "message_stop") {
        if let Some(index) = event["token_index"].as_i64() {
            assert_eq!(server.resume_stream(&id, index).await.read_to_end().await, events[position + 1..]);
        }
    }
    let block = fetch_json(server.get(&format!("/v1/requests/{id}")), 200).await["result"]["content"][0].take();
    assert_eq!((&block["thinking"], &block["signature"]), (&json!(""), &events[2]["delta"]["signature"]));
    let messages = json!([{"role": "assistant", "content": [block]}, {"role": "user", "content": "Why?"}]);
    fetch_json(server.post(MESSAGES, json!({"messages": messages})), 200).await;
    assert_eq!(server.get_prompt_text(), "assistant:plan|;user:|Why?;");
}

#[tokio::test]
async fn stop_reason_distinguishes_the_context_window_from_max_tokens() {
    let template = Some("{{ messages[0].content }}".into());
    let server = TestServer::start(Setup { template, ..Setup::new(&["one", "two", "three"]) }).await;
    let messages = json!([{"role": "user", "content": "x".repeat(CONTEXT_LENGTH - 2)}]);
    for (max_token_count, expected) in [(1, "max_tokens"), (2, "max_tokens"), (3, "model_context_window_exceeded")] {
        let members = json!({"messages": messages, "max_tokens": max_token_count});
        let message = fetch_json(server.post(MESSAGES, members), 200).await;
        let events = server.resume_stream(message["id"].as_str().unwrap(), -1).await.read_to_end().await;
        assert_eq!([&message["stop_reason"], &events[events.len() - 2]["delta"]["stop_reason"]], [expected; 2]);
    }
}

#[tokio::test]
async fn deferred_tool_enters_the_prompt_when_a_result_refers_to_it() {
    let server = start_server().await;
    let mut members = json!({"tools": [{"name": "f", "input_schema": {}, "defer_loading": true}]});
    fetch_json(server.post(MESSAGES, members.clone()), 200).await;
    assert_eq!(server.get_prompt_text(), "user:|Hello;");
    let result = json!({"type": "tool_result", "content": [{"type": "tool_reference", "tool_name": "f"}]});
    members["messages"] = json!([{"role": "user", "content": [result]}]);
    fetch_json(server.post(MESSAGES, members), 200).await;
    assert_eq!(server.get_prompt_text(), "tool:|[The tool f is now available.];f");
}

#[tokio::test]
async fn context_edit_that_keeps_all_reasoning_reaches_the_template() {
    let template = "{{ messages[0].content }} {{ clear_thinking }} {{ preserve_thinking }}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&[]) }).await;
    let edits = json!([{"type": "clear_thinking_20251015", "keep": "all"}]);
    fetch_json(server.post(MESSAGES, json!({"context_management": {"edits": edits}})), 200).await;
    assert_eq!(server.get_prompt_text(), "Hello False True");
}

#[tokio::test]
async fn strict_flag_of_a_chat_tool_applies_beside_its_function_and_in_any_letter_case() {
    let server = start_server().await;
    let parameters = json!({"type": "object", "not": {"required": ["a"]}});
    for tool in [
        json!({"strict": true, "function": {"name": "f", "parameters": parameters}}),
        json!({"function": {"name": "f", "parameters": parameters, "Strict": true}}),
    ] {
        fetch_error(server.post(CHAT, json!({"tools": [tool]})), 400, "unsupported_schema").await;
    }
}
