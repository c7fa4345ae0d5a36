//! What the formation state machines tell each other.

use std::hash::{Hash, Hasher};

use caldera_system::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use super::Departure;
use super::cables::{Cable, CableFault};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ChannelKind {
    /// One for each pair of nodes.
    Control,
    /// One for each cable. It carries only heartbeats and probes.
    Cable,
}

/// A connection that outlives epochs. It is reliable and ordered until it closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChannelId {
    pub peer_rank: usize,
    pub kind: ChannelKind,
}

impl ChannelId {
    pub fn for_control(peer_rank: usize) -> Self {
        Self { peer_rank, kind: ChannelKind::Control }
    }

    pub fn for_cable(peer_rank: usize) -> Self {
        Self { peer_rank, kind: ChannelKind::Cable }
    }
}

/// A node joins at most one epoch with each nonce.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nonce {
    /// Drawn at random when the process starts, and never stored.
    pub incarnation: u64,
    /// Increases when the process leaves or declines an epoch.
    pub attempt: u64,
}

/// One agreement of its members.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// Above the counter of every epoch that any member remembers.
    pub counter: u64,
    pub members: NodeSet,
    pub leader: NodeId,
    /// The cables between members that carry no data, in ascending order.
    pub disabled_cables: Vec<Cable>,
    /// In the order of `members`.
    pub nonces: Vec<Nonce>,
    /// Too few processes have run since the last group, so an absent node may hold confirmed writes that no member has.
    pub may_lack_writes: bool,
    /// The epoch does not serve, but completes a change of the configuration.
    pub has_pending_change: bool,
}

impl Epoch {
    /// Returns a hash that tags this epoch's connections, frames and messages.
    pub fn compute_id(&self) -> u64 {
        let words = self.nonces.iter().flat_map(|nonce| [nonce.incarnation, nonce.attempt]).chain([self.counter]);
        hash_bytes(&words.flat_map(u64::to_le_bytes).collect::<Vec<_>>())
    }
}

pub fn hash_bytes(bytes: &[u8]) -> u64 {
    let mut prefix = [0; 8];
    blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut prefix);
    u64::from_le_bytes(prefix)
}

/// The nodes with which a store last served, if the cluster file now has others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PreviousStore {
    /// Those that still hold a store, by their current IDs.
    pub kept_nodes: NodeSet,
    pub node_count: usize,
    /// Any this many of the previous nodes have every confirmed write, and the others cannot serve without them.
    pub witness_count: usize,
}

/// The operator's permission for a group without `absent_nodes`. It is valid while all members hold it, and a node
/// drops it when it restarts, loses its store or serves in a full group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Waiver {
    pub absent_nodes: NodeSet,
    /// Drawn at random for each command.
    pub id: u64,
    /// Also permits a group with `Obstacle::StaleStores` or an error of `StoreQuorum::check_node_change`, even a full one.
    pub accepts_stale_stores: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Loading,
    /// It accepts a proposal that has its nonce, if it is connected to the members.
    Waiting,
    Joining,
    Serving,
    /// The work of the last epoch has not yet returned.
    Stopping,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EndCause {
    Closed(ChannelId),
    Silent(ChannelId),
    /// The peer is heard, but it does not hear this node.
    NotEchoed(ChannelId),
    PeerLeft {
        peer_rank: usize,
    },
    FrameMissing {
        peer_rank: usize,
    },
    DataConnectionFailed {
        peer_rank: usize,
        message: String,
    },
    /// A frame failed its authentication.
    FrameDamaged {
        peer_rank: usize,
    },
    /// The leader ended a healthy epoch, so that the next one has these `Epoch::disabled_cables`.
    Rerouting {
        disabled_cables: Vec<Cable>,
    },
    /// The leader has stopped answering, and the other members can serve without it.
    LeaderSilent {
        leader: NodeId,
    },
    /// The leader has paused repeatedly, and is a follower in the next epoch.
    LeaderStalling {
        leader: NodeId,
    },
    ComputeStalled,
    StoreStalled,
    /// Only this node's store stalls, within a raised timeout, and the others can serve without it.
    StoreTooSlow,
    SpaceCheckStalled,
    Shutdown,
    /// The node has withdrawn for maintenance.
    Handover,
    /// The node has adopted a new configuration.
    Reconfigured,
    /// The first write of a change has failed, and every member has confirmed its withdrawal.
    ChangeWithdrawn,
    /// The leader ended a reduced epoch, so that the excluded node can join the next.
    Readmitting {
        peer_rank: usize,
    },
    /// An error of a data connection, which a peer also causes by leaving.
    LinkFailed(String),
    /// An error of the engine or the request store.
    Failed(String),
    /// This process did not run, so its peers have left, and what it observes about them on waking means nothing.
    Paused {
        duration_ms: u64,
    },
}

impl EndCause {
    /// Returns whether the next epoch was ready to form when this one ended.
    pub fn is_planned(&self) -> bool {
        matches!(
            self,
            Self::Readmitting { .. }
                | Self::Reconfigured
                | Self::ChangeWithdrawn
                | Self::Handover
                | Self::Rerouting { .. }
                | Self::LeaderSilent { .. }
                | Self::LeaderStalling { .. }
        )
    }

    /// Returns whether the operator's action or a node's return ended the epoch, and the group continued without an outage.
    pub fn is_maintenance(&self) -> bool {
        matches!(self, Self::Readmitting { .. } | Self::Reconfigured | Self::ChangeWithdrawn | Self::Handover)
    }

    /// Of several observations about one epoch, the one with the highest value is nearest to the fault.
    pub(super) fn get_specificity(&self) -> u8 {
        match self {
            Self::PeerLeft { .. } => 0,
            Self::LinkFailed(_) | Self::DataConnectionFailed { .. } => 1,
            Self::ComputeStalled | Self::FrameMissing { .. } | Self::FrameDamaged { .. } => 2,
            Self::Closed(_) | Self::Silent(_) | Self::NotEchoed(_) => 3,
            Self::StoreStalled
            | Self::StoreTooSlow
            | Self::SpaceCheckStalled
            | Self::Shutdown
            | Self::Reconfigured
            | Self::ChangeWithdrawn
            | Self::Handover
            | Self::Readmitting { .. }
            | Self::Failed(_)
            | Self::Paused { .. }
            | Self::Rerouting { .. }
            | Self::LeaderSilent { .. }
            | Self::LeaderStalling { .. } => 4,
        }
    }

    /// Returns the peer on whose cable data failed to arrive.
    pub fn get_data_loss_peer(&self) -> Option<NodeId> {
        match *self {
            Self::FrameMissing { peer_rank }
            | Self::FrameDamaged { peer_rank }
            | Self::DataConnectionFailed { peer_rank, .. } => Some(peer_rank),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndReason {
    pub epoch_counter: u64,
    /// The rank that observed `cause`.
    pub rank: usize,
    pub cause: EndCause,
}

/// Covers only what decides a transition of `Formation`, so that the model checker merges states that differ in no more
/// than a log message.
impl Hash for EndReason {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.epoch_counter, self.cause.get_specificity(), self.cause.is_planned()).hash(state);
    }
}

/// The whole visible state of a node, so that the latest one supersedes all earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    pub nonce: Nonce,
    pub stage: Stage,
    /// Set while a write or a step makes no progress, and a raised timeout keeps the epoch alive. No node then serves.
    pub is_stalled: bool,
    /// A hash of the model and the numerics, once it is known.
    pub identity: Option<u64>,
    pub last_epoch_counter: u64,
    /// False while the node loads, and while the work of its last epoch is overdue.
    pub is_available: bool,
    pub departure: Option<Departure>,
    /// The node has left the group to the others, because of its `departure`.
    pub is_withdrawn: bool,
    /// The peers with an equal identity whose control channel works in both directions, unless a cable is still connecting.
    pub connected_peers: NodeSet,
    /// By peer.
    pub cable_faults: Vec<(NodeId, CableFault)>,
    /// The peers whose cable has recently lost data, although its heartbeats arrived.
    pub data_loss_peers: NodeSet,
    /// Of the latest epoch that ended because this node stalled as its leader, or 0.
    pub demotion_epoch_counter: u64,
    /// The peers whose cable or control channel has recently ended an epoch, with the counter of that epoch.
    pub suspected_peers: Vec<(NodeId, u64)>,
    /// The nodes for whose absence this node has loaded its standby copies.
    pub covered_absences: NodeSet,
    /// See `StoreState::is_caught_up`.
    pub is_caught_up: bool,
    /// Of the latest epoch whose merge the store has completed. 0 if there is none, or if the store has lost data since.
    pub merged_epoch_counter: u64,
    /// `None` once this process has served.
    pub previous_store: Option<PreviousStore>,
    /// The nodes that were in the cluster file when this store last served.
    pub known_nodes: NodeSet,
    /// Nothing outside its data directory shows that this machine has been in a group.
    pub is_new_machine: bool,
    /// Identifies the machine and its data directory. `None` in one of several groups, and early in a start.
    pub machine_id: Option<super::MachineId>,
    /// Of the first epoch in which this machine has served, or 0. It outlasts the data directory.
    pub machine_epoch_counter: u64,
    /// The nodes, this one included, on a new machine, whose store may be a copy of that on the machine which this node knows.
    pub new_peers: NodeSet,
    /// The peers on a machine whose successor has been in an epoch with this node.
    pub replaced_peers: NodeSet,
    /// `caldera init` has added the machine to an existing cluster file, or given it the name of another.
    pub is_added_machine: bool,
    /// This process has joined an epoch with `may_lack_writes`, and has since served in none without it.
    pub has_unproven_merge: bool,
    /// Of the latest epoch without a pending change in which this node has served.
    pub served_epoch_counter: u64,
    /// Of the epoch in which the node has saved a change of the configuration that it has not adopted.
    pub pending_change_counter: Option<u64>,
    /// See `START_DELAY_NS`.
    pub has_start_delay_ended: bool,
    /// The peers for which `KnownProcesses::is_superseded` holds. Each must withdraw its claim to be caught up.
    pub superseded_peers: NodeSet,
    pub waiver: Option<Waiver>,
    /// The counter of the epoch from which this excluded node has recently copied the saved requests.
    pub copied_epoch_counter: Option<u64>,
    /// `None` unless the node is waiting, and some valid member list contains it.
    pub preferred_members: Option<NodeSet>,
    /// The nonce of the first preferred member, as last heard. It proves that the sender has processed that node's
    /// earlier proposals.
    pub leader_nonce: Option<Nonce>,
    /// The current epoch. For a receiver that is not yet in it, this is the proposal.
    pub epoch: Option<Epoch>,
    pub last_end: Option<EndReason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Echo {
    /// `sent_ns` of the latest heartbeat received, so a reading of the other node's clock.
    pub sent_ns: u64,
    /// The time from its arrival until this echo.
    pub hold_ns: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    pub sent_ns: u64,
    pub echo: Option<Echo>,
    /// Only on control channels.
    pub announcement: Option<Announcement>,
}
