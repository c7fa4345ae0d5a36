//! One conversation as template variables, and its rendering within limits that are linear in its size.

use std::collections::HashSet;
use std::io;

use minijinja::{Error, ErrorKind, Value as TemplateValue};

use super::clock::RequestTime;
use super::images::{ImagePart, list_image_parts};
use super::messages::{
    CallConvention, Message, convert_messages, describe_tools, parse_messages, starts_with_reasoning_tag,
};
use super::values::ValueConverter;
use super::{ChatInput, ChatTemplate, TEMPLATE_NAME};
use crate::error::TextError;
use crate::escape::{EscapeRules, Escaper};
use crate::output::REASONING_END;

/// One fuel pays for one instruction of the template, or for 64 bytes that it allocates. The base lets a template
/// that is quadratic in the message count render 500 messages.
const BASE_FUEL: usize = 5_000_000;
const FUEL_PER_VALUE: usize = 500;
const FUEL_PER_BYTE: usize = 1;
const BASE_OUTPUT_BYTE_COUNT: usize = 1 << 20;
const OUTPUT_BYTES_PER_VALUE: usize = 256;
/// JSON writes a control character as 6 bytes.
const OUTPUT_BYTES_PER_BYTE: usize = 8;

/// Follows the content of a message that is continued, which also keeps a template from trimming its end.
const CONTINUATION_MARKER: &str = "73914860255107394826";

pub(super) struct Conversation<'a> {
    template: &'a ChatTemplate,
    messages: Vec<Message<'a>>,
    continues_final_message: bool,
    tools: Vec<TemplateValue>,
    /// All variables except `messages` and the tools. Of two with one name, the later counts.
    variables: Vec<(&'a str, TemplateValue)>,
    /// The client's short strings and keys.
    pub short_texts: HashSet<String>,
    pub keys: HashSet<String>,
    /// Whether client text has the first character of a control token's spelling.
    pub has_initial_character: bool,
    fuel: usize,
    max_output_byte_count: usize,
}

/// Fails when its content would exceed `max_byte_count`.
struct BoundedBuffer {
    bytes: Vec<u8>,
    max_byte_count: usize,
}

impl io::Write for BoundedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.bytes.len() + bytes.len() > self.max_byte_count {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) fn is_limit_error(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::OutOfFuel | ErrorKind::WriteFailure)
}

/// Removes what the template wrote after the content of the final message.
pub(super) fn cut_at_continuation(mut text: String) -> Result<String, TextError> {
    let problem = "is not supported by the model's chat template";
    text.truncate(
        text.rfind(CONTINUATION_MARKER).ok_or_else(|| TextError::for_parameter("continue_final_message", problem))?,
    );
    Ok(text)
}

impl<'a> Conversation<'a> {
    pub(super) fn new(
        template: &'a ChatTemplate,
        input: &ChatInput<'a>,
        escaper: &Escaper,
        rules: &EscapeRules,
        time: &RequestTime,
    ) -> Result<Self, TextError> {
        let converter = ValueConverter::new(escaper, rules);
        let mut variables =
            vec![("documents", ().into()), ("add_generation_prompt", (!input.continues_final_message).into())];
        variables.extend([(template.tool_variable, ().into()), ("strftime_now", time.create_function())]);
        variables.extend(template.token_spellings.iter().map(|(name, text)| (name.as_str(), text.as_str().into())));
        for (name, value) in input.template_arguments.into_iter().flatten().filter(|(_, value)| !value.is_null()) {
            if ["messages", "tools", "bos_token", "eos_token"].contains(&name.as_str()) {
                let problem = "must not set messages, tools, bos_token or eos_token";
                return Err(TextError::for_parameter("chat_template_kwargs", problem));
            }
            if name == template.tool_variable && !input.tools.is_empty() {
                let problem = "must not set the template's variable for tools in a request with `tools`";
                return Err(TextError::for_parameter("chat_template_kwargs", problem));
            }
            variables.push((name, converter.convert_value(value)));
        }
        let listed_tools = &input.tools[..input.tools.len().saturating_sub(input.inline_tool_count)];
        let mut tools: Vec<_> = listed_tools.iter().map(|tool| converter.convert_value(tool)).collect();
        let sets_thinking = variables.iter().any(|&(name, _)| name == "enable_thinking");
        let mut messages = parse_messages(input, template, &converter, sets_thinking)?;
        if !tools.is_empty() && template.needs_tool_description {
            describe_tools(&mut messages, &std::mem::take(&mut tools), template);
        }
        if input.continues_final_message {
            let problem = "needs a last message from the assistant, without tool calls";
            let message = messages.last_mut().filter(|message| message.role == "assistant" && message.calls.is_empty());
            message.ok_or_else(|| TextError::for_parameter("continue_final_message", problem))?.content +=
                CONTINUATION_MARKER;
        }
        let (value_count, byte_count) = (converter.value_count.get(), converter.byte_count.get());
        Ok(Self {
            template,
            messages,
            continues_final_message: input.continues_final_message,
            tools,
            variables,
            has_initial_character: converter.has_initial_character.get(),
            keys: converter.keys.into_inner(),
            short_texts: converter.short_texts.into_inner(),
            fuel: BASE_FUEL + FUEL_PER_VALUE * value_count + FUEL_PER_BYTE * byte_count,
            max_output_byte_count: BASE_OUTPUT_BYTE_COUNT
                + OUTPUT_BYTES_PER_VALUE * value_count
                + OUTPUT_BYTES_PER_BYTE * byte_count,
        })
    }

    /// Returns the content of the final message if the reply continues it, or else no text.
    pub(super) fn get_continued_text(&self) -> &str {
        let message = self.messages.last().filter(|_| self.continues_final_message);
        message.and_then(|message| message.content.strip_suffix(CONTINUATION_MARKER)).unwrap_or_default()
    }

    /// Returns the images of `input`, from which this conversation was made, in the order in which the template gets them.
    pub(super) fn list_image_parts(&self, input: &ChatInput) -> Result<Vec<ImagePart>, TextError> {
        let contents = self.messages.iter().map(|message| message.content.as_str());
        let placeholder = self.template.image_placeholder.as_deref();
        placeholder.map_or(Ok(Vec::new()), |placeholder| list_image_parts(contents, placeholder, input.messages))
    }

    pub(super) fn render_text(&self, convention: CallConvention) -> Result<String, Error> {
        self.render_messages(&self.messages, self.tools.clone(), convention)
    }

    fn render_messages(
        &self,
        messages: &[Message],
        tools: Vec<TemplateValue>,
        convention: CallConvention,
    ) -> Result<String, Error> {
        let tools = (!tools.is_empty()).then(|| (self.template.tool_variable, tools.into()));
        let messages = convert_messages(messages, convention, self.template.image_placeholder.as_deref());
        let variables = self.variables.iter().cloned().chain(tools).chain([("messages", messages)]);
        let mut environment = self.template.environment.clone();
        environment.set_fuel(Some(self.fuel as u64));
        let mut buffer = BoundedBuffer { bytes: Vec::new(), max_byte_count: self.max_output_byte_count };
        environment
            .get_template(TEMPLATE_NAME)?
            .render_captured_to(TemplateValue::from_pairs(variables), &mut buffer)?;
        Ok(String::from_utf8(buffer.bytes).expect("a template writes whole strings"))
    }

    /// Returns the path of the first message, tool call or tool that the template skips. Many templates skip a role that
    /// they do not know, or all but one system message.
    ///
    /// One more rendering puts a unique marker around each content and after each function name. A template may
    /// shorten a content, so either of its markers suffices. An assistant's content has only the second marker,
    /// since a template may look for reasoning at its start. Text before an end tag without a start tag, which only a
    /// continued message can have, gets a marker of its own.
    pub(super) fn find_omitted_part(&self, convention: CallConvention) -> Result<Option<String>, Error> {
        // Digits pass through changes of letter case and through JSON.
        let nonce = format!("7{:019}", rand::random::<u64>() >> 1);
        let mut paths = Vec::new();
        let mut create_marker = |path: String| {
            paths.push(path);
            format!("{nonce}{:08}", paths.len() - 1)
        };
        let mut messages = self.messages.clone();
        for message in &mut messages {
            let index = message.index;
            let is_reply = message.role == "assistant";
            let text = message.content.trim();
            let has_unopened_reasoning = is_reply && text.contains(REASONING_END) && !starts_with_reasoning_tag(text);
            if !(text.is_empty() || is_reply && text.ends_with(REASONING_END)) {
                let marker = create_marker(format!("messages[{index}]"));
                message.content = format!("{}{}{marker}", if is_reply { "" } else { &marker }, message.content);
            }
            if has_unopened_reasoning {
                message.content.insert_str(0, &create_marker(format!("messages[{index}]")));
            }
            for (call_index, call) in message.calls.iter_mut().enumerate() {
                call.name += &create_marker(format!("messages[{index}].tool_calls[{call_index}]"));
            }
        }
        let mut tools = self.tools.clone();
        for (index, tool) in tools.iter_mut().enumerate() {
            let function = tool.get_attr("function")?;
            let name = format!("{}{}", function.get_attr("name")?, create_marker(format!("tools[{index}]")));
            *tool = replace_member(tool, "function", &replace_member(&function, "name", &name.into())?)?;
        }
        let text = match self.render_messages(&messages, tools, convention) {
            Ok(text) => text,
            Err(error) if is_limit_error(&error) => return Err(error),
            // The template rejects the markers, so it does read the texts.
            Err(_) => return Ok(None),
        };
        let rendered_indexes: HashSet<usize> =
            text.split(&nonce).skip(1).filter_map(|rest| rest.get(..8)?.parse().ok()).collect();
        Ok(paths.into_iter().enumerate().find(|(index, _)| !rendered_indexes.contains(index)).map(|(_, path)| path))
    }
}

/// Returns a copy of `object` with `value` as its member `name`.
fn replace_member(object: &TemplateValue, name: &str, value: &TemplateValue) -> Result<TemplateValue, Error> {
    let copy_member = |key: TemplateValue| {
        let value = if key.as_str() == Some(name) { value.clone() } else { object.get_item(&key)? };
        Ok((key, value))
    };
    Ok(TemplateValue::from_pairs(object.try_iter()?.map(copy_member).collect::<Result<Vec<_>, Error>>()?))
}
