//! The parameters that concern the prefix cache.

use serde_json::{Map, Value};

use super::Endpoint;
use super::fields::Fields;
use crate::error::ApiError;

/// A longer value is not parsed as JSON.
const MAX_USER_ID_BYTE_COUNT: usize = 4096;

/// `safety_identifier` is OpenAI's successor of `user`. An empty string equals an omitted parameter.
pub fn hash_cache_partition(endpoint: Endpoint, body: &Fields) -> Result<Option<[u8; 32]>, ApiError> {
    let anthropic_metadata = if endpoint == Endpoint::Messages { body.get_object("metadata")? } else { None };
    let sources = ["cache_salt", "user", "safety_identifier"].map(|name| (body, name));
    let mut values = Vec::new();
    for (fields, name) in sources.into_iter().chain(anthropic_metadata.as_ref().map(|metadata| (metadata, "user_id"))) {
        // Some clients send a number or an object as `user`.
        let value = fields.get_structured::<Value>(name, "a string without unpaired surrogates")?;
        let user_id = value.as_ref().and_then(Value::as_str).filter(|_| name != "cache_salt");
        let value = user_id.and_then(remove_session_id).or(value);
        values.extend(value.filter(|value| value != "").map(|value| (name, value)));
    }
    let encoded = serde_json::to_vec(&values).expect("the values are valid JSON");
    Ok((!values.is_empty()).then(|| blake3::derive_key("caldera cache partition", &encoded)))
}

/// Returns what identifies the user in Claude Code's `user_id`, or `None` for any other value. That client sends an
/// encoded object with a `device_id`, and its earlier versions send `user_HASH_account_UUID_session_UUID`.
fn remove_session_id(user_id: &str) -> Option<Value> {
    if let Some((prefix, _)) = user_id.split_once("_session_").filter(|_| user_id.starts_with("user_")) {
        return prefix.contains("_account_").then(|| prefix.into());
    }
    let mut members: Map<String, Value> =
        serde_json::from_str(Some(user_id).filter(|id| id.len() <= MAX_USER_ID_BYTE_COUNT)?).ok()?;
    members.get("device_id")?.as_str().filter(|id| !id.is_empty())?;
    members.retain(|name, _| !["session_id", "parent_session_id"].contains(&name.as_str()));
    Some(members.into())
}
