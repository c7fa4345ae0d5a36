//! Lists requests by owner and label: one page of the leader's store, corrected by the entries in memory.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use super::{Leader, Pending, RankCall};
use crate::listing::{ListingPage, ListingPosition, RequestListing};
use crate::message::{Message, Operation, ProtocolError};
use crate::store::StoreCommand;

impl Leader {
    /// Even a listing of running requests sends a store command, which follows the lookups of the idempotency keys of
    /// earlier submissions. The listing therefore has every request that reached the leader before it.
    pub(super) fn start_listing(&mut self, call: RankCall) {
        let Operation::List { filter, after } = &call.call.operation else { return };
        let command = StoreCommand::ListRequests { filter: Arc::clone(filter), after: *after };
        self.replicator.query_store(Pending::ListRequests(call), command);
    }

    /// The store's `page` may lack a start, or have an end or a tombstone that is not confirmed yet.
    pub(super) fn finish_listing(
        &mut self,
        RankCall { rank, call }: RankCall,
        page: ListingPage,
    ) -> Result<(), ProtocolError> {
        let Operation::List { filter, after } = &call.operation else { return Err(ProtocolError) };
        let bounds = (
            after.map_or(Bound::Unbounded, Bound::Excluded),
            page.continues_after.map_or(Bound::Unbounded, Bound::Included),
        );
        let mut listings = BTreeMap::from_iter(
            page.listings.into_iter().map(|listing| (ListingPosition::from_listing(&listing), listing)),
        );
        for entry in
            self.entries.values().filter(|entry| filter.owner.is_none_or(|owner| owner == entry.body.request.owner))
        {
            let position = ListingPosition::from_body(entry.id, &entry.body);
            if !bounds.contains(&position) {
                continue;
            }
            let state = if entry.state.is_running() { &entry.state } else { &entry.confirmed_state };
            let listing =
                RequestListing::new(entry.id, &entry.body, state, state.limit_token_count(entry.released_count as u32));
            let has_status = !state.is_erased() && (!filter.is_running_only || listing.status.is_generating());
            if has_status && filter.matches_listing(&listing) {
                listings.insert(position, listing);
            } else {
                listings.remove(&position);
            }
        }
        let page = ListingPage::from_matches(filter, listings.into_values(), page.continues_after);
        self.replicator.send_message(rank, Message::Listing { call_id: call.call_id, page });
        Ok(())
    }
}
