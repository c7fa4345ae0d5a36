//! Several choices in one call, echoed prompts, and the tokenizer's endpoints.

use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

async fn count_requests(server: &TestServer) -> usize {
    fetch_json(server.get("/v1/requests"), 200).await["data"].as_array().unwrap().len()
}

#[tokio::test]
async fn each_choice_is_a_request_that_the_id_of_the_call_deletes() {
    let server = TestServer::start(Setup { queue_limit: 16, ..Setup::new(&["a"]) }).await;
    let members = json!({"prompt": ["Hello", [7, 8]], "n": 2, "seed": 5});
    let build_request = || server.post(COMPLETIONS, members.clone()).header("Idempotency-Key", "1");
    let completion = fetch_json(build_request(), 200).await;
    let mut started: Vec<_> =
        server.lock_script().started.iter().map(|run| (run.prompt.len(), run.sampling.seed)).collect();
    started.sort();
    assert_eq!(started, [(2, 5), (2, 6), (5, 5), (5, 6)]);
    assert_eq!(
        (&completion["usage"]["prompt_tokens"], &completion["usage"]["completion_tokens"]),
        (&json!(7), &json!(8))
    );
    assert_eq!(fetch_json(build_request(), 200).await, completion);
    for (index, choice) in completion["choices"].as_array().unwrap().iter().enumerate() {
        assert_eq!((&choice["index"], &choice["text"]), (&json!(index), &json!("a")));
        let event = server.resume_stream(choice["request_id"].as_str().unwrap(), 0).await.read_to_end().await.remove(0);
        assert_eq!((&event["id"], &event["choices"][0]["index"]), (&completion["id"], &choice["index"]));
    }
    assert_eq!(count_requests(&server).await, 4);
    fetch_json(
        server.build_request(Method::DELETE, &format!("/v1/requests/{}", completion["id"].as_str().unwrap())),
        200,
    )
    .await;
    assert_eq!(count_requests(&server).await, 0);
}

#[tokio::test]
async fn stream_of_several_choices_ends_once_and_a_refusal_saves_none() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let events =
        server.open_stream(CHAT, json!({"n": 2, "stream_options": {"include_usage": true}})).await.read_to_end().await;
    for index in 0..2 {
        let own_events = events.iter().filter(|event| event["choices"][0]["index"] == index);
        let positions: Value = own_events.map(|event| event["choices"][0]["token_index"].clone()).collect();
        assert_eq!(positions, json!([0, 1, null]));
    }
    assert_eq!((events.len(), &events[6]["usage"]["completion_tokens"], &events[7]), (8, &json!(4), &json!("[DONE]")));
    server.lock_script().is_saturated = true;
    let _waiting_stream = server.open_stream(CHAT, json!({})).await;
    fetch_error(server.post(CHAT, json!({"n": QUEUE_LIMIT})), 429, "queue_full").await;
    assert_eq!(count_requests(&server).await, 3);
}

#[tokio::test]
async fn echo_has_the_prompt_and_its_logprobs_and_ignores_stop_strings_in_it() {
    let server = TestServer::start(Setup::new(&["c"])).await;
    let members = json!({"prompt": "ab", "echo": true, "stop": "b", "max_tokens": 1});
    let completion = fetch_json(server.post(COMPLETIONS, members.clone()), 200).await;
    assert_eq!(completion["choices"][0]["text"], "abc");
    assert!(server.get_last_generation().sampling.forced_token_ids.is_empty());
    for (max_tokens, text) in [(1, "abc"), (0, "ab")] {
        let members = json!({"prompt": "ab", "echo": true, "stop": "b", "max_tokens": max_tokens, "logprobs": 0});
        let completion = fetch_json(server.post(COMPLETIONS, members.clone()), 200).await;
        let (choice, usage, length) = (&completion["choices"][0], &completion["usage"], text.len());
        let mut expected = json!({
            "tokens": ["a", "b", "c"], "token_logprobs": [null, -0.5, -0.5],
            "top_logprobs": [null, {"b": -0.5}, {"c": -0.5}], "text_offset": [0, 1, 2],
        });
        expected.as_object_mut().unwrap().values_mut().for_each(|array| array.as_array_mut().unwrap().truncate(length));
        assert_eq!((&choice["text"], &choice["logprobs"]), (&json!(text), &expected));
        assert_eq!((&usage["prompt_tokens"], &usage["completion_tokens"]), (&json!(2), &json!(max_tokens)));
        assert_eq!(
            join_token_texts(&server.open_stream(COMPLETIONS, members).await.read_to_end().await, "/text"),
            text
        );
    }
}

#[tokio::test]
async fn tokenizer_endpoints_agree_with_the_prompt_of_a_request() {
    let server = TestServer::start(Setup::new(&[])).await;
    let post = |path, body: Value| server.build_request(Method::POST, path).json(&body);
    let body = json!({"messages": [{"role": "user", "content": "é"}]});
    let tokenized = fetch_json(post("/tokenize", body.clone()), 200).await;
    fetch_json(post(CHAT, body), 200).await;
    assert_eq!(tokenized["tokens"], json!(server.get_last_generation().prompt[..]));
    let text = fetch_json(post("/detokenize", tokenized), 200).await;
    assert_eq!(text["prompt"], "<|im_start|>user\né<|im_end|>\n<|im_start|>assistant\n");
    fetch_error(post("/detokenize", json!({"tokens": [1_000_000]})), 400, "invalid_parameter").await;
}

#[tokio::test]
async fn each_choice_with_logprobs_has_its_role_once() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let call = server
        .post(CHAT, json!({"n": 3, "logprobs": true, "stream": true}))
        .header("x-stainless-lang", "python")
        .header("x-stainless-helper-method", "stream");
    let events = EventStream::open(call).await.read_to_end().await;
    let has_role = |choice: &&Value| choice["index"] == 2 && choice["delta"]["role"] == "assistant";
    let role_count = events.iter().map(|event| &event["choices"][0]).filter(has_role).count();
    assert_eq!(role_count, 1, "OpenAI's stream helper joins the roles");
}

/// Runs `call_count` concurrent calls without `stream`, whose first choice expires before the second one ends.
async fn check_results_with_expired_choice(call_count: usize) {
    /// With their log-probabilities, these exceed what a call may collect under the least limit.
    const TOKEN_COUNT: usize = 25_000;
    let setup = Setup { retention: Duration::from_secs(8), request_memory: Some(0), ..Setup::new(&["a"]) };
    let mut server = TestServer::start(setup).await;
    let token_id = server.lock_script().token_ids[0];
    server.lock_script().token_ids = vec![token_id; TOKEN_COUNT + 1];
    server.lock_script().stall_index = Some(TOKEN_COUNT);
    // The context ends the first choice.
    let prompts = [vec![token_id; CONTEXT_LENGTH - TOKEN_COUNT], vec![token_id]];
    let members = json!({"prompt": prompts, "max_tokens": null, "logprobs": 20});
    let mut calls = Vec::new();
    // Their parsed bodies would exceed the owner's share together.
    while calls.len() < call_count {
        let request = server.post(COMPLETIONS, members.clone()).timeout(5 * TIMEOUT);
        calls.push(tokio::spawn(async { request.send().await.unwrap().text().await.unwrap() }));
        wait_until(|| server.lock_script().started.len() == 2 * calls.len()).await;
    }
    let wait_for_expiry = async {
        while count_requests(&server).await > call_count {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_expiry).await.unwrap();
    server.lock_script().stall_index = None;
    server.end_epoch().await;
    server.start_epoch().await;
    let bodies = futures_util::future::try_join_all(calls).await.unwrap();
    assert!(!bodies.iter().any(|body| body.contains("request_not_found")), "a call has lost its expired choice");
    for body in bodies {
        let completion: Value = body.parse().unwrap();
        let lengths = [0, 1].map(|index| completion["choices"][index]["text"].as_str().map(str::len));
        assert_eq!(lengths, [Some(TOKEN_COUNT), Some(TOKEN_COUNT + 1)], "{}", completion["error"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn result_has_a_choice_that_exceeded_its_memory_and_expired_before_the_last_one_ended() {
    check_results_with_expired_choice(1).await;
}

/// One call fits the owner's share, and one may exceed it. See journal/bugs/finished-choice-expires-before-result.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a call has lost its expired choice")]
async fn known_issue_second_oversized_result_has_its_expired_choice() {
    check_results_with_expired_choice(3).await;
}
