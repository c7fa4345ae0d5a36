//! What one thread does in a call: store its tokens, compute its spans and those that it steals, and merge them.
//!
//! A segment is a run of consecutive spans of one node on one thread. Spans must merge in position order, so a segment
//! whose preceding spans are still being computed keeps its partial results, and merges them when the thread has no jobs
//! left. Only the merged state passes from thread to thread, and the partial results stay in their thread's cache.
//! If that chain of threads would be long, `gather` merges the deferred segments instead.

use std::ops::Range;
use std::sync::atomic::Ordering;

use bytemuck::Zeroable;
use caldera_system::{Backoff, prefetch_into_l1};

use super::execute::AttentionCall;
use super::format::QuantizedHead;
use super::gather::{DeferredSpans, GatherScratch, SpanRange};
use super::groups::SpanGroups;
use super::head::BATCH_HEAD_COUNT;
use super::partial::{QueryResults, get_partial_line_count, get_run_length};
use super::rows::RowScratch;
use super::schedule::{Query, Schedule, SpanJob, SpanNode};
use super::softmax::TileScratch;
use super::span::{Tile, get_tile_size};
use super::{Line, MAX_TILE_SIZE, SPAN_TOKEN_COUNT, grow_lines};
use crate::checksum::read_word;
use crate::simd::Simd;

/// The bits of a merge position that hold a span index. The others hold the call index.
const SPAN_BIT_COUNT: u32 = 24;

pub(super) struct ThreadScratch {
    rows: RowScratch,
    tile: TileScratch,
    /// The queries of `Worker::prepared_queries`.
    queries: Vec<QuantizedHead>,
    /// The states of `finished_queries`, followed by those of the segment that is being merged.
    states: Vec<Line>,
    /// The totals of that segment.
    totals: Vec<Line>,
    /// Queries whose outputs are written together.
    finished_queries: Vec<Query>,
    gather: GatherScratch,
}

impl ThreadScratch {
    pub(super) fn new() -> Self {
        Self {
            rows: Zeroable::zeroed(),
            tile: Zeroable::zeroed(),
            queries: Vec::new(),
            states: Vec::new(),
            totals: Vec::new(),
            finished_queries: Vec::new(),
            gather: GatherScratch::default(),
        }
    }
}

struct Worker<'a, S> {
    simd: S,
    call: &'a AttentionCall<'a>,
    schedule: &'a Schedule,
    scratch: &'a mut ThreadScratch,
    deferred: &'a mut DeferredSpans,
    thread_index: usize,
    /// The lines of one partial result.
    line_count: usize,
    /// Indexes into `Schedule::queries`.
    prepared_queries: Range<usize>,
    /// The lines of `DeferredSpans::partials` that deferred segments use.
    deferred_line_count: usize,
    /// Whether every store that the jobs of this thread read is known to have ended.
    are_stores_visible: bool,
}

#[inline(always)]
pub(super) fn run_worker<S: Simd>(simd: S, call: &AttentionCall, thread_index: usize, scratch: &mut ThreadScratch) {
    let schedule = &call.step.schedule;
    let thread = &schedule.get_threads()[thread_index];
    let first_queries = &schedule.queries[select_queries(schedule, thread.spans.clone())];
    call.prefetch_heads(&thread.stores[..thread.stores.len().min(BATCH_HEAD_COUNT)], first_queries);
    for jobs in thread.stores.chunks(BATCH_HEAD_COUNT) {
        call.store_tokens(simd, jobs, &mut scratch.rows);
    }
    call.queues.publish_jobs(thread_index, call.call_index, thread.spans.clone());

    // SAFETY: each thread has its own index, and other threads read the element only after the barrier below.
    let deferred = unsafe { &mut *call.deferred_spans.get_mut(thread_index..thread_index + 1)[0] };
    deferred.segments.clear();
    let mut worker = Worker {
        deferred,
        simd,
        call,
        schedule,
        scratch,
        thread_index,
        line_count: get_partial_line_count(&call.step.layout),
        prepared_queries: 0..0,
        deferred_line_count: 0,
        are_stores_visible: !schedule.has_shared_stores,
    };
    loop {
        let mut remaining_jobs = call.queues.pop_job(thread_index);
        while let Some(jobs) = remaining_jobs {
            remaining_jobs = worker.compute_segment(jobs);
        }
        if !schedule.allows_stealing {
            break;
        }
        call.queues.wait_for_all_threads(call.call_index, call.wait_policy);
        worker.are_stores_visible = true;
        if !call.queues.steal_jobs(thread_index, &schedule.cumulative_costs) {
            break;
        }
    }
    if !schedule.uses_gather {
        worker.merge_deferred_segments();
    }
    worker.write_finished_queries();
    if schedule.uses_gather {
        call.barrier.wait();
        // SAFETY: all threads have passed the barrier, and no longer use their `Worker`.
        unsafe { call.gather_segments(simd, thread_index, &mut scratch.gather, &mut scratch.rows) };
    }
}

/// Returns the queries to prepare for `jobs`: those of the first job, and enough of the next to fill a batch.
#[inline(always)]
fn select_queries(schedule: &Schedule, jobs: Range<usize>) -> Range<usize> {
    let jobs = &schedule.span_jobs[jobs];
    let Some((first, last)) = jobs.first().zip(jobs.last()) else { return 0..0 };
    let (first, last) = (&schedule.nodes[first.node_index].queries, &schedule.nodes[last.node_index].queries);
    first.start..last.end.min(first.start + BATCH_HEAD_COUNT).max(first.end)
}

impl<'a, S: Simd> Worker<'a, S> {
    /// Computes the first of `jobs`, which this thread has popped, and its successors in the same node until the queue
    /// is empty. Returns the result of the last pop.
    #[inline(always)]
    fn compute_segment(&mut self, mut jobs: Range<usize>) -> Option<Range<usize>> {
        let span_jobs = &self.schedule.span_jobs;
        let &SpanJob { node_index, span_index, .. } = &span_jobs[jobs.start];
        let node = &self.schedule.nodes[node_index];
        self.prepare_queries(node, jobs.clone());
        let mut segment = SpanRange { node_index, spans: span_index..span_index, first_line: self.deferred_line_count };
        let is_deferred = !self.try_load_states(&segment);
        let mut groups = self.get_groups(&span_jobs[jobs.start]);
        let remaining_jobs = loop {
            let next_groups = if jobs.len() > 1 { Some(self.get_groups(&span_jobs[jobs.start + 1])) } else { None };
            self.visit_checksums(&span_jobs[jobs.start], prefetch_into_l1);
            self.compute_span(&segment, is_deferred, &groups, next_groups.as_ref());
            self.verify_span(&span_jobs[jobs.start]);
            segment.spans.end += 1;
            match (self.call.queues.pop_job(self.thread_index), next_groups) {
                (Some(remaining), Some(next)) if segment.spans.end < node.spans.end => {
                    (jobs, groups) = (remaining, next)
                }
                (remaining_jobs, _) => break remaining_jobs,
            }
        };
        if is_deferred {
            self.deferred.segments.push(segment);
        } else {
            self.finish_segment(&segment);
        }
        remaining_jobs
    }

    #[inline(always)]
    fn prepare_queries(&mut self, node: &SpanNode, jobs: Range<usize>) {
        if self.prepared_queries.start <= node.queries.start && node.queries.end <= self.prepared_queries.end {
            return;
        }
        self.prepared_queries = select_queries(self.schedule, jobs);
        let queries = &self.schedule.queries[self.prepared_queries.clone()];
        if self.scratch.queries.len() < queries.len() {
            self.scratch.queries.resize(queries.len(), Zeroable::zeroed());
        }
        self.call.prepare_queries(self.simd, queries, &mut self.scratch.rows, &mut self.scratch.queries);
    }

    #[inline(always)]
    fn get_groups(&mut self, job: &SpanJob) -> SpanGroups<'a> {
        let (call, layout) = (self.call, &self.call.step.layout);
        if job.has_new_tokens && !std::mem::replace(&mut self.are_stores_visible, true) {
            call.queues.wait_for_all_threads(call.call_index, call.wait_policy);
        }
        // Local copies let the compiler hoist the part of the address that all pages share.
        let (page_map, kv_head) = (call.page_map, job.kv_head);
        SpanGroups::new(
            layout,
            job.list_pages(&call.step.pages, layout).map(|(page, byte_count)| {
                let start = page_map.get_range(kv_head, page).start;
                // SAFETY: any store to this page has ended, either on this thread or before `wait_for_all_threads`.
                unsafe { call.cache.get(start..start + byte_count) }
            }),
        )
    }

    /// Visits the stored checksum of each group that `job` reads. Must follow `get_groups`.
    #[inline(always)]
    fn visit_checksums(&self, job: &SpanJob, mut visit: impl FnMut(&[u8])) {
        let (call, layout) = (self.call, &self.call.step.layout);
        for (page, byte_count) in job.list_pages(&call.step.pages, layout) {
            let page_start = call.page_map.get_range(job.kv_head, page).start;
            for group_index in 0..1 + usize::from(byte_count > layout.byte_count) {
                let [_, checksum] = layout.locate_group(page_start, group_index);
                // SAFETY: as in `get_groups`.
                visit(unsafe { call.cache.get(checksum) });
            }
        }
    }

    /// Must follow `compute_span` for `job`.
    #[inline(always)]
    fn verify_span(&mut self, job: &SpanJob) {
        let mut expected = 0_u32;
        self.visit_checksums(job, |checksum| expected = expected.wrapping_add(read_word(checksum)));
        self.call
            .mismatch_flag
            .record_check(std::mem::take(&mut self.scratch.tile.line_sum).get_checksum() == expected);
    }

    /// Returns how many queries of `node` have no token in the span `span_index`. They precede the others.
    #[inline(always)]
    fn count_skipped_queries(&self, node: &SpanNode, span_index: usize) -> usize {
        let queries = &self.schedule.queries[node.queries.clone()];
        queries.iter().take_while(|query| query.count_spans() <= span_index).count()
    }

    /// Computes the span after `segment`. Its results go to the deferred ones if `is_deferred`, and otherwise to the states.
    #[inline(always)]
    fn compute_span(
        &mut self,
        segment: &SpanRange,
        is_deferred: bool,
        groups: &SpanGroups,
        next_groups: Option<&SpanGroups>,
    ) {
        caldera_system::record_work_unit();
        let (node, span_index) = (&self.schedule.nodes[segment.node_index], segment.spans.end);
        let queries = &self.schedule.queries[node.queries.clone()];
        let mut query_index = self.count_skipped_queries(node, span_index);
        let (simd, node_line_count) = (self.simd, queries.len() * self.line_count);
        let (is_merged, partials) = if is_deferred {
            let is_merged = !segment.has_own_partials(&self.call.step.layout, span_index);
            self.deferred_line_count += if is_merged { 0 } else { node_line_count };
            grow_lines(&mut self.deferred.partials, self.deferred_line_count);
            (is_merged, &mut self.deferred.partials[self.deferred_line_count - node_line_count..])
        } else {
            let (lines, _) = self.get_state_ranges(node);
            (self.select_results(node, query_index).begin_span(simd, span_index), &mut self.scratch.states[lines])
        };
        let (tile_scratch, heads) = (&mut self.scratch.tile, &self.scratch.queries);
        let heads = &heads[node.queries.start - self.prepared_queries.start..];
        let tile_count = (queries.len() - query_index) / get_tile_size::<S>(usize::MAX);
        if let Some(next_groups) = next_groups {
            next_groups.prefetch_keys_beyond(groups);
        }
        let mut tile_index = 0;
        while query_index < queries.len() {
            let tile_size = get_tile_size::<S>(queries.len() - query_index);
            let mut token_counts = [0; MAX_TILE_SIZE];
            for (token_count, query) in token_counts.iter_mut().zip(&queries[query_index..][..tile_size]) {
                *token_count = (query.position + 1 - span_index * SPAN_TOKEN_COUNT).min(SPAN_TOKEN_COUNT);
            }
            let tile = Tile {
                groups,
                next_groups,
                tile_index,
                tile_count,
                is_last: query_index + tile_size == queries.len(),
                is_merged,
                queries: &heads[query_index..][..tile_size],
                token_counts: &token_counts,
            };
            let targets = &mut partials[query_index * self.line_count..][..tile_size * self.line_count];
            // These lines were last used in another call.
            if is_deferred && !is_merged {
                prefetch_into_l1(bytemuck::cast_slice(targets));
            }
            tile.compute_partials(self.simd, tile_scratch, targets);
            tile_index += 1;
            query_index += tile_size;
        }
    }

    /// Returns the lines for the queries of `node` in `ThreadScratch::states` and in `AttentionCall::shared_states`.
    #[inline(always)]
    fn get_state_ranges(&self, node: &SpanNode) -> (Range<usize>, Range<usize>) {
        let (first_line, line_count) = (self.scratch.finished_queries.len() * self.line_count, self.line_count);
        (
            first_line..first_line + node.queries.len() * line_count,
            node.queries.start * line_count..node.queries.end * line_count,
        )
    }

    /// Returns the results of the queries of `node` from `first_query` on.
    #[inline(always)]
    fn select_results(&mut self, node: &SpanNode, first_query: usize) -> QueryResults<'_> {
        let ((lines, _), first_line) = (self.get_state_ranges(node), first_query * self.line_count);
        QueryResults {
            layout: &self.call.step.layout,
            totals: &mut self.scratch.totals[first_line..lines.len()],
            states: &mut self.scratch.states[lines][first_line..],
        }
    }

    #[inline(always)]
    fn encode_merge_position(&self, end_span: usize) -> u64 {
        self.call.call_index << SPAN_BIT_COUNT | end_span as u64
    }

    /// Loads the merged results of the spans before `segment`. Returns false if they are not complete yet.
    #[inline(always)]
    fn try_load_states(&mut self, segment: &SpanRange) -> bool {
        let node = &self.schedule.nodes[segment.node_index];
        let (lines, shared_lines) = self.get_state_ranges(node);
        grow_lines(&mut self.scratch.states, lines.end);
        grow_lines(&mut self.scratch.totals, lines.len());
        let predecessor = if segment.spans.start == node.spans.start { node.parent } else { Some(segment.node_index) };
        let Some(predecessor) = predecessor else { return true };
        let position = self.call.merge_positions[predecessor].load(Ordering::Acquire);
        let is_complete = position == self.encode_merge_position(segment.spans.start);
        if is_complete {
            if segment.spans.start > get_run_length(&self.call.step.layout) {
                // SAFETY: as below.
                let totals = unsafe { self.call.shared_totals.get(shared_lines.clone()) };
                self.scratch.totals[..lines.len()].copy_from_slice(totals);
            }
            // SAFETY: the preceding segment has written these lines, and later ones wait for `finish_segment`.
            self.scratch.states[lines].copy_from_slice(unsafe { self.call.shared_states.get(shared_lines) });
        }
        is_complete
    }

    /// Passes the states of `segment`, which has been merged, to the next segments or to the output.
    #[inline(always)]
    fn finish_segment(&mut self, segment: &SpanRange) {
        let node = &self.schedule.nodes[segment.node_index];
        if node.is_leaf && segment.spans.end == node.spans.end {
            let (simd, queries) = (self.simd, &self.schedule.queries[node.queries.clone()]);
            self.select_results(node, 0).finish_queries(simd, queries);
            self.scratch.finished_queries.extend(queries);
            if self.scratch.finished_queries.len() >= BATCH_HEAD_COUNT {
                self.write_finished_queries();
            }
            return;
        }
        let (lines, shared_lines) = self.get_state_ranges(node);
        if segment.spans.end > get_run_length(&self.call.step.layout) {
            // SAFETY: as below.
            let totals = unsafe { self.call.shared_totals.get_mut(shared_lines.clone()) };
            totals.copy_from_slice(&self.scratch.totals[..lines.len()]);
        }
        // SAFETY: the segments of these queries access the lines in position order, and the next waits for this store.
        unsafe { self.call.shared_states.get_mut(shared_lines) }.copy_from_slice(&self.scratch.states[lines]);
        let position = self.encode_merge_position(segment.spans.end);
        self.call.merge_positions[segment.node_index].store(position, Ordering::Release);
    }

    /// A segment waits only for earlier jobs, and each thread merges in job order, so the waits cannot form a cycle.
    #[inline(always)]
    fn merge_deferred_segments(&mut self) {
        let segments = &mut self.deferred.segments;
        segments.sort_unstable_by_key(|segment| std::cmp::Reverse((segment.node_index, segment.spans.start)));
        while let Some(segment) = self.deferred.segments.pop() {
            let mut backoff = Backoff::new(self.call.wait_policy);
            while !self.try_load_states(&segment) {
                self.write_finished_queries();
                backoff.wait();
            }
            let node = &self.schedule.nodes[segment.node_index];
            let (simd, partials) = (self.simd, std::mem::take(&mut self.deferred.partials));
            let results = partials[segment.first_line..].chunks_exact(node.queries.len() * self.line_count);
            for (span_index, lines) in segment.list_partial_spans(&self.call.step.layout).zip(results) {
                let first_query = self.count_skipped_queries(node, span_index);
                let lines = &lines[first_query * self.line_count..];
                self.select_results(node, first_query).add_partials(simd, span_index, lines);
            }
            self.deferred.partials = partials;
            self.finish_segment(&segment);
        }
    }

    #[inline(always)]
    fn write_finished_queries(&mut self) {
        let ThreadScratch { rows, states, finished_queries, .. } = self.scratch;
        if !finished_queries.is_empty() {
            // SAFETY: only the thread that merges the last span of a query finishes it.
            unsafe { self.call.write_outputs(self.simd, finished_queries, states, rows) };
            finished_queries.clear();
        }
    }
}
