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

#[test]
fn adopting_node_keeps_only_the_edits_that_its_peer_has_too() {
    let old = create_config("threads = 2\nrequest_retention_s = 3", &[1, 2, 3]);
    let applied = create_config("threads = 2\npeak_sessions = 4", &[1, 2, 4]);
    let record = apply_configs(&[old.clone(), applied.clone()]);
    // (what the node runs, what its peer runs, the expected result)
    let cases = [
        (old.clone(), applied.clone(), applied.clone()),
        (create_config("queue_limit = 9", &[1, 2, 3]), applied.clone(), applied.clone()),
        (old, create_config("queue_limit = 9", &[1, 2, 4]), create_config("threads = 2", &[1, 2, 4])),
        (
            create_config("queue_limit = 9\nrequest_retention_s = 3", &[1, 2, 3]),
            create_config("queue_limit = 9\npeak_sessions = 4", &[1, 2, 4]),
            create_config("queue_limit = 9\npeak_sessions = 4", &[1, 2, 4]),
        ),
        (create_config("", &[1, 2, 5]), create_config("", &[1, 2, 5]), create_config("", &[1, 2, 5])),
    ];
    for (index, (running, peer, expected)) in cases.into_iter().enumerate() {
        let config = record.derive_config(&running, "ws2", &peer).unwrap();
        assert_eq!(config, expected, "case {index}");
    }
}

#[test]
fn only_a_return_to_a_superseded_setting_is_a_revert() {
    let superseded = ["queue_limit = 5", "queue_limit = 6"].map(|settings| create_config(settings, &[1, 2]));
    let mut applied = create_config("queue_limit = 7\npeak_sessions = 3", &[1, 2, 3]);
    applied.nodes[2].settings.threads = Some(2);
    let list_reverts = |settings: &str, running: &ClusterConfig| {
        differences::list_reverted_settings(&create_config(settings, &[1, 2, 3]), [running, &applied], &superseded)
            .unwrap()
    };
    assert_eq!(list_reverts("queue_limit = 5\npeak_sessions = 3", &applied), ["queue_limit"]);
    assert_eq!(list_reverts("queue_limit = 8\nthreads = 1", &applied), ["peak_sessions"]);
    assert!(list_reverts("queue_limit = 8\npeak_sessions = 4", &applied).is_empty());
    assert!(list_reverts("queue_limit = 5\nthreads = 1", &create_config("queue_limit = 5", &[1, 2, 3])).is_empty());
}

#[test]
fn machine_that_the_record_does_not_list_keeps_its_file() {
    let configs = [create_config("", &[1, 2, 3]), create_config("threads = 2", &[1, 2])];
    let mut file = create_config("queue_limit = 9", &[1, 2, 3]);
    file.nodes[2].id = Some(7);
    assert_eq!(apply_configs(&configs).derive_config(&file, "ws3", &configs[1]).unwrap(), file);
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
    let (directory, text) = (tempfile::tempdir().unwrap(), toml::to_string(&record).unwrap());
    let path = directory.path().join("configuration");
    write_checked_file(&path, &text).unwrap();
    assert_eq!(read_checked_file(&path).unwrap(), Some(text));
    let bytes = std::fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[index] ^= 1 << (index % 8);
        std::fs::write(&path, damaged_bytes).unwrap();
        assert_eq!(read_checked_file(&path).unwrap(), None);
    }
}

#[test]
fn saved_record_ends_with_the_running_configuration_for_release_0_7_0() {
    let configs = [create_config("", &[1, 2]), create_config("request_retention_s = 5", &[1, 2])];
    for running in &configs {
        let saved = SavedConfiguration::default().create_successor(apply_configs(&configs), running, running).unwrap();
        let text = saved.format_text().unwrap();
        let record: ConfigurationRecord = text.parse::<toml::Table>().unwrap()["record"].clone().try_into().unwrap();
        assert_eq!((record.version, &record.parse_config().unwrap()), (1, running));
        assert_eq!(SavedConfiguration::parse_text(&text).unwrap(), saved);
    }
}

#[test]
fn saved_record_lets_release_0_7_0_run_an_edited_file_and_the_applied_one() {
    let configs = ["", "queue_limit = 9", "request_retention_s = 5"].map(|settings| create_config(settings, &[1, 2]));
    let [first_text, applied_text, _] = configs.each_ref().map(|config| config.format_text().unwrap());
    for (running, expected_texts) in
        [(&configs[2], vec![&first_text, &applied_text]), (&configs[0], vec![&applied_text])]
    {
        let mut saved =
            SavedConfiguration::default().create_successor(apply_configs(&configs[..2]), running, running).unwrap();
        saved.is_file_current = true;
        let text = saved.format_text().unwrap();
        let table: toml::Table = text.parse().unwrap();
        let texts: Vec<String> = table["record"]["texts"].clone().try_into().unwrap();
        assert_eq!(Vec::from_iter(&texts), expected_texts);
        assert_eq!(table["file_text"].as_str(), Some(applied_text.as_str()));
        assert_eq!(SavedConfiguration::parse_text(&text).unwrap(), saved);
    }
}
