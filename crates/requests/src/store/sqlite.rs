//! The SQLite format of the store.

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rusqlite::{Connection, ErrorCode, OpenFlags, Params, params};
use serde::de::DeserializeOwned;

use super::encoding::{seal_row, seal_value, unseal_row, unseal_value};
use super::files::StoreFiles;
use super::{BUCKET_BIT_COUNT, Database, IMAGE_PART_BYTE_COUNT, Metadata, Row, StoreError, StoreResult};
use crate::api::{RequestId, Token};
use crate::record::Body;

/// Covers the schema and the postcard encoding of every saved type.
pub const STORE_FORMAT_VERSION: u32 = 2;

/// `application_id` is this plus the format version, which distinguishes another format from a damaged header.
pub(super) const APPLICATION_ID_BASE: i64 = 0x4341_4c00;

/// SQLite's page cache. The operating system caches the file too, and a larger one would only grow with the tombstones.
const CACHE_KIB: u32 = 512;

/// SQLite's page cache while an image takes a store's records, which dirty pages all over its indexes.
const JOIN_CACHE_KIB: u32 = 16 << 10;

/// The `first_index` of the chunk that holds the body.
const BODY_INDEX: i64 = -1;

/// `encoding` defines the `data` values. The other columns only serve the indexes.
const SCHEMA: &str = "
    CREATE TABLE metadata (id INTEGER PRIMARY KEY, data BLOB NOT NULL) STRICT;
    CREATE TABLE requests (
        id BLOB PRIMARY KEY, is_running INTEGER NOT NULL, ended_at_ms INTEGER, data BLOB NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE INDEX running_requests ON requests (is_running) WHERE is_running;
    CREATE INDEX ended_requests ON requests (ended_at_ms) WHERE ended_at_ms IS NOT NULL;
    CREATE TABLE chunks (
        id BLOB NOT NULL, first_index INTEGER NOT NULL, key_hash BLOB, data BLOB NOT NULL,
        UNIQUE (id, first_index)
    ) STRICT;
    CREATE INDEX idempotency_keys ON chunks (key_hash) WHERE key_hash IS NOT NULL;
";

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        // Only the code is reported: a message about a damaged schema can quote the file's bytes.
        match error.sqlite_error() {
            Some(error) => match error.code {
                ErrorCode::DiskFull => Self::DiskFull,
                // The file was opened for writing before, so `ReadOnly` comes from its header.
                ErrorCode::DatabaseCorrupt
                | ErrorCode::ReadOnly
                | ErrorCode::NotADatabase
                | ErrorCode::ConstraintViolation
                | ErrorCode::Unknown => Self::Corrupt(error.to_string()),
                _ => Self::Io(error.to_string()),
            },
            None => Self::Corrupt("a column or a value does not match the schema".into()),
        }
    }
}

pub(crate) struct SqliteDatabase {
    connection: Connection,
    /// The database file. Closing it releases the process's POSIX locks, so it is dropped after `connection`.
    file: File,
    path: PathBuf,
    files: StoreFiles,
    progress_count: Arc<AtomicU64>,
    /// The WAL holds erased content until it is truncated.
    has_erased_content: bool,
    has_wal: bool,
}

impl SqliteDatabase {
    pub fn open(path: &Path, files: StoreFiles, progress_count: Arc<AtomicU64>) -> StoreResult<Self> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags(path, flags)?;
        connection.set_prepared_statement_cache_capacity(32);
        // `secure_delete` needs the bundled SQLite: old versions leave copies of moved cells (journal/secure-deletion.md).
        // An exclusive lock keeps the WAL index in memory. `fullfsync` only has an effect on macOS.
        connection.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
             PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;
             PRAGMA cell_size_check = ON; PRAGMA journal_size_limit = 8388608;",
        )?;
        let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
        let application_id = APPLICATION_ID_BASE + i64::from(STORE_FORMAT_VERSION);
        let set_version =
            format!("PRAGMA user_version = {STORE_FORMAT_VERSION}; PRAGMA application_id = {application_id};");
        match (read_pragma("user_version")?, read_pragma("application_id")? - APPLICATION_ID_BASE) {
            (0, _) => connection.execute_batch(&format!("BEGIN; {SCHEMA} {set_version} COMMIT;"))?,
            // Every value of format 1 is valid in format 2. The new version keeps the old program from misreading new ones.
            (1, 1) => connection.execute_batch(&format!("BEGIN; {set_version} COMMIT;"))?,
            (version, _) if version == i64::from(STORE_FORMAT_VERSION) => {}
            (version, repeated_version) if version == repeated_version => {
                return Err(StoreError::UnsupportedFormat { found: version as u32, supported: STORE_FORMAT_VERSION });
            }
            _ => return Err(StoreError::Corrupt("user_version and application_id disagree".into())),
        }
        let database = Self {
            connection,
            file: File::open(path)?,
            path: path.to_owned(),
            files,
            progress_count,
            has_erased_content: true,
            has_wal: true,
        };
        database.set_cache_size(CACHE_KIB).map(|()| database)
    }

    fn record_progress(&self) {
        self.progress_count.fetch_add(1, Ordering::Relaxed);
    }

    fn execute_statement(&mut self, statement: &str, parameters: impl Params) -> StoreResult<()> {
        if self.connection.is_autocommit() {
            self.connection.execute_batch("BEGIN")?;
        }
        self.connection.prepare_cached(statement)?.execute(parameters)?;
        self.record_progress();
        Ok(())
    }

    /// `statement` selects (id, data).
    fn query_data<T>(
        &self,
        statement: &str,
        parameters: impl Params,
        unseal: impl Fn(RequestId, &[u8]) -> StoreResult<T>,
    ) -> StoreResult<Vec<T>> {
        let mut statement = self.connection.prepare_cached(statement)?;
        self.record_progress();
        let values = statement.query_and_then(parameters, |row| {
            self.record_progress();
            unseal(RequestId(row.get(0)?), row.get_ref(1)?.as_blob().map_err(rusqlite::Error::from)?)
        })?;
        values.collect()
    }

    fn query_values<T: DeserializeOwned>(&self, statement: &str, parameters: impl Params) -> StoreResult<Vec<T>> {
        self.query_data(statement, parameters, unseal_value)
    }

    fn query_rows(&self, statement: &str, parameters: impl Params) -> StoreResult<Vec<Row>> {
        self.query_data(statement, parameters, unseal_row)
    }

    fn set_cache_size(&self, size_kib: u32) -> StoreResult<()> {
        Ok(self.connection.execute_batch(&format!("PRAGMA cache_size = -{size_kib}"))?)
    }

    /// Makes commits write to the file directly and without a sync, so a crash or an error corrupts it.
    /// Only for an image that is not installed.
    pub fn disable_wal(&mut self) -> StoreResult<()> {
        self.connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF;")?;
        self.has_wal = false;
        self.set_cache_size(JOIN_CACHE_KIB)
    }

    /// Reverts `disable_wal`, and syncs the file. No transaction may be open.
    pub fn enable_wal(&mut self) -> StoreResult<()> {
        self.connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")?;
        self.has_wal = true;
        Ok(self.file.sync_all()?)
    }

    /// With an exclusive lock no reader can block the checkpoint.
    pub fn truncate_wal(&self) -> StoreResult<()> {
        self.connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?;
        self.record_progress();
        Ok(())
    }

    /// Returns a part of the database file, which is shorter than the others at its end.
    pub fn read_image(&mut self, offset: u64) -> StoreResult<Vec<u8>> {
        let mut bytes = Vec::with_capacity(IMAGE_PART_BYTE_COUNT);
        self.file.seek(SeekFrom::Start(offset))?;
        (&self.file).take(IMAGE_PART_BYTE_COUNT as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// Copies the body and the tokens of each record in `token_counts`, in one sequential scan of `source`.
    /// Returns `Corrupt` if any of them is damaged or missing.
    pub fn copy_content(&mut self, source: &Self, mut token_counts: HashMap<RequestId, u32>) -> StoreResult<()> {
        if token_counts.is_empty() {
            return Ok(());
        }
        let mut body_count = 0;
        let mut statement = source.connection.prepare("SELECT id, first_index, data FROM chunks NOT INDEXED")?;
        let mut chunks = statement.query([])?;
        while let Some(chunk) = chunks.next()? {
            self.record_progress();
            let id = RequestId(chunk.get(0)?);
            let Some(remaining_count) = token_counts.get_mut(&id) else { continue };
            let data = chunk.get_ref(2)?.as_blob().map_err(rusqlite::Error::from)?;
            // The index columns have no checksum, so they are derived from `data` again.
            if chunk.get::<_, i64>(1)? == BODY_INDEX {
                self.insert_chunk(id, BODY_INDEX, get_key_hash(&unseal_value(id, data)?), data)?;
                body_count += 1;
            } else {
                let (first_index, tokens): (u32, Vec<Token>) = unseal_value(id, data)?;
                self.insert_chunk(id, first_index.into(), None, data)?;
                *remaining_count = remaining_count.wrapping_sub(tokens.len() as u32);
            }
        }
        if body_count != token_counts.len() || token_counts.values().any(|&remaining_count| remaining_count != 0) {
            return Err(StoreError::Corrupt("a record lacks its body or some tokens".into()));
        }
        Ok(())
    }

    fn insert_chunk(
        &mut self,
        id: RequestId,
        first_index: i64,
        key_hash: Option<[u8; 32]>,
        data: &[u8],
    ) -> StoreResult<()> {
        self.execute_statement("INSERT INTO chunks VALUES (?, ?, ?, ?)", params![id.0, first_index, key_hash, data])
    }
}

impl Database for SqliteDatabase {
    fn read_metadata(&mut self) -> StoreResult<Metadata> {
        Ok(self.query_values("SELECT zeroblob(16), data FROM metadata", [])?.pop().unwrap_or_default())
    }

    fn read_row(&mut self, id: RequestId) -> StoreResult<Option<Row>> {
        Ok(self.query_rows("SELECT id, data FROM requests WHERE id = ?", [id.0])?.pop())
    }

    fn list_bucket(&mut self, bucket: usize) -> StoreResult<Vec<Row>> {
        let first_id = (bucket as u128) << (128 - BUCKET_BIT_COUNT);
        let bounds = [first_id, first_id | u128::MAX >> BUCKET_BIT_COUNT].map(u128::to_be_bytes);
        self.query_rows("SELECT id, data FROM requests WHERE id BETWEEN ? AND ? ORDER BY id", bounds)
    }

    fn list_running(&mut self) -> StoreResult<Vec<Row>> {
        let rows: Vec<Row> =
            self.query_rows("SELECT id, data FROM requests INDEXED BY running_requests WHERE is_running", [])?;
        check_index(rows, |row| row.summary.state.is_running())
    }

    fn list_ended(&mut self, latest_ms: i64, limit: usize) -> StoreResult<Vec<Row>> {
        let statement = "SELECT id, data FROM requests WHERE ended_at_ms <= ? ORDER BY ended_at_ms LIMIT ?";
        let rows: Vec<Row> = self.query_rows(statement, [latest_ms, limit as i64])?;
        check_index(rows, |row| row.ended_at_ms.is_some_and(|ended_at_ms| ended_at_ms <= latest_ms))
    }

    fn list_key(&mut self, key_hash: &[u8; 32]) -> StoreResult<Vec<RequestId>> {
        let mut statement = self.connection.prepare_cached("SELECT id FROM chunks WHERE key_hash = ?")?;
        Ok(statement.query_map([key_hash], |row| row.get(0).map(RequestId))?.collect::<Result<_, _>>()?)
    }

    fn read_body(&mut self, id: RequestId) -> StoreResult<Arc<Body>> {
        let statement = "SELECT id, data FROM chunks WHERE id = ? AND first_index = ?";
        let body = self.query_values(statement, params![id.0, BODY_INDEX])?.pop();
        body.ok_or_else(|| StoreError::Corrupt(format!("{id} has no body")))
    }

    fn read_tokens(&mut self, id: RequestId) -> StoreResult<Vec<Token>> {
        let statement = "SELECT id, data FROM chunks WHERE id = ? AND first_index >= 0 ORDER BY first_index";
        let mut tokens = Vec::new();
        for (first_index, chunk) in self.query_values::<(u32, Vec<Token>)>(statement, [id.0])? {
            if first_index as usize != tokens.len() {
                return Err(StoreError::Corrupt(format!("{id} has no token at index {}", tokens.len())));
            }
            tokens.extend(chunk);
        }
        Ok(tokens)
    }

    fn write_row(&mut self, row: &Row) -> StoreResult<()> {
        let id = row.summary.id;
        let parameters = params![id.0, row.summary.state.is_running(), row.ended_at_ms, seal_row(row)];
        self.execute_statement("INSERT OR REPLACE INTO requests VALUES (?, ?, ?, ?)", parameters)
    }

    fn write_body(&mut self, id: RequestId, body: &Arc<Body>) -> StoreResult<()> {
        self.insert_chunk(id, BODY_INDEX, get_key_hash(body), &seal_value(id, body))
    }

    fn append_tokens(&mut self, id: RequestId, first_index: u32, tokens: &[Token]) -> StoreResult<()> {
        self.insert_chunk(id, first_index.into(), None, &seal_value(id, &(first_index, tokens)))
    }

    fn erase_content(&mut self, id: RequestId) -> StoreResult<()> {
        self.has_erased_content = true;
        self.execute_statement("DELETE FROM chunks WHERE id = ?", [id.0])
    }

    fn commit_transaction(&mut self, metadata: Metadata) -> StoreResult<()> {
        let data = seal_value(RequestId([0; 16]), &metadata);
        self.execute_statement("INSERT OR REPLACE INTO metadata VALUES (0, ?)", [data])?;
        self.connection.execute_batch("COMMIT")?;
        self.record_progress();
        if self.has_wal && self.has_erased_content {
            // SQLite does not sync the truncation.
            self.truncate_wal()?;
            StoreFiles::sync_wal(&self.path)?;
            self.has_erased_content = false;
        }
        Ok(())
    }

    fn get_file_byte_count(&mut self) -> StoreResult<u64> {
        let statement = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
        Ok(self.connection.query_row(statement, [], |row| row.get::<_, i64>(0))? as u64)
    }

    fn is_nearly_full(&mut self) -> StoreResult<bool> {
        Ok(self.files.is_nearly_full()?)
    }

    fn remove_unused_files(&mut self) -> StoreResult<()> {
        Ok(self.files.remove_unused_files(&|| self.record_progress())?)
    }
}

fn get_key_hash(body: &Body) -> Option<[u8; 32]> {
    body.request.idempotency.as_ref().map(|idempotency| idempotency.key_hash)
}

/// Index entries have no checksum, so each row that one selects is compared with the condition.
fn check_index(rows: Vec<Row>, is_match: impl Fn(&Row) -> bool) -> StoreResult<Vec<Row>> {
    if rows.iter().all(is_match) { Ok(rows) } else { Err(StoreError::Corrupt("an index does not match".into())) }
}
