//! Upper estimates of the memory that both references allocate. journal/streaming-reference.md has measurements.

use caldera_checkpoint::{Checkpoint, ModelConfig, ModelPart};
use caldera_kernels::{PAGE_TOKEN_COUNT, PANEL_WIDTH, StatePages};
use caldera_model::{
    Numerics, Partition, RankWeights, SegmentState, get_kv_shape, get_state_shape, predict_mixer_row_byte_count,
};
use caldera_vision::ImageEncoder;

use super::CHUNK_ROW_COUNT;
use super::replay::{Sample, get_max_branch_row_count};
use crate::api::Generation;
use crate::error::LoadError;

/// One value in all forms that matrices read.
const ACTIVATION_BYTE_COUNT: usize = 10;
/// A stack, and the scratch buffers of the kernels.
const THREAD_BYTE_COUNT: usize = 2 << 20;
/// The unused ends of huge pages, and small allocations.
const SESSION_BYTE_COUNT: usize = 32 << 20;
/// The sampler's buffers, in rows of logits.
const SAMPLER_ROW_COUNT: usize = 8;

/// The sizes of a whole model, or of a `ModelPart`.
struct ModelSize {
    weight_byte_count: usize,
    page_byte_count: usize,
    /// The recurrent state of one sequence.
    state_byte_count: usize,
    vocabulary_size: usize,
}

impl ModelSize {
    fn new(checkpoint: &Checkpoint, numerics: Numerics) -> Result<Self, LoadError> {
        let config = checkpoint.get_config();
        // A router may have a second copy in BF16.
        let routers = checkpoint.get_tensors().layers.iter().filter_map(|layer| layer.router.as_ref());
        let copy_byte_count: usize = routers.map(|router| router.row_count * router.get_row_byte_count()).sum();
        let partition = Partition::new(config, 1)?;
        Ok(Self {
            weight_byte_count: RankWeights::predict_byte_count(checkpoint, partition.get_share(0)) + copy_byte_count,
            page_byte_count: get_kv_shape(config, numerics.kv_type, config.kv_head_count).get_page_byte_count(),
            state_byte_count: get_state_shape(config, config.head_count)
                .map_or(0, |shape| StatePages::ONLY_SEQUENCE_PAGE_COUNT * shape.get_page_byte_count()),
            vocabulary_size: config.vocabulary_size,
        })
    }
}

pub struct ReferenceMemory<'a> {
    config: &'a ModelConfig,
    whole_model: ModelSize,
    parts: Vec<ModelSize>,
    thread_count: usize,
    constraint_byte_count: usize,
    /// With one job on each thread.
    encoder_byte_count: usize,
}

impl<'a> ReferenceMemory<'a> {
    /// `constraint_byte_count` bounds the state of one generation's constraint until its `release_state`.
    pub fn new(
        checkpoint: &'a Checkpoint,
        numerics: Numerics,
        thread_count: usize,
        constraint_byte_count: usize,
    ) -> Result<Self, LoadError> {
        let config = checkpoint.get_config();
        let parts = ModelPart::list_parts(config.layer_count)
            .map(|part| ModelSize::new(&checkpoint.select_part(part), numerics))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            config,
            whole_model: ModelSize::new(checkpoint, numerics)?,
            parts,
            thread_count,
            constraint_byte_count,
            encoder_byte_count: checkpoint
                .get_image_encoder()
                .map_or(0, |model| ImageEncoder::predict_byte_count(model, thread_count, thread_count)),
        })
    }

    /// Returns the widths of the inputs of the matrices, with the channels of all active experts as one input.
    fn list_input_widths(&self) -> [usize; 4] {
        let config = self.config;
        let dense_size = (0..config.layer_count).map(|index| config.get_dense_ffn_size(index)).max().unwrap_or(0);
        let expert_size = config.experts.as_ref().map_or(0, |experts| experts.active_count * experts.ffn_size);
        [config.hidden_size, config.head_count * config.value_size, dense_size, expert_size]
    }

    /// A loading thread has up to three copies of a panel.
    fn predict_thread_byte_count(&self) -> usize {
        let panel_value_count = PANEL_WIDTH * self.list_input_widths().into_iter().max().unwrap_or(0);
        self.thread_count * (THREAD_BYTE_COUNT + 3 * panel_value_count * size_of::<f32>())
    }

    /// Returns the KV and the buffers with which `model` runs `generation`.
    fn predict_session_byte_count(&self, model: &ModelSize, generation: &Generation, logit_row_count: usize) -> usize {
        let (config, token_count) = (self.config, generation.get_kv_length_limit(self.config.context_length));
        let has_indexer = config.get_latent().is_some_and(|latent| latent.indexer.is_some());
        let score_count = if has_indexer || config.get_compressed().is_some() { token_count } else { 0 };
        // Queries, keys, values, the packed queries and the partial results of attention.
        let head_value_count = 3 * config.head_count * (config.head_size + config.value_size);
        let row_byte_count = ACTIVATION_BYTE_COUNT * self.list_input_widths().iter().sum::<usize>()
            + size_of::<f32>() * (config.hidden_size + head_value_count + score_count)
            + size_of::<i64>() * config.hidden_size
            + predict_mixer_row_byte_count(config, config.head_count);
        let image_row_count: usize = generation.attachments.iter().map(|image| image.get_positions().len()).sum();
        SESSION_BYTE_COUNT
            + self.constraint_byte_count
            + CHUNK_ROW_COUNT * row_byte_count
            + image_row_count * config.hidden_size * size_of::<f32>()
            + (logit_row_count + SAMPLER_ROW_COUNT) * model.vocabulary_size * size_of::<f32>()
            + token_count.div_ceil(PAGE_TOKEN_COUNT) * model.page_byte_count
            + model.state_byte_count
    }

    /// Returns the memory of a `Reference` that runs up to one of `generations` on each thread.
    pub fn predict_whole_model_byte_count(&self, generations: &[&Generation]) -> usize {
        let model = &self.whole_model;
        let mut session_byte_counts: Vec<_> =
            generations.iter().map(|generation| self.predict_session_byte_count(model, generation, 1)).collect();
        session_byte_counts.sort_unstable();
        let session_byte_count: usize = session_byte_counts.iter().rev().take(self.thread_count).sum();
        model.weight_byte_count + self.encoder_byte_count + self.predict_thread_byte_count() + session_byte_count
    }

    /// Returns the memory of a `StreamingReference` for any subset of `generations`, without `predict_record_byte_count`.
    pub fn predict_part_byte_count(&self, generations: &[&Generation]) -> usize {
        let longest =
            generations.iter().max_by_key(|generation| generation.get_kv_length_limit(self.config.context_length));
        let count_outputs = |generation: &&Generation| {
            generation.get_length_limit(self.config.context_length).saturating_sub(generation.prompt.len())
        };
        let logit_row_count = generations.iter().map(count_outputs).max().unwrap_or(0).min(CHUNK_ROW_COUNT);
        let byte_counts = self.parts.iter().filter_map(|part| {
            Some(part.weight_byte_count + self.predict_session_byte_count(part, longest?, logit_row_count))
        });
        byte_counts.max().unwrap_or(0) + self.encoder_byte_count + self.predict_thread_byte_count()
    }

    /// Returns what a `StreamingReference` keeps of `generation` between the parts.
    pub fn predict_record_byte_count(&self, generation: &Generation) -> usize {
        let context_length = self.config.context_length;
        let row_count =
            generation.get_length_limit(context_length) + get_max_branch_row_count(generation, context_length);
        row_count * (SegmentState::predict_row_byte_count(self.config) + size_of::<Sample>() + 2 * size_of::<u32>())
    }
}
