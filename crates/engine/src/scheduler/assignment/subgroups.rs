//! Divides the segments of a batch between the two subgroups, so that both end together. See journal/subgroups.md.

use caldera_system::NodeSet;

use super::attention::{AttentionWork, get_arithmetic_cost, group_by_prefix};
use crate::protocol::NodeLoad;

/// The weight of the last step in the rates and the speeds.
const SMOOTHING: f64 = 0.2;
/// The time of a row outside attention, in context tokens, until a step has measured it.
const INITIAL_ROW_COST: f64 = 20_000.0;
/// One step counts as at most this many times the expected ratio of the subgroups' times, so that a pause moves few rows.
const MAX_SAMPLE_RATIO: f64 = 1.5;
const MAX_SLOWDOWN: f64 = 8.0;

/// The work of one subgroup.
#[derive(Clone, Copy, Default)]
struct SubgroupLoad {
    /// In context tokens.
    attention_cost: f64,
    row_count: f64,
}

pub struct Division {
    /// The subgroup of each segment.
    pub indexes: Vec<usize>,
    /// The predicted time of the slower subgroup, relative to the mean of both.
    pub imbalance: f64,
    loads: [SubgroupLoad; 2],
}

pub struct SubgroupBalancer {
    pub subgroups: [NodeSet; 2],
    /// The time of a row outside attention, in context tokens.
    row_cost: f64,
    /// The time that the second subgroup needs for equal work, relative to the first.
    slowdown: f64,
}

impl SubgroupBalancer {
    /// `work_shares` has the initial relative speed of every node.
    pub fn new(subgroups: [NodeSet; 2], work_shares: &[usize]) -> Self {
        let [first, second] = subgroups.map(|nodes| nodes.iter().map(|node| work_shares[node] as f64).sum::<f64>());
        Self {
            subgroups,
            row_cost: INITIAL_ROW_COST,
            slowdown: (first / second).clamp(1.0 / MAX_SLOWDOWN, MAX_SLOWDOWN),
        }
    }

    fn get_cost(&self, load: SubgroupLoad) -> f64 {
        load.attention_cost + self.row_cost * load.row_count
    }

    fn predict_time(&self, load: SubgroupLoad, subgroup_index: usize) -> f64 {
        self.get_cost(load) * [1.0, self.slowdown][subgroup_index]
    }

    /// Gives each entry of `work`, the largest first, to the subgroup that would finish it first. A subgroup with one of its
    /// `missing_nodes` cannot take it. Returns `None` if an entry fits neither subgroup, or one would be idle.
    pub fn divide_work(&self, work: &[AttentionWork]) -> Option<Division> {
        // A subgroup reads a shared prefix once.
        let mut prefix_indexes = vec![0; work.len()];
        for (prefix_index, group) in group_by_prefix(work).iter().enumerate() {
            group.members.iter().for_each(|&index| prefix_indexes[index] = prefix_index);
        }
        let add_entry = |load: SubgroupLoad, entry: &AttentionWork, is_prefix_read: bool| SubgroupLoad {
            attention_cost: load.attention_cost
                + get_arithmetic_cost(entry)
                + if is_prefix_read { 0.0 } else { entry.context_length as f64 },
            row_count: load.row_count + entry.row_count as f64,
        };
        let list_candidates = |index: usize| {
            (0..2)
                .filter(move |&subgroup_index| (self.subgroups[subgroup_index] & work[index].missing_nodes).is_empty())
        };
        let mut order: Vec<_> = (0..work.len()).collect();
        let get_cost = |index: usize| self.get_cost(add_entry(SubgroupLoad::default(), &work[index], false));
        order.sort_by(|&left, &right| get_cost(right).total_cmp(&get_cost(left)));
        // The entries without a choice come first, so that the others can compensate for them.
        order.sort_by_key(|&index| list_candidates(index).count());
        let (mut indexes, mut loads) = (vec![0; work.len()], [SubgroupLoad::default(); 2]);
        let mut read_prefixes = vec![[false; 2]; work.len()];
        for index in order {
            let is_prefix_read = &mut read_prefixes[prefix_indexes[index]];
            let new_loads = [0, 1].map(|side| add_entry(loads[side], &work[index], is_prefix_read[side]));
            let get_end_time = |&side: &usize| self.predict_time(new_loads[side], side);
            let side =
                list_candidates(index).min_by(|left, right| get_end_time(left).total_cmp(&get_end_time(right)))?;
            (indexes[index], loads[side], is_prefix_read[side]) = (side, new_loads[side], true);
        }
        let [first, second] = [0, 1].map(|side| self.predict_time(loads[side], side));
        let imbalance = 2.0 * first.max(second) / (first + second);
        loads.iter().all(|load| load.row_count > 0.0).then_some(Division { indexes, imbalance, loads })
    }

    /// `node_loads` has an entry for each node, from the step of `division`.
    pub fn record_loads(&mut self, division: &Division, node_loads: &[NodeLoad]) {
        let sum_nodes = |get_ns: fn(&NodeLoad) -> u64| node_loads.iter().map(get_ns).sum::<u64>().max(1) as f64;
        let (attention_ns, other_ns) =
            (sum_nodes(|load| load.attention_ns), sum_nodes(|load| load.busy_ns.saturating_sub(load.attention_ns)));
        let [first, second] = division.loads;
        let token_ns = attention_ns / (first.attention_cost + second.attention_cost);
        self.row_cost += SMOOTHING * (other_ns / (first.row_count + second.row_count) / token_ns - self.row_cost);

        // The other nodes of a subgroup wait for its slowest.
        let [first_ns, second_ns] =
            self.subgroups.map(|nodes| nodes.iter().map(|node| node_loads[node].busy_ns).fold(1, u64::max) as f64);
        let ratio = second_ns / first_ns * self.predict_time(first, 0) / self.predict_time(second, 1);
        let factor = libm::pow(ratio.clamp(1.0 / MAX_SAMPLE_RATIO, MAX_SAMPLE_RATIO), SMOOTHING);
        self.slowdown = (self.slowdown * factor).clamp(1.0 / MAX_SLOWDOWN, MAX_SLOWDOWN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_balancer() -> SubgroupBalancer {
        SubgroupBalancer::new([NodeSet::from_iter([0, 1]), NodeSet::from_iter([2, 3])], &[1; 4])
    }

    /// Each sequence is its context length and the nodes that lack its pages.
    fn divide_sequences(balancer: &SubgroupBalancer, sequences: &[(usize, &[usize])]) -> Option<Division> {
        let pages = Vec::from_iter(0..sequences.len() as u32);
        let work = sequences.iter().zip(pages.chunks(1)).map(|(&(context_length, nodes), pages)| AttentionWork {
            pages,
            context_length,
            row_count: 1,
            missing_nodes: nodes.iter().copied().collect(),
        });
        balancer.divide_work(&Vec::from_iter(work))
    }

    #[test]
    fn a_long_context_counts_as_several_rows() {
        let mut sequences = [(100, &[][..]); 5];
        sequences[2].0 = 30_000;
        assert_eq!(divide_sequences(&create_balancer(), &sequences).unwrap().indexes, [1, 1, 0, 1, 1]);
    }

    #[test]
    fn a_subgroup_gets_only_the_sequences_whose_pages_it_has() {
        let divide = |sequences: &[_]| divide_sequences(&create_balancer(), sequences).map(|division| division.indexes);
        assert_eq!(divide(&[(9, &[]), (9, &[1]), (9, &[0]), (9, &[])]).unwrap(), [0, 1, 1, 0]);
        assert_eq!(divide(&[(9, &[]), (9, &[1, 2])]), None);
        assert_eq!(divide(&[(9, &[3]), (9, &[2])]), None);
        assert_eq!(divide(&[(9, &[])]), None);
    }

    #[test]
    fn a_subgroup_with_a_slow_node_gets_fewer_sequences() {
        let (mut balancer, mut counts) = (create_balancer(), [0; 2]);
        for _ in 0..40 {
            let division = divide_sequences(&balancer, &[(100, &[][..]); 16]).unwrap();
            counts = division.loads.map(|load| load.row_count as u64);
            let busy_ns = [1000 * counts[0], 1000 * counts[0], 3000 * counts[1], 1000 * counts[1]];
            let loads = busy_ns.map(|busy_ns| NodeLoad { busy_ns, attention_ns: busy_ns / 4, ..NodeLoad::default() });
            balancer.record_loads(&division, &loads);
        }
        assert_eq!(counts, [12, 4]);
    }
}
