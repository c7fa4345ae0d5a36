//! Prefill that no request waits for yet, such as that of a conversation's next turn.
//!
//! One such sequence runs at a time, as a batch prompt, and only while no request has a long prompt or lacks memory.

use super::Scheduler;
use super::sequence::Sequence;
use crate::api::{Generation, SchedulingPolicy, ServiceClass};

/// Beyond this count, the oldest is dropped.
const MAX_SPARE_PREFILL_COUNT: usize = 64;

impl Sequence {
    /// Returns whether `request` computes all tokens of this spare prefill itself.
    pub fn is_superseded_by(&self, request: &Sequence) -> bool {
        self.generation.cache_scope == request.generation.cache_scope
            && request.token_ids.starts_with(&self.generation.prompt)
    }
}

impl Scheduler<'_> {
    pub(super) fn add_spare_prefill(&mut self, generation: Generation) {
        let policy = SchedulingPolicy { class: ServiceClass::Batch, ..SchedulingPolicy::default() };
        // The placeholder lets chunks cover the whole prompt.
        let generation = Generation { policy, generated: vec![0], max_token_count: Some(2), ..generation };
        if self.limits.validate_generation(&generation).is_err() {
            return;
        }
        let mut sequence = Sequence::new(generation, self.allocate_order(), false);
        sequence.is_prefill_only = true;
        self.blocks.add_sequence(&sequence.generation, &sequence.token_ids);
        self.sequences.push(sequence);
        let mut indexes = (0..self.sequences.len()).filter(|&index| self.sequences[index].is_prefill_only);
        if let Some(index) = indexes.nth_back(MAX_SPARE_PREFILL_COUNT) {
            self.remove_sequence(index);
        }
    }

    pub(super) fn remove_spare_prefills(&mut self, is_removed: impl Fn(&Sequence) -> bool) {
        while let Some(index) = self.sequences.iter().position(|other| other.is_prefill_only && is_removed(other)) {
            self.remove_sequence(index);
        }
    }

    /// Returns the memory of the running spare prefill, if there is one, and whether there was.
    pub(super) fn preempt_spare_prefill(&mut self) -> bool {
        let index = self.sequences.iter().position(|sequence| sequence.is_prefill_only && sequence.is_running());
        index.inspect(|&index| self.release_memory(index)).is_some()
    }

    /// Starts the oldest spare prefill if the group has time and memory for it, and stops it if not.
    pub(super) fn start_spare_prefill(&mut self, now_ns: u64) {
        let has_priority =
            |other: &Sequence| !other.is_prefill_only && (other.is_long_prompt() || other.blocked_order.is_some());
        if self.sequences.iter().any(has_priority) {
            self.preempt_spare_prefill();
        } else if let Some(index) = self.sequences.iter().position(|sequence| sequence.is_prefill_only) {
            let sequence = &self.sequences[index];
            if !sequence.is_running()
                && self.blocks.can_reserve_pages(sequence.generation.id, self.count_needed_pages(index))
            {
                self.start_sequence(index, now_ns);
            }
        }
    }
}
