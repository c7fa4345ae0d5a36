//! OpenAI's completions and chat completions.

use caldera_grammar::{OutputRules, ToolChoice};
use caldera_sampling::MAX_TOP_LOGPROB_COUNT;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::fields::{Fields, normalize_name};
use super::messages::normalize_messages;
use super::sampling::parse_token_limit;
use super::thinking::create_chat_with_variables;
use super::{Chat, CompletionRequest, OmittedTools, Prompt};
use crate::error::ApiError;
use crate::limits::MAX_CHOICE_COUNT;

pub fn parse_completion(body: &Fields, request: &mut CompletionRequest) -> Result<(), ApiError> {
    request.prompts = parse_prompts(body)?;
    request.echoes_prompt = body.get_flag("echo")?;
    if !matches!(body.get("logprobs", ""), Ok(Some(false))) {
        request.sampling.top_logprob_count = parse_logprob_count(body, "logprobs")?;
    }
    parse_shared_parameters(body, request)
}

pub fn parse_chat_completion(body: &Fields, request: &mut CompletionRequest) -> Result<(), ApiError> {
    let chat = parse_chat(body, &mut request.omitted_tools)?;
    parse_tool_rules(body, !chat.tools.is_empty(), &mut request.rules)?;
    request.prompts = vec![Prompt::Chat(chat)];
    request.sampling.top_logprob_count = match (body.get_flag("logprobs")?, parse_logprob_count(body, "top_logprobs")?)
    {
        (true, count) => Some(count.unwrap_or(0)),
        (false, None | Some(0)) => None,
        (false, Some(_)) => return Err(body.create_error("logprobs", "true when `top_logprobs` is given")),
    };
    parse_shared_parameters(body, request)
}

fn parse_shared_parameters(body: &Fields, request: &mut CompletionRequest) -> Result<(), ApiError> {
    let min_count = u32::from(!(request.echoes_prompt && request.sampling.top_logprob_count.is_some()));
    request.max_token_count = parse_token_limit(body, "max_completion_tokens", min_count)?.or(parse_token_limit(
        body,
        "max_tokens",
        min_count,
    )?);
    request.choices_per_prompt = parse_choices_per_prompt(body, request.prompts.len())?;
    request.set_output_format(parse_response_format(body)?);
    Ok(())
}

/// (the schema, its description). Plain text has no schema.
pub type OutputFormat = (Option<Value>, Option<String>);

pub fn parse_response_format(body: &Fields) -> Result<OutputFormat, ApiError> {
    let Some(format) = body.get_object("response_format")? else { return Ok((None, None)) };
    parse_output_format(&format, format.get_object("json_schema")?.as_ref().unwrap_or(&format))
}

pub fn parse_choices_per_prompt(body: &Fields, prompt_count: usize) -> Result<u32, ApiError> {
    let max_choice_count = MAX_CHOICE_COUNT / prompt_count;
    Ok(body.get_integer("n", 1..=max_choice_count as i128)?.unwrap_or(1) as u32)
}

fn parse_logprob_count(body: &Fields, name: &str) -> Result<Option<u8>, ApiError> {
    Ok(body.get_integer(name, 0..=MAX_TOP_LOGPROB_COUNT.into())?.map(|count| count as u8))
}

/// `format` has the `type`, and `definition` has the `schema`.
pub fn parse_output_format(format: &Fields, definition: &Fields) -> Result<OutputFormat, ApiError> {
    let schema = definition.get_structured("schema", "a JSON schema")?;
    let schema = match format.get_keyword("type")?.as_deref() {
        Some("text") => Ok(None),
        // llama.cpp's clients put a schema beside this type.
        Some("json_object") => Ok(Some(schema.unwrap_or_else(|| json!({"type": "object"})))),
        Some("json_schema") => schema.map(Some).ok_or_else(|| definition.create_error("schema", "a JSON schema")),
        _ => Err(format.create_error("type", "`text`, `json_object` or `json_schema`")),
    };
    Ok((schema?, definition.get_string("description")?))
}

/// Reads `tool_choice`, in the form of chat completions or of the Responses API, and `parallel_tool_calls`.
pub fn parse_tool_rules(body: &Fields, has_tools: bool, rules: &mut OutputRules) -> Result<(), ApiError> {
    let create_error = || body.create_error("tool_choice", "`auto`, `none`, `required` or one function");
    rules.tool_choice = match body.get_keyword("tool_choice").as_ref().map(Option::as_deref) {
        Ok(Some("auto") | None) => ToolChoice::Auto,
        Ok(Some("none")) => ToolChoice::None,
        Ok(Some("required" | "any")) => ToolChoice::Required,
        Ok(Some(_)) => return Err(create_error()),
        Err(_) => {
            let choice = body.get_object("tool_choice")?.ok_or_else(create_error)?;
            let function = choice.get_object("function")?;
            ToolChoice::Named(function.as_ref().unwrap_or(&choice).get_string("name")?.ok_or_else(create_error)?)
        }
    };
    rules.forbids_parallel_calls = body.get("parallel_tool_calls", "true or false")? == Some(false) && has_tools;
    Ok(())
}

pub fn parse_prompts(body: &Fields) -> Result<Vec<Prompt>, ApiError> {
    let json = body.get_raw("prompt")?.map_or("", |prompt| prompt.get());
    let adds_special_tokens = body.get("add_special_tokens", "true or false")?.unwrap_or(true);
    let parse_prompt = |json: &str| {
        let text = serde_json::from_str(json).map(|text| Prompt::Text { text, adds_special_tokens });
        text.or_else(|_| serde_json::from_str(json).map(Prompt::TokenIds)).ok()
    };
    let parse_array = || {
        // An array of references takes at most 8 times the memory of its text.
        let elements: Vec<&RawValue> =
            serde_json::from_str(json).ok().filter(|elements: &Vec<_>| elements.len() <= MAX_CHOICE_COUNT)?;
        elements.iter().map(|element| parse_prompt(element.get())).collect()
    };
    parse_prompt(json).map(|prompt| vec![prompt]).or_else(parse_array).ok_or_else(|| {
        let expected = format!("a string without unpaired surrogates, an array of token IDs, or an array of at most {MAX_CHOICE_COUNT} of either");
        body.create_error("prompt", &expected)
    })
}

pub fn parse_chat(body: &Fields, omitted_tools: &mut OmittedTools) -> Result<Chat, ApiError> {
    let messages = body.get_structured("messages", "an array of messages without unpaired surrogates")?;
    let mut messages: Vec<Value> = messages.unwrap_or_default();
    normalize_messages(&mut messages)?;
    // DeepSeek's and Moonshot's flags.
    let is_marked = messages.last().is_some_and(|message| message["prefix"] == true || message["partial"] == true);
    let continues_final_message = body.get_flag("continue_final_message")? || is_marked;
    if body.get("add_generation_prompt", "true or false")? == Some(continues_final_message) {
        return Err(body.create_error("add_generation_prompt", "omitted, or the opposite of `continue_final_message`"));
    }
    let mut tools = Vec::new();
    for (index, tool) in
        body.get_structured::<Vec<Value>>("tools", "an array of tools")?.into_iter().flatten().enumerate()
    {
        let is_built_in = |name| !["function", "custom"].contains(&&*normalize_name(name));
        match tool["type"].as_str().is_some_and(is_built_in) && tool.get("function").is_none() {
            true => omitted_tools.insert_tool(&tool, &format!("tools[{index}]"))?,
            false => tools.push(normalize_strict_flag(tool, &format!("tools[{index}]"))?),
        }
    }
    if let Some(note) = omitted_tools.create_note().filter(|_| !messages.is_empty()) {
        let leading_count = messages.iter().take_while(|message| message["role"] == "system").count();
        messages.insert(leading_count, json!({"role": "system", "content": note}));
    }
    Ok(Chat {
        messages,
        tools,
        adds_special_tokens: body.get("add_special_tokens", "true or false")?,
        continues_final_message,
        ..create_chat_with_variables(body, None)?
    })
}

/// Sets `function.strict` if a flag of that name, in any letter case, is true in `tool` or in its function. The rest of the
/// tool reaches the template unchanged.
fn normalize_strict_flag(mut tool: Value, path: &str) -> Result<Value, ApiError> {
    let mut is_strict = false;
    for (object, suffix) in [(&tool, "strict"), (&tool["function"], "function.strict")] {
        let flags = object
            .as_object()
            .into_iter()
            .flatten()
            .filter(|(name, flag)| normalize_name(name) == "strict" && !flag.is_null());
        for (_, flag) in flags {
            is_strict |= flag
                .as_bool()
                .ok_or_else(|| ApiError::invalid_parameter(&format!("{path}.{suffix}"), "true or false"))?;
        }
    }
    if is_strict && tool["function"].is_object() {
        tool["function"]["strict"] = true.into();
    }
    Ok(tool)
}
