//! Decides which node computes what in a step. No choice changes a result. See journal/standby-copies.md.

mod attention;
mod exclusion;
mod experts;

use caldera_model::{Assignment, AttentionSplit, ReplicaSet};
use caldera_system::{NodeId, NodeSet};

pub use self::attention::{AttentionWork, count_kv_reads};
use self::attention::{ReplicaBalancer, assign_replicas};
pub use self::exclusion::{StallLimits, StallTracker};
use self::experts::ExpertBalancer;
use crate::protocol::NodeLoad;

/// What the nodes of an epoch can compute.
#[derive(Clone)]
pub struct GroupPlacement {
    /// All nodes, or all but `RankShare::max_absent_count`.
    pub members: NodeSet,
    /// The members without which the cables still connect the others.
    pub removable_nodes: NodeSet,
    /// The relative speed of each node, member or not.
    pub work_shares: Vec<usize>,
    pub replica_sets: Vec<ReplicaSet>,
    /// The members that had loaded their standby copies when the epoch began.
    pub standby_nodes: NodeSet,
    /// Below this many context tokens in a step, attention is split by heads wherever the pages allow it.
    pub min_kv_token_count: usize,
}

pub struct Assigner {
    node_count: usize,
    members: NodeSet,
    removable_nodes: NodeSet,
    excluded_node: Option<NodeId>,
    standby_nodes: NodeSet,
    replica_balancers: Vec<ReplicaBalancer>,
    /// For batches, which memory bounds, and for chunks, which arithmetic bounds.
    expert_balancers: [ExpertBalancer; 2],
}

impl Assigner {
    pub fn new(placement: &GroupPlacement) -> Self {
        let GroupPlacement { members, ref work_shares, standby_nodes, min_kv_token_count, .. } = *placement;
        let create_balancer = |&replicas| ReplicaBalancer::new(replicas, work_shares, min_kv_token_count);
        Self {
            node_count: work_shares.len(),
            members,
            removable_nodes: placement.removable_nodes,
            excluded_node: None,
            standby_nodes,
            replica_balancers: placement.replica_sets.iter().map(create_balancer).collect(),
            expert_balancers: [(); 2].map(|()| ExpertBalancer::new(work_shares)),
        }
    }

    /// Returns the nodes that compute the next step.
    pub fn get_participants(&self) -> NodeSet {
        self.members - NodeSet::from_iter(self.excluded_node)
    }

    /// Returns the participants whose weights the others have. Only a full group excludes a node, and only one.
    pub fn list_replaceable_nodes(&self) -> NodeSet {
        let participants = self.get_participants();
        let is_covered = |&node: &NodeId| participants.without(node).is_subset(self.standby_nodes);
        self.removable_nodes.iter().filter(|_| participants.len() == self.node_count).filter(is_covered).collect()
    }

    /// `node` must be one of `list_replaceable_nodes`.
    pub fn set_excluded_node(&mut self, node: Option<NodeId>) {
        self.excluded_node = node;
    }

    /// Returns the number of nodes that can compute the query heads of `node`, which is one of them.
    pub fn count_replicas(&self, node: NodeId) -> usize {
        let mut sets = self.replica_balancers.iter().map(|balancer| balancer.replicas.nodes);
        sets.find(|nodes| nodes.contains(node)).expect("every node is in a replica set").len()
    }

    pub fn get_assignment(&self, is_chunk: bool) -> Assignment {
        let expert_costs = self.expert_balancers[usize::from(is_chunk)].get_costs();
        Assignment {
            absent_nodes: NodeSet::from_count(self.node_count) - self.get_participants(),
            standby_nodes: self.standby_nodes,
            expert_costs: (!self.standby_nodes.is_empty()).then_some(expert_costs),
        }
    }

    /// Returns the split of each entry of `work`, whose pages the participants must cover.
    pub fn assign_attention(&mut self, work: &[AttentionWork]) -> Vec<AttentionSplit> {
        let participants = self.get_participants();
        assign_replicas(work, &mut self.replica_balancers, participants)
    }

    /// `loads` has an entry for each node, from the step that was assigned last.
    pub fn record_loads(&mut self, loads: &[NodeLoad], is_chunk: bool) {
        self.standby_nodes =
            self.standby_nodes | (0..loads.len()).filter(|&node| loads[node].is_standby_loaded).collect();
        for balancer in &mut self.replica_balancers {
            balancer.record_durations(|node| loads[node].attention_ns);
        }
        self.expert_balancers[usize::from(is_chunk)].record_loads(loads, is_chunk);
    }
}
