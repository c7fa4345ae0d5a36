//! Reads the keywords that restrict a number.

use serde_json::{Number, Value};

use super::graph::Alternative;
use super::shapes::read_keyword;
use crate::numbers::{Decimal, Divisor, NumberRange, Spelling};
use crate::schema::{INVALID_SCHEMA, SchemaResult};

const ROUNDED_INTEGER: &str = "has an integer that does not fit into 64 bits";

/// The request's parser rounds an integer beyond 64 bits to binary64.
fn may_be_rounded_integer(number: &Number) -> bool {
    number.is_f64() && number.as_f64().is_some_and(|value| value <= i64::MIN as f64 || value >= u64::MAX as f64)
}

/// Returns the bound for numbers with a point or an exponent, which clients parse as binary64.
fn convert_to_float_bound(bound: &Number, is_minimum: bool) -> Decimal {
    let Some(integer) = bound.as_i128() else { return bound.into() };
    let float = match integer as f64 {
        nearest if is_minimum && (nearest as i128) < integer => nearest.next_up(),
        nearest if !is_minimum && (nearest as i128) > integer => nearest.next_down(),
        nearest => nearest,
    };
    // Encoders write the shortest digits of this value, which may lie beyond its exact ones.
    let [exact, shortest] = [(float as i128).to_string(), float.to_string()].map(Decimal::from);
    if is_minimum { exact.min(shortest) } else { exact.max(shortest) }
}

/// Returns the next value beyond `bound` that a client can tell from it, since most parse numbers as binary64.
fn convert_exclusive_bound(bound: &Number, is_minimum: bool, is_integer: bool) -> Option<Number> {
    let value = bound.as_f64()?;
    let integer = bound.as_i128().filter(|integer| is_integer || integer.abs() >= 1 << f64::MANTISSA_DIGITS);
    (integer.and_then(|integer| Number::from_i128(integer + if is_minimum { 1 } else { -1 })))
        .or_else(|| Number::from_f64(if is_minimum { value.next_up() } else { value.next_down() }))
}

/// Returns the inclusive bounds on one side. A constant is a bound on both.
fn list_bounds(alternative: &Alternative, is_minimum: bool, is_integer: bool) -> SchemaResult<Vec<Number>> {
    let (name, exclusive_name) =
        if is_minimum { ("minimum", "exclusiveMinimum") } else { ("maximum", "exclusiveMaximum") };
    let mut bounds = Vec::from_iter(alternative.constant.and_then(Value::as_number).cloned());
    for schema in &alternative.schemas {
        let inclusive = read_keyword(schema, name, Value::as_number)?;
        let exclusive = match schema[exclusive_name] {
            // The form of draft 4.
            Value::Bool(is_exclusive) => inclusive.filter(|_| is_exclusive),
            _ => read_keyword(schema, exclusive_name, Value::as_number)?,
        };
        let exclusive =
            exclusive.map(|bound| convert_exclusive_bound(bound, is_minimum, is_integer).ok_or(INVALID_SCHEMA));
        bounds.extend(inclusive.cloned().into_iter().chain(exclusive.transpose()?));
    }
    // A bound that excludes zero forces large values, whereas the other kind only describes an integer type.
    let forces_rounded_value =
        |bound: &Number| may_be_rounded_integer(bound) && Decimal::from(bound).is_negative() != is_minimum;
    if is_integer && alternative.constant.is_none() && bounds.iter().any(forces_rounded_value) {
        Err(ROUNDED_INTEGER.into())
    } else {
        Ok(bounds)
    }
}

pub fn list_number_ranges(
    alternative: &Alternative,
    is_integer: bool,
    rounded_integers: &[f64],
) -> SchemaResult<Vec<NumberRange>> {
    if alternative
        .constant
        .is_some_and(|value| value.is_f64() && rounded_integers.iter().any(|rounded| value == rounded))
    {
        return Err(ROUNDED_INTEGER.into());
    }
    let mut divisor = is_integer.then_some(Divisor::ONE);
    for number in alternative.read_keywords("multipleOf", Value::as_number)? {
        let other = Divisor::from_number(number).ok_or("has an invalid `multipleOf`")?;
        let multiple = divisor.unwrap_or(other).find_common_multiple(other).filter(|_| !may_be_rounded_integer(number));
        divisor = Some(multiple.ok_or("has a `multipleOf` that does not fit into 64 bits")?);
    }
    let (minima, maxima) = (list_bounds(alternative, true, is_integer)?, list_bounds(alternative, false, is_integer)?);
    let exact_bounds = [minima.iter().map(Decimal::from).max(), maxima.iter().map(Decimal::from).min()];
    // Clients would parse a larger integer with an exponent as infinity.
    let [min_float, max_float] = [f64::MIN, f64::MAX].map(|limit| is_integer.then(|| format!("{limit:e}").into()));
    let float_bounds = [
        minima.iter().map(|bound| convert_to_float_bound(bound, true)).chain(min_float).max(),
        maxima.iter().map(|bound| convert_to_float_bound(bound, false)).chain(max_float).min(),
    ];
    if float_bounds == exact_bounds {
        return Ok(NumberRange::list_by_sign(exact_bounds, divisor, Spelling::Any));
    }
    let integer_divisor = divisor.unwrap_or(Divisor::ONE).find_common_multiple(Divisor::ONE);
    let integers = NumberRange::list_by_sign(exact_bounds, integer_divisor, Spelling::Integer);
    Ok([integers, NumberRange::list_by_sign(float_bounds, divisor, Spelling::Float)].concat())
}
