//! The messages of a step. The leader broadcasts a `StepPlan`, and every rank answers with a `StepReport`.

use std::ops::Range;

use caldera_collective::LinkChoices;
use caldera_kernels::{PAGE_TOKEN_COUNT, StatePages, StatePair};
use caldera_model::{Assignment, AttentionSplit, ImageRows, LayoutChoices, Segment};
pub use caldera_sampling::RowSampling;
use caldera_sampling::{MaskError, SampledToken};
use caldera_system::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use super::{
    DiskPlan, DiskReport, DraftProposal, DraftRequest, DraftTimes, EncoderPlan, GenerationId, OptionalTransfers,
    PageId, PageOperation, PageTail, PageTransfer, TileRows, TransferOutcome, get_page_index,
};

/// The most rows in one step.
pub const MAX_STEP_ROW_COUNT: usize = 1024;
/// The most rows in a chunk of a long prompt: two micro-batches, each of which reads every expert.
pub const MAX_CHUNK_ROW_COUNT: usize = 2048;
pub const CHUNK_ROWS_PER_STEP_ROW: usize = MAX_CHUNK_ROW_COUNT / MAX_STEP_ROW_COUNT;
/// The rows that a rank holds at once: a chunk, and a step with short prompts.
pub const MAX_BUFFERED_ROW_COUNT: usize = MAX_CHUNK_ROW_COUNT + MAX_STEP_ROW_COUNT / 2;

#[derive(Serialize, Deserialize)]
pub enum LeaderMessage {
    Step(Box<StepPlan>),
    /// The operations of an abandoned plan, for the ranks to which the silent one did not forward it.
    Abandoned(Box<StepPlan>),
    /// The ranks' hidden states differed: the epoch ends and all cached KV is discarded.
    Diverged {
        ranks: NodeSet,
    },
    /// Each rank verifies the next part of its weights and KV. It needs no answer, and a paused rank may miss it.
    Scrub {
        is_idle: bool,
    },
}

/// How the ranks run a step. No choice changes a result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepChoices {
    pub layout: LayoutChoices,
    pub links: LinkChoices,
    /// Whether each rank runs the forward pass on half of its threads, rounded up. A chunk and its tasks use all.
    pub has_half_threads: bool,
}

/// Executed in the order of its fields.
#[derive(Default, Serialize, Deserialize)]
pub struct StepPlan {
    /// Increases with every plan of an epoch, from 1.
    pub step_id: u64,
    pub assignment: Assignment,
    pub choices: StepChoices,
    /// The draft models erase these sequences' contexts.
    pub released_draft_ids: Vec<GenerationId>,
    pub page_operations: Vec<PageOperation>,
    pub transfers: Vec<PageTransfer>,
    pub optional_transfers: OptionalTransfers,
    pub disk: DiskPlan,
    pub segments: Vec<PlannedSegment>,
    /// `Some` if the segments are a prefill chunk, which samples nothing and gets only the inputs of these stages.
    /// It begins at stage 0 and replaces the previous chunk. Later plans repeat the segments with the next stages.
    pub chunk_stages: Option<Range<usize>>,
    /// `Some` if each wait for the links computes a task of about this duration of the paused chunk's next stage.
    pub task_ns: Option<u64>,
    /// `None` leaves the unfinished tiles as they are. Only a step without segments encodes.
    pub encoder: Option<EncoderPlan>,
}

/// Consecutive positions of one request.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PlannedSegment {
    pub token_ids: Vec<u32>,
    /// Only in the plan that embeds the segment.
    pub image_rows: Vec<ImageRows>,
    pub first_position: usize,
    pub pages: Vec<PageId>,
    /// As `PageId`s. `None` without recurrent state.
    pub state_pages: Option<StatePages>,
    /// With subgroups, its nodes are the subgroup that computes the segment.
    pub attention_split: AttentionSplit,
    pub tail: Option<PageTail>,
    /// One for each of the last rows.
    pub sampling: Vec<RowSampling>,
    pub draft_request: Option<DraftRequest>,
}

/// Replaces each `PageId` by its index in the state cache.
fn convert_state_pages(StatePages { source, target }: StatePages) -> StatePages {
    let [source, target] = [source, target]
        .map(|pair| StatePair { snapshot: get_page_index(pair.snapshot), log: get_page_index(pair.log) });
    StatePages { source, target }
}

impl PlannedSegment {
    /// Returns the pages of both kinds that the rows write.
    pub fn list_written_pages(&self) -> impl Iterator<Item = PageId> {
        let state_pages = self.state_pages.into_iter().flat_map(|StatePages { source, target }| {
            [source.log, target.log].into_iter().chain((target != source).then_some(target.snapshot))
        });
        self.pages[self.first_position / PAGE_TOKEN_COUNT..].iter().copied().chain(state_pages)
    }
}

impl StepPlan {
    /// Returns the input of the forward pass.
    pub fn list_segments(&self) -> Vec<Segment<'_>> {
        let segments = self.segments.iter().map(|planned| Segment {
            token_ids: &planned.token_ids,
            image_rows: &planned.image_rows,
            first_position: planned.first_position,
            pages: &planned.pages,
            state_pages: planned.state_pages.map(convert_state_pages),
            attention_split: planned.attention_split,
            output_row_count: planned.sampling.len(),
        });
        segments.collect()
    }

    /// Returns false if `segment` belongs to the subgroup that lacks `node`.
    pub fn is_computed_by(&self, segment: &PlannedSegment, node: NodeId) -> bool {
        self.assignment.subgroups.is_none()
            || !segment.attention_split.select_nodes(NodeSet::from_node(node)).is_empty()
    }

    /// Returns the index in the whole batch of each row that `node` computes. `count_rows` selects the kind of rows.
    pub fn list_own_rows(&self, node: NodeId, count_rows: fn(&PlannedSegment) -> usize) -> Vec<usize> {
        let rows = self.segments.iter().flat_map(|segment| std::iter::repeat_n(segment, count_rows(segment)));
        rows.enumerate().filter(|(_, segment)| self.is_computed_by(segment, node)).map(|(row, _)| row).collect()
    }

    /// Returns whether a stream that has begun waits for this step.
    pub fn is_decoding(&self) -> bool {
        self.segments.iter().flat_map(|segment| &segment.sampling).any(|row| row.token_index > 0)
    }

    /// Returns the rank that samples each output row: the one that drafts for its sequence, or else each participant in turn.
    pub fn list_sampling_ranks(&self, rank_count: usize) -> Vec<usize> {
        let rows = self.segments.iter().flat_map(|segment| segment.sampling.iter().map(move |_| segment));
        let participants: Vec<_> = self.assignment.get_participants(rank_count).iter().collect();
        let get_rank = |(segment, &node): (&PlannedSegment, _)| {
            segment.draft_request.as_ref().map_or(node, |request| request.node)
        };
        rows.zip(participants.iter().cycle()).map(get_rank).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub struct StepReport {
    pub step_id: u64,
    pub disk: DiskReport,
    pub hidden_state_checksum: u64,
    pub load: NodeLoad,
    /// The rows in which this rank saw a non-finite or out-of-range value.
    pub failed_rows: Vec<usize>,
    /// For the output rows that this rank sampled. `None` if a logit is not finite.
    pub tokens: Vec<Option<SampledToken>>,
    /// For the draft requests to this rank. `None` if it has no context for the sequence.
    pub draft_proposals: Vec<Option<DraftProposal>>,
    pub draft_times: DraftTimes,
}

/// What one node spent on a step, without its waits for other nodes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    /// Computing without drafts, and the CPU time of collectives.
    pub busy_ns: u64,
    /// The parts of `busy_ns` for the attention stages, and for the MLP stages without the router.
    pub attention_ns: u64,
    pub expert_ns: u64,
    pub expert_byte_count: u64,
    /// The longest time since the last report for which another program had the core of a compute thread.
    pub run_delay_ns: u64,
    pub is_standby_loaded: bool,
    /// The prefill tasks of the chunk, which are no part of `busy_ns`, and whether its next stage has more.
    pub background_ns: u64,
    pub has_prefill_tasks: bool,
}

/// What the leader learns from a step.
#[derive(Default)]
pub struct StepOutcome {
    pub transfers: TransferOutcome,
    pub disk_reports: Vec<(NodeId, DiskReport)>,
    pub segments: Vec<SegmentOutcome>,
    pub finished_tiles: Vec<(NodeId, TileRows)>,
    /// By node, and all zero for one that is no participant. Empty for a step without segments.
    pub loads: Vec<NodeLoad>,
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
