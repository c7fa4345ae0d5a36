//! Emulated latency, jitter and bandwidth. The sender writes a due time into each frame, and the receiver holds it until then.

use caldera_system::get_monotonic_ns;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::error::{CollectiveError, LinkError};

/// A later due time means that the peer has another clock, or that the frame is corrupt.
const MAX_EMULATED_DELAY_NS: u64 = 600_000_000_000;

/// The standard deviation of the logarithm of a frame's jitter. It is fitted in journal/noise-emulation.md.
const JITTER_SIGMA: f64 = 1.0;

/// Latency, jitter and a bandwidth limit added to each direction of each link. All ranks must run on one machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkEmulation {
    /// One-way latency from the start of the send call.
    pub latency_us: f64,
    /// The mean of a further, log-normal delay of each frame. As in TCP, it also delays the frames behind that one.
    pub jitter_us: f64,
    pub gbps: Option<f64>,
}

impl LinkEmulation {
    pub fn is_enabled(&self) -> bool {
        self.latency_us > 0.0 || self.jitter_us > 0.0 || self.gbps.is_some()
    }

    pub fn validate(&self) -> Result<(), CollectiveError> {
        let is_valid_delay = |delay_us| (0.0..=1e7).contains(&delay_us);
        if is_valid_delay(self.latency_us) && is_valid_delay(self.jitter_us) && self.gbps.is_none_or(|gbps| gbps > 0.0)
        {
            return Ok(());
        }
        Err(CollectiveError::InvalidArgument(format!(
            "{self:?} needs a latency and a jitter from 0 to 10 s and a positive bandwidth"
        )))
    }
}

/// One end of an emulated link.
pub(super) struct EmulatedWire {
    emulation: LinkEmulation,
    /// When the wire has transmitted all queued frames.
    idle_ns: u64,
    generator: SmallRng,
}

impl EmulatedWire {
    /// Returns `None` unless `emulation` is enabled.
    pub(super) fn new(emulation: LinkEmulation) -> Option<Self> {
        emulation.is_enabled().then(|| Self {
            emulation,
            idle_ns: 0,
            generator: SmallRng::seed_from_u64(rand::random()),
        })
    }

    #[expect(clippy::disallowed_methods, reason = "the result only affects timing")]
    fn draw_jitter_us(&mut self) -> f64 {
        if self.emulation.jitter_us == 0.0 {
            return 0.0;
        }
        // The Box-Muller transform. The limit keeps a due time below `MAX_EMULATED_DELAY_NS`.
        let (radius, turns) = (self.generator.random::<f64>(), self.generator.random::<f64>());
        let normal = (-2.0 * (1.0 - radius).ln()).sqrt() * (std::f64::consts::TAU * turns).cos();
        (self.emulation.jitter_us * (JITTER_SIGMA * (normal - JITTER_SIGMA / 2.0)).exp()).min(1e8)
    }

    /// Queues a frame of `byte_count` bytes, and returns its due time.
    pub(super) fn schedule_frame(&mut self, byte_count: usize) -> u64 {
        let transmission_ns = self.emulation.gbps.map_or(0.0, |gbps| byte_count as f64 * 8.0 / gbps);
        self.idle_ns = self.idle_ns.max(get_monotonic_ns()).saturating_add(transmission_ns.ceil() as u64);
        let delay_us = self.emulation.latency_us + self.draw_jitter_us();
        self.idle_ns.saturating_add((delay_us * 1e3).ceil() as u64)
    }
}

pub(super) fn is_frame_due(due_ns: u64, now_ns: u64) -> Result<bool, LinkError> {
    match due_ns.saturating_sub(now_ns) {
        0 => Ok(true),
        1..MAX_EMULATED_DELAY_NS => Ok(false),
        _ => Err(LinkError::Malformed("the due time is more than 600 s ahead of this machine's clock")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jitter_has_the_requested_mean_and_a_heavy_tail() {
        let mut wire = EmulatedWire::new(LinkEmulation { latency_us: 600.0, jitter_us: 300.0, gbps: None }).unwrap();
        wire.generator = SmallRng::seed_from_u64(1);
        let mut delays_us: Vec<_> = (0..100_000).map(|_| (wire.schedule_frame(64) - wire.idle_ns) / 1000).collect();
        delays_us.sort_unstable();
        let mean_us = delays_us.iter().sum::<u64>() / delays_us.len() as u64;
        assert!(delays_us[0] >= 600 && (890..910).contains(&mean_us), "mean {mean_us}");
        assert!((770..795).contains(&delays_us[50_000]) && (2350..2600).contains(&delays_us[99_000]));
    }
}
