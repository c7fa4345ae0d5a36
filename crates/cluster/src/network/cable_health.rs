//! Finds the connected cables that are slow or lossy, and verifies a failed cable before it returns.
//!
//! Each end compares a cable with its own other cables at the same time, so a busy CPU disables none.
//! See journal/disabled-cables.md.

use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use caldera_system::{NodeId, NodeSet, get_monotonic_ns};
use futures_util::FutureExt;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::membership::{Membership, State};
use super::wire::LinkReport;
use crate::formation::{CableFault, ChannelId, HEARTBEAT_INTERVAL_NS};

/// A node examines one cable in each interval, and each cable in at most one of `MIN_CYCLE_LENGTH` intervals.
const EXAMINATION_INTERVAL: Duration = Duration::from_millis(700);
const MIN_CYCLE_LENGTH: usize = 7;
/// Without steps, a node sends less data in an interval.
const MAX_IDLE_BYTE_COUNT: u64 = 16 << 10;
/// A cable becomes slow if this many consecutive probes are. `MIN_PROBE_COUNT` suffice for every other verdict.
const CONFIRMING_PROBE_COUNT: usize = 15;
const MIN_PROBE_COUNT: usize = 5;
const PROBE_INTERVAL: Duration = Duration::from_millis(60);
const PING_COUNT: usize = 4;
const BLOCK_BYTE_COUNTS: [usize; 3] = [2 << 10, 16 << 10, 128 << 10];
/// After a ping or a block that takes this long, a probe sends no further one.
const MAX_ECHO_DURATION: Duration = Duration::from_millis(40);
/// A cable is never slow below these durations. The second is that of the largest block at 1 Gbps.
const MIN_SLOW_DURATIONS: ProbeDurations = [Duration::from_micros(500), Duration::from_millis(1)];
/// The ratio of a slow cable's fastest probe to the median probe of the other cables.
const SLOW_RATIO: u32 = 3;
/// A cable is lossy if it was interrupted in this many of the last 64 ticks, and `LOSSY_RATIO` times the median cable's
/// count. As many ticks with retransmissions only start `confirm_loss`, since reordering causes those too.
const MIN_LOSSY_TICK_COUNT: u32 = 5;
const LOSSY_RATIO: u32 = 4;
/// Each heartbeat that a cable misses adds more than this to its lag.
const MIN_LAG_NS: u64 = HEARTBEAT_INTERVAL_NS / 2;

/// The round trips of an empty message and of a block.
type ProbeDurations = [Duration; 2];

/// The state of one connection on a cable.
#[derive(Default)]
pub struct CableHealth {
    is_slow: bool,
    /// One bit for each recent tick, set if the cable's heartbeats lagged.
    interruption_history: u64,
    /// Likewise, if it retransmitted data.
    retransmission_history: u64,
    retransmission_count: u32,
    loss_check: Option<AbortOnDropHandle<bool>>,
    /// The result of the last `loss_check`.
    has_timeouts: bool,
    lag_ns: u64,
    verification: Option<AbortOnDropHandle<Option<ProbeDurations>>>,
    /// Since its failure, the cable has carried a probe, and has opened a data connection.
    is_verified: bool,
}

fn find_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

/// Returns whether a cable is slow, or `None` if that needs another probe. `references` are probes of other cables.
fn judge_probes(probes: &[ProbeDurations], references: &[ProbeDurations], was_slow: bool) -> Option<bool> {
    let has_references = references.len() >= MIN_PROBE_COUNT;
    let is_slow = (0..MIN_SLOW_DURATIONS.len()).any(|index| {
        let durations = references.iter().map(|durations| durations[index]).filter(|_| has_references);
        // Load raises the median. That prevents a new verdict, but neither clears one nor ends the probes early.
        let reference = if probes.len() < CONFIRMING_PROBE_COUNT { durations.min() } else { find_median(durations) };
        let limit = MIN_SLOW_DURATIONS[index].max(SLOW_RATIO * reference.unwrap_or_default());
        probes.iter().all(|durations| durations[index] > limit)
    });
    (!is_slow || probes.len() >= CONFIRMING_PROBE_COUNT || was_slow && has_references).then_some(is_slow)
}

fn is_lossy(loss_count: u32, other_loss_counts: impl Iterator<Item = u32>) -> bool {
    loss_count >= MIN_LOSSY_TICK_COUNT.max(LOSSY_RATIO * find_median(other_loss_counts).unwrap_or(0))
}

impl State {
    fn find_link_report(&self, node: NodeId, peer: NodeId) -> Option<&LinkReport> {
        self.reports[node].as_ref()?.links.iter().find(|link| link.peer_rank == peer)
    }

    fn reports_slow_cable(&self, node: NodeId, peer: NodeId) -> bool {
        self.find_link_report(node, peer).is_some_and(|link| link.is_slow)
    }

    fn find_cable_health(&mut self, peer: NodeId) -> Option<&mut CableHealth> {
        self.channels.get_mut(&ChannelId::for_cable(peer)).map(|channel| &mut channel.health)
    }
}

impl Membership {
    /// Must be called once for each tick.
    pub(super) fn update_cable_health(self: &Arc<Self>, state: &mut State) {
        let State { formation, reports, channels, .. } = &mut *state;
        let (mut tick_counts, mut faults) = (Vec::new(), Vec::new());
        for link in &mut reports[self.rank].get_or_insert_default().links {
            let (peer, channel) = (link.peer_rank, channels.get_mut(&ChannelId::for_cable(link.peer_rank)));
            link.is_slow = channel.as_ref().is_some_and(|channel| channel.health.is_slow);
            let Some(channel) = channel else { continue };
            let (can_connect, health) = (peer > self.rank || channel.spare_links.is_ready(), &mut channel.health);
            let previous_count = replace(&mut health.retransmission_count, link.retransmission_count);
            // After a pause of the peer, one tick can fall between the arrivals of its two heartbeats.
            let previous_lag_ns = replace(&mut health.lag_ns, formation.get_cable_lag_ns(peer));
            let is_interrupted = previous_lag_ns > MIN_LAG_NS && health.lag_ns > previous_lag_ns + MIN_LAG_NS;
            let has_retransmitted = link.retransmission_count > previous_count;
            health.interruption_history = health.interruption_history << 1 | u64::from(is_interrupted);
            health.retransmission_history = health.retransmission_history << 1 | u64::from(has_retransmitted);
            tick_counts.push((peer, [health.interruption_history, health.retransmission_history].map(u64::count_ones)));
            if !formation.has_cable_failed(peer) {
                (health.verification, health.is_verified) = (None, false);
                continue;
            }
            let verification = health.verification.get_or_insert_with(|| {
                let membership = Arc::clone(self);
                AbortOnDropHandle::new(tokio::spawn(async move { membership.probe_cable(peer).await }))
            });
            health.is_verified |= verification.is_finished() && can_connect;
            faults.extend((!health.is_verified).then_some((peer, CableFault::Recovering)));
        }
        for &(peer, counts) in &tick_counts {
            let [has_interruptions, has_retransmissions] = std::array::from_fn(|index| {
                let others = tick_counts.iter().filter(|(other, _)| *other != peer);
                is_lossy(counts[index], others.map(|(_, counts)| counts[index]))
            });
            let has_timeouts = state
                .find_cable_health(peer)
                .is_some_and(|health| self.update_loss_check(peer, health, has_retransmissions));
            // To one end alone, a busy peer looks like a slow cable.
            let is_slow = state.reports_slow_cable(self.rank, peer) && state.reports_slow_cable(peer, self.rank);
            faults.extend(is_slow.then_some((peer, CableFault::Slow)));
            faults.extend((has_interruptions || has_timeouts).then_some((peer, CableFault::Lossy)));
        }
        self.apply_event(state, |formation, now_ns| formation.handle_cable_faults(&faults, now_ns));
    }

    /// Returns whether the last check found timeouts. A disabled cable retransmits no data, so it is checked until it has none.
    fn update_loss_check(self: &Arc<Self>, peer: NodeId, health: &mut CableHealth, has_retransmissions: bool) -> bool {
        if let Some(check) = health.loss_check.take_if(|check| check.is_finished()) {
            (health.has_timeouts, health.retransmission_history) = (matches!(check.now_or_never(), Some(Ok(true))), 0);
        } else if health.loss_check.is_none() && (has_retransmissions || health.has_timeouts) {
            let (membership, was_lossy) = (Arc::clone(self), health.has_timeouts);
            let check = async move { membership.confirm_loss(peer, was_lossy).await.unwrap_or(was_lossy) };
            health.loss_check = Some(AbortOnDropHandle::new(tokio::spawn(check)));
        }
        health.has_timeouts
    }

    /// Examines this node's cables in turn. While no step runs, it examines only those that are slow.
    pub(super) async fn run_cable_examinations(self: Arc<Self>) {
        let (peers, mut interval) = (self.config.list_neighbors(self.rank), interval(EXAMINATION_INTERVAL));
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut last_byte_count, mut last_suspects) = (0, NodeSet::EMPTY);
        for index in (0..peers.len().max(MIN_CYCLE_LENGTH)).cycle().take_while(|_| peers.len() > 1) {
            interval.tick().await;
            let (due_peers, slow_peers) = {
                let state = self.lock_state();
                let reports = peers.iter().filter_map(|&peer| state.find_link_report(self.rank, peer));
                let byte_count: u64 = reports.map(|link| link.sent_byte_count).sum();
                let is_active = byte_count > replace(&mut last_byte_count, byte_count) + MAX_IDLE_BYTE_COUNT
                    && state.formation.is_serving(get_monotonic_ns());
                let slow_peers: NodeSet =
                    peers.iter().copied().filter(|&peer| state.reports_slow_cable(self.rank, peer)).collect();
                // A new verdict of the other end is checked at once.
                let suspects: NodeSet =
                    peers.iter().copied().filter(|&peer| state.reports_slow_cable(peer, self.rank)).collect();
                let new_suspects = suspects - replace(&mut last_suspects, suspects) - slow_peers;
                let next_peer = peers.get(index).copied().filter(|&peer| is_active || slow_peers.contains(peer));
                (new_suspects | next_peer.into_iter().collect(), slow_peers)
            };
            for peer in due_peers {
                if let Some(is_slow) = self.examine_cable(peer, &peers, slow_peers.contains(peer)).await
                    && let Some(health) = self.lock_state().find_cable_health(peer)
                {
                    health.is_slow = is_slow;
                }
            }
        }
    }

    /// Returns whether the cable to `peer` is slow, or `None` if it or all other cables are down.
    async fn examine_cable(&self, peer: NodeId, peers: &[NodeId], was_slow: bool) -> Option<bool> {
        let is_connected = |&other: &NodeId| self.lock_state().find_cable_health(other).is_some();
        let other_peers: Vec<_> = peers.iter().copied().filter(|&other| other != peer).filter(is_connected).collect();
        let (mut probes, mut references) = (Vec::new(), Vec::new());
        for &other_peer in other_peers.iter().cycle() {
            probes.push(self.probe_cable(peer).await?);
            if let Some(is_slow) = judge_probes(&probes, &references, was_slow) {
                tracing::debug!(peer, is_slow, ?probes, ?references, "examined a cable");
                return Some(is_slow);
            }
            references.push(self.probe_cable(other_peer).await?);
            sleep(PROBE_INTERVAL).await;
        }
        None
    }

    /// Returns `None` if the cable's channel closes.
    async fn probe_cable(&self, peer: NodeId) -> Option<ProbeDurations> {
        let (id, mut ping_duration, mut block_duration) = (ChannelId::for_cable(peer), Duration::MAX, Duration::ZERO);
        for index in 0..PING_COUNT {
            if index == 0 || (MIN_SLOW_DURATIONS[0]..MAX_ECHO_DURATION).contains(&ping_duration) {
                ping_duration = ping_duration.min(self.measure_echo(id, 0).await?);
            }
        }
        for byte_count in BLOCK_BYTE_COUNTS {
            if block_duration < MAX_ECHO_DURATION {
                block_duration = self.measure_echo(id, byte_count).await?;
            }
        }
        Some([ping_duration, block_duration])
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const HEALTHY_US: [u64; 2] = [80, 300];

    /// Load adds up to `max_delay_us` to each duration.
    fn examine_cable(durations_us: [u64; 2], max_delay_us: u64, was_slow: bool, seed: u64) -> bool {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut draw_probe = |durations_us: [u64; 2]| {
            durations_us.map(|us| Duration::from_micros(us + random.random_range(0..=max_delay_us)))
        };
        let (mut probes, mut references) = (Vec::new(), Vec::new());
        loop {
            probes.push(draw_probe(durations_us));
            if let Some(is_slow) = judge_probes(&probes, &references, was_slow) {
                return is_slow;
            }
            references.push(draw_probe(HEALTHY_US));
        }
    }

    #[test]
    fn load_makes_no_healthy_cable_slow() {
        for max_delay_us in [0, 3_000, 200_000] {
            assert!((0..5_000).all(|seed| !examine_cable(HEALTHY_US, max_delay_us, false, seed)));
        }
    }

    #[test]
    fn cable_with_a_high_latency_or_a_low_rate_is_slow_until_it_is_repaired() {
        for (durations_us, was_slow) in [([10_000, 10_300], false), ([80, 18_000], false), ([80, 18_000], true)] {
            assert!((0..100).all(|seed| examine_cable(durations_us, 3_000, was_slow, seed)));
        }
        assert!(examine_cable([80, 1_350], 0, false, 0), "a cable of 1 Gbps is slow");
        assert!(!examine_cable(HEALTHY_US, 0, true, 0));
    }

    #[test]
    fn cable_is_lossy_only_after_repeated_losses_that_other_cables_lack() {
        assert!(is_lossy(5, [0, 0, 30].into_iter()));
        assert!(!is_lossy(4, [0, 0, 0].into_iter()));
        assert!(!is_lossy(20, [9, 12, 15].into_iter()));
    }
}
