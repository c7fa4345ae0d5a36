//! Opens a store whose write-ahead log has an invalid frame, without a copy of the database.
//!
//! A power failure during a commit leaves such a frame, and no reader can tell it from damage to a confirmed commit. So the
//! frames from there on move to a quarantined file, from which a salvage adds each intact value. The database and the
//! commits before them stay in place, and must pass the checks of every start.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::StoreResult;
use super::files::{StoreFiles, get_wal_path, open_private_file};
use super::frame::{FrameKind, scan_frames};
use super::sqlite::{BACKUP_FORMAT_VERSION, PAGE_BYTE_COUNT, STORE_FORMAT_VERSION, read_format_versions};
use super::stored::decode_metadata;
use super::vfs::METADATA_PAGE_INDEX;
use super::wal::{FRAME_BYTE_COUNT, FRAME_HEADER_BYTE_COUNT, HEADER_BYTE_COUNT, find_wal_damage, is_frame_of_page};

/// The schema and the metadata, by which a salvage recognizes the format. They have no client text.
const PREFIX_BYTE_COUNT: usize = (METADATA_PAGE_INDEX + 1) * PAGE_BYTE_COUNT;

/// Returns false if the quarantined database at `path` has more than the pages that `quarantine_torn_commits` copies.
pub(super) fn may_hold_torn_commits(path: &Path) -> io::Result<bool> {
    Ok(path.metadata()?.len() <= PREFIX_BYTE_COUNT as u64)
}

fn get_frame_offset(frame_index: usize) -> u64 {
    (HEADER_BYTE_COUNT + frame_index * FRAME_BYTE_COUNT) as u64
}

/// Calls `visit` with the offset and the bytes of each frame from `first_index` on that is not all zeros.
fn visit_frames(
    mut wal_file: &File,
    first_index: usize,
    mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let first_offset = wal_file.seek(SeekFrom::Start(get_frame_offset(first_index)))?;
    let (mut reader, mut frame) = (BufReader::new(wal_file), Vec::new());
    for offset in (first_offset..wal_file.metadata()?.len()).step_by(FRAME_BYTE_COUNT) {
        frame.clear();
        reader.by_ref().take(FRAME_BYTE_COUNT as u64).read_to_end(&mut frame)?;
        if frame.iter().any(|&byte| byte != 0) {
            visit(offset, &frame)?;
        }
    }
    Ok(())
}

/// No connection may be open. Has no effect if the log is intact, or if only a rebuild of the whole store is safe.
/// Returns the latest clock in the moved commits. A salvage cannot apply it, since most files have another store's clock.
pub(super) fn quarantine_torn_commits(files: &StoreFiles) -> StoreResult<Option<i64>> {
    let path = files.get_database_path();
    // The next `SqliteDatabase::open` reports any other damage.
    let Ok(Some(damage)) = find_wal_damage(&path) else { return Ok(None) };
    let wal_file = File::options().read(true).write(true).open(get_wal_path(&path))?;
    let (mut prefix, mut header) = (vec![0; PREFIX_BYTE_COUNT], [0; HEADER_BYTE_COUNT]);
    wal_file.read_exact_at(&mut header, 0)?;
    if File::open(&path)?.read_exact(&mut prefix).is_err()
        || !(BACKUP_FORMAT_VERSION..=STORE_FORMAT_VERSION)
            .any(|version| read_format_versions(&prefix[..]).is_ok_and(|versions| versions == [version; 2]))
    {
        return Ok(None);
    }
    let (mut is_checkpointed, mut clock_ms) = (false, None);
    visit_frames(&wal_file, damage.valid_frame_count, |_, frame| {
        is_checkpointed |= is_frame_of_page(frame, &header, METADATA_PAGE_INDEX)
            && frame[FRAME_HEADER_BYTE_COUNT..] == prefix[METADATA_PAGE_INDEX * PAGE_BYTE_COUNT..];
        scan_frames(frame, &|| {}, |value, _| {
            if value.kind == FrameKind::Metadata {
                clock_ms = clock_ms.max(decode_metadata(value.payload).ok().map(|metadata| metadata.clock_ms));
            }
        })
    })?;
    // The valid commits would then hide later pages of the database file.
    if is_checkpointed {
        return Ok(None);
    }
    // The last valid commit has the checksum of the IDs, which shows the salvage whether it has found every record.
    let copy_frames = |target_path: &Path| {
        let (mut file, mut target) = (open_private_file(target_path)?, open_private_file(&get_wal_path(target_path))?);
        #[cfg(test)]
        super::tests::write_faults::check_quota(prefix.len() as u64)?;
        file.write_all(&prefix).and_then(|()| file.sync_all())?;
        target.write_all(&header)?;
        visit_frames(&wal_file, damage.last_valid_commit_index, |_, frame| target.write_all(frame))?;
        target.sync_all().and_then(|()| files.sync_directory())
    };
    let target_path = files.create_quarantine_path(true);
    if let Err(error) = copy_frames(&target_path) {
        files.erase_database(&target_path, &|| {})?;
        return Err(error.into());
    }
    tracing::warn!(
        frame_index = damage.first_invalid_index,
        file = %target_path.display(),
        "the write-ahead log has a torn or damaged commit; salvaging it"
    );
    // Unlike a truncation, this keeps the space that the log has allocated in advance.
    visit_frames(&wal_file, damage.valid_frame_count, |offset, frame| {
        wal_file.write_all_at(&vec![0; frame.len()], offset)
    })?;
    wal_file.sync_all()?;
    Ok(clock_ms)
}
