//! The tool call parser of `DecodingVersion::V1`. It must not change, so that saved requests replay as they were sent.

use serde_json::{Map, Value};

use super::ChatOutputOptions;
use super::tool_call::{ParsedCall, ToolCallFormat};
use crate::saved_floats::restore_parsed_floats;

impl ToolCallFormat {
    /// Parses the text between the markers. Returns `None` unless all of it is one or more valid calls.
    pub(super) fn parse_v1_calls(self, body: &str, options: &ChatOutputOptions) -> Option<Vec<ParsedCall>> {
        let body = body.trim();
        let (name, arguments, delimiters) = match self {
            Self::Hermes | Self::Granite | Self::Llama3 => return parse_json_calls(&restore_parsed_floats(body)),
            Self::Kimi | Self::DeepSeek | Self::Dsml | Self::SpacedDsml => return None,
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
            let parsed = if is_string { None } else { serde_json::from_str(&restore_parsed_floats(text)).ok() };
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
            Value::String(encoded) => serde_json::from_str(&restore_parsed_floats(encoded)).ok()?,
            value => value.clone(),
        };
        Some((call["name"].as_str()?.to_owned(), arguments.is_object().then(|| arguments.to_string())?))
    };
    calls.iter().map(parse_call).collect::<Option<Vec<_>>>().filter(|calls| !calls.is_empty())
}
