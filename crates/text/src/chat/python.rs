//! Python's behaviour of values, where MiniJinja's differs and published templates depend on it.

use std::borrow::Cow;
use std::sync::LazyLock;

use minijinja::value::{StringInput, ValueKind};
use minijinja::{Environment, Value, escape_formatter, filters};

use super::json::MAX_DEPTH;
use super::values::ExactNumber;
use crate::escape::{KEY_MARKER, is_escape_character, is_python_whitespace};

/// U+3000 is the last whitespace character.
static WHITESPACE: LazyLock<String> =
    LazyLock::new(|| ('\0'..='\u{3000}').filter(|&character| is_python_whitespace(character)).collect());

pub(super) fn add_python_semantics(environment: &mut Environment) {
    environment.set_unknown_method_callback(|state, value, method, arguments| {
        let stripped =
            value.as_str().filter(|_| arguments.iter().all(Value::is_none)).and_then(|text| strip_text(text, method));
        let call_method = || minijinja_contrib::pycompat::unknown_method_callback(state, value, method, arguments);
        let result = stripped.map_or_else(call_method, |text| Ok(text.into()))?;
        // The methods of `Markup` return `Markup`.
        Ok(result
            .as_str()
            .filter(|_| value.is_safe())
            .map(|text| Value::from_safe_string(text.into()))
            .unwrap_or(result))
    });
    environment.add_filter("trim", |value: StringInput, characters: Option<Cow<str>>| {
        filters::trim(value, characters.or(Some(WHITESPACE.as_str().into())))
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

/// Applies `method` without arguments, if it is one of Python's that strip whitespace.
fn strip_text<'a>(text: &'a str, method: &str) -> Option<&'a str> {
    match method {
        "strip" => Some(text.trim_matches(is_python_whitespace)),
        "lstrip" => Some(text.trim_start_matches(is_python_whitespace)),
        "rstrip" => Some(text.trim_end_matches(is_python_whitespace)),
        _ => None,
    }
}

/// Returns whether Python's `repr` escapes `character` and MiniJinja's does not. The escapes of `Escaper` must stay.
fn needs_repr_escape(character: char) -> bool {
    // After the first character, `str::escape_debug` escapes the same Unicode categories as Python.
    let is_unprintable = || String::from_iter([' ', character]).escape_debug().nth(1) == Some('\\');
    !(character.is_ascii() || character.is_control() || is_escape_character(character) || character == KEY_MARKER)
        && is_unprintable()
}

/// Python's `repr` of a string.
fn format_repr(text: &Value) -> String {
    let mut output = String::new();
    for character in format!("{text:?}").chars() {
        match u32::from(character) {
            _ if !needs_repr_escape(character) => output.push(character),
            code @ ..=0xff => output += &format!("\\x{code:02x}"),
            code @ ..=0xffff => output += &format!("\\u{code:04x}"),
            code => output += &format!("\\U{code:08x}"),
        }
    }
    output
}

/// Python's `str`.
pub(super) fn format_value(value: &Value) -> String {
    convert_floats(value, 0).to_string()
}

/// Returns `value` with each float, and each string in a list or dictionary, replaced by one that prints as in Python.
fn convert_floats(value: &Value, depth: usize) -> Value {
    let convert_item = |item: Value| convert_floats(&item, depth + 1);
    match value.kind() {
        ValueKind::Number if !value.is_integer() => f64::try_from(value.clone())
            .map_or(value.clone(), |number| Value::from_object(ExactNumber(format_float(number)))),
        ValueKind::String if depth > 0 && value.as_str().is_some_and(|text| text.contains(needs_repr_escape)) => {
            Value::from_object(ExactNumber(format_repr(value)))
        }
        ValueKind::Seq if depth < MAX_DEPTH => {
            value.try_iter().into_iter().flatten().map(convert_item).collect::<Vec<_>>().into()
        }
        ValueKind::Map if depth < MAX_DEPTH => {
            let keys = value.try_iter().into_iter().flatten();
            Value::from_pairs(
                keys.map(|key| (convert_item(key.clone()), convert_item(value.get_item(&key).unwrap_or_default()))),
            )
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
