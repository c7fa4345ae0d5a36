//! `caldera failover`: lets the running nodes form a group without one node.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use caldera_cluster::formation::Waiver;
use caldera_cluster::{GroupState, MIN_FAILOVER_NODE_COUNT};
use clap::Args;
use futures_util::future::try_join_all;

use super::status::ClusterArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct FailoverArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The node that is down. All others must be running
    #[arg(long, value_name = "NAME")]
    without: String,
    /// Form the group even if too few of its request stores are current. Until the absent node returns, acknowledged
    /// requests may then be missing, and deleted requests and revoked keys may be back
    #[arg(long)]
    accept_stale_stores: bool,
    /// Exit with 1 if the group has not formed after this many seconds. It may still form later
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout_s: u64,
}

pub async fn run(
    FailoverArguments { cluster, without, accept_stale_stores, timeout_s }: FailoverArguments,
) -> Result<()> {
    let client = cluster.create_client()?;
    let (nodes, absent_node) = (&client.get_config().nodes, client.get_config().get_rank(&without)?);
    let absent_name = &nodes[absent_node].name;
    ensure!(
        nodes.len() >= MIN_FAILOVER_NODE_COUNT,
        "a group without {absent_name} would be no majority of {} nodes; use `caldera init --remove {absent_name}`",
        nodes.len()
    );
    let members: Vec<_> = (0..nodes.len()).filter(|&node| node != absent_node).collect();
    let get_status = async |&node: &usize| {
        let context = || format!("{} does not answer, and a group can lack only one node", nodes[node].name);
        client.get_status(node).await.with_context(context)
    };
    // No node gets the waiver unless all of them can.
    for status in try_join_all(members.iter().map(get_status)).await? {
        ensure!(
            status.state == GroupState::Forming || status.excluded_rank == Some(absent_node),
            "{absent_name} is a member of a serving group; stop it first"
        );
    }
    let waiver = Waiver { absent_node, id: rand::random(), accepts_stale_stores: accept_stale_stores };
    try_join_all(members.iter().map(|&node| client.grant_waiver(node, waiver))).await?;
    let start = Instant::now();
    loop {
        let statuses = try_join_all(members.iter().map(get_status)).await?;
        match statuses.iter().find(|status| status.state == GroupState::Forming) {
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
