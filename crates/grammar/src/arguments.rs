//! The grammar of a call's arguments in the formats that tag each argument, and write strings without quotes.
//!
//! Enforced arguments come in the order of the schema's `properties`. `parameters: None` allows any arguments.

use caldera_text::{DSML_PARAMETER_END, DSML_PARAMETER_START, DSML_TOKEN};
use serde_json::{Map, Value, json};

use crate::GrammarError;
use crate::lark::{GrammarWriter, quote_literal};
use crate::schema::format_json_expression;

/// Keywords that do not restrict a value.
const ANNOTATIONS: &[&str] =
    &["title", "description", "default", "examples", "deprecated", "$comment", "$schema", "$defs", "definitions"];
/// Bounds the subschemas that are visited for one unquoted argument, through `anyOf` and `$ref`.
const MAX_ALTERNATIVE_COUNT: usize = 64;

/// How a format writes an argument whose value has no quotes.
pub struct ArgumentTags {
    key_start: &'static str,
    /// Follows the key.
    value_start: &'static [&'static str],
    value_end: &'static str,
    /// Surrounds the value.
    padding: &'static str,
}

pub const GLM_TAGS: ArgumentTags = ArgumentTags {
    key_start: "<arg_key>",
    value_start: &["</arg_key>", "<arg_value>"],
    value_end: "</arg_value>",
    padding: "",
};
pub const QWEN_CODER_TAGS: ArgumentTags =
    ArgumentTags { key_start: "<parameter=", value_start: &[">"], value_end: "</parameter>", padding: "\n" };

pub fn check_size(writer: &GrammarWriter) -> Result<(), GrammarError> {
    if writer.is_too_large() {
        Err(GrammarError::ToolSchema("is too large, with those of the other tools".into()))
    } else {
        Ok(())
    }
}

pub fn write_tagged_arguments(
    writer: &mut GrammarWriter,
    parameters: Option<&Value>,
    tags: &ArgumentTags,
) -> Result<String, GrammarError> {
    let key_start = writer.add_marked_rule("SPACE", &[tags.key_start]);
    let value_start: Vec<_> = tags
        .value_start
        .iter()
        .enumerate()
        .map(|(index, &marker)| writer.add_marked_rule(if index == 0 { "\"\"" } else { "SPACE" }, &[marker]))
        .collect();
    let (value_start, free_value) = (value_start.join(" "), writer.add_marked_rule("TEXT", &[tags.value_end]));
    let Some(root) = parameters else {
        return Ok(format!("({key_start} /[^<>]+/ {value_start} {free_value})*"));
    };
    let padding = quote_literal(tags.padding);
    let value_end = writer.add_marked_rule(&padding, &[tags.value_end]);
    write_properties(writer, root, &key_start, |writer, schema| {
        Ok(match write_unquoted_value(writer, root, schema)? {
            Some(value) => format!("{value_start} {padding} {value} {value_end}"),
            None => format!("{value_start} {free_value}"),
        })
    })
}

/// Each argument says whether its value is text or JSON. JSON can express every value, so a string that is restricted
/// by other keywords than `enum` and `const` is written as JSON.
pub fn write_dsml_arguments(writer: &mut GrammarWriter, parameters: Option<&Value>) -> Result<String, GrammarError> {
    let (text_start, json_start) = (quote_literal(r#"" string="true">"#), quote_literal(r#"" string="false">"#));
    let key_start = writer.add_marked_rule("SPACE", &[DSML_PARAMETER_START]);
    // With this token, a value could spell the end of its call.
    let text = writer.add_terminal(&format!("TEXT & ~(TEXT {} TEXT)", quote_literal(DSML_TOKEN)));
    let free_value = format!("{text_start} {}", writer.add_marked_rule(&text, &[DSML_PARAMETER_END]));
    let value_end = writer.add_marked_rule("\"\"", &[DSML_PARAMETER_END]);
    let Some(root) = parameters else {
        let any_json = writer.add_rule(&format_json_expression(&json!({})));
        return Ok(format!(r#"({key_start} /[^<>"]+/ ({free_value} | {json_start} {any_json} {value_end}))*"#));
    };
    write_properties(writer, root, &key_start, |writer, schema| {
        let mut values = vec![format!("{json_start} {} {value_end}", write_json_value(writer, root, schema))];
        for schema in list_alternatives(root, schema).unwrap_or_default() {
            if allows_any_string(schema) {
                values.push(free_value.clone());
            } else if list_keywords(schema).all(|keyword| ["type", "enum", "const"].contains(&keyword))
                && list_types(schema).iter().any(|name| name == "string" || name.is_null())
            {
                let texts = get_constants(schema).into_iter().flatten().filter_map(Value::as_str);
                values.extend(texts.map(|text| format!("{text_start} {} {value_end}", quote_literal(text))));
            }
        }
        Ok(writer.add_rule(&values.join(" | ")))
    })
}

/// `write_value` returns the expression that follows the key of a property with the given schema.
fn write_properties(
    writer: &mut GrammarWriter,
    root: &Value,
    key_start: &str,
    write_value: impl Fn(&mut GrammarWriter, &Value) -> Result<String, GrammarError>,
) -> Result<String, GrammarError> {
    let is_supported = |keyword: &str| ["type", "properties", "required", "additionalProperties"].contains(&keyword);
    if !list_keywords(root).all(is_supported) {
        return Err(GrammarError::ToolSchema("must consist of `properties` and `required` for this model".into()));
    }
    let mut arguments = String::new();
    for (key, schema) in root["properties"].as_object().unwrap_or(&Map::new()) {
        let value = write_value(writer, schema)?;
        let is_required = root["required"].as_array().is_some_and(|keys| keys.iter().any(|required| required == key));
        arguments += &format!("({key_start} {} {value}){} ", quote_literal(key), if is_required { "" } else { "?" });
        check_size(writer)?;
    }
    Ok(arguments)
}

/// Returns the rule of a value, in which a string has no quotes, or `None` if any text is valid.
fn write_unquoted_value(
    writer: &mut GrammarWriter,
    root: &Value,
    schema: &Value,
) -> Result<Option<String>, GrammarError> {
    let refuse =
        |cause: &str| Err(GrammarError::ToolSchema(format!("{cause}, which this model's tool format cannot enforce")));
    let Some(alternatives) = list_alternatives(root, schema) else {
        return refuse("has too many alternatives for one argument");
    };
    let (mut expressions, mut has_free_string, mut has_restricted_value) = (Vec::new(), false, false);
    for schema in alternatives {
        if let Some(constants) = get_constants(schema) {
            let format_constant = |value: &Value| value.as_str().map_or_else(|| value.to_string(), String::from);
            expressions.extend(constants.iter().map(|value| quote_literal(&format_constant(value))));
        } else if allows_any_string(schema) {
            has_free_string = true;
        } else if list_types(schema).iter().any(|name| name == "string" || name.is_null()) {
            return refuse("restricts a string by other keywords than `enum` and `const`");
        } else {
            has_restricted_value |= !list_keywords(schema).eq(["type"]);
            expressions.push(write_json_value(writer, root, schema));
        }
    }
    match (has_free_string, has_restricted_value) {
        // The decoder would give text that spells the other type that type, whether or not it is valid.
        (true, true) => refuse("allows an argument to be either any string or a restricted value"),
        (true, false) => Ok(None),
        (false, _) => Ok(Some(writer.add_rule(&expressions.join(" | ")))),
    }
}

/// `schema` may refer to the definitions of `root`.
fn write_json_value(writer: &mut GrammarWriter, root: &Value, schema: &Value) -> String {
    let mut standalone = schema.clone();
    for name in ["$defs", "definitions"].into_iter().filter(|name| schema.is_object() && root[name].is_object()) {
        standalone[name] = root[name].clone();
    }
    writer.add_rule(&format_json_expression(&standalone))
}

/// Resolves `anyOf` and `$ref`. Returns `None` beyond `MAX_ALTERNATIVE_COUNT`.
fn list_alternatives<'a>(root: &'a Value, schema: &'a Value) -> Option<Vec<&'a Value>> {
    let (mut pending_schemas, mut alternatives) = (vec![schema], Vec::new());
    for _ in 0..=MAX_ALTERNATIVE_COUNT {
        let Some(schema) = pending_schemas.pop() else { return Some(alternatives) };
        let keywords: Vec<_> = list_keywords(schema).collect();
        let target = schema["$ref"].as_str().and_then(|reference| root.pointer(reference.strip_prefix('#')?));
        match (&keywords[..], schema["anyOf"].as_array(), target) {
            (["anyOf"], Some(schemas), _) => pending_schemas.extend(schemas),
            (["$ref"], _, Some(target)) => pending_schemas.push(target),
            _ => alternatives.push(schema),
        }
    }
    None
}

fn list_keywords(schema: &Value) -> impl Iterator<Item = &str> {
    schema
        .as_object()
        .into_iter()
        .flat_map(Map::keys)
        .map(String::as_str)
        .filter(|keyword| !ANNOTATIONS.contains(keyword))
}

/// Returns one `null` for a schema without `type`.
fn list_types(schema: &Value) -> &[Value] {
    schema["type"].as_array().map_or(std::slice::from_ref(&schema["type"]), Vec::as_slice)
}

fn get_constants(schema: &Value) -> Option<&[Value]> {
    schema.get("const").map(std::slice::from_ref).or(schema["enum"].as_array().map(Vec::as_slice))
}

fn allows_any_string(schema: &Value) -> bool {
    *schema != false
        && list_keywords(schema).all(|keyword| keyword == "type")
        && list_types(schema).iter().any(|name| name == "string" || name.is_null())
}
