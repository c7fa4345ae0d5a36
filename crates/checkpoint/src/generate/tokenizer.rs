//! The SentencePiece vocabulary and chat template of generated models.

use crate::error::{Result, ensure};
use crate::gguf::Metadata;

const CONTROL_TOKENS: [&str; 4] = ["<s>", "</s>", "<|im_start|>", "<|im_end|>"];
const SPACE_MARKER: char = '\u{2581}';
const CHAT_TEMPLATE: &str = "{% for message in messages %}\
    {{ '<|im_start|>' + message['role'] + '\\n' + message['content'] + '<|im_end|>\\n' }}\
    {% endfor %}\
    {% if add_generation_prompt %}{{ '<|im_start|>assistant\\n' }}{% endif %}";

// Values of `tokenizer.ggml.token_type`.
const NORMAL_TYPE: i32 = 1;
const UNKNOWN_TYPE: i32 = 2;
const CONTROL_TYPE: i32 = 3;
const UNUSED_TYPE: i32 = 5;
const BYTE_TYPE: i32 = 6;

/// Lower IDs are control, byte and unused tokens. Every other token decodes to non-empty printable ASCII.
pub(super) fn get_first_word_id(vocabulary_size: usize) -> usize {
    if vocabulary_size >= 2000 { 1000 } else { 1 + CONTROL_TOKENS.len() + 256 }
}

/// Yields pieces by length, so that each piece is a merge of earlier pieces.
fn generate_words() -> impl Iterator<Item = String> {
    let punctuation = ('!'..='~').filter(char::is_ascii_punctuation);
    let symbols = [SPACE_MARKER].into_iter().chain('0'..='9').chain('A'..='Z').chain(punctuation).map(String::from);
    let words = (1..).flat_map(|length| {
        (0..26u64.pow(length)).flat_map(move |index| {
            let get_letter = |position| char::from(b'a' + (index / 26u64.pow(position) % 26) as u8);
            let word: String = (0..length).rev().map(get_letter).collect();
            [word.clone(), format!("{SPACE_MARKER}{word}")]
        })
    });
    symbols.chain(words)
}

pub(super) fn add_tokenizer(metadata: &mut Metadata, vocabulary_size: usize) -> Result<()> {
    ensure!(vocabulary_size >= 512, "vocabulary size {vocabulary_size} is below the generator's minimum of 512");
    let first_word_id = get_first_word_id(vocabulary_size);
    let mut tokens = vec![("<unk>".to_owned(), UNKNOWN_TYPE)];
    tokens.extend(CONTROL_TOKENS.map(|text| (text.to_owned(), CONTROL_TYPE)));
    tokens.extend((0..256).map(|value| (format!("<0x{value:02X}>"), BYTE_TYPE)));
    tokens.extend((tokens.len()..first_word_id).map(|id| (format!("<unused{id}>"), UNUSED_TYPE)));
    tokens.extend(generate_words().take(vocabulary_size - first_word_id).map(|word| (word, NORMAL_TYPE)));
    let (texts, types): (Vec<_>, Vec<_>) = tokens.into_iter().unzip();
    let scores: Vec<f32> = (0..vocabulary_size).map(|id| -(id.saturating_sub(first_word_id) as f32)).collect();
    metadata.insert("tokenizer.ggml.model", "llama");
    metadata.insert("tokenizer.ggml.tokens", texts);
    metadata.insert("tokenizer.ggml.token_type", types);
    metadata.insert("tokenizer.ggml.scores", scores);
    metadata.insert("tokenizer.ggml.unknown_token_id", 0u32);
    metadata.insert("tokenizer.ggml.bos_token_id", 1u32);
    metadata.insert("tokenizer.ggml.eos_token_id", 4u32);
    metadata.insert("tokenizer.ggml.add_bos_token", false);
    metadata.insert("tokenizer.ggml.add_space_prefix", false);
    metadata.insert("tokenizer.chat_template", CHAT_TEMPLATE);
    Ok(())
}
