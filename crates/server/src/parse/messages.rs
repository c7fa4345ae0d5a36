//! Normalizes the letter case of the names and keywords in chat messages.

use serde_json::Value;

use super::fields::normalize_name;
use crate::error::ApiError;

pub fn normalize_message(index: usize, message: &mut Value) -> Result<(), ApiError> {
    normalize_object(index, message, "role")?;
    let mut parts = message.get_mut("content").and_then(Value::as_array_mut).into_iter().flatten();
    parts.try_for_each(|part| normalize_object(index, part, "type"))?;
    if !message["function_call"].is_null() {
        return Err(ApiError::unsupported_parameter(&format!("messages[{index}].function_call"), "use `tool_calls`"));
    }
    // DeepSeek's and Moonshot's flags for continuing this message.
    if let Some(name) = ["prefix", "partial"].into_iter().find(|&name| message[name] == true) {
        return Err(ApiError::unsupported_parameter(&format!("messages[{index}].{name}"), "omit it or send false"));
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
