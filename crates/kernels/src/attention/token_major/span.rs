//! Adds one span, up to 64 tokens anywhere in the cache, to the softmax states of a block of queries.
//!
//! A state is the unnormalized output of one query, followed by one line with its greatest score and its softmax sum.

use std::ops::Range;

use bytemuck::Zeroable;
use caldera_system::prefetch_bytes;

use super::super::{Line, PAGE_TOKEN_COUNT};
use super::format::{PageLayout, SCALE_PAIR_BYTE_COUNT, VectorFormat};
use super::heads::Integers;
use crate::activations::BLOCK_WIDTH;
use crate::simd::{LANE_COUNT, Simd};
use crate::vector_math::compute_exp;

pub(super) const SPAN_LENGTH: usize = PAGE_TOKEN_COUNT;
const SPAN_LINE_COUNT: usize = SPAN_LENGTH / LANE_COUNT;
/// The most queries of a block. Their integers stay in the L1 cache.
pub(super) const MAX_QUERY_COUNT: usize = 32;
/// The queries of a block and the tokens of a span are padded to a multiple of this.
pub(super) const TILE_SIZE: usize = 4;
pub(super) const MAX_LANE: usize = 0;
pub(super) const SUM_LANE: usize = 1;

const LANE_INDEXES: [f32; LANE_COUNT] = [0., 1., 2., 3., 4., 5., 6., 7., 8., 9., 10., 11., 12., 13., 14., 15.];
/// 2^-100: the lower bound of the greatest weight, which keeps the inverse of the weight scale finite.
const MIN_WEIGHT: f32 = f32::from_bits((127 - 100) << 23);
/// The bound on the sum of the integer weights for 16-bit values: `(WEIGHT_SUM_LIMIT + 64) * 8191 < 2^31`.
const WEIGHT_SUM_LIMIT: f32 = 260_000.0;

/// The offsets in the cache of the scales and of the record of each token.
pub(super) struct Span {
    pub(super) offsets: [[usize; 2]; SPAN_LENGTH],
    /// The defined entries of `offsets`. Both ends are multiples of `TILE_SIZE`.
    pub(super) tokens: Range<usize>,
}

/// The quantized queries of a block: for the keys, and for the values if those are part of the keys.
#[derive(Default)]
pub(super) struct BlockQueries {
    pub(super) integers: [Vec<Integers>; 2],
    /// They include the factor from a dot product to a score.
    pub(super) scales: Vec<[f32; 2]>,
}

#[derive(Zeroable)]
pub(super) struct SpanScratch {
    /// The dot products of each query with the keys, and with the values.
    dots: [[[i32; SPAN_LENGTH]; MAX_QUERY_COUNT]; 2],
    weights: [[i32; SPAN_LENGTH / 2]; MAX_QUERY_COUNT],
    /// For each query: the factor of its previous output, and the scale of its weights.
    factors: [[f32; 2]; MAX_QUERY_COUNT],
    token_scales: [[Line; SPAN_LINE_COUNT]; 2],
}

/// Makes `state` the identity of `merge_state`.
#[inline(always)]
pub(super) fn clear_state(state: &mut [Line]) {
    state.fill(Line::default());
    state[state.len() - 1].0[MAX_LANE] = f32::MIN;
}

#[inline(always)]
fn compute_scalar_exp<S: Simd>(simd: S, value: f32) -> f32 {
    simd.to_array_f32(compute_exp(simd, simd.splat_f32(value)))[0]
}

/// Merges `other` into `state`. The result depends on the order.
#[inline(always)]
pub(super) fn merge_state<S: Simd>(simd: S, state: &mut [Line], other: &[Line]) {
    let (own_max, other_max) = (state[state.len() - 1].0[MAX_LANE], other[state.len() - 1].0[MAX_LANE]);
    let max = if other_max > own_max { other_max } else { own_max };
    let own_factor = compute_exp(simd, simd.splat_f32(own_max - max));
    let other_factor = compute_exp(simd, simd.splat_f32(other_max - max));
    for (line, other_line) in state.iter_mut().zip(other) {
        let scaled = simd.mul_f32(simd.load_f32(&line.0), own_factor);
        line.0 = simd.to_array_f32(simd.fma_f32(simd.load_f32(&other_line.0), other_factor, scaled));
    }
    state[state.len() - 1].0[MAX_LANE] = max;
}

/// Returns the factor that normalizes the output of `state`. A `sink` is a score without a value.
#[inline(always)]
pub(super) fn compute_output_factor<S: Simd>(simd: S, state: &[Line], sink: Option<f32>) -> f32 {
    let Line(statistics) = state[state.len() - 1];
    match sink {
        Some(sink) => 1.0 / (statistics[SUM_LANE] + compute_scalar_exp(simd, sink - statistics[MAX_LANE])),
        None => 1.0 / statistics[SUM_LANE],
    }
}

/// Returns block `index` of `bytes` as 32 `i16`.
#[inline(always)]
fn load_block<S: Simd, const IS_WIDE: bool>(simd: S, bytes: &[u8], index: usize) -> S::I32 {
    match IS_WIDE {
        true => simd.load_bytes(&bytes.as_chunks::<{ 2 * BLOCK_WIDTH }>().0[index]),
        false => simd.widen_i8_to_i16(&bytes.as_chunks().0[index]),
    }
}

pub(super) struct SpanKernel<'a, S> {
    pub(super) simd: S,
    pub(super) layout: &'a PageLayout,
    pub(super) cache: &'a [u8],
    pub(super) span: &'a Span,
    pub(super) queries: &'a BlockQueries,
}

impl<S: Simd> SpanKernel<'_, S> {
    /// Query `i` attends to `token_ranges[i]` of the span, which may be empty. Prefetches `next_span`.
    #[inline(always)]
    pub(super) fn add_to_states(
        &self,
        token_ranges: &[Range<usize>],
        next_span: Option<&Span>,
        scratch: &mut SpanScratch,
        states: &mut [Line],
    ) {
        let PageLayout { shape, key, value, .. } = *self.layout;
        // The longer of the two products hides the prefetch.
        let [key_span, value_span] = if shape.is_value_in_key { [None, next_span] } else { [next_span, None] };
        self.multiply_part(0, key, key_span, scratch);
        if shape.is_value_in_key {
            self.multiply_part(1, value, value_span, scratch);
        }
        self.simd.vectorize(
            #[inline(always)]
            || self.compute_weights(token_ranges, scratch, states),
        );
        self.simd.vectorize(
            #[inline(always)]
            || match value.is_wide {
                true => self.add_values::<true>(scratch, states),
                false => self.add_values::<false>(scratch, states),
            },
        );
    }

    /// `part` is 0 for the keys and 1 for the values.
    #[inline(always)]
    fn multiply_part(&self, part: usize, format: VectorFormat, next_span: Option<&Span>, scratch: &mut SpanScratch) {
        self.simd.vectorize(
            #[inline(always)]
            || match (format.is_wide, const { S::REGISTER_COUNT >= 32 }) {
                (true, true) => self.multiply_tokens::<true, 4>(part, format, next_span, scratch),
                (false, true) => self.multiply_tokens::<false, 4>(part, format, next_span, scratch),
                (true, false) => self.multiply_tokens::<true, 2>(part, format, next_span, scratch),
                (false, false) => self.multiply_tokens::<false, 2>(part, format, next_span, scratch),
            },
        );
    }

    /// Computes the dot products in tiles of `SIZE` queries by `SIZE` tokens.
    #[inline(always)]
    fn multiply_tokens<const IS_WIDE: bool, const SIZE: usize>(
        &self,
        part: usize,
        format: VectorFormat,
        next_span: Option<&Span>,
        scratch: &mut SpanScratch,
    ) {
        let (simd, block_count) = (self.simd, format.block_count);
        let (part_offset, byte_count) =
            (part * self.layout.key.get_byte_count(), (block_count * BLOCK_WIDTH) << usize::from(IS_WIDE));
        let mut next_offsets = next_span.map_or(&[][..], |span| &span.offsets[span.tokens.clone()]).iter();
        let tile_count = self.span.tokens.len() / SIZE * (self.queries.scales.len() / SIZE);
        let prefetch_count = next_offsets.len().div_ceil(tile_count.max(1));
        for first_token in self.span.tokens.clone().step_by(SIZE) {
            let mut tokens = [&self.cache[..0]; SIZE];
            for (token, [_, record]) in tokens.iter_mut().zip(&self.span.offsets[first_token..][..SIZE]) {
                *token = &self.cache[record + part_offset..][..byte_count];
            }
            for first_query in (0..self.queries.scales.len()).step_by(SIZE) {
                for &[scales, record] in next_offsets.by_ref().take(prefetch_count) {
                    prefetch_bytes(&self.cache[scales..][..SCALE_PAIR_BYTE_COUNT]);
                    prefetch_bytes(&self.cache[record..][..self.layout.get_record_byte_count()]);
                }
                let mut queries = [&self.queries.integers[part][..0]; SIZE];
                for (index, query) in queries.iter_mut().enumerate() {
                    *query = &self.queries.integers[part][(first_query + index) * block_count..][..block_count];
                }
                let mut sums = [[simd.splat_i32(0); SIZE]; SIZE];
                for block_index in 0..block_count {
                    let mut blocks = [simd.splat_i32(0); SIZE];
                    for token in 0..SIZE {
                        blocks[token] = load_block::<S, IS_WIDE>(simd, tokens[token], block_index);
                    }
                    for (sums, query) in sums.iter_mut().zip(queries) {
                        let integers = simd.load_bytes(bytemuck::bytes_of(&query[block_index]));
                        for token in 0..SIZE {
                            sums[token] = simd.dot_i16(sums[token], blocks[token], integers);
                        }
                    }
                }
                let dots = sum_lanes(simd, sums);
                for query in 0..SIZE {
                    scratch.dots[part][first_query + query][first_token..][..SIZE]
                        .copy_from_slice(&dots[query * SIZE..][..SIZE]);
                }
            }
        }
    }

    /// Converts the dot products to integer weights, and updates the statistics of `states`.
    #[inline(always)]
    fn compute_weights(&self, token_ranges: &[Range<usize>], scratch: &mut SpanScratch, states: &mut [Line]) {
        let (simd, PageLayout { shape, value, .. }) = (self.simd, *self.layout);
        for token in self.span.tokens.clone() {
            let bytes = self.cache[self.span.offsets[token][0]..][..SCALE_PAIR_BYTE_COUNT].as_chunks().0;
            for (scales, &bytes) in scratch.token_scales.iter_mut().zip(bytes) {
                scales[token / LANE_COUNT].0[token % LANE_COUNT] = f32::from_le_bytes(bytes);
            }
        }
        let (zero, [key_scales, value_scales]) = (simd.splat_f32(0.0), &scratch.token_scales);
        for (query, state) in states.chunks_exact_mut(2 * value.block_count + 1).enumerate() {
            let (range, query_scales) = (&token_ranges[query], self.queries.scales[query]);
            let Line(statistics) = &mut state[2 * value.block_count];
            let (mut lines, mut maxima) = ([zero; SPAN_LINE_COUNT], simd.splat_f32(statistics[MAX_LANE]));
            for (index, scores) in lines.iter_mut().enumerate() {
                let dots = load_dots(simd, &scratch.dots[0][query], index, &key_scales[index]);
                *scores = simd.mul_f32(dots, simd.splat_f32(query_scales[0]));
                if shape.is_value_in_key {
                    let dots = load_dots(simd, &scratch.dots[1][query], index, &value_scales[index]);
                    *scores = simd.fma_f32(dots, simd.splat_f32(query_scales[1]), *scores);
                }
                *scores = mask_line(simd, *scores, index, range, f32::NEG_INFINITY);
                maxima = simd.max_f32(*scores, maxima);
            }
            let max = simd.reduce_max_f32(maxima);
            let (mut sums, mut weight_sums, mut weight_maxima) = (zero, zero, simd.splat_f32(MIN_WEIGHT));
            for (index, line) in lines.iter_mut().enumerate() {
                let probabilities = compute_exp(simd, simd.sub_f32(*line, simd.splat_f32(max)));
                let weights = simd.mul_f32(probabilities, simd.load_f32(&value_scales[index].0));
                *line = mask_line(simd, weights, index, range, 0.0);
                sums = simd.add_f32(sums, probabilities);
                weight_sums = simd.add_f32(weight_sums, *line);
                weight_maxima = simd.max_f32(*line, weight_maxima);
            }
            let mut scale = simd.reduce_max_f32(weight_maxima) * (1.0 / f32::from(i16::MAX));
            if value.is_wide {
                scale = scale.max(simd.reduce_sum_f32(weight_sums) * (1.0 / WEIGHT_SUM_LIMIT));
            }
            let inverse_scale = simd.splat_f32(1.0 / scale);
            let weights: &mut [[i16; LANE_COUNT]] = bytemuck::cast_slice_mut(&mut scratch.weights[query]);
            for (target, line) in weights.iter_mut().zip(lines) {
                *target = simd.narrow_to_i16(simd.round_to_i32(simd.mul_f32(line, inverse_scale)));
            }
            let factor = compute_scalar_exp(simd, statistics[MAX_LANE] - max);
            statistics[SUM_LANE] = statistics[SUM_LANE] * factor + simd.reduce_sum_f32(sums);
            statistics[MAX_LANE] = max;
            scratch.factors[query] = [factor, scale];
        }
    }

    #[inline(always)]
    fn add_values<const IS_WIDE: bool>(&self, scratch: &SpanScratch, states: &mut [Line]) {
        let (query_count, mut first_query) = (self.queries.scales.len(), 0);
        while first_query < query_count {
            first_query += match (const { S::REGISTER_COUNT >= 32 }, query_count - first_query) {
                (true, 8..) => self.add_value_tile::<IS_WIDE, 8>(first_query, scratch, states),
                (true, _) => self.add_value_tile::<IS_WIDE, 4>(first_query, scratch, states),
                (false, _) => self.add_value_tile::<IS_WIDE, 2>(first_query, scratch, states),
            };
        }
    }

    /// Updates the outputs of `SIZE` queries, and returns `SIZE`.
    #[inline(always)]
    fn add_value_tile<const IS_WIDE: bool, const SIZE: usize>(
        &self,
        first_query: usize,
        scratch: &SpanScratch,
        states: &mut [Line],
    ) -> usize {
        let (simd, block_count) = (self.simd, self.layout.value.block_count);
        let (weights, factors) = (&scratch.weights[first_query..][..SIZE], &scratch.factors[first_query..][..SIZE]);
        let pairs = self.span.tokens.start / 2..self.span.tokens.end.min(SPAN_LENGTH) / 2;
        for block_index in 0..block_count {
            let block_offset = self.layout.key.get_byte_count() + ((block_index * BLOCK_WIDTH) << usize::from(IS_WIDE));
            let blocks = &self.cache[block_offset..];
            let mut sums = [[simd.splat_i32(0); 2]; SIZE];
            for pair in pairs.clone() {
                let first = load_block::<S, IS_WIDE>(simd, &blocks[self.span.offsets[2 * pair][1]..], 0);
                let second = load_block::<S, IS_WIDE>(simd, &blocks[self.span.offsets[2 * pair + 1][1]..], 0);
                let columns = simd.zip_i16(first, second);
                for query in 0..SIZE {
                    let weight_pair = simd.splat_i32(weights[query][pair]);
                    for column in 0..2 {
                        sums[query][column] = simd.dot_i16(sums[query][column], columns[column], weight_pair);
                    }
                }
            }
            for query in 0..SIZE {
                let [factor, scale] = factors[query];
                let lines = &mut states[(first_query + query) * (2 * block_count + 1) + 2 * block_index..][..2];
                for column in 0..2 {
                    let scaled = simd.mul_f32(simd.load_f32(&lines[column].0), simd.splat_f32(factor));
                    let sum = simd.convert_to_f32(sums[query][column]);
                    lines[column].0 = simd.to_array_f32(simd.fma_f32(sum, simd.splat_f32(scale), scaled));
                }
            }
        }
        SIZE
    }
}

/// Returns line `index` of `dots` times `scales`.
#[inline(always)]
fn load_dots<S: Simd>(simd: S, dots: &[i32; SPAN_LENGTH], index: usize, scales: &Line) -> S::F32 {
    let integers = simd.load_bytes(bytemuck::cast_slice(&dots[index * LANE_COUNT..]));
    simd.mul_f32(simd.convert_to_f32(integers), simd.load_f32(&scales.0))
}

/// Replaces the lanes outside `tokens` with `padding` in `vector`, which is line `index` of a span.
#[inline(always)]
fn mask_line<S: Simd>(simd: S, vector: S::F32, index: usize, tokens: &Range<usize>, padding: f32) -> S::F32 {
    let lanes = simd.add_f32(simd.load_f32(&LANE_INDEXES), simd.splat_f32((index * LANE_COUNT) as f32));
    let (start, end) = (simd.splat_f32(tokens.start as i32 as f32), simd.splat_f32(tokens.end as i32 as f32));
    let padding = simd.splat_f32(padding);
    simd.select_less_f32(lanes, start, padding, simd.select_less_f32(lanes, end, vector, padding))
}

/// Returns the sum of the lanes of `vectors[i][j]` at index `i * SIZE + j`. `SIZE` is 2 or 4.
#[inline(always)]
fn sum_lanes<S: Simd, const SIZE: usize>(simd: S, vectors: [[S::I32; SIZE]; SIZE]) -> [i32; LANE_COUNT] {
    // The tree always has four levels. With 2 by 2 vectors, the last two levels add a vector to itself.
    let mut rows = [simd.splat_i32(0); SIZE];
    for (row, vectors) in rows.iter_mut().zip(vectors) {
        *row = sum_adjacent_lanes(simd, vectors);
    }
    let mut sums = sum_adjacent_lanes(simd, rows);
    if SIZE == 2 {
        sums = sum_adjacent_lanes(simd, [sums; 4]);
    }
    simd.to_array_i32(sums)
}

/// Returns the sums of each `SIZE` adjacent lanes of the concatenation of `vectors`.
#[inline(always)]
fn sum_adjacent_lanes<S: Simd, const SIZE: usize>(simd: S, vectors: [S::I32; SIZE]) -> S::I32 {
    let first = simd.add_adjacent_i32(vectors[0], vectors[1]);
    if SIZE == 2 {
        first
    } else {
        simd.add_adjacent_i32(first, simd.add_adjacent_i32(vectors[SIZE - 2], vectors[SIZE - 1]))
    }
}
