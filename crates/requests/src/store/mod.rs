//! One node's copy of the records. The logic here is independent of SQLite, so that it can be simulated.

pub(crate) mod accounts;
mod cells;
mod checksum_file;
mod command;
mod duplicates;
mod expiry;
pub(crate) mod files;
pub(crate) mod finalization;
mod frame;
pub(crate) mod import;
mod index;
mod join;
mod legacy;
mod listing;
mod lookup;
mod markers;
#[cfg(test)]
pub(crate) mod memory;
mod objects;
mod overwrite;
mod packed;
mod progress;
mod quarantine;
mod row;
mod salvage;
mod scrub;
pub(crate) mod space;
pub(crate) mod sqlite;
mod stored;
#[cfg(test)]
pub(crate) mod tests;
pub(crate) mod token_log;
mod torn_commit;
mod upgrade;
mod verification;
mod vfs;
mod wal;
pub(crate) mod worker;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::command::{ExpiryStep, ImageCommand, ReadRange, RequestOrigin, StoreCommand, StoreReply};
use self::index::RowIndex;
use self::index::keys::IndexKey;
use self::lookup::{LookupKey, list_lookup_keys, list_state_keys};
pub(crate) use self::row::Row;
pub(crate) use self::stored::{encode_summary, encode_tie_breaker};
use crate::api::{Owner, RequestId, Token};
use crate::object::ObjectBody;
use crate::record::{Body, State, Summary, Update};

/// Records are grouped by the leading bits of their IDs, and formation lists only buckets whose digests differ.
pub(crate) const BUCKET_BIT_COUNT: u32 = 10;
pub(crate) const BUCKET_COUNT: usize = 1 << BUCKET_BIT_COUNT;

/// A `Read` reply ends at the first record that exceeds this size, which bounds memory and heartbeat delay.
const READ_BYTE_LIMIT: usize = 1 << 20;
/// Every buffer of a part is below the size from which the allocator maps new memory.
pub(crate) const IMAGE_PART_BYTE_COUNT: usize = 192 << 10;
pub(crate) const EXPIRY_BATCH_SIZE: usize = 256;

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
    #[error(
        "the request store holds an intact value that this program cannot decode ({0}); \
         run the program that wrote it, or start this node with an empty data directory"
    )]
    UnsupportedValue(String),
    /// SQLite does not report the cause, unless it is a full disk.
    #[error("cannot write to the request store: a disk quota is exceeded, or the device has failed")]
    WriteFailed,
    #[error("cannot sync the request store: a disk quota is exceeded, or the device has failed")]
    SyncFailed,
    /// A fault of the program. All nodes execute the same statements, so it must not quarantine a store.
    #[error("an SQL statement of the request store failed: {0}")]
    Sql(String),
    #[error("cannot access the request store: {0}")]
    Io(String),
    #[error(
        "the upgrade of the request store needs about {} MiB of free disk space; free it, or run the previous release \
         and delete requests",
        byte_count.div_ceil(1 << 20)
    )]
    UpgradeNeedsSpace { byte_count: u64 },
    /// The store is intact, but differs from the others until the next merge.
    #[error("a quarantined file has become readable, and its records need a merge")]
    RecordsRecovered,
}

pub(crate) type StoreResult<T> = Result<T, StoreError>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub epoch_counter: u64,
    /// The monotonic time for which this store has been open, summed over all processes.
    pub clock_ms: i64,
    /// The wrapping sum of `hash_id` over all rows. It shows that a row is missing.
    pub id_checksum: u64,
    /// This store has been in a serving group of format 5 or later. Neither an image nor a salvage copies it.
    pub is_merged: bool,
    /// The low half of `Store::compute_digest`. It shows that a row is stale. `None` in format 5 and earlier.
    pub row_checksum: Option<u64>,
    /// A process has not closed the store cleanly, so the write-ahead log may have later commits than the database file.
    pub needs_wal: bool,
    /// Of the entries in the index, or 0 while that is incomplete.
    pub index_version: u32,
    /// Those fields of `RowIndex`.
    pub deletion_checksum: u64,
    pub ended_count: u64,
    /// The XOR of the hashes of all index entries. The database sets this field and the next two.
    pub index_checksum: u64,
    /// A hash of the other fields, by which `checksum_file` names a state of the database.
    pub commit_id: u64,
    pub previous_commit_id: u64,
}

/// Takes the key and the value of an index entry.
pub(crate) type EntryVisitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> StoreResult<()>;

/// Writes are visible at once and durable after `commit_transaction`.
pub(crate) trait Database {
    fn read_metadata(&mut self) -> StoreResult<Metadata>;
    fn read_row(&mut self, id: RequestId) -> StoreResult<Option<Row>>;
    /// Returns the rows in the order of their IDs.
    fn list_bucket(&mut self, bucket: usize) -> StoreResult<Vec<Row>>;
    /// Returns `Corrupt` unless the parts in `bucket` are those that `rows`, its result of `list_bucket`, have counted.
    fn verify_part_counts(&mut self, bucket: usize, rows: &[Row]) -> StoreResult<()>;
    /// The bounds are inclusive.
    fn visit_lookup_entries(
        &mut self,
        bounds: [LookupKey; 2],
        visit: &mut dyn FnMut(LookupKey, RequestId),
    ) -> StoreResult<()>;
    fn read_body(&mut self, id: RequestId) -> StoreResult<Arc<Body>>;
    fn read_tokens(&mut self, id: RequestId) -> StoreResult<Vec<Token>>;
    fn read_object_body(&mut self, id: RequestId) -> StoreResult<ObjectBody>;
    /// Erases a row that has no lookup entry and no content.
    fn remove_row(&mut self, id: RequestId) -> StoreResult<()>;
    /// Also replaces the lookup entries for `previous_keys` with those of `row`.
    fn write_row(&mut self, row: &Row, previous_keys: &[LookupKey]) -> StoreResult<()>;
    /// Returns the number of parts that it wrote, as do the next two.
    fn write_body(&mut self, id: RequestId, body: &Arc<Body>) -> StoreResult<u32>;
    fn append_tokens(&mut self, id: RequestId, first_index: u32, tokens: &[Token]) -> StoreResult<u32>;
    fn write_object_body(&mut self, id: RequestId, body: &ObjectBody) -> StoreResult<u32>;
    /// Erases the body, the tokens and the entries `index_keys`, at the latest by `SqliteDatabase::finish_erasure`.
    fn erase_content(&mut self, row: &Row, index_keys: Vec<IndexKey>) -> StoreResult<()>;
    /// Finds the tombstones that still have content, after the index, which names them, was emptied.
    fn find_unerased_records(&mut self) -> StoreResult<()>;
    fn read_index_entry(&mut self, key: &[u8]) -> StoreResult<Option<Vec<u8>>>;
    /// `None` removes the entry.
    fn write_index_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> StoreResult<()>;
    /// Passes the first `max_count` entries within the inclusive `bounds` to `visit`.
    fn visit_index_entries(&mut self, bounds: &[IndexKey; 2], max_count: usize, visit: EntryVisitor)
    -> StoreResult<()>;
    fn list_index_entries(
        &mut self,
        bounds: &[IndexKey; 2],
        max_count: usize,
    ) -> StoreResult<Vec<(IndexKey, Vec<u8>)>> {
        let mut entries = Vec::new();
        self.visit_index_entries(bounds, max_count, &mut |key, value| {
            entries.push((key.to_vec(), value.to_vec()));
            Ok(())
        })?;
        Ok(entries)
    }
    fn commit_transaction(&mut self, metadata: Metadata) -> StoreResult<()>;
    /// Returns the size of an image of this database.
    fn get_file_byte_count(&mut self) -> StoreResult<u64>;
    fn is_nearly_full(&mut self) -> StoreResult<bool>;
    /// See `StoreFiles::find_scarce_space`.
    fn find_scarce_space(&mut self) -> StoreResult<Option<u64>>;
}

pub(crate) fn get_bucket(id: RequestId) -> usize {
    (u128::from_be_bytes(id.0) >> (128 - BUCKET_BIT_COUNT)) as usize
}

/// Returns the first and the last ID of `bucket`.
fn get_bucket_bounds(bucket: usize) -> [[u8; 16]; 2] {
    let first_id = (bucket as u128) << (128 - BUCKET_BIT_COUNT);
    [first_id, first_id | u128::MAX >> BUCKET_BIT_COUNT].map(u128::to_be_bytes)
}

pub(crate) fn hash_id(id: RequestId) -> u64 {
    let id = u128::from_be_bytes(id.0);
    (id as u64 ^ (id >> 64) as u64) | 1
}

fn hash_summary(summary: &Summary) -> u128 {
    u128::from_le_bytes(*blake3::hash(&encode_summary(summary)).as_bytes().first_chunk().expect("32 bytes hold 16"))
}

/// After an error, the index may include uncommitted writes, so the store must be opened again.
#[cfg_attr(test, derive(Clone, Serialize))]
pub(crate) struct Store<D> {
    pub database: D,
    metadata: Metadata,
    index: RowIndex,
    is_dirty: bool,
}

impl<D: Database> Store<D> {
    fn list_bucket(&mut self, bucket: usize) -> StoreResult<Vec<Row>> {
        let rows = self.database.list_bucket(bucket)?;
        if rows.iter().fold(0, |digest, row| digest ^ hash_summary(&row.summary)) != self.index.digests[bucket] {
            return Err(StoreError::Corrupt(format!(
                "the {} rows of bucket {bucket} do not match its digest",
                rows.len()
            )));
        }
        Ok(rows)
    }

    /// No damaged key hides a row, since the database verifies each page that it reads.
    fn read_row(&mut self, id: RequestId) -> StoreResult<Option<Row>> {
        self.database.read_row(id)
    }

    /// Returns the records that have `key`.
    fn find_requests(&mut self, key: LookupKey) -> StoreResult<Vec<RequestId>> {
        let mut ids = Vec::new();
        self.database.visit_lookup_entries([key; 2], &mut |_, id| ids.push(id)).map(|()| ids)
    }

    fn read_state(&mut self, id: RequestId) -> StoreResult<State> {
        let row = self.read_row(id)?.ok_or_else(|| StoreError::Corrupt(format!("{id} has a body and no row")))?;
        Ok(row.summary.state)
    }

    pub fn get_epoch_counter(&self) -> u64 {
        self.metadata.epoch_counter
    }

    /// Returns a hash of all rows, including uncommitted ones.
    fn compute_digest(&self) -> u128 {
        self.index.digests.iter().fold(0, |digest, bucket_digest| digest ^ bucket_digest)
    }

    pub fn advance_clock(&mut self, elapsed_ms: u64) {
        self.metadata.clock_ms += elapsed_ms as i64;
    }

    /// The reply may be sent only after `commit_commands`.
    pub fn execute_command(&mut self, command: &StoreCommand) -> StoreResult<StoreReply> {
        let clock_ms = self.metadata.clock_ms;
        match command {
            StoreCommand::BeginEpoch { counter } => {
                let reply = self.execute_command(&StoreCommand::GetDigests);
                // The commit also syncs what a killed process had written without syncing.
                self.metadata.epoch_counter = self.metadata.epoch_counter.max(*counter);
                self.is_dirty = true;
                return reply;
            }
            StoreCommand::GetDigests => {
                let file_byte_count = self.database.get_file_byte_count()?;
                return Ok(StoreReply::Digests {
                    retention_ms: 0,
                    saved_retention_ms: self.index.markers.retentions.get_longest_ms(),
                    served_epoch_counter: self.index.markers.retentions.get_served_epoch_counter(),
                    has_unconfirmed_expiry: !self.index.unconfirmed_expiry_ids.is_empty(),
                    digests: self.index.digests.clone(),
                    file_byte_count,
                    has_quarantined_file: false,
                    is_current: false,
                });
            }
            StoreCommand::ListBuckets(buckets) => {
                let mut summaries = Vec::new();
                for &bucket in buckets {
                    summaries.extend(self.list_bucket(bucket)?.into_iter().map(|row| row.summary));
                }
                return Ok(StoreReply::Summaries(summaries));
            }
            StoreCommand::Read(ranges) => return self.read_ranges(ranges).map(StoreReply::Records),
            StoreCommand::ReadRunning => {
                let mut records = Vec::new();
                for id in &self.index.running_ids | &self.index.unfinished_ids {
                    let row = self.read_indexed_row(&id.0)?;
                    records.push(read_record(&mut self.database, row, true, clock_ms)?);
                }
                return Ok(StoreReply::Records(records));
            }
            StoreCommand::FindOrigin(id) => return self.find_origin(*id).map(StoreReply::Origin),
            StoreCommand::FindKey(key_hash) => return self.find_key(key_hash),
            StoreCommand::FindDuplicates { id, owner } => return self.find_duplicates(*id, *owner),
            StoreCommand::InspectMarkers => return self.inspect_markers(),
            StoreCommand::ListDeletionMarkers => {
                return Ok(StoreReply::Ids(
                    self.index.markers.deletion_ids.iter().take(EXPIRY_BATCH_SIZE).copied().collect(),
                ));
            }
            StoreCommand::ListExpired { retention_ms } => {
                let create_record = |row: Row| Update {
                    age_ms: row.get_age_ms(clock_ms),
                    ..Update::from_state(row.summary.id, row.summary.state)
                };
                let rows = [self.list_expired(*retention_ms)?, self.list_expired_objects()?].concat();
                return Ok(StoreReply::Records(rows.into_iter().map(create_record).collect()));
            }
            StoreCommand::ExpireLocally { retention_ms } => {
                return self.expire_requests_locally(*retention_ms).map(StoreReply::Records);
            }
            &StoreCommand::ConfirmExpiries { step, first_id } => {
                return self.confirm_expiries(step, first_id);
            }
            StoreCommand::ExpireStaleCopies { tombstones, retention_ms } => {
                self.expire_stale_copies(tombstones, *retention_ms)?
            }
            StoreCommand::PrepareTombstoneDeletion { filter, first_bucket } => {
                return self.prepare_tombstone_deletion(filter, *first_bucket);
            }
            StoreCommand::ListErased(ids) => {
                let (mut erased_ids, mut ids) = (Vec::new(), ids.clone());
                // Each page of the rows is then read once.
                ids.sort_unstable();
                for id in ids {
                    if self.read_row(id)?.is_none_or(|row| row.summary.state.is_erased()) {
                        erased_ids.push(id);
                    }
                }
                return Ok(StoreReply::Ids(erased_ids));
            }
            StoreCommand::ListUsage(filter) => return self.list_usage(filter).map(StoreReply::Usage),
            StoreCommand::ListRequests { filter, after } => {
                return self.list_requests(filter, *after).map(StoreReply::Listing);
            }
            &StoreCommand::ListObjects { filter, after, page_size } => {
                return self.list_objects(filter, after, page_size).map(StoreReply::Objects);
            }
            StoreCommand::CountAccountBytes(accounts) => {
                let byte_counts = accounts.iter().map(|account| self.count_account_bytes(account));
                return byte_counts.collect::<StoreResult<_>>().map(StoreReply::AccountBytes);
            }
            StoreCommand::CheckSpace { .. } => {
                let is_nearly_full = self.database.is_nearly_full()?;
                return Ok(StoreReply::Space { is_nearly_full, scarce_byte_count: self.database.find_scarce_space()? });
            }
            StoreCommand::Write(updates) => updates.iter().try_for_each(|update| self.apply_update(update))?,
            // The worker has the files.
            StoreCommand::RequireReadableFiles
            | StoreCommand::MaintainQuarantine
            | StoreCommand::ScrubPages
            | StoreCommand::LogTokens(_) => {}
            StoreCommand::EraseQuarantinedFiles => return Ok(StoreReply::QuarantinedFiles { is_erased: true }),
            StoreCommand::FinishMerge => self.remove_retry_markers()?,
            StoreCommand::CompleteUpgrade => self.complete_upgrade()?,
            StoreCommand::SetMerged => self.is_dirty |= !std::mem::replace(&mut self.metadata.is_merged, true),
            StoreCommand::SaveClock => self.is_dirty = true,
            StoreCommand::Image(_) => unreachable!("the worker executes image commands"),
            #[cfg(test)]
            StoreCommand::Panic => panic!("injected in the store"),
        }
        Ok(StoreReply::Done)
    }

    /// Syncs the effects of all executed commands at once.
    pub fn commit_commands(&mut self) -> StoreResult<()> {
        if !std::mem::take(&mut self.is_dirty) {
            return Ok(());
        }
        self.save_index_totals()?;
        self.database.commit_transaction(self.metadata)
    }

    fn read_ranges(&mut self, ranges: &[ReadRange]) -> StoreResult<Vec<Update>> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for range in ranges {
            let Some(row) = self.read_row(range.id)? else { continue };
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

    fn find_origin(&mut self, id: RequestId) -> StoreResult<Option<RequestOrigin>> {
        let record = self.read_ranges(&[ReadRange { id, includes_body: true, first_index: u32::MAX }])?.pop();
        Ok(record.and_then(|record| match (record.body, record.state.header) {
            (Some(body), _) => Some(RequestOrigin { owner: body.request.owner, order: body.order, has_body: true }),
            (None, header) => header.map(|header| RequestOrigin {
                owner: Owner(header.account.owner_hash),
                order: header.order,
                has_body: false,
            }),
        }))
    }

    /// Returns `updates` without those that `apply_update` has skipped, since an earlier part of their record is missing.
    fn select_saved_updates<'a>(&mut self, updates: &'a [Update]) -> StoreResult<Vec<&'a Update>> {
        let mut saved_updates = Vec::new();
        for update in updates {
            let has_tokens =
                |row: Row| row.summary.state.is_erased() || row.summary.token_count >= update.get_end_index();
            if update.get_end_index() == 0 || self.database.read_row(update.id)?.is_some_and(has_tokens) {
                saved_updates.push(update);
            }
        }
        Ok(saved_updates)
    }

    /// Joins `update` into its record.
    fn apply_update(&mut self, update: &Update) -> StoreResult<()> {
        let id = update.id;
        let previous = self.read_row(id)?;
        let previous_summary = previous.as_ref().map(|row| &row.summary);
        let kept_count = previous_summary.and_then(|summary| summary.count_kept_tokens(&update.state));
        let stored_count = kept_count.unwrap_or(0);
        let summary = match update.state.pending_expiry.filter(|_| update.state.is_restorable()) {
            // See `ExpiryStep::Review`.
            Some(pending) if pending.epoch_counter < self.index.markers.retentions.get_served_epoch_counter() => {
                let mut update = update.clone();
                update.state.withdraw_expiry();
                update.apply_to_summary(previous_summary)
            }
            _ => update.apply_to_summary(previous_summary),
        };
        if previous_summary == Some(&summary) {
            return Ok(());
        }
        if summary.state.get_object().is_some() {
            return self.save_object(previous.as_ref(), summary, update);
        }
        let mut row = Row::from_summary(summary);
        if row.summary.state.is_erased() {
            let is_erasure =
                |previous: &&Row| row.summary.state.is_tombstone() && !previous.summary.state.is_tombstone();
            let unerased_row = previous.as_ref().filter(is_erasure);
            unerased_row.into_iter().try_for_each(|row| self.erase_content(row))?;
            row.lookup_keys = list_state_keys(&row.summary.state);
            if row.summary.state.is_restorable() {
                row.max_retention_s = previous.as_ref().and_then(|previous| previous.max_retention_s);
                row.min_retention_s = previous.as_ref().map_or(0, |previous| previous.min_retention_s);
            }
        } else {
            // The earlier part is missing only after a salvage, a local expiry or a failed write. A merge follows each.
            let Some(known_count) = stored_count.checked_sub(update.first_index) else { return Ok(()) };
            match (previous.as_ref().filter(|_| kept_count.is_some()), &update.body) {
                (Some(previous), _) => row = Row { summary: row.summary, ..previous.clone() },
                (None, Some(body)) => {
                    let imported_row = previous.as_ref().filter(|previous| !previous.summary.state.is_erased());
                    imported_row.into_iter().try_for_each(|row| self.erase_content(row))?;
                    (row.part_count, row.lookup_keys) = (self.database.write_body(id, body)?, list_lookup_keys(body));
                    row.copy_request_fields(&body.request);
                    self.index_content(id, body, &[])?;
                }
                (None, None) => return Ok(()),
            }
            if row.summary.token_count > stored_count {
                let tokens = &update.tokens[known_count as usize..];
                row.part_count += self.database.append_tokens(id, stored_count, tokens)?;
                self.index_tokens(&row, tokens)?;
            }
        }
        row.ended_at_ms =
            self.compute_end_time(previous.as_ref(), &row.summary.state, update).filter(|_| row.can_have_age());
        self.save_row(previous.as_ref(), &row)
    }

    /// Returns `Row::ended_at_ms` for `state`, the join of `previous` and `update`.
    fn compute_end_time(&self, previous: Option<&Row>, state: &State, update: &Update) -> Option<i64> {
        let clock_ms = self.metadata.clock_ms;
        let offered_at_ms = clock_ms.saturating_sub_unsigned(update.age_ms);
        let is_offered_write = state.is_same_write(&update.state);
        // The copy has outranked the expiry of another history, whose age is unrelated.
        let outlasts_expiry = update.state.has_expiry() && !state.is_erased() && !is_offered_write;
        match previous {
            // Each age is a lower bound. The tombstone must be due even if this store was closed for a part of the retention.
            Some(previous) if previous.summary.state.is_same_write(state) => {
                match update.is_local_expiry && is_offered_write {
                    true => previous.ended_at_ms.map(|ended_at_ms| ended_at_ms.min(offered_at_ms)),
                    false => previous.ended_at_ms,
                }
            }
            Some(previous) if update.keeps_age || outlasts_expiry => {
                Some(clock_ms.saturating_sub_unsigned(previous.get_age_ms(clock_ms)))
            }
            _ => Some(offered_at_ms),
        }
    }

    fn save_row(&mut self, previous: Option<&Row>, row: &Row) -> StoreResult<()> {
        if previous.is_none() {
            self.metadata.id_checksum = self.metadata.id_checksum.wrapping_add(hash_id(row.summary.id));
        }
        self.index_row(previous, Some(row))?;
        self.is_dirty = true;
        self.database.write_row(row, previous.map_or(&[], |previous| &previous.lookup_keys))
    }
}

fn read_record(database: &mut impl Database, row: Row, includes_body: bool, clock_ms: i64) -> StoreResult<Update> {
    let age_ms = row.get_age_ms(clock_ms);
    let Summary { id, state, token_count } = row.summary;
    let mut record = Update { age_ms, ..Update::from_state(id, state) };
    if !record.state.is_erased() {
        record.body = includes_body.then(|| database.read_body(id)).transpose()?;
        record.tokens = database.read_tokens(id)?;
    } else if includes_body && record.state.has_content() {
        record.object_body = Some(database.read_object_body(id)?);
    }
    if record.get_end_index() != token_count {
        return Err(StoreError::Corrupt(format!("{id} has {} of {token_count} tokens", record.tokens.len())));
    }
    Ok(record)
}
