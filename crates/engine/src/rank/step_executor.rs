//! Executes plans. Every rank runs this code with the same plans, and it only orders the work of its parts.

use std::sync::Arc;

use caldera_checkpoint::Checkpoint;
use caldera_collective::{CollectiveError, Communicator};
use caldera_model::{ModelError, StepTimer, StepTimes};

use super::model_runner::{ForwardResult, ModelRunner};
use super::outcome::merge_step_reports;
use super::row_sampler::RowSampler;
use super::run_delay::RunDelayMeter;
use super::standby::is_standby_loaded;
use super::thread_probe::ThreadProbe;
use super::tile_runner::TileRunner;
use crate::context::{EpochGroup, RankContext};
use crate::control::EpochControl;
use crate::error::EpochError;
use crate::integrity::{ErrorLocation, get_scrub_byte_count};
use crate::kv_store::{KvStore, MirroredRows};
use crate::protocol::{
    EncoderPlan, ExcludedStatus, LeaderMessage, NodeLoad, StepOutcome, StepPlan, StepReport, decode_message,
    encode_message,
};
use crate::scheduler::SchedulerOptions;

pub struct StepExecutor {
    context: RankContext,
    runner: ModelRunner,
    kv_store: KvStore,
    tile_runner: TileRunner,
    sampler: RowSampler,
    /// On the leader, the encoded report of each rank.
    reports: Vec<Vec<u8>>,
    timer: StepTimer,
    run_delay_meter: RunDelayMeter,
    control: Option<Arc<EpochControl>>,
    /// `Some` while this rank is excluded from the steps.
    thread_probe: Option<ThreadProbe>,
}

impl StepExecutor {
    pub fn new(context: RankContext, runner: ModelRunner, kv_store: KvStore, tile_runner: TileRunner) -> Self {
        let shard = runner.get_shard();
        Self {
            sampler: RowSampler::new(&context, shard.kernels, shard.config.vocabulary_size),
            reports: vec![Vec::new(); context.group.get_rank_count()],
            timer: StepTimer::default(),
            run_delay_meter: RunDelayMeter::new(&context.pool),
            control: None,
            thread_probe: None,
            context,
            runner,
            kv_store,
            tile_runner,
        }
    }

    pub fn get_context(&self) -> &RankContext {
        &self.context
    }

    pub fn get_runner(&self) -> &ModelRunner {
        &self.runner
    }

    pub fn get_kv_store(&self) -> &KvStore {
        &self.kv_store
    }

    pub fn get_kv_store_mut(&mut self) -> &mut KvStore {
        &mut self.kv_store
    }

    /// Ends the compute threads.
    pub fn into_parts(self) -> (KvStore, ModelRunner) {
        (self.kv_store, self.runner)
    }

    pub fn get_control(&self) -> Option<&Arc<EpochControl>> {
        self.control.as_ref()
    }

    /// `control` applies until `end_epoch`.
    pub fn set_control(&mut self, control: Arc<EpochControl>) {
        self.control = Some(control);
    }

    pub fn begin_epoch(&mut self, group: EpochGroup) {
        self.context.group = group;
    }

    pub fn end_epoch(&mut self) {
        self.context.monitor.set_in_step(false);
        (self.control, self.thread_probe) = (None, None);
        self.runner.release_all_draft_contexts();
        self.tile_runner.retain_planned_job(&EncoderPlan::default(), self.context.group.rank);
    }

    /// Fails if damaged weights, KV or own sums were read since the last `repair_memory`.
    pub fn check_integrity(&self) -> Result<(), EpochError> {
        let has_mismatch = self.runner.get_shard().weights.has_mismatch()
            || self.runner.has_damaged_sums()
            || self.tile_runner.has_mismatch()
            || self.kv_store.get_states().has_mismatch();
        if has_mismatch { Err(EpochError::DamagedMemory) } else { Ok(()) }
    }

    /// Call it in the first epoch after a `CollectiveError::ChecksumMismatch` on any member.
    pub fn record_sum_mismatch(&mut self) {
        self.context.monitor.lock_statistics().memory.sum_mismatch_total += 1;
        self.runner.begin_sum_verification();
    }

    /// Verifies the next part of the weights and of the KV, which finds damage in data that no step reads.
    pub fn scrub_memory(&mut self, is_idle: bool) -> Result<(), EpochError> {
        let get_byte_count = |total_byte_count| get_scrub_byte_count(total_byte_count, is_idle);
        self.runner.scrub_weights(get_byte_count);
        self.kv_store.scrub_pages(get_byte_count);
        self.check_integrity().map_err(|_| EpochError::ScrubMismatch)
    }

    /// Call it between epochs. Verifies all weights and KV, and returns the locations that were damaged.
    pub fn repair_memory(
        &mut self,
        checkpoint: &Checkpoint,
        options: &SchedulerOptions,
        has_diverged: bool,
    ) -> Result<Vec<ErrorLocation>, ModelError> {
        let sums = self.runner.take_sum_mismatch().then_some(ErrorLocation::PartialSums);
        let encoder = self.tile_runner.repair_weights(checkpoint, self.runner.get_shard().kernels)?;
        let other_locations = sums.into_iter().chain(encoder.then_some(ErrorLocation::ImageEncoder));
        // The next pass clears the sums. New buffers could put a stuck bit into activations, which nothing checks.
        if !has_diverged && self.check_integrity().is_ok() {
            return Ok(other_locations.collect());
        }
        let pool = &self.context.pool;
        let pages = self.kv_store.remove_damaged_pages(pool).into_iter().map(ErrorLocation::KvPage);
        let weights = self.runner.repair_model(checkpoint, pool, has_diverged)?;
        self.runner.allocate_buffers(pool, self.kv_store.begin_segments(pool, &StepPlan::default()), options);
        Ok(weights.into_iter().map(ErrorLocation::Weights).chain(pages).chain(other_locations).collect())
    }

    /// Sends `message` from the leader to the followers.
    pub fn broadcast_message(
        &self,
        communicator: &mut Communicator,
        message: &LeaderMessage,
    ) -> Result<(), CollectiveError> {
        communicator.broadcast(&self.context.pool, &mut encode_message(message))
    }

    /// Sends `plan` from the leader to the followers, and returns it.
    pub fn broadcast_plan(&self, communicator: &mut Communicator, plan: StepPlan) -> Result<StepPlan, CollectiveError> {
        communicator.set_excluded_rank(self.context.group.get_excluded_node(&plan))?;
        let message = LeaderMessage::Step(Box::new(plan));
        self.broadcast_message(communicator, &message)?;
        let LeaderMessage::Step(plan) = message else { unreachable!("the message was built from a plan") };
        Ok(*plan)
    }

    /// Executes the operations of `plan` that hold even if its step is abandoned. Every member does so once, in order.
    pub fn apply_operations(&mut self, plan: &StepPlan) {
        self.runner.release_draft_contexts(&plan.released_draft_ids);
        self.kv_store.apply_operations(&self.context, plan);
        plan.encoder.iter().for_each(|encoder| self.tile_runner.retain_planned_job(encoder, self.context.group.rank));
    }

    /// Returns `None` if the step was abandoned.
    pub fn attempt_plan(
        &mut self,
        communicator: &mut Communicator,
        plan: &StepPlan,
    ) -> Result<Option<StepOutcome>, EpochError> {
        match self.execute_plan(communicator, plan) {
            Err(EpochError::Collective(CollectiveError::StepAbandoned)) => {
                self.context.monitor.set_in_step(false);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// The outcome is empty except on the leader.
    pub fn execute_plan(
        &mut self,
        communicator: &mut Communicator,
        plan: &StepPlan,
    ) -> Result<StepOutcome, EpochError> {
        self.context.monitor.set_in_step(true);
        communicator.set_excluded_rank(self.context.group.get_excluded_node(plan))?;
        communicator.begin_step(plan.step_id)?;
        if plan.assignment.subgroups.is_some() {
            communicator.set_subgroup(self.runner.get_shard().share.get_participants(&plan.assignment))?;
        }
        communicator.set_choices(plan.choices.links);
        self.apply_operations(plan);
        if self.context.group.is_participant(plan) {
            self.thread_probe = None;
        } else {
            self.report_excluded_status(plan.step_id);
            if !self.context.group.is_leader() {
                self.kv_store.save_pages(&self.context.group, plan);
                self.context.monitor.set_in_step(false);
                return self.check_integrity().map(|()| StepOutcome::default());
            }
        }
        let transfers = self.kv_store.move_pages(&self.context, communicator, plan)?;
        self.check_integrity()?;
        let outcome = if plan.segments.is_empty() {
            self.run_without_segments(communicator, plan)?
        } else {
            self.run_segments(communicator, plan)?
        };
        self.timer.times.add_collective_times(communicator.take_times());
        let mut statistics = self.context.monitor.lock_statistics();
        statistics.step_count += u64::from(!plan.segments.is_empty() && self.context.group.is_participant(plan));
        statistics.times = self.timer.times;
        statistics.used_page_count = self.kv_store.get_used_page_count();
        self.context.monitor.set_in_step(false);
        Ok(StepOutcome { transfers, ..outcome })
    }

    /// Tells the leader that this excluded rank has applied the plan `step_id`.
    fn report_excluded_status(&mut self, step_id: u64) {
        let pool = &self.context.pool;
        let undisturbed_ns = self.thread_probe.get_or_insert_with(ThreadProbe::new).measure_undisturbed_ns(pool);
        // The delays of the probes must not count against the first step after the return.
        self.run_delay_meter.take_delay_ns(pool);
        self.control.iter().for_each(|control| control.report_status(ExcludedStatus { step_id, undisturbed_ns }));
    }

    /// Encodes the tiles of a step without segments, and ends it. That tells the leader that every participant has applied the page operations.
    fn run_without_segments(
        &mut self,
        communicator: &mut Communicator,
        plan: &StepPlan,
    ) -> Result<StepOutcome, EpochError> {
        let mut tile_rows = None;
        if let Some(encoder_plan) = plan.encoder.as_ref().filter(|encoder_plan| encoder_plan.max_duration_ns > 0) {
            communicator.flush_links()?;
            tile_rows = self.tile_runner.advance_tile(&self.context, encoder_plan)?;
            self.check_integrity()?;
            // No cost model predicts this step, so its delays must not count against the next one.
            self.run_delay_meter.take_delay_ns(&self.context.pool);
        }
        let RankContext { pool, monitor, group } = &self.context;
        let report =
            group.is_participant(plan).then(|| encode_message(&(self.kv_store.take_disk_report(monitor), tile_rows)));
        communicator.gather(pool, &report.unwrap_or_default(), &mut self.reports)?;
        let mut outcome = StepOutcome::default();
        for node in group.get_participants(plan).iter().filter(|_| group.is_leader()) {
            let (disk_report, tile_rows): (_, Option<_>) =
                decode_message(&std::mem::take(&mut self.reports[node]), node)?;
            outcome.disk_reports.push((node, disk_report));
            outcome.finished_tiles.extend(tile_rows.map(|rows| (node, rows)));
        }
        Ok(outcome)
    }

    fn run_segments(&mut self, communicator: &mut Communicator, plan: &StepPlan) -> Result<StepOutcome, EpochError> {
        let sampling_ranks = self.sampler.list_sampling_ranks(&self.context.group, communicator, plan);
        let mut report = Vec::new();
        if self.context.group.is_participant(plan) {
            report = encode_message(&self.compute_segments(communicator, plan, &sampling_ranks)?);
            // Without this report, the leader releases no token of the step and seals none of its KV.
            self.check_integrity()?;
        } else {
            // An excluded leader still sends the token masks.
            let Self { context, sampler, timer, .. } = self;
            timer.start_step();
            sampler.write_messages(&context.group, plan, &sampling_ranks, std::iter::empty());
            sampler.exchange_messages(context, communicator, timer, plan, &sampling_ranks)?;
        }
        let RankContext { pool, group, .. } = &self.context;
        communicator.gather(pool, &report, &mut self.reports)?;
        self.timer.record_part(|times| &mut times.wait_ns);
        if !group.is_leader() {
            return Ok(StepOutcome::default());
        }
        merge_step_reports(group, plan, &self.reports, &sampling_ranks, self.sampler.get_mask_errors())
    }

    fn compute_segments(
        &mut self,
        communicator: &mut Communicator,
        plan: &StepPlan,
        sampling_ranks: &[usize],
    ) -> Result<StepReport, EpochError> {
        let Self { context, runner, kv_store, sampler, timer, .. } = self;
        let states = kv_store.begin_segments(&context.pool, plan);
        timer.start_step();
        timer.times.add_collective_times(communicator.take_times());
        let previous_times = timer.times;
        let ForwardResult { hidden_state_checksum, failed_rows } =
            runner.run_forward_pass(context, communicator, states, timer, plan)?;
        sampler.write_messages(&context.group, plan, sampling_ranks, runner.list_logits());
        // The KV for the mirror travels with the logits, so it costs no hop.
        let (shard, pool) = (runner.get_shard(), &context.pool);
        let mirrored_rows = MirroredRows::from_plan(shard, states, plan);
        if let Some(rows) = &mirrored_rows {
            rows.export_rows(shard, pool, states, sampler.get_outgoing_message(rows.mirror));
            if states.has_mismatch() || shard.weights.has_mismatch() {
                return Err(EpochError::DamagedMemory);
            }
        }
        sampler.exchange_messages(context, communicator, timer, plan, sampling_ranks)?;
        if let Some(rows) = &mirrored_rows {
            let import_rows = |message: &[u8]| rows.import_rows(shard, pool, states, message);
            sampler.take_suffix(rows.mirror, rows.get_received_byte_count(), import_rows)?;
        }
        let tokens = sampler.sample_own_rows(context, timer, plan, sampling_ranks)?;
        let (draft_proposals, draft_times) = runner.propose_drafts(context, timer, plan, sampling_ranks, &tokens);
        let disk = kv_store.take_disk_report(&context.monitor);
        timer.times.add_collective_times(communicator.take_times());
        Ok(StepReport {
            step_id: plan.step_id,
            draft_proposals,
            draft_times,
            hidden_state_checksum,
            load: self.measure_load(&previous_times),
            failed_rows,
            tokens,
            disk,
        })
    }

    fn measure_load(&mut self, previous_times: &StepTimes) -> NodeLoad {
        let get_increase = |get_total: fn(&StepTimes) -> u64| get_total(&self.timer.times) - get_total(previous_times);
        NodeLoad {
            busy_ns: get_increase(|times| times.get_compute_ns() + times.wait_cpu_ns),
            attention_ns: get_increase(StepTimes::get_attention_stage_ns),
            expert_ns: get_increase(|times| times.mlp_ns - times.router_ns),
            expert_byte_count: get_increase(|times| times.expert_byte_count),
            run_delay_ns: self.run_delay_meter.take_delay_ns(&self.context.pool),
            is_standby_loaded: is_standby_loaded(self.runner.get_shard()),
            background_ns: get_increase(|times| times.background_ns),
            has_prefill_tasks: self.runner.has_prefill_tasks(),
        }
    }
}
