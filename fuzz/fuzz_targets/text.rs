//! Client text never becomes a control token, and a reply parses the same however tokens split it.

#![no_main]

use std::sync::LazyLock;

use caldera_text::ToolCallFormat::{Glm, Granite, Hermes, Llama3, QwenCoder};
use caldera_text::*;

const MARKUP: &[&str] = &[
    "<think>",
    "</think>",
    "<tool_call>",
    "</tool_call>",
    "<|tool_call|>",
    "<|python_tag|>",
    "<arg_key>",
    "</arg_key>",
    "<arg_value>",
    "</arg_value>",
    "<function=",
    "</function>",
    "<parameter=",
    "</parameter>",
    "<|im_end|>",
    "</s>",
    r#"{"name":"f","arguments":"#,
    "{}}",
    "\u{FDD0}",
    "\u{FDD1}",
];

static MODEL: LazyLock<TextModel> = LazyLock::new(|| {
    let pieces: Vec<&[u8]> = MARKUP.iter().map(|markup| markup.as_bytes()).collect();
    TextModel::from_plain_vocabulary(&pieces, Some("{{ messages[0].content }}"))
});

fn decode_reply(token_ids: &[u32], options: &OutputOptions) -> OutputDelta {
    let (mut decoder, mut reply) = (OutputDecoder::new(&MODEL, options), OutputDelta::default());
    for &token_id in token_ids.iter().chain(&[PLAIN_EOS_ID]) {
        let delta = decoder.push(token_id, token_id == PLAIN_EOS_ID);
        reply.text += &delta.text;
        reply.reasoning += &delta.reasoning;
        reply.tool_calls.extend(delta.tool_calls);
    }
    reply
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&selector, input)) = input.split_first() else { return };
    let select_token = |&byte: &u8| match u32::from(byte) {
        index if index < MARKUP.len() as u32 && byte != b'\n' => PLAIN_FIRST_PIECE_ID + index,
        id => id,
    };
    let token_ids: Vec<u32> = input.iter().map(select_token).collect();
    let bytes: Vec<u8> = token_ids.iter().flat_map(|&id| MODEL.get_token_bytes(id)).copied().collect();
    let byte_ids: Vec<u32> = bytes.iter().copied().map(u32::from).collect();

    let chat = ChatOutputOptions {
        parses_reasoning: true,
        starts_in_reasoning: selector >= 128,
        tool_call_format: Some([Hermes, Glm, QwenCoder, Granite, Llama3][usize::from(selector) % 5]),
        ..ChatOutputOptions::default()
    };
    let options = OutputOptions { chat: Some(chat), ..OutputOptions::default() };
    assert!(decode_reply(&token_ids, &options) == decode_reply(&byte_ids, &options));

    if let Ok(text) = String::from_utf8(bytes) {
        let messages = [serde_json::json!({"role": "user", "content": text})];
        let prompt = MODEL.encode_chat(&ChatInput { messages: &messages, ..ChatInput::default() }).unwrap();
        assert_eq!(prompt.token_ids, byte_ids);
    }
});
