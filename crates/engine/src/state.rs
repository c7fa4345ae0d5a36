//! How the state of a sequence is divided among layers and ranks. See journal/engine-parts.md.
//!
//! A page has one part for each `StateGroup` of its kind. Recovery, transfers, backups and the disk know only these groups, and
//! neither layers nor heads. `KvMemory` alone turns a group into bytes.

use caldera_checkpoint::ModelConfig;
use caldera_kernels::KvType;
use caldera_model::{Partition, ReplicaSet, get_kv_shape, get_state_shape};
use caldera_system::{NodeId, NodeSet};

use crate::protocol::{PageKind, StateGroupId};

/// The state of some layers that the same ranks hold, and that is copied and saved as one piece.
#[derive(Clone, Copy)]
pub struct StateGroup {
    pub kind: PageKind,
    /// The members that keep it in memory.
    pub holders: NodeSet,
    /// Of its part of one page.
    pub byte_count: usize,
}

/// The state groups of one epoch. It is equal on all members.
#[derive(Clone, Default)]
pub struct StateLayout {
    /// By `StateGroupId`.
    groups: Vec<StateGroup>,
    replica_sets: Vec<ReplicaSet>,
}

impl StateLayout {
    /// Group `i` is KV head `i` of all layers. The recurrent state of each query head follows, if the model has any.
    pub fn new(config: &ModelConfig, kv_type: KvType, partition: &Partition, members: NodeSet) -> Self {
        let byte_count = get_kv_shape(config, kv_type, 1).get_page_byte_count();
        let create_group = |kv_head| StateGroup {
            kind: PageKind::Kv,
            holders: partition.get_kv_holders(kv_head) & members,
            byte_count,
        };
        let mut groups: Vec<_> = (0..config.kv_head_count).map(create_group).collect();
        if let Some(shape) = get_state_shape(config, 1) {
            groups.extend((0..config.head_count).map(|head| StateGroup {
                kind: PageKind::State,
                holders:
                    members.iter().filter(|&node| partition.get_share(node).stored_heads.contains(&head)).collect(),
                byte_count: shape.get_page_byte_count(),
            }));
        }
        Self { groups, replica_sets: partition.list_replica_sets() }
    }

    /// Each of `replicas` holds one group without bytes.
    #[cfg(test)]
    pub fn from_replicas(replicas: &[NodeSet], members: NodeSet) -> Self {
        Self {
            groups: replicas
                .iter()
                .map(|&nodes| StateGroup { kind: PageKind::Kv, holders: nodes & members, byte_count: 0 })
                .collect(),
            replica_sets: replicas
                .iter()
                .map(|&nodes| ReplicaSet { nodes, full_nodes: nodes, max_absent_count: 1 })
                .collect(),
        }
    }

    /// Repeats each group for state pages.
    #[cfg(test)]
    pub fn add_state_groups(&mut self) {
        self.groups.extend(self.groups.clone().into_iter().map(|group| StateGroup { kind: PageKind::State, ..group }));
    }

    pub fn get_group_count(&self) -> usize {
        self.groups.len()
    }

    /// `id` may come from a message or a disk.
    pub fn find_group(&self, id: StateGroupId) -> Option<StateGroup> {
        self.groups.get(usize::from(id)).copied()
    }

    pub fn list_groups(&self) -> impl Iterator<Item = (StateGroupId, StateGroup)> + Clone {
        (0..).zip(self.groups.iter().copied())
    }

    /// Returns the groups of a page of `kind`.
    pub fn list_page_groups(&self, kind: PageKind) -> impl Iterator<Item = (StateGroupId, StateGroup)> + Clone {
        self.list_groups().filter(move |(_, group)| group.kind == kind)
    }

    pub fn list_held_groups(&self, node: NodeId, kind: PageKind) -> impl Iterator<Item = (StateGroupId, StateGroup)> {
        self.list_page_groups(kind).filter(move |(_, group)| group.holders.contains(node))
    }

    /// Returns the members that hold any group.
    pub fn get_holders(&self) -> NodeSet {
        self.groups.iter().fold(NodeSet::EMPTY, |nodes, group| nodes | group.holders)
    }

    /// Returns the size of the parts of one KV page that `node` holds.
    pub fn get_page_byte_count(&self, node: NodeId) -> usize {
        self.sum_held_bytes(node, PageKind::Kv)
    }

    fn sum_held_bytes(&self, node: NodeId, kind: PageKind) -> usize {
        self.list_held_groups(node, kind).map(|(_, group)| group.byte_count).sum()
    }

    /// Returns how many KV pages cost a node as much to copy or erase as one state page.
    pub fn get_state_page_cost(&self) -> usize {
        let [kv_byte_count, state_byte_count] = PageKind::ALL
            .map(|kind| self.get_holders().iter().map(|node| self.sum_held_bytes(node, kind)).fold(1, usize::max));
        state_byte_count.div_ceil(kv_byte_count)
    }

    /// Returns how many KV pages fit in `byte_count` on each of `nodes`.
    pub fn count_fitting_pages(&self, byte_count: usize, nodes: NodeSet) -> usize {
        byte_count / nodes.iter().map(|node| self.get_page_byte_count(node)).fold(1, usize::max)
    }

    /// Returns how many parts of any groups fit in `byte_count`, or 1 if that is more.
    pub fn count_fitting_parts(&self, byte_count: usize) -> usize {
        (byte_count / self.groups.iter().map(|group| group.byte_count).fold(1, usize::max)).max(1)
    }

    /// Returns whether a page that only `nodes` have is complete, so that transfers can restore it on the others. KV
    /// is useless without a snapshot, so it needs the groups of both kinds.
    pub fn is_covered_by(&self, nodes: NodeSet) -> bool {
        self.groups.iter().all(|group| !(group.holders & nodes).is_empty())
    }

    /// Returns whether `nodes` alone can do all reads of the state that `readers` and their replicas usually share.
    pub fn can_replace_readers(&self, readers: NodeSet, nodes: NodeSet) -> bool {
        let mut sets = self.replica_sets.iter().filter(|set| !(set.nodes & readers).is_empty());
        sets.all(|set| !set.select_widest_split(nodes).is_empty())
    }
}

#[cfg(test)]
mod tests {
    use caldera_checkpoint::{Checkpoint, GeneratedShape};

    use super::*;

    #[test]
    fn the_groups_of_each_rank_add_up_to_a_page_of_its_cache() {
        for (shape_name, rank_count) in
            ["narrow-96", "glm-5", "mimo-pro"].into_iter().flat_map(|name| [1, 3, 8].map(|count| (name, count)))
        {
            let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name(shape_name).unwrap()).unwrap();
            let (config, members) = (checkpoint.get_config(), NodeSet::from_count(rank_count));
            let partition = Partition::new(config, rank_count).unwrap();
            let layout = StateLayout::new(config, KvType::K12V8, &partition, members);
            for node in members {
                let shape = get_kv_shape(config, KvType::K12V8, partition.get_share(node).kv_heads.len());
                assert_eq!(layout.get_page_byte_count(node), shape.get_page_byte_count(), "{shape_name}, rank {node}");
            }
            assert!(layout.is_covered_by(members) && !layout.is_covered_by(members - partition.get_kv_holders(0)));
        }
    }
}
