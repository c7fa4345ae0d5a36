//! One rank's plans for the operations of a step, with all members or without one.

use crate::routing::MessageRouter;
use crate::schedule::{AllReduceEstimator, LinkModel, RankPlan, Schedule, generate_schedules};
use crate::topology::Topology;
use crate::transport::frame::Operation;

pub(crate) struct Routes {
    pub(crate) excluded_rank: Option<usize>,
    pub(crate) participant_count: usize,
    /// One for each all-reduce schedule, and then those of the reduce-scatter and the all-gather. The excluded rank has
    /// none.
    pub(crate) plans: Vec<RankPlan>,
    pub(crate) estimator: AllReduceEstimator,
    pub(crate) exchange_router: MessageRouter,
    pub(crate) gather_router: MessageRouter,
}

impl Routes {
    /// Returns `None` unless the members are connected without `excluded_rank`. The link indexes are those of `topology`.
    pub(crate) fn new(
        topology: &Topology,
        rank: usize,
        excluded_rank: Option<usize>,
        model: LinkModel,
    ) -> Option<Self> {
        let peers = &topology.get_link_order(rank);
        let participants = &excluded_rank.map_or(Some(topology.clone()), |rank| topology.remove_member(rank))?;
        let control_topology = if excluded_rank == Some(topology.get_leader()) { topology } else { participants };
        let row_schedules = [Schedule::create_reduce_scatter(participants), Schedule::create_all_gather(participants)];
        let schedules = generate_schedules(participants).into_iter().chain(row_schedules);
        let schedules = schedules.filter(|_| excluded_rank != Some(rank));
        Some(Self {
            excluded_rank,
            participant_count: participants.get_members().len(),
            plans: schedules.map(|schedule| RankPlan::with_links(&schedule, participants, rank, peers)).collect(),
            estimator: AllReduceEstimator::new(participants, model),
            exchange_router: MessageRouter::new(Operation::Exchange, control_topology, rank, peers),
            gather_router: MessageRouter::new(Operation::Gather, control_topology, rank, peers),
        })
    }
}
