//! What the server saves with a request, so that every node renders its output in the same way.

use std::collections::BTreeMap;
use std::sync::Arc;

use caldera_requests::{RequestId, RequestInfo};
use caldera_text::{DecodingVersion, OutputOptions, TextModel, restore_parsed_floats};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::error::ApiError;
use crate::parse::Endpoint;

const ID_DIGIT_COUNT: usize = 24;
/// The IDs of earlier versions have only hexadecimal digits after `call_`.
const V3_CALL_ID_PREFIX: &str = "call_v3";

/// Saved as JSON. A request of version 0.4.0 has only the first four members.
#[derive(Clone, Serialize, Deserialize)]
pub struct Presentation {
    pub endpoint: Endpoint,
    pub created_unix_s: u64,
    pub model_name: String,
    pub includes_usage: bool,
    #[serde(default)]
    pub system_fingerprint: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub choice: Option<ChoicePosition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub echo: Option<PromptEcho>,
    /// The parameters that a response object of the Responses API repeats.
    #[serde(default, skip_serializing_if = "Map::is_empty")]
    pub response_settings: Map<String, Value>,
    /// The chat messages before the reply, for `previous_response_id`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<Box<RawValue>>,
    /// The memory that decoding the images of `history` takes, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image_byte_count: Option<usize>,
    /// `Some` for a compaction: the chat messages that precede the summary in its result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retained_messages: Option<Vec<Value>>,
    /// The limit on the output. `None` before version 0.7.0, whose requests report the end of the context as that limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_token_count: Option<u32>,
    /// As in `CompletionRequest`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub omits_reasoning: bool,
    /// Error events have the form of `ApiError::prevent_resubmission`. Requests from before 0.8.0 replay without it.
    #[serde(default)]
    pub prevents_resubmission: bool,
    /// A chat with log-probabilities starts with a chunk that has only the role, for every client. False before version 0.8.0.
    #[serde(default)]
    pub has_opening_chunk: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tool_aliases: ToolAliases,
}

/// The only parameter of the function that stands for a custom tool.
pub const CUSTOM_INPUT_PARAMETER: &str = "input";

/// By the name of the function that the model calls.
pub type ToolAliases = BTreeMap<String, ToolAlias>;

/// A tool of the Responses API that is in a namespace or takes free text.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ToolAlias {
    pub name: String,
    pub namespace: Option<String>,
    pub is_custom: bool,
}

/// Each choice of a call with several is a saved request of its own.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ChoicePosition {
    pub index: u32,
    /// The ID of choice 0, which is that of the completion. `None` in choice 0.
    pub first_id: Option<RequestId>,
    /// An earlier choice has the same prompt, so the usage counts it only there.
    pub repeats_prompt: bool,
}

/// The output starts with the prompt.
#[derive(Clone, Serialize, Deserialize)]
pub struct PromptEcho {
    /// The start of the prompt, which has no log-probabilities. If it is empty, the first forced token has none.
    pub leading_token_ids: Vec<u32>,
    /// The rest of the prompt is generated as this many forced tokens.
    pub forced_token_count: u32,
    /// The prompt as the client sent it. `None` in a request of version 0.5.0.
    #[serde(default)]
    pub text: Option<String>,
}

/// A saved request, as far as rendering needs it.
pub struct RequestView {
    pub id: RequestId,
    pub prompt_token_count: u32,
    pub presentation: Presentation,
    pub output_options: OutputOptions,
    pub text_model: Arc<TextModel>,
}

impl RequestView {
    pub fn new(text_model: &Arc<TextModel>, info: &RequestInfo) -> Result<Arc<Self>, ApiError> {
        let create_error = |_| ApiError::internal("the request was saved by an incompatible version");
        let mut presentation: Presentation = serde_json::from_slice(&info.presentation).map_err(create_error)?;
        let output_options: OutputOptions = serde_json::from_str(&info.output_options_json).map_err(create_error)?;
        if output_options.version < DecodingVersion::V3 {
            let json = restore_parsed_floats(&Value::from(presentation.response_settings).to_string());
            presentation.response_settings = serde_json::from_str(&json).map_err(create_error)?;
        }
        let time_hash = output_options.chat.as_ref().and_then(|chat| chat.printed_time_hash.as_ref());
        if let (Some(fingerprint), Some(time_hash)) = (&mut presentation.system_fingerprint, time_hash) {
            fingerprint.extend(["_", time_hash]);
        }
        Ok(Arc::new(Self {
            id: info.id,
            prompt_token_count: (presentation.echo.as_ref())
                .map_or(info.prompt_token_count, |echo| echo.leading_token_ids.len() as u32 + echo.forced_token_count),
            presentation,
            output_options,
            text_model: Arc::clone(text_model),
        }))
    }

    pub fn get_forced_token_count(&self) -> u32 {
        self.presentation.echo.as_ref().map_or(0, |echo| echo.forced_token_count)
    }

    /// Returns an ID for a part of the output, which is the same in every rendering.
    pub fn derive_id(&self, prefix: &str, index: u32) -> String {
        let hash = blake3::Hasher::new().update(&self.id.0).update(&index.to_le_bytes()).finalize();
        format!("{prefix}_{}", &hash.to_hex()[..ID_DIGIT_COUNT])
    }

    /// Returns the ID of tool call `index`. Its length is the same in every decoding version.
    pub fn derive_call_id(&self, index: u32) -> String {
        let mut id = self.derive_id("call", index);
        if self.output_options.version >= DecodingVersion::V3 {
            id.replace_range(..V3_CALL_ID_PREFIX.len(), V3_CALL_ID_PREFIX);
        }
        id
    }
}

/// Returns whether `call_id` is from a reply of `DecodingVersion::V3` or later, which keeps the whitespace between the texts
/// around a call.
pub fn is_v3_call_id(call_id: &str) -> bool {
    call_id.len() == "call_".len() + ID_DIGIT_COUNT
        && call_id
            .strip_prefix(V3_CALL_ID_PREFIX)
            .is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
}
