//! A node whose KV is the token IDs themselves.

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::NodeId;

use crate::block_manager::{LOOKAHEAD_PAGE_COUNT, compute_page_hash, compute_root_hash};
use crate::kv_store::page_table::{PageMemory, PageTable};
use crate::protocol::{PageId, PlannedSegment};

const ERASED_TOKEN_ID: u32 = u32::MAX;
/// The simulation uses only cache scopes whose bytes are all one value below this.
pub const SCOPE_COUNT: u8 = 2;

/// For each page, the slots of the first and of the last layer.
pub struct Memory(pub Vec<[[u32; PAGE_TOKEN_COUNT]; 2]>);

impl PageMemory for Memory {
    fn copy_page(&mut self, source: PageId, target: PageId) {
        self.0[target as usize] = self.0[source as usize];
    }

    fn erase_page(&mut self, page: PageId, first_token: usize) {
        self.0[page as usize].iter_mut().for_each(|slots| slots[first_token..].fill(ERASED_TOKEN_ID));
    }
}

pub struct Node {
    pub table: PageTable,
    pub memory: Memory,
}

impl Node {
    pub fn new(node: NodeId, page_count: usize) -> Self {
        let page_count = page_count + LOOKAHEAD_PAGE_COUNT;
        let memory = Memory(vec![[[ERASED_TOKEN_ID; PAGE_TOKEN_COUNT]; 2]; page_count]);
        Self { table: PageTable::new(node, page_count), memory }
    }

    pub fn write_segment(&mut self, segment: &PlannedSegment, layer: usize) {
        for (position, &token_id) in (segment.first_position..).zip(&segment.token_ids) {
            let page = segment.pages[position / PAGE_TOKEN_COUNT];
            self.memory.0[page as usize][layer][position % PAGE_TOKEN_COUNT] = token_id;
        }
    }

    pub fn read_context(&self, segment: &PlannedSegment, layer: usize) -> Vec<u32> {
        let slots = segment.pages.iter().flat_map(|&page| self.memory.0[page as usize][layer]);
        slots.take(segment.first_position + segment.token_ids.len()).collect()
    }

    pub fn contains_token(&self, token_id: u32) -> bool {
        let is_in_tail = self.table.list_tails().iter().any(|tail| tail.token_ids.contains(&token_id));
        is_in_tail || self.memory.0.as_flattened().as_flattened().contains(&token_id)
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
            let [first_layer, last_layer] = &self.memory.0[reported.page as usize];
            let prefix_hashes = reported.identity.parent_hash.map_or(root_hashes.clone(), |hash| vec![hash]);
            let is_match = |prefix_hash| compute_page_hash(prefix_hash, first_layer) == reported.identity.hash;
            assert!(first_layer == last_layer && prefix_hashes.iter().any(is_match), "page {}", reported.page);
        }
    }
}
