//! The messages of a step. The leader broadcasts a `StepPlan`, and every rank answers with a `StepReport`.

use std::ops::Range;

use caldera_model::AttentionSplit;
pub use caldera_sampling::RowSampling;
use caldera_sampling::{MaskError, SampledToken};
use caldera_system::NodeSet;
use serde::{Deserialize, Serialize};

use crate::api::{GenerationId, OwnerId, RequestTag};
use crate::draft::{DraftProposal, DraftRequest, DraftTimes};
use crate::kv_disk::{DiskPlan, DiskReport};

/// Identifies the content of a KV page: its cache scope and every token up to its end.
pub type PageHash = [u8; 16];

/// The index of a page in the KV memory. It is the same on every rank.
pub type PageId = u32;

/// What a sealed page holds.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageIdentity {
    pub hash: PageHash,
    /// Of the page that holds the preceding tokens.
    pub parent_hash: Option<PageHash>,
    pub owner: OwnerId,
}

#[derive(Serialize, Deserialize)]
pub enum LeaderMessage {
    Step(StepPlan),
    /// The ranks' hidden states differed: the epoch ends and all cached KV is discarded.
    Diverged,
}

/// Executed in the order of its fields.
#[derive(Default, Serialize, Deserialize)]
pub struct StepPlan {
    /// Increases with every plan of an epoch, from 1.
    pub step_id: u64,
    /// The draft models erase these sequences' contexts.
    pub released_draft_ids: Vec<GenerationId>,
    pub page_operations: Vec<PageOperation>,
    pub transfers: Vec<PageTransfer>,
    pub disk: DiskPlan,
    pub segments: Vec<PlannedSegment>,
    /// `Some` if the only segment is a prefill chunk, which samples nothing and passes only these layers. It begins at
    /// layer 0 and replaces the previous chunk. Later plans repeat the segment with the next layers.
    pub chunk_layers: Option<Range<usize>>,
}

/// `parent` is the page that holds the preceding tokens.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum PageOperation {
    /// A completed step filled `page`.
    Seal {
        page: PageId,
        identity: PageIdentity,
    },
    /// The sealed `page` leaves the cache, and its requests retain `parent` instead.
    Evict {
        page: PageId,
        parent: Option<PageId>,
    },
    /// The saved request contains the sealed `page`.
    Retain {
        request_tag: RequestTag,
        page: PageId,
        parent: Option<PageId>,
    },
    /// The request is deleted, and retains nothing.
    Release {
        request_tag: RequestTag,
    },
    Copy {
        source: PageId,
        target: PageId,
    },
    /// Overwrites the token slots from `first_token` on, on `nodes`.
    Erase {
        page: PageId,
        first_token: usize,
        nodes: NodeSet,
    },
}

/// Restores a sealed page on the nodes that lack it from the replicas of their KV heads.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageTransfer {
    pub page: PageId,
    pub missing_nodes: NodeSet,
}

/// Consecutive positions of one request.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PlannedSegment {
    pub token_ids: Vec<u32>,
    pub first_position: usize,
    pub pages: Vec<PageId>,
    /// One for each KV head. Empty if KV heads have no replicas, so that attention is split by heads.
    pub attention_splits: Vec<AttentionSplit>,
    /// One for each of the last rows.
    pub sampling: Vec<RowSampling>,
    pub draft_request: Option<DraftRequest>,
}

impl StepPlan {
    /// Returns the rank that samples each output row: the one that drafts for its sequence, or else each in turn.
    pub fn list_sampling_ranks(&self, rank_count: usize) -> Vec<usize> {
        let rows = self.segments.iter().flat_map(|segment| segment.sampling.iter().map(move |_| segment));
        let get_rank = |(segment, row): (&PlannedSegment, usize)| {
            segment.draft_request.as_ref().map_or(row % rank_count, |request| request.node)
        };
        rows.zip(0..).map(get_rank).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub struct StepReport {
    pub step_id: u64,
    pub disk: DiskReport,
    pub hidden_state_checksum: u64,
    /// The time of the attention stages, without the waits for other ranks.
    pub attention_ns: u64,
    /// The rows in which this rank saw a non-finite or out-of-range value.
    pub failed_rows: Vec<usize>,
    /// For the output rows that this rank sampled. `None` if a logit is not finite.
    pub tokens: Vec<Option<SampledToken>>,
    /// For the draft requests to this rank. `None` if it has no context for the sequence.
    pub draft_proposals: Vec<Option<DraftProposal>>,
    pub draft_times: DraftTimes,
}

/// What the leader learns from a step.
#[derive(Default)]
pub struct StepOutcome {
    pub disk_reports: Vec<(caldera_system::NodeId, DiskReport)>,
    pub segments: Vec<SegmentOutcome>,
    /// The `attention_ns` of each rank. Empty for a step without segments.
    pub attention_durations_ns: Vec<u64>,
    pub draft_times: Vec<DraftTimes>,
}

/// What the leader learns about one segment.
#[derive(Default)]
pub struct SegmentOutcome {
    /// Whether a row that samples no token had a non-finite or out-of-range value.
    pub has_failed: bool,
    /// One for each sampled row. `None` if that row failed.
    pub tokens: Vec<Option<SampledToken>>,
    /// (index in `tokens`, cause) of the first row that was sampled without its mask, so that its token is invalid.
    pub mask_error: Option<(usize, MaskError)>,
    pub draft_proposal: Option<DraftProposal>,
}
