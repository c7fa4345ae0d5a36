//! The softmax of a tile of queries over one span: from scores to integer weights.

use bytemuck::{Pod, Zeroable};

use super::format::{BLOCK_STEP_COUNT, QuantizedHead, get_storage_bias};
use super::partial::MIN_EXPONENT;
use super::reduce::{INTEGER_SUM, MAX, SUM, reduce_tile};
use super::winograd::add_self_products;
use super::{
    GROUP_TOKEN_COUNT, Line, MAX_HEAD_SIZE, MAX_TILE_SIZE, PAGE_TOKEN_COUNT, SPAN_GROUP_COUNT, SPAN_PAGE_COUNT,
    SPAN_TOKEN_COUNT,
};
use crate::activations::BLOCK_WIDTH;
use crate::checksum::LineSum;
use crate::simd::{LANE_COUNT, Simd};

const LANE_INDEXES: [f32; LANE_COUNT] = [0., 1., 2., 3., 4., 5., 6., 7., 8., 9., 10., 11., 12., 13., 14., 15.];
/// The minimax polynomial of 2^x on [-0.5, 0.5], from degree 3 down. Its relative error is below 7.5e-5.
const EXP2_COEFFICIENTS: [f32; 4] = [0.055_171_672, 0.242_611_14, 0.693_260_97, 0.999_928_06];
/// 2^-100: the lower bound of the greatest weight, which keeps the inverse of the weight scale finite.
const MIN_WEIGHT: f32 = f32::from_bits((127 - 100) << 23);
/// The bound on the sum of the integer weights for 16-bit V: `(WEIGHT_SUM_LIMIT + 256) * 8191 < 2^31`.
const WEIGHT_SUM_LIMIT: f32 = 260_000.0;
/// A set of 8-bit weights is one lane of this many groups: 8 tokens.
pub(super) const WEIGHT_SET_GROUP_COUNT: usize = 4;
/// The bound on the sum of a set before rounding, which adds at most 8: `(WEIGHT_SET_LIMIT + 8) * 127 < 2^15`.
const WEIGHT_SET_LIMIT: f32 = 250.0;
/// What each token's 8-bit weight gets added before rounding: a low-discrepancy sequence within ±0.5. Plain rounding
/// would drop all weights that are far below the span's greatest, which biases the output.
static DITHER: SpanLines = {
    let (mut lines, mut token) = ([[Line([0.0; LANE_COUNT]); 2]; SPAN_GROUP_COUNT], 0);
    while token < SPAN_TOKEN_COUNT {
        lines.as_flattened_mut()[token / LANE_COUNT].0[token % LANE_COUNT] =
            (((157 * token + 128) % 256) as f32 - 127.5) / 256.0;
        token += 1;
    }
    lines
};

/// One value for each token of a span.
pub(super) type SpanLines = [[Line; 2]; SPAN_GROUP_COUNT];

/// The integer weights (probability times V scale) of one query and group, in pairs of tokens. `Simd::interleave_to_i16`
/// gives the order: `[token % 16 / 4][token / 16][token % 4 / 2]`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct GroupWeights([i32; LANE_COUNT]);

#[derive(Zeroable)]
pub(super) struct TileScratch {
    /// The scores of each query, which the softmax replaces with weights.
    pub(super) scores: [SpanLines; MAX_TILE_SIZE],
    pub(super) value_scales: SpanLines,
    /// Indexed `[group][query]`, with the tile's query count as the stride. For 8-bit weights, see `get_weight_word_index`.
    pub(super) weights: [GroupWeights; SPAN_GROUP_COUNT * MAX_TILE_SIZE],
    /// The self products of the first column of each group's keys, and of each block's values.
    pub(super) key_products: [Line; SPAN_GROUP_COUNT],
    pub(super) value_products: [Line; MAX_HEAD_SIZE / BLOCK_WIDTH],
    /// The groups of the current span that those cover.
    pub(super) product_group_count: usize,
    /// The last tile of a span adds all lines of its groups.
    pub(super) line_sum: LineSum,
}

impl TileScratch {
    /// Converts `sums[i][column]` to line `line_index` of the scores of query `i`. `scales` are those of its tokens.
    #[inline(always)]
    pub(super) fn store_scores<S: Simd, const SIZE: usize, const COLUMN_COUNT: usize>(
        &mut self,
        simd: S,
        line_index: usize,
        scales: &Line,
        queries: &[QuantizedHead],
        (sums, column): (&[[S::I32; COLUMN_COUNT]; SIZE], usize),
    ) {
        let key_scales = simd.cast_bits_to_f32(simd.and_i32(simd.load_operand(scales), simd.splat_i32(!0xffff)));
        let value_scales = simd.cast_bits_to_f32(simd.shift_left_i32(simd.load_operand(scales), 16));
        self.value_scales.as_flattened_mut()[line_index].0 = simd.to_array_f32(value_scales);
        for ((scores, sums), query) in self.scores.iter_mut().zip(sums).zip(queries) {
            let products = simd.mul_f32(simd.convert_to_f32(sums[column]), key_scales);
            scores.as_flattened_mut()[line_index].0 =
                simd.to_array_f32(simd.mul_f32(products, simd.splat_f32(query.scale)));
        }
    }

    /// Returns the words from the first 8-bit weight of `first_group` to the last of `group_count` groups.
    #[inline(always)]
    pub(super) fn get_byte_weights<const SIZE: usize>(&self, first_group: usize, group_count: usize) -> &[i32] {
        let words = &bytemuck::cast_slice(&self.weights)[get_weight_word_index::<SIZE>(first_group, 0)..];
        &words[..=get_weight_word_index::<SIZE>(group_count - 1, BLOCK_STEP_COUNT - 1) + (SIZE - 1) * LANE_COUNT]
    }
}

/// Returns the word of `TileScratch::weights` with the four 8-bit weights of query 0 for one step of a group. The two groups of
/// a page share a line.
#[inline(always)]
pub(super) fn get_weight_word_index<const SIZE: usize>(group_index: usize, step_index: usize) -> usize {
    group_index / 2 * SIZE * LANE_COUNT + step_index / 2 * 4 + group_index % 2 * 2 + step_index % 2
}

/// The value of query `i` of a tile of `SIZE` queries is in the lanes from `i * 16 / SIZE` on.
#[derive(Clone, Copy)]
pub(super) struct QueryLanes<const SIZE: usize>(pub(super) [f32; LANE_COUNT]);

impl<const SIZE: usize> QueryLanes<SIZE> {
    #[inline(always)]
    pub(super) fn get_value(&self, query_index: usize) -> f32 {
        self.0[query_index * (LANE_COUNT / SIZE)]
    }

    #[inline(always)]
    pub(super) fn set_value(&mut self, query_index: usize, value: f32) {
        self.0[query_index * (LANE_COUNT / SIZE)] = value;
    }
}

pub(super) struct TileStatistics<const SIZE: usize> {
    pub(super) exponents: QueryLanes<SIZE>,
    pub(super) probability_sums: QueryLanes<SIZE>,
    pub(super) weight_scales: QueryLanes<SIZE>,
    /// The bits of the initial value of an output sum, which cancels the storage bias of V.
    pub(super) bias_corrections: QueryLanes<SIZE>,
    /// The bits of the self products of the weights, for Winograd's inner product.
    pub(super) self_products: QueryLanes<SIZE>,
}

#[inline(always)]
fn compute_exponents<S: Simd, const SIZE: usize>(
    simd: S,
    token_counts: &[usize; SIZE],
    scratch: &TileScratch,
) -> QueryLanes<SIZE> {
    let maxima = reduce_tile::<S, SIZE, MAX>(simd, find_max_scores(simd, token_counts, &scratch.scores));
    let mut exponents = QueryLanes(simd.to_array_f32(maxima));
    for exponent in &mut exponents.0 {
        *exponent = exponent.ceil();
    }
    exponents
}

/// Like `compute_weights`, for 8-bit weights.
#[inline(always)]
pub(super) fn compute_byte_weights<S: Simd, const SIZE: usize>(
    simd: S,
    token_counts: &[usize; SIZE],
    scratch: &mut TileScratch,
) -> TileStatistics<SIZE> {
    const SET_LINE_COUNT: usize = 2 * WEIGHT_SET_GROUP_COUNT;
    let zero = simd.splat_f32(0.0);
    let page_count = token_counts[SIZE - 1].div_ceil(PAGE_TOKEN_COUNT).min(SPAN_PAGE_COUNT);
    let exponents = compute_exponents(simd, token_counts, scratch);
    let (mut probability_sums, mut set_maxima) = ([zero; SIZE], [zero; SIZE]);
    for (index, &token_count) in token_counts.iter().enumerate() {
        let (mut totals, mut maxima) = (LaneTotals::new(simd), simd.splat_f32(MIN_WEIGHT));
        let sets = scratch.scores[index][..2 * page_count].as_flattened_mut().chunks_mut(SET_LINE_COUNT);
        for (set_index, lines) in sets.enumerate() {
            let value_scales = &scratch.value_scales.as_flattened()[set_index * SET_LINE_COUNT..];
            let token_count = token_count.saturating_sub(set_index * SET_LINE_COUNT * LANE_COUNT);
            let token_count = token_count.min(SET_LINE_COUNT * LANE_COUNT);
            totals.convert_scores(simd, exponents.get_value(index), lines, value_scales, token_count);
            maxima = simd.max_f32(std::mem::replace(&mut totals.weight_sums, zero), maxima);
        }
        (probability_sums[index], set_maxima[index]) = (totals.probability_sums, maxima);
    }

    let scales = simd.mul_f32(reduce_tile::<S, SIZE, MAX>(simd, set_maxima), simd.splat_f32(1.0 / WEIGHT_SET_LIMIT));
    let inverse_scales = QueryLanes::<SIZE>(simd.to_array_f32(simd.div_f32(simd.splat_f32(1.0), scales)));
    let probability_sums = QueryLanes(simd.to_array_f32(reduce_tile::<S, SIZE, SUM>(simd, probability_sums)));
    let pages = scratch.weights.as_chunks_mut::<SIZE>().0;
    for (page_index, targets) in pages[..page_count].iter_mut().enumerate() {
        for (index, target) in targets.iter_mut().enumerate() {
            let (inverse_scale, mut integers) =
                (simd.splat_f32(inverse_scales.get_value(index)), [simd.splat_i32(0); 4]);
            for (integers, line_index) in integers.iter_mut().zip(4 * page_index..) {
                let weights = simd.load_f32(&scratch.scores[index].as_flattened()[line_index].0);
                let dither = simd.load_f32(&DITHER.as_flattened()[line_index].0);
                *integers = simd.round_to_i32(simd.fma_f32(weights, inverse_scale, dither));
            }
            let low_bytes = simd.interleave_to_i16(integers[0], integers[2]);
            let high_bytes = simd.interleave_to_i16(integers[1], integers[3]);
            target.0 = simd.to_array_i32(simd.or_i32(low_bytes, simd.shift_left_i32(high_bytes, 8)));
        }
    }
    TileStatistics {
        exponents,
        probability_sums,
        weight_scales: QueryLanes(simd.to_array_f32(scales)),
        bias_corrections: QueryLanes([0.0; LANE_COUNT]),
        self_products: QueryLanes([0.0; LANE_COUNT]),
    }
}

/// Converts `scratch.scores` to `scratch.weights`, which are zero past the `token_counts` of their query. Each pass runs
/// over all queries, which share its horizontal reduction.
#[inline(always)]
pub(super) fn compute_weights<S: Simd, const SIZE: usize, const BITS: usize, const IS_WINOGRAD: bool>(
    simd: S,
    token_counts: &[usize; SIZE],
    scratch: &mut TileScratch,
) -> TileStatistics<SIZE> {
    let zero = simd.splat_f32(0.0);
    let group_count = token_counts[SIZE - 1].div_ceil(GROUP_TOKEN_COUNT).min(SPAN_GROUP_COUNT);
    let exponents = compute_exponents(simd, token_counts, scratch);

    let (mut probability_sums, mut weight_sums, mut weight_maxima) = ([zero; SIZE], [zero; SIZE], [zero; SIZE]);
    for (index, &token_count) in token_counts.iter().enumerate() {
        let mut totals = LaneTotals::new(simd);
        let lines = scratch.scores[index][..group_count].as_flattened_mut();
        totals.convert_scores(
            simd,
            exponents.get_value(index),
            lines,
            scratch.value_scales.as_flattened(),
            token_count,
        );
        probability_sums[index] = totals.probability_sums;
        weight_maxima[index] = simd.cast_bits_to_f32(totals.weight_maxima);
        if BITS == 16 {
            weight_sums[index] = totals.weight_sums;
        }
    }

    let max_weights = simd.max_f32(reduce_tile::<S, SIZE, MAX>(simd, weight_maxima), simd.splat_f32(MIN_WEIGHT));
    let mut scales = simd.mul_f32(max_weights, simd.splat_f32(1.0 / f32::from(i16::MAX)));
    if BITS == 16 {
        let sums = reduce_tile::<S, SIZE, SUM>(simd, weight_sums);
        scales = simd.max_f32(simd.mul_f32(sums, simd.splat_f32(1.0 / WEIGHT_SUM_LIMIT)), scales);
    }
    let inverse_scales = QueryLanes::<SIZE>(simd.to_array_f32(simd.div_f32(simd.splat_f32(1.0), scales)));
    let probability_sums = QueryLanes(simd.to_array_f32(reduce_tile::<S, SIZE, SUM>(simd, probability_sums)));

    let negated_biases = simd.splat_i32(bytemuck::cast([-get_storage_bias(BITS) as i16; 2]));
    let (mut corrections, mut products) = ([zero; SIZE], [zero; SIZE]);
    for (group_index, targets) in scratch.weights.as_chunks_mut::<SIZE>().0[..group_count].iter_mut().enumerate() {
        for (index, target) in targets.iter_mut().enumerate() {
            let (inverse_scale, [low, high]) =
                (simd.splat_f32(inverse_scales.get_value(index)), &scratch.scores[index][group_index]);
            let integers = simd.interleave_to_i16(
                simd.round_to_i32(simd.mul_f32(simd.load_f32(&low.0), inverse_scale)),
                simd.round_to_i32(simd.mul_f32(simd.load_f32(&high.0), inverse_scale)),
            );
            target.0 = simd.to_array_i32(integers);
            if BITS != 16 {
                let sums = simd.dot_i16(simd.to_bits(corrections[index]), integers, negated_biases);
                corrections[index] = simd.cast_bits_to_f32(sums);
            }
            if IS_WINOGRAD {
                products[index] =
                    simd.cast_bits_to_f32(add_self_products(simd, simd.to_bits(products[index]), integers));
            }
        }
    }
    TileStatistics {
        exponents,
        probability_sums,
        weight_scales: QueryLanes(simd.to_array_f32(scales)),
        bias_corrections: QueryLanes(simd.to_array_f32(reduce_tile::<S, SIZE, INTEGER_SUM>(simd, corrections))),
        self_products: QueryLanes(simd.to_array_f32(reduce_tile::<S, SIZE, INTEGER_SUM>(simd, products))),
    }
}

/// Returns the lane-wise maxima of the scores of each query.
#[inline(always)]
fn find_max_scores<S: Simd, const SIZE: usize>(
    simd: S,
    token_counts: &[usize; SIZE],
    scores: &[SpanLines; MAX_TILE_SIZE],
) -> [S::F32; SIZE] {
    let mut maxima = [simd.splat_f32(f32::NEG_INFINITY); SIZE];
    let full_group_count = token_counts[0].min(SPAN_TOKEN_COUNT) / GROUP_TOKEN_COUNT;
    for group_index in 0..full_group_count {
        for (maxima, scores) in maxima.iter_mut().zip(scores) {
            let [low, high] = &scores[group_index];
            *maxima = simd.max_f32(simd.max_f32(*maxima, simd.load_f32(&low.0)), simd.load_f32(&high.0));
        }
    }
    for line_index in 2 * full_group_count..token_counts[SIZE - 1].min(SPAN_TOKEN_COUNT).div_ceil(LANE_COUNT) {
        for ((maxima, scores), &token_count) in maxima.iter_mut().zip(scores).zip(token_counts) {
            let line = simd.load_f32(&scores.as_flattened()[line_index].0);
            *maxima = simd.max_f32(*maxima, mask_line(simd, line, line_index, token_count, f32::NEG_INFINITY));
        }
    }
    maxima
}

/// Replaces the lanes past `token_count` with `padding` in `vector`, line `line_index` of a span.
#[inline(always)]
fn mask_line<S: Simd>(simd: S, vector: S::F32, line_index: usize, token_count: usize, padding: f32) -> S::F32 {
    let lane_count = simd.convert_to_f32(simd.splat_i32(token_count as i32 - (line_index * LANE_COUNT) as i32));
    simd.select_less_f32(simd.load_f32(&LANE_INDEXES), lane_count, vector, simd.splat_f32(padding))
}

/// Lane-wise statistics of the softmax of one query.
struct LaneTotals<S: Simd> {
    probability_sums: S::F32,
    weight_sums: S::F32,
    /// Non-negative floats order like their bits.
    weight_maxima: S::I32,
}

impl<S: Simd> LaneTotals<S> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        let zero = simd.splat_f32(0.0);
        Self { probability_sums: zero, weight_sums: zero, weight_maxima: simd.splat_i32(0) }
    }

    /// Replaces the first `token_count` scores in `lines`, whose count is even, with weights, and the others with zero.
    #[inline(always)]
    fn convert_scores(
        &mut self,
        simd: S,
        exponent: f32,
        lines: &mut [Line],
        value_scales: &[Line],
        token_count: usize,
    ) {
        let (full_line_count, mut start) = (token_count / LANE_COUNT, 0);
        while S::REGISTER_COUNT >= 32 && start + 8 <= full_line_count {
            self.convert_lines::<8>(simd, exponent, lines, value_scales, start, None);
            start += 8;
        }
        while start + 2 <= full_line_count {
            self.convert_lines::<2>(simd, exponent, lines, value_scales, start, None);
            start += 2;
        }
        while start < lines.len() {
            self.convert_lines::<2>(simd, exponent, lines, value_scales, start, Some(token_count));
            start += 2;
        }
    }

    /// Converts `lines[start..start + COUNT]`. `token_count` is `None` if all of their lanes have a token.
    #[inline(always)]
    fn convert_lines<const COUNT: usize>(
        &mut self,
        simd: S,
        exponent: f32,
        lines: &mut [Line],
        value_scales: &[Line],
        start: usize,
        token_count: Option<usize>,
    ) {
        let lines = lines[start..].first_chunk_mut::<COUNT>().expect("the lines are within the span");
        let value_scales = &value_scales[start..][..COUNT];
        for (index, mut probabilities) in compute_probabilities(simd, lines, exponent).into_iter().enumerate() {
            let mut weights = simd.mul_f32(probabilities, simd.load_f32(&value_scales[index].0));
            if let Some(token_count) = token_count {
                probabilities = mask_line(simd, probabilities, start + index, token_count, 0.0);
                weights = mask_line(simd, weights, start + index, token_count, 0.0);
            }
            self.probability_sums = simd.add_f32(self.probability_sums, probabilities);
            self.weight_sums = simd.add_f32(self.weight_sums, weights);
            self.weight_maxima = simd.max_i32(self.weight_maxima, simd.to_bits(weights));
            lines[index].0 = simd.to_array_f32(weights);
        }
    }
}

/// Returns 2^max(score - exponent, -64) for scores of at most `exponent`, and NaN for NaN. Each operation runs over all
/// `COUNT` lines, which keeps independent instructions within the scheduler's window.
#[inline(always)]
fn compute_probabilities<S: Simd, const COUNT: usize>(
    simd: S,
    scores: &[Line; COUNT],
    exponent: f32,
) -> [S::F32; COUNT] {
    let [mut fractions, mut powers] = [[simd.splat_f32(0.0); COUNT]; 2];
    for (fraction, line) in fractions.iter_mut().zip(scores) {
        // Unlike a subtraction, the addition takes the score as a memory operand.
        let difference = simd.add_f32(simd.splat_f32(0.0 - exponent), simd.load_f32(&line.0));
        *fraction = simd.max_f32(simd.splat_f32(MIN_EXPONENT), difference);
    }
    for (fraction, power) in fractions.iter_mut().zip(&mut powers) {
        (*fraction, *power) = simd.split_exponent(*fraction);
    }
    let mut results = [simd.splat_f32(EXP2_COEFFICIENTS[0]); COUNT];
    for &coefficient in &EXP2_COEFFICIENTS[1..] {
        for (result, &fraction) in results.iter_mut().zip(&fractions) {
            *result = simd.fma_f32(*result, fraction, simd.splat_f32(coefficient));
        }
    }
    for (result, &power) in results.iter_mut().zip(&powers) {
        *result = simd.scale_by_power(*result, power);
    }
    results
}
