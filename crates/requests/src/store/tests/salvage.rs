//! What a salvage or an upgrade accepts as a frame, and when it erases its source.

use super::*;
use crate::store::files::get_wal_path;
use crate::store::frame::{Frame, FrameKind, FrameLocation, scan_frames};
use crate::store::sqlite::SqliteDatabase;

/// Returns the key and the `data` column of the tombstone of a request.
pub(super) fn encode_tombstone(index: u32) -> Vec<u8> {
    let key = &create_id(index).0[..];
    [key, &Frame { kind: FrameKind::Tombstone, key, payload: &[] }.encode_data()].concat()
}

pub(super) fn run_merge(worker: &mut StoreWorker, records: Vec<Update>) {
    let commands = [StoreCommand::BeginEpoch { counter: 1 }, StoreCommand::Write(records), StoreCommand::FinishMerge];
    worker.execute_batch(&commands).unwrap();
}

/// Flips two bits of the request's body, which no salvage corrects.
pub(super) fn damage_body(directory: &Path, index: u32) {
    let path = get_files(directory).get_database_path();
    let offset = list_offsets(&path, format!("canary{index:05}").as_bytes())[0];
    (0..2).for_each(|bit_index| flip_bit(&path, offset, bit_index));
}

#[test]
fn upgrade_ignores_a_frame_in_client_bytes() {
    let directory = tempdir().unwrap();
    let path = get_files(directory.path()).get_database_path();
    fs::write(&path, formats::FORMAT_1_STORE).unwrap();
    let statement = "INSERT INTO chunks VALUES (zeroblob(16), -1, NULL, ?)";
    rusqlite::Connection::open(&path).unwrap().execute(statement, [encode_tombstone(2)]).unwrap();
    let mut worker = open_worker(directory.path());
    run_merge(&mut worker, Vec::new());
    for (index, expected) in (0..).zip(create_format_records()) {
        let record = read_one_record(&mut worker, index).unwrap();
        assert!(record.is_some_and(|record| is_same_record(&record, &expected)), "record {index}");
    }
}

#[test]
fn salvage_ignores_a_frame_in_the_client_bytes_of_a_damaged_request() {
    for marker_mask in [0, 1] {
        let directory = tempdir().unwrap();
        let mut presentation = encode_tombstone(2);
        presentation[16] ^= marker_mask;
        let request =
            NewRequest { presentation, ..NewRequest::clone(&create_canary_record(1, 3).body.unwrap().request) };
        let records = vec![create_record(create_id(1), request, COMPLETED, 0), create_canary_record(2, 3)];
        execute_command(&mut open_worker(directory.path()), StoreCommand::Write(records));
        damage_body(directory.path(), 1);
        let record = read_one_record(&mut open_worker(directory.path()), 2).unwrap().unwrap();
        assert!(is_same_record(&record, &create_canary_record(2, 3)), "marker_mask {marker_mask}");
    }
}

#[test]
fn source_with_an_unsalvaged_request_stays_until_another_node_supplies_it() {
    let directory = tempdir().unwrap();
    let records = Vec::from_iter((1..4).map(|index| create_canary_record(index, 3)));
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(records[..2].to_vec()));
    damage_body(directory.path(), 1);
    for (supplied_records, expected_file_count) in [(&records[..0], 1), (&records[2..], 1), (&records[..1], 0)] {
        run_merge(&mut open_worker(directory.path()), supplied_records.to_vec());
        assert_eq!(get_files(directory.path()).list_quarantined_databases().unwrap().len(), expected_file_count);
    }
}

/// Returns the salvaged age of request 1 or 2, which ended 1,800 s and 900 s ago.
fn salvage_age_s_without_metadata(request_index: u32) -> u64 {
    let directory = tempdir().unwrap();
    let files = get_files(directory.path());
    let path = files.create_database_file().unwrap();
    let mut store = Store::open(SqliteDatabase::open(&path, files, Arc::default()).unwrap()).unwrap();
    for index in 1..3 {
        store.execute_command(&StoreCommand::Write(vec![create_canary_record(index, 3)])).unwrap();
        store.advance_clock(900_000);
    }
    store.commit_commands().unwrap();
    store.database.close_cleanly().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    scan_frames(&bytes.clone()[..], &|| {}, |frame, FrameLocation { range, .. }| {
        if frame.kind == FrameKind::Metadata {
            bytes[range.start as usize..range.end as usize].fill(0);
        }
    })
    .unwrap();
    fs::write(path, bytes).unwrap();
    read_one_record(&mut open_worker(directory.path()), request_index).unwrap().unwrap().age_ms / 1000
}

#[test]
fn request_keeps_its_age_if_the_metadata_is_destroyed() {
    let age_s = salvage_age_s_without_metadata(1);
    assert!((900..1000).contains(&age_s), "{age_s} s");
}

/// No byte records the idle time after the latest end. See journal/damaged-files.md.
#[test]
fn latest_request_restarts_its_retention_and_never_expires_early_if_the_metadata_is_destroyed() {
    let age_s = salvage_age_s_without_metadata(2);
    assert!(age_s < 100, "{age_s} s");
}

#[test]
fn log_beside_an_empty_or_missing_database_is_salvaged() {
    let source = tempdir().unwrap();
    let mut worker = open_worker(source.path());
    // The first commit truncates the log.
    execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 1 });
    execute_command(&mut worker, StoreCommand::Write(vec![create_canary_record(1, 3)]));
    for content in [None, Some(&b""[..]), Some(b"S")] {
        let directory = tempdir().unwrap();
        let [source_path, path] =
            [&source, &directory].map(|directory| get_files(directory.path()).get_database_path());
        fs::copy(get_wal_path(&source_path), get_wal_path(&path)).unwrap();
        content.iter().for_each(|content| fs::write(&path, content).unwrap());
        assert!(read_one_record(&mut open_worker(directory.path()), 1).unwrap().is_some(), "{content:?}");
    }
}

#[test]
fn tombstone_with_two_flipped_bits_is_salvaged() {
    let template = tempdir().unwrap();
    let commands = [StoreCommand::Write(vec![create_canary_record(2, 3)]), create_deletion(&[1])];
    open_worker(template.path()).execute_batch(&commands).unwrap();
    let template_path = get_files(template.path()).get_database_path();
    let cell_offset = list_offsets(&template_path, &encode_tombstone(1))[0] - 4;
    // In the cell's header, the key, the marker, the kind and the checksum.
    let offsets = [3, 9, 21, 23, 26];
    for pair in offsets.into_iter().flat_map(|first| offsets.map(|second| [first, second])) {
        let directory = tempdir().unwrap();
        let path = get_files(directory.path()).get_database_path();
        fs::copy(&template_path, &path).unwrap();
        pair.iter().enumerate().for_each(|(bit_index, offset)| flip_bit(&path, cell_offset + offset, bit_index));
        let mut worker = open_worker(directory.path());
        let phases = [1, 2].map(|index| read_one_record(&mut worker, index).unwrap().map(|record| record.state.phase));
        assert_eq!(phases, [Some(Phase::Deleted), Some(COMPLETED)], "offsets {pair:?}");
    }
}

#[test]
fn deletion_survives_any_two_flipped_bits_in_its_row() {
    let (template, record) = (tempdir().unwrap(), create_canary_record(1, 3));
    let tombstone = create_tombstone(&record, Erasure::Deletion);
    let data = stored::encode_row(&Row::from_summary(Summary {
        id: record.id,
        state: tombstone.state.clone(),
        token_count: 0,
    }));
    execute_command(&mut open_worker(template.path()), StoreCommand::Write(vec![tombstone.clone()]));
    let template_path = get_files(template.path()).get_database_path();
    let data_offset = list_offsets(&template_path, &data)[0];
    for seed in 0..60 {
        let (mut random, directory) = (ChaCha8Rng::seed_from_u64(seed), tempdir().unwrap());
        let path = get_files(directory.path()).get_database_path();
        fs::copy(&template_path, &path).unwrap();
        let offsets = data_offset - size_of::<RequestId>()..data_offset + data.len();
        (0..2).for_each(|bit_index| flip_bit(&path, random.random_range(offsets.clone()), bit_index));
        let mut worker = open_worker(directory.path());
        assert!(read_one_record(&mut worker, 1).unwrap().is_some_and(|record| record.state.is_deleted), "seed {seed}");
        execute_command(&mut worker, StoreCommand::Write(vec![record.clone(), tombstone.clone()]));
        assert_eq!(read_one_record(&mut worker, 1).unwrap().unwrap().state, tombstone.state, "seed {seed}");
    }
}

#[test]
fn deletion_survives_the_destruction_of_its_checksum() {
    let (directory, record) = (tempdir().unwrap(), create_canary_record(1, 3));
    let write = StoreCommand::Write(vec![create_tombstone(&record, Erasure::Deletion)]);
    execute_command(&mut open_worker(directory.path()), write);
    let path = get_files(directory.path()).get_database_path();
    let data = Frame { kind: FrameKind::Deletion, key: &record.id.0, payload: &[] }.encode_data();
    let checksum_offset = list_offsets(&path, &data)[0] + 4;
    (0..32).for_each(|bit_index| flip_bit(&path, checksum_offset + bit_index / 8, bit_index % 8));
    let salvaged = read_one_record(&mut open_worker(directory.path()), 1).unwrap();
    assert!(salvaged.is_some_and(|record| record.state.is_deleted));
}

/// Returns the state of request 1 after a merge with a stale copy. `select_bits` takes the size of the row of its expiry,
/// and returns the indexes of the bits to flip in it.
fn merge_damaged_expiry(stale_run_count: u32, select_bits: impl FnOnce(usize) -> Vec<usize>) -> State {
    let (directory, mut record) = (tempdir().unwrap(), create_canary_record(1, 3));
    record.state.set_run_count(2);
    let write = StoreCommand::Write(vec![create_tombstone(&record, Erasure::Expiry)]);
    execute_command(&mut open_worker(directory.path()), write);
    let (path, mut row_range) = (get_files(directory.path()).get_database_path(), 0..0);
    frame::scan_frames(fs::File::open(&path).unwrap(), &|| {}, |frame, location| {
        if frame.kind == FrameKind::Row && frame.get_id() == record.id {
            row_range = location.range.start as usize..location.range.end as usize;
        }
    })
    .unwrap();
    let mut bytes = fs::read(&path).unwrap();
    select_bits(row_range.len()).into_iter().for_each(|index| bytes[row_range.start + index / 8] ^= 1 << (index % 8));
    fs::write(path, bytes).unwrap();
    let mut worker = open_worker(directory.path());
    record.state.set_run_count(stale_run_count);
    run_merge(&mut worker, vec![record]);
    read_one_record(&mut worker, 1).unwrap().unwrap().state
}

#[test]
fn expiry_survives_two_flipped_bits_and_erases_no_later_run() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for case_index in 0..60 {
        let run_count = 1 + case_index % 3;
        let select_bits = |byte_count| rand::seq::index::sample(&mut random, byte_count * 8, 2).into_vec();
        let state = merge_damaged_expiry(run_count, select_bits);
        let expected = (run_count <= 2, false, run_count.max(2));
        assert_eq!((state.is_expired, state.is_deleted, state.run_count), expected, "case {case_index}");
    }
}

/// The row ends with two copies of the run count, the expiry's checksum of 4 bytes and the row's checksum of 8.
#[test]
fn expiry_survives_the_destruction_of_its_checksums_but_takes_no_damaged_run_count() {
    assert!(merge_damaged_expiry(2, |end| Vec::from_iter((end - 12) * 8..end * 8)).is_expired);
    assert!(merge_damaged_expiry(2, |end| vec![(end - 20) * 8, (end - 16) * 8]).is_expired);
    let state = merge_damaged_expiry(3, |end| Vec::from_iter((end - 20) * 8..(end - 16) * 8));
    assert_eq!((state.is_expired, state.run_count), (false, 3));
}

fn create_provisional_record(index: u32) -> Update {
    let mut record = create_canary_record(index, 3);
    (record.state.phase, record.state.is_provisional) = (Phase::Running(CrashHistory::default()), true);
    record
}

#[test]
fn provisional_request_stays_so_and_a_torn_one_keeps_no_source() {
    let directory = tempdir().unwrap();
    execute_command(
        &mut open_worker(directory.path()),
        StoreCommand::Write([2, 4].map(create_provisional_record).into()),
    );
    damage_body(directory.path(), 4);
    let mut worker = open_worker(directory.path());
    run_merge(&mut worker, Vec::new());
    let is_provisional = read_one_record(&mut worker, 2).unwrap().unwrap().state.is_provisional;
    assert_eq!((is_provisional, find_canaries(directory.path())), (true, [2].into()));
}

#[test]
fn acknowledged_copy_replaces_a_rejection_of_the_same_batch() {
    let (directory, record) = (tempdir().unwrap(), create_format_records().remove(2));
    let provisional = Update { state: create_provisional_record(2).state, ..record.clone() };
    let rejection = Update::from_state(record.id, State { is_provisional: true, ..State::TOMBSTONE });
    execute_command(
        &mut open_worker(directory.path()),
        StoreCommand::Write(vec![provisional, rejection, record.clone()]),
    );
    assert!(is_same_record(&read_one_record(&mut open_worker(directory.path()), 2).unwrap().unwrap(), &record));
    assert!(get_files(directory.path()).list_quarantined_databases().unwrap().is_empty());
}

#[test]
fn source_with_an_unsalvaged_request_is_erased_after_the_retention() {
    let directory = tempdir().unwrap();
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![create_canary_record(1, 3)]));
    damage_body(directory.path(), 1);
    let mut worker = open_worker(directory.path());
    run_merge(&mut worker, Vec::new());
    for (retention_ms, expected_count) in [(u64::MAX, 1), (0, 0)] {
        execute_command(&mut worker, StoreCommand::ListExpired { retention_ms });
        assert_eq!(find_canaries(directory.path()).len(), expected_count);
    }
}

#[test]
fn cancelled_request_with_damaged_tokens_generates_only_those_again() {
    let (source, directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut worker = open_worker(source.path());
    let mut record = create_record(create_id(1), create_request(1, 600), Phase::Running(CrashHistory::default()), 0);
    record.state.release_limit = 256;
    execute_command(&mut worker, StoreCommand::Write(vec![record]));
    let mut record = create_record(create_id(1), create_request(1, 600), Phase::Failed(RequestError::Cancelled), 40);
    record.state.release_limit = 40;
    record.state.increment_version(1);
    let token_bytes = stored::encode_tokens(&record.tokens);
    execute_command(&mut worker, StoreCommand::Write(vec![record]));
    let [source_path, path] = [&source, &directory].map(|directory| get_files(directory.path()).get_database_path());
    let source_wal_path = files::get_wal_path(&source_path);
    let (mut wal_bytes, offset) =
        (fs::read(&source_wal_path).unwrap(), list_offsets(&source_wal_path, &token_bytes)[0]);
    wal_bytes[offset..offset + token_bytes.len()].fill(0);
    fs::copy(&source_path, &path).unwrap();
    fs::write(files::get_wal_path(&path), wal_bytes).unwrap();
    let Update { state, tokens, .. } = read_one_record(&mut open_worker(directory.path()), 1).unwrap().unwrap();
    assert_eq!((state.is_running(), state.is_cancelling, state.release_limit, tokens.len()), (true, true, 40, 0));
}

/// Commits `records` separately, overwrites each occurrence of `lost_bytes` in the write-ahead log, and returns the
/// salvaged request 1.
fn salvage_log_without(records: [Update; 2], lost_bytes: &[u8]) -> Update {
    let [source, directory] = [(); 2].map(|()| tempdir().unwrap());
    let mut worker = open_worker(source.path());
    execute_command(&mut worker, StoreCommand::BeginEpoch { counter: 1 });
    records.into_iter().for_each(|record| drop(execute_command(&mut worker, StoreCommand::Write(vec![record]))));
    let [source_path, path] =
        [&source, &directory].map(|directory| get_wal_path(&get_files(directory.path()).get_database_path()));
    let (mut bytes, offsets) = (fs::read(&source_path).unwrap(), list_offsets(&source_path, lost_bytes));
    assert!(!offsets.is_empty());
    offsets.into_iter().for_each(|offset| bytes[offset..][..lost_bytes.len()].fill(0));
    fs::write(path, bytes).unwrap();
    read_one_record(&mut open_worker(directory.path()), 1).unwrap().unwrap()
}

fn create_running_record() -> Update {
    create_record(create_id(1), create_request(1, 9), Phase::Running(CrashHistory::default()), 2)
}

fn create_interrupted_record(token_count: u32) -> Update {
    create_record(create_id(1), create_request(1, 9), Phase::Interrupted { last_delivered_index: 1 }, token_count)
}

/// Returns the state of a request whose tokens after those of `first_record` are unreadable.
fn salvage_without_later_tokens(first_record: Update, second_record: Update) -> State {
    let token_count = first_record.tokens.len();
    let lost_bytes = crate::store::stored::encode_tokens(&second_record.tokens[token_count..]);
    let record = salvage_log_without([first_record, second_record], &lost_bytes);
    assert_eq!(record.tokens.len(), token_count);
    record.state
}

#[test]
fn request_that_lost_its_last_tokens_is_not_completed_by_an_interruption() {
    let mut running_record = create_running_record();
    running_record.state.increment_version(2);
    let completed_record = create_record(create_id(1), create_request(1, 9), COMPLETED, 9);
    let state = salvage_without_later_tokens(running_record, completed_record);
    let record = create_interrupted_record(2);
    let phase = record.state.phase.clone();
    assert_eq!(Update { state: State { phase: phase.clone(), ..state }, ..record }.get_visible_phase(), phase);
}

#[test]
fn cancellation_from_a_join_survives_the_loss_of_its_tokens() {
    let mut interrupted_record = create_interrupted_record(2);
    interrupted_record.state.increment_version(2);
    let cancelled_record = create_record(create_id(1), create_request(1, 9), Phase::Failed(RequestError::Cancelled), 8);
    assert!(salvage_without_later_tokens(interrupted_record, cancelled_record).is_cancelled());
}

/// Returns the salvaged record of a request after the loss of both copies of its cancellation, and the saved one.
fn salvage_without_cancellation() -> [Update; 2] {
    let mut cancelled_record = create_running_record();
    cancelled_record.state.phase = Phase::Failed(RequestError::Cancelled);
    cancelled_record.state.increment_version(1);
    [salvage_log_without([create_running_record(), cancelled_record.clone()], b"Cancelled"), cancelled_record]
}

#[test]
fn request_has_one_of_its_saved_states_if_the_only_store_loses_its_latest_row() {
    let [record, cancelled_record] = salvage_without_cancellation();
    assert!([create_running_record(), cancelled_record].iter().any(|saved| is_same_record(&record, saved)));
}

/// The destroyed row could as well have raised the release limit. See journal/damaged-files.md.
#[test]
#[should_panic(expected = "the cancelled request runs again")]
fn known_issue_cancellation_survives_the_loss_of_both_copies_in_the_only_store() {
    let [record, _] = salvage_without_cancellation();
    assert!(record.state.is_cancelled(), "the cancelled request runs again");
}

#[test]
#[should_panic(expected = "the request is lost")]
fn known_issue_request_survives_two_flipped_bits_in_the_only_store() {
    let (directory, saved_record) = (tempdir().unwrap(), create_canary_record(1, 3));
    execute_command(&mut open_worker(directory.path()), StoreCommand::Write(vec![saved_record.clone()]));
    damage_body(directory.path(), 1);
    let record = read_one_record(&mut open_worker(directory.path()), 1).unwrap().expect("the request is lost");
    assert!(is_same_record(&record, &saved_record));
}

/// An imported cancellation, and the group's own copy of its request, which has fewer tokens.
fn create_imported_and_own_records() -> [Update; 2] {
    let cancelled_record = create_record(create_id(1), create_request(1, 9), Phase::Failed(RequestError::Cancelled), 8);
    [import::convert_to_import(cancelled_record), create_interrupted_record(2)]
}

#[test]
fn own_request_replaces_an_imported_copy_in_a_write_and_in_an_image() {
    let [imported_record, own_record] = create_imported_and_own_records();
    for records in [[&imported_record, &own_record], [&own_record, &imported_record]] {
        let directories = [(); 3].map(|()| tempdir().unwrap());
        let [mut source, mut target, mut writer] =
            directories.each_ref().map(|directory| open_worker(directory.path()));
        for (worker, record) in [&mut source, &mut target].into_iter().zip(records) {
            execute_command(worker, StoreCommand::Write(vec![record.clone()]));
            execute_command(&mut writer, StoreCommand::Write(vec![record.clone()]));
        }
        images::install_image(&mut target, &images::read_image(&mut source).unwrap());
        drop((target, writer));
        for directory in &directories[1..] {
            let mut worker = open_worker(directory.path());
            assert!(is_same_record(&read_one_record(&mut worker, 1).unwrap().unwrap(), &own_record));
            assert!(!worker.has_unmerged_loss());
        }
    }
}

#[test]
fn salvage_takes_no_cancellation_from_a_replaced_import() {
    let (source, directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut bytes = Vec::new();
    for record in create_imported_and_own_records() {
        execute_command(&mut open_worker(source.path()), StoreCommand::Write(vec![record]));
        bytes.extend(fs::read(get_files(source.path()).get_database_path()).unwrap());
    }
    fs::write(directory.path().join("requests.corrupt-0"), bytes).unwrap();
    let record = read_one_record(&mut open_worker(directory.path()), 1).unwrap().unwrap();
    assert_eq!(record.state, create_interrupted_record(2).state);
}

/// Calls `verify_store` with the store of `source` after the loss of each block of its files in turn.
fn destroy_each_block(source: &Path, mut verify_store: impl FnMut(&mut StoreWorker, String)) {
    let list_paths = |directory: &Path| {
        let path = get_files(directory).get_database_path();
        [get_wal_path(&path), path]
    };
    let contents = list_paths(source).map(|path| fs::read(path).unwrap_or_default());
    for (file_index, content) in contents.iter().enumerate() {
        for offset in (0..content.len()).step_by(4096) {
            let (directory, mut contents) = (tempdir().unwrap(), contents.clone());
            contents[file_index][offset..content.len().min(offset + 4096)].fill(0);
            list_paths(directory.path()).iter().zip(contents).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
            verify_store(&mut open_worker(directory.path()), format!("file {file_index}, offset {offset}"));
        }
    }
}

#[test]
fn no_destroyed_block_of_the_only_store_undoes_a_cancellation() {
    let source = tempdir().unwrap();
    let mut worker = open_worker(source.path());
    let mut cancelled_record = create_running_record();
    cancelled_record.state.phase = Phase::Failed(RequestError::Cancelled);
    cancelled_record.state.increment_version(1);
    for record in [create_running_record(), cancelled_record] {
        execute_command(&mut worker, StoreCommand::Write(vec![record]));
    }
    let mut lost_count = 0;
    destroy_each_block(source.path(), |worker, location| match read_one_record(worker, 1).unwrap() {
        Some(record) => assert!(record.state.is_cancelled(), "{location}"),
        None => lost_count += 1,
    });
    assert_eq!(lost_count, 1, "only one block has the body");
}

#[test]
fn no_destroyed_block_of_the_only_store_delays_an_expiry() {
    let source = tempdir().unwrap();
    let files = get_files(source.path());
    let path = files.create_database_file().unwrap();
    let mut store = Store::open(SqliteDatabase::open(&path, files, Arc::default()).unwrap()).unwrap();
    for command in [StoreCommand::Write(vec![create_canary_record(2, 3)]), StoreCommand::SaveClock] {
        store.execute_command(&command).unwrap();
        store.commit_commands().unwrap();
        store.advance_clock(900_000);
    }
    store.database.close_cleanly().unwrap();
    let mut lost_count = 0;
    destroy_each_block(source.path(), |worker, location| match read_one_record(worker, 2).unwrap() {
        Some(record) => assert!((900_000..1_000_000).contains(&record.age_ms), "{location}: {} ms", record.age_ms),
        None => lost_count += 1,
    });
    assert_eq!(lost_count, 2, "one block has the body, and one has the row");
}

#[test]
fn deletion_of_a_cancelled_request_erases_the_backup_of_its_row() {
    let directory = tempdir().unwrap();
    let (mut worker, record) = (open_worker(directory.path()), create_format_records().remove(3));
    let lookup_key = lookup::LookupKey::from_idempotency_key(&get_key_hash(&record));
    let tombstone = create_tombstone(&record, Erasure::Deletion);
    let path = get_files(directory.path()).get_database_path();
    for (update, expected_count) in [(record, 3), (tombstone, 0)] {
        execute_command(&mut worker, StoreCommand::Write(vec![update]));
        assert_eq!(list_offsets(&path, &lookup_key.0).len(), expected_count);
    }
}
