//! Full disks, interrupted erasures, and files that are replaced while the store is open.

use std::io::{self, Read};
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::io::Errno;

use super::*;
use crate::store::files::{DamagedFileReader, convert_read_error, get_wal_path};

/// The size of the reserve, which is all that a full disk has.
const MAX_WAL_BYTE_COUNT: u64 = 8 << 20;

/// Returns the largest size of the write-ahead log that is observed while `action` runs.
fn measure_peak_wal_byte_count(directory: &Path, action: impl FnOnce() + Send) -> u64 {
    let (path, mut peak_byte_count) = (get_wal_path(&get_files(directory).get_database_path()), 0);
    std::thread::scope(|scope| {
        let thread = scope.spawn(action);
        while !thread.is_finished() {
            peak_byte_count = peak_byte_count.max(fs::metadata(&path).map_or(0, |metadata| metadata.len()));
        }
    });
    peak_byte_count
}

/// Writes one request of 11 MB, and 50 that have as much together.
fn write_large_records(directory: &Path) {
    let records = (0..51).map(|index| create_canary_record(index, if index == 0 { 1_000_000 } else { 20_000 }));
    execute_command(&mut open_worker(directory), StoreCommand::Write(records.collect()));
}

#[test]
fn erasure_of_large_requests_fits_in_the_reserve() {
    let directory = tempdir().unwrap();
    write_large_records(directory.path());
    assert!(find_canaries(directory.path()).is_superset(&(0..51).collect()));
    let peak_byte_count = measure_peak_wal_byte_count(directory.path(), || {
        let mut worker = open_worker(directory.path());
        execute_command(&mut worker, create_deletion(&Vec::from_iter(0..51)));
        assert_eq!(find_canaries(directory.path()), BTreeSet::new());
    });
    assert!((1..MAX_WAL_BYTE_COUNT).contains(&peak_byte_count), "{peak_byte_count}");
}

#[test]
fn salvage_does_not_keep_the_store_in_its_log() {
    let directory = tempdir().unwrap();
    let records = (0..100).map(|index| create_canary_record(index, 20_000));
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(records.collect()));
    get_files(directory.path()).quarantine_database(true).unwrap();
    let peak_byte_count = measure_peak_wal_byte_count(directory.path(), || {
        assert!(read_one_record(&mut open_worker(directory.path()), 99).unwrap().is_some());
    });
    assert!((1..MAX_WAL_BYTE_COUNT).contains(&peak_byte_count), "{peak_byte_count}");
}

/// A full disk or a crash leaves these files: the tombstone is committed, and the log or the table has the content.
#[test]
fn repeated_deletion_completes_an_interrupted_erasure() {
    for statement in ["DELETE FROM chunks", ""] {
        let directory = tempdir().unwrap();
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(1, 3)]));
        let path = get_files(directory.path()).get_database_path();
        let mut database = sqlite::SqliteDatabase::open(&path, get_files(directory.path()), Arc::default()).unwrap();
        let metadata = Metadata { row_checksum: None, ..database.read_metadata().unwrap() };
        database.commit_transaction(metadata).unwrap();
        drop(database);
        let connection = sqlite::open_connection(&path).unwrap();
        let row = Row::from_summary(Summary { id: create_id(1), state: State::TOMBSTONE, token_count: 0 });
        connection.execute("UPDATE requests SET data = ?", [stored::encode_row(&row)]).unwrap();
        connection.execute_batch(statement).unwrap();
        drop(connection);
        assert_eq!(find_canaries(directory.path()), [1].into(), "{statement}");
        let mut worker = open_worker(directory.path());
        assert!(!worker.has_unmerged_loss(), "{statement}");
        execute_command(&mut worker, create_deletion(&[1]));
        assert_eq!(find_canaries(directory.path()), BTreeSet::new(), "{statement}");
    }
}

/// `Corrupt` is the error after which the node no longer counts as caught up.
#[test]
fn store_that_is_reopened_with_other_content_reports_a_loss() {
    for restored_record_count in 0..3 {
        let directory = tempdir().unwrap();
        let files = get_files(directory.path());
        let (mut worker, mut snapshots) = (open_worker(directory.path()), vec![Vec::new()]);
        for index in 0..2 {
            // A deletion moves the log into the database.
            let records = vec![create_canary_record(index, 3), create_canary_record(index + 10, 3)];
            worker.execute_batch(&[StoreCommand::Write(records), create_deletion(&[index + 10])]).unwrap();
            snapshots.push(fs::read(files.get_database_path()).unwrap());
        }
        // A directory cannot be overwritten, and the error closes the store.
        let blocking_path = directory.path().join("requests.image-0");
        fs::create_dir(&blocking_path).unwrap();
        assert!(matches!(worker.execute_batch(&[StoreCommand::FinishMerge]), Err(StoreError::Io(_))));
        fs::remove_dir(blocking_path).unwrap();
        fs::write(files.get_database_path(), &snapshots[restored_record_count]).unwrap();
        let result = worker.execute_batch(&[StoreCommand::BeginEpoch { counter: 1 }]);
        assert_eq!(matches!(result, Err(StoreError::Corrupt(_))), restored_record_count < 2);
        execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 1 });
    }
}

#[test]
fn write_to_removed_files_is_not_confirmed() {
    for removes_database in [false, true] {
        let directory = tempdir().unwrap();
        let (path, mut worker) = (get_files(directory.path()).get_database_path(), open_worker(directory.path()));
        execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(1, 3)]));
        fs::remove_file(get_wal_path(&path)).unwrap();
        if removes_database {
            fs::remove_file(path).unwrap();
        }
        assert!(worker.execute_batch(&[StoreCommand::Write(vec![create_canary_record(2, 3)])]).is_err());
        match read_one_record(&mut worker, 1) {
            Err(StoreError::Corrupt(_)) => assert!(removes_database),
            result => assert!(result.unwrap().is_some()),
        }
    }
}

/// A file of ones, whose second block fails with an error.
struct FailingFile(Errno);

impl FileExt for FailingFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if offset < 8192 && offset + buffer.len() as u64 > 4096 {
            return Err(self.0.into());
        }
        buffer.fill(1);
        Ok(buffer.len())
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(self.0.into())
    }
}

#[test]
fn only_an_unreadable_block_counts_as_damage_and_reads_as_zeros() {
    let read_file = |errno| {
        let mut bytes = Vec::new();
        let file = FailingFile(errno);
        let mut reader = DamagedFileReader::new(&file, 10_000);
        reader.read_to_end(&mut bytes).map(|_| (bytes, reader.unreadable_offsets))
    };
    assert!(read_file(Errno::IO).unwrap() == ([vec![1; 4096], vec![0; 4096], vec![1; 1808]].concat(), vec![4096]));
    assert!(matches!(convert_read_error(Errno::IO.into()), StoreError::Corrupt(_)));
    for errno in [Errno::NOMEM, Errno::MFILE] {
        assert!(matches!(convert_read_error(read_file(errno).unwrap_err()), StoreError::Io(_)));
    }
}

/// Another program could take any block that the store releases.
#[test]
fn deletion_on_a_nearly_full_disk_releases_no_space_and_survives_a_crash() {
    let directory = tempdir().unwrap();
    let files = StoreFiles { min_free_byte_count: u64::MAX, ..get_files(directory.path()) };
    let (path, mut worker) = (files.get_database_path(), StoreWorker::open(files, Arc::default()).unwrap());
    for index in [0, 2, 4] {
        let records = vec![create_canary_record(index, 9000 >> index), create_canary_record(index + 1, 3)];
        for (command, is_deleted) in [(StoreCommand::Write(records), false), (create_deletion(&[index]), true)] {
            let byte_count = fs::metadata(get_wal_path(&path)).unwrap().len();
            execute_command(&mut worker, command);
            assert!(fs::metadata(get_wal_path(&path)).unwrap().len() >= byte_count.max(1));
            assert_eq!(find_canaries(directory.path()).contains(&index), !is_deleted);

            let copy = tempdir().unwrap();
            for path in [path.clone(), get_wal_path(&path)] {
                fs::copy(&path, copy.path().join(path.file_name().unwrap())).unwrap();
            }
            let record = read_one_record(&mut open_worker(copy.path()), index).unwrap().unwrap();
            assert_eq!(record.state.is_erased(), is_deleted);
            assert!(get_files(copy.path()).list_quarantined_databases().unwrap().is_empty());
        }
    }
}

#[test]
fn free_pages_count_as_free_disk_space() {
    let (directory, counters) = (tempdir().unwrap(), Arc::<worker::StoreCounters>::default());
    let files = StoreFiles { min_free_byte_count: 1 << 60, ..get_files(directory.path()) };
    let commands = [StoreCommand::Write(vec![create_canary_record(0, 100_000)]), create_deletion(&[0])];
    StoreWorker::open(files.clone(), Arc::clone(&counters)).unwrap().execute_batch(&commands).unwrap();
    assert!((1_000_000..1_300_000).contains(&counters.reusable_byte_count.load(Ordering::Relaxed)));
    // They count for up to half of the minimum.
    let cases = [(1 << 59, 0), (1 << 59, 1 << 59), ((1 << 59) - 1, 1 << 60)];
    assert_eq!(
        cases.map(|(free_count, reusable_count)| files.refuses_requests(free_count, reusable_count)),
        [true, false, true]
    );
    assert!(files.is_nearly_full(1 << 60).unwrap());
}

/// `min_free_byte_count` limits how much of them counts against `disk_full`, but not the shares of the owners.
#[test]
fn all_free_pages_count_for_the_shares_of_the_disk() {
    let (directory, counters) = (tempdir().unwrap(), Arc::<worker::StoreCounters>::default());
    let files = StoreFiles { min_free_byte_count: 4096, ..get_files(directory.path()) };
    let commands = [StoreCommand::Write(vec![create_canary_record(0, 100_000)]), create_deletion(&[0])];
    StoreWorker::open(files.clone(), Arc::clone(&counters)).unwrap().execute_batch(&commands).unwrap();
    assert!(counters.reusable_byte_count.load(Ordering::Relaxed) > 1_000_000);
    let files = StoreFiles { min_free_byte_count: 1 << 60, ..files };
    assert_eq!([1 << 59, 1 << 61].map(|count| files.find_scarce_space(count).unwrap()), [Some(0), None]);
}

#[test]
fn log_of_a_removed_database_is_salvaged() {
    let directory = tempdir().unwrap();
    let mut worker = open_worker(directory.path());
    execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 1 });
    execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(1, 3)]));
    fs::remove_file(get_files(directory.path()).get_database_path()).unwrap();
    assert!((0..3).any(|_| worker.execute_batch(&[StoreCommand::BeginEpoch { counter: 2 }]).is_ok()));
    assert!(read_one_record(&mut worker, 1).unwrap().is_some());
}

#[test]
fn write_to_a_log_that_was_overwritten_with_an_older_one_is_not_confirmed() {
    let directory = tempdir().unwrap();
    let (path, mut worker) =
        (get_wal_path(&get_files(directory.path()).get_database_path()), open_worker(directory.path()));
    let create_write = |index| StoreCommand::Write(vec![create_canary_record(index, 3)]);
    (0..2).for_each(|index| drop(execute_command(&mut worker, create_write(index))));
    let older_bytes = fs::read(&path).unwrap();
    execute_command(&mut worker, create_deletion(&[0]));
    execute_command(&mut worker, create_write(2));
    fs::write(path, older_bytes).unwrap();
    assert!(matches!(worker.execute_batch(&[create_write(3)]), Err(StoreError::Corrupt(_))));
}

#[test]
fn unreadable_first_page_is_damage() {
    let error = rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_IOERR_CORRUPTFS);
    assert!(matches!(rusqlite::Error::SqliteFailure(error, None).into(), StoreError::Corrupt(_)));
}

#[test]
fn clean_stop_on_a_nearly_full_disk_keeps_the_space_of_the_log() {
    let directory = tempdir().unwrap();
    let files = StoreFiles { min_free_byte_count: u64::MAX, ..get_files(directory.path()) };
    let command = StoreCommand::Write(vec![create_canary_record(0, 900_000)]);
    execute_command(&mut StoreWorker::open(files.clone(), Arc::default()).unwrap(), command);
    assert!(
        fs::metadata(get_wal_path(&files.get_database_path()))
            .is_ok_and(|metadata| metadata.len() == MAX_WAL_BYTE_COUNT)
    );
    assert!(read_one_record(&mut open_worker(directory.path()), 0).unwrap().is_some());
}

#[test]
fn check_of_all_pages_reports_progress() {
    let (directory, progress_count) = (tempdir().unwrap(), Arc::<AtomicU64>::default());
    write_large_records(directory.path());
    let files = get_files(directory.path());
    let database =
        sqlite::SqliteDatabase::open(&files.get_database_path(), files, Arc::clone(&progress_count)).unwrap();
    progress_count.store(0, Ordering::Relaxed);
    database.verify_pages().unwrap();
    assert!(progress_count.load(Ordering::Relaxed) > 50);
}

fn merge_and_delete_request(directory: &Path, index: u32) {
    assert!(find_canaries(directory).contains(&index));
    let commands = [StoreCommand::BeginEpoch { counter: 2 }, StoreCommand::FinishMerge, create_deletion(&[index])];
    open_worker(directory).execute_batch(&commands).unwrap();
}

#[test]
fn quarantined_log_without_its_database_is_erased() {
    let (source, directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut worker = open_worker(source.path());
    execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 1 });
    execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(1, 3)]));
    for (name, new_name) in [("sqlite3", "sqlite3"), ("sqlite3-wal", "sqlite3-wal"), ("sqlite3-wal", "corrupt-0-wal")] {
        let get_path = |directory: &Path, name| directory.join(format!("requests.{name}"));
        fs::copy(get_path(source.path(), name), get_path(directory.path(), new_name)).unwrap();
    }
    merge_and_delete_request(directory.path(), 1);
    assert_eq!(find_canaries(directory.path()), BTreeSet::new());
}

#[test]
fn deletion_that_a_power_loss_tears_counts_its_request_once() {
    const SECTOR_BYTE_COUNT: usize = 512;
    let (source, mut request) = (tempdir().unwrap(), create_request(0, 3));
    request.metadata.created_unix_s = 100_000;
    let list_usage = |worker: &mut StoreWorker| {
        let command = StoreCommand::ListUsage(crate::usage::UsageFilter { owner: None, days: 0..=9 });
        let StoreReply::Usage(totals) = execute_command(worker, command) else { panic!("expected usage") };
        totals
    };
    let create_completed_record = |index| create_record(create_id(index), request.clone(), COMPLETED, 3);
    let (path, mut worker) = (get_files(source.path()).get_database_path(), open_worker(source.path()));
    execute_command(&mut worker, StoreCommand::Write(vec![create_completed_record(0)]));
    let tombstones = [0, 1].map(|index| create_tombstone(&create_completed_record(index), Erasure::Deletion));
    let deletions = tombstones.clone().map(|tombstone| StoreCommand::Write(vec![tombstone]));
    let tombstone_bytes = stored::encode_row(&Row::from_summary(Summary {
        id: create_id(1),
        state: tombstones[1].state.clone(),
        token_count: 0,
    }));
    worker
        .execute_batch(&[StoreCommand::Write((1..60).map(create_completed_record).collect()), deletions[0].clone()])
        .unwrap();
    let expected_usage = list_usage(&mut worker);
    drop(worker);
    // Unlike the worker, the store does not checkpoint its commit.
    let database = sqlite::SqliteDatabase::open(&path, get_files(source.path()), Arc::default()).unwrap();
    let mut store = Store::open(database).unwrap();
    store.execute_command(&deletions[1]).and_then(|_| store.commit_commands()).unwrap();
    let wal_bytes = fs::read(get_wal_path(&path)).unwrap();
    assert!(!list_offsets(&get_wal_path(&path), &tombstone_bytes).is_empty());

    // Indexed by whether the tombstone is intact.
    let mut salvage_counts = [0; 2];
    for offset in (0..wal_bytes.len()).step_by(SECTOR_BYTE_COUNT) {
        let (directory, mut torn_bytes) = (tempdir().unwrap(), wal_bytes.clone());
        let torn_path = get_files(directory.path()).get_database_path();
        torn_bytes[offset.max(wal::HEADER_BYTE_COUNT)..wal_bytes.len().min(offset + SECTOR_BYTE_COUNT)].fill(0);
        fs::copy(&path, &torn_path).unwrap();
        fs::write(get_wal_path(&torn_path), torn_bytes).unwrap();
        let has_tombstone = !list_offsets(&get_wal_path(&torn_path), &tombstone_bytes).is_empty();
        let mut worker = open_worker(directory.path());
        salvage_counts[usize::from(has_tombstone)] +=
            get_files(directory.path()).list_quarantined_databases().unwrap().len();
        assert!(read_one_record(&mut worker, 0).unwrap().unwrap().state.is_deleted);
        execute_command(&mut worker, deletions[1].clone());
        assert_eq!(list_usage(&mut worker), expected_usage, "the sector at offset {offset} was lost");
    }
    assert!(!salvage_counts.contains(&0), "salvages without and with the tombstone: {salvage_counts:?}");
}
