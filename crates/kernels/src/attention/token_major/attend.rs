//! Splits attention into jobs, and merges their results.
//!
//! The tokens of a query form a list: its selected positions, or else all positions up to its own. Each 64 entries of
//! the list are a span. Span `j` belongs to stripe `j % 32`. A stripe adds its spans in order, and the stripes merge in a
//! fixed tree: `s` and `s + 16`, then distances 8, 4, 2 and 1. For any power of two `P`, the stripes that are equal
//! modulo `P` form a subtree, so `P` threads or machines can share a query without changing a bit.

use std::ops::Range;

use bytemuck::Zeroable;
use caldera_system::{SharedSlice, ThreadPool};

use super::super::cache::PageMap;
use super::super::head::{get_hadamard_order, transform_hadamard};
use super::super::{KvCache, Line, PAGE_TOKEN_COUNT, grow_lines};
use super::batch::{TokenBatch, TokenSequence};
use super::format::{PageLayout, VectorFormat};
use super::heads::{HeadLayout, HeadSource, Integers};
use super::run_jobs;
use super::scores::interleave_queries;
use super::select::{RowSelection, TokenSelections};
use super::span::{
    BlockQueries, MAX_QUERY_COUNT, SpanKernel, SpanScratch, clear_state, compute_output_factor, merge_state,
};
use super::tokens::{SPAN_LENGTH, Span, TILE_SIZE};
use crate::activations::{ActivationWriter, Activations, BLOCK_WIDTH};
use crate::checksum::MismatchFlag;
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::Simd;

/// Part of the numerics specification.
const STRIPE_COUNT: usize = 32;
/// Blocks are split until each thread has about this many jobs, but no job gets fewer than this many spans.
const JOBS_PER_THREAD: usize = 6;
const MIN_JOB_SPAN_COUNT: usize = 2;

/// Which of the positions up to its own a query attends to.
#[derive(Clone, Copy)]
pub enum AttendedTokens<'a> {
    All,
    /// This many of the latest, including its own.
    Window(usize),
    Selected(&'a TokenSelections),
    /// The tokens of a window, followed by the selected entries of a `KvLayer::PooledEntries` whose records have the same
    /// format. A row without a selection attends to the entries of all complete pools.
    WindowAndEntries {
        window_length: usize,
        layer_index: usize,
        selections: &'a TokenSelections,
    },
}

/// All head indexes are local to the rank.
#[derive(Clone, Copy)]
pub struct TokenQueries<'a> {
    /// Multiplied by the keys.
    pub key_queries: HeadSource<'a>,
    /// Multiplied by the values. Required if those are part of the keys. If it has a rotation, so have the values, and
    /// the output gets the inverse.
    pub value_queries: Option<HeadSource<'a>>,
    /// For each query head, the head of `TokenInput::keys` that it reads.
    pub stored_heads: &'a [usize],
    /// Multiplies the dot product of a query and a key.
    pub score_scale: f32,
    pub tokens: AttendedTokens<'a>,
    /// For each query head, a score that takes part in the softmax without a value.
    pub sinks: Option<&'a [f32]>,
    pub output_scale: f32,
    pub output_layout: HeadLayout,
}

/// The token list of one row with `AttendedTokens::WindowAndEntries`.
struct MergedList<'a> {
    window: Range<usize>,
    entry_count: usize,
    /// `None` for all entries below `entry_count`.
    selection: Option<&'a [u32]>,
}

/// Queries that read the same tokens of one stored head: each of `heads` of each of `rows`.
struct Block {
    sequence_index: usize,
    rows: Range<usize>,
    heads: Range<usize>,
    /// The entries of the token list that any of the queries attends to.
    entries: Range<usize>,
    /// The number of jobs, a power of two.
    part_count: usize,
    /// If there are several jobs, their states start at this line of `AttendBuffers::partials`.
    first_line: usize,
}

impl Block {
    #[inline(always)]
    fn count_queries(&self) -> usize {
        self.rows.len() * self.heads.len()
    }

    /// Returns the row and the head.
    #[inline(always)]
    fn get_query(&self, index: usize) -> [usize; 2] {
        [self.rows.start + index / self.heads.len(), self.heads.start + index % self.heads.len()]
    }

    #[inline(always)]
    fn get_spans(&self) -> Range<usize> {
        self.entries.start / SPAN_LENGTH..self.entries.end.div_ceil(SPAN_LENGTH)
    }

    fn estimate_cost(&self) -> usize {
        self.get_spans().len() * self.count_queries().next_multiple_of(TILE_SIZE)
    }
}

struct AttendScratch {
    queries: BlockQueries,
    lines: Vec<Line>,
    integers: Vec<Integers>,
    span: Box<SpanScratch>,
    /// The leaf of the merge tree and the index of each span of a job, in the order of their computation.
    span_order: Vec<(usize, usize)>,
    /// The states of the subtrees that are not complete yet, each with the last leaf that it contains.
    stack: Vec<(usize, Vec<Line>)>,
    unused_states: Vec<Vec<Line>>,
}

impl Default for AttendScratch {
    fn default() -> Self {
        Self {
            queries: BlockQueries::default(),
            lines: Vec::new(),
            integers: Vec::new(),
            span: Box::new(SpanScratch::zeroed()),
            span_order: Vec::new(),
            stack: Vec::new(),
            unused_states: Vec::new(),
        }
    }
}

#[derive(Default)]
pub(super) struct AttendBuffers {
    scratches: Vec<AttendScratch>,
    partials: Vec<Line>,
}

struct Call<'a> {
    sequences: &'a [TokenSequence],
    layout: PageLayout,
    page_map: PageMap,
    /// For `AttendedTokens::WindowAndEntries`.
    entries: Option<(PageLayout, PageMap)>,
    cache: &'a [u8],
    mismatch_flag: &'a MismatchFlag,
    input: TokenQueries<'a>,
    /// The lines of the state of one query.
    line_count: usize,
    output: ActivationWriter<'a>,
}

impl Kernels {
    /// Attends with the query rows and heads of `batch`, and leaves the other heads of `output` unchanged. A non-finite
    /// key or value makes the outputs that attend to it NaN. Sets the mismatch flag of `cache` if it reads damaged KV.
    pub fn attend_tokens(
        self,
        pool: &ThreadPool,
        batch: &mut TokenBatch,
        (cache, layer_index): (&KvCache, usize),
        input: TokenQueries,
        output: &mut Activations,
    ) {
        let layout = cache.get_token_major_layout(layer_index);
        assert_eq!(input.value_queries.is_some(), layout.shape.is_value_in_key, "wrong value_queries for {layout:?}");
        let line_count = 2 * layout.value.block_count + 1;
        let (page_map, sequences, output) = (cache.get_page_map(layer_index), &batch.sequences, output.get_writer());
        let entries = match input.tokens {
            AttendedTokens::WindowAndEntries { layer_index, .. } => {
                let entry_layout = cache.get_token_major_layout(layer_index);
                assert!(
                    entry_layout.has_pooled_entries
                        && [entry_layout.key, entry_layout.value] == [layout.key, layout.value],
                    "the entries of {entry_layout:?} do not fit {layout:?}"
                );
                Some((entry_layout, cache.get_page_map(layer_index)))
            }
            _ => None,
        };
        let call = Call {
            entries,
            sequences,
            layout,
            page_map,
            cache: cache.get_bytes(),
            mismatch_flag: cache.get_mismatch_flag(),
            input,
            line_count,
            output,
        };

        let mut blocks = call.list_blocks();
        let total_cost: usize = blocks.iter().map(Block::estimate_cost).sum();
        let thread_count = pool.get_thread_count();
        let job_cost = if thread_count == 1 { total_cost } else { total_cost / (JOBS_PER_THREAD * thread_count) };
        let mut partial_line_count = 0;
        for block in &mut blocks {
            let max_part_count = (block.get_spans().len() / MIN_JOB_SPAN_COUNT).clamp(1, STRIPE_COUNT);
            block.part_count = 1 << (block.estimate_cost() / job_cost.max(1)).clamp(1, max_part_count).ilog2();
            block.first_line = partial_line_count;
            partial_line_count +=
                usize::from(block.part_count > 1) * block.part_count * block.count_queries() * line_count;
        }
        // The longest jobs come first, so that the threads end together.
        blocks.sort_by_key(|block| std::cmp::Reverse(block.estimate_cost() / block.part_count));
        let jobs: Vec<_> =
            blocks.iter().flat_map(|block| (0..block.part_count).map(move |part| (block, part))).collect();
        let AttendBuffers { scratches, partials } = &mut batch.attend_buffers;
        grow_lines(partials, partial_line_count);
        let partials = SharedSlice::new(partials);
        let get_partial_lines = |block: &Block, query: usize, parts: Range<usize>| {
            let get_line = |part| block.first_line + (query * block.part_count + part) * line_count;
            get_line(parts.start)..get_line(parts.end)
        };

        run_jobs(pool, scratches, jobs.len(), |scratch, job_index| {
            let (block, part) = jobs[job_index];
            dispatch!(self, |simd| {
                let mut states = call.compute_part(simd, block, part, scratch);
                for (query, state) in states.chunks_exact_mut(line_count).take(block.count_queries()).enumerate() {
                    // SAFETY: the blocks have distinct queries, and each part of each query has its own lines.
                    unsafe {
                        match block.part_count {
                            1 => call.write_output(simd, block.get_query(query), state),
                            _ => {
                                partials.get_mut(get_partial_lines(block, query, part..part + 1)).copy_from_slice(state)
                            }
                        }
                    }
                }
                scratch.unused_states.push(states);
            });
        });

        let split_blocks = blocks.iter().filter(|block| block.part_count > 1);
        let jobs: Vec<_> =
            split_blocks.flat_map(|block| (0..block.count_queries()).map(move |query| (block, query))).collect();
        run_jobs(pool, scratches, jobs.len(), |_, job_index| {
            let (block, query) = jobs[job_index];
            // SAFETY: each query has its own lines.
            let mut states = unsafe { partials.get_mut(get_partial_lines(block, query, 0..block.part_count)) };
            dispatch!(self, |simd| {
                while states.len() > line_count {
                    let half = states.len() / 2;
                    let (lower, upper) = std::mem::take(&mut states).split_at_mut(half);
                    for (state, other) in lower.chunks_exact_mut(line_count).zip(upper.chunks_exact(line_count)) {
                        merge_state(simd, state, other);
                    }
                    states = lower;
                }
                // SAFETY: the blocks have distinct queries.
                unsafe { call.write_output(simd, block.get_query(query), states) };
            });
        });
    }
}

impl Call<'_> {
    /// Returns the selected positions of `row`, if it has any.
    #[inline(always)]
    fn get_selection(&self, sequence: &TokenSequence, row: usize) -> Option<RowSelection<'_>> {
        match self.input.tokens {
            AttendedTokens::Selected(selections) if selections.is_sparse(sequence.get_position(row)) => {
                Some(selections.select_row(row, sequence.get_position(row)))
            }
            _ => None,
        }
    }

    #[inline(always)]
    fn get_merged_list(&self, sequence: &TokenSequence, row: usize) -> Option<MergedList<'_>> {
        let AttendedTokens::WindowAndEntries { window_length, selections, .. } = self.input.tokens else { return None };
        let (position, pool_size) = (sequence.get_position(row), self.entries?.0.shape.index_pool_size);
        let selection = selections.is_sparse(position).then(|| selections.get_row(row));
        Some(MergedList {
            window: (position + 1).saturating_sub(window_length)..position + 1,
            entry_count: selection.map_or((position + 1) >> pool_size.trailing_zeros(), <[u32]>::len),
            selection,
        })
    }

    /// Returns the entries of its token list that `row` attends to.
    #[inline(always)]
    fn get_entries(&self, sequence: &TokenSequence, row: usize) -> Range<usize> {
        if let Some(MergedList { window, entry_count, .. }) = self.get_merged_list(sequence, row) {
            return 0..window.len() + entry_count;
        }
        let end = self.get_selection(sequence, row).map_or(sequence.get_position(row) + 1, RowSelection::count_tokens);
        match self.input.tokens {
            AttendedTokens::Window(length) => end.saturating_sub(length)..end,
            _ => 0..end,
        }
    }

    fn list_blocks(&self) -> Vec<Block> {
        let mut blocks = Vec::new();
        for (sequence_index, sequence) in self.sequences.iter().enumerate() {
            let mut first_head = sequence.query_heads.start;
            let groups = self.input.stored_heads[sequence.query_heads.clone()].chunk_by(|left, right| left == right);
            for head_count in groups.flat_map(|group| group.chunks(MAX_QUERY_COUNT)).map(<[usize]>::len) {
                let heads = first_head..first_head + head_count;
                first_head = heads.end;
                let mut row = sequence.query_rows.start;
                while row < sequence.query_rows.end {
                    let candidates = (row..sequence.query_rows.end).take(MAX_QUERY_COUNT / head_count);
                    let dense_count = candidates
                        .take_while(|&row| self.entries.is_none() && self.get_selection(sequence, row).is_none())
                        .count();
                    let rows = row..row + dense_count.max(1);
                    let entries = self.get_entries(sequence, row).start..self.get_entries(sequence, rows.end - 1).end;
                    row = rows.end;
                    blocks.push(Block {
                        sequence_index,
                        rows,
                        heads: heads.clone(),
                        entries,
                        part_count: 1,
                        first_line: 0,
                    });
                }
            }
        }
        blocks
    }

    #[inline(always)]
    fn prepare_queries<S: Simd>(
        &self,
        simd: S,
        block: &Block,
        AttendScratch { queries, lines, integers, .. }: &mut AttendScratch,
    ) {
        let padded_count = block.count_queries().next_multiple_of(TILE_SIZE);
        queries.scales.clear();
        queries.scales.resize(padded_count, [0.0; 2]);
        let parts = [(Some(self.input.key_queries), self.layout.key), (self.input.value_queries, self.layout.value)];
        for (part, (source, VectorFormat { block_count, is_wide })) in parts.into_iter().enumerate() {
            let Some(source) = source.filter(|_| block_count > 0) else { continue };
            let format = VectorFormat { block_count, is_wide: true };
            let factor = self.input.score_scale / get_hadamard_order(block_count * BLOCK_WIDTH) as f32;
            queries.integers[part].resize(padded_count * block_count, Integers::zeroed());
            for (query, target) in
                queries.integers[part].chunks_exact_mut(block_count).take(block.count_queries()).enumerate()
            {
                queries.scales[query][part] =
                    source.quantize_head(simd, block.get_query(query), format, lines, target) * factor;
            }
            if is_wide {
                std::mem::swap(&mut queries.integers[part], integers);
                interleave_queries(integers, block_count, &mut queries.integers[part]);
            }
        }
    }

    #[inline(always)]
    fn locate_span(&self, block: &Block, span_index: usize, span: &mut Span) {
        let sequence = &self.sequences[block.sequence_index];
        let (stored_head, head_count) = (self.input.stored_heads[block.heads.start], self.layout.shape.head_count);
        let (kv_head, head) = (stored_head / head_count, stored_head % head_count);
        let (selection, first_entry) = (self.get_selection(sequence, block.rows.start), span_index * SPAN_LENGTH);
        let get_page_start = |page_index: usize| self.page_map.get_range(kv_head, sequence.pages[page_index]).start;
        let locate_token =
            |page_start: usize, token: usize| self.layout.locate_token(head, token).map(|offset| page_start + offset);
        if let (Some(list), Some((layout, page_map))) =
            (self.get_merged_list(sequence, block.rows.start), &self.entries)
        {
            return span.set_tokens(clip_to_span(block.entries.clone(), span_index), |token| {
                let Some(index) = (first_entry + token).checked_sub(list.window.len()) else {
                    let position = list.window.start + first_entry + token;
                    return locate_token(get_page_start(position / PAGE_TOKEN_COUNT), position % PAGE_TOKEN_COUNT);
                };
                let (entry, page_entry_count) =
                    (list.selection.map_or(index, |entries| entries[index] as usize), layout.count_index_keys());
                let page = page_map.get_range(kv_head, sequence.pages[entry >> page_entry_count.trailing_zeros()]);
                layout.locate_token(head, entry & (page_entry_count - 1)).map(|offset| page.start + offset)
            });
        }
        match (selection, clip_to_span(block.entries.clone(), span_index)) {
            (Some(selection), tokens) => span.set_tokens(tokens, |token| {
                let position = selection.get_position(first_entry + token);
                locate_token(get_page_start(position / PAGE_TOKEN_COUNT), position % PAGE_TOKEN_COUNT)
            }),
            (None, tokens) if tokens.len() == SPAN_LENGTH => span.set_page(locate_token(get_page_start(span_index), 0)),
            (None, tokens) => {
                let page_start = get_page_start(span_index);
                span.set_tokens(tokens, |token| locate_token(page_start, token));
            }
        }
    }

    /// Returns the states of the block's queries for the stripes that equal `part` modulo `block.part_count`.
    #[inline(always)]
    fn compute_part<S: Simd>(&self, simd: S, block: &Block, part: usize, scratch: &mut AttendScratch) -> Vec<Line> {
        self.prepare_queries(simd, block, scratch);
        let AttendScratch { queries, span: span_scratch, span_order, stack, unused_states, .. } = scratch;
        // With the bits of its stripe reversed, each subtree is a run of consecutive leaves.
        let get_leaf = |span_index: usize| span_index.reverse_bits() >> (usize::BITS - STRIPE_COUNT.ilog2());
        span_order.clear();
        let spans = block.get_spans();
        let first_span = spans.start + (part + block.part_count - spans.start % block.part_count) % block.part_count;
        span_order.extend((first_span..spans.end).step_by(block.part_count).map(|index| (get_leaf(index), index)));
        span_order.sort_unstable();

        let (sequence, state_line_count) =
            (&self.sequences[block.sequence_index], queries.scales.len() * self.line_count);
        let mut token_ranges = [const { 0..0 }; MAX_QUERY_COUNT];
        let [span, next_span] = &mut [(); 2].map(|()| Span::new(self.cache, &self.layout));
        let (mut span, mut next_span) = (span, next_span);
        self.locate_span(block, span_order[0].1, next_span);
        for (order_index, &(leaf, span_index)) in span_order.iter().enumerate() {
            if stack.last().is_none_or(|&(last_leaf, _)| last_leaf != leaf) {
                let mut states = unused_states.pop().unwrap_or_default();
                states.resize(state_line_count, Line::default());
                for state in states.chunks_exact_mut(self.line_count) {
                    clear_state(state);
                }
                stack.push((leaf, states));
            }
            for (row, ranges) in block.rows.clone().zip(token_ranges.chunks_exact_mut(block.heads.len())) {
                ranges.fill(clip_to_span(self.get_entries(sequence, row), span_index));
            }
            let next = span_order.get(order_index + 1);
            std::mem::swap(&mut span, &mut next_span);
            match next {
                Some(&(_, span_index)) => self.locate_span(block, span_index, next_span),
                None => next_span.clear_tokens(),
            }
            let (_, states) = stack.last_mut().expect("the stripe exists");
            SpanKernel { simd, layout: &self.layout, span, queries }.add_to_states(
                &token_ranges,
                next_span,
                span_scratch,
                states,
            );
            self.mismatch_flag.record_check(span.is_intact(simd));

            // Two subtrees merge once no later leaf is closer to the second than the first is. Absent leaves would be
            // identities.
            let next_distance = next.map_or(usize::MAX, |&(next_leaf, _)| next_leaf ^ leaf);
            while let [.., (last_leaf, states), (_, other_states)] = &mut stack[..]
                && *last_leaf ^ leaf < next_distance
            {
                let pairs = states.chunks_exact_mut(self.line_count).zip(other_states.chunks_exact(self.line_count));
                for (state, other) in pairs {
                    merge_state(simd, state, other);
                }
                *last_leaf = leaf;
                unused_states.extend(stack.pop().map(|(_, states)| states));
            }
        }
        stack.pop().expect("each part has a span").1
    }

    /// # Safety
    /// No other thread may write the output of the same row and head.
    #[inline(always)]
    unsafe fn write_output<S: Simd>(&self, simd: S, [row, head]: [usize; 2], state: &mut [Line]) {
        let block_count = self.layout.value.block_count;
        let factor = compute_output_factor(simd, state, self.input.sinks.map(|sinks| sinks[head]))
            * (self.input.output_scale / get_hadamard_order(block_count * BLOCK_WIDTH) as f32);
        let lines = &mut state[..2 * block_count];
        transform_hadamard(simd, lines);
        bytemuck::cast_slice_mut::<Line, f32>(lines)[self.layout.shape.value_size..].fill(0.0);
        if let Some((table, layout)) = self.input.value_queries.and_then(|queries| queries.rope) {
            table.rotate_channels::<true>(row, layout, bytemuck::cast_slice_mut(lines));
        }
        let (output_row, first_block) = self.input.output_layout.locate_head(row, head, block_count);
        for (offset, [low, high]) in lines.as_chunks().0.iter().enumerate() {
            let factor = simd.splat_f32(factor);
            let vectors = [simd.mul_f32(simd.load_f32(&low.0), factor), simd.mul_f32(simd.load_f32(&high.0), factor)];
            // SAFETY: the caller's guarantee.
            unsafe { self.output.write_block(simd, output_row, first_block + offset, vectors) };
        }
    }
}

/// Returns the part of `entries` that lies in span `span_index`, relative to the span's start.
#[inline(always)]
fn clip_to_span(entries: Range<usize>, span_index: usize) -> Range<usize> {
    let clip = |entry: usize| entry.saturating_sub(span_index * SPAN_LENGTH).min(SPAN_LENGTH);
    clip(entries.start)..clip(entries.end)
}
