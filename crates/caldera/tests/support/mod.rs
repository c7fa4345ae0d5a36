//! Runs the `caldera` binary for integration tests: a group on a tiny model, streams, signals and the reference.

// Each test binary uses a part of this module.
#![allow(dead_code)]

pub mod image_model;

use std::fs::File;
use std::io::{BufRead, BufReader, Lines};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};

use caldera_cluster::{ClusterConfig, PortReservation};
use reqwest::blocking::{Client, Response};
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

/// For anything that should happen at once. It is long because tests share 2 cores.
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub fn create_command() -> Command {
    Command::new(env!("CARGO_BIN_EXE_caldera"))
}

pub fn create_client() -> Client {
    Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build().unwrap()
}

/// Polls until `condition` holds, and panics with `description` after `TIMEOUT`.
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Writes a model of a preset shape, such as `tiny` or `tiny-moe`, into `directory`.
pub fn generate_model(directory: &Path, shape: &str) -> PathBuf {
    let path = directory.join(format!("{shape}.gguf"));
    assert!(create_command().args(["generate-model", "--shape", shape]).arg(&path).status().unwrap().success());
    path
}

pub fn send_signal(process_id: u32, signal: Signal) {
    kill_process(Pid::from_raw(process_id as i32).unwrap(), signal).unwrap();
}

/// A process that has ended but that its parent has not reaped counts as ended.
pub fn is_running(process_id: u32) -> bool {
    let output = Command::new("ps").args(["-o", "stat=", "-p", &process_id.to_string()]).output().unwrap();
    output.status.success() && !output.stdout.trim_ascii_start().starts_with(b"Z")
}

/// A `caldera up` process with one parking thread for each rank. Dropping it ends all its processes.
pub struct TestGroup {
    pub supervisor: Child,
    pub model_path: PathBuf,
    pub rank_count: usize,
    /// The ports of the stopped group, so that a test can start its nodes by hand.
    ports: Vec<PortReservation>,
    pub client: Client,
    pub directory: TempDir,
}

impl TestGroup {
    /// Starts a group on the `tiny` model, and waits until it serves. `options` go to `caldera up`.
    pub fn start(rank_count: usize, options: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let model_path = generate_model(directory.path(), "tiny");
        Self::start_with_model(directory, model_path, rank_count, options)
    }

    pub fn start_with_model(directory: TempDir, model_path: PathBuf, rank_count: usize, options: &[&str]) -> Self {
        let mut group = Self::spawn_group(directory, model_path, rank_count, options);
        group.wait_until_serving();
        group
    }

    /// Returns without waiting for the nodes.
    pub fn spawn_group(directory: TempDir, model_path: PathBuf, rank_count: usize, options: &[&str]) -> Self {
        let supervisor = spawn_supervisor(directory.path(), &model_path, rank_count, options);
        Self { supervisor, model_path, rank_count, ports: Vec::new(), client: create_client(), directory }
    }

    /// Stops the group if it still runs, and starts it again on the same data directory.
    pub fn restart(&mut self, rank_count: usize, options: &[&str]) {
        self.stop();
        self.rank_count = rank_count;
        self.supervisor = spawn_supervisor(self.directory.path(), &self.model_path, rank_count, options);
        self.wait_until_serving();
    }

    /// Sends SIGTERM to the supervisor, and waits for its exit.
    pub fn stop(&mut self) -> ExitStatus {
        if self.supervisor.try_wait().unwrap().is_none() {
            send_signal(self.supervisor.id(), Signal::TERM);
        }
        let status = self.supervisor.wait().unwrap();
        let nodes = self.load_config().into_iter().flat_map(|config| config.nodes);
        let addresses = nodes.flat_map(|node| [node.api, node.control]);
        self.ports.extend(addresses.filter_map(|address| PortReservation::new(address.port()).ok()));
        status
    }

    /// Returns `None` while `caldera up` writes the cluster file.
    fn load_config(&self) -> Option<ClusterConfig> {
        ClusterConfig::load(&self.get_data_directory()).ok()
    }

    pub fn find_api_address(&self, rank: usize) -> Option<SocketAddr> {
        Some(self.load_config()?.nodes.get(rank)?.api)
    }

    pub fn get_url(&self, rank: usize) -> String {
        format!("http://{}", self.find_api_address(rank).unwrap())
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    /// Returns the output of the supervisor and all nodes.
    pub fn read_log(&self) -> String {
        std::fs::read_to_string(self.directory.path().join("up.log")).unwrap()
    }

    pub fn send_get(&self, rank: usize, path: &str) -> reqwest::Result<Response> {
        self.client.get(self.get_url(rank) + path).send()
    }

    pub fn send_post(&self, rank: usize, path: &str, body: &Value) -> Response {
        self.client.post(self.get_url(rank) + path).json(body).send().unwrap()
    }

    pub fn is_healthy(&self, rank: usize) -> bool {
        let Some(address) = self.find_api_address(rank) else { return false };
        self.client.get(format!("http://{address}/health")).send().is_ok_and(|response| response.status().is_success())
    }

    pub fn wait_until_serving(&mut self) {
        wait_until("every node is healthy", || {
            assert!(self.supervisor.try_wait().unwrap().is_none(), "caldera up has exited");
            (0..self.rank_count).all(|rank| self.is_healthy(rank))
        });
    }

    pub fn get_cluster_status(&self, rank: usize) -> Value {
        self.send_get(rank, "/v1/cluster").unwrap().json().unwrap()
    }

    pub fn get_process_id(&self, rank: usize) -> u32 {
        self.get_cluster_status(rank)["nodes"][rank]["pid"].as_u64().unwrap() as u32
    }

    /// Sends SIGKILL to a node, waits for its end, and returns its process ID.
    pub fn kill_node(&self, rank: usize) -> u32 {
        let process_id = self.get_process_id(rank);
        send_signal(process_id, Signal::KILL);
        wait_until("the node has ended", || !is_running(process_id));
        process_id
    }

    /// Starts a streamed completion, and returns once it is acknowledged.
    pub fn open_stream(&self, rank: usize, body: &Value) -> EventStream {
        EventStream::new(self.send_post(rank, "/v1/completions", body))
    }

    pub fn resume_stream(&self, rank: usize, request_id: &str, last_index: i64) -> EventStream {
        let path = format!("/v1/requests/{request_id}/stream?starting_after={last_index}");
        EventStream::new(self.send_get(rank, &path).unwrap())
    }

    /// Runs `caldera reference` on (request body, received token IDs) pairs.
    pub fn run_reference(&self, records: &[(Value, Vec<u32>)]) -> Output {
        let path = self.directory.path().join("records.jsonl");
        let lines = records.iter().map(|(body, ids)| format!("{}\n", json!({"body": body, "token_ids": ids})));
        std::fs::write(&path, lines.collect::<String>()).unwrap();
        let mut command = create_command();
        command.args(["reference", "--threads", "1", "--model"]).arg(&self.model_path).arg("--records").arg(&path);
        command.output().unwrap()
    }

    pub fn assert_equals_reference(&self, records: &[(Value, Vec<u32>)]) {
        let output = self.run_reference(records);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    }
}

impl Drop for TestGroup {
    fn drop(&mut self) {
        self.stop();
        if std::thread::panicking() {
            eprintln!("output of caldera up:\n{}", self.read_log());
        }
    }
}

fn spawn_supervisor(directory: &Path, model_path: &Path, rank_count: usize, options: &[&str]) -> Child {
    let log = File::options().create(true).append(true).open(directory.join("up.log")).unwrap();
    let mut command = create_command();
    command.args(["up", "--threads", "1", "--wait", "park", "--model"]).arg(model_path);
    command.args(["--ranks", &rank_count.to_string()]);
    command.arg("--data-dir").arg(directory.join("data")).args(options);
    for default in [["--kv-memory", "64MiB"], ["--port", "0"]] {
        if !options.contains(&default[0]) {
            command.args(default);
        }
    }
    command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap()
}

/// Returns a streamed request for exactly `token_count` tokens. An odd `seed` samples, and an even one is greedy.
pub fn create_body(seed: u32, prompt_token_count: u32, token_count: u32) -> Value {
    let prompt: Vec<u32> = (0..prompt_token_count).map(|index| 1000 + (index * (2 * seed + 7) + seed) % 1000).collect();
    let temperature = if seed % 2 == 1 { 0.8 } else { 0.0 };
    json!({
        "prompt": prompt, "max_tokens": token_count, "temperature": temperature, "seed": seed,
        "ignore_eos": true, "stream": true,
    })
}

/// Iterates over the JSON events of a response, up to `[DONE]` or the end of the connection.
pub struct EventStream {
    pub request_id: String,
    lines: Lines<BufReader<Response>>,
}

impl EventStream {
    pub fn new(response: Response) -> Self {
        assert_eq!(response.status(), 200, "{}", response.text().unwrap());
        let request_id = response.headers()["x-request-id"].to_str().unwrap().to_owned();
        Self { request_id, lines: BufReader::new(response).lines() }
    }

    /// Appends tokens until `token_ids` has `count` of them or the stream ends. Checks each index against its position.
    pub fn read_tokens(&mut self, token_ids: &mut Vec<u32>, count: usize) {
        while token_ids.len() < count
            && let Some(event) = self.next()
        {
            assert!(event["error"].is_null(), "{event}");
            if let Some(index) = event["choices"][0]["token_index"].as_u64() {
                assert_eq!(index, token_ids.len() as u64);
                token_ids.push(event["choices"][0]["token_id"].as_u64().unwrap() as u32);
            }
        }
    }
}

impl Iterator for EventStream {
    type Item = Value;

    fn next(&mut self) -> Option<Value> {
        let mut lines = self.lines.by_ref().map_while(Result::ok);
        let data = lines.find_map(|line| Some(line.strip_prefix("data:")?.trim().to_owned()))?;
        (data != "[DONE]").then(|| serde_json::from_str(&data).unwrap())
    }
}
