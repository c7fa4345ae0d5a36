//! Which slices a node keeps.

use anyhow::Result;
use caldera_checkpoint::{Checkpoint, EncoderModel};
use caldera_model::{Partition, list_share_areas};
use caldera_system::NodeSet;

use crate::grid::{SliceGrid, SliceSet, create_set};

/// This many consecutive replicated slices have the same holders.
const HOLDER_RUN_LENGTH: u32 = 4;

/// A node's position in its group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Share {
    pub rank: usize,
    /// One for each rank.
    pub work_shares: Vec<usize>,
    pub max_missing_count: usize,
}

#[derive(Clone, Default)]
pub struct ShareSlices {
    /// For the data directory. Those of all nodes but any `max_missing_count`, or any one, contain the whole model.
    pub durable: SliceSet,
    /// For the cache directory: the other slices that every rank loads.
    pub cached: SliceSet,
}

impl Share {
    /// Includes the standby copies even if the node does not load them, because they rebuild a replaced node. A node keeps
    /// all of a model that `is_draft` in its data directory, because the other nodes may have another or none.
    pub(crate) fn list_slices(&self, checkpoint: &Checkpoint, grid: &SliceGrid, is_draft: bool) -> Result<ShareSlices> {
        let (rank_count, mut replicated) = (self.work_shares.len(), create_set(0..grid.slice_count));
        if is_draft {
            return Ok(ShareSlices { durable: replicated, cached: SliceSet::new() });
        }
        let find_slices = |checkpoint: &Checkpoint, work_shares: &[usize], rank, standby_nodes| {
            let max_missing_count = if work_shares.len() == rank_count { self.max_missing_count } else { 0 };
            let partition = Partition::with_max_absent_count(
                checkpoint.get_config(),
                work_shares,
                standby_nodes,
                max_missing_count,
            )?;
            anyhow::Ok(grid.find_slices(&list_share_areas(checkpoint, partition.get_share(rank))))
        };
        let loaded = find_slices(checkpoint, &self.work_shares, self.rank, NodeSet::from_count(rank_count))?;
        // Shares are contiguous, so all ranks load what the first and the last have in common.
        for rank in [0, rank_count - 1] {
            replicated &= find_slices(checkpoint, &self.work_shares, rank, NodeSet::EMPTY)?;
        }
        if let Some(prediction_model) = checkpoint.get_prediction_model() {
            replicated |= find_slices(&prediction_model, &[1], 0, NodeSet::EMPTY)?;
        }
        let encoder_tensors = checkpoint.get_image_encoder().map(EncoderModel::list_tensors).unwrap_or_default();
        let encoder_areas = encoder_tensors.iter().map(|tensor| tensor.locate_area(0..tensor.column_count));
        replicated |= grid.find_slices(&Vec::from_iter(encoder_areas));
        let is_cached = |slice: &u32| {
            ((slice / HOLDER_RUN_LENGTH) as usize + self.rank) % rank_count > self.max_missing_count.max(1)
        };
        let cached: SliceSet = replicated.iter().filter(is_cached).collect();
        Ok(ShareSlices { durable: (loaded | replicated) - &cached, cached })
    }
}
