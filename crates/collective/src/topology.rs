//! The link graph of a group.

use std::fmt;
use std::str::FromStr;

use caldera_system::NodeSet;
use serde::{Deserialize, Serialize};

pub use caldera_system::MAX_RANK_COUNT;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TopologyError {
    #[error("the rank count is {0}, but must be between 1 and {MAX_RANK_COUNT}")]
    RankCount(usize),
    #[error("link {0}-{1} must join two different ranks below {2}")]
    InvalidLink(usize, usize, usize),
    #[error("link {0}-{1} is listed twice")]
    DuplicateLink(usize, usize),
    #[error("no path of links joins rank {0} to the first rank")]
    Disconnected(usize),
    #[error("the members {0:?} must be one or more of the {1} ranks")]
    InvalidMembers(NodeSet, usize),
    #[error("unknown topology {0:?}, expected mesh, cliques, cube or ring")]
    UnknownName(String),
}

/// The link graphs that have a name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TopologyKind {
    #[default]
    Mesh,
    Cliques,
    Cube,
    Ring,
}

impl TopologyKind {
    pub const ALL: [Self; 4] = [Self::Mesh, Self::Cliques, Self::Cube, Self::Ring];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Mesh => "mesh",
            Self::Cliques => "cliques",
            Self::Cube => "cube",
            Self::Ring => "ring",
        }
    }

    pub fn build_topology(self, rank_count: usize) -> Result<Topology, TopologyError> {
        check_rank_count(rank_count)?;
        let clique_size = rank_count.div_ceil(2);
        let has_link = |&(low, high): &(usize, usize)| match self {
            Self::Mesh => true,
            Self::Cliques => low / clique_size == high / clique_size || high - low == clique_size,
            Self::Cube => (low ^ high).is_power_of_two(),
            Self::Ring => high - low == 1 || high - low == rank_count - 1,
        };
        Topology::from_links(rank_count, &iterate_pairs(rank_count).filter(has_link).collect::<Vec<_>>())
    }
}

impl fmt::Display for TopologyKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

impl FromStr for TopologyKind {
    type Err = TopologyError;

    fn from_str(name: &str) -> Result<Self, TopologyError> {
        let is_match = |kind: &Self| kind.get_name().eq_ignore_ascii_case(name.trim());
        Self::ALL.into_iter().find(is_match).ok_or_else(|| TopologyError::UnknownName(name.to_owned()))
    }
}

fn iterate_pairs(rank_count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..rank_count).flat_map(move |low| (low + 1..rank_count).map(move |high| (low, high)))
}

fn check_rank_count(rank_count: usize) -> Result<(), TopologyError> {
    if (1..=MAX_RANK_COUNT).contains(&rank_count) { Ok(()) } else { Err(TopologyError::RankCount(rank_count)) }
}

/// A connected, undirected graph of 1 to 32 ranks. Ranks that are no members keep their number, and have no links.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    neighbor_sets: Vec<NodeSet>,
    members: NodeSet,
    leader: usize,
}

impl Topology {
    /// Every pair of ranks has a link.
    pub fn mesh(rank_count: usize) -> Result<Self, TopologyError> {
        TopologyKind::Mesh.build_topology(rank_count)
    }

    /// Two full meshes of half the ranks each. Rank `i` of the first has a link to rank `i` of the second.
    pub fn cliques(rank_count: usize) -> Result<Self, TopologyError> {
        TopologyKind::Cliques.build_topology(rank_count)
    }

    /// Ranks that differ in one bit have a link. The hypercube is incomplete unless `rank_count` is a power of two.
    pub fn cube(rank_count: usize) -> Result<Self, TopologyError> {
        TopologyKind::Cube.build_topology(rank_count)
    }

    pub fn ring(rank_count: usize) -> Result<Self, TopologyError> {
        TopologyKind::Ring.build_topology(rank_count)
    }

    pub fn from_links(rank_count: usize, links: &[(usize, usize)]) -> Result<Self, TopologyError> {
        Self::build_graph(rank_count, links)?.check_connected()
    }

    /// Returns the graph of an epoch. `links` need to connect only `members`, of which `leader` is one.
    pub fn from_members(
        rank_count: usize,
        links: &[(usize, usize)],
        members: NodeSet,
        leader: usize,
    ) -> Result<Self, TopologyError> {
        Self { leader, ..Self::build_graph(rank_count, links)? }.select_members(members)
    }

    /// The result may be disconnected.
    fn build_graph(rank_count: usize, links: &[(usize, usize)]) -> Result<Self, TopologyError> {
        check_rank_count(rank_count)?;
        let mut topology = Self {
            neighbor_sets: vec![NodeSet::EMPTY; rank_count],
            members: NodeSet::from_count(rank_count),
            leader: 0,
        };
        for &(first, second) in links {
            if first == second || first.max(second) >= rank_count {
                return Err(TopologyError::InvalidLink(first, second, rank_count));
            }
            if topology.has_link(first, second) {
                return Err(TopologyError::DuplicateLink(first, second));
            }
            topology.neighbor_sets[first].insert(second);
            topology.neighbor_sets[second].insert(first);
        }
        Ok(topology)
    }

    /// Returns the graph of `members` alone, if their own links connect them. The first replaces a removed leader.
    pub fn select_members(&self, members: NodeSet) -> Result<Self, TopologyError> {
        if members.is_empty() || !members.is_subset(self.get_members()) {
            return Err(TopologyError::InvalidMembers(members, self.get_rank_count()));
        }
        let select_neighbors =
            |(rank, &set): (usize, &NodeSet)| if members.contains(rank) { set & members } else { NodeSet::EMPTY };
        let leader = members.first().filter(|_| !members.contains(self.leader)).unwrap_or(self.leader);
        Self { neighbor_sets: self.neighbor_sets.iter().enumerate().map(select_neighbors).collect(), members, leader }
            .check_connected()
    }

    /// Returns the graph of the other members, if `rank` is a member and their own links connect them.
    pub fn remove_member(&self, rank: usize) -> Option<Self> {
        let members = self.get_members();
        members.contains(rank).then(|| self.select_members(members.without(rank)).ok())?
    }

    fn check_connected(self) -> Result<Self, TopologyError> {
        let distances = self.compute_distances(NodeSet::from_node(self.get_leader()));
        match self.iterate_members().find(|&rank| distances[rank] == usize::MAX) {
            Some(rank) => Err(TopologyError::Disconnected(rank)),
            None => Ok(self),
        }
    }

    pub fn get_members(&self) -> NodeSet {
        self.members
    }

    /// Returns the member that is the root of broadcasts and gathers.
    pub fn get_leader(&self) -> usize {
        self.leader
    }

    pub(crate) fn iterate_members(&self) -> impl Iterator<Item = usize> + use<> {
        self.members.iter()
    }

    /// Includes the ranks that are no members.
    pub fn get_rank_count(&self) -> usize {
        self.neighbor_sets.len()
    }

    /// Returns each link once as (lower rank, higher rank), in ascending order.
    pub fn get_links(&self) -> Vec<(usize, usize)> {
        iterate_pairs(self.get_rank_count()).filter(|&(low, high)| self.has_link(low, high)).collect()
    }

    /// Returns the neighbors of `rank` in ascending order.
    pub fn get_neighbors(&self, rank: usize) -> Vec<usize> {
        self.neighbor_sets[rank].iter().collect()
    }

    pub fn has_link(&self, first: usize, second: usize) -> bool {
        self.neighbor_sets[first].contains(second)
    }

    /// Returns the largest number of hops between two ranks.
    pub fn compute_diameter(&self) -> usize {
        self.iterate_members().map(|rank| self.compute_eccentricity(rank)).max().unwrap_or(0)
    }

    /// Returns the largest number of hops from `rank` to a member.
    pub(crate) fn compute_eccentricity(&self, rank: usize) -> usize {
        let distances = self.compute_distances(NodeSet::from_node(rank));
        self.iterate_members().map(|member| distances[member]).max().unwrap_or(0)
    }

    /// Returns the hops from each rank to the nearest rank of `roots`, or `usize::MAX` if there is no path.
    pub(crate) fn compute_distances(&self, roots: NodeSet) -> Vec<usize> {
        let mut distances = vec![usize::MAX; self.get_rank_count()];
        let (mut visited, mut frontier) = (roots, roots);
        for distance in 0..self.get_rank_count() {
            frontier.iter().for_each(|rank| distances[rank] = distance);
            frontier = frontier.iter().fold(NodeSet::EMPTY, |set, rank| set | self.neighbor_sets[rank]) - visited;
            visited = visited | frontier;
        }
        distances
    }

    /// Returns the sort key of a link: routes use links with lower keys first. Links inside a clique come before
    /// links between cliques, and the dimensions of a hypercube are in ascending order. Routes to different roots
    /// therefore share their first hops, and the partial sums on those hops are sent once.
    pub(crate) fn get_link_sort_key(&self, first: usize, second: usize) -> (usize, usize) {
        (MAX_RANK_COUNT - (self.neighbor_sets[first] & self.neighbor_sets[second]).len(), first ^ second)
    }

    /// Returns each rank's next hop on a shortest path to the nearest rank of `roots`. A root has none.
    pub(crate) fn compute_next_hops(&self, roots: NodeSet) -> Vec<Option<usize>> {
        let distances = self.compute_distances(roots);
        let find_next_hop = |rank: usize| {
            let closer_neighbors = self.neighbor_sets[rank].iter().filter(|&peer| distances[peer] < distances[rank]);
            closer_neighbors.min_by_key(|&peer| self.get_link_sort_key(rank, peer))
        };
        (0..self.get_rank_count()).map(find_next_hop).collect()
    }

    /// Returns the neighbors of `rank` in the order in which it sends to them. Links inside a clique come first,
    /// so that they are spread evenly over threads.
    pub(crate) fn get_link_order(&self, rank: usize) -> Vec<usize> {
        let mut peers = self.get_neighbors(rank);
        peers.sort_by_key(|&peer| self.get_link_sort_key(rank, peer).0);
        peers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn named_topologies_of_eight_ranks_have_the_documented_shape() {
        for (name, port_count, diameter) in [("mesh", 7, 1), ("Cliques ", 4, 2), ("cube", 3, 3), ("ring", 2, 4)] {
            let topology = name.parse::<TopologyKind>().unwrap().build_topology(8).unwrap();
            assert!((0..8).all(|rank| topology.get_neighbors(rank).len() == port_count), "{name}");
            assert_eq!((topology.get_links().len(), topology.compute_diameter()), (4 * port_count, diameter));
        }
    }

    #[test]
    fn invalid_graphs_are_rejected() {
        assert_eq!(Topology::mesh(0), Err(TopologyError::RankCount(0)));
        assert_eq!(Topology::ring(33), Err(TopologyError::RankCount(33)));
        assert_eq!(Topology::from_links(2, &[(0, 2)]), Err(TopologyError::InvalidLink(0, 2, 2)));
        assert_eq!(Topology::from_links(2, &[(1, 1)]), Err(TopologyError::InvalidLink(1, 1, 2)));
        assert_eq!(Topology::from_links(2, &[(0, 1), (1, 0)]), Err(TopologyError::DuplicateLink(1, 0)));
        assert_eq!(Topology::from_links(4, &[(0, 1), (2, 3)]), Err(TopologyError::Disconnected(2)));
    }
}
