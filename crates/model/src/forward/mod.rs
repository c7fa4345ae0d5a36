//! The forward pass of one rank. The same code serves any rank count and every supported architecture.
//!
//! A layer has two stages, attention and MLP. Each reads the normalized residual and produces this rank's integer
//! partial sums, which a reduction over all ranks completes. `run_stages` is the whole pass for one micro-batch. It
//! yields while it waits for other ranks and between kernels, and the `Executor` then runs another micro-batch.

mod batch;
mod checksum;
mod division;
mod executor;
mod layout;
mod micro_batch;
mod output_head;
mod prefetch;
mod residual;
mod row_owners;
mod segment;
mod slices;
mod task;
mod times;

use std::ops::Range;

use caldera_collective::CollectiveError;

pub use self::batch::BatchState;
use self::division::SegmentDivision;
pub use self::executor::Executor;
pub use self::layout::{BatchLayout, LayoutEstimate};
use self::micro_batch::MicroBatch;
pub use self::segment::{AttentionSplit, Segment};
pub use self::slices::{BackgroundWork, can_slice_attention};
use self::task::TaskContext;
pub use self::times::{StepTimer, StepTimes};
use crate::ModelShard;

/// Returns the number of stages of a model: two for each layer, and the output head.
pub fn count_stages(layer_count: usize) -> usize {
    2 * layer_count + 1
}

/// Computes the input of each of `stages`, from the output of the stage before it. `has_sums` tells that slices have
/// computed that output for the first one. After the last, the residual holds the final hidden states of the output rows.
async fn run_stages(
    task: TaskContext<'_, '_>,
    batch: &mut MicroBatch,
    stages: Range<usize>,
    mut has_sums: bool,
) -> Result<(), CollectiveError> {
    let get_stage = |index| Stage::from_index(index, task.get_layer_context().shard.config.layer_count);
    for stage_index in stages {
        if stage_index > 0 {
            match get_stage(stage_index - 1) {
                _ if std::mem::take(&mut has_sums) || batch.input.rows.is_empty() => {}
                Stage::Attention(layer_index) => run_attention(task, batch, layer_index).await?,
                Stage::Mlp(layer_index) => run_mlp(task, batch, layer_index).await,
                Stage::OutputHead => unreachable!("no stage follows the output head"),
            }
            if batch.input.rows.is_empty() {
                break;
            }
            batch.reduce_sums(task, get_stage(stage_index)).await?;
        }
        batch.prepare_input(task, get_stage(stage_index)).await?;
    }
    task.finish_stages();
    Ok(())
}

/// In the last layer, a row without an output only stores its KV and then leaves the batch.
async fn run_attention(
    task: TaskContext<'_, '_>,
    batch: &mut MicroBatch,
    layer_index: usize,
) -> Result<(), CollectiveError> {
    let context = task.get_layer_context();
    let is_last_layer = layer_index + 1 == context.shard.config.layer_count;
    if is_last_layer {
        batch.plan_output_rows(context);
    }
    task.begin_stage().await;
    let mut mixer = batch.mixers.select_layer(context, layer_index);
    mixer.project_input(&batch.input);
    task.yield_to_links().await;
    if let Some(sums) = task.with_kv_cache(|kv_cache| mixer.mix_tokens(kv_cache)) {
        task.all_reduce(sums, &|_, _| false).await?;
        task.with_kv_cache(|kv_cache| mixer.finish_exchange(kv_cache));
    }
    if !is_last_layer || batch.keep_output_rows() > 0 {
        task.yield_to_links().await;
        let mut mixer = batch.mixers.select_layer(context, layer_index);
        mixer.project_output(&batch.input.multipliers, batch.residual.get_output());
    }
    task.end_stage();
    Ok(())
}

async fn run_mlp(task: TaskContext<'_, '_>, batch: &mut MicroBatch, layer_index: usize) {
    let (context, rows) = (task.get_layer_context(), 0..batch.input.rows.len());
    task.begin_stage().await;
    batch.mlp.run_dense(context, layer_index, &batch.input, rows, batch.residual.get_output());
    batch.run_experts(task, layer_index).await;
    task.end_stage();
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
