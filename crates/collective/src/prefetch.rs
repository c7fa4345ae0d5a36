//! Prefetching for writes. Between cores that share no cache, taking ownership of a line costs over 200 ns.

use std::ops::Range;

use caldera_system::CACHE_LINE_BYTE_COUNT;

/// Requests exclusive ownership of the cache lines of `addresses`, which are never dereferenced.
#[inline]
pub(crate) fn prefetch_for_write(addresses: Range<usize>) {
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
