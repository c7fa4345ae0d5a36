//! Deletion and expiry, which must also hold when an absent node returns with writes that were never confirmed.

use super::entry::Entry;
use super::{Leader, Pending, RankCall};
use crate::api::{RequestError, RequestId};
use crate::marker::{Marker, get_key_condition};
use crate::message::Operation;
use crate::record::{Phase, Update};
use crate::store::StoreCommand;

/// The first of the two writes of an expiry. Any call that finds it writes the tombstone.
pub(super) const EXPIRED: Phase = Phase::Failed(RequestError::Deleted);

impl Leader {
    /// `markers` are saved together with the tombstone.
    pub(super) fn erase_request(&mut self, id: RequestId, markers: Vec<Update>) {
        // The write cancels the generation first, since a purge spares the pages of a running one.
        self.write_phases_and_markers(vec![(id, Phase::Deleted)], markers);
        self.scheduler.purge_requests(vec![id.0]);
    }

    /// An unacknowledged submission with the same idempotency key has the same text, so it is erased too.
    pub(super) fn delete_request(&mut self, id: RequestId) {
        let Entry { body, state, .. } = &self.entries[&id];
        let marker = body.request.idempotency.as_ref().map(|key| Marker::Deletion {
            epoch_id: self.epoch_id,
            conditions: vec![get_key_condition(&key.key_hash)],
            binding_limit: body.get_binding_counter(state),
        });
        self.erase_request(id, marker.into_iter().map(Marker::into_update).collect());
    }

    /// A tombstone wins every merge. If it reached only one node, it would end a request that the others have resumed.
    pub(super) fn expire_request(&mut self, id: RequestId) {
        let state = &self.entries[&id].state;
        match state.phase {
            Phase::Completed(_) | Phase::Failed(_) if state.version.epoch_counter >= self.counter => {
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
                None => self.answer_absent_request(call, true),
            }
        }
    }

    /// Saves a deletion by owner or label, before the requests that match are deleted one by one.
    pub(super) fn save_deletion(&mut self, call: RankCall) {
        let Operation::SaveDeletion(condition_lists) = &call.call.operation else { return };
        let create_marker = |conditions: &Vec<_>| {
            Marker::Deletion { epoch_id: self.epoch_id, conditions: conditions.clone(), binding_limit: u64::MAX }
                .into_update()
        };
        let command = StoreCommand::Write(condition_lists.iter().map(create_marker).collect());
        let (ticket, awaited_count) = (self.allocate_sequence(), self.node_names.len());
        self.pending.insert(ticket, Pending::SaveDeletion { call, awaited_count });
        self.broadcast_command(ticket, command);
    }
}
