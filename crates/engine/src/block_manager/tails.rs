//! The unsealed last page of each running sequence. Every plan tells the nodes what it holds, so that a new epoch
//! computes one row of a stream again and not half a page.

use std::collections::{BTreeMap, HashMap, HashSet};

use caldera_system::{NodeId, NodeSet};

use crate::protocol::{PageId, PageTail, RecoveredPage};
use crate::state::StateLayout;

/// Returns the tails below `page_count` of which every state group has a copy, and whose request retains their parent among
/// `recovered_pages`. A shorter tail has more holders. It wins if the nodes differ by a step, but not if one of them was
/// absent or excluded for longer.
pub fn merge_tails<'a>(
    reports: impl IntoIterator<Item = (NodeId, &'a [PageTail])>,
    recovered_pages: &[RecoveredPage],
    state: &StateLayout,
    page_count: usize,
) -> Vec<PageTail> {
    let mut claims = BTreeMap::<PageId, Vec<(NodeId, &PageTail)>>::new();
    for (node, tails) in reports {
        tails.iter().for_each(|tail| claims.entry(tail.page).or_default().push((node, tail)));
    }
    let mut parents = HashMap::new();
    for RecoveredPage { page, identity, request_tags, .. } in recovered_pages {
        claims.remove(page);
        parents.extend((!request_tags.is_empty()).then_some((identity.hash, request_tags)));
    }
    let kv_nodes = state.get_holders();
    let choose_tail = |claims: &Vec<(NodeId, &'a PageTail)>| {
        let add_holders = |&(_, tail): &(NodeId, &'a PageTail)| {
            let has_tail = |other: &PageTail| {
                other.parent_hash == tail.parent_hash && other.token_ids.starts_with(&tail.token_ids)
            };
            let nodes: NodeSet = claims.iter().filter(|(_, other)| has_tail(other)).map(|&(node, _)| node).collect();
            let is_retained = parents.get(&tail.parent_hash).is_some_and(|tags| tags.contains(&tail.request_tag));
            (is_retained && state.is_covered_by(nodes)).then_some((tail, nodes))
        };
        let get_score = |(tail, nodes): &(&PageTail, NodeSet)| (nodes.len() + tail.token_ids.len(), nodes.len());
        let (tail, nodes) = claims.iter().filter_map(add_holders).max_by_key(get_score)?;
        Some(PageTail { missing_nodes: kv_nodes - nodes, ..tail.clone() })
    };
    let mut contents = HashSet::new();
    let tails = claims.range(..page_count as PageId).filter_map(|(_, claims)| choose_tail(claims));
    tails.filter(|tail| contents.insert((tail.parent_hash, tail.token_ids.clone()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::{PageIdentity, RequestTag};

    /// Returns the length and the missing nodes of the merged tail. Nodes 0 and 1 hold one state group, and 2 and 3 another.
    fn merge_lengths(token_counts: [u32; 4]) -> (usize, Vec<NodeId>) {
        let (request_tag, missing_nodes, parent_hash) = (RequestTag::default(), NodeSet::EMPTY, [1; 16]);
        let identity = PageIdentity { hash: parent_hash, parent_hash: None, owner: Default::default() };
        let parent = RecoveredPage { page: 0, identity, missing_nodes, request_tags: vec![request_tag], idle_ns: 0 };
        let create_tail = |count| {
            [PageTail {
                page: 1,
                parent_hash,
                request_tag,
                owner: [0; 32],
                token_ids: (0..count).collect(),
                missing_nodes,
            }]
        };
        let (tails, kv_holders) = (token_counts.map(create_tail), [[0, 1], [2, 3]].map(NodeSet::from_iter));
        let state = StateLayout::from_replicas(&kv_holders, NodeSet::from_count(4));
        let merged = merge_tails(tails.iter().map(|tails| &tails[..]).enumerate(), &[parent], &state, 2);
        (merged[0].token_ids.len(), merged[0].missing_nodes.iter().collect())
    }

    #[test]
    fn the_tail_of_a_returning_node_does_not_shorten_that_of_the_others() {
        assert_eq!(merge_lengths([40, 40, 40, 10]), (40, vec![3]));
        assert_eq!(merge_lengths([40, 40, 40, 39]), (39, vec![]));
        assert_eq!(merge_lengths([40, 40, 10, 12]), (12, vec![2]));
    }
}
