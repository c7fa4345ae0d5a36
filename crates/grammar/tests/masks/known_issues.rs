//! Valid values that the masks do not allow, and prefixes that lead a model to a wrong value. README.md lists them.

use super::spellings::StrictCall;
use super::*;

#[test]
#[should_panic(expected = "the valid integer is masked")]
fn known_issue_integer_may_have_a_point_and_an_exponent() {
    let fixture = Fixture::new();
    let constraint = fixture.compiler.start_constraint(&fixture.define_content(&json!({"type": "integer"})).unwrap());
    assert!(is_text_allowed(&constraint, "1.5e6"), "the valid integer is masked");
}

#[test]
#[should_panic(expected = "the valid string is masked")]
fn known_issue_unquoted_string_may_have_its_end_tag_at_the_end_of_a_line() {
    let (fixture, parameters) = (Fixture::new(), json!({"properties": {"text": {"type": "string"}}}));
    let call = StrictCall::new(&fixture, create_chat_options(Some(ToolCallFormat::Glm), 0), &parameters).unwrap();
    let reply = "<tool_call>chart<arg_key>text</arg_key><arg_value>a</arg_value>\nb</arg_value></tool_call>";
    assert_eq!(call.decode_arguments(reply), Some(json!({"text": "a</arg_value>\nb"})), "the valid string is masked");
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
#[should_panic(expected = "the valid number is masked")]
fn known_issue_mantissa_may_exceed_a_maximum_below_ten() {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"minimum": 0, "maximum": 1})).unwrap();
    assert!(is_text_allowed(&fixture.compiler.start_constraint(&definition), "2.5e-9"), "the valid number is masked");
}

#[test]
#[should_panic(expected = "the mantissa forces an exponent")]
fn known_issue_range_with_a_small_bound_forces_no_exponent() {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"minimum": 1e-9, "maximum": 1})).unwrap();
    let mask = compute_mask(&fixture.compiler.start_constraint(&definition), &b"2.5".map(u32::from));
    assert!(mask.is_err(), "the mantissa forces an exponent");
}

#[test]
#[should_panic(expected = "hexadecimal digits select the constant")]
fn known_issue_escape_does_not_select_among_constants() {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"enum": ["好", "坏"]})).unwrap();
    let mask = compute_mask(&fixture.compiler.start_constraint(&definition), &br#""\u5"#.map(u32::from));
    assert!(mask.is_err(), "hexadecimal digits select the constant");
}

/// `allowed_text` and `masked_text` are two spellings of one multiple of `divisor`.
fn assert_multiple_is_allowed(divisor: Value, allowed_text: &str, masked_text: &str) {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"multipleOf": divisor})).unwrap();
    assert!(is_text_allowed(&fixture.compiler.start_constraint(&definition), allowed_text));
    assert!(
        is_text_allowed(&fixture.compiler.start_constraint(&definition), masked_text),
        "the valid multiple is masked"
    );
}

#[test]
#[should_panic(expected = "the valid multiple is masked")]
fn known_issue_multiple_of_a_large_divisor_may_have_an_exponent() {
    assert_multiple_is_allowed(json!(1024), "10000000000", "1e10");
}

#[test]
#[should_panic(expected = "the valid multiple is masked")]
fn known_issue_multiple_of_a_large_divisor_may_have_a_shorter_fraction() {
    assert_multiple_is_allowed(json!(199.99), "1999.90", "1999.9");
}
