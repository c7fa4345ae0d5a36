//! The thread that makes the files follow the index: it erases first, and then writes one page at a time.

use std::collections::BTreeSet;
use std::io;
use std::sync::PoisonError;
use std::time::{Duration, Instant};

use super::files::get_file_byte_count;
use super::index::{Entry, FileSecret, Slot};
use super::{SPARE_BUFFER_PERCENT, SharedDiskState, State};
use crate::protocol::{PageHash, PageLocator, StateGroupId};

/// Free space is checked at this interval, also without writes, since another program may fill the disk.
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The least time between two attempts of a failed change. An idle thread wakes at `SPACE_CHECK_INTERVAL`.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// After this many bytes the thread checks the free space, waits for the disk, and then leaves it idle for as long as
/// it waited. So a sync of the request store queues behind at most this much.
const BURST_BYTE_COUNT: u64 = 4 << 20;

/// What the cache gives back when a write fails for lack of space, as it does under a quota that `statvfs` does not show.
const FULL_DISK_RELEASE_BYTE_COUNT: u64 = 1 << 30;

/// How long the cache then stays at that size.
const FULL_DISK_INTERVAL: Duration = Duration::from_secs(600);

pub struct PageWrite {
    pub hash: PageHash,
    pub locator: PageLocator,
    pub group_id: StateGroupId,
    pub bytes: Vec<u8>,
}

/// Changes of the index that have not reached the disk.
#[derive(Default)]
struct IndexChanges {
    slots: BTreeSet<Slot>,
    /// Of the files to remove.
    secrets: Vec<FileSecret>,
    needs_sync: bool,
}

pub struct Writer<'a> {
    shared: &'a SharedDiskState,
    /// The capacity, or less if the disk is short of space.
    max_byte_count: u64,
    next_space_check_at: Instant,
    burst_byte_count: u64,
    has_failed: bool,
    /// They are attempted again at `next_retry_at`, so that a transient error leaves no page of a deleted request.
    failed_changes: IndexChanges,
    next_retry_at: Instant,
}

impl<'a> Writer<'a> {
    /// Returns when the cache is closed and every queued write is done.
    pub fn run_jobs(shared: &'a SharedDiskState) {
        let mut writer = Self {
            shared,
            max_byte_count: 0,
            next_space_check_at: Instant::now(),
            burst_byte_count: 0,
            has_failed: false,
            failed_changes: IndexChanges::default(),
            next_retry_at: Instant::now(),
        };
        loop {
            if Instant::now() >= writer.next_space_check_at {
                writer.limit_size();
            }
            writer.flush_index();
            let mut state = shared.lock_state();
            if let Some(write) = state.writes.front() {
                let max_byte_count = writer.max_byte_count.saturating_sub(get_file_byte_count(write.bytes.len()));
                let locator = write.locator;
                state.index.evict_pages(max_byte_count, Some(locator));
                drop(state);
                writer.flush_index();
                writer.write_next_page();
                continue;
            }
            let is_idle = |state: &mut State| state.writes.is_empty() && state.index.dirty_slots.is_empty();
            state.is_writer_busy = !is_idle(&mut state);
            if !state.is_writer_busy && state.is_closed {
                return;
            }
            let timeout = SPACE_CHECK_INTERVAL;
            let result =
                shared.writer_wakeup.wait_timeout_while(state, timeout, |state| is_idle(state) && !state.is_closed);
            result.unwrap_or_else(PoisonError::into_inner).0.is_writer_busy = true;
        }
    }

    /// Logs only the first of consecutive errors.
    fn record_result(&mut self, result: &io::Result<()>) {
        if let (Err(error), false) = (result, self.has_failed) {
            tracing::warn!(%error, "cannot write KV pages to disk; they are computed again when they are needed");
        }
        self.has_failed = result.is_err();
    }

    fn limit_size(&mut self) {
        let options = &self.shared.options;
        let spare_byte_count = self.shared.files.measure_spare_byte_count().unwrap_or(0);
        let used_byte_count = self.shared.lock_state().index.get_byte_count();
        let limit = used_byte_count.saturating_add_signed(spare_byte_count).saturating_sub(options.min_free_byte_count);
        self.set_limit(limit.min(options.capacity_byte_count), SPACE_CHECK_INTERVAL);
    }

    fn set_limit(&mut self, max_byte_count: u64, duration: Duration) {
        (self.max_byte_count, self.next_space_check_at) = (max_byte_count, Instant::now() + duration);
        self.shared.lock_state().index.evict_pages(max_byte_count, None);
    }

    fn flush_index(&mut self) {
        let mut changes = IndexChanges::default();
        if Instant::now() >= self.next_retry_at {
            (changes, self.next_retry_at) = (std::mem::take(&mut self.failed_changes), Instant::now() + RETRY_INTERVAL);
        }
        let mut state = self.shared.lock_state();
        changes.slots.append(&mut state.index.dirty_slots);
        changes.secrets.append(&mut state.index.obsolete_secrets);
        changes.needs_sync |= std::mem::take(&mut state.has_released_request) && !changes.secrets.is_empty();
        let entries: Vec<_> = changes.slots.iter().map(|&slot| (slot, state.index.get_entry(slot))).collect();
        drop(state);
        let files = &self.shared.files;
        // Each part is attempted, since a file without its entry, and an entry without its file, are both harmless.
        let write_result =
            entries.iter().map(|&(slot, entry)| files.write_entry(slot, entry)).fold(Ok(()), Result::and);
        for secret in changes.secrets {
            if let result @ Err(_) = files.remove_page(&secret) {
                self.failed_changes.secrets.push(secret);
                self.record_result(&result);
            }
        }
        // After a failed sync, the operating system may have discarded the writes, so they are repeated too.
        if let result @ Err(_) = write_result.and(if changes.needs_sync { files.sync_index() } else { Ok(()) }) {
            self.failed_changes.slots.append(&mut changes.slots);
            self.failed_changes.needs_sync |= changes.needs_sync;
            self.record_result(&result);
        }
    }

    fn write_next_page(&mut self) {
        let mut state = self.shared.lock_state();
        let Some(PageWrite { hash, locator, group_id, mut bytes }) = state.writes.pop_front() else { return };
        let (byte_count, clear_count) = (get_file_byte_count(bytes.len()), state.clear_count);
        state.queued_byte_count -= bytes.len();
        let is_needed = |state: &State| {
            state.clear_count == clear_count
                && state.index.contains_page(locator)
                && state.index.find_file(locator, group_id).is_none()
        };
        if !is_needed(&state) || state.index.get_byte_count() + byte_count > self.max_byte_count {
            return;
        }
        drop(state);

        let mut secret = FileSecret::default();
        aws_lc_rs::rand::fill(&mut secret).expect("the system has a random number generator");
        let result = self.shared.files.write_page(&secret, &hash, group_id, &mut bytes);
        let mut state = self.shared.lock_state();
        if result.is_ok() && is_needed(&state) {
            state.index.add_entry(Entry::File { locator, group_id, secret, byte_count });
            state.statistics.written_page_total += 1;
        } else {
            state.index.obsolete_secrets.push(secret);
        }
        let spare_limit = self.shared.options.get_queue_limit(SPARE_BUFFER_PERCENT);
        if result.is_ok() && state.spare_buffers.len() * bytes.capacity() < spare_limit {
            state.spare_buffers.push(bytes);
        }
        let used_byte_count = state.index.get_byte_count();
        drop(state);

        let result = result.and_then(|file| self.finish_burst(&file, byte_count));
        let error_kind = result.as_ref().err().map(io::Error::kind);
        if matches!(error_kind, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)) {
            self.set_limit(used_byte_count.saturating_sub(FULL_DISK_RELEASE_BYTE_COUNT), FULL_DISK_INTERVAL);
        }
        self.record_result(&result);
    }

    fn finish_burst(&mut self, last_file: &std::fs::File, byte_count: u64) -> io::Result<()> {
        self.burst_byte_count += byte_count;
        if self.burst_byte_count >= BURST_BYTE_COUNT {
            self.burst_byte_count = 0;
            let started_at = Instant::now();
            last_file.sync_data()?;
            std::thread::sleep(started_at.elapsed().min(SPACE_CHECK_INTERVAL));
            if self.next_space_check_at <= started_at + SPACE_CHECK_INTERVAL {
                self.next_space_check_at = started_at;
            }
        }
        Ok(())
    }
}
