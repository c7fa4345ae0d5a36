//! Samples random outputs within the masks, and checks them with the output decoder.

mod free_arguments;
mod patterns;
mod prefixes;
mod properties;
mod recovery;
mod spellings;
mod substitutes;
mod tagged_arguments;
mod validation;

use std::sync::Arc;

use caldera_grammar::{GrammarCompiler, GrammarError, OutputRules, ToolChoice};
use caldera_kernels::Kernels;
use caldera_sampling::{
    Constraint, LogitsProcessor, Lookahead, MaskError, RowSampling, Sampler, SamplingContext, SamplingParameters,
    TokenSet, TokenSets,
};
use caldera_text::{
    ChatOutputOptions, OutputDecoder, OutputOptions, PLAIN_END_OF_TURN_ID, PLAIN_FIRST_PIECE_ID, TextModel,
    ToolCallFormat, ToolTypes,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

/// Tokens that span the boundaries between the parts of a reply.
const PIECES: &[&str] = &[
    "<think>",
    "</think>",
    "</think>x",
    "</think>\n{",
    "<tool_call>",
    "</tool_call>",
    "<tool_call>x",
    "<|python_tag|>",
    "<|tool_calls_section_begin|>",
    "<｜tool▁calls▁begin｜>",
    "<｜DSML｜function_calls>",
    "</｜DSML｜parameter>",
    "</",
    "</arg_value>",
    "</parameter>",
    "\n</parameter>\n",
    "\"",
    "\"}",
    "\"}}",
    "\",",
    "}",
    "]",
    "{\"",
    "null",
    "1,",
    "</arg_value>\n",
    "<｜DSML｜ calls>",
    "</｜DSML｜ parameter>",
];
/// Tokens that span an end tag and its terminator.
const TAG_PIECES: &[&str] = &[
    "></",
    ">\n<",
    "</arg_value><arg_key>",
    "</arg_value></tool_call>",
    "</parameter><parameter=",
    "</parameter></function>",
    "</parameter>\n</",
];
const SPECIAL_PIECES: &[&str] = &["｜DSML｜", "<|tool_call_begin|>"];
const FORMATS: [ToolCallFormat; 8] = [
    ToolCallFormat::Hermes,
    ToolCallFormat::Llama3,
    ToolCallFormat::Glm,
    ToolCallFormat::QwenCoder,
    ToolCallFormat::Kimi,
    ToolCallFormat::DeepSeek,
    ToolCallFormat::Dsml,
    ToolCallFormat::SpacedDsml,
];

struct Fixture {
    text_model: Arc<TextModel>,
    compiler: Arc<GrammarCompiler>,
}

#[derive(Default)]
struct Reply {
    token_ids: Vec<u32>,
    reasoning: String,
    text: String,
    /// (name, arguments).
    calls: Vec<(String, Value)>,
}

/// Why a random walk has no end, with its output.
enum WalkError {
    FailedMask(String),
    TooLong(String),
}

fn encode_bytes(text: &str) -> Vec<u32> {
    text.bytes().map(u32::from).collect()
}

/// Reads a number beyond the range of binary64, which `serde_json` refuses, as the nearest one in that range.
fn parse_clamped_json(json: &str) -> Option<Value> {
    let error = match json.parse::<Value>() {
        Ok(value) => return Some(value),
        Err(error) => Some(error).filter(|error| error.to_string().starts_with("number out of range"))?,
    };
    let line_offset: usize = json.split_inclusive('\n').take(error.line() - 1).map(str::len).sum();
    let (head, tail) = json.split_at(line_offset + error.column() - 1);
    let is_in_number = |character: char| character.is_ascii_digit() || "+-.eE".contains(character);
    let prefix = head.trim_end_matches(is_in_number);
    let limit = if json[prefix.len()..].starts_with('-') { f64::MIN } else { f64::MAX };
    parse_clamped_json(&format!("{prefix}{limit:e}{}", tail.trim_start_matches(is_in_number)))
}

fn compute_mask(constraint: &Constraint, generated: &[u32]) -> Result<Option<TokenSet>, MaskError> {
    Ok(compute_token_sets(constraint, generated)?.allowed)
}

fn compute_token_sets(constraint: &Constraint, generated: &[u32]) -> Result<TokenSets, MaskError> {
    let parameters = SamplingParameters::default();
    let context = SamplingContext {
        parameters: &parameters,
        prompt: &[],
        generated,
        stop_token_ids: &[],
        constraint: Some(constraint),
    };
    LogitsProcessor::default().plan_row(context, &[]).wait_for_token_sets(None)
}

/// Returns whether a token is outside `allowed`, and `Lookahead` would not release the prefix either.
fn is_prefix_masked(constraint: &Constraint, token_ids: &[u32]) -> bool {
    let is_masked = |index: usize| {
        !compute_mask(constraint, &token_ids[..index]).unwrap().unwrap().contains_token(token_ids[index])
    };
    (0..token_ids.len()).any(is_masked)
        && compute_token_sets(constraint, token_ids).ok().is_none_or(|sets| sets.is_unresolved)
}

/// Returns whether the masks allow `text`, with one token for each byte, as a whole reply.
fn is_text_allowed(constraint: &Constraint, text: &str) -> bool {
    force_text(constraint, text).is_some_and(|token_ids| token_ids.len() == text.len() + 1)
}

/// Returns the reply of a model that intends `text`, or `None` if a token is masked. The masks may drop an integer's `.0`,
/// provided that they end the number there.
fn force_text(constraint: &Constraint, text: &str) -> Option<Vec<u32>> {
    let token_ids = Vec::from_iter(text.bytes().map(u32::from).chain([PLAIN_END_OF_TURN_ID]));
    let (mut generated, mut rest, number_ids) = (Vec::new(), &token_ids[..], b"0123456789eE".map(u32::from));
    let mut tentative_count = 0;
    while let Some(&token_id) = rest.first() {
        let sets = compute_token_sets(constraint, &generated)
            .unwrap_or_else(|_| panic!("no mask at byte {} of {text}", generated.len()));
        tentative_count = if sets.is_unresolved { tentative_count + 1 } else { 0 };
        (tentative_count < caldera_sampling::MAX_TENTATIVE_TOKEN_COUNT).then_some(())?;
        let is_tentative = sets.tentative.as_ref().is_some_and(|tentative| tentative.contains_token(token_id));
        let ends_number = sets.fallback.is_some_and(|fallback| {
            is_tentative && !number_ids.iter().any(|&id| fallback.substitutes.contains_token(id))
        });
        match rest.strip_prefix(&b".0".map(u32::from)) {
            Some(suffix) if ends_number && !number_ids.contains(&suffix[0]) => rest = suffix,
            _ => {
                [sets.allowed, sets.tentative].iter().flatten().find(|set| set.contains_token(token_id))?;
                generated.push(token_id);
                rest = &rest[1..];
            }
        }
    }
    Some(generated)
}

impl Fixture {
    fn new() -> Self {
        Self::with_pieces(PIECES, SPECIAL_PIECES)
    }

    fn with_tag_pieces() -> Self {
        Self::with_pieces(&[PIECES, TAG_PIECES].concat(), SPECIAL_PIECES)
    }

    fn with_pieces(pieces: &[&str], special_pieces: &[&str]) -> Self {
        let [pieces, special_pieces] =
            [pieces, special_pieces].map(|pieces| Vec::from_iter(pieces.iter().map(|piece| piece.as_bytes())));
        let text_model = Arc::new(TextModel::from_special_vocabulary(&pieces, &special_pieces, None));
        Self { compiler: GrammarCompiler::new(Arc::clone(&text_model)), text_model }
    }

    fn define_content(&self, schema: &Value) -> Result<String, GrammarError> {
        let rules = OutputRules { json_schema: Some(schema.clone()), ..OutputRules::default() };
        self.compiler.define_constraint(&rules, &[], None, 1).map(|defined| defined.definition_json.unwrap())
    }

    /// Returns the definition, and the options for its decoder.
    fn define_chat(
        &self,
        rules: &OutputRules,
        tools: &[Value],
        chat: &ChatOutputOptions,
    ) -> Result<(String, ChatOutputOptions), GrammarError> {
        let defined = self.compiler.define_constraint(rules, tools, Some(chat), 1)?;
        Ok((defined.definition_json.unwrap(), defined.chat.unwrap()))
    }

    /// Returns one of the tokenizations of `text`.
    fn encode_randomly(&self, text: &str, random: &mut ChaCha8Rng) -> Vec<u32> {
        let (mut rest, mut token_ids) = (text.as_bytes(), Vec::new());
        while let Some(&byte) = rest.first() {
            let piece_ids = PLAIN_FIRST_PIECE_ID..self.text_model.get_token_count() as u32;
            let candidates = piece_ids.filter(|&id| rest.starts_with(self.text_model.get_token_bytes(id)));
            let token_id = *Vec::from_iter(candidates.chain([byte.into()])).choose(random).unwrap();
            rest = &rest[self.text_model.get_token_bytes(token_id).len()..];
            token_ids.push(token_id);
        }
        token_ids
    }

    /// Returns the tokens of a greedy model that prefers `intended` and a stop token, up to the first substitute.
    fn generate_until_substitute(&self, constraint: &Constraint, intended: &[u32]) -> Result<Vec<u32>, MaskError> {
        let mut generated = Vec::new();
        self.release_tokens(constraint, intended, usize::MAX, &mut generated).map(|()| generated)
    }

    /// Like `generate_until_substitute`, but `generated` also keeps the tokens that were released before an error.
    fn release_tokens(
        &self,
        constraint: &Constraint,
        intended: &[u32],
        context_length: usize,
        generated: &mut Vec<u32>,
    ) -> Result<(), MaskError> {
        let (intended, mut sampler) = ([intended, &[PLAIN_END_OF_TURN_ID]].concat(), Sampler::new(Kernels::detect()));
        let row = RowSampling::new(0, SamplingParameters { temperature: 0.0, ..SamplingParameters::default() });
        let mut lookahead = Lookahead::default();
        while generated.len() < intended.len().min(context_length) && intended.starts_with(generated) {
            let token_ids = [generated.clone(), lookahead.list_token_ids()].concat();
            let mut logits = vec![0.0; self.text_model.get_token_count()];
            logits[*intended.get(token_ids.len()).unwrap_or(&PLAIN_END_OF_TURN_ID) as usize] = 100.0;
            let sample = sampler.sample_token(&logits, &row, &compute_token_sets(constraint, &token_ids)?).unwrap();
            let free_position_count = context_length - generated.len();
            let tokens = lookahead.push_sample(sample, free_position_count)?.into_iter().take(free_position_count);
            generated.extend(tokens.map(|(token_id, _)| token_id));
        }
        Ok(())
    }

    fn is_reply_unchanged(&self, constraint: &Constraint, intended: &[u32]) -> bool {
        self.generate_until_substitute(constraint, intended) == Ok([intended, &[PLAIN_END_OF_TURN_ID]].concat())
    }

    fn decode_reply(&self, chat: &ChatOutputOptions, token_ids: Vec<u32>) -> Reply {
        let options = OutputOptions { chat: Some(chat.clone()), ..OutputOptions::default() };
        let (mut decoder, mut reply) = (OutputDecoder::new(&self.text_model, &options), Reply::default());
        for &token_id in &token_ids {
            let delta = decoder.push(token_id, self.text_model.get_stop_token_ids().contains(&token_id));
            reply.text += &delta.text;
            reply.reasoning += &delta.reasoning;
            reply.calls.extend(
                delta.tool_calls.into_iter().map(|call| (call.name, parse_clamped_json(&call.arguments).unwrap())),
            );
        }
        Reply { token_ids, ..reply }
    }

    fn sample_reply(&self, definition: &str, chat: &ChatOutputOptions, seed: u64) -> Reply {
        self.try_sample_reply(definition, chat, seed).unwrap_or_else(|error| match error {
            WalkError::FailedMask(output) => panic!("no mask after {output:?}"),
            WalkError::TooLong(output) => panic!("no end after {output:?}"),
        })
    }

    /// Favours the pieces and the end of the turn, so that replies are short. Between steps it verifies random drafts.
    /// At every second index, it selects like a model whose preferred token is masked.
    fn try_sample_reply(&self, definition: &str, chat: &ChatOutputOptions, seed: u64) -> Result<Reply, WalkError> {
        let (constraint, mut random) = (self.compiler.start_constraint(definition), ChaCha8Rng::seed_from_u64(seed));
        let mut token_ids = Vec::new();
        let list_allowed = |generated: &[u32]| {
            let sets = compute_token_sets(&constraint, generated)?;
            let mask = sets
                .fallback
                .filter(|_| (seed + generated.len() as u64) % 2 == 1)
                .map(|fallback| fallback.substitutes)
                .or(sets.allowed);
            let token_ids = 0..self.text_model.get_token_count() as u32;
            Ok::<Vec<_>, MaskError>(
                token_ids.filter(|&id| mask.as_ref().is_none_or(|mask| mask.contains_token(id))).collect(),
            )
        };
        let get_weight = |&token_id: &u32| match token_id {
            PLAIN_END_OF_TURN_ID => 40,
            PLAIN_FIRST_PIECE_ID.. => 20,
            0..256 if b" \t\r\n".contains(&(token_id as u8)) => 1,
            _ => 2,
        };
        let is_stop_token = |token_id: &u32| self.text_model.get_stop_token_ids().contains(token_id);
        while !token_ids.last().is_some_and(is_stop_token) {
            let describe_output = || self.spell_tokens(&token_ids);
            let allowed = list_allowed(&token_ids).map_err(|_| WalkError::FailedMask(describe_output()))?;
            let mut drafted = token_ids.clone();
            drafted.extend([*allowed.choose(&mut random).unwrap(), random.random_range(0..128)]);
            let _ = list_allowed(&drafted[..drafted.len() - random.random_range(0..2)]);
            if random.random_ratio(1, 16) {
                let replayed = compute_mask(&self.compiler.start_constraint(definition), &token_ids);
                assert!(replayed == compute_mask(&constraint, &token_ids), "after {:?}", describe_output());
            }
            if token_ids.len() >= 5000 {
                return Err(WalkError::TooLong(describe_output()));
            }
            let token_id = *allowed.choose_weighted(&mut random, get_weight).unwrap();
            token_ids.push(token_id);
        }
        Ok(self.decode_reply(chat, token_ids))
    }

    fn spell_tokens(&self, token_ids: &[u32]) -> String {
        String::from_utf8_lossy(
            &token_ids.iter().map(|&id| self.text_model.get_token_bytes(id)).collect::<Vec<_>>().concat(),
        )
        .into()
    }
}

fn create_schema() -> Value {
    json!({
        "type": "object", "additionalProperties": false, "required": ["claim", "count", "status", "pages"],
        "properties": {
            "claim": {"type": "string"},
            "count": {"type": "integer", "minimum": 1, "maximum": 20},
            "status": {"$ref": "#/$defs/Status"},
            "pages": {"type": "array", "items": {"$ref": "#/$defs/Status"}, "maxItems": 2},
            "note": {"anyOf": [{"type": "string"}, {"type": "null"}]},
        },
        "$defs": {"Status": {"enum": ["1.10", "absent"], "type": "string"}},
    })
}

fn matches_schema(value: &Value) -> bool {
    let is_status = |value: &Value| value == "1.10" || value == "absent";
    value["claim"].is_string()
        && (1..=20).any(|count| value["count"] == f64::from(count))
        && is_status(&value["status"])
        && value["pages"].as_array().is_some_and(|pages| pages.len() <= 2 && pages.iter().all(is_status))
        && (value["note"].is_string() || value["note"].is_null())
        && value.as_object().unwrap().len() == 4 + usize::from(value.get("note").is_some())
}

fn create_tools() -> Vec<Value> {
    vec![
        json!({"type": "function", "function": {"name": "chart", "strict": true, "parameters": create_schema()}}),
        json!({"type": "function", "function": {"name": "chart_all"}}),
    ]
}

/// The seed selects no reasoning, optional reasoning, or a prompt that opens it.
fn create_chat_options(tool_call_format: Option<ToolCallFormat>, seed: u64) -> ChatOutputOptions {
    ChatOutputOptions {
        parses_reasoning: !seed.is_multiple_of(3),
        starts_in_reasoning: seed % 3 == 2,
        tool_call_format,
        tool_types: ToolTypes::from_tools(&create_tools()),
        ..ChatOutputOptions::default()
    }
}

#[test]
fn content_after_reasoning_is_valid_by_the_schema() {
    let (fixture, rules) =
        (Fixture::new(), OutputRules { json_schema: Some(create_schema()), ..OutputRules::default() });
    let mut reasoning_count = 0;
    for seed in 0..45 {
        let chat = create_chat_options(None, seed);
        let (definition, chat) = fixture.define_chat(&rules, &[], &chat).unwrap();
        let reply = fixture.sample_reply(&definition, &chat, seed);
        assert!(
            reply.text.parse().is_ok_and(|value| matches_schema(&value)),
            "{}",
            fixture.spell_tokens(&reply.token_ids)
        );
        reasoning_count += usize::from(!reply.reasoning.is_empty());
    }
    assert!(reasoning_count > 20);
}

#[test]
fn calls_follow_the_tool_choice_and_their_schemas_in_every_format() {
    let (fixture, tools) = (Fixture::new(), create_tools());
    let choices = [
        (ToolChoice::Required, false, 1..=usize::MAX),
        (ToolChoice::Required, true, 1..=1),
        (ToolChoice::Named("chart".into()), false, 1..=1),
        (ToolChoice::Auto, false, 0..=usize::MAX),
        (ToolChoice::Auto, true, 0..=1),
        (ToolChoice::None, false, 0..=0),
    ];
    for (format, (tool_choice, forbids_parallel_calls, call_counts)) in
        FORMATS.iter().flat_map(|&format| choices.clone().map(|choice| (format, choice)))
    {
        let mut total_call_count = 0;
        for seed in 0..6 {
            let json_schema = (seed % 4 == 3).then(create_schema);
            let rules = OutputRules {
                rounded_integers: Vec::new(),
                json_schema,
                tool_choice: tool_choice.clone(),
                forbids_parallel_calls,
                reasoning_budget: None,
            };
            let chat = create_chat_options(Some(format), seed);
            let (definition, chat) = fixture.define_chat(&rules, &tools, &chat).unwrap();
            let reply = fixture.sample_reply(&definition, &chat, seed);
            let output = format!("{format:?}, seed {seed}: {:?}", fixture.spell_tokens(&reply.token_ids));
            assert!(call_counts.contains(&reply.calls.len()), "{output}");
            if rules.json_schema.is_some() && reply.calls.is_empty() {
                assert!(reply.text.parse().is_ok_and(|value| matches_schema(&value)), "{output}");
            } else {
                assert!(!reply.text.contains(format.get_start_markers()[0]), "{output}");
            }
            for (name, arguments) in &reply.calls {
                let is_other_allowed = !matches!(tool_choice, ToolChoice::Named(_));
                let is_valid = if name == "chart" {
                    matches_schema(arguments)
                } else {
                    is_other_allowed && name == "chart_all" && arguments.is_object()
                };
                assert!(is_valid, "{output}");
            }
            total_call_count += reply.calls.len();
        }
        assert_eq!(total_call_count > 0, tool_choice != ToolChoice::None, "{format:?}");
    }
}

#[test]
fn a_reply_without_calls_may_be_json_in_every_format() {
    let (fixture, rules) = (Fixture::new(), OutputRules { tool_choice: ToolChoice::None, ..OutputRules::default() });
    for format in FORMATS {
        let chat = create_chat_options(Some(format), 0);
        let (definition, _) = fixture.define_chat(&rules, &create_tools(), &chat).unwrap();
        assert!(is_text_allowed(&fixture.compiler.start_constraint(&definition), r#"{"claims": 12}"#), "{format:?}");
    }
}

const CALL_WITHOUT_START_MARKER: &str = r#"</tool_call>{"name": "chart"}"#;

/// Returns the reply of a model that writes `text` under `tool_choice: "none"`, or `None` if that is masked.
fn force_reply_without_calls(text: &str) -> Option<Reply> {
    let (fixture, rules) = (Fixture::new(), OutputRules { tool_choice: ToolChoice::None, ..OutputRules::default() });
    let chat = create_chat_options(Some(ToolCallFormat::Hermes), 0);
    let (definition, chat) = fixture.define_chat(&rules, &create_tools(), &chat).unwrap();
    let token_ids = force_text(&fixture.compiler.start_constraint(&definition), text)?;
    Some(fixture.decode_reply(&chat, token_ids))
}

#[test]
fn markup_becomes_no_call_if_calls_are_forbidden() {
    assert!(force_reply_without_calls("<tool_call>").is_none());
    assert!(force_reply_without_calls(CALL_WITHOUT_START_MARKER).is_none_or(|reply| reply.calls.is_empty()));
}

/// See journal/bugs/tool-choice-none-returns-markup.md.
#[test]
#[should_panic(expected = "the text is a call with another marker")]
fn known_issue_reply_without_calls_has_no_call_markup() {
    let text = force_reply_without_calls(CALL_WITHOUT_START_MARKER).map(|reply| reply.text);
    assert_ne!(text.as_deref(), Some(CALL_WITHOUT_START_MARKER), "the text is a call with another marker");
}

#[test]
fn a_schema_does_not_reopen_reasoning_that_the_prompt_has_closed() {
    let (fixture, rules) = (Fixture::new(), OutputRules { json_schema: Some(json!({})), ..OutputRules::default() });
    for starts_after_reasoning in [false, true] {
        let chat = ChatOutputOptions { starts_after_reasoning, ..create_chat_options(None, 1) };
        let (definition, _) = fixture.define_chat(&rules, &[], &chat).unwrap();
        let constraint = fixture.compiler.start_constraint(&definition);
        assert!(is_text_allowed(&constraint, "{}"));
        assert_eq!(is_text_allowed(&constraint, "<think>a</think>{}"), !starts_after_reasoning);
    }
}

#[test]
fn reasoning_is_closed_at_its_budget() {
    let fixture = Fixture::new();
    let chat = create_chat_options(None, 2);
    for json_schema in [None, Some(create_schema())] {
        let rules = OutputRules { json_schema, reasoning_budget: Some(3), ..OutputRules::default() };
        let (definition, _) = fixture.define_chat(&rules, &[], &chat).unwrap();
        let (constraint, mut generated) = (fixture.compiler.start_constraint(&definition), vec![u32::from(b'a'); 2]);
        assert!(compute_mask(&constraint, &generated).unwrap().is_none_or(|mask| mask.contains_token(b'a'.into())));
        generated.push(b'a'.into());
        for byte in *b"\n</think>\n\n" {
            assert!(compute_mask(&constraint, &generated).unwrap() == Some(TokenSet::from_iter([byte.into()])));
            generated.push(byte.into());
        }
        assert!(compute_mask(&constraint, &generated).unwrap().is_none_or(|mask| mask.contains_token(b'{'.into())));
        let end_tag_id = PLAIN_FIRST_PIECE_ID + 1;
        assert!(!compute_mask(&constraint, &generated).unwrap().unwrap().contains_token(end_tag_id));
    }
}

#[test]
fn unsupported_and_explosive_schemas_are_refused_without_quoting_them() {
    let fixture = Fixture::new();
    let doubling: serde_json::Map<_, _> = (0..40)
        .map(|index| {
            let next = json!({"$ref": format!("#/$defs/{}", index + 1)});
            (index.to_string(), json!({"allOf": [{"anyOf": [next, next]}, {"anyOf": [next, next]}]}))
        })
        .chain([("40".to_owned(), json!({"type": "object", "properties": {"canary": {"type": "string"}}}))])
        .collect();
    for (schema, expected_cause) in [
        (json!({"title": "canary", "type": "array", "uniqueItems": true}), "`uniqueItems`"),
        (
            json!({"title": "canary", "type": "array", "uniqueItems": true, "x-guidance": {"lenient": true}}),
            "`uniqueItems`",
        ),
        (json!({"type": "string", "format": "canary"}), "`format`"),
        (json!({"type": "string", "pattern": "(?=canary)"}), "`pattern`"),
        (json!({"oneOf": [{"type": "integer"}, {"type": "number"}]}), "`oneOf`"),
        (json!({"$ref": "#/canary"}), "`$ref`"),
        (json!({"$ref": "urn:canary"}), "`$ref`"),
        (json!({"propertyNames": {"type": "string", "const": "canary"}}), "`propertyNames`"),
        (json!(false), "allows no value"),
        (json!({"$ref": "#/$defs/0", "$defs": doubling}), "too complex"),
    ] {
        let rules = OutputRules { json_schema: Some(schema.clone()), ..OutputRules::default() };
        let Err(GrammarError::Schema(cause)) = fixture.compiler.define_constraint(&rules, &[], None, 1) else {
            panic!("{schema}")
        };
        assert!(cause.contains(expected_cause) && !cause.contains("canary"), "{schema}: {cause}");
    }
}

#[test]
fn only_a_strict_tool_is_refused_for_its_schema() {
    let (fixture, rules) =
        (Fixture::new(), OutputRules { tool_choice: ToolChoice::Required, ..OutputRules::default() });
    for format in FORMATS {
        let parameters = json!({"properties": {"pages": {"type": "array", "uniqueItems": true}}});
        let define = |is_strict: bool| {
            let tools = [json!({"function": {"name": "chart", "strict": is_strict, "parameters": parameters}})];
            fixture.define_chat(&rules, &tools, &create_chat_options(Some(format), 0))
        };
        assert_eq!(
            define(true).err(),
            Some(GrammarError::ToolSchema("has the unsupported keyword `uniqueItems`".into()))
        );
        let (definition, chat) = define(false).unwrap();
        let reply = fixture.sample_reply(&definition, &chat, 1);
        assert_eq!(reply.calls[0].0, "chart", "{}", fixture.spell_tokens(&reply.token_ids));
    }
}

#[test]
fn dsml_call_has_special_tokens_and_a_restricted_string() {
    let fixture = Fixture::new();
    let properties = json!({"code": {"type": "string", "pattern": "^[A-Z]{2}$"}, "note": {"type": "string"}});
    let parameters = json!({"properties": properties, "required": ["code", "note"]});
    let tools = [json!({"function": {"name": "file", "strict": true, "parameters": parameters}})];
    let (rules, chat) = (OutputRules::default(), create_chat_options(Some(ToolCallFormat::Dsml), 0));
    let (definition, _) = fixture.define_chat(&rules, &tools, &chat).unwrap();
    let constraint = fixture.compiler.start_constraint(&definition);
    let is_allowed = |code_argument: &str| {
        let reply = format!(
            "I file it.\n\n<@function_calls>\n<@invoke name=\"file\">\n<@parameter name=\"code\" {code_argument}</@parameter>\n\
             <@parameter name=\"note\" string=\"true\">a </b> \"c\"</@parameter>\n</@invoke>\n</@function_calls>"
        );
        let dsml_token_id = PLAIN_FIRST_PIECE_ID + PIECES.len() as u32;
        let token_ids = reply.bytes().map(|byte| if byte == b'@' { dsml_token_id } else { byte.into() });
        let token_ids: Vec<_> = token_ids.chain([PLAIN_END_OF_TURN_ID]).collect();
        (0..token_ids.len()).all(|index| {
            compute_mask(&constraint, &token_ids[..index]).unwrap().unwrap().contains_token(token_ids[index])
        })
    };
    assert!(is_allowed(r#"string="false">"US""#) && is_allowed(r#"string="true">US"#));
    assert!(!is_allowed(r#"string="false">"USA""#) && !is_allowed(r#"string="true">USA"#));
}
