//! Partial results of one query, and their merge.
//!
//! A partial result is `padded_size / 16` lines of unnormalized output, followed by one line that holds the exponent
//! (the ceiling of the greatest base-2 score) and the softmax sum. If the exponent is not finite, the sum is NaN.

use super::Line;
use super::format::GroupLayout;
use crate::simd::{LANE_COUNT, Simd};
use crate::vector_math::ROUNDING_BIAS;

pub(super) const EXPONENT_LANE: usize = 0;
pub(super) const SUM_LANE: usize = 1;
/// Base-2 exponents are clamped to this value, so that probabilities are never subnormal.
pub(super) const MIN_EXPONENT: f32 = -64.0;

#[inline(always)]
pub(super) fn get_partial_line_count(layout: &GroupLayout) -> usize {
    layout.padded_size / LANE_COUNT + 1
}

/// Returns 2^max(own - exponent, -64) for integers with `own <= exponent`.
#[inline(always)]
fn compute_factor<S: Simd>(simd: S, own: S::F32, exponent: S::F32) -> S::F32 {
    let difference = simd.max_f32(simd.sub_f32(own, exponent), simd.splat_f32(MIN_EXPONENT));
    let biased = simd.add_f32(difference, simd.splat_f32(ROUNDING_BIAS + 127.0));
    simd.cast_bits_to_f32(simd.shift_left_i32(simd.to_bits(biased), 23))
}

/// Merges `partials`, the results of the next span, into `states`, the results of all earlier spans. Each result has
/// `line_count` lines.
#[inline(always)]
pub(super) fn merge_partials<S: Simd>(simd: S, line_count: usize, mut states: &mut [Line], mut partials: &[Line]) {
    while let Some(partial) = partials.split_off(..line_count) {
        let state = states.split_off_mut(..line_count).expect("each partial result has a state");
        let (Line(statistics), outputs) = state.split_last_mut().expect("a partial result has statistics");
        let Line(next_statistics) = &partial[outputs.len()];
        let (own, next) = (simd.splat_f32(statistics[EXPONENT_LANE]), simd.splat_f32(next_statistics[EXPONENT_LANE]));
        let exponent = simd.max_f32(own, next);
        let (factor, next_factor) = (compute_factor(simd, own, exponent), compute_factor(simd, next, exponent));
        let scaled_sum = statistics[SUM_LANE] * simd.to_array_f32(factor)[0];
        statistics[SUM_LANE] = next_statistics[SUM_LANE].mul_add(simd.to_array_f32(next_factor)[0], scaled_sum);
        statistics[EXPONENT_LANE] = simd.to_array_f32(exponent)[0];
        for (output_pair, next_pair) in outputs.as_chunks_mut::<2>().0.iter_mut().zip(partial.as_chunks::<2>().0) {
            for (output, next) in output_pair.iter_mut().zip(next_pair) {
                let scaled = simd.mul_f32(simd.load_f32(&output.0), factor);
                output.0 = simd.to_array_f32(simd.fma_f32(simd.load_f32(&next.0), next_factor, scaled));
            }
        }
    }
}

/// Writes the output of `state`, divided by its softmax sum and by `divisor`, to `outputs`.
#[inline(always)]
pub(super) fn normalize_partial<S: Simd>(simd: S, state: &[Line], divisor: f32, outputs: &mut [Line]) {
    let factor = simd.splat_f32(1.0 / (state[outputs.len()].0[SUM_LANE] * divisor));
    for (output, line) in outputs.iter_mut().zip(state) {
        output.0 = simd.to_array_f32(simd.mul_f32(simd.load_f32(&line.0), factor));
    }
}
