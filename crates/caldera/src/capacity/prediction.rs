//! Memory, first-token time, recovery time and capacity, derived from the step time.

use anyhow::{Context, Result};
use caldera_checkpoint::Checkpoint;
use caldera_cluster::ByteSize;
use caldera_collective::Topology;
use caldera_engine::{
    DecodeLoad, MAX_SHORT_PROMPT_TOKEN_COUNT, SchedulerOptions, predict_free_prefill_ns, predict_kv_repair_ns,
};
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::Numerics;
use caldera_node::{MemoryDemand, NodePlan};
use serde::Serialize;

use super::hardware::Hardware;
use super::step::{PlannedLoad, StepModel, StepParts};

/// The new tokens of a request whose document is cached.
const TURN_TOKEN_COUNT: usize = 64;
/// Starting a node process, connecting it and forming the group, without loading weights.
const RESTART_S: f64 = 0.3;
/// One thread copies the decrypted KV pages into the cache, and takes its page faults.
const KV_LOAD_GB_PER_S: f64 = 1.0;
/// Longer chains are rarely accepted whole.
const MAX_DRAFT_COUNT: usize = 8;
/// The capacity table has a row for each session count up to this one, or up to twice the target's.
const MIN_CAPACITY_ROW_COUNT: usize = 32;

/// The load that the group should serve.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Target {
    pub session_count: usize,
    /// The mean over the sessions, which share no prefix.
    pub context_length: usize,
    pub tokens_per_s: f64,
    /// As in `GeneratedShape`.
    pub routing_skew: f32,
    pub drafting: Option<Drafting>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Drafting {
    /// The probability that a draft is accepted if all before it were.
    pub acceptance: f64,
    /// The weights that one pass of the drafter reads. Every machine holds them, and drafts for its share of the sessions.
    pub weight_byte_count: u64,
}

/// A decode step with the number of drafts that gives the highest rate.
#[derive(Debug, Serialize)]
pub struct DecodeStep {
    pub step: StepParts,
    pub draft_ms: f64,
    /// Includes `draft_ms`.
    pub step_ms: f64,
    pub draft_count: usize,
    pub tokens_per_step: f64,
}

impl DecodeStep {
    pub fn get_tokens_per_s(&self) -> f64 {
        1e3 * self.tokens_per_step / self.step_ms
    }
}

#[derive(Debug, Serialize)]
pub struct RankMemory {
    pub weight_byte_count: u64,
    /// 0 if the memory is too small for them.
    pub standby_byte_count: u64,
    /// Whether those include the weights that subgroups need. `None` if the group cannot form any.
    pub has_mirror_copies: Option<bool>,
    pub buffer_byte_count: u64,
    pub kv_token_byte_count: u64,
    /// The KV of the target.
    pub kv_byte_count: u64,
    /// The default size of the KV cache.
    pub kv_capacity_byte_count: u64,
}

#[derive(Debug, Serialize)]
pub struct FirstTokenTimes {
    pub turn_token_count: usize,
    pub cached_idle_s: f64,
    /// `busy` means that the other sessions of the target decode meanwhile.
    pub cached_busy_s: f64,
    pub uncached_idle_s: f64,
    pub uncached_busy_s: f64,
}

#[derive(Debug, Serialize)]
pub struct RecoveryTimes {
    /// Restarting a node and loading its weights.
    pub restart_s: f64,
    /// Whether every KV head has a second copy, so that streams do not wait for one rank's KV.
    pub has_kv_replicas: bool,
    /// From the crash of one node process until every session continues.
    pub one_rank_s: f64,
    /// With the KV read from disk.
    pub all_ranks_s: f64,
    /// The same if the disks hold no KV.
    pub recompute_s: f64,
    /// After a restart, while the group serves: reading the standby copies from their cache, and receiving the KV of the
    /// running sessions from replicas. A failover may need both. Each is 0 without such copies.
    pub standby_load_s: f64,
    pub kv_repair_s: f64,
}

/// What keeps the contexts from being longer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    StepTime,
    KvMemory,
    ModelContext,
}

#[derive(Debug, Serialize)]
pub struct Capacity {
    pub session_count: usize,
    /// The longest context that holds the target's rate, in whole KV pages, or 0.
    pub max_context_length: usize,
    pub limit: Limit,
    pub short_context_tokens_per_s: f64,
    pub target_context_tokens_per_s: f64,
}

#[derive(Debug, Serialize)]
pub struct Prediction {
    pub target: Target,
    pub hardware: Hardware,
    pub memory: Vec<RankMemory>,
    #[serde(flatten)]
    pub decode: DecodeStep,
    pub first_token: FirstTokenTimes,
    pub recovery: RecoveryTimes,
    /// Entry `i` is for `i + 1` sessions.
    pub capacity: Vec<Capacity>,
    /// How many such groups hold the target's sessions at its rate. `None` if a group cannot hold one of them.
    pub group_count: Option<usize>,
}

pub struct Planner<'a> {
    steps: StepModel<'a>,
    target: Target,
}

/// Returns the greatest value in `low..=high` that `is_allowed`, or `low`. Allowed values precede the others.
fn find_greatest(mut low: usize, mut high: usize, is_allowed: impl Fn(usize) -> bool) -> usize {
    while low < high {
        let middle = (low + high).div_ceil(2);
        if is_allowed(middle) { low = middle } else { high = middle - 1 }
    }
    low
}

impl<'a> Planner<'a> {
    pub fn new(
        checkpoint: &'a Checkpoint,
        numerics: Numerics,
        topology: &Topology,
        hardware: Hardware,
        target: Target,
    ) -> Result<Self> {
        Ok(Self { steps: StepModel::new(checkpoint, numerics, topology, hardware, target.routing_skew)?, target })
    }

    /// Returns an error if the weights of a rank do not fit in its memory.
    pub fn predict(&self) -> Result<Prediction> {
        let Target { session_count, context_length, .. } = self.target;
        let ranks = 0..self.steps.partition.get_rank_count();
        let memory = ranks.map(|rank| self.predict_memory(rank)).collect::<Result<Vec<_>>>()?;
        let decode = self.predict_decode(session_count, context_length);
        let turn_position = context_length.saturating_sub(TURN_TOKEN_COUNT);
        let first_token = FirstTokenTimes {
            turn_token_count: context_length - turn_position,
            cached_idle_s: self.predict_prefill_s(0, turn_position, context_length),
            cached_busy_s: self.predict_prefill_s(session_count - 1, turn_position, context_length),
            uncached_idle_s: self.predict_prefill_s(0, 0, context_length),
            uncached_busy_s: self.predict_prefill_s(session_count - 1, 0, context_length),
        };
        let recovery = self.predict_recovery(&memory, first_token.uncached_idle_s);
        let session_counts = 1..=MIN_CAPACITY_ROW_COUNT.max(2 * session_count);
        let capacity = Vec::from_iter(session_counts.map(|count| self.predict_capacity(&memory, count)));
        let holding_count = capacity.iter().take_while(|row| row.max_context_length >= context_length).count();
        Ok(Prediction {
            target: self.target,
            hardware: self.steps.hardware,
            memory,
            decode,
            first_token,
            recovery,
            capacity,
            group_count: (holding_count > 0).then(|| session_count.div_ceil(holding_count)),
        })
    }

    /// Returns the rate of each session of the target.
    pub(super) fn predict_tokens_per_s(&self) -> f64 {
        self.predict_decode(self.target.session_count, self.target.context_length).get_tokens_per_s()
    }

    fn predict_decode(&self, session_count: usize, context_length: usize) -> DecodeStep {
        let Drafting { acceptance, weight_byte_count } =
            self.target.drafting.unwrap_or(Drafting { acceptance: 0.0, weight_byte_count: 0 });
        let predict_with_drafts = |draft_count: usize| {
            let step = self.steps.predict_step(PlannedLoad {
                session_count,
                context_length,
                draft_count,
                ..PlannedLoad::default()
            });
            let draft_ms = draft_count as f64 * self.steps.predict_read_ns(weight_byte_count as f64) / 1e6;
            let tokens_per_step = (0..=draft_count).map(|index| libm::pow(acceptance, index as f64)).sum();
            DecodeStep { step, draft_ms, step_ms: step.get_total_ms() + draft_ms, draft_count, tokens_per_step }
        };
        let steps = (0..=if acceptance > 0.0 { MAX_DRAFT_COUNT } else { 0 }).map(predict_with_drafts);
        steps
            .max_by(|left, right| left.get_tokens_per_s().total_cmp(&right.get_tokens_per_s()))
            .expect("0 is a draft count")
    }

    pub(super) fn predict_memory(&self, rank: usize) -> Result<RankMemory> {
        let buffer_byte_count = NodePlan::predict_buffer_byte_count(self.steps.get_config())
            + self.target.drafting.map_or(0, |drafting| drafting.weight_byte_count as usize);
        let token_count = self.target.session_count * self.target.context_length.next_multiple_of(PAGE_TOKEN_COUNT);
        let demand = MemoryDemand {
            pairing: self.steps.pairing,
            needs_mirror_copies: false,
            checkpoint: self.steps.checkpoint,
            work_shares: &vec![1; self.steps.partition.get_rank_count()],
            rank,
            kv_type: self.steps.numerics.kv_type,
            other_byte_count: buffer_byte_count,
            has_draft_tokenizer: false,
            has_kv_disk: true,
            kv_memory: None,
            available_memory: ByteSize(self.steps.hardware.memory_byte_count),
            sharing_node_count: 1,
            peak_token_count: NodePlan::count_peak_tokens(self.steps.get_config(), self.target.session_count),
            standby_copies: None,
            max_missing_count: 0,
        };
        let plan = demand.plan_memory().with_context(|| format!("the model does not fit on rank {rank}"))?;
        Ok(RankMemory {
            weight_byte_count: plan.weight_byte_count as u64,
            standby_byte_count: plan.standby_byte_count as u64,
            has_mirror_copies: self.steps.pairing.map(|_| plan.has_mirror_copies()),
            buffer_byte_count: (buffer_byte_count + plan.latent_byte_count + plan.queue_byte_count) as u64,
            kv_token_byte_count: plan.kv_token_byte_count as u64,
            kv_byte_count: (token_count * plan.kv_token_byte_count) as u64,
            kv_capacity_byte_count: plan.kv_byte_count as u64,
        })
    }

    fn predict_step_ms(&self, load: PlannedLoad) -> f64 {
        self.steps.predict_step(load).get_total_ms()
    }

    /// Returns the time to compute positions `start..end` of one prompt while `session_count` sessions decode.
    fn predict_prefill_s(&self, session_count: usize, start: usize, end: usize) -> f64 {
        let options = SchedulerOptions { min_tokens_per_s: self.target.tokens_per_s, ..SchedulerOptions::default() };
        let predict_chunk_ms = |prefill_position: usize| {
            let prefill_row_count = options.max_prefill_row_count.min(end - prefill_position);
            self.predict_step_ms(PlannedLoad { prefill_row_count, prefill_position, ..PlannedLoad::default() })
        };
        let prefill_ms: f64 = (start..end).step_by(options.max_prefill_row_count).map(predict_chunk_ms).sum();
        if session_count == 0 {
            return prefill_ms / 1e3;
        }
        let DecodeStep { step_ms: decode_ms, tokens_per_step, .. } =
            self.predict_decode(session_count, self.target.context_length);
        let decode = DecodeLoad { sequence_count: session_count, step_ns: 1e6 * decode_ms, tokens_per_step };
        let layer_count = self.steps.get_config().layer_count;
        let (burst_ns, free_ns) = if end - start <= MAX_SHORT_PROMPT_TOKEN_COUNT {
            (decode.get_max_burst_ns(), 0.0)
        } else {
            let row_ns = 1e6 * predict_chunk_ms(0) / (options.max_prefill_row_count.min(end) * layer_count) as f64;
            let latency_ns =
                if self.steps.partition.get_rank_count() > 1 { 1e3 * self.steps.hardware.link.latency_us } else { 0.0 };
            (0.0, predict_free_prefill_ns(latency_ns, layer_count, row_ns))
        };
        let step_count = (1e6 * prefill_ms / (burst_ns + free_ns + options.get_prefill_time_ns(&decode, 1.0))).ceil();
        (prefill_ms + step_count * (decode_ms - free_ns / 1e6)) / 1e3
    }

    fn predict_recovery(&self, memory: &[RankMemory], context_prefill_s: f64) -> RecoveryTimes {
        let (Target { session_count, context_length, .. }, hardware) = (self.target, &self.steps.hardware);
        let find_max_gb =
            |get_size: fn(&RankMemory) -> u64| memory.iter().map(get_size).max().unwrap_or(0) as f64 / 1e9;
        let restart_s = RESTART_S + find_max_gb(|rank| rank.weight_byte_count) / hardware.disk_gb_per_s;
        let mut kv_heads = 0..self.steps.get_config().kv_head_count;
        let has_kv_replicas = memory.iter().all(|rank| rank.standby_byte_count > 0)
            || kv_heads.all(|kv_head| self.steps.partition.get_kv_holders(kv_head).len() > 1);
        // Only full pages survive, so each session recomputes half a page on average.
        let partial_page_s =
            self.predict_prefill_s(0, context_length, context_length + session_count * PAGE_TOKEN_COUNT / 2);
        let load_s = find_max_gb(|rank| rank.kv_byte_count) / hardware.disk_gb_per_s.min(KV_LOAD_GB_PER_S);
        let all_ranks_s = restart_s + load_s + partial_page_s;
        let recompute_s = restart_s + session_count as f64 * context_prefill_s;
        let one_rank_s = if has_kv_replicas { restart_s + partial_page_s } else { all_ranks_s };
        let standby_load_s = find_max_gb(|rank| rank.standby_byte_count) / hardware.disk_gb_per_s;
        let step_ns = 1e6 * self.predict_decode(session_count, context_length).step_ms;
        let repaired_gb = if has_kv_replicas { find_max_gb(|rank| rank.kv_byte_count) } else { 0.0 };
        let kv_repair_s = predict_kv_repair_ns(1e9 * repaired_gb, hardware.link.gbps, step_ns) / 1e9;
        RecoveryTimes { restart_s, has_kv_replicas, one_rank_s, all_ranks_s, recompute_s, standby_load_s, kv_repair_s }
    }

    fn predict_capacity(&self, memory: &[RankMemory], session_count: usize) -> Capacity {
        let count_kv_tokens =
            |memory: &RankMemory| memory.kv_capacity_byte_count.checked_div(memory.kv_token_byte_count);
        let kv_token_count = memory.iter().filter_map(count_kv_tokens).min().expect("a rank stores KV") as usize;
        let memory_page_count = kv_token_count / PAGE_TOKEN_COUNT / session_count;
        let model_context_length = self.steps.get_config().context_length;
        let model_page_count = model_context_length.div_ceil(PAGE_TOKEN_COUNT);
        let get_rate = |context_length| self.predict_decode(session_count, context_length).get_tokens_per_s();
        let page_count = find_greatest(0, memory_page_count.min(model_page_count), |page_count| {
            get_rate(page_count * PAGE_TOKEN_COUNT) >= self.target.tokens_per_s
        });
        let limit = match page_count {
            _ if page_count == model_page_count => Limit::ModelContext,
            _ if page_count == memory_page_count => Limit::KvMemory,
            _ => Limit::StepTime,
        };
        Capacity {
            session_count,
            max_context_length: model_context_length.min(page_count * PAGE_TOKEN_COUNT),
            limit,
            short_context_tokens_per_s: get_rate(PAGE_TOKEN_COUNT),
            target_context_tokens_per_s: get_rate(self.target.context_length),
        }
    }
}
