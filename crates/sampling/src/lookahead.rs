//! Holds tentative tokens until the model's next choices show whether they lead to a valid prefix.
//!
//! The released tokens depend only on the earlier ones. A request that is restored within a released run samples the rest
//! of that run again, and the rest resolves too: it is shorter, and ends at the same position.

use std::mem::take;

use crate::constraint::MaskError;
use crate::parameters::TokenLogprobs;
use crate::sampler::SampledToken;

/// Suffices for the shortest form of every binary64 value, with one token for each byte.
pub const MAX_TENTATIVE_TOKEN_COUNT: usize = 24;

/// (token ID, log-probabilities).
pub type OutputToken = (u32, Option<TokenLogprobs>);

/// It may be reset at any time, since the same tokens are then sampled again.
#[derive(Default)]
pub struct Lookahead {
    tokens: Vec<OutputToken>,
    /// Replaces `tokens` if they are discarded. It was sampled from the same logits as the first.
    substitute: OutputToken,
    /// `SampledToken::next_choice` of those logits.
    next_choice: Option<OutputToken>,
    /// `SampledToken::is_substitute_tentative` of those logits.
    is_substitute_tentative: bool,
}

impl Lookahead {
    pub fn get_token_count(&self) -> usize {
        self.tokens.len()
    }

    pub fn list_token_ids(&self) -> Vec<u32> {
        self.tokens.iter().map(|&(token_id, _)| token_id).collect()
    }

    /// Takes the `sample` of the row after the tentative tokens, and returns the tokens that are now final.
    /// `free_position_count` is the context length minus the prompt and the tokens that earlier calls returned.
    /// Fails if a substitute would change a value that the model has begun.
    pub fn push_sample(
        &mut self,
        sample: SampledToken,
        free_position_count: usize,
    ) -> Result<Vec<OutputToken>, MaskError> {
        let has_next_row = self.tokens.len() + 1 < free_position_count;
        if sample.is_invalid || sample.is_tentative_required && !has_next_row {
            return Err(MaskError::Failed);
        }
        let mut released = if sample.is_unresolved { Vec::new() } else { take(&mut self.tokens) };
        if self.tokens.is_empty() {
            self.substitute = (sample.token_id, sample.logprobs);
            self.next_choice = sample.next_choice;
            self.is_substitute_tentative = sample.is_substitute_tentative;
        }
        match sample.tentative.filter(|_| has_next_row && self.tokens.len() < MAX_TENTATIVE_TOKEN_COUNT) {
            Some(token) => self.tokens.push(token),
            None => {
                let Self { tokens, substitute, next_choice, is_substitute_tentative } = take(self);
                let has_changed_value = !tokens.is_empty() && !sample.is_redundant;
                let token = next_choice.filter(|_| has_changed_value).unwrap_or(substitute);
                if is_substitute_tentative {
                    // It needs only the next row's mask, and even the context's last position has such a row.
                    (self.tokens, self.substitute) = (vec![token.clone()], token);
                } else {
                    released.push(token);
                }
            }
        }
        Ok(released)
    }
}
