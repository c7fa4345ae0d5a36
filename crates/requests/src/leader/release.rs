//! Releases tokens to clients ahead of the stores, and cancels a request without losing a token that was released.
//!
//! A token leaves only if its index is below a release limit that every node has synced. The limit is raised in large
//! steps before it is reached. After a crash it bounds the lost tokens, which a cancellation first generates again.
//! See journal/cancellation.md.

use std::time::Duration;

use super::Leader;
use super::entry::Entry;
use crate::api::{RequestError, RequestId, RequestStatus};
use crate::message::{CallId, Event, Message, Operation};
use crate::record::Phase;
use crate::store::token_log::TokenRun;

/// How far a new limit is ahead of the tokens, and so the most that a cancellation generates beyond the saved ones.
const HEADROOM_TOKEN_COUNT: u32 = 256;

/// The limit is raised when fewer tokens remain, so a stream waits only for a write that takes longer than these.
const MIN_HEADROOM_TOKEN_COUNT: u32 = 64;

/// A longer prompt gets its first limit near the end of its prefill, so that no cancellation has to finish a long one.
const MAX_SHORT_PROMPT_TOKEN_COUNT: usize = 1024;

/// The end is near if at most this many tokens and half of the prompt remain. It spans the interval of `Progress` events.
const MAX_FINAL_PREFILL_TOKEN_COUNT: usize = 4096;

/// How long a cancellation waits for lost tokens before it is answered with `RequestStatus::Cancelling`.
pub const CANCEL_REPLY_TIMEOUT: Duration = Duration::from_secs(2);

impl Entry {
    fn get_token_count(&self) -> u32 {
        self.tokens.len() as u32
    }

    pub(super) fn may_lack_delivered_tokens(&self) -> bool {
        self.get_token_count() < self.inherited_limit
    }

    /// Returns `RequestSnapshot::may_have_lost_tokens`. A refusal is deterministic, so no earlier epoch passed its index.
    pub(super) fn may_have_lost_tokens(&self) -> bool {
        matches!(&self.state.phase, Phase::Failed(error) if !matches!(error, RequestError::Refused(_)))
            && self.may_lack_delivered_tokens()
            && self.tokens.last().is_none_or(|token| token.finish.is_none())
    }

    /// Returns the limit that holds if this epoch generates no further token.
    pub(super) fn get_final_limit(&self) -> u32 {
        self.get_token_count().max(self.inherited_limit)
    }

    fn is_near_first_token(&self) -> bool {
        let Some(Event::Progress { processed_token_count, .. }) = self.last_progress else { return false };
        let (prompt_length, processed_count) = (self.body.request.prompt.len(), processed_token_count as usize);
        prompt_length.saturating_sub(processed_count) <= MAX_FINAL_PREFILL_TOKEN_COUNT.min(processed_count)
    }

    /// Returns the limit to write with the current state. It stays within `kv_token_capacity`, so that a cancellation
    /// can reach it.
    pub(super) fn compute_release_limit(&self, kv_token_capacity: usize) -> u32 {
        let is_in_long_prefill = self.tokens.is_empty()
            && self.body.request.prompt.len() > MAX_SHORT_PROMPT_TOKEN_COUNT
            && !self.is_near_first_token();
        if !self.state.is_running() || self.state.is_cancelling || is_in_long_prefill {
            return self.get_final_limit();
        }
        let free_count = kv_token_capacity.saturating_sub(self.body.request.prompt.len() + self.tokens.len());
        self.inherited_limit.max(self.get_token_count() + free_count.min(HEADROOM_TOKEN_COUNT as usize) as u32)
    }

    fn can_raise_limit(&self) -> bool {
        self.state.is_running() && !self.state.is_cancelling && self.unconfirmed_write_count == 0
    }

    fn is_near_limit(&self, kv_token_capacity: usize) -> bool {
        (!self.tokens.is_empty() || self.is_near_first_token())
            && self.get_token_count() + MIN_HEADROOM_TOKEN_COUNT > self.state.release_limit
            && self.compute_release_limit(kv_token_capacity) > self.state.release_limit
    }

    /// Returns whether a request that is being cancelled has every token that a client may have received.
    pub(super) fn is_ready_to_cancel(&self) -> bool {
        self.state.is_cancelling && !self.may_lack_delivered_tokens()
    }
}

impl Leader {
    /// Releases the tokens below the confirmed limit. Those of a running request then need `log_tokens`.
    pub(super) fn release_tokens(&mut self, id: RequestId) {
        let entry = self.get_entry(id);
        entry.released_count = entry.tokens.len().min(entry.confirmed_limit as usize).max(entry.released_count);
        if !entry.state.is_running() && entry.unconfirmed_write_count == 0 {
            entry.synced_count = entry.released_count;
        }
        self.update_subscribers(id);
    }

    /// Logs the released tokens of running requests. Those of a stopped request wait for the write of its state.
    pub(super) fn log_tokens(&mut self) {
        let mut runs = Vec::new();
        let has_unlogged_tokens =
            |entry: &&mut Entry| entry.state.is_running() && entry.logged_count < entry.released_count;
        for entry in self.entries.values_mut().filter(has_unlogged_tokens) {
            let first_index = std::mem::replace(&mut entry.logged_count, entry.released_count);
            let tokens = entry.tokens[first_index..entry.released_count].to_vec();
            runs.push(TokenRun { id: entry.id, first_index: first_index as u32, tokens });
        }
        if !runs.is_empty() {
            self.replicator.log_tokens(runs, self.now);
        }
    }

    /// Returns whether a step was due.
    pub(super) fn deliver_synced_steps(&mut self) -> bool {
        let runs = self.replicator.take_synced_runs(self.now);
        for &(id, end_index) in &runs {
            // The request may have ended meanwhile, and then has no unsynced token.
            if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.synced_count < end_index as usize) {
                entry.synced_count = end_index as usize;
                self.update_subscribers(id);
            }
        }
        !runs.is_empty()
    }

    /// If one request is near its limit, raises the limits of all that have unsaved tokens, so that one sync serves all.
    pub(super) fn raise_release_limits(&mut self) {
        // The scheduler reports its cache during formation, whose two writes must be the first of the epoch.
        if self.serving_since.is_none() {
            return;
        }
        let candidates = self.entries.values().filter(|entry| entry.can_raise_limit());
        let is_near_limit = |entry: &Entry| entry.is_near_limit(self.dispatcher.get_kv_token_capacity());
        if candidates.clone().any(is_near_limit) {
            let entries = candidates.filter(|entry| is_near_limit(entry) || entry.tokens.len() > entry.saved_count);
            let phases = entries.map(|entry| (entry.id, entry.state.phase.clone())).collect();
            self.write_phases(phases);
        }
    }

    /// The request is running or interrupted. If `is_drained` is true, nothing may start, so the cancellation stays pending.
    pub(super) fn start_cancellation(&mut self, id: RequestId, is_drained: bool) {
        let entry = &self.entries[&id];
        if !entry.may_lack_delivered_tokens() || self.check_fingerprint(entry).is_some() {
            return self.write_phase(id, Phase::Failed(RequestError::Cancelled));
        }
        let phase = if is_drained { entry.state.phase.clone() } else { entry.get_running_phase() };
        self.delayed_cancellations.extend(is_drained.then_some(id));
        if !std::mem::replace(&mut self.get_entry(id).state.is_cancelling, true) || !is_drained {
            self.write_phase(id, phase);
            self.update_generations();
        }
    }

    /// Returns whether a request that runs or is being cancelled needs a new run to generate its lost tokens.
    pub(super) fn is_cancellation_pending(&self, entry: &Entry) -> bool {
        !entry.state.is_running() && entry.may_lack_delivered_tokens() && self.check_fingerprint(entry).is_none()
    }

    pub(super) fn continue_delayed_cancellations(&mut self) {
        if !self.is_draining {
            let ids = std::mem::take(&mut self.delayed_cancellations);
            ids.into_iter().for_each(|id| self.route_own_call(id, Operation::ContinueCancellation));
        }
    }

    pub(super) fn delay_cancel_reply(&mut self, id: RequestId, rank: usize, call_id: CallId) {
        let deadline = self.now + CANCEL_REPLY_TIMEOUT;
        self.get_entry(id).cancel_calls.push((rank, call_id, deadline));
    }

    /// Answers the delayed cancellations whose request has ended or whose deadline has passed.
    pub(super) fn answer_cancel_calls(&mut self) {
        let mut due_calls = Vec::new();
        for entry in self.entries.values_mut().filter(|entry| entry.unconfirmed_write_count == 0) {
            let is_due =
                |&mut (.., deadline): &mut (usize, CallId, Duration)| !entry.state.is_running() || self.now >= deadline;
            due_calls.extend(entry.cancel_calls.extract_if(.., is_due).map(|call| (entry.id, call)));
        }
        for (id, (rank, call_id, _)) in due_calls {
            if self.entries[&id].get_status() == RequestStatus::Failed(RequestError::Deleted) {
                self.replicator.send_message(rank, Message::Reply { call_id, reply: Err(RequestError::NotFound) });
            } else {
                self.confirm_cancellation(id, rank, call_id);
            }
        }
    }
}
