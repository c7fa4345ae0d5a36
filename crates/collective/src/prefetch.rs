//! What a thread does while it waits for frames.

use std::cell::Cell;

/// Called with the thread index while a thread waits for the network. It should work for 1-2 us, and return false when
/// it has no more work. It is not called under `WaitPolicy::Park`.
pub type IdleCallback<'a> = &'a (dyn Fn(usize) -> bool + Sync);

/// Runs the caller's callback until it has no more work.
pub(crate) struct IdleWork<'a> {
    callback: Cell<Option<IdleCallback<'a>>>,
    thread_index: usize,
}

impl<'a> IdleWork<'a> {
    pub(crate) fn new(callback: IdleCallback<'a>, thread_index: usize) -> Self {
        Self { callback: Cell::new(Some(callback)), thread_index }
    }

    /// Works for 1-2 us. Returns false if there is no more work.
    pub(crate) fn run_step(&self) -> bool {
        self.callback.set(self.callback.get().filter(|callback| callback(self.thread_index)));
        self.callback.get().is_some()
    }
}
