//! Lists requests by owner and label.
//!
//! The first listing of an epoch reads the leader's store once, a few records per command, so that no write waits long
//! behind it. Confirmed writes keep the result current. Later listings read only the labels that exceed the directory's
//! part of the memory for requests.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;

use super::entry::get_status;
use super::resources::{DiskAccount, count_record_bytes};
use super::{Leader, Pending, RankCall};
use crate::api::RequestId;
use crate::listing::{
    LabelHash, LabelSelection, ListedMetadata, ListingPage, RequestFilter, RequestListing, hash_label,
};
use crate::memory_limits::CallMemoryLimits;
use crate::message::{Message, Operation, ProtocolError};
use crate::record::{Body, State, Update, encode_value};
use crate::store::{BUCKET_COUNT, ReadRange, StoreCommand, StoreReply};

const BUCKETS_PER_COMMAND: usize = 8;
const RECORDS_PER_COMMAND: usize = 8;
/// A page ends after this many requests, whether or not they match.
const PAGE_REQUEST_COUNT: usize = 1024;
/// It also ends once their labels have this size.
const PAGE_LABEL_BYTE_COUNT: usize = 1 << 20;
/// Labels of at most this size always stay in memory.
const MAX_SHORT_LABEL_BYTE_COUNT: usize = 128;
/// Longer ones get at most this fraction of the memory for requests.
const REQUEST_MEMORY_PER_LABEL_BYTE: usize = 8;

struct DirectoryEntry {
    listing: RequestListing,
    /// `Some` if `listing` lacks its labels.
    label_hashes: Option<Box<[LabelHash]>>,
    saved_byte_count: usize,
}

#[derive(Default)]
pub(super) struct Directory {
    listings: BTreeMap<RequestId, DirectoryEntry>,
    /// Of the labels in `listings`.
    label_byte_count: usize,
    max_label_byte_count: usize,
    /// The sums of `DirectoryEntry::saved_byte_count`.
    account_byte_counts: BTreeMap<DiskAccount, usize>,
    /// The first bucket whose rows were not requested yet.
    next_bucket: usize,
    /// The body and the last token of each row that was not read yet.
    unread_ranges: Vec<ReadRange>,
    has_pending_command: bool,
    /// The store is read to its end also without `waiting_calls`.
    is_scan_required: bool,
    waiting_calls: Vec<RankCall>,
    /// The first of `waiting_calls`, which arrived before the pending command was sent.
    covered_call_count: usize,
}

impl Directory {
    fn is_complete(&self) -> bool {
        self.next_bucket == BUCKET_COUNT && self.unread_ranges.is_empty()
    }

    fn create_page(&self, filter: &RequestFilter, after: Option<RequestId>) -> ListingPage {
        let (mut page, mut label_byte_count) = (ListingPage { listings: Vec::new(), continues_after: None }, 0);
        let candidates = (self.listings.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)))
            .filter(|(_, entry)| !filter.is_running_only || entry.listing.status.is_generating());
        for (scanned_count, (&id, DirectoryEntry { listing, label_hashes, .. })) in (1..).zip(candidates) {
            let is_match = match label_hashes {
                Some(hashes) => filter.matches_label_hashes(listing, hashes),
                None => filter.matches_listing(listing),
            };
            if is_match {
                let mut listing = listing.clone();
                if filter.label_selection == LabelSelection::None {
                    listing.metadata.labels.clear();
                }
                page.listings.push(listing);
            }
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
            if let Some(DirectoryEntry { listing, saved_byte_count, .. }) = self.listings.remove(&id) {
                self.label_byte_count -= listing.metadata.labels.len();
                self.replace_saved_bytes(body, saved_byte_count, 0);
            }
            return;
        }
        let token_count = state.limit_token_count(token_count);
        let DirectoryEntry { listing, saved_byte_count, .. } = self.listings.entry(id).or_insert_with(|| {
            let mut listing = RequestListing::new(id, body, state, token_count);
            let byte_count = listing.metadata.labels.len();
            if byte_count <= MAX_SHORT_LABEL_BYTE_COUNT
                || self.label_byte_count + byte_count <= self.max_label_byte_count
            {
                self.label_byte_count += byte_count;
                return DirectoryEntry { listing, label_hashes: None, saved_byte_count: 0 };
            }
            listing.metadata.labels = Bytes::new();
            let hashes = body.request.metadata.labels.iter().map(|(name, value)| hash_label(name, value));
            DirectoryEntry { listing, label_hashes: Some(hashes.collect()), saved_byte_count: 0 }
        });
        let byte_count = count_record_bytes(&body.request, token_count as usize);
        let old_byte_count = std::mem::replace(saved_byte_count, byte_count);
        (listing.status, listing.token_count) = (get_status(state), token_count);
        if state.resuming_key.is_some() {
            let labels =
                std::mem::replace(&mut listing.metadata, ListedMetadata::new(&body.request.metadata, state)).labels;
            listing.metadata.labels = labels;
        }
        self.replace_saved_bytes(body, old_byte_count, byte_count);
    }

    fn replace_saved_bytes(&mut self, body: &Body, old_byte_count: usize, new_byte_count: usize) {
        if old_byte_count != new_byte_count {
            for account in DiskAccount::list_accounts(&body.request) {
                let total = self.account_byte_counts.entry(account).or_default();
                *total = *total + new_byte_count - old_byte_count;
            }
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

    /// Returns the size of the saved requests of `account`. It is a lower bound until the directory has been read.
    pub(super) fn count_account_bytes(&mut self, account: &DiskAccount) -> usize {
        let directory = self.directory.get_or_insert_default();
        let byte_count = directory.account_byte_counts.get(account).copied().unwrap_or(0);
        if !std::mem::replace(&mut directory.is_scan_required, true) && !directory.has_pending_command {
            self.request_directory_rows();
        }
        byte_count
    }

    fn request_directory_rows(&mut self) {
        let directory = self.directory.get_or_insert_default();
        let limits = CallMemoryLimits::new(self.resources.request_byte_count.unwrap_or(usize::MAX));
        directory.max_label_byte_count = limits.request_byte_count / REQUEST_MEMORY_PER_LABEL_BYTE;
        (directory.has_pending_command, directory.covered_call_count) = (true, directory.waiting_calls.len());
        let command = if directory.unread_ranges.is_empty() {
            let first_bucket = directory.next_bucket;
            directory.next_bucket = BUCKET_COUNT.min(first_bucket + BUCKETS_PER_COMMAND);
            StoreCommand::ListBuckets((first_bucket..directory.next_bucket).collect())
        } else {
            StoreCommand::Read(directory.unread_ranges.iter().rev().take(RECORDS_PER_COMMAND).cloned().collect())
        };
        self.replicator.query_store(Pending::Directory, command);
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
        if self.directory.as_ref().is_some_and(|directory| {
            !directory.waiting_calls.is_empty() || directory.is_scan_required && !directory.is_complete()
        }) {
            self.request_directory_rows();
        }
        Ok(())
    }

    fn answer_listing_calls(&mut self) {
        let Some(directory) = &mut self.directory else { return };
        let is_complete = directory.is_complete();
        let is_ready = |call: &mut RankCall| {
            is_complete || matches!(&call.call.operation, Operation::List { filter, .. } if filter.is_running_only)
        };
        let ready_calls = Vec::from_iter(directory.waiting_calls.extract_if(..directory.covered_call_count, is_ready));
        // The store's reply may lack a start, or have an end or a tombstone that is not confirmed yet.
        for entry in self.entries.values() {
            let state = if entry.state.is_running() { &entry.state } else { &entry.confirmed_state };
            directory.update_listing(entry.id, &entry.body, state, entry.released_count as u32);
        }
        let create_page = |call: RankCall| {
            let Operation::List { filter, after } = &call.call.operation else { return None };
            Some((directory.create_page(filter, *after), filter.label_selection, call))
        };
        for (page, label_selection, call) in Vec::from_iter(ready_calls.into_iter().filter_map(create_page)) {
            let unlabeled_listings = (page.listings.iter())
                .filter(|listing| label_selection == LabelSelection::All && listing.metadata.labels.is_empty());
            let create_range =
                |listing: &RequestListing| ReadRange { id: listing.id, includes_body: true, first_index: u32::MAX };
            match Vec::from_iter(unlabeled_listings.map(create_range)) {
                ranges if ranges.is_empty() => self.add_labels(call, page, &[]),
                ranges => self.replicator.query_store(Pending::ReadLabels { call, page }, StoreCommand::Read(ranges)),
            }
        }
    }

    /// Sends `page` with the labels of `records`. Those cover a prefix of its listings without labels, so it may end earlier.
    pub(super) fn add_labels(&mut self, RankCall { rank, call }: RankCall, mut page: ListingPage, records: &[Update]) {
        if let Some(last_id) = records.last().map(|record| record.id)
            && page.listings.iter().any(|listing| listing.id > last_id && listing.metadata.labels.is_empty())
        {
            page.listings.retain(|listing| listing.id <= last_id);
            page.continues_after = Some(last_id);
        }
        for (id, body) in records.iter().filter_map(|record| Some((record.id, record.body.as_ref()?))) {
            if let Ok(index) = page.listings.binary_search_by_key(&id, |listing| listing.id) {
                page.listings[index].metadata.labels = encode_value(&body.request.metadata.labels).into();
            }
        }
        self.replicator.send_message(rank, Message::Listing { call_id: call.call_id, page });
    }
}
