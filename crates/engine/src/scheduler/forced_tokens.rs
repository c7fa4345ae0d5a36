//! Computes forced tokens many at a time. They are drafts that are certain to be accepted.

use super::batch::Batch;
use super::time_share::TimeShare;
use super::workload::Workload;
use crate::cost_model::CostModel;

/// Each row sends a whole vocabulary of logits.
const MAX_ROW_COUNT: usize = 256;
/// A step gets this many rows even if that slows other requests below `min_tokens_per_s`.
const MIN_ROW_COUNT: usize = 4;

/// `batch` has only its decode rows.
pub fn add_forced_tokens(workload: &Workload, costs: &CostModel, time_share: &TimeShare, batch: &mut Batch) {
    let list_forced_tokens = |index: usize| workload.sequences[index].generation.list_pending_forced_tokens();
    let has_other_request = batch.entries.iter().any(|entry| list_forced_tokens(entry.sequence_index).is_empty());
    if batch.entries.iter().all(|entry| list_forced_tokens(entry.sequence_index).is_empty()) {
        return;
    }
    let decode = batch.describe_decode(workload, costs.predict_ns(&batch.load));
    let budget_ns = decode.filter(|_| has_other_request).map_or(f64::INFINITY, |decode| {
        workload.options.get_step_budget_ns().min(decode.step_ns + time_share.get_remaining_pause_ns(&decode))
    });
    let (mut added_count, max_row_count) = (0, batch.get_max_decode_row_count(workload));
    for entry in &mut batch.entries {
        let sequence = &workload.sequences[entry.sequence_index];
        let token_ids = list_forced_tokens(entry.sequence_index).iter();
        for &token_id in token_ids.take(workload.get_max_draft_count(sequence)) {
            let load = batch.load.add_sampled_row(sequence.computed_count);
            let is_too_slow = added_count >= MIN_ROW_COUNT && costs.predict_ns(&load) > budget_ns;
            if is_too_slow || added_count == MAX_ROW_COUNT || load.row_count > max_row_count {
                return;
            }
            entry.drafts.push(token_id);
            (batch.load, added_count) = (load, added_count + 1);
        }
    }
}
