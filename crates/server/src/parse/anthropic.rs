//! Anthropic's Messages API.

use caldera_grammar::{OutputRules, ToolChoice};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::fields::Fields;
use super::messages::{create_tool_call, normalize_messages};
use super::openai::parse_output_format;
use super::sampling::parse_token_limit;
use super::thinking::{create_chat_with_variables, disable_reasoning_by_default};
use super::{Chat, CompletionRequest, Prompt};
use crate::error::ApiError;

pub fn parse_message_request(body: &Fields, request: &mut CompletionRequest) -> Result<(), ApiError> {
    let tools: Vec<Value> = body.get_structured("tools", "an array of tools")?.unwrap_or_default();
    let messages = parse_messages(body)?;
    let mut chat = Chat {
        continues_final_message: messages
            .last()
            .is_some_and(|last| last["role"] == "assistant" && last["tool_calls"].is_null()),
        messages,
        tools: tools.iter().enumerate().map(|(index, tool)| convert_tool(index, tool)).collect::<Result<_, _>>()?,
        ..create_chat_with_variables(body)?
    };
    // Clients that ask for no thinking take the first block for the text.
    disable_reasoning_by_default(&mut chat.template_variables);
    request.prompts = vec![Prompt::Chat(chat)];
    request.max_token_count = parse_token_limit(body, "max_tokens", 1)?;
    parse_tool_choice(body, &mut request.rules)?;
    let format = body.get_object("output_config")?.map(|config| config.get_object("format")).transpose()?.flatten();
    if let Some(format) = format.or(body.get_object("output_format")?) {
        request.rules.json_schema = parse_output_format(&format, &format)?;
    }
    Ok(())
}

fn parse_tool_choice(body: &Fields, rules: &mut OutputRules) -> Result<(), ApiError> {
    let Some(choice) = body.get_object("tool_choice")? else { return Ok(()) };
    rules.forbids_parallel_calls = choice.get_flag("disable_parallel_tool_use")?;
    rules.tool_choice = match (choice.get_keyword("type")?.as_deref(), choice.get_string("name")?) {
        (Some("auto"), _) => ToolChoice::Auto,
        (Some("none"), _) => ToolChoice::None,
        (Some("any"), _) => ToolChoice::Required,
        (Some("tool"), Some(name)) => ToolChoice::Named(name),
        _ => return Err(choice.create_error("type", "`auto`, `none`, `any`, or `tool` with a `name`")),
    };
    Ok(())
}

fn convert_tool(index: usize, tool: &Value) -> Result<Value, ApiError> {
    if !tool["input_schema"].is_object() {
        return Err(ApiError::invalid_parameter(
            &format!("tools[{index}].input_schema"),
            "a JSON schema; no built-in tool exists here",
        ));
    }
    let names =
        [("name", "name"), ("description", "description"), ("parameters", "input_schema"), ("strict", "strict")];
    let members = names.into_iter().filter(|&(_, source)| !tool[source].is_null());
    Ok(
        json!({"type": "function", "function": Value::from_iter(members.map(|(name, source)| (name, tool[source].clone())))}),
    )
}

fn parse_messages(body: &Fields) -> Result<Vec<Value>, ApiError> {
    let system = body.get_structured::<Value>("system", "a string or an array of text blocks")?;
    let system = system.filter(|system| *system != "" && *system != json!([]));
    let mut messages = Vec::from_iter(system.map(|content| json!({"role": "system", "content": content})));
    let sources: Vec<&RawValue> = body.get_structured("messages", "an array of messages")?.unwrap_or_default();
    for (index, source) in sources.into_iter().enumerate() {
        convert_message(&Fields::parse_object(source, format!("messages[{index}]"))?, &mut messages)?;
    }
    normalize_messages(&mut messages)?;
    Ok(messages)
}

/// Each tool result becomes a message of its own, before the rest of the user's message.
fn convert_message(source: &Fields, messages: &mut Vec<Value>) -> Result<(), ApiError> {
    let mut message = json!({"role": source.get_string("role")?});
    let blocks: Vec<&RawValue> = match source.get_string("content") {
        Ok(text) => {
            message["content"] = text.into();
            messages.push(message);
            return Ok(());
        }
        Err(_) => source.get("content", "a string or an array of blocks")?.unwrap_or_default(),
    };
    let (first_index, mut parts, mut calls) = (messages.len(), Vec::new(), Vec::new());
    for (index, block) in blocks.into_iter().enumerate() {
        let block = Fields::parse_object(block, source.get_path(&format!("content[{index}]")))?;
        let get_value = |name| Ok::<_, ApiError>(block.get::<Value>(name, "valid JSON")?.unwrap_or_default());
        match block.get_keyword("type")?.as_deref() {
            Some("thinking") => message["reasoning_content"] = get_value("thinking")?,
            Some("redacted_thinking") => {}
            Some("tool_use") => {
                // The text of the input keeps the digits of its numbers.
                let arguments = block.get_raw("input")?.map(RawValue::get);
                calls.push(create_tool_call(get_value("id")?, get_value("name")?, arguments.into()));
            }
            Some("tool_result") => {
                messages.push(json!({"role": "tool", "tool_call_id": get_value("tool_use_id")?, "content": get_value("content")?}));
            }
            Some("document") if get_value("source")?["type"] == "text" => {
                parts.push(json!({"type": "text", "text": get_value("source")?["data"].take()}));
            }
            kind => parts.push(json!({"type": kind, "text": get_value("text")?})),
        }
    }
    if !calls.is_empty() {
        message["tool_calls"] = calls.into();
    }
    if !parts.is_empty() || messages.len() == first_index {
        message["content"] = parts.into();
        messages.push(message);
    }
    Ok(())
}
