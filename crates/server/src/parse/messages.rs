//! Normalizes chat messages, and repairs the flaws of a history that the user cannot edit.

use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::content::{convert_content, find_latest_turn, gather_content};
use super::fields::{normalize_object, replace_unpaired_surrogates};
use crate::error::ApiError;

pub fn normalize_messages(messages: &mut [Value]) -> Result<(), ApiError> {
    let message_count = messages.len();
    for (index, message) in messages.iter_mut().enumerate().filter(|(_, message)| message.is_object()) {
        normalize_message(message, &format!("messages[{index}]"))?;
        let is_last = index + 1 == message_count;
        // DeepSeek's and Moonshot's flags for continuing this message.
        if let Some(name) = ["prefix", "partial"].into_iter().find(|&name| message[name] == true && !is_last) {
            return Err(ApiError::invalid_parameter(
                &format!("messages[{index}].{name}"),
                "false, except in the last message",
            ));
        }
    }
    let latest_index = find_latest_turn(&list_roles(messages));
    for (index, message) in messages.iter_mut().enumerate().filter(|(_, message)| message.is_object()) {
        let content = gather_content(message);
        message["content"] = convert_content(content, &format!("messages[{index}].content"), index < latest_index)?;
    }
    repair_history(messages);
    Ok(())
}

fn list_roles(messages: &[Value]) -> Vec<&str> {
    messages.iter().map(|message| message["role"].as_str().unwrap_or_default()).collect()
}

/// Leaves the latest message alone, since the user has just written it, and can correct it.
pub fn repair_history(messages: &mut [Value]) {
    let latest_index = find_latest_turn(&list_roles(messages));
    for (index, message) in messages.iter_mut().enumerate().filter(|(_, message)| message.is_object()) {
        if index < latest_index || message["role"] == "tool" {
            repair_message(message);
        }
    }
}

/// `members` has the (name, value) pairs of the function. Those that are `null` are left out.
pub fn create_tool(members: [(&str, Value); 4]) -> Value {
    json!({"type": "function", "function": Value::from_iter(members.into_iter().filter(|(_, value)| !value.is_null()))})
}

pub fn create_tool_call(id: Value, name: Value, arguments: Value) -> Value {
    json!({"id": id, "type": "function", "function": {"name": name, "arguments": arguments}})
}

fn repair_message(message: &mut Value) {
    if message["content"].is_null() {
        message["content"] = "".into();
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

fn normalize_message(message: &mut Value, path: &str) -> Result<(), ApiError> {
    normalize_object(message, path)?;
    for call in message.get_mut("tool_calls").and_then(Value::as_array_mut).into_iter().flatten() {
        normalize_object(call, path)?;
        call.get_mut("function").map_or(Ok(()), |function| normalize_object(function, path))?;
    }
    for (name, hint) in [("function_call", "use `tool_calls`"), ("audio", "send its transcript in `content`")] {
        if !message[name].is_null() {
            return Err(ApiError::unsupported_parameter(&format!("{path}.{name}"), hint));
        }
    }
    // vLLM's, OpenRouter's and Ollama's names.
    let reasoning = ["reasoning", "thinking"].into_iter().map(|name| &message[name]).find(|value| value.is_string());
    if let Some(reasoning) = reasoning.filter(|_| message["reasoning_content"].is_null()).cloned() {
        message["reasoning_content"] = reasoning;
    }
    Ok(())
}
