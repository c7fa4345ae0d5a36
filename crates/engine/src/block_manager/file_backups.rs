//! Gives a second file to the pages that left memory while a write queue was full. A node reads the first from its disk.

use std::collections::{HashSet, VecDeque};

use caldera_system::{NodeId, NodeSet};

use crate::protocol::{DiskOperation, DiskReport, FileBackup, LoadId, PageHash};

/// A batch that takes longer is repeated later, since each step has an exchange while it is open.
const BATCH_TIMEOUT_NS: u64 = 3_000_000_000;
/// The delay starts at `BATCH_TIMEOUT_NS`, and doubles with each further failure in a row.
const MAX_RETRY_DELAY_NS: u64 = 60_000_000_000;

struct Batch {
    id: LoadId,
    backups: Vec<FileBackup>,
    start_ns: u64,
}

#[derive(Default)]
pub struct FileBackups {
    /// Sealed pages whose files have not been checked.
    pub queue: VecDeque<PageHash>,
    batch: Option<Batch>,
    next_batch_ns: u64,
    /// 0 after a complete batch.
    retry_delay_ns: u64,
}

impl FileBackups {
    pub fn has_batch(&self) -> bool {
        self.batch.is_some()
    }

    /// Removes duplicates too.
    pub fn retain_hashes(&mut self, is_needed: impl Fn(&PageHash) -> bool) {
        let mut kept_hashes = HashSet::new();
        self.queue.retain(|hash| is_needed(hash) && kept_hashes.insert(*hash));
    }

    /// Returns the backups of up to `max_page_count` queued pages, or none if no batch may start at `now_ns`.
    pub fn take_backups(
        &mut self,
        now_ns: u64,
        max_page_count: usize,
        list_backups: impl Fn(PageHash) -> Vec<FileBackup>,
    ) -> Vec<FileBackup> {
        if self.has_batch() || now_ns < self.next_batch_ns {
            return Vec::new();
        }
        let pages = std::iter::from_fn(|| self.queue.pop_front()).map(list_backups);
        pages.filter(|backups| !backups.is_empty()).take(max_page_count).flatten().collect()
    }

    pub fn start_batch(
        &mut self,
        id: LoadId,
        backups: Vec<FileBackup>,
        now_ns: u64,
        interval_ns: u64,
    ) -> DiskOperation {
        self.batch = Some(Batch { id, backups: backups.clone(), start_ns: now_ns });
        self.next_batch_ns = now_ns + interval_ns;
        DiskOperation::StartBackups { id, backups }
    }

    /// Queues the pages of the open batch again. Those that have a backup by then are skipped.
    pub fn cancel_batch(&mut self) -> Option<DiskOperation> {
        let Batch { id, mut backups, .. } = self.batch.take()?;
        backups.dedup_by_key(|backup| backup.hash);
        self.queue.extend(backups.iter().map(|backup| backup.hash));
        Some(DiskOperation::EndLoad { id })
    }

    /// Returns the operation that ends the open batch, if it is complete or cannot continue.
    pub fn apply_reports(&mut self, reports: &[(NodeId, DiskReport)], now_ns: u64) -> Option<DiskOperation> {
        let &Batch { id, ref backups, start_ns } = self.batch.as_ref()?;
        let finished_reports = reports.iter().filter(|(_, report)| report.sent_backup_id == Some(id));
        let finished_nodes: NodeSet = finished_reports.map(|&(node, _)| node).collect();
        if backups.iter().all(|backup| finished_nodes.contains(backup.source)) {
            (self.batch, self.retry_delay_ns) = (None, 0);
            return Some(DiskOperation::EndLoad { id });
        }
        let has_failed_read =
            reports.iter().flat_map(|(_, report)| &report.failed_reads).any(|read| read.load_id == id);
        if has_failed_read || now_ns >= start_ns + BATCH_TIMEOUT_NS {
            self.retry_delay_ns = (2 * self.retry_delay_ns).clamp(BATCH_TIMEOUT_NS, MAX_RETRY_DELAY_NS);
            self.next_batch_ns = now_ns + self.retry_delay_ns;
        } else if !reports.iter().any(|(_, report)| report.is_congested) {
            return None;
        }
        self.cancel_batch()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_after_a_timeout_doubles_until_a_batch_completes() {
        const SECOND_NS: u64 = 1_000_000_000;
        let backup = FileBackup { hash: PageHash::default(), group_id: 0, source: 0, target: 1 };
        let (mut backups, mut now_ns) = (FileBackups::default(), 0);
        let delays_s = [false, false, false, false, false, false, true, false].map(|is_sent| {
            backups.start_batch(1, vec![backup], now_ns, 0);
            now_ns += BATCH_TIMEOUT_NS;
            backups.apply_reports(
                &[(0, DiskReport { sent_backup_id: is_sent.then_some(1), ..Default::default() })],
                now_ns,
            );
            backups.next_batch_ns.saturating_sub(now_ns) / SECOND_NS
        });
        assert_eq!(delays_s, [3, 6, 12, 24, 48, 60, 0, 3]);
    }
}
