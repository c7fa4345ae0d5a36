//! Request stores that older versions wrote. The scripts in `fixtures` recorded each with that version's answers.

mod support;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use reqwest::blocking::Response;
use serde_json::Value;
use support::{EventStream, TestGroup, generate_model, wait_until};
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

fn send_retry(group: &TestGroup, call: &Value) -> Response {
    let [path, key, body] = ["path", "key", "body"].map(|name| call[name].as_str().unwrap().to_owned());
    let request = group.client.post(group.get_url(1) + &path).header("Idempotency-Key", key);
    request.header("Content-Type", "application/json").body(body).send().unwrap()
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
        assert_includes(&send_retry(&group, retry).json().unwrap(), &retry["response"]);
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

/// The count of cached tokens in a request that continues depends on the order in which the requests run.
fn remove_usage(mut event: Value) -> Value {
    for pointer in ["/usage", "/response/usage"] {
        event.pointer_mut(pointer).map(Value::take);
    }
    event
}

/// Checks the status and the events of each choice, an idempotent retry, and then the deletion of the call.
fn assert_call_replays(group: &TestGroup, call: &Value) {
    let ids: Vec<&str> = call["ids"].as_array().unwrap().iter().map(|id| id.as_str().unwrap()).collect();
    let read_request = |id: &str| group.send_get(0, &format!("/v1/requests/{id}")).unwrap();
    if call["status"] != "deleted" {
        let expected_status = call["status"].as_str().filter(|&status| status != "running").unwrap_or("completed");
        let convert_event = if call["status"] == "completed" { std::convert::identity } else { remove_usage };
        let mut event_count = 0;
        for (id, events) in ids.iter().zip(call["events"].as_array().unwrap()) {
            wait_until(&format!("{id} is {expected_status}"), || {
                read_request(id).json::<Value>().unwrap()["status"] == expected_status
            });
            let expected_events = Vec::from_iter(events.as_array().unwrap().iter().cloned().map(convert_event));
            assert_eq!(
                Vec::from_iter(group.resume_stream(1, id, -1).map(convert_event)),
                expected_events,
                "{}",
                call["body"]
            );
            event_count += expected_events.len();
        }
        let retry = EventStream::new(send_retry(group, call));
        assert_eq!(retry.request_id, ids[0]);
        assert_eq!(retry.count(), event_count);
        let deletion = group.client.delete(format!("{}/v1/requests/{}", group.get_url(0), ids[0]));
        assert_eq!(deletion.send().unwrap().status(), 200);
    }
    assert!(ids.iter().all(|id| read_request(id).status() == 404));
}

/// Starts a group on the files that a group of `version` left when it was killed. Also returns its recorded calls.
fn restart_killed_group(version: &str, keeps_token_log: bool, options: &[&str]) -> (TestGroup, Vec<Value>) {
    restart_killed_nodes(version, &["node-0", "node-1"], keeps_token_log, options)
}

/// Like `restart_killed_group`, but only `node_names` get the files.
fn restart_killed_nodes(
    version: &str,
    node_names: &[&str],
    keeps_token_log: bool,
    options: &[&str],
) -> (TestGroup, Vec<Value>) {
    let (fixtures, directory) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures"), TempDir::new().unwrap());
    let recording = fixtures.join(version).join("replies");
    for node_name in node_names {
        let node_directory = directory.path().join("data").join(node_name);
        fs::create_dir_all(&node_directory).unwrap();
        let entries = fs::read_dir(&recording).unwrap().map(Result::unwrap);
        let is_token_log = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().starts_with("requests.tokens");
        for entry in entries.filter(|entry| keeps_token_log || !is_token_log(entry)) {
            fs::copy(entry.path(), node_directory.join(entry.file_name())).unwrap();
        }
    }
    let lines = fs::read_to_string(recording.join("expected.jsonl")).unwrap();
    let calls = lines.lines().map(|line| line.parse().unwrap()).collect();
    (TestGroup::start_with_model(directory, fixtures.join("scripted.gguf"), 2, options), calls)
}

fn assert_killed_group_replays(version: &str) {
    let (group, calls) = restart_killed_group(version, true, &[]);
    calls.iter().for_each(|call| assert_call_replays(&group, call));
    assert!(!group.read_log().contains("corrupt"));
}

#[test]
fn requests_of_version_0_4_0_replay_and_continue_with_the_same_events() {
    assert_killed_group_replays("0.4.0");
}

#[test]
fn requests_of_version_0_5_0_replay_and_continue_with_the_same_events() {
    assert_killed_group_replays("0.5.0");
}

#[test]
fn requests_of_version_0_6_0_replay_and_continue_with_the_same_events_and_usage() {
    assert_killed_group_keeps_usage("0.6.0", include_str!("fixtures/0.6.0/replies/usage.json"));
}

#[test]
fn requests_of_version_0_7_0_replay_and_continue_with_the_same_events_and_usage() {
    assert_killed_group_keeps_usage("0.7.0", include_str!("fixtures/0.7.0/replies/usage.json"));
}

#[test]
fn requests_of_version_0_8_0_replay_and_continue_with_the_same_events_and_usage() {
    assert_killed_group_keeps_usage("0.8.0", include_str!("fixtures/0.8.0/replies/usage.json"));
}

/// The leader starts empty. After the upgrade, its copy becomes the only one.
fn assert_only_store_opens_whole(version: &str) {
    let (mut group, calls) = restart_killed_nodes(version, &["node-1"], true, &[]);
    for status in ["completed", "interrupted", "running", "deleted"] {
        assert!(calls.iter().any(|call| call["status"] == status), "the fixture of {version} has no {status} request");
    }
    let saved_calls = calls.iter().filter(|call| call["status"] != "deleted");
    let expected_ids =
        BTreeSet::from_iter(saved_calls.flat_map(|call| call["ids"].as_array().unwrap()).map(Value::to_string));
    let list_ids = |group: &TestGroup| {
        let listing: Value = group.send_get(0, "/v1/requests?limit=1000").unwrap().json().unwrap();
        BTreeSet::from_iter(listing["data"].as_array().unwrap().iter().map(|request| request["id"].to_string()))
    };
    assert_eq!(list_ids(&group), expected_ids);
    group.stop();
    fs::remove_dir_all(group.directory.path().join("data/node-1")).unwrap();
    group.restart(2, &[]);
    assert_eq!(list_ids(&group), expected_ids);
    calls.iter().for_each(|call| assert_call_replays(&group, call));
    assert!(!group.read_log().contains("corrupt"));
}

#[test]
fn only_store_of_version_0_4_0_opens_whole_and_reaches_an_empty_node() {
    assert_only_store_opens_whole("0.4.0");
}

#[test]
fn only_store_of_version_0_6_0_opens_whole_and_reaches_an_empty_node() {
    assert_only_store_opens_whole("0.6.0");
}

#[test]
fn only_store_of_version_0_7_0_opens_whole_and_reaches_an_empty_node() {
    assert_only_store_opens_whole("0.7.0");
}

#[test]
fn only_store_of_version_0_8_0_opens_whole_and_reaches_an_empty_node() {
    assert_only_store_opens_whole("0.8.0");
}

fn assert_killed_group_keeps_usage(version: &str, usage_json: &str) {
    let (mut group, calls) = restart_killed_group(version, true, &[]);
    calls.iter().for_each(|call| assert_call_replays(&group, call));
    let get_counts = |usage: Value| {
        let select_fields = |total: &Value| {
            ["requests", "prompt_tokens", "completion_tokens"].map(|name| total[name].as_u64().unwrap())
        };
        Vec::from_iter(usage["data"].as_array().unwrap().iter().map(select_fields))
    };
    let expected_counts = get_counts(usage_json.parse().unwrap());
    // The totals then come from the saved usage marker and tombstones.
    group.restart(2, &[]);
    assert_eq!(
        get_counts(group.send_get(0, "/v1/usage?from=2020-01-01&to=2999-01-01").unwrap().json().unwrap()),
        expected_counts
    );
    assert!(!group.read_log().contains("corrupt"));
}

#[test]
fn token_logs_of_old_versions_supply_the_tokens_that_their_stores_lack() {
    ["0.5.0", "0.6.0", "0.7.0", "0.8.0"].into_iter().for_each(assert_token_log_supplies_tokens);
}

/// With another KV type, no token can be generated again, so a stream has only those of the files.
fn assert_token_log_supplies_tokens(version: &str) {
    let [stored_count, logged_count] = [false, true].map(|keeps_token_log| {
        let (group, calls) = restart_killed_group(version, keeps_token_log, &["--kv-type", "k8v8"]);
        let call = calls.iter().find(|call| call["status"] == "running").unwrap();
        let mut events = Vec::from_iter(group.resume_stream(1, call["ids"][0].as_str().unwrap(), -1));
        assert_eq!(events.pop().unwrap()["error"]["code"], "model_changed");
        assert_eq!(events, call["events"][0].as_array().unwrap()[..events.len()]);
        events.len()
    });
    assert!(logged_count > stored_count, "{logged_count} tokens with the log, and {stored_count} without");
}
