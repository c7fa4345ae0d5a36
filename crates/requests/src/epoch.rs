//! What group formation gives to the request service for one epoch.

use std::time::Duration;

use caldera_engine::{GenerationEvent, GroupLimits, SchedulerHandle, SchedulerPort, create_scheduler};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

/// How long calls wait for the next epoch after a planned end. A fault meanwhile still gives a refusal within 2 s.
pub const MAX_HOLD_DURATION: Duration = Duration::from_millis(1500);

/// The nodes of the cluster file, whether or not they are members of an epoch.
#[derive(Clone)]
pub struct ClusterNodes {
    pub names: Vec<String>,
    /// Those of `names` that hold a store.
    pub store_node_names: Vec<String>,
    /// Any set of this many stores includes a member of each epoch.
    pub witness_count: usize,
}

impl ClusterNodes {
    /// Returns a single group, of which an epoch may lack one node.
    pub fn from_names(names: Vec<String>) -> Self {
        Self { store_node_names: names.clone(), names, witness_count: 2 }
    }
}

/// Messages reach 64 MiB. Only the parts of a store image pass between two ranks other than 0.
pub struct RequestEpoch {
    /// Equal on all nodes, and greater than every node's `RequestService::get_last_epoch_counter`.
    pub counter: u64,
    /// This node's index among the members, of which the first leads.
    pub rank: usize,
    /// Of the members, by rank.
    pub node_names: Vec<String>,
    pub cluster_nodes: ClusterNodes,
    /// Every node of the cluster file is a member.
    pub is_full: bool,
    /// An absent node may hold confirmed writes that no member has, so an unknown ID gets `Unavailable`.
    pub may_lack_writes: bool,
    /// Queues (destination rank, message) without blocking. Delivery is in order until the epoch ends.
    pub send: Box<dyn Fn(usize, Vec<u8>) + Send + Sync>,
    /// (source rank, message). It must also hold the messages that arrived before `run_epoch` was called.
    pub receiver: mpsc::UnboundedReceiver<(usize, Vec<u8>)>,
    /// Returns whether this node's heartbeats are still echoed, and no node reports a stall.
    pub lease: Box<dyn Fn() -> bool + Send + Sync>,
    pub ended: CancellationToken,
}

/// The coordinator's end of rank 0's scheduler.
pub struct LeaderScheduler {
    pub handle: SchedulerHandle,
    pub events: mpsc::UnboundedReceiver<Vec<GenerationEvent>>,
}

impl LeaderScheduler {
    /// Returns the arguments of `RequestService::run_epoch` and of `Rank::run_epoch`.
    pub fn create(limits: GroupLimits) -> (Self, SchedulerPort) {
        let (sender, events) = mpsc::unbounded_channel();
        // The receiver is closed only after the epoch has ended.
        let (handle, port) = create_scheduler(limits, move |step_events| drop(sender.send(step_events)));
        (Self { handle, events }, port)
    }
}

/// Why `RequestService::run_epoch` returned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestEpochEnd {
    #[error("the epoch ended")]
    Ended,
    #[error("the request store failed: {0}")]
    Store(String),
    #[error("rank {rank} sent a malformed or unexpected request message")]
    Protocol { rank: usize },
}

/// The state of a node's request store between two epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct StoreState {
    /// The highest counter on this node's disk.
    pub epoch_counter: u64,
    /// This process has synced a whole merge, and has lost no data since.
    pub is_caught_up: bool,
    /// How often this process has found its store damaged.
    pub loss_count: u64,
}

/// The store is stuck if `is_busy` stays true while `progress_count` does not change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreProgress {
    pub progress_count: u64,
    pub is_busy: bool,
}

/// What the members have left for requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GroupResources {
    /// The least memory that a node has planned for unfinished requests. `None` sets no limit.
    pub request_byte_count: Option<usize>,
    /// A member's store cannot grow, and has little space left. Generation pauses, which leaves that to reads and deletions.
    pub is_disk_exhausted: bool,
}

/// What a serving leader publishes after each input. Both fields describe the same instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaderLoad {
    /// The requests that run, scheduled or not, or whose latest state is not yet synced on every member.
    pub running_count: usize,
    /// `running_count` without the batch requests and those that no client reads.
    pub attended_count: usize,
    /// The leader has applied `RequestService::set_draining(true)`. If `running_count` is 0 too, no request starts.
    pub is_draining: bool,
}
