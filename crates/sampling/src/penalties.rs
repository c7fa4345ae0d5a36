//! Presence and frequency penalties, expressed as a logit bias so that the sampling rank needs no history.

use std::collections::BTreeMap;

use crate::parameters::SamplingParameters;

/// How often each token was generated.
#[derive(Default)]
pub struct TokenCounts {
    counts: BTreeMap<u32, u32>,
    counted_length: usize,
}

impl SamplingParameters {
    pub fn has_penalties(&self) -> bool {
        self.presence_penalty != 0.0 || self.frequency_penalty != 0.0
    }
}

impl TokenCounts {
    /// Returns `parameters` with the penalties for `generated` appended to `logit_bias`.
    /// `generated` must extend the `generated` of the previous call.
    pub fn resolve_penalties(&mut self, parameters: &SamplingParameters, generated: &[u32]) -> SamplingParameters {
        let mut resolved = SamplingParameters { presence_penalty: 0.0, frequency_penalty: 0.0, ..parameters.clone() };
        if parameters.has_penalties() {
            for &token_id in &generated[self.counted_length..] {
                *self.counts.entry(token_id).or_default() += 1;
            }
            self.counted_length = generated.len();
            resolved.logit_bias.extend(self.counts.iter().map(|(&token_id, &count)| {
                (token_id, -(parameters.presence_penalty + parameters.frequency_penalty * count as f32))
            }));
        }
        resolved
    }
}
