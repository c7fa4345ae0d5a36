//! Large or concurrent calls within the limits of the API, on nodes with a tight `memory_limit`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use caldera_cluster::ByteSize;
use reqwest::blocking::{RequestBuilder, Response};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::{Value, json};

use crate::faults::SLOW_LINKS;
use crate::memory::read_peak_memory;
use crate::site::*;

const MEMORY_LIMIT: ByteSize = ByteSize::mib(240);
const SMALL_MEMORY_LIMIT: ByteSize = ByteSize::mib(120);
const RESPONSES_PATH: &str = "/v1/responses";

fn start_site(node_count: usize, settings: &str) -> Site {
    Site::start(node_count, "mesh", &format!("memory_limit = {}\nkv_disk = 0\n{settings}", MEMORY_LIMIT.0))
}

fn assert_peak_within_limit(site: &Site) {
    let peak = (0..site.processes.len()).map(|index| read_peak_memory(site, index)).max().unwrap();
    println!("the peak is {peak}");
    assert!(peak <= MEMORY_LIMIT, "the node used {peak} of {MEMORY_LIMIT}");
}

fn build_post(site: &Site, path: &str, body: &Value) -> RequestBuilder {
    site.http.post(site.get_url(0, path)).json(body)
}

fn fetch_json(request: RequestBuilder) -> Value {
    request.send().unwrap().error_for_status().unwrap().json().unwrap()
}

/// Returns the statuses of `requests`, each of which has its own thread and may wait for all others.
fn send_concurrently(requests: impl Iterator<Item = RequestBuilder>) -> Vec<u16> {
    let send_request = |request: RequestBuilder| {
        std::thread::spawn(|| request.timeout(10 * TIMEOUT).send().unwrap().status().as_u16())
    };
    Vec::from_iter(requests.map(send_request)).into_iter().map(|thread| thread.join().unwrap()).collect()
}

/// Returns the path of a new response whose settings have `byte_count`.
fn save_large_response(site: &Site, byte_count: usize) -> String {
    let format = json!({"type": "text", "description": "d".repeat(byte_count)});
    let body = json!({"input": "Hello", "max_output_tokens": 1, "text": {"format": format}});
    format!("{RESPONSES_PATH}/{}", fetch_json(build_post(site, RESPONSES_PATH, &body))["id"].as_str().unwrap())
}

/// The template omits earlier reasoning, so the context length does not bound `byte_count`.
fn create_reasoning_input(byte_count: usize) -> Value {
    json!([
        {"role": "user", "content": "Question"},
        {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "r".repeat(byte_count)}]},
        {"role": "assistant", "content": "Answer"},
        {"role": "user", "content": "Next question"},
    ])
}

#[test]
fn unread_streams_are_refused_before_the_memory_limit() {
    let site = start_site(1, "");
    let path = save_large_response(&site, 4 << 20) + "?stream=true";
    let responses = Vec::from_iter((0..40).map(|_| site.send_get(0, &path).unwrap()));
    assert_peak_within_limit(&site);
    assert_eq!([&responses[0], &responses[39]].map(Response::status), [200, 503]);
    drop(responses);
    wait_until(TIMEOUT, "the closed streams release their memory", || site.send_get(0, &path).unwrap().status() == 200);
}

#[test]
fn concurrent_cancellations_of_one_large_response_stay_within_the_memory_limit() {
    let site = start_site(1, "");
    let path = save_large_response(&site, 4 << 20) + "/cancel";
    let statuses = send_concurrently((0..100).map(|_| site.http.post(site.get_url(0, &path))));
    assert_peak_within_limit(&site);
    assert!(statuses.contains(&200) && statuses.iter().all(|status| [200, 503].contains(status)), "{statuses:?}");
}

#[test]
fn response_to_a_large_cancellation_overtakes_the_queued_reads_of_its_owner() {
    const READ_COUNT: usize = 100;
    let site = Site::start(2, "mesh", "");
    let (read_path, cancel_path) =
        (save_large_response(&site, 2 << 20), save_large_response(&site, 20_000) + "/cancel");
    let is_cancellation_early = |_| {
        let start_read = |_| {
            let request = site.http.get(site.get_url(1, &read_path)).timeout(10 * TIMEOUT);
            std::thread::spawn(|| request.send().unwrap().status())
        };
        let reads = Vec::from_iter((0..READ_COUNT).map(start_read));
        let count_finished_reads = || reads.iter().filter(|read| read.is_finished()).count();
        wait_until(TIMEOUT, "the reads have begun", || count_finished_reads() >= 10);
        fetch_json(site.http.post(site.get_url(1, &cancel_path)).timeout(10 * TIMEOUT));
        let finished_count = count_finished_reads();
        reads.into_iter().for_each(|read| _ = read.join().unwrap());
        finished_count < READ_COUNT * 2 / 3
    };
    // On a busy machine, the reads can end before the cancellation arrives.
    assert!((0..5).any(is_cancellation_early), "the cancellation always waited for the reads");
}

#[test]
fn small_bodies_with_many_values_are_refused_before_the_memory_limit() {
    let site = start_site(1, "");
    let properties = Value::from_iter((0..1000).map(|index| (format!("e{index}"), json!({"type": ["null"]}))));
    let body = json!({"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1, "response_format":
        {"type": "json_schema", "json_schema": {"name": "chart", "schema": {"type": "object", "properties": properties}}}});
    assert!(body.to_string().len() < 32 << 10);
    let statuses = send_concurrently((0..400).map(|_| build_post(&site, "/v1/chat/completions", &body)));
    assert_peak_within_limit(&site);
    assert!(statuses.contains(&200) && statuses.iter().all(|status| [200, 429].contains(status)), "{statuses:?}");
}

#[test]
fn open_chats_keep_their_bodies_only_within_the_memory_limit() {
    let site = start_site(2, SLOW_LINKS);
    let message = json!({"role": "user", "content": "Hello", "metadata": {"attachment": "x".repeat(2 << 20)}});
    let body = json!({"messages": [message], "stream": true, "ignore_eos": true}).to_string();
    let open_chat = |_| {
        let request = site.http.post(site.get_url(0, "/v1/chat/completions")).header("idempotency-key", "draft");
        request
            .header("content-type", "application/json")
            .body(body.clone())
            .send()
            .unwrap()
            .error_for_status()
            .unwrap()
    };
    let _responses = Vec::from_iter((0..120).map(open_chat));
    assert_peak_within_limit(&site);
}

#[test]
fn concurrent_follow_ups_wait_for_the_memory_of_their_conversation() {
    let site = start_site(1, "");
    let input = create_reasoning_input(4 << 20);
    let id =
        fetch_json(build_post(&site, RESPONSES_PATH, &json!({"input": input, "max_output_tokens": 1})))["id"].take();
    let body = json!({"input": "Why?", "previous_response_id": id, "max_output_tokens": 1, "store": false});
    let paths = [RESPONSES_PATH, "/v1/responses/input_tokens"].repeat(30);
    assert_eq!(send_concurrently(paths.iter().map(|path| build_post(&site, path, &body))), [200; 60]);
    assert_peak_within_limit(&site);
}

#[test]
fn listings_of_many_labels_stay_within_the_memory_limit() {
    let site = start_site(2, "queue_limit = 64");
    for call_index in 0..50 {
        let labels = Value::from_iter((0..16).map(|index| (format!("label-{index}"), format!("{call_index:500}"))));
        let body = json!({"prompt": [5, 6], "n": 64, "max_tokens": 1, "metadata": labels});
        assert_eq!(site.send_completion(0, &body).status(), 200);
    }
    // Unlike the leader, a follower receives its own copy of each label.
    let build_listing = |_| site.http.get(site.get_url(1, "/v1/requests?limit=1"));
    assert_eq!(send_concurrently((0..40).map(build_listing)), [200; 40]);
    assert_peak_within_limit(&site);
    // The leader keeps fewer than these 25 MiB of labels, and reads the others for each page.
    let page = fetch_json(site.http.get(site.get_url(0, "/v1/requests?limit=640")));
    let get_label = |listing: &Value| listing["metadata"]["label-15"].as_str().unwrap().trim().parse::<u32>().unwrap();
    assert!(page["data"].as_array().unwrap().iter().map(get_label).eq((40..50).rev().flat_map(|index| [index; 64])));
    let path = format!("/v1/requests?metadata[label-3]={}49", "%20".repeat(498));
    assert_eq!(fetch_json(site.http.delete(site.get_url(0, &path)))["data"].as_array().unwrap().len(), 64);
}

#[test]
fn deletions_and_expiries_of_large_requests_stay_within_the_memory_limit() {
    let mut site = start_site(1, "");
    let paths = Vec::from_iter((0..200).map(|_| save_large_response(&site, 2 << 20)));
    let build_deletion = |path: &String| site.http.delete(site.get_url(0, path));
    assert_eq!(send_concurrently(paths[..100].iter().map(build_deletion)), [200; 100]);
    assert_peak_within_limit(&site);
    site.stop_node(0, Signal::TERM);
    site.edit_config(0, |config| config.settings.request_retention_s = Some(1));
    site.start_node(0);
    site.wait_until_serving();
    for path in &paths[100..] {
        wait_until(TIMEOUT, "the request has expired", || site.send_get(0, path).unwrap().status() == 404);
    }
    assert_peak_within_limit(&site);
}

#[test]
fn text_or_schema_that_exceeds_the_memory_limit_is_refused() {
    let site = start_site(1, "");
    let build_tokenization = |count| build_post(&site, "/tokenize", &json!({"prompt": "a b ".repeat(count)}));
    let build_chat = |value_count: u64| {
        let values =
            Vec::from_iter((0..value_count).map(|index| format!("{:x}", index.wrapping_mul(0x9E37_79B9_7F4A_7C15))));
        let format = json!({"type": "json_schema", "json_schema": {"name": "reply", "schema": {"enum": values}}});
        let body =
            json!({"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1, "response_format": format});
        build_post(&site, "/v1/chat/completions", &body)
    };
    for request in [build_tokenization(2 << 20), build_chat(50_000)] {
        let response = request.send().unwrap();
        assert_peak_within_limit(&site);
        assert_eq!(response.status(), 413);
        assert!(response.text().unwrap().contains("memory_limit"));
    }
    assert_eq!(send_concurrently([build_tokenization(60_000), build_chat(1000)].into_iter()), [200; 2]);
}

#[test]
fn stalled_uploads_of_one_owner_leave_memory_for_the_documents_of_another() {
    for settings in [String::new(), format!("memory_limit = {}", MEMORY_LIMIT.0)] {
        let site = Site::start(1, "mesh", &settings);
        let [uploader_key, other_key] = ["uploader", "other"].map(|name| create_key(&site, 0, name));
        let (address, bytes) = (site.load_config(0).nodes[0].api, vec![b' '; (16 << 20) - 1]);
        let start_upload = |_| {
            let mut socket = TcpStream::connect(address).unwrap();
            let headers =
                format!("Host: {address}\r\nAuthorization: Bearer {uploader_key}\r\nContent-Length: {}", 16 << 20);
            write!(socket, "POST /v1/completions HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
            socket.write_all(&bytes).unwrap();
            socket
        };
        let _sockets = Vec::from_iter((0..17).map(start_upload));
        let request = build_post(&site, "/tokenize", &json!({"prompt": "a b ".repeat(50_000)}));
        assert_eq!(request.bearer_auth(other_key).send().unwrap().status(), 200);
    }
}

#[test]
fn grammar_queue_of_one_owner_is_bounded_and_delays_no_other_owner() {
    const SMALL_CALL_COUNT: usize = 15;
    let site = start_site(1, "");
    let [queuing_key, other_key] = ["extractor", "other"].map(|name| create_key(&site, 0, name));
    let create_property = |index| {
        (format!("name_{index}"), json!({"type": "string", "pattern": format!("^[\\p{{L}} ]{{1,{}}}$", 50 + index)}))
    };
    // Its compilation takes about a second.
    let schema = json!({"type": "object", "properties": Value::from_iter((0..40).map(create_property))});
    let format = json!({"type": "json_schema", "json_schema": {"name": "parties", "schema": schema}});
    let spawn_chats = |call_count, byte_count| {
        let message = json!({"role": "user", "content": "Hello", "metadata": {"attachment": "x".repeat(byte_count)}});
        let body = json!({"messages": [message], "max_tokens": 1, "response_format": format});
        let (sender, receiver) = std::sync::mpsc::channel();
        for _ in 0..call_count {
            let request = build_post(&site, "/v1/chat/completions", &body).bearer_auth(&queuing_key);
            let sender = sender.clone();
            std::thread::spawn(move || drop(sender.send(request.timeout(10 * TIMEOUT).send())));
        }
        receiver
    };
    let small_responses = spawn_chats(SMALL_CALL_COUNT, 0);
    assert_eq!(small_responses.recv().unwrap().unwrap().status(), 200);
    let large_responses = spawn_chats(6, 2 << 20);
    let refusal: Value = large_responses.recv().unwrap().unwrap().json().unwrap();
    assert_eq!(refusal["error"]["code"], "too_many_bodies");
    // The accepted large calls reach the queue during this compilation.
    assert_eq!(small_responses.iter().take(2).count(), 2);
    let tokenization = build_post(&site, "/tokenize", &json!({"prompt": "a b ".repeat(50_000)}));
    let requests = [tokenization, site.http.get(site.get_url(0, "/v1/requests"))];
    assert_eq!(send_concurrently(requests.into_iter().map(|request| request.bearer_auth(&other_key))), [200; 2]);
    assert!(3 + small_responses.try_iter().count() < SMALL_CALL_COUNT, "the other owner waited for the whole queue");
}

#[test]
fn retry_of_a_large_response_is_not_refused_by_its_own_charge() {
    let site = start_site(2, SLOW_LINKS);
    for (byte_count, is_background) in [(2_700_000, false), (2_700_000, true), (13 << 20, false), (13 << 20, true)] {
        let format = json!({"type": "text", "description": "d".repeat(byte_count)});
        let mut body = json!({"input": "Hello", "text": {"format": format}, "background": is_background});
        body["max_output_tokens"] = json!(if is_background { 1000 } else { 1 });
        let send_call = || {
            let request = build_post(&site, RESPONSES_PATH, &body);
            fetch_json(request.header("idempotency-key", format!("{byte_count}-{is_background}")))["id"].take()
        };
        let id = send_call();
        (0..2).for_each(|_| assert_eq!(send_call(), id));
        fetch_json(site.http.delete(site.get_url(0, &format!("{RESPONSES_PATH}/{}", id.as_str().unwrap()))));
    }
}

fn start_small_site() -> Site {
    let mut site = Site::install(1, "mesh", &format!("memory_limit = {}\nkv_disk = 0", SMALL_MEMORY_LIMIT.0));
    site.edit_config(0, |config| config.settings.kv_memory = Some(ByteSize::mib(4)));
    site.start_node(0);
    site.wait_until_serving();
    assert!(read_peak_memory(&site, 0) <= SMALL_MEMORY_LIMIT);
    site
}

fn assert_peak_within_small_limit(site: &Site) {
    let peak = read_peak_memory(site, 0);
    println!("the peak is {peak}");
    assert!(peak <= SMALL_MEMORY_LIMIT, "the node used {peak} of {SMALL_MEMORY_LIMIT}");
}

fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

#[test]
fn stalled_connections_stay_within_the_memory_limit() {
    raise_descriptor_limit();
    let site = start_small_site();
    let address = site.load_config(0).nodes[0].api;
    let headers = format!("POST /v1/completions HTTP/1.1\r\nHost: {address}\r\nContent-Length: 32000\r\n\r\n");
    // The connections beyond the limit fill the listen backlog, and the next one times out.
    let start_upload = |_| {
        let mut socket = TcpStream::connect_timeout(&address, Duration::from_secs(4)).ok()?;
        socket.write_all(format!("{headers}{:31999}", "").as_bytes()).unwrap();
        Some(socket)
    };
    let sockets = Vec::from_iter((0..2000).map_while(start_upload));
    assert_peak_within_small_limit(&site);
    drop(sockets);
    assert_eq!(site.send_completion(0, &json!({"prompt": [5, 6], "max_tokens": 1})).status(), 200);
}

#[test]
fn open_calls_of_one_owner_leave_connections_to_health_checks_cancellations_and_deletions() {
    raise_descriptor_limit();
    let site = start_small_site();
    let url = site.get_url(0, &save_large_response(&site, 32 << 10));
    let address = site.load_config(0).nodes[0].api;
    let start_call = |_| {
        let mut socket = TcpStream::connect(address).unwrap();
        let headers = "POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n";
        write!(socket, "{headers}Expect: 100-continue\r\nContent-Length: 2\r\n\r\n").unwrap();
        let mut status_line = [0; 12];
        socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        socket.read_exact(&mut status_line).expect("the node accepts a connection");
        (&status_line == b"HTTP/1.1 100").then_some(socket)
    };
    // The node has 512 connections.
    let sockets = Vec::from_iter((0..520).filter_map(start_call));
    assert!(sockets.len() >= 256, "{} calls were accepted", sockets.len());
    assert!(site.is_healthy(0));
    assert_eq!(site.http.get(&url).send().unwrap().status(), 429);
    assert_eq!(fetch_json(site.http.post(format!("{url}/cancel")))["status"], "incomplete");
    assert_eq!(fetch_json(site.http.delete(&url))["deleted"], true);
}

/// Returns a call whose result has 21 log-probabilities for each of the `token_count` tokens of each choice.
fn build_scoring(site: &Site, choice_count: usize, token_count: usize) -> RequestBuilder {
    let prompts = vec![Vec::from_iter((0..token_count).map(|index| 300 + index % 100)); choice_count];
    let body = json!({"prompt": prompts, "echo": true, "logprobs": 20, "max_tokens": 0});
    build_post(site, "/v1/completions", &body).header("idempotency-key", "scores").timeout(10 * TIMEOUT)
}

#[test]
fn concurrent_results_with_log_probabilities_stay_within_the_memory_limit() {
    let site = start_small_site();
    let fetch_choices = || {
        loop {
            let result: Value = build_scoring(&site, 4, 1000).send().unwrap().json().unwrap();
            assert_peak_within_small_limit(&site);
            if result["error"]["code"] != "too_many_results" {
                assert!(result["choices"].is_array(), "{result}");
                return result["choices"].to_string();
            }
        }
    };
    let expected_choices = fetch_choices();
    std::thread::scope(|scope| {
        (0..60).for_each(|_| _ = scope.spawn(|| assert!(fetch_choices() == expected_choices)));
    });
}

#[test]
#[should_panic(expected = "the node used")]
fn known_issue_one_oversized_result_stays_within_the_memory_limit() {
    let site = start_small_site();
    // The leader admits these within its memory for requests, which does not cover the rendering.
    let result: Value = build_scoring(&site, 16, 5000).send().unwrap().json().unwrap();
    assert!(result["choices"].is_array(), "{result}");
    assert_peak_within_small_limit(&site);
}

#[test]
#[should_panic(expected = "the node used")]
fn known_issue_one_oversized_call_stays_within_the_memory_limit() {
    let site = start_small_site();
    let (input, mut previous_id) = (create_reasoning_input(15 << 20), Value::Null);
    for _ in 0..3 {
        let body = json!({"input": input, "previous_response_id": previous_id, "max_output_tokens": 1});
        let response = build_post(&site, RESPONSES_PATH, &body).send().unwrap();
        if response.status() == 413 {
            break;
        }
        previous_id = response.error_for_status().unwrap().json::<Value>().unwrap()["id"].take();
    }
    assert_peak_within_small_limit(&site);
}
