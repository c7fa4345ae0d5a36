//! The SQLite format of the store.
//!
//! | Table | One row for | Content |
//! |---|---|---|
//! | `requests` | A request, an object, a tombstone, or a marker | State, version, token count, end time on the store's clock, own retention, release limit, lookup keys. A tombstone adds a `RequestHeader` |
//! | `chunks` | Up to 4,000 bytes of a body, or of a run of its tokens | The only client text |
//! | `lookup_keys` | An idempotency key of a request, choice 0 of an expired one, or a condition of a deletion marker | A hash and the request ID |
//! | `metadata` | The store | The last epoch counter, the clock, checksums of all request IDs, states and index entries, the IDs of the last two commits, and whether it needs its write-ahead log |
//! | `backups` | A cancelled or failed request that has content, or the store | A second copy of its row, or of the metadata up to 1 s earlier. Only a salvage reads it |
//! | `runs` | Up to 59 ranges of run IDs, of a request that has run in more epochs than its row can list | Run counts and IDs |
//! | `indexes` | An entry of the index, which the other tables imply | See `index::keys` |
//! | `index_log` | A commit whose changes the table `indexes` still lacks | Keys and values |
//!
//! Every `data` value is a **frame**: a 3-byte marker, a kind, a length, the payload, and 8 bytes of BLAKE3 over the
//! row's key and all of that. `State::TOMBSTONE` has no length or payload, and 4 bytes of checksum.
//! A frame fits in one page, so a scan
//! of the file finds it without SQLite. Payloads are MessagePack with the field names of `stored`. An absent field
//! has its default. A value with a valid checksum and an unknown field is reported as written by a newer program, and
//! never as corrupt.

mod erasure;
mod index_log;
mod pages;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, Params, ffi, params};

use self::erasure::UnerasedRecord;
use self::index_log::IndexLog;
use super::checksum_file::ChecksumFile;
use super::files::{StoreFiles, convert_read_error, get_file_ids, get_wal_path};
use super::frame::{
    BODY_INDEX, Frame, FrameKind, MAX_PART_BYTE_COUNT, OBJECT_BODY_INDEX, PartKey, RunsKey, ValueAssembler,
    create_runs_key, find_marker, get_key_bounds, split_value,
};
use super::index::keys::IndexKey;
use super::lookup::LookupKey;
use super::progress::sync_with_progress;
use super::space::{PREALLOCATED_BYTE_COUNT, get_allocated_byte_count, preallocate_space};
use super::stored::{
    MAX_ROW_RUN_RANGE_COUNT, decode_body, decode_earlier_runs, decode_object_body, decode_row, decode_tokens,
    encode_body, encode_earlier_runs, encode_metadata, encode_object_body, encode_row, encode_tokens,
};
use super::verification::{CHECKS, read_metadata, verify_pages, visit_frames, visit_rows};
use super::vfs::{KEEPS_WAL_SPACE, VFS_NAME};
use super::wal::verify_wal;
use super::{Database, EntryVisitor, IMAGE_PART_BYTE_COUNT, Metadata, Row, StoreError, StoreResult, get_bucket_bounds};
use crate::api::{RequestId, Token};
use crate::object::ObjectBody;
use crate::record::{Body, Phase, Summary};
use crate::run_ids::add_run_ranges;

/// Covers the schema, the frames, and the meaning of the names in `stored`.
pub const STORE_FORMAT_VERSION: u32 = 7;

/// The first format with the first tables of `SCHEMA`.
const MIN_SCHEMA_FORMAT_VERSION: u32 = 3;

/// The first format with the tables `backups` and `runs`.
pub(super) const BACKUP_FORMAT_VERSION: u32 = 6;

/// The first format with the tables `indexes` and `index_log`.
pub(super) const INDEX_FORMAT_VERSION: u32 = 7;

/// `application_id` is this plus the format version, which distinguishes another format from a damaged header.
pub(super) const APPLICATION_ID_BASE: i64 = 0x4341_4c00;

pub(super) const PAGE_BYTE_COUNT: usize = 4096;

/// SQLite's page cache. The operating system caches the file too, and a larger one would only grow with the tombstones.
const CACHE_KIB: u32 = 2 << 10;

/// SQLite's page cache while an image takes a store's records, which dirty pages all over its indexes.
const JOIN_CACHE_KIB: u32 = 16 << 10;

/// SQLite reports progress after this many instructions, or pages of a check.
const PROGRESS_STEP_COUNT: i32 = 64;

/// `frame` defines `key` and `data`, which must stay adjacent. `vfs` needs `metadata` to be the first table.
const SCHEMA: [&str; 8] = [
    "CREATE TABLE metadata (key BLOB PRIMARY KEY, data BLOB NOT NULL) STRICT, WITHOUT ROWID",
    "CREATE TABLE requests (key BLOB PRIMARY KEY, data BLOB NOT NULL) STRICT, WITHOUT ROWID",
    "CREATE TABLE chunks (key BLOB NOT NULL UNIQUE, data BLOB NOT NULL) STRICT",
    "CREATE TABLE lookup_keys (key BLOB, id BLOB, PRIMARY KEY (key, id)) STRICT, WITHOUT ROWID",
    "CREATE TABLE backups (key BLOB PRIMARY KEY, data BLOB NOT NULL) STRICT, WITHOUT ROWID",
    "CREATE TABLE runs (key BLOB PRIMARY KEY, data BLOB NOT NULL) STRICT, WITHOUT ROWID",
    "CREATE TABLE indexes (key BLOB PRIMARY KEY, value BLOB NOT NULL) STRICT, WITHOUT ROWID",
    "CREATE TABLE index_log (data BLOB NOT NULL) STRICT",
];

fn get_format_tables(format_version: u32) -> &'static [&'static str] {
    match format_version {
        ..BACKUP_FORMAT_VERSION => &SCHEMA[..4],
        BACKUP_FORMAT_VERSION => &SCHEMA[..6],
        _ => &SCHEMA,
    }
}

fn format_missing_tables(format_version: u32) -> String {
    get_format_tables(format_version).join(";").replace("TABLE", "TABLE IF NOT EXISTS")
}

const METADATA_KEY: [u8; 16] = [0; 16];

/// The checksums in this copy may be outdated.
pub(super) const METADATA_BACKUP_KEY: [u8; 16] = [u8::MAX; 16];

/// Each copy of the metadata adds a page to its commit.
const METADATA_BACKUP_INTERVAL_MS: i64 = 1000;

const SELECT_PARTS: &str = "SELECT key, data FROM chunks WHERE key BETWEEN ? AND ? ORDER BY key";
const INSERT_BACKUP: &str = "INSERT OR REPLACE INTO backups VALUES (?, ?)";
const DELETE_PARTS: &str = "DELETE FROM chunks WHERE key BETWEEN ? AND ?";

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error::{FromSqlConversionFailure, InvalidColumnType, SqlInputError, SqliteFailure, Utf8Error};
        // Only the code is reported: a message about a damaged schema can quote the file's bytes.
        match error {
            SqliteFailure(error, _) | SqlInputError { error, .. } => match error.code {
                ErrorCode::DiskFull => Self::DiskFull,
                _ if error.extended_code.get() == ffi::SQLITE_IOERR_WRITE => Self::WriteFailed,
                _ if error.extended_code.get() == ffi::SQLITE_IOERR_FSYNC => Self::SyncFailed,
                _ if error.extended_code.get() == ffi::SQLITE_IOERR_CORRUPTFS => Self::Corrupt(error.to_string()),
                ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase => Self::Corrupt(error.to_string()),
                ErrorCode::Unknown | ErrorCode::ConstraintViolation | ErrorCode::ReadOnly => {
                    Self::Sql(error.to_string())
                }
                _ => Self::Io(error.to_string()),
            },
            FromSqlConversionFailure(index, ..) | InvalidColumnType(index, ..) | Utf8Error(index, _) => {
                Self::Corrupt(format!("column {index} of a row does not have the type or size of the schema"))
            }
            error => Self::Sql(error.to_string()),
        }
    }
}

/// For the fixed statements that read the header and the schema: only the file can make those fail.
pub(super) fn convert_header_error(error: rusqlite::Error) -> StoreError {
    match error.into() {
        StoreError::Sql(message) => StoreError::Corrupt(format!("its header or schema is invalid: {message}")),
        error => error,
    }
}

/// Closing the connection leaves the write-ahead log as it is, so that damage does not spread before a salvage.
pub(super) fn open_connection(path: &Path) -> StoreResult<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags_and_vfs(path, flags, *VFS_NAME)?;
    connection.set_prepared_statement_cache_capacity(48);
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    // `secure_delete` needs the bundled SQLite: old versions leave copies of moved cells (journal/secure-deletion.md).
    // An exclusive lock keeps the WAL index in memory. `fullfsync` only has an effect on macOS.
    let statements = format!(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = {PAGE_BYTE_COUNT}; PRAGMA journal_mode = WAL;
         PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;
         PRAGMA cell_size_check = ON; PRAGMA journal_size_limit = {PREALLOCATED_BYTE_COUNT};"
    );
    connection.execute_batch(&statements).map_err(convert_header_error)?;
    Ok(connection)
}

fn format_version_statements() -> String {
    let application_id = APPLICATION_ID_BASE + i64::from(STORE_FORMAT_VERSION);
    format!("PRAGMA user_version = {STORE_FORMAT_VERSION}; PRAGMA application_id = {application_id}")
}

/// Returns the format according to `user_version` and according to `application_id`, which only damage makes differ.
pub(super) fn read_format_versions(mut file: impl Read) -> io::Result<[u32; 2]> {
    const USER_VERSION_INDEX: usize = 15;
    const APPLICATION_ID_INDEX: usize = 17;
    let mut header = [[0; 4]; APPLICATION_ID_INDEX + 1];
    file.read_exact(header.as_flattened_mut())?;
    let [version, application_id] =
        [USER_VERSION_INDEX, APPLICATION_ID_INDEX].map(|index| u32::from_be_bytes(header[index]));
    Ok([version, application_id.wrapping_sub(APPLICATION_ID_BASE as u32)])
}

/// Fails if the store in `data_directory` is unreadable or of a newer format. Unlike SQLite, this creates no file.
pub fn check_store_format(data_directory: &Path) -> Result<(), StoreError> {
    match File::open(StoreFiles::new(data_directory).get_database_path()).and_then(read_format_versions) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(()),
        Ok([found, other]) if found > STORE_FORMAT_VERSION && other == found => {
            Err(StoreError::UnsupportedFormat { found, supported: STORE_FORMAT_VERSION })
        }
        result => Ok(result.map(drop)?),
    }
}

/// Creates the schema in an empty file.
fn verify_schema(connection: &Connection) -> StoreResult<()> {
    let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
    let schema: Vec<String> = connection
        .prepare("SELECT sql FROM sqlite_schema WHERE sql IS NOT NULL")
        .and_then(|mut statement| statement.query_map([], |row| row.get(0))?.collect())
        .map_err(convert_header_error)?;
    let (version, application_id) = (read_pragma("user_version")?, read_pragma("application_id")?);
    if (version, application_id, schema.len()) == (0, 0, 0) {
        Ok(connection.execute_batch(&format!(
            "BEGIN; {}; {}; COMMIT",
            SCHEMA.join(";"),
            format_version_statements()
        ))?)
    } else if application_id != APPLICATION_ID_BASE + version {
        Err(StoreError::Corrupt(format!("user_version {version} does not match application_id {application_id:#x}")))
    } else if !(MIN_SCHEMA_FORMAT_VERSION.into()..=STORE_FORMAT_VERSION.into()).contains(&version) {
        Err(StoreError::UnsupportedFormat { found: version as u32, supported: STORE_FORMAT_VERSION })
    } else if !(version as u32..=STORE_FORMAT_VERSION).any(|version| schema == get_format_tables(version)) {
        // An interrupted upgrade leaves the tables of a later format.
        Err(StoreError::Corrupt(format!("its schema is not that of format {version}")))
    } else {
        // A damaged header can make the database read-only.
        connection.execute_batch("DELETE FROM metadata WHERE key IS NULL").map_err(convert_header_error)
    }
}

pub(crate) struct SqliteDatabase {
    connection: Connection,
    /// The database file. Closing it releases the process's POSIX locks, so it is dropped after `connection`.
    file: File,
    path: PathBuf,
    pub(super) files: StoreFiles,
    progress_count: Arc<AtomicU64>,
    /// `get_file_ids` when the files were opened.
    file_ids: [Option<(u64, u64)>; 2],
    /// Of the last commit, except that `index_checksum` also covers the open transaction.
    metadata: Metadata,
    /// `Some` once `vfs` has the checksum of every page in use.
    checksum_file: RefCell<Option<ChecksumFile>>,
    index_log: IndexLog,
    unerased_records: Vec<UnerasedRecord>,
    /// The WAL holds erased content until it is truncated.
    has_erased_content: bool,
    has_wal: bool,
    /// The size of the database file at the last successful `preallocate_space`, unless the WAL was truncated since.
    preallocated_offset: Cell<Option<u64>>,
    /// The rows that the next commit copies to the table `backups`.
    pending_backups: HashMap<RequestId, Vec<u8>>,
    /// The clock in the last copy of the metadata that this connection has written.
    backup_clock_ms: Option<i64>,
    /// Of the parts of new values. At most `MAX_PART_BYTE_COUNT`.
    pub(super) part_byte_count: usize,
}

impl SqliteDatabase {
    pub fn open(path: &Path, files: StoreFiles, progress_count: Arc<AtomicU64>) -> StoreResult<Self> {
        verify_wal(path)?;
        let mut connection = open_connection(path)?;
        verify_schema(&connection)?;
        // One statement can read the whole file.
        let handler_count = Arc::clone(&progress_count);
        let record_progress = move || {
            handler_count.fetch_add(1, Ordering::Relaxed);
            false
        };
        connection.progress_handler(PROGRESS_STEP_COUNT, Some(record_progress))?;
        let mut database = Self {
            index_log: IndexLog::default(),
            metadata: read_metadata(&connection, &progress_count)?,
            checksum_file: RefCell::new(None),
            connection,
            file: File::options().read(true).write(true).open(path)?,
            path: path.to_owned(),
            files,
            progress_count,
            file_ids: get_file_ids(path)?,
            unerased_records: Vec::new(),
            has_erased_content: true,
            has_wal: true,
            preallocated_offset: Cell::new(None),
            pending_backups: HashMap::new(),
            backup_clock_ms: None,
            part_byte_count: MAX_PART_BYTE_COUNT,
        };
        database.load_index_log()?;
        database.set_cache_size(CACHE_KIB).map(|()| database)
    }

    /// Reads the whole file. A write to a store with a damaged page structure could overwrite intact records.
    pub fn verify_content(&self) -> StoreResult<()> {
        CHECKS.iter().try_for_each(|verify| verify(&self.connection, &self.progress_count))
    }

    /// Reads each page that is in use, from which `vfs` takes its checksums.
    pub fn verify_pages(&self) -> StoreResult<()> {
        verify_pages(&self.connection, &self.progress_count)
    }

    pub fn get_format_version(&self) -> StoreResult<u32> {
        Ok(self.connection.pragma_query_value(None, "user_version", |row| row.get(0))?)
    }

    /// Must precede the first commit to a store of format 5 or earlier.
    pub fn create_backup_tables(&self) -> StoreResult<()> {
        self.execute_sql(&format!("SAVEPOINT tables; {}; RELEASE tables", format_missing_tables(BACKUP_FORMAT_VERSION)))
    }

    /// Creates the missing tables in the same transaction, since an earlier program would take them for damage.
    /// No transaction may be open. A salvage trusts the version, so no page of the old format may stay in either file.
    pub fn save_format_version(&self) -> StoreResult<()> {
        self.truncate_wal()?;
        let tables = format_missing_tables(STORE_FORMAT_VERSION);
        self.execute_sql(&format!("BEGIN; {tables}; {}; COMMIT", format_version_statements()))
    }

    /// Writes the values of `id` again if there is a `new_body` or a payload contains a marker, which that escapes.
    /// It then returns the number of parts.
    pub fn rewrite_values(&mut self, id: RequestId, new_body: Option<&Body>) -> StoreResult<Option<u32>> {
        let (bounds, mut values) = (get_key_bounds(id, [0, BODY_INDEX]), Vec::new());
        let has_marker = |frame: Frame| Ok(find_marker(frame.payload).is_some());
        if new_body.is_none() && !self.query_frames(SELECT_PARTS, bounds, has_marker)?.contains(&true) {
            return Ok(None);
        }
        self.visit_values(id, [0, BODY_INDEX], |first_index, value| {
            let new_value = new_body.filter(|_| first_index == BODY_INDEX).map(encode_body);
            values.push((first_index, new_value.unwrap_or_else(|| value.to_vec())));
            Ok(())
        })?;
        self.execute_statement(DELETE_PARTS, bounds)?;
        values.iter().map(|(first_index, value)| self.write_value(id, *first_index, value).map(Some)).sum()
    }

    /// Returns an error if a commit has gone to a file that no later process would find.
    pub fn verify_file_ids(&self) -> StoreResult<()> {
        let file_ids = get_file_ids(&self.path)?;
        if file_ids == self.file_ids {
            return Ok(());
        }
        if file_ids[0] == self.file_ids[0] {
            // Only the WAL is gone, and this saves its commits.
            self.truncate_wal()?;
        }
        Err(StoreError::Io(format!("{} or its write-ahead log was removed or replaced", self.path.display())))
    }

    /// Lets deletions and running requests continue when another program fills the disk. Updates `SpaceState` if the files
    /// cannot grow.
    pub fn preallocate_space(&mut self) -> StoreResult<()> {
        let offset = self.file.metadata()?.len();
        if self.preallocated_offset.get() == Some(offset) {
            return Ok(());
        }
        let wal_file = File::options().write(true).open(get_wal_path(&self.path))?;
        let result = (self.files.require_preallocation_space())
            .and_then(|()| preallocate_space(&wal_file, 0, PREALLOCATED_BYTE_COUNT))
            .and_then(|()| preallocate_space(&self.file, offset, PREALLOCATED_BYTE_COUNT));
        self.preallocated_offset.set(result.is_ok().then_some(offset));
        // Not every file system supports it.
        if let Err(StoreError::DiskFull) = result.map_err(StoreError::from) {
            self.files.secure_wal_blocks(&wal_file)?;
            let used_byte_count = self.get_file_byte_count()?.saturating_sub(self.get_reusable_byte_count()?);
            let unused_byte_count = get_allocated_byte_count(&self.file.metadata()?).saturating_sub(used_byte_count);
            let wal_byte_count = get_allocated_byte_count(&wal_file.metadata()?);
            self.files.space_state.record_blocked_growth(unused_byte_count.min(wal_byte_count));
        }
        Ok(())
    }

    /// Returns the size of the free pages.
    pub fn get_reusable_byte_count(&self) -> StoreResult<u64> {
        let page_count: u32 =
            self.connection.prepare_cached("PRAGMA freelist_count")?.query_row([], |row| row.get(0))?;
        Ok(u64::from(page_count) * PAGE_BYTE_COUNT as u64)
    }

    /// Moves the write-ahead log into the database file, and removes or overwrites it. No transaction may be open.
    pub fn close_cleanly(self) -> StoreResult<()> {
        if get_file_ids(&self.path)?[0] != self.file_ids[0] {
            return self.verify_file_ids();
        }
        self.truncate_wal()?;
        Ok(self
            .connection
            .set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, self.keeps_wal_space())
            .map(drop)?)
    }

    /// On a nearly full disk, another program could take each block that the WAL releases.
    fn keeps_wal_space(&self) -> bool {
        self.files.space_state.is_growth_blocked()
            || self.files.get_free_byte_count().is_ok_and(|count| count < self.files.min_free_byte_count)
    }

    fn record_progress(&self) {
        self.progress_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the number of changed rows.
    fn execute_statement(&mut self, statement: &str, parameters: impl Params) -> StoreResult<usize> {
        if self.connection.is_autocommit() {
            self.connection.execute_batch("BEGIN")?;
        }
        self.record_progress();
        Ok(self.connection.prepare_cached(statement)?.execute(parameters)?)
    }

    /// `statement` selects (key, data).
    fn query_frames<T>(
        &self,
        statement: &str,
        parameters: impl Params,
        mut convert: impl FnMut(Frame) -> StoreResult<T>,
    ) -> StoreResult<Vec<T>> {
        let mut values = Vec::new();
        visit_frames(&self.connection, statement, parameters, &self.progress_count, |frame| {
            convert(frame).map(|value| values.push(value))
        })?;
        Ok(values)
    }

    /// `statement` selects (key, data) from the table `requests`.
    fn query_rows(&self, statement: &str, parameters: impl Params) -> StoreResult<Vec<Row>> {
        let mut rows = self.query_frames(statement, parameters, decode_row)?;
        for Row { summary: Summary { id, state, .. }, .. } in &mut rows {
            if state.run_ids.len() == MAX_ROW_RUN_RANGE_COUNT {
                let statement = "SELECT key, data FROM runs WHERE key BETWEEN ? AND ?";
                let ranges = self.query_frames(statement, get_runs_bounds(*id), decode_earlier_runs)?;
                add_run_ranges(&mut state.run_ids, &ranges.concat());
            }
        }
        Ok(rows)
    }

    /// Calls `visit` with the first index and the bytes of each whole value.
    fn visit_values(
        &self,
        id: RequestId,
        first_indexes: [u32; 2],
        mut visit: impl FnMut(u32, &[u8]) -> StoreResult<()>,
    ) -> StoreResult<()> {
        let mut assembler = ValueAssembler::default();
        self.visit_parts(id, first_indexes, |frame| {
            assembler.add_part(frame).map_or(Ok(()), |(first_index, value)| visit(first_index, value))
        })
    }

    fn visit_parts(
        &self,
        id: RequestId,
        first_indexes: [u32; 2],
        mut visit: impl FnMut(Frame) -> StoreResult<()>,
    ) -> StoreResult<()> {
        let bounds = get_key_bounds(id, first_indexes);
        visit_frames(&self.connection, SELECT_PARTS, bounds, &self.progress_count, |frame| {
            // SQLite trusts the order of an index, and does not compare each entry with the lower bound.
            if (&bounds[0][..]..=&bounds[1][..]).contains(&frame.key) {
                visit(frame)
            } else {
                Err(StoreError::Corrupt(format!("the index of chunks is out of order at {id}")))
            }
        })
    }

    /// Returns the number of parts.
    fn write_value(&mut self, id: RequestId, first_index: u32, value: &[u8]) -> StoreResult<u32> {
        split_value(id, first_index, value, self.part_byte_count)
            .map(|(key, data)| self.insert_part(&key, &data).map(|()| 1))
            .sum()
    }

    fn insert_part(&mut self, key: &[u8], data: &[u8]) -> StoreResult<()> {
        self.execute_statement("INSERT INTO chunks VALUES (?, ?)", [key, data]).map(drop)
    }

    pub(super) fn execute_sql(&self, statements: &str) -> StoreResult<()> {
        Ok(self.connection.execute_batch(statements)?)
    }

    fn set_cache_size(&self, size_kib: u32) -> StoreResult<()> {
        self.execute_sql(&format!("PRAGMA cache_size = -{size_kib}"))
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
        Ok(sync_with_progress(&self.file)?)
    }

    /// With an exclusive lock no reader can block the checkpoint. On a nearly full disk, the WAL is overwritten instead.
    pub fn truncate_wal(&self) -> StoreResult<()> {
        self.preallocated_offset.set(None);
        if self.saves_checksums() {
            self.connection.query_row("PRAGMA wal_checkpoint(FULL)", [], |_| Ok(()))?;
            self.save_page_checksums();
        }
        KEEPS_WAL_SPACE.set(self.keeps_wal_space());
        let result = self.connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()));
        KEEPS_WAL_SPACE.set(false);
        self.record_progress();
        Ok(result?)
    }

    /// Returns a part of the database file, which is shorter than the others at its end.
    pub fn read_image(&mut self, offset: u64) -> StoreResult<Vec<u8>> {
        let mut bytes = Vec::with_capacity(IMAGE_PART_BYTE_COUNT);
        self.file.seek(SeekFrom::Start(offset))?;
        (&self.file).take(IMAGE_PART_BYTE_COUNT as u64).read_to_end(&mut bytes).map_err(convert_read_error)?;
        Ok(bytes)
    }

    /// Copies the body and the tokens of each record in `part_counts`, in one sequential scan of `source`.
    /// Returns `Corrupt` if any of them is damaged or missing.
    pub fn copy_content(&mut self, source: &Self, mut part_counts: HashMap<RequestId, u32>) -> StoreResult<()> {
        if part_counts.is_empty() {
            return Ok(());
        }
        visit_rows(
            &source.connection,
            "SELECT key, data FROM chunks NOT INDEXED",
            [],
            &source.progress_count,
            |row| {
                let (key, data) = (row.get::<_, Vec<u8>>(0)?, row.get::<_, Vec<u8>>(1)?);
                let Some(remaining_count) = key.first_chunk().and_then(|id| part_counts.get_mut(&RequestId(*id)))
                else {
                    return Ok(());
                };
                *remaining_count = remaining_count.wrapping_sub(1);
                Frame::from_columns(&key, &data).and_then(|_| self.insert_part(&key, &data))
            },
        )?;
        match part_counts.into_iter().find(|&(_, remaining_count)| remaining_count != 0) {
            Some((id, _)) => Err(StoreError::Corrupt(format!("{id} lacks a part of its body or tokens"))),
            None => Ok(()),
        }
    }
}

fn get_runs_bounds(id: RequestId) -> [RunsKey; 2] {
    [u32::MIN, u32::MAX].map(|index| create_runs_key(id, index))
}

fn create_part_count_error(row: &Row, part_count: u32) -> StoreError {
    StoreError::Corrupt(format!("{} has {part_count} of {} parts", row.summary.id, row.part_count))
}

impl Database for SqliteDatabase {
    fn read_metadata(&mut self) -> StoreResult<Metadata> {
        Ok(self.metadata)
    }

    fn read_row(&mut self, id: RequestId) -> StoreResult<Option<Row>> {
        let mut rows = self.query_rows("SELECT key, data FROM requests WHERE key = ?", [id.0])?;
        Ok(rows.pop().filter(|row| row.summary.id == id))
    }

    fn list_bucket(&mut self, bucket: usize) -> StoreResult<Vec<Row>> {
        let statement = "SELECT key, data FROM requests WHERE key BETWEEN ? AND ? ORDER BY key";
        self.query_rows(statement, get_bucket_bounds(bucket))
    }

    fn verify_part_counts(&mut self, bucket: usize, rows: &[Row]) -> StoreResult<()> {
        let [first_id, last_id] = get_bucket_bounds(bucket).map(RequestId);
        let bounds = [get_key_bounds(first_id, [0, BODY_INDEX])[0], get_key_bounds(last_id, [0, BODY_INDEX])[1]];
        let (statement, mut part_counts) = ("SELECT key FROM chunks WHERE key BETWEEN ? AND ?", vec![0; rows.len()]);
        visit_rows(&self.connection, statement, bounds, &self.progress_count, |part| {
            let id = RequestId(*part.get::<_, PartKey>(0)?.first_chunk().expect("every key starts with a request ID"));
            let index = rows.binary_search_by_key(&id, |row| row.summary.id);
            part_counts[index.map_err(|_| StoreError::Corrupt(format!("{id} has a part and no row")))?] += 1;
            Ok(())
        })?;
        // An interrupted erasure leaves parts of a tombstone.
        match rows
            .iter()
            .zip(part_counts)
            .find(|&(row, count)| row.summary.state.has_content() && count != row.part_count)
        {
            Some((row, count)) => Err(create_part_count_error(row, count)),
            None => Ok(()),
        }
    }

    fn visit_lookup_entries(
        &mut self,
        [first_key, last_key]: [LookupKey; 2],
        visit: &mut dyn FnMut(LookupKey, RequestId),
    ) -> StoreResult<()> {
        let statement = "SELECT key, id FROM lookup_keys WHERE key BETWEEN ? AND ?";
        visit_rows(&self.connection, statement, [first_key.0, last_key.0], &self.progress_count, |row| {
            visit(LookupKey(row.get(0)?), RequestId(row.get(1)?));
            Ok(())
        })
    }

    fn read_body(&mut self, id: RequestId) -> StoreResult<Arc<Body>> {
        let mut body = None;
        self.visit_values(id, [BODY_INDEX; 2], |_, value| decode_body(id, value).map(|value| body = Some(value)))?;
        body.ok_or_else(|| StoreError::Corrupt(format!("{id} lacks a part of its body")))
    }

    fn read_tokens(&mut self, id: RequestId) -> StoreResult<Vec<Token>> {
        let mut tokens = Vec::new();
        self.visit_values(id, [0, BODY_INDEX - 1], |first_index, value| {
            if first_index as usize != tokens.len() {
                return Err(StoreError::Corrupt(format!("{id} has no token at index {}", tokens.len())));
            }
            decode_tokens(id, value).map(|chunk| tokens.extend(chunk))
        })?;
        Ok(tokens)
    }

    fn read_object_body(&mut self, id: RequestId) -> StoreResult<ObjectBody> {
        let mut body = None;
        self.visit_values(id, [OBJECT_BODY_INDEX; 2], |_, value| {
            decode_object_body(id, value).map(|value| body = Some(value))
        })?;
        body.ok_or_else(|| StoreError::Corrupt(format!("the object {id} lacks a part of its body")))
    }

    fn write_object_body(&mut self, id: RequestId, body: &ObjectBody) -> StoreResult<u32> {
        self.erase_record_now(id)?;
        self.write_value(id, OBJECT_BODY_INDEX, &encode_object_body(body))
    }

    fn write_row(&mut self, row: &Row, previous_keys: &[LookupKey]) -> StoreResult<()> {
        let (Summary { id, state, .. }, data) = (&row.summary, encode_row(row));
        self.execute_statement("INSERT OR REPLACE INTO requests VALUES (?, ?)", params![id.0, data])?;
        if state.run_ids.len() >= MAX_ROW_RUN_RANGE_COUNT {
            self.execute_statement("DELETE FROM runs WHERE key BETWEEN ? AND ?", get_runs_bounds(*id))?;
            for (key, data) in encode_earlier_runs(&row.summary) {
                self.execute_statement("INSERT INTO runs VALUES (?, ?)", params![key, data])?;
            }
        }
        // If damage destroyed this row, a salvage could find an earlier one, and the request would run again.
        if !state.is_erased() && (state.is_cancelling || matches!(state.phase, Phase::Failed(_))) {
            self.pending_backups.insert(*id, data);
        } else {
            self.pending_backups.remove(id);
            self.execute_statement("DELETE FROM backups WHERE key = ?", [id.0])?;
        }
        for key in previous_keys.iter().filter(|key| !row.lookup_keys.contains(key)) {
            if self.execute_statement("DELETE FROM lookup_keys WHERE key = ? AND id = ?", [key.0, id.0])? != 1 {
                return Err(StoreError::Corrupt(format!("the table lookup_keys lacks a key of {id}")));
            }
        }
        for key in row.lookup_keys.iter().filter(|key| !previous_keys.contains(key)) {
            self.execute_statement("INSERT INTO lookup_keys VALUES (?, ?)", [key.0, id.0])?;
        }
        Ok(())
    }

    fn remove_row(&mut self, id: RequestId) -> StoreResult<()> {
        self.has_erased_content = true;
        self.execute_statement("DELETE FROM requests WHERE key = ?", [id.0]).map(drop)
    }

    fn write_body(&mut self, id: RequestId, body: &Arc<Body>) -> StoreResult<u32> {
        // A later run replaces a tombstone, whose parts may be left, and the group's own request replaces an imported copy.
        self.erase_record_now(id)?;
        self.write_value(id, BODY_INDEX, &encode_body(body))
    }

    fn append_tokens(&mut self, id: RequestId, first_index: u32, tokens: &[Token]) -> StoreResult<u32> {
        self.write_value(id, first_index, &encode_tokens(tokens))
    }

    /// A damaged index could hide a part, or select another record's, so the parts are verified and counted first.
    fn erase_content(&mut self, row: &Row, index_keys: Vec<IndexKey>) -> StoreResult<()> {
        let (id, first_indexes, mut part_count) = (row.summary.id, [0, BODY_INDEX], 0);
        self.visit_parts(id, first_indexes, |_| {
            part_count += 1;
            Ok(())
        })?;
        self.unerased_records.push(UnerasedRecord { id, index_keys, is_saved: false });
        if part_count != row.part_count {
            return Err(create_part_count_error(row, part_count));
        }
        Ok(())
    }

    fn find_unerased_records(&mut self) -> StoreResult<()> {
        self.scan_unerased_records()
    }

    fn read_index_entry(&mut self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.read_buffered_entry(key)
    }

    fn write_index_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> StoreResult<()> {
        self.write_buffered_entry(key, value)
    }

    fn visit_index_entries(
        &mut self,
        bounds: &[IndexKey; 2],
        max_count: usize,
        visit: EntryVisitor,
    ) -> StoreResult<()> {
        self.visit_buffered_entries(bounds, max_count, visit)
    }

    fn commit_transaction(&mut self, metadata: Metadata) -> StoreResult<()> {
        self.erase_next_parts()?;
        self.save_index_changes()?;
        let Metadata { index_checksum, commit_id: previous_commit_id, .. } = self.metadata;
        let mut metadata = Metadata { index_checksum, previous_commit_id, commit_id: 0, ..metadata };
        let hash = blake3::hash(&encode_metadata(metadata));
        metadata.commit_id = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes hold 8"));
        let frame = Frame { kind: FrameKind::Metadata, key: &METADATA_KEY, payload: &encode_metadata(metadata) };
        // A disk block spans two frames of the WAL, so the metadata's frame must separate each row from its copy.
        let backups = std::mem::take(&mut self.pending_backups);
        let flush_pages = |connection: &Connection| if backups.is_empty() { Ok(()) } else { connection.cache_flush() };
        flush_pages(&self.connection)?;
        self.execute_statement("INSERT OR REPLACE INTO metadata VALUES (?, ?)", [frame.key, &frame.encode_data()])?;
        flush_pages(&self.connection)?;
        for (id, data) in &backups {
            self.execute_statement(INSERT_BACKUP, params![id.0, data])?;
        }
        if self.backup_clock_ms.is_none_or(|clock_ms| metadata.clock_ms - clock_ms >= METADATA_BACKUP_INTERVAL_MS) {
            let frame = Frame { key: &METADATA_BACKUP_KEY, ..frame };
            self.execute_statement(INSERT_BACKUP, [frame.key, &frame.encode_data()])?;
            self.backup_clock_ms = Some(metadata.clock_ms);
        }
        self.connection.execute_batch("COMMIT")?;
        self.metadata = metadata;
        // The commit may have ended with a checkpoint.
        self.save_page_checksums();
        self.record_progress();
        Ok(())
    }

    fn get_file_byte_count(&mut self) -> StoreResult<u64> {
        let statement = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
        Ok(self.connection.query_row(statement, [], |row| row.get::<_, i64>(0))? as u64)
    }

    fn find_scarce_space(&mut self) -> StoreResult<Option<u64>> {
        Ok(self.files.find_scarce_space(self.get_reusable_byte_count()?)?)
    }

    fn is_nearly_full(&mut self) -> StoreResult<bool> {
        Ok(self.files.is_nearly_full(self.get_reusable_byte_count()?)?)
    }
}
