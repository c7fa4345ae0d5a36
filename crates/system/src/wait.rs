//! Waiting for another compute thread.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use crossbeam_utils::CachePadded;

/// How compute threads wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WaitPolicy {
    /// Each thread has its own core: it busy-waits during a step, and parks only when the rank is idle.
    Spin,
    /// Cores are oversubscribed: a waiting thread releases its core at once.
    #[default]
    Park,
}

/// Spin iterations between two yields. A yield lets an API thread that woke up on this core run without delay.
const SPINS_PER_YIELD: u32 = 128;
/// Yields under `WaitPolicy::Park` before the thread starts to sleep.
const YIELDS_BEFORE_SLEEP: u32 = 64;
const SLEEP_DURATION: Duration = Duration::from_micros(50);

/// The pause between two polls of a condition.
pub struct Backoff {
    policy: WaitPolicy,
    wait_count: u32,
}

impl Backoff {
    #[inline]
    pub fn new(policy: WaitPolicy) -> Self {
        Self { policy, wait_count: 0 }
    }

    #[inline]
    pub fn wait(&mut self) {
        self.wait_count = self.wait_count.wrapping_add(1);
        match self.policy {
            WaitPolicy::Spin if !self.wait_count.is_multiple_of(SPINS_PER_YIELD) => std::hint::spin_loop(),
            WaitPolicy::Park if self.wait_count > YIELDS_BEFORE_SLEEP => std::thread::sleep(SLEEP_DURATION),
            _ => std::thread::yield_now(),
        }
    }

    #[inline]
    pub(crate) fn get_wait_count(&self) -> u32 {
        self.wait_count
    }
}

/// A reusable barrier for all threads of one `ThreadPool::run` call.
pub struct Barrier {
    arrival_count: CachePadded<AtomicUsize>,
    thread_count: usize,
    policy: WaitPolicy,
}

impl Barrier {
    pub(crate) fn new(thread_count: usize, policy: WaitPolicy) -> Self {
        Self { arrival_count: CachePadded::default(), thread_count, policy }
    }

    /// Returns when every thread has called it. Writes before the call are visible to all threads after it.
    #[inline]
    pub fn wait(&self) {
        if self.thread_count == 1 {
            return;
        }
        let target = (self.arrival_count.fetch_add(1, Ordering::AcqRel) + 1).next_multiple_of(self.thread_count);
        let mut backoff = Backoff::new(self.policy);
        while self.arrival_count.load(Ordering::Acquire) < target {
            backoff.wait();
        }
    }
}
