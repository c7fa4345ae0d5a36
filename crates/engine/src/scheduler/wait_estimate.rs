//! Tells each waiting request its position, and estimates when it will get a token.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::admission::Allocation;
use super::prefill::PrefillPlanner;
use super::sequence::Sequence;
use super::time_share::TimeShare;
use super::workload::Workload;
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

    /// Adds a `Queued` event for each request that is not being computed, at most once per interval.
    pub fn report_queue_positions(
        &mut self,
        workload: &mut Workload,
        prefill: &PrefillPlanner,
        time_share: &TimeShare,
        now_ns: u64,
    ) {
        let is_served = |sequence: &Sequence| sequence.has_slot || sequence.is_prefill_only;
        if now_ns < self.next_report_ns || workload.sequences.iter().all(is_served) {
            return;
        }
        self.next_report_ns = now_ns + REPORT_INTERVAL_NS;
        for waits in [
            estimate_prefill_waits(workload, prefill, time_share),
            self.estimate_slot_waits(workload, prefill, time_share),
        ] {
            for (position, (index, wait_ns)) in (1..).zip(waits) {
                let sequence = &workload.sequences[index];
                let is_next = position == 1 && sequence.is_running() && sequence.is_long_prompt();
                if !is_next && !prefill.is_in_chunk(sequence.generation.id) {
                    let position = QueuePosition { position, estimated_wait_ms: (wait_ns / 1e6) as u64 };
                    workload.events.push(GenerationEvent::Queued { id: sequence.generation.id, position });
                }
            }
        }
    }

    /// Returns the sequences that wait for a slot in the order of service, each with the time until it gets one.
    fn estimate_slot_waits(
        &self,
        workload: &Workload,
        prefill: &PrefillPlanner,
        time_share: &TimeShare,
    ) -> Vec<(usize, f64)> {
        let (sequences, allocation) = (&workload.sequences, Allocation::new(workload));
        let mut indexes = Vec::from_iter((0..sequences.len()).filter(|&index| sequences[index].needs_slot()));
        indexes.sort_by_key(|&index| sequences[index].get_slot_key());
        let (mut keys, mut earlier_counts) = (Vec::new(), BTreeMap::new());
        for (rank, index) in indexes.into_iter().enumerate() {
            let mut key = allocation.get_queue_key(&sequences[index]);
            let earlier_count = earlier_counts.entry(sequences[index].generation.get_account()).or_insert(0);
            key.slot_count += *earlier_count;
            keys.push((key, sequences[index].queue_order, rank, index));
            *earlier_count += 1;
        }
        keys.sort_unstable();

        let (slowdown, _) = get_slowdowns(workload, prefill, time_share);
        let token_ns =
            time_share.get_last_decode().map_or(0.0, |decode| slowdown * decode.step_ns / decode.tokens_per_step);
        let estimate_run_ns = |sequence: &Sequence| {
            (sequence.get_mean_token_interval_ns().max(token_ns) * self.estimate_remaining_count(sequence)) as u64
        };
        // An account that has all its slots waits for one of them to end. Any other waits for memory or a batch slot.
        let mut free_times_ns = BTreeMap::<_, BinaryHeap<_>>::new();
        for holder in sequences.iter().filter(|other| other.has_slot) {
            for account in [None, Some(holder.generation.get_account())] {
                free_times_ns.entry(account).or_default().push(Reverse(estimate_run_ns(holder)));
            }
        }
        let long_prompt_wait_ns = LazyCell::new(|| estimate_long_prompt_wait(workload, prefill, time_share));
        let take_slot = |(.., index): (_, _, _, usize)| {
            let sequence = &sequences[index];
            let has_all_slots = allocation.get_owner_usage(sequence).slots.count >= workload.options.peak_session_count;
            let account = has_all_slots.then_some(sequence.generation.get_account());
            let Some(mut first) = free_times_ns.get_mut(&account).and_then(BinaryHeap::peek_mut) else {
                return (index, *long_prompt_wait_ns);
            };
            let Reverse(free_ns) = *first;
            *first = Reverse(free_ns + estimate_run_ns(sequence));
            (index, free_ns as f64)
        };
        keys.into_iter().map(take_slot).collect()
    }
}

/// Returns the ratio of all time to the decode time while a long prompt waits, and to the prefill time.
fn get_slowdowns(workload: &Workload, prefill: &PrefillPlanner, time_share: &TimeShare) -> (f64, f64) {
    let is_decoding = workload.sequences.iter().any(|sequence| sequence.has_slot);
    let Some(decode) = time_share.get_last_decode().filter(|_| is_decoding) else { return (1.0, 1.0) };
    let prefill_ns = if prefill.get_chunk_start().is_some() { workload.get_granted_prefill_ns(&decode) } else { 0.0 };
    let step_ns = decode.step_ns + prefill_ns;
    (step_ns / decode.step_ns, if prefill_ns > 0.0 { step_ns / prefill_ns } else { 1.0 })
}

/// Returns the long prompts in the order of service, each with the time until its prefill ends.
fn estimate_prefill_waits(workload: &Workload, prefill: &PrefillPlanner, time_share: &TimeShare) -> Vec<(usize, f64)> {
    let (_, slowdown) = get_slowdowns(workload, prefill, time_share);
    let mut wait_ns = 0.0;
    let add_prompt = |index: usize| {
        let sequence = &workload.sequences[index];
        let pending_count = sequence.get_pending_count();
        let row_count = pending_count.min(workload.options.max_prefill_row_count);
        let load =
            StepLoad::default().add_prefill(sequence.computed_count + (pending_count - row_count) / 2, row_count);
        wait_ns += slowdown * prefill.get_costs().predict_ns(&load) * pending_count as f64 / row_count as f64;
        (index, wait_ns)
    };
    let indexes = prefill.get_queue().list_prompts(&workload.sequences, |sequence| !sequence.is_prefill_only);
    indexes.into_iter().map(add_prompt).collect()
}

/// Without a slot holder, a sequence can only wait for the memory or the owner's limit that a long prompt holds.
fn estimate_long_prompt_wait(workload: &Workload, prefill: &PrefillPlanner, time_share: &TimeShare) -> f64 {
    estimate_prefill_waits(workload, prefill, time_share).first().map_or(0.0, |&(_, wait_ns)| wait_ns)
}
