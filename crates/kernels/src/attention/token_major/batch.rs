//! The sequences of a step, and the buffers that its calls reuse.

use std::ops::Range;

use super::super::PAGE_TOKEN_COUNT;
use super::attend::AttendBuffers;
use super::select::SelectBuffers;
use super::store::StoreScratch;

/// The new rows of one sequence.
#[derive(Clone, Debug)]
pub struct TokenSequence {
    /// The page of each 64 positions, up to the last new row. A page with a new row must occur only once in the batch.
    pub pages: Vec<u32>,
    pub first_position: usize,
    pub rows: Range<usize>,
    /// The rows that attend. The others only store their tokens.
    pub query_rows: Range<usize>,
    pub query_heads: Range<usize>,
}

impl TokenSequence {
    #[inline(always)]
    pub fn get_position(&self, row: usize) -> usize {
        self.first_position + row - self.rows.start
    }
}

/// The new rows of one page.
pub(super) struct PageWrite {
    pub(super) page: u32,
    pub(super) first_token: usize,
    pub(super) rows: Range<usize>,
}

/// It serves layers of any token-major shape. Its buffers only grow.
#[derive(Default)]
pub struct TokenBatch {
    pub(super) sequences: Vec<TokenSequence>,
    pub(super) writes: Vec<PageWrite>,
    pub(super) store_scratches: Vec<StoreScratch>,
    pub(super) select_buffers: SelectBuffers,
    pub(super) attend_buffers: AttendBuffers,
}

impl TokenBatch {
    /// Panics unless the rows of `sequences` ascend, or if a sequence has too few pages or a page has two writers.
    /// The absence of data races in the calls depends on these conditions.
    pub fn set_sequences(&mut self, sequences: Vec<TokenSequence>) {
        let (mut writes, mut end_row) = (Vec::new(), 0);
        for sequence in &sequences {
            let TokenSequence { rows, query_rows, .. } = sequence;
            assert!(
                [end_row, rows.start, query_rows.start, query_rows.end, rows.end].is_sorted(),
                "rows {rows:?} overlap those of another sequence, or do not contain query_rows {query_rows:?}"
            );
            end_row = rows.start;
            while end_row < rows.end {
                let position = sequence.get_position(end_row);
                let (page, first_token) = (sequence.pages[position / PAGE_TOKEN_COUNT], position % PAGE_TOKEN_COUNT);
                let page_rows = end_row..rows.end.min(end_row + PAGE_TOKEN_COUNT - first_token);
                end_row = page_rows.end;
                writes.push(PageWrite { page, first_token, rows: page_rows });
            }
        }
        writes.sort_unstable_by_key(|write| write.page);
        assert!(writes.is_sorted_by(|left, right| left.page < right.page), "a page has two writers");
        (self.sequences, self.writes) = (sequences, writes);
    }
}
