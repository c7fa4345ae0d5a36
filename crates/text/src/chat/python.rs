//! Python's behaviour of values, where MiniJinja's differs and published templates depend on it.

use std::fmt;
use std::sync::Arc;

use minijinja::value::{Object, ObjectRepr, ValueKind};
use minijinja::{Environment, Error, Value, escape_formatter, filters};

use super::json::MAX_DEPTH;
use super::values::ExactNumber;

/// The result of `safe`. It prints as its text, but `+` fails, since Jinja2 would escape the other operand as HTML.
#[derive(Debug)]
struct Markup(String);

impl Object for Markup {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn is_true(self: &Arc<Self>) -> bool {
        !self.0.is_empty()
    }

    fn render(self: &Arc<Self>, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

pub(super) fn is_markup_addition(error: &Error) -> bool {
    error.detail().is_some_and(|detail| detail.contains("+ operator") && detail.contains(&ValueKind::Plain.to_string()))
}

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
    environment.add_filter("string", |state: &minijinja::State, value: &Value| {
        filters::string(state, &convert_floats(value, 0))
    });
    environment.add_filter("safe", |value: &Value| Value::from_object(Markup(convert_floats(value, 0).to_string())));
    environment.set_formatter(|output, state, value| escape_formatter(output, state, &convert_floats(value, 0)));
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
