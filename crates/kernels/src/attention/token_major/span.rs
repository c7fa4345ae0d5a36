//! Adds one span, up to 64 tokens anywhere in the cache, to the softmax states of a block of queries.
//!
//! A state is the unnormalized output of one query, followed by one line with its greatest score and its softmax sum.

use std::ops::Range;

use bytemuck::Zeroable;

use super::super::Line;
use super::super::reduce::{MAX, SUM, reduce_tile};
use super::format::PageLayout;
use super::heads::Integers;
use super::scores::{Dots, ScoreKernel};
use super::tokens::{SPAN_LENGTH, Span, SpanPrefetcher, TILE_SIZE};
use crate::activations::BLOCK_WIDTH;
use crate::simd::{LANE_COUNT, Simd};
use crate::vector_math::compute_exp;

const SPAN_LINE_COUNT: usize = SPAN_LENGTH / LANE_COUNT;
/// The most queries of a block. Their integers stay in the L1 cache.
pub(super) const MAX_QUERY_COUNT: usize = 32;
/// `reduce_tile` leaves the result of each query of a tile in this many lanes.
const QUERY_LANE_COUNT: usize = LANE_COUNT / TILE_SIZE;
pub(super) const MAX_LANE: usize = 0;
pub(super) const SUM_LANE: usize = 1;

const LANE_INDEXES: [f32; LANE_COUNT] = [0., 1., 2., 3., 4., 5., 6., 7., 8., 9., 10., 11., 12., 13., 14., 15.];
/// 2^-100: the lower bound of the greatest weight, which keeps the inverse of the weight scale finite.
const MIN_WEIGHT: f32 = f32::from_bits((127 - 100) << 23);
/// The bound on the sum of the integer weights for 16-bit values: `(WEIGHT_SUM_LIMIT + 64) * 8191 < 2^31`.
const WEIGHT_SUM_LIMIT: f32 = 260_000.0;

/// Repeats `$body` for each query of a tile. The optimizer would keep the loop, and its arrays in memory.
macro_rules! for_each_query {
    ($query:ident $body:block) => {
        for_each_query!($query in [0, 1, 2, 3] $body)
    };
    ($query:ident in [$($value:literal),*] $body:block) => {
        $({ let $query: usize = $value; $body })*
    };
}

/// The quantized queries of a block: for the keys, and for the values if those are part of the keys.
#[derive(Default)]
pub(super) struct BlockQueries {
    /// See `ScoreKernel::queries`.
    pub(super) integers: [Vec<Integers>; 2],
    /// They include the factor from a dot product to a score.
    pub(super) scales: Vec<[f32; 2]>,
}

#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct SpanScratch {
    /// The dot products of each query with the keys, and with the values.
    dots: [Dots; 2],
    /// The scores of a tile of queries, which the softmax replaces with weights.
    lines: [[Line; SPAN_LINE_COUNT]; TILE_SIZE],
    weights: [[i32; SPAN_LENGTH / 2]; MAX_QUERY_COUNT],
    /// For each query: the factor of its previous output, and the scale of its weights.
    factors: [[f32; 2]; MAX_QUERY_COUNT],
    token_scales: [[f32; SPAN_LENGTH]; 2],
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

/// Returns the first block of `bytes` as 32 `i16`.
#[inline(always)]
pub(super) fn load_block<S: Simd, const IS_WIDE: bool>(simd: S, bytes: &[u8]) -> S::I32 {
    match IS_WIDE {
        true => simd.load_bytes(bytes),
        false => simd.widen_i8_to_i16(&bytes.as_chunks().0[0]),
    }
}

pub(super) struct SpanKernel<'a, S> {
    pub(super) simd: S,
    pub(super) layout: &'a PageLayout,
    pub(super) span: &'a Span<'a>,
    pub(super) queries: &'a BlockQueries,
}

impl<S: Simd> SpanKernel<'_, S> {
    /// Query `i` attends to `token_ranges[i]` of the span, which may be empty. Prefetches `next_span`.
    #[inline(always)]
    pub(super) fn add_to_states(
        &self,
        token_ranges: &[Range<usize>],
        next_span: &Span,
        scratch: &mut SpanScratch,
        states: &mut [Line],
    ) {
        let (&Self { simd, span, queries, .. }, PageLayout { shape, key, value, .. }) = (self, *self.layout);
        let ([mut first_half, mut second_half], query_count) = (next_span.split_prefetch(), queries.scales.len());
        let key_kernel =
            ScoreKernel { simd, span, format: key, byte_offset: 0, queries: &queries.integers[0], query_count };
        // The longer of the two products prefetches.
        if key.block_count > 0 {
            key_kernel.compute_dots((!shape.is_value_in_key).then_some(&mut first_half), &mut scratch.dots[0]);
        }
        if shape.is_value_in_key {
            ScoreKernel {
                format: value,
                byte_offset: key.get_byte_count(),
                queries: &queries.integers[1],
                ..key_kernel
            }
            .compute_dots(Some(&mut first_half), &mut scratch.dots[1]);
        }
        simd.vectorize(
            #[inline(always)]
            || {
                span.load_scales(&mut scratch.token_scales);
                for (first_query, ranges) in (0..query_count).step_by(TILE_SIZE).zip(token_ranges.as_chunks().0) {
                    match *ranges == [const { 0..SPAN_LENGTH }; TILE_SIZE] {
                        true => self.compute_weights(first_query, None, scratch, states),
                        false => self.compute_weights(first_query, Some(ranges), scratch, states),
                    }
                }
            },
        );
        simd.vectorize(
            #[inline(always)]
            || match value.is_wide {
                true => self.add_values::<true>(scratch, &mut second_half, states),
                false => self.add_values::<false>(scratch, &mut second_half, states),
            },
        );
    }

    /// Converts the dot products of a tile of queries to integer weights, and updates the statistics of their states.
    /// `token_ranges` is `None` if each attends to all tokens. The queries share the horizontal reductions.
    #[inline(always)]
    fn compute_weights(
        &self,
        first_query: usize,
        token_ranges: Option<&[Range<usize>; TILE_SIZE]>,
        scratch: &mut SpanScratch,
        states: &mut [Line],
    ) {
        let (simd, PageLayout { shape, value, .. }) = (self.simd, *self.layout);
        let (zero, [key_scales, value_scales]) = (simd.splat_f32(0.0), &scratch.token_scales);
        let get_statistics_line = |query: usize| (first_query + query + 1) * (2 * value.block_count + 1) - 1;
        let (key_dots, value_dots) =
            (&scratch.dots[0][first_query..][..TILE_SIZE], &scratch.dots[1][first_query..][..TILE_SIZE]);
        let (query_scales, lines) = (&self.queries.scales[first_query..][..TILE_SIZE], &mut scratch.lines);
        let (mut maxima, mut old_maxima) = ([zero; TILE_SIZE], [[0.0; QUERY_LANE_COUNT]; TILE_SIZE]);
        for_each_query!(query {
            let old_max = states[get_statistics_line(query)].0[MAX_LANE];
            (maxima[query], old_maxima[query]) = (simd.splat_f32(old_max), [old_max; QUERY_LANE_COUNT]);
        });
        #[expect(clippy::needless_range_loop, reason = "the index is that of the inner arrays")]
        for index in 0..SPAN_LINE_COUNT {
            for_each_query!(query {
                let dots = load_dots(simd, &key_dots[query], index, key_scales);
                let mut scores = simd.mul_f32(dots, simd.splat_f32(query_scales[query][0]));
                if shape.is_value_in_key {
                    let dots = load_dots(simd, &value_dots[query], index, value_scales);
                    scores = simd.fma_f32(dots, simd.splat_f32(query_scales[query][1]), scores);
                }
                if let Some(ranges) = token_ranges {
                    scores = mask_line(simd, scores, index, &ranges[query], f32::NEG_INFINITY);
                }
                maxima[query] = simd.max_f32(scores, maxima[query]);
                lines[query][index].0 = simd.to_array_f32(scores);
            });
        }
        let maxima = reduce_tile::<S, TILE_SIZE, MAX>(simd, maxima);
        let factors = compute_exp(simd, simd.sub_f32(simd.load_f32(old_maxima.as_flattened()), maxima));
        let (factors, maxima) = (simd.to_array_f32(factors), simd.to_array_f32(maxima));

        let (mut sums, mut weight_sums) = ([zero; TILE_SIZE], [zero; TILE_SIZE]);
        let mut weight_maxima = [simd.splat_f32(MIN_WEIGHT); TILE_SIZE];
        for index in 0..SPAN_LINE_COUNT {
            for_each_query!(query {
                let Line(line) = &mut lines[query][index];
                let max = simd.splat_f32(maxima[query * QUERY_LANE_COUNT]);
                let probabilities = compute_exp(simd, simd.sub_f32(simd.load_f32(line), max));
                let mut weights = simd.mul_f32(probabilities, simd.load_f32(&value_scales[index * LANE_COUNT..]));
                if let Some(ranges) = token_ranges {
                    weights = mask_line(simd, weights, index, &ranges[query], 0.0);
                }
                sums[query] = simd.add_f32(sums[query], probabilities);
                weight_sums[query] = simd.add_f32(weight_sums[query], weights);
                weight_maxima[query] = simd.max_f32(weights, weight_maxima[query]);
                *line = simd.to_array_f32(weights);
            });
        }
        let max_weights = reduce_tile::<S, TILE_SIZE, MAX>(simd, weight_maxima);
        let mut scales = simd.mul_f32(max_weights, simd.splat_f32(1.0 / f32::from(i16::MAX)));
        if value.is_wide {
            let sums = reduce_tile::<S, TILE_SIZE, SUM>(simd, weight_sums);
            scales = simd.max_f32(simd.mul_f32(sums, simd.splat_f32(1.0 / WEIGHT_SUM_LIMIT)), scales);
        }
        let inverse_scales = simd.to_array_f32(simd.div_f32(simd.splat_f32(1.0), scales));
        let (scales, sums) =
            (simd.to_array_f32(scales), simd.to_array_f32(reduce_tile::<S, TILE_SIZE, SUM>(simd, sums)));
        for (query, lines) in lines.iter().enumerate() {
            let lane = query * QUERY_LANE_COUNT;
            let weights: &mut [[i16; LANE_COUNT]] = bytemuck::cast_slice_mut(&mut scratch.weights[first_query + query]);
            for (target, line) in weights.iter_mut().zip(lines) {
                *target = simd.narrow_to_i16(
                    simd.round_to_i32(simd.mul_f32(simd.load_f32(&line.0), simd.splat_f32(inverse_scales[lane]))),
                );
            }
            let Line(statistics) = &mut states[get_statistics_line(query)];
            statistics[SUM_LANE] = statistics[SUM_LANE] * factors[lane] + sums[lane];
            statistics[MAX_LANE] = maxima[lane];
            scratch.factors[first_query + query] = [factors[lane], scales[lane]];
        }
    }

    #[inline(always)]
    fn add_values<const IS_WIDE: bool>(
        &self,
        scratch: &SpanScratch,
        prefetcher: &mut SpanPrefetcher,
        states: &mut [Line],
    ) {
        let (query_count, block_count) = (self.queries.scales.len(), self.layout.value.block_count);
        prefetcher.set_step_count(block_count * query_count.div_ceil(if S::REGISTER_COUNT >= 32 { 8 } else { 2 }));
        for block_index in 0..block_count {
            let mut query = 0;
            while query < query_count {
                prefetcher.advance();
                query += match (const { S::REGISTER_COUNT >= 32 }, query_count - query) {
                    (true, 8..) => self.add_value_tile::<IS_WIDE, 8>(query, block_index, scratch, states),
                    (true, _) => self.add_value_tile::<IS_WIDE, 4>(query, block_index, scratch, states),
                    (false, _) => self.add_value_tile::<IS_WIDE, 2>(query, block_index, scratch, states),
                };
            }
        }
    }

    /// Updates one block of the outputs of `SIZE` queries, and returns `SIZE`.
    #[inline(always)]
    fn add_value_tile<const IS_WIDE: bool, const SIZE: usize>(
        &self,
        first_query: usize,
        block_index: usize,
        scratch: &SpanScratch,
        states: &mut [Line],
    ) -> usize {
        let (simd, line_count, tokens) = (self.simd, 2 * self.layout.value.block_count + 1, self.span.get_tokens());
        let (weights, factors) = (&scratch.weights[first_query..][..SIZE], &scratch.factors[first_query..][..SIZE]);
        let byte_count = BLOCK_WIDTH << usize::from(IS_WIDE);
        let start = self.layout.key.get_byte_count() + block_index * byte_count;
        // One check here replaces those of each record.
        assert!(start <= start + byte_count && start + byte_count <= self.span.get_record_byte_count());
        let mut sums = [[simd.splat_i32(0); 2]; SIZE];
        for tile_index in tokens.start / TILE_SIZE..tokens.end / TILE_SIZE {
            for (index, [first, second]) in self.span.get_records(tile_index).as_chunks().0.iter().enumerate() {
                let columns = simd.zip_i16(
                    load_block::<S, IS_WIDE>(simd, &first[start..start + byte_count]),
                    load_block::<S, IS_WIDE>(simd, &second[start..start + byte_count]),
                );
                for query in 0..SIZE {
                    let weight_pair = simd.splat_i32(weights[query][2 * tile_index + index]);
                    for column in 0..2 {
                        sums[query][column] = simd.dot_i16(sums[query][column], columns[column], weight_pair);
                    }
                }
            }
        }
        for query in 0..SIZE {
            let [factor, scale] = factors[query];
            let lines = &mut states[(first_query + query) * line_count + 2 * block_index..][..2];
            for column in 0..2 {
                let scaled = simd.mul_f32(simd.load_f32(&lines[column].0), simd.splat_f32(factor));
                let sum = simd.convert_to_f32(sums[query][column]);
                lines[column].0 = simd.to_array_f32(simd.fma_f32(sum, simd.splat_f32(scale), scaled));
            }
        }
        SIZE
    }
}

/// Returns line `index` of `dots` times that of `scales`.
#[inline(always)]
fn load_dots<S: Simd>(simd: S, dots: &[i32; SPAN_LENGTH], index: usize, scales: &[f32; SPAN_LENGTH]) -> S::F32 {
    let integers = simd.load_bytes(bytemuck::cast_slice(&dots[index * LANE_COUNT..]));
    simd.mul_f32(simd.convert_to_f32(integers), simd.load_f32(&scales[index * LANE_COUNT..]))
}

/// Replaces the lanes outside `tokens` with `padding` in `vector`, which is line `index` of a span.
#[inline(always)]
fn mask_line<S: Simd>(simd: S, vector: S::F32, index: usize, tokens: &Range<usize>, padding: f32) -> S::F32 {
    let lanes = simd.add_f32(simd.load_f32(&LANE_INDEXES), simd.splat_f32((index * LANE_COUNT) as f32));
    let (start, end) = (simd.splat_f32(tokens.start as i32 as f32), simd.splat_f32(tokens.end as i32 as f32));
    let padding = simd.splat_f32(padding);
    simd.select_less_f32(lanes, start, padding, simd.select_less_f32(lanes, end, vector, padding))
}
