//! Adds reduced sums to the residual tile by tile, as the threads of a reduction unpack them.

use std::ops::Range;

use caldera_system::SharedSlice;

use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::PANEL_WIDTH;
use crate::simd::{LANE_COUNT, Simd};
use crate::sum_checksum::LaneTotals;

/// Gives the same bits as `ResidualUpdate::sums`.
pub struct ResidualAdder<'a> {
    kernels: Kernels,
    residual: SharedSlice<'a, f32>,
    quanta: &'a [f32],
    row_length: usize,
}

impl<'a> ResidualAdder<'a> {
    /// The sums of a row are multiples of its entry in `quanta`.
    pub fn new(kernels: Kernels, residual: &'a mut [f32], quanta: &'a [f32], row_length: usize) -> Self {
        Self { kernels, residual: SharedSlice::new(residual), quanta, row_length }
    }

    /// Prepares the calling thread for `add_tile`.
    pub fn prefetch_tile(&self, rows: Range<usize>, panels: Range<usize>) {
        for start in rows.map(|row| row * self.row_length) {
            self.residual.prefetch_for_write(start + panels.start * PANEL_WIDTH..start + panels.end * PANEL_WIDTH);
        }
    }

    /// Adds `sums`, which has all `rows` of one of `panels` after another, and returns their checksum.
    ///
    /// # Safety
    /// Concurrent calls must be for disjoint tiles, and `panels` must lie within a row.
    pub unsafe fn add_tile(&self, rows: Range<usize>, panels: Range<usize>, sums: &[i64]) -> i64 {
        assert_eq!(sums.len(), rows.len() * panels.len() * PANEL_WIDTH, "the sums do not match the tile");
        dispatch!(self.kernels, |simd| {
            let (mut blocks, mut lane_totals) = (sums.as_chunks::<PANEL_WIDTH>().0.iter(), LaneTotals::default());
            for panel in panels {
                for (row, block) in rows.clone().zip(&mut blocks) {
                    let (start, quantum) =
                        (row * self.row_length + panel * PANEL_WIDTH, simd.splat_f32(self.quanta[row]));
                    // SAFETY: the caller's guarantee.
                    let values = unsafe { self.residual.get_mut(start..start + PANEL_WIDTH) };
                    for (values, sums) in values.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(block.as_chunks().0) {
                        let addends = simd.mul_f32(simd.convert_i64_to_f32(sums), quantum);
                        simd.store_f32(simd.add_f32(simd.load_f32(values), addends), values);
                    }
                    lane_totals.add_sums(start, block);
                }
            }
            lane_totals.get_checksum()
        })
    }
}
