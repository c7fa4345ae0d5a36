//! Where KV memory limits the context, every call goes by that limit.

mod support;

use serde_json::{Value, json};
use support::{TestGroup, wait_until};

/// In the vocabulary of generated models.
const END_OF_TURN_ID: u32 = 4;
const LETTER_ID: u32 = 102;

#[test]
fn compaction_and_tokenize_use_the_context_that_kv_memory_allows() {
    let group = TestGroup::start(1, &["--kv-memory", "4MiB"]);
    let post_json = |path, body| group.send_post(0, path, &body).json::<Value>().unwrap();
    let mut usable_length = 0;
    wait_until("max_model_len is the KV capacity", || {
        let models: Value = group.send_get(0, "/v1/models").unwrap().json().unwrap();
        usable_length = models["data"][0]["max_model_len"].as_u64().unwrap();
        usable_length < 16_384
    });
    // Each byte is one token.
    let message = json!({"role": "user", "content": "\u{1}".repeat(usable_length as usize * 3 / 10)});
    let biases = json!({END_OF_TURN_ID.to_string(): 100, LETTER_ID.to_string(): 50});
    let body = json!({"model": "any", "input": [message, message], "min_tokens": 1, "logit_bias": biases});
    let compaction = post_json("/v1/responses/compact", body);
    assert_eq!(
        [&compaction["output"][0]["type"], &compaction["output"][1]["type"]],
        ["message", "compaction"],
        "{}",
        compaction["error"]
    );
    assert_eq!(post_json("/tokenize", json!({"prompt": "a"}))["max_model_len"], usable_length);
}
