//! The numbers that one alternative of a schema allows.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize, Serializer};

use super::decimal::{Decimal, Divisor};
use super::prefix::{MAX_EXPONENT, NumberPrefix};

/// Bounds the zeros that end a fraction where only an exponent could make another digit valid. A model whose digit is
/// masked would write them endlessly.
const MAX_TRAILING_ZERO_COUNT: usize = 16;

/// Clients parse a number with a point or an exponent as binary64, so its bounds can differ from those of plain digits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Spelling {
    Any,
    Integer,
    Float,
}

/// What the start of a number needs to become valid. A later variant is preferred.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Completion {
    Exponent,
    /// At most further digits and a point.
    Digits,
}

/// Numbers of one sign. It is never empty.
#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
pub struct NumberRange {
    is_negative: bool,
    /// The lowest valid magnitude.
    min: Decimal,
    /// Bounds the magnitude.
    max: Option<Decimal>,
    divisor: Option<Divisor>,
    pub spelling: Spelling,
}

impl Serialize for NumberRange {
    /// Omits the field names, with which a large `enum` would exceed the limit on a grammar's size.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { is_negative, min, max, divisor, spelling } = self;
        (is_negative, min, max, divisor.map(|Divisor { digits, scale }| (digits, scale)), spelling)
            .serialize(serializer)
    }
}

/// Returns whether `text` is a JSON number without a sign whose exact value is a multiple of `divisor`.
pub fn is_exact_multiple(text: &str, divisor: Divisor) -> bool {
    let (min, divisor) = (Decimal::default(), Some(divisor));
    let multiples = NumberRange { is_negative: false, min, max: None, divisor, spelling: Spelling::Any };
    NumberPrefix::parse_text(text).is_some_and(|number| multiples.contains_number(&number))
}

impl NumberRange {
    /// Returns the ranges of the multiples of `divisor` from `min` to `max`. Zero has both signs, except among
    /// integers without a negative one, since typed clients refuse `-0` for an unsigned integer.
    pub fn list_by_sign([min, max]: [Option<Decimal>; 2], divisor: Option<Divisor>, spelling: Spelling) -> Vec<Self> {
        let negated = [&max, &min].map(|bound| bound.as_ref().map(Decimal::flip_sign));
        let create_range = |(is_negative, [min, max]): (bool, [Option<Decimal>; 2])| {
            let min = min.unwrap_or_default().max(Decimal::default());
            let min = divisor.map_or(min.clone(), |divisor| divisor.find_next_multiple(&min));
            max.as_ref().is_none_or(|max| min <= *max).then_some(Self { is_negative, min, max, divisor, spelling })
        };
        let ranges = [(false, [min, max]), (true, negated)].into_iter().filter_map(create_range);
        let is_negative_zero = |range: &Self| range.is_negative && range.max.as_ref().is_some_and(Decimal::is_zero);
        ranges.filter(|range| !(range.has_only_integers() && is_negative_zero(range))).collect()
    }

    pub fn has_only_integers(&self) -> bool {
        self.divisor.is_some_and(|divisor| divisor.get_fraction_digit_count() == 0)
    }

    fn exceeds_max(&self, magnitude: &Decimal) -> bool {
        self.max.as_ref().is_some_and(|max| magnitude > max)
    }

    pub(super) fn contains_number(&self, number: &NumberPrefix) -> bool {
        let other_spelling = if number.has_point_or_exponent() { Spelling::Integer } else { Spelling::Float };
        number.is_negative == self.is_negative
            && number.is_complete()
            && self.spelling != other_spelling
            && self.list_exponents(&number.mantissa).is_some_and(|exponents| exponents.contains(&number.get_exponent()))
    }

    /// Returns `None` if no exponent makes `mantissa` valid.
    fn list_exponents(&self, mantissa: &Decimal) -> Option<RangeInclusive<i64>> {
        if mantissa.is_zero() {
            return self.min.is_zero().then_some(-MAX_EXPONENT..=MAX_EXPONENT);
        }
        let mut min_order =
            (!self.min.is_zero()).then(|| self.min.order + i32::from(mantissa.digits < self.min.digits));
        if let Some(divisor) = self.divisor {
            min_order = min_order.max(Some(divisor.find_min_order(mantissa)?));
        }
        let max_order = match &self.max {
            Some(max) if max.is_zero() => return None,
            max => max.as_ref().map(|max| max.order - i32::from(mantissa.digits > max.digits)),
        };
        let [min, max] = [min_order, max_order].map(|order| order.map(|order| i64::from(order - mantissa.order)));
        Some(min.unwrap_or(-MAX_EXPONENT)..=max.unwrap_or(MAX_EXPONENT)).filter(|exponents| !exponents.is_empty())
    }

    /// Returns `None` if no available spelling of a valid number starts with `prefix`.
    pub(super) fn find_completion(&self, prefix: &NumberPrefix) -> Option<Completion> {
        let mantissa = &prefix.mantissa;
        if prefix.is_negative != self.is_negative
            || self.spelling == Spelling::Integer && prefix.has_point_or_exponent()
        {
            return None;
        }
        if prefix.exponent.is_some() {
            return prefix.may_reach_exponent(self.list_exponents(mantissa)?).then_some(Completion::Digits);
        }
        if self.has_excess_zeros(prefix) {
            return None;
        }
        let needs_only_digits = match prefix.fraction {
            _ if prefix.whole.is_empty() => true,
            fraction if mantissa.is_zero() => {
                self.min.is_zero() || self.min.order <= -(fraction.map_or(0, str::len) as i32)
            }
            Some(_) => self.has_value_of_order(prefix, mantissa.order),
            None => self.has_value_from_order(prefix, mantissa.order),
        };
        if needs_only_digits {
            return Some(Completion::Digits);
        }
        (self.spelling != Spelling::Integer && (mantissa.is_zero() || self.has_value_from_order(prefix, i32::MIN)))
            .then_some(Completion::Exponent)
    }

    /// Ten times a valid value is valid up to `max`, so if any order has one, then one of the two highest does.
    fn has_value_from_order(&self, prefix: &NumberPrefix, min_order: i32) -> bool {
        self.max.as_ref().is_none_or(|max| {
            (min_order.max(max.order - 1)..=max.order).any(|order| self.has_value_of_order(prefix, order))
        })
    }

    /// Returns whether a valid magnitude has `order` and starts with the significant digits of `prefix`.
    fn has_value_of_order(&self, prefix: &NumberPrefix, order: i32) -> bool {
        let mut lowest = prefix.mantissa.clone();
        lowest.order = order;
        if lowest < self.min {
            lowest = self.min.clone();
        } else if let Some(divisor) = self.divisor {
            lowest = divisor.find_next_multiple(&lowest);
        }
        lowest.order == order && prefix.has_digits_of(&lowest) && !self.exceeds_max(&lowest)
    }

    fn has_excess_zeros(&self, prefix: &NumberPrefix) -> bool {
        let fraction = prefix.fraction.unwrap_or_default();
        let is_last_value = || {
            self.max.as_ref().is_some_and(|max| prefix.mantissa >= *max)
                || self.divisor.is_some_and(|divisor| divisor.get_fraction_digit_count() < fraction.len())
        };
        fraction.len() - fraction.trim_end_matches('0').len() > MAX_TRAILING_ZERO_COUNT && is_last_value()
    }
}
