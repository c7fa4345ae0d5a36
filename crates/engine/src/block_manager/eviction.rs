//! Chooses the cached page to evict: fairly between owners, and least recently used first within one.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::OwnerId;
use crate::plan::PageId;

/// Added to every idle time. Over much shorter times, the owner with the most pages loses one, so a scan evicts only
/// its own pages. Over much longer times, idle pages go first whoever owns them.
const IDLE_TIME_OFFSET_NS: u64 = 600_000_000_000;
/// A page that has served a second request may be idle this many times as long as one that has not.
const REUSED_PAGE_WEIGHT: f64 = 4.0;

#[derive(Clone, Copy)]
pub struct PageUse {
    pub last_use_ns: i64,
    pub is_reused: bool,
}

#[derive(Default)]
struct OwnerPages {
    cached_count: usize,
    /// (time of the last use, page) of the evictable pages, indexed by `is_reused`.
    candidates: [BTreeSet<(i64, PageId)>; 2],
}

#[derive(Default)]
pub struct EvictionQueue {
    owners: BTreeMap<OwnerId, OwnerPages>,
}

impl EvictionQueue {
    pub fn add_cached_page(&mut self, owner: &OwnerId) {
        self.owners.entry(*owner).or_default().cached_count += 1;
    }

    pub fn remove_cached_page(&mut self, owner: &OwnerId) {
        let pages = self.owners.get_mut(owner).expect("the owner has a cached page");
        pages.cached_count -= 1;
        if pages.cached_count == 0 {
            self.owners.remove(owner);
        }
    }

    pub fn set_evictable(&mut self, owner: &OwnerId, page: PageId, page_use: PageUse, is_evictable: bool) {
        let pages = self.owners.get_mut(owner).expect("the owner has a cached page");
        let (candidates, key) = (&mut pages.candidates[usize::from(page_use.is_reused)], (page_use.last_use_ns, page));
        let _ = if is_evictable { candidates.insert(key) } else { candidates.remove(&key) };
    }

    /// Returns the evictable page with the greatest product of its idle time and its owner's page count.
    pub fn find_victim(&self, now_ns: i64) -> Option<PageId> {
        let scores = self.owners.values().flat_map(|pages| {
            pages.candidates.iter().zip([1.0, REUSED_PAGE_WEIGHT]).filter_map(move |(candidates, weight)| {
                let &(last_use_ns, page) = candidates.first()?;
                let idle_ns = (now_ns - last_use_ns) as f64 + IDLE_TIME_OFFSET_NS as f64;
                Some((pages.cached_count as f64 * idle_ns / weight, page))
            })
        });
        scores.max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, page)| page)
    }
}
