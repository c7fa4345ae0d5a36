//! The ways to run the collectives of a step. All give the same results, and the leader compares them on real steps.
//! See journal/live-choices.md.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScheduleChoice {
    /// That of the cost model for each size.
    #[default]
    Predicted,
    /// `direct`.
    FewestRounds,
    /// The `scatter-N` with the most buckets.
    FewestBytes,
}

impl ScheduleChoice {
    /// Returns the index in the result of `generate_schedules`.
    pub(crate) fn get_schedule_index(self) -> Option<usize> {
        match self {
            Self::Predicted => None,
            Self::FewestRounds => Some(0),
            Self::FewestBytes => Some(1),
        }
    }
}

/// All ranks of a step must use equal choices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkChoices {
    pub schedule: ScheduleChoice,
    /// Whether a link carries one frame in each round, after the kernel. Otherwise the cost model counts the ranges.
    pub has_one_range: bool,
    /// Whether the driver thread serves all links. Otherwise they are divided among the threads.
    pub has_one_link_thread: bool,
    /// Whether a spinning thread keeps polling through the waits of a step, instead of blocking in the longer ones.
    pub has_long_spin: bool,
}

impl LinkChoices {
    /// Returns how many of `thread_count` threads serve links.
    pub(crate) fn count_link_threads(self, thread_count: usize) -> usize {
        if self.has_one_link_thread { 1 } else { thread_count }
    }
}
