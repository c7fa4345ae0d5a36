//! Bits flip in the memory of running nodes. That needs CAP_SYS_PTRACE, because a node is not dumpable.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, ErrorKind};
use std::os::unix::fs::FileExt;

use caldera_checkpoint::gguf::parse_header;
use reqwest::blocking::Response;
use serde_json::Value;

use crate::site::*;

pub struct NodeMemory {
    file: File,
    pid: u32,
}

impl NodeMemory {
    /// Returns `None` without the permission, except in CI.
    pub fn open(site: &Site, index: usize) -> Option<Self> {
        let pid = site.get_pid(index);
        match File::options().read(true).write(true).open(format!("/proc/{pid}/mem")) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied && std::env::var_os("CI").is_none() => {
                println!("skipped: {error}");
                None
            }
            result => Some(Self { file: result.unwrap(), pid }),
        }
    }

    fn list_writable_ranges(&self) -> Vec<[u64; 2]> {
        let mappings = std::fs::read_to_string(format!("/proc/{}/maps", self.pid)).unwrap();
        let ranges = mappings.lines().filter_map(|line| line.split_once(" rw-p ")?.0.split_once('-'));
        ranges.map(|(start, end)| [start, end].map(|address| u64::from_str_radix(address, 16).unwrap())).collect()
    }

    /// Returns the addresses that `match_words` returns for any `WORD_COUNT` consecutive words of writable memory.
    fn scan_words<const WORD_COUNT: usize>(
        &self,
        match_words: impl Fn([u64; WORD_COUNT]) -> Option<u64>,
    ) -> BTreeSet<u64> {
        let mut addresses = BTreeSet::new();
        for [start, end] in self.list_writable_ranges() {
            let mut bytes = vec![0; (end - start) as usize];
            // The mapping may have been removed since.
            let _ = self.file.read_exact_at(&mut bytes, start);
            for words in bytes.as_chunks().0.windows(WORD_COUNT) {
                addresses.extend(match_words(std::array::from_fn(|index| u64::from_ne_bytes(words[index]))));
            }
        }
        addresses
    }

    /// Returns the address of each copy of `pattern` at a multiple of 4.
    pub fn find_bytes(&self, pattern: &[u8]) -> Vec<u64> {
        let mut addresses = Vec::new();
        for [start, end] in self.list_writable_ranges() {
            let mut bytes = vec![0; (end - start) as usize];
            let _ = self.file.read_exact_at(&mut bytes, start);
            let windows = (start..).zip(bytes.windows(pattern.len())).step_by(4);
            addresses.extend(windows.filter(|(_, window)| *window == pattern).map(|(address, _)| address));
        }
        addresses
    }

    fn is_zeroed(&self, address: u64, byte_count: u64) -> bool {
        let mut bytes = vec![1; byte_count as usize];
        self.file.read_exact_at(&mut bytes, address).is_ok() && bytes.iter().all(|&byte| byte == 0)
    }

    /// Returns the address of a high byte in the first row of each buffer of 64-bit partial sums of an idle node. The
    /// capacity and the length of its `Vec` are a multiple of 4,096 values, plus a cache line of padding.
    fn find_wide_sums(&self) -> BTreeSet<u64> {
        self.scan_words(|[capacity, address, length]| {
            (capacity == length && length > 4096 && length % 4096 == 8 && self.is_zeroed(address, 256))
                .then(|| address + 128 + 5)
        })
    }

    /// Returns the address of a high byte of the first 32-bit sum in each spare `StripeBuffer` of an idle node. That has
    /// a `Vec` of 128-byte blocks, a `Vec` of row flags, an odd row stride and a null pointer.
    fn find_narrow_sums(&self) -> BTreeSet<u64> {
        self.scan_words(|[capacity, address, length, row_capacity, flags_address, row_count, first, second]| {
            let row_stride = first.max(second);
            let has_layout = (capacity < 1 << 16 && (1..=capacity).contains(&length) && address % 64 == 0)
                && (row_capacity < 1 << 16 && (1..=row_capacity).contains(&row_count))
                && (first.min(second) == 0 && row_stride % 2 == 1 && row_stride <= length / row_count);
            (has_layout && self.is_zeroed(address, length * 128) && self.is_zeroed(flags_address, row_count))
                .then(|| address + 2)
        })
    }

    /// Returns the number of changed bytes.
    fn set_bits(&self, addresses: BTreeSet<u64>) -> usize {
        addresses.into_iter().map(|address| self.file.write_at(&[0x10], address).unwrap()).sum()
    }

    /// Returns the address of the weight arena, which has `pattern` at `offset` and starts at a huge page.
    pub fn find_arena(&self, offset: usize, pattern: &[u8]) -> u64 {
        const HUGE_PAGE_BYTE_COUNT: u64 = 2 << 20;
        let mut addresses = self.list_writable_ranges().into_iter().flat_map(|[start, end]| {
            (start.next_multiple_of(HUGE_PAGE_BYTE_COUNT)..end).step_by(HUGE_PAGE_BYTE_COUNT as usize)
        });
        let mut bytes = vec![0; pattern.len()];
        addresses
            .find(|address| self.file.read_exact_at(&mut bytes, address + offset as u64).is_ok() && bytes == pattern)
            .unwrap()
    }

    /// Returns the address of the embedding of `token_id`.
    pub fn find_embedding(&self, site: &Site, token_id: usize) -> u64 {
        let model = std::fs::read(site.get_path("model.gguf")).unwrap();
        let header = parse_header(BufReader::new(&model[..]), model.len() as u64).unwrap();
        let entry = header.tensors.iter().find(|entry| entry.name == "token_embd.weight").unwrap();
        let offset = token_id * (entry.get_byte_count().unwrap() as usize / entry.shape[0]);
        self.find_arena(offset, &model[entry.offset as usize + offset..][..32]) + offset as u64
    }

    /// Exchanges the word at `address` with that in the same lane of the next cache line.
    pub fn exchange_words(&self, address: u64) {
        let mut bytes = [0; 68];
        self.file.read_exact_at(&mut bytes, address).unwrap();
        (0..4).for_each(|offset| bytes.swap(offset, offset + 64));
        self.file.write_all_at(&bytes, address).unwrap();
    }

    fn read_byte(&self, address: u64) -> u8 {
        let mut bytes = [0];
        self.file.read_exact_at(&mut bytes, address).unwrap();
        bytes[0]
    }

    pub fn flip_bits(&self, address: u64, mask: u8) {
        self.file.write_all_at(&[self.read_byte(address) ^ mask], address).unwrap();
    }
}

/// Returns the address of a byte of the output head of machine `index`, which ends the arena.
pub fn find_output_weight(site: &Site, memory: &NodeMemory, index: usize) -> u64 {
    let statistics = site.get_status(index).nodes[index].statistics.clone().unwrap();
    memory.find_embedding(site, 0) + statistics.weight_byte_count as u64 - 20_000
}

fn start_covered_site() -> Site {
    let site = Site::start(3, "mesh", "max_missing_nodes = 1\nlink_latency_us = 500");
    wait_until(TIMEOUT, "all nodes are covered", || site.get_status(0).covered_ranks.len() == 3);
    site
}

fn wait_for_report(site: &Site, expected_warning: &str, expected_metric: &str) {
    wait_until(TIMEOUT, expected_warning, || {
        site.get_status(2).warning.is_some_and(|warning| warning.contains(expected_warning))
    });
    let metrics = site.send_get(2, "/metrics").unwrap().text().unwrap();
    assert!(metrics.contains(expected_metric), "{metrics}");
}

/// A call in flight gets 503 when the epoch ends. With its `Idempotency-Key`, each retry joins the same request.
pub fn send_until_acknowledged(site: &Site, index: usize, body: &Value) -> Response {
    let (mut response, key) = (None, body["seed"].to_string());
    wait_until(TIMEOUT, "the request is acknowledged", || {
        let call = site.http.post(site.get_url(index, "/v1/completions")).header("Idempotency-Key", &key).json(body);
        response.insert(call.send().unwrap()).status() != 503
    });
    response.unwrap()
}

#[test]
fn stream_continues_with_the_reference_tokens_after_flips_in_a_follower_and_in_the_leader() {
    let mut site = start_covered_site();
    // A repair needs the model's content, whatever its timestamp is.
    File::open(site.get_path("model.gguf")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let mut stream = site.open_stream(2, 100, 600);
    for index in [1, 0] {
        let Some(memory) = NodeMemory::open(&site, index) else { return };
        stream.read_tokens(stream.token_ids.len() + 20).unwrap();
        memory.flip_bits(find_output_weight(&site, &memory, index), 0x40);
        let metric = format!("caldera_memory_errors{{node=\"ws{index}\",rank=\"{index}\"}} 1");
        wait_for_report(&site, &format!("1 on ws{index}, the last in the weights"), &metric);
    }
    site.finish_stream(stream);
    site.verify_outputs();
}

#[test]
fn node_with_a_stuck_bit_leaves_and_the_request_continues() {
    let mut site = start_covered_site();
    let Some(memory) = NodeMemory::open(&site, 1) else { return };
    // The prompt starts with token 300, so the request makes no progress while ws1 computes.
    let address = memory.find_embedding(&site, 300) + 1;
    let stuck_byte = memory.read_byte(address) ^ 0x80;
    let stream = std::thread::scope(|scope| {
        let client = scope.spawn(|| {
            let mut stream = site.submit_stream(1, 50, |body| send_until_acknowledged(&site, 2, body));
            stream.read_tokens(50).map(|()| stream)
        });
        while !client.is_finished() {
            memory.file.write_all_at(&[stuck_byte], address).unwrap();
            std::thread::sleep(std::time::Duration::from_micros(200));
        }
        client.join().unwrap().unwrap()
    });
    site.finish_stream(stream);
    site.verify_outputs();
    wait_for_report(
        &site,
        "serving without ws1: faulty memory on ws1",
        "caldera_memory_faulty{node=\"ws1\",rank=\"1\"} 1",
    );
    assert!(site.stop_node(1, rustix::process::Signal::TERM));
}

fn complete_request(site: &mut Site) {
    let stream = site.submit_stream(5, 30, |body| send_until_acknowledged(site, 0, body));
    site.finish_stream(stream);
}

#[test]
fn recurring_mismatch_of_sums_names_its_node_and_fails_no_request() {
    let mut site = Site::start(3, "mesh", "max_missing_nodes = 1\nstep_retry = false");
    wait_until(TIMEOUT, "all nodes are covered", || site.get_status(0).covered_ranks.len() == 3);
    let Some(memory) = NodeMemory::open(&site, 1) else { return };
    for (expected_warning, expected_metric) in [
        ("memory errors: 1 in the group's sums", "caldera_sum_mismatches{node=\"ws0\",rank=\"0\"} 1"),
        ("errors: 1 on ws1, the last in the partial sums", "caldera_memory_errors{node=\"ws1\",rank=\"1\"} 1"),
        ("errors: 2 on ws1, the last in the partial sums", "caldera_memory_errors{node=\"ws2\",rank=\"2\"} 0"),
        ("serving without ws1: faulty memory on ws1", "caldera_memory_faulty{node=\"ws1\",rank=\"1\"} 1"),
    ] {
        complete_request(&mut site);
        assert!(memory.set_bits(memory.find_narrow_sums()) > 0);
        // The steps may do without ws1 for a while on a busy machine.
        let ended_epoch_count = site.get_status(2).ended_epoch_count;
        wait_until(TIMEOUT, "the epoch ends", || {
            complete_request(&mut site);
            site.get_status(2).ended_epoch_count > ended_epoch_count
        });
        wait_for_report(&site, expected_warning, expected_metric);
    }
    site.verify_outputs();
}

#[test]
fn mismatch_of_sums_in_the_draft_model_names_the_node_and_does_not_stop_it() {
    let mut site = Site::start(1, "mesh", "draft_model = \"generated:tiny\"");
    let Some(memory) = NodeMemory::open(&site, 0) else { return };
    wait_until(TIMEOUT, "both models have their buffers", || {
        complete_request(&mut site);
        memory.find_wide_sums().len() >= 2
    });
    memory.set_bits(memory.find_wide_sums());
    wait_until(TIMEOUT, "the status names the draft model", || {
        complete_request(&mut site);
        site.get_status(0).warning.is_some_and(|warning| warning.contains("1 on ws0, the last in the draft model"))
    });
    site.verify_outputs();
}

#[test]
fn node_with_a_stuck_bit_leaves_the_store_of_several_groups_and_refuses_calls() {
    let cluster = crate::group_maintenance::start_cluster(3, 1, &[0, 1, 2]);
    let site = &cluster.site;
    let Some(memory) = NodeMemory::open(site, 0) else { return };
    for name in ["group-1", "group-2"] {
        get_text(site.run_on_machine(0, &format!("drain --group {name}")), true);
    }
    let address = memory.find_embedding(site, 300) + 1;
    let stuck_byte = memory.read_byte(address) ^ 0x80;
    let body = serde_json::json!({"prompt": [300], "max_tokens": 1});
    std::thread::scope(|scope| {
        let client = scope.spawn(|| {
            wait_until(TIMEOUT, "the store serves without ws0", || {
                site.send_completion(1, &body);
                site.get_status(1).store.unwrap().absent_nodes == ["ws0"]
            })
        });
        while !client.is_finished() {
            memory.file.write_all_at(&[stuck_byte], address).unwrap();
            std::thread::sleep(std::time::Duration::from_micros(200));
        }
    });
    assert!(!site.is_healthy(0) && site.send_completion(0, &body).status() == 503);
}
