//! Saved requests on real processes: outages, lost and corrupt disks, cancellation, and deletion.

mod support;

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use reqwest::Method;
use reqwest::blocking::Response;
use serde_json::{Value, json};
use support::{EventStream, Signal, TestGroup, create_body, generate_model, is_running, send_signal, wait_until};

/// More than a test reads before its fault, so the request is still running then.
const LONG_TOKEN_COUNT: u32 = 30_000;

/// Gives a step a duration of about 10 ms.
const SLOW_LINKS: [&str; 2] = ["--link-latency-us", "2000"];

fn get_request(group: &TestGroup, rank: usize, id: &str) -> Value {
    let response = group.send_get(rank, &format!("/v1/requests/{id}")).unwrap();
    assert_eq!(response.status(), 200);
    response.json().unwrap()
}

fn get_node_directory(group: &TestGroup, rank: usize) -> PathBuf {
    group.get_data_directory().join(format!("node-{rank}"))
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn find_files_containing(group: &TestGroup, pattern: &[u8]) -> Vec<PathBuf> {
    let mut paths = list_files(&group.get_data_directory());
    paths.retain(|path| fs::read(path).is_ok_and(|bytes| bytes.windows(pattern.len()).any(|window| window == pattern)));
    paths
}

fn kill_all_nodes(group: &TestGroup) {
    let process_ids: Vec<_> = (0..group.rank_count).map(|rank| group.get_process_id(rank)).collect();
    // No node may outlive another, or it would save its tokens at the end of the epoch.
    for signal in [Signal::STOP, Signal::KILL] {
        process_ids.iter().for_each(|&process_id| send_signal(process_id, signal));
    }
    wait_until("all nodes have ended", || !process_ids.iter().any(|&process_id| is_running(process_id)));
}

fn wait_until_idle(group: &TestGroup) {
    wait_until("the scheduler is idle", || {
        let scheduler = &group.get_cluster_status(0)["scheduler"];
        scheduler["sessions"] == json!([]) && scheduler["queued_count"] == 0 && scheduler["reserved_page_count"] == 0
    });
}

fn post_with_key(group: &TestGroup, rank: usize, key: &str, body: &Value) -> Response {
    let request = group.client.post(group.get_url(rank) + "/v1/completions").header("Idempotency-Key", key);
    request.json(body).send().unwrap()
}

/// A request with the tokens that its client has received.
struct Session {
    body: Value,
    stream: EventStream,
    token_ids: Vec<u32>,
}

/// Starts one request on each node, and reads a different number of tokens from each, 0 from the last.
fn start_sessions(group: &TestGroup, token_count: u32) -> Vec<Session> {
    let start_session = |rank: usize| {
        let body = create_body(rank as u32, 70 + 30 * rank as u32, token_count);
        let (mut stream, mut token_ids) = (group.open_stream(rank, &body), Vec::new());
        stream.read_tokens(&mut token_ids, group.rank_count - 1 - rank);
        Session { body, stream, token_ids }
    };
    (0..group.rank_count).map(start_session).collect()
}

/// Resumes each request after its last received index, and compares the whole output with the reference.
fn finish_sessions(group: &TestGroup, sessions: Vec<Session>) {
    let mut records = Vec::new();
    for (index, Session { body, stream, mut token_ids }) in sessions.into_iter().enumerate() {
        let mut stream =
            group.resume_stream((index + 1) % group.rank_count, &stream.request_id, token_ids.len() as i64 - 1);
        stream.read_tokens(&mut token_ids, usize::MAX);
        assert_eq!(body["max_tokens"], token_ids.len());
        records.push((body, token_ids));
    }
    group.assert_equals_reference(&records);
}

#[test]
fn one_surviving_disk_of_eight_completes_every_acknowledged_request() {
    let mut group = TestGroup::start(8, &[&SLOW_LINKS[..], &["--no-restart"]].concat());
    let sessions = start_sessions(&group, 400);
    kill_all_nodes(&group);
    group.stop();
    (0..8).filter(|&rank| rank != 5).for_each(|rank| fs::remove_dir_all(get_node_directory(&group, rank)).unwrap());
    group.restart(8, &[]);
    for session in &sessions {
        wait_until("the request completes without a client", || {
            get_request(&group, 2, &session.stream.request_id)["status"] == "completed"
        });
    }
    finish_sessions(&group, sessions);
}

#[test]
fn seven_nodes_continue_the_requests_of_eight() {
    let mut group = TestGroup::start(8, &SLOW_LINKS);
    let sessions = start_sessions(&group, 400);
    assert_eq!(get_request(&group, 0, &sessions[7].stream.request_id)["status"], "running");
    group.restart(7, &[]);
    for session in &sessions {
        assert_ne!(get_request(&group, 6, &session.stream.request_id)["status"], "interrupted");
    }
    finish_sessions(&group, sessions);
}

#[test]
fn corrupt_store_is_replaced_and_becomes_a_full_copy() {
    let mut group = TestGroup::start(3, &SLOW_LINKS);
    let sessions = start_sessions(&group, 300);
    group.stop();
    let path = get_node_directory(&group, 0).join("requests.sqlite3");
    let mut bytes = fs::read(&path).unwrap();
    bytes[..2048].fill(0xa5);
    fs::write(&path, bytes).unwrap();
    let _ = fs::remove_file(path.with_extension("sqlite3-wal"));
    group.restart(3, &SLOW_LINKS);
    assert!(group.read_log().contains("the request store is corrupt"));
    wait_until("the corrupt file is removed", || {
        !list_files(&group.get_data_directory()).iter().any(|path| path.to_string_lossy().contains("corrupt"))
    });
    group.restart(1, &[]);
    finish_sessions(&group, sessions);
}

#[test]
fn changed_model_ends_a_saved_request_explicitly() {
    let mut group = TestGroup::start(2, &SLOW_LINKS);
    let mut stream = group.open_stream(1, &create_body(1, 20, LONG_TOKEN_COUNT));
    stream.read_tokens(&mut Vec::new(), 5);
    group.model_path = generate_model(group.directory.path(), "tiny-moe");
    group.restart(2, &[]);
    let events: Vec<_> = group.resume_stream(0, &stream.request_id, -1).collect();
    let error = &events.last().unwrap()["error"];
    assert_eq!((&error["code"], &error["retryable"]), (&json!("model_changed"), &json!(false)));
    assert_eq!(error["last_delivered_index"], events.len() as i64 - 2);
}

#[test]
fn errors_report_the_tokens_that_a_power_loss_and_a_model_change_have_lost() {
    let mut group = TestGroup::start(2, &[&SLOW_LINKS[..], &["--no-restart"]].concat());
    let body = json!({"input": "Hi", "max_output_tokens": LONG_TOKEN_COUNT, "ignore_eos": true, "stream": true});
    let mut stream = EventStream::new(group.send_post(1, "/v1/responses", &body));
    let id = stream.request_id.clone();
    // The files of this moment are what the power loss leaves.
    let process_ids = [0, 1].map(|rank| group.get_process_id(rank));
    process_ids.iter().for_each(|&process_id| send_signal(process_id, Signal::STOP));
    let list_store_files = || {
        let paths = list_files(&group.get_data_directory()).into_iter();
        Vec::from_iter(paths.filter(|path| path.file_stem().is_some_and(|stem| stem == "requests")))
    };
    let paths = list_store_files();
    let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    process_ids.iter().for_each(|&process_id| send_signal(process_id, Signal::CONT));
    let mut saved_index = None;
    wait_until("the group serves", || {
        let request: Value = group.send_get(0, &format!("/v1/requests/{id}")).unwrap().json().unwrap();
        saved_index = request["last_token_index"].as_i64();
        saved_index.is_some()
    });
    let lost_event = stream.find(|event| event["token_index"].as_i64() > saved_index).unwrap();
    kill_all_nodes(&group);
    list_store_files().into_iter().for_each(|path| fs::remove_file(path).unwrap());
    paths.iter().zip(contents).for_each(|(path, content)| fs::write(path, content).unwrap());
    group.restart(2, &["--kv-type", "k16v16"]);

    let (index, number) = (lost_event["token_index"].as_i64().unwrap(), &lost_event["sequence_number"]);
    let request = get_request(&group, 0, &id);
    assert!(request["last_token_index"].as_i64().unwrap() < index);
    let index_resume = group.resume_stream(1, &id, index).last().unwrap();
    assert_eq!(index_resume["error"]["last_delivered_index"], index);
    let path = format!("/v1/responses/{id}?stream=true&starting_after={number}");
    let number_resume: Value = group.send_get(1, &path).unwrap().json().unwrap();
    assert_eq!(&number_resume["error"]["last_sequence_number"], number);
    for error in [&request, &request["result"], &index_resume, &number_resume].map(|body| &body["error"]) {
        assert_eq!((&error["code"], &error["may_have_lost_tokens"]), (&json!("model_changed"), &json!(true)));
        assert!(error["message"].as_str().unwrap().contains("may lack its last delivered tokens"), "{error}");
    }
}

#[test]
fn changed_precision_replays_a_completed_request_and_continues_no_other() {
    let mut group = TestGroup::start(2, &SLOW_LINKS);
    let (mut completed_stream, mut token_ids) = (group.open_stream(0, &create_body(1, 20, 30)), Vec::new());
    completed_stream.read_tokens(&mut token_ids, usize::MAX);
    let running_stream = group.open_stream(1, &create_body(2, 20, LONG_TOKEN_COUNT));
    group.restart(2, &["--precision", "high", "--kv-type", "k12v8"]);
    let mut replayed_ids = Vec::new();
    group.resume_stream(1, &completed_stream.request_id, -1).read_tokens(&mut replayed_ids, usize::MAX);
    assert_eq!((replayed_ids.len(), &replayed_ids), (30, &token_ids));
    let last_event = group.resume_stream(0, &running_stream.request_id, -1).last().unwrap();
    assert_eq!(last_event["error"]["code"], "model_changed");
}

#[test]
fn permanent_loss_ends_the_stream_with_an_error_that_names_its_last_index() {
    let mut group = TestGroup::start(3, &[&SLOW_LINKS[..], &["--no-restart", "--outage-grace-s", "3"]].concat());
    let body = create_body(1, 50, 600);
    let response = group.send_post(1, "/v1/completions", &body);
    let id = response.headers()["x-request-id"].to_str().unwrap().to_owned();
    let (mut token_ids, mut comment_count, mut last_event) = (Vec::new(), 0, Value::Null);
    for line in BufReader::new(response).lines().map(Result::unwrap) {
        comment_count += usize::from(line.starts_with(':') && token_ids.len() >= 42);
        let Some(data) = line.strip_prefix("data: ") else { continue };
        last_event = serde_json::from_str(data).expect("a failed stream has no [DONE]");
        assert!(last_event["choices"][0]["finish_reason"].is_null());
        token_ids.extend(last_event["choices"][0]["token_id"].as_u64().map(|token_id| token_id as u32));
        if last_event["choices"][0]["token_index"] == 41 {
            group.kill_node(2);
        }
    }
    assert!(comment_count > 0, "the stream had no keep-alive during the grace period");
    let error = &last_event["error"];
    assert_eq!((&error["request_id"], &error["retryable"]), (&json!(id), &json!(true)));
    assert_eq!(error["last_delivered_index"], token_ids.len() - 1);
    let unknown_path = format!("/v1/requests/req-{}", "0".repeat(32));
    for response in [group.send_post(0, "/v1/completions", &body), group.send_get(1, &unknown_path).unwrap()] {
        assert!(response.status() == 503 && response.headers().contains_key("retry-after"));
    }
    group.restart(3, &[]);
    group.resume_stream(2, &id, token_ids.len() as i64 - 1).read_tokens(&mut token_ids, usize::MAX);
    assert_eq!(token_ids.len(), 600);
    group.assert_equals_reference(&[(body, token_ids)]);
}

#[test]
fn unseeded_stream_with_logprobs_continues_across_a_leader_crash_and_replays_equally() {
    let group = TestGroup::start(3, &SLOW_LINKS);
    let mut body = create_body(1, 50, 200);
    (body["seed"], body["logprobs"]) = (Value::Null, json!(3));
    let mut stream = group.open_stream(1, &body);
    let mut events: Vec<_> = stream.by_ref().take(20).collect();
    group.kill_node(0);
    events.extend(stream.by_ref());
    assert_eq!(events.len(), 201);
    assert!(events[199]["choices"][0]["logprobs"].is_object());
    let timings = events[200].as_object_mut().unwrap().remove("timings").unwrap();
    assert!(timings["outage_ms"].as_u64() > Some(0), "{timings}");
    assert_eq!(group.resume_stream(0, &stream.request_id, 9).collect::<Vec<_>>(), events[10..]);
}

#[test]
fn closed_connection_stops_compute_and_a_retry_with_its_key_continues_the_same_request() {
    let group = TestGroup::start(2, &SLOW_LINKS);
    let body = create_body(3, 500, 500);
    let mut stream = EventStream::new(post_with_key(&group, 1, "draft-1", &body));
    stream.read_tokens(&mut Vec::new(), 3);
    let id = stream.request_id.clone();
    drop(stream);
    wait_until("the request is interrupted", || get_request(&group, 0, &id)["status"] == "interrupted");
    wait_until_idle(&group);
    assert!(get_request(&group, 0, &id)["last_delivered_index"].as_i64().unwrap() >= 2);
    assert_eq!(post_with_key(&group, 0, "draft-1", &create_body(4, 500, 500)).status(), 409);

    let (mut stream, mut token_ids) = (EventStream::new(post_with_key(&group, 0, "draft-1", &body)), Vec::new());
    stream.read_tokens(&mut token_ids, usize::MAX);
    assert_eq!((&stream.request_id, token_ids.len()), (&id, 500));
    wait_until_idle(&group);
    let prefill_token_total = group.get_cluster_status(0)["scheduler"]["prefill_token_total"].as_u64().unwrap();
    assert!(prefill_token_total < 600, "the retry repeated the prefill: {prefill_token_total} tokens");
    group.assert_equals_reference(&[(body, token_ids)]);
}

#[test]
fn cancellation_stops_queued_prefilling_and_decoding_requests_permanently() {
    let options = [&SLOW_LINKS[..], &["--peak-sessions", "1", "--min-tokens-per-s", "100000"]].concat();
    let mut group = TestGroup::start(2, &options);
    let mut decoding = group.open_stream(0, &create_body(1, 10, LONG_TOKEN_COUNT));
    decoding.read_tokens(&mut Vec::new(), 2);
    let prefilling = group.open_stream(1, &create_body(2, 60_000, 10));
    let queued = group.open_stream(1, &create_body(3, 10, 10));
    wait_until("one request is queued", || {
        let scheduler = &group.get_cluster_status(0)["scheduler"];
        scheduler["queued_count"] == 1 && scheduler["sessions"].as_array().unwrap().len() == 2
    });
    let mut ids = Vec::new();
    for stream in [queued, prefilling, decoding] {
        ids.push(stream.request_id.clone());
        let response = group.send_post(0, &format!("/v1/requests/{}/cancel", stream.request_id), &json!({}));
        assert_eq!(response.json::<Value>().unwrap()["status"], "cancelled");
        assert_eq!(stream.last().unwrap()["error"]["code"], "request_cancelled");
    }
    wait_until_idle(&group);
    kill_all_nodes(&group);
    group.restart(2, &options);
    assert!(ids.iter().all(|id| get_request(&group, 1, id)["status"] == "cancelled"));
    wait_until_idle(&group);
}

#[test]
fn cancellation_after_all_nodes_died_keeps_the_delivered_tokens() {
    let mut group = TestGroup::start(2, &SLOW_LINKS);
    let (mut stream, mut delivered_ids) = (group.open_stream(0, &create_body(1, 10, LONG_TOKEN_COUNT)), Vec::new());
    stream.read_tokens(&mut delivered_ids, 100);
    kill_all_nodes(&group);
    group.restart(2, &SLOW_LINKS);
    let response = group.send_post(1, &format!("/v1/requests/{}/cancel", stream.request_id), &json!({}));
    assert!(["cancelling", "cancelled"].contains(&response.json::<Value>().unwrap()["status"].as_str().unwrap()));
    let (mut replay, mut kept_ids) = (group.resume_stream(1, &stream.request_id, -1), Vec::new());
    replay.read_tokens(&mut kept_ids, delivered_ids.len());
    assert_eq!(kept_ids, delivered_ids);
    assert_eq!(replay.last().unwrap()["error"]["code"], "request_cancelled");
    wait_until_idle(&group);
}

const FREE_TOKEN_COUNT: usize = 20;

/// Cancels a request under `schema` after a crash, where the KV has room for `FREE_TOKEN_COUNT` of its tokens. Returns the
/// number of tokens that it keeps, which must start with the delivered ones, and the code of its error.
fn cancel_near_kv_capacity(
    schema: Value,
    frequency_penalty: u32,
    biases: &[(&str, u32)],
    expected_status: &str,
) -> (usize, Value) {
    let options = [&SLOW_LINKS[..], &["--kv-memory", "64KiB"]].concat();
    let mut group = TestGroup::start(2, &options);
    let tokenize_text = |text| group.send_post(0, "/tokenize", &json!({"prompt": text})).json::<Value>().unwrap();
    let kv_token_capacity = tokenize_text("9")["max_model_len"].as_u64().unwrap() as u32;
    let mut body = create_body(2, kv_token_capacity - FREE_TOKEN_COUNT as u32, LONG_TOKEN_COUNT);
    body["frequency_penalty"] = json!(frequency_penalty);
    for &(text, bias) in biases {
        body["logit_bias"][tokenize_text(text)["tokens"][0].to_string()] = json!(bias);
    }
    body["response_format"] = json!({"type": "json_schema", "json_schema": {"name": "ratings", "schema": schema}});
    body["ignore_eos"] = json!(false);
    let (mut stream, mut delivered_ids) = (group.open_stream(0, &body), Vec::new());
    stream.read_tokens(&mut delivered_ids, 1);
    kill_all_nodes(&group);
    group.restart(2, &options);
    assert!(
        group.send_post(1, &format!("/v1/requests/{}/cancel", stream.request_id), &json!({})).status().is_success()
    );
    wait_until("the request has ended", || get_request(&group, 1, &stream.request_id)["status"] == expected_status);
    let (mut replay, mut kept_ids) = (group.resume_stream(1, &stream.request_id, -1), Vec::new());
    replay.read_tokens(&mut kept_ids, delivered_ids.len());
    assert_eq!(kept_ids, delivered_ids);
    let last_event = replay.last().unwrap();
    let last_index = last_event["error"]["last_delivered_index"].as_u64().unwrap();
    (last_index as usize + 1, last_event["error"]["code"].clone())
}

/// The model prefers a digit above the maximum, so the first number starts with a run of tentative tokens. The request fails
/// at the end of that run, which it must reach.
#[test]
fn cancellation_after_a_crash_finishes_although_tentative_tokens_exceed_the_kv_capacity() {
    let schema = json!({"type": "array", "items": {"type": "number", "minimum": 1, "maximum": 5}, "minItems": 50});
    // The penalty ends the run with `x` after about 22 tokens, before the limit at which an undecided number fails.
    let biases = [("9", 100), ("x", 57), ("[", 50), (",", 50), ("1", 25)];
    assert_eq!(cancel_near_kv_capacity(schema, 2, &biases, "failed"), (1, json!("constraint_failed")));
}

/// In `[{"aaa":1},...`, each `}` replaces a tentative comma, also the last token for which the KV has room.
#[test]
fn cancellation_after_a_crash_keeps_the_substitutes_of_tentative_tokens_up_to_the_kv_capacity() {
    let item = json!({"type": "object", "properties": {"aaa": {"type": "integer"}}, "required": ["aaa"], "additionalProperties": false});
    let schema = json!({"type": "array", "items": item});
    let biases = [(",", 100), ("[", 50), ("{", 50), ("\"", 50), ("a", 50), (":", 50), ("1", 50), ("}", 25)];
    assert_eq!(
        cancel_near_kv_capacity(schema, 0, &biases, "cancelled"),
        (FREE_TOKEN_COUNT, json!("request_cancelled"))
    );
}

/// The test plays the crash: it kills a node each time the request reports that its prefill has started.
#[test]
fn request_that_crashes_a_node_fails_and_another_completes() {
    // Pages that reach the disk before the signal would add progress lines to each later start, and so more crashes.
    let mut group = TestGroup::start(2, &[&SLOW_LINKS[..], &["--kv-disk", "0"]].concat());
    let body = create_body(1, 10, 400);
    let unaffected_session = Session { stream: group.open_stream(0, &body), body, token_ids: Vec::new() };
    let response = group.send_post(0, "/v1/completions", &create_body(2, 30_000, 10));
    let mut lines = BufReader::new(response)
        .lines()
        .map(Result::unwrap)
        .filter(|line| line.contains('{') && !line.starts_with(": queued"));
    let mut crash_count = 0;
    let last_line = loop {
        let line = lines.next().unwrap();
        if !line.starts_with(": progress") {
            break line;
        }
        group.kill_node(1);
        group.wait_until_serving();
        crash_count += 1;
        assert!(crash_count < 30, "the request is not isolated");
    };
    assert!(last_line.contains("request_crashed_group") && crash_count >= 7, "{crash_count} crashes: {last_line}");
    println!("{crash_count} crashes");
    finish_sessions(&group, vec![unaffected_session]);
}

#[test]
fn another_key_sees_neither_requests_nor_idempotency_keys_nor_cache() {
    let group = TestGroup::start(2, &[]);
    let [first_key, second_key] = ["alice", "bob"].map(|name| {
        let mut command = support::create_command();
        command.args(["keys", "create", name, "--name", "node-1", "--config"]);
        let output = command.arg(group.get_data_directory().join("cluster.toml")).output().unwrap();
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    });
    let create_request =
        |method: Method, path: &str, key: &str| group.client.request(method, group.get_url(0) + path).bearer_auth(key);
    wait_until("the leader has both keys", || {
        let get_status = |key: &str| create_request(Method::GET, "/v1/models", key).send().unwrap().status();
        get_status("wrong") == 401 && get_status(&second_key) == 200
    });
    let mut body = create_body(1, 200, 3);
    body["stream"] = json!(false);
    let complete_prompt = |key: &str, idempotency_key: &str| {
        let request = create_request(Method::POST, "/v1/completions", key).header("Idempotency-Key", idempotency_key);
        let reply: Value = request.json(&body).send().unwrap().json().unwrap();
        (reply["id"].as_str().unwrap().to_owned(), reply["usage"]["prompt_tokens_details"]["cached_tokens"].clone())
    };
    let (id, _) = complete_prompt(&first_key, "1");
    assert_ne!(complete_prompt(&first_key, "2").1, 0);
    let (other_id, cached_token_count) = complete_prompt(&second_key, "1");
    assert!(other_id != id && cached_token_count == 0);
    for (method, suffix) in
        [(Method::GET, ""), (Method::GET, "/stream"), (Method::POST, "/cancel"), (Method::DELETE, "")]
    {
        for (key, status) in [(&second_key, 404), (&first_key, 200)] {
            assert_eq!(
                create_request(method.clone(), &format!("/v1/requests/{id}{suffix}"), key).send().unwrap().status(),
                status
            );
        }
    }
}

#[test]
fn queued_stream_is_acknowledged_and_gets_keep_alives() {
    let group =
        TestGroup::start(2, &[&SLOW_LINKS[..], &["--peak-sessions", "1", "--min-tokens-per-s", "100000"]].concat());
    let mut running = group.open_stream(0, &create_body(1, 10, LONG_TOKEN_COUNT));
    running.read_tokens(&mut Vec::new(), 1);
    let mut lines =
        BufReader::new(group.send_post(1, "/v1/completions", &create_body(2, 10, 3))).lines().map(Result::unwrap);
    assert!(lines.by_ref().filter(|line| !line.is_empty()).take(2).all(|line| line.starts_with(':')));
    drop(running);
    assert_eq!(lines.filter(|line| line.contains("token_index")).count(), 3);
}

#[test]
fn client_text_is_only_in_private_files_until_deletion_or_expiry() {
    const CANARY: &str = "zq7canary4xk";
    let options = ["--log-level", "trace"];
    let mut group = TestGroup::start(3, &[&SLOW_LINKS[..], &options].concat());
    // A token ID below 128 is saved as one byte, so the stored prompt spells the canary, as does the stop string.
    let canary_ids: Vec<u32> = CANARY.bytes().map(u32::from).collect();
    let mut body = create_body(1, 0, 150);
    (body["prompt"], body["stop"]) = (json!(canary_ids.repeat(20)), json!(CANARY));
    let mut observed = String::new();
    for malformed_body in [
        format!(r#"{{"prompt": "{CANARY}" {CANARY}"#),
        json!({"prompt": CANARY, "temperature": CANARY}).to_string(),
        json!({"prompt": canary_ids.repeat(6000)}).to_string(),
        json!({"messages": [{"role": CANARY, "content": CANARY}]}).to_string(),
    ] {
        let path = if malformed_body.contains("messages") { "/v1/chat/completions" } else { "/v1/completions" };
        let request = group.client.post(group.get_url(1) + path).header("content-type", "application/json");
        let response = request.body(malformed_body).send().unwrap();
        assert_eq!(response.status(), 400);
        observed += &response.text().unwrap();
    }
    let mut stream = EventStream::new(post_with_key(&group, 1, CANARY, &body));
    stream.read_tokens(&mut Vec::new(), 5);
    group.kill_node(2);
    assert_eq!(stream.by_ref().last().unwrap()["choices"][0]["finish_reason"], "length");

    let paths = find_files_containing(&group, CANARY.as_bytes());
    assert!((0..3).all(|rank| paths.iter().any(|path| path.starts_with(get_node_directory(&group, rank)))));
    assert!(paths.iter().all(|path| fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0));
    let count_cached_tokens = |group: &TestGroup| {
        let mut body = body.clone();
        (body["stream"], body["max_tokens"]) = (json!(false), json!(1));
        let reply: Value = group.send_post(0, "/v1/completions", &body).json().unwrap();
        (reply["id"].as_str().unwrap().to_owned(), reply["usage"]["prompt_tokens_details"]["cached_tokens"].clone())
    };
    let (second_id, cached_token_count) = count_cached_tokens(&group);
    assert_ne!(cached_token_count, 0);
    for id in [&stream.request_id, &second_id] {
        assert_eq!(group.client.delete(format!("{}/v1/requests/{id}", group.get_url(2))).send().unwrap().status(), 200);
        assert_eq!(group.send_get(0, &format!("/v1/requests/{id}")).unwrap().status(), 404);
    }
    assert_eq!(find_files_containing(&group, CANARY.as_bytes()), [] as [PathBuf; 0]);
    assert_eq!(count_cached_tokens(&group).1, 0, "the deletion left the prompt in the prefix cache");
    for path in ["/metrics", "/v1/cluster"] {
        observed += &group.send_get(0, path).unwrap().text().unwrap();
    }

    assert!(!find_files_containing(&group, CANARY.as_bytes()).is_empty());
    group.restart(3, &[&options[..], &["--request-retention-s", "1"]].concat());
    wait_until("the last request has expired", || find_files_containing(&group, CANARY.as_bytes()).is_empty());
    observed += &group.read_log();
    let id_list = canary_ids[..4].iter().map(u32::to_string).collect::<Vec<_>>().join(",");
    assert!(!observed.contains(CANARY) && !observed.replace(' ', "").contains(&id_list));
    if cfg!(target_os = "linux") {
        let limits = fs::read_to_string(format!("/proc/{}/limits", group.get_process_id(0))).unwrap();
        let core_limit = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
        let is_inherited_limit_zero = rustix::process::getrlimit(rustix::process::Resource::Core).maximum == Some(0);
        let expected_limit = if is_inherited_limit_zero { "0" } else { "1" };
        assert_eq!(core_limit.split_whitespace().take(2).collect::<Vec<_>>(), [expected_limit; 2]);
    }
}
