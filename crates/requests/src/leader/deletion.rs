//! Deletion and expiry, which must also hold when an absent node returns with writes that were never confirmed.

use super::{BACKGROUND_CORRELATION_ID, BACKUP_INTERVAL, Leader, Pending, RankCall};
use crate::api::{RequestError, RequestId};
use crate::marker::Marker;
use crate::record::{Phase, State, Update, Version};
use crate::store::StoreCommand;

/// The first of the two writes of a deletion, an expiry or the rejection of a provisional request. Any call that finds it
/// writes the tombstone, and so does the next check for expired requests.
///
/// A tombstone wins every merge, so it is written only once every member would write it too. Otherwise one that reached
/// only one node would end a request that the others have resumed, and their usage marker would not count that request.
pub(super) const EXPIRED: Phase = Phase::Failed(RequestError::Deleted);

impl Leader {
    pub(super) fn erase_request(&mut self, id: RequestId) {
        // The write cancels the generation first, since a purge skips the pages of a running one.
        self.write_phases(vec![(id, Phase::Deleted)]);
        self.scheduler.purge_requests(vec![id.0]);
    }

    /// Each store executes commands in order, so no deletion of a full epoch saves a `Marker::DeletedRetry`.
    pub(super) fn complete_upgrade(&mut self) {
        if self.epoch.is_full {
            self.broadcast_command(BACKGROUND_CORRELATION_ID, StoreCommand::CompleteUpgrade);
        }
    }

    /// Erases the hashes of the markers `ids`, which this full epoch has applied to the requests of every node.
    pub(super) fn replace_deletion_markers(&mut self, ids: Vec<RequestId>) {
        if ids.is_empty() {
            return;
        }
        // There may be more markers than one batch.
        self.next_expiry_at = self.now + BACKUP_INTERVAL;
        let tombstones = ids.into_iter().map(|id| Update::from_state(id, State::TOMBSTONE));
        self.broadcast_command(BACKGROUND_CORRELATION_ID, StoreCommand::Write(tombstones.collect()));
    }

    /// A deletion erases the duplicates of its request first, so that a repetition after a crash still finds them.
    pub(super) fn start_deletion(&mut self, call: RankCall) {
        let (id, owner) = (call.call.request_id, call.call.owner);
        if self
            .entries
            .get(&id)
            .is_some_and(|entry| entry.body.request.idempotency.is_none() && entry.state.released_count.is_some())
        {
            return self.route_call(call);
        }
        self.query_store(Pending::FindDuplicates(call), StoreCommand::FindDuplicates { id, owner });
    }

    /// Takes the fields of `StoreReply::Duplicates`.
    pub(super) fn delete_duplicates(&mut self, call: RankCall, ids: Vec<RequestId>, marker_ids: Vec<RequestId>) {
        if !ids.is_empty() {
            self.duplicate_ids.insert(call.get_key(), ids);
            return self.continue_deletion(call);
        }
        for marker_id in marker_ids {
            // Each store executes commands in order, so the confirmation of the tombstone covers this write.
            let version = Version { epoch_counter: self.epoch.counter, sequence: 0 };
            let state = State::new(version, Phase::Marker(Marker::DeletedRetry { epoch_id: self.epoch.id }));
            let command = StoreCommand::Write(vec![Update::from_state(marker_id, state)]);
            self.broadcast_command(BACKGROUND_CORRELATION_ID, command);
        }
        self.route_call(call);
    }

    /// Routes `call` to its last remaining duplicate, or else starts it again.
    pub(super) fn continue_deletion(&mut self, call: RankCall) {
        match self.duplicate_ids.get_mut(&call.get_key()).and_then(Vec::pop) {
            Some(id) => self.route_call_to(id, call),
            None => {
                self.duplicate_ids.remove(&call.get_key());
                self.start_deletion(call);
            }
        }
    }
}
