//! Writes the tokens of running requests to disk in the background, as often as the slowest disk allows.
//!
//! Two nodes also log the tokens of each step without a sync. Only those that neither keeps, as after a power loss, are
//! generated again.

use std::time::Duration;

use super::{Leader, Pending};
use crate::message::Message;
use crate::store::StoreCommand;
use crate::store::token_log::TokenRun;

/// All nodes write at the same time, because disk work takes cores from the compute threads.
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// The interval is this many times the duration of the last save, so that few submissions wait behind one.
const INTERVAL_PER_DURATION: u32 = 5;

/// The leader and the next node, so that the tokens outlive one disk.
const LOGGING_NODE_COUNT: usize = 2;

impl Leader {
    /// Logs the released tokens. A request's last token is left to the write of its final state.
    pub(super) fn log_tokens(&mut self) {
        let mut runs = Vec::new();
        for entry in self.entries.values_mut().filter(|entry| entry.generation_id.is_some()) {
            let first_index = std::mem::replace(&mut entry.logged_count, entry.released_count);
            let tokens =
                entry.tokens[first_index..entry.released_count].iter().take_while(|token| token.finish.is_none());
            let run = TokenRun { id: entry.id, first_index: first_index as u32, tokens: tokens.cloned().collect() };
            runs.extend((!run.tokens.is_empty()).then_some(run));
        }
        let ranks = (0..self.node_names.len().min(LOGGING_NODE_COUNT)).filter(|_| !runs.is_empty());
        self.outbox.extend(ranks.map(|rank| (rank, Message::LogTokens(runs.clone()))));
    }

    pub(super) fn save_tokens_if_due(&mut self) {
        let updates = if self.now >= self.next_save_at { self.take_unsaved_updates() } else { Vec::new() };
        if !updates.is_empty() {
            self.next_save_at = self.now + MAX_SAVE_INTERVAL;
            let correlation_id = self.allocate_sequence();
            self.pending.insert(
                correlation_id,
                Pending::SaveTokens { started_at: self.now, awaited_count: self.node_names.len() },
            );
            self.broadcast_command(correlation_id, StoreCommand::Write(updates));
        }
    }

    /// Every node has synced the save that began at `started_at`.
    pub(super) fn schedule_next_save(&mut self, started_at: Duration) {
        let interval = INTERVAL_PER_DURATION * (self.now - started_at);
        self.next_save_at = started_at + interval.clamp(MIN_SAVE_INTERVAL, MAX_SAVE_INTERVAL);
    }
}
