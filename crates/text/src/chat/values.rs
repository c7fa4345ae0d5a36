//! Converts client JSON to template values, and escapes its text.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use indexmap::IndexMap;
use minijinja::Value as TemplateValue;
use minijinja::value::{Object, ObjectRepr};
use serde_json::Value;
use serde_json::value::RawValue;

use super::python::format_float;
use crate::escape::{EscapeRules, Escaper, KEY_MARKER, is_python_whitespace};

/// The limits of a request body, applied to all encoded `arguments` of a request together.
const MAX_ARGUMENT_DEPTH: usize = 64;
const MAX_ARGUMENT_VALUE_COUNT: usize = 100_000;
/// A decimal number with at most this many significant digits keeps its value through an `f64`.
const EXACT_DIGIT_COUNT: usize = f64::DIGITS as usize;
/// No control token's spelling is longer.
const MAX_RECORDED_TEXT_LENGTH: usize = 128;

/// A JSON number that no built-in number type holds exactly. It prints as the client wrote it.
#[derive(Debug)]
pub(super) struct ExactNumber(pub String);

impl Object for ExactNumber {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn render(self: &Arc<Self>, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Converts the values of one rendering, and measures them.
pub(super) struct ValueConverter<'a> {
    escaper: &'a Escaper,
    rules: &'a EscapeRules<'a>,
    pub has_initial_character: Cell<bool>,
    argument_value_count: Cell<usize>,
    pub value_count: Cell<usize>,
    pub byte_count: Cell<usize>,
    /// The short strings and keys, without surrounding whitespace.
    pub short_texts: RefCell<HashSet<String>>,
    /// All keys, without surrounding whitespace.
    pub keys: RefCell<HashSet<String>>,
}

impl<'a> ValueConverter<'a> {
    pub(super) fn new(escaper: &'a Escaper, rules: &'a EscapeRules) -> Self {
        let [argument_value_count, value_count, byte_count] = [0; 3].map(Cell::new);
        Self {
            escaper,
            rules,
            has_initial_character: Cell::default(),
            argument_value_count,
            value_count,
            byte_count,
            short_texts: RefCell::default(),
            keys: RefCell::default(),
        }
    }

    pub(super) fn escape_text(&self, text: &str, exempt_spellings: &[&str]) -> String {
        self.value_count.update(|count| count + 1);
        self.byte_count.update(|count| count + text.len());
        if text.trim_matches(is_python_whitespace).len() <= MAX_RECORDED_TEXT_LENGTH {
            self.short_texts.borrow_mut().insert(text.trim_matches(is_python_whitespace).to_owned());
        }
        self.has_initial_character.update(|is_found| is_found || text.contains(self.escaper.get_initial_characters()));
        self.escaper.escape_text(text, exempt_spellings, self.rules)
    }

    fn convert_object<'k>(&self, members: impl IntoIterator<Item = (&'k String, TemplateValue)>) -> TemplateValue {
        TemplateValue::from_pairs(members.into_iter().flat_map(|(key, value)| {
            self.keys.borrow_mut().insert(key.trim_matches(is_python_whitespace).to_owned());
            let is_marked = self.rules.marked_keys.contains(&key.trim_matches(is_python_whitespace));
            let marked_copy =
                is_marked.then(|| (format!("{KEY_MARKER}{}", key.trim_matches(is_python_whitespace)), value.clone()));
            [(self.escape_text(key, &[]), value)].into_iter().chain(marked_copy)
        }))
    }

    pub(super) fn convert_value(&self, value: &Value) -> TemplateValue {
        self.value_count.update(|count| count + 1);
        match value {
            Value::Null => ().into(),
            Value::Bool(flag) => (*flag).into(),
            Value::Number(number) => number.as_i128().map_or_else(|| number.as_f64().into(), convert_integer),
            Value::String(text) => self.escape_text(text, &[]).into(),
            Value::Array(items) => items.iter().map(|item| self.convert_value(item)).collect::<Vec<_>>().into(),
            Value::Object(fields) => {
                self.convert_object(fields.iter().map(|(key, item)| (key, self.convert_value(item))))
            }
        }
    }

    /// Converts encoded JSON without changing any number. Returns `None` if it is invalid or exceeds a limit.
    pub(super) fn convert_arguments(&self, json: &str) -> Option<TemplateValue> {
        self.convert_raw_value(serde_json::from_str(json).ok()?, 0)
    }

    fn convert_raw_value(&self, value: &RawValue, depth: usize) -> Option<TemplateValue> {
        self.argument_value_count.update(|count| count + 1);
        self.value_count.update(|count| count + 1);
        if depth > MAX_ARGUMENT_DEPTH || self.argument_value_count.get() > MAX_ARGUMENT_VALUE_COUNT {
            return None;
        }
        let json = value.get();
        Some(match json.as_bytes().first()? {
            b'[' => {
                let items: Vec<&RawValue> = serde_json::from_str(json).ok()?;
                items.iter().map(|item| self.convert_raw_value(item, depth + 1)).collect::<Option<Vec<_>>>()?.into()
            }
            b'{' => {
                let fields: IndexMap<String, &RawValue> = serde_json::from_str(json).ok()?;
                let pairs = (fields.iter()).map(|(key, item)| Some((key, self.convert_raw_value(item, depth + 1)?)));
                self.convert_object(pairs.collect::<Option<Vec<_>>>()?)
            }
            b'-' | b'0'..=b'9' => {
                self.byte_count.update(|count| count + json.len());
                convert_number(json)
            }
            _ => self.convert_value(&serde_json::from_str(json).ok()?),
        })
    }
}

fn convert_integer(integer: i128) -> TemplateValue {
    i64::try_from(integer).map_or(integer.into(), TemplateValue::from)
}

fn convert_number(literal: &str) -> TemplateValue {
    if let Ok(integer) = literal.parse() {
        return convert_integer(integer);
    }
    let digits = literal.split(['e', 'E']).next().unwrap_or_default().replace(['-', '.'], "");
    let digit_count = digits.trim_matches('0').len();
    let is_exact = |float: &f64| {
        digit_count == 0 || (digit_count <= EXACT_DIGIT_COUNT && float.is_normal()) || format_float(*float) == literal
    };
    match literal.parse().ok().filter(is_exact) {
        Some(float) if literal.contains(['.', 'e', 'E']) => float.into(),
        _ => TemplateValue::from_object(ExactNumber(literal.into())),
    }
}
