//! Encoding with the `tokenizers` library, and the bytes of each token.
//!
//! The library knows each control token only by a random alias. It thus encodes a control token's real spelling as
//! ordinary text, yet applies its own rules (stripping, prefix spaces) around the aliases that this module inserts.

use std::collections::HashMap;

use aho_corasick::{AhoCorasick, MatchKind};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokenizers::EncodeOptions;

use crate::definition::get_byte_alphabet;
use crate::error::{LoadError, TextError};
use crate::escape::{Escaper, unescape_text};

/// Bounds the token table that a malformed file can request.
const MAX_VOCABULARY_SIZE: usize = 1 << 24;

/// An element of `added_tokens` in `tokenizer.json`.
#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub(crate) struct AddedToken {
    pub id: u32,
    pub content: String,
    pub single_word: bool,
    pub lstrip: bool,
    pub rstrip: bool,
    pub normalized: bool,
    pub special: bool,
}

#[derive(Clone, Default)]
pub(crate) struct TokenEntry {
    pub bytes: Box<[u8]>,
    /// A special token is not part of the output text.
    pub is_special: bool,
}

pub(crate) struct Tokenizer {
    encoder: tokenizers::Tokenizer,
    /// The model's ID for the library's ID of each added token.
    added_token_ids: HashMap<u32, u32>,
    control_matcher: AhoCorasick,
    /// By pattern index of `control_matcher`.
    control_aliases: Vec<String>,
    control_token_ids: HashMap<String, u32>,
    escaper: Escaper,
    entries: Vec<TokenEntry>,
}

fn describe_failure(cause: impl ToString) -> LoadError {
    LoadError::InvalidTokenizer(cause.to_string())
}

impl Tokenizer {
    /// `json` has the format of `tokenizer.json`. Control tokens are the special tokens, and the added tokens that
    /// `template_source` uses as markup, such as `<tool_call>`.
    pub(crate) fn new(mut json: Value, template_source: &str) -> Result<Self, LoadError> {
        if !json["model"].is_object() {
            return Err(describe_failure("it has no model"));
        }
        if let Some(name) = json["model"]["type"].as_str().filter(|&name| name != "BPE") {
            return Err(LoadError::Unsupported { key: "tokenizer model", name: name.into(), supported: "BPE".into() });
        }
        let added_tokens: Option<Vec<AddedToken>> =
            serde_json::from_value(json["added_tokens"].take()).map_err(describe_failure)?;
        let mut added_tokens = added_tokens.unwrap_or_default();
        added_tokens.retain(|token| !token.content.is_empty());
        let entries = build_entries(&json, &added_tokens)?;

        let nonce: u128 = rand::random();
        let (mut spellings, mut control_aliases, mut control_token_ids) = (Vec::new(), Vec::new(), HashMap::new());
        for token in &mut added_tokens {
            let is_markup = token.content.starts_with(['<', '[']) && template_source.contains(&token.content);
            if (token.special || is_markup) && token.content.chars().nth(1).is_some() {
                let alias = format!("<{nonce:032x}:{}>", token.id);
                let spelling = std::mem::replace(&mut token.content, alias.clone());
                control_token_ids.insert(spelling.clone(), token.id);
                spellings.push(spelling);
                control_aliases.push(alias);
            }
        }
        json["added_tokens"] = serde_json::to_value(&added_tokens).map_err(describe_failure)?;
        for stage in ["post_processor", "truncation", "padding"] {
            json[stage] = Value::Null;
        }
        let encoder = tokenizers::from_str(&json.to_string()).map_err(describe_failure)?;
        let added_token_ids =
            added_tokens.iter().filter_map(|token| Some((encoder.token_to_id(&token.content)?, token.id))).collect();
        let control_matcher = AhoCorasick::builder()
            .match_kind(MatchKind::LeftmostLongest)
            .build(&spellings)
            .map_err(describe_failure)?;
        let escaper = Escaper::new(spellings).map_err(describe_failure)?;
        Ok(Self { encoder, added_token_ids, control_matcher, control_aliases, control_token_ids, escaper, entries })
    }

    pub(crate) fn get_escaper(&self) -> &Escaper {
        &self.escaper
    }

    pub(crate) fn get_entries(&self) -> &[TokenEntry] {
        &self.entries
    }

    pub(crate) fn find_control_token(&self, spelling: &str) -> Option<u32> {
        self.control_token_ids.get(spelling).copied()
    }

    /// Encodes `text`, in which each control token's spelling stands for that token.
    pub(crate) fn encode_raw(&self, text: &str) -> Result<Vec<u32>, TextError> {
        self.encode_segments(text, |segment, output| output.push_str(segment))
    }

    /// Encodes a rendered template whose client text went through the escaper.
    pub(crate) fn encode_escaped(&self, text: &str) -> Result<Vec<u32>, TextError> {
        self.encode_segments(text, unescape_text)
    }

    fn encode_segments(&self, text: &str, append_segment: fn(&str, &mut String)) -> Result<Vec<u32>, TextError> {
        let mut input = String::with_capacity(text.len());
        let mut offset = 0;
        for found in self.control_matcher.find_iter(text) {
            append_segment(&text[offset..found.start()], &mut input);
            input.push_str(&self.control_aliases[found.pattern()]);
            offset = found.end();
        }
        append_segment(&text[offset..], &mut input);
        let mut tokens = Vec::new();
        // The library's error may quote the input, so it is discarded.
        (self.encoder.encode_into(&input, &EncodeOptions::no_specials(), &mut tokens))
            .map_err(|_| TextError::EncodingFailed)?;
        Ok(tokens.into_iter().map(u32::from).map(|id| self.added_token_ids.get(&id).copied().unwrap_or(id)).collect())
    }
}

fn build_entries(json: &Value, added_tokens: &[AddedToken]) -> Result<Vec<TokenEntry>, LoadError> {
    let vocabulary = json["model"]["vocab"].as_object().ok_or_else(|| describe_failure("it has no vocabulary"))?;
    let is_byte_level = json["decoder"].to_string().contains("\"ByteLevel\"");
    let byte_values: HashMap<char, u8> = get_byte_alphabet().into_iter().zip(0..=u8::MAX).collect();
    let decode_piece = |piece: &str| -> Vec<u8> {
        if is_byte_level {
            let bytes: Option<Vec<u8>> = piece.chars().map(|character| byte_values.get(&character).copied()).collect();
            return bytes.unwrap_or_else(|| piece.into());
        }
        let digits = piece.strip_prefix("<0x").and_then(|rest| rest.strip_suffix('>'));
        match digits.and_then(|digits| u8::from_str_radix(digits, 16).ok()) {
            Some(byte) => vec![byte],
            None => piece.replace('\u{2581}', " ").into(),
        }
    };
    let pieces = vocabulary.iter().map(|(piece, id)| (id.as_u64().unwrap_or(u64::MAX), decode_piece(piece), false));
    let added = added_tokens.iter().map(|token| {
        let bytes = if is_byte_level { token.content.clone().into() } else { decode_piece(&token.content) };
        (u64::from(token.id), bytes, token.special)
    });
    let mut entries = Vec::new();
    for (id, bytes, is_special) in pieces.chain(added) {
        if id >= MAX_VOCABULARY_SIZE as u64 {
            return Err(describe_failure(format!("a token ID is not an integer below {MAX_VOCABULARY_SIZE}")));
        }
        entries.resize(entries.len().max(id as usize + 1), TokenEntry::default());
        entries[id as usize] = TokenEntry { bytes: bytes.into(), is_special };
    }
    Ok(entries)
}
