//! Which slices a node keeps.

use anyhow::Result;
use caldera_checkpoint::{Checkpoint, EncoderModel};
use caldera_model::{MirrorPairing, Mirroring, Partition, list_share_areas};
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
    /// `Some` if the group forms subgroups where the model allows them.
    pub pairing: Option<MirrorPairing>,
    pub has_mirror_copies: bool,
}

#[derive(Clone, Default)]
pub struct ShareSlices {
    /// For the data directory. Those of all nodes but any `max_missing_count`, or any one, contain the whole model.
    pub durable: SliceSet,
    /// For the cache directory: the other slices that every rank loads, and those of the mirror.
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
        let find_slices = |checkpoint: &Checkpoint, partition: &Partition, rank| {
            grid.find_slices(&list_share_areas(checkpoint, partition.get_share(rank)))
        };
        let (config, all_nodes) = (checkpoint.get_config(), NodeSet::from_count(rank_count));
        let pairing =
            self.pairing.filter(|_| Partition::check_subgroups(config, rank_count, self.max_missing_count).is_ok());
        let create_partition = |standby_nodes, nodes| {
            let mirroring = pairing.map(|pairing| Mirroring { pairing, nodes });
            Partition::with_mirrors(config, &self.work_shares, standby_nodes, self.max_missing_count, mirroring)
        };
        let loaded = find_slices(checkpoint, &create_partition(all_nodes, NodeSet::EMPTY)?, self.rank);
        // Shares are contiguous, so all ranks load what the first and the last have in common.
        for rank in [0, rank_count - 1] {
            replicated &= find_slices(checkpoint, &create_partition(NodeSet::EMPTY, NodeSet::EMPTY)?, rank);
        }
        if let Some(prediction_model) = checkpoint.get_prediction_model() {
            replicated |= find_slices(&prediction_model, &Partition::new(prediction_model.get_config(), 1)?, 0);
        }
        let encoder_tensors = checkpoint.get_image_encoder().map(EncoderModel::list_tensors).unwrap_or_default();
        let encoder_areas = encoder_tensors.iter().map(|tensor| tensor.locate_area(0..tensor.column_count));
        replicated |= grid.find_slices(&Vec::from_iter(encoder_areas));
        let is_cached = |slice: &u32| {
            ((slice / HOLDER_RUN_LENGTH) as usize + self.rank) % rank_count > self.max_missing_count.max(1)
        };
        let mut cached: SliceSet = replicated.iter().filter(is_cached).collect();
        let durable = (loaded | replicated) - &cached;
        if self.has_mirror_copies {
            cached |= find_slices(checkpoint, &create_partition(all_nodes, all_nodes)?, self.rank) - &durable;
        }
        Ok(ShareSlices { durable, cached })
    }
}
