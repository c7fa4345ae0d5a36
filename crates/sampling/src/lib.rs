//! Deterministic sampling: a token is a function of the logits, the parameters and the token index.

mod parameters;
mod penalties;
mod sampler;

pub use parameters::{MAX_TOP_LOGPROB_COUNT, SamplingParameters, TokenLogprobs};
pub use penalties::TokenCounts;
pub use sampler::{SampledToken, Sampler};
