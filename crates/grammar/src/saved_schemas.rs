//! Keeps the masks of grammars that releases up to 0.5.0 saved, in which llguidance compiles the schemas.
//!
//! Those releases parsed JSON without `float_roundtrip`, so their masks follow a neighbour of some constants and bounds.

use caldera_text::restore_parsed_floats;
use serde_json::Value;

const SCHEMA_PREFIX: &str = "%json ";

/// Returns `None` if `grammar` has no such schema. Otherwise returns it with the numbers that those releases read in it.
pub fn restore_parsed_numbers(grammar: &str) -> Option<String> {
    let mut has_schema = false;
    let convert_line = |line: &str| {
        let (name, expression) = line.split_once(": ")?;
        let schema: Value = restore_parsed_floats(expression.strip_prefix(SCHEMA_PREFIX)?).parse().ok()?;
        Some(format!("{name}: {SCHEMA_PREFIX}{schema}\n"))
    };
    let lines = grammar.split_inclusive('\n');
    let grammar =
        lines.map(|line| convert_line(line).inspect(|_| has_schema = true).unwrap_or_else(|| line.into())).collect();
    has_schema.then_some(grammar)
}
