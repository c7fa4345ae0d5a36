//! Client calls on the leader.

use std::sync::Arc;

use super::entry::Entry;
use super::resources::count_submission_bytes;
use super::runs::RunStage;
use super::{Leader, Pending, RankCall};
use crate::api::{Admission, Idempotency, NewRequest, Owner, RequestError, RequestId};
use crate::message::{Call, LEADER_RANK, Message, Operation, ProtocolError, Reply};
use crate::object::ObjectCall;
use crate::record::{Body, CrashHistory, Phase, State, Update, Version};
use crate::store::{RequestOrigin, StoreCommand};
use crate::tombstone::Erasure;

impl Leader {
    pub fn handle_call(&mut self, rank: usize, call: Call) -> Result<(), ProtocolError> {
        self.serving_since.ok_or(ProtocolError)?;
        let call = RankCall { rank, call };
        match &call.call.operation {
            // These take one path, so that none overtakes a submission. The check is also their read barrier.
            Operation::Submit(..) | Operation::List { after: None, .. } | Operation::Object(ObjectCall::Create(_)) => {
                self.check_disk_space(call);
            }
            &Operation::ExtendWindow { end_index } => {
                self.extend_window(call.call.request_id, rank, call.call.call_id, end_index);
            }
            Operation::DetachClient => self.detach_client(call.call.request_id, rank, call.call.call_id),
            Operation::Expire { .. } | Operation::ContinueCancellation => return Err(ProtocolError),
            Operation::Close { .. } if !self.entries.contains_key(&call.call.request_id) => {}
            Operation::Close { .. } => self.route_call(call),
            _ => self.hold_call(call),
        }
        Ok(())
    }

    /// The call has passed the read barrier.
    pub(super) fn start_call(&mut self, call: RankCall) {
        match call.call.operation {
            ref operation if self.damaged_files.blocks_operation(operation) => self.erase_damaged_files(call),
            Operation::ListUsage(ref filter) => {
                let command = StoreCommand::ListUsage(filter.clone());
                self.replicator.query_store(Pending::ListUsage(call), command);
            }
            Operation::Submit(..) | Operation::Join(_) => self.start_submission(call),
            Operation::FindOrder => {
                let command = StoreCommand::FindOrigin(call.call.request_id);
                self.replicator.query_store(Pending::FindOrder(call), command);
            }
            Operation::List { .. } => self.start_listing(call),
            Operation::Object(_) => self.start_object_call(call),
            Operation::Delete => self.start_deletion(call),
            Operation::DeleteTombstones(ref filter) => self.start_tombstone_deletion(Arc::clone(filter), call),
            _ => self.route_call(call),
        }
    }

    fn is_subject_to_drain(&self, call: &Call) -> bool {
        self.is_draining || call.admission == Admission::Draining
    }

    pub(super) fn send_reply(&mut self, call: &RankCall, reply: Reply) {
        self.replicator.send_message(call.rank, Message::Reply { call_id: call.call.call_id, reply });
    }

    pub(super) fn send_order(&mut self, RankCall { rank, call }: RankCall, origin: Option<RequestOrigin>) {
        let order = origin.filter(|origin| origin.owner == call.owner).map(|origin| origin.order);
        self.replicator.send_message(rank, Message::Order { call_id: call.call_id, order });
    }

    /// The check precedes the write, so a refusal has nothing to undo. A tombstone for a refused request could return on
    /// an old disk after a retry with the same idempotency key was acknowledged.
    fn check_disk_space(&mut self, submission: RankCall) {
        let (byte_count, unsaved_byte_count) = (count_submission_bytes(&submission), self.count_unsaved_bytes());
        let command = StoreCommand::CheckSpace { byte_count, unsaved_byte_count };
        self.replicator.query_members(Pending::CheckSpace(submission), command);
    }

    pub(super) fn start_submission(&mut self, call: RankCall) {
        if self.dispatcher.awaits_any_group(self.now) {
            return self.group_waits.submissions.push(call);
        }
        let Some(&Idempotency { key_hash, .. }) = call.call.operation.get_idempotency() else {
            return self.create_requests(call);
        };
        let calls = self.key_calls.entry(key_hash).or_default();
        calls.push(call);
        if calls.len() == 1 {
            self.replicator.query_store(Pending::FindKey(key_hash), StoreCommand::FindKey(key_hash));
        }
    }

    /// The result is current only for the first waiting call, so the others repeat the lookup.
    pub(super) fn finish_key_lookup(&mut self, key_hash: [u8; 32], existing_id: Option<RequestId>) {
        for (index, call) in self.key_calls.remove(&key_hash).into_iter().flatten().enumerate() {
            match existing_id {
                _ if index > 0 => self.start_submission(call),
                Some(id) => self.route_call_to(id, call),
                None => self.create_requests(call),
            }
        }
    }

    /// Admission precedes the write, and prefill may start during it. The call is answered after `start_second_write`.
    /// One write has all choices, so a store has all of them or none.
    fn create_requests(&mut self, call: RankCall) {
        let Operation::Submit(first_request, later_choices) = call.call.operation.clone() else {
            return self.send_reply(&call, Err(RequestError::NotFound));
        };
        let mut requests = std::iter::once(&first_request).chain(later_choices.iter().map(|(_, request)| request));
        if self.dispatcher.awaits_owner_group(&first_request)
            || requests.any(|request| self.compute_max_length(request) > self.max_request_length)
        {
            return self.group_waits.submissions.push(call);
        }
        if self.is_subject_to_drain(&call.call) {
            return self.send_reply(&call, Err(RequestError::Draining));
        }
        // The call was authenticated before a revocation. Its node answers a retry with 401.
        if self.revocation_probe.as_ref().is_some_and(|is_revoked| is_revoked(&first_request.metadata)) {
            return self.send_reply(&call, Err(RequestError::Unavailable));
        }
        if let Some(rank) = self.disk_space.full_rank {
            return self.send_reply(&call, Err(RequestError::DiskFull { node_name: self.node_names[rank].clone() }));
        }
        let choices = [(call.call.request_id, first_request)].into_iter().chain(later_choices);
        let (ids, records): (Vec<_>, Vec<_>) =
            choices.map(|(id, request)| (id, self.insert_new_entry(id, request))).unzip();
        if let Err(error) = self.check_disk_share(&ids).and_then(|()| self.admit_generations(&ids)) {
            self.entries.retain(|id, _| !ids.contains(id));
            return self.send_reply(&call, Err(error));
        }
        self.get_entry(call.call.request_id).deferred_calls.push(call);
        self.start_write(records, Vec::new());
    }

    /// Returns the record to write.
    fn insert_new_entry(&mut self, id: RequestId, request: Arc<NewRequest>) -> Update {
        self.last_sequence += 1;
        let order = Version { epoch_counter: self.epoch.counter, sequence: self.last_sequence };
        let state = State {
            is_provisional: true,
            released_count: Some(0),
            ..State::new(order, Phase::Running(CrashHistory::default()))
        };
        let body = Body { request, fingerprint: self.settings.fingerprint, order, epoch_id: self.epoch.id };
        let mut record = Update { body: Some(Arc::new(body)), ..Update::from_state(id, state) };
        let mut entry = Entry::from_record(record.clone()).expect("the record has a body");
        entry.run_stage = RunStage::FirstWrite;
        entry.state.release_limit = entry.compute_release_limit(self.dispatcher.get_kv_token_capacity());
        record.state = entry.state.clone();
        self.entries.insert(id, entry);
        record
    }

    /// `operation` needs no owner, and has no reply.
    pub(super) fn route_own_call(&mut self, request_id: RequestId, operation: Operation) {
        let call = Call { call_id: 0, request_id, owner: Owner([0; 32]), operation, admission: Admission::Open };
        self.route_call(RankCall { rank: LEADER_RANK, call });
    }

    pub(super) fn route_call(&mut self, call: RankCall) {
        self.route_call_to(call.call.request_id, call);
    }

    /// `id` differs from the call's `request_id` for a submission with a known idempotency key.
    pub(super) fn route_call_to(&mut self, id: RequestId, call: RankCall) {
        if self.entries.contains_key(&id) {
            return self.execute_calls(id, vec![call]);
        }
        let calls = self.loading_calls.entry(id).or_default();
        calls.push(call);
        if calls.len() == 1 {
            self.queue_load(id);
        }
    }

    pub(super) fn finish_load(&mut self, id: RequestId, record: Option<Update>) {
        let calls = self.loading_calls.remove(&id).unwrap_or_default();
        if let Some(tombstone) = record.as_ref().filter(|record| record.state.is_erased()) {
            return calls.into_iter().for_each(|call| self.answer_from_tombstone(id, &tombstone.state, call));
        }
        match record.and_then(Entry::from_record) {
            Some(entry) => {
                self.entries.insert(id, entry);
                self.execute_calls(id, calls);
            }
            None => calls.into_iter().for_each(|call| self.reply_not_found(call, Some(self.get_unknown_id_error()))),
        }
    }

    /// Also answers for another owner's request, which must look unknown.
    pub(super) fn get_unknown_id_error(&self) -> RequestError {
        if self.epoch.may_lack_writes { RequestError::Unavailable } else { RequestError::NotFound }
    }

    /// `error` is `None` if the call waited for the write of a deletion, after its owner was checked.
    pub(super) fn reply_not_found(&mut self, call: RankCall, error: Option<RequestError>) {
        match call.call.operation {
            Operation::Submit(..) | Operation::Join(_) => self.start_submission(call),
            Operation::Close { .. } | Operation::Expire { .. } | Operation::ContinueCancellation => {}
            Operation::Delete if self.duplicate_ids.contains_key(&call.get_key()) => self.continue_deletion(call),
            Operation::Delete if error.is_none() => self.confirm_deletion(&call),
            _ => self.send_reply(&call, Err(error.unwrap_or(RequestError::NotFound))),
        }
    }

    /// Executes or defers the calls in order, then drops the entry if nothing needs it.
    pub(super) fn execute_calls(&mut self, id: RequestId, calls: Vec<RankCall>) {
        for call in calls {
            let is_retry = call.call.operation.get_idempotency().is_some() && call.call.request_id != id;
            let is_own_call = matches!(call.call.operation, Operation::Expire { .. } | Operation::ContinueCancellation);
            if !is_own_call && call.call.owner != self.get_entry(id).body.request.owner {
                self.send_reply(&call, Err(self.get_unknown_id_error()));
                continue;
            }
            let is_read = is_retry || matches!(call.call.operation, Operation::Open | Operation::Get);
            let Some(call) = (if is_read { self.admit_read(id, call) } else { Some(call) }) else { continue };
            if self.get_entry(id).unconfirmed_write_count == 0
                && let Err(error) = self.execute_call(id, &call)
            {
                self.send_reply(&call, Err(error));
                continue;
            }
            // A call that started a write runs again when that is confirmed, and then only reads.
            let entry = self.get_entry(id);
            if entry.unconfirmed_write_count > 0 {
                entry.deferred_calls.push(call);
            }
        }
        self.drop_unused_entry(id);
    }

    /// Starts the write that `operation` must wait for, if there is one, and returns whether it did.
    ///
    /// An absent node may hold a later state that was never confirmed. It loses to one of this epoch, so no client sees
    /// a state of an earlier epoch.
    fn start_preceding_write(&mut self, id: RequestId, operation: &Operation) -> bool {
        let counter = self.epoch.counter;
        let entry = self.get_entry(id);
        // Store format 4 erased a request in two writes, and this is the first.
        if entry.state.phase == Phase::Failed(RequestError::Deleted) && !matches!(operation, Operation::Delete) {
            self.erase_request(id, Erasure::Expiry);
            return true;
        }
        let is_first_retry =
            operation.get_idempotency().is_some_and(|key| Some(key) == entry.body.request.idempotency.as_ref())
                && entry.body.get_binding_counter(&entry.state) < counter;
        let reads_state = !matches!(
            operation,
            Operation::Delete | Operation::CheckLaterChoices | Operation::Expire { .. } | Operation::Close { .. }
        );
        if is_first_retry {
            entry.state.retry_epoch_counter = counter;
        } else if matches!(operation, Operation::RunInBackground) && !entry.is_background() && entry.state.is_running()
        {
            entry.state.is_background = true;
        } else if let Operation::SaveResumingKey(key) = operation
            && entry.body.request.metadata.key_name.is_empty()
            && entry.state.resuming_key.as_ref() < Some(key)
            && entry.state.is_running()
        {
            entry.state.resuming_key = Some(key.clone());
        } else if !reads_state || entry.state.version.epoch_counter >= counter {
            return false;
        }
        self.write_phase(id, self.entries[&id].get_phase_to_rewrite());
        true
    }

    /// The entry's state is confirmed. Unless it returns an error, the call is answered, starts a write or has no reply.
    fn execute_call(&mut self, id: RequestId, RankCall { rank, call }: &RankCall) -> Result<(), RequestError> {
        if self.start_preceding_write(id, &call.operation) {
            return Ok(());
        }
        let has_same_tokenizer = self.settings.matches_tokenizer(&self.entries[&id].body);
        let shortage_refusal = self.check_kv_capacity(&self.entries[&id]);
        // A drain that still waits for a request also waits for a resumed one. Its count then never rises from 0.
        let is_drained = self.is_subject_to_drain(call) && self.get_running_count() == 0;
        let entry = self.get_entry(id);
        let is_interrupted = matches!(entry.state.phase, Phase::Interrupted { .. });
        // Without the memory to continue, a stream gets the saved tokens and then the refusal.
        let is_resumable = is_interrupted && shortage_refusal.is_none();
        entry.shortage_refusal = shortage_refusal;
        match &call.operation {
            Operation::Close { last_delivered_index } => {
                if entry.remove_subscriber(*rank, call.call_id).is_some_and(|closed| closed.is_stream()) {
                    self.handle_closed_stream(id, *last_delivered_index);
                }
            }
            Operation::List { .. }
            | Operation::ListUsage(_)
            | Operation::FindOrder
            | Operation::Object(_)
            | Operation::ExtendWindow { .. }
            | Operation::DetachClient
            | Operation::DeleteTombstones(_) => {
                unreachable!("these calls have no request")
            }
            Operation::Expire { version, .. } if *version != entry.state.version => {}
            Operation::Interrupt if entry.is_running_without_stream() => {
                self.write_phase(id, Phase::Interrupted { last_delivered_index: -1 })
            }
            Operation::Interrupt | Operation::SaveResumingKey(_) => {
                self.replicator.send_message(*rank, Message::Reply { call_id: call.call_id, reply: Ok(None) })
            }
            &Operation::Expire { age_ms, .. } => self.expire_request(id, age_ms),
            Operation::Delete => self.erase_request(id, Erasure::Deletion),
            Operation::CheckLaterChoices => self.send_empty_snapshot(id, *rank, call.call_id),
            Operation::Cancel if entry.state.is_running() && entry.state.is_cancelling => {
                self.delay_cancel_reply(id, *rank, call.call_id);
            }
            Operation::Cancel if entry.state.is_running() || is_interrupted && !entry.state.is_cancelling => {
                self.start_cancellation(id, is_drained)
            }
            Operation::ContinueCancellation if is_resumable => self.start_cancellation(id, is_drained),
            Operation::ContinueCancellation => {}
            Operation::Submit(..) | Operation::Join(_)
                if call.operation.get_idempotency() != entry.body.request.idempotency.as_ref() =>
            {
                let is_later_choice =
                    call.operation.get_idempotency() == entry.body.request.metadata.call_idempotency.as_ref();
                return Err(if is_later_choice { RequestError::Deleted } else { RequestError::IdempotencyConflict });
            }
            // Another tokenizer would turn the saved token IDs into other text.
            _ if !has_same_tokenizer => {
                return Err(RequestError::ModelChanged);
            }
            Operation::Prefill(token_ids) => {
                self.prefill_tokens(id, token_ids);
                self.replicator.send_message(*rank, Message::Reply { call_id: call.call_id, reply: Ok(None) });
            }
            Operation::Get => self.send_snapshot(id, *rank, call.call_id),
            Operation::RunInBackground => self.queue_snapshot(id, *rank, call.call_id),
            Operation::Cancel => self.confirm_cancellation(id, *rank, call.call_id),
            Operation::Submit(..) | Operation::Join(_) | Operation::Open | Operation::Reattach(_)
                if is_resumable && is_drained =>
            {
                return Err(RequestError::Draining);
            }
            Operation::Submit(..) | Operation::Join(_) | Operation::Open | Operation::Reattach(_) if is_resumable => {
                let skips_admission = match call.operation {
                    Operation::Join(_) => self.has_running_sibling(id),
                    Operation::Reattach(_) => true,
                    _ => call.admission == Admission::Granted,
                };
                return self.resume_request(id, skips_admission);
            }
            Operation::Submit(..) | Operation::Join(_) | Operation::Open => {
                self.open_stream(id, *rank, call.call_id, None)
            }
            Operation::Reattach(window) => self.open_stream(id, *rank, call.call_id, Some(*window)),
        }
        Ok(())
    }

    /// Returns whether `id` is a later choice of a call that has a running choice. A retry of that call is then admitted.
    fn has_running_sibling(&self, id: RequestId) -> bool {
        let first_id = self.entries[&id].body.request.metadata.get_first_choice_id();
        self.entries.values().any(|entry| entry.state.is_running() && Some(entry.get_call_id()) == first_id)
    }

    fn resume_request(&mut self, id: RequestId, skips_admission: bool) -> Result<(), RequestError> {
        if let Some(phase) = self.check_fingerprint(&self.entries[&id]) {
            self.write_phase(id, phase);
            return Ok(());
        }
        if !skips_admission {
            self.admit_generations(&[id])?;
        }
        let phase = self.get_entry(id).create_phase_without_crashes(0);
        self.write_phase(id, phase);
        self.update_generations();
        Ok(())
    }
}
