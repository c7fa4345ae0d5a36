//! Moves KV pages between a rank's memory and the disks, a bounded amount in each step.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use caldera_collective::Communicator;
use caldera_system::{NodeId, NodeSet};

use super::exchange::PageExchange;
use super::memory::KvMemory;
use super::page_table::PageTable;
use crate::context::RankContext;
use crate::error::EpochError;
use crate::kv_disk::{KvDisk, ReadJob, TAG_BYTE_COUNT};
use crate::monitor::{DiskStatistics, RankMonitor};
use crate::protocol::{
    DiskInventory, DiskOperation, DiskReport, FileBackup, GenerationId, LoadId, PageHash, PageHeader, PageId,
    PageIdentity, PageKind, PageLoad, PageLocator, PageOperation, PageTransfer, ReadId, RecoveredPage, RequestTag,
    StepPlan,
};
use crate::state::StateLayout;

/// What one step copies into the cache. It bounds the gap of the streams that are running.
const STEP_LOAD_BYTE_COUNT: usize = 64 << 20;
/// The part of that which a node sends to others, for each row of the group's row limit.
pub const RELOAD_BYTE_COUNT_PER_STEP_ROW: usize = 16 << 10;
/// What one step copies into the write queue.
const STEP_SAVE_BYTE_COUNT: usize = 8 << 20;
/// A decode step copies one page, or this fraction of the unsaved ones. Sessions often fill their pages together.
const SAVE_STEP_COUNT: usize = 16;
/// A step without rows waits this long for a read, so that an idle group does not spin through empty steps.
const IDLE_READ_TIMEOUT: Duration = Duration::from_millis(1);

struct LocalLoad {
    /// Each page with the number of its state groups that this node still lacks.
    pages: Vec<(PageId, usize)>,
    loaded_count: usize,
}

struct BackupLoad {
    id: LoadId,
    backups: Vec<FileBackup>,
    /// Of the backups whose source is this node.
    unsent_count: usize,
}

/// The loads in progress.
#[derive(Default)]
struct LocalLoads(BTreeMap<LoadId, LocalLoad>);

impl LocalLoads {
    /// Ignores a page that no load in progress expects.
    fn import_page(&mut self, context: &RankContext, memory: &mut KvMemory, id: ReadId, bytes: &[u8]) {
        let load = self.0.get_mut(&id.load_id).filter(|_| context.group.is_holding(id.group_id));
        let Some((page, missing_count @ 1..)) = load.and_then(|load| load.pages.get_mut(id.page_index)) else { return };
        context.monitor.record_progress();
        memory.prefault_page(&context.pool, *page);
        *missing_count -= usize::from(memory.import_part(*page, id.group_id, bytes));
    }
}

/// A node without a disk cache still receives loaded pages, and sends backups.
pub struct DiskTier {
    node: NodeId,
    disk: Option<KvDisk>,
    loads: LocalLoads,
    backup_load: Option<BackupLoad>,
    has_load_backlog: bool,
    /// For the next report.
    shared_page_counts: Vec<(GenerationId, usize)>,
    /// Sealed pages that may lack a file.
    unsaved_hashes: VecDeque<PageHash>,
    exchange: PageExchange,
}

fn append_header(message: &mut Vec<u8>, header: &PageHeader) {
    message.extend(postcard::to_vec(header).expect("a PageHeader is serializable"));
}

impl DiskTier {
    pub fn new(node: NodeId, rank_count: usize) -> Self {
        Self {
            node,
            disk: None,
            loads: LocalLoads::default(),
            backup_load: None,
            has_load_backlog: false,
            shared_page_counts: Vec::new(),
            unsaved_hashes: VecDeque::new(),
            exchange: PageExchange::new(rank_count),
        }
    }

    pub fn set_disk(&mut self, disk: Option<KvDisk>) {
        self.disk = disk;
    }

    pub fn into_disk(self) -> Option<KvDisk> {
        self.disk
    }

    pub fn take_inventory(&mut self) -> Option<DiskInventory> {
        self.loads.0.clear();
        self.shared_page_counts.clear();
        self.backup_load = None;
        let mut inventory = self.disk.as_ref()?.take_inventory();
        // The leader merges sorted inventories faster.
        inventory.files.sort_unstable();
        Some(inventory)
    }

    /// Returns the pages into which a load in progress has yet to write on this node.
    pub fn list_unloaded_pages(&self) -> HashSet<PageId> {
        let pages = self.loads.0.values().flat_map(|load| &load.pages[load.loaded_count..]);
        pages.filter(|&&(_, missing_count)| missing_count > 0).map(|&(page, _)| page).collect()
    }

    /// The ranks have disagreed, so any page may be wrong.
    pub fn clear_pages(&self) {
        self.disk.iter().for_each(KvDisk::clear_pages);
    }

    pub fn release_request(&self, request_tag: RequestTag) {
        self.disk.iter().for_each(|disk| disk.release_request(request_tag));
    }

    /// Gives a replaced disk, or one that missed the last plan, the pages that have survived in memory.
    pub fn restore_pages(&mut self, table: &PageTable, recovered_pages: &[RecoveredPage]) {
        self.unsaved_hashes.clear();
        for RecoveredPage { page, request_tags, idle_ns, .. } in recovered_pages {
            request_tags.iter().for_each(|&request_tag| self.retain_page(table, request_tag, *page, *idle_ns, true));
        }
        if self.disk.is_some() {
            self.unsaved_hashes = recovered_pages.iter().map(|page| page.identity.hash).collect();
        }
    }

    /// Adds the sealed `page` to the disk's index. Without `adds_ancestors` it is dropped if its parent was evicted, since
    /// a disk that is smaller than the running requests would otherwise rewrite them for each new page.
    fn retain_page(
        &mut self,
        table: &PageTable,
        request_tag: RequestTag,
        page: PageId,
        idle_ns: u64,
        adds_ancestors: bool,
    ) {
        let (Some(disk), Some(identity)) = (&self.disk, table.get_identity(page)) else { return };
        let find_absent_parent = |child: &PageIdentity| {
            let parent_hash = child.parent_hash.filter(|hash| adds_ancestors && !disk.contains_page(hash))?;
            table.get_identity(table.find_page(&parent_hash)?)
        };
        let identities: Vec<_> = std::iter::successors(Some(identity), find_absent_parent).collect();
        for identity in identities.iter().rev() {
            disk.add_page(identity, request_tag);
            self.unsaved_hashes.push_back(identity.hash);
        }
        disk.retain_page(request_tag, PageLocator::from_hash(&identity.hash), idle_ns);
    }

    /// Must follow each page operation. `previous` is the one before it.
    pub fn record_page_operation(
        &mut self,
        table: &PageTable,
        operation: &PageOperation,
        previous: Option<&PageOperation>,
    ) {
        if let PageOperation::Retain { request_tag, page, .. } = *operation {
            let is_new =
                matches!(previous, Some(PageOperation::Seal { page: sealed_page, .. }) if *sealed_page == page);
            self.retain_page(table, request_tag, page, 0, !is_new);
        }
    }

    /// Queues the pages that this node has received in `transfers` for saving.
    pub fn record_transfers<'a>(&mut self, table: &PageTable, transfers: impl Iterator<Item = &'a PageTransfer>) {
        if self.disk.is_some() {
            let received = transfers.filter(|transfer| transfer.missing_nodes.contains(self.node));
            let identities = received.filter_map(|transfer| table.get_identity(transfer.page));
            self.unsaved_hashes.extend(identities.map(|identity| identity.hash));
        }
    }

    /// Must follow the plan's operations and transfers.
    pub fn execute_plan(
        &mut self,
        context: &RankContext,
        communicator: &mut Communicator,
        memory: &mut KvMemory,
        plan: &StepPlan,
    ) -> Result<(), EpochError> {
        self.exchange.clear_messages();
        if !self.loads.0.is_empty() || self.backup_load.as_ref().is_some_and(|load| load.unsent_count > 0) {
            self.take_finished_reads(context, memory, plan);
        }
        if plan.disk.has_exchange {
            self.exchange_pages(context, communicator, memory, plan)?;
        }
        self.save_pages(&context.group.state, memory, plan);
        Ok(())
    }

    pub fn apply_operation(&mut self, state: &StateLayout, operation: &DiskOperation) {
        match (operation, &self.disk) {
            (DiskOperation::StartLoad { id, pages }, _) => self.start_load(state, *id, pages),
            (DiskOperation::StartBackups { id, backups }, _) => self.start_backups(state, *id, backups),
            (DiskOperation::EndLoad { id }, disk) => {
                self.backup_load.take_if(|load| load.id == *id);
                self.loads.0.remove(id);
                disk.iter().for_each(|disk| disk.get_reads().end_load(Some(*id)));
            }
            (DiskOperation::Retain { request_tag, locator }, Some(disk)) => disk.retain_page(*request_tag, *locator, 0),
            (&DiskOperation::CountSharedPages { id, request_tag, locator, page_count }, Some(disk)) => {
                let exclusive_count = disk.count_exclusive_pages(request_tag, locator);
                self.shared_page_counts.extend(exclusive_count.map(|count| (id, page_count.saturating_sub(count))));
            }
            (DiskOperation::Release { request_tag }, Some(disk)) => disk.release_request(*request_tag),
            (_, None) => {}
        }
    }

    fn start_load(&mut self, state: &StateLayout, load_id: LoadId, pages: &[PageLoad]) {
        let node = self.node;
        let count_heads = |page: &PageLoad| page.reads.iter().filter(|read| read.targets.contains(node)).count();
        let load =
            LocalLoad { pages: pages.iter().map(|page| (page.page, count_heads(page))).collect(), loaded_count: 0 };
        self.loads.0.insert(load_id, load);
        let jobs = pages.iter().enumerate().flat_map(|(page_index, page)| {
            page.reads.iter().filter(|read| read.source == node).map(move |read| ReadJob {
                id: ReadId { load_id, page_index, group_id: read.group_id },
                hash: page.hash,
                targets: read.targets,
                byte_count: state.find_group(read.group_id).expect("the leader has the same groups").byte_count,
            })
        });
        if let Some(disk) = &self.disk {
            disk.get_reads().start_load(load_id, pages.len(), jobs.collect());
        }
    }

    fn start_backups(&mut self, state: &StateLayout, load_id: LoadId, backups: &[FileBackup]) {
        let Some(disk) = &self.disk else { return };
        let own_backups = backups.iter().enumerate().filter(|(_, backup)| backup.source == self.node);
        let jobs = VecDeque::from_iter(own_backups.map(|(page_index, backup)| ReadJob {
            id: ReadId { load_id, page_index, group_id: backup.group_id },
            hash: backup.hash,
            targets: NodeSet::from_node(backup.target),
            byte_count: state.find_group(backup.group_id).expect("the leader has the same groups").byte_count,
        }));
        self.backup_load = Some(BackupLoad { id: load_id, backups: backups.to_vec(), unsent_count: jobs.len() });
        // The reads of every request's load come first.
        disk.get_reads().start_load(load_id, usize::MAX, jobs);
    }

    /// Copies finished reads into the cache, and into messages for the other nodes that need them.
    fn take_finished_reads(&mut self, context: &RankContext, memory: &mut KvMemory, plan: &StepPlan) {
        let Some(disk) = &self.disk else { return };
        let (mut loaded_byte_count, mut sent_byte_count) = (0, 0);
        let max_sent_byte_count = RELOAD_BYTE_COUNT_PER_STEP_ROW * context.group.max_step_row_count;
        let mut timeout = if plan.segments.is_empty() { IDLE_READ_TIMEOUT } else { Duration::ZERO };
        while loaded_byte_count < STEP_LOAD_BYTE_COUNT
            && sent_byte_count < max_sent_byte_count
            && let Some(read) = disk.get_reads().take_read(std::mem::take(&mut timeout))
        {
            let header = match self.backup_load.as_mut().filter(|load| load.id == read.id.load_id) {
                Some(load) => {
                    load.unsent_count -= 1;
                    PageHeader::Backup { hash: load.backups[read.id.page_index].hash, group_id: read.id.group_id }
                }
                None => PageHeader::Loaded(read.id),
            };
            for target in read.targets {
                if target == self.node {
                    self.loads.import_page(context, memory, read.id, read.get_bytes());
                    loaded_byte_count += read.get_bytes().len();
                } else {
                    let message = self.exchange.get_message_mut(target);
                    append_header(message, &header);
                    message.extend_from_slice(read.get_bytes());
                    sent_byte_count += read.get_bytes().len();
                }
            }
            disk.get_reads().recycle_read(read);
        }
        self.has_load_backlog = loaded_byte_count >= STEP_LOAD_BYTE_COUNT || sent_byte_count >= max_sent_byte_count;
    }

    fn exchange_pages(
        &mut self,
        context: &RankContext,
        communicator: &mut Communicator,
        memory: &mut KvMemory,
        plan: &StepPlan,
    ) -> Result<(), EpochError> {
        for backup in plan.disk.backups.iter().filter(|backup| backup.source == self.node) {
            let is_present = memory.get_table().find_present_page(&backup.hash) == Some(backup.page);
            if is_present && context.group.is_holding(backup.group_id) {
                let message = self.exchange.get_message_mut(backup.target);
                append_header(message, &PageHeader::Backup { hash: backup.hash, group_id: backup.group_id });
                memory.export_part(backup.page, backup.group_id, message);
            }
        }
        memory.check_integrity()?;
        let mut backups = Vec::new();
        for (rank, message) in self.exchange.exchange_messages(communicator, &context.pool)?.iter().enumerate() {
            let mut remainder = &message[..];
            while !remainder.is_empty() {
                let (header, bytes);
                (header, remainder) =
                    postcard::take_from_bytes(remainder).map_err(|_| EpochError::InvalidMessage { rank })?;
                let (PageHeader::Loaded(ReadId { group_id, .. }) | PageHeader::Backup { group_id, .. }) = header;
                let group = context.group.state.find_group(group_id);
                let parts = group.and_then(|group| remainder.split_at_checked(group.byte_count));
                (bytes, remainder) = parts.ok_or(EpochError::InvalidMessage { rank })?;
                match header {
                    PageHeader::Loaded(id) => self.loads.import_page(context, memory, id, bytes),
                    PageHeader::Backup { hash, group_id } => backups.push((hash, group_id, bytes)),
                }
            }
        }
        self.disk.iter().for_each(|disk| disk.save_backups(&backups));
        Ok(())
    }

    pub fn save_pages(&mut self, state: &StateLayout, memory: &KvMemory, plan: &StepPlan) {
        let Some(disk) = &self.disk else { return };
        let mut saved_byte_count = 0;
        let backlog_byte_count = self.unsaved_hashes.len() * state.get_page_byte_count(self.node);
        let step_count = if plan.is_decoding() { SAVE_STEP_COUNT } else { 1 };
        while saved_byte_count < (backlog_byte_count / step_count).clamp(1, STEP_SAVE_BYTE_COUNT)
            && !self.unsaved_hashes.is_empty()
            && !disk.is_congested()
            && let Some(hash) = self.unsaved_hashes.pop_front()
        {
            let Some(page) = memory.get_table().find_present_page(&hash) else { continue };
            for (group_id, group) in state.list_held_groups(self.node, PageKind::from_page(page)) {
                saved_byte_count += disk.save_page(hash, group_id, |buffer| {
                    buffer.reserve_exact(group.byte_count + TAG_BYTE_COUNT);
                    memory.export_part(page, group_id, buffer);
                });
            }
        }
        // With a disk that hangs, only the newest pages are still in memory.
        let excess_count =
            self.unsaved_hashes.len().saturating_sub(2 * memory.get_table().get_page_count(PageKind::Kv));
        self.unsaved_hashes.drain(..excess_count);
    }

    pub fn take_report(&mut self, monitor: &RankMonitor) -> DiskReport {
        let Self { disk, loads: LocalLoads(loads), backup_load, has_load_backlog, unsaved_hashes, .. } = self;
        let mut report = disk.as_ref().map(KvDisk::take_report).unwrap_or_default();
        report.has_load_backlog = std::mem::take(has_load_backlog);
        report.sent_backup_id = backup_load.as_ref().filter(|load| load.unsent_count == 0).map(|load| load.id);
        report.shared_page_counts = std::mem::take(&mut self.shared_page_counts);
        report.is_writing |= !unsaved_hashes.is_empty();
        for (&id, load) in loads {
            load.loaded_count += load.pages[load.loaded_count..].iter().take_while(|page| page.1 == 0).count();
            report.loaded_counts.push((id, load.loaded_count));
        }
        let statistics = disk.as_ref().map(KvDisk::get_statistics).unwrap_or_default();
        monitor.lock_statistics().disk = DiskStatistics { is_writing: report.is_writing, ..statistics };
        report
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
    use caldera_model::{LoadOptions, Partition};
    use caldera_system::{PoolOptions, ThreadPool};

    use super::*;
    use crate::context::EpochGroup;
    use crate::kv_disk::KvDiskOptions;
    use crate::protocol::PartRead;
    use crate::shard::load_shard;

    fn wait_until(condition: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !condition() {
            assert!(Instant::now() < deadline, "the disk did not finish within 120 s");
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Returns the context and the memory of the first of two ranks.
    fn create_rank(model_path: &std::path::Path, max_step_row_count: usize) -> (RankContext, KvMemory) {
        generate_model(model_path, &GeneratedShape::from_name("tiny").unwrap(), 0).unwrap();
        let checkpoint = Checkpoint::open(model_path, OpenOptions::default()).unwrap();
        let partition = Partition::new(checkpoint.get_config(), 2).unwrap();
        let options = LoadOptions { cache_directory: None, thread_count: 1, progress: &|_, _| {} };
        let arithmetic = (caldera_kernels::Kernels::detect(), Default::default());
        let shard = load_shard(&checkpoint, &partition, 0, arithmetic, options).unwrap();
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(1));
        let memory = KvMemory::new(&shard, 1 << 20, &pool).unwrap();
        let group = EpochGroup::new(&shard, NodeSet::from_count(2), partition, max_step_row_count);
        (RankContext { pool, monitor: Default::default(), group }, memory)
    }

    #[test]
    fn reload_for_another_node_sends_what_the_row_limit_of_the_group_allows_in_each_step() {
        let directory = tempfile::tempdir().unwrap();
        let (context, mut memory) = create_rank(&directory.path().join("tiny.gguf"), 32);
        let (mut tier, page_byte_count) = (DiskTier::new(0, 2), context.group.state.find_group(0).unwrap().byte_count);
        let step_page_count = (32 * RELOAD_BYTE_COUNT_PER_STEP_ROW).div_ceil(page_byte_count);
        let options = KvDiskOptions {
            data_directory: directory.path().to_owned(),
            fingerprint: [0; 32],
            capacity_byte_count: 1 << 30,
            min_free_byte_count: 0,
            queue_byte_count: 64 << 20,
        };
        let disk = KvDisk::open(options).unwrap().unwrap();
        let save_page = |page: PageId| {
            let hash = u128::from(page).to_le_bytes();
            disk.add_page(&PageIdentity { hash, parent_hash: None, owner: [0; 32] }, [1; 16]);
            disk.save_page(hash, 0, |buffer| buffer.resize(page_byte_count, 0));
            PageLoad { page, hash, reads: vec![PartRead { group_id: 0, source: 0, targets: NodeSet::from_node(1) }] }
        };
        let pages = Vec::from_iter((0..3 * step_page_count as PageId).map(save_page));
        wait_until(|| !disk.take_report().is_writing);
        tier.set_disk(Some(disk));
        tier.start_load(&context.group.state, 1, &pages);
        wait_until(|| tier.disk.as_ref().unwrap().get_statistics().read_page_total == pages.len() as u64);
        let mut sent_page_total = 0;
        while sent_page_total < pages.len() {
            tier.take_finished_reads(&context, &mut memory, &StepPlan::default());
            let sent_page_count = std::mem::take(tier.exchange.get_message_mut(1)).len() / page_byte_count;
            assert!(sent_page_count <= step_page_count, "{sent_page_count} pages exceed {step_page_count}");
            assert_eq!(tier.take_report(&context.monitor).has_load_backlog, sent_page_count == step_page_count);
            sent_page_total += sent_page_count;
        }
    }
}
