//! No limit on the number or choice of calls changes the arguments of a tool without `strict`.

use super::spellings::{Encoder, format_call};
use super::*;

fn create_parameters() -> Value {
    let properties = json!({"count": {"type": "integer", "maximum": 5}, "day": {"format": "date", "type": "string"}, "kind": {"enum": ["a"]}});
    json!({"type": "object", "properties": properties, "required": ["kind", "count"], "additionalProperties": false})
}

/// Asserts that each restriction with a grammar delivers `reply` as the decoder alone does.
fn assert_unchanged_call(fixture: &Fixture, format: ToolCallFormat, reply: &str) {
    let tools = [
        json!({"function": {"name": "chart", "parameters": create_parameters()}}),
        json!({"function": {"name": "other", "strict": true}}),
    ];
    let chat = ChatOutputOptions { tool_types: ToolTypes::from_tools(&tools), ..create_chat_options(Some(format), 0) };
    let token_ids = [encode_bytes(reply), vec![PLAIN_END_OF_TURN_ID]].concat();
    let expected_calls = fixture.decode_reply(&chat, token_ids.clone()).calls;
    assert_eq!(expected_calls.len(), 1, "{reply}");
    for tool_choice in [ToolChoice::Auto, ToolChoice::Required, ToolChoice::Named("chart".into())] {
        let rules = OutputRules { tool_choice, forbids_parallel_calls: true, ..OutputRules::default() };
        let (definition, chat) = fixture.define_chat(&rules, &tools, &chat).unwrap();
        assert!(
            fixture.is_reply_unchanged(&fixture.compiler.start_constraint(&definition), &encode_bytes(reply)),
            "{reply}"
        );
        assert_eq!(fixture.decode_reply(&chat, token_ids.clone()).calls, expected_calls);
    }
}

#[test]
fn arguments_that_violate_the_schema_are_unchanged_in_every_format() {
    let (fixture, arguments) = (Fixture::new(), json!({"day": "March 3", "extra": [null, {"a": "ü"}], "count": 7.5}));
    for format in FORMATS {
        assert_unchanged_call(
            &fixture,
            format,
            &format_call(format, Encoder::Python, &arguments, &create_parameters()),
        );
    }
}

#[test]
fn spellings_that_json_lacks_are_unchanged() {
    for arguments in [r#"{'kind': 'it\'s "b"', 'all': [True, False, None]}"#, "{\"code\": \"a\n\tb \\ud83d\\ude00\"}"] {
        let reply = format!(r#"<tool_call>{{"name": "chart", "arguments": {arguments}}}</tool_call>"#);
        assert_unchanged_call(&Fixture::new(), ToolCallFormat::Hermes, &reply);
    }
}

#[test]
fn a_limit_of_one_call_needs_no_grammar() {
    let rules = OutputRules { forbids_parallel_calls: true, ..OutputRules::default() };
    let (tools, chat) = (&create_tools()[1..], create_chat_options(Some(ToolCallFormat::Hermes), 0));
    let defined = Fixture::new().compiler.define_constraint(&rules, tools, Some(&chat), 1).unwrap();
    assert!(defined.definition_json.is_none() && defined.chat.unwrap().has_single_call);
}
