//! Verifies panels against their checksums while a kernel multiplies them.

use caldera_system::prefetch_value;

use crate::checksum::LineSum;
use crate::matrix::{Line, Panels};
use crate::simd::Simd;

/// A cursor that the last tile of rows advances with each block, so it reads lines that are in the L1 cache anyway.
pub(super) struct PanelVerifier<'a> {
    sum: LineSum,
    unread_lines: &'a [Line],
}

impl<'a> PanelVerifier<'a> {
    #[inline(always)]
    pub(super) fn new(panels: Panels<'a>) -> Self {
        prefetch_value(panels.checksums);
        Self { sum: LineSum::default(), unread_lines: panels.lines }
    }

    #[inline(always)]
    pub(super) fn advance<S: Simd>(&mut self, simd: S, line_count: usize) {
        if let Some(lines) = self.unread_lines.split_off(..line_count) {
            self.sum.add_lines(simd, lines);
        }
    }

    #[inline(always)]
    pub(super) fn get_unread_lines(&self) -> &'a [Line] {
        self.unread_lines
    }

    /// Reads the remaining lines, and records a mismatch. `panels` are those of `new`.
    #[inline(always)]
    pub(super) fn verify_panels<S: Simd>(&mut self, simd: S, panels: Panels<'_>) {
        panels.verify_checksum(self.finish_checksum(simd));
    }

    /// Reads the remaining lines, and returns the checksum of all.
    #[inline(always)]
    pub(super) fn finish_checksum<S: Simd>(&mut self, simd: S) -> u32 {
        self.sum.add_lines(simd, std::mem::take(&mut self.unread_lines));
        self.sum.get_checksum()
    }
}

impl Panels<'_> {
    /// Records a mismatch unless `actual` is the checksum of all lines.
    #[inline(always)]
    pub(super) fn verify_checksum(self, actual: u32) {
        let mut expected = 0_u32;
        for &checksum in self.checksums {
            expected = expected.wrapping_add(u32::from_le_bytes(checksum));
        }
        self.mismatch_flag.record_check(actual == expected);
    }
}
