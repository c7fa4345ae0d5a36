//! Operations on one head of one row: bias, RMS norm, RoPE, Hadamard transform and quantization.

use super::format::{QuantizedHead, get_storage_bias};
use super::rope::{Rope, RopeLayout};
use super::{LANE_INDEXES, Line, MAX_HEAD_SIZE};
use crate::simd::{LANE_COUNT, Simd};

const MAX_LINE_COUNT: usize = MAX_HEAD_SIZE / LANE_COUNT;
/// 2^-40. A head with a smaller magnitude is quantized to zero.
const MIN_MAGNITUDE: f32 = f32::from_bits((127 - 40) << 23);
/// The L2 norm of 16-bit Q and K. By the Cauchy-Schwarz inequality, their dot product fits in `i32`.
const NORM_LIMIT: f32 = 32000.0;
/// The greatest magnitude of 16-bit V. The remaining bits of the `i32` sums go to the weights.
const WIDE_VALUE_LIMIT: f32 = 8191.0;

/// One head in `f32`, padded with zeros to a multiple of 32 channels.
pub(super) struct HeadBuffer {
    head_size: usize,
    line_count: usize,
    lines: [Line; MAX_LINE_COUNT],
    /// A copy of the head between two margins of zeros, from which RoPE loads the partners of the channels.
    partners: [Line; 2 * MAX_LINE_COUNT],
}

/// Returns the order of the blocks of the Hadamard transform: the greatest power of two that divides `padded_size`.
pub(super) fn get_hadamard_order(padded_size: usize) -> usize {
    1 << padded_size.trailing_zeros()
}

impl HeadBuffer {
    pub(super) fn new(head_size: usize, padded_size: usize) -> Self {
        Self { head_size, line_count: padded_size / LANE_COUNT, lines: <_>::default(), partners: <_>::default() }
    }

    #[inline(always)]
    pub(super) fn get_lines(&mut self) -> &mut [Line] {
        &mut self.lines[..self.line_count]
    }

    /// Loads the head at `column` of `row`, and adds the same columns of `bias`.
    #[inline(always)]
    pub(super) fn load_head<S: Simd>(&mut self, simd: S, row: &[f32], bias: Option<&[f32]>, column: usize) {
        let columns = column..column + self.head_size;
        for (index, line) in self.get_lines().iter_mut().enumerate() {
            let mut vector = load_padded(simd, &row[columns.clone()], index);
            if let Some(bias) = bias {
                vector = simd.add_f32(vector, load_padded(simd, &bias[columns.clone()], index));
            }
            line.0 = simd.to_array_f32(vector);
        }
    }

    #[inline(always)]
    pub(super) fn apply_rms_norm<S: Simd>(&mut self, simd: S, weights: &[f32], epsilon: f32) {
        let mean_square = self.sum_squares(simd) / self.head_size as f32;
        let factor = simd.splat_f32(1.0 / (mean_square + epsilon).sqrt());
        for (index, line) in self.get_lines().iter_mut().enumerate() {
            let normalized = simd.mul_f32(simd.load_f32(&line.0), factor);
            line.0 = simd.to_array_f32(simd.mul_f32(normalized, load_padded(simd, weights, index)));
        }
    }

    /// `table` is the output of `Rope::write_table`.
    #[inline(always)]
    pub(super) fn apply_rope<S: Simd>(&mut self, simd: S, rope: &Rope, table: &[Line]) {
        const MARGIN: usize = MAX_LINE_COUNT / 2;
        let lines = &mut self.lines[..self.line_count];
        if rope.layout == RopeLayout::Halves {
            self.partners[MARGIN..][..lines.len()].copy_from_slice(lines);
        }
        let partners: &[f32] = bytemuck::cast_slice(&self.partners);
        let pair_count = rope.frequencies.len();
        let (cosines, sines) = table.split_at(lines.len());
        for (index, line) in lines.iter_mut().enumerate() {
            let vector = simd.load_f32(&line.0);
            let partner = match rope.layout {
                RopeLayout::Interleaved => swap_lanes::<S, 1>(simd, vector),
                RopeLayout::Halves => simd.select_less_f32(
                    simd.load_f32(&LANE_INDEXES),
                    simd.splat_f32((pair_count as i32 - (index * LANE_COUNT) as i32) as f32),
                    simd.load_f32(&partners[(MARGIN + index) * LANE_COUNT + pair_count..]),
                    simd.load_f32(&partners[(MARGIN + index) * LANE_COUNT - pair_count..]),
                ),
            };
            let product = simd.mul_f32(vector, simd.load_f32(&cosines[index].0));
            line.0 = simd.to_array_f32(simd.fma_f32(partner, simd.load_f32(&sines[index].0), product));
        }
    }

    /// Applies the unnormalized Walsh-Hadamard transform, which spreads outlier channels before quantization.
    /// Applying it twice multiplies the head by `get_hadamard_order`.
    #[inline(always)]
    pub(super) fn apply_hadamard<S: Simd>(&mut self, simd: S) {
        let lines = self.get_lines();
        for line in lines.iter_mut() {
            let vector = apply_butterflies::<S, 1>(simd, simd.load_f32(&line.0));
            let vector = apply_butterflies::<S, 4>(simd, apply_butterflies::<S, 2>(simd, vector));
            line.0 = simd.to_array_f32(apply_butterflies::<S, 8>(simd, vector));
        }
        for stage in 0..lines.len().trailing_zeros() {
            for low_index in (0..lines.len()).filter(|index| index >> stage & 1 == 0) {
                let high_index = low_index + (1 << stage);
                let (low, high) = (simd.load_f32(&lines[low_index].0), simd.load_f32(&lines[high_index].0));
                lines[low_index].0 = simd.to_array_f32(simd.add_f32(low, high));
                lines[high_index].0 = simd.to_array_f32(simd.sub_f32(low, high));
            }
        }
    }

    #[inline(always)]
    pub(super) fn clear_padding(&mut self) {
        let head_size = self.head_size;
        bytemuck::cast_slice_mut::<Line, f32>(self.get_lines())[head_size..].fill(0.0);
    }

    /// `score_factor` is folded into the scale of `target`.
    #[inline(always)]
    pub(super) fn quantize_query<S: Simd>(&self, simd: S, score_factor: f32, target: &mut QuantizedHead) {
        let sums = self.quantize_head(simd, self.sum_squares(simd).sqrt(), NORM_LIMIT, 0, target);
        target.sum = simd.reduce_sum_i32(sums);
        target.scale *= score_factor;
    }

    #[inline(always)]
    pub(super) fn quantize_key<S: Simd>(&self, simd: S, bits: usize, target: &mut QuantizedHead) {
        let bias = get_storage_bias(bits);
        let (magnitude, limit) = match bits {
            16 => (self.sum_squares(simd).sqrt(), NORM_LIMIT),
            _ => (self.find_max_magnitude(simd), (bias - 1) as f32),
        };
        self.quantize_head(simd, magnitude, limit, bias, target);
    }

    #[inline(always)]
    pub(super) fn quantize_value<S: Simd>(&self, simd: S, bits: usize, target: &mut QuantizedHead) {
        let bias = get_storage_bias(bits);
        let limit = if bits == 16 { WIDE_VALUE_LIMIT } else { (bias - 1) as f32 };
        self.quantize_head(simd, self.find_max_magnitude(simd), limit, bias, target);
    }

    /// Quantizes with a bf16 scale that maps `magnitude` to at most `limit`. Returns the lane sums of the integers.
    #[inline(always)]
    fn quantize_head<S: Simd>(
        &self,
        simd: S,
        magnitude: f32,
        limit: f32,
        bias: i32,
        target: &mut QuantizedHead,
    ) -> S::I32 {
        let mut sums = simd.splat_i32(0);
        if !(MIN_MAGNITUDE..f32::INFINITY).contains(&magnitude) {
            target.scale = if magnitude.is_finite() { 0.0 } else { f32::NAN };
            target.integers.fill(bias as i16);
            return sums;
        }
        target.scale = f32::from_bits(((magnitude / limit).to_bits() + 0xffff) & 0xffff_0000);
        let inverse_scale = simd.splat_f32(1.0 / target.scale);
        for (line, output) in self.lines[..self.line_count].iter().zip(target.integers.as_chunks_mut().0) {
            let integers = simd.round_to_i32(simd.mul_f32(simd.load_f32(&line.0), inverse_scale));
            sums = simd.add_i32(sums, integers);
            *output = simd.narrow_to_i16(simd.add_i32(integers, simd.splat_i32(bias)));
        }
        sums
    }

    #[inline(always)]
    fn sum_squares<S: Simd>(&self, simd: S) -> f32 {
        let mut sums = simd.splat_f32(0.0);
        for line in &self.lines[..self.line_count] {
            sums = simd.fma_f32(simd.load_f32(&line.0), simd.load_f32(&line.0), sums);
        }
        simd.reduce_sum_f32(sums)
    }

    /// Returns NaN if a channel is NaN.
    #[inline(always)]
    fn find_max_magnitude<S: Simd>(&self, simd: S) -> f32 {
        let mut maxima = simd.splat_i32(0);
        for line in &self.lines[..self.line_count] {
            maxima = simd.max_i32(maxima, simd.to_magnitude_bits(simd.load_f32(&line.0)));
        }
        f32::from_bits(simd.reduce_max_i32(maxima) as u32)
    }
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
