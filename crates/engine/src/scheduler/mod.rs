//! The leader's scheduler: a state machine without I/O that turns commands into plans, and outcomes into events.

mod admission;
mod batch;
mod cost_model;
mod erasure;
mod page_pool;
mod replica_assignment;
mod sequence;
mod speculation;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};

pub use cost_model::CostModel;
pub use replica_assignment::{AttentionWork, ReplicaBalancer, assign_replicas};

use self::batch::Batch;
use self::page_pool::PagePool;
use self::sequence::Sequence;
use crate::api::{Generation, GenerationEvent, GroupLimits, Refusal, SchedulerCommand};
use crate::monitor::{SchedulerStatistics, SessionStatistics};
use crate::plan::{PageOperation, PageTransfer, SegmentOutcome, StepOutcome, StepPlan};

/// The most rows in one step.
pub const MAX_STEP_ROW_COUNT: usize = 1024;
const PROGRESS_INTERVAL_NS: u64 = 1_000_000_000;
const RATE_SMOOTHING: f64 = 0.04;

#[derive(Clone, Debug)]
pub struct SchedulerOptions {
    /// This many requests run whatever the predicted step time. Further ones start only if `min_tokens_per_s` holds.
    pub peak_session_count: usize,
    /// The rate that prefill, speculation and admission leave to each decoding request.
    pub min_tokens_per_s: f64,
    /// Beyond this many waiting requests, new ones are refused.
    pub queue_limit: usize,
    /// The most prompt tokens in one step.
    pub max_prefill_row_count: usize,
    pub is_speculation_enabled: bool,
    /// 1 or 2. `None` is 1.
    pub lane_count: Option<usize>,
}

impl Default for SchedulerOptions {
    fn default() -> Self {
        Self {
            peak_session_count: 16,
            min_tokens_per_s: 25.0,
            queue_limit: 128,
            max_prefill_row_count: MAX_STEP_ROW_COUNT,
            is_speculation_enabled: true,
            lane_count: None,
        }
    }
}

/// What the scheduler knows about the group of its epoch.
#[derive(Clone)]
pub struct GroupShape {
    pub limits: GroupLimits,
    pub rank_count: usize,
    pub page_count: usize,
    /// No rank has written this page or a later one.
    pub unused_start: usize,
    /// One for each KV head, or none if KV heads have no replicas.
    pub replica_balancers: Vec<ReplicaBalancer>,
    /// The most pages that one step copies between replicas, and the most stale pages that it erases.
    pub max_transfer_count: usize,
}

pub struct Scheduler<'a> {
    options: SchedulerOptions,
    group: GroupShape,
    /// Outlives the epoch.
    cost_model: &'a mut CostModel,
    pool: PagePool,
    waiting: VecDeque<Sequence>,
    /// In order of admission.
    running: Vec<Sequence>,
    /// The step between `plan_step` and `complete_step`.
    batch: Batch,
    last_prefill_row_count: usize,
    step_id: u64,
    page_operations: Vec<PageOperation>,
    /// Pages that a purge still has to check for stale KV.
    erasure_queue: BTreeSet<u32>,
    events: Vec<GenerationEvent>,
    /// Generations that have left the queue for good since the last `take_dequeued_count`.
    dequeued_count: usize,
    statistics: SchedulerStatistics,
}

impl<'a> Scheduler<'a> {
    /// `statistics` supplies the totals of earlier epochs.
    pub fn new(
        options: SchedulerOptions,
        group: GroupShape,
        recovered_pages: &[PageTransfer],
        cost_model: &'a mut CostModel,
        statistics: SchedulerStatistics,
    ) -> Self {
        let pool = PagePool::new(group.page_count, group.unused_start, recovered_pages);
        Self {
            options,
            cost_model,
            events: vec![GenerationEvent::CacheRecovered { request_tags: pool.list_request_tags() }],
            pool,
            group,
            waiting: VecDeque::new(),
            running: Vec::new(),
            batch: Batch::default(),
            last_prefill_row_count: 0,
            step_id: 0,
            page_operations: Vec::new(),
            erasure_queue: BTreeSet::new(),
            dequeued_count: 0,
            statistics,
        }
    }

    pub fn handle_command(&mut self, command: SchedulerCommand) {
        match command {
            SchedulerCommand::Start(generation) => self.enqueue_generation(generation, false),
            SchedulerCommand::StartWithPermit(generation) => self.enqueue_generation(generation, true),
            SchedulerCommand::Cancel(id) => {
                if let Some(index) = self.running.iter().position(|sequence| sequence.generation.id == id) {
                    self.running.remove(index).release_pages(&mut self.pool);
                } else if let Some(index) = self.waiting.iter().position(|sequence| sequence.generation.id == id) {
                    let is_preempted = self.waiting.remove(index).is_some_and(|sequence| sequence.has_started);
                    self.dequeued_count += usize::from(!is_preempted);
                }
            }
            SchedulerCommand::PermitStart(id) => {
                let sequences = self.running.iter_mut().filter(|sequence| sequence.generation.id == id);
                sequences.for_each(|sequence| sequence.needs_permit = false);
            }
            SchedulerCommand::PurgePrefix { cache_scope, token_ids } => self.purge_prefix(&cache_scope, &token_ids),
            SchedulerCommand::PurgeRequests(request_tags) => self.purge_requests(&request_tags),
        }
    }

    fn enqueue_generation(&mut self, generation: Generation, needs_permit: bool) {
        match self.group.limits.validate_generation(&generation) {
            Ok(()) => self.waiting.push_back(Sequence::new(generation, needs_permit)),
            Err(cause) => {
                self.dequeued_count += 1;
                self.events.push(GenerationEvent::Failed { id: generation.id, cause });
            }
        }
    }

    /// Returns `None` if there is nothing to do. Otherwise `complete_step` must be the next call.
    pub fn plan_step(&mut self, now_ns: u64) -> Option<StepPlan> {
        self.extend_reservations();
        self.admit_waiting(now_ns);
        if self.running.iter().any(|sequence| sequence.needs_permit) {
            return None;
        }
        for sequence in self.running.iter_mut().filter(|sequence| sequence.timing.last_token_ns.is_none()) {
            let previous_count = sequence.computed_count;
            sequence.adopt_cached_prefix(&mut self.pool, &mut self.page_operations);
            self.statistics.cached_token_total += (sequence.computed_count - previous_count) as u64;
            self.events.extend(sequence.report_progress(now_ns, PROGRESS_INTERVAL_NS));
        }
        self.batch = self.build_batch(now_ns);
        let (segments, second_lane_row) = self.plan_segments();
        let transfers = self.plan_transfers();
        self.plan_erasures();
        self.batch.is_timed = transfers.is_empty() && !segments.is_empty();
        let page_operations = std::mem::take(&mut self.page_operations);
        let has_work = !(page_operations.is_empty() && transfers.is_empty() && segments.is_empty());
        self.step_id += u64::from(has_work);
        has_work.then_some(StepPlan { step_id: self.step_id, page_operations, transfers, segments, second_lane_row })
    }

    /// Restores the pages of the shortest sequences first, so that most streams resume early.
    fn plan_transfers(&mut self) -> Vec<PageTransfer> {
        let mut sequences: Vec<_> = self.running.iter_mut().filter(|sequence| sequence.needs_transfer).collect();
        sequences.sort_by_key(|sequence| sequence.pages.len());
        let mut transfers = Vec::new();
        for sequence in sequences {
            let needed_transfers = sequence.pages.iter().filter_map(|&page| self.pool.take_transfer(page));
            transfers.extend(needed_transfers.take(self.group.max_transfer_count - transfers.len()));
            sequence.needs_transfer = !sequence.pages.iter().all(|&page| self.pool.is_on_all_ranks(page));
        }
        self.statistics.copied_page_total += transfers.len() as u64;
        transfers
    }

    /// Applies the `outcome` of the plan, which ran from `start_ns` to `end_ns`.
    pub fn complete_step(&mut self, outcome: StepOutcome, start_ns: u64, end_ns: u64) {
        let batch = std::mem::take(&mut self.batch);
        if batch.is_timed {
            self.record_step_time(&batch, (end_ns - start_ns) as f64);
            for balancer in &mut self.group.replica_balancers {
                balancer.record_durations(&outcome.attention_durations_ns);
            }
        }
        let mut ended_indexes = Vec::new();
        for (entry, outcome) in batch.entries.iter().zip(outcome.segments) {
            if self.apply_outcome(entry, outcome, end_ns) {
                ended_indexes.push(entry.sequence_index);
            }
        }
        ended_indexes.sort_unstable();
        for index in ended_indexes.into_iter().rev() {
            self.running.remove(index).release_pages(&mut self.pool);
        }
    }

    fn record_step_time(&mut self, batch: &Batch, measured_ns: f64) {
        let load = &batch.load;
        let is_outlier = self.cost_model.is_outlier(load, measured_ns);
        self.last_prefill_row_count = if is_outlier { 0 } else { batch.count_prefill_rows() };
        self.cost_model.record_step(load, measured_ns);
    }

    /// Returns whether the sequence has ended.
    fn apply_outcome(&mut self, entry: &batch::BatchEntry, outcome: SegmentOutcome, now_ns: u64) -> bool {
        let sequence = &mut self.running[entry.sequence_index];
        let id = sequence.generation.id;
        let failure = GenerationEvent::Failed { id, cause: Refusal::NonFiniteValue };
        if outcome.has_failed {
            self.events.push(failure);
            return true;
        }
        let previous_length = sequence.token_ids.len();
        let mut has_ended = false;
        sequence.computed_count += entry.row_count - usize::from(!outcome.tokens.is_empty());
        for (draft_index, token) in outcome.tokens.into_iter().enumerate() {
            let Some(token) = token else {
                self.events.push(failure);
                return true;
            };
            let index = sequence.generation.generated.len() as u32;
            sequence.computed_count += 1;
            sequence.push_token(token.token_id);
            let finish = sequence.generation.get_finish_reason(self.group.limits.context_length);
            let (token_id, logprobs) = (token.token_id, token.logprobs);
            self.events.push(GenerationEvent::Token { id, index, token_id, logprobs, finish });
            if self.options.is_speculation_enabled {
                sequence.draft_predictor.observe_token(&sequence.token_ids);
            }
            has_ended = finish.is_some();
            // The next row is valid only if its input, the draft, is the token that was just sampled.
            if has_ended || entry.drafts.get(draft_index) != Some(&token_id) {
                break;
            }
        }
        sequence.seal_pages(&mut self.pool, &mut self.page_operations);

        let token_count = sequence.token_ids.len() - previous_length;
        let timing = &mut sequence.timing;
        if timing.last_token_ns.is_none() {
            self.statistics.prefill_token_total += entry.row_count as u64;
        }
        if token_count > 0
            && let Some(last_token_ns) = timing.last_token_ns.replace(now_ns)
        {
            let smoothing =
                if timing.mean_token_interval_ns == 0.0 { 1.0 } else { RATE_SMOOTHING * token_count as f64 };
            let interval_ns = (now_ns - last_token_ns) as f64 / token_count as f64;
            timing.mean_token_interval_ns += smoothing.min(1.0) * (interval_ns - timing.mean_token_interval_ns);
        }
        self.statistics.generated_token_total += token_count as u64;
        self.statistics.drafted_token_total += entry.drafts.len() as u64;
        self.statistics.accepted_draft_token_total += token_count.saturating_sub(1) as u64;
        has_ended
    }

    pub fn take_events(&mut self) -> Vec<GenerationEvent> {
        std::mem::take(&mut self.events)
    }

    pub fn take_dequeued_count(&mut self) -> usize {
        std::mem::take(&mut self.dequeued_count)
    }

    pub fn get_statistics(&self) -> SchedulerStatistics {
        let describe_session = |sequence: &Sequence| {
            let interval_ns = sequence.timing.mean_token_interval_ns;
            SessionStatistics {
                id: sequence.generation.id,
                context_token_count: sequence.token_ids.len(),
                pending_token_count: sequence.get_pending_count() - 1,
                generated_token_count: sequence.generation.generated.len(),
                tokens_per_s: if interval_ns > 0.0 { 1e9 / interval_ns } else { 0.0 },
            }
        };
        SchedulerStatistics {
            sessions: self.running.iter().map(describe_session).collect(),
            queued_count: self.waiting.len(),
            kv_page_count: self.pool.get_page_count(),
            reserved_page_count: self.pool.get_page_count() - self.count_unreserved_pages(),
            cached_page_count: self.pool.get_evictable_count(),
            ..self.statistics
        }
    }
}
