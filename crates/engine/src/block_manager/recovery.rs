//! Builds the prefix cache of a new epoch from the page tables of its nodes.
//!
//! The tables may differ by the operations of the last plan, a restarted node's table is empty, and that of a
//! returning node is from an earlier epoch.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use caldera_system::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use crate::api::RequestTag;
use crate::plan::{PageHash, PageId, PageIdentity};

/// A sealed page in the table of one node.
#[derive(Serialize, Deserialize)]
pub struct ReportedPage {
    pub page: PageId,
    pub identity: PageIdentity,
    /// Whether the node's memory holds the page.
    pub is_present: bool,
    /// The saved requests that end in the page.
    pub request_tags: Vec<RequestTag>,
    pub idle_ns: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RecoveredPage {
    pub page: PageId,
    pub identity: PageIdentity,
    pub missing_nodes: NodeSet,
    pub request_tags: Vec<RequestTag>,
    pub idle_ns: u64,
}

/// What all nodes know about one hash.
struct KnownPage {
    identity: PageIdentity,
    holders: BTreeMap<PageId, NodeSet>,
    request_tags: BTreeSet<RequestTag>,
    idle_ns: u64,
    /// The page that serves it in the new epoch.
    recovered_page: Option<(PageId, NodeSet)>,
    has_recovered_child: bool,
}

/// Returns the pages below `page_count` that a saved request retains and of which every KV head has a copy, as have all
/// their ancestors. A parent precedes its children. `kv_holders` has the nodes that store each KV head.
pub fn merge_reports<'a>(
    reports: impl IntoIterator<Item = (NodeId, &'a [ReportedPage])>,
    kv_holders: &[NodeSet],
    page_count: usize,
) -> Vec<RecoveredPage> {
    let mut known_pages = collect_known_pages(reports);
    let hashes = list_parents_first(&known_pages);
    // A returning node may have another hash in a page that the others have reused. The larger number of nodes wins.
    let mut max_holder_counts = HashMap::new();
    for (&page, nodes) in known_pages.values().flat_map(|known_page| &known_page.holders) {
        max_holder_counts.entry(page).and_modify(|count| *count = nodes.len().max(*count)).or_insert(nodes.len());
    }
    let mut taken_pages = HashSet::new();
    for hash in &hashes {
        let KnownPage { identity, holders, .. } = &known_pages[hash];
        let has_parent = identity.parent_hash.is_none_or(|parent| known_pages[&parent].recovered_page.is_some());
        let candidates = holders.iter().map(|(&page, &nodes)| (page, nodes)).filter(|&(page, nodes)| {
            let is_complete = kv_holders.iter().all(|&holders| !(holders & nodes).is_empty());
            let is_available = nodes.len() == max_holder_counts[&page] && !taken_pages.contains(&page);
            has_parent && is_complete && is_available && (page as usize) < page_count
        });
        let recovered_page = candidates.max_by_key(|(_, nodes)| nodes.len());
        taken_pages.extend(recovered_page.map(|(page, _)| page));
        known_pages.get_mut(hash).expect("the hash is known").recovered_page = recovered_page;
    }

    let kv_nodes = kv_holders.iter().fold(NodeSet::EMPTY, |nodes, &holders| nodes | holders);
    let mut recovered_pages = Vec::new();
    for hash in hashes.iter().rev() {
        let KnownPage { identity, mut request_tags, idle_ns, recovered_page, has_recovered_child, .. } =
            known_pages.remove(hash).expect("the hash is known");
        let recovered_page = recovered_page.filter(|_| has_recovered_child || !request_tags.is_empty());
        if let Some(parent) = identity.parent_hash.and_then(|parent| known_pages.get_mut(&parent)) {
            parent.idle_ns = parent.idle_ns.min(idle_ns);
            match recovered_page {
                Some(_) => parent.has_recovered_child = true,
                None => parent.request_tags.extend(std::mem::take(&mut request_tags)),
            }
        }
        if let Some((page, nodes)) = recovered_page {
            let (missing_nodes, request_tags) = (kv_nodes - nodes, request_tags.into_iter().collect());
            recovered_pages.push(RecoveredPage { page, identity, missing_nodes, request_tags, idle_ns });
        }
    }
    recovered_pages.reverse();
    recovered_pages
}

fn collect_known_pages<'a>(
    reports: impl IntoIterator<Item = (NodeId, &'a [ReportedPage])>,
) -> HashMap<PageHash, KnownPage> {
    let mut known_pages = HashMap::new();
    for (node, report) in reports {
        for &ReportedPage { page, identity, is_present, ref request_tags, idle_ns } in report {
            let known_page = known_pages.entry(identity.hash).or_insert_with(|| KnownPage {
                identity,
                holders: BTreeMap::new(),
                request_tags: BTreeSet::new(),
                idle_ns,
                recovered_page: None,
                has_recovered_child: false,
            });
            if is_present {
                known_page.holders.entry(page).or_default().insert(node);
            }
            known_page.request_tags.extend(request_tags);
            known_page.idle_ns = known_page.idle_ns.min(idle_ns);
        }
    }
    known_pages
}

/// Returns the hashes that descend from a root, in breadth-first order.
fn list_parents_first(known_pages: &HashMap<PageHash, KnownPage>) -> Vec<PageHash> {
    let mut children = HashMap::<_, BTreeSet<_>>::new();
    for (&hash, known_page) in known_pages {
        children.entry(known_page.identity.parent_hash).or_default().insert(hash);
    }
    let mut hashes: Vec<_> = children.remove(&None).into_iter().flatten().collect();
    let mut index = 0;
    while let Some(&hash) = hashes.get(index) {
        hashes.extend(children.remove(&Some(hash)).into_iter().flatten());
        index += 1;
    }
    hashes
}
