//! Converts a token list, as GGUF stores it, to the format of `tokenizer.json`.

use std::collections::HashMap;

use bitcannon::regexes::{CL100K, DEEPSEEK, KIMI_K2, O200K, QWEN35, TEKKEN};
use serde_json::{Map, Value, json};

use crate::error::TextLoadError;
use crate::tokenizer::AddedToken;

const QWEN2: &str = concat!(
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}",
    r"| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
);

#[derive(Clone, Copy)]
enum Splitting {
    Gpt2,
    DigitsThenGpt2,
    Pattern(&'static str),
    /// Each splits the pieces of the previous one.
    Patterns(&'static [&'static str]),
}

struct PreTokenizer {
    /// Values of `tokenizer.ggml.pre`.
    names: &'static [&'static str],
    splitting: Splitting,
    /// A word that is in the vocabulary is one token, whatever the merges would give.
    ignores_merges: bool,
    normalizes_to_nfc: bool,
}

impl PreTokenizer {
    const fn new(names: &'static [&'static str], splitting: Splitting) -> Self {
        Self { names, splitting, ignores_merges: false, normalizes_to_nfc: false }
    }
}

pub(crate) const LLAMA3_NAMES: &[&str] = &["llama-bpe", "llama3", "llama-v3"];

const PRE_TOKENIZERS: &[PreTokenizer] = &[
    PreTokenizer::new(&["gpt-2"], Splitting::Gpt2),
    PreTokenizer::new(&["smollm", "starcoder", "refact"], Splitting::DigitsThenGpt2),
    PreTokenizer::new(&["dbrx", "smaug-bpe"], Splitting::Pattern(CL100K)),
    PreTokenizer { ignores_merges: true, ..PreTokenizer::new(&["kimi-k2"], Splitting::Pattern(KIMI_K2)) },
    PreTokenizer::new(&["deepseek-v3"], Splitting::Patterns(DEEPSEEK)),
    PreTokenizer { ignores_merges: true, ..PreTokenizer::new(LLAMA3_NAMES, Splitting::Pattern(CL100K)) },
    PreTokenizer {
        ignores_merges: true,
        ..PreTokenizer::new(&["glm4", "glm5", "chatglm-bpe"], Splitting::Pattern(CL100K))
    },
    PreTokenizer { ignores_merges: true, ..PreTokenizer::new(&["tekken"], Splitting::Pattern(TEKKEN)) },
    PreTokenizer { ignores_merges: true, ..PreTokenizer::new(&["gpt-4o"], Splitting::Pattern(O200K)) },
    PreTokenizer {
        normalizes_to_nfc: true,
        ..PreTokenizer::new(&["qwen2", "deepseek-r1-qwen"], Splitting::Pattern(QWEN2))
    },
    PreTokenizer { normalizes_to_nfc: true, ..PreTokenizer::new(&["qwen35"], Splitting::Pattern(QWEN35)) },
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TokenKind {
    Normal,
    Unknown,
    Control,
    UserDefined,
    /// Byte fallback tokens and padding, which no merge produces.
    Unmergeable,
}

#[derive(Default)]
pub(crate) struct Vocabulary<'a> {
    /// `llama` for SentencePiece, `gpt2` for byte-level BPE.
    pub model: &'a str,
    pub pre_tokenizer: Option<&'a str>,
    pub tokens: Vec<(&'a str, TokenKind)>,
    /// SentencePiece only.
    pub scores: Vec<f32>,
    pub adds_space_prefix: bool,
    /// Byte-level BPE only: two pieces separated by a space.
    pub merges: Vec<&'a str>,
}

impl Vocabulary<'_> {
    pub(crate) fn build_tokenizer_json(&self) -> Result<Value, TextLoadError> {
        let mut json = match self.model {
            "llama" => self.describe_sentencepiece()?,
            "gpt2" => self.describe_byte_level()?,
            name => {
                let supported = "llama, gpt2".into();
                return Err(TextLoadError::Unsupported { key: "tokenizer.ggml.model", name: name.into(), supported });
            }
        };
        let (mut vocabulary, mut added_tokens) = (Map::new(), Vec::new());
        for (id, &(piece, kind)) in (0u32..).zip(&self.tokens) {
            vocabulary.entry(piece).or_insert(id.into());
            if matches!(kind, TokenKind::Unknown | TokenKind::Control | TokenKind::UserDefined) {
                let special = kind != TokenKind::UserDefined;
                added_tokens.push(AddedToken { id, content: piece.into(), special, ..AddedToken::default() });
            }
        }
        json["version"] = "1.0".into();
        json["added_tokens"] = json!(added_tokens);
        json["model"]["type"] = "BPE".into();
        json["model"]["vocab"] = vocabulary.into();
        Ok(json)
    }

    fn refuse_pre_tokenizer(&self, supported: String) -> TextLoadError {
        let name = self.pre_tokenizer.unwrap_or("(missing)").into();
        TextLoadError::Unsupported { key: "tokenizer.ggml.pre", name, supported }
    }

    fn describe_byte_level(&self) -> Result<Value, TextLoadError> {
        let rules = PRE_TOKENIZERS.iter().find(|rules| self.pre_tokenizer.is_some_and(|n| rules.names.contains(&n)));
        let rules = rules.ok_or_else(|| {
            let names: Vec<_> = PRE_TOKENIZERS.iter().flat_map(|rules| rules.names).copied().collect();
            self.refuse_pre_tokenizer(names.join(", "))
        })?;
        let describe_bytes = |use_regex: bool| json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false, "use_regex": use_regex});
        let describe_split = |pattern: &str| json!({"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": false});
        let stages = match rules.splitting {
            Splitting::Gpt2 => json!([describe_bytes(true)]),
            Splitting::DigitsThenGpt2 => json!([{"type": "Digits", "individual_digits": true}, describe_bytes(true)]),
            Splitting::Pattern(pattern) => json!([describe_split(pattern), describe_bytes(false)]),
            Splitting::Patterns(patterns) => {
                patterns.iter().copied().map(describe_split).chain([describe_bytes(false)]).collect()
            }
        };
        let merges: Option<Vec<_>> = self.merges.iter().map(|merge| merge.split_once(' ')).collect();
        let merges = merges.ok_or(TextLoadError::InvalidTokenizer("a merge is not a pair of pieces".into()))?;
        Ok(json!({
            "normalizer": rules.normalizes_to_nfc.then(|| json!({"type": "NFC"})),
            "pre_tokenizer": {"type": "Sequence", "pretokenizers": stages},
            "decoder": describe_bytes(false),
            "model": {"merges": merges, "ignore_merges": rules.ignores_merges},
        }))
    }

    /// SentencePiece merges the adjacent pair whose concatenation has the highest score. That equals BPE with every
    /// split of every piece as a merge, ranked by the piece's score.
    fn describe_sentencepiece(&self) -> Result<Value, TextLoadError> {
        if self.pre_tokenizer.is_some_and(|name| name != "default") {
            return Err(self.refuse_pre_tokenizer("default (for a SentencePiece vocabulary)".into()));
        }
        if self.scores.len() != self.tokens.len() {
            let (score_count, token_count) = (self.scores.len(), self.tokens.len());
            return Err(TextLoadError::InvalidTokenizer(format!(
                "it has {score_count} scores for {token_count} tokens"
            )));
        }
        let mut pieces: Vec<(&str, f32)> = (self.tokens.iter().zip(&self.scores))
            .filter_map(|(&(piece, kind), &score)| (kind == TokenKind::Normal).then_some((piece, score)))
            .collect();
        pieces.sort_by(|left, right| right.1.total_cmp(&left.1));
        let scores: HashMap<&str, f32> = pieces.iter().copied().collect();
        let merges: Vec<(&str, &str)> = (pieces.iter())
            .flat_map(|(piece, _)| piece.char_indices().skip(1).map(|(offset, _)| piece.split_at(offset)))
            .filter(|(left, right)| scores.contains_key(left) && scores.contains_key(right))
            .collect();
        let prefix = self.adds_space_prefix.then(|| json!({"type": "Prepend", "prepend": "\u{2581}"}));
        let replacement = json!({"type": "Replace", "pattern": {"String": " "}, "content": "\u{2581}"});
        let normalizers: Vec<Value> = prefix.into_iter().chain([replacement]).collect();
        let unknown_piece = self.tokens.iter().find(|(_, kind)| *kind == TokenKind::Unknown).map(|(piece, _)| piece);
        let has_byte_tokens = self.tokens.iter().any(|(piece, _)| *piece == "<0x00>");
        Ok(json!({
            "normalizer": {"type": "Sequence", "normalizers": normalizers},
            "model": {"merges": merges, "byte_fallback": has_byte_tokens, "unk_token": unknown_piece, "fuse_unk": true},
        }))
    }
}
