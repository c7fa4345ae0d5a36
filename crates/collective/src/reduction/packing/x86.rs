//! Packing with AVX2 and with AVX-512 VBMI. Narrow blocks take the same instructions at every width, so varying widths
//! cause no branch mispredictions.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::portable::{add_blocks_with, pack_blocks_with};
use super::{Block, BlockGrid, MAX_NARROW_WIDTH, PackedReader, Packer};
use crate::bytes::read_array;

pub(super) fn detect_packers() -> Vec<Packer> {
    let mut packers = Vec::new();
    let has_avx2 =
        is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("lzcnt");
    if has_avx2 {
        packers.push(Packer {
            name: "avx2",
            // SAFETY: the target features of the function were detected.
            pack_wide: |grid, widths, output| unsafe { pack_wide_avx2(grid, widths, output) },
            // SAFETY: the target features of the function were detected.
            pack_narrow: |grid, widths, output| unsafe { pack_narrow_avx2(grid, widths, output) },
            // SAFETY: the target features of the function were detected.
            add_blocks: |blocks, is_added, sources| unsafe { add_blocks_avx2(blocks, is_added, sources) },
        });
    }
    if has_avx2 && is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vbmi") {
        packers.push(Packer {
            name: "avx512",
            // SAFETY: the target features of the function were detected.
            pack_wide: |grid, widths, output| unsafe { pack_wide_avx512(grid, widths, output) },
            // SAFETY: the target features of the function were detected.
            pack_narrow: |grid, widths, output| unsafe { pack_narrow_avx512(grid, widths, output) },
            // SAFETY: the target features of the function were detected.
            add_blocks: |blocks, is_added, sources| unsafe { add_blocks_avx512(blocks, is_added, sources) },
        });
    }
    packers
}

/// The byte permutations and shifts for one width.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct WidthTable {
    /// The four bytes from the first byte of each field. Bits outside the field are shifted out.
    field_bytes: [[u8; 64]; 2],
    /// Moves each field to the top of its 32-bit lane.
    left_shifts: [u32; 16],
    right_shifts: [u32; 16],
    field_masks: [u16; 32],
    /// The positions of the second field in a pair, and of the second pair in a word.
    pair_shifts: [u32; 16],
    word_shifts: [u64; 8],
    /// At an odd width, odd words start in the middle of a byte.
    alignment_shifts: [u64; 8],
    /// For each packed byte, its source in an even and in an odd 64-bit word of four fields.
    word_bytes: [[u8; 64]; 2],
    word_byte_masks: [u64; 2],
}

static WIDTH_TABLES: [WidthTable; MAX_NARROW_WIDTH + 1] = {
    let mut tables = [build_width_table(0); MAX_NARROW_WIDTH + 1];
    let mut width = 1;
    while width <= MAX_NARROW_WIDTH {
        tables[width] = build_width_table(width);
        width += 1;
    }
    tables
};

const fn build_width_table(width: usize) -> WidthTable {
    let mut table = WidthTable {
        field_bytes: [[0; 64]; 2],
        left_shifts: [0; 16],
        right_shifts: [32 - width as u32; 16],
        field_masks: [((1_u32 << width) - 1) as u16; 32],
        pair_shifts: [width as u32; 16],
        word_shifts: [2 * width as u64; 8],
        alignment_shifts: [0; 8],
        word_bytes: [[0; 64]; 2],
        word_byte_masks: [0; 2],
    };
    let mut index = 0;
    while index < 128 {
        table.field_bytes[index / 64][index % 64] = (index / 4 * width / 8 + index % 4) as u8;
        table.left_shifts[index % 16] = (32 - width - index * width % 8) as u32;
        table.alignment_shifts[index % 8] = (index * 4 * width % 8) as u64;
        if index < 4 * width {
            let (word_pair, byte) = (index / width, index % width);
            if byte < width.div_ceil(2) {
                table.word_bytes[0][index] = (16 * word_pair + byte) as u8;
                table.word_byte_masks[0] |= 1 << index;
            }
            if byte >= width / 2 {
                table.word_bytes[1][index] = (16 * word_pair + 8 + byte - width / 2) as u8;
                table.word_byte_masks[1] |= 1 << index;
            }
        }
        index += 1;
    }
    table
}

#[target_feature(enable = "avx2,bmi2,lzcnt")]
fn pack_wide_avx2(grid: BlockGrid<i64>, widths: &mut [u8], output: &mut [u8]) -> usize {
    let find_transition_bits = |block: &Block| {
        let add_vector = |bits, vector| _mm256_or_si256(bits, _mm256_xor_si256(vector, _mm256_slli_epi64::<1>(vector)));
        let bits = cast::<_, [__m256i; 8]>(*block).into_iter().fold(_mm256_setzero_si256(), add_vector);
        cast::<_, [i64; 4]>(bits).into_iter().fold(0, |bits, lane| bits | lane)
    };
    pack_blocks_with(grid, widths, output, find_transition_bits, |block, width, bytes| {
        let narrow = |[low, high]: [__m256; 2]| _mm256_castps_si256(_mm256_shuffle_ps::<0x88>(low, high));
        let get_fields = |[first, second]: [[__m256; 2]; 2]| {
            let fields = _mm256_packs_epi32(narrow(first), narrow(second));
            _mm256_permutevar8x32_epi32(fields, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7))
        };
        let [low, high] = cast::<_, [[[__m256; 2]; 2]; 2]>(*block);
        pack_fields_avx2([get_fields(low), get_fields(high)], width, bytes);
    })
}

#[target_feature(enable = "avx2,bmi2,lzcnt")]
fn pack_narrow_avx2(grid: BlockGrid<i32>, widths: &mut [u8], output: &mut [u8]) -> usize {
    let find_transition_bits = |block: &Block<i32>| {
        let add_vector = |bits, vector| _mm256_or_si256(bits, _mm256_xor_si256(vector, _mm256_slli_epi32::<1>(vector)));
        let bits = cast::<_, [__m256i; 4]>(*block).into_iter().fold(_mm256_setzero_si256(), add_vector);
        cast::<_, [u32; 8]>(bits).into_iter().fold(0, |bits, lane| bits | lane).into()
    };
    pack_blocks_with(grid, widths, output, find_transition_bits, |block, width, bytes| {
        let get_fields =
            |[first, second]: [__m256i; 2]| _mm256_permute4x64_epi64::<0xd8>(_mm256_packs_epi32(first, second));
        let [low, high] = cast::<_, [[__m256i; 2]; 2]>(*block);
        pack_fields_avx2([get_fields(low), get_fields(high)], width, bytes);
    })
}

/// Packs the low `width` bits of each 16-bit lane.
#[inline]
#[target_feature(enable = "avx2,bmi2,lzcnt")]
fn pack_fields_avx2(halves: [__m256i; 2], width: usize, bytes: &mut [u8]) {
    let (table, bytes) = (&WIDTH_TABLES[width], &mut bytes[..3 * width + 16]);
    let (width_count, word_bit_count) = (_mm_cvtsi32_si128(width as i32), 4 * width as i32);
    for (half, fields) in halves.into_iter().enumerate() {
        let fields = _mm256_and_si256(fields, cast::<_, [__m256i; 2]>(table.field_masks)[0]);
        // Join neighbors three times: 16 fields, 8 pairs, 4 words, 2 groups of `width` bytes.
        let zero = _mm256_setzero_si256();
        let high = _mm256_sll_epi32(_mm256_srli_epi32::<16>(fields), width_count);
        let pairs = _mm256_or_si256(_mm256_blend_epi16::<0xaa>(fields, zero), high);
        let high = _mm256_sllv_epi64(_mm256_srli_epi64::<32>(pairs), cast::<_, [__m256i; 2]>(table.word_shifts)[0]);
        let words = _mm256_or_si256(_mm256_blend_epi32::<0xaa>(pairs, zero), high);
        let carried = _mm256_sll_epi64(_mm256_bsrli_epi128::<8>(words), _mm_cvtsi32_si128(word_bit_count));
        let remainders = _mm256_srl_epi64(words, _mm_cvtsi32_si128(64 - word_bit_count));
        let groups = _mm256_blend_epi32::<0xcc>(_mm256_or_si256(words, carried), remainders);
        for (index, group) in cast::<_, [[u8; 16]; 2]>(groups).iter().enumerate() {
            bytes[(2 * half + index) * width..][..16].copy_from_slice(group);
        }
    }
}

#[target_feature(enable = "avx2,bmi2,lzcnt")]
fn add_blocks_avx2(blocks: &mut [Block], is_added: bool, sources: &mut [PackedReader<'_>]) {
    let add_narrow_block = |sums: &mut [__m256i; 4], width: usize, bytes: &[u8]| {
        let table = &WIDTH_TABLES[width];
        let field_bytes = cast::<_, [__m256i; 2]>(table.field_bytes[0])[0];
        let left_shifts = cast::<_, [__m256i; 2]>(table.left_shifts)[0];
        let right_shifts = cast::<_, [__m256i; 2]>(table.right_shifts)[0];
        for (group, sum) in sums.iter_mut().enumerate() {
            let packed = _mm256_broadcastsi128_si256(cast(read_array::<16>(bytes, group * width)));
            let fields = _mm256_sllv_epi32(_mm256_shuffle_epi8(packed, field_bytes), left_shifts);
            *sum = _mm256_add_epi32(*sum, _mm256_srav_epi32(fields, right_shifts));
        }
    };
    add_blocks_with(blocks, is_added, sources, [_mm256_setzero_si256(); 4], add_narrow_block, cast);
}

#[target_feature(enable = "avx512bw,avx512vbmi,bmi2,lzcnt")]
fn pack_wide_avx512(grid: BlockGrid<i64>, widths: &mut [u8], output: &mut [u8]) -> usize {
    let low_halfwords: __m512i = cast(std::array::from_fn::<u16, 32, _>(|index| (index % 16 * 4) as u16));
    let find_transition_bits = |block: &Block| {
        let add_vector = |bits, vector| _mm512_or_si512(bits, _mm512_xor_si512(vector, _mm512_slli_epi64::<1>(vector)));
        _mm512_reduce_or_epi64(cast::<_, [__m512i; 4]>(*block).into_iter().fold(_mm512_setzero_si512(), add_vector))
    };
    pack_blocks_with(grid, widths, output, find_transition_bits, |block, width, bytes| {
        let vectors: [__m512i; 4] = cast(*block);
        let first = _mm512_permutex2var_epi16(vectors[0], low_halfwords, vectors[1]);
        let second = _mm512_permutex2var_epi16(vectors[2], low_halfwords, vectors[3]);
        pack_fields_avx512(_mm512_mask_blend_epi64(0xf0, first, second), width, bytes);
    })
}

#[target_feature(enable = "avx512bw,avx512vbmi,bmi2,lzcnt")]
fn pack_narrow_avx512(grid: BlockGrid<i32>, widths: &mut [u8], output: &mut [u8]) -> usize {
    let find_transition_bits = |block: &Block<i32>| {
        let add_vector = |bits, vector| _mm512_or_si512(bits, _mm512_xor_si512(vector, _mm512_slli_epi32::<1>(vector)));
        let bits = cast::<_, [__m512i; 2]>(*block).into_iter().fold(_mm512_setzero_si512(), add_vector);
        _mm512_reduce_or_epi32(bits).cast_unsigned().into()
    };
    pack_blocks_with(grid, widths, output, find_transition_bits, |block, width, bytes| {
        let [low, high] = cast::<_, [__m512i; 2]>(*block);
        let fields = _mm512_permutexvar_epi64(_mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7), _mm512_packs_epi32(low, high));
        pack_fields_avx512(fields, width, bytes);
    })
}

/// Packs the low `width` bits of each 16-bit lane.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,bmi2,lzcnt")]
fn pack_fields_avx512(fields: __m512i, width: usize, bytes: &mut [u8]) {
    let table = &WIDTH_TABLES[width];
    let fields = _mm512_and_si512(fields, cast(table.field_masks));
    // Join neighbors twice: 32 fields, 16 pairs, 8 words of four fields.
    let high = _mm512_sllv_epi32(_mm512_srli_epi32::<16>(fields), cast(table.pair_shifts));
    let pairs = _mm512_or_si512(_mm512_and_si512(fields, _mm512_set1_epi32(0xffff)), high);
    let high = _mm512_sllv_epi64(_mm512_srli_epi64::<32>(pairs), cast(table.word_shifts));
    let words = _mm512_or_si512(_mm512_and_si512(pairs, _mm512_set1_epi64(0xffff_ffff)), high);
    let words = _mm512_sllv_epi64(words, cast(table.alignment_shifts));
    let even = _mm512_maskz_permutexvar_epi8(table.word_byte_masks[0], cast(table.word_bytes[0]), words);
    let odd = _mm512_maskz_permutexvar_epi8(table.word_byte_masks[1], cast(table.word_bytes[1]), words);
    bytes[..64].copy_from_slice(&cast::<_, [u8; 64]>(_mm512_or_si512(even, odd)));
}

#[target_feature(enable = "avx512bw,avx512vbmi,bmi2,lzcnt")]
fn add_blocks_avx512(blocks: &mut [Block], is_added: bool, sources: &mut [PackedReader<'_>]) {
    let add_narrow_block = |sums: &mut [__m512i; 2], width: usize, bytes: &[u8]| {
        let (table, packed) = (&WIDTH_TABLES[width], cast(read_array::<64>(bytes, 0)));
        for (sum, &field_bytes) in sums.iter_mut().zip(&table.field_bytes) {
            let fields = _mm512_sllv_epi32(_mm512_permutexvar_epi8(cast(field_bytes), packed), cast(table.left_shifts));
            *sum = _mm512_add_epi32(*sum, _mm512_srav_epi32(fields, cast(table.right_shifts)));
        }
    };
    add_blocks_with(blocks, is_added, sources, [_mm512_setzero_si512(); 2], add_narrow_block, cast);
}
