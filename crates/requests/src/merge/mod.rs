//! The leader's merge of all stores at formation, as a state machine without I/O.
//!
//! It compares bucket digests, lists the buckets that differ a few at a time, reads each differing record from the
//! node with the most tokens, and writes the join to the nodes that lack part of it. Memory is bounded by one round.
//!
//! If the first round shows that a store lacks much, it first gets a copy of another's file.
//!
//! If a store has local expiries, they are confirmed before and after all that. See `crate::retention`.

mod expiries;
mod image;

use std::collections::{BTreeMap, VecDeque};

use self::image::{ImageRound, Sample};
use crate::api::RequestId;
use crate::marker::Marker;
use crate::message::{LEADER_RANK, ProtocolError};
use crate::record::{Phase, Summary, Update};
use crate::store::{BUCKET_COUNT, ExpiryStep, ReadRange, StoreCommand, StoreReply};
use crate::tombstone::Erasure;

const ROUND_BUCKET_COUNT: usize = 32;

/// A store that lacks much of two others, such as an empty one, needs a second round.
const MAX_IMAGE_ROUND_COUNT: usize = 2;

/// A record of which some node lacks a part.
#[cfg_attr(test, derive(Clone, serde::Serialize))]
struct Repair {
    joined: Summary,
    source_rank: usize,
    target_ranks: Vec<usize>,
    range: ReadRange,
}

impl Repair {
    /// The repairs with the lowest key form the next read. See `crate::retention` for why its markers come first.
    fn get_batch_key(&self) -> (bool, usize) {
        (!matches!(self.joined.state.phase, Phase::Marker(Marker::Retention { .. })), self.source_rank)
    }
}

#[derive(Clone, Copy)]
#[cfg_attr(test, derive(serde::Serialize))]
enum Step {
    Digests,
    ConfirmExpiries(ExpiryStep),
    /// Follows a batch of `ConfirmExpiries` that has returned tombstones.
    ExpireStaleCopies(ExpiryStep),
    /// The first `List` after `Digests`, which may lead to an image copy.
    Sample {
        differing_bucket_count: usize,
    },
    InstallImages,
    List,
    Read,
    Write,
    ReadRunning,
}

pub(crate) enum MergeAction {
    /// (rank, command). Empty while replies are outstanding.
    Send(Vec<(usize, StoreCommand)>),
    /// Every store has synced the join of all stores, and these are the records of `StoreCommand::ReadRunning`.
    Finish(Vec<Update>),
}

#[cfg_attr(test, derive(Clone, serde::Serialize))]
pub(crate) struct Merge {
    rank_count: usize,
    /// See `ClusterNodes::witness_count`.
    witness_count: usize,
    counter: u64,
    expiry_kind: Erasure,
    /// The first `Digests` may lead to `Step::ConfirmExpiries`.
    may_review_expiries: bool,
    /// A store has reported one in its latest `Digests`, and no confirmation has followed.
    has_unconfirmed_expiry: bool,
    /// By rank, the `first_id` of the next `StoreCommand::ConfirmExpiries`.
    next_expiry_ids: BTreeMap<usize, RequestId>,
    /// While it is `Some`, it gets every reply.
    image_round: Option<ImageRound>,
    image_round_count: usize,
    /// By rank.
    file_byte_counts: Vec<u64>,
    /// The ranks that have a quarantined file.
    damaged_ranks: Vec<usize>,
    /// The nodes whose `StoreReply::Digests` has `is_current`.
    current_count: usize,
    step: Step,
    awaited_ranks: Vec<usize>,
    replies: BTreeMap<usize, StoreReply>,
    /// Buckets that differ and are not yet listed, each with its digests by rank.
    buckets: VecDeque<(usize, Vec<u128>)>,
    /// By rank, the lowest rank that has the same digests in this round. Only those are asked for a list.
    representative_ranks: Vec<usize>,
    repairs: BTreeMap<RequestId, Repair>,
}

impl Merge {
    pub fn start(rank_count: usize, witness_count: usize, counter: u64, expiry_kind: Erasure) -> (Self, MergeAction) {
        let mut merge = Self {
            rank_count,
            witness_count,
            counter,
            expiry_kind,
            may_review_expiries: true,
            has_unconfirmed_expiry: false,
            next_expiry_ids: BTreeMap::new(),
            image_round: None,
            image_round_count: 0,
            file_byte_counts: Vec::new(),
            damaged_ranks: Vec::new(),
            current_count: 0,
            step: Step::Digests,
            awaited_ranks: Vec::new(),
            replies: BTreeMap::new(),
            buckets: VecDeque::new(),
            representative_ranks: Vec::new(),
            repairs: BTreeMap::new(),
        };
        let action = merge.request_digests();
        (merge, action)
    }

    fn request_digests(&mut self) -> MergeAction {
        let counter = self.counter;
        self.start_step(Step::Digests, (0..self.rank_count).map(|rank| (rank, StoreCommand::BeginEpoch { counter })))
    }

    pub fn handle_reply(&mut self, rank: usize, reply: StoreReply) -> Result<MergeAction, ProtocolError> {
        if let Some(round) = &mut self.image_round {
            let commands = round.handle_reply(rank, reply)?;
            let Some(final_commands) = round.list_final_commands() else { return Ok(MergeAction::Send(commands)) };
            self.image_round = None;
            return Ok(self.start_step(Step::InstallImages, final_commands));
        }
        let index = self.awaited_ranks.iter().position(|&awaited_rank| awaited_rank == rank).ok_or(ProtocolError)?;
        self.awaited_ranks.remove(index);
        self.replies.insert(rank, reply);
        if !self.awaited_ranks.is_empty() {
            return Ok(MergeAction::Send(Vec::new()));
        }
        let mut replies = std::mem::take(&mut self.replies);
        match self.step {
            Step::Digests => {
                let review_step = self.inspect_expiries(&replies)?;
                if std::mem::take(&mut self.may_review_expiries) && self.has_unconfirmed_expiry {
                    return Ok(self.start_confirmation(review_step));
                }
                self.compare_digests(replies)?;
            }
            Step::ConfirmExpiries(step) => return self.continue_confirmation(step, replies),
            Step::ExpireStaleCopies(step) => return Ok(self.start_next_confirmation(step)),
            Step::Sample { .. } | Step::List => self.compare_summaries(replies)?,
            Step::InstallImages => return Ok(self.request_digests()),
            Step::Read => return self.write_repairs(replies),
            Step::Write => {}
            Step::ReadRunning => {
                let Some(StoreReply::Records(records)) = replies.remove(&LEADER_RANK) else {
                    return Err(ProtocolError);
                };
                return Ok(MergeAction::Finish(records));
            }
        }
        Ok(self.start_next_step())
    }

    fn start_step(&mut self, step: Step, commands: impl IntoIterator<Item = (usize, StoreCommand)>) -> MergeAction {
        let commands: Vec<_> = commands.into_iter().collect();
        self.step = step;
        self.awaited_ranks = commands.iter().map(|(rank, _)| *rank).collect();
        MergeAction::Send(commands)
    }

    fn start_next_step(&mut self) -> MergeAction {
        if let Some(round) = &mut self.image_round {
            return MergeAction::Send(round.request_parts());
        }
        if let Some(batch_key @ (_, source_rank)) = self.repairs.values().map(Repair::get_batch_key).min() {
            let repairs = self.repairs.values().filter(|repair| repair.get_batch_key() == batch_key);
            let command = StoreCommand::Read(repairs.map(|repair| repair.range.clone()).collect());
            return self.start_step(Step::Read, [(source_rank, command)]);
        }
        if self.buckets.is_empty() {
            if std::mem::take(&mut self.has_unconfirmed_expiry) {
                return self.start_confirmation(self.create_erasure_step());
            }
            // Fewer running nodes may all have missed the latest epoch.
            let ranks =
                std::mem::take(&mut self.damaged_ranks).into_iter().filter(|_| self.current_count < self.witness_count);
            let mut commands = Vec::from_iter(ranks.map(|rank| (rank, StoreCommand::RequireReadableFiles)));
            commands.push((LEADER_RANK, StoreCommand::ReadRunning));
            return self.start_step(Step::ReadRunning, commands);
        }
        let step = match self.step {
            Step::Digests if self.image_round_count < MAX_IMAGE_ROUND_COUNT => {
                Step::Sample { differing_bucket_count: self.buckets.len() }
            }
            _ => Step::List,
        };
        let round: Vec<_> = self.buckets.drain(..ROUND_BUCKET_COUNT.min(self.buckets.len())).collect();
        let are_equal = |rank: usize, other: usize| round.iter().all(|(_, digests)| digests[rank] == digests[other]);
        self.representative_ranks =
            (0..self.rank_count).map(|rank| (0..rank).find(|&other| are_equal(rank, other)).unwrap_or(rank)).collect();
        let command = StoreCommand::ListBuckets(round.iter().map(|(bucket, _)| *bucket).collect());
        let ranks = (0..self.rank_count).filter(|&rank| self.representative_ranks[rank] == rank);
        self.start_step(step, ranks.map(|rank| (rank, command.clone())).collect::<Vec<_>>())
    }

    fn compare_digests(&mut self, replies: BTreeMap<usize, StoreReply>) -> Result<(), ProtocolError> {
        let get_digests = |(rank, reply)| match reply {
            StoreReply::Digests { digests, file_byte_count, has_quarantined_file, is_current, .. }
                if digests.len() == BUCKET_COUNT =>
            {
                if self.image_round_count == 0 {
                    self.damaged_ranks.extend(has_quarantined_file.then_some(rank));
                    self.current_count += usize::from(is_current);
                }
                Ok((digests, file_byte_count))
            }
            _ => Err(ProtocolError),
        };
        let rank_digests: Vec<_>;
        (rank_digests, self.file_byte_counts) = replies.into_iter().map(get_digests).collect::<Result<_, _>>()?;
        self.buckets = (0..BUCKET_COUNT)
            .filter(|&bucket| rank_digests.iter().any(|digests| digests[bucket] != rank_digests[0][bucket]))
            .map(|bucket| (bucket, rank_digests.iter().map(|digests| digests[bucket]).collect()))
            .collect();
        Ok(())
    }

    fn compare_summaries(&mut self, replies: BTreeMap<usize, StoreReply>) -> Result<(), ProtocolError> {
        let mut listed = BTreeMap::<RequestId, BTreeMap<usize, Summary>>::new();
        for (rank, reply) in replies {
            let StoreReply::Summaries(summaries) = reply else { return Err(ProtocolError) };
            for summary in summaries {
                listed.entry(summary.id).or_default().insert(rank, summary);
            }
        }
        let records: Vec<Vec<_>> = (listed.values())
            .map(|summaries| self.representative_ranks.iter().map(|rank| summaries.get(rank)).collect())
            .collect();
        if let Step::Sample { differing_bucket_count } = self.step {
            let bucket_count = differing_bucket_count - self.buckets.len();
            let sample = Sample { records: &records, bucket_count, differing_bucket_count };
            self.image_round = ImageRound::plan(&sample, &self.file_byte_counts);
            if self.image_round.is_some() {
                self.image_round_count += 1;
                return Ok(());
            }
        }
        for ((&id, summaries), copies) in listed.iter().zip(records) {
            let joined = Summary::join_all(summaries.values()).expect("an ID is listed with a summary");
            let target_ranks: Vec<_> = (0..self.rank_count).filter(|&rank| copies[rank] != Some(&joined)).collect();
            let stored_counts = target_ranks.iter().map(|&rank| copies[rank]?.count_kept_tokens(&joined.state));
            // `None`, a target without the content, is the minimum.
            let Some(min_stored_count) = stored_counts.min() else { continue };
            let (&source_rank, _) = summaries
                .iter()
                .filter(|(_, summary)| summary.state.has_content() == joined.state.has_content())
                .min_by_key(|(_, summary)| {
                    let is_import = joined.state.replaces_import(&summary.state);
                    (summary.token_count != joined.token_count, is_import, summary.state != joined.state)
                })
                .expect("one copy has the joined state");
            let range =
                ReadRange { id, includes_body: min_stored_count.is_none(), first_index: min_stored_count.unwrap_or(0) };
            self.repairs.insert(id, Repair { joined, source_rank, target_ranks, range });
        }
        Ok(())
    }

    fn write_repairs(&mut self, mut replies: BTreeMap<usize, StoreReply>) -> Result<MergeAction, ProtocolError> {
        let Some((_, StoreReply::Records(records))) = replies.pop_first() else { return Err(ProtocolError) };
        let mut rank_updates = BTreeMap::<usize, Vec<Update>>::new();
        for mut record in records {
            let Repair { joined, target_ranks, .. } = self.repairs.remove(&record.id).ok_or(ProtocolError)?;
            if record.get_end_index() != joined.token_count {
                return Err(ProtocolError);
            }
            if !record.state.is_same_write(&joined.state) {
                // The source's age belongs to an earlier state, and would make the request expire early.
                record.age_ms = 0;
            }
            record.state = joined.state;
            for rank in target_ranks {
                rank_updates.entry(rank).or_default().push(record.clone());
            }
        }
        if rank_updates.is_empty() {
            return Err(ProtocolError);
        }
        let commands = rank_updates.into_iter().map(|(rank, updates)| (rank, StoreCommand::Write(updates)));
        Ok(self.start_step(Step::Write, commands))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Rank 0 has a quarantined file, and the last `current_count` ranks have kept running.
    fn waits_for_quarantined_file(witness_count: usize, current_count: usize) -> bool {
        const RANK_COUNT: usize = 5;
        let (mut merge, _) = Merge::start(RANK_COUNT, witness_count, 1, Erasure::Expiry);
        let actions = (0..RANK_COUNT).map(|rank| {
            let reply = StoreReply::Digests {
                digests: vec![0; BUCKET_COUNT],
                file_byte_count: 0,
                has_quarantined_file: rank == 0,
                is_current: rank >= RANK_COUNT - current_count,
                retention_ms: 0,
                saved_retention_ms: 0,
                served_epoch_counter: 0,
                has_unconfirmed_expiry: false,
            };
            merge.handle_reply(rank, reply).unwrap()
        });
        let Some(MergeAction::Send(commands)) = Vec::from_iter(actions).pop() else { panic!("expected commands") };
        commands.iter().any(|command| matches!(command, (0, StoreCommand::RequireReadableFiles)))
    }

    #[test]
    fn merge_waits_for_a_quarantined_file_unless_a_running_node_was_in_the_latest_epoch() {
        for (witness_count, current_count, is_expected) in [(2, 1, true), (2, 2, false), (3, 2, true), (3, 3, false)] {
            assert_eq!(
                waits_for_quarantined_file(witness_count, current_count),
                is_expected,
                "{current_count} of {witness_count}"
            );
        }
    }
}
