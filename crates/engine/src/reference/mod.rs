//! The single-machine reference: one request at a time, without sockets, batching, cache reuse or speculation.

mod divergence;
mod memory;
mod replay;
mod streaming;

use caldera_checkpoint::{Checkpoint, ModelConfig};
use caldera_collective::CollectiveError;
use caldera_kernels::{Kernels, PAGE_TOKEN_COUNT};
use caldera_model::{
    AttentionSplit, BatchState, Executor, ImageRows, LayerStates, LoadOptions, ModelError, ModelShard, Numerics,
    Partition, Segment, StepTimer,
};
use caldera_sampling::{LogitsProcessor, Lookahead, RowSampling, SampledToken, Sampler};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};
use caldera_vision::{Attachment, ImageEncoder};

pub use self::divergence::{Divergence, DivergenceMeasurement};
pub use self::memory::ReferenceMemory;
pub use self::replay::RecordedGeneration;
pub use self::streaming::{StreamingProgress, StreamingReference};
use crate::api::{Generation, GroupLimits, Refusal};
use crate::error::LoadError;
use crate::shard::{load_encoder, load_shard};

const CHUNK_ROW_COUNT: usize = 256;

fn create_pool(thread_count: usize, wait_policy: WaitPolicy) -> ThreadPool {
    ThreadPool::new(&PoolOptions { thread_count, wait_policy, cores: Vec::new() })
}

fn validate_generation(config: &ModelConfig, generation: &Generation) -> Result<(), Refusal> {
    let ModelConfig { context_length, vocabulary_size, .. } = *config;
    let limits = GroupLimits { context_length, vocabulary_size, kv_token_capacity: context_length, queue_limit: 0 };
    limits.validate_generation(generation)
}

/// Panics if the pass with `result` has read damaged data. The reference has no epoch that could repeat the pass.
fn assert_memory_is_intact(
    result: Result<(), CollectiveError>,
    shard: &ModelShard,
    states: &LayerStates,
    pool: &ThreadPool,
) {
    shard.weights.verify_vectors(shard.kernels, pool);
    assert!(
        result.is_ok() && !shard.weights.has_mismatch() && !states.has_mismatch(),
        "this machine has a memory error"
    );
}

/// Panics unless `attachments` were prepared for the model of `encoder`, and after a memory error.
fn encode_attachments(encoder: Option<&ImageEncoder>, attachments: &[Attachment], pool: &ThreadPool) -> Vec<ImageRows> {
    let encode_attachment = |attachment: &Attachment| {
        let encoder = encoder.expect("only a model with an encoder accepts images");
        let values = encoder.encode_tile(&attachment.tile, pool).ok();
        let values = values.filter(|_| !encoder.get_mismatch_flag().has_mismatch());
        ImageRows {
            first_position: attachment.get_positions().start,
            values: values.expect("this machine has a memory error"),
        }
    };
    attachments.iter().map(encode_attachment).collect()
}

fn sample_row(sampler: &mut Sampler, logits: &[f32], row: &RowSampling) -> Result<SampledToken, Refusal> {
    let sets = row.wait_for_token_sets(None).map_err(|_| Refusal::ConstraintFailed)?;
    sampler.sample_token(logits, row, &sets).ok_or(Refusal::NonFiniteValue)
}

/// Holds the whole model. Several threads may run one request each.
pub struct Reference {
    shard: ModelShard,
    encoder: Option<ImageEncoder>,
}

/// The state of one request.
struct ReferenceSession<'a> {
    shard: &'a ModelShard,
    pool: ThreadPool,
    states: LayerStates,
    pages: Vec<u32>,
    batch: BatchState,
    image_rows: Vec<ImageRows>,
    position: usize,
}

impl<'a> ReferenceSession<'a> {
    fn new(shard: &'a ModelShard, token_count: usize, thread_count: usize) -> Result<Self, Refusal> {
        let page_count = token_count.div_ceil(PAGE_TOKEN_COUNT);
        let states = LayerStates::new(shard, page_count)
            .map_err(|_| Refusal::KvCapacityExceeded { token_count, kv_token_capacity: 0 })?;
        Ok(Self {
            shard,
            pool: create_pool(thread_count, WaitPolicy::Spin),
            states,
            pages: (0..page_count as u32).collect(),
            batch: BatchState::default(),
            image_rows: Vec::new(),
            position: 0,
        })
    }

    /// Appends `token_ids` to the context, and returns the logits after each of the last `output_count`.
    fn append_tokens(&mut self, token_ids: &[u32], output_count: usize) -> Result<Vec<f32>, Refusal> {
        let (mut logits, first_output_position) = (Vec::new(), self.position + token_ids.len() - output_count);
        for chunk in token_ids.chunks(CHUNK_ROW_COUNT) {
            let end_position = self.position + chunk.len();
            let segment = Segment {
                image_rows: &self.image_rows,
                state_pages: None,
                token_ids: chunk,
                first_position: std::mem::replace(&mut self.position, end_position),
                pages: &self.pages[..end_position.div_ceil(PAGE_TOKEN_COUNT)],
                attention_split: AttentionSplit::Heads,
                output_row_count: end_position.saturating_sub(first_output_position).min(chunk.len()),
            };
            let timer = &mut StepTimer::default();
            let mut executor = Executor::with_single_rank(self.shard, &self.pool, &mut self.states, timer);
            let result = executor.run_step(&mut self.batch, &[segment]);
            assert_memory_is_intact(result, self.shard, &self.states, &self.pool);
            if self.batch.list_row_failures().any(|has_failed| has_failed) {
                return Err(Refusal::NonFiniteValue);
            }
            self.batch.list_logits().for_each(|row| logits.extend_from_slice(row));
        }
        Ok(logits)
    }
}

impl Reference {
    pub fn load(
        checkpoint: &Checkpoint,
        kernels: Kernels,
        numerics: Numerics,
        thread_count: usize,
    ) -> Result<Self, LoadError> {
        let partition = Partition::new(checkpoint.get_config(), 1)?;
        let options = LoadOptions { cache_directory: None, thread_count, progress: &|_, _| {} };
        let encoder = load_encoder(checkpoint, kernels, thread_count).map_err(ModelError::from)?;
        Ok(Self { shard: load_shard(checkpoint, &partition, 0, (kernels, numerics), options)?, encoder })
    }

    /// Returns the tokens that follow `generation.generated`.
    pub fn generate(&self, generation: &Generation, thread_count: usize) -> Result<Vec<u32>, Refusal> {
        validate_generation(&self.shard.config, generation)?;
        let context_length = self.shard.config.context_length;
        let mut session =
            ReferenceSession::new(&self.shard, generation.get_kv_length_limit(context_length), thread_count)?;
        session.image_rows = encode_attachments(self.encoder.as_ref(), &generation.attachments, &session.pool);
        let (mut sampler, mut processor) = (Sampler::new(self.shard.kernels), LogitsProcessor::default());
        let (mut current, mut lookahead) = (generation.clone(), Lookahead::default());
        while current.get_finish_reason(context_length).is_none() {
            let tentative_ids = lookahead.list_token_ids();
            let row = processor.plan_lookahead_row(current.get_sampling_context(), &tentative_ids);
            let token_ids = [&current.prompt[..], &current.generated, &tentative_ids].concat();
            // A substitute overwrites the KV of the discarded tokens.
            session.position = session.position.min(token_ids.len() - 1);
            let logits = session.append_tokens(&token_ids[session.position..], 1)?;
            let sample = sample_row(&mut sampler, &logits, &row)?;
            let released_tokens = lookahead.push_sample(sample, current.count_free_positions(context_length));
            for (token_id, _) in released_tokens.map_err(|_| Refusal::ConstraintFailed)? {
                if current.get_finish_reason(context_length).is_none() {
                    current.generated.push(token_id);
                }
            }
        }
        Ok(current.generated.split_off(generation.generated.len()))
    }

    /// Returns one row of logits for each position of `token_ids` from `first_output_position` on.
    pub fn compute_logits(
        &self,
        token_ids: &[u32],
        first_output_position: usize,
        thread_count: usize,
    ) -> Result<Vec<f32>, Refusal> {
        let vocabulary_size = self.shard.config.vocabulary_size;
        if token_ids.iter().any(|&token_id| token_id as usize >= vocabulary_size) {
            return Err(Refusal::InvalidTokenId { vocabulary_size });
        }
        let output_count = token_ids.len().saturating_sub(first_output_position);
        ReferenceSession::new(&self.shard, token_ids.len(), thread_count)?.append_tokens(token_ids, output_count)
    }
}

#[cfg(test)]
mod tests {
    use caldera_checkpoint::OpenOptions;

    use super::*;

    #[test]
    #[should_panic(expected = "this machine has a memory error")]
    fn reference_gives_no_logits_from_damaged_weights() {
        let checkpoint = Checkpoint::open("generated:tiny", OpenOptions::default()).unwrap();
        let reference = Reference::load(&checkpoint, Kernels::detect(), Numerics::default(), 1).unwrap();
        reference.shard.weights.output.get_mismatch_flag().record_check(false);
        let _ = reference.compute_logits(&[5], 0, 1);
    }
}
