//! Encodes the tile that the plans assign to this rank, a part in each step.

use caldera_checkpoint::{Checkpoint, CheckpointError};
use caldera_kernels::Kernels;
use caldera_system::{NodeId, get_monotonic_ns};
use caldera_vision::{EncoderJob, ImageEncoder};

use crate::context::RankContext;
use crate::error::EpochError;
use crate::protocol::{EncoderPlan, TileRows};
use crate::shard::load_encoder;

#[derive(Default)]
pub struct TileRunner {
    encoder: Option<ImageEncoder>,
    job: Option<EncoderJob>,
}

impl TileRunner {
    pub fn load(checkpoint: &Checkpoint, kernels: Kernels, thread_count: usize) -> Result<Self, CheckpointError> {
        Ok(Self { encoder: load_encoder(checkpoint, kernels, thread_count)?, job: None })
    }

    pub fn has_mismatch(&self) -> bool {
        self.encoder.as_ref().is_some_and(|encoder| encoder.get_mismatch_flag().has_mismatch())
    }

    /// Reloads the weights if a job has found them damaged, and returns whether it did.
    pub fn repair_weights(&mut self, checkpoint: &Checkpoint, kernels: Kernels) -> Result<bool, CheckpointError> {
        let has_mismatch = self.has_mismatch();
        if has_mismatch {
            // The memory plan has no room for two encoders.
            *self = Self::default();
            *self = Self::load(checkpoint, kernels, 1)?;
        }
        Ok(has_mismatch)
    }

    /// Discards the unfinished tile, with its pixels, unless `plan` assigns it to `node`.
    pub fn retain_planned_job(&mut self, plan: &EncoderPlan, node: NodeId) {
        self.job.take_if(|job| plan.find_tile(node).is_none_or(|tile| tile.digest != *job.get_digest()));
    }

    /// Call it after `retain_planned_job`. Returns the rows if this rank has a tile, and finishes it in this step.
    pub fn advance_tile(&mut self, context: &RankContext, plan: &EncoderPlan) -> Result<Option<TileRows>, EpochError> {
        let RankContext { pool, monitor, group } = context;
        let deadline_ns = get_monotonic_ns() + plan.max_duration_ns;
        let Some(tile) = plan.find_tile(group.rank) else { return Ok(None) };
        // The next epoch reads a tile that was damaged in the leader's memory from the store again.
        let create_error = || EpochError::InvalidMessage { rank: group.leader };
        let encoder = self.encoder.as_ref().ok_or_else(create_error)?;
        let mut job = self.job.take().map_or_else(|| encoder.begin_job(tile, pool).map_err(|_| create_error()), Ok)?;
        let rows = encoder.advance_job(&mut job, pool, &|| get_monotonic_ns() >= deadline_ns);
        monitor.record_progress();
        self.job = rows.is_none().then_some(job);
        Ok(rows)
    }
}
