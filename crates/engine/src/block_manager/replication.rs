//! Which nodes lack which pages, and the transfers that complete them.
//!
//! A node lacks the pages that were written while it was absent, or excluded from steps. It never reads such a page, and
//! a sequence runs as long as other replicas have its pages. Invariant: for every page and state group, a participant has it.

use std::collections::BTreeSet;

use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet};

use super::{BlockManager, GroupMemory};
use crate::protocol::{GenerationId, PageId, PageTransfer};
use crate::state::StateLayout;

pub(super) struct Replication {
    state: StateLayout,
    members: NodeSet,
    background_transfer_count: usize,
    /// The members that compute.
    participants: NodeSet,
    /// The pages that the step in progress copies to the participants that lack them.
    transferred_pages: BTreeSet<PageId>,
}

impl Replication {
    pub fn new(&GroupMemory { ref state, members, background_transfer_count, .. }: &GroupMemory) -> Self {
        Self {
            state: state.clone(),
            members,
            background_transfer_count,
            participants: members,
            transferred_pages: BTreeSet::new(),
        }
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
        let mut tables: Vec<_> = tables.values_mut().filter(|table| !table.missing_nodes.is_empty()).collect();
        for table in &mut tables {
            let missing_nodes = table.pages.iter().map(|&page| pool.get_missing_nodes(page));
            table.missing_nodes = missing_nodes.fold(NodeSet::EMPTY, |union, nodes| union | nodes);
        }
        let participants = replication.participants;
        if (pool.get_incomplete_nodes() & participants).is_empty() {
            return Vec::new();
        }
        tables.sort_by_key(|table| (replication.can_attend(table.missing_nodes), table.pages.len()));
        let mut transfers = Vec::new();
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
                if transfers.len() >= limit {
                    return false;
                }
                replication.transferred_pages.insert(page);
                transfers.push(PageTransfer { page, missing_nodes });
            }
            is_complete
        };
        let background_count = replication.background_transfer_count;
        for table in tables {
            let limit =
                if replication.can_attend(table.missing_nodes) { background_count } else { self.max_transfer_count };
            if add_pages(replication, &mut table.pages.iter().copied(), limit) {
                table.missing_nodes = table.missing_nodes - participants;
            }
        }
        add_pages(replication, &mut pool.list_incomplete_pages(), background_count);
        transfers
    }

    /// Records that the step with the planned transfers has completed.
    pub fn commit_transfers(&mut self) {
        for page in std::mem::take(&mut self.replication.transferred_pages) {
            self.pool.set_missing_nodes(page, self.pool.get_missing_nodes(page) - self.replication.participants);
        }
    }

    /// Records that the step with the planned transfers was abandoned, so that they may not have happened.
    pub fn abandon_transfers(&mut self) {
        self.replication.transferred_pages.clear();
        let incomplete_nodes = self.pool.get_incomplete_nodes();
        self.tables.values_mut().for_each(|table| table.missing_nodes = incomplete_nodes);
    }
}
