//! Tests of the store on SQLite files.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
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
use crate::record::{Phase, State, Suspicion};
use crate::tests::{create_id, create_record, create_request};

const COMPLETED: Phase = Phase::Completed(FinishReason::Length);
const CANARY_PREFIX: &[u8] = b"canary";

fn get_files(directory: &Path) -> StoreFiles {
    StoreFiles { directory: directory.to_owned(), min_free_byte_count: 0 }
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
    let running = Phase::Running(Suspicion::default());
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
        execute_command(&mut worker, StoreCommand::CheckSpace),
        StoreReply::Space { is_nearly_full: false }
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
        assert!(found == expected, "round {round}: {} remnants", found.difference(&expected).count());
    }
}

#[test]
fn newer_format_is_refused_and_kept() {
    let directory = tempdir().unwrap();
    drop(open_worker(directory.path()));
    let files = get_files(directory.path());
    let statements = format!("PRAGMA user_version = 3; PRAGMA application_id = {}", sqlite::APPLICATION_ID_BASE + 3);
    rusqlite::Connection::open(files.get_database_path()).unwrap().execute_batch(&statements).unwrap();
    let result = StoreWorker::open(files.clone(), Arc::default());
    assert!(matches!(result, Err(StoreError::UnsupportedFormat { found: 3, supported: 2 })));
    assert!(files.list_corrupt_databases().unwrap().is_empty());
}

/// If this fails, a saved type has changed: increment `STORE_FORMAT_VERSION` and migrate older stores.
#[test]
fn saved_types_keep_their_encoding() {
    let mut hasher = blake3::Hasher::new();
    for Update { id, state, body, tokens, .. } in create_format_records() {
        let state = State { release_limit: 300, is_cancelling: true, ..state };
        hasher
            .update(&encoding::seal_row(&Row { summary: Summary { id, state, token_count: 2 }, ended_at_ms: Some(5) }));
        hasher.update(&encode_value(&(body, tokens)));
    }
    assert_eq!(&hasher.finalize().to_hex()[..16], "90d3e82916bfb2e6");
}

/// Version 0.1.0 wrote `create_format_records` into the file, in epoch 41.
#[test]
fn store_of_format_1_opens_whole_and_accepts_writes() {
    let (directory, new_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let files = get_files(directory.path());
    fs::write(files.get_database_path(), include_bytes!("format-1.sqlite3")).unwrap();
    let mut records = create_format_records();
    let mut new_worker = open_worker(new_directory.path());
    for _ in 0..2 {
        let mut worker = open_worker(directory.path());
        assert_eq!(worker.get_epoch_counter(), 41);
        for (index, expected) in (0..).zip(&records) {
            let record = Update { age_ms: 0, ..read_one_record(&mut worker, index).unwrap().unwrap() };
            assert!(encode_value(&record) == encode_value(expected), "record {index}");
        }
        let key_hash = get_key_hash(&records[2]);
        let reply = execute_command(&mut worker, StoreCommand::FindKey(key_hash));
        assert!(matches!(reply, StoreReply::Key(id) if id == Some(create_id(2))));

        (records[0].state.release_limit, records[0].state.is_cancelling) = (300, true);
        records[3] = Update::from_state(create_id(3), State::TOMBSTONE);
        let commands = [StoreCommand::Write(records.clone()), StoreCommand::BeginEpoch { counter: 41 }];
        let [digests, new_digests] = [&mut worker, &mut new_worker]
            .map(|worker| worker.execute_batch(&commands).map(|_| get_digests(worker)).unwrap());
        assert_eq!(digests, new_digests);
    }
    assert!(files.list_corrupt_databases().unwrap().is_empty());
    let connection = rusqlite::Connection::open(files.get_database_path()).unwrap();
    assert_eq!(connection.pragma_query_value(None, "user_version", |row| row.get(0)), Ok(2));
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

/// Returns `None` if the source finds its file damaged.
fn read_image(source: &mut StoreWorker) -> Option<Vec<u8>> {
    let mut image = Vec::new();
    loop {
        let command = StoreCommand::Image(ImageCommand::Read { offset: image.len() as u64 });
        let StoreReply::ImagePart { bytes, is_last } = execute_command(source, command) else { return None };
        image.extend(lz4_flex::block::decompress(&bytes, IMAGE_PART_BYTE_COUNT).unwrap());
        if is_last {
            return Some(image);
        }
    }
}

fn write_image(worker: &mut StoreWorker, image: &[u8]) {
    for (offset, part) in (0..).step_by(IMAGE_PART_BYTE_COUNT).zip(image.chunks(IMAGE_PART_BYTE_COUNT)) {
        let write =
            ImageCommand::Write { offset, bytes: lz4_flex::block::compress(part).into(), next_ranks: Vec::new() };
        execute_command(worker, StoreCommand::Image(write));
    }
}

fn install_image(worker: &mut StoreWorker, image: &[u8]) {
    write_image(worker, image);
    execute_command(worker, StoreCommand::Image(ImageCommand::Install));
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

/// Each record is absent, running with some tokens, finished or deleted, independently in the two stores.
#[test]
fn installing_an_image_equals_writing_its_records() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut draw_record = |index| {
        let prompt = create_canary_record(index, 3).body.unwrap().request.prompt.clone();
        let (id, request) = (create_id(index), NewRequest { prompt, ..create_request(0, 4) });
        match random.random_range(0..7) {
            token_count @ 0..3 => Some(create_record(id, request, Phase::Running(Suspicion::default()), token_count)),
            3 => Some(create_record(id, request, COMPLETED, 4)),
            4 => Some(Update::from_state(id, State::TOMBSTONE)),
            _ => None,
        }
    };
    let directories = [(); 3].map(|()| tempdir().unwrap());
    let [mut source, mut target, mut expected] = directories.each_ref().map(|directory| open_worker(directory.path()));
    for (worker, counter) in [(&mut source, 3), (&mut target, 8)] {
        let write = StoreCommand::Write((0..3000).filter_map(&mut draw_record).collect());
        let commands = [write, StoreCommand::BeginEpoch { counter }];
        worker.execute_batch(&commands).unwrap();
        expected.execute_batch(&commands).unwrap();
    }
    install_image(&mut target, &read_image(&mut source).unwrap());
    for _ in 0..2 {
        assert_eq!((get_digests(&mut target), target.get_epoch_counter()), (get_digests(&mut expected), 8));
        for index in 0..3000 {
            let [actual, expected] = [&mut target, &mut expected]
                .map(|worker| read_one_record(worker, index).unwrap().map(|record| Update { age_ms: 0, ..record }));
            assert!(encode_value(&actual) == encode_value(&expected), "record {index}");
        }
        assert_eq!(find_canaries(directories[1].path()), find_canaries(directories[2].path()));
        drop(target);
        target = open_worker(directories[1].path());
    }
}

#[test]
fn installed_image_keeps_the_key_the_age_and_all_token_chunks_of_a_record_that_it_lacked() {
    const HOUR_MS: u64 = 3_600_000;
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let source_files = get_files(directories[0].path());
    let source_path = source_files.create_database_file().unwrap();
    let mut database = sqlite::SqliteDatabase::open(&source_path, source_files, Arc::default()).unwrap();
    database.commit_transaction(Metadata { epoch_counter: 0, clock_ms: 100 * HOUR_MS as i64 }).unwrap();
    drop(database);
    let [mut source, mut target] = directories.each_ref().map(|directory| open_worker(directory.path()));
    let expected = Update { age_ms: 5 * HOUR_MS, ..create_format_records().remove(2) };
    let prefix = Update { tokens: expected.tokens[..1].to_vec(), ..expected.clone() };
    execute_command(&mut target, StoreCommand::Write(vec![prefix, expected.clone()]));
    execute_command(&mut source, StoreCommand::Write(vec![create_canary_record(50, 1)]));
    install_image(&mut target, &read_image(&mut source).unwrap());

    assert!(read_one_record(&mut target, 50).unwrap().is_some());
    let record = read_one_record(&mut target, 2).unwrap().unwrap();
    assert_eq!(record.age_ms / HOUR_MS, 5);
    assert!(encode_value(&Update { age_ms: expected.age_ms, ..record }) == encode_value(&expected));
    let reply = execute_command(&mut target, StoreCommand::FindKey(get_key_hash(&expected)));
    assert!(matches!(reply, StoreReply::Key(id) if id == Some(expected.id)));
    assert!(read_image(&mut target).is_some());
}

/// The table `chunks` holds the ID once for each chunk, and the key hash both in the body and in a column.
#[test]
fn damaged_record_of_a_target_does_not_enter_the_image() {
    let [source_directory, template] = [(); 2].map(|()| tempdir().unwrap());
    let mut source = open_worker(source_directory.path());
    execute_command(&mut source, StoreCommand::Write(vec![create_canary_record(50, 1)]));
    let (image, expected) = (read_image(&mut source).unwrap(), create_format_records().remove(2));
    execute_command(&mut open_worker(template.path()), StoreCommand::Write(vec![expected.clone()]));
    let original = fs::read(get_files(template.path()).get_database_path()).unwrap();
    let (mut installed_count, mut discarded_count) = (0, 0);
    for pattern in [&expected.id.0[..], &get_key_hash(&expected)] {
        for offset in (0..original.len()).filter(|&offset| original[offset..].starts_with(pattern)) {
            let (directory, mut bytes) = (tempdir().unwrap(), original.clone());
            bytes[offset + 15] ^= 1;
            let files = get_files(directory.path());
            fs::write(files.get_database_path(), bytes).unwrap();
            let mut target = open_worker(directory.path());
            // A damaged row is found when the store opens.
            if !files.list_corrupt_databases().unwrap().is_empty() {
                continue;
            }
            install_image(&mut target, &image);
            if read_one_record(&mut target, 50).unwrap().is_none() {
                assert!(find_canaries(directory.path()).is_empty(), "offset {offset}");
                discarded_count += 1;
                continue;
            }
            let record = Update { age_ms: 0, ..read_one_record(&mut target, 2).unwrap().unwrap() };
            assert!(encode_value(&record) == encode_value(&expected), "offset {offset}");
            let reply = execute_command(&mut target, StoreCommand::FindKey(get_key_hash(&expected)));
            assert!(matches!(reply, StoreReply::Key(id) if id == Some(expected.id)), "offset {offset}");
            installed_count += 1;
        }
    }
    // The copy repairs 4 index entries and the key column. The 2 ID columns and the body cannot be repaired.
    assert_eq!((installed_count, discarded_count), (5, 3));
}

#[test]
fn replaced_store_is_overwritten_and_survives_a_crash_during_the_replacement() {
    let (source_directory, link_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut source = open_worker(source_directory.path());
    execute_command(&mut source, StoreCommand::Write(vec![create_canary_record(1, 3)]));
    let image = read_image(&mut source).unwrap();
    for rename_count in [Some(1), Some(2), None] {
        let directory = tempdir().unwrap();
        let files = get_files(directory.path());
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(2, 3)]));
        if let Some(rename_count) = rename_count {
            files.set_database_aside().unwrap();
            fs::write([files.get_image_path(), files.get_database_path()][rename_count - 1].clone(), &image).unwrap();
        } else {
            fs::hard_link(files.get_database_path(), link_directory.path().join("link")).unwrap();
            install_image(&mut open_worker(directory.path()), &image);
            assert!(find_canaries(link_directory.path()).is_empty());
        }
        let mut worker = open_worker(directory.path());
        let is_stored = [1, 2].map(|index| read_one_record(&mut worker, index).unwrap().is_some());
        assert_eq!(is_stored, [rename_count != Some(1), true]);
    }
}

#[test]
fn incomplete_image_is_not_installed_and_leaves_no_content() {
    let source_directory = tempdir().unwrap();
    let mut source = open_worker(source_directory.path());
    execute_command(&mut source, StoreCommand::Write((0..20).map(|index| create_canary_record(index, 30)).collect()));
    let image = read_image(&mut source).unwrap();
    for (byte_count, expected) in [(image.len(), Vec::from_iter((0..20).chain([50]))), (image.len() - 4096, vec![50])] {
        let directory = tempdir().unwrap();
        let mut worker = open_worker(directory.path());
        execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(50, 1)]));
        // An epoch ended during an earlier copy.
        write_image(&mut worker, &b"canary00099".repeat(20_000));
        install_image(&mut worker, &image[..byte_count]);
        drop(worker);
        let mut worker = open_worker(directory.path());
        let indexes = (0..100).filter(|&index| read_one_record(&mut worker, index).unwrap().is_some());
        assert_eq!(indexes.collect::<Vec<_>>(), expected);
        assert_eq!(Vec::from_iter(find_canaries(directory.path())), expected);
    }
}

/// A request's ID is in its row, in its chunks and in their indexes, and its key hash is in its body and an index.
#[test]
fn source_reports_a_flipped_bit_in_content_or_in_any_index() {
    let template = tempdir().unwrap();
    let records = create_format_records();
    execute_command(&mut open_worker(template.path()), StoreCommand::Write(records.clone()));
    let original = fs::read(get_files(template.path()).get_database_path()).unwrap();
    let key_hash = get_key_hash(&records[2]);
    let mut reported_count = 0;
    for pattern in [&records[0].id.0[..], &records[2].id.0, &key_hash] {
        for offset in (0..original.len()).filter(|&offset| original[offset..].starts_with(pattern)) {
            let (directory, mut bytes) = (tempdir().unwrap(), original.clone());
            bytes[offset + 15] ^= 1;
            let files = get_files(directory.path());
            fs::write(files.get_database_path(), bytes).unwrap();
            let mut worker = open_worker(directory.path());
            // A damaged row is found when the store opens.
            if files.list_corrupt_databases().unwrap().is_empty() {
                assert!(read_image(&mut worker).is_none(), "offset {offset}");
                reported_count += 1;
            }
        }
    }
    assert_eq!(reported_count, 13);
}

#[test]
fn flipped_byte_is_detected_and_the_other_records_are_salvaged() {
    let directory = tempdir().unwrap();
    let files = get_files(directory.path());
    let records = (0..20).map(|index| create_canary_record(index, 3)).collect();
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(records));
    let mut bytes = fs::read(files.get_database_path()).unwrap();
    let offset = bytes.windows(11).position(|window| window == b"canary00007").unwrap();
    bytes[offset] ^= 1;
    fs::write(files.get_database_path(), bytes).unwrap();

    let mut worker = open_worker(directory.path());
    assert!(matches!(read_one_record(&mut worker, 7), Err(StoreError::Corrupt(_))));
    for index in 0..20 {
        assert_eq!(read_one_record(&mut worker, index).unwrap().is_some(), index != 7);
    }
    assert!(find_canaries(directory.path()).contains(&7));
    execute_command(&mut worker, StoreCommand::FinishMerge);
    assert_eq!(find_canaries(directory.path()), (0..20).filter(|&index| index != 7).collect());
}

#[test]
fn random_damage_never_gives_a_wrong_record_or_a_store_that_cannot_open() {
    let template = tempdir().unwrap();
    let records: Vec<_> = (0..30).map(|index| create_canary_record(index, 3)).collect();
    execute_command(&mut open_worker(template.path()), StoreCommand::Write(records.clone()));
    let original = fs::read(get_files(template.path()).get_database_path()).unwrap();
    for seed in 0..160 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (directory, mut bytes) = (tempdir().unwrap(), original.clone());
        let start = random.random_range(0..[8192, bytes.len() - 2048][seed as usize % 2]);
        if seed < 100 {
            // Each byte of the header.
            bytes[seed as usize] ^= 4;
        } else if seed % 10 == 9 {
            bytes.truncate(start);
        } else {
            let byte_count = [1, 16, 2048][random.random_range(0..3)];
            random.fill(&mut bytes[start..start + byte_count]);
        }
        fs::write(get_files(directory.path()).get_database_path(), bytes).unwrap();
        let mut worker = StoreWorker::open(get_files(directory.path()), Arc::default())
            .unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        for (index, expected) in (0..).zip(&records) {
            let result = read_one_record(&mut worker, index).or_else(|_| read_one_record(&mut worker, index));
            if let Some(record) = result.unwrap_or_else(|error| panic!("seed {seed}: {error}")) {
                assert!(encode_value(&Update { age_ms: 0, ..record }) == encode_value(expected), "seed {seed}");
            }
        }
        // A merge writes whatever is missing.
        let repair = [StoreCommand::Write(records.clone())];
        worker
            .execute_batch(&repair)
            .or_else(|_| worker.execute_batch(&repair))
            .unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn nearly_full_disk_is_reported_and_accepts_writes() {
    let directory = tempdir().unwrap();
    let files = StoreFiles { min_free_byte_count: u64::MAX, ..get_files(directory.path()) };
    let mut worker = StoreWorker::open(files, Arc::default()).unwrap();
    assert!(matches!(
        execute_command(&mut worker, StoreCommand::CheckSpace),
        StoreReply::Space { is_nearly_full: true }
    ));
    execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(2, 3)]));
    assert_eq!(find_canaries(directory.path()), BTreeSet::from([2]));
}

/// One record for each phase, with an idempotency key and 2 tokens.
fn create_format_records() -> Vec<Update> {
    let suspicion = Suspicion {
        token_count: 1,
        prefill_token_count: 2,
        stalled_epoch_count: 3,
        failed_trial_count: 4,
        window_exponent: 5,
        is_on_trial: true,
    };
    let phases = [
        Phase::Running(suspicion),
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
