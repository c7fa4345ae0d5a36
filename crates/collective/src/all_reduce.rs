//! Executes a `RankPlan` on all threads of a pool, within one fork-join.
//!
//! Each thread owns a contiguous run of links, on which it does all encryption and socket I/O. Arithmetic is split by
//! value range. Threads share memory in phases that barriers separate:
//!
//! - A received frame is written by its link's thread before the barrier that ends its round, and is read after it.
//! - A piece is written by its thread before the barrier that precedes sending, and is read until the round ends.
//! - The caller's values are written only in a thread's own blocks, while no other thread reads those blocks.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use caldera_system::{SharedSlice, ThreadPool, get_monotonic_ns, prefetch_bytes, split_evenly};
use crossbeam_utils::CachePadded;

use crate::communicator::IdleCallback;
use crate::connection::Connection;
use crate::error::{CollectiveError, LinkError};
use crate::frame::{Frame, FrameId, Operation, reserve_bytes};
use crate::packing::{BLOCK_VALUE_COUNT, PackedReader, Packer, SLACK_BYTE_COUNT};
use crate::prefetch::prefetch_for_write;
use crate::schedule::{PartialId, RankPlan, ReceivedSegment, RoundPlan, Sum};
use crate::segment::{SEGMENT_HEADER_BYTE_COUNT, SegmentHeader, read_segment};
use crate::topology::MAX_RANK_COUNT;
use crate::wait::{WaitContext, Waiter};

/// Sums that are packed but not stored pass through a stack buffer of this many blocks.
const TILE_BLOCK_COUNT: usize = 16;
/// A barrier and a copy between cores cost as much as packing this many blocks.
const SHARING_COST_BLOCK_COUNT: usize = 64;

/// How much of its output a thread prefetches while it waits: half of a typical L2 cache.
const MAX_PREFETCH_BYTE_COUNT: usize = 512 << 10;
/// Prefetching this much from another core takes about 1 us.
const PREFETCH_STEP_BYTE_COUNT: usize = 8 << 10;

const MAX_PREFETCH_WIDTH_COUNT: usize = 512;

/// The driver thread stores a result up to this size alone, because it also consumes it alone.
pub(crate) const MAX_DRIVER_VALUE_COUNT: usize = 2_100;

/// A received frame and the offsets of its validated segments, including the end of the last one.
#[derive(Default)]
struct Inbox {
    frame: Frame,
    segment_offsets: [u32; MAX_RANK_COUNT + 1],
}

/// One thread's packed parts of the sums of a round.
#[derive(Default)]
struct Pieces {
    /// For each sum, the widths and then the blocks.
    bytes: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

/// The buffers of one lane.
#[derive(Default)]
pub(crate) struct LaneBuffers {
    /// Indexed by `round * link_count + link`.
    inboxes: Vec<CachePadded<Inbox>>,
}

/// The state that all lanes share.
pub(crate) struct Reducer {
    packer: Packer,
    pieces: Vec<CachePadded<Pieces>>,
    /// The number of barriers that each thread has reached. All are equal between operations.
    barrier_counts: Vec<CachePadded<AtomicU64>>,
}

/// A part of one all-reduce. Phase `2 * r` sends round `r`, phase `2 * r + 1` receives it, and the last phase stores
/// the result.
pub(crate) struct ReduceCall<'a> {
    pub(crate) plan: &'a RankPlan,
    pub(crate) phases: Range<usize>,
    pub(crate) lane: usize,
    pub(crate) sequence: u64,
    pub(crate) context: WaitContext<'a>,
    pub(crate) idle: IdleCallback<'a>,
}

pub(crate) fn get_phase_count(plan: &RankPlan) -> usize {
    2 * plan.rounds.len() + 1
}

impl Reducer {
    pub(crate) fn new() -> Self {
        Self { packer: Packer::detect(), pieces: Vec::new(), barrier_counts: Vec::new() }
    }

    pub(crate) fn run_phases(
        &mut self,
        pool: &ThreadPool,
        call: ReduceCall<'_>,
        connections: &mut [CachePadded<Connection>],
        buffers: &mut LaneBuffers,
        values: &mut [i64],
    ) -> Result<(), CollectiveError> {
        let thread_count = pool.get_thread_count();
        if self.pieces.len() != thread_count {
            self.pieces.resize_with(thread_count, CachePadded::default);
            self.barrier_counts = (0..thread_count).map(|_| CachePadded::default()).collect();
        }
        let inbox_count = call.plan.rounds.len() * connections.len();
        if buffers.inboxes.len() < inbox_count {
            buffers.inboxes.resize_with(inbox_count, CachePadded::default);
        }
        let execution = Execution {
            call,
            packer: self.packer,
            barrier_counts: &self.barrier_counts,
            values: SharedSlice::new(values),
            connections: SharedSlice::new(connections),
            inboxes: SharedSlice::new(&mut buffers.inboxes),
            pieces: SharedSlice::new(&mut self.pieces),
        };
        let monitor = execution.call.context.monitor;
        pool.run(|thread_index| {
            if let Err(error) = execution.run_thread(thread_index) {
                execution.call.context.monitor.record_error(error);
            }
        });
        monitor.check_running()
    }
}

struct Execution<'a> {
    call: ReduceCall<'a>,
    packer: Packer,
    barrier_counts: &'a [CachePadded<AtomicU64>],
    values: SharedSlice<'a, i64>,
    connections: SharedSlice<'a, CachePadded<Connection>>,
    inboxes: SharedSlice<'a, CachePadded<Inbox>>,
    pieces: SharedSlice<'a, CachePadded<Pieces>>,
}

impl Execution<'_> {
    fn run_thread(&self, thread_index: usize) -> Result<(), CollectiveError> {
        let links = self.get_links(thread_index);
        // SAFETY: the threads' link ranges are disjoint.
        let connections = unsafe { self.connections.get_mut(links.clone()) };
        let (pending_prefetch, has_idle_work) = (Cell::new(0..0), Cell::new(true));
        let idle = || {
            let addresses = pending_prefetch.take();
            if addresses.is_empty() {
                has_idle_work.set(has_idle_work.get() && (self.call.idle)(thread_index));
                return has_idle_work.get();
            }
            let split = addresses.end.min(addresses.start + PREFETCH_STEP_BYTE_COUNT);
            prefetch_for_write(addresses.start..split);
            pending_prefetch.set(split..addresses.end);
            true
        };
        for phase in self.call.phases.clone() {
            let (round_index, mut waiter) = (phase / 2, Waiter::new(self.call.context, Some(&idle)));
            match self.call.plan.rounds.get(round_index) {
                Some(round) if phase % 2 == 0 => {
                    let is_shared = self.should_share_sums(round);
                    if is_shared {
                        self.pack_pieces(round, thread_index);
                        self.wait_for_threads(&mut waiter, thread_index, false)?;
                    }
                    for (connection, sum_indexes) in connections.iter_mut().zip(&round.sends[links.clone()]) {
                        self.send_frame(connection, round_index, sum_indexes, is_shared)?;
                    }
                }
                Some(_) => {
                    pending_prefetch.set(self.get_written_addresses(round_index + 1, thread_index));
                    self.receive_frames(&mut waiter, connections, links.start, round_index)?;
                    self.wait_for_threads(&mut waiter, thread_index, true)?;
                }
                None => {
                    self.store_results(thread_index);
                }
            }
        }
        Ok(())
    }

    fn get_thread_count(&self) -> usize {
        self.barrier_counts.len()
    }

    /// With a link to every rank, a thread gets the links to the owners of the chunks in its result blocks, unless that
    /// adds to the largest link count. Those values then never leave its cache in a two-shot all-reduce.
    fn get_links(&self, thread_index: usize) -> Range<usize> {
        let (link_count, thread_count) = (self.connections.len(), self.get_thread_count());
        let RankPlan { rank, rank_count, .. } = *self.call.plan;
        if link_count + 1 < rank_count || link_count.is_multiple_of(thread_count) {
            return split_evenly(link_count, thread_count, thread_index);
        }
        let peers = split_evenly(rank_count, thread_count, thread_index);
        peers.start - usize::from(peers.start > rank)..peers.end - usize::from(peers.end > rank)
    }

    /// Returns the blocks whose final value `thread_index` stores. They are contiguous, like the rows that the thread
    /// processes next.
    fn get_result_blocks(&self, thread_index: usize) -> Range<usize> {
        let block_count = self.values.len().div_ceil(BLOCK_VALUE_COUNT);
        match thread_index {
            _ if self.values.len() > MAX_DRIVER_VALUE_COUNT => {
                split_evenly(block_count, self.get_thread_count(), thread_index)
            }
            0 => 0..block_count,
            _ => 0..0,
        }
    }

    /// Returns the addresses of the values that `thread_index` writes at the start of round `round_index`.
    fn get_written_addresses(&self, round_index: usize, thread_index: usize) -> Range<usize> {
        let blocks = match self.call.plan.rounds.get(round_index) {
            Some(round) => round
                .sums
                .iter()
                .find(|sum| sum.is_stored)
                .map_or(0..0, |sum| self.get_thread_blocks(sum.partial.chunk, thread_index)),
            None => self.get_result_blocks(thread_index),
        };
        let indexes = self.get_value_range(&blocks);
        let start = self.values.as_mut_ptr().wrapping_add(indexes.start).addr();
        start..start + MAX_PREFETCH_BYTE_COUNT.min(indexes.len() * size_of::<i64>())
    }

    fn get_chunk_blocks(&self, chunk: usize) -> Range<usize> {
        split_evenly(self.values.len().div_ceil(BLOCK_VALUE_COUNT), self.call.plan.chunk_count, chunk)
    }

    /// Returns the blocks of `chunk` on which `thread_index` does shared arithmetic.
    fn get_thread_blocks(&self, chunk: usize, thread_index: usize) -> Range<usize> {
        let blocks = self.get_chunk_blocks(chunk);
        let part = split_evenly(blocks.len(), self.get_thread_count(), thread_index);
        blocks.start + part.start..blocks.start + part.end
    }

    fn get_value_range(&self, blocks: &Range<usize>) -> Range<usize> {
        let get_index = |block: usize| (block * BLOCK_VALUE_COUNT).min(self.values.len());
        get_index(blocks.start)..get_index(blocks.end)
    }

    fn get_header(&self, partial: PartialId) -> SegmentHeader {
        SegmentHeader {
            value_count: self.values.len(),
            blocks: self.get_chunk_blocks(partial.chunk),
            coverage: partial.coverage,
        }
    }

    /// A barrier that also ends when the communicator fails. The caller must then access no shared memory.
    fn wait_for_threads(
        &self,
        waiter: &mut Waiter<'_>,
        thread_index: usize,
        may_idle: bool,
    ) -> Result<(), CollectiveError> {
        let target = self.barrier_counts[thread_index].load(Ordering::Relaxed) + 1;
        self.barrier_counts[thread_index].store(target, Ordering::Release);
        // No short circuit, so that the cache misses on the other threads' counters overlap.
        let is_ready = || self.barrier_counts.iter().map(|count| count.load(Ordering::Acquire)).min() >= Some(target);
        waiter.wait_until(may_idle, is_ready)
    }

    /// Returns true if all threads compute the sums together. Otherwise each link's thread packs straight into its frame.
    fn should_share_sums(&self, round: &RoundPlan) -> bool {
        let get_work = |sum: &Sum| if sum.includes_values { 1 + sum.segments.len() } else { 0 };
        let get_thread_work = |thread_index| {
            round.sends[self.get_links(thread_index)]
                .iter()
                .flatten()
                .map(|&index| get_work(&round.sums[index]))
                .sum::<usize>()
        };
        let block_count = self.get_chunk_blocks(0).len();
        let unshared_cost = block_count * (0..self.get_thread_count()).map(get_thread_work).max().unwrap_or(0);
        let shared_cost = block_count * round.sums.iter().map(get_work).sum::<usize>() / self.get_thread_count();
        round.sums.iter().any(|sum| sum.is_stored)
            || shared_cost + shared_cost / 2 + SHARING_COST_BLOCK_COUNT < unshared_cost
    }

    /// Returns the bytes from the start of `segment` to the end of its frame's slack, and the size of the segment.
    fn get_segment(&self, segment: ReceivedSegment) -> (&[u8], usize) {
        let index = segment.round * self.connections.len() + segment.link;
        // SAFETY: a plan refers only to segments of earlier rounds, and a barrier ended the writes of those rounds.
        let inbox = unsafe { &self.inboxes.get(index..index + 1)[0] };
        let [start, end] = [0, 1].map(|side| inbox.segment_offsets[segment.index + side] as usize);
        (&inbox.frame.get_padded_payload()[start..], end - start)
    }

    fn create_readers(&self, sum: &Sum, first_block: usize) -> [PackedReader<'_>; MAX_RANK_COUNT] {
        let blocks = self.get_chunk_blocks(sum.partial.chunk);
        // The cache misses on the widths of all segments overlap.
        for &segment in &sum.segments {
            prefetch_bytes(
                &self.get_segment(segment).0[..SEGMENT_HEADER_BYTE_COUNT + blocks.len().min(MAX_PREFETCH_WIDTH_COUNT)],
            );
        }
        let mut readers = [PackedReader::default(); MAX_RANK_COUNT];
        for (reader, &segment) in readers.iter_mut().zip(&sum.segments) {
            *reader = read_segment(self.get_segment(segment).0, blocks.len(), first_block - blocks.start);
        }
        readers
    }

    fn store_results(&self, thread_index: usize) {
        let result_blocks = self.get_result_blocks(thread_index);
        for sum in &self.call.plan.final_sums {
            let chunk_blocks = self.get_chunk_blocks(sum.partial.chunk);
            let blocks = chunk_blocks.start.max(result_blocks.start)..chunk_blocks.end.min(result_blocks.end);
            if !blocks.is_empty() {
                self.store_sum(sum, blocks);
            }
        }
    }

    /// Replaces `blocks` of the caller's values, which belong to this thread, by `sum`, which has full coverage.
    fn store_sum(&self, sum: &Sum, blocks: Range<usize>) {
        // SAFETY: the threads' blocks are disjoint. A barrier ended the reads of earlier rounds, and in this phase other
        // threads read only their own blocks, because a round with a stored sum is always shared.
        let values = unsafe { self.values.get_mut(self.get_value_range(&blocks)) };
        let mut readers = self.create_readers(sum, blocks.start);
        self.packer.sum_values(values, sum.includes_values, &mut readers[..sum.segments.len()]);
    }

    /// Packs `blocks` of `sum`, and returns the size written to `output`.
    fn pack_sum(&self, sum: &Sum, blocks: Range<usize>, widths: &mut [u8], output: &mut [u8]) -> usize {
        // SAFETY: in a shared round `blocks` belong to this thread, and in any other round no thread writes values.
        let values = unsafe { self.values.get(self.get_value_range(&blocks)) };
        if sum.is_stored || sum.segments.is_empty() {
            return self.packer.pack_values(values, widths, output);
        }
        let mut readers = self.create_readers(sum, blocks.start);
        let mut tile = CachePadded::new([0; TILE_BLOCK_COUNT * BLOCK_VALUE_COUNT]);
        let mut byte_count = 0;
        for (values, widths) in values.chunks(tile.len()).zip(widths.chunks_mut(TILE_BLOCK_COUNT)) {
            let tile = &mut tile[..values.len()];
            tile.copy_from_slice(values);
            self.packer.sum_values(tile, true, &mut readers[..sum.segments.len()]);
            byte_count += self.packer.pack_values(tile, widths, &mut output[byte_count..]);
        }
        byte_count
    }

    fn pack_pieces(&self, round: &RoundPlan, thread_index: usize) {
        // SAFETY: only this thread writes its pieces, and a barrier or a join ended the reads of the previous round.
        let pieces = unsafe { &mut *self.pieces.get_mut(thread_index..thread_index + 1)[0] };
        pieces.ranges.clear();
        let mut end = 0;
        for sum in &round.sums {
            let start = end;
            if sum.is_stored {
                self.store_sum(sum, self.get_thread_blocks(sum.partial.chunk, thread_index));
            }
            if sum.includes_values {
                let blocks = self.get_thread_blocks(sum.partial.chunk, thread_index);
                let header = SegmentHeader { blocks: blocks.clone(), ..self.get_header(sum.partial) };
                reserve_bytes(&mut pieces.bytes, start + header.get_max_byte_count() + SLACK_BYTE_COUNT, start);
                let (widths, output) = pieces.bytes[start..].split_at_mut(blocks.len());
                end += widths.len() + self.pack_sum(sum, blocks, widths, output);
            }
            pieces.ranges.push(start..end);
        }
    }

    /// Concatenates all threads' pieces of one sum, and returns the size written to `output`.
    fn join_pieces(&self, sum_index: usize, chunk: usize, mut widths: &mut [u8], output: &mut [u8]) -> usize {
        let mut byte_count = 0;
        // SAFETY: a barrier ended the writes to the pieces, and the next writes follow the barrier that ends the round.
        for (thread_index, pieces) in unsafe { self.pieces.get(0..self.pieces.len()) }.iter().enumerate() {
            let block_count = self.get_thread_blocks(chunk, thread_index).len();
            let (piece_widths, blocks) = pieces.bytes[pieces.ranges[sum_index].clone()].split_at(block_count);
            widths.split_off_mut(..block_count).expect("the pieces partition the chunk").copy_from_slice(piece_widths);
            output[byte_count..][..blocks.len()].copy_from_slice(blocks);
            byte_count += blocks.len();
        }
        byte_count
    }

    fn send_frame(
        &self,
        connection: &mut Connection,
        round_index: usize,
        sum_indexes: &[usize],
        is_shared: bool,
    ) -> Result<(), CollectiveError> {
        if sum_indexes.is_empty() {
            return Ok(());
        }
        let sums = &self.call.plan.rounds[round_index].sums;
        let write_segment = |sum_index: usize, output: &mut [u8]| {
            let sum = &sums[sum_index];
            if let Some((bytes, byte_count)) = sum.get_forwarded_segment().map(|segment| self.get_segment(segment)) {
                output[..byte_count].copy_from_slice(&bytes[..byte_count]);
                return byte_count;
            }
            let header = self.get_header(sum.partial);
            header.write_segment(output, |widths, output| match is_shared {
                true => self.join_pieces(sum_index, sum.partial.chunk, widths, output),
                false => self.pack_sum(sum, header.blocks.clone(), widths, output),
            })
        };
        let id = FrameId::new(self.call.sequence, Operation::AllReduce, round_index);
        let max_byte_count =
            sum_indexes.iter().map(|&index| self.get_header(sums[index].partial).get_max_byte_count()).sum();
        connection.queue_frame(self.call.lane, id, max_byte_count, |payload| {
            sum_indexes.iter().fold(0, |offset, &sum_index| offset + write_segment(sum_index, &mut payload[offset..]))
        });
        connection.flush_lane(self.call.lane).map(drop)
    }

    fn receive_frames(
        &self,
        waiter: &mut Waiter<'_>,
        connections: &mut [CachePadded<Connection>],
        first_link: usize,
        round_index: usize,
    ) -> Result<(), CollectiveError> {
        let first_inbox = round_index * self.connections.len() + first_link;
        // SAFETY: the threads' links are disjoint, and no thread reads this round's inboxes before the next barrier.
        let inboxes = unsafe { self.inboxes.get_mut(first_inbox..first_inbox + connections.len()) };
        let receives = &self.call.plan.rounds[round_index].receives[first_link..];
        let id = FrameId::new(self.call.sequence, Operation::AllReduce, round_index);
        let start_ns = get_monotonic_ns();
        waiter.complete_round(connections, self.call.lane, |index, connection| {
            let inbox = &mut *inboxes[index];
            if receives[index].is_empty() {
                return Ok(true);
            }
            if !connection.try_receive(id, &self.call.context.lane_sequences, &mut inbox.frame)? {
                return Ok(false);
            }
            connection.counters.wait_ns.add(get_monotonic_ns() - start_ns);
            self.validate_segments(inbox, &receives[index]).map_err(|error| connection.attribute_error(error))?;
            Ok(true)
        })
    }

    fn validate_segments(&self, inbox: &mut Inbox, partials: &[PartialId]) -> Result<(), LinkError> {
        let (payload, mut offset) = (inbox.frame.get_payload(), 0);
        for (index, &partial) in partials.iter().enumerate() {
            offset += self.get_header(partial).validate_segment(&payload[offset..])?;
            inbox.segment_offsets[index + 1] = offset as u32;
        }
        LinkError::check_field("payload length", payload.len() as u64, offset as u64)
    }
}
