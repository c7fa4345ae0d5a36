//! Consecutive rows of a lane: their residual stream, and the operations that treat each row by itself.

use std::ops::Range;

use caldera_kernels::{Activations, Projection, ResidualUpdate};
use caldera_system::ThreadPool;

use super::attention::AttentionRows;
use super::mlp::MlpStage;
use super::{ModelShard, StepTimer};
use crate::LayerWeights;

/// What the operations of one row group work with.
pub struct GroupContext<'a> {
    pub shard: &'a ModelShard,
    pub pool: &'a ThreadPool,
    pub timer: &'a mut StepTimer,
}

/// The input of a stage.
pub struct StageInput {
    /// `0..row_count`.
    pub rows: Vec<u32>,
    /// The normalized residual.
    pub activations: Activations,
    /// For each row, the factor from a stage's output to a multiple of the row's quantum.
    pub multipliers: Vec<f32>,
}

/// The output of a stage. The sums are all zero between a residual update and the next stage.
pub struct StageOutput<'a> {
    pub sums: &'a mut [i64],
    /// Positive for a row to which this rank contributed an out-of-range value.
    pub overflow_counts: &'a mut [i64],
}

pub struct RowGroup {
    pub input: StageInput,
    pub attention: AttentionRows,
    /// The time that this group's own thread has spent on it in the current step.
    pub compute_ns: u64,
    mlp: MlpStage,
    hidden_size: usize,
    residual: Vec<f32>,
    quanta: Vec<f32>,
    /// Set for a row whose residual is not finite. Unlike `overflow_counts`, it is equal on all ranks.
    non_finite_flags: Vec<bool>,
    overflow_counts: Vec<i64>,
}

impl RowGroup {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let hidden_size = shard.config.hidden_size;
        // Threads write these vectors in every stage, and the spare capacity keeps them on different cache lines.
        let padded_capacity = row_capacity + 128;
        Self {
            input: StageInput {
                rows: Vec::with_capacity(padded_capacity),
                activations: Activations::new(row_capacity, hidden_size, shard.get_activation_forms()),
                multipliers: Vec::with_capacity(padded_capacity),
            },
            attention: AttentionRows::new(shard),
            compute_ns: 0,
            mlp: MlpStage::new(shard, row_capacity),
            hidden_size,
            residual: vec![0.0; row_capacity * hidden_size],
            quanta: Vec::with_capacity(padded_capacity),
            non_finite_flags: Vec::with_capacity(padded_capacity),
            overflow_counts: Vec::with_capacity(padded_capacity),
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.input.rows.len()
    }

    fn set_row_count(&mut self, row_count: usize) {
        self.input.rows.clear();
        self.input.rows.extend(0..row_count as u32);
        self.input.multipliers.resize(row_count, 0.0);
        self.quanta.resize(row_count, 0.0);
        self.non_finite_flags.resize(row_count, false);
        self.overflow_counts.resize(row_count, 0);
    }

    fn get_residual_range(&self, rows: Range<usize>) -> Range<usize> {
        rows.start * self.hidden_size..rows.end * self.hidden_size
    }

    /// Replaces the rows with the embeddings of `token_ids`.
    pub fn embed_tokens(&mut self, shard: &ModelShard, token_ids: &[u32]) {
        self.compute_ns = 0;
        self.set_row_count(0);
        self.set_row_count(token_ids.len());
        for (&token_id, row) in token_ids.iter().zip(self.residual.chunks_mut(self.hidden_size)) {
            shard.weights.embedding.read_row(token_id, row);
            row.iter_mut().for_each(|value| *value *= shard.config.embedding_multiplier);
        }
    }

    /// Appends the rows of `other`, without their stage input.
    pub fn append_rows(&mut self, other: &Self) {
        let rows = self.get_row_count()..self.get_row_count() + other.get_row_count();
        let target = self.get_residual_range(rows.clone());
        self.residual[target].copy_from_slice(&other.residual[other.get_residual_range(0..rows.len())]);
        self.quanta.extend_from_slice(&other.quanta);
        self.non_finite_flags.extend_from_slice(&other.non_finite_flags);
        self.overflow_counts.extend_from_slice(&other.overflow_counts);
        self.set_row_count(rows.end);
    }

    /// Moves `rows`, which ascend, to the front and removes the others.
    pub fn keep_rows(&mut self, rows: &[usize]) {
        for (target, &source) in rows.iter().enumerate() {
            let source_range = self.get_residual_range(source..source + 1);
            self.residual.copy_within(source_range, target * self.hidden_size);
            self.quanta[target] = self.quanta[source];
            self.non_finite_flags[target] = self.non_finite_flags[source];
            self.overflow_counts[target] = self.overflow_counts[source];
            self.input.multipliers[target] = self.input.multipliers[source];
        }
        self.set_row_count(rows.len());
    }

    /// Returns, for each row, whether this rank saw a non-finite or out-of-range value.
    pub fn list_failures(&self) -> impl Iterator<Item = bool> {
        let flags = self.non_finite_flags.iter().zip(&self.overflow_counts);
        flags.map(|(&is_non_finite, &overflow_count)| is_non_finite || overflow_count != 0)
    }

    /// Non-finite rows are left out, because the bits of a NaN depend on the instruction set.
    pub fn update_checksum(&self, checksum: &mut u64) {
        for (row, &is_non_finite) in self.residual.chunks(self.hidden_size).zip(&self.non_finite_flags) {
            let weights = (1u32..).step_by(2);
            let terms = row.iter().zip(weights).map(|(value, weight)| u64::from(value.to_bits()) * u64::from(weight));
            let row_checksum = if is_non_finite { 0 } else { terms.fold(1, u64::wrapping_add) };
            *checksum = (checksum.rotate_left(23) ^ row_checksum).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        }
    }

    /// Adds the reduced `sums` of the previous stage to the residual, and computes the input of stage `stage_index`.
    pub fn advance_residual(&mut self, context: &mut GroupContext, stage_index: usize, sums: &mut [i64]) {
        let ModelShard { config, weights, kernels, numerics, .. } = context.shard;
        let mlp_layer = weights.layers.get(stage_index / 2).filter(|_| stage_index % 2 == 1);
        let update = ResidualUpdate {
            row_count: self.input.rows.len(),
            residual: &mut self.residual,
            sums: (stage_index > 0).then_some(sums),
            bias: mlp_layer.and_then(|layer| layer.output_bias.as_deref()),
            quanta: &mut self.quanta,
            failed: &mut self.non_finite_flags,
            fraction_bits: numerics.precision.get_fraction_bits(),
            norm_weight: context.shard.get_norm_weight(stage_index),
            epsilon: config.norm_epsilon,
        };
        kernels.advance_residual(context.pool, update, &mut self.input.activations);
        self.input.multipliers.clear();
        self.input.multipliers.extend(self.quanta.iter().map(|quantum| config.residual_multiplier / quantum));
        context.timer.record_part(|times| &mut times.norm_ns);
    }

    pub fn run_mlp(&mut self, context: &mut GroupContext, layer: &LayerWeights, sums: &mut [i64]) {
        self.mlp.run(context, layer, &self.input, StageOutput { sums, overflow_counts: &mut self.overflow_counts });
    }

    /// `attended` has the rows of the whole lane.
    pub fn project_attention_output(
        &mut self,
        context: &mut GroupContext,
        layer: &LayerWeights,
        attended: &Activations,
        sums: &mut [i64],
    ) {
        let output = StageOutput { sums, overflow_counts: &mut self.overflow_counts };
        self.attention.project_output(context, layer, attended, &self.input.multipliers, output);
    }

    /// `logits` has one row of this rank's vocabulary range for each row.
    pub fn project_logits(&self, context: &mut GroupContext, logits: &mut [f32]) {
        let ModelShard { config, weights, kernels, share, .. } = context.shard;
        let get_job = |_| Projection { matrix: &weights.output, rows: &self.input.rows, output_column: 0 };
        kernels.project(context.pool, &self.input.activations, 1, get_job, logits, share.vocabulary.len());
        if config.logit_multiplier != 1.0 {
            logits.iter_mut().for_each(|logit| *logit *= config.logit_multiplier);
        }
        context.timer.record_part(|times| &mut times.sampling_ns);
    }
}
