//! `caldera store import` only adds requests.

use std::collections::BTreeMap;

use super::*;

fn exchange_installations(site: &Site) {
    for name in ["site", "data"] {
        let [path, other_path, temporary_path] =
            ["", "other-", "temporary-"].map(|prefix| site.get_path(&format!("{prefix}{name}")));
        for (source, target) in [(&path, &temporary_path), (&other_path, &path), (&temporary_path, &other_path)] {
            fs::rename(source, target).unwrap();
        }
    }
}

/// Stops the nodes, and makes `site` and `data` those of a new installation.
fn create_other_installation(site: &mut Site) {
    stop_nodes(site);
    ["other-site", "other-data"].into_iter().for_each(|name| fs::create_dir(site.get_path(name)).unwrap());
    fs::copy(site.get_path("site/cluster.toml"), site.get_path("other-site/cluster.toml")).unwrap();
    exchange_installations(site);
    get_text(site.run_command("init --output site"), true);
}

/// Gives ws1 a copy of its directory in the other installation, imports that, and starts the nodes.
fn import_other_directory(site: &mut Site) {
    replace_node_directory(site, 1, "other-data/ws1");
    import_node_directory(site, 1);
    start_nodes(site, 0..2);
    site.wait_until_serving();
}

#[test]
fn imported_request_does_not_take_the_idempotency_key_of_the_group() {
    let mut site = Site::start(2, "mesh", "");
    let own_ids = ["job-1", "job-2"].map(|key| complete_request(&site, 0, key, 5));
    create_other_installation(&mut site);
    // This installation gets the higher epoch counter.
    for _ in 0..4 {
        stop_nodes(&mut site);
        start_nodes(&mut site, 0..2);
        site.wait_until_serving();
    }
    let imported_ids = ["job-1", "job-2"].map(|key| complete_request(&site, 0, key, 6));
    stop_nodes(&mut site);
    exchange_installations(&site);
    import_other_directory(&mut site);

    assert_eq!(complete_request(&site, 1, "job-1", 5), own_ids[0]);
    get_text(site.run_on_machine(0, &format!("requests delete {} {}", own_ids[0], imported_ids[1])), true);
    let status_codes = [own_ids, imported_ids].map(|ids| ids.map(|id| get_request_status_code(&site, 0, &id)));
    assert_eq!(status_codes, [[404, 200], [200, 404]]);
}

#[test]
fn deletion_in_another_installation_does_not_erase_the_request_of_the_group() {
    let mut site = Site::start(2, "mesh", "");
    let own_id = complete_request(&site, 0, "own", 5);
    create_other_installation(&mut site);
    import_other_directory(&mut site);
    get_text(site.run_on_machine(0, &format!("requests delete {own_id}")), true);
    let imported_id = complete_request(&site, 0, "other", 6);
    stop_nodes(&mut site);
    exchange_installations(&site);
    import_other_directory(&mut site);
    assert_eq!([own_id, imported_id].map(|id| get_request_status_code(&site, 0, &id)), [200, 200]);
}

/// Imports the directory of ws`index` in place.
fn import_node_directory(site: &Site, index: usize) {
    get_text(site.run_on_machine(index, &format!("store import data/ws{index} --yes")), true);
}

/// Replaces the data directory of ws`index` with a copy of `source_path`.
fn replace_node_directory(site: &Site, index: usize, source_path: &str) {
    let directory = site.get_path(&format!("data/ws{index}"));
    directory.exists().then(|| fs::remove_dir_all(&directory).unwrap());
    copy_directory(&site.get_path(source_path), &directory, &["cache"]);
}

#[test]
fn imported_deletion_erases_the_imported_copy_in_any_order() {
    let mut site = Site::start(2, "mesh", "");
    let ids = ["deleted", "kept"].map(|key| complete_request(&site, 0, key, 5));
    stop_nodes(&mut site);
    copy_directory(&site.get_path("data/ws0"), &site.get_path("stale"), &["cache"]);
    start_nodes(&mut site, 0..2);
    site.wait_until_serving();
    get_text(site.run_on_machine(0, &format!("requests delete {}", ids[0])), true);
    create_other_installation(&mut site);

    // Each inner slice has the directories of one merge.
    let (stale, current) = ((0, "stale"), (1, "other-data/ws1"));
    let orders: [&[&[(usize, &str)]]; 3] = [&[&[stale, current]], &[&[stale], &[current]], &[&[current], &[stale]]];
    for merges in orders {
        remove_entries(&site.get_path("data"), |_| true);
        let mut status_codes = [0; 2];
        for &sources in merges {
            for &(index, source_path) in sources {
                replace_node_directory(&site, index, source_path);
                import_node_directory(&site, index);
            }
            start_nodes(&mut site, 0..2);
            site.wait_until_serving();
            status_codes = ids.each_ref().map(|id| get_request_status_code(&site, 0, id));
            stop_nodes(&mut site);
        }
        assert_eq!(status_codes, [404, 200], "{merges:?}");
    }
}

#[test]
fn imported_deletion_does_not_erase_the_imported_copy_of_a_request_of_the_group() {
    let mut site = Site::start(3, "mesh", "");
    let own_id = complete_request(&site, 0, "own", 5);
    create_other_installation(&mut site);
    replace_node_directory(&site, 0, "other-data/ws0");
    import_node_directory(&site, 0);
    copy_directory(&site.get_path("data/ws0"), &site.get_path("stale"), &["cache"]);
    start_nodes(&mut site, 0..3);
    site.wait_until_serving();
    get_text(site.run_on_machine(0, &format!("requests delete {own_id}")), true);
    stop_nodes(&mut site);
    exchange_installations(&site);
    // The leader's directory is already imported.
    replace_node_directory(&site, 0, "stale");
    replace_node_directory(&site, 1, "other-data/ws1");
    import_node_directory(&site, 1);
    start_nodes(&mut site, 0..3);
    site.wait_until_serving();
    assert_eq!(get_request_status_code(&site, 0, &own_id), 200);
}

#[test]
fn node_erases_the_store_copy_of_an_interrupted_review() {
    let mut site = Site::install(1, "mesh", "");
    let copy_path = site.get_path("data/ws0/requests.import");
    fs::create_dir_all(&copy_path).unwrap();
    fs::write(copy_path.join("requests.sqlite3"), "client text").unwrap();
    start_nodes(&mut site, 0..1);
    site.wait_until_serving();
    assert!(!copy_path.exists(), "{} still exists", copy_path.display());
}

#[test]
fn review_leaves_the_store_of_an_earlier_release_unchanged() {
    let site = Site::install(1, "mesh", "");
    let (fixture, directory) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.5.0/replies"), site.get_path("data/ws0"));
    copy_directory(&fixture, &directory, &[]);
    let hash_files = || {
        let paths =
            directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).filter(|path| !path.ends_with("lock"));
        BTreeMap::from_iter(
            paths.map(|path| (path.clone(), caldera_cluster::formation::hash_bytes(&fs::read(path).unwrap()))),
        )
    };
    let expected_hashes = hash_files();
    let first_call: Value =
        fs::read_to_string(fixture.join("expected.jsonl")).unwrap().lines().next().unwrap().parse().unwrap();
    let text = get_text(site.run_on_machine(0, "store import data/ws0"), false);
    assert!(text.contains("nothing was imported") && text.contains(first_call["ids"][0].as_str().unwrap()), "{text}");
    assert_eq!(hash_files(), expected_hashes);
}

#[test]
fn import_continues_after_a_crash_between_the_renames_of_its_databases() {
    let mut site = Site::start(2, "mesh", "");
    let own_id = complete_request(&site, 0, "own", 5);
    create_other_installation(&mut site);
    import_other_directory(&mut site);
    get_text(site.run_on_machine(0, &format!("requests delete {own_id}")), true);
    let imported_id = complete_request(&site, 0, "other", 6);
    stop_nodes(&mut site);
    exchange_installations(&site);
    let directory = site.get_path("other-data/ws1");
    fs::copy(directory.join("requests.sqlite3"), directory.join("requests.image")).unwrap();
    fs::rename(directory.join("requests.sqlite3"), directory.join("requests.replaced-0")).unwrap();
    import_other_directory(&mut site);
    assert_eq!([own_id, imported_id].map(|id| get_request_status_code(&site, 0, &id)), [200, 200]);
}
