//! The cost model that selects a schedule for each message size.
//!
//! It uses only basic IEEE 754 operations, so ranks that agree on the `LinkModel` select the same schedules.

use caldera_system::NodeSet;
use serde::{Deserialize, Serialize};

use super::{RankPlan, Schedule, Sum, generate_schedules};
use crate::communicator::MAX_VALUE_COUNT;
use crate::pipeline::RangeSplit;
use crate::reduction::packed_sum::PackedSumHeader;
use crate::reduction::packing::BLOCK_VALUE_COUNT;
use crate::topology::Topology;
use crate::transport::frame::MAX_PAYLOAD_BYTE_COUNT;

/// The typical packed size of a partial sum.
const BYTES_PER_VALUE: f64 = 1.75;
/// Barriers, and the skew between ranks that each round adds.
const ROUND_OVERHEAD_US: f64 = 1.0;
/// Receiving a small frame costs less than sending it, because the sender runs most of the TCP stack.
const RECEIVE_TO_SEND_RATIO: f64 = 0.2;
/// Calibration times one link at a time with warm caches. With all links active, frames cost this much more.
const LOADED_COST_RATIO: f64 = 1.5;
/// After a kernel has replaced the caches' content, sending and receiving a frame cost this many calibrated sends.
const COLD_COST_RATIO: f64 = 4.0;
/// A frame of this size stays in the L2 cache between its copies.
const CACHED_FRAME_BYTE_COUNT: f64 = 256e3;
const MAX_RANGE_COUNT: usize = 8;
/// Size classes per power of two, as a number of bits.
const SIZE_CLASS_BITS: u32 = 3;

/// What `Communicator::calibrate` measured. All ranks hold the same values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkModel {
    /// One-way latency from the send call to the decrypted frame, as the median over links.
    pub latency_us: f64,
    /// Throughput of one connection, as the median over links.
    pub gbps: f64,
    /// CPU time to send one small frame.
    pub message_cpu_us: f64,
    /// CPU time to encrypt and send one more byte.
    pub byte_cpu_ns: f64,
    /// CPU time to pack one value, or to add one packed value.
    pub value_cpu_ns: f64,
    /// The smallest thread count of any rank.
    pub thread_count: usize,
    /// The number of cores that all ranks share, if they are oversubscribed.
    pub shared_core_count: Option<usize>,
}

impl Default for LinkModel {
    /// The model before calibration.
    fn default() -> Self {
        Self {
            latency_us: 50.0,
            gbps: 80.0,
            message_cpu_us: 5.0,
            byte_cpu_ns: 0.2,
            value_cpu_ns: 0.1,
            thread_count: 4,
            shared_core_count: None,
        }
    }
}

/// The predicted cost of an operation that all ranks start at the same time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CostEstimate {
    pub duration_us: f64,
    /// The part of `duration_us` that no other computation can hide.
    pub cpu_us: f64,
}

/// The load of one rank in one round. Sizes are in multiples of the whole message.
#[derive(Default)]
struct RoundLoad {
    sent_frame_count: f64,
    sent_size: f64,
    received_frame_count: f64,
    received_size: f64,
    largest_frame_size: f64,
    /// The size of all operands of the sums.
    operand_size: f64,
}

/// The loads of all ranks in each round of a schedule. The last entry is the final summation.
pub(crate) struct ScheduleCost {
    rounds: Vec<Vec<RoundLoad>>,
    bucket_count: usize,
    max_frame_sum_count: usize,
}

impl ScheduleCost {
    pub(crate) fn new(schedule: &Schedule, topology: &Topology) -> Self {
        let mut rounds: Vec<Vec<RoundLoad>> = (0..=schedule.rounds.len()).map(|_| Vec::new()).collect();
        let bucket_size = 1.0 / schedule.bucket_count as f64;
        let get_operand_size = |sums: &[Sum]| {
            sums.iter().map(|sum| sum.operands.len() + usize::from(sum.includes_values)).sum::<usize>() as f64
                * bucket_size
        };
        let mut max_frame_sum_count = 0;
        for rank in topology.iterate_members() {
            let plan = RankPlan::new(schedule, topology, rank);
            for (round, loads) in plan.rounds.iter().zip(&mut rounds) {
                let mut load = RoundLoad { operand_size: get_operand_size(&round.sums), ..RoundLoad::default() };
                for (sent, received) in round.sends.iter().map(Vec::len).zip(round.receives.iter().map(Vec::len)) {
                    load.sent_frame_count += sent.min(1) as f64;
                    load.sent_size += sent as f64 * bucket_size;
                    load.received_frame_count += received.min(1) as f64;
                    load.received_size += received as f64 * bucket_size;
                    load.largest_frame_size = load.largest_frame_size.max(sent.max(received) as f64 * bucket_size);
                    max_frame_sum_count = max_frame_sum_count.max(sent);
                }
                loads.push(load);
            }
            // The operands of a result that was also sent arrive before the last round, whose latency hides that sum.
            let is_unsent =
                |sum: &&Sum| plan.rounds.iter().all(|round| !round.sums.contains(sum) || !sum.is_computed());
            let operand_size = get_operand_size(&Vec::from_iter(plan.final_sums.iter().filter(is_unsent).cloned()));
            rounds[plan.rounds.len()].push(RoundLoad { operand_size, ..RoundLoad::default() });
        }
        Self { rounds, bucket_count: schedule.bucket_count, max_frame_sum_count }
    }

    /// Returns true if no frame can exceed the payload limit, even with 64-bit values.
    pub(crate) fn supports_value_count(&self, value_count: usize) -> bool {
        let blocks = 0..value_count.div_ceil(BLOCK_VALUE_COUNT).div_ceil(self.bucket_count);
        let header = PackedSumHeader { value_count, blocks, coverage: NodeSet::EMPTY };
        header.get_max_byte_count() * self.max_frame_sum_count <= MAX_PAYLOAD_BYTE_COUNT
    }

    fn estimate_cost(&self, model: &LinkModel, value_count: usize) -> CostEstimate {
        let instant_links = LinkModel { latency_us: 0.0, gbps: f64::INFINITY, ..*model };
        CostEstimate {
            duration_us: self.estimate_us(model, value_count),
            cpu_us: self.estimate_us(&instant_links, value_count),
        }
    }

    /// Returns at most `max_range_count` ranges for `byte_count` bytes. Only the last range's bytes delay the result, but each
    /// range adds frames, so the best count is the square root of the ratio of these costs.
    fn split_ranges(&self, model: &LinkModel, byte_count: f64, max_range_count: usize) -> RangeSplit {
        let (copy_us, wire_us) =
            (LOADED_COST_RATIO * byte_count * model.byte_cpu_ns / 1e3, byte_count * 8e-3 / model.gbps);
        let (mut byte_us, mut frame_us, mut receive_us, mut min_range_count) = (0.0, ROUND_OVERHEAD_US, 0.0, 0.0_f64);
        for loads in &self.rounds[..self.rounds.len() - 1] {
            let find_maximum = |get_value: fn(&RoundLoad) -> f64| loads.iter().map(get_value).fold(0.0, f64::max);
            let frame_size = find_maximum(|load| load.largest_frame_size);
            let frames_per_thread = find_maximum(|load| load.sent_frame_count) / model.thread_count as f64;
            let serial_frame_count = frames_per_thread.ceil();
            // Only threads without a link compute during the copies.
            byte_us += frame_size * (wire_us + COLD_COST_RATIO * copy_us * (serial_frame_count - frames_per_thread));
            min_range_count = min_range_count.max(frame_size * byte_count / CACHED_FRAME_BYTE_COUNT);
            frame_us += serial_frame_count * (1.0 + RECEIVE_TO_SEND_RATIO) * LOADED_COST_RATIO * model.message_cpu_us;
            receive_us = serial_frame_count * frame_size * copy_us;
        }
        let range_count = ((byte_us / frame_us).sqrt().max(min_range_count).round() as usize)
            .min(max_range_count)
            .clamp(1, MAX_RANGE_COUNT);
        // After a kernel, the calls for the last range have cold caches, and use up that much of the latency.
        let idle_us = model.latency_us - COLD_COST_RATIO * frame_us;
        let hidden_range_count = (range_count as f64 * idle_us / (2.0 * receive_us)) as usize;
        RangeSplit { range_count, early_range_count: range_count.saturating_sub(hidden_range_count) }
    }

    /// Estimates the duration.
    pub(crate) fn estimate_us(&self, model: &LinkModel, value_count: usize) -> f64 {
        let thread_count = model.thread_count as f64;
        let byte_count = value_count as f64 * BYTES_PER_VALUE;
        let message_us = LOADED_COST_RATIO * model.message_cpu_us;
        let (copy_us, wire_us) =
            (LOADED_COST_RATIO * byte_count * model.byte_cpu_ns / 1e3, byte_count * 8e-3 / model.gbps);
        let operand_us = value_count as f64 * model.value_cpu_ns / 1e3;
        let mut total_us = 0.0;
        for loads in &self.rounds {
            let (mut send_us, mut transit_us, mut receive_us, mut cpu_us) = (0.0_f64, 0.0_f64, 0.0_f64, 0.0);
            let mut last_receive_us = 0.0_f64;
            for load in loads {
                let rank_send_us = load.sent_frame_count * message_us + load.sent_size * copy_us;
                let rank_receive_us =
                    load.received_frame_count * message_us * RECEIVE_TO_SEND_RATIO + load.received_size * copy_us;
                // The busiest thread handles this fraction of the rank's frames.
                let get_share = |frame_count: f64| (frame_count / thread_count).ceil() / frame_count.max(1.0);
                let sum_us = load.operand_size * operand_us;
                send_us = send_us.max(sum_us / thread_count + rank_send_us * get_share(load.sent_frame_count));
                receive_us = receive_us.max(rank_receive_us * get_share(load.received_frame_count));
                last_receive_us = last_receive_us.max(rank_receive_us / load.received_frame_count.max(1.0));
                if load.largest_frame_size > 0.0 {
                    // The latency includes one send call and one receive call.
                    let fixed_us = model.latency_us - (1.0 + RECEIVE_TO_SEND_RATIO) * model.message_cpu_us;
                    transit_us = transit_us.max(fixed_us + load.largest_frame_size * wire_us);
                }
                cpu_us += sum_us + rank_send_us + rank_receive_us;
            }
            // A thread receives its earlier frames while its last one is on the wire.
            let receive_us = last_receive_us.max(receive_us - transit_us);
            let oversubscribed_us = model.shared_core_count.map_or(0.0, |core_count| cpu_us / core_count as f64);
            total_us += ROUND_OVERHEAD_US + transit_us + (send_us + receive_us).max(oversubscribed_us);
        }
        total_us
    }
}

/// Estimates the collectives of a group, which need not exist, and selects its all-reduce schedules.
pub struct AllReduceEstimator {
    /// One for each of `generate_schedules`.
    pub(crate) costs: Vec<ScheduleCost>,
    scatter_cost: ScheduleCost,
    table: ScheduleTable,
    model: LinkModel,
    member_count: usize,
}

impl AllReduceEstimator {
    pub fn new(topology: &Topology, model: LinkModel) -> Self {
        let costs: Vec<_> =
            generate_schedules(topology).iter().map(|schedule| ScheduleCost::new(schedule, topology)).collect();
        let scatter_cost = ScheduleCost::new(&Schedule::create_reduce_scatter(topology), topology);
        Self {
            table: ScheduleTable::new(&costs, &model),
            costs,
            scatter_cost,
            model,
            member_count: topology.get_members().len(),
        }
    }

    pub(crate) fn set_link_model(&mut self, model: LinkModel) {
        (self.table, self.model) = (ScheduleTable::new(&self.costs, &model), model);
    }

    pub fn get_link_model(&self) -> &LinkModel {
        &self.model
    }

    pub fn get_member_count(&self) -> usize {
        self.member_count
    }

    pub(crate) fn select_schedule(&self, value_count: usize) -> usize {
        self.table.select_schedule(value_count)
    }

    /// `plan_index` is that of an all-reduce schedule, or a greater one for the reduce-scatter.
    pub(crate) fn split_reduction(&self, plan_index: usize, value_count: usize, panel_count: usize) -> RangeSplit {
        let cost = self.costs.get(plan_index).unwrap_or(&self.scatter_cost);
        cost.split_ranges(
            &self.model,
            value_count as f64 * BYTES_PER_VALUE,
            panel_count / (2 * self.model.thread_count),
        )
    }

    pub(crate) fn split_all_gather(&self, byte_count: usize, max_row_count: usize) -> RangeSplit {
        self.scatter_cost.split_ranges(&self.model, byte_count as f64, max_row_count)
    }

    /// Returns the duration of the fastest schedule for an all-reduce of `value_count` values.
    pub fn estimate_us(&self, value_count: usize) -> f64 {
        self.estimate_all_reduce(value_count).duration_us
    }

    pub fn estimate_all_reduce(&self, value_count: usize) -> CostEstimate {
        self.costs[self.select_schedule(value_count)].estimate_cost(&self.model, value_count)
    }

    pub fn estimate_reduce_scatter(&self, value_count: usize) -> CostEstimate {
        self.scatter_cost.estimate_cost(&self.model, value_count)
    }

    /// `byte_count` is the total of all messages. They take the paths of a reduce-scatter in reverse.
    pub fn estimate_all_gather(&self, byte_count: usize) -> CostEstimate {
        self.estimate_reduce_scatter((byte_count as f64 / BYTES_PER_VALUE) as usize)
    }
}

/// The index of the best schedule for each size class.
pub(crate) struct ScheduleTable {
    /// Each entry applies up to its value count.
    entries: Vec<(usize, usize)>,
}

impl ScheduleTable {
    pub(crate) fn new(costs: &[ScheduleCost], model: &LinkModel) -> Self {
        let get_next_size =
            |&size: &usize| (size < MAX_VALUE_COUNT).then(|| size + (1 << (size.ilog2() - SIZE_CLASS_BITS)));
        let mut entries: Vec<(usize, usize)> = Vec::new();
        for value_count in std::iter::successors(Some(256), get_next_size) {
            let supported = costs.iter().enumerate().filter(|(_, cost)| cost.supports_value_count(value_count));
            let estimates = supported.map(|(index, cost)| (cost.estimate_us(model, value_count), index));
            let (_, index) =
                estimates.min_by(|left, right| left.0.total_cmp(&right.0)).expect("the tree schedule fits");
            entries.pop_if(|entry| entry.1 == index);
            entries.push((value_count, index));
        }
        Self { entries }
    }

    /// Sizes above `MAX_VALUE_COUNT` get the schedule of that size.
    pub(crate) fn select_schedule(&self, value_count: usize) -> usize {
        let entries = &self.entries;
        entries[entries.partition_point(|entry| entry.0 < value_count).min(entries.len() - 1)].1
    }
}
