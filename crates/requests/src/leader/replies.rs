//! Continues the work for which the leader has sent a store command, once `Replicator` has confirmed that.

use std::time::Duration;

use super::deletion::TombstoneDeletion;
use super::objects::ObjectWrite;
use super::resources::DiskSpace;
use super::{Leader, RankCall};
use crate::api::{RequestError, RequestId};
use crate::group_session::GroupSessionId;
use crate::message::{Message, ProtocolError};
use crate::replication::{Confirmation, CorrelationId, MergeResult};
use crate::store::{StoreCommand, StoreReply};

/// What a store command was sent for.
pub(super) enum Pending {
    CheckSpace(RankCall),
    EraseQuarantinedFiles,
    Write(Vec<RequestId>),
    SaveTokens {
        started_at: Duration,
    },
    SessionBarrier {
        session_id: GroupSessionId,
        ids: Vec<RequestId>,
    },
    DeleteTombstones {
        deletion: TombstoneDeletion,
        ids: Vec<RequestId>,
    },
    WriteObjects {
        next_step: ObjectWrite,
        is_empty: bool,
    },
    ReadObjects(RankCall),
    Load(Vec<RequestId>),
    FindKey([u8; 32]),
    /// An empty write, which confirms the deletion that has made the key of these calls refused.
    RefuseDeletedKey(Vec<RankCall>),
    FindDuplicates(RankCall),
    ListUsage(RankCall),
    FindOrder(RankCall),
    InspectMarkers,
    ListDeletionMarkers,
    ListExpired {
        rank: usize,
    },
    ListErased(GroupSessionId),
    FindTombstones(TombstoneDeletion),
    ListRequests(RankCall),
    /// `last_sequence` is that of the leader when it sent the command.
    CountAccountBytes {
        call: RankCall,
        last_sequence: u64,
    },
}

impl Leader {
    pub fn handle_store_reply(
        &mut self,
        rank: usize,
        correlation_id: CorrelationId,
        reply: StoreReply,
    ) -> Result<(), ProtocolError> {
        match self.replicator.handle_store_reply(rank, correlation_id, reply, self.now)? {
            None => {}
            Some(Confirmation::Merged(result)) => self.finish_merge(result),
            Some(Confirmation::TokensSynced) => drop(self.deliver_synced_steps()),
            Some(Confirmation::Written(pending)) => self.finish_write(pending)?,
            Some(Confirmation::Answered(pending, reply)) => self.finish_query(pending, reply)?,
            Some(Confirmation::AnsweredByAll(Pending::CheckSpace(call), replies)) => {
                self.disk_space = DiskSpace::from_replies(replies)?;
                self.count_account_bytes(call);
            }
            Some(Confirmation::AnsweredByAll(Pending::EraseQuarantinedFiles, replies)) => {
                self.finish_file_erasure(replies)?
            }
            Some(Confirmation::AnsweredByAll(..)) => return Err(ProtocolError),
        }
        Ok(())
    }

    fn finish_merge(&mut self, MergeResult { records, retentions_ms, has_quarantined_file }: MergeResult) {
        let get_name = |(rank, retention_ms): (usize, u64)| (self.node_names[rank].clone(), retention_ms);
        self.formation.member_retentions_ms = retentions_ms.into_iter().map(get_name).collect();
        self.damaged_files.may_exist = has_quarantined_file;
        self.load_merged_records(records);
        self.check_recovered_caches();
        self.replicator.query_store(Pending::InspectMarkers, StoreCommand::InspectMarkers);
    }

    pub(super) fn finish_write(&mut self, pending: Pending) -> Result<(), ProtocolError> {
        match pending {
            Pending::Write(ids) => {
                let has_second_write = self.start_second_write(&ids);
                ids.into_iter().for_each(|id| self.confirm_write(id));
                if self.serving_since.is_none() && !has_second_write {
                    self.start_serving();
                }
                self.log_tokens();
                self.raise_release_limits();
                self.start_loads();
            }
            Pending::RefuseDeletedKey(calls) => {
                calls.iter().for_each(|call| self.send_reply(call, Err(RequestError::DeletedKey)));
            }
            Pending::WriteObjects { next_step, .. } => self.finish_object_write(next_step),
            Pending::SaveTokens { started_at } => self.schedule_next_save(started_at),
            Pending::DeleteTombstones { deletion, .. } => self.continue_tombstone_deletion(deletion),
            Pending::SessionBarrier { session_id, ids } => {
                self.replicator.query_store(Pending::ListErased(session_id), StoreCommand::ListErased(ids));
            }
            _ => return Err(ProtocolError),
        }
        Ok(())
    }

    fn finish_query(&mut self, pending: Pending, reply: StoreReply) -> Result<(), ProtocolError> {
        match (pending, reply) {
            (Pending::Load(ids), StoreReply::Records(records)) => self.finish_loads(ids, records),
            (Pending::ReadObjects(call), reply) => self.continue_object_call(call, reply)?,
            (Pending::FindKey(key_hash), StoreReply::Key(id)) => self.finish_key_lookup(key_hash, id),
            (Pending::FindKey(key_hash), StoreReply::DeletedKey) => self.refuse_deleted_key(key_hash),
            (Pending::FindDuplicates(call), StoreReply::Duplicates { ids, marker_ids }) => {
                self.delete_duplicates(call, ids, marker_ids);
            }
            (Pending::ListUsage(RankCall { rank, call }), StoreReply::Usage(totals)) => {
                self.replicator.send_message(rank, Message::Usage { call_id: call.call_id, totals });
            }
            (Pending::FindOrder(call), StoreReply::Origin(origin)) => self.send_order(call, origin),
            (Pending::ListRequests(call), StoreReply::Listing(page)) => self.finish_listing(call, page)?,
            (Pending::CountAccountBytes { call, last_sequence }, StoreReply::AccountBytes(byte_counts)) => {
                self.set_account_sizes(&call, last_sequence, byte_counts);
                self.start_call(call);
            }
            (
                Pending::InspectMarkers,
                StoreReply::Markers { deleted_ids, tombstones, objects, latest_epoch_ids, retentions },
            ) => {
                self.retentions = retentions;
                self.start_first_write(&deleted_ids, tombstones, objects, latest_epoch_ids);
            }
            (Pending::FindTombstones(deletion), StoreReply::Tombstones { updates, next_bucket }) => {
                self.delete_tombstones(TombstoneDeletion { next_bucket, ..deletion }, updates);
            }
            (Pending::ListDeletionMarkers, StoreReply::Ids(ids)) => self.replace_deletion_markers(ids),
            (Pending::ListExpired { rank }, StoreReply::Records(records)) => self.expire_records(rank, records),
            (Pending::ListErased(session_id), StoreReply::Ids(ids)) => self.purge_recovered_cache(session_id, ids),
            _ => return Err(ProtocolError),
        }
        Ok(())
    }
}
