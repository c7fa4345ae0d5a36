//! Stores the keys and values of a batch's rows.

use bytemuck::Zeroable;
use caldera_system::{SharedSlice, ThreadPool};

use super::super::{KvCache, Line};
use super::batch::{PageWrite, TokenBatch};
use super::format::PageLayout;
use super::heads::{HeadSource, Integers};
use super::pool::{PoolGates, compute_pool_key, get_slot_byte_count, store_slot};
use super::{MAX_TOKEN_MAJOR_SIZE, run_jobs};
use crate::activations::BLOCK_WIDTH;
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::Simd;

#[derive(Clone, Copy)]
pub struct TokenInput<'a> {
    /// This source and the next have `TokenMajorShape::head_count` heads for each KV head of the cache.
    pub keys: HeadSource<'a>,
    pub values: HeadSource<'a>,
    /// One head for each KV head of the cache. Required if the layer has an indexer.
    pub index_keys: Option<HeadSource<'a>>,
    /// Required if only the index keys are pooled. With pooled entries, the other sources have a row for each whole pool.
    pub pool_gates: Option<PoolGates<'a>>,
}

#[derive(Default)]
pub(super) struct StoreScratch {
    pub(super) lines: Vec<Line>,
    integers: Vec<Integers>,
    pub(super) bytes: Vec<u8>,
    pub(super) pool_key: Vec<Line>,
}

impl Kernels {
    /// Sets the mismatch flag of `cache` if the RoPE table of the keys or the slot of a pool is damaged.
    ///
    /// Panics if layer `layer_index` of `cache` is not token-major, or if its shape differs from that of `input`.
    pub fn store_tokens(
        self,
        pool: &ThreadPool,
        batch: &mut TokenBatch,
        cache: &mut KvCache,
        layer_index: usize,
        input: TokenInput,
    ) {
        let (layout, page_map) = (cache.get_token_major_layout(layer_index), cache.get_page_map(layer_index));
        assert_eq!(input.index_keys.map_or(0, |keys| keys.size), layout.shape.index_key_size, "wrong index key size");
        let has_pooled_keys = layout.shape.index_pool_size > 1 && !layout.has_pooled_entries;
        assert_eq!(input.pool_gates.is_some(), has_pooled_keys, "wrong pool_gates for {layout:?}");
        let (kv_head_count, writes) = (cache.get_shape().kv_head_count, &batch.writes);
        let (bytes, mismatch_flag) = cache.split_bytes_and_flag();
        let bytes = SharedSlice::new(bytes);
        run_jobs(pool, &mut batch.store_scratches, writes.len() * kv_head_count, |scratch, job_index| {
            let (write, kv_head) = (&writes[job_index / kv_head_count], job_index % kv_head_count);
            // SAFETY: `set_sequences` checked that the pages of the writes are distinct.
            let page = unsafe { bytes.get_mut(page_map.get_range(kv_head, write.page)) };
            mismatch_flag
                .record_check(dispatch!(self, |simd| scratch.store_rows(simd, &layout, &input, write, kv_head, page)));
            if let (0, Some((table, _))) = (kv_head, input.keys.rope.or(input.values.rope)) {
                mismatch_flag.record_check(table.are_rows_intact(self, write.rows.clone()));
            }
        });
    }
}

impl StoreScratch {
    /// Returns whether the slots that it has read are intact.
    #[inline(always)]
    fn store_rows<S: Simd>(
        &mut self,
        simd: S,
        layout: &PageLayout,
        input: &TokenInput,
        write: &PageWrite,
        kv_head: usize,
        page: &mut [u8],
    ) -> bool {
        let (Self { lines, integers, bytes, pool_key }, mut is_intact) = (self, true);
        integers.resize(MAX_TOKEN_MAJOR_SIZE / BLOCK_WIDTH, Integers::zeroed());
        bytes.resize(layout.index_key.get_byte_count().max(layout.get_record_byte_count()), 0);
        let (pool_size, rows) = (layout.shape.index_pool_size, (write.first_token..).zip(write.rows.clone()));
        let record_token_count = if layout.has_pooled_entries { pool_size } else { 1 };
        for (token, row) in rows.filter(|(token, _)| (token + 1).is_multiple_of(record_token_count)) {
            let token = token / record_token_count;
            for head in 0..layout.shape.head_count {
                let source = [row, kv_head * layout.shape.head_count + head];
                let (mut scales, mut offset) = ([0.0; 2], 0);
                for (scale, (heads, format)) in
                    scales.iter_mut().zip([(&input.keys, layout.key), (&input.values, layout.value)])
                {
                    *scale = heads.quantize_head(simd, source, format, lines, integers);
                    format.encode_integers(integers, &mut bytes[offset..]);
                    offset += format.get_byte_count();
                }
                // A NaN key scale makes the softmax sum NaN, so it also reports a non-finite value.
                let scales = if scales[1].is_nan() { [f32::NAN; 2] } else { scales };
                layout.store_token(simd, page, [head, token], scales, &bytes[..offset]);
            }
            let Some(mut keys) = input.index_keys else { continue };
            let (mut source, mut key_index) = ([row, kv_head], token);
            if let Some(PoolGates { gates, biases }) = &input.pool_gates {
                store_slot(
                    simd,
                    &mut page[layout.locate_pool_slots(token..token + 1)],
                    ([&keys, gates], source),
                    lines,
                );
                if !(token + 1).is_multiple_of(pool_size) {
                    continue;
                }
                (source, key_index) = ([0, 0], token / pool_size);
                let slots = &page[layout.locate_pool_slots(token + 1 - pool_size..token + 1)];
                let slots = slots.chunks_exact(get_slot_byte_count(keys.size));
                is_intact &= compute_pool_key(simd, (slots, keys.size), Some(biases), pool_key);
                keys = HeadSource::new(bytemuck::cast_slice(pool_key), 0, keys.size);
            }
            let scale = keys.quantize_head(simd, source, layout.index_key, lines, integers);
            layout.index_key.encode_integers(integers, bytes);
            layout.store_index_key(page, key_index, scale, bytes);
        }
        is_intact
    }
}
