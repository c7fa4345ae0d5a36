//! The memory of the KV cache, indexed `[layer][KV head][page]`.

use std::io;
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;

use caldera_system::HugeBuffer;

use super::format::{GroupLayout, KvType, PAGE_GROUP_COUNT, QuantizedHead};
use super::token_major::{PageLayout, TokenMajorShape};
use super::{GROUP_TOKEN_COUNT, PAGE_TOKEN_COUNT, words};
use crate::checksum::{MismatchFlag, read_word, replace_word, sum_bytes, update_checksum};
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::Simd;
use crate::simd::portable::Portable;

/// What one layer stores for each token and KV head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KvLayer {
    /// For `Kernels::attend`.
    Grouped { head_size: usize },
    /// For `Kernels::store_tokens` and `Kernels::attend_tokens`.
    TokenMajor(TokenMajorShape),
    /// Like `TokenMajor`, but each pool of tokens has only one key and value, from `Kernels::pool_entries`.
    PooledEntries(TokenMajorShape),
    /// For `KvCache::store_token_word`.
    Words,
}

impl KvLayer {
    /// Returns the bytes of one page of one KV head.
    pub fn get_page_byte_count(self, kv_type: KvType) -> usize {
        match self {
            Self::Grouped { head_size } => GroupLayout::new(kv_type, head_size).get_page_byte_count(),
            Self::TokenMajor(_) | Self::PooledEntries(_) => PageLayout::new(kv_type, self).get_byte_count(),
            Self::Words => PAGE_TOKEN_COUNT * words::SLOT_BYTE_COUNT,
        }
    }

    /// Calls `visit` with the offset of each checksum in `page`, and the value that the page's contents give it.
    #[inline(always)]
    fn compute_checksums<S: Simd>(self, simd: S, kv_type: KvType, page: &[u8], mut visit: impl FnMut(usize, u32)) {
        match self {
            Self::Grouped { head_size } => {
                for group_index in 0..PAGE_GROUP_COUNT {
                    let [group, checksum] = GroupLayout::new(kv_type, head_size).locate_group(0, group_index);
                    visit(checksum.start, sum_bytes(simd, &page[group]));
                }
            }
            Self::TokenMajor(_) | Self::PooledEntries(_) => {
                PageLayout::new(kv_type, self).compute_checksums(simd, page, visit)
            }
            Self::Words => words::compute_checksums(page, visit),
        }
    }

    fn is_page_intact(self, kernels: Kernels, kv_type: KvType, page: &[u8]) -> bool {
        let mut is_intact = true;
        let compare_checksum = |offset: usize, checksum| is_intact &= read_word(&page[offset..]) == checksum;
        dispatch!(kernels, |simd| self.compute_checksums(simd, kv_type, page, compare_checksum));
        is_intact
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KvShape {
    pub kv_type: KvType,
    /// The KV heads that this rank stores.
    pub kv_head_count: usize,
    pub layers: Vec<KvLayer>,
}

impl KvShape {
    /// Returns the bytes of one page of all layers and local KV heads.
    pub fn get_page_byte_count(&self) -> usize {
        self.kv_head_count * self.get_head_page_byte_count()
    }

    /// Returns the bytes of one page of all layers of one KV head.
    pub fn get_head_page_byte_count(&self) -> usize {
        self.layers.iter().map(|layer| layer.get_page_byte_count(self.kv_type)).sum()
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum KvImportError {
    #[error("a KV head page has {actual} bytes, expected {expected}")]
    WrongSize { actual: usize, expected: usize },
    #[error("a KV head page does not match its checksums")]
    ChecksumMismatch,
}

/// Maps (KV head, page) to the bytes of one layer.
#[derive(Clone, Copy)]
pub(super) struct PageMap {
    offset: usize,
    kv_head_count: usize,
    page_count: usize,
    /// The bytes of one page of one head.
    page_stride: usize,
}

impl PageMap {
    /// Panics if an index is out of bounds.
    #[inline]
    pub(super) fn get_range(&self, kv_head: usize, page: u32) -> Range<usize> {
        assert!(kv_head < self.kv_head_count);
        assert!((page as usize) < self.page_count, "page {page} is not below page_count {}", self.page_count);
        let start = self.offset + (kv_head * self.page_count + page as usize) * self.page_stride;
        start..start + self.page_stride
    }
}

/// Returns the layer index and the range of `page` in all layers and heads.
fn list_ranges(maps: &[PageMap], page: u32) -> impl Iterator<Item = (usize, Range<usize>)> {
    maps.iter().enumerate().flat_map(move |(layer_index, map)| {
        (0..map.kv_head_count).map(move |kv_head| (layer_index, map.get_range(kv_head, page)))
    })
}

/// Keys and values of `page_count` pages. Memory is committed on first access. Unwritten and stale token slots never
/// affect a result, so a page needs no initialization, and any prefix of a page is valid by itself.
///
/// A page contains its checksums, so they follow it to other pages, to other ranks and to disk. Only `poison_page`
/// computes them from the memory, so no copy or write makes a damaged page valid.
pub struct KvCache {
    shape: KvShape,
    page_count: usize,
    /// One for each layer.
    maps: Arc<[PageMap]>,
    /// Shared with committers, which never access the contents.
    buffer: Arc<HugeBuffer>,
    bytes: NonNull<[u8]>,
    mismatch_flag: MismatchFlag,
    /// Computes checksums outside attention.
    kernels: Kernels,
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
        let (kv_head_count, mut offset) = (shape.kv_head_count, 0);
        let create_map = |layer: &KvLayer| {
            let map =
                PageMap { offset, kv_head_count, page_count, page_stride: layer.get_page_byte_count(shape.kv_type) };
            offset += kv_head_count * page_count * map.page_stride;
            map
        };
        let maps = shape.layers.iter().map(create_map).collect();
        Ok(Self {
            shape,
            page_count,
            maps,
            buffer: Arc::new(buffer),
            bytes,
            mismatch_flag: MismatchFlag::default(),
            kernels: Kernels::detect(),
        })
    }

    pub fn get_shape(&self) -> &KvShape {
        &self.shape
    }

    pub fn get_page_count(&self) -> usize {
        self.page_count
    }

    /// Returns a handle with which another thread can commit pages while this cache is in use.
    pub fn get_committer(&self) -> KvCommitter {
        KvCommitter { maps: Arc::clone(&self.maps), buffer: Arc::clone(&self.buffer) }
    }

    /// Attention, `copy_page` and `export_head_page` set the flag if they read damaged data.
    pub fn get_mismatch_flag(&self) -> &MismatchFlag {
        &self.mismatch_flag
    }

    /// Returns whether `page` matches its checksums in all layers and heads.
    pub fn is_page_intact(&self, page: u32) -> bool {
        list_ranges(&self.maps, page).all(|(layer_index, range)| {
            self.shape.layers[layer_index].is_page_intact(self.kernels, self.shape.kv_type, &self.get_bytes()[range])
        })
    }

    fn is_head_page_intact(&self, mut bytes: &[u8]) -> bool {
        self.shape.layers.iter().all(|layer| {
            let page = bytes.split_off(..layer.get_page_byte_count(self.shape.kv_type));
            page.is_some_and(|page| layer.is_page_intact(self.kernels, self.shape.kv_type, page))
        })
    }

    pub fn copy_page(&mut self, source: u32, target: u32) {
        let maps = Arc::clone(&self.maps);
        for ((_, source_range), (_, target_range)) in list_ranges(&maps, source).zip(list_ranges(&maps, target)) {
            self.get_bytes_mut().copy_within(source_range, target_range.start);
        }
        self.mismatch_flag.record_check(self.is_page_intact(target));
    }

    /// Appends the `get_head_page_byte_count` bytes of `page` of the local head `kv_head` to `output`. If they are damaged,
    /// appends nothing and returns false.
    pub fn export_head_page(&self, page: u32, kv_head: usize, output: &mut Vec<u8>) -> bool {
        let start = output.len();
        for layer_index in 0..self.maps.len() {
            output.extend_from_slice(self.get_page(layer_index, kv_head, page));
        }
        let is_intact = self.is_head_page_intact(&output[start..]);
        self.mismatch_flag.record_check(is_intact);
        if !is_intact {
            output.truncate(start);
        }
        is_intact
    }

    /// Overwrites `page` of the local head `kv_head` with `bytes` from `export_head_page`.
    pub fn import_head_page(&mut self, page: u32, kv_head: usize, mut bytes: &[u8]) -> Result<(), KvImportError> {
        let expected = self.shape.get_head_page_byte_count();
        if bytes.len() != expected {
            return Err(KvImportError::WrongSize { actual: bytes.len(), expected });
        }
        if !self.is_head_page_intact(bytes) {
            return Err(KvImportError::ChecksumMismatch);
        }
        for layer_index in 0..self.maps.len() {
            let range = self.maps[layer_index].get_range(kv_head, page);
            let source = bytes.split_off(..range.len()).expect("the size was checked");
            self.get_bytes_mut()[range].copy_from_slice(source);
        }
        Ok(())
    }

    /// Overwrites `page` with bytes whose scales are NaN, so that any use of its previous contents fails its row.
    pub fn poison_page(&mut self, page: u32) {
        let (kernels, kv_type, mut checksums) = (self.kernels, self.shape.kv_type, Vec::new());
        let mut previous_layer = None;
        for (layer_index, range) in list_ranges(&Arc::clone(&self.maps), page) {
            let (layer, bytes) = (self.shape.layers[layer_index], &mut self.get_bytes_mut()[range]);
            bytes.fill(0xff);
            if previous_layer.replace(layer) != Some(layer) {
                checksums.clear();
                let add_checksum = |offset, checksum| checksums.push((offset, checksum));
                dispatch!(kernels, |simd| layer.compute_checksums(simd, kv_type, bytes, add_checksum));
            }
            for &(offset, checksum) in &checksums {
                replace_word(&mut bytes[offset..], checksum);
            }
        }
    }

    /// Overwrites the token slots of `page` from `first_token` on, and keeps the earlier ones.
    pub fn erase_slots(&mut self, page: u32, first_token: usize) {
        let (kv_type, zeros) = (self.shape.kv_type, <QuantizedHead as bytemuck::Zeroable>::zeroed());
        for (layer_index, range) in list_ranges(&Arc::clone(&self.maps), page) {
            match (self.shape.layers[layer_index], &mut self.get_bytes_mut()[range]) {
                (layer @ (KvLayer::TokenMajor(_) | KvLayer::PooledEntries(_)), bytes) => {
                    PageLayout::new(kv_type, layer).erase_tokens(bytes, first_token)
                }
                (KvLayer::Words, bytes) => bytes[first_token * words::SLOT_BYTE_COUNT..].fill(0),
                (KvLayer::Grouped { head_size }, bytes) => {
                    let layout = GroupLayout::new(kv_type, head_size);
                    for token in first_token..PAGE_TOKEN_COUNT {
                        let [group, checksum] = layout.locate_group(0, token / GROUP_TOKEN_COUNT);
                        let (group, token) = (&mut bytes[group], token % GROUP_TOKEN_COUNT);
                        let difference = layout.store_token(Portable, group, token, [&zeros; 2], layout.padded_size);
                        update_checksum(&mut bytes[checksum], difference);
                    }
                }
            }
        }
    }

    pub(super) fn get_page_map(&self, layer_index: usize) -> PageMap {
        self.maps[layer_index]
    }

    /// Panics unless the layer is `KvLayer::Grouped`.
    pub(super) fn get_group_layout(&self, layer_index: usize) -> GroupLayout {
        let KvLayer::Grouped { head_size } = self.shape.layers[layer_index] else {
            panic!("layer {layer_index} of the KV cache is token-major");
        };
        GroupLayout::new(self.shape.kv_type, head_size)
    }

    /// Panics unless the layer is `KvLayer::TokenMajor` or `KvLayer::PooledEntries`.
    pub(super) fn get_token_major_layout(&self, layer_index: usize) -> PageLayout {
        PageLayout::new(self.shape.kv_type, self.shape.layers[layer_index])
    }

    /// Returns the memory of all pages.
    pub fn get_bytes(&self) -> &[u8] {
        // SAFETY: `buffer` keeps the mapping alive, and all writes need `&mut self`.
        unsafe { self.bytes.as_ref() }
    }

    pub(super) fn get_page(&self, layer_index: usize, kv_head: usize, page: u32) -> &[u8] {
        &self.get_bytes()[self.maps[layer_index].get_range(kv_head, page)]
    }

    /// A change of these bytes does not update the checksums.
    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        self.split_bytes_and_flag().0
    }

    pub(super) fn split_bytes_and_flag(&mut self) -> (&mut [u8], &MismatchFlag) {
        // SAFETY: `buffer` keeps the mapping alive, and its other owners never dereference it.
        (unsafe { self.bytes.as_mut() }, &self.mismatch_flag)
    }
}

/// Commits the memory of KV pages ahead of their use, which keeps page faults out of the step.
#[derive(Clone)]
pub struct KvCommitter {
    maps: Arc<[PageMap]>,
    buffer: Arc<HugeBuffer>,
}

impl KvCommitter {
    /// Returns the number of arenas: one for each layer and KV head.
    pub fn get_arena_count(&self) -> usize {
        self.maps.iter().map(|map| map.kv_head_count).sum()
    }

    /// Commits those of `pages` that exist in `arena`, without changing their contents.
    /// An error only affects speed: the pages are then committed on first access.
    pub fn commit_pages(&self, arena: usize, pages: Range<usize>) -> io::Result<()> {
        let kv_head_count = self.maps[0].kv_head_count;
        let map = &self.maps[arena / kv_head_count];
        let page_count = pages.end.min(map.page_count).saturating_sub(pages.start);
        if page_count == 0 {
            return Ok(());
        }
        let byte_count = page_count * map.page_stride;
        let start = map.get_range(arena % kv_head_count, pages.start as u32).start;
        self.buffer.commit_range(start..start + byte_count)
    }
}
