//! Moves authenticated frames between neighbors. It knows nothing of their payloads, or of the topology beyond them.
//!
//! # Adding a transport
//!
//! | Crate | Files | Change |
//! |---|---|---|
//! | `collective` | `transport/NAME.rs`, `transport/mod.rs` | A `LinkStream`, which is a non-blocking byte stream, like that of `tcp.rs` |
//! | `cluster` | `network/links.rs` | Connecting and authenticating a `DataLink`, which holds a TCP socket |
//! | `node` | `epochs.rs` | Passing the links to the communicator |
//! | `node` | `observer.rs` | The detection of lost data, which reads the receive queue of each TCP socket |
//!
//! Frames, encryption, emulation and reductions work unchanged.
//! In the forward pass, only `model/src/forward/dispatcher.rs` waits for collectives.

pub(crate) mod connection;
mod emulation;
pub mod frame;
pub(crate) mod monitor;
pub(crate) mod replay;
mod stream;
mod tcp;
pub(crate) mod wait;

use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_system::{MAX_RANK_COUNT, ThreadPool, WaitPolicy, split_evenly};
use crossbeam_utils::CachePadded;

use self::connection::Connection;
pub use self::emulation::LinkEmulation;
use self::frame::{BROADCAST_CHANNEL, CHANNEL_COUNT, LinkKeys};
use self::monitor::LinkMonitor;
pub use self::stream::{Interest, LinkStream, PollSet};
use self::wait::{LinkWait, WaitContext, Waiter};
use crate::choices::LinkChoices;
use crate::error::CollectiveError;
use crate::prefetch::{IdleCallback, IdleWork};

/// A thread that blocks on its own links notices this late that those of another thread have completed a round.
const POLL_TIMEOUT_MS: i32 = 1;

/// A connected stream to a neighbor, with no unread bytes.
#[derive(Debug)]
pub struct Link<S = TcpStream> {
    pub peer_rank: usize,
    pub stream: S,
    /// `None` disables encryption and authentication.
    pub keys: Option<LinkKeys>,
}

/// All links of one rank in one epoch.
pub(crate) struct Transport {
    connections: Vec<CachePadded<Connection>>,
    pub(crate) monitor: Arc<LinkMonitor>,
    pub(crate) wait_policy: WaitPolicy,
    pub(crate) choices: LinkChoices,
    step_id: u64,
    /// The total of the links at the last `take_sent_byte_count`.
    sent_byte_count: u64,
}

/// Returns the part of `links` that each of `thread_count` threads serves.
pub(crate) fn split_links<T>(mut links: &mut [T], thread_count: usize) -> impl Iterator<Item = &mut [T]> {
    let link_count = links.len();
    (0..thread_count).map_while(move |index| links.split_off_mut(..split_evenly(link_count, thread_count, index).len()))
}

impl Transport {
    /// The order of `links` defines the link indexes. No I/O happens here.
    pub(crate) fn new(
        links: Vec<Link<impl LinkStream>>,
        epoch: u64,
        emulation: LinkEmulation,
        wait_policy: WaitPolicy,
    ) -> Result<Self, CollectiveError> {
        let connections = links.into_iter().map(|link| Connection::new(link, epoch, emulation).map(CachePadded::new));
        let connections = connections.collect::<Result<Vec<_>, _>>()?;
        let monitor = Arc::new(LinkMonitor::new(connections.iter().map(|link| link.create_monitored_link()).collect()));
        Ok(Self { connections, monitor, wait_policy, choices: LinkChoices::default(), step_id: 0, sent_byte_count: 0 })
    }

    pub(crate) fn get_link_count(&self) -> usize {
        self.connections.len()
    }

    pub(crate) fn get_step_id(&self) -> u64 {
        self.step_id
    }

    /// Returns how to wait in the current step, and the links. Each link can go to a different thread.
    pub(crate) fn borrow_links(&mut self) -> (WaitContext<'_>, &mut [CachePadded<Connection>]) {
        let Self { wait_policy: policy, step_id, choices, .. } = *self;
        (WaitContext { monitor: &self.monitor, policy, step_id, choices }, &mut self.connections)
    }

    /// Discards the frames of earlier steps.
    pub(crate) fn begin_step(&mut self, step_id: u64) {
        self.step_id = step_id;
        self.connections.iter_mut().for_each(|connection| connection.begin_step(step_id));
    }

    /// Returns the total of all links since the last call.
    pub(crate) fn take_sent_byte_count(&mut self) -> u64 {
        let total = self.connections.iter().map(|connection| connection.counters.sent_byte_count.get()).sum();
        total - std::mem::replace(&mut self.sent_byte_count, total)
    }

    /// Writes what the streams accept of the queued bytes.
    pub(crate) fn flush_links(&mut self) -> Result<(), CollectiveError> {
        let mut results =
            self.connections.iter_mut().map(|connection| connection.flush_channel(BROADCAST_CHANNEL as u8));
        results.try_for_each(|result| result.map(drop)).map_err(|error| self.monitor.record_error(error))
    }

    /// Writes queued bytes, and reads `frame_counts[channel][link]` frames, in one fork-join. With `idle`, it waits until
    /// that completes the round of a channel. Returns, for each channel, the number of links whose round is incomplete.
    pub(crate) fn poll_rounds(
        &mut self,
        pool: &ThreadPool,
        frame_counts: &[Option<[u8; MAX_RANK_COUNT]>; CHANNEL_COUNT],
        idle: Option<IdleCallback<'_>>,
    ) -> Result<[usize; CHANNEL_COUNT], CollectiveError> {
        let ((context, connections), is_blocking) = (self.borrow_links(), idle.is_some());
        let waiting_channels =
            (0..CHANNEL_COUNT).fold(0, |set, channel| set | u32::from(frame_counts[channel].is_some()) << channel);
        let link_counts = CachePadded::new([connections.len(); CHANNEL_COUNT].map(AtomicUsize::new));
        let is_any_round_complete = || link_counts.iter().any(|count| count.load(Ordering::Relaxed) == 0);
        let run_thread = |thread_index: usize, first_link: usize, connections: &mut [CachePadded<Connection>]| {
            let idle_work = IdleWork::new(idle.unwrap_or(&|_| false), thread_index);
            let idle = || idle_work.run_step();
            let (waiter, mut link_wait) = (Waiter::new(context, Some(&idle)), LinkWait::new(context.policy));
            let (mut incomplete_channels, mut is_receiving) =
                ([waiting_channels; MAX_RANK_COUNT], [false; MAX_RANK_COUNT]);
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
        let parts = split_links(connections, context.choices.count_link_threads(pool.get_thread_count()))
            .scan(0, |end_link, part| Some((std::mem::replace(end_link, *end_link + part.len()), part)));
        pool.run_with(parts, |thread_index, (first_link, connections)| {
            if let Err(error) = run_thread(thread_index, first_link, connections) {
                context.monitor.record_error(error);
            }
        });
        context.check_running()?;
        Ok(link_counts.into_inner().map(AtomicUsize::into_inner))
    }
}
