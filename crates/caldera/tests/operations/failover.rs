//! Groups that serve without one machine.

use caldera_cluster::GroupState;
use caldera_server::{KeyFile, KeyList};
use rustix::process::Signal;

use crate::faults::SLOW_LINKS;
use crate::site::*;

pub fn start_site(machine_count: usize, topology: &str, max_missing_count: usize) -> Site {
    let site = Site::start(
        machine_count,
        topology,
        &format!("{SLOW_LINKS}\nstandby_copies = true\nmax_missing_nodes = {max_missing_count}"),
    );
    wait_until_covered(&site);
    site
}

pub fn wait_until_covered(site: &Site) {
    wait_until(TIMEOUT, "any machine can be lost", || site.get_status(0).covered_ranks.len() == site.processes.len());
}

pub fn wait_until_reduced(site: &Site, absent_index: usize) {
    let mut members = (0..site.processes.len()).filter(|&index| index != absent_index).peekable();
    wait_until(TIMEOUT, "the other machines serve", || {
        while members
            .next_if(|&index| site.is_healthy(index) && site.get_status(index).state == GroupState::Reduced)
            .is_some()
        {}
        members.peek().is_none()
    });
}

fn read_text(site: &Site, index: usize, path: &str) -> String {
    site.send_get(index, path).unwrap().text().unwrap()
}

#[test]
fn streams_continue_without_a_killed_leader_or_a_frozen_worker_and_no_survivor_restarts() {
    let mut site = start_site(8, "cliques", 1);
    for (absent_index, is_killed) in [(0, true), (5, false)] {
        let mut streams = [2, 7].map(|index| site.open_stream(index, 90 + index as u32, 150));
        streams.iter_mut().for_each(|stream| stream.read_tokens(5).unwrap());
        match is_killed {
            true => drop(site.stop_node(absent_index, Signal::KILL)),
            false => site.send_signal(absent_index, Signal::STOP),
        }
        wait_until_reduced(&site, absent_index);
        let [finished_stream, mut open_stream] = streams;
        site.finish_stream(finished_stream);
        let text = get_text(site.run_on_machine(2, "status"), true);
        assert!(text.starts_with("reduced: ") && text.contains(&format!("serving without ws{absent_index}")), "{text}");
        let excluded_sample = format!("caldera_node_excluded{{node=\"ws{absent_index}\",rank=\"{absent_index}\"}} 1");
        let metrics = read_text(&site, 2, "/metrics");
        assert!(metrics.contains("caldera_group_serving 1") && metrics.contains(&excluded_sample), "{metrics}");

        let mut later_stream = site.open_stream(3, 70, 400);
        later_stream.read_tokens(5).unwrap();
        open_stream.read_tokens(100).unwrap();
        match is_killed {
            true => site.start_node(absent_index),
            false => site.send_signal(absent_index, Signal::CONT),
        }
        site.wait_until_serving();
        site.resume_stream(absent_index, &mut later_stream);
        site.finish_stream(open_stream);
        site.finish_stream(later_stream);
        wait_until_covered(&site);
    }
    let pids: Vec<_> = site.get_status(0).nodes.iter().map(|node| node.pid.unwrap()).collect();
    assert_eq!(pids, (0..8).map(|index| site.get_pid(index)).collect::<Vec<_>>());
    site.verify_outputs();
}

#[test]
fn streams_continue_while_a_machine_dies_during_the_maintenance_of_another() {
    let mut site = start_site(5, "mesh", 2);
    let wait_for_absences = |site: &Site, ranks: &[usize]| {
        wait_until(TIMEOUT, "the others serve", || site.is_healthy(4) && site.get_status(4).excluded_ranks == ranks);
    };
    let mut stream = site.open_stream(4, 90, 400);
    stream.read_tokens(5).unwrap();
    get_text(site.run_on_machine(1, "drain --node ws1"), true);
    site.stop_node(1, Signal::TERM);
    site.stop_node(0, Signal::KILL);
    wait_for_absences(&site, &[0, 1]);
    let text = get_text(site.run_on_machine(4, "status"), true);
    assert!(text.contains("on 3 of 5 nodes") && text.contains("serving without ws0, ws1"), "{text}");
    let deleted_stream = site.open_stream(3, 10, 5);
    let url = site.get_url(2, &format!("/v1/requests/{}", deleted_stream.id));
    site.finish_stream(deleted_stream);
    let deletion: serde_json::Value = site.http.delete(url).send().unwrap().json().unwrap();
    assert_eq!(deletion["absent_nodes"], serde_json::json!(["ws0", "ws1"]));
    stream.read_tokens(200).unwrap();
    site.start_node(1);
    wait_for_absences(&site, &[0]);
    assert!(site.stop_node(2, Signal::TERM));
    wait_for_absences(&site, &[0, 2]);
    site.finish_stream(stream);
    site.verify_outputs();
    site.stop_node(3, Signal::KILL);
    site.wait_for_problem(4, HALT_TIMEOUT, "missing: ws0 (rank 0), ws2 (rank 2), ws3 (rank 3)");
}

#[test]
fn default_group_refuses_until_the_operator_runs_failover() {
    let mut site = start_site(4, "mesh", 0);
    assert!(get_text(site.run_on_machine(1, "failover --without ws0"), false).contains("stop it first"));
    let mut stream = site.open_stream(2, 50, 300);
    stream.read_tokens(5).unwrap();
    site.stop_node(0, Signal::KILL);
    std::thread::sleep(HALT_TIMEOUT);
    assert!((1..4).all(|index| !site.is_healthy(index)));
    assert!(get_text(site.run_on_machine(1, "failover --without ws3"), false).contains("ws0 does not answer"));
    assert!(get_text(site.run_on_machine(1, "failover --without WS0"), true).contains("serves without ws0"));
    site.finish_stream(stream);
    site.verify_outputs();

    site.start_node(0);
    site.wait_until_serving();
    site.stop_node(0, Signal::KILL);
    std::thread::sleep(HALT_TIMEOUT);
    assert!((1..4).all(|index| !site.is_healthy(index)), "the waiver ends with the full group");
}

#[test]
fn deletion_and_revocation_in_a_reduced_group_reach_the_absent_machine() {
    let mut site = start_site(3, "mesh", 1);
    let stream = site.open_stream(1, 20, 5);
    let request_path = format!("/v1/requests/{}", stream.id);
    site.finish_stream(stream);
    let [revoked_key, key] = ["alice", "bob"].map(|name| {
        let output = site.run_on_machine(0, &format!("keys create {name} --name ws0"));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    });
    let get_code = |site: &Site, index: usize, key: &str| {
        let response = site.http.get(site.get_url(index, &request_path)).bearer_auth(key).send();
        response.map_or(0, |response| response.status().as_u16())
    };
    // The request is another owner's.
    wait_until(TIMEOUT, "all machines have the keys", || (0..3).all(|index| get_code(&site, index, &key) == 404));
    site.stop_node(0, Signal::KILL);
    wait_until(TIMEOUT, "the others serve", || (1..3).all(|index| get_code(&site, index, &key) == 404));
    let text = get_text(site.run_on_machine(1, "requests delete --all"), true);
    assert!(text.contains("Deleted 1 request") && text.contains("ws0 is absent"), "{text}");
    assert!(get_text(site.run_on_machine(0, "keys revoke bob --name ws0"), false).contains("no group has confirmed"));
    get_text(site.run_on_machine(1, "keys revoke alice --name ws1"), true);

    // Machine 2 alone carries both writes into the next group.
    site.stop_node(1, Signal::KILL);
    site.start_node(0);
    wait_until(TIMEOUT, "the status asks for the operator", || {
        get_text(site.run_on_machine(2, "status"), false).contains("run `caldera failover --without ws1`")
    });
    get_text(site.run_on_machine(2, "failover --without ws1"), true);
    assert_eq!([&revoked_key, &key].map(|key| get_code(&site, 0, key)), [401, 401]);
    assert_eq!(get_text(site.run_on_machine(0, "requests list"), true).lines().count(), 1);
}

/// The paused worker is on the leader's only shortest path to another one.
#[test]
fn streams_continue_during_a_pause_of_a_worker_and_the_epoch_stays() {
    let mut site = start_site(4, "ring", 0);
    let get_scheduler = |site: &Site| site.get_status(0).scheduler.unwrap_or_default();
    let mut stream = site.open_stream(3, 90, 600);
    stream.read_tokens(20).unwrap();
    site.send_signal(1, Signal::STOP);
    std::thread::sleep(std::time::Duration::from_millis(400));
    site.send_signal(1, Signal::CONT);
    site.finish_stream(stream);
    wait_until(TIMEOUT, "a step was retried, and the worker has all pages", || {
        let scheduler = get_scheduler(&site);
        let has_retried = scheduler.abandoned_step_total > 0 && scheduler.copied_page_total > 0;
        has_retried && scheduler.excluded_node.is_none() && scheduler.incomplete_page_count == 0
    });
    assert_eq!(site.get_status(0).ended_epoch_count, 0);
    site.verify_outputs();
}

/// A port has its address only while the machine at the cable's other end is powered on. ws2 never runs, so nothing
/// dials the absent addresses.
#[test]
fn machines_start_and_fail_over_while_their_cables_to_the_absent_machine_have_no_address() {
    let mut site = Site::install(3, "mesh", "standby_copies = true\nmax_missing_nodes = 1");
    (0..3).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    (0..3).for_each(|index| site.send_signal(index, Signal::STOP));
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    for index in 0..2 {
        site.edit_config(index, |config| {
            for (cable_index, cable) in config.cables.iter_mut().filter(|cable| cable.b.node == "ws2").enumerate() {
                cable.a.address.set_ip([192, 0, 2, 1 + cable_index as u8].into());
            }
        });
        site.start_node(index);
    }
    (0..2).for_each(|index| site.wait_for_problem(index, TIMEOUT, "caldera failover --without ws2"));
    get_text(site.run_on_machine(0, "failover --without ws2"), true);
    let stream = site.open_stream(1, 10, 5);
    site.finish_stream(stream);
    let log = std::fs::read_to_string(site.get_path("ws0.log")).unwrap();
    assert!(log.contains("cannot listen on the cable address 192.0.2.1"), "{log}");
}

#[test]
fn machine_rejoins_although_it_cannot_dial_the_last_member() {
    let mut site = start_site(3, "mesh", 1);
    site.stop_node(0, Signal::KILL);
    wait_until_reduced(&site, 0);
    let closed_port = caldera_cluster::PortReservation::new(0).unwrap();
    site.edit_config(0, |config| config.nodes[2].control_dial = Some(([127, 0, 0, 1], closed_port.port).into()));
    site.start_node(0);
    site.wait_until_serving();
}

/// ws2 must be down. ws0 then stays down, and ws1 gets an empty disk.
fn restart_without_current_stores(site: &mut Site) {
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    std::fs::remove_dir_all(site.get_path("data/ws1")).unwrap();
    (1..3).for_each(|index| site.start_node(index));
    (1..3).for_each(|index| site.wait_for_problem(index, TIMEOUT, "caldera failover --without ws0"));
}

/// Returns the paths of a request that only ws0 has kept, and of its retry after a failover without ws0.
fn retry_request_on_stale_stores(site: &mut Site) -> [String; 2] {
    let submit_request = |site: &Site| {
        let request = site.http.post(site.get_url(1, "/v1/completions")).header("Idempotency-Key", "draft-1");
        let response = request.json(&serde_json::json!({"prompt": [5], "max_tokens": 1})).send().unwrap();
        response.error_for_status().ok().map(|response| response.headers()["x-request-id"].clone())
    };
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(site, 2);
    let first_id = submit_request(site).unwrap();
    restart_without_current_stores(site);
    get_text(site.run_on_machine(1, "failover --without ws0 --accept-stale-stores"), true);
    site.wait_until_serving();
    [first_id, submit_request(site).unwrap()].map(|id| format!("/v1/requests/{}", id.to_str().unwrap()))
}

/// See journal/bugs/failover-on-stale-stores.md.
#[test]
#[should_panic(expected = "the retry has created a second request")]
fn known_issue_retry_after_failover_on_stale_stores_joins_the_first_request() {
    let [first_path, retry_path] = retry_request_on_stale_stores(&mut start_site(3, "mesh", 1));
    assert_eq!(first_path, retry_path, "the retry has created a second request");
}

#[test]
fn deletion_of_a_retry_after_failover_on_stale_stores_erases_both_requests() {
    let mut site = start_site(3, "mesh", 1);
    let paths = retry_request_on_stale_stores(&mut site);
    site.start_node(0);
    let get_codes = || paths.each_ref().map(|path| site.send_get(1, path).unwrap().status());
    wait_until(TIMEOUT, "the group has both requests", || get_codes() == [200; 2]);
    assert_eq!(site.http.delete(site.get_url(1, &paths[1])).send().unwrap().status(), 200);
    assert_eq!(get_codes(), [404; 2]);
}

#[test]
fn failover_refuses_an_empty_store_and_never_denies_a_request_that_the_absent_machine_may_hold() {
    let mut site = start_site(3, "mesh", 1);
    let submit_request = |site: &mut Site| {
        let stream = site.open_stream(1, 10, 2);
        let path = format!("/v1/requests/{}", stream.id);
        site.finish_stream(stream);
        path
    };
    let get_code = |site: &Site, path: &str| site.send_get(2, path).unwrap().status();
    let replicated_path = submit_request(&mut site);
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(&site, 2);
    let missing_path = submit_request(&mut site);
    restart_without_current_stores(&mut site);
    let text = get_text(site.run_on_machine(1, "failover --without ws0"), false);
    assert!(text.contains("ws1: empty or damaged") && !site.is_healthy(1), "{text}");

    let text = get_text(site.run_on_machine(1, "failover --without ws0 --accept-stale-stores"), true);
    assert!(text.contains("unknown IDs get status 503"), "{text}");
    let deleted_path = submit_request(&mut site);
    assert_eq!(site.http.delete(site.get_url(1, &deleted_path)).send().unwrap().status(), 200);
    assert_eq!(site.http.delete(site.get_url(1, &missing_path)).send().unwrap().status(), 503);
    assert_eq!(site.http.delete(site.get_url(1, "/v1/requests?metadata[matter]=1")).send().unwrap().status(), 503);
    assert!(get_text(site.run_on_machine(1, "requests cancel --all"), false).contains("absent node"));
    let paths = [replicated_path, missing_path, deleted_path, format!("/v1/requests/req-{:032}", 1)];
    assert_eq!(paths.each_ref().map(|path| get_code(&site, path)), [200, 503, 404, 503]);
    site.start_node(0);
    site.wait_until_serving();
    assert_eq!(paths.each_ref().map(|path| get_code(&site, path)), [200, 200, 404, 404]);
}

/// Returns an open stream on ws1, which runs while the others serve without it.
fn open_stream_on_excluded_machine() -> (Site, Stream) {
    let mut site = start_site(3, "mesh", 1);
    let mut stream = site.open_stream(1, 10, 20_000);
    stream.read_tokens(1).unwrap();
    site.stop_node(2, Signal::KILL);
    let closed_port = caldera_cluster::PortReservation::new(0).unwrap();
    site.edit_config(2, |config| config.nodes[1].control_dial = Some(([127, 0, 0, 1], closed_port.port).into()));
    site.send_signal(1, Signal::STOP);
    site.start_node(2);
    [0, 2].into_iter().for_each(|index| site.wait_for_problem(index, TIMEOUT, "caldera failover --without ws1"));
    get_text(site.run_on_machine(0, "failover --without ws1"), true);
    site.send_signal(1, Signal::CONT);
    (site, stream)
}

#[test]
fn stream_on_an_excluded_machine_continues_without_a_resume() {
    let (site, mut stream) = open_stream_on_excluded_machine();
    // Without a relay, the stream ends after 10 s.
    let start = std::time::Instant::now();
    while start.elapsed().as_secs() < 13 {
        stream.read_tokens(stream.token_ids.len() + 1).expect("the stream ended within outage_grace_s");
    }
    assert_eq!(site.get_status(0).excluded_rank, Some(1));
}

#[test]
fn failover_refuses_an_empty_store_that_has_only_begun_a_merge() {
    let mut site = start_site(3, "mesh", 1);
    (0..3).for_each(|index| site.send_signal(index, Signal::STOP));
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    std::fs::remove_dir_all(site.get_path("data/ws1")).unwrap();
    site.start_node(1);
    wait_until(TIMEOUT, "ws1 has opened its store", || {
        site.send_get(1, "/health").is_ok() && site.get_status(1).nodes[1].state == caldera_cluster::NodeState::Waiting
    });
    site.stop_node(1, Signal::KILL);
    // As after the first write of a merge, the store gets the group's epoch counter and no request.
    for name in ["requests.sqlite3", "requests.sqlite3-wal"] {
        std::fs::copy(site.get_path(&format!("data/ws0/{name}")), site.get_path(&format!("data/ws1/{name}"))).unwrap();
    }
    (1..3).for_each(|index| site.start_node(index));
    (1..3).for_each(|index| site.wait_for_problem(index, TIMEOUT, "caldera failover --without ws0"));
    assert!(get_text(site.run_on_machine(1, "failover --without ws0"), false).contains("ws1: empty or damaged"));
}

#[test]
fn revocation_by_name_fails_while_the_absent_machine_may_have_another_key() {
    let mut site = start_site(3, "mesh", 1);
    create_key(&site, 0, "alice --name ws0");
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    // Version 0.6.0 created such a key on a stopped node.
    let second_key = KeyFile::new(&site.get_path("data/ws2")).update(|keys| keys.create_key("alice", None)).unwrap();
    (0..2).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "failover succeeds", || site.run_on_machine(0, "failover --without ws2").status.success());
    let message = get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), false);
    assert!(message.contains("ws2 may have another key"), "{message}");
    let listing = get_text(site.run_on_machine(0, "keys list --name ws0"), true);
    let id = listing.lines().nth(1).unwrap().split(' ').next().unwrap();
    get_text(site.run_on_machine(0, &format!("keys revoke {id} --name ws0")), true);
    site.start_node(2);
    site.wait_until_serving();
    get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), true);
    assert_eq!(get_status_code(&site, 2, "/v1/cluster", &second_key), 401);
}

#[test]
fn machine_that_wakes_from_a_pause_does_not_use_its_old_keys() {
    let site = start_site(3, "mesh", 1);
    // A long list widens the interval between a reconnection and the merge of the peer's keys.
    let create_keys = |keys: &mut KeyList| (0..3000).try_for_each(|_| keys.create_key("other", None).map(drop));
    KeyFile::new(&site.get_path("data/ws0")).update(create_keys).unwrap();
    let old_key = create_key(&site, 0, "alice --name ws0");
    site.send_signal(2, Signal::STOP);
    wait_until(TIMEOUT, "the others serve", || site.run_on_machine(0, "status").stdout.starts_with(b"reduced"));
    let new_key = create_key(&site, 0, "bob --name ws0");
    get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), true);
    site.send_signal(2, Signal::CONT);
    wait_until(TIMEOUT, "ws2 has the new keys", || {
        let codes = [&old_key, &new_key].map(|key| get_status_code(&site, 2, "/v1/cluster", key));
        assert!(matches!(codes, [401 | 503, 200 | 503]), "{codes:?}");
        codes == [401, 200]
    });
}

/// Rotates a key while ws2 is paused, stops the other machines, and returns the revoked key and the new one.
/// `old-keys.json` is the list of ws1 from before the rotation.
fn rotate_key_without_last_machine(site: &mut Site) -> [String; 2] {
    let old_key = create_key(site, 0, "alice --name ws0");
    std::fs::copy(site.get_path("data/ws1/api-keys.json"), site.get_path("old-keys.json")).unwrap();
    site.send_signal(2, Signal::STOP);
    wait_until(TIMEOUT, "the others serve", || site.run_on_machine(0, "status").stdout.starts_with(b"reduced"));
    let new_key = create_key(site, 0, "bob --name ws0");
    get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), true);
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    [old_key, new_key]
}

fn wait_until_failover_is_offered(site: &Site) {
    wait_until(TIMEOUT, "ws1 and ws2 are connected", || {
        get_text(site.run_on_machine(2, "status"), false).contains("caldera failover --without ws0")
    });
}

#[test]
fn peer_with_an_empty_or_old_disk_does_not_confirm_outdated_keys() {
    for has_empty_disk in [true, false] {
        let mut site = start_site(3, "mesh", 1);
        let keys = rotate_key_without_last_machine(&mut site);
        std::fs::copy(site.get_path("old-keys.json"), site.get_path("data/ws1/api-keys.json")).unwrap();
        has_empty_disk.then(|| std::fs::remove_dir_all(site.get_path("data/ws1")).unwrap());
        site.send_signal(2, Signal::CONT);
        site.start_node(1);
        wait_until_failover_is_offered(&site);
        let list_codes = |site: &Site| keys.each_ref().map(|key| get_status_code(site, 2, "/v1/cluster", key));
        assert_eq!(list_codes(&site), [503, 503]);
        site.start_node(0);
        wait_until(TIMEOUT, "ws2 has the new keys", || list_codes(&site) == [401, 200]);
    }
}

#[test]
fn starting_node_with_an_old_disk_refuses_a_key_whose_revocation_its_peer_missed() {
    let mut site = start_site(3, "mesh", 1);
    let [old_key, _] = rotate_key_without_last_machine(&mut site);
    std::fs::rename(site.get_path("old-keys.json"), site.get_path("data/ws1/api-keys.json")).unwrap();
    site.start_node(1);
    site.send_signal(2, Signal::CONT);
    wait_until_failover_is_offered(&site);
    for _ in 0..10 {
        assert_ne!(get_status_code(&site, 1, "/v1/cluster", &old_key), 200, "the revoked key reads the status");
    }
}

/// The members cannot distinguish a killed machine from one that has not noticed a connection reset.
#[test]
fn revocation_is_confirmed_only_after_the_silence_timeout_of_the_excluded_machine() {
    let mut site = start_site(3, "mesh", 1);
    create_key(&site, 0, "alice --name ws0");
    let start = std::time::Instant::now();
    site.stop_node(2, Signal::KILL);
    get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), true);
    assert!(start.elapsed().as_nanos() >= caldera_cluster::formation::SILENCE_TIMEOUT_NS.into());
}

#[test]
fn one_surviving_disk_restores_the_requests_of_its_last_group() {
    for surviving_index in [1, 2] {
        let mut site = start_site(3, "mesh", 1);
        let complete_request = |site: &mut Site| {
            let stream = site.open_stream(0, 20, 5);
            let path = format!("/v1/requests/{}/stream", stream.id);
            site.finish_stream(stream);
            (read_text(site, 0, &path), path)
        };
        let (early_text, early_path) = complete_request(&mut site);
        site.stop_node(2, Signal::KILL);
        wait_until_reduced(&site, 2);
        let (late_text, late_path) = complete_request(&mut site);
        (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
        for index in (0..3).filter(|&index| index != surviving_index) {
            std::fs::remove_dir_all(site.get_path(&format!("data/ws{index}"))).unwrap();
        }
        (0..3).for_each(|index| site.start_node(index));
        site.wait_until_serving();
        assert_eq!(read_text(&site, 0, &early_path), early_text);
        match surviving_index {
            1 => assert_eq!(read_text(&site, 0, &late_path), late_text),
            _ => assert_eq!(site.send_get(0, &late_path).unwrap().status(), 404),
        }
    }
}

#[test]
fn revocation_by_owner_fails_until_an_unreadable_key_file_is_merged() {
    let site = Site::start(2, "mesh", "");
    create_key(&site, 0, "alice --name ws0");
    let path = site.get_path("data/ws1/api-keys.unreadable-0");
    std::fs::write(&path, "damaged").unwrap();
    let revoke_keys = || site.run_on_machine(0, "keys revoke alice --name ws0");
    assert!(get_text(revoke_keys(), false).contains("api-keys.unreadable-* in the data directory of ws1"));
    let mut keys = KeyList::default();
    let key = keys.create_limited_key("alice", None, Default::default()).unwrap();
    std::fs::write(&path, keys.to_json()).unwrap();
    wait_until(TIMEOUT, "the revocation succeeds", || revoke_keys().status.success());
    assert_eq!(get_status_code(&site, 1, "/v1/cluster", &key), 401);
}

#[test]
fn revocation_by_owner_fails_while_a_node_that_reported_an_unreadable_key_file_is_absent() {
    let mut site = start_site(3, "mesh", 1);
    let path = site.get_path("data/ws2/api-keys.unreadable-0");
    std::fs::write(&path, "damaged").unwrap();
    // ws2 reports the file together with the digest that confirms this key.
    create_key(&site, 0, "alice --name ws0");
    site.stop_node(2, Signal::KILL);
    let revoke_keys = |site: &Site| site.run_on_machine(0, "keys revoke alice --name ws0");
    // Until the reduced group has formed, the command fails with another message.
    wait_until(TIMEOUT, "the revocation names ws2", || {
        get_text(revoke_keys(&site), false).contains("api-keys.unreadable-* in the data directory of ws2")
    });
    std::fs::remove_file(path).unwrap();
    site.start_node(2);
    wait_until(TIMEOUT, "the revocation succeeds", || revoke_keys(&site).status.success());
}

/// The node stops before it reports the file, so its peers must have every key that the command has printed there.
#[test]
fn no_printed_key_survives_a_revocation_by_owner_in_the_unreadable_file_of_an_absent_node() {
    let mut site = start_site(3, "mesh", 1);
    let try_creation = |site: &Site| site.run_on_machine(2, "keys create alice --name ws2").stdout;
    let mut output = try_creation(&site);
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    output.extend(try_creation(&site));
    std::fs::rename(site.get_path("data/ws2/api-keys.json"), site.get_path("hidden-keys.json")).unwrap();
    (0..3).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    site.stop_node(2, Signal::KILL);
    wait_until(TIMEOUT, "the others serve", || site.run_on_machine(0, "status").stdout.starts_with(b"reduced"));
    output.extend(try_creation(&site));
    get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), true);

    std::fs::rename(site.get_path("hidden-keys.json"), site.get_path("data/ws2/api-keys.unreadable-0")).unwrap();
    site.start_node(2);
    site.wait_until_serving();
    let keys = String::from_utf8(output).unwrap();
    assert_eq!(Vec::from_iter(keys.lines().map(|key| get_status_code(&site, 2, "/v1/cluster", key))), [401]);
}

#[test]
fn key_reads_the_status_of_starting_nodes_only_while_all_confirm_their_list() {
    let mut site = Site::start(3, "mesh", "");
    let key = create_key(&site, 0, "alice --name ws0");
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    let template_path = site.get_path("other.jinja");
    std::fs::write(&template_path, "{{ messages[0].content }}").unwrap();
    site.edit_config(2, |config| config.settings.chat_template = Some(template_path));
    (0..3).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "ws0 has all lists", || get_status_code(&site, 0, "/v1/cluster", "unknown") == 401);
    wait_until(TIMEOUT, "the key reads the status", || get_status_code(&site, 0, "/v1/cluster", &key) == 200);
    site.stop_node(2, Signal::KILL);
    assert_eq!([&key, "unknown"].map(|key| get_status_code(&site, 0, "/v1/cluster", key)), [503, 503]);
    wait_until(TIMEOUT, "the health check names the absent node", || {
        site.http.get(site.get_url(0, "/health")).bearer_auth(&key).send().unwrap().text().unwrap().contains("ws2")
    });
}

#[test]
fn paused_leader_stays_a_member_while_its_replica_lacks_kv_pages() {
    let mut site = Site::start(3, "mesh", "standby_copies = true\nmax_missing_nodes = 1\nkv_disk = \"64MiB\"");
    let get_scheduler = |site: &Site| site.get_status(2).scheduler.unwrap_or_default();
    site.open_stream(2, 4000, 1).read_tokens(1).unwrap();
    // The document then loads from the disks, and only its repair needs the slow links.
    for index in 0..3 {
        site.stop_node(index, Signal::TERM);
        site.edit_config(index, |config| config.settings.link_gbps = Some(0.002));
    }
    (0..3).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    wait_until_covered(&site);
    let mut stream = site.open_stream(2, 4000, 4000);
    stream.read_tokens(2).unwrap();
    site.stop_node(1, Signal::KILL);
    site.start_node(1);
    site.wait_until_serving();
    wait_until_covered(&site);
    wait_until(TIMEOUT, "the stream runs during the repair", || {
        let scheduler = get_scheduler(&site);
        scheduler.incomplete_page_count > 0 && !scheduler.sessions.is_empty()
    });
    let status = site.get_status(2);
    let leader = status.leader_rank.unwrap();
    site.send_signal(leader, Signal::STOP);
    std::thread::sleep(std::time::Duration::from_millis(400));
    site.send_signal(leader, Signal::CONT);
    assert_eq!(site.get_status(2).ended_epoch_count, status.ended_epoch_count);
}
