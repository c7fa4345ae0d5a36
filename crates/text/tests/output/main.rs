//! Decoding of scripted token sequences.

mod ambiguous_calls;
mod markup_stops;
mod stop_strings;

use caldera_text::*;
use proptest::prelude::*;
use serde_json::json;

/// Decodes `pieces`, and then `final_token_id` if there is one. Also checks a resume after every index.
fn decode_pieces(pieces: &[&[u8]], final_token_id: Option<u32>, options: &OutputOptions) -> Vec<OutputDelta> {
    let model = TextModel::from_plain_vocabulary(pieces, None);
    let token_ids: Vec<u32> = (PLAIN_FIRST_PIECE_ID..).take(pieces.len()).chain(final_token_id).collect();
    let decode_prefix = |count: usize| -> Vec<OutputDelta> {
        let mut decoder = OutputDecoder::new(&model, options);
        (0..count).map(|index| decoder.push(token_ids[index], index + 1 == token_ids.len())).collect()
    };
    let deltas = decode_prefix(token_ids.len());
    assert!((0..token_ids.len()).all(|count| decode_prefix(count) == deltas[..count]));
    deltas
}

fn decode_strings(pieces: &[&str], final_token_id: Option<u32>, options: &OutputOptions) -> Vec<OutputDelta> {
    decode_pieces(&pieces.iter().map(|piece| piece.as_bytes()).collect::<Vec<_>>(), final_token_id, options)
}

fn list_texts(deltas: &[OutputDelta]) -> Vec<&str> {
    deltas.iter().map(|delta| delta.text.as_str()).collect()
}

/// Returns the reasoning, the content, and each call as `index name arguments`.
fn join_deltas(deltas: &[OutputDelta]) -> (String, String, Vec<String>) {
    let calls = deltas.iter().flat_map(|delta| &delta.tool_calls);
    (
        deltas.iter().map(|delta| delta.reasoning.as_str()).collect(),
        list_texts(deltas).concat(),
        calls.map(|call| format!("{} {} {}", call.index, call.name, call.arguments)).collect(),
    )
}

fn create_chat_options(starts_in_reasoning: bool, tool_call_format: Option<ToolCallFormat>) -> OutputOptions {
    let tool = json!({"function": {"name": "find", "parameters": {"properties": {"number": {"type": "string"}, "items": {"type": "array"}}}}});
    let chat = ChatOutputOptions {
        parses_reasoning: true,
        starts_in_reasoning,
        tool_call_format,
        tool_types: ToolTypes::from_tools(&[tool]),
        ..Default::default()
    };
    OutputOptions { chat: Some(chat), ..OutputOptions::default() }
}

/// Decodes `reply` as one token and as one token for each byte, which must give the same result.
fn parse_reply(reply: &str, final_token_id: Option<u32>, format: ToolCallFormat) -> (String, Vec<String>) {
    parse_saved_reply(DecodingVersion::default(), reply, final_token_id, format)
}

fn parse_saved_reply(
    version: DecodingVersion,
    reply: &str,
    final_token_id: Option<u32>,
    format: ToolCallFormat,
) -> (String, Vec<String>) {
    let options = OutputOptions { version, ..create_chat_options(false, Some(format)) };
    let whole = join_deltas(&decode_strings(&[reply], final_token_id, &options));
    let bytes: Vec<&[u8]> = reply.as_bytes().chunks(1).collect();
    assert_eq!(join_deltas(&decode_pieces(&bytes, final_token_id, &options)), whole);
    (whole.1, whole.2)
}

#[test]
fn a_split_character_appears_once_at_its_last_byte() {
    let pieces: &[&[u8]] = &[b"\xE2\x89", b"\xA4", b"\xF0", b"\x9D", b"\x9B", b"\xBC"];
    assert_eq!(list_texts(&decode_pieces(pieces, None, &OutputOptions::default())), ["", "≤", "", "", "", "𝛼"]);
}

#[test]
fn the_limit_drops_an_incomplete_character_but_invalid_bytes_are_marked() {
    let options = OutputOptions::default();
    assert_eq!(list_texts(&decode_pieces(&[b"a", b"b\xE2\x89"], None, &options)), ["a", "b"]);
    assert_eq!(list_texts(&decode_pieces(&[b"\xE2", b"b"], None, &options)), ["", "\u{FFFD}b"]);
}

#[test]
fn stop_and_control_tokens_and_padding_have_no_text() {
    for token_id in [PLAIN_EOS_ID, PLAIN_END_OF_TURN_ID, PLAIN_START_OF_TURN_ID, 99_999] {
        assert_eq!(list_texts(&decode_strings(&["a"], Some(token_id), &OutputOptions::default())), ["a", ""]);
    }
}

#[test]
fn stop_strings_are_held_back_until_they_are_decided() {
    let options = OutputOptions { stop_strings: vec![String::new(), "\nABSTRACT".into()], ..OutputOptions::default() };
    let stopped = decode_strings(&["claim", ".\nAB", "STR", "ACT of", "more"], None, &options);
    assert_eq!(list_texts(&stopped), ["claim", ".", "", "", ""]);
    assert_eq!(stopped.iter().position(|delta| delta.is_stopped), Some(3));

    let released = decode_strings(&["claim", ".\nAB", "S resin"], None, &options);
    assert_eq!(list_texts(&released), ["claim", ".", "\nABS resin"]);
    assert_eq!(list_texts(&decode_strings(&["claim", ".\nAB"], None, &options)), ["claim", ".\nAB"]);
    let flushed = decode_strings(&["claim", ".\nAB"], Some(PLAIN_EOS_ID), &options);
    assert_eq!(list_texts(&flushed), ["claim", ".", "\nAB"]);
    assert!(!released.iter().chain(&flushed).any(|delta| delta.is_stopped));
}

#[test]
fn reasoning_is_separated_from_content() {
    let split_reply = |pieces: &[&str], starts_in_reasoning| {
        let (reasoning, text, _) =
            join_deltas(&decode_strings(pieces, None, &create_chat_options(starts_in_reasoning, None)));
        [reasoning, text]
    };
    assert_eq!(split_reply(&["plan", "</th", "ink>", "Answer"], true), ["plan", "Answer"]);
    assert_eq!(split_reply(&["\n<th", "ink>\nplan\n", "</think>\n\n", "Answer\n"], false), ["plan", "Answer\n"]);
    assert_eq!(split_reply(&["plan", "</th"], true), ["plan</th", ""]);
    assert_eq!(split_reply(&[" <th", "ead> <think>"], false), ["", " <thead> <think>"]);
}

#[test]
fn every_tool_call_format_gives_the_same_calls() {
    let (first, second) =
        (r#"{"name": "find", "arguments": {"number": "42", "limit": 3}}"#, r#"{"name": "list", "arguments": {}}"#);
    let replies = [
        (ToolCallFormat::Hermes, format!("<tool_call>\n{first}\n</tool_call>\n<tool_call>\n{second}\n</tool_call>\n")),
        (ToolCallFormat::Hermes, format!("<tool_call>[{first}, {second}]")),
        (ToolCallFormat::Hermes, format!("<|tool_call|>[{first}, {second}]")),
        (ToolCallFormat::Granite, format!("<|tool_call|>[{first}, {second}]")),
        (ToolCallFormat::Llama3, format!("{first}; {second}").replace("arguments", "parameters")),
        (ToolCallFormat::Llama3, format!("<|python_tag|>{first}\n{second}")),
        (
            ToolCallFormat::Glm,
            "\n<think></think>\n<tool_call>find\n<arg_key>number</arg_key>\n<arg_value>42</arg_value>\n\
             <arg_key>limit</arg_key>\n<arg_value>3</arg_value>\n</tool_call>\n<tool_call>list\n</tool_call>"
                .into(),
        ),
        (
            ToolCallFormat::QwenCoder,
            "<tool_call>\n<function=find>\n<parameter=number>\n42\n</parameter>\n<parameter=limit>\n3\n</parameter>\n\
             </function>\n</tool_call>\n<tool_call>\n<function=list>\n</function>\n</tool_call>"
                .into(),
        ),
    ];
    for (format, reply) in replies {
        let (text, calls) = parse_reply(&reply, Some(PLAIN_EOS_ID), format);
        assert_eq!(calls, [r#"0 find {"number":"42","limit":3}"#, "1 list {}"], "{format:?}");
        assert_eq!(text, "", "{format:?}");
    }
}

#[test]
fn a_call_cut_by_the_limit_is_dropped_and_a_malformed_one_is_content() {
    assert_eq!(parse_reply("Wait.\n<tool_call>{\"name\": \"fi", None, ToolCallFormat::Hermes).1.len(), 0);
    assert_eq!(parse_reply("Wait.<tool_call>{\"name\": \"fi", None, ToolCallFormat::Hermes).0, "Wait.");
    for (reply, format) in [
        ("a <tool_call>{broken}</tool_call> b", ToolCallFormat::Hermes),
        ("a <|tool_call|>{broken}", ToolCallFormat::Hermes),
        (r#"<tool_call>[{"name": "f", "arguments": {}}]"#, ToolCallFormat::Granite),
        (r#"{"name": "Ada", "age": 36}"#, ToolCallFormat::Llama3),
    ] {
        assert_eq!(parse_reply(reply, Some(PLAIN_EOS_ID), format), (reply.to_owned(), Vec::new()));
    }
}

#[test]
fn complete_calls_are_found_in_unusual_forms() {
    let call = r#"<tool_call>{"name": "f", "arguments": {}}</tool_call>"#;
    for (reply, expected_text, expected_arguments) in [
        (
            r#"<tool_call>{"name": "f", "arguments": {"k": "\"</tool_call>"}}</tool_call>"#,
            "",
            r#"{"k":"\"</tool_call>"}"#,
        ),
        ("<tool_call>{\"name\": \"f\", \"arguments\": {\"k\": \"a\nb\"}}</tool_call>", "", r#"{"k":"a\nb"}"#),
        (r#"<tool_call>{'name': 'f', 'arguments': {'k': [True, '"']}}</tool_call>"#, "", r#"{"k":[true,"\""]}"#),
        (r#"<tool_call>{"name": "f", "arguments": "{\"k\": 1.10}"}</tool_call>"#, "", r#"{"k":1.10}"#),
        (r#"<tool_call>{"name": "f"}</tool_call>"#, "", "{}"),
        (&format!("I'll use <tool_call> tags. {call}"), "I'll use <tool_call> tags.", "{}"),
        (&format!("<tool_call>{{\"a</tool_call>{call}"), "<tool_call>{\"a</tool_call>", "{}"),
    ] {
        let expected = (expected_text.to_owned(), vec![format!("0 f {expected_arguments}")]);
        assert_eq!(parse_saved_reply(DecodingVersion::V4, reply, Some(PLAIN_EOS_ID), ToolCallFormat::Hermes), expected);
        let expected = if expected_text.is_empty() { expected } else { (reply.to_owned(), Vec::new()) };
        assert_eq!(parse_reply(reply, Some(PLAIN_EOS_ID), ToolCallFormat::Hermes), expected);
    }
}

/// Asserts the content and the count of calls of `reply`.
fn assert_parsed(reply: &str, final_token_id: Option<u32>, format: ToolCallFormat, expected: (&str, usize)) {
    let (text, calls) = parse_reply(reply, final_token_id, format);
    assert_eq!((text.as_str(), calls.len()), expected, "{reply}");
}

#[test]
fn complete_calls_survive_a_cut_or_malformed_sibling() {
    let json_call = r#"{"name": "f", "arguments": {"k": [true, "\u00fc"]}}"#;
    let create_call = |CallMarkers { start, separator, end }| format!(r#"{start}f{separator}{{"k": "v"}}{end}"#);
    let create_dsml_call = |DsmlTags { invoke_start, invoke_end, parameter_start, parameter_end }| {
        format!(r#"{invoke_start}f">{parameter_start}k" string="true">v{parameter_end}{invoke_end}"#)
    };
    for (format, call, [opening, separator, closing]) in [
        (ToolCallFormat::Kimi, create_call(KIMI_MARKERS), [""; 3]),
        (ToolCallFormat::DeepSeek, create_call(DEEPSEEK_MARKERS), [""; 3]),
        (ToolCallFormat::Dsml, create_dsml_call(DSML_TAGS), ["\n"; 3]),
        (ToolCallFormat::SpacedDsml, create_dsml_call(SPACED_DSML_TAGS), ["\n"; 3]),
        (ToolCallFormat::Hermes, json_call.into(), ["[", ", ", "]"]),
        (ToolCallFormat::Llama3, json_call.into(), ["", "; ", ""]),
    ] {
        let start = format!("{}{opening}", format.get_start_markers()[0]);
        let end = format!("{closing}{}", format.get_end_marker().unwrap_or_default());
        let reply = format!("{start}{call}{separator}{call}{end}");
        for prefix in (start.len()..=reply.len()).filter_map(|length| reply.get(..length)) {
            assert_parsed(prefix, None, format, ("", prefix.matches(&call).count()));
        }
        // LlamaIndex reads only the first call of each delta.
        let bytes = Vec::from_iter(reply.as_bytes().chunks(1));
        let deltas = decode_pieces(&bytes, Some(PLAIN_EOS_ID), &create_chat_options(false, Some(format)));
        assert_eq!(deltas.iter().filter(|delta| delta.tool_calls.len() == 1).count(), 2, "{reply}");
        let malformed_call = call.replace("k\"", "k\",");
        let reply = format!("{start}{call}{separator}{malformed_call}{separator}{call}{end}");
        assert_parsed(&reply, Some(PLAIN_EOS_ID), format, (&reply[reply.find(&malformed_call).unwrap()..], 1));
        let (text, calls) = parse_saved_reply(DecodingVersion::V4, &reply, Some(PLAIN_EOS_ID), format);
        assert_eq!((text, calls.len()), (malformed_call, 2));
    }
}

#[test]
fn the_limit_drops_nothing_but_the_call_that_it_cuts() {
    let call = r#"<tool_call>{"name": "f", "arguments": {}}</tool_call>"#;
    let malformed_call = r#"<tool_call>{"name": "f", "arguments": {"k": "5" disk"}}</tool_call>"#;
    let reply = format!("{malformed_call}{call} Done.");
    assert_parsed(&reply, None, ToolCallFormat::Hermes, (&reply, 0));
    let (text, calls) = parse_saved_reply(DecodingVersion::V4, &reply, None, ToolCallFormat::Hermes);
    assert_eq!((text, calls.len()), (format!("{malformed_call} Done."), 1));
    for format in [ToolCallFormat::Hermes, ToolCallFormat::Glm, ToolCallFormat::QwenCoder, ToolCallFormat::Kimi] {
        let prose = format!("The tag {} opens a call.", format.get_start_markers()[0]);
        assert_parsed(&prose, None, format, (&prose, 0));
        // It is not held until the end of the turn either, so stop strings apply to it.
        assert_eq!(
            decode_strings(&[&prose], Some(PLAIN_EOS_ID), &create_chat_options(false, Some(format)))[0].text,
            prose
        );
    }
    assert_parsed("<tool_call>fi", None, ToolCallFormat::Glm, ("", 0));
    for (format, quoted_call) in [
        (
            ToolCallFormat::Hermes,
            r#"<tool_call>{"name": "f", "arguments": {"k": "<tool_call>{'name': 'g'}</tool_call> is"#,
        ),
        (ToolCallFormat::Glm, "<tool_call>f<arg_key>k</arg_key><arg_value><tool_call>g</tool_call> is"),
    ] {
        assert_parsed(quoted_call, None, format, (quoted_call, 0));
    }
}

#[test]
fn a_call_is_never_delivered_without_a_part_of_its_arguments() {
    let [first, second] = ["a", "b"].map(|value| format!("<arg_key>k</arg_key><arg_value>{value}</arg_value>"));
    for (format, body) in [
        (ToolCallFormat::Glm, format!("f{first}{second}")),
        (ToolCallFormat::Glm, format!("f<arg_key>other</arg_key>7{second}")),
        (
            ToolCallFormat::QwenCoder,
            "<function=f><parameter=k>a</parameter><parameter=k>b</parameter></function>".into(),
        ),
        (ToolCallFormat::Hermes, r#"{"name": "f", "arguments": {"a": 1}}, "b": 2}}"#.into()),
        (ToolCallFormat::Hermes, r#"{"name": "f", "arguments": {"a": 1}}, {"b": 2}}"#.into()),
        (ToolCallFormat::Hermes, r#"{"name": "f"} {"b": 2}"#.into()),
        (ToolCallFormat::Hermes, r#"{"name": "f"} {"name": "Ada", "b": 2}"#.into()),
        (ToolCallFormat::Hermes, r#"{"name": "f"} [2]"#.into()),
        (ToolCallFormat::Hermes, r#"[{"name": "f"}] {"b": 2}"#.into()),
        (ToolCallFormat::Hermes, r#"[{"name": "f"}, {"arguments": {"b": 2}}]"#.into()),
    ] {
        let reply = format!("<tool_call>{body}</tool_call>");
        assert_parsed(&reply, Some(PLAIN_EOS_ID), format, (&reply, 0));
    }
    let reply = "<tool_call>f<arg_key>k</arg_key><arg_value></tool_call> follows <arg_key></arg_value></tool_call>";
    assert_eq!(parse_reply(reply, None, ToolCallFormat::Glm).1, [r#"0 f {"k":"</tool_call> follows <arg_key>"}"#]);
}

#[test]
fn arguments_after_a_bracket_or_a_name_key_make_the_call_malformed() {
    for body in [
        r#"{"name": "f", "arguments": {"a": 1}}, {"name": "Ada", "b": 2}}"#,
        r#"{"name": "f", "arguments": {}} {"name": "Ada", "b": 2}"#,
        r#"[{"name": "f", "arguments": {"a": 1}}], "b": 2}}]"#,
        r#"[{"name": "f", "arguments": {}}] {"b": 2}"#,
    ] {
        let reply = format!("<tool_call>{body}</tool_call>");
        assert_parsed(&reply, Some(PLAIN_EOS_ID), ToolCallFormat::Hermes, (&reply, 0));
        let truncated_reply = &reply[..reply.find('2').unwrap()];
        assert!(parse_reply(truncated_reply, None, ToolCallFormat::Hermes).1.is_empty(), "{truncated_reply}");
    }
}

#[test]
fn a_call_survives_a_truncated_sibling_with_other_keys() {
    for (first, second) in [
        (r#"{"name": "f"}"#, r#"{"name": "f", "arguments": {"a": 1}}"#),
        (r#"{"name": "f", "arguments": null}"#, r#"{"name": "f", "arguments": {"a": 1}}"#),
        (r#"{"name": "f", "arguments": {"a": 1}}"#, r#"{"arguments": {"a": 2}, "name": "f"}"#),
    ] {
        for length in 0..second.len() {
            let reply = format!("<tool_call>[{first}, {}", &second[..length]);
            assert_parsed(&reply, None, ToolCallFormat::Hermes, ("", 1));
        }
    }
}

#[test]
fn tags_inside_the_strings_of_a_json_argument_are_text() {
    let list_dsml_tags = |tags: DsmlTags| {
        [
            format!("{}find\">", tags.invoke_start),
            format!("{}items\" string=\"false\">", tags.parameter_start),
            tags.parameter_end.into(),
            tags.invoke_end.into(),
        ]
    };
    for (format, [call_start, value_start, value_end, call_end]) in [
        (ToolCallFormat::Glm, ["find", "<arg_key>items</arg_key><arg_value>", "</arg_value>", ""].map(String::from)),
        (
            ToolCallFormat::QwenCoder,
            ["<function=find>", "<parameter=items>", "</parameter>", "</function>"].map(String::from),
        ),
        (ToolCallFormat::Dsml, list_dsml_tags(DSML_TAGS)),
        (ToolCallFormat::SpacedDsml, list_dsml_tags(SPACED_DSML_TAGS)),
    ] {
        let opening = format!("{}{call_start}{value_start}", format.get_start_markers()[0]);
        let closing = format!("{value_end}{call_end}{}", format.get_end_marker().unwrap());
        let value = json!([format!("{value_end}{value_start}"), format!("{closing}{opening}")]);
        let parsed = parse_reply(&format!("{opening}{value}{closing}"), None, format);
        assert_eq!(parsed, (String::new(), vec![format!("0 find {}", json!({"items": value}))]));
    }
}

#[test]
fn an_unclosed_value_does_not_absorb_the_next_call() {
    let call = "<tool_call><function=f><parameter=k>v</parameter></function></tool_call>";
    let unclosed_call = call.replace("</parameter>", "");
    let reply = format!("{unclosed_call}{call}");
    assert_parsed(&reply, Some(PLAIN_EOS_ID), ToolCallFormat::QwenCoder, (&reply, 0));
    let parsed = parse_saved_reply(DecodingVersion::V4, &reply, Some(PLAIN_EOS_ID), ToolCallFormat::QwenCoder);
    assert_eq!(parsed, (unclosed_call, vec![r#"0 f {"k":"v"}"#.to_owned()]));
}

#[test]
fn a_call_inside_reasoning_counts_only_if_it_ends_the_turn() {
    let call = r#"<tool_call>{"name": "f", "arguments": {}}</tool_call>"#;
    let options = create_chat_options(true, Some(ToolCallFormat::Hermes));
    for (reply, final_token_id, expected_reasoning, expected_text, expected_call_count) in [
        (format!("plan\n{call}\n{call}\n"), Some(PLAIN_EOS_ID), "plan".to_owned(), "", 2),
        (format!("{call} no, {call}"), Some(PLAIN_EOS_ID), format!("{call} no,"), "", 1),
        (format!("{call} no"), Some(PLAIN_EOS_ID), format!("{call} no"), "", 0),
        (format!("plan {call}</think>Answer"), Some(PLAIN_EOS_ID), format!("plan {call}"), "Answer", 0),
        (format!("plan {call}"), None, format!("plan {call}"), "", 0),
    ] {
        let bytes: Vec<&[u8]> = reply.as_bytes().chunks(1).collect();
        let (reasoning, text, calls) = join_deltas(&decode_pieces(&bytes, final_token_id, &options));
        assert_eq!((reasoning, text.as_str(), calls.len()), (expected_reasoning, expected_text, expected_call_count));
    }
}

/// The expected values are the output of version 0.4.0, faults included.
#[test]
fn options_saved_by_version_0_4_0_replay_as_they_were_sent() {
    let options = r#"{"stop_strings":[],"chat":{"parses_reasoning":true,"starts_in_reasoning":true,
        "tool_call_format":"QwenCoder","string_parameters":[["f","a"]]}}"#;
    let options: OutputOptions = serde_json::from_str(options).unwrap();
    let decode_reply = |reply: &str| join_deltas(&decode_strings(&[reply], Some(PLAIN_EOS_ID), &options));
    let call = "<tool_call><function=f><parameter=a>1.10</parameter><parameter=b>1.10</parameter>\
                <parameter=c>False</parameter></function></tool_call>";
    assert_eq!(decode_reply(&format!("</think>{call}")).2, [r#"0 f {"a":"1.10","b":1.1,"c":"False"}"#]);
    assert_eq!(decode_reply(call), (call.to_owned(), String::new(), Vec::new()));
    let call = call.replace("False", "</tool_call>");
    assert_eq!(decode_reply(&format!("</think>{call}")), (String::new(), call, Vec::new()));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 128, ..ProptestConfig::default() })]

    #[test]
    fn text_ends_before_the_first_complete_stop_string(
        text in "[abé]{1,24}",
        stop_strings in prop::collection::vec("[abé]{1,4}", 1..3),
        piece_length in 1..6usize,
    ) {
        let prefixes = text.char_indices().map(|(offset, character)| &text[..offset + character.len_utf8()]);
        let mut candidates = prefixes.filter_map(|prefix| stop_strings.iter().filter_map(|stop| prefix.strip_suffix(stop)).min());
        let expected = candidates.next().unwrap_or(&text).to_owned();
        let pieces: Vec<&[u8]> = text.as_bytes().chunks(piece_length).collect();
        let deltas = decode_pieces(&pieces, None, &OutputOptions { stop_strings, ..OutputOptions::default() });
        prop_assert_eq!(list_texts(&deltas).concat(), expected);
    }
}

const FORMATS: [ToolCallFormat; 9] = {
    use ToolCallFormat::*;
    [Hermes, Glm, QwenCoder, Granite, Llama3, Kimi, DeepSeek, Dsml, SpacedDsml]
};

/// Generates a format, and a reply from its markup.
fn generate_reply() -> impl Strategy<Value = (ToolCallFormat, String)> {
    prop::sample::select(&FORMATS).prop_flat_map(|format| {
        let list_markers = |CallMarkers { start, separator, end }| vec![start, separator, end, "{}"];
        let mut fragments = match format {
            ToolCallFormat::Glm => vec!["<arg_key>k</arg_key>", "<arg_value>", "</arg_value>"],
            ToolCallFormat::QwenCoder => vec!["<function=f>", "</function>", "<parameter=k>", "</parameter>"],
            ToolCallFormat::Kimi => list_markers(KIMI_MARKERS),
            ToolCallFormat::DeepSeek => list_markers(DEEPSEEK_MARKERS),
            ToolCallFormat::Dsml | ToolCallFormat::SpacedDsml => {
                let tags = format.get_dsml_tags().unwrap();
                vec![
                    tags.invoke_start,
                    "f\">",
                    tags.invoke_end,
                    tags.parameter_start,
                    "\" string=\"",
                    tags.parameter_end,
                ]
            }
            _ => vec![r#"{"name":"f","arguments":{}}"#, "[", "]", ",", "}", "\\"],
        };
        fragments.extend(format.get_start_markers().repeat(3));
        fragments.extend(format.get_end_marker());
        fragments.extend(["<think>", "</think>", "<", "{", "\n", "é", "\"", "find"]);
        prop::collection::vec(prop::sample::select(fragments), 1..14).prop_map(move |parts| (format, parts.concat()))
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 1500, failure_persistence: None, ..ProptestConfig::default() })]

    /// The leader runs the decoder of each request that has stop strings, so a panic would also end the epoch.
    #[test]
    fn parsing_does_not_depend_on_token_boundaries(
        (format, reply) in generate_reply(),
        stop_strings in prop::collection::vec("[<é\n\"d]{1,2}", 0..2),
        has_stop_token: bool,
        starts_in_reasoning in prop::bool::weighted(0.1),
    ) {
        let options = OutputOptions { stop_strings, ..create_chat_options(starts_in_reasoning, Some(format)) };
        let model = TextModel::from_plain_vocabulary(&[reply.as_bytes()], None);
        let [split, whole] = [reply.bytes().map(u32::from).collect(), vec![PLAIN_FIRST_PIECE_ID]].map(|mut token_ids| {
            token_ids.extend(has_stop_token.then_some(PLAIN_EOS_ID));
            let mut decoder = OutputDecoder::new(&model, &options);
            join_deltas(&Vec::from_iter((1..).zip(&token_ids).map(|(count, &id)| decoder.push(id, count == token_ids.len()))))
        });
        prop_assert_eq!(split, whole);
    }

    #[test]
    fn a_stop_string_beside_calls_changes_only_a_reply_that_it_ends(
        parts in prop::collection::vec(prop::sample::select(&[
            r#"<tool_call>{"name":"f","arguments":{}}</tool_call>"#, "<tool_call>f(</tool_call>", "<tool_call>", "\n", " ", "Z", "]",
        ]), 1..9),
        stop_string in "[\n Z\\]]{1,3}",
    ) {
        let (reply, options) = (parts.concat(), create_chat_options(false, Some(ToolCallFormat::Hermes)));
        let (text, call_count, is_stopped) = stop_strings::parse_until_stop_string(&reply, &stop_string, options.clone());
        let (_, whole_text, calls) = join_deltas(&decode_strings(&[&reply], Some(PLAIN_EOS_ID), &options));
        prop_assert!(is_stopped || (text, call_count) == (whole_text, calls.len()));
    }
}
