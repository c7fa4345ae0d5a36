//! Adds a value to each residual stream of a row, in proportion to how well the stream matches a key.

use std::ops::Range;

use caldera_system::{SharedSlice, ThreadPool};

use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd};
use crate::streams::{STREAM_COUNT, Streams, split_units};
use crate::vector_math::compute_sigmoid;

/// The square root of a score has a bounded slope above this magnitude.
const MIN_SCORE_MAGNITUDE: f32 = 1e-6;

#[derive(Clone, Copy)]
pub struct GatedValues<'a> {
    /// For each row, the key of each stream and then the value.
    pub projections: &'a [f32],
    /// For each row, whether its streams remain unchanged.
    pub skipped_flags: &'a [bool],
    /// For each stream, the weight of each channel in its score.
    pub weights: &'a [f32],
    pub epsilon: f32,
}

impl Kernels {
    /// Row 0 of `input` belongs to the first of `rows`.
    pub fn add_gated_values(self, pool: &ThreadPool, streams: &mut Streams, rows: Range<usize>, input: GatedValues) {
        let (width, row_count) = (streams.get_width(), rows.len());
        let streams = SharedSlice::new(streams.get_rows_mut(rows));
        split_units(pool, row_count * width, row_count * STREAM_COUNT, |_, units| {
            dispatch!(self, |simd| for unit in units.filter(|unit| !input.skipped_flags[unit / STREAM_COUNT]) {
                let (row, stream) = (unit / STREAM_COUNT, unit % STREAM_COUNT);
                let get_projection = |part| &input.projections[(row * (STREAM_COUNT + 1) + part) * width..][..width];
                let start = row * Streams::get_row_length(width) + stream * width;
                // SAFETY: each unit has its own stream.
                let target = unsafe { streams.get_mut(start..start + width) };
                let gate = compute_gate(
                    simd,
                    [target, get_projection(stream), &input.weights[stream * width..]],
                    input.epsilon,
                );
                let values = get_projection(STREAM_COUNT).as_chunks::<LANE_COUNT>().0;
                for (target, values) in target.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(values) {
                    *target = simd.to_array_f32(simd.fma_f32(simd.load_f32(values), gate, simd.load_f32(target)));
                }
            });
        });
    }
}

#[inline(always)]
fn compute_gate<S: Simd>(simd: S, [stream, key, weights]: [&[f32]; 3], epsilon: f32) -> S::F32 {
    let [mut products, mut stream_squares, mut key_squares] = [simd.splat_f32(0.0); 3];
    for column in (0..stream.len()).step_by(LANE_COUNT) {
        let (stream, key) = (simd.load_f32(&stream[column..]), simd.load_f32(&key[column..]));
        products = simd.fma_f32(simd.mul_f32(stream, simd.load_f32(&weights[column..])), key, products);
        stream_squares = simd.fma_f32(stream, stream, stream_squares);
        key_squares = simd.fma_f32(key, key, key_squares);
    }
    let width = stream.len() as f32;
    let stream_rms = (simd.reduce_sum_f32(stream_squares) / width + epsilon).sqrt();
    let key_rms = (simd.reduce_sum_f32(key_squares) / width + epsilon).sqrt();
    let score = simd.reduce_sum_f32(products) / stream_rms / key_rms / width.sqrt();
    // The comparisons keep a NaN.
    let root = if score.abs() < MIN_SCORE_MAGNITUDE { MIN_SCORE_MAGNITUDE } else { score.abs() }.sqrt();
    compute_sigmoid(simd, simd.splat_f32(if score < 0.0 { -root } else { root }))
}
