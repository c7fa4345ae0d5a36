//! Gives priority to the streams that an outage has interrupted, until each has its next token. They have waited for
//! seconds, so the gaps of those that have already continued matter less. See journal/kv-disk.md.

use super::Scheduler;

/// Steps that only load pages may lengthen a gap to this time, plus one step.
const MAX_LOAD_PAUSE_NS: u64 = 120_000_000;

impl Scheduler<'_> {
    /// Returns whether the next step should only load pages, because the disks deliver more than one step takes.
    pub(super) fn should_only_load(&self, now_ns: u64) -> bool {
        let streams = self.sequences.iter().filter(|sequence| self.is_in_batch(sequence));
        self.blocks.has_load_backlog()
            && self
                .sequences
                .iter()
                .any(|sequence| sequence.is_resuming && self.blocks.is_loading(sequence.generation.id))
            && streams
                .filter_map(|sequence| sequence.last_token_ns)
                .min()
                .is_some_and(|time_ns| now_ns < time_ns + MAX_LOAD_PAUSE_NS)
    }
}
