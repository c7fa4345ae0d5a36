//! Prefetching of memory that the calling thread writes next.

use crate::{CACHE_LINE_BYTE_COUNT, SharedSlice};

impl<T> SharedSlice<'_, T> {
    /// Requests exclusive ownership of the cache lines of `range`, which it does not access. Stores alone would invalidate
    /// the copies of other cores only a few lines at a time.
    #[inline]
    pub fn prefetch_for_write(&self, range: std::ops::Range<usize>) {
        let [start, end] = [range.start, range.end].map(|index| self.as_mut_ptr().wrapping_add(index).addr());
        for address in (start..end).step_by(CACHE_LINE_BYTE_COUNT) {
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
}
