//! Samples the output rows of a step, and turns the ranks' reports into the step's outcome.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use caldera_collective::{Communicator, LinkModel, Topology};
use caldera_sampling::{MaskError, SampledToken, Sampler, TokenSets};
use caldera_system::split_evenly;

use super::{EpochError, Rank, decode_message, encode_message};
use crate::plan::{NodeLoad, SegmentOutcome, StepOutcome, StepPlan, StepReport};

/// Masks are computed during the forward pass. The step waits this much longer for them, so that no grammar delays the
/// other requests. A row whose mask is late is computed again in the next step.
const MASK_TIMEOUT: Duration = Duration::from_millis(1);
/// An excluded leader starts to wait when the forward pass of the other ranks starts.
const EXCLUDED_MASK_TIMEOUT: Duration = Duration::from_millis(15);
/// The time that one thread needs to assemble and sample a row, for each token of the vocabulary.
const SAMPLING_NS_PER_LOGIT: f64 = 2.0;

/// One thread's sampler and its buffer for a whole row of logits.
pub(super) struct SamplingWorker {
    pub sampler: Sampler,
    pub logits: Vec<f32>,
}

/// Returns whether the leader samples `row_count` rows sooner than all ranks together. It then has the tokens without the
/// hops of the reports, but its links and its threads take all logits. The result is equal on all ranks.
fn is_leader_sampling_faster(topology: &Topology, links: LinkModel, row_count: usize, vocabulary_size: usize) -> bool {
    let link_count = topology.get_neighbors(topology.get_leader()).len();
    let byte_count = (row_count * vocabulary_size * size_of::<f32>()) as f64;
    let transmission_ns = byte_count * 8.0 / links.gbps / (link_count + 1) as f64;
    let receive_ns = byte_count * links.byte_cpu_ns / link_count.clamp(1, links.thread_count) as f64;
    let sampling_ns = (row_count.div_ceil(links.thread_count) * vocabulary_size) as f64 * SAMPLING_NS_PER_LOGIT;
    transmission_ns + receive_ns + sampling_ns < topology.compute_diameter() as f64 * links.latency_us * 1e3
}

impl Rank {
    /// Returns the rank that samples each output row.
    pub(super) fn list_sampling_ranks(&self, communicator: &Communicator, plan: &StepPlan) -> Vec<usize> {
        let (mut ranks, leader_rank) = (plan.list_sampling_ranks(self.partition.get_rank_count()), self.get_leader());
        let (topology, links) = (communicator.get_topology(), communicator.get_link_model());
        if self.get_participants(plan).contains(leader_rank)
            && plan.segments.iter().all(|segment| segment.draft_request.is_none())
            && is_leader_sampling_faster(topology, links, ranks.len(), self.shard.config.vocabulary_size)
        {
            ranks.fill(leader_rank);
        }
        ranks
    }

    /// Output row `i` is sampled by `sampling_ranks[i]`, which receives every rank's share of its logits, and the
    /// row's token sets from the leader.
    pub(super) fn sample_own_rows(
        &mut self,
        communicator: &mut Communicator,
        plan: &StepPlan,
        sampling_ranks: &[usize],
    ) -> Result<Vec<Option<SampledToken>>, EpochError> {
        let samplings = plan.segments.iter().flat_map(|segment| &segment.sampling);
        if samplings.clone().next().is_none() {
            return Ok(Vec::new());
        }
        let (own_rank, rank_count) = (self.options.rank, self.partition.get_rank_count());
        self.outgoing.iter_mut().for_each(Vec::clear);
        let is_participant = self.is_participant(plan);
        for (row, logits) in self.batch.list_logits().enumerate().filter(|_| is_participant) {
            self.outgoing[sampling_ranks[row]].extend_from_slice(bytemuck::cast_slice(logits));
        }
        let leader_rank = self.get_leader();
        if own_rank == leader_rank {
            let timeout = if is_participant { MASK_TIMEOUT } else { EXCLUDED_MASK_TIMEOUT };
            let (deadline, mut sets_by_rank) = (Instant::now() + timeout, vec![Vec::new(); rank_count]);
            self.mask_errors.clear();
            for (row, sampling) in samplings.clone().enumerate() {
                let result = sampling.wait_for_token_sets(Some(deadline));
                self.mask_errors.push(result.as_ref().err().copied());
                sets_by_rank[sampling_ranks[row]].push(result.unwrap_or_default());
            }
            for (message, sets) in self.outgoing.iter_mut().zip(&sets_by_rank) {
                message.extend(encode_message(sets));
            }
        }
        self.timer.record_part(|times| &mut times.sampling_ns);
        // Unlike an exchange, a gather lets the other ranks continue at once.
        let is_gathered = sampling_ranks.iter().all(|&rank| rank == leader_rank);
        match is_gathered {
            true => communicator.gather(&self.pool, &self.outgoing[leader_rank], &mut self.incoming)?,
            false => communicator.exchange(&self.pool, &self.outgoing, &mut self.incoming)?,
        }
        self.timer.record_part(|times| &mut times.wait_ns);
        if !is_participant || is_gathered && own_rank != leader_rank {
            return Ok(Vec::new());
        }

        let own_rows: Vec<_> =
            samplings.zip(sampling_ranks).filter(|&(_, &rank)| rank == own_rank).map(|(row, _)| row).collect();
        let list_vocabulary = |rank| self.partition.get_share(rank).list_vocabulary(&plan.assignment);
        let shares: Vec<_> = (0..rank_count).map(list_vocabulary).collect();
        let get_row_byte_count = |rank: usize| shares[rank].iter().map(Range::len).sum::<usize>() * size_of::<f32>();
        let get_logits_byte_count = |rank: usize| own_rows.len() * get_row_byte_count(rank);
        let encoded_sets = self.incoming[leader_rank].get(get_logits_byte_count(leader_rank)..).unwrap_or_default();
        let own_sets: Vec<TokenSets> = decode_message(encoded_sets, leader_rank)?;
        let is_incomplete = |&rank: &usize| match rank == leader_rank {
            true => own_sets.len() != own_rows.len(),
            false => self.incoming[rank].len() != get_logits_byte_count(rank),
        };
        if let Some(rank) = (0..rank_count).find(is_incomplete) {
            return Err(EpochError::InvalidMessage { rank });
        }
        let (incoming, worker_count) = (&self.incoming, self.sampling_workers.len());
        let mut tokens_by_worker = vec![Vec::new(); worker_count];
        let workers = self.sampling_workers.iter_mut().zip(&mut tokens_by_worker);
        self.pool.run_with(workers, |thread_index, (SamplingWorker { sampler, logits }, tokens)| {
            for row in split_evenly(own_rows.len(), worker_count, thread_index) {
                for (rank, (ranges, message)) in shares.iter().zip(incoming).enumerate() {
                    let mut source = &message[row * get_row_byte_count(rank)..];
                    for range in ranges {
                        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut logits[range.clone()]);
                        bytes.copy_from_slice(source.split_off(..bytes.len()).expect("the length was checked"));
                    }
                }
                tokens.push(sampler.sample_token(logits, own_rows[row], &own_sets[row]));
                caldera_system::record_work_unit();
            }
        });
        self.timer.record_part(|times| &mut times.sampling_ns);
        Ok(tokens_by_worker.concat())
    }

    /// No token leaves unless every participant reports the same hidden state.
    pub(super) fn collect_outcomes(
        &self,
        plan: &StepPlan,
        sampling_ranks: &[usize],
    ) -> Result<StepOutcome, EpochError> {
        let rank_count = self.partition.get_rank_count();
        let (mut tokens_by_rank, mut proposals_by_rank) =
            (vec![Vec::new().into_iter(); rank_count], vec![Vec::new().into_iter(); rank_count]);
        let mut outcome = StepOutcome { loads: vec![NodeLoad::default(); rank_count], ..StepOutcome::default() };
        let (mut failed_rows, mut checksum) = (BTreeSet::new(), None);
        for rank in self.get_participants(plan) {
            let report: StepReport = decode_message(&self.incoming[rank], rank)?;
            if report.step_id != plan.step_id {
                return Err(EpochError::InvalidMessage { rank });
            }
            if report.hidden_state_checksum != *checksum.get_or_insert(report.hidden_state_checksum) {
                return Err(EpochError::Diverged { rank });
            }
            outcome.disk_reports.push((rank, report.disk));
            outcome.loads[rank] = report.load;
            failed_rows.extend(report.failed_rows);
            tokens_by_rank[rank] = report.tokens.into_iter();
            proposals_by_rank[rank] = report.draft_proposals.into_iter();
            outcome.draft_times.push(report.draft_times);
        }
        let mut row_failures = (0..).map(|row| failed_rows.contains(&row));
        let mut sampling_ranks = sampling_ranks.iter().copied();
        let mut mask_errors = self.mask_errors.iter();
        for segment in &plan.segments {
            let output_row_count = segment.sampling.len();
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
            let errors = mask_errors.by_ref().take(output_row_count).enumerate();
            let mask_errors: Vec<(usize, MaskError)> =
                errors.filter_map(|(index, error)| Some((index, (*error)?))).collect();
            let mask_error = mask_errors.first().copied();
            let draft_proposal =
                segment.draft_request.as_ref().and_then(|request| proposals_by_rank[request.node].next()?);
            outcome.segments.push(SegmentOutcome { has_failed: failure_count > 0, tokens, mask_error, draft_proposal });
        }
        Ok(outcome)
    }
}
