//! Decides when a quarantined file is erased. Its damaged part may hold the only copy of a record, or deleted text.
//!
//! A merge erases the file if the store has each of its records. Otherwise the next deletion does, or the end of the
//! retention, and an expiry overwrites only its own request there. No rule depends on whether another node's store is current,
//! since a restored disk can look so.
//!
//! A read error may be transient. Unreadable blocks are retried for as long as the file exists, and nothing erases it
//! before they have been unreadable for `READ_TIMEOUT`. See journal/damaged-files.md.

mod retry;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use caldera_system::{is_unreadable_block, overwrite_blocks};
use serde::{Deserialize, Serialize};

pub(super) use self::retry::RETRY_INTERVAL;
use self::retry::{RetryResult, start_retries};
use super::files::{
    BLOCK_BYTE_COUNT, StoreFiles, get_erasure_marker_path, get_partial_state_path, is_corrupt_database,
    open_private_file,
};
use super::frame::{FrameKind, scan_frames};
use super::salvage::{SalvageReport, SourceFile, erase_frames, is_any_block_readable, salvage_records};
use super::sqlite::{PAGE_BYTE_COUNT, SqliteDatabase, read_format_versions};
use super::stored::decode_metadata;
use super::torn_commit::may_hold_torn_commits;
use super::vfs::METADATA_PAGE_INDEX;
use super::{Database, Store, StoreError, StoreResult};
use crate::api::RequestId;
use crate::record::Update;

pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// An intermittent error repeats the salvage. After `READ_TIMEOUT`, retries pause for this multiple of each repetition's
/// duration, which bounds its share of the store thread.
const SALVAGE_BACKOFF_FACTOR: u32 = 20;

/// A failing write can block the store thread for seconds.
const ERASURE_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// A crash sets the age of a file back by at most this time.
const AGE_SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// The store format of version 0.6.0, the last one that set `PartialState::skips_salvage`.
const MAX_SKIPPED_FORMAT_VERSION: u32 = 4;

/// Saved beside a file that may hold records which the store lacks.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct PartialState {
    /// The uptime since the file's first salvage.
    age: Duration,
    /// The file must not be imported. Version 0.6.0 set this when deletions began to bypass its unreadable blocks.
    skips_salvage: bool,
    /// The store has completed a merge since the file was quarantined.
    is_merged: bool,
    /// The store has taken a deletion, or the retention has ended, so the file is erased as soon as `READ_TIMEOUT` allows.
    is_erasure_due: bool,
    /// Only version 0.6.0 saved this. Any other unknown name is damage.
    #[serde(rename = "is_superseded", skip_serializing)]
    _is_superseded: bool,
}

impl PartialState {
    /// Returns `None` if the state is in an unreadable block, or is damaged and depends on an unreadable header.
    fn load_file(database_path: &Path) -> io::Result<Option<Self>> {
        let bytes = match read_block(&get_partial_state_path(database_path), 0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Some(Self::default())),
            Err(error) if is_unreadable_block(&error) => return Ok(None),
            result => result?,
        };
        // This ignores the padding. A state is saved only after a salvage, and is empty after a crash in its first save.
        if let Ok(state) = Self::deserialize(&mut serde_json::Deserializer::from_slice(&bytes)) {
            return Ok(Some(state));
        }
        if bytes.is_empty() || String::from_utf8_lossy(&bytes).contains(r#""skips_salvage":false"#) {
            return Ok(Some(Self::default()));
        }
        Ok(may_have_old_format(database_path).ok().map(|skips_salvage| Self { skips_salvage, ..Self::default() }))
    }

    /// The padding lets each save overwrite the last in place, which needs no free space.
    fn save_file(&self, database_path: &Path) -> io::Result<()> {
        let file = open_private_file(&get_partial_state_path(database_path))?;
        overwrite_blocks(&file, format!("{:160}", serde_json::to_string(self)?).into_bytes(), 0)?;
        file.sync_all()
    }
}

fn read_block(path: &Path, offset: u64) -> io::Result<Vec<u8>> {
    let file = SourceFile::from(File::open(path)?);
    let mut bytes = vec![0; file.metadata()?.len().saturating_sub(offset).min(BLOCK_BYTE_COUNT) as usize];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

/// Returns whether the database's metadata has a field that only formats after `MAX_SKIPPED_FORMAT_VERSION` set.
fn has_later_metadata(database_path: &Path) -> io::Result<bool> {
    let (page, mut is_later) = (read_block(database_path, (METADATA_PAGE_INDEX * PAGE_BYTE_COUNT) as u64)?, false);
    scan_frames(&page[..], &|| {}, |frame, _| {
        is_later |= frame.kind == FrameKind::Metadata
            && decode_metadata(frame.payload)
                .is_ok_and(|metadata| metadata.is_merged || metadata.row_checksum.is_some());
    })?;
    Ok(is_later)
}

/// Returns false if the database's header, or else its metadata, proves that its state cannot have `skips_salvage`. An error
/// shows nothing about the format, and the file may be the only copy, so no saved state may follow from one.
fn may_have_old_format(database_path: &Path) -> io::Result<bool> {
    let versions = match read_block(database_path, 0) {
        Ok(header) => read_format_versions(&header[..]),
        Err(error) => return if has_later_metadata(database_path)? { Ok(false) } else { Err(error) },
    };
    Ok(!versions.is_ok_and(|[version, other]| version == other && version > MAX_SKIPPED_FORMAT_VERSION))
}

/// `may_have_old_format`, and true after an error.
fn may_skip_salvage(database_path: &Path) -> bool {
    may_have_old_format(database_path).unwrap_or(true)
}

struct QuarantinedFile {
    path: PathBuf,
    report: SalvageReport,
    /// With the age at `state_updated_at`.
    state: PartialState,
    state_updated_at: Instant,
    /// While this is false, `state` has only the changes of this process, and must not overwrite the saved state.
    is_state_loaded: bool,
    /// `Some` while the file or its state has unreadable blocks.
    retry_results: Option<mpsc::Receiver<RetryResult>>,
    /// A read that started after `READ_TIMEOUT` has failed.
    has_timed_out: bool,
    /// A block has become readable since the last salvage.
    needs_salvage: bool,
    /// The keys of `SalvageReport::part_locations` for which the store may have a tombstone.
    unchecked_ids: BTreeSet<RequestId>,
    /// When `erase_tombstone_text` last met an unwritable block.
    erasure_failed_at: Option<Instant>,
}

impl QuarantinedFile {
    fn open(path: PathBuf, store: &mut Store<SqliteDatabase>, record_progress: &dyn Fn()) -> StoreResult<Self> {
        let mut file = Self {
            state: PartialState {
                is_erasure_due: get_erasure_marker_path(&path).try_exists()?,
                ..PartialState::default()
            },
            is_state_loaded: false,
            path,
            report: SalvageReport::default(),
            state_updated_at: Instant::now(),
            retry_results: None,
            has_timed_out: false,
            needs_salvage: false,
            unchecked_ids: BTreeSet::new(),
            erasure_failed_at: None,
        };
        if file.has_lost_state(store)? {
            tracing::error!(
                file = %file.path.display(),
                "not importing a quarantined file whose .partial is missing or empty, since deletions may have bypassed it"
            );
            (file.state.skips_salvage, file.state.is_merged, file.is_state_loaded) = (true, true, true);
            // The next merge saves it too.
            let _ = file.save_state();
        }
        file.salvage_records(store, record_progress)?;
        // A read error may have begun at the end of the salvage.
        Ok(Self { state_updated_at: Instant::now(), ..file })
    }

    /// Returns whether a state that may have had `skips_salvage` was removed or emptied. Every version saves the state of
    /// a kept file before its store serves.
    fn has_lost_state(&self, store: &Store<SqliteDatabase>) -> io::Result<bool> {
        let has_state = match get_partial_state_path(&self.path).metadata() {
            Err(error) => error.kind() != io::ErrorKind::NotFound,
            Ok(metadata) => metadata.len() > 0,
        };
        Ok(!has_state
            && may_have_old_format(&self.path).unwrap_or(false)
            && !may_hold_torn_commits(&self.path)?
            && store.has_served_since_quarantine(&self.path)?)
    }

    fn load_state(&mut self) -> io::Result<()> {
        if !self.is_state_loaded
            && let Some(saved_state) = PartialState::load_file(&self.path)?
        {
            self.state.age = self.state.age.saturating_add(saved_state.age);
            self.state.skips_salvage = saved_state.skips_salvage;
            self.state.is_merged |= saved_state.is_merged;
            self.state.is_erasure_due |= saved_state.is_erasure_due;
            self.is_state_loaded = true;
        }
        Ok(())
    }

    fn salvage_records(&mut self, store: &mut Store<SqliteDatabase>, record_progress: &dyn Fn()) -> StoreResult<()> {
        let started_at = Instant::now();
        self.load_state()?;
        self.has_timed_out = self.compute_age(started_at) >= READ_TIMEOUT;
        let skips_salvage = if self.is_state_loaded { self.state.skips_salvage } else { may_skip_salvage(&self.path) };
        let result = if skips_salvage {
            Ok(SalvageReport::default())
        } else {
            salvage_records(&self.path, store, record_progress)
        };
        self.report = result.inspect_err(|error| {
            tracing::error!(
                %error,
                file = %self.path.display(),
                "cannot copy this file into the request store; free disk space of twice its size, or remove it and \
                 its -wal file if another node has its own store"
            );
        })?;
        self.schedule_full_check();
        let blocks = Vec::from_iter(self.report.unreadable_blocks.iter().copied());
        let needs_backoff = self.needs_salvage && self.has_timed_out;
        let delay = if needs_backoff { SALVAGE_BACKOFF_FACTOR * started_at.elapsed() } else { Duration::ZERO };
        let (path, is_state_loaded) = (self.path.clone(), self.is_state_loaded);
        let needs_retries = !blocks.is_empty() || !is_state_loaded;
        let retry_reads = move || {
            let is_state_readable = || matches!(PartialState::load_file(&path), Ok(Some(_)));
            is_any_block_readable(&path, &blocks)
                || !is_state_loaded && (is_state_readable() || skips_salvage && !may_skip_salvage(&path))
        };
        self.retry_results = needs_retries.then(|| start_retries(retry_reads, delay)).transpose()?;
        self.needs_salvage = false;
        Ok(())
    }

    fn schedule_full_check(&mut self) {
        self.unchecked_ids = self.report.part_locations.keys().copied().collect();
    }

    /// Overwrites the text of the requests that `store` has as tombstones. Other frames stay, since a later salvage may need
    /// them to complete a record. So does an expired request's text for `READ_TIMEOUT`, since a block may hide a later run.
    fn erase_tombstone_text(
        &mut self,
        store: &mut Store<SqliteDatabase>,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        if self.erasure_failed_at.take_if(|failed_at| failed_at.elapsed() >= ERASURE_RETRY_INTERVAL).is_some() {
            self.schedule_full_check();
        }
        let (mut erased_ids, mut delayed_ids) = (Vec::new(), BTreeSet::new());
        for &id in &self.unchecked_ids {
            match store.database.read_row(id)?.map(|row| row.summary.state) {
                Some(state) if state.is_revivable() && self.is_within_read_timeout() => delayed_ids.extend([id]),
                Some(state) if state.is_tombstone() => erased_ids.push(id),
                _ => {}
            }
        }
        if !erased_ids.is_empty() {
            let locations = erased_ids.iter().flat_map(|id| &self.report.part_locations[id]);
            match erase_frames(&self.path, locations, record_progress) {
                Ok(()) => erased_ids.iter().for_each(|id| drop(self.report.part_locations.remove(id))),
                // No deletion depends on this, since each erases the whole file.
                Err(error) if is_unreadable_block(&error) => {
                    tracing::error!(%error, file = %self.path.display(), "cannot overwrite a block of a quarantined file");
                    self.erasure_failed_at = Some(Instant::now());
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.unchecked_ids = delayed_ids;
        Ok(())
    }

    fn compute_age(&self, time: Instant) -> Duration {
        self.state.age.saturating_add(self.state_updated_at.elapsed()).saturating_sub(time.elapsed())
    }

    fn save_state(&mut self) -> io::Result<()> {
        let now = Instant::now();
        (self.state.age, self.state_updated_at) = (self.compute_age(now), now);
        // The age must grow across restarts, also if the saved state stays unreadable.
        self.is_state_loaded = self.is_state_loaded || self.has_timed_out && !may_skip_salvage(&self.path);
        if self.is_state_loaded { self.state.save_file(&self.path) } else { Ok(()) }
    }

    fn save_erasure_marker(&self, store_files: &StoreFiles) -> io::Result<()> {
        open_private_file(&get_erasure_marker_path(&self.path)).and_then(|_| store_files.sync_directory())
    }

    fn receive_retry_results(&mut self) {
        while let Some(result) = self.retry_results.as_ref().and_then(|results| results.try_recv().ok()) {
            match result {
                RetryResult::Failed(started_at) => self.has_timed_out = self.compute_age(started_at) >= READ_TIMEOUT,
                RetryResult::Readable => self.needs_salvage = true,
            }
        }
    }

    fn is_within_read_timeout(&self) -> bool {
        self.retry_results.is_some() && !self.has_timed_out
    }

    /// No salvage can show that a corrupt file had no later commit than those that it found.
    fn has_unmerged_loss(&self) -> bool {
        let is_incomplete = !self.report.has_found_all_ids || !self.report.lost_ids.is_empty();
        !self.state.is_merged && (is_incomplete || is_corrupt_database(&self.path))
    }

    fn are_all_records_in(&self, store: &mut Store<SqliteDatabase>) -> StoreResult<bool> {
        let SalvageReport { lost_ids, has_found_all_ids, .. } = &self.report;
        lost_ids.iter().try_fold(*has_found_all_ids, |has_all, &id| Ok(has_all && store.read_row(id)?.is_some()))
    }
}

pub(super) struct Quarantine {
    store_files: StoreFiles,
    files: Vec<QuarantinedFile>,
}

impl Quarantine {
    pub fn new(store_files: StoreFiles) -> Self {
        Self { store_files, files: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Returns whether the store may have lost records since its last merge.
    pub fn has_unmerged_loss(&self) -> bool {
        self.files.iter().any(QuarantinedFile::has_unmerged_loss) || self.store_files.has_loss_marker()
    }

    /// Returns an error while a file has an unreadable block and must not be erased.
    pub fn require_readable_files(&self) -> StoreResult<()> {
        self.files.iter().find(|file| file.is_within_read_timeout()).map_or(Ok(()), |file| {
            Err(StoreError::Io(format!(
                "{} has an unreadable block and may be the only copy; retrying for up to {READ_TIMEOUT:?}",
                file.path.display()
            )))
        })
    }

    /// Copies the records of each quarantined file into `store`, unless an earlier call has done that.
    pub fn salvage_new_files(
        &mut self,
        store: &mut Store<SqliteDatabase>,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        for path in self.store_files.list_quarantined_databases()? {
            if self.files.iter().all(|file| file.path != path) {
                self.files.push(QuarantinedFile::open(path, store, record_progress)?);
            }
        }
        Ok(())
    }

    /// Takes the results of the retries, without I/O. Returns whether `salvage_recovered_files` has work.
    pub fn poll_retries(&mut self) -> bool {
        self.files.iter_mut().for_each(QuarantinedFile::receive_retry_results);
        self.files.iter().any(|file| file.needs_salvage)
    }

    pub fn salvage_recovered_files(
        &mut self,
        store: &mut Store<SqliteDatabase>,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        let mut files = self.files.iter_mut().filter(|file| file.needs_salvage);
        files.try_for_each(|file| file.salvage_records(store, record_progress))
    }

    /// Call it when `store` has committed a whole merge.
    pub fn finish_merge(&mut self, store: &mut Store<SqliteDatabase>, record_progress: &dyn Fn()) -> StoreResult<()> {
        for file in &mut self.files {
            file.state.is_merged = true;
            file.state.is_erasure_due |= file.report.has_erased_text || file.are_all_records_in(store)?;
        }
        self.erase_due_files(record_progress)?;
        for file in &mut self.files {
            if file.state.is_erasure_due {
                file.save_erasure_marker(&self.store_files)?;
            }
            file.save_state()?;
            tracing::error!(
                file = %file.path.display(),
                "keeping a request store that cannot be read in full, until the next deletion or the end of the retention"
            );
        }
        Ok(self.store_files.remove_loss_marker()?)
    }

    /// Makes the next `erase_tombstone_text` examine the tombstones among `updates`.
    pub fn add_tombstones(&mut self, updates: &[Update]) {
        for QuarantinedFile { report, unchecked_ids, .. } in &mut self.files {
            let ids = updates.iter().filter(|update| update.state.is_tombstone()).map(|update| update.id);
            unchecked_ids.extend(ids.filter(|id| report.part_locations.contains_key(id)));
        }
    }

    /// Makes the next `erase_tombstone_text` examine every request.
    pub fn schedule_full_check(&mut self) {
        self.files.iter_mut().for_each(QuarantinedFile::schedule_full_check);
    }

    /// Call it after each commit of `store`.
    pub fn erase_tombstone_text(
        &mut self,
        store: &mut Store<SqliteDatabase>,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        self.files.iter_mut().try_for_each(|file| file.erase_tombstone_text(store, record_progress))
    }

    /// Call it before a deletion. Erases every file, at once or at the end of its `READ_TIMEOUT`.
    pub fn request_erasure(&mut self, record_progress: &dyn Fn()) -> StoreResult<()> {
        self.erase_expired_files(Duration::ZERO, record_progress)
    }

    /// `request_erasure` for the files whose age has reached `retention`.
    pub fn erase_expired_files(&mut self, retention: Duration, record_progress: &dyn Fn()) -> StoreResult<()> {
        for file in &mut self.files {
            if !file.state.is_erasure_due && file.compute_age(Instant::now()) >= retention {
                if file.is_within_read_timeout() {
                    file.save_erasure_marker(&self.store_files)?;
                }
                file.state.is_erasure_due = true;
            }
        }
        self.erase_due_files(record_progress)
    }

    /// Call it periodically.
    pub fn maintain_files(&mut self, record_progress: &dyn Fn()) -> StoreResult<()> {
        self.erase_due_files(record_progress)?;
        for file in self.files.iter_mut().filter(|file| file.state_updated_at.elapsed() >= AGE_SAVE_INTERVAL) {
            // A lower age only keeps the file for longer.
            if let Err(error) = file.save_state() {
                tracing::warn!(%error, file = %file.path.display(), "cannot save the age of a quarantined file");
            }
        }
        Ok(())
    }

    fn erase_due_files(&mut self, record_progress: &dyn Fn()) -> StoreResult<()> {
        let is_due = |file: &QuarantinedFile| file.state.is_erasure_due && !file.is_within_read_timeout();
        while let Some(index) = self.files.iter().position(is_due) {
            if self.files[index].has_unmerged_loss() {
                self.store_files.create_loss_marker()?;
            }
            self.store_files.erase_database(&self.files[index].path, record_progress)?;
            let file = self.files.remove(index);
            tracing::info!(file = %file.path.display(), "erased a quarantined request store");
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn advance_ages(&mut self, duration: Duration) {
        self.poll_retries();
        self.files.iter_mut().for_each(|file| file.state.age += duration);
    }
}
