//! Runs the rounds of a `RankPlan` on all threads of a pool, within one fork-join. It passes payloads between the
//! `ReductionState` and the `Transport`.
//!
//! Each thread owns a contiguous run of links, on which it does all encryption and socket I/O. Arithmetic is split by
//! value range. Threads share memory in phases that barriers separate:
//!
//! - A received frame is written by its link's thread before the barrier that ends its round, and is read after it.
//!   In the last round, a flag per link replaces that barrier.
//! - A piece is written by its thread before the barrier that precedes sending, and is read until the round ends.
//! - The caller's values are written only in a thread's own blocks, while no other thread reads those blocks.

mod barrier;
pub mod packed_sum;
pub mod packing;
mod state;

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use caldera_system::{MAX_RANK_COUNT, SharedSlice, ThreadPool, get_monotonic_ns};
use crossbeam_utils::CachePadded;

use self::barrier::PolledBarrier;
use self::packing::Packer;
pub(crate) use self::state::MAX_DRIVER_VALUE_COUNT;
use self::state::{Pieces, ReceivedPayloads, ReductionState, SumOffsets};
use crate::error::CollectiveError;
use crate::prefetch::{IdleCallback, IdleWork};
use crate::schedule::{RankPlan, ReceivedSum};
use crate::transport::Transport;
use crate::transport::connection::Connection;
use crate::transport::frame::{Frame, FrameId};
use crate::transport::wait::{WaitContext, Waiter};

/// In a set of sources of the result, bit `link` is that link's frame of the last round, and this bit is all others.
/// A rank has at most `MAX_RANK_COUNT - 1` links.
const EARLIER_ROUNDS_SOURCE: u32 = 1 << (MAX_RANK_COUNT - 1);

/// A received and validated frame.
struct Inbox {
    frame: Frame,
    sum_offsets: SumOffsets,
}

impl Default for Inbox {
    fn default() -> Self {
        Self { frame: Frame::default(), sum_offsets: [0; _] }
    }
}

/// `ChannelBuffers` during a call.
struct SharedInboxes<'a> {
    inboxes: SharedSlice<'a, CachePadded<Inbox>>,
    link_count: usize,
}

impl ReceivedPayloads for SharedInboxes<'_> {
    unsafe fn get_payload(&self, round: usize, link: usize) -> (&[u8], &SumOffsets) {
        let index = round * self.link_count + link;
        // SAFETY: the caller guarantees that the frame has arrived, after which no thread writes its inbox.
        let inbox = unsafe { &self.inboxes.get(index..index + 1)[0] };
        (inbox.frame.get_padded_payload(), &inbox.sum_offsets)
    }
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
    /// All threads read it, so it shares no cache line with `call_count`.
    barrier: CachePadded<PolledBarrier>,
    /// For each link, the last call in which its frame of the last round was validated.
    published_calls: Vec<CachePadded<AtomicU64>>,
    call_count: u64,
}

/// A part of one all-reduce. Phase `2 * r` sends round `r`, and phase `2 * r + 1` receives it. The last phase also
/// stores the result.
pub(crate) struct ReduceCall<'a> {
    pub(crate) plan: &'a RankPlan,
    /// See `ReductionState`.
    pub(crate) bucket_bounds: &'a [usize],
    pub(crate) phases: Range<usize>,
    pub(crate) id: FrameId,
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
            barrier: CachePadded::default(),
        }
    }

    /// An abandoned operation may have left the threads at different barriers.
    pub(crate) fn reset_barriers(&mut self) {
        self.barrier.reset_counts();
    }

    pub(crate) fn run_phases(
        &mut self,
        pool: &ThreadPool,
        call: ReduceCall<'_>,
        transport: &mut Transport,
        buffers: &mut ChannelBuffers,
        values: &mut [i64],
    ) -> Result<(), CollectiveError> {
        let ((context, connections), thread_count) = (transport.borrow_links(), pool.get_thread_count());
        assert_eq!(call.plan.thread_links.len(), thread_count, "the links were assigned for another thread count");
        if self.pieces.len() != thread_count {
            self.pieces.resize_with(thread_count, CachePadded::default);
            *self.barrier = PolledBarrier::new(thread_count);
        }
        let inbox_count = call.plan.rounds.len() * connections.len();
        if buffers.inboxes.len() < inbox_count {
            buffers.inboxes.resize_with(inbox_count, CachePadded::default);
        }
        self.call_count += 1;
        let execution = Execution {
            state: ReductionState {
                plan: call.plan,
                bucket_bounds: call.bucket_bounds,
                packer: self.packer,
                values: SharedSlice::new(values),
                pieces: SharedSlice::new(&mut self.pieces),
                received: SharedInboxes {
                    inboxes: SharedSlice::new(&mut buffers.inboxes),
                    link_count: connections.len(),
                },
            },
            call,
            call_index: self.call_count,
            barrier: &self.barrier,
            published_calls: &self.published_calls,
            context,
            connections: SharedSlice::new(connections),
        };
        pool.run(|thread_index| {
            if let Err(error) = execution.run_thread(thread_index) {
                execution.context.monitor.record_error(error);
            }
        });
        execution.context.check_running()
    }
}

struct Execution<'a> {
    state: ReductionState<'a, SharedInboxes<'a>>,
    call: ReduceCall<'a>,
    call_index: u64,
    barrier: &'a PolledBarrier,
    published_calls: &'a [CachePadded<AtomicU64>],
    context: WaitContext<'a>,
    connections: SharedSlice<'a, CachePadded<Connection>>,
}

impl Execution<'_> {
    fn run_thread(&self, thread_index: usize) -> Result<(), CollectiveError> {
        let links = self.get_links(thread_index);
        // SAFETY: the threads' link ranges are disjoint.
        let connections = unsafe { self.connections.get_mut(links.clone()) };
        let idle_work = IdleWork::new(self.call.idle, thread_index);
        for phase in self.call.phases.clone() {
            let round_index = phase / 2;
            if phase % 2 == 0 {
                self.send_frames(connections, round_index, thread_index)?;
                continue;
            }
            idle_work.queue_write_prefetch(self.state.get_written_addresses(round_index + 1, thread_index));
            if round_index + 1 < self.call.plan.rounds.len() {
                let idle = || idle_work.run_step();
                let waiter = Waiter::new(self.context, Some(&idle));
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
        let is_barrier_complete = self.barrier.enter_barrier(thread_index);
        let receives = self.call.plan.rounds[last_round].receives.iter().enumerate();
        let expected_links = receives.fold(0, |set, (link, partials)| set | u32::from(!partials.is_empty()) << link);
        let pending_sources = Cell::new(expected_links | EARLIER_ROUNDS_SOURCE);
        let add_ready_sources = || {
            // Until then, other threads may read this thread's result blocks in order to send them.
            if pending_sources.get() & EARLIER_ROUNDS_SOURCE != 0 && !is_barrier_complete() {
                return false;
            }
            let calls = self.published_calls.iter().map(|call| call.load(Ordering::Acquire)).enumerate();
            let published_links = calls.fold(0, |set, (link, call)| set | u32::from(call == self.call_index) << link);
            let ready_sources = pending_sources.get() & (published_links | EARLIER_ROUNDS_SOURCE);
            if ready_sources != 0 {
                let is_ready = |operand: &ReceivedSum| {
                    ready_sources & if operand.round == last_round { 1 << operand.link } else { EARLIER_ROUNDS_SOURCE }
                        != 0
                };
                // SAFETY: the barrier ended all sends and earlier rounds, and the ready links are published.
                unsafe { self.state.store_results(thread_index, is_ready) };
                pending_sources.set(pending_sources.get() & !ready_sources);
            }
            ready_sources != 0
        };
        let idle = || add_ready_sources() || idle_work.run_step();
        self.receive_frames(
            &Waiter::new(self.context, Some(&idle)),
            connections,
            self.get_links(thread_index).start,
            last_round,
        )?;
        let idle = || idle_work.run_step();
        Waiter::new(self.context, Some(&idle)).wait_until(|| {
            while add_ready_sources() {}
            pending_sources.get() == 0
        })
    }

    fn get_links(&self, thread_index: usize) -> Range<usize> {
        self.call.plan.thread_links[thread_index].clone()
    }

    /// A barrier that also ends when the operation fails. The caller must then access no shared memory.
    fn wait_for_threads(&self, waiter: &Waiter<'_>, thread_index: usize) -> Result<(), CollectiveError> {
        waiter.wait_until(self.barrier.enter_barrier(thread_index))
    }

    fn send_frames(
        &self,
        connections: &mut [CachePadded<Connection>],
        round_index: usize,
        thread_index: usize,
    ) -> Result<(), CollectiveError> {
        let (state, round, id) =
            (&self.state, &self.call.plan.rounds[round_index], self.call.id.with_round(round_index));
        let (start_ns, is_shared) = (get_monotonic_ns(), state.should_share_sums(round));
        if is_shared {
            // SAFETY: a barrier or a join ended the previous round, and the next barrier precedes this round's payloads.
            unsafe { state.pack_pieces(round, thread_index) };
            self.wait_for_threads(&Waiter::new(self.context, None), thread_index)?;
            // SAFETY: that barrier ended `pack_pieces` on all threads.
            unsafe { state.prefetch_pieces(round) };
        }
        for is_peer_slow in [true, false] {
            for (connection, link) in connections.iter_mut().zip(self.get_links(thread_index)) {
                if connection.is_peer_slow == is_peer_slow && !round.sends[link].is_empty() {
                    // SAFETY: as above, and a barrier or a join separates these sends from the next round and the results.
                    let write_payload =
                        |payload: &mut [u8]| unsafe { state.write_payload(round, link, is_shared, payload) };
                    connection.queue_frame(id, state.get_max_payload_byte_count(round, link), write_payload);
                    connection.flush_channel(id.channel)?;
                }
            }
        }
        let send_ns = get_monotonic_ns() - start_ns;
        connections.iter_mut().for_each(|connection| connection.timing.send_ns += send_ns);
        Ok(())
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
            let inbox = unsafe { &mut *self.state.received.inboxes.get_mut(inbox_index..inbox_index + 1)[0] };
            if !connection.try_receive(id, &mut inbox.frame)? {
                return Ok(false);
            }
            let result = self.state.validate_payload(inbox.frame.get_payload(), partials, &mut inbox.sum_offsets);
            result.map_err(|error| connection.attribute_error(error))?;
            if round_index + 1 == self.call.plan.rounds.len() {
                self.published_calls[link].store(self.call_index, Ordering::Release);
            }
            connection.counters.wait_ns.add(get_monotonic_ns() - start_ns);
            Ok(true)
        })
    }
}
