//! An open model file and its identity.

use std::fs::File;
use std::io::BufReader;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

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
        Ok(Arc::new(Self { path: path.to_owned(), identity, declared_byte_count, file }))
    }

    pub fn has_weights(&self) -> bool {
        self.declared_byte_count == self.identity.byte_count
    }

    pub fn create_reader(&self) -> BufReader<&File> {
        BufReader::with_capacity(1 << 16, &self.file)
    }

    /// Replaces the content of `buffer` with `byte_count` bytes from `offset`.
    pub fn read_range(&self, offset: u64, byte_count: usize, buffer: &mut Vec<u8>) -> Result<()> {
        buffer.resize(byte_count, 0);
        self.file.read_exact_at(buffer, offset).map_err(CheckpointError::from_io(&self.path))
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
