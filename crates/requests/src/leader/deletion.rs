//! Deletion and expiry, which must also hold when an absent node returns with writes that were never confirmed.

use std::sync::Arc;

use bytes::Bytes;

use super::{BACKUP_INTERVAL, Leader, Pending, RankCall};
use crate::api::{RequestError, RequestId};
use crate::epoch::ClusterNodes;
use crate::listing::RequestFilter;
use crate::marker::Marker;
use crate::message::{Message, Operation};
use crate::object::{NewObject, ObjectBody, ObjectId, ObjectKind};
use crate::record::{Phase, State, Update, Version, encode_value};
use crate::store::{BUCKET_COUNT, StoreCommand};
use crate::tombstone::Erasure;

/// The `proxy_read_timeout` of the manual's nginx settings, after which no gateway still holds the deleted call.
const DELETED_KEY_RETENTION_S: u32 = 3600;

/// Makes the expiry of the requests that `filter` selects permanent. A run on restored disks could otherwise revive them.
pub(super) struct TombstoneDeletion {
    pub call: RankCall,
    pub filter: Arc<RequestFilter>,
    pub next_bucket: usize,
}

impl Leader {
    pub(super) fn erase_request(&mut self, id: RequestId, erasure: Erasure) {
        let update = self.apply_erasure(id, erasure);
        let deleted_key = (erasure == Erasure::Deletion).then(|| self.create_deleted_key(id)).flatten();
        self.start_write(vec![update], Vec::from_iter(deleted_key));
    }

    /// Returns the object that keeps a gateway from saving the call `id` again, if that has an idempotency key. It shares a
    /// write with the tombstone, so it needs no provisional stage.
    fn create_deleted_key(&mut self, id: RequestId) -> Option<Update> {
        let request = &self.entries[&id].body.request;
        let idempotency = request.idempotency.as_ref().filter(|_| request.metadata.get_first_choice_id().is_none())?;
        let hash = blake3::derive_key("caldera deleted key", &encode_value(&(id, self.epoch.id)));
        let object = NewObject {
            id: ObjectId(*hash.first_chunk().expect("32 bytes hold 16")),
            kind: ObjectKind::DeletedKey,
            owner: request.owner,
            body: ObjectBody {
                key: Some(idempotency.key_hash),
                retention_s: Some(DELETED_KEY_RETENTION_S),
                content: Bytes::new(),
            },
        };
        let (first_update, confirmation) = self.create_object_updates(object);
        Some(Update { object_body: first_update.object_body, ..confirmation })
    }

    /// The leader's store may have shown a deletion that is not confirmed. A later write's confirmation covers it.
    pub(super) fn refuse_deleted_key(&mut self, key_hash: [u8; 32]) {
        let calls = self.key_calls.remove(&key_hash).unwrap_or_default();
        self.replicator.start_write(Pending::RefuseDeletedKey(calls), Vec::new());
    }

    /// `start_second_write` confirms the expiry, unless the group may lack writes. See `crate::retention`.
    pub(super) fn expire_request(&mut self, id: RequestId, age_ms: u64) {
        let mut update = Update { age_ms, ..self.apply_erasure(id, Erasure::LocalExpiry) };
        if !self.epoch.may_lack_writes {
            update.state.propose_expiry(self.epoch.counter);
            self.get_entry(id).state = update.state.clone();
        }
        self.start_write(vec![update], Vec::new());
    }

    /// Returns the update with the tombstone.
    pub(super) fn apply_erasure(&mut self, id: RequestId, erasure: Erasure) -> Update {
        let entry = self.get_entry(id);
        let mut state = entry.take_unsaved_update().state;
        state.convert_to_tombstone(erasure, &entry.body, entry.tokens.len() as u32);
        (entry.state, entry.held_phase) = (state.clone(), None);
        // A purge skips the pages of a running generation.
        self.stop_generation(id);
        self.end_quarantine(id);
        self.dispatcher.purge_request(id);
        Update::from_erasure(id, state)
    }

    /// Every member has synced the tombstone of `id`.
    pub(super) fn finish_erasure(&mut self, id: RequestId) {
        self.replicator.broadcast_message(&Message::Deleted(id));
        self.continue_expiry(id);
        let entry = self.entries.remove(&id).expect("an entry stays in memory until its write is confirmed");
        for call in entry.deferred_calls {
            match entry.state.is_deleted {
                true => self.reply_not_found(call, None),
                false => self.answer_from_tombstone(id, &entry.state, call),
            }
        }
    }

    /// Each member has merged the deletions of earlier epochs, and each group purges them before it computes.
    pub(super) fn confirm_deletion(&mut self, RankCall { rank, call }: &RankCall) {
        let names = self.list_unreached_nodes();
        self.replicator.send_message(*rank, Message::AbsentNodes { call_id: call.call_id, names });
    }

    /// Returns the nodes whose store or KV a deletion does not reach now.
    pub(super) fn list_unreached_nodes(&self) -> Vec<String> {
        let ClusterNodes { names, store_node_names, .. } = &self.cluster_nodes;
        let groups = self.dispatcher.list_remote_groups();
        let is_absent = |name: &&String| {
            store_node_names.contains(name) && !self.node_names.contains(name)
                || groups.as_ref().is_some_and(|groups| groups.iter().all(|group| !group.node_names.contains(name)))
        };
        names.iter().filter(is_absent).cloned().collect()
    }

    /// An absent node may have a later run of an expired request, so that counts as unknown until its deletion is confirmed.
    pub(super) fn answer_from_tombstone(&mut self, id: RequestId, state: &State, call: RankCall) {
        let owner = call.call.owner;
        let is_owner = state.header.as_ref().is_some_and(|header| header.account.owner_hash == owner.0);
        if state.has_expiry() && is_owner && matches!(call.call.operation, Operation::Delete) {
            let filter = RequestFilter { ids: vec![id], owner: Some(owner), ..RequestFilter::default() };
            return self.start_tombstone_deletion(Arc::new(filter), call);
        }
        let is_unconfirmed =
            |pending: &Pending| matches!(pending, Pending::DeleteTombstones { ids, .. } if ids.contains(&id));
        let is_unknown = state.is_revivable() || self.replicator.list_purposes().any(is_unconfirmed);
        self.reply_not_found(call, Some(if is_unknown { self.get_unknown_id_error() } else { RequestError::NotFound }));
    }

    pub(super) fn start_tombstone_deletion(&mut self, filter: Arc<RequestFilter>, call: RankCall) {
        // A tombstone has no labels.
        let next_bucket = if filter.labels.is_empty() { 0 } else { BUCKET_COUNT };
        self.continue_tombstone_deletion(TombstoneDeletion { call, filter, next_bucket });
    }

    pub(super) fn continue_tombstone_deletion(&mut self, deletion: TombstoneDeletion) {
        if deletion.next_bucket < BUCKET_COUNT {
            let (filter, first_bucket) = (Arc::clone(&deletion.filter), deletion.next_bucket);
            self.replicator.query_store(
                Pending::FindTombstones(deletion),
                StoreCommand::PrepareTombstoneDeletion { filter, first_bucket },
            );
        } else if matches!(deletion.call.call.operation, Operation::Delete) {
            self.reply_not_found(deletion.call, Some(RequestError::NotFound));
        } else {
            self.confirm_deletion(&deletion.call);
        }
    }

    /// Stores execute commands in order, so even an empty write confirms what a concurrent deletion has marked.
    pub(super) fn delete_tombstones(&mut self, deletion: TombstoneDeletion, updates: Vec<Update>) {
        let ids = updates.iter().map(|update| update.id).collect();
        self.replicator.start_write(Pending::DeleteTombstones { deletion, ids }, updates);
    }

    /// Each store executes commands in order, so no deletion of a full epoch saves a `Marker::DeletedRetry`.
    pub(super) fn complete_upgrade(&mut self) {
        if self.epoch.is_full {
            self.replicator.broadcast_command(StoreCommand::CompleteUpgrade);
        }
    }

    /// Erases the hashes of the markers `ids`, which this full epoch has applied to the requests of every node.
    pub(super) fn replace_deletion_markers(&mut self, ids: Vec<RequestId>) {
        if ids.is_empty() {
            return;
        }
        // There may be more markers than one batch.
        self.expiry.due_at = self.now + BACKUP_INTERVAL;
        let tombstones = ids.into_iter().map(|id| Update::from_state(id, State::TOMBSTONE));
        self.replicator.broadcast_command(StoreCommand::Write(tombstones.collect()));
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
        self.replicator.query_store(Pending::FindDuplicates(call), StoreCommand::FindDuplicates { id, owner });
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
            self.replicator.broadcast_command(command);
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
