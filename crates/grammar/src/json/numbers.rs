//! Terminals for JSON numbers, in decimal arithmetic, with and without an exponent.
//!
//! A mask that forbids the exponent after a mantissa changes the value. No regular expression can relate an exponent to a
//! mantissa of any length, so only the mantissa before an exponent is limited, to more digits than any encoder writes.
//!
//! A mask that allows a mantissa outside the bounds changes the value too: a model that starts the invalid 95 under a
//! maximum of 1 can end it only with an exponent, which is then arbitrary. See `add_mantissas`.

use std::cmp::Ordering;

use serde_json::Number;

use crate::schema::SchemaResult;
use crate::terminals::{Terminal, Terminals, format_numeral_range};

/// Applies to the digits on each side of a mantissa's point, and to the zeros that start its fraction.
const MAX_MANTISSA_DIGIT_COUNT: i32 = 21;
/// Bounds the significant digits of a multiple of anything but a power of ten.
const MAX_MULTIPLE_DIGIT_COUNT: usize = 24;
/// Bounds the significant digits of `multipleOf`, read as an integer.
const MAX_DIVISOR: u32 = 100_000_000;
/// A larger divisor would need too large an automaton, so llguidance computes its remainders, and allows no exponent.
const MAX_AUTOMATON_DIVISOR: usize = 256;
/// Bounds the digits after the point of a divisor above `MAX_AUTOMATON_DIVISOR`.
pub const MAX_DIVISOR_FRACTION_DIGIT_COUNT: i32 = 8;
/// Python writes a smaller magnitude with an exponent.
const MIN_PLAIN_MAGNITUDE: f64 = 1e-4;
/// A range up to this magnitude is too small for percentages and ratings.
const MAX_SMALL_RANGE_MAGNITUDE: &str = "0.01";

const NATURAL: &str = "(0|[1-9][0-9]*)";
const NORMALIZED_MANTISSA: &str = r"[1-9](\.[0-9]+)?";
const UNSIGNED: &str = r"(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?";
/// Where no other digit may follow, the zeros are limited. A model whose digit is masked would write them endlessly.
const TRAILING_ZEROS: &str = "0{0,8}";
const ZERO_FRACTION: &str = r"(\.0{1,8})?";
const ZERO: &str = r"0(\.0{1,8})?([eE][+-]?[0-9]+)?";
const OPTIONAL_EXPONENT: &str = "([eE][+-]?[0-9]+)?";

/// The value 0.`digits` × 10^`order`. `digits` neither starts nor ends with 0, so it is empty for zero.
#[derive(Default, PartialEq, Eq)]
pub struct Decimal {
    is_negative: bool,
    digits: String,
    order: i32,
}

impl From<&Number> for Decimal {
    /// A binary64 value stands for its shortest decimal form, which is what the schema's author wrote.
    fn from(number: &Number) -> Self {
        Self::parse_json(&number.to_string())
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

    /// Returns the expression for the digits with the point after the first `order` of them.
    fn format_mantissa(&self, order: i32) -> String {
        match usize::try_from(order) {
            Ok(0) | Err(_) => format!(r"0\.0{{{}}}{}{TRAILING_ZEROS}", -order, self.digits),
            Ok(count) if count < self.digits.len() => {
                format!(r"{}\.{}{TRAILING_ZEROS}", &self.digits[..count], &self.digits[count..])
            }
            Ok(count) => format!(r"{}0{{{}}}{ZERO_FRACTION}", self.digits, count - self.digits.len()),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Comparison {
    AtLeast,
    AtMost,
}

pub fn add_any_number(terminals: &mut Terminals) -> Terminal {
    terminals.add_regex(format!("-?{UNSIGNED}"))
}

pub fn add_plain_integer(terminals: &mut Terminals) -> Terminal {
    terminals.add_regex(format!("-?{NATURAL}"))
}

/// Has no point. A model that tries the invalid 2.5 could otherwise end it only as `2.5e1`, and 2 is the better result.
pub fn add_any_integer(terminals: &mut Terminals) -> Terminal {
    // With a larger exponent, clients would parse an integer as infinity.
    let exponents = format_exponents(Some(0), Some(300)).expect("the range is not empty");
    terminals.add_regex(format!("-?{NATURAL}({exponents})?"))
}

pub fn add_constant_number(terminals: &mut Terminals, value: &Decimal) -> Terminal {
    if value.digits.is_empty() {
        return terminals.add_regex(format!("-?{ZERO}"));
    }
    let mut spellings = vec![value.format_mantissa(value.order)];
    for order in 1..=value.order.max(value.digits.len() as i32).min(MAX_MANTISSA_DIGIT_COUNT) {
        let exponent = Some(value.order - order);
        spellings.extend(format_exponents(exponent, exponent).map(|exponent| value.format_mantissa(order) + &exponent));
    }
    terminals.add_regex(format!("{}({})", if value.is_negative { "-" } else { "" }, spellings.join("|")))
}

/// Returns whether encoders write `bound` with a negative exponent. An exclusive bound of 0 is subnormal, and does not count.
pub fn has_negative_exponent(bound: &Number) -> bool {
    bound.as_f64().is_some_and(|value| value.is_normal() && value.abs() < MIN_PLAIN_MAGNITUDE)
}

/// Returns the numbers that are at least or at most `bound`. It may omit those with an exponent below `min_exponent`.
/// `has_small_bound` is true if `has_negative_exponent` holds for either bound of the range.
pub fn add_bounded_number(
    terminals: &mut Terminals,
    comparison: Comparison,
    bound: &Decimal,
    min_exponent: Option<i32>,
    has_small_bound: bool,
) -> Terminal {
    // The sign of the numbers that satisfy the bound however large they are, and the other sign.
    let (open_sign, other_sign) = if comparison == Comparison::AtLeast { ("", "-") } else { ("-", "") };
    let through_zero = terminals.add_regex(format!("{open_sign}{UNSIGNED}|{other_sign}{ZERO}"));
    if bound.digits.is_empty() {
        return through_zero;
    }
    let allows_zero = bound.is_negative == (comparison == Comparison::AtLeast);
    let comparison = if allows_zero { Comparison::AtMost } else { Comparison::AtLeast };
    let sign = bound.is_negative.then(|| terminals.add_regex("-"));
    let values = add_bounded_magnitude(terminals, comparison, bound, |terminals, min_order, max_order| {
        add_orders(terminals, min_order, max_order, min_exponent)
    });
    let parts = [add_mantissas(terminals, comparison, bound, has_small_bound), terminals.add_regex(OPTIONAL_EXPONENT)];
    let spellings = terminals.add_sequence(parts);
    let magnitude = terminals.add_intersection([values, spellings]);
    let signed = terminals.add_sequence(Vec::from_iter(sign.into_iter().chain([magnitude])));
    if allows_zero { terminals.add_union([through_zero, signed]) } else { signed }
}

/// Returns the mantissas that satisfy the magnitude of `bound` themselves, and those that scientific notation needs for
/// the large values above a minimum or for a range of small values.
fn add_mantissas(
    terminals: &mut Terminals,
    comparison: Comparison,
    bound: &Decimal,
    has_small_bound: bool,
) -> Terminal {
    let within_bound = add_bounded_magnitude(terminals, comparison, bound, add_plain_orders);
    let magnitude = Decimal { is_negative: false, digits: bound.digits.clone(), order: bound.order };
    let has_small_values = has_small_bound || magnitude <= Decimal::parse_json(MAX_SMALL_RANGE_MAGNITUDE);
    let scientific = match comparison {
        // An integer below the minimum forces no exponent, since more digits can follow.
        Comparison::AtLeast => terminals.add_regex(format!("{NORMALIZED_MANTISSA}|[1-9][0-9]*")),
        Comparison::AtMost if has_small_values => terminals.add_regex(NORMALIZED_MANTISSA),
        Comparison::AtMost => return within_bound,
    };
    terminals.add_union([within_bound, scientific])
}

/// Returns positive numbers, in the spellings that `add_spellings` returns for a minimum and a maximum order. One that has
/// the order of `bound` is compared by its digits.
fn add_bounded_magnitude(
    terminals: &mut Terminals,
    comparison: Comparison,
    bound: &Decimal,
    add_spellings: impl Fn(&mut Terminals, Option<i32>, Option<i32>) -> Terminal,
) -> Terminal {
    let (any_rest, is_minimum) = ("[0-9.eE+-]*", comparison == Comparison::AtLeast);
    let mut digits = if is_minimum { any_rest.into() } else { format!("[0.]*{OPTIONAL_EXPONENT}") };
    for (index, digit) in bound.digits.char_indices().rev() {
        let candidates = if index == 0 { '1'..='9' } else { '0'..='9' };
        let deciding =
            String::from_iter(candidates.filter(|&other| if is_minimum { other > digit } else { other < digit }));
        let decided = if deciding.is_empty() { deciding } else { format!("|[{deciding}]{any_rest}") };
        let ended = if is_minimum || index == 0 { String::new() } else { format!("|{OPTIONAL_EXPONENT}") };
        digits = format!(r"(\.?({digit}{digits}{decided}){ended})");
    }
    let digits = terminals.add_regex(format!("[0.]*{digits}"));
    let equal_order = add_spellings(terminals, Some(bound.order), Some(bound.order));
    let equal_order = terminals.add_intersection([equal_order, digits]);
    let (min_order, max_order) = if is_minimum { (Some(bound.order + 1), None) } else { (None, Some(bound.order - 1)) };
    let other_orders = add_spellings(terminals, min_order, max_order);
    terminals.add_union([equal_order, other_orders])
}

/// Returns the positive numbers without an exponent whose `Decimal::order` is in `min_order..=max_order`.
fn add_plain_orders(terminals: &mut Terminals, min_order: Option<i32>, max_order: Option<i32>) -> Terminal {
    let format_counts = |min: Option<i32>, max: Option<i32>| {
        let max_text = max.map(|max| max.to_string()).unwrap_or_default();
        max.is_none_or(|max| max >= 0).then(|| format!("{{{},{max_text}}}", min.unwrap_or(0).max(0)))
    };
    let large = format_counts(min_order.map(|order| order - 1), max_order.map(|order| order - 1))
        .map(|counts| format!(r"[1-9][0-9]{counts}(\.[0-9]+)?"));
    let small = format_counts(max_order.map(|order| -order), min_order.map(|order| -order))
        .map(|counts| format!(r"0\.0{counts}[1-9][0-9]*"));
    let spellings = Vec::from_iter(large.into_iter().chain(small).map(|regex| terminals.add_regex(regex)));
    terminals.add_union(spellings)
}

/// Returns the positive numbers whose `Decimal::order` is in `min_order..=max_order`.
fn add_orders(
    terminals: &mut Terminals,
    min_order: Option<i32>,
    max_order: Option<i32>,
    min_exponent: Option<i32>,
) -> Terminal {
    let mut spellings = vec![add_plain_orders(terminals, min_order, max_order)];
    for order in -MAX_MANTISSA_DIGIT_COUNT..=MAX_MANTISSA_DIGIT_COUNT {
        let [min, max] = [min_order, max_order].map(|bound| bound.map(|bound| bound - order));
        let Some(exponents) = format_exponents(min.max(min_exponent), max) else { continue };
        let mantissa = match order {
            1.. => format!(r"[1-9][0-9]{{{}}}(\.[0-9]{{1,{MAX_MANTISSA_DIGIT_COUNT}}})?", order - 1),
            _ => format!(r"0\.0{{{}}}[1-9][0-9]{{0,{MAX_MANTISSA_DIGIT_COUNT}}}", -order),
        };
        let parts = [mantissa, exponents].map(|regex| terminals.add_regex(regex));
        spellings.push(terminals.add_sequence(parts));
    }
    terminals.add_union(spellings)
}

/// Returns the expression for the exponents in `min..=max`, or `None` if there are none. The bounds have at most 3 digits.
fn format_exponents(min: Option<i32>, max: Option<i32>) -> Option<String> {
    let format_magnitudes = |sign: &str, min: Option<i32>, max: Option<i32>| {
        let (first, last) = (min.unwrap_or(0).max(0), max.unwrap_or(999));
        let larger = if max.is_none() { "|[1-9][0-9]{3,}" } else { "" };
        (first <= last)
            .then(|| format!("{sign}0{{0,3}}({}{larger})", format_numeral_range(first as u32, last as u32, 10, 0)))
    };
    let signs = [format_magnitudes(r"\+?", min, max), format_magnitudes("-", max.map(|max| -max), min.map(|min| -min))];
    let alternatives = Vec::from_iter(signs.into_iter().flatten());
    (!alternatives.is_empty()).then(|| format!("[eE]({})", alternatives.join("|")))
}

/// Returns the multiples of `divisor`, which is not zero.
///
/// A fraction must be a multiple even without a positive exponent. A model that tries 3.141 for a multiple of 0.01 could
/// otherwise end it only as `3.141e1`.
pub fn add_multiple(terminals: &mut Terminals, divisor: &Decimal) -> SchemaResult<Terminal> {
    let Ok(mut modulus @ ..=MAX_AUTOMATON_DIVISOR) = divisor.digits.parse() else {
        let scale = divisor.get_scale();
        return match format!("{}{}", divisor.digits, "0".repeat(scale.max(0) as usize)).parse() {
            // The remainders have 32 bits.
            Ok(digits @ ..=MAX_DIVISOR) if scale >= -MAX_DIVISOR_FRACTION_DIGIT_COUNT => {
                Ok(terminals.add_plain_multiple(digits, scale.min(0).unsigned_abs()))
            }
            _ => Err("has a `multipleOf` that is too precise or too large".into()),
        };
    };
    let (mut spellings, sign) = (vec![terminals.add_regex(ZERO)], terminals.add_regex("-?"));
    // Each pass takes the numbers whose last significant digit has at least this power of ten. Each power above that of the
    // divisor supplies a factor 2 or 5, which the digits then need not have.
    for scale in divisor.get_scale().. {
        let divisible_digits = (modulus > 1).then(|| add_divisible_digits(terminals, modulus));
        let mut add_spelling = |digits: String, rest: String| {
            let digits = Vec::from_iter([terminals.add_regex(digits)].into_iter().chain(divisible_digits));
            let parts = [terminals.add_intersection(digits), terminals.add_regex(rest)];
            spellings.push(terminals.add_sequence(parts));
        };
        let exponents = format_exponents(Some(scale), None).expect("the range has no end");
        add_spelling("[1-9][0-9]*".into(), format!("0{{{}}}{ZERO_FRACTION}", scale.max(0)));
        add_spelling("[1-9][0-9]*".into(), format!("{ZERO_FRACTION}{exponents}"));
        let next_modulus =
            [2, 5].into_iter().find(|&factor| modulus.is_multiple_of(factor)).map(|factor| modulus / factor);
        if scale < 0 {
            let min_count = if next_modulus.is_some() { -scale } else { 1 };
            add_spelling(
                format!(r"{NATURAL}\.[0-9]{{{min_count},{}}}", -scale),
                format!(r"{TRAILING_ZEROS}([eE]\+?[0-9]+)?"),
            );
        }
        for count in 1..=MAX_MANTISSA_DIGIT_COUNT {
            let Some(exponents) = format_exponents(Some(scale + count), Some(-1)) else { break };
            add_spelling(format!(r"[1-9]\.[0-9]{{{count}}}"), format!("{TRAILING_ZEROS}{exponents}"));
        }
        let Some(next_modulus) = next_modulus else { break };
        modulus = next_modulus;
    }
    let magnitude = terminals.add_union(spellings);
    Ok(terminals.add_sequence([sign, magnitude]))
}

/// Returns the digits that are a multiple of `modulus` when a point among them is ignored.
fn add_divisible_digits(terminals: &mut Terminals, modulus: usize) -> Terminal {
    let digits = Vec::from_iter((0..10).map(|digit| terminals.add_regex(format!(r"\.?{digit}"))));
    let end = terminals.add_sequence([]);
    // By the remainder of the digits so far: the digits that may follow. Each pass allows one more.
    let mut completions = Vec::from_iter((0..modulus).map(|remainder| (remainder == 0).then_some(end)));
    for _ in 0..MAX_MULTIPLE_DIGIT_COUNT {
        let extend_completions = |remainder: usize| {
            let prepend_digit = |value: usize| {
                Some(terminals.add_sequence([digits[value], completions[(remainder * 10 + value) % modulus]?]))
            };
            let alternatives = Vec::from_iter((0..10).filter_map(prepend_digit).chain((remainder == 0).then_some(end)));
            (!alternatives.is_empty()).then(|| terminals.add_union(alternatives))
        };
        completions = (0..modulus).map(extend_completions).collect();
    }
    let leading_zeros = terminals.add_regex("[0.]*");
    terminals.add_sequence([leading_zeros, completions[0].expect("no digits are a multiple")])
}
