//! Shows a released token to clients once it is synced, so that a power loss and a lost disk lose no delivered token.
//!
//! Up to three nodes log the tokens of each step, and a step waits for two of them. Generation never waits. A slow sync
//! confirms several steps at once, which then leave at the intervals of their generation. See journal/token-sync.md.

use std::collections::VecDeque;
use std::time::Duration;

use super::Leader;
use super::entry::Entry;
use crate::api::RequestId;
use crate::message::{Message, ProtocolError};
use crate::store::StoreCommand;
use crate::store::token_log::TokenRun;

/// The leader and the next nodes, so that one stalled disk delays no token, and one lost disk loses none.
const MAX_LOGGING_NODE_COUNT: usize = 3;

/// The logs that must have a token before it leaves. With only two members, a stalled disk therefore delays it.
const SYNCED_COPY_COUNT: usize = 2;

/// After a slow sync, each interval between steps shrinks by at most its length divided by this.
const CATCH_UP_DIVISOR: u32 = 8;

/// A synced step never waits beyond this time after its generation.
const MAX_PACING_DELAY: Duration = Duration::from_secs(1);

/// A step leaves up to this much early, since timers have a resolution of 1 ms.
const PACING_TOLERANCE: Duration = Duration::from_millis(1);

struct LoggedStep {
    correlation_id: u64,
    logged_at: Duration,
    /// The end index of each request's run.
    end_indexes: Vec<(RequestId, u32)>,
}

#[derive(Default)]
pub(super) struct TokenSync {
    unsynced_steps: VecDeque<LoggedStep>,
    /// By rank, the correlation ID of the latest step that it has synced.
    synced_correlation_ids: [u64; MAX_LOGGING_NODE_COUNT],
    /// With the times at which they are due, in ascending order.
    synced_steps: VecDeque<(Duration, LoggedStep)>,
    /// `logged_at` of the latest synced step, and how much later that step is due.
    last_logged_at: Duration,
    last_delay: Duration,
}

impl TokenSync {
    /// Returns when `Leader::deliver_synced_steps` is due.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.synced_steps.front().map(|&(due_at, _)| due_at)
    }
}

impl Entry {
    /// Returns the number of tokens that clients may see.
    pub(super) fn get_visible_count(&self) -> usize {
        self.released_count.min(self.synced_count)
    }
}

impl Leader {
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
        if runs.is_empty() {
            return;
        }
        let correlation_id = self.allocate_sequence();
        let end_indexes = runs.iter().map(|run| (run.id, run.get_end_index())).collect();
        self.token_sync.unsynced_steps.push_back(LoggedStep { correlation_id, logged_at: self.now, end_indexes });
        let message = Message::Store { correlation_id, command: StoreCommand::LogTokens(runs) };
        self.outbox.extend((0..self.count_logging_nodes()).map(|rank| (rank, message.clone())));
    }

    fn count_logging_nodes(&self) -> usize {
        self.node_names.len().min(MAX_LOGGING_NODE_COUNT)
    }

    /// The node `rank` has synced each step up to that of `correlation_id`.
    pub(super) fn confirm_logged_steps(&mut self, rank: usize, correlation_id: u64) -> Result<(), ProtocolError> {
        let required_count = self.count_logging_nodes().min(SYNCED_COPY_COUNT);
        let sync = &mut self.token_sync;
        let synced_id = sync.synced_correlation_ids.get_mut(rank).ok_or(ProtocolError)?;
        *synced_id = correlation_id.max(*synced_id);
        let mut sorted_ids = sync.synced_correlation_ids;
        sorted_ids.sort_unstable();
        let correlation_id = sorted_ids[MAX_LOGGING_NODE_COUNT - required_count];
        while let Some(step) = sync.unsynced_steps.pop_front_if(|step| step.correlation_id <= correlation_id) {
            let paced_delay = sync.last_delay.saturating_sub((step.logged_at - sync.last_logged_at) / CATCH_UP_DIVISOR);
            sync.last_delay = paced_delay.min(MAX_PACING_DELAY).max(self.now - step.logged_at);
            sync.last_logged_at = step.logged_at;
            sync.synced_steps.push_back((step.logged_at + sync.last_delay, step));
        }
        self.deliver_synced_steps();
        Ok(())
    }

    /// Returns whether a step was due.
    pub(super) fn deliver_synced_steps(&mut self) -> bool {
        let steps = &mut self.token_sync.synced_steps;
        let due_count = steps.partition_point(|&(due_at, _)| due_at <= self.now + PACING_TOLERANCE);
        for (id, end_index) in Vec::from_iter(steps.drain(..due_count).flat_map(|(_, step)| step.end_indexes)) {
            // The request may have ended meanwhile, and then has no unsynced token.
            if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.synced_count < end_index as usize) {
                entry.synced_count = end_index as usize;
                self.update_subscribers(id);
            }
        }
        due_count > 0
    }
}
