//! The state pages of a sequence whose model has recurrent layers. See journal/recurrent-state.md.
//!
//! A sequence's state is the snapshot at its last page boundary and a log of the later tokens. Rows that reach a further
//! boundary write a target pair, which replaces the two only if the committed tokens reach that boundary too.
//!
//! A snapshot is a sealed page whose parent is the KV page that it ends. A sequence can skip cached tokens only up to a
//! snapshot. A **durable** snapshot stays cached and goes to disk. Any other is freed with its last reference.

use caldera_kernels::{PAGE_TOKEN_COUNT, StatePages, StatePair, find_last_boundary};
use caldera_system::NodeSet;

use super::BlockManager;
use super::block_table::BlockTable;
use super::page_pool::PagePool;
use crate::protocol::{GenerationId, PageHash, PageId, PageIdentity, PageKind};

/// What a running sequence reserves: its last two snapshots, its log and a target pair.
pub const SEQUENCE_STATE_PAGE_COUNT: usize = 5;
/// The snapshot after each this many KV pages is durable, which bounds what a request with a cached prefix recomputes.
const DURABLE_INTERVAL: usize = 32;

/// Returns the hash of the snapshot after the KV page with `page_hash`.
pub fn compute_snapshot_hash(page_hash: &PageHash) -> PageHash {
    page_hash.map(|byte| !byte)
}

struct Target {
    pair: StatePair,
    /// The KV pages before its snapshot.
    page_count: usize,
    /// Of the snapshot and of the log. The pool learns them only at the commit, so that no transfer completes a page that
    /// its receiver then continues from a stale source.
    missing_nodes: [NodeSet; 2],
}

#[derive(Default)]
pub struct SequenceState {
    /// At the last boundary of the computed tokens, unless that is position 0.
    snapshot: Option<PageId>,
    /// A new leader may lack the last tokens, which were not saved yet.
    previous_snapshot: Option<PageId>,
    log: Option<PageId>,
    target: Option<Target>,
    /// Two more counts of KV pages that get a durable snapshot: the last of the prompt, and that at which the prompt
    /// leaves the cached pages.
    prompt_page_count: usize,
    fork_page_count: usize,
}

impl SequenceState {
    pub fn new(prompt_page_count: usize) -> Self {
        Self { prompt_page_count, ..Self::default() }
    }

    fn is_durable(&self, page_count: usize) -> bool {
        page_count.is_multiple_of(DURABLE_INTERVAL)
            || [self.prompt_page_count, self.fork_page_count].contains(&page_count)
    }

    pub fn free_target(&mut self, pool: &mut PagePool) {
        if let Some(Target { pair, .. }) = self.target.take() {
            [pair.snapshot, pair.log].into_iter().for_each(|page| pool.release_page(page, false));
        }
    }
}

impl BlockTable {
    /// Returns the state pages that the next rows read.
    pub fn list_source_pages(&self) -> impl Iterator<Item = PageId> {
        let has_entries = !self.computed_count.is_multiple_of(PAGE_TOKEN_COUNT);
        self.state.iter().flat_map(move |state| state.snapshot.into_iter().chain(state.log.filter(|_| has_entries)))
    }

    pub fn list_target_pages(&self) -> impl Iterator<Item = PageId> {
        self.state.iter().flat_map(|state| &state.target).flat_map(|target| [target.pair.snapshot, target.pair.log])
    }

    pub fn get_log(&self) -> Option<PageId> {
        self.state.as_ref()?.log
    }

    /// Returns the hash of the snapshot after `page_count` pages, which is at least 1.
    pub fn get_snapshot_hash(&self, page_count: usize) -> PageHash {
        compute_snapshot_hash(&self.list_matchable_hashes()[page_count - 1])
    }

    /// Returns how many of the first `page_count` pages the sequence can skip if it gets their KV: with recurrent state,
    /// those up to the last snapshot for which `has_snapshot` holds, or else the sealed ones.
    pub fn count_skippable_pages(&self, page_count: usize, has_snapshot: impl Fn(&PageHash) -> bool) -> usize {
        if self.state.is_none() {
            return page_count;
        }
        // Further back, it looks only where every sequence leaves a snapshot, which bounds the time of each step.
        let (sealed_count, last_start) = (self.get_sealed_count(), page_count.saturating_sub(2 * DURABLE_INTERVAL));
        let counts = (last_start + 1..=page_count)
            .rev()
            .chain((0..=last_start / DURABLE_INTERVAL).rev().map(|index| index * DURABLE_INTERVAL));
        let mut counts = counts.take_while(|&count| count > sealed_count);
        counts.find(|&count| has_snapshot(&self.get_snapshot_hash(count))).unwrap_or(sealed_count)
    }

    /// Records that the memory or a disk has the KV of the first `page_count` pages. Other prompts are likely to end there too.
    pub fn record_fork(&mut self, page_count: usize) {
        self.state.iter_mut().for_each(|state| state.fork_page_count = state.fork_page_count.max(page_count));
    }

    /// Replaces the target by a new one for the snapshot after `page_count` pages, and returns it.
    pub fn allocate_target(
        &mut self,
        pool: &mut PagePool,
        page_count: usize,
        missing_nodes: [NodeSet; 2],
    ) -> StatePair {
        let state = self.state.as_mut().expect("the model has recurrent state");
        state.free_target(pool);
        let [snapshot, log] = [(); 2].map(|()| pool.allocate_page(PageKind::State, &self.owner));
        state.target.insert(Target { pair: StatePair { snapshot, log }, page_count, missing_nodes }).pair
    }

    /// Must follow each change of the computed tokens, before which `previous_sealed_count` pages were sealed. The new
    /// snapshot is the cached one, or else that of the target.
    pub fn commit_state(&mut self, pool: &mut PagePool, previous_sealed_count: usize) {
        let page_count = self.get_sealed_count();
        let Some(state) = &mut self.state else { return };
        let Some(&last_page) = self.pages[previous_sealed_count..page_count].last() else {
            return state.free_target(pool);
        };
        let parent_hash = pool.get_hash(last_page);
        let hash = compute_snapshot_hash(&parent_hash);
        let target = state.target.take_if(|target| target.page_count == page_count);
        state.free_target(pool);
        let snapshot = match (pool.find_page(&hash), &target) {
            (Some(page), _) => {
                pool.acquire_page(page);
                target.iter().for_each(|target| pool.release_page(target.pair.snapshot, false));
                page
            }
            (None, Some(Target { pair, missing_nodes, .. })) => {
                pool.set_missing_nodes(pair.snapshot, missing_nodes[0]);
                pool.cache_snapshot(
                    pair.snapshot,
                    PageIdentity { hash, parent_hash: Some(parent_hash), owner: self.owner },
                );
                pair.snapshot
            }
            (None, None) => panic!("no snapshot follows the {page_count} pages of the committed tokens"),
        };
        pool.retain_snapshot(self.request_tag, snapshot, state.is_durable(page_count));
        let released_snapshot = std::mem::replace(&mut state.previous_snapshot, state.snapshot.replace(snapshot));
        released_snapshot.into_iter().chain(state.log.take()).for_each(|page| pool.release_page(page, false));
        match target {
            Some(Target { pair, missing_nodes, .. }) => {
                pool.set_missing_nodes(pair.log, missing_nodes[1]);
                state.log = Some(pair.log);
            }
            None => {
                assert_eq!(self.computed_count, page_count * PAGE_TOKEN_COUNT, "tokens after a snapshot have no log")
            }
        }
        self.missing_nodes =
            self.list_source_pages().fold(self.missing_nodes, |nodes, page| nodes | pool.get_missing_nodes(page));
    }

    /// Leaves the last snapshot in the cache, where the sequence or its next turn continues.
    pub fn release_state(&mut self, pool: &mut PagePool, is_reused: bool) {
        let Some(state) = &mut self.state else { return };
        state.free_target(pool);
        state.snapshot.iter().for_each(|&page| pool.retain_snapshot(self.request_tag, page, true));
        let pages = [&mut state.previous_snapshot, &mut state.snapshot, &mut state.log];
        pages.into_iter().filter_map(Option::take).for_each(|page| pool.release_page(page, is_reused));
    }
}

impl BlockManager {
    /// Returns whether the state pages suffice for one more running sequence.
    pub fn can_reserve_state_pages(&self) -> bool {
        let count_running = || self.tables.values().filter(|table| table.reserved_page_count > 0).count();
        let page_count = self.pool.get_state_page_count();
        page_count == 0 || (count_running() + 1) * SEQUENCE_STATE_PAGE_COUNT <= page_count
    }

    /// Returns the state pages of the rows up to `end_position`, if the model has any. It must follow the step's
    /// `allocate_slots`.
    pub fn allocate_state_pages(&mut self, id: GenerationId, end_position: usize) -> Option<StatePages> {
        let (table, excluded_nodes) = (&self.tables[&id], self.replication.get_excluded_nodes());
        // A node computes a snapshot from its own copy of the source, but a log only from the rows.
        let stale_nodes =
            table.list_source_pages().fold(excluded_nodes, |nodes, page| nodes | self.get_pending_missing_nodes(page));
        let (table, pool) = self.get_table_and_pool(id);
        let state = table.state.as_mut()?;
        state.free_target(pool);
        let log = *state.log.get_or_insert_with(|| pool.allocate_page(PageKind::State, &table.owner));
        let has_entries = !table.computed_count.is_multiple_of(PAGE_TOKEN_COUNT);
        pool.set_missing_nodes(
            log,
            excluded_nodes | if has_entries { pool.get_missing_nodes(log) } else { NodeSet::EMPTY },
        );
        let source = StatePair { snapshot: state.snapshot.unwrap_or(log), log };
        let target = find_last_boundary(table.computed_count..end_position)
            .map(|boundary| table.allocate_target(pool, boundary / PAGE_TOKEN_COUNT, [stale_nodes, excluded_nodes]));
        Some(StatePages { source, target: target.unwrap_or(source) })
    }

    /// Returns how many of the sequence's next `row_count` known rows may be in one segment. A segment writes only its last
    /// snapshot, so it must not pass one that is durable, or the last one before the row that it samples, since it may fail
    /// to commit that row.
    pub fn limit_prompt_rows(&self, id: GenerationId, row_count: usize) -> usize {
        let table = &self.tables[&id];
        let Some(state) = &table.state else { return row_count };
        let is_required = |&count: &usize| state.is_durable(count) || count == table.list_matchable_hashes().len();
        let mut passed_counts = table.get_sealed_count() + 1..(table.computed_count + row_count) / PAGE_TOKEN_COUNT;
        passed_counts.find(is_required).map_or(row_count, |count| count * PAGE_TOKEN_COUNT - table.computed_count)
    }

    /// Returns the greatest end of a segment that may commit any prefix of its rows. With recurrent state, it reaches at
    /// most one boundary.
    pub fn get_max_draft_end(&self, id: GenerationId) -> usize {
        let table = &self.tables[&id];
        let reserved_count = table.reserved_page_count * PAGE_TOKEN_COUNT;
        table
            .state
            .as_ref()
            .map_or(reserved_count, |_| reserved_count.min((table.get_sealed_count() + 2) * PAGE_TOKEN_COUNT - 1))
    }
}
