//! Finds the tokens that complete a call's end marker.
//!
//! The decoder delivers the call with such a token, and a client may run it at once. The token is therefore tentative: it
//! is released only after the next mask, which fails if the call is invalid.

use llguidance::toktrie::{SimpleVob, TokTrie};

use crate::recognizer::ValueRecognizer;
use crate::terminators::contains_bytes;
use crate::vocabulary::MaskFactory;

pub struct CallEndTokens {
    marker: &'static [u8],
    /// Entry `length` has the tokens that complete `marker` after its first `length` bytes.
    token_ids: Vec<Vec<u32>>,
}

fn get_token_text(trie: &TokTrie, token_id: u32) -> &[u8] {
    let token = trie.token(token_id);
    token.strip_prefix(&[TokTrie::SPECIAL_TOKEN_MARKER]).unwrap_or(token)
}

impl CallEndTokens {
    /// `marker` must end with `>`.
    pub fn new(factory: &MaskFactory, marker: &'static str) -> Self {
        let marker = marker.as_bytes();
        let list_token_ids = |length: usize| {
            let completes_marker = |&token_id: &u32| match get_token_text(factory.get_trie(), token_id) {
                text if length == 0 => contains_bytes(text, marker),
                text => text.starts_with(&marker[length..]),
            };
            factory.tag_token_ids.iter().copied().filter(completes_marker).collect()
        };
        Self { marker, token_ids: (0..marker.len()).map(list_token_ids).collect() }
    }

    /// Returns the tokens of `allowed` that end a call after `generated`.
    pub fn select_tokens(
        &self,
        trie: &TokTrie,
        recognizer: &mut ValueRecognizer,
        generated: &[u32],
        allowed: &SimpleVob,
    ) -> Vec<u32> {
        let reversed_bytes = generated.iter().rev().flat_map(|&token_id| get_token_text(trie, token_id).iter().rev());
        let ends_with_prefix =
            |&length: &usize| reversed_bytes.clone().take(length).eq(self.marker[..length].iter().rev());
        // No letter can follow a call, so a marker before one is text of a value or of the reasoning.
        let ends_call = |&token_id: &u32| {
            allowed.is_allowed(token_id) && !recognizer.accepts_bytes(&[trie.token(token_id), b"a"].concat())
        };
        let candidates = (0..self.marker.len()).filter(ends_with_prefix).flat_map(|length| &self.token_ids[length]);
        candidates.copied().filter(ends_call).collect()
    }
}
