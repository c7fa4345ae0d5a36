//! What the formation state machines tell each other.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ChannelKind {
    /// One for each pair of nodes.
    Control,
    /// One for each cable. It carries only heartbeats.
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nonce {
    /// Drawn at random when the process starts, and never stored.
    pub incarnation: u64,
    /// Increases when the process leaves or declines an epoch.
    pub attempt: u64,
}

/// One agreement of all nodes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// Above the counter of every epoch that any member remembers.
    pub counter: u64,
    /// By rank.
    pub nonces: Vec<Nonce>,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    Loading,
    /// A channel is down, or a peer has another identity.
    Waiting,
    /// It accepts a proposal that has its nonce.
    Ready,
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
    ComputeStalled,
    StoreStalled,
    Shutdown,
    /// An error of the engine, a data connection or the request store.
    Failed(String),
    /// This process did not run, so its peers have left, and what it observes about them on waking means nothing.
    Paused {
        duration_ms: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EndReason {
    pub epoch_counter: u64,
    /// The rank that observed `cause`.
    pub rank: usize,
    pub cause: EndCause,
}

/// The whole visible state of a node, so that the latest one supersedes all earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    pub nonce: Nonce,
    pub stage: Stage,
    /// Set while a write or a step makes no progress, and a raised timeout keeps the epoch alive. No node then serves.
    pub is_stalled: bool,
    /// A hash of the model and the numerics, once it is known.
    pub identity: Option<u64>,
    pub last_epoch_counter: u64,
    /// The leader's nonce as last heard. It proves that the sender has processed every earlier proposal.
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
