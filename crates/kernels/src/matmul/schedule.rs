//! Distribution of work over threads. No choice made here affects a result.

use std::ops::Range;

use caldera_system::{PrefetchQueue, ThreadPool, split_evenly};

use super::piece_queue::PieceQueues;
use crate::matrix::Panels;

/// Costs are in units of about 0.15 ns. Below this cost, a fork-join and its cache misses take longer than they save.
const MIN_COLUMN_SPLIT_COST: usize = 32_000;
/// From this row count on, the residual step is split by row, so each row is already in the cache of one thread.
pub(crate) const MIN_ROW_SPLIT_ROW_COUNT: usize = 8;
/// In a split by row every thread reads all weights, so they must fit in its L2 cache.
const MAX_ROW_SPLIT_LINE_COUNT: usize = 8192;
/// A line of activations from another core costs about as much as this many lines of weights.
const TRANSFER_LINE_WEIGHT: usize = 6;
/// The least cost of a piece that another thread may steal. Threads get unequal shares of the memory bandwidth, so even
/// a few microseconds are worth balancing.
const MIN_PIECE_COST: usize = 12_000;
/// The least row count of such a piece in a split by row.
const PIECE_ROW_COUNT: usize = 16;
/// A thread's share has more pieces than the first count only if each still has a whole task.
const BASE_PIECES_PER_THREAD: usize = 16;
const MAX_PIECES_PER_THREAD: usize = 128;
/// The weights of this many jobs, as experts have, or of this many lines, are in no cache at their next use.
const MIN_STREAMED_JOB_COUNT: usize = 8;
const MIN_STREAMED_LINE_COUNT: usize = 1 << 18;
/// See `JobSizes::is_streaming`.
pub(super) const MAX_STREAMED_MEAN_ROW_COUNT: f32 = 3.5;
/// The cost of loading one line of weights.
const LINE_COST: usize = 8;
/// The part of the L2 cache for the input rows that are multiplied by one panel after another.
const CHUNK_BYTE_COUNT: usize = 512 << 10;

/// Returns the estimated cost of multiplying one panel by `row_count` rows.
pub(super) fn estimate_panel_cost(panels: Panels<'_>, row_count: usize) -> usize {
    let row_cost = if panels.weight_type.is_quantized() { 20 } else { 64 };
    panels.panel_line_count as usize * LINE_COST + panels.block_count as usize * row_cost * row_count
}

/// Returns the row count of the equal chunks, each of which stays in the L2 cache, that cover `row_count` rows. It is a
/// multiple of 4 and of the tile height, and at most `max_row_count`, which must be at least 32.
pub(super) fn get_chunk_row_count(panels: Panels<'_>, row_count: usize, max_row_count: usize) -> usize {
    let (block_byte_count, step) = if panels.weight_type.is_quantized() { (64, 12) } else { (128, 8) };
    if row_count <= 2 * step {
        return row_count.next_multiple_of(step);
    }
    let cached_row_count = CHUNK_BYTE_COUNT / (panels.block_count as usize * block_byte_count).max(1);
    let limit = cached_row_count.clamp(32, max_row_count) / step * step;
    row_count.div_ceil(row_count.div_ceil(limit).max(1)).next_multiple_of(step)
}

/// The size of a batch of jobs, which decides how it is split over threads.
#[derive(Clone, Copy, Default)]
pub(super) struct JobSizes {
    pub(super) cost: usize,
    /// The greatest row plus 1.
    pub(super) row_count: usize,
    job_count: usize,
    /// The sum of the jobs' row counts.
    job_row_count: usize,
    weight_line_count: usize,
    activation_line_count: usize,
    has_unsorted_rows: bool,
}

/// The part of a batch of jobs that one thread processes in one go.
pub(super) struct Piece {
    /// The thread that processes the piece.
    pub(super) thread_index: usize,
    /// A range of the *items* that a split by column distributes.
    pub(super) items: Range<usize>,
    /// The end of the consecutive items that the thread expects to process.
    pub(super) share_end: usize,
    /// `None` selects all rows.
    pub(super) rows: Option<Range<usize>>,
    /// False for work so small that its weights are expected in the L2 cache, prefetched during a collective.
    pub(super) is_prefetching: bool,
    /// See `JobSizes::is_streaming`.
    pub(super) is_streaming: bool,
}

impl Piece {
    /// Splits the rows, at multiples of the tile height, or else the items.
    fn select_part(&self, part_count: usize, part_index: usize) -> Self {
        let split_range = |range: &Range<usize>, step: usize| {
            let part = split_evenly(range.len().div_ceil(step), part_count, part_index);
            range.start + part.start * step..range.end.min(range.start + part.end * step)
        };
        match &self.rows {
            Some(rows) => Self { items: self.items.clone(), rows: Some(split_range(rows, 4)), ..*self },
            None => Self { items: split_range(&self.items, 1), rows: None, ..*self },
        }
    }

    /// Returns the indexes of the elements of `rows` that belong to this piece.
    #[inline(always)]
    pub(super) fn select_rows(&self, rows: &[u32]) -> Range<usize> {
        let find_index = |bound: usize| rows.partition_point(|&row| (row as usize) < bound);
        self.rows.as_ref().map_or(0..rows.len(), |range| find_index(range.start)..find_index(range.end))
    }
}

enum Split {
    /// The calling thread does all the work.
    None,
    /// Each thread keeps the same rows through consecutive operations, so activations stay in its cache.
    Rows,
    /// Each thread reads only its part of the weights.
    Columns,
}

impl JobSizes {
    /// Adds a job in which each of `rows` produces `output_line_count` lines from the product with `matrices`.
    pub(super) fn add_job(&mut self, matrices: &[Panels<'_>], rows: &[u32], output_line_count: usize, cost: usize) {
        self.cost += cost;
        self.job_count += 1;
        self.job_row_count += rows.len();
        self.row_count = self.row_count.max(rows.iter().fold(0, |last_row, &row| last_row.max(row)) as usize + 1);
        self.weight_line_count += matrices.iter().map(|panels| panels.lines.len()).sum::<usize>();
        self.activation_line_count += rows.len() * (matrices[0].block_count as usize + output_line_count);
        self.has_unsorted_rows |= !rows.is_sorted();
    }

    /// Returns whether the work is worth a fork-join.
    pub(super) fn is_parallel(&self) -> bool {
        self.cost >= MIN_COLUMN_SPLIT_COST
    }

    /// Returns whether the jobs should stream their weights. With a greater mean row count they should not, because the
    /// long prefetch distance then hides the memory time of small jobs behind the arithmetic of large ones.
    pub(super) fn is_streaming(&self, max_mean_row_count: f32) -> bool {
        let is_uncached = self.job_count >= MIN_STREAMED_JOB_COUNT || self.weight_line_count >= MIN_STREAMED_LINE_COUNT;
        is_uncached && self.is_parallel() && self.job_row_count as f32 <= max_mean_row_count * self.job_count as f32
    }

    fn choose_split(&self, thread_count: usize) -> Split {
        let is_row_split_faster = self.row_count >= MIN_ROW_SPLIT_ROW_COUNT.max(thread_count)
            && self.weight_line_count
                <= MAX_ROW_SPLIT_LINE_COUNT.min(TRANSFER_LINE_WEIGHT * self.activation_line_count);
        if thread_count == 1 {
            Split::None
        } else if is_row_split_faster && !self.has_unsorted_rows {
            Split::Rows
        } else if self.is_parallel() {
            Split::Columns
        } else {
            Split::None
        }
    }

    /// Returns the share with which thread `thread_index` starts.
    pub(super) fn get_share(&self, item_count: usize, thread_index: usize, thread_count: usize) -> Piece {
        let (items, rows) = match self.choose_split(thread_count) {
            Split::None => (0..if thread_index == 0 { item_count } else { 0 }, None),
            Split::Rows => (0..item_count, Some(split_evenly(self.row_count, thread_count, thread_index))),
            Split::Columns => (split_evenly(item_count, thread_count, thread_index), None),
        };
        let is_prefetching = rows.is_some() || self.is_parallel();
        Piece {
            thread_index,
            share_end: items.end,
            items,
            is_streaming: rows.is_none() && self.is_streaming(MAX_STREAMED_MEAN_ROW_COUNT),
            rows,
            is_prefetching,
        }
    }

    /// Calls `task` for disjoint pieces that cover all rows of the items `0..item_count`.
    ///
    /// Each thread processes its share in order, so its weights are one stream. If the shares are large, a thread that
    /// has finished steals pieces from the others. The items form `task_count` tasks of an efficient size.
    #[inline]
    pub(super) fn run_pieces(
        self,
        pool: &ThreadPool,
        item_count: usize,
        task_count: usize,
        task: impl Fn(Piece) + Sync,
    ) {
        self.run_pieces_after_cached(pool, &[], item_count, task_count, task);
    }

    /// Like `run_pieces`, but in a split by column, thread `i` first processes the items from `cached_bounds[i]` to
    /// `cached_bounds[i + 1]`, whose weights it has prefetched. Those bounds are empty or ascend from 0.
    #[inline]
    pub(super) fn run_pieces_after_cached(
        self,
        pool: &ThreadPool,
        cached_bounds: &[usize],
        item_count: usize,
        task_count: usize,
        task: impl Fn(Piece) + Sync,
    ) {
        let thread_count = pool.get_thread_count();
        let piece_count = match self.choose_split(thread_count) {
            Split::None => return task(self.get_share(item_count, 0, thread_count)),
            Split::Rows => self.row_count / thread_count / PIECE_ROW_COUNT,
            Split::Columns => {
                let max_piece_count = item_count.min(task_count.max(BASE_PIECES_PER_THREAD * thread_count));
                (self.cost / MIN_PIECE_COST).min(max_piece_count) / thread_count
            }
        };
        let piece_count = piece_count.min(MAX_PIECES_PER_THREAD);
        if piece_count < 2 {
            return pool.run(move |thread_index| task(self.get_share(item_count, thread_index, thread_count)));
        }
        let first_item = cached_bounds.last().copied().unwrap_or(0);
        let get_share = move |thread_index: usize| match self.get_share(item_count, thread_index, thread_count) {
            share if share.rows.is_some() => share,
            share => {
                let items = split_evenly(item_count - first_item, thread_count, thread_index);
                Piece { items: first_item + items.start..first_item + items.end, ..share }
            }
        };
        let get_piece =
            move |index: usize| get_share(index / piece_count).select_part(piece_count, index % piece_count);
        PieceQueues::with_equal_shares(thread_count, piece_count, |queues| {
            pool.run(move |thread_index| {
                if let (Some(&[start, end]), share @ Piece { rows: None, .. }) =
                    (cached_bounds.get(thread_index..thread_index + 2), get_share(thread_index))
                {
                    PrefetchQueue::with_thread_queue(PrefetchQueue::clear);
                    task(Piece { items: start..end, share_end: end, ..share });
                }
                while let Some(pieces) = queues.claim_piece(thread_index) {
                    let share_end = get_piece(pieces.end - 1).items.end;
                    task(Piece { thread_index, share_end, ..get_piece(pieces.start) });
                }
            });
        });
    }
}
