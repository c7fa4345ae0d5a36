//! What the grammar and the decoder share about the formats that write a tagged key and an unquoted value.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::tool_call::{FUNCTION_END, ToolCallFormat};

#[derive(Clone, Copy)]
pub struct ArgumentTags {
    pub key_start: &'static str,
    pub key_end: &'static str,
    /// Empty if the value follows `key_end` directly.
    pub value_start: &'static str,
    pub value_end: &'static str,
    /// Follows the last argument.
    pub call_end: &'static str,
    /// Surrounds the value, unless `ChatOutputOptions::has_unpadded_values` is set.
    pub padding: &'static str,
}

pub const GLM_TAGS: ArgumentTags = ArgumentTags {
    key_start: "<arg_key>",
    key_end: "</arg_key>",
    value_start: "<arg_value>",
    value_end: "</arg_value>",
    call_end: "</tool_call>",
    padding: "",
};
pub const QWEN_CODER_TAGS: ArgumentTags = ArgumentTags {
    key_start: "<parameter=",
    key_end: ">",
    value_start: "",
    value_end: "</parameter>",
    call_end: FUNCTION_END,
    padding: "\n",
};

impl ArgumentTags {
    /// Returns the tags before which `value_end` ends a value. Whitespace may precede them.
    pub fn get_terminators(&self) -> [&'static str; 2] {
        [self.key_start, self.call_end]
    }
}

impl ToolCallFormat {
    pub fn get_argument_tags(self) -> Option<ArgumentTags> {
        match self {
            Self::Glm => Some(GLM_TAGS),
            Self::QwenCoder => Some(QWEN_CODER_TAGS),
            _ => None,
        }
    }
}

/// How a grammar writes the value of an argument, and therefore where that value ends.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueSyntax {
    /// Quotes have no meaning.
    #[default]
    Text,
    /// It may be a JSON array or object, in whose strings tags are text.
    Json,
}

/// The syntax of each argument of one function.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionSyntax {
    pub properties: BTreeMap<String, ValueSyntax>,
    pub additional_properties: ValueSyntax,
}

/// By function name. It lacks the functions whose schema the grammar does not enforce.
pub type ArgumentTable = BTreeMap<String, FunctionSyntax>;
