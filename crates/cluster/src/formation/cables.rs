//! Which cables an epoch uses. Each end announces a cable's fault, and the epoch disables every faulty cable that the
//! members do not need in order to stay connected. See journal/disabled-cables.md.

use caldera_system::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use super::messages::{Announcement, ChannelId, ChannelKind, EndCause, Epoch};
use super::readmission::{STABLE_MEMBERSHIP_NS, compute_backoff_ns};
use super::reconfiguration::SWITCH_CABLE_TIMEOUT_NS;
use super::{Formation, GroupRules, LINK_SUSPICION_NS, OVERDUE_NS, SILENCE_TIMEOUT_NS, Stage};

/// A cable returns after it has been free of faults for this long. Each further failure doubles the time.
const FIRST_DELAY_NS: u64 = 1_000_000_000;
/// Data loss between intact heartbeats counts as this many further failures, because nothing shows that it has ended.
const DATA_LOSS_PENALTY_COUNT: u32 = 2;

/// The two ends, in ascending order.
pub type Cable = (NodeId, NodeId);

/// An epoch that needs faulty cables takes them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CableFault {
    /// Its fault has ended, but not its backoff delay.
    Recovering,
    Slow,
    /// It repeatedly loses packets, or delivers nothing for less than a timeout.
    Lossy,
    /// No epoch can use it.
    Down,
}

impl CableFault {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Recovering => "recovering",
            Self::Slow => "slow",
            Self::Lossy => "lossy",
            Self::Down => "down",
        }
    }
}

/// What one end knows about a cable, since the control channel to the other end connected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct CableHistory {
    /// Until this time, a formation waits for the cable to connect.
    connect_deadline_ns: u64,
    measured_fault: Option<CableFault>,
    /// `Some` from a failure until the end of its backoff delay: the latest time with a fault.
    faulty_ns: Option<u64>,
    /// Failures since the cable was last stable.
    failure_count: u32,
    admitted_ns: u64,
    /// When the cable last lost data while its heartbeats arrived.
    data_loss_ns: Option<u64>,
}

impl CableHistory {
    fn record_fault(&mut self, now_ns: u64) {
        if self.faulty_ns.replace(now_ns).is_none() {
            let was_stable = now_ns - self.admitted_ns >= STABLE_MEMBERSHIP_NS;
            self.failure_count = if was_stable { 1 } else { self.failure_count.saturating_add(1) };
        }
    }

    /// A cable that `is_serving` was needed despite its backoff delay, and is not disabled for the rest of it.
    fn update_fault(&mut self, is_connected: bool, is_serving: bool, now_ns: u64) -> Option<CableFault> {
        let measured_fault = self.measured_fault.filter(|&fault| !is_serving || fault != CableFault::Recovering);
        if let Some(fault) = if is_connected { measured_fault } else { Some(CableFault::Down) } {
            if is_connected || self.faulty_ns.is_some() || now_ns >= self.connect_deadline_ns {
                self.record_fault(now_ns);
            }
            return Some(fault);
        }
        if now_ns - self.faulty_ns? < compute_backoff_ns(FIRST_DELAY_NS, self.failure_count - 1) && !is_serving {
            return Some(CableFault::Recovering);
        }
        (self.faulty_ns, self.admitted_ns) = (None, now_ns);
        None
    }
}

impl Epoch {
    pub fn is_cable_disabled(&self, node: NodeId, peer: NodeId) -> bool {
        self.disabled_cables.contains(&(node.min(peer), node.max(peer)))
    }

    /// Returns whether the epoch depends on the channel `id` of its member `node`.
    pub fn needs_channel(&self, node: NodeId, id: ChannelId) -> bool {
        self.members.contains(id.peer_rank)
            && (id.kind == ChannelKind::Control || !self.is_cable_disabled(node, id.peer_rank))
    }
}

/// Returns each faulty cable between `members`, in ascending order, with the worse fault of its two ends.
fn list_cable_faults(members: NodeSet, announcements: &[Option<&Announcement>]) -> Vec<(Cable, CableFault)> {
    let mut faults = Vec::new();
    for node in members {
        let own_faults = announcements[node].iter().flat_map(|announcement| &announcement.cable_faults);
        let own_faults = own_faults.filter(|(peer, _)| members.contains(*peer));
        faults.extend(own_faults.map(|&(peer, fault)| ((node.min(peer), node.max(peer)), fault)));
    }
    faults.sort_unstable_by_key(|&(cable, fault)| (cable, std::cmp::Reverse(fault)));
    faults.dedup_by_key(|(cable, _)| *cable);
    faults
}

impl GroupRules {
    /// Returns the members that `start` reaches through cables between members, except `disabled_cables`.
    pub(super) fn find_component(&self, start: NodeSet, members: NodeSet, disabled_cables: &[Cable]) -> NodeSet {
        let mut neighbors: Vec<_> =
            self.get_all_nodes().iter().map(|node| self.get_neighbors(node) & members).collect();
        for &(low, high) in disabled_cables {
            neighbors[low].remove(high);
            neighbors[high].remove(low);
        }
        let (mut reached, mut frontier) = (start, start);
        while !frontier.is_empty() {
            frontier = frontier.iter().fold(NodeSet::EMPTY, |nodes, node| nodes | neighbors[node]) - reached;
            reached = reached | frontier;
        }
        reached
    }

    fn has_detour(&self, (low, high): Cable, members: NodeSet, disabled_cables: &[Cable]) -> bool {
        self.find_component(NodeSet::from_node(low), members, disabled_cables).contains(high)
    }

    /// Returns `Epoch::disabled_cables`, or `None` if `members` need a cable that is down. Where better cables leave
    /// several components, all cables with the mildest fault between those stay, since a single one would be a bottleneck.
    pub(super) fn select_disabled_cables(
        &self,
        members: NodeSet,
        announcements: &[Option<&Announcement>],
    ) -> Option<Vec<Cable>> {
        let mut faults = list_cable_faults(members, announcements);
        loop {
            let cables: Vec<_> = faults.iter().map(|&(cable, _)| cable).collect();
            let is_needed = |cable: Cable| !self.has_detour(cable, members, &cables);
            match faults.iter().filter(|&&(cable, _)| is_needed(cable)).map(|&(_, fault)| fault).min() {
                None => return Some(cables),
                Some(CableFault::Down) => return None,
                Some(mildest_fault) => faults.retain(|&(cable, fault)| fault != mildest_fault || !is_needed(cable)),
            }
        }
    }
}

impl Formation {
    /// Takes the faults that this node has measured on its connected cables, by peer.
    pub fn handle_cable_faults(&mut self, faults: &[(NodeId, CableFault)], now_ns: u64) {
        for (peer, history) in &mut self.cable_histories {
            history.measured_fault = faults.iter().find(|(other, _)| other == peer).map(|&(_, fault)| fault);
        }
        self.update_and_announce(now_ns, |_| false);
    }

    /// Returns each cable for which a known node announces a fault.
    pub fn list_cable_faults(&self) -> Vec<(Cable, CableFault)> {
        list_cable_faults(self.rules.get_all_nodes(), &self.list_announcements())
    }

    /// Returns whether the cable to `peer` is disabled, or its backoff delay has not ended.
    pub fn has_cable_failed(&self, peer: NodeId) -> bool {
        self.cable_histories.get(&peer).is_some_and(|history| history.faulty_ns.is_some())
            || self.own.epoch.as_ref().is_some_and(|epoch| epoch.is_cable_disabled(self.node, peer))
    }

    /// Returns how much later `peer` sent the latest heartbeat of the control channel than that of the cable.
    pub fn get_cable_lag_ns(&self, peer: NodeId) -> u64 {
        let get_sent_ns = |id| self.get_channel(id)?.peer_sent_ns;
        let times_ns = get_sent_ns(ChannelId::for_control(peer)).zip(get_sent_ns(ChannelId::for_cable(peer)));
        times_ns.map_or(0, |(control_ns, cable_ns)| control_ns.saturating_sub(cable_ns))
    }

    fn is_cable_connected(&self, peer: NodeId) -> bool {
        self.get_round_trip_ns(ChannelId::for_cable(peer)).is_some()
    }

    /// Returns whether the cable to `peer` has neither connected nor failed.
    pub(super) fn is_cable_connecting(&self, peer: NodeId) -> bool {
        !self.is_cable_connected(peer) && self.cable_histories.get(&peer).is_some_and(|cable| cable.faulty_ns.is_none())
    }

    /// Returns whether this node has every channel that `epoch` needs.
    pub(super) fn has_channels(&self, epoch: &Epoch) -> bool {
        self.list_channels().all(|id| !epoch.needs_channel(self.node, id) || self.get_round_trip_ns(id).is_some())
    }

    /// Records that the cable to `peer` lost data, and returns whether disabling it is a remedy. It is none if either
    /// end has lost data on another cable too, because each further cable of a faulty node would cost a timeout.
    pub(super) fn record_data_loss(&mut self, peer: NodeId, now_ns: u64) -> bool {
        let is_cut = self.get_cable_lag_ns(peer) > OVERDUE_NS;
        let Some(history) = self.cable_histories.get_mut(&peer) else { return false };
        history.record_fault(now_ns);
        if !is_cut {
            history.data_loss_ns = Some(now_ns);
            history.failure_count = history.failure_count.saturating_add(DATA_LOSS_PENALTY_COUNT);
        }
        let (ends, cable) = (NodeSet::from_iter([self.node, peer]), (self.node.min(peer), self.node.max(peer)));
        let has_other_loss = self.rules.get_all_nodes().iter().any(|node| {
            let mut peers = self.get_announcement(node).into_iter().flat_map(|node| node.data_loss_peers);
            peers.any(|other| ends.contains(node) != ends.contains(other))
        });
        (is_cut || !has_other_loss)
            && self.own.epoch.as_ref().is_some_and(|Epoch { members, disabled_cables, .. }| {
                !disabled_cables.contains(&cable)
                    && self.rules.has_detour(cable, *members, &[disabled_cables, &[cable][..]].concat())
            })
    }

    pub(super) fn update_cable_faults(&mut self, now_ns: u64) {
        self.own.cable_faults.clear();
        self.own.data_loss_peers = NodeSet::EMPTY;
        if self.own.epoch.is_some() {
            self.last_disabled_peers = NodeSet::EMPTY;
        }
        let is_switching = self.is_switching_configuration(now_ns);
        let connect_deadline_ns = now_ns + if is_switching { SWITCH_CABLE_TIMEOUT_NS } else { SILENCE_TIMEOUT_NS };
        for peer in self.rules.get_neighbors(self.node) {
            let control = self.get_channel(ChannelId::for_control(peer));
            let is_overdue = control.map(|channel| now_ns.saturating_sub(channel.received_ns) > OVERDUE_NS);
            let is_connected = self.is_cable_connected(peer);
            let is_serving = self.own.stage == Stage::Serving && self.is_channel_needed(ChannelId::for_cable(peer));
            let history = self.cable_histories.entry(peer).or_default();
            // A cable that fails together with the control channel shows a fault of a node.
            match is_overdue {
                None => *history = CableHistory { connect_deadline_ns, ..CableHistory::default() },
                Some(true) if is_connected => history.connect_deadline_ns = connect_deadline_ns,
                Some(_) if self.pause.end == now_ns => history.connect_deadline_ns = connect_deadline_ns,
                Some(_) => history.connect_deadline_ns = history.connect_deadline_ns.min(connect_deadline_ns),
            }
            // A new configuration does not wait for a cable that the previous one had disabled.
            if is_switching && self.last_disabled_peers.contains(peer) {
                history.connect_deadline_ns = now_ns;
            }
            self.own
                .cable_faults
                .extend(history.update_fault(is_connected, is_serving, now_ns).map(|fault| (peer, fault)));
            if history.data_loss_ns.is_some_and(|time_ns| now_ns < time_ns + LINK_SUSPICION_NS) {
                self.own.data_loss_peers.insert(peer);
            }
        }
    }

    fn is_member_serving(&self, node: NodeId, epoch: &Epoch) -> bool {
        self.get_announcement(node)
            .is_some_and(|member| member.stage == Stage::Serving && member.epoch.as_ref() == Some(epoch))
    }

    /// The leader ends a healthy epoch if the next one would use other cables. Until a member serves, it announces the
    /// cables that the epoch needs as recovering, and an exchange of those would repeat in every epoch.
    pub(super) fn update_routes(&mut self, now_ns: u64) {
        if let Some(epoch) = self.own.epoch.as_ref().filter(|epoch| epoch.leader == self.node)
            && epoch.members.iter().all(|node| self.is_member_serving(node, epoch))
            && let Some(cables) = self.rules.select_disabled_cables(epoch.members, &self.list_announcements())
            && cables != epoch.disabled_cables
        {
            let reason = self.create_end_reason(EndCause::Rerouting { disabled_cables: cables }, now_ns);
            self.leave_epoch(reason, now_ns);
        }
    }
}
