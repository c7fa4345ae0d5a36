//! KV types, and the bytes of one group of 32 tokens of one head.
//!
//! Dot products take vectors of 16 pairs of `i16`. A quad is four such vectors, packed into 2, 3 or 4 stored vectors
//! for 8, 12 or 16 bits. 8-bit and 12-bit values are stored with a bias that makes them unsigned, so that masks and
//! shifts unpack them. A group consists of:
//!
//! - one `u32` per token, with the bf16 K scale in its high half and the bf16 V scale in its low half;
//! - K quads, indexed `[token / 16][channel / 8]`. Lane `token % 16` of vector `i` has channels `2i` and `2i + 1`;
//! - V quads, indexed `[token / 4][channel / 32]`. Lane `channel % 16` of vector `2 * (channel / 16 % 2) + i` has
//!   tokens `2i` and `2i + 1`.
//!
//! `KvType::All8` multiplies bytes, and has a block of 16 lines for each 32 channels in place of the quads:
//!
//! - K lines, indexed `[channel / 4][token / 16]`. Lane `token % 16` has four channels, with the bias;
//! - V lines, indexed `[channel / 32][i][channel / 16 % 2]`. Lane `channel % 16` has the tokens `2i`, `2i + 16`, `2i + 1` and
//!   `2i + 17`, without a bias.
//!
//! A page has two groups, then one line that starts with their checksums. Those also cover the unwritten token slots.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{GROUP_TOKEN_COUNT, Line, MAX_HEAD_SIZE, PAGE_TOKEN_COUNT};
use crate::activations::BLOCK_WIDTH;
use crate::checksum::{CHECKSUM_BYTE_COUNT, combine_lanes, compute_terms, replace_word, weight_term};
use crate::simd::{LANE_COUNT, Simd, VECTOR_BYTE_COUNT};

pub(super) const KEY_QUAD_CHANNEL_COUNT: usize = 8;
pub(super) const VALUE_QUAD_TOKEN_COUNT: usize = 4;
pub(super) const PAGE_GROUP_COUNT: usize = PAGE_TOKEN_COUNT / GROUP_TOKEN_COUNT;
pub(super) const SCALE_BYTE_COUNT: usize = 4 * GROUP_TOKEN_COUNT;
pub(super) const BLOCK_STEP_COUNT: usize = BLOCK_WIDTH / 4;
pub(super) const BLOCK_LINE_COUNT: usize = 2 * BLOCK_STEP_COUNT;

/// The bit widths of cached keys and values. See `journal/kv-type.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum KvType {
    /// The smallest type whose error is not measurable next to that of the 8-bit activations of a quantized model.
    #[default]
    K12V8,
    /// 19% fewer bytes than the default, but up to 30% more KL divergence. For contexts that do not fit otherwise.
    K8V8,
    /// About as accurate as f16, with 60% more bytes than the default. For unquantized models.
    K16V16,
    /// The bytes of `K8V8`, with 8-bit queries and weights and balanced channels, for grouped attention. It is about 1.7 times
    /// as fast as the default, but would change the tokens of existing installations. For 4-bit models, whose own error is
    /// far greater. See `journal/attention-8bit.md`.
    All8,
}

#[derive(Debug, thiserror::Error)]
#[error("KV type {0:?} is unknown; available: k12v8, k8v8, k16v16, all8")]
pub struct KvTypeError(String);

impl KvType {
    pub const ALL: [Self; 4] = [Self::K12V8, Self::K8V8, Self::K16V16, Self::All8];

    pub(super) fn get_key_bits(self) -> usize {
        match self {
            Self::K8V8 | Self::All8 => 8,
            Self::K12V8 => 12,
            Self::K16V16 => 16,
        }
    }

    pub(super) fn get_value_bits(self) -> usize {
        if self == Self::K16V16 { 16 } else { 8 }
    }
}

impl fmt::Display for KvType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::All8 => formatter.pad("all8"),
            _ => formatter.pad(&format!("k{}v{}", self.get_key_bits(), self.get_value_bits())),
        }
    }
}

impl FromStr for KvType {
    type Err = KvTypeError;

    fn from_str(name: &str) -> Result<Self, KvTypeError> {
        let is_match = |kv_type: &Self| kv_type.to_string().eq_ignore_ascii_case(name.trim());
        Self::ALL.into_iter().find(is_match).ok_or_else(|| KvTypeError(name.to_owned()))
    }
}

impl TryFrom<String> for KvType {
    type Error = KvTypeError;

    fn try_from(name: String) -> Result<Self, KvTypeError> {
        name.parse()
    }
}

impl From<KvType> for String {
    fn from(kv_type: KvType) -> Self {
        kv_type.to_string()
    }
}

/// Returns what is added to a value of `bits` bits before it is stored.
pub(super) const fn get_storage_bias(bits: usize) -> i32 {
    if bits == 16 { 0 } else { 1 << (bits - 1) }
}

pub(super) const fn get_quad_byte_count(bits: usize) -> usize {
    bits / 4 * VECTOR_BYTE_COUNT
}

/// Returns vector `index` of `quad`.
#[inline(always)]
pub(super) fn unpack_vector<S: Simd, const LINE_COUNT: usize>(
    simd: S,
    quad: &[Line; LINE_COUNT],
    index: usize,
) -> S::I32 {
    match (LINE_COUNT, index) {
        (2, 0 | 2) => mask_halves(simd, simd.load_operand(&quad[index / 2]), 0xff),
        (2, _) => simd.shift_right_u16(simd.load_operand(&quad[index / 2]), 8),
        (3, 0..3) => mask_halves(simd, simd.load_operand(&quad[index]), 0xfff),
        // The top nibbles of the three stored vectors form the fourth.
        (3, _) => {
            let low = simd.shift_right_u16(simd.load_operand(&quad[0]), 12);
            let middle = mask_halves(simd, simd.shift_right_u16(simd.load_operand(&quad[1]), 8), 0x0f0);
            let high = mask_halves(simd, simd.shift_right_u16(simd.load_operand(&quad[2]), 4), 0xf00);
            simd.or_i32(simd.or_i32(low, middle), high)
        }
        _ => simd.load_operand(&quad[index]),
    }
}

/// Applies `mask` to each 16-bit half of each lane.
#[inline(always)]
fn mask_halves<S: Simd>(simd: S, vector: S::I32, mask: i32) -> S::I32 {
    simd.and_i32(vector, simd.splat_i32(mask * 0x1_0001))
}

/// The inverse of `unpack_vector` for one lane. Only the first `BITS / 4` results are stored.
#[inline(always)]
fn pack_lane<const BITS: usize>([first, second, third, fourth]: [u32; 4]) -> [u32; 4] {
    const TOP_NIBBLES: u32 = 0xf000_f000;
    match BITS {
        8 => [first | second << 8, third | fourth << 8, 0, 0],
        12 => [
            first | (fourth << 12) & TOP_NIBBLES,
            second | (fourth << 8) & TOP_NIBBLES,
            third | (fourth << 4) & TOP_NIBBLES,
            0,
        ],
        _ => [first, second, third, fourth],
    }
}

/// A quantized Q, K or V head. Channel `i` represents `(integers[i] - bias) * scale`.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub(super) struct QuantizedHead {
    pub(super) integers: [i16; MAX_HEAD_SIZE],
    /// NaN if the head has a non-finite value. For K and V, the low 16 bits are zero.
    pub(super) scale: f32,
    /// For Q: the initial value of a dot product, which cancels the storage bias of K.
    pub(super) bias_correction: i32,
    /// For Q, if `is_winograd_enabled`: its self product.
    pub(super) self_product: i32,
    /// Likewise, the greatest absolute value of `integers`.
    pub(super) max_magnitude: i32,
    padding: [i32; LANE_COUNT - 4],
}

/// The byte layout of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct GroupLayout {
    pub(super) kv_type: KvType,
    /// The head size, rounded up to a multiple of 32.
    pub(super) padded_size: usize,
    /// The bytes of the keys of 16 tokens.
    pub(super) key_stride: usize,
    /// The bytes of the values of 4 tokens.
    pub(super) value_stride: usize,
    pub(super) byte_count: usize,
}

impl GroupLayout {
    pub(super) fn new(kv_type: KvType, head_size: usize) -> Self {
        let padded_size = head_size.next_multiple_of(BLOCK_WIDTH);
        let key_stride = padded_size / KEY_QUAD_CHANNEL_COUNT * get_quad_byte_count(kv_type.get_key_bits());
        let value_stride = padded_size / BLOCK_WIDTH * get_quad_byte_count(kv_type.get_value_bits());
        let byte_count = SCALE_BYTE_COUNT
            + GROUP_TOKEN_COUNT / LANE_COUNT * key_stride
            + GROUP_TOKEN_COUNT / VALUE_QUAD_TOKEN_COUNT * value_stride;
        Self { kv_type, padded_size, key_stride, value_stride, byte_count }
    }

    #[inline(always)]
    pub(super) fn get_page_byte_count(&self) -> usize {
        PAGE_GROUP_COUNT * self.byte_count + VECTOR_BYTE_COUNT
    }

    /// Returns the bytes of a group and of its checksum, for the page that starts at `page_start`.
    #[inline(always)]
    pub(super) fn locate_group(&self, page_start: usize, group_index: usize) -> [Range<usize>; 2] {
        let start = page_start + group_index * self.byte_count;
        let checksum_start = page_start + PAGE_GROUP_COUNT * self.byte_count + group_index * CHECKSUM_BYTE_COUNT;
        [start..start + self.byte_count, checksum_start..checksum_start + CHECKSUM_BYTE_COUNT]
    }

    /// Returns the offset of the K quads that contain `token`.
    #[inline(always)]
    pub(super) fn get_key_offset(&self, token: usize) -> usize {
        SCALE_BYTE_COUNT + token / LANE_COUNT * self.key_stride
    }

    /// Returns the offset of the V quads that contain `token`.
    #[inline(always)]
    pub(super) fn get_value_offset(&self, token: usize) -> usize {
        self.get_key_offset(GROUP_TOKEN_COUNT) + token / VALUE_QUAD_TOKEN_COUNT * self.value_stride
    }

    /// Returns the byte ranges that contain the scales, keys and values of `tokens`, which must not be empty.
    pub(super) fn get_token_ranges(&self, tokens: Range<usize>) -> [Range<usize>; 3] {
        let tokens = if self.kv_type == KvType::All8 { 0..GROUP_TOKEN_COUNT } else { tokens };
        [
            0..SCALE_BYTE_COUNT,
            self.get_key_offset(tokens.start)..self.get_key_offset(tokens.end - 1) + self.key_stride,
            self.get_value_offset(tokens.start)..self.get_value_offset(tokens.end - 1) + self.value_stride,
        ]
    }

    /// Writes `token` of `group`. The integers of `key` and `value` include their storage bias.
    /// `padded_size` equals the field of that name, but can be a constant. Returns the change of the group's checksum.
    #[inline(always)]
    #[must_use]
    pub(super) fn store_token<S: Simd>(
        &self,
        simd: S,
        group: &mut [u8],
        token: usize,
        [key, value]: [&QuantizedHead; 2],
        padded_size: usize,
    ) -> u32 {
        // A NaN K scale makes the softmax sum NaN, so it also reports a non-finite value head.
        let is_finite = !key.scale.is_nan() && !value.scale.is_nan();
        let scales = if is_finite { key.scale.to_bits() | value.scale.to_bits() >> 16 } else { 0x7fc0_0000 };
        let scale_difference = replace_word(&mut group[4 * token..], scales);

        let key_quads = self.get_key_offset(token)..self.get_key_offset(token) + self.key_stride;
        let key_integers = &key.integers[..padded_size];
        let key_difference = match self.kv_type {
            KvType::K8V8 => store_key::<8>(&mut group[key_quads], token % LANE_COUNT, key_integers),
            KvType::K12V8 => store_key::<12>(&mut group[key_quads], token % LANE_COUNT, key_integers),
            KvType::K16V16 => store_key::<16>(&mut group[key_quads], token % LANE_COUNT, key_integers),
            KvType::All8 => store_key_bytes(&mut group[SCALE_BYTE_COUNT..], token, key_integers),
        };

        let (pair_index, half_index, quad_offset) = (token / 2 % 2, token % 2, self.get_value_offset(token));
        // `strides` are the lines between two blocks of 32 channels, and between the halves of a block.
        let (offset, strides, shift, mask) = match self.kv_type {
            KvType::K8V8 | KvType::K12V8 => (quad_offset, [2, 1], 16 * half_index + 8 * pair_index, 0xff),
            KvType::K16V16 => (quad_offset + pair_index * VECTOR_BYTE_COUNT, [4, 2], 16 * half_index, 0xffff),
            KvType::All8 => {
                let offset = self.get_value_offset(0) + token % LANE_COUNT / 2 * 2 * VECTOR_BYTE_COUNT;
                (offset, [BLOCK_LINE_COUNT, 1], 16 * half_index + 8 * (token / LANE_COUNT), 0xff)
            }
        };
        let mask = simd.splat_i32(mask << shift);
        let mut value_differences = simd.splat_i32(0);
        for (index, integers) in value.integers[..padded_size].as_chunks().0.iter().enumerate() {
            let target = &mut group[offset + (index / 2 * strides[0] + index % 2 * strides[1]) * VECTOR_BYTE_COUNT..];
            let (old, new) = (simd.load_bytes(target), simd.shift_left_i32(simd.widen_i16(integers), shift as u32));
            let merged = simd.xor_i32(old, simd.and_i32(simd.xor_i32(old, new), mask));
            simd.store_bytes(merged, target);
            let difference = simd.sub_i32(compute_terms(simd, merged), compute_terms(simd, old));
            value_differences = simd.add_i32(value_differences, difference);
        }
        // A token's scales and key are in the same lane.
        weight_term(scale_difference.wrapping_add(key_difference), token)
            .wrapping_add(combine_lanes(simd.to_array_i32(value_differences)))
    }
}

/// Returns the sum of the new terms minus that of the old ones.
#[inline(always)]
fn store_key<const BITS: usize>(quads: &mut [u8], lane: usize, integers: &[i16]) -> u32 {
    let channels = integers.as_chunks::<KEY_QUAD_CHANNEL_COUNT>().0;
    let vectors = quads[..channels.len() * get_quad_byte_count(BITS)].as_chunks_mut::<VECTOR_BYTE_COUNT>().0;
    let mut difference = 0_u32;
    for (quad_index, &integers) in channels.iter().enumerate() {
        let words = pack_lane::<BITS>(bytemuck::cast(integers));
        for (vector, word) in vectors[quad_index * (BITS / 4)..][..BITS / 4].iter_mut().zip(words) {
            difference = difference.wrapping_add(replace_word(&mut vector[4 * lane..], word));
        }
    }
    difference
}

/// Like `store_key`, for the K lines of `KvType::All8`.
#[inline(always)]
fn store_key_bytes(lines: &mut [u8], token: usize, integers: &[i16]) -> u32 {
    let mut difference = 0_u32;
    for (step, channels) in lines.as_chunks_mut::<{ 2 * VECTOR_BYTE_COUNT }>().0.iter_mut().zip(integers.as_chunks().0)
    {
        let word = u32::from_le_bytes(channels.map(|integer| integer as u8));
        difference = difference.wrapping_add(replace_word(&mut step[4 * token..], word));
    }
    difference
}
