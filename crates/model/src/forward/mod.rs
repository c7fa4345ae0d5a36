//! The forward pass of one rank. The same code serves any rank count and every supported architecture.
//!
//! A layer has two stages, attention and MLP. Each reads the normalized residual and produces this rank's integer
//! partial sums, which a reduction over all ranks completes. `run_layers` is the whole pass for one micro-batch. It
//! yields while it waits for other ranks and between kernels, and the `Executor` then runs another micro-batch.

mod batch;
mod checksum;
mod executor;
mod layout;
mod micro_batch;
mod output_head;
mod prefetch;
mod residual;
mod row_owners;
mod segment;
mod task;
mod times;

use std::ops::Range;

use caldera_collective::CollectiveError;

pub use self::batch::BatchState;
pub use self::executor::Executor;
pub use self::layout::{BatchLayout, LayoutEstimate};
use self::micro_batch::MicroBatch;
pub use self::segment::{AttentionSplit, Segment};
use self::task::TaskContext;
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

        batch.prepare_input(task, Stage::Attention(layer_index)).await?;
        task.begin_stage().await;
        batch.attention.project_input(context, layer_index, &batch.input);
        task.yield_to_links().await;
        task.with_kv_cache(|kv_cache| batch.attention.attend(context, layer_index, kv_cache));
        if let Some(sums) = batch.attention.get_selection_sums() {
            task.all_reduce(sums, &|_, _| false).await?;
            task.with_kv_cache(|kv_cache| batch.attention.attend_selected(context, layer_index, kv_cache));
        }
        if is_last_layer && batch.keep_output_rows() == 0 {
            break;
        }
        task.yield_to_links().await;
        batch.attention.project_output(context, layer_index, &batch.input.multipliers, batch.residual.get_output());
        task.end_stage();
        batch.reduce_sums(task, Stage::Mlp(layer_index)).await?;

        batch.prepare_input(task, Stage::Mlp(layer_index)).await?;
        task.begin_stage().await;
        batch.mlp.run_dense(context, layer_index, &batch.input, batch.residual.get_output());
        batch.run_experts(task, layer_index).await;
        task.end_stage();
        let next_stage = if is_last_layer { Stage::OutputHead } else { Stage::Attention(layer_index + 1) };
        batch.reduce_sums(task, next_stage).await?;

        if is_last_layer {
            batch.prepare_input(task, Stage::OutputHead).await?;
        }
    }
    task.finish_stages();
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
