//! The leader's page allocator and prefix cache.

use std::collections::{BTreeSet, HashMap};

use caldera_kernels::PAGE_TOKEN_COUNT;

use crate::api::{CacheScope, RequestTag};
use crate::plan::{PageHash, PageTransfer, RankMask};

/// Returns the parent hash of the first page of every sequence in `cache_scope`.
pub fn compute_root_hash(cache_scope: &CacheScope) -> PageHash {
    truncate_hash(blake3::hash(cache_scope))
}

pub fn compute_page_hash(parent: &PageHash, token_ids: &[u32]) -> PageHash {
    truncate_hash(blake3::Hasher::new().update(parent).update(bytemuck::cast_slice(token_ids)).finalize())
}

fn truncate_hash(hash: blake3::Hash) -> PageHash {
    *hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
}

#[derive(Default)]
struct Page {
    reference_count: u32,
    /// Set while the page is in the prefix cache, where it is immutable.
    hash: Option<PageHash>,
    /// The parent hash and the tokens, for partial matches. Unknown for a page of an earlier epoch until it is used.
    lineage: Option<(PageHash, Vec<u32>)>,
    missing_ranks: RankMask,
    release_order: u64,
    /// Of the last request that released the page.
    request_tag: RequestTag,
}

/// A page is free, referenced by running sequences, or evictable (cached and unreferenced).
pub struct PagePool {
    pages: Vec<Page>,
    /// Ordered, so that a prompt gets consecutive pages and memory is committed from the start of the cache.
    free_pages: BTreeSet<u32>,
    evictable_pages: BTreeSet<(u64, u32)>,
    /// The evictable pages again, by their tags.
    tagged_pages: BTreeSet<(RequestTag, u32)>,
    /// Pages that may have gained stale token slots since `take_dirty_pages`.
    dirty_pages: BTreeSet<u32>,
    pages_by_hash: HashMap<PageHash, u32>,
    children_by_hash: HashMap<PageHash, Vec<u32>>,
    release_count: u64,
}

impl PagePool {
    /// `recovered_pages` survive from earlier epochs, least recently used first. Any page before `unused_start` may hold
    /// stale KV.
    pub fn new(page_count: usize, unused_start: usize, recovered_pages: &[PageTransfer]) -> Self {
        let mut pool = Self {
            pages: (0..page_count).map(|_| Page::default()).collect(),
            free_pages: (0..page_count as u32).collect(),
            evictable_pages: BTreeSet::new(),
            tagged_pages: BTreeSet::new(),
            dirty_pages: (0..unused_start as u32).collect(),
            pages_by_hash: HashMap::new(),
            children_by_hash: HashMap::new(),
            release_count: 0,
        };
        for &PageTransfer { page, hash, request_tag, missing_ranks } in recovered_pages {
            if !pool.pages_by_hash.contains_key(&hash) && pool.free_pages.remove(&page) {
                pool.pages_by_hash.insert(hash, page);
                pool.pages[page as usize] =
                    Page { reference_count: 1, hash: Some(hash), missing_ranks, ..Page::default() };
                pool.release_page(page, request_tag);
            }
        }
        pool
    }

    pub fn get_page_count(&self) -> usize {
        self.pages.len()
    }

    pub fn get_evictable_count(&self) -> usize {
        self.evictable_pages.len()
    }

    /// Returns how many times `allocate_page` can succeed.
    pub fn get_available_count(&self) -> usize {
        self.free_pages.len() + self.evictable_pages.len()
    }

    /// Panics if no page is available, which admission prevents.
    pub fn allocate_page(&mut self) -> u32 {
        if self.free_pages.is_empty() {
            let &(_, page) = self.evictable_pages.first().expect("admission reserves every page");
            self.evict_page(page);
        }
        let page = self.free_pages.pop_first().expect("a page is free");
        self.pages[page as usize].reference_count = 1;
        self.dirty_pages.insert(page);
        page
    }

    pub fn find_page(&self, hash: &PageHash) -> Option<u32> {
        self.pages_by_hash.get(hash).copied()
    }

    pub fn is_referenced(&self, page: u32) -> bool {
        self.pages[page as usize].reference_count > 0
    }

    pub fn acquire_page(&mut self, page: u32) {
        let state = &mut self.pages[page as usize];
        if state.reference_count == 0 {
            self.evictable_pages.remove(&(state.release_order, page));
            self.tagged_pages.remove(&(state.request_tag, page));
        }
        state.reference_count += 1;
    }

    pub fn release_page(&mut self, page: u32, request_tag: RequestTag) {
        let state = &mut self.pages[page as usize];
        state.reference_count -= 1;
        if state.reference_count > 0 {
            return;
        }
        if state.hash.is_some() {
            self.release_count += 1;
            (state.release_order, state.request_tag) = (self.release_count, request_tag);
            self.evictable_pages.insert((state.release_order, page));
            self.tagged_pages.insert((request_tag, page));
        } else {
            self.free_pages.insert(page);
            self.dirty_pages.insert(page);
        }
    }

    /// Records that `page` holds `token_ids` after `parent`. No other page may be cached under `hash`.
    pub fn cache_page(&mut self, page: u32, hash: PageHash, parent: PageHash, token_ids: &[u32]) {
        let state = &mut self.pages[page as usize];
        state.hash = Some(hash);
        self.pages_by_hash.insert(hash, page);
        if state.lineage.is_none() {
            state.lineage = Some((parent, token_ids.to_vec()));
            self.children_by_hash.entry(parent).or_default().push(page);
        }
    }

    /// Returns each cached page after `parent` with the number of its leading tokens that equal `token_ids`.
    pub fn list_partial_matches(&self, parent: &PageHash, token_ids: &[u32]) -> impl Iterator<Item = (u32, usize)> {
        self.children_by_hash.get(parent).into_iter().flatten().map(move |&page| {
            let cached_token_ids = self.pages[page as usize].lineage.iter().flat_map(|(_, token_ids)| token_ids);
            (page, cached_token_ids.zip(token_ids).take_while(|(cached, token_id)| cached == token_id).count())
        })
    }

    /// Returns each cached page after `parent` whose tokens are a prefix or an extension of `token_ids`.
    pub fn list_overlapping_pages(&self, parent: &PageHash, token_ids: &[u32]) -> impl Iterator<Item = u32> {
        self.list_partial_matches(parent, token_ids).filter_map(move |(page, match_length)| {
            let (_, cached_token_ids) = self.pages[page as usize].lineage.as_ref()?;
            (match_length == cached_token_ids.len().min(token_ids.len())).then_some(page)
        })
    }

    /// Returns the distinct tags of the evictable pages.
    pub fn list_request_tags(&self) -> Vec<RequestTag> {
        let mut request_tags: Vec<_> = self.tagged_pages.iter().map(|&(request_tag, _)| request_tag).collect();
        request_tags.dedup();
        request_tags
    }

    /// Returns the evictable pages with `request_tag`.
    pub fn list_tagged_pages(&self, request_tag: RequestTag) -> Vec<u32> {
        self.tagged_pages.range((request_tag, 0)..=(request_tag, u32::MAX)).map(|&(_, page)| page).collect()
    }

    pub fn get_missing_ranks(&self, page: u32) -> RankMask {
        self.pages[page as usize].missing_ranks
    }

    pub fn is_on_all_ranks(&self, page: u32) -> bool {
        self.get_missing_ranks(page) == 0
    }

    pub fn take_dirty_pages(&mut self) -> BTreeSet<u32> {
        std::mem::take(&mut self.dirty_pages)
    }

    /// Returns the leading tokens of `page` that a request can read, unless a running sequence is still filling it.
    pub fn count_kept_tokens(&self, page: u32) -> usize {
        match &self.pages[page as usize] {
            Page { lineage: Some((_, token_ids)), .. } => token_ids.len(),
            Page { hash: None, reference_count: 0, .. } => 0,
            _ => PAGE_TOKEN_COUNT,
        }
    }

    /// Returns the transfer that `page` needs, if any, and regards it as done.
    pub fn take_transfer(&mut self, page: u32) -> Option<PageTransfer> {
        let state = &mut self.pages[page as usize];
        let missing_ranks = std::mem::take(&mut state.missing_ranks);
        let request_tag = state.request_tag;
        state.hash.filter(|_| missing_ranks != 0).map(|hash| PageTransfer { page, hash, request_tag, missing_ranks })
    }

    /// Frees an unreferenced cached page.
    pub fn evict_page(&mut self, page: u32) {
        let state = std::mem::take(&mut self.pages[page as usize]);
        assert!(self.evictable_pages.remove(&(state.release_order, page)), "page {page} is not evictable");
        self.tagged_pages.remove(&(state.request_tag, page));
        self.pages_by_hash.remove(&state.hash.expect("an evictable page is cached"));
        if let Some((parent, _)) = state.lineage
            && let Some(siblings) = self.children_by_hash.get_mut(&parent)
        {
            siblings.retain(|&sibling| sibling != page);
            if siblings.is_empty() {
                self.children_by_hash.remove(&parent);
            }
        }
        self.free_pages.insert(page);
    }
}
