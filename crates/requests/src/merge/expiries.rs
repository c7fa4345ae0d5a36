//! The steps of a merge that confirm or withdraw expiries. Each store rewrites its own rows. See `crate::retention`.

use std::collections::BTreeMap;

use super::{Merge, MergeAction, Step};
use crate::api::RequestId;
use crate::message::ProtocolError;
use crate::record::Update;
use crate::store::{ExpiryStep, StoreCommand, StoreReply};
use crate::tombstone::Erasure;

impl Merge {
    /// Sets `has_unconfirmed_expiry`, and returns the `ExpiryStep::Review` for what any member's setting or store says.
    pub(super) fn inspect_expiries(
        &mut self,
        replies: &BTreeMap<usize, StoreReply>,
    ) -> Result<ExpiryStep, ProtocolError> {
        let (mut longest_ms, mut longest_saved_ms, mut latest_counter) = (0, 0, 0);
        self.has_unconfirmed_expiry = false;
        for reply in replies.values() {
            let &StoreReply::Digests {
                retention_ms,
                saved_retention_ms,
                served_epoch_counter,
                has_unconfirmed_expiry,
                ..
            } = reply
            else {
                return Err(ProtocolError);
            };
            self.has_unconfirmed_expiry |= has_unconfirmed_expiry;
            longest_ms = longest_ms.max(retention_ms).max(saved_retention_ms);
            longest_saved_ms = longest_saved_ms.max(saved_retention_ms);
            latest_counter = latest_counter.max(served_epoch_counter);
        }
        Ok(ExpiryStep::Review {
            epoch_counter: self.counter,
            served_epoch_counter: latest_counter,
            retention_ms: longest_ms,
            saved_retention_ms: longest_saved_ms,
            may_lack_writes: self.expiry_kind != Erasure::Expiry,
        })
    }

    /// Returns the first step after the repairs.
    pub(super) fn create_erasure_step(&self) -> ExpiryStep {
        ExpiryStep::Erase { epoch_counter: (self.expiry_kind == Erasure::Expiry).then_some(self.counter) }
    }

    pub(super) fn start_confirmation(&mut self, step: ExpiryStep) -> MergeAction {
        self.next_expiry_ids = (0..self.rank_count).map(|rank| (rank, RequestId([0; 16]))).collect();
        self.start_next_confirmation(step)
    }

    pub(super) fn continue_confirmation(
        &mut self,
        step: ExpiryStep,
        replies: BTreeMap<usize, StoreReply>,
    ) -> Result<MergeAction, ProtocolError> {
        let mut due_tombstones = BTreeMap::new();
        for (rank, reply) in replies {
            let StoreReply::ExpiryBatch { next_id, tombstones } = reply else { return Err(ProtocolError) };
            self.next_expiry_ids.extend(next_id.map(|id| (rank, id)));
            let get_key = |Update { id, state, .. }: &Update| (*id, state.get_run_count(), state.version);
            for tombstone in tombstones {
                let age_ms = tombstone.age_ms;
                let kept_tombstone = due_tombstones.entry(get_key(&tombstone)).or_insert(tombstone);
                kept_tombstone.age_ms = kept_tombstone.age_ms.max(age_ms);
            }
        }
        let (ExpiryStep::Review { retention_ms, .. }, false) = (step, due_tombstones.is_empty()) else {
            return Ok(self.start_next_confirmation(step));
        };
        let tombstones = due_tombstones.into_values().collect();
        let command = StoreCommand::ExpireStaleCopies { tombstones, retention_ms };
        Ok(self.start_step(Step::ExpireStaleCopies(step), (0..self.rank_count).map(|rank| (rank, command.clone()))))
    }

    /// Requests the next batch of `step`, or starts the following step.
    pub(super) fn start_next_confirmation(&mut self, step: ExpiryStep) -> MergeAction {
        let first_ids = std::mem::take(&mut self.next_expiry_ids);
        let create_command = |(rank, first_id)| (rank, StoreCommand::ConfirmExpiries { step, first_id });
        match step {
            _ if !first_ids.is_empty() => {
                self.start_step(Step::ConfirmExpiries(step), first_ids.into_iter().map(create_command))
            }
            ExpiryStep::Review { .. } => self.request_digests(),
            ExpiryStep::Erase { epoch_counter: Some(_) } => self.start_confirmation(ExpiryStep::Confirm),
            ExpiryStep::Erase { epoch_counter: None } | ExpiryStep::Confirm => self.start_next_step(),
        }
    }
}
