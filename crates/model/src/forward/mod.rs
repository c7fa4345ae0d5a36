//! The forward pass of one rank. The same code serves any rank count and every supported architecture.
//!
//! A layer has two stages, attention and MLP. Each reads the normalized residual and produces this rank's integer
//! partial sums, which a reduction over all ranks completes. `task` has the whole pass of one micro-batch, and
//! `dispatcher` interleaves the tasks of several with their collectives.

mod batch;
mod checksum;
mod dispatcher;
mod division;
mod executor;
mod layout;
mod micro_batch;
mod output_head;
mod part;
mod prefetch;
mod prefill_tasks;
#[allow(unsafe_code)]
mod residual;
mod row_checksums;
#[allow(unsafe_code)]
mod scattered_rows;
mod segment;
mod streams;
#[cfg(test)]
mod sum_checksum_tests;
mod sum_sender;
mod task;
mod times;

pub use self::batch::BatchState;
use self::division::SegmentDivision;
pub use self::executor::Executor;
pub use self::layout::{BatchLayout, LayoutChoices, LayoutEstimate};
pub use self::part::SegmentState;
pub use self::prefill_tasks::{BackgroundWork, has_attention_tasks};
pub use self::segment::{AttentionSplit, ImageRows, Segment};
pub use self::streams::predict_stream_row_byte_count;
pub use self::times::{LayerTimes, StepTimer, StepTimes};
use crate::ModelShard;

/// Returns the number of stages of a model: two for each layer, and the output head.
pub fn count_stages(layer_count: usize) -> usize {
    2 * layer_count + 1
}

/// A consumer of the normalized residual, with its layer index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Attention(usize),
    Mlp(usize),
    OutputHead,
}

impl Stage {
    fn from_index(index: usize, layer_count: usize) -> Self {
        match (index / 2, index % 2) {
            (layer_index, _) if layer_index == layer_count => Self::OutputHead,
            (layer_index, 0) => Self::Attention(layer_index),
            (layer_index, _) => Self::Mlp(layer_index),
        }
    }

    fn get_norm_weight(self, shard: &ModelShard) -> &[f32] {
        match self {
            Self::Attention(layer_index) => &shard.weights.layers[layer_index].attention_norm,
            Self::Mlp(layer_index) => &shard.weights.layers[layer_index].ffn_norm,
            Self::OutputHead => &shard.weights.output_norm,
        }
    }

    /// Returns the bias of the previous stage's output, which is added once, after the reduction.
    fn get_residual_bias(self, shard: &ModelShard) -> Option<&[f32]> {
        match self {
            Self::Mlp(layer_index) => shard.weights.layers[layer_index].output_bias.as_deref(),
            Self::Attention(_) | Self::OutputHead => None,
        }
    }
}
