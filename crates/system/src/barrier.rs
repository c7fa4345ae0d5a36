//! The barrier of a thread pool.

use crossbeam_utils::CachePadded;

use crate::sync::atomic::{AtomicUsize, Ordering};
use crate::wait::{Backoff, WaitPolicy};

/// A reusable barrier for all threads of one `ThreadPool::run` call.
pub struct Barrier {
    arrival_count: CachePadded<AtomicUsize>,
    /// The arrival count at the last release. Waiters poll this line, so an arrival does not invalidate their copies.
    released_count: CachePadded<AtomicUsize>,
    thread_count: AtomicUsize,
    policy: WaitPolicy,
}

impl Barrier {
    pub(crate) fn new(thread_count: usize, policy: WaitPolicy) -> Self {
        let thread_count = AtomicUsize::new(thread_count);
        Self { arrival_count: CachePadded::default(), released_count: CachePadded::default(), thread_count, policy }
    }

    /// No thread may be in `wait`.
    pub(crate) fn reset_thread_count(&self, thread_count: usize) {
        self.thread_count.store(thread_count, Ordering::Relaxed);
        self.arrival_count.store(0, Ordering::Relaxed);
        self.released_count.store(0, Ordering::Relaxed);
    }

    /// Returns when every thread has called it. Writes before the call are visible to all threads after it.
    #[inline]
    pub fn wait(&self) {
        let thread_count = self.thread_count.load(Ordering::Relaxed);
        if thread_count == 1 {
            return;
        }
        let arrival_count = self.arrival_count.fetch_add(1, Ordering::AcqRel) + 1;
        if arrival_count.is_multiple_of(thread_count) {
            return self.released_count.store(arrival_count, Ordering::Release);
        }
        let mut backoff = Backoff::new(self.policy);
        while self.released_count.load(Ordering::Acquire) < arrival_count {
            backoff.wait();
        }
    }
}
