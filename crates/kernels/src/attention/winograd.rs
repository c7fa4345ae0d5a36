//! Winograd's inner product, which replaces two multiply-adds with one multiply-add and two subtractions.
//!
//! For consecutive pairs `a0, a1` of a row and `b0, b1` of a column,
//! `a0 b0 + a1 b1 = (a0 - b1) (b0 - a1) + a0 a1 + b0 b1`. The last two terms, the *self products*, each depend on one
//! operand only. The identity is exact modulo 2^32 if the differences fit in `i16`.
//!
//! A tile uses it for one of its two columns, which keeps the ports that only add as busy as those that multiply.

use super::format::QuantizedHead;
use crate::simd::{LANE_COUNT, Simd};

/// With fewer tiles a span is bound by memory, and its self products cost more than the tiles save.
pub(super) const MIN_TILE_COUNT: usize = 3;

/// With smaller heads, the softmax dominates and the self products of its weights cost more than the tiles save.
const MIN_HEAD_SIZE: usize = 128;

/// Returns whether tiles may use the form. Only then do queries have the fields that it needs.
#[inline(always)]
pub(super) fn is_winograd_enabled<S: Simd>(simd: S, padded_size: usize) -> bool {
    padded_size >= MIN_HEAD_SIZE && simd.has_spare_add_ports()
}

/// Returns whether the differences of `query` and any stored key of `key_bits` bits, which is unsigned, fit in `i16`.
#[inline(always)]
pub(super) fn has_headroom(query: &QuantizedHead, key_bits: usize) -> bool {
    query.max_magnitude + (1 << key_bits) - 1 <= i16::MAX.into()
}

/// Adds the first term of the identity to `sums`.
#[inline(always)]
pub(super) fn add_crossed_product<S: Simd>(simd: S, sums: S::I32, row: [S::I32; 2], column: [S::I32; 2]) -> S::I32 {
    simd.dot_i16(sums, simd.sub_i16(row[0], column[1]), simd.sub_i16(column[0], row[1]))
}

/// Adds the self products of 16 consecutive `pairs` of a row to the lanes of `sums`.
#[inline(always)]
pub(super) fn add_self_products<S: Simd>(simd: S, sums: S::I32, pairs: S::I32) -> S::I32 {
    let (lanes, mut odd_lanes) = (simd.to_array_i32(pairs), [0; LANE_COUNT]);
    for index in 0..LANE_COUNT / 2 {
        odd_lanes[2 * index] = lanes[2 * index + 1];
    }
    simd.dot_i16(sums, pairs, simd.load_bytes(bytemuck::cast_slice(&odd_lanes)))
}
