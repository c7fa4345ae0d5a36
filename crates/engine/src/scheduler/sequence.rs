//! One generation in the scheduler: its tokens, its pages and its use of the prefix cache.

use std::ops::Range;

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_sampling::TokenCounts;

use super::page_pool::{PagePool, compute_page_hash, compute_root_hash};
use super::speculation::DraftPredictor;
use crate::api::{Generation, GenerationEvent};
use crate::plan::{PageHash, PageOperation};

/// Invariants: `computed_count < token_ids.len()`, and only pages after the last full computed page are written.
pub struct Sequence {
    pub generation: Generation,
    /// The prompt, then the generated tokens.
    pub token_ids: Vec<u32>,
    /// Leading tokens whose KV is in `pages`.
    pub computed_count: usize,
    pub pages: Vec<u32>,
    /// Admission guarantees that `pages` can grow to this length.
    pub reserved_page_count: usize,
    /// Entry `i` is the parent hash of page `i`, and entry `i + 1` is its hash.
    hash_chain: Vec<PageHash>,
    /// Leading pages that were offered to the prefix cache.
    sealed_page_count: usize,
    /// Prompt tokens that the prefix cache supplied.
    pub cached_token_count: usize,
    /// Set when a page is adopted that some rank lacks.
    pub needs_transfer: bool,
    pub has_started: bool,
    /// No step is planned while such a sequence is running.
    pub needs_permit: bool,
    pub token_counts: TokenCounts,
    pub draft_predictor: DraftPredictor,
    pub timing: SequenceTiming,
}

#[derive(Default)]
pub struct SequenceTiming {
    pub start_ns: u64,
    /// The tokens without KV at `start_ns`.
    pub initial_pending_count: usize,
    /// When the last `Progress` event was sent, and its cached token count.
    pub last_progress: Option<(u64, usize)>,
    pub last_token_ns: Option<u64>,
    pub mean_token_interval_ns: f64,
}

impl Sequence {
    pub fn new(generation: Generation, needs_permit: bool) -> Self {
        let mut sequence = Self {
            token_ids: [&generation.prompt[..], &generation.generated].concat(),
            hash_chain: vec![compute_root_hash(&generation.cache_scope)],
            generation,
            computed_count: 0,
            pages: Vec::new(),
            reserved_page_count: 0,
            sealed_page_count: 0,
            cached_token_count: 0,
            needs_transfer: false,
            has_started: false,
            needs_permit,
            token_counts: TokenCounts::default(),
            draft_predictor: DraftPredictor::default(),
            timing: SequenceTiming::default(),
        };
        sequence.extend_hash_chain();
        sequence
    }

    fn extend_hash_chain(&mut self) {
        for token_ids in self.token_ids.chunks_exact(PAGE_TOKEN_COUNT).skip(self.hash_chain.len() - 1) {
            self.hash_chain.push(compute_page_hash(&self.hash_chain[self.hash_chain.len() - 1], token_ids));
        }
    }

    pub fn push_token(&mut self, token_id: u32) {
        self.token_ids.push(token_id);
        self.generation.generated.push(token_id);
        self.extend_hash_chain();
    }

    /// Returns the number of tokens without KV, which is 1 during decode.
    pub fn get_pending_count(&self) -> usize {
        self.token_ids.len() - self.computed_count
    }

    /// Returns the pages that are reserved but not yet allocated.
    pub fn get_promised_page_count(&self) -> usize {
        self.reserved_page_count - self.pages.len()
    }

    /// Returns the hash of the page that prefill fills next, if the known tokens fill it.
    pub fn get_next_page_hash(&self) -> Option<&PageHash> {
        self.hash_chain.get(self.computed_count / PAGE_TOKEN_COUNT + 1)
    }

    /// Returns the cached pages that continue the computed tokens. The last token is left out, as it yields the logits.
    pub fn list_cached_pages(&self, pool: &PagePool) -> impl Iterator<Item = u32> {
        let page_indexes = self.computed_count / PAGE_TOKEN_COUNT..(self.token_ids.len() - 1) / PAGE_TOKEN_COUNT;
        page_indexes.map_while(|page_index| pool.find_page(&self.hash_chain[page_index + 1]))
    }

    /// Skips every token whose KV is cached: whole pages are shared, and a partly matching page is copied.
    pub fn adopt_cached_prefix(&mut self, pool: &mut PagePool, operations: &mut Vec<PageOperation>) {
        let previous_count = self.computed_count;
        for page in self.list_cached_pages(pool).collect::<Vec<_>>() {
            self.share_page(pool, self.sealed_page_count, page);
            self.needs_transfer |= !pool.is_on_all_ranks(page);
            self.sealed_page_count += 1;
            self.computed_count = self.sealed_page_count * PAGE_TOKEN_COUNT;
        }
        if self.computed_count == self.pages.len() * PAGE_TOKEN_COUNT {
            let token_ids = &self.token_ids[self.computed_count..self.token_ids.len() - 1];
            let best_match = pool
                .list_partial_matches(&self.hash_chain[self.pages.len()], token_ids)
                .filter(|&(page, match_length)| match_length > 0 && pool.is_on_all_ranks(page))
                .max_by_key(|&(_, match_length)| match_length);
            if let Some((source, match_length)) = best_match {
                // If the allocation evicts `source`, the page is reused with its content.
                let target = pool.allocate_page();
                operations.extend((source != target).then_some(PageOperation::Copy { source, target }));
                self.pages.push(target);
                self.computed_count += match_length;
            }
        }
        if self.generation.generated.is_empty() || !self.has_started {
            let prompt_length = self.generation.prompt.len();
            self.cached_token_count += self.computed_count.min(prompt_length) - previous_count.min(prompt_length);
        }
    }

    /// Makes the cached `page` this sequence's page at `page_index`.
    fn share_page(&mut self, pool: &mut PagePool, page_index: usize, page: u32) {
        pool.acquire_page(page);
        match self.pages.get_mut(page_index) {
            Some(own_page) => pool.release_page(std::mem::replace(own_page, page), self.generation.request_tag),
            None => self.pages.push(page),
        }
        self.cache_full_page(pool, page_index);
    }

    fn cache_full_page(&self, pool: &mut PagePool, page_index: usize) {
        let (parent, hash) = (self.hash_chain[page_index], self.hash_chain[page_index + 1]);
        pool.cache_page(self.pages[page_index], hash, parent, &self.token_ids[get_page_positions(page_index)]);
    }

    /// Allocates the pages for the next `row_count` positions.
    pub fn allocate_pages(&mut self, pool: &mut PagePool, row_count: usize) {
        while self.pages.len() * PAGE_TOKEN_COUNT < self.computed_count + row_count {
            self.pages.push(pool.allocate_page());
        }
    }

    /// Puts the pages that a completed step filled into the prefix cache.
    pub fn seal_pages(&mut self, pool: &mut PagePool, operations: &mut Vec<PageOperation>) {
        for page_index in self.sealed_page_count..self.computed_count / PAGE_TOKEN_COUNT {
            let hash = self.hash_chain[page_index + 1];
            match pool.find_page(&hash) {
                None => {
                    self.cache_full_page(pool, page_index);
                    operations.push(PageOperation::Seal { page: self.pages[page_index], hash });
                }
                // Sharing the equal page lets attention read it once for both sequences.
                Some(page) if pool.is_on_all_ranks(page) => self.share_page(pool, page_index, page),
                Some(_) => {}
            }
            self.sealed_page_count += 1;
        }
    }

    /// Leaves the computed tokens in the prefix cache and returns to the state of a queued sequence.
    pub fn release_pages(&mut self, pool: &mut PagePool) {
        let page_index = self.computed_count / PAGE_TOKEN_COUNT;
        let tail = &self.token_ids[page_index * PAGE_TOKEN_COUNT..self.computed_count];
        let parent = self.hash_chain[page_index];
        if !tail.is_empty() && pool.list_partial_matches(&parent, tail).all(|(_, length)| length < tail.len()) {
            pool.cache_page(self.pages[page_index], compute_page_hash(&parent, tail), parent, tail);
        }
        // The last page is evicted first, because a page is useless without its predecessors.
        self.pages.drain(..).rev().for_each(|page| pool.release_page(page, self.generation.request_tag));
        (self.computed_count, self.sealed_page_count, self.reserved_page_count) = (0, 0, 0);
        self.needs_transfer = false;
        self.timing.last_token_ns = None;
    }

    /// Returns a `Progress` event if the cached token count changed or `interval_ns` has passed since the last one.
    pub fn report_progress(&mut self, now_ns: u64, interval_ns: u64) -> Option<GenerationEvent> {
        let is_due = self.timing.last_progress.is_none_or(|(time_ns, cached_token_count)| {
            cached_token_count != self.cached_token_count || now_ns - time_ns >= interval_ns
        });
        is_due.then(|| {
            self.timing.last_progress = Some((now_ns, self.cached_token_count));
            GenerationEvent::Progress {
                id: self.generation.id,
                cached_token_count: self.cached_token_count as u32,
                processed_token_count: self.computed_count.min(self.generation.prompt.len()) as u32,
            }
        })
    }
}

fn get_page_positions(page_index: usize) -> Range<usize> {
    page_index * PAGE_TOKEN_COUNT..(page_index + 1) * PAGE_TOKEN_COUNT
}
