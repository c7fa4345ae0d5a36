//! A model with recurrent layers on real processes.

mod support;

use std::fs;

use serde_json::Value;
use support::{Signal, TestGroup, create_body, is_running, send_signal, wait_until};
use tempfile::TempDir;

fn start_group(rank_count: usize) -> TestGroup {
    TestGroup::start_with_model(TempDir::new().unwrap(), "generated:tiny-delta".into(), rank_count, &[])
}

#[test]
fn streams_equal_the_reference_across_a_crash() {
    let group = start_group(4);
    let bodies = [create_body(2, 20, 600), create_body(3, 150, 600)];
    let mut streams = bodies.each_ref().map(|body| (group.open_stream(0, body), Vec::new()));
    streams.iter_mut().for_each(|(stream, token_ids)| stream.read_tokens(token_ids, 70));
    group.kill_node(3);
    streams.iter_mut().for_each(|(stream, token_ids)| stream.read_tokens(token_ids, usize::MAX));
    let records: Vec<_> = bodies.into_iter().zip(streams.map(|(_, token_ids)| token_ids)).collect();
    assert!(records.iter().all(|(_, token_ids)| token_ids.len() == 600));
    group.assert_equals_reference(&records);
}

/// Returns the request ID and the cached token count of a prompt that begins with a document of 700 tokens.
fn ask_about_document(group: &TestGroup, prompt_token_count: u32) -> (String, u64) {
    let mut body = create_body(1, prompt_token_count, 3);
    body["stream"] = false.into();
    let response: Value = group.send_post(0, "/v1/completions", &body).json().unwrap();
    let token_ids = serde_json::from_value(response["choices"][0]["token_ids"].clone()).unwrap();
    group.assert_equals_reference(&[(body, token_ids)]);
    let cached_token_count = response["usage"]["prompt_tokens_details"]["cached_tokens"].as_u64().unwrap();
    (response["id"].as_str().unwrap().to_owned(), cached_token_count)
}

#[test]
fn snapshot_survives_a_kill_and_is_erased_with_its_last_request() {
    let mut group = start_group(2);
    let count_page_files = |group: &TestGroup| -> usize {
        let directories = [0, 1].map(|rank| group.get_data_directory().join(format!("node-{rank}/kv-pages")));
        directories.iter().map(|directory| fs::read_dir(directory).map_or(0, Iterator::count)).sum()
    };
    let (request_ids, cached_counts): (Vec<_>, Vec<_>) =
        [700, 700, 300, 300].map(|token_count| ask_about_document(&group, token_count)).into_iter().unzip();
    // The third prompt ends where no snapshot is.
    assert_eq!(cached_counts, [0, 640, 0, 256]);

    // Each node has 10 pages of one KV head, and 2 snapshots of 16 delta heads.
    let is_written = |node: &Value| {
        node["statistics"]["disk"]["is_writing"] == false && node["statistics"]["disk"]["written_page_total"] == 42
    };
    wait_until("the pages are written", || {
        group.get_cluster_status(0)["nodes"].as_array().unwrap().iter().all(is_written)
    });
    let process_ids = [0, 1].map(|rank| group.get_process_id(rank));
    process_ids.iter().for_each(|&process_id| send_signal(process_id, Signal::KILL));
    wait_until("all nodes have ended", || !process_ids.iter().any(|&process_id| is_running(process_id)));
    group.wait_until_serving();
    let (last_request_id, cached_count) = ask_about_document(&group, 700);
    assert_eq!(cached_count, 640);

    for request_id in request_ids.iter().chain([&last_request_id]) {
        assert!(count_page_files(&group) > 0);
        let response = group.client.delete(format!("{}/v1/requests/{request_id}", group.get_url(0))).send().unwrap();
        assert!(response.status().is_success());
    }
    wait_until("the files are erased", || count_page_files(&group) == 0);
}
