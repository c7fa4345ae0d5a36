//! Clocks as numbers.

use rustix::time::{ClockId, clock_gettime};

/// Returns `CLOCK_MONOTONIC` in nanoseconds. Values are comparable between the processes of one machine.
#[inline]
pub fn get_monotonic_ns() -> u64 {
    read_clock_ns(ClockId::Monotonic)
}

/// Returns the CPU time that `work` takes on this thread. Unlike its duration, that excludes other load.
pub fn measure_cpu_ns(work: impl FnOnce()) -> u64 {
    let start_ns = read_clock_ns(ClockId::ThreadCPUTime);
    work();
    read_clock_ns(ClockId::ThreadCPUTime) - start_ns
}

#[inline]
fn read_clock_ns(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
