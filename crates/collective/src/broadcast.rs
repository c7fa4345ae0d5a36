//! The leader's messages to all members. Each names the excluded rank, and travels on a tree in which that rank is a leaf.
//!
//! So a message can overtake earlier ones that a paused rank has yet to forward. Those are then discarded.

use caldera_system::NodeSet;
use crossbeam_utils::CachePadded;

use crate::error::{CollectiveError, LinkError};
use crate::topology::{MAX_RANK_COUNT, Topology};
use crate::transport::connection::Connection;
use crate::transport::frame::{BROADCAST_CHANNEL, Frame, FrameId, Operation};
use crate::transport::wait::{LinkWait, WaitContext, Waiter};

/// In the round field of a frame, it stands for no excluded rank.
const NO_RANK: usize = MAX_RANK_COUNT;
/// A sender waits for an excluded rank only if this many bytes are queued for it.
const MAX_QUEUED_BYTE_COUNT: usize = 64 << 20;

/// By link.
type LinkFlags = [bool; MAX_RANK_COUNT];

pub(crate) struct Broadcaster {
    /// The links on which some tree delivers to this rank. The leader has none.
    parent_links: LinkFlags,
    /// The parent while no rank is excluded.
    main_parent: Option<usize>,
    /// By excluded rank, the links on which this rank forwards.
    child_links: [LinkFlags; NO_RANK + 1],
    last_sequence: u64,
    frame: Frame,
}

impl Broadcaster {
    pub(crate) fn new(topology: &Topology, rank: usize) -> Self {
        let (peers, root) = (topology.get_link_order(rank), NodeSet::from_node(topology.get_leader()));
        let (mut parent_links, full_tree) = (LinkFlags::default(), topology.compute_next_hops(root));
        let child_links = std::array::from_fn(|excluded_rank| {
            let mut parents = full_tree.clone();
            if let Some(remainder) = topology.remove_member(excluded_rank).filter(|_| !root.contains(excluded_rank)) {
                parents = remainder.compute_next_hops(root);
                parents[excluded_rank] = full_tree[excluded_rank];
            }
            peers
                .iter()
                .zip(&mut parent_links)
                .for_each(|(&peer, is_parent)| *is_parent |= parents[rank] == Some(peer));
            std::array::from_fn(|link| peers.get(link).is_some_and(|&peer| parents[peer] == Some(rank)))
        });
        Self { parent_links, main_parent: full_tree[rank], child_links, last_sequence: 0, frame: Frame::default() }
    }

    pub(crate) fn send_message(
        &mut self,
        context: WaitContext<'_>,
        connections: &mut [CachePadded<Connection>],
        excluded_rank: Option<usize>,
        message: &[u8],
    ) -> Result<(), CollectiveError> {
        self.last_sequence += 1;
        self.forward_message(context, connections, excluded_rank.unwrap_or(NO_RANK), message)
    }

    /// Waits for the next message, and forwards it.
    pub(crate) fn receive_message(
        &mut self,
        context: WaitContext<'_>,
        connections: &mut [CachePadded<Connection>],
        message: &mut Vec<u8>,
    ) -> Result<(), CollectiveError> {
        let (waiter, mut wait) = (Waiter::new(context, None), LinkWait::new(context.policy));
        let mut open_links = self.parent_links;
        let excluded_rank = loop {
            match self.poll_parents(connections, &mut open_links)? {
                Some(excluded_rank) => break excluded_rank,
                None => waiter.pause_polling(&mut wait, connections, &open_links, context.get_max_block_ms())?,
            }
        };
        message.clear();
        message.extend_from_slice(self.frame.get_payload());
        self.frame.release_large_buffer();
        self.forward_message(context, connections, excluded_rank, message)
    }

    /// Writes queued bytes on all links. Returns the excluded rank of a new message, which is then in `self.frame`.
    ///
    /// Another link than that of the main parent only leaves `open_links` when it closes, so the leader's last message
    /// still arrives.
    fn poll_parents(
        &mut self,
        connections: &mut [CachePadded<Connection>],
        open_links: &mut LinkFlags,
    ) -> Result<Option<usize>, CollectiveError> {
        for (connection, is_open) in connections.iter_mut().zip(open_links) {
            connection.flush_channel(BROADCAST_CHANNEL as u8)?;
            while *is_open {
                match connection.try_receive_broadcast(&mut self.frame) {
                    Err(CollectiveError::Link { peer_rank, error: LinkError::Closed { .. } | LinkError::Io(_) })
                        if Some(peer_rank) != self.main_parent =>
                    {
                        *is_open = false;
                        break;
                    }
                    Ok(false) => break,
                    result => result?,
                };
                let FrameId { sequence, operation, round, .. } = self.frame.get_id();
                if operation != Operation::Broadcast as u8 || usize::from(round) > NO_RANK {
                    return Err(connection.attribute_error(LinkError::Malformed("invalid broadcast header")));
                }
                if sequence > self.last_sequence {
                    self.last_sequence = sequence;
                    return Ok(Some(round.into()));
                }
            }
        }
        Ok(None)
    }

    fn forward_message(
        &self,
        context: WaitContext<'_>,
        connections: &mut [CachePadded<Connection>],
        excluded_rank: usize,
        message: &[u8],
    ) -> Result<(), CollectiveError> {
        let (channel, operation) = (BROADCAST_CHANNEL as u8, Operation::Broadcast as u8);
        let id = FrameId { step_id: 0, channel, sequence: self.last_sequence, operation, round: excluded_rank as u16 };
        for (connection, _) in connections.iter_mut().zip(self.child_links[excluded_rank]).filter(|link| link.1) {
            connection.queue_bytes(id, message);
            connection.flush_channel(channel)?;
        }
        let (waiter, mut wait) = (Waiter::new(context, None), LinkWait::new(context.policy));
        loop {
            let mut is_complete = true;
            for connection in connections.iter_mut() {
                is_complete &= connection.flush_channel(channel)?
                    || connection.peer_rank == excluded_rank && connection.count_queued_bytes() < MAX_QUEUED_BYTE_COUNT;
            }
            if is_complete {
                return Ok(());
            }
            waiter.pause_polling(&mut wait, connections, &LinkFlags::default(), context.get_max_block_ms())?;
        }
    }
}
