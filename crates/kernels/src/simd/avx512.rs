//! The AVX-512 VNNI backend: one register per vector.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::avx2::reduce_register;
use super::{LANE_COUNT, Line, Simd, define_operations, is_amd_cpu};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Avx512(());

impl Avx512 {
    pub(crate) fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vnni");
        is_supported.then_some(Self(()))
    }
}

// SAFETY: `__m512` and `__m512i` are 64 bytes of plain data in lane order.
unsafe impl Simd for Avx512 {
    type F32 = __m512;
    type I32 = __m512i;

    const REGISTER_COUNT: usize = 32;
    const DOT_OFFSET: i32 = 128;

    /// AMD cores have four vector ports, of which two multiply. Intel cores run all 512-bit operations on two ports.
    #[inline(always)]
    fn has_spare_add_ports(self) -> bool {
        is_amd_cpu()
    }

    #[inline(always)]
    fn vectorize<T>(self, kernel: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
        #[inline(never)]
        fn call_kernel<T>(kernel: impl FnOnce() -> T) -> T {
            kernel()
        }
        // SAFETY: `self` exists only if `detect` found these features.
        unsafe { call_kernel(kernel) }
    }

    #[inline(always)]
    fn dot_i16_operand<const STRIDE: usize, const ROW: usize, const COLUMN: usize>(
        self,
        sums: __m512i,
        left: __m512i,
        pairs: &[i32],
    ) -> __m512i {
        // SAFETY: `self` exists only if `detect` found the function's features.
        unsafe { emit_broadcast_dpwssd::<STRIDE, ROW, COLUMN>(sums, left, pairs) }
    }

    define_operations! {
        splat_f32(value: f32) -> __m512 { _mm512_set1_ps(value) }
        splat_i32(value: i32) -> __m512i { _mm512_set1_epi32(value) }
        add_f32(left: __m512, right: __m512) -> __m512 { _mm512_add_ps(left, right) }
        sub_f32(left: __m512, right: __m512) -> __m512 { _mm512_sub_ps(left, right) }
        mul_f32(left: __m512, right: __m512) -> __m512 { _mm512_mul_ps(left, right) }
        div_f32(left: __m512, right: __m512) -> __m512 { _mm512_div_ps(left, right) }
        max_f32(left: __m512, right: __m512) -> __m512 { _mm512_max_ps(left, right) }
        min_f32(left: __m512, right: __m512) -> __m512 { _mm512_min_ps(left, right) }
        fma_f32(left: __m512, right: __m512, addend: __m512) -> __m512 { _mm512_fmadd_ps(left, right, addend) }
        select_less_f32(left: __m512, right: __m512, if_less: __m512, otherwise: __m512) -> __m512 {
            _mm512_mask_blend_ps(_mm512_cmp_ps_mask::<_CMP_LT_OQ>(left, right), otherwise, if_less)
        }
        add_i32(left: __m512i, right: __m512i) -> __m512i { _mm512_add_epi32(left, right) }
        sub_i32(left: __m512i, right: __m512i) -> __m512i { _mm512_sub_epi32(left, right) }
        sub_i16(left: __m512i, right: __m512i) -> __m512i { _mm512_sub_epi16(left, right) }
        max_i32(left: __m512i, right: __m512i) -> __m512i { _mm512_max_epi32(left, right) }
        and_i32(left: __m512i, right: __m512i) -> __m512i { _mm512_and_epi32(left, right) }
        or_i32(left: __m512i, right: __m512i) -> __m512i { _mm512_or_epi32(left, right) }
        xor_i32(left: __m512i, right: __m512i) -> __m512i { _mm512_xor_epi32(left, right) }
        shift_left_i32(vector: __m512i, bit_count: u32) -> __m512i {
            _mm512_sll_epi32(vector, _mm_cvtsi32_si128(bit_count as i32))
        }
        shift_right_u32(vector: __m512i, bit_count: u32) -> __m512i {
            _mm512_srl_epi32(vector, _mm_cvtsi32_si128(bit_count as i32))
        }
        shift_right_u16(vector: __m512i, bit_count: u32) -> __m512i {
            _mm512_srl_epi16(vector, _mm_cvtsi32_si128(bit_count as i32))
        }
        // LLVM would merge two plain loads of `line` into an instruction of its own, which takes a vector dispatch slot.
        load_operand(line: &Line) -> __m512i { std::ptr::from_ref(line).cast::<__m512i>().read_volatile() }
        broadcast_bytes(bytes: &[u8; 16]) -> __m512i { _mm512_broadcast_i32x4(_mm_loadu_si128(bytes.as_ptr().cast())) }
        look_up_bytes(table: [u8; 16], indexes: __m512i) -> __m512i {
            _mm512_shuffle_epi8(transmute::<[[u8; 16]; 4], __m512i>([table; 4]), indexes)
        }
        convert_to_f32(vector: __m512i) -> __m512 { _mm512_cvtepi32_ps(vector) }
        round_to_i32(vector: __m512) -> __m512i { _mm512_cvtps_epi32(vector) }
        split_exponent(x: __m512) -> (__m512, __m512) {
            let integers = _mm512_roundscale_ps::<_MM_FROUND_NO_EXC>(x);
            (_mm512_sub_ps(x, integers), integers)
        }
        scale_by_power(vector: __m512, power: __m512) -> __m512 { _mm512_scalef_ps(vector, power) }
        widen_f16(bits: &[u16; LANE_COUNT]) -> __m512 { _mm512_cvtph_ps(_mm256_loadu_si256(bits.as_ptr().cast())) }
        widen_i8(values: &[i8; LANE_COUNT]) -> __m512i { _mm512_cvtepi8_epi32(_mm_loadu_si128(values.as_ptr().cast())) }
        widen_i16(values: &[i16; LANE_COUNT]) -> __m512i {
            _mm512_cvtepi16_epi32(_mm256_loadu_si256(values.as_ptr().cast()))
        }
        narrow_to_i8(vector: __m512i) -> [i8; LANE_COUNT] {
            transmute::<__m128i, [i8; LANE_COUNT]>(_mm512_cvtepi32_epi8(vector))
        }
        narrow_to_i16(vector: __m512i) -> [i16; LANE_COUNT] {
            transmute::<__m256i, [i16; LANE_COUNT]>(_mm512_cvtepi32_epi16(vector))
        }
        interleave_to_i16(left: __m512i, right: __m512i) -> __m512i { _mm512_packs_epi32(left, right) }
        zip_i16(first: __m512i, second: __m512i) -> [__m512i; 2] {
            [_mm512_unpacklo_epi16(first, second), _mm512_unpackhi_epi16(first, second)]
        }
        widen_i8_to_i16(bytes: &[u8; 2 * LANE_COUNT]) -> __m512i {
            _mm512_cvtepi8_epi16(_mm256_loadu_si256(bytes.as_ptr().cast()))
        }
        dot_offset_i8(sums: __m512i, biased: __m512i, signed: __m512i) -> __m512i {
            _mm512_dpbusd_epi32(sums, biased, signed)
        }
        dot_u8_i8(sums: __m512i, unsigned: __m512i, signed: __m512i) -> __m512i { emit_dpbusd(sums, unsigned, signed) }
        dot_i16(sums: __m512i, left: __m512i, right: __m512i) -> __m512i { emit_dpwssd(sums, left, right) }
        reduce_sum_f32(vector: __m512) -> f32 {
            let half = _mm256_add_ps(_mm512_castps512_ps256(vector), _mm512_extractf32x8_ps::<1>(vector));
            reduce_register!(_mm_add_ps, half)
        }
        reduce_max_f32(vector: __m512) -> f32 {
            let half = _mm256_max_ps(_mm512_castps512_ps256(vector), _mm512_extractf32x8_ps::<1>(vector));
            reduce_register!(_mm_max_ps, half)
        }
        is_zero(vector: __m512i) -> bool { _mm512_test_epi32_mask(vector, vector) == 0 }
        add_product_to_i64(vector: __m512i, factor: i32, sums: &mut [i64; LANE_COUNT]) -> () {
            let halves = [_mm512_castsi512_si256(vector), _mm512_extracti64x4_epi64::<1>(vector)];
            for (target, half) in sums.as_chunks_mut::<8>().0.iter_mut().zip(halves) {
                let products = _mm512_mul_epi32(_mm512_cvtepu32_epi64(half), _mm512_set1_epi32(factor));
                let target = target.as_mut_ptr();
                _mm512_storeu_epi64(target, _mm512_add_epi64(_mm512_loadu_epi64(target), products));
            }
        }
        add_to_i64(vector: __m512i, sums: &mut [i64; LANE_COUNT]) -> () {
            let halves = [_mm512_castsi512_si256(vector), _mm512_extracti64x4_epi64::<1>(vector)];
            for (target, half) in sums.as_chunks_mut::<8>().0.iter_mut().zip(halves) {
                let target = target.as_mut_ptr();
                _mm512_storeu_epi64(target, _mm512_add_epi64(_mm512_loadu_epi64(target), _mm512_cvtepi32_epi64(half)));
            }
        }
        reduce_sum_i32(vector: __m512i) -> i32 { _mm512_reduce_add_epi32(vector) }
        reduce_max_i32(vector: __m512i) -> i32 { _mm512_reduce_max_epi32(vector) }
    }
}

/// LLVM splits the intrinsic into `vpmaddwd` and `vpaddd` to shorten dependency chains, which doubles the instruction
/// count of kernels that already have enough independent sums.
#[target_feature(enable = "avx512f,avx512vnni")]
#[inline]
fn emit_dpwssd(mut sums: __m512i, left: __m512i, right: __m512i) -> __m512i {
    // SAFETY: the function's target features include the instruction, which only accesses its register operands.
    unsafe {
        std::arch::asm!(
            "vpdpwssd {sums}, {left}, {right}",
            sums = inout(zmm_reg) sums,
            left = in(zmm_reg) left,
            right = in(zmm_reg) right,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}

/// LLVM may move the intrinsic, unlike this block, past the loads of later steps, and then spills their results.
#[target_feature(enable = "avx512f,avx512vnni")]
#[inline]
fn emit_dpbusd(mut sums: __m512i, unsigned: __m512i, signed: __m512i) -> __m512i {
    // SAFETY: the function's target features include the instruction, which only accesses its register operands.
    unsafe {
        std::arch::asm!(
            "vpdpbusd {0}, {1}, {2}",
            inout(zmm_reg) sums,
            in(zmm_reg) unsigned,
            in(zmm_reg) signed,
            options(nomem, nostack, preserves_flags),
        );
    }
    sums
}

/// The index is a constant, so that all calls with the same `pairs` share one address register.
#[target_feature(enable = "avx512f,avx512vnni")]
#[inline]
fn emit_broadcast_dpwssd<const STRIDE: usize, const ROW: usize, const COLUMN: usize>(
    mut sums: __m512i,
    left: __m512i,
    pairs: &[i32],
) -> __m512i {
    assert!(ROW * STRIDE + COLUMN < pairs.len());
    // SAFETY: the function's target features include the instruction, which reads only the element checked above.
    unsafe {
        std::arch::asm!(
            "vpdpwssd {sums}, {left}, dword ptr [{pairs} + {offset}]{{1to16}}",
            sums = inout(zmm_reg) sums,
            left = in(zmm_reg) left,
            pairs = in(reg) pairs.as_ptr(),
            offset = const size_of::<i32>() * (ROW * STRIDE + COLUMN),
            options(pure, readonly, nostack, preserves_flags),
        );
    }
    sums
}
