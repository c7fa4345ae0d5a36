//! The timeouts of one connection.

use std::ops::Range;

use super::messages::{Announcement, ChannelId, Echo, EndCause, Heartbeat};
use super::{Formation, LEASE_DURATION_NS, OVERDUE_NS, SILENCE_TIMEOUT_NS};

/// The most that a pause of this process extends a timeout, so that a channel still expires within 2 s.
const MAX_PAUSE_CREDIT_NS: u64 = 800_000_000;
/// Likewise for the lease.
const MAX_LEASE_CREDIT_NS: u64 = 500_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PeerChannel {
    pub peer_incarnation: u64,
    /// The arrival of the latest heartbeat, or the time of connection.
    pub received_ns: u64,
    /// `sent_ns` of the latest heartbeat.
    pub peer_sent_ns: Option<u64>,
    /// `sent_ns` of the latest heartbeat that this node has echoed.
    echoed_peer_sent_ns: Option<u64>,
    /// When this node sent the latest heartbeat that the peer has echoed, or the time of connection.
    echoed_ns: u64,
    /// `None` until the first echo.
    pub round_trip_ns: Option<u64>,
    pub announcement: Option<Announcement>,
}

impl PeerChannel {
    pub fn new(peer_incarnation: u64, now_ns: u64) -> Self {
        Self {
            peer_incarnation,
            received_ns: now_ns,
            peer_sent_ns: None,
            echoed_peer_sent_ns: None,
            echoed_ns: now_ns,
            round_trip_ns: None,
            announcement: None,
        }
    }

    /// Returns whether the echo must not wait for a tick: this is the first heartbeat, or the peer's lease rests on a much
    /// older one. That follows a pause, and either node may pause again before the tick.
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat, now_ns: u64) -> bool {
        let is_overdue =
            self.echoed_peer_sent_ns.is_some_and(|sent_ns| heartbeat.sent_ns.saturating_sub(sent_ns) > OVERDUE_NS);
        self.received_ns = now_ns;
        if let Some(echo) = heartbeat.echo {
            self.echoed_ns = echo.sent_ns.min(now_ns);
            self.round_trip_ns = Some((now_ns - self.echoed_ns).saturating_sub(echo.hold_ns));
        }
        self.announcement.clone_from(&heartbeat.announcement);
        self.peer_sent_ns.replace(heartbeat.sent_ns).is_none() || is_overdue
    }

    pub fn create_echo(&mut self, now_ns: u64) -> Option<Echo> {
        self.echoed_peer_sent_ns = self.peer_sent_ns;
        self.peer_sent_ns.map(|sent_ns| Echo { sent_ns, hold_ns: now_ns - self.received_ns })
    }

    pub fn has_recent_echo(&self, pause: &Range<u64>, now_ns: u64) -> bool {
        // After a longer pause, the peers have left.
        let may_be_member = pause.end - pause.start < SILENCE_TIMEOUT_NS || self.echoed_ns >= pause.end;
        may_be_member && measure_running_ns(self.echoed_ns..now_ns, pause, MAX_LEASE_CREDIT_NS) < LEASE_DURATION_NS
    }

    /// `pause` is the latest time in which this process did not run, and so could neither read nor send a heartbeat.
    pub fn find_expiry(&self, id: ChannelId, pause: &Range<u64>, now_ns: u64) -> Option<EndCause> {
        let get_running_ns = |since_ns: u64| measure_running_ns(since_ns..now_ns, pause, MAX_PAUSE_CREDIT_NS);
        if get_running_ns(self.received_ns) >= SILENCE_TIMEOUT_NS {
            return Some(EndCause::Silent(id));
        }
        (get_running_ns(self.echoed_ns) >= LEASE_DURATION_NS).then_some(EndCause::NotEchoed(id))
    }
}

impl Formation {
    /// Returns when this node sent the latest heartbeat that was echoed on the channel `id`.
    pub fn get_echoed_ns(&self, id: ChannelId) -> Option<u64> {
        self.get_channel(id).filter(|channel| channel.round_trip_ns.is_some()).map(|channel| channel.echoed_ns)
    }
}

/// Returns the length of `interval`, less at most `max_credit_ns` of its overlap with `pause`.
fn measure_running_ns(interval: Range<u64>, pause: &Range<u64>, max_credit_ns: u64) -> u64 {
    let paused_ns = pause.end.saturating_sub(pause.start.max(interval.start));
    interval.end.saturating_sub(interval.start + paused_ns.min(max_credit_ns))
}
