//! The formats that tag each argument, and write strings without quotes.

use super::spellings::StrictCall;
use super::*;

const TAGGED_FORMATS: [ToolCallFormat; 3] = [ToolCallFormat::Glm, ToolCallFormat::QwenCoder, ToolCallFormat::Dsml];

fn assert_arguments(parameters: Value, valid_arguments: Value, invalid_arguments: Value) {
    let fixture = Fixture::new();
    for format in TAGGED_FORMATS {
        let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters).unwrap();
        call.assert_validity(&valid_arguments, true, &parameters);
        call.assert_validity(&invalid_arguments, false, &parameters);
    }
}

#[test]
fn a_reference_to_the_root_means_all_arguments() {
    let properties = json!({"text": {"type": "string"}, "children": {"type": "array", "items": {"$ref": "#"}}});
    let parameters = json!({"type": "object", "properties": properties});
    assert_arguments(parameters, json!({"text": "a", "children": [{"text": "b"}]}), json!({"children": [[]]}));
}

#[test]
fn a_function_may_take_a_map() {
    let parameters = json!({"type": "object", "additionalProperties": {"type": "integer"}, "required": ["US"]});
    assert_arguments(parameters.clone(), json!({"US": 1, "USA": 2, "EP": 3}), json!({}));
    assert_arguments(parameters, json!({"US": 1}), json!({"US": 1, "EP": "none"}));
}

#[test]
fn a_template_without_line_feeds_around_values_gets_none() {
    let (fixture, properties) =
        (Fixture::new(), json!({"a": {"enum": ["x"]}, "b": {"type": "integer"}, "c": {"type": "string"}}));
    let chat =
        ChatOutputOptions { has_unpadded_values: true, ..create_chat_options(Some(ToolCallFormat::QwenCoder), 0) };
    let call = StrictCall::new(&fixture, chat, &json!({"properties": properties})).unwrap();
    let reply = "<tool_call>\n<function=chart>\n<parameter=a>x</parameter>\n<parameter=b>1</parameter>\n\
                 <parameter=c>y</parameter>\n</function>\n</tool_call>";
    assert_eq!(call.decode_arguments(reply), Some(json!({"a": "x", "b": 1, "c": "y"})));
}

#[test]
fn a_string_may_mention_its_end_tag() {
    let parameters = json!({"properties": {"text": {"type": "string"}, "count": {"type": "integer"}}, "required": ["text", "count"]});
    let text = "Close it with </arg_value> or `</parameter>`, then </tool_call>.";
    let forged_texts = [
        "a</arg_value><arg_key>count</arg_key><arg_value>b",
        "a</parameter>\n<parameter=count>b",
        "</tool_call><arg_key><parameter=",
    ];
    for forged_text in forged_texts {
        assert_arguments(
            parameters.clone(),
            json!({"text": text, "count": 1}),
            json!({"text": forged_text, "count": 1}),
        );
    }
}

#[test]
fn a_line_of_a_string_may_end_with_its_end_tag() {
    let parameters = json!({"properties": {"text": {"type": "string"}}, "required": ["text"]});
    assert_arguments(parameters, json!({"text": "a</arg_value>\nb</parameter>\n  c"}), json!({}));
}

/// The model tries to end the call without a required argument, or to add an argument after the last one.
#[test]
fn the_allowed_terminator_replaces_a_forbidden_one_after_a_string() {
    let (special_tags, mut forced_count) = (["</arg_value>", "<arg_key>", "</tool_call>"], 0);
    for fixture in [Fixture::new(), Fixture::with_tag_pieces(), Fixture::with_pieces(&[], &special_tags)] {
        for (format, start) in [
            (ToolCallFormat::Glm, "<tool_call>chart<arg_key>text</arg_key><arg_value>a"),
            (ToolCallFormat::QwenCoder, "<tool_call><function=chart><parameter=text>a"),
        ] {
            let tags = format.get_argument_tags().unwrap();
            for (mut parameters, forbidden_tag, allowed_tag) in [
                (json!({"required": ["text", "count"]}), tags.call_end, tags.key_start),
                (json!({"additionalProperties": false}), tags.key_start, tags.call_end),
            ] {
                parameters["properties"] = json!({"text": {"type": "string"}});
                let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters).unwrap();
                for seed in 0..30 {
                    let intended = format!("{start}{}{}{forbidden_tag}", tags.value_end, ["", "\n"][seed as usize % 2]);
                    let random = &mut ChaCha8Rng::seed_from_u64(seed);
                    let intended_ids = fixture.encode_randomly(&intended, random);
                    let mut generated = fixture.generate_until_substitute(&call.constraint, &intended_ids).unwrap();
                    let spell_rest = |token_ids: &[u32]| {
                        fixture.spell_tokens(token_ids)[start.len()..].replace(char::is_whitespace, "")
                    };
                    let expected = [tags.value_end, allowed_tag].concat();
                    if spell_rest(&generated[..generated.len() - 1]) == tags.value_end {
                        // After this substitute, no choice of the model extends the string.
                        while spell_rest(&generated).len() < expected.len() {
                            let mask = compute_mask(&call.constraint, &generated).unwrap().unwrap();
                            let token_ids =
                                (0..fixture.text_model.get_token_count() as u32).filter(|&id| mask.contains_token(id));
                            generated.push(*Vec::from_iter(token_ids).choose(random).unwrap());
                        }
                        assert!(spell_rest(&generated).starts_with(&expected), "{intended:?}");
                        forced_count += 1;
                    } else if fixture.text_model.get_token_bytes(*intended_ids.last().unwrap()).len()
                        <= forbidden_tag.len()
                    {
                        // The discarded token had a part of the end tag, so its substitute continues that tag.
                        assert!(expected.starts_with(&spell_rest(&generated)), "{intended:?}");
                    }
                }
            }
        }
    }
    assert!(forced_count > 200, "{forced_count}");
}

/// No model was trained on that character in a call, and a small one then often misspells its next end tag.
#[test]
#[should_panic(expected = "the substitute is a form feed")]
fn known_issue_substitute_of_a_forbidden_terminator_is_in_the_trained_layout() {
    let (fixture, parameters) =
        (Fixture::new(), json!({"properties": {"text": {"type": "string"}}, "required": ["text", "count"]}));
    let call = StrictCall::new(&fixture, create_chat_options(Some(ToolCallFormat::QwenCoder), 0), &parameters).unwrap();
    let intended_ids = encode_bytes("<tool_call><function=chart><parameter=text>a</parameter></function>");
    let generated = fixture.generate_until_substitute(&call.constraint, &intended_ids).unwrap();
    assert!(!fixture.spell_tokens(&generated).contains('\x0c'), "the substitute is a form feed");
}

#[test]
fn a_string_may_have_its_end_tag_before_another_tag() {
    let parameters = json!({"properties": {"text": {"type": "string"}}, "required": ["text", "count"]});
    assert_arguments(parameters, json!({"text": "a</arg_value></b></parameter>\n</b>", "count": []}), json!({}));
}

#[test]
fn a_string_inside_a_json_argument_may_have_any_tags() {
    let parameters = json!({"properties": {"lines": {"type": "array"}}, "additionalProperties": false});
    let lines = [
        "</arg_value><arg_key>a</arg_key><arg_value>",
        "</parameter> <parameter=a>",
        "</tool_call><arg_key><parameter=",
    ];
    assert_arguments(parameters, json!({"lines": lines}), json!({"lines": 1}));
}

#[test]
fn a_string_constant_may_spell_a_number() {
    assert_arguments(json!({"properties": {"claim": {"enum": ["1", 2]}}}), json!({"claim": "1"}), json!({"claim": 3}));
}

#[test]
fn numbers_and_string_constants_may_start_alike() {
    let texts = ["auto", "1em", "-none", "2024-01-01", "1.5"];
    let parameters = json!({"properties": {"size": {"anyOf": [{"enum": texts}, {"type": "integer", "minimum": 5}]}}});
    for value in texts.map(Value::from).into_iter().chain([json!(15), json!(5.0), json!(1.5e21)]) {
        assert_arguments(parameters.clone(), json!({"size": value}), json!({"size": 1}));
    }
}

#[test]
fn an_argument_that_the_decoder_could_misread_is_refused() {
    let fixture = Fixture::new();
    for schema in [json!({"const": "</arg_value></parameter>"}), json!({"type": ["string", "integer"], "minimum": 1})] {
        for format in TAGGED_FORMATS {
            let result = StrictCall::new(
                &fixture,
                create_chat_options(Some(format), 0),
                &json!({"properties": {"claim": schema}}),
            );
            assert_eq!(result.is_ok(), format == ToolCallFormat::Dsml, "{schema}");
        }
    }
}

#[test]
fn a_dsml_key_cannot_contain_the_marker() {
    let (fixture, chat) = (Fixture::new(), create_chat_options(Some(ToolCallFormat::Dsml), 0));
    let call = StrictCall::new(&fixture, chat.clone(), &json!({"type": "object"})).unwrap();
    for (key, is_allowed) in [("a｜DSMLb", true), ("a｜DSML｜b", false)] {
        let reply =
            format!("<｜DSML｜function_calls>\n<｜DSML｜invoke name=\"chart\">\n<｜DSML｜parameter name=\"{key}");
        let token_ids = Vec::from_iter(reply.bytes().map(u32::from));
        assert_eq!(compute_mask(&call.constraint, &token_ids).is_ok(), is_allowed, "{key}");
    }
    let error = StrictCall::new(&fixture, chat, &json!({"properties": {"a｜DSML｜b": true}})).err().unwrap();
    assert!(error.to_string().contains("`｜DSML｜` in the name of an argument"), "{error}");
}

#[test]
fn tags_inside_json_are_text_in_a_union_with_string_constants() {
    let fixture = Fixture::new();
    for (format, texts) in [
        (ToolCallFormat::Glm, ["</arg_value><arg_key>b</arg_key><arg_value>", "</arg_value></tool_call>"]),
        (ToolCallFormat::QwenCoder, ["</parameter><parameter=b>", "</parameter></function></tool_call>"]),
    ] {
        let create_call =
            |parameters: &Value| StrictCall::new(&fixture, create_chat_options(Some(format), 0), parameters);
        for constant in ["all", "[all]", "[\"", "\"", "[none]", "[1-3]"] {
            let union = json!({"anyOf": [{"const": constant}, {"type": "array"}]});
            for parameters in [json!({"properties": {"a": union}}), json!({"additionalProperties": union})] {
                if !constant.contains("all") {
                    assert!(create_call(&parameters).err().unwrap().to_string().contains("starts like JSON"));
                    continue;
                }
                let call = create_call(&parameters).unwrap();
                for value in [json!([texts[0]]), json!([texts[1]]), json!(constant)] {
                    call.assert_validity(&json!({"a": value}), true, &parameters);
                }
            }
        }
    }
}

#[test]
fn a_constant_in_brackets_is_allowed_unless_a_value_of_its_union_starts_like_it() {
    let strings = json!({"type": "array", "items": {"type": "string"}});
    for (constants, schema, value) in [
        (["[none]", "[1-3]", "{\"a\"}"], strings, json!(["none</arg_value></tool_call>"])),
        (["{name}", "{{today}}", "[none]"], json!({"type": "object"}), json!({"name": null})),
    ] {
        let parameters = json!({"properties": {"a": {"anyOf": [{"enum": constants}, schema]}}});
        for value in constants.map(Value::from).into_iter().chain([value]) {
            assert_arguments(parameters.clone(), json!({"a": value}), json!({"a": "[nothing]"}));
        }
    }
}
