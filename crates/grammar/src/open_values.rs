//! Keeps substitutes out of a number or a duration that the model has begun. See journal/bug-schema-splices-values.md.

use caldera_sampling::{Fallback, InvalidTokens, TokenMask, TokenSet};
use llguidance::toktrie::SimpleVob;

use crate::durations::{allows_duration_after, is_duration_byte};
use crate::recognizer::ValueRecognizer;
use crate::vocabulary::MaskFactory;

/// What the reply ends with.
#[derive(Clone, Copy, PartialEq)]
pub enum OpenValue {
    /// It has at least one digit.
    Number,
    /// A number and one of `GROUP_SEPARATORS`.
    SeparatedNumber,
    Duration,
}

/// They end a number in JSON, but not in `1,500` or `1 1/2`.
pub const GROUP_SEPARATORS: [u8; 2] = *b", ";
/// As in `2/3`, `0x1F`, `12:30`, `2^10` and `1_000`.
const OPERATORS: [&str; 12] = ["/", "x", "X", ":", "^", "*", "**", "_", "'", "×", "⁄", "’"];
const MULTIPLIERS: [&str; 9] = ["k", "K", "M", "B", "bn", "thousand", "million", "billion", "trillion"];

/// Returns whether `token` continues a number in a notation that JSON lacks.
pub fn continues_foreign_number(token: &[u8]) -> bool {
    let word = token.strip_prefix(b" ").unwrap_or(token);
    let starts_operand = |operator: &&str| {
        word.strip_prefix(operator.as_bytes()).is_some_and(|operand| operand.first().is_none_or(u8::is_ascii_digit))
    };
    matches!(token, [separator, b'0'..=b'9', ..] if GROUP_SEPARATORS.contains(separator))
        || OPERATORS.iter().any(starts_operand)
        || MULTIPLIERS.iter().any(|multiplier| word == multiplier.as_bytes())
}

/// Returns the bytes before the minus sign, if `token` can be the start of a negative number or duration.
pub fn find_negation_prefix(token: &[u8]) -> Option<&[u8]> {
    let offset = token.iter().rposition(|&byte| byte == b'-')?;
    let (prefix, magnitude) = (&token[..offset], &token[offset + 1..]);
    let has_magnitude = magnitude.iter().all(u8::is_ascii_digit)
        || magnitude.strip_prefix(b"P").is_some_and(|units| units.iter().all(is_duration_byte));
    let is_punctuation = prefix.iter().all(|byte| byte.is_ascii_whitespace() || b":,[".contains(byte) || *byte == b'"');
    (has_magnitude && (is_punctuation || prefix.ends_with(b"\""))).then_some(prefix)
}

/// Returns the masked tokens that start a negative duration, or a negative number in quotes. A substitute would drop the sign.
pub fn list_negations(factory: &MaskFactory, recognizer: &mut ValueRecognizer, allowed: &SimpleVob) -> Vec<u32> {
    let mut starts_value = |prefix: &[u8]| {
        allows_duration_after(recognizer, prefix)
            || match prefix.strip_suffix(b"\"") {
                Some(unquoted_prefix) => recognizer.allows_number_after(unquoted_prefix),
                None => allows_duration_after(recognizer, &[prefix, b"\""].concat()),
            }
    };
    let is_negation = |&token_id: &u32| {
        let prefix = find_negation_prefix(factory.get_trie().token(token_id));
        !allowed.is_allowed(token_id) && prefix.is_some_and(&mut starts_value)
    };
    factory.negation_token_ids.iter().copied().filter(is_negation).collect()
}

/// Returns the mask after a masked comma that follows a number. A digit fails the request. Any other token shows that the
/// comma was no group separator, so its substitute is released.
pub fn create_masked_comma_mask(factory: &MaskFactory) -> Option<TokenMask> {
    let digits = factory.convert_to_model_tokens(factory.digit_tokens.clone())?;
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
    match value {
        Some(OpenValue::Number) => {
            substitutes.sub(&factory.number_continuation_tokens);
            invalid.or(&factory.foreign_number_tokens);
        }
        Some(OpenValue::SeparatedNumber) => invalid.or(&factory.digit_tokens),
        Some(OpenValue::Duration) => {
            substitutes.sub(&factory.duration_continuation_tokens);
            invalid.or(&factory.duration_continuation_tokens);
        }
        None => {}
    }
    match has_model_token(&substitutes) {
        true => (substitutes, list_invalid_tokens(factory, invalid, allowed)),
        // Only a tentative token gets a substitute here, and the request fails before that would be released.
        false => (allowed.clone(), InvalidTokens::AllMasked),
    }
}
