//! The threads that read and decrypt pages ahead of the steps that take them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use caldera_system::NodeSet;

use super::SharedDiskState;
use super::files::ReadBuffer;
use crate::protocol::{LoadId, PageHash, PageLocator, ReadId};

/// Enough concurrent reads to keep an SSD busy.
pub const READER_THREAD_COUNT: usize = 4;

pub struct ReadJob {
    pub id: ReadId,
    pub hash: PageHash,
    pub targets: NodeSet,
    pub byte_count: usize,
}

pub struct FinishedRead {
    pub id: ReadId,
    pub targets: NodeSet,
    buffer: ReadBuffer,
}

impl FinishedRead {
    pub fn get_bytes(&self) -> &[u8] {
        self.buffer.get_page()
    }
}

#[derive(Default)]
struct Queues {
    /// By (page count of the load, load), so that a short document does not wait for long ones. The order is the same
    /// on all nodes, since a load advances only when all have read a page. A load stays until it ends.
    jobs: BTreeMap<(usize, LoadId), VecDeque<ReadJob>>,
    finished_reads: VecDeque<FinishedRead>,
    failed_reads: Vec<ReadId>,
    /// Reusing them avoids page faults in each read.
    spare_buffers: Vec<ReadBuffer>,
    /// Of the reads that are in progress, finished, or taken and not recycled.
    buffered_byte_count: usize,
    /// Load IDs repeat in the next epoch.
    epoch_index: u64,
    is_closed: bool,
}

impl Queues {
    fn contains_load(&self, id: LoadId) -> bool {
        self.jobs.keys().any(|&(_, load_id)| load_id == id)
    }

    fn recycle_buffer(&mut self, buffer: ReadBuffer) {
        self.buffered_byte_count -= buffer.get_page().len();
        self.spare_buffers.extend((!self.jobs.is_empty()).then_some(buffer));
    }
}

#[derive(Default)]
pub struct ReadQueue {
    queues: Mutex<Queues>,
    reader_wakeup: Condvar,
    read_finished: Condvar,
    max_buffered_byte_count: usize,
}

impl ReadQueue {
    pub fn new(max_buffered_byte_count: usize) -> Self {
        Self { max_buffered_byte_count, ..Self::default() }
    }

    fn lock_queues(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn start_load(&self, id: LoadId, page_count: usize, jobs: VecDeque<ReadJob>) {
        self.lock_queues().jobs.insert((page_count, id), jobs);
        self.reader_wakeup.notify_all();
    }

    /// `None` ends all loads.
    pub fn end_load(&self, id: Option<LoadId>) {
        let mut queues = self.lock_queues();
        let is_kept = |load_id| id.is_some_and(|id| id != load_id);
        queues.jobs.retain(|&(_, load_id), _| is_kept(load_id));
        queues.failed_reads.retain(|read| is_kept(read.load_id));
        queues.epoch_index += u64::from(id.is_none());
        for read in std::mem::take(&mut queues.finished_reads) {
            if is_kept(read.id.load_id) {
                queues.finished_reads.push_back(read);
            } else {
                queues.recycle_buffer(read.buffer);
            }
        }
        if queues.jobs.is_empty() {
            queues.spare_buffers = Vec::new();
        }
        self.reader_wakeup.notify_all();
    }

    /// Waits at most `timeout`. The caller passes the result to `recycle_read`.
    pub fn take_read(&self, timeout: Duration) -> Option<FinishedRead> {
        let is_pending = |queues: &mut Queues| queues.finished_reads.is_empty() && queues.failed_reads.is_empty();
        let result = self.read_finished.wait_timeout_while(self.lock_queues(), timeout, is_pending);
        result.unwrap_or_else(PoisonError::into_inner).0.finished_reads.pop_front()
    }

    pub fn recycle_read(&self, read: FinishedRead) {
        self.lock_queues().recycle_buffer(read.buffer);
        self.reader_wakeup.notify_one();
    }

    pub fn take_failed_reads(&self) -> Vec<ReadId> {
        std::mem::take(&mut self.lock_queues().failed_reads)
    }

    pub fn stop_readers(&self) {
        self.lock_queues().is_closed = true;
        self.reader_wakeup.notify_all();
    }

    /// Returns the job with its buffer and the epoch index, or `None` after `stop_readers`.
    fn wait_for_job(&self) -> Option<(ReadJob, ReadBuffer, u64)> {
        let mut queues = self.lock_queues();
        while !queues.is_closed {
            if queues.buffered_byte_count < self.max_buffered_byte_count
                && let Some(job) = queues.jobs.values_mut().find_map(VecDeque::pop_front)
            {
                queues.buffered_byte_count += job.byte_count;
                return Some((job, queues.spare_buffers.pop().unwrap_or_default(), queues.epoch_index));
            }
            queues = self.reader_wakeup.wait(queues).unwrap_or_else(PoisonError::into_inner);
        }
        None
    }
}

pub fn run_reads(shared: &SharedDiskState) {
    while let Some((ReadJob { id, hash, targets, byte_count }, mut buffer, epoch_index)) = shared.reads.wait_for_job() {
        buffer.set_page_byte_count(byte_count);
        let is_valid = read_file(shared, id, &hash, &mut buffer);
        let mut queues = shared.reads.lock_queues();
        let is_current = queues.epoch_index == epoch_index && queues.contains_load(id.load_id);
        if is_current && is_valid {
            queues.finished_reads.push_back(FinishedRead { id, targets, buffer });
        } else {
            queues.failed_reads.extend(is_current.then_some(id));
            queues.recycle_buffer(buffer);
        }
        drop(queues);
        shared.reads.read_finished.notify_one();
    }
}

/// Removes a file that cannot be read, and returns whether `buffer` has the page.
fn read_file(shared: &SharedDiskState, id: ReadId, hash: &PageHash, buffer: &mut ReadBuffer) -> bool {
    let locator = PageLocator::from_hash(hash);
    let Some(secret) = shared.lock_state().index.find_file(locator, id.group_id) else { return false };
    let result = shared.files.read_page(&secret, hash, id.group_id, buffer);
    let mut state = shared.lock_state();
    let Err(error) = result else {
        state.statistics.read_page_total += 1;
        return true;
    };
    // The file may have been evicted during the read.
    if state.index.find_file(locator, id.group_id) == Some(secret) {
        state.index.remove_file(locator, id.group_id, secret);
        state.statistics.damaged_page_total += 1;
        let damaged_page_total = state.statistics.damaged_page_total;
        drop(state);
        shared.writer_wakeup.notify_one();
        if damaged_page_total.is_power_of_two() {
            tracing::warn!(%error, damaged_page_total, "removed a KV page that cannot be read from disk");
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_with_different_files_begin_with_the_same_load() {
        // The second node has evicted most of load 1, which has 10 pages. Load 2 has 8.
        let first_load_ids = [[10, 8], [3, 8]].map(|job_counts| {
            let queue = ReadQueue::new(1);
            for ((load_id, page_count), job_count) in [(1, 10), (2, 8)].into_iter().zip(job_counts) {
                let ids = (0..job_count).map(|page_index| ReadId { load_id, page_index, group_id: 0 });
                let jobs = ids.map(|id| ReadJob { id, hash: [0; 16], targets: NodeSet::EMPTY, byte_count: 1 });
                queue.start_load(load_id, page_count, jobs.collect());
            }
            queue.wait_for_job().unwrap().0.id.load_id
        });
        assert_eq!(first_load_ids, [2, 2]);
    }
}
