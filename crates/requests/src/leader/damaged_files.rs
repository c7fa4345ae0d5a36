//! Holds each deletion until no member has a quarantined file, whose damaged part may hold the selected requests.
//!
//! That includes a deletion which matches nothing. A store quarantines a file only between epochs, so one successful
//! round suffices for an epoch.

use super::{Leader, Pending, RankCall};
use crate::api::RequestError;
use crate::message::{Operation, ProtocolError};
use crate::object::ObjectCall;
use crate::store::{StoreCommand, StoreReply};

#[derive(Default)]
pub(super) struct DamagedFiles {
    /// A member may have a quarantined file.
    pub may_exist: bool,
    /// The deletions that wait for the current round.
    held_calls: Vec<RankCall>,
}

impl DamagedFiles {
    pub fn blocks_operation(&self, operation: &Operation) -> bool {
        let is_deletion = match operation {
            Operation::List { filter, .. } => filter.is_for_deletion,
            operation => matches!(operation, Operation::Delete | Operation::Object(ObjectCall::Delete { .. })),
        };
        self.may_exist && is_deletion
    }
}

impl Leader {
    pub(super) fn erase_damaged_files(&mut self, call: RankCall) {
        self.damaged_files.held_calls.push(call);
        if self.damaged_files.held_calls.len() == 1 {
            self.replicator.query_members(Pending::EraseQuarantinedFiles, StoreCommand::EraseQuarantinedFiles);
        }
    }

    pub(super) fn finish_file_erasure(&mut self, replies: Vec<(usize, StoreReply)>) -> Result<(), ProtocolError> {
        let mut are_all_erased = true;
        for (_, reply) in replies {
            let StoreReply::QuarantinedFiles { is_erased } = reply else { return Err(ProtocolError) };
            are_all_erased &= is_erased;
        }
        let DamagedFiles { held_calls, .. } = std::mem::take(&mut self.damaged_files);
        if !are_all_erased {
            self.damaged_files.may_exist = true;
            held_calls.iter().for_each(|call| self.send_reply(call, Err(RequestError::Unavailable)));
        } else {
            held_calls.into_iter().for_each(|call| self.start_call(call));
        }
        Ok(())
    }
}
