//! Which saved requests contain which cached pages.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::Hash;

use crate::protocol::{PageId, RequestTag};

type SetId = u64;

/// The requests that end in one page. It is never empty.
struct RequestSet {
    page: PageId,
    request_tags: BTreeSet<RequestTag>,
}

/// A request retains a page and thereby all its ancestors, so only its last pages are recorded. The leader and every
/// rank keep one index each, and apply the same operations to it.
///
/// A request refers to a page through its set, so an eviction moves all requests to the parent at once.
#[derive(Default)]
pub struct RetentionIndex {
    sets: HashMap<SetId, RequestSet>,
    sets_by_page: HashMap<PageId, SetId>,
    sets_by_request: BTreeSet<(RequestTag, SetId)>,
    last_set_id: SetId,
}

impl RetentionIndex {
    /// The entry for `parent` becomes redundant, and is removed.
    pub fn retain_page(&mut self, request_tag: RequestTag, page: PageId, parent: Option<PageId>) {
        if let Some(parent) = parent {
            self.remove_entry(request_tag, parent);
        }
        let set_id = *self.sets_by_page.entry(page).or_insert_with(|| {
            self.last_set_id += 1;
            self.last_set_id
        });
        let set = self.sets.entry(set_id).or_insert(RequestSet { page, request_tags: BTreeSet::new() });
        set.request_tags.insert(request_tag);
        self.sets_by_request.insert((request_tag, set_id));
    }

    /// Returns the pages in which the request ends.
    pub fn list_pages(&self, request_tag: RequestTag) -> Vec<PageId> {
        let entries = self.sets_by_request.range((request_tag, 0)..=(request_tag, SetId::MAX));
        entries.map(|(_, set_id)| self.sets[set_id].page).collect()
    }

    /// Returns the pages that the request had.
    pub fn remove_request(&mut self, request_tag: RequestTag) -> Vec<PageId> {
        let pages = self.list_pages(request_tag);
        pages.iter().for_each(|&page| self.remove_entry(request_tag, page));
        pages
    }

    /// The requests of `page` retain `successor` instead. Only those of the smaller of the two sets are updated.
    pub fn remove_page(&mut self, page: PageId, successor: Option<PageId>) {
        let Some(mut set_id) = self.sets_by_page.remove(&page) else { return };
        if let Some(successor) = successor {
            let replaced_id = self.sets_by_page.get(&successor).copied();
            let count_requests = |set_id| self.sets[&set_id].request_tags.len();
            if replaced_id.map_or(0, count_requests) < count_requests(set_id) {
                self.sets_by_page.insert(successor, set_id);
                self.sets.get_mut(&set_id).expect("the page had a set").page = successor;
                let Some(replaced_id) = replaced_id else { return };
                set_id = replaced_id;
            }
        }
        for request_tag in self.sets.remove(&set_id).expect("the page had a set").request_tags {
            self.sets_by_request.remove(&(request_tag, set_id));
            if let Some(successor) = successor {
                self.retain_page(request_tag, successor, None);
            }
        }
    }

    fn remove_entry(&mut self, request_tag: RequestTag, page: PageId) {
        let Some(&set_id) = self.sets_by_page.get(&page) else { return };
        self.sets_by_request.remove(&(request_tag, set_id));
        let request_tags = &mut self.sets.get_mut(&set_id).expect("the page has a set").request_tags;
        request_tags.remove(&request_tag);
        if request_tags.is_empty() {
            self.sets.remove(&set_id);
            self.sets_by_page.remove(&page);
        }
    }

    pub fn contains_entry(&self, request_tag: RequestTag, page: PageId) -> bool {
        self.sets_by_page.get(&page).is_some_and(|&set_id| self.sets_by_request.contains(&(request_tag, set_id)))
    }

    /// Returns the requests that end in `page`.
    pub fn list_requests(&self, page: PageId) -> impl Iterator<Item = RequestTag> {
        self.sets_by_page.get(&page).into_iter().flat_map(|set_id| self.sets[set_id].request_tags.iter().copied())
    }
}

/// Returns the pages that only one request retains, which ends in `last_pages`. `describe_page` returns a page's parent,
/// its child count, and whether no other request ends in it.
pub fn find_exclusive_pages<P: Copy + Eq + Hash>(
    last_pages: Vec<P>,
    describe_page: impl Fn(P) -> (Option<P>, u32, bool),
) -> HashSet<P> {
    let (mut pages, mut exclusive_child_counts, mut candidates) =
        (HashSet::new(), HashMap::<P, u32>::new(), last_pages);
    while let Some(page) = candidates.pop() {
        let (parent, child_count, has_no_other_request) = describe_page(page);
        if exclusive_child_counts.get(&page).copied().unwrap_or(0) == child_count
            && has_no_other_request
            && pages.insert(page)
            && let Some(parent) = parent
        {
            *exclusive_child_counts.entry(parent).or_default() += 1;
            candidates.push(parent);
        }
    }
    pages
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    /// The bound is relative, so it holds on a slow machine. Moving each request for each page takes 500 times as long.
    #[test]
    fn evicting_a_shared_document_takes_about_as_long_as_retaining_it() {
        const LAST_PAGE: PageId = 500;
        let measure_ratio = || {
            let (mut index, start) = (RetentionIndex::default(), Instant::now());
            (0..20_000_u128).for_each(|id| index.retain_page(id.to_be_bytes(), LAST_PAGE, None));
            // Every second ancestor has a request of its own, which also ends in the last page.
            (0..LAST_PAGE).step_by(2).for_each(|page| index.retain_page(u128::from(page).to_be_bytes(), page, None));
            let retention_duration = start.elapsed();
            (1..=LAST_PAGE).rev().for_each(|page| index.remove_page(page, Some(page - 1)));
            let ratio = start.elapsed().div_duration_f64(retention_duration);
            assert!(index.list_requests(0).eq((0..20_000_u128).map(u128::to_be_bytes)));
            assert!((0..20_000_u128).all(|id| index.remove_request(id.to_be_bytes()) == [0]));
            assert_eq!(index.list_requests(0).count(), 0);
            ratio
        };
        assert!((0..3).any(|_| measure_ratio() < 20.0));
    }
}
