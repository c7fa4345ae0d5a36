//! A set of machines, each with its own bundle, addresses and data directory.

use std::io::{BufRead, BufReader, Lines};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use caldera_cluster::{ClusterConfig, ClusterStatus, PortReservation};
use reqwest::blocking::{Client, Response};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

/// The product's limit for halting.
pub const HALT_TIMEOUT: Duration = Duration::from_secs(2);
pub const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Site {
    pub directory: TempDir,
    pub processes: Vec<Option<Child>>,
    pub http: Client,
    /// The first three bytes of each machine's address.
    network: String,
    api_port: PortReservation,
    cluster_port: PortReservation,
    /// The response bodies and their tokens, for `verify_outputs`.
    records: Vec<Value>,
    _exclusive_guard: Option<std::fs::File>,
}

pub fn wait_until(timeout: Duration, description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < timeout, "not within {timeout:?}: {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Returns the standard output and the standard error of a command that must succeed or fail as stated.
pub fn get_text(output: Output, is_success_expected: bool) -> String {
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.success(), is_success_expected, "{text}");
    text
}

impl Site {
    /// Each machine gets `settings` in its `[settings]` table.
    pub fn install(machine_count: usize, topology: &str, settings: &str) -> Self {
        Self::install_with_shape("tiny", machine_count, topology, settings)
    }

    pub fn install_with_shape(shape: &str, machine_count: usize, topology: &str, settings: &str) -> Self {
        // It is one byte of the addresses, so it wraps. Sites with equal addresses still differ in their ports.
        static NEXT_SITE_INDEX: AtomicU8 = AtomicU8::new(0);
        // With few cores, only one group runs at a time, also if each test is a process.
        let has_few_cores = caldera_cluster::resources::get_core_count() < 8;
        let _exclusive_guard = has_few_cores.then(|| {
            let file = std::fs::File::create(concat!(env!("CARGO_TARGET_TMPDIR"), "/site.lock")).unwrap();
            file.lock().unwrap();
            file
        });
        let (prefix, site_index) = (1 + std::process::id() % 250, NEXT_SITE_INDEX.fetch_add(2, Ordering::Relaxed));
        let site = Self {
            directory: TempDir::new().unwrap(),
            processes: (0..machine_count).map(|_| None).collect(),
            http: Client::builder()
                .no_proxy()
                .tls_certs_only([])
                .pool_max_idle_per_host(0)
                .timeout(TIMEOUT)
                .build()
                .unwrap(),
            network: format!("127.{prefix}.{site_index}"),
            api_port: PortReservation::new(0).unwrap(),
            cluster_port: PortReservation::new(0).unwrap(),
            records: Vec::new(),
            _exclusive_guard,
        };
        let root = site.directory.path().display();
        get_text(site.run_command(&format!("generate-model model.gguf --shape {shape}")), true);
        let nodes: String =
            (0..machine_count).map(|index| format!(" --node ws{index}={}.{}", site.network, index + 1)).collect();
        let ports = format!("--cluster-port {} --api-port {}", site.cluster_port.port, site.api_port.port);
        let addresses = format!("--cable-network 127.{prefix}.{}.0 {ports}", site_index + 1);
        let paths = format!("--output site --model {root}/model.gguf --data-dir {root}/data");
        get_text(site.run_command(&format!("init {paths} --topology {topology} {addresses}{nodes}")), true);
        let (path, settings) = (
            site.get_path("site/cluster.toml"),
            format!("[settings]\nthreads = 1\nwait = \"park\"\nkv_memory = \"64MiB\"\n{settings}"),
        );
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replacen("[settings]", &settings, 1)).unwrap();
        get_text(site.run_command("init --output site"), true);
        site
    }

    pub fn start(machine_count: usize, topology: &str, settings: &str) -> Self {
        let mut site = Self::install(machine_count, topology, settings);
        (0..machine_count).for_each(|index| site.start_node(index));
        site.wait_until_serving();
        site
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    /// The command gets no environment, so no `HOME` either.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_caldera"));
        command.args(arguments.split(' ')).current_dir(self.directory.path()).env_clear().stdin(Stdio::null());
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.create_command(arguments).output().unwrap()
    }

    /// Returns the machine's own copy of its bundle, if it has one.
    fn find_bundle(&self, index: usize) -> String {
        let copy = format!("machines/ws{index}");
        if self.get_path(&copy).exists() { copy } else { format!("site/bundles/ws{index}") }
    }

    /// Runs a command with the bundle of machine `index`.
    pub fn run_on_machine(&self, index: usize, arguments: &str) -> Output {
        self.run_command(&format!("{arguments} --config {}/cluster.toml", self.find_bundle(index)))
    }

    pub fn load_config(&self, index: usize) -> ClusterConfig {
        ClusterConfig::load(&self.get_path(&self.find_bundle(index))).unwrap()
    }

    pub fn edit_config(&self, index: usize, edit: impl FnOnce(&mut ClusterConfig)) {
        let mut config = self.load_config(index);
        edit(&mut config);
        config.save(&config.directory).unwrap();
    }

    pub fn start_node(&mut self, index: usize) {
        self.start_node_with_options(index, "");
    }

    /// Each of `options` follows a space.
    pub fn start_node_with_options(&mut self, index: usize, options: &str) {
        let mut command = self.create_command(&format!(
            "node --config {}/cluster.toml --name ws{index} --exit-with-parent{options}",
            self.find_bundle(index)
        ));
        let log =
            std::fs::File::options().create(true).append(true).open(self.get_path(&format!("ws{index}.log"))).unwrap();
        self.processes[index] = Some(command.stdin(Stdio::piped()).stderr(log).spawn().unwrap());
    }

    pub fn get_pid(&self, index: usize) -> u32 {
        self.processes[index].as_ref().unwrap().id()
    }

    pub fn send_signal(&self, index: usize, signal: Signal) {
        kill_process(Pid::from_child(self.processes[index].as_ref().unwrap()), signal).unwrap();
    }

    /// Returns whether the process exited with 0.
    pub fn stop_node(&mut self, index: usize, signal: Signal) -> bool {
        self.send_signal(index, signal);
        let mut process = self.processes[index].take().unwrap();
        // `wait` would close standard input, which the node takes for the death of its parent.
        let _input = process.stdin.take();
        process.wait().unwrap().success()
    }

    pub fn get_url(&self, index: usize, path: &str) -> String {
        format!("http://{}.{}:{}{path}", self.network, index + 1, self.api_port.port)
    }

    pub fn send_get(&self, index: usize, path: &str) -> reqwest::Result<Response> {
        self.http.get(self.get_url(index, path)).send()
    }

    pub fn is_healthy(&self, index: usize) -> bool {
        self.send_get(index, "/health").is_ok_and(|response| response.status() == 200)
    }

    pub fn get_status(&self, index: usize) -> ClusterStatus {
        self.send_get(index, "/v1/cluster").unwrap().json().unwrap()
    }

    pub fn wait_for_problem(&self, index: usize, timeout: Duration, expected_part: &str) {
        wait_until(timeout, expected_part, || {
            let status = self.send_get(index, "/v1/cluster").and_then(Response::json::<ClusterStatus>);
            status.is_ok_and(|status| status.problem.is_some_and(|problem| problem.contains(expected_part)))
        });
    }

    pub fn wait_until_serving(&self) {
        let indexes: Vec<_> = (0..self.processes.len()).filter(|&index| self.processes[index].is_some()).collect();
        wait_until(TIMEOUT, "all nodes serve", || indexes.iter().all(|&index| self.is_healthy(index)));
    }

    pub fn send_completion(&self, index: usize, body: &Value) -> Response {
        self.http.post(self.get_url(index, "/v1/completions")).json(body).send().unwrap()
    }

    pub fn open_stream(&self, index: usize, prompt_token_count: u32, token_count: usize) -> Stream {
        self.submit_stream(prompt_token_count, token_count, |body| self.send_completion(index, body))
    }

    pub fn submit_stream(
        &self,
        prompt_token_count: u32,
        token_count: usize,
        send_body: impl FnOnce(&Value) -> Response,
    ) -> Stream {
        let seed = self.records.len() as u32;
        let prompt: Vec<_> =
            (0..prompt_token_count).map(|position| 300 + (position * position + seed) % 1009).collect();
        let body = json!({"prompt": prompt, "max_tokens": token_count, "ignore_eos": true, "seed": seed, "temperature": 0.8, "stream": true});
        let response = send_body(&body).error_for_status().unwrap();
        let id = response.headers()["x-request-id"].to_str().unwrap().to_owned();
        Stream { id, body, token_ids: Vec::new(), lines: BufReader::new(response).lines() }
    }

    pub fn resume_stream(&self, index: usize, stream: &mut Stream) {
        let path = format!("/v1/requests/{}/stream?starting_after={}", stream.id, stream.token_ids.len() - 1);
        stream.lines = BufReader::new(self.send_get(index, &path).unwrap().error_for_status().unwrap()).lines();
    }

    /// Reads the rest of the stream, and keeps it for `verify_outputs`.
    pub fn finish_stream(&mut self, mut stream: Stream) {
        stream.read_tokens(stream.body["max_tokens"].as_u64().unwrap() as usize).unwrap();
        assert!(stream.lines.any(|line| line.unwrap() == "data: [DONE]"));
        self.records.push(json!({"body": stream.body, "token_ids": stream.token_ids}));
    }

    /// Compares every finished stream with the reference.
    pub fn verify_outputs(&self) {
        std::fs::write(
            self.get_path("records.jsonl"),
            self.records.iter().map(|record| format!("{record}\n")).collect::<String>(),
        )
        .unwrap();
        get_text(self.run_command("reference --model model.gguf --records records.jsonl --threads 2"), true);
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for (index, process) in self.processes.iter_mut().enumerate() {
            let _ = process.as_mut().map(|process| process.kill().and_then(|()| process.wait()));
            if std::thread::panicking() {
                let log = std::fs::read_to_string(self.directory.path().join(format!("ws{index}.log")));
                println!("--- ws{index}\n{}", log.unwrap_or_default());
            }
        }
    }
}

pub struct Stream {
    pub id: String,
    body: Value,
    pub token_ids: Vec<u64>,
    lines: Lines<BufReader<Response>>,
}

impl Stream {
    /// Reads until it has `token_count` tokens in all. Returns the stream's error event, if that comes first.
    pub fn read_tokens(&mut self, token_count: usize) -> Result<(), Value> {
        while self.token_ids.len() < token_count {
            let line = self.lines.next().expect("the stream closed without an error event").unwrap();
            let Some(data) = line.strip_prefix("data: ") else { continue };
            let event: Value = serde_json::from_str(data).unwrap();
            if !event["error"].is_null() {
                return Err(event["error"].clone());
            }
            if let Some(token_id) = event["choices"][0]["token_id"].as_u64() {
                assert_eq!(event["choices"][0]["token_index"], self.token_ids.len());
                self.token_ids.push(token_id);
            }
        }
        Ok(())
    }
}

pub fn create_key(site: &Site, index: usize, arguments: &str) -> String {
    let output = site.run_on_machine(index, &format!("keys create {arguments}"));
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// Returns 0 if the node does not answer.
pub fn get_status_code(site: &Site, index: usize, path: &str, key: &str) -> u16 {
    site.http.get(site.get_url(index, path)).bearer_auth(key).send().map_or(0, |response| response.status().as_u16())
}
