//! What formation knows of a change of the configuration. See journal/online-reconfiguration.md.
//!
//! The leader of a merged epoch first saves the change as pending on every member, with the epoch's counter. Only then
//! may any node adopt it, which replaces that node's `Formation`. Every later epoch of the old configuration has a member
//! with the pending change. It does not serve, but repeats both writes with the change that has the highest counter.

use caldera_system::{NodeId, NodeSet};

use super::{EndCause, EndReason, Formation, HEARTBEAT_INTERVAL_NS};

/// The members adopt a change within milliseconds of each other. A group without the last would cost another epoch.
const ADOPTION_TIMEOUT_NS: u64 = 500_000_000;
/// During a switch, a cable is disabled if it has not connected this long after the control channel.
pub(super) const SWITCH_CABLE_TIMEOUT_NS: u64 = 400_000_000;
/// A member that has adopted the change may still wait for a cable, and notices its timeout at a tick.
const CONNECTION_TIMEOUT_NS: u64 = ADOPTION_TIMEOUT_NS + SWITCH_CABLE_TIMEOUT_NS + HEARTBEAT_INTERVAL_NS;

impl Formation {
    /// Takes the counter with which this node has saved a pending change, or is about to.
    pub fn handle_pending_change(&mut self, epoch_counter: Option<u64>, now_ns: u64) {
        self.own.pending_change_counter = epoch_counter;
        self.update_and_announce(now_ns, |_| false);
    }

    /// Takes `Announcement::served_epoch_counter` and `pending_change_counter` from the disk, before the first epoch.
    pub fn handle_saved_counters(&mut self, served_counter: u64, pending_counter: Option<u64>, now_ns: u64) {
        let own = &mut self.own;
        own.served_epoch_counter = own.served_epoch_counter.max(served_counter);
        // Later epochs must outrank both, also if every store has been restored from a backup.
        own.last_epoch_counter = own.last_epoch_counter.max(served_counter).max(pending_counter.unwrap_or(0));
        self.handle_pending_change(pending_counter, now_ns);
    }

    /// Sets `Announcement::is_added_machine`. Must precede the first `handle_prepared`.
    pub fn handle_added_machine(&mut self, now_ns: u64) {
        self.own.is_added_machine = true;
        self.update_and_announce(now_ns, |_| false);
    }

    /// Continues `previous`, which is this process's state machine for the previous configuration. `renumber_nodes`
    /// returns the new IDs of those nodes that remain.
    pub fn inherit_state(&mut self, previous: &Formation, renumber_nodes: impl Fn(NodeSet) -> NodeSet, now_ns: u64) {
        self.last_members = renumber_nodes(previous.last_members);
        self.last_disabled_peers = renumber_nodes(previous.last_disabled_peers);
        let own = &mut self.own;
        own.last_epoch_counter = previous.own.last_epoch_counter;
        own.has_unproven_merge = previous.own.has_unproven_merge;
        own.has_start_delay_ended = previous.own.has_start_delay_ended;
        (own.departure, own.is_withdrawn) = (previous.own.departure, previous.own.is_withdrawn);
        own.last_end =
            Some(EndReason { epoch_counter: own.last_epoch_counter, rank: self.node, cause: EndCause::Reconfigured });
        (self.is_superseded, self.store_loss_count) = (previous.is_superseded, previous.store_loss_count);
        self.last_end_ns = now_ns;
    }

    pub(super) fn has_awaited_nodes(&self, members: NodeSet, now_ns: u64) -> bool {
        let is_awaited = |node: NodeId| {
            let is_available = self.get_announcement(node).is_some_and(|node| node.is_available);
            now_ns < self.last_end_ns + if is_available { CONNECTION_TIMEOUT_NS } else { ADOPTION_TIMEOUT_NS }
        };
        !self.is_switching_configuration(now_ns) || !(self.last_members - members).iter().any(is_awaited)
    }

    /// Returns whether the nodes are adopting a change, and so refuse each other for a moment.
    pub fn is_switching_configuration(&self, now_ns: u64) -> bool {
        self.has_recent_planned_end(now_ns)
            && self.own.last_end.as_ref().is_some_and(|end| end.cause == EndCause::Reconfigured)
    }

    /// Returns whether this node has the first write of a change in the current epoch, which is therefore about to end.
    pub fn is_committing_change(&self) -> bool {
        self.own.epoch.as_ref().is_some_and(|epoch| self.own.pending_change_counter == Some(epoch.counter))
    }

    /// Returns `Epoch::has_pending_change` of the current epoch.
    pub fn has_pending_change(&self) -> bool {
        self.own.epoch.as_ref().is_some_and(|epoch| epoch.has_pending_change)
    }

    /// Returns the one of `members` whose pending change some node may have adopted. A group that has served after a
    /// change proves that its first write was incomplete.
    pub fn find_pending_change_holder(&self, members: NodeSet) -> Option<NodeId> {
        let announcements = || members.iter().filter_map(|node| Some((node, self.get_announcement(node)?)));
        let served_counter = announcements().map(|(_, member)| member.served_epoch_counter).max()?;
        let changes = announcements().filter_map(|(node, member)| Some((member.pending_change_counter?, node)));
        changes.max().filter(|&(counter, _)| counter >= served_counter).map(|(_, node)| node)
    }
}
