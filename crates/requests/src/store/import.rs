//! Joins two stores of stopped nodes, as a merge does for those of running ones.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use super::files::StoreFiles;
use super::worker::StoreWorker;
use super::{BUCKET_COUNT, StoreCommand, StoreError, StoreReply, StoreResult};
use crate::catch_up::list_missing_ranges;

/// Adds what the store in `source_directory` has to the one in `target_directory`. No process may use either.
/// `retention` is the configured `RequestOptions::retention`, which the upgrade of an older store needs.
pub fn import_store(source_directory: &Path, target_directory: &Path, retention: Duration) -> StoreResult<()> {
    let [source_files, target_files] =
        [source_directory, target_directory].map(|directory| StoreFiles { retention, ..StoreFiles::new(directory) });
    let mut source = StoreWorker::open(source_files, Arc::default())?;
    let mut target = StoreWorker::open(target_files, Arc::default())?;
    // This also moves the token logs into the stores.
    let begin = [StoreCommand::BeginEpoch { counter: source.get_epoch_counter() }];
    source.execute_batch(&begin)?;
    if source.quarantine.require_readable_files().is_err() {
        let message = "the source has an unreadable block and may be the only copy; try again, or start once with the \
                       previous --ranks";
        return Err(StoreError::Io(message.into()));
    }
    target.execute_batch(&begin)?;
    for bucket in 0..BUCKET_COUNT {
        let list_summaries = |worker: &mut StoreWorker| {
            let reply = worker.execute_batch(&[StoreCommand::ListBuckets(vec![bucket])])?.pop();
            let Some(StoreReply::Summaries(summaries)) = reply else { unreachable!("ListBuckets returns Summaries") };
            StoreResult::Ok(summaries)
        };
        let mut ranges = list_missing_ranges(list_summaries(&mut target)?, list_summaries(&mut source)?);
        while !ranges.is_empty() {
            let reply = source.execute_batch(&[StoreCommand::Read(ranges.clone())])?.pop();
            let Some(StoreReply::Records(records)) = reply else { unreachable!("Read returns Records") };
            ranges.drain(..records.len());
            target.execute_batch(&[StoreCommand::Write(records)])?;
        }
    }
    Ok(())
}
