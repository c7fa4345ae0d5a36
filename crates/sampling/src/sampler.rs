//! Token selection from one row of logits. docs/numerics.md specifies the arithmetic.

use caldera_kernels::Kernels;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::logits_processor::{RowSampling, TokenSets};
use crate::lookahead::OutputToken;
use crate::parameters::{SamplingParameters, TokenLogprobs};
use crate::token_set::{Fallback, InvalidTokens, TokenSet};

/// Weights are summed in f32 within a block of this many token IDs, and in f64 across blocks.
const SUM_BLOCK_LENGTH: usize = 256;
/// A scan tests this many values at once, which the compiler vectorizes.
const SCAN_BLOCK_LENGTH: usize = 32;
const FIRST_SORT_LENGTH: usize = 64;
/// Lower temperatures are greedy, which keeps `1 / temperature` finite.
const MIN_TEMPERATURE: f32 = 1e-6;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SampledToken {
    pub token_id: u32,
    pub logprobs: Option<TokenLogprobs>,
    /// The model's own choice, if it is one of `TokenMask::tentative`. `Lookahead` decides between it and `token_id`.
    pub tentative: Option<OutputToken>,
    /// See `TokenMask::is_unresolved`.
    pub is_unresolved: bool,
    /// A selection from the whole mask. It replaces `token_id` if `tentative` is discarded without `is_redundant`.
    pub next_choice: Option<OutputToken>,
    /// See `TokenMask::is_redundant`.
    pub is_redundant: bool,
    /// `token_id` or `next_choice` is itself tentative, so it is released only after the next mask has succeeded.
    pub is_substitute_tentative: bool,
    /// The model's own choice is one of `TokenMask::invalid`.
    pub is_invalid: bool,
    /// `tentative` is a part of a value, so the request fails if the context has no room to resolve it.
    pub is_tentative_required: bool,
}

/// Sorts by descending value, then by ascending token ID.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate(u64);

impl Candidate {
    fn new(value: f32, token_id: usize) -> Self {
        // Adding 0.0 maps -0.0 to 0.0, so equal values have equal bits.
        Self(u64::from(Self::flip_order((value + 0.0).to_bits())) << 32 | token_id as u64)
    }

    /// An involution between the bits of an f32 and an integer that descends as the f32 ascends.
    fn flip_order(bits: u32) -> u32 {
        if bits >> 31 == 0 { bits ^ 0x7fff_ffff } else { bits }
    }

    fn get_value(self) -> f32 {
        f32::from_bits(Self::flip_order((self.0 >> 32) as u32))
    }

    fn get_token_id(self) -> u32 {
        self.0 as u32
    }
}

/// Holds scratch buffers only: no result depends on an earlier call.
pub struct Sampler {
    kernels: Kernels,
    weights: Vec<f32>,
    candidates: Vec<Candidate>,
}

impl Sampler {
    pub fn new(kernels: Kernels) -> Self {
        Self { kernels, weights: Vec::new(), candidates: Vec::new() }
    }

    /// Returns `None` if a logit is not finite. `sets` is from `row.wait_for_token_sets`.
    pub fn sample_token(&mut self, logits: &[f32], row: &RowSampling, sets: &TokenSets) -> Option<SampledToken> {
        let mut select_token =
            |tokens: Option<&TokenSet>, draw_index| self.select_token(logits, row, sets, tokens, draw_index);
        let candidates = sets.fallback.as_ref().map_or(&sets.allowed, |fallback| &fallback.candidates).as_ref();
        let first_id = match &sets.tentative {
            // After a tentative token nothing is masked, so that the model can end an invalid number.
            Some(_) if sets.is_unresolved => select_token(None, 0)?,
            Some(tentative) => select_token(candidates.map(|set| set.compute_union(tentative)).as_ref(), 0)?,
            None => select_token(candidates, 0)?,
        };
        let is_tentative = |token_id| sets.tentative.as_ref().is_some_and(|set| set.contains_token(token_id));
        let tentative_id = is_tentative(first_id).then_some(first_id);
        let is_masked = |tokens: Option<&TokenSet>, token_id| tokens.is_some_and(|set| !set.contains_token(token_id));
        let is_first_masked = is_masked(sets.allowed.as_ref(), first_id);
        let is_invalid = match &sets.invalid {
            Some(InvalidTokens::AllMasked) => is_first_masked && tentative_id.is_none(),
            Some(InvalidTokens::Listed(tokens)) => tokens.contains_token(first_id),
            None => false,
        };
        let mut token_id = if is_masked(candidates, first_id) { select_token(candidates, 2)? } else { first_id };
        let mut next_choice_id = None;
        if let Some(Fallback { substitutes, .. }) = &sets.fallback
            && is_masked(sets.allowed.as_ref(), token_id)
        {
            if candidates.is_some() && tentative_id == Some(token_id) {
                next_choice_id = Some(select_token(sets.allowed.as_ref(), 2)?);
            }
            token_id = select_token(Some(substitutes), 1)?;
        }
        let top_count = row.parameters.top_logprob_count;
        let mut compute_logprobs =
            |token_id| top_count.map(|count| self.compute_logprobs(logits, token_id, count.into()));
        Some(SampledToken {
            token_id,
            logprobs: compute_logprobs(token_id),
            tentative: tentative_id.map(|token_id| (token_id, compute_logprobs(token_id))),
            is_unresolved: sets.is_unresolved,
            next_choice: next_choice_id.map(|token_id| (token_id, compute_logprobs(token_id))),
            is_redundant: sets.is_redundant,
            is_substitute_tentative: !sets.is_unresolved
                && (is_tentative(token_id) || next_choice_id.is_some_and(is_tentative)),
            is_invalid,
            is_tentative_required: sets.invalid.is_some()
                && tentative_id.is_some()
                && (is_first_masked || sets.is_unresolved),
        })
    }

    /// Selects one of `tokens`, or of all if it is `None`.
    fn select_token(
        &mut self,
        logits: &[f32],
        row: &RowSampling,
        sets: &TokenSets,
        tokens: Option<&TokenSet>,
        draw_index: u32,
    ) -> Option<u32> {
        let (parameters, penalty) = (&row.parameters, row.parameters.repetition_penalty);
        self.weights.clear();
        self.weights.extend_from_slice(logits);
        if let Some(repeated) = &sets.repeated {
            repeated.update_values(&mut self.weights, true, |logit| {
                if logit > 0.0 { logit / penalty } else { logit * penalty }
            });
        }
        for &(token_id, bias) in &parameters.logit_bias {
            self.weights[token_id as usize] += bias;
        }
        if !self.weights.iter().fold(true, |is_finite, logit| is_finite & logit.is_finite()) {
            return None;
        }
        if let Some(tokens) = tokens {
            tokens.update_values(&mut self.weights, false, |_| f32::NEG_INFINITY);
        }
        let max_logit = self.kernels.find_max(&self.weights);
        if !max_logit.is_finite() {
            return None;
        }
        Some(if let Some(&token_id) = parameters.forced_token_ids.first() {
            token_id
        } else if parameters.temperature < MIN_TEMPERATURE {
            collect_candidates(&self.weights, max_logit, &mut self.candidates);
            self.candidates[0].get_token_id()
        } else {
            self.convert_to_weights(max_logit, 1.0 / parameters.temperature);
            self.draw_token(parameters, draw_uniform(parameters.seed, row.token_index, draw_index))
        })
    }

    fn convert_to_weights(&mut self, max_logit: f32, inverse_temperature: f32) {
        self.weights.iter_mut().for_each(|logit| *logit = (*logit - max_logit) * inverse_temperature);
        self.kernels.exp_in_place(&mut self.weights);
    }

    fn sum_weights(&self) -> f64 {
        self.weights.chunks(SUM_BLOCK_LENGTH).map(|block| f64::from(self.kernels.sum(block))).sum()
    }

    fn draw_token(&mut self, parameters: &SamplingParameters, uniform: f64) -> u32 {
        let top_k = parameters.top_k as usize;
        let has_top_k = top_k != 0 && top_k < self.weights.len();
        if !has_top_k && parameters.top_p >= 1.0 && parameters.min_p <= 0.0 {
            return self.draw_in_token_order(uniform);
        }
        let max_weight = self.kernels.find_max(&self.weights);
        let min_weight = (parameters.min_p * max_weight).clamp(f32::MIN_POSITIVE, max_weight);
        let top_p = f64::from(parameters.top_p);
        let total_weight = if has_top_k {
            collect_top_candidates(self.kernels, &self.weights, top_k, &mut self.candidates);
            self.candidates.iter().map(|candidate| f64::from(candidate.get_value())).sum()
        } else {
            // Tokens below this bound hold less than half of `1 - top_p` together, so none is in the nucleus.
            let total_weight = self.sum_weights();
            let bound = 0.5 * (1.0 - top_p) * total_weight / self.weights.len() as f64;
            collect_candidates(&self.weights, min_weight.max(bound as f32), &mut self.candidates);
            total_weight
        };
        let (mut kept_count, mut sorted_count, mut kept_weight) = (0, 0, 0.0);
        while kept_count < self.candidates.len() && (kept_count == 0 || kept_weight < top_p * total_weight) {
            if kept_count == sorted_count {
                sorted_count += sort_prefix(&mut self.candidates[sorted_count..], FIRST_SORT_LENGTH + 3 * sorted_count);
            }
            let weight = self.candidates[kept_count].get_value();
            if weight < min_weight {
                break;
            }
            kept_weight += f64::from(weight);
            kept_count += 1;
        }
        let kept_weights = self.candidates[..kept_count].iter().map(|candidate| candidate.get_value());
        self.candidates[find_interval(kept_weights, uniform * kept_weight).0].get_token_id()
    }

    fn draw_in_token_order(&self, uniform: f64) -> u32 {
        let block_sums = self.weights.chunks(SUM_BLOCK_LENGTH).map(|block| self.kernels.sum(block));
        let (block_index, remainder) = find_interval(block_sums, uniform * self.sum_weights());
        let first_token_id = block_index * SUM_BLOCK_LENGTH;
        let block = self.weights[first_token_id..].iter().take(SUM_BLOCK_LENGTH).copied();
        (first_token_id + find_interval(block, remainder).0) as u32
    }

    fn compute_logprobs(&mut self, logits: &[f32], token_id: u32, top_count: usize) -> TokenLogprobs {
        let max_logit = self.kernels.find_max(logits);
        self.weights.copy_from_slice(logits);
        self.convert_to_weights(max_logit, 1.0);
        let log_total = libm::log(self.sum_weights());
        let get_logprob = |token_id: u32| (f64::from(logits[token_id as usize] - max_logit) - log_total) as f32;
        collect_top_candidates(self.kernels, logits, top_count, &mut self.candidates);
        let top_token_ids = self.candidates.iter().map(|candidate| candidate.get_token_id());
        TokenLogprobs {
            logprob: get_logprob(token_id),
            top_logprobs: top_token_ids.map(|token_id| (token_id, get_logprob(token_id))).collect(),
        }
    }
}

/// Returns a value in `[0, 1)` that depends only on the arguments.
fn draw_uniform(seed: u64, token_index: u32, draw_index: u32) -> f64 {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&seed.to_le_bytes());
    let mut generator = ChaCha8Rng::from_seed(key);
    generator.set_stream(token_index.into());
    generator.set_word_pos(u128::from(2 * draw_index));
    (generator.next_u64() >> 11) as f64 / (1u64 << 53) as f64
}

/// Returns the first index at which the running sum of `weights` exceeds `target`, and `target` minus the sum before
/// it. If rounding leaves `target` beyond the total, the last positive weight is selected.
fn find_interval(weights: impl Iterator<Item = f32>, target: f64) -> (usize, f64) {
    let (mut selected, mut running_sum) = ((0, 0.0), 0.0);
    for (index, weight) in weights.enumerate().filter(|&(_, weight)| weight > 0.0) {
        selected = (index, target - running_sum);
        running_sum += f64::from(weight);
        if running_sum > target {
            break;
        }
    }
    selected
}

/// Replaces `candidates` with the values of at least `min_value`, in token order.
fn collect_candidates(values: &[f32], min_value: f32, candidates: &mut Vec<Candidate>) {
    candidates.clear();
    for (block_index, block) in values.chunks(SCAN_BLOCK_LENGTH).enumerate() {
        if block.iter().fold(false, |has_match, &value| has_match | (value >= min_value)) {
            let matches = block.iter().zip(block_index * SCAN_BLOCK_LENGTH..).filter(|(value, _)| **value >= min_value);
            candidates.extend(matches.map(|(&value, token_id)| Candidate::new(value, token_id)));
        }
    }
}

/// Replaces `candidates` with the `count` highest values, sorted.
fn collect_top_candidates(kernels: Kernels, values: &[f32], count: usize, candidates: &mut Vec<Candidate>) {
    // At least `count` values reach the lowest maximum of `count` or more disjoint blocks.
    let block_maxima = values.chunks((values.len() / count.max(1)).max(1)).map(|block| kernels.find_max(block));
    collect_candidates(values, block_maxima.fold(f32::INFINITY, f32::min), candidates);
    let sorted_count = sort_prefix(candidates, count);
    candidates.truncate(sorted_count);
}

/// Moves the first `count` candidates of the sort order to the front, sorted, and returns how many there are.
fn sort_prefix(candidates: &mut [Candidate], count: usize) -> usize {
    let count = count.min(candidates.len());
    if count < candidates.len() {
        candidates.select_nth_unstable(count);
    }
    candidates[..count].sort_unstable();
    count
}
