//! The leader's scheduler: a state machine without I/O that turns commands into plans, and outcomes into events.
//!
//! `admission` decides which sequences have memory and a slot. A step is then either the `batch` of the sequences with a
//! slot, or some stages of a `prefill` chunk. `time_share` divides the time between the two.

mod admission;
mod assignment;
mod batch;
mod forced_tokens;
mod participants;
mod prefill;
mod prefill_queue;
mod resumption;
mod sequence;
mod spare_prefill;
mod speculation;
#[cfg(test)]
mod tests;
mod time_share;
mod wait_estimate;

use std::ops::Range;

use caldera_checkpoint::ModelConfig;

use self::assignment::StallTracker;
pub use self::assignment::{Assigner, AttentionWork, GroupPlacement, StallLimits};
use self::batch::Batch;
pub use self::batch::get_max_sampled_row_count;
use self::participants::Exclusion;
use self::prefill::Chunk;
pub use self::prefill::predict_free_prefill_ns;
use self::prefill_queue::PrefillQueue;
pub use self::sequence::MAX_SHORT_PROMPT_TOKEN_COUNT;
use self::sequence::Sequence;
use self::speculation::DraftNodes;
pub use self::time_share::DecodeLoad;
use self::time_share::TimeCredit;
use self::wait_estimate::WaitEstimator;
use crate::api::{Generation, GenerationEvent, GroupLimits, SchedulerCommand, WaitingSet};
use crate::block_manager::{BlockManager, GroupMemory};
use crate::cost_model::CostModel;
use crate::monitor::SchedulerStatistics;
use crate::protocol::{
    CHUNK_ROWS_PER_STEP_ROW, GenerationId, MAX_CHUNK_ROW_COUNT, MAX_STEP_ROW_COUNT, StepOutcome, StepPlan,
};

/// The share of `1 / min_tokens_per_s` that a predicted step may take. The rest absorbs prediction error.
const STEP_BUDGET_SHARE: f64 = 0.9;

#[derive(Clone, Debug)]
pub struct SchedulerOptions {
    /// This many requests decode whatever the predicted step time. Further ones join only if `min_tokens_per_s` holds.
    pub peak_session_count: usize,
    /// The rate that prefill and admission leave to each decoding request.
    pub min_tokens_per_s: f64,
    /// Beyond this many waiting requests, new ones are refused, unless their owner has few.
    pub queue_limit: usize,
    /// The most prompt tokens in one step.
    pub max_prefill_row_count: usize,
    /// The rows of a step for which this node has memory, at most `MAX_STEP_ROW_COUNT`. A chunk has up to
    /// `CHUNK_ROWS_PER_STEP_ROW` times as many. The least value among the members applies.
    pub max_step_row_count: usize,
    pub is_speculation_enabled: bool,
    /// When a member that keeps stalling is left out of the steps. `None` never leaves one out for that.
    pub stall_limits: Option<StallLimits>,
    /// Whether a step that waits for a silent member is planned again without it.
    pub is_step_retry_enabled: bool,
    /// Computes chunks in the waits of decode even where that is predicted to lose time, so that tests do not depend on
    /// the machine's speed. See journal/background-prefill.md.
    pub should_force_slices: bool,
}

impl Default for SchedulerOptions {
    fn default() -> Self {
        Self {
            peak_session_count: 16,
            min_tokens_per_s: 25.0,
            queue_limit: 128,
            max_prefill_row_count: MAX_CHUNK_ROW_COUNT,
            max_step_row_count: MAX_STEP_ROW_COUNT,
            is_speculation_enabled: true,
            stall_limits: Some(StallLimits::default()),
            is_step_retry_enabled: true,
            should_force_slices: false,
        }
    }
}

impl SchedulerOptions {
    fn get_step_budget_ns(&self) -> f64 {
        STEP_BUDGET_SHARE * 1e9 / self.min_tokens_per_s
    }
}

/// What the scheduler knows about the group of its epoch.
pub struct GroupShape {
    pub limits: GroupLimits,
    pub layer_count: usize,
    /// The least `SchedulerOptions::max_step_row_count` of the members.
    pub max_step_row_count: usize,
    /// 0 without links.
    pub link_latency_ns: f64,
    /// Whether a rank can compute the attention stage of a chunk in slices.
    pub has_attention_slices: bool,
    pub memory: GroupMemory,
    pub placement: GroupPlacement,
    /// The sequences that each node's draft model can serve.
    pub draft_context_counts: Vec<usize>,
}

/// They outlive the epoch. Chunks have their own, since their rows cost much less than those of small steps.
pub struct CostModels {
    step: CostModel,
    chunk: CostModel,
}

impl CostModels {
    /// `core_count` is the number of compute threads in the group.
    pub fn new(config: &ModelConfig, core_count: usize) -> Self {
        Self { step: CostModel::new(config, core_count), chunk: CostModel::new(config, core_count) }
    }
}

/// What the step between `plan_step` and `complete_step` computes.
enum StepWork {
    Batch(Batch),
    Chunk(Range<usize>),
}

pub struct Scheduler<'a> {
    options: SchedulerOptions,
    limits: GroupLimits,
    layer_count: usize,
    link_latency_ns: f64,
    has_attention_slices: bool,
    assigner: Assigner,
    stall_tracker: StallTracker,
    exclusion: Option<Exclusion>,
    cost_models: &'a mut CostModels,
    blocks: BlockManager,
    /// Running and waiting ones, in order of arrival.
    sequences: Vec<Sequence>,
    waiting_set: WaitingSet,
    prefill_queue: PrefillQueue,
    chunk: Option<Chunk>,
    /// The most rows of a chunk beside decode, if above `FIRST_CHUNK_ROW_COUNT`. 0 at first and after an outlier.
    chunk_row_limit: usize,
    time_credit: TimeCredit,
    draft_nodes: DraftNodes,
    wait_estimator: WaitEstimator,
    /// The work of the step in progress, and whether its duration is a valid sample for the cost model.
    step: Option<(StepWork, bool)>,
    /// The duration of the last step, if it was a chunk's.
    chunk_step_ns: Option<f64>,
    /// A chunk's step took time from the short prompts of the last batch, so the next pause is theirs.
    has_deferred_prompts: bool,
    /// Of the last batch.
    last_decode: Option<DecodeLoad>,
    /// The most rows of short prompts in a measured step, since the last outlier.
    max_prefill_row_count: usize,
    last_step_id: u64,
    /// The source of the orders of arrivals and starts.
    last_order: u64,
    events: Vec<GenerationEvent>,
    statistics: SchedulerStatistics,
}

impl<'a> Scheduler<'a> {
    /// `statistics` supplies the totals of earlier epochs.
    pub fn new(
        mut options: SchedulerOptions,
        group: GroupShape,
        cost_models: &'a mut CostModels,
        waiting_set: WaitingSet,
        statistics: SchedulerStatistics,
        now_ns: u64,
    ) -> Self {
        options.max_step_row_count = options.max_step_row_count.min(group.max_step_row_count);
        options.max_prefill_row_count =
            options.max_prefill_row_count.min(CHUNK_ROWS_PER_STEP_ROW * options.max_step_row_count);
        let blocks = BlockManager::new(&group.memory, now_ns);
        Self {
            stall_tracker: StallTracker::new(options.stall_limits),
            exclusion: None,
            options,
            limits: group.limits,
            layer_count: group.layer_count,
            link_latency_ns: group.link_latency_ns,
            has_attention_slices: group.has_attention_slices,
            assigner: Assigner::new(&group.placement),
            cost_models,
            events: vec![GenerationEvent::CacheRecovered { request_tags: blocks.list_request_tags() }],
            blocks,
            sequences: Vec::new(),
            waiting_set,
            prefill_queue: PrefillQueue::default(),
            chunk: None,
            chunk_row_limit: 0,
            time_credit: TimeCredit::default(),
            draft_nodes: DraftNodes::new(group.draft_context_counts),
            wait_estimator: WaitEstimator::default(),
            step: None,
            chunk_step_ns: None,
            has_deferred_prompts: false,
            last_decode: None,
            max_prefill_row_count: 0,
            last_step_id: 0,
            last_order: 0,
            statistics: SchedulerStatistics { excluded_node: None, ..statistics },
        }
    }

    pub fn handle_command(&mut self, command: SchedulerCommand) {
        match command {
            SchedulerCommand::Start(generation) => self.add_sequence(generation, false),
            SchedulerCommand::StartWithPermit(generation) => self.add_sequence(generation, true),
            SchedulerCommand::Cancel(id) => {
                if let Some(index) = self.find_sequence(id) {
                    self.remove_sequence(index);
                }
            }
            SchedulerCommand::PermitStart(id) => {
                if let Some(index) = self.find_sequence(id) {
                    self.sequences[index].needs_permit = false;
                }
            }
            SchedulerCommand::Prefill(generation) => self.add_spare_prefill(generation),
            SchedulerCommand::PurgeRequests(request_tags) => {
                self.remove_spare_prefills(|sequence| request_tags.contains(&sequence.generation.request_tag));
                self.blocks.erase_requests(&request_tags);
            }
        }
    }

    fn allocate_order(&mut self) -> u64 {
        self.last_order += 1;
        self.last_order
    }

    fn find_sequence(&self, id: GenerationId) -> Option<usize> {
        self.sequences.iter().position(|sequence| sequence.generation.id == id)
    }

    fn add_sequence(&mut self, generation: Generation, needs_permit: bool) {
        if let Err(cause) = self.limits.validate_generation(&generation) {
            self.waiting_set.remove_generation(generation.id);
            return self.events.push(GenerationEvent::Failed { id: generation.id, cause });
        }
        let mut sequence = Sequence::new(generation, self.allocate_order(), needs_permit);
        sequence.is_resuming = !sequence.generation.generated.is_empty() && self.last_decode.is_none();
        self.remove_spare_prefills(|spare| spare.is_superseded_by(&sequence));
        self.blocks.add_sequence(&sequence.generation, &sequence.token_ids);
        self.sequences.push(sequence);
    }

    fn remove_sequence(&mut self, index: usize) {
        let mut sequence = self.sequences.remove(index);
        let id = sequence.generation.id;
        self.draft_nodes.release_context(id, &mut sequence.drafts);
        self.chunk.take_if(|chunk| chunk.id == id);
        self.blocks.remove_sequence(id, &sequence.token_ids);
        self.waiting_set.remove_generation(id);
    }

    /// Returns `None` if there is nothing to do. Otherwise `complete_step` or `abandon_step` must be the next call.
    pub fn plan_step(&mut self, now_ns: u64) -> Option<StepPlan> {
        self.blocks.set_time(now_ns);
        self.exclude_stalling_node(now_ns);
        self.extend_reservations();
        self.match_prefixes();
        self.remove_spare_prefills(|sequence| !sequence.is_long_prompt());
        self.prefill_queue.update_accounts(&mut self.sequences);
        self.admit_sequences(now_ns);
        self.start_spare_prefill(now_ns);
        if self.sequences.iter().any(|sequence| sequence.is_running() && sequence.needs_permit) {
            return None;
        }
        let is_reported =
            |other: &&mut Sequence| other.is_running() && !other.is_prefill_only && other.last_token_ns.is_none();
        let prompts = self.sequences.iter_mut().filter(is_reported);
        self.events.extend(prompts.filter_map(|sequence| sequence.report_progress(now_ns)));

        let transfers = self.blocks.plan_transfers();
        let mut slice_ns = None;
        let (work, segments, chunk_stages) = match self.plan_chunk_step() {
            _ if self.should_only_load(now_ns) => (StepWork::Batch(Batch::default()), Vec::new(), None),
            Some((segment, stages)) => (StepWork::Chunk(stages.clone()), vec![segment], Some(stages)),
            None => {
                let batch = self.build_batch();
                let mut segments = self.plan_segments(&batch);
                self.request_drafts(&batch, &mut segments);
                slice_ns = self.plan_slice_ns().filter(|_| !segments.is_empty() && !batch.load.has_prefill);
                (StepWork::Batch(batch), segments, None)
            }
        };
        self.report_queue_positions(now_ns);
        let paused_chunk = self.chunk.as_ref().filter(|chunk| chunk.next_stage_index > 0);
        let page_operations = self.blocks.take_operations(paused_chunk.map(|chunk| chunk.id));
        let disk = self.blocks.take_disk_plan(&page_operations);
        let released_draft_ids = std::mem::take(&mut self.draft_nodes.released_ids);
        if !self.take_exclusion_poll(now_ns)
            && released_draft_ids.is_empty()
            && page_operations.is_empty()
            && !disk.is_active
            && transfers.is_empty()
            && segments.is_empty()
        {
            return None;
        }
        self.statistics.copied_page_total += transfers.len() as u64;
        self.step = (!segments.is_empty()).then_some((work, transfers.is_empty() && !disk.has_load));
        self.last_step_id += 1;
        Some(StepPlan {
            step_id: self.last_step_id,
            assignment: self.assigner.get_assignment(chunk_stages.is_some() && !self.is_chunk_sliced()),
            released_draft_ids,
            page_operations,
            transfers,
            disk,
            segments,
            chunk_stages,
            slice_ns,
        })
    }

    /// Lets the prompts use what other sequences have cached since the last step.
    fn match_prefixes(&mut self) {
        let chunk_id = self.chunk.as_ref().map(|chunk| chunk.id);
        for sequence in &mut self.sequences {
            let id = sequence.generation.id;
            if !sequence.is_running() {
                sequence.computed_count = self.blocks.count_cached_tokens(id);
            } else if sequence.get_pending_count() > 1 && chunk_id != Some(id) {
                let computed_count = self.blocks.match_prefix(id, &sequence.token_ids);
                self.statistics.cached_token_total += (computed_count - sequence.computed_count) as u64;
                sequence.record_match(computed_count);
                // It got its slot for pages on disk, which could not all be read.
                sequence.has_slot &=
                    self.blocks.is_loading(id) || sequence.get_pending_count() <= MAX_SHORT_PROMPT_TOKEN_COUNT;
            }
        }
    }

    /// Applies the `outcome` of the plan, which ran from `start_ns` to `end_ns`.
    pub fn complete_step(&mut self, outcome: StepOutcome, start_ns: u64, end_ns: u64) {
        self.blocks.set_time(end_ns);
        self.blocks.commit_transfers();
        self.blocks.apply_disk_reports(&outcome.disk_reports);
        let Some((work, is_timed)) = self.step.take() else { return };
        let duration_ns = is_timed.then_some((end_ns - start_ns) as f64);
        self.chunk_step_ns = matches!(work, StepWork::Chunk(_)).then_some((end_ns - start_ns) as f64);
        self.assigner.record_loads(&outcome.loads, self.chunk_step_ns.is_some());
        if self.assigner.get_participants().len() == outcome.loads.len() {
            self.stall_tracker
                .record_step(&outcome.loads, end_ns - start_ns, |node| self.assigner.count_replicas(node));
        }
        match work {
            StepWork::Batch(batch) => self.complete_batch(&batch, outcome, duration_ns, end_ns),
            StepWork::Chunk(stages) => self.complete_chunk_step(stages, &outcome, duration_ns),
        }
    }

    pub fn take_events(&mut self) -> Vec<GenerationEvent> {
        std::mem::take(&mut self.events)
    }

    pub fn get_statistics(&self) -> SchedulerStatistics {
        let requests = self.sequences.iter().filter(|sequence| !sequence.is_prefill_only);
        let running = requests.clone().filter(|sequence| sequence.is_running());
        SchedulerStatistics {
            queued_count: requests.count() - running.clone().count(),
            sessions: running.map(Sequence::get_statistics).collect(),
            kv_page_count: self.blocks.get_page_count(),
            reserved_page_count: self.blocks.get_page_count() - self.blocks.count_unreserved_pages(),
            cached_page_count: self.blocks.get_idle_count(),
            incomplete_page_count: self.blocks.count_incomplete_pages(),
            ..self.statistics
        }
    }
}
