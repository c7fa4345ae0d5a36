//! Reads the labels of a request from its `metadata`.

use std::collections::BTreeMap;

use serde_json::{Map, Value};

use super::fields::Fields;
use crate::error::ApiError;
use crate::limits::{MAX_LABEL_BYTE_COUNT, MAX_LABEL_LENGTH};

/// A number or a boolean becomes its JSON text. Gateways also put arrays, objects and long texts there, which are not labels.
pub fn parse_labels(body: &Fields) -> Result<BTreeMap<String, String>, ApiError> {
    let members: Map<String, Value> = body.get_structured("metadata", "an object")?.unwrap_or_default();
    let create_label = |(name, value)| match value {
        Value::String(text) if text.chars().nth(MAX_LABEL_LENGTH).is_none() => Some((name, text)),
        Value::Number(_) | Value::Bool(_) => Some((name, value.to_string())),
        _ => None,
    };
    let labels: BTreeMap<String, String> = members.into_iter().filter_map(create_label).collect();
    if labels.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MAX_LABEL_BYTE_COUNT {
        let expected = format!("an object whose labels have at most {MAX_LABEL_BYTE_COUNT} bytes together");
        return Err(body.create_error("metadata", &expected));
    }
    Ok(labels)
}
