//! The cluster file as operators type it, and the resources of a node.

use caldera_cluster::resources::{get_available_memory, lock_directory, plan_kv_memory};
use caldera_cluster::{ByteSize, ClusterConfig};
use proptest::prelude::*;

const FILE: &str = r#"[settings]
model = "model.gguf"
kv_memory = "2GiB"

[[node]]
name = "ws1"
control = "192.168.1.1:7400"
api = "192.168.1.1:8443"

[[node]]
name = "ws2"
control = "192.168.1.2:7400"
api = "192.168.1.2:8443"
settings = { threads = 3, data_directory = "/srv/caldera" }

[[cable]]
a = { node = "ws1", address = "10.0.0.1:7401" }
b = { node = "ws2", address = "10.0.0.2:7401" }
"#;

#[test]
fn saved_file_loads_with_merged_settings_and_absolute_paths() {
    let directory = tempfile::tempdir().unwrap();
    ClusterConfig::parse(FILE).unwrap().save(directory.path()).unwrap();
    let config = ClusterConfig::load(directory.path()).unwrap();
    assert_eq!(config.cables, ClusterConfig::parse(FILE).unwrap().cables);
    let [first, second] = [0, 1].map(|rank| config.get_settings(rank));
    assert_eq!((first.threads, second.threads, second.kv_memory), (None, Some(3), Some(ByteSize::gib(2))));
    assert_eq!(first.model.unwrap(), directory.path().join("model.gguf"));
    assert_eq!(first.data_directory.unwrap(), directory.path().join("ws1"));
    assert_eq!(second.cache_directory.unwrap(), std::path::Path::new("/srv/caldera/cache"));
}

#[test]
fn line_ends_byte_order_mark_and_letter_case_do_not_matter() {
    let typed = format!("\u{feff}{}", FILE.replace('\n', "  \r\n").replacen("\"ws2\"", "\"WS2 \"", 1));
    assert_eq!(ClusterConfig::parse(&typed).unwrap(), ClusterConfig::parse(FILE).unwrap());
}

#[test]
fn errors_name_the_line_and_the_fix() {
    let cable = &FILE[FILE.find("[[cable]]").unwrap()..];
    let cases = [
        ("kv_memory", "kv_memroy", "line 3: unknown field `kv_memroy`, expected one of"),
        ("\"2GiB\"", "\"2 gallons\"", "line 3: "),
        ("kv_memory = \"2GiB\"", "link_gbps = 0", "line 3: link_gbps is 0; set it to a positive value"),
        ("kv_memory = \"2GiB\"", "link_gbps = 80", "line 3: link_latency_us and link_gbps emulate cables within one"),
        ("threads = 3", "link_jitter_us = 50", "line 14: link_latency_us and link_gbps emulate cables within one"),
        ("kv_memory = \"2GiB\"", "thread_stall_percent = 91", "line 3: thread_stall_percent is 91; set it to a value"),
        ("threads = 3", "link_latency_us = 50", "line 14: link_latency_us and link_gbps emulate cables within one"),
        ("model = \"model.gguf\"", "", "line 5: node ws1 has no model; add model"),
        ("192.168.1.1:7400", "ws1.example", "line 7: invalid socket address syntax; write an IP address and a port"),
        ("192.168.1.1:7400", "0.0.0.0:7400", "line 7: other nodes cannot dial ws1 at 0.0.0.0:7400; write its own"),
        ("name = \"ws2\"", "name = \"WS1\"", "line 10: two nodes are named \"ws1\"; rename"),
        ("name = \"ws2\"", "name = \"ws/2\"", "line 11: the node name \"ws/2\" is invalid; use"),
        ("192.168.1.2:7400", "192.168.1.1:7400", "line 12: ws2 and ws1 both use 192.168.1.1:7400; change"),
        ("kv_memory = \"2GiB\"", "max_missing_nodes = 3", "line 3: max_missing_nodes is 3; set it to 0, 1 or 2"),
        ("kv_memory = \"2GiB\"", "max_missing_nodes = 1", "line 3: max_missing_nodes = 1 needs at least 3 nodes"),
        ("threads = 3", "max_missing_nodes = 0", "line 14: max_missing_nodes must be equal on all nodes"),
        ("threads = 3", "threads = 0", "line 14: threads is 0; set it"),
        (
            "node = \"ws2\"",
            "node = \"ws3\"",
            "line 18: the cluster file has no node named \"ws3\"; use one of ws1, ws2",
        ),
        ("node = \"ws2\"", "node = \"ws1\"", "line 16: both ends of the cable are on ws1; change"),
        ("10.0.0.2:7401", "[fd00::2]:7401", "line 17: 10.0.0.1:7401 and [fd00::2]:7401 mix IPv4 and IPv6"),
        (cable, "", "line 10: no path of cables joins (ws2) to (ws1); add a [[cable]]"),
        (cable, &cable.repeat(2), "line 19: ws1 and ws2 already have a cable; remove"),
        ("kv_memory = \"2GiB\"", "[settings.sampling]\ntop_k = 1\ntop_p = 2", "line 5: sampling.top_p is 2"),
        (FILE, "", "there are 0 [[node]] tables"),
    ];
    for (original, replacement, expected_start) in cases {
        let message = ClusterConfig::parse(&FILE.replace(original, replacement)).unwrap_err().to_string();
        assert!(message.starts_with(expected_start), "{message}");
    }
}

#[test]
fn membership_ignores_settings_dial_addresses_and_the_direction_of_a_cable() {
    let config = ClusterConfig::parse(FILE).unwrap();
    let mut other = config.clone();
    other.settings.threads = Some(1);
    other.nodes[0].control_dial = "127.0.0.1:1".parse().ok();
    (other.cables[0].a, other.cables[0].b) = (config.cables[0].b.clone(), config.cables[0].a.clone());
    assert_eq!(other.list_membership_entries(), config.list_membership_entries());
    let mut reweighted = config.clone();
    reweighted.nodes[0].settings.work_share = Some(2);
    assert_ne!(reweighted.list_membership_entries(), config.list_membership_entries());
    other.nodes.reverse();
    assert_ne!(other.list_membership_entries(), config.list_membership_entries());
}

#[test]
fn data_directory_has_one_owner_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let lock = lock_directory(directory.path()).unwrap();
    assert!(lock_directory(directory.path()).unwrap_err().to_string().contains("another process uses"));
    drop(lock);
    lock_directory(directory.path()).unwrap();
}

#[test]
fn memory_plan_fits_or_states_both_sizes() {
    assert!(get_available_memory() > 1 << 20);
    assert_eq!(plan_kv_memory(ByteSize(600), None, ByteSize(1000)).unwrap(), ByteSize(300));
    assert_eq!(plan_kv_memory(ByteSize(600), Some(ByteSize(50)), ByteSize(1000)).unwrap(), ByteSize(50));
    let message = plan_kv_memory(ByteSize(600), Some(ByteSize(500)), ByteSize(1000)).unwrap_err().to_string();
    assert!(message.contains("needs 1100 bytes") && message.contains("1000 bytes"), "{message}");
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn edited_file_is_refused_or_usable(start in 0..FILE.len(), length in 0..12_usize, insertion in "[ -~\né]{0,4}") {
        let text = format!("{}{insertion}{}", &FILE[..start], &FILE[(start + length).min(FILE.len())..]);
        if let Ok(config) = ClusterConfig::parse(&text) {
            prop_assert_eq!(config.list_cable_ranks().len(), config.cables.len());
            prop_assert!(config.get_settings(0).model.is_some());
        }
    }
}
