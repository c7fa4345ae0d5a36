//! Draft tokens by prompt lookup: the continuation of the longest earlier occurrence of the sequence's suffix.

use super::{Draft, Drafter};
use crate::protocol::MAX_DRAFT_COUNT;

const MIN_MATCH_LENGTH: usize = 2;
/// Longer matches are equally reliable, and share one hit rate.
const MAX_MATCH_LENGTH: usize = 12;
/// The hit rate of a new request, for match lengths 2, 3, 4-5, 6-11 and 12.
const INITIAL_HIT_RATES: [f32; 5] = [0.15, 0.3, 0.45, 0.65, 0.85];
const HIT_RATE_SMOOTHING: f32 = 0.08;
const SCAN_BLOCK_LENGTH: usize = 64;

#[derive(Clone, Copy)]
struct SuffixMatch {
    /// The position of the predicted token.
    position: usize,
    length: usize,
}

/// Predicts a sequence's next tokens and learns how often it is right, also while no draft is verified.
pub struct PromptLookup {
    suffix_match: Option<SuffixMatch>,
    hit_rates: [f32; 5],
}

impl Default for PromptLookup {
    fn default() -> Self {
        Self { suffix_match: None, hit_rates: INITIAL_HIT_RATES }
    }
}

impl PromptLookup {
    /// Returns the probability of the first draft, or 0 if there is none.
    pub fn get_next_probability(&self) -> f32 {
        self.suffix_match.map_or(0.0, |suffix_match| self.hit_rates[get_rate_index(suffix_match.length)])
    }
}

fn get_rate_index(match_length: usize) -> usize {
    [3, 4, 6, MAX_MATCH_LENGTH].iter().filter(|&&bound| match_length >= bound).count()
}

impl Drafter for PromptLookup {
    fn observe_token(&mut self, token_ids: &[u32]) {
        let continued_match = self.suffix_match.and_then(|SuffixMatch { position, length }| {
            let is_hit = token_ids[position] == token_ids[token_ids.len() - 1];
            let hit_rate = &mut self.hit_rates[get_rate_index(length)];
            *hit_rate += HIT_RATE_SMOOTHING * (f32::from(u8::from(is_hit)) - *hit_rate);
            is_hit.then_some(SuffixMatch { position: position + 1, length: length + 1 })
        });
        self.suffix_match = continued_match.or_else(|| find_suffix_match(token_ids));
    }

    fn list_drafts(&self, token_ids: &[u32]) -> Vec<Draft> {
        let Some(SuffixMatch { position, length }) = self.suffix_match else { return Vec::new() };
        let create_draft =
            |(&token_id, length)| Draft { token_id, probability: self.hit_rates[get_rate_index(length)] };
        // Two more than a step verifies show whether the chain continues after that step.
        token_ids[position..].iter().cycle().zip(length..).map(create_draft).take(MAX_DRAFT_COUNT + 2).collect()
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
        let mut lookup = PromptLookup::default();
        lookup.observe_token(&token_ids);
        let drafts: Vec<u32> = lookup.list_drafts(&token_ids).iter().take(3).map(|draft| draft.token_id).collect();
        assert_eq!(drafts, [4, 5, 9]);
    }

    #[test]
    fn misses_lower_the_estimated_probability() {
        let (mut lookup, mut token_ids) = (PromptLookup::default(), Vec::new());
        for token_id in (100..140).flat_map(|unique_token_id| [unique_token_id, 1, 2]) {
            token_ids.push(token_id);
            lookup.observe_token(&token_ids);
        }
        let probability = lookup.list_drafts(&token_ids)[0].probability;
        assert!(probability < INITIAL_HIT_RATES[0] / 10.0, "{probability}");
    }
}
