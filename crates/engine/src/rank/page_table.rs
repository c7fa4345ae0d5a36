//! What each page of a rank holds, and how the ranks' reports become the prefix cache of a new epoch.

use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::api::RequestTag;
use crate::plan::{PageHash, PageTransfer, PlannedSegment, RankMask};

#[derive(Clone, Copy, Default)]
struct PageState {
    /// Cleared before any write to the page, so it is true whenever an epoch ends.
    hash: Option<PageHash>,
    last_use_step: u64,
    /// Of the last request that used the page. Every replica keeps it, so that a new leader can purge the page.
    request_tag: RequestTag,
    is_used: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SealedPage {
    page: u32,
    hash: PageHash,
    request_tag: RequestTag,
    idle_step_count: u64,
}

pub struct PageTable {
    pages: Vec<PageState>,
    step_index: u64,
    used_count: usize,
}

impl PageTable {
    pub fn new(page_count: usize) -> Self {
        Self { pages: vec![PageState::default(); page_count], step_index: 0, used_count: 0 }
    }

    pub fn get_page_count(&self) -> usize {
        self.pages.len()
    }

    /// Returns the number of pages that were ever written.
    pub fn get_used_count(&self) -> usize {
        self.used_count
    }

    pub fn is_used(&self, page: u32) -> bool {
        self.pages[page as usize].is_used
    }

    /// Returns the first page from which no page was ever written.
    pub fn find_unused_start(&self) -> usize {
        self.pages.iter().rposition(|state| state.is_used).map_or(0, |page| page + 1)
    }

    pub fn set_hash(&mut self, page: u32, hash: Option<PageHash>) {
        let state = &mut self.pages[page as usize];
        self.used_count += usize::from(!state.is_used);
        *state = PageState { hash, last_use_step: self.step_index, is_used: true, ..*state };
    }

    pub fn record_transfer(&mut self, transfer: &PageTransfer) {
        self.set_hash(transfer.page, Some(transfer.hash));
        self.pages[transfer.page as usize].request_tag = transfer.request_tag;
    }

    pub fn clear_hashes(&mut self) {
        self.pages.iter_mut().for_each(|state| state.hash = None);
    }

    pub fn record_step(&mut self, segments: &[PlannedSegment]) {
        self.step_index += 1;
        for segment in segments {
            for &page in &segment.pages {
                let state = &mut self.pages[page as usize];
                (state.last_use_step, state.request_tag) = (self.step_index, segment.request_tag);
            }
        }
    }

    pub fn list_sealed_pages(&self) -> Vec<SealedPage> {
        let describe_page = |(page, state): (u32, &PageState)| {
            let idle_step_count = self.step_index - state.last_use_step;
            state.hash.map(|hash| SealedPage { page, hash, request_tag: state.request_tag, idle_step_count })
        };
        (0..).zip(&self.pages).filter_map(describe_page).collect()
    }
}

/// Returns the pages of which every KV head has a copy, least recently used first.
/// `reports` is indexed by rank, and `kv_replicas` gives the ranks of each KV head.
pub fn merge_reports(reports: &[&[SealedPage]], kv_replicas: &[Range<usize>]) -> Vec<PageTransfer> {
    let replica_masks: Vec<RankMask> =
        kv_replicas.iter().map(|ranks| ranks.clone().map(|rank| 1 << rank).sum()).collect();
    let kv_ranks = replica_masks.iter().fold(0, |ranks, mask| ranks | mask);
    let mut holders = HashMap::<(u32, PageHash), (RankMask, (u64, RequestTag))>::new();
    for (rank, report) in reports.iter().enumerate() {
        for &SealedPage { page, hash, request_tag, idle_step_count } in *report {
            let (ranks, last_use) = holders.entry((page, hash)).or_insert((0, (idle_step_count, request_tag)));
            *ranks |= 1 << rank;
            *last_use = (idle_step_count, request_tag).min(*last_use);
        }
    }
    let mut pages: Vec<_> =
        holders.into_iter().filter(|(_, (ranks, _))| replica_masks.iter().all(|mask| mask & ranks != 0)).collect();
    pages.sort_unstable_by_key(|&(identity, (_, (idle_step_count, _)))| std::cmp::Reverse((idle_step_count, identity)));
    let to_transfer = |((page, hash), (ranks, (_, request_tag))): (_, (RankMask, _))| PageTransfer {
        page,
        hash,
        request_tag,
        missing_ranks: kv_ranks & !ranks,
    };
    pages.into_iter().map(to_transfer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The epoch can end between the copy and the first step that uses the page.
    #[test]
    fn copied_page_has_its_tag_when_its_source_is_lost() {
        let mut table = PageTable::new(4);
        table.record_transfer(&PageTransfer { page: 2, hash: [5; 16], request_tag: [7; 16], missing_ranks: 0b10 });
        let pages = merge_reports(&[&[], &table.list_sealed_pages()], std::slice::from_ref(&(0..2)));
        assert!(matches!(pages[..], [PageTransfer { page: 2, request_tag: [7, ..], missing_ranks: 0b01, .. }]));
    }
}
