//! Products that are split by input row: each slice's contribution is rounded to an integer and added to the sums.
//!
//! Threads own ranges of output columns and each runs all jobs, so no two threads write the same sum.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};

use arrayvec::ArrayVec;
use caldera_system::{SharedSlice, ThreadPool};

use super::assert_readable;
use super::block::Format;
use super::prefetch::Prefetcher;
use super::schedule::{
    BATCH_JOB_COUNT, estimate_panel_cost, get_chunk_row_count, get_thread_share, run_pieces, split_into_batches,
};
use super::tile::{
    MAX_TILE_HEIGHT, PanelProduct, PanelRow, TileInputs, TileKernel, get_tile_height, run_tile, split_into_tiles,
};
use crate::activations::{Activations, BLOCK_WIDTH};
use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::{Matrix, PANEL_WIDTH, Panels};
use crate::simd::{LANE_COUNT, Simd};
use crate::vector_math::ROUNDING_BIAS;

/// A contribution of this magnitude or more is a failure, so the sum of 2^16 contributions cannot overflow.
const CONTRIBUTION_LIMIT: f64 = (1u64 << 47) as f64;
/// 1.5 * 2^52, the `f64` counterpart of `ROUNDING_BIAS`.
const WIDE_ROUNDING_BIAS: f64 = (3u64 << 51) as f64;
/// The fast path handles contributions in `[-2^22, 2^22)`, and the sum of this many fits in `i32`.
const MAX_NARROW_SLICE_COUNT: usize = 512;
const SIGN_AND_EXPONENT_MASK: i32 = !0 << 23;
/// The weights that stay in the L1 cache while the tiles of rows pass over them, in lines.
const GROUP_LINE_COUNT: usize = 256;

/// For each `i` and each slice of `matrix`: `sums[output_rows[i]] += round_ties_even(dot * multipliers[i])`, where
/// `dot` is the product of the slice and the matching columns of input row `input_rows[i]`.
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

#[derive(Clone, Copy)]
struct ReducedJob<'a> {
    panels: Panels<'a>,
    slice_block_count: usize,
    first_input_block: usize,
    input_rows: &'a [u32],
    output_rows: &'a [u32],
    multipliers: &'a [f32],
}

impl ReducedJob<'_> {
    #[inline(always)]
    fn select_rows(self, rows: Range<usize>) -> Self {
        let (input_rows, output_rows) = (&self.input_rows[rows.clone()], &self.output_rows[rows.clone()]);
        Self { input_rows, output_rows, multipliers: &self.multipliers[rows], ..self }
    }
}

#[derive(Default)]
struct ReducedPlan<'a> {
    jobs: ArrayVec<ReducedJob<'a>, BATCH_JOB_COUNT>,
    panel_count: usize,
    cost: usize,
}

impl<'a> ReducedPlan<'a> {
    fn add_jobs(&mut self, jobs: Range<usize>, get_job: &dyn Fn(usize) -> ReducedProjection<'a>) {
        for ReducedProjection { matrix, slice_width, input_rows, input_column, output_rows, multipliers } in
            jobs.map(get_job)
        {
            let layout = matrix.get_layout();
            assert!(
                input_rows.len() == output_rows.len() && input_rows.len() == multipliers.len(),
                "input_rows, output_rows and multipliers differ in length"
            );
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
                self.jobs.is_empty() || self.panel_count == layout.get_panel_count(),
                "output_count differs between jobs"
            );
            self.panel_count = layout.get_panel_count();
            let panels = matrix.get_panels();
            self.cost += self.panel_count * estimate_panel_cost(panels, input_rows.len());
            let (slice_block_count, first_input_block) = (slice_width / BLOCK_WIDTH, input_column / BLOCK_WIDTH);
            self.jobs.push(ReducedJob {
                panels,
                slice_block_count,
                first_input_block,
                input_rows,
                output_rows,
                multipliers,
            });
        }
    }

    fn visit_bytes(&self, thread_index: usize, thread_count: usize, visit: &mut dyn FnMut(&'a [u8])) {
        let share = get_thread_share(self.panel_count, self.cost, thread_index, thread_count);
        if !share.is_empty() {
            self.jobs.iter().for_each(|job| visit(job.panels.select(share.clone()).get_bytes()));
        }
    }
}

impl Kernels {
    /// Runs the jobs `get_job(0..job_count)`. The result equals 64-bit accumulation of the rounded contributions.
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
    ) {
        for batch in split_into_batches(job_count) {
            let mut plan = ReducedPlan::default();
            plan.add_jobs(batch, &get_job);
            run_reduced_projections(self, pool, input, &plan, sums, failures);
        }
    }

    /// Visits the weights that thread `thread_index` reads in `project_reduced` with the same jobs, job by job.
    pub fn visit_reduced_bytes<'a>(
        self,
        job_count: usize,
        get_job: impl Fn(usize) -> ReducedProjection<'a>,
        thread_index: usize,
        thread_count: usize,
        mut visit: impl FnMut(&'a [u8]),
    ) {
        for batch in split_into_batches(job_count) {
            let mut plan = ReducedPlan::default();
            plan.add_jobs(batch, &get_job);
            plan.visit_bytes(thread_index, thread_count, &mut visit);
        }
    }
}

fn run_reduced_projections(
    kernels: Kernels,
    pool: &ThreadPool,
    input: &Activations,
    plan: &ReducedPlan<'_>,
    sums: &mut [i64],
    failures: &mut [i64],
) {
    let row_length = plan.panel_count * PANEL_WIDTH;
    for job in &plan.jobs {
        assert_readable(input, job.panels, job.input_rows, job.first_input_block);
        let row_count = job.output_rows.iter().fold(0, |last_row, &row| last_row.max(row)) as usize + 1;
        assert!(
            row_count * row_length <= sums.len() && row_count <= failures.len(),
            "{row_count} rows of {row_length} values exceed {} sums or {} failures",
            sums.len(),
            failures.len()
        );
    }
    let output = Output { sums: SharedSlice::new(sums), failures: SharedSlice::new(failures), row_length };
    let jobs = plan.jobs.as_slice();
    run_pieces(pool, plan.panel_count, plan.cost, move |panels, _| {
        dispatch!(kernels, |simd| reduce_panels(simd, input, jobs, panels, &output));
    });
}

struct Output<'a> {
    sums: SharedSlice<'a, i64>,
    failures: SharedSlice<'a, i64>,
    row_length: usize,
}

impl Output<'_> {
    /// # Safety
    /// The calling thread must own `panel_index`, and hold no other reference to its sums.
    #[inline(always)]
    #[expect(clippy::mut_from_ref, reason = "the caller guarantees exclusive access")]
    unsafe fn get_sums(&self, row: u32, panel_index: usize) -> &mut [i64] {
        let start = row as usize * self.row_length + panel_index * PANEL_WIDTH;
        // SAFETY: the caller guarantees exclusive access.
        unsafe { self.sums.get_mut(start..start + PANEL_WIDTH) }
    }

    fn mark_failed(&self, row: u32) {
        assert!((row as usize) < self.failures.len());
        // SAFETY: the element is in bounds and aligned, and every access to `failures` during this call is atomic.
        unsafe { AtomicI64::from_ptr(self.failures.as_mut_ptr().add(row as usize)) }.fetch_max(1, Ordering::Relaxed);
    }
}

/// Runs all jobs for `panels`, which the calling thread owns.
#[inline(always)]
fn reduce_panels<S: Simd>(
    simd: S,
    input: &Activations,
    jobs: &[ReducedJob<'_>],
    panels: Range<usize>,
    output: &Output<'_>,
) {
    for (job_index, job) in jobs.iter().enumerate() {
        let (row_count, height) = (job.input_rows.len(), get_tile_height::<S>(job.panels));
        let group_length = (GROUP_LINE_COUNT / job.panels.panel_line_count as usize).max(1);
        let chunk_row_count = get_chunk_row_count(job.panels, row_count);
        for chunk_start in (0..row_count).step_by(chunk_row_count) {
            let chunk = job.select_rows(chunk_start..row_count.min(chunk_start + chunk_row_count));
            let tile_count = chunk.input_rows.len().div_ceil(height);
            for first_panel in panels.clone().step_by(group_length) {
                let end_panel = panels.end.min(first_panel + group_length);
                let group = job.panels.select(first_panel..end_panel);
                let next = if end_panel < panels.end {
                    Some(job.panels.select(end_panel..panels.end))
                } else if chunk_start + chunk_row_count < row_count {
                    Some(job.panels.select(panels.clone()))
                } else {
                    jobs.get(job_index + 1).map(|next| next.panels.select(panels.clone()))
                };
                let mut prefetcher = Prefetcher::new(group, tile_count, next);
                for tile in split_into_tiles(chunk.input_rows.len(), height) {
                    let job = ReducedJob { panels: group, ..chunk.select_rows(tile.clone()) };
                    let mut kernel = ReducedTile { job, first_panel, input, output, prefetcher: &mut prefetcher };
                    run_tile(simd, group.weight_type, tile.len(), &mut kernel);
                }
            }
        }
    }
}

/// One tile of rows and one group of panels, which the calling thread owns.
struct ReducedTile<'a> {
    job: ReducedJob<'a>,
    first_panel: usize,
    input: &'a Activations,
    output: &'a Output<'a>,
    prefetcher: &'a mut Prefetcher,
}

/// Splits `blocks` into parts of `length` blocks. The last part may be shorter.
#[inline(always)]
fn split_blocks(blocks: Range<usize>, length: usize) -> impl Iterator<Item = Range<usize>> {
    let mut end = blocks.start;
    std::iter::from_fn(move || {
        let start = end;
        end = blocks.end.min(start.saturating_add(length));
        (start < end).then_some(start..end)
    })
}

impl TileKernel for ReducedTile<'_> {
    /// Adding `ROUNDING_BIAS` in the FMA rounds the exact product, and leaves the integer in the low bits. The sign and
    /// exponent of the result differ from those of the bias exactly if the contribution is not in `[-2^22, 2^22)`.
    #[inline(always)]
    fn run<S: Simd, F: Format, const R: usize>(&mut self, simd: S) {
        let ReducedJob { panels, slice_block_count, first_input_block, .. } = self.job;
        let (multipliers, output_rows) = (&self.job.multipliers[..R], &self.job.output_rows[..R]);
        let block_count = panels.block_count as usize;
        let inputs = TileInputs::<F, R>::new(self.input, self.job.input_rows, first_input_block, block_count);
        let bias = simd.splat_f32(ROUNDING_BIAS);
        let mut prefetcher = *self.prefetcher;
        for (panel_offset, panel) in panels.lines.chunks(panels.panel_line_count as usize).enumerate() {
            for blocks in split_blocks(0..block_count, slice_block_count.saturating_mul(MAX_NARROW_SLICE_COUNT)) {
                let mut totals = [[simd.splat_i32(0); 2]; R];
                let (mut changed_bits, mut total_bias) = (simd.splat_i32(0), 0i32);
                for slice in split_blocks(blocks.clone(), slice_block_count) {
                    let dots = inputs.multiply(simd, panels, panel, slice, &mut prefetcher);
                    for row in 0..R {
                        for (total, dot) in totals[row].iter_mut().zip(dots[row]) {
                            let biased = simd.to_bits(simd.fma_f32(dot, simd.splat_f32(multipliers[row]), bias));
                            changed_bits = simd.or_i32(changed_bits, simd.xor_i32(biased, simd.to_bits(bias)));
                            *total = simd.add_i32(*total, biased);
                        }
                    }
                    total_bias = total_bias.wrapping_add(ROUNDING_BIAS.to_bits() as i32);
                }
                if !simd.is_zero(simd.and_i32(changed_bits, simd.splat_i32(SIGN_AND_EXPONENT_MASK))) {
                    self.run_wide(simd, panel_offset, blocks);
                    continue;
                }
                for row in 0..R {
                    // SAFETY: this thread owns the panel, and the reference ends with this iteration.
                    let sums = unsafe { self.output.get_sums(output_rows[row], self.first_panel + panel_offset) };
                    for (sums, total) in sums.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(totals[row]) {
                        simd.add_to_i64(simd.sub_i32(total, simd.splat_i32(total_bias)), sums);
                    }
                }
            }
        }
        *self.prefetcher = prefetcher;
    }
}

impl ReducedTile<'_> {
    #[cold]
    #[inline(never)]
    fn run_wide<S: Simd>(&self, simd: S, panel_offset: usize, blocks: Range<usize>) {
        simd.vectorize(
            #[inline(always)]
            || self.reduce_wide(simd, panel_offset, blocks),
        );
    }

    /// The general path, which defines the result. The product of two `f32` is exact in `f64`.
    #[inline(always)]
    fn reduce_wide<S: Simd>(&self, simd: S, panel_offset: usize, blocks: Range<usize>) {
        let ReducedJob { panels, slice_block_count, first_input_block, input_rows: rows, output_rows, multipliers } =
            self.job;
        let panel = panels.select(panel_offset..panel_offset + 1);
        let (outputs, prefetcher) = (&mut [PanelRow::default(); MAX_TILE_HEIGHT], &mut Prefetcher::default());
        for blocks in split_blocks(blocks, slice_block_count) {
            PanelProduct { panel, blocks, activations: self.input, rows, first_input_block, prefetcher, outputs }
                .compute(simd);
            for ((dots, &output_row), &multiplier) in outputs.iter().zip(output_rows).zip(multipliers) {
                // SAFETY: this thread owns the panel, and the reference ends with this iteration.
                let sums = unsafe { self.output.get_sums(output_row, self.first_panel + panel_offset) };
                let mut is_row_valid = true;
                for (sum, dot) in sums.iter_mut().zip(dots.0) {
                    let contribution = f64::from(dot) * f64::from(multiplier);
                    let is_valid = contribution.abs() < CONTRIBUTION_LIMIT;
                    let rounded =
                        (contribution + WIDE_ROUNDING_BIAS).to_bits().wrapping_sub(WIDE_ROUNDING_BIAS.to_bits());
                    *sum = sum.wrapping_add(if is_valid { rounded as i64 } else { 0 });
                    is_row_valid &= is_valid;
                }
                if !is_row_valid {
                    self.output.mark_failed(output_row);
                }
            }
        }
    }
}
