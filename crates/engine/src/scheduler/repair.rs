//! The time that a step may spend on copying KV to a node that lacks it. See journal/recovery-at-96-layers.md.

use super::StepWork;
use super::workload::Workload;
use crate::block_manager::{get_background_transfer_ns, predict_transfer_ns};

/// Transfers may lengthen the gap between two tokens to this. The rest of 250 ms absorbs the variation of steps.
const MAX_REPAIR_GAP_NS: u64 = 210_000_000;
/// Transfers take at most this multiple of a decode step.
const MAX_REPAIR_RATIO: u64 = 4;
/// Their time in a step for which no stream waits. It bounds the delay of a new request.
const IDLE_REPAIR_NS: u64 = 100_000_000;

/// `delay_ns` is the part of the gap that neither the transfers nor the step itself take.
fn get_decode_repair_ns(step_ns: u64, delay_ns: u64) -> u64 {
    MAX_REPAIR_GAP_NS.saturating_sub(step_ns + delay_ns).min(MAX_REPAIR_RATIO * step_ns)
}

/// Returns the time in which a node receives `byte_count` bytes of KV, beside steps that would otherwise take `step_ns`.
pub fn predict_kv_repair_ns(byte_count: f64, link_gbps: f64, step_ns: f64) -> f64 {
    let repair_ns = get_background_transfer_ns(step_ns).max(get_decode_repair_ns(step_ns as u64, 0) as f64);
    predict_transfer_ns(byte_count, link_gbps) * (step_ns + repair_ns) / repair_ns
}

pub struct RepairBudget {
    layer_count: usize,
    /// Of the last two steps that only decoded, without their transfers.
    decode_durations_ns: [u64; 2],
}

impl RepairBudget {
    pub fn new(layer_count: usize) -> Self {
        Self { layer_count, decode_durations_ns: [0; 2] }
    }

    /// `duration_ns` excludes the transfers.
    pub fn record_step(&mut self, work: &StepWork, duration_ns: u64) {
        if matches!(work, StepWork::Batch(batch) if !batch.load.has_prefill) {
            self.decode_durations_ns = [self.decode_durations_ns[1], duration_ns];
        }
    }

    /// Returns `OptionalTransfers::max_duration_ns` for a step with `work` and `StepPlan::task_ns`.
    pub fn get_max_duration_ns(&self, workload: &Workload, work: &StepWork, task_ns: Option<u64>, now_ns: u64) -> u64 {
        let sequences = || workload.sequences.iter();
        if sequences().any(|sequence| sequence.is_resuming && sequence.is_running()) {
            return 0;
        }
        let streams = sequences().filter(|sequence| workload.is_in_batch(sequence));
        match (work, streams.filter_map(|sequence| sequence.last_token_ns).min()) {
            (StepWork::Batch(batch), _) if batch.load.has_prefill => 0,
            (_, None) => IDLE_REPAIR_NS,
            (StepWork::Batch(batch), Some(last_token_ns)) if !batch.entries.is_empty() => {
                let step_ns = self.decode_durations_ns[0].max(self.decode_durations_ns[1]);
                let prefill_ns = 2 * self.layer_count as u64 * task_ns.unwrap_or(0);
                get_decode_repair_ns(step_ns, prefill_ns + now_ns.saturating_sub(last_token_ns))
            }
            _ => 0,
        }
    }
}
