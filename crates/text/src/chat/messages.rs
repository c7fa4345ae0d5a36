//! Validates OpenAI messages and tools, and converts them to the form that templates expect.

use serde_json::{Map, Value, json};

use super::ChatTemplate;
use super::json::format_json;
use crate::error::TextError;
use crate::escape::Escaper;
use crate::output::{REASONING_END, REASONING_START, ToolCallFormat};

const PART_SEPARATOR: &str = "\n";

pub(super) fn escape_value(value: &Value, escaper: &Escaper) -> Value {
    match value {
        Value::String(text) => escaper.escape_text(text, &[]).into(),
        Value::Array(items) => items.iter().map(|item| escape_value(item, escaper)).collect(),
        Value::Object(fields) => {
            fields.iter().map(|(key, item)| (escaper.escape_text(key, &[]), escape_value(item, escaper))).collect()
        }
        _ => value.clone(),
    }
}

pub(super) fn validate_tools(tools: &[Value]) -> Result<(), TextError> {
    match tools.iter().position(|tool| !tool["function"]["name"].is_string()) {
        Some(index) => Err(TextError::for_parameter(format!("tools[{index}].function.name"), "must be a string")),
        None => Ok(()),
    }
}

/// Returns the (function, parameter) pairs whose schema allows exactly `sorted_types`.
pub(super) fn list_parameters(tools: &[Value], sorted_types: &[&str]) -> Vec<(String, String)> {
    let mut pairs = Vec::new();
    for function in tools.iter().map(|tool| &tool["function"]) {
        let properties = function["parameters"]["properties"].as_object().into_iter().flatten();
        for (parameter, _) in properties.filter(|(_, schema)| list_types(schema) == sorted_types) {
            pairs.push((function["name"].as_str().unwrap_or_default().to_owned(), parameter.clone()));
        }
    }
    pairs
}

/// Returns the types that a JSON schema allows, sorted. An empty name stands for any type.
fn list_types(schema: &Value) -> Vec<&str> {
    let alternatives = schema["anyOf"].as_array().or(schema["oneOf"].as_array());
    let mut types: Vec<&str> = match (&schema["type"], alternatives) {
        (Value::Array(names), _) => names.iter().filter_map(Value::as_str).collect(),
        (Value::Null, Some(alternatives)) => alternatives.iter().flat_map(list_types).collect(),
        (name, _) => vec![name.as_str().unwrap_or_default()],
    };
    types.sort_unstable();
    types.dedup();
    types
}

pub(super) fn normalize_messages(
    messages: &[Value],
    template: &ChatTemplate,
    escaper: &Escaper,
) -> Result<Vec<Value>, TextError> {
    if messages.is_empty() {
        return Err(TextError::for_parameter("messages", "must have at least one message"));
    }
    let knows_developer_role = template.has_string_literal("developer");
    let renders_tool_calls = template.source.contains("tool_calls");
    let normalize_message = |(index, message): (usize, &Value)| {
        let path = format!("messages[{index}]");
        let role = match message["role"].as_str() {
            Some("developer") if !knows_developer_role => "system",
            Some(role @ ("system" | "developer" | "user" | "assistant" | "tool")) => role,
            _ => {
                let problem = "must be system, developer, user, assistant or tool";
                return Err(TextError::for_parameter(format!("{path}.role"), problem));
            }
        };
        let is_assistant = role == "assistant";
        // Templates remove earlier reasoning from an assistant's content by searching for these tags.
        let exempt_spellings: &[&str] = if is_assistant { &[REASONING_START, REASONING_END] } else { &[] };
        let mut content = escaper.escape_text(&join_content(message, is_assistant, &path)?, exempt_spellings);
        let mut fields = Map::new();
        fields.insert("role".into(), role.into());
        for name in ["name", "tool_call_id", "reasoning_content"] {
            match &message[name] {
                Value::Null => {}
                value @ Value::String(_) => drop(fields.insert(name.into(), escape_value(value, escaper))),
                _ => return Err(TextError::for_parameter(format!("{path}.{name}"), "must be a string")),
            }
        }
        let calls = parse_tool_calls(&message["tool_calls"], &path)?;
        if !calls.is_empty() {
            if renders_tool_calls {
                fields.insert("tool_calls".into(), escape_value(&calls.into(), escaper));
            } else if template.tool_call_format == Some(ToolCallFormat::Granite) {
                // Granite's template expects the calls in the content, as the model wrote them.
                let functions: Value = calls.iter().map(|call| escape_value(&call["function"], escaper)).collect();
                content =
                    format!("{content}{}{}", ToolCallFormat::Granite.get_start_markers()[0], format_json(&functions));
            } else {
                let problem = "is not supported by the model's chat template";
                return Err(TextError::for_parameter(format!("{path}.tool_calls"), problem));
            }
        }
        fields.insert("content".into(), content.into());
        Ok(fields.into())
    };
    messages.iter().enumerate().map(normalize_message).collect()
}

fn join_content(message: &Value, is_optional: bool, path: &str) -> Result<String, TextError> {
    match &message["content"] {
        Value::String(text) => Ok(text.clone()),
        Value::Null if is_optional => Ok(String::new()),
        Value::Array(parts) => {
            let texts = parts.iter().enumerate().map(|(index, part)| {
                part["text"].as_str().filter(|_| part["type"] == "text").ok_or_else(|| {
                    let problem = "must be a text part; images, audio and files are not supported";
                    TextError::for_parameter(format!("{path}.content[{index}]"), problem)
                })
            });
            Ok(texts.collect::<Result<Vec<_>, _>>()?.join(PART_SEPARATOR))
        }
        _ => Err(TextError::for_parameter(format!("{path}.content"), "must be a string or an array of text parts")),
    }
}

/// Clients send `arguments` as a JSON string, whereas templates expect the object.
fn parse_tool_calls(calls: &Value, path: &str) -> Result<Vec<Value>, TextError> {
    let calls = match calls {
        Value::Null => return Ok(Vec::new()),
        Value::Array(calls) => calls,
        _ => return Err(TextError::for_parameter(format!("{path}.tool_calls"), "must be an array")),
    };
    let parse_call = |(index, call): (usize, &Value)| {
        let refuse =
            |field, problem| TextError::for_parameter(format!("{path}.tool_calls[{index}].function.{field}"), problem);
        let name = call["function"]["name"].as_str().ok_or_else(|| refuse("name", "must be a string"))?;
        let arguments = match &call["function"]["arguments"] {
            Value::Null => json!({}),
            Value::String(text) if text.trim().is_empty() => json!({}),
            Value::String(text) => serde_json::from_str(text).unwrap_or_default(),
            value => value.clone(),
        };
        if !arguments.is_object() {
            return Err(refuse("arguments", "must be a JSON object, encoded as a string"));
        }
        Ok(json!({"id": call["id"], "type": "function", "function": {"name": name, "arguments": arguments}}))
    };
    calls.iter().enumerate().map(parse_call).collect()
}
