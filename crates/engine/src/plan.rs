//! The messages of a step. The leader broadcasts a `StepPlan`, and every rank answers with a `StepReport`.

use caldera_model::AttentionSplit;
use caldera_sampling::{SampledToken, SamplingParameters};
use serde::{Deserialize, Serialize};

use crate::api::RequestTag;

/// Identifies the content of a KV page: its cache scope and every token up to its end.
pub type PageHash = [u8; 16];

/// Bit `r` stands for rank `r`.
pub type RankMask = u32;

#[derive(Serialize, Deserialize)]
pub enum LeaderMessage {
    Step(StepPlan),
    /// The ranks' hidden states differed: the epoch ends and all cached KV is discarded.
    Diverged,
}

/// Executed in the order of its fields. Page numbers are the same on every rank.
#[derive(Default, Serialize, Deserialize)]
pub struct StepPlan {
    /// Increases with every plan of an epoch, from 1.
    pub step_id: u64,
    pub page_operations: Vec<PageOperation>,
    pub transfers: Vec<PageTransfer>,
    pub segments: Vec<PlannedSegment>,
    /// Rows from this index form a second lane, which computes while the first is on the wire.
    pub second_lane_row: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum PageOperation {
    /// A completed step filled `page`.
    Seal {
        page: u32,
        hash: PageHash,
    },
    Copy {
        source: u32,
        target: u32,
    },
    /// Overwrites the token slots from `first_token` on, on `ranks`.
    Erase {
        page: u32,
        first_token: usize,
        ranks: RankMask,
    },
}

/// Restores a sealed page on the ranks that lack it from the replicas of their KV heads.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageTransfer {
    pub page: u32,
    pub hash: PageHash,
    pub request_tag: RequestTag,
    pub missing_ranks: RankMask,
}

/// Consecutive positions of one request.
#[derive(Serialize, Deserialize)]
pub struct PlannedSegment {
    pub request_tag: RequestTag,
    pub token_ids: Vec<u32>,
    pub first_position: usize,
    pub pages: Vec<u32>,
    /// One for each KV head. Empty if KV heads have no replicas, so that attention is split by heads.
    pub attention_splits: Vec<AttentionSplit>,
    /// One for each of the last rows.
    pub sampling: Vec<RowSampling>,
}

/// How the token after one row is sampled.
#[derive(Serialize, Deserialize)]
pub struct RowSampling {
    /// The index of that token in the output, which selects the random number.
    pub token_index: u32,
    pub parameters: SamplingParameters,
}

#[derive(Serialize, Deserialize)]
pub struct StepReport {
    pub step_id: u64,
    pub hidden_state_checksum: u64,
    /// The time of the attention stages, without the waits for other ranks.
    pub attention_ns: u64,
    /// The rows in which this rank saw a non-finite or out-of-range value.
    pub failed_rows: Vec<usize>,
    /// For the output rows that this rank sampled. `None` if a logit is not finite.
    pub tokens: Vec<Option<SampledToken>>,
}

/// What the leader learns from a step.
#[derive(Default)]
pub struct StepOutcome {
    pub segments: Vec<SegmentOutcome>,
    /// The `attention_ns` of each rank. Empty for a step without segments.
    pub attention_durations_ns: Vec<u64>,
}

/// What the leader learns about one segment.
pub struct SegmentOutcome {
    /// Whether a row that samples no token had a non-finite or out-of-range value.
    pub has_failed: bool,
    /// One for each sampled row. `None` if that row failed.
    pub tokens: Vec<Option<SampledToken>>,
}
