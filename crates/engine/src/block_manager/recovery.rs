//! Builds the prefix cache of a new epoch from the page tables of its nodes.
//!
//! The tables may differ by the operations of the last plan, a restarted node's table is empty, and that of a
//! returning node is from an earlier epoch.

use std::collections::HashMap;

use caldera_system::{NodeId, NodeSet};

use crate::protocol::{
    DiskInventory, PageId, PageIdentity, PageLocator, PageVec, RecoveredPage, ReportedPage, RequestTag,
};
use crate::state::StateLayout;

/// What all nodes know about one hash.
struct KnownPage {
    identity: PageIdentity,
    /// The pages that hold it, each with the nodes that have it there.
    holders: Vec<(PageId, NodeSet)>,
    request_tags: Vec<RequestTag>,
    idle_ns: u64,
    /// An index in the list of known pages.
    parent_index: Option<usize>,
    /// The page that serves it in the new epoch.
    recovered_page: Option<(PageId, NodeSet)>,
    has_recovered_child: bool,
}

/// Returns the pages below `page_counts`, by `PageKind`, that a saved request retains and of which every state group has a copy, as have all
/// their ancestors. A parent precedes its children.
pub fn merge_reports<'a>(
    reports: impl IntoIterator<Item = (NodeId, &'a [ReportedPage])>,
    state: &StateLayout,
    page_counts: [usize; 2],
) -> Vec<RecoveredPage> {
    let (mut known_pages, indexes) = collect_known_pages(reports, page_counts);
    // A returning node may have another hash in a page that the others have reused. The larger number of nodes wins.
    let mut max_holder_counts = PageVec::<usize>::with_counts(page_counts);
    for &(page, nodes) in known_pages.iter().flat_map(|known_page| &known_page.holders) {
        max_holder_counts[page] = nodes.len().max(max_holder_counts[page]);
    }
    let mut are_taken = PageVec::<bool>::with_counts(page_counts);
    for &index in &indexes {
        let KnownPage { holders, parent_index, .. } = &known_pages[index];
        let has_parent = parent_index.is_none_or(|parent_index| known_pages[parent_index].recovered_page.is_some());
        let candidates = holders.iter().copied().filter(|&(page, nodes)| {
            let is_complete = state.is_covered_by(nodes);
            has_parent && is_complete && nodes.len() == max_holder_counts[page] && !are_taken[page]
        });
        if let Some((page, nodes)) = candidates.max_by_key(|(_, nodes)| nodes.len()) {
            are_taken[page] = true;
            known_pages[index].recovered_page = Some((page, nodes));
        }
    }

    let kv_nodes = state.get_holders();
    let mut recovered_pages = Vec::new();
    for &index in indexes.iter().rev() {
        let KnownPage { identity, idle_ns, parent_index, recovered_page, has_recovered_child, .. } = known_pages[index];
        let mut request_tags = std::mem::take(&mut known_pages[index].request_tags);
        request_tags.sort_unstable();
        request_tags.dedup();
        let recovered_page = recovered_page.filter(|_| has_recovered_child || !request_tags.is_empty());
        if let Some(parent) = parent_index.map(|parent_index| &mut known_pages[parent_index]) {
            parent.idle_ns = parent.idle_ns.min(idle_ns);
            match recovered_page {
                Some(_) => parent.has_recovered_child = true,
                None => parent.request_tags.append(&mut request_tags),
            }
        }
        if let Some((page, nodes)) = recovered_page {
            recovered_pages.push(RecoveredPage {
                page,
                identity,
                missing_nodes: kv_nodes - nodes,
                request_tags,
                idle_ns,
            });
        }
    }
    recovered_pages.reverse();
    recovered_pages
}

/// Returns, for each page on a disk, the nodes that have each of its first `group_count` state groups. With sorted
/// inventories, a page takes one insertion instead of a lookup for each of its copies.
pub fn merge_inventories(
    inventories: &[(NodeId, DiskInventory)],
    group_count: usize,
) -> HashMap<PageLocator, Vec<NodeSet>> {
    let mut remainders: Vec<_> = inventories.iter().map(|(node, inventory)| (*node, &inventory.files[..])).collect();
    let mut pages = HashMap::with_capacity(remainders.iter().map(|(_, files)| files.len()).max().unwrap_or(0));
    while let Some(locator) = remainders.iter().filter_map(|(_, files)| Some(files.first()?.0)).min() {
        let holders = pages.entry(locator).or_insert_with(|| vec![NodeSet::EMPTY; group_count]);
        for (node, files) in &mut remainders {
            while let Some((&(_, group_id), remainder)) = files.split_first().filter(|(file, _)| file.0 == locator) {
                holders.get_mut(usize::from(group_id)).into_iter().for_each(|nodes| nodes.insert(*node));
                *files = remainder;
            }
        }
        if holders.iter().all(|nodes| nodes.is_empty()) {
            pages.remove(&locator);
        }
    }
    pages
}

/// Also returns the indexes of the known pages that descend from a root, in breadth-first order.
fn collect_known_pages<'a>(
    reports: impl IntoIterator<Item = (NodeId, &'a [ReportedPage])>,
    page_counts: [usize; 2],
) -> (Vec<KnownPage>, Vec<usize>) {
    let (mut known_pages, mut indexes_by_hash) = (Vec::<KnownPage>::new(), HashMap::new());
    // The nodes nearly always agree on a page, so only the first needs a lookup by hash.
    let mut indexes_by_page = PageVec::<Option<usize>>::with_counts(page_counts);
    for (node, report) in reports {
        for &ReportedPage { page, identity, is_present, ref request_tags, idle_ns } in report {
            let last_index = indexes_by_page.get(page).copied().flatten();
            let index = last_index.filter(|&index| known_pages[index].identity.hash == identity.hash);
            let index = index.unwrap_or_else(|| *indexes_by_hash.entry(identity.hash).or_insert(known_pages.len()));
            if index == known_pages.len() {
                known_pages.push(KnownPage {
                    identity,
                    holders: Vec::new(),
                    request_tags: Vec::new(),
                    idle_ns,
                    parent_index: None,
                    recovered_page: None,
                    has_recovered_child: false,
                });
            }
            let known_page = &mut known_pages[index];
            known_page.request_tags.extend(request_tags);
            known_page.idle_ns = known_page.idle_ns.min(idle_ns);
            if is_present && indexes_by_page.get(page).is_some() {
                indexes_by_page[page] = Some(index);
                match known_page.holders.iter_mut().find(|(other, _)| *other == page) {
                    Some((_, nodes)) => nodes.insert(node),
                    None => known_page.holders.push((page, NodeSet::from_node(node))),
                }
            }
        }
    }

    let (mut indexes, mut children) = (Vec::new(), vec![Vec::new(); known_pages.len()]);
    for (index, known_page) in known_pages.iter_mut().enumerate() {
        known_page.parent_index = known_page.identity.parent_hash.and_then(|hash| indexes_by_hash.get(&hash).copied());
        match known_page.parent_index {
            Some(parent_index) => children[parent_index].push(index),
            None => indexes.extend(known_page.identity.parent_hash.is_none().then_some(index)),
        }
    }
    let mut visited_count = 0;
    while let Some(&index) = indexes.get(visited_count) {
        indexes.append(&mut children[index]);
        visited_count += 1;
    }
    (known_pages, indexes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inventories_merge_in_any_order_without_unknown_groups() {
        let [first, second, third] = [1, 2, 3].map(|byte| PageLocator::from_hash(&[byte; 16]));
        let files = [(0, vec![(first, 0), (second, 0), (first, 1)]), (31, vec![(third, 2), (second, 0), (first, 1)])];
        let pages =
            merge_inventories(&files.map(|(node, files)| (node, DiskInventory { files, request_tags: Vec::new() })), 2);
        let nodes = NodeSet::from_iter([0, 31]);
        assert_eq!(
            pages,
            HashMap::from([(first, vec![NodeSet::from_node(0), nodes]), (second, vec![nodes, NodeSet::EMPTY])])
        );
    }
}
