//! Runs a plan for one layer: store K and V, compute the spans, merge the blocks that threads shared.

use std::ops::Range;

use bytemuck::Zeroable;
use caldera_system::{Barrier, SharedSlice, ThreadPool};

use super::cache::{KvCache, PageMap};
use super::format::{GroupLayout, QuantizedHead};
use super::head::{BATCH_HEAD_COUNT, HeadBatch, HeadScratch, get_hadamard_order, with_head_batch};
use super::plan::{AttentionPlan, StepData};
use super::prefetch::SpanPrefetcher;
use super::schedule::{Block, SpanJob, StoreJob};
use super::span::{
    MAX_TILE_SIZE, SPAN_GROUP_COUNT, Tile, TileScratch, count_prefetch_steps, get_partial_line_count, get_tile_size,
    merge_partial, normalize_partial,
};
use super::{GROUP_TOKEN_COUNT, Line, SPAN_PAGE_COUNT, SPAN_TOKEN_COUNT};
use crate::activations::{ActivationWriter, Activations, BLOCK_WIDTH};
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd};

#[derive(Clone, Copy)]
pub struct AttentionInput<'a> {
    /// Dense rows of `[query heads | K heads | V heads]`, each head of `head_size` values.
    pub qkv: &'a [f32],
    /// One row, added to each row of `qkv`.
    pub bias: Option<&'a [f32]>,
    /// The `head_size` weights of the RMS norm of each query head.
    pub query_norm: Option<&'a [f32]>,
    pub key_norm: Option<&'a [f32]>,
    pub epsilon: f32,
}

pub(super) struct ThreadScratch {
    heads: HeadScratch,
    keys: [QuantizedHead; BATCH_HEAD_COUNT],
    values: [QuantizedHead; BATCH_HEAD_COUNT],
    /// The queries of the blocks of the current job.
    queries: Vec<QuantizedHead>,
    tile: TileScratch,
    tile_partials: Vec<Line>,
}

impl ThreadScratch {
    pub(super) fn new(layout: &GroupLayout) -> Self {
        Self {
            heads: Zeroable::zeroed(),
            keys: Zeroable::zeroed(),
            values: Zeroable::zeroed(),
            queries: Vec::new(),
            tile: Zeroable::zeroed(),
            tile_partials: vec![Line::default(); MAX_TILE_SIZE * get_partial_line_count(layout)],
        }
    }

    pub(super) fn reserve_queries(&mut self, query_count: usize) {
        self.queries.resize(query_count.max(self.queries.len()), Zeroable::zeroed());
    }
}

impl Kernels {
    /// Applies the bias, the Q and K norms and RoPE to the rows of `plan`, stores their keys and values in `cache`, and
    /// attends causally. Writes head `h` at column `h * round_up(head_size, 32)` of `output`, padded with zeros, and
    /// leaves the other heads unchanged. A non-finite key or value makes the later outputs of its sequence NaN.
    ///
    /// Panics if the shapes or the thread count differ from those of `plan`.
    pub fn attend(
        self,
        pool: &ThreadPool,
        plan: &mut AttentionPlan,
        cache: &mut KvCache,
        layer_index: usize,
        input: AttentionInput,
        output: &mut Activations,
    ) {
        let step = &plan.step;
        let shape = &step.shape;
        let row_width = (shape.query_head_kv_heads.len() + 2 * shape.kv_head_count) * shape.head_size;
        assert_eq!(plan.scratches.len(), pool.get_thread_count(), "the plan was prepared for another thread count");
        assert_eq!(cache.get_shape().get_group_layout(), step.layout, "the cache and the plan differ in format");
        assert_eq!(cache.get_shape().kv_head_count, shape.kv_head_count, "the cache and the plan differ in KV heads");
        assert!(input.qkv.len() >= step.row_count * row_width, "qkv has fewer than {} rows", step.row_count);
        assert!(input.bias.is_none_or(|bias| bias.len() == row_width), "bias must have {row_width} values");
        for norm in [input.query_norm, input.key_norm].into_iter().flatten() {
            assert_eq!(norm.len(), shape.head_size, "a norm must have head_size weights");
        }
        let output_width = shape.query_head_kv_heads.len() * step.layout.padded_size;
        assert!(output.get_width() >= output_width, "output has fewer than {output_width} columns");

        let call = Call {
            step,
            input,
            row_width,
            layer_index,
            page_map: cache.get_page_map(),
            cache: SharedSlice::new(cache.get_bytes_mut()),
            partials: SharedSlice::new(&mut plan.partials),
            output: output.get_writer(),
            barrier: pool.get_barrier(),
        };
        let scratches = SharedSlice::new(&mut plan.scratches);
        let run_thread = |thread_index: usize| {
            // SAFETY: each thread has its own index.
            let scratch = unsafe { &mut scratches.get_mut(thread_index..thread_index + 1)[0] };
            dispatch!(self, |simd| call.run_thread(simd, thread_index, scratch));
        };
        if step.schedule.active_thread_count == 1 { run_thread(0) } else { pool.run(run_thread) }
    }
}

/// The arguments of one `attend` call.
struct Call<'a> {
    step: &'a StepData,
    input: AttentionInput<'a>,
    row_width: usize,
    layer_index: usize,
    page_map: PageMap,
    cache: SharedSlice<'a, u8>,
    partials: SharedSlice<'a, Line>,
    output: ActivationWriter<'a>,
    barrier: &'a Barrier,
}

impl Call<'_> {
    #[inline(always)]
    fn run_thread<S: Simd>(&self, simd: S, thread_index: usize, scratch: &mut ThreadScratch) {
        let schedule = &self.step.schedule;
        let thread = &schedule.get_threads()[thread_index];
        for jobs in thread.stores.chunks(BATCH_HEAD_COUNT) {
            self.store_tokens(simd, jobs, scratch);
        }
        if schedule.needs_store_barrier {
            self.barrier.wait();
        }

        let jobs = &schedule.span_jobs[thread.spans.clone()];
        let mut pages = self.get_span_pages(jobs.first());
        for (job_index, job) in jobs.iter().enumerate() {
            if job_index == 0 || jobs[job_index - 1].blocks != job.blocks {
                self.prepare_queries(simd, &schedule.blocks[job.blocks.clone()], scratch);
            }
            let next_pages = self.get_span_pages(jobs.get(job_index + 1));
            self.compute_span(simd, job, &pages, &next_pages, scratch);
            pages = next_pages;
        }

        if schedule.has_split_blocks {
            self.barrier.wait();
            self.merge_split_blocks(simd, thread_index, &mut scratch.heads);
        }
    }

    /// Appends head `head_index` of `row`, counted over the Q, K and V heads.
    #[inline(always)]
    fn load_head<S: Simd>(&self, simd: S, row: usize, head_index: usize, batch: &mut HeadBatch) {
        let values = &self.input.qkv[row * self.row_width..][..self.row_width];
        batch.load_head(simd, values, self.input.bias, head_index * self.step.shape.head_size);
    }

    /// Applies the steps that Q and K have in common. Head `i` of `batch` belongs to `get_row(i)`.
    #[inline(always)]
    fn transform_heads<S: Simd>(
        &self,
        simd: S,
        norm: Option<&[f32]>,
        get_row: impl Fn(usize) -> usize,
        batch: &mut HeadBatch,
    ) {
        if let Some(weights) = norm {
            batch.apply_rms_norm(simd, weights, self.input.epsilon);
        }
        batch.apply_rope(simd, &self.step.shape.rope, |index| self.step.get_rope_table(get_row(index)));
        batch.apply_hadamard(simd);
    }

    /// Runs at most `BATCH_HEAD_COUNT` store jobs.
    #[inline(always)]
    fn store_tokens<S: Simd>(&self, simd: S, jobs: &[StoreJob], scratch: &mut ThreadScratch) {
        let StepData { shape, layout, .. } = self.step;
        let first_key = shape.query_head_kv_heads.len();
        with_head_batch!(simd, shape.head_size, &mut scratch.heads, |batch| {
            for job in jobs {
                self.load_head(simd, job.row, first_key + job.kv_head, batch);
            }
            self.transform_heads(simd, self.input.key_norm, |index| jobs[index].row, batch);
            batch.quantize_keys(simd, layout.kv_type.get_key_bits(), &mut scratch.keys);

            batch.clear();
            for job in jobs {
                self.load_head(simd, job.row, first_key + shape.kv_head_count + job.kv_head, batch);
            }
            batch.apply_hadamard(simd);
            batch.quantize_values(simd, layout.kv_type.get_value_bits(), &mut scratch.values);

            for ((job, key), value) in jobs.iter().zip(&scratch.keys).zip(&scratch.values) {
                let page_start = self.page_map.get_range(self.layer_index, job.kv_head, job.page).start;
                let start = page_start + job.group_index * layout.byte_count;
                // SAFETY: `prepare` checked that the page occurs once in the batch, and gave all stores to this group
                // to one thread. Any other thread that reads the group does so after the store barrier.
                let group = unsafe { self.cache.get_mut(start..start + layout.byte_count) };
                layout.store_token(simd, group, job.token, [key, value], batch.get_padded_size());
            }
        });
    }

    #[inline(always)]
    fn prepare_queries<S: Simd>(&self, simd: S, blocks: &[Block], scratch: &mut ThreadScratch) {
        let key_bits = self.step.layout.kv_type.get_key_bits();
        let mut targets = &mut scratch.queries[..];
        with_head_batch!(simd, self.step.shape.head_size, &mut scratch.heads, |batch| {
            for block in blocks {
                for first_query in (0..block.get_query_count()).step_by(BATCH_HEAD_COUNT) {
                    let query_count = (block.get_query_count() - first_query).min(BATCH_HEAD_COUNT);
                    let mut rows = [0; BATCH_HEAD_COUNT];
                    batch.clear();
                    for (slot, (row, head_index)) in rows[..query_count].iter_mut().zip(block.list_queries(first_query))
                    {
                        *slot = row;
                        self.load_head(simd, row, head_index, batch);
                    }
                    self.transform_heads(simd, self.input.query_norm, |index| rows[index], batch);
                    batch.quantize_queries(simd, self.step.score_factor, key_bits, targets);
                    targets = &mut std::mem::take(&mut targets)[query_count..];
                }
            }
        });
    }

    /// Returns the bytes that `job` reads from each page of its span.
    #[inline(always)]
    fn get_span_pages(&self, job: Option<&SpanJob>) -> [&[u8]; SPAN_PAGE_COUNT] {
        let mut slices = [&[][..]; SPAN_PAGE_COUNT];
        let Some(job) = job else { return slices };
        for (slice, (page, byte_count)) in slices.iter_mut().zip(job.list_pages(&self.step.pages, &self.step.layout)) {
            let start = self.page_map.get_range(self.layer_index, job.kv_head, page).start;
            // SAFETY: any store to this page has ended, either on this thread or before the store barrier.
            *slice = unsafe { self.cache.get(start..start + byte_count) };
        }
        slices
    }

    /// Returns the lines of the partial results of `queries` in the slot of `span_index`.
    #[inline(always)]
    fn get_partial_range(&self, block: &Block, span_index: usize, queries: Range<usize>) -> Range<usize> {
        let (first_partial, line_count) =
            (block.get_partial_index(span_index), get_partial_line_count(&self.step.layout));
        (first_partial + queries.start) * line_count..(first_partial + queries.end) * line_count
    }

    #[inline(always)]
    fn compute_span<S: Simd>(
        &self,
        simd: S,
        job: &SpanJob,
        pages: &[&[u8]; SPAN_PAGE_COUNT],
        next_pages: &[&[u8]; SPAN_PAGE_COUNT],
        scratch: &mut ThreadScratch,
    ) {
        let layout = &self.step.layout;
        let mut groups = [&[][..]; SPAN_GROUP_COUNT];
        for (pair, page) in groups.as_chunks_mut().0.iter_mut().zip(pages) {
            *pair = page.split_at(layout.byte_count.min(page.len())).into();
        }
        let blocks = &self.step.schedule.blocks[job.blocks.clone()];
        let mut step_count = 0;
        for block in blocks {
            let group_count = job.token_count.div_ceil(GROUP_TOKEN_COUNT);
            step_count += count_prefetch_steps::<S>(layout, group_count, block.get_query_count());
        }
        let mut prefetcher = SpanPrefetcher::new(next_pages, step_count);
        let mut first_query = 0;
        for block in blocks {
            self.compute_block_span(simd, block, job.span_index, &groups, first_query, &mut prefetcher, scratch);
            first_query += block.get_query_count();
            if job.span_index + 1 == block.get_span_count() && !block.is_split() {
                self.write_outputs(simd, block, 0..block.get_query_count(), &mut scratch.heads);
            }
        }
        prefetcher.prefetch_rest();
    }

    /// The queries of `block` start at `scratch.queries[first_query]`.
    #[inline(always)]
    #[expect(clippy::too_many_arguments, reason = "the arguments have different lifetimes and no common meaning")]
    fn compute_block_span<S: Simd>(
        &self,
        simd: S,
        block: &Block,
        span_index: usize,
        groups: &[&[u8]],
        first_query: usize,
        prefetcher: &mut SpanPrefetcher,
        scratch: &mut ThreadScratch,
    ) {
        let layout = &self.step.layout;
        let line_count = get_partial_line_count(layout);
        let span_start = span_index * SPAN_TOKEN_COUNT;
        let mut query_index = block.find_first_query(span_index);
        let mut rows = block.list_queries(query_index);
        while query_index < block.get_query_count() {
            let tile_size = get_tile_size::<S>(block.get_query_count() - query_index);
            let mut token_counts = [0; MAX_TILE_SIZE];
            for (token_count, (row, _)) in token_counts[..tile_size].iter_mut().zip(&mut rows) {
                *token_count = (block.first_position + (row - block.first_row) + 1 - span_start).min(SPAN_TOKEN_COUNT);
            }
            let tile = Tile {
                layout,
                groups: &groups[..token_counts[tile_size - 1].div_ceil(GROUP_TOKEN_COUNT)],
                queries: &scratch.queries[first_query + query_index..][..tile_size],
                token_counts: &token_counts[..tile_size],
            };
            let range = self.get_partial_range(block, span_index, query_index..query_index + tile_size);
            // SAFETY: before the merge barrier, a slot is used by only one thread.
            let slot = unsafe { self.partials.get_mut(range) };
            let is_merged = (1..block.merged_span_count).contains(&span_index);
            let target = if is_merged { &mut scratch.tile_partials } else { &mut *slot };
            tile.compute_partials(simd, &mut scratch.tile, prefetcher, target);
            if is_merged {
                for index in 0..tile_size {
                    let lines = index * line_count..(index + 1) * line_count;
                    merge_partial(simd, &mut slot[lines.clone()], &scratch.tile_partials[lines]);
                }
            }
            query_index += tile_size;
        }
    }

    #[inline(always)]
    fn merge_split_blocks<S: Simd>(&self, simd: S, thread_index: usize, scratch: &mut HeadScratch) {
        let schedule = &self.step.schedule;
        let thread_count = schedule.active_thread_count;
        for (index, block) in schedule.blocks.iter().filter(|block| block.is_split()).enumerate() {
            let part_index = (thread_index + index) % thread_count;
            let queries = caldera_system::split_evenly(block.get_query_count(), thread_count, part_index);
            for span_index in block.merged_span_count..block.get_span_count() {
                for query_index in queries.start.max(block.find_first_query(span_index))..queries.end {
                    let state_range = self.get_partial_range(block, 0, query_index..query_index + 1);
                    let partial_range = self.get_partial_range(block, span_index, query_index..query_index + 1);
                    // SAFETY: the slots differ, and after the merge barrier each query is used by only one thread.
                    let (state, partial) =
                        unsafe { (self.partials.get_mut(state_range), self.partials.get(partial_range)) };
                    merge_partial(simd, state, partial);
                }
            }
            self.write_outputs(simd, block, queries, scratch);
        }
    }

    /// Writes the outputs of `queries`, all of whose spans this thread has merged.
    #[inline(always)]
    fn write_outputs<S: Simd>(&self, simd: S, block: &Block, queries: Range<usize>, scratch: &mut HeadScratch) {
        with_head_batch!(simd, self.step.shape.head_size, scratch, |batch| {
            let padded_size = batch.get_padded_size();
            for first_query in queries.clone().step_by(BATCH_HEAD_COUNT) {
                let query_count = (queries.end - first_query).min(BATCH_HEAD_COUNT);
                let range = self.get_partial_range(block, 0, first_query..first_query + query_count);
                // SAFETY: no other thread uses these queries any more.
                let states = unsafe { self.partials.get(range) };
                batch.clear();
                for state in states.chunks_exact(padded_size / LANE_COUNT + 1) {
                    normalize_partial(simd, state, get_hadamard_order(padded_size) as f32, batch.push_head());
                }
                batch.apply_hadamard(simd);
                batch.clear_padding();
                for (index, (row, head_index)) in (0..query_count).zip(block.list_queries(first_query)) {
                    let first_block = head_index * (padded_size / BLOCK_WIDTH);
                    for (offset, [low, high]) in batch.get_head(index).as_chunks().0.iter().enumerate() {
                        let vectors = [simd.load_f32(&low.0), simd.load_f32(&high.0)];
                        // SAFETY: `prepare` checked that rows do not overlap, so one query has this row and head.
                        unsafe { self.output.write_block(simd, row, first_block + offset, vectors) };
                    }
                }
            }
        });
    }
}
