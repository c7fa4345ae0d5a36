//! Stop strings that spell control tokens or markers, and additional stop tokens.

use super::*;

const CONTROL_PIECES: [&str; 3] = ["<|fim_pad|>", "<tool_call>", "</tool_call>"];
const CALL: &str = r#"{"name":"find","arguments":{}}"#;

/// Returns the reasoning, the content, the count of calls, and the index of the piece that has ended the reply. A piece that
/// spells a control token is that token, and `stop_pieces` are the additional stop tokens.
fn decode_until_stop(
    pieces: &[&str],
    stop_pieces: &[&str],
    options: OutputOptions,
) -> (String, String, usize, Option<usize>) {
    let text_pieces = pieces.iter().filter(|piece| !CONTROL_PIECES.contains(piece) && !piece.starts_with("<|im_"));
    let text_pieces = Vec::from_iter(text_pieces.map(|piece| piece.as_bytes()));
    let model = TextModel::from_special_vocabulary(&text_pieces, &CONTROL_PIECES.map(str::as_bytes), None);
    let find_id =
        |piece: &&str| (0..model.get_token_count() as u32).rfind(|&id| model.get_token_bytes(id) == piece.as_bytes());
    let options =
        OutputOptions { additional_stop_token_ids: stop_pieces.iter().filter_map(find_id).collect(), ..options };
    let mut decoder = OutputDecoder::new(&model, &options);
    let decode_piece = |(index, piece)| decoder.push(find_id(piece).unwrap(), index + 1 == pieces.len());
    let deltas = Vec::from_iter(pieces.iter().enumerate().map(decode_piece));
    let (reasoning, text, calls) = join_deltas(&deltas);
    (reasoning, text, calls.len(), deltas.iter().position(|delta| delta.is_stopped))
}

#[test]
fn a_stop_string_matches_the_spelling_of_a_control_token() {
    for (pieces, stop_string, expected_text, expected_index) in [
        (&["a\n", "<|fim_pad|>", "b"][..], "<|fim_pad|>", "a\n", Some(1)),
        (&["a\n", "<|im_start|>", "user", "b"], "\n<|im_start|>user", "a", Some(2)),
        (&["a\n", "<|im_start|>", "tool", "b"], "\n<|im_start|>user", "a\ntoolb", None),
        (&["a\n", "<|im_start|>"], "\n<|im_start|>user", "a\n", None),
        (&["a", "<|fim", "_pad|>", "b"], "<|fim_pad|>", "a", Some(2)),
        (&["a", "<|fim_pad|>", "b"], "<|fim", "a", Some(1)),
        (&["a", "<|fim_pad|>", "b"], "pad", "ab", None),
        // With `ignore_eos`, tokens follow the end of the turn.
        (&["a", "<|im_end|>", "b"], "<|im_end|>", "a", Some(1)),
    ] {
        let options = OutputOptions { stop_strings: vec![stop_string.into()], ..OutputOptions::default() };
        let (_, text, _, stop_index) = decode_until_stop(pieces, &[], options);
        assert_eq!((&*text, stop_index), (expected_text, expected_index), "{pieces:?} with {stop_string:?}");
    }
}

#[test]
fn a_request_of_version_0_8_0_still_skips_a_control_token() {
    let stop_strings = vec!["<|fim_pad|>".into()];
    let options = OutputOptions { version: DecodingVersion::V4, stop_strings, ..OutputOptions::default() };
    assert_eq!(decode_until_stop(&["a", "<|fim_pad|>", "b"], &[], options), (String::new(), "ab".into(), 0, None));
}

#[test]
fn markup_ends_reasoning_and_calls_as_a_stop_string_and_as_a_stop_token() {
    for (pieces, stop, (reasoning, text, call_count, stop_index)) in [
        (&["<think>", "plan", "<|fim_pad|>", "b"][..], "<|fim_pad|>", ("plan", "", 0, Some(2))),
        (&["<think>", "plan", "</think>", "b"], "</think>", ("plan", "", 0, Some(2))),
        (&["a", "<tool_call>", CALL, "</tool_call>"], "<tool_call>", ("", "a", 0, Some(1))),
        (&["<tool_call>", CALL, "</tool_call>", "b"], "</tool_call>", ("", "", 1, Some(2))),
        (&["<tool_call>", CALL, "</tool_call>", "b"], "<|fim_pad|>", ("", "b", 1, None)),
        (&["<tool_call>", &CALL[..9], "<|fim_pad|>", "b"], "<|fim_pad|>", ("", "", 0, Some(2))),
    ] {
        let options = create_chat_options(false, Some(ToolCallFormat::Hermes));
        let expected = (reasoning.to_owned(), text.to_owned(), call_count, stop_index);
        assert_eq!(decode_until_stop(pieces, &[stop], options.clone()), expected, "{pieces:?} with {stop:?}");
        let options = OutputOptions { stop_strings: vec![stop.into()], ..options };
        assert_eq!(decode_until_stop(pieces, &[], options), expected, "{pieces:?} with {stop:?}");
    }
}
