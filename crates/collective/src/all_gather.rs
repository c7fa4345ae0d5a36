//! The payloads of an all-gather of rows. A link's thread encodes rows straight into its frame, and a task decodes each
//! row when it has arrived.

use std::ops::Range;

use caldera_system::{prefetch_bytes, split_evenly};

use crate::bytes::read_array;
use crate::error::{CollectiveError, LinkError};
use crate::pipeline::{Inboxes, Payloads, Task, TaskResult};
use crate::schedule::{PartialId, RankPlan, Sum};

/// Narrow rows share a task, up to this size.
const TASK_BYTE_COUNT: usize = 16 << 10;

/// Called with the index of a row's member, the row and its bytes.
pub type RowDecoder<'a> = &'a (dyn Fn(usize, usize, &[u8]) -> Result<(), CollectiveError> + Sync);

/// The rows that the members send to each other.
#[derive(Clone, Copy)]
pub struct GatheredRows<'a> {
    /// Member `i` has the rows from element `i` to element `i + 1`.
    pub row_bounds: &'a [usize],
    pub row_byte_count: usize,
    /// The all-gather returns the wrapping total of this over all members.
    pub term: i64,
    /// Fills the bytes of one of this member's rows. Several threads may call it for the same row.
    pub encode_row: &'a (dyn Fn(usize, &mut [u8]) + Sync),
    /// Called some time before the same thread decodes the row.
    pub prefetch_row: &'a (dyn Fn(usize) + Sync),
    /// Called once for each row of the other members.
    pub decode_row: RowDecoder<'a>,
}

/// A part has one member's rows of a range. In the last range, the member's term follows them.
pub(crate) struct GatherPayloads<'a> {
    rows: GatheredRows<'a>,
    plan: &'a RankPlan,
    range_count: usize,
    part_task_count: usize,
}

impl<'a> GatherPayloads<'a> {
    /// `max_row_count` is the largest row count of a member, and at least 1.
    pub(crate) fn new(rows: GatheredRows<'a>, plan: &'a RankPlan, range_count: usize, max_row_count: usize) -> Self {
        let task_row_count = (TASK_BYTE_COUNT / rows.row_byte_count.max(1)).max(1);
        Self { rows, plan, range_count, part_task_count: max_row_count.div_ceil(range_count * task_row_count) }
    }

    /// Returns the range, the part and the rows of a task.
    fn locate_task(&self, task_index: usize) -> (usize, &Sum, Range<usize>) {
        let (sums, part_index) = (&self.plan.final_sums, task_index / self.part_task_count);
        let (range, sum) = (part_index / sums.len(), &sums[part_index % sums.len()]);
        let rows = self.get_rows(range, sum.partial.bucket);
        let offsets = split_evenly(rows.len(), self.part_task_count, task_index % self.part_task_count);
        (range, sum, rows.start + offsets.start..rows.start + offsets.end)
    }

    fn get_rows(&self, range: usize, member_index: usize) -> Range<usize> {
        let [start, end] = [0, 1].map(|side| self.rows.row_bounds[member_index + side]);
        let rows = split_evenly(end - start, self.range_count, range);
        start + rows.start..start + rows.end
    }

    fn has_term(&self, range: usize) -> bool {
        range + 1 == self.range_count
    }
}

impl Payloads for GatherPayloads<'_> {
    fn get_task_count(&self, _: usize) -> usize {
        self.range_count * self.part_task_count * self.plan.final_sums.len()
    }

    fn prefetch_output(&self, task_index: usize) {
        self.locate_task(task_index).2.for_each(self.rows.prefetch_row);
    }

    unsafe fn try_run_task(&self, inboxes: Inboxes, task: &mut Task) -> TaskResult {
        let ((range, sum, task_rows), row_byte_count) = (self.locate_task(task.index), self.rows.row_byte_count);
        let Some((bytes, _)) = inboxes.find_part(range, sum.operands[0]) else { return Ok(None) };
        let rows = self.get_rows(range, sum.partial.bucket);
        let get_offset = |row: usize| (row - rows.start) * row_byte_count;
        prefetch_bytes(&bytes[get_offset(task_rows.start)..get_offset(task_rows.end)]);
        for row in task_rows {
            (self.rows.decode_row)(sum.partial.bucket, row, &bytes[get_offset(row)..][..row_byte_count])?;
        }
        let has_term = task.index.is_multiple_of(self.part_task_count) && self.has_term(range);
        Ok(Some(if has_term { i64::from_le_bytes(read_array(bytes, get_offset(rows.end))) } else { 0 }))
    }

    fn is_part_ready(&self, _: usize, _: usize, _: usize) -> bool {
        true
    }

    fn get_max_byte_count(&self, range: usize, partial: PartialId) -> usize {
        self.get_rows(range, partial.bucket).len() * self.rows.row_byte_count
            + usize::from(self.has_term(range)) * size_of::<i64>()
    }

    fn write_part(&self, round: usize, range: usize, sum_index: usize, output: &mut [u8]) -> usize {
        let (partial, mut offset) = (self.plan.rounds[round].sums[sum_index].partial, 0);
        for row in self.get_rows(range, partial.bucket) {
            (self.rows.encode_row)(row, &mut output[offset..][..self.rows.row_byte_count]);
            offset += self.rows.row_byte_count;
        }
        let byte_count = self.get_max_byte_count(range, partial);
        output[offset..byte_count].copy_from_slice(&self.rows.term.to_le_bytes()[..byte_count - offset]);
        byte_count
    }

    fn validate_part(&self, range: usize, partial: PartialId, bytes: &[u8]) -> Result<usize, LinkError> {
        let byte_count = Some(self.get_max_byte_count(range, partial)).filter(|&count| count <= bytes.len());
        byte_count.ok_or(LinkError::Malformed("the gathered rows have another size than their root's share"))
    }
}
