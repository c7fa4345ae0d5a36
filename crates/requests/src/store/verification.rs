//! Checks a database file while it is sent to other nodes. Otherwise replacing disks one by one would spread one disk's damage to all.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, JoinHandle};

use rusqlite::types::ValueRef;
use rusqlite::{Connection, OpenFlags};

use super::encoding::verify_checksum;
use super::{StoreError, StoreResult};
use crate::api::RequestId;

/// (index, table, columns, condition) for each index of the schema.
const INDEXES: [(&str, &str, &str, &str); 4] = [
    ("sqlite_autoindex_chunks_1", "chunks", "id, first_index, rowid", "true"),
    ("idempotency_keys", "chunks", "key_hash, rowid", "key_hash IS NOT NULL"),
    ("running_requests", "requests", "id", "is_running"),
    ("ended_requests", "requests", "ended_at_ms, id", "ended_at_ms IS NOT NULL"),
];

/// Checks that run on their own threads. They leave the rows of `requests` to `Store::open`.
#[derive(Default)]
pub struct Verification(Vec<JoinHandle<StoreResult<()>>>);

impl Verification {
    /// The result is meaningless if the file at `path` changes before `wait_for_result` returns.
    pub fn start(path: &Path, progress_count: &Arc<AtomicU64>) -> StoreResult<Self> {
        let spawn_check = |verify: fn(&Connection, &AtomicU64) -> StoreResult<()>| {
            let (connection, progress_count) = (open_immutable(path)?, Arc::clone(progress_count));
            Ok(thread::Builder::new().spawn(move || verify(&connection, &progress_count))?)
        };
        [verify_pages, verify_chunks, verify_indexes].into_iter().map(spawn_check).collect::<StoreResult<_>>().map(Self)
    }

    /// Returns `Ok` when it is called again.
    pub fn wait_for_result(&mut self) -> StoreResult<()> {
        self.0.drain(..).map(|thread| thread.join().expect("a check does not panic")).fold(Ok(()), Result::and)
    }
}

/// The connection takes no lock and ignores the WAL.
fn open_immutable(path: &Path) -> StoreResult<Connection> {
    let escaped_path: String = path.as_os_str().as_bytes().iter().map(|byte| format!("%{byte:02x}")).collect();
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(format!("file:{escaped_path}?immutable=1"), flags)?;
    connection.execute_batch("PRAGMA cell_size_check = ON; PRAGMA cache_size = 32;")?;
    Ok(connection)
}

fn verify_pages(connection: &Connection, _: &AtomicU64) -> StoreResult<()> {
    match connection.query_row("PRAGMA quick_check(1)", [], |row| row.get::<_, String>(0))?.as_str() {
        "ok" => Ok(()),
        _ => Err(StoreError::Corrupt("its pages are inconsistent".into())),
    }
}

fn verify_chunks(connection: &Connection, progress_count: &AtomicU64) -> StoreResult<()> {
    visit_rows(connection, "SELECT id, data FROM chunks", progress_count, |row| {
        verify_checksum(RequestId(row.get(0)?), row.get_ref(1)?.as_blob().map_err(rusqlite::Error::from)?).map(drop)
    })
}

/// Compares sums of hashes in two scans. `PRAGMA integrity_check` looks up each row, which takes five times as long.
fn verify_indexes(connection: &Connection, progress_count: &AtomicU64) -> StoreResult<()> {
    for (index, table, columns, condition) in INDEXES {
        let sum_hashes = |access: &str| {
            let (mut sum, statement) = (0u64, format!("SELECT {columns} FROM {table} {access} WHERE {condition}"));
            visit_rows(connection, &statement, progress_count, |row| {
                sum = sum.wrapping_add(hash_row(row)?);
                Ok(())
            })
            .map(|()| sum)
        };
        // On a table without row IDs, `NOT INDEXED` still allows a covering index.
        let table_access = if table == "requests" { "INDEXED BY sqlite_autoindex_requests_1" } else { "NOT INDEXED" };
        if sum_hashes(table_access)? != sum_hashes(&format!("INDEXED BY {index}"))? {
            return Err(StoreError::Corrupt(format!("the index {index} does not match its table")));
        }
    }
    Ok(())
}

fn hash_row(row: &rusqlite::Row) -> StoreResult<u64> {
    let mut hasher = DefaultHasher::new();
    for column_index in 0..row.as_ref().column_count() {
        match row.get_ref(column_index)? {
            ValueRef::Integer(value) => value.hash(&mut hasher),
            value => value.as_blob().map_err(rusqlite::Error::from)?.hash(&mut hasher),
        }
    }
    Ok(hasher.finish())
}

fn visit_rows(
    connection: &Connection,
    statement: &str,
    progress_count: &AtomicU64,
    mut visit: impl FnMut(&rusqlite::Row) -> StoreResult<()>,
) -> StoreResult<()> {
    // The threads share the counter's cache line.
    const PROGRESS_ROW_COUNT: usize = 64;
    let mut statement = connection.prepare(statement)?;
    for (row_index, result) in statement.query_and_then([], |row| visit(row))?.enumerate() {
        result?;
        if row_index.is_multiple_of(PROGRESS_ROW_COUNT) {
            progress_count.fetch_add(1, Ordering::Relaxed);
        }
    }
    Ok(())
}
