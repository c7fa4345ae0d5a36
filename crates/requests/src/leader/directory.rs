//! Lists requests by owner and label.
//!
//! The first listing of an epoch reads the leader's store once, a few records per command, so that no write waits long
//! behind it. Confirmed writes keep the result current, and later listings read no record.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::entry::get_status;
use super::{Leader, Pending, RankCall};
use crate::api::RequestId;
use crate::listing::{ListingPage, RequestListing};
use crate::message::{Message, Operation, ProtocolError};
use crate::record::{Body, State};
use crate::store::{BUCKET_COUNT, ReadRange, StoreCommand, StoreReply};

const BUCKETS_PER_COMMAND: usize = 8;
const RECORDS_PER_COMMAND: usize = 8;
/// A page ends after this many requests, whether or not they match.
const PAGE_REQUEST_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct Directory {
    listings: BTreeMap<RequestId, RequestListing>,
    /// The first bucket whose rows were not requested yet.
    next_bucket: usize,
    /// Rows whose bodies were not read yet.
    unread_ids: Vec<RequestId>,
    /// One store command is pending while this is not empty.
    waiting_calls: Vec<RankCall>,
}

impl Directory {
    pub fn update_listing(&mut self, id: RequestId, body: &Body, state: &State, token_count: u32) {
        if state.is_deleted() {
            self.listings.remove(&id);
            return;
        }
        let listing = RequestListing {
            id,
            owner: body.request.owner,
            metadata: body.request.metadata.clone(),
            order: (body.order.epoch_counter, body.order.sequence),
            status: get_status(state),
            prompt_token_count: body.request.prompt.len() as u32,
            token_count,
        };
        self.listings.insert(id, listing);
    }
}

impl Leader {
    /// Even a complete directory answers only after a store command, which follows the lookups of the idempotency keys
    /// of earlier submissions. The listing therefore has every request that reached the leader before it.
    pub(super) fn start_listing(&mut self, call: RankCall) {
        let waiting_calls = &mut self.directory.get_or_insert_default().waiting_calls;
        waiting_calls.push(call);
        if waiting_calls.len() == 1 {
            self.request_directory_rows();
        }
    }

    fn request_directory_rows(&mut self) {
        let directory = self.directory.get_or_insert_default();
        let first_bucket = directory.next_bucket;
        directory.next_bucket = BUCKET_COUNT.min(first_bucket + BUCKETS_PER_COMMAND);
        let command = StoreCommand::ListBuckets((first_bucket..directory.next_bucket).collect());
        self.query_store(Pending::Directory, command);
    }

    pub(super) fn continue_directory(&mut self, reply: StoreReply) -> Result<(), ProtocolError> {
        let directory = self.directory.as_mut().ok_or(ProtocolError)?;
        match reply {
            StoreReply::Summaries(summaries) => {
                let live_summaries = summaries.into_iter().filter(|summary| !summary.state.is_deleted());
                directory.unread_ids.extend(live_summaries.map(|summary| summary.id));
            }
            StoreReply::Records(records) => {
                // The reply covers a prefix of the requested IDs, which were taken from the end of `unread_ids`.
                let last_index =
                    records.last().and_then(|last| directory.unread_ids.iter().rposition(|id| *id == last.id));
                directory.unread_ids.truncate(last_index.ok_or(ProtocolError)?);
                for record in &records {
                    if let Some(body) = &record.body {
                        directory.update_listing(record.id, body, &record.state, record.get_end_index());
                    }
                }
            }
            _ => return Err(ProtocolError),
        }
        if !directory.unread_ids.is_empty() {
            let ids = directory.unread_ids.iter().rev().take(RECORDS_PER_COMMAND);
            let ranges = ids.map(|&id| ReadRange { id, includes_body: true, first_index: u32::MAX }).collect();
            self.query_store(Pending::Directory, StoreCommand::Read(ranges));
        } else if directory.next_bucket < BUCKET_COUNT {
            self.request_directory_rows();
        } else {
            self.answer_listing_calls();
        }
        Ok(())
    }

    fn answer_listing_calls(&mut self) {
        let Some(directory) = &mut self.directory else { return };
        // These may be newer than the store's reply, or not be confirmed yet.
        for entry in self.entries.values().filter(|entry| entry.state.is_running()) {
            directory.update_listing(entry.id, &entry.body, &entry.state, entry.released_count as u32);
        }
        for RankCall { rank, call } in std::mem::take(&mut directory.waiting_calls) {
            let Operation::List { filter, after } = call.operation else { continue };
            let mut rest =
                directory.listings.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
            let scanned: Vec<_> = rest.by_ref().take(PAGE_REQUEST_COUNT).map(|(_, listing)| listing).collect();
            let page = ListingPage {
                continues_after: rest.next().and(scanned.last()).map(|listing| listing.id),
                listings: scanned.into_iter().filter(|listing| filter.matches_listing(listing)).cloned().collect(),
            };
            self.outbox.push((rank, Message::Listing { call_id: call.call_id, page }));
        }
    }
}
