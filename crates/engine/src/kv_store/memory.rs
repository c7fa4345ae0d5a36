//! A rank's KV memory, with the table that says what it holds. Every write passes through here, so the two agree.

use std::ops::Range;

use caldera_kernels::{KvImportError, StateCache};
use caldera_model::{LayerStates, ModelShard};
use caldera_system::{ThreadPool, get_monotonic_ns};

use super::page_sizes::PageSizes;
use super::page_table::{PageMemory, PageTable};
use super::prefaulter::KvPrefaulter;
use crate::block_manager::LOOKAHEAD_PAGE_COUNT;
use crate::error::{EpochError, LoadError};
use crate::protocol::{
    PageId, PageKind, PageOperation, RecoveredPage, RequestTag, StateGroupId, StepPlan, get_page_index,
};

pub struct KvMemory {
    states: LayerStates,
    prefaulter: KvPrefaulter,
    table: PageTable,
    /// By `PageKind`, the state group of the first head of `states`.
    first_group_ids: [usize; 2],
    /// Among the used KV pages, followed by the used state pages.
    next_scrubbed_index: usize,
    /// A page arrived damaged, so a disk of the group may hold it in that state.
    has_damaged_import: bool,
}

impl KvMemory {
    /// Reserves the pages that fit in `byte_count`, and the lookahead pages.
    pub fn new(shard: &ModelShard, byte_count: usize, pool: &ThreadPool) -> Result<Self, LoadError> {
        let ModelShard { config, share, numerics, .. } = shard;
        let [page_count, state_page_count] = PageSizes::new(config, numerics.kv_type, share).count_pages(byte_count)?;
        let states = LayerStates::with_state_pages(shard, page_count + LOOKAHEAD_PAGE_COUNT, state_page_count)
            .map_err(|cause| LoadError::KvAllocation { byte_count, cause })?;
        Ok(Self {
            prefaulter: KvPrefaulter::new(states.get_kv_cache(), pool),
            table: PageTable::new(share.rank, [states.get_page_count(), state_page_count]),
            first_group_ids: [
                share.kv_heads.start,
                states.get_state_cache().map_or(0, |_| config.kv_head_count + share.stored_heads.start),
            ],
            states,
            next_scrubbed_index: 0,
            has_damaged_import: false,
        })
    }

    /// Returns the size of a page of each `PageKind`.
    fn get_page_byte_counts(&self) -> [usize; 2] {
        let state_byte_count = self.states.get_state_cache().map_or(0, |cache| cache.get_shape().get_page_byte_count());
        [self.states.get_kv_cache().get_shape().get_page_byte_count(), state_byte_count]
    }

    /// Replaces this unused memory by `previous`, if that has the same state groups and its used pages fit.
    pub fn inherit_pages(&mut self, mut previous: Self, may_keep_page_count: bool) -> bool {
        let describe_groups = |memory: &Self| (memory.first_group_ids, memory.get_page_byte_counts());
        let are_pages_usable = |kind| {
            let page_count = self.table.get_page_count(kind);
            previous.table.find_unused_start(kind) <= page_count
                && (may_keep_page_count || page_count <= previous.table.get_page_count(kind))
        };
        let is_usable = describe_groups(self) == describe_groups(&previous)
            && PageKind::ALL.into_iter().all(are_pages_usable)
            && previous.check_integrity().is_ok();
        if is_usable {
            previous.table.adopt_limits(&self.table);
            *self = previous;
        }
        is_usable
    }

    pub fn get_table(&self) -> &PageTable {
        &self.table
    }

    pub fn apply_operation(&mut self, operation: PageOperation, now_ns: u64) {
        self.table.apply_operation(operation, &mut self.states, now_ns);
    }

    pub fn erase_requests(&mut self, request_tags: &[RequestTag]) {
        self.table.erase_requests(request_tags, &mut self.states);
    }

    pub fn erase_unsealed_pages(&mut self) {
        self.table.erase_unsealed_pages(&mut self.states);
    }

    pub fn restore_pages(&mut self, recovered_pages: &[RecoveredPage]) {
        self.table.restore_pages(recovered_pages, get_monotonic_ns());
    }

    /// Appends a page part to `output`, unless it is damaged, which fails `check_integrity`.
    /// This rank must hold `group_id`.
    pub fn export_part(&self, page: PageId, group_id: StateGroupId, output: &mut Vec<u8>) {
        let (index, head) = self.locate_part(page, group_id);
        match self.find_state_cache(page) {
            Some(cache) => cache.export_head_page(index, head, output),
            None => self.states.get_kv_cache().export_head_page(index, head, output),
        };
    }

    /// Returns the page's index and the head in the cache of its kind.
    fn locate_part(&self, page: PageId, group_id: StateGroupId) -> (u32, usize) {
        (get_page_index(page), usize::from(group_id) - self.first_group_ids[PageKind::from_page(page) as usize])
    }

    /// Returns `None` for a KV page.
    fn find_state_cache(&self, page: PageId) -> Option<&StateCache> {
        self.states.get_state_cache().filter(|_| PageKind::from_page(page) == PageKind::State)
    }

    fn is_page_intact(&self, page: PageId) -> bool {
        match self.find_state_cache(page) {
            Some(cache) => cache.is_page_intact(get_page_index(page)),
            None => self.states.get_kv_cache().is_page_intact(page),
        }
    }

    /// Returns the pages of each `PageKind` up to the last that was ever written.
    fn list_used_pages(&self) -> [Range<PageId>; 2] {
        PageKind::ALL.map(|kind| kind.list_pages(self.table.find_unused_start(kind)))
    }

    /// `bytes` must be a whole page part. The page counts as missing until `record_transfer`, or until it is sealed.
    /// Returns false for damaged `bytes`, which fail `check_integrity`.
    pub fn import_part(&mut self, page: PageId, group_id: StateGroupId, bytes: &[u8]) -> bool {
        self.table.begin_write(page);
        let (index, head) = self.locate_part(page, group_id);
        let result = match PageKind::from_page(page) {
            PageKind::Kv => self.states.get_kv_cache_mut().import_head_page(index, head, bytes),
            PageKind::State => self.states.get_state_cache_mut().import_head_page(index, head, bytes),
        };
        assert!(!matches!(result, Err(KvImportError::WrongSize { .. })), "reads and messages have whole page parts");
        self.states.get_kv_cache().get_mismatch_flag().record_check(result.is_ok());
        self.has_damaged_import |= result.is_err();
        result.is_ok()
    }

    pub fn get_states(&self) -> &LayerStates {
        &self.states
    }

    /// Fails if damaged KV was read since the last `remove_damaged_pages`.
    pub fn check_integrity(&self) -> Result<(), EpochError> {
        if self.states.has_mismatch() { Err(EpochError::DamagedMemory) } else { Ok(()) }
    }

    /// Verifies the next pages. `get_byte_count` maps the size of all used pages to the size of those.
    pub fn scrub_pages(&mut self, get_byte_count: impl FnOnce(usize) -> usize) {
        let ([kv_pages, state_pages], byte_counts) = (self.list_used_pages(), self.get_page_byte_counts());
        let mut byte_count = get_byte_count(kv_pages.len() * byte_counts[0] + state_pages.len() * byte_counts[1]);
        while byte_count > 0 {
            let index = self.next_scrubbed_index % (kv_pages.len() + state_pages.len());
            let page = kv_pages.clone().chain(state_pages.clone()).nth(index).expect("the index is in bounds");
            self.states.get_kv_cache().get_mismatch_flag().record_check(self.is_page_intact(page));
            self.next_scrubbed_index = index + 1;
            byte_count = byte_count.saturating_sub(byte_counts[PageKind::from_page(page) as usize].max(1));
        }
    }

    /// Verifies all used pages, and makes the damaged ones missing. Returns those, and whether an import was damaged.
    pub fn remove_damaged_pages(&mut self, pool: &ThreadPool) -> (Vec<PageId>, bool) {
        let (pages, thread_count) =
            (Vec::from_iter(self.list_used_pages().into_iter().flatten()), pool.get_thread_count());
        let (mut pages_by_thread, memory) = (vec![Vec::new(); thread_count], &*self);
        pool.run_with(&mut pages_by_thread, |thread_index, damaged_pages| {
            let pages = pages.iter().copied().skip(thread_index).step_by(thread_count);
            damaged_pages.extend(pages.filter(|&page| !memory.is_page_intact(page)));
        });
        let mut damaged_pages = pages_by_thread.concat();
        damaged_pages.sort_unstable();
        // Several errors at once are a burst, whose flips in other pages may have cancelled in their checksums.
        let is_removed = |page: &PageId| damaged_pages.len() > 1 || damaged_pages.contains(page);
        for page in pages.into_iter().filter(is_removed) {
            self.table.begin_write(page);
        }
        damaged_pages.iter().for_each(|&page| self.states.erase_page(page, 0));
        self.states.get_kv_cache().get_mismatch_flag().take_mismatch();
        (damaged_pages, std::mem::take(&mut self.has_damaged_import))
    }

    /// Records that every local state group of `page` has arrived.
    pub fn record_transfer(&mut self, page: PageId) {
        self.table.record_transfer(page);
    }

    /// Commits a bounded part of the memory up to `page` and beyond. A state page is contiguous, and needs none.
    pub fn prefault_page(&mut self, pool: &ThreadPool, page: PageId) {
        if PageKind::from_page(page) == PageKind::Kv {
            self.prefaulter.extend_headroom(self.states.get_kv_cache(), pool, page as usize + 1, true);
        }
    }

    /// Returns false if `deadline_ns` has passed before the memory below `end_page` is committed.
    pub fn commit_pages(&mut self, pool: &ThreadPool, end_page: PageId, deadline_ns: u64) -> bool {
        self.prefaulter.commit_pages(self.states.get_kv_cache(), pool, end_page as usize, deadline_ns)
    }

    /// Readies the pages that the segments of `plan` write, and returns the states for their forward pass.
    pub fn begin_segments(&mut self, pool: &ThreadPool, plan: &StepPlan) -> &mut LayerStates {
        if let Some(&last_page) = plan.segments.iter().flat_map(|segment| &segment.pages).max() {
            let is_decoding = self.prefaulter.record_step(plan.is_decoding(), plan.chunk_stages.is_some());
            self.prefaulter.extend_headroom(self.states.get_kv_cache(), pool, last_page as usize + 1, is_decoding);
        }
        self.table.begin_segments(&plan.segments);
        &mut self.states
    }
}
