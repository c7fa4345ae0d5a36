//! What the leader asks of the nodes' draft models, and their answers.

use caldera_system::NodeId;
use serde::{Deserialize, Serialize};

use super::GenerationId;

/// The most drafts of one sequence in a step.
pub const MAX_DRAFT_COUNT: usize = 16;

/// A draft model's confidence is calibrated in this many bins.
pub const CONFIDENCE_BIN_COUNT: usize = 8;

/// The confidence at which each bin after the first starts.
const CONFIDENCE_BIN_STARTS: [f32; CONFIDENCE_BIN_COUNT - 1] = [0.2, 0.35, 0.5, 0.65, 0.8, 0.9, 0.97];

pub fn get_confidence_bin(confidence: f32) -> usize {
    CONFIDENCE_BIN_STARTS.partition_point(|&start| start <= confidence)
}

/// Of one sequence, by bin of confidence.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AcceptanceRates(pub [f32; CONFIDENCE_BIN_COUNT]);

impl AcceptanceRates {
    pub fn get_rate(&self, confidence: f32) -> f32 {
        self.0[get_confidence_bin(confidence)]
    }
}

/// Makes `node` sample a decoding sequence's rows, append the tokens to its draft context, and propose the next ones.
#[derive(Clone, Serialize, Deserialize)]
pub struct DraftRequest {
    pub node: NodeId,
    pub id: GenerationId,
    /// The last tokens of the sequence before this step, if the node has no context for it yet.
    pub context: Option<Vec<u32>>,
    /// The leading sampled rows that belong to the prompt. They only supply hidden states, and their samples are discarded.
    pub prompt_row_count: usize,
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
    /// The generated tokens that the node has appended since it received the context. The leader discards the
    /// context unless it has appended as many.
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
