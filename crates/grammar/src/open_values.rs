//! Keeps substitutes out of a number or a restricted string that the model has begun. See journal/bugs/schema-splices-values.md.

use caldera_sampling::{Fallback, InvalidTokens, TokenMask, TokenSet};
use llguidance::toktrie::SimpleVob;

use crate::durations::{allows_duration_after, is_duration_byte};
use crate::recognizer::ValueRecognizer;
use crate::terminators::contains_bytes;
use crate::vocabulary::MaskFactory;

/// What the reply ends with.
pub enum OpenValue {
    /// It has at least one digit.
    Number,
    /// Like `Number`, for an item of an array, where a comma before a digit starts the next item.
    Item,
    /// A number and one of `GROUP_SEPARATORS`.
    SeparatedNumber,
    /// A restricted string, with the tokens that end it.
    String(SimpleVob),
}

/// They end a number in JSON, but not in `1,500` or `1 1/2`.
pub const GROUP_SEPARATORS: [u8; 2] = *b", ";
/// As in `2/3`, `0x1F`, `12:30`, `2^10` and `1_000`. The last three are spaces that separate groups of digits.
const OPERATORS: [&str; 15] =
    ["/", "x", "X", "b", ":", "^", "*", "**", "_", "'", "×", "’", "\u{a0}", "\u{2009}", "\u{202f}"];
/// Dashes of ranges, the fraction slash, superscripts, minus signs, tildes, decimal separators, and the multipliers of Chinese.
const NUMERIC_SYMBOLS: &str = "‐‑‒–—⁄⁺⁻⁰−∼〜～－·٫．十百千万萬亿億";
const MULTIPLIERS: [&str; 10] = ["k", "m", "b", "bn", "dozen", "hundred", "thousand", "million", "billion", "trillion"];
/// The first is that of JSON.
const MINUS_SIGNS: [&str; 3] = ["-", "−", "–"];

/// Returns whether `token` continues a number in a notation that JSON lacks. A small `m` is a unit.
pub fn continues_foreign_number(token: &[u8]) -> bool {
    let word = token.strip_prefix(b" ").unwrap_or(token);
    let starts_operand = |operator: &&str| {
        word.strip_prefix(operator.as_bytes()).is_some_and(|operand| operand.first().is_none_or(u8::is_ascii_digit))
    };
    matches!(token, [separator, b'0'..=b'9', ..] if GROUP_SEPARATORS.contains(separator))
        || starts_foreign_item(token)
        || OPERATORS.iter().any(starts_operand)
        || !token.first().is_some_and(u8::is_ascii_digit) && continues_separated_number(word)
        || word != b"m" && MULTIPLIERS.iter().any(|multiplier| word.eq_ignore_ascii_case(multiplier.as_bytes()))
}

/// Returns whether `token` is a comma and the start of a number that JSON lacks, as in `[7,.5]` and `[7,+5]`.
pub fn starts_foreign_item(token: &[u8]) -> bool {
    matches!(
        token.strip_prefix(b",").map(<[u8]>::trim_ascii_start),
        Some([b'.' | b'+'] | [b'.' | b'+', b'0'..=b'9', ..])
    )
}

/// Returns whether `token` continues a number also after a space, as in `1 500`, `1 ⅓`, `2 / 3` and `3 – 5`.
pub fn continues_separated_number(token: &[u8]) -> bool {
    let Some(chunk) = token.utf8_chunks().next() else { return false };
    match chunk.valid().chars().next() {
        Some('/' | '-') => token.get(1).is_none_or(u8::is_ascii_digit),
        Some(character) => character.is_numeric() || NUMERIC_SYMBOLS.contains(character),
        // A rare character is split after two bytes, which name its block. That of `⅓` has only numbers.
        None => {
            matches!(token, [0xe0..=0xef, _])
                && [NUMERIC_SYMBOLS, "⅓"].iter().any(|text| contains_bytes(text.as_bytes(), token))
        }
    }
}

/// Returns the bytes before the minus sign, if `token` can be the start of a negative number or duration.
pub fn find_negation_prefix(token: &[u8]) -> Option<&[u8]> {
    let text = str::from_utf8(token).ok()?;
    let (prefix, magnitude) = MINUS_SIGNS.iter().find_map(|sign| text.rsplit_once(sign))?;
    let (prefix, magnitude) = (prefix.as_bytes(), magnitude.as_bytes());
    let has_magnitude = magnitude.iter().all(u8::is_ascii_digit)
        || magnitude.strip_prefix(b"P").is_some_and(|units| units.iter().all(is_duration_byte));
    let is_punctuation = prefix.iter().all(|byte| byte.is_ascii_whitespace() || b":,[".contains(byte) || *byte == b'"');
    (has_magnitude && (is_punctuation || prefix.ends_with(b"\""))).then_some(prefix)
}

/// Returns the masked tokens that start a negative duration, or a negative number in quotes or with a typographic sign. A substitute would drop the sign.
pub fn list_negations(factory: &MaskFactory, recognizer: &mut ValueRecognizer, allowed: &SimpleVob) -> Vec<u32> {
    let mut starts_value = |token: &[u8], prefix: &[u8]| {
        allows_duration_after(recognizer, prefix)
            || token[prefix.len()] != b'-' && recognizer.allows_number_after(prefix)
            || match prefix.strip_suffix(b"\"") {
                Some(unquoted_prefix) => recognizer.allows_number_after(unquoted_prefix),
                None => allows_duration_after(recognizer, &[prefix, b"\""].concat()),
            }
    };
    let is_negation = |&token_id: &u32| {
        let token = factory.get_trie().token(token_id);
        !allowed.is_allowed(token_id) && find_negation_prefix(token).is_some_and(|prefix| starts_value(token, prefix))
    };
    factory.negation_token_ids.iter().copied().filter(is_negation).collect()
}

/// Returns the mask after a masked one of `GROUP_SEPARATORS` that follows a number. A digit or a numeric symbol fails the request. Any other token
/// shows that the number has ended, so its substitute is released.
pub fn create_masked_separator_mask(factory: &MaskFactory) -> Option<TokenMask> {
    let digits = factory.convert_to_model_tokens(factory.separated_number_tokens.clone())?;
    Some(TokenMask {
        allowed: TokenSet::default(),
        // `Lookahead` discards the selection from these.
        fallback: Some(Fallback { candidates: None, substitutes: digits.clone() }),
        tentative: Some(TokenSet::default()),
        is_unresolved: true,
        is_redundant: true,
        invalid: Some(InvalidTokens::Listed(digits)),
    })
}

/// Returns those of `tokens` that are not in `allowed`.
pub fn list_invalid_tokens(factory: &MaskFactory, mut tokens: SimpleVob, allowed: &SimpleVob) -> InvalidTokens {
    tokens.sub(allowed);
    InvalidTokens::Listed(factory.convert_to_model_tokens(tokens).unwrap_or_default())
}

/// Returns the tokens that may replace a masked one, and the masked ones that nothing may replace. In a value, a substitute
/// must end it, so every masked token is invalid while the value cannot end. `invalid` has the spellings of invalid values.
pub fn protect_value(
    factory: &MaskFactory,
    value: Option<OpenValue>,
    allowed: &SimpleVob,
    substitutes: Option<SimpleVob>,
    invalid: Option<SimpleVob>,
) -> (SimpleVob, InvalidTokens) {
    let has_model_token = |tokens: &SimpleVob| factory.convert_to_model_tokens(tokens.clone()).is_some();
    let mut substitutes = substitutes.filter(has_model_token).unwrap_or_else(|| allowed.clone());
    let mut invalid = invalid.unwrap_or_else(|| factory.get_trie().alloc_token_set());
    match &value {
        Some(OpenValue::Number | OpenValue::Item) => {
            substitutes.sub(&factory.number_continuation_tokens);
            invalid.or(&factory.foreign_number_tokens);
            if matches!(value, Some(OpenValue::Item)) {
                invalid.sub(&factory.comma_tokens);
            }
        }
        Some(OpenValue::SeparatedNumber) => invalid.or(&factory.separated_number_tokens),
        Some(OpenValue::String(closing_tokens)) => substitutes.and(closing_tokens),
        None => {}
    }
    match has_model_token(&substitutes) {
        true => (substitutes, list_invalid_tokens(factory, invalid, allowed)),
        // Only a tentative token gets a substitute here, and the request fails before that would be released.
        false => (allowed.clone(), InvalidTokens::AllMasked),
    }
}
