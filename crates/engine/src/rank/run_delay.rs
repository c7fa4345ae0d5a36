//! The time for which the compute threads were ready to run, but the kernel ran something else.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use caldera_system::ThreadPool;

/// Each thread's `schedstat` file with its last total. Only Linux has them, and elsewhere the delay is 0.
pub(super) struct RunDelayMeter(Vec<(File, u64)>);

fn read_run_delay_ns(file: &File) -> Option<u64> {
    let mut bytes = [0; 64];
    let byte_count = file.read_at(&mut bytes, 0).ok()?;
    str::from_utf8(&bytes[..byte_count]).ok()?.split(' ').nth(1)?.parse().ok()
}

impl RunDelayMeter {
    pub fn new(pool: &ThreadPool) -> Self {
        let mut files: Vec<_> = (0..pool.get_thread_count()).map(|_| None).collect();
        pool.run_with(&mut files, |_, file| *file = File::open("/proc/thread-self/schedstat").ok());
        Self(
            files
                .into_iter()
                .flatten()
                .filter_map(|file| read_run_delay_ns(&file).map(|total_ns| (file, total_ns)))
                .collect(),
        )
    }

    /// Returns the longest delay of a thread since the last call. A file takes 2 us, so the threads read them in parallel.
    pub fn take_delay_ns(&mut self, pool: &ThreadPool) -> u64 {
        let max_delay_ns = AtomicU64::new(0);
        pool.run_with(&mut self.0, |_, (file, total_ns)| {
            let previous_ns = *total_ns;
            *total_ns = read_run_delay_ns(file).unwrap_or(previous_ns);
            max_delay_ns.fetch_max(total_ns.saturating_sub(previous_ns), Ordering::Relaxed);
        });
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
