//! Finds the rank whose slow computation delays the group, from the cumulative times in the nodes' reports.

use caldera_engine::RankStatistics;

const MIN_WINDOW_NS: u64 = 1_000_000_000;
/// The straggler is cleared after this time without a step.
const IDLE_TIMEOUT_NS: u64 = 30_000_000_000;
/// A pause, or a step that only some ranks have reported yet, affects at most two consecutive windows.
const CONFIRMING_WINDOW_COUNT: u32 = 3;
/// How much slower than the median rank a straggler is.
const MIN_SLOWDOWN: f64 = 1.25;
/// The share of the step time that a straggler's excess over the median rank takes.
const MIN_EXCESS_SHARE: f64 = 0.05;

/// One rank's cumulative counters.
#[derive(Clone, Copy, Debug, Default)]
pub struct RankTotals {
    step_count: u64,
    compute_ns: u64,
    wait_ns: u64,
    /// The part of `compute_ns` in which all ranks process the same rows. Attention and sampling are assigned by request.
    common_ns: u64,
    /// The weights that the steps have read. Experts move between ranks, so their bytes are counted if there are any.
    read_byte_count: u64,
}

impl From<&RankStatistics> for RankTotals {
    fn from(RankStatistics { step_count, times, weight_byte_count, .. }: &RankStatistics) -> Self {
        Self {
            step_count: *step_count,
            compute_ns: times.get_compute_ns(),
            wait_ns: times.wait_ns,
            common_ns: times.norm_ns + times.mlp_ns,
            read_byte_count: match times.expert_byte_count {
                0 => step_count.wrapping_mul(*weight_byte_count as u64),
                byte_count => byte_count,
            },
        }
    }
}

#[derive(Default)]
pub struct StragglerDetector {
    /// The time and the totals at the start of the current window.
    window_start: Option<(u64, Vec<RankTotals>)>,
    /// The slow rank of the last window, and the number of consecutive windows in which it was slow.
    candidate: Option<(usize, u32)>,
}

impl StragglerDetector {
    /// `totals` is in the order of the members. It is `None` unless all of them report from the current epoch.
    pub fn record_totals(&mut self, totals: Option<Vec<RankTotals>>, now_ns: u64) {
        let Some(totals) = totals else {
            *self = Self::default();
            return;
        };
        if let Some((start_ns, start_totals)) = &self.window_start {
            let have_all_advanced =
                totals.iter().zip(start_totals).all(|(end, start)| end.step_count > start.step_count);
            if !have_all_advanced && now_ns - start_ns > IDLE_TIMEOUT_NS {
                self.candidate = None;
            }
            if now_ns - start_ns < MIN_WINDOW_NS || !have_all_advanced {
                return;
            }
            self.candidate = find_slow_rank(start_totals, &totals).map(|rank| match self.candidate {
                Some((previous_rank, window_count)) if previous_rank == rank => (rank, window_count + 1),
                _ => (rank, 1),
            });
        }
        self.window_start = Some((now_ns, totals));
    }

    pub fn get_straggler_rank(&self) -> Option<usize> {
        self.candidate.filter(|&(_, window_count)| window_count >= CONFIRMING_WINDOW_COUNT).map(|(rank, _)| rank)
    }
}

/// Returns the rank that computed longest, if that delayed the steps and is not explained by a larger share of the work.
fn find_slow_rank(start_totals: &[RankTotals], end_totals: &[RankTotals]) -> Option<usize> {
    let list_per_step = |select: fn(&RankTotals) -> u64| -> Vec<f64> {
        let divide = |(start, end): (&RankTotals, &RankTotals)| {
            select(end).saturating_sub(select(start)) as f64 / (end.step_count - start.step_count) as f64
        };
        start_totals.iter().zip(end_totals).map(divide).collect()
    };
    let (compute_ns, wait_ns) = (list_per_step(|totals| totals.compute_ns), list_per_step(|totals| totals.wait_ns));
    let mut ns_per_weight_byte = list_per_step(|totals| totals.common_ns);
    let bytes_per_step = list_per_step(|totals| totals.read_byte_count);
    ns_per_weight_byte.iter_mut().zip(bytes_per_step).for_each(|(ns, byte_count)| *ns /= byte_count.max(1.0));

    let rank = (0..compute_ns.len()).max_by(|&first, &second| compute_ns[first].total_cmp(&compute_ns[second]))?;
    let is_slow = |times: &[f64]| times[rank] > MIN_SLOWDOWN * compute_lower_median(times);
    let excess_share = (compute_ns[rank] - compute_lower_median(&compute_ns)) / (compute_ns[rank] + wait_ns[rank]);
    (is_slow(&compute_ns) && is_slow(&ns_per_weight_byte) && excess_share >= MIN_EXCESS_SHARE).then_some(rank)
}

fn compute_lower_median(values: &[f64]) -> f64 {
    *values.to_vec().select_nth_unstable_by((values.len() - 1) / 2, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One rank's step: (common ms, attention ms, weight bytes).
    type Step = (u64, u64, usize);
    const NORMAL_STEP: Step = (6, 4, 100);
    /// 1 ms more in each of 96 layers.
    const SLOW_STEP: Step = (6 + 96, 4, 100);

    /// Runs one window for each entry of `windows`, which is the step of rank 2 of 8. Returns the straggler after each.
    fn run_windows(windows: &[Step], network_ms: u64) -> Vec<Option<usize>> {
        let (mut detector, mut totals) = (StragglerDetector::default(), vec![RankTotals::default(); 8]);
        detector.record_totals(Some(totals.clone()), 0);
        let run_window = |(&step, number): (&Step, u64)| {
            for (rank, totals) in totals.iter_mut().enumerate() {
                let (common_ms, attention_ms, weight_byte_count) = if rank == 2 { step } else { NORMAL_STEP };
                totals.step_count += 1;
                totals.common_ns += common_ms * 1_000_000;
                totals.compute_ns += (common_ms + attention_ms) * 1_000_000;
                totals.wait_ns += (network_ms + step.0 + step.1 - common_ms - attention_ms) * 1_000_000;
                totals.read_byte_count += weight_byte_count as u64;
            }
            detector.record_totals(Some(totals.clone()), 2 * number * MIN_WINDOW_NS);
            // An idle second is no window.
            detector.record_totals(Some(totals.clone()), (2 * number + 1) * MIN_WINDOW_NS);
            detector.get_straggler_rank()
        };
        let stragglers = windows.iter().zip(1..).map(run_window).collect();
        let mut idle_detector = StragglerDetector { window_start: detector.window_start.clone(), ..detector };
        idle_detector.record_totals(Some(totals), 2 * IDLE_TIMEOUT_NS);
        assert_eq!(idle_detector.get_straggler_rank(), None, "an idle group has no straggler");
        detector.record_totals(None, u64::MAX);
        assert_eq!(detector.get_straggler_rank(), None, "the end of an epoch clears the straggler");
        stragglers
    }

    #[test]
    fn slow_rank_is_named_from_the_third_window_until_it_recovers() {
        let windows = [SLOW_STEP, SLOW_STEP, SLOW_STEP, (9, 6, 100), NORMAL_STEP];
        assert_eq!(run_windows(&windows, 10), [None, None, Some(2), Some(2), None]);
    }

    #[test]
    fn pauses_more_work_and_negligible_delays_name_no_rank() {
        let cases = [
            ("pauses", vec![SLOW_STEP, SLOW_STEP, NORMAL_STEP, SLOW_STEP, SLOW_STEP], 10),
            ("a long context", vec![(6, 40, 100); 5], 10),
            ("more heads and slices", vec![(9, 8, 150); 5], 10),
            ("steps that the network dominates", vec![(11, 7, 100); 5], 500),
        ];
        for (name, windows, network_ms) in cases {
            assert_eq!(run_windows(&windows, network_ms), [None; 5], "{name}");
        }
    }
}
