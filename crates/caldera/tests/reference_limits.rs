//! `caldera reference` within limits on memory and open files.

mod support;

use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use caldera_checkpoint::gguf::{Header, encode_header, parse_header};
use serde_json::{Value, json};
use support::{EventStream, TestGroup, create_command, generate_model};
use tempfile::TempDir;

fn record_request(group: &TestGroup, fields: Value) -> Value {
    let mut body = json!({"max_tokens": 16, "stream": true});
    let path = if fields["prompt"].is_null() {
        body["messages"] = json!([{"role": "user", "content": "bell"}]);
        "/v1/chat/completions"
    } else {
        "/v1/completions"
    };
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let mut token_ids = Vec::new();
    EventStream::new(group.send_post(0, path, &body)).read_tokens(&mut token_ids, usize::MAX);
    json!({"body": body, "token_ids": token_ids})
}

fn add_arguments(command: &mut Command, model_path: &Path, records: &[Value]) {
    let records_path = model_path.with_file_name("records.jsonl");
    std::fs::write(&records_path, records.iter().map(Value::to_string).collect::<Vec<_>>().join("\n")).unwrap();
    command.args(["reference", "--threads", "1", "--model"]).arg(model_path).arg("--records").arg(records_path);
}

/// Also returns the peak resident memory in MiB, which is 0 on a system without `/proc`.
fn run_reference(model_path: &Path, records: &[Value], limit_mib: u64) -> (Output, u64) {
    let (mut command, stderr_path) = (create_command(), model_path.with_file_name("stderr"));
    add_arguments(&mut command, model_path, records);
    command.arg(format!("--memory-limit={limit_mib}MiB")).stderr(std::fs::File::create(&stderr_path).unwrap());
    let (mut child, mut peak_kib) = (command.stdout(Stdio::piped()).spawn().unwrap(), 0_u64);
    while child.try_wait().unwrap().is_none() {
        let status = std::fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap_or_default();
        peak_kib = parse_number_after(&status, "VmHWM:").unwrap_or(peak_kib);
        std::thread::sleep(Duration::from_millis(2));
    }
    let output = Output { stderr: std::fs::read(stderr_path).unwrap(), ..child.wait_with_output().unwrap() };
    (output, peak_kib.div_ceil(1024))
}

fn parse_number_after(text: &str, prefix: &str) -> Option<u64> {
    text.split_once(prefix)?.1.split_whitespace().next()?.parse().ok()
}

#[test]
fn the_memory_limit_that_an_error_names_suffices_and_gives_the_same_verdicts() {
    let directory = TempDir::new().unwrap();
    let model_path = generate_model(directory.path(), "narrow-96");
    let mut group = TestGroup::start_with_model(directory, model_path.clone(), 1, &[]);
    let schema = json!({"type": "array", "items": {"type": "number", "minimum": 0, "maximum": 5}, "minItems": 3});
    let mut records = Vec::from(
        [
            json!({"temperature": 0}),
            json!({"seed": 1, "frequency_penalty": 1, "repetition_penalty": 1.2}),
            json!({"seed": 2, "stop": ["a", "e", "b", "c"]}),
            json!({"seed": 3, "response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": schema}}}),
        ]
        .map(|fields| record_request(&group, fields)),
    );
    group.stop();
    assert!(records[2]["token_ids"].as_array().unwrap().len() < 16, "no stop string occurred");

    let message = String::from_utf8(run_reference(&model_path, &records, 1).0.stderr).unwrap();
    assert!(message.contains("--memory-limit is 1 MiB"), "{message}");
    let limit_mib = parse_number_after(&message, "needs").unwrap();
    assert!(limit_mib << 20 < model_path.metadata().unwrap().len(), "{message}");
    let (output, peak_mib) = run_reference(&model_path, &records, limit_mib);
    let progress = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && progress.contains("layer 96 of 96"), "{progress}");
    assert!(peak_mib <= limit_mib, "the peak of {peak_mib} MiB exceeds {limit_mib} MiB");
    assert!(peak_mib > 0 || !cfg!(target_os = "linux"));

    records[0]["token_ids"].as_array_mut().unwrap().truncate(3);
    records[1]["token_ids"][5] = json!(records[1]["token_ids"][5].as_u64().unwrap() ^ 1);
    let [streamed, whole] = [limit_mib, 4096].map(|limit_mib| run_reference(&model_path, &records, limit_mib).0);
    assert!(!String::from_utf8(whole.stderr).unwrap().contains("layer"));
    assert_eq!((streamed.status.code(), &streamed.stdout), (Some(1), &whole.stdout));
    let verdicts = String::from_utf8(streamed.stdout).unwrap();
    assert!(verdicts.contains("ends after 3 tokens") && verdicts.contains("at index 5 differs"), "{verdicts}");
}

#[test]
fn the_parsers_of_many_constrained_records_stay_within_the_memory_limit() {
    let directory = TempDir::new().unwrap();
    let model_path = generate_model(directory.path(), "narrow-96");
    let groups =
        [(TestGroup::start(1, &[]), false), (TestGroup::start_with_model(directory, model_path, 1, &[]), true)];
    let properties =
        (0..300).map(|index| (format!("field_{index}"), json!({"type": "string", "maxLength": index + 1})));
    let schema = json!({"type": "object", "properties": Value::from_iter(properties), "additionalProperties": false});
    let response_format = json!({"type": "json_schema", "json_schema": {"name": "a", "schema": schema}});
    for (mut group, is_streamed) in groups {
        // The prompt of a chat completion would include the schema, which has over 9,000 tokens.
        let fields = json!({"prompt": "bell", "temperature": 0, "max_tokens": 2, "response_format": response_format});
        let records = vec![record_request(&group, fields); 100];
        group.stop();
        let message = String::from_utf8(run_reference(&group.model_path, &records, 1).0.stderr).unwrap();
        let limit_mib = parse_number_after(&message, "needs").unwrap() + if is_streamed { 0 } else { 16 };
        let (output, peak_mib) = run_reference(&group.model_path, &records, limit_mib);
        let progress = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && progress.contains("layer") == is_streamed, "{progress}");
        assert!(peak_mib <= limit_mib, "the peak of {peak_mib} MiB exceeds {limit_mib} MiB");
    }
}

#[test]
fn a_model_may_have_more_parts_than_the_soft_descriptor_limit() {
    const PART_COUNT: u16 = 300;
    let group = TestGroup::start(1, &[]);
    let bytes = std::fs::read(&group.model_path).unwrap();
    let mut header = parse_header(std::io::BufReader::new(&bytes[..]), bytes.len() as u64).unwrap();
    let mut data = &bytes[header.tensors[0].offset as usize..];
    let get_path = |index: u16| group.directory.path().join(format!("tiny-{:05}-of-{PART_COUNT:05}.gguf", index + 1));
    for part_index in 0..PART_COUNT {
        header.metadata.insert("split.no", part_index);
        header.metadata.insert("split.count", PART_COUNT);
        let (mut part_bytes, byte_count) = encode_header(&mut header).unwrap();
        part_bytes.resize(header.tensors.first().map_or(byte_count, |tensor| tensor.offset) as usize, 0);
        part_bytes.extend_from_slice(std::mem::take(&mut data));
        std::fs::write(get_path(part_index), part_bytes).unwrap();
        header = Header { metadata: Default::default(), tensors: Vec::new() };
    }
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -S -n 256 && exec "$0" "$@""#]).arg(create_command().get_program());
    add_arguments(&mut command, &get_path(0), &[record_request(&group, json!({"seed": 1}))]);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
