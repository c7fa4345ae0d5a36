//! The limit on the bytes that one call saves.

use serde_json::{Value, json};

use crate::harness::*;

#[tokio::test]
async fn response_chain_is_refused_above_the_size_limit() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    // The template omits earlier reasoning, so the context length does not bound it.
    let input = json!([
        {"role": "user", "content": "Question"},
        {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "r".repeat(15 << 20)}]},
        {"role": "assistant", "content": "Answer"},
        {"role": "user", "content": "Next question"},
    ]);
    let build_request = |id| server.post_exactly("/v1/responses", json!({"input": input, "previous_response_id": id}));
    let mut previous_id = Value::Null;
    for _ in 0..3 {
        previous_id = fetch_json(build_request(previous_id), 200).await["id"].take();
    }
    fetch_error(build_request(previous_id), 413, "call_too_large").await;
}
