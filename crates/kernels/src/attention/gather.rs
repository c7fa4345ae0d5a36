//! The merge of deferred segments after a barrier, in which each thread reads its queries' partial results from all
//! threads. It moves more bytes than a chain of threads does, but its latency does not grow with their count.

use std::ops::Range;

use caldera_system::prefetch_into_l1;

use super::execute::AttentionCall;
use super::format::GroupLayout;
use super::partial::{QueryResults, get_partial_line_count, get_run_length, get_run_start};
use super::rows::RowScratch;
use super::schedule::Query;
use super::{Line, grow_lines};
use crate::simd::Simd;

/// How far ahead of the merge the partial results are prefetched. Most of them are in another core's cache.
const PREFETCH_LINE_COUNT: usize = 72;

/// Consecutive spans of one node that one thread computes.
#[derive(Clone)]
pub(super) struct SpanRange {
    pub(super) node_index: usize,
    pub(super) spans: Range<usize>,
    /// The index of its first line in `DeferredSpans::partials`.
    pub(super) first_line: usize,
}

impl SpanRange {
    /// Returns false if the results of `span_index` merge into those before, because its run starts within the segment.
    #[inline(always)]
    pub(super) fn has_own_partials(&self, layout: &GroupLayout, span_index: usize) -> bool {
        !(self.spans.start..span_index).contains(&get_run_start(layout, span_index))
    }

    #[inline(always)]
    pub(super) fn list_partial_spans(&self, layout: &GroupLayout) -> impl Iterator<Item = usize> {
        self.spans.clone().filter(|&span_index| self.has_own_partials(layout, span_index))
    }
}

/// The segments that one thread could not merge at once, because their preceding spans were not complete.
#[derive(Default)]
pub(super) struct DeferredSpans {
    pub(super) segments: Vec<SpanRange>,
    /// The results of `segments`, for each of `SpanRange::list_partial_spans` and each query.
    pub(super) partials: Vec<Line>,
}

#[derive(Default)]
pub(super) struct GatherScratch {
    /// The segments of all threads, each with its thread index.
    segments: Vec<(SpanRange, usize)>,
    /// Indexes into `Schedule::queries`.
    query_indexes: Vec<usize>,
    queries: Vec<Query>,
    states: Vec<Line>,
    totals: Vec<Line>,
    merges: Vec<Merge>,
}

/// One partial result in `DeferredSpans::partials` of thread `owner_index`, and the index of its query's state.
struct Merge {
    slot: usize,
    span_index: usize,
    owner_index: usize,
    first_line: usize,
}

impl AttentionCall<'_> {
    /// Finishes those queries with deferred segments whose index modulo the thread count is `thread_index`.
    ///
    /// # Safety
    /// No thread may write `deferred_spans` or `shared_states` any more, nor merge deferred segments in another way.
    #[inline(always)]
    pub(super) unsafe fn gather_segments<S: Simd>(
        &self,
        simd: S,
        thread_index: usize,
        scratch: &mut GatherScratch,
        row_scratch: &mut RowScratch,
    ) {
        let (schedule, line_count) = (&self.step.schedule, get_partial_line_count(&self.step.layout));
        let (layout, thread_count) = (&self.step.layout, schedule.active_thread_count);
        let get_lines = |index: usize| index * line_count..(index + 1) * line_count;
        // SAFETY: the caller excludes writers.
        let (threads, shared_states) =
            unsafe { (self.deferred_spans.get(0..thread_count), self.shared_states.get(0..self.shared_states.len())) };
        let list_own_queries = |segment: &SpanRange| {
            let Range { start, end } = schedule.nodes[segment.node_index].queries;
            (start + (thread_index + thread_count - start % thread_count) % thread_count..end).step_by(thread_count)
        };
        let GatherScratch { segments, query_indexes, queries, states, totals, merges } = scratch;
        segments.clear();
        for (owner_index, owner) in threads.iter().enumerate() {
            segments.extend(owner.segments.iter().map(|segment| (segment.clone(), owner_index)));
        }
        segments.sort_unstable_by_key(|(segment, _)| (segment.node_index, segment.spans.start));
        query_indexes.clear();
        query_indexes.extend(segments.iter().flat_map(|(segment, _)| list_own_queries(segment)));
        query_indexes.sort_unstable();
        query_indexes.dedup();

        // The segment before a query's first deferred one has stored its state, and all later ones are deferred too.
        queries.clear();
        states.clear();
        grow_lines(totals, query_indexes.len() * line_count);
        for (slot, &query_index) in query_indexes.iter().enumerate() {
            queries.push(schedule.queries[query_index]);
            states.extend_from_slice(&shared_states[get_lines(query_index)]);
            if queries[slot].count_spans() > get_run_length(layout) {
                // SAFETY: the caller excludes writers.
                totals[get_lines(slot)].copy_from_slice(unsafe { self.shared_totals.get(get_lines(query_index)) });
            }
        }
        merges.clear();
        for (segment, owner_index) in segments.iter() {
            let node_queries = &schedule.nodes[segment.node_index].queries;
            let first_slot = query_indexes.partition_point(|&other| other < node_queries.start);
            for (span_offset, span_index) in segment.list_partial_spans(layout).enumerate() {
                for (slot, query_index) in (first_slot..).zip(list_own_queries(segment)) {
                    if span_index < queries[slot].count_spans() {
                        let partial_index = span_offset * node_queries.len() + query_index - node_queries.start;
                        let first_line = segment.first_line + partial_index * line_count;
                        merges.push(Merge { slot, span_index, owner_index: *owner_index, first_line });
                    }
                }
            }
        }
        let get_partial = |merge: &Merge| &threads[merge.owner_index].partials[merge.first_line..][..line_count];
        let distance = PREFETCH_LINE_COUNT.div_ceil(line_count);
        for index in 0..merges.len() + distance {
            if let Some(merge) = merges.get(index) {
                prefetch_into_l1(bytemuck::cast_slice(get_partial(merge)));
            }
            if let Some(merge) = merges.get(index.wrapping_sub(distance)) {
                let (states, totals) = (&mut states[get_lines(merge.slot)], &mut totals[get_lines(merge.slot)]);
                QueryResults { layout, states, totals }.add_partials(simd, merge.span_index, get_partial(merge));
            }
        }
        for (slot, query) in queries.chunks(1).enumerate() {
            let (states, totals) = (&mut states[get_lines(slot)], &mut totals[get_lines(slot)]);
            QueryResults { layout, states, totals }.finish_queries(simd, query);
        }
        // SAFETY: each query has one remainder, and no thread has finished a query with a deferred segment.
        unsafe { self.write_outputs(simd, queries, states, row_scratch) };
    }
}
