//! JSON schemas as parts of a grammar, and the reasons for which they are refused.

use serde_json::{Value, json};

/// Allows indented JSON, but not the endless whitespace that a model can fall into when its next token is masked.
const WHITESPACE_PATTERN: &str = r"[\x20\x0A\x0D\x09]{1,64}";

/// The keywords that llguidance does not implement, or implements only in some schemas.
const UNSUPPORTED_KEYWORDS: &[&str] = &[
    "uniqueItems",
    "contains",
    "minContains",
    "maxContains",
    "not",
    "if",
    "then",
    "else",
    "dependencies",
    "dependentRequired",
    "dependentSchemas",
    "propertyNames",
    "unevaluatedItems",
    "unevaluatedProperties",
    "$dynamicRef",
    "$recursiveRef",
];

/// (words of llguidance's message, the cause to report).
const CAUSES: &[(&str, &str)] = &[
    ("oneOf", "has a `oneOf` whose alternatives may overlap; use `anyOf`"),
    ("Unknown format", "has an unknown `format`"),
    ("nsatisfiable", "allows no value"),
    ("minProperties", "has a `minProperties` or `maxProperties` beside optional properties"),
    ("patternProperties", "has `patternProperties` that overlap or are combined with other constraints"),
    ("multipleOf", "has a `multipleOf` that is too precise or too large"),
    ("regex", "has a `pattern` that is invalid, or has look-around or backreferences"),
    ("fuel", "is too complex"),
    ("too ", "is too complex"),
    ("Pointer", "has a `$ref` that does not resolve inside it"),
    ("retriev", "has a `$ref` that does not resolve inside it"),
    ("circular", "has a circular `$ref` inside `allOf` or beside other constraints"),
    ("end-of-turn", "cannot be enforced, because the model has no end-of-turn token"),
];

/// Returns the Lark expression for a JSON value. It replaces any compiler options in `schema`, since those could relax it.
pub fn format_json_expression(schema: &Value) -> String {
    let mut schema = if schema.is_object() { schema.clone() } else { json!({"allOf": [schema]}) };
    schema["x-guidance"] = json!({"whitespace_pattern": WHITESPACE_PATTERN});
    format!("%json {schema}")
}

/// llguidance's message quotes the schema, so it only selects a fixed text that follows "the schema".
pub fn describe_failure(message: &str) -> String {
    // A message about a grammar continues with an excerpt of it.
    let message = message.lines().take_while(|line| !line.contains(" | ")).collect::<Vec<_>>().join(" ");
    let keywords = message.split_once("Unimplemented keys").map_or("", |(_, keywords)| keywords);
    match UNSUPPORTED_KEYWORDS.iter().find(|keyword| keywords.contains(&format!("\"{keyword}\""))) {
        Some(keyword) => format!("has the unsupported keyword `{keyword}`"),
        None => (CAUSES.iter().find(|(words, _)| message.contains(words)))
            .map_or("is invalid, or has an unsupported keyword", |(_, cause)| cause)
            .to_owned(),
    }
}
