//! Fair shares, the queue and KV shortages on real processes.

mod support;

use std::io::{BufRead, BufReader};

use serde_json::{Value, json};
use support::{EventStream, TestGroup, create_body, create_command, wait_until};

/// Returns the `--kv-memory` of `page_count` pages.
fn format_kv_memory(group: &TestGroup, page_count: u64) -> String {
    let mut page_byte_count = None;
    wait_until("the page size is reported", || {
        page_byte_count = group.get_cluster_status(0)["nodes"][0]["statistics"]["kv_page_byte_count"].as_u64();
        page_byte_count.is_some_and(|byte_count| byte_count > 0)
    });
    (page_byte_count.unwrap() * page_count).to_string()
}

fn get_status(group: &TestGroup, id: &str) -> Value {
    group.send_get(0, &format!("/v1/requests/{id}")).unwrap().json::<Value>().unwrap()["status"].take()
}

#[test]
fn a_request_survives_a_temporary_kv_shortage() {
    let slow_links = ["--link-latency-us", "5000"];
    let mut group = TestGroup::start(2, &slow_links);
    let small_memory = format_kv_memory(&group, 4);
    let mut body = create_body(1, 400, 300);
    body["background"] = true.into();
    let (mut stream, mut token_ids) = (group.open_stream(0, &body), Vec::new());
    stream.read_tokens(&mut token_ids, 10);
    let id = stream.request_id.clone();

    // Within the grace period it waits, and other requests run.
    group.restart(2, &["--kv-memory", &small_memory]);
    assert_eq!(group.send_post(1, "/v1/completions", &create_body(2, 10, 5)).status(), 200);
    assert_eq!(get_status(&group, &id), "running");
    wait_until("max_model_len is the KV capacity", || {
        group.send_get(1, "/v1/models").unwrap().json::<Value>().unwrap()["data"][0]["max_model_len"] == 256
    });

    group.restart(2, &["--kv-memory", &small_memory, "--outage-grace-s", "1"]);
    for _ in 0..2 {
        let error = group.resume_stream(1, &id, 9).last().unwrap()["error"].take();
        assert_eq!(error["code"], "kv_capacity_exceeded");
        assert!(error["last_delivered_index"].as_i64().unwrap() >= 9);
        assert_eq!(get_status(&group, &id), "interrupted");
    }

    group.restart(2, &[]);
    group.resume_stream(1, &id, 9).read_tokens(&mut token_ids, usize::MAX);
    assert_eq!(token_ids.len(), 300);
    group.assert_equals_reference(&[(body, token_ids)]);
}

#[test]
fn a_request_that_outgrows_the_kv_memory_continues_with_more() {
    let mut group = TestGroup::start(2, &[]);
    group.restart(2, &["--kv-memory", &format_kv_memory(&group, 2)]);
    let (body, mut token_ids) = (create_body(1, 100, 200), Vec::new());
    let mut stream = group.open_stream(1, &body);
    stream.read_tokens(&mut token_ids, 28);
    let id = stream.request_id.clone();
    let error = stream.last().unwrap()["error"].take();
    assert_eq!((&error["code"], &error["last_delivered_index"]), (&json!("kv_capacity_exceeded"), &json!(27)));
    group.restart(2, &[]);
    group.resume_stream(0, &id, 27).read_tokens(&mut token_ids, usize::MAX);
    group.assert_equals_reference(&[(body, token_ids)]);
}

#[test]
fn another_owner_is_served_while_200_requests_fill_the_queue() {
    let group = TestGroup::start(2, &["--link-latency-us", "5000", "--min-tokens-per-s", "100000"]);
    let [busy_key, other_key] = ["busy", "other"].map(|owner| {
        let output = create_command()
            .args(["keys", "create", owner, "--data-dir"])
            .arg(group.get_data_directory())
            .output()
            .unwrap();
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    });
    let send_request = |key: &str, seed, token_count| {
        let body = create_body(seed, 20, token_count);
        group.client.post(group.get_url(0) + "/v1/completions").bearer_auth(key).json(&body).send().unwrap()
    };
    let mut responses: Vec<_> = (0..200).map(|seed| send_request(&busy_key, seed, 30_000)).collect();
    assert_eq!(responses.iter().filter(|response| response.status() == 429).count(), 200 - 16 - 128);
    let mut token_ids = Vec::new();
    EventStream::new(send_request(&other_key, 1000, 5)).read_tokens(&mut token_ids, usize::MAX);
    assert_eq!(token_ids.len(), 5);

    let mut lines = BufReader::new(responses.swap_remove(16 + 9)).lines().map(Result::unwrap);
    let report = lines.find_map(|line| line.strip_prefix(": queued ")?.parse::<Value>().ok()).unwrap();
    // The request that lost its slot to the other owner may still be ahead.
    assert!([10, 11].contains(&report["position"].as_u64().unwrap()), "{report}");
    assert!(report["estimated_wait_s"].as_u64().unwrap() > 0);
}

#[test]
fn the_expiry_of_old_turns_keeps_the_document_of_newer_ones() {
    let group = TestGroup::start(2, &["--request-retention-s", "2"]);
    let send_turn = |turn: u32| {
        let mut body = create_body(1, 640, 1);
        body["stream"] = false.into();
        body["prompt"].as_array_mut().unwrap().extend([json!(turn), json!(turn)]);
        let completion: Value = group.send_post(0, "/v1/completions", &body).json().unwrap();
        let cached_count = completion["usage"]["prompt_tokens_details"]["cached_tokens"].as_u64().unwrap();
        (completion["id"].as_str().unwrap().to_owned(), cached_count)
    };
    let is_expired = |id: &str| group.send_get(0, &format!("/v1/requests/{id}")).unwrap().status() == 404;
    let (first_id, _) = send_turn(1);
    let mut turns = 2..;
    wait_until("the first turn has expired", || {
        assert_eq!(send_turn(turns.next().unwrap()).1, 640);
        is_expired(&first_id)
    });
    let (last_id, cached_count) = send_turn(turns.next().unwrap());
    assert_eq!(cached_count, 640);
    wait_until("the last turn has expired", || is_expired(&last_id));
    wait_until("the cache is empty", || group.get_cluster_status(0)["scheduler"]["cached_page_count"] == 0);
}

#[test]
fn the_workload_benchmark_runs_owners_and_batch_requests() {
    let directory = tempfile::TempDir::new().unwrap();
    let create_session = |owner: u32, is_batch: bool| {
        let turns = [json!({"new_tokens": 5, "max_tokens": 4})];
        json!({"owner": owner, "batch": is_batch, "start_s": 1000, "document_id": 0, "document_tokens": 400, "turns": turns})
    };
    let workload =
        json!({"name": "owners", "seed": 1, "sessions": [create_session(1, false), create_session(2, true)]});
    let path = directory.path().join("workload.json");
    std::fs::write(&path, workload.to_string()).unwrap();
    let mut command = create_command();
    command.args([
        "bench",
        "workload",
        "--json",
        "--verify",
        "--time-scale",
        "0",
        "--ranks",
        "2",
        "--threads",
        "1",
        "--model",
    ]);
    let output = command.arg(support::generate_model(directory.path(), "tiny")).arg(path).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let summary: Value = serde_json::from_slice(output.stdout.split(|&byte| byte == b'\n').next().unwrap()).unwrap();
    assert!(summary["request_count"] == 2 && summary["batch_s"].is_number(), "{summary}");
    assert_eq!(summary["ttft_p50_s"], summary["ttft_max_s"]);
}
