//! Decides by measurement whether steps run as one lane or as two.
//!
//! Two lanes hide the link latency behind computation, but send twice as many frames and read the weights twice. Which
//! effect is larger depends on the hardware and the load (journal/overlap.md).

/// A lost trial costs up to 40% of a step.
const FIRST_TRIAL_INTERVAL: u32 = 256;
const MAX_TRIAL_INTERVAL: u32 = 1024;
/// A trial wins if it takes less than this share of the time predicted for the current lane count.
const WINNING_TIME_SHARE: f64 = 0.95;
const REQUIRED_WIN_COUNT: u32 = 3;

/// Occasionally tries the other lane count for one step, and adopts it after consecutive wins.
pub struct LaneSelector {
    prefers_two_lanes: bool,
    steps_until_trial: u32,
    trial_interval: u32,
    win_count: u32,
}

impl Default for LaneSelector {
    fn default() -> Self {
        let interval = FIRST_TRIAL_INTERVAL;
        Self { prefers_two_lanes: false, steps_until_trial: interval, trial_interval: interval, win_count: 0 }
    }
}

impl LaneSelector {
    pub fn is_trial_due(&self) -> bool {
        self.steps_until_trial == 0
    }

    pub fn should_use_two_lanes(&self) -> bool {
        self.prefers_two_lanes != self.is_trial_due()
    }

    /// `time_share` is the step's measured time over its predicted time.
    pub fn record_step(&mut self, time_share: f64) {
        if !self.is_trial_due() {
            self.steps_until_trial -= 1;
        } else if time_share >= WINNING_TIME_SHARE {
            self.trial_interval = MAX_TRIAL_INTERVAL.min(2 * self.trial_interval);
            (self.steps_until_trial, self.win_count) = (self.trial_interval, 0);
        } else if self.win_count + 1 < REQUIRED_WIN_COUNT {
            // An ordinary step between two trials keeps the prediction current.
            (self.steps_until_trial, self.win_count) = (1, self.win_count + 1);
        } else {
            *self = Self { prefers_two_lanes: !self.prefers_two_lanes, ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 2,000 steps use two lanes, if two lanes take `time_ratio` times as long as one.
    fn count_two_lane_steps(selector: &mut LaneSelector, time_ratio: f64) -> usize {
        let run_step = |_: &usize| {
            let get_time = |has_two_lanes| if has_two_lanes { time_ratio } else { 1.0 };
            let has_two_lanes = selector.should_use_two_lanes();
            selector.record_step(get_time(has_two_lanes) / get_time(selector.prefers_two_lanes));
            has_two_lanes
        };
        (0..2000).filter(run_step).count()
    }

    #[test]
    fn the_faster_lane_count_is_adopted() {
        let mut selector = LaneSelector::default();
        assert!(count_two_lane_steps(&mut selector, 0.8) > 1700);
        count_two_lane_steps(&mut selector, 1.3);
        assert!(count_two_lane_steps(&mut selector, 1.3) < 5);
    }
}
