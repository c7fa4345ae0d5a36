//! The tokens between two saves.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::quarantine::{wait_for_recovery, wait_until};
use super::unreadable_file::ReadFault;
use super::*;
use crate::store::token_log::{TokenLog, TokenRun};
use crate::tests::compute_token;

fn create_running_record(index: u32, token_count: u32) -> Update {
    create_record(create_id(index), create_request(index, 100), Phase::Running(CrashHistory::default()), token_count)
}

fn log_tokens(worker: &mut StoreWorker, index: u32, indexes: std::ops::Range<u32>) {
    let tokens = indexes.clone().map(|position| compute_token(&create_request(index, 100).prompt, position)).collect();
    worker.token_log.queue_runs(&[TokenRun { id: create_id(index), first_index: indexes.start, tokens }], None);
    worker.token_log.sync_queued_runs();
}

/// Returns the token count of each of `indexes` in the next epoch.
fn count_tokens<const COUNT: usize>(worker: &mut StoreWorker, indexes: [u32; COUNT]) -> [usize; COUNT] {
    execute_command(worker, StoreCommand::BeginEpoch { counter: 2 });
    indexes.map(|index| {
        let tokens = read_one_record(worker, index).unwrap().map_or_else(Vec::new, |record| record.tokens);
        assert!(tokens == create_running_record(index, tokens.len() as u32).tokens);
        tokens.len()
    })
}

/// Request 1 has a save between its runs, 2 a gap, 3 is deleted, and 4 was never saved.
/// Returns the path and the content of the active segment.
fn write_log(directory: &Path) -> (PathBuf, Vec<u8>) {
    let mut worker = open_worker(directory);
    execute_command(&mut worker, StoreCommand::Write((0..4).map(|index| create_running_record(index, 2)).collect()));
    (0..5).for_each(|index| log_tokens(&mut worker, index, 2..4));
    execute_command(&mut worker, StoreCommand::Write(vec![create_running_record(1, 5)]));
    execute_command(&mut worker, create_deletion(&[3]));
    [(0, 4..5), (1, 5..9), (2, 5..6)].into_iter().for_each(|(index, indexes)| log_tokens(&mut worker, index, indexes));
    let [segment] = read_used_segments(directory).try_into().unwrap();
    segment
}

fn read_used_segments(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let segments = get_files(directory).get_token_log_paths().map(|path| (path.clone(), fs::read(path).unwrap()));
    segments.into_iter().filter(|(_, bytes)| bytes.iter().any(|&byte| byte != 0)).collect()
}

#[test]
fn logged_tokens_join_their_running_requests_in_the_next_process() {
    let directory = tempdir().unwrap();
    let has_request = |bytes: &[u8], index| bytes.windows(16).any(|window| window == create_id(index).0);
    let (_, bytes) = write_log(directory.path());
    assert!(has_request(&bytes, 2) && !has_request(&bytes, 3));
    assert_eq!(count_tokens(&mut open_worker(directory.path()), [0, 1, 2, 3, 4]), [5, 9, 4, 0, 0]);
    assert!(read_used_segments(directory.path()).is_empty());
}

#[test]
fn damage_to_the_log_loses_only_logged_tokens() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for case_index in 0..12 {
        let directory = tempdir().unwrap();
        let (path, mut bytes) = write_log(directory.path());
        let offset = random.random_range(0..=bytes.iter().rposition(|&byte| byte != 0).unwrap());
        if case_index % 3 == 0 {
            bytes.truncate(offset)
        } else {
            bytes[offset] ^= 1 << random.random_range(0..8)
        }
        fs::write(path, bytes).unwrap();
        let counts = count_tokens(&mut open_worker(directory.path()), [0, 1]);
        assert!([[2, 5], [4, 5], [5, 5], [5, 9]].contains(&counts), "{counts:?} after damage at {offset}");
    }
}

#[test]
fn transient_read_error_in_the_log_loses_no_token() {
    let directory = tempdir().unwrap();
    let fault = ReadFault::inject(&write_log(directory.path()).0, 0..1);
    std::thread::scope(|scope| {
        let counts = scope.spawn(|| count_tokens(&mut open_worker(directory.path()), [0, 1]));
        let has_failed_twice = || fault.successful_read_count.load(Ordering::Relaxed) <= -2;
        wait_until("two reads fail", || has_failed_twice() || counts.is_finished());
        drop(fault);
        assert_eq!(counts.join().unwrap(), [5, 9]);
    });
}

#[test]
fn permanent_read_error_is_retried_until_the_timeout_only_if_it_hides_a_frame() {
    for (offset, hides_frame) in [(0, true), (8192, false)] {
        let directory = tempdir().unwrap();
        let _fault = ReadFault::inject(&write_log(directory.path()).0, offset..offset + 4096);
        let (timeout, started_at) = (Duration::from_secs(if hides_frame { 2 } else { 30 }), Instant::now());
        TokenLog::open(get_files(directory.path())).unwrap().retry_unreadable_frames(timeout).unwrap();
        assert_eq!(started_at.elapsed() >= timeout, hides_frame);
    }
}

/// Makes the whole database of `write_log` unreadable, so that the store lacks the requests of the logged runs.
fn hide_logged_requests(directory: &Path) -> Arc<ReadFault> {
    write_log(directory);
    let fault = ReadFault::inject(&get_files(directory).get_database_path(), 0..u64::MAX);
    get_files(directory).quarantine_database(true).unwrap();
    fault
}

#[test]
fn transient_read_error_in_the_store_loses_no_logged_token() {
    let directory = tempdir().unwrap();
    let fault = hide_logged_requests(directory.path());
    assert_eq!(count_tokens(&mut open_worker(directory.path()), [0, 1]), [0, 0]);
    let mut worker = open_worker(directory.path());
    assert_eq!(count_tokens(&mut worker, [0, 1]), [0, 0]);
    drop(fault);
    wait_for_recovery(&mut worker);
    assert_eq!(count_tokens(&mut worker, [0, 1]), [5, 9]);
    assert!(read_used_segments(directory.path()).is_empty());
}

/// The unwritable frame of the write-ahead log moves through the commit of the salvage and that of the replay.
#[test]
fn failed_commit_after_a_repeated_salvage_loses_no_logged_token() {
    let run_case = |frame_index: usize| {
        let directory = tempdir().unwrap();
        let fault = hide_logged_requests(directory.path());
        let mut worker = open_worker(directory.path());
        assert_eq!(count_tokens(&mut worker, [0, 1]), [0, 0]);
        let wal_path = files::get_wal_path(&get_files(directory.path()).get_database_path());
        let offset = wal_path.metadata().unwrap().len() + (frame_index * wal::FRAME_BYTE_COUNT) as u64;
        write_faults::inject_write_fault(&wal_path, offset..offset + 1);
        drop(fault);
        wait_until("the salvage is repeated", || worker.execute_batch(&[StoreCommand::MaintainQuarantine]).is_err());
        write_faults::UNWRITABLE_RANGE.set(None);
        // It may report the recovered records.
        let _ = worker.execute_batch(&[]);
        assert_eq!(count_tokens(&mut worker, [0, 1]), [5, 9], "frame_index {frame_index}");
        let quarantined_paths = get_files(directory.path()).list_quarantined_databases().unwrap();
        assert_eq!(quarantined_paths.len(), 1, "the store was rebuilt with frame_index {frame_index}");
    };
    // Each case waits for a retry of the read.
    std::thread::scope(|scope| (0..12).for_each(|frame_index| drop(scope.spawn(move || run_case(frame_index)))));
}

#[test]
fn runs_of_hidden_requests_are_erased_with_the_quarantined_file() {
    let directory = tempdir().unwrap();
    let _fault = hide_logged_requests(directory.path());
    let mut worker = open_worker(directory.path());
    assert_eq!(count_tokens(&mut worker, [0, 1]), [0, 0]);
    quarantine::pass_read_timeout(&mut worker);
    let reply = execute_command(&mut worker, StoreCommand::EraseQuarantinedFiles);
    assert!(matches!(reply, StoreReply::QuarantinedFiles { is_erased: true }));
    assert!(read_used_segments(directory.path()).is_empty());
}

#[test]
fn deletion_before_the_first_epoch_of_a_process_erases_both_segments_and_keeps_other_tokens() {
    let directory = tempdir().unwrap();
    let (_, bytes) = write_log(directory.path());
    get_files(directory.path()).get_token_log_paths().iter().for_each(|path| fs::write(path, &bytes).unwrap());
    let mut worker = open_worker(directory.path());
    execute_command(&mut worker, create_deletion(&[0]));
    assert!(read_used_segments(directory.path()).is_empty());
    assert_eq!(count_tokens(&mut worker, [0, 1]), [0, 9]);
}

#[test]
fn run_that_the_log_cannot_sync_is_confirmed_only_by_a_later_sync_or_a_save() {
    for is_saved in [false, true] {
        let directory = tempdir().unwrap();
        let (mut worker, [_, path]) =
            (open_worker(directory.path()), get_files(directory.path()).get_token_log_paths());
        fs::create_dir(&path).unwrap();
        let record = create_running_record(1, 3);
        let address = worker::ReplyAddress { epoch_index: 1, correlation_id: 7 };
        worker
            .token_log
            .queue_runs(&[TokenRun { id: record.id, first_index: 0, tokens: record.tokens.clone() }], Some(address));
        worker.token_log.sync_queued_runs();
        assert!(worker.token_log.take_confirmation().is_none());
        if is_saved {
            execute_command(&mut worker, StoreCommand::Write(vec![record]));
        } else {
            fs::remove_dir(path).unwrap();
            worker.token_log.sync_queued_runs();
        }
        assert!(worker.token_log.take_confirmation().is_some_and(|confirmation| confirmation.0 == address));
    }
}

#[test]
fn kept_runs_survive_a_rebuild_of_the_store() {
    let directory = tempdir().unwrap();
    let fault = hide_logged_requests(directory.path());
    let mut worker = open_worker(directory.path());
    assert_eq!(count_tokens(&mut worker, [0, 1]), [0, 0]);
    let path = get_files(directory.path()).get_database_path();
    [files::get_wal_path(&path), path].iter().for_each(|path| fs::remove_file(path).unwrap());
    assert!(worker.execute_batch(&[StoreCommand::Write(vec![create_running_record(9, 1)])]).is_err());
    assert!(matches!(worker.execute_batch(&[]), Err(StoreError::Corrupt(_))));
    drop(fault);
    execute_command(&mut worker, StoreCommand::RequireReadableFiles);
    assert_eq!(count_tokens(&mut worker, [0, 1]), [5, 9]);
}

/// Returns the token count of request 1 after a crash of the process that uses `directory`.
fn count_tokens_after_crash(directory: &Path) -> usize {
    let copy = tempdir().unwrap();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    count_tokens(&mut open_worker(copy.path()), [1])[0]
}

#[test]
fn write_after_a_failed_save_erases_no_run_that_the_store_lacks() {
    for phase in [Phase::Running(CrashHistory::default()), COMPLETED] {
        let directory = tempdir().unwrap();
        let mut worker = open_worker(directory.path());
        execute_command(&mut worker, StoreCommand::Write(vec![create_running_record(1, 2)]));
        [2..5, 5..9].into_iter().for_each(|indexes| log_tokens(&mut worker, 1, indexes));
        // The save of the tokens 2 to 4 has failed.
        let record = create_record(create_id(1), create_request(1, 100), phase, 9);
        let suffix = Update { body: None, first_index: 5, tokens: record.tokens[5..].to_vec(), ..record };
        execute_command(&mut worker, StoreCommand::Write(vec![suffix]));
        assert_eq!(count_tokens_after_crash(directory.path()), 9);
    }
}

#[derive(Clone, Copy, Debug)]
enum Replacement {
    Removal,
    Rename,
    Overwrite,
}

impl Replacement {
    fn replace_file(self, path: &Path, bytes: &[u8]) {
        if !matches!(self, Self::Overwrite) {
            fs::remove_file(path).unwrap();
        }
        if !matches!(self, Self::Removal) {
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn next_sync_restores_a_log_that_was_removed_or_replaced() {
    for replacement in [Replacement::Removal, Replacement::Rename, Replacement::Overwrite] {
        let directory = tempdir().unwrap();
        let mut worker = open_worker(directory.path());
        execute_command(&mut worker, StoreCommand::Write(vec![create_running_record(1, 2)]));
        log_tokens(&mut worker, 1, 2..4);
        let backup = get_files(directory.path()).get_token_log_paths().map(|path| (fs::read(&path).unwrap(), path));
        log_tokens(&mut worker, 1, 4..6);
        backup.iter().for_each(|(bytes, path)| replacement.replace_file(path, bytes));
        log_tokens(&mut worker, 1, 6..9);
        assert_eq!(count_tokens_after_crash(directory.path()), 9, "{replacement:?}");
    }
}

#[test]
fn deletion_erases_a_log_that_was_restored_under_the_process() {
    let (_, backup_bytes) = write_log(tempdir().unwrap().path());
    for (replacement, has_segments) in
        [(Replacement::Rename, true), (Replacement::Overwrite, true), (Replacement::Overwrite, false)]
    {
        let directory = tempdir().unwrap();
        let mut worker = open_worker(directory.path());
        if has_segments {
            worker.token_log.reserve_segments();
        }
        for path in get_files(directory.path()).get_token_log_paths() {
            replacement.replace_file(&path, &backup_bytes);
        }
        execute_command(&mut worker, create_deletion(&[1]));
        assert!(read_used_segments(directory.path()).is_empty(), "{replacement:?}, {has_segments}");
    }
}
