//! The time for which the compute threads were ready to run, but the kernel ran something else.

use std::sync::atomic::{AtomicU64, Ordering};

use caldera_system::{RunDelayCounter, ThreadPool};

/// Without counters, the delay is 0.
pub(super) struct RunDelayMeter(Vec<RunDelayCounter>);

impl RunDelayMeter {
    pub fn new(pool: &ThreadPool) -> Self {
        let mut counters: Vec<_> = (0..pool.get_thread_count()).map(|_| None).collect();
        pool.disable_adoption(|| pool.run_with(&mut counters, |_, counter| *counter = RunDelayCounter::open()));
        Self(counters.into_iter().flatten().collect())
    }

    /// Returns the longest delay of a thread since the last call. A counter takes 2 us, so the threads read them in parallel.
    pub fn take_delay_ns(&mut self, pool: &ThreadPool) -> u64 {
        let max_delay_ns = AtomicU64::new(0);
        pool.run_with(&mut self.0, |_, counter| _ = max_delay_ns.fetch_max(counter.take_delay_ns(), Ordering::Relaxed));
        max_delay_ns.into_inner()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::{Duration, Instant};

    use caldera_system::{PoolOptions, WaitPolicy};

    use super::*;

    #[test]
    fn threads_that_outnumber_the_cores_are_delayed() {
        let thread_count =
            (4 * std::thread::available_parallelism().unwrap().get()).min(caldera_system::MAX_THREAD_COUNT);
        let pool = ThreadPool::new(&PoolOptions { thread_count, wait_policy: WaitPolicy::Park, cores: Vec::new() });
        let (mut meter, end) = (RunDelayMeter::new(&pool), Instant::now() + Duration::from_millis(60));
        pool.run(|_| while Instant::now() < end {});
        assert!(meter.take_delay_ns(&pool) > 10_000_000);
    }
}
