//! Carries the page checksums of `vfs` from one process to the next, and compares the file with them in the background.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

use super::{PAGE_BYTE_COUNT, SqliteDatabase};
use crate::store::checksum_file::ChecksumFile;
use crate::store::files::convert_read_error;
use crate::store::frame::{FrameKind, scan_frames};
use crate::store::stored::decode_metadata;
use crate::store::vfs::{METADATA_PAGE_INDEX, compute_checksum, update_page_checksums};
use crate::store::wal::visit_committed_pages;
use crate::store::{Metadata, StoreError, StoreResult};

/// Of one call of `scrub_pages`.
const SCRUBBED_PAGE_COUNT: usize = 64;

fn find_metadata(page: &[u8]) -> Option<Metadata> {
    let mut metadata = None;
    let result = scan_frames(page, &|| {}, |frame, _| {
        metadata =
            metadata.or((frame.kind == FrameKind::Metadata).then(|| decode_metadata(frame.payload).ok()).flatten());
    });
    result.ok().and(metadata)
}

impl SqliteDatabase {
    /// Returns whether every later read is verified by a saved checksum, or by one of the write-ahead log. If not, the
    /// caller must verify the whole store. No write may precede this.
    pub fn load_page_checksums(&mut self) -> StoreResult<bool> {
        let Some((file, saved_commit_id, mut checksums)) = ChecksumFile::load_file(&self.files.get_checksum_path())
        else {
            return Ok(false);
        };
        let mut page = [0; PAGE_BYTE_COUNT];
        let result = self.file.read_exact_at(&mut page, (METADATA_PAGE_INDEX * PAGE_BYTE_COUNT) as u64);
        let Some(Metadata { commit_id, .. }) = result.ok().and_then(|()| find_metadata(&page)) else {
            return Ok(false);
        };
        // The states that differ from the latest only in pages of the log. A crash during a checkpoint leaves a mix of them.
        let mut logged_commit_ids = BTreeSet::from([self.metadata.commit_id]);
        visit_committed_pages(&self.path, &mut |page_index, page| {
            checksums.get_mut(page_index).into_iter().for_each(|checksum| *checksum = 0);
            if page_index == METADATA_PAGE_INDEX
                && let Some(Metadata { commit_id, previous_commit_id, .. }) = find_metadata(page)
            {
                logged_commit_ids.extend([previous_commit_id, commit_id]);
            }
        })?;
        let page_count = checksums.iter().rposition(|&checksum| checksum != 0).map_or(0, |index| index + 1);
        let is_loaded = [commit_id, saved_commit_id].iter().all(|id| logged_commit_ids.contains(id))
            && self.file.metadata()?.len() >= (page_count * PAGE_BYTE_COUNT) as u64
            && update_page_checksums(&self.connection, |pages| pages.add_saved_checksums(checksums));
        *self.checksum_file.get_mut() = is_loaded.then_some(file);
        Ok(is_loaded)
    }

    /// Call it once every page in use has been read and verified. From then on, each checkpoint saves the checksums.
    pub fn start_saving_checksums(&mut self) -> StoreResult<()> {
        self.files.remove_checksum_file()?;
        *self.checksum_file.get_mut() = Some(ChecksumFile::new(self.files.get_checksum_path()));
        Ok(())
    }

    pub(super) fn saves_checksums(&self) -> bool {
        let page_count = update_page_checksums(&self.connection, |pages| pages.checksums.len());
        let is_large = (page_count * PAGE_BYTE_COUNT) as u64 >= self.files.min_unverified_byte_count;
        // A new file could take the space that deletions need.
        (self.checksum_file.borrow().as_ref())
            .is_some_and(|file| file.is_saved() || is_large && !self.files.space_state.is_growth_blocked())
    }

    /// Call it after each checkpoint, before the write-ahead log restarts. A failure only makes the next start slower.
    pub(super) fn save_page_checksums(&self) {
        if !self.saves_checksums() {
            return;
        }
        let mut file = self.checksum_file.borrow_mut();
        let Some(file) = file.as_mut() else { return };
        let result = update_page_checksums(&self.connection, |pages| match std::mem::take(&mut pages.changed_blocks) {
            blocks if blocks.is_empty() && file.is_saved() => Ok(()),
            blocks => file.save_checksums(self.metadata.commit_id, &pages.checksums, &blocks),
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot save the page checksums of the request store; the next start reads all pages");
        }
    }

    /// Verifies some pages of the database file from `first_index` on. Returns the next index, or `None` at the end.
    pub fn scrub_pages(&self, first_index: usize) -> StoreResult<Option<usize>> {
        let (checksums, page_count): (Vec<u32>, _) = update_page_checksums(&self.connection, |pages| {
            (
                pages.checksums.iter().skip(first_index).take(SCRUBBED_PAGE_COUNT).copied().collect(),
                pages.checksums.len(),
            )
        });
        let known_count = checksums.iter().rposition(|&checksum| checksum != 0).map_or(0, |index| index + 1);
        let mut pages = vec![[0; PAGE_BYTE_COUNT]; known_count];
        match self.file.read_exact_at(pages.as_flattened_mut(), (first_index * PAGE_BYTE_COUNT) as u64) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                return Err(StoreError::Corrupt(format!("its file ends before page {}", first_index + known_count)));
            }
            result => result.map_err(convert_read_error)?,
        }
        match pages
            .iter()
            .zip(checksums)
            .position(|(page, checksum)| checksum != 0 && checksum != compute_checksum(page))
        {
            Some(index) => {
                Err(StoreError::Corrupt(format!("page {} does not match its checksum", first_index + index + 1)))
            }
            None => Ok(Some(first_index + SCRUBBED_PAGE_COUNT).filter(|&index| index < page_count)),
        }
    }
}
