//! The two halves of a group, each of which can compute a segment alone. See journal/subgroups.md.
//!
//! Each rank has a *mirror* in the other subgroup. The two store the same KV, and each can compute the other's query heads,
//! MLP slices and vocabulary rows.

use caldera_checkpoint::{MixerKind, ModelConfig};
use caldera_collective::Topology;
use caldera_system::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

/// With fewer, a subgroup has no second rank with which to compare its hidden states.
const MIN_RANK_COUNT: usize = 4;

/// Which ranks are mirrors. It also orders the ranks for the split of the heads, so it must be equal on all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorPairing {
    /// Ranks `2i` and `2i + 1`. The heads are in the order of the ranks.
    #[default]
    Adjacent,
    /// Rank `i` of the lower half, and rank `i` of the upper half.
    Halves,
}

/// The mirrors of a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mirroring {
    pub pairing: MirrorPairing,
    /// The ranks that hold their mirror's weights. Only those with standby copies can.
    pub nodes: NodeSet,
}

impl MirrorPairing {
    /// Returns the pairing whose subgroups have the fewest hops on `topology`, or `None` if neither has connected ones.
    /// `Adjacent` wins a tie, because it moves no head.
    pub fn select_for_topology(topology: &Topology) -> Option<Self> {
        let candidates = [Self::Adjacent, Self::Halves].map(|pairing| Some((pairing.count_hops(topology)?, pairing)));
        candidates.into_iter().flatten().min_by_key(|&(hop_count, _)| hop_count).map(|(_, pairing)| pairing)
    }

    /// Returns the largest diameter of a subgroup, or `None` unless `topology` has all ranks and connects each subgroup.
    pub fn count_hops(self, topology: &Topology) -> Option<usize> {
        let rank_count = topology.get_rank_count();
        if rank_count < MIN_RANK_COUNT || !rank_count.is_multiple_of(2) {
            return None;
        }
        let [first, second] = self.list_subgroups(rank_count).map(|nodes| topology.select_members(nodes).ok());
        Some(first?.compute_diameter().max(second?.compute_diameter()))
    }

    /// Returns the position of `rank` in the order of the heads. Mirrors have the positions `2i` and `2i + 1`.
    pub(crate) fn get_position(self, rank: NodeId, rank_count: usize) -> usize {
        match self {
            Self::Adjacent => rank,
            Self::Halves => 2 * (rank % (rank_count / 2)) + rank / (rank_count / 2),
        }
    }

    /// The inverse of `get_position`.
    pub(crate) fn get_rank(self, position: usize, rank_count: usize) -> NodeId {
        match self {
            Self::Adjacent => position,
            Self::Halves => position / 2 + position % 2 * (rank_count / 2),
        }
    }

    pub fn get_mirror(self, rank: NodeId, rank_count: usize) -> NodeId {
        self.get_rank(self.get_position(rank, rank_count) ^ 1, rank_count)
    }

    /// Returns 0 or 1.
    pub fn get_subgroup_index(self, rank: NodeId, rank_count: usize) -> usize {
        self.get_position(rank, rank_count) % 2
    }

    pub fn list_subgroups(self, rank_count: usize) -> [NodeSet; 2] {
        [0, 1].map(|index| (0..rank_count).filter(|&rank| self.get_subgroup_index(rank, rank_count) == index).collect())
    }
}

/// Returns why a group whose replica sets have `set_size` ranks cannot have subgroups.
pub(crate) fn find_subgroup_obstacle(config: &ModelConfig, rank_count: usize, set_size: usize) -> Option<String> {
    // A mirror receives only the KV slots of the new rows.
    let has_only_token_slots = |kind| {
        matches!(
            kind,
            MixerKind::Grouped | MixerKind::Windowed | MixerKind::Latent | MixerKind::Sparse | MixerKind::Compressed
        )
    };
    if rank_count < MIN_RANK_COUNT || !rank_count.is_multiple_of(2) {
        Some(format!("they need an even rank count of at least {MIN_RANK_COUNT}"))
    } else if !config.list_mixer_kinds().all(has_only_token_slots) {
        Some("a layer of this model keeps other state than the KV of each token".to_owned())
    } else if !set_size.is_multiple_of(2) {
        Some(format!("each KV head has {set_size} replicas, which is not an even count"))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subgroups_follow_the_cables() {
        let topologies = [Topology::mesh(8), Topology::cliques(8), Topology::cube(8), Topology::ring(8)];
        let pairings = topologies.map(|topology| MirrorPairing::select_for_topology(&topology.unwrap()).unwrap());
        use MirrorPairing::{Adjacent, Halves};
        assert_eq!(pairings, [Adjacent, Halves, Adjacent, Halves]);
        for rank_count in [2, 7] {
            assert_eq!(MirrorPairing::select_for_topology(&Topology::mesh(rank_count).unwrap()), None);
        }
    }

    #[test]
    fn mirrors_are_in_different_subgroups() {
        for (pairing, mirrors) in
            [(MirrorPairing::Adjacent, [1, 0, 3, 2, 5, 4]), (MirrorPairing::Halves, [3, 4, 5, 0, 1, 2])]
        {
            assert_eq!(std::array::from_fn(|rank| pairing.get_mirror(rank, 6)), mirrors);
            let [first, second] = pairing.list_subgroups(6);
            assert_eq!(first.iter().map(|rank| mirrors[rank]).collect::<NodeSet>(), second);
        }
    }
}
