//! Which rank holds the standby copies of each other rank's MLP slices and vocabulary rows, and which of the copies a
//! step computes. Any choice that covers each slice once gives the same bits. See journal/standby-copies.md.
//!
//! The *primary* of a slice is the rank that computes it by default.

use std::ops::Range;

use caldera_kernels::PANEL_WIDTH;
use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet, split_evenly};
use serde::{Deserialize, Serialize};

use crate::partition::{RankShare, get_slice_width};
use crate::subgroups::MirrorPairing;

/// Reading an expert's weights takes about as long as multiplying them by this many rows.
const EXPERT_READ_ROW_COUNT: u64 = 10;

/// The most nodes that a step can do without, and so the most standby copies of a slice.
pub const MAX_ABSENT_COUNT: usize = 2;
/// The index of the copy that has all slices and vocabulary rows of the rank's mirror.
pub(crate) const MIRROR_COPY_INDEX: usize = MAX_ABSENT_COUNT;

/// Returns how many ranks after its primary a standby copy of a part of an expert is. For each expert and `copy_index`
/// this is a rotation of the nodes, so a node holds one such copy. The pairs of distances are all equally frequent.
fn get_standby_distance(expert_index: usize, copy_index: usize, node_count: usize) -> usize {
    let peer_count = node_count - 1;
    let shift = if copy_index == 0 { 0 } else { 1 + expert_index / peer_count % (peer_count - 1) };
    1 + (expert_index + shift) % peer_count
}

fn get_standby_node(primary: NodeId, expert_index: usize, copy_index: usize, node_count: usize) -> NodeId {
    (primary + get_standby_distance(expert_index, copy_index, node_count)) % node_count
}

/// One peer's portion of a primary's dense MLPs and vocabulary. Copy 0 is on that peer, and copy 1 on the next one.
/// The portion of `MIRROR_COPY_INDEX` is everything, on the primary's mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StandbyPortion {
    pub primary: NodeId,
    pub copy_index: usize,
}

impl RankShare {
    /// Returns the primary whose part of an expert this rank holds as standby copy `copy_index`, or `None` if that is its
    /// mirror's part and copy 0 already has it.
    pub(crate) fn get_standby_primary(&self, expert_index: usize, copy_index: usize) -> Option<NodeId> {
        if copy_index == MIRROR_COPY_INDEX {
            return Some(self.get_mirror()).filter(|&mirror| self.get_standby_primary(expert_index, 0) != Some(mirror));
        }
        let distance = get_standby_distance(expert_index, copy_index, self.rank_count);
        Some((self.rank + self.rank_count - distance) % self.rank_count)
    }

    fn get_mirror(&self) -> NodeId {
        self.pairing.get_mirror(self.rank, self.rank_count)
    }

    /// `copy_index` is at most `MIRROR_COPY_INDEX`.
    pub(crate) fn has_copy(&self, copy_index: usize) -> bool {
        match copy_index {
            MIRROR_COPY_INDEX => self.has_mirror_copies,
            _ => self.has_standby_copies && copy_index < self.max_absent_count,
        }
    }

    /// Returns the most standby copies of one expert that this rank computes in a step.
    pub fn count_standby_copies(&self) -> usize {
        // A step with subgroups has no absent node, so it uses only copy 0 and the mirror's.
        let count = if self.has_mirror_copies { self.max_absent_count.max(2) } else { self.max_absent_count };
        if self.has_standby_copies { count } else { 0 }
    }

    /// Returns the ranks that compute the same rows as this one.
    pub fn get_participants(&self, assignment: &Assignment) -> NodeSet {
        assignment.get_peers(self.rank, self.rank_count)
    }

    /// Returns the index of the peer that has copy 0 of `portion`. The peers follow their primary cyclically.
    fn get_peer_index(&self, StandbyPortion { primary, copy_index }: StandbyPortion) -> usize {
        let (own_index, peer_count) =
            ((self.rank + self.rank_count - 1 - primary) % self.rank_count, self.rank_count - 1);
        (own_index + peer_count - copy_index) % peer_count
    }

    /// Returns the portions that this rank computes for absent nodes, or for its mirror.
    pub fn list_standby_portions(&self, assignment: &Assignment) -> impl Iterator<Item = StandbyPortion> + use<'_> {
        let Assignment { absent_nodes, subgroups, .. } = *assignment;
        let mirror_portion =
            subgroups.map(|_| StandbyPortion { primary: self.get_mirror(), copy_index: MIRROR_COPY_INDEX });
        let list_copies =
            |primary| (0..self.max_absent_count).map(move |copy_index| StandbyPortion { primary, copy_index });
        let portions = absent_nodes.iter().flat_map(list_copies).filter(move |&portion| {
            let first_holder = (portion.primary + 1 + self.get_peer_index(portion)) % self.rank_count;
            portion.copy_index == 0 || absent_nodes.contains(first_holder)
        });
        portions.chain(mirror_portion)
    }

    /// Returns `portion` of its primary's `range`, which all peers split in units of `unit_length`.
    fn split_among_peers(&self, portion: StandbyPortion, range: Range<usize>, unit_length: usize) -> Range<usize> {
        if portion.copy_index == MIRROR_COPY_INDEX {
            return if portion.primary == self.get_mirror() { range } else { 0..0 };
        }
        if portion.primary == self.rank {
            return 0..0;
        }
        let units = split_evenly(range.len().div_ceil(unit_length), self.rank_count - 1, self.get_peer_index(portion));
        let get_bound = |unit_index: usize| range.end.min(range.start + unit_index * unit_length);
        get_bound(units.start)..get_bound(units.end)
    }

    /// Returns the channels of a dense MLP in `portion`. They may be empty.
    pub fn get_standby_channels(&self, portion: StandbyPortion, ffn_size: usize) -> Range<usize> {
        self.split_among_peers(portion, self.get_primary_channels(portion.primary, ffn_size), get_slice_width(ffn_size))
    }

    /// Returns the token IDs in `portion`. They may be empty.
    pub fn get_standby_vocabulary(&self, portion: StandbyPortion) -> Range<usize> {
        self.split_among_peers(portion, self.get_primary_vocabulary(portion.primary), PANEL_WIDTH)
    }

    /// Returns the token IDs of a row of this rank's logits, in their order.
    pub fn list_vocabulary(&self, assignment: &Assignment) -> Vec<Range<usize>> {
        if assignment.absent_nodes.contains(self.rank) {
            return Vec::new();
        }
        let portions = self.list_standby_portions(assignment).map(|portion| self.get_standby_vocabulary(portion));
        std::iter::once(self.vocabulary.clone()).chain(portions).collect()
    }
}

/// Who computes the MLP slices and the vocabulary in one step. It is equal on all ranks. By default every rank computes
/// what it owns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The nodes that compute nothing, at most `RankShare::max_absent_count`. All others must be in `standby_nodes`.
    pub absent_nodes: NodeSet,
    /// The nodes that have loaded their standby copies.
    pub standby_nodes: NodeSet,
    /// For each node, the relative time that it needs for an expert weight. With `None`, only the experts of
    /// `absent_nodes` move.
    pub expert_costs: Option<[u16; MAX_RANK_COUNT]>,
    /// `Some` if each subgroup computes other segments. No node may then be absent, and all must have loaded their mirror
    /// copies. The pairing is that of their `RankShare`.
    pub subgroups: Option<MirrorPairing>,
}

/// Which parts of one expert a rank computes: its own, and then each of its standby copies.
pub type ExpertParts = [bool; 2 + MIRROR_COPY_INDEX];

impl Assignment {
    /// Returns the nodes that compute, of a group of `node_count`.
    pub fn get_participants(&self, node_count: usize) -> NodeSet {
        NodeSet::from_count(node_count) - self.absent_nodes
    }

    /// Returns the nodes that compute the same rows as `node`: its subgroup, or else all participants.
    pub fn get_peers(&self, node: NodeId, node_count: usize) -> NodeSet {
        match self.subgroups {
            Some(pairing) => pairing.list_subgroups(node_count)[pairing.get_subgroup_index(node, node_count)],
            None => self.get_participants(node_count),
        }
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
        let mut parts = vec![[true, false, false, false]; experts.len()];
        let node_count = channel_counts.len();
        if let Some(mirror) = self.subgroups.map(|pairing| pairing.get_mirror(node, node_count)) {
            for (parts, &(expert_index, _)) in parts.iter_mut().zip(experts) {
                let is_in_first_copy = get_standby_node(mirror, expert_index, 0, node_count) == node;
                parts[1 + if is_in_first_copy { 0 } else { MIRROR_COPY_INDEX }] = true;
            }
        }
        if node_count == 1 || self.absent_nodes.is_empty() && self.expert_costs.is_none() {
            return parts;
        }
        let participants = self.get_peers(node, node_count);
        // For each primary, the node that computes its parts unless they move.
        let mirror_if_outside = |primary| match self.subgroups.filter(|_| !participants.contains(primary)) {
            Some(pairing) => pairing.get_mirror(primary, node_count),
            None => primary,
        };
        let defaults: Vec<_> = (0..node_count).map(mirror_if_outside).collect();
        let costs = self.expert_costs.unwrap_or([1; _]).map(|cost| u64::from(cost.max(1)));
        let get_work = |row_count: usize| EXPERT_READ_ROW_COUNT + row_count as u64;
        let get_time =
            |work: u64, primary: NodeId, holder: NodeId| work * channel_counts[primary] as u64 * costs[holder];
        let total_work: u64 = experts.iter().map(|&(_, row_count)| get_work(row_count)).sum();
        let mut times = vec![0; node_count];
        (0..).zip(&defaults).for_each(|(primary, &default)| times[default] += get_time(total_work, primary, default));
        let mut move_part = |times: &mut [u64], index: usize, primary: NodeId, copy_index: usize| {
            let (holder, work) =
                (get_standby_node(primary, experts[index].0, copy_index, node_count), get_work(experts[index].1));
            times[defaults[primary]] -= get_time(work, primary, defaults[primary]);
            times[holder] += get_time(work, primary, holder);
            parts[index][if primary == node { 0 } else { 1 + MIRROR_COPY_INDEX }] &= defaults[primary] != node;
            parts[index][1 + copy_index] |= holder == node;
        };
        for primary in self.absent_nodes {
            for (index, &(expert_index, _)) in experts.iter().enumerate() {
                let first_holder = get_standby_node(primary, expert_index, 0, node_count);
                move_part(&mut times, index, primary, usize::from(self.absent_nodes.contains(first_holder)));
            }
        }
        // The experts of one class have the same holders of copy 0. Each primary passes them on in their order.
        let mut classes = vec![Vec::new(); node_count - 1];
        (0..).zip(experts).for_each(|(index, (expert_index, _))| classes[expert_index % (node_count - 1)].push(index));
        let mut moved_counts = [[0; MAX_RANK_COUNT]; MAX_RANK_COUNT];
        let holders = self.standby_nodes & participants;
        let mut primaries: Vec<_> = self.get_participants(node_count).iter().collect();
        loop {
            let find_move = |&primary: &NodeId| {
                let moves = classes.iter().enumerate().filter_map(|(class, indexes)| {
                    let index: usize = *indexes.get(moved_counts[primary][class])?;
                    let holder = get_standby_node(primary, class, 0, node_count);
                    let end_time = times[holder] + get_time(get_work(experts[index].1), primary, holder);
                    (holders.contains(holder) && end_time < times[defaults[primary]])
                        .then_some((end_time, primary, class, index))
                });
                moves.min()
            };
            primaries.sort_by_key(|&primary| times[defaults[primary]]);
            let Some((_, primary, class, index)) = primaries.iter().rev().find_map(find_move) else { break };
            moved_counts[primary][class] += 1;
            move_part(&mut times, index, primary, 0);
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
            for (primary, channel_count) in CHANNEL_COUNTS.into_iter().enumerate() {
                let holders =
                    [primary].into_iter().chain([0, 1].map(|copy| get_standby_node(primary, expert_index, copy, 8)));
                let nodes = holders.enumerate().filter(|&(part, holder)| parts[holder][index][part]);
                let [(_, node)] = Vec::from_iter(nodes)[..] else { panic!("expert {expert_index} of node {primary}") };
                assert!(node == primary || assignment.standby_nodes.contains(node));
                let cost = assignment.expert_costs.map_or(1, |costs| u64::from(costs[node]));
                times[node] += (EXPERT_READ_ROW_COUNT + row_count as u64) * channel_count as u64 * cost;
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
            let mut times = compute_times(Assignment {
                absent_nodes: NodeSet::from_node(absent_node),
                standby_nodes,
                ..Assignment::default()
            });
            assert_eq!(times.remove(absent_node), 0);
            assert_balanced(&times);
        }
    }

    #[test]
    fn the_peers_of_two_absent_nodes_finish_together() {
        for absent_nodes in (0..8).flat_map(|high| (0..high).map(move |low| NodeSet::from_iter([low, high]))) {
            let standby_nodes = NodeSet::from_count(8) - absent_nodes;
            let times = compute_times(Assignment { absent_nodes, standby_nodes, ..Assignment::default() });
            assert!(absent_nodes.iter().all(|node| times[node] == 0));
            assert_balanced(&Vec::from_iter(standby_nodes.iter().map(|node| times[node])));
        }
    }

    #[test]
    fn each_subgroup_computes_every_part_once_and_relieves_a_slow_node() {
        let (experts, mut costs) = (list_experts(), [100; MAX_RANK_COUNT]);
        costs[2..4].fill(140);
        for pairing in [MirrorPairing::Adjacent, MirrorPairing::Halves] {
            let (standby_nodes, subgroups) = (NodeSet::from_count(8), Some(pairing));
            let assignment =
                Assignment { standby_nodes, subgroups, expert_costs: Some(costs), ..Assignment::default() };
            for subgroup in pairing.list_subgroups(8) {
                let (mut counts, mut times) = (vec![[0; 8]; experts.len()], Vec::new());
                for node in subgroup {
                    let (parts, mut time) = (assignment.assign_experts(node, &[192; 8], &experts), 0);
                    for (index, &(expert_index, row_count)) in experts.iter().enumerate() {
                        let first_primary = (node + 8 - get_standby_distance(expert_index, 0, 8)) % 8;
                        let mirror = Some(pairing.get_mirror(node, 8)).filter(|&mirror| mirror != first_primary);
                        let primaries = [Some(node), Some(first_primary), None, mirror].into_iter().zip(parts[index]);
                        for (primary, _) in primaries.filter(|&(_, is_computed)| is_computed) {
                            counts[index][primary.unwrap()] += 1;
                            time += (EXPERT_READ_ROW_COUNT + row_count as u64) * u64::from(costs[node]);
                        }
                    }
                    times.push(time);
                }
                assert!(counts.iter().all(|counts| *counts == [1; 8]));
                assert_balanced(&times);
            }
        }
    }

    #[test]
    fn experts_leave_slow_nodes_only_for_loaded_standby_copies() {
        let mut costs = [100; MAX_RANK_COUNT];
        (costs[2], costs[5]) = (300, 150);
        let assignment = Assignment {
            absent_nodes: NodeSet::EMPTY,
            standby_nodes: NodeSet::from_count(8),
            expert_costs: Some(costs),
            subgroups: None,
        };
        assert_balanced(&compute_times(assignment));
        let unmoved_times = compute_times(Assignment { standby_nodes: NodeSet::EMPTY, ..assignment });
        let times = compute_times(Assignment { standby_nodes: NodeSet::from_node(3), ..assignment });
        assert!(times[2] < unmoved_times[2] && times[3] > unmoved_times[3]);
    }
}
