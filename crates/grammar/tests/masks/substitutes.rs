//! What the sampler and the masks make of the text that a model intends.

use std::collections::BTreeMap;

use caldera_text::DecodingVersion;

use super::spellings::{Encoder, StrictCall, format_call};
use super::*;

/// What the model selects if its intended byte is masked, most likely first. The harmful choices lead.
const SECOND_CHOICES: &[u8] = b"\\.]eE-9876543210";

/// Returns the item in the reply of a model that intends an array with `intended_item`. It skips an intended byte that is masked.
fn generate_item(schema: &Value, intended_item: &str) -> String {
    try_generate_item(schema, intended_item, DecodingVersion::default()).unwrap()
}

/// Like `generate_item`, for a request that version 0.7.0 has saved.
fn generate_saved_item(schema: &Value, intended_item: &str) -> String {
    try_generate_item(schema, intended_item, DecodingVersion::V3).unwrap()
}

/// The definitions of version 0.7.0 differ from later ones only in their `DecodingVersion`.
pub fn define_with_version(fixture: &Fixture, schema: &Value, version: DecodingVersion) -> String {
    let mut definition: Value = fixture.define_content(schema).unwrap().parse().unwrap();
    definition["validation"]["output_options"]["version"] = json!(version);
    definition.to_string()
}

fn try_generate_item(schema: &Value, intended_item: &str, version: DecodingVersion) -> Result<String, MaskError> {
    let fixture = Fixture::new();
    let definition = define_with_version(&fixture, &json!({"type": "array", "items": schema, "minItems": 1}), version);
    let (constraint, mut sampler) = (fixture.compiler.start_constraint(&definition), Sampler::new(Kernels::detect()));
    let (mut generated, mut lookahead) = (vec![u32::from(b'[')], Lookahead::default());
    while generated.last() != Some(&u32::from(b']')) {
        assert!(generated.len() < 60, "{schema}: {}", fixture.spell_tokens(&generated));
        let mut logits = vec![-100.0; fixture.text_model.get_token_count()];
        SECOND_CHOICES.iter().enumerate().for_each(|(index, &byte)| logits[usize::from(byte)] = -(index as f32));
        let token_ids = [generated.clone(), lookahead.list_token_ids()].concat();
        logits[usize::from(*intended_item.as_bytes().get(token_ids.len() - 1).unwrap_or(&b']'))] = 100.0;
        let mut sample_token = |constraint: &Constraint| {
            let row = RowSampling::new(0, SamplingParameters { temperature: 0.0, ..SamplingParameters::default() });
            sampler.sample_token(&logits, &row, &compute_token_sets(constraint, &token_ids).unwrap()).unwrap()
        };
        let sample = sample_token(&constraint);
        assert!(sample_token(&fixture.compiler.start_constraint(&definition)) == sample, "a restored request differs");
        generated.extend(lookahead.push_sample(sample, usize::MAX)?.into_iter().map(|(token_id, _)| token_id));
    }
    Ok(fixture.spell_tokens(&generated[1..generated.len() - 1]))
}

#[test]
fn a_valid_number_keeps_its_value() {
    for (schema, texts) in [
        (json!({"minimum": 0, "maximum": 1}), "1e-6 0.95 2.5e-9 2.5e-05 470e-9 2.2250738585072014e-308"),
        (json!({"minimum": 0, "maximum": 0.01}), "2.5e-9 2.5e-05 2.5E-9 5e-7"),
        (json!({"type": "integer"}), "15e5 1E+6 1.5e6 1.5E+6 12.5e6 0.5e6 5.0e3"),
        (json!({"type": "integer", "minimum": 1, "maximum": 100}), "2.5e1 500e-1 0.3e1"),
        (json!({"enum": [1, 1.5]}), "1.0"),
        (json!({"minimum": 1000}), "6.02e23 15e3"),
        (
            json!({"enum": [6.022e23, 6.022e26]}),
            "6.022e23 6.022e+23 6.022E23 6.0220e23 6022e20 6.022e26 602200000000000000000000",
        ),
        (json!({"multipleOf": 1024}), "1e10"),
        (json!({"multipleOf": 199.99}), "1999.9"),
        (json!({"multipleOf": 0.01}), "1.2345e6"),
    ] {
        for text in texts.split(' ') {
            assert_eq!(generate_item(&schema, text), text, "{schema}");
        }
    }
}

#[test]
fn an_invalid_number_of_a_request_of_version_0_7_0_keeps_its_substitute() {
    for (schema, intended, expected) in [
        (json!({"minimum": 0, "maximum": 1, "multipleOf": 0.25}), "7", "-0"),
        (json!({"minimum": 1e-9, "maximum": 1}), "25", "1.0"),
        (json!({"minimum": 10}), "4.5", "495"),
        (json!({"type": "integer", "maximum": 100}), "2.5e3", "2"),
        (json!({"minimum": -1, "maximum": 1}), "-4", "-1"),
        (json!({"type": "integer", "minimum": 1000}), "15", "1599"),
        (json!({"type": "integer", "maximum": 100}), "150", "15"),
        (json!({"type": "integer", "maximum": 5}), "4.5", "4"),
        (json!({"type": "integer"}), "98.6", "98"),
        (json!({"type": "integer"}), "15.0", "15"),
        (json!({"type": "integer", "minimum": 0, "maximum": 100}), "8.5", "8"),
        (json!({"multipleOf": 0.01}), "33.333", "33.33"),
        (json!({"type": "integer"}), "2.5", "2"),
        (json!({"enum": [1.0, 2.5]}), "1.0", "1"),
        (json!({"type": "integer"}), "5.00", "5"),
        (json!({"multipleOf": 0.01}), "3.141", "3.14"),
    ] {
        assert_eq!(generate_saved_item(&schema, intended), expected, "{schema}: {intended}");
    }
}

#[test]
fn an_unsigned_integer_has_no_minus_sign() {
    for schema in [json!({"type": "integer", "minimum": 0}), json!({"enum": [0, 1, 2]})] {
        for item in [generate_saved_item(&schema, "-5"), generate_item(&schema, "x")] {
            assert!(serde_json::from_str::<u64>(&item).is_ok(), "{schema}: {item}");
        }
    }
}

/// Samples 2,000 replies at temperature 1 from a model that writes each of `intended_texts` with its probability.
fn assert_reply_probabilities(
    schema: &Value,
    version: DecodingVersion,
    intended_texts: &[(&str, f32)],
    expected_texts: &[(&str, f32)],
) {
    let fixture = Fixture::new();
    let constraint = fixture.compiler.start_constraint(&define_with_version(&fixture, schema, version));
    let (mut sampler, mut shares) = (Sampler::new(Kernels::detect()), BTreeMap::<_, f32>::new());
    for seed in 0..2000 {
        let (mut generated, mut lookahead) = (Vec::new(), Lookahead::default());
        while generated.pop_if(|token_id| *token_id == PLAIN_END_OF_TURN_ID).is_none() {
            let token_ids = [generated.clone(), lookahead.list_token_ids()].concat();
            let mut weights = vec![1e-30_f32; fixture.text_model.get_token_count()];
            weights[PLAIN_END_OF_TURN_ID as usize] = 1e-15;
            for (text, probability) in intended_texts {
                if let Some(suffix) = text.strip_prefix(&fixture.spell_tokens(&token_ids)) {
                    weights[suffix.bytes().next().map_or(PLAIN_END_OF_TURN_ID, u32::from) as usize] += probability;
                }
            }
            #[allow(clippy::disallowed_methods, reason = "the assertion needs no exact logits")]
            let logits = Vec::from_iter(weights.into_iter().map(f32::ln));
            let parameters = SamplingParameters { temperature: 1.0, seed, ..SamplingParameters::default() };
            let row = RowSampling::new(token_ids.len() as _, parameters);
            let sample = sampler.sample_token(&logits, &row, &compute_token_sets(&constraint, &token_ids).unwrap());
            generated
                .extend(lookahead.push_sample(sample.unwrap(), usize::MAX).unwrap().into_iter().map(|token| token.0));
        }
        *shares.entry(fixture.spell_tokens(&generated)).or_default() += 1.0 / 2000.0;
    }
    let has_share =
        |&(text, expected): &(&str, f32)| shares.get(text).is_some_and(|share| (share - expected).abs() < 0.04);
    assert!(shares.len() == expected_texts.len() && expected_texts.iter().all(has_share), "{schema}: {shares:?}");
}

#[test]
fn valid_integers_keep_their_probabilities() {
    let intended_texts = [("1.5e6", 0.4), ("1500000", 0.3), ("15.0", 0.3)];
    let expected_texts = [("1.5e6", 0.4), ("1500000", 0.3), ("15", 0.3)];
    for version in [DecodingVersion::V3, DecodingVersion::default()] {
        assert_reply_probabilities(&json!({"type": "integer"}), version, &intended_texts, &expected_texts);
    }
}

#[test]
fn a_discarded_run_of_a_request_of_version_0_7_0_gives_its_probability_to_the_whole_mask() {
    for (schema, [invalid, likely, unlikely]) in [
        (json!({"type": "integer"}), ["4.5 billion", "4500000000", "4"]),
        (json!({"minimum": 0, "maximum": 1}), ["7.5", "0.075", "1"]),
    ] {
        let intended_texts = [(invalid, 0.6), (likely, 0.3), (unlikely, 0.1)];
        assert_reply_probabilities(&schema, DecodingVersion::V3, &intended_texts, &[(likely, 0.75), (unlikely, 0.25)]);
    }
}

#[test]
fn an_escape_in_a_constant_never_replaces_a_masked_token() {
    let schema = json!({"enum": ["好", "坏"]});
    assert_eq!(generate_item(&schema, r#""bad"#), r#""坏""#);
    assert_eq!(generate_item(&schema, r#""\u597d""#), r#""\u597d""#);
    assert_eq!(generate_item(&json!({"const": "\u{1}"}), r#""a"#), r#""\u0001""#);
}

#[test]
fn a_number_that_is_undecided_at_the_limit_on_tentative_tokens_fails() {
    let fixture = Fixture::new();
    let constraint = fixture.compiler.start_constraint(&fixture.define_content(&json!({"type": "integer"})).unwrap());
    let [longest, undecided] = [20, 21].map(|digit_count| encode_bytes(&format!("1.{}e30", "2".repeat(digit_count))));
    assert!(fixture.is_reply_unchanged(&constraint, &longest));
    assert_eq!(fixture.generate_until_substitute(&constraint, &undecided), Err(MaskError::Failed));
}

#[test]
fn no_substitute_changes_a_value_that_the_model_has_begun() {
    let duration = json!({"type": "string", "format": "duration"});
    for (schema, texts) in [
        (json!({"type": "integer"}), "4.5 149.99 15.01 007 10-20 1.5e0"),
        (json!({"type": "integer", "minimum": 0}), "-250"),
        (json!({"type": "number", "minimum": 0}), "-5 -0.5 1.2.3 1."),
        (json!({"type": "integer", "maximum": 100}), "150 150.0 2.5e3"),
        (json!({"type": "integer", "minimum": 1000}), "15 15.0 0"),
        (json!({"minimum": 0, "maximum": 1}), "7.5 25"),
        (json!({"enum": [1, 2, 3]}), "7 12 1.5"),
        (json!({"multipleOf": 0.01}), "33.333"),
        (duration.clone(), r#""PT1.5H" "PT1,5H" "PT1H5S" "P1W2D" "PT90" "-P1D" "P1Dx" "P1D.""#),
        (json!({"anyOf": [duration, {"enum": ["PENDING"]}]}), r#""PT2.25S""#),
    ] {
        for text in texts.split(' ') {
            let result = try_generate_item(&schema, text, DecodingVersion::default());
            assert_eq!(result, Err(MaskError::Failed), "{schema}: {text}");
        }
    }
}

#[test]
fn a_substitute_may_drop_what_changes_no_value_or_replace_what_begins_none() {
    let duration = json!({"type": "string", "format": "duration"});
    for (schema, intended, expected) in [
        (json!({"type": "integer"}), "15.0", "15"),
        (json!({"type": "integer"}), "100.00", "100"),
        (json!({"enum": [1.0, 2.5]}), "1.0", "1"),
        (json!({"type": "number"}), "4.5%", "4.5"),
        (json!({"type": "number", "minimum": 0}), "-0.0", "-0.0"),
        (json!({"enum": [3]}), "x", "3"),
        (duration, r#""PT1H30M""#, r#""PT1H30M""#),
        (json!({"enum": ["PDF"]}), r#""PxF""#, r#""PDF""#),
    ] {
        assert_eq!(generate_item(&schema, intended), expected, "{schema}: {intended}");
    }
}

#[test]
fn a_fraction_that_the_context_cuts_is_not_dropped() {
    let fixture = Fixture::new();
    let constraint = fixture.compiler.start_constraint(&fixture.define_content(&json!({"type": "integer"})).unwrap());
    let result = fixture.release_tokens(&constraint, &encode_bytes("149.99"), 6, &mut Vec::new());
    assert_eq!(result, Err(MaskError::Failed));
}

#[test]
fn a_property_that_appears_twice_fails_the_reply_unless_version_0_7_0_has_saved_the_request() {
    let (fixture, schema) = (Fixture::new(), json!({"type": "object"}));
    for (text, is_repeated) in [
        (r#"{"amount":100,"id":"a","amount":999}"#, true),
        (r#"{"a":[{"b":1,"\u0062":2}]}"#, true),
        (r#"{"a":{"a":"a"},"b":[{"a":"}"},{"a":"\"a\":"}]}"#, false),
    ] {
        for version in [DecodingVersion::V3, DecodingVersion::V4] {
            let constraint = fixture.compiler.start_constraint(&define_with_version(&fixture, &schema, version));
            let is_expected_valid = !is_repeated || version == DecodingVersion::V3;
            assert_eq!(fixture.is_reply_unchanged(&constraint, &encode_bytes(text)), is_expected_valid, "{text}");
        }
    }
}

#[test]
fn a_number_in_a_notation_that_json_lacks_fails_the_reply() {
    for schema in [json!({"type": "number"}), json!({"type": "integer"})] {
        for text in ["2/3", "2.0/3", "0x1F", "12:30", "2^10", "1_000", "5k", "1 500", "1 1/2"] {
            let result = try_generate_item(&schema, text, DecodingVersion::default());
            assert_eq!(result, Err(MaskError::Failed), "{schema}: {text}");
        }
    }
    assert_eq!(generate_saved_item(&json!({"type": "number"}), "2/3"), "2.3");
}

#[test]
fn a_comma_after_a_number_fails_the_reply_only_before_a_masked_digit_outside_an_array() {
    let (fixture, integer) = (Fixture::new(), json!({"type": "integer"}));
    let array = json!({"type": "array", "items": integer, "maxItems": 2});
    let single = json!({"type": "object", "properties": {"a": integer}, "additionalProperties": false});
    let pair = json!({"type": "object", "properties": {"a": integer, "b": integer}, "required": ["a", "b"]});
    for (schema, text, is_expected_to_fail) in [
        (&single, r#"{"a":1,500}"#, true),
        (&pair, r#"{"a":1,500,"b":2}"#, true),
        (&single, r#"{"a":1,"b":2}"#, false),
        (&array, "[1,500]", false),
        (&array, "[1,2,3]", false),
    ] {
        let constraint = fixture.compiler.start_constraint(&fixture.define_content(schema).unwrap());
        let result = fixture.generate_until_substitute(&constraint, &encode_bytes(text));
        assert_eq!(result.is_err(), is_expected_to_fail, "{text}");
    }
    let constraint = fixture.compiler.start_constraint(&fixture.define_content(&array).unwrap());
    let token_ids = fixture.generate_until_substitute(&constraint, &encode_bytes("[0,1, 500]")).unwrap();
    assert!(token_ids.len() == 5 && token_ids[4] != u32::from(b','), "{token_ids:?}");
    assert_eq!(generate_item(&integer, "1,500"), "1,500");
}

#[test]
fn a_masked_space_before_a_digit_fails_the_reply() {
    let fixture = Fixture::new();
    let constraint = fixture.compiler.start_constraint(&fixture.define_content(&json!({"type": "integer"})).unwrap());
    let results = ["1 500", "1 kg"].map(|text| fixture.generate_until_substitute(&constraint, &encode_bytes(text)));
    assert_eq!(results, [Err(MaskError::Failed), Ok(vec![u32::from(b'1'), caldera_text::PLAIN_EOS_ID])]);
}

#[test]
fn a_sign_before_the_quote_of_a_duration_fails_the_reply() {
    let result =
        try_generate_item(&json!({"type": "string", "format": "duration"}), "-P3D", DecodingVersion::default());
    assert_eq!(result, Err(MaskError::Failed));
}

#[test]
fn a_token_with_several_bytes_keeps_the_sign_and_the_magnitude_of_a_value() {
    let fixture = Fixture::with_pieces(
        &[" \"-", " -", ",500", " million", " kg", "//", "−", "½", "\u{202f}", " Million", "m", ",.", ",+", ",..."],
        &[],
    );
    let duration = json!({"type": "string", "format": "duration"});
    for (schema, text, piece_index, is_expected_to_fail) in [
        (json!({"type": "integer"}), r#"{"a":"#, 0, true),
        (json!({"type": "boolean"}), r#"{"a":"#, 0, false),
        (duration, r#"{"a":"#, 1, true),
        (json!({"type": "string"}), r#"{"a":"#, 1, false),
        (json!({"type": "integer"}), r#"{"a":1"#, 2, true),
        (json!({"type": "number"}), r#"{"a":4.5"#, 3, true),
        (json!({"type": "number"}), r#"{"a":4.5"#, 4, false),
        (json!({"type": "number"}), r#"{"a":4.5"#, 5, false),
        (json!({"type": "number"}), r#"{"a":"#, 6, true),
        (json!({"type": "number"}), r#"{"a":1"#, 7, true),
        (json!({"type": "number"}), r#"{"a":1"#, 8, true),
        (json!({"type": "number"}), r#"{"a":1"#, 9, true),
        (json!({"type": "number"}), r#"{"a":1"#, 10, false),
        (json!({"type": "array", "items": {"type": "integer"}, "maxItems": 1}), r#"{"a":[1"#, 2, false),
        (json!({"type": "array", "items": {"type": "number"}}), r#"{"a":[7"#, 11, true),
        (json!({"type": "array", "items": {"type": "number"}}), r#"{"a":[7"#, 12, true),
        (json!({"type": "array", "items": {"type": "number"}}), r#"{"a":[7"#, 13, false),
    ] {
        let definition = fixture.define_content(&json!({"type": "object", "properties": {"a": schema}})).unwrap();
        let intended = [encode_bytes(text), vec![PLAIN_FIRST_PIECE_ID + piece_index]].concat();
        let result = fixture.generate_until_substitute(&fixture.compiler.start_constraint(&definition), &intended);
        assert_eq!(result.is_err(), is_expected_to_fail, "{schema}: piece {piece_index}");
    }
}

/// (keywords, a valid string, invalid ones).
fn list_restricted_strings() -> [(Value, &'static str, &'static [&'static str]); 7] {
    [
        (json!({"pattern": "^AB-[0-9]{3}$"}), "AB-123", &["AB-12345", "AB-1", "AB 123", "CD-123", ""]),
        (json!({"pattern": r#"^a"\\[0-9]$"#}), r#"a"\1"#, &[r#"a"\x"#, r#"a"\12"#]),
        (json!({"pattern": r"^[A-Z].*\.$"}), "A bell.", &["pH sensor.", "3 bells.", "A bell"]),
        (json!({"format": "hostname"}), "example.com", &["example.com.", "my_host", "*.example.com"]),
        (json!({"format": "date"}), "2024-02-29", &["2023-02-29", "2024-02", "12/31/1999"]),
        (json!({"minLength": 2, "maxLength": 2}), "é1", &["Germany", "G"]),
        (json!({"minLength": 3}), "USA", &["UK", ""]),
    ]
}

#[test]
fn no_substitute_changes_a_string_that_the_model_has_begun() {
    for (mut schema, valid_text, invalid_texts) in list_restricted_strings() {
        schema["type"] = "string".into();
        for schema in [json!({"anyOf": [schema, {"type": "null"}]}), schema] {
            assert_eq!(generate_item(&schema, &json!(valid_text).to_string()), json!(valid_text).to_string());
            for text in invalid_texts {
                let result = try_generate_item(&schema, &json!(text).to_string(), DecodingVersion::default());
                assert_eq!(result, Err(MaskError::Failed), "{schema}: {text}");
            }
        }
    }
    let schema = json!({"type": "string", "pattern": "^AB-[0-9]{3}$"});
    assert_eq!(generate_saved_item(&schema, r#""AB-12x""#), r#""AB-129""#);
}

#[test]
fn max_length_ends_a_string_without_a_pattern_or_format() {
    for min_length in [0, 1, 3] {
        let schema = json!({"type": "string", "minLength": min_length, "maxLength": 7});
        assert_eq!(generate_item(&schema, r#""Germany1""#), r#""Germany""#, "{schema}");
        let result = try_generate_item(&schema, r#""UK""#, DecodingVersion::default());
        assert_eq!(result.is_err(), min_length == 3, "{schema}");
    }
}

#[test]
fn no_substitute_changes_a_string_argument_that_the_model_has_begun() {
    let fixture = Fixture::new();
    for (mut schema, valid_text, invalid_texts) in list_restricted_strings() {
        schema["type"] = "string".into();
        let parameters = json!({"properties": {"id": schema}, "required": ["id"], "additionalProperties": false});
        for format in [ToolCallFormat::Hermes, ToolCallFormat::Dsml] {
            let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters).unwrap();
            for (text, seed) in invalid_texts.iter().chain([&valid_text]).flat_map(|text| [(text, 0), (text, 1)]) {
                let reply = format_call(format, Encoder::JavaScript, &json!({"id": text}), &parameters);
                let token_ids = fixture.encode_randomly(&reply, &mut ChaCha8Rng::seed_from_u64(seed));
                match *text == valid_text {
                    true => assert!(fixture.is_reply_unchanged(&call.constraint, &token_ids), "{reply}"),
                    false => {
                        assert!(fixture.generate_until_substitute(&call.constraint, &token_ids).is_err(), "{reply}")
                    }
                }
            }
        }
    }
}

#[test]
fn a_masked_token_fails_the_reply_only_if_its_forbidden_byte_is_in_a_restricted_string() {
    let pieces = [" \"-", "\",", ".\",", "\"\"", "!\"}", "x"];
    let fixture = Fixture::with_pieces(&pieces, &[]);
    let code = json!({"type": "string", "pattern": "^[0-9.]+$"});
    let properties = json!({"type": "object", "properties": {"a": code}, "additionalProperties": false});
    let keys = json!({"type": "object", "patternProperties": {"^[0-9]+$": {}}, "additionalProperties": false});
    let constant = json!({"type": "object", "properties": {"a": {"anyOf": [code, {"const": "none"}]}}});
    // (schema, text, piece, the start of its substitute or `None` for a failure).
    for (schema, text, piece, expected_start) in [
        (&properties, r#"{"a":"#, " \"-", None),
        (&properties, r#"{"a":"#, "\"\"", None),
        (&properties, r#"{"a":"#, "x", Some("")),
        (&properties, r#"{"a":"1"#, "\",", Some("\"")),
        (&properties, r#"{"a":"1"#, ".\",", Some("\"")),
        (&properties, r#"{"a":"1"#, "!\"}", None),
        (&properties, r#"{"a":"1""#, "x", Some("")),
        (&keys, r#"{"1"#, "x", None),
        (&constant, r#"{"a":"no"#, "x", Some("n")),
    ] {
        let piece_id = PLAIN_FIRST_PIECE_ID + pieces.iter().position(|&other| other == piece).unwrap() as u32;
        let constraint = fixture.compiler.start_constraint(&fixture.define_content(schema).unwrap());
        let result = fixture.generate_until_substitute(&constraint, &[encode_bytes(text), vec![piece_id]].concat());
        let substitute = result.ok().map(|token_ids| fixture.spell_tokens(&token_ids[text.len()..]));
        assert_eq!(substitute.is_some(), expected_start.is_some(), "{text} and {piece}");
        assert!(
            substitute.zip(expected_start).is_none_or(|(text, start)| text.starts_with(start)),
            "{text} and {piece}"
        );
    }
}

#[test]
fn a_range_or_a_numeric_symbol_after_a_number_fails_the_reply() {
    let failing_pieces = ["–", " –", " -", "⁶", "⁻", "⅓", " hundred", "万"].map(str::as_bytes);
    let split_pieces = ["⁶", "⅓"].map(|symbol| &symbol.as_bytes()[..2]);
    let unit_pieces = ["°", " µ", "元", "//"].map(str::as_bytes);
    let pieces = [&failing_pieces[..], &split_pieces, &unit_pieces].concat();
    let text_model = Arc::new(TextModel::from_special_vocabulary(&pieces, &[], None));
    let fixture = Fixture { compiler: GrammarCompiler::new(Arc::clone(&text_model)), text_model };
    let definition = fixture.define_content(&json!({"properties": {"a": {"type": "number"}}})).unwrap();
    let has_failed = |token_ids: &[u32]| {
        let intended = [&encode_bytes(r#"{"a":3"#), token_ids].concat();
        fixture.generate_until_substitute(&fixture.compiler.start_constraint(&definition), &intended).is_err()
    };
    for (piece_id, piece) in (PLAIN_FIRST_PIECE_ID..).zip(&pieces) {
        assert_eq!(has_failed(&[piece_id]), !unit_pieces.contains(piece), "{}", piece.escape_ascii());
    }
    assert!(has_failed(&encode_bytes(" /4")) && has_failed(&encode_bytes(" -4")));
}
