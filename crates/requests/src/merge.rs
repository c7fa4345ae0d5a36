//! The leader's merge of all stores at formation, as a state machine without I/O.
//!
//! It compares bucket digests, lists the buckets that differ a few at a time, reads each differing record from the
//! node with the most tokens, and writes the join to the nodes that lack part of it. Memory is bounded by one round.
//!
//! An empty store first gets a copy of another's file, which is much faster than records. To the merge that follows,
//! it is just a disk that has returned.

use std::collections::{BTreeMap, VecDeque};

use crate::api::RequestId;
use crate::message::{LEADER_RANK, ProtocolError};
use crate::record::{Summary, Update};
use crate::store::{BUCKET_COUNT, IMAGE_PART_BYTE_COUNT, ImageCommand, ReadRange, StoreCommand, StoreReply};

const ROUND_BUCKET_COUNT: usize = 32;

/// A store is copied as a file if this many of its buckets have records, which takes about 700 records.
const MIN_IMAGE_BUCKET_COUNT: usize = BUCKET_COUNT / 2;

#[cfg_attr(test, derive(Clone, serde::Serialize))]
struct ImageCopy {
    source_rank: usize,
    target_ranks: Vec<usize>,
    /// Of the part that is being read.
    offset: u64,
}

/// A record of which some node lacks a part.
#[cfg_attr(test, derive(Clone, serde::Serialize))]
struct Repair {
    joined: Summary,
    source_rank: usize,
    target_ranks: Vec<usize>,
    range: ReadRange,
}

#[derive(Clone, Copy)]
#[cfg_attr(test, derive(serde::Serialize))]
enum Step {
    Digests,
    /// Reads one part while the previous one is written.
    CopyImage,
    InstallImage,
    List,
    Read,
    Write,
    ReadRunning,
}

pub(crate) enum MergeAction {
    /// (rank, command). Empty while replies are outstanding.
    Send(Vec<(usize, StoreCommand)>),
    /// Every store has synced the join of all stores, whose running requests these are.
    Finish(Vec<Update>),
}

#[cfg_attr(test, derive(Clone, serde::Serialize))]
pub(crate) struct Merge {
    rank_count: usize,
    counter: u64,
    /// Stays `Some` after the copy, which is attempted once.
    image_copy: Option<ImageCopy>,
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
    pub fn start(rank_count: usize, counter: u64) -> (Self, MergeAction) {
        let mut merge = Self {
            rank_count,
            counter,
            image_copy: None,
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
        let index = self.awaited_ranks.iter().position(|&awaited_rank| awaited_rank == rank).ok_or(ProtocolError)?;
        self.awaited_ranks.remove(index);
        self.replies.insert(rank, reply);
        if !self.awaited_ranks.is_empty() {
            return Ok(MergeAction::Send(Vec::new()));
        }
        let mut replies = std::mem::take(&mut self.replies);
        match self.step {
            Step::Digests => return self.compare_digests(replies),
            Step::CopyImage => return self.forward_image_part(replies),
            Step::InstallImage => return Ok(self.request_digests()),
            Step::List => self.compare_summaries(replies)?,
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
        if let Some(source_rank) = self.repairs.values().map(|repair| repair.source_rank).min() {
            let repairs = self.repairs.values().filter(|repair| repair.source_rank == source_rank);
            let command = StoreCommand::Read(repairs.map(|repair| repair.range.clone()).collect());
            return self.start_step(Step::Read, [(source_rank, command)]);
        }
        if self.buckets.is_empty() {
            return self.start_step(Step::ReadRunning, [(LEADER_RANK, StoreCommand::ReadRunning)]);
        }
        let round: Vec<_> = self.buckets.drain(..ROUND_BUCKET_COUNT.min(self.buckets.len())).collect();
        let are_equal = |rank: usize, other: usize| round.iter().all(|(_, digests)| digests[rank] == digests[other]);
        self.representative_ranks =
            (0..self.rank_count).map(|rank| (0..rank).find(|&other| are_equal(rank, other)).unwrap_or(rank)).collect();
        let command = StoreCommand::ListBuckets(round.iter().map(|(bucket, _)| *bucket).collect());
        let ranks = (0..self.rank_count).filter(|&rank| self.representative_ranks[rank] == rank);
        self.start_step(Step::List, ranks.map(|rank| (rank, command.clone())).collect::<Vec<_>>())
    }

    fn compare_digests(&mut self, replies: BTreeMap<usize, StoreReply>) -> Result<MergeAction, ProtocolError> {
        let get_digests = |reply| match reply {
            StoreReply::Digests(digests) if digests.len() == BUCKET_COUNT => Ok(digests),
            _ => Err(ProtocolError),
        };
        let rank_digests = replies.into_values().map(get_digests).collect::<Result<Vec<_>, _>>()?;
        if self.image_copy.is_none()
            && let Some(copy) = plan_image_copy(&rank_digests)
        {
            let command = (copy.source_rank, StoreCommand::Image(ImageCommand::Read { offset: 0 }));
            self.image_copy = Some(copy);
            return Ok(self.start_step(Step::CopyImage, [command]));
        }
        self.buckets = (0..BUCKET_COUNT)
            .filter(|&bucket| rank_digests.iter().any(|digests| digests[bucket] != rank_digests[0][bucket]))
            .map(|bucket| (bucket, rank_digests.iter().map(|digests| digests[bucket]).collect()))
            .collect();
        Ok(self.start_next_step())
    }

    fn forward_image_part(&mut self, mut replies: BTreeMap<usize, StoreReply>) -> Result<MergeAction, ProtocolError> {
        let ImageCopy { source_rank, target_ranks, offset } = self.image_copy.as_mut().ok_or(ProtocolError)?;
        let address_targets = |command: ImageCommand| -> Vec<_> {
            target_ranks.iter().map(|&rank| (rank, StoreCommand::Image(command.clone()))).collect()
        };
        let bytes = match replies.remove(source_rank) {
            Some(StoreReply::ImagePart(bytes)) => bytes,
            Some(_) => return Err(ProtocolError),
            None => {
                let commands = address_targets(ImageCommand::Install);
                return Ok(self.start_step(Step::InstallImage, commands));
            }
        };
        let is_last_part = bytes.len() < IMAGE_PART_BYTE_COUNT;
        let mut commands = address_targets(ImageCommand::Write { offset: *offset, bytes });
        *offset += IMAGE_PART_BYTE_COUNT as u64;
        if !is_last_part {
            commands.insert(0, (*source_rank, StoreCommand::Image(ImageCommand::Read { offset: *offset })));
        }
        Ok(self.start_step(Step::CopyImage, commands))
    }

    fn compare_summaries(&mut self, replies: BTreeMap<usize, StoreReply>) -> Result<(), ProtocolError> {
        let mut listed = BTreeMap::<RequestId, BTreeMap<usize, Summary>>::new();
        for (rank, reply) in replies {
            let StoreReply::Summaries(summaries) = reply else { return Err(ProtocolError) };
            for summary in summaries {
                listed.entry(summary.id).or_default().insert(rank, summary);
            }
        }
        for (id, summaries) in listed {
            let copies: Vec<_> = self.representative_ranks.iter().map(|rank| summaries.get(rank)).collect();
            let joined = summaries.values().cloned().reduce(|joined, summary| joined.join_with(&summary));
            let joined = joined.expect("an ID is listed with a summary");
            let target_ranks: Vec<_> = (0..self.rank_count).filter(|&rank| copies[rank] != Some(&joined)).collect();
            let stored_counts = target_ranks.iter().map(|&rank| copies[rank].map(|summary| summary.token_count));
            // `None`, a target without the record, is the minimum.
            let Some(min_stored_count) = stored_counts.min() else { continue };
            let (&source_rank, _) = summaries
                .iter()
                .filter(|(_, summary)| summary.state.is_deleted() == joined.state.is_deleted())
                .min_by_key(|(_, summary)| (summary.token_count != joined.token_count, summary.state != joined.state))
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
            if record.state != joined.state {
                // The source's age belongs to an earlier state, and would make the request expire early.
                record.age_ms = 0;
                record.state = joined.state;
            }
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

/// The source is the lowest rank with a large store, since all parts pass through the leader.
fn plan_image_copy(rank_digests: &[Vec<u128>]) -> Option<ImageCopy> {
    let count_used_buckets = |&rank: &usize| rank_digests[rank].iter().filter(|&&digest| digest != 0).count();
    let source_rank = (0..rank_digests.len()).find(|rank| count_used_buckets(rank) >= MIN_IMAGE_BUCKET_COUNT)?;
    let target_ranks: Vec<_> = (0..rank_digests.len()).filter(|rank| count_used_buckets(rank) == 0).collect();
    (!target_ranks.is_empty()).then_some(ImageCopy { source_rank, target_ranks, offset: 0 })
}
