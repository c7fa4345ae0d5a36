//! Vectors of 16 virtual lanes. Every operation gives the same bits on every backend, except for NaN payloads.
//!
//! A kernel is an `#[inline(always)]` function generic over `S: Simd`, entered through `kernel_set::dispatch!` or
//! `Simd::vectorize`. Target features reach only code that is inlined into those entry points. A closure that uses
//! vector operations therefore needs `#[inline(always)]`, and must not be passed to `array::map`, `array::from_fn`,
//! iterator adapters or `ThreadPool::run`: dispatch inside the pool's task, and use plain loops.

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512;
#[cfg(target_arch = "aarch64")]
pub(crate) mod neon;
pub(crate) mod portable;

use crate::vector_math::ROUNDING_BIAS;

pub(crate) const LANE_COUNT: usize = 16;
pub(crate) const VECTOR_BYTE_COUNT: usize = 64;

/// 16 values in one cache line.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Line(pub(crate) [f32; LANE_COUNT]);

/// A token that proves that the CPU supports one backend.
///
/// # Safety
/// `F32` and `I32` must be 64 bytes of plain data with the lanes in memory order.
pub(crate) unsafe trait Simd: Copy + Send + Sync + 'static {
    type F32: Copy;
    /// 16 `i32` lanes, each also viewed as 2 `i16` or 4 bytes in little-endian order.
    type I32: Copy;

    /// The number of 16-lane vectors that fit in the register file.
    const REGISTER_COUNT: usize;
    /// See `dot_offset_i8`.
    const DOT_OFFSET: i32;
    /// See `dot_u8_i8`.
    const UNSIGNED_DOT_BIAS: i32 = 0;

    /// Whether one instruction adds the dot products of bytes to 32-bit lanes. Otherwise `dot_u7_i8_pairs` is faster.
    const HAS_BYTE_DOT: bool = true;

    /// Whether the CPU has vector ports that can add integers but not multiply them. It affects only speed.
    #[inline(always)]
    fn has_spare_add_ports(self) -> bool {
        false
    }

    /// Calls `kernel`, an `#[inline(always)]` closure, in a separate function that has the backend's target features.
    fn vectorize<T>(self, kernel: impl FnOnce() -> T) -> T;

    fn splat_f32(self, value: f32) -> Self::F32;
    fn splat_i32(self, value: i32) -> Self::I32;

    fn add_f32(self, left: Self::F32, right: Self::F32) -> Self::F32;
    fn sub_f32(self, left: Self::F32, right: Self::F32) -> Self::F32;
    fn mul_f32(self, left: Self::F32, right: Self::F32) -> Self::F32;
    fn div_f32(self, left: Self::F32, right: Self::F32) -> Self::F32;
    /// `left * right + addend`, rounded once.
    fn fma_f32(self, left: Self::F32, right: Self::F32, addend: Self::F32) -> Self::F32;
    /// `if left > right { left } else { right }`: a NaN in either operand selects `right`.
    fn max_f32(self, left: Self::F32, right: Self::F32) -> Self::F32;
    /// `if left < right { left } else { right }`: a NaN in either operand selects `right`.
    fn min_f32(self, left: Self::F32, right: Self::F32) -> Self::F32;
    /// `if left < right { if_less } else { otherwise }`.
    fn select_less_f32(self, left: Self::F32, right: Self::F32, if_less: Self::F32, otherwise: Self::F32) -> Self::F32;

    /// Wraps on overflow, like all integer operations.
    fn add_i32(self, left: Self::I32, right: Self::I32) -> Self::I32;
    fn sub_i32(self, left: Self::I32, right: Self::I32) -> Self::I32;
    /// Subtracts each 16-bit half.
    #[inline(always)]
    fn sub_i16(self, left: Self::I32, right: Self::I32) -> Self::I32 {
        let [mut halves, right] = [left, right].map(|vector| bytemuck::cast::<_, [i16; 32]>(self.to_array_i32(vector)));
        halves.iter_mut().zip(right).for_each(|(left, right)| *left = left.wrapping_sub(right));
        self.load_bytes(bytemuck::cast_slice(&halves))
    }
    fn max_i32(self, left: Self::I32, right: Self::I32) -> Self::I32;
    fn and_i32(self, left: Self::I32, right: Self::I32) -> Self::I32;
    fn or_i32(self, left: Self::I32, right: Self::I32) -> Self::I32;
    fn xor_i32(self, left: Self::I32, right: Self::I32) -> Self::I32;
    /// `bit_count` must be below 32 in all shifts, and should be a constant after inlining.
    fn shift_left_i32(self, vector: Self::I32, bit_count: u32) -> Self::I32;
    /// Logical shift.
    fn shift_right_u32(self, vector: Self::I32, bit_count: u32) -> Self::I32;
    /// Logical shift of each 16-bit half. `bit_count` must be below 16.
    #[inline(always)]
    fn shift_right_u16(self, vector: Self::I32, bit_count: u32) -> Self::I32 {
        self.and_i32(self.shift_right_u32(vector, bit_count), self.splat_i32((0xffff >> bit_count) * 0x1_0001))
    }

    /// Replaces each byte of `indexes`, which must be below 16, with its element of `table`.
    fn look_up_bytes(self, table: [u8; 16], indexes: Self::I32) -> Self::I32;

    /// Rounds to nearest, ties to even.
    fn convert_to_f32(self, vector: Self::I32) -> Self::F32;
    /// Rounds to nearest, ties to even.
    #[inline(always)]
    fn convert_i64_to_f32(self, values: &[i64; LANE_COUNT]) -> Self::F32 {
        self.load_f32(&convert_lanes_to_f32(values))
    }
    /// Rounds to nearest, ties to even. The result is backend-specific for NaN and outside the range of `i32`.
    fn round_to_i32(self, vector: Self::F32) -> Self::I32;

    /// Returns `x - n` for the nearest integer `n`, ties to even, and 2^n in the form that `scale_by_power` takes. `x` is within
    /// ±100 or NaN, and the sign of a zero is backend-specific.
    #[inline(always)]
    fn split_exponent(self, x: Self::F32) -> (Self::F32, Self::F32) {
        // The low bits of `biased` hold the exponent field of 2^n.
        let bias = self.splat_f32(ROUNDING_BIAS + 127.0);
        let biased = self.add_f32(x, bias);
        (
            self.sub_f32(x, self.sub_f32(biased, bias)),
            self.cast_bits_to_f32(self.shift_left_i32(self.to_bits(biased), 23)),
        )
    }
    #[inline(always)]
    fn scale_by_power(self, vector: Self::F32, power: Self::F32) -> Self::F32 {
        self.mul_f32(vector, power)
    }

    /// Widens 16 IEEE half-precision values.
    fn widen_f16(self, bits: &[u16; LANE_COUNT]) -> Self::F32;
    fn widen_i8(self, values: &[i8; LANE_COUNT]) -> Self::I32;
    fn widen_i16(self, values: &[i16; LANE_COUNT]) -> Self::I32;
    /// Every lane must be in the range of `i8`; the result is backend-specific otherwise.
    fn narrow_to_i8(self, vector: Self::I32) -> [i8; LANE_COUNT];
    /// Every lane must be in the range of `i16`; the result is backend-specific otherwise.
    fn narrow_to_i16(self, vector: Self::I32) -> [i16; LANE_COUNT];
    /// Narrows like `narrow_to_i16`, and alternates runs of 4 lanes: `left[0..4]`, `right[0..4]`, `left[4..8]`, ...
    fn interleave_to_i16(self, left: Self::I32, right: Self::I32) -> Self::I32;
    /// Pairs the `i16` of both vectors. Of each run of 8, the first result has the first 4, and the second the others.
    /// So the results of `interleave_to_i16` become the lanes of its `left` and those of its `right`.
    fn zip_i16(self, first: Self::I32, second: Self::I32) -> [Self::I32; 2];
    /// Sign-extends 32 `i8` to 32 `i16`.
    fn widen_i8_to_i16(self, bytes: &[u8; 2 * LANE_COUNT]) -> Self::I32;

    /// Adds to each lane the dot product of its 4 unsigned bytes, which are at most 127, and its 4 signed bytes.
    /// The default is correct only for a `DOT_OFFSET` of 128.
    #[inline(always)]
    fn dot_u7_i8(self, sums: Self::I32, unsigned: Self::I32, signed: Self::I32) -> Self::I32 {
        const { assert!(Self::DOT_OFFSET == 128) };
        self.dot_offset_i8(sums, unsigned, signed)
    }
    /// Adds to each lane the sum of `(unsigned - UNSIGNED_DOT_BIAS) * signed` over its 4 bytes. The sum of
    /// `unsigned * signed` over each pair of bytes must fit in `i16`.
    #[inline(always)]
    fn dot_u8_i8(self, sums: Self::I32, unsigned: Self::I32, signed: Self::I32) -> Self::I32 {
        const { assert!(Self::UNSIGNED_DOT_BIAS + Self::DOT_OFFSET == 128) };
        self.dot_offset_i8(sums, unsigned, signed)
    }
    /// Like `dot_u7_i8`, but for a partial sum in the backend's own form, which starts as zero. It may be kept as two
    /// `i16`, so the sum of the products of each pair of bytes must fit in that type. Without `HAS_BYTE_DOT`, that is the
    /// only limit on `unsigned`.
    #[inline(always)]
    fn dot_u7_i8_pairs(self, partial_sums: Self::I32, unsigned: Self::I32, signed: Self::I32) -> Self::I32 {
        self.dot_u7_i8(partial_sums, unsigned, signed)
    }
    /// Adds to each lane of `sums` a result of `dot_u7_i8_pairs`.
    #[inline(always)]
    fn add_pairs(self, sums: Self::I32, partial_sums: Self::I32) -> Self::I32 {
        self.add_i32(sums, partial_sums)
    }
    /// Adds to each lane the sum of `(biased - 128 + DOT_OFFSET) * signed` over its 4 bytes: the fastest product of
    /// two signed bytes, one of them stored with a bias of 128. Bytes of `signed` must not be -128.
    fn dot_offset_i8(self, sums: Self::I32, biased: Self::I32, signed: Self::I32) -> Self::I32;
    /// Adds to each lane the dot product of its two pairs of `i16`.
    fn dot_i16(self, sums: Self::I32, left: Self::I32, right: Self::I32) -> Self::I32;
    /// `dot_i16` with `pairs[ROW * STRIDE + COLUMN]` in every lane of `right`, as a memory operand if the backend has one.
    #[inline(always)]
    fn dot_i16_operand<const STRIDE: usize, const ROW: usize, const COLUMN: usize>(
        self,
        sums: Self::I32,
        left: Self::I32,
        pairs: &[i32],
    ) -> Self::I32 {
        self.dot_i16(sums, left, self.splat_i32(pairs[ROW * STRIDE + COLUMN]))
    }

    #[inline(always)]
    fn is_zero(self, vector: Self::I32) -> bool {
        self.to_array_i32(vector).into_iter().fold(0, |bits, lane| bits | lane) == 0
    }
    /// Adds each sign-extended lane to its element of `sums`.
    #[inline(always)]
    fn add_to_i64(self, vector: Self::I32, sums: &mut [i64; LANE_COUNT]) {
        for (sum, lane) in sums.iter_mut().zip(self.to_array_i32(vector)) {
            *sum = sum.wrapping_add(lane.into());
        }
    }

    /// Adds the 64-bit product of each lane and `factor` to its element of `sums`.
    #[inline(always)]
    fn add_product_to_i64(self, vector: Self::I32, factor: i32, sums: &mut [i64; LANE_COUNT]) {
        for (sum, lane) in sums.iter_mut().zip(self.to_array_i32(vector)) {
            *sum = sum.wrapping_add(i64::from(lane) * i64::from(factor));
        }
    }

    /// Adds the lanes in a fixed tree: lane `i` and lane `i + 8`, then distances 4, 2 and 1.
    #[inline(always)]
    fn reduce_sum_f32(self, vector: Self::F32) -> f32 {
        reduce_lanes(self.to_array_f32(vector), |left, right| left + right)
    }
    /// Applies `max_f32` in the tree of `reduce_sum_f32`.
    #[inline(always)]
    fn reduce_max_f32(self, vector: Self::F32) -> f32 {
        reduce_lanes(self.to_array_f32(vector), |left, right| if left > right { left } else { right })
    }
    #[inline(always)]
    fn reduce_sum_i32(self, vector: Self::I32) -> i32 {
        reduce_lanes(self.to_array_i32(vector), i32::wrapping_add)
    }
    #[inline(always)]
    fn reduce_max_i32(self, vector: Self::I32) -> i32 {
        reduce_lanes(self.to_array_i32(vector), i32::max)
    }

    /// Loads the first 16 values. Panics if there are fewer, like the other loads and stores.
    #[inline(always)]
    fn load_f32(self, values: &[f32]) -> Self::F32 {
        // SAFETY: the slice has 64 readable bytes, and the trait's contract makes any bits a valid vector.
        unsafe { values[..LANE_COUNT].as_ptr().cast::<Self::F32>().read_unaligned() }
    }
    /// Loads the first 64 bytes.
    #[inline(always)]
    fn load_bytes(self, bytes: &[u8]) -> Self::I32 {
        // SAFETY: as in `load_f32`.
        unsafe { bytes[..VECTOR_BYTE_COUNT].as_ptr().cast::<Self::I32>().read_unaligned() }
    }
    /// Repeats `bytes` four times.
    #[inline(always)]
    fn broadcast_bytes(self, bytes: &[u8; 16]) -> Self::I32 {
        self.load_bytes([*bytes; 4].as_flattened())
    }
    /// Loads the bits of `line` for one operation. A backend may repeat the load for each call, as a memory operand.
    #[inline(always)]
    fn load_operand(self, line: &Line) -> Self::I32 {
        self.to_bits(self.load_f32(&line.0))
    }
    #[inline(always)]
    fn store_f32(self, vector: Self::F32, target: &mut [f32]) {
        target[..LANE_COUNT].copy_from_slice(&self.to_array_f32(vector));
    }
    #[inline(always)]
    fn store_bytes(self, vector: Self::I32, target: &mut [u8]) {
        target[..VECTOR_BYTE_COUNT].copy_from_slice(bytemuck::cast_slice(&self.to_array_i32(vector)));
    }
    #[inline(always)]
    fn to_array_f32(self, vector: Self::F32) -> [f32; LANE_COUNT] {
        // SAFETY: both types are 64 bytes of plain data.
        unsafe { std::mem::transmute_copy(&vector) }
    }
    #[inline(always)]
    fn to_array_i32(self, vector: Self::I32) -> [i32; LANE_COUNT] {
        // SAFETY: both types are 64 bytes of plain data.
        unsafe { std::mem::transmute_copy(&vector) }
    }
    #[inline(always)]
    fn to_bits(self, vector: Self::F32) -> Self::I32 {
        // SAFETY: both types are 64 bytes of plain data.
        unsafe { std::mem::transmute_copy(&vector) }
    }
    #[inline(always)]
    fn cast_bits_to_f32(self, vector: Self::I32) -> Self::F32 {
        // SAFETY: both types are 64 bytes of plain data.
        unsafe { std::mem::transmute_copy(&vector) }
    }
    /// Returns the bits of the absolute values. As integers they order like the magnitudes, with NaN above infinity.
    #[inline(always)]
    fn to_magnitude_bits(self, vector: Self::F32) -> Self::I32 {
        self.and_i32(self.to_bits(vector), self.splat_i32(i32::MAX))
    }
}

/// Selects between code paths that give the same result.
#[inline(always)]
pub(crate) fn is_amd_cpu() -> bool {
    // Only AMD implements SSE4a.
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("sse4a");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[inline(always)]
fn convert_lanes_to_f32(values: &[i64; LANE_COUNT]) -> [f32; LANE_COUNT] {
    let mut lanes = [0.0; LANE_COUNT];
    for (lane, &value) in lanes.iter_mut().zip(values) {
        *lane = value as f32;
    }
    lanes
}

#[inline(always)]
fn reduce_lanes<T: Copy>(mut lanes: [T; LANE_COUNT], combine: impl Fn(T, T) -> T) -> T {
    for distance in [8, 4, 2, 1] {
        for index in 0..distance {
            lanes[index] = combine(lanes[index], lanes[index + distance]);
        }
    }
    lanes[0]
}

/// Defines `Simd` methods whose bodies call intrinsics.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
macro_rules! define_operations {
    ($($name:ident($($parameter:ident: $type:ty),*) -> $output:ty { $($body:tt)* })*) => {$(
        #[inline(always)]
        fn $name(self, $($parameter: $type),*) -> $output {
            // SAFETY: `self` exists only if the CPU has the backend's target features. The bodies access memory only
            // within their array parameters, and transmute only between plain data of equal size.
            unsafe { $($body)* }
        }
    )*};
}
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
use define_operations;
