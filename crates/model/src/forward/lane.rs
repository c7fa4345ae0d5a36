//! The rows that pass through the layers together, and their residual stream.

use caldera_kernels::{Activations, KvCache, Projection, ResidualUpdate};

use super::attention::AttentionStage;
use super::mlp::MlpStage;
use super::prefetch::UpcomingReads;
use super::{ModelShard, Segment, StepContext};

/// The input and the output of a stage.
pub struct StageBuffers {
    /// `0..row_count`.
    pub rows: Vec<u32>,
    /// The normalized residual.
    pub input: Activations,
    /// For each row, the factor from a stage's output to a multiple of the row's quantum.
    pub multipliers: Vec<f32>,
    /// The sums of all rows, then one failure count per row. All zero between a residual update and the next stage.
    sums: Vec<i64>,
    hidden_size: usize,
}

impl StageBuffers {
    /// Returns the sums and the failure counts of `row_count` rows.
    fn split_sums(sums: &mut [i64], hidden_size: usize, row_count: usize) -> (&mut [i64], &mut [i64]) {
        sums[..row_count * (hidden_size + 1)].split_at_mut(row_count * hidden_size)
    }

    /// Returns the row indexes, the multipliers, the sums and the failure counts.
    pub fn get_output(&mut self) -> (&[u32], &[f32], &mut [i64], &mut [i64]) {
        let (sums, failure_counts) = Self::split_sums(&mut self.sums, self.hidden_size, self.rows.len());
        (&self.rows, &self.multipliers, sums, failure_counts)
    }
}

pub struct Lane {
    buffers: StageBuffers,
    attention: AttentionStage,
    mlp: MlpStage,
    residual: Vec<f32>,
    quanta: Vec<f32>,
    /// For each current row.
    failures: Vec<bool>,
    /// For each row of the step, including those that `keep_output_rows` removed.
    step_failures: Vec<bool>,
    /// The rows of the step that produce logits.
    output_rows: Vec<usize>,
    logits: Vec<f32>,
    logit_count: usize,
    checksum: u64,
    /// Cleared while a step is in progress, so it stays false after a step that a failed reduction ended.
    are_sums_zero: bool,
}

impl Lane {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let hidden_size = shard.config.hidden_size;
        let forms = shard.get_activation_forms();
        Self {
            buffers: StageBuffers {
                rows: Vec::with_capacity(row_capacity),
                input: Activations::new(row_capacity, hidden_size, forms),
                multipliers: Vec::with_capacity(row_capacity),
                sums: vec![0; row_capacity * (hidden_size + 1)],
                hidden_size,
            },
            attention: AttentionStage::new(shard, row_capacity),
            mlp: MlpStage::new(shard, row_capacity),
            residual: vec![0.0; row_capacity * hidden_size],
            quanta: Vec::with_capacity(row_capacity),
            failures: Vec::with_capacity(row_capacity),
            step_failures: Vec::with_capacity(row_capacity),
            output_rows: Vec::with_capacity(row_capacity),
            logits: Vec::new(),
            logit_count: shard.share.vocabulary.len(),
            checksum: 0,
            are_sums_zero: true,
        }
    }

    pub fn begin_step(&mut self, context: &mut StepContext, segments: &[Segment]) {
        let config = &context.shard.config;
        if !std::mem::replace(&mut self.are_sums_zero, false) {
            self.buffers.sums.fill(0);
        }
        self.output_rows.clear();
        let mut row_count = 0;
        for segment in segments {
            row_count += segment.token_ids.len();
            self.output_rows.extend(row_count - segment.output_row_count..row_count);
        }
        self.failures.clear();
        self.set_row_count(row_count);
        self.step_failures.clone_from(&self.failures);
        self.checksum = 0;
        let token_ids = segments.iter().flat_map(|segment| segment.token_ids);
        for (&token_id, row) in token_ids.zip(self.residual.chunks_mut(config.hidden_size)) {
            context.shard.weights.embedding.read_row(token_id, row);
            row.iter_mut().for_each(|value| *value *= config.embedding_multiplier);
        }
        context.timer.record_part(|times| &mut times.norm_ns);
        self.attention.plan_rows(context, segments, false);
    }

    fn set_row_count(&mut self, row_count: usize) {
        self.buffers.rows.clear();
        self.buffers.rows.extend(0..row_count as u32);
        self.quanta.resize(row_count, 0.0);
        self.failures.resize(row_count, false);
    }

    pub fn get_row_count(&self) -> usize {
        self.buffers.rows.len()
    }

    pub fn get_sums(&mut self) -> &mut [i64] {
        let StageBuffers { rows, sums, hidden_size, .. } = &mut self.buffers;
        &mut sums[..rows.len() * (*hidden_size + 1)]
    }

    /// Returns the values of the reduction that precedes `stage_index`, and what that stage will read.
    pub fn prepare_reduction<'a>(
        &'a mut self,
        shard: &'a ModelShard,
        kv_cache: &'a KvCache,
        stage_index: usize,
    ) -> (&'a mut [i64], UpcomingReads<'a>) {
        let StageBuffers { rows, sums, hidden_size, .. } = &mut self.buffers;
        let reads = UpcomingReads { shard, kv_cache, attention: &self.attention, rows, stage_index };
        (&mut sums[..rows.len() * (*hidden_size + 1)], reads)
    }

    /// Stage `2 * i` is the attention of layer `i`, stage `2 * i + 1` is its MLP, and the last stage is the output head.
    pub fn run_stage(&mut self, context: &mut StepContext, segments: &[Segment], stage_index: usize) {
        let (weights, layer_index) = (&context.shard.weights, stage_index / 2);
        let Some(layer) = weights.layers.get(layer_index) else { return self.compute_logits(context) };
        if stage_index % 2 == 1 {
            if self.get_row_count() > 0 {
                self.advance_residual(context, true, layer.output_bias.as_deref(), &layer.ffn_norm);
                self.mlp.run(context, layer, &mut self.buffers);
            }
            return;
        }
        self.advance_residual(context, stage_index > 0, None, &layer.attention_norm);
        // After it has stored its last KV, a row without logits has no further effect.
        let is_last_layer = layer_index + 1 == weights.layers.len();
        let has_unused_rows = is_last_layer && self.output_rows.len() < self.get_row_count();
        if has_unused_rows {
            self.attention.plan_rows(context, segments, true);
        }
        self.attention.attend(context, layer_index, &self.buffers);
        if has_unused_rows {
            self.keep_output_rows();
        }
        self.attention.project_output(context, layer, &mut self.buffers);
    }

    fn advance_residual(
        &mut self,
        context: &mut StepContext,
        has_sums: bool,
        bias: Option<&[f32]>,
        norm_weight: &[f32],
    ) {
        let (config, row_count) = (&context.shard.config, self.get_row_count());
        let (sums, failure_counts) = StageBuffers::split_sums(&mut self.buffers.sums, config.hidden_size, row_count);
        for (has_failed, failure_count) in self.failures.iter_mut().zip(failure_counts) {
            *has_failed |= std::mem::take(failure_count) != 0;
        }
        let update = ResidualUpdate {
            row_count,
            residual: &mut self.residual[..row_count * config.hidden_size],
            sums: has_sums.then_some(sums),
            bias,
            quanta: &mut self.quanta,
            failed: &mut self.failures,
            fraction_bits: context.shard.numerics.precision.get_fraction_bits(),
            norm_weight,
            epsilon: config.norm_epsilon,
        };
        context.shard.kernels.advance_residual(context.pool, update, &mut self.buffers.input);
        self.buffers.multipliers.clear();
        self.buffers.multipliers.extend(self.quanta.iter().map(|quantum| config.residual_multiplier / quantum));
        context.timer.record_part(|times| &mut times.norm_ns);
    }

    /// Moves the output rows to the front and removes the others.
    fn keep_output_rows(&mut self) {
        self.update_checksum();
        self.step_failures.clone_from(&self.failures);
        let hidden_size = self.buffers.hidden_size;
        for (target, &source) in self.output_rows.iter().enumerate() {
            self.residual.copy_within(source * hidden_size..(source + 1) * hidden_size, target * hidden_size);
            self.quanta[target] = self.quanta[source];
            self.failures[target] = self.failures[source];
            self.buffers.multipliers[target] = self.buffers.multipliers[source];
        }
        self.set_row_count(self.output_rows.len());
    }

    /// Failed rows are left out, because the bits of a NaN depend on the instruction set.
    fn update_checksum(&mut self) {
        for (row, &has_failed) in self.residual.chunks(self.buffers.hidden_size).zip(&self.failures) {
            let terms = row
                .iter()
                .zip((1u32..).step_by(2))
                .map(|(value, weight)| u64::from(value.to_bits()) * u64::from(weight));
            let row_checksum = if has_failed { 0 } else { terms.fold(1, u64::wrapping_add) };
            self.checksum = (self.checksum.rotate_left(23) ^ row_checksum).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        }
    }

    fn compute_logits(&mut self, context: &mut StepContext) {
        let ModelShard { config, weights, kernels, .. } = context.shard;
        self.logits.resize(self.get_row_count() * self.logit_count, 0.0);
        if self.get_row_count() > 0 {
            self.advance_residual(context, true, None, &weights.output_norm);
            self.update_checksum();
            self.output_rows
                .iter()
                .zip(&self.failures)
                .for_each(|(&row, &has_failed)| self.step_failures[row] = has_failed);
            let get_job = |_| Projection { matrix: &weights.output, rows: &self.buffers.rows, output_column: 0 };
            kernels.project(context.pool, &self.buffers.input, 1, get_job, &mut self.logits, self.logit_count);
            if config.logit_multiplier != 1.0 {
                self.logits.iter_mut().for_each(|logit| *logit *= config.logit_multiplier);
            }
            context.timer.record_part(|times| &mut times.sampling_ns);
        }
        self.are_sums_zero = true;
    }

    pub fn list_logits(&self) -> impl Iterator<Item = &[f32]> {
        (0..self.get_row_count()).map(|row| &self.logits[row * self.logit_count..][..self.logit_count])
    }

    pub fn get_row_failures(&self) -> &[bool] {
        &self.step_failures
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }
}
