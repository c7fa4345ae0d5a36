//! Finds the requests whose retention has ended. A backlog expires batch after batch, and other writes run in between.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{BACKUP_INTERVAL, Leader, Pending};
use crate::api::RequestId;
use crate::message::{LEADER_RANK, Operation};
use crate::record::Update;
use crate::retention::compute_expiry_interval;
use crate::store::{EXPIRY_BATCH_SIZE, StoreCommand};

#[derive(Default)]
pub(super) struct Expiry {
    /// Of the next search.
    pub due_at: Duration,
    /// The requests of the latest batch that are not yet erased, if that was full.
    remaining_ids: BTreeSet<RequestId>,
    /// The member whose store has listed that batch.
    rank: usize,
}

impl Leader {
    pub(super) fn start_expiry_if_due(&mut self) {
        if self.now < self.expiry.due_at {
            return;
        }
        self.expiry.due_at = self.now + compute_expiry_interval(self.settings.options.retention);
        self.replicator.broadcast_command(StoreCommand::SaveClock);
        self.query_expired_requests(LEADER_RANK);
        if self.epoch.is_full {
            self.replicator.query_store(Pending::ListDeletionMarkers, StoreCommand::ListDeletionMarkers);
        }
    }

    /// Each store's clock lacks the time in which that store was not open. So every age is a lower bound, and a request
    /// has expired as soon as one node says so.
    fn query_expired_requests(&mut self, rank: usize) {
        let retention_ms = self.retentions.get_longest_ms();
        self.replicator.query_rank(rank, Pending::ListExpired { rank }, StoreCommand::ListExpired { retention_ms });
    }

    /// Takes the reply of the member `rank` to `StoreCommand::ListExpired`.
    pub(super) fn expire_records(&mut self, rank: usize, records: Vec<Update>) {
        let (mut objects, records): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|record| record.state.get_object().is_some());
        // An epoch that may lack writes may lack a hold.
        objects.retain(|_| !self.epoch.may_lack_writes);
        if !records.is_empty() || !objects.is_empty() {
            // A request of this batch may be resumed instead, and `continue_expiry` then never starts the next one.
            self.expiry.due_at = self.now + BACKUP_INTERVAL;
        } else if rank + 1 < self.node_names.len() {
            self.query_expired_requests(rank + 1);
        }
        self.expire_objects(objects);
        if records.len() >= EXPIRY_BATCH_SIZE {
            (self.expiry.remaining_ids, self.expiry.rank) = (records.iter().map(|record| record.id).collect(), rank);
        }
        for Update { id, state, age_ms, .. } in records {
            self.route_own_call(id, Operation::Expire { version: state.version, age_ms });
        }
    }

    /// Called when the erasure of `id` is confirmed.
    pub(super) fn continue_expiry(&mut self, id: RequestId) {
        if self.expiry.remaining_ids.remove(&id) && self.expiry.remaining_ids.is_empty() {
            self.query_expired_requests(self.expiry.rank);
        }
    }
}
