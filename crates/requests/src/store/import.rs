//! Reads the store of a stopped node, and joins two such stores as a merge does for those of running ones.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::files::StoreFiles;
use super::worker::{StoreCounters, StoreWorker};
use super::{BUCKET_COUNT, ReadRange, StoreCommand, StoreError, StoreReply, StoreResult};
use crate::catch_up::list_missing_ranges;
use crate::listing::RequestListing;
use crate::record::{Summary, Update};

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

    /// Returns the saved requests, the newest first.
    pub fn list_requests(&mut self) -> StoreResult<Vec<RequestListing>> {
        let create_listing = |record: &Update| {
            Some(RequestListing::new(record.id, record.body.as_ref()?, &record.state, record.get_end_index()))
        };
        let mut listings = Vec::new();
        for bucket in 0..BUCKET_COUNT {
            let mut ranges = list_missing_ranges(Vec::new(), self.list_summaries(bucket)?);
            while !ranges.is_empty() {
                listings.extend(self.read_next_records(&mut ranges)?.iter().filter_map(create_listing));
            }
        }
        listings.sort_by_key(|listing| std::cmp::Reverse(listing.order));
        Ok(listings)
    }

    /// Makes `is_unmerged_legacy_store` false, so that any group merges this store.
    pub fn permit_merge(&self) -> StoreResult<()> {
        Ok(self.files.clear_legacy_flag()?)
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

/// Adds what the store in `source_directory` has to the one in `target_directory`. See `OfflineStore::open`.
pub fn import_store(source_directory: &Path, target_directory: &Path, retention: Duration) -> StoreResult<()> {
    let mut source = OfflineStore::open(source_directory, retention)?;
    let mut target = OfflineStore::open(target_directory, retention)?;
    // This also moves the token logs into the stores.
    let begin = [StoreCommand::BeginEpoch { counter: source.worker.get_epoch_counter() }];
    source.worker.execute_batch(&begin)?;
    if source.worker.quarantine.require_readable_files().is_err() {
        let message = "the source has an unreadable block and may be the only copy; try again, or start once with the \
                       previous --ranks";
        return Err(StoreError::Io(message.into()));
    }
    target.worker.execute_batch(&begin)?;
    for bucket in 0..BUCKET_COUNT {
        let mut ranges = list_missing_ranges(target.list_summaries(bucket)?, source.list_summaries(bucket)?);
        while !ranges.is_empty() {
            target.worker.execute_batch(&[StoreCommand::Write(source.read_next_records(&mut ranges)?)])?;
        }
    }
    // A larger group may use the source again.
    source.permit_merge()
}
