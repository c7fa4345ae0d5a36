//! What every part of a rank reads, and none changes during an epoch.

use std::sync::Arc;

use caldera_model::{ModelShard, Partition};
use caldera_system::{NodeId, NodeSet, ThreadPool};

use crate::monitor::RankMonitor;
use crate::protocol::{StateGroupId, StepPlan};
use crate::state::StateLayout;

pub struct RankContext {
    pub pool: ThreadPool,
    pub monitor: Arc<RankMonitor>,
    /// Of the current or the last epoch.
    pub group: EpochGroup,
}

/// The ranks of an epoch, as one of them sees them.
pub struct EpochGroup {
    /// It and its share of `partition` are the same in every epoch.
    pub rank: NodeId,
    pub members: NodeSet,
    pub leader: NodeId,
    pub partition: Partition,
    pub state: StateLayout,
    /// The least among the members.
    pub max_step_row_count: usize,
}

impl EpochGroup {
    /// `shard` is that of this rank. The first member leads.
    pub fn new(shard: &ModelShard, members: NodeSet, partition: Partition, max_step_row_count: usize) -> Self {
        let state = StateLayout::new(&shard.config, shard.numerics.kv_type, &partition, members);
        let leader = members.first().expect("an epoch has a member");
        Self { rank: shard.share.rank, members, leader, partition, state, max_step_row_count }
    }

    pub fn get_rank_count(&self) -> usize {
        self.partition.get_rank_count()
    }

    pub fn get_leader(&self) -> NodeId {
        self.leader
    }

    pub fn is_leader(&self) -> bool {
        self.rank == self.get_leader()
    }

    /// Returns whether this rank keeps the state group `id` in memory.
    pub fn is_holding(&self, id: StateGroupId) -> bool {
        self.state.find_group(id).is_some_and(|group| group.holders.contains(self.rank))
    }

    pub fn get_participants(&self, plan: &StepPlan) -> NodeSet {
        plan.assignment.get_participants(self.get_rank_count())
    }

    pub fn is_participant(&self, plan: &StepPlan) -> bool {
        !plan.assignment.absent_nodes.contains(self.rank)
    }

    /// Returns the member that is no participant.
    pub fn get_excluded_node(&self, plan: &StepPlan) -> Option<NodeId> {
        (plan.assignment.absent_nodes & self.members).first()
    }
}
