//! Allocates the buffers of batches before the first epoch. Otherwise streams wait for their page faults in the first large step.

use caldera_checkpoint::ModelConfig;
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::{AttentionSplit, BatchLayout, Executor, RankShare, Segment};

use super::Rank;
use crate::scheduler::{MAX_BUFFERED_ROW_COUNT, MAX_CHUNK_ROW_COUNT, MAX_STEP_ROW_COUNT, get_max_sampled_row_count};

/// Enough for the peak with drafts, and a follow-up turn.
const BATCH_ROW_COUNT: usize = 256;

/// A first micro-batch keeps the size of an undivided batch, and a second one half of that.
const MAX_ROW_CAPACITY: usize = (MAX_CHUNK_ROW_COUNT + MAX_STEP_ROW_COUNT) * 3 / 2;
/// The output head, the outgoing and the incoming messages, and the frames.
const LOGITS_COPY_COUNT: usize = 4;
/// The peak while a tokenizer is built, and the samplers of the threads. See journal/bug-memory-exceeds-limit.md.
const BYTE_COUNT_PER_VOCABULARY_TOKEN: usize = 4 << 10;

/// Returns an estimate of the memory that the largest steps and the tokenizer need beyond the usual buffers, which take
/// `buffer_byte_count` for `MAX_BUFFERED_ROW_COUNT` rows.
pub fn predict_peak_reserve(config: &ModelConfig, share: &RankShare, buffer_byte_count: usize) -> usize {
    // With standby copies, a rank may also compute the share of another one.
    let share_count = 1 + usize::from(share.has_standby_copies);
    let count_channels = |ffn_size| share_count * share.get_ffn_channels(ffn_size).len();
    let expert_channel_count =
        config.experts.as_ref().map_or(0, |experts| experts.active_count * count_channels(experts.ffn_size));
    let head_channel_count = share.stored_heads.len() * (config.head_size + config.value_size);
    let row_byte_count =
        (count_channels(config.ffn_size) + expert_channel_count + head_channel_count) * size_of::<f32>();
    let logit_count = get_max_sampled_row_count(config.vocabulary_size) * share_count * share.vocabulary.len();
    buffer_byte_count / MAX_BUFFERED_ROW_COUNT * (MAX_ROW_CAPACITY - MAX_BUFFERED_ROW_COUNT)
        + MAX_ROW_CAPACITY * row_byte_count
        + LOGITS_COPY_COUNT * logit_count * size_of::<f32>()
        + config.vocabulary_size * BYTE_COUNT_PER_VOCABULARY_TOKEN
}

impl Rank {
    /// Begins a batch and the largest chunk, which computes no layer and touches no KV.
    pub(super) fn allocate_buffers(&mut self) {
        // The layout of a dense model's smaller chunks depends on the links, and the buffers of another would be wasted.
        if self.shard.config.experts.is_none() {
            return;
        }
        let max_row_count = self.options.scheduler.max_prefill_row_count.min(self.shard.config.context_length);
        let mut executor = Executor::with_single_rank(&self.shard, &self.pool, &mut self.kv_cache, &mut self.timer);
        for (batch, row_limit) in [(&mut self.batch, BATCH_ROW_COUNT), (&mut self.chunk, MAX_CHUNK_ROW_COUNT)] {
            let row_count = row_limit.min(max_row_count);
            let segment = Segment {
                token_ids: &vec![0; row_count],
                first_position: 0,
                pages: &Vec::from_iter(0..row_count.div_ceil(PAGE_TOKEN_COUNT) as u32),
                attention_split: AttentionSplit::Heads,
                output_row_count: 0,
            };
            // Groups of several ranks usually divide large batches.
            let is_divided = self.shard.share.rank_count > 1;
            let layout = BatchLayout { split_row: is_divided.then_some(row_count / 2), ..BatchLayout::default() };
            executor.begin_batch(batch, &[segment], layout);
        }
        self.timer = Default::default();
    }
}
