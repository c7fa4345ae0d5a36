//! The bytes of each token, and the tokens that end a reply.

use std::collections::{BTreeSet, HashMap};

use serde_json::Value;

use crate::definition::get_byte_alphabet;
use crate::error::TextLoadError;
use crate::tokenizer::{AddedToken, describe_failure};

/// Bounds the token table that a malformed file can request.
const MAX_VOCABULARY_SIZE: usize = 1 << 24;

/// A change invalidates every saved request. To change decoding, add a `DecodingVersion` instead.
const FINGERPRINT_VERSION: u32 = 1;

/// Control tokens that end a reply in every model that has them. Converted files often declare only one.
const END_OF_TURN_SPELLINGS: &[&str] =
    &["<|im_end|>", "<|eot_id|>", "<|eom_id|>", "<|endoftext|>", "<|end_of_text|>", "<|observation|>"];

#[derive(Clone, Default, PartialEq)]
pub(crate) struct TokenEntry {
    pub bytes: Box<[u8]>,
    /// A special token is not part of the output text.
    pub is_special: bool,
}

/// What decoding needs.
#[derive(PartialEq)]
pub(crate) struct TokenTable {
    pub entries: Vec<TokenEntry>,
    pub stop_token_ids: Vec<u32>,
    /// The tokens that are in `stop_token_ids` only if the chat template spells them.
    pub template_dependent_ids: Vec<u32>,
    pub adds_space_prefix: bool,
}

impl TokenTable {
    /// `json` has the format of `tokenizer.json`, and `added_tokens` replaces its member of that name.
    pub(crate) fn new(
        json: &Value,
        added_tokens: &[AddedToken],
        mut stop_token_ids: Vec<u32>,
        template_source: &str,
    ) -> Result<Self, TextLoadError> {
        let list_end_ids = |template_source: &str| {
            Vec::from_iter(END_OF_TURN_SPELLINGS.iter().filter_map(|&spelling| {
                let is_match =
                    |token: &&AddedToken| token.content == spelling && token.is_control_token(template_source);
                added_tokens.iter().rfind(is_match).map(|token| token.id)
            }))
        };
        let (mut template_dependent_ids, special_ids) =
            (list_end_ids(&END_OF_TURN_SPELLINGS.concat()), list_end_ids(""));
        template_dependent_ids.retain(|id| !stop_token_ids.contains(id) && !special_ids.contains(id));
        stop_token_ids.extend(list_end_ids(template_source));
        stop_token_ids.sort_unstable();
        stop_token_ids.dedup();
        Ok(Self {
            entries: build_entries(json, added_tokens)?,
            stop_token_ids,
            template_dependent_ids,
            adds_space_prefix: false,
        })
    }

    /// Returns the stop tokens that this table would have with each other chat template, by its fingerprint.
    pub(crate) fn list_template_variants(&self) -> HashMap<[u8; 32], Vec<u32>> {
        let create_variant = |toggle_mask: u32| {
            let toggled_ids = (0..).zip(&self.template_dependent_ids).filter(|(bit, _)| toggle_mask >> bit & 1 == 1);
            let toggled_ids: BTreeSet<u32> = toggled_ids.map(|(_, &id)| id).collect();
            let stop_token_ids = Vec::from_iter(&toggled_ids ^ &self.stop_token_ids.iter().copied().collect());
            (self.hash_with_stop_tokens(&stop_token_ids), stop_token_ids)
        };
        (1..1 << self.template_dependent_ids.len()).map(create_variant).collect()
    }

    pub(crate) fn compute_fingerprint(&self) -> [u8; 32] {
        self.hash_with_stop_tokens(&self.stop_token_ids)
    }

    fn hash_with_stop_tokens(&self, stop_token_ids: &[u32]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&FINGERPRINT_VERSION.to_le_bytes()).update(&[u8::from(self.adds_space_prefix)]);
        hasher.update(&(self.entries.len() as u64).to_le_bytes());
        for entry in &self.entries {
            hasher.update(&(entry.bytes.len() as u64).to_le_bytes()).update(&entry.bytes);
            hasher.update(&[u8::from(entry.is_special)]);
        }
        for id in stop_token_ids {
            hasher.update(&id.to_le_bytes());
        }
        hasher.finalize().into()
    }
}

fn build_entries(json: &Value, added_tokens: &[AddedToken]) -> Result<Vec<TokenEntry>, TextLoadError> {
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
