//! `caldera keys`: edits the key list of this machine's node, which the node then sends to its peers.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use caldera_cluster::network::operator::OperatorClient;
use caldera_requests::parse_day;
use caldera_server::{KeyError, KeyFile, KeyLimits, KeyList, KeyRecord, ScopeName, parse_duration_s};
use clap::{Args, Subcommand};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;

use super::key_listing::format_keys;
use super::status::ClusterArguments;
use crate::runtime::block_on;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct KeysArguments {
    #[command(subcommand)]
    command: KeysCommand,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// This machine's node [default: each node whose data directory exists here]
    #[arg(long, global = true)]
    name: Option<String>,
}

#[derive(Subcommand)]
enum KeysCommand {
    /// Create a key and print it. It cannot be shown again. Exits with 1 unless a group confirms it, or this machine has the data directories of all stopped nodes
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
        /// Share cached prompts with the other keys in this scope, as in `keys grant`. May be repeated
        #[arg(long = "cache-scope", value_name = "SCOPE")]
        cache_scopes: Vec<ScopeName>,
        /// Let a cache hint keep a request and its cached prompt this long, such as 7d, even beyond request_retention_s
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        max_cache_retention: Option<u32>,
        /// Refuse the key after this time, such as 90d, or from the start of this day in UTC
        #[arg(long, value_name = "DURATION|YYYY-MM-DD", value_parser = parse_expiry)]
        expires: Option<u64>,
        /// Allow only reading the status and the metrics
        #[arg(long, conflicts_with_all = ["identity_header", "batch", "max_running", "max_waiting", "cache_scopes", "max_cache_retention"])]
        monitoring: bool,
    },
    /// List all keys, without their secrets
    List {
        /// Print one JSON object for each line
        #[arg(long)]
        json: bool,
    },
    /// Let one key, or all keys of an owner, share cached prompts with the other keys in a scope
    Grant(ScopeArguments),
    /// Undo `grant` for new requests
    Withdraw(ScopeArguments),
    /// Revoke one key, or all keys of an owner, permanently. Exits with 1 if a node may still accept such a key, or a stopped one may have another
    Revoke { id_or_owner: String },
}

#[derive(Args)]
struct ScopeArguments {
    id_or_owner: String,
    /// LABEL=VALUE for the requests with that label, LABEL=* for one scope for each value, or a NAME for all other requests
    scope: ScopeName,
}

fn parse_duration(text: &str) -> Result<u32> {
    parse_duration_s(text).context("write a duration as a whole number with s, m, h or d")
}

/// Returns the time in seconds since 1970.
fn parse_expiry(text: &str) -> Result<u64> {
    let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let expiry_s = (parse_duration_s(text).map(|duration_s| now_s + u64::from(duration_s)))
        .or_else(|| parse_day(text).map(|day| u64::from(day) * 86_400))
        .context("write a duration such as 90d, or a date as YYYY-MM-DD")?;
    ensure!(expiry_s > now_s, "that time has passed");
    ensure!(expiry_s <= jiff::Timestamp::MAX.as_second() as u64, "that date is too late; omit --expires instead");
    Ok(expiry_s)
}

/// Where a key list is in effect.
#[derive(Clone, Copy)]
enum Scope {
    /// `unmerged_node` is absent, and may have further keys.
    Group {
        unmerged_node: Option<usize>,
        unreadable_file_node: Option<usize>,
    },
    Machine,
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Group { .. } => "on every node of the group",
            Self::Machine => "in the data directory of every node. No node is running",
        })
    }
}

pub fn run(arguments: KeysArguments) -> Result<()> {
    let config = arguments.cluster.load_config()?;
    if let Some(cluster) = &config.whole_cluster {
        let names = Vec::from_iter(config.nodes.iter().map(|node| node.name.as_str())).join(", ");
        let named_rank = arguments.name.as_deref().map(|name| cluster.get_rank(name)).transpose()?;
        ensure!(
            named_rank.map_or_else(
                || (0..config.nodes.len()).any(|rank| config.has_node_key(rank)),
                |rank| cluster.nodes[rank].store.is_some()
            ),
            "only nodes with a store save API keys; run this on one of {names}, as a user who can read its bundle"
        );
    }
    let ranks = match &arguments.name {
        Some(name) => config.get_rank(name).map(|rank| rank..rank + 1)?,
        // A machine may still have the directory of an earlier node beside its own.
        None => 0..config.nodes.len(),
    };
    let directories = ranks.map(|rank| config.get_data_directory(rank)).filter(|directory| directory.is_dir());
    let files: Vec<_> = directories.map(|directory| KeyFile::new(&directory)).collect();
    // A list in a directory that no node uses would have no effect, and a revocation there would mislead.
    ensure!(
        !files.is_empty(),
        "the node's data directory does not exist on this machine; run this on a node that has been started"
    );
    match arguments.command {
        KeysCommand::Create {
            owner,
            identity_header,
            batch,
            max_running,
            max_waiting,
            cache_scopes,
            max_cache_retention,
            expires,
            monitoring,
        } => {
            let [max_running_count, max_waiting_count] = [max_running, max_waiting].map(|count| count.map(u32::from));
            let limits = KeyLimits {
                is_batch: batch,
                max_running_count,
                max_waiting_count,
                is_monitoring_only: monitoring,
                expires_unix_s: expires,
                max_cache_retention_s: max_cache_retention.unwrap_or(0),
            };
            let mut new_keys = KeyList::default();
            let key = new_keys.create_limited_key(&owner, identity_header.as_deref(), limits)?;
            cache_scopes.iter().try_for_each(|scope| new_keys.set_cache_scope(&owner, scope, true).map(drop))?;
            block_on(add_key(&OperatorClient::new(config)?, &files, new_keys))?;
            writeln!(io::stdout(), "{key}")?;
            eprintln!("The key is valid on every node of the group. Every request now needs a key.");
        }
        KeysCommand::List { json } => write!(io::stdout(), "{}", format_keys(&read_merged_keys(&files)?, json)?)?,
        KeysCommand::Grant(arguments) => {
            let key_count = block_on(set_cache_scope(&OperatorClient::new(config)?, &files, &arguments, true))?;
            eprintln!("Granted the scope to {key_count} key(s) that lacked it.");
        }
        KeysCommand::Withdraw(arguments) => {
            let key_count = block_on(set_cache_scope(&OperatorClient::new(config)?, &files, &arguments, false))?;
            eprintln!("Withdrew the scope from {key_count} key(s).");
        }
        KeysCommand::Revoke { id_or_owner } => {
            let client = OperatorClient::new(config)?;
            let (revoked_count, scope) = block_on(async {
                let (revoked_count, scope) = revoke_keys(&client, &files, &id_or_owner).await?;
                Ok((revoked_count + revoke_expired_keys(&client, &files, &id_or_owner).await?, scope))
            })?;
            eprintln!("Revoked {revoked_count} key(s) {scope}.");
        }
    }
    Ok(())
}

fn read_merged_keys(files: &[KeyFile]) -> Result<KeyList, KeyError> {
    let mut keys = KeyList::default();
    files.iter().try_for_each(|file| file.read().map(|list| keys.merge(&list)))?;
    Ok(keys)
}

/// Returns whether `files` has the list of each node. Nodes on separate machines may use one path.
fn has_every_list(client: &OperatorClient, files: &[KeyFile]) -> bool {
    BTreeSet::from_iter(files.iter().map(KeyFile::get_path)).len() == client.get_config().nodes.len()
}

/// `new_keys` has one key. No operator may get it before every member has it: a revocation by owner could miss it, and
/// one of the owner's previous key would cancel the owner's requests.
async fn add_key(client: &OperatorClient, files: &[KeyFile], mut new_keys: KeyList) -> Result<()> {
    const FAILURE: &str =
        "no key was created, because no group can confirm it; repeat this command on a node that serves";
    let check_scope = |scope| check_running_group(client, files, scope);
    // A list that lacks a change cannot tell a rotation from a new key after the revocation of the owner's last one.
    let mut confirmed_keys = None;
    let find_confirmed_list = |digest| {
        let lists: Vec<_> = files.iter().map(KeyFile::read).collect::<Result<_, _>>()?;
        confirmed_keys = lists.into_iter().find(|keys| keys.compute_digest() == digest);
        Ok(confirmed_keys.is_some())
    };
    wait_for_confirmation(client, find_confirmed_list).await.and_then(check_scope).context(FAILURE)?;
    new_keys.assign_generations(&confirmed_keys.map_or_else(|| read_merged_keys(files), Ok)?);
    let save_keys = |new_keys: &KeyList| -> Result<Vec<u64>, KeyError> {
        let add_keys = |keys: &mut KeyList| keys.add_new_keys(new_keys).map(|()| keys.compute_digest());
        files.iter().map(|file| file.update(add_keys)).collect()
    };
    // An unused directory may accept a key that the node's own list refuses.
    files.iter().try_for_each(|file| file.read()?.add_new_keys(&new_keys))?;
    save_keys(&new_keys)?;
    let result = wait_for_confirmation(client, |digest| Ok(save_keys(&new_keys)?.contains(&digest))).await;
    let result = result.and_then(check_scope);
    if result.is_err() {
        new_keys.withdraw_keys();
        save_keys(&new_keys)?;
    }
    result.context(FAILURE)
}

/// Returns the number of keys that were not yet revoked, and where the revocation is in effect.
async fn revoke_keys(client: &OperatorClient, files: &[KeyFile], id_or_owner: &str) -> Result<(usize, Scope)> {
    let mut revoked_counts = vec![0; files.len()];
    let mut save_revocation =
        || update_matching_lists(files, &mut revoked_counts, |keys| keys.revoke_keys(id_or_owner));
    save_revocation()?;
    // The node may receive further keys of the owner meanwhile.
    let result = wait_for_confirmation(client, |digest| Ok(save_revocation()?.contains(&digest))).await;
    // An absent node may have further keys of an owner, but an ID names one key.
    let has_id = |keys: KeyList| keys.list_records().any(|(id, _)| id.eq_ignore_ascii_case(id_or_owner.trim()));
    let is_key_id = files.iter().any(|file| file.read().is_ok_and(has_id));
    let scope = result.and_then(|scope| check_running_group(client, files, scope).map(|()| scope)).context(
        "the revocation is saved on this machine, but no group has confirmed it, so other nodes may still accept the \
         key; repeat this command on a node that serves",
    )?;
    if !is_key_id {
        check_unknown_keys(client, files, scope).context("the known keys are revoked")?;
    }
    Ok((revoked_counts.into_iter().max().unwrap_or(0), scope))
}

/// Returns the Unix time of node `rank`, which it reports once it too has seen the latest keys confirmed.
async fn read_node_clock(client: &OperatorClient, rank: usize) -> Option<u64> {
    let start = Instant::now();
    while start.elapsed() < CONFIRMATION_TIMEOUT {
        if let Some(confirmed) = client.get_confirmed_api_key_digest(rank).await.ok()? {
            return Some(confirmed.unix_s);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    None
}

/// Revokes the other keys of the owner of key `id` if all have expired, so that its requests are cancelled. Returns their count.
///
/// One wall clock may be wrong, so the keys must have expired by that of every node.
async fn revoke_expired_keys(client: &OperatorClient, files: &[KeyFile], id: &str) -> Result<usize> {
    let keys = read_merged_keys(files)?;
    let Some((_, KeyRecord { name, .. })) = keys.find_records(id).next() else { return Ok(0) };
    let other_keys = Vec::from_iter(keys.find_records(name).filter(|(_, record)| !record.is_revoked));
    if other_keys.is_empty() || !other_keys.iter().all(|(_, record)| record.limits.has_expired()) {
        return Ok(0);
    }
    let clocks = join_all((0..client.get_config().nodes.len()).map(|rank| read_node_clock(client, rank))).await;
    let min_unix_s = clocks.into_iter().min().flatten().unwrap_or(0);
    if !other_keys.iter().all(|(_, record)| record.limits.has_expired_at(min_unix_s)) {
        eprintln!(
            "The other keys of {name} have expired by this machine's clock, but not every node confirms that, so its \
             requests continue. `caldera keys revoke {name}` cancels them."
        );
        return Ok(0);
    }
    for (id, _) in &other_keys {
        revoke_keys(client, files, id).await?;
    }
    Ok(other_keys.len())
}

/// Fails if a list that the confirmation at `scope` has not covered may have further keys or later changes of cache scopes.
fn check_unknown_keys(client: &OperatorClient, files: &[KeyFile], scope: Scope) -> Result<()> {
    let has_every_list = has_every_list(client, files);
    if !has_every_list && let Scope::Group { unmerged_node: Some(node), .. } = scope {
        let name = &client.get_config().nodes[node].name;
        bail!(
            "the absent node {name} may have another key of this owner, or a later change of its cache scopes; repeat \
             this command when {name} has rejoined, and for a revocation or withdrawal, run it on {name} before you start it"
        );
    }
    let unreadable_file_node = match scope {
        Scope::Group { unreadable_file_node: Some(node), .. } => Some(node),
        // With `has_every_list`, `files` has one entry for each node.
        _ => files.iter().position(|file| has_every_list && !file.list_unreadable_paths().is_empty()),
    };
    if let Some(node) = unreadable_file_node {
        let name = &client.get_config().nodes[node].name;
        bail!(
            "api-keys.unreadable-* in the data directory of {name} may have another key of this owner, or a later \
             change of its cache scopes; make that file readable or delete it, restart {name}, and repeat this command"
        );
    }
    Ok(())
}

/// Returns the number of keys that have changed. A grant that no group confirms is undone, since it could otherwise take
/// effect although the command failed. A confirmed state is then saved again, so that it prevails over such attempts.
async fn set_cache_scope(
    client: &OperatorClient,
    files: &[KeyFile],
    ScopeArguments { id_or_owner, scope }: &ScopeArguments,
    is_granted: bool,
) -> Result<usize> {
    const FAILURE: &str = "no group has confirmed the change; repeat this command on a node that serves";
    let (earlier_keys, mut changed_counts) = (read_merged_keys(files)?, vec![0; files.len()]);
    let mut save_change = |is_granted| {
        update_matching_lists(files, &mut changed_counts, |keys| keys.set_cache_scope(id_or_owner, scope, is_granted))
    };
    save_change(is_granted)?;
    let result = wait_for_confirmation(client, |digest| Ok(save_change(is_granted)?.contains(&digest))).await;
    let result = result.and_then(|scope| check_running_group(client, files, scope));
    let changed_count = changed_counts.iter().copied().max().unwrap_or(0);
    if result.is_err() && is_granted && changed_count > 0 {
        update_matching_lists(files, &mut changed_counts, |keys| {
            Ok(keys.undo_grant(id_or_owner, scope, &earlier_keys))
        })?;
    }
    result.context(FAILURE)?;
    let mut confirmed_keys = read_merged_keys(files)?;
    // A mistyped scope must not look like a withdrawn one, but the repetition of an unconfirmed withdrawal succeeds.
    ensure!(
        confirmed_keys.find_records(id_or_owner).any(|(_, record)| record.cache_scopes.has_had_scope(scope)),
        "no such key has this scope, which is case-sensitive; `caldera keys list` shows them"
    );
    // The node may have received an unconfirmed change meanwhile.
    confirmed_keys.set_cache_scope(id_or_owner, scope, is_granted)?;
    confirmed_keys.confirm_cache_scope(id_or_owner, scope);
    let mut save_confirmation = || {
        update_matching_lists(files, &mut changed_counts, |keys| {
            keys.merge_cache_scopes(&confirmed_keys);
            keys.set_cache_scope(id_or_owner, scope, is_granted)
        })
    };
    save_confirmation()?;
    let confirmation =
        wait_for_confirmation(client, |digest| Ok(save_confirmation()?.contains(&digest))).await.context(FAILURE)?;
    check_running_group(client, files, confirmation).context(FAILURE)?;
    check_unknown_keys(client, files, confirmation).context("the change is in effect for the known keys")?;
    Ok(changed_count)
}

/// Applies `change` to each list that has the key, adds its result to that list's entry in `changed_counts`, and returns
/// the digests of those lists.
fn update_matching_lists(
    files: &[KeyFile],
    changed_counts: &mut [usize],
    change: impl Fn(&mut KeyList) -> Result<usize, KeyError>,
) -> Result<Vec<u64>, KeyError> {
    let mut digests = Vec::new();
    for (file, changed_count) in files.iter().zip(changed_counts) {
        let change_list = |keys: &mut KeyList| {
            *changed_count += change(keys)?;
            Ok(keys.compute_digest())
        };
        match file.update(change_list) {
            Err(KeyError::NotFound) => {}
            result => digests.push(result?),
        }
    }
    if digests.is_empty() { Err(KeyError::NotFound) } else { Ok(digests) }
}

/// A refused connection does not show that another machine's node has stopped: its address may have changed.
fn check_running_group(client: &OperatorClient, files: &[KeyFile], scope: Scope) -> Result<()> {
    ensure!(
        matches!(scope, Scope::Group { .. }) || has_every_list(client, files),
        "no node is running at the addresses in this machine's cluster file"
    );
    Ok(())
}

/// Waits until all members of a group have saved a list whose digest `is_expected`, or returns at once if no node runs.
/// Returns where the list is in effect.
async fn wait_for_confirmation(
    client: &OperatorClient,
    mut is_expected: impl FnMut(u64) -> Result<bool>,
) -> Result<Scope> {
    // After any other error, such as a timeout or a failed handshake, the node may be running.
    let is_stopped = |error: &anyhow::Error| {
        error
            .root_cause()
            .downcast_ref::<io::Error>()
            .is_some_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    };
    let start = Instant::now();
    loop {
        let ranks = 0..client.get_config().nodes.len();
        let mut replies: FuturesUnordered<_> = ranks.map(|rank| client.get_confirmed_api_key_digest(rank)).collect();
        let mut are_all_stopped = true;
        while let Some(reply) = replies.next().await {
            are_all_stopped &= reply.as_ref().is_err_and(is_stopped);
            match reply {
                Ok(Some(confirmed)) if is_expected(confirmed.digest)? => {
                    return Ok(Scope::Group {
                        unmerged_node: confirmed.unmerged_node,
                        unreadable_file_node: confirmed.unreadable_file_node,
                    });
                }
                Ok(Some(_)) => break,
                _ => {}
            }
        }
        if are_all_stopped {
            return Ok(Scope::Machine);
        }
        if start.elapsed() >= CONFIRMATION_TIMEOUT {
            let status = client.get_any_status().await?;
            bail!(status.problem.or(status.warning).unwrap_or("a node cannot save its keys".into()));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
