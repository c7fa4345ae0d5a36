//! Validates one JSON text with the `jsonschema` crate. The result is a boolean, so no error holds client text.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, OnceLock, PoisonError};

use caldera_text::DecodingVersion;
use jsonschema::{Draft, Keyword, PatternOptions, PatternSyntax, ValidationError, Validator};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::multiples::{MultipleKeyword, NumberTexts};
use crate::json::{NormalizedSchema, add_matching_string, normalize_schema};
use crate::numbers::is_number_byte;
use crate::schema::{SchemaResult, TOO_COMPLEX};
use crate::terminals::{Terminal, Terminals};

/// Bounds a value's nesting depth times `NormalizedSchema::applicator_depth`, so that the validator's recursion fits
/// into `MASK_STACK_SIZE`.
const MAX_RECURSION_DEPTH: usize = 1 << 14;
/// Bounds the automaton of a key of `patternProperties`.
const MAX_REGEX_BYTE_COUNT: usize = 32 << 20;
/// Bounds the states that the automata of `pattern` add for one value, and so their work.
const MAX_PATTERN_BYTE_COUNT: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct SchemaValidator {
    schema: NormalizedSchema,
    /// Built for the first value, since a reply calls few of a request's tools.
    #[serde(skip)]
    validator: OnceLock<Option<Validator>>,
    #[serde(skip)]
    patterns: SharedPatterns,
    #[serde(skip)]
    number_texts: Arc<NumberTexts>,
}

impl SchemaValidator {
    /// Builds the validator once, so that the limits of a compilation apply to it.
    pub fn compile(schema: &Value) -> SchemaResult<Self> {
        let schema = normalize_schema(schema)?;
        build_validator(&schema, Arc::default(), Arc::default())
            .filter(|_| schema.applicator_depth < MAX_RECURSION_DEPTH)
            .ok_or(TOO_COMPLEX)?;
        Ok(Self { schema, validator: OnceLock::new(), patterns: Arc::default(), number_texts: Arc::default() })
    }

    pub fn get_schema_byte_count(&self) -> usize {
        self.schema.json.len()
    }

    /// Before `DecodingVersion::V4`, `multipleOf` applies only to the parsed value of a number.
    pub fn accepts_json(&self, json: &str, version: DecodingVersion) -> bool {
        let validator = self
            .validator
            .get_or_init(|| build_validator(&self.schema, Arc::clone(&self.patterns), Arc::clone(&self.number_texts)));
        if version >= DecodingVersion::V4 && self.schema.json.contains("multipleOf") {
            self.number_texts.add_magnitudes(list_magnitude_ranges(json).map(|range| &json[range]));
        }
        let is_valid = measure_nesting_depth(json) < MAX_RECURSION_DEPTH / self.schema.applicator_depth
            && validator.as_ref().zip(parse_json(json)).is_some_and(|(validator, value)| validator.is_valid(&value));
        self.number_texts.clear_magnitudes();
        // No automaton outlives a value, so the result does not depend on the values of drafts.
        let patterns = std::mem::take(&mut *self.patterns.lock().unwrap_or_else(PoisonError::into_inner));
        is_valid && !patterns.has_exceeded_limit
    }
}

/// The caller has limited the nesting depth.
fn parse_json(json: &str) -> Option<Value> {
    let json = clamp_numbers(json);
    let mut deserializer = serde_json::Deserializer::from_str(&json);
    deserializer.disable_recursion_limit();
    Value::deserialize(&mut deserializer).ok().filter(|_| deserializer.end().is_ok())
}

/// Returns each byte of `json` that is outside its strings, with its offset.
fn list_unquoted_bytes(json: &str) -> impl Iterator<Item = (usize, u8)> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    json.bytes().enumerate().filter(move |&(_, byte)| {
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = is_in_string && byte == b'\\' && !is_escaped;
        !is_in_string
    })
}

/// Returns the byte range of each number of `json`, without its sign.
fn list_magnitude_ranges(json: &str) -> impl Iterator<Item = Range<usize>> {
    let mut number_end = 0;
    list_unquoted_bytes(json).filter_map(move |(offset, byte)| {
        if !byte.is_ascii_digit() || offset < number_end {
            return None;
        }
        number_end = offset + json[offset..].bytes().take_while(|&byte| is_number_byte(byte)).count();
        Some(offset..number_end)
    })
}

/// Replaces each number beyond the range of binary64, which the parser refuses, with the nearest one in that range.
fn clamp_numbers(json: &str) -> String {
    let (mut clamped, mut copied_length) = (String::new(), 0);
    for Range { start, end } in list_magnitude_ranges(json) {
        let magnitude = &json[start..end];
        if magnitude.parse() == Ok(f64::INFINITY) && serde_json::from_str::<IgnoredAny>(magnitude).is_ok() {
            clamped += &format!("{}{:e}", &json[copied_length..start], f64::MAX);
            copied_length = end;
        }
    }
    clamped + &json[copied_length..]
}

fn measure_nesting_depth(json: &str) -> usize {
    let update_depth = |depth: &mut usize, (_, byte)| {
        *depth = (*depth + usize::from(b"[{".contains(&byte))).saturating_sub(usize::from(b"]}".contains(&byte)));
        Some(*depth)
    };
    list_unquoted_bytes(json).scan(0, update_depth).max().unwrap_or(0)
}

fn build_validator(
    schema: &NormalizedSchema,
    patterns: SharedPatterns,
    number_texts: Arc<NumberTexts>,
) -> Option<Validator> {
    jsonschema::options()
        .offline()
        .with_draft(Draft::Draft202012)
        .should_validate_formats(true)
        .with_format("hostname", is_host_name)
        .with_format("email", is_email_address)
        .with_pattern_options(PatternOptions::regex().syntax(PatternSyntax::Engine).size_limit(MAX_REGEX_BYTE_COUNT))
        .with_keyword("pattern", move |_, pattern, _| {
            let pattern = pattern.as_str().unwrap_or_default().into();
            Ok(Box::new(PatternKeyword { pattern, patterns: Arc::clone(&patterns) }))
        })
        .with_keyword("multipleOf", move |_, divisor, _| {
            Ok(Box::new(MultipleKeyword::new(divisor, Arc::clone(&number_texts))))
        })
        .build(&parse_json(&schema.json)?)
        .ok()
}

/// Draft 4 has the host names of RFC 1123. For later drafts the crate adds IDNA's rules, which reject `my--app.example`.
fn build_draft4_format_validator(format: &str) -> Validator {
    let options = jsonschema::options().offline().with_draft(Draft::Draft4).should_validate_formats(true);
    options.build(&json!({"format": format})).expect("the schema is valid")
}

fn is_host_name(text: &str) -> bool {
    static VALIDATOR: LazyLock<Validator> = LazyLock::new(|| build_draft4_format_validator("hostname"));
    VALIDATOR.is_valid(&text.into())
}

/// The crate applies IDNA's rules to an address in every draft, so it receives a placeholder for a valid host name.
fn is_email_address(text: &str) -> bool {
    static VALIDATOR: LazyLock<Validator> = LazyLock::new(|| build_draft4_format_validator("email"));
    VALIDATOR.is_valid(&match text.rsplit_once('@') {
        Some((local_part, domain)) if is_host_name(domain) => format!("{local_part}@example.com").into(),
        _ => text.into(),
    })
}

/// Matches with the compiler's expression. The crate's engines lack the choice of a dialect, and expand counted
/// repetitions such as `\p{L}{1,1000}` beyond their size limit.
#[derive(Default)]
struct PatternMatcher {
    terminals: Terminals,
    /// `None` for an invalid pattern, which the compiler accepts only where no string is valid.
    terminals_by_pattern: HashMap<String, Option<Terminal>>,
    used_byte_count: usize,
    has_exceeded_limit: bool,
}

type SharedPatterns = Arc<Mutex<PatternMatcher>>;

impl PatternMatcher {
    fn matches_string(&mut self, pattern: &str, json: &str) -> bool {
        let compile = || add_matching_string(&mut self.terminals, pattern).ok();
        let terminal = *self.terminals_by_pattern.entry(pattern.into()).or_insert_with(compile);
        let Some(terminal) = terminal.filter(|_| !self.has_exceeded_limit) else { return false };
        let mut free_byte_count = MAX_PATTERN_BYTE_COUNT - self.used_byte_count;
        let result = self.terminals.matches_long_text(terminal, json, &mut free_byte_count);
        (self.used_byte_count, self.has_exceeded_limit) = (MAX_PATTERN_BYTE_COUNT - free_byte_count, result.is_err());
        result == Ok(true)
    }
}

struct PatternKeyword {
    pattern: String,
    patterns: SharedPatterns,
}

impl<'i> Keyword<'i> for PatternKeyword {
    fn validate(&self, value: &'i Value) -> Result<(), ValidationError<'i>> {
        if self.is_valid(value) { Ok(()) } else { Err(ValidationError::custom("the string does not match `pattern`")) }
    }

    fn is_valid(&self, value: &'i Value) -> bool {
        let mut patterns = self.patterns.lock().unwrap_or_else(PoisonError::into_inner);
        !value.is_string() || patterns.matches_string(&self.pattern, &value.to_string())
    }
}
