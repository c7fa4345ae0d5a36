//! Checksums that detect memory errors in weights and KV. See `journal/memory-errors.md`.
//!
//! A checksum is the wrapping sum of the terms of the little-endian 32-bit words, each times an odd factor for its lane
//! in a cache line. Any change within one half of a word changes it. As it is a sum, a kernel adds each line to one vector
//! in any order, one comparison covers many checksums, and a partial write updates it without hiding earlier damage.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::Line;
use crate::simd::portable::Portable;
use crate::simd::{LANE_COUNT, Simd, VECTOR_BYTE_COUNT};

pub(crate) const CHECKSUM_BYTE_COUNT: usize = size_of::<u32>();
pub(crate) type StoredChecksum = [u8; CHECKSUM_BYTE_COUNT];

/// With equal factors, a faulty data pin that sets a bit in one word of a line and clears it in another would cancel.
/// The sum of any two is an odd multiple of 2, so it shifts only one bit out of two equal changes.
pub(crate) const LANE_FACTORS: [u32; LANE_COUNT] = {
    let (mut factors, mut lane) = ([0; LANE_COUNT], 0);
    while lane < LANE_COUNT {
        factors[lane] = (0x9e37_79b9_u32.wrapping_pow(lane as u32 + 1) & !63) | (4 * lane as u32 + 1);
        lane += 1;
    }
    factors
};

/// Returns `word` plus the squares of its signed halves. The squares make the effect of a flip depend on the other bits. In a
/// sum of plain words, opposite flips of one bit in one lane cancel, and so do any two flips of the top bit.
#[inline(always)]
pub(crate) fn compute_term(word: u32) -> u32 {
    let compute_square = |half: u32| i32::from(half as i16).pow(2) as u32;
    word.wrapping_add(compute_square(word)).wrapping_add(compute_square(word >> 16))
}

/// Applies `compute_term` to each lane.
#[inline(always)]
pub(crate) fn compute_terms<S: Simd>(simd: S, words: S::I32) -> S::I32 {
    simd.dot_i16(words, words, words)
}

/// Set when data does not match its checksum. Results computed since the last `take_mismatch` are then invalid. Clones
/// share the flag.
#[derive(Clone, Debug, Default)]
pub struct MismatchFlag(Arc<AtomicBool>);

impl MismatchFlag {
    /// Sets the flag unless `is_intact`.
    #[inline(always)]
    pub fn record_check(&self, is_intact: bool) {
        if !is_intact {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    pub fn has_mismatch(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Clears the flag, and returns whether it was set.
    pub fn take_mismatch(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

/// The wrapping sum of the terms of some lines.
#[derive(Clone, Copy, Default, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub(crate) struct LineSum([i32; LANE_COUNT]);

impl LineSum {
    #[inline(always)]
    pub(crate) fn add_lines<S: Simd>(&mut self, simd: S, lines: &[Line]) {
        // Four chains hide the latency of the additions.
        let (mut sums, (quads, remainder)) = ([simd.splat_i32(0); 4], lines.as_chunks::<4>());
        for quad in quads {
            for (sum, line) in sums.iter_mut().zip(quad) {
                *sum = simd.add_i32(*sum, compute_terms(simd, simd.load_bytes(line)));
            }
        }
        let mut sum = simd.add_i32(simd.add_i32(sums[0], sums[1]), simd.add_i32(sums[2], sums[3]));
        for line in remainder {
            sum = simd.add_i32(sum, compute_terms(simd, simd.load_bytes(line)));
        }
        self.add_terms(simd, sum);
    }

    #[inline(always)]
    pub(crate) fn add_terms<S: Simd>(&mut self, simd: S, terms: S::I32) {
        self.0 = simd.to_array_i32(simd.add_i32(terms, simd.load_bytes(bytemuck::cast_slice(&self.0))));
    }

    /// Adds `bytes`, padded with zeros to whole lines.
    #[inline(always)]
    pub(crate) fn add_bytes<S: Simd>(&mut self, simd: S, bytes: &[u8]) {
        let (lines, tail) = bytes.as_chunks();
        self.add_lines(simd, lines);
        if !tail.is_empty() {
            let mut line = [0; VECTOR_BYTE_COUNT];
            line[..tail.len()].copy_from_slice(tail);
            self.add_lines(simd, &[line]);
        }
    }

    #[inline(always)]
    pub(crate) fn get_checksum(&self) -> u32 {
        combine_lanes(self.0)
    }
}

/// Returns the checksum of lines whose terms have the wrapping sum `lanes`.
#[inline(always)]
pub(crate) fn combine_lanes(lanes: [i32; LANE_COUNT]) -> u32 {
    let mut checksum = 0_u32;
    for (lane, term) in lanes.into_iter().enumerate() {
        checksum = checksum.wrapping_add(weight_term(term as u32, lane));
    }
    checksum
}

/// Returns what `term` in `lane` of a line adds to a checksum.
#[inline(always)]
pub(crate) fn weight_term(term: u32, lane: usize) -> u32 {
    term.wrapping_mul(LANE_FACTORS[lane % LANE_COUNT])
}

/// Overwrites the first word of `target`, and returns the new term minus the old one.
#[inline(always)]
pub(crate) fn replace_word(target: &mut [u8], word: u32) -> u32 {
    let bytes = &mut target.as_chunks_mut().0[0];
    compute_term(word).wrapping_sub(compute_term(u32::from_le_bytes(std::mem::replace(bytes, word.to_le_bytes()))))
}

/// Returns the first word of `bytes`.
#[inline(always)]
pub(crate) fn read_word(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[0])
}

/// Adds `difference` to the checksum at the start of `target`.
#[inline(always)]
pub(crate) fn update_checksum(target: &mut [u8], difference: u32) {
    replace_word(target, read_word(target).wrapping_add(difference));
}

#[inline(always)]
pub(crate) fn sum_bytes<S: Simd>(simd: S, bytes: &[u8]) -> u32 {
    let mut sum = LineSum::default();
    sum.add_bytes(simd, bytes);
    sum.get_checksum()
}

/// Equals `Kernels::compute_checksum`, with the instructions that every CPU has.
pub fn compute_checksum(bytes: &[u8]) -> u32 {
    sum_bytes(Portable, bytes)
}

/// Consecutive units of equal size, followed by the checksum of each: the panels of a matrix, or the rows of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnitLayout {
    pub unit_byte_count: usize,
    pub unit_count: usize,
}

impl UnitLayout {
    /// Includes padding to a multiple of 64.
    pub fn get_byte_count(self) -> usize {
        self.locate_checksums(0..self.unit_count).end.next_multiple_of(VECTOR_BYTE_COUNT)
    }

    pub fn locate_units(self, units: Range<usize>) -> Range<usize> {
        units.start * self.unit_byte_count..units.end * self.unit_byte_count
    }

    pub fn locate_checksums(self, units: Range<usize>) -> Range<usize> {
        let get_offset = |unit: usize| self.locate_units(0..self.unit_count).end + unit * CHECKSUM_BYTE_COUNT;
        get_offset(units.start)..get_offset(units.end)
    }

    /// Writes everything that follows the units in `bytes`.
    pub fn write_checksums(self, bytes: &mut [u8]) {
        bytes[self.locate_checksums(0..0).start..].fill(0);
        for unit in 0..self.unit_count {
            let checksum = compute_checksum(&bytes[self.locate_units(unit..unit + 1)]);
            bytes[self.locate_checksums(unit..unit + 1)].copy_from_slice(&checksum.to_le_bytes());
        }
    }

    pub fn read_checksum(self, bytes: &[u8], unit: usize) -> u32 {
        read_word(&bytes[self.locate_checksums(unit..unit + 1)])
    }

    pub fn is_unit_intact(self, kernels: Kernels, bytes: &[u8], unit: usize) -> bool {
        kernels.compute_checksum(&bytes[self.locate_units(unit..unit + 1)]) == self.read_checksum(bytes, unit)
    }
}

impl Kernels {
    pub fn compute_checksum(self, bytes: &[u8]) -> u32 {
        dispatch!(self, |simd| sum_bytes(simd, bytes))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// A term is the sum of those of its halves.
    #[test]
    fn any_change_within_one_half_of_a_word_changes_its_term() {
        for shift in [0, 16] {
            let terms = HashSet::<u32>::from_iter((0..1 << 16).map(|half| compute_term(half << shift)));
            assert_eq!(terms.len(), 1 << 16, "shift {shift}");
        }
    }
}
