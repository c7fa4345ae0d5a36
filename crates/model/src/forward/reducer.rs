//! What the forward pass needs from the other ranks.

use caldera_system::{RowTasks, ThreadPool};

/// Called by a waiting thread with its index. It works for about a microsecond, and returns false if nothing is left.
pub type IdleTask<'a> = &'a (dyn Fn(usize) -> bool + Sync);

/// A whole reduction, or a part of the reduction of one of two concurrent lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReductionPart {
    Whole,
    Start {
        lane: usize,
    },
    /// Sends the next round.
    Advance {
        lane: usize,
    },
    Finish {
        lane: usize,
    },
}

impl ReductionPart {
    pub(super) fn is_starting(self) -> bool {
        matches!(self, Self::Whole | Self::Start { .. })
    }

    pub(super) fn is_finishing(self) -> bool {
        matches!(self, Self::Whole | Self::Finish { .. })
    }
}

/// Sums integer vectors over all ranks.
pub trait Reducer {
    type Error;

    /// Returns the number of sends in a row that the reduction of a lane with `sum_count` sums takes.
    fn get_round_count(&self, _sum_count: usize) -> usize {
        1
    }

    fn reduce_sums(
        &mut self,
        pool: &ThreadPool,
        part: ReductionPart,
        sums: &mut [i64],
        row_tasks: Option<RowTasks>,
        idle: IdleTask,
    ) -> Result<(), Self::Error>;
}

/// The reducer of a group with one rank, whose partial sums are already complete.
pub struct SingleRank;

impl Reducer for SingleRank {
    type Error = std::convert::Infallible;

    fn reduce_sums(
        &mut self,
        pool: &ThreadPool,
        _: ReductionPart,
        sums: &mut [i64],
        row_tasks: Option<RowTasks>,
        _: IdleTask,
    ) -> Result<(), Self::Error> {
        if let Some(row_tasks) = row_tasks {
            row_tasks.run_tasks(pool, sums);
        }
        Ok(())
    }
}
