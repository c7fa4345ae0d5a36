//! A schema is refused, or every reply that its masks let end is valid. The input selects the schema, then the tokens.

#![no_main]

use std::sync::{Arc, LazyLock};

use caldera_grammar::{GrammarCompiler, OutputRules, ToolChoice};
use caldera_sampling::{Constraint, LogitsProcessor, SamplingContext, SamplingParameters};
use caldera_text::ToolCallFormat::{DeepSeek, Dsml, Glm, Hermes, Kimi, Llama3, QwenCoder};
use caldera_text::*;
use libfuzzer_sys::arbitrary::{Result, Unstructured};
use serde_json::{Value, json};

const PIECES: &str = "</arg_value> </arg_key> <arg_key> </tool_call> </parameter> <parameter= </function> ></ \"} \"] \", \
    </｜DSML｜parameter>";
const NAMES: [&str; 4] = ["a", "b", "", "$ref"];
const MAX_TOKEN_COUNT: usize = 400;

static MODEL: LazyLock<Arc<TextModel>> = LazyLock::new(|| {
    Arc::new(TextModel::from_plain_vocabulary(&Vec::from_iter(PIECES.split(' ').map(str::as_bytes)), None))
});
static COMPILER: LazyLock<Arc<GrammarCompiler>> = LazyLock::new(|| GrammarCompiler::new(Arc::clone(&MODEL)));
/// The values of the keywords that hold no schema.
static KEYWORD_VALUES: LazyLock<Value> = LazyLock::new(|| {
    json!({
        "type": ["string", "integer", "number", "array", "object", ["string", "null"], ["array", "boolean"]],
        "enum": [["all", "[all]", "[\"", 1], ["1", "1em", 2.5, null], [[1], {"a": "</arg_value>"}, "x"]],
        "format": ["time", "date-time", "duration", "hostname", "email", "ipv6", "uri"],
        "pattern": ["^[ab]+$", "a|b$", "^[0-9]{2}"], "required": [["a"], ["b", "a"], ["c"]],
        "minimum": [0, -1.5, 1000], "exclusiveMaximum": [1, 1e21], "multipleOf": [3, 0.01],
        "minLength": [1, 3], "maxLength": [0, 4], "minItems": [1, 2], "maxItems": [0, 2],
        "minProperties": [1, 3], "maxProperties": [1, 2],
    })
});

fn generate_schema(input: &mut Unstructured, depth: usize) -> Result<Value> {
    let mut schema = json!({});
    for _ in 0..input.int_in_range(0..=4)? {
        let (keyword, value) = match input.int_in_range(0..=if depth == 0 { 5 } else { 9 })? {
            0..4 => {
                let (keyword, values) = input.choose_iter(KEYWORD_VALUES.as_object().unwrap())?;
                (keyword.as_str(), input.choose(values.as_array().unwrap())?.clone())
            }
            4 => (*input.choose(&["items", "additionalProperties"])?, json!({"$ref": "#"})),
            5 => ("additionalProperties", false.into()),
            6 => (*input.choose(&["items", "additionalProperties"])?, generate_schema(input, depth - 1)?),
            7 => {
                let pair = json!([generate_schema(input, depth - 1)?, generate_schema(input, depth - 1)?]);
                (*input.choose(&["anyOf", "allOf", "oneOf", "prefixItems"])?, pair)
            }
            8 => ("patternProperties", json!({"^[bc]$": generate_schema(input, depth - 1)?})),
            _ => {
                let generate_member = |_| Ok((*input.choose(&NAMES)?, generate_schema(input, depth - 1)?));
                ("properties", (0..2).map(generate_member).collect::<Result<_>>()?)
            }
        };
        schema[keyword] = value;
    }
    Ok(schema)
}

/// Returns `None` if a mask fails or the reply does not end.
fn generate_reply(input: &mut Unstructured, constraint: &Constraint) -> Option<Vec<u32>> {
    let (mut generated, parameters) = (Vec::new(), &SamplingParameters::default());
    while generated.len() < MAX_TOKEN_COUNT {
        let context = SamplingContext {
            parameters,
            prompt: &[],
            generated: &generated,
            stop_token_ids: &[],
            constraint: Some(constraint),
        };
        let allowed = LogitsProcessor::default().plan_row(context, &[]).wait_for_token_sets(None).ok()?.allowed?;
        if allowed.contains_token(PLAIN_EOS_ID) && input.ratio(7, 8).ok()? {
            return Some([generated, vec![PLAIN_EOS_ID]].concat());
        }
        // An exhausted input selects the first candidate, so those that close a value come first.
        let piece_ids = PLAIN_FIRST_PIECE_ID..MODEL.get_token_count() as u32;
        let token_ids = b"\"}]".map(u32::from).into_iter().chain(piece_ids).chain((0..256).rev());
        generated.push(*input.choose(&Vec::from_iter(token_ids.filter(|&id| allowed.contains_token(id)))).ok()?);
    }
    None
}

fn check_reply(input: &mut Unstructured) -> Option<()> {
    let format = [Hermes, Glm, QwenCoder, Llama3, Kimi, DeepSeek, Dsml].get(input.choose_index(8).ok()?).copied();
    let (mut schema, mut rules) = (generate_schema(input, 3).ok()?, OutputRules::default());
    match format {
        Some(_) => (schema["type"], rules.tool_choice) = ("object".into(), ToolChoice::Required),
        None => rules.json_schema = Some(schema.clone()),
    }
    let tools = [json!({"function": {"name": "f", "strict": true, "parameters": schema}})];
    let chat =
        ChatOutputOptions { tool_call_format: format, tool_types: ToolTypes::from_tools(&tools), ..Default::default() };
    let defined = COMPILER.define_constraint(&rules, &tools, Some(&chat), 1).ok()?;
    let mut decoder = OutputDecoder::new(&MODEL, &OutputOptions { chat: defined.chat, ..Default::default() });
    let (mut content, mut values) = (String::new(), Vec::new());
    for token_id in generate_reply(input, &COMPILER.start_constraint(&defined.definition_json.unwrap()))? {
        let delta = decoder.push(token_id, token_id == PLAIN_EOS_ID);
        content += &delta.text;
        values.extend(delta.tool_calls.into_iter().map(|call| call.arguments));
    }
    assert_eq!(values.is_empty(), format.is_none(), "{schema}: {content}");
    for json in values.into_iter().chain(format.is_none().then_some(content)) {
        let validator = jsonschema::options().should_validate_formats(true).build(&schema).unwrap();
        match json.parse::<Value>() {
            Ok(value) => assert!(validator.is_valid(&value), "{schema}: {json}"),
            Err(error) => assert!(error.to_string().starts_with("recursion limit"), "{schema}: {json}"),
        }
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_reply(&mut Unstructured::new(input));
});
