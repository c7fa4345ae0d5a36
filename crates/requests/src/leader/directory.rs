//! Lists requests by owner and label.
//!
//! The first listing of an epoch reads the leader's store once, a few records per command, so that no write waits long
//! behind it. Confirmed writes keep the result current, and later listings read no record.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::entry::get_status;
use super::{Leader, Pending, RankCall};
use crate::api::RequestId;
use crate::listing::{ListedMetadata, ListingPage, RequestFilter, RequestListing};
use crate::message::{Message, Operation, ProtocolError};
use crate::record::{Body, State};
use crate::store::{BUCKET_COUNT, ReadRange, StoreCommand, StoreReply};

const BUCKETS_PER_COMMAND: usize = 8;
const RECORDS_PER_COMMAND: usize = 8;
/// A page ends after this many requests, whether or not they match.
const PAGE_REQUEST_COUNT: usize = 1024;
/// It also ends once their labels have this size.
const PAGE_LABEL_BYTE_COUNT: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Directory {
    listings: BTreeMap<RequestId, RequestListing>,
    /// The first bucket whose rows were not requested yet.
    next_bucket: usize,
    /// The body and the last token of each row that was not read yet.
    unread_ranges: Vec<ReadRange>,
    has_pending_command: bool,
    waiting_calls: Vec<RankCall>,
    /// The first of `waiting_calls`, which arrived before the pending command was sent.
    covered_call_count: usize,
}

impl Directory {
    fn create_page(&self, filter: &RequestFilter, after: Option<RequestId>) -> ListingPage {
        let (mut page, mut label_byte_count) = (ListingPage { listings: Vec::new(), continues_after: None }, 0);
        let candidates = (self.listings.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)))
            .filter(|(_, listing)| !filter.is_running_only || listing.status.is_generating());
        for (scanned_count, (&id, listing)) in (1..).zip(candidates) {
            page.listings.extend(filter.matches_listing(listing).then(|| listing.clone()));
            label_byte_count += listing.metadata.labels.len();
            if scanned_count == PAGE_REQUEST_COUNT || label_byte_count >= PAGE_LABEL_BYTE_COUNT {
                page.continues_after = Some(id);
                break;
            }
        }
        page
    }

    pub fn update_listing(&mut self, id: RequestId, body: &Body, state: &State, token_count: u32) {
        if state.is_erased() {
            self.listings.remove(&id);
            return;
        }
        let token_count = state.limit_token_count(token_count);
        let listing = self.listings.entry(id).or_insert_with(|| RequestListing::new(id, body, state, token_count));
        (listing.status, listing.token_count) = (get_status(state), token_count);
        if state.resuming_key.is_some() {
            listing.metadata = ListedMetadata::new(&body.request.metadata, state);
        }
    }
}

impl RequestListing {
    pub(crate) fn new(id: RequestId, body: &Body, state: &State, token_count: u32) -> Self {
        Self {
            id,
            owner: body.request.owner,
            metadata: ListedMetadata::new(&body.request.metadata, state),
            order: (body.order.epoch_counter, body.order.sequence),
            status: get_status(state),
            prompt_token_count: body.request.count_prompt_tokens(),
            forced_token_count: body.request.sampling.forced_token_ids.len() as u32,
            token_count,
        }
    }
}

impl Leader {
    /// Even a complete directory answers only after a store command, which follows the lookups of the idempotency keys
    /// of earlier submissions. The listing therefore has every request that reached the leader before it.
    pub(super) fn start_listing(&mut self, call: RankCall) {
        let directory = self.directory.get_or_insert_default();
        directory.waiting_calls.push(call);
        if !directory.has_pending_command {
            self.request_directory_rows();
        }
    }

    fn request_directory_rows(&mut self) {
        let directory = self.directory.get_or_insert_default();
        (directory.has_pending_command, directory.covered_call_count) = (true, directory.waiting_calls.len());
        let command = if directory.unread_ranges.is_empty() {
            let first_bucket = directory.next_bucket;
            directory.next_bucket = BUCKET_COUNT.min(first_bucket + BUCKETS_PER_COMMAND);
            StoreCommand::ListBuckets((first_bucket..directory.next_bucket).collect())
        } else {
            StoreCommand::Read(directory.unread_ranges.iter().rev().take(RECORDS_PER_COMMAND).cloned().collect())
        };
        self.query_store(Pending::Directory, command);
    }

    pub(super) fn continue_directory(&mut self, reply: StoreReply) -> Result<(), ProtocolError> {
        let directory = self.directory.as_mut().ok_or(ProtocolError)?;
        match reply {
            StoreReply::Summaries(summaries) => {
                let live_summaries = summaries.into_iter().filter(|summary| !summary.state.is_erased());
                directory.unread_ranges.extend(live_summaries.map(|summary| ReadRange {
                    id: summary.id,
                    includes_body: true,
                    first_index: summary.token_count.saturating_sub(1),
                }));
            }
            StoreReply::Records(records) => {
                // The reply covers a prefix of the requested IDs, which were taken from the end of `unread_ranges`.
                let last_index = records
                    .last()
                    .and_then(|last| directory.unread_ranges.iter().rposition(|range| range.id == last.id));
                directory.unread_ranges.truncate(last_index.ok_or(ProtocolError)?);
                for mut record in records {
                    record.state.phase = record.get_visible_phase();
                    if let Some(body) = &record.body {
                        directory.update_listing(record.id, body, &record.state, record.get_end_index());
                    }
                }
            }
            _ => return Err(ProtocolError),
        }
        directory.has_pending_command = false;
        self.answer_listing_calls();
        if self.directory.as_ref().is_some_and(|directory| !directory.waiting_calls.is_empty()) {
            self.request_directory_rows();
        }
        Ok(())
    }

    fn answer_listing_calls(&mut self) {
        let Some(directory) = &mut self.directory else { return };
        let is_complete = directory.next_bucket == BUCKET_COUNT && directory.unread_ranges.is_empty();
        let is_ready = |call: &mut RankCall| {
            is_complete || matches!(&call.call.operation, Operation::List { filter, .. } if filter.is_running_only)
        };
        let ready_calls = Vec::from_iter(directory.waiting_calls.extract_if(..directory.covered_call_count, is_ready));
        // The store's reply may lack a start, or have an end or a tombstone that is not confirmed yet.
        for entry in self.entries.values() {
            let state = if entry.state.is_running() { &entry.state } else { &entry.confirmed_state };
            directory.update_listing(entry.id, &entry.body, state, entry.released_count as u32);
        }
        for RankCall { rank, call } in ready_calls {
            let Operation::List { filter, after } = call.operation else { continue };
            self.outbox
                .push((rank, Message::Listing { call_id: call.call_id, page: directory.create_page(&filter, after) }));
        }
    }
}
