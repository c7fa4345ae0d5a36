//! Validates OpenAI messages and tools, and converts them to the form that templates expect.

use std::borrow::Cow;
use std::collections::HashMap;

use minijinja::Value as TemplateValue;
use minijinja::value::ValueKind;
use serde_json::Value;

use super::images::{IMAGE_PART_TYPE, convert_content, create_marker};
use super::json::format_json;
use super::results::{pair_results, split_parallel_calls};
use super::values::ValueConverter;
use super::{ChatInput, ChatTemplate, VERBATIM_MEMBER};
use crate::error::TextError;
use crate::escape::{TEMPLATE_SWITCHES, break_embedded_switches, break_tag};
use crate::output::{CallMarkers, DEEPSEEK_MARKERS, REASONING_END, REASONING_START, ToolCallFormat};

const REASONING_TAGS: [&str; 2] = [REASONING_START, REASONING_END];
/// Precedes the text of a system message inside a message of another role.
const SYSTEM_LABEL: &str = "[System message]";

/// How a template expects an assistant message with tool calls.
#[derive(Clone, Copy, Default)]
pub(super) struct CallConvention {
    /// The template renders the calls only if `content` is `None`. Any content goes into a message before them.
    pub needs_null_content: bool,
    /// The template omits the content of a message with calls, so that goes into a message before them.
    pub needs_separate_content: bool,
    /// The template expects `arguments` as encoded JSON, not as an object.
    pub needs_encoded_arguments: bool,
    /// The model learns a call's function only from its ID, which must be `functions.NAME:INDEX`.
    pub needs_names_in_ids: bool,
    /// The template refuses or omits a message's second call.
    pub needs_single_call: bool,
}

/// What a template cannot do with system messages.
#[derive(Clone, Copy, Default)]
pub(super) struct SystemConvention {
    /// The leading ones must be joined into one.
    pub needs_single_message: bool,
    /// The template refuses or omits a later one, or moves it to the start, which would invalidate the cached conversation.
    pub lacks_later_messages: bool,
}

/// A validated message whose text is escaped.
#[derive(Clone, Default)]
pub(super) struct Message<'a> {
    /// In the request.
    pub index: usize,
    pub role: &'a str,
    pub content: String,
    /// `name`, `tool_call_id` and `reasoning_content`.
    pub optional_fields: Vec<(&'static str, TemplateValue)>,
    pub calls: Vec<ToolCallFields>,
    /// The calls that are written into `content`, for a template that does not read `tool_calls`.
    pub inline_calls: Vec<ToolCallFields>,
}

#[derive(Clone)]
pub(super) struct ToolCallFields {
    pub id: TemplateValue,
    pub name: String,
    arguments: TemplateValue,
}

pub(super) fn validate_tools(tools: &[Value]) -> Result<(), TextError> {
    match tools.iter().position(|tool| !tool["function"]["name"].is_string()) {
        Some(index) => Err(TextError::for_parameter(format!("tools[{index}].function.name"), "must be a string")),
        None => Ok(()),
    }
}

pub(super) fn parse_messages<'a>(
    &ChatInput { messages, continues_final_message, .. }: &ChatInput<'a>,
    template: &ChatTemplate,
    converter: &ValueConverter,
    sets_thinking: bool,
) -> Result<Vec<Message<'a>>, TextError> {
    if messages.is_empty() {
        return Err(TextError::for_parameter("messages", "must have at least one message"));
    }
    let renders_tool_calls = template.source.contains("tool_calls");
    let parse_message = |(index, message): (usize, &'a Value)| {
        let path = format!("messages[{index}]");
        let role = match message["role"].as_str() {
            Some("developer") if !template.renders_developer_role => "system",
            Some(role @ ("system" | "developer" | "user" | "assistant" | "tool")) => role,
            _ => {
                let problem = "must be system, developer, user, assistant or tool";
                return Err(TextError::for_parameter(format!("{path}.role"), problem));
            }
        };
        let is_assistant = role == "assistant";
        let mut content = match is_assistant {
            false => escape_input(message, index, template, converter)?,
            true => {
                let text = join_content(message, true, template, &path)?;
                // The template may have opened the reasoning of a continued message.
                let has_reasoning = continues_final_message && index + 1 == messages.len()
                    || message[VERBATIM_MEMBER] != true && starts_with_reasoning_tag(&text);
                escape_reply(&text, has_reasoning, converter)
            }
        };
        for switch in TEMPLATE_SWITCHES {
            if role == "system" && content.contains(switch) && template.has_string_literal(switch) {
                content = break_embedded_switches(&content, switch, !sets_thinking && switch.ends_with("think"))
                    .ok_or_else(|| TextError::AmbiguousSwitch { parameter: format!("{path}.content"), switch })?;
            }
        }
        let mut optional_fields = Vec::new();
        for name in ["name", "tool_call_id", "reasoning_content"] {
            match &message[name] {
                Value::Null => {}
                value @ Value::String(_) => optional_fields.push((name, converter.convert_value(value))),
                _ => return Err(TextError::for_parameter(format!("{path}.{name}"), "must be a string")),
            }
        }
        if !is_assistant && message["reasoning_content"].as_str().is_some_and(|text| !text.is_empty()) {
            let problem = "is allowed only in a message from the assistant";
            return Err(TextError::for_parameter(format!("{path}.reasoning_content"), problem));
        }
        // A tool's name is in its call, and the model would imitate a name before its own text.
        if let Some(name) = message["name"].as_str().filter(|name| !name.is_empty())
            && !(template.renders_names || is_assistant || role == "tool")
        {
            content = format!("{}: {content}", converter.escape_text(name, &[]));
        }
        let calls = parse_tool_calls(&message["tool_calls"], &path, converter)?;
        let (calls, inline_calls) = if renders_tool_calls { (calls, Vec::new()) } else { (Vec::new(), calls) };
        if !inline_calls.is_empty() {
            // These templates expect the calls in the content, as the model wrote them.
            let functions: Vec<_> = inline_calls.iter().map(|call| call.convert_function(false)).collect();
            match template.tool_call_format {
                Some(ToolCallFormat::Granite) => {
                    content += ToolCallFormat::Granite.get_start_markers()[0];
                    content += &format_json(&functions.into());
                }
                // A model without tools can still read the images that the tools of another have returned.
                format @ (Some(ToolCallFormat::Hermes) | None)
                    if format.is_some() || template.image_placeholder.is_some() =>
                {
                    for function in &functions {
                        let separator = if content.is_empty() { "" } else { "\n" };
                        content += &format!("{separator}<tool_call>\n{}\n</tool_call>", format_json(function));
                    }
                }
                _ => {
                    let problem = "is not supported by the model's chat template";
                    return Err(TextError::for_parameter(format!("{path}.tool_calls"), problem));
                }
            }
        }
        Ok(Message { index, role, content, optional_fields, calls, inline_calls })
    };
    let mut messages: Vec<_> = messages.iter().enumerate().map(parse_message).collect::<Result<_, _>>()?;
    if template.call_convention.needs_single_call {
        messages = split_parallel_calls(messages);
    }
    pair_results(&mut messages, !template.call_convention.needs_names_in_ids);
    Ok(merge_system_messages(messages, template.system_convention))
}

pub(super) fn starts_with_reasoning_tag(text: &str) -> bool {
    REASONING_TAGS.iter().any(|tag| text.trim_start().starts_with(tag))
}

/// Templates remove what precedes a reasoning tag in an assistant's content. So the tags keep their meaning only if
/// `has_reasoning` is true, and only up to the first end tag.
fn escape_reply(text: &str, has_reasoning: bool, converter: &ValueConverter) -> String {
    let escape_answer =
        |text| REASONING_TAGS.into_iter().fold(converter.escape_text(text, &[]), |text, tag| break_tag(&text, tag));
    if !has_reasoning {
        return escape_answer(text);
    }
    let (reasoning, answer) =
        text.split_at(text.find(REASONING_END).map_or(text.len(), |offset| offset + REASONING_END.len()));
    converter.escape_text(reasoning, &REASONING_TAGS) + &escape_answer(answer)
}

fn merge_system_messages(mut messages: Vec<Message>, convention: SystemConvention) -> Vec<Message> {
    let later_messages = messages.split_off(messages.iter().take_while(|message| message.role == "system").count());
    if convention.needs_single_message {
        let joined = messages.into_iter().reduce(|mut first, next| {
            first.content.extend(["\n\n", &next.content]);
            first
        });
        messages = Vec::from_iter(joined);
    }
    // A later system message joins the input before it, or else the input after it. As a turn of its own, it would break the
    // alternation that some templates require, and make others omit the reasoning of the calls before it.
    let mut is_last_converted = false;
    for mut message in later_messages {
        let is_converted = convention.lacks_later_messages && message.role == "system";
        if is_converted {
            (message.role, message.content) = ("user", format!("{SYSTEM_LABEL}\n{}", message.content));
        }
        let is_input = |message: &Message| matches!(message.role, "user" | "tool");
        match messages.last_mut().filter(|last| is_input(last) && is_input(&message)) {
            Some(last) if is_converted => last.content.extend(["\n\n", &message.content]),
            Some(last) if std::mem::take(&mut is_last_converted) => {
                *last = Message { content: format!("{}\n\n{}", last.content, message.content), ..message };
            }
            _ => {
                messages.push(message);
                is_last_converted = is_converted;
            }
        }
    }
    messages
}

/// Describes `tools` in the first system message, for DeepSeek's templates, which leave that to the caller.
pub(super) fn describe_tools(messages: &mut Vec<Message>, tools: &[TemplateValue], template: &ChatTemplate) {
    let CallMarkers { start, separator, end } = DEEPSEEK_MARKERS;
    let call = match template.source.contains("```json") {
        true => format!("{start}function{separator}NAME\n```json\nARGUMENTS\n```{end}"),
        false => format!("{start}NAME{separator}ARGUMENTS{end}"),
    };
    let format = ToolCallFormat::DeepSeek;
    let (section_start, section_end) = (format.get_start_markers()[0], format.get_end_marker().unwrap_or_default());
    let definitions: Vec<_> = tools.iter().map(format_json).collect();
    let description = format!(
        "## Tools\nYou can call these tools:\n{}\n\nWrite calls in exactly this form, with the ARGUMENTS as a JSON \
         object:\n{section_start}{call}{section_end}",
        definitions.join("\n")
    );
    match messages.first_mut().filter(|message| message.role == "system") {
        Some(message) => message.content.extend(["\n\n", &description]),
        None => messages.insert(0, Message { role: "system", content: description, ..Message::default() }),
    }
}

/// Returns the template variable `messages`.
pub(super) fn convert_messages(
    messages: &[Message],
    convention: CallConvention,
    image_placeholder: Option<&str>,
) -> TemplateValue {
    let mut values = Vec::with_capacity(messages.len());
    // The ID that the template gets for each ID of the client. A client may use one ID for several calls in turn.
    let (mut named_ids, mut call_count) = (HashMap::<String, TemplateValue>::new(), 0);
    for Message { role, content, optional_fields, calls, .. } in messages {
        let mut fields = vec![("role", TemplateValue::from(*role))];
        let mut content_value = convert_content(content, image_placeholder);
        if !calls.is_empty() && (convention.needs_null_content || convention.needs_separate_content) {
            if !content.trim().is_empty() {
                values.push(TemplateValue::from_pairs([fields[0].clone(), ("content", content_value)]));
            }
            content_value = if convention.needs_null_content { ().into() } else { "".into() };
        }
        for (name, value) in optional_fields {
            let named_id = value.as_str().filter(|_| *name == "tool_call_id").and_then(|id| named_ids.get(id));
            fields.push((name, named_id.unwrap_or(value).clone()));
        }
        if !calls.is_empty() {
            let convert_call = |call: &ToolCallFields| {
                let function = call.convert_function(convention.needs_encoded_arguments);
                let mut id = call.id.clone();
                if convention.needs_names_in_ids {
                    id = format!("functions.{}:{call_count}", call.name).into();
                    named_ids.insert(call.id.to_string(), id.clone());
                    call_count += 1;
                }
                TemplateValue::from_pairs([("id", id), ("type", "function".into()), ("function", function)])
            };
            fields.push(("tool_calls", calls.iter().map(convert_call).collect::<Vec<_>>().into()));
        }
        fields.push(("content", content_value));
        values.push(TemplateValue::from_pairs(fields));
    }
    values.into()
}

impl Message<'_> {
    /// Returns the `tool_call_id`.
    pub(super) fn get_call_id(&self) -> Option<&str> {
        self.optional_fields.iter().find(|(name, _)| *name == "tool_call_id")?.1.as_str()
    }
}

impl ToolCallFields {
    /// Returns the name and the arguments.
    pub(super) fn describe_call(&self) -> String {
        format!("{} {}", self.name, format_json(&self.arguments))
    }

    fn convert_function(&self, encodes_arguments: bool) -> TemplateValue {
        let arguments = if encodes_arguments { format_json(&self.arguments).into() } else { self.arguments.clone() };
        TemplateValue::from_pairs([("name", self.name.as_str().into()), ("arguments", arguments)])
    }
}

/// Returns the escaped content of a message that is no reply, with a marker for each image.
fn escape_input(
    message: &Value,
    index: usize,
    template: &ChatTemplate,
    converter: &ValueConverter,
) -> Result<String, TextError> {
    let path = format!("messages[{index}]");
    let Some((placeholder, parts)) = template.image_placeholder.as_deref().zip(message["content"].as_array()) else {
        return Ok(converter.escape_text(&join_content(message, false, template, &path)?, &[]));
    };
    let (mut content, mut first_index) = (String::new(), 0_usize);
    for run in parts.split(|part| part["type"] == IMAGE_PART_TYPE) {
        content.extend(first_index.checked_sub(1).map(|part_index| create_marker(placeholder, index, part_index)));
        content += &converter.escape_text(&join_parts(run, first_index, template, &path)?, &[]);
        first_index += run.len() + 1;
    }
    Ok(content)
}

/// `parts` are those from `first_index` on of the message at `path`.
fn join_parts(parts: &[Value], first_index: usize, template: &ChatTemplate, path: &str) -> Result<String, TextError> {
    let texts = (first_index..).zip(parts).map(|(index, part)| {
        part["text"].as_str().filter(|_| part["type"] == "text").ok_or_else(|| {
            let problem = "must be a text part; images, audio and files are not supported";
            TextError::for_parameter(format!("{path}.content[{index}]"), problem)
        })
    });
    // The renderer of DeepSeek V4.1's publisher leaves an empty line.
    let separator = if template.tool_call_format == Some(ToolCallFormat::SpacedDsml) { "\n\n" } else { "\n" };
    Ok(texts.collect::<Result<Vec<_>, _>>()?.join(separator))
}

fn join_content<'a>(
    message: &'a Value,
    is_optional: bool,
    template: &ChatTemplate,
    path: &str,
) -> Result<Cow<'a, str>, TextError> {
    match &message["content"] {
        Value::String(text) => Ok(text.into()),
        Value::Null if is_optional => Ok("".into()),
        Value::Array(parts) => Ok(join_parts(parts, 0, template, path)?.into()),
        _ => Err(TextError::for_parameter(format!("{path}.content"), "must be a string or an array of text parts")),
    }
}

/// Clients send `arguments` as a JSON string, whereas most templates expect the object.
fn parse_tool_calls(calls: &Value, path: &str, converter: &ValueConverter) -> Result<Vec<ToolCallFields>, TextError> {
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
            Value::String(text) if !text.trim().is_empty() => converter.convert_arguments(text),
            Value::Null | Value::String(_) => converter.convert_arguments("{}"),
            value => Some(converter.convert_value(value)),
        };
        let problem = "must be a JSON object, encoded as a string, of at most 64 levels; all arguments together may \
                       have 100000 values";
        let arguments =
            arguments.filter(|value| value.kind() == ValueKind::Map).ok_or_else(|| refuse("arguments", problem))?;
        Ok(ToolCallFields {
            id: converter.convert_value(&call["id"]),
            name: converter.escape_text(name, &[]),
            arguments,
        })
    };
    calls.iter().enumerate().map(parse_call).collect()
}
