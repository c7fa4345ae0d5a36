//! Copies the KV of single tokens between two caches of equal shape, without the rest of their pages.
//!
//! Tokens share cache lines, so a copy also overwrites some other token slots of its page. Both caches must therefore have
//! equal earlier tokens in that page, and no later ones.

use std::ops::Range;

use caldera_system::{ThreadPool, split_evenly};

use super::format::{GroupLayout, KvType};
use super::token_major::PageLayout;
use super::{GROUP_TOKEN_COUNT, KvCache, KvLayer, words};
use crate::checksum::{read_word, update_checksum};
use crate::kernel_set::Kernels;

/// Consecutive token slots of one page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenRun {
    pub page: u32,
    /// Not empty.
    pub tokens: Range<usize>,
}

/// Bytes of a page that are copied together.
pub(super) struct CopiedPart {
    pub(super) ranges: [Range<usize>; 3],
    /// The bytes of which `ranges` are whole lines, and the offset of their checksum. With `None`, `ranges` include their own
    /// checksums.
    pub(super) checked_bytes: Option<(Range<usize>, usize)>,
}

impl CopiedPart {
    fn get_byte_count(&self) -> usize {
        self.ranges.iter().map(Range::len).sum()
    }
}

fn list_page_parts(layer: KvLayer, kv_type: KvType, tokens: Range<usize>) -> Vec<CopiedPart> {
    match layer {
        KvLayer::TokenMajor(_) | KvLayer::PooledEntries(_) => PageLayout::new(kv_type, layer).list_copied_parts(tokens),
        KvLayer::Words => {
            let slots = tokens.start * words::SLOT_BYTE_COUNT..tokens.end * words::SLOT_BYTE_COUNT;
            vec![CopiedPart { ranges: [slots, 0..0, 0..0], checked_bytes: None }]
        }
        KvLayer::Grouped { head_size } => {
            let layout = GroupLayout::new(kv_type, head_size);
            let describe_group = |group_index: usize| {
                let ([group, checksum], first_token) =
                    (layout.locate_group(0, group_index), group_index * GROUP_TOKEN_COUNT);
                let [start, end] =
                    [tokens.start, tokens.end].map(|token| token.saturating_sub(first_token).min(GROUP_TOKEN_COUNT));
                CopiedPart {
                    ranges: layout
                        .get_token_ranges(start..end)
                        .map(|range| group.start + range.start..group.start + range.end),
                    checked_bytes: Some((group, checksum.start)),
                }
            };
            (tokens.start / GROUP_TOKEN_COUNT..tokens.end.div_ceil(GROUP_TOKEN_COUNT)).map(describe_group).collect()
        }
    }
}

/// The parts of some runs in each layer of a cache.
pub struct TokenCopy {
    /// The page and the part, for each distinct kind of layer.
    parts: Vec<Vec<(u32, CopiedPart)>>,
    /// For each layer, its index in `parts`.
    kind_indexes: Vec<usize>,
    /// Where the bytes of each layer start in a message, and then its length.
    layer_offsets: Vec<usize>,
}

impl TokenCopy {
    pub fn new(cache: &KvCache, runs: &[TokenRun]) -> Self {
        let (shape, mut kinds) = (cache.get_shape(), Vec::new());
        let mut copy = Self { parts: Vec::new(), kind_indexes: Vec::new(), layer_offsets: vec![0] };
        for (layer_index, &layer) in shape.layers.iter().enumerate() {
            let kind_index = kinds.iter().position(|&kind| kind == layer).unwrap_or_else(|| {
                let list_parts = |run: &TokenRun| {
                    std::iter::repeat(run.page).zip(list_page_parts(layer, shape.kv_type, run.tokens.clone()))
                };
                copy.parts.push(runs.iter().flat_map(list_parts).collect());
                kinds.push(layer);
                kinds.len() - 1
            });
            let byte_count: usize = copy.parts[kind_index].iter().map(|(_, part)| part.get_byte_count()).sum();
            copy.kind_indexes.push(kind_index);
            copy.layer_offsets.push(copy.layer_offsets[layer_index] + shape.kv_head_count * byte_count);
        }
        copy
    }

    /// Returns the length of the message.
    pub fn get_byte_count(&self) -> usize {
        self.layer_offsets[self.kind_indexes.len()]
    }

    fn split_layers(&self, pool: &ThreadPool) -> impl Iterator<Item = Range<usize>> + use<> {
        let (layer_count, thread_count) = (self.kind_indexes.len(), pool.get_thread_count());
        (0..thread_count).map(move |thread_index| split_evenly(layer_count, thread_count, thread_index))
    }

    /// Appends the message to `output`. If the tokens are damaged, it sets the mismatch flag of `cache`.
    pub fn export_tokens(&self, kernels: Kernels, pool: &ThreadPool, cache: &KvCache, output: &mut Vec<u8>) {
        let start = output.len();
        output.resize(start + self.get_byte_count(), 0);
        let mut remainder = &mut output[start..];
        let jobs = self.split_layers(pool).map(|layers| {
            let byte_count = self.layer_offsets[layers.end] - self.layer_offsets[layers.start];
            (layers, remainder.split_off_mut(..byte_count).expect("the output has all layers"))
        });
        pool.run_with(jobs, |_, (layers, mut output)| {
            for layer_index in layers {
                for (page, part) in &self.parts[self.kind_indexes[layer_index]] {
                    for kv_head in 0..cache.get_shape().kv_head_count {
                        let bytes = cache.get_page(layer_index, kv_head, *page);
                        let is_intact = export_part(kernels, part, bytes, &mut output);
                        cache.get_mismatch_flag().record_check(is_intact);
                    }
                }
            }
        });
    }

    /// Writes the `message` of `export_tokens` to `cache`. A page that was damaged stays so.
    pub fn import_tokens(&self, kernels: Kernels, pool: &ThreadPool, cache: &mut KvCache, message: &[u8]) {
        assert_eq!(message.len(), self.get_byte_count(), "the message has other runs");
        let kv_head_count = cache.get_shape().kv_head_count;
        if kv_head_count == 0 {
            return;
        }
        let maps: Vec<_> = (0..self.kind_indexes.len()).map(|layer_index| cache.get_page_map(layer_index)).collect();
        let total_byte_count = cache.get_bytes().len();
        let get_layer_start = |index: usize| maps.get(index).map_or(total_byte_count, |map| map.get_range(0, 0).start);
        let mut memory = cache.get_bytes_mut();
        let jobs = self.split_layers(pool).map(|layers| {
            let byte_count = get_layer_start(layers.end) - get_layer_start(layers.start);
            (layers, memory.split_off_mut(..byte_count).expect("the layers are consecutive"))
        });
        pool.run_with(jobs, |_, (layers, memory)| {
            let (start, mut message) = (get_layer_start(layers.start), &message[self.layer_offsets[layers.start]..]);
            for layer_index in layers {
                for (page, part) in &self.parts[self.kind_indexes[layer_index]] {
                    for range in (0..kv_head_count).map(|kv_head| maps[layer_index].get_range(kv_head, *page)) {
                        import_part(kernels, part, &mut memory[range.start - start..range.end - start], &mut message);
                    }
                }
            }
        });
    }
}

/// Copies `part` of `page` to the start of `output`, and advances that. Returns whether the copy matches the checksum.
fn export_part(kernels: Kernels, part: &CopiedPart, page: &[u8], output: &mut &mut [u8]) -> bool {
    let copy = output.split_off_mut(..part.get_byte_count()).expect("the output has all parts");
    let mut offset = 0;
    for range in &part.ranges {
        copy[offset..][..range.len()].copy_from_slice(&page[range.clone()]);
        offset += range.len();
    }
    let Some((checked_bytes, checksum_offset)) = &part.checked_bytes else { return true };
    // The receiver derives its checksum from the copy, so the copy is verified in place of its original.
    let starts = [checked_bytes.start].into_iter().chain(part.ranges.iter().map(|range| range.end));
    let gaps = starts.zip(part.ranges.iter().map(|range| range.start).chain([checked_bytes.end]));
    let checksums = gaps.map(|(start, end)| kernels.compute_checksum(&page[start..end]));
    checksums.fold(kernels.compute_checksum(copy), u32::wrapping_add) == read_word(&page[*checksum_offset..])
}

/// Copies the start of `message` to `part` of `page`, and advances it.
fn import_part(kernels: Kernels, part: &CopiedPart, page: &mut [u8], message: &mut &[u8]) {
    for range in &part.ranges {
        let bytes = message.split_off(..range.len()).expect("the message has all parts");
        if let Some((_, checksum_offset)) = part.checked_bytes {
            let old_checksum = kernels.compute_checksum(&page[range.clone()]);
            update_checksum(&mut page[checksum_offset..], kernels.compute_checksum(bytes).wrapping_sub(old_checksum));
        }
        page[range.clone()].copy_from_slice(bytes);
    }
}
