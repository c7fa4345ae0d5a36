//! Changes of the store's nodes without `caldera apply`, as in "Changing the store's nodes" of docs/groups.md.

use std::net::SocketAddr;

use caldera_cluster::{ClusterConfig, PortReservation};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::site::{Site, TIMEOUT, get_text, wait_until};

const REFUSAL: &str = "the store last served on other nodes";

/// A site whose machines are in consecutive groups.
pub struct GroupSite {
    pub site: Site,
    store_port: PortReservation,
}

impl GroupSite {
    pub fn install(group_count: usize, group_size: usize, store_indexes: &[usize]) -> Self {
        let site = Site::install(group_count * group_size, "mesh", "");
        let cluster = Self { site, store_port: PortReservation::new(0).unwrap() };
        cluster.edit_cluster_file(|config| {
            for (index, node) in config.nodes.iter_mut().enumerate() {
                node.group = Some(format!("group-{}", index / group_size));
            }
            let mut ranks = config.list_cable_ranks().into_iter();
            config.cables.retain(|_| ranks.next().is_some_and(|(a, b)| a / group_size == b / group_size));
            cluster.assign_stores(config, store_indexes);
        });
        get_text(cluster.site.run_command("init --output site --accept-stale-stores"), true);
        cluster
    }

    fn edit_cluster_file(&self, edit: impl FnOnce(&mut ClusterConfig)) {
        let mut config = ClusterConfig::load(&self.site.get_path("site")).unwrap();
        edit(&mut config);
        config.save(&config.directory).unwrap();
    }

    fn assign_stores(&self, config: &mut ClusterConfig, indexes: &[usize]) {
        for (index, node) in config.nodes.iter_mut().enumerate() {
            node.store = indexes.contains(&index).then(|| SocketAddr::new(node.control.ip(), self.store_port.port));
        }
    }

    pub fn start_nodes(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.site.start_node(index));
    }

    pub fn stop_nodes(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| _ = self.site.stop_node(index, Signal::INT));
    }

    pub fn wait_for_whole_store(&self, index: usize) {
        self.site.wait_until_serving();
        self.wait_for_store_members(index);
    }

    fn wait_for_store_members(&self, index: usize) {
        wait_until(TIMEOUT, "the store has all its nodes", || {
            self.site.is_healthy(index)
                && self.site.get_status(index).store.is_some_and(|store| store.absent_nodes.is_empty())
        });
    }

    /// Returns the path of the saved request. It retries, since an epoch may be ending.
    pub fn save_request(&self, index: usize) -> String {
        let mut id = None;
        wait_until(TIMEOUT, "a request is acknowledged", || {
            let response = self.site.send_completion(index, &json!({"prompt": [5, 6, 7], "max_tokens": 2}));
            id = response.json::<Value>().unwrap()["id"].as_str().map(str::to_owned);
            id.is_some()
        });
        format!("/v1/requests/{}", id.unwrap())
    }

    fn delete_request(&self, index: usize, path: &str) {
        assert_eq!(self.site.http.delete(self.site.get_url(index, path)).send().unwrap().status(), 200);
    }

    pub fn get_status_code(&self, index: usize, path: &str) -> u16 {
        self.site.send_get(index, path).unwrap().status().as_u16()
    }

    fn wait_for_refusal(&self, index: usize) {
        wait_until(TIMEOUT, REFUSAL, || {
            String::from_utf8_lossy(&self.site.run_on_machine(index, "status").stdout).contains(REFUSAL)
        });
    }
}

#[test]
fn removal_of_a_group_waits_for_the_steps_that_keep_every_write() {
    let mut cluster = GroupSite::install(2, 2, &[0, 1, 3]);
    cluster.start_nodes(&[0, 1, 2, 3]);
    cluster.wait_for_whole_store(0);
    let deleted_path = cluster.save_request(0);
    cluster.stop_nodes(&[3]);
    let later_path = cluster.save_request(0);
    cluster.delete_request(0, &deleted_path);
    cluster.stop_nodes(&[0, 1, 2]);

    let (removal, file_path) =
        ("init --output site --remove ws0 --remove ws1", cluster.site.get_path("site/cluster.toml"));
    let original_text = std::fs::read_to_string(&file_path).unwrap();
    assert!(get_text(cluster.site.run_command(removal), false).contains("Each change must keep 2 of its nodes"));
    assert_eq!(std::fs::read_to_string(&file_path).unwrap(), original_text);
    get_text(cluster.site.run_command(&format!("{removal} --accept-stale-stores")), true);
    cluster.start_nodes(&[2, 3]);
    cluster.wait_for_refusal(3);
    assert_eq!([&later_path, &deleted_path].map(|path| cluster.get_status_code(3, path)), [503; 2]);
    cluster.stop_nodes(&[2, 3]);

    std::fs::write(&file_path, original_text).unwrap();
    cluster.edit_cluster_file(|config| cluster.assign_stores(config, &[1, 2, 3]));
    get_text(cluster.site.run_command("init --output site"), true);
    cluster.start_nodes(&[1, 2, 3]);
    cluster.wait_for_store_members(3);
    cluster.stop_nodes(&[1, 2, 3]);
    get_text(cluster.site.run_command(removal), true);
    cluster.start_nodes(&[2, 3]);
    cluster.site.wait_until_serving();
    assert_eq!([&later_path, &deleted_path].map(|path| cluster.get_status_code(2, path)), [200, 404]);
}

#[test]
fn node_serves_no_second_store_until_the_operator_accepts_it() {
    let mut cluster = GroupSite::install(3, 1, &[0, 1, 2]);
    cluster.start_nodes(&[0, 1, 2]);
    cluster.wait_for_whole_store(0);
    let path = cluster.save_request(0);
    cluster.edit_cluster_file(|config| cluster.assign_stores(config, &[0]));
    get_text(cluster.site.run_command("init --output site"), false);
    get_text(cluster.site.run_command("init --output site --accept-stale-stores"), true);
    cluster.stop_nodes(&[0]);
    cluster.start_nodes(&[0]);
    cluster.wait_for_refusal(0);
    assert_eq!(cluster.site.send_completion(0, &json!({"prompt": [5], "max_tokens": 1})).status(), 503);

    cluster.stop_nodes(&[1, 2]);
    get_text(cluster.site.run_on_machine(0, "failover --accept-stale-stores"), true);
    for _ in 0..2 {
        cluster.site.wait_until_serving();
        assert_eq!(cluster.get_status_code(0, &path), 200);
        cluster.stop_nodes(&[0]);
        cluster.start_nodes(&[0]);
    }
}

#[test]
fn node_that_had_no_store_does_not_serve_an_empty_one() {
    let mut cluster = GroupSite::install(2, 1, &[0]);
    cluster.start_nodes(&[0, 1]);
    cluster.site.wait_until_serving();
    let path = cluster.save_request(1);
    cluster.stop_nodes(&[0, 1]);
    get_text(cluster.site.run_command("init --output site --remove ws0 --accept-stale-stores"), true);
    cluster.start_nodes(&[1]);
    cluster.wait_for_refusal(1);
    assert_eq!(cluster.get_status_code(1, &path), 503);
}

#[test]
fn failed_save_of_the_store_nodes_is_repeated_with_and_without_a_store() {
    let mut cluster = GroupSite::install(2, 1, &[0]);
    let paths = [0, 1].map(|index| cluster.site.get_path(&format!("data/ws{index}/store-nodes")));
    // No file can replace a directory.
    paths.iter().for_each(|path| std::fs::create_dir_all(path).unwrap());
    cluster.start_nodes(&[0, 1]);
    cluster.site.wait_until_serving();
    for (index, path) in paths.iter().enumerate() {
        wait_until(TIMEOUT, "a save has failed", || {
            let log = std::fs::read_to_string(cluster.site.get_path(&format!("ws{index}.log"))).unwrap();
            log.lines().any(|line| line.contains("cannot write") && line.contains("store-nodes"))
        });
        std::fs::remove_dir(path).unwrap();
    }
    wait_until(TIMEOUT, "both nodes have saved the file", || paths.iter().all(|path| path.is_file()));
}

#[test]
fn no_group_has_a_majority_of_the_store_after_growth_to_three_groups() {
    for (group_size, max_missing_count, expected_count) in [(1, 0, 3), (2, 0, 3), (3, 1, 3), (5, 2, 5)] {
        let site = Site::install(group_size, "mesh", &format!("max_missing_nodes = {max_missing_count}"));
        for group_index in [1, 2] {
            let indexes = group_index * group_size..(group_index + 1) * group_size;
            let additions = String::from_iter(indexes.map(|index| format!(" --add ws{index}=127.0.0.{index}")));
            get_text(site.run_command(&format!("init --output site --group group-{group_index}{additions}")), true);
        }
        let store_nodes = ClusterConfig::load(&site.get_path("site")).unwrap().select_store().nodes;
        assert_eq!(store_nodes.len(), expected_count);
        for name in ["group-0", "group-1", "group-2"] {
            let own_count = store_nodes.iter().filter(|node| node.get_group_name() == name).count();
            assert!(2 * own_count < store_nodes.len(), "{name} has a majority of the store: {store_nodes:?}");
        }
    }
}

#[test]
fn cluster_grows_again_after_the_removal_of_a_group() {
    let site = GroupSite::install(2, 3, &[0, 1, 2]).site;
    get_text(site.run_command("init --output site --remove ws3 --remove ws4 --remove ws5"), true);
    let text = get_text(site.run_command("init --output site --group other --add ws6=127.0.0.6"), true);
    assert!(text.contains("The store is on ws1, ws2, ws6."), "{text}");
}
