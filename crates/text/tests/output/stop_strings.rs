//! Stop strings after a tool call.

use super::*;

#[test]
fn a_stop_string_after_a_held_call_of_version_0_8_0_ends_the_reply_with_that_call() {
    let options = create_chat_options(false, Some(ToolCallFormat::Hermes));
    let options = OutputOptions { version: DecodingVersion::V4, stop_strings: vec!["Observation:".into()], ..options };
    let call = r#"<tool_call>{"name":"find","arguments":{}}</tool_call>"#;
    let pieces = ["<tool_call>find()</tool_call>", call, " Done. Obser", "vation:", r#" {"count": 3}"#];
    let deltas = decode_strings(&pieces, Some(PLAIN_EOS_ID), &options);
    assert_eq!(deltas.iter().position(|delta| delta.is_stopped), Some(3));
    let (_, text, calls) = join_deltas(&deltas);
    assert_eq!((text.trim_end(), calls.len()), ("<tool_call>find()</tool_call> Done.", 1));
}

/// Returns the content, the count of calls, and whether `stop_string` has ended `reply`, for any token boundaries.
pub fn parse_until_stop_string(reply: &str, stop_string: &str, options: OutputOptions) -> (String, usize, bool) {
    let options = OutputOptions { stop_strings: vec![stop_string.into()], ..options };
    let [whole, split] = [reply.len(), 1].map(|length| {
        let deltas = decode_pieces(&Vec::from_iter(reply.as_bytes().chunks(length)), Some(PLAIN_EOS_ID), &options);
        let (_, text, calls) = join_deltas(&deltas);
        (text, calls.len(), deltas.iter().any(|delta| delta.is_stopped))
    });
    assert_eq!(whole, split, "{reply}");
    whole
}

#[test]
fn a_stop_string_with_leading_whitespace_ends_the_reply_after_a_call() {
    use ToolCallFormat::{Glm, Granite, Hermes, QwenCoder};
    for (format, call) in [
        (Hermes, r#"<tool_call>{"name":"find","arguments":{}}</tool_call>"#),
        (Glm, "<tool_call>find</tool_call>"),
        (QwenCoder, "<tool_call><function=find></function></tool_call>"),
        (Granite, r#"<|tool_call|>[{"name":"find","arguments":{}}]"#),
    ] {
        for (reply, stop_string, (text, call_count, is_stopped)) in [
            ("CALL\nObservation: 3 CALL", "\nObservation:", ("", 1, true)),
            ("I search. CALL\n\nObservation: 3 CALL", "\nObservation:", ("I search.", 1, true)),
            ("CALL Done. \nObservation: 3", "\nObservation:", ("Done. ", 1, true)),
            ("CALL\nObserv", "\nObservation:", ("Observ", 1, false)),
            ("CALL Observation: 3", "\nObservation:", ("Observation: 3", 1, false)),
            ("CALL\nCALL\n", "\nObservation:", ("", 2, false)),
            ("CALL\nCALL\n", "\n", ("", 2, false)),
        ] {
            let (reply, options) = (reply.replace("CALL", call), create_chat_options(false, Some(format)));
            let expected = (text.to_owned(), call_count, is_stopped);
            assert_eq!(parse_until_stop_string(&reply, stop_string, options), expected, "{reply}");
        }
    }
}

#[test]
fn a_request_of_version_0_7_0_still_ignores_a_stop_string_in_the_whitespace_after_a_call() {
    let reply = "<tool_call>find</tool_call>\nObservation: 3";
    let options =
        OutputOptions { version: DecodingVersion::V3, ..create_chat_options(false, Some(ToolCallFormat::Glm)) };
    assert_eq!(parse_until_stop_string(reply, "\nObservation:", options), ("Observation: 3".into(), 1, false));
}

/// A stream delays the events of a token that is inside a call.
#[test]
fn a_start_marker_in_the_token_of_a_stop_string_opens_no_call() {
    let model = TextModel::from_plain_vocabulary(&[b"<tool_call>find</tool_call>", b"Done. STOP<tool_call>"], None);
    let options = create_chat_options(false, Some(ToolCallFormat::Glm));
    let mut decoder = OutputDecoder::new(&model, &OutputOptions { stop_strings: vec!["STOP".into()], ..options });
    decoder.push(PLAIN_FIRST_PIECE_ID, false);
    assert!(decoder.push(PLAIN_FIRST_PIECE_ID + 1, false).is_stopped && !decoder.is_inside_call());
}

#[test]
fn a_stop_string_after_a_call_without_an_end_marker_ends_generation() {
    use ToolCallFormat::{Granite, Hermes, Llama3};
    let call = r#"{"name":"find","arguments":{"a":"\nObservation: <b>"}}"#;
    for (format, pieces, stop_string, expected_text, expected_call_count) in [
        (Granite, ["<|tool_call|>[CALL]", "\nObservation:"], "\nObservation:", "", 1),
        (Hermes, ["<|tool_call|>[CALL, CALL] It's done.", "\nObservation:"], "Observation:", "It's done.\n", 2),
        (Hermes, ["<tool_call>CALL\n<", "b>"], "<b>", "", 1),
        (Llama3, ["CALL\n\nObser", "vation:"], "\nObservation:", "", 1),
        (Llama3, ["CALL or not", " END"], " END", "CALL or not", 0),
    ] {
        let pieces = [pieces[0], pieces[1], " 3"].map(|piece| piece.replace("CALL", call));
        let options =
            OutputOptions { stop_strings: vec![stop_string.into()], ..create_chat_options(false, Some(format)) };
        let deltas = decode_strings(&pieces.each_ref().map(String::as_str), Some(PLAIN_EOS_ID), &options);
        assert_eq!(deltas.iter().position(|delta| delta.is_stopped), Some(1), "{pieces:?}");
        let expected = (expected_text.replace("CALL", call), expected_call_count, true);
        assert_eq!(parse_until_stop_string(&pieces.concat(), stop_string, options), expected);
    }
}

#[test]
fn a_reply_with_a_single_call_ends_with_that_call() {
    use ToolCallFormat::{Glm, Granite, Hermes};
    let call = r#"{"name":"find","arguments":{"b":1,"a":True}}"#;
    for (format, reply) in [
        (Hermes, format!("Wait. <tool_call>{call}</tool_call> And <tool_call>{call}</tool_call>")),
        (Granite, format!("Wait. <|tool_call|>[{call}, {call}]")),
        (Glm, "Wait. <tool_call>find<arg_key>b</arg_key><arg_value>1</arg_value></tool_call>And".into()),
    ] {
        let mut options = create_chat_options(false, Some(format));
        options.chat.as_mut().unwrap().has_single_call = true;
        assert_eq!(parse_until_stop_string(&reply, "", options), ("Wait.".into(), 1, true), "{reply}");
    }
}

#[test]
fn only_the_text_before_a_stop_string_decides_about_a_held_call_of_version_0_8_0() {
    let expand_calls = |text: &str| {
        let text = text.replace("MALFORMED", "<tool_call>find(a=</tool_call>");
        text.replace("CALL", r#"<tool_call>{"name":"find","arguments":{}}</tool_call>"#)
    };
    for (reply, stop_string, (text, call_count, is_stopped)) in [
        ("MALFORMED CALL\n\n rest\")</tool_call>", "\n\n", ("MALFORMED CALL", 0, true)),
        ("MALFORMEDCALL<tool_response> 3", "<tool_response>", ("MALFORMED", 1, true)),
        ("MALFORMEDCALL\nObservation:\"3\"", "\nObservation:", ("MALFORMED", 1, true)),
        ("MALFORMEDCALL Done.\n\n{}", "\n\n", ("MALFORMED Done.", 1, true)),
        ("MALFORMEDCALL\") [END]", "[END]", ("MALFORMEDCALL\") ", 0, true)),
        ("I use <tool_call> tags.CALL\n\n", "\n\n", ("I use <tool_call> tags.", 1, false)),
        ("<tool_call>note: CALL\nObservation: 3", "\nObservation:", ("<tool_call>note: CALL", 0, true)),
    ] {
        let options =
            OutputOptions { version: DecodingVersion::V4, ..create_chat_options(false, Some(ToolCallFormat::Hermes)) };
        let expected = (expand_calls(text), call_count, is_stopped);
        assert_eq!(parse_until_stop_string(&expand_calls(reply), stop_string, options), expected, "{reply}");
    }
}
