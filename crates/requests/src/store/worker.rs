//! The thread that owns the SQLite connection: group commit, and recovery from a full disk or a corrupt file.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant};

use super::files::{StoreFiles, get_wal_path};
use super::progress::set_thread_counter;
use super::quarantine::{Quarantine, READ_TIMEOUT};
use super::scrub::{SCRUB_INTERVAL, Scrub};
use super::sqlite::{STORE_FORMAT_VERSION, SqliteDatabase};
use super::token_log::{TokenLog, replay_runs};
use super::torn_commit::quarantine_torn_commits;
use super::verification::Verification;
use super::{
    Database, IMAGE_PART_BYTE_COUNT, ImageCommand, Metadata, Store, StoreCommand, StoreError, StoreReply, StoreResult,
};
use crate::marker::EpochId;

/// A crash sets the store's clock back by at most this time, which delays the expiry of its requests.
const CLOCK_SAVE_INTERVAL: Duration = Duration::from_secs(5);

const QUARANTINE_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);

/// After this many failures in a row on a disk that writes other files, the store's own files have an unwritable block.
const MAX_WRITE_FAILURE_COUNT: u32 = 3;

/// Says where the reply of a store command goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReplyAddress {
    /// Counts the epochs of this process, so that a late reply cannot reach the next epoch.
    pub epoch_index: u64,
    pub correlation_id: u64,
}

#[derive(Clone)]
pub(crate) struct StoreJob {
    pub command: StoreCommand,
    pub address: Option<ReplyAddress>,
}

#[derive(Default)]
pub(crate) struct StoreCounters {
    pub progress_count: Arc<AtomicU64>,
    pub is_busy: AtomicBool,
    /// `SqliteDatabase::get_reusable_byte_count` after the last write.
    pub reusable_byte_count: AtomicU64,
    /// The store has `Marker::UpgradeComplete`.
    pub is_upgrade_complete: AtomicBool,
    /// `MarkerIndex::list_root_epochs`, until the upgrade is complete.
    pub root_epoch_ids: Mutex<Vec<EpochId>>,
}

impl StoreCounters {
    fn record_progress(&self) {
        self.progress_count.fetch_add(1, Ordering::Relaxed);
    }
}

pub(crate) struct StoreWorker {
    files: StoreFiles,
    counters: Arc<StoreCounters>,
    /// `None` after an error, until the files can be opened again.
    store: Option<Store<SqliteDatabase>>,
    pub token_log: Arc<TokenLog>,
    clock_advanced_at: Instant,
    clock_saved_at: Instant,
    /// The bytes of the image that were written without an error or a gap.
    image_byte_count: u64,
    /// Of this store's own file, while its image is read.
    verification: Verification,
    pub(super) quarantine: Quarantine,
    quarantine_maintained_at: Instant,
    pub(super) scrub: Scrub,
    /// The next batch that succeeds must return `StoreError::RecordsRecovered`.
    has_recovered_records: bool,
    /// `Store::compute_digest` of the last commit that succeeded, and of any later attempt. A reopened store that has
    /// another digest lacks confirmed writes. Empty if nothing is expected.
    expected_digests: Vec<u128>,
    /// See `MAX_WRITE_FAILURE_COUNT`.
    write_failure_count: u32,
    /// From `quarantine_torn_commits`, until `open` returns. An image that is installed later has another clock.
    min_clock_ms: Option<i64>,
}

/// Checks the store in `directory`, and upgrades or rebuilds it, as a node does when it starts.
pub fn repair_store(directory: &Path) -> StoreResult<()> {
    StoreWorker::open(StoreFiles::new(directory), Arc::default()).map(drop)
}

fn close_store(mut store: Store<SqliteDatabase>) -> StoreResult<()> {
    if store.database.read_metadata()?.needs_wal {
        (store.metadata.needs_wal, store.is_dirty) = (false, true);
        store.commit_commands()?;
    }
    store.database.close_cleanly()
}

impl Drop for StoreWorker {
    fn drop(&mut self) {
        // The log's own thread then has nothing left to write.
        if !self.token_log.needs_replay() {
            self.token_log.sync_queued_runs();
        }
        if self.has_ended_requests()
            && let Err(error) = self.attempt_batch(&[StoreCommand::SaveClock])
        {
            tracing::warn!(%error, "cannot save the clock of the request store");
        }
        if let Some(Err(error)) = self.store.take().map(close_store) {
            tracing::warn!(%error, "cannot checkpoint the write-ahead log of the request store");
        }
    }
}

impl StoreWorker {
    pub fn open(files: StoreFiles, counters: Arc<StoreCounters>) -> StoreResult<Self> {
        let min_clock_ms = match files.retry_with_own_blocks(|| quarantine_torn_commits(&files)) {
            Ok(clock_ms) => clock_ms,
            Err(error @ StoreError::DiskFull) => return Err(error),
            Err(error) => {
                tracing::warn!(%error, "cannot repair the write-ahead log of the request store in place");
                None
            }
        };
        let mut worker = Self {
            token_log: Arc::new(TokenLog::open(files.clone())?),
            quarantine: Quarantine::new(files.clone()),
            quarantine_maintained_at: Instant::now(),
            scrub: Scrub::new(SCRUB_INTERVAL),
            has_recovered_records: false,
            files,
            counters,
            store: None,
            clock_advanced_at: Instant::now(),
            clock_saved_at: Instant::now(),
            image_byte_count: 0,
            verification: Verification::default(),
            expected_digests: Vec::new(),
            write_failure_count: 0,
            min_clock_ms,
        };
        match worker.execute_batch(&[]) {
            Ok(_) => {}
            Err(StoreError::Corrupt(_)) => drop(worker.execute_batch(&[])?),
            Err(error) => return Err(error),
        }
        worker.min_clock_ms = None;
        if worker.may_have_hidden_records()
            || worker.store.as_ref().is_some_and(|store| !store.index.running_ids.is_empty())
        {
            worker.token_log.retry_unreadable_frames(READ_TIMEOUT)?;
        }
        Ok(worker)
    }

    fn may_have_hidden_records(&self) -> bool {
        self.quarantine.require_readable_files().is_err()
    }

    pub fn has_unmerged_loss(&self) -> bool {
        self.quarantine.has_unmerged_loss()
    }

    pub fn get_epoch_counter(&self) -> u64 {
        self.store.as_ref().map_or(0, Store::get_epoch_counter)
    }

    #[cfg(test)]
    pub fn evict_cached_pages(&mut self) {
        self.store.iter().for_each(|store| store.database.execute_sql("PRAGMA shrink_memory").unwrap());
    }

    fn has_ended_requests(&self) -> bool {
        self.store
            .as_ref()
            .is_some_and(|Store { index, .. }| index.ended_count > 0 || !index.unconfirmed_expiry_ids.is_empty())
    }

    /// Waits for a job, which is `SaveClock` if no commit has saved the clock for `CLOCK_SAVE_INTERVAL`.
    fn receive_job(&mut self, jobs: &mpsc::Receiver<Option<StoreJob>>) -> Option<StoreJob> {
        loop {
            if self.clock_saved_at.elapsed() >= CLOCK_SAVE_INTERVAL {
                self.clock_saved_at = Instant::now();
                if self.has_ended_requests() {
                    return Some(StoreJob { command: StoreCommand::SaveClock, address: None });
                }
            }
            let mut timeout = CLOCK_SAVE_INTERVAL.saturating_sub(self.clock_saved_at.elapsed());
            if !self.quarantine.is_empty() {
                if self.quarantine_maintained_at.elapsed() >= QUARANTINE_MAINTENANCE_INTERVAL {
                    self.quarantine_maintained_at = Instant::now();
                    return Some(StoreJob { command: StoreCommand::MaintainQuarantine, address: None });
                }
                timeout = timeout.min(QUARANTINE_MAINTENANCE_INTERVAL);
            }
            if self.store.is_some() {
                match self.scrub.get_delay() {
                    Duration::ZERO => return Some(StoreJob { command: StoreCommand::ScrubPages, address: None }),
                    delay => timeout = timeout.min(delay),
                }
            }
            match jobs.recv_timeout(timeout) {
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                result => return result.ok().flatten(),
            }
        }
    }

    /// Commits all queued jobs together, until it receives `None`.
    pub fn run_jobs(
        mut self,
        jobs: &mpsc::Receiver<Option<StoreJob>>,
        mut on_batch: impl FnMut(StoreResult<Vec<(ReplyAddress, StoreReply)>>),
    ) {
        set_thread_counter(Arc::clone(&self.counters.progress_count));
        while let Some(first_job) = self.receive_job(jobs) {
            self.counters.is_busy.store(true, Ordering::Relaxed);
            let queued: Vec<_> = std::iter::once(Some(first_job)).chain(jobs.try_iter()).collect();
            let is_last_batch = queued.iter().any(Option::is_none);
            let (commands, addresses): (Vec<_>, Vec<_>) =
                queued.into_iter().flatten().map(|job| (job.command, job.address)).unzip();
            let replies = self.execute_batch(&commands);
            self.record_progress();
            self.counters.is_busy.store(false, Ordering::Relaxed);
            on_batch(replies.map(|replies| {
                let replies = addresses.into_iter().zip(replies).filter_map(|(address, reply)| Some((address?, reply)));
                // A save also confirms the tokens that the log could not sync.
                replies.chain(self.token_log.take_confirmation()).collect()
            }));
            if is_last_batch {
                break;
            }
        }
    }

    /// After `Corrupt`, the next batch runs on a new store that lacks records, so the epoch must end.
    pub fn execute_batch(&mut self, commands: &[StoreCommand]) -> StoreResult<Vec<StoreReply>> {
        let result = match self.attempt_batch(commands) {
            Err(error @ (StoreError::DiskFull | StoreError::WriteFailed)) => {
                tracing::warn!(%error, "releasing the disk reserve of the request store");
                self.retry_batch(commands)
            }
            result => result,
        };
        match result.map_err(|error| self.classify_write_error(error)) {
            Err(error @ StoreError::Corrupt(_)) => {
                tracing::error!(%error, "rebuilding the request store; this node then catches up from the others");
                self.expected_digests.clear();
                self.quarantine = Quarantine::new(self.files.clone());
                self.token_log.cancel_kept_run_erasure();
                if let Err(error) = self.files.quarantine_database(true) {
                    tracing::error!(%error, "cannot quarantine the request store");
                }
                Err(error)
            }
            result => result,
        }
    }

    /// Repeats a batch whose write has failed, with the reserve's space, and with a write-ahead log that need not grow.
    fn retry_batch(&mut self, commands: &[StoreCommand]) -> StoreResult<Vec<StoreReply>> {
        self.files.space_state.record_blocked_growth(0);
        self.files.release_reserve();
        let store = self.open_store()?;
        // If the database cannot grow instead, the log may still have space.
        self.store = store.database.truncate_wal().is_ok().then_some(store);
        self.attempt_batch(commands)
    }

    /// Returns `Corrupt` instead of `error` if a copy of the store would avoid the failure.
    fn classify_write_error(&mut self, error: StoreError) -> StoreError {
        if !matches!(error, StoreError::WriteFailed | StoreError::SyncFailed) {
            return error;
        }
        let can_rebuild = self.files.verify_rebuild_space().is_ok();
        self.write_failure_count = if can_rebuild { self.write_failure_count + 1 } else { 0 };
        if self.write_failure_count < MAX_WRITE_FAILURE_COUNT {
            return error;
        }
        self.write_failure_count = 0;
        StoreError::Corrupt("a block is unwritable, while the disk writes other files".into())
    }

    /// An error closes the connection, which rolls the transaction back.
    fn attempt_batch(&mut self, commands: &[StoreCommand]) -> StoreResult<Vec<StoreReply>> {
        let mut store = self.store.take().map_or_else(|| self.open_store(), Ok)?;
        let elapsed_ms = self.clock_advanced_at.elapsed().as_millis() as u64;
        self.clock_advanced_at += Duration::from_millis(elapsed_ms);
        store.advance_clock(elapsed_ms);
        let (mut replies, counters) = (Vec::new(), Arc::clone(&self.counters));
        let record_progress = &|| counters.record_progress();
        self.recover_records(&mut store, record_progress)?;
        for command in commands {
            if matches!(command, StoreCommand::Write(_) | StoreCommand::ExpireLocally { .. })
                && self.token_log.needs_replay()
            {
                self.replay_token_log(&mut store)?;
            }
            let mut reply = StoreReply::Done;
            match command {
                StoreCommand::Image(ImageCommand::Read { offset }) => reply = self.read_image(&mut store, *offset)?,
                StoreCommand::Image(ImageCommand::Discard) => self.discard_image()?,
                StoreCommand::Image(ImageCommand::Write { offset, bytes, .. }) => self.write_image(*offset, bytes)?,
                StoreCommand::Image(ImageCommand::Install) => store = self.install_image(store)?,
                StoreCommand::RequireReadableFiles => self.quarantine.require_readable_files()?,
                StoreCommand::MaintainQuarantine => self.quarantine.maintain_files(record_progress)?,
                StoreCommand::ScrubPages => self.scrub.verify_next_pages(&store.database)?,
                StoreCommand::EraseQuarantinedFiles => {
                    if self.quarantine.require_readable_files().is_ok() {
                        self.quarantine.request_erasure(record_progress)?;
                    }
                    reply = StoreReply::QuarantinedFiles { is_erased: self.quarantine.is_empty() };
                }
                StoreCommand::Write(updates) if updates.iter().any(|update| update.state.is_tombstone()) => {
                    if updates.iter().any(|update| update.state.is_deletion()) {
                        self.quarantine.request_erasure(record_progress)?;
                    }
                    reply = store.execute_command(command)?;
                }
                StoreCommand::FinishMerge => {
                    store.execute_command(command)?;
                    self.files.clear_legacy_flag()?;
                    self.commit_store(&mut store)?;
                    self.quarantine.finish_merge(&mut store, record_progress)?;
                    self.discard_image()?;
                }
                StoreCommand::ListExpired { retention_ms } => {
                    self.quarantine.erase_expired_files(Duration::from_millis(*retention_ms), record_progress)?;
                    reply = store.execute_command(command)?;
                }
                &StoreCommand::ExpireLocally { retention_ms } => {
                    self.discard_image()?;
                    if let Some(retention_ms) = store.get_local_retention_ms(retention_ms) {
                        self.quarantine.erase_expired_files(Duration::from_millis(retention_ms), record_progress)?;
                    }
                    reply = store.execute_command(command)?;
                }
                StoreCommand::BeginEpoch { .. } => {
                    // No transfer continues after this command, and the records that follow may need the image's space.
                    self.discard_image()?;
                    self.replay_token_log(&mut store)?;
                    reply = store.execute_command(command)?;
                    if let StoreReply::Digests { has_quarantined_file, .. } = &mut reply {
                        *has_quarantined_file = !self.quarantine.is_empty();
                    }
                }
                _ => reply = store.execute_command(command)?,
            }
            replies.push(reply);
        }
        self.commit_store(&mut store)?;
        // A full disk must not prevent a start or a read.
        if commands.iter().any(|command| {
            matches!(
                command,
                StoreCommand::Write(_)
                    | StoreCommand::BeginEpoch { .. }
                    | StoreCommand::CompleteUpgrade
                    | StoreCommand::ConfirmExpiries { .. }
                    | StoreCommand::ExpireStaleCopies { .. }
                    | StoreCommand::ExpireLocally { .. }
            )
        }) {
            store.database.verify_file_ids()?;
            store.database.finish_erasure()?;
            store.database.preallocate_space()?;
            self.write_failure_count = 0;
            self.counters.reusable_byte_count.store(store.database.get_reusable_byte_count()?, Ordering::Relaxed);
        }
        let mut saved_updates = Vec::new();
        for (command, reply) in commands.iter().zip(&replies) {
            match (command, reply) {
                (StoreCommand::Write(updates), _)
                | (StoreCommand::ExpireLocally { .. }, StoreReply::Records(updates)) => {
                    saved_updates.push(store.select_saved_updates(updates)?);
                    self.quarantine.add_tombstones(updates);
                }
                (StoreCommand::Image(ImageCommand::Install) | StoreCommand::FinishMerge, _) => {
                    self.quarantine.schedule_full_check()
                }
                _ => {}
            }
        }
        // Each call with a tombstone reads the whole token log, so the batch makes only one.
        if !saved_updates.is_empty() {
            self.token_log.erase_saved_runs(saved_updates.into_iter().flatten())?;
        }
        self.quarantine.erase_tombstone_text(&mut store, record_progress)?;
        if !self.may_have_hidden_records() {
            self.token_log.erase_kept_runs()?;
        }
        if !store.index.markers.is_upgrade_complete {
            let root_epoch_ids = store.index.markers.list_root_epochs();
            *self.counters.root_epoch_ids.lock().unwrap_or_else(PoisonError::into_inner) = root_epoch_ids;
        }
        self.counters.is_upgrade_complete.store(store.index.markers.is_upgrade_complete, Ordering::Relaxed);
        self.store = Some(store);
        if std::mem::take(&mut self.has_recovered_records) { Err(StoreError::RecordsRecovered) } else { Ok(replies) }
    }

    /// Salvages the quarantined files in which a block has become readable.
    fn recover_records(&mut self, store: &mut Store<SqliteDatabase>, record_progress: &dyn Fn()) -> StoreResult<()> {
        // An earlier call may have failed between its salvage and the commit of the replay.
        if !self.quarantine.poll_retries() && !self.has_recovered_records {
            return Ok(());
        }
        let previous_digest = store.compute_digest();
        // A salvage that fails may have committed a part of its records.
        let had_recovered_records = std::mem::replace(&mut self.has_recovered_records, true);
        self.expected_digests.clear();
        self.quarantine.salvage_recovered_files(store, record_progress)?;
        // If the next commit fails, the reopened store must not count as corrupt.
        self.commit_store(store)?;
        replay_runs(self.token_log.list_kept_runs(), store)?;
        self.commit_store(store)?;
        self.has_recovered_records = had_recovered_records || store.compute_digest() != previous_digest;
        Ok(())
    }

    fn replay_token_log(&mut self, store: &mut Store<SqliteDatabase>) -> StoreResult<()> {
        Arc::clone(&self.token_log).move_runs_to_store(self.may_have_hidden_records(), |runs| {
            replay_runs(runs, store)?;
            self.commit_store(store)
        })
    }

    fn commit_store(&mut self, store: &mut Store<SqliteDatabase>) -> StoreResult<()> {
        let digest = store.compute_digest();
        self.expected_digests.push(digest);
        if store.is_dirty {
            self.clock_saved_at = self.clock_advanced_at;
        }
        store.commit_commands()?;
        self.expected_digests = vec![digest];
        Ok(())
    }

    fn record_progress(&self) {
        self.counters.record_progress();
    }

    /// The source verifies its file during the transfer, so that no target joins its records into a damaged image.
    fn read_image(&mut self, store: &mut Store<SqliteDatabase>, offset: u64) -> StoreResult<StoreReply> {
        if offset == 0 {
            // An epoch may have ended during an earlier copy.
            let _ = self.verification.wait_for_result();
            self.commit_store(store)?;
            store.database.finish_erasure()?;
            store.database.truncate_wal()?;
            self.verification = Verification::start(&self.files.get_database_path(), &self.counters.progress_count);
        }
        let bytes = store.database.read_image(offset)?;
        let is_last = bytes.len() < IMAGE_PART_BYTE_COUNT;
        if is_last && let Err(error) = self.verification.wait_for_result() {
            tracing::warn!(%error, "cannot send an image of the request store; sending its records");
            return Ok(StoreReply::DamagedImage);
        }
        Ok(StoreReply::ImagePart { bytes: lz4_flex::block::compress(&bytes).into(), is_last })
    }

    fn discard_image(&mut self) -> StoreResult<()> {
        self.image_byte_count = 0;
        Ok(self.files.remove_image(&|| self.record_progress())?)
    }

    /// An image also has the source's free pages, so it may not fit on a disk that can hold the records.
    fn write_image(&mut self, offset: u64, block: &[u8]) -> StoreResult<()> {
        if offset != 0 && offset != self.image_byte_count {
            return Ok(());
        }
        let bytes = lz4_flex::block::decompress(block, IMAGE_PART_BYTE_COUNT).map_err(io::Error::other);
        let result = bytes.and_then(|bytes| {
            self.image_byte_count = offset + bytes.len() as u64;
            self.files.write_image(offset, &bytes, &|| self.record_progress())
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot write the image of another node's request store; copying its records");
            self.discard_image()?;
        }
        Ok(())
    }

    /// Returns the store to continue with.
    fn install_image(&mut self, mut store: Store<SqliteDatabase>) -> StoreResult<Store<SqliteDatabase>> {
        if std::mem::take(&mut self.image_byte_count) == 0 {
            return Ok(store);
        }
        let image = match self.complete_image(&mut store) {
            Ok(image) => image,
            Err(error) => {
                tracing::warn!(%error, "cannot use the image of another node's request store; copying its records");
                return self.discard_image().map(|()| store);
            }
        };
        self.commit_store(&mut store)?;
        if image.index.deletion_checksum != store.index.deletion_checksum {
            self.quarantine.request_erasure(&|| self.counters.record_progress())?;
        }
        self.expected_digests.push(image.compute_digest());
        let Store { database, metadata, index, is_dirty } = image;
        close_store(store)?;
        database.close_cleanly()?;
        self.files.install_image(&|| self.record_progress())?;
        tracing::info!("installed the image of another node's request store");
        let mut database = self.open_database(&self.files.get_database_path())?;
        database.verify_pages()?;
        database.start_saving_checksums()?;
        Ok(Store { database, metadata: Metadata { needs_wal: true, ..metadata }, index, is_dirty })
    }

    /// Returns the image, once its file is synced and verified, and also holds every record and tombstone of `store`.
    fn complete_image(&self, store: &mut Store<SqliteDatabase>) -> StoreResult<Store<SqliteDatabase>> {
        let path = self.files.get_image_path();
        let file = File::open(&path)?;
        std::thread::scope(|scope| {
            let mut database = self.open_database(&path)?;
            database.disable_wal()?;
            let sync = scope.spawn(|| file.sync_all());
            let mut image = Store::open_joined(database, store)?;
            image.commit_commands()?;
            image.database.finish_erasure()?;
            image.database.enable_wal()?;
            sync.join().expect("a sync does not panic")?;
            Verification::start(&path, &self.counters.progress_count).wait_for_result()?;
            Ok(image)
        })
    }

    fn open_database(&self, path: &Path) -> StoreResult<SqliteDatabase> {
        SqliteDatabase::open(path, self.files.clone(), Arc::clone(&self.counters.progress_count))
    }

    /// Copies in the records of quarantined files, and of a store of an older format, which stay until the next merge.
    fn open_store(&mut self) -> StoreResult<Store<SqliteDatabase>> {
        self.files.flag_legacy_store()?;
        let path = self.files.create_database_file()?;
        let has_wal = get_wal_path(&path).try_exists()?;
        let mut database = match self.open_database(&path) {
            Err(StoreError::UnsupportedFormat { found, supported }) if found < supported => {
                tracing::info!(from = found, to = supported, "upgrading the format of the request store");
                self.files.quarantine_database(false)?;
                self.open_database(&self.files.create_database_file()?)?
            }
            result => result?,
        };
        // `expected_digests` is exact, once this process has opened the store.
        if !has_wal && self.expected_digests.is_empty() && database.read_metadata()?.needs_wal {
            return Err(StoreError::Corrupt("it was not closed cleanly, and its write-ahead log is missing".into()));
        }
        let is_indexed =
            database.get_format_version()? == STORE_FORMAT_VERSION && database.read_metadata()?.has_index();
        let mut store = if is_indexed && database.load_page_checksums()? {
            database.load_unerased_records()?;
            self.scrub = Scrub::new(Duration::ZERO);
            Store::open_indexed(database)?
        } else {
            self.scrub = Scrub::new(SCRUB_INTERVAL);
            Store::open_verified(database)?
        };
        store.metadata.needs_wal = true;
        store.metadata.clock_ms = store.metadata.clock_ms.max(self.min_clock_ms.unwrap_or(i64::MIN));
        self.quarantine.salvage_new_files(&mut store, &|| self.counters.record_progress())?;
        store.metadata.is_merged &= !self.quarantine.has_unmerged_loss();
        let digest = store.compute_digest();
        if !self.expected_digests.is_empty() && !self.expected_digests.contains(&digest) {
            return Err(StoreError::Corrupt("its files no longer hold what this process has written".into()));
        }
        self.expected_digests = vec![digest];
        // This derives `SpaceState` before a truncation can release the blocks of the write-ahead log.
        store.database.preallocate_space()?;
        Ok(store)
    }
}
