//! Decides when a quarantined file is erased. It may be the only copy of a record, but deletions do not reach it.
//!
//! The first merge erases it if the store has each of its records, or if another node's store is intact and as new.
//! Otherwise it stays, without the text of the copied records, until the store has the others or they would have expired.
//!
//! A read error may be transient and hides what the file holds. Unless the other stores are known to be current, no merge
//! completes until the file is readable or `READ_TIMEOUT` has passed. Epoch counters repeat after a restore from a backup,
//! so only a running node that completed the file's latest merge can supersede such a file.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::epoch_file::{load_epoch_id, save_epoch_id};
use super::files::{StoreFiles, get_partial_state_path, open_private_file};
use super::salvage::{SalvageReport, erase_salvaged_frames, salvage_records};
use super::sqlite::SqliteDatabase;
use super::{Store, StoreError, StoreResult};
use crate::marker::EpochId;

/// A file with an unreadable block is read again after at least this time, since the error may be transient.
const READ_RETRY_DELAY: Duration = Duration::from_secs(2);

const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Saved beside a file that its first merge did not replace. After that merge, the other stores may be copies of this one.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct PartialState {
    /// The uptime for which the file has been kept.
    age: Duration,
    /// The group has served without the file's unreadable blocks, so reading them later could undo a deletion.
    skips_salvage: bool,
    /// The store has completed a merge since the file was quarantined.
    #[serde(default)]
    is_merged: bool,
    /// The first merge had an intact store from the file's latest epoch, but not two current ones, so it waited.
    #[serde(default)]
    is_superseded: bool,
}

impl PartialState {
    fn load_file(database_path: &Path) -> io::Result<Option<Self>> {
        match std::fs::read(get_partial_state_path(database_path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(serde_json::from_slice(&result?).unwrap_or_default())),
        }
    }
}

struct QuarantinedFile {
    path: PathBuf,
    report: SalvageReport,
    salvaged_at: Instant,
    is_retried: bool,
    /// With the age at `salvaged_at`.
    partial_state: Option<PartialState>,
}

impl QuarantinedFile {
    fn may_have_lost_records(&self) -> bool {
        !self.report.has_found_all_ids || !self.report.lost_ids.is_empty()
    }

    fn are_lost_records_in(&self, store: &mut Store<SqliteDatabase>) -> StoreResult<bool> {
        self.report.lost_ids.iter().try_fold(true, |has_all, &id| Ok(has_all && store.read_row(id)?.is_some()))
    }

    /// Returns whether this is the file's first merge, and an intact store with `epoch_counter` is as new.
    fn is_superseded_by(&self, epoch_counter: u64) -> bool {
        self.partial_state.is_none() && epoch_counter >= self.report.epoch_counter.max(1)
    }

    /// The padding lets each save overwrite the last in place, which needs no free space.
    fn save_partial_state(&mut self) -> io::Result<()> {
        let state = *self.partial_state.get_or_insert_default();
        let json = serde_json::to_string(&PartialState { age: state.age + self.salvaged_at.elapsed(), ..state })?;
        let mut file = open_private_file(&get_partial_state_path(&self.path))?;
        file.write_all(format!("{json:128}").as_bytes())?;
        file.sync_all()
    }
}

#[derive(Default)]
pub(super) struct Quarantine {
    files: Vec<QuarantinedFile>,
    /// From `StoreCommand::ReportIntactStore`, or 0.
    intact_epoch_counter: u64,
    /// Of this node's latest merge before the salvage, if that is known.
    merged_epoch_id: Option<EpochId>,
    /// When merges stop waiting for an unreadable file.
    pub read_deadline: Option<Instant>,
}

impl Quarantine {
    /// Copies the records of every quarantined file into `store`.
    pub fn salvage_files(
        files: &StoreFiles,
        store: &mut Store<SqliteDatabase>,
        record_progress: &dyn Fn(),
    ) -> StoreResult<Self> {
        let mut quarantine = Self { merged_epoch_id: load_epoch_id(files), ..Self::default() };
        for path in files.list_quarantined_databases()? {
            let partial_state = PartialState::load_file(&path)?;
            let result = match partial_state {
                // A crash may have preceded `erase_salvaged_frames`.
                Some(PartialState { skips_salvage: true, .. }) => {
                    Ok(SalvageReport { has_copied_content: true, ..SalvageReport::default() })
                }
                _ => salvage_records(&path, store, record_progress),
            };
            let report = result.inspect_err(|error| {
                tracing::error!(
                    %error,
                    file = %path.display(),
                    "cannot copy this file into the request store; free disk space of twice its size, or remove it \
                     and its -wal file if another node has its own store"
                );
            })?;
            quarantine.files.push(QuarantinedFile {
                path,
                report,
                salvaged_at: Instant::now(),
                is_retried: false,
                partial_state,
            });
        }
        Ok(quarantine)
    }

    /// Repeats each salvage that met an unreadable block, once.
    pub fn retry_unreadable_files(
        &mut self,
        store: &mut Store<SqliteDatabase>,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        for file in self.files.iter_mut().filter(|file| file.report.has_unreadable_block && !file.is_retried) {
            std::thread::sleep(READ_RETRY_DELAY.saturating_sub(file.salvaged_at.elapsed()));
            (file.report, file.is_retried) = (salvage_records(&file.path, store, record_progress)?, true);
        }
        Ok(())
    }

    /// Takes `StoreCommand::ReportIntactStore`. After an error, the worker opens the store and salvages the files again.
    pub fn record_intact_store(
        &mut self,
        epoch_counter: u64,
        is_current: bool,
        merged_epoch_ids: &[EpochId],
    ) -> StoreResult<()> {
        self.intact_epoch_counter = epoch_counter;
        let has_same_history = self.merged_epoch_id.is_some_and(|id| merged_epoch_ids.contains(&id));
        for file in self.files.iter_mut().filter(|file| file.report.has_unreadable_block) {
            let is_superseded = has_same_history && file.is_superseded_by(epoch_counter);
            if is_current && is_superseded {
                continue;
            }
            let has_timed_out =
                Instant::now() >= *self.read_deadline.get_or_insert_with(|| Instant::now() + READ_TIMEOUT);
            file.partial_state.get_or_insert(PartialState { is_superseded, ..PartialState::default() }).skips_salvage =
                has_timed_out;
            file.save_partial_state()?;
            if !has_timed_out {
                return Err(StoreError::Io(format!(
                    "{} has an unreadable block and may be the only copy; retrying for up to {READ_TIMEOUT:?}",
                    file.path.display()
                )));
            }
            // The timeout is final: no later merge waits for this file or reads it again.
            file.report.has_unreadable_block = false;
        }
        Ok(())
    }

    pub fn has_unreadable_block(&self) -> bool {
        self.files.iter().any(|file| file.report.has_unreadable_block)
    }

    pub fn may_have_lost_records(&self) -> bool {
        self.files.iter().any(QuarantinedFile::may_have_lost_records)
    }

    /// Returns whether the store may have lost records since its last merge.
    pub fn has_unmerged_loss(&self) -> bool {
        let is_merged = |file: &QuarantinedFile| file.partial_state.is_some_and(|state| state.is_merged);
        self.files.iter().any(|file| file.may_have_lost_records() && !is_merged(file))
    }

    /// Call it when `store` has committed a whole merge.
    pub fn erase_merged_files(
        &mut self,
        files: &StoreFiles,
        store: &mut Store<SqliteDatabase>,
        epoch_id: EpochId,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        self.read_deadline = None;
        for mut file in std::mem::take(&mut self.files) {
            let has_all_records = file.report.has_found_all_ids && file.are_lost_records_in(store)?;
            let was_superseded = file.partial_state.is_some_and(|state| state.is_superseded);
            if has_all_records || was_superseded || file.is_superseded_by(self.intact_epoch_counter) {
                files.erase_database(&file.path, record_progress)?;
                continue;
            }
            if std::mem::take(&mut file.report.has_copied_content) {
                erase_salvaged_frames(&file.path, store, record_progress)?;
            }
            file.partial_state.get_or_insert_default().is_merged = true;
            file.save_partial_state()?;
            tracing::error!(
                file = %file.path.display(),
                "keeping a request store that cannot be read in full for request_retention_s, since no other node had its \
                 records; deletions do not reach this file"
            );
            self.files.push(file);
        }
        Ok(save_epoch_id(files, epoch_id)?)
    }

    pub fn erase_expired_files(
        &mut self,
        files: &StoreFiles,
        retention: Duration,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        self.files
            .iter_mut()
            .filter(|file| file.partial_state.is_some())
            .try_for_each(QuarantinedFile::save_partial_state)?;
        let mut expired_files = self.files.extract_if(.., |file| {
            file.partial_state.is_some_and(|state| state.age + file.salvaged_at.elapsed() >= retention)
        });
        Ok(expired_files.try_for_each(|file| files.erase_database(&file.path, record_progress))?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const FILE_EPOCH_ID: EpochId = 71;
    const NEXT_EPOCH_ID: EpochId = 72;
    const RESTORED_EPOCH_ID: EpochId = 73;

    /// Returns a new store beside one quarantined file from `FILE_EPOCH_ID` without a readable record.
    fn open_quarantine(directory: &Path) -> (StoreFiles, Store<SqliteDatabase>, Quarantine) {
        let files = StoreFiles::new(directory);
        save_epoch_id(&files, FILE_EPOCH_ID).unwrap();
        std::fs::write(directory.join("requests.corrupt-0"), [1; 8192]).unwrap();
        let database = SqliteDatabase::open(&files.create_database_file().unwrap(), files.clone(), Arc::default());
        let mut store = Store::open(database.unwrap()).unwrap();
        let quarantine = Quarantine::salvage_files(&files, &mut store, &|| {}).unwrap();
        (files, store, quarantine)
    }

    #[test]
    fn unreadable_file_without_a_current_peer_delays_the_merge_and_is_never_imported_later() {
        let directory = tempfile::tempdir().unwrap();
        let (files, mut store, mut quarantine) = open_quarantine(directory.path());
        quarantine.files[0].report.has_unreadable_block = true;
        quarantine.files[0].report.epoch_counter = 9;
        // The peers of the third merge may have copied this store.
        let results = [(9, true), (8, false), (9, true)]
            .map(|(counter, is_current)| quarantine.record_intact_store(counter, is_current, &[FILE_EPOCH_ID]).is_ok());
        assert_eq!(results, [true, false, false]);
        quarantine.read_deadline = Some(Instant::now());
        quarantine.record_intact_store(9, true, &[FILE_EPOCH_ID]).unwrap();
        quarantine.erase_merged_files(&files, &mut store, NEXT_EPOCH_ID, &|| {}).unwrap();

        std::fs::write(&quarantine.files[0].path, include_bytes!("tests/fixtures/format-3-phases.sqlite3")).unwrap();
        Quarantine::salvage_files(&files, &mut store, &|| {}).unwrap();
        assert_eq!(store.compute_digest(), 0);
    }

    #[test]
    fn unreadable_file_is_erased_at_once_beside_current_stores_and_after_the_timeout_beside_equally_new_ones() {
        let cases =
            [(5, 5, true, true), (5, 4, true, false), (5, 5, false, false), (0, 5, true, true), (0, 5, false, false)];
        for case @ (file_epoch_counter, epoch_counter, is_current, is_success_expected) in cases {
            let directory = tempfile::tempdir().unwrap();
            let (files, mut store, mut quarantine) = open_quarantine(directory.path());
            let report = &mut quarantine.files[0].report;
            (report.has_unreadable_block, report.epoch_counter) = (true, file_epoch_counter);
            let result = quarantine.record_intact_store(epoch_counter, is_current, &[FILE_EPOCH_ID]);
            assert_eq!(result.is_ok(), is_success_expected, "{case:?}");
            // The failed merges raise the counters of all stores.
            quarantine.read_deadline = Some(Instant::now());
            quarantine.record_intact_store(99, is_current, &[FILE_EPOCH_ID]).unwrap();
            quarantine.erase_merged_files(&files, &mut store, NEXT_EPOCH_ID, &|| {}).unwrap();
            let is_erasure_expected = file_epoch_counter <= epoch_counter;
            assert_eq!(quarantine.files.is_empty(), is_erasure_expected, "{case:?}");
        }
    }

    #[test]
    fn unreadable_file_is_superseded_only_by_a_node_that_completed_its_latest_merge() {
        // In a group of two members, `is_current` is always false.
        for is_current in [true, false] {
            for peer_epoch_id in [NEXT_EPOCH_ID, RESTORED_EPOCH_ID] {
                let (case, directory) = ((peer_epoch_id, is_current), tempfile::tempdir().unwrap());
                let (files, mut store, _) = open_quarantine(directory.path());
                Quarantine::default().erase_merged_files(&files, &mut store, NEXT_EPOCH_ID, &|| {}).unwrap();

                let mut quarantine = Quarantine::salvage_files(&files, &mut store, &|| {}).unwrap();
                let report = &mut quarantine.files[0].report;
                (report.has_unreadable_block, report.epoch_counter) = (true, 5);
                let merged_epoch_ids = [FILE_EPOCH_ID, peer_epoch_id];
                let result = quarantine.record_intact_store(5, is_current, &merged_epoch_ids);
                assert_eq!(result.is_ok(), case == (NEXT_EPOCH_ID, true), "{case:?}");
                quarantine.read_deadline = Some(Instant::now());
                quarantine.record_intact_store(99, is_current, &merged_epoch_ids).unwrap();
                quarantine.erase_merged_files(&files, &mut store, 99, &|| {}).unwrap();
                let is_erased = files.list_quarantined_databases().unwrap().is_empty();
                assert_eq!(is_erased, peer_epoch_id == NEXT_EPOCH_ID, "{case:?}");
            }
        }
    }

    /// See journal/bug-unreadable-sector-stops-group.md.
    #[test]
    #[should_panic(expected = "the damaged file is kept")]
    fn known_issue_unreadable_file_is_erased_without_a_readable_epoch_id() {
        let directory = tempfile::tempdir().unwrap();
        let (files, mut store, _) = open_quarantine(directory.path());
        std::fs::write(directory.path().join("requests.epoch"), [1; 16]).unwrap();
        let mut quarantine = Quarantine::salvage_files(&files, &mut store, &|| {}).unwrap();
        quarantine.files[0].report.has_unreadable_block = true;
        quarantine.read_deadline = Some(Instant::now());
        quarantine.record_intact_store(5, true, &[FILE_EPOCH_ID]).unwrap();
        quarantine.erase_merged_files(&files, &mut store, NEXT_EPOCH_ID, &|| {}).unwrap();
        assert!(files.list_quarantined_databases().unwrap().is_empty(), "the damaged file is kept");
    }

    #[test]
    fn newer_file_with_an_unreadable_epoch_counter_survives_a_merge_with_restored_stores() {
        let directory = tempfile::tempdir().unwrap();
        let (files, mut store, mut quarantine) = open_quarantine(directory.path());
        let file = &mut quarantine.files[0];
        (file.report.has_unreadable_block, file.report.epoch_counter) = (true, 0);
        // The read error ends after the salvage.
        std::fs::write(&file.path, include_bytes!("tests/fixtures/format-3-phases.sqlite3")).unwrap();
        // Restored stores count as current once a full group has served on them.
        if quarantine.record_intact_store(1, true, &[RESTORED_EPOCH_ID]).is_ok() {
            quarantine.erase_merged_files(&files, &mut store, NEXT_EPOCH_ID, &|| {}).unwrap();
        }
        Quarantine::salvage_files(&files, &mut store, &|| {}).unwrap();
        assert_ne!(store.compute_digest(), 0, "the records of the newer disk are lost");
    }

    #[test]
    fn later_merge_neither_waits_for_nor_imports_a_file_that_has_timed_out() {
        let directory = tempfile::tempdir().unwrap();
        let (files, mut store, mut quarantine) = open_quarantine(directory.path());
        quarantine.files[0].report.has_unreadable_block = true;
        quarantine.read_deadline = Some(Instant::now());
        for is_current in [false, true, false] {
            quarantine.record_intact_store(0, is_current, &[FILE_EPOCH_ID]).unwrap();
            quarantine.erase_merged_files(&files, &mut store, NEXT_EPOCH_ID, &|| {}).unwrap();
        }

        std::fs::write(&quarantine.files[0].path, include_bytes!("tests/fixtures/format-3-phases.sqlite3")).unwrap();
        quarantine.retry_unreadable_files(&mut store, &|| {}).unwrap();
        Quarantine::salvage_files(&files, &mut store, &|| {}).unwrap();
        assert_eq!(store.compute_digest(), 0);
    }

    /// See journal/bug-unreadable-sector-stops-group.md.
    #[test]
    #[should_panic(expected = "the merged store does not count as intact")]
    fn known_issue_store_beside_a_kept_file_is_intact_after_a_merge() {
        let directory = tempfile::tempdir().unwrap();
        let (files, mut store, mut quarantine) = open_quarantine(directory.path());
        quarantine.files[0].report.has_unreadable_block = true;
        quarantine.read_deadline = Some(Instant::now());
        quarantine.record_intact_store(5, false, &[]).unwrap();
        quarantine.erase_merged_files(&files, &mut store, NEXT_EPOCH_ID, &|| {}).unwrap();
        assert!(!quarantine.may_have_lost_records(), "the merged store does not count as intact");
    }

    /// See journal/bug-unreadable-sector-stops-group.md.
    #[test]
    #[should_panic(expected = "the merge does not wait for the file")]
    fn known_issue_epoch_file_of_another_database_supersedes_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let (files, mut store, _) = open_quarantine(directory.path());
        Quarantine::default().erase_merged_files(&files, &mut store, RESTORED_EPOCH_ID, &|| {}).unwrap();
        let mut quarantine = Quarantine::salvage_files(&files, &mut store, &|| {}).unwrap();
        quarantine.files[0].report.has_unreadable_block = true;
        let result = quarantine.record_intact_store(5, true, &[RESTORED_EPOCH_ID]);
        assert!(result.is_err(), "the merge does not wait for the file");
    }

    #[test]
    fn age_of_a_kept_file_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        for expected_count in [1, 0] {
            let (files, mut store, mut quarantine) = open_quarantine(directory.path());
            quarantine.erase_merged_files(&files, &mut store, NEXT_EPOCH_ID, &|| {}).unwrap();
            quarantine.files[0].salvaged_at -= Duration::from_secs(600);
            quarantine.erase_expired_files(&files, Duration::from_secs(1000), &|| {}).unwrap();
            assert_eq!(files.list_quarantined_databases().unwrap().len(), expected_count);
        }
    }
}
