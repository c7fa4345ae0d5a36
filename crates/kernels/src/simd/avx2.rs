//! The AVX2 backend, which also needs FMA and F16C: two registers per vector.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{LANE_COUNT, Simd, convert_lanes_to_f32, define_operations};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Avx2(());

impl Avx2 {
    pub(crate) fn detect() -> Option<Self> {
        let is_supported =
            is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") && is_x86_feature_detected!("f16c");
        is_supported.then_some(Self(()))
    }
}

/// Applies `$function` to each register of the vectors, followed by the optional common argument.
macro_rules! map_parts {
    ($function:expr; $($vector:expr),* $(; $common:expr)?) => {
        [$function($($vector[0]),* $(, $common)?), $function($($vector[1]),* $(, $common)?)]
    };
}

/// Combines the lanes with `$operation` in the tree of `Simd::reduce_sum_f32`, from distance 4 on.
macro_rules! reduce_register {
    ($operation:ident, $register:expr) => {{
        let half = $register;
        let quarter = $operation(_mm256_castps256_ps128(half), _mm256_extractf128_ps::<1>(half));
        let pair = $operation(quarter, _mm_movehl_ps(quarter, quarter));
        _mm_cvtss_f32($operation(pair, _mm_movehdup_ps(pair)))
    }};
}
pub(super) use reduce_register;

// SAFETY: two 256-bit registers are 64 bytes of plain data in lane order.
unsafe impl Simd for Avx2 {
    type F32 = [__m256; 2];
    type I32 = [__m256i; 2];

    const REGISTER_COUNT: usize = 8;
    const DOT_OFFSET: i32 = 0;
    const HAS_BYTE_DOT: bool = false;

    #[inline(always)]
    fn vectorize<T>(self, kernel: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,fma,f16c")]
        #[inline(never)]
        fn call_kernel<T>(kernel: impl FnOnce() -> T) -> T {
            kernel()
        }
        // SAFETY: `self` exists only if `detect` found these features.
        unsafe { call_kernel(kernel) }
    }

    define_operations! {
        splat_f32(value: f32) -> Self::F32 { [_mm256_set1_ps(value); 2] }
        splat_i32(value: i32) -> Self::I32 { [_mm256_set1_epi32(value); 2] }
        add_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(_mm256_add_ps; left, right) }
        sub_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(_mm256_sub_ps; left, right) }
        mul_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(_mm256_mul_ps; left, right) }
        div_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(_mm256_div_ps; left, right) }
        max_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(_mm256_max_ps; left, right) }
        min_f32(left: Self::F32, right: Self::F32) -> Self::F32 { map_parts!(_mm256_min_ps; left, right) }
        fma_f32(left: Self::F32, right: Self::F32, addend: Self::F32) -> Self::F32 {
            map_parts!(_mm256_fmadd_ps; left, right, addend)
        }
        select_less_f32(left: Self::F32, right: Self::F32, if_less: Self::F32, otherwise: Self::F32) -> Self::F32 {
            let is_less = map_parts!(_mm256_cmp_ps::<_CMP_LT_OQ>; left, right);
            map_parts!(_mm256_blendv_ps; otherwise, if_less, is_less)
        }
        add_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(_mm256_add_epi32; left, right) }
        sub_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(_mm256_sub_epi32; left, right) }
        max_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(_mm256_max_epi32; left, right) }
        and_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(_mm256_and_si256; left, right) }
        or_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(_mm256_or_si256; left, right) }
        xor_i32(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(_mm256_xor_si256; left, right) }
        shift_left_i32(vector: Self::I32, bit_count: u32) -> Self::I32 {
            map_parts!(_mm256_sll_epi32; vector; _mm_cvtsi32_si128(bit_count as i32))
        }
        shift_right_u32(vector: Self::I32, bit_count: u32) -> Self::I32 {
            map_parts!(_mm256_srl_epi32; vector; _mm_cvtsi32_si128(bit_count as i32))
        }
        shift_right_u16(vector: Self::I32, bit_count: u32) -> Self::I32 {
            map_parts!(_mm256_srl_epi16; vector; _mm_cvtsi32_si128(bit_count as i32))
        }
        broadcast_bytes(bytes: &[u8; 16]) -> Self::I32 {
            [_mm256_broadcastsi128_si256(_mm_loadu_si128(bytes.as_ptr().cast())); 2]
        }
        look_up_bytes(table: [u8; 16], indexes: Self::I32) -> Self::I32 {
            let tables = transmute::<[[u8; 16]; 4], Self::I32>([table; 4]);
            map_parts!(_mm256_shuffle_epi8; tables, indexes)
        }
        convert_to_f32(vector: Self::I32) -> Self::F32 { map_parts!(_mm256_cvtepi32_ps; vector) }
        convert_i64_to_f32(values: &[i64; LANE_COUNT]) -> Self::F32 {
            // AVX2 converts only 32-bit integers, which almost all values are.
            let [first, second] = transmute::<[i64; LANE_COUNT], [[__m256; 2]; 2]>(*values);
            let (even, odd) = ([first[0], second[0]], [first[1], second[1]]);
            let low_halves = transmute::<Self::F32, Self::I32>(map_parts!(_mm256_shuffle_ps::<0x88>; even, odd));
            let high_halves = transmute::<Self::F32, Self::I32>(map_parts!(_mm256_shuffle_ps::<0xdd>; even, odd));
            let signs = map_parts!(_mm256_srai_epi32::<31>; low_halves);
            let differences = map_parts!(_mm256_xor_si256; signs, high_halves);
            let bits = _mm256_or_si256(differences[0], differences[1]);
            if _mm256_testz_si256(bits, bits) == 0 {
                return transmute::<[f32; LANE_COUNT], Self::F32>(convert_lanes_to_f32(values));
            }
            let narrow = map_parts!(_mm256_permute4x64_epi64::<0b11_01_10_00>; low_halves);
            map_parts!(_mm256_cvtepi32_ps; narrow)
        }
        round_to_i32(vector: Self::F32) -> Self::I32 { map_parts!(_mm256_cvtps_epi32; vector) }
        widen_f16(bits: &[u16; LANE_COUNT]) -> Self::F32 {
            map_parts!(_mm256_cvtph_ps; transmute::<[u16; LANE_COUNT], [__m128i; 2]>(*bits))
        }
        widen_i8(values: &[i8; LANE_COUNT]) -> Self::I32 {
            let halves = [_mm_loadl_epi64(values.as_ptr().cast()), _mm_loadl_epi64(values[8..].as_ptr().cast())];
            map_parts!(_mm256_cvtepi8_epi32; halves)
        }
        widen_i16(values: &[i16; LANE_COUNT]) -> Self::I32 {
            map_parts!(_mm256_cvtepi16_epi32; transmute::<[i16; LANE_COUNT], [__m128i; 2]>(*values))
        }
        narrow_to_i8(vector: Self::I32) -> [i8; LANE_COUNT] {
            let [low, high] = transmute::<__m256i, [__m128i; 2]>(pack_to_i16(vector));
            transmute::<__m128i, [i8; LANE_COUNT]>(_mm_packs_epi16(low, high))
        }
        narrow_to_i16(vector: Self::I32) -> [i16; LANE_COUNT] {
            transmute::<__m256i, [i16; LANE_COUNT]>(pack_to_i16(vector))
        }
        interleave_to_i16(left: Self::I32, right: Self::I32) -> Self::I32 { map_parts!(_mm256_packs_epi32; left, right) }
        zip_i16(first: Self::I32, second: Self::I32) -> [Self::I32; 2] {
            [map_parts!(_mm256_unpacklo_epi16; first, second), map_parts!(_mm256_unpackhi_epi16; first, second)]
        }
        widen_i8_to_i16(bytes: &[u8; 2 * LANE_COUNT]) -> Self::I32 {
            let halves = [_mm_loadu_si128(bytes.as_ptr().cast()), _mm_loadu_si128(bytes[16..].as_ptr().cast())];
            map_parts!(_mm256_cvtepi8_epi16; halves)
        }
        dot_u7_i8(sums: Self::I32, unsigned: Self::I32, signed: Self::I32) -> Self::I32 {
            map_parts!(add_byte_products; sums, unsigned, signed)
        }
        dot_u8_i8(sums: Self::I32, unsigned: Self::I32, signed: Self::I32) -> Self::I32 {
            let sums = map_parts!(add_byte_products; sums, unsigned, signed);
            map_parts!(pin_register; sums)
        }
        dot_u7_i8_pairs(partial_sums: Self::I32, unsigned: Self::I32, signed: Self::I32) -> Self::I32 {
            let products = map_parts!(_mm256_maddubs_epi16; unsigned, signed);
            let sums = map_parts!(_mm256_add_epi16; partial_sums, products);
            map_parts!(pin_register; sums)
        }
        add_pairs(sums: Self::I32, partial_sums: Self::I32) -> Self::I32 {
            let totals = map_parts!(_mm256_madd_epi16; partial_sums; _mm256_set1_epi16(1));
            map_parts!(_mm256_add_epi32; sums, totals)
        }
        dot_offset_i8(sums: Self::I32, biased: Self::I32, signed: Self::I32) -> Self::I32 {
            let values = map_parts!(_mm256_xor_si256; biased; _mm256_set1_epi8(i8::MIN));
            let magnitudes = map_parts!(_mm256_abs_epi8; values);
            let factors = map_parts!(_mm256_sign_epi8; signed, values);
            let sums = map_parts!(add_byte_products; sums, magnitudes, factors);
            map_parts!(pin_register; sums)
        }
        dot_i16(sums: Self::I32, left: Self::I32, right: Self::I32) -> Self::I32 {
            map_parts!(add_pair_products; sums, left, right)
        }
        is_zero(vector: Self::I32) -> bool {
            let bits = _mm256_or_si256(vector[0], vector[1]);
            _mm256_testz_si256(bits, bits) != 0
        }
        reduce_sum_f32(vector: Self::F32) -> f32 { reduce_register!(_mm_add_ps, _mm256_add_ps(vector[0], vector[1])) }
        reduce_max_f32(vector: Self::F32) -> f32 { reduce_register!(_mm_max_ps, _mm256_max_ps(vector[0], vector[1])) }
    }
}

#[target_feature(enable = "avx2")]
#[inline]
fn pack_to_i16(vector: [__m256i; 2]) -> __m256i {
    _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi32(vector[0], vector[1]))
}

/// Returns `value`, but hides its origin. The optimizer would otherwise regroup a chain of additions, and spill its terms.
#[target_feature(enable = "avx2")]
#[inline]
fn pin_register(mut value: __m256i) -> __m256i {
    // SAFETY: the template is only a comment.
    unsafe { std::arch::asm!("/* {0} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

/// The sum of the products of each pair of bytes must fit in `i16`, so that `vpmaddubsw` cannot saturate.
#[target_feature(enable = "avx2")]
#[inline]
fn add_byte_products(sums: __m256i, unsigned: __m256i, signed: __m256i) -> __m256i {
    _mm256_add_epi32(sums, _mm256_madd_epi16(_mm256_maddubs_epi16(unsigned, signed), _mm256_set1_epi16(1)))
}

/// With intrinsics, LLVM reassociates the additions of consecutive calls, and then spills the products.
#[target_feature(enable = "avx2")]
#[inline]
fn add_pair_products(mut sums: __m256i, left: __m256i, right: __m256i) -> __m256i {
    // SAFETY: the function's target feature includes the instructions, which only access their register operands.
    unsafe {
        std::arch::asm!(
            "vpmaddwd {products}, {left}, {right}",
            "vpaddd {sums}, {sums}, {products}",
            sums = inout(ymm_reg) sums,
            left = in(ymm_reg) left,
            right = in(ymm_reg) right,
            products = out(ymm_reg) _,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}
