//! The forms in which models write tool calls.

use std::ops::Range;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::arguments::{ArgumentTable, ArgumentTags, GLM_TAGS, QWEN_CODER_TAGS, ValueSyntax};
use super::call_sections::{DSML_TAGS, DSML_TOKEN, SPACED_DSML_TAGS, ends_inside_dsml_value};
use super::literal::{QuoteTracker, has_ambiguous_escape, has_repeated_key, measure_json, normalize_literal};
use super::schema::ToolTypes;
use super::{ChatOutputOptions, DecodingVersion};

/// Each invalid call can cost one pass over the text, so this keeps `find_calls` linear.
pub(super) const MAX_INVALID_CALL_COUNT: usize = 16;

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
    /// `<|tool_call_begin|>functions.f:0<|tool_call_argument_begin|>{"k": "v"}<|tool_call_end|>`. This format and the
    /// next three have one pair of further markers around all calls.
    Kimi,
    /// `<｜tool▁call▁begin｜>f<｜tool▁sep｜>{"k": "v"}<｜tool▁call▁end｜>`
    DeepSeek,
    /// `<｜DSML｜invoke name="f"><｜DSML｜parameter name="k" string="true">v</｜DSML｜parameter></｜DSML｜invoke>`
    Dsml,
    /// `Dsml` with a space after each `｜DSML｜`, and `calls` for `function_calls`.
    SpacedDsml,
}

/// A function name, and its arguments as JSON.
pub(super) type ParsedCall = (String, String);

/// The calls between one pair of markers.
pub(super) struct CallBlock {
    /// Includes the markers.
    pub range: Range<usize>,
    pub calls: Vec<ParsedCall>,
}

/// What parsing needs to know about a request, besides its format.
#[derive(Clone, Copy)]
pub(super) struct CallSyntax<'a> {
    pub types: &'a ToolTypes,
    pub argument_table: Option<&'a ArgumentTable>,
    /// For a function outside `argument_table`, `types` says which values are JSON. Otherwise all are text.
    pub infers_value_syntax: bool,
    pub has_unpadded_values: bool,
    pub allows_repeated_keys: bool,
    pub bare_call_names: Option<&'a [String]>,
    /// From `DecodingVersion::V3`: a call is malformed if its arguments would lack a part of its text.
    pub is_strict: bool,
    /// From `DecodingVersion::V4`: a call is also malformed if its text has several readings, of which one would be lost.
    pub rejects_ambiguity: bool,
    /// The result only shows where a call ends, so any key may repeat.
    pub is_measuring: bool,
}

impl<'o> CallSyntax<'o> {
    pub(super) fn new(options: &'o ChatOutputOptions, version: DecodingVersion) -> Self {
        Self {
            types: &options.tool_types,
            argument_table: options.argument_table.as_ref(),
            infers_value_syntax: true,
            has_unpadded_values: options.has_unpadded_values,
            allows_repeated_keys: options.allows_repeated_keys,
            bare_call_names: options.bare_call_names.as_deref(),
            is_strict: version >= DecodingVersion::V3,
            rejects_ambiguity: version >= DecodingVersion::V4,
            is_measuring: false,
        }
    }

    /// Returns the rules that find the extent of an ambiguous call, or `None` if these rules accept such a call.
    pub(super) fn allow_ambiguity(self) -> Option<Self> {
        self.rejects_ambiguity.then_some(Self { rejects_ambiguity: false, is_measuring: true, ..self })
    }

    /// Returns whether `json`, which was normalized from `text`, cannot stand for it. Under a grammar, the validator
    /// instead fails the reply at a repeated key.
    fn is_ambiguous(self, text: &str, json: &str) -> bool {
        self.rejects_ambiguity
            && (has_ambiguous_escape(text) || self.argument_table.is_none() && has_repeated_key(json))
    }

    /// Like `normalize_literal`, for the JSON of a call or of its arguments.
    pub(super) fn normalize_json(self, text: &str) -> Option<String> {
        normalize_literal(text, true).filter(|json| !self.is_ambiguous(text, json))
    }

    fn get_value_syntax(self, function: &str, key: &str) -> ValueSyntax {
        match self.argument_table.and_then(|table| table.get(function)) {
            Some(syntax) => *syntax.properties.get(key).unwrap_or(&syntax.additional_properties),
            None if self.infers_value_syntax && !self.types.allows_json_like_string(function, key) => ValueSyntax::Json,
            None => ValueSyntax::Text,
        }
    }

    /// Returns the length of the JSON with which `text` starts, in whose strings tags are text, or else 0. Returns `None` if
    /// `text` ends inside that JSON.
    pub(super) fn skip_json(self, text: &str, may_be_string: bool) -> Option<usize> {
        match (self.is_strict && !may_be_string).then(|| measure_json(text)).flatten() {
            Some(Err(error)) if error.is_eof() => None,
            result => Some(result.and_then(Result::ok).unwrap_or(0)),
        }
    }

    /// Returns `None` if the call is malformed, because it has given `key` another value, or `text` has another
    /// reading than `value`.
    pub(super) fn insert_argument<'a>(
        self,
        arguments: &mut IndexMap<&'a str, Box<RawValue>>,
        function: &str,
        key: &'a str,
        (text, value): (&str, Box<RawValue>),
    ) -> Option<()> {
        let is_verbatim = || serde_json::from_str::<String>(value.get()).is_ok_and(|string| string == text);
        if self.is_ambiguous(text, value.get()) && !is_verbatim() {
            return None;
        }
        let is_lost = arguments.insert(key, value).is_some_and(|earlier| earlier.get() != arguments[key].get());
        // Requests of version 0.6.0 have no validator, so a declared key's second value may be text of another argument.
        let may_repeat = self.is_measuring
            || self.argument_table.is_some()
            || self.allows_repeated_keys && !self.types.forbids_repeated_key(function, key);
        (!(is_lost && self.is_strict) || may_repeat && !self.rejects_ambiguity).then_some(())
    }
}

/// The state of `ends_inside_value` for one growing call.
#[derive(Clone, Default)]
pub(super) struct ValueTracker {
    quotes: QuoteTracker,
    /// How often the whole call was parsed.
    parse_count: usize,
}

pub(super) const FUNCTION_START: &str = "<function=";
pub(super) const FUNCTION_END: &str = "</function>";

impl ToolCallFormat {
    /// Recognizes the format by the markup that a chat template teaches the model.
    pub(crate) fn detect(template_source: &str) -> Option<Self> {
        let signatures = [
            ("<|tool_calls_section_begin|>", Self::Kimi),
            (SPACED_DSML_TAGS.invoke_start, Self::SpacedDsml),
            (DSML_TOKEN, Self::Dsml),
            ("<｜tool▁calls▁begin｜>", Self::DeepSeek),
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
    pub fn get_start_markers(self) -> &'static [&'static str] {
        match self {
            Self::Hermes => &["<tool_call>", "<|tool_call|>"],
            Self::Glm | Self::QwenCoder => &["<tool_call>"],
            Self::Granite => &["<|tool_call|>"],
            Self::Llama3 => &["<|python_tag|>"],
            Self::Kimi => &["<|tool_calls_section_begin|>"],
            Self::DeepSeek => &["<｜tool▁calls▁begin｜>"],
            Self::Dsml => &["<｜DSML｜function_calls>"],
            Self::SpacedDsml => &["<｜DSML｜ calls>"],
        }
    }

    pub fn get_end_marker(self) -> Option<&'static str> {
        match self {
            Self::Hermes | Self::Glm | Self::QwenCoder => Some("</tool_call>"),
            Self::Granite | Self::Llama3 => None,
            Self::Kimi => Some("<|tool_calls_section_end|>"),
            Self::DeepSeek => Some("<｜tool▁calls▁end｜>"),
            Self::Dsml => Some("</｜DSML｜function_calls>"),
            Self::SpacedDsml => Some("</｜DSML｜ calls>"),
        }
    }

    /// Returns whether a special token with these bytes is only a part of the start marker.
    pub(super) fn is_marker_part(self, bytes: &[u8]) -> bool {
        self.get_dsml_tags().is_some() && bytes == DSML_TOKEN.as_bytes()
    }

    /// Returns whether each call is one JSON object with the function's name.
    pub fn has_json_calls(self) -> bool {
        matches!(self, Self::Hermes | Self::Granite | Self::Llama3)
    }

    pub(crate) fn has_unquoted_values(self) -> bool {
        self.get_argument_tags().is_some()
    }

    /// Returns whether `body`, the text after a start marker, ends inside a value, where any marker is text. For one
    /// growing `body`, pass the same `tracker`.
    pub(super) fn ends_inside_value(self, body: &str, syntax: CallSyntax, tracker: &mut ValueTracker) -> bool {
        if self.lacks_value_end(body, &mut tracker.quotes) {
            return true;
        }
        // The closing tags may be text of a string in an argument that is JSON. Each value follows a tag.
        let is_open_json = |(offset, _)| {
            measure_json(&body[offset + 1..]).is_some_and(|result| result.is_err_and(|error| error.is_eof()))
        };
        tracker.parse_count += 1;
        syntax.is_strict
            && (self.has_unquoted_values() || self.get_dsml_tags().is_some())
            && tracker.parse_count <= MAX_INVALID_CALL_COUNT
            && self.parse_calls(body, true, syntax).is_none()
            && body.match_indices('>').any(is_open_json)
    }

    fn lacks_value_end(self, body: &str, quotes: &mut QuoteTracker) -> bool {
        let (arguments, tags) = match self {
            Self::Glm => (body.trim_end(), GLM_TAGS),
            Self::QwenCoder => (body.trim_end().strip_suffix(FUNCTION_END).unwrap_or(body).trim_end(), QWEN_CODER_TAGS),
            Self::Kimi | Self::DeepSeek => return quotes.ends_inside_string(body),
            Self::Dsml => return ends_inside_dsml_value(body, &DSML_TAGS),
            Self::SpacedDsml => return ends_inside_dsml_value(body, &SPACED_DSML_TAGS),
            _ => return body.trim_start().starts_with(['{', '[']) && quotes.ends_inside_string(body),
        };
        let is_closed =
            arguments.ends_with(tags.value_end) && (self == Self::Glm || arguments.len() < body.trim_end().len());
        !is_closed && body.contains(tags.key_start)
    }

    /// Returns the valid calls in `text`. The last one may lack its end marker.
    pub(super) fn find_calls(self, text: &str, syntax: CallSyntax) -> Vec<CallBlock> {
        let mut markers: Vec<(usize, &str)> =
            self.get_start_markers().iter().flat_map(|marker| text.match_indices(marker)).collect();
        markers.sort_unstable();
        let (mut blocks, mut invalid_count, mut parsed_length) = (Vec::new(), 0, 0);
        for (start, marker) in markers {
            if invalid_count == MAX_INVALID_CALL_COUNT || start < parsed_length {
                continue;
            }
            let (rest, mut tracker) = (&text[start + marker.len()..], ValueTracker::default());
            let mut end_markers = self.get_end_marker().into_iter().flat_map(|marker| rest.match_indices(marker));
            let (body_length, end_marker) = end_markers
                .find(|&(offset, _)| !self.ends_inside_value(&rest[..offset], syntax, &mut tracker))
                .unwrap_or((rest.len(), ""));
            let range = start..start + marker.len() + body_length + end_marker.len();
            let parse_body = |syntax| self.parse_calls(&rest[..body_length], true, syntax);
            let calls = parse_body(syntax);
            // A start marker inside an ambiguous call is text of one of its values.
            if calls.is_some() || syntax.allow_ambiguity().and_then(parse_body).is_some() {
                parsed_length = range.end;
            }
            match calls {
                Some(calls) => blocks.push(CallBlock { range, calls }),
                None => invalid_count += 1,
            }
        }
        blocks
    }

    /// Parses the text between the markers. Returns `None` unless all of it is one or more valid calls.
    pub(super) fn parse_calls(self, body: &str, has_marker: bool, syntax: CallSyntax) -> Option<Vec<ParsedCall>> {
        let body = body.trim();
        let ((name, arguments), tags) = match self {
            Self::Hermes | Self::Granite | Self::Llama3 => return parse_json_calls(body, has_marker, syntax),
            Self::Kimi | Self::DeepSeek | Self::Dsml | Self::SpacedDsml => return self.parse_section(body, syntax),
            Self::Glm => (body.split_at(body.find('<').unwrap_or(body.len())), GLM_TAGS),
            Self::QwenCoder => {
                (body.strip_prefix(FUNCTION_START)?.strip_suffix(FUNCTION_END)?.split_once('>')?, QWEN_CODER_TAGS)
            }
        };
        let name = name.trim();
        // Prose that mentions the start marker need not have whitespace.
        let is_identifier = name.chars().all(|next| next.is_ascii_alphanumeric() || "_-.:/".contains(next))
            && name.contains(char::is_alphanumeric);
        let is_prose = syntax.rejects_ambiguity && !is_identifier && !syntax.types.has_function(name);
        if name.is_empty() || name.contains(char::is_whitespace) || is_prose {
            return None;
        }
        let (mut fields, mut remainder) = (IndexMap::new(), arguments.trim_start());
        while !remainder.is_empty() {
            let (key, after_key) = remainder.strip_prefix(tags.key_start)?.split_once(tags.key_end)?;
            let (_, value_and_rest) =
                after_key.split_once(tags.value_start).filter(|(gap, _)| !syntax.is_strict || gap.trim().is_empty())?;
            // A value may contain its end tag, so the tag counts only before the next key or the end of the call.
            let json_length =
                syntax.skip_json(value_and_rest, syntax.get_value_syntax(name, key) == ValueSyntax::Text)?;
            let mut text;
            (text, remainder) = (value_and_rest.match_indices(tags.value_end))
                .filter(|&(offset, _)| offset >= json_length)
                .map(|(offset, tag)| (&value_and_rest[..offset], value_and_rest[offset + tag.len()..].trim_start()))
                .find(|(_, rest)| {
                    rest.is_empty() || rest.starts_with(tags.key_start) || self.starts_next_function(rest)
                })?;
            // This value lacks its end tag, and has run into the arguments of the next call.
            let start_marker = if syntax.is_strict { self.get_start_markers()[0] } else { "" };
            let next_call = text[json_length..]
                .split_once(self.get_end_marker()?)
                .and_then(|(_, rest)| rest.split_once(start_marker));
            let has_call_opening = syntax.rejects_ambiguity && self.lacks_end_marker(&text[json_length..], tags);
            if next_call.is_some_and(|(_, rest)| rest.contains(tags.key_start)) || has_call_opening {
                return None;
            }
            if self == Self::QwenCoder && !syntax.has_unpadded_values {
                text = text.strip_prefix('\n').unwrap_or(text);
                text = text.strip_suffix('\n').unwrap_or(text);
            }
            let value = syntax.types.convert_argument(name, key, text, self == Self::QwenCoder);
            syntax.insert_argument(&mut fields, name, key, (text, value))?;
        }
        Some(vec![(name.to_owned(), serde_json::to_string(&fields).ok()?)])
    }

    /// Returns whether `value` holds the end of its call's arguments, directly followed by the next call.
    fn lacks_end_marker(self, value: &str, tags: ArgumentTags) -> bool {
        let start_marker = self.get_start_markers()[0];
        value.match_indices(start_marker).any(|(offset, _)| {
            let (before, after) = (value[..offset].trim_end(), &value[offset + start_marker.len()..]);
            before.strip_suffix(FUNCTION_END).unwrap_or(before).trim_end().ends_with(tags.value_end)
                && self.can_start_call(after)
                && after.split_once(tags.key_start).is_some_and(|(_, rest)| rest.contains(tags.key_end))
        })
    }

    /// A block with a second function is invalid, rather than one call whose last value holds that function.
    fn starts_next_function(self, text: &str) -> bool {
        self == Self::QwenCoder
            && text.strip_prefix(FUNCTION_END).is_some_and(|rest| rest.trim_start().starts_with(FUNCTION_START))
    }
}

/// Returns whether a call object has a member that may be an argument outside its arguments.
fn has_misplaced_member(fields: &IndexMap<String, &RawValue>) -> bool {
    let arguments_index = fields.get_index_of("arguments").or(fields.get_index_of("parameters"));
    fields.iter().enumerate().any(|(index, (key, value))| match key.as_str() {
        "name" => false,
        "type" => value.get() != "\"function\"",
        "id" => Some(index) > arguments_index && !value.get().starts_with("\"call"),
        _ => Some(index) != arguments_index,
    })
}

/// Accepts one call, an array of calls, or calls separated by whitespace or semicolons. Without `has_marker`, an object
/// that has only a name is ordinary JSON content.
pub(super) fn parse_json_calls(body: &str, has_marker: bool, syntax: CallSyntax) -> Option<Vec<ParsedCall>> {
    let json = syntax.normalize_json(body)?;
    let (mut remainder, mut calls) = (json.as_str(), Vec::new());
    while !remainder.is_empty() {
        let mut values = serde_json::Deserializer::from_str(remainder).into_iter::<&RawValue>();
        let value = values.next()?.ok()?;
        calls.extend(serde_json::from_str::<Vec<&RawValue>>(value.get()).unwrap_or_else(|_| vec![value]));
        remainder = remainder[values.byte_offset()..].trim_start_matches([';', ' ']);
    }
    let parse_call = |call: &&RawValue| {
        let fields: IndexMap<String, &RawValue> = serde_json::from_str(call.get()).ok()?;
        if syntax.rejects_ambiguity && has_misplaced_member(&fields) {
            return None;
        }
        let arguments = match fields.get("arguments").or(fields.get("parameters")).map(|value| value.get()) {
            None if has_marker && fields.len() == 1 => "{}".to_owned(),
            Some("null" | "\"\"") if has_marker => "{}".to_owned(),
            json => match serde_json::from_str::<String>(json?) {
                Ok(encoded) => RawValue::from_string(syntax.normalize_json(&encoded)?).ok()?.get().to_owned(),
                Err(_) => json?.to_owned(),
            },
        };
        let name = serde_json::from_str(fields.get("name")?.get()).ok()?;
        arguments.starts_with('{').then_some((name, arguments))
    };
    calls.iter().map(parse_call).collect::<Option<Vec<_>>>().filter(|calls| !calls.is_empty())
}
