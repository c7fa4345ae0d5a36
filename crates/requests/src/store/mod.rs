//! One node's copy of the records. The logic here is independent of SQLite, so that it can be simulated.

mod encoding;
pub(crate) mod files;
mod join;
#[cfg(test)]
pub(crate) mod memory;
pub(crate) mod sqlite;
#[cfg(test)]
mod tests;
mod verification;
pub(crate) mod worker;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::api::{RequestId, Token};
use crate::record::{Body, Summary, Update, encode_value};

/// Records are grouped by the leading bits of their IDs, and formation lists only buckets whose digests differ.
pub(crate) const BUCKET_BIT_COUNT: u32 = 10;
pub(crate) const BUCKET_COUNT: usize = 1 << BUCKET_BIT_COUNT;

/// A `Read` reply ends at the first record that exceeds this size, which bounds memory and heartbeat delay.
const READ_BYTE_LIMIT: usize = 1 << 20;
/// Every buffer of a part is below the size from which the allocator maps new memory.
pub(crate) const IMAGE_PART_BYTE_COUNT: usize = 192 << 10;
const EXPIRY_BATCH_SIZE: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the request store is corrupt: {0}")]
    Corrupt(String),
    #[error("the disk of the request store is full")]
    DiskFull,
    #[error(
        "the request store has format version {found}, and this program reads version {supported}; \
         run the program that wrote it, or start this node with an empty data directory"
    )]
    UnsupportedFormat { found: u32, supported: u32 },
    #[error("cannot access the request store: {0}")]
    Io(String),
}

pub(crate) type StoreResult<T> = Result<T, StoreError>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadRange {
    pub id: RequestId,
    pub includes_body: bool,
    pub first_index: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum StoreCommand {
    /// Saves the counter and returns `Digests`.
    BeginEpoch {
        counter: u64,
    },
    /// Returns `Summaries`.
    ListBuckets(Vec<usize>),
    /// Returns `Records` for a non-empty prefix of the ranges, leaving out unknown IDs.
    Read(Vec<ReadRange>),
    /// Returns `Records`.
    ReadRunning,
    /// Removes the corrupt files that were set aside, and an image that was not installed.
    FinishMerge,
    /// Returns `Space`.
    CheckSpace,
    Write(Vec<Update>),
    /// Returns `Key` with the newest request that has this idempotency key hash.
    FindKey([u8; 32]),
    /// Returns `Summaries`.
    ListExpired {
        retention_ms: u64,
    },
    /// Returns `Ids` with those that are deleted or unknown.
    ListErased(Vec<RequestId>),
    SaveClock,
    Image(ImageCommand),
}

/// Copies a whole database file to another node. The worker executes these, since they replace the store.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ImageCommand {
    /// Returns `ImagePart`, or `DamagedImage` instead of the last part. No command may write to the store between the
    /// parts of one image.
    Read { offset: u64 },
    /// `bytes` is from `ImagePart`. The node also forwards the command to the first of `next_ranks`, so that no node
    /// sends a part twice.
    Write { offset: u64, bytes: Bytes, next_ranks: Vec<usize> },
    /// Erases the parts that were written.
    Discard,
    /// Replaces the store with its join with the image, if that is whole and can be read. Otherwise it has no effect.
    Install,
}

impl ImageCommand {
    /// Returns the first of `target_ranks`, and the `Write` that reaches all of them through it.
    pub fn create_write(offset: u64, bytes: Bytes, target_ranks: &[usize]) -> Option<(usize, StoreCommand)> {
        let (&rank, next_ranks) = target_ranks.split_first()?;
        Some((rank, StoreCommand::Image(Self::Write { offset, bytes, next_ranks: next_ranks.to_vec() })))
    }

    pub fn create_forwarded_write(&self) -> Option<(usize, StoreCommand)> {
        let Self::Write { offset, bytes, next_ranks } = self else { return None };
        Self::create_write(*offset, bytes.clone(), next_ranks)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum StoreReply {
    Done,
    Space {
        is_nearly_full: bool,
    },
    Digests {
        digests: Vec<u128>,
        file_byte_count: u64,
    },
    Summaries(Vec<Summary>),
    Records(Vec<Update>),
    Key(Option<RequestId>),
    Ids(Vec<RequestId>),
    /// `bytes` is an LZ4 block. Small records shrink by almost half, and the control network limits a copy.
    ImagePart {
        bytes: Bytes,
        is_last: bool,
    },
    DamagedImage,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Row {
    pub summary: Summary,
    /// On this store's clock. `None` for a running or deleted request.
    pub ended_at_ms: Option<i64>,
}

impl Row {
    fn get_age_ms(&self, clock_ms: i64) -> u64 {
        self.ended_at_ms.map_or(0, |ended_at_ms| (clock_ms - ended_at_ms).max(0) as u64)
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub epoch_counter: u64,
    /// The monotonic time for which this store has been open, summed over all processes.
    pub clock_ms: i64,
}

/// Writes are visible at once and durable after `commit_transaction`.
pub(crate) trait Database {
    fn read_metadata(&mut self) -> StoreResult<Metadata>;
    fn read_row(&mut self, id: RequestId) -> StoreResult<Option<Row>>;
    /// Returns the rows in the order of their IDs.
    fn list_bucket(&mut self, bucket: usize) -> StoreResult<Vec<Row>>;
    fn list_running(&mut self) -> StoreResult<Vec<Row>>;
    fn list_ended(&mut self, latest_ms: i64, limit: usize) -> StoreResult<Vec<Row>>;
    fn list_key(&mut self, key_hash: &[u8; 32]) -> StoreResult<Vec<RequestId>>;
    fn read_body(&mut self, id: RequestId) -> StoreResult<Arc<Body>>;
    fn read_tokens(&mut self, id: RequestId) -> StoreResult<Vec<Token>>;
    fn write_row(&mut self, row: &Row) -> StoreResult<()>;
    fn write_body(&mut self, id: RequestId, body: &Arc<Body>) -> StoreResult<()>;
    fn append_tokens(&mut self, id: RequestId, first_index: u32, tokens: &[Token]) -> StoreResult<()>;
    fn erase_content(&mut self, id: RequestId) -> StoreResult<()>;
    fn commit_transaction(&mut self, metadata: Metadata) -> StoreResult<()>;
    /// Returns the size of an image of this database.
    fn get_file_byte_count(&mut self) -> StoreResult<u64>;
    fn is_nearly_full(&mut self) -> StoreResult<bool>;
    fn remove_unused_files(&mut self) -> StoreResult<()>;
}

pub(crate) fn get_bucket(id: RequestId) -> usize {
    (u128::from_be_bytes(id.0) >> (128 - BUCKET_BIT_COUNT)) as usize
}

fn hash_summary(summary: &Summary) -> u128 {
    u128::from_le_bytes(*blake3::hash(&encode_value(summary)).as_bytes().first_chunk().expect("32 bytes hold 16"))
}

/// After an error, the digests may include uncommitted writes, so the store must be opened again.
#[cfg_attr(test, derive(Clone, Serialize))]
pub(crate) struct Store<D> {
    pub database: D,
    metadata: Metadata,
    /// By bucket, the XOR of the hashes of its summaries.
    digests: Vec<u128>,
    is_dirty: bool,
}

impl<D: Database> Store<D> {
    pub fn open(database: D) -> StoreResult<Self> {
        Self::open_with_visitor(database, |_, _, _| Ok(()))
    }

    /// `visit_bucket` gets each bucket with its rows when its digest is known, and may write to that bucket.
    fn open_with_visitor(
        mut database: D,
        mut visit_bucket: impl FnMut(&mut Self, usize, &[Row]) -> StoreResult<()>,
    ) -> StoreResult<Self> {
        let metadata = database.read_metadata()?;
        let mut store = Self { database, metadata, digests: vec![0; BUCKET_COUNT], is_dirty: false };
        for bucket in 0..BUCKET_COUNT {
            let rows = store.database.list_bucket(bucket)?;
            store.digests[bucket] = rows.iter().fold(0, |sum, row| sum ^ hash_summary(&row.summary));
            visit_bucket(&mut store, bucket, &rows)?;
        }
        Ok(store)
    }

    pub fn get_epoch_counter(&self) -> u64 {
        self.metadata.epoch_counter
    }

    pub fn advance_clock(&mut self, elapsed_ms: u64) {
        self.metadata.clock_ms += elapsed_ms as i64;
    }

    /// The reply may be sent only after `commit_commands`.
    pub fn execute_command(&mut self, command: &StoreCommand) -> StoreResult<StoreReply> {
        let into_summaries = |rows: Vec<Row>| rows.into_iter().map(|row| row.summary);
        let clock_ms = self.metadata.clock_ms;
        match command {
            StoreCommand::BeginEpoch { counter } => {
                // The commit also syncs what a killed process had written without syncing.
                self.metadata.epoch_counter = self.metadata.epoch_counter.max(*counter);
                self.is_dirty = true;
                let file_byte_count = self.database.get_file_byte_count()?;
                return Ok(StoreReply::Digests { digests: self.digests.clone(), file_byte_count });
            }
            StoreCommand::ListBuckets(buckets) => {
                let mut summaries = Vec::new();
                for &bucket in buckets {
                    summaries.extend(into_summaries(self.database.list_bucket(bucket)?));
                }
                return Ok(StoreReply::Summaries(summaries));
            }
            StoreCommand::Read(ranges) => return self.read_ranges(ranges).map(StoreReply::Records),
            StoreCommand::ReadRunning => {
                let rows = self.database.list_running()?.into_iter();
                let records = rows.map(|row| read_record(&mut self.database, row, true, clock_ms));
                return records.collect::<StoreResult<_>>().map(StoreReply::Records);
            }
            StoreCommand::FindKey(key_hash) => {
                let mut newest = None;
                for id in self.database.list_key(key_hash)? {
                    newest = newest.max(Some((self.database.read_body(id)?.order, id)));
                }
                return Ok(StoreReply::Key(newest.map(|(_, id)| id)));
            }
            StoreCommand::ListExpired { retention_ms } => {
                let latest_ms = clock_ms.saturating_sub_unsigned(*retention_ms);
                let rows = self.database.list_ended(latest_ms, EXPIRY_BATCH_SIZE)?;
                return Ok(StoreReply::Summaries(into_summaries(rows).collect()));
            }
            StoreCommand::ListErased(ids) => {
                let mut erased_ids = Vec::new();
                for &id in ids {
                    if self.database.read_row(id)?.is_none_or(|row| row.summary.state.is_deleted()) {
                        erased_ids.push(id);
                    }
                }
                return Ok(StoreReply::Ids(erased_ids));
            }
            StoreCommand::CheckSpace => {
                return Ok(StoreReply::Space { is_nearly_full: self.database.is_nearly_full()? });
            }
            StoreCommand::Write(updates) => updates.iter().try_for_each(|update| self.apply_update(update))?,
            StoreCommand::FinishMerge => self.database.remove_unused_files()?,
            StoreCommand::SaveClock => self.is_dirty = true,
            StoreCommand::Image(_) => unreachable!("the worker executes image commands"),
        }
        Ok(StoreReply::Done)
    }

    /// Syncs the effects of all executed commands at once.
    pub fn commit_commands(&mut self) -> StoreResult<()> {
        if std::mem::take(&mut self.is_dirty) { self.database.commit_transaction(self.metadata) } else { Ok(()) }
    }

    fn read_ranges(&mut self, ranges: &[ReadRange]) -> StoreResult<Vec<Update>> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for range in ranges {
            let Some(row) = self.database.read_row(range.id)? else { continue };
            let mut record = read_record(&mut self.database, row, range.includes_body, self.metadata.clock_ms)?;
            record.first_index = range.first_index.min(record.get_end_index());
            record.tokens.drain(..record.first_index as usize);
            byte_count += postcard::serialized_size(&record).unwrap_or(READ_BYTE_LIMIT);
            records.push(record);
            if byte_count >= READ_BYTE_LIMIT {
                break;
            }
        }
        Ok(records)
    }

    /// Joins `update` into its record.
    fn apply_update(&mut self, update: &Update) -> StoreResult<()> {
        let id = update.id;
        let previous = self.database.read_row(id)?;
        let previous_summary = previous.as_ref().map(|row| &row.summary);
        let stored_count = previous_summary.map_or(0, |summary| summary.token_count);
        let offered = Summary { id, state: update.state.clone(), token_count: update.get_end_index() };
        let summary = previous_summary.unwrap_or(&offered).clone().join_with(&offered);
        if previous_summary == Some(&summary) {
            return Ok(());
        }
        if summary.state.is_deleted() {
            self.database.erase_content(id)?;
        } else {
            // The earlier part is missing only if this store has just replaced a corrupt one, which ends the epoch.
            let Some(known_count) = stored_count.checked_sub(update.first_index) else { return Ok(()) };
            if previous.is_none() {
                let Some(body) = &update.body else { return Ok(()) };
                self.database.write_body(id, body)?;
            }
            if summary.token_count > stored_count {
                self.database.append_tokens(id, stored_count, &update.tokens[known_count as usize..])?;
            }
        }
        self.write_summary(previous.as_ref(), summary, update.age_ms)
    }

    /// Replaces the row `previous`, and updates its bucket's digest.
    fn write_summary(&mut self, previous: Option<&Row>, summary: Summary, age_ms: u64) -> StoreResult<()> {
        let ended_at_ms = match previous {
            Some(row) if row.summary.state == summary.state => row.ended_at_ms,
            _ if summary.state.is_running() || summary.state.is_deleted() => None,
            _ => Some(self.metadata.clock_ms.saturating_sub_unsigned(age_ms)),
        };
        self.digests[get_bucket(summary.id)] ^=
            previous.map_or(0, |row| hash_summary(&row.summary)) ^ hash_summary(&summary);
        self.is_dirty = true;
        self.database.write_row(&Row { summary, ended_at_ms })
    }
}

fn read_record(database: &mut impl Database, row: Row, includes_body: bool, clock_ms: i64) -> StoreResult<Update> {
    let age_ms = row.get_age_ms(clock_ms);
    let Summary { id, state, token_count } = row.summary;
    let mut record = Update::from_state(id, state);
    if !record.state.is_deleted() {
        record.age_ms = age_ms;
        record.body = includes_body.then(|| database.read_body(id)).transpose()?;
        record.tokens = database.read_tokens(id)?;
    }
    if record.get_end_index() != token_count {
        return Err(StoreError::Corrupt(format!("{id} has {} of {token_count} tokens", record.tokens.len())));
    }
    Ok(record)
}
