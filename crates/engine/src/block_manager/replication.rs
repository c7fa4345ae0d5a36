//! Which nodes lack which pages, and the transfers that complete them.
//!
//! A node lacks the pages that were written while it was absent, or excluded from steps. It never reads such a page, and
//! a sequence runs as long as other replicas have its pages. Invariant: for every page and state group, a participant has it.

use std::collections::BTreeSet;

use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet};

use super::{BlockManager, GroupMemory};
use crate::protocol::{GenerationId, PageId, PageTransfer};
use crate::state::StateLayout;

/// While no sequence waits for them, transfers take this fraction of a step, so they lengthen it by a fifth.
const BACKGROUND_TRANSFER_FRACTION: f64 = 1.0 / 6.0;
/// A shorter step still spends this time on them.
const MIN_BACKGROUND_TRANSFER_NS: f64 = 6e6;
/// One thread at each end copies, hashes and encrypts the pages, at about this rate.
const MAX_TRANSFER_GBPS: f64 = 8.0;

pub fn predict_transfer_ns(byte_count: f64, link_gbps: f64) -> f64 {
    8.0 * byte_count / link_gbps.min(MAX_TRANSFER_GBPS)
}

/// Returns the time in which a node receives `byte_count` bytes of KV, beside steps that would otherwise take `step_ns`.
pub fn predict_kv_repair_ns(byte_count: f64, link_gbps: f64, step_ns: f64) -> f64 {
    let fraction =
        BACKGROUND_TRANSFER_FRACTION.max(MIN_BACKGROUND_TRANSFER_NS / (step_ns + MIN_BACKGROUND_TRANSFER_NS));
    predict_transfer_ns(byte_count, link_gbps) / fraction
}

pub(super) struct Replication {
    state: StateLayout,
    members: NodeSet,
    page_transfer_ns: f64,
    step_start_ns: i64,
    /// Of the last two steps. The shorter one counts, so that a pause does not lengthen the next step.
    step_durations_ns: [i64; 2],
    /// The members that compute.
    participants: NodeSet,
    /// The pages that the step in progress copies to the participants that lack them.
    transferred_pages: BTreeSet<PageId>,
}

impl Replication {
    pub fn new(&GroupMemory { ref state, members, page_transfer_ns, .. }: &GroupMemory) -> Self {
        Self {
            state: state.clone(),
            members,
            page_transfer_ns,
            step_start_ns: 0,
            step_durations_ns: [0; 2],
            participants: members,
            transferred_pages: BTreeSet::new(),
        }
    }

    /// Returns the most pages that the next step copies while no sequence waits for them.
    fn count_background_transfers(&self) -> usize {
        let step_ns = self.step_durations_ns[0].min(self.step_durations_ns[1]) as f64;
        let transfer_ns = MIN_BACKGROUND_TRANSFER_NS.max(BACKGROUND_TRANSFER_FRACTION * step_ns);
        ((transfer_ns / self.page_transfer_ns) as usize).max(1)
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
        let background_count = replication.count_background_transfers().min(self.max_transfer_count);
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
        let Replication { step_start_ns, step_durations_ns, .. } = &mut self.replication;
        *step_durations_ns = [step_durations_ns[1], self.pool.now_ns - *step_start_ns];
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::{PageIdentity, RecoveredPage};

    /// 16 contexts of 64,000 tokens on 96 layers, with the step time and the links of eight machines.
    const PAGE_COUNT: usize = 16_000;
    const PAGE_BYTE_COUNT: f64 = 2e6;
    const BYTE_COUNT: f64 = PAGE_COUNT as f64 * PAGE_BYTE_COUNT;
    const STEP_NS: f64 = 160e6;
    const LINK_GBPS: f64 = 80.0;

    /// Returns the duration of each step until a returned node has all pages. The tenth step includes `pause_ns`.
    fn simulate_repair(pause_ns: f64) -> Vec<f64> {
        let members = NodeSet::from_count(2);
        let create_page = |page: PageId| RecoveredPage {
            page,
            identity: PageIdentity { hash: u128::from(page).to_le_bytes(), parent_hash: None, owner: [0; 32] },
            missing_nodes: NodeSet::from_node(1),
            request_tags: vec![[1; 16]],
            idle_ns: 0,
        };
        let memory = GroupMemory {
            page_count: PAGE_COUNT,
            unused_start: 0,
            max_transfer_count: 50,
            page_transfer_ns: predict_transfer_ns(PAGE_BYTE_COUNT, LINK_GBPS),
            recovered_pages: (0..PAGE_COUNT as PageId).map(create_page).collect(),
            recovered_tails: Vec::new(),
            inventories: Vec::new(),
            members,
            state: StateLayout::from_replicas(&[members], members),
        };
        let (mut blocks, mut durations_ns) = (BlockManager::new(&memory, 0), Vec::new());
        while blocks.count_incomplete_pages() > 0 {
            let transfer_ns = blocks.plan_transfers().len() as f64 * memory.page_transfer_ns;
            durations_ns.push(STEP_NS + transfer_ns + if durations_ns.len() == 9 { pause_ns } else { 0.0 });
            blocks.set_time(durations_ns.iter().sum::<f64>() as u64);
            blocks.commit_transfers();
        }
        durations_ns
    }

    #[test]
    fn repair_takes_the_predicted_time_and_lengthens_steps_by_a_fifth_even_after_a_pause() {
        let mut durations_ns = simulate_repair(700e6);
        durations_ns.remove(9);
        assert!(durations_ns.iter().all(|&duration_ns| duration_ns <= 1.2 * STEP_NS));
        let ratio = durations_ns.iter().sum::<f64>() / predict_kv_repair_ns(BYTE_COUNT, LINK_GBPS, STEP_NS);
        assert!((0.9..1.1).contains(&ratio), "{ratio}");
    }

    #[test]
    #[should_panic(expected = "exceeds twice the time of the link")]
    fn known_issue_repair_runs_at_half_the_rate_of_the_link() {
        let repair_ns: f64 = simulate_repair(0.0).iter().sum();
        assert!(repair_ns <= 2.0 * 8.0 * BYTE_COUNT / LINK_GBPS, "{repair_ns} ns exceeds twice the time of the link");
    }
}
