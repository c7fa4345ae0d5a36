//! When a quarantined file is read again, and when it is erased.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::unreadable_file::ReadFault;
use super::*;

const RECORD_COUNT: u32 = 20;
const HIDDEN_INDEX: u32 = 11;

/// Quarantines a store with `records`, and makes the block with the first occurrence of `pattern` unreadable.
fn quarantine_records(directory: &Path, records: Vec<Update>, pattern: &[u8]) -> Arc<ReadFault> {
    execute_command(&mut open_worker(directory), StoreCommand::Write(records));
    let path = get_files(directory).quarantine_database(true).unwrap();
    let offset = list_offsets(&path, pattern)[0] as u64 / 4096 * 4096;
    ReadFault::inject(&path, offset..offset + 4096)
}

fn hide_one_record(directory: &Path) -> Arc<ReadFault> {
    let records = (0..RECORD_COUNT).map(|index| create_canary_record(index, 250)).collect();
    quarantine_records(directory, records, format!("canary{HIDDEN_INDEX:05}").as_bytes())
}

fn open_merged_worker(directory: &Path) -> StoreWorker {
    let mut worker = open_worker(directory);
    salvage::run_merge(&mut worker, Vec::new());
    worker
}

fn has_quarantined_file(directory: &Path) -> bool {
    !get_files(directory).list_quarantined_databases().unwrap().is_empty()
}

/// Returns whether the deletion that needs the erasure may proceed.
fn erase_files(worker: &mut StoreWorker) -> bool {
    let reply = execute_command(worker, StoreCommand::EraseQuarantinedFiles);
    matches!(reply, StoreReply::QuarantinedFiles { is_erased: true })
}

pub(super) fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !is_done() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub(super) fn wait_for_recovery(worker: &mut StoreWorker) {
    wait_until("the store recovers records", || {
        matches!(worker.execute_batch(&[StoreCommand::MaintainQuarantine]), Err(StoreError::RecordsRecovered))
    });
}

pub(super) fn pass_read_timeout(worker: &mut StoreWorker) {
    worker.quarantine.advance_ages(Duration::from_secs(60));
    wait_until("a retry fails", || worker.execute_batch(&[StoreCommand::RequireReadableFiles]).is_ok());
}

#[test]
fn read_error_shorter_than_the_timeout_loses_nothing() {
    let directory = tempdir().unwrap();
    let fault = hide_one_record(directory.path());
    let mut worker = open_merged_worker(directory.path());
    worker.quarantine.advance_ages(Duration::from_secs(30));
    assert!(read_one_record(&mut worker, HIDDEN_INDEX).unwrap().is_none());
    assert!(!erase_files(&mut worker));
    assert!(worker.execute_batch(&[StoreCommand::RequireReadableFiles]).is_err());
    execute_command(&mut worker, create_deletion(&[0]));
    worker.quarantine.erase_expired_files(Duration::ZERO, &|| {}).unwrap();
    drop(fault);
    wait_for_recovery(&mut worker);
    let record = read_one_record(&mut worker, HIDDEN_INDEX).unwrap().unwrap();
    assert!(is_same_record(&record, &create_canary_record(HIDDEN_INDEX, 250)));
    salvage::run_merge(&mut worker, Vec::new());
    assert!(!has_quarantined_file(directory.path()));
    assert_eq!(find_canaries(directory.path()), (1..RECORD_COUNT).collect());
}

/// The first salvage copies the body and the first tokens. The second needs those frames again.
#[test]
fn recovered_block_completes_a_record_that_was_copied_in_part() {
    let directory = tempdir().unwrap();
    let create_part = |token_count| {
        create_record(create_id(1), create_request(1, 9000), Phase::Running(CrashHistory::default()), token_count)
    };
    let pattern = stored::encode_tokens(&create_part(8000).tokens[4000..]);
    let fault = quarantine_records(directory.path(), [4000, 8000, 8100].map(create_part).into(), &pattern[..200]);
    let mut worker = open_merged_worker(directory.path());
    assert_eq!(read_one_record(&mut worker, 1).unwrap().unwrap().tokens.len(), 4000);
    drop(fault);
    wait_for_recovery(&mut worker);
    assert_eq!(read_one_record(&mut worker, 1).unwrap().unwrap().tokens.len(), 8100);
}

#[test]
fn block_is_retried_after_the_timeout_and_after_a_restart() {
    let directory = tempdir().unwrap();
    let fault = hide_one_record(directory.path());
    let mut worker = open_merged_worker(directory.path());
    assert!(!erase_files(&mut worker), "a refused deletion must not make the erasure due");
    pass_read_timeout(&mut worker);
    salvage::run_merge(&mut worker, Vec::new());
    drop(worker);
    let mut worker = open_worker(directory.path());
    assert!(!worker.has_unmerged_loss());
    execute_command(&mut worker, StoreCommand::RequireReadableFiles);
    drop(fault);
    wait_for_recovery(&mut worker);
    assert!(read_one_record(&mut worker, HIDDEN_INDEX).unwrap().is_some());
}

#[test]
fn deletion_or_tombstone_erases_an_unreadable_file_after_the_timeout() {
    for command in [StoreCommand::EraseQuarantinedFiles, create_deletion(&[99])] {
        let directory = tempdir().unwrap();
        let _fault = hide_one_record(directory.path());
        let mut worker = open_merged_worker(directory.path());
        pass_read_timeout(&mut worker);
        execute_command(&mut worker, StoreCommand::MaintainQuarantine);
        assert!(find_canaries(directory.path()).contains(&HIDDEN_INDEX));
        execute_command(&mut worker, command);
        assert!(!find_canaries(directory.path()).contains(&HIDDEN_INDEX));
        assert!(!has_quarantined_file(directory.path()) && erase_files(&mut worker));
    }
}

#[test]
fn deletion_from_a_merge_erases_readable_text_at_once_and_the_file_at_its_timeout() {
    let directory = tempdir().unwrap();
    let _fault = hide_one_record(directory.path());
    let StoreCommand::Write(tombstones) = create_deletion(&[2, HIDDEN_INDEX]) else { unreachable!() };
    salvage::run_merge(&mut open_worker(directory.path()), tombstones);
    let indexes = find_canaries(directory.path());
    assert!(!indexes.contains(&2) && indexes.contains(&HIDDEN_INDEX), "{indexes:?}");
    let mut worker = open_worker(directory.path());
    pass_read_timeout(&mut worker);
    execute_command(&mut worker, StoreCommand::MaintainQuarantine);
    assert!(!find_canaries(directory.path()).contains(&HIDDEN_INDEX));
}

#[test]
fn image_erases_a_damaged_file_if_it_brings_a_tombstone() {
    for has_deletion in [false, true] {
        let [source_directory, directory] = [(); 2].map(|()| tempdir().unwrap());
        let mut source = open_worker(source_directory.path());
        execute_command(&mut source, StoreCommand::Write(vec![create_canary_record(2, 3)]));
        execute_command(&mut source, create_deletion(if has_deletion { &[1, 3] } else { &[3] }));
        execute_command(&mut open_worker(directory.path()), create_deletion(&[3]));
        fs::write(directory.path().join("requests.corrupt-0"), b"canary00001".repeat(1000)).unwrap();
        let mut worker = open_worker(directory.path());
        images::install_image(&mut worker, &images::read_image(&mut source).unwrap());
        salvage::run_merge(&mut worker, Vec::new());
        assert_eq!(find_canaries(directory.path()).contains(&1), !has_deletion);
    }
}

/// The state file is destroyed, so only the store's tombstone shows that the erasure is due.
#[test]
fn file_with_the_text_of_an_erased_request_is_erased_without_its_state() {
    let directory = tempdir().unwrap();
    let _fault = hide_one_record(directory.path());
    execute_command(&mut open_merged_worker(directory.path()), create_deletion(&[2]));
    let [path] = get_files(directory.path()).list_quarantined_databases().unwrap().try_into().unwrap();
    fs::write(files::get_partial_state_path(&path), [0; 160]).unwrap();
    let mut worker = open_merged_worker(directory.path());
    pass_read_timeout(&mut worker);
    execute_command(&mut worker, StoreCommand::MaintainQuarantine);
    assert!(!find_canaries(directory.path()).contains(&2));
}

/// A salvage reads each block several times, and the error may begin at any of those reads.
#[test]
fn read_error_that_begins_during_the_salvage_loses_nothing() {
    for successful_read_count in 0..4 {
        let directory = tempdir().unwrap();
        let fault = hide_one_record(directory.path());
        fault.successful_read_count.store(successful_read_count, Ordering::Relaxed);
        let mut worker = open_merged_worker(directory.path());
        drop(fault);
        if read_one_record(&mut worker, HIDDEN_INDEX).unwrap().is_none() {
            wait_for_recovery(&mut worker);
        }
        assert!(read_one_record(&mut worker, HIDDEN_INDEX).unwrap().is_some(), "after {successful_read_count} reads");
    }
}

/// The second read of block 0 gives the format version, which decides whether a frame can be client bytes.
#[test]
fn read_error_during_the_search_for_embedded_frames_is_reported() {
    let [directory, target_directory] = [(); 2].map(|()| tempdir().unwrap());
    let fault = quarantine_records(directory.path(), vec![create_canary_record(1, 3)], b"SQLite format");
    let [path] = get_files(directory.path()).list_quarantined_databases().unwrap().try_into().unwrap();
    fault.successful_read_count.store(1, Ordering::Relaxed);
    let salvage_file = || {
        let files = get_files(target_directory.path());
        let database = sqlite::SqliteDatabase::open(&files.create_database_file()?, files, Arc::default())?;
        crate::store::salvage::salvage_records(&path, &mut Store::open(database)?, &|| {})
    };
    std::thread::scope(|scope| {
        let read_guard = fault.read_lock.lock().unwrap();
        let report = scope.spawn(salvage_file);
        wait_until("a read fails", || fault.successful_read_count.load(Ordering::Relaxed) < 0);
        fault.successful_read_count.store(i64::MAX, Ordering::Relaxed);
        drop(read_guard);
        assert_eq!(report.join().unwrap().unwrap().unreadable_blocks, BTreeSet::from([(0, 0)]));
    });
}

#[test]
fn intermittent_read_error_repeats_a_slow_salvage_rarely_after_the_timeout() {
    const READ_DURATION: Duration = Duration::from_millis(400);
    let directory = tempdir().unwrap();
    let fault = hide_one_record(directory.path());
    let mut worker = open_merged_worker(directory.path());
    pass_read_timeout(&mut worker);
    let wait_for_readable_block = |worker: &mut StoreWorker| {
        fault.successful_read_count.store(1, Ordering::Relaxed);
        wait_until("a retry succeeds", || worker.quarantine.poll_retries());
    };
    wait_for_readable_block(&mut worker);
    let started_at = Instant::now();
    std::thread::scope(|scope| {
        let _read_guard = fault.read_lock.lock().unwrap();
        scope.spawn(|| execute_command(&mut worker, StoreCommand::MaintainQuarantine));
        wait_until("the salvage reads the block", || fault.successful_read_count.load(Ordering::Relaxed) < 0);
        std::thread::sleep(READ_DURATION);
    });
    wait_for_readable_block(&mut worker);
    assert!(started_at.elapsed() >= 10 * READ_DURATION);
}

#[test]
fn blocked_retry_delays_no_command_and_authorizes_no_erasure() {
    let directory = tempdir().unwrap();
    let fault = hide_one_record(directory.path());
    let mut worker = open_worker(directory.path());
    let _read_guard = fault.read_lock.lock().unwrap();
    std::thread::sleep(Duration::from_millis(1500));
    worker.quarantine.advance_ages(Duration::from_secs(60));
    salvage::run_merge(&mut worker, vec![create_canary_record(99, 1)]);
    execute_command(&mut worker, StoreCommand::MaintainQuarantine);
    assert!(!erase_files(&mut worker));
}

#[test]
fn loss_outlasts_the_erasure_of_its_file_until_a_merge() {
    let directory = tempdir().unwrap();
    fs::write(directory.path().join("requests.corrupt-0"), b"canary00001".repeat(1000)).unwrap();
    execute_command(&mut open_worker(directory.path()), create_deletion(&[1]));
    assert_eq!(find_canaries(directory.path()), BTreeSet::new());
    assert!(open_worker(directory.path()).has_unmerged_loss());
    drop(open_merged_worker(directory.path()));
    assert!(!open_worker(directory.path()).has_unmerged_loss());
}

#[test]
fn file_that_timed_out_in_version_0_6_0_is_never_imported_and_a_deletion_erases_it() {
    let directory = tempdir().unwrap();
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(1, 3)]));
    let path = get_files(directory.path()).quarantine_database(true).unwrap();
    let state = r#"{"age":{"secs":61,"nanos":5},"skips_salvage":true,"is_merged":true,"is_superseded":false}"#;
    fs::write(files::get_partial_state_path(&path), format!("{state:128}")).unwrap();
    fs::write(directory.path().join("requests.epoch"), [1; 16]).unwrap();
    for _ in 0..2 {
        assert!(read_one_record(&mut open_merged_worker(directory.path()), 1).unwrap().is_none());
    }
    assert!(path.exists() && !directory.path().join("requests.epoch").exists());
    assert!(erase_files(&mut open_worker(directory.path())));
    assert_eq!(find_canaries(directory.path()), BTreeSet::new());
}

#[test]
fn deletion_erases_a_damaged_file_after_an_import() {
    let [source, target] = [(); 2].map(|()| tempdir().unwrap());
    salvage::run_merge(&mut open_worker(source.path()), vec![create_canary_record(1, 3)]);
    fs::write(target.path().join("requests.corrupt-0"), b"canary00001".repeat(1000)).unwrap();
    crate::import_store(source.path(), target.path(), get_files(target.path()).retention).unwrap();
    execute_command(&mut open_merged_worker(target.path()), create_deletion(&[1]));
    assert_eq!(find_canaries(target.path()), BTreeSet::new());
}

#[test]
fn erasure_of_a_quarantined_file_keeps_an_image_that_is_being_received() {
    let directory = tempdir().unwrap();
    fs::write(directory.path().join("requests.corrupt-0"), [1; 8192]).unwrap();
    let (files, mut worker) = (get_files(directory.path()), open_worker(directory.path()));
    files.write_image(0, &[2; 4096], &|| {}).unwrap();
    assert!(erase_files(&mut worker));
    assert_eq!(fs::read(files.get_image_path()).unwrap(), [2; 4096]);
}

#[test]
fn age_of_a_kept_file_survives_a_restart() {
    let directory = tempdir().unwrap();
    fs::write(directory.path().join("requests.corrupt-0"), [1; 8192]).unwrap();
    for is_kept in [true, false] {
        let mut worker = open_worker(directory.path());
        worker.quarantine.advance_ages(Duration::from_secs(600));
        salvage::run_merge(&mut worker, Vec::new());
        worker.quarantine.erase_expired_files(Duration::from_secs(1000), &|| {}).unwrap();
        assert_eq!(has_quarantined_file(directory.path()), is_kept);
    }
}

fn set_format_4(path: &Path) {
    let statements = format!("PRAGMA user_version = 4; PRAGMA application_id = {}", sqlite::APPLICATION_ID_BASE + 4);
    rusqlite::Connection::open(path).unwrap().execute_batch(&statements).unwrap();
}

/// Returns the path of the state of a file with request 1, which version 0.6.0 has marked with `skips_salvage`.
fn write_skipped_file(directory: &Path) -> std::path::PathBuf {
    execute_command(&mut open_worker(directory), StoreCommand::Write(vec![create_canary_record(1, 3)]));
    let path = get_files(directory).quarantine_database(true).unwrap();
    set_format_4(&path);
    let state = r#"{"age":{"secs":61,"nanos":5},"skips_salvage":true,"is_merged":true,"is_superseded":false}"#;
    fs::write(files::get_partial_state_path(&path), format!("{state:128}")).unwrap();
    files::get_partial_state_path(&path)
}

#[test]
fn transient_read_error_in_the_state_keeps_skips_salvage() {
    let directory = tempdir().unwrap();
    let fault = ReadFault::inject(&write_skipped_file(directory.path()), 0..1);
    let mut worker = open_merged_worker(directory.path());
    assert!(read_one_record(&mut worker, 1).unwrap().is_none());
    drop(fault);
    wait_until("the state is read", || worker.execute_batch(&[StoreCommand::RequireReadableFiles]).is_ok());
    drop(worker);
    assert!(read_one_record(&mut open_merged_worker(directory.path()), 1).unwrap().is_none());
}

#[test]
fn damage_to_another_field_of_the_state_keeps_skips_salvage() {
    let directory = tempdir().unwrap();
    let path = write_skipped_file(directory.path());
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("61", "6q")).unwrap();
    assert!(read_one_record(&mut open_merged_worker(directory.path()), 1).unwrap().is_none());
}

#[test]
fn deletion_erases_a_file_with_an_unreadable_state_after_the_timeout() {
    let directory = tempdir().unwrap();
    let _fault = ReadFault::inject(&write_skipped_file(directory.path()), 0..1);
    let mut worker = open_merged_worker(directory.path());
    assert!(!erase_files(&mut worker));
    pass_read_timeout(&mut worker);
    assert!(erase_files(&mut worker));
    assert_eq!(find_canaries(directory.path()), BTreeSet::new());
}

#[test]
fn unreadable_state_hides_no_record_of_the_current_format() {
    let directory = tempdir().unwrap();
    let fault = hide_one_record(directory.path());
    drop(open_merged_worker(directory.path()));
    let [path] = get_files(directory.path()).list_quarantined_databases().unwrap().try_into().unwrap();
    let _state_fault = ReadFault::inject(&files::get_partial_state_path(&path), 0..1);
    let mut worker = open_merged_worker(directory.path());
    drop(fault);
    wait_for_recovery(&mut worker);
    assert!(read_one_record(&mut worker, HIDDEN_INDEX).unwrap().is_some());
}

/// One flipped bit is corrected, and two are retried like a read error.
#[test]
fn bits_that_flip_in_any_read_of_a_salvage_are_not_saved() {
    let expected = create_canary_record(1, 3);
    // The first read of the value is the scan, and the second is the copy.
    for (flip_mask, successful_read_count) in [(1, 0), (1, 1), (3, 1)] {
        let directory = tempdir().unwrap();
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![expected.clone()]));
        let path = get_files(directory.path()).quarantine_database(true).unwrap();
        let offset = list_offsets(&path, CANARY_PREFIX)[0] as u64;
        let fault = ReadFault::inject_flips(&path, offset..offset + 1, flip_mask);
        fault.successful_read_count.store(successful_read_count, Ordering::Relaxed);
        let mut worker = open_worker(directory.path());
        assert!(fault.successful_read_count.load(Ordering::Relaxed) < 0, "no read had the flip");
        drop(fault);
        if read_one_record(&mut worker, 1).unwrap().is_none() {
            assert_eq!(flip_mask, 3);
            wait_for_recovery(&mut worker);
        }
        let record = read_one_record(&mut worker, 1).unwrap().unwrap();
        assert!(is_same_record(&record, &expected), "mask {flip_mask} after {successful_read_count} reads");
    }
}

#[test]
fn expiry_erases_only_its_own_request_in_a_file_with_the_only_copy_of_another() {
    for erasure in [Erasure::Expiry, Erasure::LocalExpiry] {
        let directory = tempdir().unwrap();
        let fault = hide_one_record(directory.path());
        let mut worker = open_merged_worker(directory.path());
        pass_read_timeout(&mut worker);
        execute_command(
            &mut worker,
            StoreCommand::Write(vec![create_tombstone(&create_canary_record(2, 250), erasure)]),
        );
        assert!(!find_canaries(directory.path()).contains(&2));
        drop(worker);
        let mut worker = open_merged_worker(directory.path());
        drop(fault);
        wait_for_recovery(&mut worker);
        let record = read_one_record(&mut worker, HIDDEN_INDEX).unwrap().unwrap();
        assert!(is_same_record(&record, &create_canary_record(HIDDEN_INDEX, 250)));
    }
}

#[test]
fn expiry_within_the_read_timeout_erases_its_text_at_the_timeout() {
    let directory = tempdir().unwrap();
    let _fault = hide_one_record(directory.path());
    let mut worker = open_worker(directory.path());
    salvage::run_merge(&mut worker, vec![create_tombstone(&create_canary_record(2, 250), Erasure::Expiry)]);
    assert!(find_canaries(directory.path()).contains(&2), "the unreadable block may have a later run");
    pass_read_timeout(&mut worker);
    execute_command(&mut worker, StoreCommand::MaintainQuarantine);
    let indexes = find_canaries(directory.path());
    assert!(!indexes.contains(&2) && indexes.contains(&HIDDEN_INDEX), "{indexes:?}");
}

fn get_state_path(directory: &Path) -> std::path::PathBuf {
    let [path] = get_files(directory).list_quarantined_databases().unwrap().try_into().unwrap();
    files::get_partial_state_path(&path)
}

#[test]
fn due_erasure_survives_a_restart_with_an_unreadable_state() {
    for has_deletion in [false, true] {
        let directory = tempdir().unwrap();
        let _fault = hide_one_record(directory.path());
        let mut worker = open_merged_worker(directory.path());
        has_deletion.then(|| execute_command(&mut worker, create_deletion(&[HIDDEN_INDEX])));
        drop(worker);
        let _state_fault = ReadFault::inject(&get_state_path(directory.path()), 0..1);
        let mut worker = open_merged_worker(directory.path());
        pass_read_timeout(&mut worker);
        execute_command(&mut worker, StoreCommand::MaintainQuarantine);
        assert_eq!(find_canaries(directory.path()).contains(&HIDDEN_INDEX), !has_deletion);
    }
}

#[test]
fn state_that_stays_unreadable_is_overwritten_with_the_age() {
    let directory = tempdir().unwrap();
    let _fault = hide_one_record(directory.path());
    drop(open_merged_worker(directory.path()));
    let state_fault = ReadFault::inject(&get_state_path(directory.path()), 0..1);
    let mut worker = open_worker(directory.path());
    pass_read_timeout(&mut worker);
    salvage::run_merge(&mut worker, Vec::new());
    drop((worker, state_fault));
    open_worker(directory.path()).quarantine.erase_expired_files(Duration::from_secs(60), &|| {}).unwrap();
    assert!(!has_quarantined_file(directory.path()));
}

#[test]
fn local_expiry_erases_its_text_in_a_quarantined_file_and_then_the_expired_file() {
    let directory = tempdir().unwrap();
    let _fault = hide_one_record(directory.path());
    let mut worker = open_merged_worker(directory.path());
    execute_command(&mut worker, StoreCommand::SetMerged);
    pass_read_timeout(&mut worker);
    let record = read_one_record(&mut worker, 2).unwrap().unwrap();
    let state = State { run_count: 2, ..record.state.clone() };
    execute_command(&mut worker, StoreCommand::Write(vec![Update { state, age_ms: 1_000_000, ..record }]));
    execute_command(&mut worker, StoreCommand::ExpireLocally { retention_ms: 1_000_000 });
    assert_eq!(find_canaries(directory.path()), (0..RECORD_COUNT).filter(|&index| index != 2).collect());
    worker.quarantine.advance_ages(Duration::from_secs(1000));
    execute_command(&mut worker, StoreCommand::ExpireLocally { retention_ms: 1_000_000 });
    assert!(!has_quarantined_file(directory.path()));
}

#[test]
fn damaged_state_of_a_file_of_version_0_6_0_permits_an_import_only_if_it_shows_that_no_deletion_has_bypassed_it() {
    let cases = [
        ("\0".repeat(128), false),
        (r#"{"skips_salvagd":true}"#.into(), false),
        (r#"{"skips_salvage":trud}"#.into(), false),
        (r#"{"agd":{},"skips_salvage":false}"#.into(), true),
        (String::new(), true),
    ];
    for (state, is_imported) in cases {
        let directory = tempdir().unwrap();
        fs::write(write_skipped_file(directory.path()), &state).unwrap();
        for _ in 0..2 {
            let record = read_one_record(&mut open_merged_worker(directory.path()), 1).unwrap();
            assert_eq!(record.is_some(), is_imported, "{state:?}");
        }
    }
}

#[test]
fn bypassed_file_of_version_0_6_0_is_not_imported_after_the_loss_of_its_state() {
    for is_emptied in [false, true] {
        let directory = tempdir().unwrap();
        let state_path = write_skipped_file(directory.path());
        execute_command(&mut open_merged_worker(directory.path()), StoreCommand::SetMerged);
        if is_emptied { fs::write(state_path, "") } else { fs::remove_file(state_path) }.unwrap();
        for _ in 0..2 {
            let record = read_one_record(&mut open_worker(directory.path()), 1).unwrap();
            assert!(record.is_none(), "the bypassed file was imported with is_emptied {is_emptied}");
        }
    }
}

/// The file has epoch 7, and the store has epochs 7 and 8, which a catch-up could have copied before any merge.
#[test]
fn file_without_a_state_is_imported_at_the_upgrade_unless_version_0_6_0_has_merged_since_its_quarantine() {
    let write_epoch = |directory: &Path, id: u64| {
        let marker = crate::marker::Marker::Epoch { id, parent_ids: Vec::new() }.into_update();
        let commands = [StoreCommand::BeginEpoch { counter: id }, StoreCommand::Write(vec![marker])];
        open_worker(directory).execute_batch(&commands).unwrap();
    };
    for (merged_epoch_id, is_imported) in [(7, true), (8, false)] {
        let directory = tempdir().unwrap();
        write_epoch(directory.path(), 7);
        let state_path = write_skipped_file(directory.path());
        [7, 8].into_iter().for_each(|id| write_epoch(directory.path(), id));
        set_format_4(&get_files(directory.path()).get_database_path());
        let epoch_bytes = [merged_epoch_id, !merged_epoch_id].map(u64::to_le_bytes).concat();
        fs::write(directory.path().join(files::OBSOLETE_EPOCH_FILE_NAME), epoch_bytes).unwrap();
        fs::remove_file(state_path).unwrap();
        for _ in 0..2 {
            let record = read_one_record(&mut open_worker(directory.path()), 1).unwrap();
            assert_eq!(record.is_some(), is_imported, "merged_epoch_id {merged_epoch_id}");
        }
    }
}

#[test]
fn damaged_state_beside_an_unreadable_header_is_evaluated_when_the_header_is_readable() {
    for is_old_format in [false, true] {
        let directory = tempdir().unwrap();
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(1, 3)]));
        let path = get_files(directory.path()).quarantine_database(true).unwrap();
        is_old_format.then(|| set_format_4(&path));
        fs::write(files::get_partial_state_path(&path), [0; 160]).unwrap();
        // The header and the metadata.
        let fault = ReadFault::inject(&path, 0..8192);
        let mut worker = open_merged_worker(directory.path());
        drop(fault);
        wait_until("the header is read", || worker.execute_batch(&[StoreCommand::RequireReadableFiles]).is_ok());
        drop(worker);
        assert_eq!(read_one_record(&mut open_merged_worker(directory.path()), 1).unwrap().is_none(), is_old_format);
    }
}

#[test]
fn damaged_state_beside_a_header_that_stays_unreadable_hides_no_record_and_gets_an_age() {
    let directory = tempdir().unwrap();
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(1, 3)]));
    let path = get_files(directory.path()).quarantine_database(true).unwrap();
    fs::write(files::get_partial_state_path(&path), [0; 160]).unwrap();
    let _fault = ReadFault::inject(&path, 0..1);
    let mut worker = open_worker(directory.path());
    assert!(read_one_record(&mut worker, 1).unwrap().is_some());
    pass_read_timeout(&mut worker);
    salvage::run_merge(&mut worker, Vec::new());
    drop(worker);
    execute_command(&mut open_worker(directory.path()), StoreCommand::RequireReadableFiles);
}

/// See journal/bugs/unreadable-state-forgets-erasure.md.
#[test]
#[should_panic(expected = "the readable record is not imported")]
fn known_issue_damaged_state_hides_no_record_of_a_file_whose_first_pages_show_no_format() {
    let directory = tempdir().unwrap();
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(1, 3)]));
    let path = get_files(directory.path()).quarantine_database(true).unwrap();
    fs::write(files::get_partial_state_path(&path), [0; 160]).unwrap();
    let _fault = ReadFault::inject(&path, 0..8192);
    let record = read_one_record(&mut open_worker(directory.path()), 1).unwrap();
    assert!(record.is_some(), "the readable record is not imported");
}
