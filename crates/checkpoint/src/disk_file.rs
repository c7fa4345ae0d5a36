//! An open model file on disk, and its identity.

use std::fs::{File, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

use crate::block_checksums::{BLOCK_BYTE_COUNT, BlockChecksums, compute_checksum};
use crate::error::{CheckpointError, Result, ensure};
use crate::file::{ByteSource, Digest};
use crate::hash::{get_file_digest, get_file_sha256};
use crate::placeholders::{PREFIX_BYTE_COUNT, refuse_placeholder};

/// The attributes that change whenever the content of a file of one writable file system does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct FileIdentity {
    pub inode: u64,
    pub byte_count: u64,
    /// Seconds and nanoseconds since the Unix epoch.
    pub mtime: (i64, i64),
    pub ctime: (i64, i64),
}

impl FileIdentity {
    fn read(file: &File, path: &Path) -> Result<Self> {
        let status = file.metadata().map_err(CheckpointError::from_io(path))?;
        Ok(Self {
            inode: status.ino(),
            byte_count: status.len(),
            mtime: (status.mtime(), status.mtime_nsec()),
            ctime: (status.ctime(), status.ctime_nsec()),
        })
    }
}

/// Stays open for the checkpoint's lifetime, so headers, hash and weights all come from one inode.
#[derive(Debug)]
pub(crate) struct DiskFile {
    pub path: PathBuf,
    pub identity: FileIdentity,
    pub checksums: BlockChecksums,
    pub file: File,
}

impl DiskFile {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).map_err(CheckpointError::from_io(path))?;
        let identity = FileIdentity::read(&file, path)?;
        let mut prefix = vec![0; PREFIX_BYTE_COUNT.min(identity.byte_count as usize)];
        file.read_exact_at(&mut prefix, 0).map_err(CheckpointError::from_io(path))?;
        refuse_placeholder(path, &prefix)?;
        Ok(Self { path: path.to_owned(), identity, checksums: BlockChecksums::new(identity.byte_count), file })
    }

    /// Records the checksums of consecutive blocks, and fails if one of those blocks already has another.
    pub fn verify_checksums(&self, first_block_index: usize, checksums: impl Iterator<Item = u64>) -> Result<()> {
        for (block_index, checksum) in (first_block_index..).zip(checksums) {
            ensure!(
                self.checksums.record_checksum(block_index, checksum),
                "{}: the file is damaged or was overwritten: the block at byte {} has changed since it was first read; \
                 copy the file again",
                self.path.display(),
                block_index * BLOCK_BYTE_COUNT
            );
        }
        Ok(())
    }
}

impl ByteSource for DiskFile {
    fn get_byte_count(&self) -> u64 {
        self.identity.byte_count
    }

    /// Fails if the bytes differ from those of an earlier read, or from those that a cached hash covers.
    fn read_range(&self, offset: u64, byte_count: usize, buffer: &mut Vec<u8>) -> Result<()> {
        let end = offset + byte_count as u64;
        let (first_block_index, prefix_length) =
            (offset as usize / BLOCK_BYTE_COUNT, offset as usize % BLOCK_BYTE_COUNT);
        let blocks =
            offset - prefix_length as u64..end.next_multiple_of(BLOCK_BYTE_COUNT as u64).min(self.identity.byte_count);
        buffer.resize((blocks.end - blocks.start) as usize, 0);
        self.file.read_exact_at(buffer, blocks.start).map_err(CheckpointError::from_io(&self.path))?;
        self.verify_checksums(first_block_index, buffer.chunks(BLOCK_BYTE_COUNT).map(compute_checksum))?;
        buffer.truncate(prefix_length + byte_count);
        buffer.drain(..prefix_length);
        Ok(())
    }

    fn get_digest(&self, cache_directory: Option<&Path>, hashed_byte_count: &AtomicU64) -> Result<Digest> {
        get_file_digest(self, cache_directory, hashed_byte_count)
    }

    fn get_sha256(&self, cache_directory: Option<&Path>) -> Result<Digest> {
        get_file_sha256(self, cache_directory)
    }

    fn is_at_path(&self) -> bool {
        let get_inode = |status: Metadata| (status.dev(), status.ino());
        let inodes = [self.path.metadata(), self.file.metadata()].map(|status| status.map(get_inode));
        matches!(inodes, [Ok(path_inode), Ok(open_inode)] if path_inode == open_inode)
    }

    /// Compares size and mtime only, because creating or removing a link to an open file changes its ctime.
    fn verify_unchanged(&self) -> Result<()> {
        let current = FileIdentity::read(&self.file, &self.path)?;
        ensure!(
            (current.byte_count, current.mtime) == (self.identity.byte_count, self.identity.mtime),
            "{}: the file was modified after it was opened",
            self.path.display()
        );
        Ok(())
    }
}
