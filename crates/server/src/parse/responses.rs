//! OpenAI's Responses API.

use caldera_grammar::ToolChoice;
use caldera_requests::RequestId;
use serde_json::{Map, Value, json};

use super::fields::Fields;
use super::messages::{create_tool_call, normalize_messages};
use super::openai::{parse_output_format, parse_tool_rules};
use super::sampling::parse_token_limit;
use super::thinking::create_chat_with_variables;
use super::{Chat, CompletionRequest, Prompt};
use crate::compaction::decode_summary;
use crate::error::ApiError;

/// What the server needs besides the neutral request, whose conversation has only the messages of `input`.
#[derive(PartialEq)]
pub struct ResponsesParameters {
    pub previous_id: Option<RequestId>,
    instructions: Option<String>,
    /// The members that the response object repeats.
    pub settings: Map<String, Value>,
}

impl ResponsesParameters {
    /// Puts `instructions` before `messages`. Many templates render only one system message, so it joins the leading ones.
    pub fn add_instructions(&self, messages: &mut Vec<Value>) {
        let is_instruction = |message: &&Value| message["role"] == "system" || message["role"] == "developer";
        let leading_count = messages.iter().take_while(is_instruction).count();
        let mut parts = Vec::from_iter(
            self.instructions.iter().filter(|text| !text.is_empty()).map(|text| create_text_part(text.as_str().into())),
        );
        for mut message in messages.drain(..leading_count) {
            match message["content"].take() {
                Value::Array(own_parts) => parts.extend(own_parts),
                text => parts.push(create_text_part(text)),
            }
        }
        if !parts.is_empty() {
            messages.insert(0, json!({"role": "system", "content": parts}));
        }
    }
}

pub fn parse_response_request(body: &Fields, request: &mut CompletionRequest) -> Result<(), ApiError> {
    let tools: Vec<Value> = body.get_structured("tools", "an array of tools")?.unwrap_or_default();
    let chat = Chat {
        messages: parse_input(body)?,
        tools: tools.iter().enumerate().map(|(index, tool)| convert_tool(index, tool)).collect::<Result<_, _>>()?,
        ..create_chat_with_variables(body)?
    };
    parse_tool_rules(body, !tools.is_empty(), &mut request.rules)?;
    request.prompts = vec![Prompt::Chat(chat)];
    request.max_token_count = parse_token_limit(body, "max_output_tokens", 1)?;
    let included: Vec<String> = body.get_structured("include", "an array of strings")?.unwrap_or_default();
    if included.iter().any(|name| name.ends_with("logprobs")) {
        return Err(ApiError::unsupported_parameter("include", "request log-probabilities from /v1/chat/completions"));
    }
    let format = body.get_object("text")?.map(|text| text.get_object("format")).transpose()?.flatten();
    request.rules.json_schema =
        format.as_ref().map(|format| parse_output_format(format, format)).transpose()?.flatten();
    let create_id_error = |_| body.create_error("previous_response_id", "the ID of a response");
    request.responses_parameters = Some(ResponsesParameters {
        previous_id: body
            .get_string("previous_response_id")?
            .map(|id| id.parse())
            .transpose()
            .map_err(create_id_error)?,
        instructions: body.get_string("instructions")?,
        settings: list_settings(body, request, &tools)?,
    });
    Ok(())
}

/// The reply is always a summary. Any tools stay in the prompt, so that the conversation's cached prefix stays valid.
pub fn parse_compaction_request(body: &Fields, request: &mut CompletionRequest) -> Result<(), ApiError> {
    // The specification requires it for this call alone.
    body.get_string("model")?.ok_or_else(|| body.create_error("model", "a string"))?;
    parse_response_request(body, request)?;
    let has_messages = matches!(&request.prompts[..], [Prompt::Chat(chat)] if !chat.messages.is_empty());
    if !has_messages && body.get_string("previous_response_id")?.is_none() {
        return Err(body.create_error("input", "a conversation, unless `previous_response_id` names one"));
    }
    (request.rules.tool_choice, request.rules.json_schema) = (ToolChoice::None, None);
    Ok(())
}

/// Returns each member that the schema of a response requires, with its default if the request omits it.
fn list_settings(body: &Fields, request: &CompletionRequest, tools: &[Value]) -> Result<Map<String, Value>, ApiError> {
    let get_value = |name| Ok::<_, ApiError>(body.get_structured::<Value>(name, "valid JSON")?.unwrap_or_default());
    let repeat_tool = |tool: &Value| json!({"type": "function", "name": tool["name"], "description": tool["description"], "parameters": tool["parameters"], "strict": tool["strict"]});
    // The shortest decimal form of the binary32 value is the number that the client sent.
    let widen = |number: f32| number.to_string().parse::<f64>().ok();
    let (sampling, reasoning, text) = (&request.sampling, get_value("reasoning")?, get_value("text")?);
    let Value::Object(settings) = json!({
        "instructions": get_value("instructions")?,
        "previous_response_id": get_value("previous_response_id")?,
        "tools": tools.iter().map(repeat_tool).collect::<Value>(),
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
        "safety_identifier": get_value("safety_identifier")?,
        "prompt_cache_key": get_value("prompt_cache_key")?,
    }) else {
        unreachable!("the literal is an object")
    };
    Ok(settings)
}

fn convert_tool(index: usize, tool: &Value) -> Result<Value, ApiError> {
    if tool["type"] != "function" {
        return Err(ApiError::unsupported_parameter(
            &format!("tools[{index}].type"),
            "only `function` tools exist here",
        ));
    }
    let members = ["name", "description", "parameters", "strict"].into_iter().filter(|&name| !tool[name].is_null());
    Ok(json!({"type": "function", "function": Value::from_iter(members.map(|name| (name, tool[name].clone())))}))
}

fn create_text_part(text: Value) -> Value {
    json!({"type": "text", "text": text})
}

/// Gives text parts the type of chat messages, and leaves other parts as they are.
fn convert_content(content: Value) -> Value {
    let convert_part = |mut part: Value| match part["type"].as_str() {
        Some("input_text" | "output_text") => create_text_part(part["text"].take()),
        _ => part,
    };
    match content {
        Value::Array(parts) => parts.into_iter().map(convert_part).collect(),
        content => content,
    }
}

/// The reasoning, the text and the calls of one reply are separate items, and become one message.
fn parse_input(body: &Fields) -> Result<Vec<Value>, ApiError> {
    let items: Vec<Value> = match body.get_string("input") {
        Ok(text) => Vec::from_iter(text.map(|text| json!({"role": "user", "content": text}))),
        Err(_) => body.get_structured("input", "a string or an array of items")?.unwrap_or_default(),
    };
    let mut messages: Vec<Value> = Vec::new();
    for (index, item) in items.into_iter().enumerate() {
        let Value::Object(_) = item else {
            return Err(ApiError::invalid_parameter(&format!("input[{index}]"), "an object"));
        };
        let mut item = item;
        let open_reply = messages.last_mut().filter(|message| message["role"] == "assistant");
        match (item["type"].as_str().unwrap_or("message"), open_reply) {
            ("message", Some(reply)) if item["role"] == "assistant" && reply["content"].is_null() => {
                reply["content"] = convert_content(item["content"].take());
            }
            ("message", _) => {
                messages.push(json!({"role": item["role"].take(), "content": convert_content(item["content"].take())}))
            }
            ("reasoning", _) => {
                let parts = item["content"].as_array().into_iter().flatten();
                let text: String = parts.filter_map(|part| part["text"].as_str()).collect();
                messages.extend((!text.is_empty()).then(|| json!({"role": "assistant", "reasoning_content": text})));
            }
            ("function_call", open_reply) => {
                let call = create_tool_call(item["call_id"].take(), item["name"].take(), item["arguments"].take());
                match open_reply.map(|reply| &mut reply["tool_calls"]) {
                    Some(Value::Array(calls)) => calls.push(call),
                    Some(calls) => *calls = json!([call]),
                    None => messages.push(json!({"role": "assistant", "tool_calls": [call]})),
                }
            }
            ("function_call_output", _) => {
                let content = convert_content(item["output"].take());
                messages.push(json!({"role": "tool", "tool_call_id": item["call_id"].take(), "content": content}));
            }
            ("compaction", _) => {
                let create_error = || {
                    let expected = "unchanged from a result of this server's /v1/responses/compact";
                    ApiError::invalid_parameter(&format!("input[{index}].encrypted_content"), expected)
                };
                messages.push(item["encrypted_content"].as_str().and_then(decode_summary).ok_or_else(create_error)?);
            }
            _ => {
                let hint =
                    "send `message`, `reasoning`, `function_call`, `function_call_output` and `compaction` items";
                return Err(ApiError::unsupported_parameter(&format!("input[{index}].type"), hint));
            }
        }
    }
    normalize_messages(&mut messages)?;
    Ok(messages)
}
