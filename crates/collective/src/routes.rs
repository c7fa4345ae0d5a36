//! One rank's plans for the operations of a step, with all members, without one, or in subgroups.

use caldera_system::NodeSet;

use crate::routing::MessageRouter;
use crate::schedule::{AllReduceEstimator, LinkModel, RankPlan, Schedule, generate_schedules};
use crate::topology::Topology;
use crate::transport::frame::Operation;

/// The members with which a rank reduces and all-gathers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Participants {
    All,
    Without(usize),
    /// The rank's own subgroup. Exchanges and gathers still include all members.
    Subgroup(NodeSet),
}

impl Participants {
    pub(crate) fn get_excluded_rank(self) -> Option<usize> {
        if let Self::Without(rank) = self { Some(rank) } else { None }
    }
}

pub(crate) struct Routes {
    pub(crate) participants: Participants,
    pub(crate) participant_count: usize,
    /// One for each all-reduce schedule, and then those of the reduce-scatter and the all-gather. The excluded rank has
    /// none.
    pub(crate) plans: Vec<RankPlan>,
    pub(crate) estimator: AllReduceEstimator,
    pub(crate) exchange_router: MessageRouter,
    pub(crate) gather_router: MessageRouter,
}

impl Routes {
    /// Returns `None` unless the links of `selection` connect it. The link indexes are those of `topology`.
    pub(crate) fn new(topology: &Topology, rank: usize, selection: Participants, model: LinkModel) -> Option<Self> {
        let (peers, excluded_rank) = (&topology.get_link_order(rank), selection.get_excluded_rank());
        let participants = &match selection {
            Participants::All => topology.clone(),
            Participants::Without(excluded_rank) => topology.remove_member(excluded_rank)?,
            Participants::Subgroup(members) => {
                topology.select_members(members).ok().filter(|_| members.contains(rank))?
            }
        };
        let has_excluded_follower = excluded_rank.is_some_and(|rank| rank != topology.get_leader());
        let control_topology = if has_excluded_follower { participants } else { topology };
        let row_schedules = [Schedule::create_reduce_scatter(participants), Schedule::create_all_gather(participants)];
        let schedules = generate_schedules(participants).into_iter().chain(row_schedules);
        let schedules = schedules.filter(|_| excluded_rank != Some(rank));
        Some(Self {
            participants: selection,
            participant_count: participants.get_members().len(),
            plans: schedules.map(|schedule| RankPlan::with_links(&schedule, participants, rank, peers)).collect(),
            estimator: AllReduceEstimator::new(participants, model),
            exchange_router: MessageRouter::new(Operation::Exchange, control_topology, rank, peers),
            gather_router: MessageRouter::new(Operation::Gather, control_topology, rank, peers),
        })
    }
}
