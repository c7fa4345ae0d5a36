//! Standby copies of other ranks' MLP slices and vocabulary rows. They have their own arena, so they can load while the
//! rank serves, and they are not read unless a step's `Assignment` says so.

use std::path::Path;
use std::sync::{Mutex, PoisonError};

use caldera_checkpoint::Checkpoint;
use caldera_kernels::Matrix;
use caldera_system::HugeBuffer;

use super::arena::Arena;
use super::assemble::{ArenaPlan, ArenaViews, WeightSink, add_mlp_channels};
use super::cache::{CacheWriter, STANDBY_FILE_NAME, ShardCache};
use super::{Mlp, region};
use crate::error::ModelError;
use crate::partition::RankShare;
use crate::placement::{MIRROR_COPY_INDEX, StandbyPortion};

/// One thread verifies a chunk of the cache while another waits for the disk.
const MIN_CACHE_THREAD_COUNT: usize = 2;

/// An entry is `None` if its part is empty.
pub(crate) struct StandbyLayer<M = Matrix> {
    /// By copy index and primary, `RankShare::get_standby_channels` of the dense MLP or shared expert.
    pub dense: Vec<Vec<Option<Mlp<M>>>>,
    /// By copy index and expert, the part of `RankShare::get_standby_primary`.
    pub experts: Vec<Vec<Option<Mlp<M>>>>,
}

pub struct StandbyWeights<M = Matrix> {
    pub(crate) layers: Vec<StandbyLayer<M>>,
    /// By copy index and primary, the rows of `RankShare::get_standby_vocabulary`.
    pub(crate) outputs: Vec<Vec<Option<M>>>,
    /// `None` in a plan.
    pub(super) arena: Option<Arena>,
    cache_writer: Mutex<Option<CacheWriter>>,
}

/// `create_entry` takes a copy index, and an index below `entry_count`. A copy that the rank lacks has no entries.
fn map_copies<T>(
    share: &RankShare,
    entry_count: usize,
    mut create_entry: impl FnMut(usize, usize) -> T,
) -> Vec<Vec<T>> {
    let create_copy = |copy_index| {
        (0..entry_count).filter(|_| share.has_copy(copy_index)).map(|index| create_entry(copy_index, index)).collect()
    };
    (0..=MIRROR_COPY_INDEX).map(create_copy).collect()
}

fn split_standby<S: WeightSink>(sink: &mut S, checkpoint: &Checkpoint, share: &RankShare) -> StandbyWeights<S::Matrix> {
    let (tensors, mut layers) = (checkpoint.get_tensors(), Vec::new());
    for layer in &tensors.layers {
        let dense = map_copies(share, share.rank_count, |copy_index, primary| {
            let (mlp, portion) = (layer.dense.as_ref()?, StandbyPortion { primary, copy_index });
            add_mlp_channels(sink, mlp, share.get_standby_channels(portion, mlp.gate.row_count))
        });
        let experts = map_copies(share, layer.experts.len(), |copy_index, expert_index| {
            let (mlp, primary) = (&layer.experts[expert_index], share.get_standby_primary(expert_index, copy_index)?);
            add_mlp_channels(sink, mlp, share.get_primary_channels(primary, mlp.gate.row_count))
        });
        layers.push(StandbyLayer { dense, experts });
    }
    let add_output = |copy_index, primary| {
        let rows = share.get_standby_vocabulary(StandbyPortion { primary, copy_index });
        (!rows.is_empty()).then(|| sink.add_outputs(&tensors.output, rows))
    };
    StandbyWeights {
        layers,
        outputs: map_copies(share, share.rank_count, add_output),
        arena: None,
        cache_writer: Mutex::default(),
    }
}

/// The plan is empty unless `share.has_standby_copies`.
pub(super) fn plan_standby_arena(checkpoint: &Checkpoint, share: &RankShare) -> ArenaPlan {
    let mut plan = ArenaPlan::default();
    if share.has_standby_copies {
        split_standby(&mut plan, checkpoint, share);
    }
    plan
}

impl StandbyWeights {
    /// Returns the memory that `load` allocates, without reading any weight.
    pub fn predict_byte_count(checkpoint: &Checkpoint, share: &RankShare) -> usize {
        plan_standby_arena(checkpoint, share).arena_byte_count
    }

    /// Reads the copies from the model files. `add_progress` receives each newly loaded byte count.
    ///
    /// Panics unless `share.has_standby_copies`.
    pub fn load(
        checkpoint: &Checkpoint,
        share: &RankShare,
        thread_count: usize,
        add_progress: &(dyn Fn(usize) + Sync),
    ) -> Result<Self, ModelError> {
        Self::load_with_cache(checkpoint, share, None, thread_count, add_progress)
    }

    /// Like `load`, but reads the cache in `cache_directory` if it is valid, and otherwise writes it in the background.
    /// After a damaged cache, the progress adds up to more than `predict_byte_count`.
    pub fn load_with_cache(
        checkpoint: &Checkpoint,
        share: &RankShare,
        cache_directory: Option<&Path>,
        thread_count: usize,
        add_progress: &(dyn Fn(usize) + Sync),
    ) -> Result<Self, ModelError> {
        assert!(share.has_standby_copies, "rank {} has no standby copies", share.rank);
        let plan = plan_standby_arena(checkpoint, share);
        let byte_count = plan.arena_byte_count;
        let mut arena = HugeBuffer::new(byte_count).map_err(|cause| ModelError::Allocation { byte_count, cause })?;
        let cache = cache_directory
            .map(|directory| ShardCache::for_standby_copies(directory, checkpoint, &plan))
            .transpose()?;
        let cache_thread_count = thread_count.max(MIN_CACHE_THREAD_COUNT);
        let is_from_cache =
            cache.as_ref().is_some_and(|cache| cache.read_arena(&mut arena, cache_thread_count, add_progress));
        if !is_from_cache {
            region::fill_arena(&plan.regions, &mut arena, thread_count, add_progress)?;
        }
        checkpoint.verify_unchanged()?;
        let arena = Arena::new(arena, &plan.regions);
        let weights = split_standby(&mut ArenaViews::new(&arena, 0), checkpoint, share);
        let cache_writer = cache.filter(|_| !is_from_cache).map(|cache| cache.start_writer(arena.clone()));
        Ok(Self { arena: Some(arena), cache_writer: Mutex::new(cache_writer), ..weights })
    }

    /// Frees the disk space of a rank that no longer has standby copies.
    pub fn remove_cache(cache_directory: &Path) {
        let _ = std::fs::remove_file(cache_directory.join(STANDBY_FILE_NAME));
    }

    /// Dropping the result cancels the write.
    pub(super) fn take_cache_writer(&self) -> Option<CacheWriter> {
        self.cache_writer.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    /// Blocks until the background write of the cache has ended. Returns whether there was one.
    pub fn wait_for_cache_write(&self) -> bool {
        self.take_cache_writer().map(|mut writer| writer.join_thread()).is_some()
    }
}
