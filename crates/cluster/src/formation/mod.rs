//! Group formation and failure detection, as a state machine without I/O or clocks.
//!
//! Each node announces its state to every other node. When all are ready, rank 0 proposes an epoch made of one nonce
//! from each. A node that leaves an epoch, for any cause, takes a new nonce, and a member that sees a new nonce leaves
//! too. Times are readings of the local monotonic clock, and are never compared between nodes.

mod messages;
mod stall;

use std::collections::BTreeMap;

pub use messages::*;
pub use stall::{Activity, StallDetector};

pub const LEADER_RANK: usize = 0;
pub const HEARTBEAT_INTERVAL_NS: u64 = 200_000_000;
/// A channel that receives nothing for this long is closed.
pub const SILENCE_TIMEOUT_NS: u64 = 1_000_000_000;
/// Counted from when the latest echoed heartbeat was sent. An echo can be two intervals old without any fault.
pub const LEASE_DURATION_NS: u64 = SILENCE_TIMEOUT_NS + 2 * HEARTBEAT_INTERVAL_NS;

/// A longer gap between two ticks can expire a channel, whose latest heartbeat was already up to one interval old.
const MIN_PAUSE_NS: u64 = SILENCE_TIMEOUT_NS - HEARTBEAT_INTERVAL_NS * 3 / 2;

/// Work for the caller, to be done in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Send(ChannelId, Heartbeat),
    Close(ChannelId),
    /// The caller starts the epoch's work, and calls `handle_prepared` when that work has returned.
    StartEpoch(Epoch),
    EndEpoch(EndReason),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Channel {
    peer_incarnation: u64,
    /// The arrival of the latest heartbeat, or the time of connection.
    received_ns: u64,
    /// `sent_ns` of the latest heartbeat.
    peer_sent_ns: Option<u64>,
    /// When this node sent the latest heartbeat that the peer has echoed, or the time of connection.
    echoed_ns: u64,
    /// `None` until the first echo.
    round_trip_ns: Option<u64>,
    announcement: Option<Announcement>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Formation {
    rank: usize,
    rank_count: usize,
    /// Every channel that an epoch needs. `None` is disconnected.
    channels: BTreeMap<ChannelId, Option<Channel>>,
    own: Announcement,
    last_announced: Option<Announcement>,
    actions: Vec<Action>,
    last_tick_ns: Option<u64>,
    /// The gap before the latest tick.
    last_tick_gap_ns: u64,
}

impl Formation {
    /// `neighbors` are the ranks that have a cable to `rank`. `incarnation` must be new.
    pub fn new(rank: usize, rank_count: usize, neighbors: &[usize], incarnation: u64) -> Self {
        let control_ids = (0..rank_count).filter(|&peer_rank| peer_rank != rank).map(ChannelId::for_control);
        let channel_ids = control_ids.chain(neighbors.iter().copied().map(ChannelId::for_cable));
        let own = Announcement {
            nonce: Nonce { incarnation, attempt: 0 },
            stage: Stage::Loading,
            is_stalled: false,
            identity: None,
            last_epoch_counter: 0,
            leader_nonce: None,
            epoch: None,
            last_end: None,
        };
        let channels = channel_ids.map(|id| (id, None)).collect();
        Self {
            rank,
            rank_count,
            channels,
            own,
            last_announced: None,
            actions: Vec::new(),
            last_tick_ns: None,
            last_tick_gap_ns: 0,
        }
    }

    /// Must be called after each `handle_` method.
    pub fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub fn list_channels(&self) -> impl Iterator<Item = ChannelId> {
        self.channels.keys().copied()
    }

    /// Returns the latest state of `rank`, or `None` without a control channel to it.
    pub fn get_announcement(&self, rank: usize) -> Option<&Announcement> {
        if rank == self.rank {
            return Some(&self.own);
        }
        self.get_channel(ChannelId::for_control(rank))?.announcement.as_ref()
    }

    pub fn get_own_announcement(&self) -> &Announcement {
        &self.own
    }

    /// Returns `None` unless the channel works in both directions.
    pub fn get_round_trip_ns(&self, id: ChannelId) -> Option<u64> {
        self.get_channel(id)?.round_trip_ns
    }

    /// Returns whether this node is in an epoch without a stall, and has a recent echo on every channel.
    /// It needs no tick, so it is false as soon as a frozen process wakes.
    pub fn has_lease(&self, now_ns: u64) -> bool {
        let is_echoed = |channel: &Channel| now_ns.saturating_sub(channel.echoed_ns) < LEASE_DURATION_NS;
        self.own.epoch.is_some()
            && self.find_stalled_rank().is_none()
            && self.channels.values().all(|channel| channel.as_ref().is_some_and(is_echoed))
    }

    pub fn is_serving(&self, now_ns: u64) -> bool {
        self.own.stage == Stage::Serving && self.has_lease(now_ns)
    }

    /// Returns `None` outside an epoch, although a peer's latest announcement may still report a stall.
    pub fn find_stalled_rank(&self) -> Option<usize> {
        self.own.epoch.as_ref()?;
        (0..self.rank_count).find(|&rank| self.get_announcement(rank).is_some_and(|node| node.is_stalled))
    }

    /// Returns false if the process `incarnation` of that peer must be refused, because another process holds one of
    /// the peer's channels. A process that is dead or frozen loses its channels within `SILENCE_TIMEOUT_NS`.
    pub fn is_acceptable(&self, id: ChannelId, incarnation: u64) -> bool {
        let peer_ids = [ChannelId::for_control(id.peer_rank), ChannelId::for_cable(id.peer_rank)];
        let mut peer_channels = peer_ids.into_iter().filter_map(|id| self.get_channel(id));
        self.channels.contains_key(&id) && peer_channels.all(|channel| channel.peer_incarnation == incarnation)
    }

    /// Adds a connection in place of any earlier one. Returns false, with no effect, unless `is_acceptable`.
    pub fn handle_connected(&mut self, id: ChannelId, peer_incarnation: u64, now_ns: u64) -> bool {
        if !self.is_acceptable(id, peer_incarnation) {
            return false;
        }
        if self.get_channel(id).is_some() {
            self.leave_epoch(EndCause::Closed(id), now_ns);
        }
        let channel = Channel {
            peer_incarnation,
            received_ns: now_ns,
            peer_sent_ns: None,
            echoed_ns: now_ns,
            round_trip_ns: None,
            announcement: None,
        };
        self.channels.insert(id, Some(channel));
        self.advance(now_ns, |other_id| other_id == id);
        true
    }

    pub fn handle_closed(&mut self, id: ChannelId, now_ns: u64) {
        self.close_channel(id, EndCause::Closed(id), now_ns);
        self.advance(now_ns, |_| false);
    }

    pub fn handle_heartbeat(&mut self, id: ChannelId, heartbeat: Heartbeat, now_ns: u64) {
        // A process that wakes must not renew its lease with heartbeats that were queued while it was frozen.
        self.close_expired_channels(now_ns);
        let mut needs_first_echo = false;
        if let Some(Some(channel)) = self.channels.get_mut(&id) {
            needs_first_echo = channel.peer_sent_ns.is_none();
            (channel.received_ns, channel.peer_sent_ns) = (now_ns, Some(heartbeat.sent_ns));
            if let Some(echo) = heartbeat.echo {
                channel.echoed_ns = echo.sent_ns.min(now_ns);
                channel.round_trip_ns = Some((now_ns - channel.echoed_ns).saturating_sub(echo.hold_ns));
            }
            if let Some(announcement) = heartbeat.announcement {
                channel.announcement = Some(announcement.clone());
                self.apply_announcement(id.peer_rank, announcement, now_ns);
            }
        }
        self.advance(now_ns, |other_id| needs_first_echo && other_id == id);
    }

    /// Must be called about every `HEARTBEAT_INTERVAL_NS`.
    pub fn handle_tick(&mut self, now_ns: u64) {
        self.last_tick_gap_ns = self.last_tick_ns.replace(now_ns).map_or(0, |tick_ns| now_ns - tick_ns);
        self.close_expired_channels(now_ns);
        self.advance(now_ns, |_| true);
    }

    pub fn handle_identity(&mut self, identity: u64, now_ns: u64) {
        self.own.identity = Some(identity);
        self.advance(now_ns, |_| false);
    }

    /// Reports that the rank has loaded, or that the work of the last epoch has returned.
    /// `stored_epoch_counter` is the highest counter on this node's disk.
    pub fn handle_prepared(&mut self, stored_epoch_counter: u64, now_ns: u64) {
        if matches!(self.own.stage, Stage::Loading | Stage::Stopping) {
            self.own.stage = Stage::Waiting;
            self.own.last_epoch_counter = self.own.last_epoch_counter.max(stored_epoch_counter);
        }
        self.advance(now_ns, |_| false);
    }

    /// Reports that the current epoch has connected its cables and merged the request store.
    pub fn handle_joined(&mut self, now_ns: u64) {
        if self.own.stage == Stage::Joining {
            self.own.stage = Stage::Serving;
        }
        self.advance(now_ns, |_| false);
    }

    pub fn handle_stall_state(&mut self, is_stalled: bool, now_ns: u64) {
        self.own.is_stalled = is_stalled;
        self.advance(now_ns, |_| false);
    }

    /// Ends the current epoch, if there is one.
    pub fn handle_failure(&mut self, cause: EndCause, now_ns: u64) {
        self.leave_epoch(cause, now_ns);
        self.advance(now_ns, |_| false);
    }

    fn get_channel(&self, id: ChannelId) -> Option<&Channel> {
        self.channels.get(&id)?.as_ref()
    }

    fn close_channel(&mut self, id: ChannelId, cause: EndCause, now_ns: u64) {
        if self.channels.get_mut(&id).and_then(Option::take).is_some() {
            self.actions.push(Action::Close(id));
            self.leave_epoch(cause, now_ns);
        }
    }

    fn close_expired_channels(&mut self, now_ns: u64) {
        let find_cause = |(&id, channel): (&ChannelId, &Option<Channel>)| match channel.as_ref()? {
            channel if now_ns.saturating_sub(channel.received_ns) >= SILENCE_TIMEOUT_NS => {
                Some((id, EndCause::Silent(id)))
            }
            channel if now_ns.saturating_sub(channel.echoed_ns) >= LEASE_DURATION_NS => {
                Some((id, EndCause::NotEchoed(id)))
            }
            _ => None,
        };
        for (id, cause) in self.channels.iter().filter_map(find_cause).collect::<Vec<_>>() {
            self.close_channel(id, cause, now_ns);
        }
    }

    fn leave_epoch(&mut self, mut cause: EndCause, now_ns: u64) {
        let gap_ns = self.last_tick_ns.map_or(0, |tick_ns| now_ns - tick_ns).max(self.last_tick_gap_ns);
        if gap_ns >= MIN_PAUSE_NS && cause != EndCause::Shutdown {
            cause = EndCause::Paused { duration_ms: gap_ns / 1_000_000 };
        }
        self.leave_epoch_with(EndReason { epoch_counter: self.own.last_epoch_counter, rank: self.rank, cause });
    }

    fn leave_epoch_with(&mut self, reason: EndReason) {
        if self.own.epoch.take().is_some() {
            self.own.nonce.attempt += 1;
            self.own.stage = Stage::Stopping;
            self.own.last_end = Some(reason.clone());
            self.actions.push(Action::EndEpoch(reason));
        }
    }

    fn apply_announcement(&mut self, peer_rank: usize, announcement: Announcement, now_ns: u64) {
        let peer_end = announcement.last_end.filter(|end| end.epoch_counter == self.own.last_epoch_counter);
        if self.own.epoch.as_ref().is_some_and(|epoch| self.is_obsolete(epoch)) {
            match peer_end {
                Some(reason) => self.leave_epoch_with(reason),
                None => self.leave_epoch(EndCause::PeerLeft { peer_rank }, now_ns),
            }
        } else if let (Some(own_end), Some(peer_end)) = (&mut self.own.last_end, peer_end) {
            // A data connection often fails only because a peer has left, so prefer that peer's observation.
            let is_failure = |end: &EndReason| matches!(end.cause, EndCause::Failed(_));
            if own_end.epoch_counter == peer_end.epoch_counter && is_failure(own_end) && !is_failure(&peer_end) {
                *own_end = peer_end;
            }
        }
        // Any member can deliver the proposal, so a node is in the epoch before it gets that member's first message.
        let Some(proposal) = announcement.epoch else { return };
        if self.own.epoch.is_some() || self.is_obsolete(&proposal) {
            return;
        }
        if self.own.stage == Stage::Ready && self.is_fully_connected() {
            self.join_epoch(proposal);
        } else {
            // The new nonce tells the members not to wait for this node.
            self.own.nonce.attempt += 1;
        }
    }

    /// Returns whether some member is known to have left `epoch`, or to be another process.
    fn is_obsolete(&self, epoch: &Epoch) -> bool {
        let is_superseded = |(rank, nonce): (usize, &Nonce)| {
            let latest = self.get_announcement(rank).map(|announcement| announcement.nonce);
            latest.is_some_and(|latest| latest.incarnation != nonce.incarnation || latest.attempt > nonce.attempt)
        };
        epoch.nonces.len() != self.rank_count || epoch.nonces.iter().enumerate().any(is_superseded)
    }

    fn is_fully_connected(&self) -> bool {
        let has_own_identity =
            |rank| self.get_announcement(rank).is_some_and(|peer| peer.identity == self.own.identity);
        self.own.identity.is_some()
            && self.list_channels().all(|id| self.get_round_trip_ns(id).is_some())
            && (0..self.rank_count).all(has_own_identity)
    }

    fn join_epoch(&mut self, epoch: Epoch) {
        self.own.stage = Stage::Joining;
        self.own.last_epoch_counter = epoch.counter;
        self.own.epoch = Some(epoch.clone());
        self.actions.push(Action::StartEpoch(epoch));
    }

    fn create_proposal(&self) -> Option<Epoch> {
        let is_ready = |node: &&Announcement| node.stage == Stage::Ready && node.leader_nonce == Some(self.own.nonce);
        let nodes: Vec<_> =
            (0..self.rank_count).map(|rank| self.get_announcement(rank).filter(is_ready)).collect::<Option<_>>()?;
        let counter = nodes.iter().map(|node| node.last_epoch_counter).max()? + 1;
        Some(Epoch { counter, nonces: nodes.iter().map(|node| node.nonce).collect() })
    }

    /// Updates the derived state. Sends a heartbeat where `is_due`, and on every control channel after a change.
    fn advance(&mut self, now_ns: u64, is_due: impl Fn(ChannelId) -> bool) {
        if matches!(self.own.stage, Stage::Waiting | Stage::Ready) {
            self.own.stage = if self.is_fully_connected() { Stage::Ready } else { Stage::Waiting };
        }
        self.own.leader_nonce = self.get_announcement(LEADER_RANK).map(|leader| leader.nonce);
        if self.rank == LEADER_RANK
            && let Some(proposal) = self.create_proposal()
        {
            self.join_epoch(proposal);
        }
        let has_changed = self.last_announced.as_ref() != Some(&self.own);
        if has_changed {
            self.last_announced = Some(self.own.clone());
        }
        for (&id, channel) in &self.channels {
            let is_control = id.kind == ChannelKind::Control;
            let Some(channel) = channel.as_ref().filter(|_| is_due(id) || (has_changed && is_control)) else {
                continue;
            };
            let echo = channel.peer_sent_ns.map(|sent_ns| Echo { sent_ns, hold_ns: now_ns - channel.received_ns });
            let heartbeat = Heartbeat { sent_ns: now_ns, echo, announcement: is_control.then(|| self.own.clone()) };
            self.actions.push(Action::Send(id, heartbeat));
        }
    }
}
