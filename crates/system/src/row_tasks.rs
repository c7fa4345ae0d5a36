//! Work that the threads of a pool do on their own rows, directly before and after a reduction.

use std::ops::Range;

use crate::ThreadPool;

/// Called with a thread index and the values of that thread's rows.
pub type RowTask<'a> = &'a (dyn Fn(usize, &mut [i64]) + Sync);

/// A reducer may run both tasks inside its own fork-join.
#[derive(Clone, Copy)]
pub struct RowTasks<'a> {
    pub row_length: usize,
    /// Thread `i` has the rows from element `i` to element `i + 1`.
    pub row_bounds: &'a [usize],
    /// Completes this rank's partial sums.
    pub produce: Option<RowTask<'a>>,
    /// Receives the complete sums.
    pub consume: Option<RowTask<'a>>,
}

impl RowTasks<'_> {
    /// Returns whether `row_bounds` partitions `value_count` values among `thread_count` threads.
    pub fn covers_values(&self, value_count: usize, thread_count: usize) -> bool {
        self.row_bounds.len() == thread_count + 1
            && self.row_bounds.is_sorted()
            && self.row_bounds[0] == 0
            && self.row_bounds[thread_count].checked_mul(self.row_length) == Some(value_count)
    }

    /// Returns the indexes of the values of thread `thread_index`.
    #[inline]
    pub fn get_value_range(&self, thread_index: usize) -> Range<usize> {
        self.row_bounds[thread_index] * self.row_length..self.row_bounds[thread_index + 1] * self.row_length
    }

    /// Runs both tasks in one fork-join, for a reduction that leaves `values` unchanged.
    pub fn run_tasks(&self, pool: &ThreadPool, mut values: &mut [i64]) {
        let parts =
            (0..pool.get_thread_count()).map_while(|index| values.split_off_mut(..self.get_value_range(index).len()));
        pool.run_with(parts, |thread_index, part| {
            [self.produce, self.consume].into_iter().flatten().for_each(|task| task(thread_index, part));
        });
    }
}
