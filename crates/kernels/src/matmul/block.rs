//! The product of one packed block (32 inputs by 32 outputs) and a tile of input rows, for each weight type.

use std::ops::Range;
use std::sync::atomic::{Ordering, compiler_fence};

use crate::activations::{Activations, BLOCK_WIDTH, FloatBlock, QuantizedBlock};
use crate::matrix::Line;
use crate::simd::Simd;
use crate::weight_type::WeightType;

/// Two vectors of outputs for each of `R` rows.
pub(super) type Tile<T, const R: usize> = [[T; 2]; R];

/// Repeats `$body` for each value. The optimizer does not reliably unroll loops of this size.
macro_rules! unroll {
    ($name:ident in [$($value:literal),*] $body:block) => {$({
        let $name: usize = $value;
        $body
    })*};
}

/// The parts of a panel that hold one block.
#[derive(Clone, Copy)]
pub(super) struct Block<'a> {
    /// The f16 scales of the block's super-block.
    pub(super) header: &'a [Line],
    /// Defined only if the type `has_paired_scales`.
    pub(super) paired_scales: &'a [[i8; 16]; 2],
    pub(super) lines: &'a [Line],
}

/// A weight type, as a type parameter.
pub(super) trait Format {
    const TYPE: WeightType;
    type Input;

    fn get_inputs(activations: &Activations) -> &[Self::Input];

    /// Adds the product of `block` and `inputs` to `sums`.
    fn accumulate_block<S: Simd, const R: usize>(
        simd: S,
        block: Block<'_>,
        inputs: [&Self::Input; R],
        sums: &mut Tile<S::F32, R>,
    );
}

/// The parameter is the discriminant of a `WeightType`.
pub(super) struct Quantized<const TYPE_INDEX: usize>;
pub(super) struct Float<const TYPE_INDEX: usize>;

#[inline(always)]
fn load_f16_pair<S: Simd>(simd: S, line: &Line) -> [S::F32; 2] {
    let halves: [[u16; 16]; 2] = bytemuck::cast(*line);
    [simd.widen_f16(&halves[0]), simd.widen_f16(&halves[1])]
}

/// Returns the f16 scales in `header_line` times `sub_scales`. The product is exact.
#[inline(always)]
fn multiply_scales<S: Simd>(simd: S, header_line: &Line, sub_scales: &[[i8; 16]; 2]) -> [S::F32; 2] {
    let mut scales = load_f16_pair(simd, header_line);
    for (scale, sub_scales) in scales.iter_mut().zip(sub_scales) {
        *scale = simd.mul_f32(*scale, simd.convert_to_f32(simd.widen_i8(sub_scales)));
    }
    scales
}

/// Returns the f16 scales in line `header_index` of the header times sub-scale `index` of `block`.
#[inline(always)]
fn load_sub_scales<S: Simd>(simd: S, block: Block<'_>, header_index: usize, index: usize) -> [S::F32; 2] {
    let sub_scales: &[[[i8; 16]; 2]; 2] = bytemuck::cast_ref(&block.lines[0]);
    multiply_scales(simd, &block.header[header_index], &sub_scales[index])
}

/// Returns the powers of two whose exponent fields are `exponents`.
#[inline(always)]
fn load_powers<S: Simd>(simd: S, exponents: &[i8; 16]) -> S::F32 {
    simd.cast_bits_to_f32(simd.shift_left_i32(simd.and_i32(simd.widen_i8(exponents), simd.splat_i32(0xff)), 23))
}

/// Returns `bit_count` bits of each quant of `group`, from the `lines` that hold them, at bit `target_shift`.
#[inline(always)]
fn load_bits<S: Simd>(
    simd: S,
    lines: &[Line],
    bit_count: usize,
    target_shift: usize,
    group: usize,
    vector: usize,
) -> S::I32 {
    let field_count = 8 / bit_count;
    let (fields, shift) = (simd.load_bytes(&lines[group / field_count * 2 + vector]), group % field_count * bit_count);
    if bit_count == 8 {
        return fields;
    }
    let aligned = match shift < target_shift {
        true => simd.shift_left_i32(fields, (target_shift - shift) as u32),
        false => simd.shift_right_u32(fields, (shift - target_shift) as u32),
    };
    simd.and_i32(aligned, simd.splat_i32(0x0101_0101 * (((1 << bit_count) - 1) << target_shift)))
}

/// Returns the 3-bit quants of group `6 + index`, from the top 2 bits of `lines`.
#[inline(always)]
fn load_split_triplets<S: Simd>(simd: S, lines: &[Line], index: usize, vector: usize) -> S::I32 {
    let low_bits = simd.shift_right_u32(simd.load_bytes(&lines[2 * index + vector]), 6);
    let high_bits = simd.shift_right_u32(simd.load_bytes(&lines[4 + vector]), 4 + index as u32);
    simd.or_i32(
        simd.and_i32(low_bits, simd.splat_i32(0x0303_0303)),
        simd.and_i32(high_bits, simd.splat_i32(0x0404_0404)),
    )
}

impl<const TYPE_INDEX: usize> Quantized<TYPE_INDEX> {
    /// Whether the integers use all 8 bits, with a bias of 128.
    const HAS_FULL_BYTES: bool = Self::TYPE.get_quant_bias() == 128;

    /// Returns the unsigned integers of one group of 4 inputs.
    #[inline(always)]
    fn load_quants<S: Simd>(simd: S, block: &[Line], group: usize, vector: usize) -> S::I32 {
        let [low_line, high_line] = const { Self::TYPE.get_first_quant_lines() };
        let [low_bit_count, high_bit_count] = const { Self::TYPE.get_quant_bit_counts() };
        if const { matches!(Self::TYPE, WeightType::Q3K) } && group >= 6 {
            return load_split_triplets(simd, &block[low_line..], group - 6, vector);
        }
        let low_bits = load_bits(simd, &block[low_line..], low_bit_count, 0, group, vector);
        if const { Self::TYPE.get_quant_bit_counts()[1] > 0 } {
            return simd
                .or_i32(low_bits, load_bits(simd, &block[high_line..], high_bit_count, low_bit_count, group, vector));
        }
        match const { Self::TYPE.get_codebook() } {
            Some(codebook) => simd.look_up_bytes(codebook, low_bits),
            None => low_bits,
        }
    }

    /// Returns the number of groups whose products `dot_u7_i8_pairs` can sum without overflow.
    const fn get_pair_group_count() -> usize {
        match Self::TYPE {
            WeightType::Q6K => 2,
            WeightType::Q3K | WeightType::Q5_0 | WeightType::Q5_1 | WeightType::Q5K | WeightType::MXFP4 => 4,
            _ => 8,
        }
    }

    /// Returns the dot products of `groups` with the bias of the quants cancelled, for the vectors `START..END`.
    #[inline(always)]
    fn multiply_groups<S: Simd, const R: usize, const START: usize, const END: usize>(
        simd: S,
        block: &[Line],
        inputs: [&QuantizedBlock; R],
        groups: Range<usize>,
    ) -> Tile<S::I32, R> {
        let zeros = [[simd.splat_i32(0); 2]; R];
        let mut dots = if S::HAS_BYTE_DOT { Self::load_offsets(simd, inputs, groups.start / 4) } else { zeros };
        let mut pairs = zeros;
        unroll!(group in [0, 1, 2, 3, 4, 5, 6, 7] {
            if groups.contains(&group) {
                let quants = [Self::load_quants(simd, block, group, 0), Self::load_quants(simd, block, group, 1)];
                for row in 0..R {
                    let values = simd.splat_i32(inputs[row].groups[group]);
                    // With an index instead of this iterator, AVX-512 spills the tiles of K-quants and loses 20%.
                    for (vector, dot) in dots[row].iter_mut().enumerate().take(END).skip(START) {
                        let pair = &mut pairs[row][vector];
                        if const { Self::HAS_FULL_BYTES } {
                            *dot = simd.dot_offset_i8(*dot, quants[vector], values);
                        } else if const { S::HAS_BYTE_DOT } {
                            *dot = simd.dot_u7_i8(*dot, quants[vector], values);
                        } else {
                            *pair = simd.dot_u7_i8_pairs(*pair, quants[vector], values);
                            if (group + 1).is_multiple_of(Self::get_pair_group_count()) {
                                *dot = simd.add_pairs(*dot, std::mem::replace(pair, simd.splat_i32(0)));
                            }
                        }
                    }
                }
            }
        });
        if !S::HAS_BYTE_DOT {
            // Offsets that are loaded before the products would be spilled.
            compiler_fence(Ordering::SeqCst);
            let offsets = Self::load_offsets(simd, inputs, groups.start / 4);
            for (dot, &offset) in dots.as_flattened_mut().iter_mut().zip(offsets.as_flattened()) {
                *dot = simd.add_i32(*dot, offset);
            }
        }
        dots
    }

    /// Returns the terms that cancel the bias of the quants: of the block or, for Q3_K and Q6_K, of half `half`.
    #[inline(always)]
    fn load_offsets<S: Simd, const R: usize>(simd: S, inputs: [&QuantizedBlock; R], half: usize) -> Tile<S::I32, R> {
        let mut offsets = [[simd.splat_i32(0); 2]; R];
        for row in 0..R {
            let offset = match Self::TYPE {
                WeightType::Q4_0 => inputs[row].sum_times_minus_8,
                WeightType::Q5_0 | WeightType::MXFP4 => inputs[row].sum_times_minus_16,
                _ if Self::HAS_FULL_BYTES && S::DOT_OFFSET == 128 => inputs[row].sum_times_minus_128,
                WeightType::Q3K => inputs[row].half_sums_times_minus_32[half] >> 3,
                WeightType::Q6K => inputs[row].half_sums_times_minus_32[half],
                _ => 0,
            };
            offsets[row] = [simd.splat_i32(offset); 2];
        }
        offsets
    }

    /// Does the work of `accumulate_block` for the vectors `START..END` of the outputs.
    #[inline(always)]
    fn accumulate_vectors<S: Simd, const R: usize, const START: usize, const END: usize>(
        simd: S,
        block: Block<'_>,
        inputs: [&QuantizedBlock; R],
        sums: &mut Tile<S::F32, R>,
    ) {
        if const { matches!(Self::TYPE, WeightType::Q3K | WeightType::Q6K) } {
            unroll!(half in [0, 1] {
                let dots = Self::multiply_groups::<S, R, START, END>(simd, block.lines, inputs, 4 * half..4 * half + 4);
                add_scaled_dots::<S, R, START, END>(simd, dots, load_sub_scales(simd, block, 0, half), inputs, sums);
            });
            return;
        }
        let dots = Self::multiply_groups::<S, R, START, END>(simd, block.lines, inputs, 0..8);
        let scales = match Self::TYPE {
            WeightType::Q4K | WeightType::Q5K => load_sub_scales(simd, block, 0, 0),
            WeightType::IQ4XS => multiply_scales(simd, &block.header[0], block.paired_scales),
            WeightType::MXFP4 => {
                [load_powers(simd, &block.paired_scales[0]), load_powers(simd, &block.paired_scales[1])]
            }
            _ => load_f16_pair(simd, &block.lines[0]),
        };
        add_scaled_dots::<S, R, START, END>(simd, dots, scales, inputs, sums);
        let minima = match Self::TYPE {
            WeightType::Q4K | WeightType::Q5K => load_sub_scales(simd, block, 1, 1),
            WeightType::Q4_1 | WeightType::Q5_1 => {
                load_f16_pair(simd, &block.lines[Self::TYPE.get_block_line_count() - 1])
            }
            _ => return,
        };
        for row in 0..R {
            for (sum, &minimum) in sums[row][START..END].iter_mut().zip(&minima[START..END]) {
                *sum = simd.fma_f32(minimum, simd.splat_f32(inputs[row].negated_scaled_sum), *sum);
            }
        }
    }
}

#[inline(always)]
fn add_scaled_dots<S: Simd, const R: usize, const START: usize, const END: usize>(
    simd: S,
    dots: Tile<S::I32, R>,
    weight_scales: [S::F32; 2],
    inputs: [&QuantizedBlock; R],
    sums: &mut Tile<S::F32, R>,
) {
    for row in 0..R {
        for vector in START..END {
            let scale = simd.mul_f32(weight_scales[vector], simd.splat_f32(inputs[row].scale));
            sums[row][vector] = simd.fma_f32(simd.convert_to_f32(dots[row][vector]), scale, sums[row][vector]);
        }
    }
}

impl<const TYPE_INDEX: usize> Format for Quantized<TYPE_INDEX> {
    const TYPE: WeightType = WeightType::ALL[TYPE_INDEX];
    type Input = QuantizedBlock;

    #[inline(always)]
    fn get_inputs(activations: &Activations) -> &[QuantizedBlock] {
        activations.get_quantized_blocks()
    }

    #[inline(always)]
    fn accumulate_block<S: Simd, const R: usize>(
        simd: S,
        block: Block<'_>,
        inputs: [&QuantizedBlock; R],
        sums: &mut Tile<S::F32, R>,
    ) {
        if const { S::HAS_BYTE_DOT || R <= 2 } {
            return Self::accumulate_vectors::<S, R, 0, 2>(simd, block, inputs, sums);
        }
        // The dot products of only one vector fit in registers. Without the fence, both passes would share their
        // broadcasts of the inputs, and spill them.
        Self::accumulate_vectors::<S, R, 0, 1>(simd, block, inputs, sums);
        compiler_fence(Ordering::SeqCst);
        Self::accumulate_vectors::<S, R, 1, 2>(simd, block, inputs, sums);
    }
}

impl<const TYPE_INDEX: usize> Format for Float<TYPE_INDEX> {
    const TYPE: WeightType = WeightType::ALL[TYPE_INDEX];
    type Input = FloatBlock;

    #[inline(always)]
    fn get_inputs(activations: &Activations) -> &[FloatBlock] {
        activations.get_float_blocks()
    }

    #[inline(always)]
    fn accumulate_block<S: Simd, const R: usize>(
        simd: S,
        Block { lines: block, .. }: Block<'_>,
        inputs: [&FloatBlock; R],
        sums: &mut Tile<S::F32, R>,
    ) {
        for index in 0..BLOCK_WIDTH {
            let weights = match Self::TYPE {
                WeightType::F16 => load_f16_pair(simd, &block[index]),
                WeightType::BF16 => {
                    let pairs = simd.load_bytes(&block[index]);
                    let (low, high) = (simd.shift_left_i32(pairs, 16), simd.and_i32(pairs, simd.splat_i32(!0xffff)));
                    [simd.cast_bits_to_f32(low), simd.cast_bits_to_f32(high)]
                }
                _ => {
                    let (low, high) = (simd.load_bytes(&block[2 * index]), simd.load_bytes(&block[2 * index + 1]));
                    [simd.cast_bits_to_f32(low), simd.cast_bits_to_f32(high)]
                }
            };
            for row in 0..R {
                let value = simd.splat_f32(inputs[row].0[index]);
                for (sum, weight) in sums[row].iter_mut().zip(weights) {
                    *sum = simd.fma_f32(weight, value, *sum);
                }
            }
        }
    }
}
