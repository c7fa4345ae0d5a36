//! The disk space of a store: what it allocates in advance, and what stops when that cannot be renewed.
//!
//! | Condition | Effect |
//! |---|---|
//! | Less than `StoreFiles::min_free_byte_count` is free, or an allocation fails | New requests are refused |
//! | Also, the store has less than `MIN_UNUSED_BYTE_COUNT` of its own blocks left, or a write fails | Generation pauses |
//!
//! Reads and deletions then have the remaining blocks, which no other program can take, and the reserve.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rustix::fs::FallocateFlags;

use super::files::{BLOCK_BYTE_COUNT, StoreFiles, is_out_of_space, open_private_file};
use super::progress::sync_with_progress;
use super::{StoreError, StoreResult};

pub(super) const RESERVE_NAME: &str = "requests.reserve";

/// Only a crash in `StoreFiles::probe_allocation` leaves this file, which is then empty.
const PROBE_NAME: &str = "requests.probe";

/// Released when a write fails.
const RESERVE_BYTE_COUNT: u64 = 8 << 20;

/// Allocated in advance for the WAL, and after the end of the database. Unlike the reserve, no other program can take it.
pub(super) const PREALLOCATED_BYTE_COUNT: u64 = 8 << 20;

/// The space in which the reserve and both preallocations fit with a margin. With less, one might take what another needs.
const MIN_GROWTH_BYTE_COUNT: u64 = 4 * PREALLOCATED_BYTE_COUNT;

const MIN_UNUSED_BYTE_COUNT: u64 = PREALLOCATED_BYTE_COUNT / 2;

/// Stays free for small files when blocks move from one of the store's files to another.
const SPARE_BYTE_COUNT: u64 = 1 << 20;

const MAX_UNPROBED_BYTE_COUNT: u64 = MIN_UNUSED_BYTE_COUNT / 2;

/// Exceeds what one call saves.
const MAX_CALL_BYTE_COUNT: u64 = 64 << 20;

/// Each process derives it from the files when it opens the store. Only `StoreFiles::is_nearly_full` clears it.
#[derive(Default)]
pub(crate) struct SpaceState {
    is_growth_blocked: AtomicBool,
    is_exhausted: AtomicBool,
    /// The submissions since the last allocation of `StoreFiles::exceeds_quota` that succeeded.
    unprobed_byte_count: AtomicU64,
}

impl SpaceState {
    /// Returns whether an allocation or a write has failed. `statvfs` ignores user and group quotas, so it may show space.
    pub fn is_growth_blocked(&self) -> bool {
        self.is_growth_blocked.load(Ordering::Relaxed)
    }

    /// Returns whether generation must pause.
    pub fn is_exhausted(&self) -> bool {
        self.is_growth_blocked() && self.is_exhausted.load(Ordering::Relaxed)
    }

    /// `unused_byte_count` is what the store can still write without an allocation.
    pub(super) fn record_blocked_growth(&self, unused_byte_count: u64) {
        self.is_exhausted.fetch_or(unused_byte_count < MIN_UNUSED_BYTE_COUNT, Ordering::Relaxed);
        self.is_growth_blocked.store(true, Ordering::Relaxed);
    }
}

pub(super) fn get_allocated_byte_count(metadata: &Metadata) -> u64 {
    512 * metadata.blocks()
}

fn allocate_blocks(file: &File, flags: FallocateFlags, offset: u64, byte_count: u64) -> io::Result<()> {
    #[cfg(test)]
    super::tests::write_faults::check_quota(byte_count)?;
    Ok(rustix::fs::fallocate(file, flags, offset, byte_count)?)
}

/// Leaves the file's size unchanged.
#[cfg(target_os = "linux")]
pub(super) fn preallocate_space(file: &File, offset: u64, byte_count: u64) -> io::Result<()> {
    allocate_blocks(file, FallocateFlags::KEEP_SIZE, offset, byte_count)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn preallocate_space(_file: &File, _offset: u64, _byte_count: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

impl StoreFiles {
    pub fn get_free_byte_count(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    pub(super) fn require_preallocation_space(&self) -> io::Result<()> {
        if self.get_free_byte_count()? < MIN_GROWTH_BYTE_COUNT {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }

    /// Free pages count for up to half of the minimum. The rest is left for the WAL.
    fn is_below_minimum(&self, free_byte_count: u64, reusable_byte_count: u64) -> bool {
        free_byte_count.saturating_add(reusable_byte_count.min(self.min_free_byte_count / 2)) < self.min_free_byte_count
    }

    /// Returns what `is_nearly_full` would, as far as that is known without I/O.
    pub fn refuses_requests(&self, free_byte_count: u64, reusable_byte_count: u64) -> bool {
        self.is_below_minimum(free_byte_count, reusable_byte_count)
            || self.space_state.is_exhausted()
            || self.space_state.is_growth_blocked() && reusable_byte_count < MAX_CALL_BYTE_COUNT
    }

    /// Also allocates the reserve if it is incomplete. After `SpaceState::is_growth_blocked`, a disk counts as nearly full
    /// until `MIN_GROWTH_BYTE_COUNT` can be allocated, or the free pages can hold any call: the database never shrinks.
    pub fn is_nearly_full(&self, reusable_byte_count: u64) -> io::Result<bool> {
        if self.is_below_minimum(self.get_free_byte_count()?, reusable_byte_count) {
            return Ok(true);
        }
        // An interrupted allocation leaves another size, and a copy of the directory can leave a sparse file.
        let has_reserve = self.directory.join(RESERVE_NAME).metadata().is_ok_and(|metadata| {
            metadata.len() == RESERVE_BYTE_COUNT && get_allocated_byte_count(&metadata) >= RESERVE_BYTE_COUNT
        });
        if has_reserve && !self.space_state.is_growth_blocked() {
            return Ok(false);
        }
        match self.allocate_reserve() {
            Err(error) if is_out_of_space(&error) => {
                if !has_reserve {
                    self.release_reserve();
                }
                self.space_state.is_growth_blocked.store(true, Ordering::Relaxed);
                let is_nearly_full = !has_reserve || reusable_byte_count < MAX_CALL_BYTE_COUNT;
                self.space_state.is_exhausted.fetch_and(is_nearly_full, Ordering::Relaxed);
                return Ok(is_nearly_full);
            }
            Err(error) => {
                // Each submission repeats the attempt.
                static WARNING: Once = Once::new();
                WARNING.call_once(|| tracing::warn!(%error, "cannot allocate the disk reserve of the request store"));
            }
            Ok(()) => {}
        }
        self.space_state.is_growth_blocked.store(false, Ordering::Relaxed);
        self.space_state.is_exhausted.store(false, Ordering::Relaxed);
        Ok(false)
    }

    /// Fails unless `MIN_GROWTH_BYTE_COUNT` can be allocated.
    fn allocate_reserve(&self) -> io::Result<()> {
        let file = open_private_file(&self.directory.join(RESERVE_NAME))?;
        let result = allocate_blocks(&file, FallocateFlags::empty(), 0, MIN_GROWTH_BYTE_COUNT);
        // A failed allocation can keep a part of its blocks.
        file.set_len(file.metadata()?.len().min(RESERVE_BYTE_COUNT))?;
        result
    }

    /// Returns whether a submission of `byte_count` bytes may not fit beside `unsaved_byte_count` of earlier ones, although
    /// `is_nearly_full` is false. Only an allocation shows a quota, so this tries one after each
    /// `MAX_UNPROBED_BYTE_COUNT` of submissions.
    pub fn exceeds_quota(&self, byte_count: u64, unsaved_byte_count: u64, reusable_byte_count: u64) -> bool {
        let unprobed_byte_count = &self.space_state.unprobed_byte_count;
        if unprobed_byte_count.fetch_add(byte_count, Ordering::Relaxed) + byte_count < MAX_UNPROBED_BYTE_COUNT
            || byte_count + unsaved_byte_count < MAX_UNPROBED_BYTE_COUNT && reusable_byte_count >= MAX_CALL_BYTE_COUNT
        {
            return false;
        }
        // The WAL and the database each hold the submissions, and then allocate in advance again.
        let result = self.probe_allocation(2 * (byte_count + unsaved_byte_count + PREALLOCATED_BYTE_COUNT));
        let is_exceeded = result.is_err_and(|error| is_out_of_space(&error));
        if is_exceeded {
            self.space_state.is_growth_blocked.store(true, Ordering::Relaxed);
        } else {
            unprobed_byte_count.store(0, Ordering::Relaxed);
        }
        is_exceeded
    }

    /// Returns an unlinked file, whose blocks are released when it is dropped.
    pub(super) fn probe_allocation(&self, byte_count: u64) -> io::Result<File> {
        let path = self.directory.join(PROBE_NAME);
        let file = open_private_file(&path)?;
        fs::remove_file(path)?;
        allocate_blocks(&file, FallocateFlags::empty(), 0, byte_count).map(|()| file)
    }

    /// Fails unless the disk syncs a new file, and can allocate a copy of the store and a few of the largest writes.
    pub(super) fn verify_rebuild_space(&self) -> io::Result<()> {
        self.sync_probe(self.get_database_path().metadata()?.len() + 4 * MAX_CALL_BYTE_COUNT)
    }

    /// Fails unless the disk allocates a new file of `byte_count` bytes, and syncs its first block.
    pub(super) fn sync_probe(&self, byte_count: u64) -> io::Result<()> {
        let file = self.probe_allocation(byte_count)?;
        file.write_all_at(&[0; BLOCK_BYTE_COUNT as usize], 0)?;
        sync_with_progress(&file)
    }

    /// A clean stop removes the WAL with its blocks. If the disk has filled since, the WAL takes those of the reserve at
    /// once, before another program can.
    pub(super) fn secure_wal_blocks(&self, wal_file: &File) -> io::Result<()> {
        let allocate_wal = || preallocate_space(wal_file, 0, RESERVE_BYTE_COUNT - SPARE_BYTE_COUNT);
        if get_allocated_byte_count(&wal_file.metadata()?) < MIN_UNUSED_BYTE_COUNT
            && allocate_wal().is_err_and(|error| is_out_of_space(&error))
        {
            self.release_reserve();
            // The caller counts the blocks.
            let _ = allocate_wal();
        }
        Ok(())
    }

    /// Repeats `action` on a full disk, first with the reserve's space, and then with the blocks after the database's end.
    /// No connection may be open.
    pub(super) fn retry_with_own_blocks<T>(&self, action: impl Fn() -> StoreResult<T>) -> StoreResult<T> {
        match action() {
            Err(StoreError::DiskFull) => self.release_reserve(),
            result => return result,
        }
        match action() {
            Err(StoreError::DiskFull) => {}
            result => return result,
        }
        let file = open_private_file(&self.get_database_path())?;
        let metadata = file.metadata()?;
        file.set_len(metadata.len())?;
        let result = action();
        let byte_count = get_allocated_byte_count(&metadata).saturating_sub(metadata.len() + SPARE_BYTE_COUNT);
        // `SqliteDatabase::preallocate_space` takes a failure into account.
        let _ = preallocate_space(&file, metadata.len(), byte_count);
        result
    }

    pub fn release_reserve(&self) {
        let _ = fs::remove_file(self.directory.join(RESERVE_NAME));
    }

    /// Returns the space that new requests may still use, unless that exceeds the store and one further call together.
    /// No owner can then have exceeded its share.
    pub fn find_scarce_space(&self, reusable_byte_count: u64) -> io::Result<Option<u64>> {
        let free_byte_count = self.get_free_byte_count()?.saturating_add(reusable_byte_count);
        let usable_byte_count = free_byte_count.saturating_sub(self.min_free_byte_count);
        // A damaged database is absent while it is replaced.
        let store_byte_count = fs::metadata(self.get_database_path()).map_or(0, |metadata| metadata.len());
        let store_byte_count = store_byte_count.saturating_sub(reusable_byte_count);
        Ok((usable_byte_count < store_byte_count + MAX_CALL_BYTE_COUNT).then_some(usable_byte_count))
    }
}
