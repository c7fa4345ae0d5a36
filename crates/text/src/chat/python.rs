//! Python's behaviour of values, where MiniJinja's differs and published templates depend on it.

use minijinja::value::ValueKind;
use minijinja::{Environment, Value, escape_formatter, filters};

use super::values::ExactNumber;

pub(super) fn add_python_semantics(environment: &mut Environment) {
    environment.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
    // Templates guard against `tools = None` with this test.
    environment.add_test("iterable", |value: &Value| !value.is_none() && minijinja::tests::is_iterable(value));
    environment.add_test("number", |value: &Value| {
        minijinja::tests::is_number(value) || value.downcast_object_ref::<ExactNumber>().is_some()
    });
    environment.add_test("sequence", |value: &Value| {
        matches!(value.kind(), ValueKind::Undefined | ValueKind::String | ValueKind::Seq | ValueKind::Map)
    });
    environment
        .add_filter("string", |state: &minijinja::State, value: &Value| filters::string(state, &convert_float(value)));
    environment.set_formatter(|output, state, value| escape_formatter(output, state, &convert_float(value)));
}

/// Returns a float as its text, and any other value unchanged.
fn convert_float(value: &Value) -> Value {
    let is_float = value.kind() == ValueKind::Number && !value.is_integer();
    match is_float.then(|| f64::try_from(value.clone())) {
        Some(Ok(number)) => format_float(number).into(),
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
