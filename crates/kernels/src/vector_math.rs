//! The exponential function and reductions over 16 fixed lanes.

use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd};

/// 1.5 * 2^23. Adding it to a value in `[-2^22, 2^22)` rounds that value to an integer held in the low mantissa bits.
pub(crate) const ROUNDING_BIAS: f32 = 12_582_912.0;
/// `exp` returns 0 below this input, so its result is never subnormal.
const EXP_MIN_INPUT: f32 = -86.5;
/// Inputs are clamped to this value, for which the result overflows to infinity.
const EXP_MAX_INPUT: f32 = 89.0;
/// ln 2 in two parts. The high part has 9 significant bits.
const LN_2_HIGH: f32 = 355.0 / 512.0;
const LN_2_LOW: f32 = -2.121_944_4e-4;
/// The Taylor series of `2 * exp(r)`, from degree 7 down to degree 0.
const EXP_COEFFICIENTS: [f32; 8] = [2.0 / 5040.0, 2.0 / 720.0, 2.0 / 120.0, 2.0 / 24.0, 2.0 / 6.0, 1.0, 2.0, 2.0];

/// Returns e^x within 1 ulp. exp(0) is exactly 1, inputs below -86.5 (also -inf) give 0, and NaN gives NaN.
#[inline(always)]
pub(crate) fn compute_exp<S: Simd>(simd: S, input: S::F32) -> S::F32 {
    let clamped = simd.min_f32(simd.splat_f32(EXP_MAX_INPUT), simd.max_f32(simd.splat_f32(EXP_MIN_INPUT), input));
    // The low bits of `biased` hold n + 126, the exponent field of 2^(n - 1), which is finite also for n = 128.
    let bias = simd.splat_f32(ROUNDING_BIAS + 126.0);
    let biased = simd.fma_f32(clamped, simd.splat_f32(std::f32::consts::LOG2_E), bias);
    let exponent = simd.sub_f32(biased, bias);
    let remainder = simd.fma_f32(exponent, simd.splat_f32(-LN_2_HIGH), clamped);
    let remainder = simd.fma_f32(exponent, simd.splat_f32(-LN_2_LOW), remainder);
    let mut polynomial = simd.splat_f32(EXP_COEFFICIENTS[0]);
    for &coefficient in &EXP_COEFFICIENTS[1..] {
        polynomial = simd.fma_f32(polynomial, remainder, simd.splat_f32(coefficient));
    }
    let result = simd.mul_f32(polynomial, simd.cast_bits_to_f32(simd.shift_left_i32(simd.to_bits(biased), 23)));
    simd.select_less_f32(input, simd.splat_f32(EXP_MIN_INPUT), simd.splat_f32(0.0), result)
}

/// Returns `1 / (1 + exp(0 - x))`.
#[inline(always)]
pub(crate) fn compute_sigmoid<S: Simd>(simd: S, input: S::F32) -> S::F32 {
    let one = simd.splat_f32(1.0);
    simd.div_f32(one, simd.add_f32(one, compute_exp(simd, simd.sub_f32(simd.splat_f32(0.0), input))))
}

/// Returns `max(x, 0) + log(1 + u)` for `u = exp(-|x|)`. The logarithm is `2 atanh(s)` for `s = u / (2 + u)`, at most 1/3.
#[inline(always)]
fn compute_softplus<S: Simd>(simd: S, input: S::F32) -> S::F32 {
    let zero = simd.splat_f32(0.0);
    let power = compute_exp(simd, simd.sub_f32(zero, simd.cast_bits_to_f32(simd.to_magnitude_bits(input))));
    let ratio = simd.div_f32(power, simd.add_f32(simd.splat_f32(2.0), power));
    let (square, mut series) = (simd.mul_f32(ratio, ratio), zero);
    for divisor in [15.0, 13.0, 11.0, 9.0, 7.0, 5.0, 3.0, 1.0] {
        series = simd.fma_f32(series, square, simd.splat_f32(2.0 / divisor));
    }
    simd.fma_f32(series, ratio, simd.max_f32(input, zero))
}

/// Loads fewer than 16 values, with `padding` in the remaining lanes.
#[inline(always)]
pub(crate) fn load_padded<S: Simd>(simd: S, values: &[f32], padding: f32) -> S::F32 {
    let mut lanes = [padding; LANE_COUNT];
    lanes[..values.len()].copy_from_slice(values);
    simd.load_f32(&lanes)
}

impl Kernels {
    /// Replaces each value x with e^x, within 1 ulp. Inputs below -86.5 give 0.
    pub fn exp_in_place(self, values: &mut [f32]) {
        let (chunks, tail) = values.as_chunks_mut::<LANE_COUNT>();
        dispatch!(self, |simd| {
            for chunk in chunks {
                *chunk = simd.to_array_f32(compute_exp(simd, simd.load_f32(chunk)));
            }
            let results = simd.to_array_f32(compute_exp(simd, load_padded(simd, tail, 0.0)));
            tail.copy_from_slice(&results[..tail.len()]);
        });
    }

    /// Replaces each value x with log(1 + e^x), within 4 ulp. Inputs below -86.5 give 0.
    pub fn softplus_in_place(self, values: &mut [f32]) {
        dispatch!(self, |simd| for chunk in values.chunks_mut(LANE_COUNT) {
            let results = simd.to_array_f32(compute_softplus(simd, load_padded(simd, chunk, 0.0)));
            chunk.copy_from_slice(&results[..chunk.len()]);
        });
    }

    /// Returns the greatest value, ignoring NaN, or negative infinity if there is none.
    pub fn find_max(self, values: &[f32]) -> f32 {
        let (chunks, tail) = values.as_chunks::<LANE_COUNT>();
        dispatch!(self, |simd| {
            let mut maxima = simd.splat_f32(f32::NEG_INFINITY);
            for chunk in chunks {
                maxima = simd.max_f32(simd.load_f32(chunk), maxima);
            }
            simd.reduce_max_f32(simd.max_f32(load_padded(simd, tail, f32::NEG_INFINITY), maxima))
        })
    }

    /// Adds value `i` to lane `i % 16` in index order, then adds the lanes in a fixed tree.
    pub fn sum(self, values: &[f32]) -> f32 {
        let (chunks, tail) = values.as_chunks::<LANE_COUNT>();
        dispatch!(self, |simd| {
            let mut sums = simd.splat_f32(0.0);
            for chunk in chunks {
                sums = simd.add_f32(sums, simd.load_f32(chunk));
            }
            simd.reduce_sum_f32(simd.add_f32(sums, load_padded(simd, tail, 0.0)))
        })
    }
}
