//! A buffer whose elements start at a cache line.

use std::ops::{Deref, DerefMut, Range};

use crate::CACHE_LINE_BYTE_COUNT;
use crate::memory::advise_huge_pages;

/// A page that is first read and then written, as sums are, starts as the shared zero page, and its replacement
/// interrupts every thread of the process. From this size on, that costs more than the memory of an unused end.
const MIN_COMMITTED_BYTE_COUNT: usize = 8 << 20;

/// A `Vec` is aligned to 16 bytes only. Every 64-byte access to it then spans two lines, and threads that write adjacent
/// column ranges share a line in every row.
pub struct AlignedBuffer<T> {
    values: Vec<T>,
    range: Range<usize>,
}

impl<T: Copy + Default> AlignedBuffer<T> {
    /// Returns `length` default values. For a number type, a small buffer's memory is committed on first access.
    pub fn new(length: usize) -> Self {
        const { assert!(size_of::<T>() == align_of::<T>() && size_of::<T>() <= CACHE_LINE_BYTE_COUNT) };
        let padded_length = length + CACHE_LINE_BYTE_COUNT / size_of::<T>();
        let values = match length * size_of::<T>() {
            ..MIN_COMMITTED_BYTE_COUNT => vec![T::default(); padded_length],
            _ => create_committed_values(padded_length),
        };
        let start = values.as_ptr().addr().wrapping_neg() % CACHE_LINE_BYTE_COUNT / size_of::<T>();
        Self { values, range: start..start + length }
    }
}

fn create_committed_values<T: Copy + Default>(length: usize) -> Vec<T> {
    let mut values = Vec::with_capacity(length);
    advise_huge_pages(values.spare_capacity_mut());
    // Without `black_box`, the optimizer may merge the allocation and the writes into one `calloc`.
    values.resize(length, std::hint::black_box(T::default()));
    values
}

impl<T> Deref for AlignedBuffer<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.values[self.range.clone()]
    }
}

impl<T> DerefMut for AlignedBuffer<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.values[self.range.clone()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_of_any_length_start_at_a_cache_line() {
        for buffer in [1, 3, 9, 100_000, MIN_COMMITTED_BYTE_COUNT / 8].map(AlignedBuffer::<i64>::new) {
            assert!(buffer.as_ptr().addr().is_multiple_of(CACHE_LINE_BYTE_COUNT), "length {}", buffer.len());
        }
        assert_eq!(*AlignedBuffer::<f32>::new(3), [0.0; 3]);
    }
}
