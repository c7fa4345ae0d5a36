//! Which member lists may form an epoch, and which of them a node prefers.
//!
//! A list is judged only by the announcements of its own members, which each of them receives. So all members of the
//! best valid list prefer it, whatever else they can reach.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use caldera_system::{NodeId, NodeSet};

use super::messages::{Announcement, PreviousStore};
use super::store_quorum::StoreQuorum;

/// What the cluster file says about groups. Equal on all nodes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GroupRules {
    /// By node, the nodes to which it has a cable.
    neighbors: Vec<NodeSet>,
    pub store_quorum: StoreQuorum,
    /// False for one of several groups. It holds only what can be recomputed, so every process is caught up.
    pub holds_stores: bool,
}

/// Why a member list cannot form an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The node is not connected to the observer, is loading, or cannot leave its last epoch.
    Unavailable(NodeId),
    /// The control connection between the two does not work, their cable is still connecting, or their identities differ.
    Disconnected(NodeId, NodeId),
    NoMajority,
    /// More than `StoreQuorum::get_max_absent_count` nodes are absent.
    TooManyAbsent,
    /// The members' working cables do not form a connected graph.
    NoCablePath,
    /// The node has not loaded the standby copies of the absent nodes' weights.
    NotCovering(NodeId),
    /// `max_missing_nodes` is 0, and the members do not hold one waiver.
    NotPermitted,
    /// Too few members are caught up or have merged stores, and the members do not hold one waiver.
    NotCaughtUp,
    /// The group forms after `START_DELAY_NS`.
    StartDelay,
    /// The members' stores are evidently not those with which they last served, and no waiver accepts that.
    StaleStores,
    /// The members have too few stores of the previous nodes, and no waiver accepts that.
    UnprovenChange(PreviousStore),
    /// These members have the bundles of machines that could still form a group by themselves, and no waiver accepts that.
    NewMachines(NodeSet),
    /// These members have successors, the other members are too few for a group, and no waiver accepts that.
    ReplacedMachines(NodeSet),
    /// Every store is empty and on an added machine, so this is no first start, and no waiver accepts that.
    OnlyAddedMachines,
}

impl GroupRules {
    pub fn new(node_count: usize, cables: &[(NodeId, NodeId)], max_missing_count: usize) -> Self {
        let mut neighbors = vec![NodeSet::EMPTY; node_count];
        for &(a, b) in cables {
            neighbors[a].insert(b);
            neighbors[b].insert(a);
        }
        Self {
            neighbors,
            store_quorum: StoreQuorum { nodes: NodeSet::from_count(node_count), max_missing_count },
            holds_stores: true,
        }
    }

    pub fn get_all_nodes(&self) -> NodeSet {
        NodeSet::from_count(self.neighbors.len())
    }

    pub fn get_neighbors(&self, node: NodeId) -> NodeSet {
        self.neighbors[node]
    }

    /// Returns the members that the first member reaches through cables between members.
    pub fn find_reachable_nodes(&self, members: NodeSet) -> NodeSet {
        self.find_component(members.first().into_iter().collect(), members, &[])
    }

    /// `announcements` is by node.
    pub fn check_members(&self, members: NodeSet, announcements: &[Option<&Announcement>]) -> Result<(), Obstacle> {
        let get_available = |node: NodeId| {
            let announcement = announcements[node].filter(|announcement| announcement.is_available);
            announcement.map(|announcement| (node, announcement)).ok_or(Obstacle::Unavailable(node))
        };
        let nodes: Vec<_> = members.iter().map(get_available).collect::<Result<_, _>>()?;
        for &(node, announcement) in &nodes {
            if let Some(peer) = (members.without(node) - announcement.connected_peers).first() {
                return Err(Obstacle::Disconnected(node, peer));
            }
        }
        if self.select_disabled_cables(members, announcements).is_none() {
            return Err(Obstacle::NoCablePath);
        }
        let absent_nodes = self.get_all_nodes() - members;
        if absent_nodes.is_empty() {
            return self.store_quorum.check_members(members, announcements);
        }
        self.store_quorum.check_member_count(members)?;
        // The store of several groups has no cables.
        if self.neighbors.iter().any(|peers| !peers.is_empty()) && self.find_reachable_nodes(members) != members {
            return Err(Obstacle::NoCablePath);
        }
        if let Some(&(node, _)) = nodes.iter().find(|(_, node)| !absent_nodes.is_subset(node.covered_absences)) {
            return Err(Obstacle::NotCovering(node));
        }
        self.store_quorum.check_members(members, announcements)
    }

    /// Returns the largest valid list that contains `node`. Among equal sizes, it avoids the links that failed most
    /// recently, since older ones may have healed. It then takes the most members that are caught up, and then omits the highest ID.
    pub fn choose_members(&self, node: NodeId, announcements: &[Option<&Announcement>]) -> Option<NodeSet> {
        let all_nodes = self.get_all_nodes();
        if self.check_members(all_nodes, announcements).is_ok() {
            return Some(all_nodes);
        }
        let own = announcements[node]?;
        let waived_count = own.waiver.map_or(0, |waiver| waiver.absent_nodes.len());
        let min_member_count = all_nodes.len().saturating_sub(self.store_quorum.max_missing_count.max(waived_count));
        let candidates = own.connected_peers.with(node);
        let mut lists = BTreeSet::from([candidates]);
        for _ in min_member_count..=candidates.len() {
            let valid_lists = lists.iter().rev().filter(|&&members| self.check_members(members, announcements).is_ok());
            let best_list = valid_lists.max_by_key(|&&members| {
                (Reverse(list_link_failures(members, announcements)), count_caught_up(members, announcements))
            });
            if best_list.is_some() || lists.first()?.len() == min_member_count {
                return best_list.copied();
            }
            let omit_one_peer = |members: NodeSet| members.without(node).iter().map(move |peer| members.without(peer));
            lists = lists.into_iter().flat_map(omit_one_peer).collect();
        }
        None
    }
}

/// Returns the counter of the epoch that each suspected link between `members` ended last, in descending order.
fn list_link_failures(members: NodeSet, announcements: &[Option<&Announcement>]) -> Vec<u64> {
    let find_counter = |node: NodeId, peer: NodeId| {
        announcements[node]?.suspected_peers.iter().find_map(|&(suspect, counter)| (suspect == peer).then_some(counter))
    };
    let pairs =
        members.iter().flat_map(|high| (members & NodeSet::from_count(high)).iter().map(move |low| (low, high)));
    let mut counters: Vec<_> =
        pairs.filter_map(|(low, high)| find_counter(low, high).max(find_counter(high, low))).collect();
    counters.sort_unstable_by_key(|&counter| Reverse(counter));
    counters
}

fn count_caught_up(members: NodeSet, announcements: &[Option<&Announcement>]) -> usize {
    members.iter().filter(|&node| announcements[node].is_some_and(|node| node.is_caught_up)).count()
}
