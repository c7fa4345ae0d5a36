//! Channels are independent sequences of operations on the same links. Ranks may advance them in different orders.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_system::{ThreadPool, get_monotonic_ns};
use crossbeam_utils::CachePadded;

use crate::all_reduce::ChannelBuffers;
use crate::connection::Connection;
use crate::error::CollectiveError;
use crate::frame::{FrameId, Operation};
use crate::prefetch::IdleWork;
use crate::routing::split_links;
use crate::times::OperationTimer;
use crate::topology::MAX_RANK_COUNT;
use crate::wait::{LinkWait, WaitContext, Waiter};

/// The number of non-blocking operations that can be in flight.
pub const CHANNEL_COUNT: usize = 4;
/// The channel of the operations that complete within one call.
pub(crate) const BLOCKING_CHANNEL: usize = CHANNEL_COUNT;
/// Its frames belong to no step.
pub(crate) const BROADCAST_CHANNEL: usize = CHANNEL_COUNT + 1;
pub(crate) const ALL_CHANNEL_COUNT: usize = CHANNEL_COUNT + 2;
/// A thread that blocks on its own links notices this late that those of another thread have completed a round.
const POLL_TIMEOUT_MS: i32 = 1;

/// Called with the thread index while a thread waits for the network. It should work for 1-2 us, and return false when
/// it has no more work. It is not called under `WaitPolicy::Park`.
pub type IdleCallback<'a> = &'a (dyn Fn(usize) -> bool + Sync);

/// Whether a call waits for frames.
#[derive(Clone, Copy)]
pub enum Wait<'a> {
    None,
    /// An operation that waits advances no other channel. So no other channel may have work left that a peer waits for.
    Blocking(IdleCallback<'a>),
}

impl<'a> Wait<'a> {
    pub const BLOCKING: Self = Self::Blocking(&|_| false);

    pub(crate) fn get_idle_callback(self) -> IdleCallback<'a> {
        match self {
            Self::None => &|_| false,
            Self::Blocking(idle) => idle,
        }
    }
}

/// What all calls for one operation have in common.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct OperationShape {
    pub(crate) operation: Operation,
    pub(crate) plan_index: usize,
    pub(crate) round_count: usize,
    /// In values or bytes.
    pub(crate) size: usize,
}

/// An operation that has started.
pub(crate) struct PendingOperation {
    pub(crate) id: FrameId,
    pub(crate) shape: OperationShape,
    /// For each link, the number of frames in the round that was sent last.
    pub(crate) frame_counts: [u8; MAX_RANK_COUNT],
    pub(crate) timer: OperationTimer,
    next_phase: usize,
    /// Whether all frames of that round are written and read, so that the next phases do not wait.
    is_round_complete: bool,
}

impl PendingOperation {
    pub(crate) fn new(id: FrameId, shape: OperationShape) -> Self {
        Self {
            id,
            shape,
            frame_counts: [0; _],
            timer: OperationTimer::default(),
            next_phase: 0,
            is_round_complete: false,
        }
    }

    /// Returns the phases to run now.
    pub(crate) fn take_phases(&mut self, wait: Wait<'_>) -> Range<usize> {
        let end = match (wait, self.next_phase, std::mem::take(&mut self.is_round_complete)) {
            (Wait::Blocking(_), ..) => usize::MAX,
            (Wait::None, 0, _) => 1,
            (Wait::None, phase, true) => phase + 2,
            (Wait::None, phase, false) => phase,
        };
        let end = end.min(2 * self.shape.round_count);
        std::mem::replace(&mut self.next_phase, end)..end
    }
}

#[derive(Default)]
pub(crate) struct Channel {
    operation_count: u64,
    pub(crate) pending: Option<PendingOperation>,
    pub(crate) buffers: ChannelBuffers,
}

impl Channel {
    pub(crate) fn begin_step(&mut self) {
        (self.operation_count, self.pending) = (0, None);
    }

    pub(crate) fn take_sequence(&mut self) -> u64 {
        self.operation_count += 1;
        self.operation_count
    }
}

/// Serves the links for the current round of each pending operation, in one fork-join.
pub(crate) fn poll_channels(
    pool: &ThreadPool,
    context: WaitContext<'_>,
    connections: &mut [CachePadded<Connection>],
    channels: &mut [Channel],
    wait: Wait<'_>,
) -> Result<(), CollectiveError> {
    context.check_running()?;
    let frame_counts: [_; CHANNEL_COUNT] = std::array::from_fn(|channel| {
        channels[channel]
            .pending
            .as_ref()
            .filter(|pending| !pending.is_round_complete)
            .map(|pending| pending.frame_counts)
    });
    let waiting_channels =
        (0..CHANNEL_COUNT).fold(0, |set, channel| set | u32::from(frame_counts[channel].is_some()) << channel);
    if waiting_channels == 0 {
        return Ok(());
    }
    let can_continue = channels.iter().flat_map(|channel| &channel.pending).any(|pending| pending.is_round_complete);
    let (is_blocking, start_ns) = (matches!(wait, Wait::Blocking(_)) && !can_continue, get_monotonic_ns());
    // For each channel, the number of links whose round is incomplete.
    let link_counts = CachePadded::new([connections.len(); CHANNEL_COUNT].map(AtomicUsize::new));
    let is_any_round_complete = || link_counts.iter().any(|count| count.load(Ordering::Relaxed) == 0);
    let run_thread = |thread_index: usize, first_link: usize, connections: &mut [CachePadded<Connection>]| {
        let idle_work = IdleWork::new(wait.get_idle_callback(), thread_index);
        let idle = || idle_work.run_step();
        let (waiter, mut link_wait) = (Waiter::new(context, Some(&idle)), LinkWait::new(context.policy));
        let (mut incomplete_channels, mut is_receiving) = ([waiting_channels; MAX_RANK_COUNT], [false; MAX_RANK_COUNT]);
        loop {
            for (index, connection) in connections.iter_mut().enumerate() {
                let counts =
                    frame_counts.each_ref().map(|counts| counts.map_or(0, |counts| counts[first_link + index]));
                let [writing_channels, receiving_channels] = connection.poll_channels(counts)?;
                let completed_channels = incomplete_channels[index] & !(writing_channels | receiving_channels);
                incomplete_channels[index] &= !completed_channels;
                is_receiving[index] = receiving_channels != 0;
                for channel in (0..CHANNEL_COUNT).filter(|channel| completed_channels >> channel & 1 == 1) {
                    link_counts[channel].fetch_sub(1, Ordering::Relaxed);
                }
            }
            if !is_blocking || is_any_round_complete() {
                return Ok(());
            }
            if incomplete_channels[..connections.len()].iter().all(|&channels| channels == 0) {
                return waiter.wait_until(is_any_round_complete);
            }
            waiter.pause_polling(&mut link_wait, connections, &is_receiving, POLL_TIMEOUT_MS)?;
        }
    };
    let parts = split_links(connections, pool)
        .scan(0, |end_link, part| Some((std::mem::replace(end_link, *end_link + part.len()), part)));
    pool.run_with(parts, |thread_index, (first_link, connections)| {
        if let Err(error) = run_thread(thread_index, first_link, connections) {
            context.monitor.record_error(error);
        }
    });
    context.check_running()?;
    // The time counts for one operation, preferably one that it completed a round of.
    let timed_channel = (0..CHANNEL_COUNT)
        .filter(|channel| waiting_channels >> channel & 1 == 1)
        .min_by_key(|&channel| link_counts[channel].load(Ordering::Relaxed));
    for (channel, (state, link_count)) in channels.iter_mut().zip(link_counts.into_inner()).enumerate() {
        let Some(pending) = &mut state.pending else { continue };
        pending.is_round_complete |= link_count.into_inner() == 0;
        if Some(channel) == timed_channel {
            pending.timer.record_poll(start_ns, is_blocking);
        }
    }
    Ok(())
}
