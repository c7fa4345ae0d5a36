//! Software prefetch of the next span, spread evenly over the arithmetic of the current span.

use caldera_system::{CACHE_LINE_BYTE_COUNT, prefetch_bytes};

/// Every page is a multiple of this size.
const CHUNK_BYTE_COUNT: usize = 4 * CACHE_LINE_BYTE_COUNT;

pub(super) struct SpanPrefetcher<'a> {
    /// The rest of the current page.
    bytes: &'a [u8],
    later_pages: &'a [&'a [u8]],
    step_byte_count: usize,
}

impl<'a> SpanPrefetcher<'a> {
    /// Returns a prefetcher that covers `pages` in about `step_count` calls of `prefetch_step`.
    #[inline(always)]
    pub(super) fn new(pages: &'a [&'a [u8]], step_count: usize) -> Self {
        let byte_count: usize = pages.iter().map(|page| page.len()).sum();
        let step_byte_count = byte_count.div_ceil(step_count.max(1)).next_multiple_of(CHUNK_BYTE_COUNT);
        Self { bytes: &[], later_pages: pages, step_byte_count }
    }

    #[inline(always)]
    pub(super) fn prefetch_step(&mut self) {
        self.prefetch_next(self.step_byte_count);
    }

    #[inline(always)]
    pub(super) fn prefetch_rest(&mut self) {
        self.prefetch_next(usize::MAX);
    }

    #[inline(always)]
    fn prefetch_next(&mut self, mut byte_count: usize) {
        loop {
            let (requested, rest) = self.bytes.split_at(byte_count.min(self.bytes.len()));
            // A constant length unrolls the loop, which otherwise has four instructions per line.
            let (chunks, tail) = requested.as_chunks::<CHUNK_BYTE_COUNT>();
            chunks.iter().for_each(|chunk| prefetch_bytes(chunk));
            prefetch_bytes(tail);
            self.bytes = rest;
            byte_count -= requested.len();
            match self.later_pages {
                [page, later_pages @ ..] if byte_count > 0 => (self.bytes, self.later_pages) = (page, later_pages),
                _ => return,
            }
        }
    }
}
