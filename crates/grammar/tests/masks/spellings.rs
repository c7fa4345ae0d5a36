//! Compares the masks of random schemas with an independent validator, for random values as several encoders write them.

use super::*;

const TEXTS: &[&str] = &[
    "",
    "a",
    "US",
    "Jürgen Müller",
    "Köln",
    "a/b",
    "\"q\" \\",
    "line\n\tend",
    "\u{1b}\u{7f}",
    "特許",
    "😀𝒳",
    "2024-02-29",
];
const NAMES: &[&str] = &["id", "größe", "a/b", "名😀"];
const PATTERNS: &[&str] =
    &["^[A-Z]", "ü|ö", r"^\p{Han}+$", "^[^<>]{1,4}$", "^a$|n$", "[😀-🙏]", r"^\w*$", "(?i)^k.ln", "/"];
const NUMBERS: &str = "0 1 2 -1 7 15 20 100 -250 1024 0.5 -0.25 1.5 19.99 1e-6 2.5e-9 -3e-7 0.0001 0.30000000000000004 \
    9007199254740993 1234567890123456789 1234567890123456790 -9223372036854775808 18446744073709551615";
/// Values that the schemas do not mention.
const FURTHER_NUMBERS: &str = "1e16 1e21 -1e300 5e-324 5.0 -0.0 2.5e-5 1.5e-7 1.5e17 6.02e23 1.7976931348623157e308";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Encoder {
    /// `json.dumps`.
    Python,
    /// `JSON.stringify`, with integers of any size.
    JavaScript,
    /// Escapes every character, and writes every binary64 number with an exponent.
    Escaping,
}

impl Encoder {
    /// Avoids the spellings that docs/api.md lists as not available for the constants of `schema`.
    fn encode_value(self, value: &Value, schema: &Value) -> String {
        let (comma, colon) = [(", ", ": "), (",", ":"), ("\r\n,\t", " : ")][self as usize];
        match value {
            Value::String(text) if schema.to_string().contains(&value.to_string()) => {
                let is_literal = |c: char| c.is_ascii_alphanumeric() || " _-.".contains(c);
                let encode = |c| if is_literal(c) { c.to_string() } else { self.encode_character(c) };
                format!("\"{}\"", String::from_iter(text.chars().map(encode)))
            }
            Value::String(text) => format!("\"{}\"", String::from_iter(text.chars().map(|c| self.encode_character(c)))),
            Value::Number(number) => match (number.as_i128(), self) {
                (Some(integer), Self::Escaping) if integer.abs() < 1 << 53 => self.encode_float(integer as f64),
                (Some(integer), _) => integer.to_string(),
                (None, _) => self.encode_float(number.as_f64().unwrap()),
            },
            Value::Array(items) => {
                format!("[{}]", Vec::from_iter(items.iter().map(|item| self.encode_value(item, schema))).join(comma))
            }
            Value::Object(members) => {
                let encode_member =
                    |(key, value)| self.encode_value(&json!(key), schema) + colon + &self.encode_value(value, schema);
                format!("{{{}}}", Vec::from_iter(members.iter().map(encode_member)).join(comma))
            }
            _ => value.to_string(),
        }
    }

    fn encode_character(self, character: char) -> String {
        let (text, quoted) = (character.to_string(), json!(character).to_string());
        match self {
            Self::Escaping if character == '/' => r"\/".into(),
            Self::Escaping => text.encode_utf16().map(|unit| format!(r"\u{unit:04X}")).collect(),
            Self::Python if !character.is_ascii() => text.encode_utf16().map(|unit| format!(r"\u{unit:04x}")).collect(),
            _ => quoted[1..quoted.len() - 1].into(),
        }
    }

    fn encode_float(self, value: f64) -> String {
        let scientific = format!("{value:E}");
        let (mantissa, exponent) = scientific.split_once('E').unwrap();
        match (self, exponent.parse().unwrap()) {
            (Self::Python, -4..16) => format!("{value:?}"),
            (Self::Python, exponent) => format!("{mantissa}e{exponent:+03}"),
            (Self::JavaScript, -6..21) => value.to_string(),
            (Self::JavaScript, exponent) => format!("{mantissa}e{exponent:+}"),
            (Self::Escaping, _) => scientific,
        }
    }
}

pub struct Generator(pub ChaCha8Rng);

impl Generator {
    fn choose_number(&mut self, lists: &[&str]) -> Value {
        Vec::from_iter(lists.iter().flat_map(|list| list.split(' '))).choose(&mut self.0).unwrap().parse().unwrap()
    }

    fn choose_text(&mut self, texts: &[&'static str]) -> &'static str {
        texts.choose(&mut self.0).unwrap()
    }

    /// All objects have their members in the order of `NAMES`, since the masks demand the order of the schema.
    fn generate_value(&mut self, depth: usize) -> Value {
        match self.0.random_range(0..if depth == 0 { 8 } else { 13 }) {
            0 => [json!(null), json!(true), json!(false)].choose(&mut self.0).unwrap().clone(),
            1..5 => self.choose_number(&[NUMBERS, FURTHER_NUMBERS]),
            5..8 => self.choose_text(TEXTS).into(),
            8..10 => (0..self.0.random_range(0..4)).map(|_| self.generate_value(depth - 1)).collect(),
            _ => (NAMES.iter())
                .flat_map(|&name| self.0.random_bool(0.4).then(|| (name, self.generate_value(depth - 1))))
                .collect(),
        }
    }

    /// Only a schema for a part of its parent's value may be `is_nested`, since a reference would otherwise be circular.
    pub fn generate_schema(&mut self, depth: usize, is_nested: bool) -> Value {
        let generate_pair = |generator: &mut Self, is_nested| {
            json!([generator.generate_schema(depth - 1, is_nested), generator.generate_schema(depth - 1, is_nested)])
        };
        let mut schema = match self.0.random_range(0..if depth == 0 { 6 } else { 12 }) {
            0 | 1 => json!({
                "type": self.choose_text(&["number", "integer"]),
                self.choose_text(&["minimum", "exclusiveMinimum"]): self.choose_number(&[NUMBERS]),
                self.choose_text(&["maximum", "exclusiveMaximum"]): self.choose_number(&[NUMBERS]),
            }),
            2 | 3 => json!({
                "type": ["string", "null"], "pattern": self.choose_text(PATTERNS),
                self.choose_text(&["minLength", "maxLength"]): self.0.random_range(1..6),
            }),
            4 if is_nested => json!({"$ref": "#", "type": "object"}),
            4 | 5 => {
                json!({"enum": [self.choose_number(&[NUMBERS]), self.choose_text(TEXTS), [self.choose_text(TEXTS)], true]})
            }
            6 | 7 => json!({
                "type": "array", "prefixItems": generate_pair(self, true), "items": self.generate_schema(depth - 1, true),
                self.choose_text(&["minItems", "maxItems"]): self.0.random_range(0..4),
            }),
            8 | 9 => json!({
                "type": "object", "required": [self.choose_text(&NAMES[..2])],
                self.choose_text(&["minProperties", "maxProperties"]): self.0.random_range(0..4),
                "patternProperties": {"/": self.generate_schema(depth - 1, true)},
                "additionalProperties": self.generate_schema(depth - 1, true),
                "properties": {NAMES[0]: self.generate_schema(depth - 1, true), NAMES[1]: self.0.random_bool(0.8)},
            }),
            _ => json!({self.choose_text(&["anyOf", "allOf", "oneOf"]): generate_pair(self, false)}),
        };
        schema.as_object_mut().unwrap().retain(|keyword, _| keyword == "properties" || self.0.random_bool(0.7));
        schema
    }
}

/// Returns a reply that calls the function `chart`.
pub fn format_call(format: ToolCallFormat, encoder: Encoder, arguments: &Value, parameters: &Value) -> String {
    let json = encoder.encode_value(arguments, parameters);
    let format_members = |format_member: fn(&str, String, bool) -> String| -> String {
        let unquote =
            |value: &Value| value.as_str().map_or_else(|| encoder.encode_value(value, parameters), String::from);
        arguments
            .as_object()
            .unwrap()
            .iter()
            .map(|(key, value)| format_member(key, unquote(value), value.is_string()))
            .collect()
    };
    match format {
        ToolCallFormat::Hermes | ToolCallFormat::Granite => {
            format!("<tool_call>\n{{\"name\": \"chart\", \"arguments\": {json}}}\n</tool_call>")
        }
        ToolCallFormat::Llama3 => format!(r#"{{"name": "chart", "parameters": {json}}}"#),
        ToolCallFormat::Glm => format!(
            "<tool_call>chart\n{}</tool_call>",
            format_members(|key, text, _| format!("<arg_key>{key}</arg_key>\n<arg_value>{text}</arg_value>\n"))
        ),
        ToolCallFormat::QwenCoder => format!(
            "<tool_call>\n<function=chart>\n{}</function>\n</tool_call>",
            format_members(|key, text, _| format!("<parameter={key}>\n{text}\n</parameter>\n"))
        ),
        ToolCallFormat::Kimi => format!(
            "<|tool_calls_section_begin|><|tool_call_begin|>functions.chart:0<|tool_call_argument_begin|> {json}\
             <|tool_call_end|><|tool_calls_section_end|>"
        ),
        ToolCallFormat::DeepSeek => {
            format!(
                "<｜tool▁calls▁begin｜><｜tool▁call▁begin｜>chart<｜tool▁sep｜>{json}<｜tool▁call▁end｜><｜tool▁calls▁end｜>"
            )
        }
        ToolCallFormat::Dsml => format!(
            "<｜DSML｜function_calls>\n<｜DSML｜invoke name=\"chart\">\n{}</｜DSML｜invoke>\n</｜DSML｜function_calls>",
            format_members(|key, text, is_string| {
                format!("<｜DSML｜parameter name=\"{key}\" string=\"{is_string}\">{text}</｜DSML｜parameter>\n")
            })
        ),
        ToolCallFormat::SpacedDsml => format!(
            "<｜DSML｜ calls>\n<｜DSML｜ invoke name=\"chart\">\n{}</｜DSML｜ invoke>\n</｜DSML｜ calls>",
            format_members(|key, text, is_string| {
                format!("<｜DSML｜ parameter name=\"{key}\" string=\"{is_string}\">{text}</｜DSML｜ parameter>\n")
            })
        ),
    }
}

/// The constraint and the decoder of a request with the strict function `chart`.
pub struct StrictCall<'a> {
    fixture: &'a Fixture,
    pub chat: ChatOutputOptions,
    pub constraint: Constraint,
}

impl<'a> StrictCall<'a> {
    pub fn new(fixture: &'a Fixture, chat: ChatOutputOptions, parameters: &Value) -> Result<Self, GrammarError> {
        let tools = [json!({"function": {"name": "chart", "strict": true, "parameters": parameters}})];
        let chat = ChatOutputOptions { tool_types: ToolTypes::from_tools(&tools), ..chat };
        let rules = OutputRules { tool_choice: ToolChoice::Required, ..OutputRules::default() };
        let (definition, chat) = fixture.define_chat(&rules, &tools, &chat)?;
        Ok(Self { fixture, chat, constraint: fixture.compiler.start_constraint(&definition) })
    }

    /// Returns the arguments that the client gets, or `None` if the masks do not allow `reply`.
    pub fn decode_arguments(&self, reply: &str) -> Option<Value> {
        force_text(&self.constraint, reply).map(|token_ids| {
            let mut calls = self.fixture.decode_reply(&self.chat, token_ids).calls;
            assert_eq!(calls.len(), 1, "{reply}");
            calls.remove(0).1
        })
    }

    /// Asserts that the masks allow `arguments` in all spellings if `is_valid`, and otherwise in none.
    pub fn assert_validity(&self, arguments: &Value, is_valid: bool, parameters: &Value) {
        for encoder in [Encoder::Python, Encoder::JavaScript] {
            let reply = format_call(self.chat.tool_call_format.unwrap(), encoder, arguments, parameters);
            let expected: Value = encoder.encode_value(arguments, parameters).parse().unwrap();
            match self.decode_arguments(&reply) {
                decoded if is_valid => assert_eq!(
                    decoded.map(remove_zero_fractions),
                    Some(remove_zero_fractions(expected)),
                    "{parameters}: {reply}"
                ),
                // Without quotes, an invalid value may spell a valid one of another type.
                Some(decoded) => assert!(jsonschema::is_valid(parameters, &decoded), "{parameters}: {reply}"),
                None => {}
            }
        }
    }
}

fn remove_zero_fractions(value: Value) -> Value {
    match value {
        Value::Array(items) => items.into_iter().map(remove_zero_fractions).collect(),
        Value::Object(members) => members.into_iter().map(|(key, value)| (key, remove_zero_fractions(value))).collect(),
        _ => value.to_string().trim_end_matches(".0").parse().unwrap(),
    }
}

fn is_documented_refusal(cause: &str) -> bool {
    ["`oneOf`", "64 bits", "tool format"].iter().any(|words| cause.contains(words))
}

pub fn get_seed_count(default_count: u64) -> u64 {
    std::env::var("CALDERA_SCHEMA_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

#[test]
fn content_masks_allow_exactly_the_valid_values_in_every_spelling() {
    let (fixture, mut counts_by_validity) = (Fixture::new(), [0, 0]);
    for seed in 0..get_seed_count(200) {
        let mut generator = Generator(ChaCha8Rng::seed_from_u64(seed));
        let schema = generator.generate_schema(2, false);
        let validator = jsonschema::validator_for(&schema).unwrap();
        let constraint = match fixture.define_content(&schema) {
            Err(GrammarError::Schema(cause)) if is_documented_refusal(&cause) => continue,
            Err(GrammarError::Schema(cause)) if cause == "allows no value" => None,
            result => {
                Some(fixture.compiler.start_constraint(&result.unwrap_or_else(|error| panic!("{schema}: {error}"))))
            }
        };
        for value in (0..30).map(|_| generator.generate_value(2)) {
            let is_valid = validator.is_valid(&value);
            counts_by_validity[usize::from(is_valid)] += 1;
            for encoder in [Encoder::Python, Encoder::JavaScript, Encoder::Escaping] {
                let text = encoder.encode_value(&value, if is_valid { &schema } else { &Value::Null });
                let is_allowed = constraint.as_ref().is_some_and(|constraint| force_text(constraint, &text).is_some());
                assert_eq!(is_allowed, is_valid, "{schema}: {text}");
            }
        }
    }
    assert!(counts_by_validity.iter().all(|&count| count > 1000), "{counts_by_validity:?}");
}

#[test]
fn valid_arguments_reach_the_client_unchanged_in_every_format() {
    let fixture = Fixture::new();
    for format in FORMATS {
        let mut valid_count = 0;
        for seed in 0..get_seed_count(60) {
            let mut generator = Generator(ChaCha8Rng::seed_from_u64(seed * 8 + format as u64));
            let parameters = json!({
                "type": "object", "properties": {NAMES[1]: generator.generate_schema(2, true)},
                "additionalProperties": {"type": "array", "items": generator.generate_schema(1, true)},
            });
            let call = match StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters) {
                Err(GrammarError::ToolSchema(cause)) if is_documented_refusal(&cause) => continue,
                result => result.unwrap_or_else(|error| panic!("{parameters}: {error}")),
            };
            let validator = jsonschema::validator_for(&parameters).unwrap();
            for value in (0..5).map(|_| generator.generate_value(1)) {
                for arguments in [json!({NAMES[1]: value}), json!({NAMES[3]: [value]})] {
                    valid_count += usize::from(validator.is_valid(&arguments));
                    call.assert_validity(&arguments, validator.is_valid(&arguments), &parameters);
                }
            }
        }
        assert!(valid_count > 40, "{format:?}: {valid_count}");
    }
}

#[test]
fn multiples_formats_and_references_are_exact() {
    let fixture = Fixture::new();
    let integer = json!({"type": "integer", "$anchor": "count"});
    for (schema, valid_texts, invalid_texts) in [
        (json!({"type": "integer"}), "15 15E3 1e+21 -0 15e5 1.5e6 12.5e6 0.5e6 150e-1", "1.5 1e-1 01 9e2458"),
        (json!({"multipleOf": 0.01}), "19.99 19.990 1.5 3 1e-2 1.23e1 1.234e1 1e21", "19.991 1e-3 1.2345e1"),
        (json!({"multipleOf": 0.25}), "1.5 1.50 -0.75 2.5e-1 5e-1 3 0", "1.3 0.125 2.5e-2 1e-1"),
        (json!({"multipleOf": 0.07}), "0.07 0.7 14 1.4e-1 7e300", "0.08 1 7e-3"),
        (json!({"multipleOf": 1e-8}), "2.5e-07 1e-08", "2.5e-08"),
        (json!({"enum": [1.0, 2.5], "minimum": 0}), "1 2.50", "2"),
        (json!({"minimum": 0, "maximum": 1e30}), "3.0 -0.0 1.5e17 6.02e23", "1.7976931348623157e308"),
        (
            json!({"const": 6.022e23}),
            "6.022e23 6.022E+23 602200000000000000000000e0 602200000000000000000000",
            "6.022 6.022e22 6.0221e23",
        ),
        (json!({"enum": [-1.989e30, 1e20, 1e300], "maximum": 1e21}), "-1.989e+30 1e20", "1.989e30 1e300"),
        (json!({"multipleOf": 15}), "15 -45 30 3e1 15e21 1.5e22", "5 3 20 1e21 1.5"),
        (json!({"multipleOf": 1024}), "1024 3072 1e10 1.024e3", "512 1e9 1025"),
        (json!({"multipleOf": 256}), "256 3072 1e8", "128 1e7 257"),
        (json!({"type": "integer", "multipleOf": 65536}), "65536 -196608 0", "4096 65537"),
        (json!({"type": "integer", "multipleOf": 4096, "minimum": 4096, "maximum": 1048576}), "8192 1048576", "0 4097"),
        (json!({"multipleOf": 199.99}), "199.99 399.98 19999 1999.9", "200 199.98"),
        (json!({"multipleOf": 0.0625, "enum": [0.0625, 0.125, 0.25, 0.5, 0.3]}), "0.0625 0.125 0.25 0.5", "0.3 0.75"),
        (json!({"multipleOf": 199.99, "enum": [1999.9, 1999.8]}), "1999.9 1999.90", "1999.8"),
        (json!({"multipleOf": 2000}), "2000 10000 2e3 1e4", "1000 200 3e3"),
        (json!({"exclusiveMinimum": 0, "maximum": 1}), "0.5e-323 1 0.001e3", "0 1e-999 101e-2 0.002e3"),
        (json!({"exclusiveMinimum": 0, "maximum": 100}), "5e-324 100e-2", "4e-324 11e1"),
        // A client would round these integers if they had a point or an exponent.
        (
            json!({"const": 9007199254740993u64}),
            "9007199254740993",
            "9007199254740993.0 9007199254740993.00 9.007199254740993e15",
        ),
        (
            json!({"minimum": 9007199254740993u64}),
            "9007199254740993 9007199254740994.0 1e16",
            "9007199254740993.0 9007199254740993.00",
        ),
        (json!({"type": "integer", "enum": [250], "nullable": true}), "250 null", "true"),
        (json!({"minimum": 1, "exclusiveMinimum": true}), "1.1", "1 1.0"),
        (
            json!({"format": "date"}),
            r#""2024-02-29" "2000-02-29" "2023-12-31""#,
            r#""2023-02-29" "1900-02-29" "2023-04-31""#,
        ),
        (
            json!({"format": "date-time"}),
            r#""2024-02-01T00:59:60.5\u002B01:00""#,
            r#""2024-02-01T24:00:00Z" "2024-02-01T10:30:00""#,
        ),
        (json!({"format": "time"}), r#""10:30:00Z" "23:59:60Z""#, r#""10:30:00" "10:30:60Z""#),
        (
            json!({"format": "duration"}),
            r#""P20Y" "P1DT2H0M3S" "P3W" "PT2S" "P1Y2M""#,
            r#""P" "PT" "P1H" "PT2.S" "P1DT" "PT1.5H30M" "P1.5DT1H" "PT1H5S" "PT1.5H" "-P1D" "P2W3D" "P1WT2H""#,
        ),
        (json!({"format": "email"}), r#""a.b+c@example.com" "a@[10.0.0.1]""#, r#""a@" "a..b@c" "a@-b""#),
        (
            json!({"format": "ipv6"}),
            r#""::" "::1" "1::" "1:2:3:4:5:6:7:8" "::f:1.2.3.4""#,
            r#""1:2" "1::2::3" "::1.2.3.256""#,
        ),
        (json!({"format": "uri"}), r#""https:\/\/u@example.com:80\/a%20b?c=d#e" "urn:a:b""#, r#""/a" "a:%" "a://[b]""#),
        (json!({"format": "uuid"}), r#""123e4567-E89b-12d3-a456-426614174000""#, r#""123e4567""#),
        (json!({"$ref": "#/$defs/a%20~1b", "$defs": {"a /b": integer}}), "1", "true"),
        (json!({"$id": "urn:chart", "$ref": "urn:chart#count", "$defs": {"a": integer}}), "1", "true"),
        (json!({"propertyNames": {"type": "string"}, "additionalProperties": integer}), r#"{"a":1}"#, r#"{"a":true}"#),
        (json!({"items": [integer], "additionalItems": false}), "[] [1]", "[true] [1,1]"),
    ] {
        let definition = fixture.define_content(&schema).unwrap_or_else(|error| panic!("{schema}: {error}"));
        let constraint = fixture.compiler.start_constraint(&definition);
        for (texts, is_valid) in [(valid_texts, true), (invalid_texts, false)] {
            texts
                .split(' ')
                .for_each(|text| assert_eq!(is_text_allowed(&constraint, text), is_valid, "{schema}: {text}"));
        }
    }
}

#[test]
fn a_skipped_optional_property_may_come_once_among_the_additional_ones() {
    let (fixture, list) = (Fixture::new(), json!({"type": "array"}));
    let properties = json!({"to": list, "cc": list, "body": list, "limit": list, "year": list});
    for required in [json!([]), json!(["to", "body"])] {
        let parameters = json!({"properties": properties, "required": required});
        for format in FORMATS {
            let call = StrictCall::new(&fixture, create_chat_options(Some(format), 0), &parameters).unwrap();
            for names in ["to body cc", "to cc body", "to body year other limit cc more"] {
                call.assert_validity(&names.split(' ').map(|name| (name, json!([]))).collect(), true, &parameters);
            }
            call.assert_validity(&json!({"to": [], "body": [], "cc": 1}), false, &parameters);
            call.assert_validity(&json!({"to": [], "cc": []}), required == json!([]), &parameters);
            call.assert_validity(&json!({}), required == json!([]), &parameters);
            let arguments = json!({"to": [], "cc": [], "body": [], "year": [], "repeated": [1]});
            for name in ["to", "cc", "year"] {
                let reply = format_call(format, Encoder::Python, &arguments, &parameters).replace("repeated", name);
                assert_eq!(call.decode_arguments(&reply), None, "{reply}");
            }
        }
    }
}

/// The replies have about as many tokens as a long context.
#[test]
fn a_long_reply_to_an_ordinary_schema_stays_below_the_limit_on_work() {
    let fixture = Fixture::new();
    for (property_count, is_open) in [(10, true), (64, true), (100, false)] {
        let create_object =
            |value: Value| Value::from_iter((0..property_count).map(|index| (format!("f{index}"), value.clone())));
        let properties = create_object(json!({"type": ["integer", "null"], "minimum": 0}));
        let schema = json!({"items": {"properties": properties, "additionalProperties": is_open}});
        let text = json!(vec![create_object(json!(12)); 16_000 / property_count]).to_string();
        let constraint = fixture.compiler.start_constraint(&fixture.define_content(&schema).unwrap());
        assert!(
            compute_mask(&constraint, &Vec::from_iter(text.bytes().map(u32::from))).is_ok(),
            "{property_count}, {is_open}"
        );
    }
}

#[test]
fn bounded_multiples_are_exact() {
    let fixture = Fixture::new();
    for (json_type, divisor, minimum, maximum) in
        [("integer", 64, 512, 1536), ("integer", 24, 24, 720), ("number", 32, 256, 1440)]
    {
        let schema = json!({"type": json_type, "multipleOf": divisor, "minimum": minimum, "maximum": maximum});
        let constraint = fixture.compiler.start_constraint(&fixture.define_content(&schema).unwrap());
        for value in (0..2000).step_by(4) {
            let is_valid = value % divisor == 0 && (minimum..=maximum).contains(&value);
            assert_eq!(is_text_allowed(&constraint, &value.to_string()), is_valid, "{schema}: {value}");
        }
    }
}

/// Compares with integer arithmetic, in units of 10^`scale`.
#[test]
fn random_multiples_within_wide_bounds_are_exact_in_every_spelling() {
    let (fixture, mut counts_by_validity) = (Fixture::new(), [0, 0]);
    for seed in 0..get_seed_count(150) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let divisor = *[1_i64, 3, 25, 625, 1024, 19_999, 65_536, 86_400, 1_073_741_824].choose(random).unwrap();
        let (scale, is_integer) = (*[0_i32, 0, -2, -4, -14].choose(random).unwrap(), random.random_bool(0.4));
        let minimum = *[0, -divisor / 2, i32::MIN.into()].choose(random).unwrap();
        let maximum = *[divisor * 7 / 2, i32::MAX.into(), 1 << 46].choose(random).unwrap();
        let convert_units = |units: i64| format!("{units}e{scale}").parse::<f64>().unwrap();
        let schema = json!({
            "type": if is_integer { "integer" } else { "number" }, "multipleOf": convert_units(divisor),
            "minimum": convert_units(minimum), "maximum": convert_units(maximum),
        });
        let definition = fixture.define_content(&schema).unwrap_or_else(|error| panic!("{schema}: {error}"));
        let constraint = fixture.compiler.start_constraint(&definition);
        for _ in 0..20 {
            let factor = (random.random_range(2 * minimum..=2 * maximum) / divisor) >> random.random_range(0..4);
            let units = factor * divisor + [0, 0, 0, 1, divisor / 2].choose(random).unwrap();
            let is_valid = units % divisor == 0
                && (minimum..=maximum).contains(&units)
                && (!is_integer || units % 10_i64.pow(scale.unsigned_abs()) == 0);
            counts_by_validity[usize::from(is_valid)] += 1;
            let texts = [Encoder::Python, Encoder::JavaScript, Encoder::Escaping]
                .map(|encoder| encoder.encode_float(convert_units(units)));
            for text in texts.into_iter().chain([format!("{units}e{scale}")]) {
                assert_eq!(force_text(&constraint, &text).is_some(), is_valid, "{schema}: {text}");
            }
        }
        let reply = fixture.sample_reply(&definition, &ChatOutputOptions::default(), seed);
        let value: f64 = reply.text.trim().parse().unwrap();
        assert!((convert_units(minimum)..=convert_units(maximum)).contains(&value), "{schema}: {}", reply.text);
    }
    assert!(counts_by_validity.iter().all(|&count| count > 500), "{counts_by_validity:?}");
}

#[test]
fn a_large_divisor_with_wide_bounds_has_a_mask_for_every_prefix() {
    let fixture = Fixture::new();
    for divisor in [65_536, 86_400, 1_000_003] {
        let schema = json!({"type": "integer", "multipleOf": divisor, "minimum": 0, "maximum": i32::MAX});
        let definition = fixture.define_content(&json!({"properties": {"size": schema}, "type": "object"})).unwrap();
        let text = json!({"size": i32::MAX / divisor * divisor}).to_string();
        assert!(is_text_allowed(&fixture.compiler.start_constraint(&definition), &text), "{text}");
    }
}

#[test]
fn a_number_selects_each_alternative_that_it_satisfies() {
    let fixture = Fixture::new();
    let create_pair = |divisor: u32| json!({"prefixItems": [{"multipleOf": divisor}, {"const": divisor}]});
    let definition = fixture.define_content(&json!({"anyOf": Vec::from_iter((2..70).map(create_pair))})).unwrap();
    let constraint = fixture.compiler.start_constraint(&definition);
    for divisor in 2..70 {
        assert_eq!(is_text_allowed(&constraint, &format!("[2310,{divisor}]")), 2310 % divisor == 0, "{divisor}");
    }
}

/// A model whose preferred digit is masked selects another digit for as long as it can.
#[test]
fn a_masked_digit_starts_no_endless_number() {
    let fixture = Fixture::new();
    for (schema, prefix) in [
        (json!({"type": "integer"}), "2."),
        (json!({"multipleOf": 0.01}), "3.14"),
        (json!({"enum": [0, 1.5]}), "1.5"),
        (json!({"enum": [0, 1.5]}), "0."),
        (json!({"maximum": 0}), "0."),
        (json!({"maximum": 0.01}), "8.5"),
        (json!({"minimum": 10}), "4.5"),
    ] {
        let constraint = fixture.compiler.start_constraint(&fixture.define_content(&schema).unwrap());
        let token_ids = Vec::from_iter(prefix.bytes().chain([b'0'; 30]).map(u32::from));
        assert!(is_prefix_masked(&constraint, &token_ids), "{schema}: {prefix}");
    }
}

#[test]
fn integers_that_the_parser_rounds_are_refused() {
    for schema in [r#"{"const": 123456789012345678901}"#, r#"{"type": "integer", "minimum": 123456789012345678901}"#] {
        let (json_schema, rounded_integers) = (schema.parse().ok(), vec![123456789012345678901_u128 as f64]);
        let rules = OutputRules { json_schema, rounded_integers, ..OutputRules::default() };
        let error = Fixture::new().compiler.define_constraint(&rules, &[], None, 1).err().unwrap();
        assert!(error.to_string().contains("64 bits"), "{error}");
    }
}

/// Its schema has 0.6 MB, and version 0.5.0 accepted 1 MiB.
#[test]
fn enum_of_40_000_class_codes_is_accepted() {
    let codes = (0..40_000).map(|index| format!("G{:02}F {}/{:02}", index % 100, 1000 + index / 100, index % 97));
    Fixture::new().define_content(&json!({"enum": Vec::from_iter(codes)})).unwrap();
}

#[test]
fn enum_of_50_000_integers_is_enforced() {
    let fixture = Fixture::new();
    let definition = fixture.define_content(&json!({"enum": Vec::from_iter((0..150_000).step_by(3))})).unwrap();
    let constraint = fixture.compiler.start_constraint(&definition);
    assert_eq!(["149997", "149998"].map(|text| is_text_allowed(&constraint, text)), [true, false]);
}

#[test]
fn one_of_with_two_enums_of_20_000_integers_is_accepted() {
    let alternatives = [0, 1].map(|first| json!({"enum": Vec::from_iter((first..60_000).step_by(3))}));
    Fixture::new().define_content(&json!({"oneOf": alternatives})).unwrap();
}

#[test]
fn one_of_with_1000_enums_is_refused_only_for_an_overlap() {
    let fixture = Fixture::new();
    for (first, last, is_disjoint) in [
        (json!({"enum": [1, 2]}), json!({"const": 3}), true),
        (json!({"enum": [1, 2]}), json!({"enum": [3, 2.0]}), false),
        (json!({"enum": [1], "nullable": true}), json!({"enum": [null]}), false),
        (json!({"const": 1, "nullable": true}), json!({"enum": [null]}), false),
        (json!({"const": {"a": [1], "b": 0}}), json!({"const": {"b": -0.0, "a": [1.0]}}), false),
    ] {
        let alternatives = (0..1000).map(|index| json!({"enum": [format!("code_{index}")]})).chain([first, last]);
        match fixture.define_content(&json!({"oneOf": Vec::from_iter(alternatives)})) {
            Ok(_) => assert!(is_disjoint),
            Err(error) => assert!(!is_disjoint && error.to_string().contains("overlap"), "{error}"),
        }
    }
}
