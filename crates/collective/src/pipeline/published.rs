//! A value that one thread writes once in each operation, and that all threads may then read.

use std::cell::UnsafeCell;
use std::sync::atomic::{AtomicU64, Ordering};

/// A generation numbers the operations that reuse the value, from 1 on.
#[derive(Default)]
#[repr(C, align(128))]
pub(crate) struct Published<T> {
    generation: AtomicU64,
    value: UnsafeCell<T>,
}

// SAFETY: the contract of `try_publish` excludes concurrent access to `value` during a write.
unsafe impl<T: Send + Sync> Sync for Published<T> {}

impl<T> Published<T> {
    /// Returns `None` until the value of `generation` is published.
    #[inline]
    pub(crate) fn get_value(&self, generation: u64) -> Option<&T> {
        // SAFETY: a published value is written again only after all references of its generation have ended.
        (self.generation.load(Ordering::Acquire) == generation).then(|| unsafe { &*self.value.get() })
    }

    /// Publishes the value if `write` returns true, and returns that result.
    ///
    /// # Safety
    /// Only one thread may pass `generation`, and not after it is published. All uses of other generations must have ended.
    #[inline]
    pub(crate) unsafe fn try_publish<E>(
        &self,
        generation: u64,
        write: impl FnOnce(&mut T) -> Result<bool, E>,
    ) -> Result<bool, E> {
        // SAFETY: the caller's guarantee, and `get_value` returns no reference before the store below.
        let is_complete = write(unsafe { &mut *self.value.get() })?;
        if is_complete {
            self.generation.store(generation, Ordering::Release);
        }
        Ok(is_complete)
    }
}
