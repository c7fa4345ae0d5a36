//! Invalid requests and limits.

use std::sync::atomic::Ordering;

use reqwest::{Body, Method};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::harness::*;

const BODY_LIMIT: usize = 16 << 20;

async fn send_head(server: &TestServer, headers: &str) -> BufReader<TcpStream> {
    let mut socket = BufReader::new(TcpStream::connect(server.address).await.unwrap());
    socket
        .write_all(format!("POST {COMPLETIONS} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n\r\n").as_bytes())
        .await
        .unwrap();
    socket
}

async fn read_status_line(socket: &mut BufReader<TcpStream>) -> String {
    let mut line = String::new();
    while line.trim().is_empty() {
        assert!(socket.read_line(&mut line).await.unwrap() > 0);
    }
    line.trim().into()
}

#[tokio::test]
async fn invalid_requests_name_their_parameter() {
    let server = TestServer::start(Setup::new(&[])).await;
    let image = json!({"type": "image_url", "image_url": {"url": "data:,"}});
    for (path, members, code, parameter) in [
        (CHAT, json!({"best_of": 2}), "unsupported_parameter", "best_of"),
        (CHAT, json!({"messages": null}), "invalid_parameter", "messages"),
        (CHAT, json!({"messages": [{"role": "robot", "content": ""}]}), "invalid_parameter", "messages[0].role"),
        (
            CHAT,
            json!({"messages": [{"role": "user", "content": [image]}]}),
            "invalid_parameter",
            "messages[0].content[0]",
        ),
        (CHAT, json!({"tools": [{"function": {"name": "f"}}]}), "invalid_parameter", "tools"),
        (CHAT, json!({"logit_bias": {"260": 1}}), "invalid_parameter", "logit_bias"),
        (COMPLETIONS, json!({"prompt": [260]}), "invalid_request", "prompt"),
        (COMPLETIONS, json!({"prompt": []}), "invalid_request", "prompt"),
    ] {
        assert_eq!(fetch_error(server.post(path, members), 400, code).await["param"], parameter);
    }
    let id = server.open_stream(CHAT, json!({})).await.id;
    for query in
        ["starting_after=x", "starting_after=-2", "after=3", "starting_after=", "starting_after=1&starting_after=2"]
    {
        fetch_error(server.get(&format!("/v1/requests/{id}/stream?{query}")), 400, "invalid_parameter").await;
    }
    fetch_error(server.get("/v1/requests/%ff"), 404, "request_not_found").await;
    fetch_error(server.post("/chat/completions", json!({})), 404, "unknown_path").await;
    fetch_error(server.get(CHAT), 405, "wrong_method").await;
}

#[tokio::test]
async fn model_without_a_template_serves_only_completions() {
    let server = TestServer::start(Setup { template: None, ..Setup::new(&[]) }).await;
    fetch_error(server.post(CHAT, json!({})), 400, "chat_template_error").await;
    fetch_json(server.post(COMPLETIONS, json!({})), 200).await;
}

#[tokio::test]
async fn exception_in_the_template_is_a_bad_request() {
    let template = Some("{{ raise_exception('Roles must alternate') }}".into());
    let server = TestServer::start(Setup { template, ..Setup::new(&[]) }).await;
    let error = fetch_error(server.post(CHAT, json!({})), 400, "chat_template_error").await;
    assert!(error["message"].as_str().unwrap().contains("Roles must alternate"));
}

/// The template blocks neither the runtime, which has one thread here, nor the worker of small requests.
#[tokio::test]
async fn streams_proceed_while_large_prompts_are_being_prepared() {
    // The loops make the preparation of a large prompt outlast hundreds of streams. Date formatting takes much time
    // for little fuel, so the template stays within its limit.
    let template = "{% for _ in range(messages[0].content | length // 100) %}{% for _ in range(20) %}\
        {% set date = strftime_now('%y' * 1000) %}{% endfor %}{% endfor %}{{ messages[0].content }}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&["a", "b"]) }).await;
    let mut large_requests = Vec::new();
    for text in ["ACGT".repeat(25_000) + &"\n".repeat(50_000), "x ".repeat(32_000)] {
        let body = json!({"messages": [{"role": "user", "content": text}]}).to_string();
        let head = format!("POST {CHAT} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", body.len());
        let mut socket = BufReader::new(TcpStream::connect(server.address).await.unwrap());
        socket.write_all((head + &body).as_bytes()).await.unwrap();
        large_requests.push(tokio::spawn(async move { read_status_line(&mut socket).await }));
    }
    for _ in 0..3 {
        assert_eq!(server.open_stream(CHAT, json!({})).await.read_to_end().await.len(), 5);
    }
    assert!(!large_requests.iter().any(|request| request.is_finished()));
    for (request, expected) in large_requests.into_iter().zip(["HTTP/1.1 400 Bad Request", "HTTP/1.1 200 OK"]) {
        assert_eq!(request.await.unwrap(), expected);
    }
}

#[tokio::test]
async fn long_prompt_is_refused_with_both_counts() {
    let server = TestServer::start(Setup::new(&[])).await;
    let request = server.post(COMPLETIONS, json!({"prompt": "x".repeat(CONTEXT_LENGTH + 1)}));
    let message = fetch_error(request, 400, "context_length_exceeded").await["message"].to_string();
    assert!(message.contains(&CONTEXT_LENGTH.to_string()) && message.contains(&(CONTEXT_LENGTH + 1).to_string()));
    let request =
        server.post(CHAT, json!({"messages": [{"role": "user", "content": "x ".repeat(5 * CONTEXT_LENGTH)}]}));
    assert_eq!(fetch_error(request, 400, "context_length_exceeded").await["param"], "messages");
    assert!(server.lock_script().started.is_empty());
}

#[tokio::test]
async fn huge_prompt_is_refused_early_unless_the_template_drops_it() {
    let template = "{% for message in messages %}{{ message.content.split('</think>')[-1] | trim }}{% endfor %}";
    let server = TestServer::start(Setup { template: Some(template.into()), ..Setup::new(&[]) }).await;
    let text = "é≤".repeat(2 * CONTEXT_LENGTH);
    let messages = json!([{"role": "user", "content": [{"type": "text", "text": text}]}]);
    for path in [CHAT, COMPLETIONS] {
        let request = server.post(path, json!({"prompt": text, "messages": messages}));
        let error = fetch_error(request, 400, "context_length_exceeded").await;
        assert!(error["message"].as_str().unwrap().contains("more than 13"), "{error}");
    }
    let reasoning = format!("<think>{text}</think>");
    let padded_text = format!("Hello{}", " ".repeat(text.len()));
    let messages = json!([{"role": "assistant", "content": reasoning}, {"role": "user", "content": padded_text}]);
    assert_eq!(fetch_json(server.post(CHAT, json!({"messages": messages})), 200).await["usage"]["prompt_tokens"], 5);
}

#[tokio::test]
async fn chunked_body_with_expect_is_accepted() {
    let server = TestServer::start(Setup::new(&[])).await;
    let mut socket = send_head(&server, "Transfer-Encoding: chunked\r\nExpect: 100-continue").await;
    assert_eq!(read_status_line(&mut socket).await, "HTTP/1.1 100 Continue");
    let body = json!({"prompt": "Hello", "metadata": {"padding": "x".repeat(3_000_000)}}).to_string();
    for chunk in body.as_bytes().chunks(10_000).chain([&[][..]]) {
        socket.write_all(&[format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat()).await.unwrap();
    }
    assert_eq!(read_status_line(&mut socket).await, "HTTP/1.1 200 OK");
}

#[tokio::test]
async fn oversized_body_is_refused() {
    let server = TestServer::start(Setup::new(&[])).await;
    let mut socket = send_head(&server, &format!("Content-Length: {}\r\nExpect: 100-continue", BODY_LIMIT + 1)).await;
    assert_eq!(read_status_line(&mut socket).await, "HTTP/1.1 413 Payload Too Large");
    // This client reads nothing until it has sent everything.
    let mut socket = send_head(&server, &format!("Content-Length: {}", 2 * BODY_LIMIT)).await;
    socket.write_all(&vec![b' '; 2 * BODY_LIMIT]).await.unwrap();
    assert_eq!(read_status_line(&mut socket).await, "HTTP/1.1 413 Payload Too Large");
    let chunks = futures_util::stream::iter((0..17).map(|_| Ok::<_, std::io::Error>(vec![b' '; 1 << 20])));
    fetch_error(server.build_request(Method::POST, CHAT).body(Body::wrap_stream(chunks)), 413, "body_too_large").await;
}

#[tokio::test]
async fn buffered_bodies_are_bounded_and_small_requests_still_pass() {
    let server = TestServer::start(Setup::new(&[])).await;
    let send_large_request =
        async || server.post(CHAT, json!({"user": "x".repeat(100_000)})).send().await.unwrap().status();
    let mut sockets = Vec::new();
    for _ in 0..16 {
        sockets.push(send_head(&server, &format!("Content-Length: {BODY_LIMIT}")).await);
        sockets.last_mut().unwrap().write_all(&vec![b' '; BODY_LIMIT - 1]).await.unwrap();
    }
    // The server may not yet have read what the socket buffers hold.
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    assert_eq!(send_large_request().await, 429);
    fetch_json(server.post(CHAT, json!({})), 200).await;
    sockets[0].write_all(b" ").await.unwrap();
    assert_eq!(read_status_line(&mut sockets[0]).await, "HTTP/1.1 400 Bad Request");
    assert_eq!(send_large_request().await, 200);
}

#[tokio::test]
async fn draining_refuses_only_new_requests() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let id = server.open_stream(CHAT, json!({"background": true})).await.id;
    server.group.is_draining.store(true, Ordering::Relaxed);
    fetch_error(server.post(CHAT, json!({})), 503, "group_draining").await;
    fetch_error(server.get("/health"), 503, "group_draining").await;
    assert_eq!(server.resume_stream(&id, -1).await.read_to_end().await.last().unwrap(), "[DONE]");
}

#[tokio::test]
async fn health_fails_while_a_disk_is_nearly_full() {
    let server = TestServer::start(Setup::new(&[])).await;
    server.group.is_disk_full.store(true, Ordering::Relaxed);
    fetch_error(server.get("/health"), 503, "disk_full").await;
    let metrics = server.get("/metrics").send().await.unwrap().text().await.unwrap();
    assert!(
        metrics.contains("\ncaldera_group_serving 0") && metrics.contains("caldera_group_state{state=\"disk_full\"} 1")
    );
    server.group.is_disk_full.store(false, Ordering::Relaxed);
    fetch_json(server.get("/health"), 200).await;
}

#[tokio::test]
async fn every_documented_operation_exists() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let document = fetch_json(server.get("/openapi.json"), 200).await;
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys().filter(|key| *key != "parameters") {
            let id: Value = fetch_json(server.post(CHAT, json!({})), 200).await["id"].take();
            let query = if path == "/v1/requests" { "?metadata[matter]=1" } else { "" };
            let path = path.replace("{id}", id.as_str().unwrap()) + query;
            let request = match method.as_str() {
                "post" if path.starts_with("/v1/responses") => {
                    server.post(&path, json!({"model": "any", "input": "Hello", "prompt": null, "messages": null}))
                }
                "post" => server.post(&path, json!({"tokens": [7]})),
                method => server.build_request(method.to_uppercase().parse().unwrap(), &path),
            };
            assert_eq!(request.send().await.unwrap().status(), 200, "{method} {path}");
        }
    }
}

#[tokio::test]
async fn close_interrupts_a_call_also_after_bytes_beyond_its_body() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    server.lock_script().stall_index = Some(0);
    let (body, next_request) = (r#"{"prompt":"Hi"}"#, "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n");
    for (index, suffix) in ["", "\r\n", next_request].into_iter().enumerate() {
        let mut socket = TcpStream::connect(server.address).await.unwrap();
        let head = format!("POST {COMPLETIONS} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", body.len());
        socket.write_all([&head, body, suffix].concat().as_bytes()).await.unwrap();
        wait_until(|| server.lock_script().started.len() > index).await;
        drop(socket);
        wait_until(|| server.lock_script().cancelled_ids.len() > index).await;
    }
}

#[tokio::test]
async fn pipelined_requests_beyond_the_read_buffer_are_all_answered() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    let body = json!({"prompt": "Hi", "padding": "a".repeat(5000)}).to_string();
    let request =
        format!("POST {COMPLETIONS} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let mut socket = BufReader::new(TcpStream::connect(server.address).await.unwrap());
    socket.write_all(request.repeat(20).as_bytes()).await.unwrap();
    for _ in 0..20 {
        while !read_status_line(&mut socket).await.contains("HTTP/1.1 200") {}
    }
}

#[tokio::test]
async fn known_parameter_without_an_effect_on_its_endpoint_is_refused() {
    let server = TestServer::start(Setup::new(&["a"])).await;
    for (path, name, value) in [
        (COMPLETIONS, "enable_thinking", json!(false)),
        (COMPLETIONS, "thinking", json!({"type": "disabled"})),
        (COMPLETIONS, "think", json!(true)),
        (COMPLETIONS, "reasoning", json!({"effort": "low"})),
        (COMPLETIONS, "reasoning_effort", json!("low")),
        (COMPLETIONS, "thinking_token_budget", json!(10)),
        (COMPLETIONS, "chat_template_kwargs", json!({"enable_thinking": false})),
        (CHAT, "repeat_last_n", json!(64)),
        (CHAT, "nvext", json!({"ignore_eos": true})),
    ] {
        let error = fetch_error(server.post(path, json!({name: value})), 400, "unsupported_parameter").await;
        assert_eq!(error["param"], name);
    }
    let neutral_members =
        json!({"chat_template_kwargs": {}, "reasoning_budget": -1, "repeat_last_n": -1, "think": null});
    fetch_json(server.post(COMPLETIONS, neutral_members), 200).await;
}
