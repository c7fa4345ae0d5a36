//! Counters that a rank publishes to other threads. They hold no client data.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use caldera_model::StepTimes;
use caldera_system::{NodeId, NodeSet, ThreadPool, WorkCounters};
use serde::{Deserialize, Serialize};

use crate::protocol::{GenerationId, MAX_DRAFT_COUNT};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SessionStatistics {
    pub id: GenerationId,
    pub context_token_count: usize,
    /// Tokens of the context that still need prefill.
    pub pending_token_count: usize,
    pub generated_token_count: usize,
    /// A moving average over about one second, or 0 during prefill.
    pub tokens_per_s: f64,
}

/// The leader's view. The totals are cumulative over the life of the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SchedulerStatistics {
    pub sessions: Vec<SessionStatistics>,
    pub queued_count: usize,
    /// The minimum over all ranks.
    pub kv_page_count: usize,
    /// Used by, or reserved for, running requests.
    pub reserved_page_count: usize,
    /// Held only by the prefix cache, and evictable.
    pub cached_page_count: usize,
    pub generated_token_total: u64,
    pub prefill_token_total: u64,
    pub encoded_tile_total: u64,
    pub cached_token_total: u64,
    pub drafted_token_total: u64,
    pub accepted_draft_token_total: u64,
    /// The same two by depth, from the first draft of a step.
    pub drafted_totals_by_depth: [u64; MAX_DRAFT_COUNT],
    pub accepted_totals_by_depth: [u64; MAX_DRAFT_COUNT],
    /// Steps that gave a request tokens, counted once for each such request.
    pub session_step_total: u64,
    /// The time by which draft models lengthened steps.
    pub draft_ns_total: u64,
    /// Pages that a member lacks, until they are copied to it.
    pub incomplete_page_count: usize,
    /// Pages copied to a rank that had been replaced, absent or excluded.
    pub copied_page_total: u64,
    /// The member that the steps do without, because it keeps stalling or has gone silent.
    pub excluded_node: Option<NodeId>,
    pub exclusion_total: u64,
    /// Steps that were planned again without a silent node.
    pub abandoned_step_total: u64,
    /// The steps that were planned as two subgroups.
    pub subgroup_step_total: u64,
    pub preemption_total: u64,
    /// How often a prefill chunk stopped between two stages.
    pub chunk_pause_total: u64,
    /// The time for which the mean rank computed prefill chunks during the waits of decode.
    pub background_ns_total: u64,
}

/// Of a node's KV pages on disk. The totals count one KV head of a page as one, over the life of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskStatistics {
    pub byte_count: u64,
    /// Writes or erasures are pending.
    pub is_writing: bool,
    pub written_page_total: u64,
    pub read_page_total: u64,
    /// Pages that were missing, or failed authentication.
    pub damaged_page_total: u64,
}

impl SchedulerStatistics {
    /// Records one request's part of a step.
    pub(crate) fn record_drafts(&mut self, drafted_count: usize, accepted_count: usize) {
        self.session_step_total += 1;
        self.drafted_token_total += drafted_count as u64;
        self.accepted_draft_token_total += accepted_count as u64;
        self.drafted_totals_by_depth[..drafted_count].iter_mut().for_each(|total| *total += 1);
        self.accepted_totals_by_depth[..accepted_count].iter_mut().for_each(|total| *total += 1);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RankStatistics {
    pub weight_byte_count: usize,
    pub kv_page_byte_count: usize,
    pub kv_page_count: usize,
    /// Pages that hold KV on this rank.
    pub used_page_count: usize,
    pub disk: DiskStatistics,
    pub step_count: u64,
    pub times: StepTimes,
    pub standby: StandbyStatistics,
    pub memory: MemoryStatistics,
    /// Only on the leader.
    pub scheduler: Option<SchedulerStatistics>,
}

/// The memory errors of a rank, over the life of the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemoryStatistics {
    /// All damage that one repair finds counts as one error.
    pub error_total: u64,
    pub last_error_location: Option<String>,
    /// The epochs that ended because reduced sums failed their checksum. Any member may have been the cause.
    pub sum_mismatch_total: u64,
    /// Why the rank computes no more. Only a restart ends that.
    pub fault: Option<String>,
}

impl MemoryStatistics {
    pub(crate) fn record_error(&mut self, location: String) {
        self.error_total += 1;
        self.last_error_location = Some(location);
    }
}

/// The copies of other ranks' MLP slices and vocabulary rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandbyStatistics {
    /// 0 if the rank does without them.
    pub byte_count: usize,
    pub loaded_byte_count: usize,
    /// The nodes for which this rank can compute, one at a time. Empty until all copies are loaded.
    pub covered_absences: NodeSet,
}

#[derive(Default)]
pub struct RankMonitor {
    progress_count: AtomicU64,
    is_in_step: AtomicBool,
    work_counters: WorkCounters,
    statistics: Mutex<RankStatistics>,
}

impl RankMonitor {
    pub(crate) fn new(pool: &ThreadPool) -> Self {
        Self { work_counters: WorkCounters::from_pool(pool), ..Self::default() }
    }

    /// Increases with each matrix tile and each span of attention, and not while the rank waits or hangs.
    pub fn get_progress_count(&self) -> u64 {
        self.progress_count.load(Ordering::Relaxed) + self.work_counters.sum_work_units()
    }

    /// Increases while the rank waits for another one.
    pub fn get_network_poll_count(&self) -> u64 {
        self.work_counters.sum_network_polls()
    }

    pub fn is_in_step(&self) -> bool {
        self.is_in_step.load(Ordering::Relaxed)
    }

    /// Returns the state at the end of the last step.
    pub fn get_statistics(&self) -> RankStatistics {
        self.lock_statistics().clone()
    }

    pub fn record_progress(&self) {
        self.progress_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn set_in_step(&self, is_in_step: bool) {
        self.record_progress();
        self.is_in_step.store(is_in_step, Ordering::Relaxed);
    }

    pub(crate) fn lock_statistics(&self) -> MutexGuard<'_, RankStatistics> {
        self.statistics.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
