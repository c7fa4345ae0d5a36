//! Chooses how the rows of a batch are divided. Its inputs are equal on all ranks, and it uses only basic IEEE 754
//! operations, so all ranks make the same choice. The constants are fitted in journal/micro-batches.md.

use caldera_checkpoint::ModelConfig;
use caldera_collective::{AllReduceEstimator, CostEstimate, MAX_VALUE_COUNT};
use serde::{Deserialize, Serialize};

use crate::cost::{ACTIVATION_VALUE_NS, LayerWork, MachineRates, ModelWork, ProjectionShare, Work};

/// A norm also converts the sums and quantizes its result, so a value costs more than in other kernels.
const NORMALIZED_VALUE_NS: f64 = 1.3 * ACTIVATION_VALUE_NS;
/// The size of an 8-bit value in an all-gather of normalized rows.
const BYTES_PER_GATHERED_VALUE: f64 = 1.25;
/// The fork-joins and polls that scattered rows, or a second micro-batch, add to a layer.
const SCATTERED_ROW_OVERHEAD_US: f64 = 30.0;
const MICRO_BATCH_OVERHEAD_US: f64 = 100.0;
/// Between kernels, small frames cost more CPU time than in a blocking collective, whose caches are warm.
const OVERLAPPED_CPU_RATIO: f64 = 1.5;
/// The time that the threads save by reading the experts of their own rows during the gather.
const PREFETCHED_EXPERT_US: f64 = 35.0;
/// In decode, a further round starts only between two kernels, and the longer wait makes joint experts repeat more reads.
/// This is the cost in a layer, relative to the idle time that scattered rows add to an all-reduce.
const LATE_ROUND_RATIO: f64 = 1.8;
/// The skew between ranks that a second micro-batch of a large batch absorbs, as a fraction of the products' time.
const ABSORBED_SKEW_FRACTION: f64 = 0.02;
/// With more rows, the first micro-batch reads nearly all experts, and leaves none to hide its reduction.
const MAX_JOINT_ROW_COUNT: usize = 256;
/// The kernels split the products of so narrow a model by row, unless it has few rows.
const MAX_ROW_MAJOR_WIDTH: usize = 1024;
const MIN_ROW_MAJOR_VALUE_COUNT: usize = 4096;
/// A segment with fewer rows stays in one micro-batch, because two would each read its KV.
pub(super) const MIN_SPLIT_SEGMENT_ROW_COUNT: usize = 128;

/// How the rows of a batch are divided. It never changes a result, but all ranks must use the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchLayout {
    /// The rows from this index on form a second micro-batch, which computes while the first waits for other ranks.
    pub split_row: Option<usize>,
    /// Whether one rank normalizes and routes each row for all.
    pub has_scattered_rows: bool,
    /// Whether one read of an expert serves both micro-batches.
    pub has_joint_experts: bool,
    /// Whether a reduction follows the last product of a stage and divides its sums among the threads by row. Otherwise it
    /// takes them from that product by column. See journal/row-major-sums.md.
    pub has_row_major_sums: bool,
}

impl BatchLayout {
    /// With `is_split`, it has two micro-batches if segments of `segment_lengths` rows can be divided.
    pub fn new(config: &ModelConfig, segment_lengths: &[usize], is_split: bool, has_scattered_rows: bool) -> Self {
        let row_count = segment_lengths.iter().sum();
        let split_row = if is_split { find_split_row(segment_lengths, row_count) } else { None };
        let has_joint_experts = split_row.is_some() && config.experts.is_some() && row_count <= MAX_JOINT_ROW_COUNT;
        let has_row_major_sums =
            config.hidden_size <= MAX_ROW_MAJOR_WIDTH && row_count * config.hidden_size >= MIN_ROW_MAJOR_VALUE_COUNT;
        Self { split_row, has_scattered_rows, has_joint_experts, has_row_major_sums }
    }
}

/// What the leader has decided of a layout. The cost model decides each field that is `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutChoices {
    /// It is ignored for a batch that cannot be split, or must be.
    pub is_split: Option<bool>,
    pub has_scattered_rows: Option<bool>,
}

/// The predicted times of one rank in one layer, in microseconds, without attention to the KV cache.
#[derive(Clone, Copy, Debug)]
pub struct LayoutEstimate {
    pub layout: BatchLayout,
    /// Norms and the router.
    pub input_us: f64,
    /// The attention projections and the MLP.
    pub product_us: f64,
    /// The part of the collectives that no computation hides.
    pub wait_us: f64,
}

/// Returns the row nearest to the middle of the batch at which it may be split.
fn find_split_row(segment_lengths: &[usize], row_count: usize) -> Option<usize> {
    let (middle_row, mut end_row) = (row_count / 2, 0);
    let find_nearest_row = |&length: &usize| {
        let first_row = end_row;
        end_row += length;
        if length < MIN_SPLIT_SEGMENT_ROW_COUNT { first_row } else { middle_row.clamp(first_row, end_row) }
    };
    let rows = segment_lengths
        .iter()
        .map(find_nearest_row)
        .filter(|row| (row_count.div_ceil(4)..=3 * row_count / 4).contains(row));
    rows.min_by_key(|row| row.abs_diff(middle_row))
}

/// The times of one rank in one layer that depend on the layout, in microseconds.
pub(super) struct LayerModel<'a> {
    config: &'a ModelConfig,
    estimator: &'a AllReduceEstimator,
    member_count: f64,
    thread_count: f64,
    work: &'a ModelWork,
    /// The last one stands for all, since only leading layers lack experts.
    layer: &'a LayerWork,
}

impl<'a> LayerModel<'a> {
    pub fn new(config: &'a ModelConfig, work: &'a ModelWork, estimator: &'a AllReduceEstimator) -> Self {
        let (member_count, thread_count) = (estimator.get_member_count(), estimator.get_link_model().thread_count);
        let layer = work.layers.last().expect("a model has a layer");
        Self { config, work, layer, estimator, member_count: member_count as f64, thread_count: thread_count as f64 }
    }

    fn predict_us(&self, work: Work) -> f64 {
        MachineRates::LOADED_THREAD.scale(self.thread_count).predict_ns(work) / 1e3
    }

    /// Returns the time of each of the `node_count` ranks that attend to a context for `row_count` rows, in the mean layer.
    pub fn estimate_attention_us(&self, context_length: usize, row_count: usize, node_count: usize) -> f64 {
        let get_layer_work = |layer: &LayerWork| {
            let token_count = layer.attended_token_limit.min(context_length as f64);
            layer.attention.scale(token_count, token_count * row_count as f64)
        };
        let get_fraction = |head_count: usize| head_count.div_ceil(node_count.max(1)) as f64 / head_count as f64;
        let work: Work = self.work.layers.iter().map(get_layer_work).sum();
        let work = work.scale(get_fraction(self.config.kv_head_count), get_fraction(self.config.head_count));
        self.predict_us(work) / self.config.layer_count as f64
    }

    pub fn estimate_projection_us(&self, row_count: usize) -> f64 {
        let own_fraction = 1.0 / self.member_count;
        let kv_heads = own_fraction.max(1.0 / self.config.kv_head_count as f64);
        let read_heads = if self.layer.can_read_replica_heads { kv_heads } else { own_fraction };
        let share = ProjectionShare { read_heads, computed_heads: own_fraction, kv_heads, indexed_rows: own_fraction };
        self.predict_us(self.layer.get_projection_work(share, row_count, row_count))
    }

    /// Returns the time to read this rank's part of `matrices` `read_count` times, for `product_count` rows in all.
    fn estimate_mlp_us(&self, matrices: Work, read_count: f64, product_count: usize) -> f64 {
        self.predict_us(matrices.scale(read_count, product_count as f64)) / self.member_count
    }

    pub fn estimate_dense_us(&self, row_count: usize) -> f64 {
        self.layer.dense.map_or(0.0, |dense| self.estimate_mlp_us(dense.matrices, 1.0, row_count))
    }

    /// Returns the fraction of the experts that `row_count` rows select.
    pub fn estimate_selected_fraction(&self, row_count: usize) -> f64 {
        self.work.routing.as_ref().map_or(0.0, |routing| routing.get_selected_fraction(row_count))
    }

    pub fn estimate_expert_us(&self, row_count: usize) -> f64 {
        let (Some(experts), Some(routing)) = (&self.layer.experts, &self.work.routing) else { return 0.0 };
        let read_count = routing.count_selected_experts(row_count);
        self.estimate_mlp_us(experts.expert.matrices, read_count, row_count * experts.active_count)
    }

    /// Returns the time of both norms and the router.
    pub fn estimate_input_us(&self, row_count: usize, has_scattered_rows: bool) -> f64 {
        let own_row_count =
            if has_scattered_rows { (row_count as f64 / self.member_count).ceil() } else { row_count as f64 };
        let norm_us = 2.0 * own_row_count * self.config.hidden_size as f64 * NORMALIZED_VALUE_NS / 1e3;
        let router_us =
            self.layer.experts.map_or(0.0, |experts| self.predict_us(experts.router.scale(1.0, own_row_count)));
        let overhead_us = if has_scattered_rows { SCATTERED_ROW_OVERHEAD_US } else { 0.0 };
        overhead_us + norm_us / self.thread_count + router_us
    }

    /// Returns the cost of the collectives between two stages.
    pub fn estimate_collectives(&self, row_count: usize, has_scattered_rows: bool) -> CostEstimate {
        let value_count = row_count * self.config.hidden_size;
        if !has_scattered_rows {
            return self.estimator.estimate_all_reduce(value_count);
        }
        let scatter = self.estimator.estimate_reduce_scatter(value_count);
        let gather = self.estimator.estimate_all_gather((value_count as f64 * BYTES_PER_GATHERED_VALUE) as usize);
        CostEstimate { duration_us: scatter.duration_us + gather.duration_us, cpu_us: scatter.cpu_us + gather.cpu_us }
    }

    fn estimate_layout(&self, row_count: usize, layout: BatchLayout) -> LayoutEstimate {
        let micro_batch_count = if layout.split_row.is_some() { 2 } else { 1 };
        let part_row_count = row_count.div_ceil(micro_batch_count);
        let collectives = self.estimate_collectives(part_row_count, layout.has_scattered_rows);
        let (projection_us, dense_us) =
            (self.estimate_projection_us(part_row_count), self.estimate_dense_us(part_row_count));
        let (input_us, expert_us) = (
            self.estimate_input_us(part_row_count, layout.has_scattered_rows),
            self.estimate_expert_us(part_row_count),
        );
        if layout.split_row.is_none() {
            let has_prefetch = layout.has_scattered_rows && row_count as f64 >= self.member_count;
            let prefetched_us =
                if has_prefetch { PREFETCHED_EXPERT_US.min(expert_us / self.member_count) } else { 0.0 };
            let product_us = projection_us + dense_us + expert_us - prefetched_us;
            return LayoutEstimate { layout, input_us, product_us, wait_us: 2.0 * collectives.duration_us };
        }
        // With joint experts, only those that the first micro-batch did not read run during its reduction.
        let second_expert_us =
            if layout.has_joint_experts { self.estimate_expert_us(row_count) - expert_us } else { expert_us };
        // A further round starts only between two kernels, so a stage hides less of it.
        let hiding_fraction = if layout.has_scattered_rows { 0.5 } else { 1.0 };
        let get_exposed_us =
            |stage_us: f64| (collectives.duration_us - collectives.cpu_us - hiding_fraction * stage_us).max(0.0);
        let exposed_us = get_exposed_us(projection_us + input_us) + get_exposed_us(dense_us + second_expert_us);
        let product_us = 2.0 * (projection_us + dense_us) + expert_us + second_expert_us;
        let is_large = row_count > MAX_JOINT_ROW_COUNT && self.member_count > 1.0;
        let (cpu_ratio, absorbed_us) =
            if is_large { (1.0, ABSORBED_SKEW_FRACTION * product_us) } else { (OVERLAPPED_CPU_RATIO, 0.0) };
        let get_idle_us = |cost: CostEstimate| cost.duration_us - cost.cpu_us;
        let added_us = get_idle_us(collectives) - get_idle_us(self.estimate_collectives(part_row_count, false));
        let late_us = if is_large { 0.0 } else { LATE_ROUND_RATIO * added_us.max(0.0) };
        let wait_us = MICRO_BATCH_OVERHEAD_US
            + late_us
            + (4.0 * cpu_ratio * collectives.cpu_us + exposed_us - absorbed_us).max(0.0);
        LayoutEstimate { layout, input_us: 2.0 * input_us, product_us, wait_us }
    }
}

impl LayoutEstimate {
    /// Returns the fastest layout for segments of `segment_lengths` rows on the group of `estimator`.
    pub fn choose_fastest(
        config: &ModelConfig,
        work: &ModelWork,
        estimator: &AllReduceEstimator,
        segment_lengths: &[usize],
    ) -> Self {
        Self::complete_choices(config, work, estimator, segment_lengths, LayoutChoices::default())
    }

    /// Like `choose_fastest`, among the layouts that have `choices`.
    pub fn complete_choices(
        config: &ModelConfig,
        work: &ModelWork,
        estimator: &AllReduceEstimator,
        segment_lengths: &[usize],
        choices: LayoutChoices,
    ) -> Self {
        let (model, row_count): (_, usize) = (LayerModel::new(config, work, estimator), segment_lengths.iter().sum());
        let layouts =
            [(false, false), (false, true), (true, false), (true, true)].map(|(is_split, has_scattered_rows)| {
                let is_large = row_count * config.hidden_size > MAX_VALUE_COUNT;
                let is_split = is_large || choices.is_split.unwrap_or(is_split);
                BatchLayout::new(
                    config,
                    segment_lengths,
                    is_split,
                    choices.has_scattered_rows.unwrap_or(has_scattered_rows),
                )
            });
        let estimates = layouts.into_iter().map(|layout| model.estimate_layout(row_count, layout));
        estimates.min_by(|left, right| left.get_total_us().total_cmp(&right.get_total_us())).expect("there is a layout")
    }

    pub fn get_total_us(&self) -> f64 {
        self.input_us + self.product_us + self.wait_us
    }
}
