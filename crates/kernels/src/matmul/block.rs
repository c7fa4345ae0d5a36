//! The product of one packed block (32 inputs by 32 outputs) and a tile of input rows, for each weight type.

use std::ops::Range;

use crate::activations::{Activations, BLOCK_WIDTH, FloatBlock, QuantizedBlock};
use crate::matrix::{FIRST_HIGH_BIT_LINE, FIRST_QUANT_LINE, Line};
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

/// A weight type, as a type parameter.
pub(super) trait Format {
    const TYPE: WeightType;
    type Input;

    fn get_inputs(activations: &Activations) -> &[Self::Input];

    /// Adds the product of `block` and `inputs` to `sums`. `header` holds the scales of the block's super-block.
    fn accumulate_block<S: Simd, const R: usize>(
        simd: S,
        header: &[Line],
        block: &[Line],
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

/// Returns the f16 scales in `header_line` times sub-scale `index` of `block`. The product is exact.
#[inline(always)]
fn load_sub_scales<S: Simd>(simd: S, header_line: &Line, block: &[Line], index: usize) -> [S::F32; 2] {
    let sub_scales: &[[i8; 16]; 4] = bytemuck::cast_ref(&block[0]);
    let mut scales = load_f16_pair(simd, header_line);
    for (vector, scale) in scales.iter_mut().enumerate() {
        *scale = simd.mul_f32(*scale, simd.convert_to_f32(simd.widen_i8(&sub_scales[2 * index + vector])));
    }
    scales
}

impl<const TYPE_INDEX: usize> Quantized<TYPE_INDEX> {
    /// Returns the unsigned quants of one group of 4 inputs.
    #[inline(always)]
    fn load_quants<S: Simd>(simd: S, block: &[Line], group: usize, vector: usize) -> S::I32 {
        if const { matches!(Self::TYPE, WeightType::Q8_0) } {
            return simd.load_bytes(&block[FIRST_QUANT_LINE + 2 * group + vector]);
        }
        let nibbles = simd.load_bytes(&block[FIRST_QUANT_LINE + group / 2 * 2 + vector]);
        let low_bits = simd.and_i32(simd.shift_right_u32(nibbles, group as u32 % 2 * 4), simd.splat_i32(0x0f0f_0f0f));
        let (line, shift, mask) = match Self::TYPE {
            WeightType::Q5K => (vector, group as u32, 0x1010_1010),
            WeightType::Q6K => (group / 4 * 2 + vector, group as u32 % 4 * 2, 0x3030_3030),
            _ => return low_bits,
        };
        let fields = simd.load_bytes(&block[FIRST_HIGH_BIT_LINE + line]);
        let aligned =
            if shift < 4 { simd.shift_left_i32(fields, 4 - shift) } else { simd.shift_right_u32(fields, shift - 4) };
        simd.or_i32(low_bits, simd.and_i32(aligned, simd.splat_i32(mask)))
    }

    /// Returns the number of groups whose products `dot_u7_i8_pairs` can sum without overflow.
    const fn get_pair_group_count() -> usize {
        match Self::TYPE {
            WeightType::Q6K => 2,
            WeightType::Q5K => 4,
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
        let mut dots = Self::load_offsets(simd, inputs, groups.start / 4);
        let mut pairs = [[simd.splat_i32(0); 2]; R];
        unroll!(group in [0, 1, 2, 3, 4, 5, 6, 7] {
            if groups.contains(&group) {
                let quants = [Self::load_quants(simd, block, group, 0), Self::load_quants(simd, block, group, 1)];
                for row in 0..R {
                    let values = simd.splat_i32(inputs[row].groups[group]);
                    // With an index instead of this iterator, AVX-512 spills the tiles of K-quants and loses 20%.
                    for (vector, dot) in dots[row].iter_mut().enumerate().take(END).skip(START) {
                        let pair = &mut pairs[row][vector];
                        if const { matches!(Self::TYPE, WeightType::Q8_0) } {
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
        dots
    }

    /// Returns the terms that cancel the bias of the quants: of the block or, for Q6_K, of half `half`.
    #[inline(always)]
    fn load_offsets<S: Simd, const R: usize>(simd: S, inputs: [&QuantizedBlock; R], half: usize) -> Tile<S::I32, R> {
        let mut offsets = [[simd.splat_i32(0); 2]; R];
        for row in 0..R {
            let offset = match Self::TYPE {
                WeightType::Q4_0 => inputs[row].sum_times_minus_8,
                WeightType::Q8_0 if S::DOT_OFFSET == 128 => inputs[row].sum_times_minus_128,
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
        header: &[Line],
        block: &[Line],
        inputs: [&QuantizedBlock; R],
        sums: &mut Tile<S::F32, R>,
    ) {
        if const { matches!(Self::TYPE, WeightType::Q6K) } {
            unroll!(half in [0, 1] {
                let dots = Self::multiply_groups::<S, R, START, END>(simd, block, inputs, 4 * half..4 * half + 4);
                add_scaled_dots::<S, R, START, END>(simd, dots, load_sub_scales(simd, &header[0], block, half), inputs, sums);
            });
            return;
        }
        let dots = Self::multiply_groups::<S, R, START, END>(simd, block, inputs, 0..8);
        if const { matches!(Self::TYPE, WeightType::Q4K | WeightType::Q5K) } {
            add_scaled_dots::<S, R, START, END>(simd, dots, load_sub_scales(simd, &header[0], block, 0), inputs, sums);
            let minima = load_sub_scales(simd, &header[1], block, 1);
            for row in 0..R {
                for (sum, &minimum) in sums[row][START..END].iter_mut().zip(&minima[START..END]) {
                    *sum = simd.fma_f32(minimum, simd.splat_f32(inputs[row].negated_scaled_sum), *sum);
                }
            }
        } else {
            add_scaled_dots::<S, R, START, END>(simd, dots, load_f16_pair(simd, &block[0]), inputs, sums);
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
        header: &[Line],
        block: &[Line],
        inputs: [&QuantizedBlock; R],
        sums: &mut Tile<S::F32, R>,
    ) {
        if const { S::HAS_BYTE_DOT || R <= 2 } {
            return Self::accumulate_vectors::<S, R, 0, 2>(simd, header, block, inputs, sums);
        }
        // The dot products of only one vector fit in registers. Without the fence, both passes would share their
        // broadcasts of the inputs, and spill them.
        Self::accumulate_vectors::<S, R, 0, 1>(simd, header, block, inputs, sums);
        Self::accumulate_vectors::<S, R, 1, 2>(simd, header, block, std::hint::black_box(inputs), sums);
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
        _header: &[Line],
        block: &[Line],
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
