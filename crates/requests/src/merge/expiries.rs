//! The steps of a merge that confirm or withdraw expiries. Each store rewrites its own rows. See `crate::retention`.

use std::collections::BTreeMap;

use super::{Merge, MergeAction, Step};
use crate::api::RequestId;
use crate::message::ProtocolError;
use crate::store::{ExpiryStep, StoreCommand, StoreReply};
use crate::tombstone::Erasure;

impl Merge {
    /// Sets `has_unconfirmed_expiry`, and returns the `ExpiryStep::Review` for what any member's setting or store says.
    pub(super) fn inspect_expiries(
        &mut self,
        replies: &BTreeMap<usize, StoreReply>,
    ) -> Result<ExpiryStep, ProtocolError> {
        let (mut longest_ms, mut latest_counter) = (0, 0);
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
            latest_counter = latest_counter.max(served_epoch_counter);
        }
        let retention_ms = (self.expiry_kind == Erasure::Expiry).then_some(longest_ms);
        Ok(ExpiryStep::Review { epoch_counter: self.counter, served_epoch_counter: latest_counter, retention_ms })
    }

    /// Returns the first step after the repairs.
    pub(super) fn create_erasure_step(&self) -> ExpiryStep {
        ExpiryStep::Erase { epoch_counter: (self.expiry_kind == Erasure::Expiry).then_some(self.counter) }
    }

    pub(super) fn start_confirmation(&mut self, step: ExpiryStep) -> MergeAction {
        self.request_confirmations(step, (0..self.rank_count).map(|rank| (rank, RequestId([0; 16]))).collect())
    }

    pub(super) fn continue_confirmation(
        &mut self,
        step: ExpiryStep,
        replies: BTreeMap<usize, StoreReply>,
    ) -> Result<MergeAction, ProtocolError> {
        let mut first_ids = BTreeMap::new();
        for (rank, reply) in replies {
            let StoreReply::NextId(next_id) = reply else { return Err(ProtocolError) };
            first_ids.extend(next_id.map(|id| (rank, id)));
        }
        Ok(match step {
            _ if !first_ids.is_empty() => self.request_confirmations(step, first_ids),
            ExpiryStep::Review { .. } => self.request_digests(),
            ExpiryStep::Erase { epoch_counter: Some(_) } => self.start_confirmation(ExpiryStep::Confirm),
            ExpiryStep::Erase { epoch_counter: None } | ExpiryStep::Confirm => self.start_next_step(),
        })
    }

    /// `first_ids` has the start of the next batch by rank.
    fn request_confirmations(&mut self, step: ExpiryStep, first_ids: BTreeMap<usize, RequestId>) -> MergeAction {
        let create_command = |(rank, first_id)| (rank, StoreCommand::ConfirmExpiries { step, first_id });
        self.start_step(Step::ConfirmExpiries(step), first_ids.into_iter().map(create_command))
    }
}
