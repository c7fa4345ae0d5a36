//! Log-probabilities in OpenAI's two shapes. They are written straight from the tokens, since a tree of JSON values would
//! take 25 times the memory of its text.

use std::borrow::Cow;

use caldera_engine::TokenLogprobs;
use caldera_text::TextModel;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use crate::delivery::output::OutputToken;
use crate::delivery::presentation::RequestView;
use crate::parse::Endpoint;

/// OpenAI's value for a token that is practically impossible. JSON has no infinity.
const MIN_LOGPROB: f32 = -9999.0;

/// The `logprobs` member of a choice.
pub struct Logprobs<'a> {
    request: &'a RequestView,
    tokens: &'a [OutputToken],
}

/// Serializes the items of an iterator as an array.
struct SerializedIterator<I>(I);

impl<I: Iterator<Item: Serialize> + Clone> Serialize for SerializedIterator<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

#[derive(Serialize)]
struct ChatEntry<'a> {
    token: Cow<'a, str>,
    logprob: f64,
    bytes: &'a [u8],
    #[serde(skip_serializing_if = "Option::is_none")]
    top_logprobs: Option<Vec<ChatEntry<'a>>>,
}

/// The most likely tokens and the sampled one, by their text.
struct TopLogprobs<'a> {
    text_model: &'a TextModel,
    sampled_token_id: Option<u32>,
    logprobs: &'a TokenLogprobs,
}

impl Serialize for TopLogprobs<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut entries: Vec<(Cow<str>, f64)> = Vec::new();
        let sampled_entry = self.sampled_token_id.map(|token_id| (token_id, self.logprobs.logprob));
        for &(token_id, logprob) in self.logprobs.top_logprobs.iter().chain(&sampled_entry) {
            let text = format_token_bytes(self.text_model.get_token_bytes(token_id));
            // Of two tokens with one text, the likelier counts.
            if entries.iter().all(|(other_text, _)| *other_text != text) {
                entries.push((text, convert_logprob(logprob)));
            }
        }
        serializer.collect_map(entries)
    }
}

impl<'a> Logprobs<'a> {
    /// Returns `None` if the request did not ask for log-probabilities.
    pub fn new(request: &'a RequestView, tokens: &'a [OutputToken]) -> Option<Self> {
        tokens.first()?.token.logprobs.is_some().then_some(Self { request, tokens })
    }
}

impl Serialize for Logprobs<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let RequestView { text_model, presentation, .. } = self.request;
        let entries = self.tokens.iter().filter_map(|output| Some((output.token.id, output.token.logprobs.as_ref()?)));
        // A request of version 0.4.0 replays as it was sent: without `refusal`, and with only the likeliest tokens.
        let is_current = presentation.system_fingerprint.is_some();
        let mut members = serializer.serialize_map(None)?;
        if presentation.endpoint == Endpoint::ChatCompletions {
            let create_entry = |token_id, logprob, top_logprobs| {
                let bytes = text_model.get_token_bytes(token_id);
                ChatEntry { token: format_token_bytes(bytes), logprob: convert_logprob(logprob), bytes, top_logprobs }
            };
            let content = entries.map(|(token_id, TokenLogprobs { logprob, top_logprobs })| {
                let alternatives =
                    top_logprobs.iter().map(|&(token_id, logprob)| create_entry(token_id, logprob, None));
                create_entry(token_id, *logprob, Some(alternatives.collect()))
            });
            members.serialize_entry("content", &SerializedIterator(content))?;
            if is_current {
                members.serialize_entry("refusal", &())?;
            }
            return members.end();
        }
        // The first token of an echoed prompt has no probability.
        let echo = presentation.echo.as_ref().filter(|_| self.tokens[0].index == 0);
        let leading_ids = echo.iter().flat_map(|echo| &echo.leading_token_ids).copied();
        let token_ids = leading_ids.clone().chain(entries.clone().map(|(token_id, _)| token_id));
        let first_scored_index = usize::from(echo.is_some_and(|echo| echo.leading_token_ids.is_empty()));
        let entries = entries.enumerate().map(|(index, entry)| (index >= first_scored_index).then_some(entry));
        let logprobs = entries.clone().map(|entry| Some(convert_logprob(entry?.1.logprob)));
        let top_logprobs = entries.map(|entry| {
            let (token_id, logprobs) = entry?;
            Some(TopLogprobs { text_model, sampled_token_id: is_current.then_some(token_id), logprobs })
        });
        let offsets = self.tokens.iter().map(|output| output.text_offset);
        members.serialize_entry(
            "tokens",
            &SerializedIterator(token_ids.map(|id| format_token_bytes(text_model.get_token_bytes(id)))),
        )?;
        members.serialize_entry(
            "token_logprobs",
            &SerializedIterator(leading_ids.clone().map(|_| None).chain(logprobs)),
        )?;
        members.serialize_entry(
            "top_logprobs",
            &SerializedIterator(leading_ids.clone().map(|_| None).chain(top_logprobs)),
        )?;
        members.serialize_entry("text_offset", &SerializedIterator(leading_ids.map(|_| 0).chain(offsets)))?;
        members.end()
    }
}

/// A client that reads the digits of the widened value as binary64 gets the exact binary32 value.
fn convert_logprob(logprob: f32) -> f64 {
    logprob.max(MIN_LOGPROB).into()
}

/// Writes a part of a character as OpenAI does: `bytes:\xe2\x89`.
fn format_token_bytes(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map_or_else(|_| format!("bytes:{}", bytes.escape_ascii()).into(), Cow::from)
}
