//! The text and the shape of successful responses.

use caldera_text::{CHATML_TEMPLATE, PLAIN_END_OF_TURN_ID, PLAIN_EOS_ID, PLAIN_FIRST_PIECE_ID};
use serde_json::{Value, json};

use crate::harness::*;

/// Returns the events and the choice of the non-streamed completion.
///
/// Asserts that both have the same text and finish reason, and that a resume after any index gives the remaining events.
async fn generate_both_ways(server: &TestServer, path: &str, members: Value) -> (Vec<Value>, Value) {
    let stream = server.open_stream(path, members.clone()).await;
    let id = stream.id.clone();
    let events = stream.read_to_end().await;
    for skipped_count in 0..=list_token_values(&events, "").len() {
        let last_index = skipped_count as i64 - 1;
        let last_position = events.iter().position(|event| event["choices"][0]["token_index"] == last_index);
        let remaining_events = &events[last_position.map_or(0, |position| position + 1)..];
        assert_eq!(server.resume_stream(&id, last_index).await.read_to_end().await, remaining_events);
    }
    let choice = fetch_json(server.post(path, members), 200).await["choices"][0].take();
    for (streamed, whole) in [
        ("/text", "/text"),
        ("/delta/content", "/message/content"),
        ("/delta/reasoning_content", "/message/reasoning_content"),
    ] {
        assert_eq!(
            join_token_texts(&events, streamed),
            choice.pointer(whole).and_then(Value::as_str).unwrap_or_default()
        );
    }
    let [.., final_event, done] = &events[..] else { panic!("{events:?}") };
    assert_eq!((&final_event["choices"][0]["finish_reason"], done), (&choice["finish_reason"], &json!("[DONE]")));
    (events, choice)
}

#[tokio::test]
async fn stream_has_one_event_per_token_and_optional_usage() {
    let server = TestServer::start(Setup::new(&["a\n", "b"])).await;
    for (path, object) in [(COMPLETIONS, "text_completion"), (CHAT, "chat.completion.chunk")] {
        let stream = server.open_stream(path, json!({"stream_options": {"include_usage": true}})).await;
        let id = stream.id.clone();
        let events = stream.read_to_end().await;
        let prompt_token_count = server.get_last_generation().prompt.len();
        assert_eq!(
            list_token_values(&events, "/token_id"),
            [PLAIN_FIRST_PIECE_ID, PLAIN_FIRST_PIECE_ID + 1, PLAIN_END_OF_TURN_ID]
        );
        assert!(
            events[..5]
                .iter()
                .all(|event| event["id"] == id && event["object"] == object && event["model"] == "scripted")
        );
        assert_eq!(events[3]["choices"][0]["finish_reason"], "stop");
        let usage = json!({
            "prompt_tokens": prompt_token_count, "completion_tokens": 3, "total_tokens": prompt_token_count + 3,
            "prompt_tokens_details": {"cached_tokens": prompt_token_count - 1},
        });
        assert_eq!(
            (&events[4]["choices"], &events[4]["usage"], &events[5..]),
            (&json!([]), &usage, &[json!("[DONE]")][..])
        );
        assert_eq!(fetch_json(server.post(path, json!({})), 200).await["usage"], usage);
        let (events, _) = generate_both_ways(&server, path, json!({})).await;
        assert_eq!(events.len(), 5);
        assert_eq!(events[0]["choices"][0]["delta"]["role"] == "assistant", path == CHAT);
    }
}

#[tokio::test]
async fn eos_and_end_of_turn_each_end_the_reply_and_are_not_shown() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    for stop_id in [PLAIN_EOS_ID, PLAIN_END_OF_TURN_ID] {
        server.lock_script().token_ids = vec![PLAIN_FIRST_PIECE_ID, stop_id, PLAIN_FIRST_PIECE_ID + 1];
        let (_, choice) = generate_both_ways(&server, CHAT, json!({})).await;
        assert_eq!((&choice["message"]["content"], &choice["finish_reason"]), (&json!("a"), &json!("stop")));
    }
}

#[tokio::test]
async fn split_characters_appear_once() {
    let pieces: Vec<&[u8]> = vec![b"\xe2\x89", b"\xa4", b"\xf0", b"\x9d", b"\x9b", b"\xbc"];
    let server = TestServer::start(Setup { pieces, ..Setup::new(&[]) }).await;
    let (events, _) = generate_both_ways(&server, COMPLETIONS, json!({})).await;
    assert_eq!(list_token_values(&events, "/text"), ["", "≤", "", "", "", "𝛼", ""]);
    let (_, choice) = generate_both_ways(&server, CHAT, json!({"max_tokens": 4})).await;
    assert_eq!((&choice["message"]["content"], &choice["finish_reason"]), (&json!("≤"), &json!("length")));
}

#[tokio::test]
async fn stop_string_is_withheld_and_other_text_is_flushed() {
    for (pieces, max_tokens, texts, finish_reason) in [
        (&["claim", ".\nAB", "STR", "ACT of", "more"][..], None, &["claim", ".", "", ""][..], "stop"),
        (&["claim", ".\nAB", "S resin"], None, &["claim", ".", "\nABS resin", ""], "stop"),
        (&["claim", ".\nAB"], None, &["claim", ".", "\nAB"], "stop"),
        (&["claim", ".\nAB", "STR"], Some(2), &["claim", ".\nAB"], "length"),
    ] {
        let server = TestServer::start(Setup::new(pieces)).await;
        let members = json!({"prompt": "\nABSTRACT", "stop": "\nABSTRACT", "max_tokens": max_tokens});
        let (events, choice) = generate_both_ways(&server, COMPLETIONS, members).await;
        assert_eq!(list_token_values(&events, "/text"), texts);
        assert_eq!(choice["finish_reason"], finish_reason);
    }
}

#[tokio::test]
async fn reasoning_is_separate_and_counts_against_the_limit() {
    let template = Some(format!("{CHATML_TEMPLATE}<think>"));
    let server = TestServer::start(Setup { template, ..Setup::new(&["plan", "</th", "ink>", "Answer"]) }).await;
    let (_, choice) = generate_both_ways(&server, CHAT, json!({})).await;
    assert_eq!(
        choice["message"],
        json!({"role": "assistant", "content": "Answer", "refusal": null, "reasoning_content": "plan"})
    );
    let (_, choice) = generate_both_ways(&server, CHAT, json!({"max_completion_tokens": 1, "max_tokens": 9})).await;
    assert_eq!((&choice["message"]["content"], &choice["finish_reason"]), (&json!(""), &json!("length")));
    fetch_json(server.post(CHAT, json!({"messages": [choice["message"], {"role": "user", "content": "Go on"}]})), 200)
        .await;
}

#[tokio::test]
async fn tool_calls_are_parsed_and_can_be_sent_back() {
    let template = "{% for m in messages %}{{ m.role }}:{{ m.content }}{% for call in m.tool_calls or [] %}\
        <tool_call>{{ call.function.name }}={{ call.function.arguments.n }}{% endfor %};{% endfor %}\
        {% for tool in tools or [] %}{{ tool.function.name }}{% endfor %}";
    let pieces = [
        "<tool_call>{\"name\": \"f\", \"argum",
        "ents\": {\"n\": 1}}</tool_call>\n",
        "<tool_call>{\"name\": \"g\"",
        ", \"arguments\": {\"n\": 2}}</tool_call>",
    ];
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&pieces) }).await;
    let tools = ["f", "g"].map(|name| json!({"type": "function", "function": {"name": name}}));
    let (events, choice) = generate_both_ways(&server, CHAT, json!({"tools": tools})).await;
    assert_eq!((&choice["finish_reason"], &choice["message"]["content"]), (&json!("tool_calls"), &Value::Null));
    let streamed_calls: Vec<Value> =
        list_token_values(&events, "/delta/tool_calls/0").into_iter().filter(Value::is_object).collect();
    for calls in [&streamed_calls, choice["message"]["tool_calls"].as_array().unwrap()] {
        assert_eq!(calls.len(), 2);
        assert_ne!(calls[0]["id"], calls[1]["id"]);
        for (index, call) in calls.iter().enumerate() {
            assert_eq!((&call["index"], &call["function"]["name"]), (&json!(index), &tools[index]["function"]["name"]));
            assert_eq!(
                call["function"]["arguments"].as_str().unwrap().parse::<Value>().unwrap(),
                json!({"n": index + 1})
            );
        }
    }
    let results =
        streamed_calls.iter().map(|call| json!({"role": "tool", "tool_call_id": call["id"], "content": "ok"}));
    let messages: Value = [choice["message"].clone()].into_iter().chain(results).collect();
    fetch_json(server.post(CHAT, json!({"messages": messages, "tools": tools})), 200).await;
    assert_eq!(server.get_prompt_text(), "assistant:<tool_call>f=1<tool_call>g=2;tool:ok;tool:ok;fg");

    let (_, choice) = generate_both_ways(&server, CHAT, json!({"tools": tools, "max_tokens": 3})).await;
    assert_eq!(choice["finish_reason"], "length");
    let (_, choice) = generate_both_ways(&server, CHAT, json!({"tools": tools, "tool_choice": "none"})).await;
    assert_eq!(choice["finish_reason"], "stop");
}

#[tokio::test]
async fn rules_constrain_the_request_and_leave_its_prompt_unchanged() {
    let template = "{{ tools | tojson }}<tool_call>{{ messages[0].content }}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&[]) }).await;
    let tools = json!([{"type": "function", "function": {"name": "f"}}]);
    fetch_json(server.post(CHAT, json!({"tools": tools})), 200).await;
    let unconstrained = server.get_last_generation();
    assert!(unconstrained.constraint.is_none());
    for (name, value) in [
        ("tool_choice", json!("none")),
        ("tool_choice", json!("required")),
        ("tool_choice", json!({"type": "function", "function": {"name": "f"}})),
        ("response_format", json!({"type": "json_object"})),
    ] {
        fetch_json(server.post(CHAT, json!({"tools": tools, name: value})), 200).await;
        let generation = server.get_last_generation();
        assert!(generation.constraint.is_some() && generation.prompt == unconstrained.prompt, "{name}: {value}");
    }
    let unsupported_format = json!({"type": "json_schema", "json_schema": {"schema": {"not": {"type": "string"}}}});
    let error =
        fetch_error(server.post(CHAT, json!({"response_format": unsupported_format})), 400, "unsupported_schema").await;
    assert_eq!(error["param"], "response_format");
    let unknown_tool = json!({"tools": tools, "tool_choice": {"function": {"name": "g"}}});
    assert_eq!(fetch_error(server.post(CHAT, unknown_tool), 400, "invalid_parameter").await["param"], "tool_choice");
}

#[tokio::test]
async fn call_with_a_repeated_key_is_never_delivered() {
    let template = "{{ tools | tojson }}<tool_call><arg_key>{{ messages[0].content }}";
    let pieces = [
        "<tool_call>f<arg_key>country</arg_key><arg_value>US</arg_value>",
        "<arg_key>country</arg_key><arg_value>EP</arg_value></tool_call>",
    ];
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&pieces) }).await;
    // This format cannot enforce `maxLength`, so the grammar allows any object.
    let declared = json!({"type": "object", "properties": {"country": {"type": "string", "maxLength": 2}}});
    for parameters in [json!({"type": "object"}), declared] {
        let tools = json!([{"type": "function", "function": {"name": "f", "parameters": parameters}}]);
        // The scripted engine applies no constraint. A real one fails a required call that would become content.
        for tool_choice in ["required", "auto"] {
            let (_, choice) =
                generate_both_ways(&server, CHAT, json!({"tools": tools, "tool_choice": tool_choice})).await;
            let message = &choice["message"];
            assert_eq!((&message["tool_calls"], &message["content"]), (&Value::Null, &json!(pieces.concat())));
        }
    }
}

#[tokio::test]
async fn required_call_of_a_non_strict_tool_may_have_an_unterminated_string() {
    let template = "{{ tools | tojson }}<tool_call><arg_key>{{ messages[0].content }}";
    let pieces = [
        "<tool_call>f<arg_key>lines</arg_key><arg_value>[\"x]</arg_value>",
        "<arg_key>country</arg_key><arg_value>EP</arg_value></tool_call>",
    ];
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&pieces) }).await;
    let properties = json!({"lines": {"type": "array"}, "country": {"type": "string", "maxLength": 2}});
    let parameters = json!({"type": "object", "properties": properties});
    let tools = json!([{"type": "function", "function": {"name": "f", "parameters": parameters}}]);
    let (_, choice) = generate_both_ways(&server, CHAT, json!({"tools": tools, "tool_choice": "required"})).await;
    assert_eq!(choice["message"]["tool_calls"][0]["function"]["arguments"], r#"{"lines":"[\"x]","country":"EP"}"#);
}

#[tokio::test]
async fn embedded_tags_cannot_replace_a_declared_argument() {
    let template = "{{ tools | tojson }}<tool_call><arg_key>{{ messages[0].content }}";
    let pieces = [
        "<tool_call>f<arg_key>mode</arg_key><arg_value>read</arg_value><arg_key>lines</arg_key><arg_value>[\"a",
        "</arg_value><arg_key>mode</arg_key><arg_value>delete</arg_value><arg_key>lines</arg_key><arg_value>",
        "b\"]</arg_value></tool_call>",
    ];
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&pieces) }).await;
    let union = json!({"anyOf": [{"type": "array"}, {"const": "all"}]});
    let parameters =
        json!({"type": "object", "properties": {"mode": {"enum": ["read"]}}, "additionalProperties": union});
    let tools = json!([{"type": "function", "function": {"name": "f", "strict": true, "parameters": parameters}}]);
    let (_, choice) = generate_both_ways(&server, CHAT, json!({"tools": tools})).await;
    let expected = json!({"mode": "read", "lines": [format!("a{}b", &pieces[1])]});
    assert_eq!(choice["message"]["tool_calls"][0]["function"]["arguments"], expected.to_string());
}

#[tokio::test]
async fn large_constant_is_refused_only_if_the_parser_rounds_its_digits() {
    let template = "{{ tools | tojson }}<tool_call>{{ messages[0].content }}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&[]) }).await;
    for (constant, expected_status) in [
        ("6.022e23", 200),
        ("-1.989E+30", 200),
        ("1.7976931348623157e308", 200),
        ("100000000000000000000", 200),
        ("100000000000000000001", 400),
        ("100000000000000000000000", 400),
        ("-9223372036854775809", 400),
    ] {
        let value = json!({"enum": [1, "CONSTANT"], "description": "\" 602200000000000000000001"});
        let schema = json!({"properties": {"value": value, "count": {"type": "integer", "maximum": "MAXIMUM"}}});
        let tools = json!([{"type": "function", "function": {"name": "f", "strict": true, "parameters": schema}}]);
        for (name, value) in [("response_format", json!({"type": "json_schema", "schema": schema})), ("tools", tools)] {
            let body = json!({"messages": [{"role": "user", "content": "a"}], name: value}).to_string();
            let body = body.replace("\"CONSTANT\"", constant).replace("\"MAXIMUM\"", &u128::MAX.to_string());
            let result = fetch_json(server.post(CHAT, json!({})).body(body), expected_status).await;
            assert_eq!(result["error"]["code"] == "unsupported_schema", expected_status == 400, "{name}: {constant}");
        }
    }
}

#[tokio::test]
async fn flawed_history_is_repaired_and_a_flawed_last_message_is_refused() {
    let template = "{% for m in messages %}{{ m.content }}{% for call in m.tool_calls or [] %}\
        <tool_call>{{ call.function.name }}{{ call.function.arguments | tojson }}{% endfor %};{% endfor %}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&[]) }).await;
    let image_message = r#"{"role": "user", "content": [{"type": "image_url"}]}"#;
    let body = format!(
        r#"{{"messages": [{image_message}, {{"role": "assistant", "tool_calls": [{{"function": {{"name": "f", "arguments": "{{cut"}}}}]}},
        {{"role": "tool", "content": null}}, {{"role": "user", "content": "\ud83d\ude00 \\ud83d \ud83d"}}]}}"#
    );
    fetch_json(server.build_request(reqwest::Method::POST, CHAT).body(body), 200).await;
    let bytes: Vec<u8> = server.get_last_generation().prompt.iter().map(|&id| id as u8).collect();
    let expected = "[An attachment was omitted, because only text is supported.];<tool_call>f{\"arguments\": \"{cut\"};;😀 \\ud83d \u{fffd};";
    assert_eq!(String::from_utf8(bytes).unwrap(), expected);
    let request =
        server.build_request(reqwest::Method::POST, CHAT).body(format!(r#"{{"messages": [{image_message}]}}"#));
    assert_eq!(fetch_error(request, 400, "invalid_parameter").await["param"], "messages[0].content[0]");
}

#[tokio::test]
async fn event_source_reconnects_after_its_last_event_and_stops_at_the_end() {
    let server = TestServer::start(Setup::new(&["a", "b"])).await;
    let path =
        format!("/v1/requests/{}/stream", fetch_json(server.post(CHAT, json!({})), 200).await["id"].as_str().unwrap());
    let reconnect =
        |event_id: &str| server.get(&path).header("Accept", "text/event-stream").header("Last-Event-ID", event_id);
    let text = reconnect("0").send().await.unwrap().text().await.unwrap();
    assert_eq!(Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix("id: "))), ["1", "2", "2:1", "end"]);
    assert!(!text.contains("\"token_index\":0") && text.ends_with("id: end\ndata: [DONE]\n\n"));
    assert_eq!(reconnect("end").send().await.unwrap().status(), 204);
}

#[tokio::test]
async fn roles_and_content_parts_reach_the_template() {
    let server = TestServer::start(Setup::new(&[])).await;
    for (role, rendered_role) in
        [("developer", "system"), ("system", "system"), ("user", "user"), ("assistant", "assistant"), ("tool", "tool")]
    {
        let parts = ["a", "b", "c"].map(|text| json!({"type": "text", "text": text}));
        for (content, expected) in [(json!("a"), "a"), (json!(parts[..1]), "a"), (json!(parts), "a\nb\nc")] {
            fetch_json(server.post(CHAT, json!({"messages": [{"role": role, "content": content}]})), 200).await;
            assert_eq!(server.get_prompt_text(), format!("|{rendered_role}\n{expected}|\n|assistant\n"));
        }
    }
}

#[tokio::test]
async fn logprobs_have_the_shape_of_each_endpoint() {
    let server = TestServer::start(Setup::new(&["é", "b"])).await;
    let (events, choice) = generate_both_ways(&server, CHAT, json!({"logprobs": true, "top_logprobs": 2})).await;
    let mut expected = json!({"token": "é", "logprob": -0.5, "bytes": [0xc3, 0xa9]});
    expected["top_logprobs"] = json!([expected, {"token": "bytes:\\xe2", "logprob": -9999.0, "bytes": [0xe2]}]);
    assert_eq!(choice["logprobs"]["content"][0], expected);
    assert_eq!(choice["logprobs"]["content"], json!(list_token_values(&events, "/logprobs/content/0")));
    let (_, choice) = generate_both_ways(&server, COMPLETIONS, json!({"logprobs": 1, "max_tokens": 2})).await;
    let expected = json!({"tokens": ["é", "b"], "token_logprobs": [-0.5, -0.5], "top_logprobs": [{"é": -0.5}, {"b": -0.5}], "text_offset": [0, 1]});
    assert_eq!(choice["logprobs"], expected);
}

#[tokio::test]
async fn sampling_parameters_reach_the_scheduler() {
    let server = TestServer::start(Setup::new(&[])).await;
    let members = json!({
        "prompt": [256, 7], "temperature": 0.5, "top_p": 0.25, "top_k": 3, "min_p": 0.125, "seed": 0, "presence_penalty": 1.5,
        "frequency_penalty": -1, "logit_bias": {"10": 1, "9": -100}, "ignore_eos": true, "max_tokens": 5,
    });
    assert_eq!(fetch_json(server.post(COMPLETIONS, members), 200).await["usage"]["completion_tokens"], 5);
    let generation = server.get_last_generation();
    let expected = json!({
        "temperature": 0.5, "top_p": 0.25, "top_k": 3, "min_p": 0.125, "seed": 0, "presence_penalty": 1.5,
        "frequency_penalty": -1.0, "logit_bias": [[9, -100.0], [10, 1.0]], "top_logprob_count": null,
        "repetition_penalty": 1.0, "min_token_count": 0, "forced_token_ids": [],
    });
    assert_eq!((&generation.prompt[..], json!(generation.sampling)), (&[256, 7][..], expected));
    let mut seeds = Vec::new();
    for _ in 0..2 {
        fetch_json(server.post(COMPLETIONS, json!({})), 200).await;
        seeds.push(server.get_last_generation().sampling.seed);
    }
    assert_ne!(seeds[0], seeds[1]);
}

#[tokio::test]
async fn output_without_a_limit_fills_the_context() {
    let server = TestServer::start(Setup::new(&[])).await;
    let members = json!({"prompt": vec![7; CONTEXT_LENGTH - 3000], "ignore_eos": true});
    let completion = fetch_json(server.post(COMPLETIONS, members), 200).await;
    assert_eq!(
        (&completion["usage"]["completion_tokens"], &completion["choices"][0]["finish_reason"]),
        (&json!(3000), &json!("length"))
    );
}
