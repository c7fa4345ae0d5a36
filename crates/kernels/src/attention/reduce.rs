//! Horizontal reductions of several vectors at once, with a fraction of the shuffles of separate reductions.

use crate::simd::{LANE_COUNT, Simd};

// The operations of `reduce_tile`. `INTEGER_SUM` works on the bits of the lanes.
pub(super) const SUM: u8 = 0;
pub(super) const MAX: u8 = 1;
pub(super) const INTEGER_SUM: u8 = 2;

/// Reduces each of `SIZE` vectors in the tree of `Simd::reduce_sum_f32`. `SIZE` is a power of two of at most 16, and the
/// result of vector `i` is in the `16 / SIZE` lanes from `i * 16 / SIZE` on. `MAX` may ignore a NaN.
#[inline(always)]
pub(super) fn reduce_tile<S: Simd, const SIZE: usize, const OPERATION: u8>(
    simd: S,
    mut vectors: [S::F32; SIZE],
) -> S::F32 {
    fold_vectors::<S, SIZE, OPERATION, 8>(simd, &mut vectors);
    fold_vectors::<S, SIZE, OPERATION, 4>(simd, &mut vectors);
    fold_vectors::<S, SIZE, OPERATION, 2>(simd, &mut vectors);
    fold_vectors::<S, SIZE, OPERATION, 1>(simd, &mut vectors);
    vectors[0]
}

/// Combines the lanes at `DISTANCE`. While several vectors remain, two of them share the lanes of one result.
#[inline(always)]
fn fold_vectors<S: Simd, const SIZE: usize, const OPERATION: u8, const DISTANCE: usize>(
    simd: S,
    vectors: &mut [S::F32; SIZE],
) {
    let pair_count = SIZE * DISTANCE / LANE_COUNT;
    for index in 0..pair_count.max(1) {
        let sources = [simd.to_array_f32(vectors[index]), simd.to_array_f32(vectors[index + pair_count])];
        let (mut own, mut partners) = (sources[0], sources[0]);
        for lane in 0..LANE_COUNT {
            let source = &sources[lane / DISTANCE % 2];
            (own[lane], partners[lane]) = (source[lane], source[lane ^ DISTANCE]);
        }
        let (left, right) = (simd.load_f32(&own), simd.load_f32(&partners));
        vectors[index] = match OPERATION {
            SUM => simd.add_f32(left, right),
            MAX => simd.max_f32(left, right),
            INTEGER_SUM => simd.cast_bits_to_f32(simd.add_i32(simd.to_bits(left), simd.to_bits(right))),
            _ => unreachable!("operation {OPERATION} is unknown"),
        };
    }
}
