//! The formats that write all calls of a reply between one pair of markers, each call with markers of its own.

use indexmap::IndexMap;
use serde_json::value::{RawValue, to_raw_value};

use super::literal::{QuoteTracker, normalize_literal};
use super::tool_call::{CallSyntax, ParsedCall, ToolCallFormat};

/// The markers of a call whose arguments are JSON.
pub struct CallMarkers {
    pub start: &'static str,
    pub separator: &'static str,
    pub end: &'static str,
}

pub const KIMI_MARKERS: CallMarkers =
    CallMarkers { start: "<|tool_call_begin|>", separator: "<|tool_call_argument_begin|>", end: "<|tool_call_end|>" };
pub const DEEPSEEK_MARKERS: CallMarkers =
    CallMarkers {
        start: "<｜tool▁call▁begin｜>", separator: "<｜tool▁sep｜>", end: "<｜tool▁call▁end｜>"
    };

/// The one token that all DSML tags contain.
pub const DSML_TOKEN: &str = "｜DSML｜";

pub struct DsmlTags {
    pub invoke_start: &'static str,
    pub invoke_end: &'static str,
    pub parameter_start: &'static str,
    pub parameter_end: &'static str,
}

pub const DSML_TAGS: DsmlTags = DsmlTags {
    invoke_start: "<｜DSML｜invoke name=\"",
    invoke_end: "</｜DSML｜invoke>",
    parameter_start: "<｜DSML｜parameter name=\"",
    parameter_end: "</｜DSML｜parameter>",
};
pub const SPACED_DSML_TAGS: DsmlTags = DsmlTags {
    invoke_start: "<｜DSML｜ invoke name=\"",
    invoke_end: "</｜DSML｜ invoke>",
    parameter_start: "<｜DSML｜ parameter name=\"",
    parameter_end: "</｜DSML｜ parameter>",
};

fn validate_name(name: &str) -> Option<String> {
    (!name.is_empty() && !name.contains(char::is_whitespace)).then(|| name.to_owned())
}

impl ToolCallFormat {
    pub fn get_dsml_tags(self) -> Option<&'static DsmlTags> {
        match self {
            Self::Dsml => Some(&DSML_TAGS),
            Self::SpacedDsml => Some(&SPACED_DSML_TAGS),
            _ => None,
        }
    }

    /// Returns `None` unless all of `body` is one or more valid calls.
    pub(super) fn parse_section(self, body: &str, syntax: CallSyntax) -> Option<Vec<ParsedCall>> {
        let (mut calls, mut remainder) = (Vec::new(), body.trim_start());
        while !remainder.is_empty() {
            let (call, rest) = self.parse_section_call(remainder, syntax)?;
            calls.push(call);
            remainder = rest.trim_start();
        }
        (!calls.is_empty()).then_some(calls)
    }

    /// Returns the call with which `text` starts, and the text after it.
    pub(super) fn parse_section_call<'a>(self, text: &'a str, syntax: CallSyntax) -> Option<(ParsedCall, &'a str)> {
        let parsed = match self {
            Self::Kimi => parse_kimi_call(text, syntax),
            Self::DeepSeek => parse_deepseek_call(text, syntax),
            _ => parse_dsml_call(text, self.get_dsml_tags()?, syntax),
        };
        // A name with a marker has run into the next call.
        parsed.filter(|((name, _), _)| !(syntax.is_strict && name.contains('<')))
    }
}

/// `split_call` receives the texts before and after the separator, and returns the name and the arguments.
fn parse_marked_call<'a>(
    text: &'a str,
    markers: &CallMarkers,
    syntax: CallSyntax,
    split_call: fn(&'a str, &'a str) -> Option<(&'a str, &'a str)>,
) -> Option<(ParsedCall, &'a str)> {
    let (head, rest) = text.strip_prefix(markers.start)?.split_once(markers.separator)?;
    let mut quotes = QuoteTracker::default();
    let (length, _) =
        rest.match_indices(markers.end).find(|&(offset, _)| !quotes.ends_inside_string(&rest[..offset]))?;
    let (name, arguments) = split_call(head.trim(), rest[..length].trim())?;
    let arguments = syntax.normalize_json(if arguments.is_empty() { "{}" } else { arguments })?;
    let arguments = RawValue::from_string(arguments).ok().filter(|value| value.get().starts_with('{'))?;
    Some(((validate_name(name)?, arguments.get().to_owned()), &rest[length + markers.end.len()..]))
}

/// A call starts with its ID, `functions.NAME:INDEX`.
fn parse_kimi_call<'a>(text: &'a str, syntax: CallSyntax) -> Option<(ParsedCall, &'a str)> {
    parse_marked_call(text, &KIMI_MARKERS, syntax, |id, arguments| {
        let name = id.rsplit_once(':').filter(|(_, index)| index.parse::<u64>().is_ok()).map_or(id, |(name, _)| name);
        Some((name.strip_prefix("functions.").unwrap_or(name), arguments))
    })
}

/// A call starts with its name. Before V3.1 it starts with `function`, and the name and a code block follow the separator.
fn parse_deepseek_call<'a>(text: &'a str, syntax: CallSyntax) -> Option<(ParsedCall, &'a str)> {
    parse_marked_call(text, &DEEPSEEK_MARKERS, syntax, |head, rest| {
        match head == "function" && !rest.starts_with('{') {
            true => {
                rest.strip_suffix("```")?.split_once("```json").map(|(name, arguments)| (name.trim(), arguments.trim()))
            }
            false => Some((head, rest)),
        }
    })
}

pub(super) fn ends_inside_dsml_value(body: &str, tags: &DsmlTags) -> bool {
    !body.trim_end().ends_with(tags.invoke_end) && body.contains(tags.parameter_start)
}

/// Each parameter says itself whether its value is a string or JSON.
fn parse_dsml_call<'a>(text: &'a str, tags: &DsmlTags, syntax: CallSyntax) -> Option<(ParsedCall, &'a str)> {
    let (name, rest) = text.strip_prefix(tags.invoke_start)?.split_once("\">")?;
    let (mut fields, mut remainder) = (IndexMap::new(), rest.trim_start());
    while let Some(parameter) = remainder.strip_prefix(tags.parameter_start) {
        let (key, rest) = parameter.split_once("\" string=\"")?;
        let (is_string, rest) = rest.split_once("\">")?;
        // A value may contain its end tag, so the tag counts only before the next parameter or the end of the call.
        let json_length = syntax.skip_json(rest, is_string == "true")?;
        let text;
        (text, remainder) = (rest.match_indices(tags.parameter_end))
            .filter(|&(offset, _)| offset >= json_length)
            .map(|(offset, tag)| (&rest[..offset], rest[offset + tag.len()..].trim_start()))
            .find(|(_, rest)| rest.starts_with(tags.parameter_start) || rest.starts_with(tags.invoke_end))?;
        if syntax.is_strict
            && (key.contains(DSML_TOKEN)
                || is_string.contains(DSML_TOKEN)
                || text[json_length..].contains(tags.parameter_start))
        {
            return None;
        }
        let json = normalize_literal(text, true).filter(|_| is_string != "true");
        let value = json.and_then(|json| RawValue::from_string(json).ok()).or_else(|| to_raw_value(text).ok())?;
        syntax.insert_argument(&mut fields, name, key, (text, value))?;
    }
    Some(((validate_name(name)?, serde_json::to_string(&fields).ok()?), remainder.strip_prefix(tags.invoke_end)?))
}
