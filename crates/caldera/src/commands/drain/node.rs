//! `caldera drain --node`: takes one node out of the serving group, and waits until its responses have ended.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use caldera_cluster::network::NodeDrainState;
use caldera_cluster::network::operator::OperatorClient;

use super::{POLL_INTERVAL, find_group_work};

/// A node that is restarting answers within this time.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// Repeats the command with each poll, so that a node that restarts drains again.
pub async fn drain_node(client: &OperatorClient, name: &str, is_draining: bool, timeout_s: u64) -> Result<()> {
    let rank = client.get_config().get_rank(name)?;
    let stops_group = client.get_config().whole_cluster.is_some() && client.get_config().get_max_missing_count() == 0;
    let (start, mut printed_reason, mut has_answered) = (Instant::now(), None, false);
    loop {
        let answer = client.set_node_draining(rank, is_draining).await;
        has_answered |= answer.is_ok();
        let answer = match answer {
            // The node stays a member, so its whole group must be idle.
            Ok(state @ NodeDrainState::HandedOver { .. }) if stops_group => find_group_work(client)
                .await
                .map(|cause| cause.map_or(state, |cause| NodeDrainState::Waiting(cause.to_owned()))),
            answer => answer,
        };
        let reason = match answer {
            Ok(NodeDrainState::NotDraining) => {
                println!("{name} does not drain, and serves as soon as it can.");
                return Ok(());
            }
            Ok(NodeDrainState::HandedOver { open_response_count: 0 }) => {
                println!(
                    "{name} is drained. It rejoins after its restart, or after `caldera drain --node {name} --cancel`."
                );
                return Ok(());
            }
            Ok(NodeDrainState::HandedOver { open_response_count }) => {
                format!("it relays {open_response_count} open responses")
            }
            Ok(NodeDrainState::Waiting(reason)) => reason,
            Ok(NodeDrainState::Refused(reason)) if is_draining => bail!("cannot drain {name}: {reason}"),
            Ok(NodeDrainState::Refused(reason)) => bail!("cannot cancel the drain of {name}: {reason}"),
            Err(error) if !has_answered && start.elapsed() >= FIRST_ANSWER_TIMEOUT => {
                return Err(error).context(format!("{name} does not answer"));
            }
            Err(_) => "it does not answer".to_owned(),
        };
        ensure!(
            start.elapsed() < Duration::from_secs(timeout_s).max(POLL_INTERVAL),
            "{name} is not drained after {timeout_s} s: {reason}; its drain continues unless you undo it with --cancel"
        );
        if printed_reason.as_ref() != Some(&reason) {
            println!("Waiting for {name}: {reason}");
        }
        printed_reason = Some(reason);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
