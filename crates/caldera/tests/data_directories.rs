//! A node refuses a data directory that lacks its requests, or has another installation's keys.
#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "operations/site.rs"]
mod site;

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

use caldera_requests::{is_unmerged_legacy_store, repair_store};
use caldera_server::KeyFile;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::{Value, json};
use site::*;

fn assert_start_is_refused(site: &mut Site, expected_part: &str) {
    site.start_node(0);
    wait_until(TIMEOUT, "the node exits", || {
        assert!(!site.is_healthy(0), "the node serves");
        site.processes[0].as_mut().unwrap().try_wait().unwrap().is_some()
    });
    assert!(std::fs::read_to_string(site.get_path("ws0.log")).unwrap().contains(expected_part));
    assert!(get_text(site.run_on_machine(0, "doctor --local"), false).contains(expected_part));
}

#[test]
fn node_waits_for_the_files_of_its_previous_data_directory() {
    let mut site = Site::start(1, "mesh", "");
    let request_path = format!("/v1/requests/{}", site.open_stream(0, 5, 2).id);
    site.stop_node(0, Signal::TERM);
    let path = site.get_path("site/cluster.toml");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("data/ws0", "data/moved")).unwrap();
    for options in ["", " --rotate", " --rotate"] {
        get_text(site.run_command(&format!("init --output site{options}")), true);
    }
    assert_start_is_refused(&mut site, "previous data directory");
    assert!(!site.get_path("data/moved").exists(), "`mv OLD NEW` would move the directory into the new one");
    std::fs::create_dir(site.get_path("data/moved")).unwrap();
    std::fs::rename(site.get_path("data/ws0"), site.get_path("data/moved/ws0")).unwrap();
    assert_start_is_refused(&mut site, "data/moved/ws0; move its files");
    std::fs::rename(site.get_path("data/moved/ws0"), site.get_path("data/ws0")).unwrap();
    std::fs::rename(site.get_path("data/ws0"), site.get_path("data/moved")).unwrap();
    site.start_node(0);
    site.wait_until_serving();
    assert_eq!(site.send_get(0, &request_path).unwrap().status(), 200);
}

#[test]
fn node_refuses_the_data_directory_of_another_installation() {
    let mut site = Site::start(1, "mesh", "");
    site.stop_node(0, Signal::TERM);
    std::fs::rename(site.get_path("site"), site.get_path("trial")).unwrap();
    std::fs::create_dir(site.get_path("site")).unwrap();
    std::fs::copy(site.get_path("trial/cluster.toml"), site.get_path("site/cluster.toml")).unwrap();
    std::fs::create_dir(site.get_path("site/authority")).unwrap();
    for name in ["authority/api-ca.crt", "authority/api-ca.key"] {
        std::fs::copy(site.get_path("trial").join(name), site.get_path("site").join(name)).unwrap();
    }
    get_text(site.run_command("init --output site"), true);
    assert_start_is_refused(&mut site, "another cluster authority");
    std::fs::remove_file(site.get_path("data/ws0/authority-id")).unwrap();
    site.start_node(0);
    site.wait_until_serving();
}

#[test]
fn flipped_bit_in_the_authority_id_does_not_stop_the_node() {
    let mut site = Site::start(1, "mesh", "");
    site.stop_node(0, Signal::TERM);
    let path = site.get_path("data/ws0/authority-id");
    let authority_id = std::fs::read(&path).unwrap();
    std::fs::write(&path, [&[authority_id[0] ^ 0x80], &authority_id[1..]].concat()).unwrap();
    get_text(site.run_on_machine(0, "doctor --local"), true);
    site.start_node(0);
    site.wait_until_serving();
    assert_eq!(std::fs::read(path).unwrap(), authority_id);
}

fn restart_node(site: &mut Site) {
    site.stop_node(0, Signal::TERM);
    start_checked_node(site);
}

fn start_checked_node(site: &mut Site) {
    get_text(site.run_on_machine(0, "doctor --local"), true);
    site.start_node(0);
    site.wait_until_serving();
}

#[test]
fn node_accepts_its_data_directory_after_a_rotation_without_a_history() {
    let mut site = Site::start(1, "mesh", "");
    get_text(site.run_command("init --output site --rotate"), true);
    // The `init` of version 0.5.0 does not write this file.
    std::fs::remove_file(site.get_path("site/bundles/ws0/certificates/history.toml")).unwrap();
    restart_node(&mut site);
}

#[test]
fn node_accepts_its_data_directory_after_a_rotation_from_an_outdated_backup() {
    let mut site = Site::start(1, "mesh", "");
    // A running node writes to its bundle.
    site.stop_node(0, Signal::TERM);
    assert!(
        Command::new("cp")
            .arg("-a")
            .args(["site", "backup"].map(|name| site.get_path(name)))
            .status()
            .unwrap()
            .success()
    );
    for is_restored in [false, true] {
        if is_restored {
            std::fs::remove_dir_all(site.get_path("site")).unwrap();
            std::fs::rename(site.get_path("backup"), site.get_path("site")).unwrap();
        }
        for name in ["api-ca.crt", "api-ca.key"] {
            std::fs::remove_file(site.get_path("site/authority").join(name)).unwrap();
        }
        get_text(site.run_command("init --output site --rotate"), true);
        start_checked_node(&mut site);
        site.stop_node(0, Signal::TERM);
    }
}

/// Returns a stopped site whose data directory has only been used with a bundle of 0.5.0. Its output directory is one
/// of 0.5.0 too, with the same API authority and another cluster authority.
fn install_legacy_site_with_another_cluster_authority() -> Site {
    let mut site = Site::install(1, "mesh", "");
    std::fs::remove_file(site.get_path("site/bundles/ws0/certificates/history.toml")).unwrap();
    site.start_node(0);
    site.wait_until_serving();
    site.stop_node(0, Signal::TERM);
    get_text(site.run_command("init --output site --rotate"), true);
    std::fs::remove_file(site.get_path("site/history.toml")).unwrap();
    site
}

#[test]
fn init_separates_installations_of_version_0_5_0_that_share_an_api_authority() {
    let mut site = install_legacy_site_with_another_cluster_authority();
    get_text(site.run_command("init --output site"), true);
    get_text(site.run_command("init --output site --rotate"), true);
    assert_start_is_refused(&mut site, "another cluster authority");
}

#[test]
fn rotation_separates_installations_of_version_0_5_0_that_share_an_api_authority() {
    let mut site = install_legacy_site_with_another_cluster_authority();
    get_text(site.run_command("init --output site --rotate"), true);
    assert_start_is_refused(&mut site, "another cluster authority");
}

/// Replaces the data directory of a stopped node with one of version 0.5.0. Returns the API key in it, and the ID of a
/// completed request.
fn install_legacy_directory(site: &Site, index: usize) -> (String, String) {
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.5.0/replies");
    let directory = site.get_path(&format!("data/ws{index}"));
    directory.exists().then(|| std::fs::remove_dir_all(&directory).unwrap());
    let key = KeyFile::new(&directory).update(|keys| keys.create_key("trial", None)).unwrap();
    for name in ["requests.sqlite3", "requests.sqlite3-wal"] {
        std::fs::copy(fixture_directory.join(name), directory.join(name)).unwrap();
    }
    let lines = std::fs::read_to_string(fixture_directory.join("expected.jsonl")).unwrap();
    let call = lines.lines().map(|line| line.parse::<Value>().unwrap()).find(|call| call["status"] == "completed");
    (key, call.unwrap()["ids"][0].as_str().unwrap().to_owned())
}

/// The lower rank accepts each connection and the higher one dials, so both are tried as the refused node.
#[test]
fn upgraded_group_refuses_a_data_directory_of_version_0_5_0_and_imports_only_its_requests() {
    for (index, peer_index) in [(0, 1), (1, 0)] {
        let mut site = Site::start(2, "mesh", "");
        let key = create_key(&site, 0, "alice --name ws0");
        site.stop_node(index, Signal::KILL);
        let (legacy_key, id) = install_legacy_directory(&site, index);
        let command = format!("store import {}", site.get_path(&format!("data/ws{index}")).display());
        // At the second start, the store already has the new format, and the peer starts too.
        for starts_peer in [false, true] {
            site.start_node(index);
            starts_peer.then(|| site.start_node(peer_index));
            for name in ["ws0", "ws1"] {
                wait_until(TIMEOUT, "the status names the command", || {
                    assert!(!site.is_healthy(index), "the node serves");
                    assert_ne!(get_status_code(&site, index, "/v1/cluster", &legacy_key), 200);
                    let status = site.run_on_machine(0, &format!("status --name {name}")).stdout;
                    String::from_utf8(status).unwrap().contains(&command)
                });
            }
            assert!(
                get_text(site.run_on_machine(index, &format!("{command} --yes")), false)
                    .contains("another process uses")
            );
            (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
            assert!(get_text(site.run_on_machine(index, &command), false).contains(&id));
        }
        get_text(site.run_on_machine(index, &format!("{command} --yes")), true);
        let peer_command = format!("store import data/ws{peer_index} --yes");
        assert!(get_text(site.run_on_machine(peer_index, &peer_command), false).contains("needs no import"));
        (0..2).for_each(|index| site.start_node(index));
        site.wait_until_serving();
        assert!(get_text(site.run_on_machine(peer_index, "requests list"), true).contains(&id));
        for index in 0..2 {
            assert_eq!([&key, &legacy_key].map(|key| get_status_code(&site, index, "/v1/requests", key)), [200, 401]);
        }
    }
}

#[test]
fn upgraded_group_refuses_a_legacy_directory_with_a_damaged_header_or_without_a_store() {
    const USER_VERSION_OFFSET: u64 = 60;
    let mut site = Site::start(2, "mesh", "");
    let path = site.get_path("data/ws1/requests.sqlite3");
    for (offset, byte_count, removed_names) in [
        (0, 4096, &[][..]),
        (0, 4096, &["api-keys.json"]),
        (USER_VERSION_OFFSET, 4, &["api-keys.json"]),
        (0, 0, &["requests.sqlite3", "requests.sqlite3-wal"]),
    ] {
        (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
        install_legacy_directory(&site, 1);
        std::fs::write(path.with_file_name("api-keys.json"), include_str!("fixtures/0.4.0/api-keys.json")).unwrap();
        let file = std::fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(&vec![0; byte_count], offset).unwrap();
        removed_names.iter().for_each(|name| std::fs::remove_file(path.with_file_name(name)).unwrap());
        (0..2).for_each(|index| site.start_node(index));
        wait_until(TIMEOUT, "ws0 refuses ws1", || {
            assert!(!site.is_healthy(1), "ws1 serves with byte_count {byte_count} and without {removed_names:?}");
            String::from_utf8(site.run_on_machine(0, "status --name ws0").stdout).unwrap().contains("store import")
        });
        assert!(KeyFile::new(&site.get_path("data/ws0")).read().unwrap().is_empty());
    }
}

/// Replaces `directory` with a copy of `tests/fixtures/{fixture_name}`.
fn copy_fixture(fixture_name: &str, directory: &Path) {
    directory.exists().then(|| std::fs::remove_dir_all(directory).unwrap());
    std::fs::create_dir(directory).unwrap();
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(fixture_name);
    for entry in fixture_directory.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
    }
}

/// Version 0.6.0 upgraded the store of `fixtures/0.5.0/replies`, and was killed in its first merge.
#[test]
fn upgraded_group_refuses_a_legacy_store_that_version_0_6_0_opened_and_never_merged() {
    let mut site = Site::start(2, "mesh", "");
    site.stop_node(1, Signal::KILL);
    let directory = site.get_path("data/ws1");
    copy_fixture("0.6.0/unmerged", &directory);
    site.start_node(1);
    wait_until(TIMEOUT, "ws0 refuses ws1", || {
        assert!(!site.is_healthy(1), "ws1 serves");
        site.get_status(0).problem.is_some_and(|problem| problem.contains("store import"))
    });
    site.stop_node(1, Signal::KILL);
    get_text(site.run_on_machine(1, &format!("store import {} --yes", directory.display())), true);
    site.start_node(1);
    site.wait_until_serving();
}

#[test]
fn origin_of_a_store_is_known_without_its_header_or_its_epoch_file() {
    let parent_directory = tempfile::tempdir().unwrap();
    let directory = parent_directory.path().join("data");
    for (fixture_name, is_legacy) in [
        ("0.1.0/store", true),
        ("0.4.0/replies", true),
        ("0.5.0/replies", true),
        ("0.6.0/unmerged", true),
        ("0.6.0/replies", false),
    ] {
        for zeroed_byte_count in [0, 100, 4096] {
            copy_fixture(fixture_name, &directory);
            let _ = std::fs::remove_file(directory.join("requests.epoch"));
            let file = std::fs::File::options().write(true).open(directory.join("requests.sqlite3")).unwrap();
            file.write_all_at(&vec![0; zeroed_byte_count], 0).unwrap();
            let was_legacy = is_unmerged_legacy_store(&directory);
            repair_store(&directory).unwrap();
            let results = [was_legacy, is_unmerged_legacy_store(&directory)];
            assert_eq!(results, [is_legacy; 2], "{fixture_name} with zeroed_byte_count {zeroed_byte_count}");
        }
    }
}

/// The store has only requests of 0.5.0, so `requests.epoch` is the only evidence of its merge.
#[test]
fn store_that_version_0_6_0_merged_is_accepted_after_a_kill_before_its_first_epoch() {
    let mut site = Site::start(2, "mesh", "");
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    let directory = site.get_path("data/ws1");
    copy_fixture("0.6.0/unmerged", &directory);
    std::fs::write(directory.join("requests.epoch"), include_bytes!("fixtures/0.6.0/replies/requests.epoch")).unwrap();
    site.start_node(1);
    wait_until(TIMEOUT, "ws1 has opened its store", || directory.join("merged-epoch").exists());
    site.stop_node(1, Signal::KILL);
    assert!(!is_unmerged_legacy_store(&directory));
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
}

#[test]
fn printed_import_command_names_a_renamed_cluster_file() {
    let site = Site::install(1, "mesh", "");
    install_legacy_directory(&site, 0);
    std::fs::write(site.get_path("data/ws0/authority-id"), "0".repeat(64)).unwrap();
    let config_path = site.get_path("site/bundles/ws0/main group.toml");
    std::fs::rename(config_path.with_file_name("cluster.toml"), &config_path).unwrap();
    let message = get_text(site.create_command("node --name ws0 --config").arg(config_path).output().unwrap(), false);
    let script = message.split('`').nth(1).unwrap().replacen("caldera", "\"$0\"", 1) + " --yes";
    get_text(Command::new("sh").args(["-c", &script, env!("CARGO_BIN_EXE_caldera")]).output().unwrap(), true);
}

#[test]
fn api_keys_of_a_refused_directory_do_not_reach_the_group_through_an_empty_node() {
    let mut site = Site::start(3, "mesh", "");
    let key = create_key(&site, 0, "alice --name ws0");
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    std::fs::remove_dir_all(site.get_path("data/ws1")).unwrap();
    let (legacy_key, _) = install_legacy_directory(&site, 2);
    (1..3).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "ws1 and ws2 are connected", || {
        let status = String::from_utf8(site.run_on_machine(1, "status --name ws1").stdout).unwrap();
        status.matches(" waiting ").count() == 2
    });
    site.start_node(0);
    wait_until(TIMEOUT, "ws0 refuses ws2", || {
        get_text(site.run_on_machine(0, "status --name ws0"), false).contains("store import")
    });
    site.stop_node(2, Signal::KILL);
    std::fs::remove_dir_all(site.get_path("data/ws2")).unwrap();
    site.start_node(2);
    site.wait_until_serving();
    assert_eq!([&key, &legacy_key].map(|key| get_status_code(&site, 0, "/v1/requests", key)), [200, 401]);
}

/// Adds the API keys of the stopped node `source_index` to those of `target_index`, as replication would have.
fn copy_keys(site: &Site, source_index: usize, target_index: usize) {
    let get_file = |index| KeyFile::new(&site.get_path(&format!("data/ws{index}")));
    get_file(target_index).merge_keys(&get_file(source_index).read().unwrap()).unwrap();
}

#[test]
fn legacy_directory_without_a_common_api_key_is_refused_before_the_upgrade_is_complete() {
    let mut site = Site::install(3, "mesh", "max_missing_nodes = 1");
    let [key, _, foreign_key] = [0, 1, 2].map(|index| install_legacy_directory(&site, index).0);
    copy_keys(&site, 0, 1);
    let wait_for_refusal = |site: &Site, index: usize| {
        wait_until(TIMEOUT, "the status names the refusal of ws2", || {
            assert!(!site.is_healthy(2), "ws2 serves");
            let status = site.run_on_machine(index, &format!("status --name ws{index}")).stdout;
            String::from_utf8(status).unwrap().contains("no API key in common")
        })
    };
    (0..3).for_each(|index| site.start_node(index));
    wait_for_refusal(&site, 0);
    site.stop_node(2, Signal::KILL);
    wait_until(TIMEOUT, "failover succeeds", || site.run_on_machine(0, "failover --without ws2").status.success());
    wait_until(TIMEOUT, "ws0 serves", || site.is_healthy(0));
    site.start_node(2);
    wait_for_refusal(&site, 2);
    site.stop_node(2, Signal::KILL);
    get_text(site.run_on_machine(2, "store import data/ws2 --yes"), true);
    site.start_node(2);
    site.wait_until_serving();
    assert_eq!([&key, &foreign_key].map(|key| get_status_code(&site, 2, "/v1/requests", key)), [200, 401]);
}

#[test]
fn emptied_node_without_peers_shows_its_status_only_if_it_never_had_api_keys() {
    let mut site = Site::start(2, "mesh", "");
    let restart_emptied_node = |site: &mut Site| {
        (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
        std::fs::remove_dir_all(site.get_path("data/ws1")).unwrap();
        site.start_node(1);
        wait_until(TIMEOUT, "ws1 listens", || get_status_code(site, 1, "/health", "") == 503);
        ["/v1/cluster", "/metrics"].map(|path| get_status_code(site, 1, path, "unknown"))
    };
    assert_eq!(restart_emptied_node(&mut site), [200; 2]);
    site.start_node(0);
    site.wait_until_serving();
    create_key(&site, 0, "alice --name ws0");
    assert_eq!(restart_emptied_node(&mut site), [503; 2]);
    // The operator has emptied every directory, and so removed all keys.
    std::fs::remove_dir_all(site.get_path("data/ws0")).unwrap();
    site.start_node(0);
    site.wait_until_serving();
    wait_until(TIMEOUT, "ws1 removes its marker", || {
        !site.get_path("site/bundles/ws1/certificates/ws1.has-keys").exists()
    });
    assert_eq!(restart_emptied_node(&mut site), [200; 2]);
}

#[test]
fn node_that_was_absent_during_the_upgrade_joins_with_its_api_keys() {
    let mut site = Site::install(3, "mesh", "max_missing_nodes = 1");
    let directories = [0, 1, 2].map(|index| install_legacy_directory(&site, index));
    (1..3).for_each(|index| copy_keys(&site, 0, index));
    (0..2).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "failover succeeds", || site.run_on_machine(0, "failover --without ws2").status.success());
    site.start_node(2);
    site.wait_until_serving();
    assert_eq!(directories.map(|(key, _)| get_status_code(&site, 0, "/v1/requests", &key)), [200; 3]);
}

/// A limit on the size of its files makes the second node's writes fail, as an exhausted quota does. Returns that node's
/// process, a body to submit, and the path of a completed request.
fn start_site_with_a_full_disk() -> (Site, Pid, Value, String) {
    let mut site = Site::install(2, "mesh", "kv_disk = 0");
    site.start_node(0);
    let script = "trap '' XFSZ; exec \"$0\" node --config site/bundles/ws1/cluster.toml --name ws1 --exit-with-parent";
    let mut command = Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_caldera")]).current_dir(site.directory.path());
    let process = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let pid = Pid::from_child(site.processes[1].insert(process));
    site.wait_until_serving();
    let body = json!({"prompt": [5], "max_tokens": 1, "metadata": {"padding": "x".repeat(500)}});
    let reply: Value = site.send_completion(0, &body).json().unwrap();
    let path = format!("/v1/requests/{}", reply["id"].as_str().unwrap());
    assert_eq!(site.send_get(0, &path).unwrap().status(), 200);
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: Some(1 << 17), maximum: None }).unwrap();
    (site, pid, body, path)
}

#[test]
fn group_without_failover_answers_beside_a_disk_that_stays_full() {
    let (site, _, body, path) = start_site_with_a_full_disk();
    for _ in 0..1000 {
        let _ = site.http.post(site.get_url(0, "/v1/completions")).json(&body).timeout(HALT_TIMEOUT).send();
        wait_until(2 * HALT_TIMEOUT, "the group answers beside a full disk", || {
            site.send_get(0, &path).unwrap().status() == 200
        });
    }
    assert_eq!(site.http.delete(site.get_url(0, &path)).send().unwrap().status(), 200);
    assert!(site.get_status(0).nodes[1].is_disk_nearly_full);
}

#[test]
fn submission_that_exceeds_the_rest_of_a_quota_is_refused_and_ends_no_epoch() {
    let (site, pid, _, path) = start_site_with_a_full_disk();
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: Some(1 << 20), maximum: None }).unwrap();
    let body = json!({"prompt": vec![200; 12_000], "max_tokens": 1, "n": 64});
    assert_eq!(site.send_completion(0, &body).json::<Value>().unwrap()["error"]["code"], "disk_full");
    assert_eq!(site.http.delete(site.get_url(0, &path)).send().unwrap().status(), 200);
    assert_eq!(site.get_status(0).ended_epoch_count, 0);
}

#[test]
fn generation_pauses_at_a_quota_and_continues_without_a_call_when_it_is_raised() {
    let (site, pid, _, path) = start_site_with_a_full_disk();
    let set_limit = |current| prlimit(Some(pid), Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    set_limit(None);
    let body = json!({"prompt": [5], "max_tokens": 20_000, "ignore_eos": true});
    let request = site.http.post(site.get_url(0, "/v1/completions")).header("Prefer", "respond-async");
    let reply: Value = request.json(&body).send().unwrap().json().unwrap();
    let running_path = format!("/v1/requests/{}", reply["id"].as_str().unwrap());
    let get_last_index =
        || site.send_get(0, &running_path).unwrap().json::<Value>().unwrap()["last_token_index"].as_i64();
    set_limit(Some(1 << 17));
    let mut paused_index = None;
    wait_until(TIMEOUT, "generation pauses", || {
        paused_index = get_last_index();
        std::thread::sleep(HALT_TIMEOUT);
        paused_index.is_some() && paused_index == get_last_index()
    });
    assert_eq!(site.http.delete(site.get_url(0, &path)).send().unwrap().status(), 200);
    set_limit(None);
    wait_until(TIMEOUT, "generation continues", || get_last_index() > paused_index);
}

/// A deletion needs every member's disk. See journal/bugs/one-disk-stops-group.md.
#[test]
#[should_panic(expected = "the group answers reads beside a read-only disk")]
fn known_issue_group_without_failover_answers_reads_beside_a_disk_that_takes_no_write() {
    let (site, pid, body, path) = start_site_with_a_full_disk();
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    assert_eq!(site.send_completion(0, &body).status(), 503);
    wait_until(2 * HALT_TIMEOUT, "the group answers reads beside a read-only disk", || {
        site.send_get(0, &path).unwrap().status() == 200
    });
}

#[test]
fn group_without_failover_refuses_beside_a_full_disk_and_loses_nothing() {
    let (site, pid, body, path) = start_site_with_a_full_disk();
    let mut paths = vec![path];
    let refusal = (0..1000).find_map(|_| {
        let request = site.http.post(site.get_url(0, "/v1/completions")).header("Prefer", "respond-async");
        let reply: Value = request.json(&body).send().unwrap().json().unwrap();
        paths.extend(reply["id"].as_str().map(|id| format!("/v1/requests/{id}")));
        reply.get("error").cloned()
    });
    assert_eq!(refusal.expect("the disk never filled")["retryable"], true);
    assert!(paths.iter().all(|path| [200, 503].contains(&site.send_get(0, path).unwrap().status().as_u16())));
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: None, maximum: None }).unwrap();
    wait_until(TIMEOUT, "the group has every acknowledged request", || {
        paths.iter().all(|path| site.send_get(0, path).unwrap().status() == 200)
    });
}

/// The files equal those of another installation, so only the operator can decide.
#[test]
fn node_names_both_remedies_after_a_rotation_from_an_outdated_backup_of_version_0_5_0() {
    let mut site = Site::start(1, "mesh", "");
    let key = create_key(&site, 0, "alice");
    site.stop_node(0, Signal::TERM);
    // Such a backup has another cluster authority and no history.
    get_text(site.run_command("init --output site --rotate"), true);
    std::fs::remove_file(site.get_path("site/history.toml")).unwrap();
    get_text(site.run_command("init --output site --rotate"), true);
    assert_start_is_refused(&mut site, "ws0/authority-id. If it is from another installation");
    assert_start_is_refused(&mut site, "caldera store import");
    std::fs::remove_file(site.get_path("data/ws0/authority-id")).unwrap();
    site.start_node(0);
    site.wait_until_serving();
    assert_eq!(get_status_code(&site, 0, "/v1/requests", &key), 200);
}

#[test]
fn legacy_store_without_its_header_is_refused_beside_a_foreign_epoch_file() {
    let parent_directory = tempfile::tempdir().unwrap();
    let directory = parent_directory.path().join("data");
    copy_fixture("0.5.0/replies", &directory);
    let _ = std::fs::remove_file(directory.join("requests.epoch"));
    let file = std::fs::File::options().write(true).open(directory.join("requests.sqlite3")).unwrap();
    file.write_all_at(&[0; 100], 0).unwrap();
    assert!(is_unmerged_legacy_store(&directory));
    std::fs::write(directory.join("requests.epoch"), include_bytes!("fixtures/0.6.0/replies/requests.epoch")).unwrap();
    assert!(is_unmerged_legacy_store(&directory), "the legacy store is accepted");
    std::fs::write(directory.join("merged-epoch"), "5").unwrap();
    assert!(is_unmerged_legacy_store(&directory), "the legacy store is accepted beside merged-epoch");
}

/// Starts ws0 without API keys on the store of one fixture, and ws1 on that of another. Returns whether they form a group.
fn can_form_group(fixture_names: [&str; 2], has_key: bool) -> bool {
    let mut site = Site::install(2, "mesh", "");
    std::fs::create_dir_all(site.get_path("data")).unwrap();
    for (index, fixture_name) in fixture_names.into_iter().enumerate() {
        let directory = site.get_path(&format!("data/ws{index}"));
        copy_fixture(fixture_name, &directory);
        let key_file = KeyFile::new(&directory);
        let _ = std::fs::remove_file(key_file.get_path());
        (has_key && index == 1).then(|| key_file.update(|keys| keys.create_key("trial", None)).unwrap());
    }
    (0..2).for_each(|index| site.start_node(index));
    let is_refused = || {
        let status = site.run_on_machine(0, "status --name ws0").stdout;
        String::from_utf8(status).unwrap().contains("store import")
    };
    wait_until(TIMEOUT, "ws1 serves or is refused", || site.is_healthy(1) || is_refused());
    site.is_healthy(1)
}

#[test]
fn legacy_directory_of_another_installation_is_refused_beside_a_store_without_keys() {
    for (fixture_names, has_key) in [
        (["0.6.0/replies", "0.5.0/replies"], true),
        (["0.5.0/replies", "0.6.0/replies"], false),
        (["0.4.0/replies", "0.5.0/replies"], true),
    ] {
        assert!(!can_form_group(fixture_names, has_key), "{fixture_names:?} with has_key {has_key}");
    }
}

/// The first node was absent when the first key was created.
#[test]
fn legacy_directories_with_a_common_epoch_join_if_only_one_has_keys() {
    assert!(can_form_group(["0.5.0/replies"; 2], true));
}

/// The first key was created while the nodes were stopped.
#[test]
fn directories_of_version_0_4_0_with_a_common_request_join_if_only_one_has_keys() {
    assert!(can_form_group(["0.4.0/replies"; 2], true));
}

#[test]
fn directories_of_version_0_4_0_from_two_installations_are_refused_if_only_one_has_keys() {
    assert!(!can_form_group(["0.4.0/replies", "0.4.0/store"], true), "the foreign directory has joined");
}

#[test]
fn directory_of_version_0_4_0_from_another_installation_is_refused_without_any_keys() {
    assert!(!can_form_group(["0.4.0/replies", "0.5.0/replies"], false), "the foreign directory has joined");
}

/// See journal/bugs/foreign-legacy-directory.md.
#[test]
#[should_panic(expected = "the foreign directory has joined")]
fn known_issue_directory_of_version_0_4_0_from_another_installation_is_refused_beside_an_upgraded_one_without_keys() {
    assert!(!can_form_group(["0.6.0/replies", "0.4.0/store"], false), "the foreign directory has joined");
}
