//! Refuses a text that is far beyond the context length, without rendering or tokenizing all of it.
//!
//! Where every core runs a compute thread, the CPU time of a tokenizer delays the whole group, whatever its priority
//! (journal/http-large-prompts.md). This bounds that time by the context length instead of the body limit.

use std::time::Duration;

use caldera_text::TextModel;

use crate::error::ApiError;
use crate::parse::{Chat, Prompt};
use crate::submission::compaction::list_texts;

/// Shorter text, per token of the context length, goes straight to the tokenizer. Prose has 4 to 5 bytes per token.
const MIN_BYTES_PER_TOKEN: usize = 6;
/// Takes about 0.2 ms to tokenize.
const SLICE_BYTE_COUNT: usize = 8 << 10;
const PAUSE_BETWEEN_SLICES: Duration = Duration::from_millis(1);
/// Exceeds the tokens that a slice can gain from its two cuts.
const SLICE_EXCESS_TOKEN_COUNT: usize = 16;

pub fn refuse_certain_overflow(text_model: &TextModel, prompt: &Prompt, context_length: usize) -> Result<(), ApiError> {
    let texts = list_rendered_texts(prompt);
    if texts.iter().map(|text| text.len()).sum::<usize>() <= MIN_BYTES_PER_TOKEN * context_length {
        return Ok(());
    }
    let mut token_count = 0;
    for mut text in texts {
        while !text.is_empty() {
            let (slice, rest) = text.split_at(text.floor_char_boundary(SLICE_BYTE_COUNT));
            token_count += text_model.encode_prompt(slice, false)?.len().saturating_sub(SLICE_EXCESS_TOKEN_COUNT);
            // Nearer to the limit, the exact count tells the client how much to remove.
            if token_count > context_length + context_length / 4 {
                let message = format!(
                    "prompt is too long: it has more than {token_count} tokens, and the maximum context length is {context_length}"
                );
                return Err(ApiError::invalid_body("context_length_exceeded", message));
            }
            if !rest.is_empty() {
                std::thread::sleep(PAUSE_BETWEEN_SLICES);
            }
            text = rest;
        }
    }
    Ok(())
}

/// Omits what templates may drop: surrounding whitespace, and assistant messages, which may hold earlier reasoning.
fn list_rendered_texts(prompt: &Prompt) -> Vec<&str> {
    match prompt {
        Prompt::TokenIds(_) => Vec::new(),
        Prompt::Text { text, .. } => vec![text],
        Prompt::Chat(Chat { messages, .. }) => messages
            .iter()
            .filter(|message| message["role"] != "assistant")
            .flat_map(list_texts)
            .map(str::trim)
            .collect(),
    }
}
