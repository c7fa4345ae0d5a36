//! Objects in a damaged store, in an image, and in a rebuilt index.

use super::damage::{flip_random_bit, get_flip_count, retry_command};
use super::indexes::{list_entries, open_store};
use super::*;
use crate::object::state::{ObjectHeader, ObjectStage, ObjectState};
use crate::object::tests::FILES;
use crate::object::{ObjectBody, ObjectFilter, ObjectKind};
use crate::record::Version;

const OBJECT_COUNT: u32 = 40;

/// Every tenth has several parts, and each contains a frame's marker.
fn create_object_update(index: u32, stage: ObjectStage) -> Update {
    let order = Version { epoch_counter: 1, sequence: index.into() };
    let header = ObjectHeader { kind: ObjectKind::File, owner_hash: [1; 32], order, epoch_id: 1 };
    let text = format!("canary{index:05}").repeat(if index % 10 == 1 { 800 } else { 3 });
    let content = [text.as_bytes(), &salvage::encode_tombstone(index + 1)].concat().into();
    let body = ObjectBody { key: Some([1; 32]), retention_s: Some(3600), content };
    let state = ObjectState { header, stage, counters: [index.into(), 0, 0, 0] };
    Update { object_body: state.has_body().then_some(body), ..state.create_update(create_id(index), stage) }
}

/// Deletes every third object.
fn write_objects(worker: &mut StoreWorker, indexes: std::ops::Range<u32>) {
    for stage in [ObjectStage::Provisional, ObjectStage::Confirmed, ObjectStage::Deleted] {
        let indexes = indexes.clone().filter(|index| stage != ObjectStage::Deleted || index.is_multiple_of(3));
        execute_command(worker, StoreCommand::Write(indexes.map(|index| create_object_update(index, stage)).collect()));
    }
}

fn assert_has_objects(worker: &mut StoreWorker, directory: &Path, case: &str) {
    let command =
        StoreCommand::ListObjects { filter: ObjectFilter { key: Some([1; 32]), ..FILES }, after: None, page_size: 100 };
    let StoreReply::Objects(page) = retry_command(worker, command) else { panic!("expected objects") };
    let indexes = (0..OBJECT_COUNT).rev().filter(|index| !index.is_multiple_of(3));
    let expected =
        indexes.map(|index| create_object_update(index, ObjectStage::Confirmed).into_saved_object().unwrap());
    assert!(page.objects == Vec::from_iter(expected), "{case}");
    // A stale copy restores no deleted object.
    let stale_copies = (0..OBJECT_COUNT).map(|index| create_object_update(index, ObjectStage::Confirmed));
    retry_command(worker, StoreCommand::Write(stale_copies.collect()));
    for index in find_canaries(directory).into_iter().filter(|index| index.is_multiple_of(3)) {
        // A flipped digit turns one canary of another object into this one, but not two.
        let text = format!("canary{index:05}").repeat(2);
        let mut paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        assert!(paths.all(|path| list_offsets(&path, text.as_bytes()).is_empty()), "{case}: object {index}");
    }
    let deletions = (0..OBJECT_COUNT).map(|index| create_object_update(index, ObjectStage::Deleted));
    retry_command(worker, StoreCommand::Write(deletions.collect()));
    assert_eq!(find_canaries(directory), BTreeSet::new(), "{case}");
}

#[test]
fn random_bit_flip_loses_no_object_and_no_deletion() {
    let source = tempdir().unwrap();
    write_objects(&mut open_worker(source.path()), 0..OBJECT_COUNT);
    let mut salvage_count = 0;
    for seed in 0..get_flip_count(40) {
        let directory = tempdir().unwrap();
        fs::copy(get_files(source.path()).get_database_path(), get_files(directory.path()).get_database_path())
            .unwrap();
        let case = flip_random_bit(directory.path(), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut worker = open_worker(directory.path());
        salvage_count += usize::from(worker.has_unmerged_loss());
        assert_has_objects(&mut worker, directory.path(), &format!("seed {seed}, {case}"));
    }
    assert!(salvage_count > 10, "only {salvage_count} flips caused a salvage");
}

#[test]
fn installed_image_has_the_objects_of_both_stores_and_their_index() {
    let [source, directory] = [(); 2].map(|()| tempdir().unwrap());
    let (mut source_worker, mut worker) = (open_worker(source.path()), open_worker(directory.path()));
    write_objects(&mut source_worker, 0..25);
    write_objects(&mut worker, 15..OBJECT_COUNT);
    images::install_image(&mut worker, &images::read_image(&mut source_worker).unwrap());
    drop(worker);
    let mut store = open_store(directory.path());
    let entries = list_entries(&mut store);
    store.build_index().unwrap();
    assert!(list_entries(&mut store) == entries);
    drop(store);
    assert_has_objects(&mut open_worker(directory.path()), directory.path(), "image");
}
