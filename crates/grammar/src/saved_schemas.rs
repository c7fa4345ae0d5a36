//! Keeps the masks of grammars that releases up to 0.5.0 saved, in which llguidance compiles the schemas.
//!
//! Those releases parsed JSON without `float_roundtrip`, so their masks follow a neighbour of some constants and bounds.

use serde_json::Value;

const SCHEMA_PREFIX: &str = "%json ";

/// Returns `None` if `grammar` has no such schema. Otherwise returns it with the numbers that those releases read in it.
pub fn restore_parsed_numbers(grammar: &str) -> Option<String> {
    let mut has_schema = false;
    let convert_line = |line: &str| {
        let (name, expression) = line.split_once(": ")?;
        let mut schema: Value = expression.strip_prefix(SCHEMA_PREFIX)?.parse().ok()?;
        replace_floats(&mut schema);
        Some(format!("{name}: {SCHEMA_PREFIX}{schema}\n"))
    };
    let lines = grammar.split_inclusive('\n');
    let grammar =
        lines.map(|line| convert_line(line).inspect(|_| has_schema = true).unwrap_or_else(|| line.into())).collect();
    has_schema.then_some(grammar)
}

fn replace_floats(value: &mut Value) {
    match value {
        Value::Number(number) if number.is_f64() => *value = parse_inexactly(&number.to_string()).into(),
        Value::Array(items) => items.iter_mut().for_each(replace_floats),
        Value::Object(members) => members.values_mut().for_each(replace_floats),
        _ => {}
    }
}

/// Rounds the digits, the power of ten, and their product or quotient. `text` is the shortest form of a binary64 value.
fn parse_inexactly(text: &str) -> f64 {
    let parse = |text: String| text.parse::<f64>().expect("the text is a number");
    let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let (digits, get_power) = (parse(format!("{whole}{fraction}")), |exponent: i32| parse(format!("1e{exponent}")));
    match parse(exponent.into()) as i32 - fraction.len() as i32 {
        exponent @ 0.. => digits * get_power(exponent),
        exponent @ -308.. => digits / get_power(-exponent),
        exponent => digits / 1e308 / get_power(-exponent - 308),
    }
}
