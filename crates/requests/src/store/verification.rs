//! Checks a whole database file: when it is opened without saved page checksums, and while it is sent to other nodes. Otherwise replacing disks one
//! by one would spread one disk's damage to all.

use std::hash::{BuildHasher, RandomState};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, JoinHandle};

use rusqlite::{Connection, OpenFlags, Params};

use super::frame::Frame;
use super::sqlite::{BACKUP_FORMAT_VERSION, INDEX_FORMAT_VERSION, convert_header_error};
use super::stored::decode_metadata;
use super::{Metadata, StoreError, StoreResult};

type Check = fn(&Connection, &AtomicU64) -> StoreResult<()>;

/// They leave the tables `requests` and `lookup_keys` to `Store::open`.
pub const CHECKS: [Check; 5] = [verify_pages, verify_chunks, verify_chunk_index, verify_backups, verify_index_entries];

/// `CHECKS` on their own threads.
#[derive(Default)]
pub struct Verification(Vec<JoinHandle<StoreResult<()>>>);

impl Verification {
    /// The result is meaningless if the file at `path` changes before `wait_for_result` returns.
    pub fn start(path: &Path, progress_count: &Arc<AtomicU64>) -> Self {
        let spawn_check = |verify: Check| {
            let (path, progress_count) = (path.to_owned(), Arc::clone(progress_count));
            thread::spawn(move || verify(&open_immutable(&path)?, &progress_count))
        };
        Self(CHECKS.map(spawn_check).into())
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

pub fn verify_pages(connection: &Connection, _: &AtomicU64) -> StoreResult<()> {
    let result: String =
        connection.query_row("PRAGMA quick_check(1)", [], |row| row.get(0)).map_err(convert_header_error)?;
    // The other results name pages and columns, but a damaged schema could make them quote content.
    if result == "ok" { Ok(()) } else { Err(StoreError::Corrupt("PRAGMA quick_check reports a damaged page".into())) }
}

fn verify_chunks(connection: &Connection, progress_count: &AtomicU64) -> StoreResult<()> {
    visit_frames(connection, "SELECT key, data FROM chunks NOT INDEXED", [], progress_count, |_| Ok(()))
}

fn read_format_version(connection: &Connection) -> StoreResult<u32> {
    connection.pragma_query_value(None, "user_version", |row| row.get(0)).map_err(convert_header_error)
}

pub fn read_metadata(connection: &Connection, progress_count: &AtomicU64) -> StoreResult<Metadata> {
    let mut metadata = Metadata::default();
    visit_frames(connection, "SELECT key, data FROM metadata", [], progress_count, |frame| {
        decode_metadata(frame.payload).map(|value| metadata = value)
    })?;
    Ok(metadata)
}

fn verify_backups(connection: &Connection, progress_count: &AtomicU64) -> StoreResult<()> {
    if read_format_version(connection)? < BACKUP_FORMAT_VERSION {
        return Ok(());
    }
    visit_frames(connection, "SELECT key, data FROM backups", [], progress_count, |_| Ok(()))
}

pub fn hash_index_entry(key: &[u8], value: &[u8]) -> u64 {
    let hash = blake3::Hasher::new().update(&(key.len() as u32).to_le_bytes()).update(key).update(value).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes hold 8"))
}

/// `offset` is the size of the earlier rows of the table `index_log`.
pub fn hash_log_row(offset: usize, data: &[u8]) -> u64 {
    hash_index_entry(&(offset as u64).to_le_bytes(), data)
}

fn verify_index_entries(connection: &Connection, progress_count: &AtomicU64) -> StoreResult<()> {
    if read_format_version(connection)? < INDEX_FORMAT_VERSION {
        return Ok(());
    }
    let (mut checksum, mut previous_key, mut is_sorted) =
        (read_metadata(connection, progress_count)?.index_checksum, Vec::new(), true);
    visit_rows(connection, "SELECT key, value FROM indexes", [], progress_count, |row| {
        let key = get_blob(row, 0)?;
        checksum ^= hash_index_entry(key, get_blob(row, 1)?);
        is_sorted &= *previous_key < *key;
        key.clone_into(&mut previous_key);
        Ok(())
    })?;
    let mut offset = 0;
    visit_rows(connection, "SELECT data FROM index_log ORDER BY rowid", [], progress_count, |row| {
        let data = get_blob(row, 0)?;
        (checksum, offset) = (checksum ^ hash_log_row(offset, data), offset + data.len());
        Ok(())
    })?;
    if checksum == 0 && is_sorted {
        Ok(())
    } else {
        Err(StoreError::Corrupt("the tables indexes and index_log do not match their checksum".into()))
    }
}

/// Compares sums of hashes in two scans. `PRAGMA integrity_check` looks up each row, which takes five times as long.
fn verify_chunk_index(connection: &Connection, progress_count: &AtomicU64) -> StoreResult<()> {
    let hasher = RandomState::new();
    let sum_hashes = |access: &str| {
        let mut sum = 0u64;
        visit_rows(connection, &format!("SELECT key, rowid FROM chunks {access}"), [], progress_count, |row| {
            sum = sum.wrapping_add(hasher.hash_one((get_blob(row, 0)?, row.get::<_, i64>(1)?)));
            Ok(())
        })
        .map(|()| sum)
    };
    if sum_hashes("NOT INDEXED")? == sum_hashes("INDEXED BY sqlite_autoindex_chunks_1")? {
        Ok(())
    } else {
        Err(StoreError::Corrupt("the table chunks does not match its index".into()))
    }
}

pub fn get_blob<'a>(row: &'a rusqlite::Row, column_index: usize) -> StoreResult<&'a [u8]> {
    let value = row.get_ref(column_index)?;
    value.as_blob().map_err(|_| StoreError::Corrupt(format!("column {column_index} has type {}", value.data_type())))
}

/// `statement` selects (key, data).
pub fn visit_frames(
    connection: &Connection,
    statement: &str,
    parameters: impl Params,
    progress_count: &AtomicU64,
    mut visit: impl FnMut(Frame) -> StoreResult<()>,
) -> StoreResult<()> {
    visit_rows(connection, statement, parameters, progress_count, |row| {
        visit(Frame::from_columns(get_blob(row, 0)?, get_blob(row, 1)?)?)
    })
}

pub fn visit_rows(
    connection: &Connection,
    statement: &str,
    parameters: impl Params,
    progress_count: &AtomicU64,
    mut visit: impl FnMut(&rusqlite::Row) -> StoreResult<()>,
) -> StoreResult<()> {
    // The threads share the counter's cache line.
    const PROGRESS_ROW_COUNT: usize = 64;
    progress_count.fetch_add(1, Ordering::Relaxed);
    let mut statement = connection.prepare_cached(statement)?;
    for (row_count, result) in (1usize..).zip(statement.query_and_then(parameters, |row| visit(row))?) {
        result?;
        if row_count.is_multiple_of(PROGRESS_ROW_COUNT) {
            progress_count.fetch_add(1, Ordering::Relaxed);
        }
    }
    Ok(())
}
