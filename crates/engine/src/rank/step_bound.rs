//! Bounds the time between two all-reduces from the previous step, to distinguish long computations from endless loops.
//!
//! A step's time is a sum of terms that are each proportional to one of its sizes. So it exceeds the previous step's time
//! by at most the largest ratio of their sizes, whatever the model and the hardware.

use crate::plan::StepPlan;

/// The longest part of a step, usually the output head, is assumed to take no longer than this many layers.
const MAX_PART_LAYER_COUNT: f64 = 8.0;

/// Rows, sampled rows, pairs of a row and a context token, and context tokens.
type StepSizes = [usize; 4];

#[derive(Default)]
pub struct StepBound {
    /// The last completed step, with its duration in nanoseconds.
    previous: Option<(StepSizes, u64)>,
    sizes: StepSizes,
    start_ns: u64,
}

impl StepBound {
    /// Returns the bound in nanoseconds, or `None` until a step has completed.
    pub fn start_step(&mut self, plan: &StepPlan, layer_count: usize, now_ns: u64) -> Option<u64> {
        (self.sizes, self.start_ns) = (StepSizes::default(), now_ns);
        for segment in &plan.segments {
            let (row_count, sampled_count) = (segment.token_ids.len(), segment.sampling.len());
            let context_length = segment.first_position + row_count;
            let sizes = [row_count, sampled_count, row_count * context_length, context_length];
            self.sizes.iter_mut().zip(sizes).for_each(|(sum, size)| *sum += size);
        }
        let (previous_sizes, previous_ns) = self.previous?;
        let ratios =
            self.sizes.iter().zip(previous_sizes).map(|(&size, previous)| size as f64 / previous.max(1) as f64);
        let part_share = (MAX_PART_LAYER_COUNT / layer_count as f64).min(1.0);
        Some((previous_ns as f64 * ratios.fold(1.0, f64::max) * part_share) as u64)
    }

    pub fn finish_step(&mut self, now_ns: u64) {
        self.previous = Some((self.sizes, now_ns - self.start_ns));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::PlannedSegment;

    fn create_plan(first_position: usize, row_count: usize) -> StepPlan {
        let segment = PlannedSegment { token_ids: vec![0; row_count], first_position, ..PlannedSegment::default() };
        StepPlan { segments: vec![segment], ..StepPlan::default() }
    }

    #[test]
    fn bound_follows_the_size_that_grew_most() {
        let mut bound = StepBound::default();
        assert_eq!(bound.start_step(&create_plan(96, 4), 2, 0), None);
        bound.finish_step(1000);
        assert_eq!(bound.start_step(&create_plan(0, 1), 2, 1000), Some(1000));
        assert_eq!(bound.start_step(&create_plan(0, 40), 2, 1000), Some(10_000));
        assert_eq!(bound.start_step(&create_plan(992, 8), 2, 1000), Some(20_000));
        assert_eq!(bound.start_step(&create_plan(992, 8), 32, 1000), Some(5000));
    }
}
