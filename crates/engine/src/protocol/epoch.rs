//! The start of an epoch: each member sends a `RankReport`, and the leader answers with an `EpochStart`.

use caldera_model::MirrorPairing;
use caldera_system::NodeSet;
use serde::{Deserialize, Serialize};

use super::{DiskInventory, PageId, PageIdentity, PageTail, RequestTag};

#[derive(Serialize, Deserialize)]
pub struct RankReport {
    pub work_shares: Vec<usize>,
    pub max_absent_count: usize,
    pub has_standby_copies: bool,
    pub pairing: MirrorPairing,
    pub has_mirror_copies: bool,
    pub is_standby_loaded: bool,
    pub max_step_row_count: usize,
    pub draft_context_count: usize,
    /// Whether its drafter is an MTP layer.
    pub has_prediction_layer: bool,
    /// Its last epoch ended with an error that `EpochError::is_unlocated_damage`. The other members may have seen only a closed link.
    pub has_sum_mismatch: bool,
    pub kv: KvInventory,
}

/// The KV that a node has from earlier epochs.
#[derive(Serialize, Deserialize)]
pub struct KvInventory {
    pub page_count: usize,
    pub state_page_count: usize,
    /// The node has never written this page or a later one.
    pub unused_start: usize,
    pub sealed_pages: Vec<ReportedPage>,
    pub tails: Vec<PageTail>,
    pub disk: Option<DiskInventory>,
    pub has_diverged: bool,
}

#[derive(Serialize, Deserialize)]
pub struct EpochStart {
    /// The least among the members, as is `max_step_row_count`.
    pub page_count: usize,
    pub max_step_row_count: usize,
    pub queue_limit: usize,
    /// The members that have standby copies, loaded or not.
    pub standby_nodes: NodeSet,
    pub recovered_pages: Vec<RecoveredPage>,
    pub has_diverged: bool,
    pub has_sum_mismatch: bool,
}

/// A sealed page in the table of one node.
#[derive(Serialize, Deserialize)]
pub struct ReportedPage {
    pub page: PageId,
    pub identity: PageIdentity,
    /// Whether the node's memory holds the page.
    pub is_present: bool,
    /// The saved requests that end in the page.
    pub request_tags: Vec<RequestTag>,
    pub idle_ns: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RecoveredPage {
    pub page: PageId,
    pub identity: PageIdentity,
    pub missing_nodes: NodeSet,
    pub request_tags: Vec<RequestTag>,
    pub idle_ns: u64,
}
