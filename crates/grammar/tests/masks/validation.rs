//! A reply ends its turn only if the validator accepts what the client receives.

use std::time::{Duration, Instant};

use caldera_text::DecodingVersion;

use super::spellings::{Encoder, StrictCall, format_call};
use super::substitutes::define_with_version;
use super::*;

fn start_content(fixture: &Fixture, schema: &Value) -> Constraint {
    fixture
        .compiler
        .start_constraint(&fixture.define_content(schema).unwrap_or_else(|error| panic!("{schema}: {error}")))
}

fn has_mask_after(constraint: &Constraint, text: &str) -> bool {
    compute_mask(constraint, &encode_bytes(text)).is_ok()
}

#[test]
fn invalid_content_that_the_grammar_allows_fails_after_its_last_token() {
    let fixture = Fixture::new();
    for (schema, invalid_text, valid_text) in [
        (json!({"minProperties": 2}), r#"{"a":1,"a":2}"#, r#"{"a":1,"b":2}"#),
        (json!({"minProperties": 2, "properties": {"a": true}}), r#"{"a":1,"a":2}"#, r#"{"b":1,"a":2}"#),
        (json!({"format": "time"}), r#""10:30:60+01:00""#, r#""00:59:60+01:00""#),
    ] {
        let constraint = start_content(&fixture, &schema);
        assert!(has_mask_after(&constraint, &invalid_text[..invalid_text.len() - 1]), "{invalid_text}");
        assert!(!has_mask_after(&constraint, invalid_text), "{invalid_text}");
        assert!(is_text_allowed(&constraint, valid_text), "{valid_text}");
    }
}

#[test]
fn an_invalid_strict_call_fails_in_every_format() {
    let (fixture, parameters) =
        (Fixture::new(), json!({"properties": {"map": {"type": "object", "minProperties": 2}}}));
    for format in FORMATS {
        let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters).unwrap();
        let arguments = json!({"map": {"first": 1, "second": 2}, "note": "text ".repeat(20)});
        let reply = format_call(format, Encoder::Python, &arguments, &parameters);
        assert!(!has_mask_after(&call.constraint, &reply.replace("second", "first")), "{format:?}");
        assert_eq!(call.decode_arguments(&reply), Some(arguments), "{format:?}");
    }
}

/// A client may run a call as soon as its event arrives, so the error must precede that event.
#[test]
fn an_invalid_strict_call_is_not_delivered() {
    let parameters = json!({"properties": {"map": {"type": "object", "minProperties": 2}}});
    let arguments = json!({"map": {"first": 1, "second": 2}, "note": "}}</tool_call>"});
    let special_markers = ["</tool_call>", "<|tool_call_end|>", "<｜tool▁call▁end｜>", "｜DSML｜"];
    for (fixture, arguments) in [
        (Fixture::with_tag_pieces(), &arguments),
        (Fixture::with_pieces(&["><", "}}, {"], &special_markers), &json!({"map": arguments["map"]})),
    ] {
        let element = format!(r#"{{"name": "chart", "arguments": {arguments}}}"#);
        let replies = FORMATS.map(|format| (format, format_call(format, Encoder::Python, arguments, &parameters)));
        let array_reply = (ToolCallFormat::Hermes, format!("<tool_call>[{element}, {element}]"));
        for (format, reply) in replies.into_iter().chain([array_reply]) {
            let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters).unwrap();
            for seed in 0..20 {
                let random = &mut ChaCha8Rng::seed_from_u64(seed);
                let valid_ids = fixture.encode_randomly(&reply, random);
                assert!(fixture.is_reply_unchanged(&call.constraint, &valid_ids), "seed {seed}: {reply}");
                let invalid_ids = fixture.encode_randomly(&reply.replacen("second", "first", 1), random);
                let mut released_ids = Vec::new();
                let result = fixture.release_tokens(&call.constraint, &invalid_ids, usize::MAX, &mut released_ids);
                let calls = fixture.decode_reply(&call.chat, released_ids).calls;
                assert_eq!((result, calls), (Err(MaskError::Failed), Vec::new()), "seed {seed}: {reply}");
            }
        }
    }
}

#[test]
fn no_token_limit_delivers_an_invalid_strict_call_or_changes_a_valid_one() {
    let parameters = json!({"properties": {"map": {"type": "object", "minProperties": 2}}});
    let (fixture, arguments) = (Fixture::with_tag_pieces(), json!({"map": {"first": 1, "second": 2}}));
    let element = format!("{{\"name\": \"chart\", \"arguments\": {arguments}\n}}");
    let replies = FORMATS.map(|format| (format, format_call(format, Encoder::Python, &arguments, &parameters)));
    let array_reply = (ToolCallFormat::Hermes, format!("<tool_call>[{element}, {element}]"));
    let mut failures = Vec::new();
    for (format, reply) in replies.into_iter().chain([array_reply]) {
        let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters).unwrap();
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let [valid_ids, invalid_ids] =
            [&reply, &reply.replacen("second", "first", 1)].map(|reply| fixture.encode_randomly(reply, random));
        for limit in 1..=valid_ids.len() {
            let mut released_ids = Vec::new();
            fixture.release_tokens(&call.constraint, &valid_ids, limit, &mut released_ids).unwrap();
            assert_eq!(released_ids, valid_ids[..limit], "{reply}");
        }
        // `max_tokens` only truncates the tokens of an unlimited context.
        for (limit, context_length) in (1..=invalid_ids.len()).flat_map(|limit| [(limit, limit), (limit, usize::MAX)]) {
            let mut released_ids = Vec::new();
            let result = fixture.release_tokens(&call.constraint, &invalid_ids, context_length, &mut released_ids);
            let Some(token_ids) = released_ids.get(..limit) else {
                assert_eq!(result, Err(MaskError::Failed));
                continue;
            };
            let options = caldera_text::OutputOptions { chat: Some(call.chat.clone()), ..Default::default() };
            let mut decoder = caldera_text::OutputDecoder::new(&fixture.text_model, &options);
            (1..).zip(token_ids).for_each(|(count, &token_id)| drop(decoder.push(token_id, count == limit)));
            failures.extend((decoder.get_tool_call_count() > 0).then_some((format, limit, context_length)));
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn a_valid_call_does_not_hide_an_earlier_invalid_one() {
    let (fixture, parameters) = (Fixture::new(), json!({"minProperties": 2}));
    let call = StrictCall::new(&fixture, create_chat_options(Some(ToolCallFormat::Kimi), 0), &parameters).unwrap();
    let format_one = |key| {
        format!(
            r#"<|tool_call_begin|>functions.chart:0<|tool_call_argument_begin|>{{"a":1,"{key}":2}}<|tool_call_end|>"#
        )
    };
    for (key, is_valid) in [("a", false), ("b", true)] {
        let reply = format!("<|tool_calls_section_begin|>{}{}", format_one(key), format_one("b"));
        assert_eq!(has_mask_after(&call.constraint, &reply), is_valid);
    }
}

#[test]
fn a_call_that_the_decoder_delivers_as_text_fails() {
    let (fixture, chat) = (Fixture::new(), create_chat_options(Some(ToolCallFormat::Glm), 0));
    for (name, is_valid) in [("two words", false), ("word", true)] {
        let tools = [json!({"function": {"name": name, "strict": true}})];
        let (definition, _) = fixture.define_chat(&OutputRules::default(), &tools, &chat).unwrap();
        let reply = format!("<tool_call>{name}</tool_call>");
        assert_eq!(has_mask_after(&fixture.compiler.start_constraint(&definition), &reply), is_valid);
    }
}

#[test]
fn the_validator_reads_a_schema_as_the_compiler_does() {
    let fixture = Fixture::new();
    let long_name = json!("é".repeat(1500)).to_string();
    for (schema, text) in [
        (json!({"type": "string", "enum": ["a"], "nullable": true}), "null"),
        (json!({"type": [], "nullable": true}), "null"),
        (json!({"maximum": 2, "exclusiveMaximum": false, "minimum": null, "allOf": []}), "2"),
        (json!({"type": ["integer", "integer"], "format": "int32", "required": true, "pattern": "(?=a)"}), "1"),
        (json!({"type": "null", "properties": {"a": {"$ref": "#/missing"}}, "minLength": "1"}), "null"),
        (json!({"required": ["a", "a"], "maxProperties": 1e30}), r#"{"a":1}"#),
        (json!({"$schema": "http://json-schema.org/draft-04/schema#", "items": [{"type": "integer"}]}), "[1e1,{}]"),
        (json!({"nullable": true, "properties": {"a": {"const": 1}, "b": {"$ref": "#/properties/a"}}}), r#"{"b":1}"#),
        (json!({"const": {"$ref": "#/missing", "nullable": true}}), r##"{"$ref":"#/missing","nullable":true}"##),
        (json!({"properties": {"pattern": {"pattern": "(?u)^[[:alpha:]]$"}}}), r#"{"pattern":"a"}"#),
        (json!({"pattern": r"^\p{L}{1,2000}$"}), &long_name),
    ] {
        assert!(is_text_allowed(&start_content(&fixture, &schema), text), "{schema}");
    }
}

#[test]
fn a_host_name_may_have_labels_that_idna_reserves() {
    let fixture = Fixture::new();
    let [host_name, email] = ["hostname", "email"].map(|format| start_content(&fixture, &json!({"format": format})));
    for name in ["my--app.example.com", "r3---sn-4g5e.example.com", "xn--ls8h.example"] {
        assert!(is_text_allowed(&host_name, &format!(r#""{name}""#)), "{name}");
        assert!(is_text_allowed(&email, &format!(r#""a@{name}""#)), "{name}");
        assert!(!has_mask_after(&email, &format!(r#""{}@{name}""#, "a".repeat(65))), "{name}");
        assert!(!has_mask_after(&email, &format!(r#""a@{}{name}""#, "a.".repeat(127))), "{name}");
    }
}

#[test]
fn no_reference_is_fetched_or_read() {
    let (fixture, listener) = (Fixture::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "{}").unwrap();
    for uri in
        [format!("http://{}/schema", listener.local_addr().unwrap()), format!("file://{}", file.path().display())]
    {
        for schema in [json!({"$ref": uri}), json!({"$schema": uri}), json!({"$id": uri, "$ref": "other"})] {
            assert!(matches!(fixture.define_content(&schema), Err(GrammarError::Schema(_))), "{schema}");
        }
        assert!(is_text_allowed(&start_content(&fixture, &json!({"$id": uri, "items": {"$ref": uri}})), "[[]]"));
    }
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn nesting_fails_before_it_overflows_the_stack() {
    let fixture = Fixture::new();
    for (chain_length, valid_depth) in [(0, 4000), (400, 15)] {
        let create_link =
            |index: usize| (index.to_string(), json!({"anyOf": [{"$ref": format!("#/$defs/{}", index + 1)}]}));
        let last = (chain_length.to_string(), json!({"type": "array", "items": {"$ref": "#/$defs/0"}}));
        let definitions = Value::from_iter((0..chain_length).map(create_link).chain([last]));
        let constraint = start_content(&fixture, &json!({"$ref": "#/$defs/0", "$defs": definitions}));
        for depth in [valid_depth, 100_000] {
            let text = "[".repeat(depth) + &"]".repeat(depth);
            assert_eq!(has_mask_after(&constraint, &text), depth == valid_depth, "{chain_length}, {depth}");
        }
    }
}

/// Without memoization, each of these validations would visit 2^60 schemas.
#[test]
fn shared_definitions_are_not_validated_exponentially_often() {
    let (fixture, text) = (Fixture::new(), "[".repeat(60) + &"]".repeat(60));
    let create_pair =
        |reference: String| json!({"type": "array", "allOf": vec![json!({"items": {"$ref": reference}}); 2]});
    let chain = (0..60).map(|index| (index.to_string(), create_pair(format!("#/$defs/{}", index + 1))));
    let definitions = Value::from_iter(chain.chain([("60".into(), json!({}))]));
    for schema in [create_pair("#".into()), json!({"$ref": "#/$defs/0", "$defs": definitions})] {
        assert!(is_text_allowed(&start_content(&fixture, &schema), &text));
    }
}

/// Free text may end after every token. A new constraint must decode the whole reply, and a running one must not.
#[test]
fn the_validator_does_not_decode_a_long_reply_again() {
    let (fixture, chat) = (Fixture::new(), create_chat_options(Some(ToolCallFormat::Glm), 0));
    let (definition, chat) = fixture.define_chat(&OutputRules::default(), &create_tools(), &chat).unwrap();
    let (constraint, token_ids) =
        (fixture.compiler.start_constraint(&definition), encode_bytes(&"word ".repeat(20_000)));
    let measure_min_duration = |run: &dyn Fn(usize)| -> Duration {
        let measure = |length| (Instant::now(), run(length)).0.elapsed();
        (token_ids.len() - 30..token_ids.len()).map(measure).min().unwrap()
    };
    let decoding = measure_min_duration(&|length| _ = fixture.decode_reply(&chat, token_ids[..length].into()));
    let masking = measure_min_duration(&|length| _ = compute_mask(&constraint, &token_ids[..length]).unwrap());
    assert!(masking < decoding / 2, "a mask takes {masking:?}, and decoding the reply takes {decoding:?}");
}

/// The masks leave the first alternative at its constant, so only the validator matches its pattern. Each character of the
/// text takes a new state.
#[test]
fn a_pattern_that_exceeds_the_memory_of_the_validator_fails() {
    let alternative = json!({"allOf": [{"items": {"pattern": "a.{1000}c"}}, {"prefixItems": [{"const": null}]}]});
    let constraint = start_content(&Fixture::new(), &json!({"anyOf": [alternative, {"minItems": 1}]}));
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    let text = String::from_iter((0..100_000).map(|_| if random.random() { 'a' } else { 'b' }));
    let has_mask = |length| has_mask_after(&constraint, &json!([true, text[..length]]).to_string());
    assert_eq!([1000, 100_000, 1000].map(has_mask), [true, false, true]);
}

#[test]
fn a_reply_that_exceeds_the_limit_on_work_fails() {
    let constraint = start_content(&Fixture::new(), &json!({"anyOf": vec![json!({"items": {"type": "number"}}); 40]}));
    let has_mask = |item_count| has_mask_after(&constraint, &format!("[{}", "1,".repeat(item_count)));
    assert_eq!([1000, 50_000].map(has_mask), [true, false]);
}

/// If the stop token were masked there, the model would have to write another call.
#[test]
fn a_reply_may_end_with_whitespace_after_its_last_call() {
    let (parameters, arguments) = (json!({"type": "object"}), json!({"text": "a"}));
    for fixture in [Fixture::new(), Fixture::with_pieces(&[], &["<tool_call>", "</tool_call>"])] {
        for format in FORMATS.into_iter().filter(|format| format.get_end_marker().is_some()) {
            let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters).unwrap();
            for seed in 0..8 {
                let call_count = 1 + seed as usize % 2;
                let text = (format_call(format, Encoder::Python, &arguments, &parameters) + "\n").repeat(call_count);
                let token_ids = fixture.encode_randomly(&text, &mut ChaCha8Rng::seed_from_u64(seed));
                assert!(fixture.is_reply_unchanged(&call.constraint, &token_ids), "seed {seed}: {text}");
                let reply = fixture.decode_reply(&call.chat, [token_ids, vec![PLAIN_END_OF_TURN_ID]].concat());
                assert_eq!((reply.calls.len(), reply.text.as_str()), (call_count, ""), "seed {seed}: {text}");
            }
        }
    }
}

#[test]
fn number_beyond_binary64_is_a_valid_reply() {
    let fixture = Fixture::new();
    for (items, text) in [
        (json!({}), format!(r#"[1e999,-1.5E+999,{},{{"a":1e999}}]"#, "9".repeat(400))),
        (json!({"type": "number", "minimum": 1}), "[1e999]".into()),
        (json!({"type": "number", "maximum": -1}), "[-1e999]".into()),
        (json!({"const": "\"1e999"}), r#"["\"1e999"]"#.into()),
    ] {
        let definition = fixture.define_content(&json!({"type": "array", "items": items})).unwrap();
        assert!(
            fixture.is_reply_unchanged(&fixture.compiler.start_constraint(&definition), &encode_bytes(&text)),
            "{text}"
        );
    }
}

#[test]
fn multiple_that_binary64_rounds_is_a_valid_reply() {
    let fixture = Fixture::new();
    for (divisor, valid_text, invalid_text) in [
        (json!(15), "123456789012345678901230", "123456789012345678901231"),
        (json!(15), "-15E31", "-16E31"),
        (json!(7), "7e400", "8e400"),
        (json!(0.07), "7000000000000000.07", "7000000000000000.08"),
        (json!(1.5), "9007199254740993", "9007199254740992"),
    ] {
        let parameters = json!({"properties": {"a": {"type": "array", "items": {"multipleOf": divisor}}}});
        let call =
            StrictCall::new(&fixture, create_chat_options(Some(ToolCallFormat::Hermes), 0), &parameters).unwrap();
        let template = format_call(ToolCallFormat::Hermes, Encoder::JavaScript, &json!({"a": [0, 1]}), &parameters);
        for (constraint, template) in
            [(&start_content(&fixture, &parameters), r#"{"a":[0,1]}"#), (&call.constraint, &template)]
        {
            let [valid_ids, invalid_ids] =
                [valid_text, invalid_text].map(|text| encode_bytes(&template.replace('1', text)));
            assert!(fixture.is_reply_unchanged(constraint, &valid_ids), "{valid_text} in {template}");
            assert!(!fixture.is_reply_unchanged(constraint, &invalid_ids), "{invalid_text} in {template}");
        }
    }
}

#[test]
fn multiple_that_binary64_rounds_still_fails_a_request_of_version_0_7_0() {
    let (fixture, schema) = (Fixture::new(), json!({"items": {"multipleOf": 15}}));
    let constraint = fixture.compiler.start_constraint(&define_with_version(&fixture, &schema, DecodingVersion::V3));
    for (invalid_text, valid_text) in [("[123456789012345678901230]", "[12345678901234567890]"), ("[15e31]", "[15e20]")]
    {
        assert!(has_mask_after(&constraint, &invalid_text[..invalid_text.len() - 1]), "{invalid_text}");
        assert!(!has_mask_after(&constraint, invalid_text), "{invalid_text}");
        assert!(is_text_allowed(&constraint, valid_text), "{valid_text}");
    }
}
