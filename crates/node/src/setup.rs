//! What a node computes with under one configuration, and how it prepares for the next one while it serves.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use caldera_cluster::configuration::check_online_change;
use caldera_cluster::resources::{get_available_memory, get_default_kv_disk};
use caldera_cluster::{ClusterConfig, Settings};
use caldera_engine::{KvDiskOptions, MAX_HEADROOM_BYTE_COUNT, RankOptions, SchedulerOptions, compute_fingerprint};
use caldera_requests::RequestOptions;
use caldera_text::{RENDERING_VERSION, TextModel};

use crate::DEFAULT_MAX_OUTPUT_TOKEN_COUNT;
use crate::memory_check::ProcessMemory;
use crate::plan::NodePlan;

/// Eight times what the request store needs to accept requests, so that KV pages give way well before it refuses one.
const KV_DISK_MIN_FREE_BYTE_COUNT: u64 = 2 << 30;

#[derive(Clone)]
pub struct Setup {
    pub config: ClusterConfig,
    pub plan: Arc<NodePlan>,
    pub text_model: Arc<TextModel>,
    pub content_hash: [u8; 32],
}

/// Returns the settings of `rank` that determine its weights, threads and buffers, apart from those in `NodePlan`.
fn select_load_settings(config: &ClusterConfig, rank: usize) -> Settings {
    Settings {
        time_zone: None,
        template_date: None,
        sampling: None,
        certificate_directory: None,
        kv_disk: None,
        link_latency_us: None,
        link_jitter_us: None,
        link_gbps: None,
        peak_sessions: None,
        min_tokens_per_s: None,
        queue_limit: None,
        max_missing_nodes: Some(config.get_max_missing_count().max(1)),
        step_choices: None,
        step_retry: None,
        request_retention_s: None,
        outage_grace_s: None,
        ..config.get_settings(rank)
    }
}

impl Setup {
    pub fn get_rank(&self) -> usize {
        self.plan.rank_options.rank
    }

    /// Returns the (name, value) pairs that must be equal on all nodes.
    pub fn list_identity(&self) -> Vec<(String, String)> {
        let (text_model, numerics) = (&self.text_model, self.plan.rank_options.numerics);
        let format_hash = |hash: [u8; 32]| blake3::Hash::from_bytes(hash).to_hex()[..32].to_owned();
        // The server validates this setting.
        let max_output_token_count = self.config.api.get("max_output_tokens").and_then(toml::Value::as_integer);
        let identity = [
            ("numerics version", numerics.precision.describe_version()),
            ("KV type", numerics.kv_type.to_string()),
            ("model hash", format_hash(self.content_hash)),
            ("tokenizer hash", format_hash(text_model.get_fingerprint())),
            ("hash of the merges and tokenizer rules", format_hash(text_model.get_encoding_hash())),
            ("hash of the chat template, time_zone and template_date", format_hash(text_model.get_template_hash())),
            ("default sampling", text_model.get_sampling_defaults().to_string()),
            ("rendering version", RENDERING_VERSION.to_string()),
            ("max_output_tokens", max_output_token_count.unwrap_or(DEFAULT_MAX_OUTPUT_TOKEN_COUNT.into()).to_string()),
        ];
        identity.map(|(name, value)| (name.to_owned(), value)).into()
    }

    pub fn get_fingerprint(&self) -> [u8; 32] {
        compute_fingerprint(&self.content_hash, self.plan.rank_options.numerics)
    }

    pub fn get_request_options(&self) -> RequestOptions {
        let (settings, defaults) = (&self.plan.settings, RequestOptions::default());
        RequestOptions {
            retention: settings.get_request_retention(),
            grace_period: settings.outage_grace_s.map_or(defaults.grace_period, Duration::from_secs),
            ..defaults
        }
    }

    pub fn get_kv_disk_options(&self) -> Result<KvDiskOptions> {
        let data_directory = self.config.get_data_directory(self.get_rank());
        Ok(KvDiskOptions {
            capacity_byte_count: self
                .plan
                .settings
                .kv_disk
                .map_or_else(|| get_default_kv_disk(&data_directory), |size| Ok(size.0))?,
            data_directory,
            fingerprint: self.get_fingerprint(),
            min_free_byte_count: KV_DISK_MIN_FREE_BYTE_COUNT,
            queue_byte_count: self.plan.queue_byte_count,
        })
    }

    /// Returns the setup for `config`, and whether it needs a new rank beside the current one. It blocks.
    pub fn plan_successor(&self, config: ClusterConfig) -> Result<(Self, bool)> {
        check_online_change(&self.config, &config, self.get_rank())?;
        let rank = config.get_rank(&self.config.nodes[self.get_rank()].name)?;
        let mut plan = self.plan.plan_again(&config, rank)?;
        let describe_share = |options: &RankOptions| {
            (options.rank, options.work_shares.clone(), options.has_standby_copies, options.mirroring)
        };
        let count_draft_contexts =
            |plan: &NodePlan| plan.rank_options.draft_model.as_ref().map(|draft| draft.context_count);
        let needs_new_rank = select_load_settings(&config, rank) != select_load_settings(&self.config, self.get_rank())
            || describe_share(&plan.rank_options) != describe_share(&self.plan.rank_options)
            || count_draft_contexts(&plan) > count_draft_contexts(&self.plan);
        if needs_new_rank {
            self.check_second_rank(&plan)?;
        } else {
            let mut kept = NodePlan::clone(&self.plan);
            kept.settings = plan.settings;
            let scheduler = &mut kept.rank_options.scheduler;
            *scheduler =
                SchedulerOptions { max_step_row_count: scheduler.max_step_row_count, ..plan.rank_options.scheduler };
            plan = kept;
        }
        let select_text_settings =
            |settings: &Settings| (settings.time_zone.clone(), settings.template_date.clone(), settings.sampling);
        let text_model = match select_text_settings(&plan.settings) == select_text_settings(&self.plan.settings) {
            true => Arc::clone(&self.text_model),
            false => {
                let options = plan.settings.get_text_options().map_err(anyhow::Error::msg)?;
                Arc::new(self.text_model.reload(&plan.checkpoint, options)?)
            }
        };
        Ok((Self { config, plan: Arc::new(plan), text_model, content_hash: self.content_hash }, needs_new_rank))
    }

    /// See `StagedChange::report_reduced_capacities`. It blocks.
    pub fn list_reduced_capacities(&self, config: &ClusterConfig) -> Vec<(usize, usize)> {
        let find_reduction = |rank: usize| {
            let old_rank = self.config.find_node(&(&config.nodes[rank]).into());
            let old_capacity = old_rank.and_then(|rank| self.plan.predict_kv_token_capacity(&self.config, rank));
            let capacity = self.plan.predict_kv_token_capacity(config, rank)?;
            old_capacity.is_none_or(|old_capacity| capacity < old_capacity).then_some((rank, capacity))
        };
        (0..config.nodes.len()).filter_map(find_reduction).collect()
    }

    fn check_second_rank(&self, plan: &NodePlan) -> Result<()> {
        const ADVICE: &str = "edit the cluster file on each node and restart them instead";
        ensure!(
            self.plan.settings.service_cores.is_none() || plan.settings.service_cores.is_some(),
            "a running node cannot unpin its threads; {ADVICE}"
        );
        let kv_byte_count = plan.rank_options.kv_memory_byte_count.min(MAX_HEADROOM_BYTE_COUNT);
        let weight_byte_count = plan.weight_byte_count + plan.standby_byte_count + plan.draft_byte_count;
        let needed = ByteSize((weight_byte_count + plan.buffer_byte_count + kv_byte_count) as u64);
        let resident = ProcessMemory::measure_process().unwrap_or_default().resident;
        let unused = plan.settings.memory_limit.map_or(u64::MAX, |limit| limit.0.saturating_sub(resident.0));
        let available = ByteSize(get_available_memory().min(unused));
        ensure!(
            needed <= available,
            "its new share needs {needed} beside the current one, and {available} are available; raise memory_limit, or {ADVICE}"
        );
        Ok(())
    }
}
