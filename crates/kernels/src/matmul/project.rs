//! Products that are split by output column: plain and gated.

use std::cell::RefCell;

use caldera_system::{SharedSlice, ThreadPool, split_evenly};

use super::assert_readable;
use super::chain::ChainedSplit;
use super::column_plan::{ColumnJob, ColumnPlan};
use super::column_task::multiply_tasks;
use super::tile::PanelRow;
use crate::activations::Activations;
use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::{Matrix, PANEL_WIDTH};
use crate::simd::Simd;
use crate::vector_math::compute_exp;

/// For each `row` in `rows`, `output[row][output_column..]` becomes the product of `matrix` and input row `row`.
#[derive(Clone, Copy)]
pub struct Projection<'a> {
    pub matrix: &'a Matrix,
    pub rows: &'a [u32],
    pub output_column: usize,
}

/// Output row `first_output_row + i` becomes `silu(gate * x) * (up * x)`, where `x` is input row `rows[i]`.
#[derive(Clone, Copy)]
pub struct GatedProjection<'a> {
    pub gate: &'a Matrix,
    pub up: &'a Matrix,
    pub rows: &'a [u32],
    pub first_output_row: usize,
}

impl<'a> Projection<'a> {
    fn into_job(self) -> ([&'a Matrix; 1], &'a [u32], usize) {
        ([self.matrix], self.rows, self.output_column)
    }
}

impl<'a> GatedProjection<'a> {
    fn into_job(self) -> ([&'a Matrix; 2], &'a [u32], usize) {
        ([self.gate, self.up], self.rows, self.first_output_row)
    }
}

impl Kernels {
    /// Runs the jobs `get_job(0..job_count)`. `output` has rows of `output_stride` values.
    ///
    /// Panics if a job is out of bounds, if two outputs overlap, or if `input` lacks the form that a matrix reads.
    pub fn project<'a>(
        self,
        pool: &ThreadPool,
        input: &Activations,
        job_count: usize,
        get_job: impl Fn(usize) -> Projection<'a>,
        output: &mut [f32],
        output_stride: usize,
    ) {
        let plan = ColumnPlan::new(job_count, &|index| get_job(index).into_job(), pool.get_thread_count());
        run_projections(self, pool, input, &plan, output, output_stride);
    }

    /// Runs the jobs `get_job(0..job_count)`. A job writes the first `gate.output_count` columns of its output rows,
    /// padded with zeros to a multiple of 32. Panics like `project`.
    pub fn project_gated<'a>(
        self,
        pool: &ThreadPool,
        input: &Activations,
        job_count: usize,
        get_job: impl Fn(usize) -> GatedProjection<'a>,
        output: &mut Activations,
    ) {
        self.project_cached_gated(pool, input, (job_count, get_job), 0, f32::INFINITY, output);
    }

    /// Like `project_gated`, but each thread starts with its `visit_cached_bytes` of the first `cached_job_count` jobs.
    /// The gate product is limited to at most `gate_limit`, and the up product to that magnitude.
    pub fn project_cached_gated<'a>(
        self,
        pool: &ThreadPool,
        input: &Activations,
        (job_count, get_job): (usize, impl Fn(usize) -> GatedProjection<'a>),
        cached_job_count: usize,
        gate_limit: f32,
        output: &mut Activations,
    ) {
        let plan = ColumnPlan::new(job_count, &|index| get_job(index).into_job(), pool.get_thread_count());
        let cached_bounds = plan.split_leading_jobs(cached_job_count, pool.get_thread_count());
        run_gated_projections(self, pool, input, &plan, &cached_bounds, gate_limit, output);
    }

    /// Visits the part of `matrices`, which are gate and up of each cached job, that thread `thread_index` reads in
    /// `project_cached_gated`. It does not depend on the jobs' rows, so a thread can load it before those are known.
    pub fn visit_cached_bytes<'a>(
        self,
        matrices: impl Iterator<Item = [&'a Matrix; 2]> + Clone,
        thread_index: usize,
        thread_count: usize,
        mut visit: impl FnMut(&'a [u8]),
    ) {
        let panels =
            matrices.flat_map(|pair| (0..pair[0].get_layout().get_panel_count()).map(move |index| (pair, index)));
        let part = split_evenly(panels.clone().count(), thread_count, thread_index);
        for (pair, index) in panels.skip(part.start).take(part.len()) {
            pair.into_iter().for_each(|matrix| visit(matrix.get_panels().select(index..index + 1).get_bytes()));
        }
    }

    /// Visits the weights that thread `thread_index` reads in `project` with the same jobs, in order.
    pub fn visit_projection_bytes<'a>(
        self,
        job_count: usize,
        get_job: impl Fn(usize) -> Projection<'a>,
        thread_index: usize,
        thread_count: usize,
        mut visit: impl FnMut(&'a [u8]),
    ) {
        let plan = ColumnPlan::new(job_count, &|index| get_job(index).into_job(), thread_count);
        match ChainedSplit::new(self, &plan, thread_count) {
            Some(split) => split.visit_bytes(thread_index, &mut visit),
            None => plan.visit_bytes(thread_index, thread_count, &mut visit),
        }
    }

    /// Visits the weights that thread `thread_index` reads in `project_gated` with the same jobs, in order.
    pub fn visit_gated_bytes<'a>(
        self,
        job_count: usize,
        get_job: impl Fn(usize) -> GatedProjection<'a>,
        thread_index: usize,
        thread_count: usize,
        mut visit: impl FnMut(&'a [u8]),
    ) {
        let plan = ColumnPlan::new(job_count, &|index| get_job(index).into_job(), thread_count);
        plan.visit_bytes(thread_index, thread_count, &mut visit);
    }
}

fn run_projections(
    kernels: Kernels,
    pool: &ThreadPool,
    input: &Activations,
    plan: &ColumnPlan<'_, 1>,
    output: &mut [f32],
    stride: usize,
) {
    let get_columns = |job: &ColumnJob<'_, 1>| job.output_offset..job.output_offset + job.output_count;
    for (job_index, job) in plan.jobs.iter().enumerate() {
        let last_row = assert_readable(input, job.matrices[0], job.rows, 0);
        let columns = get_columns(job);
        assert!(
            columns.start <= stride && columns.end <= stride && last_row * stride + columns.end <= output.len(),
            "row {last_row}, columns {columns:?} is outside an output of {} values with output_stride {stride}",
            output.len()
        );
        let mut neighbors = plan.jobs[..job_index]
            .iter()
            .filter(|other| get_columns(other).start < columns.end && columns.start < get_columns(other).end)
            .peekable();
        if neighbors.peek().is_some() || !job.rows.is_sorted_by(|left, right| left < right) {
            let other_rows = neighbors.flat_map(|other| other.rows).map(|&row| row as usize);
            assert_distinct_rows(input.get_row_capacity(), job.rows.iter().map(|&row| row as usize), other_rows);
        }
    }
    let output = SharedSlice::new(output);
    let store = move |job: &ColumnJob<'_, 1>, panel_index: usize, index: usize, values: &PanelRow| {
        let first_column = panel_index * PANEL_WIDTH;
        let start = job.rows[index] as usize * stride + job.output_offset + first_column;
        let width = PANEL_WIDTH.min(job.output_count - first_column);
        // SAFETY: the outputs of the jobs' rows are disjoint, and each panel of each row is stored exactly once.
        let target = unsafe { output.get_mut(start..start + width) };
        match <&mut [f32; PANEL_WIDTH]>::try_from(&mut *target) {
            Ok(target) => *target = values.0,
            Err(_) => target.copy_from_slice(&values.0[..width]),
        }
    };
    if let Some(split) = ChainedSplit::new(kernels, plan, pool.get_thread_count()) {
        return split.multiply_jobs(kernels, pool, input, store);
    }
    let jobs = plan.jobs.as_slice();
    plan.workload.run_pieces(pool, plan.workload.cost, plan.unit_count, move |piece| {
        dispatch!(kernels, |simd| multiply_tasks(
            simd,
            input,
            jobs,
            piece,
            #[inline(always)]
            |task, index, [values]| store(task.job, task.panel_index, index, values)
        ));
    });
}

fn run_gated_projections(
    kernels: Kernels,
    pool: &ThreadPool,
    input: &Activations,
    plan: &ColumnPlan<'_, 2>,
    cached_bounds: &[usize],
    gate_limit: f32,
    output: &mut Activations,
) {
    let get_rows = |job: &ColumnJob<'_, 2>| job.output_offset..job.output_offset.saturating_add(job.rows.len());
    for job in &plan.jobs {
        for panels in job.matrices {
            assert_readable(input, panels, job.rows, 0);
        }
        assert!(
            get_rows(job).end <= output.get_row_capacity() && job.output_count <= output.get_width(),
            "rows {:?} of {} values are outside the output",
            get_rows(job),
            job.output_count
        );
    }
    if !plan.jobs.is_sorted_by(|left, right| get_rows(left).end <= right.output_offset) {
        assert_distinct_rows(output.get_row_capacity(), plan.jobs.iter().flat_map(get_rows), std::iter::empty());
    }
    let writer = output.get_writer();
    let jobs = plan.jobs.as_slice();
    plan.workload.run_pieces_after_cached(pool, cached_bounds, plan.workload.cost, plan.unit_count, move |piece| {
        dispatch!(kernels, |simd| multiply_tasks(
            simd,
            input,
            jobs,
            piece,
            #[inline(always)]
            |task, index, [gate, up]| {
                let (gate, up) = (gate.load(simd), up.load(simd));
                let values =
                    [apply_gate(simd, gate[0], up[0], gate_limit), apply_gate(simd, gate[1], up[1], gate_limit)];
                let row = task.job.output_offset + task.job.first_row_index + index;
                // SAFETY: the jobs' output rows are disjoint, and each panel of each row is in exactly one task.
                unsafe { writer.write_block(simd, row, task.panel_index, values) };
            }
        ));
    });
}

/// Returns `silu(min(gate, limit)) * clamp(up, -limit, limit)`. A NaN remains.
#[inline(always)]
pub(crate) fn apply_gate<S: Simd>(simd: S, gate: S::F32, up: S::F32, limit: f32) -> S::F32 {
    let gate = simd.min_f32(simd.splat_f32(limit), gate);
    let up = simd.max_f32(simd.splat_f32(-limit), simd.min_f32(simd.splat_f32(limit), up));
    let denominator = simd.add_f32(simd.splat_f32(1.0), compute_exp(simd, simd.sub_f32(simd.splat_f32(0.0), gate)));
    simd.mul_f32(simd.div_f32(gate, denominator), up)
}

/// Panics if a row occurs twice in `rows`, or in both `rows` and `other_rows`.
fn assert_distinct_rows(
    row_capacity: usize,
    rows: impl Iterator<Item = usize>,
    mut other_rows: impl Iterator<Item = usize>,
) {
    thread_local!(static IS_ROW_USED: RefCell<Vec<bool>> = const { RefCell::new(Vec::new()) });
    IS_ROW_USED.with_borrow_mut(|is_used| {
        is_used.clear();
        is_used.resize(row_capacity, false);
        let duplicate = { rows }.find(|&row| std::mem::replace(&mut is_used[row], true));
        if let Some(row) = duplicate.or_else(|| other_rows.find(|&row| is_used[row])) {
            panic!("the outputs of row {row} overlap");
        }
    });
}
