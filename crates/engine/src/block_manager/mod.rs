//! Decides what each page holds. It runs on the leader, without I/O, and the ranks follow its `PageOperation`s.
//!
//! Invariant: the pool has a page available for every page that is reserved and not yet allocated.
//!
//! An unsealed page has one writer at a time. Steps and transfers write the same slots on every node that has the page.
//! A load from disk fills it at another time on each node, so it has the page to itself until it commits or ends: no transfer,
//! erasure or step touches the page meanwhile.
//!
//! Rows become part of a sequence's state only through `commit_tokens`. Others, such as rejected drafts and the rows of an
//! abandoned step, are discarded with their step, unless `hold_tokens` keeps them. A rank learns the committed count from
//! the `first_position` of the sequence's next segment.

mod block_table;
mod disk;
mod erasure;
mod eviction;
mod file_backups;
mod page_keys;
mod page_pool;
mod recovery;
mod replication;
mod retention;
mod snapshots;
mod tails;

use std::collections::{BTreeMap, BTreeSet};

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::{NodeId, NodeSet};

use self::block_table::BlockTable;
#[cfg(test)]
pub use self::block_table::{compute_page_hash, compute_root_hash};
use self::disk::DiskCatalog;
pub use self::eviction::{EvictionQueue, PageUse};
use self::page_pool::PagePool;
pub use self::recovery::merge_reports;
use self::replication::Replication;
pub use self::replication::{get_background_transfer_ns, predict_transfer_ns};
pub use self::retention::{RetentionIndex, find_exclusive_pages};
pub use self::snapshots::SEQUENCE_STATE_PAGE_COUNT;
#[cfg(test)]
pub use self::snapshots::compute_snapshot_hash;
pub use self::tails::merge_tails;
use crate::api::Generation;
use crate::protocol::{
    DiskInventory, GenerationId, PageHash, PageId, PageKind, PageOperation, PageTail, RecoveredPage, RequestTag,
};
use crate::state::StateLayout;

/// Each rank has this many pages beyond its KV memory. They hold the tentative tokens of a sequence that has every page of
/// the pool, so that only released tokens count against `kv_token_capacity`.
pub const LOOKAHEAD_PAGE_COUNT: usize = caldera_sampling::MAX_TENTATIVE_TOKEN_COUNT.div_ceil(PAGE_TOKEN_COUNT);

/// The KV memory of a group at the start of an epoch.
#[derive(Clone)]
pub struct GroupMemory {
    /// The minimum over all ranks.
    pub page_count: usize,
    /// Likewise. It is 0 without recurrent state, and otherwise at least `SEQUENCE_STATE_PAGE_COUNT`.
    pub state_page_count: usize,
    /// No rank has written this page or a later one.
    pub unused_start: usize,
    /// The most KV pages that one step copies for sequences that wait for them, and the most stale ones that it erases. A
    /// state page counts as `StateLayout::get_state_page_cost`.
    pub max_transfer_count: usize,
    /// The time that copying one page adds to a step.
    pub page_transfer_ns: f64,
    pub recovered_pages: Vec<RecoveredPage>,
    pub recovered_tails: Vec<PageTail>,
    /// Of the nodes that have a disk cache.
    pub inventories: Vec<(NodeId, DiskInventory)>,
    pub members: NodeSet,
    pub state: StateLayout,
}

impl GroupMemory {
    /// Returns the requests that retain a page in memory or on a disk.
    pub fn list_request_tags(&self) -> Vec<RequestTag> {
        let memory_tags = self.recovered_pages.iter().flat_map(|page| &page.request_tags);
        let disk_tags = self.inventories.iter().flat_map(|(_, inventory)| &inventory.request_tags);
        BTreeSet::from_iter(memory_tags.chain(disk_tags).copied()).into_iter().collect()
    }
}

pub struct BlockManager {
    pool: PagePool,
    disks: DiskCatalog,
    /// Of all sequences, running or waiting.
    tables: BTreeMap<GenerationId, BlockTable>,
    /// Pages that an erasure still has to check for stale KV.
    erasure_queue: BTreeSet<PageId>,
    replication: Replication,
    max_transfer_count: usize,
}

/// Methods that take `token_ids` expect all known tokens of the sequence: the prompt, then the output.
impl BlockManager {
    pub fn new(memory: &GroupMemory, now_ns: u64) -> Self {
        let mut pool =
            PagePool::new([memory.page_count, memory.state_page_count], &memory.recovered_pages, now_ns as i64);
        memory.recovered_tails.iter().for_each(|tail| pool.restore_tail(tail));
        pool.dirty_pages
            .extend((0..memory.unused_start as PageId).chain(PageKind::State.list_pages(memory.state_page_count)));
        Self {
            pool,
            disks: DiskCatalog::new(memory),
            tables: BTreeMap::new(),
            erasure_queue: BTreeSet::new(),
            replication: Replication::new(memory),
            max_transfer_count: memory.max_transfer_count,
        }
    }

    /// Sets the clock that orders evictions.
    pub fn set_time(&mut self, now_ns: u64) {
        self.pool.now_ns = now_ns as i64;
    }

    fn get_table_and_pool(&mut self, id: GenerationId) -> (&mut BlockTable, &mut PagePool) {
        (self.tables.get_mut(&id).expect("the sequence was added"), &mut self.pool)
    }

    pub fn add_sequence(&mut self, generation: &Generation, token_ids: &[u32]) {
        let table = BlockTable::new(generation, token_ids, self.pool.get_state_page_count() > 0);
        self.disks.retain_pages(generation.request_tag, table.list_matchable_hashes());
        self.tables.insert(generation.id, table);
    }

    /// Returns the position from which only the request of the added `generation` has kept its KV cached, or `None` if
    /// that request has no such KV. Only the nodes know who retains a page on disk, so those all count as its own if it
    /// may retain any, and the nodes are asked for `DiskReport::shared_page_counts`.
    pub fn find_exclusive_start(&mut self, &Generation { id, request_tag, .. }: &Generation) -> Option<usize> {
        let (exclusive_pages, table) = (self.pool.list_exclusive_pages(request_tag), &self.tables[&id]);
        if exclusive_pages.is_empty() && !self.disks.retaining_tags.contains(&request_tag) {
            return None;
        }
        self.disks.request_shared_counts(id, request_tag, table.list_matchable_hashes());
        Some(PAGE_TOKEN_COUNT * table.count_cached_pages(&self.pool, |page| !exclusive_pages.contains(&page)))
    }

    /// Its request retains the cached pages that it contains.
    pub fn remove_sequence(&mut self, id: GenerationId, token_ids: &[u32]) {
        self.release_pages(id, token_ids);
        self.tables.remove(&id).expect("the sequence was added").retain_cached_pages(&mut self.pool);
    }

    /// Leaves the computed tokens in the prefix cache, where they are evictable, and ends the reservation.
    pub fn release_pages(&mut self, id: GenerationId, token_ids: &[u32]) {
        self.end_load(id);
        self.disks.stalls.remove(&id);
        let (table, pool) = self.get_table_and_pool(id);
        table.release_pages(pool, token_ids);
    }

    pub fn get_page_count(&self) -> usize {
        self.pool.get_page_count()
    }

    /// Returns the pages that only the prefix cache holds.
    pub fn get_idle_count(&self) -> usize {
        self.pool.get_idle_count()
    }

    pub fn count_unreserved_pages(&self) -> usize {
        let unallocated_counts = self.tables.values().map(|table| table.reserved_page_count - table.pages.len());
        self.pool.get_available_count() - unallocated_counts.sum::<usize>()
    }

    pub fn get_reserved_page_count(&self, id: GenerationId) -> usize {
        self.tables[&id].reserved_page_count
    }

    pub fn get_pages(&self, id: GenerationId) -> &[PageId] {
        &self.tables[&id].pages
    }

    /// Returns the hash of the page that prefill fills next, if the known tokens fill it.
    pub fn get_next_page_hash(&self, id: GenerationId) -> Option<&PageHash> {
        self.tables[&id].get_next_page_hash()
    }

    /// Returns the tokens of the whole pages that `match_prefix` would share or load. It takes logarithmic time.
    pub fn count_cached_tokens(&self, id: GenerationId) -> usize {
        let (table, disks) = (&self.tables[&id], &self.disks);
        let cached_count = table.count_cached_pages(&self.pool, |_| true);
        if table.state.is_some() {
            return PAGE_TOKEN_COUNT
                * table.count_shareable_pages(&self.pool).max(disks.find_stored_snapshot(table, cached_count));
        }
        PAGE_TOKEN_COUNT * (cached_count + disks.count_stored_pages(&table.list_matchable_hashes()[cached_count..]))
    }

    /// Returns how many of the `page_count` pages of a waiting sequence it would not share with running ones.
    pub fn count_unshared_pages(&self, id: GenerationId, page_count: usize) -> usize {
        let (table, pool) = (&self.tables[&id], &self.pool);
        page_count
            - table.count_cached_pages(pool, |page| pool.is_referenced(page)).min(table.count_shareable_pages(pool))
    }

    /// Returns whether a waiting sequence can reserve `page_count` pages. It reads all sequences.
    pub fn can_reserve_pages(&self, id: GenerationId, page_count: usize) -> bool {
        self.count_unshared_pages(id, page_count) <= self.count_unreserved_pages() && self.can_reserve_state_pages()
    }

    /// The caller has checked that the pages are unreserved. For a waiting sequence, `match_prefix` must follow at once.
    pub fn reserve_pages(&mut self, id: GenerationId, additional_page_count: usize) {
        self.get_table_and_pool(id).0.reserved_page_count += additional_page_count;
    }

    /// Skips every token whose KV is cached: whole pages are shared, and a partly matching page is copied. Returns the
    /// number of leading tokens that have KV. No rows of the sequence may be in progress.
    ///
    /// Pages on disk arrive in later calls, and the sequence is not ready until then.
    pub fn match_prefix(&mut self, id: GenerationId, token_ids: &[u32]) -> usize {
        if !self.advance_load(id, token_ids) {
            let (table, pool) = self.get_table_and_pool(id);
            table.share_cached_pages(pool, token_ids);
            self.start_load(id);
        }
        let (table, pool) = (self.tables.get_mut(&id).expect("the sequence was added"), &mut self.pool);
        if let Some((source, match_length)) = table.find_partial_match(pool, token_ids)
            && !self.disks.is_loading(id)
        {
            // If the allocation evicts `source`, the page is reused with its content.
            let missing_nodes = pool.get_missing_nodes(source);
            let target = pool.allocate_page(PageKind::Kv, &table.owner);
            pool.set_missing_nodes(target, missing_nodes);
            table.missing_nodes = table.missing_nodes | missing_nodes;
            pool.operations.extend((source != target).then_some(PageOperation::Copy { source, target }));
            if self.erasure_queue.contains(&source) {
                self.erasure_queue.insert(target);
            }
            table.pages.push(target);
            table.skip_tokens(match_length);
        }
        table.computed_count
    }

    /// Returns the pages of the positions before `end_position`, which must be reserved. The participants write
    /// the unsealed ones, so the other members lack those from now on. No rows of the sequence may be in progress.
    pub fn allocate_slots(&mut self, id: GenerationId, end_position: usize) -> &[PageId] {
        let excluded_nodes = self.replication.get_excluded_nodes();
        let (table, pool) = self.get_table_and_pool(id);
        assert!(!table.has_held_rows, "sequence {id} has rows that are neither committed nor discarded");
        let page_count = end_position.div_ceil(PAGE_TOKEN_COUNT);
        assert!(page_count <= table.reserved_page_count, "{page_count} pages exceed {}", table.reserved_page_count);
        while table.pages.len() < page_count {
            table.pages.push(pool.allocate_page(PageKind::Kv, &table.owner));
        }
        for (page_index, &page) in table.pages.iter().enumerate().skip(table.get_sealed_count()) {
            // No node lacks the rows of a discarded chunk or of rejected drafts.
            let has_content = page_index * PAGE_TOKEN_COUNT < table.computed_count;
            let missing_nodes = if has_content { pool.get_missing_nodes(page) } else { NodeSet::EMPTY };
            let added_nodes = if page_index < page_count { excluded_nodes } else { NodeSet::EMPTY };
            pool.set_missing_nodes(page, missing_nodes | added_nodes);
        }
        table.missing_nodes = table.missing_nodes | excluded_nodes;
        &table.pages[..page_count]
    }

    /// Like `allocate_slots`, but tentative rows may exceed the pool. Only one sequence can need the lookapage parts, since
    /// it has every page of the pool, and the last one is unsealed.
    pub fn allocate_slots_with_lookahead(&mut self, id: GenerationId, end_position: usize) -> Vec<PageId> {
        let page_count = self.get_page_count();
        let lookahead_pages = page_count as PageId..end_position.div_ceil(PAGE_TOKEN_COUNT) as PageId;
        self.pool.dirty_pages.extend(lookahead_pages.clone());
        let pages = self.allocate_slots(id, end_position.min(page_count * PAGE_TOKEN_COUNT));
        pages.iter().copied().chain(lookahead_pages).collect()
    }

    /// Returns the sequence's computed tokens after its last sealed page. It must follow the step's `allocate_slots`.
    pub fn describe_tail(&self, id: GenerationId, token_ids: &[u32]) -> Option<PageTail> {
        let tail = self.tables[&id].describe_tail(token_ids)?;
        Some(PageTail { missing_nodes: self.get_pending_missing_nodes(tail.page), ..tail })
    }

    /// Records that the first `computed_count` tokens have KV in every layer, seals the pages that they fill, and
    /// discards the later rows.
    pub fn commit_tokens(&mut self, id: GenerationId, token_ids: &[u32], computed_count: usize) {
        let (table, pool) = self.get_table_and_pool(id);
        table.commit_tokens(pool, token_ids, computed_count);
    }

    /// Keeps the uncommitted rows of the last step, which have passed only some layers, until `commit_tokens`,
    /// `discard_tokens` or `release_pages`.
    pub fn hold_tokens(&mut self, id: GenerationId) {
        self.get_table_and_pool(id).0.has_held_rows = true;
    }

    /// Discards the rows that `hold_tokens` has kept. Their token slots are stale from now on.
    pub fn discard_tokens(&mut self, id: GenerationId) {
        self.get_table_and_pool(id).0.has_held_rows = false;
    }

    /// Returns whether the participants can read the sequence's pages, once the planned transfers are done.
    pub fn is_ready(&self, id: GenerationId) -> bool {
        self.replication.can_attend(self.get_missing_nodes(id)) && !self.is_loading(id)
    }

    /// Returns the operations for the next plan. It must follow that plan's allocations.
    pub fn take_operations(&mut self) -> Vec<PageOperation> {
        self.plan_erasures();
        std::mem::take(&mut self.pool.operations)
    }

    #[cfg(test)]
    pub fn has_pending_erasures(&self) -> bool {
        !self.erasure_queue.is_empty()
    }

    #[cfg(test)]
    pub fn list_sealed_pages(&self) -> Vec<(PageId, PageHash, NodeSet, Vec<RequestTag>)> {
        self.pool.list_sealed_pages()
    }
}
