//! The crate's error type.

use std::io;

use caldera_checkpoint::CheckpointError;

#[derive(Debug, thiserror::Error)]
pub enum ModelError {
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
    #[error("cannot split the model across {rank_count} ranks: {reason} (usable rank counts: 1 to {max_rank_count})")]
    Partition { rank_count: usize, max_rank_count: usize, reason: String },
    #[error("cannot allocate {byte_count} bytes: {cause}")]
    Allocation { byte_count: usize, cause: io::Error },
}
