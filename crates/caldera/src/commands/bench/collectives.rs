//! `caldera bench collectives`: times all-reduces between rank processes on this machine.

use std::net::{Ipv4Addr, TcpListener};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use caldera_cluster::resources::get_core_count;
use caldera_collective::benchmark::{BenchmarkOptions, BenchmarkResult, measure_all_reduce};
use caldera_collective::{
    Communicator, CommunicatorOptions, LinkEmulation, LinkModel, TopologyKind, connect_process_links, generate_key,
};
use caldera_system::{CpuTopology, Placement, PoolOptions, SystemThread, ThreadPool, WaitPolicy};
use serde::{Deserialize, Serialize};

use super::process::{WorkerProcess, read_json_line, write_json_line};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Encryption {
    On,
    Off,
}

/// Every combination of the comma-separated lists is measured.
#[derive(clap::Args)]
pub struct CollectivesArguments {
    /// Values per all-reduce.
    #[arg(long, value_delimiter = ',', default_value = "512,8192,114688")]
    values: Vec<usize>,
    #[arg(long, value_delimiter = ',', default_value = "8")]
    ranks: Vec<usize>,
    /// mesh, cliques, cube or ring.
    #[arg(long, value_delimiter = ',', default_value = "mesh")]
    topology: Vec<TopologyKind>,
    /// Emulated one-way latency.
    #[arg(long, value_delimiter = ',', default_value = "50")]
    link_latency_us: Vec<f64>,
    /// Emulated bandwidth of each link. 0 is unlimited.
    #[arg(long, default_value_t = 80.0)]
    link_gbps: f64,
    #[arg(long, value_delimiter = ',', default_value = "on", ignore_case = true)]
    encryption: Vec<Encryption>,
    /// Threads per rank. The default is that of `caldera up`, but at most 4.
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u8).range(1..))]
    threads: Vec<u8>,
    /// A schedule's name, or "all", in place of the cost model's choice.
    #[arg(long)]
    schedule: Option<String>,
    /// Width of a typical value. 2% of the blocks have at least 22 bits.
    #[arg(long, default_value_t = 13)]
    bits: u32,
    /// Duration of each measurement.
    #[arg(long, default_value_t = 300)]
    duration_ms: u64,
    /// Print one JSON object per measurement.
    #[arg(long)]
    json: bool,
    /// Run as this rank of a group that the parent process describes on stdin.
    #[arg(long, hide = true)]
    worker_rank: Option<usize>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Scenario {
    topology: TopologyKind,
    rank_count: usize,
    thread_count: usize,
    /// Whether some ranks have one thread less, as in `caldera up`.
    has_spare_cores: bool,
    emulation: LinkEmulation,
    is_encrypted: bool,
}

#[derive(Serialize, Deserialize)]
struct WorkerConfig {
    scenario: Scenario,
    ports: Vec<u16>,
    secret: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct Measurement {
    #[serde(flatten)]
    scenario: Scenario,
    #[serde(flatten)]
    result: BenchmarkResult,
    link_model: LinkModel,
}

pub fn run(arguments: CollectivesArguments) -> Result<()> {
    if let Some(rank) = arguments.worker_rank {
        return run_worker(&arguments, rank).with_context(|| format!("rank {rank}"));
    }
    let scenarios = list_scenarios(&arguments)?;
    if !arguments.json {
        println!("topology ranks threads latency_us encrypted    values schedule       median_us    p99_us  model_us");
    }
    scenarios.into_iter().try_for_each(|scenario| run_scenario(scenario, arguments.json))
}

fn list_scenarios(arguments: &CollectivesArguments) -> Result<Vec<Scenario>> {
    let mut scenarios = Vec::new();
    for &topology in &arguments.topology {
        for &rank_count in &arguments.ranks {
            topology.build_topology(rank_count)?;
            let default_threads = [(get_core_count() / rank_count).clamp(1, 4) as u8];
            for &threads in if arguments.threads.is_empty() { &default_threads } else { &arguments.threads[..] } {
                for &latency_us in &arguments.link_latency_us {
                    let emulation = LinkEmulation {
                        latency_us,
                        jitter_us: 0.0,
                        gbps: Some(arguments.link_gbps).filter(|&gbps| gbps != 0.0),
                    };
                    emulation.validate()?;
                    scenarios.extend(arguments.encryption.iter().map(|&encryption| Scenario {
                        topology,
                        rank_count,
                        thread_count: threads.into(),
                        has_spare_cores: arguments.threads.is_empty() && get_core_count() / rank_count == 4,
                        emulation,
                        is_encrypted: encryption == Encryption::On,
                    }));
                }
            }
        }
    }
    Ok(scenarios)
}

fn run_scenario(scenario: Scenario, is_json: bool) -> Result<()> {
    let (mut workers, mut outputs, mut ports) = (Vec::new(), Vec::new(), Vec::new());
    for rank in 0..scenario.rank_count {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg(format!("--worker-rank={rank}"));
        let (worker, mut output) = WorkerProcess::spawn(&mut command)?;
        ports.push(read_json_line(&mut output)?.with_context(|| format!("rank {rank} exited at startup"))?);
        workers.push(worker);
        outputs.push(output);
    }
    let assignment = WorkerConfig { scenario, ports, secret: generate_key() };
    for worker in &mut workers {
        write_json_line(worker.get_input(), &assignment)?;
    }
    while let Some(measurement) = read_json_line::<Measurement>(&mut outputs[0])? {
        let Scenario { topology, rank_count, thread_count, emulation, is_encrypted, .. } = scenario;
        let BenchmarkResult { value_count, ref schedule, median_us, p99_us, estimate_us, wrong_result_count, .. } =
            measurement.result;
        ensure!(wrong_result_count == 0, "{wrong_result_count} all-reduces of {value_count} values gave a wrong sum");
        if is_json {
            write_json_line(std::io::stdout(), &measurement)?;
        } else {
            print!("{topology:<8} {rank_count:>5} {thread_count:>7} {:>10} {is_encrypted:>9} ", emulation.latency_us);
            println!("{value_count:>9} {schedule:<14} {median_us:>9.1} {p99_us:>9.1} {estimate_us:>9.1}");
        }
    }
    for (rank, worker) in workers.into_iter().enumerate() {
        let status = worker.wait_for_exit()?;
        ensure!(status.success(), "rank {rank} failed: {status}");
    }
    Ok(())
}

/// Gives each thread its own core if there are enough.
fn create_pool(scenario: &Scenario, rank: usize) -> ThreadPool {
    let requested_thread_count = (!scenario.has_spare_cores).then_some(scenario.thread_count);
    let placement = Placement::new(CpuTopology::detect(), scenario.rank_count, requested_thread_count);
    let thread_count = placement.thread_counts[rank];
    if scenario.rank_count * thread_count > get_core_count() {
        return ThreadPool::new(&PoolOptions::with_parked_threads(thread_count));
    }
    let cores = placement.rank_cores.get(rank).cloned().unwrap_or_default();
    if !cores.is_empty() {
        // A contended thread must not move to the core of another rank.
        SystemThread::CURRENT.set_allowed_cores(&[&cores[..], &placement.service_cores].concat());
    }
    ThreadPool::new(&PoolOptions { thread_count, wait_policy: WaitPolicy::Spin, cores })
}

fn run_worker(arguments: &CollectivesArguments, rank: usize) -> Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    write_json_line(std::io::stdout(), &listener.local_addr()?.port())?;
    let WorkerConfig { scenario, ports, secret } =
        read_json_line(std::io::stdin().lock())?.context("the parent process exited")?;
    let topology = scenario.topology.build_topology(scenario.rank_count)?;
    let links = connect_process_links(&topology, rank, &listener, &ports, scenario.is_encrypted.then_some(secret))?;
    let pool = create_pool(&scenario, rank);
    pool.pin_driver_thread();
    let options = CommunicatorOptions {
        rank,
        topology,
        epoch: 1,
        emulation: scenario.emulation,
        wait_policy: pool.get_wait_policy(),
    };
    let mut communicator = Communicator::new(options, links)?;
    communicator.calibrate(&pool)?;
    let schedules = match arguments.schedule.as_deref() {
        Some("all") => communicator.list_schedules().into_iter().map(Some).collect(),
        _ => vec![arguments.schedule.clone()],
    };
    for &value_count in &arguments.values {
        for schedule in &schedules {
            communicator.force_schedule(schedule.as_deref())?;
            let duration = Duration::from_millis(arguments.duration_ms);
            let options = BenchmarkOptions { value_count, bit_count: arguments.bits, duration };
            if let Some(result) = measure_all_reduce(&mut communicator, &pool, &options)? {
                write_json_line(
                    std::io::stdout(),
                    &Measurement { scenario, result, link_model: communicator.get_link_model() },
                )?;
            }
        }
    }
    Ok(())
}
