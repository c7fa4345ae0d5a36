//! Which saved requests contain which cached pages.

use std::collections::BTreeSet;

use crate::protocol::{PageId, RequestTag};

/// A request retains a page and thereby all its ancestors, so only its last pages are recorded. The leader and every
/// rank keep one index each, and apply the same operations to it.
#[derive(Default)]
pub struct RetentionIndex {
    pages_by_request: BTreeSet<(RequestTag, PageId)>,
    requests_by_page: BTreeSet<(PageId, RequestTag)>,
}

impl RetentionIndex {
    /// The entry for `parent` becomes redundant, and is removed.
    pub fn retain_page(&mut self, request_tag: RequestTag, page: PageId, parent: Option<PageId>) {
        if let Some(parent) = parent {
            self.remove_entry(request_tag, parent);
        }
        self.pages_by_request.insert((request_tag, page));
        self.requests_by_page.insert((page, request_tag));
    }

    /// Returns the pages in which the request ends.
    pub fn list_pages(&self, request_tag: RequestTag) -> Vec<PageId> {
        self.pages_by_request.range((request_tag, 0)..=(request_tag, PageId::MAX)).map(|&(_, page)| page).collect()
    }

    /// Returns the pages that the request had.
    pub fn remove_request(&mut self, request_tag: RequestTag) -> Vec<PageId> {
        let pages = self.list_pages(request_tag);
        pages.iter().for_each(|&page| self.remove_entry(request_tag, page));
        pages
    }

    /// The requests of `page` retain `successor` instead.
    pub fn remove_page(&mut self, page: PageId, successor: Option<PageId>) {
        for request_tag in self.list_requests(page).collect::<Vec<_>>() {
            self.remove_entry(request_tag, page);
            if let Some(successor) = successor {
                self.retain_page(request_tag, successor, None);
            }
        }
    }

    fn remove_entry(&mut self, request_tag: RequestTag, page: PageId) {
        self.pages_by_request.remove(&(request_tag, page));
        self.requests_by_page.remove(&(page, request_tag));
    }

    pub fn contains_entry(&self, request_tag: RequestTag, page: PageId) -> bool {
        self.pages_by_request.contains(&(request_tag, page))
    }

    /// Returns the requests that end in `page`.
    pub fn list_requests(&self, page: PageId) -> impl Iterator<Item = RequestTag> {
        self.requests_by_page.range((page, [0; 16])..=(page, [u8::MAX; 16])).map(|&(_, request_tag)| request_tag)
    }
}
