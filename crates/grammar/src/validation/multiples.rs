//! Validates `multipleOf` on the digits of a number, which parsing can round. See journal/bugs/rounded-multiple-fails.md.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use jsonschema::{Draft, Keyword, ValidationError, Validator};
use serde_json::{Value, json};

use crate::numbers::{Divisor, is_exact_multiple};

/// The numbers of the JSON text under validation, without signs, by `convert_to_key` of their values.
#[derive(Default)]
pub struct NumberTexts(Mutex<HashMap<u64, HashSet<String>>>);

/// The validator reads a number beyond the range of binary64 as `f64::MAX`.
fn convert_to_key(value: f64) -> u64 {
    value.abs().min(f64::MAX).to_bits()
}

impl NumberTexts {
    pub fn add_magnitudes<'a>(&self, texts: impl Iterator<Item = &'a str>) {
        let mut texts_by_key = self.lock_texts();
        for (value, text) in texts.filter_map(|text| Some((text.parse().ok()?, text))) {
            texts_by_key.entry(convert_to_key(value)).or_default().insert(text.into());
        }
    }

    pub fn clear_magnitudes(&self) {
        *self.lock_texts() = HashMap::new();
    }

    /// Returns whether a number that is parsed as `value` is a multiple of `divisor`.
    fn has_multiple(&self, value: f64, divisor: Divisor) -> bool {
        let texts_by_key = self.lock_texts();
        texts_by_key.get(&convert_to_key(value)).into_iter().flatten().any(|text| is_exact_multiple(text, divisor))
    }

    fn lock_texts(&self) -> MutexGuard<'_, HashMap<u64, HashSet<String>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Accepts a number if its digits or its parsed value are a multiple.
pub struct MultipleKeyword {
    divisor: Value,
    number_texts: Arc<NumberTexts>,
    /// The crate's own keyword, built for the first number that needs it.
    parsed_value_validator: OnceLock<Option<Validator>>,
}

impl MultipleKeyword {
    pub fn new(divisor: &Value, number_texts: Arc<NumberTexts>) -> Self {
        Self { divisor: divisor.clone(), number_texts, parsed_value_validator: OnceLock::new() }
    }

    fn accepts_parsed_value(&self, value: &Value) -> bool {
        let build_validator = || {
            let options = jsonschema::options().offline().with_draft(Draft::Draft202012);
            options.build(&json!({"multipleOf": self.divisor})).ok()
        };
        self.parsed_value_validator
            .get_or_init(build_validator)
            .as_ref()
            .is_some_and(|validator| validator.is_valid(value))
    }
}

impl<'i> Keyword<'i> for MultipleKeyword {
    fn validate(&self, value: &'i Value) -> Result<(), ValidationError<'i>> {
        if self.is_valid(value) { Ok(()) } else { Err(ValidationError::custom("the number violates `multipleOf`")) }
    }

    fn is_valid(&self, value: &'i Value) -> bool {
        let Some(number) = value.as_f64() else { return true };
        let divisor = self.divisor.as_number().and_then(Divisor::from_number);
        divisor.is_some_and(|divisor| self.number_texts.has_multiple(number, divisor))
            || self.accepts_parsed_value(value)
    }
}
