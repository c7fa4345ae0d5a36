//! Reads the `tokenizer.*` keys of a GGUF file.

use std::collections::BTreeMap;

use caldera_checkpoint::Metadata;

use super::vocabulary::{LLAMA3_NAMES, TokenKind, Vocabulary};
use super::{RequestStops, TextDefinition};
use crate::error::TextLoadError;
use crate::sampling::DeclaredSampling;

/// (template variable, ROLE of the key `tokenizer.ggml.ROLE_token_id`). GGUF misspells "separator".
const TOKEN_ROLES: [(&str, &str); 6] = [
    ("bos_token", "bos"),
    ("eos_token", "eos"),
    ("unk_token", "unknown"),
    ("sep_token", "seperator"),
    ("pad_token", "padding"),
    ("mask_token", "mask"),
];

pub(crate) fn read_metadata(metadata: &Metadata) -> Result<TextDefinition, TextLoadError> {
    let report_missing = |key: &str| TextLoadError::InvalidTokenizer(format!("{key} is missing"));
    let model = metadata.get_string("tokenizer.ggml.model")?.ok_or_else(|| report_missing("tokenizer.ggml.model"))?;
    let pieces =
        metadata.get_strings("tokenizer.ggml.tokens")?.ok_or_else(|| report_missing("tokenizer.ggml.tokens"))?;
    let types = metadata.get_integers("tokenizer.ggml.token_type")?.unwrap_or_else(|| vec![1; pieces.len()]);
    if types.len() != pieces.len() {
        let cause = format!("it has {} token types for {} tokens", types.len(), pieces.len());
        return Err(TextLoadError::InvalidTokenizer(cause));
    }
    let kinds = types.into_iter().map(|token_type| match token_type {
        1 => TokenKind::Normal,
        2 => TokenKind::Unknown,
        3 => TokenKind::Control,
        4 => TokenKind::UserDefined,
        _ => TokenKind::Unmergeable,
    });
    let is_sentencepiece = model == "llama";
    let adds_space_prefix = is_sentencepiece && metadata.get_bool("tokenizer.ggml.add_space_prefix")?.unwrap_or(true);
    let architecture = metadata.get_string("general.architecture")?.unwrap_or_default();
    let declared_pre_tokenizer = metadata.get_string("tokenizer.ggml.pre")?;
    let pre_tokenizer = match declared_pre_tokenizer {
        // Granite files carry this name, but Granite's published tokenizer has no separate stage for digits.
        Some("refact") if architecture.starts_with("granite") => Some("gpt-2"),
        // This name does not record `ignore_merges`, which SmolLM3's published tokenizer has, like that of Llama 3.
        Some("smaug-bpe") if architecture == "smollm3" => Some("llama-bpe"),
        name => name,
    };
    let scores = metadata.get_floats("tokenizer.ggml.scores")?.unwrap_or_default();
    let vocabulary = Vocabulary {
        model,
        pre_tokenizer,
        tokens: pieces.into_iter().zip(kinds).collect(),
        scores: scores.into_iter().map(|score| score as f32).collect(),
        adds_space_prefix,
        merges: metadata.get_strings("tokenizer.ggml.merges")?.unwrap_or_default(),
    };
    let read_id = |role: &str| -> Result<Option<u32>, TextLoadError> {
        Ok(metadata.get_integer(&format!("tokenizer.ggml.{role}_token_id"))?.and_then(|id| id.try_into().ok()))
    };
    let adds_bos_by_default =
        is_sentencepiece || declared_pre_tokenizer.is_some_and(|name| LLAMA3_NAMES.contains(&name));
    let adds_bos = metadata.get_bool("tokenizer.ggml.add_bos_token")?.unwrap_or(adds_bos_by_default);
    let mut token_ids = BTreeMap::new();
    for (variable, role) in TOKEN_ROLES {
        token_ids.extend(read_id(role)?.map(|id| (variable.to_owned(), id)));
    }
    // In llama.cpp, these tokens of code completion end a reply too.
    let mut end_ids =
        Vec::from_iter([read_id("fim_pad")?, read_id("fim_rep")?, read_id("fim_sep")?].into_iter().flatten());
    let eos_ids = metadata.get_integers("tokenizer.ggml.eos_token_ids")?.unwrap_or_default();
    end_ids.extend(eos_ids.into_iter().filter_map(|id| u32::try_from(id).ok()));
    Ok(TextDefinition {
        request_stops: RequestStops { token_ids: end_ids, strings: Vec::new() },
        tokenizer_json: vocabulary.build_tokenizer_json()?,
        token_ids,
        stop_ids: [read_id("eos")?, read_id("eot")?, read_id("eom")?].into_iter().flatten().collect(),
        prefix_ids: read_id("bos")?.filter(|_| adds_bos).into_iter().collect(),
        adds_prefix_to_chat: true,
        sampling: DeclaredSampling::from_metadata(metadata)?,
        adds_space_prefix,
        chat_template: metadata.get_string("tokenizer.chat_template")?.map(String::from),
        tool_template: metadata.get_string("tokenizer.chat_template.tool_use")?.map(String::from),
        ..TextDefinition::default()
    })
}
