//! Sends one store's file to the stores that lack much of it, which is many times faster than their records.
//!
//! A target adds its own records to the image before it installs it, so a copy only ever adds to a store, as a write
//! does. The merge then starts again, and repairs whatever still differs.

use std::collections::BTreeMap;

use crate::message::ProtocolError;
use crate::record::Summary;
use crate::store::{BUCKET_COUNT, IMAGE_PART_BYTE_COUNT, ImageCommand, StoreCommand, StoreReply};

/// Repairing fewer records takes no longer than the fixed cost of an image.
const MIN_LACKING_COUNT: u64 = 700;

/// Besides its own bytes, the repair of a record takes as long as this much of an image. See journal/request-store.md.
const RECORD_COST_BYTE_COUNT: u64 = 20_000;

/// The parts that are being read or written at one time.
const WINDOW_PART_COUNT: usize = 8;

/// The first buckets that a merge lists. IDs are random, so these represent all buckets that differ.
pub(super) struct Sample<'a> {
    /// For each record, its copies by rank.
    pub records: &'a [Vec<Option<&'a Summary>>],
    pub bucket_count: usize,
    pub differing_bucket_count: usize,
}

impl Sample<'_> {
    /// Returns the number of listed records to which the copy of `source_rank` would add something on `target_rank`.
    fn count_lacking(&self, source_rank: usize, target_rank: usize) -> u64 {
        let is_lacking = |copies: &&Vec<Option<&Summary>>| {
            copies[source_rank].is_some_and(|source| copies[target_rank].is_none_or(|target| !target.includes(source)))
        };
        self.records.iter().filter(is_lacking).count() as u64
    }

    fn scale_count(&self, listed_count: u64, bucket_count: usize) -> u64 {
        listed_count * bucket_count as u64 / self.bucket_count as u64
    }
}

#[cfg_attr(test, derive(Clone, serde::Serialize))]
pub(super) struct ImageCopy {
    source_rank: usize,
    /// By target rank, the number of commands that it has executed.
    reply_counts: BTreeMap<usize, usize>,
    requested_count: usize,
    received_count: usize,
    /// The number of commands for each target, which is known at the last part.
    command_count: Option<usize>,
}

impl ImageCopy {
    /// Returns a copy from the store that has the most, if that is faster than records for any rank.
    /// `file_byte_counts` is indexed by rank.
    pub fn plan(sample: &Sample, file_byte_counts: &[u64]) -> Option<Self> {
        let ranks = 0..file_byte_counts.len();
        let count_lacked = |&rank: &usize| ranks.clone().map(|other| sample.count_lacking(other, rank)).max();
        // Ties go to the lowest rank, since all parts pass through the leader.
        let source_rank = ranks.clone().min_by_key(count_lacked)?;
        let file_byte_count = file_byte_counts[source_rank];
        let record_count = sample.scale_count(sample.records.len() as u64, BUCKET_COUNT);
        let repair_byte_count = RECORD_COST_BYTE_COUNT + file_byte_count / record_count.max(1);
        let is_target = |&rank: &usize| {
            let count = sample.scale_count(sample.count_lacking(source_rank, rank), sample.differing_bucket_count);
            count >= MIN_LACKING_COUNT && count.saturating_mul(repair_byte_count) >= file_byte_count
        };
        let reply_counts: BTreeMap<_, _> = ranks.clone().filter(is_target).map(|rank| (rank, 0)).collect();
        let copy = Self { source_rank, reply_counts, requested_count: 0, received_count: 0, command_count: None };
        (!copy.reply_counts.is_empty()).then_some(copy)
    }

    /// Returns the reads that the window allows.
    pub fn request_parts(&mut self) -> Vec<(usize, StoreCommand)> {
        let written_count = self.reply_counts.values().copied().min().filter(|_| self.command_count.is_none());
        let indexes = self.requested_count..written_count.map_or(0, |count| count + WINDOW_PART_COUNT);
        self.requested_count += indexes.len();
        let create_read = |index| StoreCommand::Image(ImageCommand::Read { offset: get_part_offset(index) });
        indexes.map(|index| (self.source_rank, create_read(index))).collect()
    }

    /// Returns the commands to send.
    pub fn handle_reply(
        &mut self,
        rank: usize,
        reply: StoreReply,
    ) -> Result<Vec<(usize, StoreCommand)>, ProtocolError> {
        if matches!(reply, StoreReply::Done) {
            *self.reply_counts.get_mut(&rank).ok_or(ProtocolError)? += 1;
            return Ok(self.request_parts());
        }
        if rank != self.source_rank || self.received_count == self.requested_count {
            return Err(ProtocolError);
        }
        let offset = get_part_offset(self.received_count);
        self.received_count += 1;
        let commands = match reply {
            StoreReply::ImagePart { .. } if self.command_count.is_some() => Vec::new(),
            StoreReply::ImagePart { bytes, is_last: false } => {
                vec![ImageCommand::Write { offset, bytes }]
            }
            StoreReply::ImagePart { bytes, is_last: true } => {
                self.command_count = Some(self.received_count + 1);
                vec![ImageCommand::Write { offset, bytes }, ImageCommand::Install]
            }
            StoreReply::DamagedImage => {
                self.command_count = Some(self.received_count);
                vec![ImageCommand::Discard]
            }
            _ => return Err(ProtocolError),
        };
        let address_targets = |command: ImageCommand| {
            self.reply_counts.keys().map(move |&rank| (rank, StoreCommand::Image(command.clone())))
        };
        Ok(commands.into_iter().flat_map(address_targets).collect())
    }

    /// Returns whether every command has its reply.
    pub fn is_finished(&self) -> bool {
        self.received_count == self.requested_count
            && self.command_count.is_some_and(|total| self.reply_counts.values().all(|&count| count == total))
    }
}

fn get_part_offset(part_index: usize) -> u64 {
    part_index as u64 * IMAGE_PART_BYTE_COUNT as u64
}
