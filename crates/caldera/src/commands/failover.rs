//! `caldera failover`: lets the running nodes form a group without the nodes that are down.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use caldera_cluster::GroupState;
use caldera_cluster::formation::{Obstacle, Waiver};
use caldera_system::NodeSet;
use clap::Args;
use futures_util::future::try_join_all;

use super::status::ClusterArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct FailoverArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// A node that is down. Repeat it for up to `max_missing_nodes` nodes. All others must be running
    #[arg(long, value_name = "NAME", required_unless_present = "accept_stale_stores")]
    without: Vec<String>,
    /// With several groups, the one to form. Without it, the command applies to the store
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// Form the group even if too few of its request stores are current. Until the absent node returns, acknowledged
    /// requests may then be missing, and deleted requests and revoked keys may be back. Without --without, it accepts a
    /// cluster file that keeps too few nodes of the previous store, new machines with the bundles of earlier ones, or
    /// replaced machines that you have put back. The other machines with those names or stores must never run again
    #[arg(long)]
    accept_stale_stores: bool,
    /// Exit with 1 if the group has not formed after this many seconds. It may still form later
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout_s: u64,
}

pub async fn run(
    FailoverArguments { cluster, group, without, accept_stale_stores, timeout_s }: FailoverArguments,
) -> Result<()> {
    let client = cluster.create_group_client(group.as_deref())?;
    let config = client.get_config();
    let (nodes, quorum) = (&config.nodes, config.create_group_rules().store_quorum);
    let absent_nodes = without.iter().map(|name| config.get_rank(name)).collect::<Result<NodeSet>>()?;
    let (absent_name, max_absent_count) = (config.join_names(absent_nodes), quorum.get_max_absent_count());
    match quorum.check_member_count(quorum.nodes - absent_nodes) {
        Ok(()) => {}
        Err(Obstacle::NoMajority) => bail!(
            "a group without {absent_name} would be no majority of {} nodes; use `caldera init --remove {absent_name}`",
            nodes.len()
        ),
        Err(_) => bail!("a group can lack only {max_absent_count} of its nodes; use `caldera init --remove`"),
    }
    let members = Vec::from_iter(quorum.nodes - absent_nodes);
    let get_status = async |&node: &usize| {
        let exception = if absent_nodes.is_empty() { String::new() } else { format!(" but {absent_name}") };
        let context = || format!("{} does not answer, and all nodes{exception} must run", nodes[node].name);
        client.get_status(node).await.with_context(context)
    };
    // No node gets the waiver unless all of them can.
    for status in try_join_all(members.iter().map(get_status)).await? {
        ensure!(
            status.state == GroupState::Forming
                || absent_nodes.iter().all(|rank| status.excluded_ranks.contains(&rank)),
            "{absent_name} is a member of a serving group; stop it first"
        );
    }
    let waiver = Waiver { absent_nodes, id: rand::random(), accepts_stale_stores: accept_stale_stores };
    try_join_all(members.iter().map(|&node| client.grant_waiver(node, waiver))).await?;
    let start = Instant::now();
    loop {
        let statuses = try_join_all(members.iter().map(get_status)).await?;
        match statuses.iter().find(|status| status.state == GroupState::Forming) {
            None if absent_nodes.is_empty() => println!("The group serves."),
            None if statuses[0].excluded_rank.is_none() => {
                println!("{absent_name} has returned, and the full group serves.")
            }
            None => {
                println!("The group serves without {absent_name}, which rejoins by itself when it runs again.");
                statuses[0].warning.iter().for_each(|warning| println!("warning: {warning}"));
            }
            Some(status) if start.elapsed().as_secs() >= timeout_s => {
                bail!("no group has formed after {timeout_s} s: {}", status.problem.as_deref().unwrap_or_default())
            }
            Some(_) => {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
        }
        return Ok(());
    }
}
