//! Tries the addresses and cables of a configuration before it is committed.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, bail};
use caldera_system::{NodeId, NodeSet};
use futures_util::future::join_all;

use super::messages::ReachedPeers;
use crate::config::ClusterConfig;
use crate::configuration::keep_local_settings;
use crate::formation::ChannelId;
use crate::network::membership::Membership;
use crate::network::tls::{DialRoute, open_socket};

/// One lost packet must not refuse a change.
const PROBE_ATTEMPT_COUNT: usize = 3;

fn are_overlapping(first: SocketAddr, second: SocketAddr) -> bool {
    first.port() == second.port()
        && (first.ip() == second.ip() || first.ip().is_unspecified() || second.ip().is_unspecified())
}

/// Fails if the node would have to restart for `new`, since its listener on `api_address` moves only after the successor
/// membership has bound its addresses.
pub(super) fn check_api_address_is_unused(api_address: SocketAddr, new: &ClusterConfig, rank: usize) -> Result<()> {
    match new.list_listen_addresses(rank).into_iter().find(|&address| are_overlapping(address, api_address)) {
        Some(address) => bail!("cannot listen on {address}, which the API uses; move the API in an earlier change"),
        None => Ok(()),
    }
}

/// Takes two (configuration, rank of this node). A cable's address may be absent while its other end is powered off.
pub(super) fn check_new_addresses(
    (old, old_rank): (&ClusterConfig, usize),
    (new, rank): (&ClusterConfig, usize),
) -> Result<()> {
    let (node, old_addresses) =
        (&new.nodes[rank], [old.list_listen_addresses(old_rank), vec![old.nodes[old_rank].api]].concat());
    for address in new.list_listen_addresses(rank).into_iter().chain([node.api]) {
        let overlaps = |other: &SocketAddr| are_overlapping(address, *other);
        match std::net::TcpListener::bind(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse && old_addresses.iter().any(overlaps) => {
                // The node's own listener hides any other one that the new address overlaps too.
                let mut other_addresses =
                    list_tcp_listeners().into_iter().filter(|other| !old_addresses.contains(other));
                if let Some(other) = other_addresses.find(|other| !old_addresses.contains(&address) && overlaps(other))
                {
                    bail!("cannot listen on {address}, because another program listens on {other}");
                }
            }
            Err(error)
                if error.kind() == ErrorKind::AddrNotAvailable && ![node.control, node.api].contains(&address) => {}
            result => drop(result.with_context(|| format!("cannot listen on {address}"))?),
        }
    }
    Ok(())
}

/// Returns the addresses on which any program listens. The list is empty without Linux's `/proc`.
fn list_tcp_listeners() -> Vec<SocketAddr> {
    const LISTEN_STATE: &str = "0A";
    let parse_line = |line: &str| {
        let [_, local_address, _, state] = *Vec::from_iter(line.split_whitespace()).first_chunk()?;
        let (ip, port) = local_address.split_once(':').filter(|_| state == LISTEN_STATE)?;
        // The address consists of 32-bit words in the machine's byte order.
        let words = (0..ip.len() / 8).map(|index| u32::from_str_radix(&ip[8 * index..][..8], 16).ok());
        let bytes = words.map(|word| word.map(u32::to_ne_bytes)).collect::<Option<Vec<_>>>()?.concat();
        let ip =
            <[u8; 4]>::try_from(&*bytes).map(IpAddr::from).or(<[u8; 16]>::try_from(&*bytes).map(IpAddr::from)).ok()?;
        Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
    };
    let tables = ["/proc/net/tcp", "/proc/net/tcp6"].map(|path| std::fs::read_to_string(path).unwrap_or_default());
    tables.iter().flat_map(|table| table.lines()).filter_map(parse_line).collect()
}

/// A refusal proves no route, since a firewall can send it.
pub(super) async fn is_reachable(route: DialRoute<'_>) -> bool {
    for _ in 0..PROBE_ATTEMPT_COUNT {
        if open_socket(route).await.is_ok() {
            return true;
        }
    }
    false
}

impl Membership {
    /// Omits the addresses in the cluster file `text` that are in use or missing, which `check_new_addresses` judges.
    pub(super) fn bind_probe_listeners(&self, text: &str) -> Result<Vec<std::net::TcpListener>> {
        let new = ClusterConfig::parse(text)?;
        let addresses = new.list_listen_addresses(new.get_rank(&self.credentials.name)?);
        Ok(addresses.into_iter().flat_map(std::net::TcpListener::bind).collect())
    }

    /// Tries the control connections and the cables that this node would dial with `new`, but only those to `peers`.
    pub(super) async fn probe_channels(&self, new: ClusterConfig, peers: NodeSet) -> Result<ReachedPeers> {
        let new = keep_local_settings(new, &self.config);
        let rank = new.get_rank(&self.credentials.name)?;
        let is_connected = |id| self.lock_state().formation.get_round_trip_ns(id).is_some();
        let probe_control = async |peer_rank: NodeId| {
            let route = DialRoute::for_control(&new.nodes[peer_rank]);
            let is_in_use = self.config.find_node(&route.peer.into()).is_some_and(|old_rank| {
                let is_dialed_as_before = old_rank < self.rank && is_connected(ChannelId::for_control(old_rank));
                DialRoute::for_control(&self.config.nodes[old_rank]).address == route.address
                    && (is_dialed_as_before || peer_rank > rank)
            });
            (is_in_use || is_reachable(route).await).then_some(peer_rank)
        };
        let probe_cable = async |peer_rank: NodeId| {
            let (ends, peer) = (new.find_cable(rank, peer_rank)?, &new.nodes[peer_rank]);
            let is_in_use = self.config.find_node(&peer.into()).is_some_and(|old_rank| {
                self.config.find_cable(self.rank, old_rank) == Some(ends)
                    && is_connected(ChannelId::for_cable(old_rank))
            });
            let (own_end, peer_end) = ends;
            let route = DialRoute {
                peer,
                address: peer_end.dial.unwrap_or(peer_end.address),
                source_ip: Some(own_end.address.ip()),
            };
            (is_in_use || is_reachable(route).await).then_some(peer_rank)
        };
        let dialed_peers = peers & NodeSet::from_count(rank);
        // A leader dials the control addresses of higher ranks too, for each change.
        let (control_results, cable_results) = tokio::join!(
            join_all(peers.without(rank).iter().map(probe_control)),
            join_all(dialed_peers.iter().map(probe_cable))
        );
        let [by_control, by_cable] =
            [control_results, cable_results].map(|results| results.into_iter().flatten().collect());
        Ok(ReachedPeers { by_control, by_cable })
    }
}
