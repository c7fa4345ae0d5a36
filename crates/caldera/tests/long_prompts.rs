//! Long prompts on real processes: reuse of their prefill, and timeouts of a proxy.

mod support;

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_text::{ChatInput, TextModel, TextOptions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use support::{EventStream, TestGroup, create_body};
use tempfile::TempDir;

const DOCUMENT_TOKEN_COUNT: usize = 40_000;
const PROXY_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// A model with two heads prefills 40,000 tokens in a few seconds.
fn start_two_head_group() -> TestGroup {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("model.gguf");
    let shape = GeneratedShape { head_count: 2, kv_head_count: 1, ..GeneratedShape::from_name("tiny").unwrap() };
    generate_model(&path, &shape, 1).unwrap();
    TestGroup::start_with_model(directory, path, 2, &[])
}

/// `contents` alternates between the user and the assistant.
fn create_messages(contents: &[&str]) -> Vec<Value> {
    let roles = ["user", "assistant"].into_iter().cycle();
    roles.zip(contents).map(|(role, content)| json!({"role": role, "content": content})).collect()
}

/// Log-probabilities expose any changed logit.
fn send_chat(group: &TestGroup, contents: &[&str]) -> Value {
    let body = json!({
        "messages": create_messages(contents), "temperature": 0, "max_tokens": 8, "logprobs": true, "top_logprobs": 3,
    });
    group.send_post(1, "/v1/chat/completions", &body).error_for_status().unwrap().json().unwrap()
}

fn get_cached_count(completion: &Value) -> usize {
    completion["usage"]["prompt_tokens_details"]["cached_tokens"].as_u64().unwrap() as usize
}

#[test]
fn follow_ups_to_40000_tokens_reuse_them_up_to_the_first_differing_token() {
    let mut group = start_two_head_group();
    let checkpoint = Checkpoint::open(&group.model_path, OpenOptions::default()).unwrap();
    let text_model = TextModel::load(&checkpoint, TextOptions::default()).unwrap();
    let encode_chat = |contents: &[&str]| {
        let messages = create_messages(contents);
        text_model.encode_chat(&ChatInput { messages: &messages, ..ChatInput::default() }).unwrap().token_ids
    };
    // Each digit is one token.
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let document: String = (0..DOCUMENT_TOKEN_COUNT).map(|_| char::from(rng.random_range(b'0'..=b'9'))).collect();

    let first = send_chat(&group, &[&document]);
    assert!(first["usage"]["prompt_tokens"].as_u64().unwrap() >= DOCUMENT_TOKEN_COUNT as u64);
    assert_eq!(get_cached_count(&first), 0);
    assert!(first["timings"]["prefill_ms"].as_u64() > Some(0), "{}", first["timings"]);
    for title_request in ["Write a title about valves.", "Name this conversation."] {
        assert!(get_cached_count(&send_chat(&group, &[title_request])) < PAGE_TOKEN_COUNT);
    }

    let reply_with_reasoning = format!("<think>{}</think>A valve.", "Check claim 1. ".repeat(20));
    let question = "Shorten it. ".repeat(20);
    let conversations = [
        &[document.as_str()][..],
        &[&document, &reply_with_reasoning, &format!("{question}Keep claim 2.")],
        &[&document, &reply_with_reasoning, &format!("{question}Drop claim 3.")],
        &[&document, "A valve.", &format!("{question}Drop claim 3.")],
    ];
    let mut warm = first;
    for pair in conversations.windows(2) {
        let [previous_ids, token_ids] = [pair[0], pair[1]].map(encode_chat);
        let common_count = previous_ids.iter().zip(&token_ids).take_while(|(left, right)| left == right).count();
        warm = send_chat(&group, pair[1]);
        assert!(common_count > DOCUMENT_TOKEN_COUNT);
        assert_eq!(get_cached_count(&warm), common_count);
    }

    // Without pages on disk, the restarted group computes everything again.
    group.restart(2, &["--kv-disk", "0"]);
    let cold = send_chat(&group, conversations[3]);
    assert_eq!((get_cached_count(&cold), &cold["choices"]), (0, &warm["choices"]));
}

/// Copies until `source` ends or its read times out, and then closes both sockets.
fn forward_bytes(mut source: TcpStream, mut target: TcpStream) {
    let mut buffer = [0; 4096];
    while let Ok(byte_count @ 1..) = source.read(&mut buffer)
        && target.write_all(&buffer[..byte_count]).is_ok()
    {}
    for socket in [source, target] {
        let _ = socket.shutdown(Shutdown::Both);
    }
}

/// Starts a proxy that closes a connection when the upstream server has been silent for `PROXY_IDLE_TIMEOUT`.
fn start_proxy(upstream_address: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let upstream = TcpStream::connect(upstream_address).unwrap();
            upstream.set_read_timeout(Some(PROXY_IDLE_TIMEOUT)).unwrap();
            let (client_copy, upstream_copy) = (client.try_clone().unwrap(), upstream.try_clone().unwrap());
            std::thread::spawn(|| forward_bytes(client_copy, upstream_copy));
            std::thread::spawn(|| forward_bytes(upstream, client));
        }
    });
    address
}

#[test]
fn prefill_of_30_s_streams_through_a_proxy_that_times_out_a_plain_request() {
    // The link latency, not the CPU, sets the duration of each chunk.
    let group = TestGroup::start(2, &["--link-latency-us", "50000", "--max-prefill-tokens", "16"]);
    let url = format!("http://{}/v1/completions", start_proxy(group.find_api_address(1).unwrap()));
    let mut body = create_body(2, 3000, 4);
    body["stream"] = false.into();
    assert!(!group.client.post(&url).json(&body).send().unwrap_err().is_timeout());

    (body["stream"], body["stream_options"]) = (true.into(), json!({"include_usage": true}));
    let mut stream = EventStream::new(group.client.post(&url).json(&body).send().unwrap());
    let (acknowledgement_time, mut token_ids) = (Instant::now(), Vec::new());
    stream.read_tokens(&mut token_ids, 4);
    let prefill_duration = acknowledgement_time.elapsed();
    assert!(prefill_duration > 3 * PROXY_IDLE_TIMEOUT, "a prefill of {prefill_duration:?} does not test the proxy");
    let [final_event, usage_event] = &stream.collect::<Vec<_>>()[..] else { panic!("expected two more events") };
    assert_eq!(final_event["choices"][0]["finish_reason"], "length");
    assert!(get_cached_count(usage_event) > 0, "the prefill of the request that timed out was not reused");
    group.assert_equals_reference(&[(body, token_ids)]);
}
