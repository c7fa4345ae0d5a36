//! The memory of the KV cache, indexed `[layer][KV head][page]`.

use std::io;
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;

use caldera_system::HugeBuffer;

use super::format::{GroupLayout, KvType, QuantizedHead};
use super::{GROUP_TOKEN_COUNT, PAGE_TOKEN_COUNT};
use crate::simd::portable::Portable;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KvShape {
    pub kv_type: KvType,
    pub layer_count: usize,
    /// The KV heads that this rank stores.
    pub kv_head_count: usize,
    pub head_size: usize,
}

impl KvShape {
    /// Returns the bytes of one page of all layers and local KV heads.
    pub fn get_page_byte_count(&self) -> usize {
        self.kv_head_count * self.get_head_page_byte_count()
    }

    /// Returns the bytes of one page of all layers of one KV head.
    pub fn get_head_page_byte_count(&self) -> usize {
        self.layer_count * self.get_group_layout().get_page_byte_count()
    }

    pub(super) fn get_group_layout(&self) -> GroupLayout {
        GroupLayout::new(self.kv_type, self.head_size)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a KV head page has {actual} bytes, expected {expected}")]
pub struct KvPageSizeError {
    actual: usize,
    expected: usize,
}

/// Maps (layer, KV head, page) to bytes.
#[derive(Clone, Copy)]
pub(super) struct PageMap {
    shape: KvShape,
    page_count: usize,
    /// The bytes of one page of one layer and head.
    page_stride: usize,
}

impl PageMap {
    /// Panics if an index is out of bounds.
    #[inline]
    pub(super) fn get_range(&self, layer_index: usize, kv_head: usize, page: u32) -> Range<usize> {
        assert!(layer_index < self.shape.layer_count && kv_head < self.shape.kv_head_count);
        assert!((page as usize) < self.page_count, "page {page} is not below page_count {}", self.page_count);
        let start =
            ((layer_index * self.shape.kv_head_count + kv_head) * self.page_count + page as usize) * self.page_stride;
        start..start + self.page_stride
    }

    /// Returns the ranges of `page` in all layers and heads.
    fn list_ranges(self, page: u32) -> impl Iterator<Item = Range<usize>> {
        (0..self.shape.layer_count).flat_map(move |layer_index| {
            (0..self.shape.kv_head_count).map(move |kv_head| self.get_range(layer_index, kv_head, page))
        })
    }
}

/// Keys and values of `page_count` pages. Memory is committed on first access. Unwritten and stale token slots never
/// affect a result, so a page needs no initialization, and any prefix of a page is valid by itself.
pub struct KvCache {
    map: PageMap,
    /// Shared with committers, which never access the contents.
    buffer: Arc<HugeBuffer>,
    bytes: NonNull<[u8]>,
}

// SAFETY: `bytes` is an exclusively owned allocation, like that of a `Box<[u8]>`.
unsafe impl Send for KvCache {}
// SAFETY: as above; `&self` only allows reads.
unsafe impl Sync for KvCache {}

impl KvCache {
    pub fn new(shape: KvShape, page_count: usize) -> io::Result<Self> {
        let byte_count = page_count.checked_mul(shape.get_page_byte_count()).ok_or(io::ErrorKind::OutOfMemory)?;
        let mut buffer = HugeBuffer::new(byte_count)?;
        let bytes = NonNull::from(&mut *buffer);
        let map = PageMap { shape, page_count, page_stride: shape.get_group_layout().get_page_byte_count() };
        Ok(Self { map, buffer: Arc::new(buffer), bytes })
    }

    pub fn get_shape(&self) -> KvShape {
        self.map.shape
    }

    pub fn get_page_count(&self) -> usize {
        self.map.page_count
    }

    /// Returns a handle with which another thread can commit pages while this cache is in use.
    pub fn get_committer(&self) -> KvCommitter {
        KvCommitter { map: self.map, buffer: Arc::clone(&self.buffer) }
    }

    pub fn copy_page(&mut self, source: u32, target: u32) {
        for (source_range, target_range) in self.map.list_ranges(source).zip(self.map.list_ranges(target)) {
            self.get_bytes_mut().copy_within(source_range, target_range.start);
        }
    }

    /// Appends the `get_head_page_byte_count` bytes of `page` of the local head `kv_head` to `output`.
    pub fn export_head_page(&self, page: u32, kv_head: usize, output: &mut Vec<u8>) {
        for layer_index in 0..self.map.shape.layer_count {
            output.extend_from_slice(self.get_page(layer_index, kv_head, page));
        }
    }

    /// Overwrites `page` of the local head `kv_head` with `bytes` from `export_head_page`.
    pub fn import_head_page(&mut self, page: u32, kv_head: usize, bytes: &[u8]) -> Result<(), KvPageSizeError> {
        let expected = self.map.shape.get_head_page_byte_count();
        if bytes.len() != expected {
            return Err(KvPageSizeError { actual: bytes.len(), expected });
        }
        for (layer_index, source) in bytes.chunks_exact(self.map.page_stride).enumerate() {
            let range = self.map.get_range(layer_index, kv_head, page);
            self.get_bytes_mut()[range].copy_from_slice(source);
        }
        Ok(())
    }

    /// Fills `page` with NaN, so that a test detects any use of its previous contents.
    pub fn poison_page(&mut self, page: u32) {
        for range in self.map.list_ranges(page) {
            self.get_bytes_mut()[range].fill(0xff);
        }
    }

    /// Overwrites the token slots of `page` from `first_token` on, and keeps the earlier ones.
    pub fn erase_slots(&mut self, page: u32, first_token: usize) {
        let (layout, zeros) = (self.map.shape.get_group_layout(), <QuantizedHead as bytemuck::Zeroable>::zeroed());
        for range in self.map.list_ranges(page) {
            let bytes = &mut self.get_bytes_mut()[range];
            for token in first_token..PAGE_TOKEN_COUNT {
                let group = &mut bytes[token / GROUP_TOKEN_COUNT * layout.byte_count..];
                layout.store_token(Portable, group, token % GROUP_TOKEN_COUNT, [&zeros; 2], layout.padded_size);
            }
        }
    }

    pub(super) fn get_page_map(&self) -> PageMap {
        self.map
    }

    /// Returns the memory of all pages.
    pub fn get_bytes(&self) -> &[u8] {
        // SAFETY: `buffer` keeps the mapping alive, and all writes need `&mut self`.
        unsafe { self.bytes.as_ref() }
    }

    pub(super) fn get_page(&self, layer_index: usize, kv_head: usize, page: u32) -> &[u8] {
        &self.get_bytes()[self.map.get_range(layer_index, kv_head, page)]
    }

    pub(super) fn get_bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: `buffer` keeps the mapping alive, and its other owners never dereference it.
        unsafe { self.bytes.as_mut() }
    }
}

/// Commits the memory of KV pages ahead of their use, which keeps page faults out of the step.
#[derive(Clone)]
pub struct KvCommitter {
    map: PageMap,
    buffer: Arc<HugeBuffer>,
}

impl KvCommitter {
    /// Returns the number of arenas: one for each layer and KV head.
    pub fn get_arena_count(&self) -> usize {
        self.map.shape.layer_count * self.map.shape.kv_head_count
    }

    /// Commits those of `pages` that exist in `arena`, without changing their contents.
    /// An error only affects speed: the pages are then committed on first access.
    pub fn commit_pages(&self, arena: usize, pages: Range<usize>) -> io::Result<()> {
        let page_count = pages.end.min(self.map.page_count).saturating_sub(pages.start);
        if page_count == 0 {
            return Ok(());
        }
        let byte_count = page_count * self.map.page_stride;
        let kv_head_count = self.map.shape.kv_head_count;
        let start = self.map.get_range(arena / kv_head_count, arena % kv_head_count, pages.start as u32).start;
        self.buffer.commit_range(start..start + byte_count)
    }
}
