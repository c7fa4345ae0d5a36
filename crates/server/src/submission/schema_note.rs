//! Shows the model the schema of its reply. See journal/schema-in-prompt.md.

use caldera_grammar::{OutputRules, ToolChoice};
use serde_json::{Value, json};

use crate::parse::Chat;

#[derive(Clone, PartialEq)]
pub struct SchemaNote {
    introduction: String,
    schema_json: String,
}

impl SchemaNote {
    /// Returns `None` if the reply has no content under a schema, or if that schema only demands an object.
    /// `description` is that of the request's output format.
    pub fn from_rules(rules: &OutputRules, has_tools: bool, description: Option<String>) -> Option<Self> {
        let schema = rules.json_schema.as_ref().filter(|&schema| *schema != json!({"type": "object"}))?;
        let instruction = match rules.tool_choice {
            ToolChoice::Required | ToolChoice::Named(_) => return None,
            ToolChoice::Auto if has_tools => "Unless you call a tool, reply with JSON that matches this schema:",
            _ => "Reply with JSON that matches this schema:",
        };
        let lines = description.iter().map(|text| text.trim()).filter(|text| !text.is_empty()).chain([instruction]);
        Some(Self { introduction: Vec::from_iter(lines).join("\n"), schema_json: schema.to_string() })
    }
}

fn remove_whitespace(text: &str) -> String {
    text.split_whitespace().collect()
}

fn list_texts(content: &Value) -> impl Iterator<Item = &str> {
    let parts = content.as_array().into_iter().flatten().filter_map(|part| part["text"].as_str());
    content.as_str().into_iter().chain(parts)
}

/// Returns the messages of `chat` with its note, or `None` if it needs none because the client has written the schema.
///
/// The note ends the last input, so all earlier text keeps its cached pages. A message of its own would make templates omit
/// the reasoning of earlier calls, or break the alternation of roles.
pub fn append_schema_note(chat: &Chat) -> Option<Vec<Value>> {
    let SchemaNote { introduction, schema_json } = chat.schema_note.as_ref()?;
    let compact_schema = remove_whitespace(schema_json);
    let inputs = chat.messages.iter().filter(|message| message["role"] != "assistant");
    if inputs
        .flat_map(|message| list_texts(&message["content"]))
        .any(|text| remove_whitespace(text).contains(&compact_schema))
    {
        return None;
    }
    let (mut messages, note) = (chat.messages.clone(), format!("{introduction}\n{schema_json}"));
    match messages.iter_mut().rfind(|message| message["role"] == "user" || message["role"] == "tool") {
        // The template joins parts with one line feed.
        Some(message) => match &mut message["content"] {
            Value::String(text) => text.extend(["\n\n", &note]),
            Value::Array(parts) => parts.push(json!({"type": "text", "text": format!("\n{note}")})),
            _ => return None,
        },
        None if chat.messages.is_empty() => return None,
        None => messages.push(json!({"role": "user", "content": note})),
    }
    Some(messages)
}
