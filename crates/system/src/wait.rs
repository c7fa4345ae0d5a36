//! Waiting for another compute thread.

use std::cell::Cell;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::adoption::switch_tasks;
use crate::clock::get_monotonic_ns;
use crate::contention::avoid_contended_core;
use crate::prefetch_queue::prefetch_queued_lines;

/// How compute threads wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WaitPolicy {
    /// Each thread has its own core: it busy-waits during a step, and parks only when the rank is idle.
    Spin,
    /// Cores are oversubscribed: a waiting thread releases its core at once.
    #[default]
    Park,
    /// Another program keeps the core busy, and a yield would give it a whole time slice: a waiting thread only sleeps.
    #[serde(skip)]
    Sleep,
}

/// Spin iterations between two yields. A yield lets an API thread that woke up on this core run without delay.
const SPINS_PER_YIELD: u32 = 128;
/// Yields under `WaitPolicy::Park` before the thread starts to sleep.
const YIELDS_BEFORE_SLEEP: u32 = 64;
const SLEEP_DURATION: Duration = Duration::from_micros(50);

/// A yield that takes longer than `SLOW_YIELD_NS` suspends this thread's yields for `YIELD_SUSPENSION_NS`, except in
/// waits longer than `MAX_UNYIELDING_WAIT_NS`. That exceeds a time slice, or two delayed ranks would keep making each
/// other yield.
const SLOW_YIELD_NS: u64 = 1_000_000;
const YIELD_SUSPENSION_NS: u64 = 100_000_000;
const MAX_UNYIELDING_WAIT_NS: u64 = 20_000_000;

thread_local! {
    static YIELD_RESUME_NS: Cell<u64> = const { Cell::new(0) };
}

/// The pause between two polls of a condition.
pub struct Backoff {
    policy: WaitPolicy,
    wait_count: u32,
    first_yield_ns: Option<u64>,
}

impl Backoff {
    #[inline]
    pub fn new(policy: WaitPolicy) -> Self {
        Self { policy, wait_count: 0, first_yield_ns: None }
    }

    #[inline]
    pub fn wait(&mut self) {
        self.wait_count = self.wait_count.wrapping_add(1);
        switch_tasks();
        match self.policy {
            WaitPolicy::Spin if !self.wait_count.is_multiple_of(SPINS_PER_YIELD) => {
                prefetch_queued_lines();
                std::hint::spin_loop();
            }
            WaitPolicy::Spin => self.yield_core(),
            WaitPolicy::Park if self.wait_count <= YIELDS_BEFORE_SLEEP => std::thread::yield_now(),
            WaitPolicy::Park | WaitPolicy::Sleep => std::thread::sleep(SLEEP_DURATION),
        }
    }

    /// Yields, unless a recent yield gave the core to a CPU-bound thread for a whole time slice. Such a thread would
    /// take a slice in every wait, whatever its priority.
    fn yield_core(&mut self) {
        let now_ns = get_monotonic_ns();
        avoid_contended_core(now_ns);
        let wait_ns = now_ns - *self.first_yield_ns.get_or_insert(now_ns);
        if now_ns < YIELD_RESUME_NS.get() && wait_ns < MAX_UNYIELDING_WAIT_NS {
            return;
        }
        std::thread::yield_now();
        let end_ns = get_monotonic_ns();
        if end_ns - now_ns > SLOW_YIELD_NS {
            YIELD_RESUME_NS.set(end_ns + YIELD_SUSPENSION_NS);
        }
    }

    #[inline]
    pub(crate) fn get_wait_count(&self) -> u32 {
        self.wait_count
    }
}
