//! The nodes' disks, whose reads finish after a random number of steps, and which lose files.

use std::collections::BTreeMap;

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::{NodeId, NodeSet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::node::Node;
use super::simulation::RANK_COUNT;
use crate::protocol::*;

/// The most reads that one disk finishes in a step.
const MAX_READ_COUNT: usize = 8;

pub struct Disks {
    generator: ChaCha8Rng,
    files: [BTreeMap<PageHash, [[u32; PAGE_TOKEN_COUNT]; 2]>; RANK_COUNT],
    /// The probability that a disk finishes any read in a step.
    read_probabilities: [f64; RANK_COUNT],
    /// No read of this page on this node finishes.
    pub blocked_file: Option<(NodeId, PageHash)>,
    /// A page keeps only its unfinished reads.
    loads: BTreeMap<LoadId, Vec<PageLoad>>,
    /// Of the latest `DiskOperation::StartBackups`, which the nodes confirm without a copy.
    sent_backup_id: Option<LoadId>,
}

fn get_group_id(node: NodeId) -> StateGroupId {
    node as StateGroupId / 2
}

impl Disks {
    pub fn new(seed: u64) -> Self {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let read_probabilities = [(); RANK_COUNT].map(|()| if generator.random() { 1.0 } else { 0.1 });
        Self {
            generator,
            files: Default::default(),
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
        let create_inventory = |node: NodeId| {
            let files = self.files[node].keys().map(|hash| (PageLocator::from_hash(hash), get_group_id(node)));
            (node, DiskInventory { files: files.collect(), request_tags: Vec::new() })
        };
        members.iter().map(create_inventory).collect()
    }

    /// They hold even if the step is abandoned.
    pub fn apply_operations(&mut self, plan: &StepPlan) {
        for operation in &plan.disk.operations {
            match operation {
                DiskOperation::StartLoad { id, pages } => _ = self.loads.insert(*id, pages.clone()),
                DiskOperation::EndLoad { id } => _ = self.loads.remove(id),
                DiskOperation::StartBackups { id, .. } => self.sent_backup_id = Some(*id),
                DiskOperation::Retain { .. } | DiskOperation::Release { .. } => {}
            }
        }
    }

    /// Finishes some reads, saves the sealed pages, and returns the participants' reports.
    pub fn execute_plan(&mut self, nodes: &mut [Node], plan: &StepPlan) -> Vec<(NodeId, DiskReport)> {
        self.apply_operations(plan);
        let mut reports = Vec::new();
        for node in plan.assignment.get_participants(RANK_COUNT) {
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
                let Some(content) = self.files[source].get(hash) else {
                    failed_reads.push(ReadId { load_id, page_index, group_id: get_group_id(source) });
                    continue;
                };
                for target in reads.remove(index).targets {
                    nodes[target].table.begin_write(*page);
                    nodes[target].memory.0[*page as usize] = *content;
                }
            }
        }
        failed_reads
    }

    fn save_pages(&mut self, Node { table, memory }: &Node, node: NodeId) -> Vec<FileChange> {
        let mut changes = Vec::new();
        for page in table.list_sealed_pages(0).into_iter().filter(|page| page.is_present) {
            if self.files[node].insert(page.identity.hash, memory.0[page.page as usize]).is_none() {
                let locator = PageLocator::from_hash(&page.identity.hash);
                changes.push(FileChange { locator, group_id: get_group_id(node), is_stored: true });
            }
        }
        changes
    }
}
