//! A mask must not depend on whether its request was interrupted, or on the work for earlier masks.

use super::*;

/// Returns the definition that version 0.5.0 saved for a plain completion with `schema`.
fn format_released_definition(mut schema: Value) -> String {
    schema["x-guidance"] = json!({"whitespace_pattern": r"[\x20\x0A\x0D\x09]{1,64}"});
    let grammar = format!(
        "start:  rule_2\nTEXT: /(?s:.*)/\nSPACE: /[ \\t\\r\\n]{{0,8}}/\nrule_1: %json {schema}\nrule_2: SPACE rule_1\n"
    );
    json!({"version": 1, "grammar": grammar, "reasoning_budget": null}).to_string()
}

fn create_open_sentence(byte_count: usize) -> Vec<u32> {
    b"\"A".iter().chain(b" bell".iter().cycle()).take(byte_count).map(|&byte| byte.into()).collect()
}

#[test]
fn a_restored_request_has_the_masks_of_an_uninterrupted_one() {
    let (fixture, generated) = (Fixture::new(), create_open_sentence(8_000));
    let schema = json!({"type": "string", "pattern": r"^[A-Z].*\.$", "maxLength": generated.len()});
    for definition in [format_released_definition(schema.clone()), fixture.define_content(&schema).unwrap()] {
        let uninterrupted = fixture.compiler.start_constraint(&definition);
        assert!((0..generated.len()).all(|length| compute_mask(&uninterrupted, &generated[..length]).is_ok()));
        let expected_mask = compute_mask(&uninterrupted, &generated).unwrap().unwrap();
        assert!(expected_mask.contains_token(b'.'.into()) && !expected_mask.contains_token(b'l'.into()));
        let restored = fixture.compiler.start_constraint(&definition);
        assert!(compute_mask(&restored, &generated) == Ok(Some(expected_mask)));
    }
}

/// Each position in a string with `maxLength` has its own lexer states.
#[test]
fn a_long_string_does_not_exhaust_the_lexer_states() {
    let (fixture, generated) = (Fixture::new(), create_open_sentence(300_000));
    let definition = format_released_definition(json!({"type": "string", "maxLength": 400_000}));
    let uninterrupted = fixture.compiler.start_constraint(&definition);
    assert_eq!((0..30_000).find(|&length| compute_mask(&uninterrupted, &generated[..length]).is_err()), None);
    // This parser's limit on states has no share for replayed bytes, so a new parser must take over.
    assert!(compute_mask(&uninterrupted, &generated).is_ok());
    assert!(compute_mask(&fixture.compiler.start_constraint(&definition), &generated).is_ok());
}

#[test]
fn a_saved_definition_keeps_its_masks() {
    let fixture = Fixture::new();
    let definition = format_released_definition(json!({"type": ["string", "number"], "minimum": 0}));
    for (text, is_allowed) in [(r#""\u001b""#, true), (r#""\u00fc""#, false), ("2.5", true), ("2.5e-9", false)] {
        assert_eq!(is_text_allowed(&fixture.compiler.start_constraint(&definition), text), is_allowed, "{text}");
    }
}

#[test]
fn a_saved_reasoning_budget_forces_only_its_own_tokens() {
    let budget = json!({"token_count": 0, "starts_in_reasoning": true, "end_token_ids": b"</think>"});
    let definition = json!({"version": 1, "grammar": null, "reasoning_budget": budget});
    let (constraint, token_ids) =
        (Fixture::new().compiler.start_constraint(&definition.to_string()), b"</think></t".map(u32::from));
    for (index, &token_id) in token_ids.iter().enumerate() {
        assert!(
            compute_mask(&constraint, &token_ids[..index]) == Ok((index < 8).then(|| TokenSet::from_iter([token_id])))
        );
    }
}

/// Version 0.5.0 parsed each constant twice, and could move it to its neighbour both times.
#[test]
fn a_saved_definition_keeps_its_rounded_constants() {
    let constraint = Fixture::new().compiler.start_constraint(&format_released_definition(json!({"const": 1e-24})));
    let format_text = |digits| format!("0.{}{digits}", "0".repeat(23));
    assert!(
        is_text_allowed(&constraint, &format_text("10000000000000001"))
            && !is_text_allowed(&constraint, &format_text("1"))
    );
}

#[test]
fn an_ambiguous_schema_reaches_its_memory_bound_at_the_same_token_after_an_interruption() {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"anyOf": vec![json!({"items": {"type": "number"}}); 60]})).unwrap();
    let generated = Vec::from_iter(b"[".iter().chain(b"1,".iter().cycle()).take(100_000).map(|&byte| u32::from(byte)));
    let uninterrupted = fixture.compiler.start_constraint(&definition);
    let is_failing = |&length: &usize| compute_mask(&uninterrupted, &generated[..length]).is_err();
    let end = (0..generated.len()).step_by(1000).find(is_failing).unwrap();
    let length = end - 1000 + Vec::from_iter(end - 1000..end).partition_point(|length| !is_failing(length));
    let restored = fixture.compiler.start_constraint(&definition);
    assert!(
        compute_mask(&restored, &generated[..length - 1]).is_ok()
            && compute_mask(&restored, &generated[..length]).is_err()
    );
}

/// Version 0.6.0 saved this definition and these options for a required call of a strict GLM tool.
#[test]
fn a_request_of_version_0_6_0_keeps_its_masks_and_its_calls() {
    let (fixture, saved) = (Fixture::new(), include_str!("request_0_6_0.json").parse::<Value>().unwrap());
    let constraint = fixture.compiler.start_constraint(&saved["definition"].to_string());
    let chat: ChatOutputOptions = serde_json::from_value(saved["output_options"]["chat"].clone()).unwrap();
    let encode_call = |text: &str, key: &str, value: &str| {
        let arguments = [("text", text), (key, value)]
            .map(|(key, value)| format!("<arg_key>{key}</arg_key><arg_value>{value}</arg_value>"));
        encode_bytes(&format!("<tool_call>f{}</tool_call>", arguments.concat()))
    };
    assert!(fixture.is_reply_unchanged(&constraint, &encode_call("a", "map", r#"{"a":null,"a":null}"#)));
    for intended in
        [encode_call("a</arg_value></b>", "count", "1"), encode_call("a", "count", "1.2345678901234567890123456e30")]
    {
        assert!(fixture.generate_until_substitute(&constraint, &intended).unwrap().len() < intended.len());
    }
    for (key, expected) in [("b", Some(json!({"text": "a", "map": "{\"", "b": "\":null}"}))), ("text", None)] {
        let value = format!(r#"{{"</arg_value><arg_key>{key}</arg_key><arg_value>":null}}"#);
        let mut reply =
            fixture.decode_reply(&chat, [encode_call("a", "map", &value), vec![PLAIN_END_OF_TURN_ID]].concat());
        assert_eq!(reply.calls.pop().map(|(_, arguments)| arguments), expected);
    }
}
