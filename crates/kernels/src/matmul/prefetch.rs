//! Software prefetch of the next weights, spread evenly over the arithmetic on the current ones.

use caldera_system::CACHE_LINE_BYTE_COUNT;

use crate::matrix::Line;

/// A cursor that a kernel advances once for each block that it multiplies.
#[derive(Clone, Copy, Default)]
pub(super) struct PanelPrefetcher {
    address: usize,
    end_address: usize,
    step_byte_count: usize,
}

impl PanelPrefetcher {
    /// Returns a cursor that covers `lines` in `step_count` steps.
    #[inline(always)]
    pub(super) fn new(lines: &[Line], step_count: usize) -> Self {
        let step_byte_count = lines.len().div_ceil(step_count.max(1)) * CACHE_LINE_BYTE_COUNT;
        Self { address: lines.as_ptr().addr(), end_address: lines.as_ptr_range().end.addr(), step_byte_count }
    }

    #[inline(always)]
    pub(super) fn advance(&mut self) {
        let end_address = self.end_address.min(self.address + self.step_byte_count);
        while self.address < end_address {
            prefetch_line(self.address);
            self.address += CACHE_LINE_BYTE_COUNT;
        }
    }
}

/// Requests the line at `address`, which need not be mapped. The L1 hint streams about 4% faster than the L2 hint, although
/// the weights that are requested ahead exceed that cache.
#[inline(always)]
pub(super) fn prefetch_line(address: usize) {
    // SAFETY: SSE is part of the x86-64 baseline, and a prefetch has no architectural effect.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address));
    }
    // SAFETY: PRFM is part of the AArch64 baseline, and has no architectural effect.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{0}]", in(reg) address, options(nostack, nomem, preserves_flags));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}
