//! How a record combines with the cluster files of nodes.

use super::*;
use crate::config::ClusterConfig;

/// Each node has a cable to the first.
fn create_config(settings: &str, ports: &[u16]) -> ClusterConfig {
    let format_end = |port: u16| format!("{{ node = 'ws{port}', address = '127.0.0.1:{port}' }}");
    let nodes = ports
        .iter()
        .map(|port| format!("[[node]]\nname = 'ws{port}'\ncontrol = '127.0.0.1:{port}'\napi = '127.0.0.1:0'\n"));
    let cables =
        ports[1..].iter().map(|&port| format!("[[cable]]\na = {}\nb = {}\n", format_end(ports[0]), format_end(port)));
    ClusterConfig::parse(&format!("[settings]\nmodel = 'm'\n{settings}\n{}", String::from_iter(nodes.chain(cables))))
        .unwrap()
}

/// All nodes keep the first of `configs` as their file.
fn apply_configs(configs: &[ClusterConfig]) -> ConfigurationRecord {
    let file_texts = [configs[0].format_text().unwrap()];
    let apply_pair = |record: ConfigurationRecord, pair: &[ClusterConfig]| {
        record.create_successor(&pair[0], &pair[1], &file_texts).unwrap()
    };
    configs.windows(2).fold(ConfigurationRecord::default(), apply_pair)
}

#[track_caller]
fn assert_resolution(
    record: &ConfigurationRecord,
    file: &ClusterConfig,
    previous: &ClusterConfig,
    expected: &ClusterConfig,
) {
    let config = record.resolve_file(file, Some(&previous.format_text().unwrap())).unwrap();
    assert_eq!(config.format_text().unwrap(), expected.format_text().unwrap());
}

#[test]
fn older_file_follows_the_record_and_its_edits_apply_on_top() {
    let configs =
        [create_config("threads = 2", &[1, 2, 3]), create_config("threads = 2\npeak_sessions = 4", &[1, 2, 4])];
    let record = apply_configs(&configs);
    let cases = [
        (configs[0].clone(), configs[1].clone()),
        (create_config("queue_limit = 9", &[1, 2, 3]), create_config("queue_limit = 9\npeak_sessions = 4", &[1, 2, 4])),
        (create_config("threads = 2", &[1, 3]), create_config("threads = 2\npeak_sessions = 4", &[1, 4])),
        (create_config("peak_sessions = 5", &[1, 2, 4, 5]), create_config("peak_sessions = 5", &[1, 2, 4, 5])),
    ];
    cases.iter().for_each(|(file, expected)| assert_resolution(&record, file, &configs[0], expected));
}

#[test]
fn edited_file_is_not_attributed_to_one_before_its_previous_content() {
    let configs = ["", "threads = 2\npeak_sessions = 4"].map(|settings| create_config(settings, &[1, 2]));
    let file = create_config("queue_limit = 9", &[1, 2]);
    assert_resolution(&apply_configs(&configs), &file, &configs[1], &file);
}

#[test]
fn fenced_node_returns_only_with_a_new_id() {
    let mut configs = [create_config("", &[1, 2]), create_config("", &[1])];
    let record = apply_configs(&configs);
    assert!(record.create_successor(&configs[1], &configs[0], &[]).unwrap_err().to_string().contains("never rejoin"));
    configs[0].nodes[1].id = Some(7);
    assert_eq!(record.create_successor(&configs[1], &configs[0], &[]).unwrap().fenced_nodes, record.fenced_nodes);
}

#[test]
fn damaged_record_counts_as_missing() {
    let record = apply_configs(&[create_config("", &[1, 2]), create_config("threads = 2", &[1])]);
    let (directory, saved) = (tempfile::tempdir().unwrap(), SavedConfiguration { record, ..Default::default() });
    saved.save_file(directory.path()).unwrap();
    assert_eq!(SavedConfiguration::load_file(directory.path()).unwrap(), saved);
    let path = directory.path().join("configuration");
    let bytes = std::fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[index] ^= 1 << (index % 8);
        std::fs::write(&path, damaged_bytes).unwrap();
        assert_eq!(SavedConfiguration::load_file(directory.path()).unwrap(), SavedConfiguration::default());
    }
}
