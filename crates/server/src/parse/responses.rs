//! OpenAI's Responses API.

use caldera_grammar::ToolChoice;
use caldera_requests::RequestId;
use serde_json::{Map, Value, json};

use super::content::{
    Omission, append_text_after_call, convert_content, create_omission_note, create_text_part, list_omissions,
    list_parts,
};
use super::fields::Fields;
use super::messages::{create_tool_call, repair_history};
use super::openai::{parse_output_format, parse_tool_rules};
use super::responses_tools::{ToolSet, qualify_name};
use super::sampling::parse_token_limit;
use super::thinking::create_chat_with_variables;
use super::tool_results::prepend_outcome;
use super::{Chat, CompletionRequest, Prompt};
use crate::delivery::presentation::{CUSTOM_INPUT_PARAMETER, ToolAliases};
use crate::error::ApiError;
use crate::submission::compaction::{decode_summary, list_texts};

/// What the server needs besides the neutral request, whose conversation has only the messages of `input`.
#[derive(PartialEq)]
pub struct ResponsesParameters {
    pub previous_id: Option<RequestId>,
    instructions: Option<String>,
    /// Lines that end the system message. Like `instructions`, they are not stored with the conversation.
    notes: Vec<String>,
    pub tool_aliases: ToolAliases,
    /// The members that the response object repeats.
    pub settings: Map<String, Value>,
}

impl ResponsesParameters {
    /// Puts `instructions` before `messages`. Many templates render only one system message, so it joins the leading ones.
    pub fn add_instructions(&self, messages: &mut Vec<Value>) {
        let is_instruction = |message: &&Value| {
            (message["role"] == "system" || message["role"] == "developer") && message["name"].is_null()
        };
        let leading_count = messages.iter().take_while(is_instruction).count();
        let mut parts = Vec::from_iter(
            self.instructions.iter().filter(|text| !text.is_empty()).map(|text| create_text_part(text.as_str())),
        );
        for mut message in messages.drain(..leading_count) {
            parts.extend(list_parts(message["content"].take()));
        }
        parts.extend(self.notes.iter().map(|note| create_text_part(note.as_str())));
        if !parts.is_empty() {
            messages.insert(0, json!({"role": "system", "content": parts}));
        }
    }
}

pub fn parse_response_request(body: &Fields, request: &mut CompletionRequest) -> Result<(), ApiError> {
    let mut tools = ToolSet::default();
    for (index, tool) in body.get_objects("tools", "an array of tools")?.into_iter().enumerate() {
        tools.add_tool(tool, &format!("tools[{index}]"))?;
    }
    let messages = parse_input(body, &mut tools)?;
    parse_tool_rules(body, !tools.functions.is_empty(), &mut request.rules)?;
    let chat = Chat { messages, tools: tools.functions, ..create_chat_with_variables(body, None)? };
    request.prompts = vec![Prompt::Chat(chat)];
    request.max_token_count = parse_token_limit(body, "max_output_tokens", 1)?;
    let included: Vec<String> = body.get_structured("include", "an array of strings")?.unwrap_or_default();
    included.iter().try_for_each(|name| check_included_data(name))?;
    let format = body.get_object("text")?.map(|text| text.get_object("format")).transpose()?.flatten();
    if let Some(format) = format {
        request.set_output_format(parse_output_format(&format, &format)?);
    }
    let create_id_error = |_| body.create_error("previous_response_id", "the ID of a response");
    request.responses_parameters = Some(ResponsesParameters {
        previous_id: body
            .get_string("previous_response_id")?
            .map(|id| id.parse())
            .transpose()
            .map_err(create_id_error)?,
        instructions: body.get_string("instructions")?,
        notes: describe_verbosity(body)?.map(String::from).into_iter().chain(tools.omitted.create_note()).collect(),
        settings: list_settings(body, request, tools.repeated_tools)?,
        tool_aliases: tools.aliases,
    });
    request.omitted_tools = tools.omitted;
    Ok(())
}

/// Returns the instruction for `text.verbosity`, for which chat templates have no variable.
fn describe_verbosity(body: &Fields) -> Result<Option<&'static str>, ApiError> {
    let Some(text) = body.get_object("text")? else { return Ok(None) };
    match text.get_keyword("verbosity")?.as_deref() {
        Some("low") => Ok(Some("Keep your replies concise.")),
        None | Some("medium") => Ok(None),
        Some("high") => Ok(Some("Make your replies detailed.")),
        Some(_) => Err(text.create_error("verbosity", "`low`, `medium` or `high`")),
    }
}

/// Takes an element of `include`. The others concern built-in tools, images and encrypted reasoning, which no reply has.
pub fn check_included_data(name: &str) -> Result<(), ApiError> {
    match name.ends_with("logprobs") {
        true => Err(ApiError::unsupported_parameter("include", "request log-probabilities from /v1/chat/completions")),
        false => Ok(()),
    }
}

/// The reply must be a summary. Any tools stay in the prompt, so that the conversation's cached prefix stays valid.
///
/// Calls are not masked: a model then writes its call without the marker, which no parser can tell from a summary.
pub fn parse_compaction_request(body: &Fields, request: &mut CompletionRequest) -> Result<(), ApiError> {
    // The specification requires it for this call alone.
    body.get_string("model")?.ok_or_else(|| body.create_error("model", "a string"))?;
    parse_response_request(body, request)?;
    let has_messages = matches!(&request.prompts[..], [Prompt::Chat(chat)] if !chat.messages.is_empty());
    if !has_messages && body.get_string("previous_response_id")?.is_none() {
        return Err(body.create_error("input", "a conversation, unless `previous_response_id` names one"));
    }
    (request.rules.tool_choice, request.rules.forbids_parallel_calls) = (ToolChoice::Auto, false);
    request.set_output_format((None, None));
    Ok(())
}

/// Returns each member that the schema of a response requires, with its default if the request omits it.
fn list_settings(
    body: &Fields,
    request: &CompletionRequest,
    tools: Vec<Value>,
) -> Result<Map<String, Value>, ApiError> {
    let get_value = |name| Ok::<_, ApiError>(body.get_structured::<Value>(name, "valid JSON")?.unwrap_or_default());
    // The shortest decimal form of the binary32 value is the number that the client sent.
    let widen = |number: f32| number.to_string().parse::<f64>().ok();
    let (sampling, reasoning, text) = (&request.sampling, get_value("reasoning")?, get_value("text")?);
    let Value::Object(settings) = json!({
        "instructions": get_value("instructions")?,
        "previous_response_id": get_value("previous_response_id")?,
        "tools": tools,
        "tool_choice": match &request.rules.tool_choice {
            ToolChoice::Auto => json!("auto"),
            ToolChoice::None => json!("none"),
            ToolChoice::Required => json!("required"),
            ToolChoice::Named(name) => json!({"type": "function", "name": name}),
        },
        "parallel_tool_calls": !request.rules.forbids_parallel_calls,
        "max_tool_calls": null,
        "text": {"format": text.get("format").filter(|format| !format.is_null()).unwrap_or(&json!({"type": "text"}))},
        "reasoning": {"effort": reasoning["effort"], "summary": null},
        "temperature": widen(sampling.temperature),
        "top_p": widen(sampling.top_p),
        "presence_penalty": widen(sampling.presence_penalty),
        "frequency_penalty": widen(sampling.frequency_penalty),
        "top_logprobs": 0,
        "max_output_tokens": request.max_token_count,
        "truncation": "disabled",
        "store": request.is_stored,
        "background": request.is_background,
        "service_tier": if request.is_batch { "flex" } else { "default" },
        "metadata": request.labels,
        // Clients put the user's name into these two, and the settings are saved.
        "safety_identifier": null,
        "prompt_cache_key": null,
    }) else {
        unreachable!("the literal is an object")
    };
    Ok(settings)
}

/// Returns the role of the message that `item` becomes or joins.
fn get_item_role(item: &Value) -> &str {
    match item["type"].as_str() {
        Some("function_call_output" | "custom_tool_call_output") => "tool",
        Some("agent_message") => "user",
        Some("function_call" | "custom_tool_call" | "reasoning") => "assistant",
        _ => item["role"].as_str().unwrap_or_default(),
    }
}

/// Returns whether `item` is a call, a result or a listing of a tool that only a provider has.
fn is_built_in_tool_item(item: &Value) -> bool {
    let is_built_in = |name: &str| name.ends_with("_call") || name.ends_with("_output") || name.starts_with("mcp_");
    get_item_role(item).is_empty() && item["type"].as_str().is_some_and(is_built_in)
}

/// The reasoning, the text and the calls of one reply are separate items, and become one message.
fn parse_input(body: &Fields, tools: &mut ToolSet) -> Result<Vec<Value>, ApiError> {
    let items = match body.get_string("input") {
        Ok(text) => Vec::from_iter(text.map(|text| json!({"role": "user", "content": text}))),
        Err(_) => body.get_objects("input", "a string or an array of items")?,
    };
    let omissions = list_omissions(&Vec::from_iter(items.iter().map(get_item_role)));
    let mut messages: Vec<Value> = Vec::new();
    let mut is_call = false;
    for (index, mut item) in items.into_iter().enumerate() {
        if omissions[index] == Omission::Attachments && is_built_in_tool_item(&item) {
            item = json!({"role": "assistant", "content": [create_omission_note()]});
        }
        let follows_call = is_call;
        is_call = item["type"] == "function_call" || item["type"] == "custom_tool_call";
        let take_content = |item: &mut Value, name: &str| {
            convert_content(item[name].take(), &format!("input[{index}].{name}"), omissions[index])
        };
        let open_reply = messages.last_mut().filter(|message| message["role"] == "assistant");
        match (item["type"].as_str().unwrap_or("message"), open_reply) {
            ("message", _) if item.get("tool_calls").is_some_and(|calls| *calls != json!([])) => {
                let path = format!("input[{index}].tool_calls");
                return Err(ApiError::unsupported_parameter(&path, "use `function_call` items"));
            }
            // Text after a call must not become a turn between that call and its result.
            ("message", Some(reply))
                if item["role"] == "assistant" && (reply["content"].is_null() || reply["tool_calls"].is_array()) =>
            {
                let mut parts = list_parts(reply["content"].take());
                let later_parts = list_parts(take_content(&mut item, "content")?);
                let call = reply["tool_calls"].as_array().and_then(|calls| calls.last()).filter(|_| follows_call);
                append_text_after_call(&mut parts, call.unwrap_or_default(), later_parts);
                reply["content"] = parts.into();
            }
            ("message", _) => {
                let content = take_content(&mut item, "content")?;
                messages.push(json!({"role": item["role"].take(), "name": item["name"].take(), "content": content}));
            }
            ("reasoning", _) => {
                let has_content = item.get("content").is_some_and(|content| *content != json!([]));
                item["content"] = take_content(&mut item, if has_content { "content" } else { "summary" })?;
                let text = Vec::from_iter(list_texts(&item)).join(if has_content { "" } else { "\n" });
                messages.extend((!text.is_empty()).then(|| json!({"role": "assistant", "reasoning_content": text})));
            }
            ("agent_message", _) => {
                let header = format!("[Message from {} to {}]", item["author"], item["recipient"]);
                // The sending model wrote this text as an argument, which only OpenAI encrypts.
                let parts = item["content"].as_array_mut().into_iter().flatten();
                for part in parts.filter(|part| part["type"] == "encrypted_content") {
                    *part = create_text_part(part["encrypted_content"].take());
                }
                let parts = [vec![create_text_part(header)], list_parts(take_content(&mut item, "content")?)].concat();
                messages.push(json!({"role": "user", "content": parts}));
            }
            ("additional_tools", _) => tools.add_item(&mut item, &format!("input[{index}]"))?,
            ("function_call" | "custom_tool_call", open_reply) => {
                let arguments = match item["type"] == "function_call" {
                    true => item["arguments"].take(),
                    false => json!({CUSTOM_INPUT_PARAMETER: item["input"]}).to_string().into(),
                };
                let name = qualify_name(&item["namespace"], &item["name"]);
                let call = create_tool_call(item["call_id"].take(), name, arguments);
                match open_reply.map(|reply| &mut reply["tool_calls"]) {
                    Some(Value::Array(calls)) => calls.push(call),
                    Some(calls) => *calls = json!([call]),
                    None => messages.push(json!({"role": "assistant", "tool_calls": [call]})),
                }
            }
            ("function_call_output" | "custom_tool_call_output", _) => {
                let content = take_content(&mut item, "output")?;
                let content = prepend_outcome(content, &item["is_error"], &item["status"], &format!("input[{index}]"))?;
                let (call_id, name) = (item["call_id"].take(), qualify_name(&item["namespace"], &item["name"]));
                messages.push(json!({"role": "tool", "tool_call_id": call_id, "name": name, "content": content}));
            }
            ("compaction", _) => {
                let create_error = || {
                    let expected = "unchanged from a result of this server's /v1/responses/compact";
                    ApiError::invalid_parameter(&format!("input[{index}].encrypted_content"), expected)
                };
                messages.push(item["encrypted_content"].as_str().and_then(decode_summary).ok_or_else(create_error)?);
            }
            _ => {
                let hint = "send `message`, `reasoning`, `compaction`, `agent_message` and `additional_tools` items, and \
                            the calls and outputs of function and custom tools";
                return Err(ApiError::unsupported_parameter(&format!("input[{index}].type"), hint));
            }
        }
    }
    repair_history(&mut messages);
    Ok(messages)
}
