//! The jobs of one step's attention, and their initial assignment to threads.
//!
//! The queries of a sequence and KV head are cut into blocks of rows. The blocks are the leaves of prefix trees, whose
//! inner nodes are the spans that several sequences share. A job is one span of one node. The jobs form one list in
//! depth-first order, and each thread starts with a contiguous part of about equal cost.

use std::ops::Range;

use super::format::{GroupLayout, KvType};
use super::{GROUP_TOKEN_COUNT, MAX_TILE_SIZE, PAGE_TOKEN_COUNT, SPAN_PAGE_COUNT, SPAN_TOKEN_COUNT};
use crate::activations::BLOCK_WIDTH;

/// Query counts of a block. Small blocks balance short contexts; large blocks read a long context less often.
const SMALL_BLOCK_QUERY_COUNT: usize = 32;
const LARGE_BLOCK_QUERY_COUNT: usize = 64;
const LARGE_BLOCK_MIN_POSITION: usize = 4096;
/// The fewest query heads of a block that has only part of them.
const MIN_PART_HEAD_COUNT: usize = 4;

// The cost model, in nanoseconds on one Zen 5 thread of a busy machine. Only the balance depends on it, never a result.
/// Per KV byte: reading it from memory, which overlaps with the other costs, and prefetching and loading it.
const MEMORY_COST: f64 = 0.09;
const LOAD_COST: f64 = 0.03;
/// Per query and token: the softmax, and the dot products of 32 channels.
const SOFTMAX_COST: f64 = 0.45;
const DOT_COST: f64 = 0.65;
/// Per 32 channels of a head: preparing a query and writing its output, or storing a key and a value.
const HEAD_COST: f64 = 70.0;
/// A call with a lower cost runs on the calling thread.
const MIN_PARALLEL_COST: f64 = 5000.0;
/// With a lower cost per thread, the search for jobs to steal takes longer than the imbalance that it removes.
const MIN_STEALING_THREAD_COST: f64 = 20_000.0;
/// The imbalance that is cheaper than splitting a block between threads: a constant plus a part of a thread's share.
const SPLIT_COST: f64 = 1500.0;
const SPLIT_COST_FRACTION: f64 = 0.03;
/// A longer chain, at about a microsecond per thread, is slower than a barrier and a gather.
const MAX_CHAIN_THREAD_COUNT: usize = 8;
/// Above this cost per thread, the merges within each link of a chain take longer than a barrier, so a gather is faster.
const MIN_LARGE_THREAD_COST: f64 = 400_000.0;

/// An `AttentionSequence` whose page numbers are `pages[page_offset..]` of the plan.
#[derive(Clone)]
pub(super) struct PlannedSequence {
    pub(super) page_offset: usize,
    pub(super) first_position: usize,
    pub(super) first_row: usize,
    pub(super) row_count: usize,
    pub(super) query_heads: Range<usize>,
}

#[derive(Clone, Copy)]
pub(super) struct Query {
    pub(super) row: usize,
    pub(super) head: usize,
    pub(super) position: usize,
}

impl Query {
    #[inline(always)]
    pub(super) fn count_spans(&self) -> usize {
        self.position / SPAN_TOKEN_COUNT + 1
    }
}

/// The queries of consecutive rows of one sequence that use one KV head, ordered by row and then by head.
struct Block {
    sequence_index: usize,
    /// Indexes into `Schedule::queries`.
    queries: Range<usize>,
}

/// Consecutive spans, and all queries that read them.
pub(super) struct SpanNode {
    /// The node that has the preceding spans of these queries.
    pub(super) parent: Option<usize>,
    /// Whether `spans` contains the last span of the queries.
    pub(super) is_leaf: bool,
    /// Indexes into `Schedule::queries`.
    pub(super) queries: Range<usize>,
    pub(super) spans: Range<usize>,
    /// One of the sequences that the queries belong to.
    sequence_index: usize,
}

pub(super) struct SpanJob {
    pub(super) node_index: usize,
    pub(super) kv_head: usize,
    pub(super) span_index: usize,
    /// The index of the span's first page number in the plan.
    page_offset: usize,
    token_count: usize,
    /// Whether the span has tokens that this call stores.
    pub(super) has_new_tokens: bool,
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
    cost: f64,
}

/// The threads that read the new tokens of one sequence and KV head.
#[derive(Clone, Copy, PartialEq)]
enum Readers {
    None,
    One(usize),
    Several,
}

/// What `Schedule::assign_jobs` assigns.
pub(super) struct JobBatch<'a> {
    pub(super) layout: &'a GroupLayout,
    pub(super) sequences: &'a [PlannedSequence],
    pub(super) pages: &'a [u32],
    /// The local query heads of each local KV head.
    pub(super) head_groups: &'a [Range<usize>],
}

impl JobBatch<'_> {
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

    /// Returns into how many blocks the query heads of a KV head are split, so that a few spans occupy more threads.
    fn choose_head_part_count(&self, thread_count: usize) -> usize {
        let count_spans = |sequence: &PlannedSequence| {
            (sequence.first_position + sequence.row_count).div_ceil(SPAN_TOKEN_COUNT) * sequence.row_count.div_ceil(2)
        };
        let computed_sequences = self.sequences.iter().filter(|sequence| !sequence.query_heads.is_empty());
        let span_count = computed_sequences.map(count_spans).sum::<usize>() * self.head_groups.len();
        (thread_count / span_count.max(1)).max(1)
    }

    fn get_head_cost(&self) -> f64 {
        HEAD_COST * (self.layout.padded_size / BLOCK_WIDTH) as f64
    }
}

/// All vectors keep their capacity between steps.
#[derive(Default)]
pub(super) struct Schedule {
    pub(super) queries: Vec<Query>,
    /// A parent precedes its children.
    pub(super) nodes: Vec<SpanNode>,
    pub(super) span_jobs: Vec<SpanJob>,
    /// Element `i` is the cost of `span_jobs[..i]`.
    pub(super) cumulative_costs: Vec<f64>,
    threads: Vec<ThreadJobs>,
    /// 1 if the call is too small for a fork-join.
    pub(super) active_thread_count: usize,
    /// Whether the initial jobs of a thread read tokens that another thread stores.
    pub(super) has_shared_stores: bool,
    /// False if the call is so small that a search for jobs to steal would only delay it.
    pub(super) allows_stealing: bool,
    /// Whether deferred segments merge after a barrier instead of in a chain of threads.
    pub(super) uses_gather: bool,
    blocks: Vec<Block>,
    /// Indexed `[sequence][KV head]`.
    readers: Vec<Readers>,
    sorted_sequences: Vec<usize>,
}

impl Schedule {
    /// Returns the initial jobs of each active thread.
    pub(super) fn get_threads(&self) -> &[ThreadJobs] {
        &self.threads[..self.active_thread_count]
    }

    pub(super) fn assign_jobs(&mut self, batch: &JobBatch, thread_count: usize) {
        self.create_span_jobs(batch, batch.choose_head_part_count(thread_count));
        let span_cost = self.cumulative_costs[self.span_jobs.len()];
        let row_count: usize = batch.sequences.iter().map(|sequence| sequence.row_count).sum();
        let store_cost = (row_count * batch.head_groups.len()) as f64 * batch.get_head_cost();
        self.active_thread_count = if span_cost + store_cost < MIN_PARALLEL_COST { 1 } else { thread_count };
        let thread_cost = span_cost / self.active_thread_count as f64;
        self.allows_stealing = self.active_thread_count > 1 && thread_cost > MIN_STEALING_THREAD_COST;
        self.threads.resize_with(thread_count, ThreadJobs::default);
        for thread in &mut self.threads {
            thread.stores.clear();
            (thread.spans, thread.cost) = (0..0, 0.0);
        }
        self.split_span_jobs(thread_cost);
        let max_chain_thread_count = if thread_cost > MIN_LARGE_THREAD_COST { 2 } else { MAX_CHAIN_THREAD_COUNT };
        self.uses_gather = self.count_chain_threads() > max_chain_thread_count;
        self.record_readers(batch);
        self.assign_store_jobs(batch);
    }

    fn create_span_jobs(&mut self, batch: &JobBatch, head_part_count: usize) {
        self.queries.clear();
        self.blocks.clear();
        self.nodes.clear();
        self.span_jobs.clear();
        self.cumulative_costs.clear();
        self.cumulative_costs.push(0.0);
        // In this order, sequences with a common prefix are adjacent.
        self.sorted_sequences.clear();
        self.sorted_sequences.extend(0..batch.sequences.len());
        self.sorted_sequences.sort_unstable_by_key(|&index| (batch.get_shareable_pages(index), index));
        for kv_head in 0..batch.head_groups.len() {
            // Sequences of one block come first, and share prefixes. Those of several blocks are bound by arithmetic.
            let blocks = self.push_blocks(batch, kv_head, head_part_count, true);
            if !blocks.is_empty() {
                self.push_prefix_tree(batch, kv_head, blocks, None);
            }
            for index in self.push_blocks(batch, kv_head, head_part_count, false) {
                self.push_prefix_tree(batch, kv_head, index..index + 1, None);
            }
        }
    }

    /// Pushes the blocks of the sequences that have either one block or several, and returns their indexes.
    fn push_blocks(
        &mut self,
        batch: &JobBatch,
        kv_head: usize,
        head_part_count: usize,
        is_single_block: bool,
    ) -> Range<usize> {
        let (first_block, head_group) = (self.blocks.len(), &batch.head_groups[kv_head]);
        for &sequence_index in &self.sorted_sequences {
            let sequence = &batch.sequences[sequence_index];
            let heads = sequence.query_heads.start.max(head_group.start)..sequence.query_heads.end.min(head_group.end);
            if heads.is_empty() {
                continue;
            }
            let block_row_count = get_block_row_count(sequence, heads.len());
            let part_head_count = heads.len().div_ceil(head_part_count).next_multiple_of(MIN_PART_HEAD_COUNT);
            if (sequence.row_count <= block_row_count && heads.len() <= part_head_count) != is_single_block {
                continue;
            }
            for first_row_index in (0..sequence.row_count).step_by(block_row_count) {
                for first_head in heads.clone().step_by(part_head_count) {
                    let (first_query, heads) =
                        (self.queries.len(), first_head..heads.end.min(first_head + part_head_count));
                    for row_index in first_row_index..sequence.row_count.min(first_row_index + block_row_count) {
                        let (row, position) = (sequence.first_row + row_index, sequence.first_position + row_index);
                        self.queries.extend(heads.clone().map(|head| Query { row, head, position }));
                    }
                    self.blocks.push(Block { sequence_index, queries: first_query..self.queries.len() });
                }
            }
        }
        first_block..self.blocks.len()
    }

    /// Pushes the nodes of `blocks` below `parent`: first the spans that all share, then those of each subtree.
    fn push_prefix_tree(&mut self, batch: &JobBatch, kv_head: usize, blocks: Range<usize>, mut parent: Option<usize>) {
        let (first, last) = (&self.blocks[blocks.start], &self.blocks[blocks.end - 1]);
        let (queries, is_leaf) = (first.queries.start..last.queries.end, blocks.len() == 1);
        let first_span = parent.map_or(0, |index| self.nodes[index].spans.end);
        let end_span =
            if is_leaf { self.queries[queries.end - 1].count_spans() } else { batch.count_common_spans(first, last) };
        if first_span < end_span {
            let node = SpanNode {
                parent,
                is_leaf,
                queries,
                spans: first_span..end_span,
                sequence_index: first.sequence_index,
            };
            parent = Some(self.nodes.len());
            self.push_node(batch, kv_head, node);
        }
        if is_leaf {
            return;
        }
        let mut subtree_start = blocks.start;
        for end in blocks.start + 1..=blocks.end {
            if end == blocks.end || batch.count_common_spans(&self.blocks[end - 1], &self.blocks[end]) == end_span {
                self.push_prefix_tree(batch, kv_head, subtree_start..end, parent);
                subtree_start = end;
            }
        }
    }

    fn push_node(&mut self, batch: &JobBatch, kv_head: usize, node: SpanNode) {
        let sequence = &batch.sequences[node.sequence_index];
        let end_position = self.queries[node.queries.end - 1].position + 1;
        let query_count = node.queries.len() as f64;
        let byte_count = (batch.layout.byte_count / GROUP_TOKEN_COUNT) as f64;
        let dot_cost = if batch.layout.kv_type == KvType::All8 { DOT_COST / 2.0 } else { DOT_COST };
        let query_cost = SOFTMAX_COST + dot_cost * (batch.layout.padded_size / BLOCK_WIDTH) as f64;
        let token_cost = (byte_count * MEMORY_COST).max(byte_count * LOAD_COST + query_count * query_cost);
        let mut total_cost = self.cumulative_costs[self.span_jobs.len()] + query_count * batch.get_head_cost();
        for span_index in node.spans.clone() {
            let token_count = (end_position - span_index * SPAN_TOKEN_COUNT).min(SPAN_TOKEN_COUNT);
            self.span_jobs.push(SpanJob {
                node_index: self.nodes.len(),
                kv_head,
                span_index,
                page_offset: sequence.page_offset + span_index * SPAN_PAGE_COUNT,
                token_count,
                has_new_tokens: span_index >= sequence.first_position / SPAN_TOKEN_COUNT,
            });
            total_cost += token_count as f64 * token_cost;
            self.cumulative_costs.push(total_cost);
        }
        self.nodes.push(node);
    }

    /// Gives each job to the thread whose share of `thread_cost` contains the job's midpoint. The jobs of a node count
    /// as one if they lie almost entirely within one share.
    fn split_span_jobs(&mut self, thread_cost: f64) {
        let tolerance = SPLIT_COST + SPLIT_COST_FRACTION * thread_cost;
        let (costs, mut job_index, mut thread_index) = (&self.cumulative_costs, 0, 0);
        for node in &self.nodes {
            let end_job = job_index + node.spans.len();
            let next_boundary = ((costs[job_index] + tolerance) / thread_cost).ceil() * thread_cost;
            let job_count = if next_boundary < costs[end_job] - tolerance { 1 } else { node.spans.len() };
            while job_index < end_job {
                let (start_cost, end_cost) = (costs[job_index], costs[job_index + job_count]);
                let owner = ((start_cost.midpoint(end_cost) / thread_cost) as usize).min(self.active_thread_count - 1);
                if owner > thread_index {
                    thread_index = owner;
                    self.threads[owner].spans.start = job_index;
                }
                job_index += job_count;
                self.threads[thread_index].spans.end = job_index;
                self.threads[thread_index].cost += end_cost - start_cost;
            }
        }
    }

    /// Returns the greatest number of consecutive threads that each continue a prefix tree of the preceding thread.
    fn count_chain_threads(&self) -> usize {
        let find_root = |job_index: usize| {
            let ancestors =
                std::iter::successors(Some(self.span_jobs[job_index].node_index), |&index| self.nodes[index].parent);
            ancestors.last()
        };
        let (mut max_count, mut count, mut previous_root) = (0, 0, None);
        for thread in self.get_threads().iter().filter(|thread| !thread.spans.is_empty()) {
            let (first_root, last_root) = (find_root(thread.spans.start), find_root(thread.spans.end - 1));
            count = if first_root == previous_root { count + 1 } else { 1 };
            max_count = max_count.max(count);
            (count, previous_root) = (if last_root == first_root { count } else { 1 }, last_root);
        }
        max_count
    }

    fn record_readers(&mut self, batch: &JobBatch) {
        self.readers.clear();
        self.readers.resize(batch.sequences.len() * batch.head_groups.len(), Readers::None);
        for (thread_index, thread) in self.threads.iter().enumerate() {
            for job in self.span_jobs[thread.spans.clone()].iter().filter(|job| job.has_new_tokens) {
                let sequence_index = self.nodes[job.node_index].sequence_index;
                let readers = &mut self.readers[sequence_index * batch.head_groups.len() + job.kv_head];
                let is_only_reader = [Readers::None, Readers::One(thread_index)].contains(readers);
                *readers = if is_only_reader { Readers::One(thread_index) } else { Readers::Several };
            }
        }
        self.has_shared_stores = self.readers.contains(&Readers::Several);
    }

    /// The only reader of a sequence's new tokens also stores them. Groups with several readers, who wait for them, go
    /// to the threads in turn. Groups without a reader go to the thread with the least work.
    fn assign_store_jobs(&mut self, batch: &JobBatch) {
        let threads = &mut self.threads[..self.active_thread_count];
        let mut thread_index = 0;
        for is_read in [true, false] {
            for (index, &readers) in self.readers.iter().enumerate() {
                if (readers != Readers::None) != is_read {
                    continue;
                }
                let sequence = &batch.sequences[index / batch.head_groups.len()];
                for row_index in 0..sequence.row_count {
                    let position = sequence.first_position + row_index;
                    let token = position % GROUP_TOKEN_COUNT;
                    thread_index = match readers {
                        _ if row_index > 0 && token > 0 => thread_index,
                        Readers::One(reader_index) => reader_index,
                        Readers::Several => (thread_index + 1) % threads.len(),
                        Readers::None => (0..threads.len())
                            .min_by(|&left, &right| threads[left].cost.total_cmp(&threads[right].cost))
                            .expect("active_thread_count is positive"),
                    };
                    threads[thread_index].cost += batch.get_head_cost();
                    threads[thread_index].stores.push(StoreJob {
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
}

/// Returns the row count of a block of `sequence` with `head_count` query heads, such that all its tiles are full.
fn get_block_row_count(sequence: &PlannedSequence, head_count: usize) -> usize {
    let is_large = sequence.first_position >= LARGE_BLOCK_MIN_POSITION;
    let query_count = if is_large { LARGE_BLOCK_QUERY_COUNT } else { SMALL_BLOCK_QUERY_COUNT };
    query_count.div_ceil(head_count).next_multiple_of((MAX_TILE_SIZE >> head_count.trailing_zeros()).max(1))
}
