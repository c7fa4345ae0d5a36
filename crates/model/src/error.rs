//! The crate's error type.

use std::io;

use caldera_checkpoint::CheckpointError;

#[derive(Debug, thiserror::Error)]
pub enum ModelError {
    #[error("{rank_count} ranks cannot form subgroups: {reason}")]
    Subgroups { rank_count: usize, reason: String },
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
    #[error("cannot split the model across {rank_count} ranks: {reason} (usable rank counts: 1 to {max_rank_count})")]
    Partition { rank_count: usize, max_rank_count: usize, reason: String },
    #[error(
        "KV type all8 needs grouped attention in all layers, but the model has {kind} attention; available: k12v8, k8v8, k16v16"
    )]
    UnsupportedKvType { kind: &'static str },
    #[error("cannot allocate {byte_count} bytes: {cause}")]
    Allocation { byte_count: usize, cause: io::Error },
}
