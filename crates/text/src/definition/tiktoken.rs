//! Reads Kimi's `tiktoken.model`, whose lines have a token's bytes in Base64 and its ID.

use std::collections::HashMap;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;

use super::get_byte_alphabet;
use super::vocabulary::{TokenKind, Vocabulary};
use crate::error::TextLoadError;

/// Returns the equivalent `tokenizer.json`, without the added tokens.
pub(super) fn parse_tiktoken_model(path: &Path, text: &str) -> Result<Value, TextLoadError> {
    let characters = get_byte_alphabet();
    let parse_line = |(id, line): (usize, &str)| {
        let encoded = line.split_once(' ').filter(|(_, id_text)| id_text.parse() == Ok(id));
        let bytes = encoded.and_then(|(encoded, _)| BASE64_STANDARD.decode(encoded).ok());
        let cause = || format!("line {} is not a token in Base64 followed by ID {id}", id + 1);
        let bytes = bytes.ok_or_else(|| TextLoadError::UnreadableFile { path: path.into(), cause: cause() })?;
        Ok(bytes.into_iter().map(|byte| characters[usize::from(byte)]).collect())
    };
    let pieces: Vec<String> =
        text.trim_end().lines().enumerate().map(parse_line).collect::<Result<_, TextLoadError>>()?;

    // tiktoken merges the adjacent pair whose concatenation has the lowest ID, so every split of a token is a merge.
    let ids: HashMap<&str, usize> = pieces.iter().map(String::as_str).zip(0..).collect();
    let splits = pieces.iter().flat_map(|piece| piece.char_indices().skip(1).map(|(offset, _)| piece.split_at(offset)));
    let merges: Vec<String> = splits
        .filter(|(left, right)| ids.contains_key(left) && ids.contains_key(right))
        .map(|(left, right)| format!("{left} {right}"))
        .collect();
    let vocabulary = Vocabulary {
        model: "gpt2",
        pre_tokenizer: Some("kimi-k2"),
        tokens: pieces.iter().map(|piece| (piece.as_str(), TokenKind::Normal)).collect(),
        merges: merges.iter().map(String::as_str).collect(),
        ..Vocabulary::default()
    };
    let mut json = vocabulary.build_tokenizer_json()?;
    json["model"]["ignore_merges"] = true.into();
    Ok(json)
}
