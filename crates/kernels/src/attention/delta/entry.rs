//! A log entry: the inputs of one token and head, and what the recurrence derives from them.
//!
//! An entry has the 16-bit integers of its four vectors, and then one line that starts with their scales and the strength
//! of the update.

use super::super::Line;
use super::super::token_major::{WideLine, dequantize_line, quantize_lines, sum_squares};
use super::{DeltaInput, DeltaParameters, DeltaShape};
use crate::checksum::read_word;
use crate::simd::{LANE_COUNT, Simd, VECTOR_BYTE_COUNT};
use crate::vector_math::{compute_exp, compute_sigmoid};

pub(super) const VECTOR_COUNT: usize = 4;
pub(super) const QUERY: usize = 0;
pub(super) const KEY: usize = 1;
pub(super) const VALUE: usize = 2;
pub(super) const DECAY: usize = 3;

/// Added to the sum of squares of a query or a key.
const L2_NORM_EPSILON: f32 = 1e-6;

#[inline(always)]
pub(super) fn get_entry_byte_count(head_size: usize) -> usize {
    VECTOR_COUNT * head_size * size_of::<i16>() + VECTOR_BYTE_COUNT
}

/// Overwrites `entry`, which is aligned to a line, with `head` of `row`.
#[inline(always)]
pub(super) fn encode_entry<S: Simd>(
    simd: S,
    input: &DeltaInput,
    [row, head]: [usize; 2],
    head_size: usize,
    entry: &mut [u8],
) {
    let (integers, footer_bytes) = entry.split_at_mut(entry.len() - VECTOR_BYTE_COUNT);
    let vectors = bytemuck::cast_slice_mut::<u8, WideLine>(integers).chunks_exact_mut(head_size / LANE_COUNT);
    let mut footer = [0.0; LANE_COUNT];
    for (index, targets) in vectors.enumerate() {
        let values = &input.vectors[index][row * input.row_stride + head * head_size..][..head_size];
        footer[index] = quantize_lines(simd, values.as_chunks().0, targets);
    }
    let logit = simd.splat_f32(input.update_logits[row * input.row_stride + head]);
    footer[VECTOR_COUNT] = simd.to_array_f32(compute_sigmoid(simd, logit))[0];
    footer_bytes.copy_from_slice(bytemuck::cast_slice(&footer));
}

#[inline(always)]
fn read_footer(entry: &[u8], index: usize) -> f32 {
    f32::from_bits(read_word(&entry[entry.len() - VECTOR_BYTE_COUNT + index * size_of::<f32>()..]))
}

#[inline(always)]
pub(super) fn read_update_strength(entry: &[u8]) -> f32 {
    read_footer(entry, VECTOR_COUNT)
}

/// Derives the vectors of the recurrence for one head.
pub(super) struct HeadDecoder<'a, S> {
    pub(super) simd: S,
    pub(super) shape: DeltaShape,
    pub(super) parameters: &'a DeltaParameters<'a>,
    pub(super) head: usize,
}

impl<S: Simd> HeadDecoder<'_, S> {
    /// Returns the integers of vector `index` of `entry`, and their scale.
    #[inline(always)]
    fn read_vector<'e>(&self, entry: &'e [u8], index: usize) -> (&'e [WideLine], S::F32) {
        let byte_count = self.shape.head_size * size_of::<i16>();
        (
            bytemuck::cast_slice(&entry[index * byte_count..][..byte_count]),
            self.simd.splat_f32(read_footer(entry, index)),
        )
    }

    /// Writes the activated convolution of vector `index` to `target`, from line `first_line` on. `window` has the entry
    /// of each tap.
    #[inline(always)]
    pub(super) fn convolve_vector(&self, window: &[&[u8]], index: usize, first_line: usize, target: &mut [Line]) {
        let (simd, DeltaShape { head_size, tap_count }) = (self.simd, self.shape);
        for (tap, entry) in window.iter().enumerate() {
            let taps = &self.parameters.taps[index][(self.head * tap_count + tap) * head_size..][..head_size];
            let (integers, scale) = self.read_vector(entry, index);
            let sources = integers[first_line..].iter().zip(&taps.as_chunks::<LANE_COUNT>().0[first_line..]);
            for (line, (integers, taps)) in target.iter_mut().zip(sources) {
                let sum = if tap == 0 { simd.splat_f32(0.0) } else { simd.load_f32(&line.0) };
                line.0 =
                    simd.to_array_f32(simd.fma_f32(simd.load_f32(taps), dequantize_line(simd, integers, scale), sum));
            }
        }
        for line in target {
            let sum = simd.load_f32(&line.0);
            line.0 = simd.to_array_f32(simd.mul_f32(sum, compute_sigmoid(simd, sum)));
        }
    }

    /// Scales `lines` to the L2 norm `length`.
    #[inline(always)]
    pub(super) fn normalize_vector(&self, length: f32, lines: &mut [Line]) {
        let simd = self.simd;
        let factor = simd.splat_f32(length / (sum_squares(simd, lines) + L2_NORM_EPSILON).sqrt());
        for line in lines {
            line.0 = simd.to_array_f32(simd.mul_f32(simd.load_f32(&line.0), factor));
        }
    }

    #[inline(always)]
    pub(super) fn compute_decays(&self, entry: &[u8], target: &mut [Line]) {
        let (simd, head_size) = (self.simd, self.shape.head_size);
        let (integers, scale) = self.read_vector(entry, DECAY);
        let biases = self.parameters.decay_biases[self.head * head_size..][..head_size].as_chunks::<LANE_COUNT>().0;
        let rate = simd.splat_f32(self.parameters.decay_rates[self.head]);
        for (line, (integers, biases)) in target.iter_mut().zip(integers.iter().zip(biases)) {
            let logit = simd.mul_f32(rate, simd.add_f32(dequantize_line(simd, integers, scale), simd.load_f32(biases)));
            line.0 = simd.to_array_f32(compute_sigmoid(simd, logit));
        }
        // Two short loops let the processor overlap more iterations than one long loop.
        let min_log_decay = simd.splat_f32(self.parameters.min_log_decay);
        for line in target {
            line.0 = simd.to_array_f32(compute_exp(simd, simd.mul_f32(min_log_decay, simd.load_f32(&line.0))));
        }
    }
}
