//! The elementwise functions of image encoders.

use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd};
use crate::vector_math::{compute_exp, load_padded};

/// `sqrt(8 / π)`, and that times 0.044715.
const GELU_COEFFICIENTS: [f32; 2] = [1.595_769_2, 0.071_354_814];

/// Replaces each vector of `values` with the result of `function`.
#[inline(always)]
fn map_vectors<S: Simd>(simd: S, values: &mut [f32], function: impl Fn(S::F32) -> S::F32) {
    let (chunks, tail) = values.as_chunks_mut::<LANE_COUNT>();
    for chunk in chunks {
        *chunk = simd.to_array_f32(function(simd.load_f32(chunk)));
    }
    if !tail.is_empty() {
        let results = simd.to_array_f32(function(load_padded(simd, tail, 0.0)));
        tail.copy_from_slice(&results[..tail.len()]);
    }
}

impl Kernels {
    /// Applies the tanh approximation of GELU, as `x / (1 + exp(-x * fma(x * x, c1, c0)))`.
    pub fn apply_tanh_gelu(self, values: &mut [f32]) {
        dispatch!(self, |simd| map_vectors(
            simd,
            values,
            #[inline(always)]
            |x| {
                let (linear, cubic) = (simd.splat_f32(-GELU_COEFFICIENTS[0]), simd.splat_f32(-GELU_COEFFICIENTS[1]));
                let exponent = simd.mul_f32(x, simd.fma_f32(simd.mul_f32(x, x), cubic, linear));
                simd.div_f32(x, simd.add_f32(simd.splat_f32(1.0), compute_exp(simd, exponent)))
            }
        ));
    }

    /// Replaces each score with `exp(score - the greatest score)`, and returns the sum of the results.
    pub fn exponentiate_scores(self, scores: &mut [f32]) -> f32 {
        let max_score = self.find_max(scores);
        dispatch!(self, |simd| map_vectors(
            simd,
            scores,
            #[inline(always)]
            |score| {
                let difference = simd.sub_f32(score, simd.splat_f32(max_score));
                // The squares of smaller weights would be subnormal, which is slow.
                compute_exp(simd, simd.max_f32(simd.splat_f32(-40.0), difference))
            }
        ));
        self.sum(scores)
    }

    /// Writes `(input - mean) * (1 / sqrt(variance + epsilon)) * weight + bias`. All slices have one length.
    pub fn apply_layer_norm(self, input: &[f32], [weights, biases]: [&[f32]; 2], epsilon: f32, output: &mut [f32]) {
        let mean = self.sum(input) / input.len() as f32;
        dispatch!(self, |_simd| for (target, value) in output.iter_mut().zip(input) {
            *target = (value - mean) * (value - mean);
        });
        let factor = 1.0 / (self.sum(output) / input.len() as f32 + epsilon).sqrt();
        dispatch!(self, |_simd| for (((target, value), weight), bias) in
            output.iter_mut().zip(input).zip(weights).zip(biases)
        {
            *target = (value - mean) * factor * weight + bias;
        });
    }
}
