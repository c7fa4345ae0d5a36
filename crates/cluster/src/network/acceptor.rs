//! Accepts connections on a node's control and cable addresses, and routes each by its purpose.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use super::channel::run_channel;
use super::compatibility::{Incompatibility, check_peer_compatibility};
use super::handlers::{RequestPurpose, answer_command, answer_request_connection};
use super::membership::Membership;
use super::operator::answer_probe;
use super::reconfiguration::{answer_configuration_requests, answer_fenced_node};
use super::slice_peers::answer_slice_request;
use super::store_client::answer_key_queries;
use super::tls::{HANDSHAKE_TIMEOUT, get_peer_id, unwrap_server_tls};
use super::wire::{Hello, Purpose, Welcome, write_message};
use crate::config::NodeConfig;
use crate::formation::{ChannelId, ChannelKind};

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
        ensure!(get_channel_kind(purpose).is_none(), "{} is not in this group", names[peer_rank]);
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
    if hello.purpose == Purpose::Requests(RequestPurpose::StoreRelay) {
        ensure!(membership.is_serving(), "this node does not serve");
        if membership.lock_state().formation.get_leader() != Some(membership.rank) {
            tokio::time::sleep(FOLLOWER_RELAY_DELAY).await;
        }
    }
    let may_miss_api_keys = || !membership.received_api_keys.borrow().has_agreed || membership.may_miss_api_keys();
    ensure!(hello.purpose != Purpose::QueryApiKeys || !may_miss_api_keys(), "this node may miss API keys");
    let admission = match check_peer_compatibility(&membership.create_hello(hello.purpose), &hello) {
        Ok(()) => validate_link(&membership, address, peer_rank, &hello)
            .and_then(|()| register_client_process(&client_incarnations, &hello)),
        Err(Incompatibility::Mismatch(reason)) => Err(reason),
        Err(Incompatibility::Unknown) => bail!("a model is not hashed yet"),
    };
    let welcome: Welcome = admission.clone().map(|_| membership.incarnation);
    write_message(&mut stream, &welcome).await?;
    let _client_process = match admission {
        Ok(process) => process,
        Err(reason) => {
            get_channel_kind(hello.purpose).inspect(|_| membership.record_refusal(peer_rank, reason));
            return Ok(());
        }
    };
    match hello.purpose {
        Purpose::Channel(kind) => {
            _ = run_channel(&membership, ChannelId { peer_rank, kind }, hello.incarnation, stream).await;
            Ok(())
        }
        Purpose::Data => membership.accept_link(peer_rank, unwrap_server_tls(stream).await?).await,
        Purpose::Probe => answer_probe(unwrap_server_tls(stream).await?.stream).await,
        Purpose::Command(command) => answer_command(&membership, &mut stream, command).await,
        Purpose::Requests(purpose) => {
            answer_request_connection(membership.local.get_requests(), stream, purpose, hello).await
        }
        Purpose::Configuration => answer_configuration_requests(&membership, stream).await,
        Purpose::Slices => answer_slice_request(stream, membership.local.get_slice_service()),
        Purpose::QueryApiKeys => answer_key_queries(&membership, stream).await,
    }
}

/// Returns `None` unless the connection joins two nodes of one group.
fn get_channel_kind(purpose: Purpose) -> Option<ChannelKind> {
    match purpose {
        Purpose::Channel(kind) => Some(kind),
        Purpose::Data | Purpose::Probe => Some(ChannelKind::Cable),
        _ => None,
    }
}

/// Refuses a second process of a node, whose sessions would replace those of the first. The first counts until its
/// connections have dropped the result, which they do within `LEASE_DURATION_NS` of its death.
fn register_client_process(incarnations: &ClientIncarnations, hello: &Hello) -> Result<Option<Arc<u64>>, String> {
    if !matches!(hello.purpose, Purpose::Requests(RequestPurpose::StoreRelay | RequestPurpose::GroupSession)) {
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

/// Returns the reason to refuse a compatible peer's channel or data connection, which arrived at the listen address `address`.
fn validate_link(membership: &Membership, address: SocketAddr, peer_rank: usize, hello: &Hello) -> Result<(), String> {
    let Some(kind) = get_channel_kind(hello.purpose) else { return Ok(()) };
    let Membership { config, rank, .. } = membership;
    let (name, peer_name) = (&config.nodes[*rank].name, &hello.name);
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
