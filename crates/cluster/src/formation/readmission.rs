//! Delays the return of a node that keeps failing, because each failure and each return interrupts all streams.

use caldera_system::{NodeId, NodeSet};

use super::{EndCause, Formation, Stage};

const FIRST_DELAY_NS: u64 = 2_000_000_000;
const MAX_DELAY_NS: u64 = 300_000_000_000;
/// A node that was a member for this long before its failure returns without a delay.
pub const STABLE_MEMBERSHIP_NS: u64 = 600_000_000_000;

pub fn compute_backoff_ns(first_delay_ns: u64, exponent: u32) -> u64 {
    (first_delay_ns << exponent.min(16)).min(MAX_DELAY_NS)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct FailureHistory {
    /// Exclusions since the node's last stable membership.
    exclusion_count: u32,
    admitted_ns: u64,
    /// Since when the node, while excluded, has been ready to return without interruption.
    ready_since_ns: Option<u64>,
}

/// Kept by the node's peers, since a restart would erase its own count.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Readmission {
    /// By node.
    histories: Vec<FailureHistory>,
    /// Of the latest epoch in which this node served, and of each that it has joined since.
    members: NodeSet,
}

impl Readmission {
    pub fn new(node_count: usize) -> Self {
        let histories = vec![FailureHistory::default(); node_count];
        Self { histories, members: NodeSet::from_count(node_count) }
    }

    pub fn record_serving_epoch(&mut self, members: NodeSet, now_ns: u64) {
        for node in self.members - members {
            let history = &mut self.histories[node];
            let was_stable = now_ns - history.admitted_ns >= STABLE_MEMBERSHIP_NS;
            history.exclusion_count = if was_stable { 1 } else { history.exclusion_count.saturating_add(1) };
        }
        self.record_admission(members, now_ns);
        self.members = members;
    }

    /// A node counts as admitted once its epoch starts, so that a failure while it joins delays its next return too.
    pub fn record_admission(&mut self, members: NodeSet, now_ns: u64) {
        (members - self.members).iter().for_each(|node| self.histories[node].admitted_ns = now_ns);
        self.members = self.members | members;
    }

    /// The planned absence of a member is no failure.
    pub fn record_handover(&mut self, node: NodeId) {
        if self.members.contains(node) {
            (self.members, self.histories[node].exclusion_count) = (self.members.without(node), 0);
        }
    }

    pub fn record_readiness(&mut self, ready_nodes: NodeSet, now_ns: u64) {
        for (node, history) in self.histories.iter_mut().enumerate() {
            history.ready_since_ns = ready_nodes.contains(node).then(|| history.ready_since_ns.unwrap_or(now_ns));
        }
    }

    /// Returns how much longer the excluded `node` must stay ready, or `None` if it is not ready.
    pub fn get_remaining_delay_ns(&self, node: NodeId, now_ns: u64) -> Option<u64> {
        let delay_ns = match self.histories[node].exclusion_count.checked_sub(2) {
            Some(exponent) => compute_backoff_ns(FIRST_DELAY_NS, exponent),
            None => 0,
        };
        Some(delay_ns.saturating_sub(now_ns - self.histories[node].ready_since_ns?))
    }
}

impl Formation {
    /// The leader of a healthy reduced epoch ends it only for a larger group that is ready to form.
    pub(super) fn update_readmission(&mut self, now_ns: u64) {
        let (members, counter) = (self.get_members(), self.own.last_epoch_counter);
        let has_copy =
            |node| self.get_announcement(node).is_some_and(|node| node.copied_epoch_counter == Some(counter));
        let is_ready = |&node: &NodeId| {
            self.get_announcement(node).and_then(|node| node.preferred_members).is_some_and(|next_members| {
                members.is_subset(next_members)
                    && (next_members - members).iter().all(has_copy)
                    && self.rules.check_members(next_members, &self.list_announcements()).is_ok()
            })
        };
        let ready_nodes: NodeSet = self.get_excluded_nodes().iter().filter(is_ready).collect();
        self.readmission.record_readiness(ready_nodes, now_ns);
        if self.own.stage == Stage::Serving
            && self.get_leader() == Some(self.node)
            && let Some(peer_rank) =
                ready_nodes.iter().find(|&node| self.get_readmission_delay_ns(node, now_ns) == Some(0))
        {
            let reason = self.create_end_reason(EndCause::Readmitting { peer_rank }, now_ns);
            self.leave_epoch(reason, now_ns);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_with_each_exclusion_until_the_node_is_stable() {
        let (mut readmission, all_nodes) = (Readmission::new(3), NodeSet::from_count(3));
        let mut exclude_node = |now_ns: u64| {
            readmission.record_serving_epoch(all_nodes.without(1), now_ns);
            readmission.record_readiness(NodeSet::EMPTY, now_ns);
            assert_eq!(readmission.get_remaining_delay_ns(1, now_ns), None);
            readmission.record_readiness(NodeSet::from_node(1), now_ns);
            let delay_ns = readmission.get_remaining_delay_ns(1, now_ns).unwrap();
            readmission.record_serving_epoch(all_nodes, now_ns);
            delay_ns / 1_000_000_000
        };
        assert_eq!([0; 11].map(&mut exclude_node), [0, 2, 4, 8, 16, 32, 64, 128, 256, 300, 300]);
        assert_eq!(exclude_node(STABLE_MEMBERSHIP_NS), 0);
    }
}
