//! Divides a node's memory between weights, standby copies and KV.

use anyhow::Result;
use bytesize::ByteSize;
use caldera_checkpoint::Checkpoint;
use caldera_cluster::resources::plan_kv_memory;
use caldera_engine::{
    LOOKAHEAD_PAGE_COUNT, MAX_BUFFERED_ROW_COUNT, MAX_HEADROOM_BYTE_COUNT, MAX_STEP_ROW_COUNT, PageSizes,
    predict_queue_byte_count,
};
use caldera_kernels::{KvType, PAGE_TOKEN_COUNT};
use caldera_model::{
    MirrorPairing, Mirroring, Partition, RankWeights, StandbyWeights, get_kv_shape, predict_mixer_row_byte_count,
};
use caldera_system::NodeSet;

use crate::NodePlan;
use crate::memory_check::{MemoryCheck, ProcessMemory};
use crate::peak_memory::{
    MIN_REQUEST_BYTE_COUNT, REQUEST_BYTE_COUNT, extrapolate_resident_byte_count, predict_draft_check_byte_count,
    predict_loading_peak, predict_resident_byte_count, predict_serving_peak, predict_transfer_byte_count,
};

/// Default standby copies leave KV memory for `peak_sessions`, or this fraction of the tokens that fit without them.
const MIN_KV_CAPACITY_PERCENT: usize = 75;

/// If the predicted peak exceeds the limit even without default standby copies, they stay if they add at most this
/// fraction of the limit.
const NEGLIGIBLE_STANDBY_PERCENT: u64 = 1;

/// A small machine plans at most this fraction of its free memory for the disk's queues. The default KV memory leaves
/// more than that unused.
const MIN_MEMORY_PER_QUEUED_BYTE: u64 = 16;
/// Likewise for the memory that a configured `kv_memory` leaves.
const MIN_SPARE_MEMORY_PER_QUEUED_BYTE: u64 = 4;

/// Only the reserve for the smallest steps reduces the default KV memory to less than this fraction.
const MIN_DEFAULT_KV_PERCENT: u64 = 25;

/// The row limit of a step is a multiple of this. The least one has 24 slots for interactive requests.
const MIN_STEP_ROW_COUNT: usize = 32;

pub struct MemoryDemand<'a> {
    pub checkpoint: &'a Checkpoint,
    pub work_shares: &'a [usize],
    pub rank: usize,
    pub kv_type: KvType,
    /// The draft model, and the buffers that depend only on the hidden size.
    pub other_byte_count: usize,
    /// The node has compared the tokenizer of a draft model with its own.
    pub has_draft_tokenizer: bool,
    pub has_kv_disk: bool,
    pub kv_memory: Option<ByteSize>,
    pub available_memory: ByteSize,
    /// The number of nodes that count on the same `available_memory`.
    pub sharing_node_count: usize,
    /// The KV tokens of the peak load.
    pub peak_token_count: usize,
    /// `Some(true)` holds standby copies if they fit at all, and `None` only if they leave enough for KV and steps.
    pub standby_copies: Option<bool>,
    pub max_missing_count: usize,
    /// `Some` if the group may form subgroups. The rank then holds mirror copies if they leave enough for KV and steps.
    pub pairing: Option<MirrorPairing>,
    /// Whether it holds them if they fit at all.
    pub needs_mirror_copies: bool,
}

/// The weights of other ranks that a rank holds.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Copies {
    None,
    Standby,
    StandbyAndMirror,
}

#[derive(Clone, Copy, Debug)]
pub struct MemoryPlan {
    pub has_standby_copies: bool,
    pub mirroring: Option<Mirroring>,
    /// Includes the standby copies of attention weights, which load with the rank's own.
    pub weight_byte_count: usize,
    /// The standby and mirror copies that load in the background.
    pub standby_byte_count: usize,
    /// The buffers of latent attention.
    pub latent_byte_count: usize,
    /// The queues of the KV pages on disk, which are empty unless pages are loaded or the disk falls behind.
    pub queue_byte_count: usize,
    pub kv_byte_count: usize,
    /// The KV of one token, or 0 for a rank without heads.
    pub kv_token_byte_count: usize,
    pub kv_token_capacity: usize,
    /// The most rows of a step whose peak fits beside the other parts.
    pub max_step_row_count: usize,
    /// What the other parts leave for unfinished requests.
    pub request_byte_count: usize,
    /// `None` if the predicted peaks fit without a measurement.
    pub(super) check: Option<MemoryCheck>,
    /// The part of the default KV memory that went to the reserve for peaks. `kv_byte_count` excludes it.
    kv_reduction_byte_count: usize,
}

impl MemoryPlan {
    pub fn has_mirror_copies(&self) -> bool {
        self.mirroring.is_some_and(|mirroring| !mirroring.nodes.is_empty())
    }

    /// Ignores the reserve for peaks, which must not remove the standby copies that a failover needs.
    fn count_kv_tokens(&self) -> usize {
        (self.kv_byte_count + self.kv_reduction_byte_count) / self.kv_token_byte_count.max(1)
    }

    /// Returns the bytes by which the predicted peak of the smallest steps exceeds the limit.
    fn get_excess_byte_count(&self) -> u64 {
        self.check.map_or(0, |check| check.predicted_peak.0.saturating_sub(check.available_memory.0))
    }

    fn check_measurement(&self, measurement: ProcessMemory) -> Result<()> {
        self.check.map_or(Ok(()), |check| check.check_measurement(measurement))
    }
}

impl MemoryDemand<'_> {
    /// Returns an error if the rank does not fit even without standby copies.
    pub fn plan_memory(&self) -> Result<MemoryPlan> {
        self.choose_plan(None)
    }

    /// Replaces a plan that has a `check`. Also returns an error if `measurement` shows that the rank cannot fit.
    pub(super) fn plan_measured_memory(&self, measurement: ProcessMemory) -> Result<MemoryPlan> {
        let plan = self.choose_plan(Some(measurement))?;
        plan.check_measurement(measurement)?;
        Ok(plan)
    }

    fn choose_plan(&self, measurement: Option<ProcessMemory>) -> Result<MemoryPlan> {
        let plain = self.plan_alternative(Copies::None, self.available_memory, measurement)?;
        if self.work_shares.len() == 1 || self.standby_copies == Some(false) {
            return Ok(plain);
        }
        let peak_token_count = self.peak_token_count.min(plain.count_kv_tokens() / 100 * MIN_KV_CAPACITY_PERCENT);
        let own_memory = ByteSize(self.available_memory.0 / self.sharing_node_count as u64);
        let is_within_limit = |plan: &MemoryPlan, measurement| {
            let max_excess_byte_count = match plain.get_excess_byte_count() {
                0 => 0,
                byte_count => byte_count + self.available_memory.0 / 100 * NEGLIGIBLE_STANDBY_PERCENT,
            };
            plan.get_excess_byte_count() <= max_excess_byte_count && plan.check_measurement(measurement).is_ok()
        };
        let plan_copies = |copies, is_required: bool| {
            self.plan_alternative(copies, own_memory, measurement)
                .ok()
                .filter(|plan| plan.count_kv_tokens() >= if is_required { PAGE_TOKEN_COUNT } else { peak_token_count })
                .filter(|plan| is_required || measurement.is_none_or(|measurement| is_within_limit(plan, measurement)))
        };
        let standby_plan = plan_copies(Copies::Standby, self.standby_copies.is_some());
        let keeps_steps = |plan: &MemoryPlan| {
            standby_plan.as_ref().is_some_and(|standby_plan| plan.max_step_row_count >= standby_plan.max_step_row_count)
        };
        let mirror_plan = self.pairing.and_then(|_| plan_copies(Copies::StandbyAndMirror, self.needs_mirror_copies));
        Ok(mirror_plan.filter(|plan| self.needs_mirror_copies || keeps_steps(plan)).or(standby_plan).unwrap_or(plain))
    }

    fn plan_alternative(
        &self,
        copies: Copies,
        available_memory: ByteSize,
        measurement: Option<ProcessMemory>,
    ) -> Result<MemoryPlan> {
        let (checkpoint, config) = (self.checkpoint, self.checkpoint.get_config());
        let select_rank = |is_selected: bool| NodeSet::from_iter(is_selected.then_some(self.rank));
        let (has_standby_copies, nodes) = (copies != Copies::None, select_rank(copies == Copies::StandbyAndMirror));
        let (standby_nodes, mirroring) =
            (select_rank(has_standby_copies), self.pairing.map(|pairing| Mirroring { pairing, nodes }));
        let partition =
            Partition::with_mirrors(config, self.work_shares, standby_nodes, self.max_missing_count, mirroring)?;
        let share = partition.get_share(self.rank);
        let weight_byte_count = RankWeights::predict_byte_count(checkpoint, share);
        let standby_byte_count = StandbyWeights::predict_byte_count(checkpoint, share);
        let latent_byte_count = MAX_BUFFERED_ROW_COUNT * predict_mixer_row_byte_count(config, share.stored_heads.len());
        let used_byte_count =
            (weight_byte_count + standby_byte_count + self.other_byte_count + latent_byte_count) as u64;
        let free_byte_count = available_memory.0.saturating_sub(used_byte_count);
        let queue_limit = match self.kv_memory {
            _ if !self.has_kv_disk => 0,
            Some(ByteSize(byte_count)) => {
                byte_count.min(free_byte_count.saturating_sub(byte_count) / MIN_SPARE_MEMORY_PER_QUEUED_BYTE)
            }
            None => free_byte_count / MIN_MEMORY_PER_QUEUED_BYTE,
        };
        let queue_byte_count = predict_queue_byte_count(queue_limit.try_into()?);
        let fixed_memory = ByteSize(used_byte_count + queue_byte_count as u64);
        let draft_check_byte_count = predict_draft_check_byte_count(config, self.has_draft_tokenizer);
        let fitted_byte_count = predict_resident_byte_count(config) + draft_check_byte_count;
        let resident_byte_count = measurement.map_or(fitted_byte_count, |measurement| {
            extrapolate_resident_byte_count(config, measurement.resident.0 as usize)
        });
        // `byte_count` takes the place of the usual buffers.
        let add_weights = |byte_count: usize| {
            (weight_byte_count + self.other_byte_count + byte_count)
                .saturating_sub(NodePlan::predict_buffer_byte_count(config)) as u64
        };
        let page_byte_count = get_kv_shape(config, self.kv_type, share.kv_heads.len()).get_page_byte_count();
        let predict_base_peak = |resident_byte_count, row_count| {
            let buffer_byte_count = predict_serving_peak(config, share, row_count)
                + predict_transfer_byte_count(self.work_shares.len(), row_count, self.has_kv_disk)
                + LOOKAHEAD_PAGE_COUNT * page_byte_count;
            add_weights(standby_byte_count + resident_byte_count + buffer_byte_count)
        };
        // The memory for KV and the disk's queues. A measurement below the fit enlarges neither those nor the steps.
        let count_spare_bytes = |row_count| {
            available_memory.0.saturating_sub(predict_base_peak(resident_byte_count.max(fitted_byte_count), row_count))
        };
        let count_max_kv_bytes = |row_count| count_spare_bytes(row_count).saturating_sub(queue_byte_count as u64);
        let unreduced_kv_byte_count = plan_kv_memory(fixed_memory, self.kv_memory, available_memory)?.0;
        let mut kv_byte_count = unreduced_kv_byte_count;
        let page_sizes = PageSizes::new(config, self.kv_type, share);
        if self.kv_memory.is_some() {
            page_sizes.count_pages(kv_byte_count.try_into()?)?;
        }
        if self.kv_memory.is_none() {
            // The reserve never shortens the longest request.
            let context_byte_count =
                page_sizes.predict_byte_count(config.context_length.div_ceil(PAGE_TOKEN_COUNT)) as u64;
            let min_kv_byte_count = (kv_byte_count / 100 * MIN_DEFAULT_KV_PERCENT)
                .min(count_max_kv_bytes(MIN_STEP_ROW_COUNT))
                .max(context_byte_count);
            kv_byte_count = kv_byte_count.min(count_max_kv_bytes(MAX_STEP_ROW_COUNT).max(min_kv_byte_count));
        }
        let queue_byte_count =
            (queue_byte_count as u64).min(count_spare_bytes(MIN_STEP_ROW_COUNT).saturating_sub(kv_byte_count));
        let max_step_row_count = (MIN_STEP_ROW_COUNT..=MAX_STEP_ROW_COUNT)
            .step_by(MIN_STEP_ROW_COUNT)
            .filter(|&row_count| kv_byte_count + queue_byte_count <= count_spare_bytes(row_count))
            .max()
            .unwrap_or(MIN_STEP_ROW_COUNT);
        let serving_peak =
            predict_base_peak(resident_byte_count, max_step_row_count) + kv_byte_count + queue_byte_count;
        let loading_peak = add_weights(draft_check_byte_count + predict_loading_peak(config, max_step_row_count))
            + kv_byte_count.min(MAX_HEADROOM_BYTE_COUNT as u64);
        let request_byte_count = match self.available_memory.0.checked_sub(serving_peak) {
            Some(spare_byte_count) => REQUEST_BYTE_COUNT + spare_byte_count / self.sharing_node_count as u64,
            None => (REQUEST_BYTE_COUNT + self.available_memory.0).saturating_sub(serving_peak),
        };
        Ok(MemoryPlan {
            request_byte_count: request_byte_count.max(MIN_REQUEST_BYTE_COUNT).try_into()?,
            max_step_row_count,
            check: (measurement.is_some() || loading_peak.max(serving_peak) > available_memory.0).then(|| {
                MemoryCheck {
                    available_memory: self.available_memory,
                    weight_memory: ByteSize(add_weights(standby_byte_count)),
                    kv_memory: ByteSize(kv_byte_count),
                    predicted_peak: ByteSize(serving_peak),
                }
            }),
            has_standby_copies,
            mirroring,
            weight_byte_count,
            standby_byte_count,
            latent_byte_count,
            queue_byte_count: queue_byte_count.try_into()?,
            kv_byte_count: kv_byte_count.try_into()?,
            kv_reduction_byte_count: (unreduced_kv_byte_count - kv_byte_count).try_into()?,
            kv_token_byte_count: (page_byte_count + page_sizes.get_state_share()) / PAGE_TOKEN_COUNT,
            kv_token_capacity: page_sizes
                .count_pages(kv_byte_count.try_into()?)
                .map_or(0, |[count, _]| count * PAGE_TOKEN_COUNT),
        })
    }
}

#[cfg(test)]
mod tests;
