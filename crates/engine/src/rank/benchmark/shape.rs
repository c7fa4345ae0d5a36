//! The shapes of measured steps, and their plans.

use caldera_kernels::{PAGE_TOKEN_COUNT, StatePages, StatePair};
use caldera_sampling::SamplingParameters;
use serde::{Deserialize, Serialize};

use super::BenchmarkError;
use crate::protocol::{MAX_STEP_ROW_COUNT, PageKind, PlannedSegment, RowSampling, StepPlan};
use crate::scheduler::{Assigner, AttentionWork};

/// The pages whose KV is computed from random tokens. All other pages are copies of them.
pub const COMPUTED_PAGE_COUNT: usize = 4;

/// The load of a measurement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StepShape {
    /// Each step computes and samples `row_count` rows after each context, as with `row_count - 1` drafts.
    Decode { context_lengths: Vec<usize>, row_count: usize },
    /// `token_count` tokens after a context, in the largest chunks that the scheduler allows.
    Prefill { context_length: usize, token_count: usize },
}

/// Rows of one session in one step.
pub struct SegmentShape {
    pub first_page: usize,
    pub first_position: usize,
    pub row_count: usize,
    pub sampled_row_count: usize,
}

impl SegmentShape {
    /// Returns the segment that computes the KV of `page`, for a model with `context_length`.
    pub fn fill_page(page: usize, context_length: usize) -> Self {
        Self {
            first_page: page,
            first_position: 0,
            row_count: PAGE_TOKEN_COUNT.min(context_length),
            sampled_row_count: 0,
        }
    }
}

/// Each session has a source pair and a target pair of state pages.
pub const SESSION_STATE_PAGE_COUNT: usize = 4;

/// Every step starts from the same source, whose values do not affect its time.
fn get_state_pages(session_index: usize) -> StatePages {
    let [source, target] = [0, 2].map(|offset| {
        let snapshot = PageKind::State.get_page(SESSION_STATE_PAGE_COUNT * session_index + offset);
        StatePair { snapshot, log: snapshot + 1 }
    });
    StatePages { source, target }
}

pub fn is_prefill(shapes: &[SegmentShape]) -> bool {
    shapes.iter().any(|shape| shape.sampled_row_count < shape.row_count)
}

impl StepShape {
    pub(super) fn count_sessions(&self) -> usize {
        if let Self::Decode { context_lengths, .. } = self { context_lengths.len() } else { 1 }
    }

    /// Returns the number of KV pages that it needs, or an error if it exceeds a limit.
    pub(super) fn count_pages(&self, context_length: usize, max_page_count: usize) -> Result<usize, BenchmarkError> {
        let (lengths, row_count) = match self {
            Self::Decode { context_lengths, row_count } => {
                (context_lengths.iter().map(|length| length + row_count).collect(), row_count * context_lengths.len())
            }
            Self::Prefill { context_length, token_count } => (vec![context_length + token_count], 0),
        };
        let page_count = lengths.iter().map(|length| length.div_ceil(PAGE_TOKEN_COUNT)).sum();
        for (resource, actual, limit) in [
            ("context tokens", lengths.iter().copied().max().unwrap_or(0), context_length),
            ("KV pages", page_count, max_page_count),
            ("rows in one step", row_count, MAX_STEP_ROW_COUNT),
        ] {
            if actual > limit {
                return Err(BenchmarkError::LimitExceeded { resource, actual, limit });
            }
        }
        Ok(page_count)
    }

    /// Returns the segments of the one decode step, or those of each chunk of the prefill.
    pub(super) fn list_steps(&self, chunk_length: usize) -> Vec<Vec<SegmentShape>> {
        match *self {
            Self::Decode { ref context_lengths, row_count } => {
                let mut page_count = 0;
                let create_segment = |&first_position: &usize| {
                    let first_page = page_count;
                    page_count += (first_position + row_count).div_ceil(PAGE_TOKEN_COUNT);
                    SegmentShape { first_page, first_position, row_count, sampled_row_count: row_count }
                };
                vec![context_lengths.iter().map(create_segment).collect()]
            }
            Self::Prefill { context_length, token_count } => {
                let create_chunk = |start| {
                    let (first_position, row_count) = (context_length + start, chunk_length.min(token_count - start));
                    let sampled_row_count = usize::from(start + row_count == token_count);
                    vec![SegmentShape { first_page: 0, first_position, row_count, sampled_row_count }]
                };
                (0..token_count).step_by(chunk_length).map(create_chunk).collect()
            }
        }
    }
}

/// Applies the scheduler's policies that follow the choice of rows. Odd sessions sample, and even ones are greedy.
pub fn plan_step(
    assigner: &mut Assigner,
    (vocabulary_size, has_state): (usize, bool),
    shapes: &[SegmentShape],
    seed: u64,
) -> StepPlan {
    let plan_segment = |(session_index, shape): (u64, &SegmentShape)| {
        let &SegmentShape { first_page, first_position, row_count, sampled_row_count } = shape;
        let mut token_ids = vec![0u32; row_count];
        let mut hasher = blake3::Hasher::new();
        hasher.update(bytemuck::cast_slice(&[seed, session_index, first_position as u64]));
        hasher.finalize_xof().fill(bytemuck::cast_slice_mut(&mut token_ids));
        let (temperature, top_p) = if session_index % 2 == 1 { (0.7, 0.95) } else { (0.0, 1.0) };
        let parameters = SamplingParameters { temperature, top_p, seed, ..SamplingParameters::default() };
        let plan_row = |token_index| RowSampling::new(token_index, parameters.clone());
        PlannedSegment {
            image_rows: Vec::new(),
            token_ids: token_ids.into_iter().map(|bits| bits % vocabulary_size as u32).collect(),
            first_position,
            draft_request: None,
            tail: None,
            state_pages: has_state.then(|| get_state_pages(session_index as usize)),
            pages: (first_page as u32..).take((first_position + row_count).div_ceil(PAGE_TOKEN_COUNT)).collect(),
            attention_split: Default::default(),
            sampling: (1..=sampled_row_count as u32).map(plan_row).collect(),
        }
    };
    let mut segments: Vec<_> = (0..).zip(shapes).map(plan_segment).collect();
    let work = segments.iter().map(|segment| AttentionWork {
        pages: &segment.pages,
        context_length: segment.first_position,
        row_count: segment.token_ids.len(),
        missing_nodes: Default::default(),
    });
    let splits = assigner.assign_attention(&work.collect::<Vec<_>>());
    segments.iter_mut().zip(splits).for_each(|(segment, split)| segment.attention_split = split);
    StepPlan { assignment: assigner.get_assignment(is_prefill(shapes)), segments, ..StepPlan::default() }
}
