//! KV pages on disk in a running group, with the default settings.

mod support;

use std::fs;

use serde_json::Value;
use support::{Signal, TestGroup, create_body, is_running, send_signal, wait_until};

const PROMPT_TOKEN_COUNT: u32 = 700;

/// 10 full pages of 4 KV heads, on both nodes.
const FILE_COUNT: usize = 80;

fn count_page_files(group: &TestGroup, rank: usize) -> usize {
    fs::read_dir(group.get_data_directory().join(format!("node-{rank}/kv-pages"))).map_or(0, Iterator::count)
}

fn wait_for_file_count(group: &TestGroup, expected: usize) {
    wait_until(&format!("the disks have {expected} files"), || {
        count_page_files(group, 0) + count_page_files(group, 1) == expected
    });
}

/// Returns the request ID and the cached token count, after a comparison with the reference.
fn ask_about_document(group: &TestGroup) -> (String, u64) {
    let mut body = create_body(1, PROMPT_TOKEN_COUNT, 3);
    body["stream"] = false.into();
    let response: Value = group.send_post(0, "/v1/completions", &body).json().unwrap();
    group.assert_equals_reference(&[(
        body,
        serde_json::from_value(response["choices"][0]["token_ids"].clone()).unwrap(),
    )]);
    let cached_token_count = response["usage"]["prompt_tokens_details"]["cached_tokens"].as_u64().unwrap();
    (response["id"].as_str().unwrap().to_owned(), cached_token_count)
}

#[test]
fn document_survives_a_kill_and_a_lost_disk_and_is_erased_with_its_last_request() {
    let mut group = TestGroup::start(2, &[]);
    let mut request_ids = vec![ask_about_document(&group).0];
    let mut assert_cached = |group: &TestGroup| {
        let (request_id, cached_token_count) = ask_about_document(group);
        assert_eq!(cached_token_count, 640);
        request_ids.push(request_id);
        wait_for_file_count(group, FILE_COUNT);
    };
    wait_for_file_count(&group, FILE_COUNT);
    let is_writing = |node: &Value| {
        node["statistics"]["disk"]["is_writing"] != false
            || node["statistics"]["disk"]["written_page_total"] != FILE_COUNT / 2
    };
    wait_until("the indexes are written", || {
        !group.get_cluster_status(0)["nodes"].as_array().unwrap().iter().any(is_writing)
    });
    let process_ids = [0, 1].map(|rank| group.get_process_id(rank));
    process_ids.iter().for_each(|&process_id| send_signal(process_id, Signal::KILL));
    wait_until("all nodes have ended", || !process_ids.iter().any(|&process_id| is_running(process_id)));
    group.wait_until_serving();
    assert_cached(&group);

    group.stop();
    fs::remove_dir_all(group.get_data_directory().join("node-0")).unwrap();
    group.restart(2, &[]);
    assert_cached(&group);

    group.restart(1, &[]);
    for request_id in &request_ids {
        assert!(count_page_files(&group, 0) > 0);
        let response = group.client.delete(format!("{}/v1/requests/{request_id}", group.get_url(0))).send().unwrap();
        assert!(response.status().is_success());
    }
    wait_for_file_count(&group, FILE_COUNT / 2);
    group.restart(2, &["--request-retention-s", "2"]);
    wait_for_file_count(&group, 0);

    // The request can expire before its comparison with the reference ends.
    std::thread::scope(|scope| {
        scope.spawn(|| wait_until("a page is written", || count_page_files(&group, 0) > 0));
        assert_eq!(ask_about_document(&group).1, 0);
    });
    wait_for_file_count(&group, 0);
}

#[test]
fn size_of_zero_erases_the_files() {
    let mut group = TestGroup::start(2, &[]);
    ask_about_document(&group);
    wait_for_file_count(&group, FILE_COUNT);
    group.restart(2, &["--kv-disk", "0"]);
    assert_eq!((ask_about_document(&group).1, count_page_files(&group, 0)), (0, 0));
}
