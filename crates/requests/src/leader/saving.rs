//! Writes the tokens of running requests to disk in the background, as often as the slowest disk allows.

use std::time::Duration;

use super::{Leader, Pending};

/// All nodes write at the same time, because disk work takes cores from the compute threads.
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// The interval is this many times the duration of the last save, so that few submissions wait behind one.
const INTERVAL_PER_DURATION: u32 = 5;

impl Leader {
    pub(super) fn save_tokens_if_due(&mut self) {
        let updates = if self.now >= self.next_save_at { self.take_unsaved_updates() } else { Vec::new() };
        if !updates.is_empty() {
            self.next_save_at = self.now + MAX_SAVE_INTERVAL;
            self.replicator.start_write(Pending::SaveTokens { started_at: self.now }, updates);
        }
    }

    /// Every node has synced the save that began at `started_at`.
    pub(super) fn schedule_next_save(&mut self, started_at: Duration) {
        let interval = INTERVAL_PER_DURATION * (self.now - started_at);
        self.next_save_at = started_at + interval.clamp(MIN_SAVE_INTERVAL, MAX_SAVE_INTERVAL);
    }
}
