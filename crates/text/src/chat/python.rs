//! Python's behaviour of values, where MiniJinja's differs and published templates depend on it.

use minijinja::value::ValueKind;
use minijinja::{Environment, Value, escape_formatter, filters};

use super::json::MAX_DEPTH;
use super::values::ExactNumber;

pub(super) fn add_python_semantics(environment: &mut Environment) {
    environment.set_unknown_method_callback(|state, value, method, arguments| {
        let result = minijinja_contrib::pycompat::unknown_method_callback(state, value, method, arguments)?;
        // The methods of `Markup` return `Markup`.
        Ok(result
            .as_str()
            .filter(|_| value.is_safe())
            .map(|text| Value::from_safe_string(text.into()))
            .unwrap_or(result))
    });
    // Templates guard against `tools = None` with this test.
    environment.add_test("iterable", |value: &Value| !value.is_none() && minijinja::tests::is_iterable(value));
    environment.add_test("number", |value: &Value| {
        minijinja::tests::is_number(value) || value.downcast_object_ref::<ExactNumber>().is_some()
    });
    environment.add_test("sequence", |value: &Value| {
        matches!(value.kind(), ValueKind::Undefined | ValueKind::String | ValueKind::Seq | ValueKind::Map)
    });
    environment.add_filter("string", |state: &minijinja::State, value: &Value| {
        filters::string(state, &convert_floats(value, 0))
    });
    environment.set_formatter(|output, state, value| escape_formatter(output, state, &convert_floats(value, 0)));
}

/// Python's `str`.
pub(super) fn format_value(value: &Value) -> String {
    convert_floats(value, 0).to_string()
}

/// Returns `value` with each float replaced by one that prints as in Python, also inside lists and dictionaries.
fn convert_floats(value: &Value, depth: usize) -> Value {
    let convert_item = |item: Value| convert_floats(&item, depth + 1);
    match value.kind() {
        ValueKind::Number if !value.is_integer() => f64::try_from(value.clone())
            .map_or(value.clone(), |number| Value::from_object(ExactNumber(format_float(number)))),
        ValueKind::Seq if depth < MAX_DEPTH => {
            value.try_iter().into_iter().flatten().map(convert_item).collect::<Vec<_>>().into()
        }
        ValueKind::Map if depth < MAX_DEPTH => {
            let keys = value.try_iter().into_iter().flatten();
            Value::from_pairs(keys.map(|key| (key.clone(), convert_item(value.get_item(&key).unwrap_or_default()))))
        }
        _ => value.clone(),
    }
}

/// Python's `repr` equals Rust's `Debug`, except that an exponent has a sign and at least two digits.
pub(super) fn format_float(number: f64) -> String {
    let text = format!("{number:?}");
    match text.split_once('e').and_then(|(mantissa, exponent)| Some((mantissa, exponent.parse::<i32>().ok()?))) {
        Some((mantissa, exponent)) => format!("{mantissa}e{exponent:+03}"),
        None => text,
    }
}
