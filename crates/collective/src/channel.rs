//! Channels are independent sequences of operations on the same links. Ranks may advance them in different orders.

use std::ops::Range;

use caldera_system::{MAX_RANK_COUNT, ThreadPool, get_monotonic_ns};

use crate::error::CollectiveError;
use crate::pipeline::{Pipeline, RangeSplit};
use crate::prefetch::IdleCallback;
use crate::reduction::{Piece, SumShape};
use crate::times::OperationTimer;
use crate::transport::Transport;
use crate::transport::frame::{CHANNEL_COUNT, FrameId, Operation};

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
    pub(crate) split: RangeSplit,
    /// 0 in an all-gather.
    pub(crate) stripe_count: usize,
    /// In values or bytes.
    pub(crate) size: usize,
}

impl OperationShape {
    /// Without any round, one phase runs the kernel and another delivers the result.
    pub(crate) fn get_phase_count(&self) -> usize {
        2 * self.round_count.max(1)
    }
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
        let end = end.min(self.shape.get_phase_count());
        std::mem::replace(&mut self.next_phase, end)..end
    }
}

#[derive(Default)]
pub(crate) struct Channel {
    operation_count: u64,
    pub(crate) pending: Option<PendingOperation>,
    /// The number of operations that `pipeline` has begun in all steps.
    pub(crate) generation: u64,
    pub(crate) pipeline: Pipeline,
    /// Those of the last reduction.
    pub(crate) sum_shape: SumShape,
    pub(crate) pieces: Vec<Piece>,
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
    transport: &mut Transport,
    channels: &mut [Channel],
    wait: Wait<'_>,
) -> Result<(), CollectiveError> {
    transport.borrow_links().0.check_running()?;
    let frame_counts: [_; CHANNEL_COUNT] = std::array::from_fn(|channel| {
        channels[channel]
            .pending
            .as_ref()
            .filter(|pending| !pending.is_round_complete)
            .map(|pending| pending.frame_counts)
    });
    if frame_counts.iter().all(Option::is_none) {
        return Ok(());
    }
    let can_continue = channels.iter().flat_map(|channel| &channel.pending).any(|pending| pending.is_round_complete);
    let (is_blocking, start_ns) = (matches!(wait, Wait::Blocking(_)) && !can_continue, get_monotonic_ns());
    let link_counts = transport.poll_rounds(pool, &frame_counts, is_blocking.then_some(wait.get_idle_callback()))?;
    // The time counts for one operation, preferably one that it completed a round of.
    let timed_channel = (0..CHANNEL_COUNT)
        .filter(|&channel| frame_counts[channel].is_some())
        .min_by_key(|&channel| link_counts[channel]);
    for (channel, (state, link_count)) in channels.iter_mut().zip(link_counts).enumerate() {
        let Some(pending) = &mut state.pending else { continue };
        pending.is_round_complete |= link_count == 0;
        if Some(channel) == timed_channel {
            pending.timer.record_poll(start_ns, is_blocking);
        }
    }
    Ok(())
}
