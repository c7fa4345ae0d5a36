//! The work list of a product that is split by output column.
//!
//! Work is ordered by job, then chunk of rows, then panel, then *unit* of rows. Each unit occupies an interval
//! of one cost axis, so any interval of that axis names a set of units, and a thread can get part of a panel's rows.

use std::ops::Range;

use caldera_system::split_evenly;

use super::schedule::{JobSizes, Piece, estimate_panel_cost, get_chunk_row_count};
use crate::matrix::{Matrix, PANEL_WIDTH, Panels};

/// The most rows of a task.
pub(super) const MAX_TASK_ROW_COUNT: usize = 48;

/// `N` matrices of equal shape that multiply the same rows.
pub(super) struct ColumnJob<'a, const N: usize> {
    pub(super) matrices: [Panels<'a>; N],
    pub(super) rows: &'a [u32],
    pub(super) output_count: usize,
    /// The first output column or row.
    pub(super) output_offset: usize,
    /// The index of `rows[0]` in the rows of the caller's job.
    pub(super) first_row_index: usize,
    unit_row_count: u32,
    unit_count: u32,
    chunk_unit_count: u32,
    unit_cost: usize,
    pub(super) start_cost: usize,
}

impl<const N: usize> ColumnJob<'_, N> {
    pub(super) fn get_panel_count(&self) -> usize {
        self.output_count.div_ceil(PANEL_WIDTH)
    }

    pub(super) fn get_panel_cost(&self) -> usize {
        self.unit_cost * self.unit_count as usize
    }
}

/// One panel of each matrix of a job, and some of the job's rows.
pub(super) struct Task<'p, 'a, const N: usize> {
    pub(super) job: &'p ColumnJob<'a, N>,
    pub(super) panel_index: usize,
    /// Indexes into `job.rows`.
    pub(super) rows: Range<usize>,
    end_cost: usize,
}

impl<'a, const N: usize> Task<'_, 'a, N> {
    #[inline(always)]
    pub(super) fn get_panel(&self, matrix_index: usize) -> Panels<'a> {
        self.job.matrices[matrix_index].select(self.panel_index..self.panel_index + 1)
    }
}

#[derive(Default)]
pub(super) struct ColumnPlan<'a, const N: usize> {
    pub(super) jobs: Vec<ColumnJob<'a, N>>,
    pub(super) workload: JobSizes,
    pub(super) unit_count: usize,
    /// Whether a unit is a few rows instead of a whole chunk.
    has_small_units: bool,
}

impl<'a, const N: usize> ColumnPlan<'a, N> {
    /// Each job is its matrices, its rows and its first output column or row.
    pub(super) fn new(
        job_count: usize,
        get_job: &dyn Fn(usize) -> ([&'a Matrix; N], &'a [u32], usize),
        thread_count: usize,
    ) -> Self {
        let jobs = (0..job_count).map(get_job);
        // Threads that divide the rows of a panel each read its weights, and have lower tiles.
        let mut panel_count = 0;
        let has_small_units = jobs.clone().all(|(matrices, ..)| {
            panel_count += matrices[0].get_layout().get_panel_count();
            panel_count < thread_count
        });
        let mut plan = Self { jobs: Vec::with_capacity(job_count), has_small_units, ..Self::default() };
        jobs.for_each(|(matrices, rows, output_offset)| plan.add_job(matrices, rows, output_offset));
        plan
    }

    fn add_job(&mut self, matrices: [&'a Matrix; N], rows: &'a [u32], output_offset: usize) {
        let get_shape = |matrix: &Matrix| (matrix.get_layout().output_count, matrix.get_layout().input_count);
        let (output_count, input_count) = get_shape(matrices[0]);
        assert!(
            matrices.iter().all(|matrix| get_shape(matrix) == (output_count, input_count)),
            "shapes differ: {matrices:?}"
        );
        if !rows.is_empty() && output_count > 0 {
            self.push_job(matrices.map(Matrix::get_panels), rows, 0, output_count, output_offset);
        }
    }

    /// Adds the rows of `jobs` that belong to `piece`.
    pub(super) fn add_selected_rows(&mut self, jobs: &[ColumnJob<'a, N>], piece: &Piece) {
        for job in jobs {
            let indexes = piece.select_rows(job.rows);
            if !indexes.is_empty() {
                self.push_job(
                    job.matrices,
                    &job.rows[indexes.clone()],
                    indexes.start,
                    job.output_count,
                    job.output_offset,
                );
            }
        }
    }

    fn push_job(
        &mut self,
        matrices: [Panels<'a>; N],
        rows: &'a [u32],
        first_row_index: usize,
        output_count: usize,
        output_offset: usize,
    ) {
        let chunk_row_count = get_chunk_row_count(matrices[0], rows.len(), MAX_TASK_ROW_COUNT);
        let small_unit_row_count = if matrices[0].weight_type.is_quantized() { 4 } else { 8 };
        let unit_row_count = if self.has_small_units { small_unit_row_count } else { chunk_row_count };
        let unit_count = rows.len().div_ceil(unit_row_count);
        let panel_cost: usize = matrices.iter().map(|&panels| estimate_panel_cost(panels, rows.len())).sum();
        let job = ColumnJob {
            matrices,
            rows,
            output_count,
            output_offset,
            first_row_index,
            unit_row_count: unit_row_count as u32,
            unit_count: unit_count as u32,
            chunk_unit_count: (chunk_row_count / unit_row_count) as u32,
            unit_cost: panel_cost / unit_count + 1,
            start_cost: self.workload.cost,
        };
        let panel_count = job.get_panel_count();
        self.workload.add_job(&matrices, rows, 2 * panel_count, job.unit_cost * unit_count * panel_count);
        self.unit_count += unit_count * panel_count;
        self.jobs.push(job);
    }

    /// Divides the panels of the first `job_count` jobs evenly, and returns the cost at which each thread's part starts,
    /// followed by the end of the last. For a job with several chunks of rows, a part has other panels of equal cost.
    pub(super) fn split_leading_jobs(&self, job_count: usize, thread_count: usize) -> Vec<usize> {
        let mut jobs = &self.jobs[..job_count.min(self.jobs.len())];
        let (panel_count, mut first_panel) = (jobs.iter().map(ColumnJob::get_panel_count).sum(), 0);
        let locate_part = |thread_index: usize| {
            let panel_index = split_evenly(panel_count, thread_count, thread_index).start;
            while panel_index > first_panel + jobs.first()?.get_panel_count() {
                first_panel += jobs.split_off_first()?.get_panel_count();
            }
            Some(jobs[0].start_cost + (panel_index - first_panel) * jobs[0].get_panel_cost())
        };
        (0..=thread_count).map_while(locate_part).collect()
    }

    /// Visits the weights of the share of thread `thread_index`, in the order in which it reads them.
    pub(super) fn visit_bytes(&self, thread_index: usize, thread_count: usize, visit: &mut dyn FnMut(&'a [u8])) {
        let share = self.workload.get_share(self.workload.cost, thread_index, thread_count);
        TaskList(&self.jobs).visit_tasks(share.items.clone(), share.share_end, |task, _| {
            if !share.select_rows(&task.job.rows[task.rows.clone()]).is_empty() {
                (0..N).for_each(|matrix_index| visit(task.get_panel(matrix_index).get_bytes()));
            }
        });
    }
}

/// The jobs of a `ColumnPlan`.
#[derive(Clone, Copy)]
pub(super) struct TaskList<'p, 'a, const N: usize>(pub(super) &'p [ColumnJob<'a, N>]);

impl<'a, const N: usize> TaskList<'_, 'a, N> {
    /// Returns the units that start in `costs`, as far as they belong to the same task as the first of them.
    fn find_task(&self, first_job_index: &mut usize, costs: Range<usize>) -> Option<Task<'_, 'a, N>> {
        loop {
            let job = self.0.get(*first_job_index)?;
            let (unit_count, chunk_unit_count) = (job.unit_count as usize, job.chunk_unit_count as usize);
            let get_position = |cost: usize| cost.saturating_sub(job.start_cost).div_ceil(job.unit_cost);
            let (position, end_position) = (get_position(costs.start), get_position(costs.end));
            if position >= unit_count * job.get_panel_count() {
                *first_job_index += 1;
                continue;
            }
            if position >= end_position {
                return None;
            }
            let chunk_start = position / (chunk_unit_count * job.get_panel_count()) * chunk_unit_count;
            let chunk_length = chunk_unit_count.min(unit_count - chunk_start);
            let position_in_chunk = position - chunk_start * job.get_panel_count();
            let (panel_index, unit_in_chunk) = (position_in_chunk / chunk_length, position_in_chunk % chunk_length);
            let length = (chunk_length - unit_in_chunk).min(end_position - position);
            let get_row = |unit: usize| ((chunk_start + unit) * job.unit_row_count as usize).min(job.rows.len());
            let rows = get_row(unit_in_chunk)..get_row(unit_in_chunk + length);
            return Some(Task {
                job,
                panel_index,
                rows,
                end_cost: job.start_cost + (position + length) * job.unit_cost,
            });
        }
    }

    /// Calls `visit(task, next_task)` for the units that start in `costs`. The next task may extend to `share_end`.
    #[inline(always)]
    pub(super) fn visit_tasks(
        &self,
        costs: Range<usize>,
        share_end: usize,
        mut visit: impl FnMut(&Task<'_, 'a, N>, Option<&Task<'_, 'a, N>>),
    ) {
        let mut job_index = self.0.partition_point(|job| job.start_cost <= costs.start).saturating_sub(1);
        let mut current = self.find_task(&mut job_index, costs.clone());
        while let Some(task) = current {
            let is_last = task.end_cost >= costs.end;
            let next = self.find_task(&mut job_index, task.end_cost..if is_last { share_end } else { costs.end });
            visit(&task, next.as_ref());
            current = next.filter(|_| !is_last);
        }
    }
}
