//! Exchange and gather: byte messages forwarded along shortest paths, one hop per round.

use std::collections::BTreeSet;

use caldera_system::{NodeSet, ThreadPool, get_monotonic_ns};
use crossbeam_utils::CachePadded;

use crate::error::CollectiveError;
use crate::topology::{MAX_RANK_COUNT, Topology};
use crate::transport::connection::Connection;
use crate::transport::frame::{Frame, FrameId, Operation};
use crate::transport::split_links;
use crate::transport::wait::{WaitContext, Waiter};

/// A message is named by its source and destination.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct MessageId {
    source: usize,
    destination: usize,
}

/// The frames of one link in one round.
#[derive(Default)]
struct LinkRound {
    sends: Vec<MessageId>,
    receives: Vec<(MessageId, Frame)>,
}

/// One rank's part of a routed operation, with its buffers.
pub(crate) struct MessageRouter {
    rank: usize,
    /// Indexed by round and link.
    rounds: Vec<Vec<LinkRound>>,
}

fn find_payload(rounds: &[Vec<LinkRound>], message: MessageId) -> Option<&[u8]> {
    let mut receives = rounds.iter().flatten().flat_map(|link| &link.receives);
    receives.find(|(id, _)| *id == message).map(|(_, frame)| frame.get_payload())
}

impl MessageRouter {
    /// `peers` has the rank at the end of each link, which need not be a member of `topology`.
    pub(crate) fn new(operation: Operation, topology: &Topology, rank: usize, peers: &[usize]) -> Self {
        let has_one_root = operation == Operation::Gather;
        // (round, message, sender, receiver)
        let mut hops = BTreeSet::new();
        for destination in topology.iterate_members().filter(|&rank| !has_one_root || rank == topology.get_leader()) {
            let next_hops = topology.compute_next_hops(NodeSet::from_node(destination));
            for source in topology.iterate_members() {
                let path: Vec<_> = std::iter::successors(Some(source), |&rank| next_hops[rank]).collect();
                let message = MessageId { source, destination };
                hops.extend(path.windows(2).enumerate().map(|(round, pair)| (round, message, pair[0], pair[1])));
            }
        }
        let mut rounds: Vec<Vec<LinkRound>> = Vec::new();
        for (round, message, sender, receiver) in hops {
            rounds.resize_with(round + 1, || peers.iter().map(|_| LinkRound::default()).collect());
            for (link, &peer) in rounds[round].iter_mut().zip(peers) {
                if (sender, receiver) == (rank, peer) {
                    link.sends.push(message);
                } else if (sender, receiver) == (peer, rank) {
                    link.receives.push((message, Frame::default()));
                }
            }
        }
        Self { rank, rounds }
    }

    pub(crate) fn get_round_count(&self) -> usize {
        self.rounds.len()
    }

    /// Sends `get_outgoing(destination)` for each message of this rank, and forwards the others. Without `pool`, the calling
    /// thread serves all links.
    pub(crate) fn route_messages<'a>(
        &mut self,
        pool: Option<&ThreadPool>,
        context: WaitContext<'_>,
        id: FrameId,
        connections: &mut [CachePadded<Connection>],
        get_outgoing: impl Fn(usize) -> &'a [u8] + Sync,
    ) -> Result<(), CollectiveError> {
        for round in 0..self.rounds.len() {
            // The messages of a round are numbered, so that a frame of another message is detected.
            let get_id = |message: MessageId| {
                id.with_round(round).with_message_index(message.source * MAX_RANK_COUNT + message.destination)
            };
            let (earlier_rounds, later_rounds) = self.rounds.split_at_mut(round);
            let run_links = |connections: &mut [CachePadded<Connection>], links: &mut [LinkRound]| {
                let start_ns = get_monotonic_ns();
                for (connection, link) in connections.iter_mut().zip(&*links) {
                    for &message in &link.sends {
                        let forwarded = find_payload(earlier_rounds, message);
                        let payload = forwarded.unwrap_or_else(|| get_outgoing(message.destination));
                        connection.queue_bytes(get_id(message), payload);
                        connection.flush_channel(id.channel)?;
                    }
                }
                let send_ns = get_monotonic_ns() - start_ns;
                connections.iter_mut().for_each(|connection| connection.timing.send_ns += send_ns);
                let mut received_counts = [0; MAX_RANK_COUNT];
                Waiter::new(context, None).complete_round(connections, id.channel, |index, connection| {
                    while let Some((message, frame)) = links[index].receives.get_mut(received_counts[index]) {
                        if !connection.try_receive(get_id(*message), frame)? {
                            return Ok(false);
                        }
                        received_counts[index] += 1;
                    }
                    Ok(true)
                })
            };
            let run_thread = |_, (connections, links)| {
                if let Err(error) = run_links(connections, links) {
                    context.monitor.record_error(error);
                }
            };
            let links = &mut later_rounds[0][..];
            match pool {
                Some(pool) if !context.choices.has_one_link_thread => {
                    let count = pool.get_thread_count();
                    pool.run_with(split_links(connections, count).zip(split_links(links, count)), run_thread);
                }
                _ => run_thread(0, (&mut *connections, links)),
            }
            context.check_running()?;
        }
        Ok(())
    }

    /// Calls `deliver(source, payload)` for each message that the last `route_messages` brought to this rank.
    pub(crate) fn deliver_messages(&mut self, mut deliver: impl FnMut(usize, &[u8])) {
        for (message, frame) in self.rounds.iter_mut().flatten().flat_map(|link| &mut link.receives) {
            if message.destination == self.rank {
                deliver(message.source, frame.get_payload());
            }
            frame.release_large_buffer();
        }
    }
}
