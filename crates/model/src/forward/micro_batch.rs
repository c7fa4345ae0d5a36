//! Consecutive rows of a batch, which pass through the layers together and share each reduction.

use std::ops::Range;

use caldera_collective::CollectiveError;
use caldera_kernels::Activations;

use super::checksum::Checksum;
use super::prefetch::{Prefetcher, UpcomingReads};
use super::residual::Residual;
use super::row_owners::RowOwners;
use super::segment::SegmentList;
use super::task::TaskContext;
use super::{Segment, Stage};
use crate::ModelShard;
use crate::layers::{ExpertPair, Experts, LayerContext, MlpStage, StageInput};
use crate::mixers::LayerMixers;

/// Another micro-batch advances by one round after each run of experts. With row owners on `cliques` it has four rounds.
const OVERLAPPED_RUN_COUNT: usize = 4;
/// A kernel call with fewer experts loses more time at its end than the earlier round gains.
const MIN_PART_EXPERT_COUNT: usize = 8;
/// Up to this size, every rank embeds and normalizes all rows sooner than their owners could send them.
const MAX_REPLICATED_EMBEDDING_ROW_COUNT: usize = 64;

pub struct MicroBatch {
    pub residual: Residual,
    pub input: StageInput,
    pub mixers: LayerMixers,
    pub mlp: MlpStage,
    pub checksum: Checksum,
    pub experts: Experts,
    pub expert_pairs: Vec<ExpertPair>,
    /// `None` if every rank normalizes and routes every row.
    row_owners: Option<RowOwners>,
    /// The buffer of `row_owners`, which outlives a batch.
    message: Vec<u8>,
    pub segments: SegmentList,
    prefetcher: Prefetcher,
    /// For each row, including those that the last layer removes. It is complete after `finish_rows`.
    failures: Vec<bool>,
}

impl MicroBatch {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let (hidden_size, input_forms) = (shard.config.hidden_size, shard.weights.input_forms);
        let forms = shard.numerics.precision.extend_forms(input_forms.attention | input_forms.mlp)
            | shard.get_activation_forms();
        Self {
            residual: Residual::new(hidden_size, row_capacity),
            input: StageInput {
                rows: Vec::with_capacity(row_capacity),
                // The last row is the probe of `RowOwners`.
                activations: Activations::new(row_capacity + 1, hidden_size, forms),
                multipliers: Vec::with_capacity(row_capacity),
            },
            mixers: LayerMixers::new(shard, row_capacity),
            mlp: MlpStage::new(shard, row_capacity),
            segments: SegmentList::default(),
            prefetcher: Prefetcher::default(),
            failures: Vec::new(),
            checksum: Checksum::default(),
            experts: Experts::new(shard, row_capacity),
            expert_pairs: Vec::new(),
            row_owners: None,
            message: Vec::new(),
        }
    }

    pub fn get_row_capacity(&self) -> usize {
        self.input.activations.get_row_capacity() - 1
    }

    /// Takes `rows` of the batch that `segments` form, and embeds their tokens.
    pub fn begin_rows(
        &mut self,
        context: &LayerContext,
        segments: &[Segment],
        rows: Range<usize>,
        has_row_owners: bool,
    ) {
        self.row_owners = has_row_owners.then(|| RowOwners::new(context, rows.len()));
        self.input.rows.clear();
        self.input.rows.extend(0..rows.len() as u32);
        self.segments.copy_rows(segments, rows);
        self.failures.clear();
        self.checksum = Checksum::default();
        self.prefetcher.begin_batch(context.pool.get_thread_count());
        let first_rows =
            self.get_row_owners(Stage::Attention(0)).map_or(0..self.input.rows.len(), RowOwners::get_own_rows);
        self.residual.embed_tokens(context, &self.segments.token_ids, first_rows);
        if has_row_owners {
            self.checksum.add_embeddings(context, &self.segments.token_ids);
        }
        context.record_part(|times| &mut times.norm_ns);
        self.mixers.plan_rows(context, &self.segments.list_segments(), false);
    }

    /// Returns `None` if every rank computes the whole input of `stage`.
    fn get_row_owners(&self, stage: Stage) -> Option<&RowOwners> {
        let is_replicated = stage == Stage::Attention(0) && self.input.rows.len() <= MAX_REPLICATED_EMBEDDING_ROW_COUNT;
        self.row_owners.as_ref().filter(|_| !is_replicated)
    }

    /// Adds the reduced sums to the residual, normalizes it for `stage`, and selects the experts of an MLP stage.
    pub async fn prepare_input(&mut self, task: TaskContext<'_, '_>, stage: Stage) -> Result<(), CollectiveError> {
        let (context, owned_rows) = (task.get_layer_context(), self.get_row_owners(stage).map(RowOwners::get_own_rows));
        let (is_gathered, own_rows) = (owned_rows.is_some(), owned_rows.unwrap_or(0..self.input.rows.len()));
        self.residual.add_and_normalize(context, stage, own_rows.clone(), &mut self.input);
        let probe_row =
            self.row_owners.is_some().then(|| self.checksum.add_norm(context.shard, stage, &mut self.input));
        let mut routes = &mut [][..];
        if let Stage::Mlp(layer_index) = stage {
            self.checksum.add_values(self.mlp.route_rows(context, layer_index, &self.input, own_rows, probe_row));
            routes = &mut self.mlp.routes;
        }
        if let Some(row_owners) = self.row_owners.as_ref().filter(|_| is_gathered) {
            row_owners
                .gather_rows(task, stage, (&mut self.residual, &mut self.input, routes), &mut self.message)
                .await?;
        }
        let residual_multiplier = context.shard.config.residual_multiplier;
        self.input.multipliers.clear();
        self.input.multipliers.extend(self.residual.quanta.iter().map(|quantum| residual_multiplier / quantum));
        if let Stage::Mlp(layer_index) = stage {
            self.experts.list_pairs(
                context,
                layer_index,
                &self.mlp.routes,
                &self.input.multipliers,
                &mut self.expert_pairs,
            );
            if let Some((experts, index)) = task.get_joint_experts().filter(|_| !self.mlp.routes.is_empty()) {
                experts.borrow_mut().add_rows(context, index, &self.input, &self.expert_pairs);
            }
        }
        Ok(())
    }

    /// Runs the experts that `prepare_input` selected.
    pub async fn run_experts(&mut self, task: TaskContext<'_, '_>, layer_index: usize) {
        let context = task.get_layer_context();
        if self.mlp.routes.is_empty() {
            return;
        }
        let Some((experts, index)) = task.get_joint_experts() else {
            self.experts.group_pairs(&self.expert_pairs);
            let run_count = if task.shared.is_alone.get() { 1 } else { OVERLAPPED_RUN_COUNT };
            for run_index in 0..run_count {
                self.experts.project_gated(context, layer_index, &self.input.activations, run_index, run_count);
                task.yield_to_links().await;
            }
            return self.experts.project_down(context, layer_index, self.residual.get_output());
        };
        let mut has_pending_pairs = true;
        while has_pending_pairs {
            // The other micro-batch may add its rows here.
            task.yield_to_links().await;
            has_pending_pairs = experts.borrow_mut().begin_run(context, layer_index, index);
            // The collective of the first micro-batch may have further rounds, which start only between kernels.
            let max_part_count = if index == 1 && !task.shared.is_alone.get() { OVERLAPPED_RUN_COUNT } else { 1 };
            let part_count = (experts.borrow().count_run_experts() / MIN_PART_EXPERT_COUNT).clamp(1, max_part_count);
            for part_index in 0..part_count {
                experts.borrow_mut().project_gated(context, layer_index, part_index, part_count);
                task.yield_to_links().await;
            }
            experts.borrow_mut().project_down(context, layer_index);
        }
        experts.borrow_mut().take_sums(context, index, self.residual.get_output());
    }

    /// Sums the output of a stage over all ranks. Waiting threads prefetch what `next_stage` reads.
    pub async fn reduce_sums(&mut self, task: TaskContext<'_, '_>, next_stage: Stage) -> Result<(), CollectiveError> {
        let (shard, mixers, rows) = (task.get_layer_context().shard, &self.mixers, &self.input.rows);
        let prefetch = |kv_cache: &_, thread_index| {
            let reads = UpcomingReads { shard, kv_cache, mixers, rows, stage: next_stage };
            self.prefetcher.prefetch_chunk(&reads, thread_index)
        };
        match &self.row_owners {
            None => task.all_reduce(self.residual.get_sums(), &prefetch).await,
            Some(row_owners) => {
                let bounds = row_owners.list_value_bounds(shard.config.hidden_size);
                task.reduce_scatter(self.residual.get_sums(), &bounds, &prefetch).await
            }
        }
    }

    fn has_only_output_rows(&self) -> bool {
        self.segments.output_rows.len() == self.segments.token_ids.len()
    }

    /// Prepares the last layer, in which a row without an output only stores its KV.
    pub fn plan_output_rows(&mut self, context: &LayerContext) {
        if !self.has_only_output_rows() {
            self.mixers.plan_rows(context, &self.segments.list_segments(), true);
        }
    }

    /// Removes the rows without an output, and returns the remaining row count.
    pub fn keep_output_rows(&mut self) -> usize {
        let output_rows = &self.segments.output_rows;
        self.failures.extend(self.residual.list_failures());
        if !self.has_only_output_rows() {
            match &mut self.row_owners {
                None => self.residual.update_checksum(&mut self.checksum),
                Some(row_owners) => row_owners.keep_rows(output_rows),
            }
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

    pub fn get_failures(&self) -> &[bool] {
        &self.failures
    }
}
