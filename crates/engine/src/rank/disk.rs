//! Moves KV pages between a rank's memory and the disks, a bounded amount in each step.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use caldera_collective::Communicator;
use serde::{Deserialize, Serialize};

use super::{EpochError, Rank};
use crate::api::RequestTag;
use crate::block_manager::RecoveredPage;
use crate::kv_disk::{
    DiskInventory, DiskOperation, DiskReport, KvDisk, KvHead, LoadId, PageLoad, PageLocator, ReadId, ReadJob,
    TAG_BYTE_COUNT,
};
use crate::monitor::DiskStatistics;
use crate::plan::{PageHash, PageId, PageIdentity, PageOperation, StepPlan};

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
    /// Each page with the number of its KV heads that this node still lacks.
    pages: Vec<(PageId, usize)>,
    loaded_count: usize,
}

/// A node without a disk cache still receives loaded pages, and sends backups.
#[derive(Default)]
pub(super) struct DiskState {
    disk: Option<KvDisk>,
    loads: BTreeMap<LoadId, LocalLoad>,
    has_load_backlog: bool,
    /// Sealed pages that may lack a file.
    unsaved_hashes: VecDeque<PageHash>,
}

/// In an exchange, each is followed by a head page.
#[derive(Serialize, Deserialize)]
enum PageHeader {
    Loaded(ReadId),
    Backup { hash: PageHash, kv_head: KvHead },
}

fn append_header(message: &mut Vec<u8>, header: &PageHeader) {
    message.extend(super::encode_message(header));
}

impl Rank {
    /// Call it between epochs.
    pub fn set_kv_disk(&mut self, disk: Option<KvDisk>) {
        self.disk_state.disk = disk;
    }

    fn list_kv_heads(&self) -> Vec<KvHead> {
        self.shard.share.kv_heads.clone().map(|kv_head| kv_head as KvHead).collect()
    }

    fn find_local_head(&self, kv_head: KvHead) -> Option<usize> {
        self.list_kv_heads().iter().position(|&head| head == kv_head)
    }

    pub(super) fn take_disk_inventory(&mut self) -> Option<DiskInventory> {
        self.disk_state.loads.clear();
        self.disk_state.disk.as_ref().map(KvDisk::take_inventory)
    }

    /// Returns the pages into which a load in progress has yet to write on this node.
    pub(super) fn list_unloaded_pages(&self) -> HashSet<PageId> {
        let pages = self.disk_state.loads.values().flat_map(|load| &load.pages[load.loaded_count..]);
        pages.filter(|&&(_, missing_count)| missing_count > 0).map(|&(page, _)| page).collect()
    }

    /// The ranks have disagreed, so any page may be wrong.
    pub(super) fn clear_disk(&mut self) {
        self.disk_state.disk.iter().for_each(KvDisk::clear_pages);
    }

    /// Gives a replaced disk, or one that missed the last plan, the pages that have survived in memory.
    pub(super) fn restore_disk_pages(&mut self, recovered_pages: &[RecoveredPage]) {
        self.disk_state.unsaved_hashes.clear();
        for RecoveredPage { page, request_tags, idle_ns, .. } in recovered_pages {
            request_tags.iter().for_each(|&request_tag| self.retain_disk_page(request_tag, *page, *idle_ns, true));
        }
        if self.disk_state.disk.is_some() {
            self.disk_state.unsaved_hashes = recovered_pages.iter().map(|page| page.identity.hash).collect();
        }
    }

    /// Adds the sealed `page` to the disk's index. Without `adds_ancestors` it is dropped if its parent was evicted, since
    /// a disk that is smaller than the running requests would otherwise rewrite them for each new page.
    fn retain_disk_page(&mut self, request_tag: RequestTag, page: PageId, idle_ns: u64, adds_ancestors: bool) {
        let (Some(disk), Some(identity)) = (&self.disk_state.disk, self.page_table.get_identity(page)) else { return };
        let find_absent_parent = |child: &PageIdentity| {
            let parent_hash = child.parent_hash.filter(|hash| adds_ancestors && !disk.contains_page(hash))?;
            self.page_table.get_identity(self.page_table.find_page(&parent_hash)?)
        };
        let identities: Vec<_> = std::iter::successors(Some(identity), find_absent_parent).collect();
        for identity in identities.iter().rev() {
            disk.add_page(identity, request_tag);
            self.disk_state.unsaved_hashes.push_back(identity.hash);
        }
        disk.retain_page(request_tag, PageLocator::from_hash(&identity.hash), idle_ns);
    }

    /// Must follow each page operation. `previous` is the one before it.
    pub(super) fn record_page_operation(&mut self, operation: &PageOperation, previous: Option<&PageOperation>) {
        if let PageOperation::Retain { request_tag, page, .. } = *operation {
            let is_new =
                matches!(previous, Some(PageOperation::Seal { page: sealed_page, .. }) if *sealed_page == page);
            self.retain_disk_page(request_tag, page, 0, !is_new);
        }
    }

    /// Must follow the plan's operations and transfers.
    pub(super) fn execute_disk_plan(
        &mut self,
        communicator: &mut Communicator,
        plan: &StepPlan,
    ) -> Result<(), EpochError> {
        if self.disk_state.disk.is_some() {
            let received = plan.transfers.iter().filter(|transfer| transfer.missing_nodes.contains(self.options.rank));
            let identities = received.filter_map(|transfer| self.page_table.get_identity(transfer.page));
            self.disk_state.unsaved_hashes.extend(identities.map(|identity| identity.hash));
        }
        self.outgoing.iter_mut().for_each(Vec::clear);
        if !self.disk_state.loads.is_empty() {
            self.take_finished_reads(plan);
        }
        if plan.disk.has_exchange {
            self.exchange_pages(communicator, plan)?;
        }
        self.save_pages(plan);
        Ok(())
    }

    pub(super) fn apply_disk_operation(&mut self, operation: &DiskOperation) {
        match (operation, &self.disk_state.disk) {
            (DiskOperation::StartLoad { id, pages }, _) => self.start_load(*id, pages),
            (DiskOperation::EndLoad { id }, disk) => {
                self.disk_state.loads.remove(id);
                disk.iter().for_each(|disk| disk.get_reads().end_load(Some(*id)));
            }
            (DiskOperation::Retain { request_tag, locator }, Some(disk)) => disk.retain_page(*request_tag, *locator, 0),
            (DiskOperation::Release { request_tag }, Some(disk)) => disk.release_request(*request_tag),
            (_, None) => {}
        }
    }

    fn start_load(&mut self, load_id: LoadId, pages: &[PageLoad]) {
        let (node, byte_count) = (self.options.rank, self.kv_cache.get_shape().get_head_page_byte_count());
        let count_heads = |page: &PageLoad| page.reads.iter().filter(|read| read.targets.contains(node)).count();
        let load =
            LocalLoad { pages: pages.iter().map(|page| (page.page, count_heads(page))).collect(), loaded_count: 0 };
        self.disk_state.loads.insert(load_id, load);
        let jobs = pages.iter().enumerate().flat_map(|(page_index, page)| {
            page.reads.iter().filter(|read| read.source == node).map(move |read| ReadJob {
                id: ReadId { load_id, page_index, kv_head: read.kv_head },
                hash: page.hash,
                targets: read.targets,
                byte_count,
            })
        });
        if let Some(disk) = &self.disk_state.disk {
            disk.get_reads().start_load(load_id, pages.len(), jobs.collect());
        }
    }

    /// Copies finished reads into the cache, and into `outgoing` for the other nodes that need them.
    fn take_finished_reads(&mut self, plan: &StepPlan) {
        let Some(disk) = self.disk_state.disk.take() else { return };
        let (mut loaded_byte_count, mut sent_byte_count) = (0, 0);
        let max_sent_byte_count = RELOAD_BYTE_COUNT_PER_STEP_ROW * self.group_step_row_count;
        let mut timeout = if plan.segments.is_empty() { IDLE_READ_TIMEOUT } else { Duration::ZERO };
        while loaded_byte_count < STEP_LOAD_BYTE_COUNT
            && sent_byte_count < max_sent_byte_count
            && let Some(read) = disk.get_reads().take_read(std::mem::take(&mut timeout))
        {
            for target in read.targets {
                if target == self.options.rank {
                    self.import_loaded_page(read.id, read.get_bytes());
                    loaded_byte_count += read.get_bytes().len();
                } else {
                    append_header(&mut self.outgoing[target], &PageHeader::Loaded(read.id));
                    self.outgoing[target].extend_from_slice(read.get_bytes());
                    sent_byte_count += read.get_bytes().len();
                }
            }
            disk.get_reads().recycle_read(read);
        }
        self.disk_state.has_load_backlog =
            loaded_byte_count >= STEP_LOAD_BYTE_COUNT || sent_byte_count >= max_sent_byte_count;
        self.disk_state.disk = Some(disk);
    }

    /// Ignores a page that no load in progress expects.
    fn import_loaded_page(&mut self, id: ReadId, bytes: &[u8]) {
        let local_head = self.find_local_head(id.kv_head);
        let load = self.disk_state.loads.get_mut(&id.load_id);
        let page = load.and_then(|load| load.pages.get_mut(id.page_index));
        let (Some(local_head), Some((page, missing_count @ 1..))) = (local_head, page) else { return };
        self.monitor.record_progress();
        self.kv_prefaulter.extend_headroom(&self.kv_cache, &self.pool, *page as usize + 1, true);
        self.page_table.begin_write(*page);
        self.kv_cache.import_head_page(*page, local_head, bytes).expect("reads and messages have whole head pages");
        *missing_count -= 1;
    }

    fn exchange_pages(&mut self, communicator: &mut Communicator, plan: &StepPlan) -> Result<(), EpochError> {
        for backup in plan.disk.backups.iter().filter(|backup| backup.source == self.options.rank) {
            let is_present = self.page_table.find_present_page(&backup.hash) == Some(backup.page);
            let Some(local_head) = self.find_local_head(backup.kv_head).filter(|_| is_present) else { continue };
            let message = &mut self.outgoing[backup.target];
            append_header(message, &PageHeader::Backup { hash: backup.hash, kv_head: backup.kv_head });
            self.kv_cache.export_head_page(backup.page, local_head, message);
        }
        self.exchange_with_checksums(communicator)?;
        let (incoming, byte_count) =
            (std::mem::take(&mut self.incoming), self.kv_cache.get_shape().get_head_page_byte_count());
        let mut backups = Vec::new();
        let result = incoming.iter().enumerate().try_for_each(|(rank, message)| {
            let mut remainder = &message[..];
            while !remainder.is_empty() {
                let (header, bytes);
                (header, remainder) =
                    postcard::take_from_bytes(remainder).map_err(|_| EpochError::InvalidMessage { rank })?;
                (bytes, remainder) =
                    remainder.split_at_checked(byte_count).ok_or(EpochError::InvalidMessage { rank })?;
                match header {
                    PageHeader::Loaded(id) => self.import_loaded_page(id, bytes),
                    PageHeader::Backup { hash, kv_head } => backups.push((hash, kv_head, bytes)),
                }
            }
            Ok(())
        });
        self.disk_state.disk.iter().for_each(|disk| disk.save_backups(&backups));
        self.incoming = incoming;
        result
    }

    pub(super) fn save_pages(&mut self, plan: &StepPlan) {
        let Some(disk) = &self.disk_state.disk else { return };
        let (byte_count, mut saved_byte_count) = (self.kv_cache.get_shape().get_head_page_byte_count(), 0);
        let backlog_byte_count = self.disk_state.unsaved_hashes.len() * byte_count * self.shard.share.kv_heads.len();
        let step_count = if plan.is_decoding() { SAVE_STEP_COUNT } else { 1 };
        while saved_byte_count < (backlog_byte_count / step_count).clamp(1, STEP_SAVE_BYTE_COUNT)
            && !self.disk_state.unsaved_hashes.is_empty()
            && !disk.is_congested()
            && let Some(hash) = self.disk_state.unsaved_hashes.pop_front()
        {
            let Some(page) = self.page_table.find_present_page(&hash) else { continue };
            for (local_head, kv_head) in self.list_kv_heads().into_iter().enumerate() {
                saved_byte_count += disk.save_page(hash, kv_head, |buffer| {
                    buffer.reserve_exact(byte_count + TAG_BYTE_COUNT);
                    self.kv_cache.export_head_page(page, local_head, buffer);
                });
            }
        }
        // With a disk that hangs, only the newest pages are still in memory.
        let excess_count = self.disk_state.unsaved_hashes.len().saturating_sub(2 * self.page_table.get_page_count());
        self.disk_state.unsaved_hashes.drain(..excess_count);
    }

    pub(super) fn take_disk_report(&mut self) -> DiskReport {
        let DiskState { disk, loads, has_load_backlog, unsaved_hashes } = &mut self.disk_state;
        let mut report = disk.as_ref().map(KvDisk::take_report).unwrap_or_default();
        report.has_load_backlog = std::mem::take(has_load_backlog);
        report.is_writing |= !unsaved_hashes.is_empty();
        for (&id, load) in loads {
            load.loaded_count += load.pages[load.loaded_count..].iter().take_while(|page| page.1 == 0).count();
            report.loaded_counts.push((id, load.loaded_count));
        }
        let statistics = disk.as_ref().map(KvDisk::get_statistics).unwrap_or_default();
        self.monitor.lock_statistics().disk = DiskStatistics { is_writing: report.is_writing, ..statistics };
        report
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
    use caldera_system::{NodeSet, PoolOptions};

    use super::*;
    use crate::kv_disk::{HeadRead, KvDiskOptions};
    use crate::rank::RankOptions;

    fn wait_until(condition: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !condition() {
            assert!(Instant::now() < deadline, "the disk did not finish within 120 s");
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn load_first_of_two_ranks(model_path: &std::path::Path) -> Rank {
        generate_model(model_path, &GeneratedShape::from_name("tiny").unwrap(), 0).unwrap();
        let options = RankOptions {
            rank: 0,
            work_shares: vec![1, 1],
            has_standby_copies: false,
            kernels: caldera_kernels::Kernels::detect(),
            pool: PoolOptions::with_parked_threads(1),
            numerics: Default::default(),
            kv_memory_byte_count: 1 << 20,
            cache_directory: None,
            scheduler: Default::default(),
            draft_model: None,
        };
        Rank::load(&Checkpoint::open(model_path, OpenOptions::default()).unwrap(), options, &|_, _| {}).unwrap()
    }

    #[test]
    fn reload_for_another_node_sends_what_the_row_limit_of_the_group_allows_in_each_step() {
        let directory = tempfile::tempdir().unwrap();
        let mut rank = load_first_of_two_ranks(&directory.path().join("tiny.gguf"));
        rank.group_step_row_count = 32;
        let page_byte_count = rank.kv_cache.get_shape().get_head_page_byte_count();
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
            PageLoad { page, hash, reads: vec![HeadRead { kv_head: 0, source: 0, targets: NodeSet::from_node(1) }] }
        };
        let pages = Vec::from_iter((0..3 * step_page_count as PageId).map(save_page));
        wait_until(|| !disk.take_report().is_writing);
        rank.set_kv_disk(Some(disk));
        rank.start_load(1, &pages);
        wait_until(|| rank.disk_state.disk.as_ref().unwrap().get_statistics().read_page_total == pages.len() as u64);
        let mut sent_page_total = 0;
        while sent_page_total < pages.len() {
            rank.take_finished_reads(&StepPlan::default());
            let sent_page_count = std::mem::take(&mut rank.outgoing[1]).len() / page_byte_count;
            assert!(sent_page_count <= step_page_count, "{sent_page_count} pages exceed {step_page_count}");
            assert_eq!(rank.take_disk_report().has_load_backlog, sent_page_count == step_page_count);
            sent_page_total += sent_page_count;
        }
    }
}
