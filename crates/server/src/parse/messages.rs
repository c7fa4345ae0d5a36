//! Normalizes chat messages, and repairs the flaws of a history that the user cannot edit.

use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::content::{convert_content, gather_content, list_omissions, list_parts};
use super::fields::{normalize_object, replace_unpaired_surrogates};
use super::tool_results::prepend_outcome;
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
    let omissions = list_omissions(&list_roles(messages));
    for (index, message) in messages.iter_mut().enumerate().filter(|(_, message)| message.is_object()) {
        let path = format!("messages[{index}]");
        let mut content = convert_content(gather_content(message), &format!("{path}.content"), omissions[index])?;
        if message["role"] == "tool" {
            content = prepend_outcome(content, &message["is_error"], &message["status"], &path)?;
        }
        message["content"] = content;
    }
    repair_history(messages);
    Ok(())
}

fn list_roles(messages: &[Value]) -> Vec<&str> {
    messages.iter().map(|message| message["role"].as_str().unwrap_or_default()).collect()
}

/// Returns the index of the message, or of the first of the tool results, that the reply answers. Instructions or the
/// start of that reply may follow them.
fn find_latest_turn(roles: &[&str]) -> usize {
    let is_trailer = |index: usize| match roles[index] {
        "assistant" => index + 1 == roles.len(),
        role => role == "system" || role == "developer",
    };
    let Some(last_index) = (0..roles.len()).rfind(|&index| !is_trailer(index)) else { return 0 };
    let result_count = roles[..=last_index].iter().rev().take_while(|role| **role == "tool").count();
    last_index + 1 - result_count.max(1)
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

/// Returns `messages` with each run of messages from one user as a single message.
pub fn join_user_messages(messages: &[Value]) -> Vec<Value> {
    let mut messages = messages.to_vec();
    messages.dedup_by(|next, previous| {
        let is_joined = next["role"] == "user" && previous["role"] == "user" && next["name"] == previous["name"];
        if is_joined {
            let mut parts = list_parts(previous["content"].take());
            parts.extend(list_parts(next["content"].take()));
            previous["content"] = parts.into();
        }
        is_joined
    });
    messages
}

/// Adds a member of `tool` to its description, which is the only text that every template prints.
pub fn append_to_description(tool: &mut Value, name: &str, label: &str) {
    if let Some(value) = tool.get(name).filter(|value| **value != json!([])) {
        let description = tool["description"].as_str().unwrap_or_default();
        tool["description"] = format!("{description}\n{label}: {value}").trim_start().into();
    }
}

/// Refuses the tool at `path` if only a provider's code execution may call it.
pub fn check_allowed_callers(path: &str, tool: &Value) -> Result<(), ApiError> {
    let allows_model = |callers: &Value| callers.as_array().is_some_and(|callers| callers.contains(&"direct".into()));
    match tool.get("allowed_callers").is_none_or(allows_model) {
        true => Ok(()),
        false => Err(ApiError::unsupported_parameter(&format!("{path}.allowed_callers"), "include `direct`")),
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
    if let Some(reasoning) = take_reasoning(message) {
        message["reasoning_content"] = reasoning.into();
    }
    Ok(())
}

/// Returns the reasoning of a message, and removes it from `content`. Gateways send it in several forms at once: those of
/// DeepSeek, vLLM, Ollama, OpenRouter and LiteLLM, and Anthropic's blocks. The first that has text counts.
fn take_reasoning(message: &mut Value) -> Option<String> {
    let is_reasoning = |part: &mut Value| part["type"] == "thinking" || part["type"] == "redacted_thinking";
    let parts = message["content"].as_array_mut().into_iter();
    let blocks: Value = parts.flat_map(|parts| parts.extract_if(.., is_reasoning)).collect();
    let names =
        ["reasoning_content", "reasoning", "thinking", "reasoning_details", "thinking_blocks", "reasoning_items"];
    names.iter().map(|name| &message[name]).chain([&blocks]).find_map(join_reasoning)
}

/// `value` is a string, a block or an array of those. Returns `None` if it has no text.
fn join_reasoning(value: &Value) -> Option<String> {
    let text = match value {
        Value::Array(blocks) => Vec::from_iter(blocks.iter().filter_map(join_reasoning)).join("\n"),
        Value::Object(block) => {
            ["thinking", "text", "content", "summary"].iter().find_map(|&name| join_reasoning(block.get(name)?))?
        }
        _ => value.as_str()?.to_owned(),
    };
    (!text.is_empty()).then_some(text)
}
