//! Distribution of work over threads. No choice made here affects a result.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrayvec::ArrayVec;
use caldera_system::{MAX_THREAD_COUNT, ThreadPool, split_evenly};
use crossbeam_utils::CachePadded;

use crate::matrix::Panels;

/// Jobs are copied to the driver's stack and run in batches of at most this many.
pub(super) const BATCH_JOB_COUNT: usize = 256;
/// Costs are in units of about 0.25 ns: one row times one cache line of 8-bit weights.
const MIN_PARALLEL_COST: usize = 4_000;
/// The least cost of a piece that another thread may steal.
const MIN_PIECE_COST: usize = 100_000;
const MAX_PIECES_PER_THREAD: usize = 16;
/// The cost of loading one line of weights.
const LINE_COST: usize = 8;
/// The part of the L2 cache for the input rows that are multiplied by one panel after another.
const CHUNK_BYTE_COUNT: usize = 512 << 10;

/// Returns the estimated cost of multiplying one panel by `row_count` rows.
pub(super) fn estimate_panel_cost(panels: Panels<'_>, row_count: usize) -> usize {
    let row_cost = if panels.weight_type.is_quantized() { 20 } else { 64 };
    panels.panel_line_count as usize * LINE_COST + panels.block_count as usize * row_cost * row_count
}

/// Returns the row count of the equal chunks, each of which stays in the L2 cache, that cover `row_count` rows.
pub(super) fn get_chunk_row_count(panels: Panels<'_>, row_count: usize) -> usize {
    let row_byte_count = panels.block_count as usize * if panels.weight_type.is_quantized() { 64 } else { 128 };
    if row_count <= 32 || row_count * row_byte_count <= CHUNK_BYTE_COUNT {
        return row_count.next_multiple_of(8);
    }
    row_count.div_ceil(row_count.div_ceil((CHUNK_BYTE_COUNT / row_byte_count).max(32))).next_multiple_of(8)
}

/// Returns the part of `0..count` with which thread `thread_index` starts, for work of the given total `cost`.
pub(super) fn get_thread_share(count: usize, cost: usize, thread_index: usize, thread_count: usize) -> Range<usize> {
    match (cost < MIN_PARALLEL_COST, thread_index) {
        (true, 0) => 0..count,
        (true, _) => 0..0,
        (false, _) => split_evenly(count, thread_count, thread_index),
    }
}

/// Calls `task(piece, share_end)` for disjoint pieces that cover `0..count`, where `share_end` is the end of the
/// thread share that contains the piece.
///
/// Each thread processes its share in order, so its weights are one stream. If the shares are large, a thread that
/// has finished steals pieces from the others.
#[inline]
pub(super) fn run_pieces(pool: &ThreadPool, count: usize, cost: usize, task: impl Fn(Range<usize>, usize) + Sync) {
    let thread_count = pool.get_thread_count();
    if cost < MIN_PARALLEL_COST || thread_count == 1 {
        return task(0..count, count);
    }
    let piece_count = (cost / thread_count / MIN_PIECE_COST).min(MAX_PIECES_PER_THREAD).min(count / thread_count);
    if piece_count < 2 {
        return pool.run(move |thread_index| {
            let share = get_thread_share(count, cost, thread_index, thread_count);
            task(share.clone(), share.end);
        });
    }
    let mut cursors = ArrayVec::<CachePadded<AtomicUsize>, MAX_THREAD_COUNT>::new();
    cursors.extend((0..thread_count).map(|_| CachePadded::default()));
    pool.run(|thread_index| {
        for owner in (thread_index..thread_count).chain(0..thread_index) {
            let share = get_thread_share(count, cost, owner, thread_count);
            let claim_piece =
                || Some(cursors[owner].fetch_add(1, Ordering::Relaxed)).filter(|&index| index < piece_count);
            while let Some(piece_index) = claim_piece() {
                let piece = split_evenly(share.len(), piece_count, piece_index);
                task(share.start + piece.start..share.start + piece.end, share.end);
            }
        }
    });
}

/// Splits `0..job_count` into batches.
pub(super) fn split_into_batches(job_count: usize) -> impl Iterator<Item = Range<usize>> {
    (0..job_count).step_by(BATCH_JOB_COUNT).map(move |start| start..job_count.min(start + BATCH_JOB_COUNT))
}
