//! Deterministic sampling: a token is a function of the logits, the request and its earlier tokens.

mod constraint;
mod logits_processor;
mod lookahead;
mod parameters;
mod sampler;
mod token_set;

pub use constraint::{Constraint, MASK_STACK_SIZE, MaskError, TokenConstraint};
pub use logits_processor::{LogitsProcessor, RowSampling, SamplingContext, TokenSets};
pub use lookahead::{Lookahead, MAX_TENTATIVE_TOKEN_COUNT, OutputToken};
pub use parameters::{MAX_TOP_LOGPROB_COUNT, SamplingParameters, TokenLogprobs};
pub use sampler::{SampledToken, Sampler};
pub use token_set::{Fallback, InvalidTokens, TokenMask, TokenSet};
