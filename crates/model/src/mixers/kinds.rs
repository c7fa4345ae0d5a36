//! Selects the module of a layer's kind. A new kind adds one arm to each `match` here.

use caldera_checkpoint::{MixerKind, MixerTensors, ModelConfig, Tensor};
use caldera_kernels::Matrix;

use super::{HeadSplit, LayerState, TokenMixer, grouped, latent, sparse, windowed};
use crate::ModelShard;
use crate::weights::WeightSink;

pub enum MixerWeights<M = Matrix> {
    Grouped(grouped::GroupedWeights<M>),
    Windowed(windowed::WindowedWeights<M>),
    Latent(latent::LatentWeights<M>),
    Sparse(sparse::SparseWeights<M>),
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
    }
}

/// Returns what each layer keeps of a sequence.
pub fn list_layer_states(config: &ModelConfig) -> Vec<LayerState> {
    let describe_state = |(layer_index, kind)| match kind {
        MixerKind::Grouped => grouped::describe_state(config),
        MixerKind::Windowed => windowed::describe_state(config, layer_index),
        MixerKind::Latent => latent::describe_state(config, 0),
        MixerKind::Sparse => sparse::describe_state(config, layer_index),
    };
    config.list_mixer_kinds().enumerate().map(describe_state).collect()
}

/// Returns whether `TokenMixer::get_exchange_sums` can have a result.
pub fn has_exchange(kind: MixerKind) -> bool {
    match kind {
        MixerKind::Grouped | MixerKind::Windowed | MixerKind::Latent => false,
        MixerKind::Sparse => true,
    }
}

pub fn create_mixer(kind: MixerKind, shard: &ModelShard, row_capacity: usize) -> Box<dyn TokenMixer> {
    match kind {
        MixerKind::Grouped => Box::new(grouped::GroupedAttention::new(shard, row_capacity)),
        MixerKind::Windowed => Box::new(windowed::WindowedAttention::new(shard, row_capacity)),
        MixerKind::Latent => Box::new(latent::LatentAttention::new(shard, row_capacity, 0)),
        MixerKind::Sparse => Box::new(sparse::SparseAttention::new(shard, row_capacity)),
    }
}
