//! Which revision a node opens, and when it deletes the slices of another.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use caldera_checkpoint::{Checkpoint, GeneratedShape, Manifest, OpenOptions, generate_model};

use super::group::{Group, wait_until};
use crate::protocol::{Offer, encode_message, read_message};
use crate::revision::{Digest, ModelSettings};
use crate::{Discovery, lock_mutex};

fn get_shape() -> GeneratedShape {
    GeneratedShape::from_name("tiny").unwrap()
}

/// Returns a group whose node 0 is a source, and whose nodes have all their slices and have served.
fn start_group(rank_count: usize) -> Group {
    let group = Group::new(&get_shape(), rank_count);
    (1..rank_count).for_each(|rank| drop(group.load_node(rank)));
    group.store_share(0);
    group.pin_models(0..rank_count);
    group
}

fn get_version(model: &Checkpoint) -> Option<String> {
    Some(model.create_manifest(None).unwrap().compute_version())
}

/// Returns why node `rank` refuses `model` as its own files.
fn find_refusal(group: &Group, rank: usize, model: &Checkpoint) -> Option<String> {
    group.start_node(rank).get_providers()[0].options.verify_files(model).err().map(|error| error.to_string())
}

fn get_model_path(group: &Group, seed: u64) -> PathBuf {
    group.get_directory(0).with_file_name(format!("seed-{seed}.gguf"))
}

fn create_model(group: &Group, seed: u64) -> Arc<Checkpoint> {
    generate_model(get_model_path(group, seed), &get_shape(), seed).unwrap();
    Arc::new(Checkpoint::open(get_model_path(group, seed), OpenOptions::default()).unwrap())
}

fn start_source(group: &Group, rank: usize, model: &Arc<Checkpoint>) {
    let provider = Arc::clone(&group.start_node(rank).get_providers()[0]);
    provider.offer_files(Arc::clone(model));
    wait_until("the source offers its files", || matches!(provider.get_offer(false), Offer::Ready { .. }));
}

#[track_caller]
fn assert_opens_model(group: &Group, rank: usize, expected: &Checkpoint) {
    assert_eq!(group.load_node(rank).get_content_hash(None).unwrap(), expected.get_content_hash(None).unwrap());
}

#[test]
fn other_files_are_refused_until_the_name_or_the_version_changes() {
    let mut group = start_group(2);
    let new_model = create_model(&group, 2);
    for rank in 0..2 {
        assert_eq!(find_refusal(&group, rank, &create_model(&group, 1)), None);
        let refusal = find_refusal(&group, rank, &new_model).unwrap();
        assert!(
            refusal.contains("have other weights") && refusal.contains(&get_version(&new_model).unwrap()),
            "{refusal}"
        );
    }
    group.settings.quantize = Some("Q8_0".to_owned());
    assert!(find_refusal(&group, 0, &new_model).is_some());
    group.version = get_version(&new_model);
    assert_eq!(find_refusal(&group, 0, &new_model), None);
    assert!(find_refusal(&group, 0, &group.model).unwrap().contains("and model_version is"));
    (group.settings.name, group.version) = ("second.gguf".into(), None);
    assert_eq!(find_refusal(&group, 0, &new_model), None);
}

#[test]
fn files_may_change_until_they_have_served() {
    let group = Group::new(&get_shape(), 2);
    group.load_node(1);
    let new_model = create_model(&group, 2);
    assert_eq!(find_refusal(&group, 0, &new_model), None);
    start_source(&group, 0, &new_model);
    assert_opens_model(&group, 1, &new_model);
}

#[test]
fn node_that_has_missed_a_new_version_takes_it_only_from_a_serving_group() {
    let mut group = start_group(3);
    let new_model = create_model(&group, 2);
    group.version = get_version(&new_model);
    start_source(&group, 0, &new_model);
    assert_opens_model(&group, 1, &new_model);
    group.pin_models(0..2);
    group.version = None;
    assert_opens_model(&group, 1, &new_model);
    assert_opens_model(&group, 2, &group.model);
    *lock_mutex(&group.network.serving_ranks) = (0..2).collect();
    assert_opens_model(&group, 2, &new_model);
}

#[test]
fn manifests_of_release_0_8_0_pin_the_version_that_has_served() {
    let group = start_group(2);
    group.network.is_complete.store(true, SeqCst);
    for rank in 0..2 {
        wait_until("format 1 has the model", || group.get_directory(rank).join("slices/model/manifest-1").exists());
        fs::remove_file(group.get_directory(rank).join("slices/model.version")).unwrap();
        assert!(find_refusal(&group, rank, &create_model(&group, 2)).is_some());
    }
}

#[test]
fn replaced_slices_stay_until_the_group_is_complete_with_their_successor() {
    let mut group = start_group(3);
    let (old_files, new_model) = (group.list_files(1), create_model(&group, 2));
    group.version = get_version(&new_model);
    start_source(&group, 0, &new_model);
    (1..3).for_each(|rank| assert_opens_model(&group, rank, &new_model));
    group.store_share(0);
    // The source's copy may be deleted before the group has served.
    (0..3).for_each(|rank| group.stop_node(rank));
    [1, 0, 2].into_iter().for_each(|rank| assert_opens_model(&group, rank, &new_model));
    assert!(old_files.iter().all(|path| path.exists()));
    group.network.is_complete.store(true, SeqCst);
    wait_until("the old slices are deleted", || old_files.iter().all(|path| !path.exists()));
    let options = group.get_service(1).get_providers()[0].options.clone();
    assert_eq!(options.list_saved_revisions().len(), 1);
    // The other manifest is that of format 1.
    wait_until("the old manifest is deleted", || options.list_manifest_paths().len() == 2);
    assert_opens_model(&group, 1, &new_model);
    assert_eq!(group.get_status(1).received_byte_count, 0);
}

#[test]
fn source_can_return_to_its_earlier_files() {
    let mut group = start_group(3);
    for model in [&create_model(&group, 2), &Arc::clone(&group.model)] {
        group.version = get_version(model);
        start_source(&group, 0, model);
        (1..3).for_each(|rank| assert_opens_model(&group, rank, model));
        group.pin_models(0..3);
    }
    assert_eq!(group.get_status(1).received_byte_count, 0);
}

#[test]
fn model_setting_selects_either_model_until_one_has_served() {
    let mut group = Group::install(&get_shape(), 3);
    let new_model = create_model(&group, 2);
    (0..3).for_each(|rank| group.stop_node(rank));
    group.settings.name = "second.gguf".into();
    start_source(&group, 0, &new_model);
    assert_opens_model(&group, 1, &new_model);
    group.store_share(0);
    for (name, model) in [("first.gguf", Arc::clone(&group.model)), ("second.gguf", new_model)] {
        (0..3).for_each(|rank| group.stop_node(rank));
        group.settings.name = name.into();
        (0..2).for_each(|rank| drop(group.open_node(rank)));
        [2, 1, 0].into_iter().for_each(|rank| assert_opens_model(&group, rank, &model));
    }
}

#[test]
fn other_files_on_a_source_replace_nothing() {
    let group = start_group(3);
    start_source(&group, 1, &group.model);
    start_source(&group, 0, &create_model(&group, 2));
    assert_opens_model(&group, 2, &group.model);
    group.stop_node(1);
    assert_opens_model(&group, 2, &group.model);
    // Without its files, the node returns to the group's model.
    assert_opens_model(&group, 0, &group.model);
}

#[test]
fn empty_node_takes_the_revision_of_the_slices_and_not_that_of_a_reinstalled_source() {
    let group = Group::install(&get_shape(), 4);
    for rank in [2, 3] {
        group.stop_node(rank);
        fs::remove_dir_all(group.get_directory(rank)).unwrap();
    }
    start_source(&group, 3, &create_model(&group, 2));
    assert_eq!(group.open_node(2).get_content_hash(None).unwrap(), group.model.get_content_hash(None).unwrap());
}

#[test]
fn first_start_waits_if_two_sources_differ() {
    let group = Group::new(&get_shape(), 3);
    start_source(&group, 0, &group.model);
    start_source(&group, 1, &create_model(&group, 2));
    let discovery = group.start_node(2).get_providers()[0].discover_model();
    assert!(matches!(discovery, Discovery::Absent { problem, .. } if problem.contains("have different versions")));
}

#[test]
fn name_of_the_source_may_differ_and_need_not_be_reachable_afterwards() {
    let mut group = Group::new(&get_shape(), 3);
    group.settings.name = "other-path.gguf".into();
    (1..3).for_each(|rank| drop(group.load_node(rank)));
    (0..3).for_each(|rank| group.stop_node(rank));
    assert_opens_model(&group, 1, &group.model);
}

#[track_caller]
fn assert_model_is_absent(group: &Group, rank: usize) {
    assert!(matches!(group.start_node(rank).get_providers()[0].discover_model(), Discovery::Absent { .. }));
}

#[test]
fn node_that_had_the_files_takes_an_offer_with_another_name_only_if_its_own_name_is_unchanged() {
    let mut group = Group::new(&get_shape(), 2);
    group.settings.name = "other-path.gguf".into();
    group.start_node(1).get_providers()[0].offer_files(Arc::clone(&group.model));
    wait_until("node 0 offers its files", || {
        matches!(group.get_service(0).get_providers()[0].get_offer(false), Offer::Ready { .. })
    });
    group.settings.name = "mistyped.gguf".into();
    assert_model_is_absent(&group, 1);
    group.settings.name = "other-path.gguf".into();
    assert_opens_model(&group, 1, &group.model);
}

#[test]
fn empty_nodes_that_took_the_previous_model_change_to_the_one_with_the_configured_name() {
    // With four nodes, two have the previous model, and node 3 accepts the new one first.
    for (rank_count, empty_ranks) in [(2, 1..2), (4, 1..3)] {
        let mut group = Group::new(&get_shape(), rank_count);
        group.settings.name = "second.gguf".into();
        empty_ranks.for_each(|rank| drop(group.load_node(rank)));
        group.stop_node(0);
        fs::remove_dir_all(group.get_directory(0)).unwrap();
        let new_model = create_model(&group, 2);
        start_source(&group, 0, &new_model);
        (1..rank_count).rev().for_each(|rank| assert_opens_model(&group, rank, &new_model));
    }
}

#[test]
fn returning_node_with_the_configured_name_replaces_no_slices_of_a_source_with_another_path() {
    let mut group = Group::new(&get_shape(), 3);
    group.settings.name = "other-path.gguf".into();
    (1..3).for_each(|rank| drop(group.load_node(rank)));
    group.pin_models(0..3);
    start_source(&group, 2, &create_model(&group, 2));
    assert_opens_model(&group, 1, &group.model);
}

#[test]
fn path_that_moves_to_the_node_settings_selects_the_saved_slices() {
    let mut group = Group::install(&get_shape(), 2);
    group.stop_node(1);
    group.local_path = Some(std::mem::replace(&mut group.settings.name, "shared.gguf".into()));
    assert_opens_model(&group, 0, &group.model);
}

#[test]
fn empty_node_with_a_mistyped_model_waits() {
    let mut group = start_group(3);
    group.stop_node(2);
    fs::remove_dir_all(group.get_directory(2)).unwrap();
    group.settings.name = "mistyped.gguf".into();
    assert_model_is_absent(&group, 2);
}

#[test]
fn empty_node_takes_another_name_after_the_first_start_only_from_a_peer_with_its_own_setting() {
    let mut group = Group::new(&get_shape(), 3);
    group.settings.name = "other-path.gguf".into();
    group.load_node(1);
    group.network.has_formed_group.store(true, SeqCst);
    group.stop_node(1);
    assert_model_is_absent(&group, 2);
    group.open_node(1);
    assert_opens_model(&group, 2, &group.model);
}

/// The digest, a time, the settings, the manifest, and the time that was its last field.
type Format1Manifest = (Digest, u64, ModelSettings, Manifest, u64);

#[test]
fn manifest_that_release_0_7_0_wrote_after_a_rollback_replaces_the_earlier_ones() {
    let group = start_group(2);
    (0..2).for_each(|rank| group.stop_node(rank));
    let new_model = create_model(&group, 2);
    let manifest = new_model.create_manifest(None).unwrap();
    let message: Format1Manifest = (manifest.compute_digest(), 5, group.settings.clone(), manifest, 5);
    fs::write(group.get_directory(1).join("slices/model/manifest-1"), encode_message(&message)).unwrap();
    for _ in 0..2 {
        assert_eq!(group.open_node(1).get_content_hash(None).unwrap(), new_model.get_content_hash(None).unwrap());
    }
}

#[test]
fn manifest_of_format_1_has_the_model_that_has_served_and_outranks_no_later_one() {
    let mut group = start_group(2);
    let path = group.get_directory(1).join("slices/model/manifest-1");
    let read_digest = || {
        let mut file = File::open(&path).ok()?;
        read_message::<Format1Manifest>(&mut file).ok().map(|(digest, ..)| digest)
    };
    let compute_digest = |model: &Checkpoint| Some(model.create_manifest(None).unwrap().compute_digest());
    group.network.is_complete.store(true, SeqCst);
    wait_until("format 1 has the first model", || read_digest() == compute_digest(&group.model));
    group.network.is_complete.store(false, SeqCst);
    let new_model = create_model(&group, 2);
    group.version = get_version(&new_model);
    start_source(&group, 0, &new_model);
    assert_opens_model(&group, 1, &new_model);
    group.stop_node(0);
    assert_opens_model(&group, 1, &new_model);
    assert_eq!(read_digest(), compute_digest(&group.model));
    group.network.is_complete.store(true, SeqCst);
    wait_until("format 1 has the new model", || read_digest() == compute_digest(&new_model));
}
