//! What a thread does while it waits for frames.

use std::cell::Cell;
use std::ops::Range;

use caldera_system::CACHE_LINE_BYTE_COUNT;

/// Half of a typical L2 cache.
const MAX_OWNED_BYTE_COUNT: usize = 512 << 10;
/// Prefetching this much from another core takes about 1 us.
const STEP_BYTE_COUNT: usize = 8 << 10;

/// Called with the thread index while a thread waits for the network. It should work for 1-2 us, and return false when
/// it has no more work. It is not called under `WaitPolicy::Park`.
pub type IdleCallback<'a> = &'a (dyn Fn(usize) -> bool + Sync);

/// First prefetches the values that the thread writes next, then runs the caller's callback until it has no more work.
pub(crate) struct IdleWork<'a> {
    callback: Cell<Option<IdleCallback<'a>>>,
    thread_index: usize,
    pending_addresses: Cell<Range<usize>>,
}

impl<'a> IdleWork<'a> {
    pub(crate) fn new(callback: IdleCallback<'a>, thread_index: usize) -> Self {
        Self { callback: Cell::new(Some(callback)), thread_index, pending_addresses: Cell::default() }
    }

    pub(crate) fn queue_write_prefetch(&self, addresses: Range<usize>) {
        self.pending_addresses.set(addresses.start..addresses.end.min(addresses.start + MAX_OWNED_BYTE_COUNT));
    }

    /// Works for 1-2 us. Returns false if there is no more work.
    pub(crate) fn run_step(&self) -> bool {
        let addresses = self.pending_addresses.take();
        if addresses.is_empty() {
            self.callback.set(self.callback.get().filter(|callback| callback(self.thread_index)));
            return self.callback.get().is_some();
        }
        let split = addresses.end.min(addresses.start + STEP_BYTE_COUNT);
        prefetch_for_write(addresses.start..split);
        self.pending_addresses.set(split..addresses.end);
        true
    }
}

/// Requests exclusive ownership of the cache lines of `addresses`, which are never dereferenced.
#[inline]
fn prefetch_for_write(addresses: Range<usize>) {
    for address in addresses.step_by(CACHE_LINE_BYTE_COUNT) {
        // SAFETY: PREFETCHW has no architectural effect, and x86-64 CPUs without it execute it as a no-op.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::asm!("prefetchw [{0}]", in(reg) address, options(nostack, readonly, preserves_flags));
        }
        // SAFETY: PRFM is part of the AArch64 baseline, and has no architectural effect.
        #[cfg(target_arch = "aarch64")]
        unsafe {
            std::arch::asm!("prfm pstl2keep, [{0}]", in(reg) address, options(nostack, readonly, preserves_flags));
        }
    }
}
