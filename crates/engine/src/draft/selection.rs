//! Decides which drafts a step verifies: those that maximize the weighted sum of the sequences' expected tokens, divided
//! by the predicted step time.

use super::Draft;
use crate::cost_model::StepLoad;

/// Less likely drafts are never verified, which bounds the loss from an error of the cost model.
const MIN_PROBABILITY: f64 = 0.08;
/// Drafts may lengthen a step to this time, or by this factor, whichever is more. It bounds the gap between tokens.
pub const STEP_LIMIT: (f64, f64) = (180e6, 1.8);
/// The same while a prompt waits, whose prefill may add half of the step to a gap.
pub const STEP_LIMIT_BESIDE_PREFILL: (f64, f64) = (150e6, 1.25);

/// Returns the drafts on which both chains agree, followed by the rest of the one that is more likely to continue.
pub fn merge_drafts(left: &[Draft], right: &[Draft]) -> Vec<Draft> {
    let pairs = left.iter().zip(right).take_while(|(left, right)| left.token_id == right.token_id);
    let mut drafts: Vec<_> =
        pairs.map(|(left, right)| Draft { probability: left.probability.max(right.probability), ..*left }).collect();
    let mut rests = [left, right].map(|chain| &chain[drafts.len()..]);
    let get_first_probability = |rest: &[Draft]| rest.first().map_or(0.0, |draft| draft.probability);
    rests.sort_by(|left, right| get_first_probability(right).total_cmp(&get_first_probability(left)));
    let ([chosen, other], common_count) = (rests.map(get_first_probability), drafts.len());
    drafts.extend(rests[0]);
    if let Some(draft) = drafts.get_mut(common_count) {
        // At most one of the two is right.
        draft.probability = chosen * (1.0 - other) / (1.0 - chosen * other).max(f32::EPSILON);
    }
    drafts
}

/// The drafts of one decoding sequence.
pub struct DraftChain {
    pub drafts: Vec<Draft>,
    /// The value of one of its tokens, relative to those of the other sequences.
    pub weight: f64,
    pub context_length: usize,
}

/// For one sequence in a step like the planned one.
#[derive(Clone, Copy)]
pub struct DraftPrices {
    /// The step time that one more token is worth.
    pub token_ns: f64,
    /// The step time that one more row costs.
    pub row_ns: f64,
}

/// Returns the time that one more row after `context_length` tokens adds to a step with `load`.
pub fn predict_row_ns(predict_ns: impl Fn(&StepLoad) -> f64, load: StepLoad, context_length: usize) -> f64 {
    (predict_ns(&load.add_sampled_row(context_length)) - predict_ns(&load)).max(1.0)
}

/// Shortens `chains` to the drafts that a step with the decode rows of `load` verifies, and returns each one's prices.
/// With `should_explore` it keeps more, which shows the cost model what further rows cost.
pub fn select_drafts(
    chains: &mut [DraftChain],
    mut load: StepLoad,
    max_row_count: usize,
    (max_step_ns, max_step_factor): (f64, f64),
    predict_ns: impl Fn(&StepLoad) -> f64,
    should_explore: bool,
) -> Vec<DraftPrices> {
    let get_row_ns = |load, chain: &DraftChain| predict_row_ns(&predict_ns, load, chain.context_length);
    let mut candidates = Vec::new();
    for (chain_index, chain) in chains.iter().enumerate() {
        let (row_ns, mut probability) = (get_row_ns(load, chain), 1.0);
        for draft in &chain.drafts {
            probability *= f64::from(draft.probability);
            if probability >= MIN_PROBABILITY {
                candidates.push((chain.weight * probability / row_ns, chain.weight * probability, chain_index));
            }
        }
    }
    // The sort is stable and probabilities never increase along a chain, so each chain keeps its order.
    candidates.sort_by(|left, right| right.0.total_cmp(&left.0));

    // Expert reads grow less than linearly, so the rate may fall with the first drafts and then rise.
    let (mut value, base_ns) = (chains.iter().map(|chain| chain.weight).sum::<f64>(), predict_ns(&load));
    let (mut best_count, mut best_rate, mut best_load, mut allowed_count) = (0, value / base_ns, load, 0);
    for &(_, draft_value, chain_index) in &candidates {
        load = load.add_sampled_row(chains[chain_index].context_length);
        let step_ns = predict_ns(&load);
        if load.row_count > max_row_count || step_ns > max_step_ns.max(max_step_factor * base_ns) {
            break;
        }
        (value, allowed_count) = (value + draft_value, allowed_count + 1);
        if value / step_ns > best_rate {
            (best_count, best_rate, best_load) = (allowed_count, value / step_ns, load);
        }
    }
    let selected_count = if should_explore { allowed_count.min(best_count + chains.len()) } else { best_count };
    let mut counts = vec![0; chains.len()];
    candidates[..selected_count].iter().for_each(|&(_, _, chain_index)| counts[chain_index] += 1);
    chains.iter_mut().zip(counts).for_each(|(chain, count)| chain.drafts.truncate(count));
    chains
        .iter()
        .map(|chain| DraftPrices { token_ns: chain.weight / best_rate, row_ns: get_row_ns(best_load, chain) })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_drafts(drafts: &[(u32, f32)]) -> Vec<Draft> {
        drafts.iter().map(|&(token_id, probability)| Draft { token_id, probability }).collect()
    }

    /// Each of `sequences` is (weight, context length, probability of each of its 16 drafts).
    fn count_selected(sequences: &[(f64, usize, f32)], fixed_ms: f64, row_ms: f64) -> Vec<usize> {
        count_selected_beside_prompt(sequences, fixed_ms, row_ms, false)
    }

    fn count_selected_beside_prompt(
        sequences: &[(f64, usize, f32)],
        fixed_ms: f64,
        row_ms: f64,
        has_prompt: bool,
    ) -> Vec<usize> {
        let create_chain = |&(weight, context_length, probability): &_| DraftChain {
            drafts: create_drafts(&[(0, probability); 16]),
            weight,
            context_length,
        };
        let mut chains: Vec<_> = sequences.iter().map(create_chain).collect();
        let load = chains.iter().fold(StepLoad::default(), |load, chain| load.add_sampled_row(chain.context_length));
        let predict_ns =
            |load: &StepLoad| 1e6 * (fixed_ms + row_ms * load.row_count as f64) + 20.0 * load.score_count as f64;
        let step_limit = if has_prompt { STEP_LIMIT_BESIDE_PREFILL } else { STEP_LIMIT };
        select_drafts(&mut chains, load, crate::protocol::MAX_STEP_ROW_COUNT, step_limit, predict_ns, false);
        chains.iter().map(|chain| chain.drafts.len()).collect()
    }

    #[test]
    fn lookup_extends_a_chain_that_it_agrees_with_and_loses_to_a_likelier_draft() {
        let lookup = create_drafts(&[(1, 0.3), (2, 0.5), (3, 0.9)]);
        assert_eq!(merge_drafts(&lookup, &create_drafts(&[(1, 0.8)])), create_drafts(&[(1, 0.8), (2, 0.5), (3, 0.9)]));
        assert_eq!(merge_drafts(&lookup, &create_drafts(&[(1, 0.2), (4, 0.75)])), create_drafts(&[(1, 0.3), (4, 0.6)]));
        assert_eq!(merge_drafts(&[], &lookup), lookup);
    }

    #[test]
    fn the_draft_count_maximizes_the_rate_at_any_step_time() {
        // With k drafts each, the rate is (1 + 0.7 + ... + 0.7^k) / (40 + 32 (k + 1)): 13.9, 16.3, 16.1 and 15.1 per s.
        assert_eq!(count_selected(&[(1.0, 0, 0.7); 16], 40.0, 2.0), [1; 16]);
        assert_eq!(count_selected(&[(1.0, 0, 0.7); 16], 400.0, 20.0), [1; 16]);
        assert_eq!(count_selected(&[(1.0, 0, 0.3); 16], 40.0, 2.0), [0; 16]);
        assert_eq!(count_selected(&[(1.0, 0, 0.7)], 20.0, 2.0), [4]);
    }

    #[test]
    fn slow_sequences_and_short_contexts_get_more_drafts() {
        let counts = count_selected(&[(1.0, 0, 0.7), (2.0, 0, 0.7), (1.0, 200_000, 0.7)], 20.0, 2.0);
        assert!(counts[1] > counts[0] && counts[0] > counts[2], "{counts:?}");
    }

    #[test]
    fn certain_drafts_stop_at_the_gap_limit() {
        assert_eq!(count_selected(&[(1.0, 0, 1.0); 16], 40.0, 2.0).iter().sum::<usize>(), (180 - 72) / 2 - 1);
        let counts = count_selected_beside_prompt(&[(1.0, 0, 1.0); 16], 40.0, 2.0, true);
        assert_eq!(counts.iter().sum::<usize>(), (150 - 72) / 2 - 1);
    }
}
