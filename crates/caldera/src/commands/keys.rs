//! `caldera keys`: edits one node's key list, which the node then sends to its peers.

use std::io::Write;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use caldera_cluster::ClusterConfig;
use caldera_cluster::network::operator::OperatorClient;
use caldera_server::{KeyFile, KeyLimits, KeyList};
use clap::{Args, Subcommand};

use super::status::ClusterArguments;
use crate::runtime::block_on;
use crate::table::format_table;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct KeysArguments {
    #[command(subcommand)]
    command: KeysCommand,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// This machine's node [default: the first node whose data directory exists here]
    #[arg(long, global = true)]
    name: Option<String>,
}

#[derive(Subcommand)]
enum KeysCommand {
    /// Create a key and print it. It cannot be shown again
    Create {
        /// Keys of one owner share their requests and their prefix cache
        owner: String,
        /// Trust this key's holder, a gateway, to name its user in this header
        #[arg(long, value_name = "HEADER")]
        identity_header: Option<String>,
        /// Serve this key's requests with what interactive ones leave
        #[arg(long)]
        batch: bool,
        /// Requests of the owner that may run at once. Further ones wait
        #[arg(long, value_name = "N")]
        max_running: Option<NonZeroU32>,
        /// Requests of the owner that may wait. Further ones get 429
        #[arg(long, value_name = "N")]
        max_waiting: Option<NonZeroU32>,
        /// Allow only reading the status and the metrics
        #[arg(long, conflicts_with_all = ["identity_header", "batch", "max_running", "max_waiting"])]
        monitoring: bool,
    },
    /// List all keys, without their secrets
    List,
    /// Revoke one key, or all keys of an owner, permanently. Exits with 1 unless a running group confirms it
    Revoke { id_or_owner: String },
}

pub fn run(arguments: KeysArguments) -> Result<()> {
    let config = arguments.cluster.load_config()?;
    let rank = match &arguments.name {
        Some(name) => Some(config.get_rank(name)?),
        None => (0..config.nodes.len()).find(|&rank| config.get_data_directory(rank).is_dir()),
    };
    // A list in a directory that no node uses would have no effect, and a revocation there would mislead.
    let Some(rank) = rank.filter(|&rank| config.get_data_directory(rank).is_dir()) else {
        bail!("the node's data directory does not exist on this machine; run this on a node that has been started");
    };
    let file = KeyFile::new(&config.get_data_directory(rank));
    let scope = format!("on {} now, and on each other node once the two are connected", config.nodes[rank].name);
    match arguments.command {
        KeysCommand::Create { owner, identity_header, batch, max_running, max_waiting, monitoring } => {
            let [max_running_count, max_waiting_count] = [max_running, max_waiting].map(|count| count.map(u32::from));
            let limits =
                KeyLimits { is_batch: batch, max_running_count, max_waiting_count, is_monitoring_only: monitoring };
            let key = file.update(|keys| keys.create_limited_key(&owner, identity_header.as_deref(), limits))?;
            writeln!(std::io::stdout(), "{key}")?;
            eprintln!("The key is valid {scope}. Every request now needs a key.");
        }
        KeysCommand::List => write!(std::io::stdout(), "{}", format_keys(&file.read()?)?)?,
        KeysCommand::Revoke { id_or_owner } => {
            let revoked_count = file.update(|keys| keys.revoke_keys(&id_or_owner))?;
            match block_on(confirm_revocation(config, &file))? {
                true => eprintln!("Revoked {revoked_count} key(s) on every node of the group."),
                false => eprintln!("No node answers. Revoked {revoked_count} key(s) {scope}."),
            }
        }
    }
    Ok(())
}

/// Returns true once all members of a group have saved the list in `file`, and false if no node runs.
async fn confirm_revocation(config: ClusterConfig, file: &KeyFile) -> Result<bool> {
    let (client, start) = (OperatorClient::new(config)?, Instant::now());
    let Ok(status) = client.get_any_status().await else { return Ok(false) };
    let rank = client.get_config().get_rank(&status.reporting_node)?;
    while client.get_confirmed_api_key_digest(rank).await.ok().flatten() != Some(file.read()?.compute_digest()) {
        if start.elapsed() >= CONFIRMATION_TIMEOUT {
            let cause = client.get_any_status().await.ok().and_then(|status| status.problem.or(status.warning));
            bail!(
                "the revocation is saved in {}, but no group has confirmed it ({}), so other nodes may still accept the \
                 key; repeat this command on a node that serves",
                file.get_path().display(),
                cause.as_deref().unwrap_or("a node cannot save its keys")
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(true)
}

fn format_keys(keys: &KeyList) -> Result<String> {
    let mut records: Vec<_> = keys.list_records().collect();
    records.sort_by_key(|(_, record)| (&record.name, record.created_unix_s));
    let mut rows = Vec::new();
    for (id, record) in records {
        let state = if record.is_revoked { "revoked" } else { "active" };
        let created = jiff::Timestamp::from_second(record.created_unix_s.try_into()?)?.to_string();
        let header = record.identity_header.as_deref().unwrap_or("-");
        let KeyLimits { is_batch, max_running_count, max_waiting_count, is_monitoring_only } = record.limits;
        let class = match (is_monitoring_only, is_batch) {
            (true, _) => "monitoring",
            (false, true) => "batch",
            (false, false) => "interactive",
        };
        let [running, waiting] =
            [max_running_count, max_waiting_count].map(|count| count.map_or("-".into(), |count| count.to_string()));
        rows.push([id, &record.name, state, &created, header, class, &running, &waiting].map(str::to_owned));
    }
    let titles = ["ID", "OWNER", "STATE", "CREATED", "IDENTITY HEADER", "CLASS", "MAX RUNNING", "MAX WAITING"];
    Ok(format_table(titles, rows.into_iter()))
}
