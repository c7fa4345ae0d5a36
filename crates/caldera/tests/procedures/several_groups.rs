//! "Backup and rollback" and "Changing the model" in docs/groups.md.

use super::*;

/// Returns two groups of two machines, of which ws2 has no store. No node runs.
fn install_groups() -> (Site, Vec<usize>, PortReservation) {
    let site = Site::install(2, "mesh", "");
    let (store_indexes, store_port) = add_group(&site, 2..4);
    assert_eq!(store_indexes, [0, 1, 3]);
    (site, store_indexes, store_port)
}

#[test]
fn backup_of_the_store_nodes_restores_requests_and_keys_also_after_the_loss_of_every_disk() {
    let (mut site, store_indexes, _store_port) = install_groups();
    start_nodes(&mut site, 0..4);
    site.wait_until_serving();
    let earlier_id = complete_request(&site, 2, "earlier", 5);
    let earlier_key = create_key(&site, 0, "alice");
    let get_paths = |site: &Site, index| ["data", "copies"].map(|name| site.get_path(&format!("{name}/ws{index}")));
    store_indexes.iter().for_each(|&index| _ = site.stop_node(index, Signal::INT));
    for &index in &store_indexes {
        let [directory, copy] = get_paths(&site, index);
        copy_directory(&directory, &copy, &["cache", "configuration", "kv-pages", "slices"]);
    }
    start_nodes(&mut site, store_indexes.iter().copied());
    site.wait_until_serving();

    for is_every_disk_lost in [false, true] {
        let later_key = create_key(&site, 0, "bob");
        get_text(site.run_on_machine(2, &format!("requests delete {earlier_id}")), true);
        stop_nodes(&mut site);
        if is_every_disk_lost {
            fs::remove_dir_all(site.get_path("data")).unwrap();
        }
        for &index in &store_indexes {
            let [directory, copy] = get_paths(&site, index);
            fs::create_dir_all(&directory).unwrap();
            remove_entries(&directory, |name| name != "slices" && name != "configuration");
            copy_directory(&copy, &directory, &[]);
        }
        start_nodes(&mut site, 0..4);
        site.wait_until_serving();
        assert!(get_text(site.run_on_machine(2, "requests list"), true).contains(&earlier_id));
        assert_eq!([&earlier_key, &later_key].map(|key| get_status_code(&site, 2, "/v1/requests", key)), [200, 401]);
    }
}

/// Puts the model `name` on the last machine of each group, and writes the bundles.
fn set_model(site: &Site, name: &str) {
    let mut config = ClusterConfig::load(&site.get_path("site")).unwrap();
    config.settings.model = Some(site.get_path(&format!("absent/{name}")));
    [1, 3].into_iter().for_each(|index| config.nodes[index].settings.model = Some(site.get_path(name)));
    config.save(&config.directory).unwrap();
    get_text(site.run_command("init --output site"), true);
}

#[test]
fn model_changes_in_every_group_and_finished_requests_still_replay() {
    let (mut site, _, _store_port) = install_groups();
    set_model(&site, "model.gguf");
    start_nodes(&mut site, 0..4);
    site.wait_until_serving();
    let mut earlier_stream = site.open_stream(2, 5, 20);
    earlier_stream.read_tokens(20).unwrap();

    get_text(site.run_command("generate-model new.gguf --shape tiny --seed 7"), true);
    get_text(site.run_on_machine(2, "drain"), true);
    set_model(&site, "new.gguf");
    stop_nodes(&mut site);
    start_nodes(&mut site, 0..4);
    site.wait_until_serving();

    let earlier_ids = earlier_stream.token_ids.clone();
    earlier_stream.token_ids.truncate(1);
    site.resume_stream(0, &mut earlier_stream);
    earlier_stream.read_tokens(20).unwrap();
    assert_eq!(earlier_stream.token_ids, earlier_ids);
    for name in ["group-0", "group-1"] {
        get_text(site.run_on_machine(0, &format!("drain --group {name}")), true);
        let stream = site.open_stream(2, 5, 20);
        site.finish_stream(stream);
        get_text(site.run_on_machine(0, &format!("drain --group {name} --cancel")), true);
    }
    stop_nodes(&mut site);
    // `verify_outputs` reads this path.
    fs::rename(site.get_path("new.gguf"), site.get_path("model.gguf")).unwrap();
    site.verify_outputs();
}

#[test]
fn import_into_a_node_without_a_store_is_refused_until_it_has_a_store_address() {
    let (mut site, _, store_port) = install_groups();
    start_nodes(&mut site, 0..4);
    site.wait_until_serving();
    let own_id = complete_request(&site, 2, "own", 5);
    stop_nodes(&mut site);
    let (directory, fixture) =
        (site.get_path("data/ws2"), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.5.0/replies"));
    fs::remove_dir_all(&directory).unwrap();
    copy_directory(&fixture, &directory, &[]);
    let command = format!("store import {} --yes", directory.display());
    let message = get_text(site.run_on_machine(2, &command), false);
    assert!(message.contains("ws2 has no store address") && message.contains("move or add one"), "{message}");

    let mut config = ClusterConfig::load(&site.get_path("site")).unwrap();
    config.nodes[2].store = Some((config.nodes[2].control.ip(), store_port.port).into());
    config.nodes[3].store = None;
    config.save(&config.directory).unwrap();
    get_text(site.run_command("init --output site"), true);
    get_text(site.run_on_machine(2, &command), true);
    fs::remove_dir_all(site.get_path("data/ws3")).unwrap();
    start_nodes(&mut site, 0..4);
    site.wait_until_serving();
    let first_call: Value =
        fs::read_to_string(fixture.join("expected.jsonl")).unwrap().lines().next().unwrap().parse().unwrap();
    let expected_ids = [own_id.as_str(), first_call["ids"][0].as_str().unwrap()];
    wait_until(TIMEOUT, "the group lists its own and the imported request", || {
        let listing = String::from_utf8(site.run_on_machine(0, "requests list").stdout).unwrap();
        expected_ids.iter().all(|id| listing.contains(id))
    });
}
