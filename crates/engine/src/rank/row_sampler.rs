//! Samples the output rows of a step.

use std::ops::Range;
use std::time::{Duration, Instant};

use caldera_collective::{Communicator, LinkModel, Topology};
use caldera_kernels::Kernels;
use caldera_model::StepTimer;
use caldera_model::cost::LOGIT_NS;
use caldera_sampling::{MaskError, SampledToken, Sampler, TokenSets};
use caldera_system::split_evenly;

use crate::context::{EpochGroup, RankContext};
use crate::error::EpochError;
use crate::protocol::{StepPlan, append_checksum, decode_message, encode_message, strip_checksum};

/// Masks are computed during the forward pass. The step waits this much longer for them, so that no grammar delays the
/// other requests. A row whose mask is late is computed again in the next step.
const MASK_TIMEOUT: Duration = Duration::from_millis(1);
/// An excluded leader starts to wait when the forward pass of the other ranks starts.
const EXCLUDED_MASK_TIMEOUT: Duration = Duration::from_millis(15);

/// One thread's sampler and its buffer for a whole row of logits.
struct SamplingWorker {
    sampler: Sampler,
    logits: Vec<f32>,
}

/// Returns whether the leader samples `row_count` rows sooner than all ranks together. It then has the tokens without the
/// hops of the reports, but its links and its threads take all logits. The result is equal on all ranks.
fn is_leader_sampling_faster(topology: &Topology, links: LinkModel, row_count: usize, vocabulary_size: usize) -> bool {
    let link_count = topology.get_neighbors(topology.get_leader()).len();
    let byte_count = (row_count * vocabulary_size * size_of::<f32>()) as f64;
    let transmission_ns = byte_count * 8.0 / links.gbps / (link_count + 1) as f64;
    let receive_ns = byte_count * links.byte_cpu_ns / link_count.clamp(1, links.thread_count) as f64;
    let sampling_ns = (row_count.div_ceil(links.thread_count) * vocabulary_size) as f64 * LOGIT_NS;
    transmission_ns + receive_ns + sampling_ns < topology.compute_diameter() as f64 * links.latency_us * 1e3
}

pub struct RowSampler {
    vocabulary_size: usize,
    workers: Vec<SamplingWorker>,
    /// On the leader, for each output row of the current step.
    mask_errors: Vec<Option<MaskError>>,
    /// Logits and token sets, by rank.
    outgoing: Vec<Vec<u8>>,
    incoming: Vec<Vec<u8>>,
}

impl RowSampler {
    pub fn new(context: &RankContext, kernels: Kernels, vocabulary_size: usize) -> Self {
        let create_worker = |_| SamplingWorker { sampler: Sampler::new(kernels), logits: vec![0.0; vocabulary_size] };
        Self {
            vocabulary_size,
            workers: (0..context.pool.get_thread_count()).map(create_worker).collect(),
            mask_errors: Vec::new(),
            outgoing: vec![Vec::new(); context.group.get_rank_count()],
            incoming: vec![Vec::new(); context.group.get_rank_count()],
        }
    }

    /// Returns, on the leader, why each output row of the last step was sampled without its mask.
    pub fn get_mask_errors(&self) -> &[Option<MaskError>] {
        &self.mask_errors
    }

    /// Returns the rank that samples each output row.
    pub fn list_sampling_ranks(&self, group: &EpochGroup, communicator: &Communicator, plan: &StepPlan) -> Vec<usize> {
        let (mut ranks, leader_rank) = (plan.list_sampling_ranks(group.get_rank_count()), group.get_leader());
        let (topology, links) = (communicator.get_topology(), communicator.get_link_model());
        if group.get_participants(plan).contains(leader_rank)
            && plan.segments.iter().all(|segment| segment.draft_request.is_none())
            && is_leader_sampling_faster(topology, links, ranks.len(), self.vocabulary_size)
        {
            ranks.fill(leader_rank);
        }
        ranks
    }

    /// Output row `i` is sampled by `sampling_ranks[i]`, which receives the share of its logits of every rank that computed
    /// it, and the row's token sets from the leader. `own_logits` yields this rank's share of each row that it computed.
    pub fn write_messages<'a>(
        &mut self,
        group: &EpochGroup,
        plan: &StepPlan,
        sampling_ranks: &[usize],
        own_logits: impl Iterator<Item = &'a [f32]>,
    ) {
        self.outgoing.iter_mut().chain(&mut self.incoming).for_each(Vec::clear);
        if sampling_ranks.is_empty() {
            return;
        }
        let samplings = plan.segments.iter().flat_map(|segment| &segment.sampling);
        let (own_rank, rank_count, is_participant) = (group.rank, group.get_rank_count(), group.is_participant(plan));
        for (row, logits) in plan.list_own_rows(own_rank, |segment| segment.sampling.len()).into_iter().zip(own_logits)
        {
            self.outgoing[sampling_ranks[row]].extend_from_slice(bytemuck::cast_slice(logits));
        }
        let leader_rank = group.get_leader();
        if own_rank == leader_rank {
            let timeout = if is_participant { MASK_TIMEOUT } else { EXCLUDED_MASK_TIMEOUT };
            let (deadline, mut sets_by_rank) = (Instant::now() + timeout, vec![Vec::new(); rank_count]);
            self.mask_errors.clear();
            for (row, sampling) in samplings.enumerate() {
                let result = sampling.wait_for_token_sets(Some(deadline));
                self.mask_errors.push(result.as_ref().err().copied());
                sets_by_rank[sampling_ranks[row]].push(result.unwrap_or_default());
            }
            for (message, sets) in self.outgoing.iter_mut().zip(&sets_by_rank) {
                message.extend(encode_message(sets));
            }
        }
    }

    /// The caller may append to it after `write_messages`. The receiver then calls `take_suffix`.
    pub fn get_outgoing_message(&mut self, target_rank: usize) -> &mut Vec<u8> {
        &mut self.outgoing[target_rank]
    }

    /// Follows `write_messages`.
    pub fn exchange_messages(
        &mut self,
        RankContext { pool, group, .. }: &RankContext,
        communicator: &mut Communicator,
        timer: &mut StepTimer,
        plan: &StepPlan,
        sampling_ranks: &[usize],
    ) -> Result<(), EpochError> {
        let (has_mirrored_rows, leader_rank) = (plan.assignment.subgroups.is_some(), group.get_leader());
        if sampling_ranks.is_empty() && !has_mirrored_rows {
            return Ok(());
        }
        for message in self.outgoing.iter_mut().filter(|message| !message.is_empty()) {
            append_checksum(message);
        }
        timer.record_part(|times| &mut times.sampling_ns);
        // Unlike an exchange, a gather lets the other ranks continue at once.
        let is_gathered = !has_mirrored_rows && sampling_ranks.iter().all(|&rank| rank == leader_rank);
        match is_gathered {
            true => communicator.gather(pool, &self.outgoing[leader_rank], &mut self.incoming)?,
            false => communicator.exchange(pool, &self.outgoing, &mut self.incoming)?,
        }
        timer.record_part(|times| &mut times.wait_ns);
        for (rank, message) in self.incoming.iter_mut().enumerate().filter(|(_, message)| !message.is_empty()) {
            message.truncate(strip_checksum(message, rank)?.len());
        }
        Ok(())
    }

    /// Passes the last `byte_count` bytes of the message from `rank` to `consume`, and removes them.
    pub fn take_suffix(
        &mut self,
        rank: usize,
        byte_count: usize,
        consume: impl FnOnce(&[u8]),
    ) -> Result<(), EpochError> {
        let message = &mut self.incoming[rank];
        let start = message.len().checked_sub(byte_count).ok_or(EpochError::InvalidMessage { rank })?;
        consume(&message[start..]);
        message.truncate(start);
        Ok(())
    }

    /// Follows `exchange_messages` on a participant.
    pub fn sample_own_rows(
        &mut self,
        RankContext { pool, group, .. }: &RankContext,
        timer: &mut StepTimer,
        plan: &StepPlan,
        sampling_ranks: &[usize],
    ) -> Result<Vec<Option<SampledToken>>, EpochError> {
        let (own_rank, rank_count, leader_rank) = (group.rank, group.get_rank_count(), group.get_leader());
        let rows = plan.segments.iter().flat_map(|segment| segment.sampling.iter().map(move |row| (segment, row)));
        let own_rows: Vec<_> =
            rows.zip(sampling_ranks).filter(|&(_, &rank)| rank == own_rank).map(|(row, _)| row).collect();
        if own_rows.is_empty() {
            return Ok(Vec::new());
        }
        // The number of own rows before `end_row` of which `rank` has sent logits.
        let count_rows = |rank: usize, end_row: usize| {
            own_rows[..end_row].iter().filter(|(segment, _)| plan.is_computed_by(segment, rank)).count()
        };
        let list_vocabulary = |rank| group.partition.get_share(rank).list_vocabulary(&plan.assignment);
        let shares: Vec<_> = (0..rank_count).map(list_vocabulary).collect();
        let get_row_byte_count = |rank: usize| shares[rank].iter().map(Range::len).sum::<usize>() * size_of::<f32>();
        let get_logits_byte_count = |rank: usize| count_rows(rank, own_rows.len()) * get_row_byte_count(rank);
        let encoded_sets = self.incoming[leader_rank].get(get_logits_byte_count(leader_rank)..).unwrap_or_default();
        let own_sets: Vec<TokenSets> = decode_message(encoded_sets, leader_rank)?;
        let is_incomplete = |&rank: &usize| match rank == leader_rank {
            true => own_sets.len() != own_rows.len(),
            false => self.incoming[rank].len() != get_logits_byte_count(rank),
        };
        if let Some(rank) = (0..rank_count).find(is_incomplete) {
            return Err(EpochError::InvalidMessage { rank });
        }
        let (incoming, worker_count) = (&self.incoming, self.workers.len());
        let mut tokens_by_worker = vec![Vec::new(); worker_count];
        let workers = self.workers.iter_mut().zip(&mut tokens_by_worker);
        pool.run_with(workers, |thread_index, (SamplingWorker { sampler, logits }, tokens)| {
            for row in split_evenly(own_rows.len(), worker_count, thread_index) {
                let (segment, sampling) = own_rows[row];
                let sources = shares.iter().zip(incoming).enumerate();
                for (rank, (ranges, message)) in sources.filter(|&(rank, _)| plan.is_computed_by(segment, rank)) {
                    let mut source = &message[count_rows(rank, row) * get_row_byte_count(rank)..];
                    for range in ranges {
                        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut logits[range.clone()]);
                        bytes.copy_from_slice(source.split_off(..bytes.len()).expect("the length was checked"));
                    }
                }
                tokens.push(sampler.sample_token(logits, sampling, &own_sets[row]));
                caldera_system::record_work_unit();
            }
        });
        timer.record_part(|times| &mut times.sampling_ns);
        Ok(tokens_by_worker.concat())
    }
}
