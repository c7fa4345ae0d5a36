//! Decides when a quarantined file is erased. It may be the only copy of a record, but deletions do not reach it.
//!
//! The first merge erases it if the store has each of its records, or if another node's store is intact and as new.
//! Otherwise it stays, without the text of the copied records, until the store has the others or they would have expired.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use super::files::{StoreFiles, is_partial_database};
use super::salvage::{SalvageReport, erase_salvaged_frames, salvage_records};
use super::sqlite::SqliteDatabase;
use super::{Store, StoreResult};

/// A file with an unreadable block is read again after at least this time, since the error may be transient.
const READ_RETRY_DELAY: Duration = Duration::from_secs(2);

struct QuarantinedFile {
    path: PathBuf,
    report: SalvageReport,
    salvaged_at: Instant,
}

#[derive(Default)]
pub(super) struct Quarantine {
    files: Vec<QuarantinedFile>,
    /// From `StoreCommand::ReportIntactStore`, or 0.
    pub intact_epoch_counter: u64,
}

impl Quarantine {
    /// Copies the records of every quarantined file into `store`.
    pub fn salvage_files(
        files: &StoreFiles,
        store: &mut Store<SqliteDatabase>,
        record_progress: &dyn Fn(),
    ) -> StoreResult<Self> {
        let mut quarantine = Self::default();
        for path in files.list_quarantined_databases()? {
            let report = salvage_records(&path, store, record_progress).inspect_err(|error| {
                tracing::error!(
                    %error,
                    file = %path.display(),
                    "cannot copy this file into the request store; free disk space of twice its size, or remove it \
                     if another node has its own store"
                );
            })?;
            quarantine.files.push(QuarantinedFile { path, report, salvaged_at: Instant::now() });
        }
        Ok(quarantine)
    }

    /// Repeats each salvage that met an unreadable block, once.
    pub fn retry_unreadable_files(
        &mut self,
        store: &mut Store<SqliteDatabase>,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        for file in self.files.iter_mut().filter(|file| file.report.has_unreadable_block) {
            std::thread::sleep(READ_RETRY_DELAY.saturating_sub(file.salvaged_at.elapsed()));
            file.report =
                SalvageReport { has_unreadable_block: false, ..salvage_records(&file.path, store, record_progress)? };
        }
        Ok(())
    }

    pub fn may_have_lost_records(&self) -> bool {
        self.files.iter().any(|file| !file.report.has_found_all_ids || !file.report.lost_ids.is_empty())
    }

    /// Call it when `store` has committed a whole merge.
    pub fn erase_merged_files(
        &mut self,
        files: &StoreFiles,
        store: &mut Store<SqliteDatabase>,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        for mut file in std::mem::take(&mut self.files) {
            let mut has_all_records = file.report.has_found_all_ids;
            for &id in &file.report.lost_ids {
                has_all_records &= store.read_row(id)?.is_some();
            }
            // After the first merge, the other stores may be copies of this one.
            let is_first_merge = !is_partial_database(&file.path);
            if has_all_records || (is_first_merge && self.intact_epoch_counter >= file.report.epoch_counter.max(1)) {
                files.erase_database(&file.path, record_progress)?;
                continue;
            }
            if std::mem::take(&mut file.report.has_copied_content) {
                erase_salvaged_frames(&file.path, store, record_progress)?;
            }
            files.mark_partial_database(&file.path)?;
            tracing::error!(
                file = %file.path.display(),
                "keeping a request store that cannot be read in full for request_retention_s, since no other node had its \
                 records; deletions do not reach this file"
            );
            self.files.push(file);
        }
        Ok(())
    }

    pub fn erase_expired_files(
        &mut self,
        files: &StoreFiles,
        retention: Duration,
        record_progress: &dyn Fn(),
    ) -> StoreResult<()> {
        let mut expired_files = self.files.extract_if(.., |file| file.salvaged_at.elapsed() >= retention);
        Ok(expired_files.try_for_each(|file| files.erase_database(&file.path, record_progress))?)
    }
}
