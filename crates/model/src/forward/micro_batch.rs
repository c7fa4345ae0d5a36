//! Consecutive rows of a batch, which pass through the layers together and share each reduction.

use std::ops::Range;

use caldera_collective::CollectiveError;
use caldera_kernels::{Activations, Projection};

use super::executor::TaskContext;
use super::prefetch::{Prefetcher, UpcomingReads};
use super::residual::Residual;
use super::segment::SegmentList;
use super::{Segment, Stage};
use crate::ModelShard;
use crate::layers::{Attention, LayerContext, MlpStage, StageInput};

pub struct MicroBatch {
    pub residual: Residual,
    pub input: StageInput,
    pub attention: Attention,
    pub mlp: MlpStage,
    segments: SegmentList,
    prefetcher: Prefetcher,
    /// For each row, including those that the last layer removes. It is complete after `finish_rows`.
    failures: Vec<bool>,
    checksum: u64,
    logits: Vec<f32>,
}

impl MicroBatch {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let hidden_size = shard.config.hidden_size;
        Self {
            residual: Residual::new(hidden_size, row_capacity),
            input: StageInput {
                rows: Vec::with_capacity(row_capacity),
                activations: Activations::new(row_capacity, hidden_size, shard.get_activation_forms()),
                multipliers: Vec::with_capacity(row_capacity),
            },
            attention: Attention::new(shard, row_capacity),
            mlp: MlpStage::new(shard, row_capacity),
            segments: SegmentList::default(),
            prefetcher: Prefetcher::default(),
            failures: Vec::new(),
            checksum: 0,
            logits: Vec::new(),
        }
    }

    pub fn get_row_capacity(&self) -> usize {
        self.input.activations.get_row_capacity()
    }

    /// Takes `rows` of the batch that `segments` form, and embeds their tokens.
    pub fn begin_rows(&mut self, context: &LayerContext, segments: &[Segment], rows: Range<usize>) {
        self.input.rows.clear();
        self.input.rows.extend(0..rows.len() as u32);
        self.segments.copy_rows(segments, rows);
        self.failures.clear();
        self.logits.clear();
        self.checksum = 0;
        self.prefetcher.begin_batch(context.pool.get_thread_count());
        self.residual.embed_tokens(context.shard, &self.segments.token_ids);
        context.record_part(|times| &mut times.norm_ns);
        self.attention.plan_rows(context, &self.segments.list_segments(), false);
    }

    pub fn add_and_normalize(&mut self, context: &LayerContext, stage: Stage) {
        self.residual.add_and_normalize(context, stage, &mut self.input);
        context.record_part(|times| &mut times.norm_ns);
    }

    /// Sums the output of a stage over all ranks. Waiting threads prefetch what `next_stage` reads.
    pub async fn reduce_sums(&mut self, task: TaskContext<'_, '_>, next_stage: Stage) -> Result<(), CollectiveError> {
        let (shard, attention, rows) = (task.get_layer_context().shard, &self.attention, &self.input.rows);
        let prefetch = |kv_cache: &_, thread_index| {
            let reads = UpcomingReads { shard, kv_cache, attention, rows, stage: next_stage };
            self.prefetcher.prefetch_chunk(&reads, thread_index)
        };
        task.all_reduce(self.residual.get_sums(), &prefetch).await
    }

    fn has_only_output_rows(&self) -> bool {
        self.segments.output_rows.len() == self.segments.token_ids.len()
    }

    /// Prepares the last layer, in which a row without an output only stores its KV.
    pub fn plan_output_rows(&mut self, context: &LayerContext) {
        if !self.has_only_output_rows() {
            self.attention.plan_rows(context, &self.segments.list_segments(), true);
        }
    }

    /// Removes the rows without an output, and returns the remaining row count.
    pub fn keep_output_rows(&mut self) -> usize {
        let output_rows = &self.segments.output_rows;
        self.failures.extend(self.residual.list_failures());
        if !self.has_only_output_rows() {
            self.residual.update_checksum(&mut self.checksum);
            self.residual.keep_rows(output_rows);
            for (target, &source) in output_rows.iter().enumerate() {
                self.input.multipliers[target] = self.input.multipliers[source];
            }
            self.input.rows.truncate(output_rows.len());
        }
        output_rows.len()
    }

    /// Completes the failures and the checksum after the last layer.
    pub fn finish_rows(&mut self) {
        self.residual.update_checksum(&mut self.checksum);
        for (&row, has_failed) in self.segments.output_rows.iter().zip(self.residual.list_failures()) {
            self.failures[row] = has_failed;
        }
    }

    pub fn compute_logits(&mut self, context: &LayerContext) {
        let ModelShard { config, weights, share, .. } = context.shard;
        let width = share.list_vocabulary(&context.assignment).iter().map(Range::len).sum();
        self.logits.resize(self.input.rows.len() * width, 0.0);
        let standby = context.assignment.absent_node.and_then(|owner| weights.get_standby().outputs[owner].as_ref());
        let matrices = [(&weights.output, 0)].into_iter().chain(standby.map(|matrix| (matrix, share.vocabulary.len())));
        let jobs = matrices.map(|(matrix, output_column)| Projection { matrix, rows: &self.input.rows, output_column });
        context.project(&self.input.activations, &jobs.collect::<Vec<_>>(), &mut self.logits, width);
        if config.logit_multiplier != 1.0 {
            self.logits.iter_mut().for_each(|logit| *logit *= config.logit_multiplier);
        }
        context.record_part(|times| &mut times.sampling_ns);
    }

    pub fn list_logits(&self) -> impl Iterator<Item = &[f32]> {
        self.logits.chunks(self.logits.len().checked_div(self.input.rows.len()).unwrap_or(0).max(1))
    }

    pub fn get_failures(&self) -> &[bool] {
        &self.failures
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }
}
