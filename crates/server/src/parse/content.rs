//! Converts the content parts of every API to text parts and pending images. Any other part is refused or becomes a note.

use serde_json::{Value, json};

use super::fields::normalize_object;
use super::images::{OMITTED_IMAGE_TEXT, create_pending_image};
use super::text_files::decode_text_file;
use crate::delivery::presentation::is_v3_call_id;
use crate::error::ApiError;

/// The response header with the result of `count_omitted_attachments`, unless that is 0.
pub const OMITTED_ATTACHMENTS_HEADER: &str = "x-caldera-omitted-attachments";
/// Replaces a part that `Omission` covers.
pub const OMITTED_ATTACHMENT_TEXT: &str = "[An attachment was omitted, because only text is supported.]";
/// (member, label) of the texts that precede the content of a document or a search result.
const HEADER_MEMBERS: [(&str, &str); 3] = [("title", "Title"), ("context", "Context"), ("source", "Source")];

/// Whether a part without text becomes a note. Otherwise it is refused.
///
/// Only the newest input is refused, since its author can still change it. Clients keep a refused message in the history, where
/// a refusal would block all later turns.
#[derive(Clone, Copy, PartialEq)]
pub enum Omission {
    Nothing,
    Attachments,
}

impl Omission {
    /// `is_superseded`: a reply or later text of the user follows the part.
    pub fn select_for_part(is_superseded: bool) -> Self {
        if is_superseded { Self::Attachments } else { Self::Nothing }
    }
}

/// Returns the `Omission` of each message with one of `roles`.
pub fn list_omissions(roles: &[&str]) -> Vec<Omission> {
    let (answered_count, last_user_index) =
        (count_answered_messages(roles), roles.iter().rposition(|&role| role == "user"));
    let select_omission = |(index, &role)| {
        Omission::select_for_part(index < answered_count || !is_instruction(role) && Some(index) < last_user_index)
    };
    roles.iter().enumerate().map(select_omission).collect()
}

/// A program writes these messages anew for each call, so a user's text does not supersede them.
pub fn is_instruction(role: &str) -> bool {
    role == "system" || role == "developer"
}

/// Counts the parts of converted `messages` that are the note for an attachment.
pub fn count_omitted_attachments(messages: &[Value]) -> usize {
    let parts = messages.iter().filter_map(|message| message["content"].as_array()).flatten();
    parts.filter(|part| part["text"] == OMITTED_ATTACHMENT_TEXT || part["text"] == OMITTED_IMAGE_TEXT).count()
}

pub fn create_omission_note() -> Value {
    create_text_part(OMITTED_ATTACHMENT_TEXT)
}

pub fn create_text_part(text: impl Into<Value>) -> Value {
    Value::from_iter([("type", "text".into()), ("text", text.into())])
}

/// `content` is `null`, a string or an array of parts.
pub fn list_parts(content: Value) -> Vec<Value> {
    match content {
        Value::Null => Vec::new(),
        Value::Array(parts) => parts,
        text => vec![create_text_part(text)],
    }
}

/// Adds the parts that follow `call` to `parts`. If the texts around `call` include whatever whitespace separated them, they
/// become one part, so that the prompt gains no line feed. Otherwise their source may have trimmed them.
pub fn append_text_after_call(parts: &mut Vec<Value>, call: &Value, mut later_parts: Vec<Value>) {
    if let Some(Value::String(text)) = parts.last_mut().map(|part| &mut part["text"])
        && let Some(Value::String(later_text)) = later_parts.first().map(|part| &part["text"])
        && (later_text.starts_with(char::is_whitespace) || call["id"].as_str().is_some_and(is_v3_call_id))
    {
        text.push_str(later_text);
        later_parts.remove(0);
    }
    parts.extend(later_parts);
}

/// Returns the number of messages up to and including the last finished reply. The new reply answers all later ones.
pub fn count_answered_messages(roles: &[&str]) -> usize {
    let input_index = roles.iter().rposition(|&role| role == "user" || role == "tool").unwrap_or(0);
    roles[..input_index].iter().rposition(|&role| role == "assistant").map_or(0, |index| index + 1)
}

/// Converts an array of parts, and returns a string or `null` unchanged.
pub fn convert_content(content: Value, path: &str, omission: Omission) -> Result<Value, ApiError> {
    let parts = match content {
        Value::Array(parts) => parts,
        Value::Null | Value::String(_) => return Ok(content),
        _ => return Err(ApiError::invalid_parameter(path, "a string or an array of text parts")),
    };
    let mut text_parts = Vec::new();
    for (index, part) in parts.into_iter().enumerate() {
        text_parts.extend(convert_part(part, &format!("{path}[{index}]"), omission)?);
    }
    Ok(text_parts.into())
}

/// Returns the parts that stand for `part`.
pub fn convert_part(mut part: Value, path: &str, omission: Omission) -> Result<Vec<Value>, ApiError> {
    let create_error =
        || ApiError::invalid_parameter(path, "text or a plain-text file, or an image if the model reads images");
    let omit_part = || match omission {
        Omission::Attachments => Ok(vec![create_omission_note()]),
        Omission::Nothing => Err(create_error()),
    };
    if !part.is_object() {
        return Err(create_error());
    }
    normalize_object(&mut part, path)?;
    let (content, content_member) = match part["type"].as_str() {
        None | Some("text" | "input_text" | "output_text" | "reasoning_text" | "summary_text") => {
            (part["text"].take(), "text")
        }
        Some("refusal") => (part["refusal"].take(), "refusal"),
        Some("image" | "image_url" | "input_image") => return Ok(vec![create_pending_image(part, path, omission)]),
        Some("file" | "input_file") => {
            // A chat has the members of the file in an object of their own.
            let mut file = part.get_mut("file").map(Value::take).unwrap_or(part);
            normalize_object(&mut file, path)?;
            let data = file["file_data"].as_str().or(file["file_url"].as_str());
            if data.is_some_and(|data| data.starts_with("data:image/")) {
                return Ok(vec![create_pending_image(json!({"data": data}), path, omission)]);
            }
            let Some(text) = data.and_then(|data| decode_text_file(data, None)) else { return omit_part() };
            let header = file["filename"].as_str().filter(|name| !name.is_empty()).map(|name| format!("File: {name}"));
            return Ok(header.into_iter().chain([text]).map(create_text_part).collect());
        }
        Some("tool_reference") => {
            (part["tool_name"].as_str().map(|name| format!("[The tool {name} is now available.]")).into(), "tool_name")
        }
        Some("search_result") => (part["content"].take(), "content"),
        Some("document") => {
            let mut source = part["source"].take();
            normalize_object(&mut source, path)?;
            match source["type"].as_str() {
                Some("text") => (source["data"].take(), "source.data"),
                Some("content") => (source["content"].take(), "source.content"),
                _ => {
                    let data = source["data"].as_str().or(source["url"].as_str());
                    let text = data.and_then(|data| decode_text_file(data, source["media_type"].as_str()));
                    let Some(text) = text else { return omit_part() };
                    (text.into(), "source.data")
                }
            }
        }
        // Audio, or a part of a provider's own tools.
        _ => return omit_part(),
    };
    if !content.is_string() && !content.is_array() {
        return Err(create_error());
    }
    let mut text_parts = Vec::new();
    for (name, label) in HEADER_MEMBERS {
        match &part[name] {
            Value::String(text) if !text.is_empty() => text_parts.push(create_text_part(format!("{label}: {text}"))),
            Value::String(_) | Value::Null => {}
            _ => return Err(ApiError::invalid_parameter(&format!("{path}.{name}"), "a string")),
        }
    }
    text_parts.extend(list_parts(convert_content(content, &format!("{path}.{content_member}"), omission)?));
    Ok(text_parts)
}

/// Moves the content that a chat message has outside `content` into it: OpenAI's `refusal` and Ollama's `images`.
pub fn gather_content(message: &mut Value) -> Value {
    let refusal = message["refusal"].as_str().filter(|text| !text.is_empty()).map(create_text_part);
    let images = message.get_mut("images").map(Value::take).map(list_parts).unwrap_or_default();
    let images = Vec::from_iter(images.into_iter().map(|image| {
        json!({"type": "image", "data": image.as_str().or(image["text"].as_str()).or(image["image_url"]["url"].as_str())})
    }));
    let content = message["content"].take();
    if refusal.is_none() && images.is_empty() {
        return content;
    }
    list_parts(content).into_iter().chain(refusal).chain(images).collect()
}
