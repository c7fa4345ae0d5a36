//! Verifies panels against their checksums while a kernel multiplies them.

use std::ops::Range;

use caldera_system::prefetch_value;

use crate::checksum::LineSum;
use crate::matrix::{Line, Panels};
use crate::simd::Simd;

/// Two blocks may share a line of scales.
const MIN_LAG_BLOCK_COUNT: usize = 2;

/// A cursor that the last tile of rows advances with each block, so it reads lines that are in the L1 cache anyway.
/// It stays behind that tile, since a bit that flips after its verification must reach no product.
pub(super) struct PanelVerifier<'a> {
    sum: LineSum,
    unread_lines: &'a [Line],
    /// The number of calls of `advance` that are still to be skipped.
    lag_block_count: usize,
    /// They are read at the end, since blocks use them long after the cursor would have passed.
    header_lines: &'a [Line],
}

impl<'a> PanelVerifier<'a> {
    /// For a product that may read any line of a panel until it starts the next one.
    #[inline(always)]
    pub(super) fn for_panels(panels: Panels<'a>) -> Self {
        prefetch_value(panels.checksums);
        let lag_block_count = panels.block_count as usize;
        Self { sum: LineSum::default(), unread_lines: panels.lines, lag_block_count, header_lines: &[] }
    }

    /// For a product that reads `blocks` of one panel in order. The verifiers of consecutive ranges cover each line of the
    /// panel once, and a line that two ranges use belongs to the later one.
    #[inline(always)]
    pub(super) fn for_blocks(panel: Panels<'a>, blocks: Range<usize>) -> Self {
        prefetch_value(panel.checksums);
        let (header_lines, block_lines) = panel.lines.split_at(panel.header_line_count as usize);
        let locate_scales = |block_index: usize| panel.weight_type.locate_block(block_index).0;
        let start = if blocks.start == 0 { 0 } else { locate_scales(blocks.start) };
        let (unread_lines, header_lines) = match blocks.end == panel.block_count as usize {
            true => (&block_lines[start..], header_lines),
            false => (&block_lines[start..locate_scales(blocks.end)], &[][..]),
        };
        Self { sum: LineSum::default(), unread_lines, lag_block_count: MIN_LAG_BLOCK_COUNT, header_lines }
    }

    /// Call it before each block.
    #[inline(always)]
    pub(super) fn advance<S: Simd>(&mut self, simd: S, line_count: usize) {
        if self.lag_block_count > 0 {
            self.lag_block_count -= 1;
        } else if let Some(lines) = self.unread_lines.split_off(..line_count) {
            self.sum.add_lines(simd, lines);
        }
    }

    /// Reads the remaining lines, and records a mismatch. The verifier must cover all of `panels`.
    #[inline(always)]
    pub(super) fn verify_panels<S: Simd>(&mut self, simd: S, panels: Panels<'_>) {
        panels.verify_checksum(self.finish_checksum(simd));
    }

    /// Reads the remaining lines, and returns the checksum of all.
    #[inline(always)]
    pub(super) fn finish_checksum<S: Simd>(&mut self, simd: S) -> u32 {
        for lines in [&mut self.unread_lines, &mut self.header_lines] {
            self.sum.add_lines(simd, std::mem::take(lines));
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::portable::Portable;
    use crate::{Matrix, MatrixLayout, MatrixSource, WeightType};

    fn count_lines_before(panels: Panels, lines: &[Line]) -> usize {
        (lines.as_ptr().addr() - panels.lines.as_ptr().addr()) / size_of::<Line>()
    }

    #[test]
    fn no_line_is_verified_before_its_last_use() {
        const BLOCK_COUNT: usize = 24;
        for weight_type in WeightType::ALL {
            let layout = MatrixLayout { weight_type, output_count: 96, input_count: 32 * BLOCK_COUNT };
            let bytes = &vec![0x1b; weight_type.get_row_byte_count(layout.input_count)];
            let matrix =
                Matrix::from_source(layout, MatrixSource { bytes, row_byte_count: 0, first_input: 0 }).unwrap();
            let (panels, line_count) = (matrix.get_panels(), weight_type.get_block_line_count());
            let mut verifier = PanelVerifier::for_panels(panels);
            for index in 0..3 * BLOCK_COUNT {
                verifier.advance(Portable, line_count);
                let panel_start = index / BLOCK_COUNT * panels.panel_line_count as usize;
                assert!(
                    count_lines_before(panels, verifier.unread_lines) <= panel_start,
                    "{weight_type}, block {index}"
                );
            }
            verifier.verify_panels(Portable, panels);

            let (panel, mut checksum) = (panels.select(0..1), 0_u32);
            for blocks in [0..1, 1..7, 7..16, 16..BLOCK_COUNT] {
                let mut verifier = PanelVerifier::for_blocks(panel, blocks.clone());
                for index in blocks {
                    verifier.advance(Portable, line_count);
                    let header_line_count = panel.header_line_count as usize;
                    let unused_lines = header_line_count..=header_line_count + weight_type.locate_block(index).0;
                    let cursor = count_lines_before(panel, verifier.unread_lines);
                    assert!(unused_lines.contains(&cursor), "{weight_type}, block {index}");
                }
                checksum = checksum.wrapping_add(verifier.finish_checksum(Portable));
            }
            panel.verify_checksum(checksum);
            assert!(!matrix.get_mismatch_flag().has_mismatch(), "{weight_type}");
        }
    }
}
