//! Loads the weights of a rank, a draft model or the reference.

use caldera_checkpoint::{Checkpoint, CheckpointError};
use caldera_kernels::Kernels;
use caldera_model::{LoadOptions, ModelShard, Numerics, Partition, RankWeights};
use caldera_vision::ImageEncoder;

use crate::error::LoadError;

/// Returns `None` for a model that reads no images.
pub fn load_encoder(
    checkpoint: &Checkpoint,
    kernels: Kernels,
    thread_count: usize,
) -> Result<Option<ImageEncoder>, CheckpointError> {
    let Some(model) = checkpoint.get_image_encoder() else { return Ok(None) };
    let encoder = ImageEncoder::load(model, kernels, thread_count)?;
    checkpoint.verify_unchanged().map(|()| Some(encoder))
}

/// Loads the slices of `rank` in `partition`.
pub fn load_shard(
    checkpoint: &Checkpoint,
    partition: &Partition,
    rank: usize,
    (kernels, numerics): (Kernels, Numerics),
    options: LoadOptions,
) -> Result<ModelShard, LoadError> {
    let share = partition.get_share(rank).clone();
    let weights = RankWeights::load(checkpoint, &share, options)?;
    Ok(ModelShard::new(checkpoint, share, weights, kernels, numerics)?)
}
