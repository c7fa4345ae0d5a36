//! A layer of the KV cache with one 32-bit word for each token, each followed by its checksum.

use super::{KvCache, KvLayer, PAGE_TOKEN_COUNT};
use crate::checksum::{CHECKSUM_BYTE_COUNT, compute_term, read_word, replace_word, weight_term};

pub(super) const SLOT_BYTE_COUNT: usize = size_of::<u32>() + CHECKSUM_BYTE_COUNT;

fn compute_word_checksum(word: u32) -> u32 {
    weight_term(compute_term(word), 0)
}

/// Calls `visit` with the offset of each checksum in `page`, and the value that its word gives it.
pub(super) fn compute_checksums(page: &[u8], mut visit: impl FnMut(usize, u32)) {
    for offset in (0..PAGE_TOKEN_COUNT).map(|token| token * SLOT_BYTE_COUNT) {
        visit(offset + size_of::<u32>(), compute_word_checksum(read_word(&page[offset..])));
    }
}

impl KvCache {
    /// Panics unless the layer is `KvLayer::Words`.
    fn locate_word(&self, layer_index: usize, pages: &[u32], position: usize) -> usize {
        assert_eq!(self.get_shape().layers[layer_index], KvLayer::Words, "layer {layer_index} has no words");
        let page = self.get_page_map(layer_index).get_range(0, pages[position / PAGE_TOKEN_COUNT]);
        page.start + position % PAGE_TOKEN_COUNT * SLOT_BYTE_COUNT
    }

    /// Sets the word of `position` in the sequence that has `pages`, for KV head 0.
    pub fn store_token_word(&mut self, layer_index: usize, pages: &[u32], position: usize, word: u32) {
        let offset = self.locate_word(layer_index, pages, position);
        replace_word(&mut self.get_bytes_mut()[offset..], word);
        replace_word(&mut self.get_bytes_mut()[offset + size_of::<u32>()..], compute_word_checksum(word));
    }

    /// Returns a word of `store_token_word`, and sets the mismatch flag if it is damaged.
    pub fn read_token_word(&self, layer_index: usize, pages: &[u32], position: usize) -> u32 {
        let slot = &self.get_bytes()[self.locate_word(layer_index, pages, position)..];
        let word = read_word(slot);
        self.get_mismatch_flag().record_check(compute_word_checksum(word) == read_word(&slot[size_of::<u32>()..]));
        word
    }
}
