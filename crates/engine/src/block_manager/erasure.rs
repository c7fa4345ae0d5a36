//! Erases the KV of a deleted request: the cached pages that no other saved request contains, and every token slot that
//! no request can read.
//!
//! Such stale slots are in free pages, after the last token of a page that was reused or copied, and in a page
//! on the nodes that lack it. Their owner is not tracked, so all of them are erased.

use std::collections::HashMap;

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::{MAX_RANK_COUNT, NodeSet};

use super::BlockManager;
use crate::protocol::{PageOperation, RequestTag};

impl BlockManager {
    /// The pages leave the cache at once, and the next steps overwrite them. The requests' sequences must be removed.
    pub fn erase_requests(&mut self, request_tags: &[RequestTag]) {
        // A request that waits, or is still in prefill, contains pages that it has not shared yet.
        self.tables.values().for_each(|table| table.retain_cached_pages(&mut self.pool));
        for &request_tag in request_tags {
            self.pool.release_request(request_tag);
            self.disks.release_request(request_tag);
        }
        self.erasure_queue.extend(std::mem::take(&mut self.pool.dirty_pages));
    }

    /// The unsealed pages with held rows stay in the queue, since those are valid in some layers and stale in others.
    /// So do those that a load fills.
    pub(super) fn plan_erasures(&mut self) {
        if self.erasure_queue.is_empty() {
            return;
        }
        let (mut computed_counts, mut pinned_pages) = (HashMap::new(), self.list_loading_pages());
        for table in self.tables.values() {
            for (index, &page) in table.pages.iter().enumerate().skip(table.get_sealed_count()) {
                computed_counts.insert(page, table.computed_count.saturating_sub(index * PAGE_TOKEN_COUNT));
                pinned_pages.extend(table.has_held_rows.then_some(page));
            }
            computed_counts.extend(table.get_log().map(|page| (page, table.computed_count % PAGE_TOKEN_COUNT)));
            pinned_pages.extend(table.list_target_pages().chain(table.get_log()).filter(|_| table.has_held_rows));
        }
        let plan_erasure = |page| {
            let first_token =
                computed_counts.get(&page).copied().unwrap_or_else(|| self.pool.count_cached_tokens(page));
            let missing_nodes = self.pool.get_missing_nodes(page);
            let nodes = NodeSet::from_count(MAX_RANK_COUNT) - missing_nodes;
            let erasures = [
                (first_token < PAGE_TOKEN_COUNT).then_some(PageOperation::Erase { page, first_token, nodes }),
                (!missing_nodes.is_empty()).then_some(PageOperation::Erase {
                    page,
                    first_token: 0,
                    nodes: missing_nodes,
                }),
            ];
            erasures.iter().any(Option::is_some).then_some(erasures)
        };
        let mut pages = self.erasure_queue.extract_if(.., |page| !pinned_pages.contains(page));
        let (mut erasures, mut cost) = (Vec::new(), 0);
        while cost < self.max_transfer_count
            && let Some(page) = pages.next()
        {
            if let Some(operations) = plan_erasure(page) {
                erasures.extend(operations.into_iter().flatten());
                cost += self.replication.get_page_cost(page);
            }
        }
        self.pool.operations.extend(erasures);
    }
}
