//! Whether the others can do without some nodes. Every answer comes from `GroupRules::check_members`, which also forms
//! the epochs.

use caldera_system::{NodeId, NodeSet};

use super::{Announcement, Formation, GroupRules, Obstacle, Waiver};

/// The nodes from which the next group may be formed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Successors {
    /// Those of the current epoch, so that the group waits for no readmission.
    Members,
    AvailableNodes,
}

/// The expected state of the nodes after a change of the configuration.
pub struct PlannedGroup {
    pub members: NodeSet,
    /// The members whose stores are caught up.
    pub current_nodes: NodeSet,
    /// The members that have standby copies.
    pub covering_nodes: NodeSet,
    /// Whether the members keep the operator's permission to serve without the other nodes.
    pub has_waiver: bool,
}

impl Formation {
    /// Returns why `successors` cannot form an epoch without `node`.
    pub fn check_absence(&self, node: NodeId, successors: Successors) -> Result<(), Obstacle> {
        let absent_nodes = self.get_excluded_nodes().with(node);
        if successors == Successors::Members {
            return self.check_group_without_nodes(absent_nodes);
        }
        let is_unavailable = |&node: &NodeId| self.get_announcement(node).is_none_or(|node| !node.is_available);
        let absent_nodes = absent_nodes | self.rules.get_all_nodes().iter().filter(is_unavailable).collect();
        match self.check_group_without_nodes(NodeSet::from_node(node)) {
            Err(_) if (2..=self.rules.store_quorum.max_missing_count).contains(&absent_nodes.len()) => {
                self.check_group_without_nodes(absent_nodes)
            }
            result => result,
        }
    }

    pub fn check_group_without_nodes(&self, absent_nodes: NodeSet) -> Result<(), Obstacle> {
        self.rules.check_members(self.rules.get_all_nodes() - absent_nodes, &self.list_announcements())
    }
}

impl GroupRules {
    /// Returns why `group` would form no epoch, once its members have loaded and connected.
    pub fn check_planned_group(&self, group: &PlannedGroup) -> Result<(), Obstacle> {
        let absent_nodes = self.get_all_nodes() - group.members;
        let create_announcement = |node: NodeId| Announcement {
            is_available: true,
            connected_peers: group.members.without(node),
            covered_absences: if group.covering_nodes.contains(node) { absent_nodes } else { NodeSet::EMPTY },
            is_caught_up: group.current_nodes.contains(node),
            waiver: group.has_waiver.then_some(Waiver { absent_nodes, id: 0, accepts_stale_stores: false }),
            ..Announcement::default()
        };
        let announcements = Vec::from_iter(self.get_all_nodes().iter().map(create_announcement));
        self.check_members(group.members, &Vec::from_iter(announcements.iter().map(Some)))
    }
}
