//! The indexer of sparse attention: scores every token of a row's context, and selects the best.

use std::ops::Range;

use bytemuck::Zeroable;
use caldera_system::{SharedSlice, ThreadPool};

use super::super::cache::PageMap;
use super::super::{KvCache, Line, PAGE_TOKEN_COUNT};
use super::batch::{TokenBatch, TokenSequence};
use super::candidates::{CandidateBlocks, CandidateUse};
use super::format::{PageLayout, UNIT_BYTE_COUNT};
use super::heads::{HeadSource, Integers};
use super::run_jobs;
use crate::checksum::{MismatchFlag, read_word};
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd, VECTOR_BYTE_COUNT};

/// The heads whose products share the loads of the keys.
const TILE_HEAD_COUNT: usize = 4;
const PAGE_LINE_COUNT: usize = PAGE_TOKEN_COUNT / LANE_COUNT;
/// A job scores this many pages for up to this many rows of one sequence, which share the reads from memory.
const JOB_PAGE_COUNT: usize = 16;
const JOB_ROW_COUNT: usize = 16;
/// The rows are scored in passes of about this many scores, which bounds the memory.
const PASS_SCORE_COUNT: usize = 4 << 20;
/// The threshold that prunes the candidates is estimated from one score in this many.
const SAMPLE_STRIDE: usize = 32;

/// The pools of tokens that each row attends to, besides its incomplete one. A row with at most `top_k` complete pools
/// attends to all tokens, and has no entries. Without pooled index keys, a pool is one token.
pub struct TokenSelections {
    top_k: usize,
    /// The base-2 logarithm of the tokens in a pool.
    pool_shift: u32,
    positions: Vec<u32>,
}

/// The token list of a row that has a selection.
#[derive(Clone, Copy)]
pub(super) struct RowSelection<'a> {
    pools: &'a [u32],
    pool_shift: u32,
    /// The row's position plus 1.
    context_length: usize,
}

impl RowSelection<'_> {
    #[inline(always)]
    pub(super) fn count_tokens(self) -> usize {
        (self.pools.len() << self.pool_shift) + self.context_length % (1 << self.pool_shift)
    }

    #[inline(always)]
    pub(super) fn get_position(self, entry: usize) -> usize {
        let incomplete_pool = self.context_length >> self.pool_shift;
        let pool = self.pools.get(entry >> self.pool_shift).map_or(incomplete_pool, |&pool| pool as usize);
        (pool << self.pool_shift) + entry % (1 << self.pool_shift)
    }
}

impl TokenSelections {
    pub fn new(top_k: usize) -> Self {
        Self::with_pools(top_k, 1)
    }

    /// Each row selects `top_k` pools of `pool_size` tokens, which is `TokenMajorShape::index_pool_size`.
    pub fn with_pools(top_k: usize, pool_size: usize) -> Self {
        Self { top_k, pool_shift: pool_size.ilog2(), positions: Vec::new() }
    }

    pub fn get_top_k(&self) -> usize {
        self.top_k
    }

    /// Invalidates the selections if the size differs from the previous one.
    pub fn set_pool_size(&mut self, pool_size: usize) {
        self.pool_shift = pool_size.ilog2();
    }

    #[inline(always)]
    pub(super) fn select_row(&self, row: usize, position: usize) -> RowSelection<'_> {
        RowSelection { pools: self.get_row(row), pool_shift: self.pool_shift, context_length: position + 1 }
    }

    /// Returns whether the row at `position` needs a selection.
    #[inline(always)]
    pub fn is_sparse(&self, position: usize) -> bool {
        (position + 1) >> self.pool_shift > self.top_k
    }

    /// Returns the `top_k` ascending pool indexes of `row`.
    #[inline(always)]
    pub fn get_row(&self, row: usize) -> &[u32] {
        &self.positions[row * self.top_k..][..self.top_k]
    }

    pub fn get_row_mut(&mut self, row: usize) -> &mut [u32] {
        self.positions.resize(self.positions.len().max((row + 1) * self.top_k), 0);
        &mut self.positions[row * self.top_k..][..self.top_k]
    }
}

#[derive(Clone, Copy)]
pub struct IndexQueries<'a> {
    pub queries: HeadSource<'a>,
    /// For each row, one head whose channels are the weights of the query heads. It has no norm and no rotation.
    pub weights: HeadSource<'a>,
    /// The rows to select for, in ascending order. Each needs a selection.
    pub rows: &'a [u32],
}

struct ScoredRow {
    row: usize,
    sequence_index: usize,
    /// The index keys that it scores.
    key_count: usize,
    first_line: usize,
}

/// The queries of one row.
#[derive(Default)]
struct PreparedQueries {
    /// Indexed `[head / 4][unit][head % 4]`. The heads are padded with zeros to a multiple of 4.
    units: Vec<[i32; TILE_HEAD_COUNT]>,
    /// For each head: the initial value of a dot product, which cancels the bias of the keys, and its factor.
    heads: Vec<(i32, f32)>,
}

#[derive(Default)]
struct SelectScratch {
    lines: Vec<Line>,
    integers: Vec<Integers>,
    units: Vec<i32>,
    candidates: Vec<u64>,
    partitioned: Vec<u64>,
    /// The scores of a row's blocks, or those of its candidates.
    scores: Vec<f32>,
}

#[derive(Default)]
pub(super) struct SelectBuffers {
    scratches: Vec<SelectScratch>,
    queries: Vec<PreparedQueries>,
    scores: Vec<Line>,
}

impl Kernels {
    /// Writes the `top_k` positions with the greatest `Σ weight * max(query · key, 0)` for each of `input.rows`. Of equal
    /// scores the earlier position wins. Reads the index keys of KV head 0, and sets the mismatch flag of `cache` if
    /// they are damaged.
    pub fn select_tokens(
        self,
        pool: &ThreadPool,
        batch: &mut TokenBatch,
        (cache, layer_index): (&KvCache, usize),
        input: IndexQueries,
        selections: &mut TokenSelections,
    ) {
        self.select_with_candidates(pool, batch, (cache, layer_index), input, (selections, CandidateUse::None));
    }

    /// Like `select_tokens`, in two levels.
    pub fn select_with_candidates(
        self,
        pool: &ThreadPool,
        batch: &mut TokenBatch,
        (cache, layer_index): (&KvCache, usize),
        input: IndexQueries,
        (selections, candidates): (&mut TokenSelections, CandidateUse),
    ) {
        let (mut chosen_blocks, restriction) = match candidates {
            CandidateUse::None => (None, None),
            CandidateUse::Choose(blocks) => (Some(blocks), None),
            CandidateUse::Restrict(blocks) => (None, Some(blocks)),
        };
        assert!(input.rows.is_sorted_by(|left, right| left < right), "rows must ascend");
        let pass = Pass {
            kernels: self,
            sequences: &batch.sequences,
            layout: cache.get_token_major_layout(layer_index),
            page_map: cache.get_page_map(layer_index),
            cache: cache.get_bytes(),
            mismatch_flag: cache.get_mismatch_flag(),
            input,
            restriction,
        };
        assert_eq!(1 << selections.pool_shift, pass.layout.shape.index_pool_size, "the pool sizes differ");
        let (mut rows, mut line_count) = (Vec::new(), 0);
        for (index, row) in input.rows.iter().map(|&row| row as usize).enumerate() {
            let sequence_index = batch.sequences.partition_point(|sequence| sequence.rows.end <= row);
            let position = batch.sequences[sequence_index].get_position(row);
            assert!(selections.is_sparse(position), "row {row} at position {position} attends to all tokens");
            let key_count = (position + 1) >> selections.pool_shift;
            rows.push(ScoredRow { row, sequence_index, key_count, first_line: line_count });
            line_count += key_count.next_multiple_of(pass.layout.count_index_keys()) / LANE_COUNT;
            if line_count * LANE_COUNT >= PASS_SCORE_COUNT || index + 1 == input.rows.len() {
                super::super::grow_lines(&mut batch.select_buffers.scores, line_count);
                pass.score_rows(pool, &rows, &mut batch.select_buffers);
                pass.select_rows(pool, &rows, &mut batch.select_buffers, selections, chosen_blocks.as_deref_mut());
                rows.clear();
                line_count = 0;
            }
        }
    }
}

struct Pass<'a> {
    kernels: Kernels,
    sequences: &'a [TokenSequence],
    layout: PageLayout,
    page_map: PageMap,
    cache: &'a [u8],
    mismatch_flag: &'a MismatchFlag,
    input: IndexQueries<'a>,
    restriction: Option<&'a CandidateBlocks>,
}

impl Pass<'_> {
    fn score_rows(
        &self,
        pool: &ThreadPool,
        rows: &[ScoredRow],
        SelectBuffers { scratches, queries, scores }: &mut SelectBuffers,
    ) {
        queries.resize_with(queries.len().max(rows.len()), PreparedQueries::default);
        let shared_queries = SharedSlice::new(queries);
        run_jobs(pool, scratches, rows.len(), |scratch, index| {
            // SAFETY: each job has its own index.
            let target = unsafe { &mut shared_queries.get_mut(index..index + 1)[0] };
            dispatch!(self.kernels, |simd| self.prepare_queries(simd, rows[index].row, scratch, target));
        });

        let (page_key_count, page_line_count) =
            (self.layout.count_index_keys(), self.layout.count_index_keys() / LANE_COUNT);
        let (mut jobs, mut first_index): (Vec<(Range<usize>, usize)>, _) = (Vec::new(), 0);
        let sequence_rows = rows.chunk_by(|left, right| left.sequence_index == right.sequence_index);
        for job_rows in sequence_rows.flat_map(|rows| rows.chunks(JOB_ROW_COUNT)) {
            let indexes = first_index..first_index + job_rows.len();
            let page_count = job_rows[job_rows.len() - 1].key_count.div_ceil(page_key_count);
            jobs.extend((0..page_count).step_by(JOB_PAGE_COUNT).map(|first_page| (indexes.clone(), first_page)));
            first_index = indexes.end;
        }
        let scores = SharedSlice::new(scores);
        run_jobs(pool, scratches, jobs.len(), |_, job_index| {
            let (indexes, first_page) = jobs[job_index].clone();
            let pages = &self.sequences[rows[indexes.start].sequence_index].pages;
            let get_keys = |page| &self.cache[self.page_map.get_range(0, page)][self.layout.get_index_range()];
            for (page_index, &page) in pages.iter().enumerate().skip(first_page).take(JOB_PAGE_COUNT) {
                let mut next_keys = pages.get(page_index + 1).map_or(&[][..], |&page| get_keys(page));
                let checksum = &self.cache[self.page_map.get_range(0, page)][self.layout.get_index_range().end..];
                caldera_system::prefetch_into_l1(checksum);
                let key_indexes = page_index * page_key_count..(page_index + 1) * page_key_count;
                let is_needed = |&index: &usize| {
                    let ScoredRow { row, key_count, .. } = rows[index];
                    let candidates = self.restriction.and_then(|blocks| blocks.select_row(row, key_count));
                    key_indexes.start < key_count
                        && candidates.is_none_or(|candidates| candidates.overlaps_keys(key_indexes.clone()))
                };
                let mut is_read = self.restriction.is_none();
                for index in indexes.clone().filter(is_needed) {
                    is_read = true;
                    let first_line = rows[index].first_line + page_index * page_line_count;
                    // SAFETY: each row has its own lines, and each of its pages belongs to one job.
                    let target = unsafe { scores.get_mut(first_line..first_line + page_line_count) };
                    let (keys, queries) = ([get_keys(page), std::mem::take(&mut next_keys)], &queries[index]);
                    match self.layout.index_key.is_wide {
                        true => dispatch!(self.kernels, |simd| score_page::<_, true>(simd, queries, keys, target)),
                        false => dispatch!(self.kernels, |simd| score_page::<_, false>(simd, queries, keys, target)),
                    }
                }
                self.mismatch_flag
                    .record_check(!is_read || self.kernels.compute_checksum(get_keys(page)) == read_word(checksum));
            }
        });
    }

    #[inline(always)]
    fn prepare_queries<S: Simd>(&self, simd: S, row: usize, scratch: &mut SelectScratch, target: &mut PreparedQueries) {
        let (IndexQueries { queries, weights, .. }, format) = (self.input, self.layout.index_key);
        let head_count = weights.size;
        let unit_count = format.get_byte_count() / UNIT_BYTE_COUNT;
        scratch.integers.resize(format.block_count, Integers::zeroed());
        scratch.units.resize(unit_count, 0);
        target.units.clear();
        target.units.resize(head_count.div_ceil(TILE_HEAD_COUNT) * unit_count, [0; TILE_HEAD_COUNT]);
        target.heads.clear();
        for (head, weight) in weights.values[row * weights.row_stride..][..head_count].iter().enumerate() {
            let scale = queries.quantize_head(simd, [row, head], format, &mut scratch.lines, &mut scratch.integers);
            format.encode_integers(&scratch.integers, bytemuck::cast_slice_mut(&mut scratch.units));
            for (units, &unit) in target.units[head / TILE_HEAD_COUNT * unit_count..].iter_mut().zip(&scratch.units) {
                units[head % TILE_HEAD_COUNT] = unit;
            }
            let sum: i32 =
                bytemuck::cast_slice::<_, i16>(&scratch.integers).iter().map(|&value| i32::from(value)).sum();
            target.heads.push((if format.is_wide { 0 } else { -S::DOT_OFFSET * sum }, weight * scale));
        }
        target.heads.resize(head_count.next_multiple_of(TILE_HEAD_COUNT), (0, 0.0));
    }

    fn select_rows(
        &self,
        pool: &ThreadPool,
        rows: &[ScoredRow],
        buffers: &mut SelectBuffers,
        selections: &mut TokenSelections,
        chosen_blocks: Option<&mut CandidateBlocks>,
    ) {
        let (top_k, scores) = (selections.top_k, &buffers.scores);
        let chosen_blocks = chosen_blocks.map(|CandidateBlocks { shape, blocks }| {
            let ends =
                rows.iter().filter_map(|row| shape.locate_row(row.row, row.key_count)).map(|indexes| indexes.end);
            blocks.resize(ends.fold(blocks.len(), usize::max), 0);
            (*shape, SharedSlice::new(blocks))
        });
        // Choosing the blocks of a row is a job of its own.
        let row_job_count = 1 + usize::from(chosen_blocks.is_some());
        selections.get_row_mut(rows[rows.len() - 1].row);
        let positions = SharedSlice::new(&mut selections.positions);
        run_jobs(pool, &mut buffers.scratches, rows.len() * row_job_count, |scratch, job_index| {
            let ScoredRow { row, key_count, first_line, .. } = rows[job_index / row_job_count];
            let SelectScratch { candidates, partitioned, scores: other_scores, .. } = scratch;
            let (scores, buffers) =
                (&bytemuck::cast_slice(&scores[first_line..])[..key_count], [candidates, partitioned]);
            if let Some((shape, blocks)) = chosen_blocks.as_ref().filter(|_| job_index % row_job_count == 1) {
                let Some(indexes) = shape.locate_row(row, key_count) else { return };
                shape.score_blocks(scores, other_scores);
                // SAFETY: the rows are distinct.
                return select_top_positions(other_scores, buffers, unsafe { blocks.get_mut(indexes) });
            }
            // SAFETY: the rows are distinct.
            let target = unsafe { positions.get_mut(row * top_k..(row + 1) * top_k) };
            let Some(candidates) = self.restriction.and_then(|blocks| blocks.select_row(row, key_count)) else {
                return select_top_positions(scores, buffers, target);
            };
            candidates.gather_scores(scores, other_scores);
            select_top_positions(other_scores, buffers, target);
            target.iter_mut().for_each(|index| *index = candidates.get_key_index(*index));
        });
    }
}

/// Writes the scores of the `keys` of a page to the lines of `target`, and prefetches `next_keys`.
#[inline(always)]
fn score_page<S: Simd, const IS_WIDE: bool>(
    simd: S,
    queries: &PreparedQueries,
    [keys, next_keys]: [&[u8]; 2],
    target: &mut [Line],
) {
    if const { S::REGISTER_COUNT >= 32 } && target.len() == PAGE_LINE_COUNT {
        return score_lines::<S, IS_WIDE, PAGE_LINE_COUNT>(simd, queries, [keys, next_keys], 0, target);
    }
    if const { S::REGISTER_COUNT >= 32 } && target.len() == 2 {
        return score_lines::<S, IS_WIDE, 2>(simd, queries, [keys, next_keys], 0, target);
    }
    for line_index in 0..target.len() {
        let next_keys = if line_index == 0 { next_keys } else { &[] };
        score_lines::<S, IS_WIDE, 1>(simd, queries, [keys, next_keys], line_index, target);
    }
}

/// Scores `COUNT` times 16 tokens, from line `first_line` of the page on.
#[inline(always)]
fn score_lines<S: Simd, const IS_WIDE: bool, const COUNT: usize>(
    simd: S,
    queries: &PreparedQueries,
    [keys, next_keys]: [&[u8]; 2],
    first_line: usize,
    target: &mut [Line],
) {
    let (scales, keys) = keys.split_at(size_of_val(target));
    let keys = keys.as_chunks::<VECTOR_BYTE_COUNT>().0;
    let (unit_count, tile_heads) =
        (keys.len() >> target.len().trailing_zeros(), queries.heads.as_chunks::<TILE_HEAD_COUNT>().0);
    let mut line_keys = [&keys[..unit_count]; COUNT];
    for (index, line_keys) in line_keys.iter_mut().enumerate() {
        *line_keys = &keys[(first_line + index) * unit_count..][..unit_count];
    }
    let mut next_parts = next_keys.chunks(next_keys.len().div_ceil(tile_heads.len()).max(1));
    let mut totals = [simd.splat_f32(0.0); COUNT];
    for (tile_index, heads) in tile_heads.iter().enumerate() {
        caldera_system::prefetch_into_l1(next_parts.next().unwrap_or_default());
        let mut dots = [[simd.splat_i32(0); COUNT]; TILE_HEAD_COUNT];
        for (dots, &(correction, _)) in dots.iter_mut().zip(heads) {
            *dots = [simd.splat_i32(correction); COUNT];
        }
        for (unit_index, units) in queries.units[tile_index * unit_count..][..unit_count].iter().enumerate() {
            for index in 0..COUNT {
                let key = simd.load_bytes(&line_keys[index][unit_index]);
                for head in 0..TILE_HEAD_COUNT {
                    let (dot, query) = (dots[head][index], simd.splat_i32(units[head]));
                    dots[head][index] =
                        if IS_WIDE { simd.dot_i16(dot, key, query) } else { simd.dot_offset_i8(dot, key, query) };
                }
            }
        }
        for head in 0..TILE_HEAD_COUNT {
            for index in 0..COUNT {
                let positive = simd.convert_to_f32(simd.max_i32(dots[head][index], simd.splat_i32(0)));
                totals[index] = simd.fma_f32(positive, simd.splat_f32(heads[head].1), totals[index]);
            }
        }
    }
    for (line_index, total) in (first_line..).zip(totals) {
        let scales = simd.cast_bits_to_f32(simd.load_bytes(&scales[line_index * VECTOR_BYTE_COUNT..]));
        // The addition makes a zero positive, and the maximum replaces NaN, so equal scores have equal bits.
        let scores = simd.add_f32(simd.mul_f32(total, scales), simd.splat_f32(0.0));
        target[line_index].0 = simd.to_array_f32(simd.max_f32(scores, simd.splat_f32(f32::NEG_INFINITY)));
    }
}

/// Returns an integer that is greater for a greater score and, among equal scores, for an earlier position.
#[inline(always)]
fn compute_rank_key(score: f32, position: usize) -> u64 {
    let bits = score.to_bits();
    u64::from(bits ^ ((bits as i32 >> 31) as u32 | 1 << 31)) << 32 | u64::from(!(position as u32))
}

/// Fills `target` with the positions of the greatest `scores`, in ascending order.
fn select_top_positions(scores: &[f32], [candidates, partitioned]: [&mut Vec<u64>; 2], target: &mut [u32]) {
    let find_nth_greatest = |keys: &mut [u64], index: usize| *keys.select_nth_unstable(keys.len() - 1 - index).1;
    // About 4 standard deviations more samples than the selection is expected to contain.
    let expected_count = target.len() / SAMPLE_STRIDE;
    let sample_index = expected_count + 4 * expected_count.isqrt() + 4;
    partitioned.clear();
    let samples = scores.iter().enumerate().step_by(SAMPLE_STRIDE);
    partitioned.extend(samples.map(|(position, &score)| compute_rank_key(score, position)));
    let estimate = match sample_index < partitioned.len() {
        true => scores[!(find_nth_greatest(partitioned, sample_index) as u32) as usize],
        false => f32::NEG_INFINITY,
    };
    candidates.resize(candidates.len().max(scores.len()), 0);
    // If the estimate leaves too few candidates, all positions become candidates.
    for threshold in [estimate, f32::NEG_INFINITY] {
        let mut count = 0;
        for (position, &score) in scores.iter().enumerate() {
            candidates[count] = position as u64;
            count += usize::from(score >= threshold);
        }
        if count >= target.len() {
            let candidates = &mut candidates[..count];
            candidates.iter_mut().for_each(|entry| *entry = compute_rank_key(scores[*entry as usize], *entry as usize));
            partitioned.clear();
            partitioned.extend_from_slice(candidates);
            let least_key = find_nth_greatest(partitioned, target.len() - 1);
            let selected = candidates.iter().filter(|&&key| key >= least_key);
            return target.iter_mut().zip(selected).for_each(|(position, &key)| *position = !(key as u32));
        }
    }
}
