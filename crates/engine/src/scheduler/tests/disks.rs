//! The nodes' disks, whose reads finish after a random number of steps, and which lose files.

use std::collections::{BTreeMap, BTreeSet};

use caldera_system::{NodeId, NodeSet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::node::{Node, PageContent};
use super::simulation::RANK_COUNT;
use crate::protocol::*;

/// The most reads that one disk finishes in a step.
const MAX_READ_COUNT: usize = 8;

pub struct Disks {
    generator: ChaCha8Rng,
    files: [BTreeMap<PageHash, (PageKind, PageContent)>; RANK_COUNT],
    /// Each page and its parent.
    parents: BTreeMap<PageLocator, Option<PageLocator>>,
    /// Includes the ancestors of retained pages. A release removes no file.
    retentions: BTreeMap<RequestTag, BTreeSet<PageLocator>>,
    /// For the next reports.
    shared_page_counts: Vec<(GenerationId, usize)>,
    /// The probability that a disk finishes any read in a step.
    read_probabilities: [f64; RANK_COUNT],
    /// No read of this page on this node finishes.
    pub blocked_file: Option<(NodeId, PageHash)>,
    /// A page keeps only its unfinished reads.
    loads: BTreeMap<LoadId, Vec<PageLoad>>,
    /// Of the latest `DiskOperation::StartBackups`, which the nodes confirm without a copy.
    sent_backup_id: Option<LoadId>,
}

fn get_group_id(node: NodeId, kind: PageKind) -> StateGroupId {
    (node / 2 + 2 * kind as usize) as StateGroupId
}

impl Disks {
    pub fn new(seed: u64) -> Self {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let read_probabilities = [(); RANK_COUNT].map(|()| if generator.random() { 1.0 } else { 0.1 });
        Self {
            generator,
            files: Default::default(),
            parents: BTreeMap::new(),
            retentions: BTreeMap::new(),
            shared_page_counts: Vec::new(),
            read_probabilities,
            blocked_file: None,
            loads: BTreeMap::new(),
            sent_backup_id: None,
        }
    }

    /// Removes all copies of some pages, and single copies of others. The leader is not told.
    pub fn remove_random_files(&mut self) {
        let removed_residue = self.generator.random_range(0..6);
        for files in &mut self.files {
            files.retain(|hash, _| hash[0] % 6 != removed_residue && self.generator.random_bool(0.95));
        }
    }

    /// Ends all loads.
    pub fn take_inventories(&mut self, members: NodeSet) -> Vec<(NodeId, DiskInventory)> {
        self.loads.clear();
        self.shared_page_counts.clear();
        let create_inventory = |node: NodeId| {
            let files = self.files[node]
                .iter()
                .map(|(hash, &(kind, _))| (PageLocator::from_hash(hash), get_group_id(node, kind)));
            (node, DiskInventory { files: files.collect(), request_tags: self.retentions.keys().copied().collect() })
        };
        members.iter().map(create_inventory).collect()
    }

    fn retain_page(&mut self, request_tag: RequestTag, locator: PageLocator) {
        let (pages, mut next_page) = (self.retentions.entry(request_tag).or_default(), Some(locator));
        while let Some(page) = next_page.filter(|&page| pages.insert(page)) {
            next_page = self.parents[&page];
        }
    }

    /// Adds the sealed pages of `node`, and the requests that retain them.
    fn record_retentions(&mut self, node: &Node) {
        let pages = node.table.list_sealed_pages(0);
        for PageIdentity { hash, parent_hash, .. } in pages.iter().map(|page| &page.identity) {
            self.parents.insert(PageLocator::from_hash(hash), parent_hash.as_ref().map(PageLocator::from_hash));
        }
        for page in &pages {
            let locator = PageLocator::from_hash(&page.identity.hash);
            page.request_tags.iter().for_each(|&request_tag| self.retain_page(request_tag, locator));
        }
    }

    /// They hold even if the step is abandoned.
    pub fn apply_operations(&mut self, plan: &StepPlan) {
        for operation in &plan.disk.operations {
            match operation {
                DiskOperation::StartLoad { id, pages } => _ = self.loads.insert(*id, pages.clone()),
                DiskOperation::EndLoad { id } => _ = self.loads.remove(id),
                DiskOperation::StartBackups { id, .. } => self.sent_backup_id = Some(*id),
                &DiskOperation::Retain { request_tag, locator } => self.retain_page(request_tag, locator),
                DiskOperation::Release { request_tag } => _ = self.retentions.remove(request_tag),
                &DiskOperation::CountSharedPages { id, request_tag, locator, .. } => {
                    let is_shared = |page: &PageLocator| {
                        self.retentions
                            .iter()
                            .any(|(&other_tag, pages)| other_tag != request_tag && pages.contains(page))
                    };
                    let pages = std::iter::successors(Some(locator), |page| self.parents[page]);
                    self.shared_page_counts.push((id, pages.filter(is_shared).count()));
                }
            }
        }
    }

    /// Finishes some reads, saves the sealed pages, and returns the participants' reports.
    pub fn execute_plan(&mut self, nodes: &mut [Node], plan: &StepPlan) -> Vec<(NodeId, DiskReport)> {
        self.apply_operations(plan);
        let mut reports = Vec::new();
        for node in plan.assignment.get_participants(RANK_COUNT) {
            self.record_retentions(&nodes[node]);
            let (failed_reads, changes) = (self.finish_reads(nodes, node), self.save_pages(&nodes[node], node));
            reports.push((
                node,
                DiskReport { changes, failed_reads, sent_backup_id: self.sent_backup_id, ..DiskReport::default() },
            ));
        }
        for (node, report) in &mut reports {
            let is_loaded = |page: &&PageLoad| !page.reads.iter().any(|read| read.targets.contains(*node));
            let loaded_counts = self.loads.iter().map(|(&id, pages)| (id, pages.iter().take_while(is_loaded).count()));
            report.loaded_counts = loaded_counts.collect();
            report.shared_page_counts = std::mem::take(&mut self.shared_page_counts);
        }
        reports
    }

    /// Returns the reads that failed.
    fn finish_reads(&mut self, nodes: &mut [Node], source: NodeId) -> Vec<ReadId> {
        let mut read_count = MAX_READ_COUNT * usize::from(self.generator.random_bool(self.read_probabilities[source]));
        let mut failed_reads = Vec::new();
        for (&load_id, pages) in &mut self.loads {
            for (page_index, PageLoad { page, hash, reads }) in pages.iter_mut().enumerate() {
                let Some(index) = reads.iter().position(|read| read.source == source && read_count > 0) else {
                    continue;
                };
                read_count -= 1;
                if self.blocked_file == Some((source, *hash)) {
                    continue;
                }
                let Some((_, content)) = self.files[source].get(hash) else {
                    failed_reads.push(ReadId { load_id, page_index, group_id: reads[index].group_id });
                    continue;
                };
                for target in reads.remove(index).targets {
                    nodes[target].table.begin_write(*page);
                    nodes[target].memory[*page] = *content;
                }
            }
        }
        failed_reads
    }

    fn save_pages(&mut self, Node { table, memory }: &Node, node: NodeId) -> Vec<FileChange> {
        let mut changes = Vec::new();
        for page in table.list_sealed_pages(0).into_iter().filter(|page| page.is_present) {
            let kind = PageKind::from_page(page.page);
            if self.files[node].insert(page.identity.hash, (kind, memory[page.page])).is_none() {
                let locator = PageLocator::from_hash(&page.identity.hash);
                changes.push(FileChange { locator, group_id: get_group_id(node, kind), is_stored: true });
            }
        }
        changes
    }
}
