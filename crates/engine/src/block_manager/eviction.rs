//! Chooses the cached page to evict: the least recently used, unless one owner is displacing the others.
//! See journal/fair-shares.md.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::{OwnerId, PageId};

/// An owner may fill this fraction of the cache at the cost of others.
const MAX_OWNER_FRACTION: f64 = 0.25;
/// Beyond that fraction, its pages count as this much older. So it can still take pages that have been idle for longer.
const EXCESS_PENALTY_NS: i64 = 3_600_000_000_000;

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

    /// Returns the evictable page that makes room for a page of `new_owner`.
    ///
    /// An owner above its fraction is penalized when it adds pages. Its prompts that were never reused are also penalized
    /// when others add pages, provided that there are several: one large new document is no scan.
    pub fn find_victim(&self, new_owner: Option<&OwnerId>) -> Option<PageId> {
        let total_count: usize = self.owners.values().map(|pages| pages.cached_count).sum();
        let keys = self.owners.iter().flat_map(|(owner, pages)| {
            let is_above_fraction = pages.cached_count as f64 > MAX_OWNER_FRACTION * total_count as f64;
            pages.candidates.iter().zip([false, true]).filter_map(move |(candidates, is_reused)| {
                let &(last_use_ns, page) = candidates.first()?;
                let is_displacing = new_owner == Some(owner) || !is_reused && candidates.len() > 1;
                Some((last_use_ns - if is_above_fraction && is_displacing { EXCESS_PENALTY_NS } else { 0 }, page))
            })
        });
        keys.min().map(|(_, page)| page)
    }
}
