//! The property of the slice file parser that the fuzz target `slice_files` and a seeded test check.

use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use caldera_checkpoint::{Checkpoint, OpenOptions};

use crate::grid::{Run, SliceGrid, SliceSet, create_set};
use crate::protocol::encode_message;
use crate::store::SliceStore;

const SLICE_COUNT: u32 = 12;

/// A grid, and the records of its first `SLICE_COUNT` slices.
static MODEL: LazyLock<(Arc<SliceGrid>, Vec<u8>)> = LazyLock::new(|| {
    let grid = SliceGrid::new(&Checkpoint::open("generated:tiny", OpenOptions::default()).unwrap()).unwrap();
    let (rows, mut records) = (Vec::from_iter((0..=250).cycle().take(1 << 16)), Vec::new());
    (0..SLICE_COUNT).for_each(|slice| grid.append_record(slice, &rows, 0, &mut records));
    (Arc::new(grid), records)
});

/// Panics if a record differs from the original one.
fn list_intact_slices(store: &SliceStore) -> SliceSet {
    let ((grid, records), mut intact_slices) = (&*MODEL, SliceSet::new());
    let verify_run = |run: &Run| {
        assert!(records[grid.count_run_bytes(0..run.slices.start) as usize..].starts_with(&run.records));
        intact_slices.insert_range(run.slices.clone());
        Ok(())
    };
    store.read_slices(&create_set(0..grid.slice_count), &mut Run::default(), verify_run).unwrap();
    assert_eq!(store.list_present_slices(), intact_slices);
    intact_slices
}

/// The flag, the encoded set of slices and the remaining bytes. The header gets a valid checksum, unless the set is `None`.
pub type FileParts = (u8, Option<Vec<u8>>, Vec<u8>);

/// Writes `files` to the empty `directory`. Panics unless the store opens, yields only original records, and keeps the
/// slices that it receives afterwards.
pub fn check_slice_files(directory: &Path, files: &[FileParts]) {
    let (grid, records) = &*MODEL;
    for (index, (flag, encoded_set, remainder)) in files.iter().enumerate() {
        let header = encoded_set.as_ref().map_or_else(Vec::new, |bytes| encode_message(&(grid.id, bytes)));
        fs::write(directory.join(format!("{index}.slices")), [&[*flag][..], &header, remainder].concat()).unwrap();
    }
    let (store, slices) = (SliceStore::open(directory, Arc::clone(grid)).unwrap(), create_set(0..SLICE_COUNT));
    list_intact_slices(&store);
    store.allocate_slices(&slices).unwrap();
    store.write_records(0..SLICE_COUNT, records).unwrap();
    assert_eq!(list_intact_slices(&store), slices);
    assert_eq!(list_intact_slices(&SliceStore::open(directory, Arc::clone(grid)).unwrap()), slices);
}
