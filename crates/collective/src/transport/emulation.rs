//! Emulated latency and bandwidth. The sender writes a due time into each frame, and the receiver holds it until then.

use caldera_system::get_monotonic_ns;
use serde::{Deserialize, Serialize};

use crate::error::{CollectiveError, LinkError};

/// A later due time means that the peer has another clock, or that the frame is corrupt.
const MAX_EMULATED_DELAY_NS: u64 = 600_000_000_000;

/// Latency and a bandwidth limit added to each direction of each link. All ranks must run on one machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkEmulation {
    /// One-way latency from the start of the send call.
    pub latency_us: f64,
    pub gbps: Option<f64>,
}

impl LinkEmulation {
    pub fn is_enabled(&self) -> bool {
        self.latency_us > 0.0 || self.gbps.is_some()
    }

    pub fn validate(&self) -> Result<(), CollectiveError> {
        if (0.0..=1e7).contains(&self.latency_us) && self.gbps.is_none_or(|gbps| gbps > 0.0) {
            return Ok(());
        }
        Err(CollectiveError::InvalidArgument(format!(
            "{self:?} needs a latency from 0 to 10 s and a positive bandwidth"
        )))
    }
}

/// One end of an emulated link.
pub(super) struct EmulatedWire {
    emulation: LinkEmulation,
    /// When the wire has transmitted all queued frames.
    idle_ns: u64,
}

impl EmulatedWire {
    /// Returns `None` unless `emulation` is enabled.
    pub(super) fn new(emulation: LinkEmulation) -> Option<Self> {
        emulation.is_enabled().then_some(Self { emulation, idle_ns: 0 })
    }

    /// Queues a frame of `byte_count` bytes, and returns its due time.
    pub(super) fn schedule_frame(&mut self, byte_count: usize) -> u64 {
        let transmission_ns = self.emulation.gbps.map_or(0.0, |gbps| byte_count as f64 * 8.0 / gbps);
        self.idle_ns = self.idle_ns.max(get_monotonic_ns()).saturating_add(transmission_ns.ceil() as u64);
        self.idle_ns.saturating_add((self.emulation.latency_us * 1e3).ceil() as u64)
    }
}

pub(super) fn is_frame_due(due_ns: u64, now_ns: u64) -> Result<bool, LinkError> {
    match due_ns.saturating_sub(now_ns) {
        0 => Ok(true),
        1..MAX_EMULATED_DELAY_NS => Ok(false),
        _ => Err(LinkError::Malformed("the due time is more than 600 s ahead of this machine's clock")),
    }
}
