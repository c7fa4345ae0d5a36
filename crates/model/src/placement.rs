//! Which rank holds the standby copy of each other rank's MLP slices and vocabulary rows, and which of the two copies a
//! step computes. Any choice that covers each slice once gives the same bits. See journal/standby-copies.md.
//!
//! The *primary* of a slice is the rank that computes it by default.

use std::ops::Range;

use caldera_kernels::PANEL_WIDTH;
use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet, split_evenly};
use serde::{Deserialize, Serialize};

use crate::partition::{RankShare, get_slice_width};

/// Reading an expert's weights takes about as long as multiplying them by this many rows.
const EXPERT_READ_ROW_COUNT: u64 = 10;

/// Returns the holder of the standby copy of `primary`'s part of an expert. For each expert this is a rotation of the
/// nodes, so a node holds two parts of it: its own and one standby copy.
pub(crate) fn get_standby_node(primary: NodeId, expert_index: usize, node_count: usize) -> NodeId {
    (primary + 1 + expert_index % (node_count - 1)) % node_count
}

impl RankShare {
    /// Returns the primary whose part of an expert this rank holds as a standby copy.
    pub(crate) fn get_standby_primary(&self, expert_index: usize) -> NodeId {
        (self.rank + self.rank_count - 1 - expert_index % (self.rank_count - 1)) % self.rank_count
    }

    /// Returns the part of `primary`'s `range` that this rank holds, when all peers of `primary` split it in units of
    /// `unit_length`.
    fn split_among_peers(&self, primary: NodeId, range: Range<usize>, unit_length: usize) -> Range<usize> {
        if primary == self.rank {
            return 0..0;
        }
        let peer_index = (self.rank + self.rank_count - 1 - primary) % self.rank_count;
        let units = split_evenly(range.len().div_ceil(unit_length), self.rank_count - 1, peer_index);
        let get_bound = |unit_index: usize| range.end.min(range.start + unit_index * unit_length);
        get_bound(units.start)..get_bound(units.end)
    }

    /// Returns the channels of a dense MLP that this rank computes for an absent `primary`. They may be empty.
    pub fn get_standby_channels(&self, primary: NodeId, ffn_size: usize) -> Range<usize> {
        self.split_among_peers(primary, self.get_primary_channels(primary, ffn_size), get_slice_width(ffn_size))
    }

    /// Returns the token IDs whose logits this rank computes for an absent `primary`. They may be empty.
    pub fn get_standby_vocabulary(&self, primary: NodeId) -> Range<usize> {
        self.split_among_peers(primary, self.get_primary_vocabulary(primary), PANEL_WIDTH)
    }

    /// Returns the token IDs of a row of this rank's logits, in their order.
    pub fn list_vocabulary(&self, assignment: &Assignment) -> [Range<usize>; 2] {
        match assignment.absent_node {
            None => [self.vocabulary.clone(), 0..0],
            Some(node) if node == self.rank => [0..0, 0..0],
            Some(node) => [self.vocabulary.clone(), self.get_standby_vocabulary(node)],
        }
    }
}

/// Who computes the MLP slices and the vocabulary in one step. It is equal on all ranks. By default every rank computes
/// what it owns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The node that computes nothing. All other nodes must be in `standby_nodes`.
    pub absent_node: Option<NodeId>,
    /// The nodes that have loaded their standby copies.
    pub standby_nodes: NodeSet,
    /// For each node, the relative time that it needs for an expert weight. With `None`, only the experts of
    /// `absent_node` move.
    pub expert_costs: Option<[u16; MAX_RANK_COUNT]>,
}

/// The parts of one expert that a rank computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExpertParts {
    pub has_own_part: bool,
    pub has_standby_part: bool,
}

impl Assignment {
    /// Returns the nodes that compute, of a group of `node_count`.
    pub fn get_participants(&self, node_count: usize) -> NodeSet {
        NodeSet::from_count(node_count) - NodeSet::from_iter(self.absent_node)
    }

    /// Returns the parts that `node` computes of each of `experts`, which are pairs of an expert index and a row count.
    /// `channel_counts` has the width of each primary's part.
    ///
    /// Of the nodes that can gain, the slowest passes a part to the holder that would then finish first, until none can.
    /// The arithmetic is on integers, so all nodes reach the same decisions.
    pub fn assign_experts(
        &self,
        node: NodeId,
        channel_counts: &[usize],
        experts: &[(usize, usize)],
    ) -> Vec<ExpertParts> {
        let mut parts = vec![ExpertParts { has_own_part: true, has_standby_part: false }; experts.len()];
        let node_count = channel_counts.len();
        if node_count == 1 || self.absent_node.is_none() && self.expert_costs.is_none() {
            return parts;
        }
        let participants = self.get_participants(node_count);
        let costs = self.expert_costs.unwrap_or([1; _]).map(|cost| u64::from(cost.max(1)));
        let get_work = |row_count: usize| EXPERT_READ_ROW_COUNT + row_count as u64;
        let get_time =
            |work: u64, primary: NodeId, holder: NodeId| work * channel_counts[primary] as u64 * costs[holder];
        let total_work: u64 = experts.iter().map(|&(_, row_count)| get_work(row_count)).sum();
        let mut times: Vec<_> = (0..node_count).map(|primary| get_time(total_work, primary, primary)).collect();
        let mut move_part = |times: &mut [u64], index: usize, primary: NodeId, holder: NodeId| {
            let work = get_work(experts[index].1);
            times[primary] -= get_time(work, primary, primary);
            times[holder] += get_time(work, primary, holder);
            parts[index].has_own_part &= primary != node;
            parts[index].has_standby_part |= holder == node;
        };
        if let Some(primary) = self.absent_node {
            for (index, &(expert_index, _)) in experts.iter().enumerate() {
                move_part(&mut times, index, primary, get_standby_node(primary, expert_index, node_count));
            }
        }
        // The experts of one class have the same standby nodes. Each primary passes them on in their order.
        let mut classes = vec![Vec::new(); node_count - 1];
        (0..).zip(experts).for_each(|(index, (expert_index, _))| classes[expert_index % (node_count - 1)].push(index));
        let mut moved_counts = [[0; MAX_RANK_COUNT]; MAX_RANK_COUNT];
        let holders = self.standby_nodes & participants;
        let mut primaries: Vec<_> = participants.iter().collect();
        loop {
            let find_move = |&primary: &NodeId| {
                let moves = classes.iter().enumerate().filter_map(|(class, indexes)| {
                    let index: usize = *indexes.get(moved_counts[primary][class])?;
                    let holder = get_standby_node(primary, class, node_count);
                    let end_time = times[holder] + get_time(get_work(experts[index].1), primary, holder);
                    (holders.contains(holder) && end_time < times[primary])
                        .then_some((end_time, primary, class, index, holder))
                });
                moves.min()
            };
            primaries.sort_by_key(|&node| times[node]);
            let Some((_, primary, class, index, holder)) = primaries.iter().rev().find_map(find_move) else { break };
            moved_counts[primary][class] += 1;
            move_part(&mut times, index, primary, holder);
        }
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHANNEL_COUNTS: [usize; 8] = [224, 160, 224, 160, 224, 160, 224, 160];

    /// Returns 87 of 310 experts, with uneven row counts.
    fn list_experts() -> Vec<(usize, usize)> {
        (0..310)
            .filter(|index| index * index % 101 < 28)
            .map(|index| (index, 1 + index % 11 / 4 * (index % 3)))
            .collect()
    }

    /// Asserts that every part is computed once, and returns the time of each node.
    fn compute_times(assignment: Assignment) -> Vec<u64> {
        let experts = list_experts();
        let parts: Vec<_> = (0..8).map(|node| assignment.assign_experts(node, &CHANNEL_COUNTS, &experts)).collect();
        let mut times = vec![0; 8];
        for (index, &(expert_index, row_count)) in experts.iter().enumerate() {
            for primary in 0..8 {
                let holder = get_standby_node(primary, expert_index, 8);
                let is_moved = parts[holder][index].has_standby_part;
                assert_ne!(parts[primary][index].has_own_part, is_moved);
                assert!(!is_moved || assignment.standby_nodes.contains(holder));
                let node = if is_moved { holder } else { primary };
                let cost = assignment.expert_costs.map_or(1, |costs| u64::from(costs[node]));
                times[node] += (EXPERT_READ_ROW_COUNT + row_count as u64) * CHANNEL_COUNTS[primary] as u64 * cost;
            }
        }
        times
    }

    #[track_caller]
    fn assert_balanced(times: &[u64]) {
        let (max_time, mean_time) = (times.iter().max().unwrap(), times.iter().sum::<u64>() / times.len() as u64);
        assert!(max_time * 100 < mean_time * 103, "{times:?}");
    }

    #[test]
    fn the_peers_of_an_absent_node_finish_together() {
        for absent_node in 0..8 {
            let standby_nodes = NodeSet::from_count(8).without(absent_node);
            let mut times =
                compute_times(Assignment { absent_node: Some(absent_node), standby_nodes, expert_costs: None });
            assert_eq!(times.remove(absent_node), 0);
            assert_balanced(&times);
        }
    }

    #[test]
    fn experts_leave_slow_nodes_only_for_loaded_standby_copies() {
        let mut costs = [100; MAX_RANK_COUNT];
        (costs[2], costs[5]) = (300, 150);
        let assignment =
            Assignment { absent_node: None, standby_nodes: NodeSet::from_count(8), expert_costs: Some(costs) };
        assert_balanced(&compute_times(assignment));
        let unmoved_times = compute_times(Assignment { standby_nodes: NodeSet::EMPTY, ..assignment });
        let times = compute_times(Assignment { standby_nodes: NodeSet::from_node(3), ..assignment });
        assert!(times[2] < unmoved_times[2] && times[3] > unmoved_times[3]);
    }
}
