//! The `tojson` filter of Transformers, which is Python's `json.dumps`. MiniJinja's own escapes HTML.

use std::fmt::Write;

use minijinja::value::{Kwargs, Value, ValueKind};
use minijinja::{Error, ErrorKind, State};

use super::python::format_float;
use super::values::ExactNumber;
use crate::escape::is_escape_character;

/// Above the depth of any request. A template can build a deeper value, which would overflow the stack.
pub(super) const MAX_DEPTH: usize = 128;
/// MiniJinja charges 1 fuel for this many bytes of its own serialized output.
const BYTES_PER_FUEL: usize = 4;

struct JsonWriter<'a> {
    sorts_keys: bool,
    ensures_ascii: bool,
    indent: Option<String>,
    item_separator: String,
    key_separator: String,
    consume_fuel: &'a dyn Fn(u64) -> Result<(), Error>,
    output: String,
    /// The length of `output` for which fuel was consumed.
    charged_length: usize,
}

pub(super) fn format_json_filter(state: &State, value: &Value, arguments: Kwargs) -> Result<String, Error> {
    let consume_fuel = |fuel| state.consume_fuel(fuel);
    let mut writer = JsonWriter::new(&consume_fuel);
    writer.sorts_keys = arguments.get::<Option<bool>>("sort_keys")?.unwrap_or(false);
    writer.ensures_ascii = arguments.get::<Option<bool>>("ensure_ascii")?.unwrap_or(false);
    writer.indent = arguments.get::<Option<usize>>("indent")?.map(|width| " ".repeat(width.min(64)));
    match arguments.get::<Option<Vec<String>>>("separators")?.as_deref() {
        Some([item, key]) => (writer.item_separator, writer.key_separator) = (item.clone(), key.clone()),
        _ if writer.indent.is_some() => writer.item_separator = ",".into(),
        _ => {}
    }
    arguments.assert_all_used()?;
    writer.write_value(value, 0)?;
    Ok(writer.output)
}

/// Formats a value from `ValueConverter` as the filter does without arguments.
pub(super) fn format_json(value: &Value) -> String {
    let mut writer = JsonWriter::new(&|_| Ok(()));
    writer.write_value(value, 0).expect("a converted value is JSON of bounded depth");
    writer.output
}

impl<'a> JsonWriter<'a> {
    fn new(consume_fuel: &'a dyn Fn(u64) -> Result<(), Error>) -> Self {
        Self {
            sorts_keys: false,
            ensures_ascii: false,
            indent: None,
            item_separator: ", ".into(),
            key_separator: ": ".into(),
            consume_fuel,
            output: String::new(),
            charged_length: 0,
        }
    }

    fn write_value(&mut self, value: &Value, depth: usize) -> Result<(), Error> {
        (self.consume_fuel)(1 + ((self.output.len() - self.charged_length) / BYTES_PER_FUEL) as u64)?;
        self.charged_length = self.output.len();
        match value.kind() {
            _ if depth > MAX_DEPTH => {
                return Err(Error::new(ErrorKind::InvalidOperation, "the value nests too deeply"));
            }
            ValueKind::Seq | ValueKind::Iterable => {
                self.write_items(['[', ']'], value.try_iter()?.map(|item| (None, item)), depth)?;
            }
            ValueKind::Map => {
                let mut keys: Vec<Value> = value.try_iter()?.collect();
                if self.sorts_keys {
                    keys.sort();
                }
                let items = keys.iter().map(|key| (Some(key.to_string()), value.get_item(key).unwrap_or_default()));
                self.write_items(['{', '}'], items, depth)?;
            }
            ValueKind::String => self.write_string(value.as_str().unwrap_or_default()),
            ValueKind::None | ValueKind::Undefined => self.output.push_str("null"),
            ValueKind::Bool => self.output.push_str(if value.is_true() { "true" } else { "false" }),
            ValueKind::Number if value.is_integer() => self.output.push_str(&value.to_string()),
            ValueKind::Number => self.output.push_str(&format_float(f64::try_from(value.clone())?)),
            _ => match value.downcast_object_ref() {
                Some(ExactNumber(literal)) => self.output.push_str(literal),
                None => return Err(Error::new(ErrorKind::InvalidOperation, "the value is not JSON serializable")),
            },
        }
        Ok(())
    }

    fn write_items(
        &mut self,
        [opening, closing]: [char; 2],
        items: impl Iterator<Item = (Option<String>, Value)>,
        depth: usize,
    ) -> Result<(), Error> {
        let mut is_empty = true;
        self.output.push(opening);
        for (key, item) in items {
            if !std::mem::take(&mut is_empty) {
                self.output.push_str(&self.item_separator);
            }
            self.write_line_break(depth + 1);
            if let Some(key) = key {
                self.write_string(&key);
                self.output.push_str(&self.key_separator);
            }
            self.write_value(&item, depth + 1)?;
        }
        if !is_empty {
            self.write_line_break(depth);
        }
        self.output.push(closing);
        Ok(())
    }

    fn write_line_break(&mut self, depth: usize) {
        if let Some(indent) = &self.indent {
            self.output.push('\n');
            self.output.push_str(&indent.repeat(depth));
        }
    }

    fn write_string(&mut self, text: &str) {
        for character in serde_json::Value::from(text).to_string().chars() {
            if !self.ensures_ascii || character < '\u{7F}' || is_escape_character(character) {
                self.output.push(character);
                continue;
            }
            for unit in character.encode_utf16(&mut [0; 2]) {
                write!(self.output, "\\u{unit:04x}").expect("writing to a String cannot fail");
            }
        }
    }
}
