//! Opens the data connections of one epoch, one for each enabled cable.
//!
//! The dialer authenticates spare connections in advance, so that a new epoch waits for no handshake. It assigns one to
//! an epoch by sending the epoch's ID, which every later frame authenticates.

use std::io::Write;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use caldera_system::{NodeId, NodeSet, get_monotonic_ns};
use futures_util::future::try_join_all;
use tokio::io::AsyncReadExt;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::membership::{Membership, State};
use super::tls::{KeyedTcpStream, unwrap_client_tls};
use super::wire::Purpose;
use crate::formation::{ChannelId, ChannelKind, EndCause};

const LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// By peer. More than one, so that a late connection of an ended epoch does not displace the current one.
const MAX_PENDING_COUNT: usize = 4;
/// By cable: one for an epoch without some node, and one for that node's return.
const SPARE_LINK_COUNT: usize = 2;
/// No spare connection is opened this soon after the end of an epoch, or after a failed attempt.
const SPARE_LINK_DELAY: Duration = Duration::from_millis(800);

/// An authenticated, non-blocking socket on a cable, with fresh keys for each direction.
pub struct DataLink {
    pub peer_rank: usize,
    pub stream: std::net::TcpStream,
    pub send_key: [u8; 32],
    pub receive_key: [u8; 32],
}

/// The tasks that open the spare connections of one cable. A finished task holds its connection.
#[derive(Default)]
pub struct SpareLinks(Vec<AbortOnDropHandle<Option<KeyedTcpStream>>>);

impl SpareLinks {
    pub fn is_ready(&self) -> bool {
        self.0.iter().any(AbortOnDropHandle::is_finished)
    }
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

    fn put_connection(&self, peer_rank: usize, epoch_id: u64, connection: KeyedTcpStream) {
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
    /// Returns one link for each enabled cable of this node to one of `members`, by ascending peer rank.
    pub async fn connect_links(&self, epoch_id: u64, members: NodeSet) -> Result<Vec<DataLink>, EndCause> {
        let connect_link = async |peer_rank: usize| {
            let result = timeout(LINK_TIMEOUT, self.open_connection(epoch_id, peer_rank)).await;
            let KeyedTcpStream { stream, send_key, receive_key } = result
                .unwrap_or_else(|elapsed| Err(elapsed.into()))
                .map_err(|error| EndCause::DataConnectionFailed { peer_rank, message: format!("{error:#}") })?;
            Ok(DataLink { peer_rank, stream, send_key, receive_key })
        };
        let mut peers = self.config.list_neighbors(self.rank);
        {
            let mut state = self.lock_state();
            self.discard_suspect_spare_links(&mut state);
            let epoch = state.formation.get_own_announcement().epoch.as_ref();
            peers.retain(|&peer| {
                members.contains(peer) && !epoch.is_some_and(|epoch| epoch.is_cable_disabled(self.rank, peer))
            });
        }
        try_join_all(peers.into_iter().map(connect_link)).await
    }

    /// Whatever made a data connection lose data may have broken the idle connections on its cable too.
    fn discard_suspect_spare_links(&self, state: &mut State) {
        if let Some(end) = &state.formation.get_own_announcement().last_end
            && let Some(peer) = end.cause.get_data_loss_peer()
            && [end.rank, peer].contains(&self.rank)
            && let Some(channel) = state.channels.get_mut(&ChannelId::for_cable(end.rank ^ peer ^ self.rank))
        {
            channel.spare_links.0.clear();
        }
    }

    /// Starts to open one spare connection on each dialed cable that lacks some.
    pub(super) fn replenish_spare_links(self: &Arc<Self>, state: &mut State) {
        if Duration::from_nanos(get_monotonic_ns() - state.formation.get_last_end_ns()) < SPARE_LINK_DELAY {
            return;
        }
        for (&ChannelId { peer_rank, kind }, channel) in &mut state.channels {
            if kind == ChannelKind::Cable && peer_rank < self.rank && channel.spare_links.0.len() < SPARE_LINK_COUNT {
                let membership = Arc::clone(self);
                let task = self.get_stop_token().run_until_cancelled_owned(async move {
                    loop {
                        match membership.dial_link(peer_rank).await {
                            Ok(connection) => return connection,
                            Err(_) => sleep(SPARE_LINK_DELAY).await,
                        }
                    }
                });
                channel.spare_links.0.push(AbortOnDropHandle::new(tokio::spawn(task)));
            }
        }
    }

    /// Holds an accepted connection until its dialer assigns it to an epoch, or the cable's channel closes.
    pub(super) async fn accept_link(&self, peer_rank: NodeId, connection: KeyedTcpStream) -> Result<()> {
        let closed = self.lock_state().channels.get(&ChannelId::for_cable(peer_rank)).map(|cable| cable.closed.clone());
        let (closed, mut stream) =
            (closed.context("the cable is down")?, tokio::net::TcpStream::from_std(connection.stream)?);
        let epoch_id = closed.run_until_cancelled(stream.read_u64_le()).await.context("the cable is down")??;
        self.link_inbox.put_connection(
            peer_rank,
            epoch_id,
            KeyedTcpStream { stream: stream.into_std()?, ..connection },
        );
        Ok(())
    }

    async fn open_connection(&self, epoch_id: u64, peer_rank: usize) -> Result<KeyedTcpStream> {
        if peer_rank > self.rank {
            return Ok(self.link_inbox.take_connection(peer_rank, epoch_id).await);
        }
        let mut connection = match self.take_spare_link(peer_rank).await {
            Some(connection) => connection,
            None => self.dial_link(peer_rank).await?,
        };
        // The send buffer is empty, so this does not block.
        connection.stream.write_all(&epoch_id.to_le_bytes())?;
        Ok(connection)
    }

    /// Returns `None` unless a spare connection is ready and still open.
    async fn take_spare_link(&self, peer_rank: NodeId) -> Option<KeyedTcpStream> {
        let task = {
            let mut state = self.lock_state();
            let tasks = &mut state.channels.get_mut(&ChannelId::for_cable(peer_rank))?.spare_links.0;
            tasks.remove(tasks.iter().position(AbortOnDropHandle::is_finished)?)
        };
        let is_open = |connection: &KeyedTcpStream| {
            connection.stream.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        };
        task.await.ok()?.filter(is_open)
    }

    async fn dial_link(&self, peer_rank: NodeId) -> Result<KeyedTcpStream> {
        let (route, hello) = (self.get_route(ChannelId::for_cable(peer_rank)), self.create_hello(Purpose::Data));
        // One lost SYN on any cable would otherwise end the epoch. `connect_links` limits the attempts.
        loop {
            match self.credentials.connect(route, &hello).await {
                Err(error) if error.is_connect_timeout() => {}
                result => return unwrap_client_tls(result?.0).await,
            }
        }
    }
}
