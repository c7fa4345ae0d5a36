//! Turns generated tokens into text, reasoning and tool calls, one token at a time.

mod arguments;
mod call_sections;
mod literal;
mod quoted_calls;
mod recovery;
mod reply;
mod scanner;
mod schema;
mod tool_call;
mod tool_call_v1;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::model::TextModel;
use crate::token_table::TokenTable;
pub use arguments::{ArgumentTable, ArgumentTags, FunctionSyntax, GLM_TAGS, QWEN_CODER_TAGS, ValueSyntax};
pub use call_sections::{
    CallMarkers, DEEPSEEK_MARKERS, DSML_INVOKE_END, DSML_INVOKE_START, DSML_PARAMETER_END, DSML_PARAMETER_START,
    DSML_TOKEN, KIMI_MARKERS,
};
use reply::ReplyParser;
use scanner::MarkerScanner;
pub use schema::ToolTypes;
pub use tool_call::ToolCallFormat;

pub const REASONING_START: &str = "<think>";
pub const REASONING_END: &str = "</think>";

/// The rules that turn tokens into output. A saved request keeps its version, so that it replays as it was sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DecodingVersion {
    /// Requests saved by version 0.4.0 or earlier.
    V1,
    /// Knows the tokens of `tokenizer_config.json`, types arguments by `ToolTypes`, keeps the digits of numbers, and
    /// finds calls that contain markers or that end the turn inside reasoning.
    V2,
    /// From version 0.6.0. Keeps the calls and the prose beside a cut or malformed call, keeps text and calls in order,
    /// and marks a partial character before a stop token.
    V3,
    /// From version 0.8.0. A call is malformed if it repeats a key, has members beside its arguments, has a Python escape
    /// in a JSON string, runs into the next call, or starts inside a malformed one.
    /// Under a grammar, no substitute changes a number or a restricted string.
    #[default]
    V4,
}

fn get_version_of_unversioned_options() -> DecodingVersion {
    DecodingVersion::V1
}

/// Saved with a request. The default decodes a plain completion.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputOptions {
    #[serde(default = "get_version_of_unversioned_options")]
    pub version: DecodingVersion,
    /// Matched against the text only, not against reasoning or tool calls. Empty strings are ignored.
    pub stop_strings: Vec<String>,
    pub chat: Option<ChatOutputOptions>,
    /// Replaces the model's stop tokens for a request that was saved with another chat template. It is never saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop_token_ids: Option<Vec<u32>>,
}

impl OutputOptions {
    /// Returns whether the valid `json` is no acceptable reply to a schema, because it has a key twice.
    pub fn rejects_json(&self, json: &str) -> bool {
        self.version >= DecodingVersion::V4 && literal::has_repeated_key(json)
    }

    pub fn get_tool_call_format(&self) -> Option<ToolCallFormat> {
        self.chat.as_ref()?.tool_call_format
    }
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChatOutputOptions {
    /// Whether a reply that starts with `<think>` starts with reasoning.
    pub parses_reasoning: bool,
    /// Whether the prompt ends with `<think>`.
    pub starts_in_reasoning: bool,
    /// Whether the prompt ends with `</think>`, as it does with reasoning turned off. Only grammars depend on it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub starts_after_reasoning: bool,
    /// `None` if the request has no tools.
    pub tool_call_format: Option<ToolCallFormat>,
    /// Empty unless the format writes values without quotes.
    #[serde(default)]
    pub tool_types: ToolTypes,
    /// How the request's grammar writes unquoted values. With it, the last value of a repeated key counts in `V3`.
    /// `None` without a grammar, and up to version 0.6.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub argument_table: Option<ArgumentTable>,
    /// `ToolCallFormat::QwenCoder` only: the template writes no line feeds around a value, as MiMo's does.
    #[serde(default)]
    pub has_unpadded_values: bool,
    /// The reply continues the text of a message, so its leading whitespace counts.
    #[serde(default)]
    pub continues_text: bool,
    /// A grammar makes the reply either calls or one JSON value, in which a start marker is text.
    #[serde(default)]
    pub has_json_content: bool,
    /// Set by version 0.6.0 under a grammar: the last value of a repeated additional key counts, as in JSON.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allows_repeated_keys: bool,
    /// `ToolCallFormat::Llama3` only: the names that make an object without a marker a call. `None` allows any.
    #[serde(default)]
    pub bare_call_names: Option<Vec<String>>,
    /// Stands for the date or time that the template has printed into the prompt. It enters `system_fingerprint`.
    #[serde(default)]
    pub printed_time_hash: Option<String>,
    /// `DecodingVersion::V1` only: the (function, parameter) pairs of type string.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub string_parameters: Vec<(String, String)>,
    /// `DecodingVersion::V1` only: the pairs that are either a string or `null`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nullable_string_parameters: Vec<(String, String)>,
}

/// What one token adds to the output.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputDelta {
    pub text: String,
    pub reasoning: String,
    /// The calls that this token completes.
    pub tool_calls: Vec<ToolCall>,
    /// A stop string is complete. Later tokens add nothing.
    pub is_stopped: bool,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToolCall {
    /// From 0 in each reply.
    pub index: u32,
    pub name: String,
    /// A JSON object.
    pub arguments: String,
    /// The bytes of its delta's `text` that precede it.
    pub text_offset: usize,
}

/// How the token stream ends.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    StopToken,
    Limit,
}

#[derive(Clone)]
pub struct OutputDecoder {
    table: Arc<TokenTable>,
    stop_token_ids: Option<Vec<u32>>,
    version: DecodingVersion,
    character_count: usize,
    tool_call_count: u32,
    /// The start of a character that later tokens may complete.
    pending_bytes: Vec<u8>,
    strips_leading_space: bool,
    reply_parser: Option<ReplyParser>,
    stop_strings: Vec<String>,
    stop_scanner: MarkerScanner,
    /// The index of the stop string that is complete.
    stop_string_index: Option<usize>,
}

impl OutputDecoder {
    pub fn new(model: &TextModel, options: &OutputOptions) -> Self {
        let stop_strings = Vec::from_iter(options.stop_strings.iter().filter(|text| !text.is_empty()).cloned());
        Self {
            table: Arc::clone(model.get_table(options.version)),
            stop_token_ids: options.stop_token_ids.clone(),
            version: options.version,
            character_count: 0,
            tool_call_count: 0,
            pending_bytes: Vec::new(),
            strips_leading_space: options.chat.as_ref().is_some_and(|chat| !chat.continues_text)
                && model.get_table(options.version).adds_space_prefix,
            reply_parser: options.chat.clone().map(|chat| ReplyParser::new(chat, options.version, &stop_strings)),
            stop_strings,
            stop_scanner: MarkerScanner::default(),
            stop_string_index: None,
        }
    }

    /// Decodes the next token. With `is_last`, all held text is released, except a character that the limit cuts.
    pub fn push(&mut self, token_id: u32, is_last: bool) -> OutputDelta {
        let mut delta = OutputDelta::default();
        if self.stop_string_index.is_none() {
            let is_stop_token = self.stop_token_ids.as_ref().unwrap_or(&self.table.stop_token_ids).contains(&token_id);
            let mut text = if is_stop_token { String::new() } else { self.decode_token(token_id) };
            if is_stop_token && self.version >= DecodingVersion::V3 {
                text = String::from_utf8_lossy(&std::mem::take(&mut self.pending_bytes)).into_owned();
            }
            self.character_count += text.chars().count();
            let mut parser_stop_index = None;
            if let Some(parser) = &mut self.reply_parser {
                let ending = is_last.then_some(if is_stop_token { Ending::StopToken } else { Ending::Limit });
                parser.parse_text(text, ending, &mut delta);
                parser_stop_index = parser
                    .get_matched_stop_string()
                    .and_then(|matched| self.stop_strings.iter().position(|string| string == matched));
                text = std::mem::take(&mut delta.text);
            }
            self.apply_stop_strings(&text, is_last || parser_stop_index.is_some(), &mut delta);
            self.stop_string_index = self.stop_string_index.or(parser_stop_index);
            self.tool_call_count += delta.tool_calls.len() as u32;
        }
        delta.is_stopped = self.stop_string_index.is_some();
        delta
    }

    /// Writes `text` up to any stop string to `delta`. A call ends the text before it, so no stop string spans a call.
    fn apply_stop_strings(&mut self, text: &str, is_last: bool, delta: &mut OutputDelta) {
        let (keeps_order, mut offset) = (self.version >= DecodingVersion::V3, 0);
        for index in 0.. {
            let next_call = delta.tool_calls.get_mut(index).filter(|_| keeps_order);
            let end = next_call.as_ref().map_or(text.len(), |call| call.text_offset);
            let scan =
                self.stop_scanner.scan_text(&text[offset..end], &self.stop_strings, is_last || next_call.is_some());
            delta.text.push_str(&scan.before);
            self.stop_string_index = scan.marker_index;
            match next_call.filter(|_| scan.marker_index.is_none()) {
                Some(call) => (call.text_offset, offset) = (delta.text.len(), end),
                None if keeps_order => return delta.tool_calls.truncate(index),
                None => return delta.tool_calls.iter_mut().for_each(|call| call.text_offset = delta.text.len()),
            }
        }
    }

    /// Returns the number of characters in the tokens so far, including those that are held back.
    pub fn get_character_count(&self) -> usize {
        self.character_count
    }

    /// Returns the stop string that ended the text.
    pub fn get_matched_stop_string(&self) -> Option<&str> {
        self.stop_string_index.map(|index| self.stop_strings[index].as_str())
    }

    /// Returns whether text is held back that later tokens may turn into tool calls.
    pub fn is_inside_call(&self) -> bool {
        self.reply_parser.as_ref().is_some_and(ReplyParser::is_inside_call)
    }

    /// Returns the calls whose JSON object is complete, and which later text or the token limit will release.
    pub fn list_pending_calls(&self) -> Vec<ToolCall> {
        let mut delta = OutputDelta::default();
        if let Some(parser) = self.reply_parser.as_ref().filter(|parser| parser.has_pending_call()) {
            parser.clone().parse_text(String::new(), Some(Ending::Limit), &mut delta);
        }
        delta.tool_calls
    }

    /// Returns the number of complete tool calls so far.
    pub fn get_tool_call_count(&self) -> u32 {
        self.tool_call_count
    }

    /// Returns the characters that the token completes. Bytes that cannot be part of one become U+FFFD.
    fn decode_token(&mut self, token_id: u32) -> String {
        let Some(entry) = self.table.entries.get(token_id as usize) else { return String::new() };
        if entry.is_special && !self.reply_parser.as_ref().is_some_and(|parser| parser.is_marker(&entry.bytes)) {
            return String::new();
        }
        let mut bytes = &*entry.bytes;
        if std::mem::take(&mut self.strips_leading_space) {
            bytes = bytes.strip_prefix(b" ").unwrap_or(bytes);
        }
        self.pending_bytes.extend_from_slice(bytes);
        let tail = self.pending_bytes.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
        let is_incomplete = str::from_utf8(tail).is_err_and(|error| error.error_len().is_none());
        let complete_length = self.pending_bytes.len() - if is_incomplete { tail.len() } else { 0 };
        let text = String::from_utf8_lossy(&self.pending_bytes[..complete_length]).into_owned();
        self.pending_bytes.drain(..complete_length);
        text
    }
}
