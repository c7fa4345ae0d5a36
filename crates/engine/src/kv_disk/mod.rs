//! One node's cache of sealed KV pages on disk. See journal/kv-disk.md.
//!
//! Each node decides alone what it keeps, and reports its files to the leader, which plans the loads. The rank's thread
//! only changes the index in memory and copies pages from and to buffers, so no step waits for the disk.

mod files;
mod index;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::Instant;

use caldera_system::panic_guard::PanicGuard;

use self::files::DiskFiles;
pub(crate) use self::files::TAG_BYTE_COUNT;
use self::index::{DiskIndex, Entry};
pub use self::reader::ReadJob;
use self::reader::{READER_THREAD_COUNT, ReadQueue};
use self::writer::{PageWrite, Writer};
use crate::monitor::DiskStatistics;
use crate::protocol::{DiskInventory, DiskReport, PageHash, PageIdentity, PageLocator, RequestTag, StateGroupId};

const MAX_QUEUE_BYTE_COUNT: usize = 200 << 20;
/// The share of `KvDiskOptions::queue_byte_count` for the pages that are read and not yet taken.
const READ_AHEAD_PERCENT: usize = 100 - 2 * WRITE_QUEUE_PERCENT - SPARE_BUFFER_PERCENT;
/// A node stops copying its own pages into the write queue at this share. Backups may double it.
const WRITE_QUEUE_PERCENT: usize = 16;
/// The buffers of finished writes that are kept. A new one costs the rank's thread its page faults, and its release
/// interrupts every compute thread.
const SPARE_BUFFER_PERCENT: usize = 4;
/// The program's own memory covers queues of this size.
const MIN_QUEUE_BYTE_COUNT: usize = 4 << 20;

/// Returns the `KvDiskOptions::queue_byte_count` of a node with `kv_byte_count` of KV memory.
pub fn predict_queue_byte_count(kv_byte_count: usize) -> usize {
    kv_byte_count.min(MAX_QUEUE_BYTE_COUNT)
}

#[derive(Clone, Debug)]
pub struct KvDiskOptions {
    /// The node's data directory, which no other process may use.
    pub data_directory: PathBuf,
    /// From `compute_fingerprint`.
    pub fingerprint: [u8; 32],
    /// 0 erases the files of earlier runs.
    pub capacity_byte_count: u64,
    /// The cache shrinks if the disk has less free space than this, plus twice the size of the request store.
    pub min_free_byte_count: u64,
    /// The memory for pages on their way to and from the disk. Each queue can exceed its share by one page, or by the
    /// backups of one step.
    pub queue_byte_count: usize,
}

impl KvDiskOptions {
    fn get_queue_limit(&self, percent: usize) -> usize {
        self.queue_byte_count.max(MIN_QUEUE_BYTE_COUNT) / 100 * percent
    }
}

#[derive(Default)]
struct State {
    index: DiskIndex,
    writes: VecDeque<PageWrite>,
    queued_byte_count: usize,
    /// They hold only ciphertext.
    spare_buffers: Vec<Vec<u8>>,
    is_writer_busy: bool,
    /// The erasure of a deleted request's secrets is synced, and that of evicted pages is not.
    has_released_request: bool,
    /// A write that began before `clear_pages` must not complete.
    clear_count: u64,
    statistics: DiskStatistics,
    is_closed: bool,
}

/// No thread holds `state` during I/O.
struct SharedDiskState {
    options: KvDiskOptions,
    files: DiskFiles,
    state: Mutex<State>,
    writer_wakeup: Condvar,
    reads: ReadQueue,
    /// The clock of evictions continues from the latest use in the index.
    opened_at: (Instant, i64),
}

impl SharedDiskState {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        // A panic in one of these threads ends the process.
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_time_ns(&self) -> i64 {
        self.opened_at.1 + self.opened_at.0.elapsed().as_nanos() as i64
    }
}

/// Dropping it waits for the queued writes.
pub struct KvDisk {
    shared: Arc<SharedDiskState>,
    threads: Vec<JoinHandle<()>>,
}

impl KvDisk {
    /// It blocks. Its threads inherit the caller's cores, so the caller must not be pinned.
    ///
    /// No deletion would reach a cache that cannot be opened, so it is replaced by an empty one. Returns `None` if that
    /// fails too, and for a capacity of 0. An error means that the disk may still hold pages that can be decrypted.
    pub fn open(options: KvDiskOptions) -> io::Result<Option<Self>> {
        let is_enabled = options.capacity_byte_count > 0;
        if is_enabled {
            match Self::open_files(options.clone()) {
                Ok(disk) => return Ok(Some(disk)),
                Err(error) => tracing::warn!(%error, "erasing the KV pages on disk, which cannot be opened"),
            }
        }
        files::erase_index(&options.data_directory)?;
        let result = files::remove_all_pages(&options.data_directory);
        let result = result.and_then(|()| is_enabled.then(|| Self::open_files(options)).transpose());
        // KV can be recomputed, so the node serves without it.
        Ok(result.inspect_err(|error| tracing::error!(%error, "cannot use the directory of KV pages")).ok().flatten())
    }

    fn open_files(options: KvDiskOptions) -> io::Result<Self> {
        let (files, index) = DiskFiles::open(&options.data_directory, &options.fingerprint)?;
        let shared = Arc::new(SharedDiskState {
            reads: ReadQueue::new(options.get_queue_limit(READ_AHEAD_PERCENT)),
            options,
            files,
            opened_at: (Instant::now(), index.find_latest_use_ns()),
            state: Mutex::new(State { index, is_writer_busy: true, ..State::default() }),
            writer_wakeup: Condvar::new(),
        });
        let mut disk = Self { shared, threads: Vec::new() };
        disk.spawn_thread("kv-writer", |shared| Writer::run_jobs(shared))?;
        (0..READER_THREAD_COUNT).try_for_each(|_| disk.spawn_thread("kv-reader", reader::run_reads))?;
        Ok(disk)
    }

    fn spawn_thread(&mut self, name: &str, run: fn(&SharedDiskState)) -> io::Result<()> {
        let shared = Arc::clone(&self.shared);
        self.threads.push(std::thread::Builder::new().name(name.into()).spawn(move || {
            let _guard = PanicGuard::new();
            run(&shared);
        })?);
        Ok(())
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let result = update(&mut self.shared.lock_state());
        self.shared.writer_wakeup.notify_one();
        result
    }

    pub(crate) fn get_reads(&self) -> &ReadQueue {
        &self.shared.reads
    }

    /// Ends all loads. Later reports are relative to the result.
    pub(crate) fn take_inventory(&self) -> DiskInventory {
        self.shared.reads.end_load(None);
        self.shared.lock_state().index.take_inventory()
    }

    pub(crate) fn contains_page(&self, hash: &PageHash) -> bool {
        self.shared.lock_state().index.contains_page(PageLocator::from_hash(hash))
    }

    /// Adds a page without files, which `request_tag` contains. Does nothing if it is known, or if its parent is not.
    /// `retain_page` must follow for it or for a descendant.
    pub(crate) fn add_page(&self, identity: &PageIdentity, request_tag: RequestTag) {
        let (locator, parent) =
            (PageLocator::from_hash(&identity.hash), identity.parent_hash.as_ref().map(PageLocator::from_hash));
        let index = &mut self.shared.lock_state().index;
        if !index.contains_page(locator) && parent.is_none_or(|parent| index.contains_page(parent)) {
            index.add_entry(Entry::Page { locator, parent, owner: identity.owner, request_tag });
        }
    }

    /// The request last used the page `idle_ns` ago.
    pub(crate) fn retain_page(&self, request_tag: RequestTag, locator: PageLocator, idle_ns: u64) {
        let time_ns = self.shared.get_time_ns() - idle_ns as i64;
        self.update_state(|state| state.index.retain_page(request_tag, locator, time_ns));
    }

    /// See `DiskIndex::count_exclusive_pages`.
    pub(crate) fn count_exclusive_pages(&self, request_tag: RequestTag, locator: PageLocator) -> Option<usize> {
        self.shared.lock_state().index.count_exclusive_pages(request_tag, locator)
    }

    pub(crate) fn release_request(&self, request_tag: RequestTag) {
        self.update_state(|state| {
            state.index.release_request(request_tag);
            state.has_released_request = true;
        });
    }

    /// Erases every page.
    pub(crate) fn clear_pages(&self) {
        self.update_state(|state| {
            (state.writes, state.queued_byte_count, state.has_released_request) = (VecDeque::new(), 0, true);
            state.clear_count += 1;
            state.index.evict_pages(0, None);
        });
    }

    fn get_write_queue_limit(&self) -> usize {
        self.shared.options.get_queue_limit(WRITE_QUEUE_PERCENT)
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.shared.lock_state().queued_byte_count >= self.get_write_queue_limit()
    }

    /// Queues all `backups` of one step, or none if the queue is full. The leader plans backups only after a report
    /// that shows room.
    pub(crate) fn save_backups(&self, backups: &[(PageHash, StateGroupId, &[u8])]) {
        if self.shared.lock_state().queued_byte_count >= 2 * self.get_write_queue_limit() {
            return;
        }
        for &(hash, group_id, bytes) in backups {
            self.save_page(hash, group_id, |buffer| {
                buffer.reserve_exact(bytes.len() + TAG_BYTE_COUNT);
                buffer.extend_from_slice(bytes);
            });
        }
    }

    /// The caller checks `is_congested` first.
    /// Lets `export_page` fill an empty buffer and queues the write, if the page is known and lacks this file. Returns the byte count.
    /// Nothing is written if the buffer stays empty.
    pub(crate) fn save_page(
        &self,
        hash: PageHash,
        group_id: StateGroupId,
        export_page: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let (locator, mut state) = (PageLocator::from_hash(&hash), self.shared.lock_state());
        let is_needed = state.index.contains_page(locator) && state.index.find_file(locator, group_id).is_none();
        if !is_needed {
            return 0;
        }
        let mut bytes = state.spare_buffers.pop().unwrap_or_default();
        drop(state);
        bytes.clear();
        export_page(&mut bytes);
        let byte_count @ 1.. = bytes.len() else { return 0 };
        self.update_state(|state| {
            state.queued_byte_count += byte_count;
            state.writes.push_back(PageWrite { hash, locator, group_id, bytes });
        });
        byte_count
    }

    /// Returns a report without `loaded_counts`, `sent_backup_id` and `has_load_backlog`.
    pub(crate) fn take_report(&self) -> DiskReport {
        // A failed read has removed its file before it is listed, so the leader learns of both.
        let failed_reads = self.shared.reads.take_failed_reads();
        let mut state = self.shared.lock_state();
        DiskReport {
            changes: std::mem::take(&mut state.index.changes),
            loaded_counts: Vec::new(),
            shared_page_counts: Vec::new(),
            sent_backup_id: None,
            has_load_backlog: false,
            failed_reads,
            is_writing: state.is_writer_busy || !state.writes.is_empty() || !state.index.dirty_slots.is_empty(),
            is_congested: state.queued_byte_count >= self.get_write_queue_limit(),
        }
    }

    pub(crate) fn get_statistics(&self) -> DiskStatistics {
        let state = self.shared.lock_state();
        DiskStatistics { byte_count: state.index.get_byte_count(), ..state.statistics }
    }
}

impl Drop for KvDisk {
    fn drop(&mut self) {
        self.shared.reads.stop_readers();
        self.update_state(|state| state.is_closed = true);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
