//! `caldera drain`: refuses new requests on every node, and waits until the running ones have ended.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use caldera_cluster::GroupState;
use clap::Args;
use futures_util::future::join_all;

use super::status::ClusterArguments;

/// Longer than a heartbeat interval, so that two polls see different reports of the leader.
const POLL_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Args)]
pub struct DrainArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Accept new requests again
    #[arg(long)]
    cancel: bool,
    /// Exit with 1 if requests are still running after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 3600, conflicts_with = "cancel")]
    timeout_s: u64,
}

pub async fn run(DrainArguments { cluster, cancel, timeout_s }: DrainArguments) -> Result<()> {
    let client = cluster.create_client()?;
    let nodes = &client.get_config().nodes;
    let results = join_all((0..nodes.len()).map(|rank| client.set_draining(rank, !cancel))).await;
    // A node that is down and outside the group takes no requests.
    let excluded_rank = results.iter().flatten().find_map(|status| status.excluded_rank);
    let failures: Vec<_> = (results.iter().zip(nodes).enumerate())
        .filter_map(|(rank, entry)| (Some(rank) != excluded_rank).then_some(entry))
        .filter_map(|(result, node)| Some(format!("{}: {}", node.name, result.as_ref().err()?)))
        .collect();
    let (state, advice) = match cancel {
        true => ("accept", "repeat the command for a node that still runs"),
        false => ("refuse", "repeat the command when all nodes run, or undo it with --cancel"),
    };
    ensure!(
        failures.is_empty(),
        "{} of {} nodes now {state} new requests; {advice}; {}",
        nodes.len() - failures.len(),
        nodes.len(),
        failures.join("; ")
    );
    if cancel {
        println!("All nodes accept new requests.");
        return Ok(());
    }
    println!("All nodes refuse new requests.");
    let (start, mut previous_count) = (Instant::now(), None);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let status = client.get_any_status().await?;
        let scheduler = status.scheduler.filter(|_| status.state != GroupState::Forming);
        let request_count = scheduler.map(|scheduler| scheduler.sessions.len() + scheduler.queued_count);
        match request_count {
            // Two polls, since a request may have passed the API just before the drain began.
            Some(0) if previous_count == Some(0) => break,
            Some(count @ 1..) if previous_count != request_count => println!("Requests running or queued: {count}"),
            _ => {}
        }
        previous_count = request_count;
        if request_count != Some(0) && start.elapsed().as_secs() >= timeout_s {
            let cause = status.problem.unwrap_or_else(|| "requests are still running".to_owned());
            bail!("not drained after {timeout_s} s: {cause}; saved requests continue after a restart");
        }
    }
    println!("The group is drained.");
    Ok(())
}
