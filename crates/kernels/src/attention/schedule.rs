//! The static assignment of one step's attention work to threads.
//!
//! The queries of a sequence and KV head are cut into blocks of rows. A job is one span of one block, or of several
//! blocks whose sequences share that span. The jobs form one list, in which the spans of each block ascend, and each
//! thread takes a contiguous part of about equal cost.

use std::ops::Range;

use super::format::GroupLayout;
use super::span::MAX_TILE_SIZE;
use super::{GROUP_TOKEN_COUNT, PAGE_TOKEN_COUNT, SPAN_PAGE_COUNT, SPAN_TOKEN_COUNT};
use crate::activations::BLOCK_WIDTH;

/// Query counts of a block. Small blocks balance short contexts; large blocks read a long context less often.
const SMALL_BLOCK_QUERY_COUNT: usize = 32;
const LARGE_BLOCK_QUERY_COUNT: usize = 64;
const LARGE_BLOCK_MIN_POSITION: usize = 4096;

// The cost model, in nanoseconds on one Zen 5 thread of a busy machine. Only the balance depends on it, never a result.
/// Per KV byte: reading it from memory, which overlaps with the other costs, and prefetching and loading it.
const MEMORY_COST: f32 = 0.09;
const LOAD_COST: f32 = 0.03;
/// Per query and token: the softmax, and the dot products of 32 channels.
const SOFTMAX_COST: f32 = 0.45;
const DOT_COST: f32 = 0.65;
/// Per 32 channels of a head: preparing a query and writing its output, or storing a key and a value.
const HEAD_COST: f32 = 70.0;
/// A call with a lower cost runs on the calling thread.
const MIN_PARALLEL_COST: f32 = 5000.0;
/// The imbalance that is cheaper than splitting a block between threads: a constant plus a part of a thread's share.
const SPLIT_COST: f64 = 1500.0;
const SPLIT_COST_FRACTION: f64 = 0.03;

/// An `AttentionSequence` whose page numbers are `pages[page_offset..]` of the plan.
#[derive(Clone)]
pub(super) struct Sequence {
    pub(super) page_offset: usize,
    pub(super) first_position: usize,
    pub(super) first_row: usize,
    pub(super) row_count: usize,
    pub(super) query_heads: Range<usize>,
}

/// The queries of consecutive rows of one sequence that use one KV head, ordered by row and then by head.
pub(super) struct Block {
    sequence_index: usize,
    pub(super) first_position: usize,
    pub(super) first_row: usize,
    pub(super) row_count: usize,
    pub(super) heads: Range<usize>,
    /// The first spans run on one thread, which merges them at once into slot 0. Each later span has its own slot.
    pub(super) merged_span_count: usize,
    first_thread: usize,
    shares_spans: bool,
    /// The index of the partial result of query 0 in slot 0.
    first_partial: usize,
}

impl Block {
    #[inline(always)]
    pub(super) fn get_query_count(&self) -> usize {
        self.row_count * self.heads.len()
    }

    #[inline(always)]
    pub(super) fn get_end_position(&self) -> usize {
        self.first_position + self.row_count
    }

    #[inline(always)]
    pub(super) fn get_span_count(&self) -> usize {
        self.get_end_position().div_ceil(SPAN_TOKEN_COUNT)
    }

    /// Returns the first query that has a token in the span `span_index`.
    #[inline(always)]
    pub(super) fn find_first_query(&self, span_index: usize) -> usize {
        (span_index * SPAN_TOKEN_COUNT).saturating_sub(self.first_position) * self.heads.len()
    }

    /// Returns the row and the head of each query from `first_query` on, without end.
    #[inline(always)]
    pub(super) fn list_queries(&self, first_query: usize) -> impl Iterator<Item = (usize, usize)> + use<> {
        let heads = self.heads.clone();
        let mut next = (self.first_row + first_query / heads.len(), heads.start + first_query % heads.len());
        std::iter::repeat_with(move || {
            let (row, head) = next;
            next = if head + 1 < heads.end { (row, head + 1) } else { (row + 1, heads.start) };
            (row, head)
        })
    }

    /// Returns whether several threads compute the spans of this block.
    #[inline(always)]
    pub(super) fn is_split(&self) -> bool {
        self.merged_span_count < self.get_span_count()
    }

    /// Returns the index of the partial result of query 0 in the slot of `span_index`.
    #[inline(always)]
    pub(super) fn get_partial_index(&self, span_index: usize) -> usize {
        self.first_partial + (span_index + 1).saturating_sub(self.merged_span_count) * self.get_query_count()
    }
}

pub(super) struct SpanJob {
    pub(super) blocks: Range<usize>,
    pub(super) kv_head: usize,
    pub(super) span_index: usize,
    /// The index of the span's first page number in the plan.
    pub(super) page_offset: usize,
    pub(super) token_count: usize,
    pub(super) query_count: usize,
    cost: f32,
}

impl SpanJob {
    /// Returns the page number and the count of bytes read for each page of the span.
    #[inline(always)]
    pub(super) fn list_pages(&self, pages: &[u32], layout: &GroupLayout) -> impl Iterator<Item = (u32, usize)> {
        let pages = &pages[self.page_offset..][..self.token_count.div_ceil(PAGE_TOKEN_COUNT)];
        pages.iter().enumerate().map(|(index, &page)| {
            let token_count = (self.token_count - index * PAGE_TOKEN_COUNT).min(PAGE_TOKEN_COUNT);
            (page, token_count.div_ceil(GROUP_TOKEN_COUNT) * layout.byte_count)
        })
    }
}

/// Stores the key and the value of one row and KV head.
pub(super) struct StoreJob {
    pub(super) kv_head: usize,
    pub(super) page: u32,
    /// The index of the group in its page.
    pub(super) group_index: usize,
    /// The index of the token in its group.
    pub(super) token: usize,
    pub(super) row: usize,
}

#[derive(Default)]
pub(super) struct ThreadJobs {
    pub(super) stores: Vec<StoreJob>,
    /// Indexes into `Schedule::span_jobs`.
    pub(super) spans: Range<usize>,
}

/// The threads that read the new tokens of one sequence and KV head.
#[derive(Clone, Copy, PartialEq)]
enum Readers {
    None,
    One(usize),
    Several,
}

/// What `Schedule::assign_jobs` assigns.
pub(super) struct Batch<'a> {
    pub(super) layout: &'a GroupLayout,
    pub(super) sequences: &'a [Sequence],
    pub(super) pages: &'a [u32],
    /// The local query heads of each local KV head.
    pub(super) head_groups: &'a [Range<usize>],
}

impl Batch<'_> {
    /// Returns the pages of the complete spans before the first new token: those that other sequences may share.
    fn get_shareable_pages(&self, sequence_index: usize) -> &[u32] {
        let sequence = &self.sequences[sequence_index];
        &self.pages[sequence.page_offset..][..sequence.first_position / SPAN_TOKEN_COUNT * SPAN_PAGE_COUNT]
    }

    fn count_common_spans(&self, left: &Block, right: &Block) -> usize {
        let pairs = self.get_shareable_pages(left.sequence_index).iter();
        let pairs = pairs.zip(self.get_shareable_pages(right.sequence_index));
        pairs.take_while(|(left, right)| left == right).count() / SPAN_PAGE_COUNT
    }

    fn get_head_cost(&self) -> f32 {
        HEAD_COST * (self.layout.padded_size / BLOCK_WIDTH) as f32
    }
}

/// All vectors keep their capacity between steps.
#[derive(Default)]
pub(super) struct Schedule {
    pub(super) blocks: Vec<Block>,
    pub(super) span_jobs: Vec<SpanJob>,
    threads: Vec<ThreadJobs>,
    /// 1 if the call is too small for a fork-join.
    pub(super) active_thread_count: usize,
    /// Whether a thread reads tokens that another thread stores.
    pub(super) needs_store_barrier: bool,
    pub(super) has_split_blocks: bool,
    pub(super) partial_count: usize,
    /// Indexed `[sequence][KV head]`.
    readers: Vec<Readers>,
    sorted_sequences: Vec<usize>,
}

impl Schedule {
    /// Returns the jobs of each active thread.
    pub(super) fn get_threads(&self) -> &[ThreadJobs] {
        &self.threads[..self.active_thread_count]
    }

    pub(super) fn assign_jobs(&mut self, batch: &Batch, thread_count: usize) {
        self.create_span_jobs(batch);
        let span_cost: f32 = self.span_jobs.iter().map(|job| job.cost).sum();
        let row_count: usize = batch.sequences.iter().map(|sequence| sequence.row_count).sum();
        let store_cost = (row_count * batch.head_groups.len()) as f32 * batch.get_head_cost();
        self.active_thread_count = if span_cost + store_cost < MIN_PARALLEL_COST { 1 } else { thread_count };
        self.threads.resize_with(thread_count, ThreadJobs::default);
        for thread in &mut self.threads {
            thread.stores.clear();
            thread.spans = 0..0;
        }
        self.split_span_jobs(span_cost);
        self.record_block_threads(batch);
        self.allocate_partials();
        self.assign_store_jobs(batch);
    }

    fn create_span_jobs(&mut self, batch: &Batch) {
        self.blocks.clear();
        self.span_jobs.clear();
        // In this order, sequences with a common prefix are adjacent.
        self.sorted_sequences.clear();
        self.sorted_sequences.extend(0..batch.sequences.len());
        self.sorted_sequences.sort_unstable_by_key(|&index| (batch.get_shareable_pages(index), index));
        for (kv_head, head_group) in batch.head_groups.iter().enumerate() {
            // Sequences of one block come first, and share prefixes. Those of several blocks are bound by arithmetic.
            for is_single_block in [true, false] {
                let first_block = self.blocks.len();
                for &sequence_index in &self.sorted_sequences {
                    let sequence = &batch.sequences[sequence_index];
                    let heads =
                        sequence.query_heads.start.max(head_group.start)..sequence.query_heads.end.min(head_group.end);
                    if heads.is_empty() {
                        continue;
                    }
                    let block_row_count = get_block_row_count(sequence, heads.len());
                    if (sequence.row_count <= block_row_count) != is_single_block {
                        continue;
                    }
                    self.blocks.extend((0..sequence.row_count).step_by(block_row_count).map(|row_index| Block {
                        sequence_index,
                        first_position: sequence.first_position + row_index,
                        first_row: sequence.first_row + row_index,
                        row_count: block_row_count.min(sequence.row_count - row_index),
                        heads: heads.clone(),
                        merged_span_count: 0,
                        first_thread: 0,
                        shares_spans: false,
                        first_partial: 0,
                    }));
                }
                let blocks = first_block..self.blocks.len();
                if !is_single_block {
                    blocks.for_each(|index| self.push_prefix_tree(batch, kv_head, index..index + 1, 0));
                } else if !blocks.is_empty() {
                    self.push_prefix_tree(batch, kv_head, blocks, 0);
                }
            }
        }
    }

    /// Pushes the jobs of `blocks` from `first_span` on: first the spans that all share, then those of each subtree.
    fn push_prefix_tree(&mut self, batch: &Batch, kv_head: usize, blocks: Range<usize>, first_span: usize) {
        let (first, last) = (&self.blocks[blocks.start], &self.blocks[blocks.end - 1]);
        let end_span = if blocks.len() == 1 { first.get_span_count() } else { batch.count_common_spans(first, last) };
        let query_count: usize = self.blocks[blocks.clone()].iter().map(Block::get_query_count).sum();
        let byte_count = (batch.layout.byte_count / GROUP_TOKEN_COUNT) as f32;
        let query_cost = SOFTMAX_COST + DOT_COST * (batch.layout.padded_size / BLOCK_WIDTH) as f32;
        let token_cost = (byte_count * MEMORY_COST).max(byte_count * LOAD_COST + query_count as f32 * query_cost);
        for span_index in first_span..end_span {
            let token_count = (first.get_end_position() - span_index * SPAN_TOKEN_COUNT).min(SPAN_TOKEN_COUNT);
            let head_count = if span_index == first_span { query_count } else { 0 };
            self.span_jobs.push(SpanJob {
                blocks: blocks.clone(),
                kv_head,
                span_index,
                page_offset: batch.sequences[first.sequence_index].page_offset + span_index * SPAN_PAGE_COUNT,
                token_count,
                query_count,
                cost: token_count as f32 * token_cost + head_count as f32 * batch.get_head_cost(),
            });
        }
        if blocks.len() == 1 {
            return;
        }
        let mut subtree_start = blocks.start;
        for end in blocks.start + 1..=blocks.end {
            if end == blocks.end || batch.count_common_spans(&self.blocks[end - 1], &self.blocks[end]) == end_span {
                self.push_prefix_tree(batch, kv_head, subtree_start..end, end_span);
                subtree_start = end;
            }
        }
    }

    /// Gives each job to the thread whose share of `total_cost` contains the job's midpoint. Consecutive jobs of the
    /// same blocks count as one if they lie almost entirely within one share.
    fn split_span_jobs(&mut self, total_cost: f32) {
        let thread_cost = f64::from(total_cost) / self.active_thread_count as f64;
        let tolerance = SPLIT_COST + SPLIT_COST_FRACTION * thread_cost;
        let (mut preceding_cost, mut job_index, mut thread_index) = (0.0, 0, 0);
        for run in self.span_jobs.chunk_by(|left, right| left.blocks == right.blocks) {
            let run_cost = f64::from(run.iter().map(|job| job.cost).sum::<f32>());
            let next_boundary = ((preceding_cost + tolerance) / thread_cost).ceil() * thread_cost;
            let is_split = next_boundary < preceding_cost + run_cost - tolerance;
            for jobs in run.chunks(if is_split { 1 } else { run.len() }) {
                let cost = f64::from(jobs.iter().map(|job| job.cost).sum::<f32>());
                let owner = (((preceding_cost + cost / 2.0) / thread_cost) as usize).min(self.active_thread_count - 1);
                if owner > thread_index {
                    thread_index = owner;
                    self.threads[owner].spans.start = job_index;
                }
                preceding_cost += cost;
                job_index += jobs.len();
                self.threads[thread_index].spans.end = job_index;
            }
        }
    }

    fn record_block_threads(&mut self, batch: &Batch) {
        self.readers.clear();
        self.readers.resize(batch.sequences.len() * batch.head_groups.len(), Readers::None);
        for (thread_index, thread) in self.threads.iter().enumerate() {
            for job in &self.span_jobs[thread.spans.clone()] {
                for block in &mut self.blocks[job.blocks.clone()] {
                    if job.span_index == 0 {
                        block.first_thread = thread_index;
                    }
                    block.merged_span_count += usize::from(block.first_thread == thread_index);
                    block.shares_spans |= job.blocks.len() > 1;
                    if job.span_index >= batch.sequences[block.sequence_index].first_position / SPAN_TOKEN_COUNT {
                        let readers = &mut self.readers[block.sequence_index * batch.head_groups.len() + job.kv_head];
                        let is_only_reader = [Readers::None, Readers::One(thread_index)].contains(readers);
                        *readers = if is_only_reader { Readers::One(thread_index) } else { Readers::Several };
                    }
                }
            }
        }
        self.needs_store_barrier = self.readers.contains(&Readers::Several);
        self.has_split_blocks = self.blocks.iter().any(Block::is_split);
    }

    /// Blocks whose jobs are consecutive on one thread reuse one slot per thread, which stays in its cache.
    fn allocate_partials(&mut self) {
        let slot_size = self.blocks.iter().map(Block::get_query_count).max().unwrap_or(0);
        self.partial_count = self.active_thread_count * slot_size;
        for block in &mut self.blocks {
            if block.is_split() || block.shares_spans {
                block.first_partial = self.partial_count;
                self.partial_count = block.get_partial_index(block.get_span_count() - 1) + block.get_query_count();
            } else {
                block.first_partial = block.first_thread * slot_size;
            }
        }
    }

    /// The only reader of a sequence's new tokens also stores them. Other groups go to the threads in turn.
    fn assign_store_jobs(&mut self, batch: &Batch) {
        let mut next_thread = 0;
        for (index, &readers) in self.readers.iter().enumerate() {
            let sequence = &batch.sequences[index / batch.head_groups.len()];
            for row_index in 0..sequence.row_count {
                let position = sequence.first_position + row_index;
                let token = position % GROUP_TOKEN_COUNT;
                let thread_index = match readers {
                    Readers::One(thread_index) => thread_index,
                    _ if row_index > 0 && token > 0 => next_thread,
                    _ => {
                        next_thread = (next_thread + 1) % self.active_thread_count;
                        next_thread
                    }
                };
                self.threads[thread_index].stores.push(StoreJob {
                    kv_head: index % batch.head_groups.len(),
                    page: batch.pages[sequence.page_offset + position / PAGE_TOKEN_COUNT],
                    group_index: position % PAGE_TOKEN_COUNT / GROUP_TOKEN_COUNT,
                    token,
                    row: sequence.first_row + row_index,
                });
            }
        }
    }
}

/// Returns the row count of a block of `sequence` with `head_count` query heads, such that all its tiles are full.
fn get_block_row_count(sequence: &Sequence, head_count: usize) -> usize {
    let is_large = sequence.first_position >= LARGE_BLOCK_MIN_POSITION;
    let query_count = if is_large { LARGE_BLOCK_QUERY_COUNT } else { SMALL_BLOCK_QUERY_COUNT };
    query_count.div_ceil(head_count).next_multiple_of((MAX_TILE_SIZE >> head_count.trailing_zeros()).max(1))
}
