//! No schema ends a node, and large schemas of real clients compile.

mod support;

use serde_json::{Map, Value, json};
use support::TestGroup;

/// Returns a schema with `length` definitions, each of which `wrap` builds from a reference to the next.
fn create_chain(length: usize, wrap: impl Fn(&str) -> Value) -> Value {
    let definitions = (0..length).map(|index| (index.to_string(), wrap(&format!("#/$defs/{}", index + 1))));
    json!({"$ref": "#/$defs/0", "$defs": Map::from_iter(definitions.chain([(length.to_string(), json!({}))]))})
}

fn list_names(count: usize) -> Vec<String> {
    (0..count).map(|index| format!("field_{index}")).collect()
}

fn format_class_code(index: usize) -> String {
    format!("G{:02}F {}/{:02}", index % 100, 1000 + index / 100, index % 97)
}

fn format_chinese_name(index: u32) -> String {
    [61, 997, 2999, 3499].iter().filter_map(|modulus| char::from_u32(0x4e00 + index % modulus)).collect()
}

#[test]
fn every_schema_is_served_or_refused() {
    let group = TestGroup::start(1, &[]);
    let process_id = group.get_process_id(0);
    let [zero_id, brace_id] = ["0", "}"].map(|text| {
        group.send_post(0, "/tokenize", &json!({"prompt": text})).json::<Value>().unwrap()["tokens"][0].to_string()
    });
    let optional_list = |next: &str| json!({"anyOf": [{"type": "array", "items": {"$ref": next}}, {"type": "null"}]});
    let typed_pair = |next: &str| json!({"properties": {"a": {"$ref": next, "type": "object"}, "b": {"$ref": next, "type": "object"}}});
    for (name, schema, choice_count, is_served) in [
        ("nested models", create_chain(150, optional_list), 1, true),
        ("repeated references", create_chain(30, typed_pair), 1, true),
        ("smallest integer", json!({"enum": [i64::MIN, 0]}), 64, true),
        ("large enum", json!({"enum": Vec::from_iter((0..60_000).map(format_class_code))}), 1, true),
        ("large Chinese enum", json!({"enum": Vec::from_iter((0..68_000).map(format_chinese_name))}), 1, true),
        ("many properties", json!({"type": "object", "required": list_names(2000)}), 1, true),
        ("many large parsers", json!({"type": "object", "required": list_names(2000)}), 64, false),
        ("too many properties", json!({"type": "object", "required": list_names(90_000)}), 1, false),
        ("long chain", create_chain(30_000, |next| json!({"$ref": next})), 1, false),
        ("large divisor", json!({"type": "integer", "multipleOf": 1 << 30}), 1, true),
        ("rounded divisor", json!({"type": "integer", "multipleOf": 1e30}), 1, false),
        // Only the limits of the child process stop these two, inside the parser of regular expressions.
        ("memory", json!({"pattern": r"\pL".repeat(300_000)}), 1, false),
        ("CPU time", json!({"pattern": format!("(?i){}", r"[\x{0}-\x{10ffff}]".repeat(100_000))}), 1, false),
    ] {
        let response_format = json!({"type": "json_schema", "json_schema": {"name": "test", "schema": schema}});
        let mut body = json!({"prompt": [5], "n": choice_count, "max_tokens": 4, "response_format": response_format});
        // A random model may write a number that the schema forbids, which fails the reply. Both ranges have 0,
        // which replaces the masked brace.
        body["seed"] = json!(1);
        if ["smallest integer", "large divisor"].contains(&name) {
            body["logit_bias"] = json!({&brace_id: 100, &zero_id: 50});
        }
        let response = group.send_post(0, "/v1/completions", &body);
        let (status, result) = (response.status().as_u16(), response.json::<Value>().unwrap());
        let expected = if is_served { (200, None) } else { (400, Some("unsupported_schema")) };
        assert_eq!((status, result["error"]["code"].as_str()), expected, "{name}: {}", result["error"]);
    }
    assert_eq!(group.get_process_id(0), process_id);
}
