//! Draft tokens by prompt lookup: the continuation of the longest earlier occurrence of the sequence's suffix,
//! in the sequence itself or in the `TextHistory`.

use super::history::SharedText;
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
    /// `None` if it is in the sequence itself.
    text_index: Option<usize>,
    /// The position of the predicted token.
    position: usize,
    length: usize,
}

impl SuffixMatch {
    /// Returns the indexes of its hit rate after `offset` further hits.
    fn get_rate_indexes(self, offset: usize) -> (usize, usize) {
        let length_index = [3, 4, 6, MAX_MATCH_LENGTH].partition_point(|&bound| bound <= self.length + offset);
        (self.text_index.is_some().into(), length_index)
    }
}

/// Predicts a sequence's next tokens and learns how often it is right, also while no draft is verified.
pub struct PromptLookup {
    /// Of other requests, newest first.
    texts: Vec<SharedText>,
    suffix_match: Option<SuffixMatch>,
    /// For matches in the sequence itself, and in `texts`.
    hit_rates: [[f32; 5]; 2],
}

impl Default for PromptLookup {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

impl PromptLookup {
    pub fn new(texts: Vec<SharedText>) -> Self {
        Self { texts, suffix_match: None, hit_rates: [INITIAL_HIT_RATES; 2] }
    }

    /// Returns the probability of the first draft, or 0 if there is none.
    pub fn get_next_probability(&self) -> f32 {
        self.suffix_match.map_or(0.0, |suffix_match| self.get_hit_rate(suffix_match, 0))
    }

    fn get_hit_rate(&self, suffix_match: SuffixMatch, offset: usize) -> f32 {
        let (source_index, length_index) = suffix_match.get_rate_indexes(offset);
        self.hit_rates[source_index][length_index]
    }

    /// Returns up to `count` tokens that follow `suffix_match`, or none if its request was deleted.
    fn list_next_tokens(&self, suffix_match: SuffixMatch, token_ids: &[u32], count: usize) -> Vec<u32> {
        let SuffixMatch { text_index, position, .. } = suffix_match;
        match text_index.map(|index| self.texts[index].upgrade()) {
            None => token_ids[position..].iter().cycle().take(count).copied().collect(),
            Some(text) => text.iter().flat_map(|text| &text[position..]).take(count).copied().collect(),
        }
    }

    /// Returns the longest occurrence of a suffix of `token_ids`. Among equals, it is the most recent.
    fn find_longest_match(&self, token_ids: &[u32]) -> Option<SuffixMatch> {
        let mut best_match = find_suffix_match(token_ids, token_ids, MIN_MATCH_LENGTH);
        for (index, text) in self.texts.iter().enumerate() {
            let min_length = best_match.map_or(MIN_MATCH_LENGTH, |best_match| best_match.length + 1);
            if min_length > MAX_MATCH_LENGTH {
                break;
            }
            let text_match = text.upgrade().and_then(|text| find_suffix_match(&text, token_ids, min_length));
            best_match =
                text_match.map(|text_match| SuffixMatch { text_index: Some(index), ..text_match }).or(best_match);
        }
        best_match
    }
}

impl Drafter for PromptLookup {
    fn observe_token(&mut self, token_ids: &[u32]) {
        let continued_match = self.suffix_match.and_then(|suffix_match @ SuffixMatch { position, length, .. }| {
            let is_hit = self.list_next_tokens(suffix_match, token_ids, 1).first()? == token_ids.last()?;
            let (source_index, length_index) = suffix_match.get_rate_indexes(0);
            let hit_rate = &mut self.hit_rates[source_index][length_index];
            *hit_rate += HIT_RATE_SMOOTHING * (f32::from(u8::from(is_hit)) - *hit_rate);
            is_hit.then_some(SuffixMatch { position: position + 1, length: length + 1, ..suffix_match })
        });
        self.suffix_match = continued_match.or_else(|| self.find_longest_match(token_ids));
    }

    fn list_drafts(&self, token_ids: &[u32]) -> Vec<Draft> {
        let Some(suffix_match) = self.suffix_match else { return Vec::new() };
        let create_draft =
            |(offset, token_id)| Draft { token_id, probability: self.get_hit_rate(suffix_match, offset) };
        // Two more than a step verifies show whether the chain continues after that step.
        self.list_next_tokens(suffix_match, token_ids, MAX_DRAFT_COUNT + 2)
            .into_iter()
            .enumerate()
            .map(create_draft)
            .collect()
    }
}

/// Returns the longest suffix of `token_ids`, of at least `min_length` tokens, that a token follows in `text`. Among
/// equals, it is the last occurrence.
fn find_suffix_match(text: &[u32], token_ids: &[u32], min_length: usize) -> Option<SuffixMatch> {
    let (&last_token_id, (_, history)) = (token_ids.last()?, text.split_last()?);
    let mut best_match = SuffixMatch { text_index: None, position: 0, length: min_length - 1 };
    let blocks = history.chunks(SCAN_BLOCK_LENGTH).enumerate().rev();
    for (block_index, block) in blocks.filter(|(_, block)| block.contains(&last_token_id)) {
        for offset in (0..block.len()).rev().filter(|&offset| block[offset] == last_token_id) {
            let position = block_index * SCAN_BLOCK_LENGTH + offset + 1;
            let pairs = text[..position].iter().rev().zip(token_ids.iter().rev()).take(MAX_MATCH_LENGTH);
            let length = pairs.take_while(|(earlier, recent)| earlier == recent).count();
            if length > best_match.length {
                best_match = SuffixMatch { position, length, ..best_match };
            }
            if length == MAX_MATCH_LENGTH {
                return Some(best_match);
            }
        }
    }
    (best_match.length >= min_length).then_some(best_match)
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
    fn drafts_continue_another_text_until_it_ends_or_is_deleted() {
        let text = std::sync::Arc::new(vec![1, 2, 3, 4, 5]);
        let mut lookup = PromptLookup::new(vec![std::sync::Arc::downgrade(&text)]);
        let mut list_drafts = |token_ids: &[u32]| {
            lookup.observe_token(token_ids);
            lookup.list_drafts(token_ids).iter().map(|draft| draft.token_id).collect::<Vec<_>>()
        };
        let token_ids = [2, 3, 9, 1, 2, 3, 4, 5, 1, 2];
        let drafts = [6, 7, 8, 9].map(|length| list_drafts(&token_ids[..length]));
        assert_eq!(drafts, [vec![4, 5], vec![5], vec![], vec![]]);
        assert_eq!(list_drafts(&[1, 2]), [3, 4, 5]);
        drop(text);
        assert_eq!(lookup.list_drafts(&[1, 2]), []);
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
