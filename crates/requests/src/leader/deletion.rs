//! Deletion and expiry, which must also hold when an absent node returns with writes that were never confirmed.

use super::entry::Entry;
use super::{BACKGROUND_CORRELATION_ID, BACKUP_INTERVAL, Leader, Pending, RankCall};
use crate::api::{RequestError, RequestId};
use crate::marker::{Condition, Marker, get_key_condition};
use crate::message::Operation;
use crate::record::{Phase, State, Update};
use crate::store::StoreCommand;

/// The first of the two writes of an expiry. Any call that finds it writes the tombstone.
pub(super) const EXPIRED: Phase = Phase::Failed(RequestError::Deleted);

impl Leader {
    /// `markers` are saved together with the tombstone.
    pub(super) fn erase_request(&mut self, id: RequestId, markers: Vec<Update>) {
        // The write cancels the generation first, since a purge skips the pages of a running one.
        self.write_phases_and_markers(vec![(id, Phase::Deleted)], markers);
        self.scheduler.purge_requests(vec![id.0]);
    }

    /// An unacknowledged submission with the same idempotency key has the same text, so it is erased too.
    pub(super) fn delete_request(&mut self, id: RequestId) {
        let Entry { body, state, .. } = &self.entries[&id];
        let condition = body.request.idempotency.as_ref().map(|key| get_key_condition(&key.key_hash));
        let binding_limit = body.get_binding_counter(state);
        let marker = condition.map(|condition| self.create_deletion_marker(vec![condition], binding_limit));
        self.erase_request(id, Vec::from_iter(marker));
    }

    fn create_deletion_marker(&mut self, conditions: Vec<Condition>, binding_limit: u64) -> Update {
        if self.epoch.is_full {
            return self.create_unconfirmed_marker();
        }
        let id_source = ("deletion", self.epoch.id, self.allocate_sequence());
        Marker::Deletion { epoch_id: self.epoch.id, conditions, binding_limit }.into_update_with_id(&id_source)
    }

    fn create_unconfirmed_marker(&self) -> Update {
        Marker::Unconfirmed { epoch_id: self.epoch.id, epoch_counter: self.epoch.counter }.into_update()
    }

    /// Erases the hashes of the markers `ids`, which this full epoch has applied to the requests of every node.
    pub(super) fn replace_deletion_markers(&mut self, ids: Vec<RequestId>) {
        if ids.is_empty() {
            return;
        }
        // There may be more markers than one batch.
        self.next_expiry_at = self.now + BACKUP_INTERVAL;
        let tombstones = ids.into_iter().map(|id| Update::from_state(id, State::TOMBSTONE));
        let updates = tombstones.chain([self.create_unconfirmed_marker()]).collect();
        self.broadcast_command(BACKGROUND_CORRELATION_ID, StoreCommand::Write(updates));
    }

    /// A tombstone wins every merge. If it reached only one node, it would end a request that the others have resumed.
    pub(super) fn expire_request(&mut self, id: RequestId) {
        let state = &self.entries[&id].state;
        match state.phase {
            Phase::Completed(_) | Phase::Failed(_) if state.version.epoch_counter >= self.epoch.counter => {
                self.erase_request(id, Vec::new());
            }
            _ => self.write_phase(id, EXPIRED),
        }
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
                None => self.reply_not_found(call, true),
            }
        }
    }

    /// Saves a deletion by owner or label, before the requests that match are deleted one by one.
    pub(super) fn save_deletion(&mut self, call: RankCall) {
        let Operation::SaveDeletion(condition_lists) = &call.call.operation else { return };
        let create_marker = |conditions: &Vec<_>| self.create_deletion_marker(conditions.clone(), u64::MAX);
        let command = StoreCommand::Write(condition_lists.iter().map(create_marker).collect());
        let (correlation_id, awaited_count) = (self.allocate_sequence(), self.node_names.len());
        self.pending.insert(correlation_id, Pending::SaveDeletion { call, awaited_count });
        self.broadcast_command(correlation_id, command);
    }
}
