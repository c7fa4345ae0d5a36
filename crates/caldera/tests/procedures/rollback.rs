//! The copy and the rollback of "Upgrading" in docs/operations.md. One binary plays both releases.

use super::*;

fn check_rollback(site: &mut Site, earlier_id: &str) -> u16 {
    check_rollback_after_change(site, earlier_id, |_| {})
}

/// Takes the copies, runs `change`, saves one more request, and rolls back. Checks that `earlier_id` stays, and returns
/// the status code of a read of the later request.
fn check_rollback_after_change(site: &mut Site, earlier_id: &str, change: impl FnOnce(&Site)) -> u16 {
    let indexes = 0..site.processes.len();
    let get_paths =
        |site: &Site, index: usize| ["data", "copies"].map(|name| site.get_path(&format!("{name}/ws{index}")));
    get_text(site.run_on_machine(1, "drain"), true);
    stop_nodes(site);
    for [directory, copy] in indexes.clone().map(|index| get_paths(site, index)) {
        copy_directory(&directory, &copy, &["applied-certificates", "cache", "configuration", "kv-pages", "slices"]);
    }
    start_nodes(site, indexes.clone());
    site.wait_until_serving();
    change(site);
    let later_id = complete_request(site, 1, "later", 6);

    stop_nodes(site);
    for [directory, copy] in indexes.clone().map(|index| get_paths(site, index)) {
        remove_entries(&directory, |name| !["applied-certificates", "configuration", "slices"].contains(&name));
        copy_directory(&copy, &directory, &[]);
    }
    start_nodes(site, indexes);
    site.wait_until_serving();
    assert_eq!(get_request_status_code(site, 0, earlier_id), 200);
    get_request_status_code(site, 0, &later_id)
}

/// The earlier release cannot read a store of a later format, so the steps put the copies back. Any other status code in
/// one of the setups fails this test, such as that of a rollback which leaves a later store in use.
#[test]
#[should_panic(expected = "the later requests get [404, 404, 404, 404]")]
fn known_issue_rollback_keeps_a_request_from_after_the_copies() {
    let status_codes = [
        roll_back_after_an_absence(),
        roll_back_applied_settings(),
        roll_back_several_groups(),
        roll_back_without_model_files(),
    ];
    assert!(status_codes == [200; 4], "the later requests get {status_codes:?}");
}

#[test]
fn rollback_keeps_a_request_that_an_absent_node_lacks() {
    roll_back_after_an_absence();
}

fn roll_back_after_an_absence() -> u16 {
    let mut site = Site::start(3, "mesh", "max_missing_nodes = 1");
    site.stop_node(0, Signal::INT);
    let id = complete_request(&site, 1, "earlier", 5);
    check_rollback(&mut site, &id)
}

#[test]
fn rollback_keeps_the_settings_that_were_applied_before_and_after_the_copies() {
    roll_back_applied_settings();
}

fn roll_back_applied_settings() -> u16 {
    let mut site = Site::start(2, "mesh", "");
    let id = complete_request(&site, 0, "earlier", 5);
    apply_edit(&site, |config| config.settings.request_retention_s = Some(7200));
    let status_code = check_rollback_after_change(&mut site, &id, |site| {
        apply_edit(site, |config| config.settings.threads = Some(2))
    });
    for index in 0..2 {
        let node = &site.get_status(index).nodes[index];
        assert_eq!((node.request_retention_s, node.thread_count), (Some(7200), Some(2)), "ws{index}");
    }
    status_code
}

#[test]
fn rollback_keeps_the_requests_of_several_groups() {
    roll_back_several_groups();
}

fn roll_back_several_groups() -> u16 {
    let mut site = Site::install(3, "mesh", "");
    let (store_indexes, _store_port) = add_group(&site, 3..4);
    assert!(!store_indexes.contains(&0));
    start_nodes(&mut site, 0..4);
    site.wait_until_serving();
    let id = complete_request(&site, 0, "earlier", 5);
    check_rollback(&mut site, &id)
}

#[test]
fn rollback_keeps_a_model_that_exists_only_as_slices() {
    roll_back_without_model_files();
}

fn roll_back_without_model_files() -> u16 {
    let mut site = Site::install(3, "mesh", "");
    let source_path = site.get_path("source.gguf");
    fs::rename(site.get_path("model.gguf"), &source_path).unwrap();
    (0..3)
        .for_each(|index| site.edit_config(index, |config| config.nodes[1].settings.model = Some(source_path.clone())));
    start_nodes(&mut site, 0..3);
    site.wait_until_serving();
    wait_until(TIMEOUT, "every node has its slices", || {
        site.get_status(0).nodes.iter().all(|node| node.slices.as_ref().is_some_and(|slices| slices.is_complete()))
    });
    let id = complete_request(&site, 0, "earlier", 5);
    stop_nodes(&mut site);
    fs::remove_file(source_path).unwrap();
    start_nodes(&mut site, 0..3);
    site.wait_until_serving();
    check_rollback(&mut site, &id)
}

#[test]
fn each_restore_after_a_move_of_the_data_directories_forms_a_group() {
    const KEPT_NAMES: [&str; 3] = ["applied-certificates", "configuration", "slices"];
    let mut site = Site::start(3, "mesh", "");
    let id = complete_request(&site, 1, "earlier", 5);
    let restart_nodes = |site: &mut Site, change_files: &dyn Fn(&Site, usize, &Path)| {
        stop_nodes(site);
        (0..3).for_each(|index| change_files(site, index, &site.load_config(index).get_data_directory(index)));
        start_nodes(site, 0..3);
        site.wait_until_serving();
    };
    // The first move is in a later epoch than the second.
    for (round_index, restart_count) in [4, 0].into_iter().enumerate() {
        let get_path = |site: &Site, name: &str, index| site.get_path(&format!("{name}-{round_index}-ws{index}"));
        restart_nodes(&mut site, &|site, index, directory| {
            copy_directory(directory, &get_path(site, "backup", index), &KEPT_NAMES);
        });
        (0..restart_count).for_each(|_| restart_nodes(&mut site, &|_, _, _| {}));
        restart_nodes(&mut site, &|site, index, directory| {
            let path = get_path(site, "moved", index);
            fs::rename(directory, &path).unwrap();
            site.edit_config(index, |config| config.nodes[index].settings.data_directory = Some(path));
        });
        restart_nodes(&mut site, &|site, index, directory| {
            remove_entries(directory, |name| !KEPT_NAMES.contains(&name));
            copy_directory(&get_path(site, "backup", index), directory, &[]);
        });
        assert_eq!(get_request_status_code(&site, 0, &id), 200);
    }
}
