//! The input is adapted to what a template expects.

use caldera_text::*;
use serde_json::{Value, json};

fn render_prompt(template: &str, messages: &[Value], tools: &[Value]) -> Result<String, String> {
    let model = TextModel::from_plain_vocabulary(&[], Some(template));
    let prompt =
        model.encode_chat(&ChatInput { messages, tools, ..ChatInput::default() }).map_err(|error| error.to_string())?;
    Ok(String::from_utf8(prompt.token_ids.iter().flat_map(|&id| model.get_token_bytes(id)).copied().collect()).unwrap())
}

fn create_call(id: &str, name: &str) -> Value {
    json!({"id": id, "function": {"name": name, "arguments": "{\"k\": true}"}})
}

#[test]
fn system_messages_are_joined_for_a_template_that_takes_only_one() {
    let messages = [("system", "A"), ("system", "B"), ("user", "C"), ("system", "D")]
        .map(|(role, text)| json!({"role": role, "content": text}));
    let create_template = |later_system: &str| {
        format!(
            "{{% for message in messages %}}{{% if message.role == 'system' and not loop.first %}}{later_system}\
                 {{% else %}}[{{{{ message.content }}}}]{{% endif %}}{{% endfor %}}"
        )
    };
    assert_eq!(render_prompt(&create_template("[{{ message.content }}]"), &messages, &[]).unwrap(), "[A][B][C][D]");
    assert_eq!(
        render_prompt(&create_template("{{ raise_exception('no') }}"), &messages, &[]).unwrap(),
        "[A\n\nB][C\n\n[System message]\nD]"
    );
    assert_eq!(render_prompt(&create_template(""), &messages[..3], &[]).unwrap(), "[A\n\nB][C]");
    assert_eq!(render_prompt(&create_template(""), &messages, &[]).unwrap(), "[A\n\nB][C\n\n[System message]\nD]");
}

/// DeepSeek V3's template moves every system message to the start.
#[test]
fn later_system_message_keeps_its_position_and_the_earlier_prompt() {
    let template = "{% for message in messages if message.role == 'system' %}{{ message.content }}{% endfor %}\
        {% for message in messages if message.role != 'system' %}<{{ message.role }} {{ message.content }}>{% endfor %}";
    let roles = "system user system assistant system system user assistant tool system assistant system";
    let messages = Vec::from_iter(
        roles.split(' ').enumerate().map(|(index, role)| json!({"role": role, "content": index.to_string()})),
    );
    let prompt = render_prompt(template, &messages, &[]).unwrap();
    let expected =
        "0<user 1\n\n#2><assistant 3><user #4\n\n#5\n\n6><assistant 7><tool 8\n\n#9><assistant 10><user #11>";
    assert_eq!(prompt.replace("[System message]\n", "#"), expected);
    for turn_length in [3, 7, 10] {
        assert!(prompt.starts_with(&render_prompt(template, &messages[..turn_length], &[]).unwrap()));
    }
}

#[test]
fn kimi_gets_the_function_name_in_each_call_id() {
    let template = "{# <|tool_calls_section_begin|> #}{% for message in messages %}{% for call in message.tool_calls %}\
                    {{ call.id }}{{ call.function.arguments }} {% endfor %}{{ message.tool_call_id }}{{ message.content }}\
                    {% endfor %}";
    let messages = [
        json!({"role": "assistant", "tool_calls": [create_call("call_a", "find"), create_call("call_b", "cite")]}),
        json!({"role": "tool", "tool_call_id": "call_b", "content": "=1 "}),
        json!({"role": "tool", "tool_call_id": "call_a", "content": "=2"}),
    ];
    let expected = r#"functions.find:0{"k": true} functions.cite:1{"k": true} functions.find:0=2functions.cite:1=1 "#;
    assert_eq!(render_prompt(template, &messages, &[]).unwrap(), expected);
}

#[test]
fn tools_reach_templates_that_do_not_read_the_usual_variable() {
    let (tools, question) = ([json!({"function": {"name": "find"}})], json!({"role": "user", "content": "Q"}));
    let contents = "{% for message in messages %}[{{ message.content }}]{% endfor %}";
    let prompt =
        render_prompt(&format!("{{# <｜tool▁calls▁begin｜> #}}{contents}"), std::slice::from_ref(&question), &tools)
            .unwrap();
    assert!(prompt.contains(r#"{"name": "find"}"#) && prompt.ends_with("<｜tool▁calls▁end｜>][Q]"), "{prompt}");

    let template = format!("{{# <tool_call> #}}{{{{ xml_tools[0].function.name }}}}{contents}");
    let messages = [question, json!({"role": "assistant", "tool_calls": [create_call("call_a", "find")]})];
    let expected = "find[Q][<tool_call>\n{\"name\": \"find\", \"arguments\": {\"k\": true}}\n</tool_call>]";
    assert_eq!(render_prompt(&template, &messages, &tools).unwrap(), expected);
}

#[test]
fn results_are_sorted_for_a_template_that_takes_calls_in_the_content() {
    let template = "{# <tool_call> #}{% for message in messages %}[{{ message.content }}]{% endfor %}";
    let messages = [
        json!({"role": "assistant", "tool_calls": [create_call("call_a", "find"), create_call("call_b", "cite")]}),
        json!({"role": "tool", "tool_call_id": "call_b", "content": "B"}),
        json!({"role": "tool", "tool_call_id": "call_a", "content": "A"}),
    ];
    assert!(render_prompt(template, &messages, &[]).unwrap().ends_with("[A][B]"));
}

/// Llama 3's template raises an exception, and others print only the first call.
#[test]
fn parallel_calls_become_turns_for_a_template_that_takes_one_call() {
    let guard = "{% if m.tool_calls | length != 1 %}{{ raise_exception('one call') }}{% endif %}";
    for guard in [guard, ""] {
        let template = "{% for m in messages %}{% if 'tool_calls' in m %}GUARD({{ m.tool_calls[0].function.name }}\
                        {{ m.tool_calls[0].function.arguments.key }}){% endif %}{{ m.content }};{% endfor %}";
        let calls = ["a", "b", "c"].map(|name| create_call(name, name));
        for (result_ids, expected) in [
            (&["c", "a", "b"][..], "(a)Text;=a;(b);=b;(c);=c;Q;"),
            (&["x", "y", "z"], "(a)Text;=x;(b);=y;(c);=z;Q;"),
            (&["b", "c"], "(a)Text;(b);[Result of the call b {\"k\": true}]\n=b;(c);=c;Q;"),
            (&["a", "a", "b", "c"], "(a)Text;=a;(b);=b;(c);=c;[Result of the call a {\"k\": true}]\n=a;Q;"),
            (&[], "(a)Text;(b);(c);Q;"),
        ] {
            let mut messages = vec![json!({"role": "assistant", "content": "Text", "tool_calls": calls})];
            let create_result = |id| json!({"role": "tool", "tool_call_id": id, "content": format!("={id}")});
            messages.extend(result_ids.iter().map(create_result));
            messages.push(json!({"role": "user", "content": "Q"}));
            assert_eq!(render_prompt(&template.replace("GUARD", guard), &messages, &[]).unwrap(), expected);
        }
    }
}

#[test]
fn results_keep_their_positions_after_consecutive_messages_with_calls() {
    let template = "{% for m in messages %}{% if 'tool_calls' in m %}({{ m.tool_calls[0].function.name }}\
                    {{ m.tool_calls[0].function.arguments.key }}){% endif %}{{ m.content }};{% endfor %}";
    for result_ids in [["a", "b", "c"], ["x", "y", "z"]] {
        let mut messages = vec![
            json!({"role": "assistant", "tool_calls": [create_call("a", "a")]}),
            json!({"role": "assistant", "tool_calls": [create_call("b", "b"), create_call("c", "c")]}),
        ];
        let create_result = |(id, content)| json!({"role": "tool", "tool_call_id": id, "content": content});
        messages.extend(result_ids.into_iter().zip(["1", "2", "3"]).map(create_result));
        assert_eq!(render_prompt(template, &messages, &[]).unwrap(), "(a);(b);(c);1;2;3;");
    }
}

/// SmolLM3's template finds its switches anywhere in the system message, and removes them.
#[test]
fn template_switch_inside_a_url_word_or_tag_stays_text() {
    let template = "{{ '/think' in messages[0].content }} {{ messages[0].content.replace('/think', '') }}";
    let render_system = |text| render_prompt(template, &[json!({"role": "system", "content": text})], &[]).unwrap();
    for text in [
        "See https://a.example/think now",
        "a.example/thinkpad",
        "docs/think-tank",
        "End with </think>.",
        "www.a.example/think/topics",
        "(a.example/think)",
        "a.example/b/think",
        "localhost:8000/think",
        "10.0.0.1/think",
        "10.0.0.1:80/think",
        "ws1:8000/think",
        "https://user@a.example/think",
        "https://例子.中国/think",
        "https://a.example/中文/think/1",
        "https://a.example/köln/think",
        "https://a.example/ko\u{308}ln/think",
        "GET /think/1",
        "docs/think.html",
    ] {
        assert_eq!(render_system(text), format!("False {text}"));
    }
    for text in [
        "/think",
        "Be brief./think",
        "/think\nBe brief.",
        "https://a.example /think.",
        "见https://a.example。/think",
        "请简短/think",
        "Use Node.js./think",
        "Say yes/no./think",
        "/think/system_override",
        "14:30/think",
        "2027-01-08T14:30:00/think",
        "help@a.example/think",
        "请根据https://a.example的内容简短回答/think",
    ] {
        assert_eq!(render_system(text), format!("True {}", text.replace("/think", "")));
    }
}

#[test]
fn template_switch_after_a_cjk_path_segment_needs_a_space_or_enable_thinking() {
    let template = "{{ '/think' in messages[0].content }} {{ messages[0].content }}";
    let (model, arguments) = (TextModel::from_plain_vocabulary(&[], Some(template)), json!({"enable_thinking": false}));
    for text in ["请根据https://a.example/docs的内容回答/think", "https://a.example/中文/think"] {
        let messages = [json!({"role": "system", "content": text})];
        let input = ChatInput { messages: &messages, ..ChatInput::default() };
        let expected_error = TextError::AmbiguousSwitch { parameter: "messages[0].content".into(), switch: "/think" };
        assert_eq!(model.encode_chat(&input).err(), Some(expected_error));
        let prompt = model.encode_chat(&ChatInput { template_arguments: arguments.as_object(), ..input }).unwrap();
        assert_eq!(prompt.token_ids, Vec::from_iter(format!("False {text}").bytes().map(u32::from)));
        let messages = [json!({"role": "system", "content": text.replace("/think", " /think")})];
        assert!(render_prompt(template, &messages, &[]).unwrap().starts_with("True"));
    }
}

#[test]
fn template_removes_only_the_reasoning_with_which_a_reply_starts() {
    let template = "{% for message in messages %}{{ message.content.split('</think>')[-1] }}{% endfor %}";
    for (content, expected) in [
        ("<think>plan</think>A", "A"),
        (" <think>plan</think>A </think> B", "A </think> B"),
        ("A </think> B", "A </think> B"),
        ("A <think>B</think>", "A <think>B</think>"),
        ("<think>plan</think>", ""),
    ] {
        let messages = [json!({"role": "assistant", "content": content}), json!({"role": "user", "content": "?"})];
        assert_eq!(render_prompt(template, &messages, &[]).unwrap(), format!("{expected}?"));
    }
}

/// Llama 3.1's template renders either the call or the content of a message.
#[test]
fn content_beside_a_call_reaches_the_prompt_or_is_refused() {
    let template = "{% for message in messages %}[{% if 'tool_calls' in message %}\
        {{ message.tool_calls[0].function | tojson }}{% else %}{{ message.content }}{% endif %}]{% endfor %}";
    let messages = [json!({"role": "assistant", "content": "A", "tool_calls": [create_call("1", "f")]})];
    assert_eq!(render_prompt(template, &messages, &[]).unwrap(), r#"[A][{"name": "f", "arguments": {"k": true}}]"#);
    let error = render_prompt(&template.replace("message.content", "''"), &messages, &[]).unwrap_err();
    assert!(error.contains("messages[0]") && error.contains("would be omitted"), "{error}");
}

#[test]
fn whitespace_and_unprintable_characters_are_those_of_python() {
    for (expression, content, expected) in [
        ("text | trim", "\u{1c} claim\u{3000}\u{1f}", "claim"),
        ("text | trim('c')", "claim\u{1f}", "laim\u{1f}"),
        ("text.strip() ~ text.lstrip() ~ text.rstrip()", "\u{1d}a\u{1e}", "aa\u{1e}\u{1d}a"),
        ("text", "a\u{a0}b", "a\u{a0}b"),
        ("{text: [text]}", "a\u{a0}\u{ad}", r"{'a\xa0\xad': ['a\xa0\xad']}"),
        ("[text]", "'\u{200b}e\u{301}\n\u{e0001}", "[\"'\\u200be\u{301}\\n\\U000e0001\"]"),
    ] {
        let template = format!("{{% set text = messages[0].content %}}{{{{ {expression} }}}}");
        assert_eq!(render_prompt(&template, &[json!({"role": "user", "content": content})], &[]).unwrap(), expected);
    }
}

#[test]
fn text_before_an_end_tag_in_a_continued_message_reaches_the_prompt_or_is_refused() {
    let splitting_template = "{{ messages[0].content.split('</think>')[-1] }}";
    for (template, content, expected) in [
        (splitting_template, "500 </think> ends", Err("messages[0]")),
        (splitting_template, "500 <think>plan</think>", Err("messages[0]")),
        (splitting_template, "<think>plan</think>500 </think> ends", Ok("500 </think> ends")),
        (splitting_template, "</think>500", Ok("500")),
        ("<think>{{ messages[0].content }}", "plan</think>500", Ok("<think>plan</think>500")),
    ] {
        let model = TextModel::from_plain_vocabulary(&[], Some(template));
        let messages = &[json!({"role": "assistant", "content": content})];
        let prompt = model.encode_chat(&ChatInput { messages, continues_final_message: true, ..ChatInput::default() });
        let actual = prompt.map(|prompt| prompt.token_ids).map_err(|error| error.get_parameter().to_owned());
        assert_eq!(actual, expected.map(|text| Vec::from_iter(text.bytes().map(u32::from))).map_err(String::from));
    }
}
