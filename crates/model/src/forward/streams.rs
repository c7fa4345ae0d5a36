//! The residual step of a model with four streams.

use std::ops::Range;

use caldera_checkpoint::{ModelConfig, StreamInput};
use caldera_kernels::{StreamQuanta, StreamWeights, Streams};
use caldera_system::AlignedBuffer;

use super::Stage;
use crate::ModelShard;
use crate::layers::LayerContext;
use crate::layers::ngrams::NgramRows;

/// `Residual::values` then holds only the embeddings, the output of a stage, or the final hidden states.
pub struct ResidualStreams {
    /// With scattered rows, only the own rows are current.
    pub streams: Streams,
    /// The input of a stage before its norm.
    pub inputs: AlignedBuffer<f32>,
    /// Set if the streams already contain the output of the previous stage, which was in another `ModelPart`.
    pub is_restored: bool,
    pub ngrams: Option<NgramRows>,
}

impl ResidualStreams {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let hidden_size = shard.config.hidden_size;
        let ngrams = shard.config.get_ngrams().map(|config| NgramRows::new(shard, config, row_capacity));
        let inputs = AlignedBuffer::new(row_capacity * hidden_size);
        Self { streams: Streams::new(row_capacity, hidden_size), inputs, is_restored: false, ngrams }
    }

    /// Computes the weights of the streams of `rows` in `stage`, and unless that is the output head, their quanta.
    pub fn weight_rows(&mut self, context: &LayerContext, stage: Stage, rows: Range<usize>, quanta: StreamQuanta) {
        let ModelShard { config, kernels, weights, .. } = context.shard;
        let stream_config = config.streams.expect("the model has streams");
        let is_input_delayed = stream_config.input == StreamInput::Previous;
        let (layer_index, stage_index) = match stage {
            Stage::Attention(layer_index) => (layer_index, 0),
            Stage::Mlp(layer_index) => (layer_index, 1),
            Stage::OutputHead => return self.streams.set_final_weights(rows, is_input_delayed),
        };
        let projection = &weights.layers[layer_index].streams.as_ref().expect("each layer has streams")[stage_index];
        let weights = StreamWeights {
            matrix: &projection.matrix,
            scales: &projection.scales,
            biases: &projection.biases,
            norm_epsilon: config.norm_epsilon,
            epsilon: stream_config.epsilon,
            sinkhorn_iteration_count: stream_config.sinkhorn_iteration_count,
            is_input_delayed,
        };
        kernels.weight_streams(context.pool, &mut self.streams, rows, weights, quanta);
    }
}

/// Returns the length of what a row passes from one layer to the next.
pub fn get_residual_row_length(config: &ModelConfig) -> usize {
    config.streams.map_or(config.hidden_size, |_| Streams::get_row_length(config.hidden_size))
}

/// Returns about the memory that the streams add to each row of a batch.
pub fn predict_stream_row_byte_count(config: &ModelConfig) -> usize {
    // The inputs and the partial products add 1.5 rows.
    config.streams.map_or(0, |_| (get_residual_row_length(config) + 2 * config.hidden_size) * size_of::<f32>())
}
