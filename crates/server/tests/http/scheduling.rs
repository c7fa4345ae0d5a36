//! What the API tells the scheduler, and what it reports of it.

use caldera_engine::{SchedulingPolicy, ServiceClass};
use caldera_server::{KeyFile, KeyLimits};
use serde_json::{Value, json};

use crate::harness::{Setup, TestServer, fetch_error, fetch_json, wait_until};

const CHAT_PATH: &str = "/v1/chat/completions";
/// It omits the reasoning of earlier turns.
const REASONING_TEMPLATE: &str =
    "{% for message in messages %}[{{ message.role }}]{{ message.content }}\n{% endfor %}[assistant]<think>";

#[tokio::test]
async fn the_class_follows_the_parameters_and_the_key() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let limits =
        KeyLimits { is_batch: true, max_running_count: Some(2), max_waiting_count: Some(1), ..KeyLimits::default() };
    let create_key = |keys: &mut caldera_server::KeyList| keys.create_limited_key("nightly", None, limits);
    let (batch_key, key) =
        (KeyFile::new(server.directory.path()).update(create_key).unwrap(), server.create_key("alice", None));
    for (members, class) in [
        (json!({"service_tier": "auto", "priority": -5}), ServiceClass::Interactive),
        (json!({"service_tier": null, "priority": 0}), ServiceClass::Interactive),
        (json!({"service_tier": "Flex"}), ServiceClass::Batch),
        (json!({"priority": 1}), ServiceClass::Batch),
    ] {
        fetch_json(server.post(CHAT_PATH, members).bearer_auth(&key), 200).await;
        assert_eq!(server.get_last_generation().policy, SchedulingPolicy { class, ..SchedulingPolicy::default() });
    }
    fetch_json(server.post(CHAT_PATH, json!({"service_tier": "priority"})).bearer_auth(&batch_key), 200).await;
    let expected =
        SchedulingPolicy { class: ServiceClass::Batch, max_running_count: Some(2), max_waiting_count: Some(1) };
    assert_eq!(server.get_last_generation().policy, expected);

    server.lock_script().is_saturated = true;
    let build_request = || server.post(CHAT_PATH, json!({})).bearer_auth(&batch_key).header("prefer", "respond-async");
    fetch_json(build_request(), 202).await;
    fetch_error(build_request(), 429, "queue_full").await;
}

#[tokio::test]
async fn the_site_limit_ends_every_reply_with_length() {
    let setup =
        Setup { configure: |options| options.max_output_token_count = 3, ..Setup::new(&["a", "b", "c", "d", "e"]) };
    let server = TestServer::start(setup).await;
    for (max_tokens, text) in [(Value::Null, "abc"), (json!(1_000_000), "abc"), (json!(2), "ab")] {
        let choice =
            fetch_json(server.post("/v1/completions", json!({"max_tokens": max_tokens})), 200).await["choices"][0]
                .take();
        assert_eq!((&choice["text"], &choice["finish_reason"]), (&json!(text), &json!("length")));
    }
}

#[tokio::test]
async fn a_reply_is_followed_by_a_prefill_of_the_next_turn() {
    let pieces = ["Let me see.", "</think>", "The claim lacks", " an antecedent basis."];
    let server = TestServer::start(Setup { template: Some(REASONING_TEMPLATE.into()), ..Setup::new(&pieces) }).await;
    let mut messages = vec![json!({"role": "user", "content": "Check claim 1"})];
    let mut completion = fetch_json(server.post(CHAT_PATH, json!({"messages": messages, "user": "alice"})), 200).await;
    wait_until(|| !server.lock_script().prefilled.is_empty()).await;
    let (request, prefill) = (server.get_last_generation(), server.lock_script().prefilled[0].clone());
    assert_eq!((prefill.request_tag, prefill.cache_scope), (request.request_tag, request.cache_scope));

    messages.extend([completion["choices"][0]["message"].take(), json!({"role": "user", "content": "Why?"})]);
    fetch_json(server.post(CHAT_PATH, json!({"messages": messages, "user": "alice"})), 200).await;
    let prompt = server.get_last_generation().prompt;
    let remainder: Vec<_> = prompt.strip_prefix(&*prefill.prompt).unwrap().iter().map(|&byte| byte as u8).collect();
    assert_eq!(String::from_utf8(remainder).unwrap(), "Why?\n[assistant]<think>");
}
