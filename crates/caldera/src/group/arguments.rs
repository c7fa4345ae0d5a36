//! The options of a local group, and everything that can be checked before a process starts.

use std::net::{Ipv4Addr, TcpListener};
use std::num::{NonZeroU8, NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use caldera_checkpoint::{Checkpoint, GeneratedShape, generate_model};
use caldera_cluster::{
    ByteSize, LocalCluster, LocalClusterOptions, Settings, SubgroupCount, create_private_directory, write_local_cluster,
};
use caldera_collective::{LinkEmulation, Topology, TopologyKind};
use caldera_engine::ChoicePolicy;
use caldera_kernels::WeightType;
use caldera_model::{MAX_RANK_COUNT, Partition};
use caldera_node::open_draft_model;
use caldera_server::{KeyError, KeyFile, KeyList};
use caldera_system::{CpuTopology, Placement, WaitPolicy};
use caldera_text::{TextModel, TextOptions};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use clap::{ArgAction, Args};

use super::thread_migration::InitialCores;
use crate::model_source::{KernelArguments, open_checkpoint, parse_weight_type, resolve_model};

const DEFAULT_SHAPE: &str = "narrow-96";

fn create_wait_parser() -> impl TypedValueParser<Value = WaitPolicy> {
    let names = [
        PossibleValue::new("spin").help("Busy-wait, which needs a core for each thread"),
        PossibleValue::new("park").help("Block in the kernel"),
    ];
    PossibleValuesParser::new(names)
        .map(|name| if name.eq_ignore_ascii_case("spin") { WaitPolicy::Spin } else { WaitPolicy::Park })
}

fn parse_stall_percent(text: &str) -> Result<f64, &'static str> {
    text.trim().parse().ok().filter(|percent| (0.0..=90.0).contains(percent)).ok_or("expected a number from 0 to 90")
}

// The options that determine a forward pass.
#[derive(Args, Clone, Default)]
pub struct ComputeArguments {
    /// A GGUF file, a safetensors directory, a Hugging Face repository, or generated:SHAPE[,layers=N][,seed=N] for
    /// random weights [default: a file with the shape narrow-96]
    #[arg(long, value_name = "PATH|hf:REPO|generated:SHAPE")]
    pub model: Option<String>,
    /// Node processes
    #[arg(long, value_name = "N", default_value_t = 8)]
    pub ranks: usize,
    /// Emulated one-way latency of each cable
    #[arg(long, value_name = "MICROSECONDS")]
    pub link_latency_us: Option<f64>,
    /// The mean of a further, heavy-tailed delay of each frame
    #[arg(long, value_name = "MICROSECONDS")]
    pub link_jitter_us: Option<f64>,
    /// Stall each compute thread for this share of the time, in bursts of about 3 ms. A list is repeated over the ranks
    #[arg(long, value_name = "PERCENT,...", value_delimiter = ',', action = ArgAction::Set, value_parser = parse_stall_percent)]
    thread_stall_percent: Vec<f64>,
    /// Emulated bandwidth of each cable
    #[arg(long, value_name = "GBPS")]
    pub link_gbps: Option<f64>,
    /// The cable graph [default: mesh]
    #[arg(long, value_name = "mesh|cliques|cube|ring")]
    topology: Option<TopologyKind>,
    /// Compute threads per rank [default: an equal share of the cores, less one if none would be left]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// How compute threads wait [default: spin if each rank has 2 cores or more]
    #[arg(long, value_name = "MODE", ignore_case = true, value_parser = create_wait_parser())]
    pub wait: Option<WaitPolicy>,
    /// Do not pin spinning threads to cores
    #[arg(long)]
    pub no_pin: bool,
    #[command(flatten)]
    pub kernels: KernelArguments,
    /// Quantize a safetensors model at load, for example to q8_0
    #[arg(long, value_name = "TYPE", value_parser = parse_weight_type)]
    pub quantize: Option<WeightType>,
    /// The largest prefill chunk
    #[arg(long, value_name = "N")]
    pub max_prefill_tokens: Option<usize>,
    /// Hold no copies of other ranks' weights, which halves the memory. Every step then needs every rank
    #[arg(long)]
    pub no_standby_copies: bool,
}

#[derive(Args, Clone, Default)]
pub struct GroupArguments {
    #[command(flatten)]
    pub compute: ComputeArguments,
    /// `None` is one group.
    #[arg(skip)]
    pub group_count: Option<NonZeroU8>,
    /// KV cache per rank, such as 2GiB [default: a share of the free memory]
    #[arg(long, value_name = "SIZE")]
    kv_memory: Option<ByteSize>,
    /// KV pages on disk per rank, such as 20GiB, or 0 for none [default: an equal share of a quarter of the disk]
    #[arg(long, value_name = "SIZE")]
    kv_disk: Option<ByteSize>,
    /// A Jinja file that replaces the model's chat template
    #[arg(long, value_name = "FILE")]
    chat_template: Option<PathBuf>,
    /// Node i keeps the model hash and its packed weights in DIR/node-i [default: cache in each node's directory]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// Accept changed files at the path of a model that has served. Their refusal names the value
    #[arg(long, value_name = "HASH")]
    model_version: Option<String>,
    /// Sessions of one owner that start without regard to --min-tokens-per-s
    #[arg(long, value_name = "N")]
    peak_sessions: Option<usize>,
    /// The rate of each session that admission and prefill protect
    #[arg(long, value_name = "RATE")]
    pub min_tokens_per_s: Option<f64>,
    /// Requests that may wait for admission before new ones get 429
    #[arg(long, value_name = "N")]
    queue_limit: Option<usize>,
    /// The most tokens of one reply, whatever its max_tokens [default: 32768]
    #[arg(long, value_name = "N")]
    max_output_tokens: Option<NonZeroU32>,
    /// The time zone of the date that a chat template prints [default: UTC]
    #[arg(long, value_name = "IANA_NAME")]
    time_zone: Option<String>,
    /// A fixed date for chat templates, so that cached prompts outlive midnight
    #[arg(long, value_name = "YYYY-MM-DD")]
    template_date: Option<String>,
    /// Disable speculative decoding. The output is the same
    #[arg(long)]
    no_speculation: bool,
    /// A small model with the same tokenizer, which proposes tokens. The output is the same
    #[arg(long, value_name = "PATH|hf:REPO|generated:SHAPE", conflicts_with = "no_speculation")]
    draft_model: Option<String>,
    /// How many nodes may be down while the others serve [default: 0]
    #[arg(long, value_name = "0|1|2")]
    max_missing_nodes: Option<usize>,
    /// Whether each half of the ranks may compute half of a step's requests, with a third copy of the weights [default: auto, where that fits and measures faster]
    #[arg(long, value_name = "auto|1|2")]
    subgroups: Option<SubgroupCount>,
    /// Fix how steps run, such as predicted,one-range. The output is the same [default: auto, which measures]
    #[arg(long, value_name = "NAME,...", value_parser = |text: &str| text.parse::<ChoicePolicy>().map(|_| text.to_owned()))]
    step_choices: Option<String>,
    /// Wait for a paused rank instead of planning the step again without it
    #[arg(long)]
    no_step_retry: bool,
    /// Time from the end of a request to its erasure
    #[arg(long, value_name = "SECONDS")]
    request_retention_s: Option<u64>,
    /// Time for which a stream stays open without a group
    #[arg(long, value_name = "SECONDS")]
    outage_grace_s: Option<u64>,
}

pub struct PreparedGroup {
    pub cluster: LocalCluster,
    pub checkpoint: Checkpoint,
    /// `None` if the threads stay where they start.
    pub migrated_cores: Option<InitialCores>,
    /// The rank count and the threads, for display.
    pub description: String,
}

impl ComputeArguments {
    pub fn build_topology(&self) -> Result<Topology> {
        let rank_count = self.ranks;
        ensure!((1..=MAX_RANK_COUNT).contains(&rank_count), "--ranks is {rank_count}; use 1 to {MAX_RANK_COUNT}");
        Ok(self.topology.unwrap_or(TopologyKind::Mesh).build_topology(rank_count)?)
    }

    pub fn get_link_emulation(&self) -> LinkEmulation {
        LinkEmulation {
            latency_us: self.link_latency_us.unwrap_or(0.0),
            jitter_us: self.link_jitter_us.unwrap_or(0.0),
            gbps: self.link_gbps,
        }
    }

    pub fn get_thread_stall_percent(&self, rank: usize) -> Option<f64> {
        self.thread_stall_percent.iter().copied().cycle().nth(rank)
    }
}

impl GroupArguments {
    /// Validates the options and the model, and writes the cluster file. Without `first_port`, free ports are chosen.
    pub fn prepare_group(&self, directory: &Path, first_port: Option<u16>) -> Result<PreparedGroup> {
        let (rank_count, topology) = (self.compute.ranks, self.compute.build_topology()?);
        self.compute.kernels.select_kernels()?;
        let group_count = usize::from(self.group_count.map_or(1, u8::from));
        first_port.map(|port| check_ports(port, group_count * rank_count)).transpose()?;
        let model_path = match &self.compute.model {
            Some(source) => resolve_model(source)?,
            None => generate_default_model(directory)?,
        };
        let checkpoint = open_checkpoint(&model_path, self.compute.quantize)?;
        Partition::new(checkpoint.get_config(), rank_count)?;
        let draft_model = self.draft_model.as_deref().map(resolve_model).transpose()?;
        draft_model.as_ref().map(|path| open_draft_model(path, &checkpoint)).transpose()?;
        TextModel::load(
            &checkpoint,
            TextOptions { chat_template_override: self.chat_template.clone(), ..TextOptions::default() },
        )?;

        let placement =
            Placement::new(CpuTopology::detect(), group_count * rank_count, self.compute.threads.map(usize::from));
        let wait_policy = self.compute.wait.unwrap_or(placement.wait_policy);
        let wait_name = if wait_policy == WaitPolicy::Spin { "spinning" } else { "parking" };
        let settings = Settings {
            model: Some(model_path),
            model_version: self.model_version.clone(),
            quantize: self.compute.quantize.map(|weight_type| weight_type.to_string()),
            chat_template: self.chat_template.clone(),
            time_zone: self.time_zone.clone(),
            template_date: self.template_date.clone(),
            wait: Some(wait_policy),
            kernels: self.compute.kernels.kernels.clone(),
            precision: self.compute.kernels.precision.map(|precision| precision.to_string()),
            kv_type: self.compute.kernels.kv_type.map(|kv_type| kv_type.to_string()),
            kv_memory: self.kv_memory,
            kv_disk: self.kv_disk,
            link_latency_us: self.compute.link_latency_us,
            link_jitter_us: self.compute.link_jitter_us,
            link_gbps: self.compute.link_gbps,
            peak_sessions: self.peak_sessions,
            min_tokens_per_s: self.min_tokens_per_s,
            queue_limit: self.queue_limit,
            max_prefill_tokens: self.compute.max_prefill_tokens,
            draft_model,
            speculation: self.no_speculation.then_some(false),
            max_missing_nodes: self.max_missing_nodes,
            standby_copies: self.compute.no_standby_copies.then_some(false),
            subgroups: self.subgroups,
            step_choices: self.step_choices.clone(),
            step_retry: self.no_step_retry.then_some(false),
            request_retention_s: self.request_retention_s,
            outage_grace_s: self.outage_grace_s,
            ..Settings::default()
        };
        let options = LocalClusterOptions {
            directory: directory.to_owned(),
            group_count,
            rank_count,
            first_api_port: first_port.unwrap_or(0),
            cables: topology.get_links(),
            settings,
            api: self
                .max_output_tokens
                .map(|count| ("max_output_tokens".to_owned(), count.get().into()))
                .into_iter()
                .collect(),
        };
        let mut cluster = write_local_cluster(options, import_keys)?;
        let pins_threads = wait_policy == WaitPolicy::Spin && !placement.rank_cores.is_empty() && !self.compute.no_pin;
        let cache_directory = self.cache_dir.as_ref().map(std::path::absolute).transpose()?;
        for (rank, node) in cluster.config.nodes.iter_mut().enumerate() {
            node.settings.threads = Some(placement.thread_counts[rank]);
            node.settings.thread_stall_percent = self.compute.get_thread_stall_percent(rank);
            node.settings.work_share = node.settings.threads;
            node.settings.cores = placement.rank_cores.get(rank).filter(|_| pins_threads).cloned();
            node.settings.service_cores =
                Some(placement.service_cores.clone()).filter(|cores| pins_threads && !cores.is_empty());
            node.settings.cache_directory = cache_directory.as_ref().map(|directory| directory.join(&node.name));
        }
        cluster.config.save(&cluster.config.directory)?;
        let groups = if group_count > 1 { format!("{group_count} groups of ") } else { String::new() };
        let description =
            format!("{groups}{rank_count} ranks x {} {wait_name} threads", placement.describe_thread_counts());
        let layer_byte_count = checkpoint.get_file_byte_count() / checkpoint.get_config().layer_count as u64;
        let migrated_cores =
            Some(InitialCores { rank_cores: placement.rank_cores, service_cores: placement.service_cores })
                .filter(|cores| pins_threads && cores.should_migrate_threads(layer_byte_count));
        Ok(PreparedGroup { cluster, checkpoint, migrated_cores, description })
    }
}

/// Adds the keys and revocations of a removed node. A corrupt target is an error, since it may have later revocations.
fn import_keys(source_directory: &Path, target_directory: &Path) -> Result<()> {
    let (source_file, mut keys) = (KeyFile::new(source_directory), KeyList::default());
    for path in source_file.list_unreadable_paths().into_iter().chain([source_file.get_path()]) {
        match KeyFile::read_path(path) {
            Err(error @ KeyError::Corrupt { .. }) => {
                // Without any record, the group would require no key.
                if !keys.has_had_keys() && KeyFile::new(target_directory).read().is_ok_and(|keys| !keys.has_had_keys())
                {
                    return Err(error).context("node-0 has no API keys; start once with the previous --ranks");
                }
                tracing::warn!(%error, "ignoring the API keys of a removed node");
            }
            result => keys
                .merge(&result.context("a removed node's file may hold revocations; make it readable or delete it")?),
        }
    }
    if keys.is_empty() {
        return Ok(());
    }
    let add_keys = |list: &mut KeyList| {
        list.merge(&keys);
        Ok(())
    };
    KeyFile::new(target_directory).update(add_keys).with_context(|| {
        format!("cannot copy the API keys of {}; start once with the previous --ranks", source_directory.display())
    })
}

fn check_ports(first_port: u16, rank_count: usize) -> Result<()> {
    let last_port = first_port.checked_add(rank_count as u16 - 1);
    let last_port =
        last_port.ok_or_else(|| anyhow!("--port {first_port} leaves no {rank_count} ports in 1 to 65535"))?;
    for port in first_port..=last_port {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).with_context(|| {
            format!("cannot listen on port {port}; the nodes need {first_port} to {last_port}, so change --port")
        })?;
    }
    Ok(())
}

fn generate_default_model(directory: &Path) -> Result<PathBuf> {
    let path = directory.join(format!("{DEFAULT_SHAPE}.gguf"));
    if !path.exists() {
        create_private_directory(directory)?;
        generate_model(&path, &GeneratedShape::from_name(DEFAULT_SHAPE)?, 0)?;
    }
    Ok(path)
}
