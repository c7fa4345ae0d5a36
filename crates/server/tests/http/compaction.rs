//! `POST /v1/responses/compact`, and the conversations that continue from its output.

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use crate::harness::*;

const COMPACT: &str = "/v1/responses/compact";
const RESPONSES: &str = "/v1/responses";
const TEMPLATE: &str = "{% for m in messages %}{{ m.role }}:{{ m.content }};{% endfor %}";
const COMPACTED_PROMPT: &str =
    "system:rule;user:first\n\nsecond\n\nSummarize our conversation so far.;assistant:Launch on Tuesday.;";

async fn start_server() -> TestServer {
    TestServer::start(Setup { template: Some(TEMPLATE.into()), ..Setup::new(&["Launch ", "on ", "Tuesday."]) }).await
}

fn create_message(role: &str, text: &str) -> Value {
    json!({"role": role, "content": text})
}

fn post_compaction(server: &TestServer, mut body: Value) -> RequestBuilder {
    let roles_and_texts = [("developer", "rule"), ("user", "first"), ("assistant", "draft"), ("user", "second")];
    let input = roles_and_texts.map(|(role, text)| create_message(role, text));
    body.as_object_mut().unwrap().entry("input").or_insert(json!(input));
    body["model"] = "any".into();
    server.post_exactly(COMPACT, body)
}

#[tokio::test]
async fn conversation_continues_from_the_items_or_the_id_of_a_compaction() {
    let server = start_server().await;
    let compaction = fetch_json(post_compaction(&server, json!({})), 200).await;
    assert!(
        server.get_prompt_text().starts_with("system:rule;user:first;assistant:draft;user:second\n\nWrite a summary")
    );
    let items = compaction["output"].as_array().unwrap();
    let texts = Vec::from_iter(items[..3].iter().map(|item| &item["content"][0]["text"]));
    assert_eq!(texts, ["rule", "first", "second"]);
    assert_eq!([&compaction["object"], &items[3]["type"]], ["response.compaction", "compaction"]);

    let next_message = [create_message("user", "When?")];
    let next_items = [&items[..], &next_message].concat();
    for body in [json!({"input": next_items}), json!({"input": "When?", "previous_response_id": compaction["id"]})] {
        let response = fetch_json(server.post_exactly(RESPONSES, body), 200).await;
        assert_eq!(server.get_prompt_text(), format!("{COMPACTED_PROMPT}user:When?;"));
        let body = json!({"input": null, "previous_response_id": response["id"]});
        let second = fetch_json(post_compaction(&server, body), 200).await;
        assert!(server.get_prompt_text().starts_with(COMPACTED_PROMPT));
        let texts = second["output"].as_array().unwrap().iter().filter_map(|item| item["content"][0]["text"].as_str());
        assert_eq!(Vec::from_iter(texts), ["rule", "first", "second", "When?"]);
    }

    // The items belong to the client, so they outlive the saved request.
    let path = format!("{RESPONSES}/{}", compaction["id"].as_str().unwrap());
    assert_eq!(fetch_json(server.get(&path), 200).await, compaction);
    fetch_json(server.build_request(Method::DELETE, &path), 200).await;
    fetch_error(server.get(&path), 404, "request_not_found").await;
    let body = json!({"input": "When?", "previous_response_id": compaction["id"]});
    fetch_error(server.post_exactly(RESPONSES, body), 400, "previous_response_not_found").await;
    fetch_json(server.post_exactly(RESPONSES, json!({"input": items})), 200).await;
    assert_eq!(server.get_prompt_text(), format!("{COMPACTED_PROMPT}user:Continue from where the summary ends.;"));
}

#[tokio::test]
async fn compaction_survives_an_outage_and_belongs_to_its_owner() {
    let mut server = start_server().await;
    let (key, other_key) = (server.create_key("alice", None), server.create_key("bob", None));
    server.lock_script().stall_index = Some(2);
    let post = |server: &TestServer| {
        post_compaction(server, json!({"stream": true})).bearer_auth(&key).header("Idempotency-Key", "1")
    };
    let mut stream = EventStream::open(post(&server)).await;
    let (id, mut events) = (stream.id.clone(), stream.read_events(6).await);
    assert_eq!(events[5]["token_index"], 1);
    server.end_epoch().await;
    server.lock_script().stall_index = None;
    server.start_epoch().await;
    events.extend(stream.read_to_end().await);
    assert_eq!(EventStream::open(post(&server)).await.read_to_end().await, events);

    let path = format!("{RESPONSES}/{id}");
    let compaction = fetch_json(server.get(&path).bearer_auth(&key), 200).await;
    assert_eq!(compaction["output"], events[events.len() - 2]["response"]["output"]);
    fetch_json(server.post_exactly(RESPONSES, json!({"input": compaction["output"]})).bearer_auth(&key), 200).await;
    assert!(server.get_prompt_text().starts_with(COMPACTED_PROMPT));
    for method in [Method::GET, Method::DELETE] {
        fetch_error(server.build_request(method, &path).bearer_auth(&other_key), 404, "request_not_found").await;
    }
    let request = post_compaction(&server, json!({"previous_response_id": id})).bearer_auth(&other_key);
    fetch_error(request, 400, "previous_response_not_found").await;
}

#[tokio::test]
async fn retained_user_messages_take_at_most_half_of_the_context() {
    let server = start_server().await;
    let texts = ["short".to_owned(), "a".repeat(CONTEXT_LENGTH / 3), "b".repeat(CONTEXT_LENGTH / 3)];
    let input = texts.each_ref().map(|text| create_message("user", text));
    let output = fetch_json(post_compaction(&server, json!({"input": input})), 200).await["output"].take();
    // The first message would fit, but the second may have superseded it.
    assert!(output[0]["content"][0]["text"] == texts[2]);
    assert_eq!(output[1]["type"], "compaction");
}

#[tokio::test]
async fn partial_summary_never_replaces_a_conversation() {
    let server = start_server().await;
    let compaction = fetch_json(post_compaction(&server, json!({})), 200).await;
    let content = compaction["output"][3]["encrypted_content"].as_str().unwrap();
    for content in [&content[..content.len() - 3], "gAAAAAB"] {
        let body = json!({"input": [{"type": "compaction", "encrypted_content": content}]});
        let error = fetch_error(server.post_exactly(RESPONSES, body), 400, "invalid_parameter").await;
        assert_eq!(error["param"], "input[0].encrypted_content");
    }
    for (token_limit, token_count) in [(2, 3), (9, 0)] {
        server.lock_script().token_ids.truncate(token_count);
        let request = post_compaction(&server, json!({"max_output_tokens": token_limit}));
        let id = fetch_error(request, 400, "compaction_incomplete").await["request_id"].take();
        let saved = fetch_json(server.get(&format!("{RESPONSES}/{}", id.as_str().unwrap())), 200).await;
        assert_eq!(saved["status"], "incomplete");
        assert!(!saved["output"].to_string().contains("compaction"));
        let body = json!({"input": "When?", "previous_response_id": id});
        fetch_error(server.post_exactly(RESPONSES, body), 400, "compaction_incomplete").await;
    }
    for (body, parameter) in [(json!({"input": "Hi"}), "model"), (json!({"model": "any"}), "input")] {
        assert_eq!(fetch_error(server.post_exactly(COMPACT, body), 400, "invalid_parameter").await["param"], parameter);
    }
}

#[tokio::test]
async fn tool_call_never_replaces_a_conversation() {
    const CALL: &str = r#"<tool_call>{"name": "f", "arguments": {}}</tool_call>"#;
    let template = format!("{{{{ tools | tojson if tools }}}}{{# <tool_call> #}}{TEMPLATE}");
    let replies: [(&[&str], bool); 4] = [
        (&[CALL], false),
        (&["I will look. ", CALL], false),
        (&["I will look.\n<tool_call>", "{\"name\": f}</tool_call>"], false),
        (&["The parser detects <tool_call> tags."], true),
    ];
    for (pieces, is_summary) in replies {
        let server = TestServer::start(Setup { template: Some(template.clone()), ..Setup::new(pieces) }).await;
        for body in [json!({}), json!({"tools": [{"type": "function", "name": "f"}]})] {
            let request = post_compaction(&server, body);
            if is_summary {
                fetch_json(request, 200).await;
                continue;
            }
            let id = fetch_error(request, 400, "compaction_incomplete").await["request_id"].take();
            let saved = fetch_json(server.get(&format!("{RESPONSES}/{}", id.as_str().unwrap())), 200).await;
            assert_eq!(saved["status"], "incomplete");
            let body = json!({"input": "When?", "previous_response_id": id});
            fetch_error(server.post_exactly(RESPONSES, body), 400, "compaction_incomplete").await;
        }
    }
}

#[tokio::test]
async fn reasoning_tag_in_a_summary_or_an_earlier_response_stays_text() {
    let template = TEMPLATE.replace("m.content", "m.content.split('</think>')[-1]");
    for pieces in [&["Claim 1 detects ", "</think>", " tags."][..], &["<think>plan</think>", "<think>", "A</think>B"]] {
        let server = TestServer::start(Setup { template: Some(template.clone()), ..Setup::new(pieces) }).await;
        let compaction = fetch_json(post_compaction(&server, json!({})), 200).await;
        let response = fetch_json(server.post_exactly(RESPONSES, json!({"input": "Hi"})), 200).await;
        let text = response["output"].as_array().unwrap().last().unwrap()["content"][0]["text"].as_str().unwrap();
        assert!(text.contains("</think>"), "{text}");
        for body in [
            json!({"input": compaction["output"]}),
            json!({"input": "Why?", "previous_response_id": compaction["id"]}),
            json!({"input": "Why?", "previous_response_id": response["id"]}),
        ] {
            fetch_json(server.post_exactly(RESPONSES, body), 200).await;
            assert!(server.get_prompt_text().contains(&format!("assistant:{text};")), "{}", server.get_prompt_text());
        }
    }
}

#[tokio::test]
async fn retained_messages_keep_their_speakers() {
    let server = start_server().await;
    let mut input = Vec::from(
        [("Examiner", "No."), ("Applicant", "Yes.")]
            .map(|(name, text)| json!({"role": "user", "name": name, "content": text})),
    );
    let compaction = fetch_json(post_compaction(&server, json!({"input": input})), 200).await;
    input.push(compaction["output"][2].clone());
    for body in [
        json!({"input": compaction["output"]}),
        json!({"input": input}),
        json!({"input": "When?", "previous_response_id": compaction["id"]}),
    ] {
        fetch_json(server.post_exactly(RESPONSES, body), 200).await;
        assert!(server.get_prompt_text().starts_with("user:Examiner: No.\n\nApplicant: Yes.\n\nSummarize"));
    }
}

#[tokio::test]
async fn compaction_without_labels_has_those_of_its_previous_response() {
    let server = start_server().await;
    let body = json!({"input": "Hi", "metadata": {"matter": "P-1"}});
    let mut ids = vec![fetch_json(server.post_exactly(RESPONSES, body), 200).await["id"].take()];
    for metadata in [json!(null), json!(null), json!({"matter": "P-2"})] {
        let body = json!({"input": null, "previous_response_id": ids.last(), "metadata": metadata});
        ids.push(fetch_json(post_compaction(&server, body), 200).await["id"].take());
    }
    fetch_json(server.build_request(Method::DELETE, "/v1/requests?metadata[matter]=P-1"), 200).await;
    let requests = fetch_json(server.get("/v1/requests"), 200).await["data"].take();
    assert_eq!(Vec::from_iter(requests.as_array().unwrap().iter().map(|request| &request["id"])), [&ids[3]]);
}
