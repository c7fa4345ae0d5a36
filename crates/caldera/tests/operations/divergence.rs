//! The notice of a divergence needs neither a cable nor a leader that survives.

use std::sync::Arc;

use caldera_cluster::network::{Credentials, LocalNode, LocalProgress, Membership, NodeReport};
use caldera_system::NodeSet;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::memory_errors::NodeMemory;
use crate::site::*;

/// A node without a rank, which applies its function to each report.
struct IdleNode(fn(&mut NodeReport));

impl LocalNode for IdleNode {
    fn update_report(&self, report: &mut NodeReport) -> LocalProgress {
        self.0(report);
        LocalProgress::default()
    }
}

pub fn start_membership_as_first_node(site: &Site, edit_report: fn(&mut NodeReport)) -> (Runtime, Arc<Membership>) {
    let (config, runtime) = (site.load_config(0), Runtime::new().unwrap());
    let credentials = Credentials::load(&config.get_certificate_directory(0), "ws0").unwrap();
    let start = Membership::start(config, 0, credentials, String::new(), Arc::new(IdleNode(edit_report)));
    let (membership, _) = runtime.block_on(start).unwrap();
    (runtime, membership)
}

/// Takes the place of ws0, since only a memory error makes a real leader send this notice.
fn send_notice_as_leader(site: &Site) {
    let (runtime, membership) = start_membership_as_first_node(site, |_| {});
    wait_until(TIMEOUT, "ws1 is connected", || membership.get_status().nodes[1].pid.is_some());
    membership.send_divergence_notice(NodeSet::from_count(2), NodeSet::from_node(0));
    membership.set_disk_nearly_full(true);
    wait_until(TIMEOUT, "ws1 has read a later message", || site.get_status(1).nodes[0].is_disk_nearly_full);
    runtime.block_on(membership.shutdown());
}

/// Both nodes hold the only KV head, so the cached KV survives the loss of one.
fn start_site_with_cached_prompt(settings: &str) -> Site {
    let mut site = Site::install_with_shape("tiny --kv-heads 1", 2, "mesh", settings);
    (0..2).for_each(|index| site.start_node(index));
    assert_eq!(count_cached_tokens(&site), 0);
    site
}

fn count_cached_tokens(site: &Site) -> u64 {
    site.wait_until_serving();
    let body = json!({"prompt": (300..940).collect::<Vec<_>>(), "max_tokens": 1});
    let reply: Value = site.send_completion(1, &body).json().unwrap();
    reply["usage"]["prompt_tokens_details"]["cached_tokens"].as_u64().unwrap()
}

#[test]
fn follower_discards_cached_kv_if_the_leader_dies_after_a_divergence() {
    let mut site = start_site_with_cached_prompt("");
    for has_diverged in [false, true] {
        site.stop_node(0, Signal::KILL);
        if has_diverged {
            send_notice_as_leader(&site);
        }
        site.start_node(0);
        assert_eq!(count_cached_tokens(&site) == 0, has_diverged);
    }
}

#[test]
fn notice_of_a_real_divergence_passes_a_slow_cable() {
    const TOKEN_ID: usize = 1900;
    let mut site = start_site_with_cached_prompt("link_latency_us = 50000");
    let Some(memory) = NodeMemory::open(&site, 0) else { return };
    // This keeps the row's checksum, so only the comparison of the ranks shows it.
    memory.exchange_words(memory.find_embedding(&site, TOKEN_ID) + 4);
    let _response = site.send_completion(1, &json!({"prompt": [TOKEN_ID], "max_tokens": 1, "stream": true}));
    wait_until(TIMEOUT, "ws1 has left the epoch", || site.get_status(1).ended_epoch_count > 0);
    site.stop_node(0, Signal::KILL);
    site.start_node(0);
    assert_eq!(count_cached_tokens(&site), 0);
}
