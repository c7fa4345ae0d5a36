//! A node's draft model or MTP layer. It is whole, so it needs no collectives, and it sees only the last tokens of each
//! sequence. An MTP layer also reads the model's hidden states, which exist only for sampled rows.

use std::collections::HashMap;
use std::sync::Arc;

use caldera_checkpoint::Checkpoint;
use caldera_kernels::{Kernels, PAGE_TOKEN_COUNT};
use caldera_model::{
    AttentionSplit, BatchState, Executor, LayerStates, LoadOptions, ModelShard, Numerics, Partition, RankWeights,
    Segment, StepTimer,
};
use caldera_system::{ThreadPool, get_monotonic_ns};

use super::MAX_MODEL_DRAFT_COUNT;
use super::job::DraftJob;
use crate::error::LoadError;
use crate::protocol::{DraftProposal, DraftRequest, DraftTimes, GenerationId, MAX_DRAFT_COUNT};
use crate::shard::load_shard;

/// The tokens of one context. A context that reaches it starts again from its last ones.
const MAX_CONTEXT_TOKEN_COUNT: usize = 2048;
/// The first pass of a step computes up to this many new tokens of each context. More are prefilled.
const MAX_PASS_ROW_COUNT: usize = MAX_DRAFT_COUNT + 1;
const PREFILL_CHUNK_ROW_COUNT: usize = 64;

#[derive(Clone, Debug)]
pub struct DraftModelOptions {
    pub checkpoint: Arc<Checkpoint>,
    /// The sequences that this node can draft for at once.
    pub context_count: usize,
}

impl DraftModelOptions {
    fn get_context_page_count(&self) -> usize {
        self.checkpoint.get_config().context_length.min(MAX_CONTEXT_TOKEN_COUNT).div_ceil(PAGE_TOKEN_COUNT).max(2)
    }

    pub fn is_prediction_layer(&self) -> bool {
        self.checkpoint.get_tensors().prediction.is_some()
    }

    /// Returns the memory of the weights and of full contexts.
    pub fn predict_byte_count(&self) -> Result<usize, LoadError> {
        let config = self.checkpoint.get_config();
        let partition = Partition::new(config, 1)?;
        let share = partition.get_share(0);
        let page_byte_count = caldera_model::get_kv_shape(config, Numerics::default().kv_type, share.kv_heads.len())
            .get_page_byte_count()
            + usize::from(self.is_prediction_layer()) * PAGE_TOKEN_COUNT * config.hidden_size * size_of::<f32>();
        let kv_byte_count = self.context_count * self.get_context_page_count() * page_byte_count;
        Ok(RankWeights::predict_byte_count(&self.checkpoint, share) + kv_byte_count)
    }
}

#[derive(Default)]
struct Context {
    pages: Vec<u32>,
    token_ids: Vec<u32>,
    hidden_states: Vec<f32>,
    /// Leading tokens that the model does not see, because a step had no time for their prefill.
    skipped_count: usize,
    /// The tokens after them that have KV.
    computed_count: usize,
    appended_count: usize,
    /// Leading token slots that were ever written.
    written_count: usize,
}

impl Context {
    fn get_pending_count(&self) -> usize {
        self.token_ids.len() - self.skipped_count - self.computed_count
    }

    /// Returns the tokens that it keeps when it starts again.
    fn get_window_count(&self, request: &DraftRequest) -> usize {
        request.window_token_count.min(self.pages.len() * PAGE_TOKEN_COUNT / 2)
    }

    fn restart_window(&mut self, window_count: usize, state_size: usize) {
        let dropped_count = self.token_ids.len().saturating_sub(window_count);
        self.token_ids.drain(..dropped_count);
        self.hidden_states.drain(..dropped_count * state_size);
        (self.skipped_count, self.computed_count) = (0, 0);
    }

    /// Starts again from the last tokens if one pass cannot compute all pending ones.
    fn skip_prefill(&mut self) {
        if self.get_pending_count() > MAX_PASS_ROW_COUNT {
            (self.skipped_count, self.computed_count) = (self.token_ids.len() - MAX_PASS_ROW_COUNT, 0);
        }
    }

    fn append_tokens(&mut self, job: &DraftJob, vocabulary_size: u32, state_size: usize) {
        // The padding of the model's vocabulary may exceed that of the draft model's.
        let token_ids = job.request.context.iter().filter(|_| state_size == 0).flatten().chain(&job.token_ids);
        self.token_ids.extend(token_ids.map(|&token_id| if token_id < vocabulary_size { token_id } else { 0 }));
        self.hidden_states.extend(&job.hidden_states);
        self.appended_count += job.token_ids.len() - job.request.prompt_row_count;
        let (capacity, window_count) = (self.pages.len() * PAGE_TOKEN_COUNT, self.get_window_count(job.request));
        if self.token_ids.len() + MAX_MODEL_DRAFT_COUNT > capacity || self.get_pending_count() > 2 * window_count {
            self.restart_window(window_count, state_size);
        }
    }
}

/// The rows of one context in a forward pass.
struct PassRows {
    id: GenerationId,
    token_ids: Vec<u32>,
    hidden_states: Vec<f32>,
    first_position: usize,
}

pub struct DraftModel {
    shard: ModelShard,
    states: LayerStates,
    batch: BatchState,
    weights: Vec<f32>,
    /// The tokens that both models have.
    vocabulary_size: usize,
    free_pages: Vec<Vec<u32>>,
    contexts: HashMap<GenerationId, Context>,
    has_sum_mismatch: bool,
}

impl DraftModel {
    /// `vocabulary_size` is that of the model that verifies the drafts.
    pub fn load(
        options: &DraftModelOptions,
        kernels: Kernels,
        vocabulary_size: usize,
        thread_count: usize,
    ) -> Result<Self, LoadError> {
        let (checkpoint, page_count) = (&options.checkpoint, options.get_context_page_count());
        let load_options = LoadOptions { cache_directory: None, thread_count, progress: &|_, _| {} };
        // Drafts need no accuracy, so this is the fastest arithmetic.
        let numerics = Numerics::default();
        let shard =
            load_shard(checkpoint, &Partition::new(checkpoint.get_config(), 1)?, 0, (kernels, numerics), load_options)?;
        let byte_count = options.context_count * page_count * shard.get_kv_shape().get_page_byte_count();
        let states = LayerStates::new(&shard, options.context_count * page_count)
            .map_err(|cause| LoadError::KvAllocation { byte_count, cause })?;
        // Otherwise the first request of each context waits for a huge-page fault in every layer.
        states.commit_memory();
        let pages: Vec<u32> = (0..states.get_page_count() as u32).collect();
        Ok(Self {
            vocabulary_size: vocabulary_size.min(shard.config.vocabulary_size),
            shard,
            states,
            batch: BatchState::default(),
            weights: Vec::new(),
            free_pages: pages.chunks(page_count).map(<[u32]>::to_vec).collect(),
            contexts: HashMap::new(),
            has_sum_mismatch: false,
        })
    }

    /// Returns the values of a hidden state that each token needs, which is 0 for a draft model.
    pub fn get_state_size(&self) -> usize {
        self.shard.weights.prediction.as_ref().map_or(0, |_| self.shard.config.hidden_size)
    }

    pub fn get_context_count(&self) -> usize {
        self.free_pages.len() + self.contexts.len()
    }

    /// Returns whether any pass has read damaged weights, KV or sums. Those cannot change a token, and are not repaired.
    pub fn has_mismatch(&self) -> bool {
        self.has_sum_mismatch || self.shard.weights.has_mismatch() || self.states.has_mismatch()
    }

    /// Erases the context of `id`, if this node has it.
    pub fn release_context(&mut self, id: GenerationId) {
        if let Some(Context { pages, written_count, .. }) = self.contexts.remove(&id) {
            pages[..written_count.div_ceil(PAGE_TOKEN_COUNT)].iter().for_each(|&page| self.states.poison_page(page));
            self.free_pages.push(pages);
        }
    }

    pub fn release_all_contexts(&mut self) {
        self.contexts.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.release_context(id));
    }

    /// Returns a proposal for each of `jobs`, or `None` if the node has no context for it.
    pub fn propose_drafts(
        &mut self,
        pool: &ThreadPool,
        jobs: &[DraftJob],
        on_progress: &dyn Fn(),
    ) -> (Vec<Option<DraftProposal>>, DraftTimes) {
        let mut proposals: Vec<_> = jobs.iter().map(|job| self.extend_context(job)).collect();
        let (mut times, start_ns) = (DraftTimes::default(), get_monotonic_ns());
        // The job index and the probability of each chain that continues, and its rows in the next pass.
        let (mut chains, mut rows) = (Vec::new(), Vec::new());
        for (job_index, DraftJob { request, is_lookup_continued, .. }) in jobs.iter().enumerate() {
            if proposals[job_index].is_none() || request.max_draft_count == 0 || *is_lookup_continued {
                continue;
            }
            times.prefill_row_count +=
                self.prefill_context(pool, request, start_ns + request.max_prefill_ns, on_progress);
            let pending_count = self.contexts[&request.id].get_pending_count();
            if (1..=MAX_PASS_ROW_COUNT).contains(&pending_count) {
                chains.push((job_index, 1.0));
                rows.push(self.take_pending_rows(request.id, pending_count));
            }
        }
        times.prefill_ns = get_monotonic_ns() - start_ns;

        while !rows.is_empty() {
            self.run_pass(pool, &rows, 1, on_progress);
            times.pass_count += 1;
            let passes = std::mem::take(&mut chains).into_iter().zip(std::mem::take(&mut rows));
            let outputs = self.batch.list_logits().zip(self.batch.list_hidden_states());
            for (((job_index, probability), last_rows), (logits, hidden_state)) in passes.zip(outputs) {
                let logits = &logits[..self.vocabulary_size];
                let Some((token_id, confidence)) = find_likeliest_token(self.shard.kernels, logits, &mut self.weights)
                else {
                    continue;
                };
                let request = jobs[job_index].request;
                let drafts = &mut proposals[job_index].as_mut().expect("a chain has a context").drafts;
                drafts.push((token_id, confidence));
                let probability = probability * request.acceptance_rates.get_rate(confidence);
                if drafts.len() < request.max_draft_count.min(MAX_MODEL_DRAFT_COUNT)
                    && probability >= request.min_probability
                {
                    let first_position = last_rows.first_position + last_rows.token_ids.len();
                    chains.push((job_index, probability));
                    let hidden_states =
                        self.shard.normalize_hidden_state(hidden_state).take(self.get_state_size()).collect();
                    rows.push(PassRows { id: request.id, token_ids: vec![token_id], hidden_states, first_position });
                }
            }
        }
        times.pass_ns = get_monotonic_ns() - start_ns - times.prefill_ns;
        (proposals, times)
    }

    fn extend_context(&mut self, job: &DraftJob) -> Option<DraftProposal> {
        if job.request.context.is_some() {
            self.release_context(job.request.id);
            let context = Context { pages: self.free_pages.pop()?, ..Context::default() };
            self.contexts.insert(job.request.id, context);
        }
        let state_size = self.get_state_size();
        let context = self.contexts.get_mut(&job.request.id)?;
        context.append_tokens(job, self.vocabulary_size as u32, state_size);
        Some(DraftProposal { appended_count: context.appended_count, drafts: Vec::new() })
    }

    /// Computes chunks of the context until one pass can finish it or `deadline_ns` has passed. Returns their row count.
    fn prefill_context(
        &mut self,
        pool: &ThreadPool,
        request: &DraftRequest,
        deadline_ns: u64,
        on_progress: &dyn Fn(),
    ) -> usize {
        let (id, state_size) = (request.id, self.get_state_size());
        let (context, mut total_row_count) = (self.contexts.get_mut(&id).expect("the job has a context"), 0);
        if get_monotonic_ns() >= deadline_ns {
            context.skip_prefill();
            return 0;
        }
        let window_count = context.get_window_count(request);
        if context.skipped_count > 0 && 2 * context.computed_count < window_count {
            context.restart_window(window_count, state_size);
        }
        while self.contexts[&id].get_pending_count() > MAX_PASS_ROW_COUNT && get_monotonic_ns() < deadline_ns {
            let row_count = PREFILL_CHUNK_ROW_COUNT.min(self.contexts[&id].get_pending_count() - 1);
            let rows = self.take_pending_rows(id, row_count);
            self.run_pass(pool, &[rows], 0, on_progress);
            total_row_count += row_count;
        }
        total_row_count
    }

    /// The KV of drafts is never kept: the first pass of the next step computes the accepted ones again, at little cost.
    fn take_pending_rows(&mut self, id: GenerationId, row_count: usize) -> PassRows {
        let state_size = self.get_state_size();
        let context = self.contexts.get_mut(&id).expect("the job has a context");
        let first_position = context.computed_count;
        context.computed_count += row_count;
        context.written_count = context.written_count.max(context.computed_count + MAX_MODEL_DRAFT_COUNT);
        let first_index = context.skipped_count + first_position;
        let token_ids = context.token_ids[first_index..][..row_count].to_vec();
        let hidden_states = context.hidden_states[first_index * state_size..][..row_count * state_size].to_vec();
        PassRows { id, token_ids, hidden_states, first_position }
    }

    fn run_pass(&mut self, pool: &ThreadPool, rows: &[PassRows], output_row_count: usize, on_progress: &dyn Fn()) {
        let segments: Vec<_> = rows
            .iter()
            .map(|&PassRows { id, ref token_ids, first_position, .. }| Segment {
                image_rows: &[],
                state_pages: None,
                token_ids,
                first_position,
                pages: &self.contexts[&id].pages[..(first_position + token_ids.len()).div_ceil(PAGE_TOKEN_COUNT)],
                attention_split: AttentionSplit::Heads,
                output_row_count,
            })
            .collect();
        let timer = &mut StepTimer::default();
        let mut executor = Executor::with_single_rank(&self.shard, pool, &mut self.states, timer);
        executor.on_progress = on_progress;
        let hidden_states: Vec<f32> = rows.iter().flat_map(|rows| &rows.hidden_states).copied().collect();
        let result = match self.shard.weights.prediction {
            Some(_) => executor.run_prediction_step(&mut self.batch, &segments, &hidden_states),
            None => executor.run_step(&mut self.batch, &segments),
        };
        // A failed pass has no logits, so the chains end. The stale KV of `rows` can only cause rejected drafts.
        self.has_sum_mismatch |= result.is_err();
    }
}

/// Returns the token with the highest logit and its probability, or `None` if a logit is not finite.
fn find_likeliest_token(kernels: Kernels, logits: &[f32], weights: &mut Vec<f32>) -> Option<(u32, f32)> {
    let max_logit = kernels.find_max(logits);
    weights.clear();
    weights.extend(logits.iter().map(|logit| logit - max_logit));
    let token_id = weights.iter().position(|&difference| difference == 0.0)?;
    kernels.exp_in_place(weights);
    Some((token_id as u32, 1.0 / kernels.sum(weights))).filter(|(_, probability)| probability.is_finite())
}
