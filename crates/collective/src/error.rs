//! Errors of collective operations. None contains payload bytes or keys.

use std::io;

use caldera_system::NodeSet;

/// Why an operation failed. The buffers passed to a failed operation hold no usable result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CollectiveError {
    #[error("the communicator was aborted")]
    Aborted,
    /// The only error after which the communicator continues, with the next step.
    #[error("the step was abandoned")]
    StepAbandoned,
    #[error("link to rank {peer_rank}: {error}")]
    Link { peer_rank: usize, error: LinkError },
    /// Reduced sums differ from the checksum that was reduced with them, which any rank may have caused, or the rows of a
    /// stage differ from theirs.
    #[error("the partial sums or rows of a layer fail their checksum, so a node has a memory or CPU error")]
    ChecksumMismatch,
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
}

impl CollectiveError {
    /// Returns the neighbor whose link failed. That neighbor may have closed the link because of another failure.
    pub fn get_peer_rank(&self) -> Option<usize> {
        match self {
            Self::Link { peer_rank, .. } => Some(*peer_rank),
            Self::Aborted | Self::StepAbandoned | Self::ChecksumMismatch | Self::InvalidArgument(_) => None,
        }
    }

    /// Returns the neighbor whose frame was changed on their link or in that link's buffers.
    pub fn find_damaged_link(&self) -> Option<usize> {
        use LinkError::{Authentication, InvalidHeader, Oversize};
        match *self {
            Self::Link { peer_rank, error: Authentication | InvalidHeader { .. } | Oversize { .. } } => Some(peer_rank),
            _ => None,
        }
    }

    /// Returns whether authenticated data was invalid. Any rank that computed or forwarded it may be the cause, and so
    /// may the buffers of any link on its path. `Communicator::set_digest_deadline` tells them apart.
    pub fn is_unlocated_damage(&self) -> bool {
        match self {
            Self::ChecksumMismatch => true,
            Self::Link { error, .. } => match error {
                LinkError::Mismatch { .. } | LinkError::Coverage { .. } | LinkError::Malformed(_) => true,
                LinkError::Closed { .. } | LinkError::Io(_) => false,
                LinkError::Authentication | LinkError::InvalidHeader { .. } | LinkError::Oversize { .. } => false,
            },
            Self::Aborted | Self::StepAbandoned | Self::InvalidArgument(_) => false,
        }
    }
}

/// A failure of one link, or a protocol violation by its peer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("the peer closed the connection ({buffered_byte_count} bytes into a frame)")]
    Closed { buffered_byte_count: usize },
    #[error("socket error: {0}")]
    Io(io::ErrorKind),
    #[error("the frame failed authentication")]
    Authentication,
    #[error("the frame has a payload of {byte_count} bytes, above the limit of {limit}")]
    Oversize { byte_count: usize, limit: usize },
    /// A field that is read before authentication.
    #[error("the frame's header has {field} {actual}, expected {expected}")]
    InvalidHeader { field: &'static str, actual: u64, expected: u64 },
    #[error("the frame has {field} {actual}, expected {expected}")]
    Mismatch { field: &'static str, actual: u64, expected: u64 },
    #[error("the partial sum covers ranks {actual:?}, expected {expected:?}")]
    Coverage { actual: NodeSet, expected: NodeSet },
    #[error("malformed frame: {0}")]
    Malformed(&'static str),
}

impl LinkError {
    pub(crate) fn check_field(field: &'static str, actual: u64, expected: u64) -> Result<(), Self> {
        if actual == expected { Ok(()) } else { Err(Self::Mismatch { field, actual, expected }) }
    }
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        Self::Io(error.kind())
    }
}
