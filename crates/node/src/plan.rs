//! Resolves a node's settings against its model and its machine, before any weight is read.

mod subgroups;
mod threads;

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use caldera_checkpoint::{Checkpoint, ModelConfig};
use caldera_cluster::ClusterConfig;
use caldera_cluster::resources::get_available_memory;
use caldera_cluster::{Settings, SubgroupCount};
use caldera_engine::{DraftModelOptions, ImageEncoder, MAX_STEP_ROW_COUNT, Numerics, RankOptions, SchedulerOptions};
use caldera_kernels::{Kernels, KvType};
use caldera_model::{Partition, RankWeights};
use caldera_system::{CpuTopology, WaitPolicy};
use caldera_text::TextModel;

use self::subgroups::plan_pairing;
pub(crate) use self::subgroups::select_pairing;
use self::threads::plan_threads;
use crate::draft_plan::plan_draft_model;
use crate::memory_check::{MemoryCheck, ProcessMemory};
use crate::memory_plan::{MemoryDemand, MemoryPlan};
use crate::models::{ModelEntries, NodeModels};

/// The memory besides weights and KV: the program, the tokenizer and link buffers, and the activations of the largest
/// step and of a prefill chunk. Both are fitted to measured peaks; see journal/node-memory.md.
const FIXED_BUFFER_BYTE_COUNT: usize = 92 << 20;
const BUFFER_BYTE_COUNT_PER_HIDDEN_CHANNEL: usize = 44 << 10;
/// A model with experts has larger chunks.
const EXPERT_BUFFER_BYTE_COUNT_PER_HIDDEN_CHANNEL: usize = 55 << 10;
/// The longest context that counts for the KV of the peak.
const PEAK_CONTEXT_LENGTH: usize = 1 << 16;

#[derive(Clone)]
pub struct NodePlan {
    pub settings: Settings,
    pub models: NodeModels,
    /// `models.model`.
    pub checkpoint: Arc<Checkpoint>,
    pub rank_options: RankOptions,
    pub weight_byte_count: usize,
    pub standby_byte_count: usize,
    pub buffer_byte_count: usize,
    /// For the KV pages on their way to and from the disk.
    pub queue_byte_count: usize,
    /// The draft model or MTP layer, with its KV.
    pub draft_byte_count: usize,
    /// See `MemoryPlan::request_byte_count`.
    pub request_byte_count: usize,
    memory_check: Option<MemoryCheck>,
    /// The default of `memory_limit`: what was available before this process loaded any weight.
    default_memory_limit: ByteSize,
}

impl NodePlan {
    /// Reads the whole model, unless `cache_directory` has its hashes. Slices come from a node that has done so.
    pub fn verify_model_sha256(&self, cache_directory: Option<&std::path::Path>) -> Result<()> {
        let Some(expected_hashes) = self.settings.model_sha256.as_ref().filter(|_| self.checkpoint.has_files()) else {
            return Ok(());
        };
        self.checkpoint
            .verify_sha256(expected_hashes, cache_directory)
            .map_err(|error| anyhow!("model_sha256: {error}"))
    }

    pub fn load_text_model(&self) -> Result<TextModel> {
        load_text_model(&self.settings, &self.checkpoint)
    }

    /// Returns a warning if even the smallest steps leave little memory for requests.
    pub fn describe_memory_shortage(&self) -> Option<String> {
        let MemoryCheck { predicted_peak, available_memory, .. } = self.memory_check?;
        (predicted_peak > available_memory).then(|| {
            format!(
                "this rank has only {} for unfinished requests, because {available_memory} are available instead of {predicted_peak}",
ByteSize(self.request_byte_count as u64)
            )
        })
    }

    /// Reads only the model's headers. Returns an error if the model cannot be split or does not fit in memory.
    pub fn new(config: &ClusterConfig, rank: usize) -> Result<Self> {
        let models = ModelEntries::new(config, rank)?.open_files()?.context("the model is not on this machine")?;
        Self::with_models(config, rank, models)
    }

    pub fn with_models(config: &ClusterConfig, rank: usize, models: NodeModels) -> Result<Self> {
        Self::with_memory_planner(config, rank, models, ByteSize(get_available_memory()), |demand, _| {
            demand.plan_memory()
        })
    }

    /// Returns the plan of this running node for another configuration.
    pub(crate) fn plan_again(&self, config: &ClusterConfig, rank: usize) -> Result<Self> {
        Self::with_memory_planner(config, rank, self.models.clone(), self.default_memory_limit, |demand, _| {
            demand.plan_memory()
        })
    }

    /// Returns the tokens that the KV memory of any `rank` holds, or `None` if that rank cannot load. Without a
    /// `memory_limit`, it assumes the memory of this machine.
    pub(crate) fn predict_kv_token_capacity(&self, config: &ClusterConfig, rank: usize) -> Option<usize> {
        let mut capacity = None;
        // The rest of the plan can fail, since it has the cores and kernels of another machine.
        let _ = Self::with_memory_planner(config, rank, self.models.clone(), self.default_memory_limit, |demand, _| {
            let memory = demand.plan_memory()?;
            capacity = Some(memory.kv_token_capacity);
            Ok(memory)
        });
        capacity
    }

    /// Like `with_models`, but if a predicted peak does not fit, it builds and returns the tokenizer, and plans with the measured
    /// memory of this process. The tokenizer's peak then precedes the weights. It uses the thread that checked the draft
    /// model, since another thread's allocator arena would not reuse the memory that the check has freed.
    pub fn with_measurement(
        config: &ClusterConfig,
        rank: usize,
        models: NodeModels,
    ) -> Result<(Self, Option<TextModel>)> {
        let mut text_model = None;
        let plan =
            Self::with_memory_planner(config, rank, models, ByteSize(get_available_memory()), |demand, settings| {
                let memory = demand.plan_memory()?;
                if memory.check.is_none() {
                    return Ok(memory);
                }
                text_model = Some(load_text_model(settings, demand.checkpoint)?);
                ProcessMemory::measure_process()
                    .map_or(Ok(memory), |measurement| demand.plan_measured_memory(measurement))
            })?;
        Ok((plan, text_model))
    }

    fn with_memory_planner(
        config: &ClusterConfig,
        rank: usize,
        models: NodeModels,
        default_memory_limit: ByteSize,
        plan_memory: impl FnOnce(&MemoryDemand, &Settings) -> Result<MemoryPlan>,
    ) -> Result<Self> {
        let (mut settings, work_shares) = (config.get_settings(rank), config.list_work_shares());
        let checkpoint = Arc::clone(&models.model);
        let partition = Partition::with_work_shares(checkpoint.get_config(), &work_shares, Default::default())?;
        let weight_byte_count = RankWeights::predict_byte_count(&checkpoint, partition.get_share(rank));
        let available_memory = settings.memory_limit.unwrap_or(default_memory_limit);
        let buffer_byte_count = Self::predict_buffer_byte_count(checkpoint.get_config());
        let defaults = SchedulerOptions::default();
        let choice_policy = settings.step_choices.as_deref().map_or(Ok(defaults.choice_policy), str::parse);
        let choice_policy = choice_policy.map_err(|error| anyhow!("step_choices: {error}"))?;
        let needs_mirror_copies = settings.subgroups == Some(SubgroupCount::Two);
        let mut scheduler = SchedulerOptions {
            choice_policy: if needs_mirror_copies { choice_policy.force_subgroups() } else { choice_policy },
            peak_session_count: settings.peak_sessions.unwrap_or(defaults.peak_session_count),
            min_tokens_per_s: settings.min_tokens_per_s.unwrap_or(defaults.min_tokens_per_s),
            queue_limit: settings.queue_limit.unwrap_or(defaults.queue_limit),
            max_prefill_row_count: settings.max_prefill_tokens.unwrap_or(defaults.max_prefill_row_count),
            is_speculation_enabled: settings.speculation.unwrap_or(defaults.is_speculation_enabled),
            is_step_retry_enabled: settings.step_retry.unwrap_or(defaults.is_step_retry_enabled),
            ..defaults
        };
        let is_local = config.nodes[rank].control.ip().is_loopback();
        let pool = plan_threads(&mut settings, CpuTopology::detect(), is_local)?;
        let encoder_byte_count = checkpoint
            .get_image_encoder()
            .map_or(0, |model| ImageEncoder::predict_byte_count(model, 1, pool.thread_count));
        let used_byte_count = weight_byte_count
            + buffer_byte_count
            + encoder_byte_count
            + settings.kv_memory.unwrap_or_default().0 as usize;
        let spare_byte_count = (available_memory.0 as usize).saturating_sub(used_byte_count);
        let draft_model = plan_draft_model(&settings, &models, &scheduler, work_shares.len(), spare_byte_count)?;
        let draft_byte_count = draft_model.as_ref().map_or(Ok(0), DraftModelOptions::predict_byte_count)?;
        let precision = settings.precision.as_deref().map(str::parse).transpose()?;
        let kv_type = settings.kv_type.as_deref().map(str::parse::<KvType>).transpose();
        let numerics =
            Numerics::resolve(&checkpoint, precision, kv_type.map_err(|error| anyhow!("kv_type: {error}"))?)?;
        let demand = MemoryDemand {
            checkpoint: &checkpoint,
            work_shares: &work_shares,
            rank,
            kv_type: numerics.kv_type,
            other_byte_count: buffer_byte_count + draft_byte_count + encoder_byte_count,
            has_draft_tokenizer: draft_model.is_some() && settings.draft_model.is_some(),
            has_kv_disk: settings.kv_disk != Some(ByteSize(0)),
            kv_memory: settings.kv_memory,
            available_memory,
            sharing_node_count: if is_local && settings.memory_limit.is_none() { work_shares.len() } else { 1 },
            peak_token_count: Self::count_peak_tokens(checkpoint.get_config(), scheduler.peak_session_count),
            standby_copies: settings.standby_copies.or((settings.max_missing_nodes > Some(0)).then_some(true)),
            max_missing_count: config.get_max_missing_count(),
            pairing: plan_pairing(config, checkpoint.get_config())?,
            needs_mirror_copies,
        };
        let memory = plan_memory(&demand, &settings)?;
        ensure!(
            !needs_mirror_copies || memory.has_mirror_copies(),
            "subgroups = 2 needs standby copies, and memory for the weights of a mirror beside them; set it to \"auto\" or 1"
        );
        scheduler.max_step_row_count = memory.max_step_row_count;

        if is_local && pool.wait_policy == WaitPolicy::Park {
            // The nodes share cores, so every one of them stalls.
            scheduler.stall_limits = None;
        }
        let rank_options = RankOptions {
            rank,
            work_shares,
            kernels: settings.kernels.as_deref().map(Kernels::from_name).transpose()?.unwrap_or_else(Kernels::detect),
            pool,
            thread_stall_share: settings.thread_stall_percent.unwrap_or(0.0) / 100.0,
            numerics,
            has_standby_copies: memory.has_standby_copies,
            max_missing_count: config.get_max_missing_count(),
            mirroring: memory.mirroring,
            kv_memory_byte_count: memory.kv_byte_count,
            cache_directory: settings.cache_directory.clone().filter(|_| !checkpoint.is_generated()),
            scheduler,
            draft_model,
        };
        let MemoryPlan { weight_byte_count, standby_byte_count, .. } = memory;
        Ok(Self {
            settings,
            models,
            checkpoint,
            rank_options,
            weight_byte_count,
            standby_byte_count,
            buffer_byte_count: buffer_byte_count + memory.latent_byte_count,
            queue_byte_count: memory.queue_byte_count,
            draft_byte_count,
            request_byte_count: memory.request_byte_count,
            memory_check: memory.check,
            default_memory_limit,
        })
    }

    /// Returns the memory that a node needs besides weights and KV.
    pub fn predict_buffer_byte_count(config: &ModelConfig) -> usize {
        let channel_byte_count = match config.experts {
            Some(_) => EXPERT_BUFFER_BYTE_COUNT_PER_HIDDEN_CHANNEL,
            None => BUFFER_BYTE_COUNT_PER_HIDDEN_CHANNEL,
        };
        FIXED_BUFFER_BYTE_COUNT + config.hidden_size * channel_byte_count
    }

    /// Returns the KV tokens that standby copies must leave room for, unless a setting asks for them.
    pub fn count_peak_tokens(config: &ModelConfig, peak_session_count: usize) -> usize {
        peak_session_count * config.context_length.min(PEAK_CONTEXT_LENGTH)
    }

    pub fn describe(&self) -> String {
        let RankOptions { rank, work_shares, kernels, pool, numerics, kv_memory_byte_count, .. } = &self.rank_options;
        let rank_count = work_shares.len();
        let drafter = self.rank_options.draft_model.as_ref().map_or_else(String::new, |draft| {
            format!(", {} to draft with {}", ByteSize(self.draft_byte_count as u64), draft.checkpoint.get_name())
        });
        let standby = match (self.rank_options.has_standby_copies, self.settings.standby_copies) {
            _ if rank_count == 1 => String::new(),
            (true, _) => {
                let mirror = match self.rank_options.mirroring {
                    Some(mirroring) if mirroring.nodes.is_empty() => ", too little memory for subgroups",
                    Some(_) => " with those for subgroups",
                    None => "",
                };
                format!(", {} of standby copies{mirror}", ByteSize(self.standby_byte_count as u64))
            }
            (false, Some(false)) => ", no standby copies".to_owned(),
            (false, _) => ", too little memory for standby copies".to_owned(),
        };
        let row_limit = match self.rank_options.scheduler.max_step_row_count {
            MAX_STEP_ROW_COUNT => String::new(),
            row_count => format!(", memory for steps of only {row_count} of {MAX_STEP_ROW_COUNT} rows"),
        };
        format!(
            "rank {rank} of {rank_count}: {} of weights, about {} of buffers, up to {} of KV and {} of disk queues, \
             {} threads, {} kernels, {} precision, KV type {}{drafter}{standby}{row_limit}",
            ByteSize(self.weight_byte_count as u64),
            ByteSize(self.buffer_byte_count as u64),
            ByteSize(*kv_memory_byte_count as u64),
            ByteSize(self.queue_byte_count as u64),
            pool.thread_count,
            kernels.get_name(),
            numerics.precision,
            numerics.kv_type
        )
    }
}

fn load_text_model(settings: &Settings, checkpoint: &Checkpoint) -> Result<TextModel> {
    Ok(TextModel::load(checkpoint, settings.get_text_options().map_err(anyhow::Error::msg)?)?)
}
