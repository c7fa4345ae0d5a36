//! The pages of one sequence, and the hashes that address them.

use std::ops::Range;

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::NodeSet;

use super::page_keys::PageKeys;
use super::page_pool::PagePool;
use super::snapshots::SequenceState;
use crate::api::{CacheScope, Generation};
use crate::protocol::{OwnerId, PageHash, PageId, PageIdentity, PageTail, RequestTag};

/// Returns the prefix hash of the first page of every sequence in `cache_scope`.
pub fn compute_root_hash(cache_scope: &CacheScope) -> PageHash {
    truncate_hash(blake3::hash(cache_scope))
}

pub fn compute_page_hash(prefix_hash: &PageHash, token_ids: &[u32]) -> PageHash {
    truncate_hash(blake3::Hasher::new().update(prefix_hash).update(bytemuck::cast_slice(token_ids)).finalize())
}

/// Returns the hash of a partial page. It includes `owner`, since sharing an equal one would reveal another owner's text.
pub fn compute_tail_hash(prefix_hash: &PageHash, owner: &OwnerId, token_ids: &[u32]) -> PageHash {
    truncate_hash(blake3::keyed_hash(owner, &compute_page_hash(prefix_hash, token_ids)))
}

fn truncate_hash(hash: blake3::Hash) -> PageHash {
    *hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
}

fn get_page_positions(page_index: usize) -> Range<usize> {
    page_index * PAGE_TOKEN_COUNT..(page_index + 1) * PAGE_TOKEN_COUNT
}

/// The pages that are full of computed tokens are cached and shared. The later ones belong to this sequence alone.
pub struct BlockTable {
    pub request_tag: RequestTag,
    pub owner: OwnerId,
    keys: PageKeys,
    /// Entry `i` is the prefix hash of page `i`, and entry `i + 1` is its hash.
    hash_chain: Vec<PageHash>,
    /// The pages that the cache may supply. The last token is left out, since its row yields the logits.
    matchable_page_count: usize,
    pub pages: Vec<PageId>,
    /// Leading tokens whose KV is in `pages`.
    pub computed_count: usize,
    /// The token slots after them hold rows that later steps complete.
    pub has_held_rows: bool,
    /// Those of the computed tokens that the cache supplied.
    matched_count: usize,
    /// `pages` can grow to this length.
    pub reserved_page_count: usize,
    /// Includes every node that lacks one of `list_read_pages`.
    pub missing_nodes: NodeSet,
    /// `Some` if the model has recurrent state. Such a sequence has no partial matches and no tails.
    pub state: Option<SequenceState>,
}

impl BlockTable {
    pub fn new(generation: &Generation, token_ids: &[u32], has_state: bool) -> Self {
        let mut table = Self {
            request_tag: generation.request_tag,
            owner: generation.owner,
            keys: PageKeys(generation.attachments.clone()),
            hash_chain: vec![compute_root_hash(&generation.cache_scope)],
            matchable_page_count: 0,
            pages: Vec::new(),
            computed_count: 0,
            has_held_rows: false,
            matched_count: 0,
            reserved_page_count: 0,
            missing_nodes: NodeSet::EMPTY,
            state: None,
        };
        table.extend_hash_chain(token_ids);
        table.state = has_state.then(|| SequenceState::new(table.matchable_page_count));
        table
    }

    fn extend_hash_chain(&mut self, token_ids: &[u32]) {
        for index in self.hash_chain.len() - 1..token_ids.len() / PAGE_TOKEN_COUNT {
            self.hash_chain.push(self.keys.hash_page(&self.hash_chain[index], token_ids, get_page_positions(index)));
        }
        self.matchable_page_count = (token_ids.len() - 1) / PAGE_TOKEN_COUNT;
    }

    /// Returns the pages of both kinds that the next rows read.
    pub fn list_read_pages(&self) -> impl Iterator<Item = PageId> {
        self.pages.iter().copied().chain(self.list_source_pages())
    }

    pub fn get_sealed_count(&self) -> usize {
        self.computed_count / PAGE_TOKEN_COUNT
    }

    /// Returns the hash of the page that prefill fills next, if the known tokens fill it.
    pub fn get_next_page_hash(&self) -> Option<&PageHash> {
        self.hash_chain.get(self.get_sealed_count() + 1)
    }

    pub fn list_matchable_hashes(&self) -> &[PageHash] {
        &self.hash_chain[1..=self.matchable_page_count]
    }

    /// Returns the number of leading matchable pages that are cached and satisfy `is_counted`, which must hold for the
    /// ancestors of any page for which it holds.
    pub fn count_cached_pages(&self, pool: &PagePool, is_counted: impl Fn(PageId) -> bool) -> usize {
        self.list_matchable_hashes().partition_point(|hash| pool.find_page(hash).is_some_and(&is_counted))
    }

    /// Returns the number of leading pages that `share_cached_pages` would skip.
    pub fn count_shareable_pages(&self, pool: &PagePool) -> usize {
        self.count_skippable_pages(self.count_cached_pages(pool, |_| true), |hash| pool.find_page(hash).is_some())
    }

    /// Returns `None` if the sequence has no sealed page, or no computed token after the last one.
    pub fn describe_tail(&self, token_ids: &[u32]) -> Option<PageTail> {
        let page_index = self.get_sealed_count();
        let token_ids = self.keys.list_keys(token_ids, page_index * PAGE_TOKEN_COUNT..self.computed_count);
        (page_index > 0 && !token_ids.is_empty() && self.state.is_none()).then(|| PageTail {
            owner: self.owner,
            page: self.pages[page_index],
            parent_hash: self.hash_chain[page_index],
            request_tag: self.request_tag,
            token_ids: token_ids.into_owned(),
            missing_nodes: NodeSet::EMPTY,
        })
    }

    /// Makes the request retain every cached page that it contains.
    pub fn retain_cached_pages(&self, pool: &mut PagePool) {
        let cached_count = self.hash_chain[1..].partition_point(|hash| pool.find_page(hash).is_some());
        if let Some(page) = pool.find_page(&self.hash_chain[cached_count]) {
            pool.retain_page(self.request_tag, page);
        }
    }

    /// Skips the whole pages that are cached.
    pub fn share_cached_pages(&mut self, pool: &mut PagePool, token_ids: &[u32]) {
        let (sealed_count, page_count) = (self.get_sealed_count(), self.count_shareable_pages(pool));
        let cached_count = self.count_cached_pages(pool, |_| true);
        if cached_count > page_count {
            self.record_fork(cached_count);
        }
        for page_index in sealed_count..page_count {
            let page = pool.find_page(&self.hash_chain[page_index + 1]).expect("the page is cached");
            self.share_page(pool, page_index, page, token_ids);
            self.skip_tokens(get_page_positions(page_index).end - self.computed_count);
        }
        if self.get_sealed_count() > sealed_count {
            pool.retain_page(self.request_tag, self.pages[self.get_sealed_count() - 1]);
            self.commit_state(pool, sealed_count);
        }
    }

    /// Returns the cached page that best continues the computed tokens, and the length of the match, unless the sequence
    /// has begun a page of its own.
    pub fn find_partial_match(&self, pool: &PagePool, token_ids: &[u32]) -> Option<(PageId, usize)> {
        let start = self.computed_count;
        if start != self.pages.len() * PAGE_TOKEN_COUNT || self.state.is_some() {
            return None;
        }
        let keys = self.keys.list_keys(token_ids, start..(token_ids.len() - 1).min(start + PAGE_TOKEN_COUNT));
        let (page, length) = pool.find_partial_match(self.hash_chain[self.pages.len()], self.owner, &keys)?;
        Some((page, self.keys.count_identified_positions(start..start + length))).filter(|&(_, length)| length > 0)
    }

    pub fn skip_tokens(&mut self, token_count: usize) {
        self.computed_count += token_count;
        self.matched_count += token_count;
    }

    /// Makes the cached `page` this sequence's page at `page_index`.
    fn share_page(&mut self, pool: &mut PagePool, page_index: usize, page: PageId, token_ids: &[u32]) {
        pool.acquire_page(page);
        let keys = self.keys.list_keys(token_ids, get_page_positions(page_index));
        pool.record_content(page, self.hash_chain[page_index], &keys);
        self.missing_nodes = self.missing_nodes | pool.get_missing_nodes(page);
        match self.pages.get_mut(page_index) {
            Some(own_page) => pool.release_page(std::mem::replace(own_page, page), false),
            None => self.pages.push(page),
        }
    }

    fn cache_own_page(&self, pool: &mut PagePool, page_index: usize, hash: PageHash, keys: &[u32]) {
        let prefix_hash = self.hash_chain[page_index];
        let identity = PageIdentity { hash, parent_hash: (page_index > 0).then_some(prefix_hash), owner: self.owner };
        pool.cache_page(self.pages[page_index], identity, prefix_hash, keys);
    }

    /// Records that the first `computed_count` of `token_ids` have KV, and caches the pages that they fill.
    pub fn commit_tokens(&mut self, pool: &mut PagePool, token_ids: &[u32], computed_count: usize) {
        self.extend_hash_chain(token_ids);
        let sealed_count = self.get_sealed_count();
        for page_index in sealed_count..computed_count / PAGE_TOKEN_COUNT {
            let hash = self.hash_chain[page_index + 1];
            match pool.find_page(&hash) {
                None => {
                    let keys = self.keys.list_keys(token_ids, get_page_positions(page_index));
                    self.cache_own_page(pool, page_index, hash, &keys);
                }
                // Sharing the equal page lets attention read it once for both sequences.
                Some(page) => self.share_page(pool, page_index, page, token_ids),
            }
            pool.retain_page(self.request_tag, self.pages[page_index]);
        }
        (self.computed_count, self.has_held_rows) = (computed_count, false);
        self.commit_state(pool, sealed_count);
    }

    /// Records that the first `page_count` pages have KV, some of it from disk.
    pub fn commit_loaded_pages(&mut self, pool: &mut PagePool, token_ids: &[u32], page_count: usize) {
        let loaded_token_count = (page_count * PAGE_TOKEN_COUNT).saturating_sub(self.computed_count);
        self.matched_count += loaded_token_count;
        self.commit_tokens(pool, token_ids, self.computed_count + loaded_token_count);
    }

    /// A load may have written to these pages, and to the slots after the last computed token.
    pub fn free_uncomputed_pages(&mut self, pool: &mut PagePool) {
        pool.dirty_pages.extend(self.pages.get(self.get_sealed_count()));
        let page_count = self.computed_count.div_ceil(PAGE_TOKEN_COUNT);
        self.pages.drain(page_count..).for_each(|page| pool.release_page(page, false));
        self.state.iter_mut().for_each(|state| state.free_target(pool));
    }

    /// Leaves the computed tokens in the prefix cache, and returns to the state of a waiting sequence.
    pub fn release_pages(&mut self, pool: &mut PagePool, token_ids: &[u32]) {
        let page_index = self.get_sealed_count();
        let tail = &self.keys.list_keys(token_ids, page_index * PAGE_TOKEN_COUNT..self.computed_count);
        if !tail.is_empty() && self.state.is_none() {
            let hash = compute_tail_hash(&self.hash_chain[page_index], &self.owner, tail);
            match pool.find_page(&hash) {
                None => self.cache_own_page(pool, page_index, hash, tail),
                Some(page) => {
                    pool.acquire_page(page);
                    pool.release_page(std::mem::replace(&mut self.pages[page_index], page), false);
                }
            }
            pool.retain_page(self.request_tag, self.pages[page_index]);
        }
        let is_reused = 2 * self.matched_count > self.computed_count;
        self.release_state(pool, is_reused);
        self.pages.drain(..).for_each(|page| pool.release_page(page, is_reused));
        (self.computed_count, self.matched_count, self.reserved_page_count, self.missing_nodes) = Default::default();
        self.has_held_rows = false;
    }
}
