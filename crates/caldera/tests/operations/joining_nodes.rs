//! What clients see while a node with an empty disk adopts an applied configuration and joins.

use std::fs;

use caldera_cluster::ByteSize;
use rustix::process::Signal;

use crate::apply::{
    add_machine, assert_apply, copy_directory, edit_site_config, install_machine, start_site, wait_until_full,
};
use crate::hung_disks::create_pipe;
use crate::site::*;

/// Returns the time since midnight of the first line of `log` that contains `text`.
fn find_log_time_s(log: &str, text: &str) -> Option<f64> {
    let time = log.lines().find(|line| line.contains(text))?.split(['T', 'Z']).nth(1).unwrap();
    Some(time.split(':').fold(0.0, |total_s, field| 60.0 * total_s + field.parse::<f64>().unwrap()))
}

/// Streams get tokens between the two epoch changes, so their gaps do not add up. The node waits for 1.5 s, and a busy
/// machine only lengthens that.
#[test]
fn added_node_ends_no_epoch_directly_after_the_change() {
    const DAY_S: f64 = 86_400.0;
    let mut site = start_site(3, 1);
    add_machine(&site, 3);
    install_machine(&mut site, 3);
    wait_until(TIMEOUT, "ws3 runs", || site.send_get(3, "/health").is_ok());
    assert_apply(&site, true, "add node ws3");
    wait_until_full(&site, 0, 4);
    let log = fs::read_to_string(site.get_path("ws0.log")).unwrap();
    let change_time_s = find_log_time_s(&log, "add node ws3").unwrap();
    // The node causes no second gap if it is a member of the first epoch.
    if log.contains("serving without ws3") {
        let interval_s = (find_log_time_s(&log, "readmitted ws3").unwrap() - change_time_s).rem_euclid(DAY_S);
        assert!(interval_s >= 1.0, "ws3 ended an epoch {interval_s:.3} s after the change");
    }
}

/// Returns the `system_fingerprint` in the metrics of node `index`, once it has one.
fn read_metric_fingerprint(site: &Site, index: usize) -> Option<String> {
    let metrics = site.send_get(index, "/metrics").ok()?.text().ok()?;
    Some(metrics.split_once("system_fingerprint=\"")?.1.split_once('"')?.0.to_owned())
}

/// The metrics show the value that a call gets, also while the node cannot answer one yet.
#[test]
fn emptied_node_has_the_fingerprint_of_its_group_while_it_adopts_a_configuration() {
    let mut site = start_site(3, 1);
    edit_site_config(&site, |config| config.settings.kv_disk = Some(ByteSize::mib(64)));
    assert_apply(&site, true, "serves with configuration 1");
    let expected = site.get_status(0).system_fingerprint.unwrap();
    site.stop_node(2, Signal::KILL);
    ["data/ws2", "machines/ws2"].into_iter().for_each(|path| fs::remove_dir_all(site.get_path(path)).unwrap());
    copy_directory(&site, "site/bundles/ws2", "machines/ws2");
    // Without the model's file, the node starts only after it has received the configuration.
    site.edit_config(2, |config| config.nodes[2].settings.model = Some(site.get_path("absent.gguf")));
    // The adoption of another `kv_disk` waits for the weights, which this pipe keeps from loading.
    fs::create_dir_all(site.get_path("data/ws2/cache")).unwrap();
    create_pipe(&site.get_path("data/ws2/cache/weights.shard"));
    site.start_node(2);
    wait_until(TIMEOUT, "ws2 has a fingerprint", || read_metric_fingerprint(&site, 2).is_some());
    assert_eq!(read_metric_fingerprint(&site, 2), Some(expected));
    assert_eq!(site.get_status(2).system_fingerprint, None, "ws2 has already adopted the configuration");
}
