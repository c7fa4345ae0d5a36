//! The checksum of integer sums is their wrapping total. It is linear, so the checksums of contributions add up to that of
//! the result, however kernels, threads and ranks divide them. Any single flipped bit changes it.

use std::sync::atomic::{AtomicI64, Ordering};

use arrayvec::ArrayVec;
use caldera_system::{MAX_THREAD_COUNT, ThreadPool};
use crossbeam_utils::CachePadded;

#[inline(always)]
pub(crate) fn compute_sum_checksum(sums: &[i64]) -> i64 {
    sums.iter().fold(0, |total, &sum| total.wrapping_add(sum))
}

/// One term for each thread, because threads that finish together would queue for a shared cache line.
#[derive(Clone, Copy)]
pub(crate) struct ChecksumTerms<'a>(&'a [CachePadded<AtomicI64>]);

impl ChecksumTerms<'_> {
    /// Returns the checksum of all sums that `run_kernel` adds.
    #[inline(always)]
    pub(crate) fn collect_checksum(pool: &ThreadPool, run_kernel: impl FnOnce(ChecksumTerms)) -> i64 {
        let mut terms = ArrayVec::<_, MAX_THREAD_COUNT>::new();
        terms.extend((0..pool.get_thread_count()).map(|_| CachePadded::default()));
        run_kernel(ChecksumTerms(&terms));
        terms.iter().fold(0, |total, term| total.wrapping_add(term.load(Ordering::Relaxed)))
    }

    /// Any thread may pass any `thread_index` of the pool.
    #[inline(always)]
    pub(crate) fn add_sums(self, thread_index: usize, sums: &[i64]) {
        self.0[thread_index].fetch_add(compute_sum_checksum(sums), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the flips cancel")]
    fn known_issue_checksum_detects_opposite_flips_in_two_sums() {
        assert_ne!(compute_sum_checksum(&[1 << 20, 0]), compute_sum_checksum(&[0, 1 << 20]), "the flips cancel");
    }
}
