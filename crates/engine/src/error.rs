//! Why a rank cannot be loaded, and why its epoch ends.

use caldera_collective::CollectiveError;
use caldera_system::NodeSet;

use crate::protocol::DecodeError;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    Model(#[from] caldera_model::ModelError),
    #[error("the KV memory of {byte_count} bytes is less than one page of {page_byte_count} bytes; raise --kv-memory")]
    KvMemoryTooSmall { byte_count: usize, page_byte_count: usize },
    #[error("cannot allocate {byte_count} bytes of KV memory: {cause}")]
    KvAllocation { byte_count: usize, cause: std::io::Error },
    #[error("cannot open or erase kv-pages.index in the data directory, so deletions would not reach its pages: {0}")]
    KvDisk(std::io::Error),
}

/// Why an epoch ended on this rank.
#[derive(Debug, thiserror::Error)]
pub enum EpochError {
    #[error(transparent)]
    Collective(#[from] CollectiveError),
    #[error("the hidden state of rank {rank} differs from that of another rank; cached KV is discarded")]
    Diverged { rank: usize },
    #[error("rank {rank} sent a malformed or corrupt message")]
    InvalidMessage { rank: usize },
    #[error("rank {rank} has the work shares {actual:?}, expected {expected:?}")]
    WorkShareMismatch { rank: usize, actual: Vec<usize>, expected: Vec<usize> },
    #[error("rank {rank} has no standby copies for the absent ranks {absent_nodes:?}")]
    StandbyCopiesMissing { rank: usize, absent_nodes: NodeSet },
    #[error("rank {rank} refused a transfer of KV page {page}, whose content it lacks or is loading from disk")]
    InvalidTransfer { rank: usize, page: u32 },
    #[error("the epoch was ended")]
    Ended,
}

impl From<DecodeError> for EpochError {
    fn from(DecodeError { rank }: DecodeError) -> Self {
        Self::InvalidMessage { rank }
    }
}
