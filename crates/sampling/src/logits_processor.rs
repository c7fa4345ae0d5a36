//! Turns a request's history into the inputs for sampling one row, so that the sampling rank needs no history.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::constraint::{Constraint, MaskError, PendingMask};
use crate::parameters::SamplingParameters;
use crate::token_set::{Fallback, InvalidTokens, TokenMask, TokenSet};

/// Selects a token only if a mask allows no other. It is finite, since a non-finite logit fails the request.
const SUPPRESSION_BIAS: f32 = -1e30;

/// One request. `generated` must extend that of the previous call on the same `LogitsProcessor`.
#[derive(Clone, Copy)]
pub struct SamplingContext<'a> {
    pub parameters: &'a SamplingParameters,
    pub prompt: &'a [u32],
    pub generated: &'a [u32],
    pub stop_token_ids: &'a [u32],
    pub constraint: Option<&'a Constraint>,
}

/// How the token after one row is sampled. The token sets are large, so they are not serialized with it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RowSampling {
    /// The number of tokens that were sampled before this one, which selects the random number.
    pub token_index: u32,
    /// Its `logit_bias` includes the presence and frequency penalties and the effect of `min_token_count`.
    /// Its `forced_token_ids` has at most the token of this row.
    pub parameters: SamplingParameters,
    #[serde(skip)]
    repeated_tokens: Option<TokenSet>,
    #[serde(skip)]
    mask: Option<Arc<PendingMask>>,
}

/// The parts of a `RowSampling` that only its sampling rank receives.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TokenSets {
    /// `None` allows every token.
    pub allowed: Option<TokenSet>,
    pub fallback: Option<Fallback>,
    pub tentative: Option<TokenSet>,
    pub is_unresolved: bool,
    pub is_redundant: bool,
    pub invalid: Option<InvalidTokens>,
    /// The tokens to which `repetition_penalty` applies.
    pub repeated: Option<TokenSet>,
}

impl RowSampling {
    pub fn new(token_index: u32, parameters: SamplingParameters) -> Self {
        Self { token_index, parameters, ..Self::default() }
    }

    /// Works only where the row was planned. Without a `deadline`, it never returns `NotReady`.
    pub fn wait_for_token_sets(&self, deadline: Option<Instant>) -> Result<TokenSets, MaskError> {
        let mask = self.mask.as_ref().map_or(Ok(None), |mask| mask.wait_for_result(deadline))?;
        let repeated = self.repeated_tokens.clone();
        Ok(match mask {
            Some(TokenMask { allowed, fallback, tentative, is_unresolved, is_redundant, invalid }) => TokenSets {
                allowed: Some(allowed),
                fallback,
                tentative,
                is_unresolved,
                is_redundant,
                invalid,
                repeated,
            },
            None => TokenSets { repeated, ..TokenSets::default() },
        })
    }
}

/// Caches what it derives from a request's tokens. No result depends on an earlier call.
#[derive(Default)]
pub struct LogitsProcessor {
    /// How often each token was sampled, among the first `counted_length`.
    counts: BTreeMap<u32, u32>,
    counted_length: usize,
    /// The prompt and the first `repeated_length` generated tokens.
    repeated_tokens: Option<TokenSet>,
    repeated_length: usize,
    /// (generated token count, tentative tokens, mask after them). A row whose mask was late finds it here in the next step.
    next_mask: Option<(usize, Vec<u32>, Arc<PendingMask>)>,
}

impl LogitsProcessor {
    /// Plans the token that follows `context.generated` and `drafts`, and starts the computation of its mask.
    pub fn plan_row(&mut self, context: SamplingContext, drafts: &[u32]) -> RowSampling {
        self.build_row(context, drafts, drafts.is_empty())
    }

    /// Like `plan_row`, but the request cannot advance without this row, so a late mask is kept for the next call.
    pub fn plan_lookahead_row(&mut self, context: SamplingContext, tentative_ids: &[u32]) -> RowSampling {
        self.build_row(context, tentative_ids, true)
    }

    fn build_row(&mut self, context: SamplingContext, drafts: &[u32], should_keep_mask: bool) -> RowSampling {
        let SamplingParameters { forced_token_ids, logit_bias, .. } = context.parameters;
        let mut parameters = SamplingParameters {
            presence_penalty: 0.0,
            frequency_penalty: 0.0,
            min_token_count: 0,
            logit_bias: logit_bias.clone(),
            forced_token_ids: Vec::new(),
            ..*context.parameters
        };
        let output_length = context.generated.len() + drafts.len();
        if let Some(&token_id) = forced_token_ids.get(output_length) {
            parameters.forced_token_ids.push(token_id);
            return RowSampling::new(0, parameters);
        }
        let token_index = (output_length - forced_token_ids.len()) as u32;
        let sampled = context.generated.get(forced_token_ids.len()..).unwrap_or_default();
        let sampled_drafts = &drafts[drafts.len() + sampled.len() - token_index as usize..];
        self.append_penalties(context.parameters, sampled, sampled_drafts, &mut parameters.logit_bias);
        if token_index < context.parameters.min_token_count {
            parameters.logit_bias.extend(context.stop_token_ids.iter().map(|&token_id| (token_id, SUPPRESSION_BIAS)));
        }
        RowSampling {
            token_index,
            repeated_tokens: (parameters.repetition_penalty != 1.0).then(|| self.list_repeated_tokens(context, drafts)),
            mask: context
                .constraint
                .map(|constraint| self.request_mask(constraint, sampled, sampled_drafts, should_keep_mask)),
            parameters,
        }
    }

    fn append_penalties(
        &mut self,
        &SamplingParameters { presence_penalty, frequency_penalty, .. }: &SamplingParameters,
        sampled: &[u32],
        drafts: &[u32],
        logit_bias: &mut Vec<(u32, f32)>,
    ) {
        if presence_penalty == 0.0 && frequency_penalty == 0.0 {
            return;
        }
        let count_tokens = |counts: &mut BTreeMap<u32, u32>, token_ids: &[u32]| {
            token_ids.iter().for_each(|&token_id| *counts.entry(token_id).or_default() += 1);
        };
        count_tokens(&mut self.counts, &sampled[std::mem::replace(&mut self.counted_length, sampled.len())..]);
        let mut counts = std::borrow::Cow::Borrowed(&self.counts);
        if !drafts.is_empty() {
            count_tokens(counts.to_mut(), drafts);
        }
        let compute_penalty = |count: u32| presence_penalty + frequency_penalty * count as f32;
        logit_bias.extend(counts.iter().map(|(&token_id, &count)| (token_id, -compute_penalty(count))));
    }

    fn list_repeated_tokens(
        &mut self,
        SamplingContext { prompt, generated, .. }: SamplingContext,
        drafts: &[u32],
    ) -> TokenSet {
        let known_tokens = self.repeated_tokens.get_or_insert_with(|| prompt.iter().copied().collect());
        known_tokens.extend(generated[std::mem::replace(&mut self.repeated_length, generated.len())..].iter().copied());
        let mut tokens = known_tokens.clone();
        tokens.extend(drafts.iter().copied());
        tokens
    }

    fn request_mask(
        &mut self,
        constraint: &Constraint,
        sampled: &[u32],
        drafts: &[u32],
        should_keep_mask: bool,
    ) -> Arc<PendingMask> {
        let start_mask = || constraint.request_mask([sampled, drafts].concat());
        if !should_keep_mask {
            return start_mask();
        }
        self.next_mask.take_if(|(token_count, token_ids, _)| *token_count != sampled.len() || token_ids != drafts);
        Arc::clone(&self.next_mask.get_or_insert_with(|| (sampled.len(), drafts.to_vec(), start_mask())).2)
    }
}
