//! The settings of a scheduler.

use super::assignment::{ChoicePolicy, StallLimits};
use crate::protocol::{MAX_CHUNK_ROW_COUNT, MAX_STEP_ROW_COUNT};

/// The share of `1 / min_tokens_per_s` that a predicted step may take. The rest absorbs prediction error.
const STEP_BUDGET_SHARE: f64 = 0.9;
/// Beyond the peak session count, decode may fill this share of the step budget. The rest is for prefill and growth.
const DECODE_BUDGET_SHARE: f64 = 0.8;
/// The decode rows of each class, unless the peak session count is greater.
const MAX_CLASS_ROW_COUNT: usize = MAX_STEP_ROW_COUNT / 4;

#[derive(Clone, Debug)]
pub struct SchedulerOptions {
    /// An owner gets this many slots, and a step this many decode rows, whatever the predicted step time. Further ones
    /// are added only if `min_tokens_per_s` holds, or for an owner that would have no row.
    pub peak_session_count: usize,
    /// The rate that prefill and admission leave to each decoding request.
    pub min_tokens_per_s: f64,
    /// Beyond this many waiting requests, new ones are refused, unless their owner has few.
    pub queue_limit: usize,
    /// The most prompt tokens in one step.
    pub max_prefill_row_count: usize,
    /// The rows of a step for which this node has memory, at most `MAX_STEP_ROW_COUNT`. A chunk has up to
    /// `CHUNK_ROWS_PER_STEP_ROW` times as many. The least value among the members applies.
    pub max_step_row_count: usize,
    pub is_speculation_enabled: bool,
    pub choice_policy: ChoicePolicy,
    /// When a member that keeps stalling is left out of the steps. `None` never leaves one out for that.
    pub stall_limits: Option<StallLimits>,
    /// Whether a step that waits for a silent member is planned again without it.
    pub is_step_retry_enabled: bool,
    /// Computes chunks in the waits of decode even where that is predicted to lose time, so that tests do not depend on
    /// the machine's speed. See journal/background-prefill.md.
    pub should_force_prefill_tasks: bool,
}

impl Default for SchedulerOptions {
    fn default() -> Self {
        Self {
            peak_session_count: 16,
            min_tokens_per_s: 25.0,
            queue_limit: 128,
            max_prefill_row_count: MAX_CHUNK_ROW_COUNT,
            max_step_row_count: MAX_STEP_ROW_COUNT,
            is_speculation_enabled: true,
            choice_policy: ChoicePolicy::default(),
            stall_limits: Some(StallLimits::default()),
            is_step_retry_enabled: true,
            should_force_prefill_tasks: false,
        }
    }
}

impl SchedulerOptions {
    pub(super) fn get_step_budget_ns(&self) -> f64 {
        STEP_BUDGET_SHARE * 1e9 / self.min_tokens_per_s
    }

    pub(super) fn get_decode_budget_ns(&self) -> f64 {
        DECODE_BUDGET_SHARE * self.get_step_budget_ns()
    }

    /// Returns the decode rows that a class may have beyond the peak session count. It leaves a quarter to the other class.
    pub(super) fn get_class_row_limit(&self) -> usize {
        MAX_CLASS_ROW_COUNT.min(self.max_step_row_count / 4 * 3)
    }
}
