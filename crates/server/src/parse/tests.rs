use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};
use serde_json::{Value, json};

use super::*;
use crate::limits::{MAX_NESTING_DEPTH, MAX_VALUE_COUNT};

const CANARY: &str = "canary-7f3a91";

/// Parses a minimal chat request with `members` added.
fn parse_chat_with(members: Value) -> Result<CompletionRequest, ApiError> {
    let mut body = json!({"messages": [{"role": "user", "content": "Hello"}]});
    body.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    parse_request(Endpoint::ChatCompletions, body.to_string().as_bytes(), &SamplingDefaults::default())
}

fn parse_completion(body: &str) -> Result<CompletionRequest, ApiError> {
    parse_request(Endpoint::Completions, body.as_bytes(), &SamplingDefaults::default())
}

fn list_documented_parameters() -> Vec<String> {
    let document: Value = serde_json::from_str(crate::http::pages::OPENAPI_DOCUMENT).unwrap();
    let schemas = &document["components"]["schemas"];
    let properties = [&schemas["CommonParameters"]["properties"], &schemas["ChatCompletionRequest"]["properties"]];
    properties.iter().flat_map(|properties| properties.as_object().unwrap().keys().cloned()).collect()
}

#[test]
fn null_and_neutral_values_equal_omitted_ones() {
    let expected = parse_chat_with(json!({})).unwrap();
    let names = list_documented_parameters().into_iter().filter(|name| name != "messages");
    let nulls: Value = names.map(|name| (name, Value::Null)).collect();
    let neutral_values = json!({
        "user": "", "seed": -1, "max_tokens": -1, "max_completion_tokens": -1, "store": true, "metadata": {"a": {}}, "n": 1.0, "tools": [], "logit_bias": {}, "stop": "", "top_k": -1,
        "response_format": {"type": "text"}, "tool_choice": "auto", "parallel_tool_calls": false, "top_logprobs": 0,
    });
    assert!(parse_chat_with(nulls).unwrap() == expected);
    assert!(parse_chat_with(neutral_values).unwrap() == expected);
}

#[test]
fn messages_ignore_the_letter_case_of_names_and_keywords() {
    let parse_message = |message: Value| parse_chat_with(json!({"messages": [message]}));
    let expected = parse_message(json!({"role": "assistant", "content": [{"type": "text", "text": "A"}]})).unwrap();
    let message = json!({"role": "Assistant ", "Content": [{"Type": "TEXT", "Text": "A"}], "content": null});
    assert!(parse_message(message).unwrap() == expected);
    for (message, expected_parameter) in [
        (json!({"role": "user", "content": "a", "Content": "b"}), "messages[0]"),
        (json!({"role": "assistant", "function_call": {"name": "f"}}), "messages[0].function_call"),
    ] {
        assert_eq!(parse_message(message).err().unwrap().parameter.unwrap(), expected_parameter);
    }
}

#[test]
fn saved_forms_of_a_body_equal_the_clean_form() {
    let expected = parse_completion(r#"{"prompt":"a","max_tokens":5,"stop":["x"]}"#).unwrap();
    for body in [
        "\u{feff}{\r\n\"prompt\":\"a\",\"max_tokens\":5,\"stop\":\"x\"}\r\n ",
        r#"{"Prompt":["a"],"MAX_TOKENS ":5.0,"stop":"x"}"#,
    ] {
        assert!(parse_completion(body).unwrap() == expected, "{body}");
    }
}

#[test]
fn documented_and_unsupported_parameters_are_validated_without_quoting() {
    let unsupported_names = verdicts::list_restricted_parameters(Endpoint::ChatCompletions);
    for name in list_documented_parameters().into_iter().chain(unsupported_names).filter(|name| {
        !["chat_template_kwargs", "metadata", "stream_options", "cache_salt", "user"].contains(&name.as_str())
    }) {
        let error =
            parse_chat_with(json!({&name: {CANARY: [CANARY]}})).err().unwrap_or_else(|| panic!("{name} was accepted"));
        assert!(error.parameter.as_ref().unwrap().starts_with(&name), "{name}: {error:?}");
        assert!(error.message.contains(&name) && !error.message.contains(CANARY), "{error:?}");
    }
}

#[test]
fn invalid_values_name_their_parameter() {
    let tool = json!({"type": "function", "function": {"name": "f"}});
    for (members, parameter) in [
        (json!({"n": 65}), "n"),
        (json!({"enable_thinking": "no"}), "enable_thinking"),
        (json!({"enable_thinking": true, "thinking": {"type": "disabled"}}), "thinking"),
        (json!({"thinking": {"type": "enabled", "budget_tokens": -9}}), "thinking.budget_tokens"),
        (json!({"reasoning": {"max_tokens": 9}, "thinking_budget": 8}), "reasoning.max_tokens"),
        (json!({"extra_body": {"top_k": 1}}), "extra_body"),
        (json!({"messages": [{"role": "assistant", "content": "a", "prefix": true}, {}]}), "messages[0].prefix"),
        (json!({"echo": true}), "echo"),
        (json!({"max_output_tokens": 5}), "max_output_tokens"),
        (json!({"response_format": {"type": "json_schema"}}), "response_format.schema"),
        (json!({"add_generation_prompt": false}), "add_generation_prompt"),
        (json!({"temperature": 2.1}), "temperature"),
        (json!({"temperature": 1, "Temperature": 0}), "temperature"),
        (json!({"max_tokens": 0}), "max_tokens"),
        (json!({"max_tokens": 1.5}), "max_tokens"),
        (json!({"seed": 1e19}), "seed"),
        (json!({"logit_bias": {CANARY: 1}}), "logit_bias"),
        (json!({"logit_bias": {"1": 101}}), "logit_bias"),
        (json!({"stop": vec!["x"; 17]}), "stop"),
        (json!({"top_logprobs": 2}), "logprobs"),
        (json!({"stream_options": {"include_usage": 1}}), "stream_options.include_usage"),
        (json!({"tools": [tool], "tool_choice": "always"}), "tool_choice"),
        (json!({"tools": [tool], "parallel_tool_calls": 0}), "parallel_tool_calls"),
        (json!({"messages": vec![0; MAX_VALUE_COUNT + 1]}), "messages"),
    ] {
        let error = parse_chat_with(members).err().unwrap();
        assert_eq!((error.status.as_u16(), error.parameter.as_deref()), (400, Some(parameter)));
        assert!(!error.message.contains(CANARY));
    }
    for prompt in ["null", "[-1]", "[1.5]", "[4294967296]", r#"["a",1]"#, r#""\ud800""#] {
        assert_eq!(parse_completion(&format!(r#"{{"prompt":{prompt}}}"#)).err().unwrap().parameter.unwrap(), "prompt");
    }
}

#[test]
fn seeds_and_limits_keep_their_values() {
    for (seed, expected) in [(json!(0), 0), (json!(u64::MAX), u64::MAX), (json!(-2), u64::MAX - 1)] {
        let request = parse_chat_with(json!({"seed": seed})).unwrap();
        assert_eq!((request.has_seed, request.sampling.seed), (true, expected));
    }
    assert_eq!(parse_chat_with(json!({"max_tokens": 9, "max_completion_tokens": 5})).unwrap().max_token_count, Some(5));
    assert_eq!(parse_chat_with(json!({})).unwrap().max_token_count, None);
}

#[test]
fn sampling_defaults_apply_only_to_omitted_parameters() {
    let defaults =
        SamplingDefaults { temperature: Some(0.6), top_p: Some(0.95), top_k: Some(20), ..Default::default() };
    let parse_sampling = |body: &str| {
        let sampling = parse_request(Endpoint::Completions, body.as_bytes(), &defaults).unwrap().sampling;
        (sampling.temperature, sampling.top_p, sampling.top_k)
    };
    assert_eq!(parse_sampling(r#"{"prompt":"a","top_p":null,"logit_bias":[]}"#), (0.6, 0.95, 20));
    assert_eq!(parse_sampling(r#"{"prompt":"a","temperature":0,"top_p":1,"top_k":-1}"#), (0.0, 1.0, 0));
}

#[test]
fn every_spelling_of_the_reasoning_switch_sets_the_template_variables() {
    let parse_switches = |members: Value| match parse_chat_with(members).unwrap().prompts.remove(0) {
        Prompt::Chat(Chat { template_variables, .. }) => {
            ["enable_thinking", "thinking"].map(|name| template_variables[name].as_bool().unwrap())
        }
        _ => unreachable!("the endpoint is chat"),
    };
    for (is_enabled, keyword, effort) in [(false, "disabled", "none"), (true, "enabled", "high")] {
        for members in [
            json!({"enable_thinking": is_enabled}),
            json!({"thinking": is_enabled}),
            json!({"think": is_enabled}),
            json!({"think": effort}),
            json!({"thinking": {"type": keyword}}),
            json!({"reasoning": {"enabled": is_enabled}}),
            json!({"reasoning": {"effort": effort}}),
            json!({"reasoning_effort": effort}),
            json!({"reasoning_effort": "low", "enable_thinking": is_enabled}),
            json!({"chat_template_kwargs": {"thinking": is_enabled}}),
            json!({"chat_template_kwargs": {"enable_thinking": is_enabled}, "think": !is_enabled}),
        ] {
            assert_eq!(parse_switches(members.clone()), [is_enabled; 2], "{members}");
        }
    }
}

#[test]
fn nesting_limit_counts_only_brackets_outside_strings() {
    let create_body =
        |depth| format!(r#"{{"prompt":"\"{}","padding":{}{}}}"#, "[".repeat(200), "[".repeat(depth), "]".repeat(depth));
    assert!(parse_completion(&create_body(MAX_NESTING_DEPTH - 1)).is_ok());
    assert_eq!(parse_completion(&create_body(MAX_NESTING_DEPTH)).err().unwrap().code, "nesting_too_deep");
}

fn generate_json() -> impl Strategy<Value = Value> {
    let names =
        ["role", "content", "type", "text", "tool_calls", "function", "name", "arguments", "source", "format", CANARY];
    let item_types = ["text", "function", "function_call", "reasoning", "tool_use", "tool_result", "document"];
    let strings =
        prop::sample::select([&["user", "assistant", CANARY][..], &item_types].concat()).prop_map(Value::from);
    let leaves =
        prop_oneof![Just(Value::Null), any::<i64>().prop_map(Value::from), any::<f64>().prop_map(Value::from), strings];
    leaves.prop_recursive(4, 40, 6, move |inner| {
        let members = prop::collection::vec((prop::sample::select(names.to_vec()), inner.clone()), 0..6);
        prop_oneof![prop::collection::vec(inner, 0..3).prop_map(Value::from), members.prop_map(Value::from_iter)]
    })
}

proptest! {
    #![proptest_config(Config { cases: 3000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn no_body_panics_or_is_quoted(
        name in prop::sample::select([list_documented_parameters(), ["input", "messages", "text", "system"].map(String::from).into()].concat()),
        value in generate_json(),
        damage in prop::option::of(any::<(prop::sample::Index, u8)>()),
    ) {
        let mut body = json!({"input": CANARY, "messages": [{"role": "user", "content": CANARY}]});
        if name != "input" {
            body["prompt"] = CANARY.into();
        }
        body[name] = value;
        let mut body = body.to_string().into_bytes();
        if let Some((index, byte)) = damage {
            *index.get_mut(&mut body) = byte;
        }
        for endpoint in Endpoint::ALL {
            if let Err(error) = parse_request(endpoint, &body, &SamplingDefaults::default()) {
                prop_assert!(error.status == 400 && !error.message.contains("canary"), "{error:?}");
            }
        }
    }
}
