//! Why a rank cannot be loaded, and why its epoch ends.

use caldera_collective::CollectiveError;
use caldera_system::NodeSet;

use crate::integrity::RepairError;
use crate::protocol::DecodeError;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("cannot stall the compute threads: {0}")]
    ThreadStalls(std::io::Error),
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
    /// `ranks` are those outside the majority, or all participants if there is none.
    #[error("no majority shares the hidden state of ranks {ranks:?}; cached KV is discarded")]
    Diverged { ranks: NodeSet },
    #[error("a step found a memory error in the weights or the KV")]
    DamagedMemory,
    #[error("a scrub found a memory error in the weights or the KV")]
    ScrubMismatch,
    #[error(transparent)]
    FaultyMemory(#[from] RepairError),
    #[error("rank {rank} sent a malformed or corrupt message")]
    InvalidMessage { rank: usize },
    #[error("rank {rank} has the work shares {actual:?}, expected {expected:?}")]
    WorkShareMismatch { rank: usize, actual: Vec<usize>, expected: Vec<usize> },
    #[error("rank {rank} was not loaded for max_missing_nodes = {expected}")]
    AbsentCountMismatch { rank: usize, expected: usize },
    #[error(
        "rank {rank} splits the heads for other subgroups than the leader; give all nodes the same subgroups setting"
    )]
    PairingMismatch { rank: usize },
    #[error("rank {rank} has no standby copies for the absent ranks {absent_nodes:?}")]
    StandbyCopiesMissing { rank: usize, absent_nodes: NodeSet },
    #[error("rank {rank} refused a transfer of KV page {page}, whose content it lacks or is loading from disk")]
    InvalidTransfer { rank: usize, page: u32 },
    #[error("the epoch was ended")]
    Ended,
}

impl EpochError {
    /// See `CollectiveError::is_unlocated_damage`.
    pub fn is_unlocated_damage(&self) -> bool {
        match self {
            Self::Collective(error) => error.is_unlocated_damage(),
            error => matches!(error, Self::InvalidMessage { .. }),
        }
    }
}

impl From<DecodeError> for EpochError {
    fn from(DecodeError { rank }: DecodeError) -> Self {
        Self::InvalidMessage { rank }
    }
}
