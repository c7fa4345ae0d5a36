//! Groups whose model is on one node only.

mod changes;
mod subgroups;

use std::fs;
use std::path::PathBuf;

use caldera_cluster::SliceStatus;
use rustix::process::Signal;

use crate::memory_errors::{NodeMemory, find_output_weight, send_until_acknowledged};
use crate::site::*;

const SOURCE_INDEX: usize = 1;

/// Only the source has a file at its model path, and at its draft model path if `has_draft_model`.
fn start_with_one_copy(shape: &str, machine_count: usize, topology: &str, has_draft_model: bool) -> Site {
    start_site_with_one_copy(Site::install_with_shape(shape, machine_count, topology, ""), has_draft_model)
}

fn start_site_with_one_copy(mut site: Site, has_draft_model: bool) -> Site {
    let machine_count = site.processes.len();
    fs::copy(site.get_path("model.gguf"), site.get_path("source.gguf")).unwrap();
    for index in 0..machine_count {
        site.edit_config(index, |config| {
            for (settings, name) in
                [(&mut config.settings, "absent.gguf"), (&mut config.nodes[SOURCE_INDEX].settings, "source.gguf")]
            {
                settings.model = Some(site.get_path(name));
                settings.draft_model = has_draft_model.then(|| site.get_path(name));
            }
        });
    }
    site.start_node(0);
    wait_until(TIMEOUT, "the node says what it waits for", || {
        let get_problem = || site.get_status(0).nodes[0].slices.clone()?.problem;
        site.send_get(0, "/health").is_ok() && get_problem().is_some_and(|problem| problem.contains("absent.gguf"))
    });
    (1..machine_count).for_each(|index| site.start_node(index));
    wait_for_slices(&site);
    site
}

fn wait_for_slices(site: &Site) -> Vec<SliceStatus> {
    site.wait_until_serving();
    let mut statuses = Vec::new();
    wait_until(TIMEOUT, "every node has its slices", || {
        statuses = site.get_status(0).nodes.into_iter().map(|node| node.slices.unwrap_or_default()).collect();
        statuses.iter().all(SliceStatus::is_complete)
    });
    statuses
}

fn list_slice_files(site: &Site, index: usize) -> Vec<PathBuf> {
    let entries = fs::read_dir(site.get_path(&format!("data/ws{index}/slices/model"))).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension().is_some()).collect()
}

fn restart_nodes(site: &mut Site, edit_disks: impl FnOnce(&Site)) {
    let indexes = 0..site.processes.len();
    indexes.clone().for_each(|index| assert!(!site.stop_node(index, Signal::KILL)));
    edit_disks(site);
    indexes.for_each(|index| site.start_node(index));
    site.wait_until_serving();
}

/// Sets `model_version` on all machines as the last refusal in the log of machine `index` says.
fn accept_refused_version(site: &Site, index: usize) {
    let log = fs::read_to_string(site.get_path(&format!("ws{index}.log"))).unwrap();
    let version = log.rsplit_once("--model-version ").unwrap_or_else(|| panic!("{log}")).1[..16].to_owned();
    for index in 0..site.processes.len() {
        site.edit_config(index, |config| config.settings.model_version = Some(version.clone()));
    }
}

fn run_request(site: &mut Site) {
    let stream = site.open_stream(0, 100, 20);
    site.finish_stream(stream);
}

#[test]
fn eight_nodes_start_from_one_copy_and_rebuild_an_empty_disk_without_it() {
    let mut site = start_with_one_copy("tiny-moe", 8, "cube", false);
    run_request(&mut site);
    let model_byte_count = fs::metadata(site.get_path("model.gguf")).unwrap().len();
    for index in 0..8 {
        let byte_count: u64 = list_slice_files(&site, index).iter().map(|path| path.metadata().unwrap().len()).sum();
        assert!(
            byte_count > 0 && 100 * byte_count <= 30 * model_byte_count,
            "ws{index} has {byte_count} of {model_byte_count} bytes"
        );
    }
    let fingerprint = site.get_status(SOURCE_INDEX).system_fingerprint;
    restart_nodes(&mut site, |site| {
        fs::remove_file(site.get_path("source.gguf")).unwrap();
        (0..8).for_each(|index| fs::remove_dir_all(site.get_path(&format!("data/ws{index}/cache"))).unwrap());
        fs::remove_dir_all(site.get_path("data/ws5")).unwrap();
    });
    assert_eq!(site.get_status(5).system_fingerprint, fingerprint);
    run_request(&mut site);
    site.verify_outputs();
}

#[test]
fn two_empty_disks_are_rebuilt_without_the_model_file() {
    let mut site =
        start_site_with_one_copy(Site::install_with_shape("tiny-moe", 8, "mesh", "max_missing_nodes = 2"), false);
    restart_nodes(&mut site, |site| {
        fs::remove_file(site.get_path("source.gguf")).unwrap();
        (0..8).for_each(|index| fs::remove_dir_all(site.get_path(&format!("data/ws{index}/cache"))).unwrap());
        (4..6).for_each(|index| fs::remove_dir_all(site.get_path(&format!("data/ws{index}"))).unwrap());
    });
    run_request(&mut site);
    site.verify_outputs();
}

#[test]
fn memory_error_is_repaired_from_the_peers_if_the_slices_on_disk_are_damaged() {
    let mut site = start_with_one_copy("tiny", 3, "mesh", false);
    let Some(memory) = NodeMemory::open(&site, 2) else { return };
    for path in list_slice_files(&site, 2) {
        fs::write(&path, vec![1; path.metadata().unwrap().len() as usize]).unwrap();
    }
    // Every step that samples a token reads each rank's output head. Only one rank may read a prompt row's embedding.
    memory.flip_bits(find_output_weight(&site, &memory, 2), 1);
    let stream = site.submit_stream(100, 20, |body| send_until_acknowledged(&site, 0, body));
    site.finish_stream(stream);
    site.verify_outputs();
    let log = fs::read_to_string(site.get_path("ws2.log")).unwrap();
    assert!(log.contains("repaired a memory error") && log.contains("slices on disk are damaged"), "{log}");
}

#[test]
fn changed_model_replaces_the_slices_and_full_copies_remove_them() {
    let mut site = start_with_one_copy("tiny", 3, "mesh", true);
    let (old_files, old_fingerprint) = (list_slice_files(&site, 0), site.get_status(0).system_fingerprint);
    site.stop_node(SOURCE_INDEX, Signal::KILL);
    fs::remove_file(site.get_path("model.gguf")).unwrap();
    get_text(site.run_command("generate-model model.gguf --shape tiny --seed 99"), true);
    fs::copy(site.get_path("model.gguf"), site.get_path("source.gguf")).unwrap();
    site.start_node(SOURCE_INDEX);
    wait_for_slices(&site);
    assert_eq!(site.get_status(0).system_fingerprint, old_fingerprint);
    restart_nodes(&mut site, |site| accept_refused_version(site, SOURCE_INDEX));
    wait_for_slices(&site);
    assert_ne!(site.get_status(0).system_fingerprint, old_fingerprint);
    assert!(!old_files.is_empty());
    wait_until(TIMEOUT, "the old slices are deleted", || old_files.iter().all(|path| !path.exists()));
    run_request(&mut site);

    restart_nodes(&mut site, |site| _ = fs::copy(site.get_path("model.gguf"), site.get_path("absent.gguf")).unwrap());
    wait_until(TIMEOUT, "no node has slices", || (0..3).all(|index| list_slice_files(&site, index).is_empty()));
    run_request(&mut site);
    site.verify_outputs();
}

#[test]
fn damaged_copy_over_the_file_of_the_only_source_changes_no_model() {
    let mut site = start_with_one_copy("tiny", 2, "mesh", false);
    let fingerprint = site.get_status(SOURCE_INDEX).system_fingerprint;
    site.stop_node(SOURCE_INDEX, Signal::KILL);
    let mut bytes = fs::read(site.get_path("source.gguf")).unwrap();
    let offset = bytes.len() / 2;
    bytes[offset..offset + 4096].fill(0);
    fs::write(site.get_path("source.gguf"), bytes).unwrap();
    site.start_node(SOURCE_INDEX);
    site.wait_until_serving();
    assert_eq!(site.get_status(SOURCE_INDEX).system_fingerprint, fingerprint, "the group serves the damaged copy");
}
