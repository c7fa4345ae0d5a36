//! Measures whether steps are faster without an excluded node. See journal/false-faults.md.
//!
//! Steps differ in size, so it compares their durations for each unit of the participants' work.

use caldera_system::NodeId;

use crate::protocol::NodeLoad;

/// A mean covers about this many steps, and counts once it has that many.
const WINDOW_STEP_COUNT: u32 = 16;
/// How long the steps without a node predict those of its next exclusion.
const PREDICTION_LIFETIME_NS: u64 = 60_000_000_000;

#[derive(Clone, Copy, Default)]
struct StepMean {
    duration_ns: f64,
    work_ns: f64,
    step_count: u32,
}

impl StepMean {
    fn record_step(&mut self, duration_ns: u64, work_ns: u64) {
        let decay = 1.0 - 1.0 / f64::from(WINDOW_STEP_COUNT);
        self.duration_ns = decay * self.duration_ns + duration_ns as f64;
        self.work_ns = decay * self.work_ns + work_ns as f64;
        self.step_count = self.step_count.saturating_add(1);
    }

    fn get_ratio(&self) -> Option<f64> {
        (self.step_count >= WINDOW_STEP_COUNT && self.work_ns > 0.0).then(|| self.duration_ns / self.work_ns)
    }
}

#[derive(Default)]
pub struct ExclusionGain {
    /// Each pair has the means of batches and of chunks.
    full_means: [StepMean; 2],
    reduced_means: [StepMean; 2],
    /// The node that the steps of `reduced_means` lacked, and the start of its exclusion.
    exclusion: Option<(NodeId, u64)>,
    was_last_step_chunk: bool,
}

impl ExclusionGain {
    pub fn begin_exclusion(&mut self, node: NodeId, now_ns: u64) {
        (self.exclusion, self.reduced_means) = (Some((node, now_ns)), Default::default());
    }

    /// `loads` is zero for a node that did not take part. `is_full` says that all did.
    pub fn record_step(&mut self, loads: &[NodeLoad], duration_ns: u64, is_full: bool, is_chunk: bool) {
        let mut busy_times_ns = Vec::from_iter(loads.iter().map(|load| load.busy_ns));
        busy_times_ns.sort_unstable();
        // The busy time of a stalling node includes its stalls, which are no work.
        if is_full && let [.., second_ns, longest_ns] = &mut busy_times_ns[..] {
            *longest_ns = *second_ns;
        }
        let means = if is_full { &mut self.full_means } else { &mut self.reduced_means };
        means[usize::from(is_chunk)].record_step(duration_ns, busy_times_ns.iter().sum());
        self.was_last_step_chunk = is_chunk;
    }

    /// Returns whether steps of the current kind have measured no faster without `node` than the latest ones with it.
    pub fn is_exclusion_useless(&self, node: NodeId, now_ns: u64) -> bool {
        let is_measured = |(other, start_ns)| other == node && now_ns - start_ns < PREDICTION_LIFETIME_NS;
        let [full, reduced] = [&self.full_means, &self.reduced_means]
            .map(|means| means[usize::from(self.was_last_step_chunk)].get_ratio());
        self.exclusion.is_some_and(is_measured) && reduced.zip(full).is_some_and(|(reduced, full)| reduced >= full)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step has `scale` times 400 ms of work. Node 5 is excluded, or else stalls for `stall_ms`.
    fn run_steps(gain: &mut ExclusionGain, step_count: usize, scale: u64, duration_ms: u64, stall_ms: Option<u64>) {
        let busy_ns = scale * 400_000_000 / if stall_ms.is_some() { 8 } else { 7 };
        let mut loads = [NodeLoad { busy_ns, ..NodeLoad::default() }; 8];
        loads[5].busy_ns = stall_ms.map_or(0, |stall_ms| busy_ns + stall_ms * 1_000_000);
        let duration_ns = (scale * duration_ms + stall_ms.unwrap_or(0)) * 1_000_000;
        (0..step_count).for_each(|_| gain.record_step(&loads, duration_ns, stall_ms.is_some(), false));
    }

    #[test]
    fn exclusion_is_useless_if_steps_of_any_size_are_no_faster() {
        for (scale, stall_ms, is_useless) in [(1, 10, true), (3, 10, true), (1, 30, false), (3, 30, false)] {
            let gain = &mut ExclusionGain::default();
            run_steps(gain, 40, 1, 70, Some(stall_ms));
            gain.begin_exclusion(5, 0);
            run_steps(gain, 15, scale, 90, None);
            assert!(!gain.is_exclusion_useless(5, 0), "too few steps are measured");
            run_steps(gain, 1, scale, 90, None);
            assert_eq!(gain.is_exclusion_useless(5, 0), is_useless, "scale {scale}, stalls of {stall_ms} ms");
        }
    }

    #[test]
    fn useless_exclusion_is_not_repeated_until_the_stalls_grow_or_the_measurement_expires() {
        let gain = &mut ExclusionGain::default();
        run_steps(gain, 40, 1, 70, Some(10));
        gain.begin_exclusion(5, 0);
        run_steps(gain, 16, 1, 90, None);
        run_steps(gain, 40, 1, 70, Some(10));
        assert!(gain.is_exclusion_useless(5, 0));
        assert!(!gain.is_exclusion_useless(4, 0) && !gain.is_exclusion_useless(5, PREDICTION_LIFETIME_NS));
        run_steps(gain, 2, 1, 70, Some(200));
        assert!(!gain.is_exclusion_useless(5, 0));
    }
}
