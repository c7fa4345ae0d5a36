//! Jinja2's `Markup`, which `safe` and `escape` return. Its `+` escapes the other operand as HTML.
//!
//! MiniJinja's operators cannot be overloaded, so a template with such a filter has them replaced by filters.

use std::ops::Range;
use std::sync::LazyLock;

use minijinja::syntax::SyntaxConfig;
use minijinja::{Environment, Error, ErrorKind, Expression, Value, machinery};
use serde_json::Value as JsonValue;

use super::python::format_value;
use crate::escape::is_word_character;

const MARKUP_FILTERS: [&str; 3] = ["safe", "escape", "e"];
/// (the name in the syntax tree, the symbol, the filter). MiniJinja's `~` can return markup, unlike Jinja2's.
const OPERATORS: [(&str, char, &str); 2] = [("Add", '+', "add_operand"), ("Concat", '~', "append_operand")];

/// (the bytes of the source, their replacement).
type Edit = (Range<usize>, String);

pub(super) fn add_markup_filters(environment: &mut Environment) {
    environment.add_filter("safe", |value: &Value| Value::from_safe_string(format_value(value)));
    for name in ["escape", "e"] {
        environment.add_filter(name, |value: &Value| Value::from_safe_string(escape_html(value)));
    }
    environment.add_filter("add_operand", add_operand);
    environment.add_filter("append_operand", |left: &Value, right: &Value| format!("{left}{right}"));
}

fn escape_html(value: &Value) -> String {
    let entities = [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('\'', "&#39;"), ('"', "&#34;")];
    let entities = entities.into_iter().filter(|_| !value.is_safe());
    entities.fold(format_value(value), |text, (character, entity)| text.replace(character, entity))
}

fn add_operand(left: Value, right: Value) -> Result<Value, Error> {
    static ENVIRONMENT: LazyLock<Environment> = LazyLock::new(Environment::empty);
    static SUM: LazyLock<Expression> =
        LazyLock::new(|| ENVIRONMENT.compile_expression("left + right").expect("the expression is valid"));
    if (left.is_safe() || right.is_safe()) && left.as_str().and(right.as_str()).is_some() {
        return Ok(Value::from_safe_string(escape_html(&left) + &escape_html(&right)));
    }
    // A new error gets the template's line, and has no debug information with client text.
    SUM.eval(Value::from_pairs([("left", left), ("right", right)])).map_err(|error| error.kind().into())
}

/// Returns `source` unchanged unless it names one of `MARKUP_FILTERS`. Line numbers are preserved.
pub(super) fn replace_operators(source: &str, name: &str, syntax: SyntaxConfig) -> Result<String, Error> {
    if !source.split(|character| !is_word_character(character)).any(|word| MARKUP_FILTERS.contains(&word)) {
        return Ok(source.into());
    }
    let tree = serde_json::to_value(machinery::parse(source, name, syntax)?)
        .map_err(|error| Error::new(ErrorKind::SyntaxError, error.to_string()))?;
    let (mut edits, mut output) = (Vec::new(), source.to_owned());
    collect_edits(&tree, source, &mut edits);
    edits.sort_by_key(|(range, _)| (range.start, range.end));
    edits.into_iter().rev().for_each(|(range, text)| output.replace_range(range, &text));
    Ok(output)
}

fn collect_edits(node: &JsonValue, source: &str, edits: &mut Vec<Edit>) {
    edits.extend(list_edits(node, source).into_iter().flatten());
    match node {
        JsonValue::Array(items) => items.iter().for_each(|item| collect_edits(item, source, edits)),
        JsonValue::Object(members) => members.values().for_each(|member| collect_edits(member, source, edits)),
        _ => {}
    }
}

/// Returns the edits that turn `left + right` into `(left)|add_operand(right)`, if `node` applies one of `OPERATORS`.
fn list_edits(node: &JsonValue, source: &str) -> Option<[Edit; 3]> {
    let find_operator = |node: &JsonValue| OPERATORS.into_iter().find(|&(name, ..)| node["inner"][0]["op"] == name);
    let get_span = |node: &JsonValue| {
        let span = &node["inner"][1];
        Some(span["start_offset"].as_u64()? as usize..span["end_offset"].as_u64()? as usize)
    };
    let ((_, symbol, filter), left) = (find_operator(node)?, &node["inner"][0]["left"]);
    let (Range { start, end }, left_end) = (get_span(node)?, get_span(left)?.end);
    let symbol_offset = left_end + source.get(left_end..end)?.find(symbol)?;
    // Nested parentheses would make a long sum exceed the parser's recursion limit.
    let (opening, closing) = if find_operator(left).is_some() { ("", "") } else { ("(", ")") };
    Some([
        (start..start, opening.into()),
        (symbol_offset..symbol_offset + 1, format!("{closing}|{filter}(")),
        (end..end, ")".into()),
    ])
}
