//! A mutable slice whose disjoint ranges are written by several threads.

use std::marker::PhantomData;
use std::ops::Range;

/// An exclusive borrow of a slice that the threads of one `ThreadPool::run` call share.
pub struct SharedSlice<'a, T> {
    pointer: *mut T,
    length: usize,
    borrow: PhantomData<&'a mut [T]>,
}

// SAFETY: every access goes through an unsafe method whose caller guarantees the absence of data races.
unsafe impl<T: Send + Sync> Sync for SharedSlice<'_, T> {}
// SAFETY: the type is an exclusive borrow, like `&mut [T]`.
unsafe impl<T: Send> Send for SharedSlice<'_, T> {}

impl<'a, T> SharedSlice<'a, T> {
    #[inline]
    pub fn new(slice: &'a mut [T]) -> Self {
        Self { pointer: slice.as_mut_ptr(), length: slice.len(), borrow: PhantomData }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline]
    pub fn as_mut_ptr(&self) -> *mut T {
        self.pointer
    }

    /// Panics if `range` is out of bounds.
    ///
    /// # Safety
    /// No element of `range` may be written while the result is live.
    #[inline]
    pub unsafe fn get(&self, range: Range<usize>) -> &[T] {
        assert!(range.start <= range.end && range.end <= self.length);
        // SAFETY: `range` is in bounds, and the caller excludes writers.
        unsafe { std::slice::from_raw_parts(self.pointer.add(range.start), range.len()) }
    }

    /// Panics if `range` is out of bounds.
    ///
    /// # Safety
    /// No element of `range` may be accessed through another reference while the result is live.
    #[inline]
    #[expect(clippy::mut_from_ref, reason = "the caller guarantees exclusive access")]
    pub unsafe fn get_mut(&self, range: Range<usize>) -> &mut [T] {
        assert!(range.start <= range.end && range.end <= self.length);
        // SAFETY: `range` is in bounds, and the caller guarantees exclusive access.
        unsafe { std::slice::from_raw_parts_mut(self.pointer.add(range.start), range.len()) }
    }
}
