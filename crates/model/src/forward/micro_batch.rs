//! Consecutive rows of a batch, which pass through the layers together and share each reduction.

use std::ops::Range;

use caldera_collective::CollectiveError;
use caldera_kernels::Activations;

use super::checksum::Checksum;
use super::prefetch::Prefetcher;
use super::residual::{Residual, verify_checksum_difference};
use super::row_checksums::RowChecksums;
use super::scattered_rows::ScatteredRows;
use super::segment::SegmentList;
use super::{Segment, Stage};
use crate::ModelShard;
use crate::layers::{ExpertPair, Experts, JointExperts, LayerContext, MlpStage, StageInput};
use crate::mixers::LayerMixers;

/// Up to this size, every rank embeds and normalizes all rows sooner than the ranks could gather them.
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
    pub scattered_rows: Option<ScatteredRows>,
    pub segments: SegmentList,
    pub prefetcher: Prefetcher,
    /// For each row, including those that the last layer removes. It is complete after `finish_rows`.
    failures: Vec<bool>,
    /// `Some` from `record_row_checksums` until `verify_rows`.
    row_checksums: Option<RowChecksums>,
}

impl MicroBatch {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let (hidden_size, input_forms) = (shard.config.hidden_size, shard.weights.input_forms);
        let forms = shard.numerics.precision.extend_forms(input_forms.attention | input_forms.mlp)
            | shard.get_activation_forms();
        Self {
            residual: Residual::new(shard, row_capacity),
            input: StageInput {
                rows: Vec::with_capacity(row_capacity),
                activations: Activations::new(row_capacity, hidden_size, forms),
                multipliers: Vec::with_capacity(row_capacity),
            },
            mixers: LayerMixers::new(shard, row_capacity),
            mlp: MlpStage::new(shard, row_capacity),
            segments: SegmentList::default(),
            prefetcher: Prefetcher::default(),
            failures: Vec::new(),
            row_checksums: None,
            checksum: Checksum::default(),
            experts: Experts::new(shard, row_capacity),
            expert_pairs: Vec::new(),
            scattered_rows: None,
        }
    }

    pub fn get_row_capacity(&self) -> usize {
        self.input.activations.get_row_capacity()
    }

    /// Takes `rows` of the batch that `segments` form, and embeds their tokens.
    pub fn begin_rows(
        &mut self,
        context: &LayerContext,
        segments: &[Segment],
        rows: Range<usize>,
        has_scattered_rows: bool,
    ) {
        self.scattered_rows = has_scattered_rows.then(|| ScatteredRows::new(context, rows.len()));
        self.input.rows.clear();
        self.input.rows.extend(0..rows.len() as u32);
        self.segments.copy_rows(segments, rows);
        let image_token_id = context.shard.config.get_image_token_id();
        self.mlp.image_flags.clear();
        self.mlp.image_flags.extend(self.segments.token_ids.iter().map(|&token_id| image_token_id == Some(token_id)));
        self.failures.clear();
        self.row_checksums = None;
        self.checksum = Checksum::from_weights(&context.shard.weights, &self.segments.token_ids);
        // Every rank embeds these rows, but only one keeps each residual, so the residual would not show a difference.
        if self.scattered_rows.is_some() && self.get_scattered_rows(Stage::Attention(0)).is_none() {
            for &token_id in &self.segments.token_ids {
                self.checksum.add_bytes(context.shard.weights.embedding.get_row_bytes(token_id));
            }
        }
        self.prefetcher.begin_batch(context.pool.get_thread_count());
        let first_rows =
            self.get_scattered_rows(Stage::Attention(0)).map_or(0..self.input.rows.len(), ScatteredRows::get_own_rows);
        self.residual.embed_tokens(context, &self.segments, first_rows);
        context.record_part(|times| &mut times.norm_ns);
        self.mixers.plan_rows(context, &self.segments.list_segments(), false);
    }

    /// Returns `None` if every rank computes the whole input of `stage`.
    fn get_scattered_rows(&self, stage: Stage) -> Option<&ScatteredRows> {
        let is_replicated = stage == Stage::Attention(0) && self.input.rows.len() <= MAX_REPLICATED_EMBEDDING_ROW_COUNT;
        self.scattered_rows.as_ref().filter(|_| !is_replicated)
    }

    /// Adds the reduced sums to the residual, normalizes it for `stage`, and selects the experts of an MLP stage.
    /// Returns whether other ranks have done that for some rows, which an all-gather must then get.
    pub fn normalize_rows(&mut self, context: &LayerContext, stage: Stage) -> Result<bool, CollectiveError> {
        let local_rows = self.get_scattered_rows(stage).map(ScatteredRows::get_own_rows);
        let (is_gathered, own_rows) = (local_rows.is_some(), local_rows.unwrap_or(0..self.input.rows.len()));
        // In a quantized model only the router reads that form, which has twice the size of the other.
        let has_float_reader =
            !matches!(stage, Stage::Attention(_)) || context.shard.weights.input_forms.attention.float;
        self.input.activations.set_float_form(has_float_reader);
        let checksum_difference = self.residual.add_and_normalize(context, stage, own_rows.clone(), &mut self.input);
        if let Stage::Mlp(layer_index) = stage {
            debug_assert!(
                self.prefetcher.matches_router_rows(stage, own_rows.len()),
                "the router was prefetched for other rows"
            );
            self.mlp.route_rows(context, layer_index, &self.input, own_rows.clone());
            self.experts.prefetch_experts(context, layer_index, &self.mlp.routes, own_rows, self.input.rows.len());
        }
        match self.scattered_rows.as_mut().filter(|_| is_gathered) {
            Some(scattered_rows) => scattered_rows.checksum_difference = checksum_difference,
            None => verify_checksum_difference(checksum_difference)?,
        }
        Ok(is_gathered)
    }

    /// Completes the input of `stage` from the normalized rows. `joint_experts` has this micro-batch's index in them.
    pub fn finish_input(
        &mut self,
        context: &LayerContext,
        stage: Stage,
        joint_experts: Option<(&mut JointExperts, usize)>,
    ) {
        if stage == Stage::OutputHead && self.scattered_rows.is_some() {
            self.residual.normalize_hidden_states(context, &mut self.input);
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
            if let Some((experts, index)) = joint_experts.filter(|_| !self.mlp.routes.is_empty()) {
                experts.add_rows(context, index, &self.input, &self.expert_pairs);
            }
        }
    }

    /// Follows `finish_input`. The residual and the input must then stay unchanged until `verify_rows`.
    pub fn record_row_checksums(&mut self, context: &LayerContext, stage: Stage) {
        let rows = self.scattered_rows.as_ref().map_or(0..self.input.rows.len(), ScatteredRows::get_own_rows);
        self.row_checksums = RowChecksums::for_stage(context, stage, &self.input.activations, &self.residual, rows);
    }

    /// Call it after the last read of a stage's input, and before the residual changes. `joint_experts` is `Some` if
    /// they have a copy of that input.
    pub fn verify_rows(
        &mut self,
        context: &LayerContext,
        joint_experts: Option<(&JointExperts, usize)>,
    ) -> Result<(), CollectiveError> {
        let Some(checksums) = self.row_checksums.take() else { return Ok(()) };
        let copy = joint_experts.map(|(experts, index)| experts.get_input(index));
        checksums.verify_rows(context, [(&self.input.activations, 0)].into_iter().chain(copy), &self.residual)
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
            match &mut self.scattered_rows {
                None => self.residual.update_checksum(&mut self.checksum, false),
                Some(scattered_rows) => scattered_rows.keep_rows(output_rows),
            }
            self.residual.keep_rows(output_rows);
            for (target, &source) in output_rows.iter().enumerate() {
                self.input.multipliers[target] = self.input.multipliers[source];
                self.mlp.image_flags[target] = self.mlp.image_flags[source];
            }
            self.input.rows.truncate(output_rows.len());
        }
        output_rows.len()
    }

    /// Completes the failures and the checksum after the last layer.
    pub fn finish_rows(&mut self) {
        self.residual.update_checksum(&mut self.checksum, true);
        for (&row, has_failed) in self.segments.output_rows.iter().zip(self.residual.list_failures()) {
            self.failures[row] = has_failed;
        }
    }

    pub fn get_failures(&self) -> &[bool] {
        &self.failures
    }
}
