//! Reads floats as releases up to 0.5.0 did, so that their saved requests keep their masks and events.
//!
//! Those releases used `serde_json` without `float_roundtrip`, which gives a neighbour of some numbers.

use serde::de::IgnoredAny;

/// The largest power of ten in binary64.
const MAX_EXPONENT: i64 = 308;

/// Replaces each float in `json` with the value that those releases read. The text need not be valid JSON.
pub fn restore_parsed_floats(json: &str) -> String {
    let mut restored_json = String::with_capacity(json.len());
    let (mut is_in_string, mut is_escaped) = (false, false);
    let is_delimiter = |character: char| !character.is_ascii_alphanumeric() && !"+-.".contains(character);
    for segment in json.split_inclusive(is_delimiter) {
        let (word, delimiter) = segment.split_at(segment.trim_end_matches(is_delimiter).len());
        match (!is_in_string && is_float(word)).then(|| parse_inexact_float(word)) {
            Some(value) if value.is_finite() => restored_json.push_str(&format!("{value:e}")),
            // Out of range for either parser.
            Some(_) => restored_json.push_str("1e999"),
            None => restored_json.push_str(word),
        }
        restored_json.push_str(delimiter);
        let is_delimiter_escaped = is_escaped && word.is_empty();
        is_in_string ^= delimiter == "\"" && !is_delimiter_escaped;
        is_escaped = delimiter == "\\" && !is_delimiter_escaped;
    }
    restored_json
}

/// An integer beyond 64 bits counts as a float.
fn is_float(word: &str) -> bool {
    let magnitude = word.strip_prefix('-').unwrap_or(word);
    magnitude.starts_with(|first: char| first.is_ascii_digit())
        && magnitude.parse::<u64>().is_err()
        && serde_json::from_str::<IgnoredAny>(word).is_ok()
}

/// Truncates the digits of the JSON number `text` to 64 bits. It then rounds them, the power of ten, and their product or
/// quotient.
fn parse_inexact_float(text: &str) -> f64 {
    if let Some(magnitude) = text.strip_prefix('-') {
        return -parse_inexact_float(magnitude);
    }
    let (mantissa, exponent_text) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let mut significand = 0_u64;
    let [whole_digit_count, fraction_digit_count] = [whole, fraction].map(|digits| {
        let append_digit = |digit: u8| {
            significand = significand.checked_mul(10)?.checked_add((digit - b'0').into())?;
            Some(())
        };
        digits.bytes().map_while(append_digit).count() as i64
    });
    let saturated_exponent = if exponent_text.starts_with('-') { i32::MIN } else { i32::MAX };
    let mut exponent = i64::from(exponent_text.parse().unwrap_or(saturated_exponent));
    exponent += whole.len() as i64 - whole_digit_count - fraction_digit_count;
    let compute_power = |exponent: i64| format!("1e{exponent}").parse::<f64>().expect("the text is a number");
    let mut value = significand as f64;
    while exponent < -MAX_EXPONENT && value != 0.0 {
        value /= compute_power(MAX_EXPONENT);
        exponent += MAX_EXPONENT;
    }
    match exponent {
        _ if value == 0.0 => value,
        0.. => value * compute_power(exponent),
        _ => value / compute_power(-exponent),
    }
}
