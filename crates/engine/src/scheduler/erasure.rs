//! Erases the KV of a deleted request: its cached pages, and every token slot that no request can read.
//!
//! Such stale slots are in free pages, after the last token of a page that was reused or copied, and in a recovered page
//! on the ranks that lack it. Their owner is not tracked, so a purge erases all of them.

use std::collections::HashMap;

use caldera_kernels::PAGE_TOKEN_COUNT;

use super::Scheduler;
use super::page_pool::{compute_page_hash, compute_root_hash};
use crate::api::{CacheScope, RequestTag};
use crate::plan::{PageOperation, RankMask};

impl Scheduler<'_> {
    /// Erases the unreferenced pages that hold a prefix of `token_ids`, or its last partial page, in the next step.
    pub(super) fn purge_prefix(&mut self, cache_scope: &CacheScope, token_ids: &[u32]) {
        let mut parent = compute_root_hash(cache_scope);
        for chunk in token_ids.chunks(PAGE_TOKEN_COUNT) {
            let hash = compute_page_hash(&parent, chunk);
            let mut pages: Vec<u32> = self.pool.find_page(&hash).into_iter().collect();
            pages.extend(self.pool.list_overlapping_pages(&parent, chunk));
            pages.sort_unstable();
            pages.dedup();
            pages.retain(|&page| !self.pool.is_referenced(page));
            self.erase_pages(pages);
            parent = hash;
        }
    }

    /// Tags also find the pages of tokens that the coordinator does not know: lost in a crash, or after a stop string.
    pub(super) fn purge_requests(&mut self, request_tags: &[RequestTag]) {
        for &request_tag in request_tags {
            self.erase_pages(self.pool.list_tagged_pages(request_tag));
        }
        self.erasure_queue.extend(self.pool.take_dirty_pages());
    }

    fn erase_pages(&mut self, evictable_pages: Vec<u32>) {
        for page in evictable_pages {
            self.pool.evict_page(page);
            self.page_operations.push(PageOperation::Erase { page, first_token: 0, ranks: RankMask::MAX });
        }
    }

    /// Adds the next stale slots to the step. It must follow the step's allocations and copies.
    pub(super) fn plan_erasures(&mut self) {
        if self.erasure_queue.is_empty() {
            return;
        }
        let mut written_counts = HashMap::new();
        for sequence in &self.running {
            for (index, &page) in sequence.pages.iter().enumerate().skip(sequence.computed_count / PAGE_TOKEN_COUNT) {
                written_counts.insert(page, sequence.computed_count.saturating_sub(index * PAGE_TOKEN_COUNT));
            }
        }
        let plan_erasure = |page| {
            let first_token = written_counts.get(&page).copied().unwrap_or_else(|| self.pool.count_kept_tokens(page));
            match self.pool.get_missing_ranks(page) {
                0 if first_token == PAGE_TOKEN_COUNT => None,
                0 => Some(PageOperation::Erase { page, first_token, ranks: RankMask::MAX }),
                ranks => Some(PageOperation::Erase { page, first_token: 0, ranks }),
            }
        };
        let pages = std::iter::from_fn(|| self.erasure_queue.pop_first());
        self.page_operations.extend(pages.filter_map(plan_erasure).take(self.group.max_transfer_count));
    }
}
