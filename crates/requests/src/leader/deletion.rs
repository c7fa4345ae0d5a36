//! Deletion and expiry, which must also hold when an absent node returns with writes that were never confirmed.

use super::entry::Entry;
use super::{BACKGROUND_CORRELATION_ID, BACKUP_INTERVAL, Leader, Pending};
use crate::api::{RequestError, RequestId};
use crate::message::Operation;
use crate::record::{Phase, State, Update};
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

    /// Answers the calls that waited for the tombstone of `entry`. One deletion first looks for a duplicate.
    pub(super) fn finish_deletion(&mut self, entry: Entry) {
        let mut duplicate_query = entry.body.request.idempotency.as_ref().map(|key| StoreCommand::FindDuplicate {
            key_hash: key.key_hash,
            binding_limit: entry.deleted_binding_counter,
        });
        for call in entry.deferred_calls {
            match duplicate_query.take_if(|_| matches!(call.call.operation, Operation::Delete)) {
                Some(command) => self.query_store(Pending::FindDuplicate(call), command),
                None => self.reply_not_found(call, None),
            }
        }
    }
}
