//! Encoding with the `tokenizers` library.
//!
//! The library knows each control token only by a random alias. It thus encodes a control token's real spelling as
//! ordinary text, yet applies its own rules (stripping, prefix spaces) around the aliases that this module inserts.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use aho_corasick::{AhoCorasick, MatchKind};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokenizers::pipeline::normalize_all;

use crate::error::{TextError, TextLoadError};
use crate::escape::{Escaper, unescape_text};
use crate::pipeline::encode_text;

/// A noncharacter, so that no other added token matches across the edge of an alias.
const ALIAS_DELIMITER: char = '\u{FDD4}';

/// An element of `added_tokens` in `tokenizer.json`.
#[derive(Clone, Default, Deserialize, Serialize)]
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

impl AddedToken {
    /// Control tokens are the special tokens, and the added tokens that `template_source` uses as markup, such as
    /// `<tool_call>`.
    pub(crate) fn is_control_token(&self, template_source: &str) -> bool {
        let is_markup = self.content.starts_with(['<', '[']) && template_source.contains(&self.content);
        (self.special || is_markup) && self.content.chars().nth(1).is_some()
    }

    /// Returns whether client text must not become this token. Besides the control tokens, which also select the stop
    /// tokens of saved requests, these are markup with other delimiters, and tags that a template may assemble.
    fn is_reserved(&self, template_source: &str) -> bool {
        let content = self.content.as_str();
        let is_delimiter = |character: char| !character.is_alphanumeric() && !character.is_whitespace();
        let is_delimited_word = content.starts_with(is_delimiter)
            && content.ends_with(is_delimiter)
            && content.contains(char::is_alphabetic);
        let has_bars = content.starts_with("<|") || content.starts_with("<｜");
        self.is_control_token(template_source) || is_delimited_word && (has_bars || template_source.contains(content))
    }
}

pub(crate) struct Tokenizer {
    encoder: tokenizers::Tokenizer,
    /// The model's ID for the library's ID of each added token.
    added_token_ids: HashMap<u32, u32>,
    control_matcher: AhoCorasick,
    /// By pattern index of `control_matcher`.
    control_aliases: Vec<String>,
    alias_matcher: AhoCorasick,
    /// By pattern index of `alias_matcher`.
    normalized_spellings: Vec<String>,
    escaper: Escaper,
    pub(crate) max_text_byte_count: AtomicUsize,
}

pub(crate) fn describe_failure(cause: impl ToString) -> TextLoadError {
    TextLoadError::InvalidTokenizer(cause.to_string())
}

impl Tokenizer {
    /// `json` has the format of `tokenizer.json`, and `added_tokens` replaces its member of that name.
    pub(crate) fn new(
        mut json: Value,
        mut added_tokens: Vec<AddedToken>,
        template_source: &str,
    ) -> Result<Self, TextLoadError> {
        let nonce: u128 = rand::random();
        let (mut spellings, mut control_aliases) = (Vec::new(), Vec::new());
        for token in added_tokens.iter_mut().filter(|token| token.is_reserved(template_source)) {
            let alias = format!("{ALIAS_DELIMITER}{nonce:032x}:{}{ALIAS_DELIMITER}", token.id);
            spellings.push(std::mem::replace(&mut token.content, alias.clone()));
            control_aliases.push(alias);
        }
        fill_vocabulary_gaps(&mut json, nonce);
        json["added_tokens"] = serde_json::to_value(&added_tokens).map_err(describe_failure)?;
        for stage in ["post_processor", "truncation", "padding"] {
            json[stage] = Value::Null;
        }
        let encoder = tokenizers::from_str(&json.to_string()).map_err(describe_failure)?;
        // `token_to_id` would miss a token that the normalizer changes.
        let model_ids: HashMap<&str, u32> = added_tokens.iter().map(|token| (&*token.content, token.id)).collect();
        let added_token_ids = (encoder.get_added_vocabulary().get_added_tokens_decoder())
            .filter_map(|(library_id, token)| Some((library_id, *model_ids.get(&*token.content)?)))
            .collect();
        let normalize_all_infixes = |texts: &[String]| -> Result<Vec<String>, TextLoadError> {
            texts.iter().map(|text| normalize_infix(&encoder, text).map_err(describe_failure)).collect()
        };
        let build_matcher = |patterns: &[String]| {
            AhoCorasick::builder().match_kind(MatchKind::LeftmostLongest).build(patterns).map_err(describe_failure)
        };
        Ok(Self {
            added_token_ids,
            control_matcher: build_matcher(&spellings)?,
            alias_matcher: build_matcher(&normalize_all_infixes(&control_aliases)?)?,
            normalized_spellings: normalize_all_infixes(&spellings)?,
            escaper: Escaper::new(spellings).map_err(describe_failure)?,
            control_aliases,
            encoder,
            max_text_byte_count: usize::MAX.into(),
        })
    }

    pub(crate) fn get_escaper(&self) -> &Escaper {
        &self.escaper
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
        let max_byte_count = self.max_text_byte_count.load(Ordering::Relaxed);
        if text.len() > max_byte_count {
            return Err(TextError::TextTooLarge { byte_count: text.len(), max_byte_count });
        }
        let mut input = String::with_capacity(text.len());
        let mut offset = 0;
        for found in self.control_matcher.find_iter(text) {
            append_segment(&text[offset..found.start()], &mut input);
            input.push_str(&self.control_aliases[found.pattern()]);
            offset = found.end();
        }
        append_segment(&text[offset..], &mut input);
        // The library's error may quote the input, so it is discarded.
        let token_ids = encode_text(&self.encoder, &input, |piece| self.restore_spellings(piece))
            .map_err(|_| TextError::EncodingFailed)?;
        Ok(token_ids.into_iter().map(|id| self.added_token_ids.get(&id).copied().unwrap_or(id)).collect())
    }

    /// A token with `normalized` or `single_word` does not match in every context. Transformers then encodes its
    /// spelling as text, so an alias that is left in `piece` becomes that spelling again.
    fn restore_spellings<'a>(&self, piece: &'a str) -> Cow<'a, str> {
        match self.alias_matcher.is_match(piece) {
            true => self.alias_matcher.replace_all(piece, &self.normalized_spellings).into(),
            false => piece.into(),
        }
    }
}

/// Gives each unused ID a piece that no text has. The library numbers the aliases from the count of pieces, which would
/// otherwise be the ID of a word.
fn fill_vocabulary_gaps(json: &mut Value, nonce: u128) {
    let Some(vocabulary) = json["model"]["vocab"].as_object_mut() else { return };
    let used_ids: HashSet<u64> = vocabulary.values().filter_map(Value::as_u64).collect();
    let unused_ids = (0..used_ids.iter().copied().max().unwrap_or(0)).filter(|id| !used_ids.contains(id));
    vocabulary.extend(unused_ids.map(|id| (format!("{nonce:032x}-{id}"), id.into())));
}

/// Returns the normalized form of `text` inside a longer text, where the normalizer adds no prefix.
fn normalize_infix(encoder: &tokenizers::Tokenizer, text: &str) -> tokenizers::Result<String> {
    let prefix = normalize_all(encoder.get_normalizers(), "0")?;
    let prefixed_text = format!("0{text}");
    let normalized = normalize_all(encoder.get_normalizers(), &prefixed_text)?;
    Ok(normalized.strip_prefix(&*prefix).unwrap_or(&normalized).to_owned())
}
