//! Stores that other versions of the program wrote.

use std::time::{Duration, UNIX_EPOCH};

use super::*;
use crate::store::finalization::{RecordHashes, scan_origin_ids};
use crate::store::frame::{BODY_INDEX, Frame, split_value};
use crate::usage::UsageFilter;

#[test]
fn newer_format_is_refused_and_kept() {
    let directory = tempdir().unwrap();
    drop(open_worker(directory.path()));
    let files = get_files(directory.path());
    let statements = format!("PRAGMA user_version = 8; PRAGMA application_id = {}", sqlite::APPLICATION_ID_BASE + 8);
    rusqlite::Connection::open(files.get_database_path()).unwrap().execute_batch(&statements).unwrap();
    let result = StoreWorker::open(files.clone(), Arc::default());
    assert!(matches!(result, Err(StoreError::UnsupportedFormat { found: 8, supported: 7 })));
    assert!(files.list_quarantined_databases().unwrap().is_empty());
}

/// Version 0.1.0 wrote `create_format_records` into the file, in epoch 41.
#[test]
fn store_of_format_1_opens_whole_and_accepts_writes() {
    assert_store_opens_whole(FORMAT_1_STORE);
}

/// The first program with format 3 wrote the file. If this fails, a saved name has changed, or a new field lacks a default.
#[test]
fn store_of_format_3_opens_whole_and_accepts_writes() {
    assert_store_opens_whole(FORMAT_3_STORE);
}

fn hash_records(indexes: impl IntoIterator<Item = u32>) -> RecordHashes {
    let mut hashes = RecordHashes::default();
    indexes.into_iter().for_each(|index| hashes.add_id(create_id(index)));
    hashes
}

#[test]
fn scan_finds_every_record_of_a_legacy_store_before_and_after_its_upgrade() {
    let expected = hash_records(0..create_format_records().len() as u32);
    for bytes in [FORMAT_1_STORE, FORMAT_3_STORE] {
        let directory = tempdir().unwrap();
        fs::write(get_files(directory.path()).get_database_path(), bytes).unwrap();
        assert_eq!(scan_origin_ids(directory.path()).record_hashes, expected);
        drop(open_worker(directory.path()));
        assert_eq!(scan_origin_ids(directory.path()).record_hashes, expected);
    }
}

#[test]
fn store_of_an_absent_node_is_never_unrelated_to_that_of_its_peer() {
    let peer_hashes = hash_records(0..50_000);
    for own_hashes in (0..100).flat_map(|index| [hash_records(0..index), hash_records([index])]) {
        assert!(!own_hashes.are_unrelated(&peer_hashes) && !peer_hashes.are_unrelated(&own_hashes));
    }
    assert!(!hash_records([0, 50_000]).are_unrelated(&hash_records(0..40)));
    assert!(hash_records([50_000]).are_unrelated(&hash_records(0..16_000)));
    assert!(hash_records(50_000..50_100).are_unrelated(&peer_hashes));
}

pub(super) const FORMAT_1_STORE: &[u8] = include_bytes!("fixtures/format-1-phases.sqlite3");
const FORMAT_3_STORE: &[u8] = include_bytes!("fixtures/format-3-phases.sqlite3");

fn assert_store_opens_whole(bytes: &[u8]) {
    let (directory, new_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let files = get_files(directory.path());
    fs::write(files.get_database_path(), bytes).unwrap();
    let mut records = create_format_records();
    let mut new_worker = open_worker(new_directory.path());
    let upgrade_marker = Update::from_state(crate::marker::UPGRADE_MARKER_ID, State::TOMBSTONE);
    execute_command(&mut new_worker, StoreCommand::Write(vec![upgrade_marker]));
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
        let commands =
            [StoreCommand::Write(records.clone()), StoreCommand::BeginEpoch { counter: 41 }, StoreCommand::FinishMerge];
        let [digests, new_digests] = [&mut worker, &mut new_worker]
            .map(|worker| worker.execute_batch(&commands).map(|_| get_digests(worker)).unwrap());
        assert_eq!(digests, new_digests);
    }
    assert!(files.list_quarantined_databases().unwrap().is_empty());
    let connection = rusqlite::Connection::open(files.get_database_path()).unwrap();
    assert_eq!(connection.pragma_query_value(None, "user_version", |row| row.get(0)), Ok(7));
}

#[test]
fn old_store_with_a_flipped_bit_in_its_header_is_upgraded_whole_or_kept() {
    let (records, mut kept_count) = (create_format_records(), 0);
    for offset in 0..100 {
        let directory = tempdir().unwrap();
        let files = get_files(directory.path());
        fs::write(files.get_database_path(), FORMAT_1_STORE).unwrap();
        flip_bit(&files.get_database_path(), offset, offset % 8);
        let mut worker = open_worker(directory.path());
        worker.execute_batch(&[StoreCommand::BeginEpoch { counter: 0 }, StoreCommand::FinishMerge]).unwrap();
        for (index, expected) in (0..).zip(&records) {
            let record = read_one_record(&mut worker, index).unwrap();
            assert!(record.is_some_and(|record| is_same_record(&record, expected)), "offset {offset}, record {index}");
        }
        kept_count += files.list_quarantined_databases().unwrap().len();
    }
    // A damaged list of free pages fails the check that no row was missed.
    assert!(kept_count <= 12, "{kept_count} files were kept");
}

#[test]
fn damaged_row_of_an_old_store_costs_only_its_record() {
    let directory = tempdir().unwrap();
    let path = get_files(directory.path()).get_database_path();
    fs::write(&path, FORMAT_1_STORE).unwrap();
    list_offsets(&path, &create_id(2).0).into_iter().for_each(|offset| flip_bit(&path, offset + 15, 0));
    let mut worker = open_worker(directory.path());
    assert!((0..8).all(|index| read_one_record(&mut worker, index).unwrap().is_some() == (index != 2)));
}

#[test]
fn intact_value_with_an_unknown_field_is_refused_and_kept() {
    let directory = tempdir().unwrap();
    let (files, record) = (get_files(directory.path()), create_canary_record(1, 1));
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![record.clone()]));
    let connection = rusqlite::Connection::open(files.get_database_path()).unwrap();
    let statement = "DELETE FROM chunks WHERE key = (SELECT max(key) FROM chunks) RETURNING key, data";
    let (key, data): (Vec<u8>, Vec<u8>) = connection.query_row(statement, [], |row| row.try_into()).unwrap();
    let mut body = Frame::from_columns(&key, &data).unwrap().payload.to_vec();
    // The first byte of a small MessagePack map counts its fields.
    body[0] += 1;
    body.extend([stored::encode_named(&"future"), stored::encode_named(&true)].concat());
    for (key, data) in split_value(record.id, BODY_INDEX, &body, frame::MAX_PART_BYTE_COUNT) {
        connection.execute("INSERT INTO chunks VALUES (?, ?)", [&key[..], &data]).unwrap();
    }
    drop(connection);
    let mut worker = open_worker(directory.path());
    for _ in 0..2 {
        assert!(matches!(read_one_record(&mut worker, 1), Err(StoreError::UnsupportedValue(_))));
    }
    assert!(files.list_quarantined_databases().unwrap().is_empty());
}

/// The first page has the header and the schema.
#[test]
fn no_damage_keeps_a_store_of_any_format_from_opening() {
    for seed in 0..damage::get_flip_count(200) {
        let (mut random, directory) = (ChaCha8Rng::seed_from_u64(seed), tempdir().unwrap());
        let mut bytes = [FORMAT_1_STORE, FORMAT_3_STORE][seed as usize % 2].to_vec();
        for _ in 0..random.random_range(1..6) {
            let page_offset = random.random_range(0..bytes.len() / 4096) * 4096;
            let ranges = [0..130, 3400..4096, page_offset..page_offset + 30, page_offset + 3800..page_offset + 4096];
            let range = ranges[random.random_range(0..4)].clone();
            bytes[random.random_range(range)] = random.random();
        }
        fs::write(get_files(directory.path()).get_database_path(), bytes).unwrap();
        worker::repair_store(directory.path()).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

/// Saves `record`, which has one part of tokens and one of body, without the row fields and the escapes of format 4.
fn write_format_3_store(directory: &Path, record: &Update) {
    let files = get_files(directory);
    execute_command(&mut open_worker(directory), StoreCommand::Write(vec![record.clone()]));
    let connection = sqlite::open_connection(&files.get_database_path()).unwrap();
    let read_columns = |table| -> (Vec<u8>, Vec<u8>) {
        connection.query_row(&format!("SELECT max(key), data FROM {table}"), [], |row| row.try_into()).unwrap()
    };
    let (key, data) = read_columns("requests");
    let row = stored::decode_row(Frame::from_columns(&key, &data).unwrap()).unwrap();
    let row = Row { max_retention_s: None, forced_token_count: 0, part_count: 2, ..row };
    connection.execute("UPDATE requests SET data = ?", [stored::encode_row(&row)]).unwrap();
    let (key, payload) = (&read_columns("chunks").0, &stored::encode_body(record.body.as_ref().unwrap()));
    let data = Frame { kind: frame::FrameKind::LastPart, key, payload }.encode_data();
    connection.execute("UPDATE chunks SET data = ? WHERE key = ?", [&data, key]).unwrap();
    set_format_3(&connection);
}

fn set_format_3(connection: &rusqlite::Connection) {
    connection.pragma_update(None, "user_version", 3).unwrap();
    connection.pragma_update(None, "application_id", sqlite::APPLICATION_ID_BASE + 3).unwrap();
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
}

#[test]
fn key_of_a_call_of_format_3_stays_taken_until_its_last_choice_is_erased() {
    let [call_key, choice_key] =
        [b"call", b"\n1 1"].map(|key| crate::Idempotency::new(create_request(0, 3).owner, key, b""));
    for has_same_owner in [true, false] {
        let directory = tempdir().unwrap();
        let first_choice = NewRequest { idempotency: Some(call_key.clone()), ..create_request(0, 3) };
        let mut later_choice = NewRequest { idempotency: Some(choice_key.clone()), ..create_request(0, 3) };
        later_choice.metadata.labels.insert(crate::FIRST_CHOICE_LABEL.into(), create_id(1).to_string());
        later_choice.owner.0[0] ^= u8::from(!has_same_owner);
        let records = [(1, first_choice), (2, later_choice)]
            .map(|(index, request)| create_record(create_id(index), request, COMPLETED, 3));
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(records.to_vec()));
        // The second upgrade is that after an interrupted one.
        for _ in 0..2 {
            set_format_3(&sqlite::open_connection(&get_files(directory.path()).get_database_path()).unwrap());
            open_worker(directory.path());
        }
        let mut worker = open_worker(directory.path());
        let Update { body, tokens, .. } = read_one_record(&mut worker, 2).unwrap().unwrap();
        assert!(tokens == records[1].tokens);
        assert!(body.unwrap().request.metadata.call_idempotency == has_same_owner.then(|| call_key.clone()));
        for (index, expected_id) in [(1, has_same_owner.then(|| create_id(2))), (2, None)] {
            execute_command(&mut worker, create_deletion(&[index]));
            let reply = execute_command(&mut worker, StoreCommand::FindKey(call_key.key_hash));
            assert!(matches!(reply, StoreReply::Key(id) if id == expected_id), "after the deletion of request {index}");
        }
        assert!(get_files(directory.path()).list_quarantined_databases().unwrap().is_empty());
    }
}

/// Format 3 saved the key only in choice 0.
#[test]
fn later_choice_stays_readable_and_its_key_free_if_choice_0_was_erased_before_the_upgrade() {
    let (directory, mut later_choice) = (tempdir().unwrap(), create_request(0, 3));
    let call_key = Idempotency::new(later_choice.owner, b"call", b"");
    later_choice.idempotency = Some(Idempotency::new(later_choice.owner, b"\n1 1", b""));
    later_choice.metadata.labels.insert(crate::FIRST_CHOICE_LABEL.into(), create_id(1).to_string());
    write_format_3_store(directory.path(), &create_record(create_id(2), later_choice, COMPLETED, 3));
    let mut worker = open_worker(directory.path());
    assert!(matches!(execute_command(&mut worker, StoreCommand::FindKey(call_key.key_hash)), StoreReply::Key(None)));
    assert_eq!(read_one_record(&mut worker, 2).unwrap().unwrap().tokens.len(), 3);
}

/// The request is backdated, and has a marker in its body.
#[test]
fn upgrade_and_salvage_of_format_3_give_a_request_its_own_retention_and_its_forced_token_count() {
    let mut request = NewRequest { presentation: vec![0xfe, 0xf9, 0xc1, 9], ..create_request(0, 3) };
    (request.max_retention_s, request.metadata.created_unix_s) = (Some(900), 100_000);
    request.sampling.forced_token_ids = vec![1, 2];
    let expected_counts = (request.prompt.len() as u64 + 2, 1);
    let record = Update { age_ms: 85_500_000, ..create_record(create_id(1), request, COMPLETED, 3) };
    for is_quarantined in [false, true] {
        let directory = tempdir().unwrap();
        let files = get_files(directory.path());
        write_format_3_store(directory.path(), &record);
        is_quarantined.then(|| files.quarantine_database(true).unwrap());

        let mut worker = open_worker(directory.path());
        worker.execute_batch(&[StoreCommand::BeginEpoch { counter: 1 }, StoreCommand::FinishMerge]).unwrap();
        let upgraded = read_one_record(&mut worker, 1).unwrap().unwrap();
        assert!(is_same_record(&upgraded, &record) && upgraded.age_ms < 900_000);
        assert_eq!(list_offsets(&files.get_database_path(), &[0xfe, 0xf9, 0xc1, 9]), [0; 0]);
        let command = StoreCommand::ListUsage(UsageFilter { owner: None, days: 0..=9 });
        let StoreReply::Usage(totals) = execute_command(&mut worker, command) else { panic!("expected usage") };
        assert_eq!((totals[0].counts.prompt_token_count, totals[0].counts.output_token_count), expected_counts);
        execute_command(&mut worker, create_deletion(&[1]));
    }
}

#[test]
fn upgrade_of_format_1_without_metadata_keeps_the_age_of_an_earlier_request() {
    let directory = tempdir().unwrap();
    let path = get_files(directory.path()).get_database_path();
    fs::write(&path, FORMAT_1_STORE).unwrap();
    let (connection, id) = (rusqlite::Connection::open(&path).unwrap(), create_id(3).0);
    let data: Vec<u8> = connection.query_row("SELECT data FROM requests WHERE id = ?", [id], |row| row.get(0)).unwrap();
    // Each row ends with one byte for an end time of 8 ms, and a checksum of 16 bytes.
    let mut data = [&data[..data.len() - 17], &encode_value(&900_008i64)].concat();
    data.extend(&blake3::Hasher::new().update(&id).update(&data).finalize().as_bytes()[..16]);
    connection.execute("UPDATE requests SET data = ? WHERE id = ?", (data, id)).unwrap();
    connection.execute("DELETE FROM metadata", []).unwrap();
    drop(connection);
    let age_s = read_one_record(&mut open_worker(directory.path()), 2).unwrap().unwrap().age_ms / 1000;
    assert!((900..1000).contains(&age_s), "{age_s} s");
}

#[test]
fn import_of_format_3_keeps_the_age_under_the_configured_retention() {
    let [source, target] = [(); 2].map(|()| tempdir().unwrap());
    let mut request = NewRequest { max_retention_s: Some(900), ..create_request(0, 3) };
    request.metadata.created_unix_s = UNIX_EPOCH.elapsed().unwrap().as_secs() - 800;
    let record = create_record(create_id(1), request, COMPLETED, 3);
    write_format_3_store(source.path(), &Update { age_ms: 3_500_000, ..record });
    crate::import_store(source.path(), target.path(), Duration::from_secs(3600)).unwrap();
    let age_s = read_one_record(&mut open_worker(target.path()), 1).unwrap().unwrap().age_ms / 1000;
    assert!((800..900).contains(&age_s), "{age_s} s");
}

/// Format 3 saved the age of 800 s under the setting `old_retention_s`.
#[test]
fn upgrade_and_salvage_of_format_3_keep_the_age_of_a_request_with_its_own_retention() {
    let cases = [(86_400, 86_400, 800), (3600, 3600, 800), (1000, 900, 800), (86_400, 3600, 0), (3600, 86_400, 0)];
    for case @ (old_retention_s, retention_s, expected_age_s) in cases {
        for is_quarantined in [false, true] {
            let (directory, start) = (tempdir().unwrap(), UNIX_EPOCH.elapsed().unwrap().as_secs());
            let mut request = NewRequest { max_retention_s: Some(900), ..create_request(0, 3) };
            request.metadata.created_unix_s = start - 800;
            let record = create_record(create_id(1), request, COMPLETED, 3);
            write_format_3_store(directory.path(), &Update { age_ms: 1000 * (old_retention_s - 100), ..record });
            let files = StoreFiles { retention: Duration::from_secs(retention_s), ..get_files(directory.path()) };
            is_quarantined.then(|| files.quarantine_database(true).unwrap());
            let mut worker = StoreWorker::open(files, Arc::default()).unwrap();
            let age_s = read_one_record(&mut worker, 1).unwrap().unwrap().age_ms / 1000;
            let elapsed_s = UNIX_EPOCH.elapsed().unwrap().as_secs() + 1 - start;
            assert!((expected_age_s..=expected_age_s + 2 * elapsed_s).contains(&age_s), "{case:?}: {age_s} s");
        }
    }
}

#[test]
fn salvage_of_format_3_ignores_the_frames_in_the_client_bytes_of_a_damaged_request() {
    let template = tempdir().unwrap();
    let request = NewRequest::clone(&create_canary_record(1, 3).body.unwrap().request);
    let (key, data) = split_value(create_id(3), BODY_INDEX, b"no body", frame::MAX_PART_BYTE_COUNT).next().unwrap();
    let presentation = [&salvage::encode_tombstone(2), &key[..], &data].concat().repeat(40);
    let record = create_record(create_id(1), NewRequest { presentation, ..request }, COMPLETED, 3);
    write_format_3_store(template.path(), &record);
    let path = get_files(template.path()).get_database_path();
    let (original, offset) = (fs::read(&path).unwrap(), list_offsets(&path, b"canary")[0]);
    for seed in 0..damage::get_flip_count(200) {
        let (mut random, mut bytes, directory) =
            (ChaCha8Rng::seed_from_u64(seed), original.clone(), tempdir().unwrap());
        let first_sector = offset / 4096 * 8 + random.random_range(0..16usize).saturating_sub(8);
        let end_sector = random.random_range(first_sector..(offset / 4096 + 1) * 8) + 1;
        match seed % 3 {
            0 => bytes[offset] ^= 3,
            1 => bytes[first_sector * 512..end_sector * 512].fill(0),
            _ => random.fill(&mut bytes[first_sector * 512..end_sector * 512]),
        }
        bytes[..512 * (seed as usize % 2)].fill(0);
        fs::write(get_files(directory.path()).get_database_path(), bytes).unwrap();
        let mut worker = StoreWorker::open(get_files(directory.path()), Arc::default())
            .unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert!(read_one_record(&mut worker, 2).unwrap().is_none(), "seed {seed}: client bytes became a record");
    }
}

/// Formats 1 and 2 saved the postcard encodings, so this bounds the space for their upgrade.
#[test]
fn long_prompts_and_outputs_are_as_small_as_in_format_2() {
    for (token_id, top_count) in [(100, None), (1000, Some(0)), (150_000, None), (150_000, Some(20))] {
        let request = NewRequest { prompt: vec![token_id; 60_000], ..create_request(0, 3) };
        let body = create_record(create_id(1), request, COMPLETED, 0).body.unwrap();
        assert!(stored::encode_body(&body).len() < encode_value(&body).len() + 200, "token ID {token_id}");
        let logprobs = top_count
            .map(|count| caldera_engine::TokenLogprobs { logprob: -0.5, top_logprobs: vec![(token_id, -1.5); count] });
        let tokens = vec![Token { id: token_id, logprobs, finish: Some(FinishReason::Length) }; 1000];
        let bytes = stored::encode_tokens(&tokens);
        assert!(bytes.len() < encode_value(&tokens).len() + 8, "token ID {token_id}");
        assert!(stored::decode_tokens(create_id(1), &bytes).unwrap() == tokens);
    }
}

/// The lengths include bodies of almost half a page and almost a whole one, which the upgrade makes slightly larger.
#[test]
fn upgraded_store_of_format_1_is_at_most_1_5_times_as_large() {
    // In a body, the prompt follows the owner and the idempotency key.
    const PROMPT_OFFSET: usize = 32 + 65;
    for prompt_token_count in [860, 900, 1900] {
        let directory = tempdir().unwrap();
        let path = get_files(directory.path()).get_database_path();
        fs::write(&path, FORMAT_1_STORE).unwrap();
        let connection = rusqlite::Connection::open(&path).unwrap();
        let [mut row, mut body] = ["requests WHERE", "chunks WHERE first_index < 0 AND"].map(|source| {
            let statement = format!("SELECT substr(data, 1, length(data) - 16) FROM {source} id = ?");
            connection.query_row(&statement, [create_id(0).0], |row| row.get::<_, Vec<u8>>(0)).unwrap()
        });
        let prompt = vec![1000u32; prompt_token_count];
        body.splice(PROMPT_OFFSET..PROMPT_OFFSET + 2, encode_value(&prompt));
        connection.execute_batch("BEGIN").unwrap();
        for RequestId(id) in (100..400).map(create_id) {
            let append_checksum =
                |bytes: &[u8]| [bytes, &blake3::hash(&[&id, bytes].concat()).as_bytes()[..16]].concat();
            row[..16].copy_from_slice(&id);
            connection.execute("INSERT INTO requests VALUES (?, 1, NULL, ?)", (id, append_checksum(&row))).unwrap();
            connection.execute("INSERT INTO chunks VALUES (?, -1, NULL, ?)", (id, append_checksum(&body))).unwrap();
        }
        connection.execute_batch("COMMIT").unwrap();
        drop(connection);
        let old_byte_count = fs::metadata(&path).unwrap().len();
        let record = read_one_record(&mut open_worker(directory.path()), 399).unwrap().unwrap();
        assert_eq!(record.body.unwrap().request.prompt, prompt);
        let size_ratio = fs::metadata(&path).unwrap().len() as f64 / old_byte_count as f64;
        assert!(size_ratio <= 1.5, "{size_ratio} for prompts of {prompt_token_count} tokens");
    }
}

/// Format 4 added `held_epoch_count`, so no fixture has it. If this fails, a saved name has changed.
#[test]
fn held_epoch_count_is_saved_under_its_name_and_survives_reopening() {
    let (directory, mut record) = (tempdir().unwrap(), create_format_records().remove(0));
    let Phase::Running(history) = &mut record.state.phase else { panic!("expected a running request") };
    history.held_epoch_count = 6;
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![record.clone()]));
    assert_eq!(list_offsets(&get_files(directory.path()).get_database_path(), b"\xb0held_epoch_count\x06").len(), 1);
    assert!(is_same_record(&read_one_record(&mut open_worker(directory.path()), 0).unwrap().unwrap(), &record));
}

#[test]
fn store_of_format_3_counts_as_legacy_until_its_first_merge() {
    let directory = tempdir().unwrap();
    write_format_3_store(directory.path(), &create_record(create_id(1), create_request(0, 3), COMPLETED, 3));
    for _ in 0..3 {
        assert!(crate::is_unmerged_legacy_store(directory.path()));
        execute_command(&mut open_worker(directory.path()), StoreCommand::BeginEpoch { counter: 2 });
    }
    execute_command(&mut open_worker(directory.path()), StoreCommand::FinishMerge);
    assert!(!crate::is_unmerged_legacy_store(directory.path()));
}

#[test]
fn completion_of_the_upgrade_leaves_no_retry_hash_in_any_file() {
    use crate::marker::{Marker, compute_retry_marker_id};
    let directory = tempdir().unwrap();
    let ids =
        std::collections::BTreeSet::from_iter((0..1000u32).map(|index| compute_retry_marker_id(&index.to_le_bytes())));
    let count_hashes = || {
        let files =
            std::fs::read_dir(directory.path()).unwrap().map(|entry| std::fs::read(entry.unwrap().path()).unwrap());
        let is_hash = |bytes: &&[u8]| ids.contains(&crate::RequestId((*bytes).try_into().unwrap()));
        files.map(|bytes| bytes.windows(16).filter(is_hash).count()).sum::<usize>()
    };
    let state = crate::record::State::new(
        Default::default(),
        crate::record::Phase::Marker(Marker::DeletedRetry { epoch_id: 1 }),
    );
    let mut worker = open_worker(directory.path());
    execute_command(
        &mut worker,
        StoreCommand::Write(ids.iter().map(|&id| Update::from_state(id, state.clone())).collect()),
    );
    assert!(count_hashes() >= ids.len());
    execute_command(&mut worker, StoreCommand::CompleteUpgrade);
    assert_eq!(count_hashes(), 0);
    drop(worker);
    assert!(crate::OfflineStore::open(directory.path(), Duration::MAX).unwrap().is_upgrade_complete());
    assert!(get_files(directory.path()).list_quarantined_databases().unwrap().is_empty());
}

#[test]
fn row_with_the_longest_names_and_many_run_ids_is_salvaged() {
    let (directory, name) = (tempdir().unwrap(), "k".repeat(64));
    let mut request = create_request(1, 9);
    request.idempotency = Some(Idempotency::new(request.owner, b"key", b""));
    request.metadata.key_name = name.clone();
    request.metadata.labels.insert(crate::api::FIRST_CHOICE_LABEL.into(), create_id(2).to_string());
    let mut record = create_record(create_id(1), request, Phase::Running(CrashHistory::default()), 0);
    record.state = State {
        run_count: 100_000,
        run_ids: Vec::from_iter((99_000..99_200).map(|count| [count, count, u32::MAX - count])),
        is_run_unproven: true,
        next_run_id: u32::MAX,
        resuming_key: Some(crate::ResumingKey { name, generation: u32::MAX }),
        retry_epoch_counter: u64::MAX,
        is_cancelling: true,
        is_background: true,
        superseded_completion: Some(FinishReason::Length),
        ..record.state
    };
    let mut tombstone = create_tombstone(&record, Erasure::LocalExpiry);
    tombstone.state.propose_expiry(u64::MAX);
    for update in [record, tombstone] {
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![update.clone()]));
        assert_eq!(read_one_record(&mut open_worker(directory.path()), 1).unwrap().unwrap().state, update.state);
        get_files(directory.path()).quarantine_database(true).unwrap();
        assert_eq!(read_one_record(&mut open_worker(directory.path()), 1).unwrap().unwrap().state, update.state);
    }
}
