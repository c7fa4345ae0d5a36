//! `caldera bench layer`: times a layer of one rank that has the whole machine, against recorded peers.

use anyhow::{Result, ensure};
use caldera_checkpoint::{Checkpoint, GeneratedShape};
use caldera_cluster::resources::get_available_memory;
use caldera_collective::LinkModel;
use caldera_engine::{LayerBenchmark, LayerBenchmarkOptions, LayerSample, SchedulerOptions, StepShape};
use caldera_system::{CpuTopology, MAX_THREAD_COUNT, Placement, PoolOptions, WaitPolicy};
use clap::Args;
use serde_json::Value;

use super::comparison::{ComparisonArguments, Measurement, MeasurementRequest, answer_requests};
use super::report::{ReportFormat, get_median};
use crate::capacity::get_zen5_link_costs;
use crate::group::ComputeArguments;
use crate::model_source::{open_checkpoint, resolve_model};

const REPORT_FORMAT: ReportFormat =
    ReportFormat { duration_name: "layer", unit: "us", unit_ns: 1e3, output_name: "logits" };
const DEFAULT_MODEL: &str = "generated:narrow-96";
/// Further steps of a measurement repeat these.
const MAX_DECODE_RECORDING_COUNT: usize = 16;
/// Unmeasured decode steps, which wake the threads and grow the buffers. A prefill is repeated once.
const WARMUP_STEP_COUNT: usize = 4;

#[derive(Args)]
#[command(args_override_self = true)]
pub struct LayerArguments {
    /// The measured rank [default: the last, which owns the most rows]
    #[arg(long, value_name = "INDEX")]
    rank: Option<usize>,
    /// The layers of the complete model, for tokens/s [default: those that a generated shape represents, or the model's]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    complete_layers: Option<u16>,
    /// The micro-batches of a step whose rows can be divided [default: the engine's choice]
    #[arg(long, value_name = "1|2", value_parser = clap::value_parser!(u8).range(1..=2))]
    micro_batches: Option<u8>,
    /// Whether one rank normalizes and routes each row for all [default: the engine's choice]
    #[arg(long, value_name = "true|false")]
    scattered_rows: Option<bool>,
    #[command(flatten)]
    comparison: ComparisonArguments,
    #[command(flatten, next_help_heading = "Group options")]
    group: ComputeArguments,
}

/// Clock ticks of all cores.
#[derive(Debug, PartialEq)]
struct CpuTicks {
    steal_count: u64,
    total_count: u64,
}

/// `text` is the content of `/proc/stat`. The guest times after the first eight fields are included in the user times.
fn parse_cpu_ticks(text: &str) -> Option<CpuTicks> {
    let counts =
        text.split_whitespace().skip(1).take(8).map(|field| field.parse().ok()).collect::<Option<Vec<u64>>>()?;
    Some(CpuTicks { steal_count: *counts.get(7)?, total_count: counts.iter().sum() })
}

/// Returns `None` except on Linux.
fn read_cpu_ticks() -> Option<CpuTicks> {
    parse_cpu_ticks(&std::fs::read_to_string("/proc/stat").ok()?)
}

impl LayerArguments {
    fn resolve_options(&self, checkpoint: &Checkpoint) -> Result<LayerBenchmarkOptions> {
        let group @ &ComputeArguments { ranks: rank_count, .. } = &self.group;
        let topology = group.build_topology()?;
        let rank = self.rank.unwrap_or(rank_count - 1);
        ensure!(rank < rank_count, "--rank is {rank}; use 0 to {}", rank_count - 1);
        ensure!(group.max_prefill_tokens != Some(0), "--max-prefill-tokens is 0; set it to a positive value");
        let placement = Placement::new(CpuTopology::detect(), 1, group.threads.map(usize::from));
        let (thread_count, wait_policy) = (placement.thread_counts[0], group.wait.unwrap_or(placement.wait_policy));
        ensure!(thread_count <= MAX_THREAD_COUNT, "--threads is {thread_count}; use 1 to {MAX_THREAD_COUNT}");
        let cores =
            if wait_policy == WaitPolicy::Spin && !group.no_pin { placement.rank_cores.concat() } else { Vec::new() };
        let emulation = group.get_link_emulation();
        emulation.validate()?;
        ensure!(emulation.jitter_us == 0.0, "--link-jitter-us needs several real ranks; use `caldera bench step`");
        // A calibration would vary between runs, and with it the layouts and schedules that are compared.
        let link_costs = get_zen5_link_costs();
        let (latency_us, gbps) =
            (emulation.latency_us.max(link_costs.message_cpu_us), emulation.gbps.unwrap_or(link_costs.gbps));
        let link_model = LinkModel { latency_us, gbps, thread_count, ..link_costs };
        Ok(LayerBenchmarkOptions {
            rank,
            topology,
            emulation,
            link_model,
            has_two_micro_batches: self.micro_batches.map(|count| count == 2),
            has_scattered_rows: self.scattered_rows,
            pool: PoolOptions { thread_count, wait_policy, cores },
            thread_stall_share: group.get_thread_stall_percent(rank).unwrap_or(0.0) / 100.0,
            kernels: group.kernels.select_kernels()?,
            numerics: group.kernels.resolve_numerics(checkpoint)?,
            has_standby_copies: !group.no_standby_copies,
            available_byte_count: get_available_memory() as usize,
            max_prefill_row_count: group
                .max_prefill_tokens
                .unwrap_or(SchedulerOptions::default().max_prefill_row_count),
            decode_recording_count: usize::from(self.comparison.steps).min(MAX_DECODE_RECORDING_COUNT),
        })
    }

    fn get_complete_layer_count(&self, checkpoint: &Checkpoint) -> usize {
        let generated_count =
            GeneratedShape::from_name(checkpoint.get_name()).map(|shape| shape.get_complete_layer_count());
        self.complete_layers.map(usize::from).or(generated_count.ok()).unwrap_or(checkpoint.get_config().layer_count)
    }
}

fn measure_shape(
    benchmark: &mut LayerBenchmark,
    complete_layer_count: usize,
    MeasurementRequest { shape, step_count, .. }: &MeasurementRequest,
) -> Result<Measurement> {
    let (warmup_count, sample_count) = match shape {
        StepShape::Decode { .. } => (WARMUP_STEP_COUNT, usize::from(*step_count)),
        StepShape::Prefill { .. } => (1, 1),
    };
    let start_ticks = read_cpu_ticks();
    benchmark.replay_shape(shape, warmup_count)?;
    let samples = benchmark.replay_shape(shape, sample_count)?;
    let steal_percent = start_ticks.zip(read_cpu_ticks()).map(|(start, end)| {
        let total_count = end.total_count.saturating_sub(start.total_count).max(1);
        ("steal_percent", 100.0 * end.steal_count.saturating_sub(start.steal_count) as f64 / total_count as f64)
    });

    let parts = samples.iter().map(|sample| serde_json::to_value(sample.times)).collect::<Result<Vec<_>, _>>()?;
    let part_names = parts[0].as_object().expect("LayerTimes is a struct").keys();
    let medians = part_names
        .map(|name| (name.as_str(), get_median(parts.iter().map(|parts| &parts[name]).filter_map(Value::as_f64))));
    let list_durations_ns = || samples.iter().map(|sample| sample.times.duration_ns as f64);
    let LayerSample { layout, .. } = samples[0];
    let other_counters = [
        ("mean_ns", list_durations_ns().sum::<f64>() / samples.len() as f64),
        ("micro_batches", 1.0 + f64::from(layout.split_row.is_some())),
        ("scattered_rows", layout.has_scattered_rows.into()),
    ];
    let hash_words = samples.iter().flat_map(|sample| sample.logits_hash.as_chunks().0);
    Ok(Measurement {
        duration_ns: get_median(list_durations_ns()),
        complete_layer_count: Some(complete_layer_count),
        counters: medians
            .chain(other_counters)
            .chain(steal_percent)
            .map(|(name, value)| (name.to_owned(), value))
            .collect(),
        output: hash_words.map(|&bytes| u32::from_le_bytes(bytes)).collect(),
    })
}

pub fn run(arguments: &LayerArguments) -> Result<()> {
    let LayerArguments { comparison: ComparisonArguments { cases, worker, .. }, group, .. } = arguments;
    if !worker {
        return arguments.comparison.compare_variants(&REPORT_FORMAT);
    }
    let checkpoint = open_checkpoint(&resolve_model(group.model.as_deref().unwrap_or(DEFAULT_MODEL))?, group.quantize)?;
    let (options, complete_layer_count) =
        (arguments.resolve_options(&checkpoint)?, arguments.get_complete_layer_count(&checkpoint));
    let shapes: Vec<_> = cases.iter().map(|case| case.shape.clone()).collect();
    let mut benchmark = LayerBenchmark::record_shapes(&checkpoint, &options, &shapes)?;
    let description = format!(
        "{} on rank {} of {} with {} threads, tokens/s for {complete_layer_count} layers",
        checkpoint.get_name(),
        options.rank,
        group.ranks,
        options.pool.thread_count
    );
    answer_requests(&description, |request| measure_shape(&mut benchmark, complete_layer_count, request))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_time_is_the_eighth_field_and_guest_time_is_not_counted_twice() {
        let ticks = parse_cpu_ticks("cpu  100 1 20 800 5 0 4 70 50 1\ncpu0 1 2 3");
        assert_eq!(ticks, Some(CpuTicks { steal_count: 70, total_count: 1000 }));
    }
}
