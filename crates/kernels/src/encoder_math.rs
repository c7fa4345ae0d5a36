//! The elementwise functions of image encoders.

use crate::kernel_set::{Kernels, dispatch};
use crate::matmul::apply_gate;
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

    /// Replaces each gate with the result of a gated product. `ups` has at least as many values.
    pub fn apply_gates(self, gates: &mut [f32], ups: &[f32], limit: f32) {
        let ((gate_chunks, gate_tail), (up_chunks, up_tail)) = {
            let ups = ups[..gates.len()].as_chunks::<LANE_COUNT>();
            (gates.as_chunks_mut::<LANE_COUNT>(), ups)
        };
        dispatch!(self, |simd| {
            for (gate, up) in gate_chunks.iter_mut().zip(up_chunks) {
                *gate = simd.to_array_f32(apply_gate(simd, simd.load_f32(gate), simd.load_f32(up), limit));
            }
            let results = apply_gate(simd, load_padded(simd, gate_tail, 0.0), load_padded(simd, up_tail, 0.0), limit);
            gate_tail.copy_from_slice(&simd.to_array_f32(results)[..gate_tail.len()]);
        });
    }

    /// Applies a layer norm if there are `biases`, and otherwise an RMS norm. All slices have one length.
    pub fn normalize_row(self, row: &mut [f32], weights: &[f32], biases: Option<&[f32]>, epsilon: f32) {
        let mean = if biases.is_some() { self.sum(row) / row.len() as f32 } else { 0.0 };
        dispatch!(self, |simd| {
            for value in row.iter_mut() {
                *value -= mean;
            }
            let ((chunks, tail), mut squares) = (row.as_chunks::<LANE_COUNT>(), simd.splat_f32(0.0));
            for chunk in chunks {
                squares = simd.fma_f32(simd.load_f32(chunk), simd.load_f32(chunk), squares);
            }
            let tail = load_padded(simd, tail, 0.0);
            let factor =
                1.0 / (simd.reduce_sum_f32(simd.fma_f32(tail, tail, squares)) / row.len() as f32 + epsilon).sqrt();
            for (value, weight) in row.iter_mut().zip(weights) {
                *value = *value * factor * weight;
            }
            for (value, bias) in row.iter_mut().zip(biases.unwrap_or_default()) {
                *value += bias;
            }
        });
    }
}
