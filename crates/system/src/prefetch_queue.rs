//! Memory that a thread will read soon. A spinning thread requests a few lines of it in each iteration of any wait.

use std::cell::RefCell;
use std::ops::Range;

use crate::memory::{CACHE_LINE_BYTE_COUNT, prefetch_addresses};

/// With one `pause` instruction for this many bytes, a thread requests about its share of the memory bandwidth. The core
/// would drop faster requests.
const SPIN_BYTE_COUNT: usize = 8 * CACHE_LINE_BYTE_COUNT;

thread_local!(static THREAD_QUEUE: RefCell<PrefetchQueue> = RefCell::default());

/// Address ranges in the order of their use. They need not stay mapped.
#[derive(Default)]
pub struct PrefetchQueue {
    ranges: Vec<Range<usize>>,
    next_index: usize,
    byte_count: usize,
}

impl PrefetchQueue {
    /// Calls `access` with the queue that the calling thread prefetches while it spins. `access` must not wait.
    pub fn with_thread_queue<T>(access: impl FnOnce(&mut Self) -> T) -> T {
        THREAD_QUEUE.with_borrow_mut(access)
    }

    pub fn clear(&mut self) {
        self.ranges.clear();
        (self.next_index, self.byte_count) = (0, 0);
    }

    /// Appends as much of `bytes` as `max_byte_count` allows, and returns whether more would fit.
    pub fn push_bytes(&mut self, bytes: &[u8], max_byte_count: usize) -> bool {
        let (start, byte_count) = (bytes.as_ptr().addr(), bytes.len().min(max_byte_count - self.byte_count));
        match self.ranges.last_mut() {
            Some(last) if last.end == start => last.end += byte_count,
            _ => self.ranges.extend((byte_count > 0).then_some(start..start + byte_count)),
        }
        self.byte_count += byte_count;
        self.byte_count < max_byte_count
    }

    /// Removes and returns at most `max_byte_count` consecutive addresses.
    #[inline]
    pub fn pop_addresses(&mut self, max_byte_count: usize) -> Option<Range<usize>> {
        let range = self.ranges.get_mut(self.next_index)?;
        let end = range.end.min(range.start + max_byte_count);
        self.next_index += usize::from(end == range.end);
        Some(std::mem::replace(&mut range.start, end)..end)
    }
}

#[inline]
pub(crate) fn prefetch_queued_lines() {
    if let Some(addresses) = THREAD_QUEUE.with_borrow_mut(|queue| queue.pop_addresses(SPIN_BYTE_COUNT)) {
        prefetch_addresses::<false>(addresses);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Backoff, WaitPolicy};

    #[test]
    fn queue_joins_adjacent_ranges_and_stops_at_its_limit() {
        let (bytes, mut queue) = ([0; 100], PrefetchQueue::default());
        let has_room = [0..10, 10..30, 50..90].map(|range| queue.push_bytes(&bytes[range], 40));
        assert_eq!(has_room, [true, true, false]);
        let start = bytes.as_ptr().addr();
        let offsets =
            std::iter::from_fn(|| queue.pop_addresses(25)).map(|range| range.start - start..range.end - start);
        assert_eq!(Vec::from_iter(offsets), [0..25, 25..30, 50..60]);
    }

    #[test]
    fn only_a_spinning_thread_advances_its_queue() {
        for (policy, expected_byte_count) in [(WaitPolicy::Park, 1000), (WaitPolicy::Spin, 1000 - SPIN_BYTE_COUNT)] {
            PrefetchQueue::with_thread_queue(|queue| {
                queue.clear();
                queue.push_bytes(&[0; 1000], usize::MAX)
            });
            Backoff::new(policy).wait();
            let addresses = PrefetchQueue::with_thread_queue(|queue| queue.pop_addresses(1000));
            assert_eq!(addresses.unwrap().len(), expected_byte_count);
        }
    }
}
