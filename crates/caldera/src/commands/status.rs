//! `caldera status`: prints one node's view of the group.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use caldera_cluster::configuration::load_applied_config;
use caldera_cluster::formation::CableFault;
use caldera_cluster::network::add_other_groups;
use caldera_cluster::network::operator::OperatorClient;
use caldera_cluster::{
    ByteSize, ClusterConfig, ClusterStatus, GroupState, GroupStatus, LinkState, LinkStatus, NodeStatus, StoreStatus,
};
use caldera_engine::StandbyStatistics;
use clap::Args;

use crate::table::format_table;

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Ask this node. Default: this machine's node, or else any node that answers
    #[arg(long)]
    name: Option<String>,
    /// List every cable, and not only a summary and those that have a fault
    #[arg(long)]
    cables: bool,
    /// Print the body of /v1/cluster
    #[arg(long)]
    json: bool,
}

/// How the operator's commands find the nodes, and a certificate with which to ask them.
#[derive(Args)]
pub struct ClusterArguments {
    /// The cluster file, or the --data-dir of `caldera up`
    #[arg(
        long,
        global = true,
        visible_alias = "data-dir",
        value_name = "PATH",
        default_value = "/etc/caldera/cluster.toml"
    )]
    config: PathBuf,
}

impl ClusterArguments {
    /// Returns the nodes that hold a store, which are all nodes of a single group.
    pub fn load_config(&self) -> Result<ClusterConfig> {
        Ok(self.load_whole_config()?.select_store())
    }

    pub fn load_whole_config(&self) -> Result<ClusterConfig> {
        load_applied_config(&self.config)
    }

    pub fn get_path(&self) -> &Path {
        &self.config
    }

    /// Like `create_client` if `group_name` is `None`.
    pub fn create_group_client(&self, group_name: Option<&str>) -> Result<OperatorClient> {
        group_name.map_or_else(
            || self.create_client(),
            |name| OperatorClient::new(self.load_whole_config()?)?.select_group(name),
        )
    }

    /// Returns a client of the nodes that hold a store.
    pub fn create_client(&self) -> Result<OperatorClient> {
        Ok(OperatorClient::new(self.load_whole_config()?)?.select_store())
    }
}

pub async fn run(arguments: StatusArguments) -> Result<()> {
    let client = OperatorClient::new(arguments.cluster.load_whole_config()?)?;
    let mut status = match &arguments.name {
        Some(name) => client.get_status(client.get_config().get_rank(name)?).await?,
        None => client.get_any_status().await?,
    };
    if status.store.is_some() {
        status = add_other_groups(&client, status).await;
    }
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&status)?);
    } else {
        match &status.store {
            Some(store) => print_groups(&status, store),
            None => print_group(&status),
        }
        print_nodes(&status);
        print_cables(&status.links, arguments.cables);
    }
    if let Some(store) = &status.store {
        ensure!(status.groups.iter().any(|group| group.is_computing), "no group can compute");
        ensure!(store.full_node.is_none(), "the cluster refuses new requests, because a store's disk is nearly full");
        return Ok(());
    }
    ensure!(status.state != GroupState::Forming, "the node is in no serving group");
    ensure!(status.state != GroupState::DiskFull, "the group refuses new requests, because a disk is nearly full");
    Ok(())
}

fn format_number(value: Option<f64>, precision: usize) -> String {
    value.map_or_else(|| "-".to_owned(), |value| format!("{value:.precision$}"))
}

fn print_groups(status: &ClusterStatus, store: &StoreStatus) {
    let ClusterStatus { model, groups, reporting_node, .. } = status;
    let computing_count = groups.iter().filter(|group| group.is_computing).count();
    println!("{model} on {computing_count} of {} groups (as seen by {reporting_node})", groups.len());
    println!("store: on {}, led by {}", store.nodes.join(", "), store.leader.as_deref().unwrap_or("no reachable node"));
    if let Some(problem) = &store.problem {
        println!("problem: {problem}");
    }
    if store.leader.is_some() && !store.absent_nodes.is_empty() {
        println!("warning: the store serves without {}", store.absent_nodes.join(", "));
    }
    if let Some(difference) = status.describe_retention_difference() {
        println!("warning: {difference}");
    }
    if store.is_draining {
        println!("warning: the cluster refuses new requests until `caldera drain --cancel`");
    }
    let create_row = |group: &GroupStatus| {
        let state = match (group.is_computing, group.is_draining) {
            (false, _) => "unavailable",
            (true, true) => "draining",
            (true, false) => "serving",
        };
        let counts = group.scheduler.as_ref().map(|scheduler| [scheduler.sessions.len(), scheduler.queued_count]);
        let [running, queued] = [0, 1].map(|index| format_number(counts.map(|counts| counts[index] as f64), 0));
        [group.name.clone(), state.to_owned(), running, queued, group.problem.clone().unwrap_or_default()]
    };
    print!("\n{}", format_table(["GROUP", "STATE", "RUNNING", "QUEUED", "NOTE"], groups.iter().map(create_row)));
}

fn print_group(status: &ClusterStatus) {
    let ClusterStatus { state, model, weight_type, reporting_node, .. } = status;
    let epoch = status.epoch.map(|epoch| format!(", epoch {epoch}")).unwrap_or_default();
    let node_count = status.nodes.len();
    let members = status
        .excluded_rank
        .map(|_| format!("{} of ", node_count - status.excluded_ranks.len().max(1)))
        .unwrap_or_default();
    let model = if model.is_empty() { "no model yet".to_owned() } else { format!("{model} ({weight_type})") };
    println!("{}: {model} on {members}{node_count} nodes{epoch} (as seen by {reporting_node})", state.get_name());
    if let Some(warning) = &status.warning {
        println!("warning: {warning}");
    } else if status.max_missing_nodes > 0 && *state != GroupState::Forming && status.covered_ranks.len() < node_count {
        let uncovered_nodes = status.nodes.iter().filter(|node| !status.covered_ranks.contains(&node.rank));
        let names: Vec<_> = uncovered_nodes.map(|node| node.name.as_str()).collect();
        println!("warning: the group cannot yet continue without {}", names.join(", "));
    }
    if let Some(difference) = status.describe_retention_difference() {
        println!("warning: {difference}");
    }
    if let Some(problem) = &status.problem {
        println!("problem: {problem}");
    }
    if let Some(end) = &status.last_epoch_end {
        println!("epoch {} ended {:.0} s ago: {}", end.epoch, end.age_s, end.reason);
    }
    if let Some(scheduler) = &status.scheduler {
        let decoding_sessions = scheduler.sessions.iter().filter(|session| session.tokens_per_s > 0.0);
        let slowest_rate = decoding_sessions.map(|session| session.tokens_per_s).min_by(f64::total_cmp);
        println!(
            "sessions: {} running{}, {} queued; KV pages: {} reserved and {} cached of {}",
            scheduler.sessions.len(),
            slowest_rate.map(|rate| format!(" (slowest {rate:.1} tokens/s)")).unwrap_or_default(),
            scheduler.queued_count,
            scheduler.reserved_page_count,
            scheduler.cached_page_count,
            scheduler.kv_page_count
        );
        if scheduler.incomplete_page_count > 0 {
            println!("KV pages that a member lacks, until they are copied: {}", scheduler.incomplete_page_count);
        }
    }
}

fn print_nodes(status: &ClusterStatus) {
    let create_row = |node: &NodeStatus| {
        let progress = node.load_progress.map(|progress| format!(" {:.0}%", progress * 100.0)).unwrap_or_default();
        let statistics = node.statistics.as_ref();
        let straggler_note = (status.groups.iter().map(|group| group.straggler_rank).chain([status.straggler_rank]))
            .any(|rank| rank == Some(node.rank))
            .then_some("straggler");
        let excluded_node = status.scheduler.as_ref().and_then(|scheduler| scheduler.excluded_node);
        let exclusion_note = (excluded_node == Some(node.rank)).then_some("excluded from steps");
        let disk_note = node.is_disk_nearly_full.then_some("disk full");
        let leader_note = (status.groups.iter().map(|group| group.leader_rank).chain([status.leader_rank]))
            .any(|rank| rank == Some(node.rank))
            .then_some("leader");
        let standby_note = statistics.and_then(|statistics| match statistics.standby {
            StandbyStatistics { byte_count: 0, .. } => (status.nodes.len() > 1).then(|| "no standby copies".to_owned()),
            StandbyStatistics { byte_count, loaded_byte_count, .. } => (loaded_byte_count < byte_count)
                .then(|| format!("standby copies {}%", loaded_byte_count * 100 / byte_count)),
        });
        let slice_note = node.slices.as_ref().map(|slices| match &slices.problem {
            Some(problem) => problem.clone(),
            None if slices.is_complete() => format!("{} of slices", ByteSize(slices.stored_byte_count)),
            None => format!("slices {}%", slices.stored_byte_count * 100 / slices.required_byte_count.max(1)),
        });
        let notes = [
            status.store.as_ref().map(|_| node.group.as_str()),
            leader_note,
            straggler_note,
            exclusion_note,
            disk_note,
            slice_note.as_deref(),
            standby_note.as_deref(),
            node.is_draining.then_some("draining"),
            (node.is_connected_to_store == Some(false)).then_some("cannot reach the store"),
            node.problem.as_deref(),
        ];
        [
            node.rank.to_string(),
            node.name.clone(),
            format!("{}{progress}", node.state.get_name()),
            format_number(node.pid.map(f64::from), 0),
            statistics
                .map_or_else(|| "-".to_owned(), |statistics| ByteSize(statistics.weight_byte_count as u64).to_string()),
            statistics.map_or_else(
                || "-".to_owned(),
                |statistics| format!("{}/{}", statistics.used_page_count, statistics.kv_page_count),
            ),
            format_number(node.compute_ms_per_step, 2),
            format_number(node.wait_ms_per_step, 2),
            notes.into_iter().flatten().collect::<Vec<_>>().join("; "),
        ]
    };
    let header = ["RANK", "NAME", "STATE", "PID", "WEIGHTS", "KV PAGES", "COMPUTE MS", "WAIT MS", "NOTE"];
    print!("\n{}", format_table(header, status.nodes.iter().map(create_row)));
}

fn print_cables(links: &[LinkStatus], lists_all: bool) {
    let up_count = links.iter().filter(|link| link.state == LinkState::Up).count();
    let highest_latency_us = links.iter().filter_map(|link| link.latency_us).max_by(f64::total_cmp);
    let latency = highest_latency_us
        .map(|latency_us| format!("; highest one-way latency {latency_us:.0} us"))
        .unwrap_or_default();
    println!("\ncables: {up_count} of {} up{latency}", links.len());
    let create_row = |link: &LinkStatus| {
        [
            format!("{} {}", link.nodes[0], link.addresses[0]),
            format!("{} {}", link.nodes[1], link.addresses[1]),
            match (link.fault, link.is_disabled) {
                (fault, true) => format!("{}, disabled", fault.unwrap_or(CableFault::Recovering).get_name()),
                (Some(fault), false) => fault.get_name().to_owned(),
                (None, false) => format!("{:?}", link.state).to_lowercase(),
            },
            format_number(link.round_trip_us, 0),
            format_number(link.latency_us, 0),
            format_number(link.bandwidth_gbps, 1),
        ]
    };
    let is_listed = |link: &&LinkStatus| lists_all || link.state != LinkState::Up || link.fault.is_some();
    if links.iter().any(|link| is_listed(&link)) {
        let rows = links.iter().filter(is_listed).map(create_row);
        print!("{}", format_table(["FROM", "TO", "STATE", "HEARTBEAT RTT US", "LATENCY US", "GBPS"], rows));
    }
}
