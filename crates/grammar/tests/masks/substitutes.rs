//! What the sampler and the masks make of the text that a model intends.

use std::collections::BTreeMap;

use super::*;

/// What the model selects if its intended byte is masked, most likely first. The harmful choices lead.
const SECOND_CHOICES: &[u8] = b"\\.]eE-9876543210";

/// Returns the item in the reply of a model that intends an array with `intended_item`. It skips an intended byte that is masked.
fn generate_item(schema: &Value, intended_item: &str) -> String {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"type": "array", "items": schema, "minItems": 1})).unwrap();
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
        generated.extend(lookahead.push_sample(sample, usize::MAX).into_iter().map(|(token_id, _)| token_id));
    }
    fixture.spell_tokens(&generated[1..generated.len() - 1])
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
fn an_invalid_number_gets_no_arbitrary_exponent() {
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
        assert_eq!(generate_item(&schema, intended), expected, "{schema}: {intended}");
    }
}

#[test]
fn an_unsigned_integer_has_no_minus_sign() {
    for schema in [json!({"type": "integer", "minimum": 0}), json!({"enum": [0, 1, 2]})] {
        for intended in ["-5", "x"] {
            let item = generate_item(&schema, intended);
            assert!(serde_json::from_str::<u64>(&item).is_ok(), "{schema}: {intended} gives {item}");
        }
    }
}

/// Samples 2,000 replies at temperature 1 from a model that writes each of `intended_texts` with its probability.
fn assert_reply_probabilities(schema: &Value, intended_texts: &[(&str, f32)], expected_texts: &[(&str, f32)]) {
    let fixture = Fixture::new();
    let constraint = fixture.compiler.start_constraint(&fixture.define_content(schema).unwrap());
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
            generated.extend(lookahead.push_sample(sample.unwrap(), usize::MAX).into_iter().map(|token| token.0));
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
    assert_reply_probabilities(&json!({"type": "integer"}), &intended_texts, &expected_texts);
}

#[test]
fn a_discarded_run_gives_its_probability_to_the_whole_mask() {
    for (schema, [invalid, likely, unlikely]) in [
        (json!({"type": "integer"}), ["4.5 billion", "4500000000", "4"]),
        (json!({"minimum": 0, "maximum": 1}), ["7.5", "0.075", "1"]),
    ] {
        let intended_texts = [(invalid, 0.6), (likely, 0.3), (unlikely, 0.1)];
        assert_reply_probabilities(&schema, &intended_texts, &[(likely, 0.75), (unlikely, 0.25)]);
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

/// Masking the sign would change a valid `-0.0`.
#[test]
fn a_negative_number_below_a_minimum_of_zero_becomes_zero() {
    let schema = json!({"type": "number", "minimum": 0});
    assert_eq!(generate_item(&schema, "-5").parse(), Ok(0.0));
    assert_eq!(generate_item(&schema, "-0.0"), "-0.0");
}
