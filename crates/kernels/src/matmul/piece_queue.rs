//! Work stealing that keeps each thread's pieces consecutive, so that what it prefetches is what it computes next.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use arrayvec::ArrayVec;
use caldera_system::MAX_THREAD_COUNT;
use crossbeam_utils::CachePadded;

/// For each thread, the range of piece indexes that it has still to claim.
pub(super) struct PieceQueues(ArrayVec<CachePadded<AtomicU64>, MAX_THREAD_COUNT>);

fn pack_range(range: Range<usize>) -> u64 {
    (range.start as u64) << 32 | range.end as u64
}

fn unpack_range(word: u64) -> Range<usize> {
    (word >> 32) as usize..word as u32 as usize
}

impl PieceQueues {
    /// Calls `run` with queues of `piece_count` consecutive pieces each. They are too large to return by value.
    #[inline]
    pub(super) fn with_equal_shares(thread_count: usize, piece_count: usize, run: impl FnOnce(&Self)) {
        let get_share = |thread_index: usize| thread_index * piece_count..(thread_index + 1) * piece_count;
        let mut queues = Self(ArrayVec::new());
        queues.0.extend((0..thread_count).map(|index| CachePadded::new(pack_range(get_share(index)).into())));
        run(&queues);
    }

    /// Replaces a non-empty queue with `get_remainder(pieces)`, and returns its previous pieces.
    fn shorten_queue(&self, owner: usize, get_remainder: fn(Range<usize>) -> Range<usize>) -> Option<Range<usize>> {
        let update = |word| Some(unpack_range(word)).filter(|pieces| !pieces.is_empty()).map(get_remainder);
        let result =
            self.0[owner].fetch_update(Ordering::Relaxed, Ordering::Relaxed, |word| update(word).map(pack_range));
        result.ok().map(unpack_range)
    }

    /// Claims the first of the returned pieces. The others follow unless they are stolen. A thread without pieces steals the
    /// second half of the queue of the next thread that has any, which most likely shares its cache.
    pub(super) fn claim_piece(&self, thread_index: usize) -> Option<Range<usize>> {
        self.shorten_queue(thread_index, |pieces| pieces.start + 1..pieces.end).or_else(|| {
            let keep_first_half = |pieces: Range<usize>| pieces.start..pieces.start.midpoint(pieces.end);
            let mut owners = (thread_index + 1..self.0.len()).chain(0..thread_index);
            let pieces = owners.find_map(|owner| self.shorten_queue(owner, keep_first_half))?;
            let start = keep_first_half(pieces.clone()).end;
            // No other thread writes an empty queue.
            self.0[thread_index].store(pack_range(start + 1..pieces.end), Ordering::Relaxed);
            Some(start..pieces.end)
        })
    }
}

#[cfg(test)]
mod tests {
    use caldera_system::{PoolOptions, ThreadPool};

    use super::*;

    #[test]
    fn thread_takes_its_share_in_order_and_then_second_halves() {
        PieceQueues::with_equal_shares(2, 4, |queues| {
            let claims = Vec::from_iter(std::iter::from_fn(|| queues.claim_piece(1)));
            assert_eq!(claims, [4..8, 5..8, 6..8, 7..8, 2..4, 3..4, 1..2, 0..1]);
        });
    }

    #[test]
    fn concurrent_threads_claim_each_piece_once() {
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(5));
        for piece_count in (1..2000).step_by(37) {
            let claim_counts = Vec::from_iter((0..5 * piece_count).map(|_| AtomicU64::new(0)));
            PieceQueues::with_equal_shares(5, piece_count, |queues| {
                pool.run(|thread_index| {
                    while let Some(pieces) = queues.claim_piece(thread_index) {
                        claim_counts[pieces.start].fetch_add(1, Ordering::Relaxed);
                    }
                });
            });
            assert!(claim_counts.into_iter().all(|count| count.into_inner() == 1), "piece_count {piece_count}");
        }
    }
}
