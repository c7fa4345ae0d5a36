//! The part of a communicator that other threads may use: abort, the abandonment of a step, and statistics.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use crossbeam_utils::CachePadded;
use serde::{Deserialize, Serialize};

use super::stream::LinkStream;
use crate::error::CollectiveError;

/// A snapshot of one link. Counters start at 0 in each epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkStatistics {
    pub peer_rank: usize,
    /// Frames queued for the socket.
    pub sent_frame_count: u64,
    /// Frames authenticated. A rank reads a link only while an operation needs a frame from it.
    pub received_frame_count: u64,
    /// Bytes written to the socket.
    pub sent_byte_count: u64,
    /// Bytes read from the socket. What the peer has written, and is neither here nor in the socket, is in transit.
    pub received_byte_count: u64,
    /// The total time that all-reduces waited for frames from the peer.
    pub wait_ns: u64,
    /// One-way latency. It is 0 before calibration.
    pub latency_us: f64,
    /// Throughput of one connection: at most twice a rate that it has delivered. It is 0 before calibration.
    pub gbps: f64,
}

/// A counter with one writer at a time, which therefore needs no atomic read-modify-write.
#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    #[inline]
    pub(crate) fn add(&self, amount: u64) {
        self.0.store(self.get() + amount, Ordering::Relaxed);
    }

    #[inline]
    pub(crate) fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Debug, Default)]
pub(crate) struct LinkCounters {
    pub(crate) sent_frame_count: Counter,
    pub(crate) received_frame_count: Counter,
    pub(crate) sent_byte_count: Counter,
    pub(crate) received_byte_count: Counter,
    pub(crate) wait_ns: Counter,
    /// Latency in microseconds and bandwidth in Gbps.
    pub(crate) measurement: OnceLock<(f64, f64)>,
}

#[derive(Debug)]
pub(crate) struct MonitoredLink {
    pub(crate) peer_rank: usize,
    pub(crate) stream: Weak<dyn LinkStream>,
    pub(crate) counters: Arc<CachePadded<LinkCounters>>,
}

#[derive(Debug)]
pub struct LinkMonitor {
    links: Vec<MonitoredLink>,
    error: OnceLock<CollectiveError>,
    abandoned_step_id: AtomicU64,
}

impl LinkMonitor {
    pub(crate) fn new(mut links: Vec<MonitoredLink>) -> Self {
        links.sort_by_key(|link| link.peer_rank);
        Self { links, error: OnceLock::new(), abandoned_step_id: AtomicU64::new(0) }
    }

    /// Makes the current and every later operation fail, and shuts down all links, which fails the peers too.
    pub fn abort(&self) {
        self.record_error(CollectiveError::Aborted);
    }

    /// Makes the operations of all steps up to `step_id` fail on this rank, with `CollectiveError::StepAbandoned`.
    pub fn abandon_step(&self, step_id: u64) {
        self.abandoned_step_id.fetch_max(step_id, Ordering::Relaxed);
    }

    #[inline]
    pub(crate) fn is_abandoned(&self, step_id: u64) -> bool {
        (1..=self.abandoned_step_id.load(Ordering::Relaxed)).contains(&step_id)
    }

    /// Returns the total of all links.
    pub fn count_received_frames(&self) -> u64 {
        self.links.iter().map(|link| link.counters.received_frame_count.get()).sum()
    }

    /// Returns true after `abort` or after any operation failed.
    #[inline]
    pub fn is_aborted(&self) -> bool {
        self.error.get().is_some()
    }

    /// Returns the first error of the communicator.
    pub fn get_error(&self) -> Option<CollectiveError> {
        self.error.get().cloned()
    }

    /// Returns one entry per neighbor, in ascending order of rank.
    pub fn get_links(&self) -> Vec<LinkStatistics> {
        self.links.iter().filter_map(|link| self.get_link(link.peer_rank)).collect()
    }

    pub fn get_link(&self, peer_rank: usize) -> Option<LinkStatistics> {
        let counters = &self.links.iter().find(|link| link.peer_rank == peer_rank)?.counters;
        let (latency_us, gbps) = counters.measurement.get().copied().unwrap_or_default();
        Some(LinkStatistics {
            peer_rank,
            sent_frame_count: counters.sent_frame_count.get(),
            received_frame_count: counters.received_frame_count.get(),
            sent_byte_count: counters.sent_byte_count.get(),
            received_byte_count: counters.received_byte_count.get(),
            wait_ns: counters.wait_ns.get(),
            latency_us,
            gbps,
        })
    }

    #[inline]
    pub(crate) fn check_running(&self) -> Result<(), CollectiveError> {
        self.get_error().map_or(Ok(()), Err)
    }

    /// Fails the communicator and returns its first error, of which later errors are consequences.
    #[cold]
    pub fn record_error(&self, error: CollectiveError) -> CollectiveError {
        if error == CollectiveError::StepAbandoned {
            return error;
        }
        let first_error = self.error.get_or_init(|| error).clone();
        for stream in self.links.iter().filter_map(|link| link.stream.upgrade()) {
            stream.close_link();
        }
        first_error
    }
}
