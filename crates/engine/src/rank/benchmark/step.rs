//! Runs steps of a given shape on the leader, without a scheduler. The other ranks run `Rank::run_epoch` as usual.

use caldera_collective::Communicator;
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::{NodeSet, get_monotonic_ns};

use super::BenchmarkError;
use super::shape::{COMPUTED_PAGE_COUNT, SESSION_STATE_PAGE_COUNT, SegmentShape, StepShape, is_prefill, plan_step};
use crate::error::EpochError;
use crate::protocol::{MAX_CHUNK_ROW_COUNT, PageOperation, StepOutcome, StepPlan};
use crate::rank::Rank;
use crate::rank::step_executor::StepExecutor;
use crate::scheduler::{Assigner, GroupShape};

/// The result of consecutive steps.
#[derive(Default)]
pub struct StepSeries {
    pub step_count: usize,
    pub subgroup_step_count: usize,
    pub duration_ns: u64,
    pub sampled_token_ids: Vec<u32>,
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
        let page_count = shape.count_pages(self.group.limits.context_length, self.group.memory.page_count)?;
        while self.filled_page_count < page_count.min(COMPUTED_PAGE_COUNT) {
            let segment = SegmentShape::fill_page(self.filled_page_count, self.group.limits.context_length);
            self.run_step(&[segment], self.filled_page_count as u64, &mut StepSeries::default())?;
            self.filled_page_count += 1;
        }
        if self.group.memory.state_page_count > 0 {
            self.fill_snapshots(shape.count_sessions())?;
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
        let seeds = match shape {
            StepShape::Decode { .. } => seed << 20..(seed << 20) + decode_step_count as u64,
            StepShape::Prefill { .. } => seed..seed + 1,
        };
        let steps = shape.list_steps(self.max_chunk_row_count);
        for seed in seeds {
            steps.iter().try_for_each(|segments| self.run_step(segments, seed, &mut series))?;
        }
        Ok(series)
    }

    fn plan_rows(&mut self, shapes: &[SegmentShape], seed: u64) -> StepPlan {
        let has_state = self.group.memory.state_page_count > 0;
        plan_step(&mut self.assigner, (self.group.limits.vocabulary_size, has_state), shapes, seed)
    }

    /// Writes the source snapshot of each session. Otherwise all would read the operating system's page of zeros.
    fn fill_snapshots(&mut self, session_count: usize) -> Result<(), BenchmarkError> {
        let (actual, limit) = (SESSION_STATE_PAGE_COUNT * session_count, self.group.memory.state_page_count);
        if actual > limit {
            return Err(BenchmarkError::LimitExceeded { resource: "state pages", actual, limit });
        }
        let create_shape = |first_page| SegmentShape {
            first_page,
            first_position: PAGE_TOKEN_COUNT - 1,
            row_count: 1,
            sampled_row_count: 0,
        };
        let mut plan = self.plan_rows(&Vec::from_iter((0..session_count).map(create_shape)), 0);
        plan.segments
            .iter_mut()
            .flat_map(|segment| &mut segment.state_pages)
            .for_each(|pages| pages.target = pages.source);
        Ok(self.execute_plan(plan).map(drop)?)
    }

    fn run_step(&mut self, shapes: &[SegmentShape], seed: u64, series: &mut StepSeries) -> Result<(), BenchmarkError> {
        let start_ns = get_monotonic_ns();
        let mut plan = self.plan_rows(shapes, seed);
        if !is_prefill(shapes) {
            self.assigner.choose_variants(&mut plan, &vec![NodeSet::EMPTY; shapes.len()]);
        }
        series.subgroup_step_count += usize::from(plan.assignment.subgroups.is_some());
        let outcome = self.execute_plan(plan)?;
        self.assigner.record_loads(&outcome.loads, is_prefill(shapes));
        let duration_ns = get_monotonic_ns() - start_ns;
        self.assigner.record_duration(duration_ns as f64);
        series.duration_ns += duration_ns;
        series.step_count += 1;
        for segment in outcome.segments {
            let tokens = segment.tokens.into_iter().map(|token| Some(token?.token_id)).collect::<Option<Vec<_>>>();
            series
                .sampled_token_ids
                .extend(tokens.filter(|_| !segment.has_failed).ok_or(BenchmarkError::NonFiniteValue)?);
        }
        Ok(())
    }

    fn execute_plan(&mut self, plan: StepPlan) -> Result<StepOutcome, EpochError> {
        self.step_id += 1;
        let plan = self.executor.broadcast_plan(self.communicator, StepPlan { step_id: self.step_id, ..plan })?;
        self.executor.execute_plan(self.communicator, &plan)
    }
}
