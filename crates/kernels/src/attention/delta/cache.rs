//! The memory of recurrent state, indexed `[page][layer][head]`.
//!
//! One head of one layer has equal units in a page, followed by a checksum for each. A log has one entry in each of the
//! first 64 units. A snapshot has the entries that the convolution still reads, and then the state in blocks of 32 columns.
//! The checksums do not depend on which of the two a page holds, and a page of zeros is valid.

use std::io;
use std::ops::Range;

use caldera_system::HugeBuffer;

use super::super::{KvImportError, PAGE_TOKEN_COUNT};
use super::entry::get_entry_byte_count;
use crate::checksum::{MismatchFlag, UnitLayout, sum_bytes};
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::Simd;

/// The columns of the state that are stored and computed together.
pub(super) const BLOCK_COLUMN_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeltaShape {
    /// A multiple of 32.
    pub head_size: usize,
    /// Of the convolution, from 1 to `MAX_TAP_COUNT`.
    pub tap_count: usize,
}

impl DeltaShape {
    pub const MAX_TAP_COUNT: usize = 8;

    #[inline(always)]
    pub(super) fn get_history_length(self) -> usize {
        self.tap_count - 1
    }

    #[inline(always)]
    pub(super) fn get_block_count(self) -> usize {
        self.head_size / BLOCK_COLUMN_COUNT
    }

    /// Returns the units of `blocks` of a snapshot.
    #[inline(always)]
    pub(super) fn locate_blocks(self, blocks: Range<usize>) -> Range<usize> {
        let block_byte_count = self.head_size * BLOCK_COLUMN_COUNT * size_of::<f32>();
        let unit_count = block_byte_count.div_ceil(get_entry_byte_count(self.head_size));
        self.get_history_length() + blocks.start * unit_count..self.get_history_length() + blocks.end * unit_count
    }

    #[inline(always)]
    pub(super) fn get_layout(self) -> UnitLayout {
        let unit_count = PAGE_TOKEN_COUNT.max(self.locate_blocks(0..self.get_block_count()).end);
        UnitLayout { unit_byte_count: get_entry_byte_count(self.head_size), unit_count }
    }

    /// Returns the bytes of one head of one layer in a page.
    pub fn get_page_byte_count(self) -> usize {
        self.get_layout().get_byte_count()
    }
}

/// Returns whether consecutive `units` match their `checksums`.
#[inline(always)]
pub(super) fn are_units_intact<S: Simd>(simd: S, units: &[u8], checksums: &[u8]) -> bool {
    let checksums = checksums.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes));
    checksums.fold(0, u32::wrapping_add) == sum_bytes(simd, units)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateShape {
    pub layer: DeltaShape,
    pub layer_count: usize,
    /// The heads that this rank stores.
    pub head_count: usize,
}

impl StateShape {
    /// Returns the bytes of one page of all layers of one head.
    pub fn get_head_page_byte_count(self) -> usize {
        self.layer_count * self.layer.get_page_byte_count()
    }

    pub fn get_page_byte_count(self) -> usize {
        self.head_count * self.get_head_page_byte_count()
    }

    /// Panics if `layer_index` or `head` is out of bounds.
    #[inline(always)]
    pub(super) fn locate_head(self, page: u32, layer_index: usize, head: usize) -> Range<usize> {
        assert!(layer_index < self.layer_count && head < self.head_count);
        let (index, byte_count) = (
            (page as usize * self.layer_count + layer_index) * self.head_count + head,
            self.layer.get_page_byte_count(),
        );
        index * byte_count..(index + 1) * byte_count
    }
}

/// Snapshots and logs. Memory is committed on first access. Like a KV page, a page contains its checksums.
pub struct StateCache {
    shape: StateShape,
    page_count: usize,
    pub(super) buffer: HugeBuffer,
    pub(super) mismatch_flag: MismatchFlag,
    kernels: Kernels,
}

impl StateCache {
    /// `Kernels::run_delta_rule` and `export_head_page` set `mismatch_flag` if they read damaged data.
    pub fn new(shape: StateShape, page_count: usize, mismatch_flag: MismatchFlag) -> io::Result<Self> {
        let byte_count = page_count.checked_mul(shape.get_page_byte_count()).ok_or(io::ErrorKind::OutOfMemory)?;
        Ok(Self { shape, page_count, buffer: HugeBuffer::new(byte_count)?, mismatch_flag, kernels: Kernels::detect() })
    }

    pub fn get_shape(&self) -> StateShape {
        self.shape
    }

    pub fn get_page_count(&self) -> usize {
        self.page_count
    }

    /// Returns the memory of all pages, in their order.
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer
    }

    /// A change of these bytes does not update the checksums.
    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.buffer
    }

    fn locate_page(&self, page: u32) -> Range<usize> {
        assert!((page as usize) < self.page_count, "state page {page} is not below page_count {}", self.page_count);
        let byte_count = self.shape.get_page_byte_count();
        page as usize * byte_count..(page as usize + 1) * byte_count
    }

    /// `bytes` are any number of heads of one layer each.
    fn are_heads_intact(&self, bytes: &[u8]) -> bool {
        let layout = self.shape.layer.get_layout();
        let (units, checksums) =
            (layout.locate_units(0..layout.unit_count), layout.locate_checksums(0..layout.unit_count));
        bytes.chunks_exact(layout.get_byte_count()).all(|head| {
            dispatch!(self.kernels, |simd| are_units_intact(simd, &head[units.clone()], &head[checksums.clone()]))
        })
    }

    pub fn is_page_intact(&self, page: u32) -> bool {
        self.are_heads_intact(&self.buffer[self.locate_page(page)])
    }

    /// Appends the `get_head_page_byte_count` bytes of `head` of `page` to `output`. If they are damaged, appends nothing
    /// and returns false.
    pub fn export_head_page(&self, page: u32, head: usize, output: &mut Vec<u8>) -> bool {
        let start = output.len();
        for layer_index in 0..self.shape.layer_count {
            output.extend_from_slice(&self.buffer[self.shape.locate_head(page, layer_index, head)]);
        }
        let is_intact = self.are_heads_intact(&output[start..]);
        self.mismatch_flag.record_check(is_intact);
        if !is_intact {
            output.truncate(start);
        }
        is_intact
    }

    /// Overwrites `head` of `page` with `bytes` from `export_head_page`.
    pub fn import_head_page(&mut self, page: u32, head: usize, bytes: &[u8]) -> Result<(), KvImportError> {
        let expected = self.shape.get_head_page_byte_count();
        if bytes.len() != expected {
            return Err(KvImportError::WrongSize { actual: bytes.len(), expected });
        }
        if !self.are_heads_intact(bytes) {
            return Err(KvImportError::ChecksumMismatch);
        }
        for (layer_index, source) in bytes.chunks_exact(self.shape.layer.get_page_byte_count()).enumerate() {
            self.buffer[self.shape.locate_head(page, layer_index, head)].copy_from_slice(source);
        }
        Ok(())
    }

    /// Overwrites all of `page` except the first `first_token` entries of a log.
    pub fn erase_slots(&mut self, page: u32, first_token: usize) {
        let (layout, range) = (self.shape.layer.get_layout(), self.locate_page(page));
        for head in self.buffer[range].chunks_exact_mut(layout.get_byte_count()) {
            head[layout.locate_units(first_token..layout.unit_count)].fill(0);
            head[layout.locate_checksums(first_token..layout.unit_count)].fill(0);
        }
    }
}
