//! Tells the model that a tool call has not succeeded. Chat templates have no variable for that.

use serde_json::Value;

use super::content::{create_text_part, list_parts};
use super::fields::normalize_name;
use crate::error::ApiError;

const FAILURE_TEXT: &str = "[The tool call failed.]";
const INCOMPLETE_TEXT: &str = "[The tool call did not complete.]";

/// Takes the members of the tool result at `path`, and returns its content after any note on its outcome.
pub fn prepend_outcome(content: Value, is_error: &Value, status: &Value, path: &str) -> Result<Value, ApiError> {
    if !is_error.is_null() && !is_error.is_boolean() {
        return Err(ApiError::invalid_parameter(&format!("{path}.is_error"), "true or false"));
    }
    let note = match status.as_str().map(normalize_name).as_deref() {
        _ if status.is_null() => None,
        Some("completed" | "success") => None,
        Some("failed" | "error") => Some(FAILURE_TEXT),
        Some("incomplete") => Some(INCOMPLETE_TEXT),
        _ => {
            let hint = "send `completed`, `failed` or `incomplete` when the call has ended";
            return Err(ApiError::unsupported_parameter(&format!("{path}.status"), hint));
        }
    };
    Ok(match if *is_error == true { Some(FAILURE_TEXT) } else { note } {
        Some(note) => [create_text_part(note)].into_iter().chain(list_parts(content)).collect(),
        None => content,
    })
}
