//! "Growing from one group" in docs/groups.md.

use super::*;

/// Steps 3 and 4, for the first `old_count` of `machine_count` machines.
fn start_grown_cluster(site: &mut Site, store_indexes: &[usize], old_count: usize, machine_count: usize) {
    let former_indexes = Vec::from_iter((0..old_count).filter(|index| !store_indexes.contains(index)));
    start_nodes(site, (0..machine_count).filter(|index| !former_indexes.contains(index)));
    wait_until(TIMEOUT, "the store serves", || site.run_on_machine(store_indexes[0], "requests list").status.success());
    for index in former_indexes {
        let is_named =
            |name: &str| ["requests.", "api-keys.", "merged-epoch"].iter().any(|prefix| name.starts_with(prefix));
        remove_entries(&site.get_path(&format!("data/ws{index}")), is_named);
        site.start_node(index);
    }
    site.wait_until_serving();
}

#[test]
fn growth_keeps_the_store_on_machines_that_have_run() {
    let mut site = Site::start(2, "mesh", "");
    let id = complete_request(&site, 0, "job", 5);
    get_text(site.run_on_machine(0, "drain"), true);
    stop_nodes(&mut site);
    add_machines(&site, 2..4, "");
    let (store_indexes, _store_port) = add_group(&site, 4..5);
    start_grown_cluster(&mut site, &store_indexes, 2, 5);
    assert_eq!(get_request_status_code(&site, 4, &id), 200);
}

#[test]
fn nodes_with_an_applied_configuration_accept_a_new_group() {
    let mut site = Site::start(2, "mesh", "");
    apply_edit(&site, |config| config.settings.request_retention_s = Some(7200));
    stop_nodes(&mut site);
    let (store_indexes, _store_port) = add_group(&site, 2..3);
    start_grown_cluster(&mut site, &store_indexes, 2, 3);
    let id = complete_request(&site, 2, "job", 5);
    assert_eq!(get_request_status_code(&site, 0, &id), 200);
}

#[test]
fn cluster_that_grew_to_three_groups_serves_its_requests_without_the_first() {
    let mut site = Site::start(2, "mesh", "");
    let first_id = complete_request(&site, 0, "first", 5);
    stop_nodes(&mut site);
    let (store_indexes, _store_port) = add_group(&site, 2..4);
    start_grown_cluster(&mut site, &store_indexes, 2, 4);
    let second_id = complete_request(&site, 0, "second", 6);
    stop_nodes(&mut site);
    let (store_indexes, _store_port) = add_named_group(&site, 4..6, "group-2");
    start_grown_cluster(&mut site, &store_indexes, 2, 6);
    (0..2).for_each(|index| _ = site.stop_node(index, Signal::KILL));
    complete_request(&site, 4, "third", 7);
    assert_eq!([first_id, second_id].map(|id| get_request_status_code(&site, 4, &id)), [200; 2]);
}

/// Four of six nodes form a group, and they must include a node that keeps its store.
#[test]
fn growth_keeps_a_deletion_of_the_old_nodes_that_leave_the_store() {
    let mut site = Site::start(6, "mesh", "max_missing_nodes = 2");
    let ids = ["deleted", "kept"].map(|key| complete_request(&site, 0, key, 5));
    (4..6).for_each(|index| _ = site.stop_node(index, Signal::INT));
    let command = format!("requests delete {}", ids[0]);
    wait_until(TIMEOUT, "a reduced group deletes", || site.run_on_machine(0, &command).status.success());
    stop_nodes(&mut site);
    let (store_indexes, _store_port) = add_group(&site, 6..11);
    start_grown_cluster(&mut site, &store_indexes, 6, 11);
    assert_eq!(ids.map(|id| get_request_status_code(&site, 5, &id)), [404, 200]);
}
