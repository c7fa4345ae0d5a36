//! The forward pass of one rank. The same code serves any rank count and every supported architecture.
//!
//! A layer has two stages, attention and MLP. Each reads the normalized residual and produces this rank's integer
//! partial sums, which a reduction over all ranks completes. `run_layers` is the whole pass for one micro-batch. It
//! yields while it waits for other ranks, and the `Executor` then runs another micro-batch.

mod batch;
mod executor;
mod micro_batch;
mod prefetch;
mod residual;
mod segment;
mod times;

use std::ops::Range;

use caldera_collective::CollectiveError;

pub use self::batch::{BatchLayout, BatchState};
pub use self::executor::Executor;
use self::executor::TaskContext;
use self::micro_batch::MicroBatch;
pub use self::segment::{AttentionSplit, Segment};
pub use self::times::{StepTimer, StepTimes};
use crate::ModelShard;

/// Takes `batch` through `layers`. After the last layer, its residual holds the final hidden states of its output rows.
async fn run_layers(
    task: TaskContext<'_, '_>,
    batch: &mut MicroBatch,
    layers: Range<usize>,
) -> Result<(), CollectiveError> {
    let context = task.get_layer_context();
    for layer_index in layers {
        let is_last_layer = layer_index + 1 == context.shard.config.layer_count;
        if is_last_layer {
            batch.plan_output_rows(context);
        }

        batch.add_and_normalize(context, Stage::Attention(layer_index));
        batch.attention.project_input(context, layer_index, &batch.input);
        task.run_in_row_order(layer_index, |kv_cache| batch.attention.attend(context, layer_index, kv_cache)).await;
        if let Some(sums) = batch.attention.get_selection_sums() {
            task.all_reduce(sums, &|_, _| false).await?;
            task.read_kv(|kv_cache| batch.attention.attend_selected(context, layer_index, kv_cache));
        }
        if is_last_layer && batch.keep_output_rows() == 0 {
            break;
        }
        batch.attention.project_output(context, layer_index, &batch.input.multipliers, batch.residual.get_output());
        batch.reduce_sums(task, Stage::Mlp(layer_index)).await?;

        batch.add_and_normalize(context, Stage::Mlp(layer_index));
        batch.mlp.route_rows(context, layer_index, &batch.input);
        batch.mlp.compute_sums(context, layer_index, &batch.input, batch.residual.get_output());
        batch
            .reduce_sums(task, if is_last_layer { Stage::OutputHead } else { Stage::Attention(layer_index + 1) })
            .await?;

        if is_last_layer {
            batch.add_and_normalize(context, Stage::OutputHead);
        }
    }
    Ok(())
}

/// A consumer of the normalized residual, with its layer index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Attention(usize),
    Mlp(usize),
    OutputHead,
}

impl Stage {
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
