//! Accepts connections on a node's control and cable addresses, and routes each by its purpose.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use super::channel::run_channel;
use super::membership::Membership;
use super::operator::{answer_probe, diagnose_node};
use super::reconfiguration::{answer_configuration_requests, answer_fenced_node};
use super::relay::{answer_group, answer_relay};
use super::saved_requests::{answer_action, answer_usage};
use super::slice_peers::answer_slice_request;
use super::status_view::describe_identity_mismatch;
use super::store_client::{answer_erasure_query, answer_key_queries};
use super::store_copy::answer_store_copy;
use super::tls::{HANDSHAKE_TIMEOUT, get_peer_id, unwrap_server_tls};
use super::wire::{Hello, NodeReport, Purpose, Welcome, write_message};
use crate::config::NodeConfig;
use crate::formation::{ChannelId, ChannelKind};
use crate::own_thread::run_on_own_thread;

/// It exceeds the dialer's retry interval, so a node relays through the store's leader if it can. Only a paused leader is
/// replaced at once, whereas a paused follower would hold its relays until its heartbeats time out.
const FOLLOWER_RELAY_DELAY: Duration = Duration::from_millis(150);
/// Bounds the descriptors that unauthenticated connections can hold. Further ones wait in the listen backlog.
const MAX_HANDSHAKE_COUNT: usize = 128;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// By name, the process of each node that has a relay or a group session with this store node.
type ClientIncarnations = Mutex<BTreeMap<String, Weak<u64>>>;

/// Returns `None` for a cable address that no interface has, as while the machine at the other end is powered off.
pub async fn bind_listener(node: &NodeConfig, address: SocketAddr) -> Result<Option<TcpListener>> {
    match TcpListener::bind(address).await {
        Err(error) if error.kind() == ErrorKind::AddrNotAvailable && address != node.control => Ok(None),
        result => result.map(Some).with_context(|| format!("{} cannot listen on {address}", node.name)),
    }
}

async fn wait_for_cable_address(address: SocketAddr) -> TcpListener {
    let mut logged_kind = None;
    loop {
        match TcpListener::bind(address).await {
            Ok(listener) => {
                tracing::info!("listening on the cable address {address}");
                return listener;
            }
            Err(error) if logged_kind.replace(error.kind()) != Some(error.kind()) => {
                tracing::warn!("cannot listen on the cable address {address}, so that cable is down; retrying: {error}")
            }
            Err(_) => {}
        }
        sleep(ACCEPT_RETRY_INTERVAL).await;
    }
}

/// `listener` is the result of `bind_listener`.
pub async fn run_acceptor(membership: Arc<Membership>, address: SocketAddr, listener: Option<TcpListener>) {
    let listener = match listener {
        Some(listener) => listener,
        None => wait_for_cable_address(address).await,
    };
    #[cfg(target_os = "linux")]
    tokio::join!(
        accept_connections(&membership, address, &listener),
        super::shared_subnet::run_interface_acceptors(&membership, address, &listener)
    );
    #[cfg(not(target_os = "linux"))]
    accept_connections(&membership, address, &listener).await;
}

pub async fn accept_connections(membership: &Arc<Membership>, address: SocketAddr, listener: &TcpListener) {
    let (handshakes, client_incarnations) = (Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT)), Arc::default());
    while let Ok(permit) = Arc::clone(&handshakes).acquire_owned().await {
        match listener.accept().await {
            Ok((stream, peer_address)) => {
                let connection = handle_connection(
                    Arc::clone(membership),
                    address,
                    stream,
                    permit,
                    Arc::clone(&client_incarnations),
                );
                membership.spawn_task(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%peer_address, "dropped a connection: {error:#}");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%address, "cannot accept a connection: {error}");
                sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

async fn handle_connection(
    membership: Arc<Membership>,
    address: SocketAddr,
    stream: TcpStream,
    permit: OwnedSemaphorePermit,
    client_incarnations: Arc<ClientIncarnations>,
) -> Result<()> {
    let mut names = membership.list_known_names();
    let cluster_nodes = membership.config.whole_cluster.as_ref().map_or(&[][..], |cluster| &cluster.nodes);
    let first_cluster_index = names.len();
    names.extend(cluster_nodes.iter().map(|node| node.name.clone()));
    let (mut stream, peer_rank, hello) =
        timeout(HANDSHAKE_TIMEOUT, membership.credentials.accept(stream, &names)).await??;
    drop(permit);
    // A node of another group has the rights of an operator.
    let outside_node = peer_rank.checked_sub(first_cluster_index).map(|index| &cluster_nodes[index]);
    if outside_node.is_some() {
        let purpose = hello.clone().map_err(anyhow::Error::msg)?.purpose;
        ensure!(
            !matches!(purpose, Purpose::Channel(_) | Purpose::Data | Purpose::Probe),
            "{} is not in this group",
            names[peer_rank]
        );
    }
    if membership
        .config
        .nodes
        .get(peer_rank)
        .or(outside_node)
        .is_none_or(|node| node.id != get_peer_id(stream.get_ref().1))
    {
        return answer_fenced_node(&membership, stream, &hello.map_err(anyhow::Error::msg)?).await;
    }
    let hello = match hello {
        Ok(hello) => hello,
        Err(mismatch) => {
            membership.record_refusal(peer_rank, mismatch);
            return Ok(());
        }
    };
    if hello.purpose == Purpose::StoreRelay {
        ensure!(membership.is_serving(), "this node does not serve");
        if membership.lock_state().formation.get_leader() != Some(membership.rank) {
            tokio::time::sleep(FOLLOWER_RELAY_DELAY).await;
        }
    }
    let may_miss_api_keys = || !membership.received_api_keys.borrow().has_agreed || membership.may_miss_api_keys();
    ensure!(hello.purpose != Purpose::QueryApiKeys || !may_miss_api_keys(), "this node may miss API keys");
    if let Some(mismatch) = find_client_mismatch(&membership, &hello)? {
        return write_message(&mut stream, &Welcome::Err(mismatch)).await;
    }
    let _client_process = match register_client_process(&client_incarnations, &hello) {
        Ok(process) => process,
        Err(reason) => return write_message(&mut stream, &Welcome::Err(reason)).await,
    };
    let welcome: Welcome = validate_hello(&membership, address, peer_rank, &hello).map(|()| membership.incarnation);
    write_message(&mut stream, &welcome).await?;
    if let Err(reason) = welcome {
        membership.record_refusal(peer_rank, reason);
        return Ok(());
    }
    let get_requests = {
        let local = Arc::clone(&membership.local);
        move || local.get_requests()
    };
    match hello.purpose {
        Purpose::Channel(kind) => {
            _ = run_channel(&membership, ChannelId { peer_rank, kind }, hello.incarnation, stream).await
        }
        Purpose::Data => membership.accept_link(peer_rank, unwrap_server_tls(stream).await?).await?,
        Purpose::Probe => answer_probe(unwrap_server_tls(stream).await?.stream).await?,
        Purpose::GetStatus => {
            let status = membership
                .local
                .get_store_client()
                .map_or_else(|| membership.get_status(), |client| client.get_status());
            write_message(&mut stream, &status).await?
        }
        Purpose::QueryApiKeys => answer_key_queries(&membership, stream).await?,
        Purpose::ListErased => answer_erasure_query(stream, get_requests()).await?,
        Purpose::GroupSession => run_on_own_thread("group-session", answer_group(stream, get_requests())).await?,
        Purpose::SetDraining(command) => {
            write_message(&mut stream, &membership.handle_drain_command(command).await).await?
        }
        Purpose::DrainNode { is_draining } => {
            write_message(&mut stream, &membership.set_node_draining(is_draining)).await?
        }
        Purpose::QueryStop => write_message(&mut stream, &membership.are_all_nodes_stopping()).await?,
        Purpose::GetConfirmedApiKeys => {
            write_message(&mut stream, &membership.get_confirmed_api_key_digest().await).await?
        }
        Purpose::CopyStore => {
            run_on_own_thread("store-copy", async move { answer_store_copy(&mut stream, get_requests()).await }).await?
        }
        Purpose::Slices => answer_slice_request(stream, membership.local.get_slice_service())?,
        Purpose::StoreRelay | Purpose::Relay => {
            run_on_own_thread("relay-member", answer_relay(stream, get_requests(), hello)).await?
        }
        Purpose::Configuration => answer_configuration_requests(&membership, stream).await?,
        Purpose::GrantWaiver(waiver) => write_message(&mut stream, &membership.grant_waiver(waiver)).await?,
        Purpose::Diagnose => write_message(&mut stream, &diagnose_node(&membership).await).await?,
        Purpose::Usage => {
            run_on_own_thread("operator", async move { answer_usage(&mut stream, get_requests()).await }).await?
        }
        Purpose::SavedRequests => {
            run_on_own_thread("operator", async move { answer_action(&mut stream, get_requests()).await }).await?
        }
    }
    Ok(())
}

/// With several groups, a node outside the store's epoch accepts calls and computes, so it needs the members' identity.
fn find_client_mismatch(membership: &Membership, hello: &Hello) -> Result<Option<String>> {
    if !membership.config.is_store()
        || !matches!(hello.purpose, Purpose::StoreRelay | Purpose::Relay | Purpose::GroupSession)
    {
        return Ok(None);
    }
    let own = membership.get_own_report(&mut membership.lock_state()).clone();
    ensure!(!own.identity.is_empty() && own.identity.len() == hello.identity.len(), "a model is not hashed yet");
    let peer = NodeReport { identity: hello.identity.clone(), ..NodeReport::default() };
    Ok(describe_identity_mismatch((&hello.name, &peer), (&membership.credentials.name, &own)))
}

/// Refuses a second process of a node, whose sessions would replace those of the first. The first counts until its
/// connections have dropped the result, which they do within `LEASE_DURATION_NS` of its death.
fn register_client_process(incarnations: &ClientIncarnations, hello: &Hello) -> Result<Option<Arc<u64>>, String> {
    if !matches!(hello.purpose, Purpose::StoreRelay | Purpose::GroupSession) {
        return Ok(None);
    }
    let mut incarnations = incarnations.lock().unwrap_or_else(PoisonError::into_inner);
    let known = incarnations.entry(hello.name.clone()).or_default();
    let incarnation = known.upgrade().unwrap_or_else(|| Arc::new(hello.incarnation));
    *known = Arc::downgrade(&incarnation);
    match *incarnation == hello.incarnation {
        true => Ok(Some(incarnation)),
        false => Err(format!("another process named {} is connected to the store; stop one of them", hello.name)),
    }
}

/// Returns the reason to refuse a connection that arrived at the listen address `address`.
fn validate_hello(membership: &Membership, address: SocketAddr, peer_rank: usize, hello: &Hello) -> Result<(), String> {
    let Membership { config, rank, membership_entries, .. } = membership;
    let (name, peer_name) = (&config.nodes[*rank].name, &hello.name);
    let kind = match hello.purpose {
        Purpose::GetStatus | Purpose::SetDraining(_) | Purpose::Diagnose | Purpose::SavedRequests | Purpose::Usage => {
            return Ok(());
        }
        Purpose::GrantWaiver(_) | Purpose::GetConfirmedApiKeys | Purpose::CopyStore | Purpose::QueryStop => {
            return Ok(());
        }
        Purpose::Slices | Purpose::Configuration | Purpose::Relay | Purpose::DrainNode { .. } => return Ok(()),
        Purpose::StoreRelay | Purpose::QueryApiKeys | Purpose::GroupSession | Purpose::ListErased => return Ok(()),
        Purpose::Channel(kind) => kind,
        Purpose::Data | Purpose::Probe => ChannelKind::Cable,
    };
    if let Some(mismatch) = describe_file_mismatch((name, membership_entries), (peer_name, &hello.membership_entries)) {
        return Err(mismatch);
    }
    let (version, peer_version) = (config.applied_version, hello.applied_version);
    if version != peer_version {
        return Err(format!(
            "the applied configuration differs: {name} has {version}, and {peer_name} has {peer_version}"
        ));
    }
    if hello.purpose != Purpose::Probe {
        membership.check_upgrade_state(&mut membership.lock_state(), &hello.upgrade_state)?;
        membership.check_key_origin(hello)?;
    }
    let expected_address = match kind {
        ChannelKind::Control => Some(config.nodes[*rank].control),
        ChannelKind::Cable => config.find_cable(*rank, peer_rank).map(|(own_end, _)| own_end.address),
    };
    if expected_address != Some(address) || peer_rank <= *rank {
        return Err(format!(
            "{peer_name} reached {name} at {address}, which belongs to another link; check the dial addresses"
        ));
    }
    match membership.lock_state().formation.is_acceptable(ChannelId { peer_rank, kind }, hello.incarnation) {
        true => Ok(()),
        false => Err(membership.describe_second_process(peer_rank)),
    }
}

/// Takes two (node name, `ClusterConfig::list_membership_entries`), and names the first entry that differs.
pub fn describe_file_mismatch(first: (&str, &[String]), second: (&str, &[String])) -> Option<String> {
    [(first, second), (second, first)].into_iter().find_map(|((name, entries), (other_name, other_entries))| {
        let entry = entries.iter().find(|entry| !other_entries.contains(entry))?;
        Some(format!("the cluster file differs: {name} has \"{entry}\", and {other_name} does not"))
    })
}
