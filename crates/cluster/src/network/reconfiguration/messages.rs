//! The messages on a connection with `Purpose::Configuration`.

use caldera_system::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use crate::configuration::{CertificateFiles, ConfigurationRecord};

/// Each is answered with a `Result<T, String>`, where `T` is `()` unless noted.
#[derive(Serialize, Deserialize)]
pub enum ConfigurationRequest {
    /// Answered with a `ConfigurationState`.
    GetState,
    /// The node listens on its addresses in the cluster file `text`, until the next such request or the end of this connection.
    SetProbeListeners { text: Option<String> },
    /// Answered with the `ReachedPeers` among `peers`, which are ranks in the cluster file `text`.
    ProbeChannels { text: String, peers: NodeSet },
    /// The node prepares for `record` until this connection closes.
    Stage { record: ConfigurationRecord, certificates: Option<CertificateFiles> },
    /// Answered with the `Preparation` of the staged change.
    GetPreparation,
    /// The leader makes both writes of the staged change, if it still leads that epoch. Answered with a `CommitReply`.
    Commit { epoch_counter: u64, kv_token_capacity: usize },
    /// The first write. `None` withdraws it.
    SetPending { epoch_id: u64, record: Option<ConfigurationRecord> },
    /// Answered with the pending `ConfigurationRecord`.
    GetPending,
    /// The second write. Any node that has it may repeat it.
    Adopt(AdoptedRecord),
    /// Answered with a `RecordReply`.
    GetRecord { known_version: u64 },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct AdoptedRecord {
    pub record: ConfigurationRecord,
    /// What the sender runs, which has the edits since `record`. `None` if there are none yet.
    pub running_text: Option<String>,
}

/// The peers that a node can dial with a new cluster file. Only lower ranks are dialed by cable.
#[derive(Serialize, Deserialize)]
pub struct ReachedPeers {
    pub by_control: NodeSet,
    pub by_cable: NodeSet,
}

#[derive(Serialize, Deserialize)]
pub enum CommitReply {
    Committed,
    /// With the cause. No node has saved the change.
    Refused(String),
    /// Like `Refused`: a running request can reach this many tokens, which exceed `kv_token_capacity`.
    RequestTooLong(usize),
}

#[derive(Serialize, Deserialize)]
pub struct RecordReply {
    pub version: u64,
    /// Only if `version` exceeds the known one.
    pub record: Option<AdoptedRecord>,
}

/// What must be equal for two nodes to form a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compatibility {
    pub membership_entries: Vec<String>,
    pub authority_hash: u64,
    /// See `NodeReport::identity`.
    pub identity: Vec<(String, String)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfigurationState {
    pub record: ConfigurationRecord,
    /// Below `record.version` while the node switches.
    pub running_version: u64,
    /// The configuration in effect.
    pub running_text: String,
    /// The cluster file with which the process started.
    pub file_text: String,
    /// Of the certificates in effect, and of those that the node would load now.
    pub certificate_digests: [String; 2],
    pub compatibility: Compatibility,
    pub is_loaded: bool,
    /// The node has loaded standby copies, for the staged change if that is prepared.
    pub has_standby_copies: bool,
    /// The tokens that the node's KV memory holds, after the staged change if that is prepared. 0 while the node loads.
    pub kv_token_capacity: usize,
    /// See `StagedChange::report_reduced_capacities`.
    pub reduced_kv_token_capacities: Vec<(NodeId, usize)>,
    /// The node cannot load until it gets the model from its peers.
    pub needs_slices: bool,
    /// The leader and the members of the epoch in which the node serves.
    pub group: Option<(NodeId, NodeSet)>,
    /// Of the node's latest epoch.
    pub epoch_counter: u64,
    /// `Epoch::may_lack_writes` of the current epoch.
    pub may_lack_writes: bool,
    /// `Announcement::served_epoch_counter`, as far as it is synced to the node's disk.
    pub saved_epoch_counter: u64,
    /// Why the node serves in no group.
    pub problem: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Preparation {
    Loading,
    Ready(Compatibility),
    /// The change removes or replaces the node.
    Leaving,
}
