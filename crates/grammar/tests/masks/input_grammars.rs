//! The input of a custom tool must match its grammar.

use caldera_grammar::{GrammarSyntax, InputGrammar};

use super::spellings::{Encoder, format_call};
use super::*;

/// It has the constructs of the grammar of Codex's `apply_patch`: an alias, an import, and a lexeme that may be empty.
const PATCH_GRAMMAR: &str = r#"start: "*** Begin Patch" LF section+ "*** End Patch" LF?
section: "*** Update File: " /(.+)/ LF (heading | row)+
heading: ("@@" | "@@ " /(.+)/) LF
row: ("+" | "-" | " ") /(.*)/ LF -> line

%import common.LF
"#;

fn create_input_schema() -> Value {
    json!({"properties": {"input": {"type": "string"}}, "required": ["input"], "additionalProperties": false})
}

fn start_constraint(
    fixture: &Fixture,
    format: ToolCallFormat,
    syntax: GrammarSyntax,
    definition: &str,
) -> Result<Constraint, GrammarError> {
    let other_parameters =
        json!({"properties": {"a": {"type": "integer"}, "b": {"type": "integer"}}, "required": ["a", "b"]});
    let tools = [("chart", create_input_schema()), ("other", other_parameters)]
        .map(|(name, parameters)| json!({"function": {"name": name, "parameters": parameters}}));
    let chat = ChatOutputOptions { tool_types: ToolTypes::from_tools(&tools), ..create_chat_options(Some(format), 0) };
    let grammar = InputGrammar { argument_name: "input".into(), syntax, definition: definition.into() };
    let rules = OutputRules { input_grammars: [("chart".into(), grammar)].into(), ..OutputRules::default() };
    Ok(fixture.compiler.start_constraint(&fixture.define_chat(&rules, &tools, &chat)?.0))
}

#[test]
fn input_of_a_custom_tool_matches_its_grammar() {
    let fixture = Fixture::new();
    let patch = "*** Begin Patch\n*** Update File: é.rs\n@@ fn f\n-a(\"b\")\n+\n \\\n*** End Patch";
    for (syntax, definition, input, is_valid) in [
        (GrammarSyntax::Lark, PATCH_GRAMMAR, patch, true),
        (GrammarSyntax::Lark, PATCH_GRAMMAR, &format!("{patch}\n"), true),
        (GrammarSyntax::Lark, PATCH_GRAMMAR, &patch.replace("-a", "a"), false),
        (GrammarSyntax::Lark, PATCH_GRAMMAR, patch.trim_end_matches("Patch"), false),
        (GrammarSyntax::Regex, r"^\d+/\d+$", "1/20", true),
        (GrammarSyntax::Regex, r"\d*", "", true),
        (GrammarSyntax::Regex, r"\d+", "12a", false),
    ] {
        for format in FORMATS {
            let constraint = start_constraint(&fixture, format, syntax, definition).unwrap();
            let reply = format_call(format, Encoder::JavaScript, &json!({"input": input}), &create_input_schema());
            let (intended, mut released) = (encode_bytes(&reply), Vec::new());
            let result = fixture.release_tokens(&constraint, &intended, usize::MAX, &mut released);
            assert_eq!(result.is_ok(), is_valid, "{reply}");
            assert_eq!(released.starts_with(&intended), is_valid, "{reply}");
        }
    }
}

#[test]
fn long_input_is_within_the_limits_of_its_parser() {
    let fixture = Fixture::new();
    let constraint = start_constraint(&fixture, ToolCallFormat::Hermes, GrammarSyntax::Lark, PATCH_GRAMMAR).unwrap();
    let patch = format!("*** Begin Patch\n*** Update File: a\n{}*** End Patch", "+let x = 1;\n".repeat(20_000));
    let reply = format_call(ToolCallFormat::Hermes, Encoder::JavaScript, &json!({"input": patch}), &json!({}));
    assert!(compute_mask(&constraint, &encode_bytes(&reply)).unwrap().unwrap().contains_token(PLAIN_END_OF_TURN_ID));
}

#[test]
fn input_grammar_leaves_text_and_the_arguments_of_other_tools_free() {
    let fixture = Fixture::new();
    let constraint = start_constraint(&fixture, ToolCallFormat::Hermes, GrammarSyntax::Regex, "a").unwrap();
    for reply in ["Done.", r#"Next: <tool_call>{"name": "other", "arguments": {"b": 1.5}}</tool_call>"#] {
        assert!(fixture.is_reply_unchanged(&constraint, &encode_bytes(reply)), "{reply}");
    }
}

#[test]
fn invalid_input_grammar_is_refused_without_its_text() {
    for (syntax, definition) in [(GrammarSyntax::Lark, "start: secret"), (GrammarSyntax::Regex, "(secret")] {
        let error = start_constraint(&Fixture::new(), ToolCallFormat::Hermes, syntax, definition).err().unwrap();
        assert!(matches!(&error, GrammarError::ToolSchema(cause) if !cause.contains("secret")), "{error}");
    }
}
