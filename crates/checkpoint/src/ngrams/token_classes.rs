//! Tokens that differ only in letter case, accents or surrounding spaces have one class, and so the same n-gram hashes.

use std::collections::HashMap;
use std::sync::Arc;

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup};
use serde::Deserialize;

use super::NgramConfig;
use crate::error::{Result, ensure, refusal};
use crate::text_files::TextFiles;

const TOKENIZER_FILE_NAME: &str = "tokenizer.json";

#[derive(Deserialize)]
struct TokenizerFile {
    model: Vocabulary,
    #[serde(default)]
    added_tokens: Vec<AddedToken>,
    decoder: serde_json::Value,
}

#[derive(Deserialize)]
struct Vocabulary {
    vocab: HashMap<String, usize>,
}

#[derive(Deserialize)]
struct AddedToken {
    id: usize,
    content: String,
}

/// In a byte-level vocabulary, printable bytes stand for themselves, and characters from U+0100 on for the others.
fn map_characters_to_bytes() -> HashMap<char, u8> {
    let (printable, others): (Vec<u8>, Vec<u8>) =
        (0..=255).partition(|byte| matches!(byte, 33..=126 | 161..=172 | 174..));
    printable.into_iter().map(|byte| (char::from(byte), byte)).chain(('\u{100}'..).zip(others)).collect()
}

/// Tokens with equal results have one class.
fn compute_class_key(token: &str, bytes_by_character: &HashMap<char, u8>) -> String {
    let bytes: Option<Vec<u8>> = token.chars().map(|character| bytes_by_character.get(&character).copied()).collect();
    let text = String::from_utf8_lossy(bytes.as_deref().unwrap_or(token.as_bytes()));
    if text.contains(char::REPLACEMENT_CHARACTER) {
        return token.to_owned();
    }
    let composed = ComposingNormalizerBorrowed::new_nfkc().normalize(&text);
    let categories = CodePointMapData::<GeneralCategory>::new();
    let mut key = String::new();
    for character in DecomposingNormalizerBorrowed::new_nfd().normalize(&composed).chars() {
        match character {
            _ if GeneralCategoryGroup::Mark.contains(categories.get(character)) => {}
            ' ' | '\t' | '\r' | '\n' if key.ends_with(' ') => {}
            ' ' | '\t' | '\r' | '\n' => key.push(' '),
            _ => key.extend(character.to_lowercase()),
        }
    }
    match key.trim() {
        _ if key == " " => key,
        "" => text.into_owned(),
        trimmed_key => trimmed_key.to_owned(),
    }
}

/// Returns the class of each token ID. Classes are numbered in the order of their first token.
pub(crate) fn read_token_classes(
    files: &TextFiles,
    config: &NgramConfig,
    vocabulary_size: usize,
) -> Result<Arc<[u32]>> {
    let text = files.get_text(TOKENIZER_FILE_NAME)?;
    let classes = text.ok_or_else(|| refusal!("the file is missing, and the n-gram tables need it"));
    let classes = classes.and_then(|text| classify_tokens(text, config, vocabulary_size));
    classes.map(Arc::from).map_err(|error| error.add_path(&files.get_path(TOKENIZER_FILE_NAME)))
}

fn classify_tokens(json: &str, config: &NgramConfig, vocabulary_size: usize) -> Result<Vec<u32>> {
    let TokenizerFile { model, added_tokens, decoder } =
        serde_json::from_str(json).map_err(|error| refusal!("{error}"))?;
    ensure!(decoder["type"] == "ByteLevel", "the n-gram tables need the decoder ByteLevel, not {}", decoder["type"]);
    let mut tokens = vec![None; vocabulary_size];
    for (text, id) in model.vocab.into_iter().chain(added_tokens.into_iter().map(|token| (token.content, token.id))) {
        *tokens.get_mut(id).ok_or_else(|| refusal!("token ID {id} is not below vocab_size {vocabulary_size}"))? =
            Some(text);
    }
    let (bytes_by_character, mut classes_by_key) = (map_characters_to_bytes(), HashMap::new());
    let classify_token = |token: Option<String>| {
        let next_class = classes_by_key.len() as u32;
        Some(*classes_by_key.entry(compute_class_key(&token?, &bytes_by_character)).or_insert(next_class))
    };
    let classes: Vec<_> = tokens.into_iter().map(classify_token).collect();
    let (class_count, padding_id) = (classes_by_key.len(), config.padding_token_id);
    ensure!(
        class_count == config.class_count,
        "its tokens form {class_count} classes, but engram_compressed_vocab_size is {}",
        config.class_count
    );
    let padding_class = classes[padding_id].ok_or_else(|| refusal!("engram_pad_token_id {padding_id} is no token"))?;
    Ok(classes.into_iter().map(|class| class.unwrap_or(padding_class)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_ignore_case_accents_and_surrounding_spaces() {
        let bytes_by_character = map_characters_to_bytes();
        for (token, expected_key) in [
            ("ĠThe", "the"),
            ("ÃītÃ©Ċ", "ete"),
            ("ĠĉĊ", " "),
            ("aĠĉb", "a b"),
            ("ï¬ģ", "fi"),
            ("Ìģ", "\u{301}"),
            ("ĠÃ", "ĠÃ"),
            ("<｜User｜>", "<|user|>"),
        ] {
            assert_eq!(compute_class_key(token, &bytes_by_character), expected_key, "{token}");
        }
    }
}
