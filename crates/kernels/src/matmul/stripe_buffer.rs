//! A thread's 32-bit sums of one stripe of a `StripedProduct`.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use super::reduce_tile::{NarrowSums, Output};
use crate::simd::Simd;
use crate::sum_checksum::LaneTotals;

/// In a spare buffer, all sums are zero and no row is used.
#[derive(Default)]
pub(super) struct StripeBuffer {
    /// Indexed by `row * row_stride + panel offset`.
    pub(super) sums: Vec<NarrowSums>,
    pub(super) is_row_used: Vec<bool>,
    row_stride: usize,
    /// While the buffer is in use, the spare buffers of the thread that took it.
    origin: Option<Arc<Mutex<Vec<StripeBuffer>>>>,
}

impl StripeBuffer {
    /// Returns a spare buffer of the calling thread.
    pub(super) fn take_spare(row_count: usize, row_stride: usize) -> Self {
        thread_local!(static SPARE_BUFFERS: Arc<Mutex<Vec<StripeBuffer>>> = Arc::default());
        let origin = SPARE_BUFFERS.with(Arc::clone);
        let mut buffer = origin.lock().expect("a panic in a compute thread aborts").pop().unwrap_or_default();
        buffer.sums.resize(buffer.sums.len().max(row_count * row_stride), NarrowSums::default());
        buffer.is_row_used.resize(row_count, false);
        Self { row_stride, origin: Some(origin), ..buffer }
    }

    /// Returns each used row and its first `panel_count` sums.
    #[inline(always)]
    pub(super) fn list_rows(&self, panel_count: usize) -> impl Iterator<Item = (usize, &[NarrowSums])> {
        let rows = (0..self.is_row_used.len()).filter(|&row| self.is_row_used[row]);
        rows.map(move |row| (row, &self.sums[row * self.row_stride..][..panel_count]))
    }

    /// Zeroes the buffer, which has sums of `panel_count` panels, and returns it to the thread that took it.
    pub(super) fn release_buffer(mut self, panel_count: usize) {
        for (sums, is_used) in self.sums.chunks_mut(self.row_stride).zip(&mut self.is_row_used) {
            if std::mem::take(is_used) {
                sums[..panel_count].fill(NarrowSums::default());
            }
        }
        let origin = self.origin.take().expect("the buffer is in use");
        origin.lock().expect("a panic in a compute thread aborts").push(self);
    }

    #[inline(always)]
    pub(super) fn add_buffer<S: Simd>(&mut self, simd: S, other: &Self, panel_count: usize) {
        for (row, addends) in other.list_rows(panel_count) {
            self.is_row_used[row] = true;
            for (sums, addends) in self.sums[row * self.row_stride..].iter_mut().zip(addends) {
                sums.add_vectors(simd, addends.load_vectors(simd));
            }
        }
    }

    #[inline(always)]
    pub(super) fn compute_checksum<S: Simd>(&self, simd: S, output: &Output, panels: &Range<usize>) -> i64 {
        let mut lane_totals = LaneTotals::default();
        for (row, row_sums) in self.list_rows(panels.len()) {
            for (panel_index, sums) in panels.clone().zip(row_sums) {
                lane_totals.add_panel(simd, output.get_checksum_index(row, panel_index), sums.load_vectors(simd));
            }
        }
        lane_totals.get_checksum()
    }
}
