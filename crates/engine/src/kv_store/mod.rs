//! All KV of one rank, in memory and on disk. It follows the leader's block manager, and outlives epochs.

mod disk;
mod exchange;
mod memory;
mod mirror;
mod page_sizes;
pub mod page_table;
mod prefaulter;
mod transfer;

use std::collections::BTreeSet;

use caldera_collective::Communicator;
use caldera_model::{LayerStates, ModelShard};
use caldera_system::{ThreadPool, get_monotonic_ns};

use self::disk::DiskTier;
pub use self::disk::RELOAD_BYTE_COUNT_PER_STEP_ROW;
use self::memory::KvMemory;
pub use self::mirror::MirroredRows;
pub use self::page_sizes::PageSizes;
pub use self::prefaulter::MAX_HEADROOM_BYTE_COUNT;
pub use self::transfer::EXCHANGE_BYTE_COUNT_PER_STEP_ROW;
use self::transfer::PageCopier;
use crate::block_manager::LOOKAHEAD_PAGE_COUNT;
use crate::context::{EpochGroup, RankContext};
use crate::error::{EpochError, LoadError};
use crate::kv_disk::KvDisk;
use crate::monitor::RankMonitor;
use crate::protocol::{
    DiskReport, EpochStart, KvInventory, PageId, PageKind, PageTransfer, RequestTag, StepPlan, TransferOutcome,
};

pub struct KvStore {
    memory: KvMemory,
    disk: DiskTier,
    copier: PageCopier,
    /// Any page may be wrong, so the next epoch recovers none.
    has_diverged: bool,
}

impl KvStore {
    /// The pages in memory never exceed `byte_count`, apart from the lookapage parts.
    pub fn new(shard: &ModelShard, byte_count: usize, pool: &ThreadPool) -> Result<Self, LoadError> {
        Ok(Self {
            memory: KvMemory::new(shard, byte_count, pool)?,
            disk: DiskTier::new(shard.share.rank, shard.share.rank_count),
            copier: PageCopier::new(shard.share.rank_count),
            has_diverged: false,
        })
    }

    /// Call it between epochs.
    pub fn set_disk(&mut self, disk: Option<KvDisk>) {
        self.disk.set_disk(disk);
    }

    /// See `Rank::inherit_kv`.
    pub fn inherit_pages(&mut self, previous: Self, may_keep_page_count: bool) -> bool {
        self.disk.set_disk(previous.disk.into_disk());
        self.has_diverged = previous.has_diverged;
        self.memory.inherit_pages(previous.memory, may_keep_page_count)
    }

    /// Returns the number of pages without the lookapage parts.
    pub fn get_page_count(&self) -> usize {
        self.memory.get_table().get_page_count(PageKind::Kv) - LOOKAHEAD_PAGE_COUNT
    }

    /// Returns how many of them were ever written.
    pub fn get_used_page_count(&self) -> usize {
        self.memory.get_table().get_used_count().min(self.get_page_count())
    }

    /// Erases the pages on disk, and makes all members of the next epoch discard their KV.
    pub fn discard_all_pages(&mut self) {
        self.has_diverged = true;
        self.disk.clear_pages();
    }

    /// Call it between epochs. Returns the requests that retain a page in memory or on disk.
    pub fn list_request_tags(&mut self) -> Vec<RequestTag> {
        let KvInventory { sealed_pages, disk, .. } = self.take_inventory();
        let memory_tags = sealed_pages.into_iter().flat_map(|page| page.request_tags);
        Vec::from_iter(BTreeSet::from_iter(memory_tags.chain(disk.into_iter().flat_map(|disk| disk.request_tags))))
    }

    /// Call it between epochs. Erases the sealed pages that no other request contains, in memory and on disk.
    pub fn erase_requests(&mut self, request_tags: &[RequestTag]) {
        self.memory.erase_requests(request_tags);
        request_tags.iter().for_each(|&request_tag| self.disk.release_request(request_tag));
    }

    /// Call it between epochs.
    pub fn erase_unsealed_pages(&mut self) {
        self.memory.erase_unsealed_pages();
    }

    pub fn get_states(&self) -> &LayerStates {
        self.memory.get_states()
    }

    /// Verifies the next pages in memory. `get_byte_count` maps the size of all used pages to the size of those.
    pub fn scrub_pages(&mut self, get_byte_count: impl FnOnce(usize) -> usize) {
        self.memory.scrub_pages(get_byte_count);
    }

    /// Call it between epochs. Returns the damaged pages, which the next inventory lists as missing.
    pub fn remove_damaged_pages(&mut self, pool: &ThreadPool) -> Vec<PageId> {
        let (damaged_pages, has_damaged_import) = self.memory.remove_damaged_pages(pool);
        if has_damaged_import {
            self.discard_all_pages();
        }
        damaged_pages
    }

    /// Ends all loads, and lists what the next epoch can recover. `begin_epoch` follows.
    pub fn take_inventory(&mut self) -> KvInventory {
        let table = self.memory.get_table();
        KvInventory {
            page_count: self.get_page_count(),
            state_page_count: table.get_page_count(PageKind::State),
            unused_start: table.find_unused_start(PageKind::Kv),
            sealed_pages: table.list_sealed_pages(get_monotonic_ns()),
            tails: table.list_tails(),
            disk: self.disk.take_inventory(),
            has_diverged: self.has_diverged,
        }
    }

    /// Keeps only the pages that the leader has recovered.
    pub fn begin_epoch(&mut self, start: &EpochStart) {
        self.memory.restore_pages(&start.recovered_pages);
        if start.has_diverged {
            self.disk.clear_pages();
        }
        self.disk.restore_pages(self.memory.get_table(), &start.recovered_pages);
        self.has_diverged = false;
    }

    /// Executes the operations of `plan` that hold even if its step is abandoned. Every member does so once, in order.
    pub fn apply_operations(&mut self, context: &RankContext, plan: &StepPlan) {
        let now_ns = get_monotonic_ns();
        for (index, &operation) in plan.page_operations.iter().enumerate() {
            context.monitor.record_progress();
            self.memory.apply_operation(operation, now_ns);
            self.disk.record_page_operation(self.memory.get_table(), &operation, plan.page_operations[..index].last());
        }
        plan.disk.operations.iter().for_each(|operation| self.disk.apply_operation(&context.group.state, operation));
    }

    /// Executes the transfers, loads, backups and saves of `plan`, after its operations. The participants and the leader
    /// call it.
    pub fn move_pages(
        &mut self,
        context: &RankContext,
        communicator: &mut Communicator,
        plan: &StepPlan,
    ) -> Result<TransferOutcome, EpochError> {
        let optional_transfers = &plan.optional_transfers.transfers;
        self.validate_transfers(&context.group, &plan.transfers)?;
        self.validate_transfers(&context.group, optional_transfers)?;
        let outcome = self.copier.transfer_pages(context, communicator, &mut self.memory, plan)?;
        let transfers = plan.transfers.iter().chain(&optional_transfers[..outcome.optional_count]);
        self.disk.record_transfers(self.memory.get_table(), transfers);
        self.disk.execute_plan(context, communicator, &mut self.memory, plan).map(|()| outcome)
    }

    /// Replaces `move_pages` on an excluded follower.
    pub fn save_pages(&mut self, group: &EpochGroup, plan: &StepPlan) {
        self.disk.save_pages(&group.state, &self.memory, plan);
    }

    /// Readies the pages that the segments of `plan` write, and returns the cache for their forward pass.
    pub fn begin_segments(&mut self, pool: &ThreadPool, plan: &StepPlan) -> &mut LayerStates {
        self.memory.begin_segments(pool, plan)
    }

    /// Also publishes the statistics of the disk to `monitor`.
    pub fn take_disk_report(&mut self, monitor: &RankMonitor) -> DiskReport {
        self.disk.take_report(monitor)
    }

    /// Fails if the leader takes this node for a holder of a page that it lacks, or if a load also writes the page.
    /// Stale memory has a valid checksum, so no later check would notice either.
    fn validate_transfers(
        &self,
        &EpochGroup { rank, ref state, .. }: &EpochGroup,
        transfers: &[PageTransfer],
    ) -> Result<(), EpochError> {
        if transfers.is_empty() || !state.get_holders().contains(rank) {
            return Ok(());
        }
        let (table, unloaded_pages) = (self.memory.get_table(), self.disk.list_unloaded_pages());
        let invalid_transfer = transfers.iter().find(|PageTransfer { page, missing_nodes }| {
            unloaded_pages.contains(page) || (!missing_nodes.contains(rank) && table.lacks_sealed_page(*page))
        });
        invalid_transfer.map_or(Ok(()), |transfer| Err(EpochError::InvalidTransfer { rank, page: transfer.page }))
    }
}
