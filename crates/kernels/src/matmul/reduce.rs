//! Products that are split by input row: each slice's contribution is rounded to an integer and added to the sums.
//!
//! Each thread runs all jobs, for its own output columns or output rows, so no two threads write the same sum.

use std::cell::RefCell;
use std::ops::Range;

use arrayvec::ArrayVec;
use caldera_system::{SharedSlice, ThreadPool};

use super::assert_readable;
use super::prefetch::{Prefetcher, prefetch_line};
use super::reduce_tile::{MAX_NARROW_SLICE_COUNT, NarrowSums, Output, ReducedJob, ReducedTile};
use super::schedule::{BATCH_JOB_COUNT, Piece, Workload, estimate_panel_cost, get_chunk_row_count, split_into_batches};
use super::tile::{get_tile_height, run_tile, split_into_tiles};
use crate::activations::{Activations, BLOCK_WIDTH};
use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::{Matrix, PANEL_WIDTH};
use crate::simd::{LANE_COUNT, Simd};

/// The size of a thread's buffer of 32-bit sums, which stays in the L2 cache.
const NARROW_BUFFER_BYTE_COUNT: usize = 256 << 10;
/// That buffer is used if a row occurs in at least this many jobs on average.
const MIN_BUFFERED_JOBS_PER_ROW: usize = 3;
/// How many rows ahead the 64-bit sums are prefetched when the buffer is added to them.
const FLUSH_PREFETCH_ROW_COUNT: usize = 4;
/// The weights that stay in the L1 cache while the tiles of rows pass over them, in lines.
const GROUP_LINE_COUNT: usize = 256;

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

#[derive(Default)]
struct ReducedPlan<'a> {
    jobs: ArrayVec<ReducedJob<'a>, BATCH_JOB_COUNT>,
    panel_count: usize,
    workload: Workload,
}

impl<'a> ReducedPlan<'a> {
    fn add_jobs(&mut self, jobs: Range<usize>, get_job: &dyn Fn(usize) -> ReducedProjection<'a>) {
        for ReducedProjection { matrix, slice_width, input_rows, input_column, output_rows, multipliers } in
            jobs.map(get_job)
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
                self.jobs.is_empty() || self.panel_count == layout.get_panel_count(),
                "output_count differs between jobs"
            );
            self.panel_count = layout.get_panel_count();
            let panels = matrix.get_panels();
            let cost = self.panel_count * estimate_panel_cost(panels, input_rows.len());
            self.workload.add_job(&[panels], output_rows, 4 * self.panel_count, cost);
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
        let share = self.workload.get_share(self.panel_count, thread_index, thread_count);
        for job in
            self.jobs.iter().filter(|job| !share.items.is_empty() && !share.select_rows(job.output_rows).is_empty())
        {
            visit(job.panels.select(share.items.clone()).get_bytes());
        }
    }

    /// Returns whether the jobs should add to a compact buffer of 32-bit sums, and provably cannot overflow it.
    ///
    /// With experts, each row occurs in several jobs, and the rows of 64-bit sums compete for the same cache sets.
    fn is_buffered(&self, input: &Activations) -> bool {
        thread_local!(static SLICE_COUNTS: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) });
        let total_row_count: usize = self.jobs.iter().map(|job| job.output_rows.len()).sum();
        total_row_count >= MIN_BUFFERED_JOBS_PER_ROW * self.workload.row_count
            && SLICE_COUNTS.with_borrow_mut(|slice_counts| {
                slice_counts.clear();
                slice_counts.resize(self.workload.row_count, 0);
                for job in &self.jobs {
                    let slice_count = (job.panels.block_count as usize).div_ceil(job.slice_block_count)
                        * input.list_part_offsets(job.panels.weight_type).len();
                    job.output_rows.iter().for_each(|&row| slice_counts[row as usize] += slice_count);
                }
                slice_counts.iter().all(|&count| count <= MAX_NARROW_SLICE_COUNT)
            })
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
    /// The jobs' multipliers are ignored.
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
    let (row_count, row_length) = (plan.workload.row_count, plan.panel_count * PANEL_WIDTH);
    if plan.jobs.is_empty() {
        return;
    }
    for job in &plan.jobs {
        assert_readable(input, job.panels, job.input_rows, job.first_input_block);
        assert_eq!(job.input_rows.len(), job.multipliers.len(), "input_rows and multipliers differ in length");
    }
    assert!(
        row_count * row_length <= sums.len() && row_count <= failures.len(),
        "{row_count} rows of {row_length} values exceed {} sums or {} failures",
        sums.len(),
        failures.len()
    );
    let output = Output { sums: SharedSlice::new(sums), failures: SharedSlice::new(failures), row_length };
    let (jobs, is_buffered) = (plan.jobs.as_slice(), plan.is_buffered(input));
    plan.workload.run_pieces(pool, plan.panel_count, move |piece| {
        let reducer = Reducer { input, jobs, output: &output, piece };
        if is_buffered {
            reducer.run_buffered(kernels, row_count);
        } else {
            reducer.run_jobs(kernels, reducer.piece.items.clone(), &mut [], 0);
        }
    });
}

/// The work on one piece, whose sums the calling thread owns.
struct Reducer<'a> {
    input: &'a Activations,
    jobs: &'a [ReducedJob<'a>],
    output: &'a Output<'a>,
    piece: Piece,
}

impl Reducer<'_> {
    fn run_buffered(&self, kernels: Kernels, row_count: usize) {
        // All elements are zero between calls.
        thread_local!(static NARROW_SUMS: RefCell<Vec<NarrowSums>> = const { RefCell::new(Vec::new()) });
        let stride = row_count | 1;
        let max_panel_count = (NARROW_BUFFER_BYTE_COUNT / size_of::<NarrowSums>() / row_count).max(1);
        NARROW_SUMS.with_borrow_mut(|narrow_sums| {
            for first_panel in self.piece.items.clone().step_by(max_panel_count) {
                let panels = first_panel..self.piece.items.end.min(first_panel + max_panel_count);
                narrow_sums.resize(narrow_sums.len().max(panels.len() * stride), NarrowSums::default());
                self.run_jobs(kernels, panels.clone(), narrow_sums, stride);
                let rows = self.piece.rows.clone().unwrap_or(0..row_count);
                dispatch!(kernels, |simd| self.flush_sums(simd, rows, panels, narrow_sums, stride));
            }
        });
    }

    /// Moves `narrow_sums` to the 64-bit sums.
    #[inline(always)]
    fn flush_sums<S: Simd>(
        &self,
        simd: S,
        rows: Range<usize>,
        panels: Range<usize>,
        narrow_sums: &mut [NarrowSums],
        stride: usize,
    ) {
        let prefetch_distance = FLUSH_PREFETCH_ROW_COUNT * self.output.row_length * size_of::<i64>();
        for row in rows.clone() {
            for (panel_offset, panel_index) in panels.clone().enumerate() {
                // SAFETY: this thread owns the piece, and the reference ends with this iteration.
                let sums = unsafe { self.output.get_sums(row as u32, panel_index) };
                if row + FLUSH_PREFETCH_ROW_COUNT < rows.end {
                    sums.chunks(8).for_each(|line| prefetch_line(line.as_ptr().addr() + prefetch_distance));
                }
                let totals = std::mem::take(&mut narrow_sums[panel_offset * stride + row]);
                for (sums, total) in sums.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(&totals.0) {
                    simd.add_to_i64(simd.load_bytes(bytemuck::cast_slice(total)), sums);
                }
            }
        }
    }

    /// Runs all jobs for `panels`. If `narrow_sums` is not empty, it has `narrow_stride` rows for each of them.
    fn run_jobs(&self, kernels: Kernels, panels: Range<usize>, narrow_sums: &mut [NarrowSums], narrow_stride: usize) {
        dispatch!(kernels, |simd| {
            for job_index in 0..self.jobs.len() {
                self.run_job(simd, job_index, panels.clone(), narrow_sums, narrow_stride);
            }
        });
    }

    #[inline(always)]
    fn run_job<S: Simd>(
        &self,
        simd: S,
        job_index: usize,
        panels: Range<usize>,
        narrow_sums: &mut [NarrowSums],
        narrow_stride: usize,
    ) {
        let Self { input, jobs, output, .. } = *self;
        let job = &jobs[job_index];
        let (rows, height) = (self.piece.select_rows(job.output_rows), get_tile_height::<S>(job.panels));
        let group_length = (GROUP_LINE_COUNT / job.panels.panel_line_count as usize).max(1);
        let chunk_row_count = get_chunk_row_count(job.panels, rows.len()).max(1);
        let part_offsets = input.list_part_offsets(job.panels.weight_type);
        for chunk_start in rows.clone().step_by(chunk_row_count) {
            let chunk = job.select_rows(chunk_start..rows.end.min(chunk_start + chunk_row_count));
            let pass_count = chunk.input_rows.len().div_ceil(height) * part_offsets.len();
            for first_panel in panels.clone().step_by(group_length) {
                let end_panel = panels.end.min(first_panel + group_length);
                let group = job.panels.select(first_panel..end_panel);
                let next = if end_panel < panels.end {
                    Some(job.panels.select(end_panel..panels.end))
                } else if chunk_start + chunk_row_count < rows.end {
                    Some(job.panels.select(panels.clone()))
                } else {
                    jobs.get(job_index + 1).map(|next| next.panels.select(panels.clone()))
                };
                let prefetcher = &mut Prefetcher::new(group, pass_count, next.filter(|_| self.piece.is_prefetching));
                let narrow_sums = &mut narrow_sums[(first_panel - panels.start) * narrow_stride..];
                for part_offset in part_offsets.clone() {
                    let first_input_block = job.first_input_block + part_offset;
                    for tile in split_into_tiles(chunk.input_rows.len(), height) {
                        let job = ReducedJob { panels: group, first_input_block, ..chunk.select_rows(tile.clone()) };
                        let mut kernel =
                            ReducedTile { job, first_panel, input, output, prefetcher, narrow_sums, narrow_stride };
                        run_tile(simd, group.weight_type, tile.len(), &mut kernel);
                    }
                }
            }
        }
    }
}
