//! Reads the store of a stopped node, and joins two such stores as a merge does for those of running ones.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::files::StoreFiles;
use super::worker::{StoreCounters, StoreWorker};
use super::{BUCKET_COUNT, ReadRange, StoreCommand, StoreError, StoreReply, StoreResult};
use crate::catch_up::list_missing_ranges;
use crate::listing::RequestListing;
use crate::marker::Marker;
use crate::record::{Body, Phase, Provenance, State, Summary, Update, Version};

/// A subdirectory of the data directory, for a temporary store.
const TEMPORARY_DIRECTORY_NAME: &str = "requests.import";

/// A store that no other process uses.
pub struct OfflineStore {
    files: StoreFiles,
    counters: Arc<StoreCounters>,
    worker: StoreWorker,
}

impl OfflineStore {
    /// `retention` is the configured `RequestOptions::retention`, which the upgrade of an older store needs.
    pub fn open(directory: &Path, retention: Duration) -> StoreResult<Self> {
        let (files, counters) = (StoreFiles { retention, ..StoreFiles::new(directory) }, Arc::default());
        Ok(Self { worker: StoreWorker::open(files.clone(), Arc::clone(&counters))?, files, counters })
    }

    /// See `RequestService::is_upgrade_complete`.
    pub fn is_upgrade_complete(&self) -> bool {
        self.counters.is_upgrade_complete.load(Ordering::Relaxed)
    }

    /// Returns the saved requests in `directory`, the newest first. It reads a copy, since `open` upgrades a store.
    pub fn review_requests(directory: &Path, retention: Duration) -> StoreResult<Vec<RequestListing>> {
        use_temporary_store(directory, |copy| {
            StoreFiles::new(directory).copy_files(&copy.directory)?;
            Self::open(&copy.directory, retention)?.visit_requests(|_| Ok(()))
        })
    }

    /// Replaces the store in `directory` with one that has only the requests of `review_requests`, and returns those.
    /// A merge then adds them to a group, and erases none of the group's own: the store has no tombstone, and no marker
    /// except a `Marker::ImportedDeletion` for each deletion.
    pub fn extract_requests(directory: &Path, retention: Duration) -> StoreResult<Vec<RequestListing>> {
        use_temporary_store(directory, |target_files| {
            let (mut source, mut target) =
                (Self::open(directory, retention)?, Self::open(&target_files.directory, retention)?);
            source.complete_records()?;
            let listings = source.visit_requests(|records| {
                let command = StoreCommand::Write(records.into_iter().map(convert_to_import).collect());
                target.worker.execute_batch(&[command]).map(drop)
            })?;
            for bucket in 0..BUCKET_COUNT {
                let markers = Vec::from_iter(source.list_summaries(bucket)?.iter().filter_map(create_deletion_marker));
                target.worker.execute_batch(&[StoreCommand::Write(markers)])?;
            }
            let files = source.files.clone();
            drop((source, target));
            files.replace_databases(target_files)?;
            Ok(listings)
        })
    }

    /// Makes `is_unmerged_legacy_store` false for `directory`, so that any group merges its store.
    pub fn permit_merge(directory: &Path) -> StoreResult<()> {
        Ok(StoreFiles::new(directory).clear_legacy_flag()?)
    }

    /// Moves the token logs into the store. Fails if an unreadable block may hide a record.
    fn complete_records(&mut self) -> StoreResult<()> {
        self.worker.execute_batch(&[StoreCommand::BeginEpoch { counter: self.worker.get_epoch_counter() }])?;
        let message = "the source has an unreadable block and may be the only copy; try again, or for `caldera up`, start \
                       once with the previous --ranks";
        self.worker.quarantine.require_readable_files().map_err(|_| StoreError::Io(message.into()))
    }

    /// Passes the records that have content to `visit_batch`, and returns their listings, the newest first.
    fn visit_requests(
        &mut self,
        mut visit_batch: impl FnMut(Vec<Update>) -> StoreResult<()>,
    ) -> StoreResult<Vec<RequestListing>> {
        let create_listing = |record: &Update| {
            Some(RequestListing::new(record.id, record.body.as_ref()?, &record.state, record.get_end_index()))
        };
        let mut listings = Vec::new();
        for bucket in 0..BUCKET_COUNT {
            let mut summaries = self.list_summaries(bucket)?;
            summaries.retain(|summary| !summary.state.is_erased());
            let mut ranges = list_missing_ranges(Vec::new(), summaries);
            while !ranges.is_empty() {
                let records = self.read_next_records(&mut ranges)?;
                listings.extend(records.iter().filter_map(create_listing));
                visit_batch(records)?;
            }
        }
        listings.sort_by_key(|listing| std::cmp::Reverse(listing.order));
        Ok(listings)
    }

    fn list_summaries(&mut self, bucket: usize) -> StoreResult<Vec<Summary>> {
        let reply = self.worker.execute_batch(&[StoreCommand::ListBuckets(vec![bucket])])?.pop();
        let Some(StoreReply::Summaries(summaries)) = reply else { unreachable!("ListBuckets returns Summaries") };
        Ok(summaries)
    }

    /// Removes the ranges of the returned records from `ranges`.
    fn read_next_records(&mut self, ranges: &mut Vec<ReadRange>) -> StoreResult<Vec<Update>> {
        let reply = self.worker.execute_batch(&[StoreCommand::Read(ranges.clone())])?.pop();
        let Some(StoreReply::Records(records)) = reply else { unreachable!("Read returns Records") };
        ranges.drain(..records.len());
        Ok(records)
    }
}

/// Returns whether `directory` has a store. After a crash during its replacement, it has only a quarantined database.
pub fn has_request_store(directory: &Path) -> bool {
    let files = StoreFiles::new(directory);
    files.get_database_path().exists() || files.list_quarantined_databases().is_ok_and(|paths| !paths.is_empty())
}

/// Erases the temporary store that an interrupted import has left in `directory`, if any.
pub(crate) fn erase_temporary_store(directory: &Path) -> StoreResult<()> {
    let files = StoreFiles::new(&directory.join(TEMPORARY_DIRECTORY_NAME));
    if files.directory.try_exists()? {
        files.erase_directory()?;
    }
    Ok(())
}

/// Calls `use_files` with an empty subdirectory of `directory`, which it erases afterwards.
fn use_temporary_store<T>(directory: &Path, use_files: impl FnOnce(&StoreFiles) -> StoreResult<T>) -> StoreResult<T> {
    erase_temporary_store(directory)?;
    let files = StoreFiles::new(&directory.join(TEMPORARY_DIRECTORY_NAME));
    fs::DirBuilder::new().mode(0o700).create(&files.directory)?;
    let result = use_files(&files);
    files.erase_directory()?;
    result
}

/// Returns a `Marker::ImportedDeletion` if `summary` is a deletion, or such a marker from an earlier import.
fn create_deletion_marker(Summary { id, state, .. }: &Summary) -> Option<Update> {
    let request_id = match state.phase {
        Phase::Marker(Marker::ImportedDeletion { request_id }) => request_id,
        // A provisional tombstone is a rejection, which loses to an acknowledged copy.
        _ if state.is_deleted || state.is_deletion() && !state.is_provisional => id.0,
        _ => return None,
    };
    Some(Marker::ImportedDeletion { request_id }.into_update())
}

/// Puts `record` in epoch 0, since another installation's epoch counters say nothing about the group's. So the group's own
/// request with the same idempotency key prevails.
pub(crate) fn convert_to_import(record: Update) -> Update {
    let reset_body = |body: &Arc<Body>| {
        // This keeps the order among the imported requests.
        let sequence = (body.get_binding_counter(&record.state) << 32).wrapping_add(body.order.sequence);
        Arc::new(Body { request: Arc::clone(&body.request), order: Version { epoch_counter: 0, sequence }, ..**body })
    };
    let body = record.body.as_ref().map(reset_body);
    let (version, provenance) = (Version::default(), Provenance::Imported);
    Update { body, state: State { version, provenance, retry_epoch_counter: 0, ..record.state }, ..record }
}

/// Adds what the store in `source_directory` has to the one in `target_directory`. See `OfflineStore::open`.
pub fn import_store(source_directory: &Path, target_directory: &Path, retention: Duration) -> StoreResult<()> {
    erase_temporary_store(source_directory)?;
    let mut source = OfflineStore::open(source_directory, retention)?;
    let mut target = OfflineStore::open(target_directory, retention)?;
    source.complete_records()?;
    target.worker.execute_batch(&[StoreCommand::BeginEpoch { counter: source.worker.get_epoch_counter() }])?;
    for bucket in 0..BUCKET_COUNT {
        let mut ranges = list_missing_ranges(target.list_summaries(bucket)?, source.list_summaries(bucket)?);
        while !ranges.is_empty() {
            target.worker.execute_batch(&[StoreCommand::Write(source.read_next_records(&mut ranges)?)])?;
        }
    }
    // A larger group may use the source again.
    OfflineStore::permit_merge(source_directory)
}
