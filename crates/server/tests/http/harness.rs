//! A server on loopback with the real request service, whose scheduler emits scripted tokens.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use caldera_cluster::{ClusterStatus, GroupState};
use caldera_engine::{
    Generation, GenerationEvent, GroupLimits, Refusal, SchedulerCommand, SchedulerPort, TokenLogprobs,
};
use caldera_requests::{LeaderScheduler, RequestEpoch, RequestEpochEnd, RequestOptions, RequestService};
use caldera_server::{GroupView, KeyFile, Server, ServerOptions, Services};
use caldera_text::{CHATML_TEMPLATE, PLAIN_END_OF_TURN_ID, PLAIN_FIRST_PIECE_ID, TextModel};
use reqwest::{Client, Method, RequestBuilder, Response};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

pub const CONTEXT_LENGTH: usize = 100_000;
pub const QUEUE_LIMIT: usize = 2;
pub const CHAT: &str = "/v1/chat/completions";
pub const COMPLETIONS: &str = "/v1/completions";
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Setup {
    /// The model emits each piece as one token, and then ends its turn.
    pub pieces: Vec<&'static [u8]>,
    pub template: Option<String>,
    pub grace_period: Duration,
    pub retention: Duration,
    pub request_memory: Option<usize>,
    pub queue_limit: usize,
    pub configure: fn(&mut ServerOptions),
}

impl Setup {
    pub fn new(pieces: &[&'static str]) -> Self {
        let pieces = pieces.iter().map(|piece| piece.as_bytes()).collect();
        Self {
            pieces,
            template: Some(CHATML_TEMPLATE.into()),
            grace_period: TIMEOUT,
            retention: RequestOptions::default().retention,
            request_memory: None,
            queue_limit: QUEUE_LIMIT,
            configure: |_| {},
        }
    }
}

#[derive(Default)]
pub struct Script {
    pub token_ids: Vec<u32>,
    /// A generation that starts while this is set stalls before this index, until it is started again.
    pub stall_index: Option<usize>,
    /// The scheduler reports this failure at `stall_index`.
    pub stall_failure: Option<Refusal>,
    /// Generations stay in the queue.
    pub is_saturated: bool,
    pub started: Vec<Generation>,
    pub prefilled: Vec<Generation>,
    pub cancelled_ids: Vec<u64>,
}

pub struct Group {
    pub service: RequestService,
    pub is_draining: AtomicBool,
    pub is_disk_full: AtomicBool,
    /// Calls reach the request service even between epochs, and wait there.
    has_planned_change: AtomicBool,
    /// The epoch ends at the check of its lease that reduces this to 0.
    remaining_check_count: AtomicUsize,
    request_memory: Option<usize>,
}

impl GroupView for Group {
    fn get_status(&self) -> ClusterStatus {
        match self.is_serving() {
            true if self.find_full_node().is_some() => {
                ClusterStatus { state: GroupState::DiskFull, ..ClusterStatus::default() }
            }
            true => ClusterStatus { state: GroupState::Serving, ..ClusterStatus::default() },
            false => ClusterStatus { problem: Some("node-3 is missing".into()), ..ClusterStatus::default() },
        }
    }

    fn is_serving(&self) -> bool {
        self.has_planned_change.load(Ordering::Relaxed) || self.service.is_serving()
    }

    fn get_request_memory(&self) -> Option<usize> {
        self.request_memory
    }

    fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed)
    }

    fn find_full_node(&self) -> Option<String> {
        self.is_disk_full.load(Ordering::Relaxed).then(|| "node-3".into())
    }
}

pub struct TestServer {
    pub address: SocketAddr,
    pub group: Arc<Group>,
    pub directory: TempDir,
    client: Client,
    pub limits: GroupLimits,
    script: Arc<Mutex<Script>>,
    epoch: Option<(DropGuard, JoinHandle<RequestEpochEnd>)>,
    shutdown: Option<DropGuard>,
}

impl TestServer {
    pub async fn start(setup: Setup) -> Self {
        let directory = TempDir::new().unwrap();
        let text = Arc::new(TextModel::from_plain_vocabulary(&setup.pieces, setup.template.as_deref()));
        let request_options = RequestOptions {
            grace_period: setup.grace_period,
            retention: setup.retention,
            ..RequestOptions::default()
        };
        let service = RequestService::open(directory.path(), Arc::clone(&text), [0; 32], request_options).unwrap();
        let mut options = ServerOptions::new(([127, 0, 0, 1], 0).into(), directory.path().into());
        options.keep_alive_interval = Duration::from_millis(20);
        (setup.configure)(&mut options);
        let server = Server::bind(options).unwrap();
        let (address, vocabulary_size) = (server.get_address(), text.get_token_count());
        let group = Arc::new(Group {
            service: service.clone(),
            is_draining: false.into(),
            is_disk_full: false.into(),
            has_planned_change: false.into(),
            remaining_check_count: 0.into(),
            request_memory: setup.request_memory,
        });
        let services = Services {
            grammars: service.get_grammars(),
            backend: Arc::new(service),
            system_fingerprint: "fp_scripted".into(),
            weight_type: "q4_0".into(),
            text,
            model_name: "scripted".into(),
            context_length: CONTEXT_LENGTH,
            vocabulary_size,
        };
        let shutdown = CancellationToken::new();
        tokio::spawn(server.serve(group.clone(), Arc::new(services.into()), shutdown.clone()));
        let token_ids = (PLAIN_FIRST_PIECE_ID..).take(setup.pieces.len()).collect();
        let mut server = Self {
            address,
            group,
            directory,
            client: Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build().unwrap(),
            limits: GroupLimits {
                context_length: CONTEXT_LENGTH,
                vocabulary_size,
                kv_token_capacity: CONTEXT_LENGTH,
                queue_limit: setup.queue_limit,
            },
            script: Arc::new(Mutex::new(Script { token_ids, ..Script::default() })),
            epoch: None,
            shutdown: Some(shutdown.drop_guard()),
        };
        server.start_epoch().await;
        server
    }

    pub async fn start_epoch(&mut self) {
        let (scheduler, port) = LeaderScheduler::create(self.limits);
        let script = Arc::clone(&self.script);
        std::thread::spawn(move || run_script(&script, port));
        let (service, ended) = (self.group.service.clone(), CancellationToken::new());
        let (sender, receiver) = tokio::sync::mpsc::unbounded_channel();
        let (group, lease_ended) = (Arc::clone(&self.group), ended.clone());
        let check_lease = move || {
            let decrement = |count: usize| count.checked_sub(1);
            if group.remaining_check_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement) == Ok(1) {
                lease_ended.cancel();
            }
            true
        };
        let epoch = RequestEpoch {
            counter: service.get_last_epoch_counter() + 1,
            rank: 0,
            node_names: vec!["node-0".into()],
            cluster_nodes: caldera_requests::ClusterNodes::from_names(vec!["node-0".into()]),
            may_lack_writes: false,
            is_full: true,
            send: Box::new(move |rank, message| drop(sender.send((rank, message)))),
            receiver,
            lease: Box::new(check_lease),
            ended: ended.clone(),
        };
        self.epoch =
            Some((ended.drop_guard(), tokio::spawn(async move { service.run_epoch(epoch, Some(scheduler)).await })));
        wait_until(|| self.group.service.is_serving()).await;
    }

    pub async fn end_epoch(&mut self) {
        let (guard, task) = self.epoch.take().unwrap();
        drop(guard);
        task.await.unwrap();
    }

    /// Makes later calls wait for the next epoch.
    pub fn plan_epoch_change(&self) {
        self.group.service.set_planned_change_probe(|| true);
        self.group.has_planned_change.store(true, Ordering::Relaxed);
    }

    /// Ends the epoch as planned when calls to the leader have checked its lease `check_count` times.
    pub async fn end_epoch_at_check(&mut self, check_count: usize) {
        self.plan_epoch_change();
        self.group.remaining_check_count.store(check_count, Ordering::Relaxed);
        wait_until(|| self.group.remaining_check_count.load(Ordering::Relaxed) == 0).await;
        self.end_epoch().await;
    }

    /// Ends the epoch as planned while the next call is in flight, and starts another.
    pub async fn change_epoch_at_next_call(&mut self) {
        self.end_epoch_at_check(1).await;
        self.start_epoch().await;
    }

    /// Stops in the order that a node does.
    pub fn shut_down(&mut self) {
        self.group.service.shutdown();
        self.shutdown = None;
    }

    pub fn lock_script(&self) -> MutexGuard<'_, Script> {
        self.script.lock().unwrap()
    }

    pub fn get_last_generation(&self) -> Generation {
        self.lock_script().started.last().unwrap().clone()
    }

    /// Shows each control token as `|`.
    pub fn get_prompt_text(&self) -> String {
        let bytes = Vec::from_iter(self.get_last_generation().prompt.iter().map(|&id| id.try_into().unwrap_or(b'|')));
        String::from_utf8_lossy(&bytes).into()
    }

    pub fn create_key(&self, name: &str, identity_header: Option<&str>) -> String {
        KeyFile::new(self.directory.path()).update(|keys| keys.create_key(name, identity_header)).unwrap()
    }

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("http://{}{path}", self.address))
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.build_request(Method::GET, path)
    }

    /// Adds `prompt` and `messages` to `members`, and sends the one that `path` takes.
    pub fn post(&self, path: &str, members: Value) -> RequestBuilder {
        let mut body = json!({"prompt": "Hello", "messages": [{"role": "user", "content": "Hello"}]});
        body.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
        body[if path == COMPLETIONS || path == "/tokenize" { "messages" } else { "prompt" }].take();
        self.post_exactly(path, body)
    }

    pub fn post_exactly(&self, path: &str, body: Value) -> RequestBuilder {
        self.build_request(Method::POST, path).json(&body)
    }

    pub async fn open_stream(&self, path: &str, mut members: Value) -> EventStream {
        members["stream"] = true.into();
        EventStream::open(self.post(path, members)).await
    }

    pub async fn resume_stream(&self, id: &str, starting_after: i64) -> EventStream {
        EventStream::open(self.get(&format!("/v1/requests/{id}/stream?starting_after={starting_after}"))).await
    }

    pub async fn wait_for_status(&self, id: &str, status: &str) -> Value {
        let poll = async {
            loop {
                let request = fetch_json(self.get(&format!("/v1/requests/{id}")), 200).await;
                if request["status"] == status {
                    return request;
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll).await.unwrap()
    }
}

fn run_script(script: &Mutex<Script>, mut port: SchedulerPort) {
    // Like the engine, this repeats the progress of a prefill that has not ended.
    let mut progress_events = Vec::new();
    loop {
        let command = port.commands.recv_timeout(Duration::from_millis(50));
        let mut script = script.lock().unwrap();
        match command {
            Ok(SchedulerCommand::Start(generation) | SchedulerCommand::StartWithPermit(generation)) => {
                script.started.push(generation.clone());
                if !script.is_saturated {
                    port.waiting_set.remove_generation(generation.id);
                    let events = generate_events(&script, generation);
                    if script.stall_index == Some(0) {
                        progress_events.extend(events.clone());
                    }
                    (port.on_events)(events);
                }
            }
            Ok(SchedulerCommand::Prefill(generation)) => script.prefilled.push(generation),
            Ok(SchedulerCommand::Cancel(id)) => script.cancelled_ids.push(id),
            Ok(_) => {}
            Err(RecvTimeoutError::Timeout) => (port.on_events)(progress_events.clone()),
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// Reports all but one prompt token as cached.
fn generate_events(script: &Script, mut generation: Generation) -> Vec<GenerationEvent> {
    let (id, cached_token_count) = (generation.id, generation.prompt.len() as u32 - 1);
    let mut events = vec![GenerationEvent::Progress {
        id,
        cached_token_count,
        restored_token_count: 0,
        processed_token_count: cached_token_count,
    }];
    for index in generation.generated.len()..script.stall_index.unwrap_or(usize::MAX) {
        let mut token_ids = generation.sampling.forced_token_ids.iter().chain(&script.token_ids);
        let token_id = token_ids.nth(index).copied().unwrap_or(PLAIN_END_OF_TURN_ID);
        generation.generated.push(token_id);
        let finish = generation.get_finish_reason(CONTEXT_LENGTH);
        let top_logprobs = [(token_id, -0.5), (0xe2, f32::NEG_INFINITY)].into_iter().cycle();
        let logprobs = (generation.sampling.top_logprob_count)
            .map(|count| TokenLogprobs { logprob: -0.5, top_logprobs: top_logprobs.take(count.into()).collect() });
        events.push(GenerationEvent::Token { id, index: index as u32, token_id, logprobs, finish });
        if finish.is_some() {
            return events;
        }
    }
    events.extend(script.stall_failure.clone().map(|cause| GenerationEvent::Failed { id, cause }));
    events
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.unwrap();
}

/// Only the call that created a request has them, so they would make it differ from every replay.
fn remove_timings(mut value: Value) -> Value {
    value.as_object_mut().map(|members| members.shift_remove("timings"));
    value
}

pub async fn fetch_json(request: RequestBuilder, expected_status: u16) -> Value {
    let response = request.send().await.unwrap();
    let (status, body) = (response.status(), response.json::<Value>().await.unwrap());
    assert_eq!(status, expected_status, "{body}");
    remove_timings(body)
}

/// Returns the `error` member.
pub async fn fetch_error(request: RequestBuilder, expected_status: u16, expected_code: &str) -> Value {
    let response = request.send().await.unwrap();
    let (status, headers) = (response.status(), response.headers().clone());
    let error = response.json::<Value>().await.unwrap()["error"].take();
    assert_eq!((status.as_u16(), error["code"].as_str()), (expected_status, Some(expected_code)), "{error}");
    let is_retryable = matches!(expected_status, 429 | 503);
    assert_eq!(error["retryable"], is_retryable);
    assert_eq!(
        (headers.contains_key("retry-after"), headers.contains_key("x-should-retry")),
        (is_retryable, !is_retryable)
    );
    error
}

/// Returns the final error that follows status 200. SDKs would retry an aborted body, and take valid JSON for a result.
pub async fn read_late_error(response: Response) -> Value {
    let body = response.text().await.expect("the body is complete");
    body.trim_start().strip_prefix("error: ").expect("the body is not JSON").parse().unwrap()
}

pub struct EventStream {
    pub id: String,
    response: Response,
    buffer: Vec<u8>,
}

impl EventStream {
    pub async fn open(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 200, "{}", response.text().await.unwrap());
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self { id: response.headers()["x-request-id"].to_str().unwrap().into(), response, buffer: Vec::new() }
    }

    /// Returns one comment or event that is no heartbeat, or `None` at the end of the response.
    async fn read_block(&mut self) -> Option<String> {
        loop {
            let block = self.read_any_block().await?;
            if parse_heartbeat(&block).is_none() {
                return Some(block);
            }
        }
    }

    /// Skips comments, and fails at another event.
    pub async fn wait_for_heartbeat(&mut self) -> Value {
        loop {
            let block = self.read_any_block().await.unwrap();
            if !block.starts_with(':') {
                return parse_heartbeat(&block).expect("a heartbeat");
            }
        }
    }

    async fn read_any_block(&mut self) -> Option<String> {
        loop {
            if let Some(end) = self.buffer.windows(2).position(|pair| pair == b"\n\n") {
                let block = String::from_utf8(self.buffer.drain(..end + 2).take(end).collect()).unwrap();
                assert!(!block.contains(['\r', '\u{fffd}']), "{block}");
                return Some(block);
            }
            self.buffer.extend(self.response.chunk().await.unwrap()?);
        }
    }

    /// Skips other comments, and fails at an event.
    pub async fn wait_for_comment(&mut self, prefix: &str) -> String {
        loop {
            let block = self.read_block().await.unwrap();
            if let Some(rest) = block.strip_prefix(": ").expect("a comment").strip_prefix(prefix) {
                return rest.into();
            }
        }
    }

    /// Returns up to `count` events. `[DONE]` is returned as a string.
    pub async fn read_events(&mut self, count: usize) -> Vec<Value> {
        let mut events = Vec::new();
        while events.len() < count {
            let Some(block) = self.read_block().await else { break };
            let (name, block) = block.split_once('\n').map_or((None, &*block), |(name, data)| (Some(name), data));
            match block.strip_prefix("data: ") {
                Some("[DONE]") => events.push("[DONE]".into()),
                Some(data) => {
                    let event: Value = data.parse().unwrap();
                    assert_eq!(name.map(|line| line.strip_prefix("event: ").unwrap()), event["type"].as_str());
                    events.push(remove_timings(event));
                }
                None => assert!(block.starts_with(':'), "{block}"),
            }
        }
        events
    }

    pub async fn read_to_end(mut self) -> Vec<Value> {
        self.read_events(usize::MAX).await
    }
}

fn parse_heartbeat(block: &str) -> Option<Value> {
    let event: Value = block.split_once("\ndata: ")?.1.parse().ok()?;
    (event["type"] == "ping" || event["heartbeat"] == true).then_some(event)
}

/// Returns the member at `pointer` in the choice of each token event, and asserts that the indexes count from 0.
pub fn list_token_values(events: &[Value], pointer: &str) -> Vec<Value> {
    let choices = events.iter().map(|event| &event["choices"][0]).filter(|choice| !choice["token_index"].is_null());
    let get_value = |(index, choice): (usize, &Value)| {
        assert_eq!((&choice["token_index"], &choice["index"]), (&json!(index), &json!(0)));
        choice.pointer(pointer).cloned().unwrap_or_default()
    };
    choices.enumerate().map(get_value).collect()
}

pub fn join_token_texts(events: &[Value], pointer: &str) -> String {
    list_token_values(events, pointer).iter().filter_map(Value::as_str).collect()
}
