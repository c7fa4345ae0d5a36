//! What all layers of one step share: the batch, its RoPE table, its schedule and the scratch memory.

use std::ops::Range;
use std::sync::atomic::AtomicU64;

use crossbeam_utils::CachePadded;

use super::cache::KvCache;
use super::format::{GroupLayout, KvType};
use super::gather::DeferredSpans;
use super::head::get_hadamard_order;
use super::partial::{get_partial_line_count, get_run_length};
use super::queue::JobQueues;
use super::rope::{Rope, RopeCache};
use super::schedule::{JobBatch, PlannedSequence, Schedule, StoreJob};
use super::worker::ThreadScratch;
use super::{Line, MAX_HEAD_SIZE, PAGE_TOKEN_COUNT, SPAN_PAGE_COUNT, grow_lines};
use crate::checksum::sum_bytes;
use crate::simd::{LANE_COUNT, Simd};

/// One page of every span is prefetched before the next page of any. If the prefetch ends early, the remaining memory
/// reads are then spread over the whole call, and overlap with all of its arithmetic.
const PREFETCH_PAGE_ORDER: [usize; SPAN_PAGE_COUNT] = [0, 2, 1, 3];

/// The attention heads of one rank. All head indexes are local to it.
#[derive(Clone, Debug, PartialEq)]
pub struct AttentionShape {
    /// At most `MAX_HEAD_SIZE`.
    pub head_size: usize,
    /// The KV head of each query head, in ascending order.
    pub query_head_kv_heads: Vec<usize>,
    pub kv_head_count: usize,
    pub kv_type: KvType,
    /// Multiplies the dot product of a query and a key.
    pub score_scale: f32,
    pub rope: Rope,
}

/// The new rows of one sequence.
#[derive(Clone, Debug)]
pub struct AttentionSequence<'a> {
    /// The page of each 64 positions, up to the last new row. A page with a new row must occur only once in the batch.
    pub pages: &'a [u32],
    pub first_position: usize,
    pub first_row: usize,
    pub row_count: usize,
    /// The query heads to compute for these rows. K and V are stored even if it is empty.
    pub query_heads: Range<usize>,
}

/// The part of a plan that all threads read.
pub(super) struct StepData {
    pub(super) shape: AttentionShape,
    pub(super) layout: GroupLayout,
    /// Converts the dot product of two transformed heads to a base-2 score.
    pub(super) score_factor: f32,
    pub(super) pages: Vec<u32>,
    /// One more than the last row of any sequence.
    pub(super) row_count: usize,
    pub(super) schedule: Schedule,
    pub(super) rope_tables: Vec<Line>,
    /// One for each row. The tables of a prefill chunk stay in memory for many steps.
    rope_checksums: Vec<u32>,
}

impl StepData {
    fn get_rope_range(&self, row: usize) -> Range<usize> {
        let line_count = 2 * self.layout.padded_size / LANE_COUNT;
        row * line_count..(row + 1) * line_count
    }

    #[inline(always)]
    pub(super) fn is_rope_table_intact<S: Simd>(&self, simd: S, row: usize) -> bool {
        sum_bytes(simd, bytemuck::cast_slice(&self.rope_tables[self.get_rope_range(row)])) == self.rope_checksums[row]
    }
}

/// Reusable state of `Kernels::attend`. Its buffers only grow, so there is no allocation in steady state.
pub struct AttentionPlan {
    pub(super) step: StepData,
    /// The calls since `prepare`. Padded, because it is the only field that each call writes.
    pub(super) call_count: CachePadded<u64>,
    pub(super) queues: JobQueues,
    /// For each node: the last call that merged any of its spans, and the end of the spans in `shared_states`.
    pub(super) merge_positions: Vec<CachePadded<AtomicU64>>,
    /// For each query: the state and the total of its first spans, which one segment passes to the next.
    pub(super) shared_states: Vec<Line>,
    pub(super) shared_totals: Vec<Line>,
    /// This field and the next have one entry per thread of the pool.
    pub(super) scratches: Vec<ThreadScratch>,
    pub(super) deferred_spans: Vec<CachePadded<DeferredSpans>>,
    rope_cache: RopeCache,
    head_groups: Vec<Range<usize>>,
    sequences: Vec<PlannedSequence>,
    written_pages: Vec<u32>,
}

impl AttentionPlan {
    /// Panics if `shape` is inconsistent.
    pub fn new(shape: AttentionShape) -> Self {
        let AttentionShape { head_size, kv_head_count, query_head_kv_heads: kv_heads, .. } = &shape;
        assert!((1..=MAX_HEAD_SIZE).contains(head_size), "head_size {head_size} is not in 1..={MAX_HEAD_SIZE}");
        assert!(2 * shape.rope.frequencies.len() <= *head_size, "RoPE has more channels than head_size {head_size}");
        assert!(
            kv_heads.is_sorted() && kv_heads.iter().all(|kv_head| kv_head < kv_head_count),
            "query_head_kv_heads {kv_heads:?} must ascend and be below kv_head_count {kv_head_count}"
        );
        let find_first_head = |kv_head: usize| kv_heads.partition_point(|&other| other < kv_head);
        let head_groups =
            (0..*kv_head_count).map(|kv_head| find_first_head(kv_head)..find_first_head(kv_head + 1)).collect();
        let layout = GroupLayout::new(shape.kv_type, *head_size);
        let score_factor = shape.score_scale * std::f32::consts::LOG2_E / get_hadamard_order(layout.padded_size) as f32;
        let step = StepData {
            shape,
            layout,
            score_factor,
            pages: Vec::new(),
            row_count: 0,
            schedule: Schedule::default(),
            rope_tables: Vec::new(),
            rope_checksums: Vec::new(),
        };
        Self {
            step,
            call_count: CachePadded::default(),
            queues: JobQueues::default(),
            merge_positions: Vec::new(),
            shared_states: Vec::new(),
            shared_totals: Vec::new(),
            scratches: Vec::new(),
            deferred_spans: Vec::new(),
            rope_cache: RopeCache::default(),
            head_groups,
            sequences: Vec::new(),
            written_pages: Vec::new(),
        }
    }

    pub fn get_shape(&self) -> &AttentionShape {
        &self.step.shape
    }

    /// Plans the calls of one step for a pool of `thread_count` threads.
    ///
    /// Panics if rows overlap, if a sequence has too few pages, or if a page with a new row occurs twice.
    pub fn prepare(&mut self, sequences: &[AttentionSequence], thread_count: usize) {
        assert!(thread_count > 0, "thread_count is 0");
        // If validation panics, the previous schedule must not run on the new pages.
        self.step.schedule.active_thread_count = 0;
        self.copy_sequences(sequences);
        self.check_exclusive_access();

        let step = &mut self.step;
        step.row_count = self.sequences.last().map_or(0, |sequence| sequence.first_row + sequence.row_count);
        let rope_line_count = step.get_rope_range(step.row_count).start;
        grow_lines(&mut step.rope_tables, rope_line_count);
        self.rope_cache.reserve_rows(step.row_count, step.get_rope_range(0).end);
        step.rope_checksums.resize(step.row_count, 0);
        for sequence in self.sequences.iter().filter(|_| step.shape.kv_head_count > 0) {
            for row_index in 0..sequence.row_count {
                let range = step.get_rope_range(sequence.first_row + row_index);
                let table = &mut step.rope_tables[range];
                step.rope_checksums[sequence.first_row + row_index] =
                    self.rope_cache.write_table(&step.shape.rope, sequence.first_position + row_index, table);
            }
        }

        let batch = JobBatch {
            layout: &step.layout,
            sequences: &self.sequences,
            pages: &step.pages,
            head_groups: &self.head_groups,
        };
        step.schedule.assign_jobs(&batch, thread_count);
        let schedule = &step.schedule;
        *self.call_count = 0;
        self.queues.reset_queues(schedule.active_thread_count, schedule.span_jobs.len());
        self.merge_positions.clear();
        self.merge_positions.resize_with(schedule.nodes.len(), CachePadded::default);
        grow_lines(&mut self.shared_states, schedule.queries.len() * get_partial_line_count(&step.layout));
        if schedule.nodes.iter().any(|node| node.spans.end > get_run_length(&step.layout)) {
            grow_lines(&mut self.shared_totals, self.shared_states.len());
        }
        self.scratches.resize_with(thread_count, ThreadScratch::new);
        self.deferred_spans.resize_with(thread_count, CachePadded::default);
    }

    fn copy_sequences(&mut self, sequences: &[AttentionSequence]) {
        self.sequences.clear();
        self.step.pages.clear();
        self.written_pages.clear();
        let head_count = self.step.shape.query_head_kv_heads.len();
        for sequence in sequences.iter().filter(|sequence| sequence.row_count > 0) {
            let &AttentionSequence { pages, first_position, first_row, row_count, ref query_heads } = sequence;
            let page_count = (first_position + row_count).div_ceil(PAGE_TOKEN_COUNT);
            assert!(page_count <= pages.len(), "a sequence has {} pages, expected {page_count}", pages.len());
            assert!(query_heads.end <= head_count, "query_heads {query_heads:?} exceed the {head_count} local heads");
            let (page_offset, query_heads) = (self.step.pages.len(), query_heads.clone());
            self.sequences.push(PlannedSequence { page_offset, first_position, first_row, row_count, query_heads });
            self.step.pages.extend_from_slice(&pages[..page_count]);
            self.written_pages.extend_from_slice(&pages[first_position / PAGE_TOKEN_COUNT..page_count]);
        }
        self.sequences.sort_unstable_by_key(|sequence| sequence.first_row);
        self.written_pages.sort_unstable();
    }

    /// The absence of data races in `Kernels::attend` depends on these conditions.
    fn check_exclusive_access(&self) {
        for pair in self.sequences.windows(2) {
            let row = pair[1].first_row;
            assert!(pair[0].first_row + pair[0].row_count <= row, "row {row} belongs to two sequences");
        }
        let use_count = self.step.pages.iter().filter(|page| self.written_pages.binary_search(page).is_ok()).count();
        assert!(
            use_count == self.written_pages.len() && self.written_pages.is_sorted_by(|left, right| left < right),
            "a page with a new row occurs twice in the batch"
        );
    }

    /// Calls `visit` with the KV bytes of the initial jobs of `thread_index` in `layer_index`, in the order in which to prefetch them,
    /// until it returns false. Each slice is at most one page of one head.
    pub fn visit_kv_bytes<'a>(
        &self,
        cache: &'a KvCache,
        layer_index: usize,
        thread_index: usize,
        mut visit: impl FnMut(&'a [u8]) -> bool,
    ) {
        let StepData { layout, pages, schedule, .. } = &self.step;
        let Some(thread) = schedule.get_threads().get(thread_index) else { return };
        let get_group = |job: &StoreJob| (job.kv_head, job.page, job.group_index);
        for jobs in thread.stores.chunk_by(|left, right| get_group(left) == get_group(right)) {
            let job = &jobs[0];
            let group = &cache.get_page(layer_index, job.kv_head, job.page)[job.group_index * layout.byte_count..];
            if !layout.get_token_ranges(job.token..job.token + jobs.len()).into_iter().all(|range| visit(&group[range]))
            {
                return;
            }
        }
        for page_index in PREFETCH_PAGE_ORDER {
            for job in &schedule.span_jobs[thread.spans.clone()] {
                let Some((page, byte_count)) = job.list_pages(pages, layout).nth(page_index) else { continue };
                if !visit(&cache.get_page(layer_index, job.kv_head, page)[..byte_count]) {
                    return;
                }
            }
        }
    }
}
