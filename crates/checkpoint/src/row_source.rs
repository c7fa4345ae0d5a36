//! Numbers the tensors of a model, so that their rows can come from another source than its files.

use std::fmt::Debug;
use std::ops::Range;

use crate::compressed::list_compressed_tensors;
use crate::error::CheckpointError;
use crate::mixer_tensors::{GroupedTensors, IndexerTensors, LatentTensors, MixerTensors, PoolTensors, WindowedTensors};
use crate::roles::{LayerTensors, MlpTensors, ModelTensors, PredictionTensors};
use crate::streams::StreamTensors;
use crate::tensor::Tensor;

/// A rectangle of the tensor that has `tensor_index` in `Checkpoint::list_tensors`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorArea {
    pub tensor_index: usize,
    pub rows: Range<usize>,
    pub columns: Range<usize>,
}

/// Has tensors in the GGUF encoding of their `weight_type`, so after any conversion.
pub trait RowSource: Debug + Send + Sync {
    /// `output` has whole rows. Writes at least the blocks that overlap `area.columns`.
    fn read_area(&self, area: &TensorArea, output: &mut [u8], scratch: &mut Vec<u8>) -> Result<(), CheckpointError>;
    /// Reads are extended to multiples of this many rows.
    fn get_row_alignment(&self, tensor_index: usize) -> usize;
}

impl ModelTensors {
    /// The order defines the tensor indexes, which are part of stored data.
    pub(crate) fn list_tensors_mut(&mut self) -> Vec<&mut Tensor> {
        let Self { embedding, prediction, layers, output_norm, output } = self;
        let mut tensors = vec![embedding];
        if let Some(PredictionTensors { embedding_norm, hidden_norm, projection }) = prediction {
            tensors.extend([embedding_norm, hidden_norm, projection]);
        }
        for layer in layers {
            let LayerTensors {
                attention_norm,
                mixer,
                output,
                output_bias,
                ffn_norm,
                dense,
                router,
                selection_bias,
                image_selection_bias,
                experts,
                streams,
            } = layer;
            add_mixer_tensors(mixer, &mut tensors);
            tensors.extend([attention_norm, output, ffn_norm]);
            tensors.extend([output_bias, router, selection_bias, image_selection_bias].into_iter().flatten());
            tensors.extend(dense.iter_mut().chain(experts).flat_map(|MlpTensors { gate, up, down }| [gate, up, down]));
            let streams = streams.iter_mut().flatten();
            tensors.extend(streams.flat_map(|StreamTensors { matrix, scales, biases }| [matrix, scales, biases]));
        }
        tensors.extend([output_norm, output]);
        tensors
    }
}

fn add_mixer_tensors<'a>(mixer: &'a mut MixerTensors, tensors: &mut Vec<&'a mut Tensor>) {
    match mixer {
        MixerTensors::Grouped(grouped) => {
            let GroupedTensors { qkv, qkv_bias, query_key_norm } = &mut **grouped;
            tensors
                .extend(qkv.iter_mut().chain(qkv_bias.iter_mut().flatten()).chain(query_key_norm.iter_mut().flatten()));
        }
        MixerTensors::Windowed(windowed) => {
            let WindowedTensors { qkv, sinks } = &mut **windowed;
            tensors.extend(qkv.iter_mut().chain(sinks));
        }
        MixerTensors::Compressed(compressed) => {
            tensors.extend(list_compressed_tensors!(&mut **compressed).into_iter().map(|(_, tensor)| tensor));
        }
        MixerTensors::Latent(latent) => add_latent_tensors(latent, tensors),
        MixerTensors::Sparse(sparse) => {
            add_latent_tensors(&mut sparse.latent, tensors);
            if let Some(IndexerTensors { query, key, key_norm, key_bias, head_weights, pool }) = &mut sparse.indexer {
                tensors.extend([query, key, key_norm, key_bias, head_weights]);
                tensors.extend(pool.iter_mut().flat_map(|PoolTensors { gates, biases }| [gates, biases]));
            }
        }
        MixerTensors::Delta(delta) => tensors.extend(delta.list_tensors_mut()),
    }
}

fn add_latent_tensors<'a>(latent: &'a mut LatentTensors, tensors: &mut Vec<&'a mut Tensor>) {
    let LatentTensors { query_down, query, kv_down, latent_norm, head_projections } = latent;
    tensors.extend([query, kv_down, latent_norm]);
    tensors.extend(query_down.iter_mut().chain(head_projections).flatten());
}
