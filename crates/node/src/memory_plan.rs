//! Divides a node's memory between weights, standby copies and KV.

use anyhow::{Result, bail};
use bytesize::ByteSize;
use caldera_checkpoint::Checkpoint;
use caldera_cluster::resources::plan_kv_memory;
use caldera_engine::{
    LOOKAHEAD_PAGE_COUNT, LoadError, MAX_BUFFERED_ROW_COUNT, MAX_HEADROOM_BYTE_COUNT, MAX_STEP_ROW_COUNT,
    predict_queue_byte_count,
};
use caldera_kernels::{KvType, PAGE_TOKEN_COUNT};
use caldera_model::{Partition, RankWeights, StandbyWeights, get_kv_shape, predict_mixer_row_byte_count};
use caldera_system::NodeSet;

use crate::NodePlan;
use crate::memory_check::{MemoryCheck, ProcessMemory};
use crate::peak_memory::{
    extrapolate_resident_byte_count, predict_draft_check_byte_count, predict_loading_peak, predict_resident_byte_count,
    predict_serving_peak, predict_transfer_byte_count,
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
}

#[derive(Clone, Copy, Debug)]
pub struct MemoryPlan {
    pub has_standby_copies: bool,
    /// Includes the standby copies of attention weights, which load with the rank's own.
    pub weight_byte_count: usize,
    /// The standby copies that load in the background.
    pub standby_byte_count: usize,
    /// The buffers of latent attention.
    pub latent_byte_count: usize,
    /// The queues of the KV pages on disk, which are empty unless pages are loaded or the disk falls behind.
    pub queue_byte_count: usize,
    pub kv_byte_count: usize,
    /// The KV of one token, or 0 for a rank without heads.
    pub kv_token_byte_count: usize,
    /// The most rows of a step whose peak fits beside the other parts.
    pub max_step_row_count: usize,
    /// `None` if the predicted peaks fit without a measurement.
    pub(super) check: Option<MemoryCheck>,
    /// The part of the default KV memory that went to the reserve for peaks. `kv_byte_count` excludes it.
    kv_reduction_byte_count: usize,
}

impl MemoryPlan {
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
        let plain = self.plan_alternative(false, self.available_memory, measurement)?;
        if self.work_shares.len() == 1 || self.standby_copies == Some(false) {
            return Ok(plain);
        }
        let peak_token_count = self.peak_token_count.min(plain.count_kv_tokens() / 100 * MIN_KV_CAPACITY_PERCENT);
        let min_token_count = if self.standby_copies.is_some() { PAGE_TOKEN_COUNT } else { peak_token_count };
        let own_memory = ByteSize(self.available_memory.0 / self.sharing_node_count as u64);
        let is_within_limit = |plan: &MemoryPlan, measurement| {
            let max_excess_byte_count = match plain.get_excess_byte_count() {
                0 => 0,
                byte_count => byte_count + self.available_memory.0 / 100 * NEGLIGIBLE_STANDBY_PERCENT,
            };
            plan.get_excess_byte_count() <= max_excess_byte_count && plan.check_measurement(measurement).is_ok()
        };
        Ok(self
            .plan_alternative(true, own_memory, measurement)
            .ok()
            .filter(|plan| plan.count_kv_tokens() >= min_token_count)
            .filter(|plan| {
                self.standby_copies.is_some()
                    || measurement.is_none_or(|measurement| is_within_limit(plan, measurement))
            })
            .unwrap_or(plain))
    }

    fn plan_alternative(
        &self,
        has_standby_copies: bool,
        available_memory: ByteSize,
        measurement: Option<ProcessMemory>,
    ) -> Result<MemoryPlan> {
        let (checkpoint, config) = (self.checkpoint, self.checkpoint.get_config());
        let standby_nodes = if has_standby_copies { NodeSet::from_node(self.rank) } else { NodeSet::EMPTY };
        let partition = Partition::with_work_shares(config, self.work_shares, standby_nodes)?;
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
        // A rank without heads counts its pages as if it had one.
        let limiting_page_byte_count = page_byte_count.max(get_kv_shape(config, self.kv_type, 1).get_page_byte_count());
        if self.kv_memory.is_some() && kv_byte_count < limiting_page_byte_count as u64 {
            bail!(LoadError::KvMemoryTooSmall {
                byte_count: kv_byte_count.try_into()?,
                page_byte_count: limiting_page_byte_count
            });
        }
        if self.kv_memory.is_none() {
            // The reserve never shortens the longest request.
            let context_byte_count =
                (config.context_length.div_ceil(PAGE_TOKEN_COUNT) * limiting_page_byte_count) as u64;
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
        Ok(MemoryPlan {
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
            weight_byte_count,
            standby_byte_count,
            latent_byte_count,
            queue_byte_count: queue_byte_count.try_into()?,
            kv_byte_count: kv_byte_count.try_into()?,
            kv_reduction_byte_count: (unreduced_kv_byte_count - kv_byte_count).try_into()?,
            kv_token_byte_count: page_byte_count / PAGE_TOKEN_COUNT,
        })
    }
}

#[cfg(test)]
mod tests {
    use caldera_checkpoint::GeneratedShape;

    use super::*;

    #[test]
    fn plan_has_the_buffers_of_latent_attention_and_the_queues_of_the_disk() {
        let plan_buffer_mib = |shape_name, has_kv_disk| {
            let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name(shape_name).unwrap()).unwrap();
            let demand = MemoryDemand { has_kv_disk, standby_copies: Some(false), ..create_demand(&checkpoint) };
            let plan = demand.plan_memory().unwrap();
            (plan.latent_byte_count + plan.queue_byte_count) >> 20
        };
        assert_eq!((plan_buffer_mib("full-width", false), plan_buffer_mib("full-width", true)), (0, 200));
        assert!((150..250).contains(&plan_buffer_mib("kimi-k2", false)));
        assert!(plan_buffer_mib("glm-5", false) > plan_buffer_mib("kimi-k2", false) + 80);
    }

    #[test]
    fn default_kv_memory_leaves_room_for_the_measured_peak() {
        assert_room_for_the_measured_peak(None, Some(false));
    }

    #[test]
    fn default_standby_copies_leave_room_for_the_measured_peak() {
        assert_room_for_the_measured_peak(None, None);
    }

    #[test]
    fn configured_kv_memory_leaves_room_for_the_measured_peak() {
        assert_room_for_the_measured_peak(Some(ByteSize::mib(900)), Some(false));
    }

    fn assert_room_for_the_measured_peak(kv_memory: Option<ByteSize>, standby_copies: Option<bool>) {
        // Each of 2 ranks peaked this far above its weights and KV (journal/bug-memory-exceeds-limit.md). The first point
        // is extrapolated.
        const PEAK_MIB_BY_ROW_COUNT: [(usize, usize); 4] = [(0, 140), (256, 354), (512, 571), (1024, 802)];
        let shape = GeneratedShape { layer_count: 2, ..GeneratedShape::from_name("wide-moe").unwrap() };
        let checkpoint = Checkpoint::from_shape(&shape).unwrap();
        for available_mib in (2700..6000).step_by(100) {
            let demand = MemoryDemand {
                work_shares: &[1; 2],
                other_byte_count: crate::NodePlan::predict_buffer_byte_count(checkpoint.get_config()),
                available_memory: ByteSize::mib(available_mib),
                kv_memory,
                standby_copies,
                ..create_demand(&checkpoint)
            };
            let plan = match demand.plan_memory() {
                Err(error) if kv_memory.is_some() && error.to_string().contains("of weights and buffers") => continue,
                result => result.unwrap(),
            };
            // Without standby copies, the default KV memory leaves room for the largest steps.
            let is_unconstrained = kv_memory.is_none() && standby_copies == Some(false);
            let row_count = if is_unconstrained { MAX_STEP_ROW_COUNT } else { plan.max_step_row_count };
            let index = PEAK_MIB_BY_ROW_COUNT.partition_point(|point| point.0 < row_count);
            let (low, high) = (PEAK_MIB_BY_ROW_COUNT[index - 1], PEAK_MIB_BY_ROW_COUNT[index]);
            let peak_mib = low.1 + (high.1 - low.1) * (row_count - low.0) / (high.0 - low.0);
            let byte_count = plan.weight_byte_count + plan.standby_byte_count + plan.kv_byte_count + (peak_mib << 20);
            assert!(byte_count as u64 <= demand.available_memory.0, "the peak exceeds {available_mib} MiB: {plan:?}");
        }
    }

    #[test]
    fn peak_reserve_keeps_the_standby_copies_and_the_longest_request() {
        for shape_name in ["tiny", "narrow-96"] {
            let shape = GeneratedShape { vocabulary_size: 32_768, ..GeneratedShape::from_name(shape_name).unwrap() };
            let checkpoint = Checkpoint::from_shape(&shape).unwrap();
            let demand = MemoryDemand { work_shares: &[1; 2], ..create_demand(&checkpoint) };
            let MemoryPlan { weight_byte_count, standby_byte_count, .. } = demand.plan_memory().unwrap();
            let fixed_memory = ByteSize((weight_byte_count + standby_byte_count) as u64);
            for free_mib in (10..2000).step_by(50) {
                let available_memory = fixed_memory + ByteSize::mib(free_mib);
                let plan = MemoryDemand { available_memory, ..demand }.plan_memory().unwrap();
                assert!(plan.has_standby_copies, "{shape_name} with {free_mib} MiB: {plan:?}");
                let kv_byte_count = plan_kv_memory(fixed_memory, None, available_memory).unwrap().0 as usize;
                let max_length = checkpoint.get_config().context_length.min(kv_byte_count / plan.kv_token_byte_count);
                assert!(
                    plan.kv_byte_count >= max_length * plan.kv_token_byte_count,
                    "{shape_name} with {free_mib} MiB: {plan:?}"
                );
            }
        }
    }

    /// The fit for `create_large_checkpoint` is a resident size of 162 MiB.
    const MEASUREMENTS: [ProcessMemory; 2] = [
        ProcessMemory { peak: ByteSize::mib(340), resident: ByteSize::mib(120) },
        ProcessMemory { peak: ByteSize::mib(400), resident: ByteSize::mib(200) },
    ];

    fn create_large_checkpoint(layer_count: usize) -> Checkpoint {
        let shape = GeneratedShape::from_name("narrow-96").unwrap();
        Checkpoint::from_shape(&GeneratedShape { vocabulary_size: 151_936, layer_count, context_length: 1024, ..shape })
            .unwrap()
    }

    #[test]
    fn default_standby_copies_stay_exactly_if_the_measured_plan_fits() {
        let checkpoint = create_large_checkpoint(256);
        let demand = MemoryDemand {
            work_shares: &[1; 2],
            kv_memory: Some(ByteSize::mib(16)),
            other_byte_count: NodePlan::predict_buffer_byte_count(checkpoint.get_config()),
            ..create_demand(&checkpoint)
        };
        let MemoryPlan { weight_byte_count, standby_byte_count, .. } = demand.plan_memory().unwrap();
        for measurement in MEASUREMENTS {
            let lower_bound =
                ByteSize((weight_byte_count + standby_byte_count) as u64) + measurement.resident + ByteSize::mib(16);
            let plan_memory = |available_memory, standby_copies| {
                MemoryDemand { available_memory, standby_copies, ..demand }.plan_measured_memory(measurement)
            };
            let mut choices = Vec::new();
            for offset_mib in (0..400).step_by(10) {
                let memory_limit = lower_bound + ByteSize::mib(offset_mib) - ByteSize::mib(1);
                let plan = plan_memory(memory_limit, None).unwrap();
                assert_eq!(plan.get_excess_byte_count(), 0, "{plan:?}");
                let has_room =
                    plan_memory(memory_limit, Some(true)).is_ok_and(|plan| plan.get_excess_byte_count() == 0);
                assert_eq!(plan.has_standby_copies, has_room, "{plan:?}");
                choices.push(has_room);
            }
            choices.dedup();
            assert_eq!(choices, [false, true]);
        }
    }

    #[test]
    fn negligible_standby_copies_stay_if_no_plan_is_predicted_to_fit() {
        let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name("tiny").unwrap()).unwrap();
        let demand = MemoryDemand {
            work_shares: &[1; 2],
            kv_memory: Some(ByteSize::mib(16)),
            other_byte_count: NodePlan::predict_buffer_byte_count(checkpoint.get_config()),
            available_memory: ByteSize::mib(250),
            ..create_demand(&checkpoint)
        };
        let measurement = ProcessMemory { peak: ByteSize::mib(200), resident: ByteSize::mib(200) };
        let plan = demand.plan_measured_memory(measurement).unwrap();
        assert!(plan.has_standby_copies && plan.get_excess_byte_count() > 0, "{plan:?}");
    }

    #[test]
    fn default_kv_memory_and_disk_queues_shrink_until_the_smallest_steps_fit() {
        let checkpoint = create_large_checkpoint(2);
        for available_mib in (300..900).step_by(5) {
            let demand = MemoryDemand {
                work_shares: &[1; 2],
                has_kv_disk: true,
                other_byte_count: NodePlan::predict_buffer_byte_count(checkpoint.get_config()),
                available_memory: ByteSize::mib(available_mib),
                standby_copies: Some(false),
                ..create_demand(&checkpoint)
            };
            let plan = demand.plan_memory().unwrap();
            let kv_token_count = plan.kv_byte_count / plan.kv_token_byte_count;
            assert!(kv_token_count >= 1024, "{plan:?}");
            assert!(
                plan.get_excess_byte_count() == 0 || (kv_token_count, plan.queue_byte_count) == (1024, 0),
                "{plan:?}"
            );
        }
    }

    #[test]
    fn refusal_names_settings_that_fit() {
        let checkpoint = create_large_checkpoint(96);
        let other_byte_count = NodePlan::predict_buffer_byte_count(checkpoint.get_config());
        for (measurement, has_kv_disk) in MEASUREMENTS.into_iter().flat_map(|memory| [(memory, false), (memory, true)])
        {
            let plan_memory = |available_memory, kv_memory| {
                let demand = create_demand(&checkpoint);
                MemoryDemand { available_memory, kv_memory: Some(kv_memory), other_byte_count, has_kv_disk, ..demand }
                    .plan_measured_memory(measurement)
            };
            let kv_memory = ByteSize::mib(500);
            let plain =
                MemoryDemand { standby_copies: Some(false), ..create_demand(&checkpoint) }.plan_memory().unwrap();
            let memory_limit = ByteSize(plain.weight_byte_count as u64 - 1) + measurement.resident + kv_memory;
            let message = plan_memory(memory_limit, kv_memory).unwrap_err().to_string();
            let parse_size = |prefix| message.split_once(prefix).unwrap().1.split(' ').next().unwrap().parse().unwrap();
            for (memory_limit, kv_memory) in
                [(parse_size("at least "), kv_memory), (memory_limit, parse_size("at most "))]
            {
                let plan = plan_memory(memory_limit, kv_memory).unwrap();
                assert_eq!(
                    (plan.max_step_row_count, plan.get_excess_byte_count()),
                    (MIN_STEP_ROW_COUNT, 0),
                    "{message}: {plan:?}"
                );
            }
        }
    }

    fn create_demand(checkpoint: &Checkpoint) -> MemoryDemand<'_> {
        MemoryDemand {
            checkpoint,
            work_shares: &[1; 8],
            rank: 0,
            kv_type: KvType::default(),
            other_byte_count: 0,
            has_draft_tokenizer: false,
            has_kv_disk: false,
            kv_memory: None,
            available_memory: ByteSize::gb(512),
            sharing_node_count: 1,
            peak_token_count: 0,
            standby_copies: None,
        }
    }

    #[test]
    fn standby_copies_need_memory_beside_the_kv_of_the_peak() {
        let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name("full-width").unwrap()).unwrap();
        let plan_memory = |available_gb, kv_memory, sharing_node_count, standby_copies| {
            let demand = MemoryDemand {
                checkpoint: &checkpoint,
                work_shares: &[1; 8],
                rank: 3,
                kv_type: KvType::default(),
                other_byte_count: 0,
                has_draft_tokenizer: false,
                has_kv_disk: false,
                kv_memory,
                available_memory: ByteSize::gb(available_gb),
                sharing_node_count,
                peak_token_count: 16 << 16,
                standby_copies,
            };
            demand.plan_memory().unwrap()
        };
        let plan = plan_memory(12, None, 1, None);
        assert!(plan.standby_byte_count.abs_diff(plan.weight_byte_count) < plan.weight_byte_count / 10, "{plan:?}");
        assert!(plan.weight_byte_count + plan.standby_byte_count + plan.kv_byte_count < 12_000_000_000);
        let kv_memory = Some(ByteSize::mb(100));
        for (arguments, expected) in [
            ((12, None, 1, Some(false)), false),
            ((7, None, 1, None), false),
            ((7, None, 1, Some(true)), true),
            ((5, None, 1, Some(true)), false),
            ((7, kv_memory, 1, None), true),
            ((40, kv_memory, 8, None), false),
        ] {
            let plan = plan_memory(arguments.0, arguments.1, arguments.2, arguments.3);
            assert_eq!((plan.has_standby_copies, plan.standby_byte_count > 0), (expected, expected), "{arguments:?}");
        }
    }
}
