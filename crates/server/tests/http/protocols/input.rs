//! Each piece of a conversation reaches the prompt, or the request is refused.

use serde_json::{Value, json};

use super::{MESSAGES, RESPONSES};
use crate::harness::*;

const TEMPLATE: &str = "{% for tool in tools or [] if not tool.function.defer_loading %}{{ tool.function | tojson }}{% endfor %}\
    {% for m in messages if m.role != 'developer' %}{{ m.role }}:{{ m.reasoning_content or '' }}|{{ m.content }}\
    {% for call in m.tool_calls or [] %}<tool_call>{{ call.function.name }}={{ call.function.arguments | tojson }}{% endfor %};\
    {% endfor %}";
const IMAGE_NOTE: &str = "[An attachment was omitted, because only text is supported.]";

async fn start_server() -> TestServer {
    TestServer::start(Setup { template: Some(TEMPLATE.into()), ..Setup::new(&[]) }).await
}

fn create_body(path: &str, messages: Value) -> Value {
    json!({if path == RESPONSES { "input" } else { "messages" }: messages})
}

fn create_user_message(part: &Value) -> Value {
    json!({"role": "user", "content": [part]})
}

fn create_tool_result(part: &Value) -> Value {
    json!({"type": "tool_result", "tool_use_id": "1", "content": [part]})
}

/// Each case is (path, messages, expected prompt).
async fn assert_prompts(cases: &[(&str, Value, &str)]) {
    let (server, mut prompts) = (start_server().await, Vec::new());
    for (path, messages, _) in cases {
        fetch_json(server.post_exactly(path, create_body(path, messages.clone())), 200).await;
        prompts.push(server.get_prompt_text());
    }
    assert_eq!(prompts, Vec::from_iter(cases.iter().map(|case| case.2)));
}

#[tokio::test]
async fn text_of_every_content_type_reaches_the_prompt() {
    let text = json!({"type": "text", "text": "A bell."});
    let document = json!({"type": "document", "title": "D1", "context": "withdrawn", "source": {"type": "text", "data": "A bell."}});
    let nested_document = json!({"type": "Document", "Source": {"Type": "content", "content": [text, text]}});
    let search_result = json!({"type": "search_result", "source": "archive", "title": "D2", "content": [text]});
    let failure = json!({"type": "tool_result", "tool_use_id": "1", "content": "404", "is_error": true});
    let question = json!({"role": "user", "content": "Why?"});
    let thoughts = ["One.", "Two."].map(|text| json!({"type": "thinking", "thinking": text}));
    assert_prompts(&[
        (MESSAGES, json!([create_user_message(&document)]), "user:|Title: D1\nContext: withdrawn\nA bell.;"),
        (MESSAGES, json!([create_user_message(&create_tool_result(&nested_document))]), "tool:|A bell.\nA bell.;"),
        (
            MESSAGES,
            json!([create_user_message(&create_tool_result(&search_result))]),
            "tool:|Title: D2\nSource: archive\nA bell.;",
        ),
        (MESSAGES, json!([create_user_message(&failure)]), "tool:|[The tool call failed.]\n404;"),
        (MESSAGES, json!([{"role": "assistant", "content": thoughts}, question]), "assistant:One.\nTwo.|;user:|Why?;"),
        (
            CHAT,
            json!([{"role": "system", "content": [{"type": "input_text", "text": "rule"}]}, question]),
            "system:|rule;user:|Why?;",
        ),
        (RESPONSES, json!([{"type": "reasoning", "content": [{"text": "One."}]}]), "assistant:One.|;"),
        (CHAT, json!([{"role": "assistant", "refusal": "No."}, question]), "assistant:|No.;user:|Why?;"),
        (CHAT, json!([{"role": "user", "name": "examiner", "content": "No."}]), "user:|examiner: No.;"),
        (
            CHAT,
            json!([{"role": "assistant", "tool_calls": [{"function": {"name": "f", "Arguments": "{\"K\":1}"}}]}, question]),
            "assistant:|<tool_call>f={\"K\": 1};user:|Why?;",
        ),
        (
            RESPONSES,
            json!([{"role": "user", "Content": [{"type": "Input_Text", "Text": "A bell."}]}, question]),
            "user:|A bell.;user:|Why?;",
        ),
        (
            RESPONSES,
            json!([{"type": "reasoning", "summary": [{"type": "summary_text", "text": "One."}]}, question]),
            "assistant:One.|;user:|Why?;",
        ),
    ])
    .await;
}

#[tokio::test]
async fn attachment_is_refused_only_in_the_newest_input() {
    let server = start_server().await;
    let (question, reply) = (json!({"role": "user", "content": "Why?"}), json!({"role": "assistant", "content": "A"}));
    let pdf =
        json!({"type": "document", "source": {"type": "base64", "media_type": "application/pdf", "data": "JVBERi0x"}});
    for (path, message, parameter) in [
        (CHAT, create_user_message(&json!({"type": "image_url"})), "messages[0].content[0]"),
        (CHAT, json!({"role": "user", "images": ["AAAA"]}), "messages[0].content[0]"),
        (
            CHAT,
            create_user_message(&json!({"type": "input_audio", "input_audio": {"data": "AAAA"}})),
            "messages[0].content[0]",
        ),
        (CHAT, create_user_message(&json!({"type": "video_url", "video_url": {"url": "a"}})), "messages[0].content[0]"),
        (RESPONSES, create_user_message(&json!({"type": "input_image"})), "input[0].content[0]"),
        (RESPONSES, create_user_message(&json!({"type": "input_file", "file_id": "1"})), "input[0].content[0]"),
        (MESSAGES, create_user_message(&pdf), "messages[0].content[0]"),
    ] {
        for (messages, expected_suffix) in [
            (json!([message, reply, question]), "assistant:|A;user:|Why?;"),
            (json!([message, question]), "user:|Why?;"),
        ] {
            fetch_json(server.post_exactly(path, create_body(path, messages)), 200).await;
            assert_eq!(server.get_prompt_text(), format!("user:|{IMAGE_NOTE};{expected_suffix}"));
        }
        let refusal = fetch_json(server.post_exactly(path, create_body(path, json!([message]))), 400).await;
        assert_eq!(refusal["error"]["param"], parameter);
    }
}

#[tokio::test]
async fn text_that_a_client_adds_to_a_refused_message_supersedes_its_attachment() {
    let (server, text, image) = (start_server().await, json!({"type": "text", "text": "A"}), json!({"type": "image"}));
    let claude_code_user = json!({"device_id": "1", "account_uuid": "", "session_id": "2"}).to_string();
    for (content, user_id, expected_status) in [
        (json!([text, image, text]), "alice", 200),
        (json!([image, text]), &claude_code_user, 200),
        (json!([image, text]), "alice", 400),
        (json!([text, image, {"type": "text", "text": "[Image: source: /tmp/1.png]"}]), &claude_code_user, 400),
    ] {
        let body = json!({"messages": [{"role": "user", "content": content}], "metadata": {"user_id": user_id}});
        fetch_json(server.post_exactly(MESSAGES, body), expected_status).await;
    }
}

#[tokio::test]
async fn history_with_the_tools_of_another_provider_continues() {
    let question = json!({"role": "user", "content": "Why?"});
    let blocks = json!([{"type": "fallback", "to": {"model": "a"}}, {"type": "server_tool_use", "id": "1", "name": "web_search"}]);
    let expected_prompt = format!("assistant:|{IMAGE_NOTE};user:|Why?;");
    assert_prompts(&[
        (MESSAGES, json!([{"role": "assistant", "content": blocks}, question]), &expected_prompt),
        (RESPONSES, json!([{"type": "web_search_call", "action": {"type": "search"}}, question]), &expected_prompt),
    ])
    .await;
}

#[tokio::test]
async fn template_that_demands_alternating_roles_takes_the_turn_after_a_refusal() {
    let template = "{% for m in messages %}{% if (m.role == 'user') != (loop.index0 % 2 == 0) %}{{ raise_exception('alternate') }}\
        {% endif %}{{ m.content }};{% endfor %}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&[]) }).await;
    let messages = json!([create_user_message(&json!({"type": "image_url"})), {"role": "user", "content": "Why?"}]);
    fetch_json(server.post_exactly(CHAT, create_body(CHAT, messages)), 200).await;
    assert_eq!(server.get_prompt_text(), format!("{IMAGE_NOTE}\nWhy?;"));
}

#[tokio::test]
async fn plain_text_file_reaches_the_prompt() {
    let create_file = |data: &str| json!([create_user_message(&json!({"type": "input_file", "file_data": data}))]);
    let chat_file =
        json!({"type": "file", "file": {"filename": "a.md", "file_data": "data:text/markdown;base64,w7wKYg=="}});
    let document = json!({"type": "document", "title": "D1", "source": {"type": "base64", "media_type": "text/csv", "data": "w7wKYg=="}});
    assert_prompts(&[
        (CHAT, json!([create_user_message(&chat_file)]), "user:|File: a.md\nü\nb;"),
        (MESSAGES, json!([create_user_message(&document)]), "user:|Title: D1\nü\nb;"),
        // Without a URL, with a byte order mark and CRLF.
        (RESPONSES, create_file("77u/w7wNCmI="), "user:|ü\nb;"),
        // UTF-16, as Windows saves it.
        (RESPONSES, create_file("data:application/octet-stream;base64,//78AA0ACgBiAA=="), "user:|ü\nb;"),
        (RESPONSES, create_file("data:text/plain;charset=latin1,%FC%0Ab"), "user:|ü\nb;"),
    ])
    .await;
    let server = start_server().await;
    for data in ["JVBERi0x", "data:text/plain;base64,/A==", "data:image/svg+xml,a", "YQBi", "not base64"] {
        let refusal = fetch_json(server.post_exactly(RESPONSES, create_body(RESPONSES, create_file(data))), 400).await;
        assert_eq!(refusal["error"]["param"], "input[0].content[0]");
    }
}

#[tokio::test]
async fn attachment_in_a_tool_result_is_refused_until_the_user_continues() {
    let server = start_server().await;
    let (question, reply) = (json!({"role": "user", "content": "Why?"}), json!({"role": "assistant", "content": "A"}));
    let create_output = |part| json!({"type": "function_call_output", "call_id": "1", "output": [part]});
    let create_tool_message = |part| json!({"role": "tool", "tool_call_id": "1", "content": [part]});
    let image_result = create_tool_result(&json!({"type": "image"}));
    let pdf_result = create_tool_result(&json!({"type": "document", "source": {"type": "base64", "data": "AAAA"}}));
    let assert_note = async |path, messages, expected_suffix: &str| {
        let response = server.post_exactly(path, create_body(path, messages)).send().await.unwrap();
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["x-caldera-omitted-attachments"], "1");
        assert_eq!(server.get_prompt_text(), format!("tool:|{IMAGE_NOTE};{expected_suffix}"));
    };
    for (path, message, parameter) in [
        (MESSAGES, create_user_message(&image_result), "messages[0].content[0].content[0]"),
        (MESSAGES, create_user_message(&pdf_result), "messages[0].content[0].content[0]"),
        (RESPONSES, create_output(json!({"type": "input_image"})), "input[0].output[0]"),
        (RESPONSES, create_output(json!({"type": "input_file", "file_id": "1"})), "input[0].output[0]"),
        (CHAT, create_tool_message(json!({"type": "image_url"})), "messages[0].content[0]"),
    ] {
        let refusal = fetch_json(server.post_exactly(path, create_body(path, json!([message]))), 400).await;
        assert_eq!(refusal["error"]["param"], parameter);
        assert_note(path, json!([message, question]), "user:|Why?;").await;
        assert_note(path, json!([message, reply, question]), "assistant:|A;user:|Why?;").await;
    }
    // Claude Code adds the next text of its user to the refused message.
    let message = json!({"role": "user", "content": [image_result, {"type": "text", "text": "Go"}]});
    assert_note(MESSAGES, json!([message]), "user:|Go;").await;
    let messages = json!([question, create_user_message(&image_result), create_user_message(&pdf_result)]);
    fetch_json(server.post_exactly(MESSAGES, create_body(MESSAGES, messages)), 400).await;
}

#[tokio::test]
async fn input_that_cannot_reach_the_prompt_is_refused_by_its_path() {
    let server = start_server().await;
    let (file, image) = (json!({"type": "input_file"}), json!({"type": "image"}));
    let pdf = json!({"type": "document", "source": {"type": "base64", "data": "AAAA"}});
    let question = json!({"role": "user", "content": "Why?"});
    let create_output = |part| json!({"type": "function_call_output", "call_id": "1", "output": [part]});
    let text = json!({"type": "text", "text": "Go"});
    let deferred_tool = json!({"function": {"name": "g", "defer_loading": true}});
    for (path, body, parameter) in [
        (RESPONSES, json!({"input": [create_output(&file)]}), "input[0].output[0]"),
        (RESPONSES, json!({"input": [create_output(&image), create_output(&text)]}), "input[0].output[0]"),
        (RESPONSES, json!({"input": [{"role": "system", "content": [file]}, question]}), "input[0].content[0]"),
        (CHAT, json!({"messages": [create_user_message(&json!(7))]}), "messages[0].content[0]"),
        (RESPONSES, json!({"input": "Hi", "messages": [question]}), "messages"),
        (MESSAGES, json!({"messages": [question, create_user_message(&pdf)]}), "messages[1].content[0]"),
        (MESSAGES, json!({"messages": [question], "system": [{"type": "unknown", "text": "rule"}]}), "system[0]"),
        (
            MESSAGES,
            json!({"messages": [{"role": "user", "content": [create_tool_result(&image), create_tool_result(&text)]}]}),
            "messages[0].content[0].content[0]",
        ),
        (MESSAGES, json!({"messages": [question], "mcp_servers": [{"name": "archive"}]}), "mcp_servers"),
        (CHAT, json!({"messages": [question], "tools": [{"function": {"name": "f"}}, deferred_tool]}), "tools[1]"),
        (
            CHAT,
            json!({"messages": [{"role": "user", "content": "Hi", "reasoning_content": "One."}]}),
            "messages[0].reasoning_content",
        ),
        (CHAT, json!({"prompt": "Hi", "messages": [question]}), "prompt"),
        (COMPLETIONS, json!({"prompt": "Hi", "messages": [question]}), "messages"),
        (COMPLETIONS, json!({"prompt": "Hi", "tools": [deferred_tool]}), "tools"),
    ] {
        assert_eq!(fetch_json(server.post_exactly(path, body), 400).await["error"]["param"], parameter);
    }
}

#[tokio::test]
async fn description_and_examples_of_a_tool_reach_the_prompt() {
    let server = start_server().await;
    let tool = json!({"name": "f", "Description": "Finds.", "input_schema": {}, "input_examples": [{"k": 1}]});
    fetch_json(server.post(MESSAGES, json!({"tools": [tool]})), 200).await;
    let expected =
        r#"{"name": "f", "description": "Finds.\nExamples of input: [{\"k\":1}]", "parameters": {}}user:|Hello;"#;
    assert_eq!(server.get_prompt_text(), expected);
    let tool = json!({"type": "function", "name": "f", "output_schema": {"type": "array"}});
    fetch_json(server.post_exactly(RESPONSES, json!({"input": "Hi", "tools": [tool]})), 200).await;
    assert_eq!(
        server.get_prompt_text(),
        r#"{"name": "f", "description": "Schema of the output: {\"type\":\"array\"}"}user:|Hi;"#
    );
}

#[tokio::test]
async fn tool_results_stay_with_their_calls() {
    let calls = [("1", "f"), ("2", "g")].map(|(id, name)| json!({"id": id, "function": {"name": name}}));
    let reply = json!({"role": "assistant", "tool_calls": calls});
    let [first, second, unknown] = ["1", "2", "3"].map(|id| json!({"role": "tool", "tool_call_id": id, "content": id}));
    let prefix = "assistant:|<tool_call>f={}<tool_call>g={};";
    let create_items = |later_text: &str| {
        json!([
            {"role": "assistant", "content": "Let me"},
            {"type": "function_call", "call_id": "1", "name": "f"},
            {"role": "assistant", "content": later_text},
            {"type": "function_call_output", "call_id": "1", "output": "1"},
        ])
    };
    assert_prompts(&[
        (CHAT, json!([reply, second, first]), &format!("{prefix}tool:|1;tool:|2;")),
        (CHAT, json!([reply, second, unknown]), &format!("{prefix}tool:|3;tool:|2;")),
        (CHAT, json!([reply, second]), &format!("{prefix}tool:|[Result of the call g {{}}]\n2;")),
        (CHAT, json!([reply, first, first]), &format!("{prefix}tool:|1;tool:|[Result of the call f {{}}]\n1;")),
        (RESPONSES, create_items("check."), "assistant:|Let me\ncheck.<tool_call>f={};tool:|1;"),
        (RESPONSES, create_items(" check."), "assistant:|Let me check.<tool_call>f={};tool:|1;"),
    ])
    .await;
}

#[tokio::test]
async fn developer_becomes_system_if_the_template_only_mentions_it() {
    let messages = json!([{"role": "developer", "content": "rule"}, {"role": "user", "content": "Hi"}]);
    assert_prompts(&[(CHAT, messages, "system:|rule;user:|Hi;")]).await;
}

#[tokio::test]
async fn user_identifiers_are_not_saved_as_text() {
    let (server, user_name) = (start_server().await, "attorney@example.test");
    let metadata = json!({"User_ID": user_name, "matter": "label-P-1042"});
    fetch_json(server.post(MESSAGES, json!({"metadata": metadata})), 200).await;
    let body = json!({"input": "Hi", "safety_identifier": user_name, "prompt_cache_key": user_name});
    fetch_json(server.post_exactly(RESPONSES, body), 200).await;
    let files = std::fs::read_dir(server.directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let bytes: Vec<u8> = files.filter(|path| path.is_file()).flat_map(|path| std::fs::read(path).unwrap()).collect();
    let is_saved = |text: &str| memchr::memmem::find(&bytes, text.as_bytes()).is_some();
    assert_eq!((is_saved("label-P-1042"), is_saved(user_name)), (true, false));
    for (name, expected_count) in [("colleague@example.test", 0), (user_name, 1)] {
        let deletion = server.build_request(reqwest::Method::DELETE, &format!("/v1/requests?metadata[User_ID]={name}"));
        assert_eq!(fetch_json(deletion, 200).await["data"].as_array().unwrap().len(), expected_count);
    }
}

#[tokio::test]
async fn system_fingerprint_changes_with_the_time_that_the_prompt_has() {
    let template = "{{ strftime_now(format) if format }}{{ messages[0].content }}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&[]) }).await;
    let fetch_fingerprint = async |format: &str| {
        let members = json!({"chat_template_kwargs": {"format": format}});
        fetch_json(server.post(CHAT, members), 200).await["system_fingerprint"].take()
    };
    assert_eq!(fetch_fingerprint("").await, "fp_scripted");
    assert_eq!(fetch_fingerprint("%z").await, fetch_fingerprint("%z").await);
    assert_ne!(fetch_fingerprint("%s%N").await, fetch_fingerprint("%s%N").await);
}

#[tokio::test]
async fn names_and_every_form_of_reasoning_reach_the_template() {
    let blocks = json!([{"type": "thinking", "thinking": "One."}, {"type": "redacted_thinking", "data": "AAAA"}]);
    let replies = [
        json!({"role": "assistant", "reasoning_content": "", "reasoning": "One."}),
        json!({"role": "assistant", "reasoning_details": [{"type": "reasoning.text", "text": "One."}]}),
        json!({"role": "assistant", "thinking_blocks": blocks}),
        json!({"role": "assistant", "reasoning_content": "One.", "thinking_blocks": blocks}),
        json!({"role": "assistant", "content": blocks}),
    ];
    let mut cases = Vec::from(replies.map(|reply| (CHAT, json!([reply]), "assistant:One.|;")));
    let named_messages = ["system", "user"].map(|role| json!({"role": role, "name": "A", "content": "B"}));
    cases.extend([RESPONSES, MESSAGES].map(|path| (path, json!(named_messages), "system:|A: B;user:|A: B;")));
    assert_prompts(&cases).await;
}

/// pydantic-ai returns a block without a signature as ordinary text.
#[tokio::test]
async fn thinking_block_has_a_signature_and_returns_as_reasoning() {
    let setup = Setup::new(&["<think>", "Plan", "</think>", "Yes"]);
    let server = TestServer::start(Setup { template: Some(format!("{TEMPLATE}{{# <think> #}}")), ..setup }).await;
    let mut members = json!({"thinking": {"type": "enabled"}});
    let message = fetch_json(server.post(MESSAGES, members.clone()), 200).await;
    let signature = message["content"][0]["signature"].as_str().unwrap();
    assert!(!signature.is_empty(), "the signature is empty");
    for token_limit in [2, 9] {
        members["max_tokens"] = token_limit.into();
        let events = server.open_stream(MESSAGES, members.clone()).await.read_to_end().await;
        let stop_index = events.iter().position(|event| event["type"] == "content_block_stop").unwrap();
        assert_eq!(events[stop_index - 1]["delta"], json!({"type": "signature_delta", "signature": signature}));
    }
    let messages = json!([{"role": "assistant", "content": message["content"]}, {"role": "user", "content": "Why?"}]);
    assert_prompts(&[(MESSAGES, messages, "assistant:Plan|Yes;user:|Why?;")]).await;
}

#[tokio::test]
async fn member_of_a_wrong_type_is_refused_by_its_path() {
    let server = start_server().await;
    let function = json!({"type": "function", "name": "f"});
    let create_tools = |tool: Value| json!({"input": "Hi", "tools": [tool]});
    let create_reply =
        |name: &str, value: Value| json!({"messages": [{"role": "assistant", "content": "A", name: value}]});
    for (path, body, parameter) in [
        (RESPONSES, json!({"input": [{"type": "reasoning", "summary": {"text": "A"}}]}), "input[0].summary"),
        (RESPONSES, json!({"input": [{"type": "function_call", "name": "f", "namespace": 7}]}), "input[0].namespace"),
        (
            RESPONSES,
            create_tools(json!({"type": "namespace", "name": "n", "description": 7, "tools": [function]})),
            "tools[0].description",
        ),
        (RESPONSES, create_tools(json!({"type": "function", "name": "f", "strict": "true"})), "tools[0].strict"),
        (RESPONSES, create_tools(json!({"type": "custom", "name": "f", "format": "grammar"})), "tools[0].format"),
        (
            RESPONSES,
            create_tools(json!({"type": "custom", "name": "f", "format": {"type": "grammar", "definition": "a"}})),
            "tools[0].format.syntax",
        ),
        (CHAT, create_reply("refusal", json!(["No."])), "messages[0].refusal"),
        (CHAT, create_reply("reasoning", json!(7)), "messages[0].reasoning"),
        (CHAT, create_reply("prefix", json!("true")), "messages[0].prefix"),
        (CHAT, create_reply("cache_control", json!("1h")), "messages[0].cache_control"),
        (
            CHAT,
            json!({"messages": [{"role": "user", "content": "A"}], "tools": [{"function": {"name": "f", "strict": 1}}]}),
            "tools[0].function.strict",
        ),
    ] {
        assert_eq!(fetch_error(server.post_exactly(path, body), 400, "invalid_parameter").await["param"], parameter);
    }
    let body = r#"{"messages": [{"role": "user", "content": "A", "content": "B"}]}"#;
    let request = server.build_request(reqwest::Method::POST, CHAT).body(body);
    assert_eq!(fetch_error(request, 400, "invalid_parameter").await["param"], "messages[0].content");
}
