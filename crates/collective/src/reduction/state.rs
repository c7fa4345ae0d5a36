//! The arithmetic of one reduction: which thread sums and packs which blocks, and the payload of each message. It does no
//! I/O and never waits. Its caller runs the rounds, and provides the ordering that each `unsafe` method requires.

use std::ops::Range;

use caldera_system::{MAX_RANK_COUNT, SharedSlice, prefetch_bytes, split_evenly};
use crossbeam_utils::CachePadded;

use super::packed_sum::{PackedSum, PackedSumHeader};
use super::packing::{BLOCK_VALUE_COUNT, PackedReader, Packer};
use crate::bytes::{SLACK_BYTE_COUNT, reserve_bytes};
use crate::error::LinkError;
use crate::schedule::{PartialId, RankPlan, ReceivedSum, RoundPlan, Sum};

/// Sums that are packed but not stored pass through a stack buffer of this many blocks.
const TILE_BLOCK_COUNT: usize = 16;
/// A reduce-scatter packs and then zeroes this many blocks at a time, which stay in the L2 cache.
const ZEROED_RUN_BLOCK_COUNT: usize = 256;
/// A barrier and a copy between cores cost as much as packing this many blocks.
const SHARING_COST_BLOCK_COUNT: usize = 64;

const TYPICAL_BLOCK_BYTE_COUNT: usize = 52;
const MAX_PREFETCH_PIECE_BYTE_COUNT: usize = 3 << 10;

/// The driver thread stores a result up to this size alone, because it also consumes it alone.
pub(crate) const MAX_DRIVER_VALUE_COUNT: usize = 2_100;

/// The offset of each packed sum in a payload, and the end of the last one.
pub(super) type SumOffsets = [u32; MAX_RANK_COUNT + 1];

/// The payloads that `ReductionState::validate_payload` has accepted.
pub(super) trait ReceivedPayloads {
    /// Returns the payload of `link` in `round` with `SLACK_BYTE_COUNT` more bytes, and the offsets of its sums.
    ///
    /// # Safety
    /// The payload's arrival must happen before this call.
    unsafe fn get_payload(&self, round: usize, link: usize) -> (&[u8], &SumOffsets);
}

/// One thread's packed parts of the sums of a round.
#[derive(Default)]
pub(super) struct Pieces {
    /// For each sum, the widths and then the blocks.
    bytes: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

pub(super) struct ReductionState<'a, R> {
    pub(super) plan: &'a RankPlan,
    /// The first value of each bucket of a reduce-scatter, and the value count. An all-reduce has even buckets.
    pub(super) bucket_bounds: &'a [usize],
    pub(super) packer: Packer,
    pub(super) values: SharedSlice<'a, i64>,
    /// One for each thread.
    pub(super) pieces: SharedSlice<'a, CachePadded<Pieces>>,
    pub(super) received: R,
}

impl<R: ReceivedPayloads> ReductionState<'_, R> {
    fn get_thread_count(&self) -> usize {
        self.pieces.len()
    }

    /// Returns the blocks whose final value `thread_index` stores. They are contiguous, like the rows that the thread
    /// processes next.
    fn get_result_blocks(&self, thread_index: usize) -> Range<usize> {
        let blocks = match &self.plan.final_sums[..] {
            [sum] if self.plan.is_scattered => self.get_bucket_blocks(sum.partial.bucket),
            _ => 0..self.values.len().div_ceil(BLOCK_VALUE_COUNT),
        };
        match thread_index {
            _ if self.values.len() > MAX_DRIVER_VALUE_COUNT => self.select_thread_part(blocks, thread_index),
            0 => blocks,
            _ => 0..0,
        }
    }

    /// Returns the addresses of the values that `thread_index` writes at the start of round `round_index`.
    pub(super) fn get_written_addresses(&self, round_index: usize, thread_index: usize) -> Range<usize> {
        let blocks = match self.plan.rounds.get(round_index) {
            Some(round) => round
                .sums
                .iter()
                .find(|sum| sum.is_stored)
                .map_or(0..0, |sum| self.get_thread_blocks(sum.partial.bucket, thread_index)),
            None => self.get_result_blocks(thread_index),
        };
        let indexes = self.get_value_range(&blocks);
        let start = self.values.as_mut_ptr().wrapping_add(indexes.start).addr();
        start..start + indexes.len() * size_of::<i64>()
    }

    fn get_bucket_blocks(&self, bucket: usize) -> Range<usize> {
        if let Some(&[start, end]) = self.bucket_bounds.get(bucket..bucket + 2) {
            return start / BLOCK_VALUE_COUNT..end / BLOCK_VALUE_COUNT;
        }
        split_evenly(self.values.len().div_ceil(BLOCK_VALUE_COUNT), self.plan.bucket_count, bucket)
    }

    /// Returns the blocks of `bucket` on which `thread_index` does shared arithmetic.
    fn get_thread_blocks(&self, bucket: usize, thread_index: usize) -> Range<usize> {
        self.select_thread_part(self.get_bucket_blocks(bucket), thread_index)
    }

    fn select_thread_part(&self, blocks: Range<usize>, thread_index: usize) -> Range<usize> {
        let part = split_evenly(blocks.len(), self.get_thread_count(), thread_index);
        blocks.start + part.start..blocks.start + part.end
    }

    fn get_value_range(&self, blocks: &Range<usize>) -> Range<usize> {
        let get_index = |block: usize| (block * BLOCK_VALUE_COUNT).min(self.values.len());
        get_index(blocks.start)..get_index(blocks.end)
    }

    fn get_header(&self, partial: PartialId) -> PackedSumHeader {
        PackedSumHeader {
            value_count: self.values.len(),
            blocks: self.get_bucket_blocks(partial.bucket),
            coverage: partial.coverage,
        }
    }

    /// Returns true if all threads compute the sums together. Otherwise each link's thread packs straight into its frame.
    pub(super) fn should_share_sums(&self, round: &RoundPlan) -> bool {
        let get_work = |sum: &Sum| if sum.includes_values { 1 + sum.operands.len() } else { 0 };
        let get_thread_work = |thread_index: usize| {
            round.sends[self.plan.thread_links[thread_index].clone()]
                .iter()
                .flatten()
                .map(|&index| get_work(&round.sums[index]))
                .sum::<usize>()
        };
        let block_count = self.values.len().div_ceil(BLOCK_VALUE_COUNT) / self.plan.bucket_count;
        let unshared_cost = block_count * (0..self.get_thread_count()).map(get_thread_work).max().unwrap_or(0);
        let shared_cost = block_count * round.sums.iter().map(get_work).sum::<usize>() / self.get_thread_count();
        round.sums.iter().any(|sum| sum.is_stored)
            || shared_cost + shared_cost / 2 + SHARING_COST_BLOCK_COUNT < unshared_cost
    }

    /// Returns the bytes from the start of `operand` to the end of its payload's slack, and the size of the operand.
    fn get_operand_bytes(&self, operand: ReceivedSum) -> (&[u8], usize) {
        // SAFETY: each `unsafe` method that leads here requires that the operands which it reads have arrived.
        let (payload, offsets) = unsafe { self.received.get_payload(operand.round, operand.link) };
        let [start, end] = [0, 1].map(|side| offsets[operand.index + side] as usize);
        (&payload[start..], end - start)
    }

    /// Returns readers at `first_block` for the selected operands of `sum`, and their count.
    fn create_readers(
        &self,
        sum: &Sum,
        first_block: usize,
        is_selected: impl Fn(&ReceivedSum) -> bool,
    ) -> ([PackedReader<'_>; MAX_RANK_COUNT], usize) {
        let blocks = self.get_bucket_blocks(sum.partial.bucket);
        let operands = sum.operands.iter().filter(|operand| is_selected(operand));
        let operands = operands
            .map(|&operand| PackedSum { padded_bytes: self.get_operand_bytes(operand).0, block_count: blocks.len() });
        // The cache misses on the widths of all operands overlap.
        operands.clone().for_each(PackedSum::prefetch_widths);
        let (mut readers, mut reader_count) = ([PackedReader::default(); MAX_RANK_COUNT], 0);
        for operand in operands {
            readers[reader_count] = operand.create_reader(first_block - blocks.start);
            reader_count += 1;
        }
        (readers, reader_count)
    }

    /// Adds the selected operands of the final sums to the result blocks of `thread_index`.
    ///
    /// # Safety
    /// All threads must have written their payloads, and the selected operands must have arrived. Only one thread may
    /// pass `thread_index`.
    pub(super) unsafe fn store_results(&self, thread_index: usize, is_selected: impl Fn(&ReceivedSum) -> bool) {
        let result_blocks = self.get_result_blocks(thread_index);
        for sum in &self.plan.final_sums {
            let bucket_blocks = self.get_bucket_blocks(sum.partial.bucket);
            let blocks = bucket_blocks.start.max(result_blocks.start)..bucket_blocks.end.min(result_blocks.end);
            if !blocks.is_empty() && sum.operands.iter().any(&is_selected) {
                self.store_sum(sum, blocks, &is_selected);
            }
        }
    }

    /// Accumulates the selected operands of `sum` in `blocks` of the caller's values, which belong to this thread. A sum
    /// that excludes those values has one operand, which replaces them.
    fn store_sum(&self, sum: &Sum, blocks: Range<usize>, is_selected: impl Fn(&ReceivedSum) -> bool) {
        // SAFETY: the threads' blocks are disjoint. A barrier ended the reads for earlier sends. If this round still has
        // to send, it is shared, so other threads read only their own blocks.
        let values = unsafe { self.values.get_mut(self.get_value_range(&blocks)) };
        let (mut readers, reader_count) = self.create_readers(sum, blocks.start, is_selected);
        self.packer.sum_values(values, sum.includes_values, &mut readers[..reader_count]);
    }

    /// Packs `blocks` of `sum`, and returns the size written to `output`.
    fn pack_sum(&self, sum: &Sum, blocks: Range<usize>, widths: &mut [u8], output: &mut [u8]) -> usize {
        if self.plan.is_scattered {
            return self.move_sum(sum, blocks, widths, output);
        }
        // SAFETY: in a shared round `blocks` belong to this thread, and in any other round no thread writes values.
        let values = unsafe { self.values.get(self.get_value_range(&blocks)) };
        if sum.is_stored || sum.operands.is_empty() {
            return self.packer.pack_values(values, widths, output);
        }
        let (mut readers, reader_count) = self.create_readers(sum, blocks.start, |_| true);
        let mut tile = CachePadded::new([0; TILE_BLOCK_COUNT * BLOCK_VALUE_COUNT]);
        let mut byte_count = 0;
        for (values, widths) in values.chunks(tile.len()).zip(widths.chunks_mut(TILE_BLOCK_COUNT)) {
            let tile = &mut tile[..values.len()];
            tile.copy_from_slice(values);
            self.packer.sum_values(tile, true, &mut readers[..reader_count]);
            byte_count += self.packer.pack_values(tile, widths, &mut output[byte_count..]);
        }
        byte_count
    }

    /// Like `pack_sum`, but zeroes the values while they are in the cache.
    fn move_sum(&self, sum: &Sum, blocks: Range<usize>, widths: &mut [u8], output: &mut [u8]) -> usize {
        // SAFETY: in a shared round `blocks` belong to this thread. In any other round this thread packs the whole
        // bucket, which a reduce-scatter sends on one link only.
        let values = unsafe { self.values.get_mut(self.get_value_range(&blocks)) };
        let (mut readers, reader_count) = self.create_readers(sum, blocks.start, |_| true);
        let mut byte_count = 0;
        let runs = values.chunks_mut(ZEROED_RUN_BLOCK_COUNT * BLOCK_VALUE_COUNT);
        for (values, widths) in runs.zip(widths.chunks_mut(ZEROED_RUN_BLOCK_COUNT)) {
            if reader_count > 0 {
                self.packer.sum_values(values, true, &mut readers[..reader_count]);
            }
            byte_count += self.packer.pack_values(values, widths, &mut output[byte_count..]);
            values.fill(0);
        }
        byte_count
    }

    /// Computes the part of each sum of `round` that belongs to `thread_index`.
    ///
    /// # Safety
    /// All threads must have completed the earlier rounds, and none may write a payload of this one yet. Only one thread
    /// may pass `thread_index`.
    pub(super) unsafe fn pack_pieces(&self, round: &RoundPlan, thread_index: usize) {
        // SAFETY: only this thread writes its pieces, and a barrier or a join ended the reads of the previous round.
        let pieces = unsafe { &mut *self.pieces.get_mut(thread_index..thread_index + 1)[0] };
        // `pieces` itself is rarely written, so it stays in the caches of all threads.
        if pieces.ranges.len() < round.sums.len() {
            pieces.ranges.resize(round.sums.len(), 0..0);
        }
        let mut end = 0;
        for (sum, range) in round.sums.iter().zip(&mut pieces.ranges) {
            let start = end;
            if sum.is_stored {
                self.store_sum(sum, self.get_thread_blocks(sum.partial.bucket, thread_index), |_| true);
            }
            if sum.includes_values {
                let blocks = self.get_thread_blocks(sum.partial.bucket, thread_index);
                let header = PackedSumHeader { blocks: blocks.clone(), ..self.get_header(sum.partial) };
                reserve_bytes(&mut pieces.bytes, start + header.get_max_byte_count() + SLACK_BYTE_COUNT, start);
                let (widths, output) = pieces.bytes[start..].split_at_mut(blocks.len());
                end += widths.len() + self.pack_sum(sum, blocks, widths, output);
            }
            *range = start..end;
        }
    }

    fn get_pieces(&self) -> &[CachePadded<Pieces>] {
        // SAFETY: this is called while sending. A barrier ended the writes to the pieces, and the next writes follow the
        // barrier or join that ends the round.
        unsafe { self.pieces.get(0..self.pieces.len()) }
    }

    /// Overlaps the cache misses on all pieces, if the round has one sum and therefore needs all of their bytes.
    ///
    /// # Safety
    /// As for `write_payload` in a shared round.
    pub(super) unsafe fn prefetch_pieces(&self, round: &RoundPlan) {
        if let [sum] = &round.sums[..] {
            let byte_count = (self.get_thread_blocks(sum.partial.bucket, 0).len() * TYPICAL_BLOCK_BYTE_COUNT)
                .min(MAX_PREFETCH_PIECE_BYTE_COUNT);
            for pieces in self.get_pieces() {
                prefetch_bytes(&pieces.bytes[..byte_count.min(pieces.bytes.len())]);
            }
        }
    }

    /// Concatenates all threads' pieces of one sum, and returns the size written to `output`.
    fn join_pieces(&self, sum_index: usize, bucket: usize, mut widths: &mut [u8], output: &mut [u8]) -> usize {
        let mut byte_count = 0;
        for (thread_index, pieces) in self.get_pieces().iter().enumerate() {
            let block_count = self.get_thread_blocks(bucket, thread_index).len();
            let (piece_widths, blocks) = pieces.bytes[pieces.ranges[sum_index].clone()].split_at(block_count);
            widths.split_off_mut(..block_count).expect("the pieces partition the bucket").copy_from_slice(piece_widths);
            output[byte_count..][..blocks.len()].copy_from_slice(blocks);
            byte_count += blocks.len();
        }
        byte_count
    }

    pub(super) fn get_max_payload_byte_count(&self, round: &RoundPlan, link: usize) -> usize {
        round.sends[link].iter().map(|&index| self.get_header(round.sums[index].partial).get_max_byte_count()).sum()
    }

    /// Writes the packed sums that `round` sends on `link`, and returns their size.
    ///
    /// # Safety
    /// All threads must have completed the earlier rounds, and none may start a later one or store results. `is_shared` is
    /// the result of `should_share_sums`. If it is true, all threads must have completed `pack_pieces` for `round`.
    /// Only one thread may pass `link`, because a reduce-scatter zeroes the values that it sends.
    pub(super) unsafe fn write_payload(
        &self,
        round: &RoundPlan,
        link: usize,
        is_shared: bool,
        payload: &mut [u8],
    ) -> usize {
        let write_sum = |sum_index: usize, output: &mut [u8]| {
            let sum = &round.sums[sum_index];
            if let Some((bytes, byte_count)) = sum.get_forwarded_sum().map(|operand| self.get_operand_bytes(operand)) {
                output[..byte_count].copy_from_slice(&bytes[..byte_count]);
                return byte_count;
            }
            let header = self.get_header(sum.partial);
            header.write_sum(output, |widths, output| match is_shared {
                true => self.join_pieces(sum_index, sum.partial.bucket, widths, output),
                false => self.pack_sum(sum, header.blocks.clone(), widths, output),
            })
        };
        round.sends[link].iter().fold(0, |offset, &sum_index| offset + write_sum(sum_index, &mut payload[offset..]))
    }

    /// Checks that `payload` consists of exactly `partials`, each with its expected coverage, and fills `offsets`.
    pub(super) fn validate_payload(
        &self,
        payload: &[u8],
        partials: &[PartialId],
        offsets: &mut SumOffsets,
    ) -> Result<(), LinkError> {
        let mut offset = 0;
        for (index, &partial) in partials.iter().enumerate() {
            offset += self.get_header(partial).validate_sum(&payload[offset..])?;
            offsets[index + 1] = offset as u32;
        }
        LinkError::check_field("payload length", payload.len() as u64, offset as u64)
    }
}
