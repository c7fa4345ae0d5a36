//! The NEON backend, which needs the dot-product extension: four registers per vector.

use std::arch::aarch64::*;
use std::arch::{asm, is_aarch64_feature_detected};
use std::mem::transmute;

use super::{LANE_COUNT, Simd, define_operations};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Neon(());

impl Neon {
    pub(crate) fn detect() -> Option<Self> {
        is_aarch64_feature_detected!("dotprod").then_some(Self(()))
    }
}

/// Applies `$function` to each register of the vectors, followed by the optional common argument.
macro_rules! map_parts {
    ($function:expr; $($vector:expr),* $(; $common:expr)?) => {
        [
            $function($($vector[0]),* $(, $common)?),
            $function($($vector[1]),* $(, $common)?),
            $function($($vector[2]),* $(, $common)?),
            $function($($vector[3]),* $(, $common)?),
        ]
    };
}

/// Combines the lanes with `$operation` in the tree of `Simd::reduce_sum_f32`.
macro_rules! reduce_parts {
    ($operation:ident, $vector:expr) => {{
        let quarter = $operation($operation($vector[0], $vector[2]), $operation($vector[1], $vector[3]));
        let pair = $operation(quarter, vextq_f32::<2>(quarter, quarter));
        vgetq_lane_f32::<0>($operation(pair, vextq_f32::<1>(pair, pair)))
    }};
}

// SAFETY: four 128-bit registers are 64 bytes of plain data in lane order.
unsafe impl Simd for Neon {
    type F32 = [float32x4_t; 4];
    type I32 = [int32x4_t; 4];

    const REGISTER_COUNT: usize = 8;
    const DOT_OFFSET: i32 = 0;
    const UNSIGNED_DOT_BIAS: i32 = 128;

    #[inline(always)]
    fn vectorize<T>(self, kernel: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "dotprod")]
        #[inline(never)]
        fn call_kernel<T>(kernel: impl FnOnce() -> T) -> T {
            kernel()
        }
        // SAFETY: `self` exists only if `detect` found this feature.
        unsafe { call_kernel(kernel) }
    }

    define_operations! {
        splat_f32(value: f32) -> Self::F32 { [vdupq_n_f32(value); 4] }
        splat_i32(value: i32) -> Self::I32 { [vdupq_n_s32(value); 4] }
        add_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(vaddq_f32; left, right) }
        sub_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(vsubq_f32; left, right) }
        mul_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(vmulq_f32; left, right) }
        div_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(vdivq_f32; left, right) }
        max_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(select_greater; left, right) }
        min_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(select_less; left, right, left, right) }
        fma_f32(left: Self::F32, right: Self::F32, addend: Self::F32) -> Self::F32 {
            map_parts!(vfmaq_f32; addend, left, right)
        }
        select_less_f32(left: Self::F32, right: Self::F32, if_less: Self::F32, otherwise: Self::F32) -> Self::F32 {
            map_parts!(select_less; left, right, if_less, otherwise)
        }
        add_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(vaddq_s32; left, right) }
        sub_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(vsubq_s32; left, right) }
        max_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(vmaxq_s32; left, right) }
        and_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(vandq_s32; left, right) }
        or_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(vorrq_s32; left, right) }
        xor_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(veorq_s32; left, right) }
        shift_left_i32(vector: Self::I32, bit_count: u32) -> Self::I32 {
            map_parts!(vshlq_s32; vector; vdupq_n_s32(bit_count as i32))
        }
        shift_right_u32(vector: Self::I32, bit_count: u32) -> Self::I32 {
            let unsigned = map_parts!(vreinterpretq_u32_s32; vector);
            let shifted = map_parts!(vshlq_u32; unsigned; vdupq_n_s32(-(bit_count as i32)));
            map_parts!(vreinterpretq_s32_u32; shifted)
        }
        look_up_bytes(table: [u8; 16], indexes: Self::I32) -> Self::I32 {
            let (tables, indexes) = ([vld1q_u8(table.as_ptr()); 4], map_parts!(vreinterpretq_u8_s32; indexes));
            transmute::<[uint8x16_t; 4], Self::I32>(map_parts!(vqtbl1q_u8; tables, indexes))
        }
        convert_to_f32(vector: Self::I32) -> Self::F32 { map_parts!(vcvtq_f32_s32; vector) }
        round_to_i32(vector: Self::F32) -> Self::I32 { map_parts!(vcvtnq_s32_f32; vector) }
        widen_f16(bits: &[u16; LANE_COUNT]) -> Self::F32 {
            map_parts!(emit_fcvtl; transmute::<[u16; LANE_COUNT], [uint16x4_t; 4]>(*bits))
        }
        widen_i8(values: &[i8; LANE_COUNT]) -> Self::I32 {
            let bytes = vld1q_s8(values.as_ptr());
            let (low, high) = (vmovl_s8(vget_low_s8(bytes)), vmovl_high_s8(bytes));
            [vmovl_s16(vget_low_s16(low)), vmovl_high_s16(low), vmovl_s16(vget_low_s16(high)), vmovl_high_s16(high)]
        }
        widen_i16(values: &[i16; LANE_COUNT]) -> Self::I32 {
            map_parts!(vmovl_s16; transmute::<[i16; LANE_COUNT], [int16x4_t; 4]>(*values))
        }
        narrow_to_i8(vector: Self::I32) -> [i8; LANE_COUNT] {
            let low = vmovn_high_s32(vmovn_s32(vector[0]), vector[1]);
            let high = vmovn_high_s32(vmovn_s32(vector[2]), vector[3]);
            transmute::<int8x16_t, [i8; LANE_COUNT]>(vmovn_high_s16(vmovn_s16(low), high))
        }
        narrow_to_i16(vector: Self::I32) -> [i16; LANE_COUNT] {
            transmute::<[int16x4_t; 4], [i16; LANE_COUNT]>(map_parts!(vmovn_s32; vector))
        }
        interleave_to_i16(left: Self::I32, right: Self::I32) -> Self::I32 {
            let low_halves = map_parts!(vmovn_s32; left);
            transmute::<[int16x8_t; 4], [int32x4_t; 4]>(map_parts!(vmovn_high_s32; low_halves, right))
        }
        zip_i16(first: Self::I32, second: Self::I32) -> [Self::I32; 2] {
            let (first, second) = (map_parts!(vreinterpretq_s16_s32; first), map_parts!(vreinterpretq_s16_s32; second));
            let pairs = [map_parts!(vzip1q_s16; first, second), map_parts!(vzip2q_s16; first, second)];
            transmute::<[[int16x8_t; 4]; 2], [Self::I32; 2]>(pairs)
        }
        widen_i8_to_i16(bytes: &[u8; 2 * LANE_COUNT]) -> Self::I32 {
            let quarters = transmute::<[u8; 2 * LANE_COUNT], [int8x8_t; 4]>(*bytes);
            transmute::<[int16x8_t; 4], Self::I32>(map_parts!(vmovl_s8; quarters))
        }
        dot_u7_i8(sums: Self::I32, unsigned: Self::I32, signed: Self::I32) -> Self::I32 {
            map_parts!(emit_sdot; sums, unsigned, signed)
        }
        dot_offset_i8(sums: Self::I32, biased: Self::I32, signed: Self::I32) -> Self::I32 {
            let values = map_parts!(veorq_s32; biased; vdupq_n_s32(!0x7f7f_7f7f));
            map_parts!(emit_sdot; sums, values, signed)
        }
        dot_i16(sums: Self::I32, left: Self::I32, right: Self::I32) -> Self::I32 {
            map_parts!(add_pair_products; sums, left, right)
        }
        reduce_sum_f32(vector: Self::F32) -> f32 { reduce_parts!(vaddq_f32, vector) }
        reduce_max_f32(vector: Self::F32) -> f32 { reduce_parts!(select_greater, vector) }
    }
}

/// `fmax` treats NaN and signed zeros differently from `Simd::max_f32`.
#[target_feature(enable = "neon")]
#[inline]
fn select_greater(left: float32x4_t, right: float32x4_t) -> float32x4_t {
    select_less(right, left, left, right)
}

#[target_feature(enable = "neon")]
#[inline]
fn select_less(left: float32x4_t, right: float32x4_t, if_less: float32x4_t, otherwise: float32x4_t) -> float32x4_t {
    vbslq_f32(vcltq_f32(left, right), if_less, otherwise)
}

#[target_feature(enable = "neon")]
#[inline]
fn add_pair_products(sums: int32x4_t, left: int32x4_t, right: int32x4_t) -> int32x4_t {
    let (left, right) = (vreinterpretq_s16_s32(left), vreinterpretq_s16_s32(right));
    vaddq_s32(sums, vpaddq_s32(vmull_s16(vget_low_s16(left), vget_low_s16(right)), vmull_high_s16(left, right)))
}

/// The intrinsic `vdotq_s32` is not stable in Rust 1.94.
#[target_feature(enable = "dotprod")]
#[inline]
fn emit_sdot(mut sums: int32x4_t, left: int32x4_t, right: int32x4_t) -> int32x4_t {
    // SAFETY: the function's target feature includes the instruction, which only accesses its register operands.
    unsafe {
        asm!(
            "sdot {0:v}.4s, {1:v}.16b, {2:v}.16b",
            inout(vreg) sums,
            in(vreg) left,
            in(vreg) right,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}

#[inline(always)]
fn emit_fcvtl(bits: uint16x4_t) -> float32x4_t {
    let values;
    // SAFETY: the instruction is part of the AArch64 baseline, and only accesses its register operands.
    unsafe { asm!("fcvtl {0:v}.4s, {1:v}.4h", lateout(vreg) values, in(vreg) bits, options(pure, nomem, nostack)) };
    values
}
