//! A node whose KV and logs are the token IDs themselves, and whose snapshots summarize them.

use std::ops::{Index, IndexMut};

use caldera_kernels::{PAGE_TOKEN_COUNT, StatePages, find_last_boundary};
use caldera_system::NodeId;

use crate::block_manager::{LOOKAHEAD_PAGE_COUNT, compute_page_hash, compute_root_hash, compute_snapshot_hash};
use crate::kv_store::page_table::{PageMemory, PageTable};
use crate::protocol::{PageId, PageKind, PlannedSegment, get_page_index};

const ERASED_TOKEN_ID: u32 = u32::MAX;
/// The simulation uses only cache scopes whose bytes are all one value below this.
pub const SCOPE_COUNT: u8 = 2;

/// For each page, the slots of the first and of the last layer.
pub type PageContent = [[u32; PAGE_TOKEN_COUNT]; 2];

/// The KV pages and the state pages.
pub struct Memory(pub Vec<PageContent>, pub Vec<PageContent>);

impl Index<PageId> for Memory {
    type Output = PageContent;

    fn index(&self, page: PageId) -> &PageContent {
        &[&self.0, &self.1][PageKind::from_page(page) as usize][get_page_index(page) as usize]
    }
}

impl IndexMut<PageId> for Memory {
    fn index_mut(&mut self, page: PageId) -> &mut PageContent {
        let pages = if PageKind::from_page(page) == PageKind::Kv { &mut self.0 } else { &mut self.1 };
        &mut pages[get_page_index(page) as usize]
    }
}

/// Returns the snapshot that follows `snapshot` and `token_ids`. Its first slot is a hash of all tokens, which equals no
/// token ID, and the others are the greatest token ID.
fn advance_snapshot(snapshot: Option<[u32; PAGE_TOKEN_COUNT]>, token_ids: &[u32]) -> [u32; PAGE_TOKEN_COUNT] {
    let [hash, max_token_id, ..] = snapshot.unwrap_or([0; _]);
    let mut slots = [token_ids.iter().copied().fold(max_token_id, u32::max); _];
    slots[0] =
        token_ids.iter().fold(hash, |hash, &token_id| hash.wrapping_mul(0x0100_0193) ^ token_id ^ hash >> 15 | 1 << 31);
    slots
}

impl PageMemory for Memory {
    fn copy_page(&mut self, source: PageId, target: PageId) {
        self.0[target as usize] = self.0[source as usize];
    }

    fn erase_page(&mut self, page: PageId, first_token: usize) {
        self[page].iter_mut().for_each(|slots| slots[first_token..].fill(ERASED_TOKEN_ID));
    }
}

pub struct Node {
    pub table: PageTable,
    pub memory: Memory,
}

impl Node {
    pub fn new(node: NodeId, page_count: usize, state_page_count: usize) -> Self {
        let page_counts = [page_count + LOOKAHEAD_PAGE_COUNT, state_page_count];
        let [kv_pages, state_pages] = page_counts.map(|count| vec![[[ERASED_TOKEN_ID; PAGE_TOKEN_COUNT]; 2]; count]);
        Self { table: PageTable::new(node, page_counts), memory: Memory(kv_pages, state_pages) }
    }

    pub fn write_segment(&mut self, segment: &PlannedSegment, layer: usize) {
        for (position, &token_id) in (segment.first_position..).zip(&segment.token_ids) {
            let page = segment.pages[position / PAGE_TOKEN_COUNT];
            self.memory.0[page as usize][layer][position % PAGE_TOKEN_COUNT] = token_id;
        }
        let Some(StatePages { source, target }) = segment.state_pages else { return };
        let (first_slot, end_position) =
            (segment.first_position % PAGE_TOKEN_COUNT, segment.first_position + segment.token_ids.len());
        let token_ids = [&self.memory[source.log][layer][..first_slot], &segment.token_ids].concat();
        let mut write_log =
            |page, token_ids: &[u32]| self.memory[page][layer][..token_ids.len()].copy_from_slice(token_ids);
        write_log(source.log, &token_ids[..token_ids.len().min(PAGE_TOKEN_COUNT)]);
        if find_last_boundary(segment.first_position..end_position).is_some() {
            let (summarized_ids, logged_ids) = token_ids.split_at(token_ids.len() - end_position % PAGE_TOKEN_COUNT);
            write_log(target.log, logged_ids);
            let snapshot = (segment.first_position >= PAGE_TOKEN_COUNT).then(|| self.memory[source.snapshot][layer]);
            self.memory[target.snapshot][layer] = advance_snapshot(snapshot, summarized_ids);
        }
    }

    /// Asserts that the source pair of `segment` holds the state of the first tokens of `context`.
    pub fn assert_state_matches(&self, segment: &PlannedSegment, context: &[u32]) {
        let Some(StatePages { source, .. }) = segment.state_pages else { return };
        let (summarized_ids, logged_ids) =
            context[..segment.first_position].split_at(segment.first_position / PAGE_TOKEN_COUNT * PAGE_TOKEN_COUNT);
        assert!(self.memory[source.log].iter().all(|slots| slots.starts_with(logged_ids)), "the log differs");
        assert!(
            summarized_ids.is_empty() || self.memory[source.snapshot] == [advance_snapshot(None, summarized_ids); 2],
            "the snapshot differs"
        );
    }

    pub fn read_context(&self, segment: &PlannedSegment, layer: usize) -> Vec<u32> {
        let slots = segment.pages.iter().flat_map(|&page| self.memory.0[page as usize][layer]);
        slots.take(segment.first_position + segment.token_ids.len()).collect()
    }

    pub fn list_slots(&self) -> impl Iterator<Item = u32> {
        self.memory.0.iter().chain(&self.memory.1).flatten().flatten().copied()
    }

    pub fn contains_token(&self, token_id: u32) -> bool {
        let is_in_tail = self.table.list_tails().iter().any(|tail| tail.token_ids.contains(&token_id));
        is_in_tail || self.list_slots().any(|slot| slot == token_id)
    }

    /// Compares the snapshot in `page` with the KV pages before it, if this node has all of those.
    fn assert_snapshot_matches(&self, page: PageId) {
        let identity = self.table.get_identity(page).unwrap();
        assert_eq!(identity.hash, compute_snapshot_hash(&identity.parent_hash.unwrap()));
        let (mut pages, mut next_hash) = (Vec::new(), identity.parent_hash);
        while let Some(hash) = next_hash {
            assert!(self.table.find_page(&hash).is_some(), "snapshot {page} has outlived an ancestor");
            let Some(ancestor) = self.table.find_present_page(&hash) else { return };
            pages.insert(0, self.memory[ancestor][0]);
            next_hash = self.table.get_identity(ancestor).unwrap().parent_hash;
        }
        assert!(self.memory[page] == [advance_snapshot(None, pages.as_flattened()); 2], "snapshot {page}");
    }

    /// Asserts that every page that this node would offer to a new epoch holds what its hash names.
    pub fn assert_hashes_match(&self, now_ns: u64) {
        for tail in self.table.list_tails() {
            assert!(
                self.memory.0[tail.page as usize].iter().all(|slots| slots.starts_with(&tail.token_ids)),
                "page {}",
                tail.page
            );
        }
        let root_hashes: Vec<_> = (0..SCOPE_COUNT).map(|scope| compute_root_hash(&[scope; 32])).collect();
        for reported in self.table.list_sealed_pages(now_ns).iter().filter(|reported| reported.is_present) {
            if PageKind::from_page(reported.page) == PageKind::State {
                self.assert_snapshot_matches(reported.page);
                continue;
            }
            let [first_layer, last_layer] = &self.memory.0[reported.page as usize];
            let prefix_hashes = reported.identity.parent_hash.map_or(root_hashes.clone(), |hash| vec![hash]);
            let is_match = |prefix_hash| compute_page_hash(prefix_hash, first_layer) == reported.identity.hash;
            assert!(first_layer == last_layer && prefix_hashes.iter().any(is_match), "page {}", reported.page);
        }
    }
}
