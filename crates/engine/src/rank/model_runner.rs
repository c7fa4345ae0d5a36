//! Runs the forward pass of a plan on a rank's weights, and the draft model after it.

use std::time::Instant;

use caldera_checkpoint::Checkpoint;
use caldera_collective::{CollectiveError, Communicator};
use caldera_kernels::{MismatchFlag, PAGE_TOKEN_COUNT};
use caldera_model::{
    AttentionSplit, BackgroundWork, BatchLayout, BatchState, Executor, LayerStates, ModelError, ModelShard, Segment,
    StepTimer, WeightLocation, count_stages,
};
use caldera_sampling::SampledToken;
use caldera_system::ThreadPool;

use crate::context::RankContext;
use crate::draft::{DraftModel, list_draft_jobs};
use crate::integrity::REPEAT_WINDOW;
use crate::protocol::{CHUNK_ROWS_PER_STEP_ROW, DraftProposal, DraftTimes, GenerationId, StepPlan};
use crate::scheduler::SchedulerOptions;

/// Enough for the peak with drafts, and a follow-up turn.
const BATCH_ROW_COUNT: usize = 256;

/// What the last stage of a forward pass shows. It is empty if the plan ends before that stage.
#[derive(Default)]
pub struct ForwardResult {
    pub hidden_state_checksum: u64,
    /// The rows with a non-finite or out-of-range value.
    pub failed_rows: Vec<usize>,
}

pub struct ModelRunner {
    shard: ModelShard,
    batch: BatchState,
    /// The prefill chunk, which stays between steps.
    chunk: BatchState,
    draft_model: Option<DraftModel>,
    sum_verification_start: Option<Instant>,
}

impl ModelRunner {
    pub fn new(shard: ModelShard, draft_model: Option<DraftModel>) -> Self {
        Self {
            shard,
            batch: BatchState::default(),
            chunk: BatchState::default(),
            draft_model,
            sum_verification_start: None,
        }
    }

    pub fn get_shard(&self) -> &ModelShard {
        &self.shard
    }

    /// Verifies the next weights. `get_byte_count` maps the size of all weights to the size of those.
    pub fn scrub_weights(&mut self, get_byte_count: impl FnOnce(usize) -> usize) {
        self.shard.weights.scrub_arenas(self.shard.kernels, get_byte_count);
    }

    /// Makes the passes of the next `REPEAT_WINDOW` verify this rank's own partial sums.
    pub fn begin_sum_verification(&mut self) {
        self.shard.sum_mismatch_flag.get_or_insert_default();
        self.sum_verification_start = Some(Instant::now());
    }

    /// Returns whether that verification has failed since the last `take_sum_mismatch`.
    pub fn has_damaged_sums(&self) -> bool {
        self.shard.sum_mismatch_flag.as_ref().is_some_and(MismatchFlag::has_mismatch)
    }

    pub fn take_sum_mismatch(&mut self) -> bool {
        self.shard.sum_mismatch_flag.as_ref().is_some_and(MismatchFlag::take_mismatch)
    }

    /// Calls `RankWeights::repair_damage`, and replaces what holds RoPE frequencies and tables.
    pub fn repair_model(
        &mut self,
        checkpoint: &Checkpoint,
        pool: &ThreadPool,
        has_diverged: bool,
    ) -> Result<Vec<WeightLocation>, ModelError> {
        let ModelShard { config, share, weights, kernels, .. } = &mut self.shard;
        let locations = weights.repair_damage(checkpoint, share, (*kernels, pool), has_diverged)?;
        // No step reads the checkpoint's copy, so it may have been damaged for a long time.
        if checkpoint.get_config().is_rope_intact() {
            *config = checkpoint.get_config().clone();
        }
        (self.batch, self.chunk) = Default::default();
        Ok(locations)
    }

    /// Begins a batch and the largest chunk, which computes no layer and touches no KV. Otherwise streams wait for the
    /// page faults of their buffers in the first large step.
    pub fn allocate_buffers(&mut self, pool: &ThreadPool, states: &mut LayerStates, options: &SchedulerOptions) {
        // The layout of a dense model's smaller chunks depends on the links, and the buffers of another would be wasted.
        if self.shard.config.experts.is_none() {
            return;
        }
        let max_row_count = options.max_prefill_row_count.min(self.shard.config.context_length);
        let timer = &mut StepTimer::default();
        let mut executor = Executor::with_single_rank(&self.shard, pool, states, timer);
        let step_row_count = options.max_step_row_count;
        for (batch, row_limit) in [
            (&mut self.batch, BATCH_ROW_COUNT.min(step_row_count)),
            (&mut self.chunk, CHUNK_ROWS_PER_STEP_ROW * step_row_count),
        ] {
            let row_count = row_limit.min(max_row_count);
            let segment = Segment {
                image_rows: &[],
                state_pages: None,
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
    }

    /// Computes the segments of `plan`, or the planned stages of its chunk.
    pub fn run_forward_pass(
        &mut self,
        context: &RankContext,
        communicator: &mut Communicator,
        states: &mut LayerStates,
        timer: &mut StepTimer,
        plan: &StepPlan,
    ) -> Result<ForwardResult, CollectiveError> {
        if self.sum_verification_start.take_if(|start| start.elapsed() >= REPEAT_WINDOW).is_some() {
            self.shard.sum_mismatch_flag = None;
        }
        let (rank, all_segments) = (context.group.rank, plan.list_segments().into_iter().zip(&plan.segments));
        let own_segments = all_segments.filter(|(_, planned)| plan.is_computed_by(planned, rank));
        let segments: Vec<_> = own_segments.map(|(segment, _)| segment).collect();
        let mut task_timer = StepTimer::default();
        let mut executor = Executor {
            shard: &self.shard,
            pool: &context.pool,
            states,
            timer,
            communicator: Some(communicator),
            assignment: plan.assignment,
            on_progress: &|| context.monitor.record_progress(),
            background: None,
        };
        let stage_count = count_stages(self.shard.config.layer_count);
        let stages = plan.chunk_stages.clone().unwrap_or(0..stage_count);
        if plan.chunk_stages.is_none() {
            executor.background =
                plan.task_ns.map(|task_ns| BackgroundWork { batch: &mut self.chunk, task_ns, timer: &mut task_timer });
            let (layout, thread_count) =
                (executor.complete_layout(&segments, plan.choices.layout), context.pool.get_thread_count());
            let is_halved = plan.choices.has_half_threads && plan.task_ns.is_none();
            context.pool.limit_threads(if is_halved { thread_count.div_ceil(2) } else { thread_count }, || {
                executor.run_step_with_layout(&mut self.batch, &segments, layout)
            })?;
        } else {
            if stages.start == 0 {
                executor.begin_batch(&mut self.chunk, &segments, executor.choose_layout(&segments));
            }
            executor.run_batches(&mut [(&mut self.chunk, stages.clone())])?;
        }
        self.shard.weights.verify_vectors(self.shard.kernels, &context.pool);
        timer.record_part(|times| &mut times.norm_ns);
        if stages.end < stage_count {
            return Ok(ForwardResult::default());
        }
        let batch = if plan.chunk_stages.is_some() { &self.chunk } else { &self.batch };
        let failures =
            plan.list_own_rows(rank, |segment| segment.token_ids.len()).into_iter().zip(batch.list_row_failures());
        Ok(ForwardResult {
            hidden_state_checksum: batch.get_checksum(),
            failed_rows: failures.filter_map(|(row, has_failed)| has_failed.then_some(row)).collect(),
        })
    }

    /// Returns this rank's share of the logits of each output row that it computed in the last batch.
    pub fn list_logits(&self) -> impl Iterator<Item = &[f32]> {
        self.batch.list_logits()
    }

    /// Returns whether the next stage of the paused chunk has more work for the waits of decode.
    pub fn has_prefill_tasks(&self) -> bool {
        self.chunk.has_prefill_tasks(&self.shard)
    }

    /// Returns the number of sequences that the draft model can serve.
    pub fn get_draft_context_count(&self) -> usize {
        self.draft_model.as_ref().map_or(0, DraftModel::get_context_count)
    }

    pub fn has_prediction_layer(&self) -> bool {
        self.draft_model.as_ref().is_some_and(|model| model.get_state_size() > 0)
    }

    pub fn release_draft_contexts(&mut self, ids: &[GenerationId]) {
        if let Some(draft_model) = &mut self.draft_model {
            ids.iter().for_each(|&id| draft_model.release_context(id));
        }
    }

    pub fn release_all_draft_contexts(&mut self) {
        self.draft_model.iter_mut().for_each(DraftModel::release_all_contexts);
    }

    /// `own_tokens` are those of the rows that this rank sampled, and `sampling_ranks` has the rank of each output row.
    /// Returns a proposal for each of the plan's draft requests to this node.
    pub fn propose_drafts(
        &mut self,
        context: &RankContext,
        timer: &mut StepTimer,
        plan: &StepPlan,
        sampling_ranks: &[usize],
        own_tokens: &[Option<SampledToken>],
    ) -> (Vec<Option<DraftProposal>>, DraftTimes) {
        let Some(draft_model) = &mut self.draft_model else { return Default::default() };
        let mut token_ids = own_tokens.iter().map(|token| Some(token.as_ref()?.token_id));
        let get_token_id = |&rank: &usize| (rank == context.group.rank).then(|| token_ids.next()?).flatten();
        let token_ids: Vec<_> = sampling_ranks.iter().map(get_token_id).collect();
        let (mut states, state_size) = (vec![&[][..]; sampling_ranks.len()], draft_model.get_state_size());
        let own_rows = plan.list_own_rows(context.group.rank, |segment| segment.sampling.len());
        own_rows.into_iter().zip(self.batch.list_hidden_states()).for_each(|(row, state)| states[row] = state);
        let get_state = |row: usize| self.shard.normalize_hidden_state(states[row]).take(state_size);
        let jobs = list_draft_jobs(&plan.segments, context.group.rank, &token_ids, get_state);
        let had_mismatch = draft_model.has_mismatch();
        let result = draft_model.propose_drafts(&context.pool, &jobs, &|| context.monitor.record_progress());
        if draft_model.has_mismatch() && !had_mismatch {
            tracing::warn!(
                "the draft model has a memory error, which may lower its acceptance until this node restarts"
            );
            context.monitor.lock_statistics().memory.record_error("the draft model".to_owned());
        }
        timer.record_part(|times| &mut times.draft_ns);
        result
    }
}
