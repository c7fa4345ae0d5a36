//! The two kinds of pages, which share one range of IDs.

use std::ops::{Index, IndexMut};

/// A page's kind, and its index in the memory of that kind. It is the same on every rank.
pub type PageId = u32;

const STATE_PAGE_FLAG: PageId = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageKind {
    /// The KV of 64 tokens. The ID of such a page is its index.
    Kv,
    /// A snapshot or a log of recurrent state.
    State,
}

impl PageKind {
    pub const ALL: [Self; 2] = [Self::Kv, Self::State];

    pub fn from_page(page: PageId) -> Self {
        if page & STATE_PAGE_FLAG == 0 { Self::Kv } else { Self::State }
    }

    pub fn get_page(self, index: usize) -> PageId {
        index as PageId | if self == Self::State { STATE_PAGE_FLAG } else { 0 }
    }

    /// Returns the first `count` pages of this kind.
    pub fn list_pages(self, count: usize) -> std::ops::Range<PageId> {
        self.get_page(0)..self.get_page(count)
    }
}

pub fn get_page_index(page: PageId) -> u32 {
    page & !STATE_PAGE_FLAG
}

/// One value for each page.
#[derive(Clone)]
pub struct PageVec<T>([Vec<T>; 2]);

impl<T> PageVec<T> {
    /// `counts` is indexed by `PageKind`.
    pub fn with_counts(counts: [usize; 2]) -> Self
    where
        T: Default,
    {
        Self(counts.map(|count| (0..count).map(|_| T::default()).collect()))
    }

    pub fn get_counts(&self) -> [usize; 2] {
        self.0.each_ref().map(Vec::len)
    }

    pub fn get_values(&self, kind: PageKind) -> &[T] {
        &self.0[kind as usize]
    }

    pub fn get(&self, page: PageId) -> Option<&T> {
        self.get_values(PageKind::from_page(page)).get(get_page_index(page) as usize)
    }

    pub fn truncate(&mut self, counts: [usize; 2]) {
        self.0.iter_mut().zip(counts).for_each(|(values, count)| values.truncate(count));
    }

    /// The result ascends, and does not borrow `self`.
    pub fn list_pages(&self) -> impl Iterator<Item = PageId> + use<T> {
        PageKind::ALL.into_iter().zip(self.get_counts()).flat_map(|(kind, count)| kind.list_pages(count))
    }
}

impl<T> Index<PageId> for PageVec<T> {
    type Output = T;

    fn index(&self, page: PageId) -> &T {
        &self.0[PageKind::from_page(page) as usize][get_page_index(page) as usize]
    }
}

impl<T> IndexMut<PageId> for PageVec<T> {
    fn index_mut(&mut self, page: PageId) -> &mut T {
        &mut self.0[PageKind::from_page(page) as usize][get_page_index(page) as usize]
    }
}
