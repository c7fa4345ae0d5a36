//! The `tojson` filter of Transformers, which is Python's `json.dumps`. MiniJinja's own escapes HTML.

use std::fmt::Write;

use minijinja::value::{Kwargs, Value as TemplateValue};
use minijinja::{Error, ErrorKind};
use serde_json::Value;

use super::python::format_float;
use crate::escape::is_escape_character;

struct JsonStyle {
    ensures_ascii: bool,
    indent: Option<String>,
    item_separator: String,
    key_separator: String,
}

pub(super) fn format_json_filter(value: &TemplateValue, arguments: Kwargs) -> Result<String, Error> {
    let mut value = serde_json::to_value(value)
        .map_err(|_| Error::new(ErrorKind::InvalidOperation, "the value is not JSON serializable"))?;
    if arguments.get::<Option<bool>>("sort_keys")? == Some(true) {
        value.sort_all_objects();
    }
    let indent = arguments.get::<Option<usize>>("indent")?.map(|width| " ".repeat(width.min(64)));
    let (item_separator, key_separator) = match arguments.get::<Option<Vec<String>>>("separators")?.as_deref() {
        Some([item, key]) => (item.clone(), key.clone()),
        _ => (if indent.is_some() { "," } else { ", " }.into(), ": ".into()),
    };
    let ensures_ascii = arguments.get::<Option<bool>>("ensure_ascii")?.unwrap_or(false);
    arguments.assert_all_used()?;
    let mut output = String::new();
    JsonStyle { ensures_ascii, indent, item_separator, key_separator }.write_value(&value, 0, &mut output);
    Ok(output)
}

/// Formats `value` as the filter does without arguments.
pub(super) fn format_json(value: &Value) -> String {
    let style =
        JsonStyle { ensures_ascii: false, indent: None, item_separator: ", ".into(), key_separator: ": ".into() };
    let mut output = String::new();
    style.write_value(value, 0, &mut output);
    output
}

impl JsonStyle {
    fn write_value(&self, value: &Value, depth: usize, output: &mut String) {
        match value {
            Value::Array(items) => self.write_items(['[', ']'], items.iter().map(|item| (None, item)), depth, output),
            Value::Object(fields) => {
                self.write_items(['{', '}'], fields.iter().map(|(key, item)| (Some(key), item)), depth, output);
            }
            Value::String(text) => self.write_string(text, output),
            Value::Number(number) if number.is_f64() => output.push_str(&format_float(number.as_f64().unwrap_or(0.0))),
            _ => output.push_str(&value.to_string()),
        }
    }

    fn write_items<'a>(
        &self,
        [opening, closing]: [char; 2],
        items: impl ExactSizeIterator<Item = (Option<&'a String>, &'a Value)>,
        depth: usize,
        output: &mut String,
    ) {
        let is_empty = items.len() == 0;
        output.push(opening);
        for (index, (key, item)) in items.enumerate() {
            if index > 0 {
                output.push_str(&self.item_separator);
            }
            self.write_line_break(depth + 1, output);
            if let Some(key) = key {
                self.write_string(key, output);
                output.push_str(&self.key_separator);
            }
            self.write_value(item, depth + 1, output);
        }
        if !is_empty {
            self.write_line_break(depth, output);
        }
        output.push(closing);
    }

    fn write_line_break(&self, depth: usize, output: &mut String) {
        if let Some(indent) = &self.indent {
            output.push('\n');
            output.push_str(&indent.repeat(depth));
        }
    }

    fn write_string(&self, text: &str, output: &mut String) {
        for character in Value::from(text).to_string().chars() {
            if !self.ensures_ascii || character < '\u{7F}' || is_escape_character(character) {
                output.push(character);
                continue;
            }
            for unit in character.encode_utf16(&mut [0; 2]) {
                write!(output, "\\u{unit:04x}").expect("writing to a String cannot fail");
            }
        }
    }
}
