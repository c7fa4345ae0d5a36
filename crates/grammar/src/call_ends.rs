//! Finds the tokens that complete a call's end marker or its JSON object.
//!
//! The decoder can deliver the call with such a token, and a client may run it at once. The token is therefore tentative: it
//! is released only after the next mask, which fails if the call is invalid.

use caldera_text::ToolCallFormat;
use llguidance::toktrie::{SimpleVob, TokTrie};

use crate::recognizer::ValueRecognizer;
use crate::terminators::contains_bytes;
use crate::vocabulary::MaskFactory;

pub struct CallEndTokens {
    /// Without whitespace, like `iterate_token_bytes`.
    marker: Vec<u8>,
    /// Entry `length` has the tokens that complete `marker` after its first `length` bytes.
    token_ids: Vec<Vec<u32>>,
}

/// Omits whitespace, which may separate two braces.
fn iterate_token_bytes(trie: &TokTrie, token_id: u32) -> impl DoubleEndedIterator<Item = u8> {
    let is_text = |byte: &u8| *byte != TokTrie::SPECIAL_TOKEN_MARKER && !byte.is_ascii_whitespace();
    trie.token(token_id).iter().copied().filter(is_text)
}

pub fn list_call_end_tokens(factory: &MaskFactory, format: ToolCallFormat) -> Vec<CallEndTokens> {
    let tag = format.get_call_end_marker().map(|marker| (marker, &factory.tag_token_ids));
    // The arguments are the last member of a JSON call. At a token limit, that call needs no end marker.
    let braces = format.has_json_calls().then_some(("}}", &factory.closing_brace_token_ids));
    tag.into_iter().chain(braces).map(|(marker, ids)| CallEndTokens::new(factory.get_trie(), marker, ids)).collect()
}

impl CallEndTokens {
    /// `candidate_ids` includes each token with the last byte of `marker`.
    fn new(trie: &TokTrie, marker: &str, candidate_ids: &[u32]) -> Self {
        let marker = Vec::from_iter(marker.bytes().filter(|byte| !byte.is_ascii_whitespace()));
        let candidates =
            Vec::from_iter(candidate_ids.iter().map(|&id| (id, Vec::from_iter(iterate_token_bytes(trie, id)))));
        let list_token_ids = |length: usize| {
            let completes_marker = |text: &[u8]| {
                if length == 0 { contains_bytes(text, &marker) } else { text.starts_with(&marker[length..]) }
            };
            candidates.iter().filter(|(_, text)| completes_marker(text)).map(|&(token_id, _)| token_id).collect()
        };
        Self { token_ids: (0..marker.len()).map(list_token_ids).collect(), marker }
    }

    /// Returns the tokens of `allowed` that end a call after `generated`.
    pub fn select_tokens(
        &self,
        trie: &TokTrie,
        recognizer: &mut ValueRecognizer,
        generated: &[u32],
        allowed: &SimpleVob,
    ) -> Vec<u32> {
        let reversed_bytes = generated.iter().rev().flat_map(|&token_id| iterate_token_bytes(trie, token_id).rev());
        let reversed_suffix = Vec::from_iter(reversed_bytes.take(self.marker.len() - 1));
        let ends_with_prefix =
            |&length: &usize| reversed_suffix.iter().take(length).eq(self.marker[..length].iter().rev());
        // No letter can follow a call, so a marker before one is text of a value or of the reasoning.
        let ends_call = |&token_id: &u32| {
            let token = trie.token(token_id);
            let length = token.iter().rposition(|byte| Some(byte) == self.marker.last()).map_or(0, |index| index + 1);
            allowed.is_allowed(token_id) && !recognizer.accepts_bytes(&[&token[..length], b"a"].concat())
        };
        let candidates = (0..self.marker.len()).filter(ends_with_prefix).flat_map(|length| &self.token_ids[length]);
        candidates.copied().filter(ends_call).collect()
    }
}
