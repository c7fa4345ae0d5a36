//! An open model file and its identity.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::block_checksums::{BLOCK_BYTE_COUNT, BlockChecksums, compute_checksum};
use crate::error::{CheckpointError, Result, ensure};

/// The attributes that change whenever a file's content does.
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
pub(crate) struct SourceFile {
    pub path: PathBuf,
    pub identity: FileIdentity,
    /// The size that the header must agree with. It is unbounded for `WeightContent::Headers`.
    pub declared_byte_count: u64,
    pub checksums: BlockChecksums,
    file: File,
}

/// What the weight files of a model contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WeightContent {
    Weights,
    /// They may end after their headers.
    Headers,
}

impl SourceFile {
    pub fn open(path: &Path, content: WeightContent) -> Result<Arc<Self>> {
        let file = File::open(path).map_err(CheckpointError::from_io(path))?;
        let identity = FileIdentity::read(&file, path)?;
        let declared_byte_count = if content == WeightContent::Weights { identity.byte_count } else { i64::MAX as u64 };
        let checksums = BlockChecksums::new(identity.byte_count);
        Ok(Arc::new(Self { path: path.to_owned(), identity, declared_byte_count, checksums, file }))
    }

    pub fn has_weights(&self) -> bool {
        self.declared_byte_count == self.identity.byte_count
    }

    pub fn create_reader(&self) -> impl Read {
        BlockReader { file: self, next_offset: 0, block: Cursor::default() }
    }

    /// Replaces the content of `buffer` with `byte_count` bytes from `offset`. Fails if they differ from those of an
    /// earlier read, or from those that a cached hash covers.
    pub fn read_range(&self, offset: u64, byte_count: usize, buffer: &mut Vec<u8>) -> Result<()> {
        let end = offset.checked_add(byte_count as u64).filter(|&end| end <= self.identity.byte_count);
        let end = end.ok_or_else(|| CheckpointError::from_io(&self.path)(io::ErrorKind::UnexpectedEof.into()))?;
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

    /// Compares size and mtime only, because creating or removing a link to an open file changes its ctime.
    pub fn verify_unchanged(&self) -> Result<()> {
        let current = FileIdentity::read(&self.file, &self.path)?;
        ensure!(
            (current.byte_count, current.mtime) == (self.identity.byte_count, self.identity.mtime),
            "{}: the file was modified after it was opened",
            self.path.display()
        );
        Ok(())
    }
}

/// Reads a file from its start, through `SourceFile::read_range`.
struct BlockReader<'a> {
    file: &'a SourceFile,
    next_offset: u64,
    block: Cursor<Vec<u8>>,
}

impl Read for BlockReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let remaining_count = self.file.identity.byte_count - self.next_offset;
        if self.block.position() == self.block.get_ref().len() as u64 && remaining_count > 0 {
            let byte_count = remaining_count.min(BLOCK_BYTE_COUNT as u64);
            let mut bytes = std::mem::take(&mut self.block).into_inner();
            self.file.read_range(self.next_offset, byte_count as usize, &mut bytes).map_err(io::Error::other)?;
            (self.block, self.next_offset) = (Cursor::new(bytes), self.next_offset + byte_count);
        }
        self.block.read(buffer)
    }
}
