//! The grammar of the JSON arguments of a tool without `strict`. It has every spelling that the decoder reads, so that no
//! mask changes a call which the client would get without a grammar.

use serde_json::json;

use crate::json::{WHITESPACE, write_json_value};
use crate::lark::GrammarWriter;
use crate::schema::SchemaResult;

/// JSON's escapes, with only whole surrogate pairs.
const ESCAPE: &str = r#"\\(["\\\/bfnrt]|u(?i:[0-9a-ce-f][0-9a-f]{3}|d[0-7][0-9a-f]{2})|u(?i:d[89ab][0-9a-f]{2})\\u(?i:d[c-f][0-9a-f]{2}))"#;
/// The control characters other than tab, line feed and carriage return.
const CONTROL_CHARACTERS: &str = r"\x00-\x08\x0b\x0c\x0e-\x1f";

/// Returns the rule for any object, in JSON or with Python's strings and keywords.
pub fn write_free_object(writer: &mut GrammarWriter) -> SchemaResult<String> {
    if let Some(rule) = &writer.free_object_rule {
        return Ok(rule.clone());
    }
    let string = writer.add_terminal(&format!(
        r#"/"([^"\\{CONTROL_CHARACTERS}]|{ESCAPE})*"/ | /'([^'\\{CONTROL_CHARACTERS}]|{ESCAPE}|\\'|\\x[0-9a-fA-F]{{2}})*'/"#
    ));
    let keyword = writer.add_terminal("/true|false|null|True|False|None/");
    let number = write_json_value(writer, &json!({"type": "number"}))?;
    let [object_start, object_end, array_start, array_end, comma, colon] =
        [r"\{ ", r" \}", r"\[ ", r" \]", " , ", " : "]
            .map(|regex| writer.add_terminal(&format!("/{}/", regex.replace(' ', WHITESPACE))));
    let value = writer.create_rule_name();
    let member = writer.add_rule(&format!("{string} {colon} {value}"));
    let object = writer.add_rule(&format!("{object_start} ({member} ({comma} {member})*)? {object_end}"));
    let array = format!("{array_start} ({value} ({comma} {value})*)? {array_end}");
    writer.define_rule(&value, &format!("{string} | {keyword} | {number} | {object} | {array}"));
    Ok(writer.free_object_rule.insert(object).clone())
}
