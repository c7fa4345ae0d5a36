//! One file of the token log: frames of a length, a payload and a checksum, and then zeros.
//!
//! It is overwritten in place and never shrinks, so no free block of the disk keeps a token.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use caldera_system::overwrite_blocks;

use super::TokenRun;
use crate::record::encode_value;
use crate::store::files::{DamagedFileReader, StoreFiles, open_private_file};
use crate::store::overwrite::erase_file;
use crate::store::progress::record_thread_progress;
use crate::store::salvage::SourceFile;

/// Names the first version with this encoding of `TokenRun`. Frames with another context fail their checksums.
const CHECKSUM_CONTEXT: &str = "caldera token log 0.5.0";
const CHECKSUM_BYTE_COUNT: usize = 16;

/// The file is filled with zeros in advance, so that the sync of a frame changes no metadata and needs no journal commit.
pub(super) const MIN_SEGMENT_BYTE_COUNT: u64 = 256 << 10;

fn compute_checksum(payload: &[u8]) -> [u8; CHECKSUM_BYTE_COUNT] {
    *blake3::derive_key(CHECKSUM_CONTEXT, payload).first_chunk().expect("a BLAKE3 hash has 32 bytes")
}

/// Returns no bytes if `runs` is empty.
pub(super) fn encode_frame(runs: &[&TokenRun]) -> Vec<u8> {
    if runs.is_empty() {
        return Vec::new();
    }
    let payload = encode_value(&runs);
    [&(payload.len() as u32).to_le_bytes()[..], &payload, &compute_checksum(&payload)].concat()
}

/// Returns the runs of the first frame of `bytes`, and the bytes after it.
fn decode_frame(bytes: &[u8]) -> Option<(Vec<TokenRun>, &[u8])> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (payload, bytes) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let (checksum, remainder) = bytes.split_first_chunk()?;
    (*checksum == compute_checksum(payload)).then(|| Some((postcard::from_bytes(payload).ok()?, remainder)))?
}

pub(super) fn sync_file(file: &File) -> io::Result<()> {
    #[cfg(test)]
    crate::store::tests::power_loss::record_sync(file)?;
    file.sync_data().inspect(|()| record_thread_progress())
}

#[derive(Default)]
pub(super) struct Segment {
    path: PathBuf,
    /// `None` until the first token.
    file: Option<File>,
    /// The size up to which `reserve_space` has synced the file and its name.
    reserved_byte_count: u64,
    /// The end of the synced frames.
    pub end_offset: u64,
    /// Of the frame that this process has appended before `end_offset`.
    last_checksum: Option<[u8; CHECKSUM_BYTE_COUNT]>,
    /// The end of the bytes that may not be zero.
    dirty_byte_count: u64,
    /// The maximum of `dirty_byte_count` before an erasure.
    erased_byte_count: u64,
    /// The end of the frames that `read_runs` has returned, or 0 after an erasure.
    read_offset: u64,
    /// A frame may start at `read_offset`. After `read_runs`, only a read error leaves this true.
    pub has_unread_frames: bool,
}

impl Segment {
    /// `read_runs` must precede `append_frame`.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = path.try_exists()?.then(|| open_private_file(&path)).transpose()?;
        let dirty_byte_count = file.as_ref().map_or(Ok(0), |file| file.metadata().map(|metadata| metadata.len()))?;
        Ok(Self { path, has_unread_frames: file.is_some(), file, dirty_byte_count, ..Self::default() })
    }

    /// Returns the runs that no earlier call has returned, up to the first damaged or unreadable frame. It must precede
    /// every write.
    pub fn read_runs(&mut self) -> io::Result<Vec<TokenRun>> {
        let (mut bytes, mut runs) = (Vec::new(), Vec::new());
        if !self.has_unread_frames {
            return Ok(runs);
        }
        let source = SourceFile::from(File::open(&self.path)?);
        let mut reader = DamagedFileReader::new(&source, self.dirty_byte_count);
        reader.offset = self.read_offset;
        reader.read_to_end(&mut bytes)?;
        let mut remainder = &bytes[..];
        while let Some((frame_runs, next_bytes)) = decode_frame(remainder) {
            runs.extend(frame_runs);
            remainder = next_bytes;
        }
        self.read_offset += (bytes.len() - remainder.len()) as u64;
        self.end_offset = self.read_offset;
        let payload_byte_count = remainder.first_chunk().map_or(0, |length| u32::from_le_bytes(*length));
        let checksum_byte_count = if payload_byte_count == 0 { 0 } else { CHECKSUM_BYTE_COUNT };
        let frame_end =
            self.read_offset + u64::from(payload_byte_count) + (size_of::<u32>() + checksum_byte_count) as u64;
        self.has_unread_frames = reader.unreadable_offsets.iter().any(|&offset| offset < frame_end);
        Ok(runs)
    }

    /// Returns whether `path` still names the open file, and that still has the last frame. With `verifies_zeros`, no byte
    /// may be outside the range that `erase_frames` overwrites.
    fn is_unchanged(&self, verifies_zeros: bool) -> io::Result<bool> {
        let Some(file) = &self.file else { return Ok(!self.path.try_exists()?) };
        let [metadata, open_metadata] = [self.path.metadata()?, file.metadata()?];
        let is_same_file = (metadata.dev(), metadata.ino()) == (open_metadata.dev(), open_metadata.ino());
        if !is_same_file || metadata.len() < self.reserved_byte_count {
            return Ok(false);
        }
        let read_bytes = |offset: u64, byte_count: u64| {
            let mut bytes = vec![0; byte_count as usize];
            File::open(&self.path)?.read_exact_at(&mut bytes, offset).map(|()| bytes)
        };
        if let Some(checksum) = self.last_checksum
            && read_bytes(self.end_offset - CHECKSUM_BYTE_COUNT as u64, CHECKSUM_BYTE_COUNT as u64)? != checksum
        {
            return Ok(false);
        }
        let offset = self.dirty_byte_count;
        Ok(!verifies_zeros || read_bytes(offset, metadata.len().saturating_sub(offset))?.iter().all(|&byte| byte == 0))
    }

    /// Opens `path` again unless `is_unchanged` holds, and returns whether it did. A rotation must then follow.
    pub fn reopen_if_changed(&mut self, verifies_zeros: bool) -> io::Result<bool> {
        if self.is_unchanged(verifies_zeros).is_ok_and(|is_unchanged| is_unchanged) {
            return Ok(false);
        }
        *self = Self { has_unread_frames: false, ..Self::open(self.path.clone())? };
        tracing::warn!(file = %self.path.display(), "the token log was removed, replaced or damaged; writing it again");
        Ok(true)
    }

    /// Returns whether the file has frames of an earlier process.
    pub fn has_inherited_frames(&self) -> bool {
        self.read_offset > 0
    }

    /// Linux reports a write error once for each open file description, so concurrent syncs must not share one.
    pub fn reopen_file(&self) -> io::Result<Option<File>> {
        self.file.as_ref().map(|_| open_private_file(&self.path)).transpose()
    }

    /// Makes the next `erase_frames` repeat all earlier ones.
    pub fn invalidate_erasures(&mut self) {
        self.dirty_byte_count = self.dirty_byte_count.max(self.erased_byte_count);
    }

    /// Makes the file at least `byte_count` bytes long.
    pub fn reserve_space(&mut self, byte_count: u64, store_files: &StoreFiles) -> io::Result<()> {
        if byte_count <= self.reserved_byte_count {
            return Ok(());
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(open_private_file(&self.path)?),
        };
        let offset = file.metadata()?.len();
        let byte_count = byte_count.next_power_of_two().max(MIN_SEGMENT_BYTE_COUNT).max(offset);
        file.write_all_at(&vec![0; (byte_count - offset) as usize], offset)?;
        sync_file(file)?;
        if self.reserved_byte_count == 0 {
            store_files.sync_directory()?;
        }
        self.reserved_byte_count = byte_count;
        Ok(())
    }

    /// Writes and syncs `frame`, for which space must be reserved.
    pub fn append_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        if frame.is_empty() {
            return Ok(());
        }
        let file = self.file.as_ref().expect("reserve_space has created the file");
        let end_offset = self.end_offset + frame.len() as u64;
        self.dirty_byte_count = self.dirty_byte_count.max(end_offset);
        file.write_all_at(frame, self.end_offset)?;
        sync_file(file)?;
        (self.end_offset, self.last_checksum) = (end_offset, frame.last_chunk().copied());
        Ok(())
    }

    /// Overwrites and unlinks the file. The next `reserve_space` creates another.
    pub fn remove_file(&mut self) -> io::Result<()> {
        erase_file(&self.path, &record_thread_progress)?;
        *self = Self { path: self.path.clone(), ..Self::default() };
        Ok(())
    }

    /// Overwrites all frames with zeros, without a sync.
    pub fn erase_frames(&mut self) -> io::Result<()> {
        (self.read_offset, self.erased_byte_count) = (0, self.erased_byte_count.max(self.dirty_byte_count));
        self.last_checksum = None;
        if let Some(file) = self.file.as_ref().filter(|_| self.dirty_byte_count > 0) {
            #[cfg(test)]
            crate::store::tests::write_faults::check_write(file.metadata()?.ino(), 0, self.dirty_byte_count as usize)?;
            overwrite_blocks(file, vec![0; self.dirty_byte_count as usize], 0)?;
        }
        (self.end_offset, self.dirty_byte_count) = (0, 0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Seek, SeekFrom};

    use super::*;

    /// An open file description holds both the offset and the write errors that it has reported.
    #[test]
    fn sync_of_a_deletion_shares_no_file_description_with_appends() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let segment = Segment::open(file.path().to_owned()).unwrap();
        segment.reopen_file().unwrap().unwrap().seek(SeekFrom::Start(1)).unwrap();
        assert_eq!(segment.file.unwrap().stream_position().unwrap(), 0);
    }
}
