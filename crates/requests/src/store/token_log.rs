//! The tokens since the last save. A node confirms them once they are synced, and only then may a client receive them.
//!
//! Runs are appended to the active one of two segments. To erase some, a rotation syncs the others in the second segment
//! and then overwrites the first, so a power loss tears no confirmed run. It may leave saved runs, which are harmless.
//! See journal/token-sync.md.

mod segment;

use std::collections::VecDeque;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use caldera_system::is_unreadable_block;
use serde::{Deserialize, Serialize};

use self::segment::{MIN_SEGMENT_BYTE_COUNT, Segment, encode_frame, sync_file};
use super::files::StoreFiles;
use super::progress::record_thread_progress;
use super::quarantine::RETRY_INTERVAL;
use super::worker::ReplyAddress;
use super::{Database, Store, StoreReply, StoreResult};
use crate::api::{RequestId, Token};
use crate::record::Update;

/// Consecutive released tokens of a running request.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TokenRun {
    pub id: RequestId,
    pub first_index: u32,
    pub tokens: Vec<Token>,
}

impl TokenRun {
    pub fn get_end_index(&self) -> u32 {
        self.first_index + self.tokens.len() as u32
    }

    pub fn is_superseded_by(&self, update: &Update) -> bool {
        let saved_count = update.get_end_index().min(update.state.released_count.unwrap_or(u32::MAX));
        update.id == self.id && (!update.state.is_running() || saved_count >= self.get_end_index())
    }
}

/// Adds `runs`, which may overlap and have any order, to the running requests of `store`.
pub(crate) fn replay_runs(mut runs: Vec<TokenRun>, store: &mut Store<impl Database>) -> StoreResult<()> {
    runs.sort_by_key(|run| run.first_index);
    for TokenRun { id, first_index, tokens } in runs {
        if let Some(row) = store.read_row(id)?.filter(|row| row.summary.state.is_running()) {
            let mut update = Update { first_index, tokens, ..Update::from_state(id, row.summary.state) };
            update.state.released_count = update.state.released_count.and(Some(update.get_end_index()));
            store.apply_update(&update)?;
        }
    }
    Ok(())
}

/// The runs that the store lacks. Each call of `queue_runs` is a batch, and batches are numbered from 1.
#[derive(Default)]
struct UnsavedRuns {
    /// With their batch numbers, in ascending order.
    runs: Vec<(u64, TokenRun)>,
    unconfirmed_batches: VecDeque<(u64, ReplyAddress)>,
    batch_count: u64,
    synced_batch_count: u64,
    /// A segment may hold a run that is not in `runs`.
    needs_rotation: bool,
    /// The segments are from an earlier process, so either may hold the only copy of a run.
    needs_replay: bool,
    /// The last batch that `move_runs_to_store` has kept.
    kept_batch_number: Option<u64>,
}

struct Segments {
    active: Segment,
    spare: Segment,
    /// The disk may still have frames that were overwritten.
    has_unsynced_erasure: bool,
    /// The latest `sync_queued_runs` failed.
    is_failing: bool,
}

/// One thread appends, while the store's thread erases what it has saved.
pub(crate) struct TokenLog {
    files: StoreFiles,
    /// Held while a thread waits for `segments`, so that the other cannot acquire that twice in a row.
    segment_waiter: Mutex<()>,
    /// Acquired before `unsaved`.
    segments: Mutex<Segments>,
    /// It is never held during I/O.
    unsaved: Mutex<UnsavedRuns>,
}

impl TokenLog {
    pub(super) fn open(files: StoreFiles) -> io::Result<Self> {
        let [first_path, second_path] = files.get_token_log_paths();
        let (mut active, mut spare) = (Segment::open(first_path)?, Segment::open(second_path)?);
        let needs_replay = active.has_unread_frames || spare.has_unread_frames;
        let runs = active.read_runs()?.into_iter().chain(spare.read_runs()?).map(|run| (0, run)).collect();
        Ok(Self {
            files,
            segment_waiter: Mutex::default(),
            segments: Mutex::new(Segments { active, spare, has_unsynced_erasure: false, is_failing: false }),
            unsaved: Mutex::new(UnsavedRuns {
                runs,
                needs_replay,
                needs_rotation: needs_replay,
                ..UnsavedRuns::default()
            }),
        })
    }

    /// Blocks until it has read every frame, or a read that started after `timeout` has failed. It must precede every write.
    pub(super) fn retry_unreadable_frames(&self, timeout: Duration) -> io::Result<()> {
        let Segments { active, spare, .. } = &mut *self.lock_segments();
        let (started_at, mut has_timed_out) = (Instant::now(), false);
        while active.has_unread_frames || spare.has_unread_frames {
            if has_timed_out {
                tracing::error!(?timeout, "dropping the unreadable frames of the token log");
                break;
            }
            tracing::warn!(?timeout, "the token log has an unreadable block and may be the only copy; retrying");
            std::thread::sleep(RETRY_INTERVAL);
            has_timed_out = started_at.elapsed() >= timeout;
            let runs = active.read_runs()?.into_iter().chain(spare.read_runs()?);
            self.lock_unsaved().runs.extend(runs.map(|run| (0, run)));
        }
        Ok(())
    }

    fn lock_segments(&self) -> MutexGuard<'_, Segments> {
        let _waiter = self.segment_waiter.lock();
        let segments = self.segments.lock().unwrap_or_else(PoisonError::into_inner);
        record_thread_progress();
        segments
    }

    fn lock_unsaved(&self) -> MutexGuard<'_, UnsavedRuns> {
        self.unsaved.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Creates both segments, so that the first token waits for only one sync. After a failure, that token repeats it.
    pub fn reserve_segments(&self) {
        // On a nearly full disk, the store needs the space.
        if self.files.get_free_byte_count().is_ok_and(|byte_count| byte_count >= self.files.min_free_byte_count) {
            let _ = self.lock_segments().reserve_space(MIN_SEGMENT_BYTE_COUNT, &self.files);
        }
    }

    /// It does not block.
    pub fn queue_runs(&self, runs: &[TokenRun], address: Option<ReplyAddress>) {
        let mut unsaved = self.lock_unsaved();
        unsaved.batch_count += 1;
        let batch_number = unsaved.batch_count;
        unsaved.runs.extend(runs.iter().map(|run| (batch_number, run.clone())));
        unsaved.unconfirmed_batches.extend(address.map(|address| (batch_number, address)));
    }

    /// Commits all queued runs with one sync. After an error, the next call or the next save makes them durable.
    pub fn sync_queued_runs(&self) {
        let mut segments = self.lock_segments();
        let result =
            self.reopen_changed_segments(&mut segments, false).and_then(|()| self.write_runs(&mut segments, true));
        if let Err(error) = &result
            && !segments.is_failing
        {
            tracing::warn!(%error, "cannot sync the token log; tokens wait for another node's log or for the next save");
        }
        segments.is_failing = result.is_err();
    }

    /// Returns the reply to the latest batch up to which each run is synced, in the log or in the store.
    pub fn take_confirmation(&self) -> Option<(ReplyAddress, StoreReply)> {
        let unsaved = &mut *self.lock_unsaved();
        let mut batch_numbers = unsaved.runs.iter().map(|&(number, _)| number);
        let unsynced_number = batch_numbers.find(|&number| number > unsaved.synced_batch_count).unwrap_or(u64::MAX);
        let count = unsaved.unconfirmed_batches.partition_point(|&(number, _)| number < unsynced_number);
        unsaved.unconfirmed_batches.drain(..count).next_back().map(|(_, address)| (address, StoreReply::TokensSynced))
    }

    /// Schedules a rotation if another program has removed or replaced a segment. See `Segment::reopen_if_changed`.
    fn reopen_changed_segments(&self, segments: &mut Segments, verifies_zeros: bool) -> io::Result<()> {
        for segment in [&mut segments.active, &mut segments.spare] {
            if segment.reopen_if_changed(verifies_zeros)? {
                self.lock_unsaved().needs_rotation = true;
            }
        }
        Ok(())
    }

    /// Does the rotation that is due. Without `includes_queued_runs`, it needs no free space.
    fn write_runs(&self, segments: &mut Segments, includes_queued_runs: bool) -> io::Result<()> {
        let mut unsaved = self.lock_unsaved();
        let is_rotation = std::mem::take(&mut unsaved.needs_rotation);
        let first_number = if is_rotation { 0 } else { unsaved.synced_batch_count + 1 };
        let last_number = if includes_queued_runs { unsaved.batch_count } else { unsaved.synced_batch_count };
        let runs = unsaved.runs.iter().filter(|(number, _)| (first_number..=last_number).contains(number));
        let frame = encode_frame(&Vec::from_iter(runs.map(|(_, run)| run)));
        drop(unsaved);
        let result = segments.write_frame(&frame, is_rotation, &self.files);
        match result {
            Ok(()) => self.lock_unsaved().synced_batch_count = last_number,
            Err(_) => self.schedule_rewrite(segments),
        }
        result
    }

    /// After a failed sync, the kernel may drop the written pages and report success for the next sync.
    fn schedule_rewrite(&self, segments: &mut Segments) {
        segments.active.invalidate_erasures();
        segments.spare.invalidate_erasures();
        self.lock_unsaved().needs_rotation = true;
    }

    /// If this is true, `move_runs_to_store` must precede every other change.
    pub(super) fn needs_replay(&self) -> bool {
        self.lock_unsaved().needs_replay
    }

    /// Passes all runs to `save_runs`, which must commit them, and then erases them from the disk. With `keeps_runs`,
    /// they stay until `erase_kept_runs`, since the store may lack their requests.
    pub(super) fn move_runs_to_store(
        &self,
        keeps_runs: bool,
        save_runs: impl FnOnce(Vec<TokenRun>) -> StoreResult<()>,
    ) -> StoreResult<()> {
        let runs = self.lock_unsaved().runs.iter().map(|(_, run)| run.clone()).collect();
        save_runs(runs)?;
        match self.erase_runs(|_, _| !keeps_runs, true) {
            Err(error) if is_unreadable_block(&error) => self.replace_segments(error)?,
            result => result?,
        }
        let mut unsaved = self.lock_unsaved();
        (unsaved.needs_replay, unsaved.kept_batch_number) = (false, keeps_runs.then_some(unsaved.batch_count));
        Ok(())
    }

    /// Erases both files, of which one has an unwritable block. Returns `error` if they may have the only copy of a run.
    fn replace_segments(&self, error: io::Error) -> io::Result<()> {
        let mut segments = self.lock_segments();
        if !self.lock_unsaved().runs.is_empty() {
            return Err(error);
        }
        tracing::warn!(%error, "cannot overwrite the token log; replacing its files");
        segments.active.remove_file()?;
        segments.spare.remove_file()?;
        self.files.sync_directory()
    }

    pub(super) fn erase_kept_runs(&self) -> io::Result<()> {
        let Some(last_number) = self.lock_unsaved().kept_batch_number else { return Ok(()) };
        self.erase_runs(|number, _| number <= last_number, true)?;
        self.lock_unsaved().kept_batch_number = None;
        Ok(())
    }

    /// Makes the kept runs stay until the next `move_runs_to_store`, since a rebuilt store may lack them.
    pub(super) fn cancel_kept_run_erasure(&self) {
        self.lock_unsaved().kept_batch_number = None;
    }

    /// Returns the runs of an earlier process, and those that `move_runs_to_store` has kept.
    pub(super) fn list_kept_runs(&self) -> Vec<TokenRun> {
        let unsaved = self.lock_unsaved();
        let runs = unsaved.runs.iter().filter(|(number, _)| *number <= unsaved.kept_batch_number.unwrap_or(0));
        runs.map(|(_, run)| run.clone()).collect()
    }

    /// Erases the runs that `updates` supersede, which the store must have committed in full. A deletion's are off the disk
    /// when it returns.
    pub(super) fn erase_saved_runs<'a>(&self, updates: impl IntoIterator<Item = &'a Update>) -> io::Result<()> {
        let mut updates = Vec::from_iter(updates);
        updates.sort_by_key(|update| update.id);
        let has_deletion = updates.iter().any(|update| update.state.is_tombstone());
        let is_superseded = |_, run: &TokenRun| {
            let later_updates = updates[updates.partition_point(|update| update.id < run.id)..].iter();
            later_updates.take_while(|update| update.id == run.id).any(|update| run.is_superseded_by(update))
        };
        self.erase_runs(is_superseded, has_deletion)
    }

    /// `is_selected` takes the batch number and the run.
    fn erase_runs(&self, is_selected: impl Fn(u64, &TokenRun) -> bool, needs_sync: bool) -> io::Result<()> {
        let mut unsaved = self.lock_unsaved();
        unsaved.needs_rotation |= unsaved.runs.extract_if(.., |(number, run)| is_selected(*number, run)).count() > 0;
        // While requests run, the rotation shares the sync of their next step.
        if !(needs_sync || unsaved.needs_rotation && unsaved.runs.is_empty()) {
            return Ok(());
        }
        drop(unsaved);
        let mut segments = self.lock_segments();
        if needs_sync {
            self.reopen_changed_segments(&mut segments, true)?;
        }
        self.write_runs(&mut segments, false)?;
        if !needs_sync || !segments.has_unsynced_erasure {
            return Ok(());
        }
        let files = [segments.active.reopen_file()?, segments.spare.reopen_file()?];
        segments.has_unsynced_erasure = false;
        // No token waits for these syncs.
        drop(segments);
        let result = files.iter().flatten().try_for_each(sync_file);
        result.inspect_err(|_| self.schedule_rewrite(&mut self.lock_segments()))
    }
}

impl Segments {
    /// Both grow together, so that a deletion can rotate on a full disk.
    fn reserve_space(&mut self, byte_count: u64, files: &StoreFiles) -> io::Result<()> {
        [&mut self.active, &mut self.spare].into_iter().try_for_each(|segment| segment.reserve_space(byte_count, files))
    }

    /// Syncs `frame` in `active` if `spare` may hold the only copy of a run of an earlier process.
    fn back_up_spare(&mut self, frame: &[u8], files: &StoreFiles) -> io::Result<()> {
        // An append fails in an unreadable block.
        if self.spare.has_inherited_frames() && (self.active.has_unread_frames || !self.active.has_inherited_frames()) {
            std::mem::swap(&mut self.active, &mut self.spare);
        }
        if self.spare.has_inherited_frames() && !frame.is_empty() {
            self.write_frame(frame, false, files)
        } else {
            Ok(())
        }
    }

    /// If `is_rotation` is true, `frame` replaces all earlier frames.
    fn write_frame(&mut self, frame: &[u8], is_rotation: bool, files: &StoreFiles) -> io::Result<()> {
        let end_offset = frame.len() as u64 + if is_rotation { 0 } else { self.active.end_offset };
        self.reserve_space(end_offset, files)?;
        if !is_rotation {
            return self.active.append_frame(frame);
        }
        self.back_up_spare(frame, files)?;
        self.has_unsynced_erasure = true;
        // An earlier process or a failed rotation may have left frames in it.
        self.spare.erase_frames()?;
        self.spare.append_frame(frame)?;
        std::mem::swap(&mut self.active, &mut self.spare);
        self.spare.erase_frames()
    }
}
