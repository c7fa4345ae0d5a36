//! The disk space that a store allocates in advance.

use std::os::unix::fs::MetadataExt;

use tempfile::TempDir;

use super::write_faults::{IS_QUOTA_EXHAUSTED, QUOTA_BLOCKING_PATH, QUOTA_BYTE_COUNT};
use super::*;
use crate::store::files::get_wal_path;

const EXPECTED_BYTE_COUNT: u64 = 8 << 20;

/// Returns a temporary directory on a file system that supports `FALLOC_FL_KEEP_SIZE`.
fn create_preallocating_directory() -> TempDir {
    let supports_preallocation = |directory: &TempDir| {
        let file = tempfile::tempfile_in(directory).unwrap();
        rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, 1 << 20).is_ok()
            && 512 * file.metadata().unwrap().blocks() >= 1 << 20
    };
    let mut directories = [tempdir(), tempfile::tempdir_in("/dev/shm")].into_iter().flatten();
    directories.find(supports_preallocation).expect("neither TMPDIR nor /dev/shm supports FALLOC_FL_KEEP_SIZE")
}

fn assert_allocated(path: &Path, case: &str) {
    let byte_count = 512 * path.metadata().unwrap().blocks();
    assert!(byte_count >= EXPECTED_BYTE_COUNT, "{case}: {} has {byte_count} allocated bytes", path.display());
}

#[test]
fn empty_short_sparse_or_oversized_reserve_is_allocated_again() {
    let directory = create_preallocating_directory();
    let path = directory.path().join("requests.reserve");
    for byte_count in [0, 4096, EXPECTED_BYTE_COUNT, 2 * EXPECTED_BYTE_COUNT] {
        fs::File::create(&path).unwrap().set_len(byte_count).unwrap();
        assert!(!get_files(directory.path()).is_nearly_full(0).unwrap());
        assert_eq!(path.metadata().unwrap().len(), EXPECTED_BYTE_COUNT);
        assert_allocated(&path, &format!("initial size {byte_count}"));
    }
}

/// A deletion and the read of an image truncate the log, which releases its blocks.
#[test]
fn database_and_log_have_preallocated_blocks_after_a_write_a_deletion_and_the_read_of_an_image() {
    let directory = create_preallocating_directory();
    let (path, mut worker) = (get_files(directory.path()).get_database_path(), open_worker(directory.path()));
    let cases = [
        ("write", vec![StoreCommand::Write(vec![create_canary_record(1, 1)])]),
        ("deletion", vec![create_deletion(&[1])]),
        (
            "image",
            vec![
                StoreCommand::SaveClock,
                StoreCommand::Image(ImageCommand::Read { offset: 0 }),
                StoreCommand::BeginEpoch { counter: 1 },
            ],
        ),
    ];
    for (case, commands) in cases {
        worker.execute_batch(&commands).unwrap();
        [&path, &get_wal_path(&path)].into_iter().for_each(|path| assert_allocated(path, case));
    }
}

/// Only allocations fail here, so the test itself checks that no write has needed another block.
#[test]
fn exhausted_quota_pauses_generation_before_the_preallocated_blocks_are_used_and_also_after_a_restart() {
    let directory = create_preallocating_directory();
    let start_worker = || {
        let files = get_files(directory.path());
        let mut worker = StoreWorker::open(files.clone(), Arc::default()).unwrap();
        execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 1 });
        (files, worker)
    };
    let (files, mut worker) = start_worker();
    assert!(!files.is_nearly_full(0).unwrap());
    let path = files.get_database_path();
    let allocated_byte_count = 512 * path.metadata().unwrap().blocks();
    IS_QUOTA_EXHAUSTED.set(true);
    let pause_index = (0..30).find(|&index| {
        execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(index, 25_000)]));
        files.space_state.is_exhausted()
    });
    assert!(pause_index.is_some_and(|index| index > 10), "generation pauses after write {pause_index:?}");
    assert!(files.is_nearly_full(0).unwrap());
    assert_allocated(&directory.path().join("requests.reserve"), "pause");
    drop(worker);

    let (files, mut worker) = start_worker();
    assert!(files.space_state.is_exhausted() && files.is_nearly_full(0).unwrap());
    execute_command(&mut worker, create_deletion(&[0]));
    assert_allocated(&get_wal_path(&path), "deletion");
    assert!(path.metadata().unwrap().len() < allocated_byte_count);
    IS_QUOTA_EXHAUSTED.set(false);
    assert!(!files.is_nearly_full(0).unwrap() && !files.space_state.is_exhausted());
    assert_eq!(directory.path().join("requests.reserve").metadata().unwrap().len(), EXPECTED_BYTE_COUNT);
}

#[test]
fn free_pages_end_the_refusal_and_the_pause_at_a_quota() {
    let directory = create_preallocating_directory();
    let files = get_files(directory.path());
    assert!(!files.is_nearly_full(0).unwrap());
    IS_QUOTA_EXHAUSTED.set(true);
    files.space_state.record_blocked_growth(0);
    for (reusable_byte_count, is_full) in [(63 << 20, true), (64 << 20, false)] {
        assert_eq!(files.is_nearly_full(reusable_byte_count).unwrap(), is_full);
        assert_eq!(
            [files.refuses_requests(1 << 40, reusable_byte_count), files.space_state.is_exhausted()],
            [is_full; 2]
        );
    }
}

#[test]
fn quota_is_found_before_submissions_exceed_the_preallocated_blocks() {
    let directory = create_preallocating_directory();
    let files = get_files(directory.path());
    assert!(!files.exceeds_quota(10 << 20, 0, 0));
    IS_QUOTA_EXHAUSTED.set(true);
    assert_eq!([(); 3].map(|()| files.exceeds_quota(1 << 20, 0, 0)), [false, true, true]);
    assert!(files.is_nearly_full(0).unwrap());
    // The free pages help only a submission that fits in the WAL.
    assert_eq!([1 << 20, 10 << 20].map(|byte_count| files.exceeds_quota(byte_count, 0, 1 << 30)), [false, true]);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn repair_on_a_full_disk_without_a_reserve_gets_the_preallocated_blocks_and_returns_most() {
    let directory = create_preallocating_directory();
    let files = get_files(directory.path());
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(1, 1)]));
    let get_block_byte_count = || 512 * files.get_database_path().metadata().unwrap().blocks();
    let repair = || if get_block_byte_count() < 1 << 20 { Ok(()) } else { Err(StoreError::DiskFull) };
    assert!(repair().is_err());
    files.retry_with_own_blocks(repair).unwrap();
    assert!((6 << 20..EXPECTED_BYTE_COUNT).contains(&get_block_byte_count()));
    assert!(read_one_record(&mut open_worker(directory.path()), 1).unwrap().is_some());
}

/// The disk has no space besides the reserve.
#[test]
fn start_on_a_full_disk_moves_the_reserve_to_a_log_that_a_clean_stop_has_removed() {
    let directory = create_preallocating_directory();
    let files = get_files(directory.path());
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(1, 1)]));
    assert!(!files.is_nearly_full(0).unwrap());
    QUOTA_BLOCKING_PATH.set(Some(directory.path().join("requests.reserve")));
    let _worker = open_worker(directory.path());
    assert!(512 * get_wal_path(&files.get_database_path()).metadata().unwrap().blocks() >= 7 << 20);
}

#[test]
fn submissions_that_each_fit_in_a_quota_are_refused_if_they_exceed_it_together() {
    let directory = create_preallocating_directory();
    let files = get_files(directory.path());
    QUOTA_BYTE_COUNT.set(40 << 20);
    let results = [0, 5 << 20, 10 << 20].map(|unsaved_byte_count| files.exceeds_quota(5 << 20, unsaved_byte_count, 0));
    assert_eq!(results, [false, false, true]);
    // Free pages do not enlarge the WAL, which holds all submissions of one commit.
    assert!(files.exceeds_quota(1 << 20, 20 << 20, 1 << 30));
}
