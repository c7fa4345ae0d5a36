//! Generates a recorded request again from samples that are computed ahead, on the assumption that the record is right.
//!
//! The record gives the input of every row, except those after tentative tokens that were discarded. Such a branch grows
//! by one token in each pass through the model, and all branches of a record share the passes.

use std::collections::{BTreeMap, BTreeSet};

use caldera_checkpoint::ModelConfig;
use caldera_model::SegmentState;
use caldera_sampling::{Constraint, LogitsProcessor, Lookahead, SampledToken, Sampler, SamplingContext};

use super::{CHUNK_ROW_COUNT, sample_row, validate_generation};
use crate::api::{Generation, Refusal};

/// A request, and the output that is to be compared with the reference. `generation.generated` is empty.
#[derive(Clone, Copy)]
pub struct RecordedGeneration<'a> {
    pub generation: &'a Generation,
    pub token_ids: &'a [u32],
}

/// An output that leaves the record: (the length of the common prefix, the tokens after it).
type Branch = (usize, Vec<u32>);
pub(super) type Sample = Result<SampledToken, Refusal>;

/// Returns the most rows that the branches of `generation` get in one pass. Further branches wait for a later pass.
pub(super) fn get_max_branch_row_count(generation: &Generation, context_length: usize) -> usize {
    let output_length = generation.get_kv_length_limit(context_length).saturating_sub(generation.prompt.len());
    if generation.constraint.is_some() { output_length.max(CHUNK_ROW_COUNT) } else { 0 }
}

/// Consecutive rows that form one batch.
pub(super) struct Chunk {
    pub token_ids: Vec<u32>,
    pub first_position: usize,
    pub output_row_count: usize,
    pub state: SegmentState,
    is_branch: bool,
}

pub(super) struct Replay<'a> {
    pub generation: Generation,
    /// The recorded tokens that are the input of a row.
    input_ids: &'a [u32],
    context_length: usize,
    processor: LogitsProcessor,
    /// The sample after each prefix of `input_ids`, up to the first error.
    samples: Vec<Sample>,
    branch_samples: BTreeMap<Branch, Sample>,
    /// The rows of the next pass. Each chunk overwrites the KV from its first position on, so their order matters.
    pub chunks: Vec<Chunk>,
    /// It is final when `chunks` is empty.
    pub result: Result<Vec<u32>, Refusal>,
}

impl<'a> Replay<'a> {
    pub fn new(config: &ModelConfig, RecordedGeneration { generation, token_ids }: RecordedGeneration<'a>) -> Self {
        assert!(generation.generated.is_empty(), "a record starts at the first output token");
        let mut generation = generation.clone();
        generation.sampling.top_logprob_count = None;
        let (prompt, context_length) = (&generation.prompt[..], config.context_length);
        let max_input_count = generation.get_length_limit(context_length).saturating_sub(prompt.len() + 1);
        let valid_ids = token_ids.iter().take_while(|&&token_id| (token_id as usize) < config.vocabulary_size);
        let input_ids = &token_ids[..valid_ids.take(max_input_count).count()];
        let result = validate_generation(config, &generation).map(|()| Vec::new());
        let row_ids = if result.is_ok() { [prompt, input_ids].concat() } else { Vec::new() };
        let create_chunk = |(first_position, token_ids): (usize, &[u32])| Chunk {
            token_ids: token_ids.to_vec(),
            first_position,
            output_row_count: (first_position + token_ids.len() + 1).saturating_sub(prompt.len()).min(token_ids.len()),
            state: SegmentState::default(),
            is_branch: false,
        };
        Self {
            chunks: (0..).step_by(CHUNK_ROW_COUNT).zip(row_ids.chunks(CHUNK_ROW_COUNT)).map(create_chunk).collect(),
            generation,
            input_ids,
            context_length,
            processor: LogitsProcessor::default(),
            samples: Vec::with_capacity(input_ids.len() + 1),
            branch_samples: BTreeMap::new(),
            result,
        }
    }

    /// Samples the `logits` of each output row of `chunk`. Chunks arrive in their order in `chunks`.
    pub fn sample_chunk<'b>(&mut self, sampler: &mut Sampler, chunk: &Chunk, logits: impl Iterator<Item = &'b [f32]>) {
        let (context, row_count) = (self.generation.get_sampling_context(), chunk.token_ids.len());
        let valid_row_count = chunk.state.first_failed_row.unwrap_or(row_count);
        let mut valid_logits = logits.take(valid_row_count.saturating_sub(row_count - chunk.output_row_count));
        if chunk.is_branch {
            let generated = &self.input_ids[..chunk.first_position - context.prompt.len()];
            let row = LogitsProcessor::default().plan_row(SamplingContext { generated, ..context }, &chunk.token_ids);
            let logits = valid_logits.next().ok_or(Refusal::NonFiniteValue);
            let sample = logits.and_then(|logits| sample_row(sampler, logits, &row));
            self.branch_samples.insert((generated.len(), chunk.token_ids.clone()), sample);
            return;
        }
        let failure = chunk.state.first_failed_row.map(|_| Err(Refusal::NonFiniteValue));
        for logits in valid_logits.map(Ok).chain(failure) {
            if self.samples.last().is_some_and(Result::is_err) {
                break;
            }
            let context = SamplingContext { generated: &self.input_ids[..self.samples.len()], ..context };
            let sample = logits.and_then(|logits| sample_row(sampler, logits, &self.processor.plan_row(context, &[])));
            self.samples.push(sample);
        }
    }

    /// Returns the sample after `generated_count` recorded tokens and `tentative_ids`, or the branch that it needs.
    fn find_sample(&self, generated_count: usize, tentative_ids: &[u32]) -> Result<Sample, Branch> {
        let pairs = tentative_ids.iter().zip(&self.input_ids[generated_count..]);
        let common_count = pairs.take_while(|(tentative_id, input_id)| tentative_id == input_id).count();
        if common_count == tentative_ids.len() {
            return Ok(self.samples[generated_count + common_count].clone());
        }
        let branch = (generated_count + common_count, tentative_ids[common_count..].to_vec());
        self.branch_samples.get(&branch).cloned().ok_or(branch)
    }

    /// Returns the output through its first token that is not in `input_ids`. Where a sample is missing, adds its branch
    /// to `missing_branches`, and assumes the recorded token.
    fn generate_tokens(&self, missing_branches: &mut BTreeSet<Branch>) -> Result<Vec<u32>, Refusal> {
        let (mut current, mut lookahead) = (self.generation.clone(), Lookahead::default());
        loop {
            let released_tokens = match self.find_sample(current.generated.len(), &lookahead.list_token_ids()) {
                Ok(sample) => lookahead
                    .push_sample(sample?, current.count_free_positions(self.context_length))
                    .map_err(|_| Refusal::ConstraintFailed)?,
                Err(branch) => {
                    missing_branches.insert(branch);
                    lookahead = Lookahead::default();
                    match self.input_ids.get(current.generated.len()) {
                        Some(&token_id) => vec![(token_id, None)],
                        None => return Ok(current.generated),
                    }
                }
            };
            for (token_id, _) in released_tokens {
                let is_recorded = self.input_ids.get(current.generated.len()) == Some(&token_id);
                current.generated.push(token_id);
                if !is_recorded || current.get_finish_reason(self.context_length).is_some() {
                    return Ok(current.generated);
                }
            }
        }
    }

    /// Updates `result` from the samples so far, and plans the `chunks` of the next pass. Those of this one must be taken.
    pub fn finish_pass(&mut self) {
        let (mut branches, prompt_length) = (BTreeSet::new(), self.generation.prompt.len());
        self.result = self.generate_tokens(&mut branches);
        self.processor = LogitsProcessor::default();
        self.generation.constraint.iter().for_each(Constraint::release_state);
        let mut row_count = 0;
        branches.retain(|(_, token_ids)| {
            row_count += token_ids.len();
            row_count <= get_max_branch_row_count(&self.generation, self.context_length)
        });
        // Each branch directly follows the rows that it reads, since recurrent state can return by only one page.
        let (row_ids, mut position) = ([&self.generation.prompt, self.input_ids].concat(), 0);
        let create_chunk = |token_ids: &[u32], first_position, is_branch| Chunk {
            token_ids: token_ids.to_vec(),
            first_position,
            output_row_count: usize::from(is_branch),
            state: SegmentState::default(),
            is_branch,
        };
        for (common_length, branch_ids) in branches {
            for token_ids in row_ids[position..prompt_length + common_length].chunks(CHUNK_ROW_COUNT) {
                self.chunks.push(create_chunk(token_ids, position, false));
                position += token_ids.len();
            }
            self.chunks.push(create_chunk(&branch_ids, position, true));
        }
    }
}
