//! Sends one store's file to the stores that lack much of it, which is many times faster than their records.
//!
//! Each part goes from the source to the leader, and then from each target to the next.
//!
//! A target adds its own records to the image before it installs it, so a copy only ever adds to a store, as a write
//! does. The merge then starts again, and repairs whatever still differs.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::message::ProtocolError;
use crate::record::Summary;
use crate::store::{BUCKET_COUNT, IMAGE_PART_BYTE_COUNT, ImageCommand, StoreCommand, StoreReply};

/// Repairing fewer records takes no longer than the fixed cost of an image.
const MIN_LACKING_COUNT: u64 = 700;

/// Besides its own bytes, the repair of a record takes as long as this much of an image. See journal/request-store.md.
const RECORD_COST_BYTE_COUNT: u64 = 20_000;

/// The parts that are being read or written at one time.
const WINDOW_PART_COUNT: usize = 32;

/// The first buckets that a merge lists. IDs are random, so these represent all buckets that differ.
pub(super) struct Sample<'a> {
    /// For each record, its copies by rank.
    pub records: &'a [Vec<Option<&'a Summary>>],
    pub bucket_count: usize,
    pub differing_bucket_count: usize,
}

impl Sample<'_> {
    /// Returns the number of listed records to which the copy of `source_rank` would add something on `target_rank`.
    fn count_missing_records(&self, source_rank: usize, target_rank: usize) -> u64 {
        let is_missing = |copies: &&Vec<Option<&Summary>>| {
            copies[source_rank].is_some_and(|source| copies[target_rank].is_none_or(|target| !target.includes(source)))
        };
        self.records.iter().filter(is_missing).count() as u64
    }

    fn scale_count(&self, listed_count: u64, bucket_count: usize) -> u64 {
        listed_count * bucket_count as u64 / self.bucket_count as u64
    }
}

/// Concurrent copies. Each rank is the source of at most one, and a target of at most one.
#[cfg_attr(test, derive(Clone, serde::Serialize))]
pub(super) struct ImageRound(Vec<ImageCopy>);

impl ImageRound {
    /// Returns `None` if records are faster for every rank. `file_byte_counts` is indexed by rank.
    ///
    /// The first source is the store that has the most. The second is the one that would add the most to it, so that
    /// two unrelated stores are joined on all nodes at the same time.
    pub fn plan(sample: &Sample, file_byte_counts: &[u64]) -> Option<Self> {
        let ranks = 0..file_byte_counts.len();
        // Ties go to the lowest rank, since all parts pass through the leader.
        let find_best_source =
            |rank| ranks.clone().min_by_key(|&other| Reverse(sample.count_missing_records(other, rank)));
        let rank_pairs = ranks.clone().filter_map(|rank| Some([rank, find_best_source(rank)?]));
        let source_ranks = rank_pairs.min_by_key(|&[rank, other]| sample.count_missing_records(other, rank))?;
        let record_count = sample.scale_count(sample.records.len() as u64, BUCKET_COUNT);
        let (mut unassigned_ranks, mut copies) = (Vec::from_iter(ranks), Vec::new());
        for source_rank in source_ranks {
            let file_byte_count = file_byte_counts[source_rank];
            let repair_byte_count = RECORD_COST_BYTE_COUNT.saturating_add(file_byte_count / record_count.max(1));
            let is_target = |&mut rank: &mut usize| {
                let count =
                    sample.scale_count(sample.count_missing_records(source_rank, rank), sample.differing_bucket_count);
                count >= MIN_LACKING_COUNT && count.saturating_mul(repair_byte_count) >= file_byte_count
            };
            let written_counts: BTreeMap<_, _> =
                unassigned_ranks.extract_if(.., is_target).map(|rank| (rank, 0)).collect();
            if !written_counts.is_empty() {
                copies.push(ImageCopy { source_rank, written_counts, ..ImageCopy::default() });
            }
        }
        (!copies.is_empty()).then_some(Self(copies))
    }

    pub fn request_parts(&mut self) -> Vec<(usize, StoreCommand)> {
        self.0.iter_mut().flat_map(ImageCopy::request_parts).collect()
    }

    /// Returns the commands to send.
    pub fn handle_reply(
        &mut self,
        rank: usize,
        reply: StoreReply,
    ) -> Result<Vec<(usize, StoreCommand)>, ProtocolError> {
        for copy in &mut self.0 {
            if matches!(reply, StoreReply::Done) {
                let Some(written_count) = copy.written_counts.get_mut(&rank) else { continue };
                *written_count += 1;
                return Ok(copy.request_parts());
            } else if rank == copy.source_rank {
                return copy.handle_part(reply);
            }
        }
        Err(ProtocolError)
    }

    /// Returns each target's last command, once every other command has its reply. No image is installed earlier,
    /// since its target may be the source of the other copy.
    pub fn list_final_commands(&self) -> Option<Vec<(usize, StoreCommand)>> {
        let commands = self.0.iter().flat_map(|copy| {
            let command = if copy.is_damaged { ImageCommand::Discard } else { ImageCommand::Install };
            copy.written_counts.keys().map(move |&rank| (rank, StoreCommand::Image(command.clone())))
        });
        self.0.iter().all(ImageCopy::is_finished).then(|| commands.collect())
    }
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, serde::Serialize))]
struct ImageCopy {
    source_rank: usize,
    /// By target rank, the number of parts that it has written.
    written_counts: BTreeMap<usize, usize>,
    requested_count: usize,
    received_count: usize,
    /// The number of parts that the targets get, which is known at the last one.
    part_count: Option<usize>,
    is_damaged: bool,
}

impl ImageCopy {
    /// Returns the reads that the window allows.
    fn request_parts(&mut self) -> Vec<(usize, StoreCommand)> {
        let written_count = self.written_counts.values().copied().min().filter(|_| self.part_count.is_none());
        let indexes = self.requested_count..written_count.map_or(0, |count| count + WINDOW_PART_COUNT);
        self.requested_count += indexes.len();
        let create_read = |index| StoreCommand::Image(ImageCommand::Read { offset: get_part_offset(index) });
        indexes.map(|index| (self.source_rank, create_read(index))).collect()
    }

    /// Takes the source's reply to a read, and returns the commands to send.
    fn handle_part(&mut self, reply: StoreReply) -> Result<Vec<(usize, StoreCommand)>, ProtocolError> {
        let part_index = self.received_count;
        if part_index == self.requested_count {
            return Err(ProtocolError);
        }
        self.received_count += 1;
        match reply {
            StoreReply::ImagePart { .. } if self.part_count.is_some() => Ok(Vec::new()),
            StoreReply::ImagePart { bytes, is_last } => {
                self.part_count = is_last.then_some(self.received_count);
                let target_ranks = Vec::from_iter(self.written_counts.keys().copied());
                Ok(Vec::from_iter(ImageCommand::create_write(get_part_offset(part_index), bytes, &target_ranks)))
            }
            StoreReply::DamagedImage => {
                (self.part_count, self.is_damaged) = (Some(part_index), true);
                Ok(Vec::new())
            }
            _ => Err(ProtocolError),
        }
    }

    /// Returns whether every command has its reply.
    fn is_finished(&self) -> bool {
        self.received_count == self.requested_count
            && self.written_counts.values().all(|&count| Some(count) == self.part_count)
    }
}

fn get_part_offset(part_index: usize) -> u64 {
    part_index as u64 * IMAGE_PART_BYTE_COUNT as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_part(is_last: bool) -> StoreReply {
        StoreReply::ImagePart { bytes: Default::default(), is_last }
    }

    /// Copies an image of two parts from rank 0 to rank 1, and returns the final commands. Like the worker, the source
    /// answers reads past the end with empty parts.
    fn finish_copy(last_reply: StoreReply) -> Vec<(usize, StoreCommand)> {
        let mut round = ImageRound(vec![ImageCopy { written_counts: [(1, 0)].into(), ..ImageCopy::default() }]);
        let mut replies = [create_part(false), last_reply].into_iter();
        let mut commands = round.request_parts();
        while let Some((rank, _)) = commands.pop() {
            assert!(round.list_final_commands().is_none());
            let reply = if rank == 0 { replies.next().unwrap_or_else(|| create_part(true)) } else { StoreReply::Done };
            commands.extend(round.handle_reply(rank, reply).unwrap());
        }
        round.list_final_commands().unwrap()
    }

    #[test]
    fn only_an_undamaged_image_is_installed() {
        let commands = finish_copy(create_part(true));
        assert!(matches!(commands[..], [(1, StoreCommand::Image(ImageCommand::Install))]));
        let commands = finish_copy(StoreReply::DamagedImage);
        assert!(matches!(commands[..], [(1, StoreCommand::Image(ImageCommand::Discard))]));
    }
}
