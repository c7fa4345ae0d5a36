//! Detects work that makes no progress while the heartbeats continue: a hung thread, a stuck fsync or a lost frame.

use super::HEARTBEAT_INTERVAL_NS;

const TICKS_PER_SECOND: u32 = (1_000_000_000 / HEARTBEAT_INTERVAL_NS) as u32;
/// 1.4 s, so that the epoch ends within 2 s of a hang.
const BASE_TIMEOUT_TICK_COUNT: u32 = 7;
const MAX_TIMEOUT_TICK_COUNT: u32 = 120 * TICKS_PER_SECOND;
/// A raised timeout returns to the base after this long without a stall that reaches the base.
const RESET_TICK_COUNT: u32 = 30 * TICKS_PER_SECOND;

/// One observation of a thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    pub is_busy: bool,
    /// Changes with each unit of work.
    pub progress_count: u64,
}

/// Counts heartbeat ticks and not time, so a pause of the whole process counts as one tick.
///
/// One observation cannot tell a hang from a very slow disk or CPU. So each timeout doubles the next one: slow work
/// ends a few epochs and then completes, while a hang keeps its node out of the next epoch anyway.
#[derive(Clone, Debug)]
pub struct StallDetector {
    previous: Activity,
    stalled_tick_count: u32,
    healthy_tick_count: u32,
    timeout_tick_count: u32,
}

impl Default for StallDetector {
    fn default() -> Self {
        Self {
            previous: Activity::default(),
            stalled_tick_count: 0,
            healthy_tick_count: 0,
            timeout_tick_count: BASE_TIMEOUT_TICK_COUNT,
        }
    }
}

impl StallDetector {
    /// Takes the observation of one tick, and returns whether the timeout has expired.
    /// `min_timeout_s` raises the timeout for this tick.
    pub fn record_activity(&mut self, activity: Activity, min_timeout_s: u32) -> bool {
        let is_stalled = activity.is_busy && activity == self.previous;
        self.previous = activity;
        self.stalled_tick_count = if is_stalled { self.stalled_tick_count + 1 } else { 0 };
        self.healthy_tick_count = if self.is_slow() { 0 } else { self.healthy_tick_count.saturating_add(1) };
        if self.healthy_tick_count >= RESET_TICK_COUNT {
            self.timeout_tick_count = BASE_TIMEOUT_TICK_COUNT;
        }
        let has_expired = self.stalled_tick_count >= self.timeout_tick_count.max(min_timeout_s * TICKS_PER_SECOND);
        if has_expired {
            self.timeout_tick_count = (2 * self.timeout_tick_count).min(MAX_TIMEOUT_TICK_COUNT);
            self.stalled_tick_count = 0;
        }
        has_expired
    }

    /// Restarts the timeout from the previous tick, because a peer's report of progress can be one tick old. The caller
    /// then calls `record_activity` for this tick.
    pub fn record_peer_progress(&mut self) {
        self.stalled_tick_count = 0;
    }

    /// Returns whether the current work has made no progress for the base timeout.
    pub fn is_slow(&self) -> bool {
        self.stalled_tick_count >= BASE_TIMEOUT_TICK_COUNT
    }

    pub fn get_stalled_ns(&self) -> u64 {
        u64::from(self.stalled_tick_count) * HEARTBEAT_INTERVAL_NS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the ticks until the timeout of one unit of work that lasts `tick_count` ticks.
    fn run_work(detector: &mut StallDetector, tick_count: u32, min_timeout_s: u32) -> Option<u32> {
        detector.record_activity(Activity::default(), 0);
        (1..=tick_count)
            .find(|_| detector.record_activity(Activity { is_busy: true, progress_count: 1 }, min_timeout_s))
    }

    #[test]
    fn hang_expires_within_two_seconds() {
        assert_eq!(run_work(&mut StallDetector::default(), 100, 0), Some(8));
        assert_eq!(run_work(&mut StallDetector::default(), 100, 10), Some(51));
    }

    #[test]
    fn idle_or_progressing_work_never_expires() {
        let mut detector = StallDetector::default();
        assert!(!(0..1000).any(|_| detector.record_activity(Activity::default(), 0)));
        assert!(
            !(0..1000).any(|tick| detector.record_activity(Activity { is_busy: true, progress_count: tick / 7 }, 0))
        );
    }

    #[test]
    fn slow_work_raises_the_timeout_until_it_is_fast_again() {
        let mut detector = StallDetector::default();
        let outcomes: Vec<_> = (0..50).filter_map(|_| run_work(&mut detector, 25, 0)).collect();
        assert_eq!(outcomes, [8, 15]);
        assert!((0..RESET_TICK_COUNT).all(|_| run_work(&mut detector, 1, 0).is_none()));
        assert_eq!(run_work(&mut detector, 25, 0), Some(8));
    }
}
