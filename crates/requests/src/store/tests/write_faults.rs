//! Unwritable blocks, a quota, and the progress of syncs. Each fault affects only the thread that injects it.

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::io::Errno;

use super::*;
use crate::store::files::get_wal_path;
use crate::store::progress::set_thread_counter;
use crate::store::token_log::TokenRun;
use crate::tests::compute_token;

thread_local! {
    pub static IS_QUOTA_EXHAUSTED: Cell<bool> = const { Cell::new(false) };
    /// A larger allocation fails.
    pub static QUOTA_BYTE_COUNT: Cell<u64> = const { Cell::new(u64::MAX) };
    /// Allocations also fail while this file exists.
    pub static QUOTA_BLOCKING_PATH: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
    /// Every write of SQLite fails after this many more.
    pub(super) static REMAINING_WRITE_COUNT: Cell<Option<usize>> = const { Cell::new(None) };
    /// The open file prevents the reuse of its inode number.
    pub(super) static UNWRITABLE_RANGE: RefCell<Option<(fs::File, Range<u64>)>> = const { RefCell::new(None) };
}

pub fn check_quota(byte_count: u64) -> io::Result<()> {
    let is_blocked = QUOTA_BLOCKING_PATH.with_borrow(|path| path.as_ref().is_some_and(|path| path.exists()));
    if IS_QUOTA_EXHAUSTED.get() || byte_count > QUOTA_BYTE_COUNT.get() || is_blocked {
        Err(Errno::DQUOT.into())
    } else {
        Ok(())
    }
}

/// Returns 0 if there is no such file.
pub fn get_inode(path: &str) -> u64 {
    fs::metadata(path).map_or(0, |metadata| metadata.ino())
}

pub fn check_write(inode: u64, offset: u64, byte_count: usize) -> io::Result<()> {
    let is_hit = |(file, range): &(fs::File, Range<u64>)| {
        file.metadata().unwrap().ino() == inode && offset < range.end && range.start < offset + byte_count as u64
    };
    let remaining_count =
        REMAINING_WRITE_COUNT.replace(REMAINING_WRITE_COUNT.get().map(|count| count.saturating_sub(1)));
    if remaining_count == Some(0) || UNWRITABLE_RANGE.with_borrow(|fault| fault.as_ref().is_some_and(is_hit)) {
        Err(Errno::IO.into())
    } else {
        Ok(())
    }
}

/// Returns the open file.
pub(super) fn inject_write_fault(path: &Path, range: Range<u64>) -> fs::File {
    UNWRITABLE_RANGE.set(Some((fs::File::open(path).unwrap(), range)));
    fs::File::open(path).unwrap()
}

/// Writes the completed requests 1 and 2, and the running request 3 with one token in the token log.
fn start_worker(directory: &Path) -> StoreWorker {
    let (mut worker, request) = (open_worker(directory), create_request(3, 9));
    let run = TokenRun { id: create_id(3), first_index: 0, tokens: vec![compute_token(&request.prompt, 0)] };
    let running_record = create_record(run.id, request, Phase::Running(CrashHistory::default()), 0);
    let records = vec![create_canary_record(1, 3), create_canary_record(2, 3), running_record];
    salvage::run_merge(&mut worker, [records, vec![create_canary_record(4, 3)]].concat());
    execute_command(&mut worker, create_deletion(&[4]));
    worker.token_log.queue_runs(&[run], None);
    worker.token_log.sync_queued_runs();
    worker
}

#[test]
fn erasure_skips_an_unwritable_block_and_fails_if_the_whole_file_is_unwritable() {
    let directory = tempdir().unwrap();
    let (files, byte_count) = (get_files(directory.path()), 1_000_000);
    fs::write(files.get_image_path(), vec![1; byte_count]).unwrap();
    let file = inject_write_fault(&files.get_image_path(), 0..u64::MAX);
    assert!(files.remove_image(&|| {}).is_err());
    assert_eq!(file.metadata().unwrap().nlink(), 1);
    UNWRITABLE_RANGE.with_borrow_mut(|fault| fault.as_mut().unwrap().1 = 12_288..12_289);
    files.remove_image(&|| {}).unwrap();
    let mut bytes = vec![0; byte_count];
    file.read_exact_at(&mut bytes, 0).unwrap();
    assert!((0..byte_count).filter(|&offset| bytes[offset] != 0).eq(12_288..16_384));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn erasure_overwrites_the_blocks_that_failed_during_a_brief_outage() {
    let directory = tempdir().unwrap();
    let (files, byte_count) = (get_files(directory.path()), 1_000_000);
    fs::write(files.get_image_path(), vec![1; byte_count]).unwrap();
    let (file, attempt_count) = (inject_write_fault(&files.get_image_path(), 0..u64::MAX), Cell::new(0));
    let record_progress = || {
        if attempt_count.replace(attempt_count.get() + 1) == 30 {
            UNWRITABLE_RANGE.set(None);
        }
    };
    files.remove_image(&record_progress).unwrap();
    let mut bytes = vec![1; byte_count];
    file.read_exact_at(&mut bytes, 0).unwrap();
    assert_eq!(bytes.iter().filter(|&&byte| byte != 0).count(), 0);
}

#[test]
fn unwritable_block_in_any_file_of_the_store_prevents_only_a_few_epochs_and_loses_nothing() {
    for file_index in 0..4 {
        let directory = tempdir().unwrap();
        let (files, mut worker) = (get_files(directory.path()), start_worker(directory.path()));
        let path = files.get_database_path();
        let paths = [[get_wal_path(&path), path], files.get_token_log_paths()].concat();
        if file_index >= 2 {
            // The next process overwrites both segments.
            drop(worker);
            worker = open_worker(directory.path());
        }
        // In the database, the block has the text that the deletion must overwrite.
        let offset = if file_index == 1 { list_offsets(&paths[1], b"canary00001")[0] as u64 } else { 4096 };
        inject_write_fault(&paths[file_index], offset..offset + 1);
        let commands = [StoreCommand::BeginEpoch { counter: 2 }, StoreCommand::FinishMerge, create_deletion(&[1])];
        let run_epoch = |_| commands.chunks(1).all(|batch| worker.execute_batch(batch).is_ok());
        assert!((0..4).any(run_epoch), "file {file_index}");
        assert_eq!(find_canaries(directory.path()), [2].into(), "file {file_index}");
        assert_eq!(read_one_record(&mut worker, 3).unwrap().unwrap().tokens.len(), 1, "file {file_index}");
    }
}

#[test]
fn failed_writes_at_a_quota_start_no_rebuild() {
    let directory = tempdir().unwrap();
    let (files, mut worker) = (get_files(directory.path()), start_worker(directory.path()));
    inject_write_fault(&files.get_database_path(), 0..u64::MAX);
    IS_QUOTA_EXHAUSTED.set(true);
    for _ in 0..5 {
        assert!(matches!(worker.execute_batch(&[create_deletion(&[1])]), Err(StoreError::WriteFailed)));
    }
    assert!(read_one_record(&mut worker, 2).unwrap().is_some());
}

#[test]
fn log_that_cannot_grow_starts_again() {
    let directory = tempdir().unwrap();
    let (files, mut worker) = (get_files(directory.path()), start_worker(directory.path()));
    inject_write_fault(&get_wal_path(&files.get_database_path()), 100_000..u64::MAX);
    (10..30).for_each(|index| {
        drop(execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(index, 3)])))
    });
    assert!(files.list_quarantined_databases().unwrap().is_empty());
}

#[test]
fn each_sync_of_a_deletion_counts_as_progress() {
    let (directory, progress_count) = (tempdir().unwrap(), Arc::<AtomicU64>::default());
    let mut worker = start_worker(directory.path());
    set_thread_counter(Arc::clone(&progress_count));
    execute_command(&mut worker, create_deletion(&[3]));
    // The commit, both files of the checkpoint, the truncation, the wait for the token log, and its two segments.
    assert!(progress_count.load(Ordering::Relaxed) >= 7, "{progress_count:?}");
}

#[test]
fn interrupted_image_is_erased_before_the_next_copy_of_records() {
    let directory = tempdir().unwrap();
    let path = get_files(directory.path()).get_image_path();
    fs::write(&path, b"canary00001").unwrap();
    execute_command(&mut open_worker(directory.path()), StoreCommand::BeginEpoch { counter: 1 });
    assert!(!path.exists() && find_canaries(directory.path()).is_empty());
}
