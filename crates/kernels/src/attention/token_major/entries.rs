//! Computes the entries of a `KvLayer::PooledEntries`, each of which stands for a pool of consecutive tokens.

use caldera_system::{SharedSlice, ThreadPool};

use super::super::KvCache;
use super::batch::TokenBatch;
use super::heads::HeadSource;
use super::pool::{compute_pool_key, get_slot_byte_count, store_slot};
use super::run_jobs;
use super::store::StoreScratch;
use crate::kernel_set::{Kernels, dispatch};

impl Kernels {
    /// Each row that completes a pool gets a row of `output`: for each channel, the pool's values weighted by the softmax
    /// of its gates. The other rows leave both in the cache. A pool of one token has that token's values, and no gates.
    ///
    /// Panics unless layer `layer_index` of `cache`, which has one KV head, has pooled entries of the size of the sources.
    pub fn pool_entries(
        self,
        pool: &ThreadPool,
        batch: &mut TokenBatch,
        (cache, layer_index): (&mut KvCache, usize),
        [values, gates]: [HeadSource; 2],
        output: &mut [f32],
    ) {
        let (layout, page_map) = (cache.get_token_major_layout(layer_index), cache.get_page_map(layer_index));
        let (size, pool_size, writes) = (layout.shape.value_size, layout.shape.index_pool_size, &batch.writes);
        assert!(layout.has_pooled_entries && [values.size, gates.size] == [size; 2], "wrong sources for {layout:?}");
        let (bytes, mismatch_flag) = cache.split_bytes_and_flag();
        let (bytes, output) = (SharedSlice::new(bytes), SharedSlice::new(output));
        run_jobs(pool, &mut batch.store_scratches, writes.len(), |scratch, job_index| {
            let (StoreScratch { lines, bytes: last_slot, pool_key, .. }, write) = (scratch, &writes[job_index]);
            // SAFETY: `set_sequences` checked that the pages and the rows of the writes are distinct.
            let (page, output) = unsafe {
                (
                    bytes.get_mut(page_map.get_range(0, write.page)),
                    output.get_mut(write.rows.start * size..write.rows.end * size),
                )
            };
            last_slot.resize(get_slot_byte_count(size), 0);
            let rows = (write.first_token..).zip(write.rows.clone()).zip(output.chunks_exact_mut(size));
            dispatch!(self, |simd| for ((token, row), entry) in rows {
                let sources = ([&values, &gates], [row, 0]);
                if pool_size == 1 {
                    entry.copy_from_slice(bytemuck::cast_slice(values.load_head(simd, row, 0, lines)));
                } else if !(token + 1).is_multiple_of(pool_size) {
                    store_slot(simd, &mut page[layout.locate_pool_slots(token..token + 1)], sources, lines);
                } else {
                    store_slot(simd, last_slot, sources, lines);
                    let slots =
                        page[layout.locate_pool_slots(token + 1 - pool_size..token)].chunks_exact(last_slot.len());
                    mismatch_flag.record_check(compute_pool_key(
                        simd,
                        (slots.chain([&last_slot[..]]), size),
                        None,
                        pool_key,
                    ));
                    entry.copy_from_slice(&bytemuck::cast_slice(pool_key)[..size]);
                }
            });
        });
    }
}
