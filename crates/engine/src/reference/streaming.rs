//! The reference for a model that exceeds the memory: it loads one part at a time, and passes all recorded rows through it.

use caldera_checkpoint::{Checkpoint, ModelPart};
use caldera_kernels::{Kernels, PAGE_TOKEN_COUNT};
use caldera_model::{
    AttentionSplit, BatchState, Executor, LayerStates, ModelError, ModelShard, Numerics, Segment, StepTimer,
};
use caldera_sampling::Sampler;
use caldera_system::{MAX_THREAD_COUNT, WaitPolicy, release_free_memory};

use super::replay::{Chunk, RecordedGeneration, Replay};
use super::{Reference, assert_memory_is_intact, create_pool, encode_attachments};
use crate::api::Refusal;
use crate::error::LoadError;
use crate::shard::load_encoder;

#[derive(Clone, Copy, Debug)]
pub struct StreamingProgress {
    /// Only discarded tentative tokens need more than one pass through the model.
    pub pass_index: usize,
    pub part: ModelPart,
    /// 0 while the part loads.
    pub finished_row_count: usize,
    pub row_count: usize,
}

pub struct StreamingReference<'a> {
    pub checkpoint: &'a Checkpoint,
    pub kernels: Kernels,
    pub numerics: Numerics,
    pub thread_count: usize,
    pub report_progress: &'a dyn Fn(StreamingProgress),
}

fn count_pages(chunk: &Chunk) -> usize {
    (chunk.first_position + chunk.token_ids.len()).div_ceil(PAGE_TOKEN_COUNT)
}

pub(super) fn allocate_states(shard: &ModelShard, page_count: usize) -> Result<LayerStates, LoadError> {
    let byte_count = page_count * shard.get_kv_shape().get_page_byte_count();
    LayerStates::new(shard, page_count).map_err(|cause| LoadError::KvAllocation { byte_count, cause })
}

impl StreamingReference<'_> {
    /// Returns, for each record, the result of `Reference::generate` through the first token that the record lacks or has
    /// otherwise. `ReferenceMemory` predicts the memory.
    pub fn replay_records(&self, records: &[RecordedGeneration]) -> Result<Vec<Result<Vec<u32>, Refusal>>, LoadError> {
        let config = self.checkpoint.get_config();
        let mut replays: Vec<_> = records.iter().map(|&record| Replay::new(config, record)).collect();
        for pass_index in 0.. {
            let row_count = replays.iter().flat_map(|replay| &replay.chunks).map(|chunk| chunk.token_ids.len()).sum();
            if row_count == 0 {
                break;
            }
            for part in ModelPart::list_parts(config.layer_count) {
                self.run_part(&mut replays, StreamingProgress { pass_index, part, finished_row_count: 0, row_count })?;
                release_free_memory();
            }
        }
        Ok(replays.into_iter().map(|replay| replay.result).collect())
    }

    fn load_part(&self, part: ModelPart) -> Result<ModelShard, LoadError> {
        Ok(Reference::load(&self.checkpoint.select_part(part), self.kernels, self.numerics, self.thread_count)?.shard)
    }

    /// The records use one KV cache in turn.
    fn run_part(&self, replays: &mut [Replay], mut progress: StreamingProgress) -> Result<(), LoadError> {
        (self.report_progress)(progress);
        let (part, last_layer) = (progress.part, ModelPart::Layer(self.checkpoint.get_config().layer_count - 1));
        let keeps_all_rows = part != last_layer && part != ModelPart::OutputHead;
        let shard = self.load_part(part)?;
        let has_images =
            part == ModelPart::Embedding && replays.iter().any(|replay| !replay.generation.attachments.is_empty());
        let encoder = has_images.then(|| load_encoder(self.checkpoint, self.kernels, self.thread_count));
        let encoder = encoder.transpose().map_err(ModelError::from)?.flatten();
        let page_count = replays.iter().flat_map(|replay| &replay.chunks).map(count_pages).max().unwrap_or(0);
        let mut states = allocate_states(&shard, page_count)?;
        let pages = Vec::from_iter(0..page_count as u32);
        // The pool has all cores by default. If another process uses one, spinning threads delay the preempted thread.
        let pool = create_pool(self.thread_count.min(MAX_THREAD_COUNT), WaitPolicy::Park);
        let (mut batch, mut sampler) = (BatchState::default(), Sampler::new(self.kernels));
        for replay in replays.iter_mut().filter(|replay| !replay.chunks.is_empty()) {
            let mut chunks = std::mem::take(&mut replay.chunks);
            let attachments = if has_images { &replay.generation.attachments[..] } else { &[] };
            let image_rows = encode_attachments(encoder.as_ref(), attachments, &pool);
            for chunk in &mut chunks {
                let segment = Segment {
                    image_rows: &image_rows,
                    state_pages: None,
                    token_ids: &chunk.token_ids,
                    first_position: chunk.first_position,
                    pages: &pages[..count_pages(chunk)],
                    attention_split: AttentionSplit::Heads,
                    output_row_count: if keeps_all_rows { chunk.token_ids.len() } else { chunk.output_row_count },
                };
                let result = Executor::with_single_rank(&shard, &pool, &mut states, &mut StepTimer::default())
                    .run_part(&mut batch, part, segment, &mut chunk.state);
                assert_memory_is_intact(result, &shard, &states, &pool);
                if part == ModelPart::OutputHead {
                    replay.sample_chunk(&mut sampler, chunk, batch.list_logits());
                }
                progress.finished_row_count += chunk.token_ids.len();
                (self.report_progress)(progress);
            }
            match part {
                ModelPart::OutputHead => replay.finish_pass(),
                _ => replay.chunks = chunks,
            }
        }
        Ok(())
    }
}
