//! Tells each waiting request its position, and estimates when it will get a token.

use std::collections::BTreeMap;

use super::Scheduler;
use super::sequence::Sequence;
use crate::api::{GenerationEvent, QueuePosition};
use crate::cost_model::StepLoad;

const REPORT_INTERVAL_NS: u64 = 1_000_000_000;
/// The weight of each completed request in the mean output length.
const LENGTH_SMOOTHING: f64 = 0.1;

pub struct WaitEstimator {
    next_report_ns: u64,
    mean_output_token_count: f64,
}

impl Default for WaitEstimator {
    fn default() -> Self {
        Self { next_report_ns: 0, mean_output_token_count: 1000.0 }
    }
}

impl WaitEstimator {
    pub fn record_output(&mut self, token_count: usize) {
        self.mean_output_token_count += LENGTH_SMOOTHING * (token_count as f64 - self.mean_output_token_count);
    }

    /// An output that is already longer than the mean is expected to continue for half of its length.
    fn estimate_remaining_count(&self, sequence: &Sequence) -> f64 {
        let generated_count = sequence.generation.generated.len() as f64;
        let max_count = sequence.generation.max_token_count.map_or(f64::INFINITY, f64::from);
        self.mean_output_token_count.max(1.5 * generated_count).min(max_count) - generated_count
    }
}

impl Scheduler<'_> {
    /// Adds a `Queued` event for each request that is not being computed, at most once per interval.
    pub(super) fn report_queue_positions(&mut self, now_ns: u64) {
        let is_served = |sequence: &Sequence| sequence.has_slot || sequence.is_prefill_only;
        if now_ns < self.wait_estimator.next_report_ns || self.sequences.iter().all(is_served) {
            return;
        }
        self.wait_estimator.next_report_ns = now_ns + REPORT_INTERVAL_NS;
        for waits in [self.estimate_prefill_waits(), self.estimate_slot_waits()] {
            for (position, (index, wait_ns)) in (1..).zip(waits) {
                let sequence = &self.sequences[index];
                if position > 1 || !(sequence.is_running() && sequence.is_long_prompt()) {
                    let position = QueuePosition { position, estimated_wait_ms: (wait_ns / 1e6) as u64 };
                    self.events.push(GenerationEvent::Queued { id: sequence.generation.id, position });
                }
            }
        }
    }

    /// Returns the ratio of all time to the decode time while a long prompt waits, and to the prefill time.
    fn get_slowdowns(&self) -> (f64, f64) {
        let is_decoding = self.sequences.iter().any(|sequence| sequence.has_slot);
        let Some(decode) = self.last_decode.filter(|_| is_decoding) else { return (1.0, 1.0) };
        let prefill_ns = if self.chunk.is_some() { self.get_granted_prefill_ns(&decode) } else { 0.0 };
        let step_ns = decode.step_ns + prefill_ns;
        (step_ns / decode.step_ns, if prefill_ns > 0.0 { step_ns / prefill_ns } else { 1.0 })
    }

    /// Returns the long prompts in the order of service, each with the time until its prefill ends.
    fn estimate_prefill_waits(&self) -> Vec<(usize, f64)> {
        let (_, slowdown) = self.get_slowdowns();
        let mut wait_ns = 0.0;
        let add_prompt = |index: usize| {
            let sequence = &self.sequences[index];
            let pending_count = sequence.get_pending_count();
            let row_count = pending_count.min(self.options.max_prefill_row_count);
            let load =
                StepLoad::default().add_prefill(sequence.computed_count + (pending_count - row_count) / 2, row_count);
            wait_ns += slowdown * self.cost_models.chunk.predict_ns(&load) * pending_count as f64 / row_count as f64;
            (index, wait_ns)
        };
        let indexes = self.prefill_queue.list_prompts(&self.sequences, |sequence| !sequence.is_prefill_only);
        indexes.into_iter().map(add_prompt).collect()
    }

    /// Returns the sequences that wait for a slot in the order of service, each with the time until it gets one.
    fn estimate_slot_waits(&self) -> Vec<(usize, f64)> {
        let (allocation, mut earlier_counts) = (self.compute_allocation(), BTreeMap::new());
        let mut keys = Vec::new();
        for (index, sequence) in self.sequences.iter().enumerate().filter(|(_, sequence)| sequence.needs_slot()) {
            let (is_deferred, slot_count, order) = allocation.get_queue_key(sequence);
            let earlier_count = earlier_counts.entry(sequence.generation.get_account()).or_insert(0);
            keys.push((is_deferred, slot_count + *earlier_count, order, index));
            *earlier_count += 1;
        }
        keys.sort_unstable();

        let (slowdown, _) = self.get_slowdowns();
        let token_ns = self.last_decode.map_or(0.0, |decode| slowdown * decode.step_ns / decode.tokens_per_step);
        let estimate_run_ns = |sequence| token_ns * self.wait_estimator.estimate_remaining_count(sequence);
        let mut free_times_ns: Vec<_> =
            self.sequences.iter().filter(|other| other.has_slot).map(estimate_run_ns).collect();
        let take_slot = |(.., index): (_, _, _, usize)| {
            let Some(free_ns) = free_times_ns.iter_mut().min_by(|left, right| left.total_cmp(right)) else {
                return (index, self.estimate_long_prompt_wait());
            };
            (index, std::mem::replace(free_ns, *free_ns + estimate_run_ns(&self.sequences[index])))
        };
        keys.into_iter().map(take_slot).collect()
    }

    /// Without a slot holder, a sequence can only wait for the memory or the owner's limit that a long prompt holds.
    fn estimate_long_prompt_wait(&self) -> f64 {
        self.estimate_prefill_waits().first().map_or(0.0, |&(_, wait_ns)| wait_ns)
    }
}
