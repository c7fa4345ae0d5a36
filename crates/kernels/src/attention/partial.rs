//! Partial results of one query, and their merge.
//!
//! A partial result is `padded_size / 16` lines of unnormalized output, followed by one line that holds the exponent
//! (the ceiling of the greatest base-2 score) and the softmax sum. If the exponent is not finite, the sum is NaN.
//!
//! The spans of a *run* merge from left to right, and so do the runs. While a query is unfinished, its *state* is the result of
//! its last run so far, and its *total* that of all earlier runs.

use super::Line;
use super::format::{GroupLayout, KvType};
use super::schedule::Query;
use super::softmax::{QueryLanes, TileStatistics};
use super::span::unroll;
use crate::simd::{LANE_COUNT, Simd};
use crate::vector_math::ROUNDING_BIAS;

pub(super) const EXPONENT_LANE: usize = 0;
pub(super) const SUM_LANE: usize = 1;
/// Base-2 exponents are clamped to this value, so that probabilities are never subnormal.
pub(super) const MIN_EXPONENT: f32 = -64.0;

#[inline(always)]
pub(super) fn get_partial_line_count(layout: &GroupLayout) -> usize {
    layout.padded_size / LANE_COUNT + 1
}

/// Returns the spans of a run, a power of two. A thread merges a run without the results before it, so short runs leave few
/// partial results for other threads. The bits of the other types depend on their single run.
#[inline(always)]
pub(super) fn get_run_length(layout: &GroupLayout) -> usize {
    if layout.kv_type == KvType::All8 { 8 } else { 1 << 30 }
}

/// Returns the first span of the run that contains `span_index`.
#[inline(always)]
pub(super) fn get_run_start(layout: &GroupLayout, span_index: usize) -> usize {
    span_index & !(get_run_length(layout) - 1)
}

/// The results of the same queries.
pub(super) struct QueryResults<'a> {
    pub(super) layout: &'a GroupLayout,
    pub(super) states: &'a mut [Line],
    pub(super) totals: &'a mut [Line],
}

impl QueryResults<'_> {
    /// Returns whether the result of `span_index` merges into the states. Otherwise it starts a run, and replaces them.
    #[inline(always)]
    pub(super) fn begin_span<S: Simd>(&mut self, simd: S, span_index: usize) -> bool {
        let is_in_run = get_run_start(self.layout, span_index) < span_index;
        if span_index == get_run_length(self.layout) {
            self.totals.copy_from_slice(self.states);
        } else if !is_in_run && span_index > 0 {
            merge_partials(simd, get_partial_line_count(self.layout), self.totals, self.states);
        }
        is_in_run
    }

    /// `partials` are the results of `span_index`, or of the first spans of the run that it starts.
    #[inline(always)]
    pub(super) fn add_partials<S: Simd>(&mut self, simd: S, span_index: usize, partials: &[Line]) {
        match self.begin_span(simd, span_index) {
            true => merge_partials(simd, get_partial_line_count(self.layout), self.states, partials),
            false => self.states.copy_from_slice(partials),
        }
    }

    /// Replaces the states with the results of all spans of `queries`.
    #[inline(always)]
    pub(super) fn finish_queries<S: Simd>(&mut self, simd: S, queries: &[Query]) {
        let line_count = get_partial_line_count(self.layout);
        let first_line =
            queries.partition_point(|query| query.count_spans() <= get_run_length(self.layout)) * line_count;
        merge_partials(simd, line_count, &mut self.totals[first_line..], &self.states[first_line..]);
        self.states[first_line..].copy_from_slice(&self.totals[first_line..]);
    }
}

/// Writes the partial results of a tile of `SIZE` queries, or merges them into earlier ones.
pub(super) struct TileOutput<'a, const SIZE: usize> {
    lines: &'a mut [Line],
    line_count: usize,
    weight_scales: QueryLanes<SIZE>,
    /// Those of the earlier and of the new results, if `is_merged`.
    factors: [QueryLanes<SIZE>; 2],
    is_merged: bool,
}

impl<'a, const SIZE: usize> TileOutput<'a, SIZE> {
    /// Writes the exponents and the softmax sums.
    #[inline(always)]
    pub(super) fn new<S: Simd>(
        simd: S,
        layout: &GroupLayout,
        statistics: &TileStatistics<SIZE>,
        lines: &'a mut [Line],
        is_merged: bool,
    ) -> Self {
        let line_count = get_partial_line_count(layout);
        let (mut exponents, mut sums) = (statistics.exponents, statistics.probability_sums);
        let mut factors = [QueryLanes([0.0; LANE_COUNT]); 2];
        if is_merged {
            let (mut old_exponents, mut old_sums) = (exponents, sums);
            for index in 0..SIZE {
                let Line(lanes) = &lines[(index + 1) * line_count - 1];
                old_exponents.set_value(index, lanes[EXPONENT_LANE]);
                old_sums.set_value(index, lanes[SUM_LANE]);
            }
            let [exponent, sum, old_factor, factor] = merge_statistics(
                simd,
                [simd.load_f32(&old_exponents.0), simd.load_f32(&exponents.0)],
                [simd.load_f32(&old_sums.0), simd.load_f32(&sums.0)],
            );
            (exponents.0, sums.0) = (simd.to_array_f32(exponent), simd.to_array_f32(sum));
            factors = [QueryLanes(simd.to_array_f32(old_factor)), QueryLanes(simd.to_array_f32(factor))];
        }
        for index in 0..SIZE {
            let Line(lanes) = &mut lines[(index + 1) * line_count - 1];
            (lanes[EXPONENT_LANE], lanes[SUM_LANE]) = (exponents.get_value(index), sums.get_value(index));
        }
        // Broadcasts from memory are cheaper than the shuffles and spills that the compiler would otherwise hoist.
        std::hint::black_box(Self { lines, line_count, weight_scales: statistics.weight_scales, factors, is_merged })
    }

    /// `sums[i][..count]` are the integer sums of query `i`, for its lines from `first_line` on.
    #[inline(always)]
    pub(super) fn write_sums<S: Simd, const COLUMN_COUNT: usize>(
        &mut self,
        simd: S,
        sums: &[[S::I32; COLUMN_COUNT]; SIZE],
        first_line: usize,
        count: usize,
    ) {
        // One branch for all queries.
        unroll!(IS_MERGED in [0, 1] {
            if IS_MERGED == usize::from(self.is_merged) {
                let mut lines = &mut self.lines[first_line..];
                unroll!(QUERY in [0, 1, 2, 3, 4, 5, 6, 7] {
                    if let Some(sums) = sums.get(QUERY) {
                        lines = &mut lines[if QUERY == 0 { 0 } else { self.line_count }..];
                        let scale = simd.splat_f32(self.weight_scales.get_value(QUERY));
                        let [old_factor, factor] = [self.factors[0].get_value(QUERY), self.factors[1].get_value(QUERY)];
                        for (line, &sum) in lines[..count].iter_mut().zip(sums) {
                            let mut output = simd.mul_f32(simd.convert_to_f32(sum), scale);
                            if IS_MERGED == 1 {
                                let old_output = simd.mul_f32(simd.load_f32(&line.0), simd.splat_f32(old_factor));
                                output = simd.fma_f32(output, simd.splat_f32(factor), old_output);
                            }
                            line.0 = simd.to_array_f32(output);
                        }
                    }
                });
            }
        });
    }
}

/// Returns the merged exponent and softmax sum, and the factors of the two results.
#[inline(always)]
fn merge_statistics<S: Simd>(simd: S, [own, next]: [S::F32; 2], [own_sum, next_sum]: [S::F32; 2]) -> [S::F32; 4] {
    let exponent = simd.max_f32(own, next);
    let (factor, next_factor) = (compute_factor(simd, own, exponent), compute_factor(simd, next, exponent));
    [exponent, simd.fma_f32(next_sum, next_factor, simd.mul_f32(own_sum, factor)), factor, next_factor]
}

/// Returns 2^max(own - exponent, -64) for integers with `own <= exponent`.
#[inline(always)]
fn compute_factor<S: Simd>(simd: S, own: S::F32, exponent: S::F32) -> S::F32 {
    let difference = simd.max_f32(simd.sub_f32(own, exponent), simd.splat_f32(MIN_EXPONENT));
    let biased = simd.add_f32(difference, simd.splat_f32(ROUNDING_BIAS + 127.0));
    simd.cast_bits_to_f32(simd.shift_left_i32(simd.to_bits(biased), 23))
}

/// Merges `partials`, the results of the next span, into `states`, the results of all earlier spans. Each result has
/// `line_count` lines.
#[inline(always)]
pub(super) fn merge_partials<S: Simd>(simd: S, line_count: usize, mut states: &mut [Line], mut partials: &[Line]) {
    while let Some(partial) = partials.split_off(..line_count) {
        let state = states.split_off_mut(..line_count).expect("each partial result has a state");
        let (Line(statistics), outputs) = state.split_last_mut().expect("a partial result has statistics");
        let Line(next_statistics) = &partial[outputs.len()];
        let [exponent, sum, factor, next_factor] = merge_statistics(
            simd,
            [simd.splat_f32(statistics[EXPONENT_LANE]), simd.splat_f32(next_statistics[EXPONENT_LANE])],
            [simd.splat_f32(statistics[SUM_LANE]), simd.splat_f32(next_statistics[SUM_LANE])],
        );
        statistics[SUM_LANE] = simd.to_array_f32(sum)[0];
        statistics[EXPONENT_LANE] = simd.to_array_f32(exponent)[0];
        for (output_pair, next_pair) in outputs.as_chunks_mut::<2>().0.iter_mut().zip(partial.as_chunks::<2>().0) {
            for (output, next) in output_pair.iter_mut().zip(next_pair) {
                let scaled = simd.mul_f32(simd.load_f32(&output.0), factor);
                output.0 = simd.to_array_f32(simd.fma_f32(simd.load_f32(&next.0), next_factor, scaled));
            }
        }
    }
}

/// Writes the output of `state`, divided by its softmax sum and by `divisor`, to `outputs`.
#[inline(always)]
pub(super) fn normalize_partial<S: Simd>(simd: S, state: &[Line], divisor: f32, outputs: &mut [Line]) {
    let factor = simd.splat_f32(1.0 / (state[outputs.len()].0[SUM_LANE] * divisor));
    for (output, line) in outputs.iter_mut().zip(state) {
        output.0 = simd.to_array_f32(simd.mul_f32(simd.load_f32(&line.0), factor));
    }
}
