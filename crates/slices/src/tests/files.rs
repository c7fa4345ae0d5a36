use std::fs;
use std::sync::Arc;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::shares::open_grid;
use crate::fuzzing::check_slice_files;
use crate::grid::{Run, SliceSet, create_set};
use crate::store::{COMPLETE_FLAG, SliceStore};

#[test]
fn disk_without_room_is_refused_before_the_transfer() {
    let (directory, grid) = (tempfile::tempdir().unwrap(), Arc::new(open_grid("kimi-k2,layers=200").1));
    let slices = create_set(0..grid.slice_count);
    let file_system = rustix::fs::statvfs(directory.path()).unwrap();
    let has_room = file_system.f_bavail * file_system.f_frsize > grid.count_bytes(&slices);
    match SliceStore::open(directory.path(), grid).unwrap().allocate_slices(&slices) {
        Ok(()) => assert!(has_room),
        Err(error) => {
            assert!(error.to_string().contains("is too full for the model's slices: they need 1."), "{error}")
        }
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn full_disk_message_names_the_slices_of_the_previous_model() {
    let (directory, grid) = (tempfile::tempdir().unwrap(), Arc::new(open_grid("kimi-k2,layers=4096").1));
    let header = crate::protocol::encode_message(&(grid.id ^ 1, create_set(0..1)));
    let path = directory.path().join("previous.slices");
    fs::write(&path, [&[COMPLETE_FLAG], &header[..]].concat()).unwrap();
    let slices = create_set(0..grid.slice_count);
    let error = SliceStore::open(directory.path(), grid).unwrap().allocate_slices(&slices).unwrap_err();
    assert!(path.exists() && error.to_string().contains("give up the previous model: stop this node"), "{error}");
}

/// Yields the encodings of sets within and beyond the grid, with and without run containers, some of them edited.
fn generate_encoded_set() -> impl Strategy<Value = Vec<u8>> {
    let runs = prop::collection::vec((prop_oneof![9 => 0..20u32, 1 => any::<u32>()], 0..30u32), 0..4);
    let edits = prop::collection::vec((0..64usize, any::<u8>()), 0..2);
    (runs, any::<bool>(), edits).prop_map(|(runs, is_optimized, edits)| {
        let mut slices: SliceSet = runs.iter().flat_map(|&(start, count)| start..start.saturating_add(count)).collect();
        _ = is_optimized && slices.optimize();
        let mut bytes = Vec::new();
        slices.serialize_into(&mut bytes).unwrap();
        let byte_count = bytes.len();
        edits.iter().for_each(|&(offset, value)| bytes[offset % byte_count] = value);
        bytes
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn store_with_arbitrary_files_opens_and_keeps_the_slices_that_it_receives(
        files in prop::collection::vec((
            prop_oneof![Just(COMPLETE_FLAG), any::<u8>()],
            prop::option::weighted(0.9, generate_encoded_set()),
            (any::<u8>(), 0..100_000usize).prop_map(|(value, byte_count)| vec![value; byte_count]),
        ), 1..4),
    ) {
        check_slice_files(tempfile::tempdir().unwrap().path(), &files);
    }

    #[test]
    fn damaged_file_yields_only_its_original_records(
        edits in prop::collection::vec((prop_oneof![0..64usize, 0..30_000usize], any::<u8>()), 0..3),
        byte_count in 0..100_000usize,
    ) {
        let (directory, grid) = (tempfile::tempdir().unwrap(), Arc::new(open_grid("tiny").1));
        let (slices, rows, mut records) = (create_set(0..12), Vec::from_iter((0..=250).cycle().take(1 << 16)), Vec::new());
        slices.iter().for_each(|slice| grid.append_record(slice, &rows, 0, &mut records));
        let store = SliceStore::open(directory.path(), grid.clone()).unwrap();
        store.allocate_slices(&slices).unwrap();
        store.sync_file(&store.write_records(0..12, &records).unwrap()[0]).unwrap();
        let path = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
        let original = fs::read(&path).unwrap();
        let mut bytes = original.clone();
        edits.iter().for_each(|&(offset, value)| bytes[offset % original.len()] = value);
        bytes.truncate(byte_count);
        fs::write(path, &bytes).unwrap();

        let (store, mut intact_slices) = (SliceStore::open(directory.path(), grid.clone()).unwrap(), SliceSet::new());
        let verify_run = |run: &Run| {
            assert!(records[grid.count_run_bytes(0..run.slices.start) as usize..].starts_with(&run.records));
            intact_slices.insert_range(run.slices.clone());
            Ok(())
        };
        store.read_slices(&slices, &mut Run::default(), verify_run).unwrap();
        prop_assert!(bytes != original || intact_slices == slices);
        prop_assert_eq!(store.list_present_slices(), intact_slices);
    }
}
