//! Brings every source of a tokenizer into one form, which is built around the format of `tokenizer.json`.

mod config_tokens;
pub(crate) mod directory;
pub(crate) mod gguf;
pub(crate) mod plain;
mod tiktoken;
pub(crate) mod vocabulary;

use std::collections::BTreeMap;
use std::path::Path;

use serde::Serialize;
use serde_json::Value;

use crate::error::TextLoadError;
use crate::sampling::DeclaredSampling;
use crate::tokenizer::{AddedToken, describe_failure};

/// The ends that a model's files declare beside its stop tokens. Each new request saves them like its own, so they are no
/// part of the fingerprint.
#[derive(Clone, Default, PartialEq, Serialize)]
pub struct RequestStops {
    pub token_ids: Vec<u32>,
    pub strings: Vec<String>,
}

#[derive(Default)]
pub(crate) struct TextDefinition {
    pub image_config: Option<caldera_checkpoint::EncoderConfig>,
    pub tokenizer_json: Value,
    /// The added tokens with those that the configuration files add or change, if the model has such files.
    pub configured_tokens: Option<Vec<AddedToken>>,
    /// Template variables such as `pad_token`, with their spellings.
    pub token_spellings: BTreeMap<String, String>,
    /// Template variables such as `bos_token`, with their token IDs. `token_spellings` takes precedence.
    pub token_ids: BTreeMap<String, u32>,
    /// The tokens that the model declares to end a reply.
    pub stop_ids: Vec<u32>,
    /// Further ones, which `DecodingVersion::V1` does not have.
    pub configured_stop_ids: Vec<u32>,
    pub request_stops: RequestStops,
    /// The tokens that start a text prompt, such as BOS.
    pub prefix_ids: Vec<u32>,
    /// llama.cpp adds the prefix to a rendered chat, so GGUF templates may omit it. Transformers does not add it.
    pub adds_prefix_to_chat: bool,
    pub sampling: DeclaredSampling,
    /// Whether encoding puts a space before the first word, as SentencePiece does by default.
    pub adds_space_prefix: bool,
    pub chat_template: Option<String>,
    /// Replaces `chat_template` for requests with tools.
    pub tool_template: Option<String>,
}

/// Returns the `added_tokens` of a BPE tokenizer in the format of `tokenizer.json`.
pub(crate) fn parse_added_tokens(json: &Value) -> Result<Vec<AddedToken>, TextLoadError> {
    if !json["model"].is_object() {
        return Err(describe_failure("it has no model"));
    }
    if let Some(name) = json["model"]["type"].as_str().filter(|&name| name != "BPE") {
        return Err(TextLoadError::Unsupported { key: "tokenizer model", name: name.into(), supported: "BPE".into() });
    }
    let tokens: Option<Vec<AddedToken>> =
        serde_json::from_value(json["added_tokens"].clone()).map_err(describe_failure)?;
    Ok(tokens.into_iter().flatten().filter(|token| !token.content.is_empty()).collect())
}

/// Returns the character by which a byte-level vocabulary spells each byte.
pub(crate) fn get_byte_alphabet() -> [char; 256] {
    let mut substitutes = '\u{100}'..;
    std::array::from_fn(|byte| match byte as u8 {
        byte @ (b'!'..=b'~' | 0xA1..=0xAC | 0xAE..=0xFF) => char::from(byte),
        _ => substitutes.next().expect("the range is unbounded"),
    })
}

/// Reads a UTF-8 file without its byte order mark.
pub(crate) fn read_text_file(path: &Path) -> Result<String, TextLoadError> {
    let text = std::fs::read_to_string(path)
        .map_err(|error| TextLoadError::UnreadableFile { path: path.into(), cause: error.to_string() })?;
    Ok(text.trim_start_matches('\u{FEFF}').to_owned())
}
