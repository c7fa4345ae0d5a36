//! What a request asks of the sampler, and what it gets back.

use serde::{Deserialize, Serialize};

pub const MAX_TOP_LOGPROB_COUNT: u8 = 20;

/// Applied in this order: `repetition_penalty`, `logit_bias`, the other penalties, a constraint's mask,
/// `temperature`, `top_k`, `top_p`, `min_p`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SamplingParameters {
    /// 0 selects the highest logit.
    pub temperature: f32,
    /// 1 disables it.
    pub top_p: f32,
    /// 0 disables it.
    pub top_k: u32,
    /// 0 disables it.
    pub min_p: f32,
    pub seed: u64,
    /// Subtracted from the logit of each token that was already generated.
    pub presence_penalty: f32,
    /// Subtracted from the logit of a token once for each time that it was already generated.
    pub frequency_penalty: f32,
    /// (token ID, value added to its logit).
    pub logit_bias: Vec<(u32, f32)>,
    /// `Some(n)` reports the log-probability of the sampled token and of the `n` most likely tokens.
    pub top_logprob_count: Option<u8>,
    /// Divides the positive logit, and multiplies the negative logit, of each token in the prompt or the output. 1 disables it.
    pub repetition_penalty: f32,
    /// No stop token is sampled before this many other tokens.
    pub min_token_count: u32,
    /// The output starts with these tokens, which yields their log-probabilities. Sampling treats them as part of the prompt.
    pub forced_token_ids: Vec<u32>,
}

/// Greedy sampling.
impl Default for SamplingParameters {
    fn default() -> Self {
        Self {
            temperature: 0.0,
            top_p: 1.0,
            top_k: 0,
            min_p: 0.0,
            seed: 0,
            presence_penalty: 0.0,
            frequency_penalty: 0.0,
            logit_bias: Vec::new(),
            top_logprob_count: None,
            repetition_penalty: 1.0,
            min_token_count: 0,
            forced_token_ids: Vec::new(),
        }
    }
}

/// Omits the token IDs, which are client data.
impl std::fmt::Debug for SamplingParameters {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SamplingParameters").field("temperature", &self.temperature).finish_non_exhaustive()
    }
}

/// Natural log-probabilities of the model's distribution, before bias, penalties, temperature and truncation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TokenLogprobs {
    pub logprob: f32,
    /// (token ID, log-probability), most likely first.
    pub top_logprobs: Vec<(u32, f32)>,
}
