//! Operations on Q, K, V and output heads: bias, RMS norm, RoPE, Hadamard transform and quantization.
//!
//! The operations on one head form a long dependency chain. Each of them therefore runs over a batch of heads, whose
//! chains the CPU overlaps.

use bytemuck::Zeroable;

use super::execute::AttentionInput;
use super::format::{KvType, QuantizedHead, get_storage_bias};
use super::rope::{Rope, RopeLayout};
use super::winograd::{add_self_products, is_winograd_enabled};
use super::{Line, MAX_HEAD_SIZE};
use crate::activations::BLOCK_WIDTH;
use crate::simd::{LANE_COUNT, Simd};

pub(super) const BATCH_HEAD_COUNT: usize = LANE_COUNT;
const MAX_LINE_COUNT: usize = MAX_HEAD_SIZE / LANE_COUNT;
/// 2^-40. A head with a smaller magnitude is quantized to zero.
const MIN_MAGNITUDE: f32 = f32::from_bits((127 - 40) << 23);
/// The L2 norm of 16-bit Q and K. By the Cauchy-Schwarz inequality, their dot product fits in `i32`.
const NORM_LIMIT: f32 = 32000.0;
/// The greatest magnitude of 16-bit V. The remaining bits of the `i32` sums go to the weights.
const WIDE_VALUE_LIMIT: f32 = 8191.0;

#[derive(Zeroable)]
pub(super) struct HeadScratch {
    lines: [[Line; MAX_LINE_COUNT]; BATCH_HEAD_COUNT],
    /// The RoPE partner of each channel of one head.
    partners: [Line; MAX_LINE_COUNT],
}

/// Up to 16 heads in `f32`, each padded with zeros to a multiple of 32 channels.
pub(super) struct HeadBatch<'a> {
    head_size: usize,
    line_count: usize,
    head_count: usize,
    scratch: &'a mut HeadScratch,
}

/// Evaluates `$body` with a `HeadBatch` whose head size is a constant for the common sizes, which unrolls its loops.
macro_rules! with_head_batch {
    ($simd:expr, $head_size:expr, $scratch:expr, |$batch:ident| $body:expr) => {
        match $head_size {
            32 => with_head_batch!(@call $simd, 32, $scratch, $batch, $body),
            64 => with_head_batch!(@call $simd, 64, $scratch, $batch, $body),
            128 => with_head_batch!(@call $simd, 128, $scratch, $batch, $body),
            head_size => with_head_batch!(@call $simd, head_size, $scratch, $batch, $body),
        }
    };
    (@call $simd:expr, $head_size:expr, $scratch:expr, $batch:ident, $body:expr) => {
        $simd.vectorize(
            #[inline(always)]
            || {
                let $batch = &mut HeadBatch::new($head_size, $scratch);
                $body
            },
        )
    };
}
pub(super) use with_head_batch;

/// Returns the order of the blocks of the Hadamard transform: the greatest power of two that divides `padded_size`.
#[inline(always)]
pub(super) fn get_hadamard_order(padded_size: usize) -> usize {
    1 << padded_size.trailing_zeros()
}

impl<'a> HeadBatch<'a> {
    #[inline(always)]
    pub(super) fn new(head_size: usize, scratch: &'a mut HeadScratch) -> Self {
        Self { head_size, line_count: head_size.next_multiple_of(BLOCK_WIDTH) / LANE_COUNT, head_count: 0, scratch }
    }

    #[inline(always)]
    pub(super) fn get_padded_size(&self) -> usize {
        self.line_count * LANE_COUNT
    }

    #[inline(always)]
    pub(super) fn clear(&mut self) {
        self.head_count = 0;
    }

    #[inline(always)]
    pub(super) fn get_head(&mut self, index: usize) -> &mut [Line] {
        &mut self.scratch.lines.as_flattened_mut()[index * self.line_count..][..self.line_count]
    }

    /// Appends a head, which the caller overwrites.
    #[inline(always)]
    pub(super) fn push_head(&mut self) -> &mut [Line] {
        self.head_count += 1;
        self.get_head(self.head_count - 1)
    }

    /// Replaces the batch with `heads`, each a row of `input.qkv` and the index of a head in that row, plus their bias.
    #[inline(always)]
    pub(super) fn load_heads<S: Simd>(
        &mut self,
        simd: S,
        AttentionInput { qkv, bias, .. }: AttentionInput,
        row_width: usize,
        heads: impl Iterator<Item = (usize, usize)>,
    ) {
        self.clear();
        let head_size = self.head_size;
        for (row, head_index) in heads.take(BATCH_HEAD_COUNT) {
            let (head, column) = (self.push_head(), head_index * head_size);
            let values = &qkv[row * row_width + column..][..head_size];
            for (index, line) in head.iter_mut().enumerate() {
                line.0 = simd.to_array_f32(load_padded(simd, values, index));
            }
            let Some(bias) = bias else { continue };
            for (index, line) in head.iter_mut().enumerate() {
                let addend = load_padded(simd, &bias[column..][..head_size], index);
                line.0 = simd.to_array_f32(simd.add_f32(simd.load_f32(&line.0), addend));
            }
        }
    }

    #[inline(always)]
    pub(super) fn apply_rms_norm<S: Simd>(&mut self, simd: S, weights: &[f32], epsilon: f32) {
        let weights = &weights[..self.head_size];
        let factors = self.sum_squares(simd).map(|sum| 1.0 / (sum / self.head_size as f32 + epsilon).sqrt());
        for (head_index, &factor) in factors[..self.head_count].iter().enumerate() {
            for (index, line) in self.get_head(head_index).iter_mut().enumerate() {
                let normalized = simd.mul_f32(simd.load_f32(&line.0), simd.splat_f32(factor));
                line.0 = simd.to_array_f32(simd.mul_f32(normalized, load_padded(simd, weights, index)));
            }
        }
    }

    /// `tables` has the output of `Rope::write_table` for each row, and `rows` has the row of each head.
    #[inline(always)]
    pub(super) fn apply_rope<S: Simd>(
        &mut self,
        simd: S,
        rope: &Rope,
        tables: &[Line],
        rows: impl Iterator<Item = usize>,
    ) {
        let (line_count, layout, pair_count) = (self.line_count, rope.layout, rope.frequencies.len());
        let partners = &mut self.scratch.partners[..line_count];
        for (head, row) in self.scratch.lines.as_flattened_mut().chunks_exact_mut(line_count).zip(rows) {
            if layout == RopeLayout::Halves {
                partners.copy_from_slice(head);
                match pair_count == self.head_size / 2 {
                    // The same as the next case, but with a count that is constant if the head size is.
                    true => swap_halves(partners, self.head_size / 2),
                    false => swap_halves(partners, pair_count),
                }
            }
            let (cosines, sines) = tables[2 * line_count * row..][..2 * line_count].split_at(line_count);
            for (index, line) in head.iter_mut().enumerate() {
                let vector = simd.load_f32(&line.0);
                let partner = match layout {
                    RopeLayout::Interleaved => swap_lanes::<S, 1>(simd, vector),
                    RopeLayout::Halves => simd.load_f32(&partners[index].0),
                };
                let product = simd.mul_f32(vector, simd.load_f32(&cosines[index].0));
                line.0 = simd.to_array_f32(simd.fma_f32(partner, simd.load_f32(&sines[index].0), product));
            }
        }
    }

    /// Multiplies each head by its element of `factors`, which has one value for each channel.
    #[inline(always)]
    pub(super) fn scale_channels<'b, S: Simd>(&mut self, simd: S, factors: impl Iterator<Item = &'b [f32]>) {
        for (head_index, factors) in factors.enumerate() {
            let factors = &factors[..self.head_size];
            for (index, line) in self.get_head(head_index).iter_mut().enumerate() {
                line.0 = simd.to_array_f32(simd.mul_f32(simd.load_f32(&line.0), load_padded(simd, factors, index)));
            }
        }
    }

    #[inline(always)]
    pub(super) fn apply_hadamard<S: Simd>(&mut self, simd: S) {
        for head_index in 0..self.head_count {
            transform_hadamard(simd, self.get_head(head_index));
        }
    }

    #[inline(always)]
    pub(super) fn clear_padding(&mut self) {
        let head_size = self.head_size;
        for head_index in 0..self.head_count {
            bytemuck::cast_slice_mut::<Line, f32>(self.get_head(head_index))[head_size..].fill(0.0);
        }
    }

    /// Folds `score_factor` into the scales of `targets`.
    #[inline(always)]
    pub(super) fn quantize_queries<S: Simd>(
        &mut self,
        simd: S,
        score_factor: f32,
        key_bits: usize,
        targets: &mut [QuantizedHead],
    ) {
        let norms = self.sum_squares(simd).map(f32::sqrt);
        self.quantize_heads(simd, norms, NORM_LIMIT, 0, targets);
        for target in &mut targets[..self.head_count] {
            let (zero, integers) = (simd.splat_i32(0), &target.integers[..self.get_padded_size()]);
            let (mut sums, mut products) = (zero, zero);
            for pairs in integers.as_chunks::<BLOCK_WIDTH>().0 {
                let pairs = simd.load_bytes(bytemuck::cast_slice(pairs));
                sums = simd.dot_i16(sums, pairs, simd.splat_i32(0x1_0001));
                products = add_self_products(simd, products, pairs);
            }
            if is_winograd_enabled(simd, integers.len()) {
                target.self_product = simd.reduce_sum_i32(products);
                target.max_magnitude = integers.iter().fold(0, |max, integer| integer.unsigned_abs().max(max)).into();
            }
            target.bias_correction = simd.reduce_sum_i32(sums).wrapping_mul(-get_storage_bias(key_bits));
            target.scale *= score_factor;
        }
    }

    /// Like `quantize_queries`, but leaves `i8` values at the start of `QuantizedHead::integers`. The sum of two adjacent ones
    /// is within ±128, so their products with any unsigned bytes add up within `i16`.
    #[inline(always)]
    pub(super) fn quantize_byte_queries<S: Simd>(&mut self, simd: S, score_factor: f32, targets: &mut [QuantizedHead]) {
        let magnitudes = self.find_max_magnitudes::<S, true>(simd);
        self.quantize_heads(simd, magnitudes, i8::MAX.into(), 0, targets);
        for target in &mut targets[..self.head_count] {
            let mut sums = simd.splat_i32(0);
            for index in 0..self.line_count {
                let integers = simd.widen_i16(&target.integers.as_chunks().0[index]);
                sums = simd.add_i32(sums, integers);
                bytemuck::cast_slice_mut(&mut target.integers)[index] = simd.narrow_to_i8(integers);
            }
            target.bias_correction = simd.reduce_sum_i32(sums) * (S::UNSIGNED_DOT_BIAS - get_storage_bias(8));
            target.scale *= score_factor;
        }
    }

    #[inline(always)]
    pub(super) fn quantize_keys<S: Simd>(&mut self, simd: S, bits: usize, targets: &mut [QuantizedHead]) {
        let bias = get_storage_bias(bits);
        let (magnitudes, limit) = match bits {
            16 => (self.sum_squares(simd).map(f32::sqrt), NORM_LIMIT),
            _ => (self.find_max_magnitudes::<S, false>(simd), (bias - 1) as f32),
        };
        self.quantize_heads(simd, magnitudes, limit, bias, targets);
    }

    #[inline(always)]
    pub(super) fn quantize_values<S: Simd>(&mut self, simd: S, kv_type: KvType, targets: &mut [QuantizedHead]) {
        let bits = kv_type.get_value_bits();
        let bias = if kv_type == KvType::All8 { 0 } else { get_storage_bias(bits) };
        let limit = if bits == 16 { WIDE_VALUE_LIMIT } else { i8::MAX.into() };
        let magnitudes = self.find_max_magnitudes::<S, false>(simd);
        self.quantize_heads(simd, magnitudes, limit, bias, targets);
    }

    /// Quantizes each head with the least bf16 scale that maps its magnitude to at most `limit`.
    #[inline(always)]
    fn quantize_heads<S: Simd>(
        &mut self,
        simd: S,
        magnitudes: [f32; BATCH_HEAD_COUNT],
        limit: f32,
        bias: i32,
        targets: &mut [QuantizedHead],
    ) {
        let exact_scales = simd.to_bits(simd.div_f32(simd.load_f32(&magnitudes), simd.splat_f32(limit)));
        let rounded_scales = simd.and_i32(simd.add_i32(exact_scales, simd.splat_i32(0xffff)), simd.splat_i32(!0xffff));
        let scales = simd.to_array_f32(simd.cast_bits_to_f32(rounded_scales));
        let inverse_scales = simd.to_array_f32(simd.div_f32(simd.splat_f32(1.0), simd.load_f32(&scales)));
        for (index, target) in targets[..self.head_count].iter_mut().enumerate() {
            if !(MIN_MAGNITUDE..f32::INFINITY).contains(&magnitudes[index]) {
                target.scale = if magnitudes[index].is_finite() { 0.0 } else { f32::NAN };
                target.integers.fill(bias as i16);
                continue;
            }
            target.scale = scales[index];
            for (line, output) in self.get_head(index).iter().zip(target.integers.as_chunks_mut().0) {
                let scaled = simd.mul_f32(simd.load_f32(&line.0), simd.splat_f32(inverse_scales[index]));
                *output = simd.narrow_to_i16(simd.add_i32(simd.round_to_i32(scaled), simd.splat_i32(bias)));
            }
        }
    }

    #[inline(always)]
    fn sum_squares<S: Simd>(&mut self, simd: S) -> [f32; BATCH_HEAD_COUNT] {
        let mut totals = [1.0; BATCH_HEAD_COUNT];
        for (index, total) in totals[..self.head_count].iter_mut().enumerate() {
            let mut sums = simd.splat_f32(0.0);
            for line in self.get_head(index) {
                sums = simd.fma_f32(simd.load_f32(&line.0), simd.load_f32(&line.0), sums);
            }
            *total = simd.reduce_sum_f32(sums);
        }
        totals
    }

    /// The result for a head with a NaN is NaN. `HAS_PAIRS` includes the sum of the channels `2i` and `2i + 1`.
    #[inline(always)]
    fn find_max_magnitudes<S: Simd, const HAS_PAIRS: bool>(&mut self, simd: S) -> [f32; BATCH_HEAD_COUNT] {
        let mut magnitudes = [1.0; BATCH_HEAD_COUNT];
        for (index, magnitude) in magnitudes[..self.head_count].iter_mut().enumerate() {
            let mut maxima = simd.splat_i32(0);
            for line in self.get_head(index) {
                let vector = simd.load_f32(&line.0);
                maxima = simd.max_i32(maxima, simd.to_magnitude_bits(vector));
                if HAS_PAIRS {
                    let sums = simd.add_f32(vector, swap_lanes::<S, 1>(simd, vector));
                    maxima = simd.max_i32(maxima, simd.to_magnitude_bits(sums));
                }
            }
            *magnitude = f32::from_bits(simd.reduce_max_i32(maxima) as u32);
        }
        magnitudes
    }
}

/// Applies the unnormalized Walsh-Hadamard transform, which spreads outlier channels before quantization.
/// Applying it twice multiplies a head by `get_hadamard_order`.
#[inline(always)]
pub(super) fn transform_hadamard<S: Simd>(simd: S, lines: &mut [Line]) {
    for line in lines.iter_mut() {
        let vector = apply_butterflies::<S, 1>(simd, simd.load_f32(&line.0));
        let vector = apply_butterflies::<S, 4>(simd, apply_butterflies::<S, 2>(simd, vector));
        line.0 = simd.to_array_f32(apply_butterflies::<S, 8>(simd, vector));
    }
    for stage in 0..lines.len().trailing_zeros() {
        for pair_index in 0..lines.len() / 2 {
            let low_index = pair_index + (pair_index >> stage << stage);
            let high_index = low_index + (1 << stage);
            let (low, high) = (simd.load_f32(&lines[low_index].0), simd.load_f32(&lines[high_index].0));
            lines[low_index].0 = simd.to_array_f32(simd.add_f32(low, high));
            lines[high_index].0 = simd.to_array_f32(simd.sub_f32(low, high));
        }
    }
}

/// Exchanges the first `count` channels with the next `count`.
#[inline(always)]
fn swap_halves(lines: &mut [Line], count: usize) {
    let (first, second) = bytemuck::cast_slice_mut::<Line, f32>(lines).split_at_mut(count);
    first.swap_with_slice(&mut second[..count]);
}

/// Returns vector `index` of `values`, with zeros past their end.
#[inline(always)]
fn load_padded<S: Simd>(simd: S, values: &[f32], index: usize) -> S::F32 {
    let tail = values.get(index * LANE_COUNT..).unwrap_or_default();
    if tail.len() >= LANE_COUNT {
        return simd.load_f32(tail);
    }
    let mut lanes = [0.0; LANE_COUNT];
    lanes[..tail.len()].copy_from_slice(tail);
    simd.load_f32(&lanes)
}

/// Exchanges lanes `i` and `i ^ DISTANCE`. The compiler turns the constant permutation into a shuffle.
#[inline(always)]
fn swap_lanes<S: Simd, const DISTANCE: usize>(simd: S, vector: S::F32) -> S::F32 {
    let lanes = simd.to_array_f32(vector);
    let mut swapped = lanes;
    for (index, lane) in swapped.iter_mut().enumerate() {
        *lane = lanes[index ^ DISTANCE];
    }
    simd.load_f32(&swapped)
}

/// Replaces each pair of lanes at `DISTANCE` with their sum and their difference.
#[inline(always)]
fn apply_butterflies<S: Simd, const DISTANCE: usize>(simd: S, vector: S::F32) -> S::F32 {
    let mut signs = [1.0; LANE_COUNT];
    for (index, sign) in signs.iter_mut().enumerate() {
        if index & DISTANCE != 0 {
            *sign = -1.0;
        }
    }
    simd.fma_f32(vector, simd.load_f32(&signs), swap_lanes::<S, DISTANCE>(simd, vector))
}
