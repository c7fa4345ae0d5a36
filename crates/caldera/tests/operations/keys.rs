//! What the success of `caldera keys` says about the whole group.

use std::process::Stdio;

use caldera_server::{KeyFile, KeyList};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::divergence::start_membership_as_first_node;
use crate::failover::start_site;
use crate::site::*;

pub fn get_key_file(site: &Site, index: usize) -> KeyFile {
    KeyFile::new(&site.get_path(&format!("data/ws{index}")))
}

fn wait_for_status_code(site: &Site, index: usize, path: &str, key: &str, expected: u16) {
    wait_until(TIMEOUT, &format!("{path} gets {expected}"), || get_status_code(site, index, path, key) == expected);
}

#[test]
fn created_key_is_on_every_disk_when_the_command_returns() {
    let site = Site::start(3, "mesh", "");
    for index in 0..3 {
        let key = create_key(&site, index, &format!("alice --name ws{index}"));
        assert!((0..3).all(|index| get_key_file(&site, index).read().unwrap().find_active_record(&key).is_some()));
    }
}

#[test]
fn running_node_saves_its_keys_again_if_its_file_is_deleted_or_restored() {
    let site = Site::start(2, "mesh", "");
    create_key(&site, 0, "alice --name ws0");
    let (file, backup_path) = (get_key_file(&site, 1), site.get_path("backup.json"));
    std::fs::copy(file.get_path(), &backup_path).unwrap();
    get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), true);
    let expected = file.read().unwrap();
    std::fs::rename(backup_path, file.get_path()).unwrap();
    wait_until(TIMEOUT, "the older file is replaced", || file.read().unwrap() == expected);
    std::fs::remove_file(file.get_path()).unwrap();
    wait_until(TIMEOUT, "the deleted file is replaced", || file.read().unwrap() == expected);
}

#[test]
fn refused_handshake_is_no_stopped_group() {
    let mut site = Site::start(2, "mesh", "");
    create_key(&site, 0, "alice --name ws0");
    site.stop_node(0, Signal::TERM);
    get_text(site.run_command("init --output site --rotate"), true);
    assert!(get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), false).contains("no group has confirmed"));
    assert!(!get_text(site.run_on_machine(0, "keys create bob --name ws0"), false).contains("sk-caldera"));
    assert_eq!(get_key_file(&site, 0).read().unwrap().list_records().count(), 1);
}

#[test]
fn revocation_by_name_covers_a_key_that_the_node_receives_meanwhile() {
    let mut site = Site::install(2, "mesh", "");
    let [old_key, new_key] =
        [0, 1].map(|index| get_key_file(&site, index).update(|keys| keys.create_key("alice", None)).unwrap());
    site.start_node(1);
    wait_for_status_code(&site, 1, "/health", &new_key, 503);
    let mut command = site.create_command("keys revoke alice --name ws0 --config site/bundles/ws0");
    let mut revocation = command.stderr(Stdio::null()).spawn().unwrap();
    wait_until(TIMEOUT, "the old key is revoked", || {
        get_key_file(&site, 0).read().unwrap().find_active_record(&old_key).is_none()
    });
    site.start_node(0);
    let is_confirmed = revocation.wait().unwrap().success();
    site.wait_until_serving();
    // On a busy machine, the command can time out before the node has started.
    assert!(is_confirmed || command.status().unwrap().success());
    assert_eq!(get_status_code(&site, 1, "/v1/cluster", &new_key), 401);
}

#[test]
fn command_without_a_name_reaches_the_running_node_beside_an_old_directory() {
    let mut site = start_site(3, "mesh", 1);
    site.stop_node(0, Signal::KILL);
    crate::failover::wait_until_reduced(&site, 0);
    let key = create_key(&site, 1, "alice");
    assert_eq!(get_status_code(&site, 2, "/v1/requests", &key), 200);
    get_text(site.run_on_machine(1, "keys revoke alice"), true);
    assert_eq!(get_status_code(&site, 2, "/v1/requests", &key), 401);
}

#[test]
fn isolated_node_refuses_every_key_and_explains_the_outage() {
    let mut site = Site::start(3, "mesh", "");
    let [key, monitoring_key] = ["alice", "prometheus --monitoring"].map(|arguments| create_key(&site, 0, arguments));
    site.stop_node(1, Signal::KILL);
    wait_for_status_code(&site, 0, "/v1/requests", &key, 503);
    assert_eq!([&key, &monitoring_key].map(|key| get_status_code(&site, 0, "/v1/cluster", key)), [200, 200]);
    site.stop_node(2, Signal::KILL);
    for path in ["/v1/cluster", "/metrics", "/v1/models"] {
        wait_for_status_code(&site, 0, path, &key, 503);
        assert_eq!(get_status_code(&site, 0, path, &monitoring_key), 503);
    }
    let health = site.http.get(site.get_url(0, "/health")).bearer_auth(&monitoring_key).send().unwrap().text().unwrap();
    assert!(!health.contains("ws1"), "{health}");
    assert!(get_text(site.run_on_machine(0, "status"), false).contains("ws1"));
}

#[test]
fn rotation_cannot_drop_or_add_the_identity_header() {
    let site = Site::install(1, "mesh", "");
    std::fs::create_dir_all(site.get_path("data/ws0")).unwrap();
    for [arguments, other_arguments] in
        [["portal --identity-header x-user", "portal"], ["bob", "bob --identity-header x"]]
    {
        (0..2).for_each(|_| drop(create_key(&site, 0, arguments)));
        let message = get_text(site.run_on_machine(0, &format!("keys create {other_arguments}")), false);
        assert!(message.contains("--identity-header"), "{message}");
    }
    assert_eq!(get_key_file(&site, 0).read().unwrap().list_records().count(), 4);
}

#[test]
fn key_list_larger_than_a_control_message_reaches_the_peers() {
    let mut site = Site::install(2, "mesh", "");
    let create_keys =
        |keys: &mut KeyList| (0..13_000).try_fold(String::new(), |_, _| keys.create_key(&"a".repeat(64), None));
    let key = get_key_file(&site, 0).update(create_keys).unwrap();
    assert!(get_key_file(&site, 0).get_path().metadata().unwrap().len() > 4 << 20);
    (0..2).for_each(|index| site.start_node(index));
    wait_for_status_code(&site, 1, "/v1/requests", &key, 200);
}

#[test]
fn failed_creation_of_the_first_key_leaves_the_group_open() {
    let site = Site::start(2, "mesh", "");
    // The second node cannot save its keys.
    std::fs::create_dir(get_key_file(&site, 1).get_path()).unwrap();
    assert!(get_text(site.run_on_machine(0, "keys create alice --name ws0"), false).contains("no key was created"));
    assert!(!get_text(site.run_on_machine(0, "keys list --name ws0"), true).contains("alice"));
    wait_until(TIMEOUT, "no node requires a key", || {
        (0..2).all(|index| site.send_get(index, "/v1/requests").unwrap().status() == 200)
    });
}

#[test]
fn revocation_in_a_stopped_group_succeeds_only_with_the_lists_of_all_nodes() {
    let site = Site::install(2, "mesh", "");
    let keys = [0, 1].map(|index| get_key_file(&site, index).update(|keys| keys.create_key("alice", None)).unwrap());
    assert!(get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), false).contains("no node is running"));
    let id = get_key_file(&site, 0).read().unwrap().list_records().next().unwrap().0.to_owned();
    // The other node may serve at an address that this machine has missed.
    let message = get_text(site.run_on_machine(0, &format!("keys revoke {id} --name ws0")), false);
    assert!(message.contains("the revocation is saved on this machine"));
    assert!(get_text(site.run_on_machine(0, &format!("keys revoke {id}")), true).contains("No node is running"));
    get_text(site.run_on_machine(0, "keys revoke alice"), true);
    assert!((0..2).all(|index| get_key_file(&site, index).read().unwrap().find_active_record(&keys[index]).is_none()));
}

#[test]
fn revocation_with_every_data_directory_finds_the_unreadable_file_of_an_absent_node() {
    let mut site = start_site(3, "mesh", 1);
    site.stop_node(2, Signal::KILL);
    crate::failover::wait_until_reduced(&site, 2);
    std::fs::write(site.get_path("data/ws2/api-keys.unreadable-0"), "damaged").unwrap();
    create_key(&site, 0, "alice");
    let message = get_text(site.run_on_machine(0, "keys revoke alice"), false);
    assert!(message.contains("api-keys.unreadable-* in the data directory of ws2"), "{message}");
}

#[test]
fn isolated_node_refuses_a_revoked_monitoring_key() {
    let mut site = start_site(3, "mesh", 1);
    let key = create_key(&site, 1, "prometheus --monitoring --name ws1");
    site.stop_node(0, Signal::KILL);
    wait_until(TIMEOUT, "the revocation is confirmed", || {
        site.run_on_machine(1, "keys revoke prometheus --name ws1").status.success()
    });
    (1..3).for_each(|index| site.send_signal(index, Signal::STOP));
    site.start_node(0);
    wait_until(TIMEOUT, "the node answers", || get_status_code(&site, 0, "/health", &key) != 0);
    assert_ne!(get_status_code(&site, 0, "/v1/cluster", &key), 200, "the revoked key read the status");
}

#[test]
fn node_of_two_that_starts_alone_on_an_old_disk_refuses_a_revoked_key() {
    let mut site = Site::start(2, "mesh", "");
    let key = create_key(&site, 0, "alice --name ws0");
    let old_json = std::fs::read(get_key_file(&site, 0).get_path()).unwrap();
    get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), true);
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    std::fs::write(get_key_file(&site, 0).get_path(), old_json).unwrap();
    site.start_node(0);
    wait_for_status_code(&site, 0, "/health", &key, 503);
    assert_eq!(get_status_code(&site, 0, "/metrics", &key), 503);
}

#[test]
fn empty_node_on_loopback_reveals_no_data_of_a_peer_with_keys() {
    let mut site = Site::start(2, "mesh", "");
    let key = create_key(&site, 0, "alice --name ws0");
    get_text(site.run_on_machine(0, "keys revoke alice --name ws0"), true);
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    std::fs::remove_dir_all(site.get_path("data/ws1")).unwrap();
    // A read-only bundle has no such marker.
    std::fs::remove_file(site.get_path("site/bundles/ws1/certificates/ws1.has-keys")).unwrap();
    site.start_node(1);
    // Without a peer, it equals a new node of a group without keys.
    site.wait_for_problem(1, TIMEOUT, "ws0");
    let status = site.get_status(1);
    assert!(status.nodes[0].pid.is_none() && status.scheduler.is_none() && status.last_epoch_end.is_none());
    // This peer sends heartbeats, but never its key list.
    let (runtime, membership) = start_membership_as_first_node(&site, |_| {});
    wait_until(TIMEOUT, "ws1 has echoed a heartbeat", || {
        membership.get_status().nodes[1].control_round_trip_us.is_some()
    });
    for path in ["/metrics", "/v1/cluster"] {
        let status_code = site.send_get(1, path).unwrap().status().as_u16();
        assert_eq!([status_code, get_status_code(&site, 1, path, &key)], [401, 503], "{path}");
    }
    runtime.block_on(membership.shutdown());
    assert_eq!(site.send_get(1, "/metrics").unwrap().status(), 401);
    assert!(!site.send_get(1, "/health").unwrap().text().unwrap().contains("ws0"));
}

#[test]
fn creation_in_a_stopped_group_succeeds_only_with_the_lists_of_all_nodes() {
    let mut site = Site::install(2, "mesh", "");
    (0..2).for_each(|index| std::fs::create_dir_all(site.get_path(&format!("data/ws{index}"))).unwrap());
    // With this bundle, both machines have their data directory at one path.
    site.edit_config(1, |config| config.nodes[0].settings.data_directory = Some(site.get_path("data/ws1")));
    for (index, arguments) in [(0, "keys create alice --name ws0"), (1, "keys create alice")] {
        let message = get_text(site.run_on_machine(index, arguments), false);
        assert!(message.contains("no node is running") && !message.contains("sk-caldera"), "{message}");
        assert!(!get_key_file(&site, index).get_path().exists());
    }
    site.edit_config(1, |config| config.nodes[0].settings.data_directory = Some(site.get_path("data/ws0")));
    let key = create_key(&site, 0, "alice");
    assert!((0..2).all(|index| get_key_file(&site, index).read().unwrap().find_active_record(&key).is_some()));
    (0..2).for_each(|index| site.start_node(index));
    wait_for_status_code(&site, 1, "/v1/requests", &key, 200);
}

/// The revoking machine has also missed the creation and the revocation of a second key.
#[test]
fn revocation_in_a_stopped_group_cancels_requests_although_another_machine_creates_a_new_key() {
    let mut site = Site::start(2, "mesh", "link_latency_us = 1000");
    let old_key = create_key(&site, 0, "alice --name ws0");
    let stale_keys = get_key_file(&site, 0).read().unwrap();
    let old_id = stale_keys.list_records().next().unwrap().0;
    create_key(&site, 0, "alice --name ws0");
    let keys = get_key_file(&site, 0).read().unwrap();
    let (missed_id, _) = keys.list_records().find(|&(id, _)| id != old_id).unwrap();
    get_text(site.run_on_machine(0, &format!("keys revoke {missed_id} --name ws0")), true);
    let request = site.http.post(site.get_url(0, "/v1/completions")).header("Prefer", "respond-async");
    let body = json!({"prompt": [5], "max_tokens": 30_000, "ignore_eos": true});
    let response = request.bearer_auth(old_key).json(&body).send().unwrap().error_for_status().unwrap();
    let path = format!("/v1/requests/{}", response.headers()["x-request-id"].to_str().unwrap());
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));

    std::fs::write(get_key_file(&site, 0).get_path(), stale_keys.to_json()).unwrap();
    let message = get_text(site.run_on_machine(0, &format!("keys revoke {old_id} --name ws0")), false);
    assert!(message.contains("the revocation is saved on this machine"));
    for index in 0..2 {
        get_text(site.run_on_machine(index, &format!("keys create alice --name ws{index}")), false);
    }
    (0..2).for_each(|index| site.start_node(index));
    let mut new_key = String::new();
    wait_until(TIMEOUT, "the new key is created", || {
        new_key = String::from_utf8(site.run_on_machine(1, "keys create alice --name ws1").stdout).unwrap();
        !new_key.is_empty()
    });
    wait_until(TIMEOUT, "the request is cancelled", || {
        let response = site.http.get(site.get_url(1, &path)).bearer_auth(new_key.trim()).send().unwrap();
        response.json::<Value>().unwrap()["status"] == "cancelled"
    });
}

/// See journal/confirmed-keys.md.
#[test]
fn health_of_an_isolated_node_names_no_cause_to_a_revoked_monitoring_key() {
    let mut site = start_site(3, "mesh", 1);
    let key = create_key(&site, 1, "prometheus --monitoring --name ws1");
    site.stop_node(0, Signal::KILL);
    wait_until(TIMEOUT, "the revocation is confirmed", || {
        site.run_on_machine(1, "keys revoke prometheus --name ws1").status.success()
    });
    (1..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    site.start_node(0);
    wait_for_status_code(&site, 0, "/health", &key, 503);
    wait_until(TIMEOUT, "the status names the absent node", || {
        String::from_utf8(site.run_on_machine(0, "status --name ws0").stdout).unwrap().contains("ws1")
    });
    let read_health =
        |key: &str| site.http.get(site.get_url(0, "/health")).bearer_auth(key).send().unwrap().text().unwrap();
    assert_eq!(read_health(&key), read_health("unknown"), "the revoked key has read the cause");
}
