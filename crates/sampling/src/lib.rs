//! Deterministic sampling: a token is a function of the logits, the parameters and the token index.

mod parameters;

pub use parameters::{MAX_TOP_LOGPROB_COUNT, SamplingParameters, TokenLogprobs};
