//! Memory is linear in the input, work is bounded, and no text outlives its call.

use allocation_counter::measure;
use caldera_text::*;
use serde_json::{Value, json};

fn encode_with_tools(model: &TextModel, tools: &[Value]) -> Result<ChatPrompt, TextError> {
    model.encode_chat(&ChatInput { messages: &[json!({"role": "user", "content": ""})], tools, ..ChatInput::default() })
}

#[test]
fn encoding_retains_no_memory() {
    let model = TextModel::from_plain_vocabulary(&[], None);
    let allocations = measure(|| drop(model.encode_prompt("confidential perovskite anode", true).unwrap()));
    assert_eq!((allocations.bytes_current, allocations.count_total > 0), (0, true));
}

#[test]
fn long_tool_name_with_many_parameters_takes_linear_memory() {
    let properties: Value = (0..5000).map(|index| (format!("p{index}"), json!({"type": "string"}))).collect();
    let tools = [json!({"function": {"name": "n".repeat(200_000), "parameters": {"properties": properties}}})];
    let input_byte_count = tools[0].to_string().len();
    let model = TextModel::from_plain_vocabulary(&[], Some("{# <arg_key> #}{{ tools | tojson }}"));
    let allocations = measure(|| {
        let options = encode_with_tools(&model, &tools).unwrap().output_options;
        assert!(serde_json::to_string(&options).unwrap().len() < input_byte_count);
    });
    assert!(allocations.bytes_max < 64 * input_byte_count as u64, "{allocations:?}");
}

/// Without memoization, this schema has 2^100 paths.
#[test]
fn shared_and_chained_references_resolve_in_bounded_work() {
    let create_definition = |index: usize| {
        let next = json!({"$ref": format!("#/$defs/{}", index + 1)});
        (index.to_string(), json!({"anyOf": [next, next]}))
    };
    let definitions: Value = (0..10_000).map(create_definition).collect();
    let parameters = json!({"$defs": definitions, "$ref": "#/$defs/0", "properties": {"k": {"$ref": "#/$defs/0"}}});
    let types = ToolTypes::from_tools(&[json!({"function": {"name": "f", "parameters": parameters}})]);
    assert!(json!(types)["f"]["properties"]["k"].is_u64());
}

#[test]
fn template_that_loops_or_grows_without_bound_is_stopped() {
    let repeat_body = |body: &str| {
        "{% set state = namespace(value='ab') %}{% for _ in range(99999) %}{% for _ in range(99999) %}".to_owned()
            + body
            + "{% endfor %}{% endfor %}"
    };
    for template in [
        repeat_body(""),
        repeat_body("text"),
        repeat_body("{% set state.value = state.value ~ state.value %}"),
        repeat_body("{% set state.value = [state.value, state.value] %}{{ state.value | tojson | length }}"),
    ] {
        let model = TextModel::from_plain_vocabulary(&[], Some(&template));
        let allocations = measure(|| {
            let error = encode_with_tools(&model, &[]).err().unwrap();
            assert!(error.to_string().contains("exceeded the limit"), "{error}");
        });
        assert!(allocations.bytes_max < 512 << 20, "{allocations:?}");
    }
    let model = TextModel::from_plain_vocabulary(&[], Some("{% macro f() %}{{ f() }}{% endmacro %}{{ f() }}"));
    assert!(matches!(encode_with_tools(&model, &[]), Err(TextError::TemplateFailed(_))));
}

#[test]
fn template_that_is_quadratic_in_the_message_count_renders_a_long_conversation() {
    let template = "{% set state = namespace(text='') %}{% for m in messages %}\
        {% for other in messages %}{% if other.role == 'tool' %}!{% endif %}{% endfor %}\
        {% set state.text = state.text ~ m.content %}{% endfor %}{{ state.text }}";
    let messages = vec![json!({"role": "user", "content": "word ".repeat(100)}); 500];
    let model = TextModel::from_plain_vocabulary(&[], Some(template));
    let prompt = model.encode_chat(&ChatInput { messages: &messages, ..ChatInput::default() }).unwrap();
    assert_eq!(prompt.token_ids.len(), 500 * 500);
}

#[test]
fn encoded_arguments_have_the_limits_of_a_body() {
    let model = TextModel::from_plain_vocabulary(&[], Some("{{ messages[0].tool_calls | tojson }}"));
    for value in [format!("{}{}", "[".repeat(100_000), "]".repeat(100_000)), json!(vec![0; 100_000]).to_string()] {
        let call = json!({"function": {"name": "f", "arguments": format!(r#"{{"k":{value}}}"#)}});
        let messages = [json!({"role": "assistant", "tool_calls": [call]})];
        let error = model.encode_chat(&ChatInput { messages: &messages, ..ChatInput::default() }).err().unwrap();
        assert_eq!(error.get_parameter(), "messages[0].tool_calls[0].function.arguments");
    }
}
