//! Selects the module of a layer's kind. A new kind adds one arm to each `match` here.

use caldera_checkpoint::{AttentionKind, MixerKind, MixerTensors, ModelConfig, Tensor};
use caldera_kernels::{KvLayer, KvType, Matrix};

use super::{HeadSplit, LayerState, TokenMixer, compressed, delta, grouped, latent, qkv, sparse, windowed};
use crate::ModelShard;
use crate::cost::MixerWork;
use crate::partition::HeadReplication;
use crate::weights::WeightSink;

pub enum MixerWeights<M = Matrix> {
    Grouped(grouped::GroupedWeights<M>),
    Windowed(windowed::WindowedWeights<M>),
    Latent(latent::LatentWeights<M>),
    Sparse(sparse::SparseWeights<M>),
    Compressed(Box<compressed::CompressedWeights<M>>),
    Delta(delta::DeltaWeights<M>),
}

impl<M> MixerWeights<M> {
    /// Adds this rank's share of `tensors` and of `split.output` to `sink`.
    pub(crate) fn split_tensors<S: WeightSink<Matrix = M>>(
        sink: &mut S,
        tensors: &MixerTensors,
        split: &HeadSplit,
    ) -> Result<Self, S::Error> {
        match tensors {
            MixerTensors::Grouped(tensors) => grouped::split_tensors(sink, tensors, split).map(Self::Grouped),
            MixerTensors::Windowed(tensors) => windowed::split_tensors(sink, tensors, split).map(Self::Windowed),
            MixerTensors::Latent(tensors) => latent::split_tensors(sink, tensors, split).map(Self::Latent),
            MixerTensors::Sparse(tensors) => sparse::split_tensors(sink, tensors, split).map(Self::Sparse),
            MixerTensors::Compressed(tensors) => {
                compressed::split_tensors(sink, tensors, split).map(|weights| Self::Compressed(weights.into()))
            }
            MixerTensors::Delta(tensors) => delta::split_tensors(sink, tensors, split).map(Self::Delta),
        }
    }
}

/// Returns the matrices that may read the normalized residual.
pub fn list_input_matrices(tensors: &MixerTensors) -> Vec<&Tensor> {
    match tensors {
        MixerTensors::Grouped(tensors) => tensors.qkv.iter().collect(),
        MixerTensors::Windowed(tensors) => tensors.qkv.iter().collect(),
        MixerTensors::Latent(tensors) => latent::list_input_matrices(tensors),
        MixerTensors::Sparse(tensors) => sparse::list_input_matrices(tensors),
        MixerTensors::Compressed(tensors) => compressed::list_input_matrices(tensors),
        MixerTensors::Delta(tensors) => delta::list_input_matrices(tensors),
    }
}

/// Returns what each layer keeps of a sequence.
pub fn list_layer_states(config: &ModelConfig) -> Vec<LayerState> {
    let describe_state = |(layer_index, kind)| match kind {
        MixerKind::Grouped => grouped::describe_state(config),
        MixerKind::Windowed => windowed::describe_state(config, layer_index),
        MixerKind::Latent => latent::describe_state(config),
        MixerKind::Sparse => sparse::describe_state(config, layer_index),
        MixerKind::Compressed => compressed::describe_state(config),
        MixerKind::Delta => delta::describe_state(config),
    };
    config.list_mixer_kinds().enumerate().map(describe_state).collect()
}

/// Returns the paged state that belongs to no single layer. In the KV cache it follows that of the layers.
pub fn list_shared_kv_layers(config: &ModelConfig) -> impl Iterator<Item = KvLayer> {
    config.get_compressed().into_iter().flat_map(compressed::list_shared_kv_layers)
}

/// Returns which ranks store the same heads. All layers share the result.
pub fn describe_replication(config: &ModelConfig, rank_count: usize) -> HeadReplication {
    match config.attention {
        AttentionKind::Grouped { .. } | AttentionKind::Windowed(_) => qkv::describe_replication(config, rank_count),
        AttentionKind::Latent(_) if config.get_delta().is_some() => delta::describe_replication(rank_count),
        AttentionKind::Latent(_) => latent::describe_replication(rank_count),
        AttentionKind::Compressed(_) => compressed::describe_replication(rank_count),
    }
}

pub fn describe_mixer_work(kind: MixerKind, config: &ModelConfig, layer_index: usize, kv_type: KvType) -> MixerWork {
    match kind {
        MixerKind::Grouped => grouped::describe_work(config, kv_type),
        MixerKind::Windowed => windowed::describe_work(config, layer_index, kv_type),
        MixerKind::Latent => latent::describe_work(config, kv_type),
        MixerKind::Sparse => sparse::describe_work(config, layer_index, kv_type),
        MixerKind::Compressed => compressed::describe_work(config, layer_index, kv_type),
        MixerKind::Delta => delta::describe_work(config),
    }
}

/// Returns about the memory for each row of a batch beyond that of grouped attention with one residual stream, on a rank
/// that stores `head_count` heads.
pub fn predict_mixer_row_byte_count(config: &ModelConfig, head_count: usize) -> usize {
    let byte_count = match config.attention {
        AttentionKind::Grouped { .. } | AttentionKind::Windowed(_) => 0,
        AttentionKind::Latent(_) => {
            latent::predict_row_byte_count(config, head_count) + delta::predict_row_byte_count(config, head_count)
        }
        AttentionKind::Compressed(_) => compressed::predict_row_byte_count(config, head_count),
    };
    byte_count + crate::predict_stream_row_byte_count(config)
}

/// Returns the size of one row of what `TokenMixer::swap_selections` exchanges.
pub fn predict_selection_byte_count(config: &ModelConfig) -> usize {
    match &config.attention {
        AttentionKind::Grouped { .. } | AttentionKind::Windowed(_) => 0,
        AttentionKind::Latent(latent) => sparse::predict_selection_byte_count(latent),
        AttentionKind::Compressed(config) => compressed::predict_shared_byte_count(config),
    }
}

/// Returns whether `TokenMixer::get_exchange_sums` can have a result.
pub fn has_exchange(kind: MixerKind) -> bool {
    match kind {
        MixerKind::Grouped | MixerKind::Windowed | MixerKind::Latent | MixerKind::Delta => false,
        MixerKind::Sparse | MixerKind::Compressed => true,
    }
}

pub fn create_mixer(kind: MixerKind, shard: &ModelShard, row_capacity: usize) -> Box<dyn TokenMixer> {
    match kind {
        MixerKind::Grouped => Box::new(grouped::GroupedAttention::new(shard, row_capacity)),
        MixerKind::Windowed => Box::new(windowed::WindowedAttention::new(shard, row_capacity)),
        MixerKind::Latent => Box::new(latent::LatentAttention::new(shard, row_capacity, 0)),
        MixerKind::Sparse => Box::new(sparse::SparseAttention::new(shard, row_capacity)),
        MixerKind::Compressed => Box::new(compressed::CompressedAttention::new(shard, row_capacity)),
        MixerKind::Delta => Box::new(delta::DeltaRule::new(shard, row_capacity)),
    }
}
