//! Group formation and failure detection, as a state machine without I/O or clocks.
//!
//! Each node announces its state and its preferred member list to every other node. When all nodes of a list are ready
//! and prefer it, the first of them proposes an epoch made of one nonce from each. A node that leaves an epoch, for any
//! cause, takes a new nonce, and a member that sees a new nonce leaves too. Times are readings of the local monotonic
//! clock, and are never compared between nodes.

mod absence;
mod cables;
mod channel;
mod departure;
mod leader_choice;
mod member_choice;
mod messages;
mod pause_return;
mod readmission;
mod reconfiguration;
mod replacement;
mod stall;
mod store_quorum;
mod supersession;

use std::collections::BTreeMap;
use std::ops::Range;

pub use absence::{PlannedGroup, Successors};
pub use cables::{Cable, CableFault};
pub use caldera_requests::StoreState;
use caldera_system::{NodeId, NodeSet};
pub use departure::Departure;
pub use member_choice::{GroupRules, Obstacle};
pub use messages::*;
pub use replacement::{KnownMachine, KnownMachines, MachineId};
pub use stall::{Activity, StallDetector};
pub use store_quorum::{START_DELAY_NS, StoreQuorum};

use self::cables::CableHistory;
use self::channel::PeerChannel;
use self::readmission::Readmission;
use self::supersession::KnownProcesses;

pub const HEARTBEAT_INTERVAL_NS: u64 = 200_000_000;
/// A channel that receives nothing for this long is closed.
pub const SILENCE_TIMEOUT_NS: u64 = 1_000_000_000;
/// Counted from when the latest echoed heartbeat was sent. An echo can be two intervals old without any fault.
pub const LEASE_DURATION_NS: u64 = SILENCE_TIMEOUT_NS + 2 * HEARTBEAT_INTERVAL_NS;

/// A tick or a heartbeat is overdue after this long.
const OVERDUE_NS: u64 = HEARTBEAT_INTERVAL_NS * 3 / 2;
/// A longer gap between two ticks can make a peer leave, since the latest heartbeat was already up to one interval old.
const MIN_BLAMED_PAUSE_NS: u64 = SILENCE_TIMEOUT_NS - OVERDUE_NS;
/// A node whose work has not returned this long after its epoch ended lets the others form a group without it.
const STOPPING_TIMEOUT_NS: u64 = 800_000_000;
/// Applies after a readmission, so that a member that is merely slow is not exchanged for the returning node.
const READMISSION_STOPPING_TIMEOUT_NS: u64 = 5_000_000_000;

/// After `EndCause::StoreTooSlow`, a node is unavailable for this long, so that a group forms without it.
const STORE_SUSPENSION_NS: u64 = 2_000_000_000;
/// If disabling a cable that lost data is no remedy, its ends count as disconnected for this long, so that a group forms
/// without one of them. `Readmission` then spaces the further attempts.
const CABLE_SUSPENSION_NS: u64 = 2_000_000_000;
/// Reduced groups avoid a link that ended an epoch for this long. An epoch reveals only one, and a node may have several.
const LINK_SUSPICION_NS: u64 = 120_000_000_000;

/// Work for the caller, to be done in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Send(ChannelId, Box<Heartbeat>),
    Close(ChannelId),
    /// The caller starts the epoch's work, and calls `handle_prepared` when that work has returned.
    StartEpoch(Epoch),
    /// The reason is in `Announcement::last_end`, where a more specific one may replace it shortly afterwards.
    EndEpoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct LinkFailure {
    time_ns: u64,
    epoch_counter: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Formation {
    node: NodeId,
    rules: GroupRules,
    /// Every channel that a full group needs. `None` is disconnected.
    channels: BTreeMap<ChannelId, Option<PeerChannel>>,
    own: Announcement,
    last_announced: Option<Announcement>,
    actions: Vec<Action>,
    store_loss_count: u64,
    /// When the rank had loaded.
    loaded_ns: Option<u64>,
    readmission: Readmission,
    /// By peer, when its `CABLE_SUSPENSION_NS` last began.
    cable_failures_ns: BTreeMap<NodeId, u64>,
    /// By peer.
    cable_histories: BTreeMap<NodeId, CableHistory>,
    /// By peer, when its cable last lost data, or a channel to it timed out during an epoch.
    link_failures: BTreeMap<NodeId, LinkFailure>,
    /// See `STORE_SUSPENSION_NS`.
    suspension_end_ns: u64,
    known_processes: KnownProcesses,
    known_machines: KnownMachines,
    /// A peer has served with a successor of this process, which has not served since.
    is_superseded: bool,
    /// The members of the epoch that ended last, and the time of its end.
    last_members: NodeSet,
    last_end_ns: u64,
    /// Until the next epoch: the peers to which the last one had disabled this node's cable.
    last_disabled_peers: NodeSet,
    /// The latest tick, or the end of a later pause.
    last_run_ns: Option<u64>,
    /// The latest time in which this process did not run.
    pause: Range<u64>,
    /// When this node, excluded after a pause, last heard from all members.
    relay_contact_ns: Option<u64>,
}

impl Formation {
    /// `incarnation` must be new.
    pub fn new(node: NodeId, rules: GroupRules, incarnation: u64) -> Self {
        let control_ids = rules.get_all_nodes().without(node).iter().map(ChannelId::for_control);
        let channel_ids = control_ids.chain(rules.get_neighbors(node).iter().map(ChannelId::for_cable));
        Self {
            node,
            channels: channel_ids.map(|id| (id, None)).collect(),
            own: Announcement { nonce: Nonce { incarnation, attempt: 0 }, ..Announcement::default() },
            last_announced: None,
            actions: Vec::new(),
            store_loss_count: 0,
            loaded_ns: None,
            readmission: Readmission::new(rules.get_all_nodes().len()),
            cable_failures_ns: BTreeMap::new(),
            cable_histories: BTreeMap::new(),
            link_failures: BTreeMap::new(),
            suspension_end_ns: 0,
            known_processes: KnownProcesses::new(rules.get_all_nodes().len()),
            known_machines: KnownMachines::new(),
            is_superseded: false,
            last_members: NodeSet::EMPTY,
            last_end_ns: 0,
            last_disabled_peers: NodeSet::EMPTY,
            last_run_ns: None,
            pause: 0..0,
            relay_contact_ns: None,
            rules,
        }
    }

    /// Must be called after each `handle_` method.
    pub fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub fn list_channels(&self) -> impl Iterator<Item = ChannelId> {
        self.channels.keys().copied()
    }

    /// Returns the latest state of `node`, or `None` without a control channel to it.
    pub fn get_announcement(&self, node: NodeId) -> Option<&Announcement> {
        if node == self.node {
            return Some(&self.own);
        }
        self.get_channel(ChannelId::for_control(node))?.announcement.as_ref()
    }

    pub fn get_own_announcement(&self) -> &Announcement {
        &self.own
    }

    /// Returns the empty set outside an epoch.
    pub fn get_members(&self) -> NodeSet {
        self.own.epoch.as_ref().map_or(NodeSet::EMPTY, |epoch| epoch.members)
    }

    /// Returns the nodes that the current epoch lacks.
    pub fn get_excluded_nodes(&self) -> NodeSet {
        self.own.epoch.as_ref().map_or(NodeSet::EMPTY, |epoch| self.rules.get_all_nodes() - epoch.members)
    }

    /// Returns `Epoch::may_lack_writes` of the current epoch.
    pub fn may_lack_writes(&self) -> bool {
        self.own.epoch.as_ref().is_some_and(|epoch| epoch.may_lack_writes)
    }

    /// Returns the epoch in which a peer serves while this node is in none.
    pub fn find_epoch_without_self(&self) -> Option<&Epoch> {
        let peers = self.list_announcements().into_iter().flatten().filter(|peer| peer.stage == Stage::Serving);
        let epochs = peers.filter_map(|peer| peer.epoch.as_ref()).filter(|epoch| !epoch.members.contains(self.node));
        epochs.max_by_key(|epoch| epoch.counter).filter(|_| self.own.epoch.is_none())
    }

    pub fn get_last_end_ns(&self) -> u64 {
        self.last_end_ns
    }

    /// Returns `None` unless the channel works in both directions.
    pub fn get_round_trip_ns(&self, id: ChannelId) -> Option<u64> {
        self.get_channel(id)?.round_trip_ns
    }

    /// Returns whether the connected nodes fail `StoreQuorum::check_node_change`, while this node is in no epoch.
    pub fn has_unproven_change(&self) -> bool {
        self.own.epoch.is_none() && self.check_node_change().is_err()
    }

    /// Applies `StoreQuorum::check_node_change` to the connected nodes.
    pub(crate) fn check_node_change(&self) -> Result<(), Obstacle> {
        self.rules.store_quorum.check_node_change(self.rules.get_all_nodes(), &self.list_announcements())
    }

    pub fn get_store_quorum(&self) -> StoreQuorum {
        self.rules.store_quorum
    }

    /// Returns how much longer the excluded `node` must stay ready until it returns, or `None` if it is not ready.
    pub fn get_readmission_delay_ns(&self, node: NodeId, now_ns: u64) -> Option<u64> {
        self.readmission.get_remaining_delay_ns(node, now_ns)
    }

    /// Returns whether this node is in an epoch without a stall, and has a recent echo on every channel to a member.
    /// It needs no tick, so it is false as soon as a frozen process wakes.
    pub fn has_lease(&self, now_ns: u64) -> bool {
        let pause = self.find_new_pause(now_ns).unwrap_or(self.pause.clone());
        let has_recent_echo =
            |channel: Option<&PeerChannel>| channel.is_some_and(|channel| channel.has_recent_echo(&pause, now_ns));
        self.own.epoch.is_some()
            && self.find_stalled_node().is_none()
            && self.list_member_channels().all(has_recent_echo)
    }

    pub fn is_serving(&self, now_ns: u64) -> bool {
        self.own.stage == Stage::Serving && self.has_lease(now_ns) && !self.has_pending_change()
    }

    /// Returns whether a member has missed a heartbeat. Its timeout then decides about the epoch.
    pub fn is_member_overdue(&self, now_ns: u64) -> bool {
        self.list_member_channels().flatten().any(|channel| now_ns.saturating_sub(channel.received_ns) > OVERDUE_NS)
    }

    /// Returns `None` outside an epoch, although a peer's latest announcement may still report a stall.
    pub fn find_stalled_node(&self) -> Option<NodeId> {
        self.get_members().iter().find(|&node| self.get_announcement(node).is_some_and(|node| node.is_stalled))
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
        if self.channels.insert(id, Some(PeerChannel::new(peer_incarnation, now_ns))).flatten().is_some() {
            self.record_channel_loss(id, EndCause::Closed(id), now_ns);
        }
        self.update_and_announce(now_ns, |other_id| other_id == id);
        true
    }

    pub fn handle_closed(&mut self, id: ChannelId, now_ns: u64) {
        self.close_channel(id, EndCause::Closed(id), now_ns);
        self.update_and_announce(now_ns, |_| false);
    }

    pub fn handle_heartbeat(&mut self, id: ChannelId, heartbeat: Heartbeat, now_ns: u64) {
        // A process that wakes from a long pause must not act on heartbeats that were queued meanwhile.
        self.close_expired_channels(now_ns);
        let mut needs_immediate_echo = false;
        if let Some(Some(channel)) = self.channels.get_mut(&id) {
            needs_immediate_echo = channel.record_heartbeat(&heartbeat, now_ns);
            if let Some(announcement) = heartbeat.announcement {
                self.apply_announcement(id.peer_rank, announcement, now_ns);
            }
        }
        self.update_and_announce(now_ns, |other_id| needs_immediate_echo && other_id == id);
    }

    /// Must be called about every `HEARTBEAT_INTERVAL_NS`.
    pub fn handle_tick(&mut self, now_ns: u64) {
        self.close_expired_channels(now_ns);
        self.last_run_ns = Some(now_ns);
        self.own.has_start_delay_ended |= self.loaded_ns.is_some_and(|loaded_ns| now_ns >= loaded_ns + START_DELAY_NS);
        self.update_and_announce(now_ns, |_| true);
    }

    /// Ends `START_DELAY_NS` early, for a caller whose clock stands still.
    pub fn handle_start_delay_end(&mut self, now_ns: u64) {
        self.own.has_start_delay_ended = true;
        self.update_and_announce(now_ns, |_| false);
    }

    pub fn handle_identity(&mut self, identity: u64, now_ns: u64) {
        self.own.identity = Some(identity);
        self.update_and_announce(now_ns, |_| false);
    }

    /// Reports the nodes whose part of each step this node is able to help compute.
    pub fn handle_coverage(&mut self, covered_absences: NodeSet, now_ns: u64) {
        self.own.covered_absences = covered_absences;
        self.update_and_announce(now_ns, |_| false);
    }

    pub fn handle_merged_epoch(&mut self, counter: u64, now_ns: u64) {
        self.own.merged_epoch_counter = counter;
        self.update_and_announce(now_ns, |_| false);
    }

    /// Must precede the first `handle_prepared`.
    pub fn handle_previous_store(&mut self, previous_store: Option<PreviousStore>, now_ns: u64) {
        self.own.previous_store = previous_store;
        self.update_and_announce(now_ns, |_| false);
    }

    /// Takes the fields of `Announcement` with these names. Must precede the first `handle_prepared`.
    pub fn handle_machine_history(&mut self, known_nodes: NodeSet, is_new_machine: bool, now_ns: u64) {
        (self.own.known_nodes, self.own.is_new_machine) = (known_nodes, is_new_machine);
        self.update_and_announce(now_ns, |_| false);
    }

    /// Reports that the rank has loaded, or that the work of the last epoch has returned.
    pub fn handle_prepared(&mut self, store: StoreState, now_ns: u64) {
        if matches!(self.own.stage, Stage::Loading | Stage::Stopping) {
            self.own.stage = Stage::Waiting;
            self.loaded_ns.get_or_insert(now_ns);
            self.own.last_epoch_counter = self.own.last_epoch_counter.max(store.epoch_counter);
            self.own.is_caught_up = store.is_caught_up && !self.is_superseded;
            if std::mem::replace(&mut self.store_loss_count, store.loss_count) != store.loss_count {
                (self.own.waiver, self.own.merged_epoch_counter) = (None, 0);
            }
        }
        self.update_and_announce(now_ns, |_| false);
    }

    /// Reports the epoch from which this excluded node has copied the saved requests, or `None` if the copy failed.
    pub fn handle_store_copy(&mut self, epoch_counter: Option<u64>, now_ns: u64) {
        self.own.copied_epoch_counter = epoch_counter;
        self.update_and_announce(now_ns, |_| false);
    }

    /// Reports that the current epoch has connected its cables and merged the request store.
    pub fn handle_joined(&mut self, now_ns: u64) {
        if self.own.stage == Stage::Joining {
            (self.own.stage, self.own.is_caught_up) = (Stage::Serving, true);
            (self.own.merged_epoch_counter, self.is_superseded) = (self.own.last_epoch_counter, false);
            (self.own.has_unproven_merge, self.own.previous_store) = (self.may_lack_writes(), None);
            if self.own.has_outdated_marker(self.own.last_epoch_counter) {
                self.own.machine_epoch_counter = self.own.last_epoch_counter;
            }
            (self.own.known_nodes, self.own.is_new_machine) = (self.rules.get_all_nodes(), false);
            if !self.has_pending_change() {
                self.own.served_epoch_counter = self.own.last_epoch_counter;
            }
            self.readmission.record_serving_epoch(self.get_members(), now_ns);
            self.own.waiver = self.own.waiver.filter(|_| !self.get_excluded_nodes().is_empty());
        }
        self.update_and_announce(now_ns, |_| false);
    }

    /// Takes the operator's permission for a reduced group. Returns false, with no effect, in a full group.
    pub fn handle_waiver(&mut self, waiver: Waiver, now_ns: u64) -> bool {
        let is_accepted = self.get_members() != self.rules.get_all_nodes();
        if is_accepted {
            self.own.waiver = Some(waiver);
            self.update_and_announce(now_ns, |_| false);
        }
        is_accepted
    }

    pub fn handle_stall_state(&mut self, is_stalled: bool, now_ns: u64) {
        self.own.is_stalled = is_stalled;
        self.update_and_announce(now_ns, |_| false);
    }

    /// Ends the current epoch, if there is one.
    pub fn handle_failure(&mut self, cause: EndCause, now_ns: u64) {
        let reason = self.create_end_reason(cause, now_ns);
        if let Some(peer_rank) = reason.cause.get_data_loss_peer() {
            if !self.record_data_loss(peer_rank, now_ns)
                && [self.node, peer_rank]
                    .iter()
                    .any(|&node| self.check_absence(node, Successors::AvailableNodes).is_ok())
            {
                self.cable_failures_ns.insert(peer_rank, now_ns);
            }
            self.link_failures.insert(peer_rank, LinkFailure { time_ns: now_ns, epoch_counter: reason.epoch_counter });
        }
        if reason.cause == EndCause::StoreTooSlow {
            self.suspension_end_ns = now_ns + STORE_SUSPENSION_NS;
        }
        self.leave_epoch(reason, now_ns);
        self.update_and_announce(now_ns, |_| false);
    }

    fn get_channel(&self, id: ChannelId) -> Option<&PeerChannel> {
        self.channels.get(&id)?.as_ref()
    }

    fn list_member_channels(&self) -> impl Iterator<Item = Option<&PeerChannel>> {
        self.channels.iter().filter(|&(&id, _)| self.is_channel_needed(id)).map(|(_, channel)| channel.as_ref())
    }

    fn is_channel_needed(&self, id: ChannelId) -> bool {
        self.own.epoch.as_ref().is_some_and(|epoch| epoch.needs_channel(self.node, id))
    }

    fn list_announcements(&self) -> Vec<Option<&Announcement>> {
        self.rules.get_all_nodes().iter().map(|node| self.get_announcement(node)).collect()
    }

    fn close_channel(&mut self, id: ChannelId, cause: EndCause, now_ns: u64) {
        if self.channels.get_mut(&id).and_then(Option::take).is_some() {
            self.actions.push(Action::Close(id));
            self.record_channel_loss(id, cause, now_ns);
        }
    }

    fn record_channel_loss(&mut self, id: ChannelId, cause: EndCause, now_ns: u64) {
        let reason = self.create_end_reason(cause, now_ns);
        self.own.copied_epoch_counter = self.own.copied_epoch_counter.filter(|_| id.kind != ChannelKind::Control);
        if self.is_channel_needed(id) {
            if matches!(reason.cause, EndCause::Silent(_) | EndCause::NotEchoed(_)) {
                self.link_failures
                    .insert(id.peer_rank, LinkFailure { time_ns: now_ns, epoch_counter: reason.epoch_counter });
            }
            self.leave_epoch(reason, now_ns);
        } else if self.last_members.contains(id.peer_rank) && now_ns - self.last_end_ns < SILENCE_TIMEOUT_NS {
            self.refine_end_reason(reason);
        }
    }

    fn find_new_pause(&self, now_ns: u64) -> Option<Range<u64>> {
        self.last_run_ns.filter(|last_run_ns| now_ns > last_run_ns + OVERDUE_NS).map(|last_run_ns| last_run_ns..now_ns)
    }

    fn detect_pause(&mut self, now_ns: u64) {
        if let Some(pause) = self.find_new_pause(now_ns) {
            (self.pause, self.last_run_ns) = (pause, Some(now_ns));
        }
    }

    fn close_expired_channels(&mut self, now_ns: u64) {
        self.detect_pause(now_ns);
        let find_cause = |(&id, channel): (&ChannelId, &Option<PeerChannel>)| {
            Some((id, channel.as_ref()?.find_expiry(id, &self.pause, now_ns)?))
        };
        for (id, cause) in self.channels.iter().filter_map(find_cause).collect::<Vec<_>>() {
            self.close_channel(id, cause, now_ns);
        }
    }

    fn create_end_reason(&mut self, mut cause: EndCause, now_ns: u64) -> EndReason {
        self.detect_pause(now_ns);
        let paused_ns = self.pause.end - self.pause.start;
        if paused_ns >= MIN_BLAMED_PAUSE_NS && now_ns - self.pause.end <= OVERDUE_NS && cause != EndCause::Shutdown {
            cause = EndCause::Paused { duration_ms: paused_ns / 1_000_000 };
        }
        EndReason { epoch_counter: self.own.last_epoch_counter, rank: self.node, cause }
    }

    fn leave_epoch(&mut self, reason: EndReason, now_ns: u64) {
        if let Some(epoch) = self.own.epoch.take() {
            self.own.nonce.attempt += 1;
            self.own.stage = Stage::Stopping;
            self.own.last_end = Some(reason);
            (self.last_members, self.last_end_ns) = (epoch.members, now_ns);
            self.last_disabled_peers =
                epoch.members.iter().filter(|&peer| epoch.is_cable_disabled(self.node, peer)).collect();
            self.actions.push(Action::EndEpoch);
        }
    }

    /// A data connection often fails only because a healthy peer has left, before the actual fault is observed.
    fn refine_end_reason(&mut self, reason: EndReason) {
        if let Some(known) = &mut self.own.last_end
            && known.epoch_counter == reason.epoch_counter
            && known.cause.get_specificity() < reason.cause.get_specificity()
        {
            *known = reason;
        }
    }

    fn apply_announcement(&mut self, peer: NodeId, announcement: Announcement, now_ns: u64) {
        if announcement.superseded_peers.contains(self.node) && self.own.is_caught_up {
            (self.own.is_caught_up, self.is_superseded) = (false, true);
        }
        if announcement.is_withdrawn {
            self.readmission.record_handover(peer);
        }
        if self.own.epoch.as_ref().is_some_and(|epoch| self.is_obsolete(epoch)) {
            let reason = self.create_end_reason(EndCause::PeerLeft { peer_rank: peer }, now_ns);
            self.leave_epoch(reason, now_ns);
        }
        if let Some(reason) = announcement.last_end.filter(|_| self.last_members.contains(peer)) {
            self.record_demotion(&reason);
            self.refine_end_reason(reason);
        }
        // Any member can deliver the proposal, so a node is in the epoch before it gets that member's first message.
        let Some(proposal) = announcement.epoch.filter(|epoch| epoch.members.contains(self.node)) else { return };
        if self.own.epoch.is_some() || self.is_obsolete(&proposal) {
            return;
        }
        // This node has preferred these members under this nonce. It may not now, because of an outdated announcement.
        if self.own.stage == Stage::Waiting
            && proposal.members.is_subset(self.find_connected_peers(now_ns).with(self.node))
            && self.has_channels(&proposal)
        {
            self.join_epoch(proposal, now_ns);
        } else {
            // The new nonce tells the members not to wait for this node.
            self.own.nonce.attempt += 1;
        }
    }

    /// Returns whether some member is known to have left `epoch`, to have joined another, or to be another process.
    fn is_obsolete(&self, epoch: &Epoch) -> bool {
        let is_superseded = |(node, nonce): (NodeId, &Nonce)| {
            self.get_announcement(node).is_some_and(|latest| {
                let is_elsewhere = latest.nonce == *nonce && latest.epoch.as_ref().is_some_and(|other| other != epoch);
                latest.nonce.incarnation != nonce.incarnation || latest.nonce.attempt > nonce.attempt || is_elsewhere
            })
        };
        epoch.members.iter().zip(&epoch.nonces).any(is_superseded)
    }

    fn is_peer_superseded(&self, peer: NodeId) -> bool {
        self.rules.holds_stores
            && self
                .get_announcement(peer)
                .is_some_and(|announcement| self.known_processes.is_superseded(peer, announcement))
    }

    fn find_connected_peers(&self, now_ns: u64) -> NodeSet {
        let is_connected = |&peer: &NodeId| {
            self.get_announcement(peer)
                .is_some_and(|peer| peer.identity.is_some() && peer.identity == self.own.identity)
                && self.get_round_trip_ns(ChannelId::for_control(peer)).is_some()
                && !self.is_cable_connecting(peer)
                && !self.is_silent_leader(peer)
                && self.cable_failures_ns.get(&peer).is_none_or(|time_ns| now_ns >= time_ns + CABLE_SUSPENSION_NS)
                && !self.is_peer_superseded(peer)
        };
        self.rules.get_all_nodes().without(self.node).iter().filter(is_connected).collect()
    }

    fn join_epoch(&mut self, epoch: Epoch, now_ns: u64) {
        self.readmission.record_admission(epoch.members, now_ns);
        self.known_processes.record_joined_epoch(&epoch);
        self.record_machines(&epoch);
        self.own.has_unproven_merge |= epoch.may_lack_writes;
        self.own.stage = Stage::Joining;
        self.own.last_epoch_counter = epoch.counter;
        self.own.epoch = Some(epoch.clone());
        (self.own.preferred_members, self.own.leader_nonce) = (None, None);
        self.actions.push(Action::StartEpoch(epoch));
    }

    fn create_proposal(&self) -> Option<Epoch> {
        let members = self.own.preferred_members.filter(|members| members.first() == Some(self.node))?;
        let is_ready =
            |node: &&Announcement| node.preferred_members == Some(members) && node.leader_nonce == Some(self.own.nonce);
        let nodes: Vec<_> =
            members.iter().map(|node| self.get_announcement(node).filter(is_ready)).collect::<Option<_>>()?;
        let counter = nodes.iter().map(|node| node.last_epoch_counter).max()? + 1;
        let may_lack_writes = self.rules.store_quorum.may_lack_writes(members, &self.list_announcements());
        let has_pending_change = self.find_pending_change_holder(members).is_some();
        let disabled_cables = self.rules.select_disabled_cables(members, &self.list_announcements())?;
        let (leader, nonces) = (self.choose_leader(members)?, nodes.iter().map(|node| node.nonce).collect());
        Some(Epoch { counter, members, leader, disabled_cables, nonces, may_lack_writes, has_pending_change })
    }

    fn update_own_announcement(&mut self, now_ns: u64) {
        self.update_cable_faults(now_ns);
        self.own.connected_peers = self.find_connected_peers(now_ns);
        self.link_failures.retain(|_, failure| now_ns < failure.time_ns + LINK_SUSPICION_NS);
        self.own.suspected_peers =
            self.link_failures.iter().map(|(&peer, failure)| (peer, failure.epoch_counter)).collect();
        self.own.superseded_peers =
            self.rules.get_all_nodes().iter().filter(|&peer| self.is_peer_superseded(peer)).collect();
        (self.own.replaced_peers, self.own.new_peers) = (self.find_replaced_peers(), self.find_new_peers());
        self.update_relay_contact();
        self.update_routes(now_ns);
        self.update_readmission(now_ns);
        self.own.is_available = match self.own.stage {
            Stage::Loading => false,
            _ if now_ns < self.suspension_end_ns || self.own.is_withdrawn => false,
            Stage::Stopping => match self.own.last_end.as_ref().map(|end| &end.cause) {
                Some(cause) if cause.is_planned() => now_ns - self.last_end_ns < READMISSION_STOPPING_TIMEOUT_NS,
                _ => now_ns - self.last_end_ns < STOPPING_TIMEOUT_NS,
            },
            Stage::Waiting | Stage::Joining | Stage::Serving => self.own.identity.is_some(),
        };
        if self.own.stage == Stage::Waiting {
            self.own.preferred_members = self
                .rules
                .choose_members(self.node, &self.list_announcements())
                .filter(|&members| self.has_awaited_nodes(members, now_ns));
            let leader = self.own.preferred_members.and_then(NodeSet::first);
            self.own.leader_nonce = leader.and_then(|leader| self.get_announcement(leader)).map(|leader| leader.nonce);
        }
        if let Some(proposal) = self.create_proposal() {
            self.join_epoch(proposal, now_ns);
        }
    }

    /// Updates the derived state. Sends a heartbeat where `is_due`, and on every control channel after a change.
    fn update_and_announce(&mut self, now_ns: u64, is_due: impl Fn(ChannelId) -> bool) {
        self.update_own_announcement(now_ns);
        let has_changed = self.last_announced.as_ref() != Some(&self.own);
        if has_changed {
            self.last_announced = Some(self.own.clone());
        }
        for (&id, channel) in &mut self.channels {
            let is_control = id.kind == ChannelKind::Control;
            let Some(channel) = channel.as_mut().filter(|_| is_due(id) || (has_changed && is_control)) else {
                continue;
            };
            let announcement = is_control.then(|| self.own.clone());
            let heartbeat = Heartbeat { sent_ns: now_ns, echo: channel.create_echo(now_ns), announcement };
            self.actions.push(Action::Send(id, Box::new(heartbeat)));
        }
    }
}
