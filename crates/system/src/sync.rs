//! The primitives of the pool and the barrier. `tests/model_check.rs` replaces this module with those of `loom`.

pub(crate) use std::sync::atomic;
pub(crate) use std::thread;

/// `std::cell::UnsafeCell` with the interface of `loom`.
#[derive(Default)]
pub(crate) struct UnsafeCell<T>(std::cell::UnsafeCell<T>);

impl<T> UnsafeCell<T> {
    pub(crate) fn with<R>(&self, read: impl FnOnce(*const T) -> R) -> R {
        read(self.0.get())
    }

    pub(crate) fn with_mut<R>(&self, write: impl FnOnce(*mut T) -> R) -> R {
        write(self.0.get())
    }
}
