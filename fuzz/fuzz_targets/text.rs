//! Client text never becomes a control token, and a reply parses the same however tokens split it.

#![no_main]

use std::sync::LazyLock;

use caldera_text::ToolCallFormat::{DeepSeek, Dsml, Glm, Granite, Hermes, Kimi, Llama3, QwenCoder, SpacedDsml};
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
    "<|tool_calls_section_begin|>",
    "<|tool_calls_section_end|>",
    KIMI_MARKERS.start,
    KIMI_MARKERS.separator,
    KIMI_MARKERS.end,
    "<｜tool▁calls▁begin｜>",
    "<｜tool▁calls▁end｜>",
    DEEPSEEK_MARKERS.start,
    DEEPSEEK_MARKERS.separator,
    DEEPSEEK_MARKERS.end,
    "<｜DSML｜function_calls>",
    "</｜DSML｜function_calls>",
    DSML_TAGS.invoke_start,
    DSML_TAGS.invoke_end,
    DSML_TAGS.parameter_start,
    DSML_TAGS.parameter_end,
    "<｜DSML｜ calls>",
    "</｜DSML｜ calls>",
    SPACED_DSML_TAGS.invoke_start,
    SPACED_DSML_TAGS.invoke_end,
    SPACED_DSML_TAGS.parameter_start,
    SPACED_DSML_TAGS.parameter_end,
    "\" string=\"true\">",
    "\u{FDD0}",
    "\u{FDD1}",
];

static MODEL: LazyLock<TextModel> = LazyLock::new(|| {
    let pieces: Vec<&[u8]> = MARKUP.iter().map(|markup| markup.as_bytes()).collect();
    TextModel::from_plain_vocabulary(&pieces, Some("{{ messages[0].content }}"))
});

fn decode_reply(token_ids: &[u32], options: &OutputOptions, is_cut: bool) -> OutputDelta {
    let (mut decoder, mut reply) = (OutputDecoder::new(&MODEL, options), OutputDelta::default());
    // An ID beyond the vocabulary has no text.
    let final_token_id = if is_cut { u32::MAX } else { PLAIN_EOS_ID };
    for &token_id in token_ids.iter().chain(&[final_token_id]) {
        let mut delta = decoder.push(token_id, token_id == final_token_id);
        delta.tool_calls.iter_mut().for_each(|call| call.text_offset += reply.text.len());
        reply.text += &delta.text;
        reply.reasoning += &delta.reasoning;
        reply.tool_calls.extend(delta.tool_calls);
    }
    reply
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&selector, input)) = input.split_first() else { return };
    let select_token = |&byte: &u8| match u32::from(byte) {
        id @ 0x80.. if id - 0x80 < MARKUP.len() as u32 => PLAIN_FIRST_PIECE_ID + id - 0x80,
        id => id,
    };
    let token_ids: Vec<u32> = input.iter().map(select_token).collect();
    let bytes: Vec<u8> = token_ids.iter().flat_map(|&id| MODEL.get_token_bytes(id)).copied().collect();
    let byte_ids: Vec<u32> = bytes.iter().copied().map(u32::from).collect();

    let dsml = if selector & 64 == 0 { Dsml } else { SpacedDsml };
    let chat = ChatOutputOptions {
        parses_reasoning: true,
        starts_in_reasoning: selector >= 128,
        tool_call_format: Some(
            [Hermes, Glm, QwenCoder, Granite, Llama3, Kimi, DeepSeek, dsml][usize::from(selector) % 8],
        ),
        has_json_content: selector & 8 != 0,
        ..ChatOutputOptions::default()
    };
    let stop_strings = if selector & 16 == 0 { Vec::new() } else { vec![".\n".into(), "é<t".into()] };
    let (options, is_cut) =
        (OutputOptions { chat: Some(chat), stop_strings, ..OutputOptions::default() }, selector & 32 != 0);
    assert!(decode_reply(&token_ids, &options, is_cut) == decode_reply(&byte_ids, &options, is_cut));
    decode_reply(&token_ids, &OutputOptions { version: DecodingVersion::V2, ..options }, is_cut);

    if let Ok(text) = String::from_utf8(bytes) {
        let messages = [serde_json::json!({"role": "user", "content": text})];
        let prompt = MODEL.encode_chat(&ChatInput { messages: &messages, ..ChatInput::default() }).unwrap();
        assert_eq!(prompt.token_ids, byte_ids);
    }
});
