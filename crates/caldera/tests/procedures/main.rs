//! What data directories hold after an outage, and after the manual's procedures that copy, import or retire them.
#![cfg(target_os = "linux")]

mod fenced_machine;
mod growth;
mod import;
mod outage;
mod rollback;
mod several_groups;
#[allow(dead_code)]
#[path = "../operations/site.rs"]
mod site;

use std::fs;
use std::path::Path;

use caldera_cluster::{ClusterConfig, PortReservation};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::site::*;

fn start_nodes(site: &mut Site, indexes: impl IntoIterator<Item = usize>) {
    for index in indexes {
        site.processes.resize_with(site.processes.len().max(index + 1), || None);
        site.start_node(index);
    }
}

fn stop_nodes(site: &mut Site) {
    for index in 0..site.processes.len() {
        site.processes[index].is_some().then(|| site.stop_node(index, Signal::INT));
    }
}

/// Returns the ID of the completed request. It retries, since an epoch may be ending.
fn complete_request(site: &Site, index: usize, idempotency_key: &str, prompt_token: u32) -> String {
    let mut id = None;
    wait_until(TIMEOUT, "a request completes", || {
        let request = site.http.post(site.get_url(index, "/v1/completions")).header("Idempotency-Key", idempotency_key);
        let response = request.json(&json!({"prompt": [prompt_token], "max_tokens": 2})).send().unwrap();
        assert!(!response.status().is_client_error(), "{:?}", response.text());
        id = response.json::<Value>().unwrap()["id"].as_str().map(str::to_owned);
        id.is_some()
    });
    id.unwrap()
}

/// Edits the administrator's cluster file, and applies it.
fn apply_edit(site: &Site, edit: impl FnOnce(&mut ClusterConfig)) {
    let mut config = ClusterConfig::load(&site.get_path("site")).unwrap();
    edit(&mut config);
    config.save(&config.directory).unwrap();
    get_text(site.run_command("apply site/cluster.toml --config site/cluster.toml"), true);
    site.wait_until_serving();
}

fn get_request_status_code(site: &Site, index: usize, id: &str) -> u16 {
    site.send_get(index, &format!("/v1/requests/{id}")).unwrap().status().as_u16()
}

/// Copies the entries of `source` into `target`, except those in `excluded_names`.
fn copy_directory(source: &Path, target: &Path, excluded_names: &[&str]) {
    fs::create_dir_all(target).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        match target.join(entry.file_name()) {
            path if excluded_names.iter().any(|name| path.ends_with(name)) => {}
            path if entry.path().is_dir() => copy_directory(&entry.path(), &path, &[]),
            path => _ = fs::copy(entry.path(), path).unwrap(),
        }
    }
}

/// Removes the entries of `directory` whose name `is_selected`.
fn remove_entries(directory: &Path, is_selected: impl Fn(&str) -> bool) {
    for entry in directory.read_dir().unwrap().map(Result::unwrap) {
        if is_selected(entry.file_name().to_str().unwrap()) {
            if entry.path().is_dir() { fs::remove_dir_all(entry.path()) } else { fs::remove_file(entry.path()) }
                .unwrap();
        }
    }
}

/// Runs `caldera init` with `options`, and with `--add` for each of `indexes`.
fn add_machines(site: &Site, indexes: impl IntoIterator<Item = usize>, options: &str) {
    let first_ip = site.load_config(0).nodes[0].control.ip().to_string();
    let network = first_ip.rsplit_once('.').unwrap().0;
    let additions =
        String::from_iter(indexes.into_iter().map(|index| format!(" --add ws{index}={network}.{}", index + 1)));
    let command = format!("init --output site --cable-network {network}.128{additions} {options}");
    get_text(site.run_command(command.trim()), true);
}

/// Makes the new machines `indexes` a second group. Returns the indexes of the nodes with a store, and its port.
fn add_group(site: &Site, indexes: impl IntoIterator<Item = usize>) -> (Vec<usize>, PortReservation) {
    add_named_group(site, indexes, "group-1")
}

fn add_named_group(site: &Site, indexes: impl IntoIterator<Item = usize>, name: &str) -> (Vec<usize>, PortReservation) {
    add_machines(site, indexes, &format!("--group {name}"));
    // `caldera init` takes the port after the control port, which no test has reserved.
    let store_port = PortReservation::new(0).unwrap();
    let mut config = ClusterConfig::load(&site.get_path("site")).unwrap();
    config.nodes.iter_mut().flat_map(|node| &mut node.store).for_each(|address| address.set_port(store_port.port));
    config.save(&config.directory).unwrap();
    get_text(site.run_command("init --output site"), true);
    ((0..config.nodes.len()).filter(|&index| config.nodes[index].store.is_some()).collect(), store_port)
}
