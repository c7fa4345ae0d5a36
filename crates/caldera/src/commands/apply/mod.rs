//! `caldera apply`: makes a cluster file the configuration of a serving group.

mod change;
mod connection;

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use caldera_cluster::configuration::{
    ConfigurationRecord, adapt_config, check_online_change, format_applied_header, format_version_comment,
    keep_local_settings, list_differences, load_applied_config,
};
use caldera_cluster::network::{CommitReply, ConfigurationState, Credentials};
use caldera_cluster::{CertificateUse, ClusterConfig, remove_optional_file};
use caldera_server::ServerOptions;
use caldera_system::NodeSet;
use clap::Args;
use futures_util::future::join_all;

use self::change::{Change, POLL_INTERVAL};
use self::connection::{Connector, has_bundles, open_session};
use super::init::AUTHORITY_DIRECTORY_NAME;
use super::status::ClusterArguments;

/// For the first group of the new configuration, and for the new nodes to join it.
const FORMATION_TIMEOUT: Duration = Duration::from_secs(30);
/// For a group that is changing its epoch.
const SETTLING_DELAY: Duration = Duration::from_secs(3);
const REFUSAL: &str = "nothing has changed";

#[derive(Args)]
pub struct ApplyArguments {
    /// The new cluster file. In the --output of `caldera init`, the bundles' certificates apply too [default: --config]
    #[arg(value_name = "CLUSTER_FILE")]
    file: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Show and check the change, but do not apply it
    #[arg(long)]
    dry_run: bool,
    /// Do not ask for confirmation on a terminal
    #[arg(long, conflicts_with = "dry_run")]
    yes: bool,
    /// Remove or replace an absent machine even if it may hold the only copy of requests, deletions or revocations
    #[arg(long)]
    accept_stale_stores: bool,
    /// Print the configuration in effect as a cluster file
    #[arg(long, conflicts_with_all = ["dry_run", "yes", "accept_stale_stores"])]
    show: bool,
}

pub async fn run(
    ApplyArguments { file, cluster, dry_run, yes, accept_stale_stores, show }: ApplyArguments,
) -> Result<()> {
    let path = file.as_deref().unwrap_or(cluster.get_path());
    let new = ClusterConfig::load(path)?;
    let runs_several_groups = ClusterConfig::load(cluster.get_path()).is_ok_and(|config| config.has_several_groups());
    anyhow::ensure!(
        !new.has_several_groups() && !runs_several_groups,
        "`caldera apply` needs a cluster of one group; edit the cluster file on each node and restart them"
    );
    ServerOptions::from_config(&new, 0).with_context(|| path.display().to_string())?;
    let local_paths = [cluster.get_path()].into_iter().chain(file.as_deref());
    let connector = Connector::new(&new, &Vec::from_iter(local_paths.flat_map(load_applied_config)))?;
    let (credentials, state) = wait_for_group(&connector).await?;
    if show {
        print!(
            "{}\n{}",
            format_applied_header(state.record.version),
            format_local_config(credentials, &state, &new).await?
        );
        return Ok(());
    }
    if file.is_none() {
        check_file_is_recent(&new, &state)?;
    }
    let mut change = Change::plan(credentials, state.clone(), &new).await.context(REFUSAL)?;
    change.accepts_stale_stores = accept_stale_stores;
    if change.description.is_empty() {
        wait_for_saved_epoch(credentials, &state).await?;
        if !dry_run {
            remove_previous_authorities(&new)?;
        }
        println!("The group already runs this configuration.");
        return Ok(());
    }
    println!("Changes:\n  {}", change.description.join("\n  "));
    let mut absent_nodes = change.check_safety().await.context(REFUSAL)?;
    if !absent_nodes.is_empty() {
        println!("warning: the group will serve without {}", new.join_names(absent_nodes));
    }
    if dry_run {
        return Ok(());
    }
    ensure!(yes || ask_for_confirmation()?, REFUSAL);
    let mut sessions = change.prepare_nodes(&mut absent_nodes).await.context(REFUSAL)?;
    let (name, kv_token_capacity) = change.find_min_kv_capacity(&mut sessions).await.context(REFUSAL)?;
    let epoch_counter = change.check_epoch(&mut sessions).await.context(REFUSAL)?;
    let commit_result = match sessions[0].commit_change(epoch_counter, kv_token_capacity.unwrap_or(0)).await {
        Ok(CommitReply::RequestTooLong(length)) => {
            bail!("{REFUSAL}: {}", describe_kv_shortage(name, kv_token_capacity, length))
        }
        Ok(CommitReply::Refused(cause)) => bail!("{REFUSAL}: {cause}"),
        result => result.map(drop),
    };
    let expected_members = NodeSet::from_count(new.nodes.len()) - absent_nodes;
    let members = wait_for_change(&connector, &change.record, expected_members, epoch_counter, commit_result).await?;
    remove_previous_authorities(&new)?;
    println!("The group serves with configuration {}.", change.record.version);
    if let Some(Err(error)) = file.is_some().then(|| append_version_comment(&new, change.record.version)) {
        println!(
            "note: cannot add the line `{}` to {}: {error}",
            format_version_comment(change.record.version),
            path.display()
        );
    }
    if !expected_members.is_subset(members) {
        println!("warning: {} has not joined yet; see `caldera status`", new.join_names(expected_members - members));
    }
    Ok(())
}

/// Lets the nodes tell later edits of `file` from its older copies. Appending keeps the file's owner and comments.
fn append_version_comment(file: &ClusterConfig, version: u64) -> std::io::Result<()> {
    writeln!(
        std::fs::File::options().append(true).open(file.find_file_path())?,
        "\n{}",
        format_version_comment(version)
    )
}

/// Returns the configuration in effect, as the node on this machine needs it. `state` is that of any member, whose
/// directories, model path and own edits can differ.
async fn format_local_config(
    credentials: &Credentials,
    state: &ConfigurationState,
    file: &ClusterConfig,
) -> Result<String> {
    let running = ClusterConfig::parse(&state.running_text)?;
    let mut local_ranks = (0..file.nodes.len()).filter(|&rank| file.has_node_key(rank));
    let Some(rank) = local_ranks.find_map(|rank| running.find_node(&(&file.nodes[rank]).into())) else {
        return Ok(state.running_text.clone());
    };
    // An edit of the cluster files changes neither the version nor the record.
    if let Ok((_, own)) = open_session(credentials, &running.nodes[rank]).await
        && own.running_version == state.running_version
        && own.record == state.record
        && own.compatibility == state.compatibility
    {
        return Ok(own.running_text);
    }
    let mut config = keep_local_settings(running, file);
    let local = adapt_config(config.clone(), file);
    // The node's own path belongs to the model that its file names.
    if config.settings.model == local.settings.model {
        let model = &mut config.nodes[rank].settings.model;
        *model = model.take().or_else(|| local.nodes[rank].settings.model.clone());
    }
    if check_online_change(&local, &config, rank).is_err() {
        let differences = list_differences(&local, &config)?.join("; ");
        eprintln!("warning: the output has the group's model settings, which differ from this file's: {differences}");
    }
    config.format_text()
}

/// Takes the result of `Change::find_min_kv_capacity`, and the greatest `length` that a running request can reach.
fn describe_kv_shortage(name: &str, kv_token_capacity: Option<usize>, length: usize) -> String {
    match kv_token_capacity {
        Some(capacity) => format!(
            "a running request can reach {length} tokens, and {name} would have KV memory for {capacity}; raise kv_memory or \
             memory_limit, or run `caldera drain` first"
        ),
        None => format!(
            "{name} runs with another kv_memory or memory_limit, so its KV memory for the running requests is unknown; run \
             `caldera init`, install its bundle again and restart it, or run `caldera drain` first"
        ),
    }
}

/// Call it when the members run `new`. If that is an --output with bundles, they then have its cluster authority.
fn remove_previous_authorities(new: &ClusterConfig) -> Result<()> {
    let paths = CertificateUse::Cluster.get_paths(&new.directory.join(AUTHORITY_DIRECTORY_NAME), "");
    if has_bundles(new) { remove_optional_file(&paths.get_previous_authorities_path()) } else { Ok(()) }
}

/// Tolerates a change of the epoch.
async fn wait_for_group(connector: &Connector) -> Result<(&Credentials, ConfigurationState)> {
    let start = Instant::now();
    loop {
        match connector.find_serving_node().await {
            Err(_) if start.elapsed() < SETTLING_DELAY => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

/// A node's own cluster file may lack a node by age alone, if it has missed a change or its bundle is read-only.
fn check_file_is_recent(file: &ClusterConfig, state: &ConfigurationState) -> Result<()> {
    let local_config = load_applied_config(&file.get_path())?;
    let has_missed_change = local_config.applied_version < state.record.version && !has_bundles(file);
    let config = if has_missed_change { ClusterConfig::parse(&state.running_text)? } else { local_config };
    if let Some(node) = config.nodes.iter().find(|&node| file.find_node(&node.into()).is_none()) {
        bail!(
            "this machine's cluster file is from before {} joined, and would remove that node; edit the output of `caldera \
             apply --show` instead",
            node.name
        );
    }
    Ok(())
}

fn ask_for_confirmation() -> Result<bool> {
    if !std::io::stdin().is_terminal() || !std::io::stdout().is_terminal() {
        return Ok(true);
    }
    print!("Apply them? [y/N] ");
    std::io::stdout().flush()?;
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    Ok(["y", "yes"].contains(&answer.trim().to_ascii_lowercase().as_str()))
}

/// An absent node may hold an interrupted change, which must not take effect after this command's verdict.
async fn wait_for_saved_epoch(credentials: &Credentials, state: &ConfigurationState) -> Result<()> {
    let start = Instant::now();
    while !has_saved_epoch(credentials, state).await {
        ensure!(
            start.elapsed() < FORMATION_TIMEOUT,
            "a member cannot save its epoch, so an interrupted change may still take effect"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns whether every member of the group of `state` has synced that it has served in that epoch. Each later group has
/// one of them, and so discards a change that is pending since an earlier epoch.
async fn has_saved_epoch(credentials: &Credentials, state: &ConfigurationState) -> bool {
    let (Ok(config), Some((_, members))) = (ClusterConfig::parse(&state.running_text), state.group) else {
        return false;
    };
    let sessions = join_all(members.iter().map(|rank| open_session(credentials, &config.nodes[rank]))).await;
    let has_saved = |member: &ConfigurationState| {
        member.saved_epoch_counter >= state.epoch_counter && member.record == state.record
    };
    sessions.iter().all(|result| result.as_ref().is_ok_and(|(_, state)| has_saved(state)))
}

/// Returns the members that serve with `record`. The leader's answer can be lost although it has committed the change.
async fn wait_for_change(
    connector: &Connector,
    record: &ConfigurationRecord,
    expected_members: NodeSet,
    epoch_counter: u64,
    commit_result: Result<()>,
) -> Result<NodeSet> {
    let start = Instant::now();
    loop {
        let is_late = start.elapsed() >= FORMATION_TIMEOUT;
        match (connector.find_serving_node().await, &commit_result) {
            (Ok((_, state)), _) if state.record == *record => {
                let members = state.group.unwrap_or_default().1;
                if is_late || expected_members.is_subset(members) {
                    return Ok(members);
                }
            }
            (Ok((credentials, state)), Err(error)) => {
                let is_discarded = state.epoch_counter > epoch_counter && has_saved_epoch(credentials, &state).await;
                ensure!(!is_discarded, "{REFUSAL}: {error:#}");
                ensure!(!is_late, "the change was interrupted, and may still take effect: {error:#}");
            }
            (Ok((_, state)), Ok(())) if is_late => {
                bail!("the group serves with configuration {}", state.record.version)
            }
            (Err(error), Ok(())) if is_late => {
                return Err(error.context("the change is saved, but no group has confirmed it"));
            }
            (Err(error), Err(_)) if is_late => {
                return Err(error.context("the change was interrupted, and may take effect when a group forms"));
            }
            _ => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
