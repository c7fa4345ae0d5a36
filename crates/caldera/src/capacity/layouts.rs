//! Ranks the ways to divide and cable some machines.

use caldera_checkpoint::Checkpoint;
use caldera_collective::{Topology, TopologyKind};
use caldera_model::{MirrorPairing, Numerics};
use serde::Serialize;

use super::{Hardware, Planner, Target};

/// The most ranks of a group whose steps the capacity model predicts.
pub const MAX_PLANNED_RANK_COUNT: usize = 16;

/// Twice as many groups must gain this factor, because they have separate caches and compute a lone request more slowly.
const MIN_DIVISION_GAIN: f64 = 1.1;

#[derive(Debug, Serialize)]
pub struct Layout {
    pub group_count: usize,
    /// Of each group.
    pub rank_count: usize,
    pub topology: TopologyKind,
    pub port_count: usize,
    /// Of a session, in steps of all ranks of its group.
    pub tokens_per_s: f64,
    /// `None` if a group cannot form subgroups, or lacks the memory for them.
    pub subgroup_tokens_per_s: Option<f64>,
    pub has_standby_copies: bool,
    /// Whether the KV of a group's sessions fits in its memory.
    pub has_kv_capacity: bool,
}

impl Layout {
    fn compute_score(&self) -> f64 {
        let tokens_per_s = self.tokens_per_s.max(self.subgroup_tokens_per_s.unwrap_or(0.0));
        tokens_per_s / libm::pow(MIN_DIVISION_GAIN, libm::log2(self.group_count as f64))
    }
}

/// Returns the graph of the first subgroup, with its ranks numbered from 0.
fn extract_subgroup(topology: &Topology, pairing: MirrorPairing) -> Option<Topology> {
    let [nodes, _] = pairing.list_subgroups(topology.get_rank_count());
    let renumber_link = |(low, high)| nodes.find_position(low).zip(nodes.find_position(high));
    Topology::from_links(nodes.len(), &Vec::from_iter(topology.get_links().into_iter().filter_map(renumber_link))).ok()
}

/// Returns the layouts of `machine_count` machines with `max_port_count` ports in which the model fits, the best first.
/// Those that hold the target's KV precede the others.
pub fn rank_layouts(
    (checkpoint, numerics): (&Checkpoint, Numerics),
    (machine_count, max_port_count): (usize, usize),
    hardware: Hardware,
    target: Target,
) -> Vec<Layout> {
    let create_planner = |topology: &Topology, part_count: usize| {
        let target = Target { session_count: target.session_count.div_ceil(part_count), ..target };
        Planner::new(checkpoint, numerics, topology, hardware, target).ok()
    };
    let predict_layout = |group_count: usize, kind, topology: &Topology| {
        let rank_count = topology.get_rank_count();
        let port_count = (0..rank_count).map(|rank| topology.get_neighbors(rank).len()).max()?;
        let planner = create_planner(topology, group_count).filter(|_| port_count <= max_port_count)?;
        let memory = (0..rank_count).map(|rank| planner.predict_memory(rank).ok()).collect::<Option<Vec<_>>>()?;
        let subgroup = MirrorPairing::select_for_topology(topology)
            .filter(|_| memory.iter().all(|rank| rank.has_mirror_copies == Some(true)))
            .filter(|_| target.session_count > group_count)
            .and_then(|pairing| extract_subgroup(topology, pairing));
        let subgroup_planner = subgroup.and_then(|subgroup| create_planner(&subgroup, 2 * group_count));
        Some(Layout {
            group_count,
            rank_count,
            topology: kind,
            port_count,
            tokens_per_s: planner.predict_tokens_per_s(),
            subgroup_tokens_per_s: subgroup_planner.as_ref().map(Planner::predict_tokens_per_s),
            has_standby_copies: memory.iter().all(|rank| rank.standby_byte_count > 0),
            has_kv_capacity: memory.iter().all(|rank| rank.kv_byte_count <= rank.kv_capacity_byte_count),
        })
    };
    let mut layouts = Vec::new();
    for rank_count in (1..=machine_count.min(MAX_PLANNED_RANK_COUNT)).rev() {
        let mut topologies = Vec::new();
        for kind in TopologyKind::ALL.into_iter().filter(|_| machine_count.is_multiple_of(rank_count)) {
            // Small groups have the same cables under several names.
            if let Some(topology) = kind.build_topology(rank_count).ok().filter(|graph| !topologies.contains(graph)) {
                layouts.extend(predict_layout(machine_count / rank_count, kind, &topology));
                topologies.push(topology);
            }
        }
    }
    // The sort is stable, so of equal layouts the one with the most cables wins.
    layouts.sort_by(|left, right| {
        let rate_order = right.compute_score().total_cmp(&left.compute_score());
        right.has_kv_capacity.cmp(&left.has_kv_capacity).then(rate_order)
    });
    layouts
}
