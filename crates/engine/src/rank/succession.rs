//! Passes a rank's KV to the rank that replaces it in the same process, after a change of the configuration.

use super::Rank;
use crate::integrity::RepairError;
use crate::kv_store::KvStore;
use crate::scheduler::SchedulerOptions;

/// What remains of a rank without its weights and threads.
pub struct RetiredRank {
    kv_store: KvStore,
    fault: Option<RepairError>,
}

impl Rank {
    /// Call it between epochs. The row counts stay those of `load`, since they size the buffers.
    pub fn set_scheduler_options(&mut self, options: SchedulerOptions) {
        self.leader_loop.set_options(options);
    }

    /// Calls `pass_on` before it frees the weights, which can take seconds.
    pub fn retire_rank(self, pass_on: impl FnOnce(RetiredRank)) {
        let (kv_store, _runner) = self.executor.into_parts();
        pass_on(RetiredRank { kv_store, fault: self.fault });
    }

    /// Call it before the first epoch. Returns whether the pages in memory are kept, besides those on disk. That needs
    /// the same KV heads, and keeps the previous page count if that is lower.
    pub fn inherit_kv(&mut self, previous: RetiredRank, may_keep_page_count: bool) -> bool {
        self.fault = previous.fault;
        let kv_store = self.executor.get_kv_store_mut();
        let (has_kept_memory, page_count) =
            (kv_store.inherit_pages(previous.kv_store, may_keep_page_count), kv_store.get_page_count());
        let monitor = self.get_monitor();
        let mut statistics = monitor.lock_statistics();
        (statistics.kv_page_count, statistics.memory.fault) =
            (page_count, self.fault.as_ref().map(RepairError::to_string));
        has_kept_memory
    }
}
