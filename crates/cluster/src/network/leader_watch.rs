//! Finds a paused leader of a group or of a separate store, long before its heartbeats time out. It runs on the first follower.
//! See journal/leader-handover.md.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use caldera_collective::LinkMonitor;
use caldera_system::{NodeId, NodeSet, get_monotonic_ns};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use super::membership::{Membership, State};
use crate::formation::{ChannelId, EndCause, Obstacle, Successors};

/// The leader gets a ping after each such interval in which requests run and no frame arrives.
const POLL_INTERVAL: Duration = Duration::from_millis(8);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(40);
/// A longer formation raises the timeout, because a handover would then cost more than a short pause does.
const FAST_FORMATION_DURATION: Duration = Duration::from_millis(100);
/// A later answer ends a pause, so it does not raise the timeout.
const MAX_ANSWER_DURATION: Duration = Duration::from_millis(100);
/// The slowest answer counts half after this time.
const ANSWER_HALF_LIFE: Duration = Duration::from_secs(10);
/// A leader that stays a member loses its role with this many pauses within `PAUSE_WINDOW`.
const MAX_PAUSE_COUNT: usize = 3;
const PAUSE_WINDOW: Duration = Duration::from_secs(30);
/// Replaces `POLL_INTERVAL` for a store, whose leader sends only one message for each step.
const STORE_POLL_INTERVAL: Duration = Duration::from_millis(40);
/// The handover of a store restarts the requests of every group, so it is worth only a longer pause.
const MIN_STORE_HANDOVER_DELAY: Duration = Duration::from_millis(80);
/// A store's first follower logs every step, so this long without a message means that no stream gets tokens.
const STORE_ACTIVITY_TIMEOUT: Duration = Duration::from_secs(2);

/// It outlives epochs.
#[derive(Default)]
pub struct LeaderHistory {
    /// The slowest recent answer to a ping, and its arrival.
    slowest_answer: Option<(Duration, Instant)>,
    /// When the latest message of the request service arrived.
    pub last_message_ns: u64,
}

impl LeaderHistory {
    fn get_slowest_answer(&self) -> Duration {
        self.slowest_answer.map_or(Duration::ZERO, |(duration, arrival)| {
            duration / 2_u32.saturating_pow(arrival.elapsed().div_duration_f64(ANSWER_HALF_LIFE) as u32)
        })
    }

    fn record_answer(&mut self, duration: Duration) {
        if (self.get_slowest_answer()..MAX_ANSWER_DURATION).contains(&duration) {
            self.slowest_answer = Some((duration, Instant::now()));
        }
    }
}

impl State {
    fn has_running_requests(&self, leader: NodeId) -> bool {
        // A report of an earlier epoch does not show which pages the members lack now.
        let report =
            self.reports[leader].as_ref().filter(|report| report.epoch_id.is_some_and(|id| self.is_in_epoch(id)));
        let scheduler = report.and_then(|report| report.statistics.as_ref()?.scheduler.as_ref());
        self.formation.is_serving(get_monotonic_ns())
            && scheduler.is_some_and(|scheduler| !scheduler.sessions.is_empty())
    }

    fn has_recent_store_message(&self) -> bool {
        let now_ns = get_monotonic_ns();
        let age = Duration::from_nanos(now_ns - self.leader_history.last_message_ns);
        self.formation.is_serving(now_ns) && age < STORE_ACTIVITY_TIMEOUT
    }

    /// Returns whether `node` may have the only copy of a KV page, which an epoch without it would discard.
    pub(super) fn may_have_only_kv_copy(&self, node: NodeId) -> bool {
        let members = self.formation.get_members();
        let mut schedulers =
            members.iter().filter_map(|member| self.reports[member].as_ref()?.statistics.as_ref()?.scheduler.as_ref());
        schedulers.any(|scheduler| scheduler.incomplete_page_count > 0 && scheduler.excluded_node != Some(node))
    }

    /// Returns the silence that is a pause of the leader.
    fn get_silence_timeout(&self) -> Duration {
        MIN_SILENCE_TIMEOUT.max(2 * self.leader_history.get_slowest_answer())
    }

    /// Returns how much longer a pause must last until a group without the leader is worth its formation.
    fn get_handover_delay(&self) -> Duration {
        // The first formation includes handshakes and a calibration, so it does not predict a handover.
        let formation_ns = self.last_formation_ns.filter(|_| self.ended_epoch_count > 0).unwrap_or(0);
        let excess_duration = Duration::from_nanos(formation_ns).saturating_sub(FAST_FORMATION_DURATION);
        (2 * excess_duration).saturating_sub(self.get_silence_timeout())
    }
}

impl Membership {
    /// Runs `watch_leader` in each epoch of a separate store in which this node is the first follower.
    pub(super) async fn watch_store_leaders(self: &Arc<Self>) -> Infallible {
        loop {
            sleep(IDLE_POLL_INTERVAL).await;
            let epoch = self.lock_state().formation.get_own_announcement().epoch.clone();
            let Some(epoch) = epoch else { continue };
            let followers = epoch.members.without(epoch.leader);
            if followers.first() == Some(self.rank) {
                Arc::clone(self)
                    .watch_leader(epoch.compute_id(), epoch.leader, followers.without(self.rank), None)
                    .await;
            }
        }
    }

    /// Returns when the epoch has ended. `witnesses` are the other followers. A separate store has no `links`.
    pub(super) async fn watch_leader(
        self: Arc<Self>,
        epoch_id: u64,
        leader: NodeId,
        witnesses: NodeSet,
        links: Option<Arc<LinkMonitor>>,
    ) {
        let (mut progress_mark, mut pause_times) = (0, VecDeque::<Instant>::new());
        let (poll_interval, min_handover_delay) = match links {
            Some(_) => (POLL_INTERVAL, Duration::ZERO),
            None => (STORE_POLL_INTERVAL, MIN_STORE_HANDOVER_DELAY),
        };
        let get_handover_delay = |state: &State| state.get_handover_delay().max(min_handover_delay);
        while !witnesses.is_empty() && self.lock_state().is_in_epoch(epoch_id) {
            let is_active = match links {
                Some(_) => self.lock_state().has_running_requests(leader),
                None => self.lock_state().has_recent_store_message(),
            };
            sleep(if is_active { poll_interval } else { IDLE_POLL_INTERVAL }).await;
            let current_mark = match &links {
                Some(links) => links.count_received_frames(),
                None => self.lock_state().leader_history.last_message_ns,
            };
            if std::mem::replace(&mut progress_mark, current_mark) != current_mark || !is_active {
                continue;
            }
            let mut answer = std::pin::pin!(self.ping_node(leader));
            tokio::select! {
                biased;
                _ = &mut answer => continue,
                () = self.wait_for_silence(witnesses, State::get_silence_timeout) => {}
            }
            let check_group = || self.lock_state().formation.check_absence(leader, Successors::Members);
            let wait_for_handover = async {
                if !get_handover_delay(&self.lock_state()).is_zero() {
                    self.wait_for_silence(witnesses, get_handover_delay).await;
                }
                check_group().ok().filter(|()| !self.lock_state().may_have_only_kv_copy(leader))
            };
            let answer_duration = tokio::select! {
                biased;
                duration = answer => duration,
                Some(()) = wait_for_handover => return self.end_epoch(epoch_id, EndCause::LeaderSilent { leader }),
            };
            // The steps can do without a paused follower only if the standby copies are all that a group without it needs.
            if answer_duration.is_some_and(|duration| duration >= MAX_ANSWER_DURATION)
                && matches!(check_group(), Ok(()) | Err(Obstacle::NotPermitted))
            {
                pause_times.retain(|time| time.elapsed() < PAUSE_WINDOW);
                pause_times.push_back(Instant::now());
                if pause_times.len() >= MAX_PAUSE_COUNT {
                    return self.end_epoch(epoch_id, EndCause::LeaderStalling { leader });
                }
            }
        }
    }

    /// Both halves of the timeout end with an answer of every witness. So it does not expire while this node, the
    /// network or a machine that all nodes share is the cause of the silence.
    async fn wait_for_silence(&self, witnesses: NodeSet, get_timeout: impl Fn(&State) -> Duration) {
        for _ in 0..2 {
            let deadline = Instant::now() + get_timeout(&self.lock_state()) / 2;
            sleep_until(deadline).await;
            join_all(witnesses.iter().map(|node| self.ping_node(node))).await;
        }
    }

    async fn ping_node(&self, node: NodeId) -> Option<Duration> {
        let duration = self.measure_echo(ChannelId::for_control(node), 0).await?;
        self.lock_state().leader_history.record_answer(duration);
        Some(duration)
    }
}
