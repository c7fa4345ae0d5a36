//! Measures the round-trip time and the rate of links, for the status and the alerts.
//!
//! A busy CPU can delay any measurement, but cannot shorten one. So a link is slow only if all of several recent
//! measurements are, and one fast measurement clears it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use caldera_system::get_monotonic_ns;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::membership::{Membership, State};
use super::operator::{ECHO_BYTE, PROBE_TIMEOUT, connect_probe};
use crate::formation::ChannelId;
use crate::status::{MAX_HEALTHY_ROUND_TRIP_US, MIN_HEALTHY_GBPS};

/// One sample is taken in each tick, so these cover 3 s.
const ROUND_TRIP_SAMPLE_COUNT: usize = 15;
/// A low rate is reported after this many consecutive probes have measured one.
const CONFIRMING_PROBE_COUNT: u32 = 4;
/// The ticks between those probes, and after a probe that ends with a verdict.
const CONFIRMING_INTERVAL_TICK_COUNT: u32 = 2;
const PROBE_INTERVAL_TICK_COUNT: u32 = 50;
/// A probe doubles its block until that takes `MAX_BLOCK_DURATION`, so it delays a slow cable's heartbeats only briefly.
const MIN_BLOCK_BYTE_COUNT: usize = 1 << 10;
const MAX_BLOCK_BYTE_COUNT: usize = 128 << 10;
const MAX_BLOCK_DURATION: Duration = Duration::from_millis(100);

/// The recent measurements of one channel. They are discarded when it closes.
#[derive(Default)]
pub struct LinkQuality {
    round_trips_us: VecDeque<f64>,
    /// The rate that the collectives measured at the latest formation.
    formation_gbps: Option<f64>,
    /// The verdict of the probes, which replaces `formation_gbps`.
    probed_gbps: Option<f64>,
    slow_probe_count: u32,
    is_probe_running: bool,
    ticks_until_probe: u32,
}

impl LinkQuality {
    pub fn get_round_trip_us(&self) -> Option<f64> {
        self.round_trips_us.iter().copied().min_by(f64::total_cmp)
    }

    fn record_tick(&mut self, round_trip_us: f64, formation_gbps: Option<f64>) {
        self.round_trips_us.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
        self.round_trips_us.push_front(round_trip_us);
        if std::mem::replace(&mut self.formation_gbps, formation_gbps) != formation_gbps && self.slow_probe_count == 0 {
            (self.probed_gbps, self.ticks_until_probe) = (None, 0);
        }
        self.ticks_until_probe = self.ticks_until_probe.saturating_sub(1);
    }

    /// Returns whether a probe is due. `record_probe` must then get its result.
    fn try_start_probe(&mut self) -> bool {
        // Heartbeats queue behind the data on a cable that has become slow since the formation.
        let delayed_count = self.round_trips_us.iter().filter(|&&sample| sample > MAX_HEALTHY_ROUND_TRIP_US).count();
        let is_suspect = self.slow_probe_count > 0
            || delayed_count > ROUND_TRIP_SAMPLE_COUNT / 2
            || self.probed_gbps.or(self.formation_gbps).is_some_and(|gbps| gbps < MIN_HEALTHY_GBPS);
        is_suspect && self.ticks_until_probe == 0 && !std::mem::replace(&mut self.is_probe_running, true)
    }

    /// `gbps` is `None` if the probe failed.
    fn record_probe(&mut self, gbps: Option<f64>) {
        (self.is_probe_running, self.ticks_until_probe) = (false, PROBE_INTERVAL_TICK_COUNT);
        let Some(gbps) = gbps else { return };
        self.slow_probe_count = if gbps < MIN_HEALTHY_GBPS { self.slow_probe_count.saturating_add(1) } else { 0 };
        match self.slow_probe_count {
            1..CONFIRMING_PROBE_COUNT => self.ticks_until_probe = CONFIRMING_INTERVAL_TICK_COUNT,
            _ => self.probed_gbps = Some(gbps),
        }
    }
}

impl Membership {
    /// Samples every channel, starts the probes that are due, and updates this node's report.
    pub(super) fn update_link_qualities(self: &Arc<Self>, state: &mut State) {
        let State { formation, reports, link_qualities, .. } = state;
        let links = &mut reports[self.rank].get_or_insert_default().links;
        // A probe would compete with a formation, for which all streams wait.
        let is_group_formed = formation.is_serving(get_monotonic_ns()) || formation.find_epoch_without_self().is_some();
        for id in formation.list_channels() {
            let link = links.iter_mut().find(|link| ChannelId::for_cable(link.peer_rank) == id);
            let quality = link_qualities.entry(id).or_default();
            if let Some(round_trip_ns) = formation.get_round_trip_ns(id) {
                let formation_gbps = link.as_ref().and_then(|link| link.bandwidth_gbps);
                let is_dialed_cable = link.is_some() && id.peer_rank < self.rank;
                quality.record_tick(round_trip_ns as f64 / 1e3, formation_gbps);
                if is_dialed_cable && is_group_formed && quality.try_start_probe() {
                    self.spawn_task(Arc::clone(self).run_rate_probe(id));
                }
            }
            if let Some(link) = link {
                (link.round_trip_us, link.probed_gbps) = (quality.get_round_trip_us(), quality.probed_gbps);
            }
        }
    }

    async fn run_rate_probe(self: Arc<Self>, id: ChannelId) {
        let gbps = timeout(PROBE_TIMEOUT, self.measure_gbps(id.peer_rank)).await.ok().and_then(Result::ok);
        if let Some(quality) = self.lock_state().link_qualities.get_mut(&id).filter(|link| link.is_probe_running) {
            quality.record_probe(gbps);
        }
    }

    /// Returns the rate at which the peer echoes a block, so the slower direction counts.
    async fn measure_gbps(&self, peer_rank: usize) -> Result<f64> {
        let (mut reader, mut writer) = TcpStream::from_std(connect_probe(self, peer_rank).await?)?.into_split();
        let mut byte_count = MIN_BLOCK_BYTE_COUNT;
        loop {
            let (block, mut echo, start) = (vec![ECHO_BYTE; byte_count], vec![0; byte_count], Instant::now());
            tokio::try_join!(writer.write_all(&block), reader.read_exact(&mut echo))?;
            let duration = start.elapsed();
            if byte_count == MAX_BLOCK_BYTE_COUNT || duration > MAX_BLOCK_DURATION {
                // Only data connections are emulated.
                let emulated_gbps = self.config.get_settings(self.rank).link_gbps.unwrap_or(f64::INFINITY);
                return Ok(emulated_gbps.min(byte_count as f64 * 8.0 / duration.as_nanos() as f64));
            }
            byte_count *= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW_GBPS: f64 = 0.001;

    fn run_tick(quality: &mut LinkQuality, round_trip_us: f64, formation_gbps: Option<f64>) -> bool {
        quality.record_tick(round_trip_us, formation_gbps);
        quality.try_start_probe()
    }

    /// Runs ticks until each of `results` has been requested by a probe, and returns `probed_gbps` after each.
    fn run_probes(quality: &mut LinkQuality, round_trip_us: f64, gbps: f64, results: &[f64]) -> Vec<Option<f64>> {
        let run_probe = |&result: &f64| {
            assert!((0..PROBE_INTERVAL_TICK_COUNT).any(|_| run_tick(quality, round_trip_us, Some(gbps))));
            assert!(!run_tick(quality, round_trip_us, Some(gbps)), "one probe runs at a time");
            quality.record_probe(Some(result));
            quality.probed_gbps
        };
        results.iter().map(run_probe).collect()
    }

    #[test]
    fn round_trip_is_long_only_while_every_recent_heartbeat_is_delayed() {
        let mut quality = LinkQuality::default();
        quality.record_tick(100.0, None);
        for _ in 0..ROUND_TRIP_SAMPLE_COUNT {
            assert_eq!(quality.get_round_trip_us(), Some(100.0));
            quality.record_tick(50_000.0, None);
        }
        assert_eq!(quality.get_round_trip_us(), Some(50_000.0));
        quality.record_tick(200.0, None);
        assert_eq!(quality.get_round_trip_us(), Some(200.0));
    }

    #[test]
    fn one_fast_probe_refutes_a_low_rate_until_the_next_formation() {
        let mut quality = LinkQuality::default();
        let verdicts = run_probes(&mut quality, 100.0, SLOW_GBPS, &[SLOW_GBPS, SLOW_GBPS, SLOW_GBPS, 5.0]);
        assert_eq!(verdicts, [None, None, None, Some(5.0)]);
        assert!((0..1_000).all(|_| !run_tick(&mut quality, 100.0, Some(SLOW_GBPS))));
        assert!(run_tick(&mut quality, 100.0, Some(2.0 * SLOW_GBPS)));
    }

    #[test]
    fn cable_that_becomes_slow_within_an_epoch_is_reported_until_it_recovers() {
        let results = [SLOW_GBPS, SLOW_GBPS, SLOW_GBPS, SLOW_GBPS, 5.0];
        let verdicts = run_probes(&mut LinkQuality::default(), 50_000.0, 5.0, &results);
        assert_eq!(verdicts, [None, None, None, Some(SLOW_GBPS), Some(5.0)]);
    }
}
