//! The commands as a user runs them.

mod support;

use std::io::Write;
use std::net::TcpListener;
use std::process::{Command, Output, Stdio};
use std::time::Instant;

use caldera_cluster::PortReservation;
use serde_json::{Value, json};
use support::*;
use tempfile::TempDir;

fn assert_fails_with_one_line(command: &mut Command, expected_text: &str) {
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let deadline = Instant::now() + TIMEOUT;
    wait_until("the command exits", || Instant::now() > deadline || child.try_wait().unwrap().is_some());
    child.kill().unwrap();
    let Output { status, stdout, stderr } = child.wait_with_output().unwrap();
    let message = String::from_utf8(stderr).unwrap();
    assert_eq!((status.code(), message.lines().count(), stdout.len()), (Some(1), 1, 0), "{message}");
    assert!(message.contains(expected_text), "{message}");
}

fn get_stdout(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let stdout = String::from_utf8(stdout).unwrap();
    assert!(status.success(), "{stdout}{}", String::from_utf8_lossy(&stderr));
    stdout
}

#[test]
fn a_closed_output_pipe_causes_no_panic() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let arguments = "plan --shape tiny --cores 4 --memory-gb-per-s 20".split(' ');
    let Output { status, stderr, .. } = create_command().args(arguments).stdout(writer).output().unwrap();
    assert_eq!((status.code(), String::from_utf8(stderr).unwrap().as_str()), (Some(0), ""));
}

#[test]
fn up_refuses_bad_input_with_one_line() {
    let directory = TempDir::new().unwrap();
    let model_bytes = std::fs::read(generate_model(directory.path(), "tiny")).unwrap();
    std::fs::write(directory.path().join("truncated.gguf"), &model_bytes[..model_bytes.len() / 2]).unwrap();
    std::fs::write(directory.path().join("notes.gguf"), "This is not a model, but it is longer than a header.")
        .unwrap();
    std::fs::write(directory.path().join("broken.jinja"), "{% for").unwrap();
    let assert_refused_at_port = |port: u16, options: &str, expected_text: &str| {
        let mut command = create_command();
        command.current_dir(directory.path()).args(["up", "--port", &port.to_string()]);
        assert_fails_with_one_line(command.args(options.split(' ')), expected_text);
    };
    let assert_refused = |options: &str, expected_text: &str| assert_refused_at_port(0, options, expected_text);
    assert_refused("--model absent.gguf", "absent.gguf");
    assert_refused("--model truncated.gguf", "truncated.gguf");
    assert_refused("--model notes.gguf", "notes.gguf");
    assert_refused("--model tiny.gguf --ranks 0", "--ranks");
    assert_refused("--model tiny.gguf --ranks 33", "--ranks");
    assert_refused("--model tiny.gguf --kernels sse", "sse");
    assert_refused("--model tiny.gguf --allowed-host https://llm.example", "without a scheme");
    assert_refused("--model tiny.gguf --link-gbps 0", "link_gbps");
    assert_refused("--model tiny.gguf --chat-template broken.jinja", "broken.jinja");
    assert_refused("--model tiny.gguf --ranks 2 --kv-memory 1000TiB", "available");
    let ports = reserve_consecutive_ports(4);
    let _listener = TcpListener::bind(("127.0.0.1", ports[3].port)).unwrap();
    assert_refused_at_port(ports[0].port, "--model tiny.gguf", &format!("listen on port {}", ports[3].port));
}

fn reserve_consecutive_ports(count: u16) -> Vec<PortReservation> {
    let try_reserve = || {
        let first = PortReservation::new(0).unwrap();
        // Without `SO_REUSEADDR`, the bind also fails on the reservation of another test.
        let is_unused = |port: &u16| tokio::net::TcpSocket::new_v4().unwrap().bind(([0; 4], *port).into()).is_ok();
        let ports = (1..count).map(|offset| first.port.checked_add(offset).filter(is_unused));
        let others: Vec<_> = ports.map(|port| PortReservation::new(port?).ok()).collect::<Option<_>>()?;
        Some(std::iter::once(first).chain(others).collect())
    };
    std::iter::repeat_with(try_reserve).take(1000).flatten().next().expect("consecutive ports are free")
}

#[test]
fn up_serves_on_consecutive_ports_from_its_first_port() {
    let ports = reserve_consecutive_ports(2);
    let group = TestGroup::start(2, &["--port", &ports[0].port.to_string()]);
    for (rank, reservation) in ports.iter().enumerate() {
        assert_eq!(group.get_url(rank), format!("http://127.0.0.1:{}", reservation.port));
    }
}

#[test]
fn up_restarts_a_killed_node_and_the_stream_equals_the_reference() {
    let mut group = TestGroup::start(3, &["--link-latency-us", "500"]);
    let (body, mut token_ids) = (create_body(1, 100, 300), Vec::new());
    let mut stream = group.open_stream(1, &body);
    stream.read_tokens(&mut token_ids, 10);
    let killed_process_id = group.kill_node(2);
    stream.read_tokens(&mut token_ids, usize::MAX);
    group.wait_until_serving();
    assert_ne!(group.get_process_id(2), killed_process_id);
    group.assert_equals_reference(&[(body, token_ids)]);
}

#[test]
fn no_node_outlives_the_supervisor() {
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let mut group = TestGroup::start(2, &[]);
        let process_ids = [0, 1].map(|rank| group.get_process_id(rank));
        if cfg!(target_os = "linux") {
            send_signal(process_ids[1], Signal::STOP);
        }
        send_signal(group.supervisor.id(), signal);
        assert_eq!(group.supervisor.wait().unwrap().success(), signal != Signal::KILL);
        wait_until("every node has ended", || !process_ids.into_iter().any(is_running));
    }
}

#[test]
fn no_restart_leaves_the_survivors_running() {
    let mut group = TestGroup::start(2, &["--no-restart"]);
    wait_until("up reports the group", || group.read_log().contains("is serving at"));
    group.kill_node(1);
    wait_until("up reports the exit", || group.read_log().contains("is_restarting=false"));
    wait_until("the survivor halts", || group.send_get(0, "/health").unwrap().status() == 503);
    group.kill_node(0);
    assert_eq!(group.supervisor.wait().unwrap().code(), Some(1));
}

#[test]
fn no_restart_leaves_the_survivors_running_after_a_kill_that_precedes_its_health_poll() {
    use rustix::process::Signal;
    let directory = TempDir::new().unwrap();
    let model_path = generate_model(directory.path(), "tiny");
    let mut group = TestGroup::spawn_group(directory, model_path, 2, &["--no-restart", "--link-latency-us", "20000"]);
    let is_listening = |rank| group.find_api_address(rank).is_some() && group.send_get(rank, "/health").is_ok();
    wait_until("the nodes listen", || (0..2).all(is_listening));
    send_signal(group.supervisor.id(), Signal::STOP);
    group.wait_until_serving();
    group.kill_node(1);
    send_signal(group.supervisor.id(), Signal::CONT);
    wait_until("up reports the exit", || {
        assert!(group.supervisor.try_wait().unwrap().is_none(), "{}", group.read_log());
        group.read_log().contains("is_restarting=false")
    });
    wait_until("the survivor halts", || group.send_get(0, "/health").unwrap().status() == 503);
}

#[test]
fn a_second_group_cannot_use_the_same_data_directory() {
    let group = TestGroup::start(1, &[]);
    let mut command = create_command();
    command.args(["up", "--port", "0", "--model"]).arg(&group.model_path);
    assert_fails_with_one_line(command.arg("--data-dir").arg(group.get_data_directory()), "another process");
    assert!(group.is_healthy(0));
}

#[test]
fn reference_detects_changed_missing_and_extra_tokens() {
    let group = TestGroup::start(2, &[]);
    let (body, mut token_ids) = (create_body(3, 20, 12), Vec::new());
    group.open_stream(0, &body).read_tokens(&mut token_ids, usize::MAX);
    group.assert_equals_reference(&[(body.clone(), token_ids.clone())]);
    let mut changed_ids = token_ids.clone();
    changed_ids[7] ^= 1;
    let cases = [
        (changed_ids, "index 7"),
        (token_ids[..11].to_vec(), "ends after 11"),
        ([&token_ids[..], &[1000]].concat(), "has 13 tokens"),
    ];
    for (wrong_ids, expected_text) in cases {
        let output = group.run_reference(&[(body.clone(), token_ids.clone()), (body.clone(), wrong_ids)]);
        let report = String::from_utf8(output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(report.starts_with("record 1 ") && report.contains(expected_text), "{report}");
    }
    assert_eq!(group.run_reference(&[]).status.code(), Some(1));
}

#[test]
fn bench_workload_runs_a_file_and_writes_records_for_the_reference() {
    let group = TestGroup::start(2, &[]);
    let turns = json!([{"new_tokens": 5, "max_tokens": 9}, {"new_tokens": 4, "max_tokens": 7, "temperature": 0.7}]);
    let session = json!({"document_id": 0, "document_tokens": 70, "start_s": null, "turns": turns});
    let workload =
        json!({"name": "pair", "seed": 1, "warm": true, "append_replies": true, "sessions": [session, session]});
    std::fs::write(group.directory.path().join("pair.json"), format!("\u{FEFF}{workload}\r\n")).unwrap();
    let run = |options: &str| get_stdout(create_command().current_dir(&group.directory).args(options.split(' ')));

    let url = group.get_url(1);
    let output = run(&format!("bench workload pair.json --url {url} --token-id-limit 2000 --records r.jsonl --json"));
    let summary: Value = serde_json::from_str(&output).unwrap();
    assert_eq!((&summary["request_count"], &summary["error_count"]), (&json!(4), &json!(0)));
    assert!(run("reference --model tiny.gguf --records r.jsonl").contains("all 4 records (32 tokens)"));
    let records = std::fs::read_to_string(group.directory.path().join("r.jsonl")).unwrap();
    let records: Vec<Value> = records.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let follow_up = records[1]["body"]["prompt"].as_array().unwrap();
    assert_eq!((follow_up.len(), &follow_up[75..84]), (88, &records[0]["token_ids"].as_array().unwrap()[..]));

    let report = run("bench workload pair.json --model tiny.gguf --ranks 2 --threads 1 --wait park --verify");
    assert!(report.contains("ms per step") && report.contains("equal the reference"), "{report}");
}

#[test]
fn generate_model_replaces_only_a_generated_model() {
    let directory = TempDir::new().unwrap();
    let path = generate_model(directory.path(), "tiny");
    get_stdout(create_command().args(["generate-model", "--shape", "tiny-moe"]).arg(&path));
    std::fs::write(&path, "other weights").unwrap();
    assert_fails_with_one_line(create_command().arg("generate-model").arg(&path), "is not a generated model");
    assert_eq!(std::fs::read_to_string(&path).unwrap(), "other weights");
}

#[test]
fn tokenize_encodes_prompts_and_conversations() {
    let directory = TempDir::new().unwrap();
    let mut command = create_command();
    command.args(["tokenize", "--model"]).arg(generate_model(directory.path(), "tiny"));
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let chat = json!({"messages": [{"role": "user", "content": "a claim"}], "tools": [{"function": {"name": "f"}}], "tool_choice": "none"});
    write!(child.stdin.take().unwrap(), "{}\r\n\n{chat}", json!({"prompt": "5 µm"})).unwrap();
    let output = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    let texts: Vec<_> =
        output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["text"].take()).collect();
    assert_eq!(texts, ["5 µm", "<|im_start|>user\na claim<|im_end|>\n<|im_start|>assistant\n"]);
}

#[test]
fn plan_measures_this_machine_for_a_model_file() {
    let directory = TempDir::new().unwrap();
    let mut command = create_command();
    command.args(["plan", "--json", "--ranks", "2", "--model"]).arg(generate_model(directory.path(), "tiny-moe"));
    let prediction: Value = serde_json::from_str(&get_stdout(&mut command)).unwrap();
    assert_eq!(prediction["memory"].as_array().unwrap().len(), 2);
    for pointer in ["/hardware/memory_gb_per_s", "/hardware/int8_gmac_per_s", "/step_ms", "/recovery/one_rank_s"] {
        assert!(prediction.pointer(pointer).and_then(Value::as_f64).is_some_and(|value| value > 0.0), "{pointer}");
    }
}

#[test]
fn plan_judges_a_described_model_on_stated_hardware() {
    let create_plan_command = |options: &str| {
        let mut command = create_command();
        let model = "plan --shape wide-moe --layers 96 --hidden-size 7168 --experts 310";
        command.args(format!("{model} --cores 32 --memory-gb-per-s 819 {options}").split(' '));
        command
    };
    for (options, expected_text) in [
        ("--memory 512GB --sessions 1", "1 sessions of 4096 tokens hold 25 tokens/s"),
        ("--memory 512GB --context 64000", "16 sessions of 64000 tokens do NOT hold 25 tokens/s"),
        ("--memory 96GB --context 64000", "do NOT fit in KV memory"),
    ] {
        let report = get_stdout(&mut create_plan_command(options));
        assert!(report.contains(expected_text), "{report}");
    }
    for (options, expected_options) in [
        ("--memory 512GB --machines 8 --ports 4 --link-latency-us 300", "--topology cliques --max-missing-nodes 1 "),
        ("--memory 96GB --machines 8 --ports 7", "--topology mesh \\"),
        ("--memory 96GB --machines 16 --ports 3", "--topology cube --groups 2 \\"),
    ] {
        let report = get_stdout(&mut create_plan_command(options));
        assert!(report.contains(expected_options) && report.contains("--node ws8=IP8"), "{report}");
    }
    for (options, expected_text) in [
        ("--memory 96GB --machines 8 --ports 1", "the model fits in no group"),
        ("--memory 64GB", "the model does not fit on rank 0"),
        ("--context 70000", "the model supports 65536 tokens"),
        ("--kv-heads 5", "not a multiple of KV head count 5"),
        ("--active-experts 311", "active expert count 311"),
        ("--ffn-size 1000", "not a multiple of 32"),
    ] {
        assert_fails_with_one_line(&mut create_plan_command(options), expected_text);
    }
}
