//! The bytes of one page of one layer and KV head.
//!
//! Each stored head has the two `f32` scales of each token, followed by one record for each token: its key, then its
//! value. The index keys come last: one `f32` scale for each token, then one line for each 16 tokens and 4 bytes of a
//! key, with the token in its lane. 8-bit index keys have a bias of 128.

use std::ops::Range;

use super::super::{KvType, PAGE_TOKEN_COUNT};
use super::heads::Integers;
use crate::activations::BLOCK_WIDTH;
use crate::simd::{LANE_COUNT, VECTOR_BYTE_COUNT};

pub(super) const SCALE_PAIR_BYTE_COUNT: usize = 2 * size_of::<f32>();
pub(super) const INDEX_SCALE_BYTE_COUNT: usize = PAGE_TOKEN_COUNT * size_of::<f32>();
/// The bytes of an index key that share a lane.
pub(super) const UNIT_BYTE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenMajorShape {
    /// The heads that one KV head of the cache holds. It exceeds 1 if other layers have fewer KV heads.
    pub head_count: usize,
    pub key_size: usize,
    pub value_size: usize,
    /// Whether a token's value is also a second part of its key, as in latent attention.
    pub is_value_in_key: bool,
    /// 0 if the layer has no indexer.
    pub index_key_size: usize,
}

/// The integers of one key, value or query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct VectorFormat {
    /// The number of blocks of 32 channels.
    pub(super) block_count: usize,
    /// 16 bits instead of 8.
    pub(super) is_wide: bool,
}

impl VectorFormat {
    fn new(size: usize, is_wide: bool) -> Self {
        Self { block_count: size.div_ceil(BLOCK_WIDTH), is_wide }
    }

    #[inline(always)]
    pub(super) fn get_byte_count(self) -> usize {
        (self.block_count * BLOCK_WIDTH) << usize::from(self.is_wide)
    }

    /// Writes the `get_byte_count` bytes of `integers` to the start of `target`.
    #[inline(always)]
    pub(super) fn encode_integers(self, integers: &[Integers], target: &mut [u8]) {
        let (integers, target) = (&integers[..self.block_count], &mut target[..self.get_byte_count()]);
        if self.is_wide {
            return target.copy_from_slice(bytemuck::cast_slice(integers));
        }
        for (byte, &integer) in target.iter_mut().zip(bytemuck::cast_slice::<_, i16>(integers)) {
            *byte = integer as u8;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in super::super) struct PageLayout {
    pub(super) shape: TokenMajorShape,
    pub(super) key: VectorFormat,
    pub(super) value: VectorFormat,
    pub(super) index_key: VectorFormat,
}

impl PageLayout {
    /// Keys of 12 bits are stored in 16. Index keys have the width of values.
    pub(in super::super) fn new(kv_type: KvType, shape: TokenMajorShape) -> Self {
        let has_wide_values = kv_type.get_value_bits() > 8;
        Self {
            shape,
            key: VectorFormat::new(shape.key_size, kv_type.get_key_bits() > 8),
            value: VectorFormat::new(shape.value_size, has_wide_values),
            index_key: VectorFormat::new(shape.index_key_size, has_wide_values),
        }
    }

    #[inline(always)]
    pub(super) fn get_record_byte_count(&self) -> usize {
        self.key.get_byte_count() + self.value.get_byte_count()
    }

    #[inline(always)]
    fn get_head_offset(&self, head: usize) -> usize {
        head * PAGE_TOKEN_COUNT * (SCALE_PAIR_BYTE_COUNT + self.get_record_byte_count())
    }

    /// Returns the offsets of the scales and of the record of `token`.
    #[inline(always)]
    pub(super) fn locate_token(&self, head: usize, token: usize) -> [usize; 2] {
        let start = self.get_head_offset(head);
        let first_record = start + PAGE_TOKEN_COUNT * SCALE_PAIR_BYTE_COUNT;
        [start + token * SCALE_PAIR_BYTE_COUNT, first_record + token * self.get_record_byte_count()]
    }

    /// Returns the bytes of the index scales and keys.
    #[inline(always)]
    pub(super) fn get_index_range(&self) -> Range<usize> {
        let (start, key_byte_count) = (self.get_head_offset(self.shape.head_count), self.index_key.get_byte_count());
        start..start + usize::from(key_byte_count > 0) * INDEX_SCALE_BYTE_COUNT + PAGE_TOKEN_COUNT * key_byte_count
    }

    pub(in super::super) fn get_byte_count(&self) -> usize {
        self.get_index_range().end
    }

    /// Writes the index key of `token`. `bytes` is the output of `VectorFormat::encode_integers`.
    #[inline(always)]
    pub(super) fn store_index_key(&self, page: &mut [u8], token: usize, scale: f32, bytes: &[u8]) {
        let (scales, keys) = page[self.get_index_range()].split_at_mut(INDEX_SCALE_BYTE_COUNT);
        scales.as_chunks_mut().0[token] = scale.to_le_bytes();
        let units = bytes[..self.index_key.get_byte_count()].as_chunks::<UNIT_BYTE_COUNT>().0;
        let lines = &mut keys.as_chunks_mut::<VECTOR_BYTE_COUNT>().0[token / LANE_COUNT * units.len()..];
        let bias = if self.index_key.is_wide { 0 } else { 0x80 };
        for (line, unit) in lines.iter_mut().zip(units) {
            line.as_chunks_mut().0[token % LANE_COUNT] = unit.map(|byte| byte ^ bias);
        }
    }

    /// Overwrites the tokens of `page` from `first_token` on.
    pub(in super::super) fn erase_tokens(&self, page: &mut [u8], first_token: usize) {
        for head in 0..self.shape.head_count {
            let (starts, ends) = (self.locate_token(head, first_token), self.locate_token(head, PAGE_TOKEN_COUNT));
            page[starts[0]..ends[0]].fill(0);
            page[starts[1]..ends[1]].fill(0);
        }
        let zeros = vec![0; self.index_key.get_byte_count()];
        for token in (first_token..PAGE_TOKEN_COUNT).filter(|_| !zeros.is_empty()) {
            self.store_index_key(page, token, 0.0, &zeros);
        }
    }
}
