//! Counts the small units of work and the network polls of each compute thread. A rank that has neither hangs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crossbeam_utils::CachePadded;

use crate::ThreadPool;

#[derive(Default)]
struct ThreadCounters {
    work_unit_count: AtomicU64,
    network_poll_count: AtomicU64,
}

type SharedCounters = Arc<CachePadded<ThreadCounters>>;

thread_local!(static COUNTERS: SharedCounters = SharedCounters::default());

/// Only one thread writes `counter`, so this needs no atomic read-modify-write.
#[inline]
fn increment_counter(counter: &AtomicU64) {
    counter.store(counter.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
}

/// A loop whose duration grows with a model's matrices or with the context must call this in each iteration. A loop
/// that waits must not.
#[inline]
pub fn record_work_unit() {
    COUNTERS.with(|counters| increment_counter(&counters.work_unit_count));
}

/// A thread that waits for another rank must call this at least every 100 ms.
#[inline]
pub fn record_network_poll() {
    COUNTERS.with(|counters| increment_counter(&counters.network_poll_count));
}

/// The counters of all threads of one pool.
#[derive(Default)]
pub struct WorkCounters(Vec<SharedCounters>);

impl WorkCounters {
    /// Must be called on the thread that drives `pool`.
    pub fn from_pool(pool: &ThreadPool) -> Self {
        let mut counters = vec![SharedCounters::default(); pool.get_thread_count()];
        pool.disable_adoption(|| pool.run_with(&mut counters, |_, counter| *counter = COUNTERS.with(Arc::clone)));
        Self(counters)
    }

    pub fn sum_work_units(&self) -> u64 {
        self.0.iter().map(|counters| counters.work_unit_count.load(Ordering::Relaxed)).sum()
    }

    pub fn sum_network_polls(&self) -> u64 {
        self.0.iter().map(|counters| counters.network_poll_count.load(Ordering::Relaxed)).sum()
    }
}
