//! A segment is one packed partial sum. The payload of an all-reduce frame is a sequence of segments.
//!
//! | Bytes | Field |
//! |---|---|
//! | 0..4 | value count of the whole all-reduce |
//! | 4..8 | index of the first block |
//! | 8..12 | block count |
//! | 12..14 | coverage: bit `r` is set if the sum includes rank `r` |
//! | 14.. | one width per block, then the blocks |

use std::ops::Range;

use crate::error::LinkError;
use crate::frame::read_array;
use crate::packing::{MAX_BLOCK_BYTE_COUNT, PackedReader, are_widths_valid, get_packed_byte_count};

pub const SEGMENT_HEADER_BYTE_COUNT: usize = 14;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentHeader {
    pub value_count: usize,
    pub blocks: Range<usize>,
    pub coverage: u16,
}

impl SegmentHeader {
    pub fn get_max_byte_count(&self) -> usize {
        SEGMENT_HEADER_BYTE_COUNT + self.blocks.len() * (1 + MAX_BLOCK_BYTE_COUNT)
    }

    /// Writes a segment and returns its size. `write_blocks(widths, blocks)` returns the size of the blocks.
    #[inline]
    pub fn write_segment(&self, output: &mut [u8], write_blocks: impl FnOnce(&mut [u8], &mut [u8]) -> usize) -> usize {
        let (header, body) = output.split_at_mut(SEGMENT_HEADER_BYTE_COUNT);
        header[..4].copy_from_slice(&(self.value_count as u32).to_le_bytes());
        header[4..8].copy_from_slice(&(self.blocks.start as u32).to_le_bytes());
        header[8..12].copy_from_slice(&(self.blocks.len() as u32).to_le_bytes());
        header[12..].copy_from_slice(&self.coverage.to_le_bytes());
        let (widths, blocks) = body.split_at_mut(self.blocks.len());
        SEGMENT_HEADER_BYTE_COUNT + widths.len() + write_blocks(widths, blocks)
    }

    /// Checks that `bytes` starts with a well-formed segment that has this header, and returns its size.
    #[inline]
    pub fn validate_segment(&self, bytes: &[u8]) -> Result<usize, LinkError> {
        const TRUNCATED: LinkError = LinkError::Malformed("a segment is truncated");
        let (header, body) = bytes.split_at_checked(SEGMENT_HEADER_BYTE_COUNT).ok_or(TRUNCATED)?;
        let read_field = |offset| u64::from(u32::from_le_bytes(read_array(header, offset)));
        LinkError::check_field("value count", read_field(0), self.value_count as u64)?;
        LinkError::check_field("first block", read_field(4), self.blocks.start as u64)?;
        LinkError::check_field("block count", read_field(8), self.blocks.len() as u64)?;
        let coverage = u16::from_le_bytes(read_array(header, 12));
        if coverage != self.coverage {
            return Err(LinkError::Coverage { actual: coverage, expected: self.coverage });
        }
        let widths = body.get(..self.blocks.len()).ok_or(TRUNCATED)?;
        if !are_widths_valid(widths) {
            return Err(LinkError::Malformed("a block width is not 0 to 16, 32 or 64"));
        }
        let byte_count = SEGMENT_HEADER_BYTE_COUNT + widths.len() + get_packed_byte_count(widths);
        if byte_count <= bytes.len() { Ok(byte_count) } else { Err(TRUNCATED) }
    }
}

/// Returns a reader at block `first_block` of a validated segment of `block_count` blocks that is followed by slack.
#[inline]
pub fn read_segment(bytes: &[u8], block_count: usize, first_block: usize) -> PackedReader<'_> {
    let (widths, blocks) = bytes[SEGMENT_HEADER_BYTE_COUNT..].split_at(block_count);
    PackedReader::new(widths, blocks, first_block)
}
