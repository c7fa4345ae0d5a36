//! Gives the attention of each sequence to one replica of each KV head, so that its KV is read once.

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::AttentionSplit;

/// The cost of the arithmetic for one row and one context token, relative to the cost of reading that token's KV.
const ARITHMETIC_COST: f64 = 1.1;
/// The fixed cost of a row (its query and output projections), in context tokens.
const ROW_COST: f64 = 64.0;

/// How the group stores KV heads.
#[derive(Clone)]
pub struct Replication {
    /// The relative speed of each rank that holds a KV head with the weights of its whole query group, or one entry.
    pub work_shares: Vec<usize>,
    /// Below this many context tokens in a step, reading KV once saves less than reading more weights costs.
    pub min_kv_token_count: usize,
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

/// Returns the split for each entry of `work` that minimizes the time of the slowest replica.
pub fn assign_replicas(work: &[AttentionWork], replication: &Replication) -> Vec<AttentionSplit> {
    let Replication { ref work_shares, min_kv_token_count } = *replication;
    let replica_count = work_shares.len();
    let mut groups = group_by_prefix(work);
    if replica_count == 1 || groups.iter().map(|group| group.read_cost).sum::<f64>() < min_kv_token_count as f64 {
        return vec![AttentionSplit::Heads; work.len()];
    }
    let get_cost = |group: &PrefixGroup| group.read_cost + group.arithmetic_cost;
    groups.sort_by(|left, right| get_cost(right).total_cmp(&get_cost(left)));
    // The `split_count` largest groups are split by heads, so every replica reads them. Each other group goes to the
    // replica that would finish it first.
    let assign_groups = |split_count: usize| {
        let (split_groups, whole_groups) = groups.split_at(split_count);
        let get_split_cost = |group: &PrefixGroup| group.read_cost + group.arithmetic_cost / replica_count as f64;
        let mut loads = vec![split_groups.iter().map(get_split_cost).sum::<f64>(); replica_count];
        let mut splits = vec![AttentionSplit::Heads; work.len()];
        for group in whole_groups {
            let get_end_time = |&replica: &usize| (loads[replica] + get_cost(group)) / work_shares[replica] as f64;
            let replica = (0..replica_count)
                .min_by(|left, right| get_end_time(left).total_cmp(&get_end_time(right)))
                .unwrap_or(0);
            loads[replica] += get_cost(group);
            group.members.iter().for_each(|&index| splits[index] = AttentionSplit::Replica(replica));
        }
        (loads.iter().zip(work_shares).map(|(load, &share)| load / share as f64).fold(0.0, f64::max), splits)
    };
    let assignments = (0..=groups.len().min(replica_count)).map(assign_groups);
    assignments.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, splits)| splits).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use AttentionSplit::{Heads, Replica};

    use super::*;

    fn assign_page_ranges(work_shares: [usize; 2], page_ranges: &[std::ops::Range<u32>]) -> Vec<AttentionSplit> {
        let page_lists: Vec<Vec<u32>> = page_ranges.iter().map(|range| range.clone().collect()).collect();
        let work: Vec<_> = page_lists
            .iter()
            .map(|pages| AttentionWork { pages, context_length: pages.len() * PAGE_TOKEN_COUNT, row_count: 1 })
            .collect();
        assign_replicas(&work, &Replication { work_shares: work_shares.to_vec(), min_kv_token_count: 1000 })
    }

    #[test]
    fn short_contexts_and_a_dominant_context_are_split_by_heads() {
        assert_eq!(assign_page_ranges([1, 1], &[0..2, 2..4]), [Heads, Heads]);
        assert_eq!(assign_page_ranges([1, 1], &[0..1000, 1000..1010, 1010..1019]), [Heads, Replica(0), Replica(1)]);
    }

    #[test]
    fn a_faster_replica_gets_more_sequences() {
        let splits = assign_page_ranges([1, 3], &[0..10, 10..20, 20..30, 30..40]);
        assert_eq!(splits.iter().filter(|&&split| split == Replica(1)).count(), 3);
    }

    #[test]
    fn sequences_with_a_shared_prefix_stay_on_one_replica() {
        let splits = assign_page_ranges([1, 1], &[0..100, 200..270, 0..101, 300..360]);
        assert_eq!(splits, [Replica(0), Replica(1), Replica(0), Replica(1)]);
    }
}
