//! One rank's part of a schedule, resolved to link and buffer indexes.

use std::collections::BTreeMap;
use std::ops::Range;

use caldera_system::{NodeSet, split_evenly};

use super::{PartialId, Schedule};
use crate::topology::Topology;
use crate::transport::frame::Operation;

/// Where a received partial sum is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ReceivedSum {
    pub(crate) round: usize,
    pub(crate) link: usize,
    /// The position within its frame.
    pub(crate) index: usize,
}

/// How a rank computes a partial sum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Sum {
    pub(crate) partial: PartialId,
    /// Whether the caller's values are an operand.
    pub(crate) includes_values: bool,
    pub(crate) operands: Vec<ReceivedSum>,
}

impl Sum {
    /// Returns false for the caller's values alone, and for a forwarded sum.
    pub(crate) fn is_computed(&self) -> bool {
        self.includes_values && !self.operands.is_empty()
    }

    pub(crate) fn get_forwarded_sum(&self) -> Option<ReceivedSum> {
        (!self.includes_values).then(|| self.operands[0])
    }
}

#[derive(Clone, Debug)]
pub(crate) struct RoundPlan {
    pub(crate) sums: Vec<Sum>,
    /// For each link, the indexes in `sums` of the packed sums of the outgoing frame. No frame is sent if there are none.
    pub(crate) sends: Vec<Vec<usize>>,
    /// For each link, the packed sums of the incoming frame.
    pub(crate) receives: Vec<Vec<PartialId>>,
}

#[derive(Clone, Debug)]
pub(crate) struct RankPlan {
    pub(crate) name: String,
    pub(crate) bucket_count: usize,
    pub(crate) rounds: Vec<RoundPlan>,
    /// The buckets of the result.
    pub(crate) final_sums: Vec<Sum>,
    /// The links of each thread, as consecutive ranges that cover all links. Set by `assign_links`.
    pub(crate) thread_links: Vec<Range<usize>>,
    /// The threads that run tasks, in ascending order. Set by `assign_links`.
    pub(crate) task_threads: Vec<usize>,
    /// That of the last `assign_links`.
    link_thread_count: usize,
}

struct SchedulePlanner<'a> {
    schedule: &'a Schedule,
    rank: usize,
    received: BTreeMap<PartialId, ReceivedSum>,
}

impl SchedulePlanner<'_> {
    /// Panics unless the operands were received in earlier rounds and count each rank of the coverage exactly once.
    /// Receivers check each packed sum's coverage against the plan, so a completed all-reduce has full coverage.
    fn plan_sum(&mut self, partial: PartialId) -> Sum {
        let Some(operands) = self.schedule.operands.get(&(self.rank, partial)) else {
            return Sum { partial, includes_values: false, operands: vec![self.received[&partial]] };
        };
        let total = operands.iter().try_fold(NodeSet::from_node(self.rank), |total, &coverage| {
            (total & coverage).is_empty().then_some(total | coverage)
        });
        assert_eq!(total, Some(partial.coverage), "the operands must partition the coverage");
        let operands = operands.iter().map(|&coverage| self.received[&PartialId { coverage, ..partial }]).collect();
        Sum { partial, includes_values: true, operands }
    }
}

impl RankPlan {
    pub(crate) fn new(schedule: &Schedule, topology: &Topology, rank: usize) -> Self {
        Self::with_links(schedule, topology, rank, &topology.get_link_order(rank))
    }

    /// `peers` has the rank at the end of each link, which need not be a member of `topology`.
    pub(crate) fn with_links(schedule: &Schedule, topology: &Topology, rank: usize, peers: &[usize]) -> Self {
        let find_link = |peer_rank| peers.iter().position(|&peer| peer == peer_rank).expect("transfers use links");
        let mut planner = SchedulePlanner { schedule, rank, received: BTreeMap::new() };
        let mut rounds = Vec::new();
        for (round, transfers) in schedule.rounds.iter().enumerate() {
            let mut plan = RoundPlan {
                sums: Vec::new(),
                sends: vec![Vec::new(); peers.len()],
                receives: vec![Vec::new(); peers.len()],
            };
            for transfer in transfers.iter().filter(|transfer| transfer.sender == rank) {
                let sum_index = plan.sums.iter().position(|sum| sum.partial == transfer.partial).unwrap_or_else(|| {
                    plan.sums.push(planner.plan_sum(transfer.partial));
                    plan.sums.len() - 1
                });
                plan.sends[find_link(transfer.receiver)].push(sum_index);
            }
            for transfer in transfers.iter().filter(|transfer| transfer.receiver == rank) {
                let link = find_link(transfer.sender);
                planner
                    .received
                    .insert(transfer.partial, ReceivedSum { round, link, index: plan.receives[link].len() });
                plan.receives[link].push(transfer.partial);
            }
            rounds.push(plan);
        }
        let totals = (0..schedule.bucket_count).map(|bucket| PartialId { bucket, coverage: topology.get_members() });
        let results: Vec<_> = match schedule.operation {
            Operation::AllGather => planner.received.keys().copied().collect(),
            Operation::ReduceScatter => {
                totals.filter(|&total| schedule.operands.contains_key(&(rank, total))).collect()
            }
            _ => totals.collect(),
        };
        let mut final_sums: Vec<_> = results.into_iter().map(|partial| planner.plan_sum(partial)).collect();
        final_sums.sort_by_key(|sum| sum.operands.iter().map(|operand| operand.round).max());
        Self {
            name: schedule.name.clone(),
            bucket_count: schedule.bucket_count,
            rounds,
            final_sums,
            thread_links: Vec::new(),
            task_threads: Vec::new(),
            link_thread_count: 0,
        }
    }

    /// Returns the first round from `first_round` on that sends a frame on `link`, or the round count.
    pub(crate) fn find_send_round(&self, link: usize, first_round: usize) -> usize {
        first_round + self.rounds[first_round..].iter().take_while(|round| round.sends[link].is_empty()).count()
    }

    /// Like `find_send_round`, for a received frame.
    pub(crate) fn find_receive_round(&self, link: usize, first_round: usize) -> usize {
        first_round + self.rounds[first_round..].iter().take_while(|round| round.receives[link].is_empty()).count()
    }

    /// Gives consecutive links to each of the first `link_thread_count` threads, such that the fewest send calls follow each
    /// other.
    pub(crate) fn assign_links(&mut self, thread_count: usize, link_thread_count: usize) {
        if (self.thread_links.len(), self.link_thread_count) == (thread_count, link_thread_count) {
            return;
        }
        self.link_thread_count = link_thread_count;
        let rounds = &self.rounds;
        let link_count = rounds.first().map_or(0, |round| round.sends.len());
        let is_used = |&link: &usize| self.find_send_round(link, 0) < rounds.len();
        let used_links: Vec<_> = (0..link_count).filter(is_used).collect();
        // `count_links(thread_index)` is the number of used links of the earlier threads.
        let split_links = |count_links: &dyn Fn(usize) -> usize| -> Vec<_> {
            let get_bound = |thread_index| match count_links(thread_index) {
                0 if thread_index < link_thread_count => 0,
                count => used_links.get(count).copied().unwrap_or(link_count),
            };
            (0..link_thread_count).map(|thread_index| get_bound(thread_index)..get_bound(thread_index + 1)).collect()
        };
        let count_links = |thread_index| split_evenly(used_links.len(), link_thread_count, thread_index).start;
        let candidates = [
            split_links(&|index| used_links.len() - count_links(link_thread_count - index)),
            split_links(&count_links),
        ];
        let count_serial_sends = |thread_links: &Vec<Range<usize>>| -> usize {
            let count_sends = |sends: &[Vec<usize>]| sends.iter().filter(|sums| !sums.is_empty()).count();
            let get_maximum =
                |round: &RoundPlan| thread_links.iter().map(|links| count_sends(&round.sends[links.clone()])).max();
            rounds.iter().filter_map(get_maximum).sum()
        };
        self.thread_links = candidates.into_iter().min_by_key(count_serial_sends).expect("there are two candidates");
        self.thread_links.resize(thread_count, link_count..link_count);
        // Tasks would only delay the links if enough threads have none. Those of a reduction mostly follow its last frames.
        let min_thread_count =
            used_links.len().min(link_thread_count) * if self.final_sums.iter().any(Sum::is_computed) { 3 } else { 2 };
        let runs_tasks = |&index: &usize| thread_count < min_thread_count || self.thread_links[index].is_empty();
        self.task_threads = (0..thread_count).filter(|index| used_links.is_empty() || runs_tasks(index)).collect();
    }
}
