//! Grouped-query attention in which some layers have a sliding window and sinks.

use caldera_checkpoint::{AttentionKind, ModelConfig, WindowedTensors};
use caldera_kernels::{
    AttendedTokens, HeadLayout, HeadSource, KvLayer, KvType, Matrix, RopeTable, TokenBatch, TokenInput,
    TokenMajorShape, TokenQueries,
};

use super::head_groups::{HeadGroups, HeadSplit, list_positions};
use super::qkv::{self, QkvBuffer, QkvMatrices, list_key_heads, split_qkv};
use super::{LayerState, LayerStates, MixerWeights, PrefetchJobs, TokenMixer};
use crate::cost::MixerWork;
use crate::layers::{LayerContext, StageInput, StageOutput};
use crate::weights::{Vector, WeightSink};
use crate::{ModelShard, Segment};

pub struct WindowedWeights<M = Matrix> {
    pub matrices: QkvMatrices<M>,
    /// Of the stored query heads.
    pub sinks: Option<Vector>,
}

pub fn split_tensors<S: WeightSink>(
    sink: &mut S,
    tensors: &WindowedTensors,
    split: &HeadSplit,
) -> Result<WindowedWeights<S::Matrix>, S::Error> {
    let sinks = tensors.sinks.as_ref().map(|sinks| sink.add_vector(sinks, split.share.stored_heads.clone()));
    Ok(WindowedWeights { sinks: sinks.transpose()?, matrices: split_qkv(sink, &tensors.qkv, split) })
}

fn get_kv_layer(config: &ModelConfig, layer_index: usize) -> KvLayer {
    KvLayer::TokenMajor(TokenMajorShape {
        head_count: config.get_layer_kv_head_count(layer_index) / config.kv_head_count,
        key_size: config.head_size,
        value_size: config.value_size,
        is_value_in_key: false,
        index_key_size: 0,
        index_pool_size: 1,
    })
}

pub fn describe_state(config: &ModelConfig, layer_index: usize) -> LayerState {
    LayerState::Paged(get_kv_layer(config, layer_index))
}

pub fn describe_work(config: &ModelConfig, layer_index: usize, kv_type: KvType) -> MixerWork {
    MixerWork {
        attended_token_limit: config.get_attended_token_limit(layer_index),
        ..qkv::describe_work(config, get_kv_layer(config, layer_index), kv_type)
    }
}

fn get_weights(shard: &ModelShard, layer_index: usize) -> &WindowedWeights {
    match &shard.weights.layers[layer_index].mixer {
        MixerWeights::Windowed(weights) => weights,
        _ => unreachable!("layer {layer_index} does not have windowed attention"),
    }
}

pub struct WindowedAttention {
    groups: HeadGroups,
    qkv: QkvBuffer,
    batch: TokenBatch,
    /// This field and the next have an entry for the full layers, and one for the windowed layers.
    rope_tables: [RopeTable; 2],
    key_heads: [Vec<usize>; 2],
    value_scale: f32,
}

impl WindowedAttention {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let AttentionKind::Windowed(window) = &shard.config.attention else {
            unreachable!("the model has no WindowConfig")
        };
        Self {
            groups: HeadGroups::new(shard, row_capacity),
            qkv: QkvBuffer::new(shard, row_capacity),
            batch: TokenBatch::default(),
            rope_tables: [&shard.config.rope, &window.rope].map(|rope| RopeTable::new(rope.clone())),
            key_heads: [window.full_kv_head_count, window.window_kv_head_count]
                .map(|count| list_key_heads(shard, count)),
            value_scale: window.value_scale,
        }
    }
}

impl TokenMixer for WindowedAttention {
    fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        let sequences = self.groups.plan_rows(context.shard, segments, is_output_only);
        self.rope_tables.iter_mut().for_each(|table| table.set_positions(list_positions(&sequences)));
        self.batch.set_sequences(sequences);
    }

    fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        self.qkv.project_input(context, &self.groups, &get_weights(context.shard, layer_index).matrices, input);
    }

    fn mix_tokens(&mut self, context: &LayerContext, layer_index: usize, states: &mut LayerStates) {
        let (ModelShard { config, kernels, .. }, weights) = (context.shard, get_weights(context.shard, layer_index));
        let window_length = config.get_attended_token_limit(layer_index);
        let type_index = usize::from(window_length.is_some());
        let QkvBuffer { values, row_width, kv_columns: [key_column, value_column] } = &self.qkv;
        let get_rotated_heads = |column: usize| HeadSource {
            rope: Some((&self.rope_tables[type_index], config.rope.layout)),
            ..HeadSource::new(&values[column..], *row_width, config.head_size)
        };
        let tokens = TokenInput {
            keys: get_rotated_heads(*key_column),
            values: HeadSource::new(&values[*value_column..], *row_width, config.value_size),
            index_keys: None,
            pool_gates: None,
        };
        kernels.store_tokens(context.pool, &mut self.batch, states.get_kv_cache_mut(), layer_index, tokens);
        let queries = TokenQueries {
            key_queries: get_rotated_heads(0),
            value_queries: None,
            stored_heads: &self.key_heads[type_index],
            score_scale: config.attention_scale,
            tokens: window_length.map_or(AttendedTokens::All, AttendedTokens::Window),
            sinks: weights.sinks.as_deref(),
            output_scale: self.value_scale,
            output_layout: HeadLayout::Columns,
        };
        kernels.attend_tokens(
            context.pool,
            &mut self.batch,
            (states.get_kv_cache(), layer_index),
            queries,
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
}
