//! Node identities, and sets of them.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::MAX_RANK_COUNT;

/// The index of a node in the cluster file. It does not change when other nodes are absent.
pub type NodeId = usize;

/// A set of node IDs below `MAX_RANK_COUNT`. It iterates in ascending order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeSet(u32);

const _: () = assert!(MAX_RANK_COUNT <= u32::BITS as usize);

impl NodeSet {
    pub const EMPTY: Self = Self(0);

    /// Returns the nodes `0..node_count`.
    pub fn from_count(node_count: usize) -> Self {
        (0..node_count).collect()
    }

    pub fn from_node(node: NodeId) -> Self {
        assert!(node < MAX_RANK_COUNT, "node {node} is not below MAX_RANK_COUNT {MAX_RANK_COUNT}");
        Self(1 << node)
    }

    /// Bit `n` of `bits` is node `n`.
    pub const fn from_bits(bits: u32) -> Self {
        Self(bits)
    }

    pub fn to_bits(self) -> u32 {
        self.0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, node: NodeId) -> bool {
        node < MAX_RANK_COUNT && self.0 >> node & 1 == 1
    }

    pub fn is_subset(self, other: Self) -> bool {
        (self - other).is_empty()
    }

    pub fn insert(&mut self, node: NodeId) {
        *self = self.with(node);
    }

    pub fn remove(&mut self, node: NodeId) {
        *self = self.without(node);
    }

    #[must_use]
    pub fn with(self, node: NodeId) -> Self {
        self | Self::from_node(node)
    }

    #[must_use]
    pub fn without(self, node: NodeId) -> Self {
        self - Self::from_node(node)
    }

    /// Returns the lowest node. In the member list of an epoch, that is the leader.
    pub fn first(self) -> Option<NodeId> {
        (!self.is_empty()).then(|| self.0.trailing_zeros() as NodeId)
    }

    /// Returns the index of `node` among the nodes of this set, in ascending order.
    pub fn find_position(self, node: NodeId) -> Option<usize> {
        self.contains(node).then(|| (self.0 & ((1 << node) - 1)).count_ones() as usize)
    }

    pub fn iter(self) -> NodeSetIterator {
        NodeSetIterator(self)
    }
}

#[derive(Clone, Debug)]
pub struct NodeSetIterator(NodeSet);

impl Iterator for NodeSetIterator {
    type Item = NodeId;

    fn next(&mut self) -> Option<NodeId> {
        self.0.first().inspect(|&node| self.0.remove(node))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.0.len(), Some(self.0.len()))
    }
}

impl ExactSizeIterator for NodeSetIterator {}

impl IntoIterator for NodeSet {
    type Item = NodeId;
    type IntoIter = NodeSetIterator;

    fn into_iter(self) -> NodeSetIterator {
        self.iter()
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        nodes.into_iter().fold(Self::EMPTY, Self::with)
    }
}

impl BitOr for NodeSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for NodeSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for NodeSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_and_set_operations_follow_the_ascending_order() {
        let nodes = NodeSet::from_iter([31, 3, 7]);
        assert_eq!(nodes.iter().collect::<Vec<_>>(), [3, 7, 31]);
        assert_eq!([3, 4, 31, 99].map(|node| nodes.find_position(node)), [Some(0), None, Some(2), None]);
        assert_eq!((nodes.first(), nodes.without(3).first(), NodeSet::EMPTY.first()), (Some(3), Some(7), None));
        assert_eq!((NodeSet::from_count(32) - nodes).len(), 29);
        assert_eq!(nodes & NodeSet::from_count(8), NodeSet::from_iter([3, 7]));
        assert!(nodes.is_subset(NodeSet::from_count(32)) && !nodes.is_subset(NodeSet::from_count(31)));
    }
}
