//! The phases of a call that work on rows: storing keys and values, preparing queries, and writing outputs.

use bytemuck::Zeroable;
use caldera_system::prefetch_into_l1;

use super::Line;
use super::execute::AttentionCall;
use super::format::{KvType, QuantizedHead};
use super::head::{BATCH_HEAD_COUNT, HeadBatch, HeadScratch, get_hadamard_order, with_head_batch};
use super::partial::normalize_partial;
use super::plan::StepData;
use super::schedule::{Query, StoreJob};
use crate::activations::BLOCK_WIDTH;
use crate::checksum::update_checksum;
use crate::simd::{LANE_COUNT, Simd};

#[derive(Zeroable)]
pub(super) struct RowScratch {
    heads: HeadScratch,
    keys: [QuantizedHead; BATCH_HEAD_COUNT],
    values: [QuantizedHead; BATCH_HEAD_COUNT],
}

impl AttentionCall<'_> {
    /// Requests the heads that `stores` and `queries` read. Other threads have just written most of them, and the
    /// transfers would otherwise start only as each phase reaches them.
    #[inline(always)]
    pub(super) fn prefetch_heads(&self, stores: &[StoreJob], queries: &[Query]) {
        let shape = &self.step.shape;
        let prefetch_head = |row: usize, head_index: usize| {
            let values = &self.input.qkv[row * self.row_width + head_index * shape.head_size..][..shape.head_size];
            prefetch_into_l1(bytemuck::cast_slice(values));
        };
        for job in stores {
            let key_index = shape.query_head_kv_heads.len() + job.kv_head;
            prefetch_head(job.row, key_index);
            prefetch_head(job.row, key_index + shape.kv_head_count);
        }
        queries.iter().for_each(|query| prefetch_head(query.row, query.head));
    }

    /// Applies the steps that Q and K have in common. Head `i` of `batch` has the row and the KV head of element
    /// `i` of `heads`.
    #[inline(always)]
    fn transform_heads<S: Simd>(
        &self,
        simd: S,
        [norm, factors]: [Option<&[f32]>; 2],
        heads: impl Iterator<Item = (usize, usize)> + Clone,
        batch: &mut HeadBatch,
    ) {
        if let Some(weights) = norm {
            batch.apply_rms_norm(simd, weights, self.input.epsilon);
        }
        if self.input.is_rotated {
            batch.apply_rope(simd, &self.step.shape.rope, &self.step.rope_tables, heads.clone().map(|(row, _)| row));
        }
        if let Some(factors) = factors {
            batch.scale_channels(simd, heads.map(|(_, kv_head)| &factors[kv_head * self.step.shape.head_size..]));
        }
        batch.apply_hadamard(simd);
    }

    /// Runs at most `BATCH_HEAD_COUNT` store jobs.
    #[inline(always)]
    pub(super) fn store_tokens<S: Simd>(&self, simd: S, jobs: &[StoreJob], scratch: &mut RowScratch) {
        let StepData { shape, layout, .. } = self.step;
        let first_key = shape.query_head_kv_heads.len();
        let list_heads = |first_head: usize| jobs.iter().map(move |job| (job.row, first_head + job.kv_head));
        with_head_batch!(simd, shape.head_size, &mut scratch.heads, |batch| {
            batch.load_heads(simd, self.input, self.row_width, list_heads(first_key));
            self.transform_heads(simd, [self.input.key_norm, self.input.key_factors], list_heads(0), batch);
            batch.quantize_keys(simd, layout.kv_type.get_key_bits(), &mut scratch.keys);

            batch.load_heads(simd, self.input, self.row_width, list_heads(first_key + shape.kv_head_count));
            batch.apply_hadamard(simd);
            batch.quantize_values(simd, layout.kv_type, &mut scratch.values);

            let (page_map, layout) = (self.page_map, *layout);
            for ((job, key), value) in jobs.iter().zip(&scratch.keys).zip(&scratch.values) {
                let page_start = page_map.get_range(job.kv_head, job.page).start;
                let [group, checksum] = layout.locate_group(page_start, job.group_index);
                // SAFETY: `prepare` checked that the page occurs once in the batch, and gave all stores to this group
                // to one thread. Any other thread that reads the group first waits for this thread.
                let (group, checksum) = unsafe { (self.cache.get_mut(group), self.cache.get_mut(checksum)) };
                let difference = layout.store_token(simd, group, job.token, [key, value], batch.get_padded_size());
                update_checksum(checksum, difference);
            }
        });
        for job in jobs {
            self.mismatch_flag.record_check(job.kv_head > 0 || self.step.is_rope_table_intact(simd, job.row));
        }
    }

    #[inline(always)]
    pub(super) fn prepare_queries<S: Simd>(
        &self,
        simd: S,
        queries: &[Query],
        scratch: &mut RowScratch,
        targets: &mut [QuantizedHead],
    ) {
        let &StepData { ref shape, score_factor, .. } = self.step;
        with_head_batch!(simd, self.step.shape.head_size, &mut scratch.heads, |batch| {
            for (queries, targets) in queries.chunks(BATCH_HEAD_COUNT).zip(targets.chunks_mut(BATCH_HEAD_COUNT)) {
                batch.load_heads(simd, self.input, self.row_width, queries.iter().map(|query| (query.row, query.head)));
                let heads = queries.iter().map(|query| (query.row, shape.query_head_kv_heads[query.head]));
                self.transform_heads(simd, [self.input.query_norm, self.input.query_factors], heads, batch);
                match shape.kv_type {
                    KvType::All8 => batch.quantize_byte_queries(simd, score_factor, targets),
                    kv_type => batch.quantize_queries(simd, score_factor, kv_type.get_key_bits(), targets),
                }
            }
        });
    }

    /// Writes the outputs of `queries` from `states`, the merged results of all their spans.
    ///
    /// # Safety
    /// No other thread may write the outputs of `queries`.
    #[inline(always)]
    pub(super) unsafe fn write_outputs<S: Simd>(
        &self,
        simd: S,
        queries: &[Query],
        states: &[Line],
        scratch: &mut RowScratch,
    ) {
        with_head_batch!(simd, self.step.shape.head_size, &mut scratch.heads, |batch| {
            let padded_size = batch.get_padded_size();
            let mut states = states.chunks_exact(padded_size / LANE_COUNT + 1);
            for queries in queries.chunks(BATCH_HEAD_COUNT) {
                batch.clear();
                for (_, state) in queries.iter().zip(&mut states) {
                    normalize_partial(simd, state, get_hadamard_order(padded_size) as f32, batch.push_head());
                }
                batch.apply_hadamard(simd);
                batch.clear_padding();
                for (index, query) in queries.iter().enumerate() {
                    let first_block = query.head * (padded_size / BLOCK_WIDTH);
                    for (offset, [low, high]) in batch.get_head(index).as_chunks().0.iter().enumerate() {
                        let vectors = [simd.load_f32(&low.0), simd.load_f32(&high.0)];
                        // SAFETY: `prepare` checked that rows do not overlap, so one query has this row and head.
                        unsafe { self.output.write_block(simd, query.row, first_block + offset, vectors) };
                    }
                }
            }
        });
    }
}
