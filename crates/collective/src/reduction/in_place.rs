//! The last stage of a row-major reduction. Each thread adds the frames to its consecutive part of the caller's values as they
//! arrive, so that little work remains after the last one, and the values stay in the cache of one core.

use std::ops::Range;

use arrayvec::ArrayVec;
use caldera_system::{MAX_RANK_COUNT, SharedSlice, split_evenly};

use super::Tile;
use super::packed_sum::PackedSum;
use super::payloads::{CHECKSUM_BYTE_COUNT, Readers, SumPayloads, read_checksum};
use crate::pipeline::{Inboxes, Task};
use crate::schedule::{ReceivedSum, Sum};

/// In a set of inputs, bit `link` is that link's frame of the last round, and this bit is all earlier frames.
const EARLIER_ROUNDS_INPUT: u64 = 1 << MAX_RANK_COUNT;

impl SumPayloads<'_> {
    pub(super) fn count_in_place_tasks(&self) -> usize {
        self.stripe_count.min(self.plan.task_threads.len())
    }

    /// Returns the panels of the result that a task computes.
    pub(super) fn get_task_panels(&self, task_index: usize) -> Range<usize> {
        let panels = match &self.plan.final_sums[..] {
            [sum] => self.get_bucket_tile(0, sum.partial.bucket).panels,
            _ => 0..self.shape.get_panel_count(),
        };
        let offsets = split_evenly(panels.len(), self.count_in_place_tasks(), task_index);
        panels.start + offsets.start..panels.start + offsets.end
    }

    fn get_input_bit(&self, operand: ReceivedSum) -> u64 {
        if operand.round + 1 == self.plan.rounds.len() { 1 << operand.link } else { EARLIER_ROUNDS_INPUT }
    }

    /// Adds the inputs that have arrived since the last call. After the last one, returns the total of the checksums of the
    /// buckets that start in the task's panels.
    ///
    /// # Safety
    /// As for `Payloads::try_run_task`. No other thread may access the task's part of `values` once that is packed.
    pub(super) unsafe fn try_add_inputs(
        &self,
        inboxes: Inboxes,
        task: &mut Task,
        values: &SharedSlice<i64>,
    ) -> Option<i64> {
        let panels = self.get_task_panels(task.index);
        self.find_stripes(&panels).try_for_each(|index| self.find_stripe_part(0, index, 0).map(drop))?;
        let sums = self.plan.final_sums.iter().filter_map(|sum| {
            let bucket = self.get_bucket_tile(0, sum.partial.bucket).panels;
            let shared_panels = bucket.start.max(panels.start)..bucket.end.min(panels.end);
            (!shared_panels.is_empty()).then_some((sum, bucket, shared_panels))
        });
        let sums: ArrayVec<_, MAX_RANK_COUNT> = sums.collect();
        let operands = sums.iter().flat_map(|(sum, ..)| &sum.operands);
        let missing_operands = operands.filter(|&&operand| inboxes.find_part(0, operand).is_none());
        let missing_inputs = missing_operands.fold(0, |inputs, &operand| inputs | self.get_input_bit(operand));
        let new_inputs = !missing_inputs & !task.seen_inputs;
        task.seen_inputs |= new_inputs;
        for (sum, bucket, panels) in &sums {
            let new_operands = sum.operands.iter().filter(|&&operand| new_inputs & self.get_input_bit(operand) != 0);
            let operands = new_operands.map(|&operand| {
                let (padded_bytes, _) = inboxes.find_part(0, operand).expect("the operand has arrived");
                PackedSum { padded_bytes, block_count: bucket.len() }
            });
            // The cache misses on the widths of all operands overlap.
            operands.clone().for_each(PackedSum::prefetch_widths);
            let mut readers: Readers =
                operands.map(|operand| operand.create_reader(panels.start - bucket.start)).collect();
            if !readers.is_empty() {
                let indexes = Tile { rows: 0..1, panels: panels.clone() }.locate_values(values.len());
                // SAFETY: the tasks' panels are disjoint, and these are packed. A sum without the values has one operand.
                self.packer.sum_values(unsafe { values.get_mut(indexes) }, sum.includes_values, &mut readers);
            }
        }
        if missing_inputs != 0 {
            return None;
        }
        let first_sums =
            sums.iter().filter(|(_, bucket, panels)| self.shape.has_checksum && bucket.start == panels.start);
        Some(first_sums.fold(0, |total, (sum, bucket, _)| self.add_checksums(inboxes, sum, bucket).wrapping_add(total)))
    }

    /// Returns the checksum of `sum`, which has the panels of `bucket`. Only stripe 0 carries one of this rank.
    fn add_checksums(&self, inboxes: Inboxes, sum: &Sum, bucket: &Range<usize>) -> i64 {
        let own_part =
            self.find_stripe_part(0, 0, sum.partial.bucket).filter(|_| sum.includes_values && bucket.start == 0);
        let parts = sum.operands.iter().map(|&operand| inboxes.find_part(0, operand).expect("the operand has arrived"));
        let checksums = parts.map(|(bytes, byte_count)| read_checksum(bytes, byte_count - CHECKSUM_BYTE_COUNT));
        checksums.fold(own_part.map_or(0, |(bytes, _)| read_checksum(bytes, 0)), i64::wrapping_add)
    }
}
