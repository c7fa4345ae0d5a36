//! Loads a rank's standby copies, on another thread while the rank serves.

use std::sync::{Arc, OnceLock};

use caldera_checkpoint::Checkpoint;
use caldera_model::{RankShare, StandbyWeights};
use caldera_system::NodeSet;

use super::{LoadError, Rank};
use crate::monitor::RankMonitor;

pub struct StandbyLoader {
    share: RankShare,
    weights: Arc<OnceLock<StandbyWeights>>,
    monitor: Arc<RankMonitor>,
}

impl StandbyLoader {
    /// `checkpoint` is the one that the rank was loaded from. After an error the rank serves without standby copies.
    pub fn load_copies(self, checkpoint: &Checkpoint, thread_count: usize) -> Result<(), LoadError> {
        let add_progress = |byte_count| self.monitor.lock_statistics().standby.loaded_byte_count += byte_count;
        let weights = StandbyWeights::load(checkpoint, &self.share, thread_count, &add_progress)
            .inspect_err(|_| self.monitor.lock_statistics().standby = Default::default())?;
        self.weights.get_or_init(|| weights);
        let peers = NodeSet::from_count(self.share.rank_count).without(self.share.rank);
        self.monitor.lock_statistics().standby.covered_absences = peers;
        Ok(())
    }
}

impl Rank {
    /// Returns `None` if the rank has no standby copies, or has loaded them.
    pub fn create_standby_loader(&self) -> Option<StandbyLoader> {
        (self.shard.share.has_standby_copies && !self.is_standby_loaded()).then(|| StandbyLoader {
            share: self.shard.share.clone(),
            weights: Arc::clone(&self.shard.weights.standby),
            monitor: self.get_monitor(),
        })
    }

    pub(super) fn is_standby_loaded(&self) -> bool {
        self.shard.weights.standby.get().is_some()
    }
}
