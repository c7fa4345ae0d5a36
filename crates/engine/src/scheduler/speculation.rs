//! Draft tokens by prompt lookup: the continuation of the longest earlier occurrence of the sequence's suffix.

use caldera_kernels::PAGE_TOKEN_COUNT;

use super::batch::Batch;
use super::{MAX_STEP_ROW_COUNT, Scheduler};

const MAX_DRAFT_COUNT: usize = 16;
/// A draft is verified if its expected gain exceeds its predicted cost by this factor, and is at least this likely.
const DRAFT_COST_MARGIN: f64 = 1.5;
const MIN_DRAFT_PROBABILITY: f32 = 0.1;
const MIN_MATCH_LENGTH: usize = 2;
/// Longer matches are equally reliable, and share one hit rate.
const MAX_MATCH_LENGTH: usize = 12;
/// The hit rate of a new request, for match lengths 2, 3, 4-5, 6-11 and 12.
const INITIAL_HIT_RATES: [f32; 5] = [0.15, 0.3, 0.45, 0.65, 0.85];
const HIT_RATE_SMOOTHING: f32 = 0.08;
const SCAN_BLOCK_LENGTH: usize = 64;

impl Scheduler<'_> {
    /// Adds the most probable drafts while each raises the expected tokens per second of the whole step. `batch` has
    /// only its decode rows.
    pub(super) fn add_drafts(&self, batch: &mut Batch) {
        let mut candidates = Vec::new();
        for (entry_index, entry) in batch.entries.iter().enumerate() {
            let sequence = &self.sequences[entry.sequence_index];
            if !sequence.generation.list_pending_forced_tokens().is_empty() {
                continue;
            }
            let length_limit = sequence.generation.get_length_limit(self.limits.context_length) - 1;
            let draft_limit = length_limit
                .min(self.blocks.get_reserved_page_count(sequence.generation.id) * PAGE_TOKEN_COUNT)
                - sequence.token_ids.len();
            let drafts =
                sequence.draft_predictor.list_drafts(&sequence.token_ids).take(draft_limit.min(MAX_DRAFT_COUNT));
            let likely_drafts = drafts.take_while(|&(_, probability)| probability >= MIN_DRAFT_PROBABILITY);
            candidates
                .extend(likely_drafts.map(|(token_id, probability)| (f64::from(probability), entry_index, token_id)));
        }
        // The sort is stable and probabilities never increase along a draft, so each draft keeps its order.
        candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
        // The budget protects the other sequences. A sequence that runs alone only gains from its drafts.
        let budget_ns = if batch.entries.len() == 1 { f64::INFINITY } else { self.options.get_step_budget_ns() };
        let (mut step_ns, mut expected_token_count) =
            (self.cost_models.step.predict_ns(&batch.load), batch.entries.len() as f64);
        for (probability, entry_index, token_id) in candidates {
            let entry = &mut batch.entries[entry_index];
            let load = batch.load.add_sampled_row(self.sequences[entry.sequence_index].computed_count);
            let extended_ns = self.cost_models.step.predict_ns(&load);
            let is_profitable = probability / expected_token_count > DRAFT_COST_MARGIN * (extended_ns / step_ns - 1.0);
            if !is_profitable || extended_ns > budget_ns || load.row_count > MAX_STEP_ROW_COUNT {
                break;
            }
            entry.drafts.push(token_id);
            (batch.load, step_ns) = (load, extended_ns);
            expected_token_count += probability;
        }
    }
}

#[derive(Clone, Copy)]
struct SuffixMatch {
    /// The position of the predicted token.
    position: usize,
    length: usize,
}

/// Predicts a sequence's next tokens and learns how often it is right, also while no draft is verified.
pub struct DraftPredictor {
    suffix_match: Option<SuffixMatch>,
    hit_rates: [f32; 5],
}

impl Default for DraftPredictor {
    fn default() -> Self {
        Self { suffix_match: None, hit_rates: INITIAL_HIT_RATES }
    }
}

fn get_rate_index(match_length: usize) -> usize {
    [3, 4, 6, MAX_MATCH_LENGTH].iter().filter(|&&bound| match_length >= bound).count()
}

impl DraftPredictor {
    /// Scores the prediction against the token that was just appended to `token_ids`, and predicts the next one.
    pub fn observe_token(&mut self, token_ids: &[u32]) {
        let continued_match = self.suffix_match.and_then(|SuffixMatch { position, length }| {
            let is_hit = token_ids[position] == token_ids[token_ids.len() - 1];
            let hit_rate = &mut self.hit_rates[get_rate_index(length)];
            *hit_rate += HIT_RATE_SMOOTHING * (f32::from(u8::from(is_hit)) - *hit_rate);
            is_hit.then_some(SuffixMatch { position: position + 1, length: length + 1 })
        });
        self.suffix_match = continued_match.or_else(|| find_suffix_match(token_ids));
    }

    /// Returns draft tokens, each with the estimated probability that it and all drafts before it are accepted.
    pub fn list_drafts<'a>(&'a self, token_ids: &'a [u32]) -> impl Iterator<Item = (u32, f32)> + 'a {
        self.suffix_match.into_iter().flat_map(move |SuffixMatch { position, length }| {
            token_ids[position..].iter().cycle().zip(length..).scan(1.0, |probability, (&token_id, length)| {
                *probability *= self.hit_rates[get_rate_index(length)];
                Some((token_id, *probability))
            })
        })
    }
}

/// Returns the longest earlier occurrence of a suffix of `token_ids`, and the most recent among equals.
fn find_suffix_match(token_ids: &[u32]) -> Option<SuffixMatch> {
    let (&last_token_id, history) = token_ids.split_last()?;
    let mut best_match = SuffixMatch { position: 0, length: MIN_MATCH_LENGTH - 1 };
    let blocks = history.chunks(SCAN_BLOCK_LENGTH).enumerate().rev();
    for (block_index, block) in blocks.filter(|(_, block)| block.contains(&last_token_id)) {
        for offset in (0..block.len()).rev().filter(|&offset| block[offset] == last_token_id) {
            let position = block_index * SCAN_BLOCK_LENGTH + offset + 1;
            let pairs = token_ids[..position].iter().rev().zip(token_ids.iter().rev()).take(MAX_MATCH_LENGTH);
            let length = pairs.take_while(|(earlier, recent)| earlier == recent).count();
            if length > best_match.length {
                best_match = SuffixMatch { position, length };
            }
            if length == MAX_MATCH_LENGTH {
                return Some(best_match);
            }
        }
    }
    (best_match.length >= MIN_MATCH_LENGTH).then_some(best_match)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drafts_continue_the_longest_match() {
        let token_ids = [1, 2, 3, 4, 5, 9, 2, 3, 7, 1, 2, 3];
        let mut predictor = DraftPredictor::default();
        predictor.observe_token(&token_ids);
        let drafts: Vec<u32> = predictor.list_drafts(&token_ids).take(3).map(|(token_id, _)| token_id).collect();
        assert_eq!(drafts, [4, 5, 9]);
    }

    #[test]
    fn misses_lower_the_estimated_probability() {
        let (mut predictor, mut token_ids) = (DraftPredictor::default(), Vec::new());
        for token_id in (100..140).flat_map(|unique_token_id| [unique_token_id, 1, 2]) {
            token_ids.push(token_id);
            predictor.observe_token(&token_ids);
        }
        let (_, probability) = predictor.list_drafts(&token_ids).next().expect("the suffix 1, 2 occurred before");
        assert!(probability < INITIAL_HIT_RATES[0] / 10.0, "{probability}");
    }
}
