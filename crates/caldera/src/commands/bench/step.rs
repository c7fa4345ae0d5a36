//! `caldera bench step`: times real steps of given shapes, without a server and without a warm-up. A variant is a group
//! whose ranks are threads, joined by encrypted loopback sockets.

use std::sync::Arc;

use anyhow::{Context, Result};
use caldera_collective::{Communicator, LinkMonitor, Topology, connect_local_group};
use caldera_engine::{Rank, RankMonitor, StepBenchmark, StepShape};
use caldera_node::NodePlan;
use clap::Args;
use serde_json::{Map, Value};

use super::comparison::{ComparisonArguments, Measurement, MeasurementRequest, answer_requests};
use super::report::ReportFormat;
use crate::group::GroupArguments;

const REPORT_FORMAT: ReportFormat =
    ReportFormat { duration_name: "median", unit: "ms", unit_ns: 1e6, output_name: "tokens" };
/// Unmeasured decode steps, which wake the threads and let the balance between ranks settle.
const WARMUP_STEP_COUNT: usize = 2;

#[derive(Args)]
pub struct StepArguments {
    #[command(flatten)]
    comparison: ComparisonArguments,
    #[command(flatten, next_help_heading = "Group options")]
    group: GroupArguments,
}

struct RankMonitors {
    rank: Arc<RankMonitor>,
    links: Arc<LinkMonitor>,
}

impl RankMonitors {
    /// Returns the cumulative counters.
    fn read_counters(&self) -> Map<String, Value> {
        let times = self.rank.get_statistics().times;
        let Ok(Value::Object(mut counters)) = serde_json::to_value(times) else {
            unreachable!("StepTimes is a struct")
        };
        let sent_byte_count: u64 = self.links.get_links().iter().map(|link| link.sent_byte_count).sum();
        counters.insert("sent_byte_count".to_owned(), sent_byte_count.into());
        counters.insert("compute_ns".to_owned(), times.get_compute_ns().into());
        counters
    }
}

fn load_rank(plan: &NodePlan, communicator: &mut Communicator) -> Result<Rank> {
    let loaded = Rank::load(&plan.checkpoint, plan.rank_options.clone(), &|_, _| {});
    let loaded = loaded.and_then(|rank| {
        rank.create_standby_loader().map(|loader| loader.load_copies(&plan.checkpoint, 1)).transpose()?;
        Ok(rank)
    });
    let mut rank = loaded.inspect_err(|_| communicator.get_monitor().abort())?;
    rank.join_epoch(communicator)?;
    Ok(rank)
}

pub fn run(StepArguments { comparison, group }: &StepArguments) -> Result<()> {
    if comparison.worker { run_group(group) } else { comparison.compare_variants(&REPORT_FORMAT) }
}

/// Answers requests on stdin until it is closed.
fn run_group(arguments: &GroupArguments) -> Result<()> {
    let directory = tempfile::Builder::new().prefix("caldera-").tempdir().context("cannot create a directory")?;
    let prepared = arguments.prepare_group(directory.path(), None)?;
    let mut plans = Vec::new();
    for rank in 0..arguments.compute.ranks {
        let mut plan = NodePlan::new(&prepared.cluster.config, rank)?;
        plan.rank_options.cache_directory.take_if(|path| path.starts_with(directory.path()));
        plans.push(plan);
    }
    directory.close()?;
    let topology = Topology::from_links(arguments.compute.ranks, &prepared.cluster.config.list_cable_ranks())?;
    let emulation = arguments.compute.get_link_emulation();
    let mut communicators = connect_local_group(&topology, emulation, plans[0].rank_options.pool.wait_policy);
    let link_monitors: Vec<_> = communicators.iter().map(Communicator::get_monitor).collect();
    let (leader_communicator, follower_communicators) = communicators.split_first_mut().expect("a group has a rank");
    std::thread::scope(|scope| {
        let (sender, follower_monitors) = std::sync::mpsc::channel();
        for (plan, communicator) in plans[1..].iter().zip(follower_communicators) {
            let sender = sender.clone();
            scope.spawn(move || match load_rank(plan, communicator) {
                Ok(mut rank) => {
                    let _ = sender.send(RankMonitors { rank: rank.get_monitor(), links: communicator.get_monitor() });
                    drop(sender);
                    rank.run_epoch(communicator, None);
                }
                Err(error) => eprintln!("rank {}: {error:#}", plan.rank_options.rank),
            });
        }
        drop(sender);
        let result = load_rank(&plans[0], leader_communicator).and_then(|mut rank| {
            let leader_monitors = RankMonitors { rank: rank.get_monitor(), links: leader_communicator.get_monitor() };
            let monitors: Vec<_> = follower_monitors.into_iter().chain([leader_monitors]).collect();
            let description = format!("{} on {}", prepared.checkpoint.get_name(), prepared.description);
            let mut benchmark = StepBenchmark::new(&mut rank, leader_communicator);
            answer_requests(&description, |request| measure_shape(&mut benchmark, &monitors, request))
        });
        link_monitors.iter().for_each(|monitor| monitor.abort());
        result
    })
}

/// Each counter is the mean over the ranks.
fn measure_shape(
    benchmark: &mut StepBenchmark,
    monitors: &[RankMonitors],
    MeasurementRequest { shape, step_count, seed }: &MeasurementRequest,
) -> Result<Measurement> {
    let is_decode = matches!(shape, StepShape::Decode { .. });
    benchmark.prepare_shape(shape)?;
    if is_decode {
        benchmark.run_shape(shape, WARMUP_STEP_COUNT, u64::from(!seed))?;
        benchmark.prepare_shape(shape)?;
    }
    let previous_counters: Vec<_> = monitors.iter().map(RankMonitors::read_counters).collect();
    let series = benchmark.run_shape(shape, usize::from(*step_count), u64::from(*seed))?;
    benchmark.prepare_shape(shape)?;

    let divisor = if is_decode { series.step_count as f64 } else { 1.0 };
    let current_counters: Vec<_> = monitors.iter().map(RankMonitors::read_counters).collect();
    let list_by_rank = |name: &str| -> Vec<f64> {
        let get_value = |counters: &Map<String, Value>| counters[name].as_f64().unwrap_or_default();
        current_counters
            .iter()
            .zip(&previous_counters)
            .map(|(new, old)| (get_value(new) - get_value(old)) / divisor)
            .collect()
    };
    let get_mean = |name: &str| list_by_rank(name).iter().sum::<f64>() / monitors.len() as f64;
    let duration_ns = series.duration_ns as f64 / divisor;
    let describe_counter = |name: &String| match name.as_str() {
        // A rank's own timer misses the wait for the next plan.
        "wait_ns" => (name.clone(), duration_ns - get_mean("compute_ns")),
        "compute_ns" => ("max_compute_ns".to_owned(), list_by_rank(name).into_iter().fold(0.0, f64::max)),
        _ => (name.clone(), get_mean(name)),
    };
    let subgroup_percent = 100.0 * series.subgroup_step_count as f64 / series.step_count as f64;
    let counters = current_counters[0].keys().map(describe_counter);
    let counters = counters.chain([("subgroup_percent".to_owned(), subgroup_percent)]).collect();
    Ok(Measurement { duration_ns, complete_layer_count: None, counters, output: series.sampled_token_ids })
}
