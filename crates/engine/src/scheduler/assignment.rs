//! Gives the attention of each sequence to one replica of each KV head, so that its KV is read once.

use std::ops::Range;

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::AttentionSplit;

/// The cost of the arithmetic for one row and one context token, relative to the cost of reading that token's KV.
const ARITHMETIC_COST: f64 = 1.1;
/// The fixed cost of a row (its query and output projections), in context tokens.
const ROW_COST: f64 = 64.0;

/// The cost of a row on every replica (its key and value projections), in context tokens.
const SHARED_ROW_COST: f64 = 64.0;
/// The weight of the last step in the speeds.
const SMOOTHING: f64 = 0.2;

/// Balances the replicas of one KV head by their measured speed (journal/load-balance.md).
#[derive(Clone)]
pub struct ReplicaBalancer {
    /// Each of these ranks holds the weights of the KV head's whole query group.
    ranks: Range<usize>,
    /// For each replica, its share of the speed of all.
    speeds: Vec<f64>,
    /// For each replica, the cost of its work in the last step. Empty if that step was split by heads.
    costs: Vec<f64>,
    /// Below this many context tokens in a step, reading KV once saves less than reading more weights costs.
    min_kv_token_count: usize,
}

pub struct AttentionWork<'a> {
    pub pages: &'a [u32],
    pub context_length: usize,
    pub row_count: usize,
}

/// Sequences that share most of their pages, which one replica then reads once for all of them.
#[derive(Default)]
struct PrefixGroup {
    members: Vec<usize>,
    read_cost: f64,
    arithmetic_cost: f64,
}

impl PrefixGroup {
    fn get_cost(&self) -> f64 {
        self.read_cost + self.arithmetic_cost
    }
}

fn group_by_prefix(work: &[AttentionWork]) -> Vec<PrefixGroup> {
    let mut order: Vec<usize> = (0..work.len()).collect();
    order.sort_unstable_by_key(|&index| work[index].pages);
    let (mut groups, mut previous_pages) = (Vec::<PrefixGroup>::new(), &[][..]);
    for index in order {
        let AttentionWork { pages, context_length, row_count } = work[index];
        let common_page_count = pages.iter().zip(previous_pages).take_while(|(left, right)| left == right).count();
        let is_shared = 2 * common_page_count > pages.len();
        if !is_shared {
            groups.push(PrefixGroup::default());
        }
        let group = groups.last_mut().expect("the first sequence starts a group");
        let shared_token_count = if is_shared { common_page_count * PAGE_TOKEN_COUNT } else { 0 };
        group.members.push(index);
        group.read_cost += context_length.saturating_sub(shared_token_count) as f64;
        group.arithmetic_cost += row_count as f64 * (ROW_COST + ARITHMETIC_COST * context_length as f64);
        previous_pages = pages;
    }
    groups
}

/// Returns the number of context tokens that a step reads, with shared prefixes counted once.
pub fn count_kv_reads(work: &[AttentionWork]) -> usize {
    group_by_prefix(work).iter().map(|group| group.read_cost as usize).sum()
}

fn select_replica(rank: usize) -> AttentionSplit {
    AttentionSplit::Nodes(caldera_system::NodeSet::from_node(rank))
}

/// Returns the split of each sequence, and the cost for each replica.
///
/// The first `split_count` groups are split by heads, so every replica reads them. Each other group goes to the replica
/// that would finish it first.
fn assign_groups(
    groups: &[PrefixGroup],
    split_count: usize,
    speeds: &[f64],
    shared_cost: f64,
    first_rank: usize,
) -> (Vec<AttentionSplit>, Vec<f64>) {
    let (split_groups, whole_groups) = groups.split_at(split_count);
    let get_split_cost = |group: &PrefixGroup| group.read_cost + group.arithmetic_cost / speeds.len() as f64;
    let mut costs = vec![shared_cost + split_groups.iter().map(get_split_cost).sum::<f64>(); speeds.len()];
    let mut splits = vec![AttentionSplit::Heads; groups.iter().map(|group| group.members.len()).sum()];
    for group in whole_groups {
        let get_end_time = |&replica: &usize| (costs[replica] + group.get_cost()) / speeds[replica];
        let replica =
            (0..speeds.len()).min_by(|left, right| get_end_time(left).total_cmp(&get_end_time(right))).unwrap_or(0);
        costs[replica] += group.get_cost();
        group.members.iter().for_each(|&index| splits[index] = select_replica(first_rank + replica));
    }
    (splits, costs)
}

impl ReplicaBalancer {
    /// `work_shares` has the initial relative speed of every rank of the group.
    pub fn new(ranks: Range<usize>, work_shares: &[usize], min_kv_token_count: usize) -> Self {
        let total_share: usize = work_shares[ranks.clone()].iter().sum();
        let speeds = work_shares[ranks.clone()].iter().map(|&share| share as f64 / total_share as f64).collect();
        Self { ranks, speeds, costs: Vec::new(), min_kv_token_count }
    }

    /// Returns the split for each sequence of `groups` that minimizes the time of the slowest replica.
    fn assign_sequences(&mut self, groups: &[PrefixGroup], row_count: usize) -> Vec<AttentionSplit> {
        let speeds = &self.speeds;
        let assign = |split_count| {
            assign_groups(groups, split_count, speeds, SHARED_ROW_COST * row_count as f64, self.ranks.start)
        };
        if groups.iter().map(|group| group.read_cost).sum::<f64>() < self.min_kv_token_count as f64 {
            let (splits, _) = assign(groups.len());
            self.costs.clear();
            return splits;
        }
        let get_end_time =
            |costs: &[f64]| costs.iter().zip(speeds).map(|(cost, speed)| cost / speed).fold(0.0, f64::max);
        let assignments = (0..=groups.len().min(speeds.len())).map(assign);
        let best = assignments.min_by(|left, right| get_end_time(&left.1).total_cmp(&get_end_time(&right.1)));
        let (splits, costs) = best.expect("the range of split counts is not empty");
        self.costs = costs;
        splits
    }

    /// `durations_ns` has the time that every rank of the group spent in the attention stages of the last step.
    pub fn record_durations(&mut self, durations_ns: &[u64]) {
        let durations_ns = &durations_ns[self.ranks.clone()];
        let measured_speeds =
            self.costs.iter().zip(durations_ns).map(|(cost, &duration_ns)| cost / duration_ns.max(1) as f64);
        let total_speed: f64 = measured_speeds.clone().sum();
        for (speed, measured_speed) in self.speeds.iter_mut().zip(measured_speeds) {
            *speed += SMOOTHING * (measured_speed / total_speed - *speed);
        }
    }
}

/// Returns, for each entry of `work`, its split on each KV head. `balancers` has one element for each KV head, or none.
pub fn assign_replicas(work: &[AttentionWork], balancers: &mut [ReplicaBalancer]) -> Vec<Vec<AttentionSplit>> {
    let mut groups = group_by_prefix(work);
    groups.sort_by(|left, right| right.get_cost().total_cmp(&left.get_cost()));
    let row_count = work.iter().map(|sequence| sequence.row_count).sum();
    let head_splits: Vec<_> =
        balancers.iter_mut().map(|balancer| balancer.assign_sequences(&groups, row_count)).collect();
    (0..work.len()).map(|index| head_splits.iter().map(|splits| splits[index]).collect()).collect()
}

#[cfg(test)]
mod tests {
    use AttentionSplit::Heads;

    use super::*;

    fn assign_with_balancers(
        balancers: &mut [ReplicaBalancer],
        page_ranges: &[Range<u32>],
    ) -> Vec<Vec<AttentionSplit>> {
        let page_lists: Vec<Vec<u32>> = page_ranges.iter().map(|range| range.clone().collect()).collect();
        let work: Vec<_> = page_lists
            .iter()
            .map(|pages| AttentionWork { pages, context_length: pages.len() * PAGE_TOKEN_COUNT, row_count: 1 })
            .collect();
        assign_replicas(&work, balancers)
    }

    fn assign_page_ranges(work_shares: [usize; 2], page_ranges: &[Range<u32>]) -> Vec<AttentionSplit> {
        assign_with_balancers(&mut [ReplicaBalancer::new(0..2, &work_shares, 1000)], page_ranges).concat()
    }

    #[test]
    fn each_kv_head_follows_the_measured_speeds_of_its_own_replicas() {
        let mut balancers = [0..2, 2..4].map(|ranks| ReplicaBalancer::new(ranks, &[1; 4], 1000));
        let page_ranges: Vec<_> = (0..12).map(|index| 100 * index..100 * (index + 1)).collect();
        for (sequence_durations_ns, expected) in
            [([100, 100, 300, 100], [6, 6, 3, 9]), ([100, 200, 100, 100], [8, 4, 6, 6])]
        {
            let mut sequence_counts = [0; 4];
            for _ in 0..30 {
                let splits = assign_with_balancers(&mut balancers, &page_ranges);
                let count_sequences =
                    |rank: usize| splits.iter().filter(|splits| splits[rank / 2] == select_replica(rank)).count();
                sequence_counts = [0, 1, 2, 3].map(count_sequences);
                let durations_ns = [0, 1, 2, 3].map(|rank| sequence_counts[rank] as u64 * sequence_durations_ns[rank]);
                balancers.iter_mut().for_each(|balancer| balancer.record_durations(&durations_ns));
            }
            assert_eq!(sequence_counts, expected);
        }
    }

    #[test]
    fn short_contexts_and_a_dominant_context_are_split_by_heads() {
        assert_eq!(assign_page_ranges([1, 1], &[0..2, 2..4]), [Heads, Heads]);
        assert_eq!(
            assign_page_ranges([1, 1], &[0..1000, 1000..1010, 1010..1019]),
            [Heads, select_replica(0), select_replica(1)]
        );
    }

    #[test]
    fn a_faster_replica_gets_more_sequences() {
        let splits = assign_page_ranges([1, 3], &[0..10, 10..20, 20..30, 30..40]);
        assert_eq!(splits.iter().filter(|&&split| split == select_replica(1)).count(), 3);
    }

    #[test]
    fn sequences_with_a_shared_prefix_stay_on_one_replica() {
        let splits = assign_page_ranges([1, 1], &[0..100, 200..270, 0..101, 300..360]);
        assert_eq!(splits, [select_replica(0), select_replica(1), select_replica(0), select_replica(1)]);
    }
}
