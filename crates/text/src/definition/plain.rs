//! A byte vocabulary with chosen extra pieces, for tests that script a model's output.

use super::vocabulary::{TokenKind, Vocabulary};
use super::{TextDefinition, get_byte_alphabet};
use crate::error::TextLoadError;

pub const PLAIN_BOS_ID: u32 = 256;
pub const PLAIN_EOS_ID: u32 = 257;
pub const PLAIN_START_OF_TURN_ID: u32 = 258;
pub const PLAIN_END_OF_TURN_ID: u32 = 259;
pub const PLAIN_FIRST_PIECE_ID: u32 = 260;

pub const CHATML_TEMPLATE: &str = "{% for message in messages %}\
    {{ '<|im_start|>' + message.role + '\n' + message.content + '<|im_end|>\n' }}{% endfor %}\
    {% if add_generation_prompt %}{{ '<|im_start|>assistant\n' }}{% endif %}";

/// Defines the tokens below `PLAIN_FIRST_PIECE_ID`.
pub(crate) fn define_plain_vocabulary(chat_template: Option<&str>) -> Result<TextDefinition, TextLoadError> {
    let bytes = get_byte_alphabet().map(String::from);
    let controls = ["<s>", "</s>", "<|im_start|>", "<|im_end|>"].map(|spelling| (spelling, TokenKind::Control));
    let tokens = bytes.iter().map(|piece| (piece.as_str(), TokenKind::Normal)).chain(controls).collect();
    let vocabulary = Vocabulary { model: "gpt2", pre_tokenizer: Some("gpt-2"), tokens, ..Vocabulary::default() };
    Ok(TextDefinition {
        tokenizer_json: vocabulary.build_tokenizer_json()?,
        token_ids: [("bos_token".into(), PLAIN_BOS_ID), ("eos_token".into(), PLAIN_EOS_ID)].into(),
        stop_ids: vec![PLAIN_EOS_ID],
        chat_template: chat_template.map(String::from),
        ..TextDefinition::default()
    })
}
