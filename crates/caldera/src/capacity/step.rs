//! The duration of one step. `journal/capacity-model.md` says which measurements each constant was fitted to.

use anyhow::Result;
use caldera_checkpoint::{Checkpoint, ModelConfig};
use caldera_collective::{AllReduceEstimator, Topology};
use caldera_model::cost::{
    ACTIVATION_VALUE_NS, ExpertWork, LOGIT_NS, LayerWork, MlpWork, ModelWork, ProjectionShare, RoutingModel, Work,
};
use caldera_model::{BatchLayout, LayoutEstimate, MirrorPairing, Numerics, Partition, RankShare};
use serde::Serialize;

use super::hardware::Hardware;

/// The fork, the join and the first cache misses of one kernel call.
const CALL_NS: f64 = 2000.0;
/// A call's time for each channel of the hidden size, which more threads do not shorten.
const SERIAL_CHANNEL_NS: f64 = 2.5;
/// The weights that each thread loads into its L2 cache during the all-reduce before a stage.
const PREFETCH_BYTE_COUNT: f64 = (256 << 10) as f64;
/// A link with less latency leaves time for a proportional part of those loads.
const PREFETCH_LATENCY_US: f64 = 50.0;
/// The half of one thread's L2 cache that the sums get. Those that exceed it go through memory.
const CACHE_BYTE_COUNT: f64 = (512 << 10) as f64;
/// Within a layer, attention's arithmetic takes this many times as long as in the kernel's benchmark.
const ATTENTION_ARITHMETIC_RATIO: f64 = 1.3;
/// The wait for the slowest rank, as a share of the compute time.
const SKEW_SHARE: f64 = 0.15;
/// The same for a step with prefill. Both are fitted to measured runs.
const PREFILL_SKEW_SHARE: f64 = 0.2;

/// The rows of one step: one and its drafts for each decoding session, and a chunk of one prompt.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlannedLoad {
    pub session_count: usize,
    pub context_length: usize,
    pub draft_count: usize,
    pub prefill_row_count: usize,
    pub prefill_position: usize,
}

impl PlannedLoad {
    fn count_decode_rows(&self) -> usize {
        self.session_count * (1 + self.draft_count)
    }
}

/// Milliseconds per step, in the parts that `caldera bench workload` measures.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct StepParts {
    pub norm_ms: f64,
    pub projection_ms: f64,
    pub attention_ms: f64,
    pub mlp_ms: f64,
    pub sampling_ms: f64,
    pub wait_ms: f64,
}

impl StepParts {
    pub fn get_total_ms(&self) -> f64 {
        self.norm_ms + self.projection_ms + self.attention_ms + self.mlp_ms + self.sampling_ms + self.wait_ms
    }
}

pub struct StepModel<'a> {
    pub checkpoint: &'a Checkpoint,
    pub partition: Partition,
    /// `Some` if the group can form subgroups. The predictions are for steps without them.
    pub pairing: Option<MirrorPairing>,
    pub hardware: Hardware,
    pub numerics: Numerics,
    work: ModelWork,
    all_reduces: AllReduceEstimator,
    /// `None` for a dense model.
    routing: Option<RoutingModel>,
    /// One rank for each distinct combination of share sizes.
    distinct_ranks: Vec<usize>,
}

impl<'a> StepModel<'a> {
    pub fn new(
        checkpoint: &'a Checkpoint,
        numerics: Numerics,
        topology: &Topology,
        hardware: Hardware,
        routing_skew: f32,
    ) -> Result<Self> {
        let config = checkpoint.get_config();
        let partition = Partition::new(config, topology.get_rank_count())?;
        let mut distinct_ranks: Vec<usize> = (0..topology.get_rank_count()).collect();
        distinct_ranks.dedup_by_key(|&mut rank| {
            let share = partition.get_share(rank);
            let ffn_sizes = [config.ffn_size, config.experts.as_ref().map_or(0, |experts| experts.ffn_size)];
            (share.owned_heads.len(), share.kv_heads.len(), ffn_sizes.map(|size| share.get_ffn_channels(size).len()))
        });
        let all_reduces = AllReduceEstimator::new(topology, hardware.link);
        let routing = config.experts.as_ref().map(|experts| RoutingModel::new(experts, routing_skew));
        let work = ModelWork::new(checkpoint, numerics);
        let pairing = MirrorPairing::select_for_topology(topology)
            .filter(|_| Partition::check_subgroups(config, topology.get_rank_count(), 0).is_ok());
        Ok(Self { work, routing, checkpoint, partition, pairing, hardware, numerics, all_reduces, distinct_ranks })
    }

    pub fn get_config(&self) -> &ModelConfig {
        self.checkpoint.get_config()
    }

    /// Returns the parts of the step on the slowest rank.
    pub fn predict_step(&self, load: PlannedLoad) -> StepParts {
        // The scheduler gives whole sessions to the replicas of a KV head where that is faster than splitting heads.
        let replica_count = self.partition.get_replica_count().unwrap_or(1);
        let get_parts = |assigned_count| {
            let ranks = self.distinct_ranks.iter().map(|&rank| self.partition.get_share(rank));
            let parts = ranks.map(|share| self.predict_rank_step(share, load, assigned_count));
            parts.max_by(compare_totals).expect("a group has a rank")
        };
        std::cmp::min_by(get_parts(0), get_parts(load.session_count / replica_count), compare_totals)
    }

    pub fn predict_read_ns(&self, byte_count: f64) -> f64 {
        self.hardware.rates.predict_ns(Work { byte_count, mac_count: 0.0 })
    }

    /// Returns the duration of a stage's matrix products, whose first weights the preceding all-reduce prefetched.
    fn predict_stage_ns(&self, work: Work) -> f64 {
        let has_all_reduce = self.partition.get_rank_count() > 1;
        let thread_count = if has_all_reduce { self.hardware.link.thread_count as f64 } else { 0.0 };
        let prefetch_share = (self.hardware.link.latency_us / PREFETCH_LATENCY_US).min(1.0);
        self.hardware.rates.predict_ns(Work {
            byte_count: (work.byte_count - prefetch_share * thread_count * PREFETCH_BYTE_COUNT).max(0.0),
            ..work
        })
    }

    /// Returns the time of one kernel call besides its weights and KV.
    fn predict_call_ns(&self, row_count: usize, output_width: usize) -> f64 {
        let thread_count = self.hardware.link.thread_count as f64;
        let serial_ns = CALL_NS + self.get_config().hidden_size as f64 * SERIAL_CHANNEL_NS;
        serial_ns + (row_count * output_width) as f64 * ACTIVATION_VALUE_NS / thread_count
    }

    /// Returns the time to read and write the part of the 64-bit sums of `row_count` rows that exceeds the L2 caches.
    fn predict_spill_ns(&self, row_count: usize) -> f64 {
        let byte_count = (row_count * self.get_config().hidden_size * size_of::<i64>()) as f64;
        let cached_byte_count = self.hardware.link.thread_count as f64 * CACHE_BYTE_COUNT;
        self.predict_read_ns(2.0 * (byte_count - cached_byte_count).max(0.0))
    }

    /// Returns whether the last product of a stage adds to the 64-bit sums. Otherwise it packs its sums from the caches,
    /// which the estimate of the reduction includes.
    fn has_stored_sums(&self, layout: BatchLayout) -> bool {
        self.partition.get_rank_count() == 1 || layout.has_row_major_sums
    }

    /// Returns the same time as `predict_call_ns` for a call that computes sums.
    fn predict_sum_call_ns(&self, row_count: usize, has_stored_sums: bool) -> f64 {
        let stored_row_count = if has_stored_sums { row_count } else { 0 };
        self.predict_call_ns(stored_row_count, self.get_config().hidden_size) + self.predict_spill_ns(stored_row_count)
    }

    /// Each replica computes all heads of `assigned_count` sessions. All other rows are split by heads.
    fn predict_rank_step(&self, share: &RankShare, load: PlannedLoad, assigned_count: usize) -> StepParts {
        let config = self.get_config();
        let mut segment_lengths = vec![1 + load.draft_count; load.session_count];
        segment_lengths.extend(Some(load.prefill_row_count).filter(|&row_count| row_count > 0));
        // The engine's own choice, with its own estimate of the collectives that computation does not hide.
        let LayoutEstimate { layout, wait_us, .. } =
            LayoutEstimate::choose_fastest(config, &self.work, &self.all_reduces, &segment_lengths);
        let (row_count, output_row_count) = (segment_lengths.iter().sum::<usize>(), load.count_decode_rows().max(1));
        let predict_spill_ns = |count| if self.has_stored_sums(layout) { self.predict_spill_ns(count) } else { 0.0 };
        let root_count = if layout.has_scattered_rows { share.rank_count } else { 1 };
        let mut parts = StepParts::default();
        for (layer_index, layer) in self.work.layers.iter().enumerate() {
            // After its last KV is stored, a row without logits is dropped.
            let is_last = layer_index + 1 == config.layer_count;
            let kept_row_count = if is_last { output_row_count } else { row_count };
            let (projection_ns, attention_ns) =
                self.predict_attention_ns(layer, share, load, assigned_count, kept_row_count, layout);
            let norm_ns = [row_count, kept_row_count].map(|count| {
                self.predict_call_ns(count.div_ceil(root_count), config.hidden_size) + predict_spill_ns(count)
            });
            parts.norm_ms += (norm_ns[0] + norm_ns[1]) / 1e6;
            parts.projection_ms += projection_ns / 1e6;
            parts.attention_ms += attention_ns / 1e6;
            parts.mlp_ms += self.predict_mlp_ns(layer, share, kept_row_count, layout) / 1e6;
            if share.rank_count > 1 {
                parts.wait_ms += match kept_row_count == row_count {
                    true => wait_us / 1e3 + 2.0 * predict_spill_ns(row_count) / 1e6,
                    false => 2.0 * self.predict_all_reduce_ns(kept_row_count) / 1e6,
                };
            }
        }
        let vocabulary_share = share.vocabulary.len() as f64 / config.vocabulary_size as f64;
        let head = self.work.output_head.scale(vocabulary_share, vocabulary_share * output_row_count as f64);
        let logit_count = (output_row_count * share.vocabulary.len()) as f64;
        let sampler_ns = logit_count * LOGIT_NS / self.hardware.link.thread_count as f64;
        parts.sampling_ms = (self.predict_stage_ns(head) + sampler_ns) / 1e6;
        if share.rank_count > 1 {
            // The broadcast of the plan and the collection of the tokens each cost about one small all-reduce.
            let compute_ms = parts.get_total_ms() - parts.wait_ms;
            let skew_share = if load.prefill_row_count > 0 { PREFILL_SKEW_SHARE } else { SKEW_SHARE };
            parts.wait_ms += skew_share * compute_ms + 2.0 * self.predict_all_reduce_ns(1) / 1e6;
        }
        parts
    }

    fn predict_all_reduce_ns(&self, row_count: usize) -> f64 {
        if self.partition.get_rank_count() == 1 {
            return 0.0;
        }
        1e3 * self.all_reduces.estimate_us(row_count * self.get_config().hidden_size)
    }

    /// Returns the durations of one layer's projections and of its attention.
    fn predict_attention_ns(
        &self,
        layer: &LayerWork,
        share: &RankShare,
        load: PlannedLoad,
        assigned_count: usize,
        kept_row_count: usize,
        layout: BatchLayout,
    ) -> (f64, f64) {
        let (config, micro_batch_count) = (self.get_config(), 1 + usize::from(layout.split_row.is_some()));
        let row_count = load.count_decode_rows() + load.prefill_row_count;
        let read_heads = if assigned_count > 0 { &share.stored_heads } else { &share.owned_heads };
        let fractions = ProjectionShare {
            read_heads: read_heads.len() as f64 / config.head_count as f64,
            computed_heads: share.owned_heads.len() as f64 / config.head_count as f64,
            kv_heads: share.kv_heads.len() as f64 / config.kv_head_count as f64,
            indexed_rows: 1.0 / share.rank_count as f64,
        };
        let projections = layer.get_projection_work(fractions, row_count, kept_row_count);
        let qkv_width = (share.owned_heads.len() + 2 * share.kv_heads.len()) * config.head_size;
        let projection_ns = self.predict_stage_ns(projections.scale(micro_batch_count as f64, 1.0))
            + self.predict_call_ns(row_count, qkv_width)
            + self.predict_sum_call_ns(kept_row_count, self.has_stored_sums(layout))
            + layer.extra_call_count * CALL_NS;

        let replica_count = self.partition.get_replica_count().unwrap_or(1);
        let read_session_count = (load.session_count - (replica_count - 1) * assigned_count) as f64;
        let (decode_row_count, prefill_row_count) =
            (load.count_decode_rows() as f64, (kept_row_count - load.count_decode_rows()) as f64);
        let (context_length, prefill_length) =
            (load.context_length as f64, (load.prefill_position + load.prefill_row_count / 2) as f64);
        // Returns the duration if each row does `token_work` for each of at most `limit` tokens of its context.
        let predict_tokens_ns = |token_work: Work, limit: f64| {
            let (decode_length, attended_length) = (context_length.min(limit), prefill_length.min(limit));
            let prefill_read_length = (prefill_row_count * attended_length).min(prefill_length);
            self.hardware
                .rates
                .predict_ns(token_work.scale(read_session_count * decode_length, decode_row_count * decode_length))
                + self
                    .hardware
                    .rates
                    .predict_ns(token_work.scale(prefill_read_length, prefill_row_count * attended_length))
        };
        let token_work =
            layer.attention.scale(fractions.kv_heads, ATTENTION_ARITHMETIC_RATIO * fractions.computed_heads);
        let limit = layer.attended_token_limit;
        let mut attention_ns = predict_tokens_ns(token_work, limit) + self.predict_call_ns(row_count, qkv_width);
        if layer.indexing.mac_count > 0.0 && context_length.max(prefill_length) > limit {
            let busiest_share = (kept_row_count as f64 * fractions.indexed_rows).ceil() / kept_row_count as f64;
            attention_ns += predict_tokens_ns(layer.indexing.scale(busiest_share, busiest_share), f64::INFINITY);
            attention_ns += self.predict_all_reduce_ns(kept_row_count.div_ceil(4));
        }
        (projection_ns, attention_ns)
    }

    fn predict_mlp_ns(&self, layer: &LayerWork, share: &RankShare, row_count: usize, layout: BatchLayout) -> f64 {
        let micro_batch_count = if layout.split_row.is_some() { row_count.min(2) } else { 1 };
        let has_shared_expert = layer.dense.is_some() && layer.experts.is_some();
        let has_stored_sums = self.has_stored_sums(layout) || layout.has_joint_experts || has_shared_expert;
        let (mut work, mut call_ns) = (Work::default(), self.predict_sum_call_ns(row_count, has_stored_sums));
        let mut add_mlp = |mlp: MlpWork, read_count: f64, product_count: usize| {
            let channel_count = share.get_ffn_channels(mlp.channel_count).len();
            let fraction = channel_count as f64 / mlp.channel_count as f64;
            work = work + mlp.matrices.scale(fraction * read_count, fraction * product_count as f64);
            call_ns += self.predict_call_ns(product_count, channel_count);
        };
        if let Some(dense) = layer.dense {
            add_mlp(dense, micro_batch_count as f64, row_count);
        }
        if let (Some(ExpertWork { router, expert, active_count }), Some(routing)) = (layer.experts, &self.routing) {
            let read_count = if layout.has_joint_experts { 1 } else { micro_batch_count };
            let selected_count = routing.count_selected_experts(row_count / read_count);
            add_mlp(expert, read_count as f64 * selected_count, row_count * active_count);
            let routed_count = if layout.has_scattered_rows { row_count.div_ceil(share.rank_count) } else { row_count };
            call_ns += self.hardware.rates.predict_ns(router.scale(micro_batch_count as f64, routed_count as f64));
        }
        self.predict_stage_ns(work) + call_ns
    }
}

fn compare_totals(left: &StepParts, right: &StepParts) -> std::cmp::Ordering {
    left.get_total_ms().total_cmp(&right.get_total_ms())
}
