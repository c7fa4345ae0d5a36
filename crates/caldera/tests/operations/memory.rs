//! Nodes under a `memory_limit` that the largest steps would exceed.

mod calls;

use std::ops::Range;

use caldera_cluster::ByteSize;
use caldera_node::NodePlan;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::faults::SLOW_LINKS;
use crate::site::*;

pub fn read_peak_memory(site: &Site, index: usize) -> ByteSize {
    let process_status = std::fs::read_to_string(format!("/proc/{}/status", site.get_pid(index))).unwrap();
    let peak_kib = process_status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    ByteSize::kib(peak_kib.unwrap().parse().unwrap())
}

pub fn assert_peak_within_limit(site: &Site, index: usize, memory_limit: ByteSize) {
    let peak = read_peak_memory(site, index);
    println!("ws{index} peaked at {peak}, with a memory_limit of {memory_limit}");
    assert!(peak <= memory_limit, "ws{index} used {peak} of {memory_limit}");
}

/// Fills the smallest steps with rows that have logits.
fn score_prompts(site: &Site) {
    let prompts: Vec<Vec<u32>> = (0..4).map(|index| (300 + index..360 + index).collect()).collect();
    let body = json!({"prompt": prompts, "echo": true, "logprobs": 0, "max_tokens": 0});
    assert_eq!(site.send_completion(0, &body).status(), 200);
}

/// Returns the limit, which only ws1 has.
pub fn start_with_least_memory_limit(site: &mut Site, range_mib: Range<u64>) -> ByteSize {
    let mut config = site.load_config(1);
    let is_accepted = |&limit: &ByteSize| {
        config.settings.memory_limit = Some(limit);
        NodePlan::new(&config, 1).is_ok()
    };
    let memory_limit = range_mib.step_by(5).map(ByteSize::mib).find(is_accepted).unwrap();
    site.edit_config(1, |config| config.settings.memory_limit = Some(memory_limit));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    memory_limit
}

#[test]
fn node_with_a_draft_model_loads_within_the_limit_that_its_refusal_names() {
    let mut site = Site::install_with_shape("tiny --vocabulary-size 150000", 2, "mesh", "kv_disk = 0");
    get_text(site.run_command("generate-model draft.gguf --shape tiny --vocabulary-size 150000"), true);
    site.edit_config(1, |config| config.settings.kv_memory = Some(ByteSize::mib(1)));
    site.edit_config(1, |config| config.settings.memory_limit = Some(ByteSize::mib(400)));
    let read_required_limit = |site: &Site| -> ByteSize {
        let message = get_text(site.run_on_machine(1, "node --name ws1"), false);
        message.split_once("at least ").unwrap().1.split(' ').next().unwrap().parse().unwrap()
    };
    let limit_without_draft = read_required_limit(&site);
    site.edit_config(1, |config| config.settings.draft_model = Some(site.get_path("draft.gguf")));
    assert!(get_text(site.run_on_machine(1, "doctor --local"), false).contains("building the tokenizer"));
    let memory_limit = read_required_limit(&site);
    println!("the required memory_limit is {memory_limit}, and {limit_without_draft} without draft_model");
    // The limit is measured, so it would include the two tokenizers of the draft model's check if they stayed resident.
    assert!(
        memory_limit <= limit_without_draft + ByteSize::mib(40),
        "draft_model raised the required memory_limit from {limit_without_draft} to {memory_limit}"
    );
    site.edit_config(1, |config| config.settings.memory_limit = Some(memory_limit));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    assert_peak_within_limit(&site, 1, memory_limit);
}

#[test]
fn smallest_disk_queue_takes_every_page_and_backup() {
    // The 8 heads of a page exceed ws1's write queue.
    let mut site = Site::install_with_shape("narrow-96 --kv-heads 16", 2, "mesh", "standby_copies = false");
    start_with_least_memory_limit(&mut site, 150..400);
    site.open_stream(0, 257, 1).read_tokens(1).unwrap();
    let count_files = |index| std::fs::read_dir(site.get_path(&format!("data/ws{index}/kv-pages"))).unwrap().count();
    wait_until(TIMEOUT, "each disk has all heads of the 4 pages", || [0, 1].map(count_files) == [64; 2]);
}

#[test]
fn follower_stays_within_the_least_memory_limit_that_it_accepts() {
    let mut site = Site::install_with_shape("narrow-96 --layers 2", 2, "mesh", "kv_disk = 0");
    let memory_limit = start_with_least_memory_limit(&mut site, 150..400);
    // Each row of a scored prompt has logits.
    let prompts: Vec<Vec<u32>> = (0..16).map(|index| (300 + index..430 + index).collect()).collect();
    let body = json!({"prompt": prompts, "echo": true, "logprobs": 0, "max_tokens": 0});
    assert_eq!(site.send_completion(0, &body).status(), 200);
    let stream = site.open_stream(0, 2100, 2);
    site.finish_stream(stream);
    assert_peak_within_limit(&site, 1, memory_limit);
    site.verify_outputs();
}

#[test]
fn node_serves_within_a_limit_below_the_sum_of_its_weights_and_the_peak_of_its_tokenizer() {
    let mut site = Site::install_with_shape("narrow-96 --layers 2 --vocabulary-size 150000", 2, "mesh", "kv_disk = 0");
    let memory_limit = ByteSize::mib(580);
    site.edit_config(1, |config| config.settings.memory_limit = Some(memory_limit));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    site.open_stream(0, 300, 2).read_tokens(2).unwrap();
    assert_peak_within_limit(&site, 1, memory_limit);
}

#[test]
fn node_omits_default_standby_copies_that_would_exceed_its_limit() {
    let shape = "narrow-96 --layers 2 --kv-heads 1 --vocabulary-size 150000 --weight-type f32";
    let mut site = Site::install_with_shape(shape, 2, "mesh", "kv_disk = 0");
    site.edit_config(1, |config| config.settings.kv_memory = Some(ByteSize::mib(4)));
    let plan = NodePlan::new(&site.load_config(1), 1).unwrap();
    let planned_byte_count = plan.weight_byte_count + plan.standby_byte_count + plan.buffer_byte_count;
    let memory_limit = ByteSize(planned_byte_count as u64) + ByteSize::mib(5);
    site.edit_config(1, |config| config.settings.memory_limit = Some(memory_limit));
    assert!(NodePlan::new(&site.load_config(1), 1).unwrap().rank_options.has_standby_copies);
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    let log = std::fs::read_to_string(site.get_path("ws1.log")).unwrap();
    assert!(log.contains("too little memory for standby copies") && !log.contains("for unfinished requests"), "{log}");
    score_prompts(&site);
    assert_peak_within_limit(&site, 1, memory_limit);
}

#[test]
fn kv_transfer_to_a_restarted_node_adds_little_memory_under_a_tight_limit() {
    let memory_limit = ByteSize::mib(340);
    let settings = format!("memory_limit = {}\nkv_disk = 0\nmax_missing_nodes = 1", memory_limit.0);
    let mut site = Site::install_with_shape("narrow-96 --kv-heads 16", 3, "mesh", &settings);
    (0..3).for_each(|index| site.start_node(index));
    let body = json!({"prompt": vec![300; 400], "max_tokens": 20, "ignore_eos": true});
    let measure_peak = |site: &Site| {
        let read_log = |index| std::fs::read_to_string(site.get_path(&format!("ws{index}.log"))).unwrap();
        let message = "the standby copies are loaded";
        wait_until(TIMEOUT, message, || (0..3).all(|index| read_log(index).contains(message)));
        site.wait_until_serving();
        assert_eq!(site.send_completion(0, &body).status(), 200);
        (0..3).map(|index| read_peak_memory(site, index)).max().unwrap()
    };
    let initial_peak = measure_peak(&site);
    site.stop_node(1, Signal::KILL);
    std::fs::remove_file(site.get_path("ws1.log")).unwrap();
    site.start_node(1);
    // Messages of a whole page, which has 5 MiB for each node, would add over 40 MiB.
    let peak = measure_peak(&site);
    println!("the peak is {peak}, and was {initial_peak} before the restart");
    assert!(peak <= memory_limit.min(initial_peak + ByteSize::mib(20)), "the peak rose from {initial_peak} to {peak}");
}

/// Sends `body` 1,000 times over all its choices. The first `min_accepted_count` calls must be accepted.
fn assert_waiting_requests_fit(memory_limit: ByteSize, path: &str, body: Value, min_accepted_count: usize) {
    let settings = format!("memory_limit = {}\nkv_disk = 0\nqueue_limit = 1000\n{SLOW_LINKS}", memory_limit.0);
    let mut site = Site::start(2, "mesh", &settings);
    let mut streams = Vec::new();
    for call_index in 0..1000 / body["n"].as_u64().unwrap() as usize {
        let response = site.http.post(site.get_url(0, path)).json(&body).send().unwrap();
        if response.status() == 429 && call_index >= min_accepted_count {
            assert_eq!(response.json::<Value>().unwrap()["error"]["code"], "queue_full");
        } else {
            assert!(response.status().is_success(), "call {call_index}: {}", response.text().unwrap());
            streams.push(response);
        }
    }
    println!("{} calls were accepted", streams.len());
    (0..2).for_each(|index| assert_peak_within_limit(&site, index, memory_limit));
    // The next leader loads all of them at once.
    site.stop_node(0, Signal::KILL);
    site.start_node(0);
    site.wait_until_serving();
    (0..2).for_each(|index| assert_peak_within_limit(&site, index, memory_limit));
}

#[test]
fn waiting_requests_stay_within_the_memory_limit_of_the_leader() {
    let body = json!({"prompt": vec![300; 60_000], "n": 16, "max_tokens": 5000, "ignore_eos": true, "stream": true});
    assert_waiting_requests_fit(ByteSize::mib(180), "/v1/completions", body, 1);
}

#[test]
fn waiting_grammars_stay_within_the_memory_limit_of_the_leader() {
    let properties: serde_json::Map<_, _> =
        (0..40).map(|index| (format!("field_{index}"), json!({"type": "string", "minLength": 200}))).collect();
    let schema = json!({"type": "object", "required": Vec::from_iter(properties.keys()), "properties": properties});
    let format = json!({"type": "json_schema", "json_schema": {"name": "claims", "schema": schema}});
    // The prompt of a chat completion would include the schema.
    let prompt = "List the claims.";
    // With this bias for `a`, the generated model writes no token that the schema forbids in a string, so no request fails.
    let mut body =
        json!({"prompt": prompt, "response_format": format, "n": 8, "stream": true, "logit_bias": {"102": 100}});
    body["max_tokens"] = json!(5000);
    assert_waiting_requests_fit(ByteSize::mib(180), "/v1/completions", body, 2);
}

#[test]
fn node_stays_within_the_least_limit_that_its_measurement_accepts() {
    // The weights raise the plan's least limit above the peak of the tokenizer.
    let shape = "narrow-96 --layers 2 --vocabulary-size 150000 --weight-type f32";
    let mut site = Site::install_with_shape(shape, 2, "mesh", "kv_disk = 0\nstandby_copies = false");
    site.edit_config(1, |config| config.settings.kv_memory = Some(ByteSize::mib(4)));
    // The weights, the KV and the tokenizer fit in this limit, but no step does.
    site.edit_config(1, |config| config.settings.memory_limit = Some(ByteSize::mib(570)));
    let message = get_text(site.run_on_machine(1, "node --name ws1"), false);
    let lower_bound: ByteSize =
        message.split_once("needs over ").unwrap().1.split(',').next().unwrap().parse().unwrap();
    let memory_limit = lower_bound + ByteSize::mib(3);
    site.edit_config(1, |config| config.settings.memory_limit = Some(memory_limit));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    score_prompts(&site);
    assert_peak_within_limit(&site, 1, memory_limit);
}
