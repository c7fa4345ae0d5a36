//! The only test of its process, because peak RSS is a property of the process.

#![cfg(target_os = "linux")]

use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_model::{LoadOptions, Partition, RankWeights};

fn read_status_bytes(name: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB")).unwrap();
    value.trim().parse::<usize>().unwrap() * 1024
}

#[test]
fn peak_rss_of_a_load_is_within_10_percent_of_the_prediction() {
    let shape = GeneratedShape {
        layer_count: 1,
        hidden_size: 2048,
        head_count: 8,
        vocabulary_size: 1003,
        ..GeneratedShape::from_name("wide-moe").unwrap()
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    generate_model(&file, &shape, 1).unwrap();
    let checkpoint = Checkpoint::open(&file, OpenOptions::default()).unwrap();
    let partition = Partition::new(checkpoint.get_config(), 8).unwrap();
    let predicted_byte_count = RankWeights::predict_byte_count(&checkpoint, partition.get_share(3));
    assert!((predicted_byte_count as u64) < checkpoint.get_file_byte_count() / 7);

    let initial_peak = read_status_bytes("VmHWM:");
    let options = LoadOptions { cache_directory: None, thread_count: 2, progress: &|_, _| {} };
    let _weights = RankWeights::load(&checkpoint, partition.get_share(3), options).unwrap();
    let growth = read_status_bytes("VmHWM:") - initial_peak;
    let expected_range = predicted_byte_count / 2..predicted_byte_count * 11 / 10;
    assert!(expected_range.contains(&growth), "peak RSS grew by {growth} bytes, expected {expected_range:?}");
}
