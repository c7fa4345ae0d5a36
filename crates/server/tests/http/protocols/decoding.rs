//! A reply keeps all its text and calls, in the order in which the model wrote them.

use caldera_requests::{ANONYMOUS_OWNER, Admission, Idempotency, NewRequest, Owner, RequestBackend};
use caldera_server::Endpoint;
use caldera_text::PLAIN_END_OF_TURN_ID;
use reqwest::Method;
use serde_json::{Value, json};

use super::{MESSAGES, RESPONSES};
use crate::harness::*;
use crate::listing::create_saved_request;

const CALL: &str = r#"<tool_call>{"name":"f","arguments":{}}</tool_call>"#;
const CALL_NAME_TEMPLATE: &str = "{{ tools[0].function.name if tools }}{% for m in messages %}{{ m.content }}\
    {% for call in m.tool_calls or [] %}<tool_call>{{ call.function.name }}{% endfor %}{% endfor %}";

/// `markup` selects the format of calls, and may use each argument's `key` and `value`.
async fn start_server(markup: &str, pieces: &[&'static str]) -> TestServer {
    let template = "{{ tools if tools }}{% for m in messages %}{{ m.content }}{% for call in m.tool_calls or [] %}\
        {% for key, value in call.function.arguments | items %}MARKUP{% endfor %}{% endfor %}{% endfor %}";
    TestServer::start(Setup { template: Some(template.replace("MARKUP", markup)), ..Setup::new(pieces) }).await
}

async fn fetch_message(server: &TestServer, mut members: Value) -> Value {
    members["tools"] = json!([{"function": {"name": "f", "parameters": {"properties": {"k": {"type": "string"}}}}}]);
    fetch_json(server.post(CHAT, members), 200).await["choices"][0]["message"].take()
}

#[tokio::test]
async fn json_content_is_not_searched_for_calls() {
    for (markup, reply) in [
        ("<arg_key>", r#"{"answer":"It starts with <tool_call>"}"#),
        ("<tool_call>", r#"{"answer":"Write <tool_call>{'name':'f','arguments':{}}</tool_call>."}"#),
        ("ipython", r#"{"name":"Appeal brief","arguments":{"novelty":"D1 has no bell."}}"#),
    ] {
        let server = start_server(markup, &[reply]).await;
        let message = fetch_message(&server, json!({"response_format": {"type": "json_object"}})).await;
        assert_eq!((&message["content"], &message["tool_calls"]), (&json!(reply), &Value::Null));
    }
    let server = start_server("<tool_call>", &["\n", CALL, CALL]).await;
    let message = fetch_message(&server, json!({"response_format": {"type": "json_object"}})).await;
    assert_eq!(message["tool_calls"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn line_feeds_around_a_value_are_removed_only_if_the_template_adds_them() {
    let reply = "<tool_call><function=f><parameter=k>\nclaim\n</parameter></function></tool_call>";
    for (value_markup, expected_value) in [("{{ value }}", "\nclaim\n"), ("\n{{ value }}\n", "claim")] {
        let server = start_server(&format!("<parameter={{{{ key }}}}>{value_markup}</parameter>"), &[reply]).await;
        let message = fetch_message(&server, json!({})).await;
        assert_eq!(message["tool_calls"][0]["function"]["arguments"], json!({"k": expected_value}).to_string());
    }
}

#[tokio::test]
async fn text_and_calls_keep_their_order_beside_a_stop_string() {
    let joined_reply = r#"A.<tool_call>{"name":"f","arguments":{}}</tool_call>B"#;
    for (pieces, stop_string, expected) in [
        (&["A.", CALL][..], ".\n", json!(["A.", null, "tool_use"])),
        (&["A.", CALL, "B"], ".B", json!(["A.", null, "B", "tool_use"])),
        (&[joined_reply], "none", json!(["A.", null, "B", "tool_use"])),
        (&[joined_reply], ".", json!(["A", "stop_sequence"])),
    ] {
        let server = start_server("<tool_call>", pieces).await;
        let members = json!({"tools": [{"name": "f", "input_schema": {}}], "stop_sequences": [stop_string]});
        let message = fetch_json(server.post(MESSAGES, members), 200).await;
        let texts = message["content"].as_array().unwrap().iter().map(|block| &block["text"]);
        assert_eq!(Value::from_iter(texts.chain([&message["stop_reason"]]).cloned()), expected);
    }
}

#[tokio::test]
async fn continued_message_separates_its_reasoning() {
    for (prefix, pieces, expected) in [
        ("", &["<think>", "plan", "</think>", "Yes"][..], json!(["plan", "Yes"])),
        ("<think>First,", &[" plan", "</think>", "Yes"], json!([" plan", "Yes"])),
        ("<think>plan</think>The tag", &[" <think>", "."], json!([null, " <think>."])),
    ] {
        let server = start_server("<tool_call><think>", pieces).await;
        let members = json!({"messages": [{"role": "assistant", "content": prefix}], "continue_final_message": true, "stop": "plan"});
        let message = fetch_message(&server, members).await;
        assert_eq!(json!([message["reasoning_content"], message["content"]]), expected);
    }
}

#[tokio::test]
async fn partial_character_before_the_end_of_the_turn_is_replaced() {
    let server = TestServer::start(Setup { pieces: vec![b"5 \xe2\x82"], ..Setup::new(&[]) }).await;
    assert_eq!(fetch_json(server.post(COMPLETIONS, json!({})), 200).await["choices"][0]["text"], "5 \u{fffd}");
}

#[tokio::test]
async fn text_offset_counts_text_that_is_held_back() {
    let server = TestServer::start(Setup::new(&["Sée", " Fig", ".", " 1", " above"])).await;
    let completion = fetch_json(server.post(COMPLETIONS, json!({"logprobs": 0, "stop": " Fig. 9"})), 200).await;
    assert_eq!(completion["choices"][0]["logprobs"]["text_offset"], json!([0, 3, 7, 8, 10, 16]));
}

#[tokio::test]
async fn echo_starts_with_the_prompt_as_it_was_sent() {
    let server = TestServer::start(Setup::new(&["!"])).await;
    for prompt in [json!("é<|im_end|>a"), json!([0xc3, 0xa9, PLAIN_END_OF_TURN_ID, 97])] {
        for (logprobs, expected_offsets) in [(Value::Null, Value::Null), (json!(0), json!([0, 0, 1, 11, 12, 13]))] {
            let members = json!({"prompt": prompt, "echo": true, "logprobs": logprobs});
            let choice = fetch_json(server.post(COMPLETIONS, members), 200).await["choices"][0].take();
            assert_eq!(choice["text"], "é<|im_end|>a!");
            assert_eq!(choice["logprobs"]["text_offset"], expected_offsets);
        }
    }
}

#[tokio::test]
async fn prompt_of_one_token_can_be_scored() {
    let server = TestServer::start(Setup::new(&["!"])).await;
    let members = json!({"prompt": ["a", "bc"], "echo": true, "logprobs": 1, "max_tokens": 0});
    let completion = fetch_json(server.post(COMPLETIONS, members), 200).await;
    let expected = json!({"tokens": ["a"], "token_logprobs": [null], "top_logprobs": [null], "text_offset": [0]});
    assert_eq!((&completion["choices"][0]["text"], &completion["choices"][0]["logprobs"]), (&json!("a"), &expected));
    assert_eq!([&completion["usage"]["prompt_tokens"], &completion["usage"]["completion_tokens"]], [3, 0]);
}

#[tokio::test]
async fn item_that_the_limit_cuts_is_incomplete_in_its_last_event() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    for (token_limit, expected_status) in [(1, "incomplete"), (9, "completed")] {
        let body = json!({"input": "Hi", "stream": true, "max_output_tokens": token_limit});
        let events = EventStream::open(server.post_exactly(RESPONSES, body)).await.read_to_end().await;
        let event = events.iter().find(|event| event["type"] == "response.output_item.done").unwrap();
        assert_eq!(event["item"]["status"], expected_status);
    }
}

/// The stream helpers of OpenAI's SDKs count the log-probabilities of a choice's first chunk twice.
#[tokio::test]
async fn each_choice_with_log_probabilities_has_an_opening_chunk_without_the_sdk_headers() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let request = server.post(CHAT, json!({"logprobs": true, "stream": true, "n": 3}));
    let events = EventStream::open(request).await.read_to_end().await;
    for index in 0..3 {
        let mut choices = events.iter().map(|event| &event["choices"][0]).filter(|choice| choice["index"] == index);
        let opening = choices.next().unwrap();
        assert_eq!(opening["delta"], json!({"role": "assistant", "content": ""}));
        assert!(opening["logprobs"].is_null() && opening["token_index"].is_null());
        let choice = choices.next().unwrap();
        assert_eq!(
            json!([choice["delta"]["role"], choice["logprobs"]["content"][0]["token"], choice["token_index"]]),
            json!([null, "a", 0])
        );
    }
}

#[tokio::test]
async fn chat_of_version_0_7_0_replays_an_opening_chunk_only_for_the_stream_helper_that_needs_it() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let (owner, service) = (Owner::from_identity(ANONYMOUS_OWNER.as_bytes()), &server.group.service);
    let completion = fetch_json(server.post(CHAT, json!({"logprobs": true})), 200).await;
    let info = service.get_request(owner, completion["id"].as_str().unwrap().parse().unwrap()).await.unwrap().info;
    let mut presentation: Value = serde_json::from_slice(&info.presentation).unwrap();
    presentation.as_object_mut().unwrap().remove("has_opening_chunk").unwrap();
    let body = r#"{"messages": [{"role": "user", "content": "x"}], "logprobs": true, "stream": true}"#;
    let body_hash = blake3::hash(&[&[Endpoint::ChatCompletions as u8], body.as_bytes()].concat());
    for choice_index in [0, 1] {
        let key = choice_index.to_string();
        presentation["choice"] = json!({"index": choice_index, "first_id": null, "repeats_prompt": false});
        let mut request = NewRequest {
            idempotency: Some(Idempotency::new(owner, key.as_bytes(), body_hash.as_bytes())),
            output_options_json: info.output_options_json.clone(),
            presentation: serde_json::to_vec(&presentation).unwrap(),
            ..create_saved_request(ANONYMOUS_OWNER)
        };
        request.sampling.top_logprob_count = Some(0);
        let id = service.submit(request, Admission::Open).await.unwrap().info.id.to_string();
        for (language, is_helper, has_opening) in
            [("js", false, false), ("js", true, true), ("python", false, false), ("python", true, choice_index > 0)]
        {
            let mut retry = server.build_request(Method::POST, CHAT).header("Idempotency-Key", &key).body(body);
            if is_helper {
                retry = retry.header("x-stainless-helper-method", "stream");
            }
            let mut events = EventStream::open(retry.header("x-stainless-lang", language)).await.read_to_end().await;
            if has_opening {
                let delta = json!({"content": ""});
                let expected = json!([{"index": choice_index, "request_id": id, "delta": delta, "logprobs": null, "finish_reason": null}]);
                assert_eq!(events.remove(0)["choices"], expected, "{language}");
            }
            let choice = &events[0]["choices"][0];
            assert_eq!(
                json!([choice["delta"]["role"], choice["logprobs"]["content"][0]["token"], choice["token_index"]]),
                json!(["assistant", "a", 0]),
                "{language}, is_helper={is_helper}, choice_index={choice_index}"
            );
        }
    }
}

#[tokio::test]
async fn opening_chunks_change_no_token_event_of_a_saved_call() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    let read_token_events = async |language| {
        let request = (server.post(CHAT, json!({"logprobs": true, "stream": true, "n": 3})))
            .header("Idempotency-Key", "1")
            .header("x-stainless-helper-method", "stream")
            .header("x-stainless-lang", language);
        let mut events = EventStream::open(request).await.read_to_end().await;
        events.retain(|event| event["choices"][0]["token_index"].is_u64());
        events.sort_by_key(|event| event["choices"][0]["index"].as_u64());
        events
    };
    let expected_events = read_token_events("go").await;
    assert_eq!(expected_events.len(), 9);
    for language in ["python", "js"] {
        assert_eq!(read_token_events(language).await, expected_events, "{language}");
    }
}

#[tokio::test]
async fn scored_prompt_of_one_token_counts_once_in_the_daily_usage_and_the_listing() {
    let server = TestServer::start(Setup::new(&[])).await;
    fetch_json(server.post(COMPLETIONS, json!({"prompt": "a", "echo": true, "logprobs": 0, "max_tokens": 0})), 200)
        .await;
    let usage = fetch_json(server.get("/v1/usage"), 200).await["data"][0].take();
    let listing = fetch_json(server.get("/v1/requests"), 200).await["data"][0].take();
    assert_eq!([&usage["prompt_tokens"], &usage["completion_tokens"], &listing["prompt_tokens"]], [1, 0, 1]);
}

/// Returns the indexes of the calls in each chunk that has any.
fn list_call_indexes(events: &[Value]) -> Value {
    let get_indexes = |calls: &Vec<Value>| Value::from_iter(calls.iter().map(|call| call["index"].clone()));
    list_token_values(events, "/delta/tool_calls").iter().filter_map(Value::as_array).map(get_indexes).collect()
}

async fn open_stream_with_tool(server: &TestServer) -> EventStream {
    server.open_stream(CHAT, json!({"tools": [{"function": {"name": "f"}}]})).await
}

/// LlamaIndex reads only the first call of a chunk.
#[tokio::test]
async fn calls_that_one_token_completes_arrive_in_separate_chunks_in_every_resume() {
    let object = r#",{"name":"f","arguments":{}}"#;
    for (pieces, expected) in [
        (&["<think>", CALL, CALL][..], json!([[0], [1]])),
        (&["<think>", "Plan", CALL, "\n", CALL, CALL, CALL, "\n"], json!([[0], [1], [2], [3]])),
        (&["<think>", CALL, CALL, "No", "</think>", CALL], json!([[0]])),
        (&[r#"<tool_call>[{"name":"f","arguments":{,}}"#, object, object, "]</tool_call>"], json!([])),
    ] {
        let server = start_server("<tool_call><think>", pieces).await;
        let events = open_stream_with_tool(&server).await.read_to_end().await;
        assert_eq!(list_call_indexes(&events), expected, "{pieces:?}");
        for index in 0..=pieces.len() {
            let stream = server.resume_stream(events[0]["id"].as_str().unwrap(), index as i64).await;
            assert_eq!(stream.read_to_end().await, events[index + 1..]);
        }
    }
}

#[tokio::test]
async fn error_inside_held_calls_loses_no_token_or_call() {
    for is_cancelled in [true, false] {
        let mut server = start_server("<tool_call><think>", &["<think>", CALL, CALL, "\n"]).await;
        server.lock_script().stall_index = Some(4);
        let mut stream = open_stream_with_tool(&server).await;
        // Token 3 releases the event of token 1.
        let (id, mut events) = (stream.id.clone(), stream.read_events(2).await);
        if is_cancelled {
            fetch_json(server.post_exactly(&format!("/v1/requests/{id}/cancel"), json!({})), 200).await;
            events.extend(stream.read_to_end().await);
            assert_eq!(list_token_values(&events, "/token_id").len(), 4);
            assert_eq!(events[4]["error"]["last_delivered_index"], 3);
        } else {
            server.end_epoch().await;
            server.lock_script().stall_index = None;
            server.start_epoch().await;
            events.extend(stream.read_to_end().await);
            assert_eq!(list_call_indexes(&events), json!([[0], [1]]));
        }
        assert_eq!(server.resume_stream(&id, -1).await.read_to_end().await, events);
    }
}

#[tokio::test]
async fn resume_after_a_kv_shortage_inside_held_calls_gets_every_call() {
    let mut server = start_server("<tool_call><think>", &["<think>", CALL, CALL, CALL]).await;
    open_stream_with_tool(&server).await.read_to_end().await;
    let token_count = server.get_last_generation().prompt.len() + 4;
    let set_kv_capacity = async |server: &mut TestServer, kv_token_capacity| {
        server.end_epoch().await;
        server.limits.kv_token_capacity = kv_token_capacity;
        let failure = server.limits.check_kv_capacity(token_count).err();
        server.lock_script().stall_index = failure.is_some().then_some(4);
        server.lock_script().stall_failure = failure;
        server.start_epoch().await;
    };
    set_kv_capacity(&mut server, token_count).await;
    let stream = open_stream_with_tool(&server).await;
    let (id, mut events) = (stream.id.clone(), stream.read_to_end().await);
    let error = events.pop().unwrap()["error"].take();
    assert_eq!(error["code"], "kv_capacity_exceeded");
    let interrupted_request = server.wait_for_status(&id, "interrupted").await;
    assert_eq!(interrupted_request["last_delivered_index"], error["last_delivered_index"]);

    set_kv_capacity(&mut server, CONTEXT_LENGTH).await;
    events.extend(server.resume_stream(&id, error["last_delivered_index"].as_i64().unwrap()).await.read_to_end().await);
    assert_eq!(list_call_indexes(&events), json!([[0], [1], [2]]));
    assert_eq!(server.resume_stream(&id, -1).await.read_to_end().await, events);
}

#[tokio::test]
async fn interrupted_request_does_not_count_held_events_as_delivered() {
    let pieces = [r#"<tool_call>{"name":"f","arguments":{"k":""#, "<p>", "<b>", "a", "b", r#""}}</tool_call>"#];
    let server = start_server("<tool_call>", &pieces).await;
    server.lock_script().stall_index = Some(5);
    let mut stream = open_stream_with_tool(&server).await;
    // Token 4 releases the event of token 1.
    stream.read_events(2).await;
    let id = stream.id.clone();
    drop(stream);
    let request = server.wait_for_status(&id, "interrupted").await;
    assert_eq!(json!([request["last_delivered_index"], request["last_token_index"]]), json!([1, 4]));
}

/// Release 0.5.0 trimmed the whitespace around a call, and other servers may do the same.
#[tokio::test]
async fn words_around_a_call_of_another_release_or_server_stay_separate() {
    let server = TestServer::start(Setup { template: Some(CALL_NAME_TEMPLATE.into()), ..Setup::new(&["a"]) }).await;
    for id in ["call_8279d759684a9518b82bccee", "call_v3Zk2uQp9XbT4mWc7RdLs0Ya", "toolu_01"] {
        let blocks = json!([
            {"type": "text", "text": "EP1234567"},
            {"type": "tool_use", "id": id, "name": "f", "input": {}},
            {"type": "text", "text": "A copy"},
        ]);
        let create_item = |text| json!({"role": "assistant", "content": [{"type": "output_text", "text": text}]});
        let call = json!({"type": "function_call", "call_id": id, "name": "f", "arguments": "{}"});
        let question = json!({"role": "user", "content": "Q"});
        for (path, body) in [
            (MESSAGES, json!({"messages": [{"role": "assistant", "content": blocks}, question]})),
            (RESPONSES, json!({"input": [create_item("EP1234567"), call, create_item("A copy"), question]})),
        ] {
            fetch_json(server.post_exactly(path, body), 200).await;
            assert!(server.get_prompt_text().contains("EP1234567\nA copy"), "{path}: {}", server.get_prompt_text());
        }
    }
}

#[tokio::test]
async fn text_around_a_call_returns_to_the_prompt_as_the_model_wrote_it() {
    for (before, after, expected) in [
        ("我来查", "一下", "我来查一下"),
        ("Checking", "Done", "CheckingDone"),
        ("Let me\n", "check.", "Let me\ncheck."),
        ("权利要求1", "成立", "权利要求1成立"),
        ("10", "20", "10 20"),
        ("10.", "20", "10. 20"),
    ] {
        let server = TestServer::start(Setup {
            template: Some(CALL_NAME_TEMPLATE.into()),
            ..Setup::new(&[before, CALL, after])
        })
        .await;
        let tools = json!([{"type": "function", "name": "f", "input_schema": {}}]);
        let response = fetch_json(server.post_exactly(RESPONSES, json!({"input": "Q:", "tools": tools})), 200).await;
        let message = fetch_json(server.post(MESSAGES, json!({"tools": tools})), 200).await;
        let (question, output) = (json!({"role": "user", "content": "Q:"}), &response["output"]);
        let result = json!({"type": "function_call_output", "call_id": output[1]["call_id"], "output": ":R"});
        let block = json!({"type": "tool_result", "tool_use_id": message["content"][1]["id"], "content": ":R"});
        let reply = json!({"role": "assistant", "content": message["content"]});
        for (path, body) in [
            (RESPONSES, json!({"input": [question, output[0], output[1], output[2], result]})),
            (RESPONSES, json!({"input": [result], "previous_response_id": response["id"]})),
            (MESSAGES, json!({"messages": [question, reply, {"role": "user", "content": [block]}]})),
        ] {
            fetch_json(server.post_exactly(path, body), 200).await;
            let prompt = Vec::from_iter(server.get_last_generation().prompt.iter().map(|&token_id| token_id as u8));
            assert_eq!(String::from_utf8(prompt).unwrap(), format!("Q:{expected}<tool_call>f:R"), "{path}");
        }
    }
}

#[tokio::test]
async fn deepseek_v3_calls_return_to_the_prompt_unchanged() {
    let template = "{% for m in messages %}{% if m.content is none %}<｜tool▁calls▁begin｜>{% for call in m.tool_calls %}\
        {{ '<｜tool▁call▁begin｜>function<｜tool▁sep｜>' + call.function.name + '\n```json\n' + call.function.arguments }}\
        {{ '\n```<｜tool▁call▁end｜>' }}{% endfor %}<｜tool▁calls▁end｜>{% else %}{{ m.content }}{% endif %}{% endfor %}";
    let (start, end) = ("<｜tool▁call▁begin｜>function<｜tool▁sep｜>f\n```json\n", "\n```<｜tool▁call▁end｜>");
    let pieces =
        ["<｜tool▁calls▁begin｜>", start, r#"{"k": "a ``` b"}"#, end, start, "{}", end, "<｜tool▁calls▁end｜>"];
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&pieces) }).await;
    assert_eq!(list_call_indexes(&open_stream_with_tool(&server).await.read_to_end().await), json!([[0], [1]]));
    let reply = fetch_message(&server, json!({})).await;
    let [first, second] = [0, 1].map(
        |index| json!({"role": "tool", "tool_call_id": reply["tool_calls"][index]["id"], "content": index.to_string()}),
    );
    fetch_json(server.post_exactly(CHAT, json!({"messages": [reply, second, first]})), 200).await;
    let prompt = Vec::from_iter(server.get_last_generation().prompt.iter().map(|&token_id| token_id as u8));
    assert_eq!(String::from_utf8(prompt).unwrap(), pieces.concat() + "01");
}
