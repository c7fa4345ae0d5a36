//! A drain's success is true of the whole group, whichever nodes pause or restart.

use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::failover::{start_site, wait_until_covered};
use crate::faults::SLOW_LINKS;
use crate::site::*;

fn wait_until_group_forms(site: &Site, absent_index: Option<usize>) {
    wait_until(TIMEOUT, "the group forms", || {
        (0..site.processes.len()).filter(|&index| Some(index) != absent_index).all(|index| {
            let status = site.send_get(index, "/v1/cluster").and_then(|response| response.json::<Value>());
            status.is_ok_and(|status| status["state"] != "forming" && status["excluded_rank"] == json!(absent_index))
        })
    });
}

/// Returns the error code with which each node answers a new request, or `null` for a success.
fn list_error_codes(site: &Site) -> Vec<Value> {
    let send_request = |index| site.send_completion(index, &json!({"prompt": [5], "max_tokens": 1})).json::<Value>();
    (0..site.processes.len()).map(|index| send_request(index).unwrap()["error"]["code"].clone()).collect()
}

#[test]
fn node_that_missed_a_drain_or_its_cancellation_follows_the_group() {
    let site = start_site(3, "mesh", 1);
    for (command, expected_code) in [("drain", json!("group_draining")), ("drain --cancel", Value::Null)] {
        site.send_signal(0, Signal::STOP);
        wait_until_group_forms(&site, Some(0));
        let text = get_text(site.run_on_machine(1, command), true);
        site.send_signal(0, Signal::CONT);
        wait_until_group_forms(&site, None);
        assert_eq!(list_error_codes(&site), vec![expected_code; 3]);
        assert!(text.contains("ws0 did not get this command"), "{text}");
        wait_until_covered(&site);
    }
}

#[test]
fn drain_lasts_until_every_member_has_restarted() {
    let mut site = start_site(3, "mesh", 1);
    get_text(site.run_on_machine(1, "drain"), true);
    for index in 0..2 {
        site.stop_node(index, Signal::KILL);
        site.start_node(index);
        wait_until_group_forms(&site, None);
        assert_eq!(list_error_codes(&site), vec![json!("group_draining"); 3]);
        wait_until_covered(&site);
    }
    site.stop_node(2, Signal::KILL);
    site.start_node(2);
    wait_until_group_forms(&site, None);
    assert_eq!(list_error_codes(&site), vec![Value::Null; 3]);
}

#[test]
fn drain_of_an_absent_member_lasts_until_it_is_cancelled_and_does_not_return() {
    let mut site = start_site(4, "mesh", 1);
    get_text(site.run_on_machine(1, "drain"), true);
    site.send_signal(3, Signal::STOP);
    for index in 0..3 {
        wait_until_group_forms(&site, Some(3));
        site.stop_node(index, Signal::KILL);
        site.start_node(index);
    }
    wait_until_group_forms(&site, Some(3));
    assert_eq!(site.get_status(0).state, caldera_cluster::GroupState::Draining);
    get_text(site.run_on_machine(1, "drain --cancel"), true);
    site.send_signal(3, Signal::CONT);
    wait_until_group_forms(&site, None);
    assert_eq!(list_error_codes(&site), vec![Value::Null; 4]);
}

#[test]
fn ended_drain_that_was_issued_during_an_outage_does_not_return_with_an_absent_node() {
    let mut site = start_site(6, "mesh", 1);
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    wait_until(TIMEOUT, "the epoch ends", || (2..6).all(|index| site.get_status(index).epoch.is_none()));
    let text = get_text(site.run_on_machine(2, "drain"), false);
    assert!(text.contains("4 of 6 nodes now refuse"), "{text}");
    site.send_signal(5, Signal::STOP);
    (0..2).for_each(|index| site.start_node(index));
    for index in 2..5 {
        wait_until_group_forms(&site, Some(5));
        site.stop_node(index, Signal::KILL);
        site.start_node(index);
    }
    wait_until_group_forms(&site, Some(5));
    site.send_signal(5, Signal::CONT);
    wait_until_group_forms(&site, None);
    assert_eq!(list_error_codes(&site), vec![Value::Null; 6]);
}

#[test]
fn drain_waits_for_a_running_request_that_the_scheduler_does_not_hold() {
    let mut site = Site::start(2, "mesh", SLOW_LINKS);
    let mut stream = site.open_stream(0, 10, 20_000);
    stream.read_tokens(1).unwrap();
    let mut command = site.create_command("drain --config site/bundles/ws0");
    let mut drain = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until(TIMEOUT, "both nodes drain", || site.get_status(0).nodes.iter().all(|node| node.is_draining));
    // Repeated crashes make the request a suspect, which the leader holds back for a control period.
    for _ in 0..7 {
        site.stop_node(1, Signal::KILL);
        site.start_node(1);
        wait_until_group_forms(&site, None);
    }
    let text = get_text(site.run_on_machine(0, "drain --timeout-s 1"), false);
    assert!(text.contains("requests are still running"), "{text}");
    assert_eq!(drain.try_wait().unwrap(), None);
    get_text(site.run_on_machine(0, &format!("requests cancel {}", stream.id)), true);
    let text = get_text(drain.wait_with_output().unwrap(), true);
    assert!(text.contains("ws1 has restarted") && text.ends_with("The group is drained.\n"), "{text}");
}

#[test]
fn drain_that_reached_one_node_before_the_group_formed_stays() {
    for has_empty_disk in [false, true] {
        let mut site = Site::start(3, "mesh", "");
        (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
        has_empty_disk.then(|| std::fs::remove_dir_all(site.get_path("data/ws0")).unwrap());
        assert_drain_of_first_node_stays(site);
    }
}

#[test]
fn drain_stays_if_the_group_that_served_without_its_node_has_stopped() {
    let mut site = start_site(3, "mesh", 1);
    site.stop_node(0, Signal::KILL);
    wait_until_group_forms(&site, Some(0));
    (1..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    assert_drain_of_first_node_stays(site);
}

/// All nodes of `site` must be stopped.
fn assert_drain_of_first_node_stays(mut site: Site) {
    site.start_node(0);
    site.wait_for_problem(0, TIMEOUT, "missing");
    assert!(get_text(site.run_on_machine(0, "drain"), false).contains("1 of 3 nodes now refuse"));
    (1..3).for_each(|index| site.start_node(index));
    wait_until_group_forms(&site, None);
    assert_eq!(list_error_codes(&site), vec![json!("group_draining"); 3]);
}

#[test]
fn failed_drain_of_an_isolated_node_does_not_reach_the_group_that_served_without_it() {
    let mut site = start_site(3, "mesh", 1);
    site.stop_node(0, Signal::KILL);
    wait_until_group_forms(&site, Some(0));
    (1..3).for_each(|index| site.send_signal(index, Signal::STOP));
    site.start_node(0);
    site.wait_for_problem(0, TIMEOUT, "missing");
    assert!(get_text(site.run_on_machine(0, "drain"), false).contains("1 of 3 nodes now refuse"));
    (1..3).for_each(|index| site.send_signal(index, Signal::CONT));
    wait_until_group_forms(&site, None);
    assert_eq!(list_error_codes(&site), vec![Value::Null; 3]);
}

#[test]
fn drain_lasts_until_a_member_that_missed_the_command_has_restarted_too() {
    let mut site = start_site(3, "mesh", 1);
    site.send_signal(2, Signal::STOP);
    wait_until_group_forms(&site, Some(2));
    get_text(site.run_on_machine(1, "drain"), true);
    site.send_signal(2, Signal::CONT);
    for index in 0..3 {
        wait_until_group_forms(&site, None);
        assert_eq!(list_error_codes(&site), vec![json!("group_draining"); 3], "after {index} restarts");
        wait_until_covered(&site);
        site.stop_node(index, Signal::KILL);
        site.start_node(index);
    }
    wait_until_group_forms(&site, None);
    assert_eq!(list_error_codes(&site), vec![Value::Null; 3]);
}

#[test]
fn cancelled_drain_of_an_absent_node_does_not_return_after_the_others_restart() {
    let mut site = start_site(3, "mesh", 1);
    (1..3).for_each(|index| site.send_signal(index, Signal::STOP));
    site.wait_for_problem(0, TIMEOUT, "missing");
    assert!(get_text(site.run_on_machine(0, "drain"), false).contains("1 of 3 nodes now refuse"));
    site.send_signal(0, Signal::STOP);
    (1..3).for_each(|index| site.send_signal(index, Signal::CONT));
    wait_until_group_forms(&site, Some(0));
    get_text(site.run_on_machine(1, "drain --cancel"), true);
    (1..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    (1..3).for_each(|index| site.start_node(index));
    site.send_signal(0, Signal::CONT);
    wait_until_group_forms(&site, None);
    assert_eq!(list_error_codes(&site), vec![Value::Null; 3], "the drain has returned");
    get_text(site.run_on_machine(0, "drain"), true);
    assert_eq!(list_error_codes(&site), vec![json!("group_draining"); 3]);
}

#[test]
fn flipped_bit_in_a_saved_cancellation_does_not_end_a_later_drain() {
    let mut site = Site::start(2, "mesh", "");
    for command in ["drain", "drain --cancel", "drain"] {
        get_text(site.run_on_machine(0, command), true);
    }
    let path = site.get_path("data/ws1/drain-cancellation");
    wait_until(TIMEOUT, "the cancellation is saved", || path.exists());
    site.stop_node(1, Signal::KILL);
    let mut bytes = std::fs::read(&path).unwrap();
    // The first digit of the Unix time changes from 1 to 5.
    bytes[0] ^= 4;
    std::fs::write(path, bytes).unwrap();
    site.start_node(1);
    wait_until_group_forms(&site, None);
    assert_eq!(list_error_codes(&site), vec![json!("group_draining"); 2]);
}

#[test]
fn drain_outlasts_a_pause_of_the_last_member_that_has_not_restarted() {
    let mut site = start_site(3, "mesh", 1);
    get_text(site.run_on_machine(0, "drain"), true);
    for index in [0, 2] {
        site.stop_node(index, Signal::KILL);
        site.start_node(index);
        wait_until_group_forms(&site, None);
        wait_until_covered(&site);
    }
    site.send_signal(1, Signal::STOP);
    wait_until_group_forms(&site, Some(1));
    site.send_signal(1, Signal::CONT);
    wait_until_group_forms(&site, None);
    assert_eq!(list_error_codes(&site), vec![json!("group_draining"); 3], "the drain has ended");
}

#[test]
fn drain_can_skip_batch_and_unread_requests_which_continue_after_a_restart() {
    let mut site = Site::start(2, "mesh", SLOW_LINKS);
    let mut unread_stream = site.open_stream(1, 10, 20_000);
    unread_stream.read_tokens(1).unwrap();
    site.stop_node(1, Signal::KILL);
    site.start_node(1);
    site.wait_until_serving();
    let body = json!({"prompt": [5], "max_tokens": 20_000, "ignore_eos": true, "stream": true, "service_tier": "flex"});
    let _batch_stream = site.send_completion(0, &body).error_for_status().unwrap();
    let read_stream = site.open_stream(0, 10, 20_000);
    get_text(site.run_on_machine(0, "drain --skip-unattended --timeout-s 6"), false);
    get_text(site.run_on_machine(0, &format!("requests cancel {}", read_stream.id)), true);
    let text = get_text(site.run_on_machine(0, "drain --skip-unattended --timeout-s 20"), true);
    assert!(text.contains("2 batch or unread requests"), "{text}");
    (0..2).for_each(|index| assert!(site.stop_node(index, Signal::TERM)));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    let text = get_text(site.run_on_machine(0, "requests list"), true);
    assert_eq!(text.matches("running").count(), 2, "{text}");
}

#[test]
fn drain_skips_a_background_request_once_no_client_reads_it() {
    let mut site = Site::start(3, "mesh", SLOW_LINKS);
    let mut body = json!({"prompt": [5], "max_tokens": 20_000, "ignore_eos": true});
    let call = site.http.post(site.get_url(1, "/v1/completions")).header("Prefer", "respond-async").json(&body);
    assert_eq!(call.send().unwrap().status(), 202);
    // The node's own reader reattaches in the next epoch.
    site.stop_node(2, Signal::KILL);
    site.start_node(2);
    site.wait_until_serving();
    (body["stream"], body["background"]) = (json!(true), json!(true));
    let background_stream = site.send_completion(0, &body).error_for_status().unwrap();
    get_text(site.run_on_machine(0, "drain --skip-unattended --timeout-s 6"), false);
    drop(background_stream);
    let text = get_text(site.run_on_machine(0, "drain --skip-unattended --timeout-s 20"), true);
    assert!(text.contains("2 batch or unread requests"), "{text}");
}
