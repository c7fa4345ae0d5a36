//! Stores that start from saved page checksums, as large ones do.

use std::path::PathBuf;

use tempfile::TempDir;

use super::damage::{assert_no_loss, fill_running_store, flip_random_bit, get_flip_count, retry_command};
use super::*;
use crate::listing::RequestFilter;
use crate::store::files::get_wal_path;
use crate::store::sqlite::PAGE_BYTE_COUNT;

/// The database, its write-ahead log and its checksums. An absent file is empty.
type Snapshot = [Vec<u8>; 3];

fn open_large_worker(directory: &Path) -> StoreWorker {
    StoreWorker::open(StoreFiles { min_unverified_byte_count: 0, ..get_files(directory) }, Arc::default()).unwrap()
}

fn get_paths(directory: &Path) -> [PathBuf; 3] {
    let files = get_files(directory);
    [files.get_database_path(), get_wal_path(&files.get_database_path()), files.get_checksum_path()]
}

fn take_snapshot(directory: &Path) -> Snapshot {
    get_paths(directory).map(|path| fs::read(path).unwrap_or_default())
}

fn restore_snapshot(snapshot: &Snapshot) -> TempDir {
    let directory = tempdir().unwrap();
    for (path, bytes) in get_paths(directory.path()).iter().zip(snapshot) {
        fs::write(path, bytes).unwrap();
    }
    directory
}

/// Only a start without the verification of the whole store schedules a scrub at once.
fn has_skipped_verification(worker: &StoreWorker) -> bool {
    worker.scrub.get_delay().is_zero()
}

fn scrub_all_pages(worker: &mut StoreWorker) -> StoreResult<()> {
    worker.execute_batch(&[StoreCommand::ScrubPages])?;
    if worker.scrub.page_index == 0 { Ok(()) } else { scrub_all_pages(worker) }
}

fn list_request_ids(worker: &mut StoreWorker) -> BTreeSet<RequestId> {
    let command = StoreCommand::ListRequests { filter: Arc::new(RequestFilter::default()), after: None };
    let StoreReply::Listing(page) = retry_command(worker, command) else { panic!("expected a listing") };
    page.listings.iter().map(|listing| listing.id).collect()
}

#[cfg(target_os = "linux")]
#[test]
fn start_listing_and_expiry_check_read_no_more_in_a_store_of_ten_times_the_size() {
    let count_read_bytes = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap()
    };
    let [small_count, large_count] = [2000, 20_000].map(|record_count| {
        let directory = tempdir().unwrap();
        let records = (0..record_count).map(|index| create_canary_record(index, 3)).collect();
        execute_command(&mut open_large_worker(directory.path()), StoreCommand::Write(records));
        let previous_count = count_read_bytes();
        let commands = [
            StoreCommand::BeginEpoch { counter: 1 },
            StoreCommand::ReadRunning,
            StoreCommand::ListRequests {
                filter: Arc::new(RequestFilter { page_size: Some(2), ..Default::default() }),
                after: None,
            },
            StoreCommand::ListExpired { retention_ms: 3_600_000 },
            StoreCommand::ListErased(vec![create_id(u32::MAX)]),
            StoreCommand::FindKey([0; 32]),
        ];
        open_large_worker(directory.path()).execute_batch(&commands).unwrap();
        count_read_bytes() - previous_count
    });
    assert!(large_count < 2 * small_count, "{small_count} and {large_count} bytes");
}

#[test]
fn random_bit_flip_in_a_stopped_store_or_its_checksums_loses_nothing() {
    let source = tempdir().unwrap();
    let _worker = fill_running_store(open_large_worker(source.path()));
    let (snapshot, mut skipped_count) = (take_snapshot(source.path()), 0);
    for seed in 0..get_flip_count(60) {
        let (directory, mut random) = (restore_snapshot(&snapshot), ChaCha8Rng::seed_from_u64(seed));
        let mut case = format!("seed {seed}, ");
        if seed % 10 == 0 {
            flip_bit(
                &get_paths(directory.path())[2],
                PAGE_BYTE_COUNT * (seed as usize / 10 % 2) + random.random_range(0..16),
                0,
            );
        } else {
            case += &flip_random_bit(directory.path(), &mut random);
        }
        let mut worker = open_large_worker(directory.path());
        skipped_count += usize::from(has_skipped_verification(&worker));
        assert!(seed % 10 != 0 || !has_skipped_verification(&worker) && !worker.has_unmerged_loss(), "{case}");
        assert_eq!(list_request_ids(&mut worker).len(), 104, "{case}");
        assert_no_loss(&mut worker, &directory, &case);
    }
    assert!(skipped_count > 15, "only {skipped_count} starts used the saved checksums");
}

/// Returns the files after each of 6 writes, of which every second ends with a checkpoint.
fn create_snapshots() -> Vec<Snapshot> {
    let directory = tempdir().unwrap();
    let mut worker = open_large_worker(directory.path());
    Vec::from_iter((0..6).map(|index| {
        let records = (index * 40..index * 40 + 40).map(|index| create_canary_record(index, 30));
        execute_command(&mut worker, StoreCommand::Write(records.collect()));
        if index % 2 == 0 {
            execute_command(&mut worker, create_deletion(&[index]));
        }
        take_snapshot(directory.path())
    }))
}

#[test]
fn each_stale_page_is_found_by_the_start_or_the_scrub() {
    let snapshots = create_snapshots();
    let (old_bytes, mut scrubbed_count) = (&snapshots[2][0], 0);
    for offsets in (0..old_bytes.len()).step_by(PAGE_BYTE_COUNT).map(|offset| offset..offset + PAGE_BYTE_COUNT) {
        let mut snapshot = snapshots[4].clone();
        if snapshot[0][offsets.clone()] != old_bytes[offsets.clone()] {
            snapshot[0][offsets.clone()].copy_from_slice(&old_bytes[offsets.clone()]);
            let directory = restore_snapshot(&snapshot);
            let mut worker = open_large_worker(directory.path());
            if !worker.has_unmerged_loss() {
                assert!(matches!(scrub_all_pages(&mut worker), Err(StoreError::Corrupt(_))), "offsets {offsets:?}");
                scrubbed_count += 1;
            }
        }
    }
    assert!(scrubbed_count > 0, "the start found every stale page");
}

#[test]
fn idle_worker_finds_damage_in_a_page_that_no_command_reads() {
    let directory = restore_snapshot(&create_snapshots()[4]);
    let [path, ..] = get_paths(directory.path());
    flip_bit(&path, list_offsets(&path, b"canary00100")[0], 0);
    let (worker, (jobs, job_receiver)) = (open_large_worker(directory.path()), std::sync::mpsc::channel());
    assert!(!worker.has_unmerged_loss());
    let mut errors = Vec::new();
    worker.run_jobs(&job_receiver, |result| {
        if let Err(error) = result {
            errors.push(error);
            jobs.send(None).unwrap();
        }
    });
    assert!(matches!(errors[..], [StoreError::Corrupt(_)]), "{errors:?}");
    let record = read_one_record(&mut open_large_worker(directory.path()), 100).unwrap().unwrap();
    assert!(is_same_record(&record, &create_canary_record(100, 30)));
}

/// A backup of a running node copies the files at different times.
#[test]
fn checksums_are_used_only_with_a_database_and_a_log_that_continue_them() {
    let snapshots = create_snapshots();
    for (database_index, log_index, checksum_index) in [1, 3, 5].into_iter().flat_map(|database_index| {
        [1, 3, 5].into_iter().flat_map(move |log| [1, 3, 5].map(|sums| (database_index, log, sums)))
    }) {
        let case = format!("the files after the writes {database_index}, {log_index} and {checksum_index}");
        let [database, log, checksums] = [(database_index, 0), (log_index, 1), (checksum_index, 2)]
            .map(|(index, file_index): (usize, usize)| snapshots[index][file_index].clone());
        let directory = restore_snapshot(&[database, log, checksums]);
        let mut worker = open_large_worker(directory.path());
        assert_eq!(has_skipped_verification(&worker), [log_index, checksum_index] == [database_index; 2], "{case}");
        if database_index == log_index {
            assert!(scrub_all_pages(&mut worker).is_ok() && !worker.has_unmerged_loss(), "{case}");
            assert_eq!(list_request_ids(&mut worker).len(), 40 * (log_index + 1) - log_index.div_ceil(2), "{case}");
        }
    }
}

#[test]
fn start_after_a_crash_in_a_checkpoint_uses_the_saved_checksums() {
    let [old_database, log, checksums] = create_snapshots().swap_remove(3);
    let directory = restore_snapshot(&[old_database.clone(), log.clone(), Vec::new()]);
    sqlite::open_connection(&get_paths(directory.path())[0])
        .unwrap()
        .execute_batch("PRAGMA wal_checkpoint(FULL)")
        .unwrap();
    let [new_database, ..] = take_snapshot(directory.path());
    for seed in 0..8 {
        let (mut random, mut database) = (ChaCha8Rng::seed_from_u64(seed), new_database.clone());
        let pages = database.chunks_mut(PAGE_BYTE_COUNT).zip(old_database.chunks(PAGE_BYTE_COUNT));
        pages.filter(|_| random.random()).for_each(|(page, old_page)| page.copy_from_slice(old_page));
        let directory = restore_snapshot(&[database, log.clone(), checksums.clone()]);
        let mut worker = open_large_worker(directory.path());
        assert!(has_skipped_verification(&worker) && scrub_all_pages(&mut worker).is_ok(), "seed {seed}");
        assert_eq!(list_request_ids(&mut worker).len(), 158, "seed {seed}");
        assert!(!worker.has_unmerged_loss(), "seed {seed}");
    }
}

#[test]
fn automatic_checkpoints_and_an_installed_image_keep_the_checksums_current() {
    let [source, directory] = [(); 2].map(|()| tempdir().unwrap());
    let (mut source_worker, mut worker) = (open_large_worker(source.path()), open_large_worker(directory.path()));
    execute_command(&mut source_worker, StoreCommand::Write(vec![create_canary_record(1000, 3)]));
    for index in 0..12 {
        let records = (index * 10..index * 10 + 10).map(|index| create_canary_record(index, 10_000));
        execute_command(&mut worker, StoreCommand::Write(records.collect()));
        if index == 5 {
            images::install_image(&mut worker, &images::read_image(&mut source_worker).unwrap());
            execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 1 });
        }
        let copy = restore_snapshot(&take_snapshot(directory.path()));
        let mut copy_worker = open_large_worker(copy.path());
        assert!(has_skipped_verification(&copy_worker) && scrub_all_pages(&mut copy_worker).is_ok(), "write {index}");
    }
    assert!(read_one_record(&mut worker, 1000).unwrap().is_some());
}
