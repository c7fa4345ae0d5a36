//! What `caldera apply` has decided stays so after restarts, edits, lost files and interrupted commits.

use std::fs;

use caldera_cluster::ClusterConfig;
use rustix::process::Signal;

use crate::apply::*;
use crate::failover::{wait_until_covered, wait_until_reduced};
use crate::site::*;

fn get_request_status(site: &Site, index: usize, id: &str) -> u16 {
    site.send_get(index, &format!("/v1/requests/{id}")).unwrap().status().as_u16()
}

fn empty_data_directory(site: &mut Site, index: usize) {
    site.processes[index].is_some().then(|| site.stop_node(index, Signal::KILL));
    fs::remove_dir_all(site.get_path(&format!("data/ws{index}"))).unwrap();
}

fn restart_nodes(site: &mut Site, node_count: usize) {
    (0..node_count).for_each(|index| _ = site.processes[index].is_some().then(|| site.stop_node(index, Signal::KILL)));
    (0..node_count).for_each(|index| site.start_node(index));
    (0..node_count).for_each(|index| wait_until_full(site, index, node_count));
}

#[track_caller]
fn assert_start_fails(site: &mut Site, index: usize, expected_part: &str) {
    site.start_node(index);
    wait_until(TIMEOUT, "the node exits", || site.processes[index].as_mut().unwrap().try_wait().unwrap().is_some());
    site.processes[index] = None;
    let log = fs::read_to_string(site.get_path(&format!("ws{index}.log"))).unwrap();
    assert!(log.lines().last().unwrap().contains(expected_part), "{log}");
}

/// Adds the line that the refusal of an older file names.
pub fn confirm_cluster_file(site: &Site, index: usize, version: u64) {
    let path = site.get_path(&format!("machines/ws{index}/cluster.toml"));
    fs::write(&path, format!("# Applied configuration {version}\n{}", fs::read_to_string(&path).unwrap())).unwrap();
}

fn list_retentions(site: &Site) -> Vec<u64> {
    site.get_status(0).nodes.iter().map(|node| node.request_retention_s.unwrap()).collect()
}

/// Writes the `configuration` of version 0.7.0 whose top level is `table`.
fn write_saved_configuration(site: &Site, index: usize, table: &toml::Table) {
    let text = table.to_string();
    let content = format!("# {}\n{text}", blake3::hash(text.as_bytes()));
    fs::write(site.get_path(&format!("data/ws{index}/configuration")), content).unwrap();
}

fn create_record(configs: &[&ClusterConfig]) -> toml::Table {
    let texts = Vec::from_iter(configs.iter().map(|config| config.format_text().unwrap()));
    let version = configs.len() as i64 - 1;
    toml::toml! { version = version
    texts = texts
    fenced_nodes = [] }
}

/// Gives the stopped node `index` the first write of a change to `new`, as its leader does in the epoch `epoch_counter`.
fn save_pending_change(site: &Site, index: usize, epoch_counter: u64, new: &ClusterConfig) {
    let old = site.load_config(index);
    let (record, pending_record, epoch_counter) =
        (create_record(&[&old]), create_record(&[&old, new]), epoch_counter as i64);
    let table = toml::toml! { record = record
    pending_change = { epoch_counter = epoch_counter, record = pending_record } };
    write_saved_configuration(site, index, &table);
}

#[test]
fn change_that_a_later_group_served_without_has_no_effect_after_a_restart_of_all_nodes() {
    let mut site = start_site(3, 1);
    let (epoch_counter, mut new) = (site.get_status(0).epoch.unwrap(), site.load_config(0));
    new.settings.request_retention_s = Some(2);
    site.stop_node(0, Signal::KILL);
    save_pending_change(&site, 0, epoch_counter, &new);
    wait_until_reduced(&site, 0);
    // This is a verdict too, and so it waits for the members' disks.
    assert!(get_text(site.run_on_machine(1, "apply"), true).contains("already runs this configuration"));
    restart_nodes(&mut site, 3);
    assert!(get_text(site.run_on_machine(0, "apply --show"), true).starts_with("# Applied configuration 0"));
    assert_eq!(list_retentions(&site), [86_400; 3]);
}

#[test]
fn epoch_with_a_pending_change_confirms_no_deletion_or_revocation() {
    let mut site = start_site(3, 1);
    let (id, key) = (site.open_stream(1, 5, 2).id, create_key(&site, 1, "alice --name ws1"));
    create_key(&site, 1, "bob --name ws1");
    let status = get_text(site.run_on_machine(0, "status --json"), true);
    let epoch_counter = serde_json::from_str::<serde_json::Value>(&status).unwrap()["epoch"].as_u64().unwrap();
    let mut new = site.load_config(0);
    (new.settings.max_missing_nodes, new.cables) = (None, Vec::new());
    new.nodes.truncate(1);
    // ws0 may have adopted the change, and may serve alone.
    // All get the signal before any wait, since an epoch of the two others would void the change.
    (0..3).for_each(|index| site.send_signal(index, Signal::KILL));
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    for index in 1..3 {
        save_pending_change(&site, index, epoch_counter, &new);
        site.start_node(index);
    }
    wait_until(TIMEOUT, "ws1 and ws2 have merged, and cannot complete the change", || {
        site.run_on_machine(1, "failover --without ws0 --timeout-s 1");
        fs::read_to_string(site.get_path("ws1.log")).unwrap().contains("cannot complete an interrupted")
    });
    let deletion = site.http.delete(site.get_url(2, &format!("/v1/requests/{id}"))).bearer_auth(&key).send().unwrap();
    assert_eq!(deletion.status(), 503);
    get_text(site.run_on_machine(2, &format!("requests delete {id}")), false);
    get_text(site.run_on_machine(2, "keys revoke bob --name ws2"), false);
    assert!(get_text(site.run_on_machine(1, "status"), false).contains("an interrupted `caldera apply`"));
}

#[test]
fn emptied_first_machine_rejoins_the_machines_that_were_added() {
    let mut site = start_site(1, 0);
    copy_directory(&site, "machines/ws0", "first-bundle");
    (1..3).for_each(|index| add_machine(&site, index));
    for index in 1..3 {
        install_machine(&mut site, index);
        wait_until(TIMEOUT, "the node runs", || site.send_get(index, "/health").is_ok());
    }
    // The new machines' bundles lack this setting.
    edit_site_config(&site, |config| config.settings.request_retention_s = Some(600));
    assert_apply(&site, true, "add node ws2");
    wait_until_full(&site, 0, 3);
    assert_eq!(list_retentions(&site), [600; 3]);
    let id = site.open_stream(1, 5, 2).id;

    empty_data_directory(&mut site, 0);
    copy_directory(&site, "machines/ws0", "current-bundle");
    fs::copy(site.get_path("first-bundle/cluster.toml"), site.get_path("machines/ws0/cluster.toml")).unwrap();
    assert_start_fails(&mut site, 0, "remove node ws2");
    copy_directory(&site, "current-bundle", "machines/ws0");
    site.start_node(0);
    wait_until_full(&site, 0, 3);
    assert_eq!(get_request_status(&site, 0, &id), 200);
}

#[test]
fn retired_machine_stays_fenced_without_its_data_directory_and_without_peers() {
    let mut site = start_site(2, 0);
    run_init(&site, "--remove ws1");
    assert_apply(&site, true, "remove node ws1");
    wait_until_fenced(&mut site, 1);
    site.stop_node(0, Signal::KILL);
    empty_data_directory(&mut site, 1);
    assert_start_fails(&mut site, 1, "this machine is fenced");

    site.start_node(0);
    wait_until_full(&site, 0, 1);
    add_machine(&site, 1);
    install_machine(&mut site, 1);
    wait_until(TIMEOUT, "ws1 runs", || site.send_get(1, "/health").is_ok());
    assert_apply(&site, true, "add node ws1");
    wait_until_full(&site, 1, 2);
}

#[test]
fn restarted_nodes_run_a_later_edit_and_refuse_an_older_file_until_it_is_confirmed() {
    let mut site = start_site(2, 0);
    let original = site.load_config(0);
    edit_site_config(&site, |config| {
        let settings = &mut config.settings;
        (settings.peak_sessions, settings.queue_limit, settings.request_retention_s) = (Some(24), Some(64), Some(600));
    });
    assert_apply(&site, true, "serves with configuration 1");
    restart_nodes(&mut site, 2);
    assert_eq!(list_retentions(&site), [600; 2]);
    let path = site.get_path("site/cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("queue_limit = 64\n", "").replace("request_retention_s = 600\n", "")).unwrap();
    run_init(&site, "");
    (0..2).for_each(|index| copy_directory(&site, &format!("site/bundles/ws{index}"), &format!("machines/ws{index}")));
    restart_nodes(&mut site, 2);
    assert_eq!(list_retentions(&site), [86_400; 2]);
    for index in 0..2 {
        site.stop_node(index, Signal::KILL);
        original.save(&site.get_path(&format!("machines/ws{index}"))).unwrap();
        if index == 0 {
            assert_start_fails(
                &mut site,
                0,
                "earlier peak_sessions, and would change settings.peak_sessions: 24 -> default",
            );
        }
        confirm_cluster_file(&site, index, 1);
    }
    (0..2).for_each(|index| site.start_node(index));
    site.wait_until_serving();
    assert!(!get_text(site.run_on_machine(1, "apply --show"), true).contains("peak_sessions"));
}

#[test]
fn record_of_version_0_7_0_replaces_its_older_file_and_refuses_an_ambiguous_edit() {
    let mut site = start_site(1, 0);
    site.stop_node(0, Signal::KILL);
    let (old, mut applied) = (site.load_config(0), site.load_config(0));
    applied.settings.request_retention_s = Some(600);
    let (record, file_text) = (create_record(&[&old, &applied]), old.format_text().unwrap());
    write_saved_configuration(
        &site,
        0,
        &toml::toml! { record = record
        file_text = file_text },
    );
    site.edit_config(0, |config| config.settings.queue_limit = Some(9));
    assert_start_fails(
        &mut site,
        0,
        "settings.queue_limit: default -> 9; settings.request_retention_s: 600 -> default",
    );
    // `caldera apply` cannot change the model, so that edit is unambiguous.
    site.edit_config(0, |config| (config.settings.queue_limit, config.settings.kv_type) = (None, Some("k8v8".into())));
    restart_nodes(&mut site, 1);
    assert_eq!(list_retentions(&site), [600]);
    let settings = site.load_config(0).settings;
    assert_eq!((settings.request_retention_s, settings.kv_type.as_deref()), (Some(600), Some("k8v8")));
}

#[test]
fn rotation_outlasts_a_damaged_record_and_an_older_bundle() {
    let mut site = start_site(2, 0);
    copy_directory(&site, "machines/ws0", "lost-bundle");
    run_init(&site, "--rotate");
    assert_apply(&site, true, "load new certificates");
    // A release without `caldera apply` reads only these files.
    for name in ["cluster-ca.crt", "ws0.cluster.crt", "ws0.cluster.key", "ws0.api.crt"] {
        let read_file = |bundle: &str| fs::read(site.get_path(&format!("{bundle}/ws0/certificates/{name}"))).unwrap();
        assert!(read_file("machines") == read_file("site/bundles"), "{name}");
    }
    site.stop_node(0, Signal::KILL);
    let path = site.get_path("data/ws0/configuration");
    let mut bytes = fs::read(&path).unwrap();
    bytes[200] ^= 1;
    fs::write(path, bytes).unwrap();
    site.start_node(0);
    wait_until_full(&site, 0, 2);
    assert!(get_text(site.run_command("status --config lost-bundle"), false).contains("no node answers"));

    site.stop_node(0, Signal::KILL);
    copy_directory(&site, "lost-bundle", "machines/ws0");
    assert_start_fails(&mut site, 0, "from before a rotation");
    install_machine(&mut site, 0);
    wait_until_full(&site, 0, 2);
}

#[test]
fn apply_fences_the_only_current_store_only_on_request() {
    let mut site = start_site(3, 1);
    site.stop_node(1, Signal::KILL);
    wait_until_reduced(&site, 1);
    let id = site.open_stream(0, 5, 2).id;
    site.stop_node(2, Signal::KILL);
    empty_data_directory(&mut site, 0);
    (0..2).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "the stale stores serve", || {
        site.run_on_machine(0, "failover --without ws2 --accept-stale-stores").status.success()
    });
    run_init(&site, "--remove ws2 --max-missing-nodes 0");
    assert_apply(&site, false, "nothing has changed: ws2 may be the only one with the latest requests");
    get_text(site.run_command(&format!("{APPLY_COMMAND} --accept-stale-stores --dry-run")), true);
    site.start_node(2);
    wait_until_full(&site, 0, 3);
    wait_until_covered(&site);
    assert_apply(&site, true, "remove node ws2");
    assert_eq!(get_request_status(&site, 0, &id), 200);
}

fn wait_for_machine_marker(site: &Site, index: usize) {
    let path = site.get_path(&format!("machines/ws{index}/certificates/ws{index}.machine"));
    wait_until(TIMEOUT, "the bundle identifies its machine", || path.exists());
}

#[test]
fn two_emptied_machines_of_three_serve_and_two_new_ones_wait_for_the_operator() {
    let mut site = start_site(3, 1);
    let id = site.open_stream(0, 5, 2).id;
    (1..3).for_each(|index| wait_for_machine_marker(&site, index));
    (1..3).for_each(|index| empty_data_directory(&mut site, index));
    restart_nodes(&mut site, 3);
    assert_eq!(get_request_status(&site, 1, &id), 200);

    for index in 1..3 {
        empty_data_directory(&mut site, index);
        fs::remove_dir_all(site.get_path(&format!("machines/ws{index}"))).unwrap();
    }
    (1..3).for_each(|index| install_machine(&mut site, index));
    site.wait_for_problem(0, TIMEOUT, "ws1, ws2 are new machines");
    assert_eq!(get_request_status(&site, 1, &id), 503);
    get_text(site.run_on_machine(0, "failover --accept-stale-stores"), true);
    wait_until_full(&site, 1, 3);
    assert_eq!(get_request_status(&site, 1, &id), 200);
}

#[test]
fn moved_stores_beside_an_absent_node_serve_after_the_command_that_the_status_names() {
    let mut site = start_site(4, 1);
    let id = site.open_stream(0, 5, 2).id;
    (0..4).for_each(|index| wait_for_machine_marker(&site, index));
    (0..4).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    site.start_node(0);
    for index in 1..3 {
        // Another path has the effect of another `/etc/machine-id`.
        let [path, new_path] = ["", ".new"].map(|suffix| site.get_path(&format!("data/ws{index}{suffix}")));
        fs::rename(&path, &new_path).unwrap();
        std::os::unix::fs::symlink(new_path, path).unwrap();
        fs::remove_dir_all(site.get_path(&format!("machines/ws{index}"))).unwrap();
        install_machine(&mut site, index);
    }
    let command = "failover --without ws3 --accept-stale-stores";
    site.wait_for_problem(0, TIMEOUT, &format!("run `caldera {command}`"));
    get_text(site.run_on_machine(0, command), true);
    wait_until_reduced(&site, 3);
    assert_eq!(get_request_status(&site, 1, &id), 200);
}

#[test]
fn machines_that_were_replaced_in_two_steps_serve_again_only_with_the_operators_consent() {
    let mut site = start_site(2, 0);
    let id = site.open_stream(0, 5, 2).id;
    let move_machine = |site: &Site, index: usize, suffix: &str, new_suffix: &str| {
        for parent in ["machines", "data"] {
            let get_path = |suffix| site.get_path(&format!("{parent}/ws{index}{suffix}"));
            fs::rename(get_path(suffix), get_path(new_suffix)).unwrap();
        }
    };
    for index in 0..2 {
        wait_for_machine_marker(&site, index);
        site.stop_node(index, Signal::KILL);
        move_machine(&site, index, "", ".old");
        copy_directory(&site, &format!("site/bundles/ws{index}"), &format!("machines/ws{index}"));
        // The successor has the same `/etc/machine-id` and data directory path, as with a disk image.
        site.start_node(index);
        (0..2).for_each(|index| wait_until_full(&site, index, 2));
        assert_eq!(get_request_status(&site, index, &id), 200);
    }
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    for index in 0..2 {
        fs::remove_dir_all(site.get_path(&format!("machines/ws{index}"))).unwrap();
        fs::remove_dir_all(site.get_path(&format!("data/ws{index}"))).unwrap();
        move_machine(&site, index, ".old", "");
        site.start_node(index);
    }
    site.wait_for_problem(0, TIMEOUT, "other machines have replaced ws0");
    assert_eq!(get_request_status(&site, 1, &id), 503);
    get_text(site.run_on_machine(0, "failover --accept-stale-stores"), true);
    (0..2).for_each(|index| wait_until_full(&site, index, 2));
    restart_nodes(&mut site, 2);
    assert_eq!(get_request_status(&site, 1, &id), 200);
}

#[test]
fn apply_refuses_the_certificates_of_a_backup_from_before_a_rotation() {
    let site = start_site(1, 0);
    copy_directory(&site, "site", "backup");
    run_init(&site, "--rotate");
    assert_apply(&site, true, "load new certificates");
    let text = get_text(site.run_on_machine(0, "apply backup/cluster.toml"), false);
    assert!(text.contains("nothing has changed: ws0: the new certificates are from before a rotation"), "{text}");
    get_text(site.run_command("init --output backup --rotate"), true);
    get_text(site.run_on_machine(0, "apply backup/cluster.toml"), true);
}

#[test]
fn change_of_a_restored_group_outranks_the_earlier_changes_on_a_returning_machine() {
    let mut site = start_site(3, 1);
    let paths = ["data/ws0", "data/ws1", "machines/ws0", "machines/ws1"];
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    paths.iter().for_each(|path| copy_directory(&site, path, &format!("backup/{path}")));
    restart_nodes(&mut site, 3);
    for retention_s in [500, 600] {
        edit_site_config(&site, |config| config.settings.request_retention_s = Some(retention_s));
        assert_apply(&site, true, "serves with configuration");
    }
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    for path in paths {
        fs::remove_dir_all(site.get_path(path)).unwrap();
        copy_directory(&site, &format!("backup/{path}"), path);
    }
    (0..2).for_each(|index| site.start_node(index));
    wait_until(TIMEOUT, "the restored machines serve", || {
        site.run_on_machine(0, "failover --without ws2").status.success()
    });
    edit_site_config(&site, |config| config.settings.request_retention_s = Some(700_000));
    assert_apply(&site, true, "serves with configuration");
    site.start_node(2);
    (0..3).for_each(|index| wait_until_full(&site, index, 3));
    assert_eq!(list_retentions(&site), [700_000; 3]);
}

#[test]
fn added_machines_form_no_empty_group_by_themselves() {
    let mut site = start_site(1, 0);
    add_machine(&site, 1);
    run_init(&site, "--remove ws0");
    install_machine(&mut site, 1);
    site.wait_for_problem(1, TIMEOUT, "every machine was added later");
    assert_apply(&site, false, "keep one of the earlier machines");
    get_text(site.run_on_machine(1, "failover --accept-stale-stores"), true);
    wait_until_full(&site, 1, 1);
    site.stop_node(1, Signal::KILL);
    site.start_node(1);
    wait_until_full(&site, 1, 1);
}

#[test]
fn adoption_keeps_an_edit_of_the_model_in_every_file() {
    let mut site = start_site(3, 1);
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(&site, 2);
    let edit_model = |config: &mut ClusterConfig| config.settings.kv_type = Some("k8v8".into());
    // ws0 has the edit before the change, and ws2 starts with it before it learns of the change.
    site.edit_config(0, edit_model);
    edit_site_config(&site, |config| config.settings.peak_sessions = Some(3));
    assert_apply(&site, true, "serves with configuration 1");
    (1..3).for_each(|index| site.edit_config(index, edit_model));
    site.start_node(2);
    wait_until(TIMEOUT, "ws2 has adopted the change", || site.load_config(2).settings.peak_sessions == Some(3));
    for index in 0..3 {
        assert_eq!(site.load_config(index).settings.kv_type.as_deref(), Some("k8v8"), "ws{index}");
    }
    restart_nodes(&mut site, 3);
}

#[test]
fn second_upgrade_follows_the_change_that_version_0_7_0_made_after_a_rollback() {
    for change_count in 1..3 {
        let mut site = start_site(1, 0);
        for retention_s in 500..500 + change_count {
            edit_site_config(&site, |config| config.settings.request_retention_s = Some(retention_s));
            assert_apply(&site, true, "serves with configuration");
        }
        site.stop_node(0, Signal::KILL);
        let (old, mut applied) = (site.load_config(0), site.load_config(0));
        applied.settings.request_retention_s = Some(700_000);
        let (record, file_text) = (create_record(&[&old, &applied]), old.format_text().unwrap());
        write_saved_configuration(
            &site,
            0,
            &toml::toml! { record = record
            file_text = file_text },
        );
        let legacy_copy = fs::read(site.get_path("data/ws0/configuration")).unwrap();
        restart_nodes(&mut site, 1);
        assert_eq!(list_retentions(&site), [700_000]);

        // A restored copy from before this upgrade is older than the bundle.
        edit_site_config(&site, |config| config.settings.request_retention_s = Some(800_000));
        assert_apply(&site, true, "serves with configuration 2");
        site.stop_node(0, Signal::KILL);
        fs::write(site.get_path("data/ws0/configuration"), legacy_copy).unwrap();
        restart_nodes(&mut site, 1);
        assert_eq!(list_retentions(&site), [800_000]);
    }
}

/// Returns a site whose stopped ws2 has missed the second of two changes, which has set `request_retention_s` to 7200.
fn miss_second_change(edit_before_stop: fn(&mut ClusterConfig)) -> (Site, ClusterConfig) {
    let mut site = start_site(3, 1);
    let first_file = site.load_config(2);
    edit_site_config(&site, |config| config.settings.peak_sessions = Some(5));
    assert_apply(&site, true, "serves with configuration 1");
    site.edit_config(2, edit_before_stop);
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    let read_served_epoch = |site: &Site| fs::read(site.get_path("data/ws2/served-epoch")).ok();
    let previous_epoch = read_served_epoch(&site);
    restart_nodes(&mut site, 3);
    wait_until_covered(&site);
    // A node saves this just after it has begun to serve. Until then, its edit counts as new.
    wait_until(TIMEOUT, "ws2 has saved its epoch", || read_served_epoch(&site) != previous_epoch);
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(&site, 2);
    edit_site_config(&site, |config| config.settings.request_retention_s = Some(7200));
    assert_apply(&site, true, "serves with configuration 2");
    (site, first_file)
}

#[test]
fn node_that_missed_a_change_refuses_its_edited_file_until_the_operator_confirms_it() {
    let (mut site, _) = miss_second_change(|_| {});
    site.edit_config(2, |config| config.settings.queue_limit = Some(9));
    let path = site.get_path("machines/ws2/cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    // The first start learns of the change from a peer, and the second from its own disk.
    for _ in 0..2 {
        assert_start_fails(&mut site, 2, "queue_limit: default -> 9; settings.request_retention_s: 7200 -> default");
        assert_eq!(fs::read_to_string(&path).unwrap(), text);
    }
    fs::write(&path, format!("# Applied configuration 2\n{text}")).unwrap();
    site.start_node(2);
    wait_until_full(&site, 0, 3);
    assert_eq!(list_retentions(&site), [7200, 7200, 86_400]);
}

#[test]
fn node_that_missed_a_change_refuses_a_restored_file_and_takes_the_latest_bundle() {
    let (mut site, first_file) = miss_second_change(|_| {});
    first_file.save(&first_file.directory).unwrap();
    assert_start_fails(&mut site, 2, "settings.peak_sessions: 5 -> default");
    run_init(&site, "");
    install_machine(&mut site, 2);
    wait_until_full(&site, 0, 3);
    assert_eq!(list_retentions(&site), [7200; 3]);
}

#[test]
fn node_that_missed_a_change_runs_an_edit_of_the_shown_configuration() {
    let (mut site, _) = miss_second_change(|_| {});
    let text = get_text(site.run_on_machine(0, "apply --show"), true).replace("= 7200", "= 600");
    fs::write(site.get_path("machines/ws2/cluster.toml"), &text).unwrap();
    site.start_node(2);
    wait_until_full(&site, 0, 3);
    assert_eq!(list_retentions(&site), [7200, 7200, 600]);
    assert_eq!(fs::read_to_string(site.get_path("machines/ws2/cluster.toml")).unwrap(), text);
}

#[test]
fn shown_configuration_has_the_directories_and_edits_of_the_local_node() {
    let mut site = start_site(3, 1);
    let (data_directory, cache_directory) = (Some(site.get_path("disk/ws2")), Some(site.get_path("cache")));
    (0..3).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    site.edit_config(0, |config| config.settings.cache_directory = cache_directory);
    site.edit_config(2, |config| {
        config.nodes[2].settings.data_directory.clone_from(&data_directory);
        config.settings.request_retention_s = Some(999_999);
    });
    copy_directory(&site, "data/ws2", "disk/ws2");
    restart_nodes(&mut site, 3);
    let read_shown_settings = |site: &Site| {
        let config = ClusterConfig::parse(&get_text(site.run_on_machine(2, "apply --show"), true)).unwrap();
        assert_eq!(
            (&config.nodes[2].settings.data_directory, &config.settings.cache_directory),
            (&data_directory, &None)
        );
        config.settings
    };
    // Any node may answer first.
    (0..10).for_each(|_| assert_eq!(read_shown_settings(&site).request_retention_s, Some(999_999)));
    wait_until_covered(&site);
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(&site, 2);
    read_shown_settings(&site);
}

#[test]
fn status_names_the_command_that_admits_a_node_which_counts_the_members_as_replaced() {
    let stop_nodes = |site: &mut Site| {
        let read_file = |path: &str| fs::read_to_string(site.get_path(path)).ok();
        let is_recorded = |index| {
            let path = format!("machines/ws{index}/certificates/ws{index}");
            let bundle_id = read_file(&format!("{path}.bundle-id"))?.split(' ').next()?.to_owned();
            read_file(&format!("{path}.machine"))?;
            Some(read_file("data/ws0/known-machines")?.contains(&bundle_id))
        };
        wait_until(TIMEOUT, "the machines are recorded", || (1..4).all(|index| is_recorded(index) == Some(true)));
        (0..4).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    };
    let mut site = start_site(4, 1);
    stop_nodes(&mut site);
    for index in 1..4 {
        copy_directory(&site, &format!("data/ws{index}"), &format!("images/ws{index}/data"));
        fs::rename(site.get_path(&format!("machines/ws{index}")), site.get_path(&format!("images/ws{index}/machines")))
            .unwrap();
        install_machine(&mut site, index);
    }
    site.start_node(0);
    (0..4).for_each(|index| wait_until_full(&site, index, 4));
    stop_nodes(&mut site);
    for index in 1..4 {
        for name in ["data", "machines"] {
            let path = site.get_path(&format!("{name}/ws{index}"));
            fs::remove_dir_all(&path).unwrap();
            fs::rename(site.get_path(&format!("images/ws{index}/{name}")), path).unwrap();
        }
        site.start_node(index);
    }
    wait_until_reduced(&site, 0);
    site.start_node(0);
    site.wait_for_problem(0, TIMEOUT, "serve without ws0: other machines have replaced ws1, ws2, ws3");
    wait_until(TIMEOUT, "a member names the command", || {
        site.get_status(1).warning.is_some_and(|warning| warning.contains("`caldera failover --accept-stale-stores`"))
    });
    get_text(site.run_on_machine(1, "failover --accept-stale-stores"), true);
    wait_until_full(&site, 0, 4);
}

#[test]
fn missed_change_replaces_an_edit_with_which_the_node_had_served() {
    let (mut site, _) = miss_second_change(|config| config.settings.request_retention_s = Some(600));
    site.start_node(2);
    wait_until_full(&site, 0, 3);
    assert_eq!(list_retentions(&site), [7200; 3]);
}

#[test]
fn node_with_a_record_of_version_0_7_0_starts_with_the_bundle_of_a_change_that_it_missed() {
    let mut site = start_site(2, 0);
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    let configs = [None, Some(600), Some(7200)].map(|retention_s| {
        let mut config = site.load_config(0);
        config.settings.request_retention_s = retention_s;
        config
    });
    for (index, config_count) in [(0, 3), (1, 2)] {
        let (record, file_text) =
            (create_record(&configs.each_ref()[..config_count]), configs[0].format_text().unwrap());
        write_saved_configuration(
            &site,
            index,
            &toml::toml! { record = record
            file_text = file_text },
        );
    }
    site.edit_config(1, |config| config.settings.request_retention_s = Some(7200));
    restart_nodes(&mut site, 2);
    assert_eq!(list_retentions(&site), [7200; 2]);
}

#[test]
fn group_of_release_0_7_0_keeps_its_applied_setting_machine_and_rotation() {
    let mut site = Site::install(3, "mesh", "");
    let node = site.load_config(0).nodes[0].clone();
    let first_ip = node.control.ip().to_string();
    let replace_addresses = |text: &str| {
        let text = text.replace("127.0.99.", &first_ip[..first_ip.len() - 1]);
        text.replace(":17900", &format!(":{}", node.api.port())).replace(":17901", &format!(":{}", node.control.port()))
    };
    copy_directory(&site, concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.7.0/applied"), "machines");
    for index in 0..3 {
        let path = site.get_path(&format!("machines/ws{index}/cluster.toml"));
        fs::write(&path, replace_addresses(&fs::read_to_string(&path).unwrap())).unwrap();
        let path = path.with_file_name(format!("data/ws{index}/configuration"));
        let text = replace_addresses(fs::read_to_string(&path).unwrap().split_once('\n').unwrap().1);
        fs::write(path, format!("# {}\n{text}", blake3::hash(text.as_bytes()))).unwrap();
    }
    // It has the first cluster file, and the certificates from before the rotation.
    copy_directory(&site, "machines/ws0", "lost-bundle");
    fs::remove_dir_all(site.get_path("lost-bundle/data")).unwrap();
    for has_empty_directory in [false, true] {
        if has_empty_directory {
            site.stop_node(0, Signal::KILL);
            fs::remove_dir_all(site.get_path("machines/ws0/data")).unwrap();
        }
        restart_nodes(&mut site, 3);
        assert_eq!(list_retentions(&site), [7200; 3]);
        get_text(site.run_on_machine(0, "status"), true);
        assert!(get_text(site.run_command("status --config lost-bundle"), false).contains("no node answers"));
    }
}
