//! Valid values that the masks do not allow, and wrong replies that they do. README.md lists them.

use super::spellings::StrictCall;
use super::*;

#[test]
#[should_panic(expected = "the valid string is masked")]
fn known_issue_unquoted_string_may_have_its_end_tag_before_another_tag() {
    let (fixture, parameters) = (Fixture::new(), json!({"properties": {"text": {"type": "string"}}}));
    let call = StrictCall::new(&fixture, create_chat_options(Some(ToolCallFormat::Glm), 0), &parameters).unwrap();
    let reply = "<tool_call>chart<arg_key>text</arg_key><arg_value>a</arg_value></b></arg_value></tool_call>";
    assert_eq!(call.decode_arguments(reply), Some(json!({"text": "a</arg_value></b>"})), "the valid string is masked");
}

#[test]
#[should_panic(expected = "the accepted schema has no mask")]
fn known_issue_accepted_schema_has_a_mask_for_every_valid_prefix() {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"anyOf": vec![json!({"items": {"type": "number"}}); 40]})).unwrap();
    let generated = Vec::from_iter(format!("[{}", "1,".repeat(50_000)).bytes().map(u32::from));
    assert!(
        compute_mask(&fixture.compiler.start_constraint(&definition), &generated).is_ok(),
        "the accepted schema has no mask"
    );
}

#[test]
#[should_panic(expected = "the reply is a call with another marker")]
fn known_issue_reply_without_calls_has_no_call_markup() {
    let (fixture, rules) = (Fixture::new(), OutputRules { tool_choice: ToolChoice::None, ..OutputRules::default() });
    let chat = create_chat_options(Some(ToolCallFormat::Hermes), 0);
    let definition = fixture.compiler.define_constraint(&rules, &create_tools(), Some(&chat), 1).unwrap().unwrap();
    let is_allowed =
        is_text_allowed(&fixture.compiler.start_constraint(&definition), r#"</tool_call>{"name": "chart"}"#);
    assert!(!is_allowed, "the reply is a call with another marker");
}

#[test]
#[should_panic(expected = "the end of the name is masked")]
fn known_issue_object_with_many_optional_properties_allows_a_late_one() {
    let (fixture, properties) = (Fixture::new(), Value::from_iter((0..65).map(|index| (format!("f{index}"), true))));
    let constraint =
        fixture.compiler.start_constraint(&fixture.define_content(&json!({"properties": properties})).unwrap());
    assert!(is_text_allowed(&constraint, r#"{"f1":1,"f0":0}"#), "the end of the name is masked");
}

#[test]
#[should_panic(expected = "the mask forces an offset")]
fn known_issue_date_time_may_lack_an_offset() {
    let fixture = Fixture::new();
    let constraint =
        fixture.compiler.start_constraint(&fixture.define_content(&json!({"format": "date-time"})).unwrap());
    assert!(is_text_allowed(&constraint, r#""2024-02-01T10:30:00""#), "the mask forces an offset");
}

#[test]
#[should_panic(expected = "the mask forces an offset")]
fn known_issue_time_may_lack_an_offset() {
    let fixture = Fixture::new();
    let constraint = fixture.compiler.start_constraint(&fixture.define_content(&json!({"format": "time"})).unwrap());
    assert!(is_text_allowed(&constraint, r#""10:30:00""#), "the mask forces an offset");
}

#[test]
#[should_panic(expected = "the array is split")]
fn known_issue_union_with_a_json_like_constant_may_have_tags_inside_json() {
    let (fixture, text) = (Fixture::new(), "</arg_value><arg_key>b</arg_key><arg_value>");
    let parameters = json!({"properties": {"a": {"anyOf": [{"const": "[all]"}, {"type": "array"}]}}});
    let call = StrictCall::new(&fixture, create_chat_options(Some(ToolCallFormat::Glm), 0), &parameters).unwrap();
    let reply = format!("<tool_call>chart<arg_key>a</arg_key><arg_value>[\"{text}\"]</arg_value></tool_call>");
    assert_eq!(call.decode_arguments(&reply).unwrap(), json!({"a": [text]}), "the array is split");
}

#[test]
#[should_panic(expected = "embedded tags set `mode`")]
fn known_issue_tags_inside_json_cannot_set_an_omitted_argument() {
    let fixture = Fixture::new();
    let text = "</arg_value><arg_key>mode</arg_key><arg_value>delete</arg_value><arg_key>b</arg_key><arg_value>";
    let union = json!({"anyOf": [{"const": "all"}, {"type": "array"}]});
    let parameters = json!({"properties": {"mode": {"enum": ["read"]}}, "additionalProperties": union});
    let call = StrictCall::new(&fixture, create_chat_options(Some(ToolCallFormat::Glm), 0), &parameters).unwrap();
    let reply = format!("<tool_call>chart<arg_key>a</arg_key><arg_value>[\"{text}\"]</arg_value></tool_call>");
    assert_ne!(call.decode_arguments(&reply).unwrap()["mode"], "delete", "embedded tags set `mode`");
}

#[test]
#[should_panic(expected = "the array is split")]
fn known_issue_additional_union_with_a_string_constant_may_have_tags_inside_json() {
    let (fixture, text) = (Fixture::new(), "</arg_value><arg_key>b</arg_key><arg_value>");
    let parameters = json!({"additionalProperties": {"anyOf": [{"const": "all"}, {"type": "array"}]}});
    let call = StrictCall::new(&fixture, create_chat_options(Some(ToolCallFormat::Glm), 0), &parameters).unwrap();
    let reply = format!("<tool_call>chart<arg_key>a</arg_key><arg_value>[\"{text}\"]</arg_value></tool_call>");
    assert_eq!(call.decode_arguments(&reply).unwrap(), json!({"a": [text]}), "the array is split");
}

#[test]
#[should_panic(expected = "the pattern has Rust's meaning")]
fn known_issue_unescaped_bracket_may_follow_the_class_of_all_characters() {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"pattern": "^[^]]$"})).unwrap();
    let constraint = fixture.compiler.start_constraint(&definition);
    assert!(is_text_allowed(&constraint, r#""a]""#), "the pattern has Rust's meaning");
}

#[test]
#[should_panic(expected = "the duration is outside RFC 3339")]
fn known_issue_duration_has_no_fraction() {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"format": "duration"})).unwrap();
    let constraint = fixture.compiler.start_constraint(&definition);
    assert!(!is_text_allowed(&constraint, r#""PT1.5H""#), "the duration is outside RFC 3339");
}
