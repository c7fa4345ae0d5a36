//! Finds the durations that a model has begun. The grammar has them as plain patterns, so its parser is probed.

use llguidance::toktrie::{SimpleVob, TokTrie};

use crate::recognizer::ValueRecognizer;
use crate::vocabulary::MaskFactory;

fn is_duration_byte(byte: &u8) -> bool {
    byte.is_ascii_digit() || b"TYMWDHS".contains(byte)
}

/// Returns whether `token` adds text to a duration, instead of ending it.
pub fn may_continue_duration(token: &[u8]) -> bool {
    token.first().is_some_and(|&byte| byte.is_ascii_alphanumeric() || byte == b'\\')
}

/// Returns the bytes before the minus sign, if `token` can be the start of a negative duration.
pub fn find_negation_prefix(token: &[u8]) -> Option<&[u8]> {
    let offset = token.iter().rposition(|&byte| byte == b'-')?;
    let (prefix, magnitude) = (&token[..offset], &token[offset + 1..]);
    let has_magnitude = magnitude.strip_prefix(b"P").is_some_and(|units| units.iter().all(is_duration_byte));
    ((prefix.is_empty() || prefix.ends_with(b"\"")) && (magnitude.is_empty() || has_magnitude)).then_some(prefix)
}

/// Returns whether a duration may start after `prefix`. Free text and patterns of letters accept any byte after the `P`.
fn allows_duration_after(recognizer: &mut ValueRecognizer, prefix: &[u8]) -> bool {
    let mut accepts_text = |text: &str| recognizer.accepts_bytes(&[prefix, text.as_bytes()].concat());
    accepts_text("P") && !accepts_text("PX") && ["P1D", "PT1H", "PT1M", "PT1S"].into_iter().any(accepts_text)
}

/// Returns whether the reply ends inside a duration after `token`. `recognizer` is before that token.
pub fn is_duration_open(recognizer: &mut ValueRecognizer, was_open: bool, token: &[u8]) -> bool {
    match token.iter().rposition(|byte| !is_duration_byte(byte)) {
        None => was_open,
        Some(offset) => {
            token[offset] == b'P'
                && token[0] != TokTrie::SPECIAL_TOKEN_MARKER
                && allows_duration_after(recognizer, &token[..offset])
        }
    }
}

/// Returns the masked tokens that start a negative duration, whose substitute would drop the sign.
pub fn list_negations(factory: &MaskFactory, recognizer: &mut ValueRecognizer, allowed: &SimpleVob) -> Vec<u32> {
    let is_negation = |&token_id: &u32| {
        let prefix = find_negation_prefix(factory.get_trie().token(token_id));
        !allowed.is_allowed(token_id) && prefix.is_some_and(|prefix| allows_duration_after(recognizer, prefix))
    };
    factory.negation_token_ids.iter().copied().filter(is_negation).collect()
}
