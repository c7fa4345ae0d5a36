//! A barrier that threads poll, so that they can serve links meanwhile and leave it when the operation fails.

use std::sync::atomic::{AtomicU64, Ordering};

use crossbeam_utils::CachePadded;

#[derive(Default)]
pub(super) struct PolledBarrier {
    /// The number of times that each thread has entered. All are equal between operations.
    entry_counts: Vec<CachePadded<AtomicU64>>,
}

impl PolledBarrier {
    pub(super) fn new(thread_count: usize) -> Self {
        Self { entry_counts: (0..thread_count).map(|_| CachePadded::default()).collect() }
    }

    pub(super) fn reset_counts(&mut self) {
        self.entry_counts.iter_mut().for_each(|count| *count.get_mut() = 0);
    }

    /// Returns a function that tells whether all threads have entered as often as `thread_index` now has.
    pub(super) fn enter_barrier(&self, thread_index: usize) -> impl Fn() -> bool {
        let entry_counts = &self.entry_counts[..];
        let entry_count = entry_counts[thread_index].load(Ordering::Relaxed) + 1;
        entry_counts[thread_index].store(entry_count, Ordering::Release);
        // No short circuit, so that the cache misses on the other threads' counters overlap.
        move || entry_counts.iter().map(|count| count.load(Ordering::Acquire)).min() >= Some(entry_count)
    }
}
