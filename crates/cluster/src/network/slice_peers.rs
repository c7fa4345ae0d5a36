//! The connections on which nodes exchange the model's slices. They block, so encryption delays no heartbeat.

use std::net::TcpStream;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use caldera_slices::{Connection, Peers, SliceService, SliceStatus};
use caldera_system::{NodeSet, get_monotonic_ns};
use rustls::StreamOwned;

use super::membership::Membership;
use super::tls::ServerStream;
use super::wire::{Purpose, encode_frame};
use crate::config::ClusterConfig;
use crate::formation::{ChannelId, ChannelKind, hash_bytes};

/// A paused receiver delays the others that share the source's scan for this long.
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);

struct SlicePeers(Weak<Membership>);

impl Membership {
    pub fn get_slice_peers(self: &Arc<Self>) -> Arc<dyn Peers> {
        Arc::new(SlicePeers(Arc::downgrade(self)))
    }

    /// Returns the peers whose cable to `rank` is up, as far as this node knows.
    fn list_cabled_peers(&self, rank: usize) -> NodeSet {
        let state = self.lock_state();
        let links = state.reports[rank].iter().flat_map(|report| &report.links);
        links.filter(|link| link.round_trip_us.is_some()).map(|link| link.peer_rank).collect()
    }
}

impl SlicePeers {
    fn get_membership(&self) -> Option<Arc<Membership>> {
        Some(self.0.upgrade()?.get_current())
    }

    fn read_membership<T: Default>(&self, read: impl FnOnce(&Membership) -> T) -> T {
        self.get_membership().as_deref().map(read).unwrap_or_default()
    }
}

impl Peers for SlicePeers {
    fn get_own_name(&self) -> String {
        self.read_membership(|membership| membership.credentials.name.clone())
    }

    fn list_names(&self) -> Vec<String> {
        self.read_membership(|membership| membership.config.nodes.iter().map(|node| node.name.clone()).collect())
    }

    fn connect(&self, name: &str) -> Result<Box<dyn Connection>> {
        let membership = self.get_membership().context("the node has stopped")?;
        let (peer_rank, hello) = (membership.config.get_rank(name)?, membership.create_hello(Purpose::Slices));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let connect_by = |kind| {
            runtime
                .block_on(membership.credentials.connect(membership.get_route(ChannelId { peer_rank, kind }), &hello))
        };
        let cable =
            membership.config.find_cable(membership.rank, peer_rank).and_then(|_| connect_by(ChannelKind::Cable).ok());
        let (socket, session) = cable.map_or_else(|| connect_by(ChannelKind::Control), Ok)?.0.into_inner();
        Ok(Box::new(StreamOwned::new(session, convert_socket(socket)?)))
    }

    fn find_next_hop(&self, name: &str) -> String {
        let find_hop = |membership: &Membership| {
            // A node that has just started knows no report yet, so it assumes that all cables are up.
            let list_neighbors = |rank| match membership.list_cabled_peers(rank) {
                peers if peers.is_empty() => membership.config.list_neighbors(rank).into_iter().collect(),
                peers => peers,
            };
            let neighbors: NodeSet = list_neighbors(membership.rank);
            let target = NodeSet::from_iter([membership.config.get_rank(name).ok()?]);
            let extend_set = |nodes: &NodeSet| Some(nodes.iter().flat_map(list_neighbors).collect());
            let mut sets = std::iter::successors(Some(target), extend_set).take(membership.config.nodes.len());
            sets.find_map(|nodes| (nodes & neighbors).first()).map(|rank| membership.config.nodes[rank].name.clone())
        };
        self.read_membership(find_hop).unwrap_or_else(|| name.to_owned())
    }

    fn get_process_id(&self, name: &str) -> Option<u64> {
        self.read_membership(|membership| {
            let (rank, state) = (membership.config.get_rank(name).ok()?, membership.lock_state());
            let report = state.reports[rank].as_ref().filter(|report| !report.identity.is_empty())?;
            Some(hash_bytes(&encode_frame(&(report.pid, &report.identity))))
        })
    }

    fn is_waiting(&self, name: &str) -> bool {
        self.read_membership(|membership| {
            let Ok(rank) = membership.config.get_rank(name) else { return false };
            let state = membership.lock_state();
            state.reports[rank].as_ref().and_then(|report| report.slices.as_ref()).is_some_and(SliceStatus::is_waiting)
        })
    }

    fn is_serving(&self) -> bool {
        self.read_membership(Membership::is_serving)
    }

    fn is_serving_clients(&self) -> bool {
        self.read_membership(|membership| {
            let has_store = || membership.get_store_client().is_some_and(|client| client.is_connected());
            membership.is_serving() && (membership.config.whole_cluster.is_none() || has_store())
        })
    }

    fn is_cluster_serving(&self) -> bool {
        self.read_membership(|membership| {
            let has_all_groups = |cluster: &Arc<ClusterConfig>| {
                let client = membership.get_store_client().filter(|client| client.is_connected());
                client.is_some_and(|client| client.get_members().groups.len() == cluster.list_group_names().len())
            };
            membership.is_serving() && membership.config.whole_cluster.as_ref().is_none_or(has_all_groups)
        })
    }

    fn has_joined_group(&self) -> bool {
        self.read_membership(|membership| {
            membership.lock_state().formation.get_own_announcement().last_epoch_counter > 0
        })
    }

    fn is_group_complete(&self) -> bool {
        self.read_membership(|membership| {
            let state = membership.lock_state();
            let mut statuses = state.reports.iter().map(|report| report.as_ref()?.slices.as_ref());
            state.formation.is_serving(get_monotonic_ns())
                && state.formation.get_members().len() == state.reports.len()
                && statuses.all(|status| status.is_some_and(SliceStatus::is_complete))
        })
    }

    fn is_stopped(&self) -> bool {
        self.get_membership()
            .is_none_or(|membership| membership.get_stop_token().is_cancelled() && !membership.is_superseded())
    }
}

fn convert_socket(socket: tokio::net::TcpStream) -> Result<TcpStream> {
    let socket = socket.into_std()?;
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
    socket.set_write_timeout(Some(SOCKET_TIMEOUT))?;
    Ok(socket)
}

/// Answers on a new thread. `service` is `None` just after the start.
pub(super) fn answer_slice_request(stream: ServerStream, service: Option<Arc<SliceService>>) -> Result<()> {
    let (service, (socket, session)) = (service.context("the slice service has not started")?, stream.into_inner());
    let connection = Box::new(StreamOwned::new(session, convert_socket(socket)?));
    let answer_request = move || {
        if let Err(error) = service.answer_request(connection) {
            tracing::debug!("cannot answer a request for slices: {error:#}");
        }
    };
    Ok(std::thread::Builder::new().name("slices".to_owned()).spawn(answer_request).map(drop)?)
}
