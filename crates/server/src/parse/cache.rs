//! The parameters that concern the prefix cache.

use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::Endpoint;
use super::fields::{Fields, normalize_name};
use crate::error::ApiError;

/// A longer value is not parsed as JSON.
const MAX_USER_ID_BYTE_COUNT: usize = 4096;
/// The members of a conversation's objects whose own objects may have a cache hint. Schemas and arguments are data.
const NESTING_MEMBERS: [&str; 8] =
    ["content", "source", "output", "summary", "tool_calls", "function", "tools", "format"];

#[derive(PartialEq)]
pub struct CacheParameters {
    /// A hash of the parameters that divide an owner's prefix cache, if the request has any.
    owner_partition: Option<[u8; 32]>,
    /// A hash of `cache_salt`, which alone divides a cache scope. The other parameters identify the users who share it.
    salt_hash: blake3::Hash,
    /// The longest time for which a hint asks to keep the prompt cached, or 0.
    pub retention_s: u32,
}

impl CacheParameters {
    /// `json` is the text of `body`.
    pub fn parse_body(endpoint: Endpoint, body: &Fields, json: &[u8]) -> Result<Self, ApiError> {
        let salt = parse_identifier(body, "cache_salt")?;
        Ok(Self {
            owner_partition: hash_cache_partition(endpoint, body)?,
            salt_hash: blake3::hash(Value::from(salt.filter(|salt| salt != "")).to_string().as_bytes()),
            retention_s: parse_retention(body, json)?,
        })
    }

    /// Returns `NewRequest::cache_partition` of a request in the cache scope `scope`, or in its owner's cache.
    pub fn compute_partition(&self, scope: Option<&str>) -> Option<[u8; 32]> {
        let hash_scope = |scope: &str| *blake3::keyed_hash(self.salt_hash.as_bytes(), scope.as_bytes()).as_bytes();
        scope.map(hash_scope).or(self.owner_partition)
    }
}

/// Takes a whole number with the unit `s`, `m`, `h` or `d`.
pub fn parse_duration_s(text: &str) -> Option<u32> {
    let text = normalize_name(text);
    let parse_count = |(unit, unit_s)| text.strip_suffix(unit)?.trim_end().parse::<u32>().ok()?.checked_mul(unit_s);
    [('s', 1), ('m', 60), ('h', 3600), ('d', 86_400)].into_iter().find_map(parse_count)
}

fn parse_retention_member(object: &Fields, name: &str) -> Result<u32, ApiError> {
    match object.get_keyword(name)?.as_deref() {
        None | Some("" | "in_memory" | "in-memory") => Ok(0),
        Some(text) => {
            parse_duration_s(text).ok_or_else(|| object.create_error(name, "a duration such as `5m`, `24h` or `7d`"))
        }
    }
}

fn parse_retention(body: &Fields, json: &[u8]) -> Result<u32, ApiError> {
    // Most bodies have no such member, and need not be parsed again.
    let has_ttl = memchr::memchr_iter(b'"', json)
        .any(|offset| json[offset..].get(..5).is_some_and(|text| text.eq_ignore_ascii_case(br#""ttl""#)));
    let ttl_s = if has_ttl { find_longest_ttl(body, &["system", "messages", "input", "tools"])? } else { 0 };
    Ok(ttl_s.max(parse_retention_member(body, "prompt_cache_retention")?))
}

/// Searches the hints of `object`, of the objects in its members `member_names`, and of those in their `NESTING_MEMBERS`.
fn find_longest_ttl(object: &Fields, member_names: &[&str]) -> Result<u32, ApiError> {
    let mut longest_s = 0;
    for name in ["cache_control", "prompt_cache_options"] {
        if let Ok(Some(hint)) = object.get_object(name) {
            longest_s = longest_s.max(parse_retention_member(&hint, "ttl")?);
        }
    }
    for name in member_names {
        let elements: Vec<&RawValue> = object.get_structured(name, "").unwrap_or_default().unwrap_or_default();
        let parse_element =
            |(index, element)| Fields::parse_object(element, object.get_path(&format!("{name}[{index}]"))).ok();
        let children =
            elements.into_iter().enumerate().filter_map(parse_element).chain(object.get_object(name).ok().flatten());
        for child in children {
            longest_s = longest_s.max(find_longest_ttl(&child, &NESTING_MEMBERS)?);
        }
    }
    Ok(longest_s)
}

/// Some clients send a number or an object as `user`. Such a value is identified by its text, since a `Value` rounds numbers.
fn parse_identifier(fields: &Fields, name: &str) -> Result<Option<Value>, ApiError> {
    Ok(match fields.get_structured::<Value>(name, "a string without unpaired surrogates")? {
        Some(value) if !value.is_string() => fields.get_raw(name)?.map(|json| Value::from([json.get()])),
        value => value,
    })
}

/// `safety_identifier` is OpenAI's successor of `user`. An empty string equals an omitted parameter.
fn hash_cache_partition(endpoint: Endpoint, body: &Fields) -> Result<Option<[u8; 32]>, ApiError> {
    let anthropic_metadata = if endpoint == Endpoint::Messages { body.get_object("metadata")? } else { None };
    let sources = ["cache_salt", "user", "safety_identifier"].map(|name| (body, name));
    let mut values = Vec::new();
    for (fields, name) in sources.into_iter().chain(anthropic_metadata.as_ref().map(|metadata| (metadata, "user_id"))) {
        let value = parse_identifier(fields, name)?;
        let user_id = value.as_ref().and_then(Value::as_str).filter(|_| name == "user_id");
        let value = user_id.and_then(remove_session_id).or(value);
        values.extend(value.filter(|value| value != "").map(|value| (name, value)));
    }
    let encoded = serde_json::to_vec(&values).expect("the values are valid JSON");
    Ok((!values.is_empty()).then(|| blake3::derive_key("caldera cache partition", &encoded)))
}

/// Returns what identifies the user in Claude Code's `user_id`, or `None` for any other value. That client sends an
/// encoded object with a `device_id`, and its earlier versions send `user_HASH_account_UUID_session_UUID`.
pub fn remove_session_id(user_id: &str) -> Option<Value> {
    if let Some((prefix, _)) = user_id.split_once("_session_").filter(|_| user_id.starts_with("user_")) {
        return prefix.contains("_account_").then(|| prefix.into());
    }
    let mut members: Map<String, Value> =
        serde_json::from_str(Some(user_id).filter(|id| id.len() <= MAX_USER_ID_BYTE_COUNT)?).ok()?;
    members.get("device_id")?.as_str().filter(|id| !id.is_empty())?;
    members.retain(|name, _| !["session_id", "parent_session_id"].contains(&name.as_str()));
    Some(members.into())
}

/// Like `remove_session_id`, but an object needs all of that client's members, since programs name devices and sessions too.
pub fn is_claude_code_user_id(user_id: &str) -> bool {
    let has_members =
        |members: Map<String, Value>| ["account_uuid", "session_id"].iter().all(|&name| members.contains_key(name));
    remove_session_id(user_id).is_some() && serde_json::from_str(user_id).ok().is_none_or(has_members)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn numbers_that_round_to_one_value_select_different_caches() {
        for (name, scope) in
            [("user", None), ("safety_identifier", None), ("cache_salt", None), ("cache_salt", Some("team"))]
        {
            let [first, second] = ["100000000000000000001", "100000000000000000002"].map(|number| {
                let json = format!(r#"{{"{name}": {number}}}"#).into_bytes();
                let parameters =
                    CacheParameters::parse_body(Endpoint::Completions, &Fields::parse_body(&json).unwrap(), &json);
                parameters.unwrap().compute_partition(scope)
            });
            assert_ne!(first, second, "{name} in the scope {scope:?}");
        }
    }

    #[test]
    fn longest_hint_at_any_position_sets_the_retention() {
        let hinted_block = json!({"type": "text", "cache_control": {"type": "ephemeral", "ttl": "1h"}});
        let nested_block = json!({"type": "tool_result", "content": [hinted_block]});
        for (body, expected) in [
            (json!({"prompt_cache_retention": "in_memory", "cache_control": {"type": "ephemeral"}}), Ok(0)),
            (json!({"prompt_cache_retention": " 24H", "system": [hinted_block]}), Ok(86_400)),
            (json!({"prompt_cache_options": {"ttl": "30m"}}), Ok(1800)),
            (json!({"cache_control": {"ttl": "5m"}, "messages": [{"content": [nested_block]}]}), Ok(3600)),
            (json!({"messages": [{"content": [{"source": {"content": [hinted_block]}}]}]}), Ok(3600)),
            (json!({"messages": [{"tool_calls": [hinted_block]}]}), Ok(3600)),
            (json!({"messages": [{"tool_calls": [{"function": hinted_block}]}]}), Ok(3600)),
            (json!({"input": [{"output": [hinted_block]}]}), Ok(3600)),
            (json!({"input": [{"summary": [hinted_block]}]}), Ok(3600)),
            (json!({"tools": [{"tools": [{"cache_control": {"tTL": "1h"}}]}]}), Ok(3600)),
            (json!({"tools": [hinted_block], "input": "ttl"}), Ok(3600)),
            (json!({"tools": [{"parameters": {"cache_control": {"ttl": "x"}}}]}), Ok(0)),
            (json!({"prompt_cache_retention": "forever"}), Err("prompt_cache_retention")),
            (json!({"system": [{"cache_control": {"ttl": "99999d"}}]}), Err("system[0].cache_control.ttl")),
        ] {
            let json = body.to_string().into_bytes();
            let result = parse_retention(&Fields::parse_body(&json).unwrap(), &json);
            assert_eq!(
                result.map_err(|error| error.parameter.unwrap().to_string()),
                expected.map_err(String::from),
                "{body}"
            );
        }
    }
}
