//! What a request asks of the sampler, and what it gets back.

use serde::{Deserialize, Serialize};

pub const MAX_TOP_LOGPROB_COUNT: u8 = 20;

/// Applied in this order: `logit_bias`, penalties, `temperature`, `top_k`, `top_p`, `min_p`.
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
        }
    }
}

/// Omits `logit_bias`, whose token IDs are client data.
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
