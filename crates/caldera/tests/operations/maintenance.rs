//! `caldera drain --node`, and the signals that stop a node.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;

use crate::failover::{start_site, wait_until_covered, wait_until_reduced};
use crate::site::*;

fn read_log(site: &Site, index: usize) -> String {
    std::fs::read_to_string(site.get_path(&format!("ws{index}.log"))).unwrap()
}

#[test]
fn drained_leader_relays_its_stream_and_a_second_drain_waits_for_its_return() {
    let mut site = start_site(3, "mesh", 1);
    let mut stream = site.open_stream(0, 10, 20_000);
    let text = get_text(site.run_on_machine(1, "drain --node ws0 --timeout-s 0"), false);
    assert!(text.contains("ws0 is not drained"), "{text}");
    wait_until_reduced(&site, 0);
    let refusal = site.send_completion(0, &json!({"prompt": [5], "max_tokens": 1}));
    assert_eq!((refusal.status().as_u16(), refusal.headers()["connection"].to_str().unwrap()), (503, "close"));
    assert!(!site.is_healthy(0) && site.get_status(1).warning.unwrap().contains("drained: ws0"));
    let path = format!("/v1/requests/{}", stream.id);
    assert_eq!(site.send_get(0, &path).unwrap().status(), 503);
    stream.read_tokens(150).unwrap();
    get_text(site.run_on_machine(1, &format!("requests cancel {}", stream.id)), true);
    assert_eq!(stream.read_tokens(20_000).unwrap_err()["code"], "request_cancelled");
    get_text(site.run_on_machine(1, "drain --node ws0"), true);

    let text = get_text(site.run_on_machine(1, "drain --node ws2 --timeout-s 1"), false);
    assert!(text.contains("ws0 has not rejoined") && site.is_healthy(2), "{text}");
    get_text(site.run_on_machine(1, "drain --node ws0 --cancel"), true);
    wait_until_reduced(&site, 2);

    // A drained node that still runs replaces a member that fails.
    site.stop_node(1, Signal::KILL);
    wait_until_reduced(&site, 1);
}

#[test]
fn two_nodes_that_get_sigterm_together_hand_over_in_turn_and_end_no_stream() {
    let mut site = start_site(4, "mesh", 1);
    let streams = [0, 1].map(|index| site.open_stream(index, 10, 200));
    (0..2).for_each(|index| site.send_signal(index, Signal::TERM));
    for (index, stream) in streams.into_iter().enumerate() {
        site.finish_stream(stream);
        assert!(site.stop_node(index, Signal::TERM));
        assert!(read_log(&site, index).contains("hands its work over"), "ws{index} did not hand over");
        site.start_node(index);
    }
    site.wait_until_serving();
    wait_until_covered(&site);
    site.verify_outputs();
    let status = site.get_status(3);
    assert!(status.failed_epoch_count + 2 <= status.ended_epoch_count, "handovers count as failures: {status:?}");

    let mut streams = [0, 3].map(|index| site.open_stream(index, 10, 20_000));
    let start = Instant::now();
    (0..4).for_each(|index| site.send_signal(index, Signal::TERM));
    assert!((0..4).all(|index| site.stop_node(index, Signal::TERM)));
    assert!(start.elapsed() < Duration::from_secs(4), "stopping all nodes took {:?}", start.elapsed());
    streams.iter_mut().for_each(|stream| assert_eq!(stream.read_tokens(20_000).unwrap_err()["retryable"], true));
}

#[test]
fn group_without_failover_refuses_the_drain_of_one_node_and_logs_sighup() {
    let site = Site::start(2, "mesh", "");
    let text = get_text(site.run_on_machine(0, "drain --node ws1"), false);
    assert!(text.contains("cannot drain ws1: max_missing_nodes is 0"), "{text}");
    site.send_signal(1, Signal::HUP);
    wait_until(TIMEOUT, "the node logs the signal", || read_log(&site, 1).contains("SIGHUP has no effect"));
    assert!(site.is_healthy(1));
}
