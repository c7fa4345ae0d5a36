//! Speculative decoding: guesses of a sequence's next tokens, which the next step verifies as extra rows.
//!
//! A draft is accepted only if the sampler yields that token, so a drafter may be approximate, late or lost. Prompt
//! lookup runs on the leader. A draft model or the model's multi-token-prediction (MTP) layer runs whole on one node for
//! each sequence. That node also samples the sequence's rows, so it drafts without another round of messages.

mod calibration;
mod depth;
mod job;
mod lookup;
mod model;
mod selection;
#[cfg(test)]
mod tests;
mod weights;

use caldera_system::NodeId;
use serde::{Deserialize, Serialize};

pub use self::calibration::{AcceptanceRates, Calibration, ModelChain};
pub use self::depth::{DraftForecast, choose_draft_count};
pub use self::job::list_draft_jobs;
pub use self::lookup::PromptLookup;
pub use self::model::{DraftModel, DraftModelOptions};
pub use self::selection::{DraftChain, DraftPrices, merge_drafts, predict_row_ns, select_drafts};
pub use self::weights::{RateHistory, compute_weights};
use crate::api::GenerationId;

/// The most drafts of one sequence in a step.
pub const MAX_DRAFT_COUNT: usize = 16;
/// The most of them that a model proposes.
pub const MAX_MODEL_DRAFT_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Draft {
    pub token_id: u32,
    /// That it is accepted if the drafts before it are.
    pub probability: f32,
}

/// The leader's source of drafts for one sequence. `token_ids` are the sequence's prompt and output.
pub trait Drafter {
    /// Scores the last of `token_ids` against the drafter's guess, whether or not a step verified that guess.
    fn observe_token(&mut self, token_ids: &[u32]);

    /// Returns consecutive tokens that may follow `token_ids`.
    fn list_drafts(&self, token_ids: &[u32]) -> Vec<Draft>;
}

/// Makes `node` sample a decoding sequence's rows, append the tokens to its draft context, and propose the next ones.
#[derive(Clone, Serialize, Deserialize)]
pub struct DraftRequest {
    pub node: NodeId,
    pub id: GenerationId,
    /// The last tokens of the sequence before this step, if the node has no context for it yet.
    pub context: Option<Vec<u32>>,
    /// The tokens that a context keeps when it starts again.
    pub window_token_count: usize,
    /// The time for which the node may prefill its contexts in this step. Meanwhile they draft from their last tokens.
    pub max_prefill_ns: u64,
    pub max_draft_count: usize,
    /// Another draft follows while the probability that all earlier ones are accepted is at least this.
    pub min_probability: f32,
    pub acceptance_rates: AcceptanceRates,
    /// If the step accepts every draft and then samples this token, prompt lookup continues and the model proposes none.
    pub lookup_token_id: Option<u32>,
}

/// A node's answer to a `DraftRequest`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DraftProposal {
    /// The tokens that the node has appended since it received the context. The leader discards the context unless it
    /// has appended as many.
    pub appended_count: usize,
    /// (token ID, its probability under the drafter).
    pub drafts: Vec<(u32, f32)>,
}

/// What drafting cost one node in one step.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DraftTimes {
    /// Forward passes that each yield one draft for each of the node's sequences.
    pub pass_count: usize,
    pub pass_ns: u64,
    pub prefill_row_count: usize,
    pub prefill_ns: u64,
}
