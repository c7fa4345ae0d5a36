//! Broadcast, exchange and gather: byte messages forwarded along shortest paths, one hop per round.

use std::collections::BTreeSet;

use caldera_system::{ThreadPool, split_evenly};
use crossbeam_utils::CachePadded;

use crate::connection::{BLOCKING_LANE, Connection};
use crate::error::CollectiveError;
use crate::frame::{Frame, FrameId, Operation};
use crate::topology::{MAX_RANK_COUNT, Topology};
use crate::wait::{WaitContext, Waiter};

/// A message is named by its source and destination. A broadcast is one message from rank 0 to rank 0.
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
pub(crate) struct Router {
    operation: Operation,
    rank: usize,
    /// Indexed by round and link.
    rounds: Vec<Vec<LinkRound>>,
}

fn find_payload(rounds: &[Vec<LinkRound>], message: MessageId) -> Option<&[u8]> {
    let mut receives = rounds.iter().flatten().flat_map(|link| &link.receives);
    receives.find(|(id, _)| *id == message).map(|(_, frame)| frame.get_payload())
}

impl Router {
    pub(crate) fn new(operation: Operation, topology: &Topology, rank: usize) -> Self {
        let rank_count = topology.get_rank_count();
        // (round, message, sender, receiver)
        let mut hops = BTreeSet::new();
        for destination in 0..if operation == Operation::Exchange { rank_count } else { 1 } {
            let next_hops = topology.compute_next_hops(1 << destination);
            for source in 0..rank_count {
                let mut path: Vec<_> = std::iter::successors(Some(source), |&rank| next_hops[rank]).collect();
                if operation == Operation::Broadcast {
                    path.reverse();
                }
                let message = MessageId { source: path[0], destination };
                hops.extend(path.windows(2).enumerate().map(|(round, pair)| (round, message, pair[0], pair[1])));
            }
        }
        let peers = topology.get_link_order(rank);
        let mut rounds: Vec<Vec<LinkRound>> = Vec::new();
        for (round, message, sender, receiver) in hops {
            rounds.resize_with(round + 1, || peers.iter().map(|_| LinkRound::default()).collect());
            for (link, &peer) in rounds[round].iter_mut().zip(&peers) {
                if (sender, receiver) == (rank, peer) {
                    link.sends.push(message);
                } else if (sender, receiver) == (peer, rank) {
                    link.receives.push((message, Frame::default()));
                }
            }
        }
        Self { operation, rank, rounds }
    }

    /// Sends `get_outgoing(destination)` for each message of this rank, and forwards the others. Without `pool`, the
    /// calling thread serves all links.
    pub(crate) fn route_messages<'a>(
        &mut self,
        pool: Option<&ThreadPool>,
        context: WaitContext<'_>,
        sequence: u64,
        connections: &mut [CachePadded<Connection>],
        get_outgoing: impl Fn(usize) -> &'a [u8] + Sync,
    ) -> Result<(), CollectiveError> {
        let operation = self.operation;
        let get_id = |message: MessageId| {
            FrameId::new(sequence, operation, message.source * MAX_RANK_COUNT + message.destination)
        };
        for round in 0..self.rounds.len() {
            let (earlier_rounds, later_rounds) = self.rounds.split_at_mut(round);
            let run_links = |connections: &mut [CachePadded<Connection>], links: &mut [LinkRound]| {
                for (connection, link) in connections.iter_mut().zip(&*links) {
                    for &message in &link.sends {
                        let payload =
                            find_payload(earlier_rounds, message).unwrap_or_else(|| get_outgoing(message.destination));
                        connection.queue_bytes(get_id(message), payload);
                        connection.flush_lane(BLOCKING_LANE)?;
                    }
                }
                let mut received_counts = [0; MAX_RANK_COUNT];
                Waiter::new(context, None).complete_round(connections, BLOCKING_LANE, |index, connection| {
                    while let Some((message, frame)) = links[index].receives.get_mut(received_counts[index]) {
                        if !connection.try_receive(get_id(*message), &context.lane_sequences, frame)? {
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
            let (link_count, mut connections, mut links) =
                (connections.len(), &mut *connections, &mut later_rounds[0][..]);
            match pool {
                Some(pool) => {
                    let parts = (0..pool.get_thread_count()).map_while(|thread_index| {
                        let count = split_evenly(link_count, pool.get_thread_count(), thread_index).len();
                        connections.split_off_mut(..count).zip(links.split_off_mut(..count))
                    });
                    pool.run_with(parts, run_thread);
                }
                None => run_thread(0, (connections, links)),
            }
            context.monitor.check_running()?;
        }
        Ok(())
    }

    /// Calls `deliver(source, payload)` for each message that the last `route_messages` brought to this rank.
    pub(crate) fn deliver_messages(&mut self, mut deliver: impl FnMut(usize, &[u8])) {
        for (message, frame) in self.rounds.iter_mut().flatten().flat_map(|link| &mut link.receives) {
            if message.destination == self.rank || self.operation == Operation::Broadcast {
                deliver(message.source, frame.get_payload());
            }
            frame.release_large_buffer();
        }
    }
}
