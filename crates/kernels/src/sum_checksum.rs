//! The checksum of integer sums is the wrapping total of each sum times a factor for its index in the rows of its stage.
//! It is linear, so the checksums of contributions add up to that of the result, however kernels, threads and ranks
//! divide them.
//!
//! A factor is the product of `LANE_FACTORS` and `get_vector_factor`. It is 1 modulo 4, so one flipped bit changes the
//! checksum, and two flips in the same direction cancel only in bit 63. Two factors differ in bits 2 to 5, or else by an
//! odd multiple of 64 times the distance of their vectors, so opposite flips of a bit below 32 never cancel.

use std::sync::atomic::{AtomicI64, Ordering};

use arrayvec::ArrayVec;
use caldera_system::{MAX_THREAD_COUNT, ThreadPool};
use crossbeam_utils::CachePadded;

use crate::checksum::LANE_FACTORS;
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd};

/// `index` is that of the vector's first sum, a multiple of `LANE_COUNT`. The factors repeat after 2^30 sums.
#[inline(always)]
fn get_vector_factor(index: usize) -> i32 {
    (4 * index + 1) as i32
}

/// A checksum before the lanes' factors. In its methods, `index` is that of the first sum, a multiple of `LANE_COUNT`.
#[derive(Clone, Copy, Default)]
pub(crate) struct LaneTotals([i64; LANE_COUNT]);

impl LaneTotals {
    #[inline(always)]
    pub(crate) fn add_panel<S: Simd>(&mut self, simd: S, index: usize, [low, high]: [S::I32; 2]) {
        simd.add_product_to_i64(low, get_vector_factor(index), &mut self.0);
        simd.add_product_to_i64(high, get_vector_factor(index + LANE_COUNT), &mut self.0);
    }

    /// Equals `add_panel` for each of `panels`, at its entry of `indexes` plus `offset`, with about half the
    /// multiplications. Those must be multiples of 32, and no total of `2 * R` of the sums may overflow.
    #[inline(always)]
    pub(crate) fn add_small_panels<S: Simd, const R: usize>(
        &mut self,
        simd: S,
        (indexes, offset): (&[usize; R], usize),
        panels: &[[S::I32; 2]; R],
    ) {
        let mut high_total = simd.splat_i32(0);
        for row in 0..R {
            let [low, high] = panels[row];
            simd.add_product_to_i64(simd.add_i32(low, high), get_vector_factor(indexes[row] + offset), &mut self.0);
            high_total = simd.add_i32(high_total, high);
        }
        simd.add_product_to_i64(high_total, get_vector_factor(LANE_COUNT) - get_vector_factor(0), &mut self.0);
    }

    /// The length of `sums` is a multiple of `LANE_COUNT`.
    #[inline(always)]
    pub(crate) fn add_sums(&mut self, index: usize, sums: &[i64]) {
        for (vector_index, sums) in sums.as_chunks::<LANE_COUNT>().0.iter().enumerate() {
            let factor = i64::from(get_vector_factor(index + vector_index * LANE_COUNT));
            for (total, sum) in self.0.iter_mut().zip(sums) {
                *total = total.wrapping_add(sum.wrapping_mul(factor));
            }
        }
    }

    #[inline(always)]
    pub(crate) fn get_checksum(&self) -> i64 {
        let mut checksum = 0_i64;
        for (total, factor) in self.0.iter().zip(LANE_FACTORS) {
            checksum = checksum.wrapping_add(total.wrapping_mul(factor.into()));
        }
        checksum
    }
}

impl Kernels {
    /// Returns the checksum of all sums of a stage. Their count is a multiple of 16.
    pub fn compute_sum_checksum(self, sums: &[i64]) -> i64 {
        let mut totals = LaneTotals::default();
        dispatch!(self, |_simd| totals.add_sums(0, sums));
        totals.get_checksum()
    }

    /// Adds `source` to `target` and zeroes it. `first_indexes` has the index of the first sum of each in its rows. Those
    /// and the lengths are multiples of 16. Returns the checksum of the moved sums at each of the two indexes.
    pub fn move_sums(self, source: &mut [i64], target: &mut [i64], first_indexes: [usize; 2]) -> [i64; 2] {
        dispatch!(self, |_simd| {
            let (mut source_totals, mut target_totals) = (LaneTotals::default(), LaneTotals::default());
            let vectors = source.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(target.as_chunks_mut::<LANE_COUNT>().0);
            for (vector_index, (source, target)) in vectors.enumerate() {
                let sums = std::mem::take(source);
                source_totals.add_sums(first_indexes[0] + vector_index * LANE_COUNT, &sums);
                target_totals.add_sums(first_indexes[1] + vector_index * LANE_COUNT, &sums);
                for (total, sum) in target.iter_mut().zip(sums) {
                    *total = total.wrapping_add(sum);
                }
            }
            [source_totals.get_checksum(), target_totals.get_checksum()]
        })
    }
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
    pub(crate) fn add_term(self, thread_index: usize, checksum: i64) {
        self.0[thread_index].fetch_add(checksum, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn compute_checksum_change(index: usize, sum_change: i64) -> i64 {
        let (mut totals, mut sums) = (LaneTotals::default(), [0; LANE_COUNT]);
        sums[index % LANE_COUNT] = sum_change;
        totals.add_sums(index - index % LANE_COUNT, &sums);
        totals.get_checksum()
    }

    #[test]
    fn checksum_detects_opposite_flips_in_two_sums() {
        let mut sums = [0; LANE_COUNT];
        sums[0] = 1 << 20;
        let checksum = Kernels::detect().compute_sum_checksum(&sums);
        sums.swap(0, 1);
        assert_ne!(Kernels::detect().compute_sum_checksum(&sums), checksum, "the flips cancel");
    }

    /// Each change occurs with both signs, so two flips cancel only if two changes are equal.
    #[test]
    fn no_two_flips_below_bit_32_cancel() {
        let distant_indexes = (10..30).flat_map(|exponent| (1 << exponent)..(1 << exponent) + 2 * LANE_COUNT);
        let mut changes = HashSet::from([0]);
        for index in (0..1024).chain(distant_indexes) {
            for change in (0..32).flat_map(|bit| [1 << bit, -1 << bit]) {
                assert!(changes.insert(compute_checksum_change(index, change)), "index {index}, change {change}");
            }
        }
    }

    /// See journal/sum-checksum.md.
    #[test]
    #[should_panic(expected = "the flips cancel")]
    fn known_issue_checksum_detects_flips_of_the_top_bit_of_two_sums() {
        let [first_change, second_change] = [0, 1].map(|index| compute_checksum_change(index, i64::MIN));
        assert_ne!(first_change.wrapping_add(second_change), 0, "the flips cancel");
    }
}
