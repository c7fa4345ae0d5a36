//! Speculative decoding: guesses of a sequence's next tokens, which the next step verifies as extra rows.
//!
//! A draft is accepted only if the sampler yields that token, so a drafter may be approximate, late or lost. Prompt
//! lookup runs on the leader. A draft model or the model's multi-token-prediction (MTP) layer runs whole on one node for
//! each sequence. That node also samples the sequence's rows, so it drafts without another round of messages.

mod calibration;
mod depth;
mod history;
mod job;
mod lookup;
mod model;
mod selection;
#[cfg(test)]
mod tests;
mod weights;

pub use self::calibration::{Calibration, ModelChain};
pub use self::depth::{DraftForecast, choose_draft_count};
pub use self::history::TextHistory;
pub use self::job::list_draft_jobs;
pub use self::lookup::PromptLookup;
pub use self::model::{DraftModel, DraftModelOptions};
pub use self::selection::{
    DraftChain, DraftPrices, STEP_LIMIT, STEP_LIMIT_BESIDE_PREFILL, merge_drafts, predict_row_ns, select_drafts,
};
pub use self::weights::{RateHistory, compute_weights};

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
