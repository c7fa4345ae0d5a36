//! The page allocator and the prefix cache.
//!
//! The cached pages form a forest in which a page's parent holds the preceding tokens. Only leaves are evicted, and a
//! sequence references a whole path from a root. So the cached pages of any token list are a prefix of it, and so are the
//! referenced ones. Every cached page is retained by a saved request, has a child, or is referenced.
//!
//! A snapshot does not count as a child. It leaves the cache with its parent, or earlier.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::{MAX_RANK_COUNT, NodeSet};

use super::block_table::compute_tail_hash;
use super::eviction::{EvictionQueue, PageUse};
use super::retention::{RetentionIndex, find_exclusive_pages};
use super::snapshots::compute_snapshot_hash;
use crate::protocol::{
    OwnerId, PageHash, PageId, PageIdentity, PageKind, PageOperation, PageTail, PageVec, RecoveredPage, RequestTag,
};

/// The hash of the preceding tokens with the owner who computed a page, and the tokens of that page.
type PageContent = ((PageHash, OwnerId), Arc<[u32]>);

/// A page in the prefix cache. It is immutable.
struct CacheEntry {
    identity: PageIdentity,
    parent: Option<PageId>,
    child_count: u32,
    /// It is a snapshot that is not durable.
    is_transient: bool,
    /// `None` for a snapshot, and for a page of an earlier epoch until it is used.
    content: Option<PageContent>,
    page_use: PageUse,
}

impl CacheEntry {
    fn get_token_count(&self) -> usize {
        self.content.as_ref().map_or(PAGE_TOKEN_COUNT, |(_, token_ids)| token_ids.len())
    }

    /// The ranks' tables have only full pages, and the tails of running sequences.
    fn is_sealed(&self) -> bool {
        self.get_token_count() == PAGE_TOKEN_COUNT
    }
}

#[derive(Default)]
struct Page {
    reference_count: u32,
    entry: Option<CacheEntry>,
    /// The members that lack this page.
    missing_nodes: NodeSet,
}

/// The pages of one kind that can be allocated.
#[derive(Default)]
struct Arena {
    /// Ordered, so that a prompt gets consecutive pages and memory is committed from the start of the cache.
    free_pages: BTreeSet<PageId>,
    idle_count: usize,
    eviction_queue: EvictionQueue,
}

/// A page is free, referenced by running sequences, or idle (cached and unreferenced).
pub struct PagePool {
    pages: PageVec<Page>,
    /// Indexed by `PageKind`.
    arenas: [Arena; 2],
    /// The pages that some member lacks, and their number for each node.
    incomplete_pages: BTreeSet<PageId>,
    missing_counts: [usize; MAX_RANK_COUNT],
    pages_by_hash: HashMap<PageHash, PageId>,
    /// Ordered, so that the longest partial match is a neighbour of the searched tokens.
    pages_by_content: BTreeMap<PageContent, PageId>,
    retention: RetentionIndex,
    /// Pages that may have gained stale token slots since the last erasure of a request.
    pub dirty_pages: BTreeSet<PageId>,
    /// For the next plan.
    pub operations: Vec<PageOperation>,
    pub now_ns: i64,
}

impl PagePool {
    pub fn new(page_counts: [usize; 2], recovered_pages: &[RecoveredPage], now_ns: i64) -> Self {
        let mut pool = Self {
            pages: PageVec::with_counts(page_counts),
            arenas: PageKind::ALL.map(|kind| Arena {
                free_pages: kind.list_pages(page_counts[kind as usize]).collect(),
                ..Arena::default()
            }),
            incomplete_pages: BTreeSet::new(),
            missing_counts: [0; _],
            pages_by_hash: HashMap::new(),
            pages_by_content: BTreeMap::new(),
            retention: RetentionIndex::default(),
            dirty_pages: BTreeSet::new(),
            operations: Vec::new(),
            now_ns,
        };
        for RecoveredPage { page, identity, missing_nodes, request_tags, idle_ns } in recovered_pages {
            pool.get_arena(*page).free_pages.remove(page);
            pool.get_arena(*page).idle_count += 1;
            pool.insert_entry(*page, *identity, None);
            pool.set_missing_nodes(*page, *missing_nodes);
            pool.update_page(*page, |_, entry| entry.page_use.last_use_ns -= *idle_ns as i64);
            request_tags.iter().for_each(|&request_tag| pool.retention.retain_page(request_tag, *page, None));
        }
        pool
    }

    /// Caches a tail of an earlier epoch, whose parent is cached.
    pub fn restore_tail(&mut self, tail: &PageTail) {
        let PageTail { page, parent_hash, request_tag, owner, token_ids, missing_nodes } = tail;
        let (hash, owner) = (compute_tail_hash(parent_hash, owner, token_ids), *owner);
        self.get_arena(*page).free_pages.remove(page);
        self.pages[*page].reference_count = 1;
        self.set_missing_nodes(*page, *missing_nodes);
        self.cache_page(*page, PageIdentity { hash, parent_hash: Some(*parent_hash), owner }, *parent_hash, token_ids);
        self.retain_page(*request_tag, *page);
        self.release_page(*page, false);
    }

    fn get_arena(&mut self, page: PageId) -> &mut Arena {
        &mut self.arenas[PageKind::from_page(page) as usize]
    }

    /// This count and the next two are those of KV pages.
    pub fn get_page_count(&self) -> usize {
        self.pages.get_values(PageKind::Kv).len()
    }

    pub fn get_idle_count(&self) -> usize {
        self.arenas[PageKind::Kv as usize].idle_count
    }

    /// Returns how many times `allocate_page` can succeed.
    pub fn get_available_count(&self) -> usize {
        self.arenas[PageKind::Kv as usize].free_pages.len() + self.get_idle_count()
    }

    pub fn get_state_page_count(&self) -> usize {
        self.pages.get_values(PageKind::State).len()
    }

    /// Panics unless `page` is cached.
    pub fn get_hash(&self, page: PageId) -> PageHash {
        self.get_entry(page).identity.hash
    }

    pub fn find_page(&self, hash: &PageHash) -> Option<PageId> {
        self.pages_by_hash.get(hash).copied()
    }

    pub fn is_referenced(&self, page: PageId) -> bool {
        self.pages[page].reference_count > 0
    }

    /// `page` may be beyond the pool, since other ranks can have more memory.
    fn find_entry(&self, page: PageId) -> Option<&CacheEntry> {
        self.pages.get(page)?.entry.as_ref()
    }

    fn get_entry(&self, page: PageId) -> &CacheEntry {
        self.find_entry(page).expect("the page is cached")
    }

    pub fn is_sealed(&self, page: PageId) -> bool {
        self.find_entry(page).is_some_and(CacheEntry::is_sealed)
    }

    pub fn get_missing_nodes(&self, page: PageId) -> NodeSet {
        self.pages.get(page).map_or(NodeSet::EMPTY, |page| page.missing_nodes)
    }

    pub fn set_missing_nodes(&mut self, page: PageId, missing_nodes: NodeSet) {
        let previous_nodes = std::mem::replace(&mut self.pages[page].missing_nodes, missing_nodes);
        previous_nodes.iter().for_each(|node| self.missing_counts[node] -= 1);
        missing_nodes.iter().for_each(|node| self.missing_counts[node] += 1);
        match missing_nodes.is_empty() {
            true => self.incomplete_pages.remove(&page),
            false => self.incomplete_pages.insert(page),
        };
    }

    /// Returns the nodes that lack any page.
    pub fn get_incomplete_nodes(&self) -> NodeSet {
        (0..MAX_RANK_COUNT).filter(|&node| self.missing_counts[node] > 0).collect()
    }

    pub fn list_incomplete_pages(&self) -> impl ExactSizeIterator<Item = PageId> {
        self.incomplete_pages.iter().copied()
    }

    /// Returns the leading token slots of `page` that the cache serves.
    pub fn count_cached_tokens(&self, page: PageId) -> usize {
        self.find_entry(page).map_or(0, CacheEntry::get_token_count)
    }

    /// Changes the reference count or the entry of a cached page, and keeps the eviction queue in step.
    fn update_page(&mut self, page: PageId, update: impl FnOnce(&mut u32, &mut CacheEntry)) {
        let Page { reference_count, entry, .. } = &mut self.pages[page];
        let entry = entry.as_mut().expect("the page is cached");
        let arena = &mut self.arenas[PageKind::from_page(page) as usize];
        let was_idle = *reference_count == 0;
        if was_idle && entry.child_count == 0 {
            arena.eviction_queue.set_evictable(&entry.identity.owner, page, entry.page_use, false);
        }
        update(reference_count, entry);
        let is_idle = *reference_count == 0;
        if is_idle && entry.child_count == 0 {
            arena.eviction_queue.set_evictable(&entry.identity.owner, page, entry.page_use, true);
        }
        arena.idle_count = arena.idle_count + usize::from(is_idle) - usize::from(was_idle);
    }

    /// Panics if no page is available, which the reservations prevent.
    pub fn allocate_page(&mut self, kind: PageKind, owner: &OwnerId) -> PageId {
        let arena = &self.arenas[kind as usize];
        if arena.free_pages.is_empty() {
            self.evict_page(arena.eviction_queue.find_victim(Some(owner)).expect("every allocated page is reserved"));
        }
        let page = self.arenas[kind as usize].free_pages.pop_first().expect("a page is free");
        self.pages[page].reference_count = 1;
        self.dirty_pages.insert(page);
        page
    }

    pub fn acquire_page(&mut self, page: PageId) {
        self.update_page(page, |reference_count, _| *reference_count += 1);
    }

    /// `is_reused` says that the sequence found most of its prompt in the cache.
    pub fn release_page(&mut self, page: PageId, is_reused: bool) {
        if self.find_entry(page).is_none() {
            return self.free_page(page);
        }
        let last_use_ns = self.now_ns;
        self.update_page(page, |reference_count, entry| {
            *reference_count -= 1;
            entry.page_use = PageUse { last_use_ns, is_reused: is_reused || entry.page_use.is_reused };
        });
        if self.get_entry(page).is_transient && !self.is_referenced(page) {
            self.evict_page(page);
        }
    }

    fn free_page(&mut self, page: PageId) {
        self.set_missing_nodes(page, NodeSet::EMPTY);
        self.pages[page] = Page::default();
        self.get_arena(page).free_pages.insert(page);
        self.dirty_pages.insert(page);
    }

    fn insert_entry(&mut self, page: PageId, identity: PageIdentity, content: Option<PageContent>) {
        let parent = identity
            .parent_hash
            .filter(|_| PageKind::from_page(page) == PageKind::Kv)
            .map(|hash| self.pages_by_hash[&hash]);
        if let Some(parent) = parent {
            self.update_page(parent, |_, entry| entry.child_count += 1);
        }
        self.pages_by_hash.insert(identity.hash, page);
        self.pages_by_content.extend(content.clone().map(|content| (content, page)));
        self.get_arena(page).eviction_queue.add_cached_page(&identity.owner);
        let page_use = PageUse { last_use_ns: self.now_ns, is_reused: false };
        self.pages[page].entry =
            Some(CacheEntry { identity, parent, child_count: 0, is_transient: false, content, page_use });
    }

    /// Records that the referenced `page` holds `token_ids` after `prefix_hash`. No cached page may have its hash.
    pub fn cache_page(&mut self, page: PageId, identity: PageIdentity, prefix_hash: PageHash, token_ids: &[u32]) {
        self.insert_entry(page, identity, Some(((prefix_hash, identity.owner), token_ids.into())));
        if self.get_entry(page).is_sealed() {
            self.operations.push(PageOperation::Seal { page, identity, missing_nodes: self.get_missing_nodes(page) });
        }
    }

    /// Like `cache_page`. `retain_snapshot` must follow.
    pub fn cache_snapshot(&mut self, page: PageId, identity: PageIdentity) {
        self.insert_entry(page, identity, None);
        self.update_page(page, |_, entry| entry.is_transient = true);
        self.operations.push(PageOperation::Seal { page, identity, missing_nodes: self.get_missing_nodes(page) });
    }

    /// Like `retain_page`. The request must retain the snapshot's parent too. A snapshot that is durable stays so.
    pub fn retain_snapshot(&mut self, request_tag: RequestTag, page: PageId, is_durable: bool) {
        let was_transient = self.get_entry(page).is_transient;
        if was_transient && is_durable || !self.retention.contains_entry(request_tag, page) {
            let is_transient = was_transient && !is_durable;
            self.update_page(page, |_, entry| entry.is_transient = is_transient);
            self.retention.retain_page(request_tag, page, None);
            self.operations.push(match is_transient {
                true => PageOperation::RetainInMemory { request_tag, page },
                false => PageOperation::Retain { request_tag, page, parent: None },
            });
        }
    }

    /// Makes a page of an earlier epoch available for partial matches.
    pub fn record_content(&mut self, page: PageId, prefix_hash: PageHash, token_ids: &[u32]) {
        if self.get_entry(page).content.is_none() {
            let content: PageContent = ((prefix_hash, self.get_entry(page).identity.owner), token_ids.into());
            self.pages_by_content.insert(content.clone(), page);
            self.update_page(page, |_, entry| entry.content = Some(content));
        }
    }

    /// Returns the page after `prefix_hash` that has the most leading tokens in common with `token_ids`, and their count.
    ///
    /// Only the pages of `owner` count. In a shared cache scope, the count would reveal another owner's text token by token.
    pub fn find_partial_match(
        &self,
        prefix_hash: PageHash,
        owner: OwnerId,
        token_ids: &[u32],
    ) -> Option<(PageId, usize)> {
        let key: PageContent = ((prefix_hash, owner), token_ids[..token_ids.len().min(PAGE_TOKEN_COUNT)].into());
        let neighbours = [self.pages_by_content.range(..&key).next_back(), self.pages_by_content.range(&key..).next()];
        let siblings = neighbours.into_iter().flatten().filter(|((prefix, _), _)| *prefix == key.0);
        let matches = siblings.map(|((_, cached_token_ids), &page)| {
            (page, cached_token_ids.iter().zip(token_ids).take_while(|(cached, token_id)| cached == token_id).count())
        });
        matches.filter(|&(_, length)| length > 0).max_by_key(|&(_, length)| length)
    }

    /// Keeps the cached `page` and its ancestors until the request is erased, or until they are evicted.
    pub fn retain_page(&mut self, request_tag: RequestTag, page: PageId) {
        let entry = self.get_entry(page);
        if !entry.is_sealed() {
            return self.retention.retain_page(request_tag, page, None);
        }
        let parent = entry.parent;
        if !self.retention.contains_entry(request_tag, page) {
            self.retention.retain_page(request_tag, page, parent);
            self.operations.push(PageOperation::Retain { request_tag, page, parent });
        }
    }

    /// Frees the pages that only this request has kept.
    pub fn release_request(&mut self, request_tag: RequestTag) {
        let pages = self.retention.remove_request(request_tag);
        if !pages.is_empty() {
            self.operations.push(PageOperation::Release { request_tag });
        }
        for page in pages {
            let mut next_page = Some(page);
            while let Some(page) = next_page.filter(|&page| self.is_unneeded(page)) {
                next_page = self.evict_page(page);
            }
        }
    }

    /// Returns the cached pages that no other request retains, directly or through a descendant.
    pub fn list_exclusive_pages(&self, request_tag: RequestTag) -> HashSet<PageId> {
        find_exclusive_pages(self.retention.list_pages(request_tag), |page| {
            let CacheEntry { parent, child_count, .. } = *self.get_entry(page);
            (parent, child_count, self.retention.list_requests(page).all(|other_tag| other_tag == request_tag))
        })
    }

    fn is_unneeded(&self, page: PageId) -> bool {
        self.find_entry(page).is_some_and(|entry| entry.child_count == 0)
            && !self.is_referenced(page)
            && self.retention.list_requests(page).next().is_none()
    }

    /// Frees an idle leaf, and returns its parent.
    fn evict_page(&mut self, page: PageId) -> Option<PageId> {
        if PageKind::from_page(page) == PageKind::Kv
            && let Some(snapshot) = self.find_page(&compute_snapshot_hash(&self.get_hash(page)))
        {
            self.evict_page(snapshot);
        }
        self.acquire_page(page);
        let entry = self.pages[page].entry.take().expect("the page is cached");
        self.free_page(page);
        self.get_arena(page).eviction_queue.remove_cached_page(&entry.identity.owner);
        self.pages_by_hash.remove(&entry.identity.hash);
        if let Some(content) = &entry.content {
            self.pages_by_content.remove(content);
        }
        // The requests of a partial page retain its parent already.
        self.retention.remove_page(page, entry.parent.filter(|_| entry.is_sealed()));
        if entry.is_sealed() {
            self.operations.push(PageOperation::Evict { page, parent: entry.parent });
        }
        if let Some(parent) = entry.parent {
            self.update_page(parent, |_, entry| entry.child_count -= 1);
        }
        entry.parent
    }

    /// Returns each sealed page with its hash, the nodes that lack it, and the requests that end in it.
    #[cfg(test)]
    pub fn list_sealed_pages(&self) -> Vec<(PageId, PageHash, NodeSet, Vec<RequestTag>)> {
        let describe_page = |page| {
            let entry = self.find_entry(page).filter(|entry| entry.is_sealed())?;
            Some((
                page,
                entry.identity.hash,
                self.get_missing_nodes(page),
                self.retention.list_requests(page).collect(),
            ))
        };
        self.pages.list_pages().filter_map(describe_page).collect()
    }
}
