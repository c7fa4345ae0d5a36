//! The steps of a merge that confirm local expiries. Each store rewrites its own rows. See `crate::retention`.

use std::collections::BTreeMap;

use super::{Merge, MergeAction, Step};
use crate::api::RequestId;
use crate::message::ProtocolError;
use crate::store::{StoreCommand, StoreReply};

impl Merge {
    /// Sets `has_unconfirmed_expiry`, and returns the longest retention in any member's setting or store.
    pub(super) fn inspect_expiries(&mut self, replies: &BTreeMap<usize, StoreReply>) -> Result<u64, ProtocolError> {
        self.has_unconfirmed_expiry = false;
        replies.values().try_fold(0, |longest_ms, reply| {
            let &StoreReply::Digests { retention_ms, saved_retention_ms, has_unconfirmed_expiry, .. } = reply else {
                return Err(ProtocolError);
            };
            self.has_unconfirmed_expiry |= has_unconfirmed_expiry;
            Ok(retention_ms.max(saved_retention_ms).max(longest_ms))
        })
    }

    pub(super) fn start_confirmation(&mut self, retention_ms: Option<u64>) -> MergeAction {
        self.request_confirmations(retention_ms, (0..self.rank_count).map(|rank| (rank, RequestId([0; 16]))).collect())
    }

    pub(super) fn continue_confirmation(
        &mut self,
        retention_ms: Option<u64>,
        replies: BTreeMap<usize, StoreReply>,
    ) -> Result<MergeAction, ProtocolError> {
        let mut first_ids = BTreeMap::new();
        for (rank, reply) in replies {
            let StoreReply::NextId(next_id) = reply else { return Err(ProtocolError) };
            first_ids.extend(next_id.map(|id| (rank, id)));
        }
        Ok(match retention_ms {
            _ if !first_ids.is_empty() => self.request_confirmations(retention_ms, first_ids),
            Some(_) => self.request_digests(),
            None => self.start_next_step(),
        })
    }

    /// `first_ids` has the start of the next batch by rank.
    fn request_confirmations(
        &mut self,
        retention_ms: Option<u64>,
        first_ids: BTreeMap<usize, RequestId>,
    ) -> MergeAction {
        let erasure = self.expiry_kind;
        let create_command =
            |(rank, first_id)| (rank, StoreCommand::ConfirmExpiries { retention_ms, erasure, first_id });
        self.start_step(Step::ConfirmExpiries { retention_ms }, first_ids.into_iter().map(create_command))
    }
}
