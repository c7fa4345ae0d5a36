//! Seeded property tests: valid values arrive unchanged, and every walk through the masks ends valid or fails.

use rand::seq::SliceRandom;

use super::spellings::{Encoder, Generator, StrictCall, format_call, get_seed_count};
use super::*;

/// (format, the alternatives for each part of a text).
const FORMAT_PARTS: [(&str, &[&str]); 9] = [
    ("time", &["23:59|00:59|10:30|24:00", ":60|:59|:61", "|.5|.", "Z|z|+01:00|-00:00|+24:00|"]),
    ("date", &["2024|2023|1900|2000", "-02|-04|-12|-13", "-28|-29|-30|-31|-00"]),
    ("date-time", &["2016-12-31|2023-02-29", "T|t|_", "23:59|15:59", ":60|:00", "Z|-08:00|"]),
    ("duration", &["P|P|P|-P", "|1Y", "|2M", "||||3W", "|4D", "T|T|", "|5H|5H|1.5H", "|6M", "|7S"]),
    ("hostname", &["a|A1|-a|a-|a-b|@|@@", "|.b|.@.@.@|..b", "|.example|.@"]),
    ("email", &[r#"a|a.b|a..b|"a b"|a+b|"#, "@", "b.example|-b|[10.0.0.1]|[IPv6:::1]|[1.2.3]"]),
    ("ipv4", &["1|01|255|256", ".2.3|.2", ".0|.4|"]),
    ("ipv6", &["|1|1:2:3:4:5:6|12345", "::|:", "|f|7:8|1.2.3.4"]),
    ("uri", &["https:|urn:|", "//a.example|//u@[::1]:80|a", "|/b%20c|/%|/ ", "|?d=e#f"]),
];
/// Every prefix of a terminator occurs after an end tag, and so do the terminators of the other format.
const STRING_PARTS: &[&str] = &[
    "</arg_value>",
    "</parameter>",
    "</arg_value>",
    "</parameter>",
    "\n",
    " ",
    "a",
    "\"",
    "[",
    "<",
    "</",
    "</b>",
    "<arg_key",
    "<parameter",
    "</function",
    "</tool_call",
    "</tool_call>",
    "<tool_call>",
    "</function>",
    "<arg_key>",
    "<parameter=",
];

fn is_valid(schema: &Value, value: &Value) -> bool {
    jsonschema::options().should_validate_formats(true).build(schema).unwrap().is_valid(value)
}

fn generate_string(random: &mut ChaCha8Rng) -> String {
    (0..random.random_range(0..6)).map(|_| *STRING_PARTS.choose(random).unwrap()).collect()
}

/// Returns an object schema with up to 70 optional properties and with bounds on their number.
fn generate_object_schema(random: &mut ChaCha8Rng, has_counts: bool) -> Value {
    let names = (0..*[2, 5, 70].choose(random).unwrap()).map(|index| (format!("f{index}"), json!({"type": "integer"})));
    let mut schema = json!({
        "type": "object", "properties": Value::from_iter(names), "additionalProperties": {"type": "integer"},
        "required": Vec::from_iter(random.random_bool(0.5).then_some("f1")),
    });
    if has_counts {
        schema[*["minProperties", "maxProperties"].choose(random).unwrap()] = random.random_range(1..5).into();
    }
    schema
}

#[test]
fn a_formatted_string_completes_exactly_if_it_is_valid() {
    let fixture = Fixture::new();
    for (format, parts) in FORMAT_PARTS {
        let (schema, mut counts_by_validity) = (json!({"format": format}), [0, 0]);
        let constraint = fixture.compiler.start_constraint(&fixture.define_content(&schema).unwrap());
        for seed in 0..get_seed_count(200) {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let text =
                String::from_iter(parts.iter().map(|part| *Vec::from_iter(part.split('|')).choose(random).unwrap()));
            let value = json!(if format == "hostname" { text.replace('@', &"a".repeat(61)) } else { text });
            let (intended, is_valid) = (encode_bytes(&value.to_string()), is_valid(&schema, &value));
            counts_by_validity[usize::from(is_valid)] += 1;
            assert_eq!(fixture.is_reply_unchanged(&constraint, &intended), is_valid, "{format}: {value}");
        }
        assert!(counts_by_validity.iter().all(|&count| count >= 10), "{format}: {counts_by_validity:?}");
    }
}

#[test]
fn optional_properties_keep_their_names_in_any_order() {
    let (fixture, mut counts_by_validity) = (Fixture::new(), [0, 0]);
    for seed in 0..get_seed_count(60) {
        let (random, format) = (&mut ChaCha8Rng::seed_from_u64(seed), FORMATS[seed as usize % FORMATS.len()]);
        let schema =
            generate_object_schema(random, format.get_argument_tags().is_none() && format.get_dsml_tags().is_none());
        let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &schema).unwrap();
        for _ in 0..8 {
            let mut names = ["f0", "f3", "f69", "f30", "other"];
            names.shuffle(random);
            let arguments =
                Value::from_iter(["f1"].iter().chain(&names[..random.random_range(0..6)]).map(|&name| (name, 1)));
            counts_by_validity[usize::from(is_valid(&schema, &arguments))] += 1;
            call.assert_validity(&arguments, is_valid(&schema, &arguments), &schema);
        }
    }
    assert!(counts_by_validity.iter().all(|&count| count > 50), "{counts_by_validity:?}");
}

/// Returns whether docs/models.md excludes `text` as an unquoted string.
fn has_terminator(text: &str, format: ToolCallFormat) -> bool {
    let tags = format.get_argument_tags().unwrap();
    let starts_terminator = |rest: &str| tags.get_terminators().iter().any(|tag| rest.trim_start().starts_with(tag));
    let mut next_call_tags = ["</tool_call>", "<tool_call>", tags.key_start].into_iter();
    text.split(tags.value_end).skip(1).any(starts_terminator)
        || next_call_tags.try_fold(text, |rest, tag| Some(rest.split_once(tag)?.1)).is_some()
}

#[test]
fn arguments_with_embedded_tags_arrive_unchanged() {
    let (fixture, mut checked_count) = (Fixture::with_tag_pieces(), 0);
    for seed in 0..get_seed_count(40) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let format = [ToolCallFormat::Glm, ToolCallFormat::QwenCoder][seed as usize % 2];
        let constant = *["all", "[all]", "{", "[ x\""].choose(random).unwrap();
        let union = json!({"anyOf": [{"const": constant}, {"type": "array"}]});
        let mut parameters = json!({
            "properties": {"text": {"type": "string"}, "list": union, "note": {"type": "string"}},
            "allOf": [{"properties": {"list": {}}}], "required": (["text", "list", "note"][..random.random_range(0..4)]),
            "additionalProperties": false,
        });
        let is_open = random.random_bool(0.5);
        if is_open {
            parameters["additionalProperties"] = union;
        }
        let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters).unwrap();
        for _ in 0..12 {
            let [text, item, note] = [(); 3].map(|()| generate_string(random));
            let list = if random.random_bool(0.2) { json!(constant) } else { json!([item]) };
            let mut arguments = json!({"text": text, "list": list, "note": note});
            if is_open {
                arguments["other"] = list;
            }
            if !has_terminator(&text, format) && !has_terminator(&note, format) {
                let reply = format_call(format, Encoder::JavaScript, &arguments, &parameters);
                let token_ids = fixture.encode_randomly(&reply, random);
                assert!(fixture.is_reply_unchanged(&call.constraint, &token_ids), "{parameters}: {reply}");
                assert_eq!(call.decode_arguments(&reply), Some(arguments), "{parameters}: {reply}");
                checked_count += 1;
            }
        }
    }
    assert!(checked_count > 300, "{checked_count}");
}

#[test]
fn a_random_walk_through_the_masks_ends_valid_or_fails() {
    let (fixture, mut valid_count, mut failure_count) = (Fixture::new(), 0, 0);
    for seed in 0..get_seed_count(320) {
        let mut generator = Generator(ChaCha8Rng::seed_from_u64(seed));
        let value_schema = match seed / 8 % 4 {
            0 => generate_object_schema(&mut generator.0, true),
            1 => {
                json!({"type": "object", "patternProperties": {"^[ab]$": {"const": 1}}, "additionalProperties": false, "minProperties": 2})
            }
            2 => {
                json!({"type": "array", "minItems": 1, "items": {"type": "string", "format": FORMAT_PARTS.choose(&mut generator.0).unwrap().0}})
            }
            _ => generator.generate_schema(2, true),
        };
        let schema = json!({
            "type": "object", "properties": {"text": {"type": "string"}, "value": value_schema},
            "required": ["text", "value"], "additionalProperties": false,
        });
        let format = FORMATS.get(seed as usize % (FORMATS.len() + 1)).copied();
        let tools = [json!({"function": {"name": "chart", "strict": true, "parameters": schema}})];
        let rules = match format {
            Some(_) => OutputRules { tool_choice: ToolChoice::Named("chart".into()), ..OutputRules::default() },
            None => OutputRules { json_schema: Some(schema.clone()), ..OutputRules::default() },
        };
        let chat = ChatOutputOptions { tool_types: ToolTypes::from_tools(&tools), ..create_chat_options(format, 0) };
        let Ok((definition, chat)) = fixture.define_chat(&rules, &tools, &chat) else { continue };
        match fixture.try_sample_reply(&definition, &chat, seed) {
            Ok(Reply { text, mut calls, token_ids, .. }) => {
                let value = if format.is_some() {
                    calls.pop().map(|(_, arguments)| arguments)
                } else {
                    parse_clamped_json(&text)
                };
                assert!(
                    value.is_some_and(|value| is_valid(&schema, &value)),
                    "{schema}: {}",
                    fixture.spell_tokens(&token_ids)
                );
                valid_count += 1;
            }
            Err(WalkError::FailedMask(_)) => failure_count += 1,
            // A walk rarely finds the match of a pattern without anchors.
            Err(WalkError::TooLong(output)) => assert!(schema.to_string().contains("pattern"), "{output}"),
        }
    }
    assert!(valid_count > 200 && failure_count > 10, "{valid_count} valid replies and {failure_count} failures");
}

#[test]
fn an_accepted_pattern_matches_the_same_texts_as_in_an_ecmascript_engine() {
    let atoms = Vec::from_iter(
        r"a b . \d \W \s \S [^] [^]] []a] [a-c] [^\]] [[:alpha:]] [\w-] \] \A \z (a|\n) \x41 \cJ é".split(' '),
    );
    let (fixture, mut counts_by_validity) = (Fixture::new(), [0, 0]);
    for seed in 0..get_seed_count(200) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let choices: [&[&str]; 6] = [&["", "^"], &atoms, &["", "*", "{1,2}"], &atoms, &["", "?", "+"], &["", "$"]];
        let pattern = String::from_iter(choices.map(|parts| *parts.choose(random).unwrap()));
        let Ok(definition) = fixture.define_content(&json!({"pattern": pattern})) else { continue };
        let (constraint, engine) =
            (fixture.compiler.start_constraint(&definition), regress::Regex::new(&pattern).unwrap());
        for _ in 0..20 {
            let characters = ['a', 'b', 'A', 'z', '1', ']', ' ', '\n', 'é', '-'];
            let text = String::from_iter((0..random.random_range(0..4)).map(|_| characters.choose(random).unwrap()));
            let is_match = engine.find(&text).is_some();
            counts_by_validity[usize::from(is_match)] += 1;
            assert_eq!(is_text_allowed(&constraint, &json!(text).to_string()), is_match, "{pattern}: {text:?}");
        }
    }
    assert!(counts_by_validity.iter().all(|&count| count > 200), "{counts_by_validity:?}");
}
