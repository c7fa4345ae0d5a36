//! Brings every source of a tokenizer into one form, which is built around the format of `tokenizer.json`.

pub(crate) mod directory;
pub(crate) mod gguf;
pub(crate) mod plain;
pub(crate) mod vocabulary;

use std::path::Path;

use crate::error::LoadError;

#[derive(Default)]
pub(crate) struct TextDefinition {
    pub tokenizer_json: serde_json::Value,
    pub bos_id: Option<u32>,
    pub eos_id: Option<u32>,
    /// Tokens other than `eos_id` that the model declares to end a reply.
    pub other_stop_ids: Vec<u32>,
    pub adds_bos: bool,
    /// Whether encoding puts a space before the first word, as SentencePiece does by default.
    pub adds_space_prefix: bool,
    pub chat_template: Option<String>,
    /// Replaces `chat_template` for requests with tools.
    pub tool_template: Option<String>,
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
pub(crate) fn read_text_file(path: &Path) -> Result<String, LoadError> {
    let text = std::fs::read_to_string(path)
        .map_err(|error| LoadError::UnreadableFile { path: path.into(), cause: error.to_string() })?;
    Ok(text.trim_start_matches('\u{FEFF}').to_owned())
}
