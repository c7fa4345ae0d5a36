//! Work that the threads of a pool do on their own rows, directly before and after a reduction.

use std::ops::Range;

use crate::{ThreadPool, split_evenly};

/// Called with a thread index and the values of that thread's rows.
pub type RowTask<'a> = &'a (dyn Fn(usize, &mut [i64]) + Sync);

/// Returns the rows of thread `thread_index`. Rows are split in pairs, which fill the tiles of the matrix kernels.
#[inline]
pub fn split_rows(row_count: usize, thread_count: usize, thread_index: usize) -> Range<usize> {
    let pairs = split_evenly(row_count.div_ceil(2), thread_count, thread_index);
    row_count.min(2 * pairs.start)..row_count.min(2 * pairs.end)
}

/// Each thread has the rows that `split_rows` gives it. A reducer may run both tasks inside its own fork-join.
#[derive(Clone, Copy)]
pub struct RowTasks<'a> {
    pub row_length: usize,
    /// Completes this rank's partial sums.
    pub produce: Option<RowTask<'a>>,
    /// Receives the complete sums.
    pub consume: Option<RowTask<'a>>,
}

impl RowTasks<'_> {
    /// Returns the indexes of the values of thread `thread_index`.
    #[inline]
    pub fn get_value_range(&self, value_count: usize, thread_count: usize, thread_index: usize) -> Range<usize> {
        let rows = split_rows(value_count / self.row_length, thread_count, thread_index);
        rows.start * self.row_length..rows.end * self.row_length
    }

    /// Runs both tasks in one fork-join, for a reduction that leaves `values` unchanged.
    pub fn run_tasks(&self, pool: &ThreadPool, mut values: &mut [i64]) {
        let (value_count, thread_count) = (values.len(), pool.get_thread_count());
        let parts = (0..thread_count)
            .map_while(|index| values.split_off_mut(..self.get_value_range(value_count, thread_count, index).len()));
        pool.run_with(parts, |thread_index, part| {
            [self.produce, self.consume].into_iter().flatten().for_each(|task| task(thread_index, part));
        });
    }
}
