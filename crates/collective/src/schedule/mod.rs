//! All-reduce schedules for any connected link graph.
//!
//! One construction yields every schedule. The values are split into one bucket per root group. Each bucket is reduced
//! along shortest paths to every rank of its group, and then broadcast from the nearest such rank. One group of all
//! ranks needs the fewest hops (one-shot on a mesh, recursive doubling on a cube). One group per rank needs the fewest
//! bytes (two-shot on a mesh, halving and doubling on a cube). Groups of 2, 4 or 8 lie between these.

mod cost;
mod plan;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use caldera_system::NodeSet;
pub use cost::{AllReduceEstimator, CostEstimate, LinkModel};
pub(crate) use plan::{RankPlan, ReceivedSum, Sum};

use crate::topology::{Topology, TopologyKind};
use crate::transport::frame::Operation;

/// Identifies a partial sum at one rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PartialId {
    pub(crate) bucket: usize,
    pub(crate) coverage: NodeSet,
}

/// One partial sum on one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Transfer {
    pub(crate) sender: usize,
    pub(crate) receiver: usize,
    pub(crate) partial: PartialId,
}

#[derive(Clone, Debug)]
pub(crate) struct Schedule {
    pub(crate) name: String,
    pub(crate) bucket_count: usize,
    /// An all-reduce, a reduce-scatter or an all-gather.
    pub(crate) operation: Operation,
    /// The transfers of each round, sorted.
    pub(crate) rounds: Vec<Vec<Transfer>>,
    /// For (rank, partial sum), the coverages of the received partial sums that the rank adds to its own values. A
    /// partial sum without an entry is forwarded as received.
    pub(crate) operands: BTreeMap<(usize, PartialId), Vec<NodeSet>>,
}

/// Shortest paths to a set of roots.
struct Forest {
    parents: Vec<Option<usize>>,
    subtrees: Vec<NodeSet>,
    heights: Vec<usize>,
}

impl Forest {
    fn new(graph: &Topology, roots: NodeSet) -> Self {
        let parents = graph.compute_next_hops(roots);
        let (mut subtrees, mut heights) = (vec![NodeSet::EMPTY; parents.len()], vec![0; parents.len()]);
        for rank in 0..parents.len() {
            for (distance, ancestor) in std::iter::successors(Some(rank), |&rank| parents[rank]).enumerate() {
                subtrees[ancestor].insert(rank);
                heights[ancestor] = heights[ancestor].max(distance);
            }
        }
        Self { parents, subtrees, heights }
    }

    /// Returns (child, parent) pairs.
    fn iterate_edges(&self) -> impl Iterator<Item = (usize, usize)> {
        self.parents.iter().enumerate().filter_map(|(child, parent)| Some((child, (*parent)?)))
    }

    fn get_height(&self) -> usize {
        self.heights.iter().copied().max().unwrap_or(0)
    }
}

impl Schedule {
    fn new(name: String, graph: &Topology, root_groups: &[NodeSet]) -> Self {
        let mut transfer_rounds = BTreeMap::new();
        let mut operands = BTreeMap::new();
        let mut reduce_round_count = 0;
        for (bucket, &roots) in root_groups.iter().enumerate() {
            for tree in roots.iter().map(|root| Forest::new(graph, NodeSet::from_node(root))) {
                reduce_round_count = reduce_round_count.max(tree.get_height());
                for (rank, &coverage) in tree.subtrees.iter().enumerate() {
                    // The height is the largest distance from `rank` within `coverage`, so it is equal in all trees.
                    let partial = PartialId { bucket, coverage };
                    let children = tree.iterate_edges().filter(|&(_, parent)| parent == rank);
                    operands
                        .entry((rank, partial))
                        .or_insert(children.map(|(child, _)| tree.subtrees[child]).collect());
                    if let Some(receiver) = tree.parents[rank] {
                        transfer_rounds.insert(Transfer { sender: rank, receiver, partial }, tree.heights[rank]);
                    }
                }
            }
        }
        // The broadcast mirrors a reduction in time, which merges the most buckets into each frame.
        let forests: Vec<_> = root_groups.iter().map(|&roots| Forest::new(graph, roots)).collect();
        let round_count = reduce_round_count + forests.iter().map(Forest::get_height).max().unwrap_or(0);
        for (bucket, forest) in forests.iter().enumerate() {
            let partial = PartialId { bucket, coverage: graph.get_members() };
            for (receiver, sender) in forest.iterate_edges() {
                transfer_rounds
                    .insert(Transfer { sender, receiver, partial }, round_count - 1 - forest.heights[receiver]);
            }
        }
        let mut rounds = vec![Vec::new(); round_count];
        transfer_rounds.into_iter().for_each(|(transfer, round)| rounds[round].push(transfer));
        Self { name, bucket_count: root_groups.len(), operation: Operation::AllReduce, rounds, operands }
    }

    /// Returns the reduction of bucket `i` to member `i`, without the broadcast.
    pub(crate) fn create_reduce_scatter(topology: &Topology) -> Self {
        let roots: Vec<NodeSet> = topology.iterate_members().map(NodeSet::from_node).collect();
        let mut schedule =
            Self { operation: Operation::ReduceScatter, ..Self::new("reduce-scatter".into(), topology, &roots) };
        schedule.rounds.truncate(topology.compute_diameter());
        schedule
    }

    /// Returns the broadcast of bucket `i` from member `i`, in which each transfer is as early as possible.
    pub(crate) fn create_all_gather(topology: &Topology) -> Self {
        let (mut rounds, mut operands) = (vec![Vec::new(); topology.compute_diameter()], BTreeMap::new());
        for (bucket, source) in topology.iterate_members().enumerate() {
            let partial = PartialId { bucket, coverage: NodeSet::from_node(source) };
            let tree = Forest::new(topology, partial.coverage);
            operands.insert((source, partial), Vec::new());
            for (receiver, sender) in tree.iterate_edges() {
                let distance = std::iter::successors(tree.parents[sender], |&rank| tree.parents[rank]).count();
                rounds[distance].push(Transfer { sender, receiver, partial });
            }
        }
        rounds.iter_mut().for_each(|transfers| transfers.sort_unstable());
        Self {
            name: "all-gather".into(),
            bucket_count: operands.len(),
            operation: Operation::AllGather,
            rounds,
            operands,
        }
    }
}

/// Merges pairs of groups along the links that routes use last.
fn merge_root_groups(graph: &Topology, groups: &[NodeSet]) -> Vec<NodeSet> {
    let mut links = graph.get_links();
    links.sort_by_key(|&(low, high)| std::cmp::Reverse(graph.get_link_sort_key(low, high)));
    let (mut unmerged, mut merged) = (groups.to_vec(), Vec::new());
    for (low, high) in links {
        let find_group = |rank: usize| unmerged.iter().copied().find(|group| group.contains(rank));
        if let (Some(first), Some(second)) = (find_group(low), find_group(high))
            && first != second
        {
            unmerged.retain(|&group| group != first && group != second);
            merged.push(first | second);
        }
    }
    merged.extend(unmerged);
    merged.sort_unstable();
    merged
}

/// Returns the schedules among which the cost model chooses.
pub(crate) fn generate_schedules(topology: &Topology) -> Vec<Schedule> {
    let rank_count = topology.get_rank_count();
    let mut schedules = vec![Schedule::new("direct".into(), topology, &[topology.get_members()])];
    let mut groups: Vec<NodeSet> = topology.iterate_members().map(NodeSet::from_node).collect();
    while groups.len() > 1 {
        // The bucket of a smaller group can cost a round, as when `cliques` lacks a node.
        let max_size = groups.iter().map(|group| group.len()).max();
        let largest_groups: Vec<_> = groups.iter().copied().filter(|group| Some(group.len()) == max_size).collect();
        let has_choice = (2..groups.len()).contains(&largest_groups.len());
        for (root_groups, suffix) in
            [(&groups, "")].into_iter().chain(has_choice.then_some((&largest_groups, "-largest")))
        {
            let schedule = Schedule::new(format!("scatter-{}{suffix}", root_groups.len()), topology, root_groups);
            // Larger groups send more bytes, so they must save a round.
            if schedules[1..].iter().all(|finer| schedule.rounds.len() < finer.rounds.len()) {
                schedules.push(schedule);
            }
        }
        let merged = merge_root_groups(topology, &groups);
        // A star merges only one pair at a time, and those groups are too uneven to win.
        if 3 * merged.len() > 2 * groups.len() + 1 {
            break;
        }
        groups = merged;
    }
    // On a mesh that lacks some links, the ranks that still have all of theirs scatter in two rounds.
    let hubs = topology.iterate_members().filter(|&rank| topology.compute_eccentricity(rank) == 1);
    let hubs: Vec<_> = hubs.map(NodeSet::from_node).collect();
    if (2..topology.get_members().len()).contains(&hubs.len()) {
        schedules.push(Schedule::new(format!("scatter-{}-hubs", hubs.len()), topology, &hubs));
    }
    // Schedules with fewer frames win when CPU time matters more than latency.
    let center = topology.iterate_members().min_by_key(|&rank| topology.compute_eccentricity(rank));
    schedules.push(Schedule::new(
        "tree".into(),
        topology,
        &[NodeSet::from_node(center.expect("a topology has a rank"))],
    ));
    for kind in [TopologyKind::Cliques, TopologyKind::Cube] {
        let subgraph = kind.build_topology(rank_count).expect("the rank count is valid");
        let Ok(subgraph) = subgraph.select_members(topology.get_members()) else { continue };
        if subgraph != *topology && subgraph.get_links().iter().all(|&(low, high)| topology.has_link(low, high)) {
            schedules.push(Schedule::new(format!("direct-{kind}"), &subgraph, &[subgraph.get_members()]));
        }
    }
    schedules
}
