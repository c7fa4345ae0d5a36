//! Products that are split by input row: each slice's contribution is rounded to an integer and added to the sums.
//!
//! Each thread runs all jobs, for its own output columns or output rows, so no two threads write the same sum. Many jobs
//! on the same rows take the path of `striped` instead, and so does a product that a reduction consumes.

use std::cell::Cell;
use std::ops::Range;
use std::sync::LazyLock;

use caldera_system::{SharedSlice, ThreadPool};

use super::assert_readable;
use super::reduce_tile::{Output, ReducedJob, ReducedProduct};
use super::schedule::{JobSizes, Piece, estimate_panel_cost, get_chunk_row_count};
use super::striped::{StripedProduct, fits_narrow_sums};
use crate::activations::{ActivationForms, Activations, BLOCK_WIDTH};
use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::{Matrix, PANEL_WIDTH};
use crate::simd::Simd;
use crate::sum_checksum::ChecksumTerms;

/// The weights over which the tiles of rows pass in turn while the next ones are prefetched, in lines.
const GROUP_LINE_COUNT: usize = 1024;
const MAX_CHUNK_ROW_COUNT: usize = 24 * 64;
/// Stripes are faster if a row occurs in at least this many jobs on average.
const MIN_STRIPED_JOBS_PER_ROW: usize = 3;

/// For each `i` and each slice of `matrix`: `sums[output_rows[i]] += round_ties_even(dot * multipliers[i])`, where
/// `dot` is the product of the slice and the matching columns of input row `input_rows[i]`. The remainder form of
/// the input, if a quantized matrix reads one, makes contributions of its own.
#[derive(Clone, Copy)]
pub struct ReducedProjection<'a> {
    /// Its `output_count` is a multiple of 32, equal for all jobs, and is the row length of the sums.
    pub matrix: &'a Matrix,
    /// A multiple of 32. The last slice may be narrower.
    pub slice_width: usize,
    pub input_rows: &'a [u32],
    /// The input column that matches the first column of `matrix`, a multiple of 32.
    pub input_column: usize,
    pub output_rows: &'a [u32],
    pub multipliers: &'a [f32],
}

/// The 64-bit sums to which a `StripedProduct` adds, as in `Kernels::project_reduced`.
pub struct StripedSums<'a> {
    pub sums: &'a mut [i64],
    /// One for each row.
    pub failures: &'a mut [i64],
    /// That of the earlier contributions, or `None` if all sums are zero.
    pub checksum: Option<i64>,
    /// The panels form even ranges, which finish one after another.
    pub range_count: usize,
    /// Each range has this many even parts, and no stripe spans two.
    pub bucket_count: usize,
}

#[derive(Default)]
pub(super) struct ReducedPlan<'a> {
    pub(super) jobs: Vec<ReducedJob<'a>>,
    /// The selected panels of the matrices, and their length with the others.
    first_panel: usize,
    pub(super) panel_count: usize,
    row_length: usize,
    /// The index of output row 0 in the checksum.
    first_row: usize,
    pub(super) workload: JobSizes,
}

impl<'a> ReducedPlan<'a> {
    fn new(jobs: &mut dyn Iterator<Item = (&'a Activations, ReducedProjection<'a>)>, selection: Range<usize>) -> Self {
        let mut plan =
            Self { jobs: Vec::with_capacity(jobs.size_hint().0), first_panel: selection.start, ..Self::default() };
        for (input, ReducedProjection { matrix, slice_width, input_rows, input_column, output_rows, multipliers }) in
            jobs
        {
            let layout = matrix.get_layout();
            assert_eq!(input_rows.len(), output_rows.len(), "input_rows and output_rows differ in length");
            if input_rows.is_empty() || layout.input_count == 0 {
                continue;
            }
            assert!(
                slice_width > 0
                    && [slice_width, input_column, layout.output_count]
                        .iter()
                        .all(|width| width.is_multiple_of(BLOCK_WIDTH)),
                "slice_width {slice_width}, input_column {input_column} or output_count {} is not a multiple of 32",
                layout.output_count
            );
            assert!(
                plan.jobs.is_empty() || plan.row_length == layout.output_count,
                "output_count differs between jobs"
            );
            let selection = selection.start..selection.end.min(layout.get_panel_count());
            (plan.panel_count, plan.row_length) = (selection.len(), layout.output_count);
            let panels = matrix.get_panels().select(selection);
            let cost = plan.panel_count * estimate_panel_cost(panels, input_rows.len());
            plan.workload.add_job(&[panels], output_rows, 4 * plan.panel_count, cost);
            let (slice_block_count, first_input_block) = (slice_width / BLOCK_WIDTH, input_column / BLOCK_WIDTH);
            plan.jobs.push(ReducedJob {
                input,
                panels,
                slice_block_count,
                first_input_block,
                input_rows,
                output_rows,
                multipliers,
            });
        }
        plan
    }

    /// Panics if a job is out of bounds.
    fn create_output<'o>(&self, pool: &ThreadPool, sums: &'o mut [i64], failures: &'o mut [i64]) -> Output<'o> {
        let (row_count, row_length) = (self.workload.row_count, self.row_length);
        for job in &self.jobs {
            assert_readable(job.input, job.panels, job.input_rows, job.first_input_block);
            assert_eq!(job.input_rows.len(), job.multipliers.len(), "input_rows and multipliers differ in length");
        }
        assert!(
            row_count * row_length <= sums.len() && row_count <= failures.len(),
            "{row_count} rows of {row_length} values exceed {} sums or {} failures",
            sums.len(),
            failures.len()
        );
        Output {
            sums: SharedSlice::new(&mut sums[self.first_panel * PANEL_WIDTH..]),
            failures: SharedSlice::new(failures),
            row_length,
            first_checksum_index: self.first_row * row_length + self.first_panel * PANEL_WIDTH,
            wait_policy: pool.get_wait_policy(),
        }
    }

    fn visit_bytes(&self, thread_index: usize, thread_count: usize, visit: &mut dyn FnMut(&'a [u8])) {
        let share = self.workload.get_share(self.panel_count, thread_index, thread_count);
        for job in
            self.jobs.iter().filter(|job| !share.items.is_empty() && !share.select_rows(job.output_rows).is_empty())
        {
            visit(job.panels.select(share.items.clone()).get_bytes());
        }
    }
}

impl Kernels {
    /// Runs the jobs `get_job(0..job_count)`. The result equals 64-bit accumulation of the rounded contributions.
    /// Returns their checksum, which does not depend on what is read from `sums`.
    ///
    /// A contribution that is not finite, or whose magnitude is at least 2^47, adds nothing and makes
    /// `failures[output_row]` positive. Panics if a job is out of bounds or `input` lacks the form that a matrix reads.
    pub fn project_reduced<'a>(
        self,
        pool: &ThreadPool,
        input: &Activations,
        job_count: usize,
        get_job: impl Fn(usize) -> ReducedProjection<'a>,
        sums: &mut [i64],
        failures: &mut [i64],
    ) -> i64 {
        self.project_reduced_panels(pool, input, (job_count, get_job), (0, 0..usize::MAX), sums, failures)
    }

    /// Like `project_reduced`, but only for the output columns of `panels`, each of which has `PANEL_WIDTH`.
    /// `sums` starts at `first_row` of the rows that the checksum covers.
    pub fn project_reduced_panels<'a>(
        self,
        pool: &ThreadPool,
        input: &Activations,
        (job_count, get_job): (usize, impl Fn(usize) -> ReducedProjection<'a>),
        (first_row, panels): (usize, Range<usize>),
        sums: &mut [i64],
        failures: &mut [i64],
    ) -> i64 {
        let plan = ReducedPlan::new(&mut (0..job_count).map(|index| (input, get_job(index))), panels);
        run_reduced_projections(self, pool, ReducedPlan { first_row, ..plan }, sums, failures)
    }

    /// Prepares `jobs`, each with its input, such that the sinks of the product get what `project_reduced` would leave in
    /// `target`. Jobs that could overflow 32-bit sums already run here.
    pub fn plan_striped_product<'a, 'm: 'a>(
        self,
        pool: &ThreadPool,
        mut jobs: impl Iterator<Item = (&'m Activations, ReducedProjection<'m>)>,
        StripedSums { sums, failures, mut checksum, range_count, bucket_count }: StripedSums<'a>,
    ) -> StripedProduct<'a> {
        let (mut plan, row_length) = (ReducedPlan::new(&mut jobs, 0..usize::MAX), sums.len() / failures.len().max(1));
        assert!(
            plan.jobs.is_empty() || plan.row_length == row_length,
            "output_count is not the row length {row_length}"
        );
        if !fits_narrow_sums(&plan) {
            let added_checksum = run_reduced_projections(self, pool, std::mem::take(&mut plan), sums, failures);
            checksum = Some(added_checksum.wrapping_add(checksum.unwrap_or(0)));
        }
        (plan.row_length, plan.panel_count) = (row_length, row_length / PANEL_WIDTH);
        plan.workload.row_count = plan.workload.row_count.max(failures.len());
        let output = plan.create_output(pool, sums, failures);
        StripedProduct::new(self, pool, (plan, output), (range_count, bucket_count), checksum)
    }

    /// Visits the weights that thread `thread_index` reads in `project_reduced` with the same jobs, job by job.
    /// The jobs' multipliers are ignored.
    pub fn visit_reduced_bytes<'a>(
        self,
        job_count: usize,
        get_job: impl Fn(usize) -> ReducedProjection<'a>,
        thread_index: usize,
        thread_count: usize,
        mut visit: impl FnMut(&'a [u8]),
    ) {
        static NO_INPUT: LazyLock<Activations> = LazyLock::new(|| Activations::new(0, 0, ActivationForms::default()));
        let plan = ReducedPlan::new(&mut (0..job_count).map(|index| (&*NO_INPUT, get_job(index))), 0..usize::MAX);
        plan.visit_bytes(thread_index, thread_count, &mut visit);
    }
}

/// Returns the checksum of the contributions.
fn run_reduced_projections(
    kernels: Kernels,
    pool: &ThreadPool,
    plan: ReducedPlan<'_>,
    sums: &mut [i64],
    failures: &mut [i64],
) -> i64 {
    if plan.jobs.is_empty() {
        return 0;
    }
    let (output, jobs) = (plan.create_output(pool, sums, failures), plan.jobs.as_slice());
    let job_row_count: usize = jobs.iter().map(|job| job.output_rows.len()).sum();
    if job_row_count >= MIN_STRIPED_JOBS_PER_ROW * plan.workload.row_count && fits_narrow_sums(&plan) {
        return StripedProduct::new(kernels, pool, (plan, output), (1, 1), None).add_to_sums(pool);
    }
    let group_count = plan.panel_count / get_group_length(&jobs[0]);
    ChecksumTerms::collect_checksum(pool, |checksum| {
        plan.workload.run_pieces(pool, plan.panel_count, group_count, move |piece| {
            let term = dispatch!(kernels, |simd| reduce_piece(simd, jobs, &output, &piece));
            checksum.add_term(piece.thread_index, term);
        });
    })
}

/// Adds the contributions of `jobs` to the sums of `piece`, which the calling thread owns, and returns their checksum.
#[inline(always)]
fn reduce_piece<S: Simd>(simd: S, jobs: &[ReducedJob], output: &Output, piece: &Piece) -> i64 {
    let (panels, lane_totals) = (piece.items.clone(), &Cell::default());
    for (job_index, job) in jobs.iter().enumerate() {
        let rows = piece.select_rows(job.output_rows);
        let chunk_row_count = get_chunk_row_count(job.panels, rows.len(), MAX_CHUNK_ROW_COUNT).max(1);
        for chunk_start in rows.clone().step_by(chunk_row_count) {
            let chunk = job.select_rows(chunk_start..rows.end.min(chunk_start + chunk_row_count));
            for first_panel in panels.clone().step_by(get_group_length(job)) {
                let end_panel = panels.end.min(first_panel + get_group_length(job));
                let (next_job, next_panels) = if end_panel < panels.end {
                    (job, end_panel..panels.end)
                } else if chunk_start + chunk_row_count < rows.end {
                    (job, panels.clone())
                } else if let Some(next_job) = jobs.get(job_index + 1) {
                    (next_job, panels.clone())
                } else {
                    (&jobs[0], panels.end..piece.share_end)
                };
                let next_job = (piece.is_prefetching && !next_panels.is_empty()).then(|| {
                    let end_panel = next_panels.end.min(next_panels.start + get_group_length(next_job));
                    next_job
                        .select_rows(piece.select_rows(next_job.output_rows))
                        .select_panels(next_panels.start..end_panel)
                });
                let job = chunk.select_panels(first_panel..end_panel);
                ReducedProduct { job, first_panel, output, narrow_target: None, lane_totals }.compute_tiles(
                    simd,
                    next_job.as_ref(),
                    piece.is_streaming,
                );
            }
        }
    }
    lane_totals.get().get_checksum()
}

/// Returns the panel count of a group.
#[inline(always)]
fn get_group_length(job: &ReducedJob) -> usize {
    (GROUP_LINE_COUNT / job.panels.panel_line_count as usize).max(1)
}
