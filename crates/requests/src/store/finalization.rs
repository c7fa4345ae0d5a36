//! Ends the period in which a store from before version 0.6.0 merges automatically.
//!
//! Such a **legacy store** did not save whether a submission was acknowledged, so it can bring back one that a deletion
//! has selected. It may also be another installation's. The first full epoch saves `Marker::UpgradeComplete`, and a node
//! with that marker refuses a peer whose legacy store has completed no merge.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::files::{StoreFiles, open_private_file};
use super::sqlite::{STORE_FORMAT_VERSION, read_format_versions};
use super::{Database, Store, StoreResult, hash_id};
use crate::marker::Marker;

/// An empty file. Unlike a value in the store, it is known before the node sends its API keys, and survives an image.
const LEGACY_FLAG_NAME: &str = "unmerged-legacy-store";
const MAX_LEGACY_FORMAT_VERSION: u32 = 3;

/// Each row may be in another page, so this bounds the write-ahead log.
const REMOVAL_BATCH_SIZE: usize = 256;

/// Returns whether the store in `directory` is from before version 0.6.0, and has completed no merge since.
pub fn is_unmerged_legacy_store(directory: &Path) -> bool {
    // An upgrade saves the flag before it changes the header.
    StoreFiles::new(directory).has_legacy_header() || directory.join(LEGACY_FLAG_NAME).exists()
}

/// Takes a `directory` that has another file from before version 0.6.0. Makes `is_unmerged_legacy_store` true, unless the
/// header of its store shows that a later version has used it. The header may be damaged, or the store missing.
pub fn flag_legacy_directory(directory: &Path) -> io::Result<()> {
    let files = StoreFiles::new(directory);
    if files.read_header_version() > Some(MAX_LEGACY_FORMAT_VERSION) { Ok(()) } else { files.save_legacy_flag() }
}

impl StoreFiles {
    /// Every version writes the header to the database file itself when its first epoch begins. It has two copies of the
    /// format version, of which one may be damaged.
    fn read_header_version(&self) -> Option<u32> {
        let versions = File::open(self.get_database_path()).and_then(read_format_versions).ok()?;
        versions.into_iter().filter(|version| (1..=STORE_FORMAT_VERSION).contains(version)).max()
    }

    fn has_legacy_header(&self) -> bool {
        self.read_header_version().is_some_and(|version| version <= MAX_LEGACY_FORMAT_VERSION)
    }

    /// Must precede the upgrade of the format, which would hide the origin of the store.
    pub(super) fn flag_legacy_store(&self) -> io::Result<()> {
        if self.has_legacy_header() { self.save_legacy_flag() } else { Ok(()) }
    }

    fn save_legacy_flag(&self) -> io::Result<()> {
        open_private_file(&self.directory.join(LEGACY_FLAG_NAME))?;
        self.sync_directory()
    }

    pub(super) fn clear_legacy_flag(&self) -> io::Result<()> {
        match fs::remove_file(self.directory.join(LEGACY_FLAG_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| self.sync_directory()),
        }
    }
}

impl<D: Database> Store<D> {
    pub(super) fn complete_upgrade(&mut self) -> StoreResult<()> {
        self.apply_update(&Marker::UpgradeComplete.into_update())?;
        self.remove_retry_markers()
    }

    /// Removes each `Marker::DeletedRetry` if the upgrade is complete. A tombstone would keep its ID, which is the hash.
    /// No merge may be running, since it reads the rows that it has listed.
    pub(super) fn remove_retry_markers(&mut self) -> StoreResult<()> {
        while self.index.markers.is_upgrade_complete
            && let Some(id) = self.index.markers.retry_ids.pop_first()
        {
            let row = self.read_row(id)?.expect("a bucket that matches its digest has each indexed marker");
            self.index.remove_row(&row);
            self.metadata.id_checksum = self.metadata.id_checksum.wrapping_sub(hash_id(id));
            self.is_dirty = true;
            self.database.remove_row(id)?;
            if self.index.markers.retry_ids.len().is_multiple_of(REMOVAL_BATCH_SIZE) {
                self.commit_commands()?;
            }
        }
        Ok(())
    }
}
