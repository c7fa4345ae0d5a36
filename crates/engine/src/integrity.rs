//! What a rank does about memory errors. See `journal/memory-errors.md`.
//!
//! A rank that has read damaged data ends the epoch instead of reporting its step. The leader then releases no token of
//! that step and seals none of its KV. Before the next epoch, the rank reads damaged weights again and forgets damaged KV
//! pages, which the group recovers like those of a restarted node.
//!
//! A mismatch of reduced sums has no known rank. For `REPEAT_WINDOW` after one, every rank verifies its own sums before each
//! reduction, so a rank whose sums fail again is treated like one with damaged weights. Frames then have digests too, so
//! a fault in a link's buffers disables that cable.

use std::collections::HashSet;
use std::time::Duration;

use caldera_model::{ModelError, WeightLocation};

use crate::protocol::PageId;

/// The leader has all ranks scrub at once, so their delays overlap.
pub const SCRUB_INTERVAL_NS: u64 = 2_000_000_000;
/// What one scrub reads of the weights, and of the KV.
const IDLE_SCRUB_BYTE_COUNT: usize = 64 << 20;
const BUSY_SCRUB_BYTE_COUNT: usize = 8 << 20;
/// A pass over a small model takes this many scrubs.
const MIN_PASS_SCRUB_COUNT: usize = 10;

/// This many errors at one location, or in consecutive steps, are a permanent fault. The request service needs 7 epochs
/// without progress to fail a request, so the node leaves before a request is blamed.
const MAX_REPEAT_COUNT: usize = 3;
pub const REPEAT_WINDOW: Duration = Duration::from_secs(3600);

/// Returns how much one scrub reads of data that has `total_byte_count` bytes.
pub fn get_scrub_byte_count(total_byte_count: usize, is_idle: bool) -> usize {
    let max_byte_count = if is_idle { IDLE_SCRUB_BYTE_COUNT } else { BUSY_SCRUB_BYTE_COUNT };
    total_byte_count.div_ceil(MIN_PASS_SCRUB_COUNT).min(max_byte_count)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ErrorLocation {
    Weights(WeightLocation),
    KvPage(PageId),
    PartialSums,
    ImageEncoder,
    /// The mismatch was transient, or in data that lasts only for a batch.
    Unknown,
}

impl std::fmt::Display for ErrorLocation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Weights(location) => location.fmt(formatter),
            Self::KvPage(page) => write!(formatter, "KV page {page}"),
            Self::PartialSums => formatter.write_str("the partial sums"),
            Self::ImageEncoder => formatter.write_str("the image encoder"),
            Self::Unknown => formatter.write_str("an unknown location"),
        }
    }
}

/// Why a rank cannot compute any more.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RepairError {
    #[error("{MAX_REPEAT_COUNT} memory errors within an hour in {0}")]
    RepeatedLocation(ErrorLocation),
    #[error("memory errors in {MAX_REPEAT_COUNT} consecutive steps")]
    ConsecutiveSteps,
    #[error("cannot read damaged weights from the model again: {0}")]
    Model(String),
}

impl From<ModelError> for RepairError {
    fn from(error: ModelError) -> Self {
        Self::Model(error.to_string())
    }
}

/// Distinguishes a permanent fault from independent errors.
#[derive(Default)]
pub struct ErrorHistory {
    /// The time and the locations of each repair within `REPEAT_WINDOW`.
    repairs: Vec<(Duration, HashSet<ErrorLocation>)>,
    /// The count of completed steps at the last failed one, and the number of failed steps with that count.
    step_count: u64,
    failed_step_count: usize,
}

impl ErrorHistory {
    /// `step_count` is the count of the rank's completed steps.
    pub fn record_failed_step(&mut self, step_count: u64) {
        if std::mem::replace(&mut self.step_count, step_count) != step_count {
            self.failed_step_count = 0;
        }
        self.failed_step_count += 1;
    }

    pub fn record_repair(&mut self, locations: &[ErrorLocation], now: Duration) -> Result<(), RepairError> {
        self.repairs.retain(|(time, _)| now - *time < REPEAT_WINDOW);
        self.repairs.push((now, locations.iter().copied().collect()));
        let count_repairs =
            |location| self.repairs.iter().filter(|(_, locations)| locations.contains(location)).count();
        match locations.iter().find(|&location| count_repairs(location) >= MAX_REPEAT_COUNT) {
            Some(&location) => Err(RepairError::RepeatedLocation(location)),
            None if self.failed_step_count >= MAX_REPEAT_COUNT => Err(RepairError::ConsecutiveSteps),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ErrorLocation::KvPage;
    use super::*;

    #[test]
    fn location_is_faulty_after_three_errors_within_an_hour() {
        let mut history = ErrorHistory::default();
        let results = [(0, 1), (10, 1), (20, 2), (3605, 1), (3606, 1)]
            .map(|(time_s, page)| history.record_repair(&[KvPage(page)], Duration::from_secs(time_s)).err());
        assert_eq!(results, [None, None, None, None, Some(RepairError::RepeatedLocation(KvPage(1)))]);
    }

    #[test]
    fn memory_is_faulty_after_three_failed_steps_without_a_completed_one() {
        let mut history = ErrorHistory::default();
        let results = [(0, 5), (1, 5), (2, 6), (3, 6), (4, 6)].map(|(page, step_count)| {
            history.record_failed_step(step_count);
            history.record_repair(&[KvPage(page)], Duration::ZERO).err()
        });
        assert_eq!(results, [None, None, None, None, Some(RepairError::ConsecutiveSteps)]);
    }
}
