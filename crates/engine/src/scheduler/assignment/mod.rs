//! Decides which node computes what in a step. No choice changes a result. See journal/standby-copies.md.

mod attention;
mod choices;
mod effects;
mod exclusion;
mod exclusion_gain;
mod experts;
mod subgroups;
mod tuner;

use caldera_model::{Assignment, AttentionSplit, MirrorPairing, ReplicaSet};
use caldera_system::{NodeId, NodeSet};

pub use self::attention::{AttentionWork, count_kv_reads};
use self::attention::{ReplicaBalancer, assign_replicas};
pub use self::choices::ChoicePolicy;
use self::choices::{Variant, VariantSet};
pub use self::exclusion::{StallLimits, StallTracker};
pub use self::exclusion_gain::ExclusionGain;
use self::experts::ExpertBalancer;
use self::subgroups::{Division, SubgroupBalancer};
pub use self::tuner::ChoiceHistory;
use self::tuner::{BatchSummary, StepTuner};
use crate::protocol::{NodeLoad, PlannedSegment, StepPlan};

/// The ways in which the nodes of an epoch can run a step.
#[derive(Clone, Default)]
pub struct ChoiceSpace {
    pub policy: ChoicePolicy,
    pub history: ChoiceHistory,
    /// `Some` if all nodes are members with mirror copies, loaded or not, and the cables connect each subgroup.
    pub subgroups: Option<MirrorPairing>,
    /// An MTP layer reads the hidden states of its sequences, which only their subgroup has.
    pub has_prediction_layer: bool,
    /// Whether every node has more than one compute thread.
    pub has_several_threads: bool,
}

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
    pub choices: ChoiceSpace,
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
    choices: ChoiceSpace,
    tuner: StepTuner,
    subgroup_balancer: Option<SubgroupBalancer>,
    /// `Some` if the step that was assigned last has subgroups.
    division: Option<Division>,
}

impl Assigner {
    pub fn new(placement: &GroupPlacement) -> Self {
        let GroupPlacement { members, ref work_shares, standby_nodes, min_kv_token_count, ref choices, .. } =
            *placement;
        let create_balancer = |&replicas| ReplicaBalancer::new(replicas, work_shares, min_kv_token_count);
        Self {
            node_count: work_shares.len(),
            members,
            removable_nodes: placement.removable_nodes,
            excluded_node: None,
            standby_nodes,
            replica_balancers: placement.replica_sets.iter().map(create_balancer).collect(),
            expert_balancers: [(); 2].map(|()| ExpertBalancer::new(work_shares)),
            choices: choices.clone(),
            tuner: StepTuner::new(choices.policy, choices.history.clone()),
            subgroup_balancer: choices
                .subgroups
                .map(|pairing| SubgroupBalancer::new(pairing.list_subgroups(work_shares.len()), work_shares)),
            division: None,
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
        (self.excluded_node, self.division) = (node, None);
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
            subgroups: None,
        }
    }

    /// Returns the split of each entry of `work`, whose pages the participants must cover.
    pub fn assign_attention(&mut self, work: &[AttentionWork]) -> Vec<AttentionSplit> {
        let participants = self.get_participants();
        assign_replicas(work, &mut self.replica_balancers, participants)
    }

    /// Chooses how the batch of `plan` runs, after its assignment and its draft requests. `missing_nodes` has, for each segment,
    /// the nodes that lack one of its pages.
    pub fn choose_variants(&mut self, plan: &mut StepPlan, missing_nodes: &[NodeSet]) {
        let row_count = plan.segments.iter().map(|segment| segment.token_ids.len()).sum();
        if row_count == 0 || self.members.len() == 1 {
            return;
        }
        let (division, mut possible_variants) = (self.divide_segments(&plan.segments, missing_nodes), VariantSet::ALL);
        if division.is_none() {
            possible_variants = possible_variants.without(Variant::Subgroups);
        }
        if !self.choices.has_several_threads {
            possible_variants = possible_variants.without(Variant::HalfThreads).without(Variant::OneLinkThread);
        }
        let variants = self.tuner.choose_variants(BatchSummary {
            row_count,
            score_count: plan.segments.iter().map(|segment| segment.token_ids.len() * segment.first_position).sum(),
            possible_variants,
            imbalance: division.as_ref().map_or(1.0, |division| division.imbalance),
            is_measurable: plan.task_ns.is_none(),
        });
        plan.choices = variants.to_step_choices();
        self.division = division.filter(|_| variants.contains(Variant::Subgroups));
        if let Some((division, balancer)) = self.division.as_ref().zip(self.subgroup_balancer.as_ref()) {
            plan.assignment.subgroups = self.choices.subgroups;
            for (segment, &index) in plan.segments.iter_mut().zip(&division.indexes) {
                segment.attention_split = AttentionSplit::Nodes(balancer.subgroups[index]);
            }
            self.replica_balancers.iter_mut().for_each(ReplicaBalancer::discard_assignment);
        }
    }

    /// Returns `None` unless the next step can have subgroups.
    fn divide_segments(&self, segments: &[PlannedSegment], missing_nodes: &[NodeSet]) -> Option<Division> {
        let are_all_ready = self.excluded_node.is_none() && self.standby_nodes == self.members;
        let balancer = self.subgroup_balancer.as_ref().filter(|_| are_all_ready)?;
        let work = segments.iter().zip(missing_nodes).map(|(segment, &missing_nodes)| {
            let draft_request = segment.draft_request.as_ref().filter(|_| self.choices.has_prediction_layer);
            let lacks_drafter = |nodes: &NodeSet| draft_request.is_some_and(|request| !nodes.contains(request.node));
            AttentionWork {
                pages: &segment.pages,
                context_length: segment.first_position,
                row_count: segment.token_ids.len(),
                missing_nodes: missing_nodes | balancer.subgroups.into_iter().find(lacks_drafter).unwrap_or_default(),
            }
        });
        balancer.divide_work(&Vec::from_iter(work))
    }

    /// `duration_ns` is that of the step of the last `choose_variants`, without drafting. It did no other work.
    pub fn record_duration(&mut self, duration_ns: f64) {
        self.tuner.record_duration(duration_ns);
    }

    /// `loads` has an entry for each node, from the step that was assigned last.
    pub fn record_loads(&mut self, loads: &[NodeLoad], is_chunk: bool) {
        self.standby_nodes =
            self.standby_nodes | (0..loads.len()).filter(|&node| loads[node].is_standby_loaded).collect();
        for balancer in &mut self.replica_balancers {
            balancer.record_durations(|node| loads[node].attention_ns);
        }
        if let Some((division, balancer)) = self.division.take().zip(self.subgroup_balancer.as_mut()) {
            balancer.record_loads(&division, loads);
        }
        self.expert_balancers[usize::from(is_chunk)].record_loads(loads, is_chunk);
    }
}
