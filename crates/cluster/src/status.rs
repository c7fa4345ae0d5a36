//! The body of `GET /v1/cluster`: one node's view of the group. It holds no client data.

use std::net::SocketAddr;

use caldera_engine::{RankStatistics, SchedulerStatistics};
pub use caldera_slices::SliceStatus;
use serde::{Deserialize, Serialize};

use crate::config::NodeConfig;
use crate::formation::CableFault;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupState {
    /// This node is in no group. New requests get a retryable refusal.
    #[default]
    Forming,
    Serving,
    /// The group serves without some of its nodes.
    Reduced,
    /// Running requests continue, and new requests get a retryable refusal.
    Draining,
    /// As `Draining`, because the disk of a member is nearly full.
    DiskFull,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The reporting node has no control connection to it.
    #[default]
    Missing,
    /// Its protocol, cluster file, model or numerics differ from those of the reporting node.
    Refused,
    Loading,
    /// Loaded, and waiting for other nodes or for cables.
    Waiting,
    /// Loaded, while the other nodes serve without it.
    Excluded,
    /// In an epoch: connecting cables or merging the request store.
    Joining,
    Serving,
    /// Its epoch has ended, and its compute thread or its request store has not yet returned.
    Stopping,
}

impl ClusterStatus {
    /// Returns the names of the nodes that the current epoch lacks.
    pub fn list_excluded_names(&self) -> impl Iterator<Item = &str> {
        self.excluded_ranks.iter().filter_map(|&rank| Some(self.nodes.get(rank)?.name.as_str()))
    }
}

impl GroupState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Forming => "forming",
            Self::Serving => "serving",
            Self::Reduced => "reduced",
            Self::Draining => "draining",
            Self::DiskFull => "disk_full",
        }
    }
}

impl NodeState {
    pub const ALL: [Self; 8] = [
        Self::Missing,
        Self::Refused,
        Self::Loading,
        Self::Waiting,
        Self::Excluded,
        Self::Joining,
        Self::Serving,
        Self::Stopping,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Missing => "missing",
            Self::Refused => "refused",
            Self::Loading => "loading",
            Self::Waiting => "waiting",
            Self::Excluded => "excluded",
            Self::Joining => "joining",
            Self::Serving => "serving",
            Self::Stopping => "stopping",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub state: GroupState,
    /// One sentence that names what prevents a group, or the members whose disks are full. Otherwise `None`.
    pub problem: Option<String>,
    /// One sentence that says why the group is reduced, or else which node has no standby copies, which member stalls or
    /// which cables are disabled or slow.
    pub warning: Option<String>,
    /// The name of the node whose view this is.
    pub reporting_node: String,
    pub model: String,
    /// The type that most weights have, after any quantization.
    #[serde(default)]
    pub weight_type: String,
    /// A hash of all that replies depend on besides their requests. `None` until the model is hashed.
    pub system_fingerprint: Option<String>,
    /// The counter of the current epoch. It increases with each formation.
    pub epoch: Option<u64>,
    /// Epochs that have ended in the life of the reporting process.
    pub ended_epoch_count: u64,
    /// Those of them that no handover, readmission or `apply` has ended.
    #[serde(default)]
    pub failed_epoch_count: u64,
    pub last_epoch_end: Option<EpochEnd>,
    /// From the start of the latest epoch until it served.
    pub last_formation_ms: Option<f64>,
    /// Ranks whose state is `missing` or `refused`.
    pub missing_ranks: Vec<usize>,
    /// Of the current epoch.
    pub leader_rank: Option<usize>,
    /// The first of `excluded_ranks`.
    pub excluded_rank: Option<usize>,
    /// The nodes that the current epoch lacks.
    #[serde(default)]
    pub excluded_ranks: Vec<usize>,
    pub max_missing_nodes: usize,
    /// The nodes without any one of which the others could form a group now, if need be by `caldera failover`.
    pub covered_ranks: Vec<usize>,
    /// The rank that has delayed the latest steps for 3 s or more, by computing more slowly than the others.
    pub straggler_rank: Option<usize>,
    /// In rank order.
    pub nodes: Vec<NodeStatus>,
    /// One for each cable.
    pub links: Vec<LinkStatus>,
    /// The leader's sessions, queue and KV pages.
    pub scheduler: Option<SchedulerStatistics>,
    /// Empty for a single group. With several, the single values above describe the group of the reporting node.
    #[serde(default)]
    pub groups: Vec<GroupStatus>,
    /// `None` for a single group.
    pub store: Option<StoreStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub name: String,
    /// It has a session with the store's leader.
    pub is_computing: bool,
    pub is_draining: bool,
    pub epoch: Option<u64>,
    pub leader_rank: Option<usize>,
    pub straggler_rank: Option<usize>,
    #[serde(default)]
    pub last_epoch_end: Option<EpochEnd>,
    /// Its own `problem`, or else its `warning`.
    pub problem: Option<String>,
    pub scheduler: Option<SchedulerStatistics>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreStatus {
    /// `None` while the reporting node cannot reach one.
    pub leader: Option<String>,
    /// The counter of that leader's epoch.
    pub epoch: Option<u64>,
    pub nodes: Vec<String>,
    pub absent_nodes: Vec<String>,
    /// The nodes whose store or KV a deletion would not reach now.
    pub unreached_nodes: Vec<String>,
    /// `caldera drain` is in effect.
    #[serde(default)]
    pub is_draining: bool,
    /// A store node whose disk is too full for new requests.
    pub full_node: Option<String>,
    /// Of the largest group that the store's leader knows.
    pub kv_token_capacity: Option<usize>,
    /// Why the store refuses the reporting node, or what keeps it from serving.
    #[serde(default)]
    pub problem: Option<String>,
}

impl NodeStatus {
    pub(crate) fn for_missing_node(node: &NodeConfig, rank: usize) -> Self {
        Self {
            name: node.name.clone(),
            group: node.get_group_name().to_owned(),
            rank,
            pid: None,
            state: NodeState::Missing,
            problem: None,
            control_address: node.control,
            api_address: node.api,
            control_round_trip_us: None,
            version: None,
            kernels: None,
            thread_count: None,
            request_retention_s: None,
            is_connected_to_store: None,
            is_draining: false,
            is_disk_nearly_full: false,
            load_progress: None,
            slices: None,
            compute_ms_per_step: None,
            wait_ms_per_step: None,
            statistics: None,
        }
    }
}

impl ClusterStatus {
    /// Returns `None` if all reachable nodes have the same `request_retention_s`.
    pub fn describe_retention_difference(&self) -> Option<String> {
        let settings =
            Vec::from_iter(self.nodes.iter().filter_map(|node| Some((&node.name, node.request_retention_s?))));
        settings.iter().any(|setting| setting.1 != settings[0].1).then(|| {
            let values = Vec::from_iter(settings.iter().map(|(name, retention_s)| format!("{retention_s} on {name}")));
            format!("request_retention_s differs ({}), so the group uses the longest", values.join(", "))
        })
    }

    /// Returns the tokens that the smallest known KV memory holds, or with several groups those of the largest group.
    pub fn find_kv_token_capacity(&self) -> Option<usize> {
        if let Some(capacity) = self.store.as_ref().and_then(|store| store.kv_token_capacity) {
            return Some(capacity);
        }
        let rank_counts = self.nodes.iter().filter_map(|node| Some(node.statistics.as_ref()?.kv_page_count));
        let page_counts = rank_counts.chain(self.scheduler.as_ref().map(|scheduler| scheduler.kv_page_count));
        page_counts
            .filter(|&page_count| page_count > 0)
            .min()
            .map(|page_count| page_count * caldera_kernels::PAGE_TOKEN_COUNT)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EpochEnd {
    pub epoch: u64,
    pub reason: String,
    pub age_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    #[serde(default)]
    pub group: String,
    pub rank: usize,
    /// `None` while the node is missing.
    pub pid: Option<u32>,
    pub state: NodeState,
    /// Why the node is missing or refused.
    pub problem: Option<String>,
    /// `None` in a single group. Without that connection, the node refuses every call.
    #[serde(default)]
    pub is_connected_to_store: Option<bool>,
    pub control_address: SocketAddr,
    pub api_address: SocketAddr,
    /// From the reporting node, on the control network. It is the shortest of the last 3 s.
    pub control_round_trip_us: Option<f64>,
    pub version: Option<String>,
    pub kernels: Option<String>,
    pub thread_count: Option<usize>,
    /// The node's own setting. The group uses the longest.
    pub request_retention_s: Option<u64>,
    pub is_draining: bool,
    /// The group refuses new requests while this is true of any node.
    pub is_disk_nearly_full: bool,
    /// From 0 to 1, while loading. The model's hash or the transfer of slices counts for half, as do the weights.
    pub load_progress: Option<f64>,
    /// `None` if every node has the model's files.
    pub slices: Option<SliceStatus>,
    /// Moving averages over recent steps.
    pub compute_ms_per_step: Option<f64>,
    pub wait_ms_per_step: Option<f64>,
    /// Weight memory, KV use and cumulative times. Its `scheduler` is in `ClusterStatus` instead.
    pub statistics: Option<RankStatistics>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    Up,
    Down,
    /// Neither end is reachable from the reporting node.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub ranks: [usize; 2],
    pub nodes: [String; 2],
    pub addresses: [SocketAddr; 2],
    pub state: LinkState,
    pub fault: Option<CableFault>,
    /// Whether the current epoch routes around the cable.
    #[serde(default)]
    pub is_disabled: bool,
    /// Of the fastest heartbeat in the last 3 s. It includes thread wake-ups, and excludes emulated latency.
    pub round_trip_us: Option<f64>,
    /// One-way, as the collectives measured it at formation. It includes emulated latency.
    pub latency_us: Option<f64>,
    /// Of one connection, at formation. It understates a link whose latency exceeds the time to transfer 256 KiB.
    /// A rate under 10 Mbit/s appears only after repeated probes have confirmed it.
    pub bandwidth_gbps: Option<f64>,
}

/// Both limits are far beyond any working cable.
pub(crate) const MAX_HEALTHY_ROUND_TRIP_US: f64 = 20_000.0;
pub(crate) const MIN_HEALTHY_GBPS: f64 = 0.01;

impl LinkStatus {
    pub fn is_slow(&self) -> bool {
        self.fault == Some(CableFault::Slow)
            || self.round_trip_us.is_some_and(|round_trip_us| round_trip_us > MAX_HEALTHY_ROUND_TRIP_US)
            || self.bandwidth_gbps.is_some_and(|bandwidth_gbps| bandwidth_gbps < MIN_HEALTHY_GBPS)
    }
}
