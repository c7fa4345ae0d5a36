//! Copies a member's records to a node outside the group, so that the merge at its return has little left to do.
//!
//! A store may join any copy of a record at any time, so this needs no agreement. It does not make the node caught up:
//! the source keeps changing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::record::{Summary, encode_value};
use crate::service::RequestService;
use crate::store::{BUCKET_COUNT, ReadRange, StoreCommand, StoreError, StoreReply};

/// Small, so that no write of the source's epoch waits long behind one command.
const BUCKETS_PER_QUERY: usize = 8;

/// The commands that another node may run. None of them writes.
#[derive(Serialize, Deserialize)]
enum CatchUpQuery {
    Digests,
    Buckets(Vec<usize>),
    Records(Vec<ReadRange>),
}

/// A connection to a member of the group.
pub trait CopySource {
    /// Returns that member's `RequestService::answer_copy_query`, or the reason for a failure.
    fn exchange_message(&mut self, message: Vec<u8>) -> impl Future<Output = Result<Vec<u8>, String>> + Send;
}

fn create_protocol_error() -> StoreError {
    StoreError::Io("a message of the copy from another node is malformed".into())
}

impl RequestService {
    /// Answers one message of `copy_records`.
    pub async fn answer_copy_query(&self, message: &[u8]) -> Result<Vec<u8>, StoreError> {
        let command = match postcard::from_bytes_exact(message).map_err(|_| create_protocol_error())? {
            CatchUpQuery::Digests => StoreCommand::GetDigests,
            CatchUpQuery::Buckets(buckets) if buckets.iter().all(|&bucket| bucket < BUCKET_COUNT) => {
                StoreCommand::ListBuckets(buckets)
            }
            CatchUpQuery::Buckets(_) => return Err(create_protocol_error()),
            CatchUpQuery::Records(ranges) => StoreCommand::Read(ranges),
        };
        Ok(encode_value(&self.execute_store_command(command).await?))
    }

    /// Saves what a member of the epoch `epoch_counter` has and this node lacks, and returns the number of such records.
    /// Drop the future before `run_epoch` is called.
    pub async fn copy_records(&self, epoch_counter: u64, source: &mut impl CopySource) -> Result<usize, StoreError> {
        let own_reply = self.execute_store_command(StoreCommand::BeginEpoch { counter: epoch_counter }).await?;
        let source_reply = send_query(source, CatchUpQuery::Digests).await?;
        let (StoreReply::Digests { digests: own_digests, .. }, StoreReply::Digests { digests, .. }) =
            (own_reply, source_reply)
        else {
            return Err(create_protocol_error());
        };
        let differing_buckets: Vec<_> =
            (0..own_digests.len()).filter(|&bucket| digests.get(bucket) != Some(&own_digests[bucket])).collect();
        let mut record_count = 0;
        for buckets in differing_buckets.chunks(BUCKETS_PER_QUERY) {
            let own_reply = self.execute_store_command(StoreCommand::ListBuckets(buckets.to_vec())).await?;
            let source_reply = send_query(source, CatchUpQuery::Buckets(buckets.to_vec())).await?;
            let (StoreReply::Summaries(own_summaries), StoreReply::Summaries(summaries)) = (own_reply, source_reply)
            else {
                return Err(create_protocol_error());
            };
            let mut ranges = list_missing_ranges(own_summaries, summaries);
            record_count += ranges.len();
            while !ranges.is_empty() {
                let reply = send_query(source, CatchUpQuery::Records(ranges.clone())).await?;
                let StoreReply::Records(records) = reply else { return Err(create_protocol_error()) };
                let last_index = records.last().and_then(|last| ranges.iter().position(|range| range.id == last.id));
                ranges.drain(..=last_index.ok_or_else(create_protocol_error)?);
                self.execute_store_command(StoreCommand::Write(records)).await?;
            }
        }
        Ok(record_count)
    }
}

async fn send_query(source: &mut impl CopySource, query: CatchUpQuery) -> Result<StoreReply, StoreError> {
    let answer = source.exchange_message(encode_value(&query)).await.map_err(StoreError::Io)?;
    postcard::from_bytes_exact(&answer).map_err(|_| create_protocol_error())
}

pub(crate) fn list_missing_ranges(own_summaries: Vec<Summary>, summaries: Vec<Summary>) -> Vec<ReadRange> {
    let own_summaries: BTreeMap<_, _> = own_summaries.into_iter().map(|summary| (summary.id, summary)).collect();
    let get_range = |summary: Summary| match own_summaries.get(&summary.id) {
        Some(own) if own.includes(&summary) => None,
        own => {
            let kept_count = own.and_then(|own| own.count_kept_tokens(&summary.state));
            Some(ReadRange {
                id: summary.id,
                includes_body: kept_count.is_none(),
                first_index: kept_count.unwrap_or(0),
            })
        }
    };
    summaries.into_iter().filter_map(get_range).collect()
}
