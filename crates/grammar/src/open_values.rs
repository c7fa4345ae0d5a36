//! Keeps substitutes out of a number or a duration that the model has begun. See journal/bug-schema-splices-values.md.

use caldera_sampling::InvalidTokens;
use llguidance::toktrie::SimpleVob;

use crate::vocabulary::MaskFactory;

/// What the reply ends with.
#[derive(Clone, Copy, PartialEq)]
pub enum OpenValue {
    /// It has at least one digit.
    Number,
    Duration,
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
        Some(OpenValue::Number) => substitutes.sub(&factory.number_continuation_tokens),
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
