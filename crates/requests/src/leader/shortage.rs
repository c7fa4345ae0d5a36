//! Keeps a saved request resumable while the group has too little KV memory for it.
//!
//! The memory may return with the next epoch, so a shortage is never a final state. The request waits as it would during
//! an outage, and then becomes interrupted. Its streams end with the refusal, and a resume continues it once it fits.
//! A cancellation that has lost tokens to generate again stays pending in the same way, and each formation or group that
//! returns retries it.

use caldera_engine::Refusal;

use super::Leader;
use super::entry::Entry;
use crate::api::{NewRequest, RequestError, RequestId};
use crate::dispatch::LOCAL_SESSION_ID;
use crate::record::Phase;

impl Leader {
    /// Returns the refusal of a request that needs more KV memory for its next token than the group has, or else
    /// the refusal that `entry` keeps from the scheduler.
    pub(super) fn check_kv_capacity(&self, entry: &Entry) -> Option<Refusal> {
        let length = entry.body.request.prompt.len() + entry.tokens.len();
        let token_count = length + 1;
        let kv_token_capacity = self.dispatcher.get_kv_token_capacity().max(self.dispatcher.get_absent_kv_capacity());
        (token_count > kv_token_capacity)
            .then_some(Refusal::KvCapacityExceeded { token_count, kv_token_capacity })
            .or_else(|| entry.shortage_refusal.clone())
    }

    /// Returns the most tokens, with its prompt, that its own limit and the KV memory allow `request`.
    pub(super) fn compute_max_length(&self, request: &NewRequest) -> usize {
        let length = request.max_token_count.map_or(usize::MAX, |count| request.prompt.len() + count as usize);
        length.min(self.dispatcher.get_kv_token_capacity())
    }

    /// See `RequestService::limit_request_length`.
    pub fn limit_request_length(&mut self, epoch_counter: u64, max_length: usize) -> Result<(), usize> {
        let entries = self.entries.values().filter(|entry| entry.state.is_running());
        let length = entries.map(|entry| self.compute_max_length(&entry.body.request)).max().unwrap_or(0);
        if length > max_length {
            return Err(length);
        }
        if self.epoch.counter == epoch_counter {
            self.max_request_length = max_length;
        }
        Ok(())
    }

    /// Returns whether the group lacks the memory for the lost tokens of an interrupted request that is being cancelled.
    pub(super) fn is_cancellation_blocked(&self, entry: &Entry) -> bool {
        // One of several groups may return with more memory in this epoch, so `end_shortages` must learn of the request.
        self.has_group_session(LOCAL_SESSION_ID)
            && self.is_cancellation_pending(entry)
            && self.check_kv_capacity(entry).is_some()
    }

    /// The scheduler has dropped the request for lack of KV memory.
    pub(super) fn handle_shortage(&mut self, id: RequestId, refusal: Refusal) {
        let needs_larger_group = self.dispatcher.needs_larger_group(&self.entries[&id].create_view());
        self.stop_generation(id);
        if needs_larger_group {
            return self.update_generations();
        }
        let (now, kv_token_capacity) = (self.now, self.dispatcher.get_kv_token_capacity());
        let (grace_period, absent_capacity) =
            (self.settings.options.grace_period, self.dispatcher.get_absent_kv_capacity());
        let entry = self.get_entry(id);
        entry.shortage_refusal = Some(refusal);
        // A request that an earlier group has held also shows that more memory exists.
        let length = entry.body.request.prompt.len() + entry.tokens.len();
        let may_get_more_memory = length > kv_token_capacity || length < absent_capacity;
        entry.shortage_deadline = Some(if may_get_more_memory { now.saturating_add(grace_period) } else { now });
        self.interrupt_overdue_requests();
    }

    /// Does for a group that has started to compute what a new epoch does for a single one.
    pub(super) fn end_shortages(&mut self, kv_token_capacity: usize) {
        self.delayed_cancellations.append(&mut self.group_waits.cancellation_ids);
        for entry in self.entries.values_mut() {
            if entry.body.request.prompt.len() + entry.tokens.len() < kv_token_capacity {
                (entry.shortage_deadline, entry.shortage_refusal) = (None, None);
            }
        }
    }

    pub(super) fn interrupt_overdue_requests(&mut self) {
        let is_overdue = |entry: &&Entry| {
            entry.state.is_running() && entry.shortage_deadline.is_some_and(|deadline| self.now >= deadline)
        };
        for id in self.entries.values().filter(is_overdue).map(|entry| entry.id).collect::<Vec<_>>() {
            let refusal = self.check_kv_capacity(&self.entries[&id]);
            let entry = self.get_entry(id);
            entry.shortage_refusal = refusal;
            // The write releases the remaining tokens, and the streams end after them.
            let last_delivered_index = entry.tokens.len() as i64 - 1;
            let phase = match entry.is_ready_to_cancel() {
                true => Phase::Failed(RequestError::Cancelled),
                false => Phase::Interrupted { last_delivered_index },
            };
            if entry.state.is_cancelling && !entry.is_ready_to_cancel() {
                self.group_waits.cancellation_ids.insert(id);
            }
            self.write_phase(id, phase);
        }
    }
}
