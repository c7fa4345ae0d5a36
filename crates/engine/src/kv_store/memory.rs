//! A rank's KV memory, with the table that says what it holds. Every write passes through here, so the two agree.

use caldera_kernels::KvImportError;
use caldera_model::{LayerStates, ModelShard};
use caldera_system::{ThreadPool, get_monotonic_ns, split_evenly};

use super::page_table::PageTable;
use super::prefaulter::KvPrefaulter;
use crate::block_manager::LOOKAHEAD_PAGE_COUNT;
use crate::error::{EpochError, LoadError};
use crate::protocol::{PageId, PageOperation, RecoveredPage, RequestTag, StateGroupId, StepPlan};

pub struct KvMemory {
    states: LayerStates,
    prefaulter: KvPrefaulter,
    table: PageTable,
    /// The state group of the first head of `states`.
    first_group_id: StateGroupId,
    next_scrubbed_page: usize,
    /// A page arrived damaged, so a disk of the group may hold it in that state.
    has_damaged_import: bool,
}

impl KvMemory {
    /// Reserves the pages that fit in `byte_count`, and the lookahead pages.
    fn allocate_states(shard: &ModelShard, byte_count: usize) -> Result<LayerStates, LoadError> {
        let shape = shard.get_kv_shape();
        // A rank without heads stores no KV. It reports the page count of a rank with one head, which is no limit.
        let page_byte_count = shape.get_page_byte_count().max(shape.get_head_page_byte_count());
        let page_count = byte_count / page_byte_count;
        if page_count == 0 {
            return Err(LoadError::KvMemoryTooSmall { byte_count, page_byte_count });
        }
        LayerStates::new(shard, page_count + LOOKAHEAD_PAGE_COUNT)
            .map_err(|cause| LoadError::KvAllocation { byte_count, cause })
    }

    pub fn new(shard: &ModelShard, byte_count: usize, pool: &ThreadPool) -> Result<Self, LoadError> {
        let states = Self::allocate_states(shard, byte_count)?;
        Ok(Self {
            prefaulter: KvPrefaulter::new(states.get_kv_cache(), pool),
            table: PageTable::new(shard.share.rank, states.get_page_count()),
            states,
            first_group_id: shard.share.kv_heads.start as StateGroupId,
            next_scrubbed_page: 0,
            has_damaged_import: false,
        })
    }

    /// Replaces this unused memory by `previous`, if that has the same state groups and its used pages fit.
    pub fn inherit_pages(&mut self, mut previous: Self, may_keep_page_count: bool) -> bool {
        let describe_groups =
            |memory: &Self| (memory.first_group_id, memory.states.get_kv_cache().get_shape().kv_head_count);
        let page_count = self.table.get_page_count();
        let is_usable = describe_groups(self) == describe_groups(&previous)
            && previous.table.find_unused_start() <= page_count
            && (may_keep_page_count || page_count <= previous.table.get_page_count())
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
        self.table.apply_operation(operation, self.states.get_kv_cache_mut(), now_ns);
    }

    pub fn erase_requests(&mut self, request_tags: &[RequestTag]) {
        self.table.erase_requests(request_tags, self.states.get_kv_cache_mut());
    }

    pub fn erase_unsealed_pages(&mut self) {
        self.table.erase_unsealed_pages(self.states.get_kv_cache_mut());
    }

    pub fn restore_pages(&mut self, recovered_pages: &[RecoveredPage]) {
        self.table.restore_pages(recovered_pages, get_monotonic_ns());
    }

    /// Appends a page part to `output`, unless it is damaged, which fails `check_integrity`.
    /// This rank must hold `group_id`.
    pub fn export_part(&self, page: PageId, group_id: StateGroupId, output: &mut Vec<u8>) {
        self.states.get_kv_cache().export_head_page(page, (group_id - self.first_group_id).into(), output);
    }

    /// `bytes` must be a whole page part. The page counts as missing until `record_transfer`, or until it is sealed.
    /// Returns false for damaged `bytes`, which fail `check_integrity`.
    pub fn import_part(&mut self, page: PageId, group_id: StateGroupId, bytes: &[u8]) -> bool {
        self.table.begin_write(page);
        let result =
            self.states.get_kv_cache_mut().import_head_page(page, (group_id - self.first_group_id).into(), bytes);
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
        let (page_count, page_byte_count) =
            (self.table.find_unused_start(), self.states.get_kv_cache().get_shape().get_page_byte_count());
        for _ in 0..get_byte_count(page_count * page_byte_count).div_ceil(page_byte_count.max(1)) {
            let page = self.next_scrubbed_page % page_count;
            self.states
                .get_kv_cache()
                .get_mismatch_flag()
                .record_check(self.states.get_kv_cache().is_page_intact(page as PageId));
            self.next_scrubbed_page = page + 1;
        }
    }

    /// Verifies all used pages, and makes the damaged ones missing. Returns those, and whether an import was damaged.
    pub fn remove_damaged_pages(&mut self, pool: &ThreadPool) -> (Vec<PageId>, bool) {
        let (page_count, thread_count, cache) =
            (self.table.find_unused_start(), pool.get_thread_count(), self.states.get_kv_cache());
        let mut pages_by_thread = vec![Vec::new(); thread_count];
        pool.run_with(&mut pages_by_thread, |thread_index, damaged_pages| {
            let pages = split_evenly(page_count, thread_count, thread_index).map(|page| page as PageId);
            damaged_pages.extend(pages.filter(|&page| !cache.is_page_intact(page)));
        });
        let damaged_pages = pages_by_thread.concat();
        // Several errors at once are a burst, whose flips in other pages may have cancelled in their checksums.
        let is_removed = |page: &PageId| damaged_pages.len() > 1 || damaged_pages.contains(page);
        for page in (0..page_count as PageId).filter(is_removed) {
            self.table.begin_write(page);
        }
        damaged_pages.iter().for_each(|&page| self.states.poison_page(page));
        self.states.get_kv_cache().get_mismatch_flag().take_mismatch();
        (damaged_pages, std::mem::take(&mut self.has_damaged_import))
    }

    /// Records that every local state group of `page` has arrived.
    pub fn record_transfer(&mut self, page: PageId) {
        self.table.record_transfer(page);
    }

    /// Commits a bounded part of the memory up to `page` and beyond.
    pub fn prefault_page(&mut self, pool: &ThreadPool, page: PageId) {
        self.prefaulter.extend_headroom(self.states.get_kv_cache(), pool, page as usize + 1, true);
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
