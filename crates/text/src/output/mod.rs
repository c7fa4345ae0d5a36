//! Turns generated tokens into text, reasoning and tool calls, one token at a time.

mod arguments;
mod call_sections;
mod literal;
mod markup_stops;
mod quoted_calls;
mod recovery;
mod reply;
mod scanner;
mod schema;
mod tool_call;
mod tool_call_v1;
mod trailing_prose;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::model::TextModel;
use crate::token_table::TokenTable;
pub use arguments::{ArgumentTable, ArgumentTags, FunctionSyntax, GLM_TAGS, QWEN_CODER_TAGS, ValueSyntax};
pub use call_sections::{
    CallMarkers, DEEPSEEK_MARKERS, DSML_TAGS, DSML_TOKEN, DsmlTags, KIMI_MARKERS, SPACED_DSML_TAGS,
};
use markup_stops::{MarkupStops, Piece, PieceKind};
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
    V4,
    /// From version 0.9.0. After one malformed call, the rest of the reply is content. Stop strings match control tokens
    /// and markers, and apply after a call without an end marker.
    #[default]
    V5,
}

fn get_version_of_unversioned_options() -> DecodingVersion {
    DecodingVersion::V1
}

/// Saved with a request. The default decodes a plain completion.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputOptions {
    #[serde(default = "get_version_of_unversioned_options")]
    pub version: DecodingVersion,
    /// Matched against the text only, not against reasoning or tool calls, unless one spells a control token or a marker.
    /// Empty strings are ignored.
    pub stop_strings: Vec<String>,
    /// Tokens beside the model's stop tokens that end the reply, as stop strings do.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub additional_stop_token_ids: Vec<u32>,
    pub chat: Option<ChatOutputOptions>,
    /// Replaces the model's stop tokens for a request that was saved with another chat template. It is never saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop_token_ids: Option<Vec<u32>>,
}

impl OutputOptions {
    /// Returns whether `OutputDelta::is_stopped` can end the reply before the engine does.
    pub fn needs_stop_detector(&self) -> bool {
        !self.stop_strings.is_empty() || self.has_single_call()
    }

    fn has_single_call(&self) -> bool {
        self.chat.as_ref().is_some_and(|chat| chat.has_single_call)
    }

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
    /// The reply ends with its first call. A grammar needs no such limit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_single_call: bool,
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
    /// A stop string, an additional stop token or the only allowed call has ended the reply. Later tokens add nothing.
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
    /// `Some` from `DecodingVersion::V5`, for a request with stop strings or additional stop tokens.
    markup_stops: Option<MarkupStops>,
    additional_stop_token_ids: Vec<u32>,
    has_single_call: bool,
    is_stopped: bool,
}

impl OutputDecoder {
    pub fn new(model: &TextModel, options: &OutputOptions) -> Self {
        let stop_strings = Vec::from_iter(options.stop_strings.iter().filter(|text| !text.is_empty()).cloned());
        let has_stops = !stop_strings.is_empty() || !options.additional_stop_token_ids.is_empty();
        Self {
            markup_stops: (has_stops && options.version >= DecodingVersion::V5)
                .then(|| MarkupStops::new(model.get_table(options.version), options)),
            additional_stop_token_ids: options.additional_stop_token_ids.clone(),
            has_single_call: options.has_single_call(),
            is_stopped: false,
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
        if !self.is_stopped {
            let is_stop_token = self.stop_token_ids.as_ref().unwrap_or(&self.table.stop_token_ids).contains(&token_id);
            let ending = is_last.then_some(if is_stop_token { Ending::StopToken } else { Ending::Limit });
            let mut text = String::new();
            if is_stop_token && self.version >= DecodingVersion::V3 {
                text = String::from_utf8_lossy(&std::mem::take(&mut self.pending_bytes)).into_owned();
            } else if !is_stop_token && !self.is_hidden_token(token_id) {
                text = self.decode_token(token_id);
            }
            self.character_count += text.chars().count();
            let mut matched_string = None;
            match self.markup_stops.is_some() {
                true => {
                    matched_string = self.parse_until_markup_stop(token_id, is_stop_token, text, ending, &mut delta)
                }
                false => self.parse_text(text, ending, &mut delta),
            }
            let parser_match = self.reply_parser.as_ref().and_then(ReplyParser::get_matched_stop_string);
            let stop_index = (parser_match.or(matched_string.as_deref()))
                .and_then(|matched| self.stop_strings.iter().position(|string| string == matched));
            if self.has_single_call
                && let Some(call) = delta.tool_calls.first()
            {
                delta.text.truncate(call.text_offset);
                delta.tool_calls.truncate(1);
                self.is_stopped = true;
            }
            let text = std::mem::take(&mut delta.text);
            self.apply_stop_strings(&text, is_last || self.is_stopped || stop_index.is_some(), &mut delta);
            self.stop_string_index = self.stop_string_index.or(stop_index);
            self.is_stopped |= self.stop_string_index.is_some();
            self.tool_call_count += delta.tool_calls.len() as u32;
        }
        delta.is_stopped = self.is_stopped;
        delta
    }

    fn parse_text(&mut self, text: String, ending: Option<Ending>, delta: &mut OutputDelta) {
        match &mut self.reply_parser {
            Some(parser) => parser.parse_text(text, ending, delta),
            None => delta.text.push_str(&text),
        }
    }

    /// Like `parse_text` for the `text` of `token_id`, but passes it through `markup_stops`. Returns the stop string that
    /// has ended the reply.
    fn parse_until_markup_stop(
        &mut self,
        token_id: u32,
        is_stop_token: bool,
        text: String,
        ending: Option<Ending>,
        delta: &mut OutputDelta,
    ) -> Option<String> {
        let entry = self.table.entries.get(token_id as usize);
        let spelling = entry.map(|entry| String::from_utf8_lossy(&entry.bytes).into_owned()).unwrap_or_default();
        let is_control_token = !is_stop_token && entry.is_some_and(|entry| entry.is_special);
        let is_additional_stop = !is_stop_token && self.additional_stop_token_ids.contains(&token_id);
        // A stop string such as `<|` stands for each control token that starts with it.
        let prefix = (is_control_token && !self.is_marker(&spelling))
            .then(|| self.stop_strings.iter().find(|string| spelling.starts_with(*string) && spelling != **string))
            .flatten()
            .cloned();
        let is_cut = is_additional_stop || prefix.is_some();
        let (stops, mut pieces) = (self.markup_stops.as_mut().expect("the caller has checked it"), Vec::new());
        let has_spelling = !is_cut && (is_stop_token || is_control_token);
        let is_last = is_cut || ending.is_some();
        let mut matched =
            stops.push_piece(Piece { text, kind: PieceKind::Text }, is_last && !has_spelling, &mut pieces);
        if has_spelling && matched.is_none() {
            let kind = if is_stop_token { PieceKind::StopToken } else { PieceKind::ControlToken };
            matched = stops.push_piece(Piece { text: spelling.clone(), kind }, is_last, &mut pieces);
        }
        for Piece { text, kind } in pieces {
            if kind == PieceKind::Text || kind == PieceKind::ControlToken && self.is_marker(&text) {
                self.parse_text(text, None, delta);
            }
        }
        self.is_stopped = is_cut || matched.is_some();
        // A call that a stop ends with its end marker is complete. Any other open call is cut, as by the token limit.
        let stop_text = matched.as_ref().or(is_additional_stop.then_some(&spelling));
        let call_end = stop_text.zip(self.reply_parser.as_ref()).and_then(|(text, parser)| parser.find_call_end(text));
        let call_end = call_end.unwrap_or_default().to_owned();
        self.parse_text(call_end, ending.or(self.is_stopped.then_some(Ending::Limit)), delta);
        matched.or(prefix)
    }

    fn is_marker(&self, spelling: impl AsRef<[u8]>) -> bool {
        self.reply_parser.as_ref().is_some_and(|parser| parser.is_marker(spelling.as_ref()))
    }

    /// Returns whether the token adds no text now. `markup_stops` may still release a control token as a marker.
    fn is_hidden_token(&self, token_id: u32) -> bool {
        let entry = self.table.entries.get(token_id as usize);
        self.additional_stop_token_ids.contains(&token_id)
            || entry
                .is_none_or(|entry| entry.is_special && (self.markup_stops.is_some() || !self.is_marker(&entry.bytes)))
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
        let mut bytes = &*self.table.entries[token_id as usize].bytes;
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
