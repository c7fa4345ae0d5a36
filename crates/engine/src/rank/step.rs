//! Executes one plan. Every rank runs this code with the same plan.

use std::collections::BTreeSet;

use caldera_collective::{CollectiveError, Communicator, ThreadWork};
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::{AttentionSplit, IdleTask, Reducer, ReductionPart, Segment, StepContext};
use caldera_sampling::{SampledToken, Sampler};
use caldera_system::{RowTasks, ThreadPool, get_monotonic_ns, split_evenly};

use super::{EpochError, Rank, decode_message, encode_message};
use crate::monitor::RankMonitor;
use crate::plan::{PageOperation, PlannedSegment, SegmentOutcome, StepOutcome, StepPlan, StepReport};

pub struct GroupReducer<'a> {
    pub communicator: &'a mut Communicator,
    pub monitor: &'a RankMonitor,
}

impl Reducer for GroupReducer<'_> {
    type Error = CollectiveError;

    fn get_round_count(&self, sum_count: usize) -> usize {
        self.communicator.get_round_count(sum_count)
    }

    fn reduce_sums(
        &mut self,
        pool: &ThreadPool,
        part: ReductionPart,
        sums: &mut [i64],
        row_tasks: Option<RowTasks>,
        idle: IdleTask,
    ) -> Result<(), Self::Error> {
        self.monitor.record_progress();
        let work = ThreadWork { row_tasks, idle };
        match part {
            ReductionPart::Whole => self.communicator.all_reduce(pool, sums, work),
            ReductionPart::Start { lane } => self.communicator.start_all_reduce(pool, lane, sums, work),
            ReductionPart::Advance { lane } => self.communicator.advance_all_reduce(pool, lane, sums, work),
            ReductionPart::Finish { lane } => self.communicator.finish_all_reduce(pool, lane, sums, work),
        }
    }
}

/// One thread's sampler and its buffer for a whole row of logits.
pub(super) struct SamplingWorker {
    pub sampler: Sampler,
    pub logits: Vec<f32>,
}

fn count_output_rows(segment: &PlannedSegment) -> usize {
    segment.sampling.as_ref().map_or(0, |sampling| sampling.row_count)
}

impl Rank {
    /// The outcome is empty except on rank 0.
    pub(super) fn execute_plan(
        &mut self,
        communicator: &mut Communicator,
        plan: &StepPlan,
    ) -> Result<StepOutcome, EpochError> {
        self.monitor.set_in_step(true);
        plan.page_operations.iter().for_each(|&operation| self.apply_page_operation(operation));
        self.transfer_pages(communicator, &plan.transfers)?;
        let outcome = if plan.segments.is_empty() {
            // Tells the leader that every rank has applied the page operations.
            communicator.gather(&self.pool, &[], &mut self.incoming)?;
            StepOutcome::default()
        } else {
            self.run_segments(communicator, plan)?
        };
        let mut statistics = self.monitor.lock_statistics();
        statistics.step_count += u64::from(!plan.segments.is_empty());
        statistics.times = self.timer.times;
        statistics.used_page_count = self.page_table.get_used_count();
        self.monitor.set_in_step(false);
        Ok(outcome)
    }

    fn apply_page_operation(&mut self, operation: PageOperation) {
        self.monitor.record_progress();
        match operation {
            PageOperation::Seal { page, hash } => self.page_table.set_hash(page, Some(hash)),
            PageOperation::Copy { source, target } => {
                self.page_table.set_hash(target, None);
                self.kv_cache.copy_page(source, target);
            }
            PageOperation::Erase { page, ranks, .. }
                if ranks >> self.options.rank & 1 == 0 || !self.page_table.is_used(page) => {}
            PageOperation::Erase { page, first_token: 0, .. } => {
                self.page_table.set_hash(page, None);
                self.kv_cache.poison_page(page);
            }
            PageOperation::Erase { page, first_token, .. } => self.kv_cache.erase_slots(page, first_token),
        }
    }

    fn run_segments(&mut self, communicator: &mut Communicator, plan: &StepPlan) -> Result<StepOutcome, EpochError> {
        let used_page_count = plan.segments.iter().flat_map(|segment| &segment.pages).max().map_or(0, |&page| page + 1);
        let is_decoding =
            plan.segments.iter().flat_map(|segment| &segment.sampling).any(|sampling| sampling.first_token_index > 0);
        self.monitor.set_cpu_time_bound(None);
        self.kv_commitment.extend_headroom(&self.kv_cache, &self.pool, used_page_count as usize, is_decoding);
        let bound_ns = self.step_bound.start_step(plan, self.shard.config.layer_count, get_monotonic_ns());
        self.monitor.set_cpu_time_bound(bound_ns);
        self.timer.start_step();
        let previous_attention_ns = self.timer.times.get_attention_stage_ns();
        self.page_table.record_step(&plan.segments);
        let mut segments = Vec::with_capacity(plan.segments.len());
        for planned in &plan.segments {
            let PlannedSegment { token_ids, first_position, pages, attention_splits, .. } = planned;
            pages[first_position / PAGE_TOKEN_COUNT..].iter().for_each(|&page| self.page_table.set_hash(page, None));
            let attention_split =
                attention_splits.get(self.shard.share.kv_heads.start).copied().unwrap_or(AttentionSplit::Heads);
            segments.push(Segment {
                token_ids,
                first_position: *first_position,
                pages,
                attention_split,
                output_row_count: count_output_rows(planned),
            });
        }
        let mut context =
            StepContext { shard: &self.shard, pool: &self.pool, kv_cache: &mut self.kv_cache, timer: &mut self.timer };
        let mut reducer = GroupReducer { communicator, monitor: &self.monitor };
        self.forward_pass.run_step(&mut context, &mut reducer, &segments, plan.second_lane_row)?;

        let tokens = self.sample_own_rows(communicator, plan)?;
        let failures = self.forward_pass.list_row_failures().enumerate();
        let failed_rows = failures.filter_map(|(row, has_failed)| has_failed.then_some(row)).collect();
        let attention_ns = self.timer.times.get_attention_stage_ns() - previous_attention_ns;
        let report =
            StepReport { hidden_state_checksum: self.forward_pass.get_checksum(), attention_ns, failed_rows, tokens };
        communicator.gather(&self.pool, &encode_message(&report), &mut self.incoming)?;
        self.timer.record_part(|times| &mut times.wait_ns);
        self.step_bound.finish_step(get_monotonic_ns());
        if self.options.rank == 0 { self.collect_outcomes(plan) } else { Ok(StepOutcome::default()) }
    }

    /// Output row `i` is sampled by rank `i % rank_count`, which receives every rank's share of its logits.
    fn sample_own_rows(
        &mut self,
        communicator: &mut Communicator,
        plan: &StepPlan,
    ) -> Result<Vec<Option<SampledToken>>, EpochError> {
        let samplings = plan.segments.iter().filter_map(|segment| segment.sampling.as_ref());
        if samplings.clone().next().is_none() {
            return Ok(Vec::new());
        }
        let (own_rank, rank_count) = (self.options.rank, self.partition.get_rank_count());
        self.outgoing.iter_mut().for_each(Vec::clear);
        for (row, logits) in self.forward_pass.list_logits().enumerate() {
            self.outgoing[row % rank_count].extend_from_slice(bytemuck::cast_slice(logits));
        }
        self.timer.record_part(|times| &mut times.sampling_ns);
        communicator.exchange(&self.pool, &self.outgoing, &mut self.incoming)?;
        self.timer.record_part(|times| &mut times.wait_ns);

        let rows = samplings.flat_map(|sampling| (0..sampling.row_count as u32).map(move |offset| (sampling, offset)));
        let own_rows: Vec<_> = rows.skip(own_rank).step_by(rank_count).collect();
        let shares: Vec<_> = (0..rank_count).map(|rank| self.partition.get_share(rank).vocabulary.clone()).collect();
        let is_incomplete =
            |&rank: &usize| self.incoming[rank].len() != own_rows.len() * shares[rank].len() * size_of::<f32>();
        if let Some(rank) = (0..rank_count).find(is_incomplete) {
            return Err(EpochError::InvalidMessage { rank });
        }
        let (incoming, worker_count) = (&self.incoming, self.sampling_workers.len());
        let mut tokens_by_worker = vec![Vec::new(); worker_count];
        let workers = self.sampling_workers.iter_mut().zip(&mut tokens_by_worker);
        self.pool.run_with(workers, |thread_index, (SamplingWorker { sampler, logits }, tokens)| {
            for row in split_evenly(own_rows.len(), worker_count, thread_index) {
                for (share, message) in shares.iter().zip(incoming) {
                    let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut logits[share.clone()]);
                    bytes.copy_from_slice(&message[row * bytes.len()..][..bytes.len()]);
                }
                let (sampling, offset) = own_rows[row];
                tokens.push(sampler.sample_token(logits, &sampling.parameters, sampling.first_token_index + offset));
            }
        });
        self.timer.record_part(|times| &mut times.sampling_ns);
        Ok(tokens_by_worker.concat())
    }

    /// No token leaves unless every rank reports the leader's hidden state.
    fn collect_outcomes(&self, plan: &StepPlan) -> Result<StepOutcome, EpochError> {
        let (mut tokens_by_rank, mut failed_rows) = (Vec::new(), BTreeSet::new());
        let mut outcome = StepOutcome::default();
        for (rank, message) in self.incoming.iter().enumerate() {
            let report: StepReport = decode_message(message, rank)?;
            if report.hidden_state_checksum != self.forward_pass.get_checksum() {
                return Err(EpochError::Diverged { rank });
            }
            outcome.attention_durations_ns.push(report.attention_ns);
            failed_rows.extend(report.failed_rows);
            tokens_by_rank.push(report.tokens.into_iter());
        }
        let mut row_failures = (0..).map(|row| failed_rows.contains(&row));
        let mut sampling_ranks = (0..self.partition.get_rank_count()).cycle();
        for segment in &plan.segments {
            let output_row_count = count_output_rows(segment);
            let failure_count = row_failures
                .by_ref()
                .take(segment.token_ids.len() - output_row_count)
                .filter(|&has_failed| has_failed)
                .count();
            let mut tokens = Vec::new();
            for (has_failed, rank) in row_failures.by_ref().take(output_row_count).zip(&mut sampling_ranks) {
                let token = tokens_by_rank[rank].next().ok_or(EpochError::InvalidMessage { rank })?;
                tokens.push(token.filter(|_| !has_failed));
            }
            outcome.segments.push(SegmentOutcome { has_failed: failure_count > 0, tokens });
        }
        Ok(outcome)
    }
}
