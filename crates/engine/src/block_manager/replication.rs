//! Which nodes lack which pages, and the transfers that complete them.
//!
//! A node lacks the pages that were written while it was absent, or excluded from steps. It never reads such a page, and
//! a sequence runs as long as other replicas have its pages. Invariant: for every page and state group, a participant has it.

use std::collections::BTreeSet;

use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet};

use super::{BlockManager, GroupMemory};
use crate::protocol::{GenerationId, OptionalTransfers, PageId, PageKind, PageTransfer, TransferOutcome};
use crate::state::StateLayout;

/// While no sequence waits for them, the required transfers lengthen a step by this fraction.
const BACKGROUND_TRANSFER_RATIO: f64 = 0.2;
/// A shorter step still spends this time on them.
const MIN_BACKGROUND_TRANSFER_NS: f64 = 6e6;
/// One thread at each end copies, hashes and encrypts the pages, at about this rate.
const MAX_TRANSFER_GBPS: f64 = 8.0;
/// A plan lists the optional transfers that fit in their time at this multiple of the predicted rate.
const OPTIONAL_TRANSFER_RATE_FACTOR: f64 = 4.0;

pub fn predict_transfer_ns(byte_count: f64, link_gbps: f64) -> f64 {
    8.0 * byte_count / link_gbps.min(MAX_TRANSFER_GBPS)
}

/// Returns the time for the required transfers of a step that would otherwise take `step_ns`.
pub fn get_background_transfer_ns(step_ns: f64) -> f64 {
    MIN_BACKGROUND_TRANSFER_NS.max(BACKGROUND_TRANSFER_RATIO * step_ns)
}

pub(super) struct Replication {
    state: StateLayout,
    members: NodeSet,
    page_transfer_ns: f64,
    state_page_cost: usize,
    step_start_ns: i64,
    /// Of the last two steps, without their transfers. The shorter one counts, so that a pause does not lengthen the next step.
    step_durations_ns: [i64; 2],
    /// The members that compute.
    participants: NodeSet,
    /// The pages that the step in progress copies to the participants that lack them.
    transferred_pages: BTreeSet<PageId>,
    /// The pages that it may copy afterwards, in this order.
    optional_pages: Vec<PageId>,
    /// `Some` until the participants have committed their memory below this page. The first write to an uncommitted page
    /// faults a huge page for each layer and head at once, so only the transfers that sequences wait for precede that.
    commit_end_page: Option<PageId>,
}

impl Replication {
    pub fn new(&GroupMemory { ref state, ref recovered_pages, members, page_transfer_ns, .. }: &GroupMemory) -> Self {
        let has_missing_page = recovered_pages.iter().any(|page| !page.missing_nodes.is_empty());
        let kv_pages =
            recovered_pages.iter().map(|page| page.page).filter(|&page| PageKind::from_page(page) == PageKind::Kv);
        Self {
            state: state.clone(),
            members,
            page_transfer_ns,
            state_page_cost: state.get_state_page_cost(),
            step_start_ns: 0,
            step_durations_ns: [0; 2],
            participants: members,
            transferred_pages: BTreeSet::new(),
            optional_pages: Vec::new(),
            commit_end_page: kv_pages.map(|page| page + 1).max().filter(|_| has_missing_page),
        }
    }

    /// Returns how many KV pages `page` counts as in the limits of a step.
    pub fn get_page_cost(&self, page: PageId) -> usize {
        if PageKind::from_page(page) == PageKind::State { self.state_page_cost } else { 1 }
    }

    fn get_background_ns(&self) -> f64 {
        get_background_transfer_ns(self.step_durations_ns[0].min(self.step_durations_ns[1]) as f64)
    }

    /// Returns the most pages that the next step must copy while no sequence waits for them.
    fn count_background_transfers(&self) -> usize {
        let count = ((self.get_background_ns() / self.page_transfer_ns) as usize).max(1);
        if self.commit_end_page.is_some() { 0 } else { count }
    }

    pub fn get_excluded_nodes(&self) -> NodeSet {
        self.members - self.participants
    }

    /// Returns whether the participants can compute every query head on pages that `missing_nodes` lack.
    pub fn can_attend(&self, missing_nodes: NodeSet) -> bool {
        self.state.can_replace_readers(NodeSet::from_count(MAX_RANK_COUNT), self.participants - missing_nodes)
    }
}

impl BlockManager {
    /// Returns whether the other members can compute the query heads of `node` on every page.
    pub fn can_exclude_node(&self, node: NodeId) -> bool {
        let available_nodes = self.replication.members.without(node) - self.pool.get_incomplete_nodes();
        self.replication.state.can_replace_readers(NodeSet::from_node(node), available_nodes)
    }

    /// The other members must satisfy `can_exclude_node`. No chunk may be in progress.
    pub fn set_participants(&mut self, participants: NodeSet) {
        self.replication.participants = participants;
        self.disks.set_excluded_nodes(self.replication.get_excluded_nodes());
    }

    /// Returns the nodes that lack a page of the sequence, once the planned transfers are done.
    pub fn get_missing_nodes(&self, id: GenerationId) -> NodeSet {
        self.tables[&id].missing_nodes
    }

    /// Returns the nodes that lack `page`, once the planned transfers are done.
    pub(super) fn get_pending_missing_nodes(&self, page: PageId) -> NodeSet {
        let Replication { participants, ref transferred_pages, .. } = self.replication;
        self.pool.get_missing_nodes(page)
            - if transferred_pages.contains(&page) { participants } else { NodeSet::EMPTY }
    }

    /// Returns the number of pages that some member lacks.
    pub fn count_incomplete_pages(&self) -> usize {
        self.pool.list_incomplete_pages().len()
    }

    /// Copies the pages of the sequences that wait for them first, then those of the other running sequences, and then
    /// idle pages. Shorter sequences precede longer ones, so that most are complete early. Pages that a load fills wait.
    pub fn plan_transfers(&mut self) -> Vec<PageTransfer> {
        let loading_pages = self.list_loading_pages();
        let Self { pool, tables, replication, .. } = self;
        replication.step_start_ns = pool.now_ns;
        let mut tables: Vec<_> = tables.values_mut().filter(|table| !table.missing_nodes.is_empty()).collect();
        for table in &mut tables {
            let missing_nodes = table.list_read_pages().map(|page| pool.get_missing_nodes(page));
            table.missing_nodes = missing_nodes.fold(NodeSet::EMPTY, |union, nodes| union | nodes);
        }
        let participants = replication.participants;
        if (pool.get_incomplete_nodes() & participants).is_empty() {
            return Vec::new();
        }
        tables.sort_by_key(|table| (replication.can_attend(table.missing_nodes), table.pages.len()));
        let (mut transfers, mut cost) = (Vec::new(), 0);
        // Returns whether the participants then have all of `pages`.
        let mut add_pages = |replication: &mut Replication, pages: &mut dyn Iterator<Item = PageId>, limit: usize| {
            let mut is_complete = true;
            for page in pages {
                let missing_nodes = pool.get_missing_nodes(page);
                if (missing_nodes & participants).is_empty() || replication.transferred_pages.contains(&page) {
                    continue;
                }
                if loading_pages.contains(&page) {
                    is_complete = false;
                    continue;
                }
                if cost >= limit {
                    return false;
                }
                cost += replication.get_page_cost(page);
                replication.transferred_pages.insert(page);
                transfers.push(PageTransfer { page, missing_nodes });
            }
            is_complete
        };
        let background_count = replication.count_background_transfers().min(self.max_transfer_count);
        for table in tables {
            let limit =
                if replication.can_attend(table.missing_nodes) { background_count } else { self.max_transfer_count };
            if add_pages(replication, &mut table.list_read_pages(), limit) {
                table.missing_nodes = table.missing_nodes - participants;
            }
        }
        add_pages(replication, &mut pool.list_incomplete_pages(), background_count);
        transfers
    }

    /// Follows `plan_transfers`, and lists further pages in the same order. The step does not rely on them, so the next
    /// `plan_transfers` completes their sequences. There are none while a sequence waits for pages or loads them.
    pub fn plan_optional_transfers(&mut self, max_duration_ns: u64) -> OptionalTransfers {
        let Self { pool, tables, replication, .. } = &*self;
        if let commit_end_page @ Some(_) = replication.commit_end_page {
            let max_duration_ns = max_duration_ns.max(replication.get_background_ns() as u64);
            return OptionalTransfers { transfers: Vec::new(), commit_end_page, max_duration_ns };
        }
        if replication.transferred_pages.is_empty() {
            return OptionalTransfers::default();
        }
        let mut tables: Vec<_> = tables.values().filter(|table| !table.missing_nodes.is_empty()).collect();
        if !tables.iter().all(|table| replication.can_attend(table.missing_nodes)) || self.has_loads() {
            return OptionalTransfers::default();
        }
        tables.sort_by_key(|table| table.pages.len());
        let mut listed_pages = replication.transferred_pages.clone();
        let pages = tables.iter().flat_map(|table| table.list_read_pages()).chain(pool.list_incomplete_pages());
        let transfers = pages.map(|page| PageTransfer { page, missing_nodes: pool.get_missing_nodes(page) });
        let transfers = transfers.filter(|&PageTransfer { page, missing_nodes }| {
            !(missing_nodes & replication.participants).is_empty() && pool.is_sealed(page) && listed_pages.insert(page)
        });
        let max_count = OPTIONAL_TRANSFER_RATE_FACTOR * max_duration_ns as f64 / replication.page_transfer_ns;
        let mut cost = 0;
        let is_affordable = |transfer: &PageTransfer| {
            cost += replication.get_page_cost(transfer.page);
            cost <= max_count as usize
        };
        let transfers: Vec<_> = transfers.take_while(is_affordable).collect();
        self.replication.optional_pages = transfers.iter().map(|transfer| transfer.page).collect();
        OptionalTransfers { transfers, commit_end_page: None, max_duration_ns }
    }

    /// Records that the step with the planned transfers has completed.
    pub fn commit_transfers(&mut self, outcome: TransferOutcome) {
        let Self { pool, replication, .. } = self;
        let step_ns = pool.now_ns - replication.step_start_ns - outcome.duration_ns as i64;
        replication.step_durations_ns = [replication.step_durations_ns[1], step_ns];
        replication.commit_end_page = replication.commit_end_page.filter(|_| outcome.has_uncommitted_pages);
        let optional_pages = replication.optional_pages.drain(..).take(outcome.optional_count);
        for page in std::mem::take(&mut replication.transferred_pages).into_iter().chain(optional_pages) {
            pool.set_missing_nodes(page, pool.get_missing_nodes(page) - replication.participants);
        }
    }

    /// Records that the step with the planned transfers was abandoned, so that they may not have happened.
    pub fn abandon_transfers(&mut self) {
        self.replication.transferred_pages.clear();
        self.replication.optional_pages.clear();
        let incomplete_nodes = self.pool.get_incomplete_nodes();
        self.tables.values_mut().for_each(|table| table.missing_nodes = incomplete_nodes);
    }
}
