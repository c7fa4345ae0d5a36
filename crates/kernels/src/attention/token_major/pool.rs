//! Index keys that stand for a pool of consecutive tokens.
//!
//! Each token keeps its key and its gates in its own slot, so every prefix of a page is valid. The last token of a pool
//! computes the pool's key from those slots, whichever calls wrote them.

use super::super::{Line, grow_lines};
use super::heads::{HeadSource, WideLine, dequantize_line, quantize_lines};
use crate::checksum::{CHECKSUM_BYTE_COUNT, read_word, replace_word, sum_bytes};
use crate::simd::{LANE_COUNT, Simd};
use crate::vector_math::compute_exp;

/// The pool sizes other than 1. The keys of a page then fill whole lines.
pub const INDEX_POOL_SIZES: [usize; 2] = [2, 4];

/// The weights of a pool's keys are, for each channel, the softmax of the gates plus the biases.
#[derive(Clone, Copy)]
pub struct PoolGates<'a> {
    pub gates: HeadSource<'a>,
    /// Indexed `[token of the pool][channel]`.
    pub biases: &'a [f32],
}

/// A slot has the integers of the key and of the gates, their scales, and a checksum.
pub(super) fn get_slot_byte_count(key_size: usize) -> usize {
    2 * (key_size * size_of::<i16>() + size_of::<f32>()) + CHECKSUM_BYTE_COUNT
}

/// Writes `slot` from the key and the gates in `sources`.
#[inline(always)]
pub(super) fn store_slot<S: Simd>(
    simd: S,
    slot: &mut [u8],
    (sources, [row, head]): ([&HeadSource; 2], [usize; 2]),
    lines: &mut Vec<Line>,
) {
    let line_count = sources[0].size / LANE_COUNT;
    let (contents, checksum) = slot.split_at_mut(slot.len() - CHECKSUM_BYTE_COUNT);
    let (integers, scales) = contents.split_at_mut(2 * line_count * size_of::<WideLine>());
    for (index, targets) in bytemuck::cast_slice_mut(integers).chunks_exact_mut(line_count).enumerate() {
        let scale =
            quantize_lines(simd, bytemuck::cast_slice(sources[index].load_head(simd, row, head, lines)), targets);
        replace_word(&mut scales[index * size_of::<f32>()..], scale.to_bits());
    }
    replace_word(checksum, sum_bytes(simd, contents));
}

/// Writes the key of a pool, which has `size` channels, to the start of `key`. Returns whether its `slots` match their checksums.
#[inline(always)]
pub(super) fn compute_pool_key<'a, S: Simd>(
    simd: S,
    (slots, size): (impl Iterator<Item = &'a [u8]> + Clone, usize),
    biases: Option<&[f32]>,
    key: &mut Vec<Line>,
) -> bool {
    let (pool_size, line_count) = (slots.clone().count(), size / LANE_COUNT);
    grow_lines(key, line_count);
    for (line_index, line) in key[..line_count].iter_mut().enumerate() {
        let zero = simd.splat_f32(0.0);
        let (mut tokens, mut max) = ([[zero; 2]; INDEX_POOL_SIZES[1]], simd.splat_f32(f32::NEG_INFINITY));
        for (token, slot) in slots.clone().enumerate() {
            let (integers, scales) = slot.split_at(2 * line_count * size_of::<WideLine>());
            for (index, vector) in tokens[token].iter_mut().enumerate() {
                let scale = simd.splat_f32(f32::from_bits(read_word(&scales[index * size_of::<f32>()..])));
                *vector =
                    dequantize_line(simd, &bytemuck::cast_slice(integers)[index * line_count + line_index], scale);
            }
            let logits = &mut tokens[token][1];
            if let Some(biases) = biases {
                *logits = simd.add_f32(*logits, simd.load_f32(&biases[token * size + line_index * LANE_COUNT..]));
            }
            max = simd.max_f32(*logits, max);
        }
        let (mut sum, mut weight_sum) = (zero, zero);
        for &[values, logits] in &tokens[..pool_size] {
            let weights = compute_exp(simd, simd.sub_f32(logits, max));
            (sum, weight_sum) = (simd.fma_f32(weights, values, sum), simd.add_f32(weight_sum, weights));
        }
        line.0 = simd.to_array_f32(simd.div_f32(sum, weight_sum));
    }
    let mut is_intact = true;
    for slot in slots {
        let (contents, checksum) = slot.split_at(slot.len() - CHECKSUM_BYTE_COUNT);
        is_intact &= sum_bytes(simd, contents) == read_word(checksum);
    }
    is_intact
}
