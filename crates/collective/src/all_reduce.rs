//! Executes a `RankPlan` on all threads of a pool, within one fork-join.
//!
//! Each thread owns a contiguous run of links, on which it does all encryption and socket I/O. Arithmetic is split by
//! value range. Threads share memory in phases that barriers separate:
//!
//! - A received frame is written by its link's thread before the barrier that ends its round, and is read after it.
//!   In the last round, a flag per link replaces that barrier.
//! - A piece is written by its thread before the barrier that precedes sending, and is read until the round ends.
//! - The caller's values are written only in a thread's own blocks, while no other thread reads those blocks.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use caldera_system::{SharedSlice, ThreadPool, get_monotonic_ns, prefetch_bytes, split_evenly};
use crossbeam_utils::CachePadded;

use crate::channel::IdleCallback;
use crate::connection::Connection;
use crate::error::{CollectiveError, LinkError};
use crate::frame::{Frame, FrameId, reserve_bytes};
use crate::packing::{BLOCK_VALUE_COUNT, PackedReader, Packer, SLACK_BYTE_COUNT};
use crate::prefetch::IdleWork;
use crate::schedule::{PartialId, RankPlan, ReceivedSegment, RoundPlan, Sum};
use crate::segment::{SEGMENT_HEADER_BYTE_COUNT, SegmentHeader, read_segment};
use crate::topology::MAX_RANK_COUNT;
use crate::wait::{WaitContext, Waiter};

/// Sums that are packed but not stored pass through a stack buffer of this many blocks.
const TILE_BLOCK_COUNT: usize = 16;
/// A reduce-scatter packs and then zeroes this many blocks at a time, which stay in the L2 cache.
const ZEROED_RUN_BLOCK_COUNT: usize = 256;
/// A barrier and a copy between cores cost as much as packing this many blocks.
const SHARING_COST_BLOCK_COUNT: usize = 64;

/// In a set of sources of the result, bit `link` is that link's frame of the last round, and this bit is all others.
const EARLIER_ROUNDS_SOURCE: u32 = 1 << MAX_RANK_COUNT;
const TYPICAL_BLOCK_BYTE_COUNT: usize = 52;
const MAX_PREFETCH_PIECE_BYTE_COUNT: usize = 3 << 10;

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

/// The buffers of one channel.
#[derive(Default)]
pub(crate) struct ChannelBuffers {
    /// Indexed by `round * link_count + link`.
    inboxes: Vec<CachePadded<Inbox>>,
}

/// The state that all channels share.
pub(crate) struct Reducer {
    packer: Packer,
    pieces: Vec<CachePadded<Pieces>>,
    /// The number of barriers that each thread has reached. All are equal between operations.
    barrier_counts: Vec<CachePadded<AtomicU64>>,
    /// For each link, the last call in which its frame of the last round was validated.
    published_calls: Vec<CachePadded<AtomicU64>>,
    call_count: u64,
}

/// A part of one all-reduce. Phase `2 * r` sends round `r`, and phase `2 * r + 1` receives it. The last phase also
/// stores the result.
pub(crate) struct ReduceCall<'a> {
    pub(crate) plan: &'a RankPlan,
    /// The first value of each chunk of a reduce-scatter, and the value count. An all-reduce has even chunks.
    pub(crate) chunk_bounds: &'a [usize],
    pub(crate) phases: Range<usize>,
    pub(crate) id: FrameId,
    pub(crate) context: WaitContext<'a>,
    pub(crate) idle: IdleCallback<'a>,
}

impl Reducer {
    pub(crate) fn new(link_count: usize) -> Self {
        let published_calls = (0..link_count).map(|_| CachePadded::default()).collect();
        Self {
            published_calls,
            call_count: 0,
            packer: Packer::detect(),
            pieces: Vec::new(),
            barrier_counts: Vec::new(),
        }
    }

    /// An abandoned operation may have left the threads at different barriers.
    pub(crate) fn reset_barriers(&mut self) {
        self.barrier_counts.iter_mut().for_each(|count| *count.get_mut() = 0);
    }

    pub(crate) fn run_phases(
        &mut self,
        pool: &ThreadPool,
        call: ReduceCall<'_>,
        connections: &mut [CachePadded<Connection>],
        buffers: &mut ChannelBuffers,
        values: &mut [i64],
    ) -> Result<(), CollectiveError> {
        let thread_count = pool.get_thread_count();
        assert_eq!(call.plan.thread_links.len(), thread_count, "the links were assigned for another thread count");
        if self.pieces.len() != thread_count {
            self.pieces.resize_with(thread_count, CachePadded::default);
            self.barrier_counts = (0..thread_count).map(|_| CachePadded::default()).collect();
        }
        let inbox_count = call.plan.rounds.len() * connections.len();
        if buffers.inboxes.len() < inbox_count {
            buffers.inboxes.resize_with(inbox_count, CachePadded::default);
        }
        self.call_count += 1;
        let execution = Execution {
            call,
            call_index: self.call_count,
            packer: self.packer,
            barrier_counts: &self.barrier_counts,
            published_calls: &self.published_calls,
            values: SharedSlice::new(values),
            connections: SharedSlice::new(connections),
            inboxes: SharedSlice::new(&mut buffers.inboxes),
            pieces: SharedSlice::new(&mut self.pieces),
        };
        pool.run(|thread_index| {
            if let Err(error) = execution.run_thread(thread_index) {
                execution.call.context.monitor.record_error(error);
            }
        });
        execution.call.context.check_running()
    }
}

struct Execution<'a> {
    call: ReduceCall<'a>,
    call_index: u64,
    packer: Packer,
    barrier_counts: &'a [CachePadded<AtomicU64>],
    published_calls: &'a [CachePadded<AtomicU64>],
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
        let idle_work = IdleWork::new(self.call.idle, thread_index);
        for phase in self.call.phases.clone() {
            let (round_index, round) = (phase / 2, &self.call.plan.rounds[phase / 2]);
            if phase % 2 == 0 {
                let (start_ns, is_shared) = (get_monotonic_ns(), self.should_share_sums(round));
                if is_shared {
                    self.pack_pieces(round, thread_index);
                    self.wait_for_threads(&Waiter::new(self.call.context, None), thread_index)?;
                    self.prefetch_pieces(round);
                }
                for is_peer_slow in [true, false] {
                    for (connection, sum_indexes) in connections.iter_mut().zip(&round.sends[links.clone()]) {
                        if connection.is_peer_slow == is_peer_slow {
                            self.send_frame(connection, round_index, sum_indexes, is_shared)?;
                        }
                    }
                }
                let send_ns = get_monotonic_ns() - start_ns;
                connections.iter_mut().for_each(|connection| connection.timing.send_ns += send_ns);
                continue;
            }
            idle_work.queue_write_prefetch(self.get_written_addresses(round_index + 1, thread_index));
            if round_index + 1 < self.call.plan.rounds.len() {
                let idle = || idle_work.run_step();
                let waiter = Waiter::new(self.call.context, Some(&idle));
                self.receive_frames(&waiter, connections, links.start, round_index)?;
                self.wait_for_threads(&waiter, thread_index)?;
            } else {
                self.finish_reduction(connections, &idle_work, thread_index)?;
            }
        }
        Ok(())
    }

    /// Receives the last round. Each frame is added to the result as soon as its link's thread publishes it, so that
    /// little work remains when the last one arrives.
    fn finish_reduction(
        &self,
        connections: &mut [CachePadded<Connection>],
        idle_work: &IdleWork<'_>,
        thread_index: usize,
    ) -> Result<(), CollectiveError> {
        let last_round = self.call.plan.rounds.len() - 1;
        let barrier_count = self.enter_barrier(thread_index);
        let receives = self.call.plan.rounds[last_round].receives.iter().enumerate();
        let expected_links = receives.fold(0, |set, (link, partials)| set | u32::from(!partials.is_empty()) << link);
        let pending_sources = Cell::new(expected_links | EARLIER_ROUNDS_SOURCE);
        let add_ready_sources = || {
            // Until then, other threads may read this thread's result blocks in order to send them.
            if pending_sources.get() & EARLIER_ROUNDS_SOURCE != 0 && !self.is_barrier_complete(barrier_count) {
                return false;
            }
            let calls = self.published_calls.iter().map(|call| call.load(Ordering::Acquire)).enumerate();
            let published_links = calls.fold(0, |set, (link, call)| set | u32::from(call == self.call_index) << link);
            let ready_sources = pending_sources.get() & (published_links | EARLIER_ROUNDS_SOURCE);
            if ready_sources != 0 {
                self.store_results(thread_index, |segment| {
                    ready_sources & if segment.round == last_round { 1 << segment.link } else { EARLIER_ROUNDS_SOURCE }
                        != 0
                });
                pending_sources.set(pending_sources.get() & !ready_sources);
            }
            ready_sources != 0
        };
        let idle = || add_ready_sources() || idle_work.run_step();
        self.receive_frames(
            &Waiter::new(self.call.context, Some(&idle)),
            connections,
            self.get_links(thread_index).start,
            last_round,
        )?;
        let idle = || idle_work.run_step();
        Waiter::new(self.call.context, Some(&idle)).wait_until(|| {
            while add_ready_sources() {}
            pending_sources.get() == 0
        })
    }

    fn get_thread_count(&self) -> usize {
        self.barrier_counts.len()
    }

    fn get_links(&self, thread_index: usize) -> Range<usize> {
        self.call.plan.thread_links[thread_index].clone()
    }

    /// Returns the blocks whose final value `thread_index` stores. They are contiguous, like the rows that the thread
    /// processes next.
    fn get_result_blocks(&self, thread_index: usize) -> Range<usize> {
        let blocks = match &self.call.plan.final_sums[..] {
            [sum] if self.call.plan.is_scattered => self.get_chunk_blocks(sum.partial.chunk),
            _ => 0..self.values.len().div_ceil(BLOCK_VALUE_COUNT),
        };
        match thread_index {
            _ if self.values.len() > MAX_DRIVER_VALUE_COUNT => self.select_thread_part(blocks, thread_index),
            0 => blocks,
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
        start..start + indexes.len() * size_of::<i64>()
    }

    fn get_chunk_blocks(&self, chunk: usize) -> Range<usize> {
        if let Some(&[start, end]) = self.call.chunk_bounds.get(chunk..chunk + 2) {
            return start / BLOCK_VALUE_COUNT..end / BLOCK_VALUE_COUNT;
        }
        split_evenly(self.values.len().div_ceil(BLOCK_VALUE_COUNT), self.call.plan.chunk_count, chunk)
    }

    /// Returns the blocks of `chunk` on which `thread_index` does shared arithmetic.
    fn get_thread_blocks(&self, chunk: usize, thread_index: usize) -> Range<usize> {
        self.select_thread_part(self.get_chunk_blocks(chunk), thread_index)
    }

    fn select_thread_part(&self, blocks: Range<usize>, thread_index: usize) -> Range<usize> {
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

    /// Returns the number of barriers that this thread has now reached.
    fn enter_barrier(&self, thread_index: usize) -> u64 {
        let barrier_count = self.barrier_counts[thread_index].load(Ordering::Relaxed) + 1;
        self.barrier_counts[thread_index].store(barrier_count, Ordering::Release);
        barrier_count
    }

    fn is_barrier_complete(&self, barrier_count: u64) -> bool {
        // No short circuit, so that the cache misses on the other threads' counters overlap.
        self.barrier_counts.iter().map(|count| count.load(Ordering::Acquire)).min() >= Some(barrier_count)
    }

    /// A barrier that also ends when the operation fails. The caller must then access no shared memory.
    fn wait_for_threads(&self, waiter: &Waiter<'_>, thread_index: usize) -> Result<(), CollectiveError> {
        let barrier_count = self.enter_barrier(thread_index);
        waiter.wait_until(|| self.is_barrier_complete(barrier_count))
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
        let block_count = self.values.len().div_ceil(BLOCK_VALUE_COUNT) / self.call.plan.chunk_count;
        let unshared_cost = block_count * (0..self.get_thread_count()).map(get_thread_work).max().unwrap_or(0);
        let shared_cost = block_count * round.sums.iter().map(get_work).sum::<usize>() / self.get_thread_count();
        round.sums.iter().any(|sum| sum.is_stored)
            || shared_cost + shared_cost / 2 + SHARING_COST_BLOCK_COUNT < unshared_cost
    }

    /// Returns the bytes from the start of `segment` to the end of its frame's slack, and the size of the segment.
    fn get_segment(&self, segment: ReceivedSegment) -> (&[u8], usize) {
        let index = segment.round * self.connections.len() + segment.link;
        // SAFETY: a barrier ended the writes of earlier rounds, and a segment of the last round is selected only
        // after its link was published.
        let inbox = unsafe { &self.inboxes.get(index..index + 1)[0] };
        let [start, end] = [0, 1].map(|side| inbox.segment_offsets[segment.index + side] as usize);
        (&inbox.frame.get_padded_payload()[start..], end - start)
    }

    /// Returns readers at `first_block` for the selected segments of `sum`, and their count.
    fn create_readers(
        &self,
        sum: &Sum,
        first_block: usize,
        is_selected: impl Fn(&ReceivedSegment) -> bool,
    ) -> ([PackedReader<'_>; MAX_RANK_COUNT], usize) {
        let blocks = self.get_chunk_blocks(sum.partial.chunk);
        let segments =
            sum.segments.iter().filter(|segment| is_selected(segment)).map(|&segment| self.get_segment(segment).0);
        // The cache misses on the widths of all segments overlap.
        for bytes in segments.clone() {
            prefetch_bytes(&bytes[..SEGMENT_HEADER_BYTE_COUNT + blocks.len().min(MAX_PREFETCH_WIDTH_COUNT)]);
        }
        let (mut readers, mut reader_count) = ([PackedReader::default(); MAX_RANK_COUNT], 0);
        for bytes in segments {
            readers[reader_count] = read_segment(bytes, blocks.len(), first_block - blocks.start);
            reader_count += 1;
        }
        (readers, reader_count)
    }

    fn store_results(&self, thread_index: usize, is_selected: impl Fn(&ReceivedSegment) -> bool) {
        let result_blocks = self.get_result_blocks(thread_index);
        for sum in &self.call.plan.final_sums {
            let chunk_blocks = self.get_chunk_blocks(sum.partial.chunk);
            let blocks = chunk_blocks.start.max(result_blocks.start)..chunk_blocks.end.min(result_blocks.end);
            if !blocks.is_empty() && sum.segments.iter().any(&is_selected) {
                self.store_sum(sum, blocks, &is_selected);
            }
        }
    }

    /// Accumulates the selected segments of `sum` in `blocks` of the caller's values, which belong to this thread. A sum
    /// that excludes those values has one segment, which replaces them.
    fn store_sum(&self, sum: &Sum, blocks: Range<usize>, is_selected: impl Fn(&ReceivedSegment) -> bool) {
        // SAFETY: the threads' blocks are disjoint. A barrier ended the reads for earlier sends. If this round still has
        // to send, it is shared, so other threads read only their own blocks.
        let values = unsafe { self.values.get_mut(self.get_value_range(&blocks)) };
        let (mut readers, reader_count) = self.create_readers(sum, blocks.start, is_selected);
        self.packer.sum_values(values, sum.includes_values, &mut readers[..reader_count]);
    }

    /// Packs `blocks` of `sum`, and returns the size written to `output`.
    fn pack_sum(&self, sum: &Sum, blocks: Range<usize>, widths: &mut [u8], output: &mut [u8]) -> usize {
        if self.call.plan.is_scattered {
            return self.move_sum(sum, blocks, widths, output);
        }
        // SAFETY: in a shared round `blocks` belong to this thread, and in any other round no thread writes values.
        let values = unsafe { self.values.get(self.get_value_range(&blocks)) };
        if sum.is_stored || sum.segments.is_empty() {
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
        // chunk, which a reduce-scatter sends on one link only.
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

    fn pack_pieces(&self, round: &RoundPlan, thread_index: usize) {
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
                self.store_sum(sum, self.get_thread_blocks(sum.partial.chunk, thread_index), |_| true);
            }
            if sum.includes_values {
                let blocks = self.get_thread_blocks(sum.partial.chunk, thread_index);
                let header = SegmentHeader { blocks: blocks.clone(), ..self.get_header(sum.partial) };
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
    fn prefetch_pieces(&self, round: &RoundPlan) {
        if let [sum] = &round.sums[..] {
            let byte_count = (self.get_thread_blocks(sum.partial.chunk, 0).len() * TYPICAL_BLOCK_BYTE_COUNT)
                .min(MAX_PREFETCH_PIECE_BYTE_COUNT);
            for pieces in self.get_pieces() {
                prefetch_bytes(&pieces.bytes[..byte_count.min(pieces.bytes.len())]);
            }
        }
    }

    /// Concatenates all threads' pieces of one sum, and returns the size written to `output`.
    fn join_pieces(&self, sum_index: usize, chunk: usize, mut widths: &mut [u8], output: &mut [u8]) -> usize {
        let mut byte_count = 0;
        for (thread_index, pieces) in self.get_pieces().iter().enumerate() {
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
        let id = self.call.id.with_round(round_index);
        let max_byte_count =
            sum_indexes.iter().map(|&index| self.get_header(sums[index].partial).get_max_byte_count()).sum();
        connection.queue_frame(id, max_byte_count, |payload| {
            sum_indexes.iter().fold(0, |offset, &sum_index| offset + write_segment(sum_index, &mut payload[offset..]))
        });
        connection.flush_channel(id.channel).map(drop)
    }

    fn receive_frames(
        &self,
        waiter: &Waiter<'_>,
        connections: &mut [CachePadded<Connection>],
        first_link: usize,
        round_index: usize,
    ) -> Result<(), CollectiveError> {
        let id = self.call.id.with_round(round_index);
        let start_ns = get_monotonic_ns();
        waiter.complete_round(connections, id.channel, |index, connection| {
            let link = first_link + index;
            let partials = &self.call.plan.rounds[round_index].receives[link];
            if partials.is_empty() {
                return Ok(true);
            }
            let inbox_index = round_index * self.connections.len() + link;
            // SAFETY: this thread owns the link. No thread reads the inbox before it is published below or by a barrier,
            // and `complete_round` does not call this closure for the link after it returns true.
            let inbox = unsafe { &mut *self.inboxes.get_mut(inbox_index..inbox_index + 1)[0] };
            if !connection.try_receive(id, &mut inbox.frame)? {
                return Ok(false);
            }
            self.validate_segments(inbox, partials).map_err(|error| connection.attribute_error(error))?;
            if round_index + 1 == self.call.plan.rounds.len() {
                self.published_calls[link].store(self.call_index, Ordering::Release);
            }
            connection.counters.wait_ns.add(get_monotonic_ns() - start_ns);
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
