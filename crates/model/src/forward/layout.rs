//! Chooses how the rows of a batch are divided. Its inputs are equal on all ranks, so all make the same choice.

use caldera_checkpoint::ModelConfig;
use caldera_collective::Communicator;

use super::Segment;

/// How the rows of a batch are divided. It never changes a result, but all ranks must use the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchLayout {
    /// The rows from this index on form a second micro-batch, which computes while the first waits for other ranks.
    pub split_row: Option<usize>,
    /// Whether one rank normalizes and routes each row for all.
    pub has_row_owners: bool,
    /// Whether one read of an expert serves both micro-batches.
    pub has_joint_experts: bool,
}

impl BatchLayout {
    pub(super) fn choose_fastest(_config: &ModelConfig, _communicator: &Communicator, _segments: &[Segment]) -> Self {
        Self::default()
    }
}
