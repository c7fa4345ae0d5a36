//! Reads the labels of a request from its `metadata`.

use std::collections::BTreeMap;

use caldera_requests::hash_label_value;
use serde_json::value::RawValue;

use super::Endpoint;
use super::fields::{Fields, normalize_name};
use crate::error::ApiError;
use crate::limits::{MAX_LABEL_BYTE_COUNT, MAX_LABEL_LENGTH};

/// A number or a boolean becomes its text as sent, and a text beyond `MAX_LABEL_LENGTH` a hash that a filter for it matches.
/// Gateways also put arrays and objects there, which are not labels.
pub fn parse_labels(body: &Fields, endpoint: Endpoint) -> Result<BTreeMap<String, String>, ApiError> {
    let members: BTreeMap<String, &RawValue> = body.get_structured("metadata", "an object")?.unwrap_or_default();
    let mut labels = BTreeMap::new();
    for (name, value) in members {
        let text: String = match value.get().as_bytes().first() {
            Some(b'[' | b'{' | b'n') => continue,
            Some(b'"') => serde_json::from_str(value.get())
                .map_err(|_| body.create_error("metadata", "an object without unpaired surrogates"))?,
            _ => value.get().into(),
        };
        let is_long = text.chars().nth(MAX_LABEL_LENGTH).is_some();
        // Like `user`, it is saved only as a hash.
        let is_user_id = endpoint == Endpoint::Messages && normalize_name(&name) == "user_id";
        labels.insert(name, if is_long || is_user_id { hash_label_value(&text) } else { text });
    }
    if labels.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MAX_LABEL_BYTE_COUNT {
        let expected = format!("an object whose labels have at most {MAX_LABEL_BYTE_COUNT} bytes together");
        return Err(body.create_error("metadata", &expected));
    }
    Ok(labels)
}
