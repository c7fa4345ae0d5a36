//! Loads the weights of a rank, a draft model or the reference.

use caldera_checkpoint::Checkpoint;
use caldera_kernels::Kernels;
use caldera_model::{LoadOptions, ModelShard, Numerics, Partition, RankWeights};

use crate::error::LoadError;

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
