//! The messages on cluster connections. Each is a little-endian `u32` length and a postcard body, inside TLS.

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use caldera_engine::{ControlMessage, RankStatistics};
use caldera_system::NodeSet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::drain::DrainCommand;
use super::drain_holders::DrainHolders;
use super::handlers::{Command, RequestPurpose};
use super::upgrade::UpgradeState;
use crate::formation::{ChannelKind, Heartbeat};

/// Covers everything that nodes exchange: these messages, request messages, step plans and collective frames.
/// It is sent before any postcard message, because postcard cannot skip unknown fields.
pub const PROTOCOL_VERSION: u32 = 9;
const MAX_FRAME_BYTE_COUNT: usize = 4 << 20;
/// A request message is sent in fragments of this size, so that heartbeats can pass it.
pub const FRAGMENT_BYTE_COUNT: usize = 16 << 10;

/// The dialer's first message. The acceptor answers with a `Welcome`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// Must match the dialer's certificate.
    pub name: String,
    pub incarnation: u64,
    /// `ClusterConfig::list_membership_entries`.
    pub membership_entries: Vec<String>,
    /// `ClusterConfig::applied_version`.
    pub applied_version: u64,
    pub purpose: Purpose,
    pub upgrade_state: UpgradeState,
    /// See `upgrade::read_oldest_key_ids`.
    pub oldest_key_ids: Vec<u64>,
    /// Empty except for a channel of a node that has started with a legacy store.
    pub origin_ids: caldera_requests::OriginIds,
    /// See `NodeReport`. An operator's `Hello` has neither.
    pub identity: Vec<(String, String)>,
    pub request_retention_s: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Channel(ChannelKind),
    /// A cable's data connection. It continues without TLS records, and with the ID of its epoch.
    Data,
    /// A measurement of a cable. It continues without TLS records.
    Probe,
    Command(Command),
    Requests(RequestPurpose),
    /// Continues as `reconfiguration` defines.
    Configuration,
    /// Continues as `caldera_slices` defines.
    Slices,
    /// Continues as `store_client::keys` defines. Only a node that may have current keys accepts it.
    QueryApiKeys,
}

/// The acceptor's incarnation, or the reason for its refusal.
pub type Welcome = Result<u64, String>;

#[derive(Serialize, Deserialize)]
pub enum ChannelMessage {
    /// `is_tick` marks the periodic heartbeat. `report` is absent on cables.
    Heartbeat {
        heartbeat: Box<Heartbeat>,
        report: Option<Box<NodeReport>>,
        is_tick: bool,
        /// See `Membership::has_peer_with_api_keys`.
        has_api_keys: bool,
    },
    /// Part of a message between the request services of one epoch.
    Fragment {
        epoch_id: u64,
        bytes: Bytes,
        is_last: bool,
    },
    /// Answered with `Acknowledgement` of the same count, which is that of all bulk bytes before this message.
    AcknowledgementRequest(u64),
    Acknowledgement(u64),
    /// Answered with an `EchoReply` of the same fields. A measurement ends with the reply that has `is_last`.
    EchoRequest {
        padding: Bytes,
        is_last: bool,
    },
    EchoReply {
        padding: Bytes,
        is_last: bool,
    },
    /// The ranks whose hidden state no majority shared.
    Diverged(NodeSet),
    StepControl {
        epoch_id: u64,
        message: ControlMessage,
    },
    /// Part of the sender's API key list.
    ApiKeys {
        bytes: Bytes,
        is_last: bool,
    },
}

/// What a node tells its peers for their status, and for their detection of lost frames.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub pid: u32,
    pub version: String,
    pub kernels: String,
    pub thread_count: usize,
    /// The node's own setting. The group uses the longest.
    pub request_retention_s: u64,
    /// The (name, value) pairs that must be equal on all nodes. Empty until the model is hashed.
    pub identity: Vec<(String, String)>,
    /// Of the API keys that are in effect, and of those on disk.
    pub api_key_digest: Option<u64>,
    pub saved_api_key_digest: Option<u64>,
    /// The nodes whose latest known report had a file that they could not merge. It may have further API keys.
    pub unreadable_key_file_nodes: NodeSet,
    pub upgrade_state: UpgradeState,
    pub drain_command: DrainCommand,
    /// The counter of the latest epoch when `drain_command` was issued.
    pub drain_start_counter: u64,
    /// The processes that this node has seen draining.
    pub drain_holders: DrainHolders,
    /// `None` in a single group, and while the node starts.
    pub is_connected_to_store: Option<bool>,
    pub is_disk_nearly_full: bool,
    /// This node's part of `GroupResources`.
    pub is_disk_exhausted: bool,
    pub request_byte_count: Option<usize>,
    /// See `StallWatch::get_recent_store_stall_ns`.
    pub recent_store_stall_ns: u64,
    /// Why the latest copy of the saved requests to this node failed, while it is excluded.
    pub store_copy_problem: Option<String>,
    pub load_progress: f64,
    pub slices: Option<caldera_slices::SliceStatus>,
    /// The nodes for whose absence this node has loaded its standby copies.
    pub covered_absences: NodeSet,
    /// Why the standby copies failed to load. Only a restart tries again.
    pub standby_problem: Option<String>,
    /// Increases with each unit of the rank's work, and with each byte that its links receive.
    pub progress_count: u64,
    pub compute_ms_per_step: Option<f64>,
    pub wait_ms_per_step: Option<f64>,
    pub statistics: Option<RankStatistics>,
    /// The epoch to which the byte counts in `links` belong.
    pub epoch_id: Option<u64>,
    pub links: Vec<LinkReport>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkReport {
    pub peer_rank: usize,
    /// `None` while the cable is down.
    pub round_trip_us: Option<f64>,
    pub latency_us: Option<f64>,
    pub bandwidth_gbps: Option<f64>,
    /// Replaces `bandwidth_gbps`, which is from the formation. Only the dialer of a suspect cable has it.
    pub probed_gbps: Option<f64>,
    pub sent_byte_count: u64,
    pub received_byte_count: u64,
    /// Whether the data socket holds bytes that the rank has not read.
    pub has_unread_bytes: bool,
    /// The lost segments that the data socket has sent again.
    pub retransmission_count: u32,
    /// Whether the cable is much slower than this node's other cables.
    pub is_slow: bool,
}

pub fn encode_frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = vec![0; 4];
    postcard::to_extend(message, &mut frame).expect("cluster messages have known lengths");
    let body_byte_count = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&body_byte_count.to_le_bytes());
    frame
}

pub async fn write_message(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> Result<()> {
    stream.write_all(&encode_frame(message)).await?;
    Ok(stream.flush().await?)
}

pub async fn read_message<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let byte_count = stream.read_u32_le().await? as usize;
    ensure!(byte_count <= MAX_FRAME_BYTE_COUNT, "a message of {byte_count} bytes exceeds {MAX_FRAME_BYTE_COUNT}");
    let mut body = vec![0; byte_count];
    stream.read_exact(&mut body).await?;
    postcard::from_bytes_exact(&body).map_err(|_| anyhow!("a message of {byte_count} bytes is malformed"))
}
