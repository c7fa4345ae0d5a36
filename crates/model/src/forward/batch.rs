//! The state of a batch, from its embeddings to its logits. It may stop between two stages and continue in a later step.

use caldera_system::NodeSet;

use super::micro_batch::MicroBatch;
use super::output_head::OutputHead;
use super::prefill_tasks::PrefillTasks;
use super::{BatchLayout, Segment, SegmentDivision};
use crate::layers::{JointExperts, LayerContext};

/// The buffers of a micro-batch hold at least this many rows, so that decode steps of any usual size share them.
const MIN_ROW_CAPACITY: usize = 64;

/// Serves one `ModelShard`. Its buffers grow to the largest batch, and the next batch reuses them.
#[derive(Default)]
pub struct BatchState {
    pub(super) buffers: Vec<MicroBatch>,
    pub(super) micro_batch_count: usize,
    joint_experts: Option<JointExperts>,
    pub(super) has_joint_experts: bool,
    pub(super) prefill_tasks: PrefillTasks,
    output_head: OutputHead,
    /// For each row and each output row of the caller, its index in the micro-batches. Empty if the orders are equal.
    row_indexes: Vec<usize>,
    output_row_indexes: Vec<usize>,
    /// They hold the rows and have planned the attention, so they cannot change within a batch.
    pub(super) participants: NodeSet,
    /// `None` before the first batch, and after a failed collective.
    pub(super) next_stage_index: Option<usize>,
}

fn get_row_capacity(row_count: usize) -> usize {
    row_count.next_power_of_two().max(MIN_ROW_CAPACITY)
}

/// Returns the index of each row of `segments` when they are arranged in `order`.
fn list_row_indexes(segments: &[Segment], order: &[usize], count_rows: fn(&Segment) -> usize) -> Vec<usize> {
    let (mut ranges, mut end) = (vec![0..0; segments.len()], 0);
    for &index in order {
        ranges[index] = end..end + count_rows(&segments[index]);
        end = ranges[index].end;
    }
    ranges.into_iter().flatten().collect()
}

fn restore_order<T: Copy>(rows: impl Iterator<Item = T>, indexes: &[usize]) -> impl Iterator<Item = T> {
    let rows: Vec<_> = rows.collect();
    (0..rows.len()).map(move |row| rows[indexes.get(row).copied().unwrap_or(row)])
}

impl BatchState {
    /// Like `begin_rows`, with the micro-batches of `division`. The results keep the order of `segments`.
    pub(super) fn begin_divided_rows(
        &mut self,
        context: &LayerContext,
        segments: &[Segment],
        &SegmentDivision { ref order, split_row }: &SegmentDivision,
        layout: BatchLayout,
    ) {
        let ordered_segments: Vec<_> = order.iter().map(|&index| segments[index]).collect();
        self.begin_rows(context, &ordered_segments, BatchLayout { split_row: Some(split_row), ..layout });
        self.row_indexes = list_row_indexes(segments, order, |segment| segment.token_ids.len());
        self.output_row_indexes = list_row_indexes(segments, order, |segment| segment.output_row_count);
    }

    pub(super) fn begin_rows(&mut self, context: &LayerContext, segments: &[Segment], layout: BatchLayout) {
        let row_count = segments.iter().map(|segment| segment.token_ids.len()).sum();
        let split_row = layout.split_row.unwrap_or(row_count).min(row_count);
        let has_scattered_rows = layout.has_scattered_rows && context.get_participants().len() > 1;
        self.output_head.row_count = 0;
        self.prefill_tasks.discard_progress();
        self.row_indexes.clear();
        self.output_row_indexes.clear();
        self.participants = context.get_participants();
        (self.micro_batch_count, self.next_stage_index) = (0, Some(0));
        for rows in [0..split_row, split_row..row_count].into_iter().filter(|rows| !rows.is_empty()) {
            let create_buffers = || MicroBatch::new(context.shard, get_row_capacity(rows.len()));
            match self.buffers.get_mut(self.micro_batch_count) {
                Some(buffers) if buffers.get_row_capacity() >= rows.len() => {}
                Some(buffers) => *buffers = create_buffers(),
                None => self.buffers.push(create_buffers()),
            }
            self.buffers[self.micro_batch_count].begin_rows(context, segments, rows, has_scattered_rows);
            self.buffers[self.micro_batch_count].residual.is_row_major = layout.has_row_major_sums;
            self.micro_batch_count += 1;
        }
        self.has_joint_experts = layout.has_joint_experts && self.micro_batch_count == 2;
        if self.has_joint_experts {
            self.joint_experts.take_if(|experts| experts.get_row_capacity() < row_count);
            let create_experts = || JointExperts::new(context.shard, get_row_capacity(row_count));
            self.joint_experts.get_or_insert_with(create_experts).begin_batch(split_row);
        }
    }

    fn get_micro_batches(&self) -> &[MicroBatch] {
        &self.buffers[..self.micro_batch_count]
    }

    pub(super) fn get_micro_batches_mut(&mut self) -> &mut [MicroBatch] {
        &mut self.buffers[..self.micro_batch_count]
    }

    /// Returns the micro-batches, and the experts that they share.
    pub(super) fn split_parts(&mut self) -> (&mut [MicroBatch], Option<&mut JointExperts>) {
        (&mut self.buffers[..self.micro_batch_count], self.joint_experts.as_mut().filter(|_| self.has_joint_experts))
    }

    pub(super) fn compute_logits(&mut self, context: &LayerContext) {
        let inputs: Vec<_> =
            self.buffers[..self.micro_batch_count].iter().map(|micro_batch| &micro_batch.input).collect();
        self.output_head.compute_logits(context, &inputs);
    }

    /// Returns the first stage that has no input yet, or the stage count if the batch is complete. Returns `None` if the
    /// batch has to begin again.
    pub fn get_next_stage_index(&self) -> Option<usize> {
        self.next_stage_index
    }

    /// Returns the residual of each output row of a complete batch, before the output norm.
    pub fn list_hidden_states(&self) -> impl Iterator<Item = &[f32]> {
        let rows = self.get_micro_batches().iter().flat_map(|micro_batch| micro_batch.residual.list_rows());
        restore_order(rows, &self.output_row_indexes)
    }

    /// Returns this rank's share of the logits for each output row, after `Executor::compute_logits`.
    pub fn list_logits(&self) -> impl Iterator<Item = &[f32]> {
        restore_order(self.output_head.list_logits(), &self.output_row_indexes)
    }

    /// Returns, for each row of a complete batch, whether this rank saw a non-finite or out-of-range value in it. A row
    /// has failed if any rank saw one.
    pub fn list_row_failures(&self) -> impl Iterator<Item = bool> {
        restore_order(self.get_micro_batches().iter().flat_map(MicroBatch::get_failures).copied(), &self.row_indexes)
    }

    /// Returns a checksum of the hidden states of a complete batch, which is equal on all ranks.
    pub fn get_checksum(&self) -> u64 {
        let checksums = self.get_micro_batches().iter().map(|micro_batch| micro_batch.checksum.get_value());
        checksums.fold(0, |total, checksum| total.rotate_left(1) ^ checksum)
    }
}
