//! Which member leads an epoch. See journal/leader-handover.md.

use caldera_system::{NodeId, NodeSet};

use super::Formation;
use super::messages::{EndCause, EndReason};

impl Formation {
    /// Returns `None` outside an epoch.
    pub fn get_leader(&self) -> Option<NodeId> {
        self.own.epoch.as_ref().map(|epoch| epoch.leader)
    }

    /// Returns the first member that has never lost the role, or else the one that lost it longest ago.
    pub(super) fn choose_leader(&self, members: NodeSet) -> Option<NodeId> {
        members.iter().min_by_key(|&node| self.get_announcement(node).map(|node| node.demotion_epoch_counter))
    }

    /// Takes a peer's reason for the end of an epoch.
    pub(super) fn record_demotion(&mut self, reason: &EndReason) {
        if let EndCause::LeaderSilent { leader } | EndCause::LeaderStalling { leader } = reason.cause
            && leader == self.node
        {
            self.own.demotion_epoch_counter = self.own.demotion_epoch_counter.max(reason.epoch_counter);
        }
    }

    /// Returns whether the silence of `peer` ended the last epoch, and `peer` has not left that epoch since.
    pub(super) fn is_silent_leader(&self, peer: NodeId) -> bool {
        self.own.last_end.as_ref().is_some_and(|end| {
            let epoch = self.get_announcement(peer).and_then(|peer| peer.epoch.as_ref());
            end.cause == EndCause::LeaderSilent { leader: peer }
                && epoch.is_some_and(|epoch| epoch.counter == end.epoch_counter)
        })
    }
}
