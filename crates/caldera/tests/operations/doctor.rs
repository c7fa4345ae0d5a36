//! `caldera doctor` passes only a node that can start, and only a full group.

use caldera_cluster::{ClusterConfig, PortReservation};
use rustix::process::Signal;

use crate::divergence::start_membership_as_first_node;
use crate::failover::{start_site, wait_until_reduced};
use crate::site::*;

#[test]
fn local_check_fails_for_each_file_that_stops_the_node() {
    let site = Site::install(1, "mesh", "");
    std::fs::remove_file(site.get_path("site/bundles/ws0/certificates/ws0.api.key")).unwrap();
    let valid_config = site.load_config(0);
    let check_failure = |edit: fn(&mut ClusterConfig), expected_part: &str| {
        site.edit_config(0, edit);
        let text = get_text(site.run_on_machine(0, "doctor --local"), false);
        assert!(text.lines().any(|line| line.starts_with("FAIL") && line.contains(expected_part)), "{text}");
        valid_config.save(&valid_config.directory).unwrap();
    };
    check_failure(|config| _ = config.api.insert("tls".into(), true.into()), "ws0.api.key");
    check_failure(
        |config| config.settings.model_sha256 = Some([("model.gguf".into(), "0".repeat(64))].into()),
        "model_sha256",
    );
    check_failure(|config| config.settings.chat_template = Some("absent.jinja".into()), "absent.jinja");
    get_text(site.run_on_machine(0, "doctor --local"), true);

    let mut header = [0; 100];
    header[60..72].copy_from_slice(b"\0\0\0\x63\0\0\0\0CAL\x63");
    std::fs::create_dir_all(site.get_path("data/ws0")).unwrap();
    std::fs::write(site.get_path("data/ws0/requests.sqlite3"), header).unwrap();
    check_failure(|_| {}, " 99");
}

#[test]
fn check_warns_only_about_a_single_store() {
    for (machine_count, is_warning_expected) in [(1, true), (2, false)] {
        let text = get_text(Site::install(machine_count, "mesh", "").run_on_machine(0, "doctor --local"), true);
        assert_eq!(text.contains("warn  store: only ws0 saves requests"), is_warning_expected, "{text}");
    }
}

#[test]
fn group_check_fails_while_two_nodes_are_not_connected() {
    for max_missing_count in 0..2 {
        let (mut site, closed_port) = (start_site(3, "mesh", max_missing_count), PortReservation::new(0).unwrap());
        site.stop_node(2, Signal::KILL);
        site.edit_config(2, |config| config.nodes[1].control_dial = Some(([127, 0, 0, 1], closed_port.port).into()));
        site.start_node(2);
        wait_until(TIMEOUT, "the status names the connection", || {
            let status = site.get_status(0);
            status.problem.or(status.warning).is_some_and(|text| text.contains("not connected: ws1 to ws2"))
        });
        if max_missing_count == 1 {
            wait_until_reduced(&site, 2);
        }
        let text = get_text(site.run_on_machine(0, "doctor"), false);
        assert!(text.contains("FAIL  group: ") && !text.contains("all nodes are in one epoch"), "{text}");
    }
}

#[test]
fn failed_load_of_standby_copies_fails_the_check_and_is_in_the_status() {
    let mut site = Site::install(2, "mesh", "");
    let _node =
        start_membership_as_first_node(&site, |report| report.standby_problem = Some("model.gguf is damaged".into()));
    site.start_node(1);
    site.wait_for_problem(1, TIMEOUT, "loading: ws0");
    assert!(site.get_status(1).warning.is_some_and(|text| text.starts_with("ws0 ") && text.ends_with("is damaged")));
    let text = get_text(site.run_on_machine(1, "doctor"), false);
    assert!(text.contains("FAIL  ws0: cannot load the standby copies: model.gguf is damaged"), "{text}");
}

#[test]
fn status_and_doctor_name_differing_retentions() {
    let mut site = Site::start(2, "mesh", "");
    assert!(!get_text(site.run_on_machine(0, "status"), true).contains("request_retention_s"));
    site.stop_node(1, Signal::TERM);
    site.edit_config(1, |config| config.settings.request_retention_s = Some(60));
    site.start_node(1);
    site.wait_until_serving();
    for command in ["status", "doctor"] {
        let text = get_text(site.run_on_machine(0, command), true);
        assert!(text.contains("request_retention_s differs (86400 on ws0, 60 on ws1)"), "{text}");
    }
}
