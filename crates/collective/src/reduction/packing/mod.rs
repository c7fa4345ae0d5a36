//! Lossless variable-width encoding of `i64` values, and summation directly from that encoding.
//!
//! Values are grouped in blocks of 32, and the last block is padded with zeros. Each block has a width: the bits that
//! its widest value needs in two's complement, which is 0 to 16, or else 32 or 64. A block is stored as 32 little-endian
//! fields of that width, in `4 * width` bytes. Widths are stored apart from blocks, so the offset of any block is a
//! sum of bytes and threads can share one message. Addition wraps, so it is associative for all inputs.

mod portable;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod x86;

use caldera_system::prefetch_bytes;

pub use crate::bytes::SLACK_BYTE_COUNT;

pub const BLOCK_VALUE_COUNT: usize = 32;
pub const MAX_BLOCK_BYTE_COUNT: usize = 8 * BLOCK_VALUE_COUNT;
const MAX_NARROW_WIDTH: usize = 16;

/// Input is usually in another core's cache, which hardware prefetchers read at a fraction of the possible rate.
const PREFETCH_PACKED_BYTE_COUNT: usize = 1536;

type Block<T = i64> = [T; BLOCK_VALUE_COUNT];

/// Blocks that are packed panel by panel. That of a row and a panel is at `row * row_stride + panel`.
#[derive(Clone, Copy)]
pub struct BlockGrid<'a, T> {
    pub blocks: &'a [Block<T>],
    pub row_stride: usize,
    pub row_count: usize,
    pub panel_count: usize,
}

impl<'a> BlockGrid<'a, i64> {
    fn from_blocks(blocks: &'a [Block]) -> Self {
        Self { blocks, row_stride: 1, row_count: blocks.len(), panel_count: 1 }
    }
}

/// Returns the size of the blocks that have `widths`.
#[inline]
pub fn get_packed_byte_count(widths: &[u8]) -> usize {
    4 * widths.iter().map(|&width| u32::from(width)).sum::<u32>() as usize
}

#[inline]
pub fn are_widths_valid(widths: &[u8]) -> bool {
    widths.iter().fold(true, |is_valid, &width| is_valid & ((width <= 16) | (width == 32) | (width == 64)))
}

/// A position in packed values.
#[derive(Clone, Copy, Default)]
pub struct PackedReader<'a> {
    widths: &'a [u8],
    blocks: &'a [u8],
}

impl<'a> PackedReader<'a> {
    /// Starts at block `first_block`. `widths` must be valid, and `blocks` must include `SLACK_BYTE_COUNT` more bytes.
    #[inline]
    pub fn new(widths: &'a [u8], blocks: &'a [u8], first_block: usize) -> Self {
        let (skipped_widths, widths) = widths.split_at(first_block);
        let blocks = &blocks[get_packed_byte_count(skipped_widths)..];
        prefetch_bytes(&blocks[..blocks.len().min(PREFETCH_PACKED_BYTE_COUNT)]);
        Self { widths, blocks }
    }

    /// Prefetches the next `block_count` blocks.
    pub(crate) fn prefetch_blocks(&self, block_count: usize) {
        let blocks = &self.blocks[..get_packed_byte_count(&self.widths[..block_count])];
        prefetch_bytes(blocks.get(PREFETCH_PACKED_BYTE_COUNT..).unwrap_or_default());
    }

    /// Returns the width of the next block, and the bytes from its start.
    #[inline(always)]
    fn take_block(&mut self) -> (usize, &'a [u8]) {
        let (width, bytes) = (usize::from(self.widths[0]), self.blocks);
        if let Some(byte) = bytes.get(PREFETCH_PACKED_BYTE_COUNT) {
            prefetch_bytes(std::slice::from_ref(byte));
        }
        (self.widths, self.blocks) = (&self.widths[1..], &bytes[4 * width..]);
        (width, bytes)
    }
}

/// The kernels for one instruction set. All sets produce the same bytes and sums.
#[derive(Clone, Copy)]
pub struct Packer {
    name: &'static str,
    pack_wide: fn(BlockGrid<i64>, &mut [u8], &mut [u8]) -> usize,
    pack_narrow: fn(BlockGrid<i32>, &mut [u8], &mut [u8]) -> usize,
    add_blocks: fn(&mut [Block], bool, &mut [PackedReader<'_>]),
}

impl Packer {
    /// Returns the sets that this CPU supports, slowest first.
    pub fn list_available() -> Vec<Self> {
        let portable = Self {
            name: "portable",
            pack_wide: portable::pack_blocks,
            pack_narrow: portable::pack_blocks,
            add_blocks: portable::add_blocks,
        };
        #[cfg(target_arch = "x86_64")]
        let accelerated = x86::detect_packers();
        #[cfg(not(target_arch = "x86_64"))]
        let accelerated = Vec::new();
        [vec![portable], accelerated].concat()
    }

    pub fn detect() -> Self {
        *Self::list_available().last().expect("the portable set is always available")
    }

    pub fn get_name(&self) -> &'static str {
        self.name
    }

    /// Writes one width per block and the blocks, and returns the size of the blocks. `blocks` must have space for the
    /// result and `SLACK_BYTE_COUNT` more bytes.
    #[inline]
    pub fn pack_values(&self, values: &[i64], widths: &mut [u8], blocks: &mut [u8]) -> usize {
        let (full_blocks, tail) = values.as_chunks();
        let (full_widths, tail_widths) = widths.split_at_mut(full_blocks.len());
        let mut byte_count = self.pack_wide_grid(BlockGrid::from_blocks(full_blocks), full_widths, blocks);
        if !tail.is_empty() {
            let tail = [pad_block(tail)];
            byte_count +=
                self.pack_wide_grid(BlockGrid::from_blocks(&tail), &mut tail_widths[..1], &mut blocks[byte_count..]);
        }
        byte_count
    }

    /// Like `pack_values`.
    #[inline]
    pub fn pack_wide_grid(&self, grid: BlockGrid<i64>, widths: &mut [u8], blocks: &mut [u8]) -> usize {
        (self.pack_wide)(grid, widths, blocks)
    }

    /// Writes the same bytes as `pack_wide_grid` for the same values.
    #[inline]
    pub fn pack_narrow_grid(&self, grid: BlockGrid<i32>, widths: &mut [u8], blocks: &mut [u8]) -> usize {
        (self.pack_narrow)(grid, widths, blocks)
    }

    /// Sets `values` to the sum of `sources`, plus the previous `values` if `is_added`, and advances the sources.
    #[inline]
    pub fn sum_values(&self, values: &mut [i64], is_added: bool, sources: &mut [PackedReader<'_>]) {
        assert!(sources.len() <= 1 << 15, "{} narrow sources could overflow 32 bits", sources.len());
        let (full_blocks, tail) = values.as_chunks_mut();
        (self.add_blocks)(full_blocks, is_added, sources);
        if !tail.is_empty() {
            let mut padded = [pad_block(tail)];
            (self.add_blocks)(&mut padded, is_added, sources);
            tail.copy_from_slice(&padded[0][..tail.len()]);
        }
    }
}

fn pad_block(tail: &[i64]) -> Block {
    let mut block = [0; BLOCK_VALUE_COUNT];
    block[..tail.len()].copy_from_slice(tail);
    block
}
