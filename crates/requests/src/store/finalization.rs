//! Ends the period in which a store from before version 0.6.0 merges automatically.
//!
//! Such a **legacy store** did not save whether a submission was acknowledged, so it can bring back one that a deletion
//! has selected. It may also be another installation's. The first full epoch saves `Marker::UpgradeComplete`, and a node
//! with that marker refuses a peer whose legacy store has completed no merge.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::files::{DamagedFileReader, OBSOLETE_EPOCH_FILE_NAME, StoreFiles, get_wal_path, open_private_file};
use super::frame::{Frame, FrameKind, scan_frames};
use super::legacy::scan_row_ids;
use super::markers::list_root_epochs;
use super::salvage::SourceFile;
use super::sqlite::{PAGE_BYTE_COUNT, STORE_FORMAT_VERSION, SqliteDatabase, read_format_versions};
use super::stored::{decode_metadata, decode_row};
use super::{Database, Store, StoreResult, hash_id};
use crate::api::RequestId;
use crate::marker::{EpochId, Marker, UPGRADE_MARKER_ID};
use crate::record::Phase;

/// An empty file. Unlike a value in the store, it is known before the node sends its API keys, and survives an image.
const LEGACY_FLAG_NAME: &str = "unmerged-legacy-store";
const MAX_LEGACY_FORMAT_VERSION: u32 = 3;
/// That of version 0.6.0, which upgraded a legacy store without saving the flag.
const UNFLAGGED_FORMAT_VERSION: u32 = 4;

/// A node of version 0.6.0 or later creates this file at its start, after it has opened the store.
pub const MERGED_EPOCH_FILE_NAME: &str = "merged-epoch";

/// Each row may be in another page, so this bounds the write-ahead log.
const REMOVAL_BATCH_SIZE: usize = 256;

/// Bounds `RecordHashes`, which a node sends to its peers.
const COMPARED_RECORD_COUNT: usize = 16_384;

/// The last format whose rows are not in frames.
const MAX_UNFRAMED_FORMAT_VERSION: u32 = 2;

/// Returns whether the store in `directory` is from before version 0.6.0, and has completed no merge since.
pub fn is_unmerged_legacy_store(directory: &Path) -> bool {
    // An upgrade saves the flag before it changes the header.
    StoreFiles::new(directory).has_legacy_content() || directory.join(LEGACY_FLAG_NAME).exists()
}

/// The IDs that a store shares only with those of its installation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OriginIds {
    /// See `RequestService::list_root_epochs`. Format 2 and earlier have none.
    pub root_epoch_ids: Vec<u64>,
    pub record_hashes: RecordHashes,
}

/// The lowest results of `hash_id` over a store's requests and their tombstones, up to `COMPARED_RECORD_COUNT`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecordHashes(BTreeSet<u64>);

impl RecordHashes {
    pub(super) fn add_id(&mut self, id: RequestId) {
        self.0.insert(hash_id(id));
        if self.0.len() > COMPARED_RECORD_COUNT {
            self.0.pop_last();
        }
    }

    /// Returns whether each store has a record that the other lacks, and no hash is common. No tombstone is ever removed,
    /// so the store of a node that was absent for any time is a subset of its peers', apart from unconfirmed submissions.
    pub fn are_unrelated(&self, other: &Self) -> bool {
        self.lacks_first_record(other) && other.lacks_first_record(self) && self.0.is_disjoint(&other.0)
    }

    /// A full list does not show whether its store has a higher hash.
    fn lacks_first_record(&self, other: &Self) -> bool {
        let is_covered = |hash| self.0.len() < COMPARED_RECORD_COUNT || Some(hash) < self.0.last();
        other.0.first().is_some_and(|hash| is_covered(hash) && !self.0.contains(hash))
    }
}

/// Scans the store in `directory`. Both lists are empty after an I/O error.
pub fn scan_origin_ids(directory: &Path) -> OriginIds {
    let files = StoreFiles::new(directory);
    let scan_store = |path: &Path| {
        let mut origin = StoreOrigin::scan_files(path)?;
        if files.read_header_version() <= Some(MAX_UNFRAMED_FORMAT_VERSION) {
            visit_store_files(path, |reader| scan_row_ids(reader, |id| origin.record_hashes.add_id(id)))?;
        }
        io::Result::Ok(origin)
    };
    let origin = scan_store(&files.get_database_path()).unwrap_or_default();
    OriginIds { root_epoch_ids: list_root_epochs(&origin.parent_ids), record_hashes: origin.record_hashes }
}

/// Visits the database, and then its write-ahead log.
fn visit_store_files(
    database_path: &Path,
    mut visit: impl FnMut(DamagedFileReader<SourceFile>) -> io::Result<()>,
) -> io::Result<()> {
    for path in [database_path, &get_wal_path(database_path)].into_iter().filter(|path| path.exists()) {
        let file = SourceFile::from(File::open(path)?);
        visit(DamagedFileReader::new(&file, file.metadata()?.len()))?;
    }
    Ok(())
}

/// Takes a `directory` that has another file from before version 0.6.0. Makes `is_unmerged_legacy_store` true, unless the
/// header of its store shows that a later version has used it. The header may be damaged, or the store missing.
pub fn flag_legacy_directory(directory: &Path) -> io::Result<()> {
    let files = StoreFiles::new(directory);
    if files.read_header_version() > Some(MAX_LEGACY_FORMAT_VERSION) { Ok(()) } else { files.save_legacy_flag() }
}

/// What the frames of a database and of its write-ahead log show about the versions that have used the store.
#[derive(Default)]
struct StoreOrigin {
    /// The database has more than the one page of a new store, or there is a row.
    has_content: bool,
    has_metadata: bool,
    has_upgrade_marker: bool,
    /// It has a request that version 0.6.0 or later accepted, `Marker::UpgradeComplete`, or `Metadata::is_merged`.
    has_later_merge: bool,
    /// The highest in any copy of the metadata.
    epoch_counter: u64,
    /// By epoch, from each `Marker::Epoch`.
    parent_ids: BTreeMap<EpochId, Vec<EpochId>>,
    record_hashes: RecordHashes,
}

impl StoreOrigin {
    fn scan_files(database_path: &Path) -> io::Result<Self> {
        let has_content = database_path.metadata()?.len() > PAGE_BYTE_COUNT as u64;
        let mut origin = Self { has_content, ..Self::default() };
        visit_store_files(database_path, |reader| scan_frames(reader, &|| {}, |frame, _| origin.add_frame(frame)))?;
        Ok(origin)
    }

    fn add_frame(&mut self, frame: Frame) {
        if frame.kind == FrameKind::Metadata {
            self.has_metadata = true;
            let metadata = decode_metadata(frame.payload).unwrap_or_default();
            self.has_later_merge |= metadata.is_merged;
            self.epoch_counter = self.epoch_counter.max(metadata.epoch_counter);
        } else if !frame.kind.is_part() {
            self.has_content = true;
            self.has_upgrade_marker |= frame.get_id() == UPGRADE_MARKER_ID;
            let Ok(state) = decode_row(frame).map(|row| row.summary.state) else { return };
            self.has_later_merge |=
                state.released_count.is_some() || state.phase == Phase::Marker(Marker::UpgradeComplete);
            match state.phase {
                Phase::Marker(Marker::Epoch { id, parent_ids }) => _ = self.parent_ids.insert(id, parent_ids),
                // Unrelated stores can have equal markers.
                Phase::Marker(_) => {}
                _ if frame.get_id() == UPGRADE_MARKER_ID => {}
                _ => self.record_hashes.add_id(frame.get_id()),
            }
        }
    }

    /// Without its metadata, a damaged store may have lost all evidence of a merge.
    fn is_upgraded_store(&self) -> bool {
        self.has_upgrade_marker && self.has_metadata
    }
}

impl StoreFiles {
    /// Every version writes the header to the database file itself when its first epoch begins. It has two copies of the
    /// format version, of which one may be damaged.
    fn read_header_version(&self) -> Option<u32> {
        let versions = File::open(self.get_database_path()).and_then(read_format_versions).ok()?;
        versions.into_iter().filter(|version| (1..=STORE_FORMAT_VERSION).contains(version)).max()
    }

    /// Scans the store only if its header is inconclusive, and the directory lacks a file that an ordinary one has.
    /// An I/O error gives false, and is reported when the store is opened.
    fn has_legacy_content(&self) -> bool {
        let has_file = |name| self.directory.join(name).exists();
        let scan_unmerged_store =
            || StoreOrigin::scan_files(&self.get_database_path()).ok().filter(|origin| !origin.has_later_merge);
        match self.read_header_version() {
            Some(..=MAX_LEGACY_FORMAT_VERSION) => true,
            Some(UNFLAGGED_FORMAT_VERSION) if !has_file(OBSOLETE_EPOCH_FILE_NAME) => {
                scan_unmerged_store().is_some_and(|origin| origin.is_upgraded_store())
            }
            Some(_) => false,
            None => scan_unmerged_store().is_some_and(|origin| match self.read_obsolete_epoch_file() {
                // The files beside the store may be those of another one.
                Some(epoch_id) => origin.has_content && !origin.parent_ids.contains_key(&epoch_id),
                None => origin.is_upgraded_store() || origin.has_content && !has_file(MERGED_EPOCH_FILE_NAME),
            }),
        }
    }

    /// Returns the epoch of the latest merge that version 0.6.0 completed, unless the file is missing or damaged.
    fn read_obsolete_epoch_file(&self) -> Option<EpochId> {
        let bytes = fs::read(self.directory.join(OBSOLETE_EPOCH_FILE_NAME)).ok()?;
        let id = u64::from_le_bytes(*bytes.first_chunk()?);
        (bytes == [id, !id].map(u64::to_le_bytes).concat()).then_some(id)
    }

    /// `has_legacy_content` needs that file until the database file itself has the header of the new format.
    pub(super) fn remove_obsolete_epoch_file(&self) {
        if self.read_header_version() != Some(UNFLAGGED_FORMAT_VERSION) {
            let _ = fs::remove_file(self.directory.join(OBSOLETE_EPOCH_FILE_NAME));
        }
    }

    /// Must precede the upgrade of the format, which would hide the origin of the store.
    pub(super) fn flag_legacy_store(&self) -> io::Result<()> {
        if self.has_legacy_content() { self.save_legacy_flag() } else { Ok(()) }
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

impl Store<SqliteDatabase> {
    /// Returns whether this store has served since the database at `path` was quarantined. That must not be the file of a
    /// torn commit, which leaves the store in place.
    pub(super) fn has_served_since_quarantine(&self, path: &Path) -> io::Result<bool> {
        // Version 0.6.0 saved no `is_merged`.
        match self.database.files.read_obsolete_epoch_file().filter(|&id| self.index.markers.has_epoch(id)) {
            Some(epoch_id) if !self.metadata.is_merged => StoreOrigin::scan_files(path).map(|origin| {
                !origin.parent_ids.contains_key(&epoch_id) && origin.epoch_counter < self.metadata.epoch_counter
            }),
            _ => Ok(self.metadata.is_merged),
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
            let row = self.read_indexed_row(&id.0)?;
            self.index_row(Some(&row), None)?;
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
