//! Damage to the only store, so that no merge can repair it.

use std::path::PathBuf;

use tempfile::TempDir;

use super::*;
use crate::store::files::get_wal_path;
use crate::store::sqlite::PAGE_BYTE_COUNT;

const RECORD_COUNT: u32 = 150;

/// Every tenth record has several parts, every third is deleted, and every seventh is running.
fn create_written_record(index: u32) -> Update {
    let body = create_canary_record(index, if index % 10 == 1 { 800 } else { 3 }).body.unwrap();
    let idempotency = Some(Idempotency::new(body.request.owner, &index.to_le_bytes(), b""));
    let phase = if index.is_multiple_of(7) { Phase::Running(CrashHistory::default()) } else { COMPLETED };
    create_record(create_id(index), NewRequest { idempotency, ..NewRequest::clone(&body.request) }, phase, 3)
}

fn is_deleted(index: u32) -> bool {
    index.is_multiple_of(3) && index < RECORD_COUNT - 12
}

/// The last 12 records are each committed alone, and are only in the write-ahead log.
pub(super) fn fill_running_store(mut worker: StoreWorker) -> StoreWorker {
    let records = (0..RECORD_COUNT - 12).map(create_written_record).collect();
    worker.execute_batch(&[StoreCommand::BeginEpoch { counter: 9 }, StoreCommand::Write(records)]).unwrap();
    execute_command(
        &mut worker,
        create_deletion(&Vec::from_iter((0..RECORD_COUNT).filter(|&index| is_deleted(index)))),
    );
    for index in RECORD_COUNT - 12..RECORD_COUNT {
        execute_command(&mut worker, StoreCommand::Write(vec![create_written_record(index)]));
    }
    worker
}

/// The files of `fill_running_store`, as a crash leaves them.
struct Snapshot([Vec<u8>; 2]);

impl Snapshot {
    fn create() -> Self {
        let directory = tempdir().unwrap();
        let _worker = fill_running_store(open_worker(directory.path()));
        Self(get_paths(&directory).map(|path| fs::read(path).unwrap()))
    }

    fn restore_files(&self) -> TempDir {
        let directory = tempdir().unwrap();
        get_paths(&directory).iter().zip(&self.0).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        directory
    }
}

/// Returns the paths of the database and its write-ahead log.
fn get_paths(directory: &TempDir) -> [PathBuf; 2] {
    let path = get_files(directory.path()).get_database_path();
    [path.clone(), get_wal_path(&path)]
}

/// Damage that is found while the store runs ends the epoch, and the next one repeats the command.
pub(super) fn retry_command(worker: &mut StoreWorker, command: StoreCommand) -> StoreReply {
    let commands = [command];
    worker.execute_batch(&commands).or_else(|_| worker.execute_batch(&commands)).unwrap().remove(0)
}

/// Returns the records that the store lacks. Every other answer must be right.
fn list_lost_indexes(worker: &mut StoreWorker, case: &str) -> Vec<u32> {
    let mut lost_indexes = Vec::new();
    for index in 0..RECORD_COUNT {
        let written = create_written_record(index);
        let StoreReply::Key(key_id) = retry_command(worker, StoreCommand::FindKey(get_key_hash(&written))) else {
            panic!()
        };
        let range = ReadRange { id: written.id, includes_body: true, first_index: 0 };
        let StoreReply::Records(records) = retry_command(worker, StoreCommand::Read(vec![range])) else { panic!() };
        match records.first() {
            None => lost_indexes.push(index),
            Some(record) if is_deleted(index) => {
                assert!(record.state.is_erased() && key_id.is_none(), "{case}: {index}")
            }
            // It generates the lost tokens again.
            Some(record) if record.state.is_running() && record.tokens.is_empty() => lost_indexes.push(index),
            Some(record) => assert!(is_same_record(record, &written) && key_id == Some(written.id), "{case}: {index}"),
        }
    }
    lost_indexes
}

pub(super) fn assert_no_loss(worker: &mut StoreWorker, directory: &TempDir, case: &str) {
    assert_eq!(list_lost_indexes(worker, case), [0; 0], "{case}");
    let live_indexes = Vec::from_iter((0..RECORD_COUNT).filter(|&index| !is_deleted(index)));
    let running_count = live_indexes.iter().filter(|index| index.is_multiple_of(7)).count();
    let StoreReply::Records(running) = retry_command(worker, StoreCommand::ReadRunning) else { panic!() };
    let StoreReply::Records(ended) = retry_command(worker, StoreCommand::ListExpired { retention_ms: 0 }) else {
        panic!()
    };
    assert_eq!((running.len(), ended.len()), (running_count, live_indexes.len() - running_count), "{case}");
    assert_eq!(worker.get_epoch_counter(), 9, "{case}");
    assert!(!find_canaries(directory.path()).is_empty(), "{case}");
    retry_command(worker, create_deletion(&live_indexes));
    execute_command(worker, StoreCommand::FinishMerge);
    assert_eq!(find_canaries(directory.path()), BTreeSet::new(), "{case}");
}

/// `CALDERA_FLIP_COUNT` raises it for a longer run.
pub(crate) fn get_flip_count(default_count: u64) -> u64 {
    std::env::var("CALDERA_FLIP_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

/// Flips a bit in the database or its log. Most bytes are content or zeros, so half of the flips hit a page's header.
pub(crate) fn flip_random_bit(directory: &Path, random: &mut ChaCha8Rng) -> String {
    let database_path = get_files(directory).get_database_path();
    let count_pages = |path: &Path| fs::metadata(path).map_or(0, |metadata| metadata.len() as usize / PAGE_BYTE_COUNT);
    let frame_count =
        count_pages(&get_wal_path(&database_path)).saturating_sub(1) * PAGE_BYTE_COUNT / (PAGE_BYTE_COUNT + 24);
    let (page_count, path, first_offset, stride) = match frame_count > 0 && random.random_ratio(1, 3) {
        true => (frame_count, get_wal_path(&database_path), 32, PAGE_BYTE_COUNT + 24),
        false => (count_pages(&database_path), database_path, 0, PAGE_BYTE_COUNT),
    };
    let byte_count = if random.random() { stride } else { 48 };
    let offset = first_offset + random.random_range(0..page_count) * stride + random.random_range(0..byte_count);
    let bit_index = random.random_range(0..8);
    flip_bit(&path, offset, bit_index);
    format!("bit {bit_index} at offset {offset} of {}", path.display())
}

#[test]
fn random_bit_flip_in_a_stopped_store_loses_nothing() {
    let snapshot = Snapshot::create();
    for seed in 0..get_flip_count(60) {
        let directory = snapshot.restore_files();
        let case = flip_random_bit(directory.path(), &mut ChaCha8Rng::seed_from_u64(seed));
        assert_no_loss(&mut open_worker(directory.path()), &directory, &format!("seed {seed}, {case}"));
    }
}

#[test]
fn no_damage_to_the_structure_of_a_page_makes_a_real_frame_count_as_embedded() {
    let (Snapshot([database, _]), mut frame_count) = (Snapshot::create(), 0);
    for (page_index, &bytes) in database.as_chunks::<PAGE_BYTE_COUNT>().0.iter().enumerate() {
        let (mut page, mut frames) = (cells::Page(bytes), Vec::new());
        frame::scan_frames(&bytes[..], &|| {}, |frame, location| {
            frames.push((frame.kind, location.range.start as usize..location.range.end as usize));
        })
        .unwrap();
        frame_count += frames.len();
        for offset in (0..PAGE_BYTE_COUNT).filter(|offset| frames.iter().all(|(_, range)| !range.contains(offset))) {
            for bit_index in 0..8 {
                page.0[offset] ^= 1 << bit_index;
                assert_eq!(page.list_embedded_frames(&frames), [0; 0], "page {page_index}, offset {offset}");
                page.0[offset] = bytes[offset];
            }
        }
        page.0[..512].fill(0);
        frames.retain(|(_, range)| range.start >= 512);
        assert_eq!(page.list_embedded_frames(&frames), [0; 0], "page {page_index} without its first sector");
    }
    assert!(frame_count > 2 * RECORD_COUNT as usize);
}

#[test]
fn store_of_an_unknown_format_is_salvaged_whole_with_its_log() {
    let mut snapshot = Snapshot::create();
    snapshot.0[0][..512].fill(0);
    let directory = snapshot.restore_files();
    get_files(directory.path()).quarantine_database(true).unwrap();
    assert_no_loss(&mut open_worker(directory.path()), &directory, "zeroed header");
}

#[test]
fn random_bit_flip_in_a_running_store_loses_nothing() {
    let snapshot = Snapshot::create();
    for seed in 0..get_flip_count(60) {
        let directory = snapshot.restore_files();
        let mut worker = open_worker(directory.path());
        let case = flip_random_bit(directory.path(), &mut ChaCha8Rng::seed_from_u64(seed));
        worker.evict_cached_pages();
        assert_no_loss(&mut worker, &directory, &format!("seed {seed}, {case}"));
    }
}

/// An ID is in the keys of a row or tombstone, of the chunks, of their index and of the lookup entry.
#[test]
fn flipped_bit_in_any_key_of_a_running_store_loses_nothing() {
    let snapshot = Snapshot::create();
    let lookup_key = get_key_hash(&create_written_record(2));
    for pattern in [&create_id(2).0[..], &create_id(3).0, &lookup_key[..15]] {
        let offsets = list_offsets(&get_paths(&snapshot.restore_files())[0], pattern);
        assert!(!offsets.is_empty());
        for offset in offsets.into_iter().flat_map(|offset| [offset, offset + 14]) {
            let directory = snapshot.restore_files();
            let mut worker = open_worker(directory.path());
            execute_command(&mut worker, StoreCommand::SaveClock);
            flip_bit(&get_paths(&directory)[0], offset, 7);
            worker.evict_cached_pages();
            assert_no_loss(&mut worker, &directory, &format!("offset {offset}"));
        }
    }
}

#[test]
fn flipped_bit_in_a_header_loses_nothing() {
    let snapshot = Snapshot::create();
    let last_frame_offset = snapshot.0[1].len() - PAGE_BYTE_COUNT - 24;
    let wal_offsets = (0..60).chain(last_frame_offset..last_frame_offset + 28).step_by(3);
    for (file_index, offset) in (0..100).map(|offset| (0, offset)).chain(wal_offsets.map(|offset| (1, offset))) {
        let directory = snapshot.restore_files();
        if file_index == 0 {
            drop(open_worker(directory.path()));
        }
        flip_bit(&get_paths(&directory)[file_index], offset, offset % 8);
        assert_no_loss(
            &mut open_worker(directory.path()),
            &directory,
            &format!("offset {offset} of file {file_index}"),
        );
    }
}

#[test]
fn clean_stop_leaves_no_log_and_a_partial_commit_needs_no_rebuild() {
    let (mut snapshot, byte_count) = (Snapshot::create(), PAGE_BYTE_COUNT / 2);
    snapshot.0[1].truncate(snapshot.0[1].len() - byte_count);
    let directory = snapshot.restore_files();
    assert_eq!(list_lost_indexes(&mut open_worker(directory.path()), "partial commit"), [RECORD_COUNT - 1]);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn overwritten_bytes_cost_only_the_records_in_them() {
    let directory = Snapshot::create().restore_files();
    drop(open_worker(directory.path()));
    let original = fs::read(&get_paths(&directory)[0]).unwrap();
    let mut lost_count = 0;
    for seed in 0..get_flip_count(40) {
        let (mut random, mut bytes, directory) =
            (ChaCha8Rng::seed_from_u64(seed), original.clone(), tempdir().unwrap());
        let start = random.random_range(0..bytes.len() - 2048);
        let end = if seed % 10 == 9 { bytes.len() } else { start + [2, 16, 2048][seed as usize % 3] };
        random.fill(&mut bytes[start..end]);
        bytes.truncate(if end == bytes.len() { start } else { bytes.len() });
        fs::write(&get_paths(&directory)[0], bytes).unwrap();
        let mut worker = open_worker(directory.path());
        // A frame starts with its ID, and ends in the same page.
        let nearby_bytes = &original[start - start % PAGE_BYTE_COUNT..original.len().min(end + 16)];
        let lost_indexes = list_lost_indexes(&mut worker, &format!("seed {seed}"));
        for &index in &lost_indexes {
            assert!(nearby_bytes.windows(16).any(|window| window == create_id(index).0), "seed {seed}: {index}");
        }
        assert!(end - start > 16 || lost_indexes.len() <= 2, "seed {seed}: {lost_indexes:?}");
        lost_count += lost_indexes.len();
        // A merge writes whatever is missing.
        execute_command(&mut worker, StoreCommand::Write((0..RECORD_COUNT).map(create_written_record).collect()));
        execute_command(
            &mut worker,
            create_deletion(&Vec::from_iter((0..RECORD_COUNT).filter(|&index| is_deleted(index)))),
        );
        assert_eq!(list_lost_indexes(&mut worker, &format!("seed {seed}")), [0; 0]);
    }
    assert!(lost_count > 0, "no damage hit a record");
}

#[test]
fn crash_between_the_renames_of_a_quarantine_loses_nothing() {
    let directory = Snapshot::create().restore_files();
    fs::rename(&get_paths(&directory)[1], directory.path().join("requests.corrupt-0-wal")).unwrap();
    assert_no_loss(&mut open_worker(directory.path()), &directory, "quarantine");
}

#[test]
fn failed_statement_is_no_corruption() {
    let directory = tempdir().unwrap();
    let files = get_files(directory.path());
    let database = sqlite::SqliteDatabase::open(&files.create_database_file().unwrap(), files, Arc::default()).unwrap();
    for statement in ["SELECT absent FROM requests", "INSERT INTO chunks VALUES (NULL, NULL)", "COMMIT"] {
        assert!(matches!(database.execute_sql(statement), Err(StoreError::Sql(_))), "{statement}");
    }
}

#[test]
fn exceeded_quota_is_a_full_disk() {
    assert!(matches!(std::io::Error::from(rustix::io::Errno::DQUOT).into(), StoreError::DiskFull));
    let error = rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_IOERR_WRITE), None);
    assert!(matches!(error.into(), StoreError::WriteFailed));
}
