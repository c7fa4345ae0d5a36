//! Tool arguments keep their type and their digits, through a template and back through the parser.

use caldera_text::*;
use proptest::prelude::*;
use serde_json::{Value, json};

/// Each renders the calls of the first message, in the way of the published templates of its format.
const HERMES_BODY: &str = "<tool_call>\n{{ call | tojson }}\n</tool_call>";
const GLM_BODY: &str = "<tool_call>{{ call.name }}\n{% for key, value in call.arguments.items() %}\
    <arg_key>{{ key }}</arg_key>\n<arg_value>{{ value if value is string else value | tojson }}</arg_value>\n\
    {% endfor %}</tool_call>";
const QWEN_CODER_BODY: &str = "<tool_call>\n<function={{ call.name }}>\n{% for key, value in call.arguments | items %}\
    <parameter={{ key }}>\n{{ value | tojson if value is mapping else value | string }}\n</parameter>\n\
    {% endfor %}</function>\n</tool_call>";
const LLAMA3_BODY: &str = r#"{# ipython #}{"name": "{{ call.name }}", "parameters": {{ call.arguments | tojson }}}"#;
/// Each of these has the markers of its section, and the text of one call.
const SECTION_FORMATS: [[&str; 3]; 5] = [
    [
        "<|tool_calls_section_begin|>",
        "<|tool_call_begin|>{{ call.id }}<|tool_call_argument_begin|>{{ call.function.arguments }}<|tool_call_end|>",
        "<|tool_calls_section_end|>",
    ],
    [
        "<｜tool▁calls▁begin｜>",
        "<｜tool▁call▁begin｜>{{ call.function.name + '<｜tool▁sep｜>' + call.function.arguments }}<｜tool▁call▁end｜>",
        "<｜tool▁calls▁end｜>",
    ],
    [
        "<｜tool▁calls▁begin｜>",
        "<｜tool▁call▁begin｜>function<｜tool▁sep｜>{{ call.function.name }}\n```json\n{{ call.function.arguments }}\n```<｜tool▁call▁end｜>\n",
        "<｜tool▁calls▁end｜>",
    ],
    [
        "<｜DSML｜function_calls>\n",
        "<｜DSML｜invoke name=\"{{ call.function.name }}\">\n{% for key, value in call.function.arguments.items() %}\
         <｜DSML｜parameter name=\"{{ key }}\" string=\"{{ value is string | tojson }}\">\
         {{ value if value is string else value | tojson }}</｜DSML｜parameter>\n{% endfor %}</｜DSML｜invoke>\n",
        "</｜DSML｜function_calls>",
    ],
    [
        "<｜DSML｜ calls>\n",
        "<｜DSML｜ invoke name=\"{{ call.function.name }}\">\n{% for key, value in call.function.arguments.items() %}\
         <｜DSML｜ parameter name=\"{{ key }}\" string=\"{{ value is string | tojson }}\">\
         {{ value if value is string else value | tojson }}</｜DSML｜ parameter>\n{% endfor %}</｜DSML｜ invoke>\n",
        "</｜DSML｜ calls>",
    ],
];
const GRANITE_TEMPLATE: &str = "{# <|tool_call|> #}{{ messages[0].content }}";

/// The first token of each prompt is the name of the tool.
fn load_template(template: &str) -> TextModel {
    TextModel::from_plain_vocabulary(&[], Some(&format!("{{{{ tools[0].function.name if tools }}}}{template}")))
}

fn create_model(call_body: &str) -> TextModel {
    let template =
        format!("{{% for call in messages[0].tool_calls | map(attribute='function') %}}{call_body}{{% endfor %}}");
    load_template(&template)
}

fn create_section_model([start, call, end]: [&str; 3]) -> TextModel {
    let calls = format!("{{% for call in message.tool_calls %}}{call}{{% endfor %}}");
    let template = format!("{{% for message in messages if message.tool_calls %}}{start}{calls}{end}{{% endfor %}}");
    load_template(&template)
}

fn encode_message(model: &TextModel, message: Value, parameters: Value) -> ChatPrompt {
    let tools = [json!({"function": {"name": "f", "parameters": parameters}})];
    model.encode_chat(&ChatInput { messages: &[message], tools: &tools, ..ChatInput::default() }).unwrap()
}

/// Decodes a reply with the options as they are saved, and returns the arguments of its calls.
fn decode_arguments(model: &TextModel, options: &OutputOptions, token_ids: &[u32]) -> Vec<String> {
    let mut decoder = OutputDecoder::new(model, &serde_json::from_str(&json!(options).to_string()).unwrap());
    let deltas: Vec<_> =
        token_ids.iter().chain(&[PLAIN_EOS_ID]).map(|&id| decoder.push(id, id == PLAIN_EOS_ID)).collect();
    assert_eq!(deltas.iter().map(|delta| delta.text.as_str()).collect::<String>(), "");
    deltas.into_iter().flat_map(|delta| delta.tool_calls).map(|call| call.arguments).collect()
}

#[test]
fn unquoted_values_are_typed_by_the_resolved_schema() {
    let model = create_model(QWEN_CODER_BODY);
    let convert_value = |mut parameters: Value, text: &str| {
        parameters["$defs"] = json!({
            "Version": {"enum": ["1.10", "2"]},
            "Cycle": {"allOf": [{"$ref": "#/$defs/Cycle"}], "type": "string"},
            "Root": {"properties": {"k": {"type": "string"}}},
        });
        let options = encode_message(&model, json!({"role": "assistant"}), parameters).output_options;
        let reply = format!("<tool_call><function=f><parameter=k>\n{text}\n</parameter></function></tool_call>");
        decode_arguments(&model, &options, &reply.bytes().map(u32::from).collect::<Vec<_>>()).concat()
    };
    for (schema, text, expected_json) in [
        (json!({"type": "boolean"}), "False", "false"),
        (json!({"type": "boolean"}), "TRUE", "true"),
        (json!({"type": "string"}), "False", r#""False""#),
        (json!({"enum": ["1.10"]}), "1.10", r#""1.10""#),
        (json!({"enum": ["1", 2]}), "1", r#""1""#),
        (json!({"enum": ["1", 2]}), "2", "2"),
        (json!({"anyOf": [{"$ref": "#/$defs/Version"}, {"type": "number"}]}), "1.10", r#""1.10""#),
        (json!({"const": "7"}), "7", r#""7""#),
        (json!({"$ref": "#/$defs/Version"}), "1.10", r#""1.10""#),
        (json!({"anyOf": [{"$ref": "#/$defs/Version"}, {"type": "null"}]}), "2", r#""2""#),
        (json!({"anyOf": [{"$ref": "#/$defs/Version"}, {"type": "null"}]}), "None", "null"),
        (json!({"$ref": "#/$defs/Cycle"}), "2", r#""2""#),
        (json!({"type": ["string", "integer"]}), "1.10", r#""1.10""#),
        (json!({"type": ["string", "integer"]}), "1 2", r#""1 2""#),
        (json!({"type": "integer"}), "123456789012345678901234", "123456789012345678901234"),
        (json!({"type": "number"}), "0.12345678901234567890123", "0.12345678901234567890123"),
        (json!({"type": "array"}), "['a', None, 1e400]", r#"["a",null,1e400]"#),
        (json!({"type": "integer"}), "seven", r#""seven""#),
    ] {
        assert_eq!(convert_value(json!({"properties": {"k": schema}}), text), format!(r#"{{"k":{expected_json}}}"#));
    }
    for parameters in [
        json!({"$ref": "#/$defs/Root"}),
        json!({"additionalProperties": {"type": "string"}}),
        json!({"patternProperties": {"^k": {"type": "string"}}, "additionalProperties": false}),
    ] {
        assert_eq!(convert_value(parameters, "7"), r#"{"k":"7"}"#);
    }
}

/// Two arguments have the same text. See journal/bugs/changed-tool-arguments.md.
#[test]
#[should_panic(expected = r#"the argument is split: ["{\"a\":\"x\",\"b\":\"y\"}"]"#)]
fn known_issue_unquoted_string_with_an_end_tag_and_a_new_key_stays_one_argument() {
    let model = create_model(GLM_BODY);
    let arguments = json!({"a": "x</arg_value><arg_key>b</arg_key><arg_value>y"}).to_string();
    let message = json!({"role": "assistant", "tool_calls": [{"function": {"name": "f", "arguments": arguments}}]});
    let prompt = encode_message(&model, message, json!({"properties": {"a": {"type": "string"}}}));
    let decoded_arguments = decode_arguments(&model, &prompt.output_options, &prompt.token_ids[1..]);
    assert!(decoded_arguments == [arguments], "the argument is split: {decoded_arguments:?}");
}

/// Generates (schema type, compact JSON).
fn generate_value() -> impl Strategy<Value = (&'static str, String)> {
    // A tagged format cannot write a value that has its end tag directly before another tag.
    let text = "(</?tool_call>|</parameter>x|</arg_value>x|</function>|</?think>|<\\|tool_call(s_section)?_end\\|>|<｜tool▁calls?▁end｜>|</｜DSML｜(parameter>x|function_calls>)|```|<\\|im_end\\|>|True|null|1\\.10|7|[ \n\"'\\\\{}\\[;é]){0,5}";
    let leaves = prop_oneof![
        4 => text.prop_map(|text| ("string", json!(text).to_string())),
        1 => "true|false".prop_map(|json| ("boolean", json)),
        1 => "null".prop_map(|json| ("null", json)),
        1 => "-?[1-9][0-9]{0,50}".prop_map(|json| ("integer", json)),
        1 => "-?[1-9][0-9]{0,5}\\.[0-9]{0,30}[1-9]".prop_map(|json| ("number", json)),
    ];
    leaves.prop_recursive(2, 8, 3, |inner| {
        (prop::collection::vec(inner, 0..3), any::<bool>()).prop_map(|(items, is_array)| match is_array {
            true => ("array", format!("[{}]", items.iter().map(|item| item.1.as_str()).collect::<Vec<_>>().join(","))),
            false => ("object", join_members(&items)),
        })
    })
}

fn join_members(values: &[(&str, String)]) -> String {
    let members: Vec<_> = values.iter().enumerate().map(|(index, (_, json))| format!(r#""k{index}":{json}"#)).collect();
    format!("{{{}}}", members.join(","))
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 300, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn parsing_a_rendered_call_gives_the_call(values in prop::collection::vec(generate_value(), 0..4), call_count in 1..3usize) {
        let arguments = join_members(&values);
        let properties: Value = values.iter().enumerate().map(|(index, (name, _))| (format!("k{index}"), json!({"type": name}))).collect();
        let call = json!({"function": {"name": "f", "arguments": arguments}});
        let models = [HERMES_BODY, GLM_BODY, QWEN_CODER_BODY, LLAMA3_BODY].map(create_model);
        for model in models.into_iter().chain(SECTION_FORMATS.map(create_section_model)).chain([load_template(GRANITE_TEMPLATE)]) {
            let message = json!({"role": "assistant", "tool_calls": vec![&call; call_count]});
            let prompt = encode_message(&model, message, json!({"properties": properties}));
            prop_assert_eq!(decode_arguments(&model, &prompt.output_options, &prompt.token_ids[1..]), vec![arguments.clone(); call_count]);
        }
    }
}
