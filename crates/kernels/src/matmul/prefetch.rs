//! Software prefetch of the next weights, spread evenly over the arithmetic on the current ones.

use std::ops::Range;

use caldera_system::CACHE_LINE_BYTE_COUNT;

use crate::matrix::Line;
use crate::simd::is_amd_cpu;

/// With at most this many rows, a product is bound by memory and multiplies each line of weights once.
pub(super) const MAX_STREAMED_ROW_COUNT: usize = 5;
/// How far ahead *streamed* weights are prefetched: those that come from memory and multiply few rows. They are still in
/// the L1 cache when they are used, so they can bypass the other caches.
pub(super) const STREAMED_LINE_COUNT: usize = 128;

/// Weights to prefetch.
#[derive(Clone, Copy, Default)]
pub(super) struct Section<'a> {
    pub(super) lines: &'a [Line],
    pub(super) is_streamed: bool,
}

/// Splits `0..section_count` into runs. All tiles pass over a run while they prefetch the sections one further. A single
/// tile needs no other order, so only the last section, which prefetches other weights, is then a run of its own.
#[inline(always)]
pub(super) fn list_section_runs(section_count: usize, pass_count: usize) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end;
        end = if pass_count == 1 { (start + 1).max(section_count - 1) } else { start + 1 };
        (start < section_count).then_some(start..end)
    })
}

/// A cursor that a kernel advances once for each block that it multiplies.
#[derive(Clone, Copy, Default)]
pub(super) struct PanelPrefetcher {
    address: usize,
    end_address: usize,
    step_byte_count: usize,
    is_non_temporal: bool,
}

impl PanelPrefetcher {
    /// Returns a cursor that covers `section` in `count_steps()` steps.
    #[inline(always)]
    pub(super) fn new(Section { lines, is_streamed }: Section<'_>, count_steps: impl FnOnce() -> usize) -> Self {
        if lines.is_empty() {
            return Self::default();
        }
        Self {
            address: lines.as_ptr().addr(),
            end_address: lines.as_ptr_range().end.addr(),
            step_byte_count: lines.len().div_ceil(count_steps().max(1)) * CACHE_LINE_BYTE_COUNT,
            // The hint is specific to the CPU model, and was measured on AMD cores only.
            is_non_temporal: is_streamed && is_amd_cpu(),
        }
    }

    /// `R` is the height of the calling tile. High tiles have no register to spare for the choice of the hint.
    /// Unrolling the loop makes products of few rows up to 30% slower. See journal/expert-roofline.md.
    #[inline(always)]
    pub(super) fn advance<const R: usize>(&mut self) {
        let end_address = self.end_address.min(self.address + self.step_byte_count);
        while self.address < end_address {
            match R <= MAX_STREAMED_ROW_COUNT && self.is_non_temporal {
                true => prefetch_non_temporal_line(self.address),
                false => prefetch_line(self.address),
            }
            self.address += CACHE_LINE_BYTE_COUNT;
        }
    }
}

#[inline(always)]
fn prefetch_non_temporal_line(address: usize) {
    // SAFETY: SSE is part of the x86-64 baseline, and a prefetch has no architectural effect.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_NTA, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_NTA>(std::ptr::without_provenance(address));
    }
    #[cfg(not(target_arch = "x86_64"))]
    prefetch_line(address);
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
