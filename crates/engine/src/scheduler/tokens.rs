//! Turns the sampled rows of a sequence into tokens and events, and commits their state.

use caldera_sampling::MaskError;

use super::batch::BatchEntry;
use super::drafts::DraftPlanner;
use super::wait_estimate::WaitEstimator;
use super::workload::Workload;
use crate::api::{GenerationEvent, Refusal};
use crate::protocol::SegmentOutcome;

/// Returns whether the sequence has ended.
pub fn apply_outcome(
    workload: &mut Workload,
    draft_planner: &mut DraftPlanner,
    wait_estimator: &mut WaitEstimator,
    entry: &BatchEntry,
    outcome: SegmentOutcome,
    now_ns: u64,
) -> bool {
    let sequence = &mut workload.sequences[entry.sequence_index];
    let id = sequence.generation.id;
    let (last_batch_number, _) = std::mem::replace(&mut sequence.last_turn, (workload.batch_count, entry.rank));
    let batch_count = workload.batch_count - last_batch_number;
    let failure = GenerationEvent::Failed { id, cause: Refusal::NonFiniteValue };
    // Sampled rows of the prompt only supply hidden states to an MTP layer.
    let prompt_row_count = outcome.tokens.len().saturating_sub(1 + entry.drafts.len());
    if outcome.has_failed {
        workload.events.push(failure);
        return true;
    }
    if outcome.tokens[..prompt_row_count].iter().any(Option::is_none) {
        // The value may be in the last MLP or the output head, which the request does not need for these rows. The next
        // step computes them again without sampling, and fails the request if the value is in an earlier stage.
        sequence.drafts.has_failed_prompt_state = true;
        draft_planner.record_proposal(id, &mut sequence.drafts, None);
        return false;
    }
    let previous_length = sequence.token_ids.len();
    let is_speculative =
        sequence.generation.list_pending_forced_tokens().is_empty() && !sequence.has_tentative_tokens();
    let mut has_ended = false;
    sequence.computed_count += entry.row_count - usize::from(!outcome.tokens.is_empty());
    for (draft_index, token) in outcome.tokens.into_iter().skip(prompt_row_count).enumerate() {
        match outcome.mask_error.filter(|&(row_index, _)| row_index == prompt_row_count + draft_index) {
            Some((0, MaskError::Failed)) => {
                workload.events.push(GenerationEvent::Failed { id, cause: Refusal::ConstraintFailed });
                return true;
            }
            // The next step computes this row again, as its first.
            Some(_) => break,
            None => {}
        }
        let Some(token) = token else {
            workload.events.push(failure);
            return true;
        };
        let (is_tentative, context_length) = (token.tentative.is_some(), workload.limits.context_length);
        let free_position_count = sequence.generation.count_free_positions(context_length);
        // The rest of an accepted run is in the lookahead pages. A group with more KV memory generates it again.
        let max_released_count = workload.limits.kv_token_capacity - sequence.token_ids.len();
        let Ok(released_tokens) = sequence.lookahead.push_sample(token, free_position_count) else {
            workload.events.push(GenerationEvent::Failed { id, cause: Refusal::ConstraintFailed });
            return true;
        };
        for (token_id, logprobs) in released_tokens.into_iter().take(max_released_count) {
            let index = sequence.generation.generated.len() as u32;
            sequence.computed_count += 1;
            sequence.push_token(token_id);
            let finish = sequence.generation.get_finish_reason(context_length);
            workload.events.push(GenerationEvent::Token { id, index, token_id, logprobs, finish });
            if workload.options.is_speculation_enabled {
                sequence.drafts.observe_token(&sequence.token_ids);
            }
            has_ended = finish.is_some();
            if has_ended {
                wait_estimator.record_output(sequence.generation.generated.len());
                break;
            }
        }
        // The next row is valid only if its input, the draft, is the token that was just released.
        if has_ended
            || is_tentative
            || sequence.has_tentative_tokens()
            || entry.drafts.get(draft_index) != sequence.token_ids.last()
        {
            break;
        }
    }
    workload.blocks.commit_tokens(id, &sequence.token_ids, sequence.computed_count);

    draft_planner.record_proposal(id, &mut sequence.drafts, outcome.draft_proposal);

    let token_count = sequence.token_ids.len() - previous_length;
    if sequence.last_token_ns.is_none() {
        workload.statistics.prefill_token_total += entry.row_count as u64;
    }
    if token_count > 0 {
        sequence.record_token_time(token_count, batch_count, now_ns);
    }
    workload.statistics.generated_token_total += token_count as u64;
    if is_speculative && token_count > 0 {
        workload.statistics.record_drafts(entry.drafts.len(), token_count - 1);
    }
    has_ended
}
