//! Finds the durations that a model has begun. The grammar has them as plain patterns, so its parser is probed.

use llguidance::toktrie::TokTrie;

use crate::recognizer::ValueRecognizer;

pub fn is_duration_byte(byte: &u8) -> bool {
    byte.is_ascii_digit() || b"TYMWDHS".contains(byte)
}

/// Returns whether `token` adds text to a duration, instead of ending it.
pub fn may_continue_duration(token: &[u8]) -> bool {
    token.first().is_some_and(|&byte| byte.is_ascii_alphanumeric() || byte == b'\\')
}

/// Returns whether a duration may start after `prefix`. Free text and patterns of letters accept any byte after the `P`.
pub fn allows_duration_after(recognizer: &mut ValueRecognizer, prefix: &[u8]) -> bool {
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
