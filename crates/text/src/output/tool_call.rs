//! The forms in which models write tool calls.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::ChatOutputOptions;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToolCallFormat {
    /// `<tool_call>{"name": "f", "arguments": {"k": "v"}}</tool_call>`, also used by Qwen. It may also start with
    /// `<|tool_call|>`, hold an array, and end with the turn.
    Hermes,
    /// `<tool_call>f<arg_key>k</arg_key><arg_value>v</arg_value></tool_call>`
    Glm,
    /// `<tool_call><function=f><parameter=k>v</parameter></function></tool_call>`
    QwenCoder,
    /// `<|tool_call|>[{"name": "f", "arguments": {"k": "v"}}]`, up to the end of the turn.
    Granite,
    /// `{"name": "f", "parameters": {"k": "v"}}` as the whole reply, optionally after `<|python_tag|>`.
    Llama3,
}

/// A function name, and its arguments as JSON.
type ParsedCall = (String, String);

impl ToolCallFormat {
    /// Recognizes the format by the markup that a chat template teaches the model.
    pub(crate) fn detect(template_source: &str) -> Option<Self> {
        let signatures = [
            ("<arg_key>", Self::Glm),
            ("<parameter=", Self::QwenCoder),
            ("<tool_call>", Self::Hermes),
            ("<|tool_call|>", Self::Granite),
            ("ipython", Self::Llama3),
        ];
        signatures.into_iter().find(|(markup, _)| template_source.contains(markup)).map(|(_, format)| format)
    }

    /// Returns the format in which to parse a new reply, for a template that teaches this one.
    ///
    /// Granite 3.1 writes `<tool_call>`, although its template asks for `<|tool_call|>`. `Granite` itself does not accept
    /// that, because saved requests of version 0.1.0 must replay as they were sent.
    pub(crate) fn get_reply_format(self) -> Self {
        if self == Self::Granite { Self::Hermes } else { self }
    }

    /// The first marker is the one that the template teaches.
    pub(crate) fn get_start_markers(self) -> &'static [&'static str] {
        match self {
            Self::Hermes => &["<tool_call>", "<|tool_call|>"],
            Self::Glm | Self::QwenCoder => &["<tool_call>"],
            Self::Granite => &["<|tool_call|>"],
            Self::Llama3 => &["<|python_tag|>"],
        }
    }

    pub(super) fn get_end_marker(self) -> Option<&'static str> {
        matches!(self, Self::Hermes | Self::Glm | Self::QwenCoder).then_some("</tool_call>")
    }

    /// Parses the text between the markers. Returns `None` unless all of it is one or more valid calls.
    pub(super) fn parse_calls(self, body: &str, options: &ChatOutputOptions) -> Option<Vec<ParsedCall>> {
        let body = body.trim();
        let (name, arguments, delimiters) = match self {
            Self::Hermes | Self::Granite | Self::Llama3 => return parse_json_calls(body),
            Self::Glm => {
                let (name, arguments) = body.split_at(body.find('<').unwrap_or(body.len()));
                (name.trim(), arguments, ["<arg_key>", "</arg_key>", "<arg_value>", "</arg_value>"])
            }
            Self::QwenCoder => {
                let (name, arguments) =
                    body.strip_prefix("<function=")?.strip_suffix("</function>")?.split_once('>')?;
                (name, arguments, ["<parameter=", ">", "", "</parameter>"])
            }
        };
        if name.is_empty() || name.contains(char::is_whitespace) {
            return None;
        }
        let [key_start, key_end, value_start, value_end] = delimiters;
        let (mut fields, mut remainder) = (Map::new(), arguments.trim_start());
        while !remainder.is_empty() {
            let (key, after_key) = remainder.strip_prefix(key_start)?.split_once(key_end)?;
            let (mut text, after_value) = after_key.split_once(value_start)?.1.split_once(value_end)?;
            if self == Self::QwenCoder {
                text = text.strip_prefix('\n').unwrap_or(text);
                text = text.strip_suffix('\n').unwrap_or(text);
            }
            let is_parameter = |(function, parameter): &(String, String)| function == name && parameter == key;
            let is_string = options.string_parameters.iter().any(is_parameter)
                || (text.trim() != "null" && options.nullable_string_parameters.iter().any(is_parameter));
            let parsed = if is_string { None } else { serde_json::from_str(text).ok() };
            fields.insert(key.to_owned(), parsed.unwrap_or_else(|| text.into()));
            remainder = after_value.trim_start();
        }
        Some(vec![(name.to_owned(), Value::from(fields).to_string())])
    }
}

/// Accepts one call, an array of calls, or calls separated by whitespace or semicolons.
fn parse_json_calls(mut body: &str) -> Option<Vec<ParsedCall>> {
    let mut calls = Vec::new();
    while !body.is_empty() {
        let mut values = serde_json::Deserializer::from_str(body).into_iter();
        match values.next()?.ok()? {
            Value::Array(items) => calls.extend(items),
            item => calls.push(item),
        }
        body = body[values.byte_offset()..].trim_start_matches(|next: char| next == ';' || next.is_whitespace());
    }
    let parse_call = |call: &Value| {
        let arguments = match call.get("arguments").or(call.get("parameters"))? {
            Value::String(encoded) => serde_json::from_str(encoded).ok()?,
            value => value.clone(),
        };
        Some((call["name"].as_str()?.to_owned(), arguments.is_object().then(|| arguments.to_string())?))
    };
    calls.iter().map(parse_call).collect::<Option<Vec<_>>>().filter(|calls| !calls.is_empty())
}
