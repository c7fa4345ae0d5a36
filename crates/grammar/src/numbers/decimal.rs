//! Exact decimal values, and their multiples.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use serde_json::Number;

/// The value 0.`digits` × 10^`order`. `digits` neither starts nor ends with 0, so it is empty for zero.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Decimal {
    is_negative: bool,
    pub(super) digits: String,
    pub(super) order: i32,
}

impl From<&Number> for Decimal {
    /// A binary64 value stands for its shortest decimal form, which is what the schema's author wrote.
    fn from(number: &Number) -> Self {
        Self::parse_json(&number.to_string())
    }
}

impl From<String> for Decimal {
    fn from(text: String) -> Self {
        Self::parse_json(&text)
    }
}

impl From<Decimal> for String {
    fn from(value: Decimal) -> Self {
        format!("{}0.{:0<1}e{}", if value.is_negative { "-" } else { "" }, value.digits, value.order)
    }
}

impl Ord for Decimal {
    fn cmp(&self, other: &Self) -> Ordering {
        let [own, others] = [self, other].map(|value| (!value.digits.is_empty(), value.order, &value.digits));
        other.is_negative.cmp(&self.is_negative).then(if self.is_negative {
            others.cmp(&own)
        } else {
            own.cmp(&others)
        })
    }
}

impl PartialOrd for Decimal {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Decimal {
    /// `text` must be a JSON number, with a small `e`.
    pub fn parse_json(text: &str) -> Self {
        let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = format!("{whole}{fraction}");
        let digits = digits.trim_start_matches(['-', '0']);
        if digits.is_empty() {
            return Self::default();
        }
        let exponent: i32 = exponent.parse().expect("a JSON number has an integral exponent");
        Self {
            is_negative: text.starts_with('-'),
            digits: digits.trim_end_matches('0').into(),
            order: digits.len() as i32 - fraction.len() as i32 + exponent,
        }
    }

    /// Returns the power of ten of the last significant digit.
    pub fn get_scale(&self) -> i32 {
        self.order - self.digits.len() as i32
    }

    pub fn is_negative(&self) -> bool {
        self.is_negative
    }

    pub fn is_integer(&self) -> bool {
        self.get_scale() >= 0
    }

    pub fn flip_sign(&self) -> Self {
        Self { is_negative: !self.is_negative && !self.is_zero(), ..self.clone() }
    }

    pub fn is_zero(&self) -> bool {
        self.digits.is_empty()
    }
}

/// The positive value `digits` × 10^`scale`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Divisor {
    pub(super) digits: u64,
    pub(super) scale: i32,
}

impl Divisor {
    pub const ONE: Self = Self { digits: 1, scale: 0 };

    /// Returns `None` for zero.
    pub fn from_number(number: &Number) -> Option<Self> {
        let value = Decimal::from(number);
        Some(Self { digits: value.digits.parse().ok()?, scale: value.get_scale() })
    }

    pub(super) fn get_fraction_digit_count(self) -> usize {
        (-self.scale).max(0) as usize
    }

    /// Returns the least common multiple, or `None` if its digits exceed 64 bits.
    pub fn find_common_multiple(self, other: Self) -> Option<Self> {
        let scale = self.scale.max(other.scale);
        // Each further power of ten supplies one factor 2 and one factor 5.
        let [first, second] = [self, other].map(|divisor| {
            (divisor.scale..scale).fold(divisor.digits, |digits, _| digits / num_integer::gcd(digits, 10))
        });
        Some(Self { digits: (first / num_integer::gcd(first, second)).checked_mul(second)?, scale })
    }

    fn compute_remainder(self, digits: &[u8]) -> u128 {
        digits.iter().fold(0, |remainder, digit| (remainder * 10 + u128::from(digit - b'0')) % u128::from(self.digits))
    }

    /// Returns the lowest order at which the digits of `value`, which is not zero, are a multiple.
    pub(super) fn find_min_order(self, value: &Decimal) -> Option<i32> {
        let append_zero = |remainder: &u128| Some(remainder * 10 % u128::from(self.digits));
        let remainders = std::iter::successors(Some(self.compute_remainder(value.digits.as_bytes())), append_zero);
        let zero_count = remainders.take(u64::BITS as usize).position(|remainder| remainder == 0)?;
        Some(self.scale + (value.digits.len() + zero_count) as i32)
    }

    /// Returns the lowest multiple that is at least `value`, which is not negative.
    pub(super) fn find_next_multiple(self, value: &Decimal) -> Decimal {
        let digit_count = (value.order - self.scale).max(0) as usize;
        let (mut digits, modulus) = (value.digits.clone().into_bytes(), u128::from(self.digits));
        let mut carry = u128::from(digits.len() > digit_count);
        digits.resize(digit_count, b'0');
        carry += (modulus - self.compute_remainder(&digits) - carry) % modulus;
        for digit in digits.iter_mut().rev() {
            let sum = carry + u128::from(*digit - b'0');
            (*digit, carry) = (b'0' + (sum % 10) as u8, sum / 10);
        }
        Decimal::parse_json(&format!("{carry}{}e{}", String::from_utf8_lossy(&digits), self.scale))
    }
}
