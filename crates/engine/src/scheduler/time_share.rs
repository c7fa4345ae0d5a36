//! Divides time between decode and prefill. The division is continuous in the load and in `min_tokens_per_s`.
//!
//! Prefill gets the time that decode leaves above the rate floor, and at least a minimum. That minimum grows to a fair
//! share as the floor gets out of reach. See journal/prefill-by-layer.md.

use super::options::SchedulerOptions;

/// The share of `1 / min_tokens_per_s` that decode and prefill may take together. The rest is for short prompts.
const RATE_FLOOR_MARGIN: f64 = 0.96;
/// The least prefill time for each owner with prompts, relative to the decode time, while decode alone meets the floor.
const MIN_PREFILL_RATIO: f64 = 0.1;
/// That minimum counts at most this many owners.
const MAX_FLOOR_PROMPT_WEIGHT: f64 = 2.0;
/// Without a reachable floor, an owner with prompts counts as one decoding request, but among no more than this many.
const MAX_COMPETING_DECODE_COUNT: usize = 3;
const MAX_PREFILL_RATIO: f64 = 2.0;
/// The longest intended gap between two steps of a stream, unless decode alone takes most of it.
const MAX_GAP_NS: f64 = 200e6;
/// A longer decode step leaves an expedited prompt less than its share within that gap.
pub const MAX_EXPEDITING_STEP_NS: f64 = MAX_GAP_NS / (1.0 + MAX_PREFILL_RATIO);
/// Prefill may always add this fraction to a gap.
const MIN_PAUSE_RATIO: f64 = 0.5;
/// The rest of the longest pause absorbs prediction error.
const PLANNED_PAUSE_FRACTION: f64 = 0.9;
/// The longest step while nothing decodes. It bounds the delay of a new request or a cancellation.
pub const IDLE_STEP_NS: f64 = 400e6;
/// On a slow group, such a step may take this multiple of its time without rows.
pub const IDLE_STEP_FACTOR: f64 = 4.0;
/// Short prompts may take this much beyond their share, so that a follow-up turn starts within a few steps.
const MAX_BURST_NS: f64 = 3000e6;
/// A burst adds at most this fraction of the decode time to a step.
const MAX_BURST_RATIO: f64 = 0.6;
/// Rows that share reads may take this fraction of the longest pause. The rest absorbs prediction error.
const LONG_BURST_FRACTION: f64 = 0.75;
/// The part of the prefill time that long prompts keep however many short ones arrive.
const MIN_CHUNK_FRACTION: f64 = 0.3;

/// The decoding requests of one step.
#[derive(Clone, Copy, Default)]
pub struct DecodeLoad {
    pub sequence_count: usize,
    /// The duration of the step without prefill.
    pub step_ns: f64,
    /// Of the slowest request, with its accepted drafts.
    pub tokens_per_step: f64,
}

impl DecodeLoad {
    /// Returns the time that short prompts may add to a step beyond their share.
    pub fn get_max_burst_ns(&self) -> f64 {
        MAX_BURST_RATIO * self.step_ns
    }

    /// Returns the prefill time for each step while an expedited prompt waits.
    pub(super) fn get_expedited_prefill_ns(&self) -> f64 {
        (MAX_PREFILL_RATIO * self.step_ns).min(self.get_max_pause_ns())
    }

    /// Returns the most prefill time between two steps.
    pub fn get_max_pause_ns(&self) -> f64 {
        (MAX_GAP_NS - self.step_ns).max(MIN_PAUSE_RATIO * self.step_ns)
    }

    /// Returns the most predicted time of a chunk's step and the short prompts of the next step together.
    pub(super) fn get_planned_pause_ns(&self) -> f64 {
        PLANNED_PAUSE_FRACTION * self.get_max_pause_ns()
    }
}

impl SchedulerOptions {
    /// Returns the ratio of `min_tokens_per_s` to the rate of decode alone.
    pub(super) fn get_floor_ratio(&self, decode: &DecodeLoad) -> f64 {
        self.min_tokens_per_s * decode.step_ns / 1e9 / decode.tokens_per_step
    }

    /// Returns the mean prefill time for each decode step. `prompt_weight` counts the owners that wait for prefill.
    pub fn get_prefill_time_ns(&self, decode: &DecodeLoad, prompt_weight: f64) -> f64 {
        let spare_ns = RATE_FLOOR_MARGIN * 1e9 * decode.tokens_per_step / self.min_tokens_per_s - decode.step_ns;
        let fair_ratio = prompt_weight / decode.sequence_count.min(MAX_COMPETING_DECODE_COUNT) as f64;
        let min_ratio = MIN_PREFILL_RATIO * prompt_weight.clamp(1.0, MAX_FLOOR_PROMPT_WEIGHT);
        let (min_ratio, fair_ratio) = (min_ratio.min(fair_ratio), fair_ratio.min(MAX_PREFILL_RATIO));
        let ratio = min_ratio + (fair_ratio - min_ratio) * (self.get_floor_ratio(decode) - 1.0).clamp(0.0, 1.0);
        spare_ns.max(ratio * decode.step_ns).min(decode.get_max_pause_ns())
    }
}

/// Prefill time that was granted and not yet used. It follows measured durations, so prediction errors do not add up.
pub struct TimeShare {
    /// For chunks of long prompts.
    chunk_ns: f64,
    burst_ns: f64,
    /// The duration of the last step, if it was a chunk's.
    chunk_step_ns: Option<f64>,
    /// A chunk's step took time from the short prompts of the last batch, so the next pause is theirs.
    has_deferred_prompts: bool,
    /// Of the last batch.
    last_decode: Option<DecodeLoad>,
}

impl Default for TimeShare {
    fn default() -> Self {
        Self {
            chunk_ns: 0.0,
            burst_ns: MAX_BURST_NS,
            chunk_step_ns: None,
            has_deferred_prompts: false,
            last_decode: None,
        }
    }
}

impl TimeShare {
    /// Returns the decoding requests of the last batch, or `None` if it had none.
    pub fn get_last_decode(&self) -> Option<DecodeLoad> {
        self.last_decode
    }

    pub fn is_after_chunk_step(&self) -> bool {
        self.chunk_step_ns.is_some()
    }

    /// Returns whether the next step may be a chunk's, although requests have slots.
    pub fn can_pause_batch(&self) -> bool {
        !self.is_after_chunk_step() && !self.has_deferred_prompts
    }

    pub fn get_burst_credit_ns(&self) -> f64 {
        self.burst_ns
    }

    pub fn get_chunk_credit_ns(&self) -> f64 {
        self.chunk_ns
    }

    /// Drops the credit beyond `max_credit_ns`, and returns the rest.
    pub fn limit_chunk_credit(&mut self, max_credit_ns: f64) -> f64 {
        self.chunk_ns = self.chunk_ns.min(max_credit_ns);
        self.chunk_ns
    }

    pub fn clear_chunk_credit(&mut self) {
        self.chunk_ns = 0.0;
    }

    /// Returns the prefill time that the next decode step may have, after any step of a chunk before it.
    pub fn get_remaining_pause_ns(&self, decode: &DecodeLoad) -> f64 {
        decode.get_planned_pause_ns() - self.chunk_step_ns.unwrap_or(0.0)
    }

    /// Records that the last step was a batch.
    pub fn record_batch(&mut self, decode: Option<DecodeLoad>, has_deferred_prompts: bool) {
        (self.last_decode, self.has_deferred_prompts, self.chunk_step_ns) = (decode, has_deferred_prompts, None);
    }

    /// Records that the last step was a chunk's.
    pub fn record_chunk_step(&mut self, duration_ns: f64) {
        self.chunk_step_ns = Some(duration_ns);
    }

    /// Returns the time by which short prompts may lengthen a step. If their rows share reads, one long step costs the
    /// streams less than several shorter ones.
    pub fn get_short_prompt_time_ns(&self, decode: &DecodeLoad, granted_ns: f64, has_shared_reads: bool) -> f64 {
        let long_burst_ns =
            if has_shared_reads { LONG_BURST_FRACTION * decode.get_max_pause_ns() - granted_ns } else { 0.0 };
        (granted_ns + self.burst_ns.min(decode.get_max_burst_ns().max(long_burst_ns))).min(decode.get_max_pause_ns())
    }

    /// Records a step that granted `granted_ns` to prefill, of which short prompts used `used_ns`.
    pub fn grant_credit(&mut self, decode: &DecodeLoad, granted_ns: f64, used_ns: f64) {
        self.chunk_ns += (granted_ns - used_ns).max(MIN_CHUNK_FRACTION * granted_ns);
        let refill_ns = granted_ns.max(MIN_PREFILL_RATIO * decode.step_ns);
        self.burst_ns = (self.burst_ns + refill_ns - used_ns).clamp(0.0, MAX_BURST_NS);
    }

    /// The debt is bounded, so that a paused rank does not stop prefill for long afterwards.
    pub fn spend_chunk_credit(&mut self, duration_ns: f64) {
        self.chunk_ns = (self.chunk_ns - duration_ns).max(-MAX_GAP_NS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_prefill_share(min_tokens_per_s: f64, step_ms: f64) -> f64 {
        let decode = DecodeLoad { sequence_count: 16, step_ns: 1e6 * step_ms, tokens_per_step: 1.0 };
        let options = SchedulerOptions { min_tokens_per_s, ..SchedulerOptions::default() };
        let prefill_ns = options.get_prefill_time_ns(&decode, 1.0);
        prefill_ns / (prefill_ns + decode.step_ns)
    }

    #[test]
    fn only_rows_that_share_reads_get_a_long_burst_and_none_exceeds_the_gap_limit() {
        let get_step_ms = |decode_ms: f64, has_shared_reads| {
            let decode = DecodeLoad { sequence_count: 16, step_ns: 1e6 * decode_ms, tokens_per_step: 1.0 };
            decode_ms + TimeShare::default().get_short_prompt_time_ns(&decode, 10e6, has_shared_reads) / 1e6
        };
        assert_eq!((get_step_ms(50.0, false), get_step_ms(50.0, true)), (90.0, 162.5));
        assert!((10..=160).all(|decode_ms| get_step_ms(decode_ms.into(), true) <= 240.0));
    }

    #[test]
    fn prefill_share_is_continuous_in_the_step_time_and_in_the_floor() {
        for step_ms in std::iter::successors(Some(2.0), |step_ms| Some(1.01 * step_ms)).take(600) {
            for min_tokens_per_s in [0.0, 0.1, 5.0, 25.0, 100.0] {
                let share = compute_prefill_share(min_tokens_per_s, step_ms);
                assert!(share > 0.09, "{share} at {min_tokens_per_s} tokens/s and {step_ms} ms");
                assert!((compute_prefill_share(min_tokens_per_s, 1.01 * step_ms) - share).abs() < 0.02);
                assert!((compute_prefill_share(1.01 * min_tokens_per_s + 0.01, step_ms) - share).abs() < 0.02);
            }
        }
        assert!((compute_prefill_share(25.0, 20.0) - 0.479).abs() < 0.001);
        assert!((compute_prefill_share(25.0, 100.0) - 0.25).abs() < 0.001);
        assert!(
            [160.0, 200.0, 600.0].iter().all(|&step_ms| (compute_prefill_share(25.0, step_ms) - 0.25).abs() < 0.001)
        );
    }
}
