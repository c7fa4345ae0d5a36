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
        "[A\n\nB\n\nD][C]"
    );
    assert_eq!(render_prompt(&create_template(""), &messages[..3], &[]).unwrap(), "[A\n\nB][C]");
    assert!(render_prompt(&create_template(""), &messages, &[]).unwrap_err().contains("messages[3]"));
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
