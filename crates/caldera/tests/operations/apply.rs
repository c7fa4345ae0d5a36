//! `caldera apply` on serving groups. Each machine has a copy of its bundle, which `caldera init` does not change.

use std::fs;

use caldera_cluster::{ClusterConfig, GroupState};
use rustix::process::Signal;

use crate::failover::{wait_until_covered, wait_until_reduced};
use crate::faults::SLOW_LINKS;
use crate::site::*;

pub const APPLY_COMMAND: &str = "apply site/cluster.toml --config site/cluster.toml";

pub fn copy_directory(site: &Site, source: &str, target: &str) {
    fs::create_dir_all(site.get_path(target)).unwrap();
    let paths = [format!("{source}/."), target.into()].map(|path| site.get_path(&path));
    // A running node's temporary file can vanish during a copy.
    wait_until(TIMEOUT, "cp succeeds", || {
        std::process::Command::new("cp").arg("-R").args(&paths).status().unwrap().success()
    });
}

pub fn install_machine(site: &mut Site, index: usize) {
    copy_directory(site, &format!("site/bundles/ws{index}"), &format!("machines/ws{index}"));
    site.processes.resize_with(site.processes.len().max(index + 1), || None);
    site.start_node(index);
}

pub fn start_site(machine_count: usize, max_missing_count: usize) -> Site {
    let mut site =
        Site::install(machine_count, "mesh", &format!("{SLOW_LINKS}\nmax_missing_nodes = {max_missing_count}"));
    (0..machine_count).for_each(|index| install_machine(&mut site, index));
    site.wait_until_serving();
    (max_missing_count > 0).then(|| wait_until_covered(&site));
    site
}

pub fn edit_site_config(site: &Site, edit: impl FnOnce(&mut ClusterConfig)) {
    let mut config = ClusterConfig::load(&site.get_path("site")).unwrap();
    edit(&mut config);
    config.save(&config.directory).unwrap();
}

pub fn run_init(site: &Site, options: &str) {
    get_text(site.run_command(format!("init --output site {options}").trim()), true);
}

pub fn add_machine(site: &Site, index: usize) {
    // Any machine's address has the site's network, and a last byte of one digit.
    let first_ip = site.load_config(0).nodes[0].control.ip().to_string();
    run_init(
        site,
        &format!(
            "--add ws{index}={}.{} --cable-network {}.128",
            &first_ip[..first_ip.len() - 2],
            index + 1,
            &first_ip[..first_ip.len() - 2]
        ),
    );
}

#[track_caller]
pub fn assert_apply(site: &Site, is_success_expected: bool, expected_part: &str) {
    let text = get_text(site.run_command(APPLY_COMMAND), is_success_expected);
    assert!(text.contains(expected_part), "{text}");
}

pub fn wait_until_full(site: &Site, index: usize, node_count: usize) {
    wait_until(TIMEOUT, "the full group serves", || {
        let status = site.is_healthy(index).then(|| site.get_status(index));
        status.is_some_and(|status| (status.state, status.nodes.len()) == (GroupState::Serving, node_count))
    });
}

pub fn wait_until_fenced(site: &mut Site, index: usize) {
    wait_until(TIMEOUT, "the node exits", || site.processes[index].as_mut().unwrap().try_wait().unwrap().is_some());
    site.processes[index] = None;
    let log = fs::read_to_string(site.get_path(&format!("ws{index}.log"))).unwrap();
    assert!(log.lines().last().unwrap().contains("this machine is fenced"), "{log}");
}

fn read_model_name(site: &Site, index: usize) -> String {
    site.send_get(index, "/v1/models").unwrap().json::<serde_json::Value>().unwrap()["data"][0]["id"].to_string()
}

#[test]
fn settings_change_during_a_stream_and_outlast_older_files_absence_and_an_empty_disk() {
    let mut site = start_site(4, 1);
    assert_apply(&site, true, "already runs this configuration");
    site.stop_node(3, Signal::KILL);
    wait_until_reduced(&site, 3);
    let mut stream = site.open_stream(1, 90, 400);
    stream.read_tokens(5).unwrap();
    edit_site_config(&site, |config| {
        (config.settings.request_retention_s, config.settings.time_zone) = (Some(7200), Some("Asia/Tokyo".into()));
        config.api.insert("model_name".into(), "drafter".into());
    });
    let text = get_text(site.run_command(&format!("{APPLY_COMMAND} --dry-run")), true);
    assert!(
        text.contains("settings.request_retention_s: default -> 7200") && read_model_name(&site, 1) != "\"drafter\"",
        "{text}"
    );
    assert_apply(&site, true, "serves with configuration 1");
    site.finish_stream(stream);
    site.verify_outputs();

    site.start_node(3);
    wait_until_full(&site, 3, 4);
    (0..4).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    fs::remove_dir_all(site.get_path("data/ws0")).unwrap();
    for index in 0..4 {
        site.edit_config(index, |config| config.settings.threads = Some(2));
        site.start_node(index);
    }
    for index in 0..4 {
        wait_until_full(&site, index, 4);
        wait_until(TIMEOUT, "the applied name is in effect", || read_model_name(&site, index) == "\"drafter\"");
        let node = &site.get_status(index).nodes[index];
        assert_eq!((node.request_retention_s, node.thread_count), (Some(7200), Some(2)));
    }
}

#[test]
fn stream_continues_while_a_machine_joins_and_the_leader_is_removed() {
    for max_missing_count in [0, 1] {
        let mut site = start_site(3, max_missing_count);
        add_machine(&site, 3);
        if max_missing_count == 0 {
            assert_apply(&site, false, "start ws3 first");
        }
        install_machine(&mut site, 3);
        wait_until(TIMEOUT, "ws3 runs", || site.send_get(3, "/health").is_ok());
        let mut stream = site.open_stream(1, 200, 600);
        stream.read_tokens(5).unwrap();
        assert_apply(&site, true, "add node ws3");
        wait_until_full(&site, 3, 4);
        assert!(get_text(site.run_on_machine(1, "status"), true).contains("ws3"));
        let log = fs::read_to_string(site.get_path("ws1.log")).unwrap();
        assert_eq!(log.matches("loading rank 1 of 4").count(), 1, "the prepared rank was discarded: {log}");
        assert!(get_text(site.run_on_machine(1, "apply"), true).contains("already runs this configuration"));
        run_init(&site, "--remove ws0");
        assert_apply(&site, true, "remove node ws0");
        site.finish_stream(stream);
        site.verify_outputs();
        wait_until_fenced(&mut site, 0);
        fs::remove_dir_all(site.get_path("data/ws0")).unwrap();
        site.start_node(0);
        wait_until_fenced(&mut site, 0);
        wait_until_full(&site, 3, 3);
    }
}

#[test]
fn machine_without_the_model_joins_right_after_its_start_or_is_refused_with_the_cause() {
    for max_missing_count in [0, 1] {
        let mut site = start_site(3, max_missing_count);
        add_machine(&site, 3);
        edit_site_config(&site, |config| config.nodes[3].settings.model = Some(site.get_path("absent.gguf")));
        run_init(&site, "");
        install_machine(&mut site, 3);
        wait_until(TIMEOUT, "ws3 runs", || site.send_get(3, "/health").is_ok());
        if max_missing_count == 0 {
            assert_apply(&site, false, "until ws3 has its slices");
            edit_site_config(&site, |config| config.settings.max_missing_nodes = Some(1));
            run_init(&site, "");
            site.stop_node(3, Signal::KILL);
            install_machine(&mut site, 3);
        }
        assert_apply(&site, true, "add node ws3");
        wait_until_full(&site, 3, 4);
        let stream = site.open_stream(3, 20, 5);
        site.finish_stream(stream);
        site.verify_outputs();
    }
}

#[test]
fn replaced_machine_that_wakes_is_fenced_and_a_rotation_outlasts_restarts() {
    let mut site = start_site(3, 1);
    site.send_signal(2, Signal::STOP);
    wait_until_reduced(&site, 2);
    run_init(&site, "--replace ws2");
    assert_apply(&site, true, "replace node ws2");
    site.send_signal(2, Signal::CONT);
    wait_until_fenced(&mut site, 2);
    fs::remove_dir_all(site.get_path("data/ws2")).unwrap();
    install_machine(&mut site, 2);
    wait_until_full(&site, 2, 3);

    let mut stream = site.open_stream(1, 20, 300);
    stream.read_tokens(5).unwrap();
    copy_directory(&site, "machines/ws2", "lost-bundle");
    (0..2).for_each(|_| run_init(&site, "--rotate"));
    assert_apply(&site, true, "load new certificates");
    site.finish_stream(stream);
    site.verify_outputs();
    site.stop_node(1, Signal::KILL);
    site.start_node(1);
    wait_until_full(&site, 1, 3);
    get_text(site.run_on_machine(1, "status"), true);
    site.stop_node(2, Signal::KILL);
    fs::remove_dir_all(site.get_path("data/ws2")).unwrap();
    assert!(get_text(site.run_command("status --config lost-bundle"), false).contains("no node answers"));
    site.start_node(2);
    wait_until_full(&site, 2, 3);
}

#[test]
fn addresses_move_during_a_stream() {
    let mut site = start_site(2, 0);
    let mut stream = site.open_stream(1, 20, 300);
    stream.read_tokens(5).unwrap();
    edit_site_config(&site, |config| {
        let node = &mut config.nodes[1];
        let ip = format!("{}0", node.control.ip()).parse().unwrap();
        [&mut node.control, &mut node.api].into_iter().for_each(|address| address.set_ip(ip));
    });
    assert_apply(&site, false, "run `caldera init");
    run_init(&site, "");
    assert_apply(&site, true, "node.ws1.control");
    site.finish_stream(stream);
    site.verify_outputs();
    wait_until(TIMEOUT, "only the new address answers", || site.is_healthy(19) && !site.is_healthy(1));
}

#[test]
fn unsafe_changes_are_refused_with_their_reason() {
    let mut site = start_site(3, 1);
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(&site, 2);
    let (original, epoch) = (ClusterConfig::load(&site.get_path("site")).unwrap(), site.get_status(0).epoch);
    let assert_refusal = |edit: fn(&mut ClusterConfig), expected_part| {
        edit_site_config(&site, edit);
        assert_apply(&site, false, expected_part);
        original.save(&original.directory).unwrap();
    };
    assert_refusal(|config| config.settings.kv_type = Some("k8v8".into()), "kv_type cannot change");
    assert_refusal(|config| config.settings.max_missing_nodes = None, "would stop without ws2");
    assert_refusal(|config| config.nodes[1].settings.data_directory = Some("other".into()), "its own cluster file");
    assert_refusal(|config| config.nodes[1].settings.kernels = Some("unknown".into()), "ws1: ");
    assert_refusal(|config| config.settings.memory_limit = Some(caldera_cluster::ByteSize::mib(100)), "are available");
    run_init(&site, "--remove ws1 --max-missing-nodes 0");
    assert_apply(&site, false, "only ws0 would have the latest requests");
    assert_eq!(site.get_status(0).epoch, epoch);
}

#[test]
fn repeated_command_completes_a_rotation_that_was_interrupted_after_its_commit() {
    let site = start_site(1, 0);
    run_init(&site, "--rotate");
    let path = site.get_path("site/authority/cluster-ca.previous.crt");
    let content = fs::read(&path).unwrap();
    assert_apply(&site, true, "load new certificates");
    fs::write(&path, content).unwrap();
    assert_apply(&site, true, "already runs this configuration");
    assert!(!path.exists(), "later bundles would trust the previous authority");
}

#[test]
fn added_machine_takes_a_setting_that_was_corrected_after_its_installation() {
    let mut site = start_site(1, 0);
    edit_site_config(&site, |config| config.settings.request_retention_s = Some(720));
    add_machine(&site, 1);
    install_machine(&mut site, 1);
    wait_until(TIMEOUT, "the new node runs", || site.send_get(1, "/health").is_ok());
    edit_site_config(&site, |config| config.settings.request_retention_s = Some(7200));
    assert_apply(&site, true, "add node ws1");
    wait_until_full(&site, 1, 2);
    assert_eq!(site.load_config(1).settings.request_retention_s, Some(7200));
}

#[test]
fn added_machine_that_has_loaded_with_another_kv_memory_is_refused_beside_a_running_request() {
    let mut site = start_site(2, 0);
    add_machine(&site, 2);
    install_machine(&mut site, 2);
    wait_until(TIMEOUT, "the new node runs", || site.send_get(2, "/health").is_ok());
    edit_site_config(&site, |config| config.nodes[2].settings.kv_memory = Some(caldera_cluster::ByteSize::mib(1)));
    let mut stream = site.open_stream(1, 100, 20_000);
    stream.read_tokens(5).unwrap();
    assert_apply(&site, false, "nothing has changed: ws2 runs with another kv_memory");
}

#[test]
fn withdrawn_change_refuses_no_call() {
    let site = start_site(3, 0);
    fs::create_dir(site.get_path("data/ws1/configuration")).unwrap();
    edit_site_config(&site, |config| config.settings.peak_sessions = Some(3));
    std::thread::scope(|scope| {
        let commands = scope.spawn(|| (0..5).for_each(|_| assert_apply(&site, false, "ws1 did not save the change")));
        for index in (0..3).cycle().take_while(|_| !commands.is_finished()) {
            let response = site.send_completion(index, &serde_json::json!({"prompt": [1], "max_tokens": 1}));
            assert_eq!(response.status(), 200, "{}", response.text().unwrap());
        }
    });
}

#[test]
fn change_that_one_member_cannot_save_has_no_effect_also_after_a_restart() {
    let mut site = start_site(2, 0);
    fs::create_dir(site.get_path("data/ws1/configuration")).unwrap();
    edit_site_config(&site, |config| config.settings.peak_sessions = Some(3));
    assert_apply(&site, false, "nothing has changed: ws1 did not save the change");
    fs::remove_dir(site.get_path("data/ws1/configuration")).unwrap();
    site.stop_node(0, Signal::KILL);
    site.start_node(0);
    site.wait_until_serving();
    assert_apply(&site, true, "settings.peak_sessions: default -> 3");
}

#[test]
fn imported_directory_contributes_only_its_requests() {
    let mut trial = start_site(1, 0);
    edit_site_config(&trial, |config| config.settings.request_retention_s = Some(600));
    assert_apply(&trial, true, "serves with configuration 1");
    let imported_id = trial.open_stream(0, 5, 2).id;
    trial.stop_node(0, Signal::KILL);
    let backup = tempfile::tempdir().unwrap();
    fs::rename(trial.get_path("data/ws0"), backup.path().join("data")).unwrap();
    drop(trial);

    let mut site = start_site(2, 0);
    let own_id = site.open_stream(0, 6, 2).id;
    site.stop_node(1, Signal::KILL);
    let directory = site.get_path("data/ws1");
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(backup.path().join("data"), &directory).unwrap();
    let excluded_names = ["ws1.own-api.pem", "slices/foreign", "file-of-a-later-version"];
    fs::create_dir_all(directory.join("slices")).unwrap();
    excluded_names.iter().for_each(|name| fs::write(directory.join(name), name).unwrap());
    let text = get_text(site.run_on_machine(1, "store import data/ws1 --yes"), true);
    let excluded_directory = text.split([' ', ',']).find(|word| word.contains("not-imported-")).unwrap();
    for name in excluded_names {
        assert!(!directory.join(name).exists(), "{name}");
        assert_eq!(fs::read_to_string(format!("{excluded_directory}/{name}")).unwrap(), name);
    }
    site.start_node(1);
    wait_until_full(&site, 1, 2);
    assert!(get_text(site.run_on_machine(1, "apply --show"), true).starts_with("# Applied configuration 0"));
    assert!(site.get_status(1).nodes.iter().all(|node| node.request_retention_s == Some(86_400)));
    for id in [imported_id, own_id] {
        assert_eq!(site.send_get(1, &format!("/v1/requests/{id}")).unwrap().status(), 200);
    }
}

#[test]
fn control_address_that_a_peer_cannot_reach_is_refused() {
    let site = start_site(2, 0);
    // With a full backlog, the kernel drops further connections, as a firewall does.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    rustix::net::listen(&listener, 0).unwrap();
    let (dial_address, port) = (listener.local_addr().unwrap(), caldera_cluster::PortReservation::new(0).unwrap());
    let _connection = std::net::TcpStream::connect(dial_address).unwrap();
    let original = ClusterConfig::load(&site.get_path("site")).unwrap();
    for (index, expected_part) in [(0, "the group would stop, because ws1"), (1, "this machine")] {
        original.save(&original.directory).unwrap();
        edit_site_config(&site, |config| {
            config.nodes[index].control.set_port(port.port);
            config.nodes[index].control_dial = Some(dial_address);
        });
        let text = get_text(site.run_on_machine(1, "apply site/cluster.toml"), false);
        assert!(text.contains(&format!("nothing has changed: {expected_part} cannot reach the control")), "{text}");
    }
    site.wait_until_serving();
}

#[test]
fn control_address_that_refuses_connections_is_refused_and_a_free_one_is_applied() {
    let site = start_site(2, 0);
    let [closed_port, new_port] = [(); 2].map(|()| caldera_cluster::PortReservation::new(0).unwrap());
    // As behind a firewall that rejects the new port.
    edit_site_config(&site, |config| {
        let node = &mut config.nodes[0];
        node.control.set_port(new_port.port);
        node.control_dial = Some((node.control.ip(), closed_port.port).into());
    });
    let text = get_text(site.run_on_machine(1, "apply site/cluster.toml"), false);
    assert!(text.contains("nothing has changed: the group would stop, because ws1 cannot reach the control"), "{text}");
    edit_site_config(&site, |config| config.nodes[0].control_dial = None);
    assert_apply(&site, true, "serves with configuration 1");
}

#[test]
fn reinstalled_machine_keeps_its_new_address_until_that_is_applied() {
    let mut site = start_site(3, 1);
    edit_site_config(&site, |config| config.settings.queue_limit = Some(200));
    assert_apply(&site, true, "serves with configuration 1");
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(&site, 2);
    let (old_address, port) = (site.load_config(2).nodes[2].api, caldera_cluster::PortReservation::new(0).unwrap());
    let _other_program = std::net::TcpListener::bind(old_address).unwrap();
    ["data/ws2", "machines/ws2"].iter().for_each(|path| fs::remove_dir_all(site.get_path(path)).unwrap());
    edit_site_config(&site, |config| config.nodes[2].api.set_port(port.port));
    run_init(&site, "");
    install_machine(&mut site, 2);
    wait_until(TIMEOUT, "ws2 has seen the older configuration", || {
        fs::read_to_string(site.get_path("ws2.log")).unwrap().contains("cannot adopt configuration 1")
    });
    assert_apply(&site, true, "serves with configuration 2");
    wait_until_full(&site, 0, 3);
    assert_eq!(site.load_config(2).nodes[2].api.port(), port.port);
}

#[test]
fn own_file_of_a_machine_that_missed_an_addition_removes_no_node() {
    let mut site = start_site(3, 1);
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(&site, 2);
    add_machine(&site, 3);
    install_machine(&mut site, 3);
    wait_until(TIMEOUT, "the new node runs", || site.send_get(3, "/health").is_ok());
    assert_apply(&site, true, "add node ws3");
    let text = get_text(site.run_on_machine(2, "apply"), false);
    assert!(text.contains("from before ws3 joined"), "{text}");
    site.start_node(2);
    wait_until_full(&site, 2, 4);
}

#[test]
fn change_whose_cables_or_api_address_do_not_work_is_refused() {
    let site = start_site(2, 0);
    let original = ClusterConfig::load(&site.get_path("site")).unwrap();
    // No interface has an address of this range, which is reserved for documentation, so no packet is sent.
    edit_site_config(&site, |config| {
        (config.settings.link_latency_us, config.settings.link_gbps) = (None, None);
        config.cables[0].b.address.set_ip([192, 0, 2, 1].into());
    });
    assert_apply(&site, false, "these cables are down: ws0 to ws1");
    original.save(&original.directory).unwrap();
    // ws0 listens on the same port.
    edit_site_config(&site, |config| config.nodes[1].api.set_ip([0, 0, 0, 0].into()));
    run_init(&site, "");
    assert_apply(&site, false, "because another program listens on");
    original.save(&original.directory).unwrap();
    edit_site_config(&site, |config| {
        let node = &mut config.nodes[1];
        std::mem::swap(&mut node.api, &mut node.control);
    });
    run_init(&site, "");
    assert_apply(&site, false, "which the API uses; move the API in an earlier change");
    site.wait_until_serving();
}

#[test]
fn failover_lasts_through_a_rotation_and_a_replacement() {
    let mut site = Site::install(3, "mesh", "standby_copies = true");
    (0..3).for_each(|index| install_machine(&mut site, index));
    site.wait_until_serving();
    wait_until_covered(&site);
    site.stop_node(2, Signal::KILL);
    wait_until(TIMEOUT, "the others serve", || site.run_on_machine(0, "failover --without ws2").status.success());
    for options in ["--rotate", "--replace ws2"] {
        run_init(&site, options);
        assert_apply(&site, true, "the group will serve without ws2");
        wait_until_reduced(&site, 2);
    }
    fs::remove_dir_all(site.get_path("data/ws2")).unwrap();
    install_machine(&mut site, 2);
    wait_until_full(&site, 2, 3);
}

#[test]
fn every_control_port_changes_while_a_machine_is_absent() {
    let mut site = start_site(3, 1);
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(&site, 2);
    let reservation = caldera_cluster::PortReservation::new(0).unwrap();
    edit_site_config(&site, |config| config.nodes.iter_mut().for_each(|node| node.control.set_port(reservation.port)));
    run_init(&site, "");
    assert_apply(&site, true, "serves with configuration 1");
    site.start_node(2);
    wait_until_full(&site, 2, 3);
}

#[test]
fn running_node_follows_missed_changes_that_give_its_api_port_to_the_control_listener() {
    let mut site = start_site(3, 1);
    site.send_signal(2, Signal::STOP);
    wait_until_reduced(&site, 2);
    let (api_port, reservation) =
        (site.load_config(2).nodes[2].api.port(), caldera_cluster::PortReservation::new(0).unwrap());
    edit_site_config(&site, |config| config.nodes[2].api.set_port(reservation.port));
    assert_apply(&site, true, "serves with configuration 1");
    edit_site_config(&site, |config| config.nodes[2].control.set_port(api_port));
    assert_apply(&site, true, "serves with configuration 2");
    site.send_signal(2, Signal::CONT);
    let url = format!("http://{}/health", ClusterConfig::load(&site.get_path("site")).unwrap().nodes[2].api);
    wait_until(TIMEOUT, "ws2 serves on its new API port", || {
        assert_eq!(site.processes[2].as_mut().unwrap().try_wait().unwrap(), None, "ws2 has exited");
        site.http.get(&url).send().is_ok_and(|response| response.status() == 200)
    });
    wait_until_full(&site, 0, 3);
}

#[test]
fn drained_node_gets_the_certificates_of_a_rotation_also_after_a_later_change() {
    let mut site = start_site(4, 1);
    get_text(site.run_on_machine(0, "drain --node ws3"), true);
    run_init(&site, "--rotate");
    assert_apply(&site, true, "load new certificates");
    wait_until(TIMEOUT, "the others accept ws3", || {
        site.run_on_machine(0, "drain --node ws3 --cancel").status.success()
    });
    wait_until_full(&site, 3, 4);

    // A refused rotation stays staged on ws3, which then misses the rotation and another change.
    run_init(&site, "--rotate");
    edit_site_config(&site, |config| config.nodes[0].settings.kernels = Some("unknown".into()));
    wait_until(TIMEOUT, "ws3 has staged the certificates", || {
        assert_apply(&site, false, "nothing has changed");
        fs::read_to_string(site.get_path("data/ws3/configuration")).unwrap().contains("staged_certificates")
    });
    wait_until_covered(&site);
    site.stop_node(3, Signal::KILL);
    wait_until_reduced(&site, 3);
    edit_site_config(&site, |config| config.nodes[0].settings.kernels = None);
    assert_apply(&site, true, "load new certificates");
    edit_site_config(&site, |config| config.settings.queue_limit = Some(9));
    assert_apply(&site, true, "settings.queue_limit");
    site.start_node(3);
    wait_until_full(&site, 3, 4);
}

#[test]
fn stopping_node_finishes_its_stream_during_a_change() {
    let mut site = start_site(3, 1);
    let mut stream = site.open_stream(2, 20, 900);
    stream.read_tokens(5).unwrap();
    site.send_signal(2, Signal::TERM);
    wait_until_reduced(&site, 2);
    edit_site_config(&site, |config| config.settings.queue_limit = Some(9));
    assert_apply(&site, true, "settings.queue_limit");
    site.finish_stream(stream);
    site.verify_outputs();
}

#[test]
fn kv_memory_that_is_too_small_for_a_running_request_is_refused() {
    let mut site = start_site(2, 0);
    let set_kv_memory = |site: &Site, mib_count| {
        edit_site_config(site, |config| config.settings.kv_memory = Some(caldera_cluster::ByteSize::mib(mib_count)));
    };
    // The prompt alone fits in 1 MiB.
    let mut stream = site.open_stream(1, 100, 4000);
    stream.read_tokens(5).unwrap();
    set_kv_memory(&site, 1);
    assert_apply(&site, false, "nothing has changed: a running request can reach 4");
    set_kv_memory(&site, 16);
    assert_apply(&site, true, "serves with configuration 1");
    site.finish_stream(stream);
    set_kv_memory(&site, 1);
    assert_apply(&site, true, "serves with configuration 2");
    site.verify_outputs();
}

#[test]
fn kv_memory_of_an_absent_node_that_is_too_small_for_a_running_request_is_refused() {
    let mut site = start_site(3, 1);
    let set_kv_memory = |site: &Site, mib_count| {
        let kv_memory = Some(caldera_cluster::ByteSize::mib(mib_count));
        edit_site_config(site, |config| config.nodes[2].settings.kv_memory = kv_memory);
    };
    site.stop_node(2, Signal::KILL);
    crate::failover::wait_until_reduced(&site, 2);
    let mut stream = site.open_stream(1, 100, 4000);
    stream.read_tokens(5).unwrap();
    set_kv_memory(&site, 1);
    assert_apply(&site, false, "tokens, and ws2 would have KV memory for");
    set_kv_memory(&site, 32);
    assert_apply(&site, true, "serves with configuration 1");
}

#[test]
#[cfg(target_os = "linux")]
fn applied_service_cores_replace_a_single_core() {
    let cores = caldera_system::SystemThread::CURRENT.list_allowed_cores();
    let settings = format!("cores = [{}]\nservice_cores = [{}]", cores[0], cores[1]);
    let mut site = Site::install(1, "mesh", &settings);
    install_machine(&mut site, 0);
    site.wait_until_serving();
    edit_site_config(&site, |config| std::mem::swap(&mut config.settings.cores, &mut config.settings.service_cores));
    assert_apply(&site, true, "settings.service_cores");
    let tasks = fs::read_dir(format!("/proc/{}/task", site.get_pid(0))).unwrap();
    let statuses = Vec::from_iter(tasks.flat_map(|task| fs::read_to_string(task.unwrap().path().join("status"))));
    for (name, core) in [("caldera", cores[0]), ("request-store", cores[0]), ("rank", cores[1])] {
        let lines = [format!("Name:\t{name}\n"), format!("Cpus_allowed_list:\t{core}\n")];
        let has_core = statuses.iter().any(|status| lines.iter().all(|line| status.contains(line)));
        assert!(has_core, "the thread {name} is not on core {core}");
    }
}

#[test]
fn applied_memory_limit_bounds_uploads() {
    use std::io::{Read, Write};
    const BODY_BYTE_COUNT: usize = 15 << 20;
    let mut site = Site::install(1, "mesh", "");
    site.edit_config(0, |config| config.settings.kv_memory = Some(caldera_cluster::ByteSize::mib(8)));
    install_machine(&mut site, 0);
    site.wait_until_serving();
    site.open_stream(0, 5, 1);
    site.edit_config(0, |config| config.settings.memory_limit = Some(caldera_cluster::ByteSize::mib(192)));
    get_text(site.run_on_machine(0, "apply"), true);
    site.wait_until_serving();
    let address = site.load_config(0).nodes[0].api;
    let head = format!(
        "POST /v1/completions HTTP/1.1\r\nHost: {address}\r\nContent-Type: application/json\r\nContent-Length: {BODY_BYTE_COUNT}\r\n\r\n"
    );
    let upload_body = |_| {
        let mut connection = std::net::TcpStream::connect(address).unwrap();
        connection.set_write_timeout(Some(TIMEOUT)).unwrap();
        connection.write_all(&[head.as_bytes(), &vec![b' '; BODY_BYTE_COUNT - 1]].concat()).map(|()| connection)
    };
    let connections = Vec::from_iter((0..16).map(upload_body).map(Result::unwrap));
    // The server also reads a body that it has refused, so only the status shows whether it has kept one.
    let is_buffered = |mut connection: &std::net::TcpStream| {
        let mut status_line = [0; 12];
        let _ = connection.write_all(b" ");
        connection.read_exact(&mut status_line).unwrap();
        status_line != *b"HTTP/1.1 429"
    };
    let buffered_count = connections.iter().filter(|connection| is_buffered(connection)).count();
    // The weights and the step's buffers take half of the limit, and a body needs as much again when it is parsed.
    assert!(
        (1..=(96 << 20) / (2 * BODY_BYTE_COUNT)).contains(&buffered_count),
        "{buffered_count} bodies were buffered"
    );
}

#[test]
fn shown_configuration_has_the_model_settings_of_the_group_on_a_node_that_lacks_them() {
    let mut site = start_site(3, 1);
    site.stop_node(2, Signal::KILL);
    wait_until_reduced(&site, 2);
    let (kv_type, model) = (site.load_config(0).settings.kv_type, site.load_config(0).settings.model);
    site.edit_config(2, |config| {
        config.settings.kv_type = Some("k8v8".into());
        config.nodes[2].settings.model.clone_from(&model);
    });
    let check_output = |site: &Site| {
        let output = site.run_on_machine(2, "apply --show");
        let config = ClusterConfig::parse(str::from_utf8(&output.stdout).unwrap()).unwrap();
        assert_eq!((&config.settings.kv_type, &config.nodes[2].settings.model), (&kv_type, &model));
        assert!(get_text(output, true).contains("settings.kv_type: \"k8v8\" -> default"));
    };
    check_output(&site);
    site.start_node(2);
    site.wait_for_problem(2, TIMEOUT, "the KV type differs");
    check_output(&site);
}
