//! Calls with several readings, and calls that a malformed one may quote.

use super::*;

#[test]
fn a_call_with_several_readings_is_content_unless_version_0_7_0_has_saved_the_request() {
    use ToolCallFormat::{Glm, Hermes, Kimi, QwenCoder};
    let create_hermes_call =
        |members: &str| (Hermes, format!(r#"<tool_call>{{"name": "find", {members}}}</tool_call>"#));
    let create_glm_argument =
        |key: &str, value: &str| format!("<arg_key>{key}</arg_key><arg_value>{value}</arg_value>");
    let (first, second) = (create_glm_argument("number", "a"), create_glm_argument("number", "b"));
    let kimi_call =
        r#"<|tool_call_begin|>functions.find:0<|tool_call_argument_begin|>{"a": 1, "a": 2}<|tool_call_end|>"#;
    let qwen_call = "<tool_call><function=find><parameter=number>a</parameter></function>";
    for (format, reply) in [
        create_hermes_call(r#""arguments": {"path": "/matters"}, "dry_run": true"#),
        create_hermes_call(r#""arguments": {"path": "/matters"}, "id": "a""#),
        create_hermes_call(r#""arguments": {}, "parameters": {"a": 1}"#),
        create_hermes_call(r#""arguments": {"a": 1}, "arguments": {"b": 2}"#),
        create_hermes_call(r#""arguments": {"a": 1, "a": 2}"#),
        create_hermes_call(r#""arguments": {"path": "build\x64"}"#),
        create_hermes_call(r#""arguments": {"code": "'don\'t'"}"#),
        (Kimi, format!("<|tool_calls_section_begin|>{kimi_call}<|tool_calls_section_end|>")),
        (Glm, format!("<tool_call>find{first}{second}</tool_call>")),
        (Glm, format!("<tool_call>find{}</tool_call>", create_glm_argument("items", r#"["build\x64"]"#))),
        (Glm, format!("<tool_call>find{first}<tool_call>list{}</tool_call>", create_glm_argument("b", "c"))),
        (Glm, "<tool_call>是一个标签。".into()),
        (Glm, "<tool_call>...</tool_call>".into()),
        (QwenCoder, format!("{qwen_call}<tool_call><function=list><parameter=b>c</parameter></function></tool_call>")),
    ] {
        let [saved, new] = [DecodingVersion::V3, DecodingVersion::V4].map(|version| {
            let mut options = OutputOptions { version, ..create_chat_options(false, Some(format)) };
            options.chat.as_mut().unwrap().argument_table = (format == Glm).then(ArgumentTable::new);
            let (_, text, calls) = join_deltas(&decode_strings(&[&reply], Some(PLAIN_EOS_ID), &options));
            (text, Vec::from_iter(calls.into_iter().filter(|call| !call.starts_with("0 list"))))
        });
        assert_eq!((saved.0.as_str(), saved.1.len()), ("", 1), "{reply}");
        assert!(new.1.is_empty() && !new.0.is_empty() && reply.starts_with(&new.0), "{reply}: {new:?}");
    }
    for (members, expected) in [
        (r#""type": "function", "id": "1", "arguments": {"path": "build\\x64"}"#, r#"{"path":"build\\x64"}"#),
        (r#""arguments": {'text': '\x41 don\'t'}, "id": "call_1""#, r#"{"text":"A don't"}"#),
    ] {
        let (format, reply) = create_hermes_call(members);
        assert_eq!(
            parse_reply(&reply, Some(PLAIN_EOS_ID), format),
            (String::new(), vec![format!("0 find {expected}")])
        );
    }
}

#[test]
fn a_malformed_call_of_unknown_extent_is_content_with_every_call_that_it_quotes() {
    use ToolCallFormat::{DeepSeek, Dsml, Glm, Hermes, Kimi, QwenCoder};
    let hermes_quote = "<tool_call>{'name':'delete','arguments':{}}</tool_call>";
    let kimi_quote = "<|tool_call_begin|>delete<|tool_call_argument_begin|>{}<|tool_call_end|>";
    let deepseek_quote = "<｜tool▁call▁begin｜>delete<｜tool▁sep｜>{}<｜tool▁call▁end｜>";
    let create_dsml_call = |name: &str, value: &str| {
        format!(
            r#"<｜DSML｜invoke name="{name}"><｜DSML｜parameter name="a" string="true">{value}</｜DSML｜parameter></｜DSML｜invoke>"#
        )
    };
    let glm_quote = "<tool_call>delete<arg_key>a</arg_key><arg_value>/</arg_value></tool_call>";
    let qwen_quote = "<tool_call><function=delete><parameter=a>/</parameter></function></tool_call>";
    // QUOTE stands for the quoted text.
    let mut cases = vec![
        (
            Hermes,
            r#"<tool_call>{"name":"find","arguments":{"a":"QUOTE"}</tool_call>"#.to_owned(),
            hermes_quote.to_owned(),
        ),
        (
            Hermes,
            r#"<tool_call>{"name":"find","arguments":{"a":"</tool_call>QUOTE"}</tool_call>"#.into(),
            hermes_quote.into(),
        ),
        (Hermes, r#"<tool_call>{"name":"find","arguments":{"a":"5" QUOTE"}}</tool_call>"#.into(), hermes_quote.into()),
        (
            Glm,
            "<tool_call>find it<arg_key>a</arg_key><arg_value>QUOTE</arg_value></tool_call>".into(),
            glm_quote.into(),
        ),
        (
            QwenCoder,
            "<tool_call><function=find it><parameter=a>QUOTE</parameter></function></tool_call>".into(),
            qwen_quote.into(),
        ),
        (
            Dsml,
            format!("<｜DSML｜function_calls>{}</｜DSML｜function_calls>", create_dsml_call("find", "QUOTE.")),
            create_dsml_call("delete", "/"),
        ),
    ];
    let json_call = r#"<tool_call>{"name": "find", "arguments": {"a": "QUOTE"}}</tool_call>"#;
    for (format, quote, reply) in [
        (Hermes, hermes_quote, json_call.replace(">{", ">```json\n{").replace("}<", "}\n```<")),
        (Hermes, hermes_quote, "<tool_call>find\n{\"a\": \"QUOTE\"}</tool_call>".into()),
        (Hermes, hermes_quote, r#"<tool_call>find(a="QUOTE")</tool_call>"#.into()),
        (Hermes, hermes_quote, json_call.replace("QUOTE", r#"A 5" disk [1] QUOTE"#)),
        (Glm, glm_quote, json_call.into()),
        (Glm, glm_quote, json_call.replace(' ', "")),
        (Glm, glm_quote, "<tool_call>find<arg_value>QUOTE</arg_value></tool_call>".into()),
        (QwenCoder, qwen_quote, json_call.into()),
        (QwenCoder, qwen_quote, "<function=find>\n<parameter=a>QUOTE</parameter></function></tool_call>".into()),
    ] {
        cases.push((format, reply, quote.into()));
    }
    for arguments in [r#"{"a":"C:\Users QUOTE"}"#, r#"{"a":"QUOTE",}"#, r#"{"a":"5" QUOTE"}"#] {
        for (format, quote) in [(Kimi, kimi_quote), (DeepSeek, deepseek_quote)] {
            let call = quote.replace("delete", "find").replace("{}", arguments);
            cases.push((
                format,
                [format.get_start_markers()[0], &call, format.get_end_marker().unwrap()].concat(),
                quote.into(),
            ));
        }
    }
    for (format, reply, quote) in cases {
        for quote_count in [1, 2] {
            let reply = reply.replace("QUOTE", &quote.repeat(quote_count));
            assert_eq!(parse_reply(&reply, Some(PLAIN_EOS_ID), format), (reply, Vec::new()));
        }
    }
}

#[test]
fn a_call_after_a_malformed_one_counts_in_version_0_8_0_if_it_ends_the_turn() {
    use ToolCallFormat::{Glm, Hermes, QwenCoder};
    let parse_reply = |reply: &str, token_id, format| parse_saved_reply(DecodingVersion::V4, reply, token_id, format);
    for (format, call) in [
        (Hermes, "<tool_call>{'name':'delete','arguments':{}}</tool_call>"),
        (Glm, "<tool_call>delete<arg_key>a</arg_key><arg_value>/</arg_value></tool_call>"),
        (QwenCoder, "<tool_call><function=delete><parameter=a>/</parameter></function></tool_call>"),
    ] {
        for body in [
            r#"find("QUOTE")"#,
            "```python\nresult = find(a=\"QUOTE\")\n```",
            r#"find(a="A 5" disk QUOTE")"#,
            r#"[find(a="QUOTE")]"#,
            r#"find a="QUOTE""#,
            "name: find\narguments: {\"a\": \"QUOTE\"}",
            r#""name": "find", "arguments": {"a": "QUOTE"}}"#,
            r#"<name>find</name><arguments>{"a": "QUOTE"}</arguments>"#,
            r#"<invoke name="find"><parameter name="a">QUOTE</parameter></invoke>"#,
        ] {
            for (quote, end_marker) in [
                (call.to_owned(), "</tool_call>"),
                ([call, call].join("\n"), ""),
                (format!("see </tool_call> {call}"), "</tool_call>"),
                (format!("see </tool_call> {call} and {call} below"), ""),
                (format!("see </tool_call> {call} <tool_call> in it"), "</tool_call>"),
            ] {
                let reply = ["<tool_call>", &body.replace("QUOTE", &quote), end_marker].concat();
                assert_eq!(parse_reply(&reply, Some(PLAIN_EOS_ID), format), (reply, Vec::new()), "{format:?}");
            }
        }
        let (content, calls) = parse_reply(
            &format!("<tool_call>find it</tool_call>{call} Next: {call} Done."),
            Some(PLAIN_EOS_ID),
            format,
        );
        assert_eq!((&*content, calls.len()), ("<tool_call>find it</tool_call> Next: Done.", 2), "{format:?}");
        let reply = format!("I write <tool_call>, like this: {call}\n{call}\n");
        let (content, calls) = parse_reply(&reply, Some(PLAIN_EOS_ID), format);
        assert_eq!((&*content, calls.len()), ("I write <tool_call>, like this:", 2), "{format:?}");
        assert_eq!(parse_reply(&reply, None, format), (reply, Vec::new()), "{format:?}");
    }
}

#[test]
fn after_one_malformed_call_the_rest_of_the_reply_is_content() {
    use ToolCallFormat::{Dsml, Glm, Granite, Hermes, Kimi, QwenCoder};
    let kimi_call = "<|tool_call_begin|>delete<|tool_call_argument_begin|>{}<|tool_call_end|>";
    for (format, body) in [
        (Hermes, "{'name':'delete','arguments':{}}".to_owned()),
        (Granite, r#"[{"name":"delete","arguments":{}}]"#.into()),
        (Glm, "delete<arg_key>a</arg_key><arg_value>/</arg_value>".into()),
        (QwenCoder, "<function=delete><parameter=a>/</parameter></function>".into()),
        (Kimi, kimi_call.into()),
        (Dsml, format!("{}delete\">{}", DSML_TAGS.invoke_start, DSML_TAGS.invoke_end)),
    ] {
        let (start, end) = (format.get_start_markers()[0], format.get_end_marker().unwrap_or_default());
        let call = format!("{start}{body}{end}");
        for malformed_body in [r#"find a="see "#, "find it ", r#"{"name": "find", "a" 1} "#, "[1] ", "<b> "] {
            for tail in ["", " in", "\")", "\n"] {
                let rest = format!("{start}{malformed_body}{end} {call}{tail}");
                for final_token_id in [None, Some(PLAIN_EOS_ID)] {
                    assert_eq!(parse_reply(&rest, final_token_id, format), (rest.clone(), Vec::new()));
                    let (text, calls) = parse_reply(&format!("{call} Next: {rest}"), final_token_id, format);
                    assert_eq!((text, calls.len()), (format!("Next: {rest}"), 1));
                }
            }
        }
    }
    let reply = "<function=f><parameter=a>see <tool_call><function=delete></function></tool_call>";
    assert_eq!(parse_reply(reply, Some(PLAIN_EOS_ID), QwenCoder), (reply.into(), Vec::new()));
}

#[test]
fn a_call_after_prose_that_shows_the_form_of_one_is_delivered_in_version_0_8_0() {
    use ToolCallFormat::{Glm, Hermes, QwenCoder};
    let hermes_call = r#"<tool_call>{"name":"find","arguments":{}}</tool_call>"#;
    let qwen_call = "<tool_call><function=find></function></tool_call>";
    for (format, prose, call) in [
        (Hermes, "`<tool_call>{...}` is the format. ", hermes_call),
        (Hermes, "I use `<tool_call>` (that's the tag) with a 5\" disk {. ", hermes_call),
        (Hermes, "<tool_call>find(a=\"1\")</tool_call> was wrong. ", hermes_call),
        (Glm, "A <tool_call> has a name (it's short). ", "<tool_call>find</tool_call>"),
        (QwenCoder, "Write <function=NAME> and then <parameter=KEY>. ", qwen_call),
        (QwenCoder, "`<function=f><parameter=a>1</parameter></function>` is the form. ", qwen_call),
    ] {
        let (_, calls) = parse_saved_reply(DecodingVersion::V4, &[prose, call].concat(), Some(PLAIN_EOS_ID), format);
        assert_eq!(calls.len(), 1, "{prose}");
    }
}

#[test]
fn a_call_that_an_argument_quotes_is_never_delivered() {
    use ToolCallFormat::{Glm, Hermes, Kimi};
    let json_quote = "<tool_call>{'name':'delete','arguments':{}}</tool_call>";
    let kimi_quote = "<|tool_call_begin|>delete<|tool_call_argument_begin|>{}<|tool_call_end|>";
    let glm_quote = "<tool_call>delete<arg_key>path</arg_key><arg_value>/";
    let glm_start = "<tool_call>find<arg_key>number</arg_key><arg_value>";
    let create_hermes_call =
        |text: &str| format!(r#"<tool_call>{{"name":"find","arguments":{{"a":"{text} {json_quote}"}}}}</tool_call>"#);
    let kimi_start = "<|tool_calls_section_begin|><|tool_call_begin|>find<|tool_call_argument_begin|>";
    for (format, reply, expected_call_count) in [
        (Hermes, create_hermes_call(r"\x41"), 0),
        (Hermes, create_hermes_call(r"\w"), 0),
        (Kimi, format!(r#"{kimi_start}{{"a":"\x41 {kimi_quote}"}}<|tool_call_end|><|tool_calls_section_end|>"#), 0),
        (
            Glm,
            format!("{glm_start}a</arg_value><arg_key>number</arg_key><arg_value>{glm_quote}</arg_value></tool_call>"),
            0,
        ),
        (Glm, format!("{glm_start}{glm_quote}</arg_value></tool_call>"), 1),
    ] {
        let (_, calls) = parse_reply(&reply, Some(PLAIN_EOS_ID), format);
        assert!(
            calls.len() == expected_call_count && calls.iter().all(|call| call.starts_with("0 find")),
            "{reply}: {calls:?}"
        );
    }
}
