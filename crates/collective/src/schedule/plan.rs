//! One rank's part of a schedule, resolved to link and buffer indexes.

use std::collections::BTreeMap;
use std::ops::Range;

use caldera_system::{NodeSet, split_evenly};

use super::{PartialId, Schedule};
use crate::topology::Topology;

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
    /// Whether the sum is complete and replaces the caller's values.
    pub(crate) is_stored: bool,
}

impl Sum {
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
    pub(crate) rank: usize,
    pub(crate) rank_count: usize,
    pub(crate) bucket_count: usize,
    pub(crate) is_scattered: bool,
    pub(crate) rounds: Vec<RoundPlan>,
    /// The buckets that are not yet stored after the last round.
    pub(crate) final_sums: Vec<Sum>,
    /// The links of each thread, as consecutive ranges that cover all links. Set by `assign_links`.
    pub(crate) thread_links: Vec<Range<usize>>,
}

struct SchedulePlanner<'a> {
    schedule: &'a Schedule,
    rank: usize,
    all_ranks: NodeSet,
    received: BTreeMap<PartialId, ReceivedSum>,
    is_bucket_stored: Vec<bool>,
}

impl SchedulePlanner<'_> {
    /// Panics unless the operands were received in earlier rounds and count each rank of the coverage exactly once.
    /// Receivers check each packed sum's coverage against the plan, so a completed all-reduce has full coverage.
    fn plan_sum(&mut self, partial: PartialId) -> Sum {
        let is_complete = partial.coverage == self.all_ranks;
        if self.is_bucket_stored[partial.bucket] {
            assert!(is_complete, "{partial:?} needs values that were overwritten");
            return Sum { partial, includes_values: true, operands: Vec::new(), is_stored: false };
        }
        let Some(operands) = self.schedule.operands.get(&(self.rank, partial)) else {
            return Sum { partial, includes_values: false, operands: vec![self.received[&partial]], is_stored: false };
        };
        let total = operands.iter().try_fold(NodeSet::from_node(self.rank), |total, &coverage| {
            (total & coverage).is_empty().then_some(total | coverage)
        });
        assert_eq!(total, Some(partial.coverage), "the operands must partition the coverage");
        let operands = operands.iter().map(|&coverage| self.received[&PartialId { coverage, ..partial }]).collect();
        self.is_bucket_stored[partial.bucket] = is_complete;
        Sum { partial, includes_values: true, operands, is_stored: is_complete }
    }
}

impl RankPlan {
    pub(crate) fn new(schedule: &Schedule, topology: &Topology, rank: usize) -> Self {
        Self::with_links(schedule, topology, rank, &topology.get_link_order(rank))
    }

    /// `peers` has the rank at the end of each link, which need not be a member of `topology`.
    pub(crate) fn with_links(schedule: &Schedule, topology: &Topology, rank: usize, peers: &[usize]) -> Self {
        let find_link = |peer_rank| peers.iter().position(|&peer| peer == peer_rank).expect("transfers use links");
        let (all_ranks, is_bucket_stored) = (topology.get_members(), vec![false; schedule.bucket_count]);
        let mut planner = SchedulePlanner { schedule, rank, all_ranks, received: BTreeMap::new(), is_bucket_stored };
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
        let is_root = |bucket| schedule.operands.contains_key(&(rank, PartialId { bucket, coverage: all_ranks }));
        let is_needed =
            |&bucket: &usize| !planner.is_bucket_stored[bucket] && (!schedule.is_scattered || is_root(bucket));
        let buckets: Vec<_> = (0..schedule.bucket_count).filter(is_needed).collect();
        let final_sums =
            buckets.into_iter().map(|bucket| planner.plan_sum(PartialId { bucket, coverage: all_ranks })).collect();
        Self {
            name: schedule.name.clone(),
            rank,
            rank_count: topology.get_rank_count(),
            bucket_count: schedule.bucket_count,
            is_scattered: schedule.is_scattered,
            rounds,
            final_sums,
            thread_links: Vec::new(),
        }
    }

    /// Gives each thread consecutive links, such that the fewest send calls follow each other.
    pub(crate) fn assign_links(&mut self, thread_count: usize) {
        let Self { rank, rank_count, bucket_count, ref rounds, .. } = *self;
        let link_count = rounds.first().map_or(0, |round| round.sends.len());
        let is_used = |&link: &usize| rounds.iter().any(|round| !round.sends[link].is_empty());
        let used_links: Vec<_> = (0..link_count).filter(is_used).collect();
        let get_used_link = |index: usize| used_links.get(index).copied().unwrap_or(link_count);
        let split_links = |get_start: &dyn Fn(usize) -> usize| -> Vec<_> {
            let get_bound = |thread_index| if thread_index == 0 { 0 } else { get_start(thread_index) };
            (0..thread_count).map(|thread_index| get_bound(thread_index)..get_bound(thread_index + 1)).collect()
        };
        let get_part_start = |count, thread_index| split_evenly(count, thread_count, thread_index).start;
        let mut candidates = Vec::new();
        // A thread that has the links to the roots of the buckets in its result keeps those values in its cache. In one
        // round, equal runs of peers spread the ranks with fewer threads.
        if link_count + 1 == rank_count && (bucket_count > 1 || rank_count.is_multiple_of(thread_count)) {
            let get_first_peer = |thread_index| get_part_start(rank_count, thread_index);
            candidates.push(split_links(&|index| get_first_peer(index) - usize::from(get_first_peer(index) > rank)));
        }
        // The first threads have the fewest rows, so they are offered the most links.
        let used_count = used_links.len();
        candidates
            .push(split_links(&|index| get_used_link(used_count - get_part_start(used_count, thread_count - index))));
        candidates.push(split_links(&|index| get_used_link(get_part_start(used_count, index))));
        let count_serial_sends = |thread_links: &Vec<Range<usize>>| -> usize {
            let count_sends = |sends: &[Vec<usize>]| sends.iter().filter(|sums| !sums.is_empty()).count();
            let get_maximum =
                |round: &RoundPlan| thread_links.iter().map(|links| count_sends(&round.sends[links.clone()])).max();
            rounds.iter().filter_map(get_maximum).sum()
        };
        self.thread_links = candidates.into_iter().min_by_key(count_serial_sends).expect("there are two candidates");
    }
}
