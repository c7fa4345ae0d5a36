//! The upgrade from format 6, when a kill or a full disk stops it at any write.

use super::indexes::{create_random_record, list_entries, open_store};
use super::write_faults::REMAINING_WRITE_COUNT;
use super::*;
use crate::store::frame::{Frame, FrameKind};

/// Their index takes several transactions.
const RECORD_COUNT: u32 = 600;

/// Version 0.8.0 knows none of the metadata's later fields.
fn encode_format_6_metadata(metadata: Metadata) -> Vec<u8> {
    let Metadata { epoch_counter, clock_ms, id_checksum, is_merged, row_checksum, needs_wal, .. } = metadata;
    let metadata =
        Metadata { epoch_counter, clock_ms, id_checksum, is_merged, row_checksum, needs_wal, ..Metadata::default() };
    Frame { kind: FrameKind::Metadata, key: &[0; 16], payload: &stored::encode_metadata(metadata) }.encode_data()
}

fn convert_to_format_6(path: &Path) {
    let connection = rusqlite::Connection::open(path).unwrap();
    let metadata = verification::read_metadata(&connection, &Default::default()).unwrap();
    connection.execute("UPDATE metadata SET data = ?", [encode_format_6_metadata(metadata)]).unwrap();
    let application_id = sqlite::APPLICATION_ID_BASE + 6;
    let statements = format!(
        "DROP TABLE indexes; DROP TABLE index_log; VACUUM; PRAGMA user_version = 6; PRAGMA application_id = {application_id}"
    );
    connection.execute_batch(&statements).unwrap();
}

/// Returns the format, and what version 0.8.0 would read of a store of format 6.
fn inspect_store(path: &Path) -> (u32, Vec<String>, Vec<u8>) {
    let connection = sqlite::open_connection(path).unwrap();
    let mut statement = connection.prepare("SELECT name FROM sqlite_schema").unwrap();
    (
        connection.pragma_query_value(None, "user_version", |row| row.get(0)).unwrap(),
        statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect(),
        connection.query_row("SELECT data FROM metadata", [], |row| row.get(0)).unwrap(),
    )
}

#[test]
fn upgrade_that_stops_at_any_write_completes_later_and_leaves_format_6_unchanged_or_refused() {
    let template = tempdir().unwrap();
    let mut records = Vec::from_iter((0..RECORD_COUNT).map(create_random_record));
    records.iter_mut().step_by(5).for_each(|record| *record = create_tombstone(record, Erasure::Deletion));
    execute_command(&mut open_worker(template.path()), StoreCommand::Write(records.clone()));
    let (template_path, expected_entries) = {
        let mut store = open_store(template.path());
        let entries = list_entries(&mut store);
        store.database.close_cleanly().unwrap();
        (get_files(template.path()).get_database_path(), entries)
    };
    convert_to_format_6(&template_path);
    let (original_bytes, original) = (fs::read(&template_path).unwrap(), inspect_store(&template_path));
    let ranges =
        Vec::from_iter(records.iter().map(|record| ReadRange { id: record.id, includes_body: true, first_index: 0 }));
    let mut interrupted_formats = BTreeSet::new();
    // After the first writes, each fifth one.
    for write_count in (0..12).chain((12..).step_by(5)) {
        let directory = tempdir().unwrap();
        let files = get_files(directory.path());
        fs::write(files.get_database_path(), &original_bytes).unwrap();
        REMAINING_WRITE_COUNT.set(Some(write_count));
        let is_upgraded = StoreWorker::open(files.clone(), Arc::default()).is_ok();
        REMAINING_WRITE_COUNT.set(None);
        let interrupted = inspect_store(&files.get_database_path());
        assert!(interrupted.0 == 7 || interrupted == original, "format 6 has changed after {write_count} writes");

        let mut store = open_store(directory.path());
        let saved_records = store.read_ranges(&ranges).unwrap();
        assert_eq!(saved_records.len(), records.len(), "after {write_count} writes");
        for (saved, expected) in saved_records.iter().zip(&records) {
            assert!(is_same_record(saved, expected), "{} after {write_count} writes", expected.id);
        }
        assert!(list_entries(&mut store) == expected_entries, "the index after {write_count} writes");
        assert!(files.list_quarantined_databases().unwrap().is_empty(), "after {write_count} writes");
        if is_upgraded {
            break;
        }
        interrupted_formats.insert(interrupted.0);
    }
    assert_eq!(interrupted_formats, [6, 7].into());
}

#[test]
fn upgrade_without_the_space_for_the_index_leaves_format_6_unchanged() {
    let directory = tempdir().unwrap();
    let path = get_files(directory.path()).get_database_path();
    execute_command(
        &mut open_worker(directory.path()),
        StoreCommand::Write((0..9).map(create_random_record).collect()),
    );
    convert_to_format_6(&path);
    let original = inspect_store(&path);
    write_faults::QUOTA_BYTE_COUNT.set(1000);
    let result = StoreWorker::open(get_files(directory.path()), Arc::default());
    assert!(matches!(result, Err(StoreError::UpgradeNeedsSpace { .. })) && inspect_store(&path) == original);
    write_faults::QUOTA_BYTE_COUNT.set(u64::MAX);
    assert!(read_one_record(&mut open_worker(directory.path()), 8).unwrap().is_some());
}
