//! Runs steps of a given shape on the leader, without a scheduler. The other ranks run `Rank::run_epoch` as usual.

use caldera_collective::Communicator;
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_sampling::SamplingParameters;
use caldera_system::get_monotonic_ns;
use serde::{Deserialize, Serialize};

use super::Rank;
use super::step_executor::StepExecutor;
use crate::error::EpochError;
use crate::protocol::{
    MAX_CHUNK_ROW_COUNT, MAX_STEP_ROW_COUNT, PageOperation, PlannedSegment, RowSampling, StepOutcome, StepPlan,
};
use crate::scheduler::{Assigner, AttentionWork, GroupShape};

/// The pages whose KV is computed from random tokens. All other pages are copies of them.
const COMPUTED_PAGE_COUNT: usize = 4;

/// The load of a measurement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StepShape {
    /// Each step computes and samples `row_count` rows after each context, as with `row_count - 1` drafts.
    Decode { context_lengths: Vec<usize>, row_count: usize },
    /// `token_count` tokens after a context, in the largest chunks that the scheduler allows.
    Prefill { context_length: usize, token_count: usize },
}

#[derive(Debug, thiserror::Error)]
pub enum BenchmarkError {
    #[error(transparent)]
    Epoch(#[from] EpochError),
    #[error("it needs {actual} {resource}, but the limit is {limit}")]
    LimitExceeded { resource: &'static str, actual: usize, limit: usize },
    #[error("a row had a non-finite value")]
    NonFiniteValue,
}

/// The result of consecutive steps.
#[derive(Default)]
pub struct StepSeries {
    pub step_count: usize,
    pub duration_ns: u64,
    pub sampled_token_ids: Vec<u32>,
}

/// Rows of one session in one step.
struct SegmentShape {
    first_page: usize,
    first_position: usize,
    row_count: usize,
    sampled_row_count: usize,
}

fn is_prefill(shapes: &[SegmentShape]) -> bool {
    shapes.iter().any(|shape| shape.sampled_row_count < shape.row_count)
}

pub struct StepBenchmark<'a> {
    executor: &'a mut StepExecutor,
    max_chunk_row_count: usize,
    communicator: &'a mut Communicator,
    group: GroupShape,
    assigner: Assigner,
    step_id: u64,
    filled_page_count: usize,
}

impl StepShape {
    /// Returns the final length of each session.
    fn list_lengths(&self) -> Vec<usize> {
        match self {
            Self::Decode { context_lengths, row_count } => {
                context_lengths.iter().map(|length| length + row_count).collect()
            }
            Self::Prefill { context_length, token_count } => vec![context_length + token_count],
        }
    }
}

impl<'a> StepBenchmark<'a> {
    /// Panics unless `rank` is the leader and has just joined the epoch.
    pub fn new(rank: &'a mut Rank, communicator: &'a mut Communicator) -> Self {
        let group = rank.group_shape.take().expect("join_epoch precedes the benchmark");
        Self {
            max_chunk_row_count: rank.leader_loop.get_options().max_prefill_row_count.min(MAX_CHUNK_ROW_COUNT),
            executor: &mut rank.executor,
            communicator,
            assigner: Assigner::new(&group.placement),
            group,
            step_id: 0,
            filled_page_count: 0,
        }
    }

    /// Checks `shape` against the group's limits, and fills the pages that it reads. When it returns, every rank has
    /// published the statistics of all earlier steps.
    pub fn prepare_shape(&mut self, shape: &StepShape) -> Result<(), BenchmarkError> {
        let lengths = shape.list_lengths();
        let page_count = lengths.iter().map(|length| length.div_ceil(PAGE_TOKEN_COUNT)).sum();
        let row_count = if let StepShape::Decode { row_count, .. } = shape { row_count * lengths.len() } else { 0 };
        for (resource, actual, limit) in [
            ("context tokens", lengths.iter().copied().max().unwrap_or(0), self.group.limits.context_length),
            ("KV pages", page_count, self.group.memory.page_count),
            ("rows in one step", row_count, MAX_STEP_ROW_COUNT),
        ] {
            if actual > limit {
                return Err(BenchmarkError::LimitExceeded { resource, actual, limit });
            }
        }
        while self.filled_page_count < page_count.min(COMPUTED_PAGE_COUNT) {
            let (first_page, row_count) =
                (self.filled_page_count, PAGE_TOKEN_COUNT.min(self.group.limits.context_length));
            let segment = SegmentShape { first_page, first_position: 0, row_count, sampled_row_count: 0 };
            self.run_step(&[segment], first_page as u64, &mut StepSeries::default())?;
            self.filled_page_count += 1;
        }
        let copy_page = |page| PageOperation::Copy { source: (page % COMPUTED_PAGE_COUNT) as u32, target: page as u32 };
        let page_operations = (self.filled_page_count..page_count).map(copy_page).collect();
        self.filled_page_count = self.filled_page_count.max(page_count);
        self.execute_plan(StepPlan { page_operations, ..StepPlan::default() })?;
        Ok(())
    }

    /// Runs a prepared `shape` on tokens that depend on `seed`: `decode_step_count` steps, or the whole prefill.
    pub fn run_shape(
        &mut self,
        shape: &StepShape,
        decode_step_count: usize,
        seed: u64,
    ) -> Result<StepSeries, BenchmarkError> {
        let mut series = StepSeries::default();
        match *shape {
            StepShape::Decode { ref context_lengths, row_count } => {
                let mut page_count = 0;
                let create_segment = |&first_position: &usize| {
                    let first_page = page_count;
                    page_count += (first_position + row_count).div_ceil(PAGE_TOKEN_COUNT);
                    SegmentShape { first_page, first_position, row_count, sampled_row_count: row_count }
                };
                let segments: Vec<_> = context_lengths.iter().map(create_segment).collect();
                for step_index in 0..decode_step_count as u64 {
                    self.run_step(&segments, seed << 20 | step_index, &mut series)?;
                }
            }
            StepShape::Prefill { context_length, token_count } => {
                let chunk_length = self.max_chunk_row_count;
                for start in (0..token_count).step_by(chunk_length) {
                    let (first_position, row_count) = (context_length + start, chunk_length.min(token_count - start));
                    let sampled_row_count = usize::from(start + row_count == token_count);
                    let segment = SegmentShape { first_page: 0, first_position, row_count, sampled_row_count };
                    self.run_step(&[segment], seed, &mut series)?;
                }
            }
        }
        Ok(series)
    }

    fn run_step(&mut self, shapes: &[SegmentShape], seed: u64, series: &mut StepSeries) -> Result<(), BenchmarkError> {
        let start_ns = get_monotonic_ns();
        let plan = self.plan_step(shapes, seed);
        let outcome = self.execute_plan(plan)?;
        self.assigner.record_loads(&outcome.loads, is_prefill(shapes));
        series.duration_ns += get_monotonic_ns() - start_ns;
        series.step_count += 1;
        for segment in outcome.segments {
            let tokens = segment.tokens.into_iter().map(|token| Some(token?.token_id)).collect::<Option<Vec<_>>>();
            series
                .sampled_token_ids
                .extend(tokens.filter(|_| !segment.has_failed).ok_or(BenchmarkError::NonFiniteValue)?);
        }
        Ok(())
    }

    /// Applies the scheduler's policies that follow the choice of rows. Odd sessions sample, and even ones are greedy.
    fn plan_step(&mut self, shapes: &[SegmentShape], seed: u64) -> StepPlan {
        let vocabulary_size = self.group.limits.vocabulary_size as u32;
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
                token_ids: token_ids.into_iter().map(|bits| bits % vocabulary_size).collect(),
                first_position,
                draft_request: None,
                tail: None,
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
        let splits = self.assigner.assign_attention(&work.collect::<Vec<_>>());
        segments.iter_mut().zip(splits).for_each(|(segment, split)| segment.attention_split = split);
        StepPlan { assignment: self.assigner.get_assignment(is_prefill(shapes)), segments, ..StepPlan::default() }
    }

    fn execute_plan(&mut self, plan: StepPlan) -> Result<StepOutcome, EpochError> {
        self.step_id += 1;
        let plan = self.executor.broadcast_plan(self.communicator, StepPlan { step_id: self.step_id, ..plan })?;
        self.executor.execute_plan(self.communicator, &plan)
    }
}
