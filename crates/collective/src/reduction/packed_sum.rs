//! The encoding of one partial sum of one bucket. The payload of a reduction's frame is a sequence of packed sums.
//!
//! | Bytes | Field |
//! |---|---|
//! | 0..4 | value count of the whole all-reduce |
//! | 4..8 | index of the first block |
//! | 8..12 | block count |
//! | 12..16 | coverage: bit `r` is set if the sum includes rank `r` |
//! | 16.. | one width per block, then the blocks |

use std::ops::Range;

use caldera_system::{NodeSet, prefetch_bytes};

use crate::bytes::read_array;
use crate::error::LinkError;
use crate::reduction::packing::{MAX_BLOCK_BYTE_COUNT, PackedReader, are_widths_valid, get_packed_byte_count};

pub const SUM_HEADER_BYTE_COUNT: usize = 16;
const MAX_PREFETCH_WIDTH_COUNT: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackedSumHeader {
    pub value_count: usize,
    pub blocks: Range<usize>,
    pub coverage: NodeSet,
}

impl PackedSumHeader {
    pub fn get_max_byte_count(&self) -> usize {
        SUM_HEADER_BYTE_COUNT + self.blocks.len() * (1 + MAX_BLOCK_BYTE_COUNT)
    }

    /// Writes a packed sum and returns its size. `write_blocks(widths, blocks)` returns the size of the blocks.
    #[inline]
    pub fn write_sum(&self, output: &mut [u8], write_blocks: impl FnOnce(&mut [u8], &mut [u8]) -> usize) -> usize {
        let (header, body) = output.split_at_mut(SUM_HEADER_BYTE_COUNT);
        header[..4].copy_from_slice(&(self.value_count as u32).to_le_bytes());
        header[4..8].copy_from_slice(&(self.blocks.start as u32).to_le_bytes());
        header[8..12].copy_from_slice(&(self.blocks.len() as u32).to_le_bytes());
        header[12..].copy_from_slice(&self.coverage.to_bits().to_le_bytes());
        let (widths, blocks) = body.split_at_mut(self.blocks.len());
        SUM_HEADER_BYTE_COUNT + widths.len() + write_blocks(widths, blocks)
    }

    /// Checks that `bytes` starts with a well-formed packed sum that has this header, and returns its size.
    #[inline]
    pub fn validate_sum(&self, bytes: &[u8]) -> Result<usize, LinkError> {
        const TRUNCATED: LinkError = LinkError::Malformed("a packed sum is truncated");
        let (header, body) = bytes.split_at_checked(SUM_HEADER_BYTE_COUNT).ok_or(TRUNCATED)?;
        let read_field = |offset| u64::from(u32::from_le_bytes(read_array(header, offset)));
        LinkError::check_field("value count", read_field(0), self.value_count as u64)?;
        LinkError::check_field("first block", read_field(4), self.blocks.start as u64)?;
        LinkError::check_field("block count", read_field(8), self.blocks.len() as u64)?;
        let coverage = NodeSet::from_bits(u32::from_le_bytes(read_array(header, 12)));
        if coverage != self.coverage {
            return Err(LinkError::Coverage { actual: coverage, expected: self.coverage });
        }
        let widths = body.get(..self.blocks.len()).ok_or(TRUNCATED)?;
        if !are_widths_valid(widths) {
            return Err(LinkError::Malformed("a block width is not 0 to 16, 32 or 64"));
        }
        let byte_count = SUM_HEADER_BYTE_COUNT + widths.len() + get_packed_byte_count(widths);
        if byte_count <= bytes.len() { Ok(byte_count) } else { Err(TRUNCATED) }
    }
}

/// A packed sum that `PackedSumHeader::validate_sum` has accepted.
#[derive(Clone, Copy)]
pub struct PackedSum<'a> {
    /// From the header to at least `SLACK_BYTE_COUNT` bytes after the last block.
    pub padded_bytes: &'a [u8],
    pub block_count: usize,
}

impl<'a> PackedSum<'a> {
    #[inline]
    pub(crate) fn prefetch_widths(self) {
        prefetch_bytes(&self.padded_bytes[..SUM_HEADER_BYTE_COUNT + self.block_count.min(MAX_PREFETCH_WIDTH_COUNT)]);
    }

    /// Returns a reader that skips `skipped_block_count` blocks.
    #[inline]
    pub fn create_reader(self, skipped_block_count: usize) -> PackedReader<'a> {
        let (widths, blocks) = self.padded_bytes[SUM_HEADER_BYTE_COUNT..].split_at(self.block_count);
        PackedReader::new(widths, blocks, skipped_block_count)
    }
}
