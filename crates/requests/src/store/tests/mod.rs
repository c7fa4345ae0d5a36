//! Tests of the store on SQLite files.

mod clock;
pub(crate) mod damage;
mod disk_faults;
mod formats;
mod frames;
mod images;
mod indexes;
mod migration;
mod objects;
mod page_checksums;
pub(super) mod power_loss;
mod quarantine;
#[cfg(target_os = "linux")]
mod reserve;
mod salvage;
mod saved_checksums;
mod stale_files;
mod token_log;
mod torn_commits;
pub(super) mod unreadable_file;
pub(super) mod write_faults;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use caldera_engine::{FinishReason, Refusal};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::tempdir;

use super::files::StoreFiles;
use super::worker::StoreWorker;
use super::*;
use crate::api::{Idempotency, NewRequest, RequestError};
use crate::record::{CrashHistory, Phase, State, encode_value};
use crate::tests::{create_id, create_record, create_request, create_tombstone};
use crate::tombstone::Erasure;

const COMPLETED: Phase = Phase::Completed(FinishReason::Length);
const CANARY_PREFIX: &[u8] = b"canary";

fn get_files(directory: &Path) -> StoreFiles {
    StoreFiles::new(directory)
}

fn open_worker(directory: &Path) -> StoreWorker {
    StoreWorker::open(get_files(directory), Arc::default()).unwrap()
}

fn execute_command(worker: &mut StoreWorker, command: StoreCommand) -> StoreReply {
    worker.execute_batch(&[command]).unwrap().remove(0)
}

fn read_one_record(worker: &mut StoreWorker, index: u32) -> StoreResult<Option<Update>> {
    let range = ReadRange { id: create_id(index), includes_body: true, first_index: 0 };
    let StoreReply::Records(mut records) = worker.execute_batch(&[StoreCommand::Read(vec![range])])?.remove(0) else {
        panic!("expected records");
    };
    Ok(records.pop())
}

/// The prompt's encoding repeats `canary` and the index in 5 digits, since token IDs below 128 take one byte.
fn create_canary_record(index: u32, repeat_count: usize) -> Update {
    let prompt = format!("canary{index:05}").repeat(repeat_count).bytes().map(u32::from).collect();
    create_record(create_id(index), NewRequest { prompt, ..create_request(0, 3) }, COMPLETED, index % 2 * 3)
}

fn create_deletion(indexes: &[u32]) -> StoreCommand {
    StoreCommand::Write(indexes.iter().map(|&index| Update::from_state(create_id(index), State::TOMBSTONE)).collect())
}

/// Returns the index of every canary in any file.
fn find_canaries(directory: &Path) -> BTreeSet<u32> {
    let mut indexes = BTreeSet::new();
    for entry in fs::read_dir(directory).unwrap() {
        let bytes = fs::read(entry.unwrap().path()).unwrap();
        let digits = bytes.windows(CANARY_PREFIX.len() + 5).filter_map(|window| window.strip_prefix(CANARY_PREFIX));
        indexes.extend(digits.filter_map(|digits| str::from_utf8(digits).ok()?.parse::<u32>().ok()));
    }
    indexes
}

#[test]
fn records_counter_and_digests_survive_reopening() {
    let directory = tempdir().unwrap();
    let mut worker = open_worker(directory.path());
    let running = Phase::Running(CrashHistory::default());
    let create_part = |phase, token_count| create_record(create_id(1), create_request(1, 9), phase, token_count);
    let whole = create_part(COMPLETED, 9);
    let suffix = Update { body: None, first_index: 2, tokens: whole.tokens[2..].to_vec(), ..whole.clone() };
    execute_command(&mut worker, StoreCommand::Write(vec![create_part(running.clone(), 4)]));
    let StoreReply::Records(records) = execute_command(&mut worker, StoreCommand::ReadRunning) else { panic!() };
    assert_eq!(records.len(), 1);
    execute_command(&mut worker, StoreCommand::Write(vec![suffix, create_part(running, 6)]));
    execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 5 });
    let digests = get_digests(&mut worker);
    drop(worker);

    let mut worker = open_worker(directory.path());
    assert_eq!(worker.get_epoch_counter(), 5);
    assert_eq!(get_digests(&mut worker), digests);
    let record = Update { age_ms: 0, ..read_one_record(&mut worker, 1).unwrap().unwrap() };
    assert!(encode_value(&record) == encode_value(&whole));
    assert!(
        matches!(execute_command(&mut worker, StoreCommand::ReadRunning), StoreReply::Records(records) if records.is_empty())
    );
}

#[test]
fn newest_request_of_an_idempotency_key_wins() {
    let directory = tempdir().unwrap();
    let mut worker = open_worker(directory.path());
    let idempotency = Idempotency::new(create_request(0, 1).owner, b"key", b"");
    for (index, epoch_counter) in [(1, 3), (2, 7), (3, 5)] {
        let request = NewRequest { idempotency: Some(idempotency.clone()), ..create_request(0, 1) };
        let mut record = create_record(create_id(index), request, COMPLETED, 1);
        Arc::get_mut(record.body.as_mut().unwrap()).unwrap().order.epoch_counter = epoch_counter;
        execute_command(&mut worker, StoreCommand::Write(vec![record]));
    }
    let reply = execute_command(&mut worker, StoreCommand::FindKey(idempotency.key_hash));
    assert!(matches!(reply, StoreReply::Key(id) if id == Some(create_id(2))));
}

#[test]
fn files_are_readable_only_by_their_owner() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("data");
    let mut worker = open_worker(&directory);
    execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(1, 1)]));
    assert!(matches!(
        execute_command(&mut worker, StoreCommand::CheckSpace { byte_count: 0, unsaved_byte_count: 0 }),
        StoreReply::Space { is_nearly_full: false, .. }
    ));
    let paths: Vec<_> = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert_eq!(paths.len(), 3, "expected the database, the WAL and the reserve: {paths:?}");
    for path in paths.iter().chain([&directory]) {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

/// Many small records and deletions in random order make SQLite move cells between pages.
#[test]
fn deleted_content_is_in_no_file() {
    let directory = tempdir().unwrap();
    let mut worker = open_worker(directory.path());
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut stored_indexes = Vec::new();
    for round in 0..12 {
        let indexes = round * 1000..(round + 1) * 1000;
        let mut create_random_record = |index| {
            create_canary_record(
                index,
                if index % 50 == 0 { 900 } else { 2 + random.random_range(0..60) * random.random_range(0..10) / 9 },
            )
        };
        execute_command(&mut worker, StoreCommand::Write(indexes.clone().map(&mut create_random_record).collect()));
        stored_indexes.extend(indexes);
        stored_indexes.shuffle(&mut random);
        execute_command(&mut worker, create_deletion(&stored_indexes.split_off(stored_indexes.len() * 2 / 3)));
        let (found, expected) = (find_canaries(directory.path()), BTreeSet::from_iter(stored_indexes.iter().copied()));
        assert!(found == expected, "round {round}: {} unerased values", found.difference(&expected).count());
    }
}

#[test]
fn expired_requests_leave_less_than_40_bytes_each() {
    let directory = tempdir().unwrap();
    let mut worker = open_worker(directory.path());
    let mut sizes = Vec::new();
    for round in 0..60 {
        let indexes = Vec::from_iter(round * 500..(round + 1) * 500);
        let records = indexes.iter().map(|&index| create_canary_record(index, 20)).collect();
        execute_command(&mut worker, StoreCommand::Write(records));
        execute_command(&mut worker, create_deletion(&indexes));
        sizes.push(fs::metadata(get_files(directory.path()).get_database_path()).unwrap().len());
    }
    let byte_count = (sizes[59] - sizes[9]) as f64 / 25_000.0;
    println!("{byte_count} bytes for each tombstone");
    assert!(byte_count < 40.0);
}

fn get_key_hash(record: &Update) -> [u8; 32] {
    record.body.as_ref().unwrap().request.idempotency.as_ref().unwrap().key_hash
}

fn get_digests(worker: &mut StoreWorker) -> Vec<u128> {
    let StoreReply::Digests { digests, .. } = execute_command(worker, StoreCommand::BeginEpoch { counter: 0 }) else {
        panic!("expected digests");
    };
    digests
}

#[test]
fn nearly_full_disk_is_reported_and_accepts_writes() {
    let directory = tempdir().unwrap();
    let files = StoreFiles { min_free_byte_count: u64::MAX, ..get_files(directory.path()) };
    let mut worker = StoreWorker::open(files, Arc::default()).unwrap();
    assert!(matches!(
        execute_command(&mut worker, StoreCommand::CheckSpace { byte_count: 0, unsaved_byte_count: 0 }),
        StoreReply::Space { is_nearly_full: true, scarce_byte_count: Some(0) }
    ));
    execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(2, 3)]));
    assert_eq!(find_canaries(directory.path()), BTreeSet::from([2]));
}

/// One record for each phase, with an idempotency key and 2 tokens.
fn create_format_records() -> Vec<Update> {
    let history = CrashHistory {
        token_count: 1,
        prefill_token_count: 2,
        stalled_epoch_count: 3,
        failed_trial_count: 4,
        window_exponent: 5,
        is_on_trial: true,
        held_epoch_count: 0,
    };
    let phases = [
        Phase::Running(history),
        Phase::Interrupted { last_delivered_index: 6 },
        Phase::Completed(FinishReason::Stop),
        Phase::Failed(RequestError::Cancelled),
        Phase::Failed(RequestError::Diverged { index: 7 }),
        Phase::Failed(RequestError::Refused(Refusal::NonFiniteValue)),
        Phase::Failed(RequestError::Refused(Refusal::KvCapacityExceeded { token_count: 8, kv_token_capacity: 9 })),
    ];
    let create_keyed_record = |(index, phase): (u32, Phase)| {
        let request = create_request(index, 2);
        let idempotency = Some(Idempotency::new(request.owner, &index.to_le_bytes(), b""));
        create_record(create_id(index), NewRequest { idempotency, ..request }, phase, 2)
    };
    let mut records: Vec<_> = (0..).zip(phases).map(create_keyed_record).collect();
    records.push(Update::from_state(create_id(7), State::TOMBSTONE));
    records
}

fn is_same_record(actual: &Update, expected: &Update) -> bool {
    encode_value(&Update { age_ms: expected.age_ms, ..actual.clone() }) == encode_value(expected)
}

fn list_offsets(path: &Path, pattern: &[u8]) -> Vec<usize> {
    let bytes = fs::read(path).unwrap();
    (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(pattern)).collect()
}

fn flip_bit(path: &Path, offset: usize, bit_index: usize) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << bit_index], offset as u64).unwrap();
}
