//! Request stores that older versions wrote. `fixtures/record_old_store.py` recorded each with that version's answers.

mod support;

use std::fs;
use std::path::Path;

use serde_json::Value;
use support::{TestGroup, generate_model};
use tempfile::TempDir;

/// Newer versions may add fields, but not to log-probabilities, which belong to a token that was sent.
fn assert_includes(actual: &Value, expected: &Value) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            assert_eq!(actual["logprobs"], expected["logprobs"]);
            fields.iter().for_each(|(name, value)| assert_includes(&actual[name], value))
        }
        (Value::Array(items), Value::Array(expected_items)) if items.len() == expected_items.len() => {
            items.iter().zip(expected_items).for_each(|(item, expected)| assert_includes(item, expected));
        }
        _ => assert_eq!(actual, expected),
    }
}

/// Starts a group whose second node has the old store, checks every recorded answer, and resumes a request.
fn assert_store_replays(version: &str) {
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/{version}/store"));
    let directory = TempDir::new().unwrap();
    let node_directory = directory.path().join("data/node-1");
    fs::create_dir_all(&node_directory).unwrap();
    for name in ["requests.sqlite3", "requests.sqlite3-wal"] {
        fs::copy(fixture_directory.join(name), node_directory.join(name)).unwrap();
    }
    let model_path = generate_model(directory.path(), "tiny");
    let group = TestGroup::start_with_model(directory, model_path, 2, &[]);
    let expected: Value = serde_json::from_slice(&fs::read(fixture_directory.join("expected.json")).unwrap()).unwrap();
    for (id, request) in expected["requests"].as_object().unwrap() {
        assert_includes(&group.send_get(0, &format!("/v1/requests/{id}")).unwrap().json().unwrap(), request);
    }
    for retry in expected["retries"].as_array().unwrap() {
        let [path, key, body] = ["path", "key", "body"].map(|name| retry[name].as_str().unwrap().to_owned());
        let request = group.client.post(group.get_url(1) + &path).header("Idempotency-Key", key);
        let response = request.header("Content-Type", "application/json").body(body).send().unwrap();
        assert_includes(&response.json().unwrap(), &retry["response"]);
    }
    let deleted_path = format!("/v1/requests/{}", expected["deleted_id"].as_str().unwrap());
    assert_eq!(group.send_get(0, &deleted_path).unwrap().status(), 404);
    let mut names = fs::read_dir(node_directory).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(!names.any(|name| name.to_string_lossy().contains("replaced")), "the old file was not erased");
    assert!(!group.read_log().contains("corrupt"));

    let (interrupted, mut token_ids) = (&expected["interrupted"], Vec::new());
    group.resume_stream(1, interrupted["id"].as_str().unwrap(), -1).read_tokens(&mut token_ids, usize::MAX);
    assert_eq!(token_ids.len(), 300);
    group.assert_equals_reference(&[(interrupted["body"].clone(), token_ids)]);
}

#[test]
fn store_of_format_1_replays_unchanged() {
    assert_store_replays("0.1.0");
}

#[test]
fn store_of_format_2_replays_unchanged() {
    assert_store_replays("0.4.0");
}
