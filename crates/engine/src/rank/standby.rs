//! Loads a rank's standby copies, on another thread while the rank serves.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use caldera_checkpoint::Checkpoint;
use caldera_model::{ModelShard, RankShare, StandbyWeights};
use caldera_system::NodeSet;

use crate::error::LoadError;
use crate::monitor::RankMonitor;

pub struct StandbyLoader {
    share: RankShare,
    weights: Arc<OnceLock<StandbyWeights>>,
    monitor: Arc<RankMonitor>,
    cache_directory: Option<PathBuf>,
}

pub fn is_standby_loaded(shard: &ModelShard) -> bool {
    shard.weights.standby.get().is_some()
}

impl StandbyLoader {
    pub(super) fn new(shard: &ModelShard, monitor: Arc<RankMonitor>, cache_directory: Option<PathBuf>) -> Self {
        Self { share: shard.share.clone(), weights: Arc::clone(&shard.weights.standby), monitor, cache_directory }
    }

    /// `checkpoint` is the one that the rank was loaded from. After an error the rank serves without standby copies.
    pub fn load_copies(self, checkpoint: &Checkpoint, thread_count: usize) -> Result<(), LoadError> {
        let add_progress = |byte_count| {
            let statistics = &mut self.monitor.lock_statistics().standby;
            statistics.loaded_byte_count = statistics.byte_count.min(statistics.loaded_byte_count + byte_count);
        };
        let directory = self.cache_directory.as_deref();
        let weights = StandbyWeights::load_with_cache(checkpoint, &self.share, directory, thread_count, &add_progress)
            .inspect_err(|_| self.monitor.lock_statistics().standby = Default::default())?;
        self.weights.get_or_init(|| weights);
        let peers = NodeSet::from_count(self.share.rank_count).without(self.share.rank);
        self.monitor.lock_statistics().standby.covered_absences = peers;
        Ok(())
    }
}
