//! Gives the attention of each sequence to nodes that have its pages, and if possible to one replica of each KV head, so
//! that its KV is read once.

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::{AttentionSplit, ReplicaSet};
use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet};

/// The cost of the arithmetic for one row and one context token, relative to the cost of reading that token's KV.
const ARITHMETIC_COST: f64 = 1.1;
/// The fixed cost of a row (its query and output projections), in context tokens.
const ROW_COST: f64 = 64.0;

/// The cost of a row on every replica (its key and value projections), in context tokens.
const SHARED_ROW_COST: f64 = 64.0;
/// The weight of the last step in the speeds.
const SMOOTHING: f64 = 0.2;

/// By node.
type NodeValues = [f64; MAX_RANK_COUNT];

/// Balances the nodes of one replica set by their measured speed (journal/load-balance.md).
#[derive(Clone)]
pub struct ReplicaBalancer {
    pub replicas: ReplicaSet,
    /// Each replica's share of the speed of all.
    speeds: NodeValues,
    /// The cost of each replica's work in the last step. `None` if that step was split by heads.
    costs: Option<NodeValues>,
    /// Below this many context tokens in a step, reading KV once saves less than reading more weights costs.
    min_kv_token_count: usize,
}

pub struct AttentionWork<'a> {
    pub pages: &'a [u32],
    pub context_length: usize,
    pub row_count: usize,
    /// The nodes that lack one of `pages`.
    pub missing_nodes: NodeSet,
}

/// Sequences that share most of their pages, which one replica then reads once for all of them.
#[derive(Default)]
pub(super) struct PrefixGroup {
    pub(super) members: Vec<usize>,
    missing_nodes: NodeSet,
    read_cost: f64,
    arithmetic_cost: f64,
}

impl PrefixGroup {
    fn get_cost(&self) -> f64 {
        self.read_cost + self.arithmetic_cost
    }
}

/// Returns the cost of the rows of `work` without reading its KV, in context tokens.
pub(super) fn get_arithmetic_cost(work: &AttentionWork) -> f64 {
    work.row_count as f64 * (ROW_COST + ARITHMETIC_COST * work.context_length as f64)
}

pub(super) fn group_by_prefix(work: &[AttentionWork]) -> Vec<PrefixGroup> {
    let mut order: Vec<usize> = (0..work.len()).collect();
    order.sort_unstable_by_key(|&index| work[index].pages);
    let (mut groups, mut previous_pages) = (Vec::<PrefixGroup>::new(), &[][..]);
    for index in order {
        let AttentionWork { pages, context_length, missing_nodes, .. } = work[index];
        let common_page_count = pages.iter().zip(previous_pages).take_while(|(left, right)| left == right).count();
        let is_shared = 2 * common_page_count > pages.len()
            && groups.last().is_some_and(|group| group.missing_nodes == missing_nodes);
        if !is_shared {
            groups.push(PrefixGroup { missing_nodes, ..PrefixGroup::default() });
        }
        let group = groups.last_mut().expect("the first sequence starts a group");
        let shared_token_count = if is_shared { common_page_count * PAGE_TOKEN_COUNT } else { 0 };
        group.members.push(index);
        group.read_cost += context_length.saturating_sub(shared_token_count) as f64;
        group.arithmetic_cost += get_arithmetic_cost(&work[index]);
        previous_pages = pages;
    }
    groups
}

/// Returns the number of context tokens that a step reads, with shared prefixes counted once.
pub fn count_kv_reads(work: &[AttentionWork]) -> usize {
    group_by_prefix(work).iter().map(|group| group.read_cost as usize).sum()
}

impl ReplicaBalancer {
    /// `work_shares` has the initial relative speed of every node of the group.
    pub fn new(replicas: ReplicaSet, work_shares: &[usize], min_kv_token_count: usize) -> Self {
        let total_share: usize = replicas.nodes.iter().map(|node| work_shares[node]).sum();
        let mut speeds = NodeValues::default();
        replicas.nodes.iter().for_each(|node| speeds[node] = work_shares[node] as f64 / total_share as f64);
        Self { replicas, speeds, costs: None, min_kv_token_count }
    }

    /// Returns the nodes of each group, and the cost for each node.
    ///
    /// The first `split_count` groups are split by heads, so several replicas read them. Each other group goes to the
    /// replica that would finish it first.
    fn assign_groups(
        &self,
        groups: &[PrefixGroup],
        split_count: usize,
        participants: NodeSet,
        shared_cost: f64,
    ) -> (Vec<NodeSet>, NodeValues) {
        let get_widest_split =
            |group: &PrefixGroup| self.replicas.select_widest_split(participants - group.missing_nodes);
        let (mut splits, mut costs) = (vec![NodeSet::EMPTY; groups.len()], [shared_cost; MAX_RANK_COUNT]);
        // The groups without a choice come first, so that the others can compensate for them.
        let mut order: Vec<_> = (0..groups.len()).collect();
        order.sort_by_key(|&index| index >= split_count && get_widest_split(&groups[index]).len() > 1);
        for index in order {
            let (group, widest_split) = (&groups[index], get_widest_split(&groups[index]));
            assert!(!widest_split.is_empty(), "no node of {:?} has the pages of a sequence", self.replicas);
            let get_end_time = |&node: &NodeId| (costs[node] + group.get_cost()) / self.speeds[node];
            let candidates = (widest_split & self.replicas.full_nodes).iter().filter(|_| index >= split_count);
            let fastest_node = candidates.min_by(|left, right| get_end_time(left).total_cmp(&get_end_time(right)));
            let nodes = fastest_node.map_or(widest_split, NodeSet::from_node);
            nodes.iter().for_each(|node| costs[node] += group.read_cost + group.arithmetic_cost / nodes.len() as f64);
            splits[index] = nodes;
        }
        (splits, costs)
    }

    /// Returns the nodes for each of `groups` that minimize the time of the slowest replica.
    fn assign_sequences(&mut self, groups: &[PrefixGroup], participants: NodeSet, row_count: usize) -> Vec<NodeSet> {
        let assign =
            |split_count| self.assign_groups(groups, split_count, participants, SHARED_ROW_COST * row_count as f64);
        if groups.iter().map(|group| group.read_cost).sum::<f64>() < self.min_kv_token_count as f64 {
            let (splits, _) = assign(groups.len());
            self.costs = None;
            return splits;
        }
        let nodes = self.replicas.nodes & participants;
        let get_end_time =
            |costs: &NodeValues| nodes.iter().map(|node| costs[node] / self.speeds[node]).fold(0.0, f64::max);
        let assignments = (0..=groups.len().min(nodes.len())).map(assign);
        let best = assignments.min_by(|left, right| get_end_time(&left.1).total_cmp(&get_end_time(&right.1)));
        let (splits, costs) = best.expect("the range of split counts is not empty");
        self.costs = (nodes == self.replicas.nodes).then_some(costs);
        splits
    }

    /// Records that the last assignment was not used.
    pub fn discard_assignment(&mut self) {
        self.costs = None;
    }

    /// `get_duration_ns` returns the time that a node spent in the attention stages of the last step.
    pub fn record_durations(&mut self, get_duration_ns: impl Fn(NodeId) -> u64) {
        let Some(costs) = self.costs.take() else { return };
        let get_speed = |node: NodeId| costs[node] / get_duration_ns(node).max(1) as f64;
        let total_speed: f64 = self.replicas.nodes.iter().map(get_speed).sum();
        for node in self.replicas.nodes {
            self.speeds[node] += SMOOTHING * (get_speed(node) / total_speed - self.speeds[node]);
        }
    }
}

/// Returns the split of each entry of `work`. `balancers` has one element for each replica set.
pub fn assign_replicas(
    work: &[AttentionWork],
    balancers: &mut [ReplicaBalancer],
    participants: NodeSet,
) -> Vec<AttentionSplit> {
    let mut groups = group_by_prefix(work);
    groups.sort_by(|left, right| right.get_cost().total_cmp(&left.get_cost()));
    let row_count = work.iter().map(|sequence| sequence.row_count).sum();
    let mut splits = vec![NodeSet::EMPTY; work.len()];
    for balancer in balancers {
        for (group, nodes) in groups.iter().zip(balancer.assign_sequences(&groups, participants, row_count)) {
            group.members.iter().for_each(|&index| splits[index] = splits[index] | nodes);
        }
    }
    splits.into_iter().map(AttentionSplit::Nodes).collect()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn create_balancer(nodes: Range<NodeId>, work_shares: &[usize]) -> ReplicaBalancer {
        let nodes = nodes.collect();
        ReplicaBalancer::new(ReplicaSet { nodes, full_nodes: nodes, max_absent_count: 1 }, work_shares, 1000)
    }

    /// Returns the nodes of each sequence. Node 0 lacks the first `incomplete_count` sequences.
    fn assign_with_balancers(
        balancers: &mut [ReplicaBalancer],
        page_ranges: &[Range<u32>],
        incomplete_count: usize,
    ) -> Vec<Vec<NodeId>> {
        let page_lists: Vec<Vec<u32>> = page_ranges.iter().map(|range| range.clone().collect()).collect();
        let work = page_lists.iter().enumerate().map(|(index, pages)| AttentionWork {
            pages,
            context_length: pages.len() * PAGE_TOKEN_COUNT,
            row_count: 1,
            missing_nodes: (index < incomplete_count).then_some(0).into_iter().collect(),
        });
        let all_nodes = NodeSet::from_count(4);
        let splits = assign_replicas(&work.collect::<Vec<_>>(), balancers, all_nodes);
        splits.into_iter().map(|split| split.select_nodes(all_nodes).iter().collect()).collect()
    }

    fn assign_page_ranges(work_shares: [usize; 2], page_ranges: &[Range<u32>]) -> Vec<Vec<NodeId>> {
        assign_with_balancers(&mut [create_balancer(0..2, &work_shares)], page_ranges, 0)
    }

    #[test]
    fn each_kv_head_follows_the_measured_speeds_of_its_own_replicas() {
        let mut balancers = [0..2, 2..4].map(|nodes| create_balancer(nodes, &[1; 4]));
        let page_ranges: Vec<_> = (0..12).map(|index| 100 * index..100 * (index + 1)).collect();
        for (sequence_durations_ns, expected) in
            [([100, 100, 300, 100], [6, 6, 3, 9]), ([100, 200, 100, 100], [8, 4, 6, 6])]
        {
            let mut sequence_counts = [0; 4];
            for _ in 0..30 {
                let splits = assign_with_balancers(&mut balancers, &page_ranges, 0);
                let count_sequences = |node: NodeId| {
                    splits.iter().filter(|nodes| nodes.contains(&node) && !nodes.contains(&(node ^ 1))).count()
                };
                sequence_counts = [0, 1, 2, 3].map(count_sequences);
                let get_duration_ns = |node: NodeId| sequence_counts[node] as u64 * sequence_durations_ns[node];
                balancers.iter_mut().for_each(|balancer| balancer.record_durations(get_duration_ns));
            }
            assert_eq!(sequence_counts, expected);
        }
    }

    #[test]
    fn short_contexts_and_a_dominant_context_are_split_by_heads() {
        assert_eq!(assign_page_ranges([1, 1], &[0..2, 2..4]), [[0, 1], [0, 1]]);
        assert_eq!(assign_page_ranges([1, 1], &[0..1000, 1000..1010, 1010..1019]), [&[0, 1][..], &[0], &[1]]);
    }

    #[test]
    fn a_faster_replica_gets_more_sequences() {
        let splits = assign_page_ranges([1, 3], &[0..10, 10..20, 20..30, 30..40]);
        assert_eq!(splits.iter().filter(|&nodes| nodes == &[1]).count(), 3);
    }

    #[test]
    fn sequences_with_a_shared_prefix_stay_on_one_replica() {
        assert_eq!(assign_page_ranges([1, 1], &[0..100, 200..270, 0..101, 300..360]), [[0], [1], [0], [1]]);
    }

    #[test]
    fn a_node_gets_only_the_sequences_whose_pages_it_has() {
        let page_ranges = [0..10, 10..20, 20..31, 40..51];
        let splits = assign_with_balancers(&mut [create_balancer(0..2, &[1; 2])], &page_ranges, 2);
        assert_eq!(splits, [[1], [1], [0], [0]]);
        let splits = assign_with_balancers(&mut [create_balancer(0..4, &[1; 4])], &[0..2, 2..4], 1);
        assert_eq!(splits, [&[1, 2, 3][..], &[0, 1, 2, 3]]);
    }
}
