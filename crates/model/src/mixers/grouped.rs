//! Grouped-query attention: column-parallel Q, K and V, and attention over this rank's heads.

use caldera_checkpoint::{AttentionKind, GroupedTensors, ModelConfig};
use caldera_kernels::{AttentionInput, AttentionPlan, AttentionSequence, AttentionShape, KvLayer, KvType, Matrix};

use super::head_groups::{HeadGroups, HeadSplit, get_head_channels};
use super::qkv::{self, QkvBuffer, QkvMatrices, list_key_heads, split_qkv};
use super::{LayerState, LayerStates, MixerWeights, PrefetchJobs, TokenMixer};
use crate::cost::MixerWork;
use crate::layers::{LayerContext, PoolThread, StageInput, StageOutput};
use crate::weights::{Vector, WeightSink};
use crate::{ModelShard, Segment};

/// The time of the arithmetic of `KvType::All8`, softmax included, relative to the other types.
const BYTE_PRODUCT_TIME_RATIO: f64 = 0.57;

pub struct GroupedWeights<M = Matrix> {
    pub matrices: QkvMatrices<M>,
    /// The biases of the stored query heads, then of the K heads, then of the V heads.
    pub qkv_bias: Option<Vector>,
    pub query_norm: Option<Vector>,
    pub key_norm: Option<Vector>,
}

pub fn split_tensors<S: WeightSink>(
    sink: &mut S,
    tensors: &GroupedTensors,
    split: &HeadSplit,
) -> Result<GroupedWeights<S::Matrix>, S::Error> {
    let HeadSplit { config, share, .. } = split;
    let mut qkv_bias: Option<Vec<f32>> = None;
    for (tensor, heads) in
        tensors.qkv_bias.iter().flatten().zip([&share.stored_heads, &share.kv_heads, &share.kv_heads])
    {
        qkv_bias.get_or_insert_default().extend(sink.read_values(tensor, get_head_channels(heads, config.head_size))?);
    }
    let qkv_bias = qkv_bias.map(|values| sink.store_vector(values));
    let mut add_norm =
        |index: usize| tensors.query_key_norm.as_ref().map(|norms| sink.add_whole_vector(&norms[index])).transpose();
    let (query_norm, key_norm) = (add_norm(0)?, add_norm(1)?);
    Ok(GroupedWeights { matrices: split_qkv(sink, &tensors.qkv, split), qkv_bias, query_norm, key_norm })
}

fn get_kv_layer(config: &ModelConfig) -> KvLayer {
    KvLayer::Grouped { head_size: config.head_size }
}

pub fn describe_state(config: &ModelConfig) -> LayerState {
    LayerState::Paged(get_kv_layer(config))
}

pub fn describe_work(config: &ModelConfig, kv_type: KvType) -> MixerWork {
    let work = qkv::describe_work(config, get_kv_layer(config), kv_type);
    let time_ratio = if kv_type == KvType::All8 { BYTE_PRODUCT_TIME_RATIO } else { 1.0 };
    MixerWork { attention: work.attention.scale(1.0, time_ratio), ..work }
}

fn get_weights(shard: &ModelShard, layer_index: usize) -> &GroupedWeights {
    match &shard.weights.layers[layer_index].mixer {
        MixerWeights::Grouped(weights) => weights,
        _ => unreachable!("layer {layer_index} does not have grouped attention"),
    }
}

pub struct GroupedAttention {
    groups: HeadGroups,
    qkv: QkvBuffer,
    plan: AttentionPlan,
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
        Self {
            groups: HeadGroups::new(shard, row_capacity),
            qkv: QkvBuffer::new(shard, row_capacity),
            plan: AttentionPlan::new(shape),
        }
    }
}

impl TokenMixer for GroupedAttention {
    fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        let sequences = self.groups.plan_rows(context.shard, segments, is_output_only);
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

    fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        self.qkv.project_input(context, &self.groups, &get_weights(context.shard, layer_index).matrices, input);
    }

    fn mix_tokens(&mut self, context: &LayerContext, layer_index: usize, states: &mut LayerStates) {
        let (ModelShard { config, kernels, numerics, .. }, weights) =
            (context.shard, get_weights(context.shard, layer_index));
        if weights.matrices.key_value.is_none() {
            return;
        }
        let factors = context.shard.weights.get_balance_factors(layer_index);
        let (query_factors, key_factors) = factors.filter(|_| numerics.kv_type == KvType::All8).unzip();
        let input = AttentionInput {
            qkv: &self.qkv.values,
            bias: weights.qkv_bias.as_deref(),
            query_norm: weights.query_norm.as_deref(),
            key_norm: weights.key_norm.as_deref(),
            query_factors,
            key_factors,
            epsilon: config.norm_epsilon,
            is_rotated: !matches!(&config.attention, AttentionKind::Grouped { layers_without_rope } if layers_without_rope.contains(&layer_index)),
        };
        kernels.attend(
            context.pool,
            &mut self.plan,
            states.get_kv_cache_mut(),
            layer_index,
            input,
            &mut self.groups.attended,
        );
    }

    fn project_output(&mut self, context: &LayerContext, layer_index: usize, multipliers: &[f32], output: StageOutput) {
        let matrices = &get_weights(context.shard, layer_index).matrices;
        self.groups.project_output(context, &matrices.outputs, multipliers, output);
    }

    fn list_prefetch_jobs<'a>(
        &'a self,
        shard: &'a ModelShard,
        layer_index: usize,
        rows: &'a [u32],
    ) -> PrefetchJobs<'a> {
        self.qkv.list_prefetch_jobs(&self.groups, shard, &get_weights(shard, layer_index).matrices, rows)
    }

    fn visit_state_bytes(
        &self,
        states: &LayerStates,
        layer_index: usize,
        thread: PoolThread,
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) {
        self.plan.visit_kv_bytes(states.get_kv_cache(), layer_index, thread.index, visit);
    }
}
