//! Normalizes chat messages, and repairs the flaws of a history that the user cannot edit.

use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::fields::{normalize_name, replace_unpaired_surrogates};
use crate::error::ApiError;

/// Tells the model that the message had more than its text.
const OMITTED_PART_TEXT: &str = "[An attachment was omitted, because only text is supported.]";

pub fn normalize_messages(messages: &mut [Value]) -> Result<(), ApiError> {
    let message_count = messages.len();
    for (index, message) in messages.iter_mut().enumerate().filter(|(_, message)| message.is_object()) {
        normalize_message(index, message)?;
        let is_last = index + 1 == message_count;
        // DeepSeek's and Moonshot's flags for continuing this message.
        if let Some(name) = ["prefix", "partial"].into_iter().find(|&name| message[name] == true && !is_last) {
            return Err(ApiError::invalid_parameter(
                &format!("messages[{index}].{name}"),
                "false, except in the last message",
            ));
        }
    }
    // The user has just written this message, and can correct it. Instructions or the start of a reply may follow it.
    let is_trailer = |index: usize| match messages[index]["role"].as_str() {
        Some("assistant") => index + 1 == message_count,
        role => matches!(role, Some("system" | "developer")),
    };
    let first_new_index = (0..message_count).rfind(|&index| !is_trailer(index)).unwrap_or(0);
    for (index, message) in messages.iter_mut().enumerate().filter(|(_, message)| message.is_object()) {
        if index < first_new_index || message["role"] == "tool" {
            repair_message(message);
        }
    }
    Ok(())
}

pub fn create_tool_call(id: Value, name: Value, arguments: Value) -> Value {
    json!({"id": id, "type": "function", "function": {"name": name, "arguments": arguments}})
}

fn repair_message(message: &mut Value) {
    match &mut message["content"] {
        content @ Value::Null => *content = "".into(),
        Value::Array(parts) => {
            for part in parts.iter_mut().filter(|part| part["type"].as_str().is_some_and(|kind| kind != "text")) {
                *part = json!({"type": "text", "text": part["refusal"].as_str().unwrap_or(OMITTED_PART_TEXT)});
            }
        }
        _ => {}
    }
    let calls = message.get_mut("tool_calls").and_then(Value::as_array_mut).into_iter().flatten();
    for arguments in calls.filter_map(|call| call.pointer_mut("/function/arguments")) {
        let Some(text) = arguments.as_str().filter(|text| !text.trim().is_empty()) else { continue };
        let json = String::from_utf8_lossy(&replace_unpaired_surrogates(text.as_bytes())).into_owned();
        // Another model may have written the call, or a limit may have cut it.
        let is_object = json.trim_start().starts_with('{') && serde_json::from_str::<IgnoredAny>(&json).is_ok();
        *arguments = if is_object { json } else { json!({"arguments": json}).to_string() }.into();
    }
}

fn normalize_message(index: usize, message: &mut Value) -> Result<(), ApiError> {
    normalize_object(index, message, "role")?;
    let mut parts = message.get_mut("content").and_then(Value::as_array_mut).into_iter().flatten();
    parts.try_for_each(|part| normalize_object(index, part, "type"))?;
    if !message["function_call"].is_null() {
        return Err(ApiError::unsupported_parameter(&format!("messages[{index}].function_call"), "use `tool_calls`"));
    }
    // vLLM's, OpenRouter's and Ollama's names.
    let reasoning = ["reasoning", "thinking"].into_iter().map(|name| &message[name]).find(|value| value.is_string());
    if let Some(reasoning) = reasoning.filter(|_| message["reasoning_content"].is_null()).cloned() {
        message["reasoning_content"] = reasoning;
    }
    Ok(())
}

/// Normalizes every name and the value of `keyword_name`, and removes the members that are `null`.
fn normalize_object(message_index: usize, object: &mut Value, keyword_name: &str) -> Result<(), ApiError> {
    let Value::Object(members) = object else { return Ok(()) };
    for (name, value) in std::mem::take(members) {
        if !value.is_null() && members.insert(normalize_name(&name), value).is_some() {
            let expected = "free of member names that differ only in letter case";
            return Err(ApiError::invalid_parameter(&format!("messages[{message_index}]"), expected));
        }
    }
    if let Some(Value::String(keyword)) = members.get_mut(keyword_name) {
        *keyword = normalize_name(keyword);
    }
    Ok(())
}
