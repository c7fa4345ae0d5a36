//! A write-ahead log whose last commits are torn or damaged, beside an intact database.

use std::os::unix::fs::MetadataExt;

use tempfile::TempDir;

use super::write_faults::IS_QUOTA_EXHAUSTED;
use super::*;
use crate::store::files::get_wal_path;
use crate::store::wal::{FRAME_BYTE_COUNT, HEADER_BYTE_COUNT};

const RECORD_COUNT: u32 = 40;

fn create_growing_record(phase: Phase, token_count: u32) -> Update {
    create_record(create_id(100), create_request(1, 9), phase, token_count)
}

/// Returns the database and its log, and the offset of the log's last commit. That completes request 100, whose body is
/// only in the database, and saves request 101. Request 0 is deleted.
fn create_crashed_files(is_checkpointed: bool) -> ([Vec<u8>; 2], usize) {
    let directory = tempdir().unwrap();
    let (path, mut worker) = (get_files(directory.path()).get_database_path(), open_worker(directory.path()));
    let create_running_record =
        |token_count| create_growing_record(Phase::Running(CrashHistory::default()), token_count);
    let records =
        [create_running_record(2)].into_iter().chain((0..RECORD_COUNT).map(|index| create_canary_record(index, 500)));
    worker.execute_batch(&[StoreCommand::Write(records.collect()), create_deletion(&[0])]).unwrap();
    // This changes the same pages as the last commit.
    execute_command(&mut worker, StoreCommand::Write(vec![create_running_record(4), create_canary_record(102, 3)]));
    let offset = get_wal_path(&path).metadata().unwrap().len() as usize;
    execute_command(
        &mut worker,
        StoreCommand::Write(vec![create_growing_record(COMPLETED, 9), create_canary_record(101, 3)]),
    );
    let wal_bytes = fs::read(get_wal_path(&path)).unwrap();
    if is_checkpointed {
        execute_command(&mut worker, StoreCommand::Image(ImageCommand::Read { offset: 0 }));
    }
    ([fs::read(path).unwrap(), wal_bytes], offset)
}

/// Also returns whether the database has stayed in place.
fn open_files([database_bytes, wal_bytes]: &[Vec<u8>; 2]) -> (TempDir, StoreWorker, bool) {
    let directory = tempdir().unwrap();
    let path = get_files(directory.path()).get_database_path();
    fs::write(&path, database_bytes).and_then(|()| fs::write(get_wal_path(&path), wal_bytes)).unwrap();
    let inode = path.metadata().unwrap().ino();
    let worker = open_worker(directory.path());
    let is_in_place = path.metadata().unwrap().ino() == inode;
    (directory, worker, is_in_place)
}

fn assert_last_commit(worker: &mut StoreWorker, case: &str) {
    for (index, expected) in [(100, create_growing_record(COMPLETED, 9)), (101, create_canary_record(101, 3))] {
        assert!(is_same_record(&read_one_record(worker, index).unwrap().unwrap(), &expected), "{case}: {index}");
    }
}

#[test]
fn torn_commit_needs_no_copy_of_the_database() {
    const SECTOR_BYTE_COUNT: usize = 4096;
    let (files, commit_offset) = create_crashed_files(false);
    let mut salvage_count = 0;
    for offset in (commit_offset / SECTOR_BYTE_COUNT * SECTOR_BYTE_COUNT..files[1].len()).step_by(SECTOR_BYTE_COUNT) {
        let mut torn_files = files.clone();
        torn_files[1][offset.max(commit_offset)..files[1].len().min(offset + SECTOR_BYTE_COUNT)].fill(0);
        let (directory, mut worker, is_in_place) = open_files(&torn_files);
        assert!(is_in_place, "offset {offset}");
        salvage_count += usize::from(worker.has_unmerged_loss());
        let tokens = read_one_record(&mut worker, 100).unwrap().unwrap().tokens;
        assert!(tokens.len() >= 4 && tokens == create_growing_record(COMPLETED, 9).tokens[..tokens.len()]);
        assert!((1..RECORD_COUNT).all(|index| read_one_record(&mut worker, index).unwrap().is_some()));
        salvage::run_merge(&mut worker, vec![create_growing_record(COMPLETED, 9), create_canary_record(101, 3)]);
        assert_last_commit(&mut worker, &format!("offset {offset}"));
        execute_command(&mut worker, create_deletion(&[101, 102]));
        assert_eq!(find_canaries(directory.path()), (1..RECORD_COUNT).collect(), "offset {offset}");
    }
    assert!(salvage_count > 2);
}

/// No checksum covers the salt, which is in the bytes 8 to 15 of a frame.
#[test]
fn damaged_frame_header_loses_no_commit_and_counts_as_a_loss_until_a_merge() {
    let (files, _) = create_crashed_files(false);
    for frame_offset in (HEADER_BYTE_COUNT..files[1].len()).step_by(FRAME_BYTE_COUNT) {
        let (mut damaged_files, offset) = (files.clone(), frame_offset + [0, 9, 17][frame_offset % 3]);
        damaged_files[1][offset] ^= u8::MAX;
        let (directory, mut worker, is_in_place) = open_files(&damaged_files);
        assert_last_commit(&mut worker, &format!("offset {offset}"));
        drop(worker);
        let mut worker = open_worker(directory.path());
        assert!(is_in_place && worker.has_unmerged_loss(), "offset {offset}");
        salvage::run_merge(&mut worker, Vec::new());
        assert!(get_files(directory.path()).list_quarantined_databases().unwrap().is_empty(), "offset {offset}");
    }
}

#[test]
fn damaged_commit_that_the_database_already_has_is_salvaged_from_there() {
    let (mut files, commit_offset) = create_crashed_files(true);
    let offset =
        commit_offset + files[1][commit_offset..].windows(11).position(|bytes| bytes == b"canary00101").unwrap();
    files[1][offset..offset + 11].fill(0);
    assert_last_commit(&mut open_files(&files).1, "checkpointed");
}

#[test]
fn crash_during_the_copy_of_a_torn_commit_loses_nothing() {
    let (mut files, commit_offset) = create_crashed_files(false);
    files[1][commit_offset + 17] ^= 1;
    for (byte_count, wal_byte_count) in [(0, None), (0, Some(0)), (100, Some(0)), (8192, Some(0)), (8192, Some(6000))] {
        let directory = tempdir().unwrap();
        let store_files = get_files(directory.path());
        let (path, copy_path) = (store_files.get_database_path(), store_files.create_quarantine_path(true));
        fs::write(&path, &files[0]).and_then(|()| fs::write(get_wal_path(&path), &files[1])).unwrap();
        fs::write(&copy_path, &files[0][..byte_count]).unwrap();
        wal_byte_count.inspect(|&count| fs::write(get_wal_path(&copy_path), &files[1][..count]).unwrap());
        assert_last_commit(&mut open_worker(directory.path()), &format!("{byte_count} and {wal_byte_count:?} bytes"));
    }
}

#[test]
fn commits_after_a_damaged_frame_advance_the_clock_once() {
    const AGE_MS: u64 = 3_600_000;
    let (files, _) = create_crashed_files(false);
    let directory = tempdir().unwrap();
    let (store_files, path) = (get_files(directory.path()), get_files(directory.path()).get_database_path());
    fs::write(&path, &files[0]).and_then(|()| fs::write(get_wal_path(&path), &files[1])).unwrap();
    let mut store = Store::open(sqlite::SqliteDatabase::open(&path, store_files, Arc::default()).unwrap()).unwrap();
    for elapsed_ms in [0, AGE_MS] {
        store.advance_clock(elapsed_ms);
        store.execute_command(&StoreCommand::SaveClock).and_then(|_| store.commit_commands()).unwrap();
    }
    drop(store);
    flip_bit(&get_wal_path(&path), files[1].len() + 17, 0);
    for _ in 0..2 {
        let mut worker = open_worker(directory.path());
        let age_ms = read_one_record(&mut worker, 1).unwrap().unwrap().age_ms;
        assert!(worker.has_unmerged_loss() && (AGE_MS..2 * AGE_MS).contains(&age_ms), "age_ms is {age_ms}");
    }
}

/// Opens a store with a damaged commit while every allocation fails, as when another program takes each released block.
fn open_without_free_blocks() -> (TempDir, StoreResult<StoreWorker>) {
    let ([database_bytes, mut wal_bytes], commit_offset) = create_crashed_files(false);
    // The checksum of the commit's first frame.
    wal_bytes[commit_offset + 16] ^= 0x55;
    let directory = tempdir().unwrap();
    let files = get_files(directory.path());
    let path = files.get_database_path();
    fs::write(&path, database_bytes).and_then(|()| fs::write(get_wal_path(&path), wal_bytes)).unwrap();
    IS_QUOTA_EXHAUSTED.set(true);
    let result = StoreWorker::open(files, Arc::default());
    IS_QUOTA_EXHAUSTED.set(false);
    (directory, result)
}

#[test]
fn start_without_free_blocks_leaves_a_damaged_commit_for_the_next_start() {
    let (directory, _) = open_without_free_blocks();
    let mut worker = open_worker(directory.path());
    assert_last_commit(&mut worker, "after a start without free blocks");
    assert!((1..RECORD_COUNT).all(|index| read_one_record(&mut worker, index).unwrap().is_some()));
}

/// See journal/bugs/one-disk-stops-group.md.
#[test]
#[should_panic(expected = "the repair needs a new block")]
fn known_issue_store_with_a_damaged_commit_opens_without_free_blocks() {
    assert!(!matches!(open_without_free_blocks().1, Err(StoreError::DiskFull)), "the repair needs a new block");
}
