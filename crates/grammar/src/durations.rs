//! Finds the positions at which a duration may start. The grammar has them as plain patterns, so its parser is probed.

use crate::recognizer::ValueRecognizer;

pub fn is_duration_byte(byte: &u8) -> bool {
    byte.is_ascii_digit() || b"TYMWDHS".contains(byte)
}

/// Returns whether a duration may start after `prefix`. Free text and patterns of letters accept any byte after the `P`.
pub fn allows_duration_after(recognizer: &mut ValueRecognizer, prefix: &[u8]) -> bool {
    let mut accepts_text = |text: &str| recognizer.accepts_bytes(&[prefix, text.as_bytes()].concat());
    accepts_text("P") && !accepts_text("PX") && ["P1D", "PT1H", "PT1M", "PT1S"].into_iter().any(accepts_text)
}
