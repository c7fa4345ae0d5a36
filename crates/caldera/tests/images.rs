//! Images in a running group. tests/oracle/test_images.py compares them with Transformers, in every file format.

mod support;

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use support::image_model::*;
use support::{EventStream, TestGroup, wait_until};
use tempfile::TempDir;

const CHAT_PATH: &str = "/v1/chat/completions";

fn start_group(rank_count: usize, options: &[&str]) -> TestGroup {
    let directory = TempDir::new().unwrap();
    let model_path = generate_image_model(directory.path());
    TestGroup::start_with_model(directory, model_path, rank_count, options)
}

fn send_call(group: &TestGroup, path: &str, body: &Value) -> Value {
    let response = group.send_post(0, path, body);
    assert_eq!(response.status(), 200, "{}", response.text().unwrap());
    response.json().unwrap()
}

fn open_chat(group: &TestGroup, body: &Value) -> EventStream {
    let mut body = body.clone();
    (body["stream"], body["background"]) = (true.into(), true.into());
    EventStream::new(group.send_post(0, CHAT_PATH, &body))
}

fn read_all_tokens(mut stream: EventStream) -> Vec<u32> {
    let mut token_ids = Vec::new();
    stream.read_tokens(&mut token_ids, usize::MAX);
    token_ids
}

/// Of the epochs that node 0 has led.
fn count_encoded_tiles(group: &TestGroup) -> u64 {
    let metrics = group.send_get(0, "/metrics").unwrap().text().unwrap();
    let line = metrics.lines().find(|line| line.starts_with("caldera_encoded_image_tiles_total"));
    line.map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
}

/// Counts the ends of PNG files in all files below `path`.
fn count_saved_tiles(path: &Path) -> usize {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| count_saved_tiles(&entry.path())).sum(),
        Err(_) => {
            fs::read(path).unwrap_or_default().windows(8).filter(|bytes| bytes == b"IEND\xae\x42\x60\x82").count()
        }
    }
}

#[test]
fn images_of_one_size_share_nothing_and_a_follow_up_encodes_none_again() {
    let mut group = start_group(3, &[]);
    let bodies = [
        create_image_chat([1], "Which?", 12),
        create_image_chat([2], "Which?", 12),
        create_image_chat([1], "What?", 12),
    ];
    let mut records = Vec::new();
    for (body, image_count) in bodies.iter().zip([1, 2, 2]) {
        records.push((body.clone(), read_all_tokens(open_chat(&group, body))));
        wait_until("the metric counts the tiles", || count_encoded_tiles(&group) == image_count * IMAGE_TILE_COUNT);
    }
    assert_ne!(records[0].1, records[1].1);
    let get_cached_count = |group: &TestGroup, body| {
        send_call(group, CHAT_PATH, &body)["usage"]["prompt_tokens_details"]["cached_tokens"].as_u64().unwrap()
    };
    // Only `user:` and the two tags before the first tile are equal.
    assert_eq!(get_cached_count(&group, create_image_chat([3], "Which?", 1)), 7);
    assert!(get_cached_count(&group, create_image_chat([2], "How?", 1)) > IMAGE_TILE_COUNT * TILE_TOKEN_COUNT);
    group.assert_equals_reference(&records);
    let swapped_record = (records[1].0.clone(), records[0].1.clone());
    assert!(!group.run_reference(&[swapped_record]).status.success());

    group.restart(1, &["--kernels", "portable", "--kv-disk", "0"]);
    assert_eq!(read_all_tokens(open_chat(&group, &records[0].0)), records[0].1);
}

#[test]
fn crashes_during_encoding_and_decoding_change_no_token_and_deletion_erases_the_pixels() {
    let mut group = start_group(2, &["--link-latency-us", "2000", "--kv-disk", "0"]);
    let body = create_image_chat(0..30, "Which?", 200);
    let request_id = open_chat(&group, &body).request_id;
    wait_until("a tile is encoded", || count_encoded_tiles(&group) > 0);
    let mut token_ids = Vec::new();
    for (rank, token_count) in [(0, 10), (1, usize::MAX)] {
        group.kill_node(rank);
        group.wait_until_serving();
        group.resume_stream(0, &request_id, token_ids.len() as i64 - 1).read_tokens(&mut token_ids, token_count);
    }
    assert_eq!(token_ids.len(), 200);
    group.assert_equals_reference(&[(body, token_ids)]);

    let count_tiles = |rank| count_saved_tiles(&group.get_data_directory().join(format!("node-{rank}")));
    assert!(count_tiles(0) > 0 && count_tiles(1) > 0);
    assert!(
        group
            .client
            .delete(format!("{}/v1/requests/{request_id}", group.get_url(1)))
            .send()
            .unwrap()
            .status()
            .is_success()
    );
    wait_until("no disk has a tile", || count_tiles(0) + count_tiles(1) == 0);
}

/// The cache covers the pixels, so a prompt that is cached whole equals the first.
#[test]
fn every_api_gives_the_same_prompt_also_with_tool_results() {
    let group = start_group(1, &[]);
    let [first_url, second_url] = [1, 2].map(|seed| create_data_url(&create_png(seed)));
    let create_block = |url: &str| json!({"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": url.split_once(',').unwrap().1}});
    let create_input = |url: &str| json!({"type": "input_image", "image_url": url, "detail": "auto"});
    let question = json!({"type": "text", "text": "Compare <image>"});
    let call = json!({"id": "a", "type": "function", "function": {"name": "view", "arguments": "{}"}});
    let chat = json!({"max_tokens": 1, "messages": [
        {"role": "user", "content": [create_image_part(&first_url), question]},
        {"role": "assistant", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "a", "content": [create_image_part(&second_url)]},
    ]});
    let token_count = send_call(&group, CHAT_PATH, &chat)["usage"]["prompt_tokens"].as_u64().unwrap();
    let tokens = send_call(&group, "/tokenize", &chat)["tokens"].take();
    let placeholder_count = tokens.as_array().unwrap().iter().filter(|&token| token == 256).count();
    assert_eq!(placeholder_count as u64, 2 * IMAGE_TILE_COUNT * TILE_TOKEN_COUNT);

    let message = json!({"max_tokens": 1, "messages": [
        {"role": "user", "content": [create_block(&first_url), question]},
        {"role": "assistant", "content": [{"type": "tool_use", "id": "a", "name": "view", "input": {}}]},
        {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "a", "content": [create_block(&second_url)]}]},
    ]});
    assert_eq!(send_call(&group, "/v1/messages", &message)["usage"]["cache_read_input_tokens"], token_count - 1);
    assert_eq!(send_call(&group, "/v1/messages/count_tokens", &message)["input_tokens"], token_count);

    let response_body = json!({"max_output_tokens": 1, "input": [
        {"role": "user", "content": [create_input(&first_url), question]},
        {"type": "function_call", "call_id": "a", "name": "view", "arguments": "{}"},
        {"type": "function_call_output", "call_id": "a", "output": [create_input(&second_url)]},
    ]});
    let response = send_call(&group, "/v1/responses", &response_body);
    assert_eq!(response["usage"]["input_tokens_details"]["cached_tokens"], token_count - 1);
    let follow_up = json!({"max_output_tokens": 1, "previous_response_id": response["id"], "input": "And?"});
    let cached_count =
        send_call(&group, "/v1/responses", &follow_up)["usage"]["input_tokens_details"]["cached_tokens"].as_u64();
    assert!(cached_count >= Some(token_count));
    wait_until("the metric counts each tile once", || count_encoded_tiles(&group) == 2 * IMAGE_TILE_COUNT);
}

#[test]
fn unreadable_image_is_refused_by_name_and_blocks_no_later_turn() {
    let group = start_group(1, &[]);
    let png = create_png(1);
    let huge_gif = b"GIF89a\x28\x23\x28\x23\x80\0\0\0\0\0\xff\xff\xff\x2c\0\0\0\0\x01\0\x01\0\0\x02\x02\x44\x01\0\x3b";
    for (url, expected_code, expected_text) in [
        (format!("{}/health", group.get_url(0)), "unsupported_parameter", "fetches no URL"),
        ("data:image/png;base64,@@".into(), "invalid_image", "base64"),
        (create_data_url(b"%PDF-1.7"), "invalid_image", "no PNG, JPEG"),
        (create_data_url(&png[..20]), "invalid_image", "PNG file is damaged"),
        (create_data_url(&png[..png.len() / 2]), "invalid_image", "PNG file is damaged"),
        (create_data_url(huge_gif), "image_too_large", "9000 x 9000 pixels"),
    ] {
        let mut body = create_image_chat([2], "Which?", 1);
        body["messages"][0]["content"][1] = create_image_part(&url);
        let response = group.send_post(0, CHAT_PATH, &body);
        let (status, error) = (response.status(), response.json::<Value>().unwrap()["error"].take());
        assert!(
            status == 400 && error["code"] == expected_code && error["param"] == "messages[0].content[1]",
            "{error}"
        );
        assert!(error["message"].as_str().unwrap().contains(expected_text), "{error}");

        body["messages"].as_array_mut().unwrap().push(json!({"role": "user", "content": "Never mind"}));
        let actual_count = send_call(&group, CHAT_PATH, &body)["usage"]["prompt_tokens"].take();
        body["messages"][0]["content"][1] = json!({"type": "text", "text": "[An image was omitted.]"});
        assert_eq!(send_call(&group, "/tokenize", &body)["count"], actual_count);
    }
    for (image_count, expected_code) in [(101, "image_too_large"), (50, "context_length_exceeded")] {
        let response = group.send_post(0, CHAT_PATH, &create_image_chat(0..image_count, "Which?", 1));
        assert_eq!(response.json::<Value>().unwrap()["error"]["code"], expected_code);
    }
}
