//! Shows a released token to clients once it is synced, so that a power loss and a lost disk lose no delivered token.
//!
//! Up to three nodes log the tokens of each step, and a step waits for two of them. Generation never waits. A slow sync
//! confirms several steps at once, which then leave at the intervals of their generation. See journal/token-sync.md.

use std::collections::VecDeque;
use std::time::Duration;

use super::CorrelationId;
use crate::api::RequestId;
use crate::message::ProtocolError;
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
    correlation_id: CorrelationId,
    logged_at: Duration,
    /// The end index of each request's run.
    end_indexes: Vec<(RequestId, u32)>,
}

#[derive(Default)]
pub(super) struct TokenSync {
    pub logging_node_count: usize,
    unsynced_steps: VecDeque<LoggedStep>,
    /// By rank, the correlation ID of the latest step that it has synced.
    synced_correlation_ids: [CorrelationId; MAX_LOGGING_NODE_COUNT],
    /// With the times at which they are due, in ascending order.
    synced_steps: VecDeque<(Duration, LoggedStep)>,
    /// `logged_at` of the latest synced step, and how much later that step is due.
    last_logged_at: Duration,
    last_delay: Duration,
}

impl TokenSync {
    pub fn new(rank_count: usize) -> Self {
        Self { logging_node_count: rank_count.min(MAX_LOGGING_NODE_COUNT), ..Self::default() }
    }

    /// Returns when `take_due_runs` next has a result.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.synced_steps.front().map(|&(due_at, _)| due_at)
    }

    pub fn add_step(&mut self, correlation_id: CorrelationId, runs: &[TokenRun], now: Duration) {
        let end_indexes = runs.iter().map(|run| (run.id, run.get_end_index())).collect();
        self.unsynced_steps.push_back(LoggedStep { correlation_id, logged_at: now, end_indexes });
    }

    /// The node `rank` has synced each step up to that of `correlation_id`.
    pub fn confirm_steps(
        &mut self,
        rank: usize,
        correlation_id: CorrelationId,
        now: Duration,
    ) -> Result<(), ProtocolError> {
        let required_count = self.logging_node_count.min(SYNCED_COPY_COUNT);
        let synced_id = self.synced_correlation_ids.get_mut(rank).ok_or(ProtocolError)?;
        *synced_id = correlation_id.max(*synced_id);
        let mut sorted_ids = self.synced_correlation_ids;
        sorted_ids.sort_unstable();
        let correlation_id = sorted_ids[MAX_LOGGING_NODE_COUNT - required_count];
        while let Some(step) = self.unsynced_steps.pop_front_if(|step| step.correlation_id <= correlation_id) {
            let paced_delay = self.last_delay.saturating_sub((step.logged_at - self.last_logged_at) / CATCH_UP_DIVISOR);
            self.last_delay = paced_delay.min(MAX_PACING_DELAY).max(now - step.logged_at);
            self.last_logged_at = step.logged_at;
            self.synced_steps.push_back((step.logged_at + self.last_delay, step));
        }
        Ok(())
    }

    pub fn take_due_runs(&mut self, now: Duration) -> Vec<(RequestId, u32)> {
        let due_count = self.synced_steps.partition_point(|&(due_at, _)| due_at <= now + PACING_TOLERANCE);
        self.synced_steps.drain(..due_count).flat_map(|(_, step)| step.end_indexes).collect()
    }
}
