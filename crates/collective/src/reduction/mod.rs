//! Reductions of a matrix of integer sums, which a kernel produces in *stripes* of columns.
//!
//! A *panel* is a column of blocks. The ranges and the stripes both split the panels evenly, and each stripe lies in one
//! range. Ranks may use different stripe counts, because a packed sum lists its blocks panel by panel.
//!
//! A *row-major* reduction treats the matrix as one long row, which has one range, and leaves its result in that memory.

mod in_place;
pub mod packed_sum;
pub mod packing;
mod payloads;

use std::ops::Range;

use arrayvec::ArrayVec;
use caldera_system::{MAX_RANK_COUNT, SharedSlice, split_evenly};

use self::packing::{BLOCK_VALUE_COUNT, BlockGrid, Packer};
pub(crate) use self::payloads::{Piece, SumPayloads};
use crate::pipeline::PipelineThread;

/// The driver thread packs and stores up to this many values alone, because it also produces and consumes them alone.
pub(crate) const MAX_DRIVER_VALUE_COUNT: usize = 2_100;

/// The sums of a reduction. It is equal on all ranks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SumShape {
    pub row_count: usize,
    pub row_length: usize,
    /// In a reduce-scatter, member `i` gets the rows from element `i` to element `i + 1`. It is empty in an all-reduce.
    pub row_bounds: ArrayVec<usize, { MAX_RANK_COUNT + 1 }>,
    /// Whether the checksums of the stripes are reduced with the sums.
    pub has_checksum: bool,
    /// It is true for `Communicator::poll_row_major_reduction`, and false for `Communicator::begin_reduction`.
    pub is_row_major: bool,
}

impl SumShape {
    /// Returns the shape of a plain all-reduce.
    pub(crate) fn from_value_count(value_count: usize) -> Self {
        Self { row_count: 1, row_length: value_count, is_row_major: true, ..Self::default() }
    }

    fn get_row_block_count(&self) -> usize {
        self.row_length.div_ceil(BLOCK_VALUE_COUNT)
    }

    pub(crate) fn get_panel_count(&self) -> usize {
        self.get_row_block_count() * if self.is_row_major { self.row_count } else { 1 }
    }

    fn get_panel_height(&self) -> usize {
        if self.is_row_major { 1 } else { self.row_count }
    }

    pub(crate) fn get_value_count(&self) -> usize {
        self.row_count * self.row_length
    }
}

/// A rectangle of blocks.
#[derive(Clone, Debug)]
pub struct Tile {
    pub rows: Range<usize>,
    pub panels: Range<usize>,
}

impl Tile {
    fn get_block_count(&self) -> usize {
        self.rows.len() * self.panels.len()
    }

    /// Returns the indexes of the tile's values in a single row of `value_count`.
    pub(crate) fn locate_values(&self, value_count: usize) -> Range<usize> {
        self.panels.start * BLOCK_VALUE_COUNT..value_count.min(self.panels.end * BLOCK_VALUE_COUNT)
    }
}

/// Takes the result of a reduction, on all threads.
#[derive(Clone, Copy)]
pub struct SumConsumer<'a> {
    /// Called some time before the same thread consumes the parts of this tile.
    pub prefetch_tile: &'a (dyn Fn(&Tile) + Sync),
    /// Receives the sums of disjoint tiles, panel by panel, and returns their wrapping total.
    pub consume_sums: &'a (dyn Fn(&Tile, &[i64]) -> i64 + Sync),
}

/// What receives the result of a reduction.
#[derive(Clone, Copy)]
pub(crate) enum SumTarget<'a> {
    Consumer(SumConsumer<'a>),
    /// The input of a row-major reduction.
    Values(&'a SharedSlice<'a, i64>),
}

/// The sums of one stripe. The block of a row and a panel is at `row * row_stride + panel offset`.
#[derive(Clone, Copy)]
pub enum StripeBlocks<'a> {
    Narrow(&'a [[i32; BLOCK_VALUE_COUNT]]),
    Wide(&'a [[i64; BLOCK_VALUE_COUNT]]),
}

/// Takes the stripes that one thread of a kernel completes.
pub struct StripeWriter<'a, 'b> {
    pub(crate) payloads: &'a SumPayloads<'a>,
    pub(crate) thread: &'a mut PipelineThread<'b>,
}

impl StripeWriter<'_, '_> {
    pub fn get_thread_index(&self) -> usize {
        self.thread.thread_index
    }

    /// Sends and forwards what is ready. The kernel should call it every few microseconds.
    #[inline]
    pub fn serve_links(&mut self) {
        self.thread.serve_links();
    }

    /// The values of `checksum` for all stripes must add up to the wrapping total of their sums. Panics if the stripe was
    /// already written.
    pub fn write_stripe(&mut self, stripe_index: usize, blocks: StripeBlocks, row_stride: usize, checksum: i64) {
        let SumPayloads { shape, stripe_count, .. } = self.payloads;
        let first_panel = split_evenly(shape.get_panel_count(), *stripe_count, stripe_index).start;
        self.pack_stripe(stripe_index, checksum, |packer, Tile { rows, panels }, widths, output| {
            let start = if rows.is_empty() { 0 } else { rows.start * row_stride + panels.start - first_panel };
            let (row_count, panel_count) = (rows.len(), panels.len());
            match blocks {
                StripeBlocks::Narrow(blocks) => {
                    let grid = BlockGrid { blocks: &blocks[start..], row_stride, row_count, panel_count };
                    packer.pack_narrow_grid(grid, widths, output)
                }
                StripeBlocks::Wide(blocks) => {
                    let grid = BlockGrid { blocks: &blocks[start..], row_stride, row_count, panel_count };
                    packer.pack_wide_grid(grid, widths, output)
                }
            }
        });
        self.serve_links();
    }

    /// `pack_tile(packer, tile, widths, output)` returns the size that it wrote to `output`.
    pub(crate) fn pack_stripe(
        &mut self,
        stripe_index: usize,
        checksum: i64,
        pack_tile: impl Fn(Packer, &Tile, &mut [u8], &mut [u8]) -> usize,
    ) {
        self.thread.measure_link_work(|| self.payloads.pack_stripe(stripe_index, checksum, pack_tile));
    }
}
