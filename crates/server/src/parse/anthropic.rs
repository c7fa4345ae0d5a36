//! Anthropic's Messages API.

use std::collections::{HashMap, HashSet};

use caldera_grammar::{OutputRules, ToolChoice};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::content::{
    Omission, append_text_after_call, convert_content, convert_part, count_answered_messages, create_text_part,
    is_instruction, list_parts,
};
use super::delivery::is_agent_call;
use super::fields::Fields;
use super::messages::{append_to_description, check_allowed_callers, create_tool, create_tool_call, repair_history};
use super::openai::parse_output_format;
use super::sampling::parse_token_limit;
use super::thinking::{create_chat_with_variables, disable_reasoning_by_default, parse_output_effort};
use super::tool_results::prepend_outcome;
use super::{Chat, CompletionRequest, Endpoint, OmittedTools, Prompt};
use crate::codec::decode_signature;
use crate::error::ApiError;

const ATTRIBUTION_PREFIX: &str = "x-anthropic-billing-header:";
const IMAGE_ANNOTATION_PREFIX: &str = "[Image: ";

struct Tool {
    /// In the form of chat completions.
    function: Value,
    /// The name of a tool with `defer_loading`.
    deferred_name: Option<String>,
}

#[derive(Default)]
struct Conversation {
    messages: Vec<Value>,
    /// Of the last message that has an `output_config.effort`.
    effort: Option<String>,
    /// The tools that a message calls or refers to. They are in the prompt despite `defer_loading`.
    loaded_tool_names: HashSet<String>,
    /// By name, the definitions of deferred tools that no message has. A `tool_reference` moves one into its tool result,
    /// since a change of the template's list would invalidate the cached conversation.
    deferred_definitions: HashMap<String, String>,
}

pub fn parse_message_request(body: &Fields, request: &mut CompletionRequest) -> Result<(), ApiError> {
    let tools = parse_tools(body, &mut request.omitted_tools)?;
    let Conversation { messages, effort, mut loaded_tool_names, deferred_definitions } =
        parse_conversation(body, &tools, &request.omitted_tools)?;
    parse_tool_choice(body, &mut request.rules)?;
    if let ToolChoice::Named(name) = &request.rules.tool_choice {
        loaded_tool_names.insert(name.clone());
    }
    let has_listed_tool = tools.iter().any(|tool| tool.deferred_name.is_none());
    let is_loaded = |tool: &Tool| tool.deferred_name.as_ref().is_none_or(|name| loaded_tool_names.contains(name));
    let (tools, mut unloaded_tools): (Vec<_>, Vec<_>) = tools.into_iter().partition(is_loaded);
    // Without a tool, no call is parsed.
    unloaded_tools.retain(|_| !tools.is_empty());
    let (inline_tools, listed_tools): (Vec<_>, Vec<_>) = tools.into_iter().partition(|tool| {
        has_listed_tool && tool.deferred_name.as_ref().is_some_and(|name| !deferred_definitions.contains_key(name))
    });
    let mut chat = Chat {
        continues_final_message: messages
            .last()
            .is_some_and(|last| last["role"] == "assistant" && last["tool_calls"].is_null()),
        messages,
        inline_tool_count: inline_tools.len() + unloaded_tools.len(),
        unloaded_tool_count: unloaded_tools.len(),
        tools: listed_tools.into_iter().chain(inline_tools).chain(unloaded_tools).map(|tool| tool.function).collect(),
        ..create_chat_with_variables(body, effort)?
    };
    // Clients that ask for no thinking take the first block for the text.
    disable_reasoning_by_default(&mut chat.template_variables);
    request.prompts = vec![Prompt::Chat(chat)];
    request.max_token_count = parse_token_limit(body, "max_tokens", 1)?;
    let format = body.get_object("output_config")?.map(|config| config.get_object("format")).transpose()?.flatten();
    if let Some(format) = format.or(body.get_object("output_format")?) {
        request.set_output_format(parse_output_format(&format, &format)?);
    }
    Ok(())
}

/// A prompt is never shortened, and an edit without `keep` would remove earlier reasoning or tool results.
pub fn check_context_edits(body: &Fields) -> Result<(), ApiError> {
    let Ok(Some(management)) = body.get_object("context_management") else { return Ok(()) };
    let edits = management.get_objects("edits", "an array of edits")?;
    match edits.iter().position(|edit| edit["keep"] != "all" && edit["keep"] != json!({"type": "all"})) {
        Some(index) => {
            let hint = "shorten the conversation in the client";
            Err(ApiError::unsupported_parameter(&management.get_path(&format!("edits[{index}]")), hint))
        }
        None => Ok(()),
    }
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

fn parse_tools(body: &Fields, omitted_tools: &mut OmittedTools) -> Result<Vec<Tool>, ApiError> {
    let mut tools = Vec::new();
    for (index, tool) in body.get_objects("tools", "an array of tools")?.into_iter().enumerate() {
        let (path, is_deferred) = (format!("tools[{index}]"), tool["defer_loading"] == true);
        match tool["type"].as_str() {
            None | Some("custom" | "function") => {
                let deferred_name = tool["name"].as_str().filter(|_| is_deferred).map(String::from);
                tools.push(Tool { deferred_name, function: convert_tool(&path, tool)? });
            }
            Some(_) => omitted_tools.insert_tool(&tool, &path)?,
        }
    }
    if omitted_tools.has_tool_search() {
        // Nothing else would load them.
        tools.iter_mut().for_each(|tool| tool.deferred_name = None);
    }
    Ok(tools)
}

fn convert_tool(path: &str, mut tool: Value) -> Result<Value, ApiError> {
    if !tool["input_schema"].is_object() {
        return Err(ApiError::invalid_parameter(&format!("{path}.input_schema"), "a JSON schema"));
    }
    check_allowed_callers(path, &tool)?;
    append_to_description(&mut tool, "input_examples", "Examples of input");
    let names =
        [("name", "name"), ("description", "description"), ("parameters", "input_schema"), ("strict", "strict")];
    Ok(create_tool(names.map(|(name, source)| (name, tool[source].take()))))
}

/// Returns the parts of `system`, without Claude Code's attribution line, which differs in each conversation.
fn parse_system_prompt(body: &Fields) -> Result<Vec<Value>, ApiError> {
    let system = body.get_structured::<Value>("system", "a string or an array of text blocks")?;
    let mut parts =
        list_parts(convert_content(system.filter(|system| system != "").into(), "system", Omission::Nothing)?);
    if let Some(line) = parts.first().and_then(|part| part["text"].as_str()?.strip_prefix(ATTRIBUTION_PREFIX)) {
        let rest = line.split_once('\n').map(|(_, rest)| create_text_part(rest));
        parts.splice(..1, rest);
    }
    Ok(parts)
}

fn parse_conversation(body: &Fields, tools: &[Tool], omitted_tools: &OmittedTools) -> Result<Conversation, ApiError> {
    let mut conversation = Conversation::default();
    // A template explains the format of calls only if its list has a tool.
    if tools.iter().any(|tool| tool.deferred_name.is_none()) {
        let describe_tool = |tool: &Tool| Some((tool.deferred_name.clone()?, tool.function["function"].to_string()));
        conversation.deferred_definitions = tools.iter().filter_map(describe_tool).collect();
    }
    let mut system_parts = parse_system_prompt(body)?;
    system_parts.extend(omitted_tools.create_note().map(create_text_part));
    if !system_parts.is_empty() {
        conversation.messages.push(json!({"role": "system", "content": system_parts}));
    }
    let values: Vec<&RawValue> = body.get_structured("messages", "an array of messages")?.unwrap_or_default();
    let mut sources = Vec::new();
    for (index, value) in values.into_iter().enumerate() {
        let source = Fields::parse_object(value, format!("messages[{index}]"))?;
        sources.push((source.get_keyword("role")?.unwrap_or_default(), source));
    }
    let roles = Vec::from_iter(sources.iter().map(|(role, _)| role.as_str()));
    let (answered_count, last_user_index) =
        (count_answered_messages(&roles), roles.iter().rposition(|&role| role == "user"));
    let last_text_index = sources.iter().rposition(|(role, source)| role == "user" && has_text(source));
    let is_claude_code = is_agent_call(Endpoint::Messages, body);
    for (index, (role, source)) in sources.iter().enumerate() {
        if source.get_raw("tool_calls")?.is_some() {
            return Err(ApiError::unsupported_parameter(&source.get_path("tool_calls"), "use `tool_use` blocks"));
        }
        let is_cleared = match source.get_keyword("clear_at")?.as_deref() {
            None | Some("never") => false,
            Some("next_user_message") if role == "system" => Some(index) < last_user_index,
            _ => return Err(source.create_error("clear_at", "`never`, or `next_user_message` in a system message")),
        };
        if !is_cleared {
            let is_superseded = index < answered_count || !is_instruction(role) && Some(index) < last_text_index;
            convert_message(source, role, is_superseded, is_claude_code, &mut conversation)?;
        }
        conversation.effort = parse_output_effort(source)?.or(conversation.effort);
    }
    repair_history(&mut conversation.messages);
    Ok(conversation)
}

/// Returns whether the content of the message `source` is a string, or has a text block.
fn has_text(source: &Fields) -> bool {
    let Ok(Some(content)) = source.get_raw("content") else { return false };
    content.get().starts_with('"')
        || serde_json::from_str(content.get()).is_ok_and(|blocks: Vec<&RawValue>| blocks.iter().any(is_text_block))
}

/// The annotation that Claude Code adds after an image is no text of its user.
fn is_text_block(json: &&RawValue) -> bool {
    let Ok(block) = Fields::parse_object(json, String::new()) else { return false };
    let is_annotation =
        || block.get_string("text").ok().flatten().is_some_and(|text| text.starts_with(IMAGE_ANNOTATION_PREFIX));
    matches!(block.get_keyword("type").as_ref().map(Option::as_deref), Ok(Some("text"))) && !is_annotation()
}

/// Each tool result becomes a message of its own, before the rest of the user's message.
fn convert_message(
    source: &Fields,
    role: &str,
    is_superseded: bool,
    is_claude_code: bool,
    Conversation { messages, loaded_tool_names, deferred_definitions, .. }: &mut Conversation,
) -> Result<(), ApiError> {
    let mut message = json!({"role": role, "name": source.get_string("name")?});
    let blocks: Vec<&RawValue> = match source.get_string("content") {
        Ok(text) => {
            message["content"] = text.into();
            messages.push(message);
            return Ok(());
        }
        Err(_) => source.get("content", "a string or an array of blocks")?.unwrap_or_default(),
    };
    let (first_index, mut parts, mut calls, mut thoughts) = (messages.len(), Vec::new(), Vec::new(), Vec::new());
    let mut follows_call = false;
    // A client may add its user's next text to a refused message. An attachment that precedes all text is the usual form of
    // a new question, except from Claude Code.
    let last_text_index = blocks.iter().rposition(is_text_block).filter(|_| role == "user");
    let first_text_index = blocks.iter().position(is_text_block).filter(|_| !is_claude_code);
    for (index, json) in blocks.into_iter().enumerate() {
        let path = source.get_path(&format!("content[{index}]"));
        let block = Fields::parse_object(json, path.clone())?;
        let get_value = |name| Ok::<_, ApiError>(block.get::<Value>(name, "valid JSON")?.unwrap_or_default());
        // Returns the definition, if the prompt lacks it so far.
        let mut load_tool = |name: &str| {
            loaded_tool_names.insert(name.into()).then(|| deferred_definitions.remove(name))?.map(create_text_part)
        };
        match block.get_keyword("type")?.as_deref() {
            Some("thinking") => {
                let (text, signature) = (block.get_string("thinking")?, get_value("signature")?);
                let signature = signature.as_str().filter(|_| text.as_ref().is_none_or(String::is_empty));
                thoughts.extend(signature.and_then(decode_signature).or(text));
            }
            // Only Anthropic can decrypt it.
            Some("redacted_thinking") => {}
            // It only records which model has written the following blocks.
            Some("fallback") => {}
            Some("tool_use") => {
                // The text of the input keeps the digits of its numbers.
                let arguments = block.get_raw("input")?.map(RawValue::get);
                calls.push(create_tool_call(get_value("id")?, get_value("name")?, arguments.into()));
                loaded_tool_names.extend(block.get_string("name")?);
                follows_call = true;
            }
            Some("tool_result") => {
                let content = get_value("content")?;
                let references = content.as_array().into_iter().flatten().filter_map(|part| part["tool_name"].as_str());
                let mut definitions = Vec::from_iter(references.filter_map(&mut load_tool));
                let omission = Omission::select_for_part(is_superseded || last_text_index.is_some());
                let mut content = convert_content(content, &block.get_path("content"), omission)?;
                content.as_array_mut().into_iter().for_each(|parts| parts.append(&mut definitions));
                let content = prepend_outcome(content, &get_value("is_error")?, &get_value("status")?, &path)?;
                messages.push(json!({"role": "tool", "tool_call_id": get_value("tool_use_id")?, "content": content}));
            }
            Some(block_type @ ("tool_addition" | "tool_removal")) => {
                let name = block.get_object("tool")?.map(|tool| tool.get_string("name")).transpose()?.flatten();
                let name = name.ok_or_else(|| block.create_error("tool", "a `tool_reference` with a `name`"))?;
                let is_added = block_type == "tool_addition";
                let state = if is_added { "now" } else { "no longer" };
                parts.push(create_text_part(format!("[The tool {name} is {state} available.]")));
                parts.extend(is_added.then(|| load_tool(&name)).flatten());
            }
            _ => {
                let part = json.get().parse().map_err(|_| ApiError::invalid_parameter(&path, "valid JSON"))?;
                let precedes_next_text = first_text_index < Some(index) && Some(index) < last_text_index;
                let later_parts =
                    convert_part(part, &path, Omission::select_for_part(is_superseded || precedes_next_text))?;
                match calls.last().filter(|_| std::mem::take(&mut follows_call)) {
                    Some(call) => append_text_after_call(&mut parts, call, later_parts),
                    None => parts.extend(later_parts),
                }
            }
        }
    }
    let has_own_output = !calls.is_empty() || !thoughts.is_empty();
    if !thoughts.is_empty() {
        message["reasoning_content"] = thoughts.join("\n").into();
    }
    if !calls.is_empty() {
        message["tool_calls"] = calls.into();
    }
    if has_own_output || !parts.is_empty() || messages.len() == first_index {
        message["content"] = parts.into();
        messages.push(message);
    }
    Ok(())
}
