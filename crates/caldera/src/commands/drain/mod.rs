//! `caldera drain`: refuses new requests on every node, and waits until the running ones have ended.

mod node;

use std::collections::BTreeMap;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use caldera_cluster::formation::START_DELAY_NS;
use caldera_cluster::network::operator::OperatorClient;
use caldera_cluster::network::{DrainCommand, DrainReply};
use clap::Args;
use futures_util::future::join_all;

use super::status::ClusterArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(300);
/// Nodes that can form an epoch without the unreached ones do so within this time, also just after their start.
const EXCLUSION_TIMEOUT: Duration = Duration::from_nanos(2 * START_DELAY_NS);

#[derive(Args)]
pub struct DrainArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Drain only this node: it hands its work to the others, and finishes its open responses
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Drain only this group: its requests move to the other groups
    #[arg(long, value_name = "NAME", conflicts_with_all = ["node", "skip_unattended"])]
    group: Option<String>,
    /// Do not wait for batch requests and those that no client reads. They continue after a restart, unless the model changes
    #[arg(long, conflicts_with_all = ["cancel", "node"])]
    skip_unattended: bool,
    /// Accept new requests again
    #[arg(long)]
    cancel: bool,
    /// Exit with 1 if requests are still running after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 3600, conflicts_with = "cancel")]
    timeout_s: u64,
}

pub async fn run(
    DrainArguments { cluster, node, group, skip_unattended, cancel, timeout_s }: DrainArguments,
) -> Result<()> {
    let config = cluster.load_whole_config()?;
    if let Some(name) = node {
        let client = cluster.create_group_client(Some(config.nodes[config.get_rank(&name)?].get_group_name()))?;
        return node::drain_node(&client, &name, !cancel, timeout_s).await;
    }
    let client = cluster.create_group_client(group.as_deref())?;
    let known_sequence = send_command(&client, DrainCommand::default()).await.find_latest_command().sequence;
    // The time orders this command after one that only an unreachable node still holds.
    let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let command = DrainCommand { sequence: unix_ms.max(known_sequence + 1), is_draining: !cancel };
    let (mut round, start) = (send_command(&client, command).await, Instant::now());
    while !round.has_reached_all_members()
        && round.errors.len() <= client.get_config().get_max_missing_count()
        && start.elapsed() < EXCLUSION_TIMEOUT.min(Duration::from_secs(timeout_s))
    {
        tokio::time::sleep(POLL_INTERVAL).await;
        round = send_command(&client, command).await;
    }
    let (state, advice) = match cancel {
        true => ("accept", "repeat the command for a node that still runs"),
        false => ("refuse", "repeat the command when all nodes run, or undo it with --cancel"),
    };
    ensure!(
        round.has_reached_all_members(),
        "{} of {} nodes now {state} new requests; {advice}{}",
        round.replies.len(),
        client.get_config().nodes.len(),
        round.describe_errors()
    );
    round.check_not_superseded(command)?;
    if let Some(name) = group.filter(|_| config.has_several_groups()) {
        if !cancel {
            wait_for_idle_group(&client, timeout_s).await?;
        }
        println!("The group {name} {}.", if cancel { "takes requests" } else { "is drained" });
        return Ok(());
    }
    println!("All {} {state} new requests.", if round.errors.is_empty() { "nodes" } else { "members" });
    for (name, error) in &round.errors {
        println!("{name} did not get this command ({error}). It is outside the group, and follows it when it rejoins.");
    }
    if !cancel {
        wait_until_drained(&client, command, round, skip_unattended, timeout_s).await?;
        println!("The group is drained.");
    }
    Ok(())
}

async fn wait_for_idle_group(client: &OperatorClient, timeout_s: u64) -> Result<()> {
    let start = Instant::now();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(cause) = find_group_work(client).await? else { return Ok(()) };
        ensure!(start.elapsed().as_secs() < timeout_s, "not drained after {timeout_s} s: {cause}");
    }
}

/// Returns why the cluster still needs the draining group of `client`.
async fn find_group_work(client: &OperatorClient) -> Result<Option<&'static str>> {
    let (status, name) = (client.get_any_status().await?, client.get_config().nodes[0].get_group_name());
    let mut available_names =
        status.groups.iter().filter(|group| group.is_computing && !group.is_draining).map(|group| &group.name);
    let is_idle = status.scheduler.is_none_or(|scheduler| scheduler.sessions.len() + scheduler.queued_count == 0);
    Ok(if !available_names.clone().any(|other| other != name) {
        Some("no other group can compute")
    } else if available_names.any(|other| other == name) {
        Some("the store does not know of the drain yet")
    } else {
        (!is_idle).then_some("its requests fit in no other group")
    })
}

/// Repeats `command` with each poll, so that a node that restarts holds it again.
async fn wait_until_drained(
    client: &OperatorClient,
    command: DrainCommand,
    mut round: CommandRound,
    skips_unattended: bool,
    timeout_s: u64,
) -> Result<()> {
    let (start, mut printed_count, mut pids) = (Instant::now(), None, BTreeMap::new());
    loop {
        for DrainReply { status, .. } in &round.replies {
            let name = &status.reporting_node;
            let pid = status.nodes.iter().find(|node| node.name == *name).and_then(|node| node.pid);
            if pids.insert(name.clone(), pid).is_some_and(|previous_pid| previous_pid != pid) {
                println!("{name} has restarted, and drains again.");
            }
        }
        let attended_count = round.replies.iter().filter_map(|reply| reply.attended_count).max();
        match round.replies.iter().filter_map(|reply| reply.running_count).max() {
            Some(0) => return Ok(()),
            Some(count) if skips_unattended && attended_count == Some(0) => {
                println!("{count} batch or unread requests continue after a restart. Another model would fail them.");
                return Ok(());
            }
            Some(count) if printed_count.replace(count) != Some(count) => {
                println!("Requests running or queued: {count}")
            }
            _ => {}
        }
        if start.elapsed() >= Duration::from_secs(timeout_s).max(POLL_INTERVAL) {
            let problem = round.replies.iter().map(|reply| reply.status.problem.as_deref()).min();
            let cause = problem.map_or("no node answers", |problem| problem.unwrap_or("requests are still running"));
            let errors = round.describe_errors();
            bail!("not drained after {timeout_s} s: {cause}{errors}; saved requests continue after a restart");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        round = send_command(client, command).await;
        round.check_not_superseded(command)?;
    }
}

/// The results of sending one command to every node.
#[derive(Default)]
struct CommandRound {
    replies: Vec<DrainReply>,
    /// By node name.
    errors: BTreeMap<String, anyhow::Error>,
}

async fn send_command(client: &OperatorClient, command: DrainCommand) -> CommandRound {
    let (nodes, mut round) = (&client.get_config().nodes, CommandRound::default());
    let results = join_all((0..nodes.len()).map(|rank| client.set_draining(rank, command))).await;
    for (node, result) in nodes.iter().zip(results) {
        match result {
            Ok(reply) => round.replies.push(reply),
            Err(error) => drop(round.errors.insert(node.name.clone(), error)),
        }
    }
    round
}

impl CommandRound {
    /// An excluded node serves again only beside members that hold the command.
    fn has_reached_all_members(&self) -> bool {
        let excludes_unreached_nodes = |reply: &DrainReply| {
            self.errors.keys().all(|name| reply.status.list_excluded_names().any(|excluded| excluded == name))
        };
        self.replies.iter().any(excludes_unreached_nodes)
    }

    fn find_latest_command(&self) -> DrainCommand {
        self.replies.iter().map(|reply| reply.command).max().unwrap_or_default()
    }

    fn check_not_superseded(&self, command: DrainCommand) -> Result<()> {
        let other_command = if command.is_draining { "caldera drain --cancel" } else { "caldera drain" };
        let is_in_effect = self.find_latest_command().is_draining == command.is_draining;
        ensure!(is_in_effect || self.replies.is_empty(), "a concurrent `{other_command}` has superseded this command");
        Ok(())
    }

    fn describe_errors(&self) -> String {
        self.errors.iter().map(|(name, error)| format!("; {name}: {error}")).collect()
    }
}
