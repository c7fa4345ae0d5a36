//! A rank's replica of the block manager's sealed pages. It outlives the epoch, and the next leader recovers from it.

use std::collections::{HashMap, HashSet};

use caldera_model::LayerStates;
use caldera_system::{NodeId, NodeSet};

use crate::block_manager::RetentionIndex;
use crate::protocol::{
    PageHash, PageId, PageIdentity, PageKind, PageOperation, PageTail, PageVec, PlannedSegment, RecoveredPage,
    ReportedPage, RequestTag, get_page_index,
};

/// The memory that a `PageTable` describes.
pub trait PageMemory {
    fn copy_page(&mut self, source: PageId, target: PageId);
    /// Overwrites the token slots from `first_token` on.
    fn erase_page(&mut self, page: PageId, first_token: usize);
}

impl PageMemory for LayerStates {
    fn copy_page(&mut self, source: PageId, target: PageId) {
        LayerStates::copy_page(self, source, target);
    }

    fn erase_page(&mut self, page: PageId, first_token: usize) {
        match (PageKind::from_page(page), first_token) {
            (PageKind::Kv, 0) => self.poison_page(page),
            (PageKind::Kv, _) => self.get_kv_cache_mut().erase_slots(page, first_token),
            (PageKind::State, _) => self.get_state_cache_mut().erase_slots(get_page_index(page), first_token),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct PageState {
    identity: Option<PageIdentity>,
    /// The memory holds what `identity` names. Every write clears it first, so it is true whenever an epoch ends.
    is_present: bool,
    /// The memory was written at some time.
    is_used: bool,
    last_use_ns: i64,
}

pub struct PageTable {
    node: NodeId,
    pages: PageVec<PageState>,
    pages_by_hash: HashMap<PageHash, PageId>,
    /// What the memory of unsealed pages holds. Every write to those token slots removes the entry first.
    tails: HashMap<PageId, PageTail>,
    retention: RetentionIndex,
    /// Of KV pages.
    used_count: usize,
}

impl PageTable {
    /// `page_counts` is indexed by `PageKind`.
    pub fn new(node: NodeId, page_counts: [usize; 2]) -> Self {
        let pages = PageVec::with_counts(page_counts);
        Self {
            node,
            pages,
            pages_by_hash: HashMap::new(),
            tails: HashMap::new(),
            retention: RetentionIndex::default(),
            used_count: 0,
        }
    }

    /// Takes the node of `other`, and at most its page count. No page beyond that may be used.
    pub fn adopt_limits(&mut self, other: &Self) {
        self.node = other.node;
        self.pages.truncate(other.pages.get_counts());
        self.pages_by_hash.retain(|_, page| other.pages.get(*page).is_some());
    }

    pub fn get_page_count(&self, kind: PageKind) -> usize {
        self.pages.get_values(kind).len()
    }

    /// Returns the number of KV pages that were ever written.
    pub fn get_used_count(&self) -> usize {
        self.used_count
    }

    /// Returns the first index from which no page of `kind` was ever written.
    pub fn find_unused_start(&self, kind: PageKind) -> usize {
        self.pages.get_values(kind).iter().rposition(|state| state.is_used).map_or(0, |page| page + 1)
    }

    pub fn get_identity(&self, page: PageId) -> Option<PageIdentity> {
        self.pages[page].identity
    }

    pub fn find_page(&self, hash: &PageHash) -> Option<PageId> {
        self.pages_by_hash.get(hash).copied()
    }

    /// Returns the sealed page with this hash, if this node's memory holds it.
    pub fn find_present_page(&self, hash: &PageHash) -> Option<PageId> {
        self.find_page(hash).filter(|&page| self.pages[page].is_present)
    }

    /// Returns whether `page` is sealed, and this node's memory does not hold it.
    pub fn lacks_sealed_page(&self, page: PageId) -> bool {
        let state = &self.pages[page];
        state.identity.is_some() && !state.is_present
    }

    /// Must precede every write to the memory of `page`.
    pub fn begin_write(&mut self, page: PageId) {
        let state = &mut self.pages[page];
        self.used_count += usize::from(!state.is_used && PageKind::from_page(page) == PageKind::Kv);
        (state.is_present, state.is_used) = (false, true);
        self.tails.remove(&page);
    }

    /// Must precede the computation of `segments`.
    pub fn begin_segments(&mut self, segments: &[PlannedSegment]) {
        for segment in segments {
            segment.list_written_pages().for_each(|page| self.begin_write(page));
            let tail = segment.tail.as_ref().filter(|tail| !tail.missing_nodes.contains(self.node));
            self.tails.extend(tail.map(|tail| (tail.page, tail.clone())));
        }
    }

    /// Records that every local state group of `page` has arrived.
    pub fn record_transfer(&mut self, page: PageId) {
        let state = &mut self.pages[page];
        state.is_present = state.identity.is_some();
    }

    pub fn apply_operation(&mut self, operation: PageOperation, memory: &mut impl PageMemory, now_ns: u64) {
        match operation {
            PageOperation::Seal { page, identity, missing_nodes } => {
                let state = &mut self.pages[page];
                (state.identity, state.is_present) = (Some(identity), !missing_nodes.contains(self.node));
                self.pages_by_hash.insert(identity.hash, page);
                self.tails.remove(&page);
            }
            PageOperation::Evict { page, parent } => {
                let state = &mut self.pages[page];
                if let Some(identity) = state.identity.take() {
                    self.pages_by_hash.remove(&identity.hash);
                }
                state.is_present = false;
                let last_use_ns = state.last_use_ns;
                if let Some(parent) = parent.map(|parent| &mut self.pages[parent]) {
                    parent.last_use_ns = parent.last_use_ns.max(last_use_ns);
                }
                self.retention.remove_page(page, parent);
            }
            PageOperation::Retain { request_tag, page, parent } => {
                self.pages[page].last_use_ns = now_ns as i64;
                self.retention.retain_page(request_tag, page, parent);
            }
            PageOperation::RetainInMemory { request_tag, page } => {
                self.apply_operation(PageOperation::Retain { request_tag, page, parent: None }, memory, now_ns);
            }
            PageOperation::Release { request_tag } => drop(self.retention.remove_request(request_tag)),
            PageOperation::Copy { source, target } => {
                self.begin_write(target);
                memory.copy_page(source, target);
            }
            PageOperation::Erase { page, first_token, nodes } => {
                if nodes.contains(self.node) && self.pages.get(page).is_some_and(|state| state.is_used) {
                    let tail = self.tails.remove(&page).filter(|tail| tail.token_ids.len() <= first_token);
                    self.begin_write(page);
                    memory.erase_page(page, first_token);
                    self.tails.extend(tail.map(|tail| (page, tail)));
                }
            }
        }
    }

    /// Releases the requests, and evicts and overwrites each sealed page that no other request contains.
    pub fn erase_requests(&mut self, request_tags: &[RequestTag], memory: &mut impl PageMemory) {
        request_tags.iter().for_each(|&request_tag| drop(self.retention.remove_request(request_tag)));
        let sealed_pages = Vec::from_iter(self.pages_by_hash.values().copied());
        let mut retained_pages = HashSet::new();
        for &page in sealed_pages.iter().filter(|&&page| self.retention.list_requests(page).next().is_some()) {
            let mut next_page = Some(page);
            while let Some(page) = next_page.filter(|&page| retained_pages.insert(page)) {
                next_page = self.get_identity(page).and_then(|identity| self.find_page(&identity.parent_hash?));
            }
        }
        for page in sealed_pages.into_iter().filter(|page| !retained_pages.contains(page)) {
            self.apply_operation(PageOperation::Evict { page, parent: None }, memory, 0);
            self.erase_page(page, memory);
        }
    }

    /// Overwrites the free pages and the tails, whose requests the table does not know.
    pub fn erase_unsealed_pages(&mut self, memory: &mut impl PageMemory) {
        for page in self.pages.list_pages() {
            if !self.pages[page].is_present {
                self.erase_page(page, memory);
            }
        }
    }

    fn erase_page(&mut self, page: PageId, memory: &mut impl PageMemory) {
        let nodes = NodeSet::from_iter([self.node]);
        self.apply_operation(PageOperation::Erase { page, first_token: 0, nodes }, memory, 0);
    }

    pub fn list_sealed_pages(&self, now_ns: u64) -> Vec<ReportedPage> {
        let describe_page = |page| {
            let state = &self.pages[page];
            Some(ReportedPage {
                page,
                identity: state.identity?,
                is_present: state.is_present,
                request_tags: self.retention.list_requests(page).collect(),
                idle_ns: (now_ns as i64 - state.last_use_ns) as u64,
            })
        };
        self.pages.list_pages().filter_map(describe_page).collect()
    }

    pub fn list_tails(&self) -> Vec<PageTail> {
        self.tails.values().cloned().collect()
    }

    /// Replaces the sealed pages by those of a new epoch, and forgets the tails.
    pub fn restore_pages(&mut self, recovered_pages: &[RecoveredPage], now_ns: u64) {
        let previous_pages = self.pages.clone();
        for page in self.pages.list_pages() {
            self.pages[page] = PageState { is_used: self.pages[page].is_used, ..PageState::default() };
        }
        (self.retention, self.tails) = Default::default();
        self.pages_by_hash = recovered_pages.iter().map(|page| (page.identity.hash, page.page)).collect();
        for &RecoveredPage { page, identity, ref request_tags, idle_ns, .. } in recovered_pages {
            let previous = previous_pages[page];
            self.pages[page] = PageState {
                identity: Some(identity),
                is_present: previous.is_present
                    && previous.identity.is_some_and(|previous| previous.hash == identity.hash),
                is_used: previous.is_used,
                last_use_ns: now_ns as i64 - idle_ns as i64,
            };
            request_tags.iter().for_each(|&request_tag| self.retention.retain_page(request_tag, page, None));
        }
    }
}
