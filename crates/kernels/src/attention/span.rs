//! The partial results of a tile of queries over one span.

use bytemuck::Zeroable;

use super::format::{
    GroupLayout, KEY_QUAD_CHANNEL_COUNT, KvType, QuantizedHead, VALUE_QUAD_TOKEN_COUNT, get_quad_byte_count,
    get_storage_bias, unpack_quad,
};
use super::partial::{EXPONENT_LANE, MIN_EXPONENT, SUM_LANE, get_partial_line_count};
use super::prefetch::SpanPrefetcher;
use super::{GROUP_TOKEN_COUNT, Line, SPAN_TOKEN_COUNT};
use crate::activations::BLOCK_WIDTH;
use crate::simd::{LANE_COUNT, Simd, VECTOR_BYTE_COUNT};
use crate::vector_math::ROUNDING_BIAS;

pub(super) const MAX_TILE_SIZE: usize = 8;
pub(super) const SPAN_GROUP_COUNT: usize = SPAN_TOKEN_COUNT / GROUP_TOKEN_COUNT;
const SPAN_LINE_COUNT: usize = SPAN_TOKEN_COUNT / LANE_COUNT;
const LANE_INDEXES: [f32; LANE_COUNT] = [0., 1., 2., 3., 4., 5., 6., 7., 8., 9., 10., 11., 12., 13., 14., 15.];
/// The minimax polynomial of 2^x on [-0.5, 0.5], from degree 3 down. Its relative error is below 7.5e-5.
const EXP2_COEFFICIENTS: [f32; 4] = [0.055_171_672, 0.242_611_14, 0.693_260_97, 0.999_928_06];
/// 2^-100: the lower bound of the greatest weight, which keeps the inverse of the weight scale finite.
const MIN_WEIGHT: f32 = f32::from_bits((127 - 100) << 23);
/// The bound on the sum of the integer weights for 16-bit V: `(WEIGHT_SUM_LIMIT + 256) * 8191 < 2^31`.
const WEIGHT_SUM_LIMIT: f32 = 260_000.0;

/// The integer weights of one query: probability times V scale.
#[derive(Clone, Copy, Zeroable)]
#[repr(C, align(64))]
struct Weights {
    integers: [[i16; LANE_COUNT]; SPAN_LINE_COUNT],
    scale: f32,
    /// The initial value of an output sum, which cancels the storage bias of V.
    bias_correction: i32,
}

impl Weights {
    #[inline(always)]
    fn quantize_lines<S: Simd, const BITS: usize>(&mut self, simd: S, lines: &[Line], inverse_scale: f32) {
        let mut sums = simd.splat_i32(0);
        for (output, line) in self.integers.iter_mut().zip(lines) {
            let integers = simd.round_to_i32(simd.mul_f32(simd.load_f32(&line.0), simd.splat_f32(inverse_scale)));
            sums = simd.add_i32(sums, integers);
            *output = simd.narrow_to_i16(integers);
        }
        self.bias_correction = simd.reduce_sum_i32(sums).wrapping_mul(-get_storage_bias(BITS));
    }
}

#[derive(Zeroable)]
pub(super) struct TileScratch {
    /// Scores, which the softmax replaces with weights.
    scores: [[Line; SPAN_LINE_COUNT]; MAX_TILE_SIZE],
    value_scales: [Line; SPAN_LINE_COUNT],
    weights: [Weights; MAX_TILE_SIZE],
}

/// Lane-wise statistics of the softmax of one query.
#[derive(Clone, Copy)]
struct LaneTotals<S: Simd> {
    probability_sums: S::F32,
    weight_sums: S::F32,
    /// Non-negative floats order like their bits.
    weight_maxima: S::I32,
}

impl<S: Simd> LaneTotals<S> {
    #[inline(always)]
    fn add_line(&mut self, simd: S, probabilities: S::F32, weights: S::F32) {
        self.probability_sums = simd.add_f32(self.probability_sums, probabilities);
        self.weight_sums = simd.add_f32(self.weight_sums, weights);
        self.weight_maxima = simd.max_i32(self.weight_maxima, simd.to_bits(weights));
    }

    /// Replaces the scores in `lines` with weights, `COUNT` lines at a time. Returns how many lines it replaced.
    #[inline(always)]
    fn convert_scores<const COUNT: usize>(
        &mut self,
        simd: S,
        exponent: f32,
        lines: &mut [Line],
        value_scales: &[Line],
    ) -> usize {
        let chunks = lines.as_chunks_mut::<COUNT>().0;
        for (lines, value_scales) in chunks.iter_mut().zip(value_scales.as_chunks::<COUNT>().0) {
            let probabilities = compute_probabilities(simd, lines, exponent);
            for ((line, probabilities), value_scales) in lines.iter_mut().zip(probabilities).zip(value_scales) {
                let weights = simd.mul_f32(probabilities, simd.load_f32(&value_scales.0));
                self.add_line(simd, probabilities, weights);
                line.0 = simd.to_array_f32(weights);
            }
        }
        chunks.len() * COUNT
    }
}

/// Queries that share the loads of one span.
pub(super) struct Tile<'a> {
    pub(super) layout: &'a GroupLayout,
    /// The groups that contain the tokens of the last query.
    pub(super) groups: &'a [&'a [u8]],
    pub(super) queries: &'a [QuantizedHead],
    /// How many tokens of the span each query attends to: at least 1, in ascending order.
    pub(super) token_counts: &'a [usize],
}

/// Returns how many of `query_count` queries the next tile takes: a power of two whose sums fit in registers.
#[inline(always)]
pub(super) fn get_tile_size<S: Simd>(query_count: usize) -> usize {
    let max_size = if S::REGISTER_COUNT >= 32 { MAX_TILE_SIZE } else { 2 };
    1 << query_count.min(max_size).ilog2()
}

/// Returns about how often the tiles of `query_count` queries call `SpanPrefetcher::prefetch_step`.
#[inline(always)]
pub(super) fn count_prefetch_steps<S: Simd>(layout: &GroupLayout, group_count: usize, query_count: usize) -> usize {
    let tile_count = query_count >> get_tile_size::<S>(query_count).ilog2();
    tile_count * group_count * 2 * (layout.padded_size / BLOCK_WIDTH) + query_count
}

impl Tile<'_> {
    /// Writes one partial result per query to `partials`.
    #[inline(always)]
    pub(super) fn compute_partials<S: Simd>(
        &self,
        simd: S,
        scratch: &mut TileScratch,
        prefetcher: &mut SpanPrefetcher,
        partials: &mut [Line],
    ) {
        macro_rules! call_kernel {
            ($size:literal, $key_bits:literal, $value_bits:literal) => {
                simd.vectorize(
                    #[inline(always)]
                    || {
                        self.compute_scores::<S, $size, $key_bits>(simd, scratch, prefetcher);
                        self.compute_weights::<S, $size, $value_bits>(simd, scratch, prefetcher, partials);
                        self.compute_outputs::<S, $size, $value_bits>(simd, scratch, prefetcher, partials);
                    },
                )
            };
            ($size:literal) => {
                match self.layout.kv_type {
                    KvType::K8V8 => call_kernel!($size, 8, 8),
                    KvType::K12V8 => call_kernel!($size, 12, 8),
                    KvType::K16V16 => call_kernel!($size, 16, 16),
                }
            };
        }
        match self.queries.len() {
            8 if const { S::REGISTER_COUNT >= 32 } => call_kernel!(8),
            4 if const { S::REGISTER_COUNT >= 32 } => call_kernel!(4),
            2 => call_kernel!(2),
            1 => call_kernel!(1),
            size => unreachable!("tile size {size} is not a result of get_tile_size"),
        }
    }

    #[inline(always)]
    fn compute_scores<S: Simd, const SIZE: usize, const BITS: usize>(
        &self,
        simd: S,
        scratch: &mut TileScratch,
        prefetcher: &mut SpanPrefetcher,
    ) {
        let queries = &self.queries[..SIZE];
        let layout = self.layout;
        for (group_index, group) in self.groups.iter().take(SPAN_GROUP_COUNT).enumerate() {
            let mut sums = [[simd.splat_i32(0); 2]; SIZE];
            for (sums, query) in sums.iter_mut().zip(queries) {
                *sums = [simd.splat_i32(query.bias_correction); 2];
            }
            let first_quads = &group[layout.get_key_offset(0)..][..layout.key_stride];
            let second_quads = &group[layout.get_key_offset(LANE_COUNT)..][..layout.key_stride];
            let quad_pairs = first_quads
                .chunks_exact(get_quad_byte_count(BITS))
                .zip(second_quads.chunks_exact(get_quad_byte_count(BITS)));
            for (quad_index, (first, second)) in quad_pairs.enumerate() {
                if quad_index % (BLOCK_WIDTH / KEY_QUAD_CHANNEL_COUNT) == 0 {
                    prefetcher.prefetch_step();
                }
                let keys = [unpack_quad::<S, BITS>(simd, first), unpack_quad::<S, BITS>(simd, second)];
                for pair_index in 0..4 {
                    for (sums, query) in sums.iter_mut().zip(queries) {
                        let pair = splat_pair(simd, &query.integers, 4 * quad_index + pair_index);
                        for (sum, keys) in sums.iter_mut().zip(&keys) {
                            *sum = simd.dot_i16(*sum, keys[pair_index], pair);
                        }
                    }
                }
            }
            let mut key_scales = [simd.splat_f32(0.0); 2];
            for (half, key_scales) in key_scales.iter_mut().enumerate() {
                let scales = simd.load_bytes(&group[half * VECTOR_BYTE_COUNT..]);
                *key_scales = simd.cast_bits_to_f32(simd.and_i32(scales, simd.splat_i32(!0xffff)));
                let value_scales = simd.cast_bits_to_f32(simd.shift_left_i32(scales, 16));
                scratch.value_scales[2 * group_index + half].0 = simd.to_array_f32(value_scales);
            }
            for ((scores, sums), query) in scratch.scores.iter_mut().zip(&sums).zip(queries) {
                for half in 0..2 {
                    let products = simd.mul_f32(simd.convert_to_f32(sums[half]), key_scales[half]);
                    let line = &mut scores[2 * group_index + half];
                    line.0 = simd.to_array_f32(simd.mul_f32(products, simd.splat_f32(query.scale)));
                }
            }
        }
    }

    /// Each pass runs over all queries, so that the latencies of their horizontal reductions overlap.
    #[inline(always)]
    fn compute_weights<S: Simd, const SIZE: usize, const BITS: usize>(
        &self,
        simd: S,
        scratch: &mut TileScratch,
        prefetcher: &mut SpanPrefetcher,
        partials: &mut [Line],
    ) {
        let token_counts = &self.token_counts[..SIZE];
        let mut exponents = [0.0; SIZE];
        for ((exponent, scores), &token_count) in exponents.iter_mut().zip(&scratch.scores).zip(token_counts) {
            *exponent = find_max_score(simd, scores, token_count).ceil();
        }

        let zero = simd.splat_f32(0.0);
        let no_totals = LaneTotals::<S> { probability_sums: zero, weight_sums: zero, weight_maxima: simd.splat_i32(0) };
        let mut tile_totals = [no_totals; SIZE];
        for (index, &token_count) in token_counts.iter().enumerate() {
            prefetcher.prefetch_step();
            let (exponent, value_scales, mut totals) = (exponents[index], &scratch.value_scales, no_totals);
            let (lines, tail) = scratch.scores[index].split_at_mut(token_count / LANE_COUNT);
            let converted_count = match S::REGISTER_COUNT {
                32.. => totals.convert_scores::<8>(simd, exponent, lines, value_scales),
                _ => 0,
            };
            totals.convert_scores::<1>(simd, exponent, &mut lines[converted_count..], &value_scales[converted_count..]);
            if !token_count.is_multiple_of(LANE_COUNT) {
                let [probabilities] = compute_probabilities(simd, &[tail[0]], exponent);
                let weights = simd.mul_f32(probabilities, simd.load_f32(&value_scales[lines.len()].0));
                let weights = mask_last_line(simd, weights, token_count, 0.0);
                totals.add_line(simd, mask_last_line(simd, probabilities, token_count, 0.0), weights);
                tail[0].0 = simd.to_array_f32(weights);
            }
            tile_totals[index] =
                LaneTotals { weight_sums: if BITS == 16 { totals.weight_sums } else { zero }, ..totals };
        }

        let partial_line_count = get_partial_line_count(self.layout);
        let mut inverse_scales = [0.0; SIZE];
        for (index, totals) in tile_totals.iter().enumerate() {
            let max_weight = f32::from_bits(simd.reduce_max_i32(totals.weight_maxima) as u32).max(MIN_WEIGHT);
            let mut scale = max_weight * (1.0 / f32::from(i16::MAX));
            if BITS == 16 {
                scale = scale.max(simd.reduce_sum_f32(totals.weight_sums) * (1.0 / WEIGHT_SUM_LIMIT));
            }
            (scratch.weights[index].scale, inverse_scales[index]) = (scale, 1.0 / scale);
            let statistics = &mut partials[(index + 1) * partial_line_count - 1].0;
            statistics[EXPONENT_LANE] = exponents[index];
            statistics[SUM_LANE] = simd.reduce_sum_f32(totals.probability_sums);
        }

        let tile_line_count = token_counts[SIZE - 1].div_ceil(LANE_COUNT);
        for (index, (weights, lines)) in scratch.weights[..SIZE].iter_mut().zip(&scratch.scores).enumerate() {
            match token_counts[index].div_ceil(LANE_COUNT) {
                // A constant count unrolls the loop.
                SPAN_LINE_COUNT => weights.quantize_lines::<S, BITS>(simd, lines, inverse_scales[index]),
                line_count => {
                    weights.quantize_lines::<S, BITS>(simd, &lines[..line_count], inverse_scales[index]);
                    if line_count < tile_line_count {
                        weights.integers[line_count..tile_line_count].fill([0; LANE_COUNT]);
                    }
                }
            }
        }
    }

    #[inline(always)]
    fn compute_outputs<S: Simd, const SIZE: usize, const BITS: usize>(
        &self,
        simd: S,
        scratch: &TileScratch,
        prefetcher: &mut SpanPrefetcher,
        partials: &mut [Line],
    ) {
        const GROUP_QUAD_COUNT: usize = GROUP_TOKEN_COUNT / VALUE_QUAD_TOKEN_COUNT;
        let layout = self.layout;
        let partial_line_count = get_partial_line_count(layout);
        let quad_count = self.token_counts[SIZE - 1].div_ceil(VALUE_QUAD_TOKEN_COUNT);
        for block_index in 0..layout.padded_size / BLOCK_WIDTH {
            let mut sums = [[simd.splat_i32(0); 2]; SIZE];
            for (sums, weights) in sums.iter_mut().zip(&scratch.weights) {
                *sums = [simd.splat_i32(weights.bias_correction); 2];
            }
            for (group_index, group) in self.groups.iter().enumerate() {
                prefetcher.prefetch_step();
                let quads = &group[layout.get_value_offset(0) + block_index * get_quad_byte_count(BITS)..];
                let first_quad = group_index * GROUP_QUAD_COUNT;
                // Two quads per iteration halve the loop overhead. Weights past the last token are zero.
                for pair_index in 0..(quad_count - first_quad).min(GROUP_QUAD_COUNT).div_ceil(2) {
                    for quad_index in [2 * pair_index, 2 * pair_index + 1] {
                        let quad = &quads[quad_index * layout.value_stride..][..get_quad_byte_count(BITS)];
                        add_value_quad::<S, SIZE, BITS>(
                            simd,
                            quad,
                            &scratch.weights,
                            first_quad + quad_index,
                            &mut sums,
                        );
                    }
                }
            }
            for (index, (sums, weights)) in sums.iter().zip(&scratch.weights).enumerate() {
                let lines = &mut partials[index * partial_line_count + 2 * block_index..][..2];
                for (line, &sum) in lines.iter_mut().zip(sums) {
                    line.0 = simd.to_array_f32(simd.mul_f32(simd.convert_to_f32(sum), simd.splat_f32(weights.scale)));
                }
            }
        }
    }
}

/// Adds the products of `quad`, the values of tokens `4 * quad_index..`, and their weights to `sums`.
#[inline(always)]
fn add_value_quad<S: Simd, const SIZE: usize, const BITS: usize>(
    simd: S,
    quad: &[u8],
    weights: &[Weights],
    quad_index: usize,
    sums: &mut [[S::I32; 2]; SIZE],
) {
    let values = unpack_quad::<S, BITS>(simd, quad);
    for pair_index in 0..2 {
        for (sums, weights) in sums.iter_mut().zip(weights) {
            let pair = splat_pair(simd, weights.integers.as_flattened(), 2 * quad_index + pair_index);
            for (half, sum) in sums.iter_mut().enumerate() {
                *sum = simd.dot_i16(*sum, values[2 * half + pair_index], pair);
            }
        }
    }
}

/// Broadcasts `integers[2 * pair_index..][..2]`.
#[inline(always)]
fn splat_pair<S: Simd>(simd: S, integers: &[i16], pair_index: usize) -> S::I32 {
    simd.splat_i32(bytemuck::cast(integers.as_chunks::<2>().0[pair_index]))
}

/// Replaces the lanes past `token_count` with `padding` in `vector`, the last line of `token_count` tokens.
#[inline(always)]
fn mask_last_line<S: Simd>(simd: S, vector: S::F32, token_count: usize, padding: f32) -> S::F32 {
    let lane_count = simd.splat_f32(((token_count - 1) % LANE_COUNT + 1) as f32);
    simd.select_less_f32(simd.load_f32(&LANE_INDEXES), lane_count, vector, simd.splat_f32(padding))
}

#[inline(always)]
fn find_max_score<S: Simd>(simd: S, scores: &[Line; SPAN_LINE_COUNT], token_count: usize) -> f32 {
    let mut maxima = [simd.splat_f32(f32::NEG_INFINITY); 2];
    if token_count == SPAN_TOKEN_COUNT {
        for (index, line) in scores.iter().enumerate() {
            maxima[index % 2] = simd.max_f32(maxima[index % 2], simd.load_f32(&line.0));
        }
    } else {
        let (last, lines) = scores[..token_count.div_ceil(LANE_COUNT)].split_last().expect("token_count is positive");
        maxima[1] = mask_last_line(simd, simd.load_f32(&last.0), token_count, f32::NEG_INFINITY);
        for line in lines {
            maxima[0] = simd.max_f32(maxima[0], simd.load_f32(&line.0));
        }
    }
    simd.reduce_max_f32(simd.max_f32(maxima[0], maxima[1]))
}

/// Returns 2^max(score - exponent, -64) for scores of at most `exponent`, and NaN for NaN. Each operation runs over all
/// `COUNT` lines, which keeps independent instructions within the scheduler's window.
#[inline(always)]
fn compute_probabilities<S: Simd, const COUNT: usize>(
    simd: S,
    scores: &[Line; COUNT],
    exponent: f32,
) -> [S::F32; COUNT] {
    let bias = simd.splat_f32(ROUNDING_BIAS + 127.0);
    let (mut fractions, mut powers) = ([bias; COUNT], [bias; COUNT]);
    for (fraction, line) in fractions.iter_mut().zip(scores) {
        let difference = simd.sub_f32(simd.load_f32(&line.0), simd.splat_f32(exponent));
        *fraction = simd.max_f32(simd.splat_f32(MIN_EXPONENT), difference);
    }
    for (fraction, power) in fractions.iter_mut().zip(&mut powers) {
        // The low bits of `biased` hold the exponent field of 2^round(fraction).
        let biased = simd.add_f32(*fraction, bias);
        *fraction = simd.sub_f32(*fraction, simd.sub_f32(biased, bias));
        *power = simd.cast_bits_to_f32(simd.shift_left_i32(simd.to_bits(biased), 23));
    }
    let mut results = [simd.splat_f32(EXP2_COEFFICIENTS[0]); COUNT];
    for &coefficient in &EXP2_COEFFICIENTS[1..] {
        for (result, &fraction) in results.iter_mut().zip(&fractions) {
            *result = simd.fma_f32(*result, fraction, simd.splat_f32(coefficient));
        }
    }
    for (result, &power) in results.iter_mut().zip(&powers) {
        *result = simd.mul_f32(*result, power);
    }
    results
}
