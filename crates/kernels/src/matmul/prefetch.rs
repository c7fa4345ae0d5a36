//! Software prefetch of the next weights, spread evenly over the arithmetic on the current ones.

use caldera_system::CACHE_LINE_BYTE_COUNT;

use crate::matrix::Panels;

/// A cursor that a kernel advances once for each block that it multiplies.
#[derive(Clone, Copy, Default)]
pub(super) struct Prefetcher {
    address: usize,
    step_byte_count: usize,
}

impl Prefetcher {
    /// Returns a cursor that covers `next` while kernels make `pass_count` passes over `current`.
    #[inline(always)]
    pub(super) fn new(current: Panels<'_>, pass_count: usize, next: Option<Panels<'_>>) -> Self {
        let Some(next) = next else { return Self::default() };
        let block_byte_count = current.weight_type.count_block_lines(2) * CACHE_LINE_BYTE_COUNT / 2;
        Self { address: next.lines.as_ptr().addr(), step_byte_count: block_byte_count.div_ceil(pass_count) }
    }

    #[inline(always)]
    pub(super) fn advance(&mut self) {
        let mut offset = 0;
        while offset < self.step_byte_count {
            prefetch_line(self.address + offset);
            offset += CACHE_LINE_BYTE_COUNT;
        }
        self.address += self.step_byte_count;
    }
}

/// Requests the line at `address`, which need not be mapped.
#[inline(always)]
pub(super) fn prefetch_line(address: usize) {
    // SAFETY: SSE is part of the x86-64 baseline, and a prefetch has no architectural effect.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(std::ptr::without_provenance(address));
    }
    // SAFETY: PRFM is part of the AArch64 baseline, and has no architectural effect.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl2keep, [{0}]", in(reg) address, options(nostack, nomem, preserves_flags));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}
