//! The built-in tools of providers, such as web search. Agents offer them by default, so they are omitted and not refused.

use std::collections::BTreeSet;

use axum::http::HeaderValue;
use serde_json::Value;

use super::verdicts::is_identifier;
use crate::error::ApiError;

/// The response header that lists the omitted types.
pub const OMITTED_TOOLS_HEADER: &str = "x-caldera-omitted-tools";
/// Bounds the header to 2 KiB.
const MAX_TYPE_COUNT: usize = 32;

#[derive(Clone, Default, PartialEq)]
pub struct OmittedTools {
    type_names: BTreeSet<String>,
}

impl OmittedTools {
    /// Takes the tool at `path`. Refuses one that looks like a function with a wrong `type`.
    pub fn insert_tool(&mut self, tool: &Value, path: &str) -> Result<(), ApiError> {
        let has_definition = ["function", "parameters", "input_schema"].iter().any(|name| tool.get(name).is_some());
        let is_built_in = |name: &&str| is_identifier(name) && (!has_definition || *name == "tool_search");
        let create_error = |hint: &str| ApiError::unsupported_parameter(&format!("{path}.type"), hint);
        let type_name = tool["type"].as_str().filter(is_built_in);
        self.type_names.insert(type_name.ok_or_else(|| create_error("define a `function` tool"))?.into());
        match self.type_names.len() <= MAX_TYPE_COUNT {
            true => Ok(()),
            false => Err(create_error(&format!("offer at most {MAX_TYPE_COUNT} types of built-in tools"))),
        }
    }

    pub fn has_tool_search(&self) -> bool {
        self.type_names.iter().any(|name| name.starts_with("tool_search"))
    }

    fn join_names(&self) -> Option<String> {
        (!self.type_names.is_empty()).then(|| Vec::from_iter(self.type_names.iter().map(String::as_str)).join(", "))
    }

    pub fn create_header_value(&self) -> Option<HeaderValue> {
        self.join_names().map(|names| names.try_into().expect("identifiers are valid in a header"))
    }

    /// Returns a line for the system message. Without it, a model that is told to search would invent the results.
    pub fn create_note(&self) -> Option<String> {
        self.join_names()
            .map(|names| format!("[These tools are unavailable, so do not invent their results: {names}.]"))
    }
}
