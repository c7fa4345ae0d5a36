//! The bytes of one page of one layer and KV head.
//!
//! Each stored head has the two `f32` scales of each token, followed by one record for each token: its key, then its
//! value. Then come the checksums, one for each token's scales and record, since sparse attention reads single tokens.
//!
//! With pooled index keys, each token then has a slot of `pool`. With pooled entries, each pool has the place of one
//! token above, and all its tokens but the last have a slot.
//!
//! The index keys come last: one `f32` scale for each key, then one line for each 16 keys and 4 bytes of a key, with
//! each key in its lane, then one line that starts with the checksum of all those. 8-bit index keys have a bias of 128.

use std::ops::Range;

use super::super::{KvLayer, KvType, PAGE_TOKEN_COUNT};
use super::heads::Integers;
use super::pool::get_slot_byte_count;
use crate::activations::BLOCK_WIDTH;
use crate::checksum::{
    CHECKSUM_BYTE_COUNT, compute_term, read_word, replace_word, sum_bytes, update_checksum, weight_term,
};
use crate::simd::{LANE_COUNT, Simd, VECTOR_BYTE_COUNT};

pub(super) const SCALE_PAIR_BYTE_COUNT: usize = 2 * size_of::<f32>();
/// The bytes of an index key that share a lane.
pub(super) const UNIT_BYTE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenMajorShape {
    /// The heads that one KV head of the cache holds. It exceeds 1 if other layers have fewer KV heads.
    pub head_count: usize,
    /// It may be 0 if `is_value_in_key`.
    pub key_size: usize,
    pub value_size: usize,
    /// Whether a token's value is also a second part of its key, as in latent attention.
    pub is_value_in_key: bool,
    /// 0 if the layer has no indexer.
    pub index_key_size: usize,
    /// The tokens that share an index key: 1, or one of `INDEX_POOL_SIZES` with an `index_key_size` that is a multiple of 32.
    pub index_pool_size: usize,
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

/// Returns what the pair of scales at the start of `bytes` adds to its token's checksum.
#[inline(always)]
pub(super) fn sum_scales(bytes: &[u8]) -> u32 {
    let weight_scale = |lane: usize| weight_term(compute_term(read_word(&bytes[lane * size_of::<f32>()..])), lane);
    weight_scale(0).wrapping_add(weight_scale(1))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in super::super) struct PageLayout {
    pub(super) shape: TokenMajorShape,
    pub(super) key: VectorFormat,
    pub(super) value: VectorFormat,
    pub(super) index_key: VectorFormat,
    pub(super) has_pooled_entries: bool,
    /// For each head of a page.
    record_count: usize,
}

impl PageLayout {
    /// Keys of 12 bits are stored in 16. Index keys have the width of values.
    pub(in super::super) fn new(kv_type: KvType, layer: KvLayer) -> Self {
        let (shape, has_pooled_entries, record_count) = match layer {
            KvLayer::TokenMajor(shape) => (shape, false, PAGE_TOKEN_COUNT),
            KvLayer::PooledEntries(shape) => (shape, true, PAGE_TOKEN_COUNT / shape.index_pool_size),
            KvLayer::Grouped { .. } | KvLayer::Words => panic!("{layer:?} is not token-major"),
        };
        let has_wide_values = kv_type.get_value_bits() > 8;
        Self {
            shape,
            has_pooled_entries,
            record_count,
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
        head * self.record_count * (SCALE_PAIR_BYTE_COUNT + self.get_record_byte_count() + CHECKSUM_BYTE_COUNT)
    }

    /// Returns the offsets of the scales, the record and the checksum of `token`.
    #[inline(always)]
    pub(super) fn locate_token(&self, head: usize, token: usize) -> [usize; 3] {
        let start = self.get_head_offset(head);
        let first_record = start + self.record_count * SCALE_PAIR_BYTE_COUNT;
        let get_record = |token: usize| first_record + token * self.get_record_byte_count();
        [
            start + token * SCALE_PAIR_BYTE_COUNT,
            get_record(token),
            get_record(self.record_count) + token * CHECKSUM_BYTE_COUNT,
        ]
    }

    /// Returns the number of index keys in a page.
    #[inline(always)]
    pub(super) fn count_index_keys(&self) -> usize {
        PAGE_TOKEN_COUNT >> self.shape.index_pool_size.trailing_zeros()
    }

    /// Returns the bytes from which the keys of the pools with `tokens` are computed. It is empty without pools.
    #[inline(always)]
    pub(super) fn locate_pool_slots(&self, tokens: Range<usize>) -> Range<usize> {
        let TokenMajorShape { head_count, value_size, index_key_size, index_pool_size, .. } = self.shape;
        let count_slot_bytes = |token: usize| match (self.has_pooled_entries, index_pool_size) {
            (_, 1) => 0,
            (false, _) => token * get_slot_byte_count(index_key_size),
            (true, _) => (token - (token >> index_pool_size.trailing_zeros())) * get_slot_byte_count(value_size),
        };
        let start = self.get_head_offset(head_count);
        start + count_slot_bytes(tokens.start)..start + count_slot_bytes(tokens.end)
    }

    /// Returns the bytes of the index scales and keys.
    #[inline(always)]
    pub(super) fn get_index_range(&self) -> Range<usize> {
        let (start, key_byte_count) =
            (self.locate_pool_slots(0..PAGE_TOKEN_COUNT).end, self.index_key.get_byte_count());
        start..start + self.count_index_keys() * (usize::from(key_byte_count > 0) * size_of::<f32>() + key_byte_count)
    }

    pub(in super::super) fn get_byte_count(&self) -> usize {
        let index_range = self.get_index_range();
        index_range.end + if index_range.is_empty() { 0 } else { VECTOR_BYTE_COUNT }
    }

    /// Calls `visit` with the offset of each checksum in `page`, and the value that the page's contents give it.
    #[inline(always)]
    pub(in super::super) fn compute_checksums<S: Simd>(&self, simd: S, page: &[u8], mut visit: impl FnMut(usize, u32)) {
        for head in 0..self.shape.head_count {
            for token in 0..self.record_count {
                let [scales, record, checksum] = self.locate_token(head, token);
                let record = &page[record..][..self.get_record_byte_count()];
                visit(checksum, sum_bytes(simd, record).wrapping_add(sum_scales(&page[scales..])));
            }
        }
        let slots = (0..PAGE_TOKEN_COUNT).map(|token| self.locate_pool_slots(token..token + 1));
        for Range { start, end } in slots.filter(|slot| !slot.is_empty()) {
            visit(end - CHECKSUM_BYTE_COUNT, sum_bytes(simd, &page[start..end - CHECKSUM_BYTE_COUNT]));
        }
        let index_range = self.get_index_range();
        if !index_range.is_empty() {
            visit(index_range.end, sum_bytes(simd, &page[index_range]));
        }
    }

    /// Writes the scales and the record of `token`, and their checksum.
    #[inline(always)]
    pub(super) fn store_token<S: Simd>(
        &self,
        simd: S,
        page: &mut [u8],
        [head, token]: [usize; 2],
        scales: [f32; 2],
        record: &[u8],
    ) {
        let ([scale_offset, record_offset, checksum_offset], scales) =
            (self.locate_token(head, token), scales.map(f32::to_le_bytes));
        page[scale_offset..][..SCALE_PAIR_BYTE_COUNT].copy_from_slice(scales.as_flattened());
        page[record_offset..][..self.get_record_byte_count()].copy_from_slice(record);
        let checksum = sum_bytes(simd, record).wrapping_add(sum_scales(scales.as_flattened()));
        replace_word(&mut page[checksum_offset..], checksum);
    }

    /// Writes the index key of `token`, or of the pool with that index. `bytes` is the output of `VectorFormat::encode_integers`.
    #[inline(always)]
    pub(super) fn store_index_key(&self, page: &mut [u8], token: usize, scale: f32, bytes: &[u8]) {
        let (scales, keys) = page[self.get_index_range()].split_at_mut(self.count_index_keys() * size_of::<f32>());
        let mut difference = replace_word(&mut scales[token * size_of::<f32>()..], scale.to_bits());
        let units = bytes[..self.index_key.get_byte_count()].as_chunks::<UNIT_BYTE_COUNT>().0;
        let lines = &mut keys.as_chunks_mut::<VECTOR_BYTE_COUNT>().0[token / LANE_COUNT * units.len()..];
        let bias = if self.index_key.is_wide { 0 } else { 0x80 };
        for (line, unit) in lines.iter_mut().zip(units) {
            let word = u32::from_le_bytes(unit.map(|byte| byte ^ bias));
            difference = difference.wrapping_add(replace_word(&mut line[token % LANE_COUNT * UNIT_BYTE_COUNT..], word));
        }
        update_checksum(&mut page[self.get_index_range().end..], weight_term(difference, token));
    }

    /// Returns the records that the first `token_count` tokens of a page complete.
    pub(super) fn count_records(&self, token_count: usize) -> usize {
        token_count * self.record_count / PAGE_TOKEN_COUNT
    }

    /// Overwrites the tokens of `page` from `first_token` on.
    pub(in super::super) fn erase_tokens(&self, page: &mut [u8], first_token: usize) {
        let first_record = self.count_records(first_token);
        for head in 0..self.shape.head_count {
            let (starts, ends) = (self.locate_token(head, first_record), self.locate_token(head, self.record_count));
            // The checksum of zeros is zero.
            std::iter::zip(starts, ends).for_each(|(start, end)| page[start..end].fill(0));
        }
        let zeros = vec![0; self.index_key.get_byte_count()];
        page[self.locate_pool_slots(first_token..PAGE_TOKEN_COUNT)].fill(0);
        for index in (first_token / self.shape.index_pool_size..self.count_index_keys()).filter(|_| !zeros.is_empty()) {
            self.store_index_key(page, index, 0.0, &zeros);
        }
    }
}
