//! One file of a model, wherever its bytes come from.

use std::fmt::Debug;
use std::io::{self, Cursor, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, OnceLock};

use crate::block_checksums::BLOCK_BYTE_COUNT;
use crate::disk_file::DiskFile;
use crate::error::{CheckpointError, Result};
use crate::generate::GeneratedModel;
use crate::manifest::Manifest;

pub(crate) type Digest = [u8; 32];

/// The content of a model file. Every read returns the bytes that its digest stands for, or fails.
pub(crate) trait ByteSource: Debug + Send + Sync {
    fn get_byte_count(&self) -> u64;
    /// Replaces the content of `buffer` with `byte_count` bytes from `offset`. The range must be within the source.
    fn read_range(&self, offset: u64, byte_count: usize, buffer: &mut Vec<u8>) -> Result<()>;
    /// Identifies the content. Adds the bytes that the digest covers to `hashed_byte_count` as it proceeds.
    fn get_digest(&self, cache_directory: Option<&Path>, hashed_byte_count: &AtomicU64) -> Result<Digest>;
    /// Returns the hash that publishers list.
    fn get_sha256(&self, cache_directory: Option<&Path>) -> Result<Digest>;
    /// Fails if the content was modified after the source was opened.
    fn verify_unchanged(&self) -> Result<()>;
    /// Returns false if the source's path now names another file, or none.
    fn is_at_path(&self) -> bool {
        true
    }
    /// Returns whether only the header can be read.
    fn is_excerpt(&self) -> bool {
        false
    }
}

#[derive(Debug)]
pub(crate) struct SourceFile {
    pub path: PathBuf,
    /// The size that the header must agree with. It is unbounded for `WeightContent::Headers`.
    pub declared_byte_count: u64,
    pub source: Box<dyn ByteSource>,
    /// The offset and the size of each read, until `end_header_reads` moves them to `header_ranges`.
    read_log: Mutex<Vec<(u64, usize)>>,
    header_ranges: OnceLock<Vec<(u64, usize)>>,
}

/// What the weight files of a model contain.
#[derive(Clone, Copy, Debug)]
pub(crate) enum WeightContent<'a> {
    Weights,
    /// They may end after their headers.
    Headers,
    /// They do not exist, and the manifest has their headers.
    Excerpts(&'a Manifest),
}

impl SourceFile {
    /// `path` names a file on disk or a generated model.
    pub fn open(path: &Path, content: WeightContent) -> Result<Arc<Self>> {
        let source: Box<dyn ByteSource> = match (content, GeneratedModel::parse_name(path)?) {
            (WeightContent::Excerpts(manifest), _) => Box::new(manifest.find_file(path)?.clone()),
            (_, Some(model)) => Box::new(model.create_source()?),
            (_, None) => Box::new(DiskFile::open(path)?),
        };
        let declared_byte_count =
            if matches!(content, WeightContent::Headers) { i64::MAX as u64 } else { source.get_byte_count() };
        let (read_log, header_ranges) = Default::default();
        Ok(Arc::new(Self { path: path.to_owned(), declared_byte_count, source, read_log, header_ranges }))
    }

    pub fn get_name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// Call it when the model's tensors are bound.
    pub fn end_header_reads(&self) {
        self.header_ranges.get_or_init(|| std::mem::take(&mut self.read_log.lock().expect("a push cannot panic")));
    }

    /// Returns the offset and the size of each read before `end_header_reads`.
    pub fn get_header_ranges(&self) -> &[(u64, usize)] {
        self.header_ranges.get().map_or(&[], Vec::as_slice)
    }

    pub fn has_weights(&self) -> bool {
        self.declared_byte_count == self.source.get_byte_count()
    }

    pub fn create_reader(&self) -> impl Read {
        BlockReader { file: self, next_offset: 0, block: Cursor::default() }
    }

    /// Replaces the content of `buffer` with `byte_count` bytes from `offset`.
    pub fn read_range(&self, offset: u64, byte_count: usize, buffer: &mut Vec<u8>) -> Result<()> {
        if offset.checked_add(byte_count as u64).is_none_or(|end| end > self.source.get_byte_count()) {
            return Err(CheckpointError::from_io(&self.path)(io::ErrorKind::UnexpectedEof.into()));
        }
        if self.header_ranges.get().is_none() {
            self.read_log.lock().expect("a push cannot panic").push((offset, byte_count));
        }
        self.source.read_range(offset, byte_count, buffer)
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
        let remaining_count = self.file.source.get_byte_count() - self.next_offset;
        if self.block.position() == self.block.get_ref().len() as u64 && remaining_count > 0 {
            let byte_count = remaining_count.min(BLOCK_BYTE_COUNT as u64);
            let mut bytes = std::mem::take(&mut self.block).into_inner();
            self.file.read_range(self.next_offset, byte_count as usize, &mut bytes).map_err(io::Error::other)?;
            (self.block, self.next_offset) = (Cursor::new(bytes), self.next_offset + byte_count);
        }
        self.block.read(buffer)
    }
}
