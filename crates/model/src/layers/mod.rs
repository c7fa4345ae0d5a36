//! The MLP stage of a layer, and what it shares with the other stage, `mixers`. Each reads the normalized residual of one
//! micro-batch, and adds this rank's contribution to its integer sums. The stages know nothing about collectives.

mod experts;
mod joint_experts;
mod mlp;
pub mod ngrams;
mod prediction;
mod routing;

use std::cell::RefCell;
use std::ops::Range;

use caldera_kernels::{Activations, Projection, ReducedProjection, StripedProduct, StripedSums};
use caldera_system::{NodeSet, ThreadPool};

pub use self::experts::{ExpertPair, Experts};
pub use self::joint_experts::JointExperts;
pub use self::mlp::MlpStage;
pub use self::prediction::project_prediction_input;
pub use self::routing::Route;
use crate::{Assignment, ModelShard, StepTimer, StepTimes};

/// What the stages of all micro-batches share.
pub struct LayerContext<'a> {
    pub shard: &'a ModelShard,
    pub pool: &'a ThreadPool,
    pub assignment: Assignment,
    pub timer: RefCell<&'a mut StepTimer>,
}

impl LayerContext<'_> {
    /// Returns the ranks that compute the same rows as this one.
    pub fn get_participants(&self) -> NodeSet {
        self.shard.share.get_participants(&self.assignment)
    }

    /// See `Kernels::project`.
    pub fn project(&self, input: &Activations, jobs: &[Projection], output: &mut [f32], output_stride: usize) {
        self.shard.kernels.project(self.pool, input, jobs.len(), |index| jobs[index], output, output_stride);
    }

    /// See `StepTimer::record_part`.
    pub fn record_part(&self, select_part: impl FnOnce(&mut StepTimes) -> &mut u64) -> u64 {
        self.timer.borrow_mut().record_part(select_part)
    }
}

/// The input of a stage.
pub struct StageInput {
    /// `0..row_count`.
    pub rows: Vec<u32>,
    /// The normalized residual.
    pub activations: Activations,
    /// For each row, the factor from a stage's output to a multiple of the row's quantum.
    pub multipliers: Vec<f32>,
}

/// The output of a stage. The sums are all zero between a residual update and the next stage.
pub struct StageOutput<'a> {
    /// The index in its micro-batch of the first row of `sums` and `overflow_counts`. It is 0 with a `runner`.
    pub first_row: usize,
    pub sums: &'a mut [i64],
    /// Positive for a row to which this rank contributed an out-of-range value.
    pub overflow_counts: &'a mut [i64],
    /// The checksum of all contributions, as the kernels computed them. It is `None` before the first.
    pub checksum: &'a mut Option<i64>,
    /// `Some` for the last product of the stage, which then covers all panels and leaves the sums zero.
    pub runner: Option<&'a mut dyn ProductRunner>,
}

/// Takes the complete output of a stage from its last product, while that runs.
pub trait ProductRunner {
    /// Returns the range count and the bucket count of `StripedSums`.
    fn count_column_parts(&self) -> (usize, usize);

    fn run_product(&mut self, context: &LayerContext, product: &StripedProduct);
}

impl StageOutput<'_> {
    pub fn add_checksum(&mut self, checksum: i64) {
        *self.checksum = Some(checksum.wrapping_add(self.checksum.unwrap_or(0)));
    }

    /// Passes the sums and the products of `jobs` to the runner. Panics if there is none.
    pub fn finish_products<'m>(
        self,
        context: &LayerContext,
        jobs: impl Iterator<Item = (&'m Activations, ReducedProjection<'m>)>,
    ) {
        let (Self { sums, overflow_counts: failures, checksum, runner, .. }, kernels) = (self, context.shard.kernels);
        let runner = runner.expect("the product is the last of its stage");
        let (range_count, bucket_count) = runner.count_column_parts();
        let target = StripedSums { sums, failures, checksum: *checksum, range_count, bucket_count };
        runner.run_product(context, &kernels.plan_striped_product(context.pool, jobs, target));
    }

    /// See `Kernels::project_reduced_panels`.
    pub fn add_products<'m>(
        mut self,
        context: &LayerContext,
        input: &Activations,
        jobs: (usize, impl Fn(usize) -> ReducedProjection<'m>),
        panels: Range<usize>,
    ) {
        if self.runner.is_some() {
            self.finish_products(context, (0..jobs.0).map(|index| (input, jobs.1(index))));
        } else if jobs.0 > 0 {
            let (kernels, pool, part) = (context.shard.kernels, context.pool, (self.first_row, panels));
            let checksum = kernels.project_reduced_panels(pool, input, jobs, part, self.sums, self.overflow_counts);
            self.add_checksum(checksum);
        }
    }
}

pub const ALL_PANELS: Range<usize> = 0..usize::MAX;

/// One thread of the pool, for functions that list the bytes which that thread reads.
#[derive(Clone, Copy)]
pub struct PoolThread {
    pub index: usize,
    pub count: usize,
}
