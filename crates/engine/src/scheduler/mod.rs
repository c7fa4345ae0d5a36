//! The leader's scheduler: a state machine without I/O that turns commands into plans, and outcomes into events.
//!
//! `Admission` decides which sequences of the `Workload` have memory and a slot. A step is then either the batch of the
//! sequences with a slot, from the `BatchPlanner`, its `Rotation` and the `DraftPlanner`, or some stages of the
//! `PrefillPlanner`'s chunk. `TimeShare` and `PrefillDebts` divide the time between the two, and `Participants` the work
//! among the ranks.

mod admission;
mod assignment;
mod batch;
mod batch_planner;
mod chunk;
mod drafts;
mod expedite;
mod forced_tokens;
mod images;
mod options;
mod participants;
mod prefill;
mod prefill_queue;
mod repair;
mod rotation;
mod sequence;
#[cfg(test)]
mod tests;
mod time_share;
mod tokens;
mod wait_estimate;
mod workload;

use std::collections::HashSet;
use std::ops::Range;

use caldera_checkpoint::ModelConfig;
use caldera_model::cost::ModelWork;
use caldera_system::{NodeId, NodeSet};

use self::admission::{Admission, extend_reservations};
pub use self::assignment::{
    Assigner, AttentionWork, ChoiceHistory, ChoicePolicy, ChoiceSpace, GroupPlacement, StallLimits,
};
use self::batch::Batch;
use self::batch_planner::{BatchPlanner, BatchTimes, plan_segments};
use self::drafts::DraftPlanner;
use self::expedite::PrefillDebts;
use self::images::ImagePlanner;
pub use self::options::SchedulerOptions;
use self::participants::Participants;
use self::prefill::PrefillPlanner;
pub use self::prefill::predict_free_prefill_ns;
use self::repair::RepairBudget;
pub use self::repair::predict_kv_repair_ns;
pub use self::sequence::MAX_SHORT_PROMPT_TOKEN_COUNT;
use self::sequence::Sequence;
pub use self::time_share::DecodeLoad;
use self::time_share::TimeShare;
use self::tokens::apply_outcome;
use self::wait_estimate::WaitEstimator;
use self::workload::Workload;
pub use self::workload::get_max_sampled_row_count;
use crate::api::{Generation, GenerationEvent, GroupLimits, Refusal, SchedulerCommand, WaitingSet};
use crate::block_manager::{BlockManager, GroupMemory};
use crate::cost_model::CostModel;
use crate::monitor::SchedulerStatistics;
use crate::protocol::{CHUNK_ROWS_PER_STEP_ROW, ExcludedStatus, GenerationId, StepOutcome, StepPlan};

/// Beyond this count, the oldest spare prefill is dropped.
const MAX_SPARE_PREFILL_COUNT: usize = 64;

/// What the scheduler knows about the group of its epoch.
pub struct GroupShape {
    pub limits: GroupLimits,
    pub layer_count: usize,
    /// The least `SchedulerOptions::max_step_row_count` of the members.
    pub max_step_row_count: usize,
    /// 0 without links.
    pub link_latency_ns: f64,
    /// Whether a rank can compute the attention stage of a chunk in tasks.
    pub has_attention_tasks: bool,
    pub memory: GroupMemory,
    pub placement: GroupPlacement,
    /// The sequences that each node's draft model can serve.
    pub draft_context_counts: Vec<usize>,
    /// Whether any member drafts with an MTP layer.
    pub has_prediction_layer: bool,
}

/// They outlive the epoch. Chunks have their own, since their rows cost much less than those of small steps.
pub struct CostModels {
    step: CostModel,
    chunk: CostModel,
}

impl CostModels {
    /// `core_count` is the number of compute threads in the group.
    pub fn new(config: &ModelConfig, work: &ModelWork, core_count: usize) -> Self {
        Self { step: CostModel::new(config, work, core_count), chunk: CostModel::new(config, work, core_count) }
    }
}

/// What the step between `plan_step` and `complete_step` computes.
enum StepWork {
    Batch(Batch),
    Chunk(Range<usize>),
    Images,
}

pub struct Scheduler<'a> {
    workload: Workload,
    admission: Admission,
    batch_planner: BatchPlanner<'a>,
    draft_planner: DraftPlanner,
    prefill_planner: PrefillPlanner<'a>,
    image_planner: ImagePlanner,
    time_share: TimeShare,
    prefill_debts: PrefillDebts,
    repair_budget: RepairBudget,
    participants: Participants,
    wait_estimator: WaitEstimator,
    /// The work of the step in progress, and whether its duration is a valid sample for the cost model.
    step: Option<(StepWork, bool)>,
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
        let CostModels { step: step_costs, chunk: chunk_costs } = cost_models;
        Self {
            admission: Admission::new(waiting_set),
            batch_planner: BatchPlanner::new(step_costs),
            draft_planner: DraftPlanner::new(
                group.draft_context_counts,
                group.has_prediction_layer && options.is_speculation_enabled,
            ),
            prefill_planner: PrefillPlanner::new(
                group.layer_count,
                group.link_latency_ns,
                group.has_attention_tasks,
                chunk_costs,
            ),
            image_planner: ImagePlanner::default(),
            time_share: TimeShare::default(),
            prefill_debts: PrefillDebts::default(),
            repair_budget: RepairBudget::new(group.layer_count),
            participants: Participants::new(&group.placement, options.stall_limits),
            wait_estimator: WaitEstimator::default(),
            step: None,
            workload: Workload {
                options,
                limits: group.limits,
                sequences: Vec::new(),
                spare_prefill_indexes: Vec::new(),
                events: Vec::new(),
                blocks,
                statistics: SchedulerStatistics { excluded_node: None, ..statistics },
                now_ns,
                batch_count: 0,
            },
        }
    }

    /// Consecutive cancellations share one pass over the sequences, since a drain cancels a whole queue.
    pub fn handle_commands(&mut self, commands: impl Iterator<Item = SchedulerCommand>) {
        let mut cancelled_ids = HashSet::new();
        for command in commands {
            if let SchedulerCommand::Cancel(id) = command {
                cancelled_ids.insert(id);
            } else {
                self.cancel_sequences(&std::mem::take(&mut cancelled_ids));
                self.handle_command(command);
            }
        }
        self.cancel_sequences(&cancelled_ids);
    }

    fn cancel_sequences(&mut self, ids: &HashSet<GenerationId>) {
        if !ids.is_empty() {
            for _ in 0..self.workload.move_sequences_to_end(ids) {
                self.remove_sequence(self.workload.sequences.len() - 1);
            }
        }
    }

    pub fn handle_command(&mut self, command: SchedulerCommand) {
        match command {
            SchedulerCommand::Start(generation) => self.add_sequence(generation, false),
            SchedulerCommand::StartWithPermit(generation) => self.add_sequence(generation, true),
            SchedulerCommand::Cancel(id) => self.cancel_sequences(&HashSet::from([id])),
            SchedulerCommand::PermitStart(id) => {
                if let Some(index) = self.workload.find_sequence(id) {
                    self.workload.sequences[index].needs_permit = false;
                }
            }
            SchedulerCommand::Prefill(generation) => self.add_spare_prefill(generation),
            SchedulerCommand::PurgeRequests(request_tags) => {
                self.remove_spare_prefills(|sequence| request_tags.contains(&sequence.generation.request_tag));
                self.workload.blocks.erase_requests(&request_tags);
                self.draft_planner.erase_requests(&request_tags);
            }
        }
    }

    fn add_sequence(&mut self, generation: Generation, needs_permit: bool) {
        let Some(mut sequence) = self.admission.create_sequence(&mut self.workload, generation, needs_permit) else {
            return;
        };
        sequence.is_resuming = !sequence.generation.generated.is_empty() && self.time_share.get_last_decode().is_none();
        self.draft_planner.add_sequence(&mut sequence);
        self.remove_spare_prefills(|spare| spare.is_superseded_by(&sequence));
        self.workload.add_sequence(sequence);
    }

    fn add_spare_prefill(&mut self, generation: Generation) {
        let Some(sequence) = self.admission.create_spare_prefill(&self.workload, generation) else { return };
        self.workload.add_sequence(sequence);
        if let Some(&index) = self.workload.spare_prefill_indexes.iter().nth_back(MAX_SPARE_PREFILL_COUNT) {
            self.remove_sequence(index);
        }
    }

    fn remove_sequence(&mut self, index: usize) {
        let sequence = self.admission.remove_sequence(&mut self.workload, index);
        self.draft_planner.remove_sequence(&self.workload, sequence);
        self.prefill_planner.discard_stale_chunk(&mut self.workload);
    }

    fn fail_sequence(&mut self, index: usize, cause: Refusal) {
        let id = self.workload.sequences[index].generation.id;
        self.workload.events.push(GenerationEvent::Failed { id, cause });
        self.remove_sequence(index);
    }

    fn remove_spare_prefills(&mut self, is_removed: impl Fn(&Sequence) -> bool) {
        while let Some(&index) =
            self.workload.spare_prefill_indexes.iter().find(|&&index| is_removed(&self.workload.sequences[index]))
        {
            self.remove_sequence(index);
        }
    }

    /// Fails the sequences whose next token would exceed the KV memory.
    fn fail_oversized_sequences(&mut self) {
        let mut index = 0;
        while let Some(sequence) = self.workload.sequences.get(index) {
            match self.workload.limits.check_kv_capacity(sequence.token_ids.len()) {
                Ok(()) => index += 1,
                Err(cause) => self.fail_sequence(index, cause),
            }
        }
    }

    /// Decides which sequences have pages and slots in the next step.
    fn update_admission(&mut self) {
        self.fail_oversized_sequences();
        extend_reservations(&mut self.workload);
        self.prefill_planner.discard_stale_chunk(&mut self.workload);
        self.workload.match_prefixes(|id| self.prefill_planner.is_in_chunk(id));
        self.remove_spare_prefills(|sequence| !sequence.is_long_prompt());
        let Self { workload, admission, batch_planner, prefill_planner, time_share, prefill_debts, .. } = self;
        prefill_planner.update_queue(workload);
        admission.admit_sequences(workload, prefill_planner.get_queue(), batch_planner.get_costs());
        prefill_planner.discard_stale_chunk(workload);
        prefill_debts.expedite_prompts(workload, time_share.get_last_decode(), prefill_planner.get_costs());
    }

    /// Returns the work of the next step, and a plan that has only its rows and their assignment.
    fn plan_work(&mut self, now_ns: u64) -> (StepWork, StepPlan) {
        let Self { workload, batch_planner, draft_planner, prefill_planner, time_share, .. } = self;
        let (assigner, mut plan) = (self.participants.get_assigner_mut(), StepPlan::default());
        let participants = assigner.get_participants();
        plan.encoder = self.image_planner.release_jobs(workload, participants);
        let unencoded_indexes = prefill_planner.find_prompts_to_encode(workload);
        if let Some(indexes) = unencoded_indexes.as_ref().filter(|_| !workload.should_only_load(now_ns))
            && let encoder @ Some(_) = self.image_planner.plan_step(workload, indexes, participants, time_share)
        {
            return (StepWork::Images, StepPlan { assignment: assigner.get_assignment(false), encoder, ..plan });
        }
        let chunk_step =
            unencoded_indexes.is_none().then(|| prefill_planner.plan_chunk_step(workload, assigner, time_share));
        let work = match chunk_step.flatten() {
            _ if workload.should_only_load(now_ns) => StepWork::Batch(Batch::default()),
            Some((segments, stages)) => {
                (plan.segments, plan.chunk_stages) = (segments, Some(stages.clone()));
                StepWork::Chunk(stages)
            }
            None => {
                let (mut batch, costs) =
                    (batch_planner.build_batch(workload, time_share, draft_planner), batch_planner.get_costs());
                plan.segments = plan_segments(workload, assigner, &batch);
                draft_planner.request_drafts(
                    workload,
                    costs,
                    assigner.get_participants(),
                    &mut batch,
                    &mut plan.segments,
                );
                let is_decode_only = !plan.segments.is_empty() && !batch.load.has_prefill;
                plan.task_ns = prefill_planner.plan_task_ns(workload, assigner, time_share).filter(|_| is_decode_only);
                StepWork::Batch(batch)
            }
        };
        let is_chunk = plan.chunk_stages.is_some() && !prefill_planner.is_using_tasks(workload, assigner);
        plan.assignment = assigner.get_assignment(is_chunk);
        if let StepWork::Batch(batch) = &work {
            let missing_nodes = batch.list_attention_work(workload).into_iter().map(|work| work.missing_nodes);
            assigner.choose_variants(&mut plan, &Vec::from_iter(missing_nodes));
            workload.statistics.subgroup_step_total += u64::from(plan.assignment.subgroups.is_some());
        }
        (work, plan)
    }

    /// Returns `None` if there is nothing to do. Otherwise `complete_step` or `abandon_step` must be the next call.
    pub fn plan_step(&mut self, now_ns: u64) -> Option<StepPlan> {
        self.workload.now_ns = now_ns;
        self.workload.blocks.set_time(now_ns);
        self.participants.exclude_stalling_node(&mut self.workload, &mut self.prefill_planner, now_ns);
        self.update_admission();
        if self.workload.sequences.iter().any(|sequence| sequence.is_running() && sequence.needs_permit) {
            return None;
        }
        self.workload.report_progress(now_ns);

        let transfers = self.workload.blocks.plan_transfers();
        let (work, plan) = self.plan_work(now_ns);
        let Self { workload, prefill_planner, time_share, .. } = self;
        self.wait_estimator.report_queue_positions(workload, prefill_planner, time_share, now_ns);
        let repair_ns = self.repair_budget.get_max_duration_ns(workload, &work, plan.task_ns, now_ns);
        let optional_transfers = workload.blocks.plan_optional_transfers(repair_ns);
        let has_transfers = !transfers.is_empty() || !optional_transfers.is_empty();
        let page_operations = workload.blocks.take_operations();
        let disk = workload.blocks.take_disk_plan(&page_operations);
        let released_draft_ids = self.draft_planner.take_released_ids();
        if !self.participants.take_exclusion_poll(now_ns)
            && released_draft_ids.is_empty()
            && page_operations.is_empty()
            && !disk.is_active
            && !has_transfers
            && plan.segments.is_empty()
            && plan.encoder.is_none()
        {
            return None;
        }
        workload.statistics.copied_page_total += transfers.len() as u64;
        let has_work = !plan.segments.is_empty() || matches!(work, StepWork::Images);
        self.step = has_work.then_some((work, !has_transfers && !disk.has_load));
        let step_id = self.participants.allocate_step_id();
        Some(StepPlan { step_id, released_draft_ids, page_operations, transfers, optional_transfers, disk, ..plan })
    }

    /// Applies the `outcome` of the plan, which ran from `start_ns` to `end_ns`.
    pub fn complete_step(&mut self, outcome: StepOutcome, start_ns: u64, end_ns: u64) {
        let Self { workload, prefill_planner, time_share, .. } = self;
        workload.blocks.set_time(end_ns);
        workload.blocks.commit_transfers(outcome.transfers);
        workload.statistics.copied_page_total += outcome.transfers.optional_count as u64;
        workload.blocks.apply_disk_reports(&outcome.disk_reports);
        workload.record_shared_pages(&outcome.disk_reports, end_ns);
        let Some((work, is_timed)) = self.step.take() else { return };
        let elapsed_ns = end_ns - start_ns;
        self.repair_budget.record_step(&work, elapsed_ns - outcome.transfers.duration_ns);
        let duration_ns = is_timed.then_some(elapsed_ns as f64);
        if !matches!(work, StepWork::Images) {
            self.participants.record_loads(&outcome.loads, elapsed_ns, matches!(work, StepWork::Chunk(_)));
        }
        match work {
            StepWork::Images => {
                time_share.record_chunk_step(elapsed_ns as f64);
                if workload.has_batch() {
                    time_share.spend_chunk_credit(elapsed_ns as f64);
                }
                prefill_planner.record_encoding(workload, elapsed_ns as f64);
                self.image_planner.complete_step(workload, outcome.finished_tiles);
            }
            StepWork::Batch(batch) => self.complete_batch(&batch, outcome, duration_ns, end_ns),
            StepWork::Chunk(stages) => {
                time_share.record_chunk_step(elapsed_ns as f64);
                let failed_ids =
                    prefill_planner.complete_chunk_step(workload, time_share, stages, &outcome, duration_ns);
                for id in failed_ids {
                    let index = self.workload.find_sequence(id).expect("a chunk ends with any of its sequences");
                    self.fail_sequence(index, Refusal::NonFiniteValue);
                }
            }
        }
    }

    /// `duration_ns` is `None` if the step also transferred pages.
    fn complete_batch(&mut self, batch: &Batch, outcome: StepOutcome, duration_ns: Option<f64>, now_ns: u64) {
        let Self { workload, draft_planner, wait_estimator, .. } = self;
        let draft_ns = draft_planner.record_times(&outcome.draft_times);
        workload.statistics.draft_ns_total += draft_ns as u64;
        let duration_ns = duration_ns.map(|duration_ns| (duration_ns - draft_ns).max(1.0));
        duration_ns
            .into_iter()
            .for_each(|duration_ns| self.participants.get_assigner_mut().record_duration(duration_ns));
        let background_ns =
            self.prefill_planner.record_tasks(workload, self.participants.get_assigner_mut(), &outcome.loads);
        let times = BatchTimes { duration_ns, draft_ns, background_ns };
        self.batch_planner.record_batch(workload, &mut self.time_share, batch, times);
        workload.batch_count += 1;
        let mut ended_indexes = Vec::new();
        for (entry, outcome) in batch.entries.iter().zip(outcome.segments) {
            if apply_outcome(workload, draft_planner, wait_estimator, entry, outcome, now_ns) {
                ended_indexes.push(entry.sequence_index);
            }
        }
        ended_indexes.sort_unstable();
        ended_indexes.into_iter().rev().for_each(|index| self.remove_sequence(index));
    }

    /// Returns the nodes whose silence is a reason to abandon the planned step.
    pub fn list_abandonment_nodes(&self) -> NodeSet {
        self.participants.list_abandonment_nodes(&self.workload, &self.prefill_planner)
    }

    /// Replaces `complete_step`. The plan's page operations hold, and nothing else of it does. The following
    /// steps do without `silent_node`, which must be one of `list_abandonment_nodes`.
    pub fn abandon_step(&mut self, silent_node: NodeId, now_ns: u64) {
        self.step = None;
        self.workload.blocks.abandon_transfers();
        self.workload.statistics.abandoned_step_total += 1;
        self.participants.exclude_silent_node(&mut self.workload, &mut self.prefill_planner, silent_node, now_ns);
    }

    /// Takes the excluded `node` back if `status` shows that it is ready.
    pub fn record_excluded_status(&mut self, node: NodeId, status: ExcludedStatus, now_ns: u64) {
        self.participants.record_excluded_status(&mut self.workload, &mut self.prefill_planner, node, status, now_ns);
    }

    pub fn take_events(&mut self) -> Vec<GenerationEvent> {
        std::mem::take(&mut self.workload.events)
    }

    pub fn get_statistics(&self) -> SchedulerStatistics {
        self.workload.get_statistics()
    }
}
