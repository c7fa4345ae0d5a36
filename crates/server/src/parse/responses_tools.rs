//! Converts the tools of the Responses API to plain functions, which are all that chat templates know.

use std::collections::HashSet;

use serde_json::{Value, json};

use super::fields::normalize_object;
use super::messages::{append_to_description, check_allowed_callers, create_tool};
use super::omitted_tools::OmittedTools;
use crate::delivery::presentation::{CUSTOM_INPUT_PARAMETER, ToolAlias, ToolAliases};
use crate::error::ApiError;

/// The namespace of the tools that are in no other.
const DEFAULT_NAMESPACE: &str = "functions";
/// The model's name for a tool repeats that of its namespace, so this bounds the growth of the prompt.
const MAX_NAMESPACE_BYTE_COUNT: usize = 256;

#[derive(Default)]
pub struct ToolSet {
    /// In the form of chat completions.
    pub functions: Vec<Value>,
    pub aliases: ToolAliases,
    pub omitted: OmittedTools,
    /// The supported members of `tools`, as the response repeats them.
    pub repeated_tools: Vec<Value>,
    function_names: HashSet<String>,
}

/// Returns the name by which the model calls the tool `name` of `namespace`. Other values are left to validation.
pub fn qualify_name(namespace: &Value, name: &Value) -> Value {
    match (namespace.as_str(), name.as_str()) {
        (Some(namespace), Some(name)) if ![DEFAULT_NAMESPACE, ""].contains(&namespace) => {
            format!("{namespace}__{name}").into()
        }
        _ => name.clone(),
    }
}

impl ToolSet {
    /// Takes the tool at `path`, after `normalize_object`.
    pub fn add_tool(&mut self, mut tool: Value, path: &str) -> Result<(), ApiError> {
        let repeated_tool = match tool["type"].as_str() {
            Some("function" | "custom") => self.add_function(tool, &Value::Null, "", path)?,
            Some("namespace") => {
                if tool["name"].as_str().is_none_or(|name| name.len() > MAX_NAMESPACE_BYTE_COUNT) {
                    let expected = format!("a string of at most {MAX_NAMESPACE_BYTE_COUNT} bytes");
                    return Err(ApiError::invalid_parameter(&format!("{path}.name"), &expected));
                }
                let mut repeated_members = Vec::new();
                for (member, path) in take_tools(&mut tool, path)? {
                    // Only the first member has the description of the namespace.
                    let preface = tool["description"].as_str().filter(|_| repeated_members.is_empty());
                    repeated_members.push(self.add_function(member, &tool["name"], preface.unwrap_or(""), &path)?);
                }
                let description = tool["description"].as_str().unwrap_or_default();
                json!({"type": "namespace", "name": tool["name"], "description": description, "tools": repeated_members})
            }
            _ => return self.omitted.insert_tool(&tool, path),
        };
        self.repeated_tools.push(repeated_tool);
        Ok(())
    }

    /// Takes the `additional_tools` item at `path`. The response does not repeat input.
    pub fn add_item(&mut self, item: &mut Value, path: &str) -> Result<(), ApiError> {
        let repeated_count = self.repeated_tools.len();
        take_tools(item, path)?.into_iter().try_for_each(|(tool, path)| self.add_tool(tool, &path))?;
        self.repeated_tools.truncate(repeated_count);
        Ok(())
    }

    /// `preface` precedes the description. Returns the tool as the response repeats it.
    fn add_function(
        &mut self,
        mut tool: Value,
        namespace: &Value,
        preface: &str,
        path: &str,
    ) -> Result<Value, ApiError> {
        check_allowed_callers(path, &tool)?;
        let is_custom = tool["type"] == "custom";
        let repeated_tool = if is_custom {
            let names = ["type", "name", "description", "format"].into_iter();
            names.filter_map(|name| Some((name, tool.get(name)?.clone()))).collect()
        } else {
            let names = ["type", "name", "description", "parameters", "strict"].into_iter();
            names.map(|name| (name, tool[name].clone())).collect()
        };
        let function_name = qualify_name(namespace, &tool["name"]);
        if let (Some(function_name), Some(name)) = (function_name.as_str(), tool["name"].as_str()) {
            let has_alias = is_custom || !namespace.is_null();
            if !self.function_names.insert(function_name.into())
                && (has_alias || self.aliases.contains_key(function_name))
            {
                return Err(ApiError::invalid_parameter(&format!("{path}.name"), "unique, also as NAMESPACE__NAME"));
            }
            let alias = ToolAlias { name: name.into(), namespace: namespace.as_str().map(String::from), is_custom };
            self.aliases.extend(has_alias.then(|| (function_name.into(), alias)));
        }
        tool["name"] = function_name;
        if !preface.is_empty() {
            tool["description"] = format!("{preface}\n{}", tool["description"].as_str().unwrap_or_default()).into();
        }
        append_to_description(&mut tool, "output_schema", "Schema of the output");
        if is_custom {
            tool["parameters"] = create_input_schema(&mut tool["format"], &format!("{path}.format"))?;
        }
        self.functions
            .push(create_tool(["name", "description", "parameters", "strict"].map(|name| (name, tool[name].take()))));
        Ok(repeated_tool)
    }
}

/// Returns each element of the member `tools` of `object`, with its path.
fn take_tools(object: &mut Value, path: &str) -> Result<Vec<(Value, String)>, ApiError> {
    let create_error = || ApiError::invalid_parameter(&format!("{path}.tools"), "an array of tools");
    let Value::Array(tools) = object["tools"].take() else { return Err(create_error()) };
    let normalize_tool = |(index, mut tool): (usize, Value)| {
        let path = format!("{path}.tools[{index}]");
        normalize_object(&mut tool, &path)?;
        if tool.is_object() { Ok((tool, path)) } else { Err(create_error()) }
    };
    tools.into_iter().enumerate().map(normalize_tool).collect()
}

/// Returns the parameters of the function for a custom tool. They describe its grammar, which is not enforced.
fn create_input_schema(format: &mut Value, path: &str) -> Result<Value, ApiError> {
    normalize_object(format, path)?;
    let mut description = "The raw input text.".to_owned();
    if let Some(definition) = format["definition"].as_str() {
        let syntax = format["syntax"]
            .as_str()
            .ok_or_else(|| ApiError::invalid_parameter(&format!("{path}.syntax"), "a string"))?;
        description += &format!(" It must match this {syntax} grammar:\n{definition}");
    }
    let properties = json!({CUSTOM_INPUT_PARAMETER: {"type": "string", "description": description}});
    Ok(
        json!({"type": "object", "properties": properties, "required": [CUSTOM_INPUT_PARAMETER], "additionalProperties": false}),
    )
}
