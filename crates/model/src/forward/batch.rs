//! The state of a batch, from its embeddings to its logits. It may stop between two layers and continue in a later step.

use super::Segment;
use super::micro_batch::MicroBatch;
use crate::layers::LayerContext;

/// The buffers of a micro-batch hold at least this many rows, so that decode steps of any usual size share them.
const MIN_ROW_CAPACITY: usize = 64;

/// How the rows of a batch are divided. It never changes a result, but all ranks must use the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchLayout {
    /// The rows from this index on form a second micro-batch, which computes while the first waits for other ranks.
    pub split_row: Option<usize>,
}

/// Serves one `ModelShard`. Its buffers grow to the largest batch, and the next batch reuses them.
#[derive(Default)]
pub struct BatchState {
    buffers: Vec<MicroBatch>,
    micro_batch_count: usize,
    /// `None` before the first batch, and after a failed collective.
    pub(super) next_layer_index: Option<usize>,
}

impl BatchState {
    pub(super) fn begin_rows(&mut self, context: &LayerContext, segments: &[Segment], layout: BatchLayout) {
        let row_count = segments.iter().map(|segment| segment.token_ids.len()).sum();
        let split_row = layout.split_row.unwrap_or(row_count).min(row_count);
        (self.micro_batch_count, self.next_layer_index) = (0, Some(0));
        for rows in [0..split_row, split_row..row_count].into_iter().filter(|rows| !rows.is_empty()) {
            let create_buffers =
                || MicroBatch::new(context.shard, rows.len().next_power_of_two().max(MIN_ROW_CAPACITY));
            match self.buffers.get_mut(self.micro_batch_count) {
                Some(buffers) if buffers.get_row_capacity() >= rows.len() => {}
                Some(buffers) => *buffers = create_buffers(),
                None => self.buffers.push(create_buffers()),
            }
            self.buffers[self.micro_batch_count].begin_rows(context, segments, rows);
            self.micro_batch_count += 1;
        }
    }

    fn get_micro_batches(&self) -> &[MicroBatch] {
        &self.buffers[..self.micro_batch_count]
    }

    pub(super) fn get_micro_batches_mut(&mut self) -> &mut [MicroBatch] {
        &mut self.buffers[..self.micro_batch_count]
    }

    /// Returns the layer with which the batch continues, or the layer count if it is complete. Returns `None` if the
    /// batch has to begin again.
    pub fn get_next_layer_index(&self) -> Option<usize> {
        self.next_layer_index
    }

    /// Returns the residual of each output row of a complete batch, before the output norm.
    pub fn list_hidden_states(&self) -> impl Iterator<Item = &[f32]> {
        self.get_micro_batches().iter().flat_map(|micro_batch| micro_batch.residual.list_rows())
    }

    /// Returns this rank's share of the logits for each output row, after `Executor::compute_logits`.
    pub fn list_logits(&self) -> impl Iterator<Item = &[f32]> {
        self.get_micro_batches().iter().flat_map(MicroBatch::list_logits)
    }

    /// Returns, for each row of a complete batch, whether this rank saw a non-finite or out-of-range value in it. A row
    /// has failed if any rank saw one.
    pub fn list_row_failures(&self) -> impl Iterator<Item = bool> {
        self.get_micro_batches().iter().flat_map(MicroBatch::get_failures).copied()
    }

    /// Returns a checksum of the hidden states of a complete batch, which is equal on all ranks.
    pub fn get_checksum(&self) -> u64 {
        let checksums = self.get_micro_batches().iter().map(MicroBatch::get_checksum);
        checksums.fold(0, |total, checksum| total.rotate_left(1) ^ checksum)
    }
}
