//! Grouped-query attention: column-parallel Q, K and V, and attention over this rank's heads.

use caldera_checkpoint::AttentionKind;
use caldera_kernels::{
    Activations, AttentionInput, AttentionPlan, AttentionSequence, AttentionShape, KvCache, Projection, TokenSequence,
};
use caldera_system::AlignedBuffer;

use super::head_groups::HeadGroups;
use super::{LayerContext, StageInput};
use crate::{LayerWeights, ModelShard};

/// Rows of this rank's query heads, key heads and value heads.
pub struct QkvBuffer {
    pub values: AlignedBuffer<f32>,
    pub row_width: usize,
    /// The columns at which the keys and the values start.
    pub kv_columns: [usize; 2],
}

impl QkvBuffer {
    pub fn new(ModelShard { config, share, .. }: &ModelShard, row_capacity: usize) -> Self {
        let counts = (0..config.layer_count).map(|layer_index| config.get_layer_kv_head_count(layer_index));
        let kv_head_count = counts.max().unwrap_or(0) / config.kv_head_count * share.kv_heads.len();
        let key_column = share.stored_heads.len() * config.head_size;
        let value_column = key_column + kv_head_count * config.head_size;
        let row_width = value_column + kv_head_count * config.value_size;
        Self { values: AlignedBuffer::new(row_capacity * row_width), row_width, kv_columns: [key_column, value_column] }
    }

    /// `rows` are all rows.
    pub fn list_jobs<'a>(
        &self,
        groups: &'a HeadGroups,
        shard: &ModelShard,
        layer: &'a LayerWeights,
        rows: &'a [u32],
    ) -> Vec<Projection<'a>> {
        let mut jobs = groups.list_query_jobs(shard, layer);
        let matrices = layer.key_value.iter().flatten().zip(self.kv_columns);
        jobs.extend(matrices.map(|(matrix, output_column)| Projection { matrix, rows, output_column }));
        jobs
    }

    pub fn project_input(
        &mut self,
        context: &LayerContext,
        groups: &HeadGroups,
        layer_index: usize,
        input: &StageInput,
    ) {
        let jobs = self.list_jobs(groups, context.shard, &context.shard.weights.layers[layer_index], &input.rows);
        context.project(&input.activations, &jobs, &mut self.values, self.row_width);
    }
}

/// Returns, for each stored query head, the local index of its key head in a layer with `kv_head_count` of those.
pub fn list_key_heads(ModelShard { config, share, .. }: &ModelShard, kv_head_count: usize) -> Vec<usize> {
    let first_head = share.kv_heads.start * (kv_head_count / config.kv_head_count);
    share.stored_heads.clone().map(|head| head / (config.head_count / kv_head_count) - first_head).collect()
}

pub struct GroupedAttention {
    pub qkv: QkvBuffer,
    pub plan: AttentionPlan,
}

impl GroupedAttention {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let ModelShard { config, share, .. } = shard;
        let shape = AttentionShape {
            head_size: config.head_size,
            query_head_kv_heads: list_key_heads(shard, config.kv_head_count),
            kv_head_count: share.kv_heads.len(),
            kv_type: shard.numerics.kv_type,
            score_scale: config.attention_scale,
            rope: config.rope.clone(),
        };
        Self { qkv: QkvBuffer::new(shard, row_capacity), plan: AttentionPlan::new(shape) }
    }

    pub fn plan_rows(&mut self, context: &LayerContext, sequences: &[TokenSequence]) {
        // A page may take new rows from one sequence only, so rows without an output stay in that of the others.
        let sequences = sequences.iter().map(|sequence| AttentionSequence {
            pages: &sequence.pages,
            first_position: sequence.first_position,
            first_row: sequence.rows.start,
            row_count: sequence.rows.len(),
            query_heads: sequence.query_heads.clone(),
        });
        self.plan.prepare(&sequences.collect::<Vec<_>>(), context.pool.get_thread_count());
    }

    pub fn attend(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        kv_cache: &mut KvCache,
        output: &mut Activations,
    ) {
        let ModelShard { config, weights, kernels, .. } = context.shard;
        let layer = &weights.layers[layer_index];
        if layer.key_value.is_none() {
            return;
        }
        let input = AttentionInput {
            qkv: &self.qkv.values,
            bias: layer.qkv_bias.as_deref(),
            query_norm: layer.query_norm.as_deref(),
            key_norm: layer.key_norm.as_deref(),
            epsilon: config.norm_epsilon,
            is_rotated: !matches!(&config.attention, AttentionKind::Grouped { layers_without_rope } if layers_without_rope.contains(&layer_index)),
        };
        kernels.attend(context.pool, &mut self.plan, kv_cache, layer_index, input, output);
    }
}
