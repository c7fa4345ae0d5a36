//! Admission and preemption. Invariant: the pool has a page available for every page promised to a running sequence.

use caldera_kernels::PAGE_TOKEN_COUNT;

use super::cost_model::StepLoad;
use super::sequence::Sequence;
use super::{MAX_STEP_ROW_COUNT, Scheduler};
use crate::api::{GenerationEvent, Refusal};

/// A request without an output limit reserves this many tokens beyond its current length.
const ALLOTMENT_TOKEN_COUNT: usize = 256;
const MAX_RUNNING_COUNT: usize = MAX_STEP_ROW_COUNT / 4;
/// Beyond the peak session count, decode may fill this share of the step budget. The rest is for prefill and growth.
const DECODE_BUDGET_SHARE: f64 = 0.8;

impl Scheduler<'_> {
    pub(super) fn count_unreserved_pages(&self) -> usize {
        self.pool.get_available_count() - self.running.iter().map(Sequence::get_promised_page_count).sum::<usize>()
    }

    /// Starts waiting sequences in order of arrival, so that none starves.
    pub(super) fn admit_waiting(&mut self, now_ns: u64) {
        while let Some(sequence) = self.waiting.front() {
            let mut token_count = sequence.generation.get_length_limit(self.group.limits.context_length);
            if sequence.generation.max_token_count.is_none() {
                token_count = token_count.min(sequence.token_ids.len() + ALLOTMENT_TOKEN_COUNT);
            }
            let page_count = token_count.div_ceil(PAGE_TOKEN_COUNT).min(self.pool.get_page_count());
            let shared_count =
                sequence.list_cached_pages(&self.pool).filter(|&page| self.pool.is_referenced(page)).count();
            let is_past_peak = self.running.len() >= self.options.peak_session_count;
            if page_count - shared_count > self.count_unreserved_pages()
                || self.running.len() == MAX_RUNNING_COUNT
                || is_past_peak && !self.has_step_time_for(token_count)
            {
                return;
            }
            let mut sequence = self.waiting.pop_front().expect("the queue has a front");
            sequence.reserved_page_count = page_count;
            sequence.timing.start_ns = now_ns;
            sequence.adopt_cached_prefix(&mut self.pool, &mut self.page_operations);
            sequence.timing.initial_pending_count = sequence.get_pending_count();
            self.statistics.cached_token_total += sequence.computed_count as u64;
            self.dequeued_count += usize::from(!std::mem::replace(&mut sequence.has_started, true));
            if sequence.needs_permit {
                self.events.push(GenerationEvent::PermitRequest { id: sequence.generation.id });
            }
            self.running.push(sequence);
        }
    }

    /// Returns whether all running sequences keep their rate beside a new one of `token_count` tokens.
    fn has_step_time_for(&self, token_count: usize) -> bool {
        // The prediction is reliable only near the measured load, so a few sequences join at a time.
        let starting_count = self.running.iter().filter(|sequence| sequence.timing.last_token_ns.is_none()).count();
        let context_lengths = self.running.iter().map(|sequence| sequence.token_ids.len()).chain([token_count]);
        let load =
            context_lengths.fold(StepLoad::default(), |load, length| load.add_sampled_row(length).add_kv_read(length));
        starting_count < 2 && self.cost_model.predict_ns(&load) <= DECODE_BUDGET_SHARE * self.get_step_budget_ns()
    }

    /// Gives another page to each sequence that has filled its reservation. If none is left, the newest sequence
    /// returns to the queue with its pages evictable, and later continues with the same text.
    pub(super) fn extend_reservations(&mut self) {
        let mut index = 0;
        while let Some(sequence) = self.running.get(index) {
            let token_count = sequence.token_ids.len();
            if token_count <= sequence.reserved_page_count * PAGE_TOKEN_COUNT {
                index += 1;
            } else if token_count >= self.group.limits.kv_token_capacity {
                let kv_token_capacity = self.group.limits.kv_token_capacity;
                let cause = Refusal::KvCapacityExceeded { token_count, kv_token_capacity };
                self.events.push(GenerationEvent::Failed { id: sequence.generation.id, cause });
                self.running.remove(index).release_pages(&mut self.pool);
            } else if let unreserved_count @ 1.. = self.count_unreserved_pages() {
                let extension = unreserved_count.min(ALLOTMENT_TOKEN_COUNT / PAGE_TOKEN_COUNT);
                self.running[index].reserved_page_count += extension;
            } else {
                let mut newest = self.running.pop().expect("a sequence is running");
                newest.release_pages(&mut self.pool);
                self.waiting.push_front(newest);
                self.statistics.preemption_total += 1;
            }
        }
    }
}
