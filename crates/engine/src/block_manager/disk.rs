//! The leader's view of the disks: which node has which file, the loads in progress, and the second copy of each page.
//!
//! Only reports add a file. The view may be out of date, which makes a read fail and the page come from elsewhere.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::ops::Range;

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet};

use super::block_table::BlockTable;
use super::file_backups::FileBackups;
use super::page_pool::PagePool;
use super::recovery::merge_inventories;
use super::{BlockManager, GroupMemory};
use crate::protocol::{
    DiskOperation, DiskPlan, DiskReport, FileBackup, FileChange, GenerationId, LoadId, PageBackup, PageHash, PageId,
    PageKind, PageLoad, PageLocator, PageOperation, PartRead, RequestTag, StateGroupId,
};
use crate::state::StateLayout;

/// If a load is first in the disks' order for this time and `MIN_STALLED_STEP_COUNT` steps without advancing, its pages
/// are read elsewhere or computed.
const STALL_TIMEOUT_NS: u64 = 3_000_000_000;
const MIN_STALLED_STEP_COUNT: usize = 8;
/// The disks that such a load waited for are not read for this time.
const SUSPENSION_NS: u64 = 60_000_000_000;
/// Backups add an exchange to a step, so they are collected for this time.
const BACKUP_INTERVAL_NS: u64 = 250_000_000;
/// The interval while more backups wait.
const BACKLOG_INTERVAL_NS: u64 = BACKUP_INTERVAL_NS / 4;
/// The most bytes of one state group that a step sends as backups, unless one page is larger. An exchange needs about four
/// times this much memory for buffers.
const BACKUP_BYTE_COUNT: usize = 1 << 20;
/// An idle group makes a step at this interval while a disk writes.
const POLL_INTERVAL_NS: u64 = 10_000_000;

struct Load {
    id: LoadId,
    /// The index in the block table of `pages[0]`.
    first_page_index: usize,
    pages: Vec<PageLoad>,
    /// `Some` if the last of `pages` is the snapshot after this many KV pages. Nothing is then committed before it, and
    /// it is the only page if the memory had those KV pages.
    snapshot_page_count: Option<usize>,
    /// The index of the first page whose read has failed, or else the page count.
    end_index: usize,
    /// The leading pages that every node has.
    loaded_count: usize,
    /// The members that get none of the pages.
    excluded_nodes: NodeSet,
}

#[derive(Default)]
pub struct DiskCatalog {
    state: StateLayout,
    disk_nodes: NodeSet,
    /// The members that take no part in steps, so they neither read nor receive pages.
    excluded_nodes: NodeSet,
    /// By state group, the nodes that have a file.
    files: HashMap<PageLocator, Vec<NodeSet>>,
    /// The requests that may retain a page on a disk.
    pub retaining_tags: HashSet<RequestTag>,
    loads: BTreeMap<GenerationId, Load>,
    /// Sequences whose next page is part of another's load.
    followers: BTreeSet<GenerationId>,
    last_load_id: LoadId,
    /// The time and the steps for which a sequence's load has been first without advancing. They outlast a load that a
    /// change of the participants replaces.
    pub stalls: BTreeMap<GenerationId, (u64, usize)>,
    /// The time up to which `stalls` are counted.
    counted_until_ns: u64,
    suspended_nodes: NodeSet,
    suspension_end_ns: u64,
    /// By source, the sealed pages that may need a backup. Each source waits only for its own target.
    backup_queues: BTreeMap<NodeId, VecDeque<PageHash>>,
    /// The sources and pages of the backups in the step in progress.
    planned_hashes: Vec<(NodeId, PageHash)>,
    file_backups: FileBackups,
    max_backup_count: usize,
    next_backup_ns: u64,
    next_poll_ns: u64,
    is_writing: bool,
    /// Their write queues are full, or may be.
    congested_nodes: NodeSet,
    has_load_backlog: bool,
    operations: Vec<DiskOperation>,
}

impl DiskCatalog {
    pub fn new(memory: &GroupMemory) -> Self {
        let mut catalog = Self {
            state: memory.state.clone(),
            disk_nodes: memory.inventories.iter().map(|&(node, _)| node).collect(),
            files: merge_inventories(&memory.inventories, memory.state.get_group_count()),
            retaining_tags: memory
                .inventories
                .iter()
                .flat_map(|(_, inventory)| &inventory.request_tags)
                .copied()
                .collect(),
            max_backup_count: memory.state.count_fitting_parts(BACKUP_BYTE_COUNT),
            ..Self::default()
        };
        for page in &memory.recovered_pages {
            catalog.is_writing = !catalog.disk_nodes.is_empty();
            catalog.queue_backup(page.identity.hash, PageKind::from_page(page.page));
        }
        catalog.await_reports();
        catalog
    }

    /// Delays the backups until the next reports. A write queue may have filled in an earlier epoch or while its node was
    /// excluded, and would drop them. Those of a step without reports are repeated.
    fn await_reports(&mut self) {
        for (source, hash) in self.planned_hashes.drain(..) {
            self.backup_queues.entry(source).or_default().push_back(hash);
        }
        self.operations.extend(self.file_backups.cancel_batch());
        self.congested_nodes = NodeSet::from_count(MAX_RANK_COUNT);
    }

    /// The loads in progress have reads for other participants.
    pub fn set_excluded_nodes(&mut self, excluded_nodes: NodeSet) {
        self.excluded_nodes = excluded_nodes;
        self.restart_loads();
        self.await_reports();
    }

    /// Makes the next `match_prefix` end each load, and start a new one.
    fn restart_loads(&mut self) {
        self.loads.values_mut().for_each(|load| load.end_index = load.loaded_count);
    }

    fn apply_change(&mut self, node: NodeId, FileChange { locator, group_id, is_stored }: FileChange) {
        let holders = self.files.entry(locator).or_insert_with(|| vec![NodeSet::EMPTY; self.state.get_group_count()]);
        if let Some(nodes) = holders.get_mut(usize::from(group_id)) {
            *nodes = if is_stored { nodes.with(node) } else { nodes.without(node) };
        }
        if holders.iter().all(|nodes| nodes.is_empty()) {
            self.files.remove(&locator);
        }
    }

    /// Returns the nodes with a file of each state group of `kind`, if every group has one that may be read.
    fn find_sources(&self, hash: &PageHash, kind: PageKind) -> Option<impl Iterator<Item = NodeSet>> {
        let holders = (!self.files.is_empty()).then(|| self.files.get(&PageLocator::from_hash(hash)))??;
        let sources = self
            .state
            .list_page_groups(kind)
            .map(|(id, _)| holders[usize::from(id)] - self.suspended_nodes - self.excluded_nodes);
        sources.clone().all(|nodes| !nodes.is_empty()).then_some(sources)
    }

    /// Returns the number of leading `hashes` that are on disk, if no page between them is missing.
    pub fn count_stored_pages(&self, hashes: &[PageHash]) -> usize {
        hashes.partition_point(|hash| self.find_sources(hash, PageKind::Kv).is_some())
    }

    /// Returns the number of KV pages before the last snapshot of the sequence that is on disk, if those are there too or
    /// are among the first `cached_count`. Otherwise returns its sealed count.
    pub fn find_stored_snapshot(&self, table: &BlockTable, cached_count: usize) -> usize {
        self.find_snapshot_within(table, cached_count.max(self.count_stored_pages(table.list_matchable_hashes())))
    }

    fn find_snapshot_within(&self, table: &BlockTable, page_count: usize) -> usize {
        table.count_skippable_pages(page_count, |hash| self.find_sources(hash, PageKind::State).is_some())
    }

    /// Returns the KV pages that the sequence can load next, and for recurrent state the page count of their snapshot.
    fn select_load(&self, table: &BlockTable, pool: &PagePool) -> (Range<usize>, Option<usize>) {
        let (hashes, start) = (table.list_matchable_hashes(), table.get_sealed_count());
        let find_end = || {
            start + hashes.iter().skip(start).take_while(|hash| self.find_sources(hash, PageKind::Kv).is_some()).count()
        };
        if table.state.is_none() {
            return (start..find_end(), None);
        }
        let cached_count = table.count_cached_pages(pool, |_| true);
        // Only this search takes linear time, and only it notices a missing page.
        let may_load = self.find_stored_snapshot(table, cached_count) > start;
        let page_count = if may_load { self.find_snapshot_within(table, cached_count.max(find_end())) } else { start };
        (
            start..if page_count > cached_count { page_count } else { start },
            Some(page_count).filter(|&count| count > start),
        )
    }

    /// Returns the last of `hashes` on each disk, with the number of pages up to it.
    fn list_last_pages(&self, hashes: &[PageHash]) -> Vec<(PageLocator, usize)> {
        // The disks evict independently, so each can have another last page.
        let (mut pages, mut remaining_nodes) = (Vec::new(), self.disk_nodes);
        for (index, hash) in hashes.iter().enumerate().rev() {
            if remaining_nodes.is_empty() || self.files.is_empty() {
                break;
            }
            let locator = PageLocator::from_hash(hash);
            let nodes = self.files.get(&locator).into_iter().flatten().fold(NodeSet::EMPTY, |sum, &nodes| sum | nodes);
            if !(nodes & remaining_nodes).is_empty() {
                pages.push((locator, index + 1));
                remaining_nodes = remaining_nodes - nodes;
            }
        }
        pages
    }

    /// Makes a request retain the pages of its `hashes` that are on any disk.
    pub fn retain_pages(&mut self, request_tag: RequestTag, hashes: &[PageHash]) {
        for (locator, _) in self.list_last_pages(hashes) {
            self.operations.push(DiskOperation::Retain { request_tag, locator });
        }
    }

    /// Must follow `retain_pages` for the sequence `id`.
    pub fn request_shared_counts(&mut self, id: GenerationId, request_tag: RequestTag, hashes: &[PageHash]) {
        for (locator, page_count) in self.list_last_pages(hashes) {
            self.operations.push(DiskOperation::CountSharedPages { id, request_tag, locator, page_count });
        }
    }

    pub fn release_request(&mut self, request_tag: RequestTag) {
        self.retaining_tags.remove(&request_tag);
        self.operations.extend((!self.disk_nodes.is_empty()).then_some(DiskOperation::Release { request_tag }));
    }

    pub fn is_loading(&self, id: GenerationId) -> bool {
        self.loads.contains_key(&id) || self.followers.contains(&id)
    }

    /// Each holder reads its own file if it has one. The others share one read, from each source in turn.
    fn plan_reads(&self, hash: &PageHash, kind: PageKind, page_index: usize) -> Vec<PartRead> {
        let (mut reads, sources) = (Vec::new(), self.find_sources(hash, kind).expect("the page is on disk"));
        for ((group_id, group), sources) in self.state.list_page_groups(kind).zip(sources) {
            let holders = group.holders - self.excluded_nodes;
            let shared_source = sources.iter().nth(page_index % sources.len()).expect("a source exists");
            for source in sources {
                let own_target = holders & NodeSet::from_node(source);
                let targets = if source == shared_source { own_target | (holders - sources) } else { own_target };
                reads.extend((!targets.is_empty()).then_some(PartRead { group_id, source, targets }));
            }
        }
        reads
    }

    /// Returns (state group, its only holder in memory, the next node with a disk) for each such head.
    fn list_backup_routes(&self, kind: PageKind) -> impl Iterator<Item = (StateGroupId, NodeId, NodeId)> {
        self.state.list_page_groups(kind).filter(|(_, group)| group.holders.len() == 1).filter_map(
            |(group_id, group)| {
                let source = group.holders.first()?;
                let targets = self.disk_nodes.without(source) - self.excluded_nodes;
                Some((group_id, source, targets.iter().find(|&node| node > source).or(targets.first())?))
            },
        )
    }

    /// Returns a backup for each state group of a page that has only one file. A page that cannot be loaded needs none.
    fn list_file_backups(&self, hash: PageHash) -> Vec<FileBackup> {
        let Some(files) = self.files.get(&PageLocator::from_hash(&hash)) else { return Vec::new() };
        let is_complete = |kind| self.state.list_page_groups(kind).all(|(id, _)| !files[usize::from(id)].is_empty());
        let groups = self
            .state
            .list_groups()
            .zip(files)
            .filter(|((_, group), nodes)| nodes.len() == 1 && is_complete(group.kind));
        let backups = groups.filter_map(|((group_id, group), &nodes)| {
            let source = (nodes - self.excluded_nodes).first()?;
            let holder = ((group.holders & self.disk_nodes) - nodes - self.excluded_nodes).first();
            let find_route =
                || self.list_backup_routes(group.kind).find(|route| (route.0, route.1) == (group_id, source));
            Some(FileBackup { hash, group_id, source, target: holder.or_else(|| Some(find_route()?.2))? })
        });
        backups.collect()
    }

    /// It must precede `queue_backup` for the pages of the current plan, whose writes no report shows yet.
    fn plan_file_backups(&mut self, pool: &PagePool) {
        let (mut file_backups, now_ns) = (std::mem::take(&mut self.file_backups), pool.now_ns as u64);
        // Only a page that lacks a file after all writes have ended has missed one. Requests' loads have priority.
        if self.congested_nodes.is_empty() && !self.is_writing && self.loads.is_empty() && !self.has_page_backups() {
            let list_backups =
                |hash| if pool.find_page(&hash).is_none() { self.list_file_backups(hash) } else { Vec::new() };
            let backups = file_backups.take_backups(now_ns, self.max_backup_count, list_backups);
            if !backups.is_empty() {
                self.last_load_id += 1;
                self.operations.push(file_backups.start_batch(self.last_load_id, backups, now_ns, BACKLOG_INTERVAL_NS));
            }
        }
        if file_backups.queue.len() > 2 * (self.files.len() + pool.get_page_count()) {
            file_backups.retain_hashes(|hash| self.files.contains_key(&PageLocator::from_hash(hash)));
        }
        self.file_backups = file_backups;
    }

    fn queue_backup(&mut self, hash: PageHash, kind: PageKind) {
        self.file_backups.queue.extend((self.disk_nodes.len() > 1).then_some(hash));
        for source in NodeSet::from_iter(self.list_backup_routes(kind).map(|(_, source, _)| source)) {
            self.backup_queues.entry(source).or_default().push_back(hash);
        }
    }

    fn has_page_backups(&self) -> bool {
        self.backup_queues.values().any(|queue| !queue.is_empty())
    }

    /// Takes the next backups of `source` from `queue`, unless their target is congested.
    fn take_page_backups(
        &mut self,
        pool: &PagePool,
        source: NodeId,
        queue: &mut VecDeque<PageHash>,
    ) -> Vec<PageBackup> {
        let routes =
            PageKind::ALL.map(|kind| Vec::from_iter(self.list_backup_routes(kind).filter(|route| route.1 == source)));
        let (mut backups, max_planned_count) = (Vec::new(), self.planned_hashes.len() + self.max_backup_count);
        if routes.iter().flatten().any(|&(_, _, target)| self.congested_nodes.contains(target)) {
            return backups;
        }
        while self.planned_hashes.len() < max_planned_count
            && let Some(hash) = queue.pop_front()
        {
            let page = pool.find_page(&hash).filter(|&page| !pool.get_missing_nodes(page).contains(source));
            let Some(page) = page else { continue };
            let (files, backup_count) = (self.files.get(&PageLocator::from_hash(&hash)), backups.len());
            for &(group_id, _, target) in &routes[PageKind::from_page(page) as usize] {
                if files.is_none_or(|files| files[usize::from(group_id)].without(source).is_empty()) {
                    backups.push(PageBackup { page, hash, group_id, source, target });
                }
            }
            self.planned_hashes.extend((backups.len() > backup_count).then_some((source, hash)));
        }
        backups
    }
}

impl BlockManager {
    /// Returns the pages that loads fill. Each node may or may not have its part of them yet.
    pub(super) fn list_loading_pages(&self) -> HashSet<PageId> {
        let tables = self.disks.loads.keys().map(|id| &self.tables[id]);
        tables
            .flat_map(|table| table.pages[table.get_sealed_count()..].iter().copied().chain(table.list_target_pages()))
            .collect()
    }

    pub(super) fn has_loads(&self) -> bool {
        !self.disks.loads.is_empty()
    }

    /// Commits the pages that every node has loaded, and returns whether the sequence's load is still in progress.
    pub(super) fn advance_load(&mut self, id: GenerationId, token_ids: &[u32]) -> bool {
        let Some(load) = self.disks.loads.get(&id) else { return false };
        let (&Load { first_page_index, loaded_count, end_index, excluded_nodes, .. }, pool) = (load, &mut self.pool);
        let table = self.tables.get_mut(&id).expect("the sequence was added");
        let loaded_end =
            first_page_index + loaded_count - usize::from(load.snapshot_page_count.is_some() && loaded_count > 0);
        // The KV of a snapshot that loads alone may have left the memory since.
        let has_kv = |count: usize| loaded_end == count || table.count_cached_pages(pool, |_| true) >= count;
        let page_count = match load.snapshot_page_count {
            None => Some(loaded_end),
            Some(count) => (loaded_count == load.pages.len() && has_kv(count)).then_some(count),
        };
        if let Some(page_count) = page_count {
            for &page in &table.pages[table.get_sealed_count()..loaded_end] {
                pool.set_missing_nodes(page, excluded_nodes);
            }
            table.commit_loaded_pages(pool, token_ids, page_count);
        }
        if loaded_count >= end_index {
            self.end_load(id);
        }
        loaded_count < end_index
    }

    /// Frees the pages of the sequence's load that are not committed.
    pub(super) fn end_load(&mut self, id: GenerationId) {
        self.disks.followers.remove(&id);
        let Some(load) = self.disks.loads.remove(&id) else { return };
        self.disks.operations.push(DiskOperation::EndLoad { id: load.id });
        let (table, pool) = self.get_table_and_pool(id);
        table.free_uncomputed_pages(pool);
    }

    /// Makes the sequence wait for its next pages if they are on disk. Its cached pages must be shared already.
    pub(super) fn start_load(&mut self, id: GenerationId) {
        let (table, disks) = (self.tables.get_mut(&id).expect("the sequence was added"), &mut self.disks);
        if table.state.is_some() {
            table.record_fork(disks.count_stored_pages(table.list_matchable_hashes()));
        }
        let (first_page_index, (indexes, snapshot_page_count)) =
            (table.get_sealed_count(), disks.select_load(table, &self.pool));
        let mut hashes = table.list_matchable_hashes().get(indexes.clone()).unwrap_or_default().to_vec();
        hashes.extend(snapshot_page_count.map(|count| table.get_snapshot_hash(count)));
        let next_hash =
            hashes.first().or(table.list_matchable_hashes().get(first_page_index).filter(|_| table.state.is_none()));
        let has_first_page = |load: &Load| {
            let page = first_page_index.checked_sub(load.first_page_index).and_then(|index| load.pages.get(index));
            page.is_some_and(|page| Some(&page.hash) == next_hash)
        };
        if disks.loads.values().any(has_first_page) {
            disks.followers.insert(id);
            return;
        }
        disks.followers.remove(&id);
        if hashes.is_empty() {
            return;
        }
        let mut pages = self.allocate_slots(id, indexes.end * PAGE_TOKEN_COUNT)[indexes].to_vec();
        let (missing_nodes, (table, pool)) = ([self.disks.excluded_nodes; 2], self.get_table_and_pool(id));
        pages.extend(snapshot_page_count.map(|count| table.allocate_target(pool, count, missing_nodes).snapshot));
        let disks = &mut self.disks;
        let plan_page = |(index, (page, hash))| PageLoad {
            page,
            hash,
            reads: disks.plan_reads(&hash, PageKind::from_page(page), index),
        };
        let pages: Vec<_> = pages.into_iter().zip(hashes).enumerate().map(plan_page).collect();
        disks.last_load_id += 1;
        if disks.loads.is_empty() {
            disks.counted_until_ns = self.pool.now_ns as u64;
        }
        disks.operations.push(DiskOperation::StartLoad { id: disks.last_load_id, pages: pages.clone() });
        disks.loads.insert(
            id,
            Load {
                id: disks.last_load_id,
                first_page_index,
                snapshot_page_count,
                end_index: pages.len(),
                pages,
                loaded_count: 0,
                excluded_nodes: disks.excluded_nodes,
            },
        );
    }

    /// `reports` must have one entry for each participant, or no load advances.
    pub fn apply_disk_reports(&mut self, reports: &[(NodeId, DiskReport)]) {
        let (disks, now_ns) = (&mut self.disks, self.pool.now_ns as u64);
        disks.planned_hashes.clear();
        disks.is_writing = reports.iter().any(|(_, report)| report.is_writing);
        disks.congested_nodes =
            reports.iter().filter(|(_, report)| report.is_congested).map(|&(node, _)| node).collect();
        disks.has_load_backlog = reports.iter().any(|(_, report)| report.has_load_backlog);
        disks.operations.extend(disks.file_backups.apply_reports(reports, now_ns));
        let elapsed_ns = now_ns.saturating_sub(std::mem::replace(&mut disks.counted_until_ns, now_ns));
        // The other loads wait for this one's reads.
        if let Some((&id, _)) = disks.loads.iter().min_by_key(|(_, load)| (load.pages.len(), load.id)) {
            let (duration_ns, step_count) = disks.stalls.entry(id).or_default();
            (*duration_ns, *step_count) = (*duration_ns + elapsed_ns, *step_count + 1);
        }
        for (node, report) in reports {
            report.changes.iter().for_each(|&change| disks.apply_change(*node, change));
            for read in &report.failed_reads {
                let Some((&id, load)) = disks.loads.iter_mut().find(|(_, load)| load.id == read.load_id) else {
                    continue;
                };
                let Some(page) = load.pages.get(read.page_index) else { continue };
                load.end_index = load.end_index.min(read.page_index);
                let locator = PageLocator::from_hash(&page.hash);
                disks.apply_change(*node, FileChange { locator, group_id: read.group_id, is_stored: false });
                disks.stalls.remove(&id);
            }
        }
        let find_loaded_count = |node: NodeId, load: &Load| {
            let (_, report) = reports.iter().find(|(reporter, _)| *reporter == node)?;
            report.loaded_counts.iter().find(|(id, _)| *id == load.id).map(|&(_, count)| count.min(load.pages.len()))
        };
        let holders = disks.state.get_holders() - disks.excluded_nodes;
        for (id, load) in &mut disks.loads {
            let loaded_count = holders.iter().map(|node| find_loaded_count(node, load).unwrap_or(0)).min().unwrap_or(0);
            let loaded_count = loaded_count.min(load.end_index);
            if loaded_count > load.loaded_count {
                load.loaded_count = loaded_count;
                disks.stalls.remove(id);
            }
        }

        if now_ns >= disks.suspension_end_ns {
            disks.suspended_nodes = NodeSet::EMPTY;
        }
        let has_expired = |_: &_, &mut (duration_ns, step_count): &mut (u64, usize)| {
            duration_ns >= STALL_TIMEOUT_NS && step_count >= MIN_STALLED_STEP_COUNT
        };
        let stalled_load = disks.stalls.extract_if(.., has_expired).next().and_then(|(id, _)| disks.loads.get(&id));
        let Some(load) = stalled_load.filter(|load| load.loaded_count < load.end_index) else { return };
        let is_waiting = |node| find_loaded_count(node, load).unwrap_or(0) <= load.loaded_count;
        let reads = load.pages[load.loaded_count].reads.iter().filter(|read| read.targets.iter().any(is_waiting));
        reads.for_each(|read| disks.suspended_nodes.insert(read.source));
        disks.suspension_end_ns = now_ns + SUSPENSION_NS;
        disks.restart_loads();
    }

    /// It must follow `take_operations`, whose result `page_operations` is.
    pub fn take_disk_plan(&mut self, page_operations: &[PageOperation]) -> DiskPlan {
        let (disks, now_ns) = (&mut self.disks, self.pool.now_ns as u64);
        disks.plan_file_backups(&self.pool);
        for operation in page_operations {
            match *operation {
                PageOperation::Seal { page, identity, .. } if PageKind::from_page(page) == PageKind::Kv => {
                    disks.queue_backup(identity.hash, PageKind::Kv);
                }
                PageOperation::Retain { request_tag, page, .. } if !disks.disk_nodes.is_empty() => {
                    disks.retaining_tags.insert(request_tag);
                    // A snapshot goes to disk only once it is durable.
                    if PageKind::from_page(page) == PageKind::State && self.pool.is_sealed(page) {
                        disks.queue_backup(self.pool.get_hash(page), PageKind::State);
                    }
                }
                _ => {}
            }
        }
        let (mut backups, mut queues) = (Vec::new(), std::mem::take(&mut disks.backup_queues));
        for (&source, queue) in &mut queues {
            // With a disk that hangs, most of the queued pages have left the memory.
            if queue.len() > 2 * self.pool.get_page_count() {
                let mut kept_hashes = HashSet::new();
                queue.retain(|hash| self.pool.find_page(hash).is_some() && kept_hashes.insert(*hash));
            }
            if now_ns >= disks.next_backup_ns {
                backups.extend(disks.take_page_backups(&self.pool, source, queue));
            }
        }
        disks.backup_queues = queues;
        if !backups.is_empty() {
            disks.next_backup_ns =
                now_ns + if disks.has_page_backups() { BACKLOG_INTERVAL_NS } else { BACKUP_INTERVAL_NS };
        }
        let has_remote_read = |load: &Load| {
            let reads = load.pages[load.loaded_count..].iter().flat_map(|page| &page.reads);
            reads.into_iter().any(|read| read.targets != NodeSet::from_node(read.source))
        };
        let has_exchange =
            !backups.is_empty() || disks.file_backups.has_batch() || disks.loads.values().any(has_remote_read);
        let has_queued_backup = disks.has_page_backups() || !disks.file_backups.queue.is_empty();
        let awaits_report = disks.is_writing || !disks.congested_nodes.is_empty() && has_queued_backup;
        let is_poll_due = awaits_report && now_ns >= disks.next_poll_ns;
        if is_poll_due {
            disks.next_poll_ns = now_ns + POLL_INTERVAL_NS;
        }
        let has_load = !disks.loads.is_empty();
        let is_active = has_exchange || is_poll_due || has_load || !disks.operations.is_empty();
        DiskPlan { operations: std::mem::take(&mut disks.operations), backups, has_exchange, has_load, is_active }
    }

    pub fn is_loading(&self, id: GenerationId) -> bool {
        self.disks.is_loading(id)
    }

    /// Returns whether the size of a step limits the loads, and not the disks.
    pub fn has_load_backlog(&self) -> bool {
        self.disks.has_load_backlog
    }
}
