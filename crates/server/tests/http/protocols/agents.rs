//! The requests that Codex CLI and Claude Code send with their default settings.

use serde_json::{Value, json};

use super::{MESSAGES, RESPONSES, create_body, list_types, start_server};
use crate::harness::*;

const OMITTED_TOOLS_HEADER: &str = "x-caldera-omitted-tools";
const TEMPLATE: &str = "{% for tool in tools or [] %}{{ tool.function.name }},{% endfor %}\
    {% for m in messages %}{{ m.role }}:{{ m.content }}\
    {% for call in m.tool_calls or [] %}<tool_call>{{ call.function.name }}={{ call.function.arguments | tojson }}{% endfor %};\
    {% endfor %}{{ 'keep' if clear_thinking is false and preserve_thinking }}";
const CALLS: [&str; 2] = [
    r#"<tool_call>{"name": "exec", "arguments": {"input": "a(\"b\")"}}</tool_call>"#,
    r#"<tool_call>{"name": "clock__sleep", "arguments": {"ms": 5}}</tool_call>"#,
];

async fn start_calling_server() -> TestServer {
    TestServer::start(Setup { template: Some(TEMPLATE.into()), ..Setup::new(&CALLS) }).await
}

fn create_codex_tools() -> Value {
    let format = json!({"type": "grammar", "syntax": "lark", "definition": "start: /.+/"});
    json!([
        {"type": "namespace", "name": "functions", "description": "", "tools": [{"type": "custom", "name": "exec", "format": format}]},
        {"type": "namespace", "name": "clock", "description": "Time.", "tools": [{"type": "function", "name": "sleep"}]},
    ])
}

#[tokio::test]
async fn calls_of_custom_and_namespaced_tools_have_their_own_form_and_return_as_input() {
    let server = start_calling_server().await;
    let question = json!({"role": "user", "content": "Hi"});
    let body = json!({"input": [question], "tools": create_codex_tools(), "stream": true});
    let stream = EventStream::open(server.post_exactly(RESPONSES, body)).await;
    let (id, events) = (stream.id.clone(), stream.read_to_end().await);
    let expected_types = "created in_progress output_item.added custom_tool_call_input.delta custom_tool_call_input.done \
        output_item.done output_item.added function_call_arguments.delta function_call_arguments.done output_item.done completed";
    assert_eq!(list_types(&events).join(" ").replace("response.", ""), expected_types);
    assert_eq!([&events[2]["item"]["input"], &events[3]["delta"], &events[4]["input"]], ["", "a(\"b\")", "a(\"b\")"]);
    let calls = fetch_json(server.get(&format!("{RESPONSES}/{id}")), 200).await["output"].take();
    assert_eq!([&calls[0], &calls[1]], [&events[5]["item"], &events[9]["item"]]);
    let describe_call = |index: usize| ["type", "namespace", "name"].map(|name| &calls[index][name]);
    assert_eq!(describe_call(0), ["custom_tool_call", "functions", "exec"]);
    assert_eq!(describe_call(1), ["function_call", "clock", "sleep"]);

    let outputs = [
        json!({"type": "custom_tool_call_output", "call_id": calls[0]["call_id"], "output": "A"}),
        json!({"type": "function_call_output", "call_id": calls[1]["call_id"], "output": "B"}),
    ];
    let tools_item = json!({"type": "additional_tools", "role": "developer", "tools": create_codex_tools()});
    for body in [
        json!({"input": [tools_item, question, calls[0], calls[1], outputs[0], outputs[1]]}),
        json!({"input": outputs, "previous_response_id": id, "tools": create_codex_tools()}),
    ] {
        fetch_json(server.post_exactly(RESPONSES, body), 200).await;
        let expected = r#"exec,clock__sleep,user:Hi;assistant:<tool_call>exec={"input": "a(\"b\")"}<tool_call>clock__sleep={"ms": 5};tool:A;tool:B;"#;
        assert_eq!(server.get_prompt_text(), expected);
    }
}

#[tokio::test]
async fn verbosity_reasoning_context_and_agent_messages_reach_the_prompt() {
    let server = start_calling_server().await;
    let content =
        json!([{"type": "input_text", "text": "Task:"}, {"type": "encrypted_content", "encrypted_content": "Go"}]);
    let input = json!([{"type": "agent_message", "author": "/a", "recipient": "/b", "content": content}]);
    let body = json!({"input": input, "text": {"verbosity": "low"}, "reasoning": {"context": "all_turns"}});
    fetch_json(server.post_exactly(RESPONSES, body), 200).await;
    let expected = "system:Keep your replies concise.;user:[Message from \"/a\" to \"/b\"]\nTask:\nGo;keep";
    assert_eq!(server.get_prompt_text(), expected);
}

#[tokio::test]
async fn built_in_tools_are_omitted_and_named_to_the_client_and_the_model() {
    let server = start_calling_server().await;
    for (path, type_name) in [(RESPONSES, "web_search"), (MESSAGES, "web_search_20250305"), (CHAT, "web_search")] {
        for is_streamed in [false, true] {
            let mut body = create_body(path);
            if path == CHAT {
                body["tools"] = json!([{"type": "function", "function": {"name": "f"}}]);
            }
            body["stream"] = is_streamed.into();
            let response = server.post_exactly(path, body.clone()).send().await.unwrap();
            assert!(!response.headers().contains_key(OMITTED_TOOLS_HEADER));
            response.text().await.unwrap();
            let built_in_tools = [json!({"type": type_name, "max_uses": 8}), json!({"type": "shell"})];
            body["tools"].as_array_mut().unwrap().extend(built_in_tools);
            let response = server.post_exactly(path, body).send().await.unwrap();
            assert_eq!(response.headers()[OMITTED_TOOLS_HEADER], format!("shell, {type_name}"));
            response.error_for_status().unwrap().text().await.unwrap();
            let note = format!("[These tools are unavailable, so do not invent their results: shell, {type_name}.]");
            assert_eq!(server.get_prompt_text(), format!("f,system:{note};user:Hi;"));
        }
    }
}

#[tokio::test]
async fn required_built_in_tools_and_malformed_tools_are_refused() {
    let server = start_calling_server().await;
    let search = json!([{"type": "web_search", "name": "web_search"}]);
    let colliding_tools = json!([{"type": "function", "name": "clock__sleep"}, create_codex_tools()[1]]);
    let many_tools = Value::from_iter((0..33).map(|index| json!({"type": format!("tool_{index}")})));
    for (path, tools, tool_choice, parameter) in [
        (RESPONSES, search.clone(), json!("required"), "tool_choice"),
        (RESPONSES, search.clone(), json!({"type": "web_search"}), "tool_choice"),
        (MESSAGES, search.clone(), json!({"type": "any"}), "tool_choice"),
        (MESSAGES, search, json!({"type": "tool", "name": "web_search"}), "tool_choice"),
        (RESPONSES, json!([{"type": "fuction", "name": "f", "parameters": {}}]), json!(null), "tools[0].type"),
        (RESPONSES, json!([{"name": "f"}]), json!(null), "tools[0].type"),
        (RESPONSES, json!([{"type": "a\r\nb"}]), json!(null), "tools[0].type"),
        (RESPONSES, many_tools, json!(null), "tools[32].type"),
        (RESPONSES, json!([{"type": "namespace", "name": "n", "tools": [1]}]), json!(null), "tools[0].tools"),
        (RESPONSES, colliding_tools, json!(null), "tools[1].tools[0].name"),
    ] {
        let mut body = create_body(path);
        (body["tools"], body["tool_choice"]) = (tools, tool_choice);
        assert_eq!(
            fetch_json(server.post_exactly(path, body.clone()), 400).await["error"]["param"],
            parameter,
            "{body}"
        );
    }
}

#[tokio::test]
async fn loading_a_deferred_tool_keeps_the_earlier_prompt() {
    let server = start_calling_server().await;
    let tools =
        json!([{"name": "exec", "input_schema": {}, "defer_loading": true}, {"name": "search", "input_schema": {}}]);
    let result = json!({"type": "tool_result", "content": [{"type": "tool_reference", "tool_name": "exec"}]});
    let messages = json!([{"role": "user", "content": "Hello"}, {"role": "user", "content": [result]}]);
    let choice = json!({"type": "auto"});
    let reply =
        fetch_json(server.post(MESSAGES, json!({"tools": tools, "messages": messages, "tool_choice": choice})), 200)
            .await;
    assert_eq!(reply["content"][0]["name"], "exec");
    let expected = "search,user:Hello;tool:[The tool exec is now available.]\n{\"name\":\"exec\",\"parameters\":{}};";
    assert_eq!(server.get_prompt_text(), expected);
    let changes = [("tool_addition", "exec"), ("tool_removal", "search")]
        .map(|(block_type, name)| json!({"type": block_type, "tool": {"type": "tool_reference", "name": name}}));
    let messages = json!([messages[0], {"role": "system", "content": changes}]);
    fetch_json(server.post(MESSAGES, json!({"tools": tools, "messages": messages})), 200).await;
    let expected = expected.replace("tool:", "system:").replace("};", "}\n[The tool search is no longer available.];");
    assert_eq!(server.get_prompt_text(), expected);
    // Without the provider's search, nothing would load the tool.
    let tools = json!([tools[0], {"type": "tool_search_tool_regex_20251119", "name": "tool_search_tool_regex"}]);
    fetch_json(server.post(MESSAGES, json!({"tools": tools})), 200).await;
    assert!(server.get_prompt_text().starts_with("exec,system:"));
}

#[tokio::test]
async fn conversations_of_one_claude_code_user_share_their_cache() {
    let server = start_calling_server().await;
    let submit_request = async |user_id: String| {
        let attribution = format!("x-anthropic-billing-header: cc_version={};", blake3::hash(user_id.as_bytes()));
        let system = json!([{"type": "text", "text": attribution}, {"type": "text", "text": "Rules"}]);
        fetch_json(server.post(MESSAGES, json!({"system": system, "metadata": {"user_id": user_id}})), 200).await;
        assert_eq!(server.get_prompt_text(), "system:Rules;user:Hello;");
        server.get_last_generation().cache_scope
    };
    for pattern in [r#"{"device_id":"USER","session_id":"SESSION"}"#, "user_USER_account__session_SESSION"] {
        let create_id = |user, session| pattern.replace("USER", user).replace("SESSION", session);
        let partition = submit_request(create_id("a", "1")).await;
        assert_eq!(submit_request(create_id("a", "2")).await, partition);
        assert_ne!(submit_request(create_id("b", "1")).await, partition);
        for name in ["user", "safety_identifier"] {
            let submit_chat = async |session| {
                fetch_json(server.post(CHAT, json!({name: create_id("a", session)})), 200).await;
                server.get_last_generation().cache_scope
            };
            assert_ne!(submit_chat("1").await, submit_chat("2").await);
        }
    }
    // Nothing else tells these users apart.
    let [first_id, second_id] = ["1", "2"].map(|session| json!({"session_id": session}).to_string());
    assert_ne!(submit_request(first_id).await, submit_request(second_id).await);
}

#[tokio::test]
async fn silent_streams_have_heartbeats_that_add_no_output() {
    let server = start_server().await;
    // The prefill, and a text that precedes an unfinished call.
    for (stall_index, event_count, item_count) in [(0, 2, 0), (5, 12, 2)] {
        server.lock_script().stall_index = Some(stall_index);
        let mut stream = EventStream::open(server.post_exactly(RESPONSES, create_body(RESPONSES))).await;
        let events = stream.read_events(event_count).await;
        for _ in 0..2 {
            let heartbeat = stream.wait_for_heartbeat().await;
            assert_eq!(heartbeat["type"], "response.in_progress");
            assert_eq!(heartbeat["sequence_number"], events[event_count - 1]["sequence_number"]);
            assert_eq!(heartbeat["response"]["output"].as_array().unwrap().len(), item_count);
            assert!(heartbeat.get("token_index").is_none());
        }
    }
    server.lock_script().stall_index = Some(0);
    let mut stream = EventStream::open(server.post_exactly(MESSAGES, create_body(MESSAGES))).await;
    stream.read_events(1).await;
    assert_eq!(stream.wait_for_heartbeat().await, json!({"type": "ping"}));
}

#[tokio::test]
async fn call_of_a_deferred_tool_that_is_not_loaded_keeps_its_strings() {
    let call = "<tool_call>ticket<arg_key>version</arg_key><arg_value>1.10</arg_value></tool_call>";
    let template = Some(format!("{{# <arg_key> #}}{TEMPLATE}"));
    let server = TestServer::start(Setup { template, ..Setup::new(&[call]) }).await;
    let schema = json!({"type": "object", "properties": {"version": {"type": "string"}}});
    let tools = json!([{"name": "ticket", "input_schema": schema, "defer_loading": true}, {"name": "search", "input_schema": {}}]);
    let reply = fetch_json(server.post(MESSAGES, json!({"tools": tools})), 200).await;
    assert_eq!(reply["content"][0]["input"], json!({"version": "1.10"}));
    assert_eq!(server.get_prompt_text(), "search,user:Hello;");
    // No grammar can enforce this schema, which matters only once the tool is loaded.
    let schema = json!({"properties": {"tags": {"type": "array", "uniqueItems": true}}});
    let tools = json!([{"name": "ticket", "input_schema": schema, "defer_loading": true, "strict": true}, tools[1]]);
    fetch_json(server.post(MESSAGES, json!({"tools": tools})), 200).await;
}

#[tokio::test]
async fn filter_matches_a_user_id_of_any_length() {
    let server = start_calling_server().await;
    for user_id in [512, 513].map(|length| "a".repeat(length)) {
        fetch_json(server.post(MESSAGES, json!({"metadata": {"user_id": user_id}})), 200).await;
        let listing = fetch_json(server.get(&format!("/v1/requests?metadata[user_id]={user_id}")), 200).await;
        assert_eq!(listing["data"].as_array().unwrap().len(), 1, "length {}", user_id.len());
    }
}

#[tokio::test]
async fn refusal_of_a_thread_makes_the_tool_runner_send_the_conversation() {
    let server = start_calling_server().await;
    let refusal = fetch_json(server.post(MESSAGES, json!({"thread": {"type": "create"}})), 400).await;
    assert_eq!(refusal["error"]["details"]["error_code"], "thread_unsupported_request");
}

/// Masks would remove raw newlines and tabs from the arguments of every tool.
#[tokio::test]
async fn grammar_of_a_custom_tool_puts_no_constraint_on_the_reply() {
    let server = start_calling_server().await;
    fetch_json(server.post_exactly(RESPONSES, json!({"input": "Hi", "tools": create_codex_tools()})), 200).await;
    assert!(server.get_last_generation().constraint.is_none());
}

#[tokio::test]
#[should_panic(expected = "the input violates the grammar")]
async fn known_issue_input_of_a_custom_tool_matches_its_grammar() {
    let server = start_calling_server().await;
    let has_call = async |definition: &str| {
        let mut tools = create_codex_tools();
        tools[0]["tools"][0]["format"]["definition"] = definition.into();
        let response = server.post_exactly(RESPONSES, json!({"input": "Hi", "tools": tools})).send().await.unwrap();
        response.json::<Value>().await.unwrap()["output"][0]["input"] == "a(\"b\")"
    };
    assert!(has_call("start: /.+/").await);
    assert!(!has_call("start: /[0-9]+/").await, "the input violates the grammar");
}

#[tokio::test]
async fn argument_beyond_binary64_keeps_its_digits() {
    let call = r#"<tool_call>{"name": "f", "arguments": {"a": 1e999}}</tool_call>"#;
    let server = TestServer::start(Setup { template: Some(TEMPLATE.into()), ..Setup::new(&[call]) }).await;
    let tools = json!([{"name": "f", "input_schema": {"type": "object"}, "strict": true}]);
    let reply = server.post(MESSAGES, json!({"tools": tools})).send().await.unwrap().text().await.unwrap();
    assert!(reply.replace(' ', "").contains(r#""input":{"a":1e999}"#), "{reply}");
}
