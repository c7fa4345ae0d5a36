//! Distinguishes a long computation from a hang by the CPU time of the rank's thread. A thread that waits for the network or
//! is stuck in the kernel uses almost none, and one that spins indefinitely uses more than its step can need.

use std::fs::File;
use std::os::unix::fs::FileExt;

use crate::formation::HEARTBEAT_INTERVAL_NS;

/// 3% of a core: above a wait that polls, and below the share of a thread on heavily oversubscribed cores.
const MIN_CPU_NS_PER_TICK: u64 = HEARTBEAT_INTERVAL_NS * 3 / 100;
/// A computation that completes no unit of work in 30 s is an endless loop, whatever its bound.
const MAX_COMPUTING_TICK_COUNT: u64 = 30_000_000_000 / HEARTBEAT_INTERVAL_NS;

#[derive(Default)]
pub struct ComputeMeter {
    /// The thread's scheduler statistics. Without them, which is everywhere but on Linux, it never counts as computing.
    statistics: Option<File>,
    cpu_ns: u64,
    progress_count: u64,
    /// `cpu_ns` at the first tick with this `progress_count`.
    progress_cpu_ns: u64,
    ticks_without_progress: u64,
}

impl ComputeMeter {
    pub fn for_current_thread() -> Self {
        Self { statistics: File::open("/proc/thread-self/schedstat").ok(), ..Self::default() }
    }

    /// Returns whether the thread has computed since the previous tick, without changing `progress_count`, and has
    /// used less than `bound_ns` of CPU time since that changed.
    pub fn detect_long_computation(&mut self, progress_count: u64, bound_ns: Option<u64>) -> bool {
        let previous_cpu_ns = self.cpu_ns;
        self.cpu_ns = self.read_cpu_ns().unwrap_or(previous_cpu_ns);
        let has_progressed = std::mem::replace(&mut self.progress_count, progress_count) != progress_count;
        self.ticks_without_progress = if has_progressed { 0 } else { self.ticks_without_progress + 1 };
        if has_progressed {
            self.progress_cpu_ns = self.cpu_ns;
        }
        (1..=MAX_COMPUTING_TICK_COUNT).contains(&self.ticks_without_progress)
            && bound_ns.is_none_or(|bound_ns| self.cpu_ns - self.progress_cpu_ns < bound_ns)
            && self.cpu_ns.saturating_sub(previous_cpu_ns) >= MIN_CPU_NS_PER_TICK
    }

    fn read_cpu_ns(&self) -> Option<u64> {
        let mut buffer = [0; 64];
        let byte_count = self.statistics.as_ref()?.read_at(&mut buffer, 0).ok()?;
        str::from_utf8(&buffer[..byte_count]).ok()?.split(' ').next()?.parse().ok()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn use_cpu(meter: &ComputeMeter) {
        let start_ns = meter.read_cpu_ns().unwrap();
        while meter.read_cpu_ns().unwrap() < start_ns + MIN_CPU_NS_PER_TICK {}
    }

    #[test]
    fn computing_counts_for_a_limited_time_and_sleeping_does_not() {
        let mut meter = ComputeMeter::for_current_thread();
        assert!(!meter.detect_long_computation(1, None));
        use_cpu(&meter);
        assert!(meter.detect_long_computation(1, None));
        std::thread::sleep(std::time::Duration::from_millis(50));
        assert!(!meter.detect_long_computation(1, None));
        meter.ticks_without_progress = MAX_COMPUTING_TICK_COUNT;
        use_cpu(&meter);
        assert!(!meter.detect_long_computation(1, None));
    }

    #[test]
    fn spinning_beyond_the_bound_does_not_count() {
        let mut meter = ComputeMeter::for_current_thread();
        meter.detect_long_computation(1, None);
        use_cpu(&meter);
        assert!(meter.detect_long_computation(1, Some(1000 * MIN_CPU_NS_PER_TICK)));
        use_cpu(&meter);
        assert!(!meter.detect_long_computation(1, Some(2 * MIN_CPU_NS_PER_TICK)));
    }
}
