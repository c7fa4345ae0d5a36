//! `caldera plan`.

use anyhow::{Result, ensure};
use caldera_checkpoint::{Architecture, Checkpoint, GeneratedModel, GeneratedShape, WeightTypeMix};
use caldera_cluster::ByteSize;
use caldera_cluster::resources::{get_available_memory, get_core_count, get_default_thread_count};
use caldera_collective::{LinkModel, TopologyKind};
use caldera_kernels::WeightType;
use caldera_model::cost::MachineRates;
use caldera_system::{CpuTopology, MAX_THREAD_COUNT, Placement};
use clap::builder::RangedU64ValueParser;
use clap::{ArgGroup, Args};

use crate::capacity::{
    Drafting, Hardware, Layout, Limit, MAX_PLANNED_RANK_COUNT, Planner, Prediction, Target, ZEN5_CORE_GMAC_PER_S,
    get_zen5_link_costs, measure_link_costs, measure_machine_rates, rank_layouts,
};
use crate::model_source::{KernelArguments, open_headers, parse_weight_type};
use crate::table::format_table;

const DEFAULT_CONTEXT_LENGTH: usize = 4096;

#[derive(Args)]
#[command(group(ArgGroup::new("source").args(["model", "shape"]).required(true)))]
pub struct PlanArguments {
    /// A GGUF file, a safetensors directory, or a repository to download. Only its headers are read
    #[arg(long, value_name = "PATH|hf:REPO|generated:SHAPE", conflicts_with = "DimensionArguments")]
    model: Option<String>,
    /// Quantize a safetensors model at load, for example to q8_0
    #[arg(long, value_name = "TYPE", value_parser = parse_weight_type, conflicts_with = "shape")]
    quantize: Option<WeightType>,
    /// A model without a file. The shape options override its dimensions
    #[arg(long, value_parser = GeneratedShape::PRESET_NAMES, ignore_case = true)]
    shape: Option<String>,
    /// Sessions that decode at once
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = create_count_parser(256))]
    sessions: usize,
    /// The mean context of a session [default: 4096, or the model's limit if that is lower]
    #[arg(long, value_name = "TOKENS", value_parser = create_count_parser(1 << 24))]
    context: Option<usize>,
    /// The rate that each session must hold
    #[arg(long, value_name = "RATE", default_value_t = 25.0, value_parser = parse_rate)]
    min_tokens_per_s: f64,
    /// The probability that a draft token is accepted, such as 0.7 [default: no drafts]
    #[arg(long, value_name = "RATE", value_parser = |text: &str| parse_number(text, 0.0, 1.0))]
    acceptance: Option<f64>,
    /// The weights that the drafter reads for each token, such as 400MB [default: none, as with prompt lookup]
    #[arg(long, value_name = "SIZE", requires = "acceptance")]
    draft_size: Option<ByteSize>,
    /// How much more popular some experts are than others, as in generate-model [default: that of the shape, or 0]
    #[arg(long, value_name = "SKEW", value_parser = |text: &str| parse_number(text, 0.0, 3.0))]
    routing_skew: Option<f64>,
    #[command(flatten)]
    kernels: KernelArguments,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten, next_help_heading = "Shape options")]
    dimensions: DimensionArguments,
    #[command(flatten, next_help_heading = "Hardware options")]
    hardware: HardwareArguments,
}

#[derive(Args)]
struct DimensionArguments {
    #[arg(long, value_name = "N", value_parser = create_count_parser(512))]
    layers: Option<usize>,
    #[arg(long, value_name = "N", value_parser = create_count_parser(1 << 17))]
    hidden_size: Option<usize>,
    /// Query heads
    #[arg(long, value_name = "N", value_parser = create_count_parser(1024))]
    heads: Option<usize>,
    #[arg(long, value_name = "N", value_parser = create_count_parser(1024))]
    kv_heads: Option<usize>,
    #[arg(long, value_name = "N", value_parser = create_count_parser(1024))]
    head_size: Option<usize>,
    /// The width of the dense MLP, or of each expert
    #[arg(long, value_name = "N", value_parser = create_count_parser(1 << 19))]
    ffn_size: Option<usize>,
    /// Experts in each layer. It makes a dense shape a mixture of experts
    #[arg(long, value_name = "N", value_parser = create_count_parser(2048))]
    experts: Option<usize>,
    /// Experts that each token uses
    #[arg(long, value_name = "N", value_parser = create_count_parser(2048))]
    active_experts: Option<usize>,
    #[arg(long, value_name = "N", value_parser = create_count_parser(1 << 22))]
    vocabulary_size: Option<usize>,
    /// The longest context that the model supports
    #[arg(long, value_name = "TOKENS", value_parser = create_count_parser(1 << 24))]
    max_context: Option<usize>,
    #[arg(long, value_name = "TYPE", value_parser = parse_weight_type)]
    weight_type: Option<WeightType>,
}

#[derive(Args)]
struct HardwareArguments {
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = create_count_parser(MAX_PLANNED_RANK_COUNT as u64))]
    ranks: usize,
    /// Rank the ways to divide and cable this many machines, and print the `caldera init` command of the best
    #[arg(long, value_name = "N", value_parser = create_count_parser(256), conflicts_with_all = ["ranks", "shared", "topology"])]
    machines: Option<usize>,
    /// The ports for cables on each of --machines [default: as many as a layout needs]
    #[arg(long, value_name = "N", requires = "machines")]
    ports: Option<usize>,
    /// All ranks share one machine, as with `caldera up` [default: each rank has its own]
    #[arg(long)]
    shared: bool,
    /// The memory of a machine, such as 512GB [default: what is available here]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// The read bandwidth that a machine's cores reach. With it, nothing is measured [default: measured here]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    memory_gb_per_s: Option<f64>,
    /// The cores of a machine [default: as many as here]
    #[arg(long, value_name = "N", requires = "memory_gb_per_s", value_parser = create_count_parser(4096))]
    cores: Option<usize>,
    /// A machine's Q4_0 multiply-adds, in billions per second [default: measured here, or 195 for each thread]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    int8_gmac_per_s: Option<f64>,
    /// The read rate of a machine's disk
    #[arg(long, value_name = "RATE", default_value_t = 3.0, value_parser = parse_rate)]
    disk_gb_per_s: f64,
    /// The one-way latency of each cable
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 50.0, value_parser = parse_latency)]
    link_latency_us: f64,
    /// The bandwidth of each cable
    #[arg(long, value_name = "GBPS", default_value_t = 80.0, value_parser = parse_rate)]
    link_gbps: f64,
    #[arg(long, value_name = "mesh|cliques|cube|ring", default_value = "mesh")]
    topology: TopologyKind,
}

fn create_count_parser(max_count: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=max_count)
}

fn parse_number(text: &str, min_value: f64, max_value: f64) -> Result<f64, String> {
    let value = text.trim().parse().ok().filter(|value| (min_value..=max_value).contains(value));
    value.ok_or_else(|| format!("use a number from {min_value} to {max_value}"))
}

fn parse_rate(text: &str) -> Result<f64, String> {
    parse_number(text, 0.001, 1e9)
}

fn parse_latency(text: &str) -> Result<f64, String> {
    parse_number(text, 0.0, 1e9)
}

impl DimensionArguments {
    fn override_shape(&self, preset: GeneratedShape) -> Result<GeneratedShape> {
        let has_experts = self.experts.is_some() || preset.architecture.has_experts();
        ensure!(
            has_experts || self.active_experts.is_none(),
            "{} is dense, so --active-experts needs --experts",
            preset.name
        );
        Ok(GeneratedShape {
            architecture: if has_experts && !preset.architecture.has_experts() {
                Architecture::Qwen3Moe
            } else {
                preset.architecture
            },
            layer_count: self.layers.unwrap_or(preset.layer_count),
            hidden_size: self.hidden_size.unwrap_or(preset.hidden_size),
            head_count: self.heads.unwrap_or(preset.head_count),
            kv_head_count: self.kv_heads.unwrap_or(preset.kv_head_count),
            head_size: self.head_size.unwrap_or(preset.head_size),
            ffn_size: self.ffn_size.unwrap_or(preset.ffn_size),
            expert_count: self.experts.unwrap_or(preset.expert_count),
            active_expert_count: self.active_experts.unwrap_or(preset.active_expert_count),
            vocabulary_size: self.vocabulary_size.unwrap_or(preset.vocabulary_size),
            context_length: self.max_context.unwrap_or(preset.context_length),
            weight_types: self.weight_type.map_or(preset.weight_types.clone(), WeightTypeMix::Uniform),
            ..preset
        })
    }
}

impl HardwareArguments {
    /// Returns the resources of one rank. Measures this machine unless the memory bandwidth is stated.
    fn resolve_hardware(&self, kernels: &KernelArguments) -> Result<Hardware> {
        let (core_count, sharing_count) =
            (self.cores.unwrap_or_else(get_core_count), if self.shared { self.ranks } else { 1 });
        ensure!(
            core_count >= sharing_count,
            "--shared needs a core for each of {sharing_count} ranks, and the machine has {core_count}"
        );
        let thread_count = match self.shared {
            true => (core_count / sharing_count).min(MAX_THREAD_COUNT),
            false => get_default_thread_count(core_count, 1)
                .min(self.cores.unwrap_or_else(|| CpuTopology::detect().count_physical_cores())),
        };
        let machine_thread_count = match self.shared {
            true => Placement::new(&CpuTopology::from_core_count(core_count), sharing_count, None)
                .thread_counts
                .iter()
                .sum(),
            false => thread_count,
        };
        let (rates, link_costs) = match self.memory_gb_per_s {
            Some(memory_gb_per_s) => {
                let int8_gmac_per_s = ZEN5_CORE_GMAC_PER_S * machine_thread_count as f64;
                (MachineRates { memory_gb_per_s, int8_gmac_per_s }, get_zen5_link_costs())
            }
            None => (measure_machine_rates(kernels.select_kernels()?, machine_thread_count)?, measure_link_costs()?),
        };
        let (latency_us, gbps) = (self.link_latency_us, self.link_gbps);
        let rates = MachineRates { int8_gmac_per_s: self.int8_gmac_per_s.unwrap_or(rates.int8_gmac_per_s), ..rates };
        Ok(Hardware {
            memory_byte_count: self.memory.map_or_else(get_available_memory, |size| size.0) / sharing_count as u64,
            rates: rates.scale(1.0 / sharing_count as f64),
            disk_gb_per_s: self.disk_gb_per_s / sharing_count as f64,
            link: LinkModel { latency_us, gbps, thread_count, shared_core_count: None, ..link_costs },
        })
    }
}

pub fn run(arguments: &PlanArguments) -> Result<()> {
    let mut routing_skew = arguments.routing_skew.map(|skew| skew as f32);
    let checkpoint = match (&arguments.model, &arguments.shape) {
        (Some(model), _) => {
            let generated = GeneratedModel::parse_name(model.as_ref())?;
            routing_skew = routing_skew.or(generated.map(|model| model.shape.routing_skew));
            open_headers(model, arguments.quantize)?
        }
        (None, name) => {
            let preset = GeneratedShape::from_name(&name.as_deref().unwrap_or_default().to_lowercase())?;
            routing_skew.get_or_insert(preset.routing_skew);
            Checkpoint::from_shape(&arguments.dimensions.override_shape(preset)?)?
        }
    };
    let max_context_length = checkpoint.get_config().context_length;
    let context_length = arguments.context.unwrap_or(DEFAULT_CONTEXT_LENGTH.min(max_context_length));
    ensure!(
        context_length <= max_context_length,
        "--context is {context_length}, and the model supports {max_context_length} tokens"
    );
    let weight_byte_count = arguments.draft_size.map_or(0, |size| size.0.min(1 << 50));
    let drafting = arguments.acceptance.map(|acceptance| Drafting { acceptance, weight_byte_count });
    let target = Target {
        session_count: arguments.sessions,
        context_length,
        tokens_per_s: arguments.min_tokens_per_s,
        routing_skew: routing_skew.unwrap_or(0.0),
        drafting,
    };
    let topology = arguments.hardware.topology.build_topology(arguments.hardware.ranks)?;
    let hardware = arguments.hardware.resolve_hardware(&arguments.kernels)?;
    if let Some(machine_count) = arguments.hardware.machines {
        let model = (&checkpoint, arguments.kernels.resolve_numerics(&checkpoint)?);
        let port_count = arguments.hardware.ports.unwrap_or(usize::MAX);
        let layouts = rank_layouts(model, (machine_count, port_count), hardware, target);
        ensure!(!layouts.is_empty(), "the model fits in no group that these machines and ports can form");
        match arguments.json {
            true => println!("{}", serde_json::json!({"target": target, "hardware": hardware, "layouts": layouts})),
            false => print_layouts(&layouts, target, arguments.model.as_deref().unwrap_or("MODEL")),
        }
        return Ok(());
    }
    let prediction =
        Planner::new(&checkpoint, arguments.kernels.resolve_numerics(&checkpoint)?, &topology, hardware, target)?
            .predict()?;
    if arguments.json {
        println!("{}", serde_json::to_string(&prediction)?);
    } else {
        print_inputs(&checkpoint, &arguments.hardware, &hardware);
        print_prediction(&prediction);
    }
    Ok(())
}

fn format_size(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

fn format_duration(duration_s: f64) -> String {
    match duration_s {
        ..10.0 => format!("{duration_s:.2} s"),
        ..180.0 => format!("{duration_s:.0} s"),
        ..7200.0 => format!("{:.1} min", duration_s / 60.0),
        _ => format!("{:.1} h", duration_s / 3600.0),
    }
}

fn print_inputs(checkpoint: &Checkpoint, arguments: &HardwareArguments, hardware: &Hardware) {
    let config = checkpoint.get_config();
    let mlp = config.experts.as_ref().map_or(format!("MLP of {}", config.ffn_size), |experts| {
        format!("{} of {} experts of {}", experts.active_count, experts.expert_count, experts.ffn_size)
    });
    // With compressed attention, `config` describes groups of heads.
    let group_size = config.get_compressed().map_or(1, |compressed| compressed.group_head_count);
    let (head_count, head_size) = (config.head_count * group_size, config.head_size / group_size);
    println!(
        "Model: {} layers, hidden size {}, {head_count} query and {} KV heads of {head_size}, {mlp}",
        config.layer_count, config.hidden_size, config.kv_head_count
    );
    let HardwareArguments { ranks, topology, link_latency_us, link_gbps, .. } = arguments;
    let machines = if arguments.shared { "one shared machine" } else { "separate machines" };
    println!("Group: {ranks} ranks on {machines}, {topology}, {link_latency_us} us, {link_gbps} Gbps");
    println!(
        "Each rank ({}): {} threads, {}, {:.0} GB/s, {:.0} GMAC/s\n",
        if arguments.memory_gb_per_s.is_some() { "stated" } else { "measured here" },
        hardware.link.thread_count,
        format_size(hardware.memory_byte_count),
        hardware.rates.memory_gb_per_s,
        hardware.rates.int8_gmac_per_s
    );
}

/// `layouts` is not empty.
fn print_layouts(layouts: &[Layout], target: Target, model: &str) {
    println!(
        "Tokens/s of each of {} sessions of {} tokens. Twice as many groups must gain 10% to rank higher.\n",
        target.session_count, target.context_length
    );
    let rows = layouts.iter().map(|layout| {
        let format_flag = |is_set| if is_set { "yes" } else { "no" }.to_owned();
        [
            format!("{} x {}", layout.group_count, layout.rank_count),
            layout.topology.to_string(),
            layout.port_count.to_string(),
            format!("{:.1}", layout.tokens_per_s),
            layout.subgroup_tokens_per_s.map_or("-".to_owned(), |rate| format!("{rate:.1}")),
            format_flag(layout.has_standby_copies),
            format_flag(layout.has_kv_capacity),
        ]
    });
    let header = ["GROUPS", "TOPOLOGY", "PORTS", "TOKENS/S", "IN SUBGROUPS", "STANDBY COPIES", "KV FITS"];
    println!("{}", format_table(header, rows));
    let Layout { group_count, rank_count, topology, has_standby_copies, .. } = layouts[0];
    let groups = if group_count > 1 { format!(" --groups {group_count}") } else { String::new() };
    let failover = if has_standby_copies && rank_count >= 3 { " --max-missing-nodes 1" } else { "" };
    let model = model.replace('\'', r"'\''");
    println!("For the first layout, run this with the address of each machine:\n");
    print!("caldera init --output cluster --model '{model}' --topology {topology}{groups}{failover}");
    for number in 1..=group_count * rank_count {
        print!("{}--node ws{number}=IP{number}", if number % 4 == 1 { " \\\n  " } else { " " });
    }
    println!();
}

fn get_limit_name(limit: Limit) -> &'static str {
    match limit {
        Limit::StepTime => "step time",
        Limit::KvMemory => "KV memory",
        Limit::ModelContext => "the model's context",
    }
}

fn print_prediction(prediction: &Prediction) {
    let Prediction { target, memory, decode, first_token, recovery, capacity, .. } = prediction;
    let (step, step_ms) = (decode.step, decode.step_ms);
    let Target { session_count, context_length, tokens_per_s, .. } = *target;
    let conclusion = match memory.iter().all(|rank| rank.kv_byte_count <= rank.kv_capacity_byte_count) {
        false => "do NOT fit in KV memory".to_owned(),
        true if decode.get_tokens_per_s() >= tokens_per_s => format!("hold {tokens_per_s} tokens/s"),
        true => format!("do NOT hold {tokens_per_s} tokens/s"),
    };
    let drafts = match decode.draft_count {
        0 => String::new(),
        draft_count => format!(" and yields {:.2} tokens from {draft_count} drafts", decode.tokens_per_step),
    };
    println!(
        "{session_count} sessions of {context_length} tokens {conclusion}: a step takes {step_ms:.1} ms{drafts}, \
         which is {:.1} tokens/s each.\n",
        decode.get_tokens_per_s()
    );

    match prediction.group_count {
        Some(1) => {}
        Some(count) => println!(
            "They need {count} such groups, with up to {} sessions each. One more keeps that rate while a group is down.\n",
            session_count.div_ceil(count)
        ),
        None => println!(
            "More groups of this layout would not help, because one such session already exceeds a group's memory or misses the \
             rate. Try other --ranks or another --topology.\n"
        ),
    }

    let memory_rows = memory.iter().enumerate().map(|(rank, memory)| {
        let sizes = [
            memory.weight_byte_count,
            memory.standby_byte_count,
            memory.buffer_byte_count,
            memory.kv_byte_count,
            memory.kv_capacity_byte_count,
        ];
        let [weights, standby, buffers, kv, kv_capacity] = sizes.map(format_size);
        [rank.to_string(), weights, standby, buffers, kv, kv_capacity]
    });
    println!("{}", format_table(["RANK", "WEIGHTS", "STANDBY", "BUFFERS", "KV IN USE", "KV CAPACITY"], memory_rows));
    if memory.len() > 1 && memory.iter().any(|rank| rank.standby_byte_count == 0) {
        println!("The memory is too small for standby copies, so every step needs every rank.\n");
    } else if memory.iter().any(|rank| rank.has_mirror_copies == Some(false)) {
        println!("The memory is too small for subgroups.\n");
    } else if memory.iter().all(|rank| rank.has_mirror_copies == Some(true)) {
        println!("The standby copies include those for subgroups, which can shorten the predicted step.\n");
    }

    let parts = [
        ("norm", step.norm_ms),
        ("projection", step.projection_ms),
        ("attention", step.attention_ms),
        ("MLP", step.mlp_ms),
        ("sampling", step.sampling_ms),
        ("wait", step.wait_ms),
    ];
    let parts = parts.into_iter().chain(target.drafting.map(|_| ("drafter", decode.draft_ms)));
    let part_rows =
        parts.map(|(name, ms)| [name.to_owned(), format!("{ms:.2}"), format!("{:.0}%", 100.0 * ms / step_ms)]);
    println!("{}", format_table(["STEP PART", "MS", "SHARE"], part_rows));

    let prompts = [
        (
            format!("{} new tokens, the rest cached", first_token.turn_token_count),
            first_token.cached_idle_s,
            first_token.cached_busy_s,
        ),
        (format!("{context_length} new tokens"), first_token.uncached_idle_s, first_token.uncached_busy_s),
    ];
    let prompt_rows = prompts.map(|(name, idle_s, busy_s)| [name, format_duration(idle_s), format_duration(busy_s)]);
    let busy_title = format!("WHILE {} DECODE", session_count - 1);
    println!("{}", format_table(["FIRST TOKEN", "IDLE GROUP", &busy_title], prompt_rows.into_iter()));

    let kv_source = if recovery.has_kv_replicas { "held by a replica" } else { "read from disk (no replica)" };
    let recoveries = [
        ("restart and load weights".to_owned(), recovery.restart_s),
        (format!("one rank, KV {kv_source}"), recovery.one_rank_s),
        ("all ranks, KV read from disk".to_owned(), recovery.all_ranks_s),
        ("all ranks, KV recomputed".to_owned(), recovery.recompute_s),
        ("while serving: load standby copies".to_owned(), recovery.standby_load_s),
        ("while serving: copy KV from replicas".to_owned(), recovery.kv_repair_s),
    ];
    let recovery_rows = recoveries.map(|(name, duration_s)| [name, format_duration(duration_s)]);
    println!("{}", format_table(["RECOVERY", "TIME"], recovery_rows.into_iter()));

    let last_holding_count = capacity.iter().rposition(|row| row.max_context_length > 0).map_or(0, |index| index + 1);
    let is_listed = |count: usize| count.is_power_of_two() || [session_count, last_holding_count].contains(&count);
    let capacity_rows = capacity.iter().filter(|row| is_listed(row.session_count)).map(|row| {
        [
            row.session_count.to_string(),
            if row.max_context_length > 0 { row.max_context_length.to_string() } else { "none".to_owned() },
            get_limit_name(row.limit).to_owned(),
            format!("{:.1}", row.short_context_tokens_per_s),
            format!("{:.1}", row.target_context_tokens_per_s),
        ]
    });
    let (context_title, rate_title) = (format!("CONTEXT AT {tokens_per_s} TOKENS/S"), format!("AT {context_length}"));
    print!("{}", format_table(["SESSIONS", &context_title, "LIMIT", "TOKENS/S, SHORT", &rate_title], capacity_rows));
}
