//! Opens the data connections of one epoch, one for each cable.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use caldera_system::NodeSet;
use futures_util::future::try_join_all;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::membership::Membership;
use super::tls::{KeyedTcpStream, unwrap_client_tls};
use super::wire::Purpose;
use crate::formation::{ChannelId, EndCause};

const LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// By peer. More than one, so that a late connection of an ended epoch does not displace the current one.
const MAX_PENDING_COUNT: usize = 4;

/// An authenticated, non-blocking socket on a cable, with fresh keys for each direction.
pub struct DataLink {
    pub peer_rank: usize,
    pub stream: std::net::TcpStream,
    pub send_key: [u8; 32],
    pub receive_key: [u8; 32],
}

/// Accepted data connections. One can arrive before this node has heard of its epoch.
pub struct LinkInbox {
    /// By peer rank: (epoch ID, connection).
    pending: Mutex<Vec<Vec<(u64, KeyedTcpStream)>>>,
    arrival: Notify,
}

impl LinkInbox {
    pub fn new(rank_count: usize) -> Self {
        Self { pending: Mutex::new((0..rank_count).map(|_| Vec::new()).collect()), arrival: Notify::new() }
    }

    pub fn put_connection(&self, peer_rank: usize, epoch_id: u64, connection: KeyedTcpStream) {
        let connections = &mut self.pending.lock().unwrap_or_else(PoisonError::into_inner)[peer_rank];
        if connections.len() == MAX_PENDING_COUNT {
            connections.remove(0);
        }
        connections.push((epoch_id, connection));
        self.arrival.notify_waiters();
    }

    async fn take_connection(&self, peer_rank: usize, epoch_id: u64) -> KeyedTcpStream {
        loop {
            let arrival = self.arrival.notified();
            // No later epoch can exist while this node works in `epoch_id`, so the other connections are stale.
            let connections =
                std::mem::take(&mut self.pending.lock().unwrap_or_else(PoisonError::into_inner)[peer_rank]);
            if let Some((_, connection)) = connections.into_iter().find(|(id, _)| *id == epoch_id) {
                return connection;
            }
            arrival.await;
        }
    }
}

impl Membership {
    /// Returns one link for each cable of this node to one of `members`, by ascending peer rank.
    pub async fn connect_links(&self, epoch_id: u64, members: NodeSet) -> Result<Vec<DataLink>, EndCause> {
        let connect_link = async |peer_rank: usize| {
            let result = timeout(LINK_TIMEOUT, self.open_connection(epoch_id, peer_rank)).await;
            let KeyedTcpStream { stream, send_key, receive_key } = result
                .unwrap_or_else(|elapsed| Err(elapsed.into()))
                .map_err(|error| EndCause::DataConnectionFailed { peer_rank, message: format!("{error:#}") })?;
            Ok(DataLink { peer_rank, stream, send_key, receive_key })
        };
        let peers = self.config.list_neighbors(self.rank).into_iter().filter(|&peer| members.contains(peer));
        try_join_all(peers.map(connect_link)).await
    }

    async fn open_connection(&self, epoch_id: u64, peer_rank: usize) -> Result<KeyedTcpStream> {
        if peer_rank > self.rank {
            return Ok(self.link_inbox.take_connection(peer_rank, epoch_id).await);
        }
        let (route, hello) =
            (self.get_route(ChannelId::for_cable(peer_rank)), self.create_hello(Purpose::Data { epoch_id }));
        // One lost SYN on any cable would otherwise end the epoch. `connect_links` limits the attempts.
        loop {
            match self.credentials.connect(route, &hello).await {
                Err(error) if error.is_connect_timeout() => {}
                result => return unwrap_client_tls(result?.0).await,
            }
        }
    }
}
